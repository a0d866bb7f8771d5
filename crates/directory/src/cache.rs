//! A server's own copy of the ledger, in its data folder.
//!
//! With it a server can start while the directory is down, and an operator can restore a lost directory.

use std::path::Path;

use meridian_world::{ServerId, World};
use serde::{Deserialize, Serialize};

use crate::{Error, Ledger, document, folder, tenure::Tenure};

const FILE: &str = "membership.json";

/// The world that the server's folder `data` belongs to, if it still says so.
pub fn world_of_folder(data: &Path) -> Option<World> {
    let (cache, _) = folder::load::<Cache>(&data.join(FILE)).ok()??;
    Some(cache.ledger.world)
}

/// The name of the server whose folder `data` is, if it still says so.
pub fn name_of_folder(data: &Path) -> Option<String> {
    let (mut cache, _) = folder::load::<Cache>(&data.join(FILE)).ok()??;
    Some(cache.ledger.listings.remove(&cache.id)?.profile.name)
}

/// The format of the ledger in the server's folder `data`, if it has one that can be read.
pub fn ledger_format_of_folder(data: &Path) -> Option<u32> {
    let (_, format) = folder::load::<Cache>(&data.join(FILE)).ok()??;
    Some(format.0)
}

/// The last ledger that listed this very folder, and under which id.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Cache {
    pub id: ServerId,
    pub ledger: Ledger,
}

impl Cache {
    /// What the folder `data` remembers, if it is that of the server `name`.
    pub fn load(data: &Path, name: &str) -> Result<Option<Self>, Error> {
        let path = data.join(FILE);
        let take_over = |(Self { id, ledger }, format)| {
            Ok(Self { id, ledger: ledger.take_over(&path.to_string_lossy(), format)? })
        };
        let loaded = match folder::load(&path).and_then(|it| it.map(take_over).transpose()) {
            Err(Error::Damaged { what, problem }) => {
                tracing::warn!("{what} is damaged ({problem}); the directory will replace it");
                None
            }
            loaded => loaded?,
        };
        let Some(cache) = loaded else { return Ok(None) };
        let Self { id, ledger } = &cache;
        if ledger.id_of(name) != Some(*id) {
            let name = ledger.listings.get(id).map(|listing| listing.profile.name.clone());
            return Err(Error::OtherServer { id: *id, name: name.unwrap_or_default() });
        }
        Ok(Some(cache).filter(|it| it.ledger.tenures.contains_key(&it.id)))
    }

    /// Whether an older release wrote the one in the folder `data`.
    pub fn is_older(data: &Path) -> bool {
        ledger_format_of_folder(data).is_some_and(|format| format < document::FORMAT.0)
    }

    pub fn save(&self, data: &Path) -> Result<(), Error> {
        folder::save(&data.join(FILE), self)
    }

    pub fn tenure(&self) -> &Tenure {
        &self.ledger.tenures[&self.id]
    }
}
