//! Loading a backup into a live world.

use futures_util::{StreamExt, stream};
use meridian_client::{Client, Error};
use meridian_world::{Access, Change, Edit, Object, ObjectId};

use crate::{Backup, export, patiently};

/// Enough to keep every region's slots full, and too few to crowd out other writers.
const CREATES_AT_ONCE: usize = 16_384;
const REGIONS_AT_ONCE: u32 = 32;

/// What an import did with a backup's items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Imported {
    /// Objects that it created.
    pub created: usize,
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
    let mut wanted: Vec<&Object> = Vec::new();
    for (id, item) in &backup.items {
        match world.items.get(id).map(|there| &there.object) {
            _ if item.is_avatar => imported.avatars += 1,
            None => wanted.push(&item.object),
            Some(there) if (there.pose, &there.data) == (item.object.pose, &item.object.data) => {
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
    wanted.sort_by_cached_key(|object| {
        [land.region_at(object.pose.place), land.home_of(object.id)]
            .map(|it| it.0 / REGIONS_AT_ONCE)
    });
    let creates = stream::iter(wanted).map(|&Object { id, pose, ref data, .. }| {
        let create = patiently(move || {
            client.write(Change { id, edit: Edit::Create(pose, data.clone()), expected: None })
        });
        async move { create.await.map_err(|error| ImportError::Interrupted(id, error)) }
    });
    let mut creates = creates.buffer_unordered(CREATES_AT_ONCE);
    while let Some(created) = creates.next().await {
        created?;
        imported.created += 1;
        on_progress((imported.created + imported.present + imported.avatars) as u64);
    }
    Ok(imported)
}
