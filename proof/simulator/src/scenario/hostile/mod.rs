//! Players who use every feature at random and with ill will, beside a service that hands out rights.
//!
//! A seed decides when each of them acts, and with what luck. What a player then does depends on the
//! world, all of which it knows: hidden ids, others' objects, and who holds what in which term.

mod busy_docks;
mod docks;
mod improviser;
mod long_stop;
mod revocation;
pub(crate) mod secrecy;

use std::{ops::Range, time::Duration};

use meridian_access::{Caps, Grant, Role as TokenRole};
use meridian_world::{Change, Data, Edit, Layer, MAX_SIZE_MM, Moment, ObjectId, Place, World};

use self::docks::Traffic;
pub(crate) use self::improviser::{Deed, Improviser};
pub(crate) use self::long_stop::LongStop;
use super::{
    FIRST_SEED_WITH_BUSY_DOCKS, FIRST_SEED_WITH_DOCKS, FIRST_SEED_WITH_GROUPS,
    FIRST_SEED_WITH_LARGE_FEEDS, FIRST_SEED_WITH_REVOCATION, FIRST_SEED_WITH_SCHEMERS, OPENING,
    Scenario,
    workload::{Cue, Role},
};
use crate::dice::Dice;

pub(crate) const AVATARS: [ObjectId; 3] = [ObjectId(800_000), ObjectId(800_100), ObjectId(800_200)];
/// The ids that follow an avatar's are its player's. The last of them is over the cap on objects.
const OWN_IDS: u64 = 6;
/// The service's own objects.
const PROPS: Range<u64> = 810_000..810_010;
/// Tokens and the service grant the first two, and nothing grants the last.
const LAYERS: [Layer; 3] = [Layer(11), Layer(12), Layer(13)];
const LONG_STOP_PERCENT: u32 = 20;

impl Scenario {
    /// Draws the scenario of `seed` that has every feature, hostile players, and perhaps a region that
    /// stays stopped past the retry limit and the grace.
    pub fn hostile(seed: u64) -> Self {
        if seed >= FIRST_SEED_WITH_BUSY_DOCKS {
            return busy_docks::scenario(seed);
        }
        let mut dice = Dice::new(seed.rotate_left(32) ^ u64::from_be_bytes(*b"ill will"));
        let features = FIRST_SEED_WITH_GROUPS + dice.pick(&[0, FIRST_SEED_WITH_LARGE_FEEDS]);
        let long_stop = dice.chance(LONG_STOP_PERCENT).then(|| LongStop::new(&mut dice));
        let mut scenario = Self::draw(dice.any(), features, long_stop);
        scenario.secrecy = Some(seed);
        scenario.caps = caps(&mut dice);
        let stage = Stage::draw(&mut dice, &scenario.world);
        let mut cast = Cast { dice, world: &scenario.world, stage, span: OPENING..scenario.quiet };
        let mut roles = vec![cast.service()];
        AVATARS.into_iter().for_each(|avatar| cast.player(avatar, &mut roles));
        scenario.roles.extend(roles);
        if let Some(stop) =
            scenario.long_stop.as_ref().filter(|_| seed >= FIRST_SEED_WITH_REVOCATION)
        {
            let region = stop.region(&scenario.world);
            scenario.roles.extend(revocation::roles(&mut Dice::new(!seed), &scenario, region));
        }
        if seed >= FIRST_SEED_WITH_DOCKS {
            scenario.roles.extend(docks::roles(&mut Dice::new(seed), &scenario, Traffic::LIGHT));
        }
        scenario
    }

    /// Draws the scenario of `seed` that has only the hostile players, and a service that sets a game's rules.
    pub fn with_rules(seed: u64) -> Self {
        let mut dice = Dice::new(seed.rotate_left(32) ^ u64::from_be_bytes(*b"by rules"));
        let long_stop = dice.chance(LONG_STOP_PERCENT / 2).then(|| LongStop::new(&mut dice));
        let mut scenario = Self::draw(dice.any(), FIRST_SEED_WITH_GROUPS, long_stop);
        (scenario.caps, scenario.time_of_a_view, scenario.has_outfits) =
            (caps(&mut dice), None, true);
        let has_schemers = seed >= FIRST_SEED_WITH_SCHEMERS;
        let mut stage =
            Stage { has_rules: true, has_schemers, ..Stage::draw(&mut dice, &scenario.world) };
        if has_schemers && dice.chance(40) {
            stage.middle[0] = stage.radius_mm / 4;
        }
        let mut cast = Cast { dice, world: &scenario.world, stage, span: OPENING..scenario.quiet };
        let mut roles = vec![cast.service(), cast.service()];
        AVATARS.into_iter().for_each(|avatar| cast.player(avatar, &mut roles));
        Self { roles, ..scenario }
    }

    /// The same with two bankers on the hostile players' stage, if there is one. Those players then read more.
    pub fn with_economy(mut self) -> Self {
        let Some(stage) = self.stage().map(|it| Stage { is_a_bank: true, ..it }) else {
            return self;
        };
        let mut dice = Dice::new(self.luck ^ u64::from_be_bytes(*b"economy!"));
        let ids = Vec::from_iter(ids());
        for role in &mut self.roles {
            let turns = role.cues.iter().filter(|(_, cue)| matches!(cue, Cue::Improvise(..)));
            let times = Vec::from_iter(turns.map(|(at, _)| *at).filter(|_| dice.chance(30)));
            role.cues.extend(times.into_iter().map(|at| (at, Cue::Read(dice.pick(&ids)))));
            role.cues.sort_by_key(|(at, _)| *at);
        }
        let mut cast = Cast { dice, world: &self.world, stage, span: OPENING..self.quiet };
        let bankers = [cast.service(), cast.service()];
        self.roles.extend(bankers);
        Self { has_economy: true, ..self }
    }

    /// The same with a warden on that stage. Some viewers then ask for a faster tick.
    pub fn with_instances(mut self) -> Self {
        let Some(stage) = self.stage().map(|it| Stage { has_warden: true, ..it }) else {
            return self;
        };
        let mut dice = Dice::new(self.luck ^ u64::from_be_bytes(*b"instance"));
        for role in self.roles.iter_mut().filter(|it| it.avatar.is_some() && !it.cues.is_empty()) {
            role.cues.insert(1, (role.cues[0].0, Cue::SetFrameRate(dice.pick(&[0, 0, 25, 50]))));
        }
        let warden = Cast { dice, world: &self.world, stage, span: OPENING..self.quiet }.service();
        self.roles.push(warden);
        Self { has_instances: true, ..self }
    }

    fn stage(&self) -> Option<Stage> {
        let mut cues = self.roles.iter().flat_map(|role| &role.cues);
        cues.find_map(|(_, cue)| if let Cue::Improvise(it, _) = cue { Some(*it) } else { None })
    }
}

fn caps(dice: &mut Dice) -> Caps {
    Caps {
        size_mm: Some(MAX_SIZE_MM - 1),
        objects: Some(OWN_IDS - 1),
        carried: Some(dice.pick(&[1, 2, 4, 16])),
        property_bytes: Some(1024),
        ..Caps::NONE
    }
}

fn grant(dice: &mut Dice, avatar: ObjectId) -> Grant {
    Grant {
        avatar: Some(avatar),
        objects: Some((ObjectId(avatar.0 + 1), ObjectId(avatar.0 + OWN_IDS))),
        layers: LAYERS[..2].iter().copied().filter(|_| dice.chance(60)).collect(),
        camera: dice.chance(30),
        ..Grant::new(avatar.to_string(), TokenRole::Player)
    }
}

/// The part of the land where they all meet. Borders run through it, if the land has any.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stage {
    middle: [u32; 2],
    radius_mm: u32,
    /// Whether outfits and a game's rules are in use there.
    has_rules: bool,
    /// Whether some of the deeds there are aimed at parcels and at sold objects.
    has_schemers: bool,
    /// Whether its service has to do only with private properties, conditions and locks.
    is_a_bank: bool,
    /// Whether its service has to do only with pins, finds, and parcels on one layer.
    has_warden: bool,
}

impl Stage {
    pub fn draw(dice: &mut Dice, world: &World) -> Self {
        let (land, side_mm) = (world.land, world.land.region_side_mm);
        let middle = [land.columns, land.rows].map(|count| match count {
            1 => side_mm / 2,
            _ => dice.roll(1..=count - 1) * side_mm,
        });
        let sight_mm = world.threshold.sight(MAX_SIZE_MM).radius_mm();
        Self {
            middle,
            radius_mm: (side_mm / dice.pick(&[1, 3, 10])).min(sight_mm / 4).min(60_000),
            has_rules: false,
            has_schemers: false,
            is_a_bank: false,
            has_warden: false,
        }
    }

    pub fn place(&self, dice: &mut Dice, world: &World) -> Place {
        let max = world.land.area().max;
        let [x, y] = [0, 1].map(|axis| {
            let along = self.middle[axis] + dice.roll(0..=2 * self.radius_mm);
            along.saturating_sub(self.radius_mm).min(max[axis])
        });
        Place::new(x, y, dice.roll(0..=2000))
    }

    /// Mostly such as to be seen from the whole stage.
    pub fn size_mm(&self, dice: &mut Dice, world: &World) -> u32 {
        let reach_mm = u64::from(self.radius_mm) * dice.pick(&[1, 2, 4, 4, 8, 30]);
        let reach_per_m = u64::from(world.threshold.sight(1000).radius_mm());
        (reach_mm * 1000 / reach_per_m).clamp(1, (MAX_SIZE_MM - 1).into()) as u32
    }
}

/// Every id that the hostile players and their service write to.
pub(crate) fn ids() -> impl Iterator<Item = ObjectId> {
    let of_players = AVATARS.into_iter().flat_map(|avatar| avatar.0..=avatar.0 + OWN_IDS);
    of_players.chain(PROPS).map(ObjectId)
}

struct Cast<'a> {
    dice: Dice,
    world: &'a World,
    stage: Stage,
    span: Range<Moment>,
}

impl Cast<'_> {
    fn service(&mut self) -> Role {
        let mut role = Role::default();
        for _ in PROPS {
            role.cues.push((self.span.start, Cue::Improvise(self.stage, self.dice.any())));
        }
        self.improvise(&mut role, self.span.clone());
        role
    }

    /// One session after another, each ending in a logout, a vanishing or a takeover, but the last.
    fn player(&mut self, avatar: ObjectId, roles: &mut Vec<Role>) {
        let grant = grant(&mut self.dice, avatar);
        let mut login_at = self.span.start + self.dice.millis(0..500);
        while login_at < self.span.end {
            let submit = |edit| Cue::Submit(Change { id: avatar, edit, expected: None });
            let (place, size_mm) = (
                self.stage.place(&mut self.dice, self.world),
                self.stage.size_mm(&mut self.dice, self.world),
            );
            let pose = meridian_world::Pose { place, size_mm, ..Default::default() };
            let mut data = Data::default();
            if self.dice.chance(12) {
                let layer = self.dice.pick(&[LAYERS[0], LAYERS[0], LAYERS[1], Layer::CAMERA]);
                data.edit_extras(|extras| extras.layer = layer);
            }
            if self.stage.has_rules {
                improviser::dress_for_login(&mut self.dice, &mut data);
            }
            let mut role = Role {
                avatar: Some((avatar, place)),
                grant: Some(grant.clone()),
                ignores_transfers: self.dice.chance(30),
                cues: vec![(login_at, submit(Edit::Login(pose, data)))],
                ..Role::default()
            };
            let leave_at = login_at + Duration::from_millis(self.dice.scale(2000..=60_000).into());
            self.improvise(&mut role, login_at..leave_at.min(self.span.end));
            let farewells = [Edit::Delete, Edit::DeleteWithChildren].map(submit);
            let farewell = self.dice.pick(&[
                Some(&farewells[0]),
                Some(&farewells[1]),
                Some(&Cue::Vanish),
                None,
            ]);
            login_at = leave_at;
            if let Some(farewell) = farewell.filter(|_| leave_at < self.span.end) {
                role.cues.push((leave_at, farewell.clone()));
                login_at = leave_at + Duration::from_millis(self.dice.scale(1..=4000).into());
            }
            role.replaced = Some(login_at).filter(|at| *at < self.span.end);
            roles.push(role);
        }
    }

    fn improvise(&mut self, role: &mut Role, Range { mut start, end }: Range<Moment>) {
        // A long run has about as many deeds as a short one.
        let slowness = ((self.span.end - self.span.start).as_secs() as u32 / 20).max(1);
        let most_gap_ms = self.dice.pick(&[150, 400, 400, 1000]) * slowness;
        while start < end {
            role.cues.push((start, Cue::Improvise(self.stage, self.dice.any())));
            let most_gap_ms = if self.dice.chance(15) { 30 } else { most_gap_ms };
            start = start + self.dice.millis(0..most_gap_ms);
        }
    }
}
