//! Making an object's changes wait for a moment, for the sake of an attachment or of a [check](crate::holder_check) across regions.
//!
//! A change that waits has no effect, and its gateway sends it again at once. Every hold ends by
//! itself, so a region that stops can't keep another region's objects waiting.

use std::{ops::RangeInclusive, time::Duration};

use meridian_world::{Edit, ObjectId, timing};
use serde::{Deserialize, Serialize};

use crate::{
    AbsenceCheck, Absentee, Answer, Effects,
    absence::{self, Absent, Ticket},
    commit::Commit,
    expiry::Uptime,
    holder_check, summons,
};

/// Its turn is kept for a waiting change for so many times as long as the excursions have taken, within
/// these limits. By then the change has been sent again, however slow commits are.
const TURN_PATIENCE: u32 = 4;
const TURN_MS: RangeInclusive<u32> = 100..=1000;

/// A stretch of one region's uptime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lease {
    since: Uptime,
    for_ms: u32,
}

impl Lease {
    pub fn new(since: Uptime, for_ms: u32) -> Self {
        Self { since, for_ms }
    }

    pub fn for_ms(self) -> u32 {
        self.for_ms
    }

    pub fn holds(self, now: Uptime) -> bool {
        now.ms_since(self.since) < self.for_ms
    }
}

/// Whether an `edit` of the object `id` must wait.
#[inline]
pub(crate) fn delays(commit: &mut Commit<impl Effects>, id: ObjectId, edit: &Edit) -> bool {
    let Some(links) = &commit.forest[id].links else { return false };
    let may_lose_control = links.endings.is_some() && matches!(edit, Edit::Login(..));
    summons::delays_move(commit, id, edit)
        || (may_lose_control && holder_check::delays_login(commit, id))
        || (edit.takes_a_version() && is_anchored(commit, id))
}

/// Whether something under the object is on an excursion, and may yet be judged by where the object is.
/// If so, it is the caller's turn next, and the caller should try again at once.
#[inline]
pub(crate) fn is_anchored(commit: &mut Commit<impl Effects>, id: ObjectId) -> bool {
    if !commit.forest[id].links.as_ref().is_some_and(|links| links.may_be_anchored) {
        return false;
    }
    let absent = absence::under(commit.forest, &[id]);
    let began = absent.iter().filter_map(|&(parent, it)| commit.forest[parent].absence(it));
    let taken_ms = began.map(|it| commit.uptime.ms_since(it.began_at)).max().unwrap_or(0);
    let for_ms = taken_ms.saturating_mul(TURN_PATIENCE).clamp(*TURN_MS.start(), *TURN_MS.end());
    let turn = wait_for(commit, absent).then_some(Lease { since: commit.uptime, for_ms });
    let links = commit.forest[id].links_mut();
    (links.may_be_anchored, links.turn) = (turn.is_some(), turn);
    turn.is_some()
}

/// Whether a change to one of the object's ancestors waits for earlier excursions. No new one may begin
/// then, or a steady stream of them would keep that change waiting for ever.
pub(crate) fn is_an_ancestors_turn(commit: &Commit<impl Effects>, id: ObjectId) -> bool {
    let mut turns =
        commit.forest.upward(id).skip(1).filter_map(|it| it.record.links.as_ref()?.turn);
    turns.any(|it| it.holds(commit.uptime))
}

/// Asks after some `absent` children, and returns whether any is still worth waiting for.
pub(crate) fn wait_for(
    commit: &mut Commit<impl Effects>,
    absent: impl IntoIterator<Item = (ObjectId, Ticket)>,
) -> bool {
    let mut waits = false;
    for (parent, ticket) in absent {
        let Some(absence) = commit.forest[parent].absence(ticket) else { continue };
        let ends = absence.stretch.end_of(timing::EXCURSION_HOLD, absence.began);
        let waited = Duration::from_millis(commit.uptime.ms_since(absence.began_at).into());
        waits |= commit.stamp <= ends;
        // Stamps stand still for as long as they are ahead of every wall clock.
        if commit.stamp <= ends && waited > absence.stretch.of(timing::EXCURSION_HOLD) {
            commit.effects.waits_for_stamp(ends);
        }
        let next = commit.whereto(ticket.child).unwrap_or(commit.here);
        AbsenceCheck::question(parent, ticket).pass_on(next, commit.effects);
    }
    waits
}

/// Asks after the `absent` children, and returns them if none is still worth waiting for.
pub(crate) fn overdue(
    commit: &mut Commit<impl Effects>,
    absent: Absent,
) -> Option<Box<[Absentee]>> {
    let region = commit.here;
    let all =
        Vec::from_iter(absent.iter().map(|&(parent, ticket)| Absentee { parent, ticket, region }));
    let waits = wait_for(commit, absent);
    (!waits && !all.is_empty()).then(|| all.into())
}

/// Asks after the `awaited` children, and answers the change. Only its gateway can find out whether a child is in a
/// stopped region, so that decides when to give up.
pub(crate) fn put_off(commit: &mut Commit<impl Effects>, awaited: Absent) -> Answer {
    overdue(commit, awaited).map_or(Answer::Elsewhere(commit.here), Answer::ChildrenOverdue)
}
