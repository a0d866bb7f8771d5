//! What services have lifted from an avatar. An import that began before that must not bring it back.

use meridian_world::{Layer, MAX_REVOCATIONS, Refusal, Stamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Restriction {
    Reserved,
    Movement,
    Revocation(Layer),
    /// Stands for all the repeals that have been forgotten, with the stamp of the newest.
    Forgotten,
    Pin,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Repeals(pub Vec<(Restriction, Stamp)>);

impl Repeals {
    /// If there are too many, the oldest is forgotten.
    pub(crate) fn note(&mut self, lifted: Restriction, now: Stamp) {
        self.0.retain(|it| it.0 != lifted);
        if self.0.len() > MAX_REVOCATIONS {
            self.forget_oldest(2);
        }
        self.0.push((lifted, now));
    }

    /// Fails if that is no longer known.
    pub(crate) fn has_since(&self, lifted: Restriction, read_at: Stamp) -> Result<bool, Refusal> {
        let has = |kind| self.0.iter().any(|it| it.0 == kind && it.1 >= read_at);
        match has(lifted) {
            false if has(Restriction::Forgotten) => Err(Refusal::Forgotten),
            answer => Ok(answer),
        }
    }

    pub(crate) fn forget_before(&mut self, horizon: Stamp) {
        self.forget_oldest(self.0.iter().take_while(|it| it.1 < horizon).count());
    }

    fn forget_oldest(&mut self, count: usize) {
        if let Some(newest) = self.0.drain(..count).map(|it| it.1).max() {
            self.0.insert(0, (Restriction::Forgotten, newest));
        }
    }
}
