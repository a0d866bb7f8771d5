//! Which server serves the viewers that stand where, and so what this one must mirror.
//!
//! Every server works this out for itself from the map and from heartbeats. They may briefly
//! disagree, which costs a redirect or two: any server can serve any viewer, by mirroring more.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use meridian_feed::Interest;
use meridian_placement::{Map, Standing};
use meridian_world::{Area, Land, Moment, Place, RegionId, ServerId};

use super::{CrowdCounters, crowds::Crowds, ground::Ground};
use crate::message::{Presence, Work};

/// A viewer stays with its server this far past the border, so that pacing along one costs nothing.
const KEEP_MM: u32 = 24_000;
/// The mirror goes this much further, to cover the time that a change of server takes.
const SLACK_MM: u32 = 24_000;
/// A server that has just come back gets no viewers until it has stayed this long.
const PROBATION: Duration = Duration::from_millis(1500);
/// A server that was stalled or cut off for longer has lost its viewers, and has logs to catch up on.
/// It rests for half as long as it was away, so that they don't come back to a busy machine.
const ABSENCE: Duration = Duration::from_millis(1500);
const LONGEST_REST: Duration = Duration::from_secs(3);
/// Viewers follow a new map only after this long. By then every server has it, and those that are
/// to get viewers have served their probation and mirror what the viewers see.
const NOTICE: Duration = Duration::from_secs(2);
/// After this many detours, a client is no longer sent to the same server.
pub(super) const DETOURS_A_SERVER: u32 = 3;
/// Keeping one of a crowd takes the crowd's whole feed, which its owner can't send to every server.
const DETOURS_IN_A_CROWD: u32 = 30;
/// Well within the notice.
const REVIEWS_TO_COVER: usize = 8;

pub(super) struct Seating {
    me: ServerId,
    map: Arc<Map>,
    /// Earlier maps, oldest first, each with the moment until which the seats go by it.
    outgoing: VecDeque<(Moment, Arc<Map>)>,
    /// Each reachable peer: since when it has been open, and what it last said.
    peers: BTreeMap<ServerId, (Option<Moment>, Presence)>,
    /// Peers that have served their probation.
    trusted: Vec<ServerId>,
    is_open: bool,
    is_cut_off: bool,
    /// The last step at which it wasn't cut off.
    present_at: Option<Moment>,
    rests_until: Moment,
    /// For each region, the server for its viewers.
    seats: Vec<ServerId>,
    crowds: Crowds,
    ground: Ground,
}

impl Seating {
    pub fn new(me: ServerId, map: Arc<Map>, comfort: Work) -> Self {
        let seats = vec![me; map.world.land.region_count()];
        let mut seating = Self {
            me,
            map,
            outgoing: VecDeque::new(),
            peers: BTreeMap::new(),
            trusted: Vec::new(),
            is_open: false,
            is_cut_off: false,
            present_at: None,
            rests_until: Moment(0),
            seats,
            crowds: Crowds::new(me, comfort),
            ground: Ground::default(),
        };
        seating.count_domains();
        seating
    }

    pub fn set_map(&mut self, now: Moment, map: Arc<Map>) {
        self.outgoing.push_back((now + NOTICE, std::mem::replace(&mut self.map, map)));
    }

    pub fn set_peers(&mut self, now: Moment, peers: Vec<(ServerId, Presence)>) {
        let since = |id| self.peers.get(&id).and_then(|(since, _)| *since).unwrap_or(now);
        let peers =
            peers.into_iter().map(|(id, said)| (id, (said.is_open.then(|| since(id)), said)));
        self.peers = peers.collect();
        self.count_domains();
    }

    /// Works the seats out again. `is_fed` says whether the mirror has all that it asked for,
    /// and `delivered` is the newest revision of the interest that it has in full.
    pub fn review(&mut self, now: Moment, is_fed: bool, delivered: Option<u64>) {
        self.outgoing.retain(|(until, _)| now < *until);
        let is_willing = self.is_serving(self.me) && !self.is_cut_off() && now >= self.rests_until;
        self.is_open = is_willing && (self.is_open || is_fed);
        let is_proven = |since: &Option<Moment>| since.is_some_and(|then| now - then >= PROBATION);
        let proven =
            self.peers.iter().filter(|(_, (since, _))| is_proven(since)).map(|(id, _)| *id);
        self.trusted = proven.filter(|&id| self.is_serving(id)).collect();

        let mut open = self.trusted.clone();
        open.extend(self.is_open.then_some(self.me));
        open.sort_unstable();
        for region in self.land().regions() {
            let placed = self.map_in_force().servers_of(region).iter().copied();
            let is_trusted = |id: &ServerId| self.trusted.binary_search(id).is_ok();
            let claimant =
                placed.clone().find(|id| is_trusted(id) || (*id == self.me && is_willing));
            let stand_in = || placed.clone().find(is_trusted).or(self.any_trusted(region.0.into()));
            let seat = if self.is_open { claimant } else { stand_in() };
            let seat = seat.or_else(|| pick(&open, region.0.into()));
            self.seats[region.index()] = seat.unwrap_or(self.me);
            if claimant == Some(self.me) {
                self.ground.cover(now, region);
            }
        }
        if is_willing {
            self.cover_coming_regions(now);
        }
        self.review_crowds(now, delivered);
        self.ground.give_up_the_unneeded(now);
    }

    /// Call it at every step. Reviews are too far apart: under strain they would pass for absences.
    pub fn note_presence(&mut self, now: Moment) {
        if !self.is_cut_off
            && let Some(absence) = self.present_at.replace(now).map(|then| now - then)
            && absence > ABSENCE
        {
            self.rests_until = now + LONGEST_REST.min(absence / 2);
        }
    }

    /// Whether this server is just back from an absence, which may have begun after `then`.
    pub fn is_back_since(&self, now: Moment, then: Moment) -> bool {
        let has_just_woken = self.present_at.is_some_and(|present| now - present > ABSENCE);
        now - then > ABSENCE && !self.is_cut_off && (has_just_woken || now < self.rests_until)
    }

    /// Mirrors what the newest map brings, by degrees: all in one step would hold up its viewers.
    fn cover_coming_regions(&mut self, now: Moment) {
        let is_next = |region: &RegionId| self.map.servers_of(*region).first() == Some(&self.me);
        let (old, new): (Vec<_>, Vec<_>) =
            self.land().regions().filter(is_next).partition(|&it| self.ground.has(it));
        let share = (old.len() + new.len()).div_ceil(REVIEWS_TO_COVER);
        old.into_iter()
            .chain(new.into_iter().take(share))
            .for_each(|it| self.ground.cover(now, it));
    }

    fn review_crowds(&mut self, now: Moment, delivered: Option<u64>) {
        let peers: Vec<_> = self.trusted.iter().map(|id| (*id, &self.peers[id].1)).collect();
        let is_mirrored =
            |region| self.ground.revision(region).is_some_and(|first| Some(first) <= delivered);
        self.crowds.review(now, &peers, &self.seats, is_mirrored);
        if !self.is_open {
            self.crowds.withdraw();
        }
        for region in self.crowds.helped_regions().collect::<Vec<_>>() {
            self.ground.cover(now, region);
        }
    }

    /// Counts a client's work, once between two reviews. A viewer is at `place`.
    pub fn count(&mut self, place: Option<Place>, work: Work) {
        self.crowds.count(place.map(|place| self.region_for(place)), work);
    }

    /// A less loaded server for a client that is in the right place here, if it should go there.
    pub fn shed(
        &mut self,
        now: Moment,
        place: Option<Place>,
        work: Work,
        lot: u64,
    ) -> Option<ServerId> {
        match place {
            Some(place) => self.crowds.shed_viewer(self.region_for(place), work, lot),
            None => self.crowds.shed_writer(now, work, lot),
        }
    }

    /// Where to send a client at `place` that has failed to reach its `usual` server so many
    /// `detours` running, unless it is to be kept here.
    ///
    /// To keep it, a server must mirror its region. If every server that was asked did so, one slow
    /// server would slow a dozen. So that falls to the heirs, who would get the region anyway.
    pub fn detour(&self, usual: ServerId, place: Option<Place>, detours: u32) -> Option<ServerId> {
        let Some(turn) = (detours / DETOURS_A_SERVER).checked_sub(1) else { return Some(usual) };
        let region = self.land().region_at(place?);
        if self.ground.has(region) {
            return None;
        }
        if self.is_crowded(region) {
            return Some(usual).filter(|_| detours < DETOURS_IN_A_CROWD);
        }
        let placed = self.map_in_force().servers_of(region);
        let mut heirs = placed.iter().filter(|id| **id != usual && self.trusted.contains(id));
        heirs.nth(turn as usize).copied().filter(|_| !placed.contains(&self.me))
    }

    /// Whether `region` has too many viewers for one server.
    pub fn is_crowded(&self, region: RegionId) -> bool {
        let mut invitations = self.peers.values().flat_map(|(_, said)| &said.invitations);
        self.crowds.has_team(region) || invitations.any(|(crowded, _)| *crowded == region)
    }

    /// What to tell the other servers.
    pub fn presence(&self) -> Presence {
        self.crowds.presence(self.is_open)
    }

    pub fn is_hard_pressed(&self) -> bool {
        self.crowds.is_hard_pressed()
    }

    pub fn crowd_counters(&self) -> CrowdCounters {
        self.crowds.counters
    }

    /// For each region, the usual server for its viewers.
    pub fn seats(&self) -> &[ServerId] {
        &self.seats
    }

    /// The other servers that can be reached.
    pub fn peers(&self) -> impl Iterator<Item = ServerId> {
        self.peers.keys().copied()
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn is_leaving(&self) -> bool {
        !self.is_serving(self.me)
    }

    /// Whether this server is open, and takes every other that it can reach to be.
    pub fn is_settled(&self) -> bool {
        let serving = self.peers.keys().filter(|&&id| self.is_serving(id));
        self.is_open && serving.count() == self.trusted.len() && self.outgoing.is_empty()
    }

    /// Where a client belongs, unless that is here. A viewer is at `place`. Where any server would
    /// do, `lot` chooses.
    pub fn better_server(&self, place: Option<Place>, lot: u64) -> Option<ServerId> {
        if self.is_cut_off() {
            return pick(&self.lost_elsewhere(), lot);
        }
        let Some(place) = place else {
            return self.any_trusted(lot).filter(|_| self.is_leaving());
        };
        let region =
            Some(self.land().region_at(place)).filter(|_| self.seat_near(place).is_none())?;
        self.crowds.server_for(region, lot).or(Some(self.seats[region.index()]))
    }

    /// Keeps the mirror wide enough for a viewer at `place`, widening it only if `insist`.
    /// Returns whether it is wide enough.
    pub fn accommodate(&mut self, now: Moment, place: Place, insist: bool) -> bool {
        let region = self.region_for(place);
        let is_accommodated = insist || self.ground.has(region);
        if is_accommodated {
            self.ground.cover(now, region);
        }
        is_accommodated
    }

    /// Whether the mirror is already wide enough for a viewer at `place`.
    pub fn mirrors(&self, place: Place) -> bool {
        self.ground.has(self.region_for(place))
    }

    /// The first revision of the interest that was wide enough for a viewer at `place`.
    pub fn revision_covering(&self, place: Place) -> Option<u64> {
        self.regions_near(place).filter_map(|region| self.ground.revision(region)).min()
    }

    /// Hands a changed interest to `apply`, which returns its revision.
    pub fn update_interest(&mut self, apply: impl FnOnce(Interest) -> u64) {
        let (land, margin_mm) = (self.land(), self.keep_mm() + SLACK_MM);
        let widened = |region| land.area_of(region).widened(margin_mm);
        self.ground.redraw(|regions| apply(Interest::new(regions.into_iter().map(widened))));
    }

    /// Other servers for a client to try if it loses this one, the likeliest first.
    pub fn fallbacks(&self, place: Option<Place>) -> Vec<String> {
        const MOST: usize = 8;
        let heirs =
            place.map_or(&[][..], |place| self.map.servers_of(self.land().region_at(place)));
        let members = &self.map.members;
        let others = members.range(self.me..).chain(members.range(..self.me)).map(|(id, _)| id);
        let ids = heirs.iter().chain(others.filter(|id| !heirs.contains(id)));
        let ids = ids.filter(|&&id| id != self.me && serves(&self.map, id)).take(MOST);
        ids.chain([&self.me]).filter_map(|id| Some(members.get(id)?.client_url.clone())).collect()
    }

    /// Whether most of the cluster is out of reach, so that viewers here would go stale.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// Majorities are made of failure domains, however many servers each has. Servers that were
    /// drained or lost are no part of them.
    fn count_domains(&mut self) {
        let domains = |is_meant: &dyn Fn(&ServerId) -> bool| {
            let members =
                self.map.members.iter().filter(|(id, _)| is_meant(id) && self.is_serving(**id));
            members.map(|(_, member)| &member.domain).collect::<BTreeSet<_>>().len()
        };
        let reached = domains(&|id| *id == self.me || self.peers.contains_key(id));
        self.is_cut_off = 2 * reached < domains(&|_| true);
    }

    /// The servers out of reach, which a client may well reach. Those of this failure domain are
    /// left out, since they most likely share this one's trouble.
    fn lost_elsewhere(&self) -> Vec<ServerId> {
        let here = self.map.members.get(&self.me).map(|member| &member.domain);
        let elsewhere = self.map.members.iter().filter(|(_, member)| Some(&member.domain) != here);
        let is_lost = |id: &ServerId| !self.peers.contains_key(id) && self.is_serving(*id);
        elsewhere.map(|(id, _)| *id).filter(is_lost).collect()
    }

    fn map_in_force(&self) -> &Map {
        self.outgoing.front().map_or(&self.map, |(_, map)| map)
    }

    /// Whether `server` takes viewers, or is about to.
    fn is_serving(&self, server: ServerId) -> bool {
        serves(self.map_in_force(), server) || serves(&self.map, server)
    }

    fn any_trusted(&self, lot: u64) -> Option<ServerId> {
        pick(&self.trusted, lot)
    }

    /// The region on whose account a viewer at `place` is here.
    fn region_for(&self, place: Place) -> RegionId {
        self.seat_near(place).unwrap_or(self.land().region_at(place))
    }

    /// A region seated or helped here that is close enough to `place` to keep a viewer.
    fn seat_near(&self, place: Place) -> Option<RegionId> {
        self.regions_near(place)
            .find(|&region| self.seats[region.index()] == self.me || self.crowds.is_helping(region))
    }

    /// The region under `place`, then those under the corners of the square that is kept around it.
    fn regions_near(&self, place: Place) -> impl Iterator<Item = RegionId> {
        let (land, Area { min, max }) = (self.land(), Area::under(place).widened(self.keep_mm()));
        let max = [0, 1].map(|axis| max[axis].min(land.area().max[axis]));
        let corners = [[place.x, place.y], min, max, [min[0], max[1]], [max[0], min[1]]];
        corners.into_iter().map(move |[x, y]| land.region_at(Place::new(x, y, 0)))
    }

    fn keep_mm(&self) -> u32 {
        KEEP_MM.min(self.land().region_side_mm / 2)
    }

    fn land(&self) -> Land {
        self.map.world.land
    }
}

fn serves(map: &Map, server: ServerId) -> bool {
    map.members.get(&server).is_some_and(|member| member.standing == Standing::Serving)
}

fn pick(servers: &[ServerId], lot: u64) -> Option<ServerId> {
    servers.get((lot % servers.len().max(1) as u64) as usize).copied()
}

#[cfg(test)]
mod tests {
    use meridian_placement::Member;
    use meridian_world::World;

    use super::*;

    const HERE: Place = Place::new(1, 1, 0);

    /// One region, on the first `serving` of five servers, which `owner` heads.
    fn map(serving: u32, owner: u32) -> Arc<Map> {
        let world = "name = ''\nregions = [1, 1]\nregion_side_m = 256\nthreshold = 0.02";
        let member = |id: u32| {
            let standing = if id < serving { Standing::Serving } else { Standing::Draining };
            let [peer_address, client_url, domain] = [id; 3].map(|id| id.to_string());
            (ServerId(id), Member { peer_address, client_url, domain, standing })
        };
        let (world, members) = (World::from_toml(world).unwrap(), (0..5).map(member).collect());
        let placement = vec![[owner, 1 - owner].map(ServerId).into_iter().collect()];
        Arc::new(Map { placement, ..Map::found(1, world, members, BTreeMap::new()) })
    }

    fn review(seating: &mut Seating, at_ms: u64) {
        let (now, other) = (Moment(at_ms * 1000), ServerId(1 - seating.me.0));
        seating.set_peers(now, vec![(other, Presence { is_open: true, ..Presence::default() })]);
        seating.note_presence(now);
        seating.review(now, true, None);
    }

    #[test]
    fn viewers_move_only_after_their_next_server_has_had_time_to_mirror_their_region() {
        let [mut old, mut new] = [0, 1].map(|me| Seating::new(ServerId(me), map(2, 0), 1 << 20));
        for seating in [&mut old, &mut new] {
            (0..=5).for_each(|at_s| review(seating, at_s * 1000));
            seating.set_map(Moment(5_000_000), map(2, 1));
            review(seating, 5100);
        }
        assert!(new.accommodate(Moment(5_100_000), HERE, false));
        assert_eq!(old.better_server(Some(HERE), 0), None);
        [6000, 7000].into_iter().for_each(|at_ms| review(&mut old, at_ms));
        assert_eq!(old.better_server(Some(HERE), 0), Some(ServerId(1)));
    }

    #[test]
    fn a_server_that_wakes_from_a_long_pause_rests_before_it_takes_viewers_again() {
        let mut seating = Seating::new(ServerId(0), map(2, 0), 1 << 20);
        let steps = [(0, true), (1000, true), (5000, false), (6000, false), (7000, true)];
        for (at_ms, is_open) in steps {
            review(&mut seating, at_ms);
            assert_eq!(seating.is_open(), is_open, "at {at_ms} ms");
        }
    }

    #[test]
    fn a_region_whose_own_servers_are_all_closed_goes_to_just_one_of_the_others() {
        let seats = [2, 3, 4].map(|me| {
            let mut seating = Seating::new(ServerId(me), map(5, 0), 1 << 20);
            let presence = |id| (ServerId(id), Presence { is_open: id > 1, ..Presence::default() });
            seating.set_peers(Moment(0), (0..5).filter(|&id| id != me).map(presence).collect());
            seating.review(Moment(0) + PROBATION, true, None);
            seating.seats()[0]
        });
        assert_eq!(seats, [ServerId(2); 3]);
    }

    #[test]
    fn servers_that_were_drained_are_not_missed() {
        for (serving, is_cut_off) in [(2, false), (5, true)] {
            let mut seating = Seating::new(ServerId(0), map(serving, 0), 1 << 20);
            review(&mut seating, 0);
            assert_eq!(seating.is_cut_off(), is_cut_off);
        }
    }
}
