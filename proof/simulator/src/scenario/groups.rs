//! Adds attachments to a workload that has none: vehicles with parts, riders, and things picked up.
//!
//! Writers act on what they last asked for, and nothing tells them what others have done. So they
//! often name a parent that has gone or that would make a cycle, as real ones will.

use std::{ops::Range, time::Duration};

use meridian_world::{
    Attachment, Change, Data, Edit, Moment, ObjectId, Offset, Patch, Place, Pose, Rotation, World,
};

use super::workload::{Cue, Role};
use crate::dice::Dice;

const FIRST_PART: u64 = 6000;
const MAX_OFFSET_MM: u32 = 200_000;

pub(super) fn add(dice: &mut Dice, world: &World, span: Range<Moment>, roles: &mut Vec<Role>) {
    let mut ids: Vec<_> = roles.iter().flat_map(Role::ids).collect();
    if ids.is_empty() {
        return;
    }
    let reach_mm = MAX_OFFSET_MM.min(world.land.region_side_mm * dice.pick(&[1, 1, 8]) / 8);
    let vehicles = (0..dice.roll(1..=3)).map(|_| dice.pick(&ids)).collect();
    let [exact_percent, attach_percent] = [dice.pick(&[50, 90, 100]), dice.pick(&[1, 4, 15])];
    let mut cast = Cast { dice, world, parents: vehicles, reach_mm, exact_percent };

    let mut builder = Role::default();
    for id in (FIRST_PART..).take(cast.dice.pick(&[0, 2, 5, 12])).map(ObjectId) {
        cast.part(&mut builder, id, span.clone());
        cast.parents.extend(cast.dice.chance(40).then_some(id));
        ids.push(id);
    }
    builder.cues.sort_by_key(|(at, _)| *at);
    for role in roles.iter_mut() {
        for id in role.ids() {
            let percent = if cast.dice.chance(50) { attach_percent } else { 0 };
            cast.embellish(role, (id, percent), &ids);
        }
    }
    roles.extend((!builder.cues.is_empty()).then_some(builder));
}

struct Cast<'a> {
    dice: &'a mut Dice,
    world: &'a World,
    /// The objects that most attachments are to.
    parents: Vec<ObjectId>,
    /// How far along each axis an offset goes.
    reach_mm: u32,
    /// How often a new parent comes with a whole pose, which leaves the checker in no doubt.
    exact_percent: u32,
}

impl Cast<'_> {
    /// Something that is made on a parent, seldom changes, and is made again in case it has gone.
    fn part(&mut self, builder: &mut Role, id: ObjectId, span: Range<Moment>) {
        let most_gap_ms = self.dice.pick(&[500, 3000, 30_000]);
        let (mut at, mut is_first) = (span.start + self.dice.millis(0..2000), true);
        while at < span.end {
            let parent = self.dice.pick(&self.parents);
            let edit = match self.dice.roll(0..=9) {
                roll if roll < 3 || is_first => {
                    let (place, rotation) = (self.offset().into(), self.rotation());
                    let pose = Pose { place, size_mm: self.size_mm(), rotation };
                    Edit::Create(pose, Data::from(&b"part"[..]).with_parent(Some(parent)))
                }
                3 => Edit::Update(self.attach(Patch::default(), parent)),
                4 => Edit::Update(Patch { size_mm: Some(self.size_mm()), ..Patch::default() }),
                5 => Edit::Update(Patch { rotation: Some(self.rotation()), ..Patch::default() }),
                _ => Edit::Update(Patch::move_to_offset(self.offset())),
            };
            builder.cues.push((at, Cue::Submit(Change { id, edit, expected: None })));
            (at, is_first) =
                (at + Duration::from_millis(1) + self.dice.millis(0..most_gap_ms), false);
        }
    }

    /// Turns some of one writer's changes to an object into attachments, and those after into rides.
    fn embellish(&mut self, role: &mut Role, (id, percent): (ObjectId, u32), ids: &[ObjectId]) {
        let mut is_attached = false;
        for (_, cue) in &mut role.cues {
            let (Cue::Submit(change) | Cue::SubmitGuarded(change)) = cue else { continue };
            let parents = if self.dice.chance(75) { &self.parents } else { ids };
            let parent = self.dice.pick(parents);
            match &mut change.edit {
                _ if change.id != id => {}
                Edit::Update(patch) if patch.place.is_none() => {}
                Edit::Update(patch) if self.dice.chance(percent) => {
                    (*patch, is_attached) = (self.attach(patch.clone(), parent), true);
                }
                Edit::Update(patch) if is_attached && self.dice.chance(2 * percent.max(5)) => {
                    let detached = Attachment { parent: Some(None), offset: None };
                    let (place, rotation) = self.pose_or_not(patch.place);
                    *patch = Patch { place, rotation, ..patch.clone() }.with_attachment(detached);
                    is_attached = false;
                }
                Edit::Update(patch) if is_attached && self.dice.chance(95) => {
                    let offset = self.dice.chance(30).then(|| self.offset());
                    let step = Attachment { parent: None, offset };
                    *patch = Patch { place: None, ..patch.clone() }.with_attachment(step);
                }
                Edit::Create(pose, data) if self.dice.chance(2 * percent) => {
                    (pose.place, is_attached) = (self.offset().into(), true);
                    *data = data.clone().with_parent(Some(parent));
                }
                Edit::Create(..) | Edit::Login(..) => is_attached = false,
                edit @ Edit::Delete if self.dice.chance(50) => *edit = Edit::DeleteWithChildren,
                _ => {}
            }
        }
    }

    fn attach(&mut self, patch: Patch, parent: ObjectId) -> Patch {
        let offset = self.offset();
        let (offset, rotation) = self.pose_or_not(Some(offset.into()));
        let attachment =
            Attachment { parent: Some(Some(parent)), offset: offset.map(Offset::from) };
        Patch { place: None, rotation, ..patch }.with_attachment(attachment)
    }

    /// `place` and a rotation. Either may be left out, so that the object keeps it in the world.
    fn pose_or_not(&mut self, place: Option<Place>) -> (Option<Place>, Option<Rotation>) {
        let is_exact = self.dice.chance(self.exact_percent);
        let [has_place, has_rotation] = [(); 2].map(|()| is_exact || self.dice.chance(20));
        (place.filter(|_| has_place), has_rotation.then(|| self.rotation()))
    }

    fn offset(&mut self) -> Offset {
        let mut along = |most: u32| self.dice.roll(0..=2 * most) as i32 - most as i32;
        Offset::new(along(self.reach_mm), along(self.reach_mm), along(self.reach_mm / 8))
    }

    fn rotation(&mut self) -> Rotation {
        let mut angle =
            |percent| if self.dice.chance(percent) { self.dice.any() as u16 } else { 0 };
        Rotation { yaw: angle(70), pitch: angle(20), roll: angle(20) }
    }

    /// Seen from a small part of a region, or from several.
    fn size_mm(&mut self) -> u32 {
        let side_mm = self.world.land.region_side_mm;
        let reach_mm = u64::from(self.dice.scale(side_mm / 16..=side_mm * 3));
        let reach_per_m = u64::from(self.world.threshold.sight(1000).radius_mm());
        (reach_mm * 1000 / reach_per_m).clamp(1, meridian_world::MAX_SIZE_MM.into()) as u32
    }
}
