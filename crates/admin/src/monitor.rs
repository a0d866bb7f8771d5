//! Taking a running server's health.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use meridian_directory::{Affected, CrowdShare, Health, KeptCopy, Owned};
use meridian_node::{FrontCounters, HostCounters, ViewsCounters};
use meridian_placement::{Map, Standing};
use meridian_replication::{Counters, Role, Status};
use meridian_server::{Rounds, Server, Tracer};
use meridian_world::{Ban, HashMap, HashSet, RegionId, ServerId};

use crate::recovery;

/// A disk that has held its server up for this long has hung, or crawls. Its server still answers
/// heartbeats, so nothing else would show that its copies are of no use.
const DISK_STUCK_AFTER: Duration = Duration::from_secs(10);

/// Examines one server again and again, and turns its counts into rates.
pub struct Monitor {
    me: ServerId,
    examined_at: Instant,
    /// For each region that it owned then, the work done for it so far.
    work: HashMap<RegionId, u64>,
    takes_clients: bool,
    is_disk_stuck: bool,
}

/// All that one examination finds.
#[derive(Clone, Debug)]
pub struct Vitals {
    /// What the directory is told.
    pub health: Health,
    /// The rest of that. It names objects, so it stays off the paths that ask for no token.
    pub affected: Vec<Affected>,
    /// Whether it has been ready, and open ever since, leaving aside regions that have stopped.
    /// What makes a working server unready, a new map or a region with no owner, does so to all, and
    /// a load balancer must not drop them all.
    pub(crate) takes_clients: bool,
    pub(crate) front: FrontCounters,
    pub(crate) views: ViewsCounters,
    pub(crate) host: HostCounters,
    pub(crate) replication: Counters,
    pub(crate) rounds: Rounds,
    pub(crate) tracer: Tracer,
    pub(crate) handoffs_in_flight: usize,
    pub(crate) regions_unheard: usize,
    pub(crate) regions_under_replicated: usize,
}

/// How a region that is owned here, and open, stands.
#[derive(Clone, Copy)]
struct Condition {
    epoch: u64,
    is_reconciling: bool,
    duplicates: usize,
}

/// What is read on the host's thread, in one call.
struct HostFindings {
    replicas: Vec<Status>,
    work: HashMap<RegionId, u64>,
    counters: HostCounters,
    replication: Counters,
    handoffs_in_flight: usize,
    conditions: HashMap<RegionId, Condition>,
    kept: Vec<KeptCopy>,
    affected: Vec<Affected>,
    unreached: BTreeSet<ServerId>,
    misses_a_newcomer: bool,
}

impl HostFindings {
    fn of(host: &meridian_node::Host, servers: usize) -> Self {
        Self {
            replicas: host.replicas().status().collect(),
            work: host.work_by_region().collect(),
            counters: host.counters(),
            replication: host.replicas().counters(),
            handoffs_in_flight: host.owned_regions().map(|region| region.departed_count()).sum(),
            conditions: conditions(host),
            kept: recovery::kept_copies(host),
            affected: recovery::affected(host, servers),
            unreached: host.unreached().collect(),
            misses_a_newcomer: host.misses_a_newcomer(),
        }
    }
}

impl Monitor {
    /// A monitor of the server `me`.
    pub fn new(me: ServerId) -> Self {
        Self {
            me,
            examined_at: Instant::now(),
            work: HashMap::default(),
            takes_clients: false,
            is_disk_stuck: false,
        }
    }

    /// How the server is doing by `map`, unless it is too busy or too broken to say.
    /// `is_new` is as in [`Health`].
    pub fn examine(&mut self, server: &Server, map: &Map, is_new: bool) -> Option<Vitals> {
        if self.finds_disk_stuck(server) {
            return None;
        }
        let servers = map.members.len();
        let found = server.probe().with_host(move |host| HostFindings::of(host, servers))?;
        let HostFindings { replicas, counters: host, .. } = found;
        let (front, regions_heard, [is_open, is_settled, awaits_bans]) = front_of(server)?;
        let (seats, seats_taken, crowds) = seating_of(server)?;
        let (views, stopped) = server.probe().with_views(|views| {
            (views.counters(), Vec::from_iter(views.server().mirror().stopped_regions()))
        })?;

        let is_placed_here = |region| map.servers_of(region).contains(&self.me);
        let votes =
            replicas.iter().filter(|it| it.role != Role::Learner && is_placed_here(it.region));
        let placed = || map.world.land.regions().filter(|&region| is_placed_here(region));
        let held = HashSet::from_iter(replicas.iter().filter(|it| it.last > 0).map(|it| it.region));
        let regions_unheard = map.world.land.region_count() - regions_heard.len();
        let is_serving = map.members[&self.me].standing == Standing::Serving;
        let is_ready = regions_unheard == 0
            && votes.count() == placed().count()
            && ((is_settled && !awaits_bans) || !is_serving);
        // After a power cut some regions may wait for an operator, and the rest must be served.
        let is_excused = |it: &Status| it.leader.is_none() && stopped.contains(&it.region);
        let mut own = replicas.iter().filter(|it| is_placed_here(it.region));
        let keepers = Ban::keepers(&map.world.land);
        let serves_the_rest = (1..map.world.land.region_count()).contains(&stopped.len())
            && regions_unheard == stopped.len()
            && !(awaits_bans && keepers.iter().any(|it| regions_heard.contains(it)))
            && own.all(|it| it.role != Role::Learner || is_excused(it));
        // Regions that look stopped from here may run on a server that an old map lacks.
        let is_left_behind = found.misses_a_newcomer && regions_unheard > 0;
        self.takes_clients = is_serving
            && is_open
            && !is_new
            && !is_left_behind
            && (self.takes_clients || is_ready || serves_the_rest);
        let health = Health {
            revision: map.revision,
            is_ready,
            is_new,
            unreached: found.unreached,
            clients: front.sessions.connections,
            clock_error_s: host.clock_error_s,
            certificate: None,
            slow_for: host.slow_for,
            round_trip_ms: host.round_trip.as_millis() as u64,
            viewers: views.views.views,
            seats,
            seats_taken,
            crowds,
            copies: held.len(),
            lacking: placed().filter(|region| !held.contains(region)).collect(),
            owned: self.owned(&replicas, found.work, &found.conditions),
            stopped: replicas.iter().filter_map(recovery::stopped).collect(),
            kept: found.kept,
            affected: Vec::new(),
        };
        Some(Vitals {
            health,
            affected: found.affected,
            takes_clients: self.takes_clients,
            front,
            views,
            host,
            replication: found.replication,
            rounds: server.rounds(),
            tracer: server.probe().tracer().clone(),
            handoffs_in_flight: found.handoffs_in_flight,
            regions_unheard,
            regions_under_replicated: replicas.iter().filter(is_unsettled).count(),
        })
    }

    fn finds_disk_stuck(&mut self, server: &Server) -> bool {
        let is_stuck = server.saving_for() >= DISK_STUCK_AFTER;
        if !std::mem::replace(&mut self.is_disk_stuck, is_stuck) && is_stuck {
            tracing::error!(
                "writes to the log have held the server up for {DISK_STUCK_AFTER:?}; check the disk"
            );
        }
        is_stuck
    }

    /// The regions that are owned here, given the `work` done for each so far and, for those that
    /// are open, each one's condition.
    fn owned(
        &mut self,
        replicas: &[Status],
        work: HashMap<RegionId, u64>,
        conditions: &HashMap<RegionId, Condition>,
    ) -> Vec<Owned> {
        let span_s =
            std::mem::replace(&mut self.examined_at, Instant::now()).elapsed().as_secs_f64();
        let earlier = std::mem::replace(&mut self.work, work);
        let owned = replicas.iter().filter_map(|replica| {
            let (region, voters) = (replica.region, replica.voters[..].into());
            let done = self.work.get(&region)?;
            let load = earlier.get(&region).and_then(|earlier| done.checked_sub(*earlier));
            let load = load.map(|work| (work as f64 / span_s) as u64);
            let condition = conditions.get(&region);
            Some(Owned {
                region,
                voters,
                absent: (replica.voters.iter().copied())
                    .filter(|it| !replica.working.contains(it))
                    .collect(),
                load,
                last_recovery: replica.last_recovery,
                epoch: condition.map(|it| it.epoch),
                is_reconciling: condition.is_some_and(|it| it.is_reconciling),
                duplicates: condition.map_or(0, |it| it.duplicates),
            })
        });
        owned.collect()
    }
}

fn conditions(host: &meridian_node::Host) -> HashMap<RegionId, Condition> {
    HashMap::from_iter(host.owned_regions().map(|region| {
        let is_reconciling = region.awaited_regions().next().is_some();
        let (epoch, duplicates) = (region.epoch(), region.duplicates().count());
        (region.id(), Condition { epoch, is_reconciling, duplicates })
    }))
}

fn is_unsettled(replica: &&Status) -> bool {
    replica.role == Role::Leader && !replica.is_settled
}

/// Its front's counters, the regions whose owners that knows, and whether it is open, is ready, and awaits the bans.
fn front_of(server: &Server) -> Option<(FrontCounters, HashSet<RegionId>, [bool; 3])> {
    server.probe().with_front(|front| {
        let heard = HashSet::from_iter(front.owners().map(|(region, _)| region));
        let state = [front.is_open(), front.is_ready(), front.sessions().awaits_bans()];
        (front.counters(), heard, state)
    })
}

/// How many seats a server has, how many of them are taken, and its shares of crowds.
fn seating_of(server: &Server) -> Option<(u32, u32, Vec<CrowdShare>)> {
    server.probe().with_front(|front| {
        let share = |(region, viewers, is_ready)| CrowdShare { region, viewers, is_ready };
        let (its, crowds) = (front.balancer().presence().occupancy, front.balancer().crowds());
        (its.seats, its.taken() as u32, crowds.map(share).collect())
    })
}
