//! Putting one area of a live world back as a backup has it.

use std::collections::BTreeSet;

use meridian_client::Client;
use meridian_world::{Area, HashSet, Land, Likeness, ObjectId, SavedRule};

use crate::{
    Baseline, Export, ImportError, Imported, Item, Rules, Scope,
    area::{Groups, ancestors, with_descendants},
    demolition::{Demolished, Demolition, Doomed, Method},
    import::load,
    item::in_regions,
    scope::{Cast, Items, owner},
};

/// What a [`Replacement`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replaced {
    /// What it then created.
    pub imported: Imported,
    /// Objects that it deleted, including those that it then created again.
    pub deleted: usize,
    /// The backup's ids whose objects are elsewhere or have become others. It left those alone.
    pub taken: Vec<ObjectId>,
    /// Those of them whose objects look the same, and may be, since the backup names no life for them.
    pub doubtful: Vec<ObjectId>,
    /// Vehicles in the area that are not the backup's and that somebody rides, with their parts. It left those alone too.
    pub ridden: Vec<ObjectId>,
    /// The same for the objects that have changed owner, with their parts.
    pub sold: Vec<ObjectId>,
    /// The same for those that the backup has outside the area, or in a hand. Nothing would create them again.
    pub brought: Vec<ObjectId>,
    /// Objects that stay, but hung from one that it deleted when the world was read.
    pub put_down: Vec<ObjectId>,
}

/// What a [`Replacement`] would do, if the world held still.
#[derive(Clone, Debug, Default)]
pub struct Preview {
    /// The world's objects that it would delete for good.
    pub deleted: Vec<Item>,
    /// Those that it would delete, and create again as the backup has them.
    pub put_back: Vec<Item>,
    /// The backup's objects that the world lacks.
    pub created: Vec<Item>,
    /// The same for its parcels.
    pub parcels: Vec<SavedRule>,
    /// What it would leave alone. The counts are all 0.
    pub left_alone: Replaced,
}

/// All that it takes to make an area hold what it does in an export. An object that differs is deleted, and created
/// again. So is one that has been taken elsewhere, if it is still the same thing.
pub struct Replacement {
    part: Export,
    /// The world's rules, and those of the area's objects that are as the export has them.
    kept: Export,
    demolition: Demolition,
    wanted: HashSet<ObjectId>,
    taken: BTreeSet<ObjectId>,
    doubtful: Vec<ObjectId>,
    ridden: BTreeSet<ObjectId>,
    /// Objects outside the scope, on which some of the export's hang. They count as the export's too.
    supports: Items,
    /// What it will put down, and from what.
    loosened: Vec<(ObjectId, ObjectId)>,
    preview: Preview,
}

impl Replacement {
    /// Reads the world, and changes nothing.
    pub async fn plan(client: &Client, export: &Export, area: Area) -> Result<Self, ImportError> {
        Self::new(export, area, &Scope::default(), Baseline::read(client).await?).await
    }

    /// The same for any `scope`, if the world has been read already.
    pub async fn new(
        export: &Export,
        area: Area,
        scope: &Scope,
        Baseline(world): Baseline,
    ) -> Result<Self, ImportError> {
        let part = export.within(area).await?;
        let groups = world.groups_in(area, |_| None).await?;
        let inside = with_descendants(groups.roots.clone(), &groups.parents);
        let over = with_descendants(groups.hanging_over.iter().copied().collect(), &groups.parents);
        let is_there = |id: &ObjectId| inside.contains(id) || over.contains(id);
        let cast = scope.cast([export, &part, &world], is_there).await?;
        let Cast { wanted, now, exempt, .. } = &cast;
        let found: Items =
            wanted.keys().filter_map(|id| Some((*id, now.get(id)?.clone()))).collect();

        let mut taken = left_alone(wanted, &found, &inside);
        let is_doubtful = |(id, now): &(&ObjectId, &Item)| {
            let then = &wanted[*id];
            taken.contains(*id)
                && then.life.0 == 0
                && then.looks_like(now)
                && !then.lives_on_as(now)
        };
        let doubtful = found.iter().filter(is_doubtful).map(|(&id, _)| id).collect();
        taken.extend(found.keys().copied().filter(|id| exempt.contains(id)));
        taken.extend(world.rules.avatars().filter(|id| wanted.contains_key(id)));
        let is_fetched =
            |id: &ObjectId| found.contains_key(id) && !inside.contains(id) && !taken.contains(id);
        // What hangs from an object that is fetched is put down where it is, which may be in the area.
        let falls = |id: &&ObjectId| !wanted.contains_key(id) && is_fetched(&groups.parents[id]);
        let fallen = groups.hanging_over.iter().filter(falls).copied().collect();
        let mut foreign = &inside | &with_descendants(fallen, &groups.parents);
        foreign.retain(|id| !wanted.contains_key(id) && !exempt.contains(id));
        let bearers = groups.bearers();
        let ridden = &with_descendants(&foreign & &bearers, &groups.parents) & &foreign;
        let brought = &(&foreign - &ridden) & &cast.from_elsewhere;
        let foreign = &foreign - &brought;

        let mut parents = groups.parents;
        parents.extend(parents_of(&found));
        parents.retain(|id, _| !taken.contains(id) && !ridden.contains(id));
        parents.retain(|id, _| foreign.contains(id) || found.contains_key(id));
        let differs =
            |id: &&ObjectId| !taken.contains(id) && !wanted[id].is_in_place_as(&found[id].object);
        let differing = found.keys().filter(differs).chain(foreign.difference(&ridden));
        // A deletion would detach them, so an object's children go with it.
        let doomed = with_descendants(differing.copied().collect(), &parents);
        let is_kept = |id| {
            found.contains_key(&id) && !doomed.contains(&id) || cast.supports.contains_key(&id)
        };
        let kept = world.select(|it| is_kept(it.object.id)).await?;
        let loosened = loosened(&world, &doomed).await?;

        let doom = |id| {
            let method = match found.get(&id) {
                Some(it) if is_fetched(&id) => {
                    Method::Alone(Box::new(Likeness::of(&it.object, in_regions(it.life))))
                }
                own => Method::WithParts { is_foreign: own.is_none() },
            };
            let owner = now.get(&id).and_then(owner).cloned();
            (id, Doomed { parent: parents.get(&id).copied(), owner, method })
        };
        let preview = Preview::of(&cast, &doomed, &taken, brought, &world.rules);
        Ok(Self {
            part: Export { rules: cast.parcels.clone(), ..part },
            kept: Export { rules: world.rules, ruled_until: world.ruled_until, ..kept },
            demolition: Demolition::new(area, doomed.into_iter().map(doom).collect()),
            wanted: wanted.keys().copied().collect(),
            taken: taken.into_iter().collect(),
            doubtful,
            ridden: ridden.into_iter().collect(),
            supports: cast.supports,
            loosened,
            preview,
        })
    }

    /// How many of the export's objects it is about.
    pub fn objects(&self) -> usize {
        self.wanted.len()
    }

    /// In place of [`Self::carry_out`]. It fails if that would fail before its first change.
    pub fn preview(self, land: &Land) -> Result<Preview, ImportError> {
        self.part.check_has_all_regions(land)?;
        let [taken, ridden] = [self.taken, self.ridden].map(Vec::from_iter);
        let put_down = self.loosened.iter().map(|it| it.0).collect();
        let left_alone = Replaced {
            taken,
            ridden,
            put_down,
            doubtful: self.doubtful,
            ..self.preview.left_alone
        };
        Ok(Preview { left_alone, ..self.preview })
    }

    /// If this is interrupted, a new plan goes on from there. `on_progress` is told how many of the area's items are done.
    pub async fn carry_out(
        self,
        client: &Client,
        on_progress: impl Fn(u64),
    ) -> Result<Replaced, ImportError> {
        self.part.check_has_all_regions(&client.world().land)?;
        let Self {
            part,
            kept,
            demolition,
            wanted,
            mut taken,
            doubtful,
            mut ridden,
            supports,
            loosened,
            preview,
        } = self;
        let mut changed = &changed_since(client, &kept).await? - &taken;
        changed.retain(|id| !supports.contains_key(id));
        let Demolished { deleted, spared, boarded } = demolition.carry_out(client).await?;
        taken.extend(spared.intersection(&wanted));
        ridden.extend(boarded.difference(&wanted));
        let put_down = loosened.iter().filter(|(_, parent)| !spared.contains(parent));
        let put_down = put_down.map(|it| it.0).collect();

        let is_free = |it: &Item| wanted.contains(&it.object.id) && !taken.contains(&it.object.id);
        let free = Export {
            rules: part.rules.clone(),
            ..part.select_with(is_free, supports.values()).await?
        };
        let mut loaded = load(client, &free, kept, on_progress).await?;
        loaded.imported.present -= changed.len() + supports.len();
        taken.extend(changed.into_iter().chain(loaded.taken));
        let [taken, ridden] = [taken, ridden].map(Vec::from_iter);
        Ok(Replaced {
            imported: loaded.imported,
            deleted,
            taken,
            doubtful,
            ridden,
            put_down,
            ..preview.left_alone
        })
    }
}

impl Preview {
    /// `held` are the world's rules.
    fn of(
        cast: &Cast,
        doomed: &HashSet<ObjectId>,
        taken: &HashSet<ObjectId>,
        brought: HashSet<ObjectId>,
        held: &Rules,
    ) -> Self {
        let Cast { wanted, now, sold, parcels, .. } = cast;
        let brought = BTreeSet::from_iter(brought).into_iter().collect();
        let (put_back, deleted) =
            (now.values().filter(|it| doomed.contains(&it.object.id)).cloned())
                .partition(|it| wanted.contains_key(&it.object.id));
        let is_missing =
            |it: &&Item| !now.contains_key(&it.object.id) && !taken.contains(&it.object.id);
        Self {
            deleted,
            put_back,
            created: wanted.values().filter(is_missing).cloned().collect(),
            parcels: parcels.iter().filter(|it| held.rival_of(it).is_none()).cloned().collect(),
            left_alone: Replaced { sold: sold.clone(), brought, ..Replaced::default() },
        }
    }
}

/// The objects that stay but hang from a `doomed` one, each with that parent, in order.
async fn loosened(
    world: &Export,
    doomed: &HashSet<ObjectId>,
) -> Result<Vec<(ObjectId, ObjectId)>, ImportError> {
    let is_loosened = |Item { object, is_avatar, .. }: &Item| {
        let loses_parent = object.data.parent().is_some_and(|it| doomed.contains(&it));
        loses_parent && !is_avatar && !doomed.contains(&object.id)
    };
    Ok(parents_of(&world.select(is_loosened).await?.load()?.items).collect())
}

/// Those of the objects that were `read` from the world which it no longer has like that. A file may take hours to come.
async fn changed_since(client: &Client, read: &Export) -> Result<BTreeSet<ObjectId>, ImportError> {
    let mut changed = BTreeSet::new();
    if read.objects() == 0 {
        return Ok(changed);
    }
    let Baseline(world) = Baseline::read(client).await?;
    let (mut read, mut world) = (read.items.reader()?, world.items.reader()?);
    while let Some(then) = read.next()? {
        tokio::task::coop::consume_budget().await;
        let is_same = |now: Item| now.life == then.life && then.is_in_place_as(&now.object);
        changed.extend(
            (!world.seek(then.object.id.0)?.is_some_and(is_same)).then_some(then.object.id),
        );
    }
    Ok(changed)
}

impl Groups {
    /// The objects that an avatar rides, directly or not.
    fn bearers(&self) -> HashSet<ObjectId> {
        let above = self.seats.iter().flat_map(|&seat| ancestors(seat, &self.parents));
        above.chain(self.seats.iter().copied()).collect()
    }
}

/// Those of the `found` objects outside the area that are no longer the `wanted` ones, with their own parts.
fn left_alone(wanted: &Items, found: &Items, inside: &HashSet<ObjectId>) -> HashSet<ObjectId> {
    let is_another = |id: &&ObjectId| !inside.contains(id) && !wanted[id].lives_on_as(&found[id]);
    let own_parts =
        parents_of(found).filter(|(id, it)| wanted[id].object.data.parent() == Some(*it));
    with_descendants(found.keys().filter(is_another).copied().collect(), &own_parts.collect())
}

fn parents_of(items: &Items) -> impl Iterator<Item = (ObjectId, ObjectId)> {
    items.iter().filter_map(|(&id, it)| Some((id, it.object.data.parent()?)))
}
