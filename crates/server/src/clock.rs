//! The two clocks that logic is told about, and sleeping.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    time::{Duration, SystemTime},
};

use boot_time::Instant;
use meridian_world::{Moment, TimeOfDay};
use mio::{Events, Poll};
use rustix::time::{ClockId, clock_gettime};

/// The steady clock that a server's threads share. Leases go by it, so it counts the time for
/// which the machine was suspended, as the standard library's `Instant` doesn't.
///
/// Its seconds start with the wall clock's, so servers whose clocks agree take their steps and
/// close their slots together, and one wake-up serves many packets. If not, it only costs time.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Instant,
    first: Moment,
    /// What the wall clock read, or would have, when this one read 0.
    origin_us: u64,
}

impl Clock {
    pub fn start() -> Self {
        let (started, TimeOfDay(wall_us)) = (Instant::now(), wall_clock());
        let first = Moment(wall_us % 1_000_000);
        Self { started, first, origin_us: wall_us - first.0 }
    }

    /// A reading of this clock as microseconds since 1970, by the wall clock when this one started.
    pub fn since_1970(self, moment: Moment) -> Moment {
        Moment(self.origin_us + moment.0)
    }

    pub fn now(self) -> Moment {
        self.first + self.started.elapsed()
    }
}

/// What this machine believes the time to be. It may be wrong, and may jump.
pub fn wall_clock() -> TimeOfDay {
    TimeOfDay(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}

/// For how long the calling thread has had a CPU.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// One thread's CPU time, which any other can read.
#[derive(Debug)]
pub struct ThreadClock(File);

impl ThreadClock {
    /// The calling thread's, if the system has such a thing.
    pub fn open() -> Option<Self> {
        File::open("/proc/thread-self/schedstat").ok().map(Self)
    }

    pub fn read(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let length = self.0.read_at(&mut line, 0).ok()?;
        let nanoseconds = str::from_utf8(&line[..length]).ok()?.split(' ').next()?;
        nanoseconds.parse().ok().map(Duration::from_nanos)
    }
}

/// For how long all the threads together have had a CPU.
pub fn process_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Sleeps until `poll` has events, a signal comes, or `timeout` passes.
pub fn wait(poll: &mut Poll, events: &mut Events, timeout: Duration) -> io::Result<()> {
    match poll.poll(events, Some(timeout)) {
        Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
        polled => polled,
    }
}
