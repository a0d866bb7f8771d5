//! Whether this process gets the CPU that it asks for.
//!
//! The host's thread is the probe: it knows when it wanted to run, and the kernel says how long it did. That shows a
//! hypervisor, a quota and a busy neighbour alike.

use std::time::Duration;

use meridian_mesh::{BusyMeter, Load, Supply};
use meridian_world::{Moment, timing};

/// Timers and a machine's own chores keep a host waiting for this percentage of its time.
const USUAL_WAITING: u16 = 3;
/// A server that uses this part of its cores or its quota may be kept waiting by its own threads.
const FULL_USE: f32 = 0.75;

/// What the kernel says of this process's CPU.
#[derive(Clone, Copy, Debug)]
pub struct CpuTime {
    /// What all its threads have used so far.
    pub process: Duration,
    /// What the host's has.
    pub host: Duration,
    /// How many cores it is meant to have.
    pub cores: f32,
}

/// All its moments are the steady clock's.
pub(crate) struct CpuWatch {
    last: Option<(CpuTime, Moment)>,
    /// For how long the host has wanted to run since then.
    wanted: Duration,
    /// The shares of its time in which the host runs, and in which it only wants to.
    running: BusyMeter,
    waiting: BusyMeter,
    /// How many cores the process has been using of late.
    cores: f32,
}

impl CpuWatch {
    pub fn new(now: Moment) -> Self {
        let idle = BusyMeter::new(now);
        Self { last: None, wanted: Duration::ZERO, running: idle, waiting: idle, cores: 1.0 }
    }

    /// The host has been in a turn, or has slept though one was due, for so long a `time`.
    pub fn note_wanted(&mut self, time: Duration) {
        self.wanted += time;
    }

    pub fn note_used(&mut self, now: Moment, used: CpuTime) {
        let wanted = std::mem::take(&mut self.wanted);
        let Some((before, then)) = self.last.replace((used, now)) else { return };
        let got = used.host.saturating_sub(before.host);
        self.running.record(now, got);
        self.waiting.record(now, wanted.saturating_sub(got));
        // Each moment's use fades as a meter's does.
        let span = (now - then).max(Duration::from_micros(1));
        let kept = (-span.div_duration_f32(timing::LOAD_MEMORY)).exp();
        let cores = used.process.saturating_sub(before.process).div_duration_f32(span);
        self.cores = kept * self.cores + (1.0 - kept) * cores;
    }

    pub fn supply(&self) -> Supply {
        let running = self.running.busy().0.max(1);
        let waiting = self.waiting.busy().0.saturating_sub(USUAL_WAITING);
        Supply {
            millicores: (1000.0 * self.cores) as u16,
            withheld: Load(Load::FULL.0 * waiting / (running + waiting)),
            is_used_up: self.last.is_some_and(|(it, _)| self.cores >= FULL_USE * it.cores),
        }
    }
}
