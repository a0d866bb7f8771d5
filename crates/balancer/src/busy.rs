//! How much room a server has, given how busy its threads are. Time is the only measure, so a slow
//! machine offers less than a fast one without being told that it is slow.

use std::collections::BTreeMap;

use meridian_mesh::{Load, Room};
use meridian_world::RegionId;

/// A server aims to have no thread busier than this, in percent. The other half is slack: for a rush
/// of logins, for the viewers of a server that fails, and for the time that a new helper needs.
pub(crate) const TARGET: i16 = 50;
/// What a helper can be expected to take on, once it has paid for its mirror.
pub(crate) const HELPERS_ROOM: i16 = TARGET / 2;
/// Moving a view is work, so a server keeps the views that it has until it is this much over its target.
const TOLERANCE: i16 = 20;
/// Measures of time differ by about this much from moment to moment, so less is no reason to act.
pub(crate) const NOISE: i16 = 5;

/// A view that opens brings about so many times the work of its first frames within a few seconds:
/// those have to be sent and often relayed, and then the view has to be served. So a rush shows as a want
/// of room while there is still time for helpers to load their mirrors.
const WORK_AFTER_ARRIVAL: u16 = 4;

/// The shares of their time that a server's threads need for their work. The front and the views
/// are each taken to have half of the machine's cores for whatever they can share out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Busy {
    /// The thread that has the regions.
    pub host: Load,
    /// The thread that has the sockets and sessions.
    pub front: Load,
    /// The thread that has the views, as it takes in the feeds.
    pub feeds: Load,
    /// The same thread, as it serves the views that it has.
    pub frames: Load,
    /// The same thread, as it fills the sets of new views.
    pub arrivals: Load,
    /// How well the front and the views keep up. A thread that is kept from its CPU may do little, and
    /// still be behind.
    pub load: Load,
    /// The share of the views' steps that overran. They wait for the front, so that covers both threads.
    pub overruns: Load,
}

/// How much of a server's views is there on account of one region, in any unit.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weight {
    /// Of all those views.
    pub all: usize,
    /// Of those that have only just opened.
    pub new: usize,
}

impl Busy {
    /// The share of its views that a server should pass to roomier ones in each second.
    /// A rush of new views passes by itself, and the host has no part in serving them, so neither counts.
    pub(crate) fn excess_share(self) -> f32 {
        let Room(room) = Self { host: Load(0), arrivals: Load(0), ..self }.room();
        if room < -TOLERANCE { f32::from(-room) / 100.0 } else { 0.0 }
    }

    /// Whether it would have room but for the views that are only just opening.
    pub(crate) fn has_room_after_rush(self) -> bool {
        Self { arrivals: Load(0), ..self }.room() > Room(NOISE)
    }

    /// The room that it has for new views.
    pub(crate) fn room(self) -> Room {
        let [host, front, feeds, views, full] =
            [self.host, self.front, self.feeds, self.on_views(), Load::FULL].map(|it| it.0 as i16);
        // The feeds cost the same however few views there are, so they can't use up all the room.
        let target = (feeds + HELPERS_ROOM).clamp(TARGET, full - TOLERANCE - NOISE);
        // A server that overruns a quarter of its steps is at its target, however little it seems to do.
        let lateness = (self.load.0 / 2).max(2 * self.overruns.0).min(Load::FULL.0) as i16;
        let others = host.max(front).max(lateness);
        Room((TARGET - others).min(target - feeds - views))
    }

    /// The share of its time that a server is about to need for its views. The front has other work too,
    /// so it is left out.
    fn on_views(self) -> Load {
        Load(self.frames.0 + WORK_AFTER_ARRIVAL * self.arrivals.0)
    }

    /// Each region's part of that share. A rush is put down to the region that it comes to.
    pub(crate) fn by_region(
        self,
        weights: &BTreeMap<RegionId, Weight>,
    ) -> BTreeMap<RegionId, Load> {
        let (all, new) = weights.values().fold((0, 0), |sum, it| (sum.0 + it.all, sum.1 + it.new));
        let part = |Load(of): Load, own: usize, sum: usize| {
            (usize::from(of) * own).div_ceil(sum.max(1)) as u16
        };
        let share = |it: &Weight| {
            part(self.frames, it.all, all) + WORK_AFTER_ARRIVAL * part(self.arrivals, it.new, new)
        };
        weights.iter().map(|(region, weight)| (*region, Load(share(weight).max(1)))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room([host, front, feeds, frames]: [u16; 4], load: u16) -> i16 {
        let [host, front, feeds, frames] = [host, front, feeds, frames].map(Load);
        Busy { host, front, feeds, frames, load: Load(load), ..Busy::default() }.room().0
    }

    #[test]
    fn the_busiest_thread_decides() {
        let rooms = [[40, 5, 5, 5], [5, 70, 5, 5], [5, 5, 10, 20]].map(|it| room(it, 0));
        assert_eq!(rooms, [10, -20, 20]);
        assert_eq!(room([5, 5, 5, 5], 300), -50);
    }

    #[test]
    fn a_server_whose_steps_overrun_sheds_views_though_its_feeds_excuse_how_busy_it_is() {
        let slow = Busy { feeds: Load(39), frames: Load(23), load: Load(63), ..Busy::default() };
        let [on_time, late] = [10, 53].map(|it| Busy { overruns: Load(it), ..slow });
        assert_eq!((on_time.room(), on_time.excess_share()), (Room(2), 0.0));
        assert_eq!((late.room(), late.excess_share()), (Room(-50), 0.5));
    }

    #[test]
    fn a_rush_counts_against_the_region_that_it_comes_to() {
        let busy = Busy { frames: Load(20), arrivals: Load(10), ..Busy::default() };
        let weights = [Weight { all: 900, new: 0 }, Weight { all: 100, new: 100 }];
        let shares = busy.by_region(&(0..).map(RegionId).zip(weights).collect());
        assert!(shares.into_values().eq([Load(18), Load(42)]));
    }

    #[test]
    fn a_heavy_feed_leaves_room_for_some_views_until_it_nearly_fills_its_thread() {
        assert_eq!([30, 60, 80, 95].map(|feeds| room([0, 0, feeds, 0], 0)), [25, 15, -5, -20]);
    }
}
