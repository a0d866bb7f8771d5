//! Going through a log's files, before the engine sees them. This changes none of them.
//!
//! The engine has two queues of files: one that it appends to, and one for the records that it
//! rewrites out of old files. A power cut can tear only the last file of each. The engine's own
//! repair is not to be trusted with that. It checks the records of just the last batch, though a
//! rewrite leaves many unsynced. It cuts a file short before anyone has judged what that loses.
//! And it panics if records are missing between two files.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    ops::Range,
    path::Path,
};

use raft_engine::internals::{FileId, FileNameExt, LogQueue};

use super::{
    batch::FileHeader,
    copy::Records,
    pack::PACKED,
    span::{Condition, SoundRecord, Span, has_successor},
    tail::{Tail, written_bytes},
};
use crate::upkeep::id_of;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Scope {
    /// What the engine will be shown.
    #[default]
    InUse,
    /// Also what follows damage in the last rewrite, files that the engine would ignore, and what has been packed.
    Everything,
}

/// What was found in a log's files.
#[derive(Default)]
pub(super) struct Scan {
    scope: Scope,
    tallied: Option<u64>,
    pub groups: BTreeMap<u64, Records>,
    /// In the order in which they were read.
    pub files: Vec<FileId>,
    pub batches: Vec<Stretch>,
    pub tails: Vec<Tail>,
    /// The first damage that no power cut explains.
    pub flaw: Option<String>,
    pub format: Option<u64>,
    /// The most records that the log is known to have been given.
    pub count: u64,
    /// The count in the last appended footer, and what was found after it. Early releases wrote none.
    appended: Option<u64>,
    /// The condition of the last span that was appended.
    pub last_appended: Option<Condition>,
    /// The groups that were appended to after the last place where records have vanished.
    pub seen_after_gap: BTreeSet<u64>,
}

/// Where a sound batch lies.
pub(super) struct Stretch {
    pub file: FileId,
    pub bytes: Range<usize>,
}

impl Scan {
    /// The new log of a packing. Whatever a power cut has torn of that is still in the old one.
    pub fn of_packed(log: &Path) -> io::Result<Self> {
        Self::of(&log.join(PACKED), Scope::InUse, Some(0))
    }

    /// At least so many records as were `tallied` have been fsynced.
    pub fn of(log: &Path, scope: Scope, tallied: Option<u64>) -> io::Result<Self> {
        let mut scan = Self { scope, tallied, ..Self::default() };
        if scope == Scope::Everything && log.join(PACKED).is_dir() {
            Self { groups: scan.groups, format: scan.format, .. } = Self::of_packed(log)?;
            scan.groups.values_mut().for_each(Records::forget_places);
        }
        for queue in [LogQueue::Rewrite, LogQueue::Append] {
            let files = files(log, queue, scope)?;
            for &id in &files {
                scan.read_file(log, id, files.last() == Some(&id))?;
            }
            scan.files.extend(files);
        }
        Ok(scan)
    }

    /// How many records the groups are known to have been given.
    pub fn accounted_for(&self) -> u64 {
        self.groups.values().map(Records::last_number).fold(0, u64::saturating_add)
    }

    fn read_file(&mut self, log: &Path, id: FileId, is_last: bool) -> io::Result<()> {
        let file = id.build_file_path(log);
        let bytes = fs::read(&file)?;
        let (header, written) = (FileHeader::parse(&bytes, id.seq), written_bytes(&bytes));
        let mut last_write = 0..header.size_bytes;
        if !header.is_sound {
            let first = Span::of_batch(bytes.get(last_write.end..).unwrap_or_default(), &header);
            if is_last && self.may_be_torn(id.queue, written, || first.is_some()) {
                self.tails.push(Tail::after(0..0, file, &bytes));
                return Ok(());
            }
            self.note_flaw(id, 0);
        }
        while last_write.end < written {
            let (at, rest) = (last_write.end, &bytes[last_write.end..]);
            let batch = Span::of_batch(rest, &header).or_else(|| Span::of_mended(rest, &header));
            if batch.as_ref().is_none_or(|batch| batch.condition != Condition::Sound) {
                let is_followed = || has_successor(rest, &header);
                // A write may have been acknowledged before it was tallied. A rewrite is never needed.
                let was_finished =
                    id.queue == LogQueue::Append && batch.as_ref().is_some_and(|it| it.is_whole);
                if is_last && !was_finished && self.may_be_torn(id.queue, written - at, is_followed)
                {
                    break;
                }
                self.note_flaw(id, at);
            }
            let span = batch.unwrap_or_else(|| Span::of_damage(rest, written - at, &header));
            last_write = at..at + span.size_bytes;
            self.add(id, at, span);
        }
        if !is_last && last_write.end != bytes.len() {
            self.note_flaw(id, last_write.end);
        } else if is_last && header.is_sound {
            let is_unsynced = id.queue == LogQueue::Rewrite;
            let unsure = if is_unsynced { 0..last_write.end } else { last_write };
            self.tails.push(Tail::after(unsure, file, &bytes));
        }
        Ok(())
    }

    /// Whether so many bytes at the end of a queue, which begin with damage, may have missed an fsync.
    fn may_be_torn(
        &self,
        queue: LogQueue,
        size_bytes: usize,
        is_followed: impl Fn() -> bool,
    ) -> bool {
        if queue == LogQueue::Rewrite {
            // Its source is deleted only once a rewrite is synced, so a torn one is never needed.
            return self.scope == Scope::InUse;
        }
        let count = self.count.max(self.accounted_for());
        let is_untallied = self.tallied.map_or(count == 0 || size_bytes == 0, |it| it <= count);
        // No write begins before the one before it is synced.
        is_untallied && !is_followed()
    }

    fn add(&mut self, id: FileId, at: usize, span: Span) {
        if span.condition == Condition::Sound {
            self.batches.push(Stretch { file: id, bytes: at..at + span.size_bytes });
        }
        if id.queue == LogQueue::Append {
            let expected = self.appended.map(|it| it.saturating_add(span.found.len() as u64));
            if expected.is_some() && span.count > expected {
                let name = id.build_file_name();
                self.flaw.get_or_insert(format!("records are missing before some in {name}"));
                self.seen_after_gap.clear();
            }
            if span.count.is_some() {
                self.seen_after_gap.extend(span.found.iter().map(|found| found.group));
            }
            (self.appended, self.last_appended) = (span.count.or(expected), Some(span.condition));
        }
        self.count = self.count.max(span.count.max(self.appended).unwrap_or(0));
        self.format = self.format.max(span.format);
        for found in span.found {
            let sound = found.sound.map(|it| SoundRecord { place: Some((id, at)), ..it });
            self.groups.entry(found.group).or_default().add(found.number, sound);
        }
    }

    fn note_flaw(&mut self, id: FileId, at: usize) {
        self.flaw.get_or_insert(format!("{} is broken at byte {at}", id.build_file_name()));
    }
}

/// Old files are deleted with no fsync, so some may come back. The engine ignores those before a gap.
fn files(log: &Path, queue: LogQueue, scope: Scope) -> io::Result<Vec<FileId>> {
    let mut files = Vec::new();
    for file in fs::read_dir(log)? {
        files.extend(id_of(&file?).filter(|id| id.queue == queue));
    }
    files.sort_by_key(|id| id.seq);
    let gap = files.windows(2).rposition(|pair| pair[0].seq + 1 != pair[1].seq);
    Ok(files.split_off(gap.filter(|_| scope == Scope::InUse).map_or(0, |before| before + 1)))
}
