//! Holding a player to a speed.
//!
//! It is done here, and not at the gateway, since only the record sees every move: a gateway
//! would forget at each reconnect, and two gateways could give one change two answers. Only an
//! avatar has teleports, so they are counted once for each player, however many objects it has.

use std::num::NonZeroU32;

use meridian_world::{Movement, Place, Refusal, Rotation, Stamp};
use serde::{Deserialize, Serialize};

/// An avatar can save up this much walking, so that moves that were held up may come together.
const SAVED_UP_US: u64 = 5_000_000;
/// A thing that is this near may be swung about freely, so that turning on the spot costs nothing.
const ARMS_LENGTH_MM: u32 = 5000;
const ANGLES_A_RADIAN: u64 = 10_430;

/// The caps on one move, and when it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pace {
    /// When the gateway read it, by the running stamp, which never goes back.
    pub at: Stamp,
    /// How long after that the change left the gateway. This tells a change that was held up from
    /// a clock that has gone back.
    pub waited_us: u64,
    /// The gateway had just been stalled for so long, which the player may spend as well as its savings.
    pub held_up_ms: u32,
    /// Any faster move is a teleport.
    pub speed_mm_per_s: NonZeroU32,
    /// The time in which an avatar earns one teleport.
    pub teleport_gap_s: u32,
    /// How many teleports it may save up.
    pub teleport_burst: NonZeroU32,
}

impl Pace {
    /// The newest reading of the gateway's clock.
    pub(crate) fn sent(self) -> Stamp {
        Stamp(self.at.0.saturating_add(self.waited_us))
    }
}

/// The cluster's caps on one move, as the game's own rule for the object alters them.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    pace: Pace,
    movement: Movement,
    is_by_rule_alone: bool,
}

impl Limit {
    /// `None` if there is no top speed of either kind. A gateway that has no cap sends no clock, so the region's
    /// stamp then stands in for it, and any number of teleports is allowed unless the rule forbids them.
    pub(crate) fn of(pace: Option<Pace>, movement: Movement, stamp: Stamp) -> Option<Self> {
        let Some(top_speed) = movement.top_speed_mm_per_s else {
            return pace.map(|pace| Self { pace, movement, is_by_rule_alone: false });
        };
        let speed_mm_per_s = NonZeroU32::new(top_speed).unwrap_or(NonZeroU32::MIN);
        let uncapped = Pace {
            at: stamp,
            waited_us: 0,
            held_up_ms: 0,
            speed_mm_per_s,
            teleport_gap_s: 0,
            teleport_burst: NonZeroU32::MIN,
        };
        Some(Self {
            pace: Pace { speed_mm_per_s, ..pace.unwrap_or(uncapped) },
            movement,
            is_by_rule_alone: pace.is_none(),
        })
    }

    /// An avatar's gait after going so far, by walking or else by a teleport.
    pub(crate) fn travel(self, gait: Gait, distance_mm: u64) -> Result<Gait, Refusal> {
        match self.movement.may_teleport() {
            true => self.allow(distance_mm, gait.travel(distance_mm, self.pace)),
            false => self.walk(gait, distance_mm),
        }
    }

    /// The same with no teleport.
    pub(crate) fn walk(self, gait: Gait, distance_mm: u64) -> Result<Gait, Refusal> {
        self.allow(distance_mm, gait.walk(distance_mm, self.pace))
    }

    /// The same with no walking.
    pub(crate) fn teleport(self, gait: Gait, distance_mm: u64) -> Result<Gait, Refusal> {
        self.allow(distance_mm, gait.teleport(self.pace).filter(|_| self.movement.may_teleport()))
    }

    /// The same for a ride.
    pub(crate) fn ride(self, gait: Gait, distance_mm: u64) -> Result<Gait, Refusal> {
        self.allow(distance_mm, gait.ride(distance_mm, self.pace))
    }

    fn allow(self, distance_mm: u64, after: Option<Gait>) -> Result<Gait, Refusal> {
        match after {
            Some(after) if distance_mm == 0 || !self.movement.is_halted() => {
                Ok(Gait { is_by_rule_alone: self.is_by_rule_alone, ..after })
            }
            _ if self.movement == Movement::NONE => Err(Refusal::OverLimit),
            _ => Err(Refusal::TooFast),
        }
    }
}

/// What an object has used of its caps. It outlives a logout, or that would be a free teleport.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gait {
    /// Where the object was when it was last deleted.
    pub last_place: Option<Place>,
    /// When it would have got where it is, at full speed.
    pub walked_until: Stamp,
    /// When it earned the last teleport that it has used.
    pub teleported_at: Stamp,
    /// Like `walked_until`, for its rides in vehicles that players drive from outside.
    pub ridden_until: Stamp,
    /// It was last charged under a game's rule, perhaps a vehicle's, and under no cap of the cluster's.
    pub is_by_rule_alone: bool,
    /// A player has logged out of this avatar.
    pub has_had_a_player: bool,
}

impl Gait {
    /// That of an avatar of which nothing is known but where its player logged out.
    pub(crate) fn logged_out_at(place: Place) -> Self {
        Self { last_place: Some(place), has_had_a_player: true, ..Self::uncapped() }
    }

    /// That of an object which has never been charged.
    pub(crate) fn uncapped() -> Self {
        Self { is_by_rule_alone: true, ..Self::default() }
    }

    /// Or a clock that once ran ahead would pin the object until the others caught up.
    pub(crate) fn rewind_to(&mut self, now: Stamp) {
        self.walked_until = self.walked_until.min(now);
        self.teleported_at = self.teleported_at.min(now);
    }

    /// Rewinds it, if it was last charged by a clock that ran far ahead of this move's. An avatar pays for
    /// changes to several objects, and any of them may have been held up a little.
    pub(crate) fn mend_for(&mut self, pace: Pace) {
        let now = pace.sent();
        if self.walked_until.max(self.teleported_at).0 > now.0.saturating_add(SAVED_UP_US) {
            self.rewind_to(now);
        }
    }

    /// What an avatar's is after going so far, by walking or else by a teleport, if it may.
    pub(crate) fn travel(self, distance_mm: u64, pace: Pace) -> Option<Self> {
        self.walk(distance_mm, pace).or_else(|| self.teleport(pace))
    }

    /// What it is after walking so far, if there has been time for that.
    pub(crate) fn walk(self, distance_mm: u64, pace: Pace) -> Option<Self> {
        Some(Self { walked_until: arrival(self.walked_until, distance_mm, pace)?, ..self })
    }

    /// The same for a ride.
    pub(crate) fn ride(self, distance_mm: u64, pace: Pace) -> Option<Self> {
        // No change of the rider's own need come to rewind this, so a time that is far ahead is ignored.
        let is_sound = self.ridden_until.0 <= pace.sent().0.saturating_add(SAVED_UP_US);
        let since = if is_sound { self.ridden_until } else { Stamp(0) };
        Some(Self { ridden_until: arrival(since, distance_mm, pace)?, ..self })
    }

    /// What it is after a teleport, if one has been earned.
    pub(crate) fn teleport(self, pace: Pace) -> Option<Self> {
        let gap_us = u64::from(pace.teleport_gap_s) * 1_000_000;
        let earned = Stamp(self.teleported_at.0.saturating_add(gap_us));
        let spare_us = gap_us.saturating_mul(u64::from(pace.teleport_burst.get() - 1));
        let teleported_at = earned.max(Stamp(pace.at.0.saturating_sub(spare_us)));
        (earned <= pace.at).then_some(Self { teleported_at, ..self })
    }
}

/// When something that was busy `until` then would have gone so far at full speed, if that is by now.
fn arrival(until: Stamp, distance_mm: u64, pace: Pace) -> Option<Stamp> {
    let saved_up_us = SAVED_UP_US + 1000 * u64::from(pace.held_up_ms);
    let set_out = until.0.max(pace.at.0.saturating_sub(saved_up_us));
    let way_us = distance_mm * 1_000_000 / u64::from(pace.speed_mm_per_s.get());
    Some(Stamp(set_out.saturating_add(way_us))).filter(|&it| it <= pace.at || distance_mm == 0)
}

/// How much of a descendant's distance counts in a turn. All of a rider's does, or it could be
/// swung round one pivot after another for nothing.
pub(crate) fn lever_mm(path_mm: u32, is_rider: bool) -> u32 {
    if is_rider { path_mm } else { path_mm.saturating_sub(ARMS_LENGTH_MM) }
}

/// How far a turn may swing the end of a lever.
pub(crate) fn swing_mm(from: Rotation, to: Rotation, lever_mm: u32) -> u64 {
    let angles = [(from.yaw, to.yaw), (from.pitch, to.pitch), (from.roll, to.roll)];
    let turn = angles.map(|(from, to)| (to.wrapping_sub(from) as i16).unsigned_abs());
    u64::from(lever_mm) * turn.into_iter().map(u64::from).sum::<u64>() / ANGLES_A_RADIAN
}
