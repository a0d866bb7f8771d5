//! Objects that hang from others: what a change asks of a parent, and where that parent may have been.
//!
//! Changes to different objects have no order, so an object that is attached or detached where it is
//! may get any of several poses, one for each that its ancestors had while the change was under way.
//! Those ancestors may have been attached in the same way, even to this very object. So such objects
//! are traced in rounds. At first all that depends on another object is *vague*, and fits any state.
//! Each round then narrows that by the tracks of the round before.

mod in_world;

use meridian_world::{HashMap, ObjectId, Place, Refusal};

use super::{
    End, State, Track, Truth,
    ledger::{Submission, Verb},
};
use crate::{
    composition::{Composed, length_mm},
    distance::Allowance,
    line::{Line, Problem},
    spans::{Span, Time},
};

pub(crate) const MAX_DEPTH: usize = 8;
const MAX_OBJECTS: usize = 256;
const MAX_RADIUS_MM: u64 = 500_000;
/// With more ways in which an object may stand, they are given up as unknown.
pub(crate) const MAX_STANCES: usize = 400;

/// What one walk over possible ancestors has found of each, with so many levels left. Without it, objects
/// that have all hung from each other would be walked by every path.
#[derive(Default)]
struct Memo<T>(HashMap<(ObjectId, usize), T>);

impl<T> Memo<T> {
    fn get(&mut self, key: (ObjectId, usize), find: impl FnOnce(&mut Self) -> T) -> &T {
        if !self.0.contains_key(&key) {
            let found = find(self);
            self.0.insert(key, found);
        }
        &self.0[&key]
    }
}

/// What one change says of a parent. Most changes say nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Hanging {
    /// 0 detaches.
    pub parent: Option<u64>,
    /// It has the bits of signed numbers.
    pub offset: Option<Place>,
    pub with_children: bool,
}

impl Hanging {
    /// Takes the values that follow one of its words at the end of a change's line.
    pub fn read(&mut self, word: &[u8], line: &mut Line) -> Result<(), Problem> {
        match word {
            b"parent" => self.parent = Some(line.number()?),
            b"offset" => {
                self.offset = Some(Place::new(line.signed()?, line.signed()?, line.signed()?))
            }
            _ => self.with_children = true,
        }
        Ok(())
    }

    /// The parent that it names, unless it names none or detaches.
    pub fn named(&self) -> Option<ObjectId> {
        self.parent.filter(|&it| it != 0).map(ObjectId)
    }

    /// Each reason for which it may be illegal whatever the world's state, after whether that is so.
    pub fn flaws(&self, id: ObjectId, place: Option<Place>) -> [(bool, Refusal); 4] {
        let is_relative = self.offset.is_some() || self.named().is_some();
        [
            (is_relative && (place.is_some() || self.parent == Some(0)), Refusal::WrongParent),
            (self.named() > Some(ObjectId::MAX), Refusal::BadId),
            (self.named() == Some(id), Refusal::Cycle),
            (self.offset.is_some_and(|it| length_mm(it) > MAX_RADIUS_MM), Refusal::GroupTooLarge),
        ]
    }
}

impl Submission {
    /// From the first moment at which a region can have served it to the last.
    pub(super) fn under_way(&self) -> Span {
        self.scheduled..self.answered
    }

    /// Whether it has the kind of place that an object needs which had `parent`, or 0.
    pub(super) fn suits_parent(&self, parent: u64) -> bool {
        let hanging = self.more().hanging;
        let kept = if self.verb == Verb::Update { parent } else { 0 };
        match hanging.parent.unwrap_or(kept) {
            0 => hanging.offset.is_none(),
            _ => self.place.is_none(),
        }
    }
}

/// A version that deleted an object, or may have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Loss {
    pub version: u64,
    pub with_children: bool,
    pub scheduled: Time,
    pub allowance: Allowance,
    pub is_answered: bool,
}

/// One way in which an object may stand in the world. What is `None` is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stance {
    pub composed: Option<Composed>,
    /// Its root's.
    pub layer: Option<u32>,
}

impl Stance {
    /// That of an object in `state`, under a parent that stands so or none.
    pub fn of(state: &State, above: Option<&Self>) -> Self {
        let State { place, rotation, layer, vague, .. } = *state;
        let composed = match above {
            None => Some(Composed::root(place, rotation)),
            Some(above) => above.composed.map(|it| it.child(place, rotation)),
        };
        let own_layer = (!vague.layer).then_some(layer);
        Self {
            composed: composed.filter(|_| !vague.place && !vague.rotation),
            layer: above.map_or(own_layer, |above| above.layer),
        }
    }

    /// Each of `all` once, or only their layers if they are too many.
    pub fn distinct(mut all: Vec<Self>) -> Vec<Self> {
        all.sort_unstable();
        all.dedup();
        if all.len() <= MAX_STANCES {
            return all;
        }
        Self::distinct(all.into_iter().map(|it| Self { composed: None, ..it }).collect())
    }
}

impl Track {
    /// The versions that it may have been at some time in `span`, and whether there may be others.
    fn versions_in(&self, span: &Span) -> (std::ops::RangeInclusive<u64>, bool) {
        let first = self.replaced.partition_point(|&at| at < span.start) as u64;
        let last = self.version_at(span.end) as u64;
        let is_open_ended = self.end == End::Unknown && last + 1 >= self.states.len() as u64;
        (first..=last, is_open_ended || last + 1 >= self.untraced_from)
    }
}

/// Questions about other objects, answered from the last round. Every span is widened by the clocks' error.
impl Truth {
    fn widened(&self, span: &Span) -> Span {
        span.start - self.clock_error..span.end + self.clock_error
    }

    /// Every way in which `id` may have stood at some time in `span`. It is empty if it didn't exist.
    pub(crate) fn stances(&self, id: ObjectId, span: &Span) -> Vec<Stance> {
        self.stances_within(id, (&self.widened(span), MAX_DEPTH), &mut Memo::default())
    }

    /// The same for an object that is in one of these `states`.
    pub(crate) fn stances_of<'a>(
        &self,
        states: impl Iterator<Item = &'a State>,
        span: &Span,
    ) -> Vec<Stance> {
        self.stances_in(states, (span, MAX_DEPTH), &mut Memo::default())
    }

    fn stances_within(
        &self,
        id: ObjectId,
        (span, levels): (&Span, usize),
        memo: &mut Memo<Vec<Stance>>,
    ) -> Vec<Stance> {
        let Some(track) = self.track(id) else {
            return Vec::from_iter(self.untraced.contains(&id).then(Stance::default));
        };
        let (versions, has_others) = track.versions_in(span);
        let states = versions.flat_map(|version| track.possible(version));
        let mut stances = self.stances_in(states, (span, levels), memo);
        stances.extend(has_others.then(Stance::default));
        stances
    }

    fn stances_in<'a>(
        &self,
        states: impl Iterator<Item = &'a State>,
        (span, levels): (&Span, usize),
        memo: &mut Memo<Vec<Stance>>,
    ) -> Vec<Stance> {
        let (mut all, mut blurred) = (Vec::new(), 0);
        for state in states {
            let parent = ObjectId(state.parent);
            if state.parent == 0 {
                all.push(Stance::of(state, None));
            } else if let Some(left) = levels.checked_sub(1) {
                let above = memo
                    .get((parent, left), |memo| self.stances_within(parent, (span, left), memo));
                if all.len() <= MAX_STANCES {
                    all.extend(above.iter().map(|above| Stance::of(state, Some(above))));
                } else if std::mem::replace(&mut blurred, state.parent) != state.parent {
                    all.extend(above.iter().map(|it| Stance { composed: None, ..*it }));
                }
            }
        }
        Stance::distinct(all)
    }

    /// Each way in which `parent` may have been deleted after `since`, with how it stood before.
    /// `None` if nothing is known.
    pub(super) fn losses(&self, parent: ObjectId, since: Time) -> Option<Vec<(Loss, Vec<Stance>)>> {
        let track = self
            .track(parent)
            .filter(|it| it.untraced_from == u64::MAX && it.end != End::Unknown)?;
        let with_stances = |loss: &Loss| {
            let span = self.widened(&(loss.scheduled..track.replaced[loss.version as usize - 1]));
            let before = track.possible(loss.version - 1).iter();
            (span.end >= since).then(|| (*loss, self.stances_of(before, &span)))
        };
        Some(track.losses.iter().filter_map(with_stances).collect())
    }

    /// Whether a refusal that speaks of a parent or a group may have been true of `change` to `id`.
    pub(super) fn may_earn(&self, id: ObjectId, change: &Submission, refusal: Refusal) -> bool {
        let (hanging, span) = (change.more().hanging, self.widened(&change.under_way()));
        match (refusal, hanging.named()) {
            (Refusal::UnknownParent, Some(parent)) => self.track(parent).is_none_or(|track| {
                let (mut versions, has_others) = track.versions_in(&span);
                has_others || versions.any(|version| track.may_be_absent(version))
            }),
            (Refusal::Cycle, Some(parent)) => self.may_hang_from(parent, id, &span),
            (Refusal::GroupTooLarge, parent) => {
                let Some(offset) = hanging.offset else { return parent.is_some() };
                let own =
                    self.track(id).into_iter().flat_map(|it| it.parents.iter().map(|it| it.0));
                let [mut up, mut down] = [(); 2].map(|()| Memo::default());
                let sizes = parent
                    .into_iter()
                    .chain(own)
                    .map(|it| self.extent(it, true, MAX_DEPTH, &mut up));
                let (above_mm, depth) =
                    sizes.fold((0, 0), |most, it| (most.0.max(it.0), most.1.max(it.1)));
                let (below_mm, height) = self.extent(id, false, MAX_DEPTH, &mut down);
                above_mm + length_mm(offset) + below_mm > MAX_RADIUS_MM
                    || parent.is_some()
                        && (depth + 1 + height > MAX_DEPTH || self.attached > MAX_OBJECTS - 2)
            }
            _ => false,
        }
    }

    /// Whether `id` may have been `top`, or have hung from it, at some time in `span`.
    fn may_hang_from(&self, id: ObjectId, top: ObjectId, span: &Span) -> bool {
        let (mut found, mut next) = (vec![id], 0);
        while let Some(&id) = found.get(next) {
            next += 1;
            let Some(track) = self.track(id) else { continue };
            let (versions, has_others) = track.versions_in(span);
            if has_others {
                return true;
            }
            for state in versions.flat_map(|it| track.possible(it)) {
                let parent = ObjectId(state.parent);
                found.extend(Some(parent).filter(|it| it.0 != 0 && !found.contains(it)));
            }
        }
        found.contains(&top)
    }

    /// The most offsets, and the most levels, that were ever above an object or else below it.
    fn extent(
        &self,
        id: ObjectId,
        is_upward: bool,
        levels: usize,
        memo: &mut Memo<(u64, usize)>,
    ) -> (u64, usize) {
        let Some(track) = self.track(id).filter(|_| levels > 0) else { return (0, 0) };
        let longest = |track: &Track| {
            let states = (0..track.states.len() as u64).flat_map(|it| track.possible(it));
            let length =
                |it: &State| if it.vague.place { MAX_RADIUS_MM } else { length_mm(it.place) };
            states.filter(|it| it.parent != 0).map(length).max().unwrap_or(0)
        };
        let mut next = match is_upward {
            true => Vec::from_iter(track.parents.iter().map(|it| it.0)),
            false => self.children.get(&id).cloned().unwrap_or_default(),
        };
        next.sort_unstable();
        next.dedup();
        next.into_iter().fold((0, 0), |most, next| {
            let step_mm =
                if is_upward { longest(track) } else { self.track(next).map_or(0, longest) };
            let (beyond_mm, beyond) =
                *memo.get((next, levels), |memo| self.extent(next, is_upward, levels - 1, memo));
            (most.0.max(step_mm + beyond_mm), most.1.max(beyond + 1))
        })
    }
}
