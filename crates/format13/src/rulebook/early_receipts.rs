//! The receipts of rulings that a region brings along from release 0.2.0, whose sessions stamped their own.
//!
//! None is added, and the last goes soon after the retry limit.

use meridian_world::{Ruling, Stamp};
use serde::{Deserialize, Serialize};

use super::Rulebook;
use crate::{RETRY_LIMIT, WriterId};

/// One writer's newest ruling on one subject.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Its request and its attempt.
    pub number: (u64, u64),
    /// The stamp under which it was taken, if it was.
    pub taken: Option<Stamp>,
    pub kept_at: Stamp,
}

impl Rulebook {
    /// Whether a request that is resent across the upgrade was made before it, and has been replaced since.
    pub(super) fn was_replaced_early(
        &self,
        (writer, request): (WriterId, u64),
        ruling: &Ruling,
    ) -> bool {
        let is_replaced = |taken| self.rank_on(ruling) != Some((taken, writer));
        self.old_receipts.get(&(writer, ruling.into())).is_some_and(|it| {
            request < it.number.0 || request == it.number.0 && it.taken.is_some_and(is_replaced)
        })
    }

    pub(super) fn collect_early_receipts(&mut self, horizon: Stamp) {
        let is_spent = |_: &_, it: &mut Receipt| {
            it.kept_at.0.saturating_add(RETRY_LIMIT.as_micros() as u64) < horizon.0
        };
        self.old_receipts.extract_if(.., is_spent).for_each(drop);
    }
}
