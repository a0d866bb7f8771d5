//! What a front counts.

use meridian_balancer::{Busy, OverloadLevel, TeamCounters};
use meridian_gateway::GatewayCounters;
use meridian_mesh::{Health, Load, Occupancy};
use meridian_session::SessionCounters;

/// What a front has done since it started, and how it stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrontCounters {
    /// Of its clients.
    pub sessions: SessionCounters,
    /// Of requests on their way to regions.
    pub gateway: GatewayCounters,
    /// What it has decided about crowds.
    pub teams: TeamCounters,
    /// What is giving way now.
    pub overload: OverloadLevel,
    /// How well its machine keeps up.
    pub load: Load,
    /// How busy its server's threads are.
    pub busy: Busy,
    /// How many seats it has, and what takes them.
    pub occupancy: Occupancy,
    /// How fit it is to take viewers.
    pub health: Health,
    /// How many times as long as usual its timeouts take.
    pub stretch: f32,
}
