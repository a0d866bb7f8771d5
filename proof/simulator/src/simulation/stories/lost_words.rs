//! A crate has gone from a bus to a ship in another region, and the word of that is lost. Nobody can take
//! its seat without that word, but that is refused only if the crate is in a region that has stopped. A deletion never is.

use meridian_world::MAX_GROUP_OBJECTS;
use rayon::prelude::*;

use super::*;

const STOPS_MS: u64 = 2000;
const FAILS_MS: u64 = STOPS_MS + 4000;
/// The bus's region has stopped waiting for the crate by then.
const ERRAND_MS: u64 = FAILS_MS + 8000;
const SERVERS: usize = 9;
const STOPPED: RegionId = RegionId(3);

/// Why the bus's region can't get the word by itself when it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Obstacle {
    /// The answer to its question goes by way of the bus's home, which has stopped.
    HomeOfBus,
    /// The bus has gone on to a region that knows nothing of the crate, whose home has stopped.
    HomeOfCrate,
    /// The ship's region is slow, and the stopped one has nothing to do with either.
    SlowPort,
    /// The ship's region has stopped too.
    StoppedPort,
}

/// What is asked while the word is missing.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Errand {
    /// The bus is deleted so many times at once.
    Deletions(u64),
    /// A passenger from another region boards the bus, which is full if the crate is still on it.
    Boarding,
}

/// The owner of the ship's region dies `early_ms` after the crate is sent. Returns how many changes of the
/// `errand` were refused, and whether the word was missing before.
fn play(obstacle: Obstacle, early_ms: u64, errand: Errand) -> (u64, bool) {
    let mut scenario = Scenario::strip(12, SERVERS, 0);
    // Regions ask after absent children at their roll calls, which are then far apart.
    scenario.world.avatar_grace_ms = 600_000;
    let (placement, land) = (scenario.placement(), scenario.world.land);
    let victims = &placement[STOPPED.index()][..2];
    let losses = |it: RegionId, dead: &[usize]| {
        placement[it.index()].iter().filter(|server| dead.contains(server)).count()
    };
    let port = land.regions().find(|&it| losses(it, victims) == 0).unwrap();
    let (crew, is_stopped) = (&placement[port.index()], obstacle == Obstacle::StoppedPort);
    let (killed, for_s) = match obstacle {
        Obstacle::HomeOfBus | Obstacle::SlowPort => (&crew[..1], 2),
        // The bus's region asks after the crate until the bus leaves, and must get no answer.
        Obstacle::HomeOfCrate => (&crew[..2], 4),
        Obstacle::StoppedPort => (&crew[..2], 14),
    };
    let dead = if is_stopped { killed.to_vec() } else { [victims, killed].concat() };
    let mut running = land.regions().filter(|&it| it != port && losses(it, &dead) < 2);
    let (depot, yard) = (running.next().unwrap(), running.next().unwrap());

    let home = |it| if obstacle == it { STOPPED } else { depot };
    let homes = [port, home(Obstacle::HomeOfBus), home(Obstacle::HomeOfCrate)];
    let [ship, bus, cargo] = [0, 1, 2].map(|n| scenario.ids_of(homes[n]).nth(n).unwrap());
    let entrance = (0..SERVERS).find(|it| !dead.contains(it) && !crew.contains(it));
    let mut writer = Role { entrance, ..Role::default() };
    for (id, region) in [(ship, port), (bus, depot), (cargo, depot)] {
        writer.create(after_opening(0), id, spot(region, 0), 100);
    }
    writer.submit(after_opening(1000), cargo, Edit::Update(Patch::attach(bus)));
    writer.move_to(after_opening(FAILS_MS - 200), ship, spot(port, 1));
    let aboard = Patch::attach_at(ship, Default::default(), Default::default());
    writer.submit(after_opening(FAILS_MS), cargo, Edit::Update(aboard));
    if obstacle == Obstacle::HomeOfCrate {
        writer.move_to(after_opening(FAILS_MS + 1000), bus, spot(yard, 0));
    }
    if let Errand::Deletions(times) = errand {
        (0..times).for_each(|_| writer.submit(after_opening(ERRAND_MS), bus, Edit::Delete));
    } else {
        fill_and_board(&mut writer, &scenario, bus, [depot, port, yard]);
    }
    scenario.roles = vec![writer];

    let seconds = Duration::from_secs;
    // If a kill stopped the ship's region, that would be known before the crate had set out.
    let blow = if killed.len() > 1 { Blow::PowerLoss } else { Blow::Kill };
    scenario.strike(blow, killed, after_opening(FAILS_MS + early_ms), seconds(for_s));
    if obstacle == Obstacle::SlowPort {
        let fault = Fault::SlowDisk { servers: crew.clone(), most_fsync_ms: 400 };
        let [from, until] = [ERRAND_MS - 500, ERRAND_MS + 2000].map(after_opening);
        scenario.faults.push((from..until, fault));
    }
    if !is_stopped {
        scenario.strike(Blow::Kill, victims, after_opening(STOPS_MS), seconds(18));
    }
    scenario.quiet = scenario.healed;

    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    simulation.play_until(after_opening(ERRAND_MS - 1));
    let was_missing = simulation.commits.stock.excursions.unheard_since(after_opening(ERRAND_MS));
    let was_missing = was_missing.count() > 0;
    let patience_ms = if obstacle == Obstacle::SlowPort { 4000 } else { 1000 };
    simulation.play_until(after_opening(ERRAND_MS + patience_ms));
    // If the ship's region has stopped, the crate's own change waits for it.
    let waiting = simulation.counters(entrance.unwrap()).gateway.waiting;
    assert!(waiting <= is_stopped.into(), "{obstacle:?}, {early_ms} ms: {waiting} changes wait");
    let verdict = simulation.finish();
    let refused = verdict.coverage.get("changes refused by a stopped region").copied();
    assert!(
        verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline),
        "{obstacle:?}, {early_ms} ms: {verdict}"
    );
    (refused.unwrap_or(0), was_missing)
}

/// Leaves room on the `bus` for one object, and has a passenger from the yard ask for it.
fn fill_and_board(
    writer: &mut Role,
    scenario: &Scenario,
    bus: ObjectId,
    [depot, port, yard]: [RegionId; 3],
) {
    let seated = Edit::Update(Patch::attach_at(bus, Default::default(), Default::default()));
    for seat in scenario.ids_of(depot).skip(3).take(MAX_GROUP_OBJECTS - 2) {
        writer.create(after_opening(0), seat, spot(depot, 0), 100);
        writer.submit(after_opening(500), seat, seated.clone());
    }
    // The simulator knows nothing of full groups, but lets any change need its object's home.
    let passenger = scenario.ids_of(port).nth(3).unwrap();
    writer.create(after_opening(0), passenger, spot(yard, 0), 100);
    writer.submit(after_opening(ERRAND_MS), passenger, seated);
    writer.cues.sort_by_key(|(at, _)| *at);
}

/// Tries each step at which the owner can die, of which some must lose the word. It is lost only if the owner
/// dies between a commit and its own word of that, so the moments in between are tried too if need be.
fn check(obstacle: Obstacle, errand: Errand, refused_if_lost: u64) {
    let mut outcomes: Vec<(u64, bool)> = Vec::new();
    for first_ms in [0, 1] {
        if !outcomes.iter().any(|(_, was_lost)| *was_lost) {
            let moments = Vec::from_iter((first_ms..48).step_by(2)).into_par_iter();
            outcomes.par_extend(moments.map(|ms| play(obstacle, ms, errand)));
        }
    }
    assert!(outcomes.iter().any(|(_, was_lost)| *was_lost), "the word was never lost");
    let is_right = |&(refused, was_lost)| refused == if was_lost { refused_if_lost } else { 0 };
    assert!(outcomes.iter().all(is_right), "refusals, and whether the word was lost: {outcomes:?}");
}

#[test]
fn a_bus_is_deleted_although_a_region_has_stopped_that_its_crate_never_went_to() {
    check(Obstacle::SlowPort, Errand::Deletions(1), 0);
}

#[test]
fn and_although_its_own_home_has_stopped() {
    check(Obstacle::HomeOfBus, Errand::Deletions(1), 0);
}

#[test]
fn and_although_the_home_of_its_crate_has_stopped() {
    check(Obstacle::HomeOfCrate, Errand::Deletions(1), 0);
}

#[test]
fn and_although_the_crate_is_in_a_stopped_region() {
    check(Obstacle::StoppedPort, Errand::Deletions(20), 0);
}

#[test]
fn a_passenger_takes_the_place_of_the_crate_although_the_home_of_the_bus_has_stopped() {
    check(Obstacle::HomeOfBus, Errand::Boarding, 0);
}

#[test]
fn but_it_is_refused_within_a_second_if_the_crate_is_in_a_stopped_region() {
    check(Obstacle::StoppedPort, Errand::Boarding, 1);
}
