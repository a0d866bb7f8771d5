//! Orderly stops, and the notes that they leave with the directory.

use std::mem;

use meridian_replication::{MemoryDisk, Seat};

use super::{Simulation, servers::Server};

/// What a server's last orderly stop has left behind.
#[derive(Default)]
pub(super) struct LastStop {
    /// The directory hands them out once.
    seats: Vec<Seat>,
    backup: MemoryDisk,
}

impl LastStop {
    pub fn backup(&self) -> MemoryDisk {
        self.backup.clone()
    }
}

impl Simulation<'_> {
    /// The last act of a process that stops in order. It doesn't always wait long enough for its disk.
    pub(super) fn leave_seats(&mut self, server: usize) {
        let Server { process: Some(process), disk, last_stop, .. } = &mut self.servers[server]
        else {
            return;
        };
        let seats = process.host.vacate();
        if self.dice.chance(90) {
            while let Some(write) = process.saving.take().or_else(|| process.host.poll_write()) {
                _ = disk.write(&[write]);
            }
        }
        *last_stop = LastStop { seats, backup: disk.clone() };
    }

    /// A process that can't reach the directory leaves the seats for a later one.
    pub(super) fn fetch_seats(&mut self, server: usize) -> Vec<Seat> {
        let seats = &mut self.servers[server].last_stop.seats;
        if seats.is_empty() || self.dice.chance(25) { Vec::new() } else { mem::take(seats) }
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use crate::Recipe;

    #[test]
    fn servers_that_restart_in_order_take_their_seats_and_keep_every_promise() {
        let seats_taken = (0..12).into_par_iter().map(|seed| {
            let scenario = Recipe { restarts: true, ..Recipe::plain(seed) }.scenario();
            let verdict = scenario.run();
            assert!(verdict.is_clean(), "{scenario}{verdict}");
            verdict.coverage["seats_taken"]
        });
        assert!(seats_taken.sum::<u64>() > 0);
    }
}
