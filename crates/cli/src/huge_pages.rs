//! Has the kernel put huge pages under the well-filled parts of a busy process's heap.
//!
//! A server touches most of its memory ten times a second, a few bytes at a time, so it often waits for the page
//! tables. Huge pages from the start would waste memory, and a step would wait while the kernel made one. So a thread
//! makes them later, one at a time. `journal/the-steady-concert.md` has the figures.

use std::{collections::BTreeSet, fs, ops::Range, sync::Once, thread, time::Duration};

use memmap2::{Advice, MmapMut};
use rustix::time::{ClockId, clock_gettime};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const SMALL_PAGES: usize = 512;
const LEAST_IN_USE: usize = SMALL_PAGES * 5 / 8;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A process that uses less of a core has little to gain, and keeps its memory small.
const BUSY_CORES: f32 = 0.2;
/// Each is copied, which holds up whoever uses it for a fraction of a millisecond.
const PAUSE_AFTER_EACH: Duration = Duration::from_millis(10);
/// The allocator splits a huge page when it gives a part back, and may have filled that again by the next look.
const LOOKS_UNTIL_DOUBT: u32 = 60;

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
    let (mut huge, mut full) = (BTreeSet::new(), BTreeSet::new());
    for look in 1.. {
        if !is_busy_for(LOOK_INTERVAL) {
            continue;
        } else if look % LOOKS_UNTIL_DOUBT == 0 {
            huge.clear();
        }
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let was_full = std::mem::take(&mut full);
        for start in maps.lines().filter_map(heap_range).flat_map(huge_pages_in) {
            let in_use = pages_in_use(start);
            if in_use < SMALL_PAGES {
                huge.remove(&start);
            }
            full.extend((in_use >= LEAST_IN_USE).then_some(start));
            if in_use >= LEAST_IN_USE && was_full.contains(&start) && huge.insert(start) {
                _ = warm_a_huge_page();
                collapse(start);
                thread::sleep(PAUSE_AFTER_EACH);
            }
        }
    }
}

/// Sleeps for a `span`, and returns whether the process was busy meanwhile.
fn is_busy_for(span: Duration) -> bool {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let before = used();
    thread::sleep(span);
    used() - before > span.mul_f32(BUSY_CORES)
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

fn pages_in_use(start: usize) -> usize {
    let mut pages = [0_u8; SMALL_PAGES];
    #[expect(unsafe_code, reason = "no safe library makes this call")]
    // SAFETY: it writes one byte for each small page, or nothing if the range is no longer mapped.
    unsafe {
        libc::mincore(start as *mut _, HUGE_PAGE_BYTES, pages.as_mut_ptr().cast());
    }
    pages.iter().filter(|&it| it & 1 == 1).count()
}

/// Uses a huge page and frees it, so that the kernel hands out that one next.
///
/// A virtual machine's host may take 5 ms to provide memory that has never been used. No other thread waits for this,
/// but they would for the same in a [`collapse`].
fn warm_a_huge_page() -> std::io::Result<()> {
    let mut scratch = MmapMut::map_anon(2 * HUGE_PAGE_BYTES)?;
    scratch.advise(Advice::HugePage)?;
    let start = scratch.as_ptr().align_offset(HUGE_PAGE_BYTES);
    *std::hint::black_box(&mut scratch[start]) = 1;
    Ok(())
}

fn collapse(start: usize) {
    /// Since Linux 6.1.
    const MADV_COLLAPSE: libc::c_int = 25;
    #[expect(unsafe_code, reason = "no safe library makes this call")]
    // SAFETY: this advice changes no contents, whatever is mapped there by now. If it fails, the pages stay small.
    unsafe {
        libc::madvise(start as *mut _, HUGE_PAGE_BYTES, MADV_COLLAPSE);
    }
}
