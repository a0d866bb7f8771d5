//! An object's events of the last second, which travel with it.
//!
//! Two regions' feeds reach a mirror in either order. So a region that takes an object over repeats
//! its recent events, and a mirror can't hear of a later one first. A snapshot repeats them too.

use meridian_world::{HashMap, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Emitted, Line, Origin, line::STATE_BYTES};

/// Each object keeps this much, however many others of its group have events.
const MAX_KEPT: usize = 32;
const MAX_KEPT_BYTES: usize = 8 << 10;
/// A burst is kept whole if it weighs no more than this, which a group shares. That is many times what a viewer's budget lets through.
const BURST_BYTES: usize = 1 << 20;
/// The rest are only counted, in so many runs of like events, and any older ones by their layer and life.
const MAX_RUNS: usize = 256;
/// About what an event weighs beyond its payload, its riders and its states.
const EVENT_BYTES: usize = 128;
/// Beyond this, older events lose the states that they came from. A later state will do as well.
const MAX_STATE_BYTES: usize = 8 << 10;
/// And beyond this they lose their ties, which leaves room for those of four of the largest groups.
const MAX_TIES: usize = 4 * meridian_world::MAX_GROUP_OBJECTS;
/// So many events' states are more than they may be.
const MAX_STATES: usize = MAX_STATE_BYTES / STATE_BYTES + 1;

/// Oldest first. It is one pointer, since nearly every record has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::box_collection, reason = "a Vec would add 24 bytes to every record")]
pub(crate) struct RecentEvents(Option<Box<Vec<Emitted>>>);

impl RecentEvents {
    pub fn push(&mut self, event: Emitted) {
        // A long list is gone through only now and then, so that a burst doesn't take quadratic time.
        let (count, stamp) = (self.all().len(), event.order.stamp);
        let is_due = count < MAX_KEPT || count.is_multiple_of(MAX_KEPT);
        if is_due || self.all()[count - 1].order.stamp != stamp {
            self.trim(stamp);
        }
        let events = self.0.get_or_insert_default();
        let taken = (event.origin.line.bytes(), event.origin.ties.len());
        limit_origins(taken, events.iter_mut().rev().map(|it| &mut it.origin).take(MAX_STATES));
        events.push(event);
        if is_due {
            self.limit(BURST_BYTES);
        }
    }

    /// Keeps only a count of the oldest events that are beyond both the object's own allowance and `burst_bytes`.
    fn limit(&mut self, burst_bytes: usize) {
        let Some(events) = &mut self.0 else { return };
        let (mut bytes, mut weight) = (0, 0);
        let fitting = events.iter().rev().enumerate().take_while(|(newer, event)| {
            (bytes, weight) = (bytes + event.payload.len(), weight + weight_of(event));
            *newer < MAX_KEPT && bytes <= MAX_KEPT_BYTES || weight <= burst_bytes
        });
        let excess = events.len() - fitting.count();
        let counts = counts_of(&events[..excess]);
        events.splice(..excess, counts.into_iter().rev());
    }

    #[inline]
    pub fn all(&self) -> &[Emitted] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Holds a group's events to what one object's may weigh, since one move hands them all off.
    pub fn limit_group<'a>(lists: impl Iterator<Item = &'a mut Self>) {
        let weigh = |list: &Self| list.all().iter().map(weight_of).sum::<usize>();
        let mut lists = Vec::from_iter(lists.filter(|it| it.0.is_some()));
        // The lightest come first, and leave the rest of their shares to the others.
        let (mut room, count) = (BURST_BYTES, lists.len());
        let mut by_weight = Vec::from_iter(&mut lists);
        by_weight.sort_by_cached_key(|it| weigh(it));
        for (done, list) in by_weight.into_iter().enumerate() {
            list.limit(room / (count - done));
            room = room.saturating_sub(weigh(list));
        }
        let mut all = Vec::from_iter(
            lists.into_iter().flat_map(|it| it.0.iter_mut().flat_map(|it| it.iter_mut())),
        );
        all.sort_by_key(|it| std::cmp::Reverse(it.order));
        limit_origins((0, 0), all.into_iter().map(|it| &mut it.origin));
    }

    /// Drops those that have expired by `now`.
    pub fn trim(&mut self, now: Stamp) {
        self.0.iter_mut().for_each(|events| events.retain(|event| !event.has_expired(now)));
        self.0.take_if(|events| events.is_empty());
    }
}

/// Takes the states and the ties from the oldest of these origins, which come newest first. A newer one has `taken` some room.
fn limit_origins<'a>(taken: (usize, usize), origins: impl Iterator<Item = &'a mut Origin>) {
    let (mut bytes, mut ties) = taken;
    for origin in origins {
        (bytes, ties) = (bytes + origin.line.bytes(), ties + origin.ties.len());
        if bytes > MAX_STATE_BYTES {
            origin.line = Line::default();
        }
        if bytes > MAX_STATE_BYTES || ties > MAX_TIES {
            origin.ties = Vec::new();
        }
    }
}

fn weight_of(event: &Emitted) -> usize {
    EVENT_BYTES + event.payload.len() + STATE_BYTES * event.origin.riders.len()
}

/// Whether each viewer hears both or neither.
fn are_alike(one: &Emitted, next: &Emitted) -> bool {
    let likeness =
        |it: &Emitted| (it.order.stamp, it.origin.version, it.pose, it.layer, it.radius_mm);
    likeness(one) == likeness(next) && one.origin.riders == next.origin.riders
}

/// What stands for all of these `events`, the newest first.
fn counts_of(events: &[Emitted]) -> Vec<Emitted> {
    let mut runs = events.chunk_by(are_alike).rev().map(count_of);
    let mut counts = Vec::from_iter(runs.by_ref().take(MAX_RUNS));
    let mut sums = HashMap::default();
    for run in runs {
        // No sum spans layers, or it would tell a player of hidden events.
        let at = *sums.entry((run.layer, run.origin.created(0))).or_insert(counts.len());
        if let Some(sum) = counts.get_mut(at) {
            sum.count_too(&run);
        } else {
            counts.push(run);
        }
    }
    counts
}

fn count_of(run: &[Emitted]) -> Emitted {
    let stands_for = run.iter().map(|it| it.stands_for.max(1)).fold(0, u32::saturating_add);
    Emitted { stands_for, ..run[run.len() - 1].as_count() }
}

#[cfg(test)]
mod tests {
    use meridian_world::{EventOrder, Layer};

    use super::*;

    #[test]
    fn each_event_of_a_burst_is_kept_or_counted_on_its_own_layer_however_unlike_they_are() {
        let mut events = RecentEvents::default();
        for number in 0..4000 {
            let event = Emitted {
                order: EventOrder { stamp: Stamp(1), index: number },
                pose: Default::default(),
                layer: Layer(number % 2),
                group: None,
                payload: [0; 1000][..].into(),
                radius_mm: Some(number),
                origin: Default::default(),
                stands_for: 0,
            };
            events.push(event);
        }
        assert!(events.all().len() < 1300 && events.all().is_sorted_by_key(|it| it.order));
        for layer in [0, 1].map(Layer) {
            let on_it = events.all().iter().filter(|it| it.layer == layer);
            assert_eq!(on_it.map(|it| it.stands_for.max(1)).sum::<u32>(), 2000);
        }
    }
}
