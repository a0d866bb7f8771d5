//! How much room a server has, given how busy its threads are. That says when a cluster is full. Crowds are
//! shared out by [counting](crate::seats).

use meridian_mesh::{Load, Presence, Room};

/// A server aims to have no thread busier than this, in percent. The other half is slack: for a rush
/// of logins, for the viewers of a server that fails, and for the time that a new helper needs.
pub(crate) const TARGET: i16 = 50;
/// What a helper can be expected to take on, once it has paid for its mirror.
pub(crate) const HELPERS_ROOM: i16 = TARGET / 2;
/// Moving a view is work, so a server keeps the views of its patches until it is this much over its target.
pub(crate) const TOLERANCE: i16 = 20;
/// Measures of time differ by about this much from moment to moment, so less is no reason to act.
pub(crate) const NOISE: i16 = 5;

/// A view that opens brings about so many times the work of its first frames within a few seconds:
/// those have to be sent and often relayed, and then the view has to be served. So a rush shows as a want
/// of room while there is still time for helpers to load their mirrors.
const WORK_AFTER_ARRIVAL: u16 = 4;

/// A viewer's socket takes as much of a front's time as so many changes in each tick.
pub(crate) const CHANGES_FOR_A_VIEWER: usize = 12;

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

impl Busy {
    /// The room that it would have but for the views that are only just opening.
    pub(crate) fn steady_room(self) -> Room {
        Self { arrivals: Load(0), ..self }.room()
    }

    /// The room that it has for new views. No helper could relieve its host, so that is left out.
    pub(crate) fn room(self) -> Room {
        let [front, feeds, views, full] =
            [self.front, self.feeds, self.on_views(), Load::FULL].map(|it| it.0 as i16);
        // The feeds cost the same however few views there are, so they can't use up all the room.
        let target = (feeds + HELPERS_ROOM).clamp(TARGET, full - TOLERANCE - NOISE);
        // A server that overruns a quarter of its steps is at its target, however little it seems to do.
        let lateness = (self.load.0 / 2).max(2 * self.overruns.0).min(Load::FULL.0) as i16;
        let others = front.max(lateness);
        Room((TARGET - others).min(target - feeds - views))
    }

    /// The share of its time that the thread of the views is about to need for them.
    fn on_views(self) -> Load {
        Load(self.frames.0 + WORK_AFTER_ARRIVAL * self.arrivals.0)
    }
}

/// How much of its `room` a server would fill. One whose host is busy keeps its cores for that.
pub(crate) fn spare_room(room: Room, said: &Presence) -> Room {
    room.min(Room(TARGET - said.host_busy.min(Load::MAX).0 as i16))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room([host, front, feeds, frames]: [u16; 4], load: u16) -> i16 {
        let [host, front, feeds, frames] = [host, front, feeds, frames].map(Load);
        Busy { host, front, feeds, frames, load: Load(load), ..Busy::default() }.room().0
    }

    #[test]
    fn the_busier_of_the_front_and_the_views_decides() {
        let rooms = [[40, 5, 5, 5], [5, 70, 5, 5], [5, 5, 10, 20]].map(|it| room(it, 0));
        assert_eq!(rooms, [40, -20, 20]);
        assert_eq!(room([5, 5, 5, 5], 300), -50);
    }

    #[test]
    fn a_server_whose_steps_overrun_has_no_room_though_its_feeds_excuse_how_busy_it_is() {
        let slow = Busy { feeds: Load(39), frames: Load(23), load: Load(63), ..Busy::default() };
        let [on_time, late] = [10, 53].map(|it| Busy { overruns: Load(it), ..slow });
        assert_eq!([on_time, late].map(Busy::steady_room), [Room(2), Room(-50)]);
    }

    #[test]
    fn a_heavy_feed_leaves_room_for_some_views_until_it_nearly_fills_its_thread() {
        assert_eq!([30, 60, 80, 95].map(|feeds| room([0, 0, feeds, 0], 0)), [25, 15, -5, -20]);
    }
}
