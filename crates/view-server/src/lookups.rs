//! Reads by id, for the few objects whose fate no feed is going to tell.

use meridian_feed::Orphan;
use meridian_view::Step;
use meridian_world::{HashMap, ObjectId};

/// With this many under way, further ones wait. Each is asked for again until it has its answer.
const MAX_UNDER_WAY: usize = 8192;
/// A view that lacks more objects than this leaves a quarter of that room to the others. Otherwise one
/// player's Watches, or one stopped region, could keep deleted objects in everybody's sets.
const FEW: usize = 64;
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
    under_way: HashMap<ObjectId, Lookup>,
    /// Those that have yet to be given to the gateway.
    unsent: Vec<ObjectId>,
    /// Until which step each id that was read lately is left alone.
    resting: HashMap<ObjectId, Step>,
}

impl Lookups {
    pub fn ask(&mut self, id: ObjectId, lookup: Lookup) {
        let is_wanted = !self.under_way.contains_key(&id) && !self.resting.contains_key(&id);
        if is_wanted && self.under_way.len() < MAX_UNDER_WAY {
            self.under_way.insert(id, lookup);
            self.unsent.push(id);
        }
    }

    /// Asks for the objects that one view lacks.
    pub fn ask_for_view(&mut self, missing: &[ObjectId], asked: Step) {
        let most = if missing.len() > FEW { MAX_UNDER_WAY / 4 * 3 } else { MAX_UNDER_WAY };
        for &id in missing {
            if self.under_way.len() >= most {
                return;
            }
            self.ask(id, Lookup { asked, orphan: None });
        }
    }

    pub fn poll(&mut self) -> Option<ObjectId> {
        self.unsent.pop()
    }

    /// A read has ended. If it was `in_vain`, the id is not asked for again at once.
    pub fn finish(
        &mut self,
        id: ObjectId,
        now: Step,
        in_vain: impl Fn(&Lookup) -> bool,
    ) -> Option<Lookup> {
        let lookup = self.under_way.remove(&id)?;
        if in_vain(&lookup) {
            self.resting.insert(id, now + REST_STEPS);
        }
        Some(lookup)
    }

    pub fn end_rests(&mut self, now: Step) {
        if !self.resting.is_empty() {
            self.resting.retain(|_, until| now < *until);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn views_that_lack_very_many_objects_leave_room_for_one_that_lacks_few() {
        let mut lookups = Lookups::default();
        lookups.ask_for_view(&Vec::from_iter((2..60_000).map(ObjectId)), 0);
        lookups.ask_for_view(&[ObjectId(1)], 0);
        assert_eq!(lookups.poll(), Some(ObjectId(1)));
    }
}
