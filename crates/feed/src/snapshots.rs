//! The pages that begin to bring a mirror up to date, and how many of them an owner can afford.

use std::collections::BTreeMap;

use bytes::Bytes;
use meridian_region::Region;
use meridian_world::{Bounds, HashMap, HashSet, Land, ObjectId, RegionId};

use crate::{
    Interest,
    backfill::Backfill,
    cohort::{Cohort, Remainder},
    interest::Ruler,
    large_objects::LargeObjects,
    message::{Event, Page, PageKind},
};

/// Snapshots may take this much a tick, and a few ticks' worth at once. A crowded region's, for
/// dozens of servers together, would silence its owner for long enough to depose it.
const SNAPSHOT_BYTES_A_TICK: i64 = 2 << 20;
const SNAPSHOT_BYTES_AT_ONCE: i64 = 8 << 20;
/// Looking at a root costs about as much as sending this does.
const LOOK_BYTES: i64 = 8;
/// So does leaving an object for a later slice.
const DEFERRAL_BYTES: i64 = 12;
/// An object in an outbox is dearer to look at, and a million may wait there. So a long look is followed by a longer rest.
const DEPARTED_LOOK_BYTES: i64 = 128;
/// The first page comes unasked, and from several regions at once. So it is this part of a slice.
const FIRST_PAGES_A_SLICE: usize = 4;

#[derive(Debug)]
pub(crate) struct Snapshots {
    land: Land,
    ruler: Ruler,
    first_page_bytes: usize,
    large_objects: HashMap<RegionId, LargeObjects>,
    cohorts: BTreeMap<RegionId, Cohort>,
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
            cohorts: BTreeMap::new(),
            allowance_bytes: SNAPSHOT_BYTES_AT_ONCE,
        }
    }

    /// What must hear of each of `region`'s transitions: its large objects, and its cohort.
    pub fn listeners(&mut self, region: RegionId) -> (&mut LargeObjects, Option<&mut Cohort>) {
        (self.large_objects.entry(region).or_default(), self.cohorts.get_mut(&region))
    }

    pub fn cohorts(&mut self) -> &mut BTreeMap<RegionId, Cohort> {
        &mut self.cohorts
    }

    /// `region` may change, or has changed, without its listeners hearing of it.
    pub fn forget(&mut self, region: RegionId) {
        self.large_objects.remove(&region);
        self.cohorts.remove(&region);
    }

    pub fn handle_tick(&mut self) {
        self.allowance_bytes =
            SNAPSHOT_BYTES_AT_ONCE.min(self.allowance_bytes + SNAPSHOT_BYTES_A_TICK);
    }

    pub fn allowance_bytes(&self) -> i64 {
        self.allowance_bytes
    }

    pub fn can_afford_more(&self) -> bool {
        self.allowance_bytes > 0
    }

    /// Begins to turn a mirror of `old` into a mirror of `new`, or with no `old` begins a snapshot.
    /// What doesn't fit the page is added to the `rest`.
    pub fn first_page(
        &mut self,
        region: &Region,
        (old, new): (Option<&Interest>, &Interest),
        rest: &mut Remainder,
    ) -> Page {
        let area = self.land.area_of(region.id());
        let owned = match (old.is_some_and(|old| old.covers(area)), new.covers(area)) {
            (true, true) => Bytes::new(),
            (false, true) => self.join_cohort(region, old, rest),
            (_, false) => self.tell_alone(region, (old, new), rest),
        };
        // An object in mid-handoff must not flicker. That it is gone is not this region's to say.
        let mut departed = Vec::new();
        for object in region.departed() {
            self.allowance_bytes -= DEPARTED_LOOK_BYTES;
            let reach = object.bounds_after().map(|it| self.ruler.reach(it));
            if new.is_reached_by(reach) && !old.is_some_and(|old| old.is_reached_by(reach)) {
                Event::restate(&object, true, &mut departed);
            }
        }
        self.allowance_bytes -= (owned.len() + departed.len()) as i64;
        let snapshot = PageKind::Snapshot { lineage: region.lineage() };
        let kind = if old.is_none() { snapshot } else { PageKind::Changes };
        let mut page = Page::new(region.id(), region.stamp(), kind, owned);
        if old.is_none() {
            page.stints = Some(Box::new(region.stints().clone()));
        }
        page.parts.extend((!departed.is_empty()).then(|| departed.into()));
        page
    }

    /// The cohort is told of every object, so whatever was left in `rest` can be dropped.
    fn join_cohort(
        &mut self,
        region: &Region,
        old: Option<&Interest>,
        rest: &mut Remainder,
    ) -> Bytes {
        let mut cohort = self.cohorts.remove(&region.id()).unwrap_or_default();
        let list = |rest: &mut _| self.first_of_all(region, rest);
        let events = cohort.admit(region, old.filter(|_| rest.is_nothing()), list);
        *rest = match cohort.rest().is_done() {
            true => Remainder::default(),
            false => Remainder::Shared { until: cohort.rest().end() },
        };
        self.cohorts.insert(region.id(), cohort);
        events
    }

    /// The events of as many of a region's objects as fit a first page. All the others are added to the `rest`.
    fn first_of_all(&mut self, region: &Region, rest: &mut Backfill) -> Vec<u8> {
        let (mut events, mut told) = (Vec::new(), HashSet::default());
        for (root, _) in region.roots() {
            if events.len() > self.first_page_bytes {
                self.allowance_bytes -= DEFERRAL_BYTES * rest.defer_all(region, &told) as i64;
                break;
            }
            self.allowance_bytes -= LOOK_BYTES;
            for object in region.owned_under(root) {
                Event::restate(&object, true, &mut events);
                told.insert(object.id);
            }
        }
        events
    }

    fn tell_alone(
        &mut self,
        region: &Region,
        (old, new): (Option<&Interest>, &Interest),
        rest: &mut Remainder,
    ) -> Bytes {
        let mut backfill = match std::mem::take(rest) {
            Remainder::Own(backfill) => backfill,
            Remainder::Shared { .. } => self.cohorts.entry(region.id()).or_default().rest().clone(),
        };
        let ground = old.map_or_else(|| new.clone(), |old| old.contrast(new));
        let roots = self.that_may_reach(region, &ground);
        let events = self.events_between(region, roots, (old, new), &mut backfill);
        *rest = Remainder::Own(backfill);
        events.into()
    }

    /// Roots that `region` owns, among them all that reach `interest`.
    fn that_may_reach<'a>(
        &mut self,
        region: &'a Region,
        interest: &Interest,
    ) -> Box<dyn Iterator<Item = (ObjectId, Bounds)> + 'a> {
        let (ruler, area) = (self.ruler, self.land.area_of(region.id()));
        let large_objects = self.large_objects.entry(region.id()).or_default().list(region, ruler);
        if interest.is_reached_by(Some(ruler.reach_from(area, large_objects.others_size_mm))) {
            return Box::new(region.roots());
        }
        let with_bounds = |id| Some((id, region.owned_under(id).next()?.bounds_after()?));
        Box::new(large_objects.ids.clone().into_iter().filter_map(with_bounds))
    }

    /// What turns a mirror of `old` into a mirror of `new`. A group goes by its root, so only those that are told now are read.
    fn events_between(
        &mut self,
        region: &Region,
        roots: impl Iterator<Item = (ObjectId, Bounds)>,
        (old, new): (Option<&Interest>, &Interest),
        rest: &mut Backfill,
    ) -> Vec<u8> {
        let mut events = Vec::new();
        for (root, bounds) in roots {
            self.allowance_bytes -= LOOK_BYTES;
            let reach = Some(self.ruler.reach(bounds));
            let reaches = new.is_reached_by(reach);
            if reaches == old.is_some_and(|old| old.is_reached_by(reach)) {
                continue;
            } else if events.len() > self.first_page_bytes {
                self.allowance_bytes -= DEFERRAL_BYTES * rest.defer(region, root) as i64;
            } else {
                region.owned_under(root).for_each(|it| Event::restate(&it, reaches, &mut events));
            }
        }
        events
    }
}
