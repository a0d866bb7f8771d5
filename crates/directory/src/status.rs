//! The cluster at a glance: the ledger's wishes beside the servers' reports.

mod crowds;
mod slowness;
mod waits;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meridian_placement::{COPIES, Map, Servers};
use meridian_world::{RegionId, ServerId, World};
use serde::{Deserialize, Serialize};

pub use self::crowds::CrowdStatus;
use crate::{
    Directory, Error, Health, KeptCopy, Ledger, Listing, Phase, Profile, Report, Risk, Stopped,
};

/// A server that hasn't reported for this long is shown as silent.
pub(crate) const WAIT: Duration = Duration::from_millis(2500);

const OUT_OF_STEP: &str = "the regions were put back to different moments, as from backups of their \
disks: start every server, and run `meridian recover` to make them agree";

/// What `meridian status` shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The world's config.
    pub world: World,
    /// The ledger's revision.
    pub revision: u64,
    /// How many copies every region has reached.
    pub copies: usize,
    /// The name of the server that was last elected.
    pub coordinator: Option<String>,
    /// Whether a recovery was forced, and its old copies have not been dropped since.
    #[serde(default)]
    pub has_recovered: bool,
    /// What needs an operator's eye. Empty when all is well.
    pub problems: Vec<String>,
    /// Why no forced recovery can be called safe just now, whatever the copies say.
    #[serde(default)]
    pub doubts: Vec<String>,
    /// Every server in the ledger.
    pub servers: Vec<ServerStatus>,
    /// Every region, in order.
    pub regions: Vec<RegionStatus>,
    /// The regions that have helpers, or are booked.
    #[serde(default)]
    pub crowds: Vec<CrowdStatus>,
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
    /// Whether the ledger has noted that no region needs it.
    #[serde(default)]
    pub is_empty: bool,
    /// Whether its process has yet to get to work, as while it reads its log.
    #[serde(default)]
    pub is_starting: bool,
    /// Its process's random number. `None` if it is silent.
    pub incarnation: Option<u64>,
    /// How long that process has run.
    #[serde(default)]
    pub uptime_ms: u64,
    /// Why it takes no part, if it runs and says so. It then counts as silent.
    #[serde(default)]
    pub halted: Option<String>,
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
    /// The live servers whose copies vote, and answer the owner.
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
        let mut status =
            Status::new(&self.ledger()?, self.with_aftermaths(live)?, self.coordinator()?);
        if status.servers.iter().any(|server| server.health.is_none())
            && let Err(error) = self.check_writes()
        {
            status.problems = vec![format!("no server can report, since writes fail: {error}")];
        }
        status.problems.extend(self.store.lack_of_room());
        Ok(status)
    }
}

impl Status {
    /// The status by `reports`, which must come from processes that are alive.
    pub fn new(ledger: &Ledger, reports: Vec<Report>, coordinator: Option<String>) -> Self {
        let (members, outsiders): (Vec<_>, Vec<_>) =
            reports.into_iter().partition(|it| it.halted.is_none() && ledger.believes(it));
        let mut live =
            BTreeMap::from_iter(members.into_iter().map(|it| (it.name().to_owned(), it)));
        let map = ledger.map();
        let servers: Vec<_> = (ledger.listings.iter())
            .map(|(&id, listing)| {
                let name = &listing.profile.name;
                let outsider = outsiders.iter().find(|it| it.name() == name);
                let server = ServerStatus::new(id, listing, live.remove(name), outsider);
                ServerStatus { is_empty: ledger.empty.contains(&id), ..server }
            })
            .collect();
        let doubts = find_doubts(ledger, &servers);
        let regions = RegionStatus::survey(&map, &servers);
        let crowds = CrowdStatus::survey(&map, &servers);
        let (copies, revision, problems) = (map.copies(), map.revision, Vec::new());
        let (has_recovered, planned_copies) = (ledger.has_recovered, map.planned_copies());
        let mut status = Self {
            world: map.world,
            revision,
            copies,
            coordinator,
            has_recovered,
            problems,
            doubts,
            servers,
            regions,
            crowds,
        };
        status.problems.extend(outsiders.iter().filter_map(|it| why_outside(ledger, it)));
        status.problems.extend(status.find_problems(planned_copies));
        if status.regions.iter().any(|region| region.owner.is_none()) {
            let waits = |name| {
                format!(
                    "{name} waits to be admitted, since regions are stopped and servers are silent"
                )
            };
            status.problems.extend(live.into_keys().map(waits));
        }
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

    /// Whether regions have stopped because they were put back to different moments.
    pub fn is_out_of_step(&self) -> bool {
        let healths = self.servers.iter().filter_map(|server| server.health.as_ref());
        healths.flat_map(|health| &health.stopped).any(|it| it.risk == Risk::OutOfStep)
    }

    /// The servers that don't report, though some that do can hear them.
    pub fn cut_off_from_directory(&self) -> impl Iterator<Item = &ServerStatus> {
        let healths = self.servers.iter().filter_map(ServerStatus::health_at_work);
        let silent = self.servers.iter().filter(|server| server.health.is_none());
        silent.filter(move |server| healths.clone().any(|it| !it.unreached.contains(&server.id)))
    }

    /// The name of server `id`, which the ledger may no longer list.
    pub fn name_of(&self, id: ServerId) -> String {
        let server = self.servers.iter().find(|server| server.id == id);
        server.map_or_else(|| format!("server {id}"), |server| server.profile.name.clone())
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
        // Until the ledger has noted it, a region that stopped would wait for them.
        let is_unnoted = named().any(|server| !server.is_empty);
        Remainder {
            regions: regions.count().max(copies).max(is_unnoted.into()),
            clients: live().map(|it| it.clients).sum(),
        }
    }

    fn find_problems(&self, planned_copies: usize) -> Vec<String> {
        let mut problems = Vec::new();
        if self.copies < COPIES {
            let copies = self.copies;
            let why = if copies < planned_copies {
                "until new ones have caught up"
            } else {
                "for lack of failure domains"
            };
            problems.push(format!("copies: {copies} of {COPIES}, {why}"));
        }
        for ServerStatus { profile: Profile { name, .. }, phase, health, halted, .. } in
            &self.servers
        {
            problems.extend(match (health, phase) {
                _ if halted.is_some() => None,
                (None, Phase::Draining) => None,
                (None, Phase::Lost) => Some(format!("{name} is lost: start it, or drain it")),
                (None, _) => Some(format!("{name} is silent")),
                (Some(_), Phase::Lost) => {
                    Some(format!("{name} is lost, though it runs: see its log"))
                }
                (Some(health), _) => (!health.is_ready).then(|| format!("{name} isn't ready")),
            });
        }
        let mut list = |what: &str, is_so: &dyn Fn(&RegionStatus) -> bool| {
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
        // A server that is ready hears from every region.
        let all_run =
            self.servers.iter().any(|it| it.health.as_ref().is_some_and(|it| it.is_ready));
        let ownerless = if all_run {
            "that run, though no owner reports them"
        } else {
            "stopped, with no owner"
        };
        list(ownerless, &|region| region.owner.is_none());
        list("short of a copy", &|r| r.owner.is_some() && r.voters.len() < r.placement.len());
        list("whose copies share a failure domain", &|region| {
            let voters = self.servers.iter().filter(|server| region.voters.contains(&server.id));
            let domains = BTreeSet::from_iter(voters.map(|server| &server.profile.domain));
            // In the middle of a move there is one copy to spare.
            domains.len() < region.voters.len().min(region.placement.len())
        });
        list("waiting to hear from all others after a forced recovery", &|r| r.is_reconciling);
        list("that have met two records for one id, which their owners' logs show", &|r| {
            r.duplicates > 0
        });
        if self.is_out_of_step() {
            problems.push(OUT_OF_STEP.into());
        }
        problems.extend(waits::problems(self));
        problems.extend(self.servers.iter().filter_map(wrong_clock));
        problems.extend(self.servers.iter().filter_map(overdue_certificate));
        problems.extend(slowness::problems(&self.servers));
        problems
    }
}

fn why_outside(ledger: &Ledger, report: &Report) -> Option<String> {
    let server = report.name().to_owned();
    match &report.halted {
        Some(why) => Some(format!("{} has halted: {why}", describe_process(ledger, report))),
        None if ledger.history.includes(report.seen.identity) => None,
        None => Some(Error::LedgerLost { server }.to_string()),
    }
}

/// Its name, unless that would be taken for a server elsewhere, whose folder the operator might then move aside.
fn describe_process(ledger: &Ledger, report: &Report) -> String {
    let (name, address) = (report.name(), &report.profile.peer_address);
    match ledger.id_of(name).and_then(|id| ledger.address_of(id)) {
        Some(listed) if !listed.is_empty() && listed != address => {
            format!(
                "not the server at {listed}, but a process at {address} that is also named {name}"
            )
        }
        _ => name.to_owned(),
    }
}

/// What the ledger knows against the copies that these servers offer.
fn find_doubts(ledger: &Ledger, servers: &[ServerStatus]) -> Vec<String> {
    let doubt = |server: &ServerStatus| {
        let is_passed_over =
            |it: &Stopped| it.last_recovery == 0 && ledger.ordered_in_format_1.contains(&it.region);
        let reason = if server.halted.is_some() {
            "has halted, and may hold changes that no other server has"
        } else if server.health.is_none() && ledger.unheard.contains(&server.id) {
            "has been silent since the directory lost its ledger, and may have gone on from a \
             forced recovery that nobody else knows of"
        } else if server.health.as_ref()?.stopped.iter().any(is_passed_over) {
            "has copies from before a recovery that was ordered under an earlier release"
        } else if ledger.tenures.get(&server.id)?.is_outdated {
            "runs on a data folder that had been replaced, and is out of date"
        } else {
            return None;
        };
        Some(format!("{} {reason}", server.profile.name))
    };
    servers.iter().filter_map(doubt).collect()
}

impl ServerStatus {
    fn health_at_work(&self) -> Option<&Health> {
        self.health.as_ref().filter(|_| !self.is_starting)
    }

    fn new(
        id: ServerId,
        listing: &Listing,
        report: Option<Report>,
        outsider: Option<&Report>,
    ) -> Self {
        // A process that has halted leaves its last report behind.
        let report =
            report.filter(|own| outsider.is_none_or(|it| it.incarnation != own.incarnation));
        let halted = outsider.filter(|_| report.is_none()).and_then(|it| it.halted.clone());
        Self {
            id,
            profile: listing.profile.clone(),
            phase: listing.phase,
            is_empty: false,
            is_starting: report.as_ref().is_some_and(|report| report.is_starting),
            incarnation: report.as_ref().map(|report| report.incarnation),
            uptime_ms: report.as_ref().map_or(0, |report| report.uptime_ms),
            halted,
            health: report.map(|report| report.health),
        }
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
                    region
                        .voters
                        .retain(|voter| live.contains_key(voter) && !owned.absent.contains(voter));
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

fn overdue_certificate(server: &ServerStatus) -> Option<String> {
    let life = server.health.as_ref()?.certificate.filter(|it| it.is_overdue)?;
    Some(format!("{}'s certificate {life}", server.profile.name))
}

fn wrong_clock(server: &ServerStatus) -> Option<String> {
    let error_s = Some(server.health.as_ref()?.clock_error_s).filter(|&it| it != 0)?;
    let (name, way) = (&server.profile.name, if error_s > 0 { "ahead of" } else { "behind" });
    Some(format!("{name}'s clock is {} s {way} the others': set it right", error_s.unsigned_abs()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Owned,
        coordinator::tests::{profile, town},
    };

    /// Servers are in these domains, and server 0 owns every region. Region 5 has these voters.
    fn problems(domains: &str, voters: &[u32], absent: &[u32]) -> Vec<String> {
        let report = |(n, domain): (usize, char)| {
            let mut report = Report::new(Profile { domain: domain.into(), ..profile(n) }, 0);
            report.health.is_ready = true;
            report
        };
        let mut reports = Vec::from_iter(domains.chars().enumerate().map(report));
        let ledger = Ledger::found(7, town(), &reports);
        let ids = |ids: &[u32]| ids.iter().copied().map(ServerId).collect();
        let owned = |region| Owned { region, voters: ids(&[0, 1, 2]), ..Owned::default() };
        let all = &mut reports[0].health.owned;
        all.extend(ledger.world.land.regions().map(owned));
        (all[5].voters, all[5].absent) = (ids(voters), ids(absent));
        Status::new(&ledger, reports, None).problems
    }

    #[test]
    fn regions_whose_owner_is_silent_are_not_called_stopped_while_others_hear_them() {
        let mut reports = Vec::from_iter((0..3).map(|server| Report::new(profile(server), 0)));
        let ledger = Ledger::found(7, town(), &reports);
        reports.remove(0);
        for (is_ready, words) in [(false, "regions stopped"), (true, "regions that run")] {
            reports[0].health.is_ready = is_ready;
            let problems = Status::new(&ledger, reports.clone(), None).problems;
            assert!(problems.last().unwrap().starts_with(words), "{problems:?}");
        }
    }

    #[test]
    fn a_slow_server_is_named_with_its_cause_and_so_is_a_network_that_is_slow_for_all() {
        let slowness = |slow_for, round_trips_ms: [u64; 3]| {
            let mut reports = Vec::from_iter((0..3).map(|server| Report::new(profile(server), 0)));
            let ledger = Ledger::found(7, town(), &reports);
            reports
                .iter_mut()
                .zip(round_trips_ms)
                .for_each(|(it, ms)| it.health.round_trip_ms = ms);
            reports[0].health.slow_for = slow_for;
            slowness::problems(&Status::new(&ledger, reports, None).servers)
        };
        assert_eq!(slowness(None, [300, 1, 1]), [""; 0]);
        let one = slowness(Some(meridian_world::Cause::Network), [300, 1, 1]);
        assert!(
            matches!(&one[..], [it] if it.contains("waiting for its network") && it.contains("300 ms"))
        );
        assert!(
            matches!(&slowness(None, [30, 25, 1])[..], [it] if it.starts_with("most servers take 25 ms"))
        );
    }

    #[test]
    fn a_voter_that_runs_and_does_not_answer_is_no_copy() {
        assert_eq!(problems("abc", &[0, 1, 2], &[]), [""; 0]);
        assert_eq!(problems("abc", &[0, 1, 2], &[2]), ["regions short of a copy: [5]"]);
    }

    #[test]
    fn copies_that_share_a_domain_are_named_unless_one_is_spare() {
        assert_eq!(problems("abca", &[0, 1, 2, 3], &[]), [""; 0]);
        for (voters, absent) in [(&[0, 1, 3][..], &[][..]), (&[0, 1, 2, 3], &[2])] {
            let said = problems("abca", voters, absent);
            assert_eq!(said, ["regions whose copies share a failure domain: [5]"]);
        }
    }
}
