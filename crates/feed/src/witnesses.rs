//! Asks the other servers about an entry that its region can't vouch for, since it has stopped or has lost the entry.
//!
//! To a server that has started since, that looks just like a restore. But no site is put back under a running process,
//! so any server whose mirror was fed by the entry's stint is a *witness*. So is one that has the entry on its disk.
//! Each mirror tells its own server's publisher of its feeders, and that answers the other mirrors.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meridian_region::Stint;
use meridian_world::{Moment, RegionId, Stamp};

use crate::Milestone;

/// So many of a region's stints are remembered as having fed a mirror.
const MAX_FEEDERS: usize = 256;
/// A server that knows nothing says nothing, so a witness is waited for this long.
const PATIENCE: Duration = Duration::from_secs(1);
/// After so long the servers are asked again, since a witness may have been out of reach.
const VERDICT_LIFE: Duration = Duration::from_secs(5);
/// A witness may have to go through a whole log for each question.
const ASK_AGAIN: Duration = Duration::from_millis(250);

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

/// What the servers have said of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Testimony {
    Vouched,
    Awaited,
    Lacking,
}

/// The stints that one mirror's viewers have named, and that their regions can't vouch for.
#[derive(Debug, Default)]
pub(crate) struct Inquiries(Vec<Inquiry>);

#[derive(Debug)]
struct Inquiry {
    about: (RegionId, Stint),
    /// When the servers were first asked, and when last.
    asked_at: Option<[Moment; 2]>,
    is_over: bool,
    /// Some server knows of the stint's entries up to this one.
    vouched_until: Stamp,
}

impl Inquiries {
    /// The servers are asked, unless they lately have been.
    pub fn testimony_on(&mut self, Milestone { region, stint, stamp }: Milestone) -> Testimony {
        let about = (region, stint);
        match self.0.iter().find(|it| it.about == about) {
            Some(it) if stamp <= it.vouched_until => Testimony::Vouched,
            Some(it) if it.is_over => Testimony::Lacking,
            Some(_) => Testimony::Awaited,
            None => {
                let vouched_until = Stamp(0);
                self.0.push(Inquiry { about, asked_at: None, is_over: false, vouched_until });
                Testimony::Awaited
            }
        }
    }

    pub fn hear(&mut self, about: (RegionId, Stint), until: Stamp) {
        if let Some(inquiry) = self.0.iter_mut().find(|it| it.about == about) {
            inquiry.vouched_until = inquiry.vouched_until.max(until);
        }
    }

    /// What every server is to be asked about now.
    pub fn poll(&mut self, now: Moment) -> Vec<(RegionId, Stint)> {
        self.0.retain(|it| it.asked_at.is_none_or(|[first, _]| now - first < VERDICT_LIFE));
        let mut due = Vec::new();
        for inquiry in &mut self.0 {
            let first = inquiry.asked_at.map_or(now, |[first, _]| first);
            inquiry.is_over = now - first >= PATIENCE;
            if !inquiry.is_over && inquiry.asked_at.is_none_or(|[_, last]| now - last >= ASK_AGAIN)
            {
                inquiry.asked_at = Some([first, now]);
                due.push(inquiry.about);
            }
        }
        due
    }
}
