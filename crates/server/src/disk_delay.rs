//! For how long the log's disk has been holding its server up.

use std::time::Duration;

use meridian_world::Moment;

/// A disk that spends most of its time on writes this long is of no more use than one that has hung.
/// Its server can't even vote before an election is given up.
const CRAWLING_WRITE: Duration = Duration::from_secs(2);
/// A large write has more time, since a sound disk may be this slow.
const LEAST_BYTES_PER_S: f32 = 20e6;
/// No more is remembered, so that a disk which is well again is soon trusted.
const MOST_DELAY: Duration = Duration::from_secs(15);

/// The time spent in crawling writes, less all other time since.
#[derive(Default)]
pub struct DiskDelay {
    /// As it was when a write last began or ended.
    delay: Duration,
    counted_at: Moment,
    is_writing: bool,
}

impl DiskDelay {
    /// The first call for a write counts, which is when the host hands it over.
    pub fn begin_write(&mut self, now: Moment) {
        if !self.is_writing {
            *self = Self { delay: self.at(now), counted_at: now, is_writing: true };
        }
    }

    pub fn end_write(&mut self, now: Moment, size_bytes: usize) {
        let limit = CRAWLING_WRITE + Duration::from_secs_f32(size_bytes as f32 / LEAST_BYTES_PER_S);
        let took = now - self.counted_at;
        let delay = if took >= limit { self.delay + took } else { self.delay.saturating_sub(took) };
        *self = Self { delay: delay.min(MOST_DELAY), counted_at: now, is_writing: false };
    }

    /// The write that is under way counts in full, since it may never end.
    pub fn at(&self, now: Moment) -> Duration {
        let since = now - self.counted_at;
        if self.is_writing { self.delay + since } else { self.delay.saturating_sub(since) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay in seconds just after these writes, each from one second to another.
    fn delay_after(size_bytes: usize, writes: &[(u64, u64)]) -> u64 {
        let (mut delay, at) = (DiskDelay::default(), |second| Moment(second * 1_000_000));
        for &(began, ended) in writes {
            delay.begin_write(at(began));
            delay.end_write(at(ended), size_bytes);
        }
        delay.at(at(writes[writes.len() - 1].1)).as_secs()
    }

    #[test]
    fn slow_writes_add_up_even_with_quick_ones_between_and_wear_off_with_time() {
        assert_eq!(delay_after(9, &[(0, 4), (4, 8), (9, 13)]), 11);
        assert_eq!(delay_after(9, &[(0, 8), (8, 8), (8, 14), (14, 14)]), 14);
        assert_eq!(delay_after(9, &[(0, 8), (20, 28)]), 8);
        assert_eq!(delay_after(9, &[(0, 100), (106, 107)]), 8);
    }

    #[test]
    fn a_write_counts_from_when_it_is_handed_over() {
        let (mut delay, at) = (DiskDelay::default(), |second: u64| Moment(second * 1_000_000));
        delay.begin_write(at(0));
        assert_eq!(delay.at(at(12)).as_secs(), 12);
        delay.begin_write(at(12));
        delay.end_write(at(12), 9);
        assert_eq!(delay.at(at(12)).as_secs(), 12);

        // Waits that are short add up no more than quick writes do.
        for second in 12..30 {
            delay.begin_write(at(second));
            delay.begin_write(at(second + 1));
            delay.end_write(at(second + 1), 9);
        }
        assert!(delay.at(at(30)).is_zero());
    }

    #[test]
    fn the_parts_of_a_large_snapshot_may_each_take_longer() {
        assert_eq!(delay_after(64 << 20, &[(0, 3), (3, 6), (6, 9), (9, 12)]), 0);
        // 400 MB and more, at under 20 MB a second.
        assert_eq!(delay_after(64 << 20, &Vec::from_iter((0..7).map(|n| (4 * n, 4 * n + 4)))), 0);
    }
}
