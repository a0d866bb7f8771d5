//! Large scans, kept while other servers fetch their pages.
//!
//! In one packet, a full region would hold up this thread while it was encoded, and then the
//! heartbeats behind it.

use std::{collections::BTreeMap, mem, time::Duration};

use meridian_region::{Answer, Contents, Cursor, Page};
use meridian_world::{Moment, RegionId, limits};

/// A session asks for each page as soon as it has the last. If it is later than this, it starts again.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// While so many are being fetched, the session of a further large scan is told to start it again.
const MAX_KEPT: usize = 256;

pub(crate) struct Scans {
    /// By number.
    kept: BTreeMap<u64, Kept>,
    last_number: u64,
}

struct Kept {
    all: Contents,
    used_at: Moment,
    /// Its last page has gone, so it is needed only if that was lost.
    is_finished: bool,
}

impl Scans {
    /// `seed` is random for each process, so that no other's number finds a scan here.
    pub fn new(seed: u64) -> Self {
        Self { kept: BTreeMap::new(), last_number: seed }
    }

    /// Puts pages in place of one batch's large scans, and of its requests to go on with one.
    pub fn turn_pages(&mut self, now: Moment, region: RegionId, answers: &mut [Answer]) {
        let is_scan = |it: &Answer| matches!(it, Answer::Scanned(_) | Answer::ScanNotKept(_));
        let scans = answers.iter().filter(|it| is_scan(it)).count();
        for answer in answers.iter_mut().filter(|it| is_scan(it)) {
            let max_bytes = limits::SCAN_PAGE_BYTES / scans;
            let cursor = match answer {
                Answer::Scanned(all) if all.fits_in(max_bytes) => continue,
                Answer::Scanned(all) => {
                    Cursor { region, scan: self.keep(now, mem::take(all)), items: 0 }
                }
                Answer::ScanNotKept(cursor) => *cursor,
                _ => continue,
            };
            let page = self.page(now, cursor, max_bytes);
            *answer = page.map_or(Answer::ScanNotKept(cursor), |it| Answer::ScanPage(Box::new(it)));
        }
    }

    pub fn tidy(&mut self, now: Moment) {
        self.kept.retain(|_, it| now - it.used_at < KEPT_FOR);
    }

    /// A number for a scan or a find.
    pub fn next_number(&mut self) -> u64 {
        self.last_number = self.last_number.wrapping_add(1 << 32 | 1);
        self.last_number
    }

    /// Gives a scan its number, and keeps it if there is room.
    fn keep(&mut self, now: Moment, all: Contents) -> u64 {
        self.next_number();
        if self.is_full() {
            self.kept.retain(|_, it| !it.is_finished);
        }
        if !self.is_full() {
            self.kept.insert(self.last_number, Kept { all, used_at: now, is_finished: false });
        }
        self.last_number
    }

    fn is_full(&self) -> bool {
        let size = |Kept { all, .. }: &Kept| {
            size_of_val(&all.owned[..]) + size_of_val(&all.away[..]) + size_of_val(&all.rules[..])
        };
        self.kept.len() >= MAX_KEPT
            || self.kept.values().map(size).sum::<usize>() >= limits::KEPT_SCAN_BYTES
    }

    fn page(&mut self, now: Moment, from: Cursor, max_bytes: usize) -> Option<Page> {
        let kept = self.kept.get_mut(&from.scan)?;
        let contents = kept.all.page(from.items, max_bytes);
        let next = Cursor { items: from.items + contents.items(), ..from };
        (kept.used_at, kept.is_finished) = (now, next.items >= kept.all.items());
        Some(Page { contents, next, is_last: kept.is_finished })
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::ObjectId;

    use super::*;

    fn turn(scans: &mut Scans, answer: Answer) -> Answer {
        let mut answers = [answer];
        scans.turn_pages(Moment(0), RegionId(0), &mut answers);
        let [answer] = answers;
        answer
    }

    fn begin_large_scan(scans: &mut Scans) -> Answer {
        let away = vec![ObjectId(1); limits::SCAN_PAGE_BYTES / 4];
        turn(scans, Answer::Scanned(Box::new(Contents { away, ..Contents::default() })))
    }

    #[test]
    fn scans_that_are_finished_make_room_for_others() {
        let mut scans = Scans::new(0);
        for _ in 0..=MAX_KEPT {
            let mut answer = begin_large_scan(&mut scans);
            loop {
                let Answer::ScanPage(page) = answer else { panic!("it was {answer:?}") };
                if page.is_last {
                    break;
                }
                answer = turn(&mut scans, Answer::ScanNotKept(page.next));
            }
        }
    }

    #[test]
    fn fewer_scans_are_kept_the_larger_they_are() {
        let (mut scans, away) = (Scans::new(0), vec![ObjectId(1); limits::KEPT_SCAN_BYTES / 8]);
        let huge = Answer::Scanned(Box::new(Contents { away, ..Contents::default() }));
        assert!(matches!(turn(&mut scans, huge), Answer::ScanPage(_)));
        assert!(matches!(begin_large_scan(&mut scans), Answer::ScanNotKept(_)));
    }

    #[test]
    fn a_scan_for_which_there_is_no_room_is_begun_again_and_not_refused() {
        let mut scans = Scans::new(0);
        for _ in 0..MAX_KEPT {
            assert!(matches!(begin_large_scan(&mut scans), Answer::ScanPage(_)));
        }
        assert!(matches!(begin_large_scan(&mut scans), Answer::ScanNotKept(_)));
    }
}
