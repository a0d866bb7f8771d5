//! The parts of a front, and the ways by which they reach each other.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use meridian_balancer::{Balancer, Overload};
use meridian_gateway::{Clients, ConnectionId, Gateway, Pending, Sighting, Subject};
use meridian_placement::Map;
use meridian_region::{Answer, Operation, WriterId};
use meridian_relay::{Body, FromView, Message, Received, Relay, ViewId};
use meridian_routing::RoutingTable;
use meridian_session::{Context, Outlet, Sessions, Signer, TalkLines};
use meridian_talk::Exchange;
use meridian_world::{Moment, ObjectId, RegionId, ServerId, Stamp, TimeOfDay, TimeoutClock, World};

use super::mirror_digest::MirrorDigest;
use crate::{Settings, letters::Request};

use super::timekeeper::Timekeeper;

/// So many connections are fetched at a time.
const LOOKAHEAD: usize = 16;

pub(super) struct Parts<O> {
    pub me: ServerId,
    pub map: Arc<Map>,
    pub config: meridian_view::Config,
    /// Every `now` that the parts are given is a reading of this.
    pub timeouts: TimeoutClock,
    /// The highest stamp heard of.
    pub clock: Stamp,
    pub time: Timekeeper,
    pub sessions: Sessions<O>,
    pub gateway: Gateway,
    pub exchange: Exchange,
    pub routes: Arc<RoutingTable>,
    pub mirror: MirrorDigest,
    pub balancer: Balancer,
    pub relay: Relay,
    pub overload: Overload,
    pub to_views: VecDeque<Request>,
}

impl<O: Outlet> Parts<O> {
    pub fn new(settings: &Settings, map: Arc<Map>, now: Moment) -> Self {
        let Settings { me, incarnation: seed, view: config, caps, .. } = *settings;
        let (world, signer) = (&map.world, Signer::new(&settings.secret, map.cluster));
        let (token_keys, drops_floors) = (settings.token_keys.clone(), settings.drops_floors());
        let of_sessions = meridian_session::Config {
            me,
            seed,
            signer,
            token_keys,
            caps,
            view: config,
            drops_floors,
        };
        let mut gateway = Gateway::new(me, world.land, seed);
        // It only reads, so it needs no name of its own.
        gateway.open(ConnectionId::SERVER, WriterId::new(0, false));
        let mut balancer = Balancer::new(me, map.clone(), settings.weights);
        let Settings { seats, has_spare_cores, .. } = *settings;
        balancer.set_rating(meridian_balancer::Rating::Measured { seats, has_spare_cores });
        Self {
            me,
            config,
            timeouts: TimeoutClock::new(now),
            clock: Stamp(0),
            time: Timekeeper::new(now),
            sessions: Sessions::new(of_sessions, world),
            gateway,
            exchange: Exchange::new(me, seed),
            routes: Arc::new(RoutingTable::new(&world.land, now)),
            mirror: MirrorDigest::default(),
            balancer,
            relay: Relay::new(me, seed, world.land),
            overload: Overload::new(config.step_length()),
            to_views: VecDeque::new(),
            map,
        }
    }

    /// Lends the sessions what they need.
    pub fn with_sessions<T>(
        &mut self,
        now: Moment,
        act: impl FnOnce(&mut Sessions<O>, &mut Context) -> T,
    ) -> T {
        let mut context = Context {
            now,
            real_now: self.timeouts.real_now(),
            clock: &mut self.clock,
            running_stamp: self.time.stamps.at(self.timeouts.real_now()),
            wall_clock: self.time.wall_clock(self.timeouts.real_now()),
            knows_the_time: self.time.is_known(),
            held_up: self.time.held_up(self.timeouts.real_now()),
            map: &self.map,
            balancer: &mut self.balancer,
            gateway: &mut self.gateway,
            exchange: &mut self.exchange,
            locate: &|id| self.mirror.locate(id),
            policy: self.overload.policy(),
        };
        act(&mut self.sessions, &mut context)
    }

    /// Lends the gateway the way back to those whose requests it carries.
    pub fn with_gateway<T>(
        &mut self,
        now: Moment,
        act: impl FnOnce(&mut Gateway, &mut Recipients<O>) -> T,
    ) -> T {
        let mut recipients = Recipients {
            now,
            clock: self.clock,
            running_stamp: self.time.stamps.at(self.timeouts.real_now()),
            wall_clock: self.time.wall_clock(self.timeouts.real_now()),
            world: &self.map.world,
            sessions: &mut self.sessions,
            routes: &self.routes,
            mirror: &self.mirror,
            to_views: &mut self.to_views,
        };
        act(&mut self.gateway, &mut recipients)
    }

    pub fn handle_packet(&mut self, now: Moment, neighbour: ServerId, packet: Bytes) {
        let Some(Received { from, has_restarted, messages, letters }) =
            self.relay.handle_packet(neighbour, packet)
        else {
            return;
        };
        if has_restarted {
            self.with_sessions(now, |sessions, cx| sessions.handle_restart(cx, from));
        }
        messages
            .into_iter()
            .for_each(|Message { view, body }| self.receive(now, (from, view), body));
        for letter in letters {
            self.exchange.handle_letter(
                now,
                (from, letter),
                &mut TalkLines(&mut self.sessions, now),
            );
        }
        self.deliver();
    }

    /// Passes on what this server's views have for sessions.
    pub fn hear_views(&mut self, now: Moment, messages: Vec<((ServerId, ViewId), FromView)>) {
        let is_local = |((server, _), _): &((ServerId, ViewId), FromView)| *server == self.me;
        let local = messages.iter().filter(|it| is_local(it)).map(|((_, id), _)| id.connection);
        let (local, mut done) = (Vec::from_iter(local), 0);
        for ((server, view), message) in messages {
            if server != self.me {
                self.relay.send(server, Message { view, body: Body::FromView(message) });
                continue;
            }
            if done % LOOKAHEAD == 0 {
                let mut coming = local[done..].chunks(LOOKAHEAD);
                let [these, next] = [(); 2].map(|()| coming.next().unwrap_or_default());
                self.sessions.prefetch(next);
                self.sessions.prefetch_notices(these);
            }
            done += 1;
            self.receive(now, (server, view), Body::FromView(message));
        }
        self.deliver();
    }

    /// Passes on what the sessions have for their views, and for each other.
    pub fn deliver(&mut self) {
        let now = self.timeouts.now();
        self.exchange.flush(now, &mut TalkLines(&mut self.sessions, now));
        while let Some((server, letter)) = self.exchange.poll_letter() {
            self.relay.post(server, letter);
        }
        while let Some(((server, view), message)) = self.sessions.poll_message() {
            if server == self.me {
                self.to_views.push_back(Request::Message((server, view), message));
            } else {
                self.relay.send(server, Message { view, body: Body::ToView(message) });
            }
        }
    }

    fn receive(&mut self, now: Moment, from: (ServerId, ViewId), body: Body) {
        match body {
            Body::FromView(message) => {
                self.with_sessions(now, |it, cx| it.handle_view(cx, from, message))
            }
            Body::ToView(message) => self.to_views.push_back(Request::Message(from, message)),
            Body::Moving(session, moving) => {
                self.to_views.push_back(Request::Moving(from.0, (session, from.1), moving))
            }
        }
    }

    /// Reviews one `share` of the sessions, and sends what has waited long enough for a frame.
    pub fn make_rounds(&mut self, now: Moment, share: (usize, usize), missed_steps: usize) {
        // An unfit server whose steps are long sends all its clients away in one. Any that it left for
        // the next step would be kept here until then by this one's sign of life.
        let share = if self.balancer.is_unfit() && missed_steps > 0 { (0, 1) } else { share };
        self.with_sessions(now, |sessions, cx| sessions.make_rounds(cx, share, missed_steps));
        self.exchange.handle_step(now, &mut TalkLines(&mut self.sessions, now));
        self.deliver();
        self.sessions.end_step(now, self.overload.policy(), self.timeouts.stretch());
    }

    /// Has the gateway read an object that the views need news of.
    pub fn look_up(&mut self, now: Moment, id: ObjectId) {
        let pending = Pending::new(Operation::Read(id), 0, false);
        let seen_in = |id| self.mirror.locate(id);
        self.gateway.submit(now, (ConnectionId::SERVER, Subject::Object(id)), pending, seen_in);
    }
}

/// Those whose requests the gateway carries: the sessions, and the views' reads by id.
pub(super) struct Recipients<'a, O> {
    now: Moment,
    clock: Stamp,
    running_stamp: Stamp,
    wall_clock: TimeOfDay,
    world: &'a World,
    sessions: &'a mut Sessions<O>,
    routes: &'a RoutingTable,
    mirror: &'a MirrorDigest,
    to_views: &'a mut VecDeque<Request>,
}

impl<O: Outlet> Clients for Recipients<'_, O> {
    fn reply(&mut self, to: ConnectionId, pending: Pending, mut answer: Option<Answer>) -> u64 {
        if let Some(answer) = &mut answer {
            answer.drop_expired_bans(self.wall_clock);
        }
        let (ConnectionId::SERVER, &Operation::Read(id)) = (to, &pending.operation) else {
            return self.sessions.handle_answer((self.now, self.world), to, (pending, answer));
        };
        self.to_views.push_back(Request::Reading(id, answer, self.clock));
        0
    }

    fn prefetch(&self, connections: &[ConnectionId]) {
        self.sessions.prefetch(connections);
        self.sessions.prefetch_notices(connections);
    }

    fn warn(&mut self, to: ConnectionId, stopped: RegionId) {
        self.sessions.handle_stopped_region(to, stopped);
    }

    fn locate(&self, id: ObjectId) -> Option<Sighting> {
        self.mirror.locate(id)
    }

    #[inline]
    fn owner(&self, region: RegionId) -> Option<ServerId> {
        self.routes.owner(region)
    }

    fn running_stamp(&self) -> Stamp {
        self.running_stamp.max(self.clock)
    }
}
