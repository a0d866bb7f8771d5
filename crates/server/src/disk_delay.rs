//! For how long the log's disk has been holding its server up.

use std::time::Duration;

use meridian_world::Moment;

/// A disk on which every write takes this long is of no more use than one that has hung. Its
/// server can't even vote before an election is given up.
const CRAWLING_WRITE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct DiskDelay {
    /// When the write that is under way began.
    writing_since: Option<Moment>,
    /// From the beginning to the end of the last writes, if each of them crawled.
    crawl: Option<(Moment, Moment)>,
}

impl DiskDelay {
    pub fn begin_write(&mut self, now: Moment) {
        self.crawl = self.crawl_at(now);
        self.writing_since = Some(now);
    }

    pub fn end_write(&mut self, now: Moment) {
        let began = self.writing_since.take().filter(|&began| now - began >= CRAWLING_WRITE);
        self.crawl = began.map(|began| (self.crawl.map_or(began, |(first, _)| first), now));
    }

    /// For how long no write has ended in good time.
    pub fn at(&self, now: Moment) -> Duration {
        let crawling_since = self.crawl_at(now).map(|(since, _)| since);
        crawling_since.or(self.writing_since).map_or(Duration::ZERO, |since| now - since)
    }

    /// A disk that has been left idle for a while is given another chance.
    fn crawl_at(&self, now: Moment) -> Option<(Moment, Moment)> {
        self.crawl.filter(|&(_, end)| self.writing_since.is_some() || now - end < CRAWLING_WRITE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay in seconds just after these writes, each from one second to another.
    fn delay_after(writes: &[(u64, u64)]) -> u64 {
        let (mut delay, at) = (DiskDelay::default(), |second| Moment(second * 1_000_000));
        for &(began, ended) in writes {
            delay.begin_write(at(began));
            delay.end_write(at(ended));
        }
        delay.at(at(writes[writes.len() - 1].1)).as_secs()
    }

    #[test]
    fn slow_writes_add_up_until_one_is_quick_or_the_disk_is_left_idle() {
        assert_eq!(delay_after(&[(0, 8), (8, 16), (17, 20)]), 20);
        assert_eq!(delay_after(&[(0, 8), (8, 16), (16, 17)]), 0);
        assert_eq!(delay_after(&[(0, 8), (8, 9), (9, 17)]), 8);
        assert_eq!(delay_after(&[(0, 8), (20, 28)]), 8);
    }
}
