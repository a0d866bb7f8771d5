//! Slows what the clocks read, and lengthens every wait to match.

use std::{
    env,
    ffi::{c_int, c_long, c_void},
    sync::OnceLock,
};

use crate::{original, settings::SLOW_TIME, work};

const CLOCK_REALTIME: c_int = 0;
pub const CLOCK_MONOTONIC: c_int = 1;
const CLOCK_BOOTTIME: c_int = 7;
const TIMER_ABSTIME: c_int = 1;
const SYS_FUTEX: c_long = if cfg!(target_arch = "x86_64") { 202 } else { 98 };
const FUTEX_WAIT: c_long = 0;
const FUTEX_WAIT_BITSET: c_long = 9;
const FUTEX_COMMAND_MASK: c_long = 127;
const FUTEX_CLOCK_REALTIME: c_long = 256;
/// Socket options, by level and name.
const SO_RCVTIMEO: (c_int, c_int) = (1, 20);
const SO_SNDTIMEO: (c_int, c_int) = (1, 21);
const TCP_USER_TIMEOUT: (c_int, c_int) = (6, 18);

/// Seconds and parts of a second: C's `timespec` or `timeval`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Time<const PARTS: i128> {
    seconds: i64,
    parts: i64,
}

type Timespec = Time<1_000_000_000>;
type Timeval = Time<1_000_000>;

impl<const PARTS: i128> Time<PARTS> {
    /// The time that `convert` gives for this one's count of parts.
    fn map(self, convert: impl FnOnce(i128) -> i128) -> Self {
        let parts = convert(i128::from(self.seconds) * PARTS + i128::from(self.parts)).max(0);
        let seconds = (parts / PARTS).try_into().unwrap_or(i64::MAX);
        Self { seconds, parts: (parts % PARTS) as i64 }
    }

    fn lengthened(self) -> Self {
        self.map(|length| length * pace().factor)
    }
}

#[derive(Clone, Copy)]
struct Pace {
    factor: i128,
    monotonic_start_ns: i128,
    realtime_start_ns: i128,
}

impl Pace {
    /// `None` for a clock that counts CPU time, which is not slowed.
    fn start_ns(self, clock: c_int) -> Option<i128> {
        match clock {
            CLOCK_MONOTONIC | CLOCK_BOOTTIME => Some(self.monotonic_start_ns),
            CLOCK_REALTIME => Some(self.realtime_start_ns),
            _ => None,
        }
    }

    fn slow_reading(self, clock: c_int, real: Timespec) -> Timespec {
        let slow = |start| real.map(|ns| start + (ns - start) / self.factor);
        self.start_ns(clock).map_or(real, slow)
    }

    fn real_deadline(self, clock: c_int, slow: Timespec) -> Timespec {
        let real = |start| slow.map(|ns| start + (ns - start) * self.factor);
        self.start_ns(clock).map_or(slow, real)
    }
}

static PACE: OnceLock<Pace> = OnceLock::new();

/// The loader calls this before the program has a second thread.
#[used]
#[unsafe(link_section = ".init_array")]
static READ_PACE: extern "C" fn() = {
    extern "C" fn read_pace() {
        work::read_setting();
        let setting = env::var(SLOW_TIME).unwrap_or_default();
        let numbers: Vec<i128> = setting.split(' ').flat_map(str::parse).collect();
        if let [factor @ (1..), monotonic_start_ns, realtime_start_ns] = numbers[..] {
            _ = PACE.set(Pace { factor, monotonic_start_ns, realtime_start_ns });
        }
    }
    read_pace
};

fn pace() -> Pace {
    *PACE.get().unwrap_or(&Pace { factor: 1, monotonic_start_ns: 0, realtime_start_ns: 0 })
}

/// A negative timeout means for ever, and stays negative.
fn lengthened_ms(ms: c_int) -> c_int {
    ms.saturating_mul(pace().factor as c_int)
}

fn read_real_clock(clock: c_int, time: &mut Timespec) -> c_int {
    type Function = extern "C" fn(c_int, &mut Timespec) -> c_int;
    // SAFETY: that is the function's type in C.
    unsafe { original!(c"clock_gettime", Function)(clock, time) }
}

/// What a clock really reads.
pub fn real_ns(clock: c_int) -> i64 {
    let mut time = Timespec { seconds: 0, parts: 0 };
    read_real_clock(clock, &mut time);
    time.seconds * 1_000_000_000 + time.parts
}

pub fn sleep_real_ns(ns: i64) {
    type Function = extern "C" fn(c_int, c_int, &Timespec, Option<&mut Timespec>) -> c_int;
    let length = Timespec { seconds: 0, parts: 0 }.map(|_| ns.into());
    // SAFETY: that is the function's type in C, whose last argument may be null.
    unsafe { original!(c"clock_nanosleep", Function)(CLOCK_MONOTONIC, 0, &length, None) };
}

#[unsafe(no_mangle)]
extern "C" fn clock_gettime(clock: c_int, time: &mut Timespec) -> c_int {
    work::pay();
    let error = read_real_clock(clock, time);
    if error == 0 {
        *time = pace().slow_reading(clock, *time);
    }
    error
}

/// Callers often pass one place as both `time` and `left`, so those can't be references.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: c_int,
    flags: c_int,
    time: *const Timespec,
    left: *mut Timespec,
) -> c_int {
    type Function = extern "C" fn(c_int, c_int, &Timespec, &mut Timespec) -> c_int;
    let is_deadline = flags & TIMER_ABSTIME != 0;
    // SAFETY: that is the function's type in C, where `time` is valid, and `left` is valid or null.
    unsafe {
        let real =
            if is_deadline { pace().real_deadline(clock, *time) } else { (*time).lengthened() };
        let mut real_left = real;
        let error = original!(c"clock_nanosleep", Function)(clock, flags, &real, &mut real_left);
        if let Some(left) = left.as_mut().filter(|_| error != 0 && !is_deadline) {
            *left = real_left.map(|ns| ns / pace().factor);
        }
        error
    }
}

/// jemalloc's thread sleeps so, and would spin on a deadline that has really passed.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_timedwait(
    condition: *mut c_void,
    mutex: *mut c_void,
    deadline: &Timespec,
) -> c_int {
    type Function = unsafe extern "C" fn(*mut c_void, *mut c_void, &Timespec) -> c_int;
    // A condition doesn't tell which clock it has, but no machine has been up for thirty years.
    let clock = if deadline.seconds < 1_000_000_000 { CLOCK_MONOTONIC } else { CLOCK_REALTIME };
    let real = pace().real_deadline(clock, *deadline);
    // SAFETY: that is the function's type in C, and the pointers mean the same to both.
    unsafe { original!(c"pthread_cond_timedwait", Function)(condition, mutex, &real) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(time: *const Timespec, left: *mut Timespec) -> c_int {
    unsafe extern "C" {
        safe fn __errno_location() -> *mut c_int;
    }
    // SAFETY: the pointers mean the same to both functions, and every thread has an `errno`.
    unsafe {
        match clock_nanosleep(CLOCK_MONOTONIC, 0, time, left) {
            0 => 0,
            error => {
                *__errno_location() = error;
                -1
            }
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(poll: c_int, events: *mut c_void, most: c_int, ms: c_int) -> c_int {
    type Function = unsafe extern "C" fn(c_int, *mut c_void, c_int, c_int) -> c_int;
    // SAFETY: that is the function's type in C, and the pointer is the caller's.
    unsafe { original!(c"epoll_wait", Function)(poll, events, most, lengthened_ms(ms)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn poll(files: *mut c_void, count: usize, ms: c_int) -> c_int {
    type Function = unsafe extern "C" fn(*mut c_void, usize, c_int) -> c_int;
    // SAFETY: that is the function's type in C, and the pointer is the caller's.
    unsafe { original!(c"poll", Function)(files, count, lengthened_ms(ms)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn setsockopt(
    socket: c_int,
    level: c_int,
    name: c_int,
    value: *const c_void,
    size: u32,
) -> c_int {
    type Function = unsafe extern "C" fn(c_int, c_int, c_int, *const c_void, u32) -> c_int;
    // SAFETY: that is the function's type in C, and each option's value has the type read here.
    unsafe {
        let set = |value| original!(c"setsockopt", Function)(socket, level, name, value, size);
        match (level, name) {
            SO_RCVTIMEO | SO_SNDTIMEO => {
                let real = value.cast::<Timeval>().read().lengthened();
                set((&raw const real).cast())
            }
            TCP_USER_TIMEOUT => {
                let real = lengthened_ms(value.cast::<c_int>().read());
                set((&raw const real).cast())
            }
            _ => set(value),
        }
    }
}

/// Locks, channels and parked threads wait on futexes through this. In C it takes any number of
/// arguments, but on 64-bit Linux those are passed just as six whole numbers are.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    first: c_long,
    operation: c_long,
    third: c_long,
    timeout: *const Timespec,
    fifth: c_long,
    sixth: c_long,
) -> c_long {
    type Function = unsafe extern "C" fn(c_long, ...) -> c_long;
    if number == SYS_FUTEX {
        work::pay();
    }
    let clock =
        if operation & FUTEX_CLOCK_REALTIME == 0 { CLOCK_MONOTONIC } else { CLOCK_REALTIME };
    // SAFETY: that is the function's type in C. The fourth argument of these two kinds of wait is a
    // time or null, and that of any other call is passed on unread.
    unsafe {
        let real = match (number, operation & FUTEX_COMMAND_MASK) {
            (SYS_FUTEX, FUTEX_WAIT) => timeout.as_ref().map(|length| length.lengthened()),
            (SYS_FUTEX, FUTEX_WAIT_BITSET) => {
                timeout.as_ref().map(|at| pace().real_deadline(clock, *at))
            }
            _ => None,
        };
        let timeout = real.as_ref().map_or(timeout, std::ptr::from_ref);
        original!(c"syscall", Function)(number, first, operation, third, timeout, fifth, sixth)
    }
}
