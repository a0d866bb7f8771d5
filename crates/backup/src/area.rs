//! The part of a backup that lies in one area, and putting that back in a live world.

use std::iter::successors;

use meridian_client::Client;
use meridian_world::{
    Area, Change, Edit, HashMap, HashSet, MAX_GROUP_DEPTH, MAX_GROUP_RADIUS_MM, Object, ObjectId,
    Place, Ruling, SavedRule,
};

use crate::{
    Export, ImportError, Imported, Item, Revoked, Rules, TempFileError,
    import::{is_same, load},
    pipeline::Pipeline,
    sorter::Sorter,
};

/// What [`replace`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replaced {
    /// What it then created.
    pub imported: Imported,
    /// Objects that it deleted, including those that it then created again.
    pub deleted: usize,
    /// The backup's ids that other objects outside the area have now. It left those alone.
    pub taken: Vec<ObjectId>,
}

impl Export {
    /// The groups whose roots stand in `area`, without avatars or what those hold, and the parcels inside it.
    pub async fn within(&self, area: Area) -> Result<Self, ImportError> {
        if let Some(covered) = self.area.filter(|&it| !encloses(it, area)) {
            return Err(ImportError::BeyondFile(covered));
        }
        let ids = self.ids_in(area).await?;
        let mut part = self.select(|item| ids.contains(&item.object.id)).await?;
        for rule in self.rules.iter() {
            if matches!(rule, SavedRule::Ruling(Ruling::Parcel(it)) if encloses(area, it.area)) {
                part.rules.insert(rule.clone());
            }
        }
        Ok(Self { area: Some(area), ..part })
    }

    async fn ids_in(&self, area: Area) -> Result<HashSet<ObjectId>, TempFileError> {
        let near = area.widened(2 * MAX_GROUP_RADIUS_MM);
        let (mut roots, mut parents) = (HashSet::default(), HashMap::default());
        self.visit(|Item { object, is_avatar, world, .. }| {
            match object.data.parent() {
                _ if *is_avatar || !near.contains(world.place) => {}
                Some(parent) => _ = parents.insert(object.id, parent),
                None => roots.extend(area.contains(world.place).then_some(object.id)),
            }
            Ok(())
        })
        .await?;
        Ok(with_descendants(roots, &parents))
    }

    async fn select(&self, is_wanted: impl Fn(&Item) -> bool) -> Result<Self, TempFileError> {
        let mut items = Sorter::new();
        self.visit(|it| if is_wanted(it) { items.push(it.object.id.0, it) } else { Ok(()) })
            .await?;
        Ok(Self {
            items: items.finish(),
            revoked: Revoked::new(),
            rules: Rules::default(),
            area: None,
        })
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

/// Makes `area` hold what it does in `export`. An object that differs is deleted, and created again. So is one
/// that has been taken elsewhere, if it still has the same size, data and owner.
///
/// It can be repeated if it is interrupted. `on_progress` is told how many of the area's items are done.
pub async fn replace(
    client: &Client,
    (export, area): (&Export, Area),
    on_progress: impl Fn(u64),
) -> Result<Replaced, ImportError> {
    let part = export.within(area).await?;
    let wanted = part.select(|_| true).await?.load()?.items;
    let world = Export::take(client, |_| ()).await.map_err(ImportError::Unreadable)?;
    let inside = world.ids_in(area).await?;
    let is_concerned =
        |it: &Item| inside.contains(&it.object.id) || wanted.contains_key(&it.object.id);
    let concerned = world.select(is_concerned).await?;

    let (mut taken, mut differing, mut parents) =
        (Vec::new(), HashSet::default(), HashMap::default());
    let judge = |Item { object, is_avatar, .. }: &Item| {
        let (id, then) = (object.id, wanted.get(&object.id).map(|it| &it.object));
        if !inside.contains(&id) && (*is_avatar || then.is_none_or(|it| !is_alike(it, object))) {
            taken.push(id);
        } else {
            parents.extend(object.data.parent().map(|parent| (id, parent)));
            differing.extend(then.is_none_or(|it| !is_same(it, object)).then_some(id));
        }
        Ok(())
    };
    concerned.visit(judge).await?;

    // A deletion would detach them, so an object's children go with it.
    let doomed = with_descendants(differing, &parents);
    let mut pipeline = Pipeline::new(client);
    for &id in &doomed {
        pipeline.push(Change { id, edit: Edit::Delete, expected: None }, None).await?;
    }
    pipeline.finish().await?;

    let left = concerned.select(|it| !doomed.contains(&it.object.id)).await?;
    let free = part.select(|it| taken.binary_search(&it.object.id).is_err()).await?;
    let (free, left) =
        (Export { rules: part.rules, ..free }, Export { rules: world.rules, ..left });
    let imported = load(client, &free, left, on_progress).await?;
    Ok(Replaced { imported, deleted: doomed.len(), taken })
}

fn with_descendants(
    mut tops: HashSet<ObjectId>,
    parents: &HashMap<ObjectId, ObjectId>,
) -> HashSet<ObjectId> {
    // A file may have a cycle.
    let ancestors = |id| successors(parents.get(id), |it| parents.get(it)).take(MAX_GROUP_DEPTH);
    let below =
        Vec::from_iter(parents.keys().filter(|id| ancestors(id).any(|it| tops.contains(it))));
    tops.extend(below);
    tops
}

fn is_alike(one: &Object, other: &Object) -> bool {
    let [one, other] =
        [one, other].map(|it| (it.pose.size_mm, it.data.bytes(), &it.data.extras().rules.owner));
    one == other
}

fn encloses(outer: Area, inner: Area) -> bool {
    [inner.min, inner.max].into_iter().all(|[x, y]| outer.contains(Place::new(x, y, 0)))
}
