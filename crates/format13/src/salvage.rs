//! Reading all that is left in a copy which will never take part in its region again.

use meridian_world::{HashSet, RegionId};

use crate::{
    Shipment, arrival::Arrivals, commit::Commit, forest::Forest, handoff::Handoff, outbox::Inbox,
    upgrade,
};

/// Stands in for the inbox while a log that lacks some entries is replayed. The inbox would wait for ever for
/// the handoffs that were in those.
#[derive(Default)]
pub struct Gaps {
    /// The region's own, as it was before the first shipment.
    pub inbox: Option<Inbox>,
    pub taken: HashSet<(RegionId, u64)>,
    /// The same, while the log is in an earlier format.
    pub old: meridian_old_formats::Gaps,
}

impl Gaps {
    /// Its region has just been converted to the current format.
    pub(crate) fn upgrade(&mut self) {
        let meridian_old_formats::Gaps { inbox, taken } = std::mem::take(&mut self.old);
        (self.inbox, self.taken) = (upgrade::unchanged(&inbox), taken);
    }

    /// Takes each handoff once, in any order.
    pub(crate) fn admit(&mut self, mut shipment: Shipment, mut arrivals: Arrivals) {
        let Commit { exchange, forest, rulebook, .. } = &mut *arrivals.commit;
        let source = shipment.source;
        let first_new = self.inbox.get_or_insert_with(|| exchange.inbox().clone()).admitted(source);
        exchange.admit(shipment.clone(), forest, rulebook);
        let epoch = exchange.inbox().epoch();
        for (handoff, number) in
            std::mem::take(&mut shipment.handoffs).into_iter().zip(shipment.first..)
        {
            // The entry that began a later epoch may be lost, and its census with it.
            let is_due = shipment.epoch == epoch
                || shipment.epoch > epoch && !matches!(handoff, Handoff::Note(_));
            if is_due && number >= first_new && self.taken.insert((source, number)) {
                drop_older_records(&handoff, arrivals.commit);
                arrivals.take(handoff, &shipment);
            }
        }
    }
}

/// A record is still here as it comes back, if the entry in which it left is lost.
fn drop_older_records(handoff: &Handoff, Commit { forest, land, .. }: &mut Commit) {
    for (id, new) in handoff.records() {
        if forest.get(id).is_some_and(|old| old.is_blank() || old.progress() <= new.progress()) {
            let group = forest.take_group(forest.root_of(id).id);
            let is_back = |id| handoff.records().any(|(it, _)| it == id);
            forest.put(Forest::split(group, is_back, land).0.into_iter().flat_map(|it| it.0));
        }
    }
}
