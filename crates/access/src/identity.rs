//! What one connection was let in as, and until when.

use std::time::Duration;

use meridian_world::{Account, Moment};
use ring::digest;

use crate::{Denial, Grant, Rejection, Role, totals::AccountId};

/// Enough for 30,000 changes a second to ride out a failover. Regions keep a receipt for each
/// unread answer, so a longer backlog is better left with the client.
const SERVICE_WINDOW: u32 = 1 << 15;
const PLAYER_WINDOW: u32 = 1 << 10;
/// Keeps a token's `exp` from overflowing a moment.
const LONGEST_LOGIN: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// A client whose token has been checked.
#[derive(Clone, Debug)]
pub struct Identity {
    grant: Grant,
    /// Only players have one.
    account: Option<AccountId>,
    name: Option<Account>,
    /// On the steady clock, so that a wall clock that jumps throws nobody out.
    expires_at: Moment,
}

impl Identity {
    pub(crate) fn new(grant: Grant, now: Moment, life: Duration) -> Self {
        let life = life.min(LONGEST_LOGIN);
        let account = (grant.role == Role::Player).then(|| AccountId::of(&grant.subject));
        let name =
            account.map(|_| Account::from(&grant.subject[..])).filter(|it| it.validate().is_ok());
        Self { grant, account, name, expires_at: now + life }
    }

    pub(crate) fn anonymous_service() -> Self {
        let grant = Grant::new("", Role::Service);
        Self { grant, account: None, name: None, expires_at: Moment(u64::MAX) }
    }

    pub(crate) fn account(&self) -> Option<AccountId> {
        self.account
    }

    /// The account by which the game's rules know it, if it is a player and a rule could name that.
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

    /// Fails once the token has expired.
    pub fn check_expiry(&self, now: Moment) -> Result<(), Denial> {
        if now < self.expires_at { Ok(()) } else { Err(Rejection::Expired.into()) }
    }
}
