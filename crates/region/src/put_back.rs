//! Where things would be if all players left, as they have once a backup is loaded.

use meridian_world::{Area, Editor, Layer, ObjectId, PutBack};

use crate::{forest::Forest, passage, permit::Site, record::Record};

/// The objects of `forest` that would be [put back](crate::passage), or would come off those.
pub(crate) fn in_forest(forest: &Forest, site: Site) -> Vec<(ObjectId, PutBack)> {
    if !site.parcels.are_in_use() {
        return Vec::new();
    }
    let reaches_a_parcel = |root: &Record| {
        let reach = root.bounds().map(|it| Area::under(it.place).widened(it.radius_mm));
        // What a camera holds has a layer of its own.
        reach.is_some_and(|area| {
            root.layer() == Layer::CAMERA || site.parcels.are_closed_to(None, area, root.layer())
        })
    };
    let roots = forest.iter().filter(|(_, it)| it.is_root() && reaches_a_parcel(it));
    let group = |root| Vec::from_iter(forest.downward(root).map(|it| (it.id, it.record)));
    roots.flat_map(|(root, _)| in_group(&group(root), site)).collect()
}

/// The same for one whole group. A copy of it is taken through the logouts.
pub(crate) fn in_group(group: &[(ObjectId, &Record)], site: Site) -> Vec<(ObjectId, PutBack)> {
    if !site.parcels.are_in_use() || group.iter().all(|(_, record)| record.passage().is_none()) {
        return Vec::new();
    }
    let mut forest = Forest::from_iter(group.iter().map(|&(id, record)| (id, record.clone())));
    for &(avatar, _) in group.iter().filter(|(_, record)| record.is_avatar()) {
        forest.delete(avatar, &|_, _| false, site.ground());
    }
    // It may be on an excursion from a hand.
    forest.detach(group[0].0, site.ground());
    let mut moved = Vec::new();
    for &(id, _) in group {
        if forest[id].parent().is_none()
            && let Some(fallen) = passage::settle(id, &Editor::World, &mut forest, site)
        {
            moved.extend([id].into_iter().chain(fallen));
        }
    }
    let spot =
        |id| forest[id].pose().map(|it| (id, PutBack { place: it.place, rotation: it.rotation }));
    moved.into_iter().filter_map(spot).collect()
}
