//! What services have lately lifted from an avatar. An import that read the world before that must not bring it back.

use meridian_world::{Layer, MAX_REVOCATIONS, Stamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Restriction {
    Reserved,
    Movement,
    Revocation(Layer),
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Repeals(Vec<(Restriction, Stamp)>);

impl Repeals {
    /// If there are too many, the oldest is forgotten.
    pub fn note(&mut self, lifted: Restriction, now: Stamp) {
        self.0.retain(|it| it.0 != lifted);
        if self.0.len() > MAX_REVOCATIONS {
            self.0.remove(0);
        }
        self.0.push((lifted, now));
    }

    pub fn has_since(&self, lifted: Restriction, read_at: Stamp) -> bool {
        self.0.iter().any(|it| it.0 == lifted && it.1 >= read_at)
    }

    pub fn forget_before(&mut self, horizon: Stamp) {
        self.0.retain(|it| it.1 >= horizon);
    }
}
