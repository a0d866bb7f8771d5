//! What lets a retried change take effect once.

use meridian_world::{Outcome, Refusal, Stamp, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{WriterId, format1};

/// Past this many writers, an object forgets those that have been quiet for [`QUIET_US`].
const USUAL_WRITERS: usize = 8;
/// Past this many receipts, it forgets the quietest writers whatever their age.
const MAX_RECEIPTS: usize = 1024;
const QUIET_US: u64 = 10 * 60 * 1_000_000;

/// The outcomes of the changes to one object that their writers may yet retry.
///
/// Each writer's newest receipt is always kept, so that a stray old copy is known as old. Writers
/// come and go without end, so in time whole writers are forgotten. Clocks only choose whom:
/// a change old enough to have been forgotten is refused, never made twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Receipts {
    /// Oldest first.
    kept: SmallVec<[Receipt; 2]>,
    /// The highest stamp of any receipt of a forgotten writer.
    forgotten: Option<Stamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Receipt {
    writer: WriterId,
    sequence: u64,
    outcome: Outcome,
    stamp: Stamp,
    /// It also stands for this many changes before it, which made the versions before its own.
    /// So an avatar's backlog of a thousand moves leaves one receipt.
    streak: u64,
}

impl Receipt {
    pub fn new(writer: WriterId, sequence: u64, outcome: Outcome, stamp: Stamp) -> Self {
        Self { writer, sequence, outcome, stamp, streak: 0 }
    }

    /// The outcome of its writer's change `sequence`, if it stands for that one.
    fn outcome_of(&self, sequence: u64) -> Option<Outcome> {
        let back = self.sequence.checked_sub(sequence).filter(|&back| back <= self.streak)?;
        Some(self.outcome.map(|version| Version(version.0.saturating_sub(back))))
    }

    fn is_followed_by(&self, next: &Self) -> bool {
        self.writer == next.writer
            && self.sequence.checked_add(1) == Some(next.sequence)
            && self.outcome.is_ok_and(|version| Ok(version.next()) == next.outcome)
    }
}

impl Receipts {
    /// The answer to a change that must not be made now, or `None` for a new change.
    ///
    /// If any copy of the change was ever applied, that was at a stamp above `born`.
    pub fn recall(&self, writer: WriterId, sequence: u64, born: Stamp) -> Option<Outcome> {
        let mut newest_first = self.kept.iter().rev().filter(|r| r.writer == writer).peekable();
        match newest_first.peek() {
            None => (Some(born) < self.forgotten).then_some(Err(Refusal::Forgotten)),
            Some(newest) if sequence > newest.sequence => None,
            Some(_) => {
                let outcome = newest_first.find_map(|receipt| receipt.outcome_of(sequence));
                Some(outcome.unwrap_or(Err(Refusal::Forgotten)))
            }
        }
    }

    pub fn knows(&self, writer: WriterId) -> bool {
        self.kept.iter().any(|receipt| receipt.writer == writer)
    }

    pub fn newest(&self) -> Option<WriterId> {
        self.kept.last().map(|receipt| receipt.writer)
    }

    /// Keeps `receipt`, and drops its writer's from before `oldest_retry`.
    pub fn keep(&mut self, receipt: Receipt, oldest_retry: u64) {
        let is_spent =
            |kept: &Receipt| kept.writer == receipt.writer && kept.sequence < oldest_retry;
        match self.kept.iter().find(|kept| kept.writer == receipt.writer) {
            None => self.make_room_for_a_writer(receipt.stamp),
            Some(oldest) if is_spent(oldest) => self.kept.retain(|kept| !is_spent(kept)),
            Some(_) => {}
        }
        match self.kept.last_mut().filter(|last| last.is_followed_by(&receipt)) {
            Some(last) => *last = Receipt { streak: last.streak.saturating_add(1), ..receipt },
            None => self.kept.push(receipt),
        }
        if self.kept.len() == 1 {
            // Or one slow answer would cost this record an extra cache miss for ever.
            self.kept.shrink_to_fit();
        }
    }

    fn make_room_for_a_writer(&mut self, now: Stamp) {
        if self.kept.len() < USUAL_WRITERS {
            return;
        }
        let mut seen = meridian_world::HashSet::default();
        let newest_first = self.kept.iter().rev().zip(1..);
        let doomed: Vec<Receipt> = newest_first
            .filter(|(receipt, _)| seen.insert(receipt.writer))
            .skip(USUAL_WRITERS - 1)
            .filter(|(r, depth)| {
                *depth >= MAX_RECEIPTS || r.stamp.0 < now.0.saturating_sub(QUIET_US)
            })
            .map(|(receipt, _)| *receipt)
            .collect();
        for newest in doomed {
            self.forgotten = self.forgotten.max(Some(newest.stamp));
            self.kept.retain(|kept| kept.writer != newest.writer);
        }
    }
}

impl From<format1::Receipts> for Receipts {
    fn from(old: format1::Receipts) -> Self {
        let kept = old.kept.into_iter().map(|it| Receipt {
            streak: it.streak,
            ..Receipt::new(it.writer, it.sequence, it.outcome, it.stamp)
        });
        Self { kept: kept.collect(), forgotten: old.forgotten }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn receipt(writer: u64, sequence: u64, stamp: u64) -> Receipt {
        Receipt::new(WriterId(writer), sequence, Ok(Version(sequence)), Stamp(stamp))
    }

    #[test]
    fn a_writer_keeps_only_what_it_may_retry() {
        let mut receipts = Receipts::default();
        (2..=100).step_by(2).for_each(|n| receipts.keep(receipt(7, n, n), n - 2));
        assert_eq!(receipts.kept.len(), 2);
        assert_eq!(receipts.recall(WriterId(7), 98, Stamp(0)), Some(Ok(Version(98))));
        assert_eq!(receipts.recall(WriterId(7), 6, Stamp(0)), Some(Err(Refusal::Forgotten)));
        assert_eq!(receipts.recall(WriterId(7), 101, Stamp(0)), None);
    }

    #[test]
    fn a_backlog_takes_one_receipt_for_each_break_in_it_and_every_answer_is_recalled() {
        let outcome = |sequence| match sequence {
            ..400 => Ok(Version(sequence + 10)),
            400 => Err(Refusal::WrongVersion),
            401..700 => Ok(Version(sequence + 9)),
            // Someone else has changed the object.
            700.. => Ok(Version(sequence + 20)),
        };
        let mut receipts = Receipts::default();
        (5..=1000)
            .for_each(|n| receipts.keep(Receipt::new(WriterId(7), n, outcome(n), Stamp(n)), 5));
        assert_eq!(receipts.kept.len(), 4);
        for n in 5..=1000 {
            assert_eq!(receipts.recall(WriterId(7), n, Stamp(0)), Some(outcome(n)));
        }
        assert_eq!(receipts.recall(WriterId(7), 4, Stamp(0)), Some(Err(Refusal::Forgotten)));
    }

    #[test]
    fn a_clock_that_jumps_makes_old_retries_fail_rather_than_repeat() {
        let mut receipts = Receipts::default();
        (1..=20).for_each(|writer| receipts.keep(receipt(writer, 1, writer * QUIET_US), 1));
        assert_eq!(receipts.kept.len(), USUAL_WRITERS);
        assert_eq!(receipts.recall(WriterId(1), 1, Stamp(5)), Some(Err(Refusal::Forgotten)));
        assert_eq!(receipts.recall(WriterId(1), 2, Stamp(20 * QUIET_US)), None);
    }

    #[test]
    fn a_rush_of_writers_costs_bounded_memory() {
        let mut receipts = Receipts::default();
        (1..=2000).for_each(|writer| receipts.keep(receipt(writer, 1, writer), 1));
        assert_eq!(receipts.kept.len(), MAX_RECEIPTS);
    }
}
