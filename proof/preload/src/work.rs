//! Makes each thread's work take longer, as it would on a slower processor.
//!
//! A thread that has used some CPU owes a multiple of that time. It sleeps the debt off before it
//! reads a clock, sends anything or wakes another thread, so nobody sees its results too soon.

use std::{
    cell::Cell,
    env,
    ffi::{c_int, c_void},
    sync::OnceLock,
};

use crate::{
    clocks::{CLOCK_MONOTONIC, real_ns, sleep_real_ns},
    original,
    settings::SLOW_WORK,
};

const CLOCK_THREAD_CPUTIME: c_int = 3;
/// A thread sleeps only once it has this much work to pay for, so results may be this much early.
/// After each sleep its caches are cold, which makes work dearer than it is at full speed.
const INSTALMENT_NS: i64 = 1_000_000;
/// Reading a thread's CPU time takes a system call, so it is done no more often than this.
const READING_INTERVAL_NS: i64 = 250_000;

/// One thread's account, in nanoseconds of real time.
#[derive(Clone, Copy)]
struct Account {
    read_at: i64,
    cpu_time: i64,
    /// Below zero after a sleep that lasted too long.
    debt: i64,
}

thread_local! {
    static ACCOUNT: Cell<Account> = const { Cell::new(Account { read_at: 0, cpu_time: 0, debt: 0 }) };
}

/// How many times as long work is to take, if that is over 1.
static FACTOR: OnceLock<i64> = OnceLock::new();

pub fn read_setting() {
    if let Ok(Ok(factor @ 2..)) = env::var(SLOW_WORK).map(|text| text.parse()) {
        _ = FACTOR.set(factor);
    }
}

/// Sleeps, if this thread owes enough.
pub fn pay() {
    let Some(factor) = FACTOR.get() else { return };
    let (last, now) = (ACCOUNT.get(), real_ns(CLOCK_MONOTONIC));
    if now - last.read_at < READING_INTERVAL_NS {
        return;
    }
    let cpu_time = real_ns(CLOCK_THREAD_CPUTIME);
    let debt = last.debt + (cpu_time - last.cpu_time) * (factor - 1);
    if debt < INSTALMENT_NS * (factor - 1) {
        return ACCOUNT.set(Account { read_at: now, cpu_time, debt });
    }
    sleep_real_ns(debt);
    let [read_at, cpu_time] = [CLOCK_MONOTONIC, CLOCK_THREAD_CPUTIME].map(real_ns);
    // A process that was stopped meanwhile must not run at full speed to make up for it.
    let debt = (debt - (read_at - now)).max(-INSTALMENT_NS * (factor - 1));
    ACCOUNT.set(Account { read_at, cpu_time, debt });
}

#[unsafe(no_mangle)]
unsafe extern "C" fn send(socket: c_int, bytes: *const c_void, size: usize, flags: c_int) -> isize {
    type Function = unsafe extern "C" fn(c_int, *const c_void, usize, c_int) -> isize;
    pay();
    // SAFETY: that is the function's type in C, and the pointer is the caller's.
    unsafe { original!(c"send", Function)(socket, bytes, size, flags) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn writev(file: c_int, parts: *const c_void, count: c_int) -> isize {
    type Function = unsafe extern "C" fn(c_int, *const c_void, c_int) -> isize;
    pay();
    // SAFETY: that is the function's type in C, and the pointer is the caller's.
    unsafe { original!(c"writev", Function)(file, parts, count) }
}
