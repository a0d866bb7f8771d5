//! What a session does about each thing that a server says.

use std::{mem, time::Duration};

use meridian_protocol::{
    Features, Malformed, PROTOCOL, split_message,
    wire::{self, Part, request::Kind},
};
use meridian_world::{Land, Moment, Refusal, RegionId};

use super::{Current, Session, request};
use crate::{
    Action, CloseReason, ConnectionId, Error, Event, Holder, Status, guard::GUARD_REQUEST,
    merges::Rules, pieces::Pieces, pulse::Pulse, reports::Reports, spare::Spare,
    transfer::Transfer,
};

/// Close codes from this one up are about one server. Those below it are final.
const FIRST_PASSING_CODE: i32 = 20;

impl<S: Holder> Session<S> {
    /// Takes the first message on a connection that was being dialled.
    pub(super) fn take_greeting(
        &mut self,
        now: Moment,
        id: ConnectionId,
        message: &[u8],
    ) -> Result<(), Malformed> {
        let (notice, _) = split_message(message)?;
        let Some(greeting) = notice.greeting else {
            let close = notice.close.map(|close| close.message);
            self.handle_closed(now, id, close.as_deref().unwrap_or("it sent no Greeting"));
            return Ok(());
        };
        let mut is_redirected = !self.dialer.is_searching();
        if is_redirected
            && let Some(Current { url, spare: Some(spare), .. }) = &mut self.current
            && spare.is_open()
        {
            if let Some(server) = spare.take_question() {
                self.actions.push_back(request(id, Kind::AskAfter(wire::AskAfter { server })));
                return Ok(());
            }
            self.dialer.blame(now, url, "another server found it gone");
            self.tell(Status::Lost);
            is_redirected = false;
        }
        let Some(url) = self.dialer.accept_greeting(now, id) else {
            self.handle_closed(now, id, "its Greeting is out of date");
            return Ok(());
        };
        self.outbox.set_timestamp(&notice.timestamp);
        self.greeted_at = self.greeted_at.or(crate::timestamps::stamp_in(&notice.timestamp));
        if self.ticket.is_empty() {
            self.ticket = greeting.ticket;
        }
        let hello = wire::Hello {
            protocol: PROTOCOL,
            token: self.config.token.clone(),
            ticket: self.ticket.clone(),
            avatar: self.config.avatar.map_or(0, |(avatar, _)| avatar.0),
            near: self.config.avatar.map(|(_, near)| near.into()),
            transfer: self.transfer.iter().flat_map(Transfer::key).copied().collect(),
            features: Features::ALL.bits(),
        };
        self.actions.push_back(request(id, Kind::Hello(hello)));
        if let Some(transfer) = &mut self.transfer {
            transfer.connect(id, url);
            return Ok(());
        }
        self.switch_to(now, id, url, is_redirected);
        if self.config.avatar.is_some() {
            let (floor, (held_ids, held_versions)) = (self.floor.to_vec(), self.set.renumber());
            let held_parents = self.set.parents_of(&held_ids);
            self.send(Kind::Watch(wire::Watch { floor, held_ids, held_versions, held_parents }));
        }
        Ok(())
    }

    /// The one moment at which reading moves to another connection. The floor and the set are
    /// final only because no later frame of the old connection is read.
    fn switch_to(&mut self, now: Moment, id: ConnectionId, url: String, is_redirected: bool) {
        let pulse = Pulse::new(now, self.current.as_ref().map(|old| old.pulse));
        let old = self.current.replace(Current {
            id,
            url,
            pulse,
            spare: None,
            pieces: Pieces::default(),
            reports: Reports::default(),
            is_welcomed: false,
            is_renewed: false,
            is_stale: false,
        });
        match old {
            Some(old) if is_redirected => self.retire(now, old),
            old => {
                self.actions.extend(old.map(|old| Action::Close(old.id)));
                self.interrupt_talk();
            }
        }
        self.outbox.rewind();
        self.guard.rewind();
        self.repeat_offer();
        if self.config.budget_bytes_per_s > 0
            || self.config.spends_budget
            || self.config.less_detail
            || self.config.frames_per_s > 0
        {
            self.set_budget(self.config.budget_bytes_per_s);
        }
        self.take_flags(Some(false), Some(false));
    }

    /// Takes a message on the current connection.
    pub(super) fn take_message(
        &mut self,
        now: Moment,
        message: &[u8],
        on_frame: &mut impl FnMut(&mut S, &[u8]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let (mut notice, rest) = split_message(message)?;
        self.hear(now);
        if notice.part() == Part::Whole {
            return self.take_whole(now, &mut notice, rest, on_frame);
        }
        let whole = self.current.as_mut().and_then(|it| it.pieces.add_part(notice.part(), rest));
        whole.map_or(Ok(()), |message| {
            let (mut notice, frame) = split_message(&message)?;
            self.take_whole(now, &mut notice, frame, on_frame)
        })
    }

    fn take_whole(
        &mut self,
        now: Moment,
        notice: &mut wire::Notice,
        frame: &[u8],
        on_frame: &mut impl FnMut(&mut S, &[u8]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        if let Some(welcome) = notice.welcome.take() {
            self.take_welcome(welcome)?;
        }
        if notice.renumber {
            self.set.renumber();
        }
        let (redirect, has_moved, close) =
            (notice.redirect.take(), notice.moved, notice.close.take());
        if let Some(Current { reports, .. }) = &mut self.current {
            reports.note_message(notice, frame);
        }
        self.take_news(now, notice)?;
        if !frame.is_empty() {
            on_frame(&mut self.set, frame)?;
        }
        if let Some(close) = close {
            self.take_close(now, close);
        } else if has_moved {
            self.complete_transfer(now, on_frame)?;
        } else if let Some(redirect) = self.due_redirect(now, redirect).filter(|_| !self.is_stale())
        {
            self.follow(now, redirect);
        }
        Ok(())
    }

    fn take_welcome(&mut self, welcome: wire::Welcome) -> Result<(), Malformed> {
        let world = welcome.world.ok_or("a welcome names no world")?.try_into()?;
        let land = self.world.insert(world).land;
        (self.ticket, self.copies) = (welcome.ticket, welcome.copies);
        self.welcomed_s = welcome.time_of_day_s;
        self.outbox.set_windows(welcome.window, welcome.ruling_window);
        let (features, rules) =
            (Features::known(welcome.features), Rules { land, stride_mm: welcome.stride_mm });
        self.features = features;
        self.guard.handle_welcome(features)?;
        self.outbox.set_rules(features.has(Features::MERGES).then_some(rules))?;
        if let Some(current) = &mut self.current {
            current.is_welcomed = true;
            current.reports.set_wanted(features.has(Features::REPORTS));
            current.spare = welcome.server.map(Spare::new);
        }
        self.refuse_scans_off(land);
        self.tell_connected();
        Ok(())
    }

    /// A server would end the session for them. Scans wait until the land is known, so none was sent.
    fn refuse_scans_off(&mut self, land: Land) {
        for request in self.outbox.set_land(land) {
            self.events.push_back(Event::Scanned { request, result: Err(Refusal::OffLand) });
        }
    }

    /// Notes a sign of life. A server that had fallen silent is kept after all.
    fn hear(&mut self, now: Moment) {
        self.check_staleness(now);
        self.current.iter_mut().for_each(|current| current.pulse.hear(now));
        let spare = self.current.as_mut().and_then(|current| current.spare.as_mut());
        let has_spare = spare.is_some_and(|spare| spare.dismiss(now));
        match self.dialer.is_searching() {
            true if !self.is_stale() => {
                self.dialer.stop();
                self.tell_connected();
            }
            false if has_spare => self.dialer.stop(),
            _ => {}
        }
    }

    fn tell_connected(&mut self) {
        if let Some(Current { url, is_stale: false, .. }) =
            self.current.as_ref().filter(|_| self.world.is_some())
        {
            self.dialer.handle_served(url);
            self.tell(Status::Connected { url: url.clone() });
        }
    }

    fn due_redirect(
        &mut self,
        now: Moment,
        fresh: Option<wire::Redirect>,
    ) -> Option<wire::Redirect> {
        match &mut self.talk {
            Some(talk) => talk.due_redirect(now, fresh),
            None => fresh,
        }
    }

    fn follow(&mut self, now: Moment, redirect: wire::Redirect) {
        let wire::Redirect { urls, transfer: key, leaving } = redirect;
        let is_under_way = match &self.transfer {
            Some(transfer) => transfer.key() == key,
            None => key.is_empty() && self.dialer.is_dialling(),
        };
        if !is_under_way && (key.is_empty() || leaving || self.config.follows_view) {
            self.abandon_transfer();
            self.transfer = (!key.is_empty()).then(|| Transfer::new(now, key));
            self.dialer.follow(now, urls);
        }
    }

    fn complete_transfer(
        &mut self,
        now: Moment,
        on_frame: &mut impl FnMut(&mut S, &[u8]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let is_renewed = self.transfer.as_ref().is_some_and(Transfer::is_renewed);
        let Some((id, url, kept)) = self.transfer.take().and_then(Transfer::complete) else {
            self.lose_connection(
                now,
                "the session moved to a connection that broke",
                Duration::ZERO,
            );
            self.handle_timeout(now);
            return Ok(());
        };
        self.switch_to(now, id, url, true);
        if let Some(current) = self.current.as_mut().filter(|_| is_renewed) {
            current.is_renewed = true;
            self.send_token();
        }
        for message in kept {
            if self.current_id() == Some(id) {
                self.take_message(now, &message, on_frame)?;
            }
        }
        Ok(())
    }

    fn take_news(&mut self, now: Moment, notice: &mut wire::Notice) -> Result<(), Malformed> {
        let mut explanations = notice.explanations.iter().peekable();
        for answer in notice.answers() {
            let (sequence, outcome) = answer?;
            let id = self.outbox.answer_change(sequence)?;
            if let Some(explanation) = explanations.next_if(|it| it.sequence == sequence) {
                self.tell(Status::OverLimit { id, cap: explanation.message.clone() });
            }
            self.events.push_back(Event::Answered { sequence, id, outcome });
        }
        for reading in notice.readings.drain(..) {
            if reading.request == GUARD_REQUEST {
                self.outbox.answer_probe()?;
                continue;
            }
            self.outbox.answer_query(reading.request)?;
            self.events.push_back(reading.into());
        }
        for page in notice.scans.drain(..).filter(|it| it.request != GUARD_REQUEST) {
            if let Some(scanned) = self.current.as_mut().and_then(|it| it.pieces.add_page(page)) {
                let request = scanned.request;
                self.events.push_back(match self.outbox.answer_query(request)? {
                    Kind::Transact(_) => {
                        Event::Dealt { request, outcome: scanned.outcome_of_deal() }
                    }
                    Kind::Journal(_) => Event::of_journal(scanned)?,
                    _ => scanned.into(),
                });
            }
        }
        if notice.private_properties.as_ref().is_some_and(|it| self.private.take(it)) {
            self.events.push_back(Event::PrivateProperties(self.private.properties().clone()));
        }
        if let Some(talk) = notice.talk.take() {
            self.take_talk(now, *talk)?;
        }
        if let Some(credit) = notice.credit {
            self.outbox.set_credit(credit);
        }
        if notice.ping != 0 {
            self.send(Kind::Pong(wire::Pong { ping: notice.ping }));
        }
        if !notice.timestamp.is_empty() {
            self.outbox.set_timestamp(&notice.timestamp);
        }
        if !notice.servers.is_empty() {
            self.dialer.learn(mem::take(&mut notice.servers));
        }
        if !notice.floor.is_empty() {
            self.floor.clear();
            self.floor.extend_from_slice(&notice.floor);
        }
        if !notice.stopped_regions.is_empty() {
            let regions = notice.stopped_regions.drain(..).map(RegionId).collect();
            self.tell(Status::RegionsStopped(regions));
        }
        self.current.iter_mut().for_each(|it| it.pulse.allow_silence(notice.max_silence_ms));
        self.take_flags(notice.throttled, notice.pushed_back);
        Ok(())
    }

    fn take_flags(&mut self, throttled: Option<bool>, pushed_back: Option<bool>) {
        if throttled == Some(!self.is_throttled) {
            self.is_throttled = !self.is_throttled;
            self.tell(Status::Throttled(self.is_throttled));
        }
        if pushed_back == Some(!self.is_pushed_back) {
            self.is_pushed_back = !self.is_pushed_back;
            self.tell(Status::PushedBack(self.is_pushed_back));
        }
    }

    fn take_close(&mut self, now: Moment, close: wire::Close) {
        let reason = close.reason();
        // The server may never have read the Renew. The next Hello has the new token.
        let has_newer_token = reason == CloseReason::TokenExpired
            && self.current.as_ref().is_some_and(|current| current.is_renewed);
        if close.reason < FIRST_PASSING_CODE && !has_newer_token {
            let error = self.guard.explain(&close);
            return self.finish(error.unwrap_or(Error::Closed { reason, message: close.message }));
        }
        let retry_after = Duration::from_millis(close.retry_after_ms.into());
        self.tell(Status::TurnedAway { reason, retry_after });
        self.lose_connection(now, &close.message, retry_after);
        self.handle_timeout(now);
    }
}
