//! Lags through a run, for a person to look at. Nothing is excused here, and nothing is judged.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use meridian_world::Moment;

use crate::{
    Percentiles,
    spans::{MS, Span, Time},
};

const SLOT: Time = 500 * MS;

/// The lags of one kind, by the half second in which each began.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Timeline(BTreeMap<Time, Histogram<u64>>);

/// Every lag after the warm-up, in normal operation or not.
#[derive(Clone, Debug, Default, PartialEq)]
#[allow(missing_docs, reason = "they are those of the report")]
pub struct Timelines {
    pub sight_lag: Timeline,
    pub state_age: Timeline,
    pub ack: Timeline,
}

impl Timeline {
    /// The middle of each half second that had any lags, and their spread.
    pub fn spreads(&self) -> impl Iterator<Item = (Moment, Percentiles)> {
        self.0.iter().map(|(slot, lags_ms)| {
            let middle = Moment((slot * SLOT + SLOT / 2) as u64);
            (middle, Percentiles::of(lags_ms, 1.0))
        })
    }

    pub(crate) fn record(&mut self, wait: Span) {
        let lag_ms = ((wait.end - wait.start).max(0) as u64).div_ceil(MS as u64);
        self.slot(wait.start / SLOT).record(lag_ms).expect("the histogram grows to fit");
    }

    fn add(&mut self, other: Self) {
        for (slot, lags_ms) in other.0 {
            self.slot(slot).add(lags_ms).expect("the histogram grows to fit");
        }
    }

    fn slot(&mut self, slot: Time) -> &mut Histogram<u64> {
        self.0.entry(slot).or_insert_with(|| Histogram::new(2).expect("2 digits are legal"))
    }
}

impl Timelines {
    pub(crate) fn add(&mut self, other: Self) {
        self.sight_lag.add(other.sight_lag);
        self.state_age.add(other.state_age);
        self.ack.add(other.ack);
    }
}
