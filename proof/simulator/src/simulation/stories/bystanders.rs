//! Those who need nothing from the machines that fail must not notice.

use std::time::Duration;

use meridian_checker::{Excuse, Promise, Scope};
use meridian_world::{Edit, Moment, ObjectId, RegionId};
use rayon::prelude::*;

use super::{Blow, SIDE_MM, Simulation, after_opening, assert_kept, judge, spot};
use crate::{
    Scenario, Verdict,
    scenario::{faults::Fault, workload::Role},
};

const STEP: Duration = Duration::from_millis(130);
const STEPS_PER_STAY: u32 = 9;
const FAULT_AT_MS: u64 = 3000;

impl Scenario {
    /// Adds a viewer who paces about, and teleports round `haunts`, the first of which is the home
    /// of its ids. A pet follows it in and out of sight, and a toy is made and deleted at each stay.
    fn add_resident(&mut self, mut at: Moment, haunts: &[RegionId]) {
        let mut ids = self.ids_of(haunts[0]).skip(3 * self.roles.len());
        let [avatar, pet, toy] = [(); 3].map(|()| ids.next().unwrap());
        let mut role = Role::viewer(at, avatar, spot(haunts[0], 0));
        role.create(at, pet, spot(haunts[0], 0), 1000);
        for step in 0.. {
            at = at + STEP;
            if at > self.quiet {
                break;
            }
            let (stay, pace) = (step / STEPS_PER_STAY, step % STEPS_PER_STAY);
            let region = haunts[stay as usize % haunts.len()];
            role.move_to(at, avatar, spot(region, pace * 500));
            role.move_to(at, pet, spot(region, pace * 12_000));
            match pace {
                1 => role.create(at, toy, spot(region, 5000), 1000),
                5 => role.submit(at, toy, Edit::Delete),
                _ => {}
            }
        }
        self.roles.push(role);
    }

    /// Adds one resident who stays in each of `regions`, and one who starts there and tours them all.
    fn populate(&mut self, at: Moment, regions: &[RegionId]) {
        for (index, &region) in regions.iter().enumerate() {
            let at = at + Duration::from_millis(97 * index as u64);
            self.add_resident(at, &[region]);
            self.add_resident(at, &[&regions[index..], &regions[..index]].concat());
        }
    }
}

/// The victim follows some of the bystanders' regions. Neither its failure nor its return excuses
/// them, and they go on crossing borders and changing servers throughout.
fn check_bystanders(blow: Blow, victim: usize) {
    let mut scenario = Scenario::strip(10, 5, victim as u64);
    let (placement, from) = (scenario.placement(), after_opening(FAULT_AT_MS));
    scenario.strike(blow, &[victim], from, Duration::from_secs(7));
    scenario.quiet = scenario.healed + Duration::from_secs(6);
    // Nothing here is seen from beyond its own region.
    let (struck, spared): (Vec<_>, Vec<_>) =
        scenario.world.land.regions().partition(|region| placement[region.index()][0] == victim);
    assert!(spared.iter().any(|region| placement[region.index()].contains(&victim)));
    scenario.populate(after_opening(0), &struck);
    let dependents = scenario.roles.iter().flat_map(Role::ids).collect();
    scenario.populate(after_opening(0), &spared);

    let verdict = Simulation::new(&scenario).run();
    let mut history = verdict.history.unwrap();
    (history.run.faults, history.run.excuses) = (Vec::new(), Vec::new());
    let has_hurt = judge(&history).broken().any(|it| it == Promise::Stale);
    // A killed server may be replaced within the deadlines.
    assert!(has_hurt || matches!(blow, Blow::Kill), "the fault hurt nobody");
    history.run.excuses.push(Excuse { from, until: from, scope: Scope::Objects(dependents) });
    assert_kept(&history, &verdict.complaints, &scenario.to_string());
}

#[test]
fn viewers_who_need_nothing_from_a_failed_machine_keep_every_deadline() {
    let cases: Vec<_> = Blow::ALL.into_iter().flat_map(|blow| [(blow, 0), (blow, 2)]).collect();
    cases.into_par_iter().for_each(|(blow, victim)| check_bystanders(blow, victim));
}

/// All are excused for the first 5 s, and after that only what is in the stopped regions.
fn check_stopped_region(blow: Blow, survivor: usize) {
    let mut scenario = Scenario::strip(7, 7, survivor as u64);
    let (placement, from) = (scenario.placement(), after_opening(FAULT_AT_MS));
    let mut victims = placement[3].clone();
    victims.remove(survivor);
    scenario.strike(blow, &victims, from, Duration::from_secs(12));
    scenario.quiet = scenario.healed + Duration::from_secs(7);
    let (stopped, going): (Vec<_>, Vec<_>) = (scenario.world.land.regions())
        .partition(|region| victims.iter().all(|it| placement[region.index()].contains(it)));
    assert!(going.len() >= 4, "too little of the world is left");
    scenario.populate(after_opening(0), &stopped);
    scenario.populate(after_opening(0), &going);
    scenario.add_resident(from + Duration::from_secs(8), &going);

    let verdict = Simulation::new(&scenario).run();
    let refusals = verdict.coverage.get("changes refused by a stopped region");
    assert!(refusals.is_some(), "{scenario}nothing was refused as unavailable");
    let mut history = verdict.history.unwrap();
    history.run.excuses =
        vec![Excuse { from, until: scenario.healed, scope: Scope::Regions(stopped) }];
    assert_kept(&history, &verdict.complaints, &scenario.to_string());
}

#[test]
fn a_region_without_a_majority_refuses_writes_and_recovers_while_the_rest_goes_on() {
    let cases: Vec<_> = Blow::ALL.into_iter().flat_map(|blow| [(blow, 0), (blow, 2)]).collect();
    cases.into_par_iter().for_each(|(blow, survivor)| check_stopped_region(blow, survivor));
}

/// A change can reach a region just ahead of its object, and is then sent on to the id's home.
#[test]
fn objects_whose_home_has_stopped_go_on_crossing_borders_elsewhere() {
    let mut scenario = Scenario::strip(7, 7, 0);
    let (placement, from) = (scenario.placement(), after_opening(FAULT_AT_MS));
    let victims = placement[3][..2].to_vec();
    scenario.strike(Blow::Kill, &victims, from, Duration::from_secs(9));
    scenario.quiet = scenario.healed;
    let is_spared = |it: &RegionId| placement[it.index()].iter().all(|it| !victims.contains(it));
    let going = Vec::from_iter(scenario.world.land.regions().filter(is_spared));
    // Handoffs from one region are a little slow, well after the failover.
    let [source, target] = [0, 1].map(|it| vec![placement[going[it].index()][0]]);
    let delay = Fault::Cut { from: source, to: target, is_both_ways: false, is_held: true };
    scenario.faults.push((after_opening(6000)..after_opening(6150), delay));
    for (id, server) in scenario.ids_of(RegionId(3)).zip(0..7).filter(|it| !victims.contains(&it.1))
    {
        let mut driver = Role { entrance: Some(server), ..Role::default() };
        driver.create(after_opening(0), id, spot(going[0], 0), 1000);
        for ms in (1000..12_000).step_by(50) {
            driver.move_to(after_opening(ms), id, spot(going[usize::from(ms >= 6000)], ms as u32));
        }
        scenario.roles.push(driver);
    }
    let verdict = Simulation::new(&scenario).run();
    assert_eq!(verdict.coverage.get("changes refused by a stopped region"), None);
}

/// A server that has neither changed nor seen an object looks for it where its move ends.
#[test]
fn an_object_whose_home_has_stopped_is_found_when_a_writers_first_move_takes_it_over_a_border() {
    let mut scenario = Scenario::strip(7, 7, 0);
    let (placement, from) = (scenario.placement(), after_opening(FAULT_AT_MS));
    let victims = placement[3][..2].to_vec();
    scenario.strike(Blow::Kill, &victims, from, Duration::from_secs(16));
    scenario.quiet = scenario.healed;
    let runs = |it: u32| !victims.iter().all(|victim| placement[it as usize].contains(victim));
    let west = (0..6).find(|&it| runs(it) && runs(it + 1)).map(RegionId).unwrap();
    let sides = [SIDE_MM / 2 - 500, SIDE_MM / 2 + 500].map(|east_mm| spot(west, east_mm));
    let mut maker = Role::default();
    for (id, server) in scenario.ids_of(RegionId(3)).zip(0..7).filter(|it| !victims.contains(&it.1))
    {
        maker.create(after_opening(0), id, sides[server % 2], 100);
        let mut driver = Role { entrance: Some(server), ..Role::default() };
        driver.move_to(after_opening(8000), id, sides[1 - server % 2]);
        scenario.roles.push(driver);
    }
    scenario.roles.push(maker);
    let verdict = Simulation::new(&scenario).run();
    assert_eq!(verdict.coverage.get("changes refused by a stopped region"), None);
}

/// A machine with three servers hangs for 7 s. Players begin to log in so long after it stopped,
/// and some have just those three at the head of their lists.
fn logins_after_a_pause(ms: u64) -> Verdict {
    let mut scenario = Scenario { machines: vec![0, 0, 0, 1, 2, 3], ..Scenario::strip(1, 6, 0) };
    scenario.strike(Blow::Pause, &[0, 1, 2], after_opening(FAULT_AT_MS), Duration::from_secs(7));
    scenario.quiet = scenario.healed + Duration::from_secs(3);
    scenario.populate(after_opening(0), &[RegionId(0)]);
    for n in 0..24 {
        let at = after_opening(FAULT_AT_MS + ms + 20 * n);
        scenario.roles.push(Role::viewer(at, ObjectId(1000 + n), spot(RegionId(0), 0)));
    }
    scenario.run()
}

#[test]
fn a_login_is_in_time_although_every_server_that_it_dials_is_resting() {
    let verdict = logins_after_a_pause(8000);
    assert!(verdict.is_clean(), "{verdict}");
}

#[test]
fn and_so_is_one_whose_first_three_addresses_have_long_been_silent() {
    let verdict = logins_after_a_pause(5200);
    assert!(verdict.is_clean(), "{verdict}");
}
