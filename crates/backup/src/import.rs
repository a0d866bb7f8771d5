//! Loading an export into a live world.

use std::collections::BTreeSet;

use meridian_client::{Client, Error};
use meridian_world::{
    Access, Area, Edit, ExtrasPatch, Land, Object, ObjectId, Provenance, Proviso, Refusal,
    RegionId, Stamp, Version,
};

use crate::{
    Baseline, Export, ExportError, Item, Revoked, Skipped, TempFileError,
    depths::Depths,
    item::in_regions,
    missing_rules::{Exceptions, MissingRules},
    pipeline::{Outcome, Pipeline, Write},
    rollback::Creations,
    sorter::{Sorted, Sorter},
};

const REGIONS_AT_ONCE: u32 = 32;

/// What an import did with a backup's items.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Imported {
    /// Objects that it created.
    pub created: usize,
    /// Those of them that had a parent, and were put where they had been in the world instead.
    pub detached: BTreeSet<ObjectId>,
    /// Objects that the world held already, in the very same state.
    pub present: usize,
    /// Avatars, which it left out.
    pub avatars: usize,
    /// The avatars that were not given the values that awaited their next login, since they had had them or were logged in.
    pub undelivered: Vec<ObjectId>,
    /// Those that were logged in, and lost some of their own properties or garments to make room.
    pub trimmed: Vec<ObjectId>,
    /// All else that it didn't load. The world is not as the backup has it unless this is empty.
    pub skipped: BTreeSet<Skipped>,
}

/// Why an import didn't finish.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum ImportError {
    #[error("can't read the world ({0}); nothing was loaded")]
    Unreadable(ExportError),
    #[error("the world already has another object with the id {0}; nothing was loaded")]
    Conflict(ObjectId),
    #[error("the id {0} would be both an avatar's and another object's; nothing was loaded")]
    KindConflict(ObjectId),
    #[error("{}all else was loaded", left_out(.taken, .crowded))]
    Incomplete { taken: Vec<ObjectId>, crowded: Vec<ObjectId>, imported: Box<Imported> },
    #[error("stopped at object {0} ({1}); the same command goes on from here")]
    Interrupted(ObjectId, Error),
    #[error(
        "stopped at a parcel, a ban or a deal's outcome ({0}); the same command goes on from here"
    )]
    Ruling(Error),
    #[error(
        "stopped at {0}, before any object was created: so much has happened since the import began \
         that the world can't tell whether that was lifted meanwhile; put the file on a disk, take \
         out any rule that must stay lifted, and import it again"
    )]
    Outdated(String),
    #[error(
        "stopped before any object was created, as the world can't be read ({0}); the same command goes on from here"
    )]
    Unchecked(ExportError),
    #[error("the file has only the area from {:?} to {:?}; nothing was changed", .0.min, .0.max)]
    BeyondFile(Area),
    #[error(
        "the file was salvaged, and lacks region {0} or some of its changes, so what stands there would be deleted; \
         nothing was changed. Leave the land from {min:?} to {max:?} out of the area", min = .1.min, max = .1.max
    )]
    NotSalvaged(RegionId, Area),
    #[error(transparent)]
    TempFile(#[from] TempFileError),
}

impl ImportError {
    pub(crate) fn at_ruling(error: Error) -> Self {
        match error {
            Error::Refused(Refusal::Forgotten) => Self::Outdated("a parcel or a ban".to_owned()),
            error => Self::Ruling(error),
        }
    }
}

/// Creates an export's objects, or none if any id is taken. Their versions start afresh.
///
/// An object that is there already counts as loaded, so an interrupted import can be repeated.
/// `on_progress` is told how many items are done.
pub async fn import(
    client: &Client,
    export: &Export,
    on_progress: impl Fn(u64),
) -> Result<Imported, ImportError> {
    Import::plan(client, export).await?.carry_out(client, on_progress).await
}

/// An [`import`] in its two steps.
pub struct Import<'a> {
    export: &'a Export,
    world: Export,
}

impl<'a> Import<'a> {
    /// Reads the world, and changes nothing.
    pub async fn plan(client: &Client, export: &'a Export) -> Result<Self, ImportError> {
        Ok(Self::new(export, Baseline::read(client).await?))
    }

    /// The same, if the world has been read already.
    pub fn new(export: &'a Export, Baseline(world): Baseline) -> Self {
        Self { export, world }
    }

    /// Loads the export. Whatever others have created or ruled since the world was read stays.
    pub async fn carry_out(
        self,
        client: &Client,
        on_progress: impl Fn(u64),
    ) -> Result<Imported, ImportError> {
        let Loaded { imported, taken, crowded } =
            load(client, self.export, self.world, None, on_progress).await?;
        if taken.is_empty() && crowded.is_empty() {
            Ok(imported)
        } else {
            Err(ImportError::Incomplete {
                taken: Vec::from_iter(taken),
                crowded,
                imported: Box::new(imported),
            })
        }
    }
}

fn left_out(taken: &[ObjectId], crowded: &[ObjectId]) -> String {
    let no_room = "these avatars lack their rules until you clear some of the values that \
                   services have saved for them, and run the same command again";
    let lists = [("other objects took these ids meanwhile", taken), (no_room, crowded)];
    let lists = lists.iter().filter(|(_, ids)| !ids.is_empty());
    Vec::from_iter(lists.map(|(what, ids)| format!("{what}: {}; ", list_ids(*ids)))).concat()
}

impl Export {
    /// No change that came after it was taken has a lower stamp.
    pub(crate) fn read_at(&self) -> Stamp {
        self.ruled_until.values().copied().min().unwrap_or_default()
    }
}

pub(crate) struct Loaded {
    pub imported: Imported,
    /// The ids that somebody else created after the world was read.
    pub taken: BTreeSet<ObjectId>,
    /// The avatars that had no room for the export's values.
    pub crowded: Vec<ObjectId>,
}

/// The same, given the `world`, or as much of it as has the export's ids and rules. A `rollback` has its own provisos.
pub(crate) async fn load(
    client: &Client,
    export: &Export,
    world: Export,
    rollback: Option<&Creations<'_>>,
    on_progress: impl Fn(u64),
) -> Result<Loaded, ImportError> {
    let logged_in = check_avatars(export, &world).await?;
    let rules = MissingRules::new(&export.rules, &world.rules, &logged_in);
    let Plan { creations, per_depth, parents, mut imported } =
        Plan::new(export, &world, &client.world().land).await?;
    // These come first, so that no old token shows anything of a hidden object.
    imported.skipped = revoke(client, &export.revoked, &world).await?;
    let Exceptions { undelivered, trimmed, crowded, taken, skipped } =
        rules.set(client, &world).await?;
    (imported.undelivered, imported.trimmed) = (undelivered, trimmed);
    imported.skipped.extend(skipped);
    let (land, ruled_until) = (client.world().land, world.ruled_until.clone());
    drop(world);
    let proviso = |item: &Item, past, parent: Option<ObjectId>, detached: &_| {
        if let Some(rollback) = rollback {
            return rollback.proviso(item, past, parent, detached);
        }
        let life_of = |id| in_regions(parents[parents.partition_point(|it| it.0 < id)].1);
        let (life, home) = (in_regions(item.imported_life()), land.home_of(item.object.id));
        let read_at = ruled_until.get(&home).copied().unwrap_or_default();
        Proviso::MissingSince(life, past, parent.map(life_of), read_at)
    };

    let (mut creations, mut taken) = (creations.reader()?, BTreeSet::from_iter(taken));
    for (depth, count) in per_depth.into_iter().enumerate() {
        let mut pipeline = Pipeline::new(client);
        for item in std::iter::from_fn(|| creations.next().transpose()).take(count) {
            let item = item?;
            let fallen =
                Provenance { fell_from: item.falls_from.clone(), is_hung_by_player: false };
            let put_down =
                creation(item.detached(), proviso(&item, fallen, None, &imported.detached));
            let may_hang = |it: &_| depth > 0 && item.put_back.is_none() && !taken.contains(it);
            if let Some(parent) = item.object.data.parent().filter(may_hang) {
                let past = item.provenance.clone();
                let proviso = proviso(&item, past, Some(parent), &imported.detached);
                pipeline.push(creation(item.object, proviso), Some(put_down)).await?;
            } else {
                imported.detached.extend(item.object.data.parent().map(|_| item.object.id));
                pipeline.push(put_down, None).await?;
            }
            imported.created += 1;
            on_progress((imported.created + imported.present + imported.avatars) as u64);
        }
        let Outcome { fallbacks, present, overtaken, lost_parents, outranked, .. } =
            pipeline.finish().await?;
        imported.detached.extend(fallbacks);
        imported.present += present;
        imported.created -= present + overtaken.len() + outranked.len();
        for Write { id, .. } in outranked {
            imported.detached.remove(&id);
            imported.skipped.insert(Skipped::Deleted(id));
        }
        taken.extend(overtaken.into_iter().chain(lost_parents));
    }
    Ok(Loaded { imported, taken, crowded })
}

/// Ids as a report names them.
pub fn list_ids<'a>(ids: impl IntoIterator<Item = &'a ObjectId>) -> String {
    Vec::from_iter(ids.into_iter().map(ToString::to_string)).join(", ")
}

/// What an import will do, worked out before it changes anything.
struct Plan {
    /// The objects that the world lacks: first the roots, then their children, and so on.
    creations: Sorted<Item>,
    /// How many there are of each of those.
    per_depth: Vec<usize>,
    /// In order of id: the life that each parent has in the world, or is to be given.
    parents: Vec<(ObjectId, Version)>,
    imported: Imported,
}

impl Plan {
    async fn new(export: &Export, world: &Export, land: &Land) -> Result<Self, ImportError> {
        let depths = Depths::of(&export.items).await?;
        let (mut creations, mut per_depth) = (Sorter::new(), Vec::new());
        let (mut items, mut held) = (export.items.reader()?, world.items.reader()?);
        let (mut imported, mut parents) = (Imported::default(), Vec::new());
        while let Some(item) = items.next()? {
            // Or the client would fall silent meanwhile.
            tokio::task::coop::consume_budget().await;
            let there = held.seek(item.object.id.0)?;
            if depths.is_parent(item.object.id) {
                let life = there.as_ref().map_or_else(|| item.imported_life(), |it| it.life);
                parents.push((item.object.id, life));
            }
            match there.map(|there| there.object) {
                _ if item.is_avatar => imported.avatars += 1,
                _ if [export, world].iter().any(|it| it.rules.has_avatar(item.object.id)) => {
                    return Err(ImportError::KindConflict(item.object.id));
                }
                None => {
                    let depth = depths.of_object(&item.object);
                    per_depth.resize(per_depth.len().max(depth + 1), 0);
                    per_depth[depth] += 1;
                    creations.push((depth as u64) << 56 | turn(&item, land), &item)?;
                }
                Some(there) if item.is_in_place_as(&there) || item.is_detached_as(&there) => {
                    imported.present += 1;
                }
                Some(there) => return Err(ImportError::Conflict(there.id)),
            }
        }
        Ok(Self { creations: creations.finish(), per_depth, parents, imported })
    }
}

/// A creation is a handoff from the id's home to the object's region, so a few homes and a few regions take their
/// turn together. In any other order, every region of a large land would commit an entry in every slot, for one
/// object or two.
fn turn(item: &Item, land: &Land) -> u64 {
    let regions = [land.region_at(item.world.place), land.home_of(item.object.id)];
    let [target, home] = regions.map(|region| u64::from(region.0 / REGIONS_AT_ONCE));
    target << 28 | home
}

/// Checks that none of the world's other objects would be given an avatar's rules or revocations. Returns the avatars
/// that are logged in.
async fn check_avatars(export: &Export, world: &Export) -> Result<BTreeSet<ObjectId>, ImportError> {
    let (mut held, mut logged_in) = (world.items.reader()?, BTreeSet::new());
    while let Some(Item { object: Object { id, .. }, is_avatar, .. }) = held.next()? {
        tokio::task::coop::consume_budget().await;
        let is_revoked_anew = export.revoked.contains_key(&id) && !world.revoked.contains_key(&id);
        if !is_avatar && (export.rules.has_avatar(id) || is_revoked_anew) {
            return Err(ImportError::KindConflict(id));
        }
        logged_in.extend(is_avatar.then_some(id));
    }
    Ok(logged_in)
}

fn creation(Object { id, pose, data, .. }: Object, proviso: Proviso) -> Write {
    Write { id, edit: Edit::Create(pose, data), proviso: Some(proviso) }
}

async fn revoke(
    client: &Client,
    wanted: &Revoked,
    world: &Export,
) -> Result<BTreeSet<Skipped>, ImportError> {
    let (held, read_at) = (&world.revoked, world.read_at());
    let mut pipeline = Pipeline::new(client);
    for (&id, layers) in wanted {
        let is_new = |&layer: &_| !held.get(&id).is_some_and(|held| held.contains(layer));
        for layer in layers.iter().filter(is_new) {
            let patch = ExtrasPatch { access: Some(Access::Revoke(layer)), ..Default::default() };
            pipeline
                .push(
                    Write {
                        id,
                        edit: Edit::Update(patch.into()),
                        proviso: Some(Proviso::Ungranted(read_at)),
                    },
                    None,
                )
                .await?;
        }
    }
    let skipped = |it: &Write| Some(Skipped::Revocation(it.id, it.edit.lone_access()?.layer()));
    Ok(pipeline.finish().await?.outranked.iter().filter_map(skipped).collect())
}
