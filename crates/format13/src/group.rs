//! A group that is in no region's table: one in a handoff, or one that a census has put in doubt.

use std::collections::BTreeMap;

use meridian_world::ObjectId;
use serde::{Deserialize, Serialize};

use crate::{MAX_PLAYER_RECEIPTS, anchor::Anchor, receipts::FEW_RECEIPTS, record::Record};

/// A root, and all that hangs from it. Each object is followed at once by its own descendants.
///
/// In an [excursion](crate::excursion), the first object is no root, and has an anchor.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group(pub Vec<(ObjectId, Record)>);

impl Group {
    /// An object that has neither parent nor children.
    pub(crate) fn of_one(id: ObjectId, record: Record) -> Self {
        Self(vec![(id, record)])
    }

    pub(crate) fn root(&self) -> ObjectId {
        self.0[0].0
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = ObjectId> {
        self.0.iter().map(|(id, _)| *id)
    }

    pub(crate) fn anchor(&self) -> Option<&Anchor> {
        self.0.first()?.1.anchor()
    }

    /// Holds each object, together with all that a player has hung on it, to [`MAX_PLAYER_RECEIPTS`]
    /// of each player. One move hands them all off, so they must weigh no more than one object may.
    ///
    /// The oldest receipts go first.
    pub(crate) fn limit_receipts(&mut self) {
        let count = |record: &Record| record.receipts.of_players();
        if self.0.iter().map(|(_, it)| count(it)).sum::<usize>() <= MAX_PLAYER_RECEIPTS {
            return;
        }
        let (mut carriers, mut loads) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (id, record) in &mut self.0 {
            let is_carried = record.is_hung_by_player() && !record.is_avatar();
            let carrier =
                record.parent_here().filter(|_| is_carried).map_or(*id, |it| carriers[&it]);
            carriers.insert(*id, carrier);
            loads.entry(carrier).or_default().push(&mut record.receipts);
        }
        for mut load in loads.into_values() {
            let mut stamps = BTreeMap::<_, Vec<_>>::new();
            for (player, stamp) in load.iter().flat_map(|it| it.stamps_of_players()) {
                stamps.entry(player).or_default().push(stamp);
            }
            for (player, mut stamps) in stamps {
                if let Some(last_to_go) = stamps.len().checked_sub(MAX_PLAYER_RECEIPTS + 1) {
                    let (_, &mut limit, _) = stamps.select_nth_unstable(last_to_go);
                    load.iter_mut().for_each(|it| it.forget_player_until(player, limit));
                }
            }
        }
    }

    /// Keeps many accounts from weighing a vehicle down with refusals on each of its parts. If there
    /// are too many, those of each player that has left more than a few are folded into one on each part.
    pub(crate) fn limit_strangers(&mut self) {
        const MAX_REFUSALS: usize = 4 * MAX_PLAYER_RECEIPTS;
        if self.0.iter().map(|(_, it)| it.receipts.of_players()).sum::<usize>() <= MAX_REFUSALS {
            return;
        }
        let is_claimable = |it: &Record| it.control().is_claimable;
        let mut counts = BTreeMap::<_, usize>::new();
        let records = self.0.iter().map(|(_, it)| it);
        for player in records.flat_map(|it| it.receipts.strangers(is_claimable(it))) {
            *counts.entry(player).or_default() += 1;
        }
        if counts.values().sum::<usize>() > MAX_REFUSALS {
            counts.retain(|_, count| *count > FEW_RECEIPTS);
            let players = counts.into_keys().collect();
            for (_, record) in &mut self.0 {
                record.receipts.fold_strangers(&players, is_claimable(record));
            }
        }
    }
}
