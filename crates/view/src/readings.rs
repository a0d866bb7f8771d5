//! What reads by id have found of held objects that the mirror can't account for.

use std::sync::Arc;

use meridian_feed::Observation;
use meridian_region::Found;
use meridian_world::{Bounds, HashMap, ObjectId, Stamp, Viewpoint};

use crate::{Step, groups::may_be_in_sight};

/// The answer to one read.
#[derive(Clone, Debug)]
pub struct Reading {
    /// The object's state, or that there is none.
    pub found: Observation,
    /// If it has children: those in rising order, and the bounds of its group.
    pub load: Option<Arc<(Vec<ObjectId>, Bounds)>>,
    /// [`View::steps`](crate::View::steps) when the read began.
    pub asked: Step,
    /// At least the stamp at which it was served.
    pub clock: Stamp,
}

impl Reading {
    /// That of a read which began at the step `asked`.
    pub fn of(found: Option<&Found>, asked: Step, clock: Stamp) -> Self {
        let parent = found.filter(|it| !it.children.is_empty());
        let load = parent.map(|it| Arc::new((it.children.clone(), it.bounds)));
        Self { found: Observation::of_read(found), load, asked, clock }
    }

    /// Whether the object carries this `child`, where a viewer may see that.
    pub(crate) fn may_show(&self, child: ObjectId, from: &Viewpoint) -> bool {
        self.load.as_deref().is_some_and(|(children, bounds)| {
            from.allows(self.found.layer)
                && children.binary_search(&child).is_ok()
                && may_be_in_sight(*bounds, from)
        })
    }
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
    pub fn after(&self, id: ObjectId, since: Step) -> Option<&Reading> {
        self.0.get(&id).map(|it| &it.reading).filter(|reading| reading.asked > since)
    }

    pub fn forget_old(&mut self, now: Step) {
        if !self.0.is_empty() {
            self.0.retain(|_, it| now <= it.until);
            self.0.shrink_to_fit();
        }
    }
}
