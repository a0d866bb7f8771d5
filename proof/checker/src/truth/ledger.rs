//! The writers' logs, read and sorted by object.

use std::{
    collections::BTreeSet,
    fmt,
    sync::{Arc, LazyLock},
};

use meridian_world::{HashMap, HashSet, ObjectId, Place, Refusal, Rotation};
use rayon::prelude::*;
use serde::{
    Deserialize,
    de::value::{self, StrDeserializer},
};

use super::{
    contact::Contact,
    groups::Hanging,
    players::Player,
    properties::Properties,
    rights::{Asked, PUBLIC},
    rulings::Rulings,
    values::Telling,
};
use crate::{
    HistoryError,
    distance::{Allowance, RoundTrip},
    history::Log,
    line::{Line, Problem, UNKNOWN_WORD},
    spans::{NEVER, Span, Time, seconds},
};

const NO_PLAYER: Problem = "this session is no player's";

/// A session: which log it is in, and its number there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Writer {
    log: u32,
    session: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verb {
    Create,
    Login,
    Update,
    Delete,
    Emit,
    /// An update of nothing but private properties.
    Private,
}

impl Verb {
    pub fn takes_a_version(self) -> bool {
        !matches!(self, Self::Emit | Self::Private)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    None,
    Accepted(u64),
    Refused(Refusal),
    /// It was answered twice, and differently.
    Contradictory,
    /// It was accepted at a version that a forced recovery has raised.
    Leapt,
    /// This is no answer, but an attempt at the change that a forced recovery may have undone.
    Undone {
        refused_at: Option<Time>,
    },
}

impl Answer {
    /// Whether it leaves open if the change took effect.
    pub fn is_open(self) -> bool {
        match self {
            Self::Accepted(_) => false,
            Self::Refused(refusal) => refusal == Refusal::Forgotten,
            Self::None | Self::Contradictory | Self::Leapt | Self::Undone { .. } => true,
        }
    }
}

/// What a change says of properties, events and parents. Most say nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct More {
    pub properties: Properties,
    pub radius_mm: Option<u32>,
    pub hanging: Hanging,
}

/// One change, and what became of it.
#[derive(Clone, Debug)]
pub(super) struct Submission {
    pub writer: Writer,
    /// Unless the writer is a service.
    pub player: Option<Arc<Player>>,
    pub sequence: u32,
    pub scheduled: Time,
    pub allowance: Allowance,
    pub round_trip: RoundTrip,
    pub verb: Verb,
    pub place: Option<Place>,
    pub size_mm: Option<u32>,
    pub rotation: Option<Rotation>,
    /// The data's length and CRC.
    pub data: Option<[u32; 2]>,
    pub expected: Option<u64>,
    pub rights: Option<Box<Asked>>,
    more: Option<Box<More>>,
    pub answer: Answer,
    pub answered: Time,
    /// Whether its writer's set lacked what it claims or boards, while it was under way.
    pub was_unseen: bool,
    /// Whether a deal had a pledge for its object meanwhile.
    pub was_in_deal: bool,
    /// For a creation by a player that is ever pinned: the layers that it may have been pinned to meanwhile.
    #[expect(clippy::box_collection, reason = "nearly every change has none")]
    pub pins: Option<Box<BTreeSet<u32>>>,
}

impl Submission {
    pub fn more(&self) -> &More {
        static NONE: LazyLock<More> = LazyLock::new(More::default);
        self.more.as_deref().unwrap_or(&NONE)
    }

    /// What it says of layers, control and a viewer's settings.
    pub fn asked(&self) -> &Asked {
        static NONE: LazyLock<Asked> = LazyLock::new(Asked::default);
        self.rights.as_deref().unwrap_or(&NONE)
    }

    /// Whether it expects no other version than this one.
    pub fn expects(&self, version: u64) -> bool {
        self.expected.is_none_or(|it| it == version)
    }

    /// The version that it made.
    pub fn version(&self) -> Option<u64> {
        match self.answer {
            Answer::Accepted(version) if self.verb.takes_a_version() => Some(version),
            _ => None,
        }
    }

    /// Whether it gives its object another place, offset or parent.
    pub fn is_a_move(&self) -> bool {
        self.verb == Verb::Update
            && (self.place.is_some() || self.more().hanging != Hanging::default())
    }

    /// Whether it only grants or revokes a layer, or sets what an avatar's next login inherits.
    pub fn needs_no_login(&self) -> bool {
        let is_empty =
            (self.place, self.size_mm, self.rotation, self.data) == (None, None, None, None);
        is_empty
            && self.more.is_none()
            && self.rights.as_ref().is_some_and(|it| it.is_only_access())
            || self.rights.as_ref().is_some_and(|it| it.is_only_for_avatar())
                && self.rotation.is_none()
                && self.more().hanging.named().is_none()
                && Hanging { parent: None, ..self.more().hanging } == Hanging::default()
    }

    /// Whether it is a player's, and may be allowed only for what that player's view shows.
    pub fn may_wait_for_a_view(&self) -> bool {
        let names_more = self.more().hanging.named().is_some()
            || self.asked().layer().is_some_and(|it| it != PUBLIC);
        self.player.is_some() && (names_more || self.asked().is_claim())
    }

    /// Whether what it may do to `id` can depend on any other object. `is_parent` is said of `id`.
    pub fn depends_on_others(&self, id: ObjectId, is_parent: bool) -> bool {
        self.player.as_ref().is_some_and(|player| player.avatar != id || is_parent)
            || self.has_control()
            || self.more().hanging != Hanging::default()
    }

    pub fn has_control(&self) -> bool {
        self.rights.as_ref().is_some_and(|it| it.has_control())
    }

    /// Whether its writer never learned if it made a version.
    pub fn is_open(&self) -> bool {
        self.answer.is_open() && self.verb.takes_a_version()
    }
}

impl fmt::Display for Submission {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { verb, sequence, writer: Writer { session, .. }, .. } = self;
        write!(f, "{verb:?} #{sequence} of session {session} (due {})", seconds(self.scheduled))
    }
}

pub(super) struct TurnedAway {
    pub at: Time,
    pub avatar: Option<ObjectId>,
    pub why: String,
}

/// A player's read that was answered with an object.
pub(super) struct Reading {
    pub player: Arc<Player>,
    pub under_way: Span,
    pub id: ObjectId,
    pub version: u64,
}

/// What is known of sessions, besides their changes.
#[derive(Default)]
pub(super) struct Sessions {
    /// When each session that quit did so.
    pub quits: HashMap<Writer, Time>,
    /// Each time that a session lost its server.
    pub disconnections: Vec<(Writer, Time)>,
    /// In order of time.
    pub contacts: HashMap<Writer, Vec<(Time, Contact)>>,
    pub turned_away: Vec<TurnedAway>,
    /// By avatar: each session that was closed as superseded, and when.
    pub superseded: HashMap<ObjectId, Vec<(Writer, Time)>>,
    pub readings: Vec<Reading>,
    pub tellings: HashMap<ObjectId, Vec<Telling>>,
    pub rulings: Rulings,
    /// Each player that was closed as banned, from when that may have been decided until it was read.
    pub banned: Vec<(Arc<Player>, Span)>,
    /// By avatar.
    pub players: HashMap<ObjectId, Arc<Player>>,
}

#[derive(Default)]
pub(super) struct Ledger {
    /// Each object's submissions, by writer and then in the order written.
    pub objects: Vec<(ObjectId, Vec<Submission>)>,
    pub sessions: Sessions,
    /// The objects that any change names as a parent, whether it is wanted or not.
    pub parents: HashSet<ObjectId>,
}

/// What one log has.
#[derive(Default)]
pub(super) struct Contents {
    /// Every id that it names, and how many changes it has for that id.
    pub ids: Vec<(ObjectId, usize)>,
    pub sessions: Sessions,
    pub parents: HashSet<ObjectId>,
    /// Those that are wanted, each with its id's position. They are in the order written, so that an
    /// answer finds its change in the cache.
    changes: Vec<(u32, Submission)>,
}

impl Sessions {
    pub fn add(&mut self, other: Self) {
        let Self {
            quits,
            disconnections,
            contacts,
            turned_away,
            superseded,
            readings,
            tellings,
            rulings,
            banned,
            players,
        } = other;
        self.rulings.extend(rulings);
        self.banned.extend(banned);
        self.quits.extend(quits);
        self.disconnections.extend(disconnections);
        self.contacts.extend(contacts);
        self.turned_away.extend(turned_away);
        for (avatar, closed) in superseded {
            self.superseded.entry(avatar).or_default().extend(closed);
        }
        self.readings.extend(readings);
        for (id, told) in tellings {
            self.tellings.entry(id).or_default().extend(told);
        }
        self.players.extend(players);
    }
}

impl Ledger {
    /// Reads all that concerns sessions, and the submissions for the ids that are `wanted`. Each log
    /// comes with its number in the history.
    pub fn read(
        logs: &[(usize, &Log)],
        wanted: impl Fn(ObjectId) -> bool + Sync,
    ) -> Result<Self, HistoryError> {
        let read = |&log| {
            let mut contents = Contents::read(log, &wanted)?;
            Ok((contents.take_objects(), contents))
        };
        let parts: Result<Vec<_>, _> = logs.par_iter().with_max_len(1).map(read).collect();
        let (mut whole, mut slots) = (Self::default(), HashMap::default());
        for (objects, Contents { sessions, parents, .. }) in parts? {
            whole.sessions.add(sessions);
            whole.parents.extend(parents);
            for (id, changes) in objects {
                let slot = *slots.entry(id).or_insert(whole.objects.len());
                match whole.objects.get_mut(slot) {
                    Some((_, earlier)) => earlier.extend(changes),
                    None => whole.objects.push((id, changes)),
                }
            }
        }
        whole.objects.par_iter_mut().with_min_len(256).for_each(|(_, changes)| {
            changes.sort_unstable_by_key(|change| (change.writer, change.sequence));
        });
        Ok(whole)
    }
}

impl Contents {
    pub fn read(
        (number, log): (usize, &Log),
        wanted: impl Fn(ObjectId) -> bool,
    ) -> Result<Self, HistoryError> {
        let mut reader = Reader { log: number as u32, ..Reader::default() };
        log.read(|word, line| reader.take(word, line, &wanted))?;
        Ok(reader.finish())
    }

    /// The submissions for each id that is wanted.
    fn take_objects(&mut self) -> Vec<(ObjectId, Vec<Submission>)> {
        let mut objects = Vec::from_iter(self.ids.iter().map(|&(id, _)| (id, Vec::new())));
        for (slot, change) in std::mem::take(&mut self.changes) {
            let changes = &mut objects[slot as usize].1;
            if changes.is_empty() {
                changes.reserve_exact(self.ids[slot as usize].1);
            }
            changes.push(change);
        }
        objects.retain(|(_, changes)| !changes.is_empty());
        objects
    }
}

/// Reads one log.
#[derive(Default)]
struct Reader {
    log: u32,
    contents: Contents,
    /// Each id's position in the contents, and whether it is wanted.
    slots: HashMap<ObjectId, (u32, bool)>,
    sessions: HashMap<u64, Session>,
    turned_away: Vec<(u64, Time, String)>,
}

#[derive(Default)]
struct Session {
    avatar: Option<ObjectId>,
    player: Option<Arc<Player>>,
    login_at: Option<Time>,
    round_trip: RoundTrip,
    /// For each sequence number, where in the contents its submission is, if it is wanted.
    submissions: Vec<Option<u32>>,
}

impl Reader {
    fn take(
        &mut self,
        word: &[u8],
        line: &mut Line,
        wanted: &impl Fn(ObjectId) -> bool,
    ) -> Result<(), Problem> {
        let at = line.time()?;
        let writer = Writer { log: self.log, session: line.number()? };
        let verb = match word {
            b"update" => Verb::Update,
            b"create" => Verb::Create,
            b"login" => Verb::Login,
            b"delete" => Verb::Delete,
            b"emit" => Verb::Emit,
            b"private" => Verb::Private,
            b"ok" => {
                return self.answer(writer, line.number()?, at, Answer::Accepted(line.number()?));
            }
            b"no" => return self.answer(writer, line.number()?, at, refusal(line.word())?),
            b"unseen" => return self.mark(writer, line.number()?, |it| it.was_unseen = true),
            b"in-deal" => return self.mark(writer, line.number()?, |it| it.was_in_deal = true),
            _ => return self.take_note(word, writer, at, line),
        };
        let (sequence, id) = (line.number()?, ObjectId(line.number()?));
        let session = self.sessions.entry(writer.session).or_default();
        if sequence as usize != session.submissions.len() + 1 {
            return Err("a session's changes must be numbered 1, 2, 3 and so on");
        }
        if verb == Verb::Login {
            session.avatar = Some(id);
            session.login_at.get_or_insert(at);
        }
        let Contents { ids, parents, changes, .. } = &mut self.contents;
        let (slot, is_wanted) = *self.slots.entry(id).or_insert_with(|| {
            ids.push((id, 0));
            (ids.len() as u32 - 1, wanted(id))
        });
        ids[slot as usize].1 += 1;
        session.submissions.push(is_wanted.then_some(changes.len() as u32));
        if !is_wanted {
            line.skip_numbers();
            parents.extend(read_ending(line)?.1.and_then(|it| it.hanging.named()));
            return Ok(());
        }
        let mut change = Submission {
            writer,
            player: session.player.clone(),
            sequence,
            scheduled: at,
            allowance: session.round_trip.allowance(session.login_at.map(|login| at - login)),
            round_trip: session.round_trip,
            verb,
            place: line.optional()?.map(|[x, y, z]| Place { x, y, z }),
            size_mm: line.optional()?.map(|[size_mm]| size_mm),
            rotation: line.optional()?.map(|[yaw, pitch, roll]| Rotation { yaw, pitch, roll }),
            data: line.optional()?,
            expected: line.optional()?.map(|[version]| version),
            rights: None,
            more: None,
            answer: Answer::None,
            answered: NEVER,
            was_unseen: false,
            was_in_deal: false,
            pins: None,
        };
        (change.rights, change.more) = read_ending(line)?;
        if let (Verb::Login, Some(player)) = (verb, &session.player) {
            change.rights.get_or_insert_default().start_with(&player.layers);
        }
        if let Some(more) = &change.more {
            parents.extend(more.hanging.named());
        }
        changes.push((slot, change));
        Ok(())
    }

    /// Takes a line that is about a session, and not about one change.
    fn take_note(
        &mut self,
        word: &[u8],
        writer: Writer,
        at: Time,
        line: &mut Line,
    ) -> Result<(), Problem> {
        let (all, session) =
            (&mut self.contents.sessions, self.sessions.entry(writer.session).or_default());
        let mut note = |contact| all.contacts.entry(writer).or_default().push((at, contact));
        match word {
            b"in-touch" => note(Contact::InTouch),
            b"out-of-touch" => note(Contact::OutOfTouch),
            b"unheard" => note(Contact::Unheard),
            b"quit" => _ = all.quits.entry(writer).or_insert(at),
            b"disconnected" => all.disconnections.push((writer, at)),
            b"round-trip" => session.round_trip = RoundTrip { microseconds: line.number()? },
            b"turned-away" => self.turned_away.push((writer.session, at, line.remark())),
            b"superseded" => {
                let avatar = session.avatar.ok_or("this session has not logged in")?;
                all.superseded.entry(avatar).or_default().push((writer, at));
            }
            b"player" => {
                let player = session.player.insert(Player::read(line)?.into());
                all.players.insert(player.avatar, player.clone());
            }
            b"account" => {
                let player = session.player.as_mut().ok_or(NO_PLAYER)?;
                Arc::make_mut(player).account = line.remark();
                all.players.insert(player.avatar, player.clone());
            }
            b"banned" => {
                let since = at - Time::from(session.round_trip.microseconds);
                all.banned.push((session.player.clone().ok_or(NO_PLAYER)?, since..at + 1));
            }
            b"parcel" | b"layer-parcel" | b"ban" | b"ruled" => {
                all.rulings.read(word, writer, at, line)?
            }
            b"knows" => {
                let (id, told) = Telling::read(session.player.clone(), at, line)?;
                all.tellings.entry(id).or_default().push(told);
            }
            b"read" => {
                let (under_way, id) = (line.time()?..at + 1, ObjectId(line.number()?));
                let (version, player) = (line.number()?, session.player.clone());
                all.readings.extend(player.map(|player| Reading {
                    player,
                    under_way,
                    id,
                    version,
                }));
            }
            _ => return Err(UNKNOWN_WORD),
        }
        Ok(())
    }

    fn answer(
        &mut self,
        writer: Writer,
        sequence: usize,
        at: Time,
        answer: Answer,
    ) -> Result<(), Problem> {
        if let Some(change) = self.submission(writer, sequence)? {
            if change.answer == Answer::None {
                (change.answer, change.answered) = (answer, at);
            } else if change.answer != answer {
                change.answer = Answer::Contradictory;
            }
        }
        Ok(())
    }

    /// Notes what a line says of an earlier change.
    fn mark(
        &mut self,
        writer: Writer,
        sequence: usize,
        mark: fn(&mut Submission),
    ) -> Result<(), Problem> {
        self.submission(writer, sequence)?.into_iter().for_each(mark);
        Ok(())
    }

    /// A change that was submitted earlier, unless it is not wanted.
    fn submission(
        &mut self,
        writer: Writer,
        sequence: usize,
    ) -> Result<Option<&mut Submission>, Problem> {
        let position = (self.sessions.get(&writer.session))
            .and_then(|session| session.submissions.get(sequence.wrapping_sub(1)))
            .ok_or("this answers a change that was not submitted")?;
        Ok(position.map(|position| &mut self.contents.changes[position as usize].1))
    }

    fn finish(mut self) -> Contents {
        for (session, at, why) in self.turned_away {
            let avatar = self.sessions.get(&session).and_then(|session| session.avatar);
            self.contents.sessions.turned_away.push(TurnedAway { at, avatar, why });
        }
        self.contents
    }
}

/// The words at the end of a change's line.
type Ending = (Option<Box<Asked>>, Option<Box<More>>);

fn read_ending(line: &mut Line) -> Result<Ending, Problem> {
    let (mut rights, mut more) = Ending::default();
    while !line.is_empty() {
        match line.word() {
            b"property" => {
                let property = [line.number()?, line.number()?, line.number()?];
                more.get_or_insert_default().properties.0.push(property);
            }
            b"radius" => more.get_or_insert_default().radius_mm = Some(line.number()?),
            word @ (b"parent" | b"offset" | b"with-children" | b"within") => {
                more.get_or_insert_default().hanging.read(word, line)?
            }
            word if rights.get_or_insert_default().read(word, line)? => {}
            _ => return Err("a change ends in a word that is not known"),
        }
    }
    Ok((rights, more))
}

fn refusal(word: &[u8]) -> Result<Answer, Problem> {
    let name = String::from_utf8_lossy(word);
    let refusal = Refusal::deserialize(StrDeserializer::<value::Error>::new(&name));
    refusal.map(Answer::Refused).map_err(|_| "this is not the name of a refusal")
}
