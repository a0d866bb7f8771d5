//! Outfits, and the rules that a game sets on one object: what a change asks of them, and what they then are.
//!
//! This is the checker's own reading of docs/building/rules.md, and calls none of the servers' code.

use meridian_world::Place;

use super::{
    ledger::{Submission, Verb},
    properties::Properties,
};
use crate::{
    composition::length_mm,
    fingerprint,
    line::{Line, Problem},
};

const SLOTS: u32 = 40;
const MAX_GARMENT_MM: u32 = 5000;
const MAX_OUTFIT_BYTES: usize = 2048;
/// Walking can be saved up for 5 s, and a gateway that has stalled adds to that.
const MOST_SAVED_UP_S: u64 = 15;

/// What one change says of them. Most changes say nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct AskedRules {
    /// The CRC of an account.
    pub owner: Option<Option<u32>>,
    pub reserved: Option<Reserved>,
    pub movement: Option<Movement>,
    pub is_for_avatar: bool,
    pub acknowledges_moves: bool,
    pub acknowledged_move: Option<u64>,
    /// Each garment, as a fingerprint has it.
    pub outfit: Properties,
    has_bad_garment: bool,
}

impl AskedRules {
    /// Takes the values that follow `word` at the end of a change's line. Returns whether it knew it.
    pub fn read(&mut self, word: &[u8], line: &mut Line) -> Result<bool, Problem> {
        let flag = |line: &mut Line| line.number::<u8>().map(|it| it > 0);
        match word {
            b"owner" => self.owner = Some(line.optional()?.map(|[account]| account)),
            b"reserved" => {
                let (data, size, outfit) = (flag(line)?, flag(line)?, flag(line)?);
                self.reserved = Some(Reserved {
                    data,
                    size,
                    outfit,
                    properties: line.number()?,
                    ..Reserved::default()
                });
            }
            b"locks" => {
                let reserved = self.reserved.get_or_insert_default();
                (reserved.deletion, reserved.place, reserved.layer) =
                    (flag(line)?, flag(line)?, flag(line)?);
            }
            b"movement" => {
                let top_speed_mm_per_s = line.optional()?.map(|[speed]| speed);
                self.movement =
                    Some(Movement { top_speed_mm_per_s, forbids_teleports: flag(line)? });
            }
            b"for-avatar" => self.is_for_avatar = true,
            b"acknowledges-moves" => self.acknowledges_moves = true,
            b"acknowledge" => self.acknowledged_move = Some(line.number()?),
            b"garment" => self.read_garment(line)?,
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn read_garment(&mut self, line: &mut Line) -> Result<(), Problem> {
        let (slot, offset) =
            (line.number()?, Place::new(line.signed()?, line.signed()?, line.signed()?));
        let (size_mm, bytes, state) = (line.number()?, line.number()?, line.number()?);
        let is_legal =
            (1..=MAX_GARMENT_MM).contains(&size_mm) && length_mm(offset) <= MAX_GARMENT_MM.into();
        let garment @ [_, length, _] = fingerprint::of_garment(slot, bytes, state);
        self.has_bad_garment |= slot >= SLOTS || !is_legal && length > 0;
        self.outfit.0.push(garment);
        Ok(())
    }

    pub fn is_for_services(&self) -> bool {
        self.owner.is_some()
            || self.reserved.is_some()
            || self.movement.is_some()
            || self.is_for_avatar
    }

    pub fn sets_locks(&self) -> bool {
        self.reserved.is_some_and(Reserved::has_a_lock)
    }

    /// Whether it may be made to an avatar, or else to an object that is none.
    pub fn suits(&self, is_avatar: bool) -> bool {
        let is_for_avatar = self.is_for_avatar
            || self.acknowledges_moves
            || self.acknowledged_move.is_some()
            || !self.outfit.0.is_empty();
        if is_avatar { self.owner.is_none() && !self.sets_locks() } else { !is_for_avatar }
    }

    /// Whether its garments may be illegal, beside others that have so many bytes.
    pub fn has_bad_outfit(&self, other_bytes: usize) -> bool {
        let bytes = garment_bytes(&self.outfit);
        self.has_bad_garment || bytes > 0 && bytes.saturating_add(other_bytes) > MAX_OUTFIT_BYTES
    }
}

pub(super) fn garment_bytes(outfit: &Properties) -> usize {
    outfit.0.iter().map(|&[_, length, _]| length.saturating_sub(1) as usize).sum()
}

/// What only services may set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Reserved {
    pub data: bool,
    pub size: bool,
    pub outfit: bool,
    properties: u64,
    pub deletion: bool,
    pub place: bool,
    pub layer: bool,
}

impl Reserved {
    pub fn has_a_lock(self) -> bool {
        self.deletion || self.place || self.layer
    }

    pub fn has_property(self, number: u32) -> bool {
        number < u64::BITS && self.properties >> number & 1 == 1
    }

    pub(super) fn is_named_by(self, change: &Submission) -> bool {
        self.data && change.data.is_some()
            || self.size && change.size_mm.is_some()
            || self.place && (change.is_a_move() || change.rotation.is_some())
            || self.layer && change.asked().layer().is_some()
            || self.outfit && !change.asked().rules.outfit.0.is_empty()
            || change.more().properties.0.iter().any(|&[number, ..]| self.has_property(number))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Movement {
    top_speed_mm_per_s: Option<u32>,
    forbids_teleports: bool,
}

impl Movement {
    pub fn is_set(self) -> bool {
        self != Self::default()
    }

    pub fn is_halted(self) -> bool {
        self.top_speed_mm_per_s == Some(0)
    }

    pub fn may_teleport(self) -> bool {
        !self.forbids_teleports && !self.is_halted()
    }

    /// Whether no one move may go from one place to the other, however long it has waited.
    pub fn forbids_step(self, from: Place, to: Place) -> bool {
        let most_mm = self
            .top_speed_mm_per_s
            .filter(|_| !self.may_teleport())
            .map(|it| u64::from(it) * MOST_SAVED_UP_S);
        let along = [from.x.abs_diff(to.x), from.y.abs_diff(to.y), from.z.abs_diff(to.z)];
        most_mm.is_some_and(|most| along.iter().any(|&it| u64::from(it) > most))
    }
}

/// An object's rules at one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Rules {
    pub owner: Option<u32>,
    pub reserved: Reserved,
    pub movement: Movement,
    acknowledges_moves: bool,
    /// The version at which a service moved this avatar.
    pub unacknowledged_move: Option<u64>,
}

impl Rules {
    /// Whether it has a movement rule, or a lock on its place.
    pub fn limit_moves(self) -> bool {
        self.movement.is_set() || self.reserved.place
    }

    /// Follows a `change` that left an object.
    pub(super) fn apply(&mut self, change: &Submission) {
        let asked = &change.asked().rules;
        if change.verb != Verb::Update {
            *self = Self { acknowledges_moves: asked.acknowledges_moves, ..Self::default() };
        }
        self.owner = asked.owner.unwrap_or(self.owner);
        self.reserved = asked.reserved.unwrap_or(self.reserved);
        self.movement = asked.movement.unwrap_or(self.movement);
        self.unacknowledged_move.take_if(|it| Some(*it) == asked.acknowledged_move);
    }

    /// A service has moved the avatar of another session, which made `version`.
    pub(super) fn displace(&mut self, version: u64) {
        self.unacknowledged_move = self.acknowledges_moves.then_some(version);
    }
}
