//! Many moves of one object as one request, so that a backlog costs by the object.
//!
//! When a writer's moves queue up, only the last of them will ever be seen. So the gateway keeps
//! that one, and of the others only their numbers. The region makes one change that takes all their
//! versions, and each still gets its own answer.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The sequence numbers of the moves that a later move stands for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replaced {
    pub first: u64,
    /// From each to the next. A service's moves of one object are far apart among its changes.
    pub gaps: SmallVec<[NonZeroU32; 4]>,
    pub last: u64,
}

impl Replaced {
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
}
