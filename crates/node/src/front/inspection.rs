//! What a front lets an operator look at.

use meridian_view::{View, Viewer};
use meridian_world::{RegionId, ServerId};

use super::Front;

impl<O> Front<O> {
    /// The mirror and its index.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// The viewers that are served here.
    pub fn viewers(&self) -> impl Iterator<Item = &Viewer> {
        self.connections.iter().filter_map(|connection| connection.viewer.as_ref())
    }

    /// For each region, the usual server for its viewers.
    pub fn seats(&self) -> &[ServerId] {
        self.seating.seats()
    }

    /// Other servers' crowded regions whose viewers are taken here too.
    pub fn helped_regions(&self) -> Vec<RegionId> {
        self.seating.presence().helping
    }

    /// The other servers that this one can reach.
    pub fn peers(&self) -> impl Iterator<Item = ServerId> {
        self.seating.peers()
    }
}
