//! When this server has heard each region run, which can show that a recovery was forced elsewhere.
//!
//! A recovery is ordered on the word that the missing servers are off. A test of a backup leaves
//! just such a recovery in a data folder, while the real region runs on and has no restart to note.
//! Nothing but the time tells the two apart. So a recovery lists when it was forced, and **a process
//! that ran then, and heard the region later on without knowing of the recovery, disproves it**.
//! If the recovery has no time that can be right, a process disproves it that still hears the region.
//!
//! That evidence must outlast the disk that has it. So each server's reports have a summary of it,
//! which others inherit when they start, and when a server is drained.
//!
//! The clock never chooses a side. It only makes two histories contradict each other, and the
//! usual rule then keeps whichever has something to lose.

use std::{collections::BTreeMap, path::Path, time::Duration};

use meridian_placement::ForcedRecovery;
use meridian_world::{HashSet, Land, Moment, RegionId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Error, folder};

const FILE: &str = "sightings.json";
/// A region that has stopped is still heard for less than this.
const ECHO: Duration = Duration::from_secs(2);
/// A process that hasn't looked for so long was paused, and goes by what it heard before that.
const STALL: Duration = Duration::from_secs(1);
/// The shortest lives are forgotten first.
const MAX_LIVES: usize = 64;
/// A report has at most so many lives, and none that lists more regions than this.
const MAX_IN_REPORT: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct Sightings {
    /// Of the processes that ran on this data folder before, and of those that it has inherited from.
    past: Vec<Life>,
    /// Of this one, once it has heard any region.
    present: Option<Life>,
    /// When that began, by the steady clock.
    present_since: Option<Moment>,
    last_look: Option<Look>,
}

/// What one process has heard, or several that overlapped. All is by the cluster's time of day.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Life {
    /// When it first heard any region.
    began: Stamp,
    /// When it last did.
    until: Stamp,
    /// The regions that it didn't hear then, and when it last had.
    unheard: BTreeMap<RegionId, Stamp>,
}

#[derive(Clone, Copy)]
struct Look {
    at: Moment,
    time_of_day: Stamp,
    awake_since: Moment,
}

impl Sightings {
    /// What the folder `data` remembers. Without it, a server only takes every recovery on trust.
    pub fn load(data: &Path) -> Self {
        let loaded = folder::load(&data.join(FILE)).inspect_err(|error| tracing::warn!("{error}"));
        let (mut past, _): (Vec<Life>, _) = match loaded {
            Ok(Some(loaded)) => loaded,
            Ok(None) | Err(_) => return Self::default(),
        };
        keep_longest(&mut past, MAX_LIVES - 1);
        Self { past, ..Self::default() }
    }

    /// It doesn't wait for the disk, so a power cut can lose the last half minute.
    pub fn save(&self, data: &Path) -> Result<(), Error> {
        folder::overwrite(&data.join(FILE), &Vec::from_iter(self.lives()))
    }

    /// Notes which of the regions of `land` are `heard` just now.
    pub fn look(&mut self, now: Moment, time_of_day: Stamp, land: Land, heard: &HashSet<RegionId>) {
        // The steady clock stands still while a machine is suspended.
        let unbroken = self.last_look.filter(|last| {
            let by_day = Duration::from_micros(time_of_day.0.abs_diff(last.time_of_day.0));
            by_day.max(now - last.at) <= STALL
        });
        let awake_since = unbroken.map_or(now, |last| last.awake_since);
        self.last_look = Some(Look { at: now, time_of_day, awake_since });
        if now - awake_since < ECHO || heard.is_empty() {
            return;
        }
        let before = self.present.take();
        let last_heard = |region| before.as_ref().map_or(Stamp(0), |it| it.last_heard(region));
        let unheard = land.regions().filter(|region| !heard.contains(region));
        // The clocks may have been ahead when it began, and have been set right since.
        let age = now - *self.present_since.get_or_insert(now);
        let began = Stamp(time_of_day.0.saturating_sub(age.as_micros() as u64));
        self.present = Some(Life {
            began: before.as_ref().map_or(began, |it| it.began.min(began)),
            until: time_of_day,
            unheard: unheard.map(|region| (region, last_heard(region))).collect(),
        });
    }

    /// What others may inherit. It disproves nothing that these sightings don't.
    pub fn summary(&self) -> Vec<Life> {
        // One that ends in the future was timed by a wrong clock, and would keep its heirs from timing a recovery.
        let is_over = |life: &&Life| self.last_look.is_some_and(|it| life.until <= it.time_of_day);
        let outlines = self.lives().filter(is_over).map(Life::outline);
        let mut lives = join(outlines.filter(|it| it.unheard.len() <= MAX_IN_REPORT).collect());
        keep_longest(&mut lives, MAX_IN_REPORT);
        lives
    }

    /// Takes in others' summaries. The data folder must have every recovery that they knew of, or
    /// it would take what they heard of a recovered region to disprove that very recovery.
    pub fn inherit(&mut self, summaries: impl Iterator<Item = Life>) {
        self.past.extend(summaries);
        self.past = join(std::mem::take(&mut self.past));
        keep_longest(&mut self.past, MAX_LIVES - 1);
    }

    /// The time to list for a recovery of regions that were stopped at the last look. A clock that
    /// has gone back into a life gives none, since it would put the recovery at a time when they
    /// still ran. A life that lies wholly in the future is no reason to go without the time.
    pub fn time_of_recovery(&self) -> Option<Stamp> {
        let now = self.last_look?.time_of_day;
        let begun = self.lives().filter(|it| it.began <= after_echo(now));
        let mut times = begun.flat_map(|it| it.unheard.values().chain([&it.until]));
        times.all(|&time| time <= now).then_some(now)
    }

    /// Those of the regions of `recovery` that ran on after it was forced.
    pub fn regions_that_ran_on(&self, recovery: &ForcedRecovery) -> Vec<RegionId> {
        // A time from before all that this server knows of is likelier wrong than right.
        let forced = recovery.forced_at.filter(|&at| self.lives().any(|life| life.began <= at));
        let ran_on = |&region: &RegionId| match forced {
            Some(forced) => (self.lives())
                .any(|life| life.began <= forced && life.last_heard(region) > after_echo(forced)),
            None => self.still_hears(region),
        };
        recovery.regions.iter().copied().filter(ran_on).collect()
    }

    /// Whether the last look found `region` running.
    fn still_hears(&self, region: RegionId) -> bool {
        let both = self.present.as_ref().zip(self.last_look);
        both.is_some_and(|(life, look)| life.last_heard(region) == look.time_of_day)
    }

    fn lives(&self) -> impl Iterator<Item = &Life> {
        self.present.iter().chain(&self.past)
    }
}

impl Life {
    fn last_heard(&self, region: RegionId) -> Stamp {
        self.unheard.get(&region).copied().unwrap_or(self.until)
    }

    /// This life up to when the first region fell silent. It lists only those that it never heard.
    fn outline(&self) -> Self {
        let (unheard, fell_silent): (BTreeMap<_, _>, _) =
            self.unheard.iter().partition(|(_, last)| **last == Stamp(0));
        let until = fell_silent.into_values().fold(self.until, Stamp::min);
        Self { began: self.began, until, unheard }
    }
}

/// Makes one of any lives that overlap so far that it disproves just what they do.
fn join(mut lives: Vec<Life>) -> Vec<Life> {
    lives.sort_by(|a, b| (&a.unheard, a.began).cmp(&(&b.unheard, b.began)));
    lives.dedup_by(|next, life| {
        let overlaps = after_echo(next.began).min(next.until) <= life.until;
        let is_joined = overlaps && next.unheard == life.unheard;
        if is_joined {
            life.until = life.until.max(next.until);
        }
        is_joined
    });
    lives
}

fn keep_longest(lives: &mut Vec<Life>, count: usize) {
    lives.sort_by_key(|life| std::cmp::Reverse(life.until.0.saturating_sub(life.began.0)));
    lives.truncate(count);
}

fn after_echo(time: Stamp) -> Stamp {
    Stamp(time.0.saturating_add(ECHO.as_micros() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_life_that_a_wrong_clock_ended_in_the_future_is_not_passed_on() {
        let life = |began, until| Life {
            began: Stamp(began),
            until: Stamp(until),
            unheard: BTreeMap::new(),
        };
        let look = Look { at: Moment(0), time_of_day: Stamp(50), awake_since: Moment(0) };
        let past = vec![life(10, 20), life(30, 3_600_000_000)];
        let witness = Sightings { past, last_look: Some(look), ..Sightings::default() };
        let mut heir = Sightings { last_look: Some(look), ..Sightings::default() };
        heir.inherit(witness.summary().into_iter());
        assert_eq!((heir.time_of_recovery(), heir.past), (Some(Stamp(50)), vec![life(10, 20)]));
    }
}
