//! When each object last changed, in so few bytes that the table stays in the cache while cells scan it.

use crate::{Key, Round, prefetch};

/// Dates tell apart what happened within so many rounds from what didn't.
pub(crate) const MEMORY: Round = 128;
/// In so many rounds, each older date is brought forward once. So none grows old enough to wrap round.
const SWEEP_ROUNDS: usize = 64;
const SWEPT_TOGETHER: usize = 256;

/// The low bits of two rounds.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(2))]
pub(crate) struct Date {
    /// When it was last set, as against carried.
    pub edited: u8,
    /// When its reach or its link last changed.
    pub refiled: u8,
}

#[derive(Debug, Default)]
pub(crate) struct Dates(Vec<Date>);

impl Dates {
    /// By key.
    #[inline]
    pub fn all(&self) -> &[Date] {
        &self.0
    }

    #[inline]
    pub fn prefetch(&self, key: Key) {
        self.0.get(key as usize).into_iter().for_each(prefetch);
    }

    pub fn grow(&mut self, keys: usize, now: Round) {
        self.0.resize(keys, Date { edited: long_before(now), refiled: long_before(now) });
    }

    #[inline]
    pub fn note_edit(&mut self, key: Key, round: Round) {
        self.0[key as usize].edited = round as u8;
    }

    #[inline]
    pub fn note_refiling(&mut self, key: Key, round: Round) {
        self.0[key as usize].refiled = round as u8;
    }

    /// Call it as each round begins.
    pub fn sweep(&mut self, now: Round) {
        let is_recent = within(MEMORY, now);
        let bring_forward = |then| if is_recent(then) { then } else { long_before(now) };
        let share = self.0.chunks_mut(SWEPT_TOGETHER).skip(now as usize % SWEEP_ROUNDS);
        for dates in share.step_by(SWEEP_ROUNDS) {
            for Date { edited, refiled } in dates {
                (*edited, *refiled) = (bring_forward(*edited), bring_forward(*refiled));
            }
        }
    }
}

fn long_before(now: Round) -> u8 {
    now.wrapping_sub(MEMORY) as u8
}

/// A test of whether some low bits are of the last so many `rounds`.
#[inline(always)]
pub(crate) fn within(rounds: Round, now: Round) -> impl Fn(u8) -> bool {
    assert!(rounds <= MEMORY, "dates don't reach back {rounds} rounds");
    move |then| (now as u8).wrapping_sub(then) < rounds as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_date_never_seems_recent_again() {
        let mut dates = Dates::default();
        dates.grow(20_000, 0);
        (0..20_000).for_each(|key| dates.note_edit(key, 1));
        for now in 1..600 {
            dates.sweep(now);
            let is_recent = within(MEMORY, now);
            let is_right =
                |it: &Date| is_recent(it.edited) == (now <= MEMORY) && !is_recent(it.refiled);
            assert!(dates.all().iter().all(is_right), "round {now}");
        }
    }
}
