//! Whether a host is starved of CPU, as its pacemaker sees it.
//!
//! The host's own meters move only as it takes turns, and a starved host's turns may last for seconds. So the pacemaker
//! looks at it once a heartbeat. Whether the others had better take its work is then [judged](stands_out) by each server
//! that hears of this, and by the host itself as its next turn begins.

use std::time::Duration;

use meridian_world::{Moment, timing};

use crate::{Health, Load, Presence};

/// A host whose turns end so far apart is [overloaded](Load::OVERLOADED).
const LATE_TURN: Duration = Duration::from_millis(70);
/// A late host is starved if its process gets under a quarter of its usual CPU, within these bounds. With more, its
/// turns are short enough for its own meters, and its machine may only be busy for a moment.
const STARVING_CORES: [f32; 2] = [0.1, 0.5];
/// One stall spoils two looks at most, however long it is. If all servers are starved, these give each time to say so.
const LOOKS_TO_CONFIRM: u8 = 4;

/// The CPU time that has been used so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuUse {
    /// By all of the process's threads.
    pub process: Duration,
    /// By its host, or 0 if that can't be told.
    pub host: Duration,
}

/// What a pacemaker makes of its host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Starvation {
    /// It keeps up, or is late for having much to do.
    #[default]
    None,
    /// It has just been late, with little CPU. A few more looks will tell.
    Suspected,
    /// It stays so.
    Found,
}

/// All its moments are the steady clock's.
#[derive(Default)]
pub(crate) struct StarvationWatch {
    looked_at: Moment,
    used: CpuUse,
    /// What the process has lately used, while its host wasn't starved.
    usual_cores: f32,
    /// When a turn last ended with no input left.
    caught_up_at: Moment,
    /// Since the last look: the time that was spent in late turns, and whether any turn has ended.
    late: Duration,
    has_turn_ended: bool,
    /// At so many looks in a row the host was late, and was creeping on.
    strikes: u8,
}

impl StarvationWatch {
    /// A turn has ended, and may have left some input for the next.
    pub fn note_turn(&mut self, now: Moment, has_caught_up: bool) {
        self.has_turn_ended = true;
        if has_caught_up {
            self.note_wait(now);
            self.caught_up_at = now;
        }
    }

    fn note_wait(&mut self, now: Moment) {
        if now - self.caught_up_at >= LATE_TURN {
            self.late += now - self.caught_up_at.max(self.looked_at);
        }
    }

    pub fn next_look(&self) -> Moment {
        self.looked_at + timing::HEARTBEAT
    }

    pub fn look(&mut self, now: Moment, used: CpuUse) {
        self.note_wait(now);
        let span = now - self.looked_at;
        let cores = used.process.saturating_sub(self.used.process).div_duration_f32(span);
        let least_cores = (self.usual_cores / 4.0).clamp(STARVING_CORES[0], STARVING_CORES[1]);
        let is_starved = 4 * self.late >= span && cores < least_cores;
        let weight = if is_starved { 0.0 } else { span.div_duration_f32(timing::LOAD_MEMORY) };
        let usual_cores = self.usual_cores + weight.min(0.5) * (cores - self.usual_cores);
        // A host that stands still is in a stall, after which it may be as quick as ever.
        let has_moved = self.has_turn_ended || used.host > self.used.host;
        let strikes = if is_starved { self.strikes.saturating_add(has_moved.into()) } else { 0 };
        *self = Self {
            looked_at: now,
            usual_cores,
            used,
            caught_up_at: self.caught_up_at,
            strikes,
            ..Self::default()
        };
    }

    pub fn excuse(&mut self) {
        self.strikes = 0;
    }

    pub fn finding(&self) -> Starvation {
        match self.strikes {
            0 => Starvation::None,
            1..LOOKS_TO_CONFIRM => Starvation::Suspected,
            _ => Starvation::Found,
        }
    }
}

/// Whether a starved server is slow, among `others` that have said this and whose hosts may be stalled. It is if most are at ease.
pub(crate) fn stands_out<'a>(others: impl Iterator<Item = (&'a Presence, bool)>) -> bool {
    let vote = |(said, is_stalled): (&Presence, bool)| {
        let is_short = is_stalled || said.is_starved || said.cpu.is_meagre();
        if is_short || said.load >= Load::BEHIND || said.health <= Health::Slow { -1 } else { 1 }
    };
    others.map(vote).sum::<i32>() > 0
}
