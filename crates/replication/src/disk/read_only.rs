//! A file system on which the engine sees a log without its torn ends, and can change nothing.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use meridian_world::HashMap;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::check::Tail;

pub(super) struct ReadOnly {
    /// For the files that must seem shorter than they are.
    sizes: HashMap<PathBuf, usize>,
}

/// The first part of a file. A file that the engine believes it has created is empty.
#[derive(Default)]
pub(super) struct Prefix {
    file: Option<File>,
    size_bytes: usize,
}

pub(super) struct Cursor {
    prefix: Arc<Prefix>,
    at: u64,
}

impl ReadOnly {
    pub fn without(tails: &[Tail]) -> Self {
        Self { sizes: tails.iter().map(|tail| (tail.file.clone(), tail.intact_bytes)).collect() }
    }
}

impl FileSystem for ReadOnly {
    type Handle = Prefix;
    type Reader = Cursor;
    type Writer = Cursor;

    fn open<P: AsRef<Path>>(&self, path: P, _: Permission) -> io::Result<Prefix> {
        let file = File::open(&path)?;
        let whole_bytes = file.metadata()?.len() as usize;
        let size_bytes = self.sizes.get(path.as_ref()).copied().unwrap_or(whole_bytes);
        Ok(Prefix { file: Some(file), size_bytes })
    }

    fn create<P: AsRef<Path>>(&self, _: P) -> io::Result<Prefix> {
        Ok(Prefix::default())
    }

    fn delete<P: AsRef<Path>>(&self, _: P) -> io::Result<()> {
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        Ok(())
    }

    fn new_reader(&self, prefix: Arc<Prefix>) -> io::Result<Cursor> {
        Ok(Cursor { prefix, at: 0 })
    }

    fn new_writer(&self, prefix: Arc<Prefix>) -> io::Result<Cursor> {
        self.new_reader(prefix)
    }
}

impl Handle for Prefix {
    fn file_size(&self) -> io::Result<usize> {
        Ok(self.size_bytes)
    }

    fn truncate(&self, _: usize) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(file) = &self.prefix.file else { return Ok(0) };
        let wanted = buffer.len().min(self.prefix.size_bytes.saturating_sub(self.at as usize));
        let count = file.read_at(&mut buffer[..wanted], self.at)?;
        self.at += count as u64;
        Ok(count)
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Start(at) = to else { return Err(io::ErrorKind::Unsupported.into()) };
        self.at = at;
        Ok(at)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, _: usize) -> io::Result<()> {
        Ok(())
    }

    fn allocate(&mut self, _: usize, _: usize) -> io::Result<()> {
        Ok(())
    }
}
