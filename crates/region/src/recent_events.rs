//! An object's last few events, which travel with it.
//!
//! Two regions' feeds reach a mirror in either order. So a region that takes an object over repeats
//! its recent events, and a mirror can't hear of a later one first. A snapshot repeats them too.

use meridian_world::{EventOrder, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Emitted, Line};

/// A handoff takes a few dozen milliseconds, in which few objects emit more than this.
const MAX_KEPT: usize = 32;
const MAX_KEPT_BYTES: usize = 8 << 10;
/// Beyond this, older events lose the states that they came from. A later state will do as well.
const MAX_STATE_BYTES: usize = 8 << 10;

/// Oldest first. It is one pointer, since nearly every record has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::box_collection, reason = "a Vec would add 24 bytes to every record")]
pub(crate) struct RecentEvents(Option<Box<Vec<Emitted>>>);

impl RecentEvents {
    /// The order of the next event, in the entry that has this `stamp`.
    pub fn next_order(&self, stamp: Stamp) -> EventOrder {
        let last = self.all().last().filter(|last| last.order.stamp == stamp);
        EventOrder { stamp, index: last.map_or(0, |last| last.order.index + 1) }
    }

    pub fn push(&mut self, event: Emitted) {
        self.trim(event.order.stamp);
        let events = self.0.get_or_insert_default();
        let mut bytes = event.payload.len();
        let fitting = events.iter().rev().take(MAX_KEPT - 1).take_while(|event| {
            bytes += event.payload.len();
            bytes <= MAX_KEPT_BYTES
        });
        let excess = events.len() - fitting.count();
        events.drain(..excess);
        let mut state_bytes = event.origin.line.bytes();
        for line in events.iter_mut().rev().map(|it| &mut it.origin.line) {
            state_bytes += line.bytes();
            if state_bytes > MAX_STATE_BYTES {
                *line = Line::default();
            }
        }
        events.push(event);
    }

    #[inline]
    pub fn all(&self) -> &[Emitted] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Holds a group's events to the states that one object's may have, since one move hands them all off.
    pub fn limit_group<'a>(lists: impl Iterator<Item = &'a mut Self>) {
        let mut all =
            Vec::from_iter(lists.flat_map(|it| it.0.iter_mut().flat_map(|it| it.iter_mut())));
        all.sort_by_key(|it| std::cmp::Reverse(it.order));
        let mut bytes = 0;
        for line in all.into_iter().map(|it| &mut it.origin.line) {
            bytes += line.bytes();
            if bytes > MAX_STATE_BYTES {
                *line = Line::default();
            }
        }
    }

    /// Drops those that have expired by `now`.
    pub fn trim(&mut self, now: Stamp) {
        self.0.iter_mut().for_each(|events| events.retain(|event| !event.has_expired(now)));
        self.0.take_if(|events| events.is_empty());
    }
}
