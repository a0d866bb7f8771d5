//! Holding processes to a share of the CPU, with only what an unprivileged user may do.

use std::{
    sync::mpsc::{self, RecvTimeoutError, SyncSender},
    thread::{self, JoinHandle},
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};

use crate::cores::Cores;

/// The processes run for a part of each such period, as under a container's CPU quota. In a shorter
/// one, stopping and waking their threads would use up much of what they are given.
const PERIOD: Duration = Duration::from_millis(50);

/// What some processes are left.
#[derive(Clone, Copy)]
pub enum Ration {
    /// So many for all of them together. It need not be whole.
    Cores(f64),
    /// This share of the time, on all the cores that they had.
    OfEachCore(f64),
}

/// Keeps some processes to a [`Ration`]. They are confined to the fewest cores that hold it, and stopped for the
/// rest of the time. Dropping it frees them.
pub struct Throttle {
    pids: Vec<u32>,
    usual: Cores,
    /// The thread that stops and wakes them, which ends when the sender is dropped.
    timer: Option<(SyncSender<()>, JoinHandle<()>)>,
}

impl Throttle {
    /// `usual` is where the processes run otherwise.
    pub fn start(pids: Vec<u32>, ration: Ration, usual: Cores) -> Self {
        let (narrow, cores) = match ration {
            Ration::Cores(cores) => (usual.first(cores.ceil() as usize), cores),
            Ration::OfEachCore(share) => (usual.first(usize::MAX), share * usual.count() as f64),
        };
        pids.iter().for_each(|&pid| narrow.confine(pid));
        let running = PERIOD.mul_f64((cores / narrow.count() as f64).min(1.0));
        let mut targets: Vec<_> =
            pids.iter().filter_map(|&pid| Pid::from_raw(pid as i32)).collect();
        let (sender, dropped) = mpsc::sync_channel(0);
        let timer = thread::spawn(move || {
            let wait = |time| dropped.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
            while running < PERIOD && wait(running) {
                let signal = |signal| targets.iter().for_each(|&pid| _ = kill_process(pid, signal));
                signal(Signal::STOP);
                wait(PERIOD - running);
                signal(Signal::CONT);
                // In a fixed order, the scheduler gives the first of them almost nothing.
                targets.rotate_left(1);
            }
        });
        Self { pids, usual, timer: Some((sender, timer)) }
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        if let Some((sender, timer)) = self.timer.take() {
            drop(sender);
            _ = timer.join();
        }
        self.pids.iter().for_each(|&pid| self.usual.confine(pid));
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use procfs::process::Process;

    use super::*;

    #[test]
    fn a_throttled_process_gets_no_more_than_its_share_and_runs_freely_afterwards() {
        let mut spinner = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let process = Process::new(spinner.id() as i32).unwrap();
        let cores = || process.status().unwrap().cpus_allowed_list;
        let (usual, began) = (cores(), std::time::Instant::now());
        let throttle = Throttle::start(vec![spinner.id()], Ration::Cores(0.1), Cores::available());
        thread::sleep(Duration::from_secs(1));
        let (stat, narrow) = (process.stat().unwrap(), cores());
        let used_s = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        let share = used_s / began.elapsed().as_secs_f64();
        drop(throttle);
        let (state, afterwards) = (process.stat().unwrap().state, cores());
        spinner.kill().and_then(|()| spinner.wait()).unwrap();
        // A busy machine wakes the timer late, so the bound is loose.
        assert!(share < 0.5, "it got {share} of a core");
        assert!(matches!(narrow.as_deref(), Some([(first, last)]) if first == last));
        assert_eq!((state, afterwards), ('R', usual));
    }
}
