//! Taking a running server's health.

use std::time::Instant;

use meridian_directory::{Health, Owned, Stopped};
use meridian_placement::{Map, Standing};
use meridian_replication::{Obstacle, Role, Status};
use meridian_server::Server;
use meridian_world::{HashMap, RegionId, ServerId};

/// Examines one server again and again, and turns its counts into rates.
pub struct Monitor {
    me: ServerId,
    examined_at: Instant,
    /// For each region that it owned then, the work done for it so far.
    work: HashMap<RegionId, u64>,
}

impl Monitor {
    /// A monitor of the server `me`.
    pub fn new(me: ServerId) -> Self {
        Self { me, examined_at: Instant::now(), work: HashMap::default() }
    }

    /// How the server is doing by `map`, unless it is too busy or too broken to say.
    pub fn examine(&mut self, server: &Server, map: &Map) -> Option<Health> {
        let (replicas, work) = server.probe().with_host(|host| {
            (Vec::from_iter(host.replicas().status()), HashMap::from_iter(host.work_by_region()))
        })?;
        let (front, regions_heard, is_open) = server
            .probe()
            .with_front(|front| (front.counters(), front.owners().count(), front.is_ready()))?;

        let span_s =
            std::mem::replace(&mut self.examined_at, Instant::now()).elapsed().as_secs_f64();
        let earlier = std::mem::replace(&mut self.work, work);
        let owned = replicas.iter().filter_map(|replica| {
            let (region, voters) = (replica.region, replica.voters[..].into());
            let done = self.work.get(&region)?;
            let load = earlier.get(&region).and_then(|earlier| done.checked_sub(*earlier));
            Some(Owned { region, voters, load: load.map(|work| (work as f64 / span_s) as u64) })
        });

        let is_placed_here = |region| map.servers_of(region).contains(&self.me);
        let votes =
            replicas.iter().filter(|it| it.role != Role::Learner && is_placed_here(it.region));
        let placed = map.world.land.regions().filter(|&region| is_placed_here(region));
        let is_ready = regions_heard == map.world.land.region_count()
            && votes.count() == placed.count()
            && (is_open || map.members[&self.me].standing != Standing::Serving);
        Some(Health {
            revision: map.revision,
            is_ready,
            clients: front.connections,
            viewers: front.viewers,
            copies: replicas.iter().filter(|replica| replica.last > 0).count(),
            owned: owned.collect(),
            stopped: replicas.iter().filter_map(stopped).collect(),
        })
    }
}

/// A stopped region, if this is the copy that it could be restarted from.
fn stopped(replica: &Status) -> Option<Stopped> {
    let (Obstacle::Unheard(missing) | Obstacle::Emptied(missing)) = replica.obstacle.as_ref()?
    else {
        return None;
    };
    Some(Stopped { region: replica.region, last_entry: replica.last, missing: missing[..].into() })
}
