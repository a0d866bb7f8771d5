//! What a session needs of a set, so that a bot can keep less of one than a player does.

use meridian_protocol::frame::{Set, Skimmer};

/// What keeps a viewer's set between frames.
pub trait Holder: Default {
    /// Ends the old view's handles, and lists the ids and versions in order of position.
    fn renumber(&mut self) -> (Vec<u64>, Vec<u64>);
    /// The parents of these objects, as a `Watch` lists them.
    fn parents_of(&self, ids: &[u64]) -> Vec<u64>;
}

impl Holder for Set {
    fn renumber(&mut self) -> (Vec<u64>, Vec<u64>) {
        self.renumber()
    }

    fn parents_of(&self, ids: &[u64]) -> Vec<u64> {
        self.parents_of(ids)
    }
}

impl Holder for Skimmer {
    fn renumber(&mut self) -> (Vec<u64>, Vec<u64>) {
        self.renumber()
    }

    fn parents_of(&self, ids: &[u64]) -> Vec<u64> {
        self.parents_of(ids)
    }
}
