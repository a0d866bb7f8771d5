//! The pages that begin to bring a mirror up to date, and how many of them an owner can afford.

use meridian_region::{Region, Transition};
use meridian_world::{HashMap, Land, RegionId};

use crate::{
    Interest,
    backfill::{Backfill, is_root},
    interest::Ruler,
    large_objects::LargeObjects,
    message::{Event, Page, PageKind},
};

/// Snapshots may take this much a tick, and a few ticks' worth at once. A crowded region's, for
/// dozens of servers together, would silence its owner for long enough to depose it.
const SNAPSHOT_BYTES_A_TICK: i64 = 2 << 20;
const SNAPSHOT_BYTES_AT_ONCE: i64 = 8 << 20;
/// Looking at an object costs about as much as sending this does.
const LOOK_BYTES: i64 = 2;
/// So does leaving one for a later slice.
const DEFERRAL_BYTES: i64 = 12;
/// The first page comes unasked, and from several regions at once. So it is this part of a slice.
const FIRST_PAGES_A_SLICE: usize = 4;

#[derive(Debug)]
pub(crate) struct Snapshots {
    land: Land,
    ruler: Ruler,
    first_page_bytes: usize,
    large_objects: HashMap<RegionId, LargeObjects>,
    /// A page's size isn't known until it is made, so this may be overdrawn.
    allowance_bytes: i64,
}

impl Snapshots {
    pub fn new(land: Land, ruler: Ruler, slice_bytes: usize) -> Self {
        Self {
            land,
            ruler,
            first_page_bytes: slice_bytes / FIRST_PAGES_A_SLICE,
            large_objects: HashMap::default(),
            allowance_bytes: SNAPSHOT_BYTES_AT_ONCE,
        }
    }

    pub fn large_objects(&mut self, region: RegionId) -> &mut LargeObjects {
        self.large_objects.entry(region).or_default()
    }

    /// `region` may change, or has changed, without its large objects hearing of it.
    pub fn forget(&mut self, region: RegionId) {
        self.large_objects.remove(&region);
    }

    pub fn handle_tick(&mut self) {
        self.allowance_bytes =
            SNAPSHOT_BYTES_AT_ONCE.min(self.allowance_bytes + SNAPSHOT_BYTES_A_TICK);
    }

    pub fn can_afford_more(&self) -> bool {
        self.allowance_bytes > 0
    }

    /// Includes the outbox, so that an object in mid-handoff doesn't flicker. What doesn't fit the
    /// page is left to the `rest`.
    pub fn whole(&mut self, region: &Region, interest: &Interest, rest: &mut Backfill) -> Page {
        let objects = self.that_may_reach(region, interest).chain(region.departed());
        let events = self.events_between(objects, (None, interest), rest);
        let kind = PageKind::Snapshot { lineage: region.lineage() };
        Page::new(region.id(), region.stamp(), kind, events)
    }

    pub fn difference(
        &mut self,
        region: &Region,
        (old, new): (&Interest, &Interest),
        rest: &mut Backfill,
    ) -> Page {
        let ruler = self.ruler;
        // What has departed may be new to the mirror. That it is gone is not this region's to say.
        let is_reached =
            |it: &Transition| new.is_reached_by(it.bounds_after().map(|it| ruler.reach(it)));
        let owned = self.that_may_reach(region, &old.contrast(new));
        let objects = owned.chain(region.departed().filter(is_reached));
        let events = self.events_between(objects, (Some(old), new), rest);
        Page::new(region.id(), region.stamp(), PageKind::Changes, events)
    }

    /// Objects that `region` owns, among them all that reach `interest`.
    fn that_may_reach<'a>(
        &mut self,
        region: &'a Region,
        interest: &Interest,
    ) -> Box<dyn Iterator<Item = Transition<'a>> + 'a> {
        let (ruler, area) = (self.ruler, self.land.area_of(region.id()));
        let large_objects = self.large_objects(region.id()).list(region, ruler);
        if interest.is_reached_by(Some(ruler.reach_from(area, large_objects.others_size_mm))) {
            return Box::new(region.owned());
        }
        Box::new(large_objects.ids.clone().into_iter().flat_map(|id| region.owned_under(id)))
    }

    /// What turns a mirror of `old` into a mirror of `new`.
    fn events_between<'a>(
        &mut self,
        objects: impl Iterator<Item = Transition<'a>>,
        (old, new): (Option<&Interest>, &Interest),
        rest: &mut Backfill,
    ) -> Vec<u8> {
        let (mut events, mut is_full) = (Vec::new(), false);
        for object in objects {
            self.allowance_bytes -= LOOK_BYTES;
            let reach = object.bounds_after().map(|it| self.ruler.reach(it));
            let reaches = new.is_reached_by(reach);
            if reaches == old.is_some_and(|old| old.is_reached_by(reach)) {
                continue;
            }
            is_full |= events.len() > self.first_page_bytes && is_root(&object);
            if object.departure.is_some() {
                Event::restate(&object, reaches, &mut events);
            } else if is_full {
                self.allowance_bytes -= DEFERRAL_BYTES;
                rest.defer(&object);
            } else {
                rest.take(object.id);
                Event::restate(&object, reaches, &mut events);
            }
        }
        self.allowance_bytes -= events.len() as i64;
        events
    }
}
