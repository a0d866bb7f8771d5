//! For how long the log's disk has been holding its server up.

use std::time::Duration;

use meridian_world::Moment;

/// A disk on which every write takes this long is of no more use than one that has hung. Its
/// server can't even vote before an election is given up.
const CRAWLING_WRITE: Duration = Duration::from_secs(2);
/// A large write has more time, since a sound disk may be this slow.
const LEAST_BYTES_PER_S: f32 = 20e6;

#[derive(Default)]
pub struct DiskDelay {
    /// When the first write began that no quick one has followed.
    since: Option<Moment>,
}

impl DiskDelay {
    pub fn begin_write(&mut self, now: Moment) {
        self.since.get_or_insert(now);
    }

    pub fn end_write(&mut self, took: Duration, size_bytes: usize) {
        let limit = CRAWLING_WRITE + Duration::from_secs_f32(size_bytes as f32 / LEAST_BYTES_PER_S);
        self.since = self.since.filter(|_| took >= limit);
    }

    /// For how long no write has ended in good time.
    pub fn at(&self, now: Moment) -> Duration {
        self.since.map_or(Duration::ZERO, |since| now - since)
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
            delay.end_write(at(ended) - at(began), size_bytes);
        }
        delay.at(at(writes[writes.len() - 1].1)).as_secs()
    }

    #[test]
    fn slow_writes_add_up_until_one_is_quick() {
        assert_eq!(delay_after(9, &[(0, 8), (8, 16), (17, 20)]), 20);
        assert_eq!(delay_after(9, &[(0, 8), (8, 16), (16, 17)]), 0);
        assert_eq!(delay_after(9, &[(0, 8), (8, 9), (9, 17)]), 8);
    }

    #[test]
    fn the_parts_of_a_large_snapshot_may_each_take_longer() {
        assert_eq!(delay_after(64 << 20, &[(0, 3), (3, 6), (6, 9), (9, 12)]), 0);
    }
}
