//! One server's picture of who serves what, and its own part in that.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, sync::Arc};

use meridian_mesh::{Health, Load, Presence, Work};
use meridian_placement::Map;
use meridian_world::{Moment, Place, RegionId, ServerId, timing};

use crate::{
    CrowdCounters, Margins,
    assignment::Assignment,
    availability::{Availability, serves},
    crowds::Crowds,
    routes::Routes,
};

/// The most other servers that a client is told of.
const MAX_FALLBACKS: usize = 8;

/// Decides what this server mirrors, and says where any view belongs.
pub struct Balancer {
    me: ServerId,
    map: Arc<Map>,
    margins: Margins,
    /// Each reachable peer, with what it last said.
    peers: BTreeMap<ServerId, Presence>,
    /// What this server last said.
    own: Presence,
    availability: Availability,
    assignment: Assignment,
    routes: Routes,
    crowds: Crowds,
    /// Until then, the work that servers report says more about a backlog than about crowds.
    settles_at: Moment,
}

/// Whether a view should stay on this server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is here on account of this region.
    Belongs(RegionId),
    /// It should move to that server.
    Elsewhere(ServerId),
    /// No server offers its region, so it may as well stay while it can.
    Nowhere,
}

impl Balancer {
    /// A server asks for help with a crowd only above the load `comfort`.
    pub fn new(me: ServerId, map: Arc<Map>, comfort: Work) -> Self {
        let mut availability = Availability::new(me);
        availability.count_domains(&map, |_| false);
        Self {
            me,
            margins: Margins::new(map.world.land),
            peers: BTreeMap::new(),
            own: Presence::default(),
            availability,
            assignment: Assignment::new(me),
            routes: Routes::new(&map, std::iter::empty()),
            settles_at: Moment(0),
            crowds: Crowds::new(me, comfort),
            map,
        }
    }

    /// The directory has a new map.
    pub fn set_map(&mut self, map: Arc<Map>) {
        self.map = map;
        self.refresh();
    }

    /// These are all the other servers that can be reached.
    pub fn set_peers(&mut self, peers: Vec<(ServerId, Presence)>) {
        let land = self.map.world.land;
        self.peers = peers.into_iter().filter(|(_, said)| said.is_sound(&land)).collect();
        self.refresh();
    }

    fn refresh(&mut self) {
        self.availability.count_domains(&self.map, |server| self.peers.contains_key(&server));
        let peers = self.peers.iter().map(|(server, said)| (*server, said));
        self.routes = Routes::new(&self.map, peers.chain([(self.me, &self.own)]));
    }

    /// Whether this server has been found to be far slower than its peers.
    pub fn set_slow(&mut self, is_slow: bool) {
        self.availability.set_slow(is_slow);
    }

    /// A step of the front begins, with this machine at `load`.
    pub fn note_step(&mut self, now: Moment, load: Load, refuses_logins: bool) {
        (self.own.load, self.own.refuses_logins) = (load, refuses_logins);
        self.availability.note_step(now);
    }

    /// Decides again what to mirror. `is_mirrored` says whether the mirror has a region in full.
    pub fn review(&mut self, now: Moment, is_mirrored: impl Fn(RegionId) -> bool) {
        let (health, chosen) = (self.health(), self.routes.chosen());
        let is_served = |region: RegionId| chosen[region.index()].is_some();
        self.assignment.review((&self.map, health), &self.peers, is_served);
        let healthy = self.peers.iter().filter(|(_, said)| said.health == Health::Healthy);
        let healthy: Vec<_> = healthy.map(|(server, said)| (*server, said)).collect();
        let Presence { load, refuses_logins, .. } = self.own;
        let loads = self.peers.values().filter_map(Presence::working_load).chain([load]);
        if Load::median(loads) >= Load::OVERLOADED {
            self.settles_at = now + timing::SETTLING_AFTER_OVERLOAD;
        }
        let has_room = load < Load::BEHIND && now >= self.settles_at;
        self.crowds.review(now, (&healthy, has_room), chosen, &is_mirrored);
        if health < Health::Healthy {
            self.crowds.withdraw();
        }
        let (ready, loading) = self.assignment.regions().partition(|&region| is_mirrored(region));
        self.own =
            Presence { health, load, refuses_logins, ready, loading, ..self.crowds.presence() };
        self.refresh();
    }

    /// What to tell the other servers.
    pub fn presence(&self) -> &Presence {
        &self.own
    }

    /// All that this server is to mirror.
    pub fn mirrored_regions(&self) -> impl Iterator<Item = RegionId> {
        self.assignment.regions().chain(self.crowds.helped_regions())
    }

    /// Where to open a view at `place`. Among a crowd's servers, `lot` chooses.
    pub fn server_for(&self, place: Place, lot: u64) -> Option<ServerId> {
        let region = self.map.world.land.region_at(place);
        if self.is_mine(region) {
            return Some(self.me);
        }
        let helper = self.crowds.server_for(region, lot).filter(|&it| self.is_running(it));
        helper.or(self.routes.chosen()[region.index()])
    }

    /// Whether one of this server's views, at `place`, should stay.
    pub fn judge(&self, place: Place, lot: u64) -> Verdict {
        match self.margins.keeping(place).find(|&region| self.is_mine(region)) {
            Some(region) => Verdict::Belongs(region),
            None => self.server_for(place, lot).map_or(Verdict::Nowhere, Verdict::Elsewhere),
        }
    }

    fn is_mine(&self, region: RegionId) -> bool {
        self.routes.chosen()[region.index()] == Some(self.me) || self.crowds.is_helping(region)
    }

    /// Whether `server` says that it mirrors all that is seen from `place`.
    pub fn covers(&self, server: ServerId, place: Place) -> bool {
        self.margins.covering(place).any(|region| self.routes.is_offered_by(server, region))
    }

    /// What `server` last said, if it can be reached.
    pub fn presence_of(&self, server: ServerId) -> Option<&Presence> {
        if server == self.me { Some(&self.own) } else { self.peers.get(&server) }
    }

    /// Whether `server`'s views are running well, as far as this one can tell.
    pub fn is_running(&self, server: ServerId) -> bool {
        server == self.me || self.peers.get(&server).is_some_and(|it| it.health > Health::Slow)
    }

    /// Whether a view at `place` on `server` should be given up without waiting for that server.
    /// A slow view is better than none, so one stays for as long as no other server offers room.
    pub fn has_failed(&self, server: ServerId, place: Option<Place>) -> bool {
        let chosen =
            place.and_then(|it| self.routes.chosen()[self.map.world.land.region_at(it).index()]);
        !self.is_running(server) && chosen != Some(server)
    }

    /// For each region, the usual server for its views.
    pub fn view_servers(&self) -> &[Option<ServerId>] {
        self.routes.chosen()
    }

    /// The other servers that can be reached.
    pub fn peers(&self) -> impl Iterator<Item = ServerId> {
        self.peers.keys().copied()
    }

    /// How fit this server is.
    pub fn health(&self) -> Health {
        self.availability.health()
    }

    /// Whether a client might be better off elsewhere. After a blackout, no server is fitter than
    /// the others.
    pub fn may_have_a_fitter_peer(&self) -> bool {
        let health = self.health();
        health < Health::Healthy
            && (self.is_cut_off() || self.peers.values().any(|said| said.health > health))
    }

    /// Whether most of the cluster is out of reach, so that clients here would go stale.
    pub fn is_cut_off(&self) -> bool {
        self.availability.is_cut_off()
    }

    /// Whether this server's clients should all leave at once, without waiting for it.
    pub fn is_unfit(&self) -> bool {
        self.is_cut_off() || self.health() == Health::Slow
    }

    /// Whether the map wants this server's clients to go elsewhere.
    pub fn is_draining(&self) -> bool {
        self.availability.is_draining()
    }

    /// Whether this server is just back from an absence, which may have begun after `then`.
    pub fn is_back_since(&self, now: Moment, then: Moment) -> bool {
        self.availability.is_back_since(now, then)
    }

    /// Where the clients of this server might go if it is unfit or draining.
    pub fn refuges(&self) -> Vec<ServerId> {
        let domain = |server: &ServerId| self.map.members.get(server).map(|member| &member.domain);
        // Those out of reach, but for any of this failure domain, which likely share its trouble.
        let is_refuge = |server: &ServerId| match self.peers.get(server) {
            Some(said) => !self.is_cut_off() && said.health == Health::Healthy,
            None => self.is_cut_off() && domain(server) != domain(&self.me),
        };
        self.others().filter(is_refuge).collect()
    }

    /// Servers for a client to try if it loses this one.
    pub fn fallbacks(&self) -> impl Iterator<Item = ServerId> {
        self.others().take(MAX_FALLBACKS).chain([self.me])
    }

    /// The other servers that take work, starting after this one so that they are spread evenly.
    fn others(&self) -> impl Iterator<Item = ServerId> {
        let members = self.map.members.range(self.me..).chain(self.map.members.range(..self.me));
        members.map(|(id, _)| *id).filter(|&id| id != self.me && serves(&self.map, id))
    }
}

/// Load, and sharing it out.
impl Balancer {
    /// Counts work, once between two reviews: a view's under its region, and a writer's under `None`.
    pub fn count(&mut self, region: Option<RegionId>, work: Work) {
        self.crowds.count(region, work);
    }

    /// A less loaded server for a view that belongs here on account of `region`, if it should go.
    pub fn shed_viewer(&mut self, region: RegionId, work: Work, lot: u64) -> Option<ServerId> {
        self.crowds.shed_viewer(region, work, lot)
    }

    /// A less loaded server for a client that only writes, if it should go.
    pub fn shed_writer(&mut self, now: Moment, work: Work, lot: u64) -> Option<ServerId> {
        (now >= self.settles_at).then(|| self.crowds.shed_writer(now, work, lot)).flatten()
    }

    /// Whether this server has so much to do that it should take on nothing optional.
    pub fn is_hard_pressed(&self) -> bool {
        self.crowds.is_hard_pressed()
    }

    /// What it has done about crowds.
    pub fn crowd_counters(&self) -> CrowdCounters {
        self.crowds.counters
    }
}
