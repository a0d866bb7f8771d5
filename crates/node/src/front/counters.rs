//! What a front counts.

use meridian_balancer::{CrowdCounters, OverloadLevel};
use meridian_gateway::GatewayCounters;
use meridian_mesh::{Health, Load};
use meridian_session::SessionCounters;
use meridian_view_server::ViewCounters;
use meridian_world::Timings;

/// What a front has done since it started, and how it stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrontCounters {
    /// Of its clients.
    pub sessions: SessionCounters,
    /// Of the views that run here.
    pub views: ViewCounters,
    /// Of requests on their way to regions.
    pub gateway: GatewayCounters,
    /// How it has helped with crowds, and been helped.
    pub crowds: CrowdCounters,
    /// What is giving way now.
    pub overload: OverloadLevel,
    /// How well its machine keeps up.
    pub load: Load,
    /// How fit it is to take viewers.
    pub health: Health,
    /// How many times as long as usual its timeouts take.
    pub stretch: f32,
    /// Objects mirrored now.
    pub mirrored_objects: usize,
    /// Feeds that lost something, and started again.
    pub feed_gaps: u64,
    /// From a feed's delivery leaving its publisher until the mirror has it.
    pub feed_lag: Timings,
}
