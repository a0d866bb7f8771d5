//! How much of a private object's past a viewer may know.
//!
//! What viewers share has a memory: a predictor has learnt a speed, and a record carries the fields that have changed
//! of late. No such memory reaches across a change of its object's layer. So a public object's is for everyone,
//! and a private object's is for those who have had their layers since before it began.
//!
//! An update has a memory too: it repeats the data if that has changed since the viewer last had every update. A change of
//! layer counts as a change of data, for the whole group. A grant changes no object, so the viewer notes its [`Reveals`].

use meridian_world::HashMap;

use crate::{Key, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clearance {
    /// It has had its layers since this step.
    Since(Step),
    /// It is sent a private vehicle only because it rides on that.
    Passenger,
}

impl Default for Clearance {
    /// That of a viewer which has no private layer, or is a subscriber and sees them all.
    fn default() -> Self {
        Self::Since(0)
    }
}

impl Clearance {
    /// Whether it may know all that has happened from step `start` on.
    #[inline]
    pub fn covers(self, start: Step) -> bool {
        matches!(self, Self::Since(granted) if granted < start.max(1))
    }
}

/// The steps in which private objects with recent data entered one viewer's set. It has had that data with the enter.
#[derive(Debug, Default)]
pub(crate) struct Reveals(Option<Box<Entered>>);

#[derive(Debug, Default)]
struct Entered {
    steps: HashMap<Key, Step>,
    latest: Step,
}

impl Reveals {
    pub fn note(&mut self, key: Key, now: Step) {
        let entered = self.0.get_or_insert_default();
        entered.steps.insert(key, now);
        entered.latest = now;
    }

    /// A step at which the client had this object's newest data, given one at which it was owed no update.
    #[inline]
    pub fn current_at(&self, key: Key, paid: Step) -> Step {
        self.0.as_ref().and_then(|it| it.steps.get(&key)).map_or(paid, |&step| step.max(paid))
    }

    /// Forgets them all, if the client has been owed no update at a step since.
    #[inline]
    pub fn expire(&mut self, paid: Step) {
        self.0.take_if(|entered| entered.latest <= paid);
    }
}
