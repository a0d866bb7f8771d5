//! What the clients do: a few dozen things, which between them try everything that is hard.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use meridian_access::Grant;
use meridian_world::{
    Change, Data, Edit, ExtrasPatch, MAX_HEIGHT_MM, MAX_SIZE_MM, Moment, ObjectId, Patch, Place,
    Pose, Rotation, World,
};

use super::hostile::{self, Stage};
use crate::dice::Dice;

/// One session's part.
#[derive(Debug, Default)]
pub(crate) struct Role {
    pub avatar: Option<(ObjectId, Place)>,
    /// What its token allows, if it is a player. Any other client is a service.
    pub grant: Option<Grant>,
    /// When another session logs in as the same avatar.
    pub replaced: Option<Moment>,
    /// It keeps its connection where it is, so its frames are relayed wherever its view goes.
    pub ignores_transfers: bool,
    /// If its login is refused, it stays away.
    pub gives_up: bool,
    /// The one server that it knows of at first. With `None` it knows them all.
    pub entrance: Option<usize>,
    /// In order of time. The session starts with the first.
    pub cues: Vec<(Moment, Cue)>,
}

impl Role {
    /// All that it writes, its avatar included.
    pub fn ids(&self) -> Vec<ObjectId> {
        let ids = self.cues.iter().filter_map(|(_, cue)| match cue {
            Cue::Submit(change) | Cue::SubmitGuarded(change) => Some(change.id),
            _ => None,
        });
        let improvises = self.cues.iter().any(|(_, cue)| matches!(cue, Cue::Improvise(..)));
        ids.chain(hostile::ids().filter(|_| improvises))
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect()
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Cue {
    Submit(Change),
    /// Submits on condition that the object is at the newest version that any client has heard of.
    SubmitGuarded(Change),
    Read(ObjectId),
    /// Does whatever a hostile player, or its service, would with this luck.
    Improvise(Stage, u64),
    /// Sends a deal, new or old, by this luck.
    Trade(u64),
    /// Sends a plain update, on a condition that deals may be about, by this luck.
    Meddle(u64),
    /// Has every region keep a journal of so many bytes.
    KeepJournal(u64),
    /// Reads on in the journal of a region, by this luck.
    ReadJournal(u64),
    SetBudget(u32),
    SetLessDetail(bool),
    SetFrameRate(u32),
    /// Goes without logging out.
    Vanish,
}

pub(super) fn draw(dice: &mut Dice, world: &World, span: Range<Moment>) -> Vec<Role> {
    let hosts = (0..dice.roll(1..=3)).map(|_| Role::default()).collect();
    let mut cast = Cast { dice, world, span, roles: hosts };
    let mut last_id = 0;
    let mut next_id = |dice: &mut Dice| {
        last_id += u64::from(dice.roll(1..=9));
        ObjectId(last_id)
    };
    for _ in 0..cast.dice.roll(2..=6) {
        let id = next_id(cast.dice);
        cast.avatar(id);
    }
    for _ in 0..cast.dice.roll(4..=14) {
        let id = next_id(cast.dice);
        for _ in 0..cast.dice.pick(&[1, 1, 1, 1, 1, 2, 3]) {
            cast.object(id);
        }
    }
    cast.roles.retain(|role| !role.cues.is_empty());
    cast.roles.iter_mut().for_each(|role| role.cues.sort_by_key(|(at, _)| *at));
    cast.roles
}

/// Viewers who gather at one spot, of whom some, or all, leave before the end.
pub(super) fn draw_crowd(dice: &mut Dice, world: &World, span: Range<Moment>) -> Vec<Role> {
    const FIRST_ID: u32 = 1000;
    let mut cast = Cast { dice, world, span, roles: Vec::new() };
    let (spot, leaving_percent) = (cast.place(), cast.dice.pick(&[0, 50, 100]));
    for id in FIRST_ID..FIRST_ID + cast.dice.roll(15..=30) {
        let does_leave = cast.dice.chance(leaving_percent);
        cast.fan(ObjectId(id.into()), spot, does_leave);
    }
    cast.roles
}

/// Adds more movers than a viewer with less detail is owed promptly, and has viewers ask for that now and then.
pub(super) fn add_swarm(
    dice: &mut Dice,
    world: &World,
    span: Range<Moment>,
    roles: &mut Vec<Role>,
) {
    const FIRST_ID: u32 = 7000;
    for role in roles.iter_mut().filter(|role| role.avatar.is_some()) {
        let (mut at, mut is_on) = (role.cues[0].0, dice.chance(80));
        let last = role.cues[role.cues.len() - 1].0;
        while at < last {
            role.cues.push((at, Cue::SetLessDetail(is_on)));
            (at, is_on) = (at + dice.millis(1..if is_on { 12_000 } else { 3000 }), !is_on);
        }
        role.cues.sort_by_key(|(at, _)| *at);
    }
    let mut cast = Cast { dice, world, span, roles: Vec::new() };
    let (spot, featured_percent) = (cast.place(), cast.dice.pick(&[0, 10, 95]));
    let mut role = Role::default();
    for id in FIRST_ID..FIRST_ID + cast.dice.roll(75..=100) {
        cast.drone(&mut role, ObjectId(id.into()), spot, featured_percent);
    }
    role.cues.sort_by_key(|(at, _)| *at);
    roles.push(role);
}

/// How a thing gets about.
#[derive(Clone, Copy)]
enum Gait {
    /// In steps of at most this length along each axis.
    Wandering { step_mm: u32 },
    /// To and fro across the corner of a region, for a handoff at nearly every step.
    Dancing { corner: [u32; 2] },
}

struct Cast<'a> {
    dice: &'a mut Dice,
    world: &'a World,
    span: Range<Moment>,
    roles: Vec<Role>,
}

impl Cast<'_> {
    /// One session after another, each ending in a logout, a vanishing or a takeover, but the last.
    fn avatar(&mut self, id: ObjectId) {
        let mut login_at = self.span.start + self.dice.millis(0..1000);
        while login_at < self.span.end {
            let (gait, mut pose) = (self.gait(), self.pose());
            let submit = |edit| Cue::Submit(Change { id, edit, expected: None });
            let mut role = Role { avatar: Some((id, pose.place)), ..Role::default() };
            role.cues.push((login_at, submit(Edit::Login(pose, self.data()))));
            if self.dice.chance(15) {
                role.cues.push((login_at, Cue::SetBudget(self.dice.scale(500..=100_000))));
            }
            let life = if self.dice.chance(50) {
                self.dice.millis(50..8000)
            } else {
                Duration::from_secs(3600)
            };
            let (leave_at, most_gap_ms) = (login_at + life, self.dice.pick(&[200, 200, 500, 4000]));
            let mut at = login_at + self.dice.millis(0..most_gap_ms);
            while at < leave_at.min(self.span.end) {
                role.cues.push((at, submit(Edit::Update(self.patch(gait, &mut pose)))));
                at = at + self.dice.millis(0..most_gap_ms);
            }
            login_at = match self.dice.pick(&[Some(submit(Edit::Delete)), Some(Cue::Vanish), None])
            {
                _ if leave_at >= self.span.end => leave_at,
                Some(farewell) => {
                    role.cues.push((leave_at, farewell));
                    leave_at + Duration::from_millis(self.dice.scale(1..=8000).into())
                }
                None => Moment(leave_at.0 - (life / 4).as_micros() as u64),
            };
            role.replaced = Some(login_at).filter(|at| *at < self.span.end);
            self.roles.push(role);
        }
    }

    /// One of a crowd. It moves seldom, since every move costs the whole crowd a sighting.
    fn fan(&mut self, id: ObjectId, spot: Place, does_leave: bool) {
        let gait = Gait::Wandering { step_mm: 1000 };
        let mut pose = Pose { place: self.step(gait, spot), ..self.pose() };
        let submit = |edit| Cue::Submit(Change { id, edit, expected: None });
        let mut role = Role { avatar: Some((id, pose.place)), ..Role::default() };
        let mut at = (self.span.start + self.dice.millis(0..1000)).min(self.span.end);
        let stay = if does_leave { self.dice.millis(2000..8000) } else { self.span.end - at };
        let leave_at = self.span.end.min(at + stay);
        role.cues.push((at, submit(Edit::Login(pose, self.data()))));
        at = at + self.dice.millis(0..3000);
        while at < leave_at {
            role.cues.push((at, submit(Edit::Update(self.patch(gait, &mut pose)))));
            at = at + self.dice.millis(0..3000);
        }
        role.cues.extend(does_leave.then(|| (leave_at, submit(Edit::Delete))));
        self.roles.push(role);
    }

    /// One of a swarm, which is seen from afar.
    fn drone(&mut self, role: &mut Role, id: ObjectId, spot: Place, featured_percent: u32) {
        let gait = Gait::Wandering { step_mm: 1000 };
        let mut place = self.step(Gait::Wandering { step_mm: 20_000 }, spot);
        let pose = Pose { place, size_mm: MAX_SIZE_MM, ..Pose::default() };
        let (mut at, mut edit) = (self.span.start, Edit::Create(pose, Data::default()));
        let mut has_mark = false;
        while at < self.span.end {
            role.cues.push((at, Cue::Submit(Change { id, edit, expected: None })));
            (at, place) = (at + self.dice.millis(0..1500), self.step(gait, place));
            let is_marked = !std::mem::replace(&mut has_mark, true) || self.dice.chance(10);
            let is_featured = is_marked.then(|| self.dice.chance(featured_percent));
            let extras = ExtrasPatch { is_featured, ..ExtrasPatch::default() }.boxed();
            edit = Edit::Update(Patch { place: Some(place), extras, ..Patch::default() });
        }
    }

    /// One writer's dealings with one object. A viewer may be the writer, and carry its
    /// unanswered changes from server to server.
    fn object(&mut self, id: ObjectId) {
        let writer = self.dice.index(self.roles.len());
        let writer = if self.dice.chance(50) { writer } else { 0 };
        let role = &self.roles[writer];
        let joins_at = role.avatar.and(role.cues.first()).map_or(self.span.start, |(at, _)| *at);
        let (gait, mut pose, mut is_made) = (self.gait(), self.pose(), false);
        let most_gap_ms = self.dice.pick(&[100, 200, 400, 1000, 30_000]);
        let delete_percent = self.dice.pick(&[0, 2, 20]);
        let mut at = joins_at + self.dice.millis(0..500);
        while at < self.span.end {
            let edit = if !is_made || self.dice.chance(1) {
                pose = self.pose();
                Edit::Create(pose, self.data())
            } else if self.dice.chance(delete_percent) {
                Edit::Delete
            } else {
                Edit::Update(self.patch(gait, &mut pose))
            };
            is_made = edit != Edit::Delete;
            let change = Change { id, edit, expected: None };
            let cue =
                if self.dice.chance(8) { Cue::SubmitGuarded(change) } else { Cue::Submit(change) };
            self.roles[writer].cues.push((at, cue));
            if self.dice.chance(5) {
                self.roles[0].cues.push((at + self.dice.millis(0..100), Cue::Read(id)));
            }
            // Some changes come in bursts, to follow each other through a handoff.
            let gap_ms = if self.dice.chance(20) { 3 } else { most_gap_ms };
            at = at + self.dice.millis(0..gap_ms);
        }
    }

    fn patch(&mut self, gait: Gait, pose: &mut Pose) -> Patch {
        let place = if self.dice.chance(4) { self.place() } else { self.step(gait, pose.place) };
        let patch = Patch {
            place: self.dice.chance(90).then_some(place),
            size_mm: self.dice.chance(6).then(|| self.size_mm()),
            rotation: self
                .dice
                .chance(50)
                .then(|| Rotation { yaw: self.dice.any() as u16, ..pose.rotation }),
            data: self.dice.chance(8).then(|| self.data().bytes().clone()),
            extras: None,
        };
        *pose = patch.applied_to(*pose);
        patch
    }

    fn gait(&mut self) -> Gait {
        let side_mm = self.world.land.region_side_mm;
        if self.dice.chance(50) {
            return Gait::Wandering { step_mm: self.dice.scale(100..=side_mm / 2) };
        }
        let Place { x, y, .. } = self.place();
        Gait::Dancing { corner: [x, y].map(|along| (along / side_mm).max(1) * side_mm) }
    }

    fn step(&mut self, gait: Gait, from: Place) -> Place {
        let (around, step_mm) = match gait {
            Gait::Wandering { step_mm } => ([from.x, from.y], step_mm),
            Gait::Dancing { corner } => (corner, 1000),
        };
        let max = self.world.land.area().max;
        let [x, y] = [0, 1].map(|axis| {
            (around[axis] + self.dice.roll(0..=2 * step_mm)).saturating_sub(step_mm).min(max[axis])
        });
        Place { x, y, z: from.z }
    }

    fn pose(&mut self) -> Pose {
        Pose { place: self.place(), size_mm: self.size_mm(), rotation: Rotation::default() }
    }

    fn place(&mut self) -> Place {
        let [x, y] = self.world.land.area().max.map(|max| self.dice.roll(0..=max));
        let most_z =
            if self.dice.chance(3) { MAX_HEIGHT_MM } else { self.world.land.region_side_mm / 8 };
        Place { x, y, z: self.dice.roll(0..=most_z) }
    }

    /// Mostly such as to be seen from a fair part of a region, or from several.
    fn size_mm(&mut self) -> u32 {
        if self.dice.chance(15) {
            return self.dice.pick(&[1, MAX_SIZE_MM, MAX_SIZE_MM]);
        }
        let side_mm = self.world.land.region_side_mm;
        let reach_mm = u64::from(self.dice.scale(side_mm / 8..=side_mm * 4));
        let reach_per_m = u64::from(self.world.threshold.sight(1000).radius_mm());
        (reach_mm * 1000 / reach_per_m).clamp(1, MAX_SIZE_MM.into()) as u32
    }

    fn data(&mut self) -> Data {
        let len = self.dice.pick(&[0, 8, 8, 24, 24, 24, 1024]);
        Data::from(&self.dice.any().to_le_bytes().repeat(len / 8)[..])
    }
}
