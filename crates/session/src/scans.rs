//! One connection's large scans: fetched from their regions, and then sent to the client, in pages.
//!
//! A scan is sent only once all of it is here. So if its region changes owner half way, it can
//! start again, and the client still gets one region at one moment.

use std::collections::{BTreeMap, VecDeque};

use meridian_region::{Answer, Contents, Operation, Page};
use meridian_world::{Refusal, RegionId, limits};

#[derive(Default)]
pub(crate) struct Scans {
    /// The pages that have come, by the region and its owner's number for the scan.
    fetched: BTreeMap<(RegionId, u64), Contents>,
    /// What to ask regions next, each under the client's number for its request.
    questions: Vec<(RegionId, u64, Operation)>,
    sending: VecDeque<Sending>,
}

struct Sending {
    request: u64,
    all: Contents,
    sent_items: usize,
}

/// What the client is to be told of a scan.
pub(crate) struct Report {
    pub request: u64,
    pub result: Result<Contents, Refusal>,
    pub is_last: bool,
}

impl Scans {
    /// Takes the answer to `asked`, which is `None` if the region has stopped. A refusal or a small
    /// scan is reported at once.
    pub fn handle_answer(
        &mut self,
        request: u64,
        asked: &Operation,
        answer: Option<Answer>,
    ) -> Option<Report> {
        let mut all = match asked {
            Operation::ContinueScan(at) => self.fetched.remove(&(at.region, at.scan))?,
            _ => Contents::default(),
        };
        match answer {
            Some(Answer::Scanned(contents)) => all = *contents,
            Some(Answer::ScanPage(page)) => {
                let Page { contents, next, is_last } = *page;
                all.append(contents);
                if !is_last {
                    self.fetched.insert((next.region, next.scan), all);
                    self.questions.push((next.region, request, Operation::ContinueScan(next)));
                    return None;
                }
            }
            Some(Answer::ScanNotKept(at)) => {
                self.questions.push((at.region, request, Operation::Scan));
                return None;
            }
            _ => return Some(Report { request, result: Err(Refusal::Unavailable), is_last: true }),
        }
        if all.fits_in(limits::SCAN_PAGE_BYTES) {
            return Some(Report { request, result: Ok(all), is_last: true });
        }
        self.sending.push_back(Sending { request, all, sent_items: 0 });
        None
    }

    /// Whether there is anything to ask or to send.
    pub fn is_busy(&self) -> bool {
        !self.questions.is_empty() || !self.sending.is_empty()
    }

    pub fn take_questions(&mut self) -> Vec<(RegionId, u64, Operation)> {
        std::mem::take(&mut self.questions)
    }

    /// The next page for a client that takes pages, or else the next whole scan.
    pub fn poll_report(&mut self, takes_pages: bool) -> Option<Report> {
        let Sending { request, all, sent_items } = self.sending.front_mut()?;
        let max_bytes = if takes_pages { limits::SCAN_PAGE_BYTES } else { usize::MAX };
        let page = all.page(*sent_items, max_bytes);
        *sent_items += page.items();
        let report =
            Report { request: *request, result: Ok(page), is_last: *sent_items == all.items() };
        self.sending.pop_front_if(|_| report.is_last);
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
        let mut answer = |asked: &Operation, answer| {
            assert!(scans.handle_answer(7, asked, answer).is_none());
            scans.take_questions().remove(0).2
        };
        let asked @ Operation::ContinueScan(at) = answer(&Operation::Scan, page(1, 10, false))
        else {
            panic!("it doesn't go on");
        };
        assert_eq!(answer(&asked, Some(Answer::ScanNotKept(at))), Operation::Scan);
        let asked = answer(&Operation::Scan, page(2, 20, false));
        let report = scans.handle_answer(7, &asked, page(2, 21, true)).unwrap();
        assert_eq!(report.result.unwrap().away, [20, 21].map(ObjectId));
        assert!(scans.fetched.is_empty());
    }
}
