//! Large scans, kept while other servers fetch their pages.
//!
//! In one packet, a full region would hold up this thread while it was encoded, and then the
//! heartbeats behind it.

use std::{collections::BTreeMap, mem, time::Duration};

use meridian_region::{Answer, Contents, Cursor, Page};
use meridian_world::{Moment, RegionId, limits};

/// A session asks for each page as soon as it has the last. If it is later than this, it starts again.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// Further large scans are refused as unavailable.
const MAX_KEPT: usize = 256;

pub(crate) struct Scans {
    /// By number, each with when it was last used.
    kept: BTreeMap<u64, (Contents, Moment)>,
    last_number: u64,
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
                Answer::Scanned(all) if self.kept.len() < MAX_KEPT => {
                    self.last_number = self.last_number.wrapping_add(1 << 32 | 1);
                    self.kept.insert(self.last_number, (mem::take(all), now));
                    Cursor { region, scan: self.last_number, items: 0 }
                }
                Answer::ScanNotKept(cursor) => *cursor,
                _ => {
                    *answer = Answer::Unavailable;
                    continue;
                }
            };
            if let Some(page) = self.page(now, cursor, max_bytes) {
                *answer = Answer::ScanPage(Box::new(page));
            }
        }
    }

    pub fn tidy(&mut self, now: Moment) {
        self.kept.retain(|_, (_, used_at)| now - *used_at < KEPT_FOR);
    }

    fn page(&mut self, now: Moment, from: Cursor, max_bytes: usize) -> Option<Page> {
        let (all, used_at) = self.kept.get_mut(&from.scan)?;
        *used_at = now;
        let contents = all.page(from.items, max_bytes);
        let next = Cursor { items: from.items + contents.items(), ..from };
        Some(Page { contents, next, is_last: next.items >= all.items() })
    }
}
