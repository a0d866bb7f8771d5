//! A scan that is too large for one message, cut into pages.
//!
//! A region is scanned at one moment, which is cheap, since the objects share their data with it.
//! Its owner's host keeps a large scan, and the session that asked fetches it page by page.

use meridian_world::{Layers, Object, ObjectId, RegionId, SavedRule};
use serde::{Deserialize, Serialize};

use crate::Contents;

/// About what an id or an object takes on the wire, without its data.
pub(crate) const ID_BYTES: usize = 8;
const OBJECT_BYTES: usize = 64;

/// Where the next page of a scan begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// The region that was scanned.
    pub region: RegionId,
    /// The number under which its owner keeps the scan.
    pub scan: u64,
    /// How many items the earlier pages had.
    pub items: usize,
}

/// One page of a scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Its items.
    pub contents: Contents,
    /// Where it ends.
    pub next: Cursor,
    /// Whether the scan ends there too.
    pub is_last: bool,
}

impl Contents {
    /// How many items all its lists have.
    pub fn items(&self) -> usize {
        let Self { owned, departed, away, avatars, revoked, rules } = self;
        owned.len() + departed.len() + away.len() + avatars.len() + revoked.len() + rules.len()
    }

    /// Whether it takes no more than about `max_bytes` on the wire.
    pub fn fits_in(&self, max_bytes: usize) -> bool {
        self.page(0, max_bytes).items() == self.items()
    }

    /// The items after the first `skip`, up to the one that reaches `max_bytes`.
    pub fn page(&self, skip: usize, max_bytes: usize) -> Self {
        let mut cutter = Cutter { skip, room_bytes: max_bytes.max(1) };
        Self {
            owned: cutter.take(&self.owned, object_bytes),
            departed: cutter.take(&self.departed, object_bytes),
            away: cutter.take(&self.away, |_| ID_BYTES),
            avatars: cutter.take(&self.avatars, |_| ID_BYTES),
            revoked: cutter.take(&self.revoked, revocation_bytes),
            rules: cutter.take(&self.rules, SavedRule::size_bytes),
        }
    }

    /// Adds the next page.
    pub fn append(&mut self, Self { owned, departed, away, avatars, revoked, rules }: Self) {
        self.owned.extend(owned);
        self.departed.extend(departed);
        self.away.extend(away);
        self.avatars.extend(avatars);
        self.revoked.extend(revoked);
        self.rules.extend(rules);
    }
}

/// Takes one run of items out of several lists in a row.
struct Cutter {
    skip: usize,
    room_bytes: usize,
}

impl Cutter {
    fn take<T: Clone>(&mut self, list: &[T], size_bytes: fn(&T) -> usize) -> Vec<T> {
        let skipped = self.skip.min(list.len());
        self.skip -= skipped;
        let has_room = |item: &&T| {
            let before = self.room_bytes;
            self.room_bytes = before.saturating_sub(size_bytes(item));
            before > 0
        };
        list[skipped..].iter().take_while(has_room).cloned().collect()
    }
}

/// About what an object takes on the wire.
pub fn object_bytes(object: &Object) -> usize {
    OBJECT_BYTES + object.data.size_bytes() + object.data.extras().rules.private.carried_bytes()
}

pub(crate) fn revocation_bytes((_, layers): &(ObjectId, Layers)) -> usize {
    ID_BYTES * (1 + layers.iter().count())
}
