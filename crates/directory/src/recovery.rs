//! What servers say, and are told, about forced recovery.

use std::time::Duration;

use meridian_placement::Servers;
use meridian_world::{Moment, ObjectId, RegionId};
use serde::{Deserialize, Serialize};

/// An order that hasn't been carried out so long after the report that it answers never is. By then
/// the operator may have given up, and brought the region back in another way.
pub const ORDERS_LAPSE_AFTER: Duration = Duration::from_secs(10);

/// A region that can't go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stopped {
    /// Which region.
    pub region: RegionId,
    /// The last entry in this server's copy of its log.
    pub last_entry: u64,
    /// The servers that it waits for, which are silent or came back empty.
    pub missing: Servers,
    /// The servers that may hold a copy, and that this server can't hear.
    #[serde(default, skip_serializing_if = "Servers::is_empty")]
    pub unheard: Servers,
    /// What a restart from this server's copy could lose.
    #[serde(default)]
    pub risk: Risk,
    /// The number of the region's last forced recovery, as far as this server knows, or 0.
    #[serde(default)]
    pub last_recovery: u32,
    /// The number of the last forced recovery that this copy's log has been through, or 0.
    #[serde(default)]
    pub lineage: u32,
    /// If the region would restart from this copy by itself, had a recovery not passed it over:
    /// the servers that have just shown their copies.
    #[serde(default)]
    pub could_restart_with: Option<Servers>,
}

impl Stopped {
    fn checksum(&self) -> u32 {
        crc32fast::hash(&serde_json::to_vec(self).expect("it has no maps"))
    }
}

/// Whether a forced recovery can lose acknowledged changes, and why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Risk {
    /// It can't: too few copies are missing to have acknowledged anything by themselves.
    MinorityAbsent,
    /// Enough copies are missing to have done so.
    #[default]
    MajorityAbsent,
    /// A server remembers that more was acknowledged than the copy holds.
    Outdated,
    /// An earlier forced recovery chose another copy, which may have acknowledged anything since.
    PassedOver,
    /// The regions were put back to different moments, so some have lost the end of their logs.
    OutOfStep,
    /// There is no copy, so the region would start empty.
    NoCopy,
}

/// An order to restart a stopped region from one copy, and lose whatever only the others had.
///
/// It holds only for the very process, and the very state, that the operator was shown. The
/// survivor must take it out of the ledger before acting on it, so it is carried out once at most.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The survivor's process.
    pub incarnation: u64,
    /// How long that had run when it reported.
    #[serde(default)]
    pub uptime_ms: u64,
    /// What it reported. In the ledger this has no lists of servers, each of which may name them all.
    pub stopped: Stopped,
    /// Of all that it reported, with those lists.
    #[serde(default)]
    checksum: u32,
}

impl Recovery {
    /// The order for a process that reported `stopped` at that uptime.
    pub fn new(incarnation: u64, uptime_ms: u64, stopped: &Stopped) -> Self {
        Self { incarnation, uptime_ms, stopped: stopped.clone(), checksum: stopped.checksum() }
    }

    /// Without the lists of servers.
    pub fn abridged(&self) -> Self {
        let (missing, unheard, could_restart_with) = Default::default();
        Self { stopped: Stopped { missing, unheard, could_restart_with, ..self.stopped }, ..*self }
    }

    /// The whole order, if the region is among `stopped`, just as it was reported.
    pub(crate) fn completed_from(&self, stopped: &[Stopped]) -> Option<Self> {
        let stopped = stopped.iter().find(|it| it.region == self.stopped.region)?;
        (stopped.checksum() == self.checksum).then(|| Self { stopped: stopped.clone(), ..*self })
    }

    /// By the survivor's uptime.
    pub(crate) fn lapses_at(&self) -> Moment {
        Moment(self.uptime_ms.saturating_mul(1000).min(u64::MAX / 2)) + ORDERS_LAPSE_AFTER
    }
}

/// Orders that the ledger now lists as carried out, and that this server must carry out at once.
#[derive(Debug)]
pub struct Permit {
    /// The number of the recovery.
    pub number: u32,
    /// The regions to restart.
    pub regions: Vec<RegionId>,
}

/// A copy of a region that a forced recovery didn't choose, and that its server has set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptCopy {
    /// Which region.
    pub region: RegionId,
    /// Tells it from copies that other recoveries of the region passed over.
    pub lineage: u64,
    /// The last entry in its log.
    pub last_entry: u64,
}

/// What the last forced recovery did to the ids of one home.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Affected {
    /// The home.
    pub home: RegionId,
    /// No region has them any more.
    pub gone: Ids,
    /// They live on from a copy that may lack their last changes.
    pub restored: Ids,
    /// A recovered region's record of them was out of date, and was dropped.
    pub superseded: Ids,
}

/// A list of ids, which may have been cut short to fit into a report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ids {
    /// How long the whole list is.
    pub count: usize,
    /// Its start.
    pub first: Vec<ObjectId>,
}
