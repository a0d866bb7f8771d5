//! Adds up what a player spends on all servers.
//!
//! Each player has one *counting server*, chosen by a hash of its name. Once a second, every server
//! tells it what the player has spent there. If the sum is over the rate, it answers with the
//! player's debt. Nothing waits for any of this, and if a message is lost, only that second's
//! spending goes uncounted.

use std::time::Duration;

use meridian_world::{HashMap, Moment, ServerId};
use ring::digest;
use serde::{Deserialize, Serialize};

pub(crate) const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Whatever it did, a player that stops may play again after this long.
const MAX_DEBT: Duration = Duration::from_secs(600);

/// A hash of a token's `sub`. It is too long for a player to find a name that shares another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct AccountId([u8; 16]);

impl AccountId {
    pub fn of(subject: &str) -> Self {
        let digest = digest::digest(&digest::SHA256, subject.as_bytes());
        Self(*digest.as_ref().first_chunk().expect("SHA-256 is longer"))
    }

    pub fn counting_server(self, servers: &[ServerId]) -> ServerId {
        servers[(u128::from_le_bytes(self.0) % servers.len() as u128) as usize]
    }
}

/// A message from one server's [`Accounts`](crate::Accounts) to another's. It may be lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct Usage(pub(crate) Report);

/// Amounts are microseconds of a player's allowance.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Report {
    Spent(Vec<(AccountId, u32)>),
    Owed(Vec<(AccountId, u32)>),
}

/// The totals of the players that this server counts for the cluster.
#[derive(Default)]
pub(crate) struct Totals {
    paid_until: HashMap<AccountId, Moment>,
}

impl Totals {
    /// Adds to a player's total, and returns its debt in microseconds if it has one.
    pub fn add(&mut self, now: Moment, account: AccountId, spent_us: u32) -> Option<u32> {
        // The report covers the interval that has just passed, whose allowance pays for it first.
        let began = Moment(now.0.saturating_sub(REPORT_INTERVAL.as_micros() as u64));
        let paid_until = self.paid_until.entry(account).or_default();
        *paid_until = Moment(began.max(*paid_until).0 + u64::from(spent_us)).min(now + MAX_DEBT);
        Some((*paid_until - now).as_micros() as u32).filter(|&debt_us| debt_us > 0)
    }

    pub fn forget_the_paid_up(&mut self, now: Moment) {
        self.paid_until.retain(|_, paid_until| *paid_until + REPORT_INTERVAL > now);
    }
}
