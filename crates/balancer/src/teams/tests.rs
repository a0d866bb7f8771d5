//! Server 0 decides on the team of the only region. Every server has 1,000 seats.

use std::time::Duration;

use meridian_mesh::{CrowdPart, Load, Occupancy, Presence, Seats, Shortfall};

use super::*;
use crate::balancer::tests::map;

const REGION: RegionId = RegionId(0);
const DECIDER: ServerId = ServerId(0);

struct Stage {
    teams: Teams,
    heard: Heard,
    now: Moment,
    map: Map,
    has_spare_cores: bool,
}

impl Stage {
    /// The decider has so many `fans`, and each of 255 other servers has so many `residents`.
    fn new(fans: u32, residents: u32) -> Self {
        let views = Seats::from_count(residents as f32);
        let occupancy = Occupancy { seats: 1000, views, ..Occupancy::default() };
        let said = Presence { health: Health::Healthy, occupancy, ..Presence::default() };
        let heard = Heard::from_iter((0..256).map(|id| (ServerId(id), said.clone())));
        let mut stage = Self {
            teams: Teams::default(),
            heard,
            now: Moment(0),
            map: map(1, 3, 3),
            has_spare_cores: false,
        };
        stage.set_fans(fans);
        stage
    }

    fn set_fans(&mut self, fans: u32) {
        self.set_views(fans, fans);
    }

    fn set_views(&mut self, views: u32, avatars: u32) {
        let own = self.heard.get_mut(&DECIDER).unwrap();
        let seats = Seats::from_count(views as f32);
        own.parts =
            vec![CrowdPart { region: REGION, views, avatars: Some(avatars), seats, marks: None }];
        own.occupancy.views = seats;
    }

    /// Returns the helpers after so many reviews.
    fn review(&mut self, count: usize) -> Vec<ServerId> {
        for _ in 0..count {
            self.now = self.now + Duration::from_millis(100);
            self.teams.decide(
                self.now,
                (DECIDER, &[Some(DECIDER)]),
                self.has_spare_cores,
                &self.map,
                &self.heard,
            );
        }
        let team = self.teams.iter().flat_map(|(_, helpers)| helpers.to_vec());
        team.filter(|it| *it != DECIDER).collect()
    }
}

#[test]
fn a_server_with_seats_gets_no_help_and_one_without_gets_what_it_lacks_and_some_slack() {
    assert_eq!([1100, 1400, 6000].map(|fans| Stage::new(fans, 500).review(20).len()), [0, 1, 15]);
}

#[test]
fn a_large_team_keeps_ahead_of_its_crowd_in_a_few_large_steps() {
    let mut stage = Stage::new(0, 0);
    let mut sizes = Vec::from_iter((1..=80).map(|tenth| {
        stage.set_fans(200 * tenth);
        1 + stage.review(1).len()
    }));
    sizes.dedup();
    assert_eq!(sizes, [1, 9, 11, 13, 16, 19, 23]);
}

#[test]
fn a_rush_gets_eight_servers_seats_and_their_slack_at_once_and_neither_a_trickle_nor_a_takeover_gets_a_helper()
 {
    let helpers = [(50, false), (3, false), (50, true)].map(|(each_tenth, takes_over)| {
        let mut stage = Stage::new(0, 1);
        for tenth in 1..=20 {
            stage.set_views(each_tenth * tenth, each_tenth * if takes_over { 20 } else { tenth });
            stage.review(1);
        }
        stage.review(0).len()
    });
    assert_eq!(helpers, [9, 0, 0]);
}

#[test]
fn a_takeover_is_no_rush_however_long_its_views_take_to_come() {
    let mut stage = Stage::new(0, 1);
    for tenth in 1..=100 {
        stage.set_views(10 * tenth, 1000);
        assert_eq!(stage.review(1), []);
    }
}

#[test]
fn a_crowd_that_comes_back_after_a_restart_gets_its_whole_team_at_once_and_no_more() {
    let mut stage = Stage::new(0, 0);
    let sizes = Vec::from_iter((1..=100).map(|tenth| {
        stage.set_views(50 * tenth, 5000);
        1 + stage.review(1).len()
    }));
    assert_eq!([sizes[10], sizes[99]], [8, 8]);
}

#[test]
fn a_server_with_cores_to_spare_bears_more_before_it_founds_a_team() {
    let helpers = |fans| Stage { has_spare_cores: true, ..Stage::new(fans, 0) }.review(20).len();
    assert_eq!([1550, 1650].map(helpers), [0, 1]);
}

#[test]
fn a_server_that_has_run_short_is_helped_though_none_of_its_regions_is_large() {
    let helpers = [Shortfall::Robbed, Shortfall::Short].map(|shortfall| {
        let mut stage = Stage::new(200, 500);
        let own = &mut stage.heard.get_mut(&DECIDER).unwrap().occupancy;
        (own.views, own.shortfall) = (Seats::from_count(1300.0), Some(shortfall));
        stage.review(20).len()
    });
    assert_eq!(helpers, [0, 1]);
}

#[test]
fn a_server_that_has_run_short_passes_no_views_to_one_that_has_little_time_either() {
    let helpers = [70, 90].map(|load| {
        let mut stage = Stage::new(200, 500);
        stage.heard.values_mut().for_each(|it| it.load = Load(load));
        let own = &mut stage.heard.get_mut(&DECIDER).unwrap().occupancy;
        (own.seats, own.views, own.shortfall) =
            (500, Seats::from_count(650.0), Some(Shortfall::Short));
        stage.review(20).len()
    });
    assert_eq!(helpers, [1, 0]);
}

#[test]
fn a_large_crowds_team_has_seats_for_the_death_of_its_largest_member() {
    let mut stage = Stage::new(0, 0);
    for fans in (4000..30_000).step_by(50) {
        stage.set_views(fans, fans);
        let survivors = stage.review(10).len() as u32;
        assert!(1000 * survivors >= fans, "{survivors} for {fans} fans");
    }
}

#[test]
fn a_server_that_is_short_of_time_is_asked_last_though_it_is_the_emptiest() {
    let mut stage = Stage::new(1400, 500);
    let emptiest = stage.heard.get_mut(&ServerId(9)).unwrap();
    (emptiest.occupancy.views, emptiest.load) = (Seats(0), Load::FULL);
    assert!(matches!(stage.review(1)[..], [helper] if helper != ServerId(9)));
}

#[test]
fn logins_are_a_rush_only_if_the_other_servers_are_not_filling_too() {
    let helpers = [false, true].map(|others_too| {
        let mut stage = Stage::new(0, 0);
        for tenth in 1..=10 {
            let views = Seats::from_count(if others_too { 30.0 * tenth as f32 } else { 0.0 });
            // It works with these, and the rest have not spoken since.
            stage.heard.range_mut(..ServerId(9)).for_each(|(_, it)| it.occupancy.views = views);
            stage.heard.range_mut(ServerId(9)..).for_each(|(_, it)| it.is_old = true);
            stage.set_fans(100 * tenth);
            stage.review(1);
        }
        stage.review(0).len()
    });
    assert_eq!(helpers, [10, 0]);
}

#[test]
fn a_world_that_fills_all_at_once_is_no_rush_though_the_others_counts_come_late() {
    let mut stage = Stage::new(0, 0);
    for tenth in 0..20 {
        let fans = 100 * tenth.min(3);
        let others = Seats::from_count(if tenth > 2 { 300.0 } else { 0.0 });
        stage.heard.values_mut().for_each(|it| it.occupancy.views = others);
        stage.set_fans(fans);
        stage.heard.get_mut(&DECIDER).unwrap().occupancy.views.0 += 100 * fans;
        assert_eq!(stage.review(1), []);
    }
}

#[test]
fn a_line_at_one_slow_member_does_not_grow_a_large_team() {
    let mut stage = Stage::new(9000, 0);
    let helpers = stage.review(20);
    stage.set_views(9000 / (1 + helpers.len() as u32), 9000);
    let own = stage.heard[&DECIDER].clone();
    stage.heard.extend(helpers.iter().map(|it| (*it, own.clone())));
    stage.heard.get_mut(&helpers[0]).unwrap().line = 300;
    assert_eq!(stage.review(20), helpers);
}

#[test]
fn views_that_come_back_after_their_server_has_died_are_no_rush() {
    let mut stage = Stage::new(3000, 0);
    for fans in [3000, 2000, 3000] {
        stage.set_fans(fans);
        assert_eq!(stage.review(20).len(), 4);
    }
}

#[test]
fn a_server_that_is_late_or_short_of_cpu_gets_no_more_help_than_its_count_warrants() {
    let helpers = [900, 2000].map(|fans| {
        let mut stage = Stage::new(fans, 0);
        let own = stage.heard.get_mut(&DECIDER).unwrap();
        (own.load, own.host_busy) = (Load::FAR_BEHIND, Load::FULL);
        stage.review(100).len()
    });
    assert_eq!(helpers, [0, 2]);
    assert_eq!(helpers, [900, 2000].map(|fans| Stage::new(fans, 0).review(100).len()));
}

#[test]
fn servers_that_are_full_themselves_are_asked_only_for_a_crowd_of_five_times_their_views() {
    let mut stage = Stage::new(4000, 950);
    stage.heard.entry(ServerId(9)).and_modify(|it| it.occupancy.views = Seats(0));
    assert_eq!(stage.review(20), [ServerId(9)]);
    assert_eq!(Stage::new(5000, 950).review(20).len(), 25);
}

#[test]
fn a_server_that_would_get_none_of_the_crowd_is_not_asked() {
    let mut stage = Stage::new(9000, 1200);
    stage
        .heard
        .range_mut(ServerId(1)..ServerId(8))
        .for_each(|(_, it)| it.occupancy.views = Seats(0));
    assert_eq!(stage.review(20).len(), 7);
}

#[test]
fn servers_that_are_behind_are_not_asked() {
    let mut stage = Stage::new(4000, 0);
    stage.heard.range_mut(ServerId(2)..).for_each(|(_, it)| it.load = Load::BEHIND);
    assert_eq!(stage.review(20), [ServerId(1)]);
}

#[test]
fn a_booked_crowd_has_its_team_before_anybody_comes_and_until_the_booking_ends() {
    let mut stage = Stage::new(0, 0);
    stage.map.bookings.insert(REGION, 4000);
    stage.heard.get_mut(&DECIDER).unwrap().parts.clear();
    assert_eq!([1, 1000].map(|reviews| stage.review(reviews).len()), [8, 8]);
    stage.map.bookings.clear();
    assert_eq!(stage.review(31), []);
}

#[test]
fn a_helper_that_fails_is_replaced() {
    let mut stage = Stage::new(1500, 0);
    let failed = stage.review(1)[0];
    stage.heard.remove(&failed);
    assert!(matches!(stage.review(1)[..], [new] if new != failed));
}

#[test]
fn the_helpers_that_a_team_can_spare_go_together_after_three_seconds() {
    let mut stage = Stage::new(9000, 0);
    assert_eq!(stage.review(1).len(), 12);
    for (fans, sizes) in [(8000, [12, 12]), (3000, [12, 4]), (1300, [4, 1]), (900, [1, 0])] {
        stage.set_fans(fans);
        assert_eq!([30, 1].map(|reviews| stage.review(reviews).len()), sizes);
    }
}

#[test]
fn the_last_list_holds_while_no_decider_is_healthy_and_a_new_process_learns_it_from_a_helper() {
    let (mut heard, helper) = (Stage::new(0, 0).heard, ServerId(3));
    let list = vec![(REGION, vec![helper])];
    heard.entry(DECIDER).and_modify(|it| it.teams = list.clone());
    let (mut helpers, mut restarted) = (Teams::default(), Teams::default());
    helpers.follow(helper, &[Some(DECIDER)], &heard);

    heard.insert(DECIDER, Presence { health: Health::OnProbation, ..Presence::default() });
    heard.entry(helper).and_modify(|it| it.teams = list);
    for usual in [None, Some(DECIDER)] {
        helpers.follow(helper, &[usual], &heard);
        assert_eq!(helpers.helped_by(helper).count(), 1);
    }
    restarted.follow(DECIDER, &[Some(DECIDER)], &heard);
    assert_eq!(restarted.helped_by(helper).count(), 1);

    heard.entry(DECIDER).and_modify(|it| it.health = Health::Healthy);
    helpers.follow(helper, &[Some(DECIDER)], &heard);
    assert_eq!(helpers.helped_by(helper).count(), 0);
}
