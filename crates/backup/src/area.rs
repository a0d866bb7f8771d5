//! The part of a backup that lies in one area, and putting that back in a live world.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use meridian_client::Client;
use meridian_world::{
    Area, Change, Edit, HashMap, HashSet, MAX_GROUP_DEPTH, MAX_GROUP_RADIUS_MM, Object, ObjectId,
    Place, Ruling, SavedRule, Version,
};

use crate::{
    Export, ImportError, Imported, Item, Revoked, Rules, TempFileError,
    import::{is_same, load},
    pipeline::Pipeline,
    sorter::Sorter,
};

/// What a [`Replacement`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replaced {
    /// What it then created.
    pub imported: Imported,
    /// Objects that it deleted, including those that it then created again.
    pub deleted: usize,
    /// The backup's ids that other objects outside the area have now. It left those alone.
    pub taken: Vec<ObjectId>,
    /// Roots in the area that are not the backup's, and that somebody rides. It left those groups alone too.
    pub ridden: Vec<ObjectId>,
}

/// How the objects in and around an area hang together.
#[derive(Default)]
struct Groups {
    /// Those that stand in it, but for avatars.
    roots: HashSet<ObjectId>,
    /// Of all but avatars.
    parents: HashMap<ObjectId, ObjectId>,
    /// The parents of avatars.
    seats: Vec<ObjectId>,
}

impl Export {
    /// The groups whose roots stand in `area`, without avatars or what those hold, and the parcels inside it.
    pub async fn within(&self, area: Area) -> Result<Self, ImportError> {
        if let Some(covered) = self.area.filter(|&it| !encloses(it, area)) {
            return Err(ImportError::BeyondFile(covered));
        }
        let Groups { roots, parents, .. } = self.groups_in(area).await?;
        let ids = with_descendants(roots, &parents);
        let mut part = self.select(|item| ids.contains(&item.object.id)).await?;
        for rule in self.rules.iter() {
            if matches!(rule, SavedRule::Ruling(Ruling::Parcel(it)) if encloses(area, it.area)) {
                part.rules.insert(rule.clone());
            }
        }
        Ok(Self { area: Some(area), ..part })
    }

    async fn groups_in(&self, area: Area) -> Result<Groups, TempFileError> {
        let near = area.widened(2 * MAX_GROUP_RADIUS_MM);
        let mut groups = Groups::default();
        let Groups { roots, parents, seats } = &mut groups;
        self.visit(|Item { object, is_avatar, world, .. }| {
            match object.data.parent() {
                _ if !near.contains(world.place) => {}
                seat if *is_avatar => seats.extend(seat),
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

/// All that it takes to make an area hold what it does in an export. An object that differs is deleted, and created
/// again. So is one that has been taken elsewhere, if it still has the same size, data and owner.
pub struct Replacement {
    area: Area,
    part: Export,
    wanted: BTreeMap<ObjectId, Item>,
    /// The world's rules, and those of its objects that are in the area or have a wanted id.
    concerned: Export,
    doomed: HashMap<ObjectId, Doomed>,
    taken: Vec<ObjectId>,
    ridden: Vec<ObjectId>,
}

/// An object that is to be deleted, as it was when the world was read.
struct Doomed {
    version: Version,
    parent: Option<ObjectId>,
    is_inside: bool,
}

impl Replacement {
    /// Reads the world, and changes nothing.
    pub async fn plan(client: &Client, export: &Export, area: Area) -> Result<Self, ImportError> {
        let part = export.within(area).await?;
        let wanted = part.select(|_| true).await?.load()?.items;
        let world = Export::take(client, |_| ()).await.map_err(ImportError::Unreadable)?;
        let Groups { roots, parents, seats } = world.groups_in(area).await?;
        let root_of = |seat| ancestors(seat, &parents).last().unwrap_or(seat);
        let is_visiting = |root: &ObjectId| roots.contains(root) && !wanted.contains_key(root);
        let ridden = BTreeSet::from_iter(seats.into_iter().map(root_of).filter(is_visiting));
        let standing = roots.into_iter().filter(|it| !ridden.contains(it)).collect();
        let inside = with_descendants(standing, &parents);
        let is_concerned =
            |it: &Item| inside.contains(&it.object.id) || wanted.contains_key(&it.object.id);
        let concerned = world.select(is_concerned).await?;

        let (mut taken, mut differing, mut doomed) =
            (Vec::new(), HashSet::default(), HashMap::default());
        let judge = |Item { object, .. }: &Item| {
            let (id, then) = (object.id, wanted.get(&object.id).map(|it| &it.object));
            let is_inside = inside.contains(&id);
            if is_inside || then.is_some_and(|it| is_alike(it, object)) {
                let (version, parent) = (object.version, object.data.parent());
                doomed.insert(id, Doomed { version, parent, is_inside });
                differing.extend(then.is_none_or(|it| !is_same(it, object)).then_some(id));
            } else {
                taken.push(id);
            }
            Ok(())
        };
        concerned.visit(judge).await?;

        // A deletion would detach them, so an object's children go with it.
        let parents = doomed.iter().filter_map(|(&id, it)| Some((id, it.parent?))).collect();
        let differing = with_descendants(differing, &parents);
        doomed.retain(|id, _| differing.contains(id));
        let (concerned, ridden) =
            (Export { rules: world.rules, ..concerned }, Vec::from_iter(ridden));
        Ok(Self { area, part, wanted, concerned, doomed, taken, ridden })
    }

    /// If this is interrupted, a new plan goes on from there. `on_progress` is told how many of the area's items are done.
    pub async fn carry_out(
        self,
        client: &Client,
        on_progress: impl Fn(u64),
    ) -> Result<Replaced, ImportError> {
        let escaped = self.delete(client).await?;
        let Self { part, wanted, concerned, doomed, mut taken, ridden, .. } = self;
        let has_escaped = |id: ObjectId| {
            let carrier =
                |id: &ObjectId| doomed.get(id)?.parent.filter(|_| !wanted.contains_key(id));
            successors(Some(id), carrier).any(|it| escaped.contains(&it))
        };
        let deleted = doomed.keys().filter(|&&id| !has_escaped(id)).count();
        taken.extend(escaped.iter().filter(|id| wanted.contains_key(id)));
        taken.sort_unstable();

        let left = concerned.select(|it| !doomed.contains_key(&it.object.id)).await?;
        let free = part.select(|it| taken.binary_search(&it.object.id).is_err()).await?;
        let (free, left) =
            (Export { rules: part.rules, ..free }, Export { rules: concerned.rules, ..left });
        let imported = load(client, &free, left, on_progress).await?;
        Ok(Replaced { imported, deleted, taken, ridden })
    }

    /// Deletes the doomed objects, and returns those that have got away.
    async fn delete(&self, client: &Client) -> Result<HashSet<ObjectId>, ImportError> {
        // Being carried off takes no version, so a part that won't be created again goes only with its parent.
        let goes_with_parent = |id: &ObjectId, it: &Doomed| {
            !self.wanted.contains_key(id)
                && it.parent.is_some_and(|it| self.doomed.contains_key(&it))
        };
        // Children go first, since they would take a version and stand alone once their parent has gone.
        let mut levels = BTreeMap::<_, Vec<_>>::new();
        for (&id, doomed) in self.doomed.iter().filter(|(id, it)| !goes_with_parent(id, it)) {
            // What hangs from an object outside the area stays.
            let (edit, expected) = match doomed.is_inside {
                true => (Edit::DeleteInArea(self.area), None),
                false => (Edit::Delete, Some(doomed.version)),
            };
            let depth = successors(Some(doomed), |it| self.doomed.get(&it.parent?)).count();
            levels.entry(depth).or_default().push(Change { id, edit, expected });
        }
        let mut escaped = HashSet::default();
        for level in levels.into_values().rev() {
            let mut pipeline = Pipeline::new(client);
            for change in level {
                pipeline.push(change, None).await?;
            }
            escaped.extend(pipeline.outdated().await?);
        }
        Ok(escaped)
    }
}

/// A file may have a cycle.
fn ancestors(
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

fn is_alike(then: &Object, now: &Object) -> bool {
    let [one, other] =
        [then, now].map(|it| (it.pose.size_mm, it.data.bytes(), &it.data.extras().rules.owner));
    one == other && !now.data.extras().is_avatar
}

fn encloses(outer: Area, inner: Area) -> bool {
    [inner.min, inner.max].into_iter().all(|[x, y]| outer.contains(Place::new(x, y, 0)))
}
