//! The limits that an operator sets on players.

use std::num::NonZeroU32;

/// What no player may exceed. Services have no caps. Each is off unless it is set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caps {
    /// How fast an avatar may go. Any faster move is a teleport.
    pub speed_mm_per_s: Option<NonZeroU32>,
    /// The least time between two teleports.
    pub teleport_gap_s: u32,
    /// The largest size of an avatar or an object.
    pub size_mm: Option<u32>,
    /// How many objects a player may have: it creates only with the first so many of its ids.
    pub objects: Option<u64>,
    /// How many messages a player may send, where one with several changes counts for each.
    pub messages_per_s: Option<NonZeroU32>,
}
