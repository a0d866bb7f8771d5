//! While a process is short of CPU, its other threads wait whenever the host has work.
//!
//! Every other server may be waiting for this host's votes, or for its regions. The scheduler would give it a third of
//! what little there is, and under a quota no priority changes that.

use std::{
    sync::{
        Condvar, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use meridian_world::timing;

#[derive(Default)]
pub struct HostFirst {
    /// Whether `since` is set. It spares a server that keeps up the lock.
    is_held: AtomicBool,
    /// When the host's turn began.
    since: Mutex<Option<Instant>>,
    released: Condvar,
}

impl HostFirst {
    /// The host begins a turn.
    pub fn hold(&self) {
        *self.since.lock().expect("no holder panics") = Some(Instant::now());
        self.is_held.store(true, Relaxed);
    }

    /// The host has nothing more to do for now.
    pub fn release(&self) {
        if self.is_held.swap(false, Relaxed) {
            *self.since.lock().expect("no holder panics") = None;
            self.released.notify_all();
        }
    }

    /// Call it between any two pieces of work. A host that is stuck holds nobody up for good.
    pub fn wait(&self) {
        if !self.is_held.load(Relaxed) {
            return;
        }
        let mut since = self.since.lock().expect("no holder panics");
        while let Some(left) = since.and_then(|it| timing::RECOVERY.checked_sub(it.elapsed())) {
            since = self.released.wait_timeout(since, left).expect("no holder panics").0;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread, time::Duration};

    use super::*;

    #[test]
    fn other_threads_go_on_once_the_host_has_ended_its_turn_or_is_stuck_in_it() {
        let (host, (done, is_done)) = (HostFirst::default(), mpsc::channel());
        host.hold();
        thread::scope(|scope| {
            scope.spawn(|| (host.wait(), done.send(Instant::now())));
            thread::sleep(Duration::from_millis(50));
            let released = Instant::now();
            host.release();
            assert!(is_done.recv().unwrap() >= released);
        });
        host.hold();
        *host.since.lock().unwrap() = Instant::now().checked_sub(timing::RECOVERY);
        host.wait();
    }
}
