//! One writer and its set, carried from connection to connection.

mod notices;
mod talking;

use std::{collections::VecDeque, mem, time::Duration};

use meridian_protocol::{
    Malformed,
    frame::Set,
    wire::{self, request::Kind},
};
use meridian_world::{
    Change, CutRequest, Deal, Filter, Moment, ObjectId, Properties, Proviso, Refusal, RegionId,
    Ruling, SavedRule, Stamp, Verdict, World,
};
use prost::Message;
use smallvec::SmallVec;

use crate::{
    Action, Config, ConnectionId, Error, Event, Holder, Status,
    dialer::{Dialer, HEAD_START},
    guard::Guard,
    outbox::Outbox,
    pieces::Pieces,
    private::OwnPrivate,
    pulse::Pulse,
    queue::Queue,
    reports::Reports,
    roster::Roster,
    spare::Spare,
    talk::Talk,
    transfer::Transfer,
};

/// A client's logic, with no sockets, clock or threads.
///
/// After any call that takes `&mut self`, or a batch of them, the shell drains
/// [`poll_action`](Self::poll_action) and [`poll_event`](Self::poll_event). Changes that were
/// submitted since the last drain share a message.
///
/// The shell's clock must count the time for which the device sleeps, and the session must be told
/// the time after a sleep before it is drained.
///
/// A viewer logs in by submitting an [`Edit::Login`](meridian_world::Edit) of its avatar, which it
/// may do at once, and logs out by deleting it.
pub struct Session<S = Set> {
    config: Config,
    set: S,
    private: OwnPrivate,
    floor: SmallVec<[u8; 64]>,
    ticket: Vec<u8>,
    world: Option<World>,
    /// The cluster's logical clock at the first Greeting.
    pub(crate) greeted_at: Option<Stamp>,
    /// Those of the last Welcome.
    pub(crate) features: meridian_protocol::Features,
    copies: u32,
    pub(crate) welcomed_s: u64,
    current: Option<Current>,
    dialer: Dialer,
    transfer: Option<Transfer>,
    actions: VecDeque<Action>,
    outbox: Outbox,
    guard: Guard,
    /// Made when first needed.
    talk: Option<Box<Talk>>,
    events: Queue<Event>,
    /// How many of the newest frames are in the set, and still on their way to the game.
    untaken_frames: u64,
    is_throttled: bool,
    is_pushed_back: bool,
    end: Option<Error>,
}

/// The one connection that is read.
struct Current {
    id: ConnectionId,
    url: String,
    pulse: Pulse,
    spare: Option<Spare>,
    pieces: Pieces,
    reports: Reports,
    is_welcomed: bool,
    /// Whether the token has been replaced since its Hello.
    is_renewed: bool,
    /// Whether it has ever been [stale](Pulse::is_stale), as after a sleep. All that it says may then be
    /// as old. It is still read for its answers, but is sent no requests, and is replaced even if it speaks.
    is_stale: bool,
}

impl<S: Holder> Session<S> {
    /// Starts to connect. `seed` only spreads retries, and should differ between clients.
    pub fn new(mut config: Config, seed: u64, now: Moment) -> Self {
        let roster = Roster::new(mem::take(&mut config.servers), seed);
        let mut session = Self {
            dialer: Dialer::new(roster, config.patience),
            config,
            set: S::default(),
            private: OwnPrivate::default(),
            floor: SmallVec::new(),
            ticket: Vec::new(),
            world: None,
            greeted_at: None,
            features: Default::default(),
            copies: 0,
            welcomed_s: 0,
            current: None,
            transfer: None,
            actions: VecDeque::new(),
            outbox: Outbox::default(),
            guard: Guard::default(),
            talk: None,
            events: Queue::new(),
            untaken_frames: 0,
            is_throttled: false,
            is_pushed_back: false,
            end: None,
        };
        session.dialer.search(now, Duration::ZERO, Duration::ZERO);
        session.handle_timeout(now);
        session
    }

    /// What the viewer sees.
    pub fn set(&self) -> &S {
        &self.set
    }

    /// Those of the viewer's own avatar, as a server last told them.
    pub fn private_properties(&self) -> &Properties {
        self.private.properties()
    }

    /// The world, once a server has described it.
    pub fn world(&self) -> Option<&World> {
        self.world.as_ref()
    }

    /// How many copies the cluster keeps of each change, or 0 until a server has said.
    pub fn copies(&self) -> u32 {
        self.copies
    }

    /// The address of the server that is being read.
    pub fn url(&self) -> Option<&str> {
        self.current.as_ref().map(|current| current.url.as_str())
    }

    /// How many requests have no answer yet.
    pub fn unanswered(&self) -> usize {
        self.outbox.len() + self.talk.as_ref().map_or(0, |talk| talk.len())
    }

    /// Why the session is over, if it is.
    pub fn end(&self) -> Option<&Error> {
        self.end.as_ref()
    }

    /// Queues a change, and returns its sequence number. They count from 1.
    pub fn submit(&mut self, change: Change) -> Result<u64, Error> {
        self.queue(change, None)
    }

    fn queue(&mut self, change: Change, proviso: Option<Proviso>) -> Result<u64, Error> {
        self.check_room()?;
        // On the wire, the parent 0 means none.
        if change.edit.parent() == Some(ObjectId(0)) {
            return Err(Refusal::BadId.into());
        }
        if let Some((avatar, near)) = &mut self.config.avatar
            && *avatar == change.id
            && let Some(place) = change.edit.place()
            && self.world.as_ref().is_none_or(|world| world.land.contains(place))
        {
            *near = place;
        }
        self.guard.note_edit(&change.edit);
        if proviso.is_some() {
            self.guard.require();
        }
        Ok(self.outbox.push_change(change, proviso))
    }

    /// The same for a service's change that has a condition.
    pub fn submit_with(&mut self, change: Change, proviso: Proviso) -> Result<u64, Error> {
        proviso.validate()?;
        // A server would end the session for that.
        if !proviso.is_an_imports() && !proviso.suits(&change.edit) {
            return Err(Refusal::BadCondition.into());
        }
        self.queue(change, Some(proviso))
    }

    /// Queues a read of one object, and returns its request number.
    pub fn read(&mut self, id: ObjectId) -> Result<u64, Error> {
        self.check_room()?;
        Ok(self.outbox.push_query(|request| Kind::Read(wire::Read { request, id: id.0 })))
    }

    /// The same for an avatar that may be logged out.
    pub fn read_avatar(&mut self, id: ObjectId) -> Result<u64, Error> {
        self.guard.require();
        self.read(id)
    }

    /// Queues a read of all that one region stores, and returns its request number.
    pub fn scan(&mut self, region: RegionId) -> Result<u64, Error> {
        self.ask_region(region, None)
    }

    /// Queues a find, and returns its number. It is answered as a scan is, in which an object may come several times.
    pub fn find(&mut self, filter: &Filter) -> Result<u64, Error> {
        self.check_room()?;
        filter.validate()?;
        self.guard.require();
        let filter = Some(filter.into());
        Ok(self
            .outbox
            .push_query(|request| Kind::Scan(wire::Scan { request, filter, ..Default::default() })))
    }

    /// Queues a request about a cut, and returns its number. It is answered as a scan is.
    pub fn cut(&mut self, region: RegionId, request: CutRequest) -> Result<u64, Error> {
        let is_read = matches!(request, CutRequest::Read(..));
        self.ask_region(
            if is_read { region } else { CutRequest::COORDINATOR },
            Some(request.into()),
        )
    }

    /// Queues a parcel or a ban, and returns its number. It is answered as a scan is.
    pub fn rule(&mut self, ruling: Ruling) -> Result<u64, Error> {
        self.rule_unless(ruling, None)
    }

    pub(crate) fn rule_unless(
        &mut self,
        ruling: Ruling,
        ruled_after: Option<Stamp>,
    ) -> Result<u64, Error> {
        self.check_room()?;
        ruling.validate_length()?;
        if matches!(&ruling, Ruling::Parcel(it) if it.only_layer.is_some()) {
            self.guard.require();
        }
        self.set_rule(&SavedRule::Ruling(ruling), ruled_after)
    }

    /// Queues a deal, and returns its request number.
    pub fn transact(&mut self, deal: &Deal) -> Result<u64, Error> {
        self.check_room()?;
        deal.validate()?;
        Ok(self.outbox.push_query(|request| Kind::Transact(wire::Transact::new(request, deal))))
    }

    /// Queues a request to one region's journal, and returns its number.
    pub fn journal(
        &mut self,
        region: RegionId,
        asked: meridian_world::JournalRequest,
    ) -> Result<u64, Error> {
        self.check_room()?;
        Ok(self.outbox.push_query(|it| Kind::Journal(wire::Journal::new(it, region, asked))))
    }

    /// Queues a deal's outcome from a backup, and returns its number. It is answered as a scan is.
    pub fn restore_verdict(&mut self, verdict: Verdict) -> Result<u64, Error> {
        self.check_room()?;
        verdict.validate()?;
        self.set_rule(&SavedRule::Verdict(verdict), None)
    }

    fn set_rule(&mut self, rule: &SavedRule, ruled_after: Option<Stamp>) -> Result<u64, Error> {
        let rule = Some(rule.into());
        let unless_ruled_after = ruled_after.map(|it| it.0);
        let query = |request| wire::SetRule { request, rule, attempt: 0, unless_ruled_after };
        Ok(self.outbox.push_query(|request| Kind::SetRule(query(request))))
    }

    fn ask_region(
        &mut self,
        RegionId(region): RegionId,
        cut: Option<wire::CutRequest>,
    ) -> Result<u64, Error> {
        self.check_room()?;
        if self.world.as_ref().is_some_and(|world| !world.land.has(RegionId(region))) {
            return Err(Refusal::OffLand.into());
        }
        Ok(self
            .outbox
            .push_query(|request| Kind::Scan(wire::Scan { request, region, cut, filter: None })))
    }

    /// Changes the most that this viewer wants to be sent. 0 means the server's default.
    pub fn set_budget(&mut self, bytes_per_s: u32) {
        self.config.budget_bytes_per_s = bytes_per_s;
        let Config { spends_budget: spend_all, less_detail, frames_per_s, .. } = self.config;
        self.send(Kind::SetBudget(wire::SetBudget {
            bytes_per_s,
            spend_all,
            less_detail,
            frames_per_s,
        }));
    }

    /// Changes whether all of the budget is spent in a crowd, on fresher distant objects.
    pub fn set_spends_budget(&mut self, spends: bool) {
        self.config.spends_budget = spends;
        self.set_budget(self.config.budget_bytes_per_s);
    }

    /// Changes [`Config::frames_per_s`].
    pub fn set_frame_rate(&mut self, frames_per_s: u32) {
        self.config.frames_per_s = frames_per_s;
        self.set_budget(self.config.budget_bytes_per_s);
    }

    /// Changes whether all but the 50 nearest and the featured objects are updated only twice a second.
    pub fn set_less_detail(&mut self, less_detail: bool) {
        self.config.less_detail = less_detail;
        self.set_budget(self.config.budget_bytes_per_s);
    }

    /// Says how many of the newest frames wait in a queue of the shell's own. The server sends fewer
    /// until the game has taken them. Without this call, a frame counts as taken once it is applied.
    pub fn set_untaken_frames(&mut self, count: u64) {
        self.untaken_frames = count;
    }

    /// Replaces the token with a newer one that has the same claims. Call it before the old one
    /// expires.
    pub fn set_token(&mut self, token: String) {
        if token != self.config.token {
            self.current.iter_mut().for_each(|it| it.is_renewed = true);
            self.transfer.iter_mut().for_each(Transfer::note_renewal);
        }
        self.config.token = token;
        self.send_token();
    }

    fn send_token(&mut self) {
        let renew = Kind::Renew(wire::Renew { token: self.config.token.clone() });
        self.send_to_former(&renew);
        self.send(renew);
    }

    /// Closes every connection without logging out. The avatar stays for the grace period.
    pub fn stop(&mut self) {
        self.hand_back_calls();
        self.finish(Error::Stopped);
    }

    /// A connection broke, or could not be opened. `problem` may end up in an error message.
    pub fn handle_closed(&mut self, now: Moment, id: ConnectionId, problem: &str) {
        if self.current_id() == Some(id) {
            self.lose_connection(now, problem, Duration::ZERO);
        } else if self.transfer.as_ref().is_some_and(|transfer| transfer.is_on(id)) {
            self.abandon_transfer();
        } else {
            self.close_former(|it| it.id == id);
            self.dialer.fail(now, id, problem);
        }
        self.handle_timeout(now);
    }

    /// The same, if the reason is that the server's certificate is not trusted.
    pub fn handle_untrusted(&mut self, now: Moment, id: ConnectionId, problem: &str) {
        // Later on, a strange certificate is more likely a captive portal's, which passes.
        match self.dialer.distrust(id, problem).filter(|_| self.world.is_none()) {
            Some(error) => self.finish(error),
            None => self.handle_closed(now, id, problem),
        }
    }

    /// Takes one message from a server. For each frame that now belongs in the set, `on_frame` must
    /// apply it, as in `|set, frame| set.apply(frame, on_event).map(drop)`.
    pub fn handle_message(
        &mut self,
        now: Moment,
        id: ConnectionId,
        message: &[u8],
        mut on_frame: impl FnMut(&mut S, &[u8]) -> Result<(), Malformed>,
    ) {
        let taken = if self.current_id() == Some(id) {
            self.take_message(now, message, &mut on_frame)
        } else if self.dialer.has(id) {
            self.take_greeting(now, id, message)
        } else {
            self.transfer.iter_mut().for_each(|transfer| transfer.keep(id, message));
            self.hear_former(now, id, message)
        };
        taken.unwrap_or_else(|malformed| self.finish(malformed.into()));
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next needed. `None` once it has ended.
    pub fn next_timeout(&self) -> Option<Moment> {
        let transfer = self.transfer.as_ref().map(Transfer::deadline);
        [self.silence_deadline(), self.spare_due(), transfer, self.dialer.next_timeout()]
            .into_iter()
            .flatten()
            .chain(self.former().iter().map(|it| it.deadline()))
            .min()
    }

    /// Lets time pass. It is cheap, and may be called early.
    pub fn handle_timeout(&mut self, now: Moment) {
        self.check_staleness(now);
        self.close_former(|it| it.deadline() <= now);
        if self.transfer.as_ref().is_some_and(|transfer| transfer.deadline() <= now) {
            self.abandon_transfer();
        }
        if self.spare_due().is_some_and(|due| due <= now) {
            // Only the silent server could finish a move that is under way.
            self.abandon_transfer();
            if let Some(Current { url, spare: Some(spare), .. }) = &mut self.current {
                spare.note_dialled();
                self.dialer.dial_spare(now, url);
            }
        }
        if self.silence_deadline().is_some_and(|deadline| deadline <= now)
            && let Some(current) = &self.current
        {
            self.dialer.blame(now, &current.url, "it fell silent");
            self.search(now, Duration::ZERO, Duration::ZERO);
        }
        if let Err(error) = self.dialer.handle_timeout(now) {
            self.finish(error);
        }
    }

    /// The next thing to do to a socket.
    pub fn poll_action(&mut self) -> Option<Action> {
        let action = self.dialer.poll_action().or_else(|| self.actions.pop_front());
        action.or_else(|| self.poll_request())
    }

    fn poll_request(&mut self) -> Option<Action> {
        let Current { id, reports, .. } = self.current.as_mut().filter(|it| !it.is_stale)?;
        let id = *id;
        if let Some(guard) = self.guard.poll_request() {
            return Some(request(id, guard));
        }
        if let Some((writer, mut rest)) =
            self.outbox.poll_submit(reports.is_due(self.untaken_frames))
        {
            rest.frames_taken = reports.take(self.untaken_frames);
            return Some(Action::Send(id, writer.finish(&rest)));
        }
        Some(request(id, self.outbox.poll_query().or_else(|| self.poll_talk())?))
    }

    /// The next piece of news.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Sends a request on the current connection, if there is one.
    fn send(&mut self, kind: Kind) {
        self.actions.extend(self.current_id().map(|id| request(id, kind)));
    }

    fn check_staleness(&mut self, now: Moment) {
        if let Some(current) =
            self.current.as_mut().filter(|it| !it.is_stale && it.pulse.is_stale(now))
        {
            current.is_stale = true;
            self.dialer.blame(now, &current.url, "it fell silent");
            self.search(now, Duration::ZERO, Duration::ZERO);
        }
    }

    fn is_stale(&self) -> bool {
        self.current.as_ref().is_some_and(|current| current.is_stale)
    }

    fn lose_connection(&mut self, now: Moment, problem: &str, pause: Duration) {
        let Some(current) = self.current.take() else { return };
        self.actions.push_back(Action::Close(current.id));
        self.interrupt_talk();
        self.dialer.blame(now, &current.url, problem);
        self.search(now, pause, HEAD_START);
    }

    fn search(&mut self, now: Moment, pause: Duration, head_start: Duration) {
        if !self.dialer.is_searching() {
            self.abandon_transfer();
            self.tell(Status::Lost);
            self.dialer.search(now, pause, head_start);
        }
    }

    fn abandon_transfer(&mut self) {
        if let Some(transfer) = self.transfer.take() {
            self.dialer.stop();
            self.actions.extend(transfer.connection().map(Action::Close));
        }
    }

    pub(crate) fn finish(&mut self, error: Error) {
        if self.end.is_none() {
            self.abandon_transfer();
            self.dialer.stop();
            self.actions.extend(self.current.take().map(|it| Action::Close(it.id)));
            let former = self.talk.iter_mut().flat_map(|talk| talk.former.drain(..));
            self.actions.extend(former.map(|it| Action::Close(it.id)));
            self.events.push_back(Event::Ended(error.clone()));
            self.end = Some(error);
        }
    }

    fn tell(&mut self, status: Status) {
        self.events.push_back(Event::Status(status));
    }

    fn check_room(&self) -> Result<(), Error> {
        match &self.end {
            Some(error) => Err(error.clone()),
            None if self.unanswered() >= self.config.max_unanswered => Err(Error::Full),
            None => Ok(()),
        }
    }

    fn current_id(&self) -> Option<ConnectionId> {
        self.current.as_ref().map(|current| current.id)
    }

    fn spare_due(&self) -> Option<Moment> {
        let current = self.current.as_ref().filter(|_| !self.dialer.is_searching())?;
        current.spare?.due(current.pulse.steady_since()?)
    }

    fn silence_deadline(&self) -> Option<Moment> {
        let current = self.current.as_ref().filter(|_| !self.dialer.is_searching())?;
        Some(current.pulse.deadline())
    }
}

fn request(id: ConnectionId, kind: Kind) -> Action {
    Action::Send(id, wire::Request { kind: Some(kind) }.encode_to_vec())
}
