//! Backs up and restores a live world, as an ordinary client. `docs/operations.md` has the format.

mod export;
mod file;
mod import;

use std::collections::BTreeMap;

pub use export::export;
pub use file::FileError;
pub use import::{ImportError, Imported, import};
use meridian_world::{Object, ObjectId};

/// A world's objects, each once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backup {
    /// In order of id.
    pub items: BTreeMap<ObjectId, Item>,
}

/// One object in a backup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// Its state.
    pub object: Object,
    /// Avatars belong to their clients, so an import leaves them out.
    pub is_avatar: bool,
}
