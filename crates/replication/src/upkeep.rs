//! The thread that deletes what snapshots have made garbage.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use meridian_world::{HashMap, RegionId};
use raft_engine::Engine;

use crate::record::Record;

const INTERVAL: Duration = Duration::from_millis(500);
/// A log is quiet if it was given less than this in so many intervals.
const QUIET_BYTES: u64 = 64 << 10;
const QUIET_INTERVALS: u32 = 10;
/// Writes wait while a log is rewritten, so only a small one ever is.
const MAX_REWRITTEN_BYTES: u64 = 4 << 20;
/// The engine reserves 2 MB ahead in the file that it is writing, so less is not worth a rewrite.
const MIN_GARBAGE_BYTES: u64 = 3 << 20;

pub(crate) struct Upkeep {
    usage: Arc<Mutex<Usage>>,
    stop: mpsc::Sender<()>,
    thread: JoinHandle<raft_engine::Result<()>>,
}

/// How much of the log is still needed.
#[derive(Default)]
pub(crate) struct Usage {
    /// For each region, the size of its last snapshot and of all that follows it.
    live_bytes: HashMap<RegionId, u64>,
    recent_bytes: u64,
}

impl Usage {
    /// Counts a record that takes `size_bytes` in the log.
    pub fn add(&mut self, record: &Record, size_bytes: usize) {
        let live_bytes = self.live_bytes.entry(record.region).or_default();
        // After a snapshot in parts this counts too much, until the region has shrunk.
        let kept_bytes = if record.base.records_needed() == Some(0) { 0 } else { *live_bytes };
        *live_bytes = kept_bytes + size_bytes as u64;
        self.recent_bytes += size_bytes as u64;
    }
}

impl Upkeep {
    /// Looks after the log in `path`, and calls `after_each_round` too.
    pub fn start(
        (engine, path): (Arc<Engine>, PathBuf),
        usage: Usage,
        after_each_round: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let usage = Arc::new(Mutex::new(usage));
        let shared = usage.clone();
        let thread = thread::Builder::new().name("log-upkeep".to_owned()).spawn(move || {
            for round in (0..QUIET_INTERVALS).cycle() {
                if stopped.recv_timeout(INTERVAL) != Err(mpsc::RecvTimeoutError::Timeout) {
                    break;
                }
                engine.purge_expired_files()?;
                if round == 0 {
                    rewrite_if_mostly_garbage(&engine, &path, &shared)?;
                }
                after_each_round()?;
            }
            Ok(())
        })?;
        Ok(Self { usage, stop, thread })
    }

    /// Must be held throughout each write. A rewrite deletes files that a write may still be using.
    pub fn lock(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("a rewrite of the log failed half way")
    }

    pub fn has_stopped(&self) -> bool {
        self.thread.is_finished()
    }

    /// Ends the thread, and returns the error that had ended it, if one had.
    pub fn stop(self) -> Option<raft_engine::Error> {
        drop(self.stop);
        self.thread.join().ok()?.err()
    }
}

/// By itself the engine deletes nothing until the log is large, and never the file that it is
/// writing. So a world that has shrunk would keep over 100 MB on each disk for good.
fn rewrite_if_mostly_garbage(engine: &Engine, path: &Path, usage: &Mutex<Usage>) -> io::Result<()> {
    let mut used_bytes = 0;
    for file in fs::read_dir(path)?.map(|file| file.map(|it| it.path())) {
        // Without an extension it is none of the engine's log files.
        let file = file?;
        used_bytes += if file.extension().is_some() { fs::metadata(file)?.len() } else { 0 };
    }
    let mut usage = usage.lock().unwrap_or_else(PoisonError::into_inner);
    let live_bytes: u64 = usage.live_bytes.values().sum();
    let is_quiet = std::mem::take(&mut usage.recent_bytes) < QUIET_BYTES;
    if is_quiet
        && live_bytes <= MAX_REWRITTEN_BYTES
        && used_bytes > 2 * live_bytes + MIN_GARBAGE_BYTES
    {
        let purger = engine.purge_manager();
        purger.must_rewrite_append_queue(None, None);
        purger.must_rewrite_rewrite_queue();
        purger.must_purge_all_stale();
    }
    Ok(())
}
