//! Extra threads for a step or a snapshot that one thread would not finish in time.

use std::sync::Arc;

use meridian_node::Workers;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A step's work is bounded by what the one front thread can feed, so more would only idle.
const MAX_THREADS: usize = 8;

#[derive(Clone)]
pub struct Pool(Arc<ThreadPool>);

impl Pool {
    /// With 0 `threads`, as many as there are cores and work for.
    pub fn new(threads: usize) -> anyhow::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = if threads == 0 { (cores - 1).clamp(1, MAX_THREADS) } else { threads };
        let builder = ThreadPoolBuilder::new().num_threads(threads);
        Ok(Self(builder.thread_name(|index| format!("worker-{index}")).build()?.into()))
    }
}

impl Workers for Pool {
    /// The calling thread takes the first job, so a single job wakes nobody.
    fn run<J: Send>(&self, jobs: &mut [J], work: impl Fn(&mut J) + Sync) {
        let Some((first, rest)) = jobs.split_first_mut() else { return };
        self.0.in_place_scope(|scope| {
            rest.iter_mut().for_each(|job| scope.spawn(|_| work(job)));
            work(first);
        });
    }
}
