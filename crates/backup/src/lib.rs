//! Backs up and restores a live world, as an ordinary client. `docs/operations.md` has the format.

mod export;
mod file;
#[cfg(test)]
mod fuzz;
mod import;

use std::{collections::BTreeMap, time::Duration};

pub use export::export;
pub use file::FileError;
pub use import::{ImportError, Imported, import};
use meridian_client::Error;
use meridian_world::{Control, Layers, Object, ObjectId, Refusal, Version, ViewSettings};

/// A world's objects, each once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backup {
    /// In order of id.
    pub items: BTreeMap<ObjectId, Item>,
    /// The layers that are revoked for each avatar, whether or not it is logged in.
    pub revoked: BTreeMap<ObjectId, Layers>,
}

/// One object in a backup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// Its state.
    pub object: Object,
    /// Avatars belong to their clients, so an import leaves them out.
    pub is_avatar: bool,
}

impl Item {
    /// Leaves out what ends with a player's session: its control, and its settings.
    pub fn new(mut object: Object, is_avatar: bool) -> Self {
        object.data.edit_extras(|extras| {
            extras.control = Control::new(None, extras.control.is_claimable, Version(0));
            extras.settings = ViewSettings::NONE;
        });
        Self { object, is_avatar }
    }
}

/// Repeats a request for half a minute while its region is stopped. A refused one did nothing.
async fn patiently<T>(request: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 0..30 {
        match request().await {
            Err(Error::Refused(Refusal::Unavailable)) => {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            outcome => return outcome,
        }
    }
    request().await
}
