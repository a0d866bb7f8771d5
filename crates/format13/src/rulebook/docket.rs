//! What an [arbiter](Ruling::arbiter) remembers of the rulings that it has made.

use std::collections::BTreeMap;

use meridian_world::{Ruling, Stamp};
use serde::{Deserialize, Serialize};

use super::RulingSubject;
use crate::WriterId;

/// So many sessions are remembered beyond the retry limit, in under 2 MB.
const MAX_PAST_WRITERS: usize = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Docket {
    /// Each writer's newest ruling on each subject.
    pub receipts: BTreeMap<(WriterId, RulingSubject), Receipt>,
    /// The newest of each writer's receipts that have been dropped. A ruling has no timestamp to show its age.
    pub forgotten: BTreeMap<WriterId, Receipt>,
    /// The standing rulings that another keeper may lack, each with when it was made.
    pub unsettled: BTreeMap<RulingSubject, (Stamp, Ruling)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Receipt {
    pub request: u64,
    pub made_at: Stamp,
}

impl Docket {
    /// Whether that request has been made, or a later one of its writer's has taken its place.
    pub(crate) fn has_made(&self, key: &(WriterId, RulingSubject), request: u64) -> bool {
        self.receipts.get(key).is_some_and(|it| request <= it.request)
    }

    pub(crate) fn may_have_forgotten(&self, writer: WriterId, request: u64) -> bool {
        self.forgotten.get(&writer).is_some_and(|it| request <= it.request)
    }

    pub(crate) fn record(
        &mut self,
        (writer, request): (WriterId, u64),
        ruling: &Ruling,
        made_at: Stamp,
    ) {
        self.receipts.insert((writer, ruling.into()), Receipt { request, made_at });
        self.unsettled.insert(ruling.into(), (made_at, ruling.clone()));
    }

    /// Has this later `ruling` spread in the place of any unsettled one on its subject.
    pub(crate) fn replace_unsettled(&mut self, ruling: &Ruling, made_at: Stamp) {
        self.unsettled.entry(ruling.into()).and_modify(|it| *it = (made_at, ruling.clone()));
    }

    pub(crate) fn unsettled_on(&self, subject: &RulingSubject) -> Option<&Ruling> {
        self.unsettled.get(subject).map(|(_, ruling)| ruling)
    }

    pub(crate) fn unsettled(&self) -> impl Iterator<Item = &Ruling> {
        self.unsettled.values().map(|(_, ruling)| ruling)
    }

    /// All the keepers have what stood at this `stamp`.
    pub(crate) fn settle(&mut self, subject: &RulingSubject, stamp: Stamp) {
        if self.unsettled.get(subject).is_some_and(|(made_at, _)| *made_at <= stamp) {
            self.unsettled.remove(subject);
        }
    }

    /// Drops the receipts from before `horizon`, but for those whose answers may still be waiting for a keeper.
    pub(crate) fn collect(&mut self, horizon: Stamp) {
        let is_spent = |(_, subject): &(WriterId, RulingSubject), it: &mut Receipt| {
            it.made_at < horizon && !self.unsettled.contains_key(subject)
        };
        for ((writer, _), receipt) in self.receipts.extract_if(.., is_spent) {
            let newest = self.forgotten.entry(writer).or_insert(receipt);
            *newest = receipt.max(*newest);
        }
        if let Some(excess @ 1..) = self.forgotten.len().checked_sub(MAX_PAST_WRITERS) {
            let mut stamps = Vec::from_iter(self.forgotten.values().map(|it| it.made_at));
            let oldest_kept = *stamps.select_nth_unstable(excess).1;
            self.forgotten.retain(|_, it| it.made_at >= oldest_kept);
        }
    }
}
