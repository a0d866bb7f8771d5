//! An avatar stays while its player does, through faults that outlast the grace.

use std::time::Duration;

use meridian_access::{Grant, Role as TokenRole};
use meridian_world::{ControlChange, Data, Edit, ExtrasPatch, Moment, ObjectId, Patch, RegionId};
use rayon::prelude::*;

use super::{Blow, Simulation, after_opening, spot};
use crate::{
    Scenario, Weather,
    scenario::{
        faults::Fault,
        workload::{Cue, Role},
    },
};

const GRACE: Duration = Duration::from_secs(4);
const FAULT_AT_MS: u64 = 2000;
const FAULT_LENGTH: Duration = Duration::from_secs(12);

impl Scenario {
    /// Five regions on five servers, with a short grace.
    fn with_short_grace(luck: u64) -> Self {
        let mut scenario = Self::strip(5, 5, luck);
        scenario.world.avatar_grace_ms = GRACE.as_millis() as u32;
        scenario.weather = Weather::Storm;
        scenario
    }

    /// Adds a player who stands still in `region`, and returns its avatar.
    fn add_idler(&mut self, region: RegionId) -> ObjectId {
        let avatar = ObjectId(100 + self.roles.len() as u64);
        let grant =
            Grant { avatar: Some(avatar), ..Grant::new(avatar.to_string(), TokenRole::Player) };
        let role = Role::viewer(after_opening(0), avatar, spot(region, 0));
        self.roles.push(Role { grant: Some(grant), ..role });
        avatar
    }
}

impl Simulation<'_> {
    fn has_avatar(&self, id: ObjectId) -> bool {
        self.stored(id).is_some()
    }

    fn stored(&self, id: ObjectId) -> Option<Data> {
        let hosts = self.servers.iter().flat_map(|server| &server.process).map(|it| &it.host);
        let mut records = hosts.flat_map(|host| host.owned_regions()).flat_map(|it| it.owned());
        records.find(|record| record.id == id)?.after.map(|(_, data)| data.clone())
    }

    /// The same, after waiting a moment if the object is between two regions or two owners.
    fn settled(&mut self, id: ObjectId) -> Option<Data> {
        (0..20).find_map(|_| {
            self.stored(id).or_else(|| {
                self.play_until(self.agenda.now + Duration::from_millis(3));
                None
            })
        })
    }
}

fn given_to(avatar: ObjectId) -> Patch {
    let control = Some(ControlChange::Set { holder: Some(avatar), is_claimable: false });
    Patch::from(ExtrasPatch { control, ..ExtrasPatch::default() })
}

fn played_until(scenario: &Scenario, end: Moment) -> Simulation<'_> {
    let mut simulation = Simulation::new(scenario);
    simulation.open();
    simulation.play_until(end);
    simulation
}

/// Each region has a player, who controls a van in the next one. Two servers that keep region 2
/// between them are struck.
fn check_outage(blow: Blow) {
    let mut scenario = Scenario::with_short_grace(1);
    let mut service = Role::default();
    let mut holdings = Vec::new();
    for region in scenario.world.land.regions() {
        let (avatar, van) = (scenario.add_idler(region), ObjectId(10 + u64::from(region.0)));
        service.create(after_opening(1000), van, spot(RegionId((region.0 + 1) % 5), 0), 3000);
        service.submit(after_opening(1000), van, Edit::Update(given_to(avatar)));
        holdings.push((avatar, van));
    }
    scenario.roles.push(service);
    let victims = scenario.placement()[2][..2].to_vec();
    scenario.strike(blow, &victims, after_opening(FAULT_AT_MS), FAULT_LENGTH);

    let simulation = played_until(&scenario, scenario.healed + 2 * GRACE);
    for (avatar, van) in holdings {
        assert!(simulation.has_avatar(avatar), "{blow:?} has ended avatar {avatar}");
        assert_eq!(simulation.stored(van).unwrap().extras().control.holder, Some(avatar));
    }
}

#[test]
fn a_split_or_a_stopped_region_that_outlasts_the_grace_ends_no_avatar_and_no_control() {
    Blow::ALL.into_par_iter().for_each(check_outage);
}

#[test]
fn nor_do_two_slow_servers() {
    [3, 6, 10].into_par_iter().for_each(|percent| {
        let mut scenario = (0..).map(Scenario::with_overload).find(|it| it.machines.len() == 5);
        let scenario = scenario.as_mut().unwrap();
        let from = scenario.overload.as_ref().unwrap().measured.end;
        scenario.world.avatar_grace_ms = GRACE.as_millis() as u32;
        scenario.healed = from + 2 * FAULT_LENGTH;
        let slowness = Fault::Throttle { servers: vec![0, 1], percent };
        scenario.faults = vec![(from..scenario.healed, slowness)];
        scenario.quiet = scenario.quiet.max(scenario.healed);
        let complaints = Simulation::new(scenario).run().complaints;
        assert_eq!(complaints, Vec::<String>::new(), "with {percent}% of their CPU");
    });
}

#[test]
fn nor_do_changes_that_are_all_refused() {
    let mut scenario = Scenario::with_short_grace(2);
    let (region, seat) = (RegionId(0), ObjectId(10));
    let avatar = scenario.add_idler(region);
    let mut service = Role::default();
    service.create(after_opening(0), seat, spot(region, 0), 3000);
    service.submit(after_opening(500), avatar, Edit::Update(Patch::attach(seat)));
    scenario.roles.push(service);
    for ms in (1000..9000).step_by(100) {
        scenario.roles[0].move_to(after_opening(ms), avatar, spot(region, 1000));
    }
    let simulation = played_until(&scenario, after_opening(9000));
    assert_eq!(simulation.stored(avatar).map(|data| data.parent()), Some(Some(seat)));
}

#[test]
fn a_vanished_player_gets_the_whole_grace_and_little_more_whether_it_stands_or_rides() {
    let mut scenario = Scenario::with_short_grace(3);
    let (ferry, gone_at) = (ObjectId(10), after_opening(FAULT_AT_MS + 900));
    let avatars = [(); 2].map(|()| scenario.add_idler(RegionId(0)));
    scenario.roles.iter_mut().for_each(|role| role.cues.push((gone_at, Cue::Vanish)));
    let mut service = Role::default();
    service.create(after_opening(0), ferry, spot(RegionId(0), 0), 3000);
    service.submit(after_opening(500), avatars[1], Edit::Update(Patch::attach(ferry)));
    for (trip, ms) in (0..).zip((1000..12_000).step_by(330)) {
        service.move_to(after_opening(ms), ferry, spot(RegionId(trip % 5), 0));
    }
    scenario.roles.push(service);

    let mut simulation = played_until(&scenario, gone_at + (GRACE - Duration::from_millis(20)));
    assert!(avatars.iter().all(|&avatar| simulation.has_avatar(avatar)));
    simulation.play_until(gone_at + GRACE * 5 / 4 + Duration::from_millis(100));
    assert!(!simulation.has_avatar(avatars[0]));
    simulation.play_until(gone_at + 2 * GRACE);
    assert!(!simulation.has_avatar(avatars[1]));
}

#[test]
fn a_player_that_vanishes_with_a_server_that_stays_dead_loses_its_avatar_all_the_same() {
    let mut scenario = Scenario::with_short_grace(4);
    let (avatar, from) = (scenario.add_idler(RegionId(0)), after_opening(FAULT_AT_MS));
    scenario.roles[0].cues.push((from, Cue::Vanish));
    scenario.strike(Blow::PowerLoss, &[scenario.placement()[0][0]], from, 2 * FAULT_LENGTH);
    let mut simulation = played_until(&scenario, from + GRACE);
    assert!(simulation.has_avatar(avatar));
    simulation.play_until(from + 2 * GRACE + Duration::from_secs(1));
    assert!(!simulation.has_avatar(avatar));
}

#[test]
fn the_time_for_which_a_regions_servers_were_paused_uses_up_none_of_the_grace() {
    let mut scenario = Scenario::with_short_grace(5);
    let (avatar, from) = (scenario.add_idler(RegionId(0)), after_opening(FAULT_AT_MS + 1100));
    scenario.roles[0].cues.push((from + GRACE / 4, Cue::Vanish));
    scenario.strike(Blow::Pause, &scenario.placement()[0][..2], from, FAULT_LENGTH);
    let mut simulation =
        played_until(&scenario, scenario.healed + (GRACE - Duration::from_millis(100)));
    assert!(simulation.has_avatar(avatar));
    simulation.play_until(scenario.healed + 2 * GRACE);
    assert!(!simulation.has_avatar(avatar));
}

/// A ferry takes a vanished rider into a stopped region. Once that is back, the ferry goes on to
/// a region which has kept its rhythm of roll calls. That may be the one that it came from.
fn check_passage_through_an_outage(gone_ms: u64, longer_ms: u64, goes_back: bool) {
    let mut scenario = Scenario::with_short_grace(6);
    let (placement, stopped) = (scenario.placement(), RegionId(2));
    let victims = &placement[stopped.index()][..2];
    let runs = |it: &RegionId| !victims.iter().all(|victim| placement[it.index()].contains(victim));
    let running = Vec::from_iter(scenario.world.land.regions().filter(runs));
    let (first, last) = (running[0], running[usize::from(!goes_back)]);
    let length = FAULT_LENGTH + Duration::from_millis(longer_ms);
    scenario.strike(Blow::Kill, victims, after_opening(1000), length);

    let (ferry, rider) = (ObjectId(10), scenario.add_idler(first));
    let (gone_at, wait) = (after_opening(3000 + gone_ms), Duration::from_millis(400));
    scenario.roles[0].cues.push((gone_at, Cue::Vanish));
    let mut service = Role { entrance: Some(placement[stopped.index()][2]), ..Role::default() };
    service.create(after_opening(0), ferry, spot(first, 0), 3000);
    service.submit(after_opening(500), rider, Edit::Update(Patch::attach(ferry)));
    service.move_to(gone_at + wait, ferry, spot(stopped, 0));
    for ms in (0..1000).step_by(50) {
        service.move_to(scenario.healed + Duration::from_millis(ms), ferry, spot(last, 0));
    }
    scenario.roles.push(service);

    let mut simulation = played_until(&scenario, scenario.healed + (GRACE - wait));
    assert!(simulation.has_avatar(rider), "early with {:?}", (gone_ms, longer_ms, goes_back));
    simulation.play_until(scenario.healed + 2 * GRACE);
    assert!(!simulation.has_avatar(rider));
}

#[test]
fn nor_does_the_time_that_a_rider_spends_in_a_stopped_region_between_two_roll_calls() {
    (0..18).into_par_iter().for_each(|case| {
        check_passage_through_an_outage(case % 3 * 333, case / 3 % 3 * 333, case < 9);
    });
}

/// A vanished player rides a ferry, which goes round three regions at this pace. It holds a van
/// that is on the ferry too.
fn check_crossings(every_ms: usize, glitch: Option<Fault>) {
    let mut scenario = Scenario::with_short_grace(7);
    let (ferry, van, gone_at) = (ObjectId(10), ObjectId(11), after_opening(FAULT_AT_MS + 900));
    let rider = scenario.add_idler(RegionId(0));
    scenario.roles[0].cues.push((gone_at, Cue::Vanish));
    scenario.faults.extend(glitch.map(|it| (after_opening(0)..after_opening(1000), it)));
    let mut service = Role::default();
    [ferry, van]
        .into_iter()
        .for_each(|id| service.create(after_opening(0), id, spot(RegionId(0), 0), 3000));
    for (id, patch) in
        [(rider, Patch::attach(ferry)), (van, Patch::attach(ferry)), (van, given_to(rider))]
    {
        service.submit(after_opening(500), id, Edit::Update(patch));
    }
    let due = gone_at + GRACE * 5 / 4;
    for (trip, ms) in (0..).zip((1000..12_000).step_by(every_ms)) {
        service.move_to(after_opening(ms), ferry, spot(RegionId(trip % 3), 0));
    }
    scenario.roles.push(service);

    let mut simulation = played_until(&scenario, gone_at + (GRACE - Duration::from_millis(20)));
    assert!(simulation.settled(rider).is_some(), "early at {every_ms} ms");
    simulation.play_until(due);
    assert!(simulation.settled(rider).is_none(), "late at {every_ms} ms");
    simulation.play_until(due + GRACE / 4);
    assert_eq!(simulation.settled(van).unwrap().extras().control.holder, None, "at {every_ms} ms");
}

#[test]
fn a_rider_and_its_control_end_on_time_however_often_they_cross_borders() {
    [60, 125, 333, 500, 750].into_par_iter().for_each(|every_ms| check_crossings(every_ms, None));
}

#[test]
fn and_though_stamps_stand_still_because_a_clock_was_once_ahead() {
    check_crossings(750, Some(Fault::ClockJump { server: 1, by_us: 3_600_000_000 }));
}

#[test]
fn a_server_that_restarts_at_once_does_not_vouch_for_the_time_before() {
    (0..12).into_par_iter().for_each(|case| {
        let mut scenario = Scenario::with_short_grace(8);
        // A session is heard from every 1.7 s, which is longer than a restart takes.
        let grace = 4 * GRACE;
        scenario.world.avatar_grace_ms = grace.as_millis() as u32;
        let (avatar, from) =
            (scenario.add_idler(RegionId(0)), after_opening(FAULT_AT_MS + case * 350));
        let server = (0..5).find(|it| !scenario.placement()[0].contains(it)).unwrap();
        scenario.roles[0].cues.push((from + Duration::from_millis(1), Cue::Vanish));
        (scenario.roles[0].entrance, scenario.roles[0].ignores_transfers) = (Some(server), true);
        scenario.strike(Blow::Kill, &[server], from, Duration::from_millis(50));
        let mut simulation = played_until(&scenario, from + grace);
        assert!(simulation.has_avatar(avatar), "case {case}");
        simulation.play_until(from + grace * 5 / 4);
        assert!(!simulation.has_avatar(avatar), "case {case}");
    });
}

#[test]
fn a_drain_puts_off_neither_an_expiry_nor_the_end_of_control() {
    (0..8).into_par_iter().for_each(|case| {
        let mut scenario = Scenario::with_short_grace(9);
        let (van, gone_at) = (ObjectId(10), after_opening(FAULT_AT_MS));
        let avatar = scenario.add_idler(RegionId(0));
        scenario.roles[0].cues.push((gone_at, Cue::Vanish));
        let mut service = Role::default();
        service.create(after_opening(0), van, spot(RegionId(0), 0), 3000);
        service.submit(after_opening(500), van, Edit::Update(given_to(avatar)));
        scenario.roles.push(service);
        let drain = Fault::Replan { draining: Some(scenario.placement()[0][0]) };
        scenario.healed = gone_at + 2 * GRACE;
        scenario.faults.push((gone_at + Duration::from_millis(case * 600)..scenario.healed, drain));

        let mut simulation = played_until(&scenario, gone_at + (GRACE - Duration::from_millis(20)));
        assert!(simulation.settled(avatar).is_some(), "case {case}");
        simulation.play_until(gone_at + GRACE * 5 / 4);
        assert!(simulation.settled(avatar).is_none(), "case {case}");
        simulation.play_until(gone_at + GRACE * 3 / 2);
        assert_eq!(simulation.settled(van).unwrap().extras().control.holder, None, "case {case}");
    });
}

/// One player stays, and one in each region has just gone. The servers wake one after another.
#[test]
fn a_pause_of_all_servers_uses_up_none_of_the_grace() {
    (0..200).into_par_iter().for_each(|luck| {
        let mut scenario = Scenario::with_short_grace(luck);
        let (from, away) = (after_opening(6000 + 37 * luck), Duration::from_millis(100));
        let stayer = scenario.add_idler(RegionId(0));
        let mut leavers = Vec::new();
        for region in (0..5).map(RegionId) {
            leavers.push(scenario.add_idler(region));
            scenario.roles.last_mut().unwrap().cues.push((from, Cue::Vanish));
        }
        for server in 0..5 {
            let length = FAULT_LENGTH + Duration::from_millis(server as u64 * (luck % 8) * 30);
            scenario.strike(Blow::Pause, &[server], from + away, length);
        }
        let mut simulation = played_until(&scenario, from + FAULT_LENGTH + (GRACE - away));
        assert!(leavers.iter().all(|it| simulation.settled(*it).is_some()), "luck {luck}");
        simulation.play_until(scenario.healed + 2 * GRACE);
        assert!(simulation.settled(stayer).is_some(), "luck {luck}");
        assert!(!leavers.iter().any(|it| simulation.has_avatar(*it)), "luck {luck}");
    });
}

/// The hosts run on, or wake first, so the regions never stop.
#[test]
fn nor_does_a_time_in_which_no_server_attends_to_clients() {
    (0..24).into_par_iter().for_each(|luck| {
        let mut scenario = Scenario::with_short_grace(luck);
        let from = after_opening(FAULT_AT_MS + 37 * luck);
        let [stayer, leaver] = [0, 1].map(|region| scenario.add_idler(RegionId(region)));
        scenario.healed = from + FAULT_LENGTH;
        scenario.roles[1].cues.push((from, Cue::Vanish));
        for server in 0..5 {
            let stall = match luck % 2 {
                0 => Fault::StalledFront { server },
                _ => Fault::StalledViews { server },
            };
            scenario.faults.push((from..scenario.healed, stall));
        }
        let mut simulation = played_until(&scenario, scenario.healed + GRACE / 4);
        assert!(simulation.settled(leaver).is_some(), "luck {luck}");
        simulation.play_until(scenario.healed + 2 * GRACE);
        assert!(simulation.settled(stayer).is_some(), "luck {luck}");
        assert!(!simulation.has_avatar(leaver), "luck {luck}");
    });
}
