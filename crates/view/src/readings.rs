//! What reads by id have found of held objects that the mirror can't account for.

use meridian_feed::Observation;
use meridian_region::ChildNews;
use meridian_world::{HashMap, Object, ObjectId, Stamp};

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
pub(crate) struct Readings {
    /// Each with the state that it has found.
    objects: HashMap<ObjectId, ((Reading, Option<Object>), Step)>,
    /// By the parent.
    former_children: HashMap<ObjectId, (FormerChildren, Step)>,
}

/// The answer to a read of one object's former children.
#[derive(Debug)]
pub struct FormerChildren {
    /// What the parent knows of them.
    pub found: ChildNews,
    /// [`View::steps`](crate::View::steps) when the read began.
    pub asked: Step,
}

impl Readings {
    pub fn insert(&mut self, id: ObjectId, reading: (Reading, Option<Object>), keep_until: Step) {
        self.objects.insert(id, (reading, keep_until));
    }

    pub fn insert_former_children(
        &mut self,
        parent: ObjectId,
        children: FormerChildren,
        keep_until: Step,
    ) {
        self.former_children.insert(parent, (children, keep_until));
    }

    /// A reading that began after step `since`, and so is no older than what was held then.
    pub fn after(&self, id: ObjectId, since: Step) -> Option<Reading> {
        self.objects
            .get(&id)
            .map(|((reading, _), _)| *reading)
            .filter(|reading| reading.asked > since)
    }

    /// The same with the object's state, if it has found one.
    pub fn state_after(&self, id: ObjectId, since: Step) -> Option<(Reading, &Object)> {
        let ((_, state), _) = self.objects.get(&id)?;
        self.after(id, since).zip(state.as_ref())
    }

    /// The same for the former children of `parent`.
    pub fn former_children_after(&self, parent: ObjectId, since: Step) -> Option<&FormerChildren> {
        let (children, _) = self.former_children.get(&parent)?;
        (children.asked > since).then_some(children)
    }

    pub fn forget_old(&mut self, now: Step) {
        if !(self.objects.is_empty() && self.former_children.is_empty()) {
            self.objects.retain(|_, (_, keep_until)| now <= *keep_until);
            self.objects.shrink_to_fit();
            self.former_children.retain(|_, (_, keep_until)| now <= *keep_until);
        }
    }
}
