//! The optional parts of the protocol.

use serde::{Deserialize, Serialize};

/// A set of the bits that a Hello and a Welcome carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Features(u64);

impl Features {
    /// Frames may carry an object's extras with its data. They do whether or not a client names this.
    pub const EXTRAS: Self = Self(1);
    /// Frames may carry events. They too do so for every client.
    pub const EVENTS: Self = Self(32);
    /// A long message may come in parts, and a large scan in pages.
    pub const PARTS: Self = Self(64);
    /// Frames may be packed: they predict motion, and tell the server's time.
    pub const PACKED: Self = Self(128);
    /// The client reports how many frames its game has taken.
    pub const REPORTS: Self = Self(512);
    /// An overloaded server grants credit, and the client merges the moves that wait for it.
    pub const MERGES: Self = Self(1024);
    /// The client knows the refusals and the reason for closing that name a game's own rules.
    pub const RULES: Self = Self(4096);
    /// The client knows calls and messages.
    pub const TALK: Self = Self(1 << 16);
    /// The client keeps all that a cut has. Whatever is added to cuts needs another such feature.
    pub const WHOLE_CUTS: Self = Self(1 << 20);
    /// All that this release knows.
    pub const ALL: Self = Self(
        Self::EXTRAS.0
            | Self::EVENTS.0
            | Self::PARTS.0
            | Self::PACKED.0
            | Self::REPORTS.0
            | Self::RULES.0
            | Self::TALK.0
            | Self::WHOLE_CUTS.0
            | Self::MERGES.0,
    );

    /// Those among `bits` that this release knows.
    pub fn known(bits: u64) -> Self {
        Self(bits & Self::ALL.0)
    }

    /// As they are sent.
    pub fn bits(self) -> u64 {
        self.0
    }

    /// Whether all of `wanted` are among them.
    #[inline]
    pub fn has(self, wanted: Self) -> bool {
        self.0 & wanted.0 == wanted.0
    }
}
