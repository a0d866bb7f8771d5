//! Short stops of one server after another, as any shared machine has. They excuse nothing.

use std::{
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread::{self, JoinHandle},
    time::Duration,
};

use meridian_world::Moment;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::process::{Pid, Signal, kill_process};

use crate::clock::Clock;

const EVERY: Duration = Duration::from_millis(200);
const LENGTH: Duration = Duration::from_millis(20);

/// One time that a server was stopped.
#[derive(Clone, Debug)]
pub struct Hiccup {
    pub server: usize,
    pub span: Range<Moment>,
}

/// Each server that may be stopped, with its process.
type Targets = Vec<(usize, Pid)>;

/// A thread that stops one server, drawn at random, for 20 ms in every 200.
pub struct Hiccups {
    /// The thread holds this lock while a server is stopped.
    targets: Arc<Mutex<Targets>>,
    thread: JoinHandle<Vec<Hiccup>>,
}

impl Hiccups {
    /// No server is stopped until [`Self::aim_at`] names some.
    pub fn start(clock: Clock, during: Range<Moment>, seed: u64) -> Self {
        let targets = Arc::<Mutex<Targets>>::default();
        let (shared, mut rng) = (Arc::downgrade(&targets), StdRng::seed_from_u64(seed));
        let thread = thread::spawn(move || {
            let (mut hiccups, mut due) = (Vec::new(), during.start + EVERY / 2);
            while due < during.end {
                thread::sleep(due - clock.now());
                due = (due + EVERY).max(clock.now());
                let Some(targets) = shared.upgrade() else { break };
                let targets = lock(&targets);
                let Some(&(server, pid)) = targets.choose(&mut rng) else { continue };
                let from = clock.now();
                // Either signal fails only if the process has ended.
                _ = kill_process(pid, Signal::STOP);
                thread::sleep(LENGTH);
                _ = kill_process(pid, Signal::CONT);
                hiccups.push(Hiccup { server, span: from..clock.now() });
            }
            hiccups
        });
        Self { targets, thread }
    }

    /// From now on only these servers are stopped. It waits for a stop that is under way to end.
    pub fn aim_at(&self, servers: impl IntoIterator<Item = (usize, u32)>) {
        let with_pid = |(server, pid)| Some((server, Pid::from_raw(pid as i32)?));
        *lock(&self.targets) = servers.into_iter().filter_map(with_pid).collect();
    }

    pub fn finish(self) -> Vec<Hiccup> {
        drop(self.targets);
        self.thread.join().expect("the thread does nothing that panics")
    }
}

fn lock(targets: &Mutex<Targets>) -> MutexGuard<'_, Targets> {
    targets.lock().unwrap_or_else(PoisonError::into_inner)
}
