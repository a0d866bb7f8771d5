//! What one record has to do with deals. It goes wherever the record does.

use meridian_world::{Pledge, Verdict, timing};
use serde::{Deserialize, Serialize};

use crate::{COLLECTION_INTERVAL, RETRY_LIMIT};

/// The first may come at once.
const COLLECTIONS_KEPT: u32 =
    (timing::VERDICT_KEPT_FOR.as_secs() / COLLECTION_INTERVAL.as_secs()) as u32 + 1;
// Whoever sends a deal again once its verdict has gone is past the retry limit.
const _: () = assert!(2 * RETRY_LIMIT.as_secs() < timing::VERDICT_KEPT_FOR.as_secs());

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Dealings {
    /// An object is in one deal at a time.
    pub pledge: Option<Box<Pledge>>,
    /// Those of the deals whose keeper it is, each with the collections that it has outlasted.
    verdicts: Vec<(Verdict, u32)>,
}

impl Dealings {
    pub const NONE: Self = Self { pledge: None, verdicts: Vec::new() };

    pub fn verdicts(&self) -> impl Iterator<Item = &Verdict> {
        self.verdicts.iter().map(|(verdict, _)| verdict)
    }

    /// The verdicts whose servers have had a whole collection's time to close them, and have not.
    pub fn neglected(&self) -> impl Iterator<Item = &Verdict> {
        self.verdicts.iter().filter(|it| it.1 > 1 && !it.0.owed.is_empty()).map(|it| &it.0)
    }

    /// The first proposal for a deal is its verdict.
    pub fn decide(&mut self, proposal: Verdict) -> Verdict {
        if let Some(first) = self.verdicts().find(|it| it.deal == proposal.deal) {
            return first.clone();
        }
        self.verdicts.reserve_exact(1);
        self.verdicts.push((proposal.clone(), 0));
        proposal
    }

    pub fn close(&mut self, verdict: &Verdict) {
        if let Some((kept, _)) = self.verdicts.iter_mut().find(|it| it.0 == *verdict) {
            kept.owed = Vec::new();
        }
    }

    /// Counts a collection. A verdict stays for as long as a pledge may need it.
    pub fn age(&mut self) {
        self.verdicts.retain_mut(|(verdict, age)| {
            *age = age.saturating_add(1);
            *age < COLLECTIONS_KEPT || !verdict.owed.is_empty()
        });
    }

    /// Whether those that have come from another server are safe to work with.
    pub fn fits(&self) -> bool {
        self.pledge.iter().all(|it| it.deal.validate().and(it.part.validate()).is_ok())
            && self.verdicts().all(|it| it.validate().is_ok())
    }
}
