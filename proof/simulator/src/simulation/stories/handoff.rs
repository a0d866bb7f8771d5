//! Faults aimed at each step of one handoff.
//!
//! A rehearsal with no fault finds when each step happens. The same luck then plays the same run
//! up to the fault, and the owners are looked at once more as it falls.

use std::time::Duration;

use meridian_world::{Edit, MAX_SIZE_MM, Moment, ObjectId, Patch, RegionId};
use rayon::prelude::*;

use super::{Blow, Simulation, after_opening, assert_kept, spot};
use crate::{Bug, Scenario, Weather, scenario::workload::Role};

const FEW_SERVERS: usize = 5;
const MANY_SERVERS: usize = 48;
const SOURCE: RegionId = RegionId(1);
const TARGET: RegionId = RegionId(3);
const BEYOND: RegionId = RegionId(4);
const HANDOFF_AT_MS: u64 = 2500;
/// No packet is faster.
const GLANCE: Duration = Duration::from_micros(20);

/// What the handoff waits to see committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Departure,
    Admission,
    Confirmation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Progress {
    step: Step,
    /// Whether the owner that takes this step has proposed something that isn't committed.
    is_committing: bool,
}

/// What sends the giant from the source to the target, which is its id's home.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Moves,
    MovesAndShrinks,
    IsDeleted,
}

/// Each server has a viewer who sees a 500 m giant. As the giant is handed off, one more viewer
/// teleports from the source's server to the target's.
fn script(servers: usize, fate: Fate, luck: u64) -> (Scenario, ObjectId) {
    let mut scenario = Scenario::strip(servers as u32, servers, luck);
    let (start, at) = (after_opening(0), after_opening(HANDOFF_AT_MS));
    // Long enough for the deadlines to apply again, whatever the fault.
    scenario.quiet = at + Duration::from_secs(8);
    for region in scenario.world.land.regions() {
        let avatar = scenario.ids_of(region).next().unwrap();
        scenario.roles.push(Role::viewer(start, avatar, spot(region, 0)));
    }
    let mut ids = scenario.ids_of(TARGET).skip(1);
    let [giant, avatar] = [(); 2].map(|()| ids.next().unwrap());
    let mut traveller = Role::viewer(start, avatar, spot(SOURCE, 1000));
    traveller.move_to(at, avatar, spot(TARGET, 1000));
    traveller.move_to(scenario.quiet, avatar, spot(SOURCE, 1000));

    let mut writer = Role::default();
    writer.create(start, giant, spot(SOURCE, 2000), MAX_SIZE_MM);
    writer.move_to(after_opening(1000), giant, spot(SOURCE, 3000));
    let place = Some(spot(TARGET, 2000));
    let patch = |size_mm| Edit::Update(Patch { place, size_mm, ..Patch::default() });
    match fate {
        Fate::Moves => writer.submit(at, giant, patch(None)),
        Fate::MovesAndShrinks => writer.submit(at, giant, patch(Some(1000))),
        Fate::IsDeleted => writer.submit(at, giant, Edit::Delete),
    }
    // More changes follow it into the fault. A stranger's go straight to the id's home.
    let mut stranger = Role::default();
    for (role, delay_ms) in [(&mut stranger, 150), (&mut writer, 300)] {
        let next = at + Duration::from_millis(delay_ms);
        match fate {
            Fate::IsDeleted => role.create(next, giant, spot(BEYOND, 0), MAX_SIZE_MM),
            _ => role.move_to(next, giant, spot(BEYOND, delay_ms as u32)),
        }
    }
    writer.move_to(scenario.quiet, giant, spot(SOURCE, 5000));
    scenario.roles.extend([traveller, writer, stranger]);
    (scenario, giant)
}

/// Looks into the two owners. `None` once the handoff is over.
fn progress(simulation: &Simulation, giant: ObjectId) -> Option<Progress> {
    let [(source, is_source_busy), (target, is_target_busy)] = [SOURCE, TARGET].map(|id| {
        let owner = simulation.map.servers_of(id)[0].0 as usize;
        let host = &simulation.servers[owner].process.as_ref().unwrap().host;
        let status = host.replicas().status().find(|status| status.region == id).unwrap();
        (host.owned_regions().find(|it| it.id() == id).unwrap(), status.last > status.committed)
    });
    if source.owned().any(|object| object.id == giant) {
        return Some(Progress { step: Step::Departure, is_committing: is_source_busy });
    }
    let handoff = source.departed().find(|object| object.id == giant)?;
    Some(if target.admitted(SOURCE) > handoff.departure?.sequence {
        Progress { step: Step::Confirmation, is_committing: is_source_busy }
    } else {
        Progress { step: Step::Admission, is_committing: is_target_busy }
    })
}

/// How many servers have the giant in their mirrors.
fn mirrors(simulation: &Simulation, giant: ObjectId) -> usize {
    let processes = simulation.servers.iter().filter_map(|server| server.process.as_ref());
    processes.filter(|it| it.views.server().view().get(giant).is_some()).count()
}

/// Three moments of each step: as its message sets out, as its owner begins to commit, and just
/// before that is done.
fn rehearse(scenario: &Scenario, giant: ObjectId) -> Vec<(Moment, Progress)> {
    let mut simulation = Simulation::new(scenario);
    simulation.open();
    simulation.play_until(after_opening(HANDOFF_AT_MS));
    assert_eq!(mirrors(&simulation, giant), scenario.machines.len());
    let mut glances = Vec::new();
    while let Some(progress) = progress(&simulation, giant) {
        glances.push((simulation.agenda.now, progress));
        simulation.play_until(simulation.agenda.now + GLANCE);
    }
    let steps = glances.chunk_by(|(_, a), (_, b)| a.step == b.step);
    let aims = steps.flat_map(|step| {
        let commit = step.rsplit(|(_, progress)| !progress.is_committing).next().unwrap();
        [step.first(), commit.first(), commit.last()]
    });
    aims.flatten().copied().collect()
}

fn check(
    servers: usize,
    bug: Option<Bug>,
    fate: Fate,
    victims: &[RegionId],
    blow: Blow,
    luck: u64,
) {
    let (rehearsal, giant) = script(servers, fate, luck);
    let (aims, placement) = (rehearse(&rehearsal, giant), rehearsal.placement());
    assert_eq!(aims.len(), 9, "{fate:?}, luck {luck}: a step is missing from {aims:?}");
    assert_ne!(placement[SOURCE.index()][0], placement[TARGET.index()][0]);
    let victims: Vec<usize> = victims.iter().map(|region| placement[region.index()][0]).collect();
    aims.into_par_iter().for_each(|(at, aim)| {
        let (mut scenario, _) = script(servers, fate, luck);
        scenario.strike(blow, &victims, at + Duration::from_micros(1), Duration::from_secs(2));
        scenario.bug = bug;
        if victims.len() > 1 {
            scenario.weather = Weather::Storm;
        }
        let story = format!("{fate:?}, {aim:?}, luck {luck}: {scenario}");
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        simulation.play_until(at);
        assert_eq!(progress(&simulation, giant), Some(aim), "the fault missed: {story}");
        let verdict = simulation.finish();
        assert!(verdict.coverage["viewers: resumed on a new connection"] > 0, "{story}");
        assert_kept(&verdict.history.unwrap(), &verdict.complaints, &story);
    });
}

#[test]
fn a_fault_at_any_step_of_a_giants_handoff_breaks_no_promise() {
    let mut cases = Vec::new();
    for blow in Blow::ALL {
        for fate in [Fate::Moves, Fate::MovesAndShrinks, Fate::IsDeleted] {
            let victims: [&[RegionId]; 3] = [&[SOURCE], &[TARGET], &[SOURCE, TARGET]];
            cases.extend(victims.map(|victims| (fate, victims, blow)));
        }
    }
    (cases.into_par_iter().enumerate()).for_each(|(luck, (fate, victims, blow))| {
        check(FEW_SERVERS, None, fate, victims, blow, luck as u64)
    });
}

#[test]
fn nor_does_killing_either_owner_of_a_giant_that_48_servers_mirror() {
    // A kill is known at once. Only after a loss of power do the others go on sending to the owner.
    let cases = [Blow::Kill, Blow::PowerLoss].map(|blow| [(SOURCE, blow, 0), (TARGET, blow, 1)]);
    cases.concat().into_par_iter().for_each(|(victim, blow, luck)| {
        check(MANY_SERVERS, None, Fate::Moves, &[victim], blow, luck)
    });
}

#[test]
#[should_panic(expected = "two_owners")]
fn admitting_the_giant_twice_is_caught() {
    check(FEW_SERVERS, Some(Bug::AdmitTwice), Fate::Moves, &[SOURCE], Blow::PowerLoss, 0);
}
