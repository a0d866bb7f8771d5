//! Real sessions, which follow their cues and record all that they send and see.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use meridian_checker::{ChangeLog, Contact, Player, Recorder, Run, SightLog};
use meridian_client::{
    Action, CloseReason, Config, ConnectionId, Error, Event as News, Scan, Session, Status,
};
use meridian_protocol::{
    Features,
    frame::Event as Sight,
    wire::{Request, request::Kind},
};
use meridian_workloads::Terms;
use meridian_world::{
    Change, ControlChange, Edit, Expected, HashMap, Moment, Object, ObjectId, Outcome, Properties,
    Proviso, Refusal, RegionId, SavedRule, Version,
};
use prost::Message;

use super::{
    Simulation,
    agenda::Event,
    journals::Authors,
    outages::Outages,
    pipes::{Segment, Way},
    purses::saved_in,
    url,
};
use crate::dice::Dice;
use crate::scenario::{
    hostile::{self, Deed, Improviser},
    players,
    workload::{Cue, Role},
};

/// One client in so many reads only plain frames, as an older one does.
const ONE_PLAIN_IN: usize = 4;

/// The path taken by a player that gives up.
pub(super) const GAVE_UP: &str = "logins refused with a time to retry, and given up";

/// One thing that a client was told, in words.
pub(super) type Told = String;

pub(super) struct Clients<'a> {
    /// By client and request.
    pub finds: BTreeMap<(usize, u64), super::finds::Asked>,
    /// One for each role, and then the auditor, who reads the world back.
    all: Vec<Client<'a>>,
    pub log: ChangeLog,
    pub authors: Authors,
    /// The newest version of each object that any client was acknowledged.
    newest: HashMap<ObjectId, Version>,
    terms: Terms,
    pub outages: Outages,
    /// All that players have been told, by client, if anybody wants to know.
    pub told: Option<BTreeSet<(usize, Told)>>,
    /// The regions whose scans are awaited, by request.
    scans: BTreeMap<u64, RegionId>,
    /// What each region was last found to store.
    scanned: BTreeMap<RegionId, Box<Scan>>,
}

#[derive(Default)]
struct Client<'a> {
    role: Option<&'a Role>,
    cues_taken: usize,
    session: Option<Session>,
    sights: Option<SightLog>,
    first_frame_at: Option<Moment>,
    frame_bytes: usize,
    frames: usize,
    pipes: BTreeMap<ConnectionId, usize>,
    /// For each read that is awaited, its object, when it was asked for, and the oldest version that it may find.
    reads: BTreeMap<u64, (ObjectId, Moment, Version)>,
    /// A player's unanswered claims and boardings, each with the object that it must see. An entry goes
    /// once the set has lacked that.
    needs: Vec<(u64, ObjectId)>,
    /// Its unanswered requests for parcels and bans.
    rulings: BTreeSet<u64>,
    /// What it has improvised, and may replay.
    past: Vec<Change>,
    /// As the history last had it.
    contact: Option<Contact>,
    budget: Option<u32>,
    /// Its avatar, until its login is answered.
    open_login: Option<ObjectId>,
    /// Its last login, until that is answered. A session may log in more than once.
    last_login: Option<(u64, ObjectId)>,
    /// An earlier login of its avatar was unanswered when it started, and so may take it over and log it out.
    has_rival: bool,
    has_logged_out: bool,
    wakes_at: Option<Moment>,
}

impl<'a> Clients<'a> {
    pub fn new(roles: &'a [Role], recorder: &Recorder) -> Self {
        let roles = roles.iter().map(Some).chain([None]);
        let all = roles.map(|role| Client { role, ..Client::default() }).collect();
        Self {
            all,
            log: recorder.changes(),
            authors: Authors::default(),
            newest: HashMap::default(),
            terms: Terms::default(),
            outages: Outages::default(),
            told: None,
            finds: BTreeMap::new(),
            scans: BTreeMap::new(),
            scanned: BTreeMap::new(),
        }
    }

    /// Among the witnesses that are still there.
    pub fn lowest_budget(&self) -> u32 {
        let witnesses = self.all.iter().filter(|client| client.sights.is_some());
        witnesses.filter_map(|client| client.budget).fold(Run::DEFAULT_BUDGET_BYTES_PER_S, u32::min)
    }

    /// Whether a client is reading a connection to `server`.
    #[cfg(test)]
    pub fn is_reading(&self, client: usize, server: usize) -> bool {
        self.all[client].session.as_ref().and_then(Session::url) == Some(&url(server))
    }

    /// Whether a client has `id` in its set.
    pub fn holds(&self, client: usize, id: ObjectId) -> bool {
        self.all[client].session.as_ref().is_some_and(|it| it.set().get(id).is_some())
    }

    /// Those of its own avatar, as a client has them.
    pub fn private_of(&self, client: usize) -> &Properties {
        self.all[client]
            .session
            .as_ref()
            .map_or(const { &Properties::NONE }, Session::private_properties)
    }

    pub fn note_private(
        &mut self,
        client: usize,
        wait: Range<Moment>,
        of: (ObjectId, Version),
        private: &Properties,
    ) {
        self.log.knows(client as u64, wait, of, private);
    }

    /// The size of all the frames that a client has been sent.
    #[cfg(test)]
    pub fn frame_bytes(&self, client: usize) -> usize {
        self.all[client].frame_bytes
    }

    #[cfg(test)]
    pub fn frames(&self, client: usize) -> usize {
        self.all[client].frames
    }

    /// What each region was last found to store.
    pub fn scans(&self) -> impl Iterator<Item = &Scan> {
        self.scanned.values().map(|it| &**it)
    }

    /// The objects of a client's unanswered reads, each with when it was asked for.
    #[cfg(test)]
    pub fn awaited_reads(&self, client: usize) -> impl Iterator<Item = (ObjectId, Moment)> {
        self.all[client].reads.values().map(|&(id, at, _)| (id, at))
    }

    /// The address that a client is reading, and all its pipes.
    pub fn connections(&self, client: usize) -> Option<(&str, impl Iterator<Item = usize>)> {
        let client = &self.all[client];
        Some((client.session.as_ref()?.url()?, client.pipes.values().rev().copied()))
    }

    pub fn note_contact(&mut self, client: usize, now: Moment, contact: Contact) {
        if self.all[client].contact.replace(contact) != Some(contact) {
            self.log.contact(client as u64, now, contact);
        }
    }

    pub fn session_mut(&mut self, client: usize) -> Option<&mut Session> {
        self.all[client].session.as_mut()
    }

    pub fn record_scans(&self, recorder: &Recorder) {
        self.scanned
            .iter()
            .for_each(|(region, it)| recorder.stored(*region, &it.owned, &it.departed));
    }

    fn submit(&mut self, index: usize, now: Moment, change: &Change) {
        self.submit_if(index, now, change, None);
    }

    /// Returns the change's sequence number, if the session has taken it.
    pub fn submit_if(
        &mut self,
        index: usize,
        now: Moment,
        change: &Change,
        expected: Option<&Expected>,
    ) -> Option<u64> {
        let client = &mut self.all[index];
        let avatar = client.role.and_then(|role| role.avatar);
        client.has_logged_out |=
            change.edit.is_deletion() && avatar.is_some_and(|(id, _)| id == change.id);
        let submit = |session: &mut Session| match expected {
            Some(it) => session.submit_with(change.clone(), Proviso::Expected(it.clone())),
            None => session.submit(change.clone()),
        };
        let sequence = client.session.as_mut().and_then(|it| submit(it).ok());
        if let Some(sequence) = sequence {
            match expected {
                Some(it) => self.log.submit_if((index as u64, sequence), now, change, it),
                None => self.log.submit(index as u64, sequence, now, change),
            }
            self.terms.note_change((index, sequence), change);
            self.authors.note_change((index, sequence), client.role, change);
            if matches!(change.edit, Edit::Login(..)) {
                client.last_login = Some((sequence, change.id));
            }
            let claimed =
                matches!(change.edit.control(), Some(ControlChange::Claim(_))).then_some(change.id);
            let is_player = client.role.is_some_and(|role| role.grant.is_some());
            let url = client.session.as_ref().and_then(Session::url);
            self.outages.note_change((index, sequence), (now, url), change);
            client.needs.extend(
                claimed.or(change.edit.parent()).filter(|_| is_player).map(|id| (sequence, id)),
            );
            self.note_unseen(index, now);
        }
        sequence
    }

    fn note_unseen(&mut self, index: usize, now: Moment) {
        let Client { needs, session: Some(session), .. } = &mut self.all[index] else { return };
        for (sequence, _) in needs.extract_if(.., |(_, id)| session.set().get(*id).is_none()) {
            self.log.unseen(index as u64, sequence, now);
        }
    }

    fn read(&mut self, index: usize, now: Moment, id: ObjectId) {
        let (oldest, client) = (self.newest(id), &mut self.all[index]);
        let request = client.session.as_mut().and_then(|it| it.read(id).ok());
        client.reads.extend(request.map(|request| (request, (id, now, oldest))));
    }

    pub fn find(&mut self, index: usize, filter: &meridian_world::Filter) -> Option<u64> {
        self.all[index].session.as_mut()?.find(filter).ok()
    }

    fn newest(&self, id: ObjectId) -> Version {
        self.newest.get(&id).copied().unwrap_or_default()
    }

    /// Whether a client's session has begun, and is not over.
    pub fn is_running(&self, client: usize) -> bool {
        self.all[client].session.as_ref().is_some_and(|it| it.end().is_none())
    }

    /// The set that a client holds.
    pub fn set_of(&self, client: usize) -> impl Iterator<Item = &Object> {
        self.all[client].session.iter().flat_map(|it| it.set().iter())
    }

    /// The clients that still wait for an answer.
    pub fn waiting(&self) -> Vec<usize> {
        let is_waiting = |session: &Session| session.end().is_none() && session.unanswered() > 0;
        (0..self.all.len())
            .filter(|&index| self.all[index].session.as_ref().is_some_and(is_waiting))
            .collect()
    }
}

impl Simulation<'_> {
    fn start_client(&mut self, index: usize) {
        let mut urls: Vec<String> = (0..self.servers.len()).map(url).collect();
        urls.rotate_left(self.dice.index(self.servers.len()));
        let role = self.clients.all[index].role;
        let urls = role.and_then(|role| role.entrance).map_or(urls, |server| vec![url(server)]);
        let avatar = role.and_then(|role| role.avatar);
        let login = avatar.map(|(id, _)| id);
        let is_rival = |it: &Client| it.open_login.or(it.last_login.map(|(_, id)| id)) == login;
        let has_rival = login.is_some() && self.clients.all.iter().any(is_rival);
        let client = &mut self.clients.all[index];
        (client.open_login, client.has_rival) = (login, has_rival);
        let follows_view = !role.is_some_and(|role| role.ignores_transfers);
        let patience = Duration::from_secs(3600);
        let token = || players::token(&self.scenario.world, role.and_then(|it| it.grant.as_ref()));
        let token = self.scenario.has_players().then(token).unwrap_or_default();
        let config = Config { avatar, token, follows_view, patience, ..Config::new(urls) };
        client.session = Some(Session::new(config, self.dice.any(), self.agenda.now));
        client.sights = avatar.map(|(id, _)| self.recorder.witness(id, self.agenda.now));
        if let Some(grant) = role.and_then(|it| it.grant.as_ref()) {
            let player = Player {
                avatar: grant.avatar.unwrap_or_default(),
                objects: grant.objects.map(|(first, last)| first..=last),
                may_be_camera: grant.camera,
                account: grant.subject.clone(),
                layers: grant.layers.iter().map(|it| it.0).collect(),
            };
            self.clients.log.player(index as u64, self.agenda.now, &player);
        }
        let latency = self.scenario.latency(index);
        if !latency.is_local() {
            client.sights.iter_mut().for_each(|sights| sights.round_trip(latency.round_trip()));
            self.clients.log.round_trip(index as u64, self.agenda.now, latency.round_trip());
        }
    }

    pub(super) fn take_cue(&mut self, index: usize) {
        if self.clients.all[index].session.is_none() {
            self.start_client(index);
        }
        let client = &mut self.clients.all[index];
        let Some(role) = client.role else { return };
        let (_, cue) = &role.cues[client.cues_taken];
        client.cues_taken += 1;
        if let Some((at, _)) = role.cues.get(client.cues_taken) {
            self.agenda.at(*at, Event::Cue(index));
        }
        self.act_on(index, role, cue);
        self.flush_client(index);
    }

    fn act_on(&mut self, index: usize, role: &Role, cue: &Cue) {
        let (now, clients) = (self.agenda.now, &mut self.clients);
        match cue {
            Cue::Submit(change) | Cue::SubmitGuarded(change) => {
                let expected =
                    matches!(cue, Cue::SubmitGuarded(_)).then(|| clients.newest(change.id));
                let change = clients.terms.name_in(Change { expected, ..change.clone() });
                clients.submit(index, now, &change);
            }
            Cue::Read(id) => clients.read(index, now, *id),
            &Cue::Improvise(stage, luck) => {
                let mut improviser = Improviser {
                    dice: Dice::new(luck),
                    stage,
                    world: &self.scenario.world,
                    grant: role.grant.as_ref(),
                    find: &|id| self.commits.stock.object(id),
                    cast: &Vec::from_iter(hostile::ids()),
                    past: &clients.all[index].past,
                };
                improviser.deeds().into_iter().for_each(|deed| self.do_deed(index, role, deed));
            }
            &Cue::Trade(luck) => self.trade(index, luck),
            &Cue::Meddle(luck) => self.meddle(index, luck),
            &Cue::KeepJournal(bytes) => self.keep_journal(index, bytes),
            &Cue::ReadJournal(luck) => self.read_journal(index, luck),
            Cue::SetBudget(bytes_per_s) => {
                let client = &mut clients.all[index];
                client.session.iter_mut().for_each(|session| session.set_budget(*bytes_per_s));
                client.budget = Some(*bytes_per_s);
                client.sights.iter_mut().for_each(|sights| sights.budget(now, *bytes_per_s));
            }
            &Cue::SetFrameRate(rate) => {
                clients.all[index].session.iter_mut().for_each(|it| it.set_frame_rate(rate))
            }
            &Cue::SetLessDetail(is_on) => {
                let client = &mut clients.all[index];
                client.session.iter_mut().for_each(|session| session.set_less_detail(is_on));
                client.sights.iter_mut().for_each(|sights| sights.less_detail(now, is_on));
            }
            Cue::Vanish => clients.all[index].session.iter_mut().for_each(Session::stop),
        }
    }

    pub(super) fn do_deed(&mut self, index: usize, role: &Role, deed: Deed) {
        match deed {
            Deed::Submit(change) => {
                self.clients.submit(index, self.agenda.now, &change);
                self.clients.all[index].past.push(change);
            }
            Deed::SubmitIf(change, expected) => {
                self.clients.submit_if(index, self.agenda.now, &change, Some(&expected));
                self.clients.all[index].past.push(change);
                self.count("changes with a condition on values", 1);
            }
            Deed::Read(id) => self.clients.read(index, self.agenda.now, id),
            Deed::Scan(region) => {
                self.clients.all[index].session.iter_mut().for_each(|it| _ = it.scan(region))
            }
            Deed::Find(filter) => self.find(index, filter),
            Deed::Rule(ruling) => {
                let client = &mut self.clients.all[index];
                if let Some(Ok(request)) = client.session.as_mut().map(|it| it.rule(ruling.clone()))
                {
                    client.rulings.insert(request);
                    self.clients.log.ruling(index as u64, request, self.agenda.now, &ruling);
                }
            }
            Deed::HangUp => {
                self.mischief.isolate(role, self.agenda.now);
                self.hang_up(index);
            }
        }
    }

    pub(super) fn scan_all_regions(&mut self) {
        let auditor = self.clients.all.len() - 1;
        if self.clients.all[auditor].session.is_none() {
            self.start_client(auditor);
        }
        self.clients.scanned.clear();
        let session = self.clients.all[auditor].session.as_mut().expect("it has been started");
        for region in self.scenario.world.land.regions() {
            self.clients.scans.extend(session.scan(region).map(|request| (request, region)));
        }
        self.flush_client(auditor);
    }

    pub(super) fn wake_client(&mut self, index: usize) {
        let (now, client) = (self.agenda.now, &mut self.clients.all[index]);
        if client.wakes_at.take_if(|at| *at <= now).is_some() {
            client.session.iter_mut().for_each(|session| session.handle_timeout(now));
            self.flush_client(index);
        }
    }

    pub(super) fn reach_client(&mut self, index: usize, id: ConnectionId, segment: Segment) {
        let (now, told) = (self.agenda.now, &mut self.clients.told);
        let Client { session: Some(session), sights, first_frame_at, frame_bytes, frames, .. } =
            &mut self.clients.all[index]
        else {
            return;
        };
        match segment {
            Segment::Handshake | Segment::Open => unreachable!("only a server is sent these"),
            Segment::Close => session.handle_closed(now, id, "the connection broke"),
            Segment::Message(message) => {
                session.handle_message(now, id, &message, |set, frame| {
                    let sights =
                        sights.as_mut().expect("only a client with an avatar is sent frames");
                    let version = set.apply(frame, |sight| {
                        told.iter_mut()
                            .for_each(|told| told.extend(in_words(&sight).map(|it| (index, it))));
                        match sight {
                            Sight::Enter(object) => sights.enter(object),
                            Sight::Update(object) => sights.update(object),
                            Sight::Leave(id) => sights.leave(id),
                            Sight::Settings(settings) => sights.settings(settings),
                            Sight::Emitted(id, payload) => sights.heard(id, payload),
                            Sight::Dropped(count) => sights.dropped(count),
                        }
                    })?;
                    sights.frame(now, version);
                    first_frame_at.get_or_insert(now);
                    *frame_bytes += frame.len();
                    *frames += 1;
                    Ok(())
                });
            }
        }
        self.flush_client(index);
    }

    pub(super) fn flush_client(&mut self, index: usize) {
        self.clients.note_unseen(index, self.agenda.now);
        while let Some(news) =
            self.clients.all[index].session.as_mut().and_then(Session::poll_event)
        {
            self.take_news(index, news);
        }
        while let Some(action) =
            self.clients.all[index].session.as_mut().and_then(Session::poll_action)
        {
            let (id, segment) = match action {
                Action::Open(id, to) => {
                    tracing::debug!(client = index, to, "dials");
                    let server = (0..self.servers.len()).find(|&server| url(server) == to);
                    let server = server.expect("servers name only each other");
                    if let Some(role) = self.clients.all[index].role {
                        self.note_dial(role, server);
                        self.count("viewers: dials", role.avatar.is_some().into());
                    }
                    let pipe = self.dial(index, id, server);
                    self.clients.all[index].pipes.insert(id, pipe);
                    continue;
                }
                Action::Send(id, message)
                    if index % ONE_PLAIN_IN == ONE_PLAIN_IN - 1 && !self.scenario.has_outfits =>
                {
                    (id, Segment::Message(asking_for_plain_frames(message)))
                }
                Action::Send(id, message) => (id, Segment::Message(message)),
                Action::Close(id) => (id, Segment::Close),
            };
            self.transmit(self.clients.all[index].pipes[&id], Way::ToServer, segment);
        }
        let client = &mut self.clients.all[index];
        let due = client.session.as_ref().and_then(Session::next_timeout);
        if let Some(due) = due.filter(|due| client.wakes_at.is_none_or(|planned| *due < planned)) {
            client.wakes_at = Some(due);
            self.agenda.at(due, Event::ClientTimeout(index));
        }
    }

    fn take_news(&mut self, index: usize, news: News) {
        if let Some(told) = self.clients.told.as_mut().filter(|_| !matches!(news, News::Status(_)))
        {
            told.insert((index, format!("{news:?}")));
        }
        match news {
            News::Answered { sequence, id, outcome } => {
                self.take_answer(index, sequence, id, outcome)
            }
            News::Read { request, result, saved, .. } => {
                self.take_reading(index, request, result, &saved)
            }
            News::PrivateProperties(private) => {
                let role = self.clients.all[index].role;
                let (avatar, _) = role.and_then(|it| it.avatar).expect("only a viewer is told");
                self.clients.note_private(
                    index,
                    Moment(0)..self.agenda.now,
                    (avatar, Version(0)),
                    &private,
                );
                self.count("private properties: notices", 1);
            }
            News::Scanned { request, result }
                if let Some(asked) = self.clients.finds.remove(&(index, request)) =>
            {
                self.judge_find(
                    (index, &asked),
                    result.as_ref().map(|it| &it.owned[..]).map_err(|why| *why),
                );
            }
            News::Scanned { request, result } if self.clients.all[index].role.is_some() => {
                if self.clients.all[index].rulings.remove(&request) && result.is_ok() {
                    self.clients.log.ruled(index as u64, request, self.agenda.now);
                }
            }
            News::Scanned { request, result } => {
                let region = self.clients.scans.remove(&request).expect("only the auditor scans");
                self.clients.scanned.extend(result.map(|scan| (region, scan)));
            }
            News::Status(status) => {
                tracing::debug!(client = index, ?status);
                match status {
                    Status::TurnedAway { reason, retry_after } => {
                        self.take_refusal(index, reason, retry_after)
                    }
                    Status::Lost => {
                        self.clients.log.disconnected(index as u64, self.agenda.now);
                        self.count("clients: lost their server", 1)
                    }
                    Status::Throttled(true) => self.count("viewers: throttled", 1),
                    Status::RegionsStopped(_) => self.count("clients: told of a stopped region", 1),
                    _ => {}
                }
            }
            News::Dealt { request, outcome } => self.take_outcome(index, request, outcome),
            News::Journal { request, result } => self.take_entries(index, request, result),
            News::Talked { .. } | News::Called(_) | News::Message(_) => {
                unreachable!("no client talks")
            }
            News::Ended(why) => self.take_end(index, &why),
        }
    }

    fn take_refusal(&mut self, index: usize, reason: CloseReason, retry_after: Duration) {
        self.clients.log.turned_away(index as u64, self.agenda.now, reason.as_str_name());
        let client = &mut self.clients.all[index];
        let is_for_now = reason == CloseReason::Busy && !retry_after.is_zero();
        if is_for_now && client.open_login.is_some() && client.role.is_some_and(|it| it.gives_up) {
            client.session.iter_mut().for_each(Session::stop);
            self.count(GAVE_UP, 1);
        }
    }

    fn take_answer(&mut self, index: usize, sequence: u64, id: ObjectId, outcome: Outcome) {
        self.clients.log.answer(index as u64, sequence, self.agenda.now, outcome);
        self.clients.authors.note_answer((index, sequence), id, outcome);
        self.judge_meddling((index, sequence), outcome);
        let complaint = self.clients.outages.note_answer(index, sequence, self.agenda.now, outcome);
        self.complaints.extend(complaint);
        self.clients.terms.note_answer((index, sequence), id, outcome);
        let client = &mut self.clients.all[index];
        client.needs.retain(|(waiting, _)| *waiting != sequence);
        client.open_login.take_if(|_| sequence == 1);
        client.last_login.take_if(|(last, _)| *last == sequence);
        match outcome {
            Ok(version) => {
                let is_player = client.role.is_some_and(|role| role.grant.is_some());
                self.count("players' changes accepted", is_player.into());
                let newest = self.clients.newest.entry(id).or_default();
                *newest = version.max(*newest);
            }
            // A viewer's first change is its login, without which it has nothing to do.
            Err(_) if sequence == 1 && client.sights.is_some() => {
                client.has_logged_out = true;
                client.session.iter_mut().for_each(Session::stop)
            }
            Err(Refusal::Unavailable) => {
                self.count("changes refused by a stopped region", 1);
                self.judge_unavailable(index, sequence);
            }
            Err(Refusal::Forgotten) => self.count("retries too old to recognise", 1),
            Err(Refusal::Superseded) => self.count("changes refused after a takeover", 1),
            Err(Refusal::NotInControl) => self.count("changes refused for want of control", 1),
            Err(Refusal::Forbidden) => self.count("changes refused as forbidden", 1),
            Err(Refusal::OverLimit) => self.count("changes refused as over a cap", 1),
            Err(Refusal::NotOwner) => self.count("changes refused by a rule: an owner", 1),
            Err(Refusal::Reserved) => self.count("changes refused by a rule: a reserved field", 1),
            Err(Refusal::WrongValue) => self.count("changes refused for a value", 1),
            Err(Refusal::TooFast) => self.count("changes refused by a rule: movement", 1),
            Err(Refusal::Moved) => self.count("changes refused by a rule: a service's move", 1),
            Err(Refusal::OnParcel) => self.count("changes refused by a rule: a parcel", 1),
            Err(_) => {}
        }
    }

    fn take_reading(
        &mut self,
        index: usize,
        request: u64,
        result: Result<Object, Refusal>,
        saved: &[SavedRule],
    ) {
        let asked = self.clients.all[index].reads.remove(&request);
        let Some((id, asked_at, oldest)) = asked else { return };
        if result == Err(Refusal::Unavailable) {
            self.count("reads refused by a stopped region", 1);
            self.judge_unavailable_read(index, id, asked_at);
        }
        let (wait, role) = (asked_at..self.agenda.now, self.clients.all[index].role);
        match &result {
            _ if !self.scenario.has_economy => {}
            Ok(it) => self.clients.note_private(
                index,
                wait,
                (id, it.version),
                &it.data.extras().rules.private,
            ),
            Err(Refusal::UnknownId)
                if hostile::AVATARS.contains(&id) && role.is_none_or(|it| it.grant.is_none()) =>
            {
                self.clients.note_private(index, wait, (id, Version(0)), &saved_in(saved, id));
                self.count("private properties: reads of a player who is logged out", 1);
            }
            Err(_) => {}
        }
        let Ok(found) = result else { return };
        self.clients.log.read(index as u64, asked_at..self.agenda.now, &found);
        if let Object { id, version, .. } = found
            && version < oldest
        {
            self.complaints.push(format!(
                "a read of {id} found version {version}, older than was acknowledged"
            ));
        }
    }

    fn take_end(&mut self, index: usize, why: &Error) {
        tracing::debug!(client = index, %why, "ends");
        let (now, Clients { all, log, .. }) = (self.agenda.now, &mut self.clients);
        let client = &mut all[index];
        let is_replaced = client.role.and_then(|role| role.replaced).is_some_and(|at| at <= now);
        let mut processes = self.servers.iter().filter_map(|it| it.process.as_ref());
        let has_a_newer_server = processes.any(|it| client.first_frame_at < Some(it.started_at));
        match why {
            Error::Stopped => {}
            Error::Closed { reason: CloseReason::Banned, .. } => log.banned(index as u64, now),
            Error::Closed { reason: CloseReason::Superseded, .. } => {
                log.superseded(index as u64, now)
            }
            Error::Closed { reason: CloseReason::AvatarGone, .. } => {
                if !is_replaced && !client.has_rival && !client.has_logged_out {
                    log.turned_away(index as u64, now, &why.to_string());
                    // Overload excuses lateness, but not this.
                    let is_lost = self.scenario.overload.is_some();
                    self.complaints
                        .extend(is_lost.then(|| format!("client {index} lost its avatar")));
                }
            }
            // That is then true, and a server that has started since can't tell it from a restore.
            Error::Closed { reason: CloseReason::BadTicket, .. }
                if why.to_string().contains("put back")
                    && has_a_newer_server
                    && self.commits.have_lost_any() => {}
            _ => self.complaints.push(format!("client {index} was ended: {why}")),
        }
        log.quit(index as u64, now);
        client.sights.take().into_iter().for_each(|sights| sights.stop(now));
    }
}

/// What a frame's entry tells. A leave shows in the set, and an enter may come as an update after a
/// change of server.
fn in_words(sight: &Sight) -> Option<Told> {
    match sight {
        Sight::Enter(object) | Sight::Update(object) => Some(format!("Sent {object:?}")),
        Sight::Emitted(id, payload) => Some(format!("Heard {payload:?} from {id}")),
        Sight::Dropped(count) => Some(format!("Dropped {count}")),
        Sight::Leave(_) | Sight::Settings(_) => None,
    }
}

/// A client's message, as it would be from one that knew nothing of packed frames.
fn asking_for_plain_frames(message: Vec<u8>) -> Vec<u8> {
    match Request::decode(message.as_slice()) {
        Ok(Request { kind: Some(Kind::Hello(mut hello)) }) => {
            hello.features &= !Features::PACKED.bits();
            Request { kind: Some(Kind::Hello(hello)) }.encode_to_vec()
        }
        _ => message,
    }
}
