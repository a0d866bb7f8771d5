//! Crates go from one vehicle straight to another across borders, above all just as each fault begins.
//!
//! Meanwhile the vehicles drive on, hide, and are deleted and made again. So excursions get stuck in
//! stopped regions and in censuses, and viewers hold children whose former parents have changed.

use std::{ops::Range, time::Duration};

use meridian_access::{Grant, Role as TokenRole};
use meridian_world::{
    Access, Change, Data, Edit, Emission, ExtrasPatch, Layer, Moment, ObjectId, Offset, Patch,
    Place, Pose, Rotation, World,
};

use super::{Stage, revocation::border};
use crate::{
    dice::Dice,
    scenario::{
        OPENING, Scenario,
        workload::{Cue, Role},
    },
};

/// Those of the vehicles, the crates and the viewers.
const FIRST_IDS: [u64; 3] = [840_000, 841_000, 842_000];
/// By then all has been created, and all have logged in.
const LOADING: Duration = Duration::from_millis(400);
/// Every other viewer may see it.
const HOLD: Layer = Layer(15);

/// How much goes on at the docks.
#[derive(Clone, Copy)]
pub(super) struct Traffic {
    /// How many vehicles, crates and viewers there are.
    counts: [u64; 3],
    /// Each object draws one of these, as the longest time between its changes.
    gaps_ms: [u32; 3],
    /// The chance that an object changes just before a fault begins or ends.
    aimed_percent: u32,
    vehicle_percent: u32,
    tiny_percent: u32,
    /// Changes come in bursts, many objects are at the edge of sight, and viewers walk about and
    /// gain and lose a layer.
    is_heavy: bool,
}

impl Traffic {
    pub const LIGHT: Self = Self {
        counts: [4, 12, 4],
        gaps_ms: [1000, 3000, 8000],
        aimed_percent: 70,
        vehicle_percent: 75,
        tiny_percent: 25,
        is_heavy: false,
    };

    pub fn heavy(dice: &mut Dice) -> Self {
        let gap_ms = dice.pick(&[200, 500, 1000]);
        Self {
            counts: [2..=4, 4..=12, 4..=10].map(|it| dice.roll(it).into()),
            gaps_ms: [gap_ms, 3 * gap_ms, 10 * gap_ms],
            aimed_percent: dice.pick(&[10, 30, 70]),
            vehicle_percent: dice.pick(&[30, 50, 80]),
            tiny_percent: dice.pick(&[10, 25, 50]),
            is_heavy: true,
        }
    }

    /// Those of the vehicles, the crates and the viewers.
    fn ids(&self) -> [Range<u64>; 3] {
        [0, 1, 2].map(|kind| FIRST_IDS[kind]..FIRST_IDS[kind] + self.counts[kind])
    }
}

pub(super) fn roles(dice: &mut Dice, scenario: &Scenario, traffic: Traffic) -> Vec<Role> {
    let world = &scenario.world;
    let mut stage = Stage::draw(dice, world);
    if let Some(stop) = &scenario.long_stop {
        let [inside, _] = border(dice, world, stop.region(world));
        stage.middle = [inside.x, inside.y];
    }
    let faults = scenario.faults.iter().flat_map(|(span, _)| [span.start, span.end]);
    let mut docks = Docks {
        span: OPENING..scenario.quiet,
        turns: faults.filter(|at| (OPENING + LOADING..scenario.quiet).contains(at)).collect(),
        world,
        stage,
        traffic,
        dice,
    };
    let [vehicles, crates, viewers] = traffic.ids();
    let mut roles = vec![
        docks.writer(vehicles, [Docks::launch, Docks::drive, Docks::drive]),
        docks.writer(crates, [Docks::load, Docks::shift, Docks::rehang]),
    ];
    roles.extend(viewers.clone().map(|id| docks.viewer(ObjectId(id))));
    if traffic.is_heavy {
        docks.traffic = Traffic::LIGHT;
        docks.turns.clear();
        roles.push(docks.writer(viewers, [Docks::change_access; 3]));
    }
    roles
}

struct Docks<'a> {
    dice: &'a mut Dice,
    world: &'a World,
    stage: Stage,
    traffic: Traffic,
    span: Range<Moment>,
    /// When faults begin and end.
    turns: Vec<Moment>,
}

impl Docks<'_> {
    /// It makes each object, changes it now and then, and again within a few commits of most turns.
    fn writer(
        &mut self,
        ids: Range<u64>,
        [first, later, aimed]: [fn(&mut Self) -> Edit; 3],
    ) -> Role {
        let mut role = Role::default();
        for id in ids.map(ObjectId) {
            role.cues.push((self.span.start, submit(id, first(self))));
            for at in self.moments() {
                role.cues.extend(self.burst(at, id, later));
            }
            for turn in self.turns.clone() {
                let at = Moment(turn.0 - self.dice.millis(0..50).as_micros() as u64);
                if self.dice.chance(self.traffic.aimed_percent) {
                    role.cues.extend(self.burst(at, id, aimed));
                }
            }
        }
        role.cues.sort_by_key(|(at, _)| *at);
        role
    }

    fn burst(
        &mut self,
        at: Moment,
        id: ObjectId,
        draw: fn(&mut Self) -> Edit,
    ) -> Vec<(Moment, Cue)> {
        let count = if self.traffic.is_heavy { self.dice.pick(&[1, 1, 1, 2, 2, 3]) } else { 1 };
        (0..count).map(|_| (at, submit(id, draw(self)))).collect()
    }

    fn moments(&mut self) -> Vec<Moment> {
        let (most_gap_ms, end) = (self.dice.pick(&self.traffic.gaps_ms), self.span.end);
        let first = self.span.start + LOADING + self.dice.millis(0..most_gap_ms);
        let next = |&at: &Moment| Some(at + self.dice.millis(0..most_gap_ms));
        std::iter::successors(Some(first), next).take_while(|&at| at < end).collect()
    }

    fn launch(&mut self) -> Edit {
        Edit::Create(self.pose(), Data::default())
    }

    fn drive(&mut self) -> Edit {
        match self.dice.roll(0..=19) {
            0 => Edit::Delete,
            1 => Edit::DeleteWithChildren,
            2..=7 => self.launch(),
            8..=11 => {
                let layer = Some(self.dice.pick(&[Layer::PUBLIC, Layer::PUBLIC, HOLD]));
                Edit::Update(ExtrasPatch { layer, ..ExtrasPatch::default() }.into())
            }
            _ => {
                let Pose { place, rotation, .. } = self.pose();
                Edit::Update(Patch {
                    place: Some(place),
                    rotation: Some(rotation),
                    ..Patch::default()
                })
            }
        }
    }

    fn load(&mut self) -> Edit {
        let pose = Pose { place: self.offset().into(), ..self.pose() };
        Edit::Create(pose, Data::default().with_parent(Some(self.parent())))
    }

    fn shift(&mut self) -> Edit {
        match self.dice.roll(0..=19) {
            0 => Edit::Delete,
            1 => Edit::Update(Patch::detach()),
            2..=4 => self.load(),
            5 => Edit::Update(Patch::move_to_offset(self.offset())),
            6 => {
                let payload = self.dice.any().to_le_bytes()[..].into();
                Edit::Emit(Emission { payload, ..Emission::default() }.into())
            }
            _ => self.rehang(),
        }
    }

    fn rehang(&mut self) -> Edit {
        Edit::Update(match self.dice.chance(50) {
            true => Patch::attach(self.parent()),
            false => Patch::attach_at(self.parent(), self.offset(), Rotation::default()),
        })
    }

    fn change_access(&mut self) -> Edit {
        let access = Some(self.dice.pick(&[Access::Grant, Access::Grant, Access::Revoke])(HOLD));
        Edit::Update(ExtrasPatch { access, ..ExtrasPatch::default() }.into())
    }

    fn walk(&mut self) -> Edit {
        let [x, y] = self.world.land.area().max.map(|max| self.dice.roll(0..=max));
        let near = self.stage.place(self.dice, self.world);
        let place = Some(if self.dice.chance(20) { Place::new(x, y, 0) } else { near });
        Edit::Update(Patch { place, ..Patch::default() })
    }

    /// It stays where it logs in, or else boards what it can.
    fn viewer(&mut self, avatar: ObjectId) -> Role {
        let (pose, rides) = (self.pose(), self.dice.chance(30));
        let grant = Grant {
            avatar: Some(avatar),
            layers: avatar.0.is_multiple_of(2).then_some(HOLD).into_iter().collect(),
            ..Grant::new(avatar.to_string(), TokenRole::Player)
        };
        let mut cues = vec![(self.span.start, submit(avatar, Edit::Login(pose, Data::default())))];
        for at in if rides { self.moments() } else { Vec::new() } {
            let patch =
                if self.dice.chance(30) { Patch::detach() } else { Patch::attach(self.parent()) };
            cues.push((at, submit(avatar, Edit::Update(patch))));
        }
        if self.traffic.is_heavy && self.dice.chance(40) {
            for at in self.moments() {
                cues.push((at, submit(avatar, self.walk())));
            }
            cues.sort_by_key(|(at, _)| *at);
        }
        Role { avatar: Some((avatar, pose.place)), grant: Some(grant), cues, ..Role::default() }
    }

    fn parent(&mut self) -> ObjectId {
        let [vehicles, crates, _] = self.traffic.ids();
        let ids = if self.dice.chance(self.traffic.vehicle_percent) { vehicles } else { crates };
        ObjectId(self.dice.pick(&Vec::from_iter(ids)))
    }

    /// Some are so small that they are seen only for the sake of what hangs from them.
    fn pose(&mut self) -> Pose {
        let size_mm = if self.dice.chance(self.traffic.tiny_percent) {
            1
        } else {
            self.stage.size_mm(self.dice, self.world)
        };
        let size_mm = if self.traffic.is_heavy {
            size_mm.div_ceil(self.dice.pick(&[1, 2, 4]))
        } else {
            size_mm
        };
        let rotation = Rotation { yaw: self.dice.any() as u16, ..Rotation::default() };
        Pose { place: self.stage.place(self.dice, self.world), size_mm, rotation }
    }

    /// Two long ones are too much for one group, so a change may depend on whether a child comes back.
    fn offset(&mut self) -> Offset {
        let [x, y, z] = [(); 3].map(|()| self.dice.roll(0..=4000) as i32 - 2000);
        let z = if self.dice.chance(20) { -260_000 } else { z };
        Offset::new(x, y, z)
    }
}

fn submit(id: ObjectId, edit: Edit) -> Cue {
    Cue::Submit(Change { id, edit, expected: None })
}
