//! A cluster's identity, and the forced recoveries that it stands for.
//!
//! Copies of a cluster's folders can go on as a second cluster, as in a restore drill. Nothing in
//! the folders says which of the two is the true one, so no server tries to work that out. Instead
//! the identity is drawn afresh whenever a cluster may be parting from another: when its directory
//! is restored, when it moves to other addresses, and when a recovery is forced.
//!
//! **The directory is the only judge.** A folder may join if its identity is one that the
//! directory's history has had, and two servers link only if they have the same identity.

use std::collections::{BTreeMap, VecDeque};

use meridian_world::RegionId;
use serde::{Deserialize, Serialize};

/// A folder that has missed more renewals than this is refused like a stray one. A recovery of every
/// region takes one for each server.
const MAX_IDENTITIES: usize = 4096;

/// Tells a cluster from the others that have grown from copies of the same world.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity {
    /// How many came before it.
    pub renewals: u32,
    random: u64,
    /// The random part of the identity that the last restore or move gave it, or 0.
    #[serde(default)]
    origin: u64,
}

impl Identity {
    /// Whether only forced recoveries lie between the two, so that neither has left for another directory.
    pub fn has_origin_of(self, other: Self) -> bool {
        self.origin == other.origin
    }
}

/// The identities that a cluster has had, and each region's last forced recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    renewals: u32,
    /// The random parts of the latest identities, the oldest first. A new world's has none.
    identities: VecDeque<u64>,
    /// That of the present identity.
    #[serde(default)]
    origin: u64,
    /// The number of each region's last forced recovery, with which its lineage begins.
    last_recoveries: BTreeMap<RegionId, u32>,
    /// Whether that is complete. The first release listed none, so its regions must each report theirs.
    has_all_lineages: bool,
}

impl History {
    /// The present identity.
    pub fn identity(&self) -> Identity {
        let random = self.identities.back().copied().unwrap_or(0);
        Identity { renewals: self.renewals, random, origin: self.origin }
    }

    /// Whether `identity` is the present one, or one that led to it.
    pub fn includes(&self, identity: Identity) -> bool {
        let age = self.renewals.checked_sub(identity.renewals);
        let random = age.and_then(|age| self.identities.iter().nth_back(age as usize));
        identity.renewals == 0 || random == Some(&identity.random)
    }

    /// Takes a new identity.
    pub fn renew(&mut self, random: u64) {
        self.renewals = self.renewals.saturating_add(1);
        self.identities.push_back(random);
        if self.identities.len() > MAX_IDENTITIES {
            self.identities.pop_front();
        }
    }

    /// Takes a new identity in a restore or a move, after which the original may run on elsewhere.
    pub fn branch(&mut self, random: u64) {
        self.renew(random);
        self.origin = random;
    }

    /// Lists a recovery of `regions` under a new identity. Returns its number, which is at least
    /// `number`, and higher than any before it.
    pub fn add_recovery(&mut self, random: u64, number: u32, regions: &[RegionId]) -> u32 {
        let number = number.max(self.last_recovery().saturating_add(1));
        self.last_recoveries.extend(regions.iter().map(|&region| (region, number)));
        self.renew(random);
        number
    }

    /// Notes that `region` runs in a lineage with this number.
    pub fn add_lineage(&mut self, region: RegionId, number: u32) {
        if number > self.last_recovery_of(region) {
            self.last_recoveries.insert(region, number);
        }
    }

    /// Notes that every region's lineage has been added.
    pub fn note_all_lineages(&mut self) {
        self.has_all_lineages = true;
    }

    /// Whether no region can have been through a recovery that isn't listed.
    pub fn has_all_lineages(&self) -> bool {
        self.has_all_lineages
    }

    /// Each region that was ever recovered, with the number of its last recovery.
    pub fn recoveries(&self) -> impl Iterator<Item = (RegionId, u32)> {
        self.last_recoveries.iter().map(|(&region, &number)| (region, number))
    }

    /// The number of the last recovery of any region, or 0.
    pub fn last_recovery(&self) -> u32 {
        self.last_recoveries.values().copied().max().unwrap_or(0)
    }

    /// The number of the last recovery of `region`, or 0.
    pub fn last_recovery_of(&self, region: RegionId) -> u32 {
        self.last_recoveries.get(&region).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_history_includes_its_own_past_and_nothing_of_a_copy_that_went_another_way() {
        let mut live = History::default();
        let first = live.identity();
        live.renew(1);
        let (backup, mut drill) = (live.identity(), live.clone());
        drill.renew(2);
        assert!(!live.includes(drill.identity()));
        for random in 3..6 {
            live.renew(random);
            assert!([first, backup, live.identity()].iter().all(|&it| live.includes(it)));
            assert!(!live.includes(drill.identity()) && !drill.includes(live.identity()));
        }
    }
}
