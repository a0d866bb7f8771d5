//! One session, and what it writes in the books.

use std::{collections::BTreeMap, time::Duration};

use meridian_checker::{ChangeLog, Contact, Player, Recorder, StateLog};
use meridian_client::{CloseReason, Config, ConnectionId, Error, Event, Session, Status};
use meridian_workloads::{Latency, Terms};
use meridian_world::{
    Change, Edit, HashMap, Moment, ObjectId, Outcome, Place, Refusal, RegionId, Version,
};

use super::{eyes::Eyes, lines::News, tape::Tape};
use crate::{
    calls::{self, CallLog},
    link::{FirstRefusal, Share},
    tally::Tally,
};

/// Longer than any outage that a fault plan would sit through.
const PATIENCE: Duration = Duration::from_secs(600);

/// What all the bots of one worker count and record.
#[derive(Default)]
pub struct Books {
    pub recorder: Option<Recorder>,
    pub changes: Option<ChangeLog>,
    /// What bots have read back. It is made when first needed.
    pub states: Option<StateLog>,
    /// Only witnesses have one.
    pub tape: Option<Tape>,
    pub tally: Tally,
    pub first_refusal: Option<FirstRefusal>,
    pub calls: CallLog,
    pub is_timed: bool,
    pub broken_sessions: BTreeMap<String, u64>,
    pub avatars_lost: u64,
    /// The newest version that any bot has heard of, for the ids that guarded rivals write to.
    pub newest: HashMap<ObjectId, Version>,
    pub terms: Terms,
    /// How often each avatar has logged in.
    pub logins: HashMap<ObjectId, u32>,
    /// The regions that have yet to be read back: those not asked for, and by the bot that asked.
    pub unscanned: Vec<RegionId>,
    pub scans: HashMap<u64, RegionId>,
}

/// An avatar's session, or a shared one that drives objects.
pub struct Bot {
    pub session: Session<Eyes>,
    pub avatar: Option<ObjectId>,
    /// What it was sent during the timed part.
    pub timed_bytes: u64,
    /// When its last change was due, if the worker has yet to send that.
    pub last_unsent: Option<Moment>,
    /// What the worker adds to its connections.
    pub latency: Latency,
    /// What the checker is told, unless it is in the datacentre.
    round_trip: Option<Duration>,
    player: Option<Box<Player>>,
    /// Its unanswered changes that give an object another parent, and leave it where it is.
    rehangings: Vec<u64>,
    number: u64,
    /// Each server that has welcomed it, and when.
    pub servers: Vec<(Moment, String)>,
    is_leaving: bool,
    gives_up: bool,
    has_less_detail: bool,
}

impl Bot {
    /// Begins to connect, to the first few of `urls` at once.
    pub fn new(
        number: usize,
        urls: Vec<String>,
        avatar: Option<(ObjectId, Place)>,
        share: &Share,
        now: Moment,
    ) -> Self {
        let id = avatar.map(|(id, _)| id);
        let token = share.passes.token(id);
        let config = Config {
            avatar,
            token,
            follows_view: !share.stays,
            less_detail: share.less_detail,
            patience: PATIENCE,
            ..Config::new(urls)
        };
        Self {
            session: Session::new(config, rand::random(), now),
            avatar: id,
            timed_bytes: 0,
            last_unsent: None,
            latency: share.distances.latency(id),
            round_trip: share.distances.round_trip(id),
            player: share.passes.player(id).map(Box::new),
            rehangings: Vec::new(),
            number: number as u64,
            servers: Vec::new(),
            is_leaving: false,
            gives_up: share.gives_up && id.is_some(),
            has_less_detail: share.less_detail,
        }
    }

    /// Submits a change that was due at `scheduled`, unless the session is over.
    pub fn submit(&mut self, scheduled: Moment, change: &Change, books: &mut Books) {
        let sequence = match self.session.submit(change.clone()) {
            Ok(sequence) => sequence,
            Err(full @ Error::Full) => return self.note_broken(scheduled, &full, books),
            Err(_) => return,
        };
        self.last_unsent = Some(scheduled);
        books.terms.note_change((self.number as usize, sequence), change);
        if let Some(log) = &mut books.changes {
            if let (1, Some(round_trip)) = (sequence, self.round_trip) {
                log.round_trip(self.number, scheduled, round_trip);
            }
            if let Some(player) = self.player.take() {
                log.player(self.number, scheduled, &player);
            }
            log.submit(self.number, sequence, scheduled, change);
            let attachment = change.edit.attachment();
            self.rehangings.extend(
                (attachment.parent.is_some() && attachment.offset.is_none()).then_some(sequence),
            );
        }
        if let Edit::Login(..) = change.edit {
            *books.logins.entry(change.id).or_default() += 1;
            if let (Some(recorder), Some(tape)) = (&books.recorder, &mut books.tape) {
                let mut sights = recorder.witness(change.id, scheduled);
                if let Some(round_trip) = self.round_trip {
                    sights.round_trip(round_trip);
                }
                if self.has_less_detail {
                    sights.less_detail(scheduled, true);
                }
                // The promises treat a narrow link as a budget of what it carries.
                if let Some(rate) = self.latency.bytes_per_s() {
                    sights.budget(scheduled, rate.get());
                }
                tape.note_login(self.number, sights);
            }
        }
        self.is_leaving |= change.edit.is_deletion() && self.avatar == Some(change.id);
    }

    /// Calls the game, if it is a viewer that is in the world.
    pub fn call(&mut self, now: Moment, books: &mut Books) {
        if self.avatar.is_some()
            && !self.is_leaving
            && !self.servers.is_empty()
            && let Ok(request) = self.session.call(&calls::payload(now))
        {
            books.calls.note_call((self.number, request), now);
        }
    }

    /// Asks for all that the next region stores, to go in the history.
    pub fn scan_next(&mut self, books: &mut Books) {
        if let Some(region) = books.unscanned.pop() {
            // A scan that can't be sent stays open, and the conductor gives up on it.
            _ = self.session.scan(region);
            books.scans.insert(self.number, region);
        }
    }

    pub fn handle_news(&mut self, now: Moment, id: ConnectionId, news: News, books: &mut Books) {
        let message = match &news {
            News::Closed(problem) => return self.session.handle_closed(now, id, problem),
            News::Opened | News::Ping(_) => return,
            News::Message(message) => message,
        };
        self.session.handle_message(now, id, message, |eyes, frame| {
            let (listing, looked) = (eyes.take_listing(), eyes.look(frame));
            if let Some(tape) = &mut books.tape {
                listing.inspect(|&it| tape.note_listing(self.number, it));
                tape.note_frame(self.number, now, frame);
                if let Err(why) = &looked {
                    tape.note_refusal(self.number, now, why.clone());
                }
            }
            looked.map(|count| books.tally.updates += count)
        });
        if self.avatar.is_some() {
            let bytes = wire_bytes(message);
            books.tally.bytes += bytes;
            self.timed_bytes += if books.is_timed { bytes } else { 0 };
        }
    }

    /// Writes down all that the session has to tell.
    pub fn take_events(&mut self, now: Moment, books: &mut Books) {
        while let Some(event) = self.session.poll_event() {
            match event {
                Event::Answered { sequence, id, outcome } => {
                    self.note_answer(now, sequence, id, outcome, books);
                }
                Event::Scanned { result, .. } => {
                    match (books.scans.remove(&self.number), result, &books.recorder) {
                        (Some(region), Ok(scan), Some(recorder)) => {
                            recorder.stored(region, &scan.owned, &scan.departed);
                        }
                        (Some(region), Err(_), _) => books.unscanned.insert(0, region),
                        _ => {}
                    }
                    self.scan_next(books);
                }
                Event::Status(Status::Connected { url }) => {
                    books.tally.moves +=
                        u64::from(self.servers.last().is_some_and(|it| it.1 != url));
                    self.servers.push((now, url));
                    self.note_contact(now, Contact::InTouch, books);
                }
                // It comes just before the answer.
                Event::Status(Status::OverLimit { id, cap }) => {
                    let (refusal, cap) = (Refusal::OverLimit, Some(cap));
                    books.first_refusal.get_or_insert(FirstRefusal { id, refusal, cap });
                }
                Event::Status(Status::Lost) => self.note_contact(now, Contact::OutOfTouch, books),
                Event::Read { result: Ok(object), .. } => {
                    if let Some(recorder) = &books.recorder {
                        books.states.get_or_insert_with(|| recorder.states()).found(&object);
                    }
                }
                Event::Status(Status::TurnedAway { reason, .. }) => {
                    if let Some(log) = &mut books.changes {
                        log.turned_away(self.number, now, reason.as_str_name());
                    }
                    if self.gives_up && reason == CloseReason::Busy && self.servers.is_empty() {
                        self.session.stop();
                    }
                }
                Event::Talked { request, result } => {
                    books.calls.note_outcome((self.number, request), self.avatar, now, result);
                }
                Event::Ended(error) => self.note_end(now, &error, books),
                _ => {}
            }
        }
    }

    fn note_contact(&self, now: Moment, contact: Contact, books: &mut Books) {
        if let Some(log) = books.changes.as_mut().filter(|_| self.avatar.is_some()) {
            log.contact(self.number, now, contact);
        }
    }

    fn note_answer(
        &mut self,
        now: Moment,
        sequence: u64,
        id: ObjectId,
        outcome: Outcome,
        books: &mut Books,
    ) {
        if let Some(log) = &mut books.changes {
            log.answer(self.number, sequence, now, outcome);
            // Most bots keep no set, so none can say that it did see what it claimed or boarded.
            if matches!(outcome, Err(Refusal::NotInControl | Refusal::UnknownParent)) {
                log.unseen(self.number, sequence, now);
            }
        }
        books.terms.note_answer((self.number as usize, sequence), id, outcome);
        // Only the region knows the pose that it gave the object, and no witness may be near.
        if self.rehangings.extract_if(.., |it| *it == sequence).count() > 0 && outcome.is_ok() {
            _ = self.session.read(id);
        }
        match outcome {
            Ok(version) => {
                books.tally.accepted += 1;
                if let Some(newest) = books.newest.get_mut(&id) {
                    *newest = version.max(*newest);
                }
            }
            Err(refusal) => {
                books.tally.refused += 1;
                books.first_refusal.get_or_insert(FirstRefusal { id, refusal, cap: None });
                // A viewer whose login was refused will never see anything.
                if self.avatar.is_some() && sequence == 1 {
                    self.session.stop();
                }
            }
        }
    }

    fn note_end(&mut self, now: Moment, error: &Error, books: &mut Books) {
        // Of two logins, either may reach the avatar's owner first, and either may log it out.
        let has_twin = self.avatar.and_then(|id| books.logins.get(&id)).is_some_and(|&n| n > 1);
        let is_scripted = match error {
            Error::Closed { reason: CloseReason::Superseded, .. } => has_twin,
            Error::Closed { reason: CloseReason::AvatarGone, .. } => self.is_leaving || has_twin,
            other => *other == Error::Stopped,
        };
        if !is_scripted {
            self.note_broken(now, error, books);
            books.avatars_lost += u64::from(self.avatar.is_some());
        }
        if let Some(log) = &mut books.changes {
            log.quit(self.number, now);
        }
        if let Some(tape) = &mut books.tape {
            tape.note_stop(self.number, now);
        }
    }

    fn note_broken(&self, now: Moment, error: &Error, books: &mut Books) {
        let why = error.to_string();
        if let Some(log) = &mut books.changes {
            log.turned_away(self.number, now, &why);
        }
        *books.broken_sessions.entry(why).or_default() += 1;
    }
}

/// A server's message with its WebSocket header.
fn wire_bytes(message: &[u8]) -> u64 {
    let length = message.len() as u64;
    length
        + match length {
            0..126 => 2,
            126..65_536 => 4,
            _ => 10,
        }
}
