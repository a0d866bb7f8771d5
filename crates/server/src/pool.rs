//! Extra threads for a step that one thread would not finish in time.

use std::time::{Duration, Instant};

use meridian_node::Workers;
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

/// Less work than this is not worth waking another thread for.
const SHARE: Duration = Duration::from_millis(4);

pub struct Pool(ThreadPool);

impl Pool {
    /// With 0 `threads`, one for each core.
    pub fn new(threads: usize) -> anyhow::Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(threads);
        Ok(Self(builder.thread_name(|index| format!("worker-{index}")).build()?))
    }
}

impl Workers for Pool {
    /// Starts on the calling thread, and shares out the rest only once the pace so far says to.
    fn run<J: Send>(&self, jobs: &mut [J], work: impl Fn(&mut J) + Sync) {
        let start = Instant::now();
        for done in 1..=jobs.len() {
            work(&mut jobs[done - 1]);
            let rest = &mut jobs[done..];
            let expected = start.elapsed().mul_f64(rest.len() as f64 / done as f64);
            let shares = expected.div_duration_f64(SHARE) as usize;
            if shares.min(rest.len()).min(self.0.current_num_threads()) > 1 {
                let shares = rest.par_chunks_mut(rest.len().div_ceil(shares));
                return self.0.install(|| shares.for_each(|jobs| jobs.iter_mut().for_each(&work)));
            }
        }
    }
}
