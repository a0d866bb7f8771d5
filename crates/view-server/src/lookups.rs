//! Reads by id, for the few objects whose fate no feed is going to tell.
//!
//! A read of an object in a stopped region waits for seconds, ends with no answer, and is wanted again. There
//! may be any number of those, and they must not hold up reads in the regions that run. So a first read
//! takes up most of its room only while it is recent, and repeats take turns in a room of their own.

use std::collections::VecDeque;

use meridian_feed::Orphan;
use meridian_view::Step;
use meridian_world::{HashMap, HashSet, ObjectId};

/// With this many recent first reads under way, or this many in all, further ones wait. Each is asked for
/// again until it has its answer.
const MAX_RECENT: usize = 8192;
const MAX_FIRST_READS: usize = 4 * MAX_RECENT;
/// A running region has answered by then.
const RECENT_STEPS: Step = 10;
/// The orphans, and a view that lacks more objects than `FEW`, get only so many quarters of that room.
/// Otherwise one player's Watches could keep deleted objects in everybody's sets.
const LARGE_SHARE: usize = 3;
const FEW: usize = 64;
/// So many repeats of reads that had no answer are under way at once.
const MAX_REPEATS: usize = 6144;
/// So many such reads are remembered, until nobody has wanted them for this long. The rest count as first reads.
const MAX_UNANSWERED: usize = 1 << 20;
const UNWANTED_STEPS: Step = 50;
/// An orphan that turns out to be alive and in reach, or that can't be read, is left alone this long.
const REST_STEPS: Step = 10;

/// One read that is under way.
#[derive(Clone, Copy)]
pub(crate) struct Lookup {
    pub asked: Step,
    /// The mirror's orphan, if that is why it was asked.
    pub orphan: Option<Orphan>,
}

#[derive(Default)]
pub(crate) struct Lookups {
    /// With the repeats that are still in line.
    under_way: HashMap<ObjectId, Lookup>,
    /// The first reads among those that began lately, each with that step.
    recent: HashMap<ObjectId, Step>,
    /// First reads that have yet to be given to the gateway.
    unsent: Vec<ObjectId>,
    /// Until which step each that was made lately is left alone.
    resting: HashMap<ObjectId, Step>,
    /// Those that last ended with no answer, each with the step in which it was last wanted.
    unanswered: HashMap<ObjectId, Step>,
    /// Repeats of those: the ones that wait for their turns, and the ones that the gateway has.
    line: VecDeque<ObjectId>,
    repeating: HashSet<ObjectId>,
}

impl Lookups {
    /// Asks for one of the mirror's orphans.
    pub fn ask(&mut self, id: ObjectId, lookup: Lookup) {
        self.ask_within(id, lookup, LARGE_SHARE);
    }

    /// Asks for the objects that one view lacks.
    pub fn ask_for_view(&mut self, missing: &[ObjectId], asked: Step) {
        let quarters = if missing.len() > FEW { LARGE_SHARE } else { 4 };
        for &id in missing {
            self.ask_within(id, Lookup { asked, orphan: None }, quarters);
        }
    }

    /// A first read begins only if less than so many `quarters` of the room are taken.
    fn ask_within(&mut self, id: ObjectId, lookup: Lookup, quarters: usize) {
        let wanted = self.unanswered.get_mut(&id).map(|wanted| *wanted = lookup.asked);
        if self.under_way.contains_key(&id) || self.resting.contains_key(&id) {
            return;
        }
        let first_reads = self.under_way.len() - self.line.len() - self.repeating.len();
        if wanted.is_some() {
            self.line.push_back(id);
        } else if self.recent.len() < MAX_RECENT / 4 * quarters
            && first_reads < MAX_FIRST_READS / 4 * quarters
        {
            self.recent.insert(id, lookup.asked);
            self.unsent.push(id);
        } else {
            return;
        }
        self.under_way.insert(id, lookup);
    }

    pub fn poll(&mut self) -> Option<ObjectId> {
        self.unsent.pop().or_else(|| {
            let repeat = self.line.pop_front_if(|_| self.repeating.len() < MAX_REPEATS)?;
            self.repeating.insert(repeat);
            Some(repeat)
        })
    }

    /// A read has ended. It is not made again at once if it has had no answer, or would only have the same.
    pub fn finish(&mut self, id: ObjectId, now: Step, is_answered: bool) -> Option<Lookup> {
        let lookup = self.under_way.remove(&id)?;
        self.recent.remove(&id);
        self.repeating.remove(&id);
        if is_answered {
            self.unanswered.remove(&id);
        } else if self.unanswered.len() < MAX_UNANSWERED {
            self.unanswered.insert(id, now);
        }
        if !is_answered || lookup.orphan.is_some() {
            self.resting.insert(id, now + REST_STEPS);
        }
        Some(lookup)
    }

    /// Call it once a step.
    pub fn forget_old(&mut self, now: Step) {
        self.resting.retain(|_, until| now < *until);
        self.recent.retain(|_, asked| now < *asked + RECENT_STEPS);
        if now.is_multiple_of(UNWANTED_STEPS) {
            self.unanswered.retain(|_, wanted| now < *wanted + UNWANTED_STEPS);
            self.unanswered.shrink_to(2 * self.unanswered.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn states(ids: Range<u64>) -> Vec<ObjectId> {
        ids.map(ObjectId).collect()
    }

    #[test]
    fn views_that_lack_very_many_objects_leave_room_for_one_that_lacks_few() {
        let mut lookups = Lookups::default();
        lookups.ask_for_view(&states(2..60_000), 0);
        lookups.ask_for_view(&[ObjectId(1)], 0);
        assert_eq!(lookups.poll(), Some(ObjectId(1)));
    }

    /// One view lacks 20,000 objects of a stopped region, whose reads end with no answer after a second. From
    /// the step `from`, it also lacks the `others`, and these get answers. Returns how many steps those take.
    fn steps_beside_a_stopped_region(others: Range<u64>, from: Step) -> Step {
        let (mut lookups, mut waiting) = (Lookups::default(), VecDeque::new());
        let (stopped, mut others) = (states(0..20_000), HashSet::from_iter(states(others)));
        for now in 1..500 {
            lookups.forget_old(now);
            let lacking = stopped.iter().chain(others.iter().filter(|_| now >= from));
            lookups.ask_for_view(&Vec::from_iter(lacking.copied()), now);
            while let Some(id) = lookups.poll() {
                match now >= from && others.remove(&id) {
                    true => _ = lookups.finish(id, now, true),
                    false => waiting.push_back((now + 50, id)),
                }
            }
            while let Some((_, id)) = waiting.pop_front_if(|(until, _)| *until <= now) {
                lookups.finish(id, now, false);
            }
            if others.is_empty() {
                return now - from;
            }
        }
        Step::MAX
    }

    #[test]
    fn reads_that_wait_for_a_stopped_region_hold_up_no_others() {
        assert!(steps_beside_a_stopped_region(20_000..20_100, 1) <= 3 * RECENT_STEPS);
        assert_eq!(steps_beside_a_stopped_region(20_000..20_100, 100), 0);
    }

    #[test]
    fn and_they_are_repeated_in_turn() {
        assert!(steps_beside_a_stopped_region(19_900..20_000, 100) < 250);
    }
}
