//! A region's largest objects, which are all that a distant server can see of it.
//!
//! Every owner hears of every change of interest. If each looked through all its objects for that,
//! one viewer's teleport would cost a pass over the whole world.

use std::cmp::Reverse;

use meridian_region::{Region, Transition};
use meridian_world::ObjectId;

use crate::interest::Ruler;

const MOST: usize = 128;

/// It is drawn up when it is needed, and thrown away when it may have become untrue.
#[derive(Debug, Default)]
pub(crate) struct LargeObjects(Option<List>);

#[derive(Debug)]
pub(crate) struct List {
    /// Roots, each for its whole group. Some may have shrunk, gone or been attached since.
    pub ids: Vec<ObjectId>,
    /// No other object that the region owns is larger.
    pub others_size_mm: u32,
}

impl LargeObjects {
    /// It must hear of every transition in its region.
    #[inline]
    pub fn note(&mut self, transition: &Transition<'_>, ruler: Ruler) {
        let Some(size_mm) = transition.bounds_after().map(|it| ruler.size_mm(it)) else { return };
        // A group whose root stays as it is may grow by a change to any of its objects.
        let is_attached = || transition.after.is_some_and(|(_, data)| data.parent().is_some());
        let has_grown = || transition.bounds_before().is_none_or(|it| ruler.size_mm(it) < size_mm);
        self.0.take_if(|it| {
            size_mm > it.others_size_mm
                && if is_attached() { has_grown() } else { !it.ids.contains(&transition.id) }
        });
    }

    /// The same for a move of an object that is in no group.
    #[inline]
    pub fn note_loose(&mut self, id: ObjectId, size_mm: u32) {
        self.0.take_if(|it| size_mm > it.others_size_mm && !it.ids.contains(&id));
    }

    pub fn list(&mut self, region: &Region, ruler: Ruler) -> &List {
        self.0.get_or_insert_with(|| {
            let sized = |(id, bounds)| (Reverse(ruler.size_mm(bounds)), id);
            let mut objects: Vec<_> = region.roots().map(sized).collect();
            if objects.len() > MOST {
                objects.select_nth_unstable(MOST);
            }
            let others_size_mm = objects.get(MOST).map_or(0, |(Reverse(size_mm), _)| *size_mm);
            List { ids: objects.iter().take(MOST).map(|(_, id)| *id).collect(), others_size_mm }
        })
    }
}
