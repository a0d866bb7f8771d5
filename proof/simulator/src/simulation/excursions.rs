//! Which versions a fault has held up while an attached object was on its way to another parent.
//!
//! The checker holds each version to the world as it was at the moment of its commit. But the object's
//! old ancestors wait for an excursion only so long, and its outcome may be stuck in a stopped region by
//! then. That outcome then counts from when they went on. So do the entries that were stuck with it, and
//! whatever the object catches up with if it comes back. Nothing else is ever backdated.

use std::{collections::BTreeMap, iter::successors, time::Duration};

use meridian_region::{Departure, Region, Stretch, Transition};
use meridian_world::{MAX_GROUP_DEPTH, Moment, ObjectId, RegionId, Stamp, timing};

/// If the word of an excursion's end is lost, the old parent has it once all regions have run for so long.
const WORD_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Excursions {
    /// The highest stamp of each region so far. Every replica commits each entry, and only the first counts.
    newest: BTreeMap<RegionId, Stamp>,
    /// The stamp of the entry that is being applied, unless that is a repeat.
    entry: Option<Stamp>,
    /// The objects that this entry has sent away with their roots.
    with_roots: BTreeMap<ObjectId, Departure>,
    away: BTreeMap<ObjectId, Excursion>,
    /// What each object was allowed when it last set out.
    stretches: BTreeMap<ObjectId, Stretch>,
    /// Those whose excursions this entry has ended, if they were on any.
    landed: Vec<ObjectId>,
    /// By the parent that was left, and the object. Each is kept until the parent must have heard of its end.
    words: BTreeMap<(ObjectId, ObjectId), Word>,
    /// When a server last knew of no owner for some region.
    pub troubled_at: Moment,
    /// How many have ended, and how many of those after their ancestors had gone on.
    pub ended: u64,
    pub ended_late: u64,
}

/// When an excursion ended, and when the old parent's region committed the word of that.
#[derive(Default)]
struct Word {
    ended_at: Option<Moment>,
    heard_at: Option<Moment>,
    /// When the old parent last hung from each object, while it lacked the word.
    ancestors: BTreeMap<ObjectId, Moment>,
}

#[derive(Clone, Copy)]
struct Excursion {
    began: Stamp,
    stretch: Stretch,
    /// When its ancestors could first go on without it.
    lapsed_at: Option<Moment>,
}

impl Excursions {
    pub fn begin_entry(&mut self, now: Moment, region: RegionId, stamp: Stamp) {
        let newest = self.newest.entry(region).or_default();
        self.entry = Some(stamp).filter(|it| it > newest);
        *newest = stamp.max(*newest);
        self.with_roots.clear();
        self.words.retain(|(_, id), word| {
            self.away.contains_key(id)
                || now - self.troubled_at.max(*word.ended_at.get_or_insert(now)) < WORD_TIME
        });
        let has_lapsed = |it: &&mut Excursion| {
            age_us(it, stamp) > it.stretch.of(timing::EXCURSION_HOLD).as_micros()
        };
        self.away
            .values_mut()
            .filter(has_lapsed)
            .for_each(|it| _ = it.lapsed_at.get_or_insert(now));
    }

    /// Whether another replica has committed this entry before.
    pub fn is_repeat(&self) -> bool {
        self.entry.is_none()
    }

    /// The time from which this entry's version of `id` may count, if that is before its commit.
    pub fn stuck_since(&self, id: ObjectId) -> Option<Moment> {
        let stamp = self.entry?;
        let was_in_time = |it: &&Excursion| {
            age_us(it, stamp) <= it.stretch.of(timing::EXCURSION_TIME).as_micros()
        };
        let own = self.away.get(&id);
        self.away.values().filter(was_in_time).chain(own).filter_map(|it| it.lapsed_at).min()
    }

    pub fn note_stretch(&mut self, id: ObjectId, stretch: Stretch) {
        self.stretches.extend(self.entry.map(|_| (id, stretch)));
    }

    pub fn note(&mut self, step: &Transition<'_>) {
        let Some(began) = self.entry else { return };
        let parent = step.after.and_then(|(_, data)| data.parent());
        match step.departure {
            Some(it) if parent.is_some_and(|id| self.with_roots.get(&id) != Some(&it)) => {
                if self.landed.extract_if(.., |id| *id == step.id).count() > 0 {
                    self.away.remove(&step.id);
                }
                if !self.away.contains_key(&step.id) {
                    self.words.extend(parent.map(|parent| ((parent, step.id), Word::default())));
                }
                let stretch = self.stretches.get(&step.id).copied().unwrap_or_default();
                self.away.entry(step.id).or_insert(Excursion { began, stretch, lapsed_at: None });
            }
            departure => {
                self.with_roots.extend(departure.map(|it| (step.id, it)));
                self.landed.push(step.id);
            }
        }
    }

    /// Each parent that has lacked the word of a child at any time since `then`, and that child.
    pub fn unheard_since(&self, then: Moment) -> impl Iterator<Item = (ObjectId, ObjectId)> {
        let unheard =
            self.words.iter().filter(move |(_, it)| it.heard_at.is_none_or(|at| at >= then));
        unheard.map(|(pair, _)| *pair)
    }

    /// Call it before each entry, which may take a parent that lacks a word off its own ancestors.
    pub fn note_ancestors(
        &mut self,
        now: Moment,
        parent_of: impl Fn(ObjectId) -> Option<ObjectId>,
    ) {
        for (&(parent, _), word) in self.words.iter_mut().filter(|(_, it)| it.heard_at.is_none()) {
            let above = successors(parent_of(parent), |&it| parent_of(it)).take(MAX_GROUP_DEPTH);
            word.ancestors.extend(above.map(|it| (it, now)));
        }
    }

    /// Each child whose word was lacked, at any time since `then`, by a parent that hung from `ancestor`.
    pub fn unheard_below(
        &self,
        ancestor: ObjectId,
        then: Moment,
    ) -> impl Iterator<Item = ObjectId> {
        let was_below =
            move |word: &Word| word.ancestors.get(&ancestor).is_some_and(|&at| at >= then);
        self.words.iter().filter(move |(_, word)| was_below(word)).map(|(&(_, child), _)| child)
    }

    /// The entry has been applied to this `region`.
    pub fn end_entry(&mut self, now: Moment, region: &Region) {
        for (&(parent, child), word) in self.words.iter_mut().filter(|_| self.entry.is_some()) {
            if let Some(awaits) = region.awaits_word_of(parent, child) {
                word.heard_at = (!awaits).then(|| word.heard_at.unwrap_or(now));
            }
        }
        for excursion in self.landed.drain(..).filter_map(|id| self.away.remove(&id)) {
            self.ended += 1;
            self.ended_late += u64::from(excursion.lapsed_at.is_some());
        }
    }
}

fn age_us(excursion: &Excursion, now: Stamp) -> u128 {
    now.0.saturating_sub(excursion.began.0).into()
}
