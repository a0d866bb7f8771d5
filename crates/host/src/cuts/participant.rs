//! An owner's part in cuts: when it is paused.

use meridian_world::{CutId, Moment, timing};

use super::{Done, Order, PauseId};

pub(crate) struct Participant {
    pause: Option<Pause>,
    last_pause: PauseId,
}

struct Pause {
    cut: CutId,
    until: Moment,
}

impl Participant {
    /// `seed` is random for each process, so that no word for an earlier one ends a pause of this one.
    pub fn new(seed: u64) -> Self {
        Self { pause: None, last_pause: PauseId(seed) }
    }

    /// Whether the host may apply entries. Once that has been so, the last pause is over for good.
    pub fn may_apply(&mut self, now: Moment) -> bool {
        self.pause.take_if(|pause| now >= pause.until);
        !self.is_paused()
    }

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    /// Returns what to reply. The caller must at once propose any marks or seals that this reports.
    pub fn handle_order(&mut self, now: Moment, cut: CutId, order: Order) -> Option<Done> {
        match order {
            Order::Probe => Some(Done::Probed),
            Order::Pause(_) if self.is_paused() => Some(Done::Refused),
            Order::Pause(at_most) => {
                self.pause =
                    Some(Pause { cut, until: now + at_most.min(timing::CUT_REPLY_TIMEOUT) });
                self.last_pause.0 = self.last_pause.0.wrapping_add(1);
                Some(Done::Paused(self.last_pause))
            }
            Order::Seal(pause) if pause != self.last_pause || !self.is_paused() => {
                Some(Done::Refused)
            }
            Order::Seal(_) => {
                self.pause = None;
                Some(Done::Sealed)
            }
            Order::Release => {
                self.pause.take_if(|pause| pause.cut == cut);
                None
            }
            Order::Renew | Order::Coordinate | Order::Taken => None,
        }
    }
}
