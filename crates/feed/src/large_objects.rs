//! A region's largest objects, which are all that a distant server can see of it.
//!
//! Every owner hears of every change of interest. If each looked through all its objects for that,
//! one viewer's teleport would cost a pass over the whole world.

use std::cmp::Reverse;

use meridian_region::{Region, Transition};
use meridian_world::ObjectId;

const MOST: usize = 128;

/// It is drawn up when it is needed, and thrown away when it may have become untrue.
#[derive(Debug, Default)]
pub(crate) struct LargeObjects(Option<List>);

#[derive(Debug)]
pub(crate) struct List {
    /// Some may have shrunk or gone since.
    pub ids: Vec<ObjectId>,
    /// No other object that the region owns is larger.
    pub others_size_mm: u32,
}

impl LargeObjects {
    /// It must hear of every transition in its region.
    #[inline]
    pub fn note(&mut self, transition: &Transition<'_>) {
        let Some((pose, _)) = transition.after else { return };
        self.0.take_if(|it| pose.size_mm > it.others_size_mm && !it.ids.contains(&transition.id));
    }

    pub fn list(&mut self, region: &Region) -> &List {
        self.0.get_or_insert_with(|| {
            let sized = |it: Transition<'_>| Some((Reverse(it.after?.0.size_mm), it.id));
            let mut objects: Vec<_> = region.owned().filter_map(sized).collect();
            if objects.len() > MOST {
                objects.select_nth_unstable(MOST);
            }
            let others_size_mm = objects.get(MOST).map_or(0, |(Reverse(size_mm), _)| *size_mm);
            List { ids: objects.iter().take(MOST).map(|(_, id)| *id).collect(), others_size_mm }
        })
    }
}
