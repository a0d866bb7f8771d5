//! Rulings in formats 10 and 11, where a session stamped each one, and every keeper judged it alone.

use crate::ruling::Ruling;
use meridian_world::Stamp;
use serde::{Deserialize, Serialize};

use super::{Rulebook, RulingCopy};
use crate::{RETRY_LIMIT, WriterId};

/// One writer's newest ruling on one subject.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Its request and its attempt.
    number: (u64, u64),
    /// The stamp under which it was taken, if it was.
    taken: Option<Stamp>,
    kept_at: Stamp,
}

impl Rulebook {
    /// Takes a copy of a ruling at the stamp `now`. Returns false if another may outrank it.
    pub(crate) fn take_before_12(
        &mut self,
        writer: WriterId,
        copy: &RulingCopy,
        now: Stamp,
    ) -> bool {
        let (subject, standing) = ((&copy.ruling).into(), self.rank_on(&copy.ruling));
        let (number, rank) = ((copy.request, copy.attempt), (copy.stamp, writer));
        let receipt = self.old_receipts.entry((writer, subject)).or_default();
        if number < receipt.number {
            return true;
        }
        // An earlier copy may have come through a server whose clock is ahead.
        let is_in_force = receipt.number.0 == copy.request
            && receipt.taken.is_some_and(|it| standing == Some((it, writer)));
        let is_taken = standing < Some(rank) && copy.stamp >= self.horizon;
        let taken = if is_taken { Some(copy.stamp) } else { receipt.taken.filter(|_| is_in_force) };
        *receipt = Receipt { number, taken, kept_at: now };
        if is_taken {
            self.set(&copy.ruling, rank, now);
        }
        is_taken || is_in_force
    }

    /// Whether a request that is resent across the upgrade was made before it, and has been replaced since.
    pub(super) fn was_replaced_before_12(
        &self,
        (writer, request): (WriterId, u64),
        ruling: &Ruling,
    ) -> bool {
        let is_replaced = |taken| self.rank_on(ruling) != Some((taken, writer));
        self.old_receipts.get(&(writer, ruling.into())).is_some_and(|it| {
            request < it.number.0 || request == it.number.0 && it.taken.is_some_and(is_replaced)
        })
    }

    /// Returns how many it has dropped.
    pub(super) fn collect_old_receipts(&mut self, horizon: Stamp) -> usize {
        let is_spent = |_: &_, it: &mut Receipt| {
            it.kept_at.0.saturating_add(RETRY_LIMIT.as_micros() as u64) < horizon.0
        };
        self.old_receipts.extract_if(.., is_spent).count()
    }
}
