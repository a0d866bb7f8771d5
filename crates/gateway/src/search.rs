//! The search for an object whose last known region has no owner.
//!
//! Whatever a gateway knows of an object's place may be old: its own last answer, the mirror, and even
//! a region's forwarding pointer. So before a request waits for a stopped region, or is refused for
//! it, it tries the running regions that might have the object. A region that lacks the object does
//! nothing with the request, so a search is always safe. But a change that was lost on one would be in
//! doubt, and could never be refused. So it sends a read ahead, which only asks where the object is.
//!
//! A search goes in rounds. Each tries where the object was last seen, then [surveys](crate::surveys) all the
//! running regions, and last asks the id's home. A request is refused only as a round ends in vain, and a
//! round begins afresh whenever a region comes back.
//!
//! No round ends in vain for an object that stays among running regions, however often it crosses their borders.
//! Regions answer a survey at different moments, so none need have the object just then. But take the region that
//! had it, or was sending it, as the survey began. That one answers later, so it has the record or a pointer that
//! is no older, and the newest of all pointers is followed. A region forgets a pointer only once the home has
//! heard it, which is why the home is asked after the survey.

use std::{collections::BTreeSet, time::Duration};

use meridian_region::Trace;
use meridian_world::{Land, Moment, ObjectId, RegionId, timing};

use crate::Clients;

const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// How things stand for a search, as it takes its next step.
#[derive(Clone, Copy)]
pub(crate) struct Outlook {
    pub now: Moment,
    /// Rises whenever a region that had no owner has one again.
    pub comebacks: u64,
    /// Whether the region has had no owner for longer than most failovers take.
    pub is_overdue: bool,
    /// Whether a refusal waits for nothing but the end of a round.
    pub is_urgent: bool,
}

/// What a request should do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Go back to a region that it knew of.
    Return,
    /// Try this region, which is a guess.
    Try(RegionId),
    /// Go to the region that has said that it has the object.
    Found,
    /// Wait for a survey. It is a repeat if the last one brought no news.
    Survey { id: ObjectId, is_repeat: bool },
    /// Wait for the region, or for the next round.
    Wait,
    /// Be refused if it can be, since a round has just ended in vain.
    GiveUp,
}

#[derive(Debug)]
pub(crate) struct Search {
    /// The region that had no owner when the search began.
    origin: RegionId,
    /// The object that is sought, and its home.
    id: ObjectId,
    home: RegionId,
    round: Round,
    /// The pause after the next round.
    pause: Duration,
    /// The newest trace in the last survey, and whether that was no news.
    trace: Option<Trace>,
    is_repeating: bool,
    /// Since when a refusal has been put off for the sake of an election.
    put_off_since: Option<Moment>,
}

#[derive(Debug, Default)]
struct Round {
    /// As in the [`Outlook`] when it began.
    comebacks: u64,
    not_before: Option<Moment>,
    /// The regions that it has tried.
    asked: BTreeSet<RegionId>,
    /// Whether it has had a survey that led nowhere.
    is_surveyed: bool,
}

impl Search {
    pub fn new(origin: RegionId, id: ObjectId, land: &Land) -> Self {
        Self {
            origin,
            id,
            home: land.home_of(id),
            round: Round::default(),
            pause: timing::SEARCH_AGAIN_AFTER,
            trace: None,
            is_repeating: false,
            put_off_since: None,
        }
    }

    pub fn is_for(&self, id: ObjectId) -> bool {
        self.id == id
    }

    /// Leaves a `stop` that has lost its owner to be tried later. Returns where to go on from, unless the
    /// search is no longer for the sake of another region.
    pub fn skip(&mut self, stop: RegionId, clients: &impl Clients) -> Option<RegionId> {
        if stop == self.origin || clients.owner(self.origin).is_some() {
            return None;
        }
        self.round.asked.remove(&stop);
        Some(self.origin)
    }

    /// Whether to put a refusal off, since one of the regions that are `electing` may have the object. Each
    /// comes with the time since which it has had no owner.
    ///
    /// The elections count that were under way when it was first put off. Later ones count only for a
    /// while, and only in the region for whose sake it searches. Or a server that keeps coming and going would
    /// put it off for ever.
    pub fn awaits_election(&mut self, now: Moment, electing: &[(RegionId, Moment)]) -> bool {
        self.put_off_since.get_or_insert(now);
        let awaits = self.is_put_off(electing);
        self.put_off_since.take_if(|_| !awaits);
        awaits
    }

    /// Whether a refusal has been put off so, and must still wait.
    pub fn is_put_off(&self, electing: &[(RegionId, Moment)]) -> bool {
        let Some(first) = self.put_off_since else { return false };
        electing.iter().any(|&(region, since)| {
            since <= first
                || (region == self.origin && since - first < timing::REGION_STOPPED_AFTER)
        })
    }

    /// It makes no survey unless the object `may_be_anywhere`.
    pub fn next(
        &mut self,
        outlook: Outlook,
        may_be_anywhere: bool,
        clients: &impl Clients,
    ) -> Step {
        let Outlook { now, comebacks, is_urgent, .. } = outlook;
        if self.round.comebacks != comebacks {
            self.round = Round { comebacks, ..Round::default() };
        }
        self.round.not_before.take_if(|then| is_urgent || now >= *then);
        if self.round.not_before.is_some() {
            return Step::Wait;
        }
        let seen = clients.locate(self.id).map(|(region, _)| region);
        let mut clues = [self.origin].into_iter().chain(seen);
        if let Some(region) = clues.find(|&it| self.takes_turn(it, clients)) {
            return Step::Try(region);
        } else if may_be_anywhere && !self.round.is_surveyed {
            return Step::Survey { id: self.id, is_repeat: self.is_repeating };
        } else if self.takes_turn(self.home, clients) {
            return Step::Try(self.home);
        }
        self.round = Round { comebacks, not_before: Some(now + self.pause), ..Round::default() };
        self.pause = LONGEST_PAUSE.min(2 * self.pause);
        Step::GiveUp
    }

    /// Whether its last round has ended in vain, and there have been no more `comebacks` since.
    pub fn has_ended(&self, comebacks: u64) -> bool {
        self.round.not_before.is_some() && self.round.comebacks == comebacks
    }

    /// Whether to try a region now. Each that runs is tried once in a round.
    fn takes_turn(&mut self, region: RegionId, clients: &impl Clients) -> bool {
        clients.owner(region).is_some() && self.round.asked.insert(region)
    }

    /// Takes the newest `trace` that a survey has found. Returns the region to try next, if there is one.
    ///
    /// A pointer may outlast the next region's own. If a handoff was known to have arrived before this
    /// survey began, and its target knows nothing of it, then the pointer is such a one.
    pub fn follow(&mut self, trace: Option<Trace>, clients: &impl Clients) -> Option<RegionId> {
        let is_same = std::mem::replace(&mut self.trace, trace) == trace;
        let is_dead = |it: &Trace| is_same && matches!(it, Trace::Sent { is_under_way: false, .. });
        let lead = trace.filter(|it| !is_dead(it)).map(Trace::region);
        let lead = lead.filter(|&it| clients.owner(it).is_some());
        self.is_repeating = is_same || lead.is_none();
        if lead.is_some() {
            return lead;
        }
        self.round.is_surveyed = true;
        self.round.asked.remove(&self.home);
        self.takes_turn(self.home, clients).then_some(self.home)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_election_puts_a_refusal_off_for_a_while_if_the_search_is_for_that_region() {
        let (region, at) = (RegionId(1), |seconds| Moment(0) + Duration::from_secs(seconds));
        let land = Land { columns: 3, rows: 3, region_side_mm: 1000 };
        for (origin, since, awaits) in [(1, 4, true), (0, 4, false), (1, 5, false)] {
            let mut search = Search::new(RegionId(origin), ObjectId(1), &land);
            assert!(search.awaits_election(at(0), &[(region, at(0))]));
            assert_eq!(search.awaits_election(at(6), &[(region, at(since))]), awaits);
        }
    }
}
