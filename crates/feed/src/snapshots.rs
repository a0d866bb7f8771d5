//! Pages that bring a mirror up to date at once, and how many of them an owner can afford.

use meridian_region::{Region, Transition};

use crate::{
    Interest,
    interest::Ruler,
    message::{Event, Page, PageKind},
};

/// Snapshots may take this much a tick, and a few ticks' worth at once. A crowded region's, for
/// dozens of servers together, would silence its owner for long enough to depose it.
const SNAPSHOT_BYTES_A_TICK: i64 = 2 << 20;
const SNAPSHOT_BYTES_AT_ONCE: i64 = 8 << 20;
/// Looking at an object costs about as much as sending this does.
const LOOK_BYTES: i64 = 2;

#[derive(Debug)]
pub(crate) struct Snapshots {
    ruler: Ruler,
    /// A page's size isn't known until it is made, so this may be overdrawn.
    allowance_bytes: i64,
}

impl Snapshots {
    pub fn new(ruler: Ruler) -> Self {
        Self { ruler, allowance_bytes: SNAPSHOT_BYTES_AT_ONCE }
    }

    pub fn handle_tick(&mut self) {
        self.allowance_bytes =
            SNAPSHOT_BYTES_AT_ONCE.min(self.allowance_bytes + SNAPSHOT_BYTES_A_TICK);
    }

    pub fn can_afford_more(&self) -> bool {
        self.allowance_bytes > 0
    }

    /// Includes the outbox, so that an object in mid-handoff doesn't flicker.
    pub fn whole(&mut self, region: &Region, interest: &Interest) -> Page {
        let events = self.events_between(region.owned().chain(region.departed()), None, interest);
        Page::new(region.id(), region.stamp(), PageKind::Snapshot, events)
    }

    pub fn difference(&mut self, region: &Region, old: &Interest, new: &Interest) -> Page {
        let ruler = self.ruler;
        // What has departed may be new to the mirror. That it is gone is not this region's to say.
        let is_reached =
            |it: &Transition| new.is_reached_by(it.after.map(|(pose, _)| ruler.reach(pose)));
        let objects = region.owned().chain(region.departed().filter(is_reached));
        let events = self.events_between(objects, Some(old), new);
        Page::new(region.id(), region.stamp(), PageKind::Changes, events)
    }

    /// What turns a mirror of `old` into a mirror of `new`.
    fn events_between<'a>(
        &mut self,
        objects: impl Iterator<Item = Transition<'a>>,
        old: Option<&Interest>,
        new: &Interest,
    ) -> Vec<u8> {
        let mut events = Vec::new();
        for object in objects {
            self.allowance_bytes -= LOOK_BYTES;
            let reach = object.after.map(|(pose, _)| self.ruler.reach(pose));
            let reached = old.is_some_and(|old| old.is_reached_by(reach));
            if reached != new.is_reached_by(reach) {
                Event::of(&object, reached, !reached).append_to(&mut events);
            }
        }
        self.allowance_bytes -= events.len() as i64;
        events
    }
}
