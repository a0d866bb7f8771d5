//! Who is let in, for how long, and how much they may send.

use std::time::Duration;

use meridian_access::{Caps, Claims, Grant, Rejection, Role, TokenKey};
use meridian_protocol::wire::{self, close::Reason};
use meridian_region::Pace;
use meridian_view::View;
use meridian_world::{Change, HashMap, Moment, ObjectId, Pose, Refusal, Stamp, World};
use ring::digest;

use super::connection::{Connection, Farewell};
use crate::Settings;

/// Enough for 30,000 changes a second to ride out a failover. Regions keep a receipt for each
/// unread answer, so a longer backlog is better left with the client.
const SERVICE_WINDOW: u32 = 1 << 15;
const PLAYER_WINDOW: u32 = 1 << 10;
/// Enough for a client that is racing several Hellos, while an old connection has yet to die.
const MAX_CONNECTIONS_A_PLAYER: u32 = 8;
/// A player this far ahead of its message rate isn't read until it has fallen back.
const PUSH_BACK_AT: Duration = Duration::from_secs(2);
/// One read can bring a great deal. Resending after a minute's outage still comes to less.
const CLOSE_AT: Duration = Duration::from_secs(60);
/// This long before its token expires, a client is sent round to the door again with whatever token
/// it has by then. That is a change of server like any other, so it misses nothing.
const RENEWAL: Duration = Duration::from_secs(5);
/// Keeps a token's `exp` from overflowing a moment.
const LONGEST_LOGIN: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

pub(super) struct Warden {
    keys: Vec<TokenKey>,
    caps: Caps,
    pub wall_clock: Stamp,
    /// Kept after a player's last connection until its messages are paid for.
    accounts: HashMap<String, Account>,
}

#[derive(Default)]
struct Account {
    connections: u32,
    /// When the player would have finished sending all that it has, at its capped rate.
    paid_until: Moment,
}

/// What one connection was let in as.
pub(super) struct Badge {
    pub grant: Grant,
    /// On the steady clock, so that a wall clock that jumps throws nobody out.
    expires_at: Moment,
    renew_at: Option<Moment>,
}

impl Warden {
    pub fn new(settings: &Settings) -> Self {
        let (keys, caps) = (settings.token_keys.clone(), settings.caps);
        Self { keys, caps, wall_clock: Stamp(0), accounts: HashMap::default() }
    }

    /// Judges a Hello. Where no keys are set, everyone is a service.
    pub fn inspect(
        &self,
        now: Moment,
        hello: &wire::Hello,
        world: &World,
    ) -> Result<Badge, Farewell> {
        if self.keys.is_empty() {
            return Ok(Badge {
                grant: Grant::new("", Role::Service),
                expires_at: Moment(u64::MAX),
                renew_at: None,
            });
        }
        let since_1970 = Duration::from_micros(self.wall_clock.0);
        let Claims { grant, expires_s, .. } =
            Claims::verify(&hello.token, &self.keys, &world.name, since_1970)?;
        if hello.avatar != 0 && !grant.may_view_from(ObjectId(hello.avatar)) {
            let problem = "the token is not for this avatar; use the one that it names";
            return Err(Farewell(Reason::Forbidden, problem.to_owned()));
        }
        let life = Duration::from_secs(expires_s).saturating_sub(since_1970).min(LONGEST_LOGIN);
        let renew_at = (life > 2 * RENEWAL).then(|| now + (life - RENEWAL));
        let badge = Badge { grant, expires_at: now + life, renew_at };
        if self.account(&badge).is_some_and(|it| it.connections >= MAX_CONNECTIONS_A_PLAYER) {
            let problem = format!(
                "a player may have {MAX_CONNECTIONS_A_PLAYER} connections here; close some"
            );
            return Err(Farewell(Reason::Busy, problem));
        }
        Ok(badge)
    }

    /// Counts a connection that has been welcomed.
    pub fn enter(&mut self, badge: &Badge) {
        if badge.is_player() {
            self.accounts.entry(badge.grant.subject.clone()).or_default().connections += 1;
        }
    }

    pub fn leave(&mut self, badge: &Badge) {
        if let Some(account) = self.account_mut(badge) {
            account.connections -= 1;
        }
    }

    /// Counts `messages` against a player's rate.
    pub fn charge(&mut self, now: Moment, badge: &Badge, messages: usize) -> Result<(), Farewell> {
        let Some(rate) = self.caps.messages_per_s else { return Ok(()) };
        let Some(account) = self.account_mut(badge) else { return Ok(()) };
        let paid_until =
            account.paid_until.max(now) + Duration::from_secs(messages as u64) / rate.get();
        if paid_until - now > CLOSE_AT {
            let problem =
                format!("a player may send {rate} messages or changes a second; send fewer");
            return Err(Farewell(Reason::OverLimit, problem));
        }
        account.paid_until = paid_until;
        Ok(())
    }

    /// Whether a player should not be read for now.
    pub fn is_ahead_of_rate(&self, now: Moment, badge: &Badge) -> bool {
        self.caps.messages_per_s.is_some()
            && self.account(badge).is_some_and(|account| account.paid_until - now > PUSH_BACK_AT)
    }

    /// Judges a change from a session that views from `avatar`, as far as a gateway can.
    pub fn permit(
        &self,
        badge: &Badge,
        avatar: Option<ObjectId>,
        change: &Change,
        is_resent: bool,
    ) -> Result<(), Refusal> {
        match badge.grant.permit(change, avatar, &self.caps) {
            // A session's grant never changes, but another server may have had other caps.
            Err(Refusal::OverLimit) if is_resent => Err(Refusal::Forgotten),
            verdict => verdict,
        }
    }

    /// What the region is to hold a move of this client's avatar to.
    pub fn pace(&self, badge: &Badge) -> Option<Pace> {
        let speed_mm_per_s = self.caps.speed_mm_per_s.filter(|_| badge.is_player())?;
        Some(Pace { at: self.wall_clock, speed_mm_per_s, teleport_gap_s: self.caps.teleport_gap_s })
    }

    pub fn tidy(&mut self, now: Moment) {
        self.accounts.retain(|_, account| account.connections > 0 || account.paid_until > now);
    }

    fn account(&self, badge: &Badge) -> Option<&Account> {
        self.accounts.get(&badge.grant.subject).filter(|_| badge.is_player())
    }

    fn account_mut(&mut self, badge: &Badge) -> Option<&mut Account> {
        self.accounts.get_mut(&badge.grant.subject).filter(|_| badge.is_player())
    }
}

impl Badge {
    pub fn is_player(&self) -> bool {
        self.grant.role == Role::Player
    }

    /// The most changes that may be waiting for the client to read their answers.
    pub fn window(&self) -> u32 {
        if self.is_player() { PLAYER_WINDOW } else { SERVICE_WINDOW }
    }

    /// Ties a ticket to the grant under which it was issued.
    pub fn fingerprint(&self) -> [u8; 16] {
        let Grant { subject, role, avatar, objects } = &self.grant;
        let grant = postcard::to_stdvec(&(subject, role, avatar, objects)).expect("plain data");
        let digest = digest::digest(&digest::SHA256, &grant);
        *digest.as_ref().first_chunk().expect("SHA-256 is longer")
    }

    /// True once, shortly before the token expires.
    pub fn take_renewal(&mut self, now: Moment) -> bool {
        self.renew_at.take_if(|at| now >= *at).is_some()
    }

    pub fn check_expiry(&self, now: Moment) -> Result<(), Farewell> {
        if now < self.expires_at { Ok(()) } else { Err(Rejection::Expired.into()) }
    }
}

impl<O> Connection<O> {
    /// Whether this client may be told of `id`, which has `pose` if it exists at all.
    pub fn may_learn(&self, id: ObjectId, pose: Option<Pose>, view: &View, world: &World) -> bool {
        let from = self.viewer.as_ref().and_then(|viewer| view.place_of(viewer));
        self.session.as_ref().is_some_and(|session| session.badge.grant.may_read(id))
            || pose.zip(from).is_some_and(|(pose, from)| world.threshold.is_visible(&pose, from))
    }
}

impl From<Rejection> for Farewell {
    fn from(rejection: Rejection) -> Self {
        let is_expired = rejection == Rejection::Expired;
        Self(
            if is_expired { Reason::TokenExpired } else { Reason::Unauthenticated },
            rejection.to_string(),
        )
    }
}
