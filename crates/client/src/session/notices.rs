//! What a session does about each thing that a server says.

use std::{mem, time::Duration};

use meridian_protocol::{
    Malformed, split_message,
    wire::{self, request::Kind},
};
use meridian_world::{Moment, RegionId};

use super::{Current, Session, send};
use crate::{Action, CloseReason, ConnectionId, Error, Event, Holder, Status, pulse::Pulse};

/// Close codes from this one up are about one server. Those below it are final.
const FIRST_PASSING_CODE: i32 = 20;

impl<S: Holder> Session<S> {
    pub(super) fn take_message<T>(
        &mut self,
        now: Moment,
        id: ConnectionId,
        message: &[u8],
        on_frame: impl FnOnce(&mut S, &[u8]) -> Result<T, Malformed>,
    ) -> Result<Option<T>, Malformed> {
        let (mut notice, frame) = split_message(message)?;
        if !notice.servers.is_empty() {
            self.dialer.roster.learn(mem::take(&mut notice.servers));
        }
        if let Some(welcome) = notice.welcome.take() {
            self.switch_to(now, id, welcome)?;
        }
        let (redirect, close) = (notice.redirect.take(), notice.close.take());
        let mut applied = None;
        if self.current_id() == Some(id) {
            self.hear(now);
            self.take_news(notice)?;
            if !frame.is_empty() {
                applied = Some(on_frame(&mut self.set, frame)?);
            }
            if let Some(redirect) = redirect {
                self.dialer.start_move(now, redirect.url);
            }
        } else if let Some(redirect) = redirect {
            self.dialer.handle_redirect(now, id, redirect.url);
        }
        if let Some(close) = close {
            self.take_close(now, id, close);
        }
        Ok(applied)
    }

    /// The one moment at which reading moves to another connection. The floor and the set that
    /// the Watch carries are final only because the old connection is never read again.
    fn switch_to(
        &mut self,
        now: Moment,
        id: ConnectionId,
        welcome: wire::Welcome,
    ) -> Result<(), Malformed> {
        self.world = Some(welcome.world.ok_or("a welcome names no world")?.try_into()?);
        let url = self.dialer.handle_welcome(id).ok_or("a connection was welcomed twice")?;
        let pulse = Pulse::new(now, self.current.as_ref().map(|old| old.pulse));
        let old = self.current.replace(Current { id, url: url.clone(), pulse });
        self.dialer.actions.extend(old.map(|old| Action::Close(old.id)));
        self.ticket = welcome.ticket;
        self.copies = welcome.copies;
        self.outbox.rewind(welcome.window);

        let (held_ids, held_versions) = self.set.resume();
        let watch = wire::Watch {
            floor: self.floor.clone(),
            held_ids,
            held_versions,
            budget_bytes_per_s: self.config.budget_bytes_per_s,
            next_sequence: self.outbox.next_sequence(),
        };
        self.dialer.actions.push_back(send(id, Kind::Watch(watch)));
        self.tell(Status::Connected { url });
        self.take_flags(Some(false), Some(false));
        Ok(())
    }

    /// Notes a sign of life. A server that had fallen silent is kept after all.
    fn hear(&mut self, now: Moment) {
        let Some(current) = &mut self.current else { return };
        current.pulse.hear(now);
        if self.dialer.is_searching() {
            self.dialer.stop();
            self.dialer.roster.forgive(&current.url);
            let url = current.url.clone();
            self.tell(Status::Connected { url });
        }
    }

    fn take_news(&mut self, notice: wire::Notice) -> Result<(), Malformed> {
        for answer in notice.answers() {
            let (sequence, outcome) = answer?;
            let id = self.outbox.answer_change(sequence)?;
            self.events.push_back(Event::Answered { sequence, id, outcome });
        }
        for reading in notice.readings {
            self.outbox.answer_query(reading.request)?;
            self.events.push_back(reading.into());
        }
        for scanned in notice.scans {
            self.outbox.answer_query(scanned.request)?;
            self.events.push_back(scanned.into());
        }
        if !notice.timestamp.is_empty() {
            self.outbox.take_timestamp(notice.timestamp);
        }
        if !notice.floor.is_empty() {
            self.floor = notice.floor;
        }
        if !notice.stopped_regions.is_empty() {
            let regions = notice.stopped_regions.into_iter().map(RegionId).collect();
            self.tell(Status::RegionsStopped(regions));
        }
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

    fn take_close(&mut self, now: Moment, id: ConnectionId, close: wire::Close) {
        let reason: CloseReason = close.reason();
        if close.reason < FIRST_PASSING_CODE {
            return self.finish(Error::Closed { reason, message: close.message });
        }
        let retry_after = Duration::from_millis(close.retry_after_ms.into());
        self.tell(Status::TurnedAway { reason, retry_after });
        if reason == CloseReason::Busy && self.ticket.is_empty() {
            return self.dialer.wait_for_turn(now, id, &close.message, retry_after);
        }
        self.drop_connection(now, id, &close.message, retry_after);
        self.handle_timeout(now);
    }
}
