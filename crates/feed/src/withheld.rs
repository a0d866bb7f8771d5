//! Objects that may be ghosts, kept from the scene until a region's feed has vouched for them.
//!
//! A lagging feed can bring a whole crowd of them. So nothing here looks at them all: every
//! page of every other feed would pay for that, and the mirror would never catch up.

use std::collections::BTreeSet;

use meridian_world::{HashMap, Object, ObjectId, RegionId, Stamp, Version};

use crate::{Hanging, message::Details};

/// What an object waits for. They sort by teller, and then those that are due first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Wait {
    /// The region that last told of it.
    pub teller: RegionId,
    /// Where it is going, if it is in mid-handoff. Then only that region can vouch for it.
    pub target: Option<RegionId>,
    /// The stamp for that feed to pass.
    pub floor: Stamp,
}

/// All that a scene is told of an object that is new to it.
#[derive(Debug)]
pub(crate) struct Newcomer {
    pub object: Object,
    pub created: Version,
    pub children: Vec<ObjectId>,
    pub hanging: Option<Hanging>,
}

impl Newcomer {
    pub fn new(object: Object, details: &Details, hanging: Option<Hanging>) -> Self {
        let children = details.children().to_vec();
        Self { object, created: details.created, children, hanging }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Withheld {
    objects: HashMap<ObjectId, (Newcomer, Wait)>,
    queue: BTreeSet<(Wait, ObjectId)>,
}

impl Withheld {
    pub fn insert(&mut self, newcomer: Newcomer, wait: Wait) {
        self.queue.insert((wait, newcomer.object.id));
        self.objects.insert(newcomer.object.id, (newcomer, wait));
    }

    pub fn has(&self, id: ObjectId) -> bool {
        self.objects.contains_key(&id)
    }

    pub fn remove(&mut self, id: ObjectId) -> Option<(Newcomer, Wait)> {
        let (newcomer, wait) = self.objects.remove(&id)?;
        self.queue.remove(&(wait, id));
        if self.objects.is_empty() {
            self.objects.shrink_to_fit();
        }
        Some((newcomer, wait))
    }

    /// The objects that `teller` owns, and that wait for no more than `stamp`.
    pub fn due(&self, teller: RegionId, stamp: Stamp) -> impl Iterator<Item = ObjectId> {
        let is_due = move |(wait, _): &&(Wait, _)| wait.target.is_none() && wait.floor <= stamp;
        self.told_by(teller).take_while(is_due).map(|(_, id)| *id)
    }

    /// The regions that can vouch for the objects that `teller` told of, each once.
    pub fn vouchers(&self, teller: RegionId) -> impl Iterator<Item = RegionId> {
        let next = move |last: &Wait| {
            let end = (Wait { floor: Stamp(u64::MAX), ..*last }, ObjectId(u64::MAX));
            self.queue.range(end..).next().map(|it| it.0).filter(|it| it.teller == teller)
        };
        let waits = std::iter::successors(self.told_by(teller).next().map(|it| it.0), next);
        waits.map(move |wait| wait.target.unwrap_or(teller))
    }

    /// Each region that has objects of its own here, with the stamp that would release them all.
    pub fn floors(&self) -> impl Iterator<Item = (RegionId, Stamp)> {
        let after = |last: &RegionId| self.from(RegionId(last.0 + 1)).next().map(|it| it.0.teller);
        let tellers = std::iter::successors(self.queue.first().map(|it| it.0.teller), after);
        tellers.filter_map(|teller| {
            let end = (Wait { teller, target: None, floor: Stamp(u64::MAX) }, ObjectId(u64::MAX));
            let (last, _) = self.queue.range(..=end).next_back()?;
            (last.teller == teller).then_some((teller, last.floor))
        })
    }

    fn told_by(&self, teller: RegionId) -> impl Iterator<Item = &(Wait, ObjectId)> {
        self.from(teller).take_while(move |(wait, _)| wait.teller == teller)
    }

    fn from(&self, teller: RegionId) -> impl Iterator<Item = &(Wait, ObjectId)> {
        self.queue.range((Wait { teller, target: None, floor: Stamp(0) }, ObjectId(0))..)
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Data, Pose};

    use super::*;

    #[test]
    fn a_region_releases_only_its_own_objects_and_only_as_it_passes_their_floors() {
        let mut withheld = Withheld::default();
        let [a, b, c] = [1, 4, 6].map(RegionId);
        let waits = [(a, None, 9), (a, None, 5), (a, Some(c), 1), (b, Some(a), 2), (c, None, 3)];
        for ((teller, target, floor), id) in waits.into_iter().zip((1..).map(ObjectId)) {
            let (version, pose, data) = (Version(1), Pose::default(), Data::default());
            let wait = Wait { teller, target, floor: Stamp(floor) };
            let object = Object { id, version, pose, data };
            withheld.insert(
                Newcomer { object, created: version, children: vec![], hanging: None },
                wait,
            );
        }
        assert!(withheld.due(a, Stamp(8)).eq([ObjectId(2)]));
        assert!(withheld.vouchers(a).eq([a, c]));
        assert!(withheld.floors().eq([(a, Stamp(9)), (c, Stamp(3))]));
        withheld.remove(ObjectId(1));
        assert!(withheld.floors().eq([(a, Stamp(5)), (c, Stamp(3))]));
    }
}
