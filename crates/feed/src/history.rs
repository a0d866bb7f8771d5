//! What a subscriber was sent lately, so that a lost delivery costs itself and not a snapshot.

use std::collections::VecDeque;

use crate::Delivery;

/// 1.5 s, which is longer than it takes to find a way round a link that has stalled.
const KEPT_TICKS: u64 = 75;
/// Beyond this a snapshot is no dearer.
const MAX_KEPT_BYTES: usize = 8 << 20;

#[derive(Debug, Default)]
pub(crate) struct History {
    /// In order of number, each with the tick at which it was made.
    kept: VecDeque<(u64, Delivery)>,
    kept_bytes: usize,
    /// How many of the last are to be sent again.
    to_repeat: usize,
}

impl History {
    /// Keeps a new delivery. Those that are to be repeated must have gone first.
    pub fn keep(&mut self, tick: u64, delivery: Delivery) {
        self.kept_bytes += delivery.bytes();
        self.kept.push_back((tick, delivery));
        while let Some((_, old)) = (self.kept)
            .pop_front_if(|(then, _)| tick - *then > KEPT_TICKS || self.kept_bytes > MAX_KEPT_BYTES)
        {
            self.kept_bytes -= old.bytes();
        }
    }

    /// Goes back to the delivery with this `number`, if it is still kept.
    pub fn rewind(&mut self, number: u64) -> bool {
        let at = self.kept.iter().position(|(_, delivery)| delivery.number == number);
        self.to_repeat = at.map_or(0, |at| self.kept.len() - at);
        at.is_some()
    }

    /// The next delivery to send again.
    pub fn repeat(&mut self) -> Option<Delivery> {
        let (_, delivery) = self.kept.get(self.kept.len() - self.to_repeat)?;
        self.to_repeat -= 1;
        Some(delivery.clone())
    }
}
