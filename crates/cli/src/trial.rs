//! A trial: `X_JEMALLOC` chooses the allocator.
#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]
use mimalloc::MiMalloc;
use std::{
    alloc::{GlobalAlloc, Layout},
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};
use tikv_jemallocator::Jemalloc;
pub struct Either;
static CHOICE: AtomicU8 = AtomicU8::new(0);
#[inline]
fn choice() -> u8 {
    if CHOICE.load(Relaxed) == 0 {
        CHOICE.store(
            1 + u8::from(!unsafe { libc::getenv(c"X_SYSTEM".as_ptr()) }.is_null())
                + u8::from(unsafe { libc::getenv(c"X_JEMALLOC".as_ptr()) }.is_null()),
            Relaxed,
        );
    }
    CHOICE.load(Relaxed)
}
unsafe impl GlobalAlloc for Either {
    #[inline]
    unsafe fn alloc(&self, l: Layout) -> *mut u8 {
        unsafe {
            if choice() == 3 {
                std::alloc::System.alloc(l)
            } else if choice() == 1 {
                Jemalloc.alloc(l)
            } else {
                MiMalloc.alloc(l)
            }
        }
    }
    #[inline]
    unsafe fn alloc_zeroed(&self, l: Layout) -> *mut u8 {
        unsafe {
            if choice() == 3 {
                std::alloc::System.alloc_zeroed(l)
            } else if choice() == 1 {
                Jemalloc.alloc_zeroed(l)
            } else {
                MiMalloc.alloc_zeroed(l)
            }
        }
    }
    #[inline]
    unsafe fn dealloc(&self, p: *mut u8, l: Layout) {
        unsafe {
            if choice() == 3 {
                std::alloc::System.dealloc(p, l)
            } else if choice() == 1 {
                Jemalloc.dealloc(p, l)
            } else {
                MiMalloc.dealloc(p, l)
            }
        }
    }
    #[inline]
    unsafe fn realloc(&self, p: *mut u8, l: Layout, n: usize) -> *mut u8 {
        unsafe {
            if choice() == 3 {
                std::alloc::System.realloc(p, l, n)
            } else if choice() == 1 {
                Jemalloc.realloc(p, l, n)
            } else {
                MiMalloc.realloc(p, l, n)
            }
        }
    }
}
