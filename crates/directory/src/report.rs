//! What a server says about itself.

use std::{collections::BTreeSet, fmt};

use meridian_placement::Servers;
use meridian_world::{Cause, RegionId, ServerId};
use serde::{Deserialize, Serialize};

use crate::{Affected, KeptCopy, Stopped, generation::Generation, ledger::Progress};

/// What an operator gives a server, and the others need to know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Unique in the cluster. A server that has lost its disk gets its id back by this name.
    pub name: String,
    /// `host:port`, for other servers.
    pub peer_address: String,
    /// For clients.
    pub client_url: String,
    /// For operators.
    pub admin_url: String,
    /// Servers that may fail together share a domain.
    pub domain: String,
    /// The id of its running kernel, if it was given no domain. `domain` is then its host, and the
    /// ledger lists it in the domain of its machine. A listing has no kernel.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kernel: Option<String>,
}

/// One process's sign of life. It is also how a new server asks to join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Who it is.
    pub profile: Profile,
    /// The cluster that its data folder belongs to, and its id there.
    pub belongs_to: Option<(u64, ServerId)>,
    /// Drawn at random when its data folder was empty.
    #[serde(default)]
    pub folder: u64,
    /// The last that it has saved in that folder.
    #[serde(default)]
    pub(crate) generation: Generation,
    /// Drawn at random when the process started.
    pub incarnation: u64,
    /// For operators.
    pub pid: u32,
    /// How long the process has run.
    pub uptime_ms: u64,
    /// Whether it has yet to give its health: it waits to be admitted, or reads its log.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_starting: bool,
    /// How much of its uptime that has taken.
    #[serde(default)]
    pub(crate) start_ms: u64,
    /// Whether it was paused or without its directory so lately that its health may be from before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_just_back: bool,
    /// Whether it has been ready, or founded the world, since it was last away like that.
    #[serde(default)]
    pub(crate) has_seen_world_run: bool,
    /// How far the ledgers went that it has seen.
    #[serde(default)]
    pub(crate) seen: Progress,
    /// For how long it has reported without a break.
    #[serde(default)]
    pub steady_ms: u64,
    /// Why it takes no part in the cluster, though it runs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub halted: Option<String>,
    /// Whether it was asked to stop, and waits for others to take its work.
    pub is_leaving: bool,
    /// Whether the lists of its health that a recovery has left are under a key of their own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_aftermath: bool,
    /// How it is doing.
    pub health: Health,
}

/// A halted server reports under its name with this ending, and leaves the name itself to others.
pub(crate) const HALTED: &str = "/halted";

impl Report {
    /// Its server's name, also if that has halted.
    pub(crate) fn name(&self) -> &str {
        let name = &self.profile.name;
        name.strip_suffix(HALTED).filter(|_| self.halted.is_some()).unwrap_or(name)
    }

    pub(crate) fn new(profile: Profile, incarnation: u64) -> Self {
        Self {
            profile,
            belongs_to: None,
            folder: 0,
            generation: Generation::default(),
            incarnation,
            pid: std::process::id(),
            uptime_ms: 0,
            is_starting: false,
            start_ms: 0,
            is_just_back: false,
            has_seen_world_run: false,
            seen: Progress::default(),
            steady_ms: 0,
            halted: None,
            is_leaving: false,
            has_aftermath: false,
            health: Health::default(),
        }
    }
}

/// How a running server is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The revision of the map that it follows.
    pub revision: u64,
    /// Whether it hears from every region, and has caught up on those that it holds.
    pub is_ready: bool,
    /// Whether it takes no clients from a load balancer yet, since its data folder is new, and the
    /// regions have not had all their copies since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_new: bool,
    /// The other servers in that map that it doesn't hear, not even through a third.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unreached: BTreeSet<ServerId>,
    /// Its clients, viewers or not.
    pub clients: usize,
    /// How far its wall clock is ahead of most others', or 0 if it is right.
    #[serde(default)]
    pub clock_error_s: i64,
    /// How long the certificate lasts that it shows to clients, if that is the operator's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate: Option<CertificateLife>,
    /// What it waits for, while it is so much slower than its peers that they have its work.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slow_for: Option<Cause>,
    /// The median round trip to the servers that it works with.
    #[serde(default)]
    pub round_trip_ms: u64,
    /// Its viewers.
    pub viewers: usize,
    /// How many viewers of a city it is planned to hold.
    #[serde(default)]
    pub seats: u32,
    /// How many of those seats all its work takes.
    #[serde(default)]
    pub seats_taken: u32,
    /// Its part in each crowd whose team it is in.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub crowds: Vec<CrowdShare>,
    /// How many regions it holds a copy of.
    pub copies: usize,
    /// The regions that belong on it, and of which it has no copy yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lacking: Vec<RegionId>,
    /// The regions that it owns.
    pub owned: Vec<Owned>,
    /// The stopped regions of which it holds the best copy that is left.
    pub stopped: Vec<Stopped>,
    /// The copies that it has set aside, since forced recoveries chose others.
    #[serde(default)]
    pub kept: Vec<KeptCopy>,
    /// What the last forced recovery did to the ids whose homes it owns.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub affected: Vec<Affected>,
}

impl Health {
    /// So many regions are named as the busiest.
    pub const BUSIEST: usize = 5;

    /// The load of each of its busiest regions, highest first. Idle ones are left out.
    pub fn busiest(&self) -> Vec<(u64, RegionId)> {
        let loads = self.owned.iter().filter_map(|it| Some((it.load?, it.region)));
        let mut loads = Vec::from_iter(loads.filter(|(load, _)| *load > 0));
        loads.sort_unstable_by(|a, b| b.cmp(a));
        loads.truncate(Self::BUSIEST);
        loads
    }
}

/// How near a certificate is to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateLife {
    /// It is negative after the end.
    pub left_s: i64,
    /// Whether it should have been renewed by now.
    pub is_overdue: bool,
}

impl CertificateLife {
    /// Whether clients refuse it.
    pub fn has_expired(self) -> bool {
        self.left_s < 0
    }
}

impl fmt::Display for CertificateLife {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.has_expired() {
            true => write!(f, "has expired, so no client can connect: renew it"),
            false => write!(f, "ends in {:.1} days: renew it", self.left_s as f64 / 86_400.0),
        }
    }
}

/// One server's part in a crowd.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrowdShare {
    /// The crowd's region.
    pub region: RegionId,
    /// How many of its viewers this server has.
    pub viewers: u32,
    /// Whether the server has mirrored the region, so that it takes viewers.
    pub is_ready: bool,
}

/// A region, as its owner sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owned {
    /// Which region.
    pub region: RegionId,
    /// The work that it brings its owner, in changes a second or their equivalent.
    /// `None` just after a change of owner.
    pub load: Option<u64>,
    /// The servers whose copies vote.
    pub voters: Servers,
    /// Those of them that don't answer the owner, or have lost their votes in a restart.
    #[serde(default, skip_serializing_if = "Servers::is_empty")]
    pub absent: Servers,
    /// The number of the last forced recovery that its log has been through, or 0. In a report it
    /// is also 0 if the server's history has that recovery.
    #[serde(default)]
    pub last_recovery: u32,
    /// Rises with each forced recovery that the region hears of. `None` just after a change of owner.
    #[serde(default)]
    pub epoch: Option<u64>,
    /// Whether it has yet to hear from every other region since the last of those.
    #[serde(default)]
    pub is_reconciling: bool,
    /// For how many ids it has met a second record, and set one aside. Any at all means a bug.
    #[serde(default)]
    pub duplicates: usize,
}
