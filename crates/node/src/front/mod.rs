//! The half of a server that faces clients.

mod access;
mod arrival;
mod connection;
mod counters;
mod crowds;
mod effort;
mod feeds;
mod frames;
mod gateway;
mod greeting;
mod ground;
#[cfg(test)]
mod hostile_tests;
mod inspection;
mod load;
mod pace;
mod parting;
mod recipients;
mod requests;
mod review;
mod seal;
mod seating;
mod strain;
mod team;
#[cfg(test)]
mod tests;
mod track;
mod writers;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use meridian_access::{Accounts, Authenticator};
use meridian_feed::{Delivery, Mirror};
use meridian_placement::Map;
use meridian_view::{Key, View};
use meridian_world::{Moment, RegionId, ServerId, Stamp};

use self::{
    arrival::Arrival,
    connection::Connections,
    effort::Effort,
    frames::Desk,
    gateway::{Gateway, Order},
    recipients::Recipients,
    seal::Seal,
    seating::Seating,
    strain::Strain,
};
pub use self::{
    connection::{ConnectionId, Outlet},
    counters::{CrowdCounters, FrontCounters},
    frames::{Inline, Workers},
    strain::Relief,
};
use crate::{
    Settings, ToFront, ToHost,
    message::{ForFront, ForHost, Instruction, News, Presence},
};

/// One server's clients: their sessions, their changes and their viewers.
pub struct Front<O> {
    settings: Settings,
    map: Arc<Map>,
    /// The highest stamp heard of.
    clock: Stamp,
    /// At least as high as anything that any viewer here has been shown, here or before.
    floor: Stamp,
    /// What even a viewer that brings no floor is held to.
    least_floor: Stamp,
    /// When the front last ran, and its clock then.
    last_awake: (Moment, Stamp),
    seal: Seal,
    /// It matters only to tokens and caps, and may jump.
    wall_clock: Stamp,
    authenticator: Authenticator,
    accounts: Accounts,
    last_writer: u64,
    connections: Connections<O>,
    /// Viewers that may hold objects of which the mirror has yet to hear.
    arrivals: Vec<(ConnectionId, Arrival)>,
    /// Viewers that may have no avatar to see from.
    adrift: Vec<ConnectionId>,
    gateway: Gateway,
    seating: Seating,
    strain: Strain,
    effort: Effort,
    spare_redirects: usize,
    /// How many more changes heavy writers may bring before the next step.
    spare_intake: usize,
    /// What the feeds have brought since the last step.
    deliveries: Vec<(ServerId, Delivery)>,
    mirror: Mirror<Key>,
    view: View,
    desks: Vec<Desk>,
    /// The size of all of a step's frames, smoothed.
    sent_bytes_a_step: u64,
    steps: usize,
    next_step: Moment,
    to_host: VecDeque<ToHost>,
    closed: Vec<O>,
    counters: FrontCounters,
}

impl<O: Outlet> Front<O> {
    /// A front with no clients, and nothing mirrored yet.
    pub fn new(settings: &Settings, map: Arc<Map>, now: Moment) -> Self {
        let mut mirror = Mirror::new(&map.world.land, settings.incarnation);
        mirror.set_publishers(now, &[settings.me]);
        let step = settings.view.step_length();
        Self {
            settings: settings.clone(),
            clock: Stamp(0),
            floor: Stamp(0),
            least_floor: Stamp(0),
            last_awake: (now, Stamp(0)),
            seal: Seal::new(&settings.secret, map.cluster),
            wall_clock: Stamp(0),
            authenticator: Authenticator::new(settings.token_keys.clone(), &map.world.name),
            accounts: Accounts::new(settings.caps),
            last_writer: settings.incarnation,
            connections: Connections::new(),
            arrivals: Vec::new(),
            adrift: Vec::new(),
            gateway: Gateway::new(settings.me, map.world.land, settings.incarnation),
            seating: Seating::new(settings.me, map.clone(), settings.comfortable_load_bytes),
            strain: Strain::new(step, settings.view.steps_per_tick),
            effort: Effort::new(step),
            spare_redirects: 0,
            spare_intake: pace::CHANGES_PER_STEP,
            deliveries: Vec::new(),
            mirror,
            view: View::new(&map.world, settings.view),
            desks: Vec::new(),
            sent_bytes_a_step: 0,
            steps: 0,
            next_step: now.next_beat(step, Duration::ZERO),
            to_host: VecDeque::new(),
            closed: Vec::new(),
            counters: FrontCounters::default(),
            map,
        }
    }

    /// The directory has a new map.
    pub fn handle_map(&mut self, now: Moment, map: Arc<Map>) {
        self.seating.set_map(now, map.clone());
        if std::mem::replace(&mut self.map, map).members != self.map.members {
            for connection in self.connections.iter_mut() {
                let Some(session) = &connection.session else { continue };
                connection.notice.servers = self.seating.fallbacks(session.place());
            }
        }
    }

    /// This server's host has something to say.
    pub fn handle_host(&mut self, now: Moment, ToFront { clock, news }: ToFront) {
        self.clock = self.clock.max(clock);
        match news {
            News::Message(from, sent, ForFront::Feed(delivery)) => {
                let lag_us = self.clock.max(self.wall_clock).0.saturating_sub(sent.0);
                self.counters.feed_lag.record(Duration::from_micros(lag_us));
                self.deliveries.push((from, delivery));
            }
            News::Message(_, _, ForFront::Answers { batch, answers }) => {
                let (connections, world) = (&mut self.connections, &self.map.world);
                let mut clients = Recipients {
                    now,
                    connections,
                    view: &self.view,
                    world,
                    adrift: &mut self.adrift,
                };
                self.gateway.handle_answers(now, batch, answers, &mut clients);
            }
            News::Message(from, _, ForFront::Usage(usage)) => {
                if let Some(answer) = self.accounts.handle_usage(now, usage) {
                    self.tell_host(Instruction::ShareUsage(from, answer));
                }
            }
            News::Loss(server) => self.mend_loss(now, server),
            News::Peers(peers) => self.handle_peers(now, peers),
        }
    }

    fn handle_peers(&mut self, now: Moment, peers: Vec<(ServerId, Presence)>) {
        let servers = peers.iter().map(|(server, _)| *server).chain([self.settings.me]);
        self.mirror.set_publishers(now, &servers.collect::<Vec<_>>());
        if !self.seating.is_hard_pressed() {
            if self.seating.peers().any(|old| peers.iter().all(|(new, _)| *new != old)) {
                self.view.expect_late_changes();
            }
            if !self.is_fed_by_all() && !self.strain.is_strained() {
                self.view.note_outage();
            }
        }
        let was_cut_off = self.seating.is_cut_off();
        self.seating.set_peers(now, peers);
        if was_cut_off && !self.seating.is_cut_off() {
            self.gateway.forget_outages();
        }
    }

    /// What the wall clock reads, which matters only to tokens and caps. It may jump.
    pub fn handle_wall_clock(&mut self, wall_clock: Stamp) {
        self.wall_clock = wall_clock;
    }

    /// A client has connected.
    pub fn handle_connect(&mut self, now: Moment, outlet: O) -> ConnectionId {
        self.connections.insert(now, outlet)
    }

    /// A hint that these clients have sent something. All that is kept for each is cold, and this
    /// lets the cache misses overlap.
    pub fn expect(&self, ids: &[ConnectionId]) {
        ids.iter().for_each(|&id| self.connections.prefetch(id));
        self.gateway.writers.expect_more_from(ids);
    }

    /// A client has sent a message. If it is bad, the connection ends with the reason.
    pub fn handle_message(&mut self, now: Moment, id: ConnectionId, message: &[u8]) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        let heard_at = std::mem::replace(&mut connection.heard_at, now);
        if self.seating.is_back_since(now, heard_at) {
            // This is seconds of changes from a client that has most likely gone, and has sent them
            // again elsewhere. All clients' together would hold up every region.
            self.redirect(now, id, self.settings.me);
            self.end(now, id, None);
        } else if let Err(farewell) = self.serve(now, id, message) {
            self.end(now, id, Some(farewell));
        }
    }

    /// The way to a client, while its connection is open.
    pub fn outlet_mut(&mut self, id: ConnectionId) -> Option<&mut O> {
        self.connections.get_mut(id).map(|connection| &mut connection.outlet)
    }

    /// Whether the client may be in the middle of changing server, and should be read at once.
    pub fn is_arriving(&self, id: ConnectionId) -> bool {
        let session = self.connections.get(id).map(|connection| &connection.session);
        session.is_some_and(|s| s.as_ref().is_none_or(|s| s.watching_since.is_none()))
    }

    /// When to call [`Front::step`] next.
    pub fn next_step(&self) -> Moment {
        self.next_step
    }

    /// Takes in the feeds, and sends the frames that are due to their viewers.
    pub fn step(&mut self, now: Moment, workers: &impl Workers) {
        self.take_feeds(now);
        self.notice_stall(now);
        self.forward(now);
        self.steps += 1;
        self.keep_time(now);
        self.make_rounds(now);
        self.settle_arrivals(now);
        self.write_frames(now, workers);
        self.tend_feeds(now);
    }

    /// Sends clients' changes to their regions. [`Front::step`] does so too, for regions that it
    /// finds to have new owners. A shell that calls this and [`Front::poll_host`] first lets the
    /// changes be committed during the step.
    pub fn forward(&mut self, now: Moment) {
        let owners: Vec<_> = self.mirror.drain_new_owners().collect();
        if !owners.is_empty() {
            owners.iter().for_each(|&(region, owner)| self.gateway.handle_new_owner(region, owner));
            // An owner that has won its region back has dropped what came meanwhile.
            owners.iter().for_each(|&(_, owner)| self.mend_loss(now, owner));
            self.tell_host(Instruction::Owners { owners, are_new: true });
        }
        let (connections, world) = (&mut self.connections, &self.map.world);
        let mut clients =
            Recipients { now, connections, view: &self.view, world, adrift: &mut self.adrift };
        let batches = self.gateway.flush((now, self.clock), |r| self.mirror.owner(r), &mut clients);
        self.dispatch(batches);
    }

    fn mend_loss(&mut self, now: Moment, server: ServerId) {
        let copies = self.gateway.handle_loss((now, self.clock), server);
        self.dispatch(copies);
    }

    fn dispatch(&mut self, orders: Vec<Order>) {
        for (owner, region, command) in orders {
            let command = command.encode().into();
            self.tell_host(Instruction::Send(owner, ForHost::Propose(region, command)));
        }
    }

    /// The next thing to tell this server's host.
    pub fn poll_host(&mut self) -> Option<ToHost> {
        self.to_host.pop_front()
    }

    /// Whether this server takes viewers.
    pub fn is_open(&self) -> bool {
        self.seating.is_open()
    }

    /// Whether this server takes viewers, agrees with the others on who does, and is fed by
    /// every region.
    pub fn is_ready(&self) -> bool {
        self.seating.is_settled() && self.is_fed_by_all()
    }

    fn is_fed_by_all(&self) -> bool {
        self.owners().count() == self.map.world.land.region_count()
    }

    /// Each region that has an owner, as far as this server can tell.
    pub fn owners(&self) -> impl Iterator<Item = (RegionId, ServerId)> {
        self.map
            .world
            .land
            .regions()
            .filter_map(|region| Some((region, self.mirror.owner(region)?)))
    }

    /// The regions that have had no owner for longer than any failover takes.
    pub fn stopped_regions(&self) -> impl Iterator<Item = RegionId> {
        self.mirror.stopped_regions()
    }

    /// What has been done so far, and how things stand.
    pub fn counters(&self) -> FrontCounters {
        FrontCounters {
            retried_batches: self.gateway.retries,
            misses: self.gateway.misses,
            feed_gaps: self.mirror.gaps(),
            crowds: self.seating.crowd_counters(),
            relief: self.strain.relief(),
            connections: self.connections.len(),
            waiting_errands: self.gateway.waiting,
            mirrored_objects: self.mirror.object_count(),
            ..self.counters
        }
    }

    fn tell_host(&mut self, instruction: Instruction) {
        self.to_host.push_back(ToHost { clock: self.clock, instruction });
    }
}
