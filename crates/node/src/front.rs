//! The half of a server that faces clients: its sessions, gateway, views and balancer, wired together.

mod counters;
#[cfg(test)]
mod event_tests;
#[cfg(test)]
mod hostile_tests;
#[cfg(test)]
mod login_tests;
mod parts;
#[cfg(test)]
mod resume_tests;
#[cfg(test)]
mod script;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use meridian_balancer::{Balancer, OverloadLevel};
use meridian_feed::ToPublisher;
use meridian_gateway::{ConnectionId, Order};
use meridian_host::{ForFront, ForHost, Instruction, News, Peers, ToFront, ToHost};
use meridian_mesh::{Health, Load, beat_interval};
use meridian_placement::Map;
use meridian_session::{Outlet, Sessions};
use meridian_trace::Task;
use meridian_view_server::ViewServer;
use meridian_world::{Moment, RegionId, ServerId, Stamp, Timings, Workers};

pub use self::counters::FrontCounters;
use self::parts::Parts;
use crate::Settings;

/// Each session, each view and the balancer are reviewed once in this many steps.
const STEPS_PER_REVIEW: usize = 5;
const STEPS_PER_TIDY: usize = 100;
/// Either takes over a millisecond. With less of one, a second thread isn't worth waking.
const HEAVY_FEED_BYTES: usize = 64 << 10;
const MANY_READS: usize = 400;

/// One server's clients and views.
pub struct Front<O> {
    parts: Parts<O>,
    steps: usize,
    /// By the steady clock.
    next_step: Moment,
    host_load: Load,
    feed_lag: Timings,
    to_host: VecDeque<ToHost>,
}

impl<O: Outlet> Front<O> {
    /// A front with no clients, and nothing mirrored yet.
    pub fn new(settings: &Settings, map: Arc<Map>, now: Moment) -> Self {
        Self {
            parts: Parts::new(settings, map, now),
            steps: 0,
            next_step: now.next_beat(settings.view.step_length(), Duration::ZERO),
            host_load: Load::default(),
            feed_lag: Timings::default(),
            to_host: VecDeque::new(),
        }
    }

    /// The directory has a new map.
    pub fn handle_map(&mut self, now: Moment, map: Arc<Map>) {
        let now = self.parts.timeouts.advance(now);
        self.parts.balancer.set_map(map.clone());
        if std::mem::replace(&mut self.parts.map, map).members != self.parts.map.members {
            self.parts.with_sessions(now, |sessions, cx| sessions.handle_new_members(cx));
        }
    }

    /// This server's host has something to say.
    pub fn handle_host(&mut self, now: Moment, ToFront { clock, news }: ToFront) {
        let now = self.parts.timeouts.advance(now);
        let parts = &mut self.parts;
        parts.clock = parts.clock.max(clock);
        match news {
            News::Message(from, sent, ForFront::Feed(delivery)) => {
                let lag_us = parts.clock.max(parts.wall_clock).0.saturating_sub(sent.0);
                self.feed_lag.record(Duration::from_micros(lag_us));
                parts.views.handle_delivery(from, delivery);
            }
            News::Message(_, _, ForFront::Answers { batch, answers }) => {
                parts.with_gateway(now, |gateway, to| {
                    gateway.handle_answers(now, batch, answers, to)
                });
            }
            News::Message(from, _, ForFront::Usage(usage)) => {
                if let Some(answer) = parts.sessions.accounts_mut().handle_usage(now, from, usage) {
                    self.tell_host(Instruction::ShareUsage(from, answer));
                }
            }
            News::Message(from, _, ForFront::RollCall(call)) => {
                let answer = call.answer(|session| parts.sessions.gone_for(now, session));
                self.tell_host(Instruction::Send(from, ForHost::RollCall(answer)));
            }
            News::Loss(server) => self.mend_loss(now, server),
            News::Peers(peers) => self.handle_peers(now, peers),
        }
    }

    fn handle_peers(
        &mut self,
        now: Moment,
        Peers { reachable: peers, host_load, median_load, is_slow }: Peers,
    ) {
        self.host_load = host_load;
        self.parts.balancer.set_slow(is_slow);
        self.parts.timeouts.set_stretch(median_load.stretch());
        self.parts.sessions.set_stretch(median_load.stretch());
        let is_fed_by_all = self.is_fed_by_all();
        let Parts { me, views, balancer, gateway, relay, overload, .. } = &mut self.parts;
        let servers: Vec<_> = peers.iter().map(|(server, ..)| *server).chain([*me]).collect();
        views.set_publishers(now, &servers);
        relay.set_routes(now, peers.iter().map(|(server, first_hop, _)| (*server, *first_hop)));
        if !balancer.is_hard_pressed() {
            if balancer.peers().any(|old| !servers.contains(&old)) {
                views.view_mut().expect_late_changes();
            }
            if !is_fed_by_all && !overload.is_overloaded() {
                views.view_mut().note_outage();
            }
        }
        let was_cut_off = balancer.is_cut_off();
        balancer.set_peers(peers.into_iter().map(|(server, _, said)| (server, said)).collect());
        if was_cut_off && !balancer.is_cut_off() {
            gateway.forget_outages();
        }
    }

    /// A packet has come from another server's front.
    pub fn handle_packet(&mut self, now: Moment, from: ServerId, packet: Bytes) {
        let now = self.parts.timeouts.advance(now);
        self.parts.handle_packet(now, from, packet);
    }

    /// What the wall clock reads, which matters only to tokens and caps. It may jump.
    pub fn handle_wall_clock(&mut self, wall_clock: Stamp) {
        self.parts.wall_clock = wall_clock;
    }

    /// A client's WebSocket is open.
    pub fn handle_connect(&mut self, now: Moment, outlet: O) -> ConnectionId {
        let now = self.parts.timeouts.advance(now);
        self.parts.with_sessions(now, |sessions, cx| sessions.handle_connect(cx, outlet))
    }

    /// A client has sent a message. If it is bad, the connection ends with the reason.
    pub fn handle_message(&mut self, now: Moment, id: ConnectionId, message: &[u8]) {
        let now = self.parts.timeouts.advance(now);
        self.parts.with_sessions(now, |sessions, cx| sessions.handle_message(cx, id, message));
        self.parts.deliver(now);
    }

    /// A client has sent other things than messages, such as pings, which were as much work as so
    /// many `messages`. If that is too much, the connection ends with the reason.
    pub fn handle_overhead(&mut self, now: Moment, id: ConnectionId, messages: usize) {
        let now = self.parts.timeouts.advance(now);
        self.parts.with_sessions(now, |sessions, cx| sessions.handle_overhead(cx, id, messages));
        self.parts.deliver(now);
    }

    /// A client has gone. Its avatar stays for the grace period.
    pub fn handle_disconnect(&mut self, now: Moment, id: ConnectionId) -> Option<O> {
        let now = self.parts.timeouts.advance(now);
        let outlet =
            self.parts.with_sessions(now, |sessions, cx| sessions.handle_disconnect(cx, id));
        self.parts.deliver(now);
        outlet
    }

    /// How long the last step took, with the reading before it, and for how much of that its thread
    /// had a CPU.
    pub fn handle_step_time(&mut self, took: Duration, worked: Duration) {
        self.parts.overload.note_step_time(took);
        self.parts.threading.note_step(took, worked);
    }

    /// When to call [`Front::step`] next.
    pub fn next_step(&self) -> Moment {
        self.next_step
    }

    /// Takes in the feeds, and sends the frames that are due to their viewers.
    pub fn step(&mut self, real_now: Moment, workers: &impl Workers) {
        self.step_in_parts(real_now, workers, |_| {});
    }

    /// The same, for a shell that times each part of a step. `done` is told as each one ends.
    pub fn step_in_parts(
        &mut self,
        real_now: Moment,
        workers: &impl Workers,
        mut done: impl FnMut(Task),
    ) {
        let now = self.parts.timeouts.advance(real_now);
        let load = self.measure_load(now);
        let Parts { views, balancer, clock, overload, .. } = &mut self.parts;
        let slowdown = f32::from(overload.load().0) / 100.0;
        views.view_mut().set_overload(overload.is_overloaded().then_some(slowdown));
        views.note_step(now, *clock, balancer.health());
        views.take_feeds(now);
        done(Task::Feeds);
        let grants = Vec::from_iter(views.mirror().grants());
        self.tell_feeds(grants);
        self.forward(real_now);
        self.steps += 1;
        let missed = self.keep_time(real_now);
        self.review_cluster(now, load);
        self.parts.make_rounds(now, (self.steps, STEPS_PER_REVIEW), missed);
        done(Task::Reviewing);
        self.parts.write_frames(now, workers);
        done(Task::Frames);
        if self.parts.look_up_missing_objects(now) {
            // A viewer's deadline is running, so they can't wait for the next step.
            self.forward(now);
        }
        self.ask_feeds(now);
    }

    /// Returns the front's own load.
    fn measure_load(&mut self, now: Moment) -> Load {
        let Parts { timeouts, overload, gateway, balancer, views, .. } = &mut self.parts;
        overload.note_step(timeouts.real_now(), Sessions::<O>::has_backlog(gateway));
        let (has_line, is_line_full) = views.arrival_pressure();
        let refuses_logins = is_line_full || overload.level() >= OverloadLevel::RefusingLogins;
        // A step that left new views waiting had more to do than fitted in it.
        let load = overload.load().max(if has_line { Load::BEHIND } else { Load(0) });
        balancer.note_step(now, load.max(self.host_load), refuses_logins);
        load
    }

    /// Whether a step that began `now` would be a whole tick late.
    ///
    /// Such a step does no more than one step's work: it serves one share of the viewers, and reads
    /// one share of the clients. So however short of CPU a server is, its steps stay small, and
    /// what has piled up for a client meanwhile is dealt with all together, which is cheaper.
    fn is_far_behind(&self, now: Moment) -> bool {
        now - self.next_step >= self.parts.config.step_length() * self.parts.config.steps_per_tick
    }

    /// Plans the next step, and returns how many were missed.
    ///
    /// Steps are the view's clock. After a hiccup, all the viewers who were due meanwhile are served
    /// at once. A server that is far behind lets the time go, but for half a tick that it makes up
    /// next if it can.
    fn keep_time(&mut self, now: Moment) -> usize {
        let (step, is_far_behind) = (self.parts.config.step_length(), self.is_far_behind(now));
        let missed = ((now - self.next_step).as_micros() / step.as_micros()) as u32;
        let (made_up, put_off) =
            if is_far_behind { (0, 1 + self.parts.config.steps_per_tick / 2) } else { (missed, 0) };
        self.next_step = self.next_step + step * (1 + missed - put_off);
        (0..made_up).for_each(|_| self.parts.views.view_mut().step(&mut []));
        missed as usize
    }

    /// Decides what to mirror, and tells the host and the other servers how this one stands.
    fn review_cluster(&mut self, now: Moment, load: Load) {
        let Parts { me, views, balancer, gateway, sessions, map, .. } = &mut self.parts;
        // A server that has just woken must not repeat the offer that it made before its pause.
        let is_review_due =
            self.steps % STEPS_PER_REVIEW == 1 || balancer.health() < balancer.presence().health;
        if is_review_due {
            views.reassign(now, balancer);
        }
        let mut instructions = Vec::new();
        // The host would take a slow front for a stuck one, and have its viewers served elsewhere.
        if is_review_due || load >= Load::BEHIND {
            instructions.push(Instruction::Announce(balancer.presence().clone(), load));
        }
        let usage = sessions.accounts_mut().poll_usage(now, balancer.peers().chain([*me]));
        instructions
            .extend(usage.into_iter().map(|(to, usage)| Instruction::ShareUsage(to, usage)));
        if self.steps.is_multiple_of(STEPS_PER_TIDY) {
            gateway.tidy(now);
            sessions.tidy(now, &map.world);
            instructions
                .push(Instruction::Owners { owners: self.owners().collect(), are_new: false });
        }
        instructions.into_iter().for_each(|instruction| self.tell_host(instruction));
    }

    /// Sends clients' changes to their regions. [`Front::step`] does so too, for regions that it
    /// finds to have new owners. A shell that calls this and [`Front::poll_host`] first lets the
    /// changes be committed during the step.
    pub fn forward(&mut self, now: Moment) {
        let now = self.parts.timeouts.advance(now);
        let owners = self.parts.views.drain_new_owners();
        if !owners.is_empty() {
            owners
                .iter()
                .for_each(|&(region, owner)| self.parts.gateway.handle_new_owner(region, owner));
            // An owner that has won its region back has dropped what came meanwhile.
            owners.iter().for_each(|&(_, owner)| self.mend_loss(now, owner));
            self.tell_host(Instruction::Owners { owners, are_new: true });
        }
        let clock = self.parts.clock;
        let batches = self.parts.with_gateway(now, |gateway, to| gateway.flush((now, clock), to));
        self.dispatch(batches);
    }

    fn ask_feeds(&mut self, now: Moment) {
        let silence = 3 * beat_interval(self.parts.map.members.len());
        let requests = self.parts.views.poll_requests(now, silence);
        self.tell_feeds(requests);
    }

    fn tell_feeds(&mut self, requests: Vec<(ServerId, ToPublisher)>) {
        for (server, request) in requests {
            self.tell_host(Instruction::Send(server, ForHost::Feed(request)));
        }
    }

    fn mend_loss(&mut self, now: Moment, server: ServerId) {
        let copies = self.parts.gateway.handle_loss((now, self.parts.clock), server);
        self.dispatch(copies);
    }

    fn dispatch(&mut self, orders: Vec<Order>) {
        for (owner, region, command) in orders {
            self.tell_host(Instruction::Send(
                owner,
                ForHost::Propose(region, command.encode().into()),
            ));
        }
    }

    fn tell_host(&mut self, instruction: Instruction) {
        self.to_host.push_back(ToHost { clock: self.parts.clock, instruction });
    }

    /// The next thing to tell this server's host.
    pub fn poll_host(&mut self, now: Moment) -> Option<ToHost> {
        let now = self.parts.timeouts.advance(now);
        // A view that has opened since the last step has its feeds ready a step sooner for this.
        if self.parts.views.has_questions() {
            self.ask_feeds(now);
        }
        self.to_host.pop_front()
    }

    /// The next packet for another server's front.
    pub fn poll_packet(&mut self) -> Option<(ServerId, Bytes)> {
        self.parts.relay.poll_packet()
    }

    /// The next connection to close, once its last message has been given a moment to leave.
    pub fn poll_closed(&mut self) -> Option<O> {
        self.parts.sessions.poll_closed()
    }
}

/// What a shell needs in order to read its sockets well.
impl<O: Outlet> Front<O> {
    /// The way to a client, while its connection is open.
    pub fn outlet_mut(&mut self, id: ConnectionId) -> Option<&mut O> {
        self.parts.sessions.get_mut(id).map(|connection| connection.outlet_mut())
    }

    /// Whether to read from this client. Not reading is how writers are pushed back.
    pub fn wants_input(&self, now: Moment, id: ConnectionId) -> bool {
        let Parts { sessions, gateway, overload, timeouts, .. } = &self.parts;
        let has_its_turn = || (id.index() + self.steps).is_multiple_of(STEPS_PER_REVIEW);
        (!self.is_far_behind(now) || has_its_turn() || sessions.is_stranger(id))
            && sessions.wants_input(timeouts.now(), id, gateway, overload.level())
    }

    /// A hint that these clients have sent something. All that is kept for each is cold, and this
    /// lets the cache misses overlap.
    pub fn prefetch(&self, ids: &[ConnectionId]) {
        self.parts.sessions.prefetch(ids);
        self.parts.gateway.prefetch(ids);
    }

    /// An offer to `read` the outlets of these clients on another thread, while this one takes in
    /// the feeds. It is taken up only if there is much of both, as there is in a crowd.
    pub fn read_beside_feeds(
        &mut self,
        now: Moment,
        workers: &impl Workers,
        ids: &[ConnectionId],
        mut read: impl FnMut(&mut O) + Send,
    ) {
        let now = self.parts.timeouts.advance(now);
        let Parts { views, sessions, threading, .. } = &mut self.parts;
        let [bytes, reads] = [views.queued_feed_bytes(), ids.len()].map(|it| threading.weigh(it));
        if bytes < HEAVY_FEED_BYTES || reads < MANY_READS {
            return;
        }
        let mut take_feeds = || views.take_feeds(now);
        let mut read_all = || {
            for &id in ids {
                sessions.get_mut(id).into_iter().for_each(|open| read(open.outlet_mut()));
            }
        };
        let mut jobs: [&mut (dyn FnMut() + Send); 2] = [&mut take_feeds, &mut read_all];
        workers.run(&mut jobs, |job| job());
    }
}

/// What an operator can look at.
impl<O: Outlet> Front<O> {
    /// The clients.
    pub fn sessions(&self) -> &Sessions<O> {
        &self.parts.sessions
    }

    /// The mirror and the views.
    pub fn views(&self) -> &ViewServer {
        &self.parts.views
    }

    /// Who serves what.
    pub fn balancer(&self) -> &Balancer {
        &self.parts.balancer
    }

    /// Whether this server takes clients. Its mirror may be loading, since any server's can serve them.
    pub fn is_open(&self) -> bool {
        self.parts.balancer.health() == Health::Healthy
    }

    /// Whether it is open, has all that it is to mirror from every region, and knows of a server
    /// for every view.
    pub fn is_ready(&self) -> bool {
        self.is_open()
            && self.parts.views.mirror().is_complete()
            && self.is_fed_by_all()
            && self.parts.balancer.view_servers().iter().all(Option::is_some)
    }

    fn is_fed_by_all(&self) -> bool {
        self.owners().count() == self.parts.map.world.land.region_count()
    }

    /// Each region that has an owner, as far as this server can tell.
    pub fn owners(&self) -> impl Iterator<Item = (RegionId, ServerId)> {
        let owner = |region| Some((region, self.parts.views.mirror().owner(region)?));
        self.parts.map.world.land.regions().filter_map(owner)
    }

    /// What has been done so far, and how things stand.
    pub fn counters(&self) -> FrontCounters {
        let Parts { sessions, views, gateway, balancer, overload, .. } = &self.parts;
        FrontCounters {
            sessions: sessions.counters(),
            views: views.counters(),
            gateway: gateway.counters(),
            crowds: balancer.crowd_counters(),
            overload: overload.level(),
            load: balancer.presence().load,
            health: balancer.health(),
            stretch: self.parts.timeouts.stretch(),
            mirrored_objects: views.mirror().object_count(),
            feed_gaps: views.mirror().gaps(),
            feed_lag: self.feed_lag,
        }
    }
}
