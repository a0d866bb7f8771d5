//! Has the kernel put huge pages under the parts of a server's heap that are nearly full.
//!
//! A server touches most of its memory ten times a second, and a few bytes at a time, so it often waits for the
//! page tables. Huge pages from the start would waste memory, and a step would wait while the kernel made one.
//! `journal/the-fronts-cpu.md` has the figures.

use std::{collections::BTreeMap, fs, ops::Range, sync::Once, thread, time::Duration};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const SMALL_PAGES: usize = 512;
const LEAST_IN_USE: usize = SMALL_PAGES * 3 / 4;
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// The allocator splits a huge page when it gives a part back, and may have filled that again by the next look.
const LOOKS_UNTIL_REPEAT: u8 = 15;
/// Each is copied, which holds up whoever uses it for a fraction of a millisecond.
const PAUSE_AFTER_EACH: Duration = Duration::from_millis(10);
/// Since Linux 6.1.
const MADV_COLLAPSE: libc::c_int = 25;

/// Starts a thread for that, unless the machine has no such pages or its operator has turned them off.
pub fn start() {
    static STARTED: Once = Once::new();
    let setting = |name| fs::read_to_string(format!("/sys/kernel/mm/transparent_hugepage/{name}"));
    if setting("enabled").is_ok_and(|it| !it.contains("[never]"))
        && setting("hpage_pmd_size").is_ok_and(|it| it.trim().parse() == Ok(HUGE_PAGE_BYTES))
    {
        STARTED.call_once(|| _ = thread::Builder::new().name("huge-pages".to_owned()).spawn(run));
    }
}

fn run() {
    // For each nearly full stretch, at how many looks in a row it has been so, modulo those until a repeat.
    let mut ages = BTreeMap::<usize, u8>::new();
    loop {
        thread::sleep(LOOK_INTERVAL);
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let stretches = maps.lines().filter_map(heap_range).flat_map(huge_pages_in);
        let age = |start| ages.get(&start).map_or(0, |age| (age + 1) % LOOKS_UNTIL_REPEAT);
        ages = stretches.filter(|&it| is_nearly_full(it)).map(|it| (it, age(it))).collect();
        // Not at the first look, or a burst's buffers would be copied just before they are freed.
        for (&start, _) in ages.iter().filter(|(_, age)| **age == 1) {
            collapse(start);
            thread::sleep(PAUSE_AFTER_EACH);
        }
    }
}

/// The addresses on a `line` of /proc/self/maps, if they are private memory with no file or name.
fn heap_range(line: &str) -> Option<Range<usize>> {
    let [range, "rw-p", _, _, "0"] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    let (start, end) = range.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

fn huge_pages_in(range: Range<usize>) -> impl Iterator<Item = usize> {
    (range.start.div_ceil(HUGE_PAGE_BYTES)..range.end / HUGE_PAGE_BYTES)
        .map(|it| it * HUGE_PAGE_BYTES)
}

fn is_nearly_full(start: usize) -> bool {
    let mut pages = [0_u8; SMALL_PAGES];
    #[expect(unsafe_code, reason = "no safe library makes this call")]
    // SAFETY: it writes one byte for each small page, or nothing if the range is no longer mapped.
    unsafe {
        libc::mincore(start as *mut _, HUGE_PAGE_BYTES, pages.as_mut_ptr().cast());
    }
    pages.iter().filter(|&it| it & 1 == 1).count() >= LEAST_IN_USE
}

fn collapse(start: usize) {
    #[expect(unsafe_code, reason = "no safe library makes this call")]
    // SAFETY: this advice changes no contents, whatever is mapped there by now. If it fails, the pages stay small.
    unsafe {
        libc::madvise(start as *mut _, HUGE_PAGE_BYTES, MADV_COLLAPSE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_huge_pages_of_the_heap_are_considered() {
        let maps = "00201000-00801000 rw-p 00000000 00:00 0 \n\
                    01000000-02000000 rw-p 00000000 fd:01 77   /usr/bin/meridian\n\
                    02000000-03000000 ---p 00000000 00:00 0\n\
                    03000000-04000000 rw-p 00000000 00:00 0    [stack]";
        let starts = Vec::from_iter(maps.lines().filter_map(heap_range).flat_map(huge_pages_in));
        assert_eq!(starts, [0x40_0000, 0x60_0000]);
    }
}
