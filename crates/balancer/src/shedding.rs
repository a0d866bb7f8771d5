//! How many views a server whose front is full passes on at a time.
//!
//! A view that leaves makes the front busier, since that relays its frames until the client has followed it.
//! Going by its measures, such a server would pass on nearly all its views. So it passes on a part of them,
//! and then waits until the measures show what that has gained.

use std::time::Duration;

use meridian_world::{Moment, timing};

use crate::Busy;

/// One round takes away one view in so many. That brings a front that was just full within its tolerance.
const ONE_IN: usize = 4;
/// Clients follow their views within about a second, and then the front must be seen to stay full.
const RELIEF_SHOWS_AFTER: Duration = timing::SETTLING_IN.saturating_add(timing::FULL_FOR);

#[derive(Clone, Copy, Default)]
pub(crate) enum Shedding {
    /// The front isn't full, so a view that leaves brings relief at once.
    #[default]
    Free,
    /// It has been full with up to so many views.
    InRound { most_views: usize },
    /// The clients of a round's views are following them.
    Paused { until: Moment },
}

impl Shedding {
    /// The server has so many `views` now.
    pub fn review(&mut self, now: Moment, views: usize, busy: Busy) {
        *self = match *self {
            Self::Paused { until } if now < until => return,
            _ if !busy.is_front_the_limit() => Self::Free,
            Self::InRound { most_views } if ONE_IN * views < (ONE_IN - 1) * most_views => {
                Self::Paused { until: now + RELIEF_SHOWS_AFTER }
            }
            Self::InRound { most_views } => Self::InRound { most_views: most_views.max(views) },
            Self::Free | Self::Paused { .. } => Self::InRound { most_views: views },
        };
    }

    pub fn is_paused(self) -> bool {
        matches!(self, Self::Paused { .. })
    }
}
