//! The state of each region, as one server knows it.

use meridian_world::{Land, Moment, RegionId, ServerId, timing};

use crate::Tenure;

/// Whether a region can be sent anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegionState {
    /// This server can be reached, and says that it owns the region.
    Owned(ServerId),
    /// None does, but that has not lasted longer than a failover may.
    Electing,
    /// It has, so the region has lost its majority, or this server can't reach it.
    Stopped,
}

/// Every region's state at one moment.
#[derive(Clone, Debug)]
pub struct RoutingTable {
    routes: Vec<Route>,
    /// How often any region has gained an owner.
    gains: u64,
    ownerless: usize,
}

#[derive(Clone, Debug)]
struct Route {
    state: RegionState,
    /// The last claim that was believed.
    claim: Option<(ServerId, Tenure)>,
    /// When it last lost its owner, and the table's gains when it last had a new one.
    lost_at: Moment,
    gain: u64,
}

impl RoutingTable {
    /// A table in which no region has an owner yet.
    pub fn new(land: &Land, now: Moment) -> Self {
        let route = Route { state: RegionState::Electing, claim: None, lost_at: now, gain: 0 };
        Self { routes: vec![route; land.region_count()], gains: 0, ownerless: land.region_count() }
    }

    /// How `region` stands.
    #[inline]
    pub fn state(&self, region: RegionId) -> RegionState {
        self.routes[region.index()].state
    }

    /// The server that owns `region`, if it has one that can be reached.
    #[inline]
    pub fn owner(&self, region: RegionId) -> Option<ServerId> {
        match self.state(region) {
            RegionState::Owned(owner) => Some(owner),
            RegionState::Electing | RegionState::Stopped => None,
        }
    }

    /// The server that owns `region`, or last did.
    pub fn last_owner(&self, region: RegionId) -> Option<ServerId> {
        self.routes[region.index()].claim.map(|(server, _)| server)
    }

    /// The forced recovery that `region`'s last owner had committed, or 0.
    pub fn lineage(&self, region: RegionId) -> u64 {
        self.routes[region.index()].claim.map_or(0, |(_, tenure)| tenure.lineage)
    }

    /// Whether every region has an owner.
    pub fn are_all_owned(&self) -> bool {
        self.ownerless == 0
    }

    /// Each region that has an owner, with that owner.
    pub fn owners(&self) -> impl Iterator<Item = (RegionId, ServerId)> {
        self.regions().filter_map(|region| Some((region, self.owner(region)?)))
    }

    /// Those of them that have gained their owners since an `older` table. That may be the same
    /// server again, which has won its region back or is in reach again.
    pub fn new_owners(&self, older: &Self) -> impl Iterator<Item = (RegionId, ServerId)> {
        let seen = older.gains;
        self.owners().filter(move |(region, _)| self.routes[region.index()].gain > seen)
    }

    fn regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.routes.len() as u32).map(RegionId)
    }

    /// Whether a claim is news, and not that of a deposed owner.
    pub(crate) fn yields_to(&self, region: RegionId, server: ServerId, tenure: Tenure) -> bool {
        let route = &self.routes[region.index()];
        let Some((last, newest)) = route.claim else { return true };
        match route.state {
            RegionState::Owned(_) => tenure > newest,
            RegionState::Electing => tenure > newest || (last, newest) == (server, tenure),
            // A deposed owner has stepped down by now. So this is an only copy, whose stamps have gone back.
            RegionState::Stopped => tenure.lineage >= newest.lineage,
        }
    }

    pub(crate) fn gain_owner(&mut self, region: RegionId, server: ServerId, tenure: Tenure) {
        self.ownerless -= usize::from(self.owner(region).is_none());
        self.gains += 1;
        let route = &mut self.routes[region.index()];
        (route.state, route.claim) = (RegionState::Owned(server), Some((server, tenure)));
        route.gain = self.gains;
    }

    pub(crate) fn lose_owner(&mut self, now: Moment, region: RegionId) {
        debug_assert!(self.owner(region).is_some(), "{region} has no owner to lose");
        let route = &mut self.routes[region.index()];
        (route.state, route.lost_at) = (RegionState::Electing, now);
        self.ownerless += 1;
    }

    /// The regions whose elections have taken too long by `now`.
    pub(crate) fn overdue(&self, now: Moment) -> impl Iterator<Item = RegionId> {
        self.regions().take_while(|_| !self.are_all_owned()).filter(move |region| {
            let route = &self.routes[region.index()];
            route.state == RegionState::Electing
                && now - route.lost_at >= timing::REGION_STOPPED_AFTER
        })
    }

    pub(crate) fn stop(&mut self, region: RegionId) {
        self.routes[region.index()].state = RegionState::Stopped;
    }
}
