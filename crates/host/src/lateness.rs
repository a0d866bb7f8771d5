//! A machine's load, as its host sees it: that of the host itself, of its disk, and of its front.

use std::time::Duration;

use meridian_mesh::{BusyMeter, Load, LoadMeter, Waiting};
use meridian_world::{Moment, timing};

/// A thread that is behind would use a whole core if it could. So a process that is behind, and
/// uses less than this, is being kept waiting.
const STARVED_BELOW_CORES: f32 = 0.5;

/// The share of its time that a host may spend asleep though a tick is due. Timers alone cost a quarter of this.
const MOST_OVERSLEEP: Load = Load(10);

/// A sound disk writes at least this fast. A crowd's snapshot may then take a good part of a second.
const LEAST_BYTES_PER_S: f32 = 20e6;

/// The time that a write of so many `bytes` may take for its size alone.
pub(crate) fn time_for_size(bytes: usize) -> Duration {
    Duration::from_secs_f32(bytes as f32 / LEAST_BYTES_PER_S)
}

/// All its moments are the steady clock's.
pub(crate) struct Lateness {
    tick: Duration,
    last_tick: Moment,
    host: LoadMeter,
    busy: BusyMeter,
    oversleep: BusyMeter,
    /// How long the host has worked since its last tick.
    worked: Duration,
    disk: LoadMeter,
    /// When the write that is under way began, plus the time that its size excuses.
    saving_since: Option<Moment>,
    last_save: Duration,
    /// What the front last said, and when.
    front: (Load, Moment),
    /// How much CPU time the process had used, and when.
    cpu_time: Option<(Duration, Moment)>,
    /// How many cores it has been using of late.
    cores: f32,
    starved_until: Moment,
}

impl Lateness {
    /// For a host that should look at its timeouts once a `tick`.
    pub fn new(now: Moment, tick: Duration) -> Self {
        Self {
            tick,
            last_tick: now,
            host: LoadMeter::new(tick),
            busy: BusyMeter::new(now),
            oversleep: BusyMeter::new(now),
            worked: Duration::ZERO,
            disk: LoadMeter::new(tick),
            saving_since: None,
            last_save: Duration::ZERO,
            front: (Load(0), now),
            cpu_time: None,
            cores: 1.0,
            starved_until: now,
        }
    }

    /// A write of so many `bytes` begins.
    pub fn note_write(&mut self, now: Moment, bytes: usize) {
        self.saving_since.get_or_insert(now + time_for_size(bytes));
    }

    pub fn note_saved(&mut self, now: Moment) {
        self.last_save = self.saving_since.take().map_or(self.last_save, |then| now - then);
    }

    pub fn note_tick(&mut self, now: Moment) {
        let stride = now - std::mem::replace(&mut self.last_tick, now);
        self.host.record(stride, stride.saturating_sub(self.tick));
        self.oversleep.record(now, stride.saturating_sub(self.tick + self.worked));
        self.busy.record(now, std::mem::take(&mut self.worked));
        // A change waits for the write that is under way, and then for its own.
        let wait = self.saving_since.map(|then| (now - then) + self.last_save);
        self.disk.record(stride, wait.unwrap_or_default());
        if self.cores < STARVED_BELOW_CORES && self.host.load().max(self.front.0) >= Load::FULL {
            self.starved_until = now + timing::SETTLING_AFTER_OVERLOAD;
        }
    }

    pub fn note_turn(&mut self, took: Duration) {
        self.worked += took;
    }

    /// The share of its time in which the host's thread works.
    pub fn busy(&self) -> Load {
        self.busy.busy()
    }

    pub fn note_front(&mut self, now: Moment, load: Load) {
        self.front = (load, now);
    }

    pub fn note_cpu_time(&mut self, now: Moment, used: Duration) {
        if let Some((before, then)) = self.cpu_time.replace((used, now)) {
            // Each moment's use fades as a meter's does.
            let kept = (-(now - then).div_duration_f32(timing::LOAD_MEMORY)).exp();
            let cores = used
                .saturating_sub(before)
                .div_duration_f32((now - then).max(Duration::from_micros(1)));
            self.cores = kept * self.cores + (1.0 - kept) * cores;
        }
    }

    /// The load of the host's thread alone.
    pub fn host_load(&self) -> Load {
        self.host.load()
    }

    /// The load of the host and its disk.
    pub fn own_load(&self) -> Load {
        self.host.load().max(self.disk.load())
    }

    /// The load of the machine, which is that of its slowest part.
    pub fn load(&self, now: Moment) -> Load {
        // The front can't tell anyone of a slow step until that has ended.
        let (said, then) = self.front;
        let so_far = Load::of((now - then).saturating_sub(timing::TICK), self.tick);
        self.own_load().max(said).max(so_far)
    }

    /// How many thousandths of a core the process has been using.
    pub fn millicores(&self) -> u16 {
        (1000.0 * self.cores) as u16
    }

    /// Whether its threads have lately been behind for want of a CPU, and not for having too much to do.
    pub fn is_starved(&self) -> bool {
        self.last_tick < self.starved_until
    }

    /// Whether the host is kept from its CPU so often that it shows even with little to do.
    pub fn wakes_late(&self) -> bool {
        self.oversleep.busy() > MOST_OVERSLEEP
    }

    /// What a high load is from, unless it is from work.
    pub fn waiting(&self) -> Option<Waiting> {
        let for_cpu = (self.cores < STARVED_BELOW_CORES).then(|| Waiting::Cpu(self.millicores()));
        let for_disk = (self.disk.load() >= Load::OVERLOADED).then_some(Waiting::Disk);
        // The thread that writes to the disk needs a CPU too, so a machine that is full has a slow disk.
        let are_threads_behind = self.host.load().max(self.front.0) >= Load::BEHIND;
        if are_threads_behind { for_cpu } else { for_disk.or(for_cpu) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The highest load during one write of so many `bytes`, which takes 400 ms.
    fn load_during_write(bytes: usize) -> Load {
        let mut lateness = Lateness::new(Moment(0), timing::STEP);
        lateness.note_write(Moment(0), bytes);
        (1..=20).for_each(|tick| lateness.note_tick(Moment(0) + timing::STEP * tick));
        lateness.own_load()
    }

    #[test]
    fn a_host_that_runs_for_half_the_time_wakes_late_though_it_has_no_load() {
        for (strides_ms, wakes_late) in [([19, 21, 20], false), ([5, 20, 35], true)] {
            let (mut lateness, mut now) = (Lateness::new(Moment(0), timing::STEP), Moment(0));
            for stride_ms in strides_ms.repeat(10) {
                now = now + Duration::from_millis(stride_ms);
                lateness.note_tick(now);
            }
            assert_eq!((lateness.wakes_late(), lateness.own_load()), (wakes_late, Load(0)));
        }
    }

    #[test]
    fn a_large_snapshot_does_not_pass_for_a_slow_disk() {
        assert!(load_during_write(100_000) >= Load::OVERLOADED);
        assert!(load_during_write(8_000_000) < Load::FULL);
    }
}
