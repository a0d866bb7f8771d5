//! Whether a new player gets in, and if not, when it should try again.
//!
//! A burst of logins fills a server's line of new views for only a moment. If the whole burst stayed away for
//! seconds, the server would stand idle until it came back as the next burst.

use meridian_protocol::wire::close::Reason;
use meridian_world::{Moment, timing};

use crate::farewell::Farewell;

/// About as long as a full line of new views takes to empty.
const RETRY_IN_A_RUSH_MS: u32 = 400;

/// What there is for one more player.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    Free,
    /// Those who are in are served well, but another would have to wait.
    Full,
    /// This server can't keep up with those who are in.
    Overloaded,
}

/// One server's door for new players.
#[derive(Default)]
pub(crate) struct Logins {
    admitted_at: Option<Moment>,
}

impl Logins {
    /// A server that has just let others in is in a rush, and will soon have room again.
    pub fn admit(&mut self, now: Moment, room: Room) -> Result<(), Farewell> {
        let is_rush = self.admitted_at.is_some_and(|then| now - then < timing::SETTLING_IN);
        match room {
            Room::Free => {
                self.admitted_at = Some(now);
                Ok(())
            }
            Room::Full if is_rush => Err(Farewell::busy_for(
                RETRY_IN_A_RUSH_MS,
                "many players are logging in; try again shortly",
            )),
            _ => Err(Farewell::new(Reason::Busy, "the server is overloaded; try again shortly")),
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_protocol::wire::Close;

    use super::*;

    #[test]
    fn only_a_login_that_is_refused_in_a_rush_is_asked_back_within_a_second() {
        let (mut logins, later) = (Logins::default(), Moment(0) + timing::SETTLING_IN);
        let mut wait_ms =
            |now, room| logins.admit(now, room).err().map(|it| Close::from(it).retry_after_ms);
        assert_eq!(wait_ms(Moment(0), Room::Full), Some(2000));
        assert_eq!(wait_ms(Moment(0), Room::Free), None);
        assert_eq!(wait_ms(Moment(1), Room::Full), Some(400));
        assert_eq!(wait_ms(Moment(1), Room::Overloaded), Some(2000));
        assert_eq!(wait_ms(later, Room::Full), Some(2000));
    }
}
