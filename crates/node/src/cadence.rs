//! When the views take their steps.
//!
//! On each beat all fronts send their clients' changes, and some milliseconds later the feeds bring
//! them. The views step as soon as that has happened, so that no change idles until the next beat.

use std::{collections::BTreeMap, time::Duration};

use meridian_mesh::Load;
use meridian_world::{Moment, ServerId, timing};

/// A publisher that has delivered on so many beats in a row is waited for on the next.
const STEADY_BEATS: u8 = 4;

/// All its moments are the steady clock's.
pub(crate) struct Cadence {
    step: Duration,
    /// The beat whose step is next.
    beat: Moment,
    /// When to look next whether its feeds have come.
    look: Moment,
    /// When the last step began.
    began: Moment,
    /// When the front's last step had begun, as of then.
    cued: Option<Moment>,
    /// When the last step that had a cue began.
    served: Moment,
    publishers: BTreeMap<ServerId, Streak>,
    /// Until then, the views step only at their last look.
    late_until: Moment,
}

/// A publisher's deliveries on consecutive beats.
#[derive(Clone, Copy)]
struct Streak {
    last_beat: Moment,
    beats: u8,
}

/// A step that has begun.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stride {
    /// The time since the step before began.
    pub length: Duration,
    /// The same for the last step that had a cue, and so wrote frames.
    pub wait: Duration,
    /// How long after it could have begun it did, plus how late the front's step on the same beat began.
    pub lateness: Duration,
    /// The beats that have gone by with no step.
    pub missed: u32,
    /// Whether the front has taken a step on this beat, or since the step before.
    pub is_cued: bool,
}

impl Cadence {
    pub fn new(now: Moment, step: Duration) -> Self {
        let beat = now.next_beat(step, Duration::ZERO);
        let look = beat + timing::FIRST_LOOK;
        Self {
            step,
            beat,
            look,
            began: now,
            cued: None,
            served: now,
            publishers: BTreeMap::new(),
            late_until: now,
        }
    }

    /// A delivery has come, which `publisher` had `sent` then.
    pub fn note_delivery(&mut self, publisher: ServerId, sent: Moment) {
        // What leaves before a beat's slot has closed is left over from the beat before.
        let closes = sent.next_beat(self.step, timing::SLOT_PHASE);
        let beat = Moment(closes.0.saturating_sub(micros(self.step + timing::SLOT_PHASE)));
        let fresh = Streak { last_beat: beat, beats: 1 };
        let streak = self.publishers.entry(publisher).or_insert(fresh);
        if beat == streak.last_beat + self.step {
            *streak = Streak { last_beat: beat, beats: streak.beats.saturating_add(1) };
        } else if beat > streak.last_beat {
            *streak = fresh;
        }
    }

    /// Has the views step only at their last look, for the next while.
    pub fn keep_late(&mut self, now: Moment) {
        self.late_until = now + timing::DEADLINE;
    }

    /// When to call [`Self::is_due`] next, if the front's last step began at `cued`.
    ///
    /// A late front is waited for, but only for so much `patience`. It has to send every frame, so frames that
    /// were written meanwhile would only grow old. And if the whole process was paused, the feeds have yet to be read.
    pub fn next_look(&self, cued: Moment, patience: Duration) -> Moment {
        let is_cued = cued >= self.beat;
        // A step without a cue wrote no frames, so it doesn't put off one that can.
        let since = if self.cued == Some(cued) { self.began } else { self.served };
        if is_cued { self.look } else { self.look.max(since + patience) }
    }

    /// When the next step begins at the earliest.
    pub fn earliest(&self) -> Moment {
        self.look
    }

    /// Whether to step at this look. Otherwise another is planned.
    ///
    /// Under a full `load` no feed is waited for, since each wait would put off the turns of all steps to come.
    pub fn is_due(&mut self, now: Moment, load: Load) -> bool {
        let is_awaited = |it: &Streak| {
            load < Load::FULL && it.beats >= STEADY_BEATS && it.last_beat + self.step == self.beat
        };
        let last_look = self.beat + timing::LAST_LOOK;
        if now < last_look && now < self.late_until {
            self.look = last_look;
        } else if now < last_look && self.publishers.values().any(is_awaited) {
            self.look = last_look.min(now.next_beat(timing::HOP, timing::HOP / 2));
        } else {
            return true;
        }
        false
    }

    /// A step begins, and the front's last began at `cued`. It stands for all the beats whose first looks have passed.
    pub fn begin(&mut self, now: Moment, cued: Moment) -> Stride {
        let missed = (micros(now - (self.beat + timing::FIRST_LOOK)) / micros(self.step)) as u32;
        let front_lateness = Some(cued - self.beat).filter(|it| *it < self.step);
        let lateness = (now - self.look) + front_lateness.unwrap_or_default();
        let is_cued = self.cued.replace(cued) != Some(cued) || cued >= self.beat;
        let (length, wait) = (now - self.began, now - self.served);
        let stride = Stride { length, wait, lateness, missed, is_cued };
        if is_cued {
            self.served = now;
        }
        let served = self.beat + self.step * missed;
        self.publishers.retain(|_, it| it.last_beat + self.step >= served);
        (self.began, self.beat) = (now, served + self.step);
        self.look = self.beat + timing::FIRST_LOOK;
        stride
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many milliseconds after each beat the views step, if one publisher delivers so long after each.
    fn phases(deliveries_ms: &[Option<u64>]) -> Vec<u64> {
        phases_at(Load(50), deliveries_ms)
    }

    fn phases_at(load: Load, deliveries_ms: &[Option<u64>]) -> Vec<u64> {
        let (mut cadence, mut phases) = (Cadence::new(Moment(0), timing::STEP), Vec::new());
        for ms in 20..20 * (1 + deliveries_ms.len() as u64) {
            let now = Moment(1000 * ms);
            if deliveries_ms[ms as usize / 20 - 1] == Some(ms % 20) {
                cadence.note_delivery(ServerId(1), now);
            }
            if now >= cadence.next_look(now, timing::WAIT_FOR_FRONT) && cadence.is_due(now, load) {
                assert_eq!(cadence.begin(now, now).missed, 0);
                phases.push(ms % 20);
            }
        }
        phases
    }

    #[test]
    fn the_views_step_as_soon_as_a_steady_publisher_has_delivered() {
        assert_eq!(phases(&[Some(7); 6]), [11; 6]);
        assert_eq!(phases(&[Some(14); 6]), [11, 11, 11, 11, 15, 15]);
    }

    #[test]
    fn views_that_have_no_time_to_spare_wait_for_no_publisher() {
        assert_eq!(phases_at(Load::FULL, &[Some(14); 6]), [11; 6]);
    }

    #[test]
    fn a_publisher_that_falls_silent_is_waited_for_once_and_within_the_beat() {
        let deliveries = [&[Some(7); 4][..], &[None, None, Some(7), None]].concat();
        assert_eq!(phases(&deliveries)[3..], [11, 19, 11, 11, 11]);
    }

    #[test]
    fn a_step_that_begins_after_the_fronts_next_does_not_use_up_that_ones_cue() {
        let mut cadence = Cadence::new(Moment(0), timing::STEP);
        let are_cued = [(45, 40), (51, 40), (251, 40)]
            .map(|(ms, cued_ms)| cadence.begin(Moment(1000 * ms), Moment(1000 * cued_ms)).is_cued);
        assert_eq!(are_cued, [true, true, false]);
    }

    #[test]
    fn a_step_without_frames_does_not_put_off_the_frames_of_a_late_cue() {
        let (mut cadence, at) =
            (Cadence::new(Moment(0), timing::STEP), |ms: u64| Moment(1000 * ms));
        assert!(cadence.begin(at(31), at(20)).is_cued && !cadence.begin(at(231), at(20)).is_cued);
        let looks = [20, 100].map(|ms| cadence.next_look(at(ms), timing::WAIT_FOR_FRONT));
        assert_eq!(looks, [431, 251].map(at));
    }

    #[test]
    fn a_late_step_stands_for_all_the_beats_that_it_has_missed() {
        let mut cadence = Cadence::new(Moment(0), timing::STEP);
        let missed =
            [31, 69, 71, 1_031].map(|ms| cadence.begin(Moment(1000 * ms), Moment(0)).missed);
        assert_eq!(missed, [0, 0, 0, 47]);
    }
}
