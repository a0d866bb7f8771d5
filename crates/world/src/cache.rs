//! Hints to the processor's cache, for servers and clients alike.

/// Starts to fetch `value` into the cache, so that the waits for several things can overlap.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    const LINE: usize = 64;
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = if align_of_val(value) >= size_of_val(value) { 0 } else { start.addr() % LINE };
    for at in (0..skew + size_of_val(value)).step_by(LINE) {
        prefetch_line(start.wrapping_add(at));
    }
}

/// The same for the first `bytes` at `start`, which are at most a cache line's worth.
#[inline]
pub fn prefetch_at(start: *const u8, bytes: usize) {
    prefetch_line(start);
    prefetch_line(start.wrapping_add(bytes - 1));
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "a load in its place waits for the memory")]
#[inline(always)]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    // SAFETY: every such processor has the instruction, which reads nothing and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}
