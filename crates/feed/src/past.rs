//! Whether what a client has been shown is still in the world's history. See [`Stints`].
//!
//! A site is put back to one moment. So if the newest entry that a client has been shown still stands, all the others do.
//! But that one's region may have stopped, or been recovered by force, and viewers outlast both. So a floor names two.

use std::collections::{BTreeMap, VecDeque};

use meridian_region::{Stint, Stints, Trail};
use meridian_world::{RegionId, Stamp};
use serde::{Deserialize, Serialize};

/// A mirror remembers that so many of a region's stints have fed it.
const MAX_FEEDERS: usize = 256;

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

/// The newest entry that a frame has come from, and then the newest of some other region.
pub type Milestones = [Option<Milestone>; 2];

/// What a mirror knows of a [`Milestone`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its region has it, or its owner has fed this mirror. No site is put back under a running process.
    Stands,
    /// The site has been put back to before it.
    Undone,
    /// Its region will never be able to say, as after a recovery that may have lost it.
    Lost,
    /// Its region is about to say.
    Unheard,
    /// Its region can't say until it runs again.
    Stopped,
}

#[derive(Debug, Default)]
pub(crate) struct Past {
    logs: BTreeMap<RegionId, Log>,
    /// The newest entry that any page has come from, and the newest of any other region.
    newest: Milestones,
}

/// What one region's pages have told.
#[derive(Debug, Default)]
struct Log {
    /// None has been left out that began by `newest`.
    stints: Stints,
    newest: Option<Milestone>,
    /// The stints that were current as they were told, oldest first.
    feeders: VecDeque<Stint>,
}

impl Past {
    /// They come before any page from a new stint.
    pub fn note_stints(&mut self, region: RegionId, stints: &Stints) {
        let Log { stints: known, feeders, .. } = self.logs.entry(region).or_default();
        known.clone_from(stints);
        feeders.extend(stints.current().filter(|it| !feeders.contains(it)));
        feeders.drain(..feeders.len().saturating_sub(MAX_FEEDERS));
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

    pub fn newest(&self) -> Milestones {
        self.newest
    }

    pub fn newest_of(&self, region: RegionId) -> Option<Milestone> {
        self.logs.get(&region)?.newest
    }

    /// `is_stopped` says whether its region has stopped.
    pub fn fate_of(&self, Milestone { region, stint, stamp }: Milestone, is_stopped: bool) -> Fate {
        let unheard = if is_stopped { Fate::Stopped } else { Fate::Unheard };
        let Some(log) = self.logs.get(&region) else { return unheard };
        let has_passed = log.newest.is_some_and(|it| it.stamp >= stamp);
        match log.stints.trail_of(stint, stamp) {
            Trail::Present => Fate::Stands,
            Trail::Absent if has_passed => Fate::Undone,
            _ if log.feeders.contains(&stint) => Fate::Stands,
            Trail::Unsure if has_passed => Fate::Lost,
            _ => unheard,
        }
    }
}
