//! The world at one instant: a version of each object, such that all may have been current together.
//!
//! Changes to different objects have no order that a client can see. But each version was current
//! for some part of its [era](Track::era), so versions whose eras overlap may have met. With the
//! times of commits the eras are exact, and only versions from one log entry are left unordered.

use std::ops::Range;

use meridian_world::{Land, ObjectId, Place};

use super::{MAX_DEPTH, Stance, State, Ties, Track, Truth};
use crate::{
    choices::Choices,
    spans::{Span, overlap},
};

/// A version, with one of the states that it may have, or none if it has no object.
type Candidate<'a> = (u64, Option<&'a State>);

/// It settles only as much as it is asked, so that a question costs nothing for what it ignores.
pub(crate) struct Instant<'a> {
    pub truth: &'a Truth,
    /// When it may be, given all the answers so far.
    span: Span,
    /// What each object that was asked about may still be.
    open: Vec<(ObjectId, Vec<Candidate<'a>>)>,
    /// The objects that are taken to be in a certain state, whenever it is.
    supposed: Vec<(ObjectId, Candidate<'a>)>,
    choices: &'a mut Choices,
    /// The limits that were set leave no such instant.
    is_impossible: bool,
    /// An answer needed an untraced object, or a pose that nobody reported.
    is_blind: bool,
}

impl Truth {
    /// Whether `test` may have held at some instant in `span`, or the history can't tell.
    pub(crate) fn at_some_instant(
        &self,
        span: &Span,
        mut test: impl FnMut(&mut Instant) -> bool,
    ) -> bool {
        Choices::any(|choices| {
            let (span, open, supposed) = (span.clone(), Vec::new(), Vec::new());
            let mut instant = Instant {
                truth: self,
                span,
                open,
                supposed,
                choices,
                is_impossible: false,
                is_blind: false,
            };
            let holds = test(&mut instant);
            instant.is_blind || holds && !instant.is_impossible
        })
    }
}

impl<'a> Instant<'a> {
    /// Takes `id` to be at one of these `versions`.
    pub fn limit(&mut self, id: ObjectId, versions: Range<u64>) {
        if let Some(track) = self.truth.track(id) {
            let at = self.open_up(track);
            self.open[at].1.retain(|(version, _)| versions.contains(version));
            self.ask(id, |_, _| ());
        }
    }

    /// Takes `id` to be at `version`, in the state of the version `like`, whatever it was at the time.
    pub fn suppose(&mut self, id: ObjectId, version: u64, like: u64) {
        match self.truth.track(id).map_or(&[][..], |it| it.possible(like)) {
            [] => self.is_impossible = true,
            all => self.supposed.push((id, (version, Some(&all[self.choices.pick(all.len())])))),
        }
    }

    /// What `key` says of the version and the state of `id`.
    pub fn ask<K: PartialEq>(
        &mut self,
        id: ObjectId,
        key: impl Fn(u64, Option<&'a State>) -> K,
    ) -> K {
        if let Some(&(_, (version, state))) = self.supposed.iter().find(|it| it.0 == id) {
            return key(version, state);
        }
        let Some(track) = self.truth.track(id) else { return key(0, None) };
        let (at, error) = (self.open_up(track), self.truth.clock_error);
        let (span, candidates) = (&self.span, &mut self.open[at].1);
        candidates.retain(|&(version, _)| !overlap(&track.era(version, error), span).is_empty());
        let runs = || candidates.chunk_by(|one, next| key(one.0, one.1) == key(next.0, next.1));
        let count = runs().count();
        if count == 0 {
            self.is_impossible = true;
            return key(0, None);
        }
        *candidates = runs().nth(self.choices.pick(count)).unwrap_or_default().to_vec();
        let (first, last) = (candidates[0], candidates[candidates.len() - 1]);
        self.span = overlap(span, &(track.era(first.0, error).start..track.era(last.0, error).end));
        key(first.0, first.1)
    }

    /// What `key` says of the state of `id`, if there is such an object.
    pub fn state<K: PartialEq>(&mut self, id: ObjectId, key: impl Fn(&'a State) -> K) -> Option<K> {
        self.ask(id, |_, state| state.map(&key))
    }

    fn open_up(&mut self, track: &'a Track) -> usize {
        self.open.iter().position(|(id, _)| *id == track.id).unwrap_or_else(|| {
            let versions = track.versions_in(&self.span, self.truth.clock_error);
            self.is_blind |= versions.end >= track.untraced_from;
            let candidates = versions.flat_map(|version| {
                let present = track.possible(version).iter().map(Some);
                let states = present.chain(track.may_be_absent(version).then_some(None));
                states.map(move |state| (version, state))
            });
            self.open.push((track.id, candidates.collect()));
            self.open.len() - 1
        })
    }

    pub fn exists(&mut self, id: ObjectId) -> bool {
        self.state(id, |_| ()).is_some()
    }

    pub fn is_avatar(&mut self, id: ObjectId) -> bool {
        self.state(id, |it| it.is_avatar) == Some(true)
    }

    pub fn ties(&mut self, id: ObjectId) -> Ties {
        let position = self.state(id, |it| it.ties);
        self.truth.track(id).zip(position).map(|(track, at)| track.ties(at)).unwrap_or_default()
    }

    pub fn parent(&mut self, id: ObjectId) -> Option<ObjectId> {
        self.state(id, |it| it.parent).filter(|&it| it != 0).map(ObjectId)
    }

    /// `id` and then its ancestors, up to its root.
    pub fn upward(&mut self, id: ObjectId) -> Vec<ObjectId> {
        let mut chain = vec![id];
        while let Some(parent) = self.parent(chain[chain.len() - 1]) {
            if chain.contains(&parent) || !self.exists(parent) {
                self.is_impossible = true;
                break;
            }
            chain.push(parent);
        }
        chain
    }

    /// The same, short of any avatar.
    pub fn things_upward(&mut self, id: ObjectId) -> Vec<ObjectId> {
        self.upward(id).into_iter().take_while(|&it| !self.is_avatar(it)).collect()
    }

    /// Whether a census has lost or restored `ancestor`, and has yet to restore `id`. It does that region
    /// by region, and meanwhile the last version of `id` is in no table, and hangs from nothing.
    pub fn is_restored_after(&mut self, id: ObjectId, ancestor: ObjectId) -> bool {
        let both = self.truth.track(id).zip(self.truth.track(ancestor));
        let Some((own, above)) = both.filter(|(it, _)| !it.restorations.is_empty()) else {
            return false;
        };
        let start = |track: &Track, version| track.era(version, 0).start;
        let [version, its] = [id, ancestor].map(|it| self.ask(it, |version, _| version));
        let restorations = above.restorations.iter().map(|&it| start(above, it));
        let mut rollbacks = above.lost_at.iter().copied().chain(restorations);
        own.restorations.contains(&(version + 1))
            && rollbacks.any(|at| start(own, version) < at && at <= start(above, its))
    }

    pub fn root(&mut self, id: ObjectId) -> ObjectId {
        self.upward(id).pop().unwrap_or(id)
    }

    /// All that hangs from `id`, each after its parent.
    pub fn below(&mut self, id: ObjectId) -> Vec<ObjectId> {
        let (mut found, mut next) = (vec![id], 0);
        while let Some(&parent) = found.get(next) {
            next += 1;
            for &child in self.truth.children_ever(parent).iter().filter(|&&it| it != id) {
                if self.ask(child, |_, state| state.is_some_and(|it| it.parent == parent.0)) {
                    found.push(child);
                }
            }
        }
        found.split_off(1)
    }

    pub fn own_layer(&mut self, id: ObjectId) -> Option<u32> {
        let (layer, is_unknown) = self.state(id, |it| (it.layer, it.unreported.layer))?;
        self.is_blind |= is_unknown;
        Some(layer)
    }

    /// The layer on which `id` is seen, which is its root's.
    pub fn seen_layer(&mut self, id: ObjectId) -> Option<u32> {
        let root = self.root(id);
        self.own_layer(root)
    }

    /// The same, except that what hangs from a camera counts as a group of its own.
    pub fn group_layer(&mut self, id: ObjectId) -> Option<u32> {
        match self.seen_layer(id)? {
            super::rights::CAMERA => {
                let below_the_camera = self.upward(id).into_iter().nth_back(1);
                self.own_layer(below_the_camera.unwrap_or(id))
            }
            layer => Some(layer),
        }
    }

    /// The length of the offset of `id`, which has a parent.
    pub fn offset_mm(&mut self, id: ObjectId) -> u64 {
        let (place, is_unknown) =
            self.state(id, |it| (it.place, it.unreported.place)).unwrap_or_default();
        self.is_blind |= is_unknown;
        crate::composition::length_mm(place)
    }

    /// How `id` stands in the world, if there is such an object.
    pub fn stance(&mut self, id: ObjectId) -> Option<Stance> {
        let mut stance = None;
        for id in self.upward(id).into_iter().take(MAX_DEPTH + 1).rev() {
            let (place, rotation, layer, unreported) =
                self.state(id, |it| (it.place, it.rotation, it.layer, it.unreported))?;
            self.is_blind |= unreported.any();
            stance = Some(Stance::new(place, rotation, layer, stance.as_ref()));
        }
        stance
    }

    /// Where `id` is in the world.
    pub fn place(&mut self, id: ObjectId) -> Option<Place> {
        Some(self.stance(id)?.composed.kept_under(None, self.land()).0)
    }

    pub fn land(&self) -> &'a Land {
        &self.truth.land
    }
}
