//! All of one server's connections, and the rounds that it makes of them.

use std::{collections::BTreeSet, mem, time::Duration};

use meridian_access::{Accounts, TokenKey};
use meridian_balancer::{OverloadLevel, Policy};
use meridian_gateway::{ConnectionId, Gateway, Pending};
use meridian_region::{Answer, DealStep, Operation, Takeover, WriterId};
use meridian_relay::{FromView, ToView, ViewId};
use meridian_world::{HashMap, Moment, RegionId, ServerId, World, limits, timing};

use crate::{
    Config, Connection, Context, Outlet, SessionCounters, context::Shared, farewell::Farewell,
    line::Line, push_back::Reading, session::Session, table::Table, view_link::ViewLink,
};

/// A connection is fetched so many reviews ahead.
const LOOKAHEAD: usize = 2;

/// One server's clients.
pub struct Sessions<O> {
    table: Table<O>,
    shared: Shared,
    /// Connections that have yet to say Hello.
    strangers: BTreeSet<ConnectionId>,
    /// Viewers that may have no view or no avatar. Their sets are growing old, so they are attended
    /// to in every step.
    unplaced: BTreeSet<ConnectionId>,
    /// Connections that have a scan or a find under way, or a write to send on.
    busy: BTreeSet<ConnectionId>,
    closed: Vec<O>,
    /// What clients are to put up with, as of the last step.
    silence: Duration,
}

impl<O: Outlet> Sessions<O> {
    /// No clients yet.
    pub fn new(config: Config, world: &World) -> Self {
        let shared = Shared::new(config, &world.name);
        Self {
            table: Table::new(),
            shared,
            strangers: BTreeSet::new(),
            unplaced: BTreeSet::new(),
            busy: BTreeSet::new(),
            closed: Vec::new(),
            silence: timing::CLIENT_SILENCE,
        }
    }

    /// A client's WebSocket is open.
    pub fn handle_connect(&mut self, cx: &mut Context, outlet: O) -> ConnectionId {
        let id = self.table.insert(cx.now, outlet);
        self.strangers.insert(id);
        self.act(cx, id, |connection, cx, shared| connection.await_hello(cx, shared));
        id
    }

    /// A client has sent a message. If it is bad, the connection ends with the reason.
    pub fn handle_message(&mut self, cx: &mut Context, id: ConnectionId, message: &[u8]) {
        self.act(cx, id, |connection, cx, shared| connection.handle_message(message, cx, shared));
        if self.strangers.contains(&id)
            && self.table.get(id).is_some_and(|it| it.session().is_some())
        {
            self.strangers.remove(&id);
        }
        if self.has_deals_to_send() {
            self.send_deals_on(cx);
        }
        if cx.policy.is_slow_to_read {
            self.handle_wait(id);
        }
    }

    /// A client has sent other things than messages, which were as much work as so many `messages`.
    pub fn handle_overhead(&mut self, cx: &mut Context, id: ConnectionId, messages: usize) {
        self.act(cx, id, |connection, cx, shared| connection.handle_overhead(messages, cx, shared));
    }

    /// What a client has sent is kept waiting, so it is told that it is pushed back.
    pub fn handle_wait(&mut self, id: ConnectionId) {
        if let Some((session, line)) = self.table.get_mut(id).and_then(Connection::session_mut) {
            session.note_wait(&mut line.notice);
        }
    }

    /// More has come of a client's message, which is still not whole.
    pub fn handle_part(&mut self, now: Moment, id: ConnectionId) {
        let session = self.table.get_mut(id).and_then(Connection::session_mut);
        session.into_iter().for_each(|(session, _)| session.handle_part(now));
    }

    /// A client has gone. Its avatar stays for the grace period.
    pub fn handle_disconnect(&mut self, cx: &mut Context, id: ConnectionId) -> Option<O> {
        self.end(cx, id, None)
    }

    /// A view has something to say. One that no session listens to is closed.
    pub fn handle_view(&mut self, cx: &mut Context, from: (ServerId, ViewId), message: FromView) {
        let id = from.1.connection;
        let is_heard = |it: &Connection<O>| match message {
            FromView::Seen(..) => it.witness() == Some(from),
            FromView::Reopened(_) => it.witness().is_some_and(|(_, view)| view == from.1),
            _ => it.view() == Some(from),
        };
        let is_frame = matches!(message, FromView::Frame(..));
        if self.table.get(id).is_some_and(is_heard) {
            self.act_on_session(cx, id, |session, line, cx, shared| {
                session.hear((from.0, message), line, cx, shared)
            });
            if is_frame {
                self.table.rest(id, self.shared.me);
            }
        } else if is_frame {
            self.shared.to_views.push_back((from, ToView::Close));
        }
    }

    /// `server` has restarted, so the views that were there are gone.
    pub fn handle_restart(&mut self, cx: &mut Context, server: ServerId) {
        let was_there = |it: &&Connection<O>| it.view().is_some_and(|(at, _)| at == server);
        for id in Vec::from_iter(self.table.iter().filter(was_there).map(Connection::id)) {
            self.act_on_session(cx, id, |session, line, cx, shared| {
                session.abandon_view(line, cx, shared)
            });
        }
    }

    /// Passes on a region's answer, or with `None` a refusal because the region has stopped.
    /// Returns how many changes had been answered on the connection before.
    pub fn handle_answer(
        &mut self,
        at: (Moment, &World),
        to: ConnectionId,
        mut reply: (Pending, Option<Answer>),
    ) -> u64 {
        if let Operation::ReadBans(_) = reply.0.operation {
            self.shared.bans.handle_answer(reply.0.number, reply.1);
            return 0;
        }
        if let Operation::Deal(step) = reply.0.operation {
            self.hear_of_deal(at.0, (reply.0.number, *step), reply.1);
            return 0;
        }
        // An answer that nobody was sent is never read.
        let Some((session, line)) = self.table.get_mut(to).and_then(Connection::session_mut) else {
            return u64::MAX;
        };
        line.cut_reader.screen(&mut reply.1);
        let ordinal = session.reply(at, reply, &mut line.notice, &mut self.shared);
        if session.viewing().is_some_and(|viewing| viewing.needs_attention()) {
            self.unplaced.insert(to);
        }
        self.busy.extend(session.is_busy().then_some(to));
        ordinal
    }

    fn hear_of_deal(&mut self, now: Moment, question: (u64, DealStep), answer: Option<Answer>) {
        let answer = if let Some(Answer::Dealt(it)) = answer { Some(*it) } else { None };
        if let Some(((to, request), outcome)) =
            self.shared.dealer.handle_answer(now, question, answer)
            && let Some((session, line)) = self.table.get_mut(to).and_then(Connection::session_mut)
        {
            session.answer_deal(request, outcome, &mut line.notice, &mut self.shared.counters);
        }
    }

    /// Whether [`Self::send_deals_on`] has anything to do that can't wait for the next step.
    pub fn has_deals_to_send(&self) -> bool {
        self.shared.dealer.has_questions()
    }

    /// Gives the gateway the next steps of deals.
    pub fn send_deals_on(&mut self, cx: &mut Context) {
        self.shared.dealer.send_on(cx, |id| self.table.get(id).is_some());
    }

    /// A change of this client waits for a region that has stopped.
    pub fn handle_stopped_region(&mut self, to: ConnectionId, stopped: RegionId) {
        if let Some((session, line)) = self.table.get_mut(to).and_then(Connection::session_mut) {
            session.warn(stopped, &mut line.notice);
        }
    }

    /// These sessions have lost their avatars, whose regions may be unable to say so.
    pub fn handle_takeovers(&mut self, now: Moment, takeovers: &[Takeover]) {
        let here =
            takeovers.iter().filter(|it| self.gone_for(now, it.from) == Some(Duration::ZERO));
        let versions = HashMap::from_iter(here.map(|it| (it.from, it.version)));
        if !versions.is_empty() {
            for (session, _) in self.table.iter_mut().filter_map(Connection::session_mut) {
                session.handle_takeovers(now, &versions);
            }
        }
    }

    /// The cluster has other members now, so clients are told where else they can go.
    pub fn handle_new_members(&mut self, cx: &Context) {
        let urls = cx.urls(cx.balancer.fallbacks());
        let lines = self.table.iter_mut().filter_map(Connection::session_mut);
        lines.for_each(|(_, line)| line.notice.servers.clone_from(&urls));
    }

    /// Between steps: sends on whatever has waited only for a region's answer.
    pub fn follow_up(&mut self, cx: &mut Context) {
        for &id in &self.busy {
            if let Some((session, line)) = self.table.get_mut(id).and_then(Connection::session_mut)
            {
                session.follow_up(&mut line.notice, cx, &mut self.shared);
            }
        }
    }

    /// Attends to strangers and unplaced viewers, and reviews one in every `of` sessions: a
    /// different share for each `turn`. So many steps were `missed` before this one.
    pub fn make_rounds(&mut self, cx: &mut Context, (turn, of): (usize, usize), missed: usize) {
        self.shared.spare_redirects = limits::REDIRECTS_PER_STEP * of.min(1 + missed);
        self.shared.poll_bans(cx);
        self.send_deals_on(cx);
        for id in self.strangers.clone() {
            self.act(cx, id, |connection, cx, shared| connection.await_hello(cx, shared));
        }
        for id in mem::take(&mut self.unplaced) {
            self.act_on_session(cx, id, |session, line, cx, shared| {
                session.attend(line, cx, shared)
            });
        }
        self.busy.retain(|&id| {
            self.table.get_mut(id).and_then(Connection::session_mut).is_some_and(
                |(session, line)| {
                    session.tend(line, cx, &mut self.shared);
                    session.is_busy()
                },
            )
        });
        // A late step makes up the turns that it has missed, so that reviews go by the clock.
        for turn in turn + of - missed.min(of - 1)..=turn + of {
            for slot in self.table.share(turn, of) {
                if let Some(id) = self.table.id_in(slot, LOOKAHEAD * of) {
                    self.review(cx, id);
                }
            }
        }
        if missed > 0 {
            self.table.wake_all();
        }
        // Slow steps must not slow the writers too.
        self.shared.spare_intake =
            limits::CHANGES_PER_STEP * limits::MAX_STEPS_OF_INTAKE.min(1 + missed);
    }

    fn review(&mut self, cx: &mut Context, id: ConnectionId) {
        let reading = match self.wants_input(cx.now, id, cx.gateway, cx.policy.level) {
            true if cx.policy.is_slow_to_read => Reading::Slow,
            true => Reading::Prompt,
            false => Reading::Stopped,
        };
        self.act_on_session(cx, id, |session, line, cx, shared| {
            session.review(reading, line, cx, shared)
        });
    }

    /// If the server has just become slow, tells every client so, and returns true. Otherwise they would all dial spares,
    /// then give the server up, and meanwhile send more moves than it could ever read.
    pub fn warn(&mut self, cx: &Context) -> bool {
        let is_news = self.silence == timing::CLIENT_SILENCE && cx.policy.silence > self.silence;
        if is_news {
            self.silence = cx.policy.silence;
            self.table.wake_all();
            self.table.awake().for_each(|(connection, _)| connection.warn(cx));
        }
        is_news
    }

    /// Sends what has waited long enough for a frame, and signs of life. `now` runs `stretch` times slower than real time.
    pub fn end_step(&mut self, now: Moment, policy: Policy, stretch: f32) {
        if mem::replace(&mut self.silence, policy.silence) != policy.silence {
            self.table.wake_all();
        }
        let Shared { me, buffer, backlogs_bytes, .. } = &mut self.shared;
        *backlogs_bytes = 0;
        for (connection, rested) in self.table.awake() {
            connection.end_step((now, *me), (policy, stretch), rested, buffer);
            *backlogs_bytes += connection.outlet_mut().backlog_bytes();
        }
    }

    /// Whether to read from this client. Not reading is how writers are pushed back.
    pub fn wants_input(
        &self,
        now: Moment,
        id: ConnectionId,
        gateway: &Gateway,
        overload: OverloadLevel,
    ) -> bool {
        let dealer = &self.shared.dealer;
        let is_full = gateway.waiting() + dealer.waiting() >= limits::MAX_WAITING_REQUESTS
            || (overload >= OverloadLevel::PushingBack && Self::has_backlog(gateway));
        let has_room = (!is_full && self.shared.spare_intake > 0)
            || gateway.waiting_for(id) + dealer.waiting_for(id) < limits::LIGHT_WRITER_REQUESTS;
        let accounts = &self.shared.accounts;
        let session = || self.table.get(id).and_then(Connection::session);
        let is_ahead = accounts.is_anyone_ahead(now)
            && session().is_some_and(|it| accounts.is_ahead_of_rate(now, it.who()));
        has_room && !is_ahead
    }

    /// Whether so many requests are waiting for running regions that the server counts as overloaded.
    pub fn has_backlog(gateway: &Gateway) -> bool {
        gateway.backlog() > limits::BACKLOG_REQUESTS
    }

    /// The next message for a view.
    pub fn poll_message(&mut self) -> Option<((ServerId, ViewId), ToView)> {
        self.shared.to_views.pop_front()
    }

    /// The next connection to close, once its last message has been given a moment to leave.
    pub fn poll_closed(&mut self) -> Option<O> {
        self.closed.pop()
    }

    /// A connection, while it is open.
    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection<O>> {
        self.table.get_mut(id)
    }

    /// A hint that these connections are about to be used.
    pub fn prefetch(&self, ids: &[ConnectionId]) {
        ids.iter().for_each(|&id| self.table.prefetch(id));
    }

    /// A hint that these connections, which have been fetched, have sent messages.
    pub fn prefetch_accounts(&self, ids: &[ConnectionId]) {
        let sessions = ids.iter().filter_map(|&id| self.table.get(id)?.session());
        sessions.for_each(|session| self.shared.accounts.prefetch(session.who()));
    }

    /// The same for connections that are about to be sent frames or answers.
    pub fn prefetch_notices(&self, ids: &[ConnectionId]) {
        ids.iter().filter_map(|&id| self.table.get(id)).for_each(Connection::prefetch_notice);
    }

    /// The share of the latest callers that had lost a connection, as of `now` by the steady clock.
    pub fn returning_share(&self, now: Moment) -> f32 {
        self.shared.returns.share(now)
    }

    /// Whether this client has yet to say Hello.
    pub fn is_stranger(&self, id: ConnectionId) -> bool {
        self.strangers.contains(&id)
    }

    /// Whether this client is a service with an avatar, and has yet to send its Watch.
    pub fn awaits_long_watch(&self, id: ConnectionId) -> bool {
        let session = self.table.get(id).and_then(Connection::session);
        session.is_some_and(|it| !it.who().is_player() && it.unwatched().is_some())
    }

    /// How long a viewer's `session` has had no connection here, if it has lately had one.
    pub fn gone_for(&self, now: Moment, session: WriterId) -> Option<Duration> {
        self.shared.attendance.gone_for(now, session)
    }

    /// Forgets the sessions that left so long ago that no roll call can be about that time.
    pub fn tidy(&mut self, now: Moment, world: &World) {
        self.shared.attendance.tidy(now, 2 * Duration::from_millis(world.avatar_grace_ms.into()));
    }

    /// Whether players are turned away until the bans have been read.
    pub fn awaits_bans(&self) -> bool {
        self.shared.awaits_bans()
    }

    /// Later Hellos and Renews are judged by these keys.
    pub fn set_token_keys(&mut self, keys: Vec<TokenKey>) {
        self.shared.authenticator.set_keys(keys);
    }

    /// The players' accounts, which servers compare with each other.
    pub fn accounts_mut(&mut self) -> &mut Accounts {
        &mut self.shared.accounts
    }

    /// What has been done so far, and how things stand.
    pub fn counters(&self) -> SessionCounters {
        let mut counters = self.shared.counters;
        counters.connections = self.table.len();
        for viewing in self.table.iter().filter_map(|it| it.session()?.viewing()) {
            counters.paced += usize::from(viewing.pacer.is_throttled());
            match viewing.link() {
                ViewLink::Live(live) => {
                    counters.relayed += usize::from(live.at.0 != self.shared.me)
                }
                ViewLink::Idle { .. } | ViewLink::Opening { .. } => counters.unplaced += 1,
                _ => {}
            }
        }
        counters
    }

    pub(crate) fn counters_mut(&mut self) -> &mut SessionCounters {
        &mut self.shared.counters
    }

    fn act_on_session(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        act: impl FnOnce(&mut Session, &mut Line<O>, &mut Context, &mut Shared) -> Result<(), Farewell>,
    ) {
        self.act(cx, id, |connection, cx, shared| {
            connection
                .session_mut()
                .map_or(Ok(()), |(session, line)| act(session, line, cx, shared))
        });
    }

    /// Does something to a connection if it is open, and ends it if that fails.
    fn act(
        &mut self,
        cx: &mut Context,
        id: ConnectionId,
        act: impl FnOnce(&mut Connection<O>, &mut Context, &mut Shared) -> Result<(), Farewell>,
    ) {
        let Some(connection) = self.table.get_mut(id) else { return };
        match act(connection, cx, &mut self.shared) {
            Ok(()) => self.unplaced.extend(connection.needs_attention().then_some(id)),
            Err(farewell) => {
                let outlet = self.end(cx, id, Some(farewell));
                self.closed.extend(outlet);
            }
        }
    }

    fn end(&mut self, cx: &mut Context, id: ConnectionId, farewell: Option<Farewell>) -> Option<O> {
        self.strangers.remove(&id);
        Some(self.table.remove(id)?.end(farewell, cx, &mut self.shared))
    }
}
