//! One server's budget for taking views that are being served elsewhere.
//!
//! A view that could stay where it is goes on writing frames there, and *asks* the server that should have it. That one
//! *invites* it once it can write its first frame at once. Only then does the old view end. So a move by choice never
//! waits in a line, and however many servers have views to give, they come at the taker's pace.
//!
//! It measures the server's load and its line of new views. Displaced views come unasked, and nobody is invited
//! while they wait. Then come the [`Errand`]s, in their order. An ask that finds no time lapses.

use std::{collections::BTreeMap, time::Duration};

use meridian_mesh::Load;
use meridian_relay::{Errand, ViewId};
use meridian_world::{Moment, ServerId, limits, timing};

use crate::line::Waiting;

/// By then the asker may know better.
pub(crate) const ASK_LIFE: Duration = Duration::from_millis(300);
/// Moving a view costs as much as moving so many more objects in its set, for its client's handshake and the like.
const OWN_WEIGHT: usize = 3_000;
/// A server with so much of its time to spare takes views as fast as one server can give them.
const SLACK_FOR_FULL_PACE: f32 = 50.0;
/// Even one with no slack relieves another at this part of that pace, so that a drain ends.
const LEAST_PACE_OF_RELIEF: f32 = 0.25;

/// A view that would like to move here.
pub(crate) struct Ask {
    /// Where it runs.
    pub server: ServerId,
    pub session: (ServerId, ViewId),
    pub objects: usize,
    pub came: Moment,
}

#[derive(Default)]
pub(crate) struct Invitations {
    /// The most pressing first, and then the oldest.
    asks: BTreeMap<(Errand, u64), Ask>,
    count: u64,
    /// The weight that has been invited, and that spare time has yet to pay for.
    debt: f32,
}

/// What it costs both servers to move a view with so many objects in its set.
pub(crate) fn weight(objects: usize) -> usize {
    objects + OWN_WEIGHT
}

impl Invitations {
    pub fn handle_ask(&mut self, errand: Errand, ask: Ask) {
        self.count += 1;
        self.asks.insert((errand, self.count), ask);
    }

    /// A step has ended, a `stride` after the last, and has left these views `waiting`. Returns the asks to grant.
    pub fn grant(
        &mut self,
        (now, stride): (Moment, Duration),
        load: Load,
        waiting: Waiting,
    ) -> Vec<Ask> {
        let full_pace = limits::MOVED_OBJECTS_PER_S as f32 * stride.min(timing::TICK).as_secs_f32();
        let pace = |errand| pace(errand, load, waiting);
        let first = self.asks.keys().next().map_or(Errand::Evening, |(errand, _)| *errand);
        self.debt -= full_pace * pace(first);
        let mut granted = Vec::new();
        while self.debt < 0.0
            && let Some(next) = self.asks.first_entry().filter(|it| pace(it.key().0) > 0.0)
        {
            self.debt += weight(next.get().objects) as f32;
            granted.push(next.remove());
        }
        self.debt = self.debt.max(0.0);
        self.asks.retain(|_, ask| now - ask.came < ASK_LIFE);
        granted
    }
}

/// As a part of the pace at which one server gives views away.
fn pace(errand: Errand, load: Load, waiting: Waiting) -> f32 {
    let by_slack = f32::from(Load::FULL.0.saturating_sub(load.0)) / SLACK_FOR_FULL_PACE;
    match errand {
        Errand::Relief if waiting.displaced == 0 => by_slack.max(LEAST_PACE_OF_RELIEF),
        Errand::Return | Errand::Evening if waiting.all() == 0 => by_slack,
        _ => 0.0,
    }
}

#[cfg(test)]
mod tests {
    use meridian_gateway::ConnectionId;

    use super::*;

    const ALL: [Errand; 3] = [Errand::Relief, Errand::Return, Errand::Evening];

    /// How many fans a server invites in a second for each errand, if far more ask for each of the `errands`.
    fn invited(errands: &[Errand], load: u16, [displaced, logins]: [usize; 2]) -> [usize; 3] {
        let (mut invitations, mut counts) = (Invitations::default(), [0; 3]);
        for step in 0..50 {
            let came = Moment(0) + timing::STEP * step;
            for &errand in errands.iter().rev().cycle().take(100) {
                let view = ViewId { connection: ConnectionId::SERVER, number: errand as u64 };
                let (server, objects) = (ServerId(step), 12_000);
                invitations
                    .handle_ask(errand, Ask { server, session: (server, view), objects, came });
            }
            let waiting = Waiting { displaced, logins };
            for ask in invitations.grant((came, timing::STEP), Load(load), waiting) {
                assert!(came - ask.came <= ASK_LIFE);
                counts[ask.session.1.number as usize] += 1;
            }
        }
        counts
    }

    #[test]
    fn views_come_as_fast_as_their_taker_has_slack_however_many_servers_ask() {
        let counts = [0, 50, 90, 100].map(|load| invited(&[Errand::Evening], load, [0, 0])[2]);
        assert_eq!(counts, [200, 100, 20, 0]);
    }

    #[test]
    fn displaced_views_come_first_then_relief_then_logins_then_returns_and_then_evening_out() {
        assert_eq!(invited(&ALL, 50, [1, 0]), [0, 0, 0]);
        assert_eq!(invited(&ALL, 50, [0, 1]), [100, 0, 0]);
        assert_eq!(invited(&ALL, 50, [0, 0]), [100, 0, 0]);
        assert_eq!(invited(&ALL[1..], 50, [0, 1]), [0, 0, 0]);
        assert_eq!(invited(&ALL[1..], 50, [0, 0]), [0, 100, 0]);
    }

    #[test]
    fn a_server_with_no_slack_still_relieves_another_and_does_nothing_else() {
        assert_eq!(invited(&ALL, 400, [0, 0]), [25, 0, 0]);
        assert_eq!(invited(&ALL[1..], 400, [0, 0]), [0, 0, 0]);
    }
}
