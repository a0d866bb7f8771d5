//! Loading an export into a live world.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_client::{Client, Error};
use meridian_world::{
    Access, Area, Change, Edit, ExtrasPatch, Land, Object, ObjectId, Patch, Ruling, SavedRule,
};

use crate::{
    Export, ExportError, Item, Revoked, Rules, TempFileError,
    depths::Depths,
    pipeline::{Outcome, Pipeline, patiently},
    sorter::{Sorted, Sorter},
};

const REGIONS_AT_ONCE: u32 = 32;
const RULINGS_AT_ONCE: usize = 256;

/// What an import did with a backup's items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Imported {
    /// Objects that it created.
    pub created: usize,
    /// Those of them that had a parent, and were put where they had been in the world instead.
    pub detached: usize,
    /// Objects that the world held already, in the very same state.
    pub present: usize,
    /// Avatars, which it left out.
    pub avatars: usize,
}

/// Why an import didn't finish.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum ImportError {
    #[error("can't read the world ({0}); nothing was loaded")]
    Unreadable(ExportError),
    #[error("the world already has another object with the id {0}; nothing was loaded")]
    Conflict(ObjectId),
    #[error("other objects took these ids meanwhile: {}; all else was loaded", list_ids(.0))]
    Overtaken(Vec<ObjectId>),
    #[error("stopped at object {0} ({1}); the same command goes on from here")]
    Interrupted(ObjectId, Error),
    #[error("stopped at a parcel or a ban ({0}); the same command goes on from here")]
    Ruling(Error),
    #[error("the file has only the area from {:?} to {:?}; nothing was changed", .0.min, .0.max)]
    BeyondFile(Area),
    #[error(transparent)]
    TempFile(#[from] TempFileError),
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
        Ok(Self { export, world: read_world(client).await? })
    }

    /// Loads the export. Whatever others have created or ruled since the world was read stays.
    pub async fn carry_out(
        self,
        client: &Client,
        on_progress: impl Fn(u64),
    ) -> Result<Imported, ImportError> {
        let Loaded { imported, taken } = load(client, self.export, self.world, on_progress).await?;
        if taken.is_empty() {
            Ok(imported)
        } else {
            Err(ImportError::Overtaken(Vec::from_iter(taken)))
        }
    }
}

pub(crate) async fn read_world(client: &Client) -> Result<Export, ImportError> {
    Export::take(client, |_| ()).await.map_err(ImportError::Unreadable)
}

pub(crate) struct Loaded {
    pub imported: Imported,
    /// The ids that somebody else created after the world was read.
    pub taken: BTreeSet<ObjectId>,
}

/// The same, given the `world`, or as much of it as has the export's ids and rules.
pub(crate) async fn load(
    client: &Client,
    export: &Export,
    world: Export,
    on_progress: impl Fn(u64),
) -> Result<Loaded, ImportError> {
    let Plan { creations, per_depth, mut imported } =
        Plan::new(export, &world, &client.world().land).await?;
    // These come first, so that no old token shows anything of a hidden object.
    revoke(client, &export.revoked, &world.revoked).await?;
    set_rules(client, &export.rules, &world.rules).await?;
    drop(world);

    let (mut creations, mut taken) = (creations.reader()?, BTreeSet::new());
    for (depth, count) in per_depth.into_iter().enumerate() {
        let mut pipeline = Pipeline::new(client);
        for item in std::iter::from_fn(|| creations.next().transpose()).take(count) {
            let item = item?;
            let put_down = creation(item.detached());
            if depth == 0 || item.object.data.parent().is_some_and(|it| taken.contains(&it)) {
                imported.detached += usize::from(item.object.data.parent().is_some());
                pipeline.push(put_down, None).await?;
            } else {
                pipeline.push(creation(item.object), Some(put_down)).await?;
            }
            imported.created += 1;
            on_progress((imported.created + imported.present + imported.avatars) as u64);
        }
        let Outcome { fallbacks, overtaken } = pipeline.finish().await?;
        imported.detached += fallbacks;
        imported.created -= overtaken.len();
        taken.extend(overtaken);
    }
    Ok(Loaded { imported, taken })
}

/// Ids as a report names them.
pub fn list_ids(ids: &[ObjectId]) -> String {
    Vec::from_iter(ids.iter().map(ToString::to_string)).join(", ")
}

/// What an import will do, worked out before it changes anything.
struct Plan {
    /// The objects that the world lacks: first the roots, then their children, and so on.
    creations: Sorted<Item>,
    /// How many there are of each of those.
    per_depth: Vec<usize>,
    imported: Imported,
}

impl Plan {
    async fn new(export: &Export, world: &Export, land: &Land) -> Result<Self, ImportError> {
        let depths = Depths::of(&export.items).await?;
        let (mut creations, mut per_depth) = (Sorter::new(), Vec::new());
        let (mut items, mut held) = (export.items.reader()?, world.items.reader()?);
        let mut imported = Imported::default();
        while let Some(item) = items.next()? {
            // Or the client would fall silent meanwhile.
            tokio::task::coop::consume_budget().await;
            match held.seek(item.object.id.0)?.map(|there| there.object) {
                _ if item.is_avatar => imported.avatars += 1,
                None => {
                    let depth = depths.of_object(&item.object);
                    per_depth.resize(per_depth.len().max(depth + 1), 0);
                    per_depth[depth] += 1;
                    creations.push((depth as u64) << 56 | turn(&item, land), &item)?;
                }
                Some(there)
                    if is_same(&there, &item.object) || is_same(&there, &item.detached()) =>
                {
                    imported.present += 1;
                }
                Some(there) => return Err(ImportError::Conflict(there.id)),
            }
        }
        Ok(Self { creations: creations.finish(), per_depth, imported })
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

pub(crate) fn is_same(one: &Object, other: &Object) -> bool {
    (one.pose, &one.data) == (other.pose, &other.data)
}

fn creation(Object { id, pose, data, .. }: Object) -> Change {
    Change { id, edit: Edit::Create(pose, data), expected: None }
}

async fn revoke(client: &Client, wanted: &Revoked, held: &Revoked) -> Result<(), ImportError> {
    let mut pipeline = Pipeline::new(client);
    for (&id, layers) in wanted {
        let is_new = |&layer: &_| !held.get(&id).is_some_and(|held| held.contains(layer));
        for layer in layers.iter().filter(is_new) {
            let patch = ExtrasPatch { access: Some(Access::Revoke(layer)), ..Default::default() };
            pipeline
                .push(Change { id, edit: Edit::Update(patch.into()), expected: None }, None)
                .await?;
        }
    }
    pipeline.finish().await.map(drop)
}

/// Sets those of the `wanted` rules whose area, account or avatar has none in the world.
async fn set_rules(client: &Client, wanted: &Rules, held: &Rules) -> Result<(), ImportError> {
    let (mut pipeline, mut rulings) = (Pipeline::new(client), Vec::new());
    for rule in wanted.iter() {
        match (rule, held.rival_of(rule)) {
            (SavedRule::Ruling(ruling), None) => rulings.push(ruling),
            // One region lists a ruling, and an interrupted import may have left the others without it.
            (SavedRule::Ruling(ruling), Some(rival)) if rival == rule => rulings.push(ruling),
            (_, Some(_)) => {}
            (&SavedRule::Avatar(id, ref saved), None) => {
                let update = |patch| Change { id, edit: Edit::Update(patch), expected: None };
                let in_place = update(Patch { place: None, ..saved.to_patch() });
                pipeline.push(update(saved.to_patch()), Some(in_place)).await?;
            }
        }
    }
    pipeline.finish().await?;
    let make = async |ruling: &Ruling| patiently(|| client.rule(ruling.clone())).await;
    let answers = stream::iter(rulings).map(make).buffered(RULINGS_AT_ONCE);
    answers.try_collect().await.map_err(ImportError::Ruling)
}
