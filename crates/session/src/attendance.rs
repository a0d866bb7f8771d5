//! Which viewers' sessions this server has, or has lately had. Regions ask before an avatar expires.

use std::time::Duration;

use meridian_region::WriterId;
use meridian_world::{HashMap, Moment};

#[derive(Default)]
pub(crate) struct Attendance(HashMap<WriterId, Stay>);

#[derive(Default)]
struct Stay {
    connections: u32,
    /// When the last connection to end did so.
    left_at: Moment,
}

impl Attendance {
    pub fn arrive(&mut self, session: WriterId) {
        self.0.entry(session).or_default().connections += 1;
    }

    pub fn leave(&mut self, now: Moment, session: WriterId) {
        if let Some(stay) = self.0.get_mut(&session) {
            *stay = Stay { connections: stay.connections - 1, left_at: now };
        }
    }

    pub fn gone_for(&self, now: Moment, session: WriterId) -> Option<Duration> {
        let stay = self.0.get(&session)?;
        Some(if stay.connections > 0 { Duration::ZERO } else { now - stay.left_at })
    }

    /// Forgets the sessions that left over `memory` ago.
    pub fn tidy(&mut self, now: Moment, memory: Duration) {
        self.0.retain(|_, stay| stay.connections > 0 || now - stay.left_at <= memory);
        self.0.shrink_to(2 * self.0.len());
    }
}
