//! Many moves of one object as one request, so that a backlog costs by the object.
//!
//! When a writer's moves queue up, only the last of them will ever be seen. So the gateway keeps
//! that one, and of the others only their numbers. The region makes one change that takes all their
//! versions, and each still gets its own answer.

use std::num::NonZeroU32;

use meridian_world::{Outcome, Patch, RegionId, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Answer, Operation, Submission};

/// The most moves that one stands for, which bounds the size of its receipt.
const MAX_REPLACED: usize = 1023;
/// A capped avatar's moves are merged only while each is a stride that the cap allows in this
/// time. So no teleport is hidden from the cap.
const STRIDE_MS: u64 = 100;

/// The sequence numbers of the moves that a later move stands for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replaced {
    first: u64,
    /// From each to the next. A service's moves of one object are far apart among its changes.
    gaps: SmallVec<[NonZeroU32; 4]>,
    last: u64,
}

impl Replaced {
    /// Has `next` take the place of `queued`, which already stands for `replaced`, if that leaves
    /// the object just as the two would. Otherwise it changes nothing, and gives `next` back.
    #[expect(clippy::result_large_err, reason = "a box would be an allocation for each move")]
    pub fn merge(
        replaced: &mut Option<Box<Self>>,
        queued: &mut Operation,
        next: Operation,
    ) -> Result<(), Operation> {
        let Some(sequence) = replaceable(queued, &next) else { return Err(next) };
        match replaced {
            None => {
                *replaced =
                    Some(Box::new(Self { first: sequence, gaps: SmallVec::new(), last: sequence }))
            }
            Some(replaced) => {
                let gap = u32::try_from(sequence - replaced.last).ok().and_then(NonZeroU32::new);
                let Some(gap) = gap.filter(|_| replaced.len() < MAX_REPLACED) else {
                    return Err(next);
                };
                replaced.gaps.push(gap);
                replaced.last = sequence;
            }
        }
        *queued = next;
        Ok(())
    }

    /// The moves that a client has itself replaced by the one with this `sequence`, unless their
    /// numbers are none, too many, or out of order.
    pub fn of(sequences: &[u64], sequence: u64) -> Option<Box<Self>> {
        let gap = |pair: &[u64]| NonZeroU32::new(pair[1].checked_sub(pair[0])?.try_into().ok()?);
        let (&first, &last) = (sequences.first()?, sequences.last()?);
        let all = Self { first, gaps: sequences.windows(2).map(gap).collect::<Option<_>>()?, last };
        (first > 0 && all.is_before(sequence)).then(|| Box::new(all))
    }

    /// The same as [`Self::merge`], for a `next` that itself stands for some `more`.
    #[expect(clippy::result_large_err, reason = "as there")]
    pub fn merge_run(
        replaced: &mut Option<Box<Self>>,
        queued: &mut Operation,
        (next, more): (Operation, &Self),
    ) -> Result<(), Operation> {
        let has_room = replaced.as_ref().map_or(0, |it| it.len()) + more.len() < MAX_REPLACED;
        let gap = |sequence| NonZeroU32::new(more.first.checked_sub(sequence)?.try_into().ok()?);
        let Some(gap) = replaceable(queued, &next).and_then(gap).filter(|_| has_room) else {
            return Err(next);
        };
        Self::merge(replaced, queued, next)?;
        let all = replaced.as_mut().expect("a merge replaces a move");
        all.gaps.extend([gap].iter().chain(&more.gaps).copied());
        all.last = more.last;
        Ok(())
    }

    /// The longest step between two moves that may be merged, under a cap on speed.
    pub fn stride_mm(speed_mm_per_s: NonZeroU32) -> u64 {
        u64::from(speed_mm_per_s.get()) * STRIDE_MS / 1000
    }

    /// The lowest of the numbers.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// How many there are, which is never 0.
    pub(crate) fn len(&self) -> usize {
        1 + self.gaps.len()
    }

    /// All the numbers, in rising order.
    pub fn sequences(&self) -> impl Iterator<Item = u64> {
        let rest = self.gaps.iter().scan(self.first, |sequence, gap| {
            *sequence = sequence.saturating_add(gap.get().into());
            Some(*sequence)
        });
        [self.first].into_iter().chain(rest)
    }

    /// All but the first `count` of them, if that leaves any.
    pub(crate) fn skip(&self, count: usize) -> Option<Box<Self>> {
        let first = self.sequences().nth(count)?;
        Some(Box::new(Self { first, gaps: self.gaps[count..].into(), last: self.last }))
    }

    /// Whether these are few enough, and all below `sequence`.
    pub(crate) fn is_before(&self, sequence: u64) -> bool {
        self.len() <= MAX_REPLACED && self.sequences().last() < Some(sequence)
    }
}

/// The sequence number of `queued`, if `next` may stand for it.
fn replaceable(queued: &Operation, next: &Operation) -> Option<u64> {
    let ((old, old_patch), (new, new_patch)) = (plain_move(queued)?, plain_move(next)?);
    let sets_all = (old_patch.size_mm.is_none() || new_patch.size_mm.is_some())
        && (old_patch.rotation.is_none() || new_patch.rotation.is_some());
    let speed = |it: &Submission| Some(it.pace()?.speed_mm_per_s);
    let is_a_stride = speed(new).is_none_or(|speed| {
        let longest_mm = Replaced::stride_mm(speed);
        let way = old_patch.place.zip(new_patch.place);
        way.is_some_and(|(from, to)| from.distance_squared(to) <= longest_mm.pow(2))
    });
    let is_alike = (old.as_avatar, speed(old)) == (new.as_avatar, speed(new));
    (is_alike && sets_all && is_a_stride).then_some(old.sequence)
}

/// A [plain move](Submission::plain_move) that nothing has vetoed.
fn plain_move(operation: &Operation) -> Option<(&Submission, &Patch)> {
    let Operation::Change(submission @ Submission { veto: None, .. }) = operation else {
        return None;
    };
    Some((submission, submission.plain_move()?))
}

/// The answer to a move that stands for earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merged {
    /// One for each that it replaced, in their order.
    pub earlier: SmallVec<[Outcome; 2]>,
    /// Its own.
    pub outcome: Outcome,
    /// The region that has the object now.
    pub region: RegionId,
}

impl Merged {
    /// Adds to a request's own `answer` those of the moves that it stood for: the ones that were
    /// `recalled`, and then the `rest`, which it has just made or been refused with.
    #[inline]
    pub(crate) fn answer(
        recalled: Vec<Outcome>,
        rest: Option<&Replaced>,
        answer: Answer,
    ) -> Answer {
        let count = rest.map_or(0, |replaced| replaced.len() as u64);
        match answer {
            Answer::Changed(outcome, region) if count > 0 || !recalled.is_empty() => {
                let mut earlier = SmallVec::from_vec(recalled);
                let back = |by| outcome.map(|version| Version(version.0.saturating_sub(by)));
                earlier.extend((1..=count).rev().map(back));
                Answer::Merged(Box::new(Self { earlier, outcome, region }))
            }
            alone => alone,
        }
    }
}
