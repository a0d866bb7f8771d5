//! The time of day, as most of the cluster has it.
//!
//! Tokens and bans go by the wall clock. If each server trusted its own, one that was
//! ahead would end sessions whose tokens are good, and one that was behind would accept
//! tokens that have expired. So heartbeats carry each server's reading, and all go by the middle one.

use std::{cmp::Ordering, collections::BTreeMap, time::Duration};

use meridian_mesh::WallClock;
use meridian_world::{Moment, ServerId, TimeOfDay};

/// A clock that is this near to the cluster's is right.
const TOLERANCE_US: u64 = 2_000_000;
/// A reading that was held up on its way seems behind. So the furthest ahead of each server's
/// readings counts, for this long or twice as long.
const MEMORY: Duration = Duration::from_secs(5);
/// Two servers that started together have run for the same time, to within this.
const SAME_AGE_S: u32 = 5;
/// A server that has just started waits this long for more clocks, if those that it has settle nothing.
const WAIT_FOR_CLOCKS: Duration = Duration::from_secs(3);

/// A wall clock, as how far it is ahead of this process's steady clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DayClock {
    lead_us: i64,
}

impl DayClock {
    fn of(reading: TimeOfDay, now: Moment) -> Self {
        Self { lead_us: reading.0.wrapping_sub(now.0) as i64 }
    }

    fn agrees_with(self, other: Self) -> bool {
        self.lead_us.abs_diff(other.lead_us) <= TOLERANCE_US
    }

    /// The time `now`. That is what this machine's `own` clock reads, unless it is wrong.
    pub fn correct(self, own: TimeOfDay, now: Moment) -> TimeOfDay {
        if self.agrees_with(Self::of(own, now)) {
            return own;
        }
        self.at(now)
    }

    /// What it reads `now`. Another server's is behind by the time that its reading took to come.
    pub(crate) fn at(self, now: Moment) -> TimeOfDay {
        TimeOfDay(now.0.saturating_add_signed(self.lead_us))
    }
}

/// This server's wall clock and the others'. Every `now` is by the steady clock.
#[derive(Default)]
pub(crate) struct WallClocks {
    own: DayClock,
    /// When it last jumped, or was first read.
    steady_since: Moment,
    /// What was heard of each other server in this period, and in the one before, and when.
    heard: [BTreeMap<ServerId, (DayClock, Moment)>; 2],
    /// Each other server's newest reading, and when that came. An idle peer sends none for seconds.
    newest: BTreeMap<ServerId, (TimeOfDay, Moment)>,
    period_ends: Moment,
    agreed: Option<DayClock>,
    reached: Option<DayClock>,
    /// Since when it has had clocks to go by, though perhaps too few to be sure.
    comparing_since: Option<Moment>,
}

impl WallClocks {
    pub fn note_own(&mut self, now: Moment, reading: TimeOfDay) {
        let own = DayClock::of(reading, now);
        if !std::mem::replace(&mut self.own, own).agrees_with(own) {
            self.steady_since = now;
        }
    }

    /// What to tell the others.
    pub fn reading(&self, now: Moment) -> WallClock {
        let reading = self.own.at(now);
        let steady_s = (now - self.steady_since).as_secs() as u32;
        WallClock { reading, steady_s, is_wrong: self.error_s() != 0 }
    }

    /// Takes the readings of the servers in reach. If there are none, the last agreement stands,
    /// unless this server is most of its cluster. `own_share` is how it compares with half of that.
    pub fn compare(
        &mut self,
        now: Moment,
        peers: impl Iterator<Item = (ServerId, WallClock)>,
        own_share: Ordering,
    ) {
        if now >= self.period_ends {
            self.period_ends = now + MEMORY;
            self.heard = [BTreeMap::new(), std::mem::take(&mut self.heard[0])];
        }
        let mut clocks = vec![(self.own, self.reading(now))];
        // A server may be in reach before its first heartbeat has come.
        for (server, said) in peers.filter(|(_, said)| *said != WallClock::default()) {
            let theirs = (DayClock::of(said.reading, now), now);
            let newest = self.newest.entry(server).or_insert((said.reading, now));
            if newest.0 != said.reading {
                *newest = (said.reading, now);
            }
            let came = newest.1;
            // What a clock read before it last jumped says nothing of it now.
            let steady = Duration::from_secs(said.steady_s.into());
            for heard in &mut self.heard {
                if heard.get(&server).is_some_and(|&(_, then)| came - then > steady) {
                    heard.remove(&server);
                }
            }
            let best = self.heard[0].entry(server).or_insert(theirs);
            *best = theirs.max(*best);
            let best = *best;
            let (time, _) = self.heard[1].get(&server).map_or(best, |&it| it.max(best));
            clocks.push((time, said));
        }
        // One server of two must be able to run without the other.
        let may_go_alone = own_share.is_gt()
            || own_share.is_eq() && (self.newest.is_empty() || self.agreed.is_none());
        if clocks.len() == 1 && !may_go_alone {
            return;
        }
        clocks.sort_by_key(|(time, _)| *time);
        let chosen = middle(&clocks);
        let votes = clocks.iter().filter(|(time, _)| time.agrees_with(chosen)).count();
        let is_clear = own_share.is_gt() || votes > 1 && 2 * votes > clocks.len();
        let waited = now - *self.comparing_since.get_or_insert(now);
        if self.agreed.is_some() || is_clear || waited >= WAIT_FOR_CLOCKS {
            (self.agreed, self.reached) = (Some(chosen), Some(clocks[(clocks.len() - 1) / 2].0));
        }
    }

    /// Begins the wait for more clocks again, since nothing is gained by a guess just now.
    pub fn wait_on(&mut self) {
        self.comparing_since = None;
    }

    /// The cluster's time, once this server has had others' to compare its own with.
    pub fn agreed(&self) -> Option<DayClock> {
        self.agreed
    }

    /// The latest time that most clocks have reached. Stamps follow this, since they could never go back
    /// if a tie had been broken wrongly.
    pub fn reached(&self) -> Option<DayClock> {
        self.reached
    }

    /// By how many seconds this server's own clock is ahead of that, or 0 if it is right.
    pub fn error_s(&self) -> i64 {
        let agreed = self.agreed.filter(|it| !it.agrees_with(self.own));
        agreed.map_or(0, |it| self.own.lead_us.saturating_sub(it.lead_us) / 1_000_000)
    }
}

/// The `clocks` are in order. An even number have two in the middle, and every server must choose alike. One that was
/// found wrong while there were more to compare doesn't count. Otherwise the one does that has run
/// longer without a jump, or else the earlier, which ends no session too soon.
fn middle(clocks: &[(DayClock, WallClock)]) -> DayClock {
    let ((earlier, first), (later, second)) =
        (clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]);
    let is_later_better = match (first.is_wrong, second.is_wrong) {
        (true, false) => true,
        (false, true) => false,
        _ => second.steady_s > first.steady_s.saturating_add(SAME_AGE_S),
    };
    if is_later_better { later } else { earlier }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON_S: u64 = 1_000_000;

    fn at(second: u64) -> Moment {
        Moment(second * 1_000_000)
    }

    /// Its own clock has been right for a minute. The others are so far ahead, and so long steady.
    fn error_among(others: &[(i64, u32)]) -> i64 {
        let mut clocks = WallClocks::default();
        let reading = |ahead_s| TimeOfDay((NOON_S + 60).saturating_add_signed(ahead_s) * 1_000_000);
        clocks.note_own(at(0), reading(-60));
        clocks.compare(at(0), std::iter::empty(), Ordering::Greater);
        let peers = others.iter().map(|&(ahead_s, steady_s)| WallClock {
            reading: reading(ahead_s),
            steady_s,
            is_wrong: false,
        });
        clocks.compare(at(60), (1..).map(ServerId).zip(peers), Ordering::Less);
        clocks.error_s()
    }

    #[test]
    fn the_middle_clock_counts() {
        assert_eq!(error_among(&[(1, 60), (3600, 600)]), 0);
        assert_eq!(error_among(&[(-3600, 600), (-1, 60)]), 0);
        assert_eq!(error_among(&[(12, 60), (12, 60)]), -12);
    }

    #[test]
    fn of_two_clocks_the_steadier_counts_and_else_the_earlier() {
        assert_eq!([-12, 12].map(|it| error_among(&[(it, 3)])), [0, 0]);
        assert_eq!([-12, 12].map(|it| error_among(&[(it, 600)])), [12, -12]);
        assert_eq!([-12, 12].map(|it| error_among(&[(it, 61)])), [12, 0]);
    }

    #[test]
    fn a_clock_that_was_found_wrong_stays_so_when_only_one_other_is_left() {
        for ahead_s in [-3600, 3600] {
            let time = |ahead_s, second: u64| {
                TimeOfDay((NOON_S + second).saturating_add_signed(ahead_s) * 1_000_000)
            };
            let (mut wrong, mut restarted) = (WallClocks::default(), WallClocks::default());
            wrong.note_own(at(0), time(ahead_s, 0));
            let right = WallClock { reading: time(0, 0), ..WallClock::default() };
            wrong.compare(
                at(0),
                [1, 2].map(|it| (ServerId(it), right)).into_iter(),
                Ordering::Less,
            );
            restarted.note_own(at(60), time(0, 60));
            for now in (60..90).map(at) {
                restarted.compare(
                    now,
                    [(ServerId(0), wrong.reading(now))].into_iter(),
                    Ordering::Less,
                );
                wrong.compare(
                    now,
                    [(ServerId(1), restarted.reading(now))].into_iter(),
                    Ordering::Less,
                );
                assert_eq!([wrong.error_s(), restarted.error_s()], [ahead_s, 0]);
            }
        }
    }

    #[test]
    fn a_server_that_starts_beside_one_wrong_clock_waits_for_a_third_and_moves_no_stamps() {
        let mut clocks = WallClocks::default();
        clocks.note_own(at(0), TimeOfDay(0));
        let ahead = WallClock { reading: TimeOfDay(1 << 50), steady_s: 600, is_wrong: false };
        for (second, has_agreed) in [(0, false), (2, false), (3, true)] {
            clocks.compare(at(second), [(ServerId(1), ahead)].into_iter(), Ordering::Less);
            assert_eq!(clocks.agreed().is_some(), has_agreed);
        }
        assert_eq!(clocks.reached(), Some(clocks.own));
    }

    #[test]
    fn a_server_that_is_left_alone_in_a_tie_goes_by_its_own_clock() {
        let mut clocks = WallClocks::default();
        clocks.note_own(at(0), TimeOfDay(0));
        let ahead = WallClock { reading: TimeOfDay(1 << 50), steady_s: 0, is_wrong: false };
        clocks.compare(at(0), [(ServerId(1), ahead)].into_iter(), Ordering::Less);
        clocks.compare(at(4), std::iter::empty(), Ordering::Equal);
        assert_eq!(clocks.agreed(), Some(clocks.own));
    }

    #[test]
    fn readings_that_were_held_up_make_no_clock_seem_wrong() {
        let mut clocks = WallClocks::default();
        let noon =
            WallClock { reading: TimeOfDay(NOON_S * 1_000_000), steady_s: 600, is_wrong: false };
        clocks.note_own(at(0), noon.reading);
        for second in 0..=8 {
            clocks.compare(
                at(second),
                [1, 2].map(|it| (ServerId(it), noon)).into_iter(),
                Ordering::Less,
            );
            assert_eq!(clocks.error_s(), 0);
        }
    }

    #[test]
    fn nor_do_those_of_idle_peers_that_have_only_just_started() {
        let mut clocks = WallClocks::default();
        let noon =
            WallClock { reading: TimeOfDay(NOON_S * 1_000_000), steady_s: 0, is_wrong: false };
        clocks.note_own(at(0), noon.reading);
        for second in 0..=4 {
            clocks.compare(
                at(second),
                [1, 2].map(|it| (ServerId(it), noon)).into_iter(),
                Ordering::Less,
            );
            assert_eq!(clocks.error_s(), 0);
        }
    }
}
