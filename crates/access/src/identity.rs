//! What one connection was let in as, and until when.

use std::time::Duration;

use meridian_world::{Account, Moment, TimeOfDay};
use ring::digest;

use crate::{Denial, Grant, Rejection, Role, totals::AccountId};

/// Enough for 30,000 changes a second to ride out a failover. Regions keep a receipt for each
/// unread answer, so a longer backlog is better left with the client.
const SERVICE_WINDOW: u32 = 1 << 15;
const PLAYER_WINDOW: u32 = 1 << 10;
/// Keeps a token's `exp` from overflowing a moment.
const LONGEST_LOGIN: Duration = Duration::from_secs(10 * 365 * 24 * 3600);
/// A time of day that is past a token's end for no longer than this may be a glitch.
const LONGEST_GLITCH: Duration = Duration::from_secs(10);

/// A client whose token has been checked.
#[derive(Clone, Debug)]
pub struct Identity {
    grant: Grant,
    /// Only players have one.
    account: Option<AccountId>,
    name: Option<Account>,
    /// On the steady clock, so that a wall clock that jumps throws nobody out.
    expires_at: Moment,
    /// The token's `exp`.
    expires_s: u64,
    /// When the time of day was last seen to be before that.
    valid_at: Moment,
}

impl Identity {
    pub(crate) fn new(grant: Grant, (now, time): (Moment, TimeOfDay), expires_s: u64) -> Self {
        let life =
            Duration::from_secs(expires_s).saturating_sub(time.since_1970()).min(LONGEST_LOGIN);
        let account = (grant.role == Role::Player).then(|| AccountId::of(&grant.subject));
        let name = account.map(|_| Account::from(&grant.subject[..]));
        Self { grant, account, name, expires_at: now + life, expires_s, valid_at: now }
    }

    pub(crate) fn anonymous_service() -> Self {
        let grant = Grant::new("", Role::Service);
        Self {
            grant,
            account: None,
            name: None,
            expires_at: Moment(u64::MAX),
            expires_s: u64::MAX,
            valid_at: Moment(0),
        }
    }

    pub(crate) fn account(&self) -> Option<AccountId> {
        self.account
    }

    /// The account by which the game's rules know it, if it is a player.
    #[inline]
    pub fn name(&self) -> Option<&Account> {
        self.name.as_ref()
    }

    /// What it may do.
    pub fn grant(&self) -> &Grant {
        &self.grant
    }

    /// Whether it is a player, who is not trusted and has caps.
    pub fn is_player(&self) -> bool {
        self.account.is_some()
    }

    /// Whether it was let in without a token, as in a world that asks for none.
    pub fn is_anonymous(&self) -> bool {
        self.expires_at == Moment(u64::MAX)
    }

    /// The most changes that may be waiting for the client to read their answers.
    pub fn window(&self) -> u32 {
        if self.is_player() { PLAYER_WINDOW } else { SERVICE_WINDOW }
    }

    /// Ties a ticket to the grant under which it was issued.
    pub fn fingerprint(&self) -> [u8; 16] {
        let Grant { subject, role, avatar, objects, layers, camera } = &self.grant;
        let grant = postcard::to_stdvec(&(subject, role, avatar, objects, layers, camera))
            .expect("plain data");
        let digest = digest::digest(&digest::SHA256, &grant);
        *digest.as_ref().first_chunk().expect("SHA-256 is longer")
    }

    /// Ends the login early if the time of day stays past its token's end. The clocks were behind when it began.
    pub fn follow_time_of_day(&mut self, now: Moment, time: TimeOfDay) {
        if time.since_1970().as_secs() < self.expires_s {
            self.valid_at = now;
        } else if now - self.valid_at > LONGEST_GLITCH {
            self.expires_at = self.expires_at.min(now);
        }
    }

    /// Fails once the token has expired.
    pub fn check_expiry(&self, now: Moment) -> Result<(), Denial> {
        if now < self.expires_at { Ok(()) } else { Err(Rejection::Expired.into()) }
    }
}
