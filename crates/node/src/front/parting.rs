//! How a connection ends, whichever side ends it.

use std::time::Duration;

use meridian_protocol::wire;
use meridian_region::Errand;
use meridian_world::Moment;

use super::{ConnectionId, Front, Outlet, connection::Farewell, track::Subject};

/// About as long as a server takes to get over an overload that has ended.
const RETRY_AFTER_MS: u32 = 2000;
/// A touch this recent needn't be repeated, so a moving viewer's change of server costs none.
const FRESH_TOUCH: Duration = Duration::from_millis(200);

impl<O: Outlet> Front<O> {
    /// A client has gone. Its avatar stays for the grace period.
    pub fn handle_disconnect(&mut self, id: ConnectionId) -> Option<O> {
        self.touch_on_parting(id);
        let mut connection = self.connections.remove(id)?;
        self.counters.collect_refusals(&mut connection);
        let was_throttled = connection.session.as_ref().is_some_and(|it| it.is_throttled);
        self.counters.throttled_viewers -= usize::from(was_throttled);
        self.gateway.writers.close(self.next_step, id);
        connection.session.iter().for_each(|session| self.accounts.disconnect(&session.identity));
        self.counters.viewers -= usize::from(connection.viewer.is_some());
        connection.viewer.into_iter().for_each(|viewer| self.view.remove_viewer(viewer));
        Some(connection.outlet)
    }

    /// The next connection to close, once its last message has been given a moment to leave.
    pub fn poll_closed(&mut self) -> Option<O> {
        self.closed.pop()
    }

    pub(super) fn end(&mut self, now: Moment, id: ConnectionId, farewell: Option<Farewell>) {
        if let Some(Farewell(reason, message)) = farewell {
            tracing::debug!(?reason, message, "closed a connection");
            self.counters.closes[reason as usize] += 1;
            let connection = &mut self.connections[id];
            let retry_after_ms =
                if reason == wire::close::Reason::Busy { RETRY_AFTER_MS } else { 0 };
            let close = wire::Close { reason: reason.into(), message, retry_after_ms };
            connection.notice.close = Some(close);
            connection.speak(now, &mut Vec::new());
        }
        let outlet = self.handle_disconnect(id);
        self.closed.extend(outlet);
    }

    /// An avatar's grace runs from when its client went, which may be long after the last touch.
    fn touch_on_parting(&mut self, id: ConnectionId) {
        let session = self.connections.get(id).and_then(|open| open.session.as_ref());
        let avatar = session.and_then(|session| session.avatar.as_ref());
        let now = self.next_step;
        if let Some(avatar) =
            avatar.filter(|it| it.lost.is_none() && now - it.touched_at > FRESH_TOUCH)
        {
            self.ask(now, (id, Subject::Object(avatar.id)), 0, Errand::Touch(avatar.id));
        }
    }
}
