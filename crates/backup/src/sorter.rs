//! Sorting more than fits in memory: sorted runs go to a temporary file, and are merged as they are read.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    marker::PhantomData,
    ops::Range,
    os::unix::fs::FileExt,
};

use serde::{Serialize, de::DeserializeOwned};

/// It counts bytes and not values, since one object may be a hundred times the size of another.
const RUN_BYTES: usize = if cfg!(test) { 1 << 10 } else { 16 << 20 };
const READ_AHEAD_BYTES: usize = 32 << 10;

/// A failure to write or read a temporary file.
#[derive(Debug, thiserror::Error)]
#[error(
    "can't use a temporary file in {folder} ({0}); set TMPDIR to a folder with more room",
    folder = std::env::temp_dir().display()
)]
pub struct TempFileError(io::Error);

/// Takes values in any order, each with a key.
pub(crate) struct Sorter<T> {
    /// The values that are in no run yet, encoded, and where each of them is.
    encoded: Vec<u8>,
    index: Vec<(u64, Range<u32>)>,
    sorted: Sorted<T>,
}

/// The values in the order of their keys, and otherwise as they came. They can be read many times.
pub(crate) struct Sorted<T> {
    /// It has no name, so it goes with the process. There is none if one run has room for all.
    file: Option<File>,
    runs_in_file: Vec<Range<u64>>,
    last_run: Vec<u8>,
    len: usize,
    values: PhantomData<T>,
}

impl<T: Serialize> Sorter<T> {
    pub fn new() -> Self {
        let (file, runs_in_file, last_run, len, values) = Default::default();
        let sorted = Sorted { file, runs_in_file, last_run, len, values };
        Self { encoded: Vec::new(), index: Vec::new(), sorted }
    }

    pub fn push(&mut self, key: u64, value: &T) -> Result<(), TempFileError> {
        let start = self.encoded.len() as u32;
        postcard::to_io(value, &mut self.encoded).expect("plain data can be encoded");
        self.index.push((key, start..self.encoded.len() as u32));
        self.sorted.len += 1;
        if self.encoded.len() + size_of_val(&self.index[..]) >= RUN_BYTES {
            self.spill().map_err(TempFileError)?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Sorted<T> {
        write_run(&mut self.index, &self.encoded, &mut self.sorted.last_run)
            .expect("memory can be written");
        self.sorted
    }

    fn spill(&mut self) -> io::Result<()> {
        let file = match &mut self.sorted.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile()?),
        };
        let start = file.metadata()?.len();
        write_run(&mut self.index, &self.encoded, BufWriter::new(&*file))?;
        self.sorted.runs_in_file.push(start..file.metadata()?.len());
        self.encoded.clear();
        Ok(())
    }
}

fn write_run(
    index: &mut Vec<(u64, Range<u32>)>,
    encoded: &[u8],
    mut out: impl Write,
) -> io::Result<()> {
    index.sort_unstable_by_key(|(key, at)| (*key, at.start));
    for (key, at) in index.drain(..) {
        out.write_all(&key.to_le_bytes())?;
        out.write_all(&(at.end - at.start).to_le_bytes())?;
        out.write_all(&encoded[at.start as usize..at.end as usize])?;
    }
    out.flush()
}

impl<T: DeserializeOwned> Sorted<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The lowest key that two values have.
    pub fn repeated_key(&self) -> Result<Option<u64>, TempFileError> {
        let (mut reader, mut last) = (self.reader()?, None);
        while let Some(Reverse((key, run))) = reader.heads.pop() {
            if last.replace(key) == Some(key) {
                return Ok(last);
            }
            reader.read_encoded(run).map_err(TempFileError)?;
        }
        Ok(None)
    }

    pub fn reader(&self) -> Result<Reader<'_, T>, TempFileError> {
        let mut runs: Vec<Box<dyn BufRead>> = Vec::new();
        if let Some(file) = &self.file {
            for left in self.runs_in_file.iter().cloned() {
                runs.push(Box::new(BufReader::with_capacity(READ_AHEAD_BYTES, Run { file, left })));
            }
        }
        runs.push(Box::new(&self.last_run[..]));
        let mut reader =
            Reader { runs, heads: BinaryHeap::new(), encoded: Vec::new(), values: PhantomData };
        (0..reader.runs.len()).try_for_each(|run| reader.read_key(run)).map_err(TempFileError)?;
        Ok(reader)
    }
}

/// One pass over sorted values.
pub(crate) struct Reader<'a, T> {
    runs: Vec<Box<dyn BufRead + 'a>>,
    /// The next key of each run that has one.
    heads: BinaryHeap<Reverse<(u64, usize)>>,
    encoded: Vec<u8>,
    values: PhantomData<T>,
}

impl<T: DeserializeOwned> Reader<'_, T> {
    pub fn next(&mut self) -> Result<Option<T>, TempFileError> {
        let Some(Reverse((_, run))) = self.heads.pop() else { return Ok(None) };
        self.read_value(run).map(Some).map_err(TempFileError)
    }

    /// Skips to `key`, and returns its value if it has one.
    pub fn seek(&mut self, key: u64) -> Result<Option<T>, TempFileError> {
        while let Some(&Reverse((next, _))) = self.heads.peek().filter(|head| head.0.0 <= key) {
            let value = self.next()?;
            if next == key {
                return Ok(value);
            }
        }
        Ok(None)
    }

    fn read_key(&mut self, run: usize) -> io::Result<()> {
        if !self.runs[run].fill_buf()?.is_empty() {
            let mut key = [0; 8];
            self.runs[run].read_exact(&mut key)?;
            self.heads.push(Reverse((u64::from_le_bytes(key), run)));
        }
        Ok(())
    }

    fn read_value(&mut self, run: usize) -> io::Result<T> {
        self.read_encoded(run)?;
        postcard::from_bytes(&self.encoded).map_err(io::Error::other)
    }

    fn read_encoded(&mut self, run: usize) -> io::Result<()> {
        let mut length = [0; 4];
        self.runs[run].read_exact(&mut length)?;
        self.encoded.resize(u32::from_le_bytes(length) as usize, 0);
        self.runs[run].read_exact(&mut self.encoded)?;
        self.read_key(run)
    }
}

/// What is left of one run in the file.
struct Run<'a> {
    file: &'a File,
    left: Range<u64>,
}

impl Read for Run<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = buffer.len().min((self.left.end - self.left.start) as usize);
        let read = self.file.read_at(&mut buffer[..wanted], self.left.start)?;
        self.left.start += read as u64;
        Ok(read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_stable_sort_however_many_runs_there_are() {
        for count in [0, 1, 50, 5000] {
            let mut values = Vec::from_iter((0..count).map(|nth: u64| (nth * 7919 % 613, nth)));
            let mut sorter = Sorter::new();
            values.iter().for_each(|value| sorter.push(value.0, value).unwrap());
            values.sort();
            let sorted = sorter.finish();
            assert_eq!(sorted.repeated_key().unwrap(), (count > 613).then_some(0));
            let mut reader = sorted.reader().unwrap();
            assert_eq!(Vec::from_iter(std::iter::from_fn(|| reader.next().unwrap())), values);
            let mut reader = sorted.reader().unwrap();
            for key in (0..700).step_by(3) {
                assert_eq!(
                    reader.seek(key).unwrap(),
                    values.iter().copied().find(|it| it.0 == key)
                );
            }
        }
    }
}
