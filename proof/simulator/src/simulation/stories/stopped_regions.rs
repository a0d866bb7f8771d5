//! A request waits for a stopped region only if it needs that region, and is then refused if it can be.

use meridian_access::Grant;
use meridian_checker::{Excuse, Scope};
use meridian_world::{Access, ExtrasPatch, Layer};

use super::*;

const STOPS_MS: u64 = 4000;
/// By then the regions have been stopped for longer than any fault excuses.
const LATER_MS: u64 = STOPS_MS + 7000;
const REFUSALS: &str = "changes refused by a stopped region";
const REFUSED_READS: &str = "reads refused by a stopped region";

/// Two servers of seven fail, which stops some regions for twenty seconds.
struct Outage {
    scenario: Scenario,
    victims: Vec<usize>,
    survivors: Vec<usize>,
    stopped: RegionId,
    running: Vec<RegionId>,
}

impl Outage {
    fn new() -> Self {
        Self::in_strip_of(7, Blow::Kill, 0)
    }

    /// The same, but things are still sent to the region for a moment. A kill would be known at once.
    fn unnoticed() -> Self {
        Self::in_strip_of(7, Blow::PowerLoss, 0)
    }

    /// The stopped region's owner is among the victims if the first of them is its replica 0.
    fn in_strip_of(regions: u32, blow: Blow, first_victim: usize) -> Self {
        let (mut scenario, stopped) = (Scenario::strip(regions, 7, 0), RegionId(3));
        let placement = scenario.placement();
        let victims = placement[stopped.index()][first_victim..][..2].to_vec();
        scenario.strike(blow, &victims, after_opening(STOPS_MS), Duration::from_secs(20));
        scenario.quiet = scenario.healed;
        let runs = |it: &RegionId| !victims.iter().all(|id| placement[it.index()].contains(id));
        let running = scenario.world.land.regions().filter(runs).collect();
        let survivors = (0..7).filter(|it| !victims.contains(it)).collect();
        Self { scenario, victims, survivors, stopped, running }
    }

    /// Returns how many requests were refused during the outage, and how many were left waiting in it.
    fn play(mut self, roles: Vec<Role>) -> (u64, usize) {
        self.scenario.roles = roles;
        let mut simulation = Simulation::new(&self.scenario);
        simulation.open();
        simulation.play_until(after_opening(STOPS_MS + 19_000));
        let waiting = self.waiting(&simulation);
        let verdict = simulation.finish();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
        let report = judge(&verdict.history.unwrap());
        assert!(verdict.complaints.is_empty() && report.false_refusals == 0, "{report}");
        let count = |what| verdict.coverage.get(what).copied().unwrap_or(0);
        (count(REFUSALS) + count(REFUSED_READS), waiting)
    }

    fn waiting(&self, simulation: &Simulation) -> usize {
        self.survivors.iter().map(|&it| simulation.counters(it).gateway.waiting).sum()
    }

    /// After the fault's first 5 s, only the stopped region and these `objects` are excused.
    fn judge_all_but(self, objects: Vec<ObjectId>, from_ms: u64) -> Report {
        let verdict = self.scenario.run();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
        let mut history = verdict.history.unwrap();
        let (from, until) = (after_opening(from_ms), self.scenario.healed);
        let scopes = [Scope::Regions(vec![self.stopped]), Scope::Objects(objects)];
        history.run.excuses = scopes.map(|scope| Excuse { from, until, scope }).into();
        judge(&history)
    }
}

fn through(server: usize) -> Role {
    Role { entrance: Some(server), ..Role::default() }
}

/// A change that names no place, and so gives no clue to where its object is.
fn resize() -> Edit {
    Edit::Update(Patch { size_mm: Some(200), ..Patch::default() })
}

#[test]
fn an_object_is_changed_although_its_writer_last_met_it_in_a_region_that_has_stopped() {
    let outage = Outage::new();
    let (mut roles, mut mover) = (Vec::new(), Role::default());
    for (id, &server) in outage.scenario.ids_of(outage.running[0]).zip(&outage.survivors) {
        let mut writer = through(server);
        writer.create(after_opening(0), id, spot(outage.stopped, 0), 100);
        mover.move_to(after_opening(1000), id, spot(outage.running[1], 0));
        writer.submit(after_opening(LATER_MS), id, resize());
        roles.push(writer);
    }
    roles.push(mover);
    assert_eq!(outage.play(roles), (0, 0));
}

#[test]
fn an_object_whose_home_has_stopped_is_found_in_whichever_running_region_has_it() {
    let outage = Outage::new();
    let (mut ids, mut maker) = (outage.scenario.ids_of(outage.stopped), Role::default());
    let mut roles = Vec::new();
    for &server in outage.survivors.iter().chain(&outage.victims) {
        let mut writer = through(server);
        for (id, &region) in outage.running.iter().map(|it| (ids.next().unwrap(), it)) {
            maker.create(after_opening(0), id, spot(region, 0), 100);
            // A writer on a server that fails sends its change again, so that it is in doubt.
            let ms = if outage.victims.contains(&server) { STOPS_MS - 1 } else { LATER_MS };
            writer.submit(after_opening(ms), id, resize());
        }
        roles.push(writer);
    }
    roles.push(maker);
    assert_eq!(outage.play(roles), (0, 0));
}

/// How many requests wait for an answer, a deadline after the last of these `roles` was sent at `ms`.
fn waiting_too_long(mut outage: Outage, roles: Vec<Role>, ms: u64) -> usize {
    outage.scenario.roles = roles;
    let mut simulation = Simulation::new(&outage.scenario);
    simulation.open();
    simulation.play_until(after_opening(ms + 250));
    outage.waiting(&simulation)
}

/// Nothing points to its region, so all the running ones must be asked.
#[test]
fn and_it_is_found_in_time_although_the_world_has_forty_regions() {
    let outage = Outage::in_strip_of(40, Blow::Kill, 0);
    let (id, farthest) = (outage.scenario.ids_of(outage.stopped).next(), outage.running.last());
    let (id, mut maker) = (id.unwrap(), Role::default());
    maker.create(after_opening(0), id, spot(*farthest.unwrap(), 0), 100);
    let mut roles = Vec::from_iter(outage.survivors.iter().map(|&it| through(it)));
    roles.iter_mut().for_each(|it| it.submit(after_opening(LATER_MS), id, resize()));
    roles.push(maker);
    assert_eq!(waiting_too_long(outage, roles, LATER_MS), 0);
}

/// The home's owner outlives its majority, and takes requests for over a second that it will never answer.
#[test]
fn and_so_is_one_that_was_first_sought_in_its_home_as_that_stopped() {
    journey::with_luck(vec![Blow::Kill, Blow::Pause, Blow::Cut], |_, blow| {
        let outage = Outage::in_strip_of(14, blow, 1);
        let (mut ids, mut maker) = (outage.scenario.ids_of(outage.stopped), Role::default());
        let placement = outage.scenario.placement();
        let is_spared = |it: &&RegionId| !outage.victims.contains(&placement[it.index()][0]);
        let place = spot(*outage.running.iter().find(is_spared).unwrap(), 0);
        let mut roles = Vec::from_iter(outage.survivors.iter().map(|&it| through(it)));
        for role in &mut roles {
            for ms in (STOPS_MS..STOPS_MS + 2000).step_by(100) {
                let [read, changed] = [(); 2].map(|()| ids.next().unwrap());
                maker.create(after_opening(0), read, place, 100);
                maker.create(after_opening(0), changed, place, 100);
                role.cues.push((after_opening(ms), Cue::Read(read)));
                role.submit(after_opening(ms), changed, resize());
            }
        }
        roles.push(maker);
        assert_eq!(waiting_too_long(outage, roles, STOPS_MS + 3000), 0, "{blow:?}");
    });
}

/// Regions answer a search at different moments, and such an object is often in none of them.
#[test]
fn nor_is_it_ever_refused_although_it_keeps_crossing_borders() {
    journey::with_luck(vec![20, 30, 50, 110], |luck, gap_ms| {
        let mut outage = Outage::in_strip_of(14, Blow::Kill, 0);
        outage.scenario.luck = luck;
        let (mut mover, mut roles) = (through(outage.survivors[0]), Vec::new());
        let ids = Vec::from_iter(outage.scenario.ids_of(outage.stopped).take(40));
        for (n, &id) in (0..).zip(&ids) {
            let route = outage.running.iter().cycle().skip(n as usize).step_by(1 + n as usize % 3);
            let begins = LATER_MS + 53 * n;
            mover.create(after_opening(0), id, spot(outage.running[0], 0), 100);
            for (ms, &region) in (begins - 500..begins + 500).step_by(gap_ms).zip(route) {
                mover.move_to(after_opening(ms), id, spot(region, 0));
            }
        }
        mover.cues.sort_by_key(|(at, _)| *at);
        for (offset, &server) in (0..).step_by(21).zip(&outage.survivors) {
            let (mut writer, mut reader) = (through(server), through(server));
            for (n, &id) in (0..).zip(&ids) {
                let at = after_opening(LATER_MS + 53 * n + offset);
                writer.submit(at, id, resize());
                reader.cues.push((at, Cue::Read(id)));
            }
            roles.extend([writer, reader]);
        }
        roles.push(mover);
        assert_eq!(outage.play(roles), (0, 0));
    });
}

/// The longest that a client's reads of a running region wait, if it has read another object of a stopped
/// region at each of these `times_ms`. It reads the running one at the last of them, and at every tenth before.
fn longest_wait_behind_reads(times_ms: Vec<u64>) -> Duration {
    let mut outage = Outage::in_strip_of(40, Blow::Kill, 0);
    let (mut maker, mut reader) = (Role::default(), through(outage.survivors[0]));
    let well = outage.scenario.ids_of(outage.running[0]).next().unwrap();
    maker.create(after_opening(0), well, spot(outage.running[0], 0), 100);
    for (to_come, (id, &ms)) in (0..times_ms.len()).rev().zip((1000..).map(ObjectId).zip(&times_ms))
    {
        maker.create(after_opening(0), id, spot(outage.stopped, 0), 100);
        reader.cues.push((after_opening(ms), Cue::Read(id)));
        reader.cues.extend((to_come % 10 == 0).then_some((after_opening(ms), Cue::Read(well))));
    }
    outage.scenario.roles = vec![reader, maker];
    let (mut simulation, mut longest) = (Simulation::new(&outage.scenario), Duration::ZERO);
    simulation.open();
    for now in (LATER_MS..STOPS_MS + 19_000).step_by(5).map(after_opening) {
        simulation.play_until(now);
        let awaited = simulation.clients.awaited_reads(0).filter(|(id, _)| *id == well);
        longest = awaited.map(|(_, asked_at)| now - asked_at).fold(longest, Duration::max);
    }
    let verdict = simulation.finish();
    assert!(verdict.complaints.is_empty(), "{verdict}");
    assert_eq!(verdict.coverage.get(REFUSED_READS), Some(&(times_ms.len() as u64)));
    longest
}

/// An SDK has only 64 reads on their way, and nobody has yet asked that server for the stopped region.
#[test]
fn reads_of_a_stopped_region_do_not_hold_up_those_of_a_running_one() {
    let longest = longest_wait_behind_reads((LATER_MS..LATER_MS + 5000).step_by(5).collect());
    assert!(longest <= Duration::from_millis(100), "{longest:?}");
}

/// They go in five lots, each of which takes a few steps.
#[test]
fn and_three_hundred_at_once_do_so_only_for_a_moment() {
    let longest = longest_wait_behind_reads(vec![LATER_MS; 300]);
    assert!(longest <= Duration::from_millis(400), "{longest:?}");
}

/// The first writer is told that it is on its way, but the second has it back before it can leave.
#[test]
fn an_object_whose_home_has_stopped_is_not_awaited_in_a_region_that_it_never_left_for() {
    let outage = Outage::new();
    let (from, to) = (outage.running[0], *outage.running.last().unwrap());
    let (mut maker, mut roles) = (Role::default(), Vec::new());
    for (id, &server) in outage.scenario.ids_of(outage.stopped).zip(&outage.survivors) {
        maker.create(after_opening(0), id, spot(from, 0), 100);
        for region in [to, from] {
            let mut writer = through(server);
            writer.submit(after_opening(1000), id, resize());
            writer.move_to(after_opening(LATER_MS), id, spot(region, 0));
            writer.submit(after_opening(LATER_MS + 200), id, resize());
            roles.push(writer);
        }
    }
    roles.push(maker);
    assert_eq!(waiting_too_long(outage, roles, LATER_MS + 200), 0);
}

/// The gateway tries the move's destination first, and then the home, which knows of the stopped region.
#[test]
fn a_new_move_of_an_object_in_a_stopped_region_is_refused() {
    let outage = Outage::new();
    let (mut roles, mut maker) = (Vec::new(), Role::default());
    for (id, &server) in outage.scenario.ids_of(outage.running[0]).zip(&outage.survivors) {
        maker.create(after_opening(0), id, spot(outage.stopped, 0), 100);
        let mut writer = through(server);
        writer.move_to(after_opening(LATER_MS), id, spot(outage.running[1], 0));
        roles.push(writer);
    }
    let count = roles.len() as u64;
    roles.push(maker);
    assert_eq!(outage.play(roles), (count, 0));
}

/// A service that sends a crate from a bus to a ship, `early_ms` before the ship's region stops.
/// The bus is returned too.
fn crate_in_doubt(outage: &Outage, early_ms: u64) -> (Role, ObjectId) {
    crate_in_doubt_by(Patch::attach, outage, early_ms)
}

/// The crate can't keep its place, which is too far from the ship. But it can go aboard.
fn put_aboard(ship: ObjectId) -> Patch {
    Patch::attach_at(ship, Default::default(), Default::default())
}

fn crate_in_doubt_by(
    patch: fn(ObjectId) -> Patch,
    outage: &Outage,
    early_ms: u64,
) -> (Role, ObjectId) {
    let [ship, bus, cargo] =
        [0, 1, 2].map(|n| outage.scenario.ids_of(outage.running[0]).nth(n).unwrap());
    let mut writer = through(outage.survivors[0]);
    for (id, region) in
        [(ship, outage.stopped), (bus, outage.running[0]), (cargo, outage.running[0])]
    {
        writer.create(after_opening(0), id, spot(region, 0), 100);
    }
    writer.submit(after_opening(1000), cargo, Edit::Update(Patch::attach(bus)));
    writer.submit(after_opening(STOPS_MS - 100), ship, resize());
    writer.submit(after_opening(STOPS_MS - early_ms), cargo, Edit::Update(patch(ship)));
    (writer, bus)
}

#[test]
fn a_bus_drives_on_although_its_crate_was_sent_to_a_region_that_was_just_stopping() {
    let outage = Outage::unnoticed();
    let (mut writer, bus) = crate_in_doubt(&outage, 0);
    writer.move_to(after_opening(LATER_MS), bus, spot(outage.running[0], 5000));
    let (refused, _) = outage.play(vec![writer]);
    assert_eq!(refused, 0, "the bus has gone with the crate");
}

/// The ship's region stops before it has the crate, while it commits the attachment, or just after.
#[test]
fn and_it_may_cross_borders_whichever_step_the_crate_had_got_to() {
    journey::with_luck((0..60).step_by(4).collect(), |_, early_ms| {
        let outage = Outage::unnoticed();
        let roles = cross_borders(Patch::attach, &outage, early_ms).0;
        assert_eq!(outage.play(roles).0, 0);
    });
}

/// After a kill the crate may never set out. Its own change is then refused, and the bus's are not.
#[test]
fn and_so_it_may_if_the_stop_is_known_at_once() {
    journey::with_luck((0..60).step_by(12).collect(), |_, early_ms| {
        let mut outage = Outage::new();
        let (roles, bus) = cross_borders(Patch::attach, &outage, early_ms);
        outage.scenario.roles = roles;
        let mut simulation = Simulation::new(&outage.scenario);
        simulation.open();
        for (ms, region) in [(750, 1), (1250, 0)] {
            simulation.play_until(after_opening(LATER_MS + ms));
            let place = simulation.commits.stock.object(bus).map(|it| it.pose.place);
            assert_eq!(place, Some(spot(outage.running[region], 500)), "{early_ms} ms");
        }
        let verdict = simulation.finish();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
    });
}

/// The bus's writer, a viewer that sees the bus and its crate, and the bus.
fn cross_borders(
    patch: fn(ObjectId) -> Patch,
    outage: &Outage,
    early_ms: u64,
) -> (Vec<Role>, ObjectId) {
    let (mut writer, bus) = crate_in_doubt_by(patch, outage, early_ms);
    for (ms, region) in [(0, 0), (500, 1), (1000, 0)] {
        writer.move_to(after_opening(LATER_MS + ms), bus, spot(outage.running[region], 500));
    }
    let viewer = Role::viewer(after_opening(0), ObjectId(1000), spot(outage.running[0], 1000));
    (vec![writer, Role { entrance: Some(outage.survivors[0]), ..viewer }], bus)
}

#[test]
fn and_it_may_be_deleted_or_hidden_and_then_leaves_in_time() {
    let hiding = Edit::Update(ExtrasPatch { layer: Some(Layer(7)), ..<_>::default() }.into());
    let edits = [Edit::Delete, Edit::DeleteWithChildren, hiding];
    let cases = (0..60).step_by(4).flat_map(|ms| edits.clone().map(|edit| (ms, edit)));
    let cases = cases.flat_map(|it| [Patch::attach, put_aboard].map(|patch| (it.clone(), patch)));
    journey::with_luck(cases.collect(), |_, ((early_ms, edit), patch)| {
        let mut outage = Outage::unnoticed();
        let (mut roles, bus) = cross_borders(patch, &outage, early_ms);
        roles[0].submit(after_opening(LATER_MS + 2000), bus, edit.clone());
        outage.scenario.roles = roles;
        let mut simulation = Simulation::new(&outage.scenario);
        simulation.open();
        let [before, after] = [LATER_MS + 2000, LATER_MS + 2250].map(|ms| {
            simulation.play_until(after_opening(ms));
            simulation.clients.holds(1, bus)
        });
        let verdict = simulation.finish();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
        let refused = verdict.coverage.get(REFUSALS).copied().unwrap_or(0);
        assert!(before && !after && refused == 0, "{early_ms} ms: {edit:?}");
    });
}

/// The ship's region loses its two followers, so its owner claims it for a second more.
#[test]
fn and_its_moves_behind_such_a_change_are_made_before_the_fault_is_five_seconds_old() {
    for is_deleted in [true, false] {
        let mut outage = Outage::in_strip_of(7, Blow::Cut, 1);
        let ((mut writer, bus), goal) = (crate_in_doubt(&outage, 0), spot(outage.running[0], 500));
        let at = after_opening(STOPS_MS + 700);
        if is_deleted {
            writer.submit(at, bus, Edit::Delete);
            writer.create(at, bus, spot(outage.running[0], 0), 100);
        } else {
            writer.submit(
                at,
                bus,
                Edit::Update(ExtrasPatch { layer: Some(Layer(7)), ..<_>::default() }.into()),
            );
        }
        writer.move_to(after_opening(STOPS_MS + 800), bus, goal);
        outage.scenario.roles = vec![writer];
        let mut simulation = Simulation::new(&outage.scenario);
        simulation.open();
        simulation.play_until(after_opening(STOPS_MS + 5000));
        assert_eq!(simulation.commits.stock.object(bus).map(|it| it.pose.place), Some(goal));
    }
}

#[derive(Clone, Copy, Debug)]
enum Route {
    BesideBorder,
    /// By turns on both sides of that border.
    OverBorder,
    /// It stands still until no fault excuses anything. Then it goes by turns to the viewer and far beyond the
    /// mirror's reach, and stays at each for two seconds.
    FarAndBack,
}

/// A bus drives on while its crate is in doubt. A viewer holds both. After the fault's first 5 s only the crate
/// and the stopped region are excused.
fn watch_the_bus(mut outage: Outage, route: Route, early_ms: u64, distance_mm: u32) -> Report {
    let [west, east] = *outage.running.array_windows().find(|[a, b]| a.0 + 1 == b.0).unwrap();
    let far = *outage.running.iter().max_by_key(|it| it.0.abs_diff(west.0)).unwrap();
    outage.running = vec![west, east];
    let (mut writer, bus) = crate_in_doubt(&outage, early_ms);
    let cargo = outage.scenario.ids_of(west).nth(2).unwrap();
    let larger = Patch { size_mm: Some(1000), ..Patch::default() };
    writer.submit(after_opening(500), cargo, Edit::Update(larger));
    let near_border = |mm: u32| spot(west, SIDE_MM / 2 - 1000 + mm);
    for step in 0..200 {
        let (ms, mm) = (2000 + 100 * u64::from(step), step);
        let place = match route {
            Route::BesideBorder => near_border(mm),
            Route::OverBorder => near_border(mm + step % 2 * 1000),
            Route::FarAndBack if step > 0 && ms < LATER_MS => continue,
            Route::FarAndBack => [near_border(mm), spot(far, mm), near_border(distance_mm + mm)]
                [step as usize / 20 % 3],
        };
        writer.move_to(after_opening(ms), bus, place);
    }
    writer.cues.sort_by_key(|(at, _)| *at);
    let viewer = Role::viewer(after_opening(0), ObjectId(1000), near_border(distance_mm));
    outage.scenario.roles = vec![writer, Role { entrance: Some(outage.survivors[0]), ..viewer }];
    outage.judge_all_but(vec![cargo], STOPS_MS - early_ms)
}

#[test]
fn a_viewer_sees_the_bus_drive_on() {
    let routes = [Route::BesideBorder, Route::OverBorder];
    let cases = routes.into_iter().flat_map(|route| [0, 10, 20].map(|ms| (route, ms)));
    journey::with_luck(cases.collect(), |_, (route, early_ms)| {
        for outage in [Outage::new(), Outage::unnoticed()] {
            let report = watch_the_bus(outage, route, early_ms, 0);
            assert!(report.broken().next().is_none(), "{route:?}, {early_ms} ms early: {report}");
        }
    });
}

/// The bus itself is too small to be seen from there.
#[test]
fn and_one_that_has_the_bus_only_for_the_sake_of_the_crate_keeps_no_old_state_of_it() {
    for route in [Route::BesideBorder, Route::OverBorder, Route::FarAndBack] {
        let report = watch_the_bus(Outage::unnoticed(), route, 0, 20_000);
        assert!(report.broken().next().is_none(), "{route:?}: {report}");
    }
}

#[test]
fn a_player_that_loses_the_layer_of_the_bus_drops_it_and_the_crate() {
    const ROOM: Layer = Layer(7);
    let edit = |patch: ExtrasPatch| Edit::Update(patch.into());
    let mut outage = Outage::new();
    let (depot, (mut writer, bus)) = (outage.running[0], crate_in_doubt(&outage, 0));
    let [cargo, avatar] = [2, 3].map(|nth| outage.scenario.ids_of(depot).nth(nth).unwrap());
    writer.submit(
        after_opening(500),
        bus,
        edit(ExtrasPatch { layer: Some(ROOM), ..<_>::default() }),
    );
    for step in 0..150 {
        writer.move_to(after_opening(2000 + 100 * u64::from(step)), bus, spot(depot, step));
    }
    let revoke = ExtrasPatch { access: Some(Access::Revoke(ROOM)), ..ExtrasPatch::default() };
    writer.submit(after_opening(LATER_MS), avatar, edit(revoke));
    writer.cues.sort_by_key(|(at, _)| *at);
    let grant = Grant::new("eve", meridian_access::Role::Player);
    let grant = Some(Grant { avatar: Some(avatar), layers: vec![ROOM].into(), ..grant });
    let player = Role { grant, ..Role::viewer(after_opening(0), avatar, spot(depot, 1000)) };
    outage.scenario.roles = vec![writer, Role { entrance: Some(outage.survivors[0]), ..player }];

    let mut simulation = Simulation::new(&outage.scenario);
    simulation.open();
    for (ms, is_held) in [(LATER_MS, true), (LATER_MS + 1000, false)] {
        simulation.play_until(after_opening(ms));
        assert_eq!([bus, cargo].map(|id| simulation.clients.holds(1, id)), [is_held; 2]);
    }
    let verdict = simulation.finish();
    assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
}

/// The ship's region is the one that runs, and the crate comes from the one that stops.
#[test]
fn a_ship_sails_on_although_a_crate_was_sent_to_it_from_a_region_that_was_just_stopping() {
    journey::with_luck((0..60).step_by(4).collect(), |_, early_ms| {
        let outage = Outage::new();
        let (port, mut writer) = (outage.running[0], through(outage.survivors[0]));
        let [ship, bus, cargo] = [0, 1, 2].map(|n| outage.scenario.ids_of(port).nth(n).unwrap());
        for (id, region) in [(ship, port), (bus, outage.stopped), (cargo, outage.stopped)] {
            writer.create(after_opening(0), id, spot(region, 0), 100);
        }
        writer.submit(after_opening(1000), cargo, Edit::Update(Patch::attach(bus)));
        writer.submit(after_opening(STOPS_MS - early_ms), cargo, Edit::Update(Patch::attach(ship)));
        let mut pilot = through(outage.survivors[1]);
        pilot.move_to(after_opening(LATER_MS), ship, spot(outage.running[1], 0));
        pilot.submit(after_opening(LATER_MS + 500), ship, resize());
        // Only the crate's change may be refused, or left waiting.
        let (refused, waiting) = outage.play(vec![writer, pilot]);
        assert!(refused + waiting as u64 <= 1, "{refused} were refused, and {waiting} wait");
    });
}

/// Each crate is sent to a ship at another moment of the outage, while its bus drives on. That change
/// waits behind one whose parent can't be found, so its writer's news of the ship is old when its turn comes.
#[test]
fn no_bus_waits_for_its_crate_once_the_fault_is_five_seconds_old() {
    let cases = [Blow::Kill, Blow::Pause, Blow::Cut].map(|blow| [(blow, 0), (blow, 1)]);
    journey::with_luck(cases.concat(), |_, (blow, first_victim)| {
        let mut outage = Outage::in_strip_of(7, blow, first_victim);
        let (depot, land) = (outage.running[0], &outage.scenario);
        let (mut ids, nobody) = (land.ids_of(depot), land.ids_of(outage.stopped).next().unwrap());
        let (ship, mut driver) = (ids.next().unwrap(), through(outage.survivors[0]));
        driver.create(after_opening(0), ship, spot(outage.stopped, 0), 100_000);
        let (mut roles, mut crates) = (Vec::new(), Vec::new());
        let moments = (STOPS_MS - 100..STOPS_MS + 2000).step_by(100);
        let moments = moments.chain((STOPS_MS + 2000..LATER_MS).step_by(500));
        for (ms, &server) in moments.zip(outage.survivors.iter().cycle()) {
            for is_queued in [false, true] {
                let (bus, cargo) = (ids.next().unwrap(), ids.next().unwrap());
                let mut loader = through(server);
                driver.create(after_opening(0), bus, spot(depot, 0), 1000);
                loader.create(after_opening(0), cargo, spot(depot, 0), 1);
                loader.submit(after_opening(1000), cargo, Edit::Update(Patch::attach(bus)));
                for parent in is_queued.then_some(nobody).into_iter().chain([ship]) {
                    loader.submit(after_opening(ms), cargo, Edit::Update(Patch::attach(parent)));
                }
                for step in 0..25 {
                    let at = after_opening(STOPS_MS + 500 * step);
                    driver.move_to(at, bus, spot(depot, step as u32));
                }
                roles.push(loader);
                crates.push(cargo);
            }
        }
        driver.cues.sort_by_key(|(at, _)| *at);
        let viewer = Role::viewer(after_opening(0), ObjectId(1_000_000), spot(depot, 1000));
        roles.extend([driver, Role { entrance: Some(outage.survivors[0]), ..viewer }]);
        outage.scenario.roles = roles;
        let report = outage.judge_all_but(crates, STOPS_MS - 100);
        assert!(report.broken().next().is_none(), "{blow:?}, from {first_victim}: {report}");
    });
}

/// The parent's home stops just as its gateway, which knows nothing of either object, would ask there.
#[test]
fn an_attachment_within_a_running_region_does_not_wait_for_its_parents_home() {
    let mut outage = Outage::new();
    let placement = outage.scenario.placement();
    let is_spared = |it: &RegionId| !outage.victims.contains(&placement[it.index()][0]);
    let yard = outage.running.iter().copied().find(is_spared).unwrap();
    let (mut carts, mut crates) =
        (outage.scenario.ids_of(outage.stopped), outage.scenario.ids_of(yard));
    let (mut maker, mut roles) = (Role::default(), Vec::new());
    for &server in &outage.survivors {
        let (cart, cargo) = (carts.next().unwrap(), crates.next().unwrap());
        maker.create(after_opening(0), cart, spot(yard, 0), 100);
        maker.create(after_opening(0), cargo, spot(yard, 0), 100);
        let mut loader = through(server);
        loader.submit(after_opening(STOPS_MS + 10), cargo, Edit::Update(Patch::attach(cart)));
        roles.push(loader);
    }
    roles.push(maker);
    outage.scenario.roles = roles;
    let mut simulation = Simulation::new(&outage.scenario);
    simulation.open();
    simulation.play_until(after_opening(STOPS_MS + 200));
    assert_eq!(outage.waiting(&simulation), 0);
}

/// Its regions are never without an owner for long enough to count as stopped, and it swallows what it is sent.
#[test]
fn a_server_that_keeps_pausing_does_not_put_refusals_off() {
    journey::with_luck((0..5).collect(), |_, flapper| {
        let mut outage = Outage::new();
        let (healed, flapper) = (outage.scenario.healed, outage.survivors.remove(flapper));
        for ms in (LATER_MS..STOPS_MS + 20_000).step_by(4000) {
            outage.scenario.strike(
                Blow::Pause,
                &[flapper],
                after_opening(ms),
                Duration::from_secs(3),
            );
        }
        outage.scenario.healed = outage.scenario.healed.max(healed);
        outage.scenario.quiet = outage.scenario.healed;
        let mut writer = through(outage.survivors[0]);
        let ids = Vec::from_iter(outage.scenario.ids_of(outage.stopped).take(40));
        ids.iter()
            .for_each(|&id| writer.create(after_opening(0), id, spot(outage.stopped, 0), 100));
        for (n, &id) in (0..).zip(&ids) {
            writer.submit(after_opening(LATER_MS - 200 + 110 * n), id, resize());
        }
        assert_eq!(outage.play(vec![writer]), (40, 0));
    });
}

/// Their servers go on answering heartbeats, so the owner keeps its term.
#[test]
fn a_region_whose_followers_disks_hang_stops_and_goes_on_once_they_are_well() {
    let (mut scenario, region) = (Scenario::strip(1, 7, 0), RegionId(0));
    let servers = scenario.placement()[0][1..].to_vec();
    (scenario.healed, scenario.quiet) = (after_opening(30_000), after_opening(36_000));
    let hang = Fault::SlowDisk { servers, most_fsync_ms: 1_000_000 };
    scenario.faults.push((after_opening(STOPS_MS)..scenario.healed, hang));
    let (ids, mut service) = (Vec::from_iter(scenario.ids_of(region).take(5)), Role::default());
    for (&id, ms) in ids.iter().zip([0, STOPS_MS + 500, STOPS_MS + 12_000, 35_000]) {
        service.create(after_opening(ms), id, spot(region, 0), 1000);
    }
    scenario.roles = vec![service, Role::viewer(after_opening(0), ids[4], spot(region, 0))];
    let verdict = scenario.run();
    assert_eq!(verdict.coverage.get(REFUSALS), Some(&1), "{verdict}");
    let (from, until) = (after_opening(STOPS_MS), after_opening(32_000));
    let mut history = verdict.history.unwrap();
    history.run.excuses.push(Excuse { from, until, scope: Scope::Everything });
    assert_kept(&history, &verdict.complaints, &scenario.to_string());
}

#[test]
fn a_login_that_takes_an_avatar_into_a_stopped_region_closes_its_old_session_within_2_s() {
    for (nth, is_walking) in [(0, false), (1, true), (2, false), (3, true)] {
        let Outage { mut scenario, survivors, stopped, running, .. } = Outage::new();
        let (avatar, here) = (scenario.ids_of(running[0]).next().unwrap(), spot(running[nth], 0));
        let mut old = Role::viewer(after_opening(0), avatar, here);
        for ms in (500..LATER_MS + 3000).step_by(100).filter(|_| is_walking) {
            old.move_to(after_opening(ms), avatar, here);
        }
        let new = Role::viewer(after_opening(LATER_MS), avatar, spot(stopped, 0));
        scenario.roles = vec![old, Role { entrance: Some(survivors[nth]), ..new }];
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        for (ms, expected) in [(0, 0), (2000, 1), (6000, 1)] {
            simulation.play_until(after_opening(LATER_MS + ms));
            assert_eq!(superseded(&simulation, &survivors), expected, "{ms} ms after login {nth}");
        }
    }
}

#[test]
fn so_does_one_whose_region_stops_as_soon_as_it_has_published_the_login() {
    for ahead_ms in (110..200).step_by(15) {
        let Outage { mut scenario, survivors, stopped, .. } = Outage::new();
        let (avatar, here) = (scenario.ids_of(stopped).next().unwrap(), spot(stopped, 0));
        let login = |ms| Role {
            entrance: Some(survivors[0]),
            ..Role::viewer(after_opening(ms), avatar, here)
        };
        scenario.roles = vec![login(STOPS_MS - 600), login(STOPS_MS - ahead_ms)];
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        for ms in [1800, 6000] {
            simulation.play_until(after_opening(STOPS_MS + ms));
            assert_eq!(superseded(&simulation, &survivors), 1, "{ahead_ms} ms ahead, {ms} after");
        }
    }
}

/// How many sessions these `servers` have closed as superseded.
fn superseded(simulation: &Simulation, servers: &[usize]) -> u64 {
    let counters = Vec::from_iter(servers.iter().map(|&it| simulation.counters(it)));
    let closes = counters.iter().flat_map(|it| it.sessions.closes());
    closes.filter(|it| it.0 == "SUPERSEDED").map(|it| it.1).sum()
}
