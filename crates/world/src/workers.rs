//! How logic shares out work without knowing of threads.

/// Somewhere to run independent jobs.
pub trait Workers {
    /// How many jobs can run at once.
    fn count(&self) -> usize;

    /// Does `work` on each job, in any order or all at once, and returns when all are done.
    fn run<J: Send>(&self, jobs: &mut [J], work: impl Fn(&mut J) + Sync);
}

/// Runs jobs one after another, on the calling thread.
pub struct Inline;

impl Workers for Inline {
    fn count(&self) -> usize {
        1
    }

    fn run<J: Send>(&self, jobs: &mut [J], work: impl Fn(&mut J) + Sync) {
        jobs.iter_mut().for_each(work);
    }
}
