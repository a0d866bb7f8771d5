//! One object's receipts, in order of writer and then of sequence.
//!
//! Nearly every object has one or two, which lie in its record. An object that many write to at
//! once has a tree, so that no change costs more for the receipts that others have left.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    ops::{RangeBounds, RangeInclusive},
};

use meridian_world::ObjectId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::Receipt;
use crate::WriterId;

const MOST_IN_A_LIST: usize = 16;

pub(super) type Key = (WriterId, u64);

#[derive(Clone, Debug)]
pub enum Table {
    List(SmallVec<[Receipt; 2]>),
    Tree(Box<Tree>),
}

#[derive(Clone, Debug, Default)]
pub struct Tree {
    receipts: BTreeMap<Key, Receipt>,
    counts: Counts,
}

/// How many receipts each player has, and how many all of them have.
#[derive(Clone, Debug, Default)]
struct Counts {
    each: BTreeMap<ObjectId, usize>,
    total: usize,
}

impl Counts {
    fn add(&mut self, receipt: &Receipt) {
        let Some(player) = receipt.player() else { return };
        *self.each.entry(player).or_default() += 1;
        self.total += 1;
    }

    fn subtract(&mut self, receipt: &Receipt) {
        let Some(player) = receipt.player() else { return };
        match self.each[&player] {
            1 => self.each.remove(&player),
            count => self.each.insert(player, count - 1),
        };
        self.total -= 1;
    }
}

impl Tree {
    fn insert(&mut self, receipt: Receipt) {
        self.counts.add(&receipt);
        self.receipts.insert(receipt.key(), receipt).inspect(|old| self.counts.subtract(old));
    }

    fn remove(&mut self, keys: impl RangeBounds<Key>, is_dropped: impl Fn(&Receipt) -> bool) {
        let dropped = self.receipts.extract_if(keys, |_, it| is_dropped(it));
        dropped.for_each(|(_, it)| self.counts.subtract(&it));
    }
}

impl Table {
    pub(crate) fn len(&self) -> usize {
        match self {
            Self::List(list) => list.len(),
            Self::Tree(tree) => tree.receipts.len(),
        }
    }

    pub(crate) fn count_of(&self, player: ObjectId) -> usize {
        match self {
            Self::List(list) => list.iter().filter(|it| it.player() == Some(player)).count(),
            Self::Tree(tree) => tree.counts.each.get(&player).copied().unwrap_or(0),
        }
    }

    pub(crate) fn count_of_players(&self) -> usize {
        match self {
            Self::List(list) => list.iter().filter_map(Receipt::player).count(),
            Self::Tree(tree) => tree.counts.total,
        }
    }

    /// Of those with equally many, the one with the highest name.
    pub(crate) fn player_with_most(&self) -> Option<ObjectId> {
        self.iter().filter_map(Receipt::player).max_by_key(|&it| (self.count_of(it), it))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Receipt> {
        let (list, tree) = match self {
            Self::List(list) => (&list[..], None),
            Self::Tree(tree) => (&[][..], Some(&tree.receipts)),
        };
        list.iter().chain(tree.into_iter().flat_map(BTreeMap::values))
    }

    /// The writer's first receipt from `sequence` on.
    pub(crate) fn first_from(&self, writer: WriterId, sequence: u64) -> Option<&Receipt> {
        let keys = keys_from(writer, sequence);
        match self {
            Self::List(list) => list.iter().find(|it| keys.contains(&it.key())),
            Self::Tree(tree) => tree.receipts.range(keys).next().map(|(_, it)| it),
        }
    }

    pub(crate) fn newest_of(&mut self, writer: WriterId) -> Option<&mut Receipt> {
        match self {
            Self::List(list) => list.iter_mut().rfind(|it| it.writer == writer),
            Self::Tree(tree) => {
                tree.receipts.range_mut(keys_from(writer, 0)).next_back().map(|(_, it)| it)
            }
        }
    }

    /// The only receipt, if there is just one. It may be replaced by any other.
    pub(crate) fn only(&mut self) -> Option<&mut Receipt> {
        match self {
            Self::List(list) if list.len() == 1 => list.first_mut(),
            Self::List(_) | Self::Tree(_) => None,
        }
    }

    pub(crate) fn insert(&mut self, receipt: Receipt) {
        match self {
            Self::List(list) if list.len() < MOST_IN_A_LIST => {
                list.insert(list.partition_point(|it| it.key() < receipt.key()), receipt);
            }
            Self::List(list) => {
                let mut tree = Box::<Tree>::default();
                list.drain(..).chain([receipt]).for_each(|it| tree.insert(it));
                *self = Self::Tree(tree);
            }
            Self::Tree(tree) => tree.insert(receipt),
        }
    }

    /// Removes the writer's receipts with these sequences.
    pub(crate) fn remove(&mut self, writer: WriterId, sequences: RangeInclusive<u64>) {
        let keys = (writer, *sequences.start())..=(writer, *sequences.end());
        match self {
            Self::List(list) => list.retain(|it| !keys.contains(&it.key())),
            Self::Tree(tree) => tree.remove(keys, |_| true),
        }
        self.shrink();
    }

    pub(crate) fn retain(&mut self, is_kept: impl Fn(&Receipt) -> bool) {
        match self {
            Self::List(list) => list.retain(|it| is_kept(it)),
            Self::Tree(tree) => tree.remove(.., |it| !is_kept(it)),
        }
        self.shrink();
    }

    /// Or one slow answer would cost this record an extra cache miss for ever.
    fn shrink(&mut self) {
        match self {
            Self::List(list) if list.spilled() && list.len() <= 1 => list.shrink_to_fit(),
            Self::Tree(tree) if tree.receipts.len() <= 1 => {
                *self = tree.receipts.values().cloned().collect()
            }
            Self::List(_) | Self::Tree(_) => {}
        }
    }
}

fn keys_from(writer: WriterId, sequence: u64) -> RangeInclusive<Key> {
    (writer, sequence)..=(writer, u64::MAX)
}

impl Default for Table {
    fn default() -> Self {
        Self::List(SmallVec::new())
    }
}

impl FromIterator<Receipt> for Table {
    fn from_iter<I: IntoIterator<Item = Receipt>>(receipts: I) -> Self {
        let mut table = Self::default();
        receipts.into_iter().for_each(|receipt| table.insert(receipt));
        table
    }
}

// Replicas that hold the same receipts are the same, in whichever form they hold them.

impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Table {}

impl Hash for Table {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.iter().for_each(|receipt| receipt.hash(hasher));
    }
}

impl Serialize for Table {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::List(list) => serializer.collect_seq(list),
            Self::Tree(tree) => serializer.collect_seq(tree.receipts.values()),
        }
    }
}

impl<'de> Deserialize<'de> for Table {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(SmallVec::<[Receipt; 2]>::deserialize(deserializer)?.into_iter().collect())
    }
}
