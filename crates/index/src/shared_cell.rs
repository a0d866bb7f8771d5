//! A cell that many threads look from, and that the first of them refreshes.

use std::sync::{Mutex, OnceLock};

use crate::{bodies::Bodies, cell::Cell};

const UNPOISONED: &str = "no holder panics";

/// The cell is in one of two places, or with the thread that is refreshing it.
///
/// With a lock in their place, every reader would write to the lock, and the threads that serve a
/// crowd would spend their time passing that cache line round.
#[derive(Debug)]
pub(crate) struct SharedCell {
    stale: Mutex<Option<Box<Cell>>>,
    fresh: OnceLock<Box<Cell>>,
}

impl SharedCell {
    pub fn new(cell: Cell) -> Self {
        Self { stale: Mutex::new(Some(Box::new(cell))), fresh: OnceLock::new() }
    }

    /// The cell, which must be refreshed again before it is next read.
    pub fn get_mut(&mut self) -> &mut Cell {
        let stale = self.stale.get_mut().expect(UNPOISONED);
        stale.get_or_insert_with(|| self.fresh.take().expect("no thread is refreshing it"))
    }

    /// The cell, refreshed now if need be, unless another thread is doing that.
    #[inline]
    pub fn try_get(&self, bodies: &Bodies) -> Option<&Cell> {
        if let Some(cell) = self.fresh.get() {
            return Some(cell);
        }
        let mut cell = self.stale.lock().expect(UNPOISONED).take()?;
        cell.refresh(bodies);
        Some(self.fresh.get_or_init(|| cell))
    }

    /// Waits for the thread that is refreshing it.
    pub fn wait(&self) -> &Cell {
        self.fresh.wait()
    }
}
