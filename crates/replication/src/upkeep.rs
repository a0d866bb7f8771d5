//! Deleting what snapshots have made garbage. `usage.rs` decides what is to go.
//!
//! A thread does that, since it can take long. But a busy log can fill a small volume between two
//! of its rounds, so there the writer does it too.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use meridian_files::Precedence;
use raft_engine::{
    Engine,
    internals::{FileId, FileNameExt, LogQueue},
};

use crate::{
    record::Room,
    reserve,
    usage::{FileNumber, REWRITTEN, Usage},
};

const INTERVAL: Duration = Duration::from_millis(500);
/// A log is quiet if it was given less than this in so many intervals.
const QUIET_BYTES: u64 = 64 << 10;
const QUIET_INTERVALS: u32 = 10;
/// Writes wait while a log is rewritten, so only a small one ever is.
const MAX_REWRITTEN_BYTES: u64 = 4 << 20;
/// The engine reserves 2 MB ahead in the file that it is writing, so less is not worth a rewrite.
const MIN_GARBAGE_BYTES: u64 = 3 << 20;
/// What a rewrite needs besides two copies of what is live: the engine reserves 2 MB in each file that it begins.
const REWRITE_SLACK_BYTES: u64 = 8 << 20;
/// No log writes this much in an interval.
const AMPLE_FREE_BYTES: u64 = 1 << 30;
/// Files are kept to this share of the log's room, since they go only whole.
const FILES_TO_FILL: u64 = 16;
const MIN_FILE_BYTES: u64 = 256 << 10;
/// The writer looks at the room each time that it has written this share of it, or else this much.
const LOOKS_TO_FILL: u64 = 64;
const MAX_BYTES_BETWEEN_LOOKS: u64 = 8 << 20;
/// What waits for the disk may take this share of what is free.
const BACKLOGS_TO_FILL: u64 = 4;

pub(crate) struct Upkeep {
    log: Arc<Log>,
    stop: mpsc::Sender<()>,
    thread: JoinHandle<io::Result<()>>,
}

struct Log {
    engine: Arc<Engine>,
    path: PathBuf,
    gauge: Mutex<Gauge>,
    /// The engine panics if it is told to purge twice at once. Whoever needs both locks takes `gauge` first.
    purging: Mutex<()>,
}

/// What the log holds, and what was last seen of its volume.
#[derive(Default)]
pub(crate) struct Gauge {
    pub usage: Usage,
    free_bytes: u64,
    recent_bytes: u64,
    bytes_until_look: u64,
    /// The file that is being appended to, and how much this process has put there.
    last_file: (FileNumber, u64),
    /// Stands for the size of a volume that holds nothing else.
    #[cfg(test)]
    volume_bytes: Option<u64>,
}

impl Gauge {
    #[cfg(test)]
    pub fn pretend_volume(&mut self, bytes: u64) {
        (self.volume_bytes, self.bytes_until_look) = (Some(bytes), 0);
    }

    fn chores(&self) -> Chores {
        Chores {
            last_spent_file: self.usage.last_spent_file(),
            only_kept_bytes: (self.usage.first_file_in_use() > REWRITTEN)
                .then(|| self.usage.kept_bytes()),
        }
    }
}

/// What may be deleted. It stays true, so it can be done while the log is being written.
struct Chores {
    last_spent_file: Option<FileNumber>,
    /// The most that is needed of the rewritten files, if no region in use needs them.
    only_kept_bytes: Option<u64>,
}

impl Upkeep {
    /// Looks after the log in `path`, and calls `after_each_round` too. Rounds give way to slow `writes`.
    pub fn start(
        (engine, path): (Arc<Engine>, PathBuf),
        usage: Usage,
        writes: Precedence,
        after_each_round: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let gauge = Mutex::new(Gauge { usage, ..Gauge::default() });
        let log = Arc::new(Log { engine, path, gauge, purging: Mutex::default() });
        let shared = log.clone();
        let thread = thread::Builder::new().name("log-upkeep".to_owned()).spawn(move || {
            let (mut rounds, mut done) = ((0..QUIET_INTERVALS).cycle(), Instant::now());
            while stopped.recv_timeout(INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
                if !writes.allows_chore(done, Instant::now()) {
                    // Another program may have taken some of the room.
                    shared.lock().bytes_until_look = 0;
                    continue;
                }
                let chores = shared.lock().chores();
                shared.purge(chores)?;
                if rounds.next() == Some(0) {
                    shared.rewrite_if_mostly_garbage()?;
                }
                after_each_round()?;
                done = Instant::now();
            }
            Ok(())
        })?;
        Ok(Self { log, stop, thread })
    }

    /// Must be held throughout each write. A rewrite deletes files that a write may still be using.
    pub fn lock(&self) -> MutexGuard<'_, Gauge> {
        self.log.lock()
    }

    /// Follows a write of `size_bytes` to `file`, of which `entry_bytes` were no snapshots.
    pub fn after_write(
        &self,
        gauge: &mut Gauge,
        file: FileNumber,
        size_bytes: u64,
        entry_bytes: u64,
    ) -> io::Result<Room> {
        let earlier_bytes = if gauge.last_file.0 == file { gauge.last_file.1 } else { 0 };
        gauge.last_file = (file, earlier_bytes + size_bytes);
        gauge.recent_bytes += size_bytes;
        gauge.bytes_until_look = gauge.bytes_until_look.saturating_sub(size_bytes);
        if gauge.bytes_until_look == 0 {
            self.log.look(gauge)?;
        }
        Ok(Room {
            overdue: gauge.usage.next_to_ask(entry_bytes),
            backlog_bytes: (gauge.free_bytes / BACKLOGS_TO_FILL).max(MIN_FILE_BYTES) as usize,
        })
    }

    pub fn has_stopped(&self) -> bool {
        self.thread.is_finished()
    }

    /// Ends the thread, and returns the error that had ended it, if one had.
    pub fn stop(self) -> Option<io::Error> {
        drop(self.stop);
        self.thread.join().ok()?.err()
    }
}

impl Log {
    fn lock(&self) -> MutexGuard<'_, Gauge> {
        self.gauge.lock().expect("a rewrite of the log failed half way")
    }

    fn look(&self, gauge: &mut Gauge) -> io::Result<()> {
        let files = self.measure(gauge)?;
        let room_bytes = files.values().sum::<u64>().saturating_add(gauge.free_bytes);
        gauge.usage.plan(&files, gauge.free_bytes);
        if gauge.free_bytes < AMPLE_FREE_BYTES {
            self.purge(gauge.chores())?;
            let used_bytes = self.measure(gauge)?.values().sum();
            reserve::keep(&self.path, gauge.usage.snapshot_bytes(), used_bytes, gauge.free_bytes);
        }
        if gauge.last_file.1 >= (room_bytes / FILES_TO_FILL).max(MIN_FILE_BYTES) {
            self.begin_file();
        }
        gauge.bytes_until_look =
            (room_bytes.min(4 * gauge.free_bytes) / LOOKS_TO_FILL).min(MAX_BYTES_BETWEEN_LOOKS);
        Ok(())
    }

    /// Notes what is free, and returns the size of each file.
    fn measure(&self, gauge: &mut Gauge) -> io::Result<BTreeMap<FileNumber, u64>> {
        let files = file_sizes(&self.path)?;
        gauge.free_bytes = free_bytes(&self.path)?;
        #[cfg(test)]
        if let Some(volume_bytes) = gauge.volume_bytes {
            let used_bytes = files.values().sum::<u64>() + reserve::size_bytes(&self.path);
            gauge.free_bytes = volume_bytes.saturating_sub(used_bytes);
        }
        Ok(files)
    }

    fn purge(&self, Chores { last_spent_file, only_kept_bytes }: Chores) -> io::Result<()> {
        let _purging = self.purging.lock().unwrap_or_else(PoisonError::into_inner);
        let (first, last) = self.engine.file_span(LogQueue::Append);
        if let Some(spent) = last_spent_file.filter(|it| (first..last).contains(it)) {
            self.engine.purge_manager().must_rewrite_append_queue(Some(spent), None);
        }
        if let Some(kept_bytes) = only_kept_bytes
            && file_sizes(&self.path)?.get(&REWRITTEN) > Some(&(2 * kept_bytes + MIN_GARBAGE_BYTES))
        {
            self.engine.purge_manager().must_rewrite_rewrite_queue();
        }
        Ok(())
    }

    /// The engine has no plainer call for this: it stops before it has rewritten anything.
    fn begin_file(&self) {
        let _purging = self.purging.lock().unwrap_or_else(PoisonError::into_inner);
        self.engine.purge_manager().must_rewrite_append_queue(None, Some(1));
    }

    /// A log that is given nothing never outgrows its share. So a world that has shrunk would keep
    /// over 100 MB on each disk for good.
    fn rewrite_if_mostly_garbage(&self) -> io::Result<()> {
        let mut gauge = self.lock();
        let used_bytes: u64 = self.measure(&mut gauge)?.values().sum();
        let live_bytes = gauge.usage.live_bytes();
        let is_quiet = std::mem::take(&mut gauge.recent_bytes) < QUIET_BYTES;
        // Another program may have taken some of the room.
        gauge.bytes_until_look = 0;
        if is_quiet
            && live_bytes <= MAX_REWRITTEN_BYTES
            && used_bytes > 2 * live_bytes + MIN_GARBAGE_BYTES
            && gauge.free_bytes > 2 * live_bytes + REWRITE_SLACK_BYTES
        {
            let _purging = self.purging.lock().unwrap_or_else(PoisonError::into_inner);
            let purger = self.engine.purge_manager();
            purger.must_rewrite_append_queue(None, None);
            purger.must_rewrite_rewrite_queue();
            purger.must_purge_all_stale();
            gauge.usage.note_rewrite();
        }
        Ok(())
    }
}

/// How `usage.rs` knows one of the engine's files.
pub(crate) fn number_of(file: FileId) -> FileNumber {
    if file.queue == LogQueue::Append { file.seq } else { REWRITTEN }
}

pub(crate) fn file_sizes(log: &Path) -> io::Result<BTreeMap<FileNumber, u64>> {
    let mut sizes = BTreeMap::new();
    for file in fs::read_dir(log)? {
        let file = file?;
        if let Some(id) = id_of(&file) {
            // It may be purged just now.
            *sizes.entry(number_of(id)).or_default() += file.metadata().map_or(0, |it| it.len());
        }
    }
    Ok(sizes)
}

/// Which of the engine's log files this is, if it is one.
pub(crate) fn id_of(file: &fs::DirEntry) -> Option<FileId> {
    file.file_name().to_str().filter(|name| name.is_ascii()).and_then(FileId::parse_file_name)
}

pub(crate) fn free_bytes(path: &Path) -> io::Result<u64> {
    let volume = rustix::fs::statvfs(path)?;
    Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
}
