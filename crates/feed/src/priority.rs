//! Which objects go first, in a backfill that takes long.
//!
//! A region may hold hundreds of megabytes, which take many seconds to send. A view needs only its avatar for a
//! frame, and then what looks largest from there. So those go ahead of their turn.

use std::collections::VecDeque;

use meridian_region::Region;
use meridian_world::{Area, Bounds, ObjectId, Place};

/// So many of the viewers stand for all of them.
const MAX_VIEWERS: usize = 32;
/// A mirror says where they are each time that it has taken in this much of a backfill.
pub(crate) const BYTES_PER_REPORT: usize = 1 << 20;
/// Sorting a full region takes as long as several slices. So it is done once in so many at most.
const SLICES_PER_SORT: usize = 16;
/// A backfill with less data than fills so many slices will soon be over in any order.
const FEWEST_SLICES: usize = 32;
/// Its size is judged by the groups of about so many roots.
const SAMPLES: usize = 256;

#[derive(Clone, Debug, Default)]
pub(crate) struct Priority {
    viewers: VecDeque<Place>,
    has_news: bool,
    slices_until_sort: usize,
    /// The roots that go first, with the very first at the end.
    roots: Vec<ObjectId>,
}

impl Priority {
    pub fn note_viewers(&mut self, places: &[Place]) {
        self.has_news |= !places.is_empty();
        self.viewers.extend(places);
        self.viewers.drain(..self.viewers.len().saturating_sub(MAX_VIEWERS));
    }

    /// Call it before each slice, with the `untold` roots.
    pub fn review(
        &mut self,
        region: &Region,
        untold: impl Iterator<Item = ObjectId>,
        slice_bytes: usize,
    ) {
        self.slices_until_sort = self.slices_until_sort.saturating_sub(1);
        if self.slices_until_sort > 0 || !std::mem::take(&mut self.has_news) {
            return;
        }
        self.slices_until_sort = SLICES_PER_SORT;
        let roots = Vec::from_iter(untold);
        let stride = roots.len().div_ceil(SAMPLES).max(1);
        let sample = roots.iter().step_by(stride).flat_map(|&id| region.owned_under(id));
        let bytes: usize = sample.filter_map(|it| Some(it.after?.1.size_bytes())).sum();
        if bytes * stride < FEWEST_SLICES * slice_bytes {
            return;
        }
        self.viewers.retain(|&it| region.land().contains(it));
        let rank = |id| {
            let root = region.owned_under(id).next()?;
            Some((root.session.is_none(), self.remoteness(root.bounds_after()?), id))
        };
        let mut ranked = Vec::from_iter(roots.into_iter().filter_map(rank));
        ranked.sort_unstable();
        self.roots = ranked.into_iter().rev().map(|(.., id)| id).collect();
    }

    /// The next root to go ahead of its turn.
    pub fn pop(&mut self) -> Option<ObjectId> {
        self.roots.pop()
    }

    /// The square of a group's distance from its nearest viewer, over its size.
    fn remoteness(&self, Bounds { place, size_mm, radius_mm }: Bounds) -> u64 {
        let gaps = self.viewers.iter().map(|&it| Area::under(it).gap_squared(Area::under(place)));
        gaps.min().unwrap_or(0) / u64::from(size_mm.saturating_add(radius_mm).max(1)).pow(2)
    }
}

/// Those of a mirror's viewers that stand for all, to the region with this `area`. The near ones see most of it.
pub(crate) fn choose_viewers(mut places: Vec<Place>, area: Area) -> Vec<Place> {
    let around = area.widened((area.max[0] - area.min[0]) / 4);
    let is_near = |it: &Place| around.gap_squared(Area::under(*it)) == 0;
    if places.iter().any(is_near) {
        places.retain(is_near);
    }
    let stride = places.len().div_ceil(MAX_VIEWERS).max(1);
    places.into_iter().step_by(stride).collect()
}
