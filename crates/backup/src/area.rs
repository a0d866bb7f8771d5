//! The part of a backup that lies in one area.

use std::iter::successors;

use meridian_world::{
    Area, HashMap, HashSet, MAX_GROUP_DEPTH, MAX_GROUP_RADIUS_MM, ObjectId, Place, Ruling,
    SavedRule,
};

use crate::{Export, ImportError, Item, TempFileError, sorter::Sorter};

/// How the objects in and around an area hang together.
#[derive(Default)]
pub(crate) struct Groups {
    /// Those that stand in it, but for avatars.
    pub roots: HashSet<ObjectId>,
    /// Of all but avatars.
    pub parents: HashMap<ObjectId, ObjectId>,
    /// Those children that would stand in it if they were put down.
    pub hanging_over: Vec<ObjectId>,
    /// The parents of avatars.
    pub seats: Vec<ObjectId>,
}

impl Export {
    /// The groups whose roots stand in `area`, without avatars or what those hold, and the parcels inside it.
    /// What would be put back counts where it would be.
    pub async fn within(&self, area: Area) -> Result<Self, ImportError> {
        if let Some(covered) = self.area.filter(|&it| !encloses(it, area)) {
            return Err(ImportError::BeyondFile(covered));
        }
        let Groups { roots, parents, .. } = self.groups_in(area, Item::as_imported).await?;
        let ids = with_descendants(roots, &parents);
        let mut part = self.select(|item| ids.contains(&item.object.id)).await?;
        for rule in self.rules.iter() {
            if matches!(rule, SavedRule::Ruling(Ruling::Parcel(it)) if encloses(area, it.area)) {
                part.rules.insert(rule.clone());
            }
        }
        Ok(Self { area: Some(area), ..part })
    }

    /// `stand_in` gives another state to judge an item by, if it has one.
    pub(crate) async fn groups_in(
        &self,
        area: Area,
        stand_in: fn(&Item) -> Option<Item>,
    ) -> Result<Groups, TempFileError> {
        let near = area.widened(2 * MAX_GROUP_RADIUS_MM);
        let mut groups = Groups::default();
        let Groups { roots, parents, hanging_over, seats } = &mut groups;
        self.visit(|item| {
            let stand_in = stand_in(item);
            let Item { object, is_avatar, world, .. } = stand_in.as_ref().unwrap_or(item);
            match object.data.parent() {
                _ if !near.contains(world.place) => {}
                seat if *is_avatar => seats.extend(seat),
                Some(parent) => {
                    parents.insert(object.id, parent);
                    hanging_over.extend(area.contains(world.place).then_some(object.id));
                }
                None => roots.extend(area.contains(world.place).then_some(object.id)),
            }
            Ok(())
        })
        .await?;
        Ok(groups)
    }

    pub(crate) async fn select(
        &self,
        is_wanted: impl Fn(&Item) -> bool,
    ) -> Result<Self, TempFileError> {
        let mut items = Sorter::new();
        self.visit(|it| if is_wanted(it) { items.push(it.object.id.0, it) } else { Ok(()) })
            .await?;
        Ok(Self::of(items))
    }

    async fn visit(
        &self,
        mut each: impl FnMut(&Item) -> Result<(), TempFileError>,
    ) -> Result<(), TempFileError> {
        let mut items = self.items.reader()?;
        while let Some(item) = items.next()? {
            // Or the client would fall silent meanwhile.
            tokio::task::coop::consume_budget().await;
            each(&item)?;
        }
        Ok(())
    }
}

/// A file may have a cycle.
pub(crate) fn ancestors(
    id: ObjectId,
    parents: &HashMap<ObjectId, ObjectId>,
) -> impl Iterator<Item = ObjectId> {
    successors(parents.get(&id), |it| parents.get(it)).take(MAX_GROUP_DEPTH).copied()
}

pub(crate) fn with_descendants(
    mut tops: HashSet<ObjectId>,
    parents: &HashMap<ObjectId, ObjectId>,
) -> HashSet<ObjectId> {
    let below = Vec::from_iter(
        parents.keys().filter(|&&id| ancestors(id, parents).any(|it| tops.contains(&it))),
    );
    tops.extend(below);
    tops
}

fn encloses(outer: Area, inner: Area) -> bool {
    [inner.min, inner.max].into_iter().all(|[x, y]| outer.contains(Place::new(x, y, 0)))
}
