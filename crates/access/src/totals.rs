//! Adds up what a player spends on all servers, and how many connections it has to them.
//!
//! Each player has one *counting server*, chosen by a hash of its name. Once a second, every server
//! tells it what the player has spent there, and how old its connections there are. If the player is
//! over its rate or has connections elsewhere too, the counting server answers with how it stands.
//! Nothing waits for any of this, and if a message is lost, only that second goes uncounted.

use std::time::Duration;

use meridian_world::{HashMap, Moment, ServerId};
use ring::digest;
use serde::{Deserialize, Serialize};

use crate::accounts::MAX_CONNECTIONS;

pub(crate) const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// What a report says of connections holds until the next is overdue.
pub(crate) const REPORT_LIFE: Duration = Duration::from_millis(1500);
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

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Report {
    Used(Vec<(AccountId, Use)>),
    Standings(Vec<(AccountId, Standing)>),
}

/// What one player has on one server.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Use {
    /// How much of its allowance it has spent since the last report.
    pub spent_us: u32,
    /// The age of each of its connections.
    pub ages_ms: Vec<u32>,
}

/// How a player stands in the whole cluster, for the server that has just reported on it.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub debt_us: u32,
    /// How many connections it has to other servers, and may keep.
    pub elsewhere: u32,
    /// If it has too many: those of the reported connections that were this old or older must end.
    pub too_old_ms: Option<u32>,
}

/// The totals of the players that this server counts for the cluster.
#[derive(Default)]
pub(crate) struct Totals(HashMap<AccountId, Total>);

#[derive(Default)]
struct Total {
    paid_until: Moment,
    connections: Vec<Connection>,
}

struct Connection {
    server: ServerId,
    age_ms: u32,
    reported_at: Moment,
}

impl Totals {
    /// Takes `server`'s report on a player. Returns its standing, unless there is nothing to say.
    ///
    /// The newest connections are the ones to keep, since a client's older ones may be dead already.
    pub fn add(
        &mut self,
        now: Moment,
        server: ServerId,
        account: AccountId,
        used: Use,
    ) -> Option<Standing> {
        let Total { paid_until, connections } = self.0.entry(account).or_default();
        // The report covers the interval that has just passed, whose allowance pays for it first.
        let began = Moment(now.0.saturating_sub(REPORT_INTERVAL.as_micros() as u64));
        *paid_until =
            Moment(began.max(*paid_until).0 + u64::from(used.spent_us)).min(now + MAX_DEBT);

        connections.retain(|it| it.server != server && now - it.reported_at < REPORT_LIFE);
        let reported = |age_ms| Connection { server, age_ms, reported_at: now };
        connections.extend(used.ages_ms.into_iter().map(reported));
        connections
            .sort_by_key(|it| now - it.reported_at + Duration::from_millis(it.age_ms.into()));
        let excess = connections.split_off(connections.len().min(MAX_CONNECTIONS));
        let standing = Standing {
            debt_us: (*paid_until - now).as_micros() as u32,
            elsewhere: connections.iter().filter(|it| it.server != server).count() as u32,
            too_old_ms: excess.iter().find(|it| it.server == server).map(|it| it.age_ms),
        };
        Some(standing).filter(|it| *it != Standing::default())
    }

    pub fn forget_the_idle(&mut self, now: Moment) {
        self.0.retain(|_, total| total.paid_until + REPORT_INTERVAL + REPORT_LIFE > now);
    }
}
