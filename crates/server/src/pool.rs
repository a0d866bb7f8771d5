//! Extra threads for a step or a snapshot that one thread would not finish in time.

use meridian_node::Workers;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A step's work is bounded by what the one front thread can feed, so more would only idle.
const MAX_THREADS: usize = 8;

pub struct Pool(ThreadPool);

impl Pool {
    /// A pool that any thread may use. With 0 `threads`, as many as there are cores and work for.
    pub fn beside(threads: usize) -> anyhow::Result<Self> {
        Ok(Self(builder(threads).build()?))
    }

    /// A pool that the calling thread is one of. That thread can then take back a job that no other
    /// has begun, and needn't wait for a busy machine to run them all.
    pub fn around(threads: usize) -> anyhow::Result<Self> {
        Ok(Self(builder(threads).use_current_thread().build()?))
    }
}

fn builder(threads: usize) -> ThreadPoolBuilder {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = if threads == 0 { cores.min(MAX_THREADS) } else { threads };
    ThreadPoolBuilder::new().num_threads(threads).thread_name(|index| format!("worker-{index}"))
}

impl Workers for Pool {
    fn count(&self) -> usize {
        self.0.current_num_threads()
    }

    /// The calling thread takes the first job, so a single job wakes nobody.
    fn run<J: Send>(&self, jobs: &mut [J], work: impl Fn(&mut J) + Sync) {
        let Some((first, rest)) = jobs.split_first_mut() else { return };
        self.0.in_place_scope(|scope| {
            rest.iter_mut().for_each(|job| scope.spawn(|_| work(job)));
            work(first);
        });
    }
}
