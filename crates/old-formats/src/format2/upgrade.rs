//! From format 1 to format 2, and from that to the types of formats 3 to 12.

use std::collections::{BTreeSet, VecDeque};

use super::{
    census::{Census, Doubtful},
    groups::Table,
    handoff::{Handoff, Outbox},
    record::{Body, Gait, Record},
    region::Region,
};
use crate::{
    exchange::Exchange,
    forest::Forest,
    format1,
    group::Group,
    handoff::{self, Note},
    horizon::Horizon,
    outbox::{self, Inbox},
};

impl From<format1::Region> for Region {
    fn from(old: format1::Region) -> Self {
        let format1::Outbox { confirmed, waiting } = old.outbox;
        let upgrade = |queue: VecDeque<_>| queue.into_iter().map(Handoff::from).collect();
        let waiting = waiting.into_iter().map(|(target, queue)| (target, upgrade(queue))).collect();
        Self {
            id: old.id,
            land: old.land,
            stamp: old.stamp,
            table: Table(old.records.into_iter().map(|(id, it)| (id, it.into())).collect()),
            outbox: Outbox { epoch: 0, confirmed, waiting, claims: 0 },
            epoch: 0,
            admitted: old.inbox,
            whereabouts: old.whereabouts.into(),
            horizon: Horizon::default(),
            census: Census::default(),
            strays: BTreeSet::new(),
        }
    }
}

impl From<format1::Handoff> for Handoff {
    fn from(old: format1::Handoff) -> Self {
        match old {
            format1::Handoff::Record { id, record, departed } => {
                Self::Record { id, record: Box::new((*record).into()), departed }
            }
            format1::Handoff::Hints(hints) => {
                Self::Hints(hints.into_iter().map(|(id, hint)| (id, hint.into())).collect())
            }
        }
    }
}

impl From<format1::Record> for Record {
    fn from(old: format1::Record) -> Self {
        let body = old.body.map(|it| Body::new(it.pose, it.data.into(), it.login));
        let gait = old.gait.map(|format1::Gait { place, walked_until, teleported_at }| {
            Box::new(Gait { place, walked_until, teleported_at })
        });
        Self { version: old.version, body, receipts: old.receipts.into(), gait, ..Self::default() }
    }
}

impl Region {
    /// The same state in the types of formats 3 to 12.
    pub fn upgrade(mut self) -> (Forest, Exchange, Horizon) {
        let forest = self.table.0.into_iter().map(|(id, it)| (id, it.into())).collect();
        let mut outbox = outbox::Outbox::new(self.outbox.epoch, self.outbox.confirmed);
        for (target, queue) in self.outbox.waiting {
            queue.into_iter().for_each(|handoff| outbox.post(target, handoff.into()));
        }
        let doubtful = std::mem::take(&mut self.census.doubtful);
        let mut exchange = Exchange::new(self.id, self.land).resumed(
            outbox,
            Inbox::new(self.epoch, self.admitted),
            self.whereabouts,
            self.census.into(),
        );
        for (id, it) in doubtful {
            exchange.take_doubtful(id, (*it.record).into(), it.is_from_old_copy);
        }
        (forest, exchange, self.horizon)
    }
}

impl From<Handoff> for handoff::Handoff {
    fn from(old: Handoff) -> Self {
        match old {
            Handoff::Record { id, record, departed } => {
                let record = Box::new((*record).into());
                Self::Record { id, record, departed, came_from: None, is_summed: false }
            }
            // Without its request the group goes back to where it belongs, and the writer retries.
            Handoff::Group { group, departed, visit: _ } => {
                let group = Group(group.into_iter().map(|(id, it)| (id, it.into())).collect());
                Self::Group { group, departed, visit: None, came_from: None, is_summed: false }
            }
            Handoff::Hints(hints) => Self::Note(Note::Hints(hints)),
            Handoff::Claims(held) => Self::Note(Note::Claims { held, offers: Vec::new() }),
            Handoff::Doubtful(id, Doubtful { record, is_from_old_copy }) => {
                Self::Note(Note::Doubtful {
                    id,
                    record: Box::new((*record).into()),
                    is_from_old_copy,
                })
            }
        }
    }
}
