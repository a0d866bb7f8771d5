//! The concert at its real size: 20,000 fans log in before a stage, in a city, and then mill about.

use std::f32::consts::TAU;

use meridian_world::limits;

use super::{crowds::next, *};
use crate::Counting;

const ARENA: RegionId = RegionId(3);
const FANS: usize = 20_000;
/// The objects on the stage, and those that a server mirrors for its own part of the city.
const PROPS: usize = 50_000;
const CITY: usize = 20_000;
/// How many of the stage's writers each of the first servers has.
const WRITERS: [usize; 8] = [2, 1, 1, 2, 1, 1, 0, 1];
/// A helper loads its mirror in so many reviews.
const LOADING: u32 = 8;

struct Viewer {
    /// In metres, from the corner of the land.
    at: [f32; 2],
    per_s: [f32; 2],
    server: usize,
    opened_at: Moment,
    is_fan: bool,
}

impl Viewer {
    fn place(&self) -> Place {
        Place::new((1000.0 * self.at[0]) as u32, (1000.0 * self.at[1]) as u32, 0)
    }
}

struct Concert {
    cluster: Cluster,
    viewers: Vec<Viewer>,
    fans: usize,
    is_playing: bool,
    /// For how many reviews each server has been asked to mirror the arena.
    loaded: Vec<u32>,
    /// The servers' loads lie about this.
    load: f32,
    /// These lose half of their CPU, and have that load.
    robbed: (Vec<usize>, Load),
    moves: usize,
    lot: u64,
}

impl Concert {
    fn filled(servers: u32, seats: u32) -> Self {
        let mut concert = Self::empty(servers, seats);
        concert.fill();
        concert
    }

    fn empty(servers: u32, seats: u32) -> Self {
        let mut cluster = Cluster::new(Arc::new(map(servers, servers, servers)));
        cluster.servers.iter_mut().for_each(|it| it.set_rating(Rating::Given(seats)));
        let loaded = vec![0; servers as usize];
        let mut concert = Self {
            cluster,
            viewers: Vec::new(),
            fans: 0,
            is_playing: false,
            loaded,
            load: 60.0,
            robbed: (Vec::new(), Load(130)),
            moves: 0,
            lot: 0,
        };
        concert.moves_in(1);
        concert
    }

    fn uniform(&mut self) -> f32 {
        (next(&mut self.lot) >> 40) as f32 / (1 << 24) as f32
    }

    fn normal(&mut self) -> f32 {
        (-2.0 * (1.0 - self.uniform()).ln()).sqrt() * (TAU * self.uniform()).cos()
    }

    fn place_in_the_city(&mut self) -> [f32; 2] {
        let region = (self.uniform().powf(1.2) * self.loaded.len() as f32).floor();
        [256.0 * region + 28.0 + 200.0 * self.uniform(), 28.0 + 200.0 * self.uniform()]
    }

    fn open(&mut self, viewer: &mut Viewer) {
        let lot = next(&mut self.lot);
        let server =
            self.cluster.servers[ARENA.index()].routes.server_for(viewer.place(), lot >> 16);
        (viewer.server, viewer.opened_at) = (server.unwrap().0 as usize, self.cluster.now);
    }

    fn log_in(&mut self, at: [f32; 2], is_fan: bool) {
        let mut viewer = Viewer { at, per_s: [0.0; 2], server: 0, opened_at: Moment(0), is_fan };
        self.open(&mut viewer);
        self.viewers.push(viewer);
        self.fans += usize::from(is_fan);
    }

    /// The city's players come in the first three seconds, and the fans within 13.
    fn fill(&mut self) {
        for review in 0..125 {
            for _ in 0..if review < 30 { 20 * self.loaded.len() } else { 0 } {
                let at = self.place_in_the_city();
                self.log_in(at, false);
            }
            for _ in 0..FANS / 125 {
                let at = [128.0 + 50.0 * self.normal(), 20.0 + (90.0 * self.normal()).abs()];
                let [x, y] = at.map(|it| it.clamp(0.01, 255.99));
                self.log_in([256.0 * ARENA.0 as f32 + x, y], true);
            }
            self.review();
        }
    }

    fn wander(&mut self) {
        let mut viewers = std::mem::take(&mut self.viewers);
        for viewer in &mut viewers {
            if !viewer.is_fan {
                if self.uniform() < 0.001 {
                    viewer.at = self.place_in_the_city();
                    self.open(viewer);
                }
                continue;
            }
            if self.uniform() < 1.0 / 40.0 {
                let speed = (0.3 + 1.2 * self.uniform()) * f32::from(self.uniform() < 0.8);
                let (sin, cos) = (TAU * self.uniform()).sin_cos();
                viewer.per_s = [speed * cos, speed * sin];
            }
            for (axis, least) in [256.0 * ARENA.0 as f32, 0.0].into_iter().enumerate() {
                let to = viewer.at[axis] + viewer.per_s[axis] * REVIEW.as_secs_f32();
                viewer.at[axis] = to.clamp(least + 0.01, least + 255.99);
            }
        }
        self.viewers = viewers;
    }

    fn review(&mut self) {
        if self.is_playing {
            self.wander();
        }
        self.cluster.now = self.cluster.now + REVIEW;
        let (now, count) = (self.cluster.now, self.loaded.len());
        let mut countings = Vec::from_iter((0..count).map(|_| Counting::default()));
        let (mut avatars, mut held) = (vec![0; count], vec![0; count]);
        let mut spare = vec![limits::MOVED_OBJECTS_PER_S / 10; count];
        for viewer in &mut self.viewers {
            let (me, place, lot) = (viewer.server, viewer.place(), next(&mut self.lot) >> 16);
            let routes = &self.cluster.servers[me].routes;
            let region = routes.region_at(place);
            let crowd = routes.crowd(region);
            // Those at the back see fewer.
            let set = (0.85 - viewer.at[1] / 500.0) * self.fans as f32;
            let set = if region == ARENA { set as usize } else { 0 } + 1000;
            countings[me].add(region, 5, set, crowd.map(|it| it.position(place, lot)));
            avatars[region.index()] += 1;
            held[me] += 1;
            let to = match routes.judge(place, lot) {
                Verdict::Belongs(_) if now - viewer.opened_at <= timing::SETTLING_IN => None,
                Verdict::Belongs(_) => {
                    crowd.and_then(|it| it.better(routes.me(), place, lot, REVIEW.as_secs_f32()))
                }
                Verdict::Elsewhere(other) => Some(other),
                Verdict::Nowhere => None,
            };
            if let Some(to) = to.filter(|_| spare[me] > 0) {
                spare[me] = spare[me].saturating_sub(set + 3000);
                (viewer.server, viewer.opened_at) = (to.0 as usize, now);
                self.moves += 1;
            }
        }
        self.confer(&held, countings, &avatars);
    }

    /// Has each server tell the others of the views that it has `held` and counted.
    fn confer(&mut self, held: &[usize], mut countings: Vec<Counting>, avatars: &[usize]) {
        let (now, count) = (self.cluster.now, held.len());
        let noise = Vec::from_iter((0..count).map(|_| 1.0 + 0.2 * self.normal()));
        let servers = &mut self.cluster.servers;
        let said = Vec::from_iter(servers.iter().map(|it| (it.me, it.presence().clone())));
        for (at, server) in servers.iter_mut().enumerate() {
            let mut mirrored = Vec::from_iter(server.mirrored_regions());
            self.loaded[at] = if mirrored.contains(&ARENA) { self.loaded[at] + 1 } else { 0 };
            mirrored.retain(|&it| it != ARENA || self.loaded[at] > LOADING);
            let objects = CITY + usize::from(mirrored.contains(&ARENA)) * (PROPS + self.fans);
            let changes = held[at] * 4 / 5 + WRITERS.get(at).map_or(0, |it| 2500 * it);
            server.count_changes(u64::from(self.is_playing) * changes as u64);
            server.count_duties(objects, [(ARENA, ServerId(ARENA.0))].into_iter());
            server.set_peers(said.iter().filter(|(id, _)| *id != server.me).cloned().collect());
            let is_robbed = self.robbed.0.contains(&at);
            let load = if is_robbed { self.robbed.1 } else { Load((self.load * noise[at]) as u16) };
            let withheld = Load(50 * u16::from(is_robbed));
            server.set_cpu(
                Supply { withheld, millicores: 1000 - withheld.0, ..Supply::default() },
                false,
            );
            server.note_step(now, load, Busy { load, ..Busy::default() }, false);
            server.review(now, &mirrored, &countings[at].finish(|it| Some(avatars[it.index()])));
        }
    }

    /// How many views have moved after so many more `seconds`.
    fn moves_in(&mut self, seconds: usize) -> usize {
        self.moves = 0;
        (0..10 * seconds).for_each(|_| self.review());
        self.moves
    }

    fn helpers(&self) -> Vec<usize> {
        let shares = &self.cluster.servers[ARENA.index()].teams.division(ARENA).shares;
        shares.iter().map(|it| it.server.0 as usize).filter(|it| *it != ARENA.index()).collect()
    }

    /// How many fans would move, given time, though no server had too many.
    fn strays(&self) -> usize {
        let crowd = self.cluster.servers[ARENA.index()].routes.crowd(ARENA).unwrap();
        let is_near = |it: &Viewer| crowd.has_patch_near(ServerId(it.server as u32), it.place());
        self.viewers.iter().filter(|it| it.is_fan && !is_near(it)).count()
    }
}

#[test]
fn the_fans_that_came_before_their_team_are_in_their_patches_when_the_show_begins() {
    let mut concert = Concert::filled(8, 4000);
    concert.load = 40.0;
    concert.moves_in(5);
    assert!(concert.strays() < FANS / 50, "{} strays", concert.strays());
    (concert.is_playing, concert.load) = (true, 110.0);
    let moves = concert.moves_in(20);
    assert!(moves < 20 * 50, "{moves} moves");
}

#[test]
fn members_that_leave_a_large_team_and_come_back_move_few_views_but_their_own() {
    let mut concert = Concert::filled(24, 2300);
    concert.is_playing = true;
    concert.moves_in(20);
    let leavers = [0, 3, 5].map(|it| concert.helpers()[it]);
    let own = concert.viewers.iter().filter(|it| leavers.contains(&it.server)).count();
    let mut moves = 0;
    for slow in [0..1, 0..2, 0..3, 1..3, 2..3, 3..3] {
        let servers = concert.cluster.servers.iter_mut().enumerate();
        servers.for_each(|(at, it)| it.set_slow(leavers[slow.clone()].contains(&at)));
        moves += concert.moves_in(7);
    }
    // Their views go and come back. So do those that make room at the stand-ins, and fans go on straying.
    assert!(moves < 5 * own, "{moves} moves, and they had {own} views");
}

#[test]
fn a_late_stand_in_founds_no_team_for_its_city() {
    let mut concert = Concert::filled(28, 2800);
    concert.moves_in(5);
    for slow in concert.helpers().into_iter().take(2) {
        concert.cluster.servers[slow].set_slow(true);
    }
    concert.load = 110.0;
    concert.moves_in(10);
    let teams = concert.cluster.servers[ARENA.index()].teams.iter();
    assert_eq!(Vec::from_iter(teams.map(|(region, _)| region)), [ARENA]);
}

#[test]
fn a_member_that_runs_short_gives_fans_up_and_founds_no_team_for_its_city() {
    let mut concert = Concert::filled(28, 2800);
    concert.moves_in(5);
    let fans = |concert: &Concert, at| {
        concert.viewers.iter().filter(|it| it.is_fan && it.server == at).count()
    };
    let robbed = concert.helpers()[0];
    let before = fans(&concert, robbed);
    concert.robbed.0 = vec![robbed];
    // Its load follows the work that it keeps.
    let taken = |it: &Concert| it.cluster.servers[robbed].presence().occupancy.taken();
    let all_work = taken(&concert);
    for _ in 0..120 {
        concert.robbed.1 = Load((130.0 * taken(&concert) / all_work) as u16);
        concert.review();
    }
    assert!(concert.robbed.1 <= Load(80), "its load stays at {:?}", concert.robbed.1);
    let after = fans(&concert, robbed);
    assert!((1..2 * before / 3).contains(&after), "{before} fans, and then {after}");
    let teams = concert.cluster.servers[ARENA.index()].teams.iter();
    assert_eq!(Vec::from_iter(teams.map(|(region, _)| region)), [ARENA]);
}

#[test]
fn members_that_are_robbed_and_keep_up_keep_their_fans() {
    let mut concert = Concert::filled(16, 6000);
    concert.load = 30.0;
    concert.moves_in(25);
    concert.robbed = (concert.helpers()[..3].to_vec(), Load(80));
    let moves = concert.moves_in(10);
    let seats = |it: &usize| concert.cluster.servers[*it].presence().occupancy.seats;
    assert!(concert.robbed.0.iter().all(|it| seats(it) < 6000));
    assert!(moves < FANS / 100, "{moves} moves");
}

#[test]
fn a_team_does_not_grow_because_all_servers_are_late_beside_a_slow_one() {
    let mut concert = Concert::filled(48, 2800);
    concert.moves_in(3);
    let size = |concert: &Concert| concert.cluster.servers[0].teams.division(ARENA).shares.len();
    let before = size(&concert);
    concert.cluster.servers[ARENA.index()].set_slow(true);
    concert.load = 100.0;
    concert.moves_in(5);
    assert!(size(&concert) <= before + 1, "{before} members, and then {}", size(&concert));
}

/// A city of 48 servers, each a quarter full.
fn even_city() -> Concert {
    let mut city = Concert::empty(48, 600);
    for region in (0..48).flat_map(|it| [it; 150]) {
        city.log_in([256.0 * region as f32 + 128.0, 128.0], false);
    }
    city.moves_in(3);
    city
}

fn helpers_added(city: &Concert) -> u64 {
    city.cluster.servers.iter().map(|it| it.team_counters().added).sum()
}

#[test]
fn servers_that_run_short_get_a_helper_each_unless_over_a_third_of_all_are_late() {
    let helpers = [2, 4, 8, 16, 17, 24].map(|late| {
        let mut city = even_city();
        city.robbed.0 = (4..).take(late).collect();
        city.moves_in(3);
        helpers_added(&city)
    });
    assert_eq!(helpers, [2, 4, 8, 16, 0, 0]);
}

#[test]
fn stand_ins_for_many_slow_servers_found_no_teams_while_all_are_late() {
    let mut city = even_city();
    (4..48).step_by(5).take(8).for_each(|it| city.cluster.servers[it].set_slow(true));
    city.moves_in(3);
    city.load = 110.0;
    city.moves_in(3);
    assert_eq!(helpers_added(&city), 0);
}

/// Their empty seats were the team's room for a death, so it grows, and the newcomers draw fans.
#[test]
#[should_panic(expected = "known issue D27")]
fn a_third_of_a_busy_team_keep_their_fans_if_they_are_robbed_and_keep_up() {
    let mut concert = Concert::filled(28, 2800);
    concert.moves_in(10);
    concert.robbed = (concert.helpers()[..8].to_vec(), Load(80));
    let moves = concert.moves_in(10);
    let fans =
        |at: &usize| concert.viewers.iter().filter(|it| it.is_fan && it.server == *at).count();
    assert!(concert.robbed.0.iter().map(fans).sum::<usize>() > FANS / 4);
    assert!(moves < FANS / 100, "known issue D27: {moves} moves");
}
