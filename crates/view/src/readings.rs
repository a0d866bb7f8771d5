//! What reads by id have found of held objects that the mirror can't account for.

use meridian_feed::Observation;
use meridian_world::{HashMap, ObjectId, Stamp};

use crate::Step;

/// The answer to one read.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// The object's state, or that there is none.
    pub found: Observation,
    /// [`View::steps`](crate::View::steps) when the read began.
    pub asked: Step,
    /// At least the stamp at which it was served.
    pub clock: Stamp,
}

/// Each is kept until every viewer has had its turn. Then whoever still needs one asks again.
#[derive(Debug, Default)]
pub(crate) struct Readings(HashMap<ObjectId, Kept>);

#[derive(Debug)]
struct Kept {
    reading: Reading,
    until: Step,
}

impl Readings {
    pub fn insert(&mut self, id: ObjectId, reading: Reading, keep_until: Step) {
        self.0.insert(id, Kept { reading, until: keep_until });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A reading that began after step `since`, and so is no older than what was held then.
    pub fn after(&self, id: ObjectId, since: Step) -> Option<Reading> {
        self.0.get(&id).map(|it| it.reading).filter(|reading| reading.asked > since)
    }

    pub fn forget_old(&mut self, now: Step) {
        if !self.0.is_empty() {
            self.0.retain(|_, it| now <= it.until);
            self.0.shrink_to_fit();
        }
    }
}
