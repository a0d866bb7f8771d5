//! From a track's keys to the changes that its player submits.

use std::f64::consts::TAU;

use meridian_world::{Change, Data, Edit, Extras, ObjectId, Patch, Place, Pose, Rotation};

use crate::{Act, Action, Key, Kind, Step, Track, person::Person};

const SPAWN_DATA_BYTES: u16 = 24;

/// A change, and when to submit it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Timed {
    /// From the start of the run.
    pub t_ms: u32,
    /// It expects no version: see [`Kind::Rival`].
    pub change: Change,
}

/// One track's changes, in order of time. Made by [`Track::changes`].
#[derive(Clone, Debug)]
pub struct Changes {
    track: Track,
    keys_begun: u32,
    // The leg under way is copied here, so that most changes touch no other memory.
    from: Key,
    to: Key,
    rotation: Rotation,
    count: u32,
    done: u32,
    actions_done: u32,
    is_attached: bool,
    /// The rotation that its moves have, if they don't face ahead.
    facing: Option<Rotation>,
    /// Makes the moves of its glides, in place of `count` even ones, until the keys run out.
    person: Option<Box<Person>>,
}

impl Track {
    /// All of this track's changes, including any past the script's end.
    pub fn changes(&self) -> Changes {
        let nowhere = Key { step: Step::Leave, t_ms: 0, place: Place::default(), size_mm: 0 };
        let first = self.keys.first().copied().unwrap_or(nowhere);
        let mut changes = Changes {
            track: self.clone(),
            keys_begun: 0,
            from: first,
            to: first,
            rotation: Rotation::default(),
            count: 0,
            done: 0,
            actions_done: 0,
            is_attached: false,
            facing: None,
            person: self.human_seed().map(|seed| Box::new(Person::new(self, seed))),
        };
        changes.seek();
        changes
    }

    /// The changes that its keys would make if it had no actions, and so went straight and was never attached.
    pub fn moves(&self) -> Changes {
        Self { actions: Default::default(), ..self.clone() }.changes()
    }

    /// Where this track's keys have the object at `t_ms`, if they have it anywhere.
    pub fn place_at(&self, t_ms: u32) -> Option<Place> {
        let (mut moves, mut place) = (self.moves(), None);
        while let Some(timed) = moves.pop_due(t_ms) {
            place = match timed.change.edit {
                Edit::Delete => None,
                edit => edit.place().or(place),
            };
            moves.skip_within_leg(t_ms);
        }
        place
    }
}

impl Changes {
    /// When the next change is due, if there is one.
    #[inline]
    pub fn next_ms(&self) -> Option<u32> {
        self.due_action().map(|action| action.t_ms).or(self.next_move_ms())
    }

    /// The next change, if it is due at `t_ms` or earlier.
    pub(crate) fn pop_due(&mut self, t_ms: u32) -> Option<Timed> {
        if self.next_ms()? <= t_ms { self.next() } else { None }
    }

    #[inline]
    fn next_move_ms(&self) -> Option<u32> {
        if self.done < self.count {
            Some(self.next_of(self.from.t_ms, self.to.t_ms))
        } else {
            self.person.as_deref().map(Person::t_ms)
        }
    }

    /// The next action, if it comes before the next move.
    #[inline]
    fn due_action(&self) -> Option<Action> {
        let action = *self.track.actions.get(self.actions_done as usize)?;
        self.next_move_ms().is_none_or(|t_ms| action.t_ms < t_ms).then_some(action)
    }

    /// Goes on to the first leg that still has a change to give.
    fn seek(&mut self) {
        while self.done == self.count {
            if self.person.as_mut().is_some_and(|person| person.advance(&self.from, &self.to)) {
                return;
            }
            let Some(&to) = self.track.keys.get(self.keys_begun as usize) else {
                self.person = None;
                return;
            };
            let from = self.to;
            self.count = match to.step {
                Step::Glide { .. } if self.person.is_some() => 0,
                Step::Glide { .. } if (from.place, from.size_mm) == (to.place, to.size_mm) => 0,
                Step::Glide { hz } => {
                    (u64::from(to.t_ms - from.t_ms) * u64::from(hz) / 1000).max(1) as u32
                }
                _ => 1,
            };
            self.rotation = match to.step {
                Step::Spawn => Rotation::default(),
                _ => facing(self.rotation, from.place, to.place),
            };
            (self.from, self.to, self.done) = (from, to, 0);
            self.keys_begun += 1;
        }
    }

    /// Passes over moves of the leg under way that a later one has replaced by `t_ms`.
    fn skip_within_leg(&mut self, t_ms: u32) {
        let [gone_ms, leg_ms] =
            [t_ms, self.to.t_ms].map(|it| u64::from(it.saturating_sub(self.from.t_ms)));
        let due = (gone_ms.min(leg_ms) * u64::from(self.count)).checked_div(leg_ms).unwrap_or(0);
        self.done = self.done.max((due as u32).saturating_sub(1));
    }

    /// Passes over the moves that a parent makes for the object.
    #[cold]
    fn skip_ride(&mut self) {
        let mut coming = self.track.actions[self.actions_done as usize..].iter();
        let until_ms = coming.find(|it| it.act == Act::Detach).map_or(u32::MAX, |it| it.t_ms);
        while matches!(self.to.step, Step::Glide { .. } | Step::Jump)
            && self.next_move_ms().is_some_and(|t_ms| t_ms <= until_ms)
        {
            match self.person.as_mut().filter(|_| self.count == 0) {
                Some(person) => person.alight(&self.from, &self.to, until_ms.min(self.to.t_ms)),
                None if self.to.t_ms <= until_ms => self.done = self.count,
                None => self.done += 1,
            }
            self.seek();
        }
    }

    /// The next change's part of the way between two numbers, rounded toward minus infinity.
    #[inline]
    fn next_of(&self, from: u32, to: u32) -> u32 {
        let (from, to) = (i64::from(from), i64::from(to));
        (from + ((to - from) * i64::from(self.done + 1)).div_euclid(i64::from(self.count))) as u32
    }

    /// A creation or a login, with the actions that are a part of it.
    fn spawn(&mut self, t_ms: u32, mut pose: Pose) -> Edit {
        let mut extras = Extras::NONE;
        let coming = self.track.actions[self.actions_done as usize..].iter();
        for part in coming.take_while(|it| it.t_ms == t_ms && it.act.add_to_spawn(&mut extras)) {
            self.actions_done += 1;
            match part.act {
                Act::Under { at: (offset, yaw), .. } => {
                    (pose.place, pose.rotation.yaw, self.is_attached) = (offset.into(), yaw, true);
                }
                Act::Face(facing) => {
                    (self.facing, pose.rotation) = (facing, facing.unwrap_or(pose.rotation));
                }
                _ => {}
            }
        }
        let data = data(self.track.id, 0, SPAWN_DATA_BYTES).with_extras(extras);
        if self.track.kind == Kind::Avatar {
            Edit::Login(pose, data)
        } else {
            Edit::Create(pose, data)
        }
    }

    /// A deletion or a logout, with the action that may be a part of it.
    fn leave(&mut self, t_ms: u32) -> Edit {
        let next = self.track.actions.get(self.actions_done as usize);
        if next != Some(&Action { t_ms, act: Act::WithChildren }) {
            return Edit::Delete;
        }
        self.actions_done += 1;
        Edit::DeleteWithChildren
    }

    fn next_pose(&self) -> Pose {
        if let Some(person) = self.person.as_ref().filter(|_| self.count == 0) {
            return person.pose(self.facing);
        }
        let (from, to) = (self.from.place, self.to.place);
        Pose {
            place: Place {
                x: self.next_of(from.x, to.x),
                y: self.next_of(from.y, to.y),
                z: self.next_of(from.z, to.z),
            },
            size_mm: self.next_of(self.from.size_mm, self.to.size_mm),
            rotation: self.facing.unwrap_or(self.rotation),
        }
    }
}

impl Iterator for Changes {
    type Item = Timed;

    #[inline]
    fn next(&mut self) -> Option<Timed> {
        if let Some(Action { t_ms, act }) = self.due_action() {
            self.actions_done += 1;
            self.is_attached &= act != Act::Detach;
            match act {
                Act::Attach { .. } => {
                    self.is_attached = true;
                    self.skip_ride();
                }
                Act::Face(facing) => self.facing = facing,
                _ => {}
            }
            let (id, salt) = (self.track.id, t_ms ^ self.actions_done.reverse_bits());
            return Some(Timed {
                t_ms,
                change: Change { id, edit: act.edit(id, salt), expected: None },
            });
        }
        let t_ms = self.next_move_ms()?;
        let (id, pose) = (self.track.id, self.next_pose());
        let edit = match self.to.step {
            Step::Spawn => self.spawn(t_ms, pose),
            Step::Glide { .. } | Step::Jump => Edit::Update(Patch {
                place: Some(pose.place),
                size_mm: Some(pose.size_mm),
                rotation: Some(pose.rotation),
                ..Patch::default()
            }),
            Step::Rewrite { bytes } => Edit::Update(Patch {
                data: Some(data(id, t_ms, bytes).bytes().clone()),
                ..Patch::default()
            }),
            Step::Leave => self.leave(t_ms),
        };
        self.is_attached &= self.to.step != Step::Leave;
        self.done = self.count.min(self.done + 1);
        self.seek();
        if self.is_attached {
            self.skip_ride();
        }
        Some(Timed { t_ms, change: Change { id, edit, expected: None } })
    }
}

/// Which way something faces after a move. What the move doesn't decide stays as it was.
fn facing(before: Rotation, from: Place, to: Place) -> Rotation {
    if from == to {
        return before;
    }
    let [dx, dy, dz] = [(from.x, to.x), (from.y, to.y), (from.z, to.z)]
        .map(|(from, to)| f64::from(to) - f64::from(from));
    let run = dx.hypot(dy);
    let yaw = if run > 0.0 { angle(dy.atan2(dx)) } else { before.yaw };
    Rotation { yaw, pitch: angle(dz.atan2(run)), roll: 0 }
}

/// An angle as a [`Rotation`] has it.
pub(crate) fn angle(radians: f64) -> u16 {
    (radians / TAU * 65_536.0).round() as i32 as u16
}

/// Bytes that differ from id to id and don't compress: a SplitMix64 stream.
pub(crate) fn data(id: ObjectId, salt: u32, bytes: u16) -> Data {
    let seed = id.0 ^ u64::from(salt) << 32;
    let words = (1..).map(|n: u64| {
        let word = seed.wrapping_add(n.wrapping_mul(0x9E37_79B9_7F4A_7C15));
        let word = (word ^ word >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let word = (word ^ word >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
        word ^ word >> 31
    });
    let bytes: Vec<u8> = words.flat_map(u64::to_le_bytes).take(bytes.into()).collect();
    Data::from(&bytes[..])
}

#[cfg(test)]
mod tests {
    use super::*;

    const GLIDE: Step = Step::Glide { hz: 10 };

    /// Plays keys of (step, time, x), giving each change's time and edit.
    fn play(keys: &[(Step, u32, u32)]) -> Vec<(u32, Edit)> {
        let key = |&(step, t_ms, x)| Key { step, t_ms, place: Place::new(x, 0, 0), size_mm: 5 };
        let keys = keys.iter().map(key).collect();
        let track = Track { id: ObjectId(1), kind: Kind::Object, keys, actions: [].into() };
        track.changes().map(|timed| (timed.t_ms, timed.change.edit)).collect()
    }

    fn check(keys: &[(Step, u32, u32)], expected: &[(u32, u32)]) {
        let moves = play(keys).into_iter().map(|(t_ms, edit)| (t_ms, edit.place().unwrap().x));
        assert_eq!(moves.collect::<Vec<_>>(), expected);
    }

    #[test]
    fn a_glide_rounds_down_even_when_going_backward() {
        check(&[(Step::Spawn, 0, 0), (GLIDE, 350, 10)], &[(0, 0), (116, 3), (233, 6), (350, 10)]);
        check(&[(Step::Spawn, 0, 10), (GLIDE, 350, 0)], &[(0, 10), (116, 6), (233, 3), (350, 0)]);
    }

    #[test]
    fn the_place_at_any_time_is_that_of_the_last_move_by_then() {
        let keys = [(Step::Spawn, 5, 0), (GLIDE, 990, 70), (GLIDE, 1200, 70), (GLIDE, 1750, 9)];
        let moves = play(&keys);
        let keys =
            keys.map(|(step, t_ms, x)| Key { step, t_ms, place: Place::new(x, 0, 0), size_mm: 5 });
        let track =
            Track { id: ObjectId(1), kind: Kind::Object, keys: keys.into(), actions: [].into() };
        for t_ms in 0..1800 {
            let last = moves.iter().rfind(|(at_ms, _)| *at_ms <= t_ms);
            assert_eq!(track.place_at(t_ms), last.and_then(|(_, edit)| edit.place()), "{t_ms}");
        }
    }

    #[test]
    fn a_short_glide_still_arrives() {
        check(&[(Step::Spawn, 7, 0), (GLIDE, 8, 10)], &[(7, 0), (8, 10)]);
    }

    #[test]
    fn a_wait_submits_nothing_but_a_jump_on_the_spot_does() {
        let keys = [(Step::Spawn, 0, 4), (GLIDE, 900, 4), (GLIDE, 1000, 5), (Step::Jump, 5000, 5)];
        check(&keys, &[(0, 4), (1000, 5), (5000, 5)]);
    }

    #[test]
    fn an_attached_object_makes_no_moves_of_its_own() {
        let key = |step, t_ms| Key { step, t_ms, place: Place::new(t_ms, 0, 0), size_mm: 5 };
        let keys = [key(Step::Spawn, 0), key(GLIDE, 500), key(GLIDE, 1000), key(Step::Leave, 2000)];
        let attach = Act::Attach { parent: ObjectId(2), at: None };
        let actions = [(150, attach), (800, Act::Detach), (950, attach)];
        let actions = actions.map(|(t_ms, act)| Action { t_ms, act }).into();
        let track = Track { id: ObjectId(1), kind: Kind::Object, keys: keys.into(), actions };
        let times = Vec::from_iter(track.changes().map(|timed| timed.t_ms));
        assert_eq!(times, [0, 100, 150, 800, 900, 950, 2000]);
    }

    #[test]
    fn a_facing_outlasts_moves_until_it_is_given_up() {
        let key = |step, t_ms| Key { step, t_ms, place: Place::new(t_ms, 0, 0), size_mm: 5 };
        let north = Act::Face(Some(Rotation { yaw: 16_384, pitch: 0, roll: 0 }));
        let actions =
            [(150, north), (350, Act::Face(None))].map(|(t_ms, act)| Action { t_ms, act });
        let keys = [key(Step::Spawn, 0), key(GLIDE, 400)].into();
        let track = Track { id: ObjectId(1), kind: Kind::Object, keys, actions: actions.into() };
        let yaws = track.changes().filter_map(|timed| match timed.change.edit {
            Edit::Update(Patch { place: Some(_), rotation, .. }) => rotation.map(|it| it.yaw),
            _ => None,
        });
        assert_eq!(Vec::from_iter(yaws), [0, 16_384, 16_384, 0]);
    }

    #[test]
    fn an_object_faces_the_way_it_last_moved() {
        let played = play(&[(Step::Spawn, 0, 9), (GLIDE, 100, 0), (Step::Jump, 200, 0)]);
        let Edit::Update(patch) = &played[2].1 else { panic!("a jump is an update") };
        assert_eq!(patch.rotation, Some(Rotation { yaw: 32_768, pitch: 0, roll: 0 }));
    }
}
