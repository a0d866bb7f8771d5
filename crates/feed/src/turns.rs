//! Which of an owner's regions is the first to be given a mirror's room for slices.
//!
//! The first takes all the room that it can use. So they take turns, or a heavy one would keep the others waiting.

use meridian_world::RegionId;

use crate::subscriber::Subscriber;

/// The turn passes on once so much has been sent.
const BYTES_A_TURN: usize = 128 << 10;

#[derive(Debug, Default)]
pub(crate) struct Turns {
    favoured: Option<RegionId>,
    sent_bytes: usize,
}

impl Turns {
    /// The region whose turn it is. The others follow in the order of their numbers.
    pub fn favoured(&mut self, subscribers: &[Subscriber]) -> Option<RegionId> {
        if self.sent_bytes >= BYTES_A_TURN {
            let waiting = || subscribers.iter().flat_map(Subscriber::backfilling_regions);
            let next = waiting().filter(|&it| Some(it) > self.favoured).min();
            *self = Self { favoured: next.or_else(|| waiting().min()), sent_bytes: 0 };
        }
        self.favoured
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes;
    }
}
