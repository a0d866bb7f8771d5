//! One object's receipts, in order of writer and then of sequence.
//!
//! Nearly every object has one or two, which lie in its record. An object that many write to at
//! once has a tree, so that no change costs more for the receipts that others have left.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    ops::RangeInclusive,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::Receipt;
use crate::WriterId;

const MOST_IN_A_LIST: usize = 16;

pub(super) type Key = (WriterId, u64);

#[derive(Clone, Debug)]
pub(super) enum Table {
    List(SmallVec<[Receipt; 2]>),
    Tree(BTreeMap<Key, Receipt>),
}

impl Table {
    pub fn len(&self) -> usize {
        match self {
            Self::List(list) => list.len(),
            Self::Tree(tree) => tree.len(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Receipt> {
        let (list, tree) = match self {
            Self::List(list) => (&list[..], None),
            Self::Tree(tree) => (&[][..], Some(tree)),
        };
        list.iter().chain(tree.into_iter().flat_map(BTreeMap::values))
    }

    /// The writer's first receipt from `sequence` on.
    #[inline]
    pub fn first_from(&self, writer: WriterId, sequence: u64) -> Option<&Receipt> {
        let keys = keys_from(writer, sequence);
        match self {
            Self::List(list) => list.iter().find(|it| keys.contains(&it.key())),
            Self::Tree(tree) => tree.range(keys).next().map(|(_, it)| it),
        }
    }

    #[inline]
    pub fn newest_of(&mut self, writer: WriterId) -> Option<&mut Receipt> {
        match self {
            Self::List(list) => list.iter_mut().rfind(|it| it.writer == writer),
            Self::Tree(tree) => tree.range_mut(keys_from(writer, 0)).next_back().map(|(_, it)| it),
        }
    }

    /// The only receipt, if there is just one. It may be replaced by any other.
    #[inline]
    pub fn only(&mut self) -> Option<&mut Receipt> {
        match self {
            Self::List(list) if list.len() == 1 => list.first_mut(),
            Self::List(_) | Self::Tree(_) => None,
        }
    }

    #[inline]
    pub fn insert(&mut self, receipt: Receipt) {
        match self {
            Self::List(list) if list.len() < MOST_IN_A_LIST => {
                list.insert(list.partition_point(|it| it.key() < receipt.key()), receipt);
            }
            Self::List(list) => {
                *self =
                    Self::Tree(list.drain(..).chain([receipt]).map(|it| (it.key(), it)).collect())
            }
            Self::Tree(tree) => _ = tree.insert(receipt.key(), receipt),
        }
    }

    /// Removes the writer's receipts with these sequences.
    #[inline]
    pub fn remove(&mut self, writer: WriterId, sequences: RangeInclusive<u64>) {
        let keys = (writer, *sequences.start())..=(writer, *sequences.end());
        match self {
            Self::List(list) => list.retain(|it| !keys.contains(&it.key())),
            Self::Tree(tree) => tree.extract_if(keys, |_, _| true).for_each(drop),
        }
        self.shrink();
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Receipt) -> bool) {
        match self {
            Self::List(list) => list.retain(|it| is_kept(it)),
            Self::Tree(tree) => tree.retain(|_, it| is_kept(it)),
        }
        self.shrink();
    }

    /// Or one slow answer would cost this record an extra cache miss for ever.
    #[inline]
    fn shrink(&mut self) {
        match self {
            Self::List(list) if list.spilled() && list.len() <= 1 => list.shrink_to_fit(),
            Self::Tree(tree) if tree.len() <= 1 => *self = tree.values().cloned().collect(),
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
            Self::Tree(tree) => serializer.collect_seq(tree.values()),
        }
    }
}

impl<'de> Deserialize<'de> for Table {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(SmallVec::<[Receipt; 2]>::deserialize(deserializer)?.into_iter().collect())
    }
}
