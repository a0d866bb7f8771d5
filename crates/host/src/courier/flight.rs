//! What one lane has sent, and its target has yet to confirm.

use std::{collections::VecDeque, time::Duration};

use meridian_region::Volume;
use meridian_world::{Moment, timing};

use super::Class;

/// So many repeats after known losses come quickly, since a lossy link must still keep the deadline.
const QUICK_REPEATS: u8 = 4;

/// How far a lane has got, and how often it has been sent again since.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    pub confirmed: u64,
    timeouts: u8,
    losses: u8,
}

impl Progress {
    pub fn new(confirmed: u64) -> Self {
        Self { confirmed, timeouts: 0, losses: 0 }
    }

    /// Its target has confirmed nothing in time, and may be stopped for hours.
    pub fn is_overdue(self) -> bool {
        self.timeouts > 0 || self.losses > 0
    }

    pub fn has_timed_out(self) -> bool {
        self.timeouts > 0
    }

    fn patience(self) -> Duration {
        doubled(timing::HANDOFF_PATIENCE, self.timeouts)
    }

    fn patience_after_loss(self) -> Duration {
        doubled(timing::REPEAT_AFTER_LOSS, self.losses.saturating_sub(QUICK_REPEATS))
    }
}

fn doubled(first: Duration, times: u8) -> Duration {
    timing::LAST_HANDOFF_PATIENCE.min(first * 2_u32.pow(times.min(8).into()))
}

pub(super) struct Flight {
    /// Which window it is counted in.
    pub class: Class,
    progress: Progress,
    /// The end of each shipment, and what it carries.
    shipments: VecDeque<(u64, Volume)>,
    volume: Volume,
    /// When it was first sent, or last had a confirmation.
    since: Moment,
    may_be_lost: bool,
}

impl Flight {
    pub fn new(now: Moment, class: Class, progress: Progress) -> Self {
        let (shipments, volume, may_be_lost) = Default::default();
        Self { class, progress, shipments, volume, since: now, may_be_lost }
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    pub fn volume(&self) -> Volume {
        self.volume
    }

    pub fn is_empty(&self) -> bool {
        self.shipments.is_empty()
    }

    /// The number of the first handoff that has not been sent.
    pub fn end(&self) -> u64 {
        self.shipments.back().map_or(self.progress.confirmed, |(end, _)| *end)
    }

    pub fn add(&mut self, end: u64, volume: Volume) {
        self.shipments.push_back((end, volume));
        self.volume += volume;
    }

    pub fn confirm(&mut self, now: Moment, confirmed: u64) {
        if confirmed > self.progress.confirmed {
            (self.progress, self.since, self.may_be_lost) = (Progress::new(confirmed), now, false);
        }
        while let Some((_, volume)) = self.shipments.pop_front_if(|(end, _)| *end <= confirmed) {
            self.volume -= volume;
        }
    }

    pub fn note_loss(&mut self) {
        self.may_be_lost = true;
    }

    /// When to give it up, and send the lane again.
    pub fn due(&self) -> Moment {
        let patience = self.progress.patience();
        let after_loss = self.may_be_lost.then(|| self.progress.patience_after_loss());
        self.since + after_loss.map_or(patience, |it| it.min(patience))
    }

    pub fn give_up(self) -> Progress {
        let mut progress = self.progress;
        let count = if self.may_be_lost { &mut progress.losses } else { &mut progress.timeouts };
        *count = count.saturating_add(1);
        progress
    }
}
