//! Checking a log's files, before the engine sees them.
//!
//! The engine has two queues of files: one that it appends to, and one for the records that it
//! rewrites out of old files. A power cut can tear only the last file of each. The engine's own
//! repair is not to be trusted with that. It checks the records of just the last batch, though a
//! rewrite leaves many unsynced. It cuts a file short before anyone has judged what that loses.
//! And it panics if records are missing between two files.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use meridian_world::HashMap;
use raft_engine::{
    Error,
    internals::{FileId, FileNameExt, LogQueue},
};

use super::batch::{Batch, FileHeader};

/// What follows the last whole batch of a queue.
pub(crate) struct Tail {
    pub file: PathBuf,
    /// How much of the file comes before it.
    pub intact_bytes: usize,
    /// The end of that part, for which no fsync is known to have succeeded.
    unsure: Vec<u8>,
    /// Without the zeros with which the engine extends a file ahead of its writes.
    torn: Vec<u8>,
}

impl Tail {
    pub fn is_torn(&self) -> bool {
        !self.torn.is_empty()
    }

    /// Removes it, and makes what comes before durable, since that may be only in the page cache.
    /// An fsync alone won't do: if one has failed, the kernel takes those pages for written.
    pub fn cut(&self) -> io::Result<()> {
        if self.is_torn() {
            // A bit that flips in the last write before a power cut looks just like a tear.
            let queue = self.file.extension().unwrap_or_default().display();
            let copy = self.file.with_file_name(format!("torn-end-of-{queue}"));
            meridian_files::replace(&copy, |file| file.write_all(&self.torn))?;
        }
        let file = File::options().write(true).open(&self.file)?;
        file.set_len(self.intact_bytes as u64)?;
        file.write_all_at(&self.unsure, (self.intact_bytes - self.unsure.len()) as u64)?;
        file.sync_all()
    }
}

/// Finds where each queue ends. It fails on damage that no power cut explains, and changes nothing.
pub(crate) fn find_tails(log: &Path) -> raft_engine::Result<Vec<Tail>> {
    let mut tails = Vec::new();
    for queue in [LogQueue::Append, LogQueue::Rewrite] {
        let (files, mut numbering) = (files_in_use(log, queue)?, Numbering::default());
        for &id in &files {
            let (file, is_last) = (id.build_file_path(log), files.last() == Some(&id));
            let bytes = fs::read(&file)?;
            // Its source is deleted only once a rewrite is synced, so a torn one is never needed.
            let is_unsynced = is_last && queue == LogQueue::Rewrite;
            let last_write = last_intact_write(&bytes, id, is_unsynced, &mut numbering)?;
            let intact_bytes = last_write.end;
            if is_last {
                let written = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |at| at + 1);
                let torn = bytes.get(intact_bytes..written).unwrap_or_default().to_vec();
                let unsure = bytes[if is_unsynced { 0..intact_bytes } else { last_write }].to_vec();
                tails.push(Tail { file, intact_bytes, unsure, torn });
            } else if intact_bytes < bytes.len() || bytes.is_empty() {
                let name = id.build_file_name();
                return Err(Error::Corruption(format!("{name} is broken at byte {intact_bytes}")));
            }
        }
    }
    Ok(tails)
}

/// Old files are deleted with no fsync, so some may come back. The engine ignores those before a gap.
fn files_in_use(log: &Path, queue: LogQueue) -> io::Result<Vec<FileId>> {
    let mut files = Vec::new();
    for file in fs::read_dir(log)? {
        let name = file?.file_name();
        let id = name.to_str().filter(|name| name.is_ascii()).and_then(FileId::parse_file_name);
        files.extend(id.filter(|id| id.queue == queue));
    }
    files.sort_by_key(|id| id.seq);
    let gap = files.windows(2).rposition(|pair| pair[0].seq + 1 != pair[1].seq);
    Ok(files.split_off(gap.map_or(0, |before| before + 1)))
}

/// Where the last batch lies that the engine may be shown, or else the header.
///
/// A file that was synced may have damaged records among its batches, since they may be garbage.
/// If they aren't, reading them fails.
fn last_intact_write(
    bytes: &[u8],
    id: FileId,
    is_unsynced: bool,
    numbering: &mut Numbering,
) -> raft_engine::Result<Range<usize>> {
    let Some(header) = FileHeader::parse(bytes, id.seq) else { return Ok(0..0) };
    let (mut at, mut last) = (header.size_bytes, 0..header.size_bytes);
    while let Some(batch) = Batch::parse(&bytes[at..], &header) {
        at += batch.size_bytes;
        if batch.has_sound_records() {
            last = at - batch.size_bytes..at;
        } else if is_unsynced {
            break;
        }
        if id.queue == LogQueue::Append && !numbering.admits(&batch) {
            let name = id.build_file_name();
            return Err(Error::Corruption(format!("records are missing before some in {name}")));
        }
    }
    Ok(last)
}

/// The number of each group's next record. The appended queue skips none.
#[derive(Default)]
struct Numbering(HashMap<u64, u64>);

impl Numbering {
    fn admits(&mut self, batch: &Batch) -> bool {
        batch.runs().is_some_and(|runs| {
            runs.into_iter().all(|(group, numbers)| {
                self.0.insert(group, numbers.end).is_none_or(|next| next == numbers.start)
            })
        })
    }
}
