//! What servers tell each other so that crowds can be shared out. The balancer says what it all means.

use meridian_world::{RegionId, ServerId};
use serde::{Deserialize, Serialize};

/// An amount of work, in thousandths of what one viewer of a city costs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats(pub u32);

impl Seats {
    /// So many seats.
    pub fn from_count(count: f32) -> Self {
        Self((1000.0 * count).round() as u32)
    }

    /// How many that is.
    pub fn count(self) -> f32 {
        self.0 as f32 / 1000.0
    }
}

/// How many seats a server has, and what takes them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupancy {
    /// How many its machine was found to be good for.
    pub rated: u32,
    /// How many it is planned to fill.
    pub seats: u32,
    /// Why those are fewer than it was rated at, if they are.
    pub shortfall: Option<Shortfall>,
    /// All its views.
    pub views: Seats,
    /// Its mirror.
    pub mirror: Seats,
    /// The changes that its clients bring, and those that it commits for a crowd.
    pub changes: Seats,
    /// The changes that its clients bring just now. The last figure has their average over a longer time.
    pub brought: Seats,
}

/// Why a server has fewer seats than its rating.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortfall {
    /// Its machine withholds CPU, but it keeps up. It has lost only seats that were empty.
    Robbed,
    /// It has run short of time, and can bear no more than the seats that it has kept.
    Short,
}

impl Occupancy {
    /// Whether it has run short of time.
    pub fn is_short(self) -> bool {
        self.shortfall == Some(Shortfall::Short)
    }

    /// How many seats all that takes.
    pub fn taken(self) -> f32 {
        self.views.count() + self.mirror.count() + self.changes.count()
    }
}

/// The views that one server has of a crowd.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrowdPart {
    /// The crowd's region.
    pub region: RegionId,
    /// How many.
    pub views: u32,
    /// How many avatars with sessions its mirror has in the region, once it has all.
    pub avatars: Option<u32>,
    /// What they take.
    pub seats: Seats,
    /// Where they stand: rising positions on a curve through the region, with equally many views between any two.
    /// There are none until the region has a team.
    pub marks: Option<[u32; Self::MARKS]>,
}

impl CrowdPart {
    /// How many marks there are.
    pub const MARKS: usize = 32;
}

/// How a crowd is divided among its servers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Division {
    /// In the order of the curve. There are none while the crowd is dealt by lot.
    pub pieces: Vec<Piece>,
    /// One for each member that is ready.
    pub shares: Vec<Share>,
}

/// A short stretch of the curve through a crowded region. It begins where the one before it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The first position beyond it.
    pub end: u32,
    /// The server for its views.
    pub server: ServerId,
}

/// One member's part of a crowd, as its decider has last counted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The member.
    pub server: ServerId,
    /// What it is to have.
    pub quota: Seats,
    /// What it has.
    pub held: Seats,
}
