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
    /// While the fans move, the servers' loads lie about this.
    load: f32,
    moves: usize,
    cuts: usize,
    lot: u64,
}

impl Concert {
    fn new(servers: u32, seats: u32, lot: u64) -> Self {
        let mut cluster = Cluster::new(Arc::new(map(servers, servers, servers)));
        cluster.servers.iter_mut().for_each(|it| it.set_rating(Rating::Given(seats)));
        let loaded = vec![0; servers as usize];
        let mut concert = Self { cluster, viewers: Vec::new(), fans: 0, is_playing: false, loaded, load: 60.0, moves: 0, cuts: 0, lot };
        concert.run(1);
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
        let mut up = self.cluster.servers.iter().filter(|it| !self.cluster.down.contains(&it.me.0));
        let server = up.next_back().unwrap().routes.server_for(viewer.place(), lot >> 16);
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

    fn run(&mut self, seconds: usize) {
        (0..10 * seconds).for_each(|_| self.review());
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
                Verdict::Belongs(_) => crowd.and_then(|it| it.better((now, routes.me()), place, lot, REVIEW.as_secs_f32())),
                Verdict::Elsewhere(other) => Some(other),
                Verdict::Nowhere => None,
            };
            if let Some(to) = to.filter(|_| spare[me] > 0) {
                spare[me] = spare[me].saturating_sub(set + 3000);
                (viewer.server, viewer.opened_at) = (to.0 as usize, now);
                self.moves += 1;
            }
        }
        let noise = Vec::from_iter((0..count).map(|_| 1.0 + 0.2 * self.normal()));
        let Cluster { servers, down, .. } = &mut self.cluster;
        let before = servers[ARENA.index()].teams.division(ARENA).pieces.clone();
        let up = servers.iter().filter(|it| !down.contains(&it.me.0));
        let said = Vec::from_iter(up.map(|it| (it.me, it.presence().clone())));
        for (at, server) in servers.iter_mut().enumerate().filter(|it| !down.contains(&it.1.me.0)) {
            let mut mirrored = Vec::from_iter(server.mirrored_regions());
            self.loaded[at] = if mirrored.contains(&ARENA) { self.loaded[at] + 1 } else { 0 };
            mirrored.retain(|&it| it != ARENA || self.loaded[at] > LOADING);
            let objects = CITY + usize::from(mirrored.contains(&ARENA)) * (PROPS + self.fans);
            // The stage's writers are on the first eight servers.
            let changes = held[at] * 4 / 5 + [5000, 2500, 2500, 5000, 2500, 2500, 0, 2500].get(at).unwrap_or(&0);
            server.count_changes(u64::from(self.is_playing) * changes as u64);
            server.count_duties(objects, [(ARENA, ServerId(ARENA.0))].into_iter());
            server.set_peers(said.iter().filter(|(id, _)| *id != server.me).cloned().collect());
            server.note_step(now, Load((self.load * noise[at]) as u16), Busy::default(), false);
            server.review(now, &mirrored, &countings[at].finish(|it| Some(avatars[it.index()])));
        }
        self.cuts += usize::from(before != servers[ARENA.index()].teams.division(ARENA).pieces);
        if std::env::var("TRACE").is_ok() && (now.0 / 100_000).is_multiple_of(20) { print!("{}", self.say(&format!("{}", now.0 / 1_000_000))); }
    }

    fn say(&self, what: &str) -> String {
        let door = self.cluster.servers.iter().rfind(|it| !self.cluster.down.contains(&it.me.0)).unwrap();
        let Some(crowd) = door.routes.crowd(ARENA) else { return String::new() };
        let fans = || self.viewers.iter().filter(|it| it.is_fan);
        let strays = fans().filter(|it| !crowd.has_patch_near(ServerId(it.server as u32), it.place())).count();
        let outside = fans().filter(|it| crate::patches::owner_at(&door.teams.division(ARENA).pieces, crowd.position(it.place(), 30000)) != Some(ServerId(it.server as u32))).count();
        let shares = &door.teams.division(ARENA).shares;
        let over = shares.iter().map(|it| (it.held.count() - it.quota.count()) as i32);
        let stretches = door.teams.division(ARENA).pieces.chunk_by(|a, b| a.server == b.server).count();
        format!("{what}: team {} stretches {stretches} moves {} cuts {} strays {strays} outside {outside} over {:?}..{:?}\n", shares.len(), self.moves, self.cuts, over.clone().min().unwrap_or(0), over.max().unwrap_or(0))
    }
}

#[test]
fn trial() {
    let lots = std::env::var("LOTS").map_or(2, |it| it.parse().unwrap());
    let only: u32 = std::env::var("ONLY").map_or(0, |it| it.parse().unwrap());
    std::thread::scope(|scope| for (servers, seats, load) in [(8, 4000, 110.0), (24, 2300, 70.0), (48, 2800, 70.0)] {
        for lot in (0..lots).filter(|_| only == 0 || only == servers) {
            scope.spawn(move || {
            let mut concert = Concert::new(servers, seats, lot);
            concert.fill();
            concert.run(1);
            let mut out = format!("-- {servers}\n") + &concert.say("filled");
            (concert.is_playing, concert.load, concert.moves, concert.cuts) = (true, load, 0, 0);
            concert.run(10);
            out += &concert.say("warm");
            (concert.moves, concert.cuts) = (0, 0);
            concert.run(20);
            out += &concert.say("20s");
            let team = Vec::from_iter(concert.cluster.servers[3].teams.division(ARENA).shares.iter().map(|it| it.server.0).filter(|it| *it != 3));
            let [a, b, c] = [team[0], team[3], team[5]];
            (concert.moves, concert.cuts) = (0, 0);
            for slow in if servers == 8 { vec![vec![a], vec![], vec![], vec![]] } else { vec![vec![a], vec![a, b], vec![a, b, c], vec![b, c], vec![c], vec![]] } {
                concert.cluster.servers.iter_mut().for_each(|it| it.set_slow(slow.contains(&it.me.0)));
                concert.run(7);
            }
            out += &concert.say("flaps");
            print!("{out}");
            });
        }
    });
}
