//! A round of work that took too long, and whether the server or its machine was the reason.

use std::{fmt, time::Duration};

use meridian_world::Moment;
use serde::{Deserialize, Serialize};

/// One of the four threads that a change passes through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "ARCHITECTURE.md describes them")]
pub enum Thread {
    Front,
    Host,
    Disk,
    Views,
}

/// A part of a thread's round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`Display` says what each is")]
pub enum Task {
    Starting,
    Reading,
    Forwarding,
    Feeds,
    Reviewing,
    Frames,
    Arrivals,
    Sending,
    Receiving,
    Proposing,
    Applying,
    Saving,
}

/// One round of one thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowStep {
    /// Whose round it was.
    pub thread: Thread,
    /// When it should have begun, or when the round before it ended, if that was later.
    pub due: Moment,
    /// When it ended.
    pub ended: Moment,
    /// For how much of that time the thread had a CPU.
    pub cpu_us: u64,
    /// The part that took the longest.
    pub task: Task,
    /// How long that part took.
    pub task_us: u64,
}

impl SlowStep {
    /// How long it took, from when it was due.
    pub fn length(&self) -> Duration {
        self.ended - self.due
    }

    /// For how long its thread had no CPU. The disk thread needs none while it waits for the disk.
    pub fn stall(&self) -> Duration {
        match self.thread {
            Thread::Disk => Duration::ZERO,
            _ => self.length().saturating_sub(Duration::from_micros(self.cpu_us)),
        }
    }
}

impl fmt::Display for SlowStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let thread = match self.thread {
            Thread::Front => "front",
            Thread::Host => "host",
            Thread::Disk => "disk",
            Thread::Views => "thread of views",
        };
        let [length_ms, stall_ms] = [self.length(), self.stall()].map(|it| it.as_millis());
        if self.stall() > self.length() / 2 {
            write!(f, "its {thread} was stalled for {stall_ms} ms of a step of {length_ms} ms")?;
        } else {
            write!(f, "its {thread} had a long step of {length_ms} ms")?;
        }
        write!(f, ", with {} ms spent {}", self.task_us / 1000, self.task)
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Starting => "waiting to start, or busy between steps",
            Self::Reading => "reading clients",
            Self::Forwarding => "sending changes to their regions",
            Self::Feeds => "taking in the feeds",
            Self::Reviewing => "reviewing sessions and views",
            Self::Frames => "writing frames",
            Self::Arrivals => "filling the sets of new views",
            Self::Sending => "sending to clients",
            Self::Receiving => "reading other servers",
            Self::Proposing => "on timers and proposals",
            Self::Applying => "applying, publishing and sending entries",
            Self::Saving => "writing to the disk",
        })
    }
}
