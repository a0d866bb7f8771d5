//! What has become of the children that have just left an object, which travels with that object.
//!
//! A mirror may miss a child's leaving, and its region may stop before the feed is mended. If the parent
//! has gone on by then, a viewer who holds the child on it could never drop the parent, even once that
//! is deleted. So each region that takes the parent over repeats the news, as it does recent events.

use meridian_world::{Land, Object, ObjectId, Stamp, Version, timing};
use serde::{Deserialize, Serialize};

use crate::append;

/// Beyond this, the oldest news goes early.
const MAX_KEPT_BYTES: usize = 8 << 10;

/// A child, as the entry that took it off its parent left it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FormerChild {
    /// That entry's.
    pub stamp: Stamp,
    /// What became of it.
    pub fate: Fate,
}

/// What became of a former child.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fate {
    /// It was deleted, at this version.
    Deleted(ObjectId, Version),
    /// It is the root of this group, in which it comes first and parents precede their children.
    Detached(Vec<Object>),
}

impl FormerChild {
    /// Whether it is too old to pass on. By then a mirror's feed has been mended, or its region has stopped.
    pub fn has_expired(&self, now: Stamp) -> bool {
        u128::from(now.0.saturating_sub(self.stamp.0)) > timing::RECOVERY.as_micros()
    }

    /// Whether it can have happened on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        let Fate::Detached(group) = &self.fate else { return true };
        let fits = |(at, it): (usize, &Object)| {
            it.pose.fits_with(&it.data, land) && it.data.parent().is_some() == (at > 0)
        };
        !group.is_empty() && group.iter().enumerate().all(fits)
    }

    fn bytes(&self) -> usize {
        let mut encoded = Vec::new();
        append(self, &mut encoded);
        encoded.len()
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FormerChildren(Vec<FormerChild>);

impl FormerChildren {
    pub fn all(&self) -> &[FormerChild] {
        &self.0
    }

    /// Keeps the news of one entry, whose stamp is `now`.
    pub fn extend(&mut self, now: Stamp, fates: Vec<Fate>) {
        self.trim(now);
        let news = fates.into_iter().map(|fate| FormerChild { stamp: now, fate });
        self.0.extend(news.filter(|it| it.bytes() <= MAX_KEPT_BYTES));
        let mut bytes = 0;
        let fitting = self.0.iter().rev().take_while(|it| {
            bytes += it.bytes();
            bytes <= MAX_KEPT_BYTES
        });
        let excess = self.0.len() - fitting.count();
        self.0.drain(..excess);
    }

    /// Drops those that have expired by `now`.
    pub fn trim(&mut self, now: Stamp) {
        self.0.retain(|it| !it.has_expired(now));
        self.0.shrink_to(2 * self.0.len());
    }
}
