//! Gives the log a slow disk to itself.
//!
//! A disk makes one fsync at a time. Chores that each make one or two a second would take most of a slow disk's
//! time, and every commit would wait for them. So the slower the log's writes are, the rarer are the chores.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

/// A chore waits for as long as so many of the log's writes take.
const WRITES_A_CHORE: u32 = 40;
/// No chore is put off for longer.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A log that has written nothing for so long is in nobody's way.
const IDLE: Duration = Duration::from_secs(2);

/// How the log's writes are going. Its clones tell the other users of its disk.
#[derive(Clone, Debug, Default)]
pub struct Precedence(Arc<Mutex<Writes>>);

#[derive(Debug, Default)]
struct Writes {
    /// When the one that is under way began.
    began: Option<Instant>,
    /// When the last began and ended.
    last: Option<(Instant, Instant)>,
}

impl Precedence {
    /// The log begins a write.
    pub fn begin_write(&self, now: Instant) {
        self.writes().began = Some(now);
    }

    /// That write has ended.
    pub fn end_write(&self, now: Instant) {
        let mut writes = self.writes();
        writes.last = writes.began.take().map(|began| (began, now));
    }

    /// Whether a chore that was last `done` then may use the disk `now`.
    pub fn allows_chore(&self, done: Instant, now: Instant) -> bool {
        let Writes { began, last } = *self.writes();
        let last = last.filter(|(_, ended)| now - *ended < IDLE);
        let write_time = began.map(|it| now - it).max(last.map(|(began, ended)| ended - began));
        now - done >= LONGEST_WAIT.min(write_time.unwrap_or_default() * WRITES_A_CHORE)
    }

    fn writes(&self) -> MutexGuard<'_, Writes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often a chore that is due twice a second is done in two minutes, beside so many writes of `write_ms`.
    fn chores_beside(writes: u64, write_ms: u64) -> usize {
        let (log, start) = (Precedence::default(), Instant::now());
        let mut done = start;
        let is_done = |&ms: &u64| {
            let now = start + Duration::from_millis(ms);
            if ms % write_ms == 0 && ms / write_ms <= writes {
                log.end_write(now);
                if ms / write_ms < writes {
                    log.begin_write(now);
                }
            }
            let is_done = ms > 0 && ms % 500 == 0 && log.allows_chore(done, now);
            done = if is_done { now } else { done };
            is_done
        };
        (0..=120_000).filter(is_done).count()
    }

    #[test]
    fn chores_take_next_to_none_of_a_slow_disks_time_and_are_never_put_off_for_good() {
        assert_eq!(chores_beside(u64::MAX, 10), 240, "a sound disk has time for all");
        assert_eq!(chores_beside(u64::MAX, 100), 30);
        assert_eq!(chores_beside(u64::MAX, 1500), 2);
        assert_eq!(chores_beside(1, 1_000_000), 2, "the write hangs");
        assert_eq!(chores_beside(1, 1500), 234, "they go on once the log is idle");
    }
}
