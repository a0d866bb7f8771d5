//! How much longer the deadlines are for a client that is far away.
//!
//! A round trip only ever adds time to a deadline. No promise that holds whatever fails depends on it.

use std::time::Duration;

use crate::spans::{DEADLINE, MS, SECOND, Time};

/// The 250 ms include the network for round trips of up to this.
const INCLUDED: Time = 120 * MS;
/// A connection takes this many round trips to open.
const HANDSHAKES: Time = 3;

/// One client's round trip to the servers. The default is that of a client in the datacentre.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RoundTrip {
    pub microseconds: u32,
}

/// The extra time that one change gets because of where its writer is, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Allowance {
    /// It counts as scheduled this much later, since its writer's connection was still opening.
    opening: u32,
    /// Every viewer's deadline for it is this much longer.
    half_excess: u32,
}

impl RoundTrip {
    pub fn duration(self) -> Duration {
        Duration::from_micros(self.microseconds.into())
    }

    pub fn excess(self) -> Time {
        (Time::from(self.microseconds) - INCLUDED).max(0)
    }

    /// How long the cluster has to show this client a change that was submitted from nearby.
    pub fn deadline(self) -> Time {
        DEADLINE + self.excess() / 2
    }

    /// How long its login has to fill the set.
    pub fn login_deadline(self) -> Time {
        SECOND + 5 * self.excess()
    }

    /// For a change that this client scheduled `since_login` after its login, if it has one.
    pub fn allowance(self, since_login: Option<Time>) -> Allowance {
        let opening = since_login.map_or(0, |it| HANDSHAKES * Time::from(self.microseconds) - it);
        Allowance {
            opening: opening.clamp(0, u32::MAX.into()) as u32,
            half_excess: (self.excess() / 2) as u32,
        }
    }
}

impl Allowance {
    /// When a change that was `scheduled` counts as scheduled. Lags are measured from then.
    pub fn counted_from(self, scheduled: Time) -> Time {
        scheduled + Time::from(self.opening)
    }

    /// When the viewers' deadlines for it start to run.
    pub fn owed_from(self, scheduled: Time) -> Time {
        self.counted_from(scheduled) + Time::from(self.half_excess)
    }

    /// When the deadline for its answer starts to run. The answer has the excess to cross again.
    pub fn answer_owed_from(self, scheduled: Time) -> Time {
        self.owed_from(scheduled) + Time::from(self.half_excess)
    }
}
