//! What bots need to be let in to a cluster that has tokens and TLS.

use std::{collections::BTreeMap, fs, path::Path, time::SystemTime};

use anyhow::{Context, Result};
use meridian_access::{Claims, Grant, Role, TokenKey};
use meridian_checker::Player;
use meridian_client::Config;
use meridian_workloads::{Kind, Script, Track};
use meridian_world::{Edit, Extras, Layer, ObjectId, World};
use serde::{Deserialize, Serialize};

/// Beyond the script's own length, for setting up and reading back.
const SPARE_S: u64 = 6 * 3600;

/// What a cluster asks of its clients. By default, nothing.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    token_key: Option<TokenKey>,
    trusted_pem: Option<String>,
}

/// One worker's tokens. The key that signed them stays with the conductor.
#[derive(Default, Serialize, Deserialize)]
pub struct Passes {
    pub trusted_pem: Option<String>,
    /// By avatar. The one without is the service's, which drives all other objects.
    tokens: BTreeMap<Option<ObjectId>, (Option<Player>, String)>,
}

impl Credentials {
    /// Reads the key to sign tokens with, and the authorities to trust for `wss://`.
    pub fn read(token_key: Option<&Path>, trust: Option<&Path>) -> Result<Self> {
        let read =
            |file: &Path| fs::read(file).with_context(|| format!("can't read {}", file.display()));
        let token_key = token_key.map(meridian_launcher::read_signing_key);
        let trusted_pem = trust.map(read).transpose()?.map(String::from_utf8);
        Ok(Self { token_key: token_key.transpose()?, trusted_pem: trusted_pem.transpose()? })
    }

    /// How a service reaches the servers at `urls`.
    pub(crate) fn service(&self, urls: &[String], world: &World) -> Result<Config> {
        let expires_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + SPARE_S;
        let claims = Claims { grant: Grant::new("bench", Role::Service), expires_s, starts_s: 0 };
        let token =
            self.token_key.as_ref().map(|key| key.mint(&world.name, &claims)).transpose()?;
        Ok(Config {
            token: token.unwrap_or_default(),
            trusted_pem: self.trusted_pem.clone(),
            ..Config::new(urls.to_vec())
        })
    }

    /// Makes each avatar of `script` a player, with a token of its own.
    pub(crate) fn passes(&self, script: &Script) -> Result<Passes> {
        let mut passes = Passes { trusted_pem: self.trusted_pem.clone(), ..Passes::default() };
        let Some(key) = &self.token_key else { return Ok(passes) };
        let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        let expires_s = now_s + u64::from(script.duration_ms / 1000) + SPARE_S;
        let avatars = script.tracks.iter().filter(|track| track.kind == Kind::Avatar);
        let belongings = script.belongings();
        let objects =
            |avatar| belongings.get(&avatar).map(|all| (all[0].id, all[all.len() - 1].id));
        let players = avatars.map(|track| Grant { objects: objects(track.id), ..grant_for(track) });
        for grant in players.chain([Grant::new("bots", Role::Service)]) {
            let claims = Claims { grant, expires_s, starts_s: 0 };
            let token = key.mint(&script.world.name, &claims)?;
            passes.tokens.insert(claims.grant.avatar, (player_of(&claims.grant), token));
        }
        Ok(passes)
    }
}

/// A player's grant, with the layers that its login starts with. A subscriber is a service.
fn grant_for(track: &Track) -> Grant {
    let extras = match track.changes().next().map(|first| first.change.edit) {
        Some(Edit::Login(_, data)) => data.extras().clone(),
        _ => Extras::NONE,
    };
    let role = if extras.area.is_some() { Role::Service } else { Role::Player };
    Grant {
        avatar: Some(track.id),
        camera: extras.layer == Layer::CAMERA,
        layers: extras.settings.layers,
        ..Grant::new(format!("bot {}", track.id), role)
    }
}

/// The checker's copy of a grant, unless that is not a player's.
pub(crate) fn player_of(grant: &Grant) -> Option<Player> {
    Some(Player {
        avatar: grant.avatar.filter(|_| grant.role == Role::Player)?,
        objects: grant.objects.map(|(first, last)| first..=last),
        may_be_camera: grant.camera,
        account: grant.subject.clone(),
        layers: grant.layers.iter().map(|layer| layer.0).collect(),
    })
}

impl Passes {
    /// The player that logs in as `avatar`, if the cluster asks for tokens.
    pub fn player(&self, avatar: Option<ObjectId>) -> Option<Player> {
        self.tokens.get(&avatar)?.0.clone()
    }

    /// Empty where the cluster asks for none.
    pub fn token(&self, avatar: Option<ObjectId>) -> String {
        self.tokens.get(&avatar).map(|(_, token)| token.clone()).unwrap_or_default()
    }
}
