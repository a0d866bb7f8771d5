//! A refusal that rests on what a player sees must be true, whatever its view or session has yet to learn.

use meridian_access::Grant;
use meridian_checker::{Excuse, Scope};
use meridian_world::{ExtrasPatch, Layer, RulesPatch};

use super::*;

fn player(avatar: ObjectId, at_ms: u64, place: Place, entrance: usize) -> Role {
    let (cup, grant) = (ObjectId(avatar.0 + 1), Grant::new("ada", meridian_access::Role::Player));
    let (objects, layers) = (Some((cup, cup)), vec![Layer(7)].into());
    let grant = Some(Grant { avatar: Some(avatar), objects, layers, ..grant });
    Role { grant, entrance: Some(entrance), ..Role::viewer(after_opening(at_ms), avatar, place) }
}

fn refusals_by(scenario: &Scenario, until_ms: u64) -> u64 {
    let mut simulation = Simulation::new(scenario);
    simulation.open();
    simulation.play_until(after_opening(until_ms));
    let counters = (0..scenario.machines.len()).map(|server| simulation.counters(server));
    counters.map(|it| it.sessions.refusals().map(|(_, count)| count).sum::<u64>()).sum()
}

#[test]
fn a_boarding_waits_for_a_late_feed_and_is_refused_only_if_the_bus_is_out_of_sight() {
    for (is_in_sight, delay_ms) in [(true, 100), (true, 300), (false, 300)] {
        let refusals = refused_boardings(1, if is_in_sight { 9000 } else { 100 }, delay_ms);
        assert_eq!(refusals, u64::from(!is_in_sight), "after {delay_ms} ms");
    }
}

#[test]
fn so_does_that_of_a_giant_which_is_many_regions_away() {
    assert_eq!(refused_boardings(5, 100_000, 300), 0);
}

#[test]
fn a_bus_whose_region_has_stopped_before_telling_of_it_is_not_said_to_be_unknown() {
    let mut scenario = Scenario::strip(5, 15, 1);
    let (placement, [there, here]) = (scenario.placement(), [3, 4].map(RegionId));
    let (yard, door) = (&placement[there.index()], placement[here.index()][0]);
    let [bus, avatar] = [there, here].map(|it| scenario.ids_of(it).nth(9).unwrap());
    let (mut builder, mut ada) = (Role::default(), player(avatar, 0, spot(here, 0), door));
    builder.create(after_opening(2010), bus, spot(there, 0), 9000);
    ada.submit(after_opening(8000), avatar, Edit::Update(Patch::attach(bus)));
    scenario.roles = vec![builder, ada];
    let loss =
        Fault::Cut { from: yard.clone(), to: vec![door], is_both_ways: false, is_held: false };
    scenario.faults.push((after_opening(2000)..after_opening(2250), loss));
    scenario.strike(Blow::Kill, &yard[..2], after_opening(2200), Duration::from_secs(10));

    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    simulation.play_until(after_opening(11_000));
    let sessions = simulation.counters(door).sessions;
    let refusals = Vec::from_iter(sessions.refusals().filter(|(_, count)| *count > 0));
    assert_eq!(refusals, [("UNAVAILABLE", 1)]);
}

/// Her lid has fallen off Bob's chest, on a layer that she has. Then she loses her server, and her avatar's region stops.
#[test]
fn a_player_whose_layers_cannot_be_learned_is_not_told_that_her_fallen_part_is_anothers() {
    let mut scenario = Scenario::strip(5, 15, 1);
    let (placement, [there, here]) = (scenario.placement(), [3, 4].map(RegionId));
    let home = &placement[here.index()];
    let is_at_home_there = |id: u64| scenario.world.land.home_of(ObjectId(id)) == there;
    let lid = (1000..).find(|&it| is_at_home_there(it)).map(ObjectId).unwrap();
    let (avatar, chest) = (ObjectId(lid.0 - 1), scenario.ids_of(there).next().unwrap());
    let (mut game, mut ada) = (Role::default(), player(avatar, 0, spot(here, 0), home[0]));
    let rules = RulesPatch { owner: Some(Some("bob".into())), ..RulesPatch::default() };
    let sale = ExtrasPatch { rules, layer: Some(Layer(7)), ..ExtrasPatch::default() };
    [chest, lid].into_iter().for_each(|id| game.create(after_opening(0), id, spot(there, 0), 500));
    game.submit(after_opening(500), lid, Edit::Update(Patch::attach(chest)));
    game.submit(after_opening(1000), chest, Edit::Update(sale.into()));
    game.submit(after_opening(1500), chest, Edit::Delete);
    for ms in [2000, 9000, 16_000] {
        ada.move_to(after_opening(ms), lid, spot(there, ms as u32));
    }
    scenario.roles = vec![game, ada];
    scenario.strike(Blow::Kill, &home[..2], after_opening(2500), Duration::from_secs(10));
    scenario.quiet = after_opening(19_000);

    let verdict = Simulation::new(&scenario).run();
    let (mut history, from) = (verdict.history.unwrap(), after_opening(2500));
    // That excuses `UNAVAILABLE`, but no refusal that states a fact.
    history.run.excuses = vec![Excuse { from, until: scenario.healed, scope: Scope::Everything }];
    assert_kept(&history, &verdict.complaints, "");
    assert_eq!(verdict.coverage["changes refused by a stopped region"], 1);
}

/// A player boards a new bus so long after its creation. The bus is so many `regions` away, and that feed has stalled.
fn refused_boardings(regions: usize, size_mm: u32, delay_ms: u64) -> u64 {
    let mut scenario = Scenario::strip(4 + regions as u32, 4 + regions, 1);
    let placement = scenario.placement();
    let first = (0..4).find(|&at| placement[at][0] != placement[at + regions][0]).unwrap();
    let [there, here] = [first, first + regions].map(|it| RegionId(it as u32));
    let [publisher, door] = [there, here].map(|it| placement[it.index()][0]);
    let [bus, avatar] =
        [(there, 9), (here, 0)].map(|(it, nth)| scenario.ids_of(it).nth(nth).unwrap());

    let mut builder = Role { entrance: Some(publisher), ..Role::default() };
    builder.create(after_opening(2010), bus, spot(there, 123_000), size_mm);
    let mut ada = player(avatar, 0, spot(here, 0), door);
    let boarding = Patch::attach_at(bus, Default::default(), Default::default());
    ada.submit(after_opening(2010 + delay_ms), avatar, Edit::Update(boarding));
    scenario.roles = vec![builder, ada];
    let stall =
        Fault::Cut { from: vec![publisher], to: vec![door], is_both_ways: false, is_held: true };
    (scenario.healed, scenario.quiet) = (after_opening(2700), after_opening(4000));
    scenario.faults.push((after_opening(2000)..scenario.healed, stall));
    refusals_by(&scenario, 3500)
}

#[test]
fn a_session_keeps_its_layers_until_it_is_closed_for_a_takeover() {
    for takeover_ms in (2000..2100).step_by(20) {
        let mut scenario = Scenario::strip(2, 3, takeover_ms);
        let (owner, place) = (scenario.placement()[0][0], spot(RegionId(0), 0));
        let (door, avatar, cup) = ((owner + 1) % 3, ObjectId(1000), ObjectId(1001));
        let mut first = player(avatar, 0, place, door);
        first.create(after_opening(500), cup, place, 100);
        for ms in (1900..2600).step_by(5) {
            let hide = ExtrasPatch { layer: Some(Layer(7)), ..ExtrasPatch::default() };
            first.submit(after_opening(ms), cup, Edit::Update(hide.into()));
        }
        scenario.roles = vec![first, player(avatar, takeover_ms, place, owner)];
        (scenario.healed, scenario.quiet) = (after_opening(4000), after_opening(4000));
        // So the first session can't follow its view.
        let cut = Fault::CutFromClients { servers: vec![owner] };
        scenario.faults.push((after_opening(0)..after_opening(1990), cut));
        let slow = Fault::SlowLinks { servers: vec![door], delay: Duration::from_millis(10) };
        scenario.faults.push((after_opening(0)..scenario.healed, slow));
        assert_eq!(refusals_by(&scenario, 3900), 0, "at {takeover_ms} ms");
    }
}
