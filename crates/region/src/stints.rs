//! The owners that a region's log has had, which tell its history from one that has been undone.
//!
//! A site that is put back from copies gives out the same stamps and versions again, for other changes. But each owner
//! draws a random name for its *stint*. So a name and a stamp mean one entry in any history, whatever the clocks say.

use std::{collections::VecDeque, ops::RangeInclusive};

use meridian_world::{LOSSES_IN_LINEAGE, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Command, Entry, Region};

/// Far more changes of owner than follow a restart, in the time for which a client can wait.
const MAX_KEPT: usize = 32;

/// Names one owner's part of a region's log. Its lowest bits count the recoveries before it that may have lost entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stint(#[serde(with = "postcard::fixint::le")] pub u32);

impl Stint {
    const LOSSES: u32 = LOSSES_IN_LINEAGE as u32;

    fn losses(self) -> u32 {
        self.0 & Self::LOSSES
    }
}

/// What a region's log says of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trail {
    /// It has the entry.
    Present,
    /// It lacks the entry, and has neither lost nor forgotten anything that would explain that.
    Absent,
    /// A forced recovery may have lost the entry, or its stint is forgotten.
    Unsure,
}

/// A region's latest stints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stints {
    /// Oldest first.
    kept: VecDeque<Start>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Start {
    stint: Stint,
    /// The stamps of the last entry before the stint, and of its own first.
    before: Stamp,
    first: Stamp,
}

impl Stints {
    /// An owner has drawn this `lot` in this `lineage`. Its first entry has the second of the stamps.
    pub(crate) fn add(&mut self, (lot, lineage): (u32, u64), [before, first]: [Stamp; 2]) {
        if self.kept.len() >= MAX_KEPT {
            self.kept.pop_front();
        }
        let stint = Stint(lot & !Stint::LOSSES | lineage as u32 & Stint::LOSSES);
        self.kept.push_back(Start { stint, before, first });
    }

    /// The last one.
    pub fn current(&self) -> Option<Stint> {
        self.kept.back().map(|it| it.stint)
    }

    /// Whether that began in the entry with this `stamp`.
    pub fn began_at(&self, stamp: Stamp) -> bool {
        self.kept.back().is_some_and(|it| it.first == stamp)
    }

    /// The one that the entry with this `stamp` is in.
    pub fn at(&self, stamp: Stamp) -> Option<Stint> {
        self.kept.iter().rfind(|it| it.before < stamp).map(|it| it.stint)
    }

    /// Whether the log surely has no entry with any of these `stamps`, and no recovery has lost one.
    pub fn pass_over(&self, stamps: RangeInclusive<Stamp>) -> bool {
        let mut pairs = self.kept.iter().zip(self.kept.iter().skip(1));
        pairs.any(|(last, next)| {
            next.before < *stamps.start()
                && *stamps.end() < next.first
                && last.stint.losses() == next.stint.losses()
        })
    }

    /// Whether the log has the entry that was given this `stamp` in this `stint`. The last stint may have gone on since
    /// these were copied. Any later one is unknown here, so they must be from after that stamp.
    pub fn trail_of(&self, stint: Stint, stamp: Stamp) -> Trail {
        let may_be_forgotten = self.kept.len() >= MAX_KEPT && stamp <= self.kept[0].before;
        if self.at(stamp) == Some(stint) {
            Trail::Present
        } else if may_be_forgotten || self.current().is_none_or(|it| it.losses() != stint.losses())
        {
            Trail::Unsure
        } else {
            Trail::Absent
        }
    }
}

impl Region {
    /// The stamp of the last entry that a log has of a `stint`, if it has any.
    ///
    /// The log is a `snapshot` and the `entries` after it, of which this copy has applied some. The rest need not be
    /// committed, as after a restart: an entry on any disk shows that the site has not been put back to before it.
    pub fn end_of_stint<'a>(
        &self,
        stint: Stint,
        (snapshot, entries): (&[u8], impl Iterator<Item = &'a [u8]>),
    ) -> Option<Stamp> {
        let (mut stints, mut lineage) = (self.stints().clone(), self.lineage());
        // A copy that is older than the snapshot may have missed a change of owner.
        let mut last = Some(Self::stamp_of(snapshot)).filter(|&it| it <= self.stamp())?;
        let openers = [
            Command::Elapse { ms: 0, was_broken: false },
            Command::Recover { lineage: 0 },
            Command::TakeOver { lot: 0 },
        ];
        let tags = openers.map(|it| it.encode()[0]);
        for entry in entries {
            let stamps = [last, Entry::stamp_after(last, entry)];
            last = stamps[1];
            let mut rest = Entry::open(entry).1.filter(|_| last > self.stamp()).unwrap_or_default();
            // An owner's first commands come ahead of all but the time, so no request need be decoded.
            while rest.first().is_some_and(|it| tags.contains(it)) {
                let command;
                (command, rest) = postcard::take_from_bytes(rest).ok()?;
                match command {
                    Command::Recover { lineage: new } => lineage = new,
                    Command::TakeOver { lot } => stints.add((lot, lineage), stamps),
                    _ => {}
                }
            }
        }
        let at = stints.kept.iter().rposition(|it| it.stint == stint)?;
        Some(stints.kept.get(at + 1).map_or(last, |next| next.before))
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Land, RegionId};

    use super::*;
    use crate::Command::*;

    /// The stints after these commands, which are stamped 10, 20 and so on.
    fn after(commands: impl IntoIterator<Item = Command>) -> Stints {
        let mut region =
            Region::new(RegionId(0), Land { columns: 1, rows: 1, region_side_mm: 1000 });
        for (command, stamp) in commands.into_iter().zip((10..).step_by(10)) {
            region.apply(&Entry::encode(Stamp(stamp), &command.encode()), &mut crate::Unheard);
        }
        region.stints().clone()
    }

    #[test]
    fn an_undone_entry_is_absent_though_the_next_owner_has_given_out_its_stamp_again() {
        let stints = after([TakeOver { lot: 8 }, Collect, TakeOver { lot: 16 }, Collect]);
        let trails = [20, 30, 40].map(|it| stints.trail_of(Stint(8), Stamp(it)));
        assert_eq!(trails, [Trail::Present, Trail::Absent, Trail::Absent]);
        assert_eq!(stints.trail_of(Stint(24), Stamp(40)), Trail::Absent);
    }

    #[test]
    fn a_log_tells_where_each_stint_ends_however_much_of_it_has_been_applied() {
        let (time, recovery) =
            (Elapse { ms: 5, was_broken: false }, Recover { lineage: 1 << 32 | 1 });
        let all = [
            &[TakeOver { lot: 8 }][..],
            &[Collect],
            &[time.clone(), TakeOver { lot: 16 }, Collect],
            &[time, recovery, TakeOver { lot: 24 }],
            &[Collect],
        ];
        let entries =
            Vec::from_iter(all.iter().zip((10..).step_by(10)).map(|(commands, stamp)| {
                Entry::encode(
                    Stamp(stamp),
                    &Vec::from_iter(commands.iter().flat_map(Command::encode)),
                )
            }));
        let mut region =
            Region::new(RegionId(0), Land { columns: 1, rows: 1, region_side_mm: 1000 });
        let snapshot = region.snapshot();
        for next in &entries {
            let log = || (&snapshot[..], entries.iter().map(|it| &it[..]));
            let ends =
                [8, 16, 25, 32].map(|it| region.end_of_stint(Stint(it), log()).map(|it| it.0));
            assert_eq!(ends, [Some(20), Some(30), Some(50), None]);
            region.apply(next, &mut crate::Unheard);
        }
    }

    #[test]
    fn only_a_recovery_that_may_have_lost_entries_explains_a_missing_one() {
        for (losses, trail) in [(0, Trail::Absent), (1, Trail::Unsure)] {
            let recovery = Recover { lineage: 1 << 32 | losses };
            let stints = after([TakeOver { lot: 8 }, recovery, TakeOver { lot: 16 }]);
            assert_eq!(stints.trail_of(Stint(8), Stamp(10)), Trail::Present);
            assert_eq!(stints.trail_of(Stint(8), Stamp(25)), trail);
        }
    }

    #[test]
    fn a_log_passes_over_only_the_stamps_between_two_owners_and_none_that_it_may_have_lost() {
        let mut stints = after([TakeOver { lot: 8 }, Collect, TakeOver { lot: 16 }]);
        stints.add((24, 1), [Stamp(30), Stamp(40)]);
        let spans = [[21, 29], [20, 29], [21, 30], [31, 39]];
        let passed = spans.map(|[from, to]| stints.pass_over(Stamp(from)..=Stamp(to)));
        assert_eq!(passed, [true, false, false, false]);
    }

    #[test]
    fn a_region_neither_vouches_for_a_stint_that_it_has_forgotten_nor_denies_it() {
        let stints = after((1..=2 * MAX_KEPT as u32).map(|it| TakeOver { lot: 8 * it }));
        assert_eq!(stints.trail_of(Stint(8), Stamp(10)), Trail::Unsure);
    }
}
