//! Removing the avatars whose clients have gone.
//!
//! Each avatar's record adds up how long its session has been silent. That goes by the [`Uptime`] of
//! whichever region has the record, so an outage uses none of the grace, and a border crossing or a
//! change of owner loses none of the count. No wall clock has a part in it.
//!
//! Silence proves nothing by itself, since a session's word may be stuck on a slow server. So the
//! owner asks the servers about silent sessions, in a *roll call*. Their answers cut the count down
//! to the time for which the client has surely been away, and only a roll call deletes an avatar.

use std::collections::BTreeMap;

use meridian_world::{ObjectId, Stamp, Tenure};
use serde::{Deserialize, Serialize};

use crate::{
    WriterId, absence,
    commit::{Before, Commit, Unpublished},
    hold,
    record::Record,
};

/// A handoff that takes longer than this has waited for a stopped region.
const LONGEST_TRANSIT_MS: u32 = 250;

/// How long a region has run, as its owners have counted by their steady clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Uptime {
    /// It wraps round, so only differences mean anything.
    pub total_ms: u32,
    /// The part since the region last stopped, stalled or lost its owner.
    pub unbroken_ms: u32,
}

impl Uptime {
    pub(crate) fn advance(&mut self, ms: u32, was_broken: bool) {
        self.total_ms = self.total_ms.wrapping_add(ms);
        self.unbroken_ms = if was_broken { 0 } else { self.unbroken_ms.saturating_add(ms) };
    }

    pub(crate) fn ms_since(self, then: Self) -> u32 {
        self.total_ms.wrapping_sub(then.total_ms)
    }

    /// How much of a handoff's way counts, if it `departed` from a region that has been running for
    /// `source_unbroken_ms`, and arrives `now`. Stamps may jump or stand still, so it is never much.
    pub(crate) fn transit_ms(self, departed: Stamp, now: Stamp, source_unbroken_ms: u32) -> u32 {
        let most_ms = LONGEST_TRANSIT_MS.min(self.unbroken_ms).min(source_unbroken_ms);
        (now.0.saturating_sub(departed.0) / 1000).min(most_ms.into()) as u32
    }
}

/// How long an avatar's session has not been heard from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Silence {
    /// The region's uptime when it began. In a handoff, which is in no region, it is the length instead.
    pub ms: u32,
    /// A roll call has found the client away, and has dated that. Until then the silence may have
    /// begun while the client was still there, since a session is heard from only now and then.
    pub is_dated: bool,
}

impl Silence {
    /// That of a session which has just been heard from.
    pub(crate) fn from(now: Uptime) -> Self {
        Self { ms: now.total_ms, is_dated: false }
    }

    fn length_ms(self, now: Uptime) -> u32 {
        now.total_ms.wrapping_sub(self.ms)
    }

    fn set_length(&mut self, length_ms: u32, now: Uptime) {
        self.ms = now.total_ms.wrapping_sub(length_ms);
    }

    /// The record is leaving a region.
    pub(crate) fn depart(&mut self, now: Uptime) {
        self.ms = self.length_ms(now);
    }

    /// The record has come from a region that has been running for `source_unbroken_ms`.
    pub(crate) fn arrive(&mut self, now: Uptime, transit_ms: u32, source_unbroken_ms: u32) {
        let most_ms = if self.is_dated { u32::MAX } else { source_unbroken_ms };
        self.set_length(self.ms.saturating_add(transit_ms).min(most_ms), now);
    }

    /// Takes the servers' word, and returns for how long the client has surely been away.
    fn count(&mut self, attendance: Attendance, now: Uptime) -> u32 {
        let away_ms = match attendance {
            Attendance::Present => 0,
            Attendance::Unknown => {
                self.is_dated = false;
                return 0;
            }
            Attendance::Away { for_ms, .. } if self.is_dated => for_ms.min(self.length_ms(now)),
            // Across a break, the uptime can't be compared with the time that the servers give.
            Attendance::Away { for_ms, witnessed_ms } => {
                for_ms.min(self.length_ms(now)).min(witnessed_ms).min(now.unbroken_ms)
            }
        };
        self.set_length(away_ms, now);
        self.is_dated = attendance != Attendance::Present;
        away_ms
    }
}

/// What the servers have said of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Attendance {
    /// One has it.
    Present,
    /// None of those in reach has it.
    Away {
        /// None remembers having had it in so long.
        for_ms: u32,
        /// Their word covers only so long. Before that, a server that has since failed or restarted
        /// may have had the session.
        witnessed_ms: u32,
    },
    /// One is in reach, and too slow to say.
    Unknown,
}

/// The outcome of a roll call.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roll {
    pub avatars: Vec<(ObjectId, Attendance)>,
    pub grace_ms: u32,
    pub hops_left: u8,
}

impl Roll {
    /// Counts it against the avatars that are here.
    pub(crate) fn count(self, commit: &mut Commit) {
        for (id, attendance) in self.avatars {
            if let Some(login) = commit.forest.get_mut(id).and_then(Record::login_mut)
                && login.silence.count(attendance, commit.uptime) >= self.grace_ms
                && !hold::is_anchored(commit, id)
            {
                expire(commit, id);
            }
        }
    }
}

/// Deletes an avatar that is here.
pub(crate) fn expire(commit: &mut Commit, id: ObjectId) {
    let record = &mut commit.forest[id];
    if record.is_in_group() {
        let before = Before::of(commit.forest, id);
        let (forest, site) = commit.site();
        absence::with_stand_ins(forest, &[id], |it| it.delete(id, &|_, _| false, site.ground()));
        commit.publish_groups(before);
    } else {
        let deletion = Unpublished::of(id, record);
        record.delete();
        commit.publish(&deletion);
    }
}

/// The avatars and held objects that have left a region since it last checked on holders.
///
/// It answers for those as well. Otherwise one that keeps crossing borders could be somewhere else
/// at every region's roll call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passers {
    /// Each with its session, and for how long that had been silent.
    pub avatars: BTreeMap<ObjectId, (WriterId, u32)>,
    pub held: BTreeMap<ObjectId, Tenure>,
}

impl Passers {
    pub(crate) fn note_departure(&mut self, id: ObjectId, record: &Record, now: Uptime) {
        self.avatars.extend(record.login().map(|it| (id, (it.writer, it.silence.length_ms(now)))));
        self.held.extend(record.tenure().map(|tenure| (id, tenure)));
    }

    pub(crate) fn note_arrival(&mut self, id: ObjectId) {
        self.avatars.remove(&id);
        self.held.remove(&id);
    }

    pub(crate) fn into_held(self) -> impl Iterator<Item = (ObjectId, Tenure)> {
        self.held.into_iter()
    }
}
