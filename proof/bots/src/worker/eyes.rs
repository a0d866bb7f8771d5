//! What a bot keeps of its set.

use std::hash::{DefaultHasher, Hash, Hasher};

use meridian_client::Holder;
use meridian_index::prefetch_at;
use meridian_protocol::{Malformed, frame::Skimmer};

/// Follows which objects are in a set, and no more. A witness's frames are decoded in full from its [tape](super::tape).
#[derive(Default)]
pub struct Eyes {
    skimmer: Skimmer,
    /// The set as it was renumbered since the last frame.
    listing: Option<Listing>,
}

/// A hash of all that a `Watch` says of a set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Listing(u64);

impl Listing {
    pub fn of(ids: &[u64], versions: &[u64], parents: &[u64]) -> Self {
        let mut hasher = DefaultHasher::new();
        (ids, versions, parents).hash(&mut hasher);
        Self(hasher.finish())
    }
}

impl Eyes {
    pub fn take_listing(&mut self) -> Option<Listing> {
        self.listing.take()
    }

    /// A hint that a frame is about to come.
    pub fn prefetch(&self) {
        const LINE_BYTES: usize = 64;
        for end in self.skimmer.ends() {
            prefetch_at(end, LINE_BYTES);
        }
    }

    /// Applies a frame, and says how many enters, updates and leaves it held.
    pub fn look(&mut self, frame: &[u8]) -> Result<u64, Malformed> {
        let counts = self.skimmer.apply(frame)?;
        Ok((counts.enters + counts.updates + counts.leaves).into())
    }
}

impl Holder for Eyes {
    fn renumber(&mut self) -> (Vec<u64>, Vec<u64>) {
        let (ids, versions) = self.skimmer.renumber();
        self.listing = Some(Listing::of(&ids, &versions, &self.skimmer.parents_of(&ids)));
        (ids, versions)
    }

    fn parents_of(&self, ids: &[u64]) -> Vec<u64> {
        self.skimmer.parents_of(ids)
    }
}
