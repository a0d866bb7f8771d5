//! Large scans, kept while other servers fetch their pages.
//!
//! In one packet, a full region would hold up this thread while it was encoded, and then the
//! heartbeats behind it. A region with very many records is also scanned in parts. Its pages are empty until that is
//! done, and all who ask for it meanwhile share its next scan.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use meridian_region::{Answer, Contents, Cursor, Page, Region};
use meridian_world::{Moment, RegionId, limits};

/// A session asks for each page as soon as it has the last. If it is later than this, it starts again.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// While so many are being fetched, the session of a further large scan is told to start it again.
const MAX_KEPT: usize = 256;

pub(crate) struct Scans {
    /// By number.
    kept: BTreeMap<u64, Kept>,
    /// Those that have yet to be made, the oldest first. Only the first is under way.
    orders: VecDeque<Order>,
    last_number: u64,
}

struct Order {
    region: RegionId,
    scan: u64,
    readers: usize,
    has_begun: bool,
}

struct Kept {
    all: Contents,
    used_at: Moment,
    /// How many have yet to be sent its last page. With none, it is needed only if that was lost.
    readers: usize,
}

impl Scans {
    /// `seed` is random for each process, so that no other's number finds a scan here.
    pub fn new(seed: u64) -> Self {
        Self { kept: BTreeMap::new(), orders: VecDeque::new(), last_number: seed }
    }

    /// Puts pages in place of one batch's large scans, and of its requests to go on with one.
    pub fn turn_pages(&mut self, now: Moment, region: RegionId, answers: &mut [Answer]) {
        let is_scan = |it: &Answer| {
            matches!(it, Answer::Scanned(_) | Answer::ScanAsked | Answer::ScanNotKept(_))
        };
        let scans = answers.iter().filter(|it| is_scan(it)).count();
        for answer in answers.iter_mut().filter(|it| is_scan(it)) {
            let max_bytes = limits::SCAN_PAGE_BYTES / scans;
            let scan = match answer {
                Answer::Scanned(all) if all.fits_in(max_bytes) => continue,
                Answer::Scanned(all) => {
                    let scan = self.next_number();
                    self.keep((now, scan), mem::take(all), 1);
                    scan
                }
                Answer::ScanAsked => self.order(region),
                _ => 0,
            };
            let first = Cursor { region, scan, items: 0 };
            let cursor = if let Answer::ScanNotKept(cursor) = answer { *cursor } else { first };
            let page = self.page(now, cursor, max_bytes);
            *answer = page.map_or(Answer::ScanNotKept(cursor), |it| Answer::ScanPage(Box::new(it)));
        }
    }

    /// Returns the number of a scan of `region` that has yet to begin.
    fn order(&mut self, region: RegionId) -> u64 {
        if let Some(next) = self.orders.iter_mut().find(|it| it.region == region && !it.has_begun) {
            next.readers += 1;
            return next.scan;
        }
        let scan = self.next_number();
        self.orders.push_back(Order { region, scan, readers: 1, has_begun: false });
        scan
    }

    /// The region whose scan is to be [continued](Self::make_part).
    pub fn next_region(&self) -> Option<RegionId> {
        self.orders.front().map(|it| it.region)
    }

    /// Does the next part of the scan of that `region`. If it can't be made, its readers will ask for another, and hear why.
    pub fn make_part(&mut self, now: Moment, region: &mut Region) {
        let Some(order) = self.orders.front_mut() else { return };
        if !mem::replace(&mut order.has_begun, true) && !region.begin_scan() {
            self.orders.pop_front();
        } else if let Some(all) = region.continue_scan() {
            let Order { scan, readers, .. } = *order;
            self.orders.pop_front();
            self.keep((now, scan), all, readers);
        }
    }

    /// This server no longer owns `region`.
    pub fn abandon(&mut self, region: &mut Region) {
        self.orders.retain(|it| it.region != region.id());
        region.abandon_scan();
    }

    pub fn tidy(&mut self, now: Moment) {
        self.kept.retain(|_, it| now - it.used_at < KEPT_FOR);
    }

    /// A number for a scan or a find.
    pub fn next_number(&mut self) -> u64 {
        self.last_number = self.last_number.wrapping_add(1 << 32 | 1);
        self.last_number
    }

    /// Keeps a scan under its number, if there is room.
    fn keep(&mut self, (now, scan): (Moment, u64), all: Contents, readers: usize) {
        if self.is_full() {
            self.kept.retain(|_, it| it.readers > 0);
        }
        if !self.is_full() {
            self.kept.insert(scan, Kept { all, used_at: now, readers });
        }
    }

    fn is_full(&self) -> bool {
        let size = |Kept { all, .. }: &Kept| {
            size_of_val(&all.owned[..]) + size_of_val(&all.away[..]) + size_of_val(&all.rules[..])
        };
        self.kept.len() >= MAX_KEPT
            || self.kept.values().map(size).sum::<usize>() >= limits::KEPT_SCAN_BYTES
    }

    fn page(&mut self, now: Moment, from: Cursor, max_bytes: usize) -> Option<Page> {
        if self.orders.iter().any(|it| it.scan == from.scan) {
            return Some(Page { contents: Contents::default(), next: from, is_last: false });
        }
        let kept = self.kept.get_mut(&from.scan)?;
        let contents = kept.all.page(from.items, max_bytes);
        let next = Cursor { items: from.items + contents.items(), ..from };
        let is_last = next.items >= kept.all.items();
        (kept.used_at, kept.readers) = (now, kept.readers.saturating_sub(is_last.into()));
        Some(Page { contents, next, is_last })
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
