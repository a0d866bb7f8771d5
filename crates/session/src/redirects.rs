//! When a client is asked to move its connection. Nothing depends on its doing so, since a drain closes one that stays.

use std::time::Duration;

use meridian_mesh::{Health, Load, Presence};
use meridian_protocol::wire::Redirect;
use meridian_world::{Moment, ServerId, Stamp, timing};
use serde::{Deserialize, Serialize};

use crate::{Context, context::Shared, lease, view_link::ViewLink, viewing::Viewing};

/// A view is followed once it has stayed on one server this long.
const SETTLED_AFTER: Duration = Duration::from_millis(500);
/// A client gives a move up after 4 s. One that has stayed is asked again after this long, and
/// then after twice as long each time.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
const LAST_PATIENCE: Duration = Duration::from_secs(160);
/// A Hello that was held up for longer may be from a client that has given the move up. If it took
/// the view over, that client would lose the one connection that it has.
const TRANSFER_LIFE: Duration = Duration::from_secs(3);
/// A client that ought to leave is reminded this often, each time of other servers.
const REMINDER: Duration = Duration::from_secs(1);
/// So many offers to leave with a transfer span two transfers' lives. A client that is still here can't finish one in time,
/// or has slow calls that never leave the moment which a transfer needs.
const MOST_LAST_OFFERS: u8 = (2 * TRANSFER_LIFE.as_secs() / REMINDER.as_secs()) as u8;
/// A client that answers no ping is taken to have read a Redirect after this long.
const LONGEST_UNREAD: Duration = Duration::from_secs(60);
/// A client that is frozen, or ignores Redirects, holds a drain up for this long.
const LONGEST_STAY: Duration = Duration::from_secs(20);
/// The most servers in one Redirect.
const MAX_URLS: usize = 3;

/// What a Redirect's `transfer` names. It needs no signature, since a view checks who adopts it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Transfer {
    /// The server that the view runs on.
    pub server: ServerId,
    /// The session's server, and its number for the view.
    pub view: (ServerId, u64),
    /// By the cluster's clock.
    offered: Stamp,
    /// What was then left of the session's lease.
    lease_ms: u16,
}

impl Transfer {
    pub fn has_expired(&self, clock: Stamp) -> bool {
        self.age(clock) > TRANSFER_LIFE
    }

    pub fn lease_left(&self, clock: Stamp) -> Duration {
        Duration::from_millis(self.lease_ms.into())
            .min(lease::LENGTH)
            .saturating_sub(self.age(clock))
    }

    fn age(&self, clock: Stamp) -> Duration {
        Duration::from_micros(clock.0.saturating_sub(self.offered.0))
    }
}

pub(crate) struct Redirects {
    /// The view that the client was last asked to follow, and when to ask that again.
    following: Option<(ServerId, Moment)>,
    patience: Duration,
    /// The last that was offered. A reminder repeats it, so that a move under way goes on.
    transfer: Option<Transfer>,
    /// How often in this drain it was offered one.
    last_offers: u8,
    /// Until then it isn't asked to leave.
    stays_until: Moment,
    /// The server that it was last sent to, on account of a broken link.
    sent_to: Option<ServerId>,
    is_pinned: bool,
    /// Until then it may close the connection unread, on a Redirect that had no transfer.
    leaves_until: Moment,
    /// The number of the last ping that went with one.
    ping: u32,
    /// Whether a message waits for that time to pass.
    has_deferred_message: bool,
    /// When it was first and last asked to leave, in this drain.
    asked_to_leave: Option<[Moment; 2]>,
}

impl Redirects {
    pub fn new(now: Moment) -> Self {
        let stays_until = now + timing::SETTLING_IN;
        Self {
            following: None,
            patience: FIRST_PATIENCE,
            transfer: None,
            last_offers: 0,
            stays_until,
            sent_to: None,
            is_pinned: false,
            leaves_until: Moment(0),
            ping: 0,
            has_deferred_message: false,
            asked_to_leave: None,
        }
    }

    /// A move would interrupt a service's calls, so it is no longer asked to make one only to save work.
    pub fn pin(&mut self) {
        self.is_pinned = true;
    }

    /// Whether a message must wait for the client's next connection, or until it has stayed after all.
    pub fn defers_message(&mut self, now: Moment) -> bool {
        self.has_deferred_message |= now < self.leaves_until;
        now < self.leaves_until
    }

    /// The ping for a Redirect's notice. Nothing else shows how far behind a client without an avatar is.
    pub fn ping(&mut self, now: Moment) -> u32 {
        (self.ping, self.leaves_until) = (self.ping + 1, now + LONGEST_UNREAD);
        self.ping
    }

    pub fn handle_pong(&mut self, now: Moment, ping: u32) {
        if ping == self.ping {
            self.leaves_until = self.leaves_until.min(now + FIRST_PATIENCE);
        }
    }

    /// Whether a drain has long been asking it to leave, and still has somewhere for it to go.
    pub fn has_overstayed(&self) -> bool {
        self.asked_to_leave.is_some_and(|[first, last]| last - first >= LONGEST_STAY)
    }

    /// The Redirect that is due, if any. A client that only writes brings so many `changes`.
    pub fn review(
        &mut self,
        viewing: Option<&Viewing>,
        changes: u64,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Option<Redirect> {
        if !cx.balancer.is_draining() {
            (self.last_offers, self.asked_to_leave) = (0, None);
        }
        // Reminders would keep a client that can't move from ever getting its messages.
        self.has_deferred_message &= cx.now < self.leaves_until + REMINDER;
        if self.has_deferred_message {
            return None;
        }
        let redirect = self.choose(viewing, changes, cx, shared)?;
        if cx.balancer.is_draining() {
            self.asked_to_leave.get_or_insert([cx.now; 2])[1] = cx.now;
        }
        if redirect.transfer.is_empty() {
            self.leaves_until = cx.now + FIRST_PATIENCE;
        }
        Some(redirect)
    }

    fn choose(
        &mut self,
        viewing: Option<&Viewing>,
        changes: u64,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Option<Redirect> {
        let lot = shared.fresh_number() >> 16;
        if cx.balancer.is_unfit() {
            return self.leave(cx.balancer.refuges(), lot, cx);
        } else if shared.spare_redirects == 0 {
            return None;
        }
        let stays = self.is_pinned && !cx.balancer.is_draining();
        let redirect = match viewing {
            Some(viewing) => match viewing.silent_server() {
                Some(server) => self.avoid_broken_link(server, lot, cx),
                None if stays => None,
                // Its session is about to end, and on a new connection that wait would begin again.
                None if viewing.avatar.is_past() && !cx.balancer.is_draining() => None,
                None => self.review_viewer(viewing, lot, cx, shared),
            },
            None if cx.balancer.is_draining() => self.leave(cx.balancer.refuges(), lot, cx),
            None if stays || cx.now < self.stays_until => None,
            None => {
                let lighter = cx.balancer.shed_writer(cx.now, changes, lot);
                self.leave(
                    lighter
                        .filter(|&it| cx.url_of(it) != cx.url_of(shared.me))
                        .into_iter()
                        .collect(),
                    lot,
                    cx,
                )
            }
        };
        redirect.inspect(|_| shared.spare_redirects -= 1)
    }

    fn review_viewer(
        &mut self,
        viewing: &Viewing,
        lot: u64,
        cx: &mut Context,
        &Shared { me, ref signer, .. }: &Shared,
    ) -> Option<Redirect> {
        // A view that has left for want of time writes frames faster elsewhere, so relaying them is more work than before.
        let wait = if cx.balancer.routes().is_short() { Duration::ZERO } else { SETTLED_AFTER };
        let (server, id) = match viewing.link() {
            ViewLink::Live(live) if live.at.0 == me || cx.now - live.since < wait => {
                return None;
            }
            ViewLink::Live(live) => live.at,
            // Only a viewer that gets no frames anyway loses nothing by having no transfer.
            ViewLink::Idle { not_before, .. }
                if cx.balancer.is_draining() && cx.now >= *not_before + SETTLED_AFTER =>
            {
                return self.leave(cx.balancer.refuges(), lot, cx);
            }
            _ => return None,
        };
        let (view, clock) = ((me, id.number), cx.timestamp());
        let last = self.transfer.filter(|it| it.view == view && !it.has_expired(clock));
        let lease_ms = (viewing.avatar.lease.ends() - cx.real_now).as_millis() as u16;
        let transfer = last.unwrap_or(Transfer { server, view, offered: clock, lease_ms });
        // A handshake costs less than relaying a large set for a few seconds, so only an overloaded server is spared it.
        let is_well = |it: &Presence| it.health == Health::Healthy && it.load < Load::OVERLOADED;
        let is_healthy = cx.balancer.presence_of(server).is_some_and(is_well);
        let url = cx.url_of(server).filter(|&url| is_healthy && Some(url) != cx.url_of(me));
        let asked_until =
            self.following.filter(|(asked, _)| *asked == server).map(|(_, until)| until);
        if cx.balancer.is_draining() {
            // The view's own server is best, but a client that has been sent there may be unable to reach it.
            let is_untried = url.is_some() && asked_until.is_none();
            let servers = if is_untried { vec![server] } else { cx.balancer.refuges() };
            let redirect = self.leave(servers, lot, cx)?;
            if self.last_offers == MOST_LAST_OFFERS {
                // Further transfers would keep it here for good, and hold its calls back.
                return Some(redirect);
            }
            self.last_offers += 1;
            (self.following, self.transfer) = (Some((server, cx.now)), Some(transfer));
            return Some(Redirect {
                transfer: signer.sign_transfer(transfer),
                leaving: true,
                ..redirect
            });
        }
        let has_stayed = asked_until.is_some_and(|until| cx.now >= until);
        let url = url.filter(|_| asked_until.is_none() || has_stayed)?;
        self.patience =
            if has_stayed { LAST_PATIENCE.min(2 * self.patience) } else { FIRST_PATIENCE };
        (self.following, self.transfer) = (Some((server, cx.now + self.patience)), Some(transfer));
        Some(Redirect {
            urls: vec![url.to_owned()],
            transfer: signer.sign_transfer(transfer),
            leaving: false,
        })
    }

    /// The view's `server` is well, by its heartbeats, and yet says nothing. So the link between the two
    /// fronts is down. The client is sent to that server, or if it has stayed, to any other.
    fn avoid_broken_link(&mut self, server: ServerId, lot: u64, cx: &Context) -> Option<Redirect> {
        // An overloaded server may only be slow to answer, and a move would add to its work.
        let is_well = |it: &Presence| it.health > Health::Slow && it.load < Load::FULL;
        if cx.policy.is_late || !cx.balancer.presence_of(server).is_some_and(is_well) {
            return None;
        }
        let has_stayed = self.sent_to == Some(server);
        let servers = if has_stayed { cx.balancer.refuges() } else { vec![server] };
        self.leave(servers, lot, cx).inspect(|_| self.sent_to = (!has_stayed).then_some(server))
    }

    fn leave(&mut self, mut servers: Vec<ServerId>, lot: u64, cx: &Context) -> Option<Redirect> {
        let first = lot.checked_rem(servers.len() as u64).filter(|_| cx.now >= self.stays_until)?;
        servers.rotate_left(first as usize);
        self.stays_until = cx.now + REMINDER;
        Some(Redirect { urls: cx.urls(servers.into_iter().take(MAX_URLS)), ..Redirect::default() })
    }
}
