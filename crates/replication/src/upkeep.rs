//! Deleting what snapshots have made garbage.
//!
//! A thread does that. But it takes room to free room, and a busy log can fill a small volume between two of its rounds. So the writer
//! looks at the room too, and rewrites the log itself while that is still possible.

use std::{
    fs, io,
    path::PathBuf,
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
/// The same for a log whose volume is filling up. A larger one is kept in bounds by the engine.
const MAX_RESCUED_BYTES: u64 = 64 << 20;
/// What a rewrite needs besides two copies of what is live: the engine reserves 2 MB in each file that it begins.
const REWRITE_SLACK_BYTES: u64 = 8 << 20;
/// The writer looks again once it has used this share of the room that it found.
const LOOKS_TO_FILL: u64 = 16;

pub(crate) struct Upkeep {
    log: Arc<Log>,
    stop: mpsc::Sender<()>,
    thread: JoinHandle<raft_engine::Result<()>>,
}

struct Log {
    engine: Arc<Engine>,
    path: PathBuf,
    usage: Mutex<Usage>,
    /// The engine panics if it is told to rewrite while it purges. Whoever needs both locks takes `usage` first.
    purging: Mutex<()>,
}

/// How much of the log is still needed.
#[derive(Default)]
pub(crate) struct Usage {
    /// For each region, the size of its last snapshot and of all that follows it.
    live_bytes: HashMap<RegionId, u64>,
    recent_bytes: u64,
    bytes_until_look: u64,
    /// Stands for the size of a volume that holds nothing else.
    #[cfg(test)]
    volume_bytes: Option<u64>,
}

impl Usage {
    #[cfg(test)]
    pub fn pretend_volume(&mut self, bytes: u64) {
        (self.volume_bytes, self.bytes_until_look) = (Some(bytes), 0);
    }

    /// Counts a record that takes `size_bytes` in the log.
    pub fn add(&mut self, record: &Record, size_bytes: usize) {
        let live_bytes = self.live_bytes.entry(record.region).or_default();
        // After a snapshot in parts this counts too much, until the region has shrunk.
        let kept_bytes = if record.base.records_needed() == Some(0) { 0 } else { *live_bytes };
        *live_bytes = kept_bytes + size_bytes as u64;
        self.recent_bytes += size_bytes as u64;
        self.bytes_until_look = self.bytes_until_look.saturating_sub(size_bytes as u64);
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
        let log = Arc::new(Log { engine, path, usage: usage.into(), purging: Mutex::default() });
        let shared = log.clone();
        let thread = thread::Builder::new().name("log-upkeep".to_owned()).spawn(move || {
            for round in (0..QUIET_INTERVALS).cycle() {
                if stopped.recv_timeout(INTERVAL) != Err(mpsc::RecvTimeoutError::Timeout) {
                    break;
                }
                shared.purge()?;
                if round == 0 {
                    shared.rewrite_if_mostly_garbage()?;
                }
                after_each_round()?;
            }
            Ok(())
        })?;
        Ok(Self { log, stop, thread })
    }

    /// Must be held throughout each write. A rewrite deletes files that a write may still be using.
    pub fn lock(&self) -> MutexGuard<'_, Usage> {
        self.log.usage.lock().expect("a rewrite of the log failed half way")
    }

    /// The same, once the garbage has gone, if that takes more of the volume than is left.
    pub fn lock_with_room(&self) -> io::Result<MutexGuard<'_, Usage>> {
        let mut usage = self.lock();
        if usage.bytes_until_look == 0 {
            let (live, used) = (usage.live_bytes.values().sum::<u64>(), self.log.used_bytes()?);
            let volume = rustix::fs::statvfs(&self.log.path)?;
            let free = volume.f_bavail.saturating_mul(volume.f_frsize);
            #[cfg(test)]
            let free = usage.volume_bytes.map_or(free, |it| it.saturating_sub(used));
            let is_worth_it = live <= MAX_RESCUED_BYTES && used > 2 * live + MIN_GARBAGE_BYTES;
            if is_worth_it && used > free && free > 2 * live + REWRITE_SLACK_BYTES {
                self.log.rewrite();
            }
            usage.bytes_until_look = (free / LOOKS_TO_FILL).clamp(QUIET_BYTES, MAX_RESCUED_BYTES);
        }
        Ok(usage)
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

impl Log {
    fn purge(&self) -> raft_engine::Result<()> {
        let _purging = self.purging.lock().unwrap_or_else(PoisonError::into_inner);
        self.engine.purge_expired_files().map(drop)
    }

    fn used_bytes(&self) -> io::Result<u64> {
        let mut used_bytes = 0;
        for file in fs::read_dir(&self.path)? {
            // Without an extension it is none of the engine's log files. One may be purged just now.
            let file = Some(file?.path()).filter(|it| it.extension().is_some());
            used_bytes += file.and_then(|it| fs::metadata(it).ok()).map_or(0, |it| it.len());
        }
        Ok(used_bytes)
    }

    /// By itself the engine deletes nothing until the log is large, and never the file that it is
    /// writing. So a world that has shrunk would keep over 100 MB on each disk for good.
    fn rewrite_if_mostly_garbage(&self) -> io::Result<()> {
        let used_bytes = self.used_bytes()?;
        let mut usage = self.usage.lock().unwrap_or_else(PoisonError::into_inner);
        let live_bytes: u64 = usage.live_bytes.values().sum();
        let is_quiet = std::mem::take(&mut usage.recent_bytes) < QUIET_BYTES;
        // Another program may have taken some of the room.
        usage.bytes_until_look = 0;
        if is_quiet
            && live_bytes <= MAX_REWRITTEN_BYTES
            && used_bytes > 2 * live_bytes + MIN_GARBAGE_BYTES
        {
            self.rewrite();
        }
        Ok(())
    }

    /// The caller must hold `usage`.
    fn rewrite(&self) {
        let _purging = self.purging.lock().unwrap_or_else(PoisonError::into_inner);
        let purger = self.engine.purge_manager();
        purger.must_rewrite_append_queue(None, None);
        purger.must_rewrite_rewrite_queue();
        purger.must_purge_all_stale();
    }
}
