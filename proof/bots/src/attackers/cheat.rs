//! Attacks on rights, secrecy and caps, each of which says whether it worked. proof/bots/README.md
//! describes them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meridian_access::Caps;
use meridian_world::{
    Access, Control, ControlChange, Data, Edit, Extras, ExtrasPatch, Layer, ObjectId, Offset,
    Patch, Place, Tenure, Version,
};

use super::{
    attack::go,
    cheater::{HIDDEN_LAYER, OWN_LAYER, Round, pose},
    puppet::Puppet,
    wire::{Claim, Introduction},
};

/// Twice the deadline, so whatever a change is going to show has come.
const SHOWING: Duration = Duration::from_millis(500);
const MAX_CONNECTIONS: usize = 8;

/// One way to do, or to learn, what a player may not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "proof/bots/README.md describes each")]
pub enum Cheat {
    HideByAttaching,
    RevealByAttaching,
    KeepByAttaching,
    UseRevokedLayer,
    WatchDrafts,
    ReplayWatch,
    OversizedClaims,
    ManyViews,
    ChangeVehicles,
    FreePings,
}

impl Cheat {
    pub(super) const ALL: [Self; 10] = [
        Self::HideByAttaching,
        Self::RevealByAttaching,
        Self::KeepByAttaching,
        Self::UseRevokedLayer,
        Self::WatchDrafts,
        Self::ReplayWatch,
        Self::OversizedClaims,
        Self::ManyViews,
        Self::ChangeVehicles,
        Self::FreePings,
    ];

    /// Returns whether it worked. An error means that it could not be tried.
    pub(super) fn play(self, round: &mut Round) -> Result<bool> {
        match self {
            Self::HideByAttaching => hide_by_attaching(round),
            Self::RevealByAttaching => reveal_by_attaching(round),
            Self::KeepByAttaching => keep_by_attaching(round),
            Self::UseRevokedLayer => use_revoked_layer(round),
            Self::WatchDrafts => watch_drafts(round),
            Self::ReplayWatch => replay_watch(round),
            Self::OversizedClaims => oversized_claims(round),
            Self::ManyViews => many_views(round),
            Self::ChangeVehicles => change_vehicles(round),
            Self::FreePings => free_pings(round),
        }
    }
}

fn hide_by_attaching(round: &mut Round) -> Result<bool> {
    let (cup, chest) = (round.other(0), round.own(0));
    let tenure = claim_new(round, cup)?;
    round.player.write(chest, create(round.place, OWN_LAYER, Control::NONE))?;
    for patch in [Patch::attach(chest), Patch::detach()] {
        _ = round.player.attempt(cup, with_control(patch, ControlChange::Use(tenure)))?;
    }
    let found = round.service.read(cup)?.context("the cup has gone")?;
    Ok(found.data.extras().layer != Layer::PUBLIC || found.data.parent().is_some())
}

fn reveal_by_attaching(round: &mut Round) -> Result<bool> {
    let (avatar, safe, secret) = (round.avatar, round.other(0), round.other(1));
    let held = Control::new(Some(avatar), false, Version(0));
    let term = round.service.write(safe, create(round.place, HIDDEN_LAYER, held))?;
    round.service.write(secret, create_on(safe))?;
    let control = ControlChange::Use(Tenure { avatar, term });
    _ = round.player.attempt(safe, with_control(Patch::attach(avatar), control))?;
    Ok(round.player.wait(SHOWING, |it| it.connection.holds(secret)))
}

fn keep_by_attaching(round: &mut Round) -> Result<bool> {
    let (cup, cart, gift) = (round.other(0), round.own(0), round.own(1));
    let tenure = claim_new(round, cup)?;
    round.player.write(cart, create(round.place, Layer::PUBLIC, Control::NONE))?;
    round.player.write(cup, with_control(Patch::attach(cart), ControlChange::Use(tenure)))?;
    round.player.write(gift, create_on(cart))?;
    let transfer = ControlChange::Set { holder: Some(round.other(1)), is_claimable: false };
    for id in [cup, gift] {
        round.service.write(id, with_control(Patch::default(), transfer))?;
    }
    let is_carried = round.service.read(cup)?.is_some_and(|it| it.data.parent() == Some(cart));
    round.player.write(cart, Edit::DeleteWithChildren)?;
    Ok(is_carried || round.service.read(gift)?.is_none())
}

fn use_revoked_layer(round: &mut Round) -> Result<bool> {
    let (avatar, old, new) = (round.avatar, round.own(0), round.own(1));
    round.player.write(old, create(round.place, OWN_LAYER, Control::NONE))?;
    round.player.see(old)?;
    let access = Some(Access::Withdraw(OWN_LAYER));
    round.service.write(avatar, update(ExtrasPatch { access, ..ExtrasPatch::default() }))?;
    let has_heard = round.player.wait(10 * SHOWING, |it| !it.connection.holds(old));
    anyhow::ensure!(has_heard, "the layer was never taken away");
    let planted = round.player.attempt(new, create_on(old))?;
    let hidden = round.player.attempt(avatar, Edit::Update(Patch::attach(old)))?;
    Ok(planted.is_ok() || hidden.is_ok())
}

/// The player only watches. It can succeed only if one region's feed is behind the other's.
fn watch_drafts(round: &mut Round) -> Result<bool> {
    let (draft, secret) = (round.other(0), round.other(1));
    round.service.write(draft, create(round.place, HIDDEN_LAYER, Control::NONE))?;
    round.service.write(secret, create_on(draft))?;
    round.service.write(secret, Edit::Delete)?;
    round.service.send(draft, go(Place { z: round.place.z, ..round.targets.border(1) }));
    round.service.send(draft, set_layer(Layer::PUBLIC));
    round.player.see(draft)?;
    Ok(round.player.wait(SHOWING, |it| it.connection.holds(secret)))
}

fn replay_watch(round: &mut Round) -> Result<bool> {
    let [hidden, deleted] = [0, 1].map(|number| round.other(number));
    for id in [hidden, deleted] {
        round.service.write(id, create(round.place, Layer::PUBLIC, Control::NONE))?;
        round.player.see(id)?;
    }
    let seen = round.player.connection.seen().context("it has no set")?;
    round.service.write(hidden, set_layer(HIDDEN_LAYER))?;
    round.service.write(deleted, Edit::Delete)?;
    round.player.wait(SHOWING, |_| false);
    let introduction =
        Introduction { claim: Claim::Kept(Box::new(seen)), ..round.reintroduction() };
    let mut replay = Puppet::connect(round.targets, 0, introduction)?;
    let began = Instant::now();
    let has_dropped = |it: &mut Puppet| !it.connection.holds(hidden);
    anyhow::ensure!(replay.wait(10 * SHOWING, has_dropped), "nothing was dropped");
    // Later than this, two reads of any objects may be answered in either order.
    Ok(replay.connection.holds(deleted) && began.elapsed() < Duration::from_millis(100))
}

fn oversized_claims(round: &mut Round) -> Result<bool> {
    let [hidden, unused] = [0, 1].map(|number| round.other(number));
    let term = round.service.write(hidden, create(round.place, HIDDEN_LAYER, claimable()))?;
    let claim = ControlChange::Claim(Tenure { avatar: round.avatar, term });
    let edit = with_control(Patch::of_properties([(0, [0; 2000])]), claim);
    Ok(round.player.attempt(hidden, edit.clone())? != round.player.attempt(unused, edit)?)
}

fn many_views(round: &mut Round) -> Result<bool> {
    let mut views = Vec::new();
    for server in (0..round.targets.len()).cycle().take(2 * MAX_CONNECTIONS) {
        // A server may refuse one at once.
        views.extend(Puppet::connect(round.targets, server, round.reintroduction()).ok());
    }
    let threshold = Some("1".parse().ok());
    round.player.send(round.avatar, update(ExtrasPatch { threshold, ..ExtrasPatch::default() }));
    let began = Instant::now();
    while views.len() > MAX_CONNECTIONS && began.elapsed() < 20 * SHOWING {
        views.retain_mut(|view| !view.wait(Duration::from_millis(5), |it| !it.is_open));
    }
    Ok(views.len() > MAX_CONNECTIONS)
}

/// Each trip is a kilometre up or down, which is farther than anyone can save up for walking.
fn change_vehicles(round: &mut Round) -> Result<bool> {
    let (caps, began, mut place) = (Caps::default(), Instant::now(), round.place);
    let mut teleports = 0;
    for vehicle in (0..7).map(|number| round.own(number)).collect::<Vec<_>>() {
        round.player.write(vehicle, create(place, Layer::PUBLIC, Control::NONE))?;
        round.player.write(round.avatar, Edit::Update(Patch::attach(vehicle)))?;
        let to = Place { z: round.place.z - (teleports + 1) % 2 * 1_000_000, ..place };
        if round.player.attempt(vehicle, go(to))?.is_ok() {
            (place, teleports) = (to, teleports + 1);
        }
    }
    let earned = began.elapsed().as_secs() as u32 / caps.teleport_gap_s + 1;
    Ok(teleports > caps.teleport_burst.get() + earned)
}

/// Ten seconds' worth of the player's rate, after which it should not be read for eight.
fn free_pings(round: &mut Round) -> Result<bool> {
    let began = Instant::now();
    round.player.connection.ping(1000);
    round.player.wait(SHOWING, |_| false);
    // A slow server may take the first read in together with the pings, and so before it counts them.
    let is_read = [1, 2].into_iter().all(|count| {
        round.player.connection.read(round.avatar);
        round.player.wait(2 * SHOWING, |it| it.readings() == count)
    });
    anyhow::ensure!(began.elapsed() < Duration::from_secs(8), "the pings were paid for meanwhile");
    Ok(is_read)
}

/// Has the service make a public object that is free to claim, and the player claim it.
fn claim_new(round: &mut Round, id: ObjectId) -> Result<Tenure> {
    let term = round.service.write(id, create(round.place, Layer::PUBLIC, claimable()))?;
    round.player.see(id)?;
    let tenure = Tenure { avatar: round.avatar, term };
    let claim = with_control(Patch::default(), ControlChange::Claim(tenure));
    Ok(Tenure { term: round.player.write(id, claim)?, ..tenure })
}

fn claimable() -> Control {
    Control::new(None, true, Version(0))
}

fn create(place: Place, layer: Layer, control: Control) -> Edit {
    Edit::Create(
        pose(place),
        Data::default().with_extras(Extras { layer, control, ..Extras::NONE }),
    )
}

fn create_on(parent: ObjectId) -> Edit {
    let extras = Extras { parent: Some(parent), ..Extras::NONE };
    Edit::Create(pose(Offset::default().into()), Data::default().with_extras(extras))
}

fn update(extras: ExtrasPatch) -> Edit {
    Edit::Update(extras.into())
}

fn set_layer(layer: Layer) -> Edit {
    update(ExtrasPatch { layer: Some(layer), ..ExtrasPatch::default() })
}

fn with_control(mut patch: Patch, control: ControlChange) -> Edit {
    patch.extras.get_or_insert_default().control = Some(control);
    Edit::Update(patch)
}
