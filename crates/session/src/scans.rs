//! One connection's large scans: fetched from their regions, and then sent to the client, in pages.
//!
//! A scan is sent only once all of it is here. So if its region changes owner half way, it can
//! start again, and the client still gets one region at one moment.
//!
//! A few regions are scanned at a time. All the requests that have waited for a region share its next scan, which
//! begins after the last of them came.

use std::collections::{BTreeMap, VecDeque};

use meridian_gateway::{ConnectionId, Subject};
use meridian_region::{Answer, Contents, Page};
use meridian_world::{Refusal, RegionId, limits};

use crate::{context::Context, query::Query};

#[derive(Default)]
pub(crate) struct Scans {
    /// Each region whose scan has yet to begin, with the client's numbers for its requests.
    waiting: VecDeque<(RegionId, VecDeque<u64>)>,
    fetching: BTreeMap<RegionId, Fetching>,
    /// What to ask regions next.
    questions: Vec<(RegionId, Query)>,
    sending: VecDeque<Sending>,
    is_backed_up: bool,
}

struct Fetching {
    requests: VecDeque<u64>,
    pages: Contents,
}

struct Sending {
    region: RegionId,
    requests: VecDeque<u64>,
    result: Result<Contents, Refusal>,
    /// For the first of the requests.
    sent_items: usize,
}

/// What the client is to be told of a scan.
pub(crate) struct Report {
    pub request: u64,
    pub result: Result<Contents, Refusal>,
    pub is_last: bool,
}

impl Scans {
    pub fn add(&mut self, region: RegionId, request: u64) {
        match self.waiting.iter_mut().find(|it| it.0 == region) {
            Some((_, requests)) => requests.push_back(request),
            None => self.waiting.push_back((region, [request].into())),
        }
    }

    /// No scan begins while the client has a backlog to read.
    pub fn set_backed_up(&mut self, is_backed_up: bool) {
        self.is_backed_up = is_backed_up;
    }

    /// Asks regions for the next pages, and for the scans that there is room for. A question's number is its region's.
    pub fn ask(&mut self, connection: ConnectionId, cx: &mut Context) {
        for (region, query) in self.take_questions(|it| cx.gateway.has_owner(it)) {
            cx.ask((connection, Subject::Region(region)), (region.0.into(), query), None);
        }
    }

    /// A region that has no owner takes no room, so it holds up no other.
    fn take_questions(&mut self, has_owner: impl Fn(RegionId) -> bool) -> Vec<(RegionId, Query)> {
        let used = self.fetching.keys().filter(|&&it| has_owner(it)).count() + self.sending.len();
        let room = if self.is_backed_up { 0 } else { limits::SCANS_AT_ONCE.saturating_sub(used) };
        for _ in 0..room {
            let is_free = |(region, _): &(RegionId, _)| {
                !self.fetching.contains_key(region)
                    && self.sending.iter().all(|it| it.region != *region)
            };
            let next = self.waiting.iter().position(is_free);
            let Some((region, requests)) = next.and_then(|at| self.waiting.remove(at)) else {
                break;
            };
            self.fetching.insert(region, Fetching { requests, pages: Contents::default() });
            self.questions.push((region, Query::Scan));
        }
        std::mem::take(&mut self.questions)
    }

    /// Takes the answer to the question with this `number`, which is `None` if the region has stopped. A refusal or a small
    /// scan is reported at once.
    pub fn handle_answer(&mut self, number: u64, answer: Option<Answer>) -> Option<Report> {
        let region = RegionId(number as u32);
        let Fetching { mut requests, mut pages } = self.fetching.remove(&region)?;
        let (result, next) = match answer {
            Some(Answer::Scanned(all)) => (Ok(*all), None),
            Some(Answer::ScanPage(page)) => {
                let Page { contents, next, is_last } = *page;
                pages.append(contents);
                (Ok(pages), (!is_last).then_some(Query::ContinueScan(next)))
            }
            Some(Answer::ScanNotKept(_)) => (Ok(Contents::default()), Some(Query::Scan)),
            _ => (Err(Refusal::Unavailable), None),
        };
        if let Some(next) = next {
            self.fetching.insert(region, Fetching { requests, pages: result.unwrap_or_default() });
            self.questions.push((region, next));
            return None;
        }
        if requests.len() == 1 && result.iter().all(|all| all.fits_in(limits::SCAN_PAGE_BYTES)) {
            return Some(Report { request: requests.pop_front()?, result, is_last: true });
        }
        self.sending.push_back(Sending { region, requests, result, sent_items: 0 });
        None
    }

    /// Whether it must be tended in the next step.
    pub fn is_busy(&self) -> bool {
        self.is_backed_up
            || !(self.waiting.is_empty() && self.questions.is_empty() && self.sending.is_empty())
    }

    /// The next page for a client that takes pages, or else the next whole scan.
    pub fn poll_report(&mut self, takes_pages: bool) -> Option<Report> {
        let Sending { requests, result: all, sent_items, .. } = self.sending.front_mut()?;
        let max_bytes = if takes_pages { limits::SCAN_PAGE_BYTES } else { usize::MAX };
        let result = all.as_ref().map(|all| all.page(*sent_items, max_bytes)).map_err(|why| *why);
        *sent_items += result.as_ref().map_or(0, Contents::items);
        let is_last = *sent_items == all.as_ref().map_or(0, Contents::items);
        let report = Report { request: *requests.front()?, result, is_last };
        if is_last {
            requests.pop_front();
            *sent_items = 0;
        }
        self.sending.pop_front_if(|it| it.requests.is_empty());
        Some(report)
    }
}

#[cfg(test)]
mod tests {
    use meridian_region::Cursor;
    use meridian_world::ObjectId;

    use super::*;

    fn page(scan: u64, id: u64, is_last: bool) -> Option<Answer> {
        let contents = Contents { away: vec![ObjectId(id)], ..Contents::default() };
        let next = Cursor { region: RegionId(3), scan, items: 1 };
        Some(Answer::ScanPage(Box::new(Page { contents, next, is_last })))
    }

    #[test]
    fn a_scan_that_its_owner_no_longer_has_starts_again_without_its_old_pages() {
        let mut scans = Scans::default();
        scans.add(RegionId(3), 7);
        assert_eq!(scans.take_questions(|_| true), [(RegionId(3), Query::Scan)]);
        let mut answer = |answer| {
            assert!(scans.handle_answer(3, answer).is_none());
            scans.take_questions(|_| true).remove(0).1
        };
        let Query::ContinueScan(at) = answer(page(1, 10, false)) else {
            panic!("it doesn't go on");
        };
        assert_eq!(answer(Some(Answer::ScanNotKept(at))), Query::Scan);
        answer(page(2, 20, false));
        let report = scans.handle_answer(3, page(2, 21, true)).unwrap();
        assert_eq!(report.result.unwrap().away, [20, 21].map(ObjectId));
        assert!(scans.fetching.is_empty());
    }

    #[test]
    fn a_request_shares_no_scan_that_began_before_it_came() {
        let (mut scans, mut reports) = (Scans::default(), Vec::new());
        for request in 1..=3 {
            scans.add(RegionId(3), request);
            assert_eq!(scans.take_questions(|_| true).len(), usize::from(request == 1));
        }
        reports.extend(scans.handle_answer(3, page(1, 10, true)));
        assert_eq!(scans.take_questions(|_| true).len(), 1);
        reports.extend(scans.handle_answer(3, page(2, 20, true)));
        reports.extend(std::iter::from_fn(|| scans.poll_report(true)));
        let found = reports.into_iter().map(|it| (it.request, it.result.unwrap().away[0].0));
        assert_eq!(Vec::from_iter(found), [(1, 10), (2, 20), (3, 20)]);
    }

    #[test]
    fn a_few_regions_are_scanned_at_a_time_and_stopped_ones_hold_up_no_other() {
        let mut scans = Scans::default();
        (0..256).for_each(|region| scans.add(RegionId(region), 1));
        let counts = [true, true, false].map(|run| scans.take_questions(|_| run).len());
        assert_eq!(counts, [limits::SCANS_AT_ONCE, 0, limits::SCANS_AT_ONCE]);
    }
}
