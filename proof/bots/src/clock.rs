//! The run's clock, which every process of a run reads.

use std::time::{Duration, Instant, SystemTime};

use meridian_world::Moment;
use rustix::time::{ClockId, clock_gettime};

/// A steady clock, perhaps set to agree with another process's.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
    offset_us: i64,
}

impl Clock {
    /// A clock that reads 0 now.
    pub fn start() -> Self {
        Self { origin: Instant::now(), offset_us: 0 }
    }

    /// This clock, put forward or back.
    pub fn shifted(self, by_us: i64) -> Self {
        Self { offset_us: self.offset_us + by_us, ..self }
    }

    /// What it reads.
    pub fn now(&self) -> Moment {
        Moment((self.origin.elapsed().as_micros() as u64).saturating_add_signed(self.offset_us))
    }

    /// What it read, or will read, when this machine's calendar says `time`.
    pub fn at(&self, time: SystemTime) -> Moment {
        match time.elapsed() {
            Ok(ago) => Moment(self.now().0.saturating_sub(ago.as_micros() as u64)),
            Err(ahead) => self.now() + ahead.duration(),
        }
    }
}

/// The moment of a script's `t_ms`, if the script began at `start`.
pub fn after(start: Moment, t_ms: u32) -> Moment {
    start + Duration::from_millis(t_ms.into())
}

/// All the user and kernel time that this process has used.
pub fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is never negative")
}
