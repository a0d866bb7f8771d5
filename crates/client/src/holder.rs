//! What a session needs of a set, so that a bot can keep less of one than a player does.

use meridian_protocol::frame::{Set, Skimmer};

/// What keeps a viewer's set between frames.
pub trait Holder: Default {
    /// The ids and versions to claim on a new connection.
    fn resume(&mut self) -> (Vec<u64>, Vec<u64>);
}

impl Holder for Set {
    fn resume(&mut self) -> (Vec<u64>, Vec<u64>) {
        self.resume()
    }
}

impl Holder for Skimmer {
    fn resume(&mut self) -> (Vec<u64>, Vec<u64>) {
        self.resume()
    }
}
