//! Stands between a process and the C library, through `LD_PRELOAD`, to slow its clocks, its
//! threads or its disk.
//!
//! So the bench can do all that to an unchanged `meridian`, and without root. It is for 64-bit Linux
//! with glibc, and covers only the calls that Rust's standard library, `mio` and jemalloc make.

#![allow(unsafe_code, reason = "replacing C functions can't be done without it")]

mod clocks;
mod disk;
mod settings;
mod work;

/// The C library's own function of this name and type, which one of ours has hidden.
macro_rules! original {
    ($name:literal, $type:ty) => {{
        use std::{
            ffi::{c_char, c_void},
            sync::atomic::{AtomicPtr, Ordering::Relaxed},
        };
        unsafe extern "C" {
            fn dlsym(handle: isize, name: *const c_char) -> *mut c_void;
        }
        const RTLD_NEXT: isize = -1;
        // Not a `OnceLock`, which may wait on a futex, and so call one of our functions again.
        static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
        if FOUND.load(Relaxed).is_null() {
            FOUND.store(dlsym(RTLD_NEXT, $name.as_ptr()), Relaxed);
        }
        std::mem::transmute::<*mut c_void, $type>(FOUND.load(Relaxed))
    }};
}
pub(crate) use original;
