//! A run and its logs, in a folder or in memory.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use crate::Run;

const RUN_FILE: &str = "run.toml";
/// About how many times longer a log is than its compressed file.
const COMPRESSION: u64 = 5;

/// All that the checker is told about one run.
#[derive(Clone, Debug)]
pub struct History {
    /// What the harness did.
    pub run: Run,
    pub(crate) logs: Vec<Log>,
}

/// Why a history could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// The operating system refused.
    #[error("can't use {path}: {cause}")]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the operating system said.
        cause: io::Error,
    },
    /// A file breaks the format.
    #[error("{path}, line {line}: {problem}; proof/checker/FORMAT.md gives the format")]
    Format {
        /// The file.
        path: PathBuf,
        /// Counted from 1.
        line: usize,
        /// What to mend.
        problem: String,
    },
}

impl HistoryError {
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }
}

/// One file of a history. Its extension says what it holds.
#[derive(Clone, Debug)]
pub(crate) struct Log {
    pub path: PathBuf,
    pub offset_us: i64,
    /// The text of a log that never went to disk.
    pub text: Option<Vec<u8>>,
}

impl Log {
    fn is_compressed(&self) -> bool {
        self.path.extension() == Some("zst".as_ref())
    }

    /// The path that it would have as plain text.
    fn plain_path(&self) -> PathBuf {
        if self.is_compressed() { self.path.with_extension("") } else { self.path.clone() }
    }

    /// The length of its text, which for a compressed log is an estimate.
    pub fn len_bytes(&self) -> u64 {
        let ratio = if self.is_compressed() { COMPRESSION } else { 1 };
        let on_disk = || fs::metadata(&self.path).map_or(0, |file| ratio * file.len());
        self.text.as_ref().map_or_else(on_disk, |text| text.len() as u64)
    }

    pub fn open(&self) -> Result<Box<dyn BufRead + '_>, HistoryError> {
        if let Some(text) = &self.text {
            return Ok(Box::new(text.as_slice()));
        }
        let failed = HistoryError::at(&self.path);
        let mut file: Box<dyn Read> = Box::new(fs::File::open(&self.path).map_err(&failed)?);
        if self.is_compressed() {
            file = Box::new(zstd::Decoder::new(file).map_err(&failed)?);
        }
        Ok(Box::new(BufReader::with_capacity(1 << 18, file)))
    }
}

impl History {
    /// Finds the logs in `folder`. They are read only as they are checked.
    pub fn open(folder: &Path) -> Result<Self, HistoryError> {
        let path = folder.join(RUN_FILE);
        let text = fs::read_to_string(&path).map_err(HistoryError::at(&path))?;
        let run: Run = toml::from_str(&text).map_err(|bad| HistoryError::Format {
            line: text[..bad.span().unwrap_or_default().start].matches('\n').count() + 1,
            problem: bad.message().to_owned(),
            path,
        })?;
        let mut logs = Vec::new();
        for part in entries(folder)?.into_iter().filter(|part| part.is_dir()) {
            let name = part.file_name().unwrap_or_default().to_string_lossy();
            let offset_us = run.clock_offsets_us.get(&*name).copied().unwrap_or(0);
            logs.extend(entries(&part)?.into_iter().map(|path| Log {
                path,
                offset_us,
                text: None,
            }));
        }
        Ok(Self { run, logs })
    }

    /// Completes the history whose parts were recorded in `folder`, and opens it.
    pub fn complete(folder: &Path, run: &Run) -> Result<Self, HistoryError> {
        let path = folder.join(RUN_FILE);
        toml::to_string(run)
            .map_err(io::Error::other)
            .and_then(|text| fs::write(&path, text))
            .map_err(HistoryError::at(&path))?;
        Self::open(folder)
    }

    pub(crate) fn logs_of(&self, extension: &str) -> Vec<&Log> {
        let is_wanted = |log: &&Log| log.plain_path().extension() == Some(extension.as_ref());
        self.logs.iter().filter(is_wanted).collect()
    }

    /// Writes a copy of this history to `folder`.
    pub fn save(&self, folder: &Path) -> Result<(), HistoryError> {
        for log in &self.logs {
            let plain = log.plain_path();
            let part_and_name = plain.iter().skip(plain.iter().count().saturating_sub(2));
            let path = folder.join(part_and_name.collect::<PathBuf>());
            let mut text = log.open()?;
            fs::create_dir_all(path.parent().unwrap_or(folder))
                .and_then(|()| io::copy(&mut text, &mut fs::File::create(&path)?))
                .map_err(HistoryError::at(&path))?;
        }
        Self::complete(folder, &self.run).map(drop)
    }
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>, HistoryError> {
    let list = || fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>();
    let mut paths: Vec<PathBuf> = list().map_err(HistoryError::at(folder))?;
    paths.sort();
    Ok(paths)
}
