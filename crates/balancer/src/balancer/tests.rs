//! Several balancers that hear each other's announcements, with no mirrors or sockets.

mod concert;
mod crowds;

use std::time::Duration;

use meridian_placement::{Member, Standing};
use meridian_world::World;

use super::*;
use crate::Verdict;

const HERE: Place = Place::new(1, 1, 0);
const REVIEW: Duration = Duration::from_millis(100);

/// A land of `regions` in a row, on the first `serving` of `servers` servers.
pub(crate) fn map(regions: u32, serving: u32, servers: u32) -> Map {
    let world =
        format!("name = ''\nregions = [{regions}, 1]\nregion_side_m = 256\nthreshold = 0.02");
    let member = |id: u32| {
        let standing = if id < serving { Standing::Serving } else { Standing::Draining };
        let [peer_address, client_url, domain] = [id; 3].map(|id| id.to_string());
        (ServerId(id), Member { peer_address, client_url, domain, standing })
    };
    Map::found(
        1,
        World::from_toml(&world).unwrap(),
        (0..servers).map(member).collect(),
        BTreeMap::new(),
    )
}

/// One region, whose primary and standbys are these.
fn placed(servers: [u32; 3]) -> Arc<Map> {
    Arc::new(Map { placement: vec![servers.map(ServerId).into_iter().collect()], ..map(1, 5, 5) })
}

struct Cluster {
    servers: Vec<Balancer>,
    now: Moment,
    /// These take no steps, and nobody hears them.
    down: Vec<u32>,
    /// These are heard, and their fronts take no steps.
    stalled: Vec<u32>,
    /// These never get all that they ask to mirror.
    starved: Vec<u32>,
    /// The regions that have an owner.
    running: Vec<RegionId>,
}

impl Cluster {
    fn new(map: Arc<Map>) -> Self {
        let start = |&id: &ServerId| {
            let mut balancer = Balancer::new(id, map.clone(), Weights::default());
            balancer.set_rating(Rating::Measured { seats: 1000, has_spare_cores: false });
            balancer
        };
        let servers = map.members.keys().map(start).collect();
        let mut cluster = Self {
            servers,
            now: Moment(0),
            down: vec![],
            stalled: vec![],
            starved: vec![],
            running: map.world.land.regions().collect(),
        };
        cluster.run(2000);
        cluster
    }

    fn run(&mut self, span_ms: u64) {
        for _ in 0..span_ms / 100 {
            self.now = self.now + REVIEW;
            let say = |it: &Balancer| match self.stalled.contains(&it.me.0) {
                true => (it.me, Presence::default()),
                false => (it.me, it.presence().clone()),
            };
            let is_up = |id: ServerId| !self.down.contains(&id.0);
            let said: Vec<_> = self.servers.iter().filter(|it| is_up(it.me)).map(say).collect();
            for server in self
                .servers
                .iter_mut()
                .filter(|it| is_up(it.me) && !self.stalled.contains(&it.me.0))
            {
                let mirrored: Vec<_> = server.mirrored_regions().collect();
                let is_fed = !self.starved.contains(&server.me.0);
                server.set_peers(said.iter().filter(|(id, _)| *id != server.me).cloned().collect());
                server.note_step(self.now, Load::default(), Busy::default(), false);
                server.take_on_neglected(self.now, self.running.iter().copied());
                server.review(self.now, if is_fed { &mirrored } else { &[] }, &BTreeMap::new());
            }
        }
    }

    /// Where the last server would open a view, and which servers mirror anything.
    fn state(&self) -> (Option<u32>, Vec<u32>) {
        let mirroring = self.servers.iter().filter(|it| it.mirrored_regions().count() > 0);
        let chosen = self.servers.last().unwrap().routes.server_for(HERE, 0);
        (chosen.map(|it| it.0), mirroring.map(|it| it.me.0).collect())
    }
}

#[test]
fn views_move_only_once_their_next_server_has_mirrored_their_region() {
    let mut cluster = Cluster::new(placed([0, 1, 2]));
    assert_eq!(cluster.state(), (Some(0), vec![0]));
    cluster.starved = vec![3];
    cluster.servers.iter_mut().for_each(|server| server.set_map(placed([3, 1, 2])));
    cluster.run(5000);
    assert_eq!(cluster.state(), (Some(0), vec![0, 3]));
    assert_eq!(cluster.servers[0].routes.judge(HERE, 0), Verdict::Belongs(RegionId(0)));
    cluster.starved.clear();
    cluster.run(300);
    assert_eq!(cluster.state(), (Some(3), vec![3]));
    assert_eq!(cluster.servers[0].routes.judge(HERE, 0), Verdict::Elsewhere(ServerId(3)));
}

#[test]
fn a_standby_serves_until_a_primary_that_was_paused_has_rested_and_stayed_a_while() {
    let mut cluster = Cluster::new(placed([0, 1, 2]));
    cluster.down = vec![0];
    cluster.run(200);
    assert_eq!(cluster.state(), (Some(1), vec![0, 1]));
    cluster.run(3800);
    cluster.down.clear();
    cluster.run(3400);
    assert_eq!(cluster.state(), (Some(1), vec![0, 1]));
    cluster.run(500);
    assert_eq!(cluster.state(), (Some(0), vec![0]));
}

#[test]
fn a_region_that_runs_in_a_minority_of_the_cluster_is_served_there_and_one_that_has_stopped_is_not()
{
    for (running, expected) in [(vec![RegionId(0)], Some(3)), (vec![], None)] {
        let mut cluster = Cluster::new(placed([0, 3, 4]));
        (cluster.down, cluster.running) = (vec![0, 1, 2], running);
        cluster.run(1200);
        assert_eq!(cluster.state().0, expected);
        cluster.down.clear();
        cluster.run(5000);
        assert_eq!(cluster.state(), (Some(0), vec![0]));
    }
}

#[test]
fn a_server_that_rests_after_being_slow_serves_its_region_if_nobody_else_can() {
    let mut cluster = Cluster::new(placed([0, 1, 2]));
    cluster.servers[..2].iter_mut().for_each(|server| server.set_slow(true));
    cluster.run(2000);
    assert_eq!(cluster.state(), (Some(2), vec![2]));
    cluster.down = vec![2];
    cluster.run(1200);
    assert_eq!(cluster.state(), (Some(0), vec![0, 2]));
    cluster.down.clear();
    cluster.run(5000);
    assert_eq!(cluster.state(), (Some(2), vec![2]));
}

#[test]
fn a_region_whose_own_servers_have_all_stalled_goes_to_nobody() {
    let mut cluster = Cluster::new(placed([0, 1, 2]));
    cluster.stalled = vec![0, 1, 2];
    cluster.run(5000);
    assert_eq!(cluster.state(), (None, vec![0]));
}

#[test]
fn however_many_peers_stall_a_server_mirrors_only_what_the_map_names_it_for() {
    let mut cluster = Cluster::new(Arc::new(map(128, 32, 32)));
    assert!(cluster.servers.iter().all(|server| server.mirrored_regions().count() == 4));
    cluster.stalled = (1..32).collect();
    cluster.run(5000);
    let survivor = &cluster.servers[0];
    assert!(
        survivor.mirrored_regions().all(|it| survivor.map.servers_of(it).contains(&survivor.me))
    );
    assert!(survivor.mirrored_regions().count() > 4);
}

#[test]
fn servers_that_were_drained_are_not_missed() {
    for (serving, is_cut_off) in [(2, false), (5, true)] {
        let mut balancer =
            Balancer::new(ServerId(0), Arc::new(map(1, serving, 5)), Weights::default());
        balancer.set_peers(vec![(ServerId(1), Presence::default())]);
        assert_eq!(balancer.is_cut_off(), is_cut_off);
    }
}

#[test]
fn a_cluster_is_full_once_no_healthy_server_has_room_and_steps_overrun_or_fronts_are_busy() {
    // For each server: its load, how busy its front is, and the share of its steps that overrun.
    let is_full_with = |views: f32, last: Health, servers: [[u16; 3]; 3]| {
        let views = Seats::from_count(views);
        let occupancy = Occupancy { rated: 1000, seats: 1000, views, ..Occupancy::default() };
        let said = |(server, shares): (u32, [u16; 3])| {
            let [load, front, overruns] = shares.map(Load);
            let mut balancer =
                Balancer::new(ServerId(server), placed([0, 1, 2]), Weights::default());
            balancer.note_step(Moment(0), load, Busy { front, overruns, ..Busy::default() }, false);
            let health = if server == 2 { last } else { Health::Healthy };
            (ServerId(server), Presence { health, occupancy, ..balancer.presence().clone() })
        };
        let mut balancer = Balancer::new(ServerId(4), placed([0, 1, 2]), Weights::default());
        balancer.set_peers((0..).zip(servers).map(said).collect());
        balancer.is_cluster_full()
    };
    let is_full = |servers| is_full_with(1000.0, Health::Healthy, servers);
    assert!(!is_full_with(3.0, Health::Healthy, [[150, 0, 60]; 3]), "they are all but idle");
    assert!(is_full([[80, 0, 30], [80, 0, 30], [80, 0, 20]]));
    assert!(is_full([[95, 0, 90], [55, 0, 0], [55, 0, 0]]), "nobody can relieve the slow one");
    assert!(!is_full([[90, 0, 10]; 3]), "they are busy, and on time");
    assert!(is_full([[90, 80, 10]; 3]), "their fronts could not catch up");
    assert!(!is_full([[95, 0, 100], [30, 20, 0], [30, 20, 0]]), "two have room");
    let one_has_room = [[95, 0, 100], [95, 0, 100], [30, 0, 0]];
    assert!(!is_full(one_has_room));
    assert!(is_full_with(1000.0, Health::Slow, one_has_room), "a slow server's room is of no use");
}

#[test]
fn a_server_that_is_leaving_keeps_its_views_until_the_next_has_mirrored_their_region() {
    let mut cluster = Cluster::new(placed([0, 1, 2]));
    let mut map = Map::clone(&placed([1, 2, 0]));
    map.members.get_mut(&ServerId(0)).unwrap().standing = Standing::Restarting;
    cluster.servers.iter_mut().for_each(|server| server.set_map(Arc::new(map.clone())));
    cluster.starved = vec![1];
    cluster.run(5000);
    assert_eq!(cluster.state(), (Some(0), vec![0, 1]));
    cluster.starved.clear();
    cluster.run(300);
    assert_eq!(cluster.state(), (Some(1), vec![1]));
}

#[test]
fn regions_are_taken_over_at_leisure_unless_their_server_is_slow() {
    let all_on = |servers: [u32; 3]| {
        let placement = vec![servers.map(ServerId).into_iter().collect(); 8];
        Arc::new(Map { placement, standbys: vec![None; 8], ..map(8, 5, 5) })
    };
    for (is_slow, within_a_second) in [(false, 2), (true, 8)] {
        let mut cluster = Cluster::new(all_on([0, 1, 2]));
        cluster.servers[0].set_slow(is_slow);
        cluster.servers.iter_mut().for_each(|server| server.set_map(all_on([3, 1, 2])));
        for (span_ms, taken) in [(1000, within_a_second), (3000, 8)] {
            cluster.run(span_ms);
            assert_eq!(cluster.servers[3].mirrored_regions().count(), taken);
        }
    }
}
