//! Each object's newest update, encoded once for all viewers.
//!
//! The longer a client may have held its state, the more an update must say. So there is a record
//! for each of a few ages, and a viewer is sent those that cover the oldest state it may hold.
//!
//! Most updates go by lists. So an age's records are encoded only while frames want more of them than there are
//! changes. Otherwise, and until an object's next change, each viewer has its update written afresh.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use meridian_index::prefetch;
use meridian_protocol::frame::{Drift, Record};
use meridian_world::Object;

use crate::{Config, Key, Step, objects::Entry, updates::tracks::IDLE_STEPS};

/// What a count of changes or of demand is worth after another step.
const FADING: f32 = 0.98;

/// How old a client's state of an object may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    /// It was the newest a tick ago, as for most viewers.
    Tick,
    /// It was the newest a few seconds ago, as for a crowd's distant objects.
    Seconds,
    /// It was the newest at some time since the object came into the mirror.
    Any,
}

/// How an object has changed of late.
///
/// For each bounded age, time is cut into epochs of that length. The changes of this epoch and the
/// one before reach back far enough, and no list of changes need be kept.
#[derive(Debug, Default)]
pub(crate) struct History {
    /// When it last changed, or 0.
    pub changed: Step,
    /// When its data or its group's layer last changed, or its version went back, or 0.
    pub data_changed: Step,
    epochs: [[Drift; 2]; 2],
    ever: Drift,
    pace: Pace,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Pace {
    #[default]
    Still,
    /// Its last change was of its pose alone, or came soon after such a one. Even a lone move is worth an entry
    /// in a list, since a new predictor's insertion is shorter than a record.
    Moving,
    /// It has come to another layer, so what it did before is [no longer for its viewers to know](crate::clearance).
    Concealed,
}

impl History {
    #[inline]
    pub fn is_moving(&self) -> bool {
        self.pace == Pace::Moving
    }

    /// Has the next change count as one that could have come from any state, and the data as new in step `now`.
    pub fn conceal(&mut self, now: Step) {
        (self.pace, self.data_changed) = (Pace::Concealed, now);
    }

    pub fn drift(&self, age: Age) -> Drift {
        self.epochs.get(age as usize).map_or(self.ever, |[last, this]| last.and(*this))
    }
}

/// The records of one age.
#[derive(Debug, Default)]
struct Table {
    /// By key, while the table is kept.
    records: Option<Vec<Record>>,
    /// How many the frames of this step have wanted. Several threads write frames.
    wanted: AtomicUsize,
    /// The same for the steps before, which count for less and less.
    demand: f32,
}

impl Table {
    /// With no `drift`, no record can serve all viewers.
    #[inline(always)]
    fn encode(&mut self, key: Key, object: &Object, drift: Option<Drift>) {
        if let Some(records) = &mut self.records {
            let record = drift.map(|drift| Record::new(key, object, drift));
            records[key as usize] = record.unwrap_or_default();
        }
    }

    fn begin_step(&mut self, changes: f32, key_count: usize) {
        self.demand = self.demand * FADING + std::mem::take(self.wanted.get_mut()) as f32;
        if self.demand < changes {
            self.records = None;
        } else if self.demand > 2.0 * changes {
            self.records.get_or_insert_with(|| vec![Record::default(); key_count]);
        }
    }
}

#[derive(Debug)]
pub(crate) struct Records {
    /// By age.
    tables: [Table; 3],
    /// The length of each bounded age, and the steps at which its last epoch and this one began.
    spans: [Step; 2],
    epochs: [[Step; 2]; 2],
    /// How many changes there have been, faded as demand is.
    changes: f32,
    key_count: usize,
}

impl Records {
    const SECONDS_MS: u32 = 2_500;
    const WORTH_COUNTING: usize = 16;

    pub fn new(config: &Config) -> Self {
        let spans = [config.tick(), config.steps_in(Self::SECONDS_MS).max(config.tick())];
        Self {
            tables: Default::default(),
            spans,
            epochs: Default::default(),
            changes: 0.0,
            key_count: 0,
        }
    }

    /// Says that changes from here on belong to `step`.
    pub fn begin(&mut self, step: Step) {
        self.epochs = self.spans.map(|span| {
            let this = step - step % span;
            [this.saturating_sub(span), this]
        });
        // An idle mirror gives its tables up too.
        let changes = self.changes + 1.0;
        self.tables.iter_mut().for_each(|table| table.begin_step(changes, self.key_count));
        self.changes *= FADING;
    }

    /// The age of states that were the newest so many steps ago.
    pub fn age(&self, steps: Step) -> Age {
        match self.spans {
            [tick, _] if steps <= tick => Age::Tick,
            [_, seconds] if steps <= seconds => Age::Seconds,
            _ => Age::Any,
        }
    }

    /// The first step whose changes the records of this age may reflect.
    #[inline]
    pub fn start_of(&self, age: Age) -> Step {
        self.epochs
            .get(age as usize)
            .map_or(0, |&[last, _]| last.saturating_sub(2 * self.spans[age as usize]))
    }

    /// By key. An empty record stands for one that must be written for each viewer.
    #[inline]
    pub fn table(&self, age: Age) -> Option<&[Record]> {
        self.tables[age as usize].records.as_deref()
    }

    /// A frame has so many updates of this age.
    #[inline]
    pub fn note_demand(&self, age: Age, updates: usize) {
        // A write takes the cache line away from the other threads.
        if updates >= Self::WORTH_COUNTING {
            self.tables[age as usize].wanted.fetch_add(updates, Relaxed);
        }
    }

    #[inline]
    pub fn prefetch(&self, key: Key) {
        let kept = self.tables.iter().filter_map(|table| table.records.as_ref());
        kept.for_each(|records| prefetch(&records[key as usize]));
    }

    /// Forgets every key.
    pub fn clear(&mut self) {
        (self.tables, self.key_count) = Default::default();
    }

    /// Makes room for a new object's records, in place of any of its key's last owner.
    pub fn add(&mut self, key: Key) {
        self.key_count = self.key_count.max(key as usize + 1);
        for records in self.tables.iter_mut().filter_map(|table| table.records.as_mut()) {
            records.resize(self.key_count, Record::default());
            records[key as usize] = Record::default();
        }
    }

    /// Notes a change that `entry` has just had, and encodes its records.
    #[inline(always)]
    pub fn change(
        &mut self,
        key: Key,
        entry: &mut Entry,
        (drift, has_data): (Drift, bool),
        now: Step,
    ) {
        self.changes += 1.0;
        // Nothing is read back once it is written: a wide read of narrow writes would stall.
        let history = &mut entry.history;
        let drift = if history.pace == Pace::Concealed { Drift::ANY } else { drift };
        let advance = |[last, this]: [Drift; 2], began: [Step; 2]| match history.changed {
            changed if changed >= began[1] => [last, this.and(drift)],
            changed if changed >= began[0] => [this, drift],
            _ => [Drift::default(), drift],
        };
        let tick = advance(history.epochs[0], self.epochs[0]);
        let seconds = advance(history.epochs[1], self.epochs[1]);
        let ever = history.ever.and(drift);
        let data_changed = if has_data { now } else { history.data_changed };
        let is_soon = history.changed > 0 && now - history.changed <= IDLE_STEPS;
        let pace = match history.pace {
            Pace::Moving if is_soon => Pace::Moving,
            _ if !has_data => Pace::Moving,
            _ => Pace::Still,
        };
        *history = History { changed: now, data_changed, epochs: [tick, seconds], ever, pace };
        // Only a viewer itself knows whether it has had the new data.
        let shared =
            |drift, covered_from: Step| (data_changed < covered_from.max(1)).then_some(drift);
        let ([of_tick, of_seconds, of_any], object) = (&mut self.tables, &entry.object);
        of_tick.encode(key, object, shared(tick[0].and(tick[1]), self.epochs[0][0]));
        of_seconds.encode(key, object, shared(seconds[0].and(seconds[1]), self.epochs[1][0]));
        of_any.encode(key, object, shared(ever, 0));
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Data, ObjectId, Pose, Stamp, Version};

    use super::*;
    use crate::Source;

    #[test]
    fn a_table_is_kept_only_while_it_is_wanted_more_than_it_changes_and_is_never_out_of_date() {
        let object = Object {
            id: ObjectId(1),
            version: Version(1),
            pose: Pose::default(),
            data: Data::default(),
        };
        let source = Source { region: None, stamp: Stamp(1) };
        let mut entry =
            Entry { object, source, history: History::default(), data_version: Version(1) };
        let (mut records, mut steps) = (Records::new(&Config::default()), 1..);
        records.add(0);
        let mut change_for = |records: &mut Records, count| {
            for step in steps.by_ref().take(count) {
                records.begin(step);
                let change = entry.change(entry.object.version.next(), &Pose::default(), None);
                records.change(0, &mut entry, change, step);
            }
        };
        for _ in 0..2 {
            change_for(&mut records, 1000);
            records.note_demand(Age::Any, 20);
            change_for(&mut records, 1);
            assert!(records.table(Age::Any).is_none());
            records.note_demand(Age::Any, 200);
            records.begin(0);
            assert!(records.table(Age::Any).unwrap()[0].is_empty());
            change_for(&mut records, 1);
            assert!(!records.table(Age::Any).unwrap()[0].is_empty());
        }
    }
}
