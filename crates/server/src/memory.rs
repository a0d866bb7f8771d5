//! Giving freed memory back to the system.

use std::{cell::Cell, time::Duration};

use meridian_world::Moment;

const INTERVAL: Duration = Duration::from_secs(30);

thread_local! {
    static RELEASED_AT: Cell<Moment> = const { Cell::new(Moment(0)) };
}

/// Has the allocator give back what this thread no longer uses, if it hasn't lately.
///
/// By itself it does so only in the course of allocating. So a server whose world had emptied kept
/// 65 to 80 MB, of which under 5 were in use.
pub fn release_if_due(now: Moment) {
    if now - RELEASED_AT.get() >= INTERVAL {
        RELEASED_AT.set(now);
        #[expect(unsafe_code, reason = "the allocator offers this only as a C function")]
        // SAFETY: it takes no pointers, and any thread may call it at any time.
        unsafe {
            libmimalloc_sys::mi_collect(true);
        }
    }
}
