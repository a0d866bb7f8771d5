//! The cluster at a glance: the ledger's wishes beside the servers' reports.

use std::{collections::BTreeMap, time::Duration};

use meridian_placement::{COPIES, Map, Servers};
use meridian_world::{RegionId, ServerId, World};
use serde::{Deserialize, Serialize};

use crate::{Directory, Error, Health, KeptCopy, Ledger, Phase, Profile, Report};

/// A server that hasn't reported for this long is shown as silent.
const WAIT: Duration = Duration::from_millis(2500);

/// What `meridian status` shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The world's config.
    pub world: World,
    /// The ledger's revision.
    pub revision: u64,
    /// How many copies each region is meant to have.
    pub copies: usize,
    /// The name of the server that was last elected.
    pub coordinator: Option<String>,
    /// Whether a recovery was forced, and its old copies have not been dropped since.
    #[serde(default)]
    pub has_recovered: bool,
    /// What needs an operator's eye. Empty when all is well.
    pub problems: Vec<String>,
    /// Every server in the ledger.
    pub servers: Vec<ServerStatus>,
    /// Every region, in order.
    pub regions: Vec<RegionStatus>,
}

/// One server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerStatus {
    /// Its id.
    pub id: ServerId,
    /// Its name and addresses.
    #[serde(flatten)]
    pub profile: Profile,
    /// What the ledger says of it.
    pub phase: Phase,
    /// Its process's random number. `None` if it is silent.
    pub incarnation: Option<u64>,
    /// What it says of itself. `None` if it is silent.
    pub health: Option<Health>,
}

/// One region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegionStatus {
    /// Which region.
    pub region: RegionId,
    /// Where it belongs, the owner first.
    pub placement: Servers,
    /// The live server that owns it.
    pub owner: Option<ServerId>,
    /// The live servers whose copies vote, as far as the owner knows.
    pub voters: Servers,
    /// As in [`Owned`](crate::Owned).
    #[serde(default)]
    pub epoch: Option<u64>,
    /// The same.
    #[serde(default)]
    pub is_reconciling: bool,
    /// The same.
    #[serde(default)]
    pub duplicates: usize,
}

/// What draining servers have yet to hand over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Remainder {
    /// Regions that may still need them.
    pub regions: usize,
    /// Their clients.
    pub clients: usize,
}

impl Remainder {
    /// Whether nothing remains.
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }
}

impl Directory {
    /// Waits for a fresh report from each server, which takes a second or two.
    pub fn status(&self) -> Result<Status, Error> {
        let listings = self.ledger()?.listings;
        let live = self.live_reports(WAIT, |live| {
            listings.values().all(|listing| live.contains_key(&listing.profile.name))
        })?;
        Ok(Status::new(&self.ledger()?, live.into_values().collect(), self.coordinator()?))
    }
}

impl Status {
    /// The status by `reports`, which must come from processes that are alive.
    pub fn new(ledger: &Ledger, reports: Vec<Report>, coordinator: Option<String>) -> Self {
        let mut live: BTreeMap<_, _> =
            reports.into_iter().map(|it| (it.profile.name.clone(), it)).collect();
        let map = ledger.map();
        let servers: Vec<_> = (ledger.listings.iter())
            .map(|(&id, listing)| ServerStatus {
                id,
                profile: listing.profile.clone(),
                phase: listing.phase,
                incarnation: live.get(&listing.profile.name).map(|report| report.incarnation),
                health: live.remove(&listing.profile.name).map(|report| report.health),
            })
            .collect();
        let regions = RegionStatus::survey(&map, &servers);
        let (copies, revision, problems) = (map.copies(), map.revision, Vec::new());
        let has_recovered = !ledger.recoveries.is_empty();
        let mut status = Self {
            world: map.world,
            revision,
            copies,
            coordinator,
            has_recovered,
            problems,
            servers,
            regions,
        };
        status.problems = status.find_problems();
        status
    }

    /// Whether every region is owned and copied just where it belongs.
    pub fn is_settled(&self) -> bool {
        self.regions.iter().all(RegionStatus::is_settled)
    }

    /// Rises with each forced recovery. It is the highest that any region reports.
    pub fn epoch(&self) -> u64 {
        self.regions.iter().filter_map(|region| region.epoch).max().unwrap_or(0)
    }

    /// Whether every region runs, and has settled its ids since the last forced recovery.
    pub fn is_reconciled(&self) -> bool {
        let epoch = Some(self.epoch());
        self.regions.iter().all(|region| region.epoch == epoch && !region.is_reconciling)
    }

    /// The copies that running servers have set aside after forced recoveries.
    pub fn kept_copies(&self) -> impl Iterator<Item = (ServerId, KeptCopy)> {
        self.servers.iter().flat_map(|server| {
            server.health.iter().flat_map(|health| &health.kept).map(|&copy| (server.id, copy))
        })
    }

    /// What keeps the servers with these names from being stopped for good.
    pub fn remainder(&self, names: &[&str]) -> Remainder {
        let named = || self.servers.iter().filter(|server| names.contains(&&*server.profile.name));
        let regions = self.regions.iter().filter(|region| {
            let mut servers = region.placement.iter().chain(&region.voters);
            // Only a region with all its copies elsewhere is known not to need them.
            region.voters.len() < region.placement.len()
                || servers.any(|id| named().any(|server| server.id == *id))
        });
        let live = || named().filter_map(|server| server.health.as_ref());
        // A copy is dismissed only once the other disks know that it left. Until then, a
        // recovery would wait for it.
        let copies = live().map(|health| health.copies).max().unwrap_or(0);
        Remainder {
            regions: regions.count().max(copies),
            clients: live().map(|it| it.clients).sum(),
        }
    }

    fn find_problems(&self) -> Vec<String> {
        let mut problems = Vec::new();
        if self.copies < COPIES {
            let copies = self.copies;
            problems.push(format!("copies: {copies} of {COPIES}, for lack of failure domains"));
        }
        for ServerStatus { profile: Profile { name, .. }, phase, health, .. } in &self.servers {
            problems.extend(match (health, phase) {
                (None, Phase::Draining) => None,
                (None, Phase::Lost) => Some(format!("{name} is lost: start it, or drain it")),
                (None, _) => Some(format!("{name} is silent")),
                (Some(health), _) => (!health.is_ready).then(|| format!("{name} isn't ready")),
            });
        }
        let mut list = |what: &str, is_so: fn(&RegionStatus) -> bool| {
            let found: Vec<_> =
                self.regions.iter().filter(|r| is_so(r)).map(|r| r.region.0).collect();
            if !found.is_empty() {
                let (first, more) = found.split_at(found.len().min(16));
                let more = if more.is_empty() {
                    String::new()
                } else {
                    format!(" and {} more", more.len())
                };
                problems.push(format!("regions {what}: {first:?}{more}"));
            }
        };
        list("stopped, with no owner", |region| region.owner.is_none());
        list("short of a copy", |r| r.owner.is_some() && r.voters.len() < r.placement.len());
        list("waiting to hear from all others after a forced recovery", |r| r.is_reconciling);
        list("that have met two records for one id, which their owners' logs show", |r| {
            r.duplicates > 0
        });
        problems.extend(self.servers.iter().filter_map(wrong_clock));
        problems
    }
}

impl RegionStatus {
    fn survey(map: &Map, servers: &[ServerStatus]) -> Vec<Self> {
        let live: BTreeMap<_, _> = servers
            .iter()
            .filter_map(|server| Some((server.id, server.health.as_ref()?)))
            .collect();
        let mut regions: Vec<_> = (map.world.land.regions().zip(map.placement.clone()))
            .map(|(region, placement)| Self {
                region,
                placement,
                owner: None,
                voters: Servers::new(),
                epoch: None,
                is_reconciling: false,
                duplicates: 0,
            })
            .collect();
        for (&id, health) in &live {
            for owned in &health.owned {
                if let Some(region) = regions.get_mut(owned.region.index()) {
                    region.owner = Some(id);
                    (region.epoch, region.is_reconciling) = (owned.epoch, owned.is_reconciling);
                    region.duplicates = owned.duplicates;
                    region.voters = owned.voters.clone();
                    region.voters.retain(|voter| live.contains_key(voter));
                }
            }
        }
        regions
    }

    /// Whether it is owned and copied just where it belongs.
    pub fn is_settled(&self) -> bool {
        self.owner.as_ref() == self.placement.first()
            && self.voters.len() == self.placement.len()
            && self.voters.iter().all(|voter| self.placement.contains(voter))
    }
}

fn wrong_clock(server: &ServerStatus) -> Option<String> {
    let error_s = Some(server.health.as_ref()?.clock_error_s).filter(|&it| it != 0)?;
    let (name, way) = (&server.profile.name, if error_s > 0 { "ahead of" } else { "behind" });
    Some(format!("{name}'s clock is {} s {way} the others': set it right", error_s.unsigned_abs()))
}
