//! Fetches that wait for a loop of arithmetic.
//!
//! A core has only a dozen lines on their way at once, so a burst of fetches stops it until most have come. Spread
//! over a loop that needs no memory, they take no time.

use crate::prefetch_at;

const LINE: usize = 64;

/// The addresses of cache lines that will soon be needed.
#[derive(Debug, Default)]
pub struct Errands {
    lines: Vec<usize>,
    next: usize,
}

impl Errands {
    /// Has `value` fetched some time before the next [`Self::finish`].
    #[inline(always)]
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        self.add_at(std::ptr::from_ref(value).cast(), size_of_val(value));
    }

    /// The same for so many `bytes`.
    #[inline(always)]
    pub fn add_at(&mut self, start: *const u8, bytes: usize) {
        for line in start.addr() / LINE..(start.addr() + bytes).div_ceil(LINE) {
            self.lines.push(line * LINE);
        }
    }

    /// Starts to fetch one line, if any is left.
    #[inline(always)]
    pub fn run_one(&mut self) {
        if let Some(&line) = self.lines.get(self.next) {
            prefetch_at(std::ptr::without_provenance(line), 1);
            self.next += 1;
        }
    }

    /// Starts to fetch all that are left.
    #[inline]
    pub fn finish(&mut self) {
        (self.next..self.lines.len()).for_each(|_| self.run_one());
        self.lines.clear();
        self.next = 0;
    }
}
