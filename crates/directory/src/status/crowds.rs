//! Each crowd's team, put together from its members' reports.

use std::collections::BTreeMap;

use meridian_placement::Map;
use meridian_world::{RegionId, ServerId};
use serde::{Deserialize, Serialize};

use crate::{CrowdShare, ServerStatus};

/// A region that has helpers, or is booked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrowdStatus {
    /// Which region.
    pub region: RegionId,
    /// How many viewers an operator has booked it for.
    pub booked: Option<u32>,
    /// The servers that share its viewers. There are none while its usual server needs no help.
    pub team: Vec<(ServerId, CrowdShare)>,
}

impl CrowdStatus {
    pub(crate) fn survey(map: &Map, servers: &[ServerStatus]) -> Vec<Self> {
        let mut teams = BTreeMap::from_iter(map.bookings.keys().map(|&it| (it, Vec::new())));
        for server in servers {
            for share in server.health.iter().flat_map(|it| &it.crowds) {
                teams.entry(share.region).or_default().push((server.id, *share));
            }
        }
        let crowd =
            |(region, team)| Self { region, booked: map.bookings.get(&region).copied(), team };
        teams.into_iter().map(crowd).collect()
    }

    /// How many viewers its team has.
    pub fn viewers(&self) -> u64 {
        self.team.iter().map(|(_, share)| u64::from(share.viewers)).sum()
    }
}
