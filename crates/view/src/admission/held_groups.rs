//! The groups that a client has brought from another view.
//!
//! A brought child stays as it is until there is news of it, and so it goes on needing its parent.
//! That parent is *pinned*: it stays until the child has news, or is [lost](super::lost_children).
//!
//! A set in a dressed crowd has ten thousand children. So each link knows where its two ends are among the
//! brought objects, and judging it takes no search.

use std::iter::successors;

use meridian_world::{HashMap, HashSet, MAX_GROUP_DEPTH, ObjectId, radix};

use super::{Brought, Held};
use crate::{HeldSet, Step, step_times::StepTimes};

/// A child that no frame has named yet, and the parent that the client has for it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Link {
    pub child: Held,
    pub parent: Held,
}

impl Link {
    pub fn ends(self) -> [Held; 2] {
        [self.child, self.parent]
    }
}

#[derive(Debug, Default)]
pub(super) struct HeldGroups {
    /// Once they have been [located](Self::locate), they are in order of child.
    links: Vec<Link>,
    /// For each child that is known to have come off: how long that had been known at some step, and that step.
    waits: HashMap<ObjectId, [Step; 2]>,
    /// When a read last found each of them in sight.
    pub found_at: HashMap<ObjectId, Step>,
}

impl HeldGroups {
    pub fn new(held: &HeldSet, now: Step) -> Option<Box<Self>> {
        let unlisted = |id| Held { id, at: None };
        let link = |&(child, parent): &_| Link { child: unlisted(child), parent: unlisted(parent) };
        let links = Vec::from_iter(held.parents.iter().map(link));
        let waits =
            HashMap::from_iter(held.waits.iter().map(|&(child, steps)| (child, [steps, now])));
        (!links.is_empty()).then(|| Box::new(Self { links, waits, ..Self::default() }))
    }

    pub fn links(&self) -> &[Link] {
        &self.links
    }

    /// Finds the links' ends among the `brought` objects. Call it whenever those have changed.
    pub fn locate(&mut self, brought: &[Brought], search: impl Fn(ObjectId) -> Held) {
        radix::sort(&mut self.links, |link| link.child.id.0);
        let (mut rest, mut last_parent) = (brought.iter().zip(0..).peekable(), None::<Held>);
        for Link { child, parent } in &mut self.links {
            while rest.next_if(|(it, _)| it.id < child.id).is_some() {}
            child.at = rest.peek().filter(|(it, _)| it.id == child.id).map(|&(_, at)| at);
            let known = last_parent.filter(|it| it.id == parent.id);
            *parent = *last_parent.insert(known.unwrap_or_else(|| search(parent.id)));
        }
    }

    fn link_of(&self, child: Held) -> Option<Link> {
        let at = self.links.binary_search_by_key(&child.id, |link| link.child.id).ok()?;
        Some(self.links[at])
    }

    /// A link and those above it, up to the first ancestor that a frame has named.
    pub fn upward(&self, first: Link) -> impl Iterator<Item = Link> {
        successors(Some(first), |below| self.link_of(below.parent)).take(MAX_GROUP_DEPTH)
    }

    /// For how long a child has been known to have come off, if it is.
    pub fn wait_of(&self, child: ObjectId, now: &StepTimes) -> Option<Step> {
        self.waits.get(&child).map(|&[earlier, then]| earlier.saturating_add(now.steps_since(then)))
    }

    pub fn has_waits(&self) -> bool {
        !self.waits.is_empty()
    }

    /// A child has been known to have come off since this step, if not before.
    pub fn note_parting(&mut self, child: ObjectId, since: Step) {
        self.waits.entry(child).or_insert([0, since]);
    }

    /// All that the `waiting` children hang from. The line ends at a parent that `is_rebound`, since
    /// the index keeps the ancestors of that one.
    pub fn pinned_by(
        &self,
        waiting: &[Link],
        is_rebound: impl Fn(Held) -> bool,
    ) -> HashSet<ObjectId> {
        let mut pinned = HashSet::default();
        for &first in waiting {
            let mut next = Some(first);
            while let Some(Link { parent, .. }) = next
                && pinned.insert(parent.id)
                && !is_rebound(parent)
            {
                next = self.link_of(parent);
            }
        }
        pinned
    }

    /// Forgets the children that are no longer among the brought objects, and adds each to the `named`, with its parent.
    pub fn forget_named(&mut self, named: &mut Vec<(ObjectId, ObjectId)>) {
        let gone = self.links.extract_if(.., |link| link.child.at.is_none());
        named.extend(gone.map(|link| (link.child.id, link.parent.id)));
    }

    /// The children that hang from something that a frame has named.
    pub fn carried(&self) -> impl Iterator<Item = Held> {
        let is_carried = |&&first: &&Link| self.upward(first).any(|it| it.parent.at.is_none());
        self.links.iter().filter(is_carried).map(|link| link.child)
    }
}
