//! Whether what a client has been shown is still in the world's history. See [`Stints`].
//!
//! A site is put back to one moment. So if the newest entry that a client has been shown still stands, all the others do.
//! But that one's region may have stopped, and viewers outlast that. So a floor names two.
//! If both of their regions have stopped, any other can still deny that it ran when all regions are said to have.

use std::{collections::BTreeMap, ops::RangeInclusive};

use meridian_region::{Stint, Stints, Trail};
use meridian_world::{RegionId, Stamp};
use serde::{Deserialize, Serialize};

use crate::witnesses::{Feeders, Inquiries, Testimony};

/// A site is put back as a whole, so a few regions can speak for all.
const MAX_DENIERS: usize = 16;

/// Names one committed entry, in any history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    /// Whose log it is in.
    pub region: RegionId,
    /// Which owner made it.
    pub stint: Stint,
    /// Its stamp.
    pub stamp: Stamp,
}

/// Which history a frame comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestones {
    /// The newest entry that it has come from.
    pub newest: Option<Milestone>,
    /// The newest of some other region.
    pub other: Option<Milestone>,
    /// Every region has an entry between this stamp and the frame's floor, unless this is 0.
    pub all_since: Stamp,
}

/// What a mirror knows of a [`Milestone`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its region has it, or some server has it on its disk, or has run ever since its owner fed that server.
    Stands,
    /// The site has been put back to before it.
    Undone,
    /// Its region lacks it, but a recovery or its age may explain that. No server has vouched for it.
    Lost,
    /// Its region is about to say, or the other servers are.
    Unheard,
    /// Its region can't say until it runs again, and no server has vouched for it so far.
    Stopped,
}

#[derive(Debug, Default)]
pub(crate) struct Past {
    logs: BTreeMap<RegionId, Log>,
    /// The newest entry that any page has come from, and the newest of any other region.
    newest: [Option<Milestone>; 2],
    /// No region's newest entry is older, as of the last review.
    all_since: Stamp,
    feeders: Feeders,
    /// Those of them that this server's publisher has yet to be told of.
    pub new_feeders: Vec<(RegionId, Stint)>,
    pub inquiries: Inquiries,
}

/// What one region's pages have told.
#[derive(Debug, Default)]
struct Log {
    /// None has been left out that began by `newest`.
    stints: Stints,
    newest: Option<Milestone>,
}

impl Past {
    /// They come before any page from a new stint.
    pub fn note_stints(&mut self, region: RegionId, stints: &Stints) {
        self.logs.entry(region).or_default().stints.clone_from(stints);
        let new = stints.current().filter(|&it| self.feeders.add(region, it));
        self.new_feeders.extend(new.map(|it| (region, it)));
    }

    /// The region's feed has come to the entry with this `stamp`.
    pub fn note_entry(&mut self, region: RegionId, stamp: Stamp) {
        let Some(log) = self.logs.get_mut(&region) else { return };
        let Some(stint) = log.stints.at(stamp) else { return };
        log.newest = Some(Milestone { region, stint, stamp });
        let [first, second] = self.newest;
        let is_outdone = |it: Option<Milestone>| it.is_none_or(|it| it.stamp <= stamp);
        if first.is_some_and(|it| it.region == region) {
            self.newest[0] = log.newest;
        } else if is_outdone(first) {
            self.newest = [log.newest, first];
        } else if is_outdone(second) {
            self.newest[1] = log.newest;
        }
    }

    /// The land has so many `regions`.
    pub fn review(&mut self, regions: usize) {
        let stamps = self.logs.values().map(|log| log.newest.map_or(Stamp(0), |it| it.stamp));
        self.all_since = stamps.min().filter(|_| self.logs.len() == regions).unwrap_or_default();
    }

    pub fn milestones(&self) -> Milestones {
        Milestones { newest: self.newest[0], other: self.newest[1], all_since: self.all_since }
    }

    pub fn lacks_any_entry_in(&self, stamps: RangeInclusive<Stamp>) -> bool {
        self.logs.values().take(MAX_DENIERS).any(|log| log.stints.pass_over(stamps.clone()))
    }

    pub fn newest_of(&self, region: RegionId) -> Option<Milestone> {
        self.logs.get(&region)?.newest
    }

    /// `is_stopped` says whether its region has stopped.
    pub fn fate_of(&mut self, entry: Milestone, is_stopped: bool) -> Fate {
        let Milestone { region, stint, stamp } = entry;
        let log = self.logs.get(&region);
        let has_passed = log.and_then(|it| it.newest).is_some_and(|it| it.stamp >= stamp);
        let unvouched = match log.map(|it| it.stints.trail_of(stint, stamp)) {
            Some(Trail::Present) => return Fate::Stands,
            Some(Trail::Absent) if has_passed => return Fate::Undone,
            _ if self.feeders.has(region, stint) => return Fate::Stands,
            Some(Trail::Unsure) if has_passed => Fate::Lost,
            _ if is_stopped => Fate::Stopped,
            _ => return Fate::Unheard,
        };
        match self.inquiries.testimony_on(entry) {
            Testimony::Vouched => Fate::Stands,
            Testimony::Awaited if unvouched == Fate::Lost => Fate::Unheard,
            Testimony::Awaited | Testimony::Lacking => unvouched,
        }
    }
}
