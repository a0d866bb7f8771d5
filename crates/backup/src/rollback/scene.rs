//! What a backup and a world have of one area, in memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::once,
};

use meridian_world::{Area, HashMap, HashSet, ObjectId, Parcel, Plot};

use crate::{Coverage, Export, Item, TempFileError, area::ancestors};

pub(super) type Items = BTreeMap<ObjectId, Item>;

pub(super) struct Scene {
    pub area: Area,
    /// The backup's objects in the area.
    pub file: Items,
    /// Its others whose ids are among the `world`'s.
    pub elsewhere: Items,
    pub coverage: Coverage,
    /// The world's whole groups that stand in the area, or have any of the `file`'s ids. It has no avatars' groups
    /// but for what has those ids.
    pub world: Items,
    /// The ids in the groups that stand in the area.
    pub inside: HashSet<ObjectId>,
    /// The tops of the groups that somebody rides.
    pub ridden: HashSet<ObjectId>,
    /// The `file`'s ids that belong to avatars, logged in or not.
    pub avatars: HashSet<ObjectId>,
    /// The backup's parcels in the area.
    pub file_parcels: Vec<Parcel>,
    /// The world's parcels that the backup lacks, or gives to others.
    pub new_parcels: Vec<Parcel>,
    /// Where the world has the `file_parcels` just so.
    pub kept_parcels: BTreeSet<Plot>,
    /// The world's links between objects that are no avatars.
    parents: HashMap<ObjectId, ObjectId>,
}

impl Scene {
    /// Takes a whole backup, its `part` in the area, and the world.
    pub async fn read(
        area: Area,
        [whole, part, world]: [&Export; 3],
    ) -> Result<Self, TempFileError> {
        let file = part.items_where(|_| true).await?;
        let (mut parents, mut roots, mut seats, mut avatars) =
            (HashMap::default(), HashSet::default(), Vec::new(), HashSet::default());
        world
            .visit(|Item { object, is_avatar, world, .. }| {
                match object.data.parent() {
                    seat if *is_avatar => {
                        avatars.insert(object.id);
                        seats.extend(seat);
                    }
                    Some(parent) => _ = parents.insert(object.id, parent),
                    None => roots.extend(area.contains(world.place).then_some(object.id)),
                }
                Ok(())
            })
            .await?;
        parents.retain(|_, parent| !avatars.contains(parent));
        let top = |id| top_of(id, &parents);
        let tops = HashSet::from_iter(file.keys().map(|&id| top(id)));
        let is_concerned = |top| roots.contains(&top) || tops.contains(&top);
        let now = world.items_where(|it| !it.is_avatar && is_concerned(top(it.object.id))).await?;
        let is_elsewhere = |id| now.contains_key(&id) && !file.contains_key(&id);
        avatars.extend(world.rules.avatars());
        avatars.retain(|id| file.contains_key(id));
        Ok(Self {
            area,
            elsewhere: whole.items_where(|it| is_elsewhere(it.object.id)).await?,
            coverage: match (whole.coverage(), part.newest_life) {
                (Coverage::Whole, Some(newest)) if whole.is_unmarked => Coverage::Unmarked(newest),
                (coverage, _) => coverage,
            },
            inside: now.keys().copied().filter(|&id| roots.contains(&top(id))).collect(),
            ridden: seats.into_iter().map(top).collect(),
            avatars,
            file_parcels: part.rules.parcels().cloned().collect(),
            new_parcels: world
                .rules
                .parcels()
                .filter(|it| !whole.knows_parcel(it))
                .cloned()
                .collect(),
            kept_parcels: part
                .rules
                .parcels()
                .filter(|it| world.rules.has_parcel(it))
                .map(Parcel::plot)
                .collect(),
            parents: parents.into_iter().filter(|(id, _)| now.contains_key(id)).collect(),
            file,
            world: now,
        })
    }

    /// What the backup has under an id, anywhere.
    pub fn then(&self, id: ObjectId) -> Option<&Item> {
        self.file.get(&id).or_else(|| self.elsewhere.get(&id))
    }

    /// Whether the backup and the world have one object under an id. With no life in the backup, it is safer to
    /// take the two for one.
    pub fn is_same_object(&self, id: ObjectId) -> bool {
        let both = self.then(id).zip(self.world.get(&id));
        both.is_some_and(|(then, now)| then.life.0 == 0 || then.life == now.life)
    }

    /// What an object hangs from in the world, unless that is an avatar.
    pub fn parent_now(&self, id: ObjectId) -> Option<ObjectId> {
        self.parents.get(&id).copied()
    }

    /// What the area's object would hang from after an import.
    pub fn parent_then(&self, id: ObjectId) -> Option<ObjectId> {
        self.file.get(&id).filter(|it| it.put_back.is_none())?.object.data.parent()
    }

    /// An object's parent, if the backup and the world agree on the two.
    pub fn lasting_parent(&self, id: ObjectId) -> Option<ObjectId> {
        let parent = self.parent_now(id).filter(|&it| self.parent_then(id) == Some(it))?;
        (self.is_same_object(id) && self.is_same_object(parent)).then_some(parent)
    }

    /// The top of an object's group in the world, or of what an avatar holds.
    pub fn top(&self, id: ObjectId) -> ObjectId {
        top_of(id, &self.parents)
    }
}

fn top_of(id: ObjectId, parents: &HashMap<ObjectId, ObjectId>) -> ObjectId {
    once(id).chain(ancestors(id, parents)).last().unwrap_or(id)
}

impl Export {
    async fn items_where(&self, is_wanted: impl Fn(&Item) -> bool) -> Result<Items, TempFileError> {
        let mut items = Items::new();
        self.visit(|it| {
            items.extend(is_wanted(it).then(|| (it.object.id, it.clone())));
            Ok(())
        })
        .await?;
        Ok(items)
    }
}
