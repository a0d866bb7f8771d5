//! Exchanges claims with the other servers, and keeps the table.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use meridian_world::{Backoff, Land, Moment, RegionId, ServerId};

use crate::{Claims, RoutingTable, Tenure};

/// Claims are sent when they change, when they are asked for, and after a known loss. In case a loss goes
/// unnoticed, one peer after another is sent them again at this pace, in a cluster of any size.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// One host's knowledge of who owns what.
#[derive(Debug)]
pub struct Router {
    me: ServerId,
    incarnation: u64,
    revision: u64,
    own: BTreeMap<RegionId, Tenure>,
    /// The servers in reach, and whose claims are known.
    peers: BTreeMap<ServerId, Peer>,
    /// Those that are to be sent this server's claims.
    owed: BTreeSet<ServerId>,
    /// The peer that was last sent them for no reason, and when.
    refreshed: (ServerId, Moment),
    table: Arc<RoutingTable>,
    /// The table as it was last polled.
    polled: Arc<RoutingTable>,
}

#[derive(Debug)]
enum Peer {
    /// Its claims are being asked for.
    Asked(Backoff),
    Known {
        incarnation: u64,
        revision: u64,
    },
}

impl Router {
    /// `incarnation` is random for each process.
    pub fn new(me: ServerId, incarnation: u64, land: &Land, now: Moment) -> Self {
        let table = Arc::new(RoutingTable::new(land, now));
        Self {
            me,
            incarnation,
            revision: 0,
            own: BTreeMap::new(),
            peers: BTreeMap::new(),
            owed: BTreeSet::new(),
            refreshed: (me, now),
            polled: table.clone(),
            table,
        }
    }

    /// How each region stands now.
    pub fn table(&self) -> &Arc<RoutingTable> {
        &self.table
    }

    /// This server has committed its first entry as `region`'s owner.
    pub fn claim(&mut self, now: Moment, region: RegionId, tenure: Tenure) {
        self.own.insert(region, tenure);
        self.announce(now);
    }

    /// This server is no longer `region`'s owner.
    pub fn resign(&mut self, now: Moment, region: RegionId) {
        if self.own.remove(&region).is_some() {
            self.announce(now);
        }
    }

    fn announce(&mut self, now: Moment) {
        self.revision += 1;
        self.owed.extend(self.peers.keys());
        self.believe(now, self.me, &self.own_claims());
    }

    fn own_claims(&self) -> Vec<(RegionId, Tenure)> {
        self.own.iter().map(|(&region, &tenure)| (region, tenure)).collect()
    }

    /// These are all the other servers that can be reached, in rising order.
    pub fn set_reachable(&mut self, now: Moment, servers: &[ServerId]) {
        let lost = self.peers.extract_if(.., |server, _| servers.binary_search(server).is_err());
        for (server, _) in Vec::from_iter(lost) {
            self.owed.remove(&server);
            self.believe(now, server, &[]);
        }
        for &server in servers {
            self.peers.entry(server).or_insert_with(|| {
                self.owed.insert(server);
                let mut backoff = Backoff::default();
                backoff.take_turn(now);
                Peer::Asked(backoff)
            });
        }
    }

    /// Something that was sent to `server` may have been lost.
    pub fn handle_loss(&mut self, server: ServerId) {
        self.owed.extend(self.peers.contains_key(&server).then_some(server));
    }

    /// Takes another server's claims. One that is out of reach is asked again when it is back.
    pub fn handle_claims(&mut self, now: Moment, from: ServerId, claims: &Claims) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        if claims.wants_reply {
            self.owed.insert(from);
        }
        let Claims { incarnation, revision, .. } = *claims;
        let is_overtaken = matches!(*peer, Peer::Known { incarnation: same, revision: newer }
            if same == incarnation && newer > revision);
        if !is_overtaken {
            *peer = Peer::Known { incarnation, revision };
            self.believe(now, from, &claims.regions);
        }
    }

    /// `server` owns these `regions`, which are in rising order, and no others.
    fn believe(&mut self, now: Moment, server: ServerId, regions: &[(RegionId, Tenure)]) {
        let is_given_up = |(region, owner): &(RegionId, ServerId)| {
            *owner == server && regions.binary_search_by_key(region, |it| it.0).is_err()
        };
        for (region, _) in Vec::from_iter(self.table.owners().filter(is_given_up)) {
            Arc::make_mut(&mut self.table).lose_owner(now, region);
        }
        for &(region, tenure) in regions {
            if self.table.yields_to(region, server, tenure) {
                Arc::make_mut(&mut self.table).gain_owner(region, server, tenure);
            }
        }
    }

    /// Call it at every step.
    pub fn handle_tick(&mut self, now: Moment) {
        for region in Vec::from_iter(self.table.overdue(now)) {
            Arc::make_mut(&mut self.table).stop(region);
        }
        for (&server, peer) in &mut self.peers {
            if let Peer::Asked(backoff) = peer
                && backoff.take_turn(now)
            {
                self.owed.insert(server);
            }
        }
        let (last, then) = self.refreshed;
        if now - then >= REFRESH_INTERVAL {
            let later = self.peers.range(ServerId(last.0.saturating_add(1))..);
            let next = later.chain(&self.peers).next().map(|(server, _)| *server);
            self.refreshed = (next.unwrap_or(last), now);
            self.owed.extend(next);
            self.believe(now, self.me, &self.own_claims());
        }
    }

    /// The next claims to send, and to whom.
    pub fn poll_claims(&mut self) -> Option<(ServerId, Claims)> {
        let to = self.owed.pop_first()?;
        let Self { incarnation, revision, .. } = *self;
        let wants_reply = matches!(self.peers[&to], Peer::Asked(_));
        Some((to, Claims { incarnation, revision, regions: self.own_claims(), wants_reply }))
    }

    /// If the table has changed since the last call, returns the one from before.
    pub fn poll_change(&mut self) -> Option<Arc<RoutingTable>> {
        let has_changed = !Arc::ptr_eq(&self.table, &self.polled);
        has_changed.then(|| std::mem::replace(&mut self.polled, self.table.clone()))
    }
}
