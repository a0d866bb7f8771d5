//! What each player has used of its caps, over all its connections.

use std::time::Duration;

use meridian_world::{Change, HashMap, Moment, ObjectId, Refusal};
use ring::digest;

use crate::{Caps, Denial, Identity};

/// Enough for a client that is racing several Hellos, while an old connection has yet to die.
pub(crate) const MAX_CONNECTIONS: u32 = 8;
/// A player this far ahead of its message rate isn't read until it has fallen back.
const PUSH_BACK_AT: Duration = Duration::from_secs(2);
/// One read can bring a great deal. Resending after a minute's outage still comes to less.
const CLOSE_AT: Duration = Duration::from_secs(60);

/// A hash of a token's `sub`. It is too long for a player to find a name that shares another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct AccountId([u8; 16]);

impl AccountId {
    pub fn of(subject: &str) -> Self {
        let digest = digest::digest(&digest::SHA256, subject.as_bytes());
        Self(*digest.as_ref().first_chunk().expect("SHA-256 is longer"))
    }
}

/// One server's accounts of players. Services and operators have none, and pass every check.
pub struct Accounts {
    caps: Caps,
    /// An account is kept after the player's last connection, until its messages are paid for.
    accounts: HashMap<AccountId, Account>,
}

#[derive(Default)]
struct Account {
    connections: u32,
    /// When the player would have finished sending all that it has, at its capped rate.
    paid_until: Moment,
}

impl Accounts {
    /// Holds every player to `caps`.
    pub fn new(caps: Caps) -> Self {
        Self { caps, accounts: HashMap::default() }
    }

    /// Judges a Hello. Call it for each one whose token is good, before any other work.
    pub fn charge_hello(&mut self, _now: Moment, who: &Identity) -> Result<(), Denial> {
        match self.account(who) {
            Some(it) if it.connections >= MAX_CONNECTIONS => Err(Denial::TooManyConnections),
            _ => Ok(()),
        }
    }

    /// Counts a connection that has been welcomed.
    pub fn connect(&mut self, who: &Identity) {
        self.open(who).into_iter().for_each(|account| account.connections += 1);
    }

    /// Undoes [`Self::connect`].
    pub fn disconnect(&mut self, who: &Identity) {
        self.open(who).into_iter().for_each(|account| account.connections -= 1);
    }

    /// Counts `messages` against a player's rate. An error ends the connection.
    pub fn charge(&mut self, now: Moment, who: &Identity, messages: usize) -> Result<(), Denial> {
        let Some(rate) = self.caps.messages_per_s else { return Ok(()) };
        let Some(account) = self.open(who) else { return Ok(()) };
        let paid_until =
            account.paid_until.max(now) + Duration::from_secs(messages as u64) / rate.get();
        if paid_until - now > CLOSE_AT {
            return Err(Denial::Flood(rate));
        }
        account.paid_until = paid_until;
        Ok(())
    }

    /// Whether a player should not be read for now.
    pub fn is_ahead_of_rate(&self, now: Moment, who: &Identity) -> bool {
        self.account(who).is_some_and(|account| account.paid_until - now > PUSH_BACK_AT)
    }

    /// Judges a change from a session that views from `avatar`, as far as a gateway can.
    pub fn permit(
        &self,
        who: &Identity,
        avatar: Option<ObjectId>,
        change: &Change,
        is_resent: bool,
    ) -> Result<(), Refusal> {
        match who.grant().permit(change, avatar, &self.caps) {
            // A session's grant never changes, but another server may have had other caps.
            Err(Refusal::OverLimit) if is_resent => Err(Refusal::Forgotten),
            verdict => verdict,
        }
    }

    /// Forgets the players who have gone and owe nothing.
    pub fn tidy(&mut self, now: Moment) {
        self.accounts.retain(|_, account| account.connections > 0 || account.paid_until > now);
    }

    fn account(&self, who: &Identity) -> Option<&Account> {
        self.accounts.get(&who.account()?)
    }

    fn open(&mut self, who: &Identity) -> Option<&mut Account> {
        Some(self.accounts.entry(who.account()?).or_default())
    }
}
