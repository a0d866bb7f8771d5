//! Whether this server's disk is so slow that its copies had better be kept elsewhere.
//!
//! One slow disk among a region's three delays nothing, since the other two commit without it. But if
//! either of those fails, the election and every later commit wait for the slow one. So a server whose
//! disk crawls counts as slow (see `verdict.rs`), and `stand_ins.rs` moves its copies while the other two are still there.
//!
//! A move is much work, so a disk is judged with care. No write counts for more than the host's own ticks, of
//! which a machine that is short of CPU has fewer. And most of the other servers' disks must be far quicker.

use std::time::Duration;

use meridian_world::{Moment, timing};

/// A commit that needs such a write misses its step. It also waits for the write that is under way.
const SLOW_WRITE: Duration = Duration::from_millis(25);
/// A commit that needs such a write is late whatever is done. What counts then is how many it needs in a row.
pub(crate) const LONG_WRITE: Duration = timing::DEADLINE;
/// Time enough for what a write has committed to be answered, and for what follows from that to come back.
const TIME_TO_GATHER: Duration = timing::STEP.saturating_mul(4);
/// A peer's disk is better if its writes take no more than one part in so many.
const FAR_QUICKER: u32 = 4;
/// For so long, less any time in between, the disk must have been slow and the others better.
const TIME_TO_CONFIRM: Duration = Duration::from_millis(2200);
/// While any disk is slow, one that has been idle for this long is given an empty write.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

const _: () = assert!(2 * PROBE_INTERVAL.as_millis() < TIME_TO_CONFIRM.as_millis());

/// Its spans are counts of the host's ticks, at a step each, and its moments are the steady clock's.
#[derive(Default)]
pub(crate) struct DiskWatch {
    /// The write that is under way, or else the wait for one, has lasted for so long.
    elapsed: Duration,
    /// If a write is under way: when it began, and the time that its size excuses.
    writing: Option<(Moment, Duration)>,
    last_write: Duration,
    write_before: Duration,
    /// Since when there has been something to write, and no write under way.
    gathering_since: Option<Moment>,
    /// Of this disk's writes and the peers'.
    longest_write: Duration,
    stands_out: bool,
    stood_out_for: Duration,
}

impl DiskWatch {
    /// A write begins, of which so much time is `excused` by its size.
    pub fn note_write(&mut self, now: Moment, excused: Duration) {
        self.gathering_since = None;
        if self.writing.is_none() {
            (self.elapsed, self.writing) = (Duration::ZERO, Some((now, excused)));
        }
    }

    pub fn note_saved(&mut self, now: Moment) {
        if let Some((began, excused)) = self.writing.take() {
            let took = (now - began).min(std::mem::take(&mut self.elapsed) + timing::STEP);
            self.write_before =
                std::mem::replace(&mut self.last_write, took.saturating_sub(excused));
        }
    }

    pub fn note_tick(&mut self) {
        self.elapsed += timing::STEP;
        self.stood_out_for = match self.stands_out {
            true => TIME_TO_CONFIRM.min(self.stood_out_for + timing::STEP),
            false => self.stood_out_for.saturating_sub(timing::STEP),
        };
    }

    /// Compares the disk with those of some `peers`, once a heartbeat.
    pub fn review(&mut self, peers: impl Iterator<Item = Duration>) {
        let (own, peers) = (self.write_time(), Vec::from_iter(peers));
        let better = peers.iter().filter(|theirs| **theirs * FAR_QUICKER <= own).count();
        self.longest_write = peers.iter().copied().fold(own, Duration::max);
        self.stands_out = own >= SLOW_WRITE && 2 * better > peers.len();
    }

    /// How long the last write took, or the one that is under way if that is longer.
    pub fn write_time(&self) -> Duration {
        let so_far = self.writing.map(|(_, excused)| self.elapsed.saturating_sub(excused));
        self.last_write.max(so_far.unwrap_or_default())
    }

    /// The same, as heartbeats carry it.
    pub fn write_ms(&self) -> u16 {
        self.write_time().as_millis().try_into().unwrap_or(u16::MAX)
    }

    /// Whether this disk's writes, or a peer's, are long.
    pub fn is_any_write_long(&self) -> bool {
        self.longest_write >= LONG_WRITE
    }

    /// Whether this disk's are, and not just once.
    pub fn are_writes_long(&self) -> bool {
        self.last_write.min(self.write_before) >= LONG_WRITE
    }

    /// Whether a long write may begin, now that there is something for it. If it began the moment that the last had
    /// ended, all that follows from the last would just miss it, and each step of an election would take two.
    pub fn has_gathered(&mut self, now: Moment) -> bool {
        now - *self.gathering_since.get_or_insert(now) >= TIME_TO_GATHER
    }

    /// Whether it has been slow, and most others far quicker, for long enough to be sure.
    pub fn is_crawling(&self) -> bool {
        self.stood_out_for >= TIME_TO_CONFIRM
    }

    /// Whether to try the disk. An idle one would otherwise pass for as quick, or as slow, as it once was.
    pub fn wants_probe(&self) -> bool {
        self.longest_write >= SLOW_WRITE && self.writing.is_none() && self.elapsed >= PROBE_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a disk has crawled at any time during these writes, beside peers whose writes take so long.
    fn crawls(writes_ms: &[u64], peers_ms: &[u64]) -> bool {
        let (mut watch, mut now, mut has_crawled) = (DiskWatch::default(), Moment(0), false);
        for &write_ms in writes_ms {
            watch.note_write(now, Duration::ZERO);
            for _ in 0..write_ms / 20 {
                watch.note_tick();
                watch.review(peers_ms.iter().copied().map(Duration::from_millis));
                has_crawled |= watch.is_crawling();
            }
            now = now + Duration::from_millis(write_ms);
            watch.note_saved(now);
        }
        has_crawled
    }

    #[test]
    fn a_disk_crawls_if_it_stays_slow_while_most_others_are_far_quicker() {
        assert!(crawls(&[1500; 3], &[0, 20, 1500]));
        assert!(crawls(&[1500, 0].repeat(3), &[0; 3]), "every other write is quick");
        assert!(crawls(&[60_000], &[0; 3]), "it hangs");
        assert!(!crawls(&[2000, 20].into_iter().chain([20; 100]).collect::<Vec<_>>(), &[0; 3]));
        assert!(crawls(&[30; 200], &[7; 3]), "beside a crash, it would miss deadlines");
        assert!(!crawls(&[20; 200], &[0; 3]), "it fits in a step");
        assert!(!crawls(&[1500; 20], &[500; 3]), "all are slow");
        assert!(!crawls(&[1500; 20], &[0, 0, 1500, 1500]), "half are");
        assert!(!crawls(&[1500; 20], &[]), "it is alone");
    }

    #[test]
    fn a_write_waits_for_what_follows_from_the_last_only_once_two_were_long() {
        let (mut watch, mut now) = (DiskWatch::default(), Moment(0));
        for is_long in [false, true] {
            watch.note_write(now, Duration::ZERO);
            (0..50).for_each(|_| watch.note_tick());
            now = now + Duration::from_secs(1);
            watch.note_saved(now);
            assert_eq!(watch.are_writes_long(), is_long);
        }
        assert_eq!(
            [0, 3, 4].map(|steps| watch.has_gathered(now + timing::STEP * steps)),
            [false, false, true]
        );
    }

    #[test]
    fn a_write_is_not_slow_for_its_size() {
        let mut watch = DiskWatch::default();
        watch.note_write(Moment(0), Duration::from_secs(2));
        (0..100).for_each(|_| watch.note_tick());
        watch.note_saved(Moment(2_000_000));
        assert_eq!(watch.write_time(), Duration::ZERO);
    }

    #[test]
    fn an_idle_disk_is_tried_only_while_some_disk_is_slow() {
        let mut watch = DiskWatch::default();
        (0..100).for_each(|_| watch.note_tick());
        for (peer_ms, wants_probe) in [(20, false), (1500, true)] {
            watch.review([Duration::from_millis(peer_ms)].into_iter());
            assert_eq!(watch.wants_probe(), wants_probe);
        }
    }
}
