//! The part of a backup that lies in one area.

use std::iter::successors;

use meridian_world::{
    Area, HashMap, HashSet, Land, MAX_GROUP_DEPTH, MAX_GROUP_RADIUS_MM, ObjectId, Parcel, Place,
    Ruling, SavedRule, Version,
};

use crate::{Coverage, Export, ImportError, Item, TempFileError, checksum, sorter::Sorter};

/// So many fit in a header's line. Any others count as newer than the file.
const MAX_PARCELS_AROUND: usize = 10_000;

/// How the objects in and around an area hang together.
#[derive(Default)]
struct Groups {
    /// Those that stand in it, but for avatars.
    roots: HashSet<ObjectId>,
    /// Of all but avatars.
    parents: HashMap<ObjectId, ObjectId>,
    /// Whether anything is in it only once it has been put back.
    has_stand_ins: bool,
    /// Of all objects, wherever they are.
    newest_life: Version,
}

impl Export {
    /// The groups whose roots stand in `area`, without avatars or what those hold, and the parcels inside it.
    /// What would be put back counts where it would be.
    pub async fn within(&self, area: Area) -> Result<Self, ImportError> {
        if let Some(covered) = self.area.filter(|&it| !encloses(it, area)) {
            return Err(ImportError::BeyondFile(covered));
        }
        let Groups { roots, parents, has_stand_ins, newest_life } = self.groups_in(area).await?;
        let mut ids = with_descendants(roots, &parents);
        if has_stand_ins {
            self.add_distant_parts(&mut ids).await?;
        }
        let mut part = self.select(|item| ids.contains(&item.object.id)).await?;
        for rule in self.rules.iter() {
            if matches!(rule, SavedRule::Ruling(Ruling::Parcel(it)) if encloses(area, it.area)) {
                part.rules.insert(rule.clone());
            }
        }
        let is_around = |it: &&Parcel| {
            !encloses(area, it.area) && part.rules.parcels().any(|own| overlap(own, it))
        };
        let near = self.rules.parcels().filter(|it| it.area.gap_squared(area) == 0);
        let around = near.filter(is_around).map(checksum);
        let around = around.chain(self.parcels_around.iter().copied());
        let parcels_around = around.take(MAX_PARCELS_AROUND).collect();
        let newest_life = match self.coverage() {
            Coverage::Whole | Coverage::Unmarked(_) => Some(newest_life),
            Coverage::Part(known) => known,
        };
        Ok(Self {
            area: Some(area),
            lacks_regions: self.lacks_regions.clone(),
            newest_life,
            parcels_around,
            ..part
        })
    }

    /// Fails if its area reaches into a region that it knows nothing of.
    pub(crate) fn check_has_all_regions(&self, land: &Land) -> Result<(), ImportError> {
        let is_reached =
            |it: &_| self.area.is_none_or(|area| land.area_of(*it).gap_squared(area) == 0);
        match land.regions().filter(is_reached).find(|it| self.lacks_regions.contains(it)) {
            Some(region) => Err(ImportError::NotSalvaged(region, land.area_of(region))),
            None => Ok(()),
        }
    }

    /// The parts of what would be put back are recorded where they were, which may be anywhere.
    async fn add_distant_parts(&self, ids: &mut HashSet<ObjectId>) -> Result<(), TempFileError> {
        loop {
            let before = ids.len();
            self.visit(|Item { object, is_avatar, put_back, .. }| {
                let parent = object.data.parent().filter(|_| !is_avatar && put_back.is_none());
                if parent.is_some_and(|it| ids.contains(&it)) {
                    ids.insert(object.id);
                }
                Ok(())
            })
            .await?;
            if ids.len() == before {
                return Ok(());
            }
        }
    }

    async fn groups_in(&self, area: Area) -> Result<Groups, TempFileError> {
        let near = area.widened(2 * MAX_GROUP_RADIUS_MM);
        let mut groups = Groups::default();
        let Groups { roots, parents, has_stand_ins, newest_life } = &mut groups;
        self.visit(|item| {
            *newest_life = item.created_at().unwrap_or_default().max(*newest_life);
            let stand_in = item.as_imported();
            let Item { object, is_avatar, world, .. } = stand_in.as_ref().unwrap_or(item);
            *has_stand_ins |= stand_in.is_some() && area.contains(world.place);
            match object.data.parent() {
                _ if *is_avatar || !near.contains(world.place) => {}
                Some(parent) => _ = parents.insert(object.id, parent),
                None => roots.extend(area.contains(world.place).then_some(object.id)),
            }
            Ok(())
        })
        .await?;
        Ok(groups)
    }

    async fn select(&self, is_wanted: impl Fn(&Item) -> bool) -> Result<Self, TempFileError> {
        let mut items = Sorter::new();
        self.visit(|it| if is_wanted(it) { items.push(it.object.id.0, it) } else { Ok(()) })
            .await?;
        Ok(Self::of(items))
    }

    pub(crate) async fn visit(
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

fn with_descendants(
    mut tops: HashSet<ObjectId>,
    parents: &HashMap<ObjectId, ObjectId>,
) -> HashSet<ObjectId> {
    let below = Vec::from_iter(
        parents.keys().filter(|&&id| ancestors(id, parents).any(|it| tops.contains(&it))),
    );
    tops.extend(below);
    tops
}

/// Neighbours that share only an edge don't.
pub(crate) fn overlap(one: &Parcel, other: &Parcel) -> bool {
    let (a, b) = (one.area, other.area);
    let crosses = |axis: usize| a.min[axis] < b.max[axis] && b.min[axis] < a.max[axis];
    (crosses(0) && crosses(1) || encloses(a, b) || encloses(b, a))
        && one.only_layer.zip(other.only_layer).is_none_or(|(one, other)| one == other)
}

fn encloses(outer: Area, inner: Area) -> bool {
    [inner.min, inner.max].into_iter().all(|[x, y]| outer.contains(Place::new(x, y, 0)))
}

#[cfg(test)]
mod tests {
    use meridian_world::Land;

    use super::*;

    #[test]
    fn a_group_that_would_be_put_back_from_afar_belongs_to_that_area_whole() {
        let file = r#"{"format":3}
            {"id":1,"place":[2000000,0,0],"size_mm":9,"attached":{"parent":2,"offset":[0,0,0]}}
            {"id":2,"place":[2000000,0,0],"size_mm":9,"attached":{"parent":3,"offset":[0,0,0]}}
            {"id":3,"place":[2000000,0,0],"size_mm":9,"put_back":{"place":[5,5,0]}}"#;
        let land = Land { columns: 1, rows: 1, region_side_mm: 2_048_000 };
        let export = Export::read(file.as_bytes(), &land).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        for (x, expected) in [(0, vec![1, 2, 3]), (2_000_000, vec![])] {
            let mut ids = Vec::new();
            runtime.block_on(async {
                let part = export.within(Area { min: [x, 0], max: [x + 9, 9] }).await.unwrap();
                let mut items = part.items.reader().unwrap();
                while let Some(item) = items.next().unwrap() {
                    ids.push(item.object.id.0);
                }
            });
            assert_eq!(ids, expected);
        }
    }
}
