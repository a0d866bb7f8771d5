//! A region that has lost some of its past gets its parcels and bans back from their other keepers.

mod kit;

use kit::{commit, confirm, deliver, serve_now, ship, town::*, wait};
use meridian_region::{Answer, Command, Operation, Region, RulingStep};
use meridian_world::{Ban, Land, ObjectId, Refusal, RegionId, Ruling, SavedRule, Stamp, TimeOfDay};

fn ban(until_s: u64) -> Ruling {
    Ruling::Ban(Ban { account: "eve".into(), until_s, reason: String::new() })
}

/// Forces the world's `nth` recovery, from this `copy`.
fn recover(town: &mut Town, nth: u64, mut copy: Region, is_lossy: bool) {
    commit(&mut copy, &Command::Recover { lineage: nth << 32 | u64::from(is_lossy) });
    town.stage.regions[copy.id().index()] = Region::restore(&copy.snapshot());
}

fn hold_census(town: &mut Town) {
    let regions = &mut town.stage.regions;
    for at in (0..regions.len()).cycle().take(30) {
        commit(&mut regions[at], &Command::Report);
        deliver(regions, at);
    }
    assert!(regions.iter().all(Region::can_be_marked));
}

fn empty(region: u32) -> Region {
    Region::new(RegionId(region), WIDE)
}

fn told_bans(town: &mut Town) -> Option<usize> {
    match serve_now(&mut town.stage.regions[0], 0, Operation::ReadBans(Stamp(0))) {
        Answer::Bans(page) => Some(page.bans.iter().filter(|it| it.1.until_s > 0).count()),
        _ => None,
    }
}

#[test]
fn an_emptied_arbiter_tells_no_bans_until_it_has_them_back_and_lists_its_parcels_again() {
    for emptied in [&[0][..], &[0, 2]] {
        let (town, rulings) = (&mut Town::new(), [parcel(990, Some(&["bob"])), ban(9)]);
        rulings.iter().for_each(|it| assert!(town.rule(2, 1, it.clone())));
        town.stage.regions.iter_mut().for_each(|region| wait(region, 30));
        for (nth, &region) in (1..).zip(emptied) {
            recover(town, nth, empty(region), true);
        }
        let told_meanwhile = told_bans(town);
        hold_census(town);
        assert_eq!(town.rules(), rulings.map(SavedRule::Ruling));
        assert_eq!([told_meanwhile, told_bans(town)], [None, Some(1)]);
    }
}

#[test]
fn an_emptied_home_lets_nobody_build_on_a_distant_parcel() {
    let town = &mut Town::new();
    town.give_bob(200);
    recover(town, 1, empty(2), true);
    hold_census(town);
    let id = (ADA + 1..).find(|&id| WIDE.home_of(ObjectId(id)) == RegionId(2)).unwrap();
    assert_eq!(town.by(ADA, id, create(210)), Err(Refusal::OnParcel));
}

#[test]
fn an_old_copy_learns_of_the_repeals_that_it_missed() {
    let town = &mut Town::new();
    town.give_bob(990);
    town.rule(2, 1, ban(9));
    let old = town.stage.regions[0].clone();
    assert!(town.rule(2, 2, parcel(990, None)) && town.rule(2, 2, ban(0)));
    recover(town, 1, old, true);
    hold_census(town);
    assert_eq!(town.rules(), []);
}

#[test]
fn an_old_copy_brings_no_forgotten_ban_back_to_a_region_that_lost_nothing() {
    let town = &mut Town::new();
    town.rule(2, 1, ban(9));
    let old = town.stage.regions[1].clone();
    town.rule(2, 2, ban(0));
    town.stage.regions.iter_mut().for_each(|region| wait(region, 30));
    recover(town, 1, old, true);
    recover(town, 2, town.stage.regions[0].clone(), false);
    assert_eq!(told_bans(town), Some(0));
    hold_census(town);
    assert_eq!(town.rules(), []);
}

#[test]
fn an_old_copy_brings_back_no_parcel_or_ban_however_long_ago_it_was_repealed() {
    let town = &mut Town::new();
    town.give_bob(990);
    town.rule(2, 1, ban(9));
    let old = town.stage.regions[0].clone();
    assert!(town.rule(2, 2, parcel(990, None)) && town.rule(2, 2, ban(0)));
    town.stage.regions.iter_mut().for_each(|region| wait(region, 30));
    recover(town, 1, old, true);
    hold_census(town);
    assert_eq!(town.rules(), []);
}

#[test]
fn an_old_copy_brings_back_no_ban_that_a_shorter_one_has_replaced() {
    let town = &mut Town::new();
    town.rule(2, 1, ban(u64::MAX));
    let old = town.stage.regions[0].clone();
    town.rule(2, 2, ban(9));
    for region in &mut town.stage.regions {
        (0..21_000).for_each(|_| _ = commit(region, &Command::AgeBans(TimeOfDay(1 << 50))));
    }
    recover(town, 1, old, true);
    hold_census(town);
    assert_eq!(town.rules(), []);
}

#[test]
fn an_old_copy_does_not_go_on_spreading_a_ban_that_has_since_been_lifted() {
    let town = &mut Town::new();
    let step = RulingStep::Decide(1, ban(9), None);
    serve_now(&mut town.stage.regions[0], 4, Operation::StepRuling(step.into()));
    let old = town.stage.regions[0].clone();
    assert!(town.rule(2, 1000, ban(0)));
    recover(town, 1, old, true);
    hold_census(town);
    wait(&mut town.stage.regions[0], 1);
    assert_eq!(town.rules(), []);
}

#[test]
fn a_recovered_keeper_tells_the_bans_once_the_other_keepers_are_heard_though_a_region_is_stopped() {
    let land = Land { columns: 4, rows: 1, ..WIDE };
    let mut regions = Vec::from_iter(land.regions().map(|it| Region::new(it, land)));
    commit(&mut regions[0], &Command::Recover { lineage: 1 << 32 | 1 });
    for at in [0, 2, 3].into_iter().cycle().take(30) {
        commit(&mut regions[at], &Command::Report);
        let targets = Vec::from_iter(regions[at].targets().map(|(target, _)| target));
        for target in targets.into_iter().filter(|it| it.index() != 1) {
            ship(&mut regions, RegionId(at as u32), target);
            confirm(&mut regions, RegionId(at as u32), target);
        }
    }
    assert!(!regions[0].can_be_marked());
    assert!(matches!(
        serve_now(&mut regions[0], 0, Operation::ReadBans(Stamp(0))),
        Answer::Bans(_)
    ));
}

#[test]
fn a_keeper_that_loses_nothing_tells_the_bans_at_once_unless_it_has_yet_to_make_up_for_a_loss() {
    for (has_made_up, told) in [(true, Some(1)), (false, None)] {
        let town = &mut Town::new();
        town.rule(2, 1, ban(9));
        recover(town, 1, empty(0), true);
        if has_made_up {
            hold_census(town);
        }
        commit(&mut town.stage.regions[0], &Command::Recover { lineage: 2 << 32 | 1 });
        assert_eq!(told_bans(town), told);
    }
}
