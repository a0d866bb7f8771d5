//! Whole clusters of balancers under crowds. Each server is the usual one for a region, and every view costs the same.

use std::collections::BTreeSet;

use super::*;
use crate::Counting;

/// So many views take one percent of a server's time.
const VIEWS_PER_PERCENT: usize = 20;
const SOCKETS_PER_PERCENT: usize = 14;
/// A client takes so long to follow its view.
const FOLLOWING: Duration = Duration::from_millis(1500);
/// The viewers that each region has anyway.
const RESIDENTS: usize = 300;

/// A fan at the concert sees so many objects.
const FANS_SET: usize = 14_000;
/// Most crowds gather here.
const ARENA: RegionId = RegionId(3);

struct Town {
    cluster: Cluster,
    /// Each viewer's place and server.
    viewers: Vec<(Place, ServerId)>,
    /// Viewers stand within a square of this side.
    spread_mm: u32,
    /// How many objects each fan sees.
    set_size: usize,
    moves: usize,
    lot: u64,
    /// This server says that it has that load, though its views take little time.
    behind: Option<(ServerId, Load)>,
    /// Whether sockets take time too, and the most while their frames are relayed.
    charges_fronts: bool,
    /// When each view left a server, and which of the `viewers` had it.
    departures: Vec<(Moment, ServerId, usize)>,
}

fn region_at(place: Place) -> RegionId {
    RegionId(place.x / 256_000)
}

pub(super) fn next(lot: &mut u64) -> u64 {
    *lot = lot.wrapping_mul(0x5851_F42D_4C95_7F2D).wrapping_add(1);
    *lot ^ *lot >> 29
}

impl Town {
    fn of(size: u32) -> Self {
        let cluster = Cluster::new(Arc::new(map(size, size, size)));
        let mut town = Self {
            cluster,
            viewers: Vec::new(),
            spread_mm: 200_000,
            set_size: 0,
            moves: 0,
            lot: 0,
            behind: None,
            charges_fronts: false,
            departures: Vec::new(),
        };
        (0..size).for_each(|region| town.arrive(region, RESIDENTS));
        town.run(30);
        town
    }

    fn arrive(&mut self, region: u32, count: usize) {
        for door in self.cluster.servers.iter().cycle().take(count) {
            let [x, y] =
                [(); 2].map(|()| 28_000 + (next(&mut self.lot) >> 32) as u32 % self.spread_mm);
            let place = Place::new(region * 256_000 + x, y, 0);
            self.viewers.push((place, door.routes.server_for(place, next(&mut self.lot)).unwrap()));
        }
    }

    fn run(&mut self, reviews: usize) {
        for _ in 0..reviews {
            self.move_views();
            let Cluster { servers, now, down, .. } = &mut self.cluster;
            *now = *now + REVIEW;
            let mut countings = Vec::from_iter(servers.iter().map(|_| Counting::default()));
            for &(place, ServerId(at)) in &self.viewers {
                let (region, at) = (region_at(place), at as usize);
                let crowd = servers[at].routes.crowd(region);
                let position = crowd.map(|it| it.position(place, next(&mut self.lot)));
                countings[at].add(
                    region,
                    5,
                    self.set_size * usize::from(region == ARENA),
                    position,
                );
            }
            let mut avatars = vec![0; servers.len()];
            self.viewers.iter().for_each(|it| avatars[region_at(it.0).index()] += 1);
            let views = countings.iter_mut().map(|it| it.finish(|at| Some(avatars[at.index()])));
            let up = servers.iter().filter(|it| !down.contains(&it.me.0));
            let said = Vec::from_iter(up.map(|it| (it.me, it.presence().clone())));
            for (server, views) in servers.iter_mut().zip(views) {
                let count: usize = views.values().map(|it| it.views).sum();
                let frames = Load((count / VIEWS_PER_PERCENT) as u16);
                let recent = self.departures.iter().rev().take_while(|it| *now - it.0 < FOLLOWING);
                let sockets = count + 2 * recent.filter(|it| it.1 == server.me).count();
                let front =
                    Load((usize::from(self.charges_fronts) * sockets / SOCKETS_PER_PERCENT) as u16);
                let load = self.behind.filter(|it| it.0 == server.me).map_or(frames, |it| it.1);
                let mirrored = Vec::from_iter(server.mirrored_regions());
                server.set_peers(said.iter().filter(|(id, _)| *id != server.me).cloned().collect());
                server.note_step(*now, load, Busy { front, frames, ..Busy::default() }, false);
                server.review(*now, &mirrored, &views);
            }
        }
    }

    /// Does what the view servers do with their balancers' advice.
    fn move_views(&mut self) {
        for (viewer, (place, server)) in self.viewers.iter_mut().enumerate() {
            let (routes, lot) =
                (&self.cluster.servers[server.0 as usize].routes, next(&mut self.lot));
            let to = match routes.judge(*place, lot) {
                Verdict::Belongs(region) => routes
                    .crowd(region)
                    .and_then(|it| it.better(*server, *place, lot, REVIEW.as_secs_f32())),
                Verdict::Elsewhere(other) => Some(other),
                _ => None,
            };
            self.moves += usize::from(to.is_some());
            self.departures.extend(to.map(|_| (self.cluster.now, *server, viewer)));
            *server = to.unwrap_or(*server);
        }
    }

    fn busiest(&self) -> usize {
        self.cluster.servers.iter().map(|it| usize::from(it.busy().frames.0)).max().unwrap()
    }

    /// The servers that have views of `region`.
    fn team(&self, region: RegionId) -> BTreeSet<ServerId> {
        self.viewers.iter().filter(|it| region_at(it.0) == region).map(|it| it.1).collect()
    }

    /// Brings these crowds, as (region, size), over ten seconds, and lets them settle.
    fn gather(&mut self, crowds: &[(u32, usize)]) {
        for _ in 0..100 {
            crowds.iter().for_each(|&(region, size)| self.arrive(region, size / 100));
            self.run(1);
        }
        self.run(200);
    }
}

/// Crowds must end up spread, stay put, and need no helpers once they have gone.
fn check(crowds: &[(u32, usize)]) {
    let mut town = Town::of(8);
    town.gather(crowds);
    let mean = town.viewers.len() / 8 / VIEWS_PER_PERCENT;
    assert!(town.busiest() <= mean.max(50) * 3 / 2, "{crowds:?}: {}% busy", town.busiest());
    assert!(town.moves < town.viewers.len(), "{crowds:?}: {} moves", town.moves);

    town.moves = 0;
    town.run(600);
    assert_eq!(town.moves, 0, "{crowds:?}: a steady crowd keeps moving");

    town.viewers.truncate(8 * RESIDENTS);
    town.run(400);
    assert!(town.cluster.servers.iter().all(|it| it.presence().helping.is_empty()), "{crowds:?}");
    assert_eq!(town.busiest(), RESIDENTS / VIEWS_PER_PERCENT, "{crowds:?}");
}

#[test]
fn a_crowd_spreads_stays_put_and_leaves_no_helpers_behind() {
    [1500, 4000, 20_000].into_iter().for_each(|size| check(&[(3, size)]));
}

#[test]
fn so_do_several_crowds_at_once() {
    check(&[(0, 1500), (1, 1500), (2, 1500), (3, 1500)]);
    check(&[(0, 5000), (1, 5000), (2, 5000), (3, 5000)]);
    check(&[(0, 12_000), (5, 3000), (7, 800)]);
}

#[test]
fn a_team_grows_as_far_as_its_crowd_needs_and_then_stays_put() {
    for (fans, sizes) in [(12_000, 20..=26), (25_000, 40..=58), (36_000, 64..=64)] {
        let mut town = Town::of(64);
        town.gather(&[(0, fans)]);
        town.moves = 0;
        town.run(300);
        let size = town.team(RegionId(0)).len();
        assert!(sizes.contains(&size), "{fans} fans have {size} servers");
        assert_eq!(town.moves, 0);
    }
}

#[test]
fn a_hot_spot_shares_its_views_with_one_helper_though_each_that_leaves_makes_its_front_busier() {
    let mut town = Town { charges_fronts: true, ..Town::of(8) };
    for _ in 0..1000 {
        town.arrive(3, 1);
        town.run(1);
    }
    town.run(200);
    let kept = town.viewers.iter().filter(|it| it.1 == ServerId(3)).count();
    assert!((720..880).contains(&kept), "it kept {kept} of the two servers' 1,600");
    assert!(town.team(ARENA).len() == 2 && town.moves <= 1300 - kept, "{} moves", town.moves);
}

/// A thousand fans have joined one region's residents in ten seconds, and have settled.
fn sudden_hot_spot() -> Town {
    let mut town = Town { charges_fronts: true, ..Town::of(8) };
    town.gather(&[(3, 1000)]);
    town
}

/// How often the view that has moved most has moved.
fn most_moves(town: &Town) -> usize {
    let mut moves = vec![0; town.viewers.len()];
    town.departures.iter().for_each(|it| moves[it.2] += 1);
    moves.into_iter().max().unwrap()
}

#[test]
fn a_hot_spot_that_fills_in_ten_seconds_is_left_with_one_helper_and_no_view_moves_five_times() {
    let town = sudden_hot_spot();
    let (held, size) = (held(&town), town.team(ARENA).len());
    assert!(size == 2 && held.iter().all(|it| (RESIDENTS..1000).contains(it)), "{held:?}");
    assert!(town.moves < 2000, "{} moves, and {held:?}", town.moves);
    assert!(most_moves(&town) < 5, "a view moved {} times", most_moves(&town));
}

#[test]
#[should_panic(expected = "known issue D27")]
fn a_hot_spot_that_fills_in_ten_seconds_is_shared_with_few_moves_too() {
    let moves = sudden_hot_spot().moves;
    assert!(moves < 600, "known issue D27: {moves} moves");
}

#[test]
#[should_panic(expected = "known issue D27")]
fn no_view_of_a_hot_spot_that_fills_in_ten_seconds_moves_thrice() {
    let most = most_moves(&sudden_hot_spot());
    assert!(most < 3, "known issue D27: a view moved {most} times");
}

/// How many viewers each server has.
fn held(town: &Town) -> Vec<usize> {
    let servers = town.cluster.servers.iter();
    servers.map(|server| town.viewers.iter().filter(|it| it.1 == server.me).count()).collect()
}

#[test]
fn a_dead_helpers_fans_go_to_all_the_others_and_nobody_moves_twice() {
    let mut town = Town { set_size: FANS_SET, ..Town::of(8) };
    town.gather(&[(3, 4000)]);
    let (dead, before) = (ServerId(6), held(&town));
    let fans = town.viewers.extract_if(.., |it| it.1 == dead).map(|it| it.0);
    let fans = Vec::from_iter(fans.filter(|it| region_at(*it) == ARENA));
    (town.cluster.down, town.moves) = (vec![dead.0], 0);
    town.run(1);
    for &place in &fans {
        let door = &town.cluster.servers[0].routes;
        town.viewers.push((place, door.server_for(place, next(&mut town.lot)).unwrap()));
    }
    let gains = Vec::from_iter(
        held(&town).into_iter().zip(before).map(|(now, then)| now.saturating_sub(then)),
    );
    assert!(gains.iter().all(|gain| 4 * gain < fans.len()), "{gains:?} of {}", fans.len());
    town.run(200);
    assert!(4 * town.moves < fans.len(), "{} moves", town.moves);
}

#[test]
fn a_member_that_has_just_restarted_gets_no_more_of_a_dead_ones_fans_because_all_the_rest_are_late()
{
    let mut town = Town { set_size: FANS_SET, ..Town::of(8) };
    town.gather(&[(3, 20_000)]);
    let (restarted, dead, others) = (ServerId(5), ServerId(6), [0, 1, 2, 4, 7].map(ServerId));
    let fans = town.viewers.iter_mut().filter(|it| it.1 == restarted && region_at(it.0) == ARENA);
    fans.zip(others.iter().cycle()).for_each(|(fan, other)| fan.1 = *other);
    let fans = town.viewers.extract_if(.., |it| it.1 == dead).map(|it| it.0);
    let fans = Vec::from_iter(fans.filter(|it| region_at(*it) == ARENA));
    town.cluster.down = vec![dead.0];
    town.run(2);
    let door = &town.cluster.servers[0];
    assert!(others.iter().all(|it| door.heard[it].load >= Load::BEHIND));
    let opened = fans.iter().map(|it| door.routes.server_for(*it, next(&mut town.lot)));
    let gain = opened.filter(|it| *it == Some(restarted)).count();
    assert!(3 * gain < fans.len(), "{gain} of {}", fans.len());
}

#[test]
fn a_member_with_a_long_line_is_sent_no_views_unless_all_have_one() {
    let mut town = Town::of(8);
    town.gather(&[(3, 4000)]);
    let opened_at_6 = [6..7, 0..8].map(|lined| {
        town.cluster.servers[lined].iter_mut().for_each(|it| it.set_line(300));
        town.run(2);
        let before = held(&town)[6];
        town.arrive(3, 200);
        held(&town)[6] - before
    });
    assert!(opened_at_6[0] == 0 && opened_at_6[1] > 10, "{opened_at_6:?}");
}

#[test]
fn a_rush_through_one_gate_fills_no_server_far_beyond_the_others() {
    let mut town = Town { set_size: FANS_SET, ..Town::of(8) };
    town.gather(&[(3, 2000)]);
    town.spread_mm = 1_000;
    for _ in 0..50 {
        town.arrive(3, 50);
        town.run(1);
        let held = held(&town);
        assert!(held.iter().all(|it| *it < 1200), "{held:?}");
    }
    town.run(200);
    let held = held(&town);
    let helpers = [0, 1, 2, 4, 5, 6, 7].map(|it| held[it]);
    assert!(5 * helpers.iter().max().unwrap() < 6 * helpers.iter().min().unwrap(), "{held:?}");
}

#[test]
fn the_fans_of_a_rush_open_where_they_stay() {
    let mut town = Town { set_size: FANS_SET, ..Town::of(8) };
    town.gather(&[(3, 4000)]);
    // The residents were there before the team.
    assert!(town.moves < RESIDENTS + 4000 / 8, "{} moves", town.moves);
}

#[test]
fn a_member_that_is_behind_is_sent_no_views() {
    let mut town = Town::of(8);
    town.gather(&[(3, 4000)]);
    let helper = town.team(RegionId(3)).into_iter().next_back().unwrap();
    town.behind = Some((helper, Load::BEHIND));
    town.run(2);
    let held = |town: &Town| {
        BTreeSet::from_iter((0..town.viewers.len()).filter(|&it| town.viewers[it].1 == helper))
    };
    let before = held(&town);
    town.gather(&[(3, 4000)]);
    assert!(held(&town).is_subset(&before));
}

#[test]
fn no_view_moves_from_a_member_that_is_on_time_to_one_that_has_no_time_left() {
    let mut town = Town::of(8);
    town.gather(&[(3, 4000)]);
    let helper = town.team(ARENA).into_iter().next_back().unwrap();
    town.behind = Some((helper, Load::FULL));
    town.viewers.retain(|it| it.1 != helper);
    town.run(100);
    assert_eq!(held(&town)[helper.0 as usize], 0);
}

#[test]
fn a_busy_member_that_lacks_fans_takes_them_a_few_at_a_time_from_those_that_have_room() {
    let mut town = Town { set_size: FANS_SET, ..Town::of(8) };
    town.gather(&[(3, 4000)]);
    let (short, others) = (ServerId(6), [0, 1, 2, 4, 5, 7].map(ServerId));
    let fans = town.viewers.iter_mut().filter(|it| it.1 == short && region_at(it.0) == ARENA);
    fans.take(300).zip(others.iter().cycle()).for_each(|(fan, other)| fan.1 = *other);
    town.behind = Some((short, Load(60)));
    // Until the decider has counted again, no budget holds.
    let (viewers, before) = (town.viewers.clone(), held(&town)[6]);
    for _ in 0..5 {
        town.run(1);
        town.viewers.clone_from(&viewers);
    }
    let [soon, later] = [30, 600].map(|reviews| {
        town.run(reviews);
        held(&town)[6] - before
    });
    assert!(soon < 50 && later > 200, "{soon}, and later {later}");
}

/// The percentage of a crowd's viewers whose neighbour to the north has another server.
fn percent_apart(town: &Town) -> usize {
    let mut fans = Vec::from_iter(town.viewers[8 * RESIDENTS..].iter());
    fans.sort_by_key(|(place, _)| (place.x / 4_000, place.y));
    100 * fans.windows(2).filter(|pair| pair[0].1 != pair[1].1).count() / fans.len()
}

#[test]
fn neighbours_get_the_same_server_and_helpers_equally_many_views_even_on_one_spot() {
    for (spread_mm, apart) in [(200_000, 0..25), (1_000, 70..100)] {
        let mut town = Town { spread_mm, set_size: FANS_SET, ..Town::of(8) };
        town.gather(&[(3, 3000)]);
        let percent = percent_apart(&town);
        assert!(apart.contains(&percent), "{percent}% are apart from their neighbours");
        let helpers = town.team(RegionId(3)).into_iter();
        let mut counts = Vec::from_iter(
            helpers.map(|server| town.viewers.iter().filter(|it| it.1 == server).count()),
        );
        counts.sort_unstable();
        // The one with the fewest is the region's owner.
        assert!(10 * counts[counts.len() - 1] < 14 * counts[1], "{counts:?}");
    }
}

#[test]
fn fans_that_pace_to_and_fro_stay_with_their_servers() {
    let mut town = Town { set_size: FANS_SET, ..Town::of(8) };
    town.gather(&[(3, 3000)]);
    let mut pace = || {
        town.moves = 0;
        for stride_mm in [5_000, -5_000].repeat(10) {
            town.viewers
                .iter_mut()
                .for_each(|(place, _)| place.y = place.y.strict_add_signed(stride_mm));
            town.run(10);
        }
        town.moves
    };
    // Those who had strayed almost to the margin go in the first round.
    let moves = [pace(), pace()];
    assert!(moves[0] < 300 && moves[1] < 10, "{moves:?}");
}

/// Eight servers with no room for their 20,000 fans. Server 6 has 600 more viewers of its own than the others.
fn packed_town() -> Town {
    let mut town = Town { set_size: FANS_SET, ..Town::of(8) };
    town.arrive(6, 600);
    town.gather(&[(3, 20_000)]);
    town
}

#[test]
fn neighbours_in_a_dense_crowd_share_a_server_though_their_team_has_no_room() {
    let mut town = packed_town();
    town.viewers.drain(..600);
    let percent = percent_apart(&town);
    assert!(percent < 25, "{percent}% are apart from their neighbours");
}

#[test]
fn a_dense_crowd_leaves_its_helpers_equally_many_views_with_their_own() {
    let town = packed_town();
    let held = |server| town.viewers.iter().filter(|it| it.1 == ServerId(server)).count();
    let counts = [0, 1, 2, 4, 5, 6, 7].map(held);
    assert!(5 * counts.iter().max().unwrap() < 6 * counts.iter().min().unwrap(), "{counts:?}");
}

#[test]
fn fans_of_a_dense_crowd_stay_with_their_servers_until_they_are_well_outside_their_patches() {
    let mut town = Town { set_size: FANS_SET, ..Town::of(8) };
    town.gather(&[(3, 3000)]);
    let mut pace = |stride_mm: i32| {
        town.moves = 0;
        for stride_mm in [stride_mm, -stride_mm].repeat(5) {
            town.viewers
                .iter_mut()
                .for_each(|(place, _)| place.y = place.y.strict_add_signed(stride_mm));
            town.run(30);
        }
        town.moves
    };
    let moves = [pace(12_000), pace(12_000), pace(-27_000)];
    assert!(moves[1] < 10 && moves[2] > 300, "{moves:?}");
}
