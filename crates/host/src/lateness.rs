//! A machine's load, as its host sees it: that of the host itself, of its disk, and of its front.

use std::time::Duration;

use meridian_mesh::{BusyMeter, Load, LoadMeter, Supply, Waiting};
use meridian_world::{Moment, timing};

use crate::cpu_watch::{CpuTime, CpuWatch};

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
    /// How long the host has worked since its last tick.
    worked: Duration,
    disk: LoadMeter,
    /// When the write that is under way began, plus the time that its size excuses.
    saving_since: Option<Moment>,
    last_save: Duration,
    /// What the front last said, and when.
    front: (Load, Moment),
    cpu: CpuWatch,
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
            worked: Duration::ZERO,
            disk: LoadMeter::new(tick),
            saving_since: None,
            last_save: Duration::ZERO,
            front: (Load(0), now),
            cpu: CpuWatch::new(now),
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
        self.cpu.note_wanted(stride.saturating_sub(self.tick + self.worked));
        self.busy.record(now, std::mem::take(&mut self.worked));
        // A change waits for the write that is under way, and then for its own.
        let wait = self.saving_since.map(|then| (now - then) + self.last_save);
        self.disk.record(stride, wait.unwrap_or_default());
        if self.cpu().is_meagre() && self.host.load().max(self.front.0) >= Load::FULL {
            self.starved_until = now + timing::SETTLING_AFTER_OVERLOAD;
        }
    }

    /// The pacemaker has found what the meters would take some more turns to show.
    pub fn note_starvation(&mut self, now: Moment) {
        self.host.raise_to(Load::FAR_BEHIND);
        self.starved_until = now + timing::SETTLING_AFTER_OVERLOAD;
    }

    pub fn note_turn(&mut self, took: Duration) {
        self.worked += took;
        self.cpu.note_wanted(took);
    }

    /// The share of its time in which the host's thread works.
    pub fn busy(&self) -> Load {
        self.busy.busy()
    }

    pub fn note_front(&mut self, now: Moment, load: Load) {
        self.front = (load, now);
    }

    pub fn note_cpu_time(&mut self, now: Moment, used: CpuTime) {
        self.cpu.note_used(now, used);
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

    pub fn cpu(&self) -> Supply {
        self.cpu.supply()
    }

    /// Whether its threads have lately been behind for want of a CPU, and not for having too much to do.
    pub fn is_starved(&self) -> bool {
        self.last_tick < self.starved_until
    }

    /// What a high load is from, unless it is from work.
    pub fn waiting(&self) -> Option<Waiting> {
        let for_cpu = self.cpu().is_meagre().then(|| Waiting::Cpu(self.cpu()));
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

    /// What a host gets of four cores, if its ticks are so far apart, and its turns take and use so many ms in each.
    fn supply(strides_ms: [u64; 3], [took, used, all_used]: [u64; 3]) -> Supply {
        let (mut lateness, mut now) = (Lateness::new(Moment(0), timing::STEP), Moment(0));
        let ms = Duration::from_millis;
        for (turns, stride_ms) in (1..).zip(strides_ms.repeat(50)) {
            now = now + ms(stride_ms);
            lateness.note_turn(ms(took));
            lateness.note_tick(now);
            let (process, host) = (ms(all_used * turns), ms(used * turns));
            lateness.note_cpu_time(now, CpuTime { process, host, cores: 4.0 });
        }
        lateness.cpu()
    }

    #[test]
    fn cpu_is_withheld_from_a_host_that_wakes_late_or_is_stopped_in_its_turns() {
        let withheld = |strides_ms, turn| supply(strides_ms, turn).withheld.0;
        assert_eq!(withheld([19, 21, 20], [5, 5, 20]), 0);
        assert!(withheld([5, 20, 35], [1, 1, 4]) > 75);
        assert!((60..70).contains(&withheld([20; 3], [15, 5, 20])));
    }

    #[test]
    fn a_server_that_uses_most_of_its_cores_may_be_waiting_for_itself() {
        assert_eq!([20, 70].map(|all| supply([20; 3], [15, 5, all]).is_used_up), [false, true]);
    }

    #[test]
    fn a_large_snapshot_does_not_pass_for_a_slow_disk() {
        assert!(load_during_write(100_000) >= Load::OVERLOADED);
        assert!(load_during_write(8_000_000) < Load::FULL);
    }
}
