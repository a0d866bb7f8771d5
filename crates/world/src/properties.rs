//! Numbered values that change one at a time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Blob, Refusal};

/// Properties are numbered from 0 to one less than this.
pub const MAX_PROPERTIES: u8 = 64;
/// The most that one object's values may come to.
pub const MAX_PROPERTY_BYTES: usize = 4096;

/// Values by number. An object has no empty value, and in a change an empty value clears one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Properties(BTreeMap<u8, Blob>);

impl Properties {
    /// None at all.
    pub const NONE: Self = Self(BTreeMap::new());

    /// The value with this number, which is empty if there is none.
    pub fn get(&self, number: u8) -> &[u8] {
        self.0.get(&number).map_or(&[], |value| value)
    }

    /// Each number and its value, in rising order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u8, &[u8])> + Clone {
        self.0.iter().map(|(&number, value)| (number, &**value))
    }

    /// Whether there are none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The length of all the values.
    pub fn bytes(&self) -> usize {
        self.iter().map(|(_, value)| value.len()).sum()
    }

    /// About what they take in a change. A number and two lengths go with each.
    pub fn carried_bytes(&self) -> usize {
        self.bytes() + 8 * self.0.len()
    }

    /// Sets and clears those that `changes` names, and keeps the rest.
    pub fn apply(&mut self, changes: &Self) {
        self.0.extend(changes.0.iter().map(|(&number, value)| (number, value.clone())));
        self.0.retain(|_, value| !value.is_empty());
    }

    /// The numbers at which the two have different values.
    pub fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u8> {
        let added = other.0.keys().filter(|number| !self.0.contains_key(number));
        let numbers = self.0.keys().chain(added).copied();
        numbers.filter(|&number| self.get(number) != other.get(number))
    }

    /// Checks their numbers and their length.
    pub fn validate(&self) -> Result<(), Refusal> {
        if self.0.last_key_value().is_some_and(|(&number, _)| number >= MAX_PROPERTIES) {
            Err(Refusal::BadProperty)
        } else if self.bytes() > MAX_PROPERTY_BYTES {
            Err(Refusal::PropertiesTooLong)
        } else {
            Ok(())
        }
    }
}

/// Of two values with one number, the later counts.
impl<V: AsRef<[u8]>> FromIterator<(u8, V)> for Properties {
    fn from_iter<I: IntoIterator<Item = (u8, V)>>(values: I) -> Self {
        Self(values.into_iter().map(|(number, value)| (number, value.as_ref().into())).collect())
    }
}
