//! Whether a new player gets in, and if not, when it should try again.
//!
//! A burst of logins fills a server's line of new views for only a moment. If the whole burst stayed away for
//! seconds, the server would stand idle until it came back as the next burst. But each refusal costs a handshake, so the
//! more players have been asked back, the later the next one is.

use std::time::Duration;

use meridian_balancer::Vacancy;
use meridian_protocol::wire::close::Reason;
use meridian_world::{Moment, timing};

use crate::farewell::Farewell;

/// About as long as a full line of new views takes to empty.
const RETRY_IN_A_RUSH: Duration = Duration::from_millis(400);
/// Those who are refused in a rush are asked back this far apart, which is about as fast as a server can let them in,
const RETRY_GAP: Duration = Duration::from_millis(5);
/// but all within this time.
const LATEST_RETRY: Duration = Duration::from_secs(2);
/// Logins that come this far apart on average are no rush.
const TRICKLE: Duration = Duration::from_millis(25);
/// That average is over this long, since a party logs in together, and strangers may by chance.
const RUSH_MEMORY: Duration = Duration::from_secs(1);

/// One server's door for new players.
#[derive(Default)]
pub(crate) struct Logins {
    admitted_at: Option<Moment>,
    /// When a trickle would have brought all who have lately got in.
    trickled_by: Moment,
    /// When the last player who was refused in a rush is to come back.
    booked_until: Moment,
}

impl Logins {
    /// The refusal of a server that can't keep up with those who are in.
    pub fn overloaded() -> Farewell {
        Farewell::new(Reason::Busy, "the server is overloaded; try again shortly")
    }

    /// A server that has just let others in is in a rush, and will soon have room again.
    pub fn admit(&mut self, now: Moment, vacancy: Vacancy) -> Result<(), Farewell> {
        let quiet_for = self.admitted_at.map_or(Duration::MAX, |then| now - then);
        let (trickled_by, latest) = (self.trickled_by.max(now) + TRICKLE, now + RUSH_MEMORY);
        if vacancy == Vacancy::Free || vacancy == Vacancy::Scarce && trickled_by <= latest {
            (self.admitted_at, self.trickled_by) = (Some(now), trickled_by.min(latest));
            return Ok(());
        } else if quiet_for >= timing::SETTLING_IN {
            return Err(Self::overloaded());
        }
        let wait = (self.booked_until + RETRY_GAP - now).clamp(RETRY_IN_A_RUSH, LATEST_RETRY);
        self.booked_until = now + wait;
        Err(Farewell::busy_for(
            wait.as_millis() as u32,
            "many players are logging in; try again shortly",
        ))
    }
}

#[cfg(test)]
mod tests {
    use meridian_protocol::wire::Close;

    use super::*;

    fn wait_ms(logins: &mut Logins, at_ms: u64, vacancy: Vacancy) -> Option<u32> {
        let refusal = logins.admit(Moment(1000 * at_ms), vacancy).err();
        refusal.map(|it| Close::from(it).retry_after_ms)
    }

    #[test]
    fn only_a_login_that_is_refused_in_a_rush_is_asked_back_within_a_second() {
        let logins = &mut Logins::default();
        assert_eq!(wait_ms(logins, 0, Vacancy::Full), Some(2000));
        assert_eq!(wait_ms(logins, 0, Vacancy::Free), None);
        assert_eq!(wait_ms(logins, 1, Vacancy::Full), Some(400));
        assert_eq!(Close::from(Logins::overloaded()).retry_after_ms, 2000);
        assert_eq!(wait_ms(logins, 1000, Vacancy::Full), Some(2000));
    }

    #[test]
    fn a_team_that_has_no_time_for_a_rush_still_takes_a_trickle() {
        let logins = &mut Logins::default();
        (0..1000).for_each(|_| assert_eq!(wait_ms(logins, 0, Vacancy::Free), None));
        let waits = [10, 30, 40, 60].map(|ms| wait_ms(logins, ms, Vacancy::Scarce));
        assert_eq!(waits, [Some(400), None, Some(400), None]);
    }

    #[test]
    fn forty_who_log_in_together_are_no_rush() {
        let logins = &mut Logins::default();
        let got_in = (0..100).filter(|_| wait_ms(logins, 0, Vacancy::Scarce).is_none());
        assert_eq!(got_in.count(), 40);
    }

    #[test]
    fn those_who_are_refused_together_are_asked_back_one_after_another() {
        let logins = &mut Logins::default();
        wait_ms(logins, 0, Vacancy::Free);
        let waits = Vec::from_iter((0..1000).flat_map(|_| wait_ms(logins, 1, Vacancy::Full)));
        assert_eq!([0, 100, 999].map(|at| waits[at]), [400, 900, 2000]);
    }
}
