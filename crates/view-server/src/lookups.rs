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
/// A parent's former children are read again after this long, while some viewer still waits for one.
const PARENT_REST_STEPS: Step = 25;

/// What is read of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Query {
    /// Its state.
    State(ObjectId),
    /// What has become of the objects that once hung from it.
    FormerChildren(ObjectId),
}

/// One read that is under way.
#[derive(Clone, Copy)]
pub(crate) struct Lookup {
    pub asked: Step,
    /// The mirror's orphan, if that is why it was asked.
    pub orphan: Option<Orphan>,
}

#[derive(Default)]
pub(crate) struct Lookups {
    under_way: HashMap<Query, Lookup>,
    /// Those that have yet to be given to the gateway.
    unsent: Vec<Query>,
    /// Until which step each that was made lately is left alone.
    resting: HashMap<Query, Step>,
}

impl Lookups {
    pub fn ask(&mut self, query: Query, lookup: Lookup) {
        let is_wanted = !self.under_way.contains_key(&query) && !self.resting.contains_key(&query);
        if is_wanted && self.under_way.len() < MAX_UNDER_WAY {
            self.under_way.insert(query, lookup);
            self.unsent.push(query);
        }
    }

    /// Asks for the objects that one view lacks.
    pub fn ask_for_view(&mut self, missing: &[Query], asked: Step) {
        let most = if missing.len() > FEW { MAX_UNDER_WAY / 4 * 3 } else { MAX_UNDER_WAY };
        for &query in missing {
            if self.under_way.len() >= most {
                return;
            }
            self.ask(query, Lookup { asked, orphan: None });
        }
    }

    pub fn poll(&mut self) -> Option<Query> {
        self.unsent.pop()
    }

    /// A read has ended. If it was `in_vain`, it is not asked for again at once.
    pub fn finish(
        &mut self,
        query: Query,
        now: Step,
        in_vain: impl Fn(&Lookup) -> bool,
    ) -> Option<Lookup> {
        let lookup = self.under_way.remove(&query)?;
        if in_vain(&lookup) {
            let rest = if let Query::State(_) = query { REST_STEPS } else { PARENT_REST_STEPS };
            self.resting.insert(query, now + rest);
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
        lookups.ask_for_view(&Vec::from_iter((2..60_000).map(ObjectId).map(Query::State)), 0);
        lookups.ask_for_view(&[Query::State(ObjectId(1))], 0);
        assert_eq!(lookups.poll(), Some(Query::State(ObjectId(1))));
    }
}
