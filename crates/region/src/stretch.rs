//! The time that a request allows for work across regions.
//!
//! Regions go by stamps, which no overload slows. A gateway's timeouts do stretch, so it says in the request by how much.

use std::time::Duration;

use meridian_world::Stamp;
use serde::{Deserialize, Serialize};

/// By how many quarters each timeout is longer than usual.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stretch(u8);

impl Stretch {
    /// That of a cluster which is not overloaded.
    pub const NONE: Self = Self(0);

    /// For timeouts that take so many `times` as long as usual.
    pub fn new(times: f32) -> Self {
        Self(((times - 1.0) * 4.0).ceil() as u8)
    }

    /// How long a timeout takes, of this `usual` length.
    pub fn of(self, usual: Duration) -> Duration {
        usual + usual / 4 * self.0.into()
    }

    /// When such a timeout ends, if it `began` then.
    pub(crate) fn end_of(self, usual: Duration, began: Stamp) -> Stamp {
        Stamp(began.0.saturating_add(self.of(usual).as_micros() as u64))
    }
}
