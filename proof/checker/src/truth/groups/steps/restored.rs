//! A forced recovery may restore a child that was away from its parent, on its way to another.
//!
//! It then goes back, and takes one more version if it can't hang there again. The cause of that
//! version lies before its commit, so the usual check of a [`Step`] doesn't find it.
//! The same goes for a version that the recovery itself commits, from an old entry.

use meridian_world::ObjectId;

use super::{Cause, MAX_DEPTH, Step, Version};
use crate::{
    spans::Span,
    truth::{Track, Truth},
};

pub(super) fn explains(truth: &Truth, track: &Track, version: u64, step: &Step) -> bool {
    is_restored_apart(truth, track, version, step)
        || has_caught_up(truth, track, version, step)
        || is_revived(truth, track, version, step)
        || is_put_back_at_once(truth, track, version, step)
}

/// Whether a census has taken the object off its parent where a player had it on a parcel, and `version` puts it back.
fn is_put_back_at_once(truth: &Truth, track: &Track, version: u64, step: &Step) -> bool {
    let count = |version| track.skips.open(version) as u32;
    *step == Step::PutBack
        && track.restorations.contains(&version)
        && (1..version).any(|it| {
            count(it) + 2 == count(version) && follows_during(truth, track, [it, version], step)
        })
}

/// Whether `version` follows from the world as it was when the chosen copy was left behind.
fn is_revived(truth: &Truth, track: &Track, version: u64, step: &Step) -> bool {
    track.revivals.contains(&version) && follows_during(truth, track, [version - 1, version], step)
}

/// Whether `version` follows from the world as it was while an `earlier` one was current.
fn follows_during(truth: &Truth, track: &Track, [earlier, version]: [u64; 2], step: &Step) -> bool {
    let states = track.possible(version).iter().map(Some);
    states.chain(track.may_be_absent(version).then_some(None)).any(|after| {
        truth.at_some_instant(&track.era(earlier, truth.clock_error), |instant| {
            instant.limit(track.id, earlier..earlier + 1);
            Version { track, number: version, step, after }.follows(instant)
        })
    })
}

/// Whether `version` took the object off a parent that a forced recovery had lost or put back, or that
/// had let it go for a version which the recovery undid. A child that was away just then is restored first, and then comes off where the earlier version stood.
fn is_restored_apart(truth: &Truth, track: &Track, version: u64, step: &Step) -> bool {
    let &Step::Rehung { cause: Cause::ParentDeleted, kept, was: Some(was) } = step else {
        return false;
    };
    let Some(restored) = track.possible(version - 1).first() else { return false };
    let is_apart = |&original: &u64| {
        let mut undone = (original + 1..version - 1).flat_map(|it| track.possible(it));
        truth.track(ObjectId(restored.parent)).is_some_and(|it| it.is_rolled_back)
            || undone.any(|it| it.parent != restored.parent)
    };
    let is_original =
        |&it: &u64| track.possible(it).iter().any(|it| it.fingerprint == restored.fingerprint);
    let stood_there = |original: u64| {
        track.possible(version).iter().any(|after| {
            truth.at_some_instant(&track.era(original, truth.clock_error), |instant| {
                instant.limit(track.id, original..original + 1);
                Version { track, number: version, step, after: Some(after) }
                    .is_kept(instant, after, kept, was)
            })
        })
    };
    track.restorations.contains(&(version - 1))
        && (1..version - 1).filter(is_original).filter(is_apart).any(stood_there)
}

/// Whether `version` is just what a deletion above the object would have made of its restored state.
fn has_caught_up(truth: &Truth, track: &Track, version: u64, step: &Step) -> bool {
    let commit = track.commit(version, truth.clock_error);
    let follows_from = |original| {
        let since_then = track.era(original, truth.clock_error).start..commit.end;
        let child = Returning { track, version, original };
        let line = std::iter::successors(Some(child), |it| it.deleted_parent(truth, &commit));
        let line = Vec::from_iter(line.take(MAX_DEPTH));
        let states = track.possible(version).iter().map(Some);
        states.chain(track.may_be_absent(version).then_some(None)).any(|after| {
            truth.at_some_instant(&since_then, |instant| {
                line.iter()
                    .for_each(|it| instant.suppose(it.track.id, it.version - 1, it.original));
                Version { track, number: version, step, after }.follows(instant)
            })
        })
    };
    step.is_orphaning() && originals(track, version).any(follows_from)
}

/// The earlier versions of which one was restored just before `version`, or in the same entry.
fn originals(track: &Track, version: u64) -> impl Iterator<Item = u64> {
    // The lower half of a version goes on counting when the upper half leaps.
    let count = |version| track.skips.open(version) as u32;
    let is_restored = [version - 1, version].iter().any(|it| track.restorations.contains(it));
    (1..version).filter(move |&it| is_restored && count(it) + 1 == count(version))
}

/// An object that was restored as it had been at an `original` version, and then took this `version`.
struct Returning<'a> {
    track: &'a Track,
    version: u64,
    original: u64,
}

impl<'a> Returning<'a> {
    /// Its parent, if that came back with it and was deleted at the same `commit`.
    fn deleted_parent(&self, truth: &'a Truth, commit: &Span) -> Option<Self> {
        let track = truth.track(ObjectId(self.track.possible(self.original).first()?.parent))?;
        let is_deleted_then = |it: &u64| {
            track.losses.contains_key(it) && track.era(*it, truth.clock_error).start >= commit.start
        };
        let version = track.versions_in(commit, truth.clock_error).find(is_deleted_then)?;
        Some(Self { track, version, original: originals(track, version).last()? })
    }
}
