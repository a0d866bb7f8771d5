//! The [neighbourhoods](crate::seating::neighbourhoods) of a block of cells that have the same turn are a *district*.
//!
//! They see much the same objects, so they share their [tracks](crate::updates::tracks), and the hand that gives lists their turns.

use std::sync::{Mutex, OnceLock};

use crate::{
    Config, Step, UNPOISONED,
    ration::{
        rota::{Beat, Offer},
        time::Time,
    },
    seating::stagger::Turn,
    updates::{
        lists::{LIST_COUNT, NEAR},
        tracks::{SharedTracks, SpareTables},
    },
};

#[derive(Debug, Default)]
pub(crate) struct District {
    near: SharedTracks,
    /// Those of the other lists, which only rationed viewers need.
    distant: OnceLock<Box<[SharedTracks]>>,
    beat: Mutex<Beat>,
    offer: Option<Offer>,
    /// The last step that was opened for a turn, and the first after that which may be.
    opened: Time,
    due: Step,
}

impl District {
    /// Opens the step of `now` for a turn, if one is due. Returns whether this call has done so.
    #[inline]
    pub fn open_if_due(&mut self, turn: Turn, now: Time, config: &Config) -> bool {
        if now.step < self.due {
            return false;
        }
        self.offer = self.beat.get_mut().expect(UNPOISONED).offer([self.opened, now], config);
        if self.offer.is_none() {
            self.distant.take();
        }
        (self.opened, self.due) = (now, turn.next_step(now.step));
        true
    }

    pub fn is_open(&self, now: Step) -> bool {
        self.opened.step == now
    }

    /// Its step is over.
    pub fn close(&mut self, spares: &mut SpareTables) {
        self.distant.get_mut().into_iter().flatten().for_each(|tracks| tracks.close(spares));
        self.near.close(spares);
    }

    pub fn offer(&self) -> Option<Offer> {
        self.offer
    }

    /// Some viewers would have the hand go round in so many milliseconds.
    pub fn wish(&self, laps_ms: impl Iterator<Item = f32>) {
        if let Some(lap_ms) = laps_ms.reduce(f32::min) {
            self.beat.lock().expect(UNPOISONED).wish(lap_ms);
        }
    }

    pub fn tracks(&self, list: u8) -> &SharedTracks {
        if list == NEAR {
            return &self.near;
        }
        let make = || (1..LIST_COUNT).map(|_| SharedTracks::default()).collect();
        &self.distant.get_or_init(make)[usize::from(list) - 1]
    }
}
