//! What has become of the objects that once hung from an object, which travels with that object.
//!
//! A client that holds a child can't drop its parent, even a deleted one, until it has news of the child.
//! The region with that news may have stopped. So the commit that takes a child off leaves the child's new
//! state with each of its former ancestors too, and whoever can hear of one of those can have the news.
//! Mirrors are told with each handoff, and a view that still waits reads it by the parent's id.

use meridian_world::{Land, Layer, ObjectId, Pose, Stamp, Version};
use serde::{Deserialize, Serialize};

use crate::{Line, forest::Forest, record::Record};

/// One group keeps the news of so many objects, which is four times as many as it can hold.
const MAX_KEPT: usize = 4 * meridian_world::MAX_GROUP_OBJECTS;
/// Beyond this, older news loses its states. The rest still shows that an object is gone or out of sight.
const MAX_STATE_BYTES: usize = 64 << 10;

/// An object, as the entry that took it out from under another left it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FormerChild {
    /// The object. It may have hung from the other by way of a third.
    pub id: ObjectId,
    /// That entry's.
    pub stamp: Stamp,
    /// Its version after that entry.
    pub version: Version,
    /// Its pose with its place in the world, and its root's layer, unless it was deleted.
    pub seen: Option<(Pose, Layer)>,
    /// Its state, and those of its ancestors too if it has a new parent or none.
    pub line: Line,
}

impl FormerChild {
    /// An object that had this `former_parent` before the entry with this `stamp`.
    pub(crate) fn new(
        id: ObjectId,
        former_parent: Option<ObjectId>,
        stamp: Stamp,
        forest: &Forest,
        land: &Land,
    ) -> Self {
        let seen = forest.world_pose(id, land).map(|pose| (pose, forest.seen_layer(id)));
        let mut line = Line::of(forest, id);
        if forest[id].parent() == former_parent {
            line.0.truncate(1);
        }
        Self { id, stamp, version: forest[id].version, seen, line }
    }

    /// Whether it can have happened on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        self.seen.is_none_or(|(pose, _)| pose.fits(land))
            && self.line.fits(land)
            && self.line.0.first().is_none_or(|it| (it.id, it.version) == (self.id, self.version))
    }
}

/// The last leaving of each object that has not come back since, oldest first. Within one entry, parents precede their children.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FormerChildren(Vec<FormerChild>);

impl FormerChildren {
    pub fn all(&self) -> &[FormerChild] {
        &self.0
    }

    /// Keeps the `news` of one entry.
    pub fn extend(&mut self, news: Vec<FormerChild>) {
        news.iter().for_each(|it| self.forget(it.id));
        self.0.extend(news);
        Self::limit(&mut [self]);
    }

    /// The news of objects that were on an [excursion](crate::excursion), each with the parent that it had.
    pub fn of(
        members: &[(ObjectId, Option<ObjectId>)],
        stamp: Stamp,
        forest: &Forest,
        land: &Land,
    ) -> Self {
        let mut news = Self::default();
        news.extend(
            members.iter().map(|&(id, it)| FormerChild::new(id, it, stamp, forest, land)).collect(),
        );
        news
    }

    /// Gives such news to their former `parent` and its ancestors. It may come late, when an object has
    /// been back, so it never takes the place of newer news.
    pub fn leave_with(&self, parent: ObjectId, forest: &mut Forest) {
        for ancestor in Vec::from_iter(forest.upward(parent).map(|it| it.id)) {
            let is_back = |id| forest.has(id) && forest.upward(id).any(|it| it.id == ancestor);
            let known = forest[ancestor].former_children();
            let is_known =
                |new: &FormerChild| known.iter().any(|it| it.id == new.id && it.stamp >= new.stamp);
            let news = Vec::from_iter(
                self.0.iter().filter(|it| !is_back(it.id) && !is_known(it)).cloned(),
            );
            if !news.is_empty() {
                forest[ancestor].links_mut().former_children.extend(news);
            }
        }
    }

    /// The object hangs here again. A client may then have later states of it than its news.
    pub fn forget(&mut self, id: ObjectId) {
        self.0.retain(|it| it.id != id);
    }

    /// Drops the news from before `horizon`.
    pub fn forget_before(&mut self, horizon: Stamp) {
        self.0.retain(|it| it.stamp >= horizon);
        self.0.shrink_to(2 * self.0.len());
    }

    /// Holds a group to the limits of one object, since one move hands all of it off.
    pub fn limit_group<'a>(records: impl Iterator<Item = &'a mut Record>) {
        let lists = records.filter_map(|it| Some(&mut it.links.as_mut()?.former_children));
        Self::limit(&mut Vec::from_iter(lists.filter(|it| !it.0.is_empty())));
    }

    /// The newest entry's news is spared. It weighs no more than the group did before that entry, for
    /// each ancestor.
    fn limit(lists: &mut [&mut Self]) {
        let mut all = Vec::from_iter(lists.iter_mut().flat_map(|it| &mut it.0));
        all.sort_by_key(|it| std::cmp::Reverse(it.stamp));
        let Some(newest) = all.first().map(|it| it.stamp) else { return };
        let last_to_go = all.get(MAX_KEPT).map(|it| it.stamp);
        let mut bytes = 0;
        for child in all {
            bytes += child.line.bytes();
            let is_spared = child.stamp == newest && child.line.whole().is_some();
            if bytes > MAX_STATE_BYTES && !is_spared {
                child.line = Line::default();
            }
        }
        if let Some(last_to_go) = last_to_go {
            lists.iter_mut().for_each(|it| it.forget_before(last_to_go.next().min(newest)));
        }
    }
}
