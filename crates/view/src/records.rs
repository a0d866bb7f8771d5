//! Each object's newest update, encoded once for all viewers.
//!
//! The longer a client may have held its state, the more an update must say. So there is a record
//! for each of a few ages, and a viewer is sent those that cover the oldest state it may hold.

use meridian_index::prefetch;
use meridian_protocol::frame::{Drift, Record};

use crate::{Config, Key, Step, objects::Entry};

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
    /// When its data last changed, or 0.
    pub data_changed: Step,
    epochs: [[Drift; 2]; 2],
    ever: Drift,
}

impl History {
    pub fn drift(&self, age: Age) -> Drift {
        self.epochs.get(age as usize).map_or(self.ever, |[last, this]| last.and(*this))
    }
}

#[derive(Debug)]
pub(crate) struct Records {
    /// By age, and then by key.
    tables: [Vec<Record>; 3],
    /// The length of each bounded age, and the steps at which its last epoch and this one began.
    spans: [Step; 2],
    epochs: [[Step; 2]; 2],
}

impl Records {
    const SECONDS_MS: u32 = 2_500;

    pub fn new(config: &Config) -> Self {
        let spans = [config.tick(), config.steps_in(Self::SECONDS_MS).max(config.tick())];
        Self { tables: Default::default(), spans, epochs: Default::default() }
    }

    /// Says that changes from here on belong to `step`.
    pub fn begin(&mut self, step: Step) {
        self.epochs = self.spans.map(|span| {
            let this = step - step % span;
            [this.saturating_sub(span), this]
        });
    }

    /// The age of states that were the newest so many steps ago.
    pub fn age(&self, steps: Step) -> Age {
        match self.spans {
            [tick, _] if steps <= tick => Age::Tick,
            [_, seconds] if steps <= seconds => Age::Seconds,
            _ => Age::Any,
        }
    }

    /// By key. An empty record stands for one that must be written for each viewer.
    pub fn table(&self, age: Age) -> &[Record] {
        &self.tables[age as usize]
    }

    #[inline]
    pub fn prefetch(&self, key: Key) {
        self.tables.iter().for_each(|table| prefetch(&table[key as usize]));
    }

    /// Forgets every key.
    pub fn clear(&mut self) {
        self.tables = Default::default();
    }

    /// Makes room for a new object's records, in place of any of its key's last owner.
    pub fn add(&mut self, key: Key) {
        for table in &mut self.tables {
            table.resize(table.len().max(key as usize + 1), Record::default());
            table[key as usize] = Record::default();
        }
    }

    /// Notes a change that `entry` has just had, and encodes its records.
    pub fn change(
        &mut self,
        key: Key,
        entry: &mut Entry,
        (drift, has_data): (Drift, bool),
        now: Step,
    ) {
        let history = &mut entry.history;
        for ([last, this], began) in history.epochs.iter_mut().zip(self.epochs) {
            if history.changed < began[1] {
                let before = std::mem::take(this);
                *last = if history.changed < began[0] { Drift::default() } else { before };
            }
            *this = this.and(drift);
        }
        history.ever = history.ever.and(drift);
        history.changed = now;
        if has_data {
            history.data_changed = now;
        }
        for age in [Age::Tick, Age::Seconds, Age::Any] {
            // Only a viewer itself knows whether it has had the new data.
            let covered_from = self.epochs.get(age as usize).map_or(0, |began| began[0]);
            let is_shared = history.data_changed < covered_from.max(1);
            let record = is_shared.then(|| Record::new(key, &entry.object, history.drift(age)));
            self.tables[age as usize][key as usize] = record.unwrap_or_default();
        }
    }
}
