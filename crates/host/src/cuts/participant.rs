//! An owner's part in cuts: when it is paused, and how long it keeps its marks.

use meridian_world::{CutId, Moment, timing};

use super::{Done, Order, PauseId};

/// Each may come to hold a copy of every object. One more displaces the one that was renewed longest ago.
const MAX_KEPT: usize = 4;

pub(crate) struct Participant {
    pause: Option<Pause>,
    last_pause: PauseId,
    /// The cuts that regions here are marked for, each with when to forget it. The soonest is first.
    kept: Vec<(CutId, Moment)>,
    forgotten: Vec<CutId>,
}

struct Pause {
    cut: CutId,
    until: Moment,
}

impl Participant {
    /// `seed` is random for each process, so that no word for an earlier one ends a pause of this one.
    pub fn new(seed: u64) -> Self {
        Self { pause: None, last_pause: PauseId(seed), kept: Vec::new(), forgotten: Vec::new() }
    }

    /// Whether the host may apply entries. Once that has been so, the last pause is over for good.
    pub fn may_apply(&mut self, now: Moment) -> bool {
        self.pause.take_if(|pause| now >= pause.until);
        !self.is_paused()
    }

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    /// Returns what to reply. If that is [`Done::Marked`], the caller must mark its regions at once.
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
            Order::Mark(pause) if pause != self.last_pause || !self.is_paused() => {
                Some(Done::Refused)
            }
            Order::Mark(_) => {
                self.pause = None;
                self.kept.push((cut, now + timing::CUT_KEPT_FOR));
                Some(Done::Marked)
            }
            Order::Release => {
                self.pause.take_if(|pause| pause.cut == cut);
                if self.stop_keeping(cut) {
                    self.forgotten.push(cut);
                }
                None
            }
            Order::Renew => {
                if self.stop_keeping(cut) {
                    self.kept.push((cut, now + timing::CUT_KEPT_FOR));
                }
                None
            }
        }
    }

    /// The next cut whose marks the regions should drop.
    pub fn poll_forgotten(&mut self, now: Moment) -> Option<CutId> {
        let is_due = self.kept.first().is_some_and(|&(_, until)| now >= until);
        if is_due || self.kept.len() > MAX_KEPT {
            return Some(self.kept.remove(0).0);
        }
        self.forgotten.pop()
    }

    fn stop_keeping(&mut self, cut: CutId) -> bool {
        self.kept.extract_if(.., |(kept, _)| *kept == cut).count() > 0
    }
}
