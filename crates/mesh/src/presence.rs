//! What each server tells all the others about its viewers, with every heartbeat.

use meridian_world::{Land, RegionId, ServerId};
use serde::{Deserialize, Serialize};

use crate::Load;

/// What serving viewers costs in 100 ms: their frames' bytes, and an allowance for each write.
pub type Work = u64;

/// How fit a server is to take viewers, from worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    /// Its front has said nothing for too long, so its views are not running.
    #[default]
    Stalled,
    /// It is far slower than its peers, so its clients, views and regions are to go to them.
    Slow,
    /// It is draining, cut off from most of the cluster, or catching up after a long absence.
    Unavailable,
    /// It has only just become available, and takes viewers only if nobody else can.
    OnProbation,
    /// It has been available for a while.
    Healthy,
}

/// One server's offer to compute views. A view is opened only on a server that lists its region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// How fit it is.
    pub health: Health,
    /// The work of all its viewers and writers.
    pub work: Work,
    /// How well its machine keeps up with that work.
    pub load: Load,
    /// How many thousandths of a core it has been using.
    pub millicores: u16,
    /// Whether it is too overloaded for new players.
    pub refuses_logins: bool,
    /// The regions that it serves as their primary or standby, and has mirrored in full.
    pub ready: Vec<RegionId>,
    /// Those that it serves, and has yet to mirror in full.
    pub loading: Vec<RegionId>,
    /// Other servers' crowded regions whose viewers it takes.
    pub helping: Vec<RegionId>,
    /// Those whose viewers it will take, once it mirrors them.
    pub preparing: Vec<RegionId>,
    /// Whom it asks to help with which region.
    pub invitations: Vec<(RegionId, ServerId)>,
}

impl Presence {
    /// Its load, unless it was found slow. It then has no work, so a low load would say nothing.
    pub fn working_load(&self) -> Option<Load> {
        (self.health != Health::Slow).then_some(self.load)
    }

    /// Whether its regions are on the land, and its work can be added up without overflow.
    pub fn is_sound(&self, land: &Land) -> bool {
        let listed = [&self.ready, &self.loading, &self.helping, &self.preparing];
        let invited = self.invitations.iter().map(|(region, _)| region);
        self.work < 1 << 44 && listed.into_iter().flatten().chain(invited).all(|&it| land.has(it))
    }
}
