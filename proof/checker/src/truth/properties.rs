//! Properties as a history has them: by their lengths and CRCs.

use meridian_world::{MAX_PROPERTIES, MAX_PROPERTY_BYTES, Refusal};

/// Each one's number, length and CRC. An object's are in rising order, and none is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Properties(pub Vec<[u32; 3]>);

impl Properties {
    pub fn apply(&mut self, changes: &Self) {
        self.merge(changes);
        self.0.retain(|&[_, length, _]| length > 0);
    }

    /// Makes one change of two, in which an empty value still clears.
    pub fn merge(&mut self, later: &Self) {
        for &change @ [number, ..] in &later.0 {
            self.0.retain(|[other, ..]| *other != number);
            self.0.push(change);
        }
        self.0.sort_unstable();
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|&[_, length, _]| length as usize).sum()
    }

    pub fn is_too_long(&self) -> bool {
        self.bytes() > MAX_PROPERTY_BYTES
    }

    /// What makes them illegal, whatever object they are for.
    pub fn flaws(&self) -> [(bool, Refusal); 2] {
        let is_misnumbered = self.0.iter().any(|&[number, ..]| number >= MAX_PROPERTIES.into());
        [(is_misnumbered, Refusal::BadProperty), (self.is_too_long(), Refusal::PropertiesTooLong)]
    }
}
