//! What a client may say, and what each request sets going.

use std::time::Duration;

use meridian_protocol::{
    Malformed, PROTOCOL,
    wire::{self, close::Reason, request::Kind},
};
use meridian_region::{Errand, WriterId};
use meridian_world::{Change, Edit, Moment, ObjectId, Place, Refusal, RegionId, Stamp, Version};
use prost::Message;

use super::{
    ConnectionId, Front, Outlet, Relief,
    connection::{Avatar, Connection, Farewell, Session},
    locate,
    seal::Ticket,
    track::{Pending, Subject},
    warden::Badge,
};

/// A request can take fifty times as much memory once it is decoded.
const MAX_PLAYER_REQUEST_BYTES: usize = 64 << 10;
const MAX_HELD: usize = 250_000;
/// Listing this many held objects counts as one message.
const HELD_A_MESSAGE: usize = 10_000;
/// What a viewer is taken to cost until its frames say otherwise.
const NEWCOMER_WORK: u64 = 16 << 10;
const MAX_READS_WAITING: usize = 256;
/// After this many detours a client is kept, and not sent on again for [`PEACE`].
const MAX_DETOURS: u32 = 3;
const PEACE: Duration = Duration::from_secs(5);
/// A client that was sent on twice may be back where it started, because its Hello names its newest
/// place and its backlog older ones. Sent on again at once, it would never read an answer.
const BREATHER: Duration = Duration::from_millis(500);

fn malformed(problem: &str) -> Farewell {
    Malformed::from(problem).into()
}

/// A request in which all but a Watch is skipped unread.
#[derive(prost::Message)]
struct OnlyWatch {
    #[prost(message, optional, tag = "2")]
    watch: Option<wire::Watch>,
}

/// Nothing that a player sends may be long, but for its one Watch.
fn decode(bytes: &[u8], session: Option<&Session>) -> Result<Option<Kind>, Farewell> {
    let Some(player) =
        session.filter(|it| it.badge.is_player() && bytes.len() > MAX_PLAYER_REQUEST_BYTES)
    else {
        return Ok(wire::Request::decode(bytes).map_err(Malformed::from)?.kind);
    };
    if player.watching_since.is_some() {
        let problem =
            format!("a player's request may have {MAX_PLAYER_REQUEST_BYTES} bytes; split it");
        return Err(Farewell(Reason::OverLimit, problem));
    }
    Ok(OnlyWatch::decode(bytes).map_err(Malformed::from)?.watch.map(Kind::Watch))
}

/// How many messages a request counts as.
fn weight(kind: Option<&Kind>) -> usize {
    match kind {
        Some(Kind::Submit(submit)) => submit.changes.len().max(1),
        Some(Kind::Watch(watch)) => 1 + watch.held_ids.len() / HELD_A_MESSAGE,
        _ => 1,
    }
}

impl<O: Outlet> Front<O> {
    pub(super) fn serve(
        &mut self,
        now: Moment,
        id: ConnectionId,
        bytes: &[u8],
    ) -> Result<(), Farewell> {
        let session = self.connections[id].session.as_ref();
        let stage = session.map(|session| session.watching_since.is_some());
        let kind = decode(bytes, session)?;
        if let Some(session) = session {
            self.warden.charge(now, &session.badge, weight(kind.as_ref()))?;
        }
        match (kind, stage) {
            (Some(Kind::Hello(hello)), None) => self.greet(now, id, &hello),
            (Some(Kind::Watch(watch)), Some(false)) => self.watch(now, id, watch),
            (Some(Kind::Submit(submit)), Some(true)) => self.submit(now, id, submit),
            (Some(Kind::Read(read)), Some(true)) => self.read(now, id, read),
            (Some(Kind::Scan(scan)), Some(true)) => self.scan(now, id, scan),
            (Some(Kind::SetBudget(budget)), Some(true)) => {
                let session = self.connections[id].session.as_mut().expect("it is watching");
                session.budget_bytes_per_s = budget.bytes_per_s;
                Ok(())
            }
            (None, _) => Err(malformed("a request is empty, or of an unknown kind")),
            _ => Err(malformed("a connection starts with one Hello, and then one Watch")),
        }
    }

    fn greet(
        &mut self,
        now: Moment,
        id: ConnectionId,
        hello: &wire::Hello,
    ) -> Result<(), Farewell> {
        if hello.protocol != PROTOCOL {
            let problem = format!("this server speaks protocol {PROTOCOL}, not {}", hello.protocol);
            return Err(Farewell(Reason::WrongProtocol, problem));
        }
        let badge = self.warden.inspect(now, hello, &self.map.world)?;
        let ticket = self.ticket_for(hello, &badge)?;
        let near = hello.near.map(Place::from).filter(|_| ticket.avatar.is_some());
        let near = near.filter(|&place| self.map.world.land.contains(place));
        let insists = hello.detours >= MAX_DETOURS;
        let lot = ticket.lot(hello.detours.into());
        // Someone else may have moved the avatar. Going by `near` would send such a client back
        // to the server that has just sent it here.
        let is_here = |place: &Place| self.seating.better_server(Some(*place), lot).is_none();
        let mirrored =
            ticket.avatar.and_then(|avatar| self.view.get(avatar)).filter(|_| hello.detours > 0);
        let near = near
            .filter(is_here)
            .or(mirrored.map(|avatar| avatar.pose.place).filter(is_here))
            .or(near);
        if let Some(server) = self.seating.better_server(near, lot).filter(|_| !insists) {
            self.redirect(now, id, server);
            self.end(now, id, None);
            return Ok(());
        }
        let is_login = hello.ticket.is_empty() && ticket.avatar.is_some();
        if is_login && self.strain.relief() >= Relief::RefusingLogins {
            self.counters.refused_logins += 1;
            return Err(Farewell(
                Reason::Busy,
                "the server is overloaded; try again shortly".into(),
            ));
        }
        if let Some(place) = near {
            self.seating.accommodate(now, place, true);
        }
        self.clock = self.clock.max(ticket.started);
        let connection = &mut self.connections[id];
        connection.notice.servers = self.seating.fallbacks(near);
        connection.notice.welcome = Some(wire::Welcome {
            ticket: self.seal.close(&ticket),
            world: Some((&self.map.world).into()),
            window: badge.window(),
            copies: self.map.copies() as u32,
        });
        let stays_until = match hello.detours {
            0 | 1 => now,
            _ if insists => now + PEACE,
            _ => now + BREATHER,
        };
        self.warden.enter(&badge);
        connection.session =
            Some(Session::new(now, ticket, badge, near, hello.next_sequence, stays_until));
        connection.speak(now, &mut Vec::new());
        Ok(())
    }

    /// The ticket that the client brought, or a new one.
    fn ticket_for(&mut self, hello: &wire::Hello, badge: &Badge) -> Result<Ticket, Farewell> {
        if hello.avatar > ObjectId::MAX.0 {
            return Err(malformed(&format!("the avatar's id is bad: {}", Refusal::BadId)));
        }
        let avatar = (hello.avatar != 0).then_some(ObjectId(hello.avatar));
        let bearer = badge.fingerprint();
        if hello.ticket.is_empty() {
            // An odd stride from a random start: no repeat here, and almost surely none elsewhere.
            self.last_writer = self.last_writer.wrapping_add(0x9E37_79B9_7F4A_7C15);
            return Ok(Ticket {
                writer: WriterId(self.last_writer),
                started: self.clock,
                avatar,
                bearer,
            });
        }
        let ticket = self.seal.open::<Ticket>(&hello.ticket);
        let ticket = ticket.filter(|ticket| (ticket.avatar, ticket.bearer) == (avatar, bearer));
        let problem = "the ticket is not this cluster's, or not this login's; start a new session";
        ticket.ok_or_else(|| Farewell(Reason::BadTicket, problem.to_owned()))
    }

    fn watch(&mut self, now: Moment, id: ConnectionId, watch: wire::Watch) -> Result<(), Farewell> {
        if watch.held_ids.len() != watch.held_versions.len() {
            return Err(malformed("a Watch has a different number of ids and versions"));
        }
        if watch.held_ids.len() > MAX_HELD {
            let problem = format!("a Watch may list {MAX_HELD} objects; start a new session");
            return Err(Farewell(Reason::OverLimit, problem));
        }
        let floor =
            if watch.floor.is_empty() { Some(Stamp(0)) } else { self.seal.open(&watch.floor) };
        let problem = "the floor was not signed by this cluster; start a new session";
        let floor = floor.ok_or_else(|| Farewell(Reason::BadTicket, problem.to_owned()))?;
        #[cfg(feature = "planted-bugs")]
        let floor = if self.settings.bug == Some(crate::Bug::DropFloor) { Stamp(0) } else { floor };
        self.counters.resumes += u64::from(floor > Stamp(0));
        self.notice_stall(now);
        // Just after a partition, part of the mirror may still be from before it.
        let floor =
            floor.max(if self.seating.is_settled() { self.least_floor } else { self.clock });
        self.floor = self.floor.max(floor);
        self.clock = self.clock.max(floor);

        let connection = &mut self.connections[id];
        let session = connection.session.as_mut().expect("a Watch follows a Hello");
        session.watching_since = Some(now);
        session.resent_below = session.resent_below.max(watch.next_sequence);
        self.gateway.open(id, session.ticket.writer);
        if let Some(avatar) = &mut session.avatar {
            let ids = watch.held_ids.into_iter().map(ObjectId);
            let held = ids.zip(watch.held_versions.into_iter().map(Version)).collect();
            let budget = watch.budget_bytes_per_s;
            session.budget_bytes_per_s = budget;
            connection.viewer = Some(self.view.add_viewer(avatar.id, floor, held, budget));
            self.counters.viewers += 1;
            connection.frame_bytes = super::frames::FIRST_FRAME_BYTES;
            avatar.arriving = Some(floor);
            self.arrivals.push(id);
            self.adrift.push(id);
        }
        Ok(())
    }

    fn submit(
        &mut self,
        now: Moment,
        id: ConnectionId,
        submit: wire::Submit,
    ) -> Result<(), Farewell> {
        let session = self.connections[id].session.as_mut().expect("a Submit follows a Hello");
        if submit.answers_read > session.answers_given {
            return Err(malformed("a Submit counts more answers than were sent"));
        }
        session.changes_taken += submit.changes.len() as u64;
        let window = session.badge.window();
        if session.changes_taken - submit.answers_read > window.into() {
            let problem =
                format!("more than {window} changes await their answers; read those first");
            return Err(Farewell(Reason::OverLimit, problem));
        }
        // A bad message changes nothing, so all of it is checked before any of it is sent on.
        let mut changes = Vec::with_capacity(submit.changes.len());
        for change in submit.changes {
            if change.sequence <= std::mem::replace(&mut session.last_sequence, change.sequence) {
                return Err(malformed("sequence numbers must rise, starting from 1"));
            }
            changes.push((change.sequence, Change::try_from(change)?));
        }
        self.spare_intake = self.spare_intake.saturating_sub(changes.len());
        self.gateway.set_answers_read(id, submit.answers_read);
        self.gateway.expect(changes.iter().map(|(_, change)| (id, Subject::Object(change.id))));
        changes
            .into_iter()
            .for_each(|(sequence, change)| self.take_change(now, id, sequence, change));
        // A teleport can't wait for the next review, or for its own commit.
        self.usher(now, id);
        Ok(())
    }

    fn take_change(&mut self, now: Moment, id: ConnectionId, sequence: u64, change: Change) {
        let (connection, land) = (&mut self.connections[id], &self.map.world.land);
        let session = connection.session.as_mut().expect("a Submit follows a Hello");
        let is_in_doubt = sequence < session.resent_below;
        let permit =
            self.warden.permit(&session.badge, session.ticket.avatar, &change, is_in_doubt);
        let avatar = session.avatar.as_mut().filter(|avatar| avatar.id == change.id);
        let as_avatar = avatar.is_some();
        let verdict = change.validate(land).and(match change.edit {
            Edit::Login(..) if !as_avatar => Err(Refusal::Forbidden),
            _ => permit,
        });
        if let Err(refusal) = verdict {
            connection.answer(sequence, Err(refusal));
            return;
        }
        if let Some(avatar) = avatar {
            avatar.touched_at = now;
            avatar.place = change.edit.place().map(|place| (place, now)).or(avatar.place);
        }
        let born = if is_in_doubt { session.ticket.started } else { self.clock };
        let subject = Subject::Object(change.id);
        let pace = self.warden.pace(&session.badge).filter(|_| as_avatar).map(Box::new);
        let errand =
            Errand::Change { change, sequence, retry_depth: 0, age_ms: 0, as_avatar, pace };
        let pending = Pending { errand, number: sequence, born, is_in_doubt };
        self.gateway.submit(now, (id, subject), pending, |id| locate(&self.view, land, id));
        self.counters.changes += 1;
    }

    fn read(&mut self, now: Moment, id: ConnectionId, read: wire::Read) -> Result<(), Farewell> {
        let (connection, object) = (&mut self.connections[id], ObjectId(read.id));
        connection.begin_read()?;
        // Refused here and now, since even the time that a region takes would tell something.
        let pose = self.view.get(object).map(|object| object.pose);
        if connection.may_learn(object, pose, &self.view, &self.map.world) {
            self.ask(now, (id, Subject::Object(object)), read.request, Errand::Read(object));
        } else {
            connection.give_reading(read.request, Err(Refusal::Forbidden));
        }
        Ok(())
    }

    fn scan(&mut self, now: Moment, id: ConnectionId, scan: wire::Scan) -> Result<(), Farewell> {
        if scan.region as usize >= self.map.world.land.region_count() {
            return Err(malformed("a Scan names a region that is not on the land"));
        }
        let connection = &mut self.connections[id];
        if connection.begin_read()?.badge.grant.may_scan() {
            self.ask(now, (id, Subject::Region(RegionId(scan.region))), scan.request, Errand::Scan);
        } else {
            connection.give_scan(scan.request, Err(Refusal::Forbidden));
        }
        Ok(())
    }

    /// Sends off an errand that changes nothing.
    pub(super) fn ask(
        &mut self,
        now: Moment,
        of: (ConnectionId, Subject),
        number: u64,
        errand: Errand,
    ) {
        let pending = Pending { errand, number, born: self.clock, is_in_doubt: false };
        self.gateway.submit(now, of, pending, |id| locate(&self.view, &self.map.world.land, id));
    }
}

impl<O> Connection<O> {
    fn begin_read(&mut self) -> Result<&Session, Farewell> {
        let session = self.session.as_mut().expect("a read follows a Hello");
        session.reads_waiting += 1;
        let unsent = self.notice.readings.len() + self.notice.scans.len();
        if session.reads_waiting + unsent > MAX_READS_WAITING {
            let problem = format!("more than {MAX_READS_WAITING} reads await their answers");
            return Err(Farewell(Reason::OverLimit, problem));
        }
        Ok(session)
    }
}

impl Session {
    fn new(
        now: Moment,
        ticket: Ticket,
        badge: Badge,
        near: Option<Place>,
        resent_below: u64,
        stays_until: Moment,
    ) -> Self {
        let avatar = ticket.avatar.map(|id| Avatar {
            id,
            place: near.map(|place| (place, now)),
            // Or a client that kept changing server would never be heard of by its region.
            touched_at: Moment(0),
            has_logged_in: false,
            was_mirrored: false,
            lost: None,
            arriving: None,
        });
        Self {
            ticket,
            badge,
            watching_since: None,
            resent_below,
            last_sequence: 0,
            changes_taken: 0,
            answers_given: 0,
            reads_waiting: 0,
            redirected_at: None,
            stays_until,
            warned_of: Vec::new(),
            budget_bytes_per_s: 0,
            changes_weighed: 0,
            work: if ticket.avatar.is_some() { NEWCOMER_WORK } else { 0 },
            is_throttled: false,
            is_pushed_back: false,
            avatar,
        }
    }
}
