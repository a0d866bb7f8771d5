//! Writes the log on a thread of its own, so that a log which fails or hangs holds no server up.
//!
//! Whoever logs a line waits for it all the same, since a process may end right after its last one. But
//! nobody waits for a log that has fallen behind.

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

/// Far below any timeout between servers.
const PATIENCE: Duration = Duration::from_millis(10);
/// An error is often a process's last word.
const PATIENCE_FOR_ERRORS: Duration = Duration::from_secs(1);
/// Lines beyond these are dropped.
const MAX_WAITING_LINES: usize = 4096;

#[derive(Clone, Default)]
pub struct LogWriter(Arc<Shared>);

#[derive(Default)]
struct Shared {
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

#[derive(Default)]
struct Backlog {
    lines: VecDeque<Vec<u8>>,
    /// Since when some line has been unwritten.
    since: Option<Instant>,
    dropped: usize,
}

impl LogWriter {
    pub fn start(mut log: impl Write + Send + 'static) -> Self {
        let writer = Self::default();
        let shared = writer.0.clone();
        thread::spawn(move || {
            loop {
                let written = log.write_all(&shared.next_line());
                let mut backlog = shared.backlog();
                if written.is_err() {
                    backlog.dropped += 1;
                } else if backlog.lines.is_empty() && backlog.dropped > 0 {
                    let lines = std::mem::take(&mut backlog.dropped);
                    drop(backlog);
                    tracing::warn!(
                        lines,
                        "the log couldn't be written for a while, and lacks lines"
                    );
                }
            }
        });
        writer
    }

    /// Writes why the process ends, which it must do even if the log hangs.
    pub fn write_last(&self, line: &str) {
        _ = Line { log: &self.0, patience: PATIENCE_FOR_ERRORS }.write(line.as_bytes());
    }

    /// Gives the last lines their time, before the process ends.
    pub fn finish(&self) {
        self.0.await_written(self.0.backlog(), PATIENCE_FOR_ERRORS);
    }
}

impl Shared {
    fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().expect("no holder panics")
    }

    fn next_line(&self) -> Vec<u8> {
        let mut backlog = self.backlog();
        loop {
            if let Some(line) = backlog.lines.pop_front() {
                return line;
            }
            backlog.since = None;
            self.changed.notify_all();
            backlog = self.changed.wait(backlog).expect("no holder panics");
        }
    }

    fn await_written(&self, backlog: MutexGuard<'_, Backlog>, patience: Duration) {
        let Some(since) = backlog.since else { return };
        let left = patience.saturating_sub(since.elapsed());
        drop(self.changed.wait_timeout_while(backlog, left, |it| it.since == Some(since)));
    }
}

/// The way into the log for one line.
pub struct Line<'a> {
    log: &'a Shared,
    patience: Duration,
}

impl Write for Line<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut backlog = self.log.backlog();
        if backlog.lines.len() < MAX_WAITING_LINES {
            backlog.lines.push_back(line.to_vec());
            backlog.since.get_or_insert_with(Instant::now);
            self.log.changed.notify_all();
            self.log.await_written(backlog, self.patience);
        } else {
            backlog.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<'a> MakeWriter<'a> for LogWriter {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        Line { log: &self.0, patience: PATIENCE }
    }

    fn make_writer_for(&'a self, event: &Metadata<'_>) -> Line<'a> {
        let patience = if *event.level() == Level::ERROR { PATIENCE_FOR_ERRORS } else { PATIENCE };
        Line { log: &self.0, patience }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_log_that_nobody_reads_holds_nobody_up_and_keeps_its_first_lines_in_order() {
        let (reader, pipe) = io::pipe().unwrap();
        let (log, line) = (LogWriter::start(pipe), |number| format!("{number:1000}"));
        for number in 0..2 * MAX_WAITING_LINES {
            log.make_writer().write_all((line(number) + "\n").as_bytes()).unwrap();
        }
        log.write_last("the end");
        assert!(log.0.backlog().dropped > 0);
        let read = BufReader::new(reader).lines().map(Result::unwrap).take(MAX_WAITING_LINES);
        assert!(read.eq((0..MAX_WAITING_LINES).map(line)));
    }
}
