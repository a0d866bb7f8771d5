//! One client's connection, and what the server knows of its session.

use std::ops::{Index, IndexMut};

use meridian_access::Identity;
use meridian_protocol::wire::{self, Notice, close::Reason};
use meridian_region::{Answer, Contents, Errand};
use meridian_view::{Viewer, prefetch};
use meridian_world::{Edit, Moment, Object, ObjectId, Outcome, Place, Refusal, RegionId};

use super::{seal::Ticket, track::Pending};
use crate::message::Work;

/// The way to one client.
pub trait Outlet: Send {
    /// Sends one message. It never blocks, and keeps what the network won't take yet.
    fn send(&mut self, message: &[u8]);
    /// How much has been kept.
    fn backlog_bytes(&self) -> usize;
}

/// Names one connection. No later one has the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    index: u32,
    generation: u32,
}

impl ConnectionId {
    /// A small number that no other open connection has.
    pub fn index(self) -> usize {
        self.index as usize
    }
}

/// Why a connection is being ended, for the client's code and for a person.
pub(super) struct Farewell(pub Reason, pub String);

impl From<meridian_protocol::Malformed> for Farewell {
    fn from(malformed: meridian_protocol::Malformed) -> Self {
        Self(Reason::Malformed, malformed.to_string())
    }
}

pub(super) struct Connection<O> {
    pub id: ConnectionId,
    pub outlet: O,
    /// What goes out with the next message.
    pub notice: Notice,
    /// Given since the last review.
    pub uncounted_refusals: Vec<Refusal>,
    pub spoke_at: Moment,
    pub heard_at: Moment,
    /// The size of the last frame, which predicts the work of the next.
    pub frame_bytes: usize,
    pub backed_up_since: Option<Moment>,
    /// Whether its viewer waits for a feed that only its last server could hear.
    pub is_held_up: bool,
    /// From the Hello on.
    pub session: Option<Session>,
    /// From the Watch on.
    pub viewer: Option<Viewer>,
}

pub(super) struct Session {
    pub ticket: Ticket,
    pub identity: Identity,
    pub watching_since: Option<Moment>,
    /// Changes below this sequence have been on another connection.
    pub resent_below: u64,
    /// When it is next given a timestamp.
    pub timestamp_due: Moment,
    pub last_sequence: u64,
    pub changes_taken: u64,
    pub answers_given: u64,
    pub reads_waiting: usize,
    /// When it was last redirected, while it belongs elsewhere.
    pub redirected_at: Option<Moment>,
    /// When it was last sent to a lighter server, though it belongs here too.
    pub shed_at: Option<Moment>,
    /// The client has failed to reach better servers, and is left in peace until then.
    pub stays_until: Moment,
    pub warned_of: Vec<RegionId>,
    /// The budget that the client asked for, or 0.
    pub budget_bytes_per_s: u32,
    /// When it was last weighed, and how many changes had been taken by then.
    pub weighed: (Moment, u64),
    /// The work of its recent frames and changes, smoothed.
    pub work: Work,
    pub is_throttled: bool,
    pub is_pushed_back: bool,
    pub avatar: Option<Avatar>,
}

pub(super) struct Avatar {
    pub id: ObjectId,
    /// Where it is, or is about to be, and when the client or a region said so.
    pub place: Option<(Place, Moment)>,
    /// When its region was last sent word that the client is there.
    pub touched_at: Moment,
    /// Whether the mirror has had it since then.
    pub was_mirrored: bool,
    /// Whether a region has said, on this connection, that the avatar is or was this session's.
    pub has_logged_in: bool,
    /// Why it no longer is, and since when.
    pub lost: Option<(Refusal, Moment)>,
}

impl<O> Connection<O> {
    pub fn has_lost_its_avatar(&self) -> bool {
        self.session.as_ref().and_then(|session| session.avatar.as_ref()?.lost).is_some()
    }

    /// Gives the answer to a change, and returns how many were given before it.
    pub fn answer(&mut self, sequence: u64, outcome: Outcome) -> u64 {
        self.notice.push_answer(sequence, outcome);
        self.uncounted_refusals.extend(outcome.err());
        let Some(session) = &mut self.session else { return 0 };
        session.answers_given += 1;
        session.answers_given - 1
    }

    /// Passes on a region's answer, or with `None` the news that the region has stopped.
    pub fn reply(&mut self, now: Moment, pending: Pending, answer: Option<Answer>) -> u64 {
        let request = pending.number;
        let avatar = self.session.as_mut().and_then(|session| session.avatar.as_mut());
        match (pending.errand, answer) {
            (Errand::Change { change, as_avatar, .. }, answer) => {
                let outcome = match answer {
                    Some(Answer::Changed(outcome, _)) => outcome,
                    _ => Err(Refusal::Unavailable),
                };
                if let Some(avatar) = avatar.filter(|_| as_avatar) {
                    let is_logout = change.edit == Edit::Delete && outcome.is_ok();
                    avatar.learn(
                        now,
                        if is_logout { Some(Refusal::UnknownId) } else { outcome.err() },
                    );
                }
                return self.answer(request, outcome);
            }
            (Errand::Touch(_), Some(Answer::Touched(result))) => {
                if let Some(avatar) = avatar {
                    avatar.learn(now, result.err());
                    // The client may have moved it on since the touch was sent.
                    if avatar.place.is_none_or(|(_, said_at)| said_at <= avatar.touched_at) {
                        avatar.place = result.ok().map(|place| (place, now)).or(avatar.place);
                    }
                }
            }
            (Errand::Touch(_), Some(Answer::Unmet)) => {
                avatar
                    .into_iter()
                    .for_each(|it| _ = it.lost.get_or_insert((Refusal::UnknownId, now)));
            }
            (Errand::Touch(_), _) => {}
            (Errand::Read(_), Some(Answer::Read(object))) => {
                self.give_reading(request, object.as_deref().ok_or(Refusal::UnknownId));
            }
            (Errand::Read(_), _) => self.give_reading(request, Err(Refusal::Unavailable)),
            (Errand::Scan, Some(Answer::Scanned(all))) => self.give_scan(request, Ok(&all)),
            (Errand::Scan, _) => self.give_scan(request, Err(Refusal::Unavailable)),
        }
        0
    }

    pub fn give_reading(&mut self, request: u64, result: Result<&Object, Refusal>) {
        let (refusal, object) = (code(result.err()), result.ok().map(Into::into));
        self.uncounted_refusals.extend(result.err());
        self.notice.readings.push(wire::Reading { request, refusal, object });
        self.session.iter_mut().for_each(|session| session.reads_waiting -= 1);
    }

    pub fn give_scan(&mut self, request: u64, result: Result<&Contents, Refusal>) {
        let nothing = Contents::default();
        let Contents { owned, departed, away, avatars } = result.unwrap_or(&nothing);
        self.uncounted_refusals.extend(result.err());
        self.notice.scans.push(wire::Scanned {
            request,
            refusal: code(result.err()),
            owned: owned.iter().map(Into::into).collect(),
            departed: departed.iter().map(Into::into).collect(),
            away: away.iter().map(|id| id.0).collect(),
            avatars: avatars.iter().map(|id| id.0).collect(),
        });
        self.session.iter_mut().for_each(|session| session.reads_waiting -= 1);
    }
}

fn code(refusal: Option<Refusal>) -> i32 {
    refusal.map_or(wire::Refusal::None, Into::into).into()
}

impl Session {
    /// Where its viewer stands, or is about to.
    pub fn place(&self) -> Option<Place> {
        self.avatar.as_ref()?.place.map(|(place, _)| place)
    }

    /// Tells the client, once, that a region has stopped.
    pub fn warn(&mut self, stopped: RegionId, notice: &mut Notice) {
        if !self.warned_of.contains(&stopped) {
            self.warned_of.push(stopped);
            notice.stopped_regions.push(stopped.0);
        }
    }
}

impl Avatar {
    /// A region has done something for this session as the avatar's own, or has refused to.
    fn learn(&mut self, now: Moment, refusal: Option<Refusal>) {
        match refusal {
            None => (self.has_logged_in, self.lost) = (true, None),
            Some(why @ (Refusal::UnknownId | Refusal::Superseded)) => {
                self.has_logged_in = true;
                self.lost = Some((why, self.lost.map_or(now, |(_, since)| since)));
            }
            Some(_) => {}
        }
    }
}

/// All open connections.
pub(super) struct Connections<O> {
    slots: Vec<Option<Connection<O>>>,
    vacant: Vec<u32>,
    generation: u32,
}

impl<O> Connections<O> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), vacant: Vec::new(), generation: 0 }
    }

    pub fn insert(&mut self, now: Moment, outlet: O) -> ConnectionId {
        let index = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.generation = self.generation.wrapping_add(1);
        let id = ConnectionId { index, generation: self.generation };
        self.slots[id.index()] = Some(Connection {
            id,
            outlet,
            notice: Notice::default(),
            uncounted_refusals: Vec::new(),
            spoke_at: now,
            heard_at: now,
            frame_bytes: 0,
            backed_up_since: None,
            is_held_up: false,
            session: None,
            viewer: None,
        });
        id
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Connection<O>> {
        let connection = self.slots.get_mut(id.index())?.take_if(|open| open.id == id)?;
        self.vacant.push(id.index);
        Some(connection)
    }

    pub fn get(&self, id: ConnectionId) -> Option<&Connection<O>> {
        self.slots.get(id.index())?.as_ref().filter(|open| open.id == id)
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection<O>> {
        self.slots.get_mut(id.index())?.as_mut().filter(|open| open.id == id)
    }

    pub fn prefetch(&self, id: ConnectionId) {
        self.slots.get(id.index()).into_iter().for_each(prefetch);
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.vacant.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection<O>> {
        self.slots.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Connection<O>> {
        self.slots.iter_mut().flatten()
    }

    /// One in every `of` connections: a different share for each `turn`.
    pub fn share(&self, turn: usize, of: usize) -> Vec<ConnectionId> {
        self.slots.iter().skip(turn % of).step_by(of).flatten().map(|open| open.id).collect()
    }
}

impl<O> Index<ConnectionId> for Connections<O> {
    type Output = Connection<O>;

    fn index(&self, id: ConnectionId) -> &Connection<O> {
        self.get(id).expect("the connection is open")
    }
}

impl<O> IndexMut<ConnectionId> for Connections<O> {
    fn index_mut(&mut self, id: ConnectionId) -> &mut Connection<O> {
        self.get_mut(id).expect("the connection is open")
    }
}
