//! A handful of objects change parents in quick bursts across borders, while feeds are late.
//!
//! The other scenarios spread their changes over many objects, so they seldom reverse a parent and its
//! child, or move one object three times before its first move is heard of. This one does little else.

use std::{ops::Range, time::Duration};

use meridian_access::{Caps, Grant, Role as TokenRole};
use meridian_workloads::Links;
use meridian_world::{
    Area, Change, Data, Edit, Emission, ExtrasPatch, Land, Layer, Moment, ObjectId, Offset, Patch,
    Place, Pose, RegionId, Rotation, World,
};

use super::{
    OPENING, Scenario, Weather,
    faults::Fault,
    founding_map,
    workload::{Cue, Role},
};
use crate::dice::Dice;

const SIDE_MM: u32 = 100_000;
const FIRST_VIEWER: u64 = 100;
const FIRST_SUBSCRIBER: u64 = 200;
/// Every other viewer may see it.
const HOLD: Layer = Layer(15);

impl Scenario {
    /// Draws the tumble of `seed`.
    pub fn tumble(seed: u64) -> Self {
        let mut dice = Dice::new(seed ^ u64::from_be_bytes(*b"tumbling"));
        let [columns, rows] = dice.pick(&[[2, 1], [3, 1], [3, 1], [2, 2], [4, 1]]);
        let world = World {
            name: "tumble".to_owned(),
            land: Land { columns, rows, region_side_mm: SIDE_MM },
            threshold: "0.1".parse().expect("it is a threshold"),
            avatar_grace_ms: 30_000,
        };
        let machines = Vec::from_iter(0..dice.pick(&[3, 4, 5, 5, 7]));
        let mut tumble = Tumble {
            ids: Vec::from_iter((1..=dice.roll(3..=6)).map(|it| ObjectId(it.into()))),
            has_layers: dice.chance(30),
            has_deletions: dice.chance(60),
            event_percent: dice.pick(&[0, 30, 70]),
            pace: dice.pick(&[3, 6, 12]),
            world: &world,
            dice,
            faults: Vec::new(),
            bursts: Vec::new(),
        };
        tumble.plan(&machines);
        let mut roles = tumble.writers();
        roles.extend((0..4).map(|nth| tumble.viewer(ObjectId(FIRST_VIEWER + nth))));
        roles.extend((0..2).map(|nth| tumble.subscriber(ObjectId(FIRST_SUBSCRIBER + nth))));
        roles.iter_mut().for_each(|role| role.cues.sort_by_key(|(at, _)| *at));
        let Tumble { mut dice, mut faults, .. } = tumble;
        faults.sort_by_key(|(span, _)| span.start);
        let healed = faults.iter().map(|(span, _)| span.end).fold(OPENING, Moment::max);
        let cues = roles.iter().flat_map(|role| &role.cues);
        Self {
            weather: if faults.is_empty() { Weather::Calm } else { Weather::Storm },
            bug: None,
            links: Links::Local,
            world,
            machines,
            min_log_bytes: 1 << 14,
            time_of_a_view: None,
            has_outfits: false,
            has_economy: false,
            has_instances: false,
            feed: meridian_feed::Config::default(),
            most_latency_us: dice.scale(100..=2000),
            link_bytes_per_s: None,
            stops_in_order: false,
            most_fsync_us: dice.scale(200..=8000),
            faults,
            healed,
            quiet: cues.map(|(at, _)| *at).fold(healed, Moment::max),
            roles,
            luck: dice.any(),
            overload: None,
            caps: Caps::NONE,
            secrecy: None,
            market: None,
            long_stop: None,
        }
    }
}

struct Tumble<'a> {
    dice: Dice,
    world: &'a World,
    ids: Vec<ObjectId>,
    has_layers: bool,
    has_deletions: bool,
    event_percent: u32,
    /// The most changes to one object in one burst.
    pace: u32,
    faults: Vec<(Range<Moment>, Fault)>,
    bursts: Vec<Range<Moment>>,
}

impl Tumble<'_> {
    /// Each burst of changes may have faults of its own, which begin with it or in its middle.
    fn plan(&mut self, machines: &[usize]) {
        let map = founding_map(self.world, machines, &mut Dice::new(0));
        let (mut at, is_calm) = (OPENING + Duration::from_millis(700), self.dice.chance(25));
        for _ in 0..self.dice.roll(2..=5) {
            let length_ms = self.dice.scale(30..=800);
            self.bursts.push(at..at + Duration::from_millis(length_ms.into()));
            for _ in 0..if is_calm { 0 } else { self.dice.roll(1..=3) } {
                let servers = map.servers_of(self.region()).iter().map(|it| it.0 as usize);
                let start = at + self.dice.millis(0..length_ms);
                self.strike(start, servers.collect(), machines.len());
            }
            at = at + self.dice.millis(length_ms..length_ms + 2000);
        }
    }

    fn strike(&mut self, start: Moment, mut replicas: Vec<usize>, count: usize) {
        let (brief, long) = (self.dice.millis(50..900), self.dice.millis(1000..9000));
        let (length, fault) = match self.dice.roll(0..=11) {
            0..=4 => {
                // The region goes on committing, but some servers don't hear of it.
                let to = Vec::from_iter(self.dice.some_of(count));
                let to = to.into_iter().filter(|it| !replicas[..2].contains(it)).collect();
                replicas.truncate(self.dice.pick(&[1, 2, 2]));
                let is_held = self.dice.chance(50);
                if replicas.len() == 2 && self.dice.chance(35) {
                    self.stop(start + brief / 2, long, replicas.clone(), count);
                }
                (brief, Fault::Cut { from: replicas, to, is_both_ways: false, is_held })
            }
            5 | 6 => {
                let (loss_percent, most_delay_ms) =
                    (self.dice.pick(&[0, 10, 30]), self.dice.scale(20..=600));
                (brief * 2, Fault::Noise { loss_percent, duplicate_percent: 5, most_delay_ms })
            }
            7 => (brief, Fault::Resets { percent: 70 }),
            8 => (brief, Fault::StalledClients { one_in: 2 }),
            9 => (brief, Fault::Pause { servers: vec![self.dice.index(count)] }),
            _ => {
                replicas.truncate(self.dice.pick(&[1, 2, 2]));
                (long, Fault::Pause { servers: replicas })
            }
        };
        self.faults.push((start..start + length, fault));
    }

    /// A region stops with its last news untold, and viewers may have to connect again meanwhile.
    fn stop(&mut self, start: Moment, length: Duration, servers: Vec<usize>, count: usize) {
        let crash = Fault::Crash { servers: servers.clone(), is_power_loss: true, lie: None };
        let fault = self.dice.pick(&[crash, Fault::Pause { servers }]);
        self.faults.push((start..start + length, fault));
        if self.dice.chance(60) {
            let cut = Fault::CutFromClients { servers: self.dice.some_of(count) };
            let fault = self.dice.pick(&[cut, Fault::Resets { percent: 100 }]);
            let from = start + self.dice.millis(0..2000);
            self.faults.push((from..from + self.dice.millis(50..4000), fault));
        }
    }

    /// Each object has a writer of its own, so that one's wait holds no other up.
    fn writers(&mut self) -> Vec<Role> {
        let mut roles = Vec::new();
        for id in self.ids.clone() {
            let mut role = Role::default();
            role.cues.push((OPENING, submit(id, Edit::Create(self.pose(), Data::default()))));
            for at in self.moments(self.pace) {
                let edit = self.edit(id);
                let is_gone = edit.is_deletion();
                role.cues.push((at, submit(id, edit)));
                if is_gone && self.dice.chance(80) {
                    let edit = Edit::Create(self.pose(), Data::default());
                    role.cues.push((at + self.dice.millis(0..300), submit(id, edit)));
                } else if self.dice.chance(self.event_percent) {
                    let payload = self.dice.any().to_le_bytes()[..].into();
                    let edit = Edit::Emit(Emission { payload, ..Emission::default() }.into());
                    role.cues.push((at, submit(id, edit)));
                }
            }
            roles.push(role);
        }
        roles
    }

    /// Up to so many in each burst.
    fn moments(&mut self, most: u32) -> Vec<Moment> {
        let mut moments = Vec::new();
        for Range { start, end } in self.bursts.clone() {
            for _ in 0..self.dice.roll(0..=most) {
                moments.push(start + self.dice.millis(0..(end - start).as_millis() as u32));
            }
        }
        moments
    }

    fn edit(&mut self, id: ObjectId) -> Edit {
        let others = Vec::from_iter(self.ids.iter().copied().filter(|&it| it != id));
        let parent = self.dice.pick(&others);
        Edit::Update(match self.dice.roll(0..=19) {
            0 if self.has_deletions => return Edit::Delete,
            1 if self.has_deletions => return Edit::DeleteWithChildren,
            2 | 3 if self.has_layers => {
                let layer = Some(self.dice.pick(&[Layer::PUBLIC, HOLD]));
                ExtrasPatch { layer, ..ExtrasPatch::default() }.into()
            }
            3 | 4 => Patch::detach(),
            5..=9 => Patch { place: Some(self.place()), ..Patch::detach() },
            10 => Patch::move_to_offset(self.offset()),
            11 => Patch { size_mm: Some(self.pose().size_mm), ..Patch::default() },
            12..=14 => Patch::attach(parent),
            _ => Patch::attach_at(parent, self.offset(), Rotation::default()),
        })
    }

    /// It stays where it logs in, or else jumps about and boards what it can.
    fn viewer(&mut self, avatar: ObjectId) -> Role {
        let pose = Pose { size_mm: 1800, ..self.pose() };
        let grant = Grant {
            avatar: Some(avatar),
            layers: avatar.0.is_multiple_of(2).then_some(HOLD).into_iter().collect(),
            ..Grant::new(avatar.to_string(), TokenRole::Player)
        };
        let mut cues = vec![(OPENING, submit(avatar, Edit::Login(pose, Data::default())))];
        let most = self.dice.pick(&[0, 0, 1, 2]);
        for at in self.moments(most) {
            let patch = match self.dice.chance(60) {
                true => Patch { place: Some(self.place()), ..Patch::detach() },
                false => Patch::attach(self.dice.pick(&self.ids)),
            };
            cues.push((at, submit(avatar, Edit::Update(patch))));
        }
        Role { avatar: Some((avatar, pose.place)), grant: Some(grant), cues, ..Role::default() }
    }

    fn subscriber(&mut self, camera: ObjectId) -> Role {
        let land = self.world.land;
        let region = land.area_of(self.region());
        let place = land.subscription_place(region).expect("a region is an area");
        let area: Area = region.widened(self.dice.pick(&[0, land.subscription_margin_mm()]));
        let cues = vec![(OPENING, submit(camera, Edit::subscribe(area, place)))];
        Role { avatar: Some((camera, place)), cues, ..Role::default() }
    }

    fn region(&mut self) -> RegionId {
        RegionId(self.dice.index(self.world.land.region_count()) as u32)
    }

    fn place(&mut self) -> Place {
        let [x, y] = self.world.land.area().max.map(|max| self.dice.roll(0..=max));
        Place::new(x, y, 0)
    }

    /// Some are seen only for the sake of what hangs from them, and some from everywhere.
    fn pose(&mut self) -> Pose {
        let size_mm = self.dice.pick(&[1, 1, 5000, 10_000, 10_000, 20_000, 50_000]);
        Pose { place: self.place(), size_mm, ..Pose::default() }
    }

    /// Two of the longest are too much for one group.
    fn offset(&mut self) -> Offset {
        let most_mm = self.dice.pick(&[2000, 40_000, 100_000, 200_000]);
        let [x, y] = [(); 2].map(|()| self.dice.roll(0..=2 * most_mm) as i32 - most_mm as i32);
        Offset::new(x, y, if self.dice.chance(10) { -260_000 } else { 0 })
    }
}

fn submit(id: ObjectId, edit: Edit) -> Cue {
    Cue::Submit(Change { id, edit, expected: None })
}
