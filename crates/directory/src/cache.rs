//! A server's own copy of the ledger, in its data folder.
//!
//! With it a server can start while the directory is down, and can give a directory back what it has lost.

use std::path::Path;

use meridian_placement::DataFolder;
use meridian_world::ServerId;
use serde::{Deserialize, Serialize};

use crate::{Error, Ledger, folder, tenure::Tenure};

const FILE: &str = "membership.json";

/// The last ledger that listed this very folder, and under which id.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Cache {
    pub id: ServerId,
    pub ledger: Ledger,
}

impl Cache {
    /// What the folder `data` remembers, if it is that of the server `name`. A folder from before
    /// folders had ids gets `new_folder`.
    pub fn load(data: &Path, name: &str, new_folder: u64) -> Result<Option<Self>, Error> {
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
        let Some(mut cache) = loaded else { return Ok(None) };
        let Self { id, ledger } = &mut cache;
        if ledger.id_of(name) != Some(*id) {
            let name = ledger.listings.get(id).map(|listing| listing.profile.name.clone());
            return Err(Error::OtherServer { id: *id, name: name.unwrap_or_default() });
        }
        if ledger.folder_of(*id).is_none() {
            // It gives way to any folder that a ledger names.
            ledger.tenures.insert(*id, Tenure::first(DataFolder { id: new_folder, since: 0 }));
            cache.save(data)?;
        }
        Ok(Some(cache))
    }

    pub fn save(&self, data: &Path) -> Result<(), Error> {
        folder::save(&data.join(FILE), self)
    }

    pub fn tenure(&self) -> Tenure {
        self.ledger.tenures[&self.id]
    }
}
