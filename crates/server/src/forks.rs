//! Which of two servers stops, once their copies of a region are found to have forked.
//!
//! Neither copy acts on the other's messages, so nothing is harmed meanwhile. The server that finds
//! the fork tells the other how its copy stands, and is told the same in return. The world that runs
//! goes on, and the copy that came to it stops.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{RegionId, ServerId};
use serde::{Deserialize, Serialize};

/// How one of the two copies stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForkNotice {
    pub region: RegionId,
    /// Whether it votes. No vote outlives its process, so a group has taken it in since it started.
    pub is_voter: bool,
    pub uptime: Duration,
    pub is_answer: bool,
}

#[derive(Default)]
pub struct Forks {
    /// For each region that doesn't run here, the first server whose copy had forked.
    rivals: BTreeMap<RegionId, ServerId>,
}

impl Forks {
    /// Whether this server is the one to stop.
    pub fn gives_way(&mut self, ours: ForkNotice, peer: ServerId, theirs: ForkNotice) -> bool {
        let region = ours.region;
        if ours.is_voter {
            self.rivals.remove(&region);
            return theirs.is_voter && ours.uptime < theirs.uptime;
        }
        // After a power cut nobody votes, and then two copies outweigh one.
        let first_rival = || {
            tracing::error!(%region, %peer, "two copies have forked; stop the one from a backup");
            peer
        };
        theirs.is_voter || *self.rivals.entry(region).or_insert_with(first_rival) != peer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn copy(is_voter: bool, uptime_s: u64) -> ForkNotice {
        let uptime = Duration::from_secs(uptime_s);
        ForkNotice { region: RegionId(0), is_voter, uptime, is_answer: false }
    }

    #[test]
    fn a_voter_outweighs_a_copy_that_has_no_vote_and_a_younger_voter() {
        for (stays, stops) in [(copy(true, 1), copy(false, 9)), (copy(true, 9), copy(true, 1))] {
            assert!(!Forks::default().gives_way(stays, ServerId(1), stops));
            assert!(Forks::default().gives_way(stops, ServerId(0), stays));
        }
    }

    #[test]
    fn where_nobody_votes_it_takes_two_other_copies() {
        let (mut forks, idle) = (Forks::default(), copy(false, 1));
        let verdicts = [1, 1, 2].map(|peer| forks.gives_way(idle, ServerId(peer), idle));
        assert_eq!(verdicts, [false, false, true]);
    }
}
