//! Server 0 decides on the team of the only region, and the others say how busy they are.

use std::time::Duration;

use super::*;

const REGION: RegionId = RegionId(0);
const DECIDER: ServerId = ServerId(0);

struct Stage {
    teams: Teams,
    heard: Heard,
    now: Moment,
    /// The share of the decider's time that the region's views take.
    own_share: Load,
    /// Their weight. Each other server's views weigh 1.
    own_weight: u64,
    new_weight: u64,
}

impl Stage {
    /// The decider has this `room`, and nine idle servers have all theirs.
    fn new(room: i16) -> Self {
        let idle = Presence {
            health: Health::Healthy,
            room: Room(50),
            own_weight: 1,
            ..Presence::default()
        };
        let mut heard = Heard::from_iter((0..10).map(|id| (ServerId(id), idle.clone())));
        heard.entry(DECIDER).and_modify(|it| it.room = Room(room));
        Self {
            teams: Teams::default(),
            heard,
            now: Moment(0),
            own_share: Load(100),
            own_weight: 100,
            new_weight: 0,
        }
    }

    /// Returns the helpers after so many reviews.
    fn review(&mut self, count: usize) -> Vec<ServerId> {
        for _ in 0..count {
            self.now = self.now + Duration::from_millis(100);
            let own = BTreeMap::from([(
                REGION,
                OwnPart {
                    share: self.own_share,
                    weight: self.own_weight,
                    new_weight: self.new_weight,
                },
            )]);
            self.teams.decide(self.now, DECIDER, &[Some(DECIDER)], &own, &self.heard);
        }
        self.teams
            .iter()
            .flat_map(|(_, helpers)| helpers.to_vec())
            .filter(|it| *it != DECIDER)
            .collect()
    }

    /// Every helper is ready, spends this `share` of its time on the region, and has this `room`.
    fn help(&mut self, share: u16, room: i16) {
        for helper in self.review(0) {
            let said = self.heard.get_mut(&helper).unwrap();
            (said.helping, said.room) = (vec![(REGION, Load(share))], Room(room));
        }
    }
}

#[test]
fn a_server_with_room_gets_no_help_and_one_without_gets_only_what_it_lacks() {
    assert_eq!([-10, -20, -50].map(|room| Stage::new(room).review(20).len()), [0, 1, 2]);
}

#[test]
fn a_team_that_is_swamped_more_than_doubles() {
    let mut stage = Stage::new(-50);
    stage.review(1);
    stage.help(100, -50);
    assert_eq!(stage.review(1).len(), 8);
}

#[test]
fn but_in_a_large_cluster_it_grows_no_further_than_its_crowds_weight_warrants() {
    let helpers = |own_weight| {
        let mut stage = Stage { own_weight, ..Stage::new(-50) };
        let idle = stage.heard[&ServerId(1)].clone();
        stage.heard.extend((10..256).map(|id| (ServerId(id), idle.clone())));
        for _ in 0..10 {
            stage.review(1);
            stage.help(100, -50);
        }
        stage.review(1).len()
    };
    assert_eq!([10, 20].map(helpers), [32, 40]);
}

#[test]
fn servers_that_are_no_better_off_are_not_asked_however_many_are_needed() {
    let mut stage = Stage::new(-50);
    stage.heard.range_mut(ServerId(1)..ServerId(9)).for_each(|(_, it)| it.room = Room(-40));
    assert_eq!(stage.review(20), [ServerId(9)]);
}

#[test]
fn nor_are_servers_that_are_behind() {
    let mut stage = Stage::new(-50);
    stage.heard.range_mut(ServerId(1)..ServerId(9)).for_each(|(_, it)| it.load = Load::BEHIND);
    assert_eq!(stage.review(20), [ServerId(9)]);
}

#[test]
fn a_server_that_is_busy_for_other_reasons_gets_help_only_with_half_of_the_regions_share() {
    let helpers = [20, 60].map(|share| Stage { own_share: Load(share), ..Stage::new(-50) });
    assert_eq!(helpers.map(|mut stage| stage.review(20).len()), [0, 1]);
}

#[test]
fn a_server_that_is_only_short_of_cpu_asks_for_no_help() {
    let mut stage = Stage::new(-50);
    stage.heard.entry(DECIDER).and_modify(|it| it.is_starved = true);
    assert_eq!(stage.review(20), []);
}

#[test]
fn nor_does_one_whose_host_is_what_is_busy() {
    let mut stage = Stage::new(10);
    stage.heard.entry(DECIDER).and_modify(|it| it.host_busy = Load::FULL);
    assert_eq!(stage.review(20), []);
}

#[test]
fn where_most_servers_overrun_only_a_crowd_is_helped_and_a_hot_spot_once_they_have_been_at_ease() {
    let uneasy = |own_weight| {
        let mut stage = Stage { own_weight, ..Stage::new(-50) };
        stage.heard.range_mut(ServerId(4)..).for_each(|(_, it)| it.overruns = Load(15));
        stage
    };
    assert_eq!(uneasy(100).review(20).len(), 2);
    let mut hot_spot = uneasy(3);
    hot_spot.heard.entry(DECIDER).and_modify(|it| (it.own_weight, it.load) = (3, Load::FULL));
    assert_eq!(hot_spot.review(100), []);
    hot_spot.heard.values_mut().for_each(|it| it.overruns = Load(0));
    assert_eq!([29, 1].map(|reviews| hot_spot.review(reviews).len()), [0, 2]);
}

#[test]
fn a_hot_spot_that_is_full_of_a_resting_servers_views_is_helped_at_once() {
    let mut stage = Stage { own_weight: 3, ..Stage::new(10) };
    assert_eq!(stage.review(100), []);
    stage.heard.entry(ServerId(9)).and_modify(|it| it.health = Health::Slow);
    let own = stage.heard.get_mut(&DECIDER).unwrap();
    (own.own_weight, own.load, own.room) = (3, Load::FULL, Room(-50));
    assert_eq!(stage.review(1).len(), 2);
}

#[test]
fn with_no_crowd_only_a_server_that_has_more_than_its_share_and_stays_full_is_helped() {
    let helpers = |own_weight, load, reviews| {
        let mut stage = Stage { own_weight, ..Stage::new(-50) };
        stage.heard.entry(DECIDER).and_modify(|it| (it.own_weight, it.load) = (own_weight, load));
        stage.review(reviews).len()
    };
    assert_eq!(helpers(1, Load::BEHIND, 100), 0, "its machine has lost CPU");
    assert_eq!(helpers(3, Load(60), 100), 0, "it only overruns some steps");
    assert_eq!([20, 21].map(|reviews| helpers(3, Load::FULL, reviews)), [0, 2]);
}

#[test]
fn logins_are_a_rush_only_if_the_other_servers_are_not_filling_as_fast() {
    let helpers = |others_too: bool| {
        let views = |count: u64| count * crate::OWN_WEIGHT as u64;
        let mut stage = Stage { own_weight: 0, ..Stage::new(10) };
        stage.heard.values_mut().for_each(|it| it.own_weight = views(500));
        stage.review(60);
        for tenth in 1..=40 {
            (stage.own_weight, stage.new_weight) = (views(20 * tenth), views(20 * tenth.min(10)));
            let growth = views(25 * u64::from(others_too));
            stage.heard.values_mut().for_each(|it| it.own_weight += growth);
            stage.heard.entry(DECIDER).and_modify(|it| it.room = Room(10 - tenth as i16));
            stage.review(1);
        }
        stage.review(0).len()
    };
    assert_eq!([false, true].map(helpers), [1, 0]);
}

#[test]
fn a_rush_that_ends_far_short_of_a_crowd_is_no_longer_helped_as_one() {
    let helpers = |count: u64| {
        let views = |count: u64| count * crate::OWN_WEIGHT as u64;
        let mut stage = Stage { own_weight: views(count), ..Stage::new(-20) };
        stage.heard.values_mut().for_each(|it| it.own_weight = views(1000));
        assert_eq!(stage.review(60), []);
        stage.new_weight = views(500);
        assert_eq!(stage.review(1).len(), 1);
        stage.new_weight = 0;
        stage.review(16);
        stage.help(30, -10);
        stage.review(1).len()
    };
    assert_eq!([2000, 3000].map(helpers), [1, 2]);
}

#[test]
fn a_helper_that_fails_is_replaced() {
    let mut stage = Stage::new(-20);
    let failed = stage.review(1)[0];
    stage.heard.remove(&failed);
    assert!(matches!(stage.review(1)[..], [new] if new != failed));
}

#[test]
fn helpers_retire_once_the_team_has_little_to_do_and_the_others_have_room() {
    let mut stage = Stage::new(-50);
    stage.review(1);
    stage.heard.entry(DECIDER).and_modify(|it| it.room = Room(10));
    stage.own_share = Load(15);
    for (share, room) in [(15, 45), (5, 0)] {
        stage.help(share, room);
        assert_eq!(stage.review(100).len(), 2);
    }
    stage.help(5, 45);
    assert_eq!([30, 1, 100].map(|reviews| stage.review(reviews).len()), [2, 1, 1]);
}

#[test]
fn a_team_whose_crowd_has_left_goes_all_at_once() {
    let mut stage = Stage::new(-50);
    stage.review(1);
    stage.help(100, -50);
    stage.review(1);
    stage.help(1, 45);
    stage.heard.entry(DECIDER).and_modify(|it| it.room = Room(40));
    stage.own_share = Load(5);
    assert_eq!([30, 1].map(|reviews| stage.review(reviews).len()), [8, 0]);
}

#[test]
fn the_last_list_holds_while_no_decider_is_healthy_and_a_new_process_learns_it_from_a_helper() {
    let (mut heard, helper) = (Stage::new(0).heard, ServerId(3));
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
