//! How a connection starts: a Hello is welcomed or sent on, and a Watch makes it the session's.

use std::time::Duration;

use meridian_access::Identity;
use meridian_protocol::{
    PROTOCOL,
    wire::{self, close::Reason},
};
use meridian_region::WriterId;
use meridian_world::{Moment, ObjectId, Place, Refusal, Stamp, Version};

use super::{
    ConnectionId, Front, Outlet, Relief,
    connection::{Avatar, Farewell, Session},
    requests::malformed,
    seal::{Floor, Ticket},
    seating::DETOURS_A_SERVER,
};

const MAX_HELD: usize = 250_000;
/// What a viewer is taken to cost until its frames say otherwise.
const NEWCOMER_WORK: u64 = 16 << 10;
/// A client that has had to make detours is not sent on again for this long.
const PEACE: Duration = Duration::from_secs(5);
/// A client that was sent on twice may be back where it started, because its Hello names its newest
/// place and its backlog older ones. Sent on again at once, it would never read an answer.
const BREATHER: Duration = Duration::from_millis(500);

impl<O: Outlet> Front<O> {
    pub(super) fn greet(
        &mut self,
        now: Moment,
        id: ConnectionId,
        hello: &wire::Hello,
    ) -> Result<(), Farewell> {
        if hello.protocol != PROTOCOL {
            let problem = format!("this server speaks protocol {PROTOCOL}, not {}", hello.protocol);
            return Err(Farewell(Reason::WrongProtocol, problem));
        }
        let avatar = (hello.avatar != 0).then_some(ObjectId(hello.avatar));
        let identity =
            self.authenticator.authenticate((now, self.wall_clock), &hello.token, avatar)?;
        self.accounts.charge_hello(now, &identity)?;
        let ticket = self.ticket_for(hello, &identity)?;
        let near = hello.near.map(Place::from).filter(|_| ticket.avatar.is_some());
        let near = near.filter(|&place| self.map.world.land.contains(place));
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
        let better = self.seating.better_server(near, lot);
        // A player's word for its detours counts only where keeping it takes no wider mirror.
        let is_believed = !identity.is_player() || near.is_none_or(|it| self.seating.mirrors(it));
        let detours = if is_believed { hello.detours } else { 0 };
        if let Some(server) = better.and_then(|it| self.seating.detour(it, near, detours)) {
            self.redirect(now, id, server);
            self.end(now, id, None);
            return Ok(());
        }
        let is_login = hello.ticket.is_empty() && ticket.avatar.is_some();
        // One that belongs elsewhere costs a wider mirror too, so it is refused sooner.
        let refusing = if better.is_some() { Relief::Rationing } else { Relief::RefusingLogins };
        let is_choked = near.is_some_and(|place| self.is_choking(now, place));
        if is_login && (is_choked || self.strain.relief() >= refusing) {
            self.counters.refused_logins += 1;
            return Err(Farewell(
                Reason::Busy,
                "the server is overloaded; try again shortly".into(),
            ));
        }
        if let Some(place) = near {
            self.seating.accommodate(now, place, better.is_none() || self.can_spare_ground(now));
        }
        self.clock = self.clock.max(ticket.started);
        let connection = &mut self.connections[id];
        connection.notice.servers = self.seating.fallbacks(near);
        connection.notice.welcome = Some(wire::Welcome {
            ticket: self.seal.close(&ticket),
            world: Some((&self.map.world).into()),
            window: identity.window(),
            copies: self.map.copies() as u32,
        });
        let stays_until = match hello.detours {
            0 | 1 => now,
            DETOURS_A_SERVER.. if !identity.is_player() => now + PEACE,
            _ => now + BREATHER,
        };
        self.accounts.connect(&identity);
        connection.session =
            Some(Session::new(now, ticket, identity, near, hello.next_sequence, stays_until));
        self.issue_timestamp(now, id);
        self.connections[id].speak(now, &mut Vec::new());
        Ok(())
    }

    /// The ticket that the client brought, or a new one.
    fn ticket_for(&mut self, hello: &wire::Hello, identity: &Identity) -> Result<Ticket, Farewell> {
        if hello.avatar > ObjectId::MAX.0 {
            return Err(malformed(&format!("the avatar's id is bad: {}", Refusal::BadId)));
        }
        let avatar = (hello.avatar != 0).then_some(ObjectId(hello.avatar));
        let bearer = identity.fingerprint();
        if hello.ticket.is_empty() {
            // An odd stride from a random start: no repeat here, and almost surely none elsewhere.
            self.last_writer = self.last_writer.wrapping_add(0x9E37_79B9_7F4A_7C15);
            return Ok(Ticket {
                writer: WriterId::new(self.last_writer, identity.is_player()),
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

    pub(super) fn watch(
        &mut self,
        now: Moment,
        id: ConnectionId,
        watch: wire::Watch,
    ) -> Result<(), Farewell> {
        let session = self.connections[id].session.as_ref().expect("a Watch follows a Hello");
        self.accounts.charge_watch(now, &session.identity)?;
        if watch.held_ids.len() != watch.held_versions.len() {
            return Err(malformed("a Watch has a different number of ids and versions"));
        }
        if watch.held_ids.len() > MAX_HELD {
            let problem = format!("a Watch may list {MAX_HELD} objects; start a new session");
            return Err(Farewell(Reason::OverLimit, problem));
        }
        let floor = if watch.floor.is_empty() {
            Some(Floor::default())
        } else {
            self.seal.open(&watch.floor)
        };
        let problem = "the floor was not signed by this cluster; start a new session";
        let brought = floor.ok_or_else(|| Farewell(Reason::BadTicket, problem.to_owned()))?;
        let floor = brought.stamp;
        #[cfg(feature = "planted-bugs")]
        let floor = if self.settings.bug == Some(crate::Bug::DropFloor) { Stamp(0) } else { floor };
        self.counters.resumes += u64::from(floor > Stamp(0));
        self.notice_stall(now);
        // Just after a partition, part of the mirror may still be from before it.
        let floor =
            floor.max(if self.seating.is_settled() { self.least_floor } else { self.clock });
        self.floor = self.floor.max(floor);
        self.clock = self.clock.max(floor);
        let arrival = self.begin_arrival(now, &brought, floor);

        let connection = &mut self.connections[id];
        let session = connection.session.as_mut().expect("a Watch follows a Hello");
        session.watching_since = Some(now);
        session.resent_below = session.resent_below.max(watch.next_sequence);
        self.gateway.writers.open(id, session.ticket.writer, session.ticket.started);
        if let Some(avatar) = &mut session.avatar {
            let ids = watch.held_ids.into_iter().map(ObjectId);
            let held = ids.zip(watch.held_versions.into_iter().map(Version)).collect();
            let budget = watch.budget_bytes_per_s;
            session.budget_bytes_per_s = budget;
            connection.viewer = Some(self.view.add_viewer(avatar.id, floor, held, budget));
            self.counters.viewers += 1;
            connection.frame_bytes = super::frames::FIRST_FRAME_BYTES;
            self.arrivals.push((id, arrival));
            self.adrift.push(id);
        }
        Ok(())
    }
}

impl Session {
    fn new(
        now: Moment,
        ticket: Ticket,
        identity: Identity,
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
        });
        Self {
            ticket,
            identity,
            watching_since: None,
            resent_below,
            timestamp_due: now,
            last_sequence: 0,
            changes_taken: 0,
            answers_given: 0,
            reads_waiting: 0,
            redirected_at: None,
            shed_at: None,
            stays_until,
            warned_of: Vec::new(),
            budget_bytes_per_s: 0,
            weighed: (now, 0),
            work: if ticket.avatar.is_some() { NEWCOMER_WORK } else { 0 },
            is_throttled: false,
            is_pushed_back: false,
            avatar,
        }
    }
}
