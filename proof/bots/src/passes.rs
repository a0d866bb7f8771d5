//! What bots need to be let in to a cluster that has tokens and TLS.

use std::{collections::BTreeMap, fs, path::Path, time::SystemTime};

use anyhow::{Context, Result};
use meridian_access::{Claims, Grant, Role, TokenKey};
use meridian_workloads::{Kind, Script, Track};
use meridian_world::{Edit, Extras, Layer, ObjectId};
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
    tokens: BTreeMap<Option<ObjectId>, String>,
}

impl Credentials {
    /// Reads the key to sign tokens with, and the authorities to trust for `wss://`.
    pub fn read(token_key: Option<&Path>, trust: Option<&Path>) -> Result<Self> {
        let read =
            |file: &Path| fs::read(file).with_context(|| format!("can't read {}", file.display()));
        let token_key = token_key.map(read).transpose()?.map(|key| TokenKey::parse(&key));
        let trusted_pem = trust.map(read).transpose()?.map(String::from_utf8);
        Ok(Self { token_key: token_key.transpose()?, trusted_pem: trusted_pem.transpose()? })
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
            passes.tokens.insert(claims.grant.avatar, key.mint(&script.world.name, &claims)?);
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

impl Passes {
    /// Empty where the cluster asks for none.
    pub fn token(&self, avatar: Option<ObjectId>) -> String {
        self.tokens.get(&avatar).cloned().unwrap_or_default()
    }
}
