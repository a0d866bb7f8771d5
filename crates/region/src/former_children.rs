//! What has become of the objects that once hung from an object, which travels with that object.
//!
//! A client that holds a child can't drop its parent, even a deleted one, until it has news of the child.
//! The region with that news may have stopped. So the commit that takes a child off leaves the child's new
//! state with each of its former ancestors too, and whoever can hear of one of those can have the news.
//! Mirrors are told with each handoff, and a view that still waits reads it by the parent's id.

use meridian_world::{Land, Layer, MAX_GROUP_OBJECTS, ObjectId, Pose, Stamp, Version};
use serde::{Deserialize, Serialize};

use crate::{Line, forest::Forest, record::Record};

/// How much news one group keeps. Beyond `state_bytes`, older news loses its states. The rest still shows
/// that an object is gone or out of sight.
struct Limit {
    count: usize,
    state_bytes: usize,
}

/// In all. That is four times as many objects as a group can hold.
const ALL: Limit = Limit { count: 4 * MAX_GROUP_OBJECTS, state_bytes: 64 << 10 };
/// Of the things that players have hung or taken off. A player could otherwise weigh down its own moves, and
/// so all others over the same border.
const PLAYERS_THINGS: Limit = Limit { count: MAX_GROUP_OBJECTS, state_bytes: 8 << 10 };
/// So much of the newest news is repeated to mirrors. A view reads the rest if it needs it.
const MAX_REPEATED_BYTES: usize = 8 << 10;
/// News keeps its states for so many collections, which is two minutes. With the usual grace, a viewer
/// that was away is back by then, or has lost its avatar.
pub(crate) const COLLECTIONS_WITH_STATES: usize = 4;
/// One object's news takes about this much, beyond its states.
const NEWS_BYTES: usize = 40;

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
    /// It is no avatar, and a player has last named its parent.
    pub is_players_thing: bool,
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
        let record = &forest[id];
        let is_players_thing =
            record.links.as_ref().is_some_and(|it| it.is_hung_by_player) && !record.is_avatar();
        Self { id, stamp, version: record.version, seen, line, is_players_thing }
    }

    /// About how much it adds to a message.
    pub(crate) fn bytes(&self) -> usize {
        NEWS_BYTES + self.line.bytes()
    }

    /// Whether it can have happened on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        self.seen.is_none_or(|(pose, _)| pose.fits(land))
            && self.line.fits(land)
            && self.line.0.first().is_none_or(|it| (it.id, it.version) == (self.id, self.version))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FormerChildren {
    /// The last leaving of each object that has not come back since. Within one entry's news, parents
    /// precede their children.
    news: Vec<FormerChild>,
    /// When anything last came to hang from the object, directly or not.
    last_gain: Stamp,
}

impl FormerChildren {
    pub fn all(&self) -> &[FormerChild] {
        &self.news
    }

    /// Those that are repeated to mirrors.
    pub fn newest(&self) -> &[FormerChild] {
        let mut bytes = 0;
        let fitting = self.news.iter().rev().take_while(|it| {
            bytes += it.bytes();
            bytes <= MAX_REPEATED_BYTES
        });
        &self.news[self.news.len() - fitting.count()..]
    }

    /// Keeps the `news` of one entry.
    pub fn extend(&mut self, news: Vec<FormerChild>) {
        self.news.retain(|old| news.iter().all(|new| new.id != old.id));
        self.news.extend(news);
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

    /// Gives such news to their former `parent` and its ancestors. It may come so late that an object has
    /// been back, and a client has later states of it. So an ancestor that has gained anything since turns it down.
    pub fn leave_with(&self, parent: ObjectId, forest: &mut Forest) {
        let Some(stamp) = self.news.first().map(|it| it.stamp) else { return };
        for ancestor in Vec::from_iter(forest.upward(parent).map(|it| it.id)) {
            let own = &mut forest[ancestor].links_mut().former_children;
            if own.last_gain <= stamp {
                own.extend(self.news.clone());
            }
        }
    }

    /// An object has come to hang here, perhaps again. A client may then have later states of it than its news.
    pub fn note_gain(&mut self, id: ObjectId, now: Stamp) {
        self.news.retain(|it| it.id != id);
        self.last_gain = now;
    }

    /// Drops the news from before `horizon`.
    pub fn forget_before(&mut self, horizon: Stamp) {
        self.news.retain(|it| it.stamp >= horizon);
        self.news.shrink_to(2 * self.news.len());
    }

    /// Drops the states of the news from before `stamp`.
    pub fn forget_states_before(&mut self, stamp: Stamp) {
        self.news.iter_mut().filter(|it| it.stamp < stamp).for_each(|it| it.line = Line::default());
    }

    /// Holds a group to the limits of one object, since one move hands all of it off.
    pub fn limit_group<'a>(records: impl Iterator<Item = &'a mut Record>) {
        let lists = records.filter_map(|it| Some(&mut it.links.as_mut()?.former_children));
        Self::limit(&mut Vec::from_iter(lists.filter(|it| !it.news.is_empty())));
    }

    fn limit(lists: &mut [&mut Self]) {
        PLAYERS_THINGS.apply(lists, |it| it.is_players_thing);
        ALL.apply(lists, |_| true);
    }
}

impl Limit {
    /// The oldest news goes first. The newest entry's is spared, unless it is of players' things: it weighs
    /// no more for each ancestor than the group did before that entry.
    fn apply(&self, lists: &mut [&mut FormerChildren], counts: impl Fn(&FormerChild) -> bool) {
        let all = lists.iter_mut().flat_map(|it| &mut it.news);
        let mut all = Vec::from_iter(all.filter(|it| counts(it)));
        all.sort_by_key(|it| std::cmp::Reverse(it.stamp));
        let Some(newest) = all.first().map(|it| it.stamp) else { return };
        let last_to_go = all.get(self.count).map(|it| it.stamp);
        let mut bytes = 0;
        for child in all {
            bytes += child.line.bytes();
            let is_spared =
                child.stamp == newest && child.line.whole().is_some() && !child.is_players_thing;
            if bytes > self.state_bytes && !is_spared {
                child.line = Line::default();
            }
        }
        if let Some(last_to_go) = last_to_go {
            let is_kept =
                |it: &FormerChild| !counts(it) || it.stamp > last_to_go || it.stamp == newest;
            lists.iter_mut().for_each(|it| it.news.retain(is_kept));
        }
    }
}
