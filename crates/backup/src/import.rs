//! Loading a backup into a live world.

use futures_util::{StreamExt, stream};
use meridian_client::{Client, Error};
use meridian_world::{Access, Change, Edit, Object, ObjectId, Refusal};

use crate::{Backup, Item, export, patiently};

/// Enough to keep every region's slots full, and too few to crowd out other writers.
const CREATES_AT_ONCE: usize = 16_384;
const REGIONS_AT_ONCE: u32 = 32;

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
    Unreadable(Error),
    #[error("the world already has another object with the id {0}; nothing was loaded")]
    Conflict(ObjectId),
    #[error("stopped at object {0} ({1}); the same command goes on from here")]
    Interrupted(ObjectId, Error),
}

/// Creates a backup's objects, or none if any id is taken. Their versions start afresh.
///
/// An object that is there already counts as loaded, so an interrupted import can be repeated.
/// `on_progress` is told how many items are done.
pub async fn import(
    client: &Client,
    backup: &Backup,
    on_progress: impl Fn(u64),
) -> Result<Imported, ImportError> {
    let world = export(client, |_| ()).await.map_err(ImportError::Unreadable)?;
    let mut imported = Imported::default();
    let mut wanted: Vec<(usize, &Item)> = Vec::new();
    for (id, item) in &backup.items {
        match world.items.get(id).map(|there| &there.object) {
            _ if item.is_avatar => imported.avatars += 1,
            None => wanted.push((backup.depth_of(&item.object), item)),
            Some(there) if is_same(there, &item.object) || is_same(there, &item.detached()) => {
                imported.present += 1;
            }
            Some(_) => return Err(ImportError::Conflict(*id)),
        }
    }

    // These come first, so that no old token shows anything of a hidden object.
    let revocations =
        backup.revoked.iter().flat_map(|(&id, all)| all.iter().map(move |it| (id, it)));
    let is_new = |&(id, layer): &_| !world.revoked.get(&id).is_some_and(|it| it.contains(layer));
    let revoke = async |(id, layer)| {
        let revoked = patiently(move || client.set_access(id, Access::Revoke(layer))).await;
        revoked.map_err(|error| ImportError::Interrupted(id, error))
    };
    let mut revocations =
        stream::iter(revocations.filter(is_new)).map(revoke).buffer_unordered(CREATES_AT_ONCE);
    while revocations.next().await.transpose()?.is_some() {}

    // A creation is a handoff from the id's home to the object's region. In any other order, every
    // region of a large land would commit an entry in every slot, for one object or two.
    let land = client.world().land;
    wanted.sort_by_cached_key(|(depth, item)| {
        let regions = [land.region_at(item.world.place), land.home_of(item.object.id)];
        (*depth, regions.map(|it| it.0 / REGIONS_AT_ONCE))
    });
    for level in wanted.chunk_by(|one, next| one.0 == next.0) {
        let creates = stream::iter(level).map(|&(depth, item)| create(client, item, depth > 0));
        let mut creates = creates.buffer_unordered(CREATES_AT_ONCE);
        while let Some(is_detached) = creates.next().await {
            imported.detached += usize::from(is_detached?);
            imported.created += 1;
            on_progress((imported.created + imported.present + imported.avatars) as u64);
        }
    }
    Ok(imported)
}

fn is_same(one: &Object, other: &Object) -> bool {
    (one.pose, &one.data) == (other.pose, &other.data)
}

/// Returns whether the object had to do without its parent.
async fn create(client: &Client, item: &Item, has_parent: bool) -> Result<bool, ImportError> {
    let create = |Object { id, pose, data, .. }: Object| {
        let change = Change { id, edit: Edit::Create(pose, data), expected: None };
        patiently(move || client.write(change.clone()))
    };
    let interrupted = |error| ImportError::Interrupted(item.object.id, error);
    if has_parent {
        match create(item.object.clone()).await {
            // Objects that were never aboard at the same time may be too many for one group.
            Err(Error::Refused(Refusal::GroupTooLarge)) => {}
            outcome => return outcome.map(|_| false).map_err(interrupted),
        }
    }
    create(item.detached()).await.map_err(interrupted)?;
    Ok(item.object.data.parent().is_some())
}
