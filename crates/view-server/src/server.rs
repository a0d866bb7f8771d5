//! The views of one server, from their opening to their end.

use std::{collections::VecDeque, time::Duration};

use meridian_balancer::Balancer;
use meridian_feed::{Delivery, Mirror, ToPublisher};
use meridian_gateway::ConnectionId;
use meridian_mesh::Health;
use meridian_region::{Found, WriterId};
use meridian_relay::{Ending, FromView, Opening, ToView, ViewId};
use meridian_view::{Config, DigestKey, Key, View, Viewer};
use meridian_world::{Moment, ObjectId, RegionId, ServerId, Stamp, Workers, World, limits, timing};

use crate::{
    FrameSink, Threading,
    arrivals::Arrivals,
    frames::{Due, FrameWriter},
    hosted_view::{Footing, HostedView},
    mirror_state::MirrorState,
    view_table::{Name, ViewTable, name_of},
};

/// So many views are fetched at a time.
const LOOKAHEAD: usize = 16;

/// How the server stands just now.
#[derive(Clone, Copy)]
pub struct Conditions<'a> {
    /// The time.
    pub now: Moment,
    /// How viewers are served.
    pub config: &'a Config,
    /// Whether distant objects are being slowed.
    pub is_overloaded: bool,
}

/// What a view server has done since it started, and how it stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct ViewCounters {
    /// Views opened.
    pub opened: u64,
    /// Views that a session's new connection took over.
    pub adopted: u64,
    /// Times that a region's objects were held back from a viewer, for the sake of order.
    pub holdbacks: u64,
    /// Objects read by id, since no feed could account for them.
    pub lookups: u64,
    /// Times that a view had its turn to write a frame, whether or not it had news.
    pub turns: u64,
    /// Bytes of frames written.
    pub frame_bytes: u64,
    /// Those of them that were for sessions on other servers.
    pub relayed_frame_bytes: u64,
    /// Views running now.
    pub views: usize,
    /// Those whose distant objects are being slowed now.
    pub throttled: usize,
    /// The median, among those, of the time in which each distant object has one turn.
    pub lap: Duration,
}

/// One server's mirror, and its views.
pub struct ViewServer {
    me: ServerId,
    state: MirrorState,
    views: ViewTable,
    writer: FrameWriter,
    arrivals: Arrivals,
    /// Whether any view may have lost its footing since the last step.
    has_coverage_changed: bool,
    outbox: VecDeque<((ServerId, ViewId), FromView)>,
    counters: ViewCounters,
}

impl ViewServer {
    /// `seed` is random for each process, and `digest_key` the same throughout the cluster.
    pub fn new(
        me: ServerId,
        world: &World,
        config: Config,
        (digest_key, seed): (DigestKey, u64),
        now: Moment,
    ) -> Self {
        let mut state = MirrorState::new(world, config, (digest_key, seed), now);
        state.mirror.set_publishers(now, &[me]);
        Self {
            me,
            state,
            views: ViewTable::default(),
            writer: FrameWriter::default(),
            arrivals: Arrivals::default(),
            has_coverage_changed: false,
            outbox: VecDeque::new(),
            counters: ViewCounters::default(),
        }
    }

    /// A session has something to say to its view.
    pub fn handle(
        &mut self,
        conditions: &Conditions,
        session: (ServerId, ViewId),
        message: ToView,
    ) {
        let Conditions { now, config, is_overloaded, .. } = *conditions;
        let reply = match (message, self.views.get_mut(name_of(session))) {
            (ToView::Open(opening), _) => self.open(conditions, session, &opening),
            (ToView::Adopt { from, writer }, _) => Some(self.adopt(now, from, writer, session)),
            (ToView::Close, _) => return self.close(name_of(session)),
            (ToView::Sees { avatar, id }, view) => {
                // A mirror that lacks the avatar, or may be behind the client, says nothing yet.
                // Without the view it can't tell whether it is behind.
                let is_behind =
                    || view.is_none_or(|it| self.state.view.awaits_news_of(it.viewer(), id));
                let sight = self.state.view.sight_of(avatar, id);
                let sight = sight.filter(|(_, is_seen)| *is_seen || !is_behind());
                sight.map(|(from, is_seen)| FromView::Seen(id, is_seen.then(|| Box::new(from))))
            }
            (_, None) => Some(FromView::Unknown),
            (ToView::Poll { credit, terms }, Some(view)) => {
                let is_idle = view.handle_poll(now, (credit, terms), config, is_overloaded);
                is_idle.then_some(FromView::Status { frames: view.frames() })
            }
            (ToView::Stop, Some(view)) => return view.stop(),
        };
        self.outbox.extend(reply.map(|reply| (session, reply)));
    }

    fn open(
        &mut self,
        conditions: &Conditions,
        session: (ServerId, ViewId),
        opening: &Opening,
    ) -> Option<FromView> {
        let Conditions { now, config, is_overloaded, .. } = *conditions;
        if !self.state.coverage.covers(opening.place, None) {
            let ending = Ending { frames: 0, held: None, avatar: None, next: None };
            return Some(FromView::Ended(Box::new(ending)));
        }
        let mut view = HostedView::new(now, session, opening, &mut self.state);
        view.handle_poll(now, (opening.credit, opening.terms), config, is_overloaded);
        self.views
            .insert(view)
            .into_iter()
            .for_each(|old| self.state.view.remove_viewer(old.into_viewer()));
        self.counters.opened += 1;
        None
    }

    fn adopt(
        &mut self,
        now: Moment,
        old: Name,
        writer: WriterId,
        session: (ServerId, ViewId),
    ) -> FromView {
        let Some(view) = self.views.get_mut(old).filter(|view| view.is_adoptable_by(writer)) else {
            return FromView::Unknown;
        };
        let (frames, avatar) = (view.frames(), self.state.view.observe(view.viewer().avatar()));
        self.outbox.push_back((view.session(), FromView::Moved { frames }));
        if session.0 != self.me {
            // That session must have the set in case this server dies, and gets it when the view ends.
            view.stop();
        }
        self.views.rename(now, old, session);
        self.counters.adopted += 1;
        FromView::Adopted { frames, avatar }
    }

    fn close(&mut self, name: Name) {
        self.views
            .remove(name)
            .into_iter()
            .for_each(|view| self.state.view.remove_viewer(view.into_viewer()));
    }

    /// The next message for a session.
    pub fn poll_message(&mut self) -> Option<((ServerId, ViewId), FromView)> {
        self.outbox.pop_front()
    }

    /// Has the balancer decide again what is mirrored, and follows it.
    pub fn reassign(&mut self, now: Moment, balancer: &mut Balancer) {
        let (delivered, coverage) = (self.state.mirror.delivered_revision(), &self.state.coverage);
        balancer.review(now, |it| {
            coverage.revision_of(it).is_some_and(|first| Some(first) <= delivered)
        });
        self.has_coverage_changed |= self.state.assign(now, balancer.mirrored_regions());
    }

    /// Weighs one in every `of` views, a different share for each `turn`, and moves those on that
    /// belong elsewhere.
    pub fn review(
        &mut self,
        conditions: &Conditions,
        balancer: &mut Balancer,
        (turn, of): (usize, usize),
    ) {
        let (mut spare_objects, mut abandoned) = (limits::MOVED_OBJECTS_PER_STEP, Vec::new());
        for view in self.views.share(turn, of) {
            let (server, _) = view.session();
            if view.is_abandoned(conditions.now)
                || balancer.presence_of(server).is_none() && !view.has_credit()
            {
                abandoned.push(name_of(view.session()));
            } else {
                view.review(conditions, balancer, &mut self.state, &mut spare_objects);
            }
        }
        abandoned.into_iter().for_each(|name| self.close(name));
    }

    /// Writes the frames that are due, and ends the views that can't or shouldn't go on.
    ///
    /// `sink_of` gives a session on this server, unless its client is too far behind for a frame.
    pub fn write_frames<S: FrameSink>(
        &mut self,
        threading: &Threading,
        workers: &impl Workers,
        mut sink_of: impl FnMut(ConnectionId) -> Option<S>,
    ) {
        let state = &mut self.state;
        let checks_all =
            state.view.take_has_an_avatar_jumped() | std::mem::take(&mut self.has_coverage_changed);
        let delivered = state.mirror.delivered_revision();
        let is_concerned = |view: &&mut HostedView| checks_all || state.view.is_due(view.viewer());
        let mut concerned: Vec<_> = self.views.iter_mut().filter(is_concerned).collect();
        let (mut due, mut new, mut ending) = (Vec::new(), Vec::new(), Vec::new());
        for views in concerned.chunks_mut(LOOKAHEAD) {
            views.iter().for_each(|view| state.view.expect_place_of(view.viewer()));
            for view in views {
                let (footing, (server, id)) = (view.footing(state), view.session());
                let is_due = state.view.is_due(view.viewer());
                if footing == Footing::Lost
                    || is_due && view.is_leaving()
                    || state.view.is_overdue(view.viewer())
                {
                    ending.push(((server, id.number), footing));
                }
                if !(is_due && footing == Footing::Firm && view.has_credit()) {
                    continue;
                }
                let sink = (server == self.me).then(|| sink_of(id.connection));
                if !matches!(sink, Some(None)) {
                    let is_fed = view.viewer().has_arrived()
                        || state.coverage.revision_covering(view.place()) <= delivered;
                    let line = if view.frames() == 0 { &mut new } else { &mut due };
                    line.push(Due { view, sink: sink.flatten(), is_fed });
                }
            }
        }
        self.arrivals.admit(&mut new, |due| due.view.place_in_line());
        due.append(&mut new);
        self.counters.turns += due.len() as u64;
        let written = self.writer.write(state, &mut due, threading, workers);
        self.arrivals.note_sets(written.first_sets.into_iter());
        drop(due);
        for (session, header, frame) in written.relayed {
            self.counters.relayed_frame_bytes += frame.len() as u64;
            self.outbox.push_back((session, FromView::Frame(header, frame)));
        }
        ending.into_iter().for_each(|(name, footing)| self.end(name, footing));
        self.counters.frame_bytes += written.bytes;
        self.counters.holdbacks += written.holdbacks;
    }

    fn end(&mut self, name: Name, footing: Footing) {
        let Some(view) = self.views.remove(name) else { return };
        let ending = view.ending(&self.state.view, footing);
        self.outbox.push_back((view.session(), FromView::Ended(Box::new(ending))));
        self.state.view.remove_viewer(view.into_viewer());
    }

    /// Whether new views are waiting for their first frames, and whether so many are that no
    /// logins should join them.
    pub fn arrival_pressure(&self) -> (bool, bool) {
        (self.arrivals.has_line(), self.arrivals.is_full())
    }

    /// What has been done so far, and how things stand.
    pub fn counters(&self) -> ViewCounters {
        let throttled = self.views.iter().filter(|view| view.is_throttled());
        let mut laps = Vec::from_iter(throttled.map(|view| view.viewer().lap_steps() as u32));
        let throttled = laps.len();
        let median = if throttled > 0 { *laps.select_nth_unstable(throttled / 2).1 } else { 0 };
        let lap = timing::STEP * median;
        ViewCounters { views: self.views.len(), throttled, lap, ..self.counters }
    }

    /// The viewers that are served here.
    pub fn viewers(&self) -> impl Iterator<Item = &Viewer> {
        self.views.iter().map(HostedView::viewer)
    }
}

/// Keeping the mirror fed.
impl ViewServer {
    /// The subscriptions, which also say who owns each region.
    pub fn mirror(&self) -> &Mirror<Key> {
        &self.state.mirror
    }

    /// The mirrored objects, and their index.
    pub fn view(&self) -> &View {
        &self.state.view
    }

    /// The same, to tell it of failures elsewhere and of steps that were missed.
    pub fn view_mut(&mut self) -> &mut View {
        &mut self.state.view
    }

    /// These are all the servers that can be reached, this one included.
    pub fn set_publishers(&mut self, now: Moment, servers: &[ServerId]) {
        self.state.mirror.set_publishers(now, servers);
    }

    /// Keeps a delivery for the next step.
    pub fn handle_delivery(&mut self, from: ServerId, delivery: Delivery) {
        self.state.queue(from, delivery);
    }

    /// The size of the deliveries that are waiting.
    pub fn queued_feed_bytes(&self) -> usize {
        self.state.queued_bytes()
    }

    /// Takes in the deliveries that are waiting.
    pub fn take_feeds(&mut self, now: Moment) {
        self.state.take_feeds(now);
    }

    /// A step begins, with the cluster's clock at `clock`.
    pub fn note_step(&mut self, now: Moment, clock: Stamp, health: Health) {
        self.state.note_step(now, clock, health == Health::Healthy);
    }

    /// Regions whose feeds have begun afresh since the last call, each with its owner.
    pub fn drain_new_owners(&mut self) -> Vec<(RegionId, ServerId)> {
        self.state.mirror.drain_new_owners().collect()
    }

    /// Whether views are waiting for feeds that have yet to be asked.
    pub fn has_questions(&self) -> bool {
        self.state.mirror.has_awaited_stamps()
    }

    /// What to tell publishers now. Each speaks at least once in any `silence` while it is well.
    pub fn poll_requests(
        &mut self,
        now: Moment,
        silence: Duration,
    ) -> Vec<(ServerId, ToPublisher)> {
        self.state.mirror.poll_requests(now, silence)
    }

    /// The next object to read by id.
    pub fn poll_lookup(&mut self) -> Option<ObjectId> {
        self.state.lookups.poll().inspect(|_| self.counters.lookups += 1)
    }

    /// The answer to such a read, or `None` if the object's region has stopped. The cluster's clock
    /// is at least the stamp at which it was served.
    pub fn handle_lookup(
        &mut self,
        clocks: (Moment, Stamp),
        id: ObjectId,
        found: Option<Option<&Found>>,
    ) {
        self.state.handle_lookup(clocks, id, found);
    }
}

#[cfg(test)]
mod tests {
    use meridian_feed::Scene;
    use meridian_view::Source;
    use meridian_world::{Object, Place, Pose, Version};

    use super::*;

    #[test]
    fn a_mirror_whose_view_has_gone_confirms_a_sight_but_denies_none() {
        let world = "name = 'town'\nregions = [2, 1]\nregion_side_m = 256\nthreshold = 0.02";
        let (world, config) = (World::from_toml(world).unwrap(), Config::default());
        let (me, now, avatar, cup) = (ServerId(0), Moment(0), ObjectId(1), ObjectId(2));
        let mut server = ViewServer::new(me, &world, config, (DigestKey([1, 2]), 0), now);
        let conditions = Conditions { now, config: &config, is_overloaded: false };
        let session = (ServerId(1), ViewId { connection: ConnectionId::SERVER, number: 1 });
        let mut feed_and_ask = |id, x_mm, region| {
            let pose = Pose { place: Place::new(x_mm, 0, 0), size_mm: 1_800, ..Pose::default() };
            let object = Object { id, version: Version(1), pose, data: Default::default() };
            let source = Source { region: Some(RegionId(region)), stamp: Stamp(1) };
            server.state.view.insert(object, source);
            server.handle(&conditions, session, ToView::Sees { avatar, id: cup });
            server.poll_message().map(|(_, reply)| reply)
        };
        // The cup is just over the border, and its region's feed comes after the avatar's.
        let early = feed_and_ask(avatar, 255_000, 0);
        assert!(early.is_none(), "{early:?}");
        assert!(matches!(feed_and_ask(cup, 257_000, 1), Some(FromView::Seen(_, Some(_)))));
    }
}
