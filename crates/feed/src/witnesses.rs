//! Asks the other servers whether a stint that a log has lost was ever in this history.
//!
//! To a server that has started since, an entry that a recovery has lost looks just like one that a restore has undone.
//! But no site is put back under a running process. So any server whose mirror was fed by that stint can vouch for it.
//! Each mirror tells its own server's publisher of its feeders, and that answers the other mirrors.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meridian_region::Stint;
use meridian_world::{Moment, RegionId, timing};

use crate::Fate;

/// So many of a region's stints are remembered as having fed a mirror.
const MAX_FEEDERS: usize = 256;
/// A server that has no such feeder says nothing, so one that has is waited for this long.
const PATIENCE: Duration = Duration::from_secs(1);
/// After so long the servers are asked again, since a witness may have been out of reach.
const VERDICT_LIFE: Duration = Duration::from_secs(10);

/// For each region, the stints that were current as they were told to one mirror, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Feeders(BTreeMap<RegionId, VecDeque<Stint>>);

impl Feeders {
    /// Returns whether that is news.
    pub fn add(&mut self, region: RegionId, stint: Stint) -> bool {
        let is_new = !self.has(region, stint);
        if is_new {
            let all = self.0.entry(region).or_default();
            all.push_back(stint);
            all.drain(..all.len().saturating_sub(MAX_FEEDERS));
        }
        is_new
    }

    pub fn has(&self, region: RegionId, stint: Stint) -> bool {
        self.0.get(&region).is_some_and(|all| all.contains(&stint))
    }
}

/// The lost stints that one mirror's viewers have named.
#[derive(Debug, Default)]
pub(crate) struct Inquiries(Vec<Inquiry>);

#[derive(Debug)]
struct Inquiry {
    about: (RegionId, Stint),
    /// When the servers were first asked, and when last.
    asked_at: Option<[Moment; 2]>,
    verdict: Fate,
}

impl Inquiries {
    /// What the other servers say of a stint. They are asked, if they have not been.
    pub fn verdict_on(&mut self, about: (RegionId, Stint)) -> Fate {
        let known = self.0.iter().find(|it| it.about == about).map(|it| it.verdict);
        known.unwrap_or_else(|| {
            self.0.push(Inquiry { about, asked_at: None, verdict: Fate::Unheard });
            Fate::Unheard
        })
    }

    /// Some server has been fed by this stint.
    pub fn hear(&mut self, about: (RegionId, Stint)) {
        if let Some(inquiry) = self.0.iter_mut().find(|it| it.about == about) {
            inquiry.verdict = Fate::Stands;
        }
    }

    /// What every server is to be asked about now.
    pub fn poll(&mut self, now: Moment) -> Vec<(RegionId, Stint)> {
        self.0.retain(|it| it.asked_at.is_none_or(|[first, _]| now - first < VERDICT_LIFE));
        let mut due = Vec::new();
        for inquiry in self.0.iter_mut().filter(|it| it.verdict == Fate::Unheard) {
            let first = match inquiry.asked_at {
                Some([first, _]) if now - first >= PATIENCE => {
                    inquiry.verdict = Fate::Lost;
                    continue;
                }
                Some([_, last]) if now - last < timing::FEED_RETRY => continue,
                Some([first, _]) => first,
                None => now,
            };
            inquiry.asked_at = Some([first, now]);
            due.push(inquiry.about);
        }
        due
    }
}
