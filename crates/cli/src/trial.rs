//! Trial switches for the allocator: `X_ALLOC` and `X_COLLAPSE`.
#![allow(unsafe_code, unsafe_op_in_unsafe_fn, clippy::all)]
use mimalloc::MiMalloc as M;
use std::{
    alloc::{GlobalAlloc, Layout},
    cell::UnsafeCell,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};
use tikv_jemallocator::Jemalloc as J;
static KIND: AtomicU8 = AtomicU8::new(0);
#[inline(always)]
fn kind() -> u8 {
    let k = KIND.load(Relaxed);
    if k != 0 {
        return k;
    }
    let p = unsafe { libc::getenv(c"X_ALLOC".as_ptr()) };
    let k = if p.is_null() { b'm' } else { unsafe { *p as u8 } };
    KIND.store(k, Relaxed);
    k
}
struct Cache {
    heads: [*mut u8; 33],
    counts: [u8; 33],
}
thread_local! { static CACHE: UnsafeCell<Cache> = const { UnsafeCell::new(Cache { heads: [std::ptr::null_mut(); 33], counts: [0; 33] }) }; }
#[inline(always)]
fn class(l: Layout) -> Option<(usize, usize)> {
    if l.size() > 8192 || l.align() > 16 {
        return None;
    }
    let s = l.size() - 1;
    let shift = (s | 64).ilog2() as usize - 2;
    Some(((shift - 4) * 4 + (s >> shift), ((s >> shift) + 1) << shift))
}
pub struct Trial;
unsafe impl GlobalAlloc for Trial {
    unsafe fn alloc(&self, l: Layout) -> *mut u8 {
        match kind() {
            b'j' => J.alloc(l),
            b'c' => {
                let Some((c, size)) = class(l) else { return M.alloc(l) };
                let cache = &mut *CACHE.with(|it| it.get());
                let p = cache.heads[c];
                if p.is_null() {
                    return M.alloc(Layout::from_size_align_unchecked(size, 16));
                }
                cache.heads[c] = *p.cast();
                cache.counts[c] -= 1;
                p
            }
            _ => M.alloc(l),
        }
    }
    unsafe fn dealloc(&self, p: *mut u8, l: Layout) {
        match kind() {
            b'j' => J.dealloc(p, l),
            b'c' => {
                let Some((c, _)) = class(l) else { return M.dealloc(p, l) };
                let cache = &mut *CACHE.with(|it| it.get());
                if cache.counts[c] >= 16 {
                    return M.dealloc(p, l);
                }
                *p.cast() = cache.heads[c];
                cache.heads[c] = p;
                cache.counts[c] += 1;
            }
            _ => M.dealloc(p, l),
        }
    }
    unsafe fn alloc_zeroed(&self, l: Layout) -> *mut u8 {
        match kind() {
            b'j' => J.alloc_zeroed(l),
            b'c' if class(l).is_some() => {
                let p = self.alloc(l);
                p.write_bytes(0, l.size());
                p
            }
            _ => M.alloc_zeroed(l),
        }
    }
    unsafe fn realloc(&self, p: *mut u8, l: Layout, n: usize) -> *mut u8 {
        let new = Layout::from_size_align_unchecked(n, l.align());
        match kind() {
            b'j' => J.realloc(p, l, n),
            b'c' if class(new).is_some() => {
                if class(new) == class(l) {
                    return p;
                }
                let q = self.alloc(new);
                q.copy_from_nonoverlapping(p, n.min(l.size()));
                self.dealloc(p, l);
                q
            }
            _ => M.realloc(p, l, n),
        }
    }
}
pub fn collapse() {
    let Some(least) = std::env::var("X_COLLAPSE").ok().and_then(|it| it.parse::<usize>().ok())
    else {
        return;
    };
    std::thread::Builder::new()
        .name("pages".into())
        .spawn(move || {
            loop {
                std::thread::sleep(std::time::Duration::from_secs(2));
                for line in std::fs::read_to_string("/proc/self/maps").unwrap().lines() {
                    let w = Vec::from_iter(line.split_whitespace());
                    if w[1] != "rw-p" || w[4] != "0" {
                        continue;
                    }
                    let (a, b) = w[0].split_once('-').unwrap();
                    let [a, b] = [a, b].map(|it| usize::from_str_radix(it, 16).unwrap());
                    for at in a.div_ceil(2 << 20)..b >> 21 {
                        let (p, mut v) = ((at << 21) as *mut libc::c_void, [0u8; 512]);
                        unsafe {
                            libc::mincore(p, 2 << 20, v.as_mut_ptr());
                            if v.iter().filter(|it| **it & 1 == 1).count() >= least {
                                libc::madvise(p, 2 << 20, 25);
                            }
                        }
                    }
                }
            }
        })
        .unwrap();
}
