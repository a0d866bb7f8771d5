//! One traveller among moving things, and faults that are aimed at the steps of its journey.
//!
//! A rehearsal with no fault finds when each step happens. The same luck then plays the same run
//! up to the fault.

use std::{hash::Hasher, time::Duration};

use meridian_node::{FrontCounters, ViewCounters};
use meridian_world::{Edit, MAX_SIZE_MM, Moment, ObjectId, Place, RegionId};
use rayon::prelude::*;

use super::{SIDE_MM, Simulation, after_opening, assert_kept, spot};
use crate::{
    Coverage, Links, Scenario,
    scenario::{faults::Fault, workload::Role},
};

pub const LINKS: [Links; 2] = [Links::Local, Links::Fixed(120)];
/// The traveller's role, and its avatar.
pub const TRAVELLER: usize = 0;
pub const AVATAR: ObjectId = ObjectId(1);
/// It connects to the server of the first of these, logs in on the second, and goes to the third.
pub const ENTRANCE: RegionId = RegionId(0);
pub const ORIGIN: RegionId = RegionId(2);
pub const DESTINATION: RegionId = RegionId(3);
pub const SETS_OUT_MS: u64 = 2500;
/// Long enough for the deadlines to apply again, whatever the fault.
const ENDS_MS: u64 = SETS_OUT_MS + 9000;
/// How long a link between two fronts stays broken: for one packet or so, or for several polls.
pub const BREAKS: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(400)];
/// No packet is faster.
const GLANCE: Duration = Duration::from_micros(20);

/// How the traveller gets to another server's region.
#[derive(Clone, Copy, Debug)]
pub enum Gait {
    Teleport,
    Walk,
}

/// Something that happens on the way, and how to tell that it has.
pub type Step = (&'static str, fn(&Simulation) -> bool);

/// So far east of the border between the origin and the destination.
fn near_border(east_m: i32) -> Place {
    Place::new((DESTINATION.0 * SIDE_MM).strict_add_signed(1000 * east_m), SIDE_MM / 2, 0)
}

impl Scenario {
    /// A traveller who ignores transfers has logged in near the border, and stays there.
    ///
    /// A giant is in sight from everywhere. Two carts drive in and out of sight of each end of the
    /// journey, and toys are made and deleted all along it.
    pub(super) fn before_journey(links: Links, luck: u64) -> Self {
        let mut scenario = Self { links, quiet: after_opening(ENDS_MS), ..Self::strip(5, 5, luck) };
        let mut traveller = Role::viewer(after_opening(0), AVATAR, near_border(-10));
        traveller.ignores_transfers = true;
        traveller.entrance = Some(scenario.server_of(ENTRANCE));

        let [giant, cart, far_cart] = [2, 3, 4].map(ObjectId);
        // It keeps off the traveller's servers, whose counters then tell of the traveller alone.
        let entrance = Some(scenario.placement()[1][0]);
        let mut service = Role { entrance, ..Role::default() };
        service.create(after_opening(0), giant, spot(RegionId(4), 0), MAX_SIZE_MM);
        service.create(after_opening(0), cart, near_border(0), 1000);
        service.create(after_opening(0), far_cart, spot(DESTINATION, 0), 1000);
        for (turn, ms) in (1000..ENDS_MS).step_by(170).enumerate() {
            let (at, lap_m) = (after_opening(ms), turn as u32 % 8 * 20);
            service.move_to(at, giant, spot(RegionId(4), 1000 * lap_m));
            service.move_to(at, cart, near_border(lap_m as i32 - 60));
            service.move_to(at, far_cart, spot(DESTINATION, 700 * lap_m));
            let toy = |turn| ObjectId(10 + turn as u64 % 6);
            service.create(at, toy(turn), near_border(turn as i32 % 5 * 35 - 20), 1500);
            if let Some(earlier) = turn.checked_sub(4) {
                service.submit(at, toy(earlier), Edit::Delete);
            }
        }
        scenario.roles = vec![traveller, service];
        scenario
    }

    /// The same, and then it sets out. It keeps moving to the end.
    pub(super) fn journey(gait: Gait, links: Links, luck: u64) -> Self {
        let mut scenario = Self::before_journey(links, luck);
        for (pace, ms) in (0..).zip((SETS_OUT_MS..ENDS_MS).step_by(130)) {
            let place = match gait {
                Gait::Teleport => spot(DESTINATION, 100 * pace),
                // It stops short of the end of what its first view's server mirrors.
                Gait::Walk => near_border((3 * pace as i32 - 7).min(28 + pace as i32 % 2)),
            };
            scenario.roles[TRAVELLER].move_to(after_opening(ms), AVATAR, place);
        }
        scenario
    }

    /// The usual server for the views of `region`.
    pub(super) fn server_of(&self, region: RegionId) -> usize {
        self.placement()[region.index()][0]
    }

    /// What one server's front sends to another's is lost for a moment, while their hosts hear each other.
    pub(super) fn break_relay(&mut self, [from, to]: [RegionId; 2], at: Moment, length: Duration) {
        let fault = Fault::BrokenRelay { from: self.server_of(from), to: self.server_of(to) };
        self.healed = at + length;
        self.faults.push((at..self.healed, fault));
    }

    pub(super) fn reset_connections(&mut self, at: Moment, percent: u32) {
        self.healed = at;
        self.faults.push((at..at, Fault::Resets { percent }));
    }

    /// Plays it, holds it to every promise, and returns the paths that it took.
    pub(super) fn assert_kept(&self) -> Coverage {
        let verdict = Simulation::new(self).run();
        assert_kept(&verdict.history.unwrap(), &verdict.complaints, &self.to_string());
        verdict.coverage
    }
}

impl Simulation<'_> {
    /// The usual server for the views of `region`.
    pub(super) fn server_of(&self, region: RegionId) -> usize {
        self.map.servers_of(region)[0].0 as usize
    }

    pub(super) fn counters_of(&self, region: RegionId) -> FrontCounters {
        self.counters(self.server_of(region))
    }

    pub(super) fn counters(&self, server: usize) -> FrontCounters {
        self.servers[server].process.as_ref().unwrap().front.counters()
    }

    pub(super) fn views_of(&self, region: RegionId) -> ViewCounters {
        self.views(self.server_of(region))
    }

    pub(super) fn views(&self, server: usize) -> ViewCounters {
        self.servers[server].process.as_ref().unwrap().views.counters().views
    }
}

/// Plays the `script` once for each of the `steps`, with what `strike` adds to it just after that step.
/// Returns the paths that each run took.
pub fn strike_each_step(
    script: impl Fn() -> Scenario,
    steps: &[Step],
    strike: impl Fn(&mut Scenario, Moment),
) -> Vec<Coverage> {
    let (scenario, mut coverages) = (script(), Vec::new());
    let mut rehearsal = Simulation::new(&scenario);
    rehearsal.open();
    rehearsal.play_until(after_opening(SETS_OUT_MS - 1));
    for (step, has_happened) in steps {
        assert!(!has_happened(&rehearsal), "\"{step}\" is no step of its own: {scenario}");
        while !has_happened(&rehearsal) {
            assert!(rehearsal.agenda.now < scenario.quiet, "\"{step}\" is missing: {scenario}");
            rehearsal.play_until(rehearsal.agenda.now + GLANCE);
        }
        let (at, mut scenario) = (rehearsal.agenda.now, script());
        strike(&mut scenario, at + Duration::from_micros(1));
        let story = format!("Just after \"{step}\", with luck {}: {scenario}", scenario.luck);
        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        simulation.play_until(at);
        assert_eq!(simulation.digest.finish(), rehearsal.digest.finish(), "it missed: {story}");
        let verdict = simulation.finish();
        assert_kept(&verdict.history.unwrap(), &verdict.complaints, &story);
        coverages.push(verdict.coverage);
    }
    coverages
}

/// Plays the `cases` on all cores, each with a luck of its own.
pub fn with_luck<T: Send>(cases: Vec<T>, play: impl Fn(u64, T) + Sync) {
    cases.into_par_iter().enumerate().for_each(|(luck, case)| play(luck as u64, case));
}

/// By turns, a fault that ends before the deadlines apply again, and one that outlasts that.
pub fn fault_length(luck: u64) -> Duration {
    Duration::from_secs(if luck.count_ones().is_multiple_of(2) { 2 } else { 7 })
}
