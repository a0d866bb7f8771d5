//! The end of a queue, which a power cut may have torn.

use std::{
    fs::File,
    io::{
        self,
        ErrorKind::{QuotaExceeded, StorageFull},
    },
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
};

/// What follows the last whole batch of a queue.
pub(crate) struct Tail {
    file: PathBuf,
    /// How much of the file comes before it.
    intact_bytes: usize,
    /// The end of that part, for which no fsync is known to have succeeded.
    unsure: Vec<u8>,
    torn: Vec<u8>,
}

impl Tail {
    /// All of a file's `bytes` that follow those which are `unsure`.
    pub(super) fn after(unsure: Range<usize>, file: PathBuf, bytes: &[u8]) -> Self {
        let intact_bytes = unsure.end;
        let torn = bytes.get(intact_bytes..written_bytes(bytes)).unwrap_or_default().to_vec();
        Self { file, intact_bytes, unsure: bytes[unsure].to_vec(), torn }
    }

    /// Removes it, and makes what comes before durable, since that may be only in the page cache.
    /// An fsync alone won't do: if one has failed, the kernel takes those pages for written.
    pub fn cut(&self) -> io::Result<()> {
        if !self.torn.is_empty() {
            // A sector of the last write that is lost after its fsync looks just like a tear.
            let queue = self.file.extension().unwrap_or_default().display();
            let copy = self.file.with_file_name(format!("torn-end-of-{queue}"));
            match meridian_files::replace(&copy, |file| file.write_all(&self.torn)) {
                // Then it is most likely the write that filled the volume.
                Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {}
                copied => copied?,
            }
        }
        let file = File::options().write(true).open(&self.file)?;
        file.set_len(self.intact_bytes as u64)?;
        file.write_all_at(&self.unsure, (self.intact_bytes - self.unsure.len()) as u64)?;
        file.sync_all()
    }
}

/// A file's size without the zeros with which the engine extends it ahead of its writes.
pub(super) fn written_bytes(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|byte| *byte != 0).map_or(0, |at| at + 1)
}
