//! A group that is in no region's table: one in a handoff, or one that a census has put in doubt.

use std::collections::BTreeMap;

use meridian_world::{
    Bounds, HashMap, Land, Layer, MAX_GROUP_DEPTH, MAX_GROUP_OBJECTS, ObjectId, Transform,
};
use serde::{Deserialize, Serialize};

use crate::{
    Departure, InGroup, MAX_PLAYER_RECEIPTS, Transition, anchor::Anchor, receipts::FEW_RECEIPTS,
    record::Record,
};

/// A root, and all that hangs from it. Each object is followed at once by its own descendants.
///
/// In an [excursion](crate::excursion), the first object is no root, and has an anchor.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Group(pub Vec<(ObjectId, Record)>);

impl Group {
    /// An object that has neither parent nor children.
    pub fn of_one(id: ObjectId, record: Record) -> Self {
        Self(vec![(id, record)])
    }

    pub fn root(&self) -> ObjectId {
        self.0[0].0
    }

    pub fn ids(&self) -> impl Iterator<Item = ObjectId> {
        self.0.iter().map(|(id, _)| *id)
    }

    pub fn anchor(&self) -> Option<&Anchor> {
        self.0.first()?.1.anchor()
    }

    /// Each of its objects, as it was when it departed.
    pub fn arrivals(
        &self,
        departure: Departure,
        land: Land,
    ) -> impl Iterator<Item = Transition<'_>> {
        arrivals(self.0.iter().map(|(id, record)| (*id, record)), Some(departure), land)
    }

    /// Whether it is one whole tree of sound records.
    pub fn fits(&self, land: &Land) -> bool {
        self.is_tree_under(self.anchor().and_then(|_| self.0[0].1.parent()), land)
            && self.anchor().is_none_or(|it| it.ticket.child == self.root())
    }

    /// The same for one whose first object must name this `parent`.
    pub fn is_tree_under(&self, parent: Option<ObjectId>, land: &Land) -> bool {
        let records = HashMap::from_iter(self.0.iter().map(|(id, record)| (*id, record)));
        let mut expected = Vec::from_iter(self.0.first().map(|(root, _)| (*root, parent, 0)));
        let is_in_place = |(id, record): &(ObjectId, Record)| {
            let Some((next, parent, depth)) = expected.pop() else { return false };
            expected.extend(record.children().iter().rev().map(|&it| (it, Some(*id), depth + 1)));
            (next, parent) == (*id, record.parent())
                && depth <= MAX_GROUP_DEPTH
                && (depth == 0 || record.anchor().is_none())
                && record.fits(land)
        };
        (1..=MAX_GROUP_OBJECTS).contains(&records.len())
            && records.len() == self.0.len()
            && self.0.iter().all(is_in_place)
            && expected.is_empty()
            && parent.is_none_or(|it| !records.contains_key(&it))
    }

    /// Holds each object, together with all that a player has hung on it, to [`MAX_PLAYER_RECEIPTS`]
    /// of each player. One move hands them all off, so they must weigh no more than one object may.
    ///
    /// The oldest receipts go first.
    pub fn limit_receipts(&mut self) {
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
    pub fn limit_strangers(&mut self) {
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

/// Each of a group's records, which come in a [`Group`]'s order, as if it had just arrived.
pub(crate) fn arrivals<'a>(
    members: impl Iterator<Item = (ObjectId, &'a Record)>,
    mut departure: Option<Departure>,
    land: Land,
) -> impl Iterator<Item = Transition<'a>> {
    let mut of_root: Option<(Option<Bounds>, Layer)> = None;
    let mut above: Vec<(ObjectId, Transform)> = Vec::new();
    members.map(move |(id, record)| {
        // A region that passes an excursion on has no newer word of its place and layer than the anchor.
        if let Some((anchor, departure)) = record.anchor().zip(departure.as_mut()) {
            departure.stamp = anchor.began;
        }
        while above.pop_if(|(it, _)| Some(*it) != record.parent()).is_some() {}
        let parent = above.last().map(|it| it.1).or_else(|| record.anchor().map(Anchor::transform));
        let transform = record.pose().map(|pose| match parent {
            None => Transform::of_root(&pose),
            Some(parent) => parent.of_child(&pose),
        });
        above.extend(transform.map(|it| (id, it)));
        let (bounds, layer) = *of_root.get_or_insert_with(|| record.outline());
        let place = transform.map(|it| it.place(&land));
        let is_away = record.anchor().is_some();
        let group = InGroup { after: place.zip(bounds), layer, is_away, ..InGroup::default() };
        Transition { group: Some(group), ..record.arrival(id, departure) }
    })
}
