//! What only entries of format 3 need: the roll calls of their day. See [`format`](crate::format).
//!
//! Nothing here may change, mistakes included. To learn how avatars expire from format 4 on, read
//! [`expiry`](crate::expiry).

use meridian_world::{HashMap, ObjectId};
use serde::{Deserialize, Serialize};

use crate::{commit::Commit, expiry};

const ROLL_CALLS_PER_GRACE: u8 = 4;

/// A roll call as a release of format 3 logged it. No server proposes one any more.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RollCall {
    roll: Vec<(ObjectId, Attendance)>,
    interval_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Attendance {
    Present,
    LeftLately,
    Absent,
}

/// What a login kept of those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rounds {
    /// How many there have been since its session was last known to be there.
    pub silent: u8,
    last: Occasion,
}

/// Where and when a roll call was taken. Both are cut to their low bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(C, packed)]
struct Occasion {
    region: u16,
    ms: u32,
}

impl Rounds {
    pub(crate) fn new(silent: u8) -> Self {
        Self { silent, ..Self::default() }
    }

    /// Counts one roll call, which may not have asked about this login. Returns whether its grace is over.
    fn count(&mut self, attendance: Option<Attendance>, now: Occasion, interval_ms: u32) -> bool {
        let is_due =
            now.region == self.last.region || now.ms.wrapping_sub(self.last.ms) >= interval_ms;
        let silent = match attendance {
            _ if self.silent == 0 => 1,
            Some(Attendance::Present) => 1,
            Some(_) if is_due => self.silent.saturating_add(1),
            _ => return false,
        };
        *self = Self { silent, last: now };
        attendance == Some(Attendance::Absent) && silent > ROLL_CALLS_PER_GRACE
    }
}

impl RollCall {
    /// Counts it against each avatar, and deletes those that are past their grace.
    pub(crate) fn count(self, commit: &mut Commit) {
        let roll = HashMap::from_iter(self.roll);
        let now = Occasion { region: commit.here.0 as u16, ms: (commit.stamp.0 / 1000) as u32 };
        let logins = commit.forest.iter_mut().filter_map(|(id, it)| Some((id, it.login_mut()?)));
        let vanished = logins.filter_map(|(id, login)| {
            login.rounds.count(roll.get(&id).copied(), now, self.interval_ms).then_some(id)
        });
        let mut vanished = Vec::from_iter(vanished);
        vanished.sort_unstable();
        for id in vanished {
            // One that hung from another of them may have been handed off.
            if commit.forest.has(id) {
                expiry::expire(commit, id);
            }
        }
    }
}
