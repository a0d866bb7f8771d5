//! Many moves of one object as one request, so that a backlog costs by the object.
//!
//! When a writer's moves queue up, only the last of them will ever be seen. So the gateway keeps
//! that one, and of the others only their numbers. The region makes one change that takes all their
//! versions, and each still gets its own answer.

use std::num::NonZeroU32;

use meridian_world::{Outcome, Patch, RegionId, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Operation, Submission};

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

    /// The moves that a client has itself replaced by the one with this `sequence`, unless their
    /// numbers are none, too many, or out of order.
    pub(crate) fn of(sequences: &[u64], sequence: u64) -> Option<Box<Self>> {
        let gap = |pair: &[u64]| NonZeroU32::new(pair[1].checked_sub(pair[0])?.try_into().ok()?);
        let (&first, &last) = (sequences.first()?, sequences.last()?);
        let all = Self { first, gaps: sequences.windows(2).map(gap).collect::<Option<_>>()?, last };
        (first > 0 && all.is_before(sequence)).then(|| Box::new(all))
    }


    /// The longest step between two moves that may be merged, under a cap on speed.
    pub(crate) fn stride_mm(speed_mm_per_s: NonZeroU32) -> u64 {
        u64::from(speed_mm_per_s.get()) * STRIDE_MS / 1000
    }

    /// The lowest of the numbers.
    pub(crate) fn first(&self) -> u64 {
        self.first
    }

    /// How many there are, which is never 0.
    pub(crate) fn len(&self) -> usize {
        1 + self.gaps.len()
    }

    /// All the numbers, in rising order.
    pub(crate) fn sequences(&self) -> impl Iterator<Item = u64> {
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




