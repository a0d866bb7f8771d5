//! The rounds that the front makes of its connections: is each in the right place, and well?

use std::time::Duration;

use meridian_protocol::wire::{self, close::Reason};
use meridian_region::Errand;
use meridian_world::{Moment, Refusal, ServerId};

use super::{ConnectionId, Front, Outlet, connection::Farewell, track::Subject};
use crate::message::{Instruction, Presence};

/// Each connection, and the seating, is reviewed once in this many steps.
const STEPS_PER_REVIEW: usize = 5;
/// So many connections are fetched at a time.
const LOOKAHEAD: usize = 16;
const STEPS_PER_TIDY: usize = 100;
/// Each arrival costs its new server a whole set, so viewers move slowly unless this one is leaving.
const REDIRECTS_PER_STEP: usize = 2;
const REDIRECTS_PER_STEP_WHEN_LEAVING: usize = 10;
/// A client that hasn't followed a redirect by then is served here, and told again later.
const REDIRECT_GRACE: Duration = Duration::from_millis(120);
const REDIRECT_AGAIN: Duration = Duration::from_secs(1);
/// A place that the client gave counts for this long, and then the mirror knows better.
const PLACE_LIFE: Duration = Duration::from_millis(500);
/// How often a region is asked where an avatar is that the mirror lacks.
const SEARCH_INTERVAL: Duration = Duration::from_millis(100);
/// A session is promised to hear of a newer login within 2 s.
const MAX_TOUCH_INTERVAL: Duration = Duration::from_millis(1700);
/// How long a client has to follow its Hello with a Watch, and its Watch with a login.
const HANDSHAKE: Duration = Duration::from_secs(10);
/// How long a session that has lost its avatar may wait for its last answers.
const LAST_ANSWERS: Duration = Duration::from_secs(1);
const MAX_BACKED_UP: Duration = Duration::from_secs(15);

impl<O: Outlet> Front<O> {
    pub(super) fn make_rounds(&mut self, now: Moment) {
        self.seating.note_presence(now);
        let is_review_due = self.steps % STEPS_PER_REVIEW == 1;
        if is_review_due {
            self.seating.review(now, self.mirror.is_complete(), self.mirror.delivered_revision());
        }
        // The host would take a slow front for a stuck one, and have its viewers seated elsewhere.
        let is_behind = self.strain.is_behind();
        if is_review_due || is_behind {
            let presence = Presence { is_behind, ..self.seating.presence() };
            self.tell_host(Instruction::Announce(presence));
        }
        let servers = self.seating.peers().chain([self.settings.me]);
        for (server, usage) in self.accounts.poll_usage(now, servers) {
            self.tell_host(Instruction::ShareUsage(server, usage));
        }
        if self.steps.is_multiple_of(STEPS_PER_TIDY) {
            self.gateway.writers.tidy(now);
            self.tell_host(Instruction::Owners { owners: self.owners().collect(), are_new: false });
        }
        self.spare_redirects = match self.seating.is_leaving() {
            true => REDIRECTS_PER_STEP_WHEN_LEAVING,
            false => REDIRECTS_PER_STEP,
        };
        for ids in self.connections.share(self.steps, STEPS_PER_REVIEW).chunks(LOOKAHEAD) {
            self.expect(ids);
            let viewers = ids.iter().filter_map(|&id| self.connections[id].viewer.as_ref());
            viewers.for_each(|viewer| self.view.expect_place_of(viewer));
            for &id in ids {
                if let Err(farewell) = self.review(now, id) {
                    self.end(now, id, Some(farewell));
                }
            }
        }
        self.mind_the_adrift(now);
    }

    fn review(&mut self, now: Moment, id: ConnectionId) -> Result<(), Farewell> {
        let is_pushed_back = !self.wants_input(id);
        let connection = &mut self.connections[id];
        self.counters.collect_refusals(connection);
        if connection.backed_up_since.is_some_and(|then| now - then > MAX_BACKED_UP) {
            let problem = "the client reads too slowly; lower its budget, and connect again";
            return Err(Farewell(Reason::TooSlow, problem.to_owned()));
        }
        let Some(session) = &mut connection.session else { return Ok(()) };
        session.identity.check_expiry(now)?;
        if session.watching_since.is_none() {
            let problem = "no Watch followed the Welcome; connect again";
            let is_late = now - connection.spoke_at > HANDSHAKE;
            return if is_late {
                Err(Farewell(Reason::TooSlow, problem.to_owned()))
            } else {
                Ok(())
            };
        }
        if std::mem::replace(&mut session.is_pushed_back, is_pushed_back) != is_pushed_back {
            connection.notice.pushed_back = Some(is_pushed_back);
        }
        session.warned_of.retain(|&region| self.mirror.owner(region).is_none());
        if session.identity.take_renewal(now) {
            self.redirect(now, id, self.settings.me);
        }
        self.issue_timestamp(now, id);
        self.mind_avatar(now, id)?;
        self.usher(now, id);
        self.set_budget(id);
        self.weigh(now, id);
        Ok(())
    }

    /// Minds the viewers whose avatars are lost or out of the mirror's sight. Their sets are growing
    /// old, so they can't wait for their turn to be reviewed.
    fn mind_the_adrift(&mut self, now: Moment) {
        if self.view.take_has_lost_an_avatar() {
            self.adrift.extend(self.connections.iter_mut().map(|connection| connection.id));
        }
        let mut adrift = std::mem::take(&mut self.adrift);
        adrift.retain(|&id| {
            let Some(connection) = self.connections.get(id) else { return false };
            let is_unseen = |viewer| self.view.place_of(viewer).is_none();
            connection.has_lost_its_avatar() || connection.viewer.as_ref().is_some_and(is_unseen)
        });
        adrift.sort_unstable();
        adrift.dedup();
        for &id in &adrift {
            if let Err(farewell) = self.mind_avatar(now, id) {
                self.end(now, id, Some(farewell));
            }
        }
        self.adrift = adrift;
    }

    /// Keeps the avatar alive and its place known, and ends a session that has lost it.
    fn mind_avatar(&mut self, now: Moment, id: ConnectionId) -> Result<(), Farewell> {
        let connection = &mut self.connections[id];
        let (Some(session), Some(viewer)) = (&mut connection.session, &connection.viewer) else {
            return Ok(());
        };
        let Some(avatar) = &mut session.avatar else { return Ok(()) };
        if let Some((why, since)) = avatar.lost {
            // A region can also refuse just because the login is still on its way.
            let has_had_time = session.watching_since.is_some_and(|then| now - then > HANDSHAKE);
            // A client that is still moving the avatar always has another such change under way.
            let futile =
                if why == Refusal::Superseded { self.gateway.waiting_on(id, avatar.id) } else { 0 };
            let is_done = self.gateway.waiting_for(id) == futile || now - since > LAST_ANSWERS;
            if is_done && (avatar.has_logged_in || has_had_time) {
                return Err(match why {
                    Refusal::Superseded => Farewell(Reason::Superseded, why.to_string()),
                    _ => Farewell(Reason::AvatarGone, "the avatar is not logged in".to_owned()),
                });
            }
        }
        let mirrored = self.view.place_of(viewer);
        let grace = Duration::from_millis(self.map.world.avatar_grace_ms.into());
        let interval = mirrored.map_or(SEARCH_INTERVAL, |_| MAX_TOUCH_INTERVAL.min(grace / 4));
        let is_place_old = avatar.place.is_none_or(|(_, said_at)| now - said_at > PLACE_LIFE);
        avatar.was_mirrored |= mirrored.is_some();
        let has_vanished = avatar.was_mirrored && mirrored.is_none();
        let is_touch_due = has_vanished || now - avatar.touched_at >= interval;
        if !(is_place_old || is_touch_due) || self.gateway.waiting_on(id, avatar.id) > 0 {
            return Ok(());
        }
        if let Some(place) = mirrored.filter(|_| is_place_old) {
            avatar.place = Some((place, avatar.place.map_or(Moment(0), |(_, said_at)| said_at)));
        }
        if is_touch_due {
            (avatar.touched_at, avatar.was_mirrored) = (now, mirrored.is_some());
            let avatar = avatar.id;
            self.ask(now, (id, Subject::Object(avatar)), 0, Errand::Touch(avatar));
        }
        Ok(())
    }

    /// Sends a client to the server where it belongs, and makes room for it here meanwhile.
    pub(super) fn usher(&mut self, now: Moment, id: ConnectionId) {
        let can_spare_ground = self.can_spare_ground(now);
        let connection = &mut self.connections[id];
        let Some(session) = &mut connection.session else { return };
        let (place, lot) = (session.place(), session.ticket.lot(now.0));
        let may_move = now >= session.stays_until || self.seating.is_cut_off();
        let better = self.seating.better_server(place, lot).filter(|_| may_move);
        if better.is_none() {
            session.redirected_at = None;
        }
        let has_stayed = session.redirected_at.is_some_and(|then| now - then > REDIRECT_GRACE);
        // A player's place may yet be refused, and it can ignore redirects from every server at once.
        let insist = match can_spare_ground && !session.identity.is_player() {
            true => better.is_none() || has_stayed,
            false => self.seating.better_server(place, lot).is_none(),
        };
        let is_served = place.is_none_or(|place| self.seating.accommodate(now, place, insist));

        let Some(server) = better else { return };
        let is_told = session.redirected_at.is_some_and(|then| now - then < REDIRECT_AGAIN);
        // Viewers who are well served here can go a few at a time.
        let is_urgent = !is_served || self.seating.is_cut_off();
        let is_unsent = connection.notice.redirect.is_some();
        let is_due =
            if is_urgent { !is_told || is_unsent } else { !is_told && self.spare_redirects > 0 };
        if is_due {
            self.spare_redirects = self.spare_redirects.saturating_sub(1);
            session.redirected_at = Some(now);
            if is_urgent {
                self.redirect(now, id, server);
            } else {
                // A move costs a viewer most of a tick, so it should set out with a fresh set.
                self.redirect_with_next_frame(id, server);
            }
        }
    }

    pub(super) fn redirect(&mut self, now: Moment, id: ConnectionId, server: ServerId) {
        self.redirect_with_next_frame(id, server);
        self.connections[id].speak(now, &mut Vec::new());
    }

    pub(super) fn redirect_with_next_frame(&mut self, id: ConnectionId, server: ServerId) {
        let Some(member) = self.map.members.get(&server) else { return };
        self.connections[id].notice.redirect =
            Some(wire::Redirect { url: member.client_url.clone() });
        self.counters.redirects += 1;
    }
}
