//! What a client may say, and what each request sets going.

use std::time::Duration;

use meridian_protocol::{
    Malformed,
    wire::{self, close::Reason, request::Kind},
};
use meridian_region::Errand;
use meridian_world::{Change, Edit, Moment, ObjectId, Refusal, RegionId};
use prost::Message;

use super::{
    ConnectionId, Front, Outlet,
    access::pace,
    connection::{Connection, Farewell, Session},
    recipients::locate,
    track::{Pending, Subject},
    writers::Timestamp,
};

/// A request can take fifty times as much memory once it is decoded.
const MAX_PLAYER_REQUEST_BYTES: usize = 64 << 10;
/// Over five times the mean set of the concert. Each 10,000 hold up the front for about 1 ms.
const MAX_HELD_BY_A_PLAYER: usize = 60_000;
/// An id and a version for each of those, and room for the floor.
const MAX_NUMBERS_IN_A_WATCH: usize = 2 * MAX_HELD_BY_A_PLAYER + 1024;
const MAX_READS_WAITING: usize = 256;
/// A change's timestamp is up to this much older than it, which regions allow for.
const TIMESTAMP_INTERVAL: Duration = Duration::from_secs(10);

pub(super) fn malformed(problem: &str) -> Farewell {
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
        session.filter(|it| it.identity.is_player() && bytes.len() > MAX_PLAYER_REQUEST_BYTES)
    else {
        return Ok(wire::Request::decode(bytes).map_err(Malformed::from)?.kind);
    };
    if player.watching_since.is_some() {
        let problem =
            format!("a player's request may have {MAX_PLAYER_REQUEST_BYTES} bytes; split it");
        return Err(Farewell(Reason::OverLimit, problem));
    }
    // Each number ends in a byte below 128. Counting those is far cheaper than decoding them.
    if bytes.iter().filter(|&&byte| byte < 0x80).count() > MAX_NUMBERS_IN_A_WATCH {
        let problem = format!(
            "a player's Watch may list {MAX_HELD_BY_A_PLAYER} objects; start a new session"
        );
        return Err(Farewell(Reason::OverLimit, problem));
    }
    Ok(OnlyWatch::decode(bytes).map_err(Malformed::from)?.watch.map(Kind::Watch))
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
        if let Some(session) = session {
            self.accounts.charge_message(now, &session.identity, bytes.len())?;
        }
        match (decode(bytes, session)?, stage) {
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

    /// Puts a timestamp in the client's next notice, if one is due.
    pub(super) fn issue_timestamp(&mut self, now: Moment, id: ConnectionId) {
        let Connection { session, notice, .. } = &mut self.connections[id];
        if let Some(session) = session.as_mut().filter(|it| now >= it.timestamp_due) {
            session.timestamp_due = now + TIMESTAMP_INTERVAL;
            // A server that has just woken may not have heard any other's clock yet.
            self.clock = self.clock.max(self.wall_clock);
            notice.timestamp = self.seal.close(&Timestamp(self.clock));
        }
    }

    fn take_timestamp(&mut self, id: ConnectionId, sealed: &[u8]) -> Result<(), Farewell> {
        let problem = "the timestamp was not signed by this cluster; start a new session";
        let timestamp: Timestamp =
            self.seal.open(sealed).ok_or_else(|| Farewell(Reason::BadTicket, problem.into()))?;
        self.clock = self.clock.max(timestamp.0);
        self.gateway
            .writers
            .get_mut(id)
            .expect("a Submit follows a Watch")
            .set_timestamp(timestamp);
        Ok(())
    }

    fn submit(
        &mut self,
        now: Moment,
        id: ConnectionId,
        submit: wire::Submit,
    ) -> Result<(), Farewell> {
        if !submit.timestamp.is_empty() {
            self.take_timestamp(id, &submit.timestamp)?;
        }
        let session = self.connections[id].session.as_mut().expect("a Submit follows a Hello");
        if submit.answers_read > session.answers_given {
            return Err(malformed("a Submit counts more answers than were sent"));
        }
        session.changes_taken += submit.changes.len() as u64;
        let window = session.identity.window();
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
        self.accounts.charge_changes(now, &session.identity, changes.iter().map(|it| &it.1))?;
        let has_more_to_resend = session.last_sequence.saturating_add(1) < session.resent_below;
        self.spare_intake = self.spare_intake.saturating_sub(changes.len());
        let writers = &mut self.gateway.writers;
        writers.get_mut(id).expect("a Submit follows a Watch").answers_read = submit.answers_read;
        let track = |(_, change): &(_, Change)| writers.find(id, Subject::Object(change.id));
        writers.expect(changes.iter().filter_map(track));
        for (sequence, change) in changes {
            self.take_change(now, id, sequence, change);
        }
        // A teleport can't wait for the next review, or for its own commit. But a backlog may take
        // several Submits, and a place from the middle of it would send the client back for ever.
        if !has_more_to_resend {
            self.usher(now, id);
        }
        Ok(())
    }

    fn take_change(&mut self, now: Moment, id: ConnectionId, sequence: u64, change: Change) {
        let (connection, land) = (&mut self.connections[id], &self.map.world.land);
        let session = connection.session.as_mut().expect("a Submit follows a Hello");
        let is_in_doubt = sequence < session.resent_below;
        let permit = self.accounts.permit(&session.identity, session.ticket.avatar, &change);
        let avatar = session.avatar.as_mut().filter(|avatar| avatar.id == change.id);
        let as_avatar = avatar.is_some();
        let verdict = change.validate(land).and(match change.edit {
            Edit::Login(..) if !as_avatar => Err(Refusal::Forbidden),
            _ => permit,
        });
        // Every server refuses the same changes for any other reason, but caps may differ.
        let is_over_limit = verdict == Err(Refusal::OverLimit);
        if let (Err(refusal), false) = (verdict, is_over_limit) {
            connection.answer(sequence, Err(refusal));
            return;
        }
        if let Some(avatar) = avatar.filter(|_| !is_over_limit) {
            avatar.touched_at = now;
            avatar.place = change.edit.place().map(|place| (place, now)).or(avatar.place);
        }
        let subject = Subject::Object(change.id);
        let pace = pace(&self.settings.caps, &session.identity, self.wall_clock)
            .filter(|_| as_avatar)
            .map(Box::new);
        let errand = Errand::Change {
            change,
            sequence,
            retry_depth: 0,
            age_ms: 0,
            as_avatar,
            pace,
            is_over_limit,
        };
        let pending = Pending::new(errand, sequence, is_in_doubt);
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
        if connection.begin_read()?.identity.grant().may_scan() {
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
        let pending = Pending::new(errand, number, false);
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
