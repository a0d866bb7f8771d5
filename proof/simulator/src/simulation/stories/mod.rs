//! Scripted scenarios, for what random ones can't tell: whom a fault spares, and where it fell.

mod attachments;
mod avatars;
mod bans;
mod budgets;
mod bursts;
mod bystanders;
mod clocks;
mod crowds;
mod distance;
mod drafts;
mod drains;
mod failover;
mod former_children;
mod forwarders;
mod gate;
mod handoff;
mod healing;
mod journey;
mod lost_words;
mod overload;
mod packets;
mod private;
mod recoveries;
mod refusals;
mod retry_limit;
mod revocations;
mod slow_disks;
mod slow_links;
mod slow_servers;
mod stolen_cpu;
mod stopped_regions;
mod transfers;
mod views;
mod witnesses;

use std::time::Duration;

use meridian_checker::{History, Report};
use meridian_world::{
    Change, Data, Edit, Land, Moment, ObjectId, Patch, Place, Pose, RegionId, World,
};

use super::Simulation;
use crate::{
    Links, Scenario, Weather,
    scenario::{
        OPENING,
        faults::Fault,
        workload::{Cue, Role},
    },
};

const SIDE_MM: u32 = 256_000;

/// Ways for machines to fail.
#[derive(Clone, Copy, Debug)]
enum Blow {
    Kill,
    PowerLoss,
    Pause,
    Cut,
}

impl Blow {
    const ALL: [Self; 4] = [Self::Kill, Self::PowerLoss, Self::Pause, Self::Cut];
}

impl Scenario {
    /// One row of regions, with a machine for each server. Nothing happens in it yet.
    fn strip(columns: u32, servers: usize, luck: u64) -> Self {
        let world = World {
            name: "strip".to_owned(),
            land: Land { columns, rows: 1, region_side_mm: SIDE_MM },
            threshold: "0.02".parse().unwrap(),
            avatar_grace_ms: 30_000,
        };
        Self {
            has_outfits: false,
            has_economy: false,
            has_instances: false,
            weather: Weather::Showers,
            bug: None,
            links: Links::Local,
            world,
            machines: (0..servers).collect(),
            min_log_bytes: 1 << 14,
            time_of_a_view: None,
            feed: meridian_feed::Config::default(),
            most_latency_us: 2000,
            link_bytes_per_s: None,
            stops_in_order: false,
            most_fsync_us: 8000,
            roles: Vec::new(),
            faults: Vec::new(),
            healed: OPENING,
            quiet: OPENING,
            luck,
            overload: None,
            caps: meridian_access::Caps::NONE,
            secrecy: None,
            market: None,
            long_stop: None,
        }
    }

    /// For each region, the servers of its replicas, the owner first.
    fn placement(&self) -> Vec<Vec<usize>> {
        let map = Simulation::new(self).map;
        map.placement.iter().map(|ids| ids.iter().map(|id| id.0 as usize).collect()).collect()
    }

    fn strike(&mut self, blow: Blow, victims: &[usize], from: Moment, length: Duration) {
        let servers = victims.to_vec();
        let others = (0..self.machines.len()).filter(|other| !victims.contains(other)).collect();
        let fault = match blow {
            Blow::Kill => Fault::Crash { servers, is_power_loss: false, lie: None },
            Blow::PowerLoss => Fault::Crash { servers, is_power_loss: true, lie: None },
            Blow::Pause => Fault::Pause { servers },
            Blow::Cut => {
                Fault::Cut { from: servers, to: others, is_both_ways: true, is_held: false }
            }
        };
        self.healed = from + length;
        self.faults.push((from..self.healed, fault));
    }

    /// Ids whose home is `region`.
    fn ids_of(&self, region: RegionId) -> impl Iterator<Item = ObjectId> + use<> {
        let land = self.world.land;
        (1..).map(ObjectId).filter(move |&id| land.home_of(id) == region)
    }
}

impl Role {
    fn viewer(at: Moment, avatar: ObjectId, place: Place) -> Self {
        let mut role = Self { avatar: Some((avatar, place)), ..Self::default() };
        role.submit(at, avatar, Edit::Login(pose(place, 1800), Data::default()));
        role
    }

    fn create(&mut self, at: Moment, id: ObjectId, place: Place, size_mm: u32) {
        self.submit(at, id, Edit::Create(pose(place, size_mm), Data::default()));
    }

    fn move_to(&mut self, at: Moment, id: ObjectId, place: Place) {
        self.submit(at, id, Edit::Update(Patch { place: Some(place), ..Patch::default() }));
    }

    fn submit(&mut self, at: Moment, id: ObjectId, edit: Edit) {
        self.cues.push((at, Cue::Submit(Change { id, edit, expected: None })));
    }
}

fn pose(place: Place, size_mm: u32) -> Pose {
    Pose { place, size_mm, ..Pose::default() }
}

/// So far east of the middle of `region`.
fn spot(region: RegionId, east_mm: u32) -> Place {
    Place::new(region.0 * SIDE_MM + SIDE_MM / 2 + east_mm, SIDE_MM / 2, 0)
}

fn after_opening(ms: u64) -> Moment {
    OPENING + Duration::from_millis(ms)
}

fn judge(history: &History) -> Report {
    meridian_checker::check(history).unwrap()
}

#[track_caller]
fn assert_kept(history: &History, complaints: &[String], story: &str) {
    let report = judge(history);
    let is_kept = report.broken().next().is_none() && report.untraced_objects == 0;
    assert!(is_kept && complaints.is_empty(), "{story}{complaints:?}\n{report}");
}
