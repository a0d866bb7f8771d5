//! A bot has left the cache by its next turn, and so have the page tables that lead to it. In a virtual machine
//! those take several waits for memory. Servers do without huge pages to save memory, which a worker needn't.

use std::{fs, ptr};

use rustix::mm::{Advice, madvise};

/// The allocator reserves its heap in pieces far larger than this, and nothing else does.
const LEAST_HEAP_BYTES: usize = 256 << 20;

/// Asks for huge pages in the heap that has been reserved so far. The kernel may refuse.
pub fn request() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for (start, length) in maps.lines().filter_map(heap_range) {
        #[expect(unsafe_code, reason = "see journal/cheaper-bots.md")]
        // SAFETY: this advice changes neither the contents of any memory nor the right to use it.
        let _ =
            unsafe { madvise(ptr::without_provenance_mut(start), length, Advice::LinuxHugepage) };
    }
}

/// The start and the length of a mapping, if it is a part of the heap.
fn heap_range(line: &str) -> Option<(usize, usize)> {
    let (start, end) = line.split_once(" rw-p ")?.0.split_once('-')?;
    let (start, end) =
        (usize::from_str_radix(start, 16).ok()?, usize::from_str_radix(end, 16).ok()?);
    (end - start >= LEAST_HEAP_BYTES).then_some((start, end - start))
}
