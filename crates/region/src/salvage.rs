//! Reading all that is left in a copy which will never take part in its region again.

use meridian_world::{HashSet, Holdings, ObjectId, Private, RegionId, Remains};

use crate::{
    Effects, Shipment, arrival::Arrivals, commit::Commit, cut::holdings_of, dealings::Dealings,
    exchange::Exchange, forest::Forest, handoff::Handoff, outbox::Inbox, permit::Site,
    record::Record, rulebook::Rulebook, trespass::Ground, upgrade,
};

/// Stands in for the inbox while a log that lacks some entries is replayed. The inbox would wait for ever for
/// the handoffs that were in those.
#[derive(Default)]
pub struct Gaps {
    /// The region's own, as it was before the first shipment.
    inbox: Option<Inbox>,
    pub(crate) taken: HashSet<(RegionId, u64)>,
    /// The same, while the log is in an earlier format.
    pub(crate) old: meridian_format13::Gaps,
}

impl Gaps {
    /// Its region has just been converted to the current format.
    pub(crate) fn upgrade(&mut self) {
        let meridian_format13::Gaps { inbox, taken, .. } = std::mem::take(&mut self.old);
        (self.inbox, self.taken) = (upgrade::unchanged(&inbox), taken);
    }

    /// Takes each handoff once, in any order.
    pub(crate) fn admit(&mut self, mut shipment: Shipment, mut arrivals: Arrivals<impl Effects>) {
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
fn drop_older_records(handoff: &Handoff, Commit { forest, land, .. }: &mut Commit<impl Effects>) {
    for (id, new) in handoff.records() {
        if forest.get(id).is_some_and(|old| old.is_blank() || old.progress() <= new.progress()) {
            let group = forest.take_group(forest.root_of(id).id);
            let is_back = |id| handoff.records().any(|(it, _)| it == id);
            forest.put(Forest::split(group, is_back, land).0.into_iter().flat_map(|it| it.0));
        }
    }
}

pub(crate) fn remains(
    forest: &Forest,
    exchange: &Exchange,
    rulebook: &Rulebook,
    site: Site,
) -> Remains {
    let roots = forest.iter().filter(|(_, record)| record.parent().is_none());
    let owned =
        roots.map(|(id, _)| Vec::from_iter(forest.downward(id).map(|it| (it.id, it.record))));
    let sent = exchange.outbox().numbered().map(|(.., handoff)| handoff.records().collect());
    let doubtful = exchange.doubtful().groups();
    let doubtful = doubtful.map(|group| group.0.iter().map(|(id, it)| (*id, it)).collect());
    let mut remains = Remains { rulings: rulebook.all().collect(), ..Remains::default() };
    for group in owned.chain(sent).chain(doubtful) {
        for (id, record) in &group {
            let private = record.saved.private_if_any().map(|it| Private::clone(it));
            remains.private.extend(private.map(|it| (*id, record.version, it)));
        }
        match group.first() {
            Some((_, top)) if top.body.is_some() => remains.groups.push(put_down(&group, site)),
            Some(&(id, top)) if !top.is_blank() || *top.saved.dealings() != Dealings::NONE => {
                remains.absent.push((id, top.version, holdings_of(&group, site)));
            }
            _ => {}
        }
    }
    remains
}

/// A group that is on an excursion comes without its parent.
fn put_down(group: &[(ObjectId, &Record)], site: Site) -> Holdings {
    let (mut holdings, (top, record)) = (holdings_of(group, site), group[0]);
    if record.anchor().is_some() {
        let mut forest = Forest::from_iter(group.iter().map(|&(id, it)| (id, it.clone())));
        forest.detach(top, Ground::bare(site.land));
        holdings.objects[0] = forest[top].backed_up_object(top).expect("it is a live object");
    }
    holdings
}
