//! The parts of a front, and the ways by which they reach each other.

use std::sync::Arc;

use bytes::Bytes;
use meridian_balancer::{Balancer, Overload};
use meridian_gateway::{Clients, ConnectionId, Gateway, Pending, Sighting, Subject};
use meridian_mesh::{Health, Load};
use meridian_placement::Map;
use meridian_region::{Answer, Operation, WriterId};
use meridian_relay::{Body, FrameHeader, Message, Received, Relay, ToView, ViewId};
use meridian_session::{Connection, Context, Outlet, Sessions, Signer};
use meridian_view_server::{Conditions, FrameSink, Threading, ViewServer};
use meridian_world::{Moment, ObjectId, RegionId, ServerId, Stamp, TimeoutClock, Workers, World};

use crate::Settings;

pub(super) struct Parts<O> {
    pub me: ServerId,
    pub map: Arc<Map>,
    pub config: meridian_view::Config,
    /// Every `now` that the parts are given is a reading of this.
    pub timeouts: TimeoutClock,
    /// The highest stamp heard of.
    pub clock: Stamp,
    pub wall_clock: Stamp,
    pub sessions: Sessions<O>,
    pub gateway: Gateway,
    pub views: ViewServer,
    pub balancer: Balancer,
    pub relay: Relay,
    pub overload: Overload,
    pub threading: Threading,
    signer: Signer,
}

impl<O: Outlet> Parts<O> {
    pub fn new(settings: &Settings, map: Arc<Map>, now: Moment) -> Self {
        let Settings { me, incarnation: seed, view: config, caps, .. } = *settings;
        let (world, signer) = (&map.world, Signer::new(&settings.secret, map.cluster));
        let (token_keys, drops_floors) = (settings.token_keys.clone(), settings.drops_floors());
        let of_sessions = meridian_session::Config {
            me,
            seed,
            signer: signer.clone(),
            token_keys,
            caps,
            view: config,
            drops_floors,
        };
        let mut gateway = Gateway::new(me, world.land, seed);
        // It only reads, so it needs no name of its own.
        gateway.open(ConnectionId::SERVER, WriterId::new(0, false));
        Self {
            me,
            config,
            timeouts: TimeoutClock::new(now),
            clock: Stamp(0),
            wall_clock: Stamp(0),
            sessions: Sessions::new(of_sessions, world),
            gateway,
            views: ViewServer::new(me, world, config, (signer.digest_key(), seed), now),
            balancer: Balancer::new(me, map.clone(), settings.comfortable_load_bytes),
            relay: Relay::new(me, seed, world.land),
            overload: Overload::new(config.step_length()),
            threading: Threading::new(config.step_length()),
            signer,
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
            wall_clock: self.wall_clock,
            map: &self.map,
            balancer: &mut self.balancer,
            gateway: &mut self.gateway,
            locate: &|id| locate(&self.views, &self.map.world, id),
            overload: self.overload.level(),
            is_late: self.overload.load() > Load::FULL || self.timeouts.stretch() > 1.0,
        };
        act(&mut self.sessions, &mut context)
    }

    /// Lends the gateway the way back to those whose requests it carries.
    pub fn with_gateway<T>(
        &mut self,
        now: Moment,
        act: impl FnOnce(&mut Gateway, &mut Recipients<O>) -> T,
    ) -> T {
        let (sessions, views, world) = (&mut self.sessions, &mut self.views, &self.map.world);
        act(
            &mut self.gateway,
            &mut Recipients {
                now,
                clock: self.clock,
                wall_clock: self.wall_clock,
                world,
                sessions,
                views,
            },
        )
    }

    fn with_views(
        &mut self,
        now: Moment,
        act: impl FnOnce(&mut ViewServer, &Conditions, &mut Balancer),
    ) {
        let is_overloaded = self.overload.is_overloaded();
        let conditions = Conditions { now, config: &self.config, is_overloaded };
        act(&mut self.views, &conditions, &mut self.balancer);
    }

    pub fn handle_packet(&mut self, now: Moment, neighbour: ServerId, packet: Bytes) {
        let Some(Received { from, has_restarted, messages }) =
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
        self.deliver(now);
    }

    /// Carries messages between sessions and views until there are none left.
    pub fn deliver(&mut self, now: Moment) {
        loop {
            // Views first, so that a session has heard all of one before it acts again.
            let from_view = self.views.poll_message().map(|(to, it)| (to, Body::FromView(it)));
            let to_view = || self.sessions.poll_message().map(|(to, it)| (to, Body::ToView(it)));
            match from_view.or_else(to_view) {
                None => return,
                Some((to, body)) if to.0 == self.me => self.receive(now, to, body),
                Some(((server, view), body)) => self.relay.send(server, &Message { view, body }),
            }
        }
    }

    fn receive(&mut self, now: Moment, from: (ServerId, ViewId), body: Body) {
        match body {
            Body::FromView(message) => {
                self.with_sessions(now, |it, cx| it.handle_view(cx, from, message))
            }
            Body::ToView(message) => {
                if let ToView::Open(opening) = &message {
                    self.clock = self.clock.max(opening.held.floor);
                }
                self.with_views(now, |views, conditions, _| {
                    views.handle(conditions, from, message)
                });
            }
        }
    }

    /// Reviews one `share` of the sessions and of the views.
    pub fn make_rounds(&mut self, now: Moment, share: (usize, usize), missed_steps: usize) {
        // A slow server sends all its clients away in one step, since each step is a long one.
        let of_sessions = if self.balancer.health() == Health::Slow { (0, 1) } else { share };
        self.with_sessions(now, |sessions, cx| sessions.make_rounds(cx, of_sessions, missed_steps));
        self.deliver(now);
        self.with_views(now, |views, conditions, balancer| {
            views.review(conditions, balancer, share)
        });
    }

    pub fn write_frames(&mut self, now: Moment, workers: &impl Workers) {
        let (mut lend, sender) = (self.sessions.lend(), (now, self.me, &self.signer));
        let sink_of =
            move |id| lend(id).filter(|it| !it.is_backed_up()).map(|it| LocalSink(it, sender));
        self.views.write_frames(&self.threading, workers, sink_of);
        self.deliver(now);
        self.sessions.end_step(now);
    }

    /// Has the gateway read the objects that the views need news of. Returns whether there are any.
    pub fn look_up_missing_objects(&mut self, now: Moment) -> bool {
        let ids = Vec::from_iter(std::iter::from_fn(|| self.views.poll_lookup()));
        for &id in &ids {
            let pending = Pending::new(Operation::Read(id), 0, false);
            let seen_in = |id| locate(&self.views, &self.map.world, id);
            self.gateway.submit(now, (ConnectionId::SERVER, Subject::Object(id)), pending, seen_in);
        }
        !ids.is_empty()
    }
}

/// Where the mirror last saw an object.
fn locate(views: &ViewServer, world: &World, id: ObjectId) -> Option<Sighting> {
    let (object, root) = (views.view().get(id)?, views.view().root_of(id)?);
    Some((world.land.region_at(root.pose.place), object.version))
}

/// A session whose view runs on its own server.
struct LocalSink<'a, O>(&'a mut Connection<O>, (Moment, ServerId, &'a Signer));

impl<O: Outlet> FrameSink for LocalSink<'_, O> {
    fn prefetch(&self) {
        self.0.prefetch();
    }

    fn send(&mut self, header: FrameHeader, frame: &[u8], buffer: &mut Vec<u8>) {
        self.0.send_frame(self.1, (header, frame), buffer);
    }
}

/// Those whose requests the gateway carries: the sessions, and the views' reads by id.
pub(super) struct Recipients<'a, O> {
    now: Moment,
    clock: Stamp,
    wall_clock: Stamp,
    world: &'a World,
    sessions: &'a mut Sessions<O>,
    views: &'a mut ViewServer,
}

impl<O: Outlet> Clients for Recipients<'_, O> {
    fn reply(&mut self, to: ConnectionId, pending: Pending, answer: Option<Answer>) -> u64 {
        let (ConnectionId::SERVER, &Operation::Read(id)) = (to, &pending.operation) else {
            return self.sessions.handle_answer((self.now, self.world), to, (pending, answer));
        };
        let found =
            if let Some(Answer::Read(found)) = &answer { Some(found.as_deref()) } else { None };
        self.views.handle_lookup((self.now, self.clock), id, found);
        0
    }

    fn warn(&mut self, to: ConnectionId, stopped: RegionId) {
        self.sessions.handle_stopped_region(to, stopped);
    }

    fn locate(&self, id: ObjectId) -> Option<Sighting> {
        locate(self.views, self.world, id)
    }

    fn owner(&self, region: RegionId) -> Option<ServerId> {
        self.views.mirror().owner(region)
    }

    fn wall_clock(&self) -> Stamp {
        self.wall_clock
    }
}
