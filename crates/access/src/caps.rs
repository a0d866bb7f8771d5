//! The limits that an operator sets on players.

use std::num::NonZeroU32;

/// What no player may exceed. Services have no caps. `None` turns one off.
///
/// The defaults leave room for every reference workload, and little more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caps {
    /// How fast an avatar may go. Any faster move is a teleport.
    pub speed_mm_per_s: Option<NonZeroU32>,
    /// The time in which an avatar earns one teleport.
    pub teleport_gap_s: u32,
    /// How many teleports an avatar may save up, and then make one after another.
    pub teleport_burst: NonZeroU32,
    /// The least size of an avatar. A tiny one would see others, and be seen by nobody.
    pub least_avatar_size_mm: Option<u32>,
    /// The largest size of an avatar or an object.
    pub size_mm: Option<u32>,
    /// Anything larger is a giant, which many viewers see. An avatar may not be one.
    pub giant_size_mm: Option<u32>,
    /// How many giants a player may have: only the first so many of its ids can be one.
    pub giants: u64,
    /// How many objects a player may have: it creates only with the first so many of its ids.
    pub objects: Option<u64>,
    /// How many objects a player may hang from its avatar or from one of its objects. One move
    /// takes them all over a border, or into a viewer's sight.
    pub carried: Option<u32>,
    /// How many bytes of properties a player may put on one object. Every viewer is sent them.
    pub property_bytes: Option<u32>,
    /// How many messages a player may send. [`Accounts`](crate::Accounts) says what each counts for.
    pub messages_per_s: Option<NonZeroU32>,
    /// How many frames a player may ask for. It gets the usual tick in any case.
    pub frames_per_s: Option<u32>,
}

impl Caps {
    /// No limits at all, for a world whose players are trusted.
    pub const NONE: Self = Self {
        speed_mm_per_s: None,
        teleport_gap_s: 0,
        teleport_burst: NonZeroU32::MIN,
        least_avatar_size_mm: None,
        size_mm: None,
        giant_size_mm: None,
        giants: 0,
        objects: None,
        carried: None,
        property_bytes: None,
        messages_per_s: None,
        frames_per_s: None,
    };

    pub(crate) fn is_giant(&self, size_mm: u32) -> bool {
        self.giant_size_mm.is_some_and(|most| size_mm > most)
    }
}

impl Default for Caps {
    fn default() -> Self {
        Self {
            // A passenger in a vehicle of the `churn` workload goes at up to 120 m/s.
            speed_mm_per_s: NonZeroU32::new(125_000),
            teleport_gap_s: 5,
            teleport_burst: const { NonZeroU32::new(4).unwrap() },
            least_avatar_size_mm: Some(1000),
            size_mm: Some(20_000),
            giant_size_mm: Some(5000),
            giants: 1,
            objects: Some(100),
            carried: Some(16),
            property_bytes: Some(1024),
            messages_per_s: NonZeroU32::new(100),
            frames_per_s: Some(50),
        }
    }
}
