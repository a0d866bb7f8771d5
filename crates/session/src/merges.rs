//! Has a client merge its moves while the server is overloaded, so that they cost by the object.
//!
//! The server grants *credit* as it reads, and not as regions answer, so a stopped region holds up no
//! other's moves. `journal/merging-at-the-writer.md` has the figures.

use std::{iter::Peekable, time::Duration, vec};

use meridian_protocol::{
    Submit,
    wire::{Merge, Notice},
};
use meridian_region::Replaced;
use meridian_world::Moment;

use crate::farewell::Farewell;

/// What a client with the feature `MERGES` was last told, and when by the steady clock.
#[derive(Default)]
pub(crate) struct Credit {
    below: u64,
    since: Moment,
}

impl Credit {
    /// Lets the client send once more, when the changes up to `last_sequence` are all that it has sent, and at least so
    /// long a `gap` after the last time. With no `gap`, it may send freely.
    pub fn grant(
        &mut self,
        now: Moment,
        gap: Option<Duration>,
        last_sequence: u64,
        notice: &mut Notice,
    ) {
        let below = gap.map_or(0, |_| last_sequence.saturating_add(1));
        let is_time = self.below == 0 || gap.is_none_or(|gap| now - self.since >= gap);
        if below != self.below && is_time {
            (*self, notice.credit) = (Self { below, since: now }, Some(below));
        }
    }
}

/// The merges of one Submit, each with the sequence number of the move that is left of it.
pub(crate) struct Merges(Peekable<vec::IntoIter<(u64, Box<Replaced>)>>);

impl Merges {
    pub fn check(submit: &Submit) -> Result<Self, Farewell> {
        let mut changes = submit.changes.iter();
        let check = |Merge { sequence, replaced }: &Merge| {
            let (_, change) = changes.find(|(own, _)| own == sequence)?;
            change.plain_move().filter(|_| !submit.provisos.contains_key(sequence))?;
            (replaced.len() <= Submit::MAX_REPLACED).then_some(())?;
            Some((*sequence, Replaced::of(replaced, *sequence)?))
        };
        let merges: Option<Vec<_>> = submit.merges.iter().map(check).collect();
        let problem = "each Merge names a later plain move of its Submit, and 1 to 255 lower sequence numbers in rising order";
        Ok(Self(merges.ok_or_else(|| Farewell::malformed(problem))?.into_iter().peekable()))
    }

    /// What the Submit's next change stands for.
    pub fn take(&mut self, sequence: u64) -> Option<Box<Replaced>> {
        self.0.next_if(|(own, _)| *own == sequence).map(|(_, replaced)| replaced)
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Change, Edit, ObjectId, Patch, Place};

    use super::*;

    /// Change 300 is a move, and 301 a deletion.
    fn is_accepted(merges: &[(u64, &[u64])]) -> bool {
        let step = Edit::Update(Patch { place: Some(Place::default()), ..Patch::default() });
        let changes = [(300, step), (301, Edit::Delete)]
            .map(|(sequence, edit)| (sequence, Change { id: ObjectId(1), edit, expected: None }));
        let merge = |&(sequence, all): &(u64, &[u64])| Merge { sequence, replaced: all.to_vec() };
        let merges = merges.iter().map(merge).collect();
        Merges::check(&Submit { changes: changes.into(), merges, ..Submit::default() }).is_ok()
    }

    #[test]
    fn a_merge_is_of_one_plain_move_and_some_lower_numbers_in_order() {
        assert!(is_accepted(&[(300, &[1, 7, 299])]));
        let too_many = Vec::from_iter(1..=256);
        for replaced in [&[][..], &[0], &[2, 1], &[1, 1], &[300], &[u64::MAX], &too_many] {
            assert!(!is_accepted(&[(300, replaced)]), "{replaced:?}");
        }
        assert!(!is_accepted(&[(301, &[1])]) && !is_accepted(&[(299, &[1])]));
        assert!(!is_accepted(&[(300, &[1]), (300, &[2])]));
    }
}
