//! What one record has to do with deals. It goes wherever the record does.

use std::mem;

use meridian_world::{ObjectId, Pledge, Verdict, timing};
use serde::{Deserialize, Serialize};

use crate::{COLLECTION_INTERVAL, DealStep, RETRY_LIMIT, Stretch, outcomes::Outcomes};

/// The first may come at once.
const COLLECTIONS_KEPT: u64 =
    timing::VERDICT_KEPT_FOR.as_secs() / COLLECTION_INTERVAL.as_secs() + 1;
const _: () = assert!(COLLECTIONS_KEPT <= u8::MAX as u64);
// Whoever sends a deal again once its verdict has gone is past the retry limit.
const _: () = assert!(2 * RETRY_LIMIT.as_secs() < timing::VERDICT_KEPT_FOR.as_secs());

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Dealings {
    /// An object is in one deal at a time.
    pub pledge: Option<Box<Pledge>>,
    /// The verdicts of the deals whose keeper it is, while they owe anything. Each has the collections that it has outlasted.
    /// The few that are closed late stay here too, since `closed` would count their hour afresh.
    open: Vec<(Verdict, u32)>,
    closed: Outcomes,
    /// How long that pledge may wait for its verdict.
    pub stretch: Stretch,
    /// It is a keeper, and lacks the verdicts of its [former one](crate::keeper).
    pub awaits_former: bool,
}

impl Dealings {
    pub const NONE: Self = Self {
        pledge: None,
        open: Vec::new(),
        closed: Outcomes::NONE,
        stretch: Stretch::NONE,
        awaits_former: false,
    };

    pub fn take_pledge(&mut self) -> Option<Box<Pledge>> {
        self.stretch = Stretch::NONE;
        self.pledge.take()
    }

    /// Moves its verdicts to dealings that have nothing else.
    pub fn take_verdicts(&mut self) -> Self {
        Self { open: mem::take(&mut self.open), closed: mem::take(&mut self.closed), ..Self::NONE }
    }

    pub fn has_verdicts(&self) -> bool {
        !self.open.is_empty() || !self.closed.is_empty()
    }

    pub fn verdicts(&self) -> impl Iterator<Item = Verdict> {
        self.open.iter().map(|(verdict, _)| verdict.clone()).chain(self.closed.iter())
    }

    /// The verdicts whose servers have had a whole collection's time to close them, and have not.
    pub fn neglected(&self) -> impl Iterator<Item = &Verdict> {
        self.open.iter().filter(|it| it.1 > 1 && !it.0.owed.is_empty()).map(|it| &it.0)
    }

    /// The first proposal for a deal is its verdict.
    pub fn decide(&mut self, proposal: Verdict) -> Verdict {
        let open = self.open.iter().find(|it| it.0.deal == proposal.deal).map(|it| it.0.clone());
        if let Some(first) = open.or_else(|| self.closed.get(&proposal.deal)) {
            return first;
        } else if proposal.owed.is_empty() {
            self.closed.push(&proposal);
        } else {
            self.open.push((proposal.clone(), 0));
        }
        proposal
    }

    pub fn close(&mut self, verdict: &Verdict, lost: Option<ObjectId>) {
        let Some(at) = self.open.iter().position(|it| it.0 == *verdict) else { return };
        if let Some(part) = lost {
            self.open[at].0.outcome = Err(DealStep::in_doubt(part));
        }
        if self.open[at].1 > 0 {
            self.open[at].0.owed = Vec::new();
        } else {
            self.closed.push(&self.open.remove(at).0);
            self.open.shrink_to_fit();
        }
    }

    /// Counts a collection. A verdict stays for as long as a pledge may need it.
    pub fn age(&mut self) {
        self.open.retain_mut(|(verdict, age)| {
            *age = age.saturating_add(1);
            u64::from(*age) < COLLECTIONS_KEPT || !verdict.owed.is_empty()
        });
        self.closed.age(COLLECTIONS_KEPT as u8);
    }

    /// Whether those that have come from another server are safe to work with.
    pub fn fits(&self) -> bool {
        self.pledge.iter().all(|it| it.deal.validate().and(it.part.validate()).is_ok())
            && self.open.iter().all(|it| it.0.validate().is_ok())
            && self.closed.fits()
    }
}
