//! A data folder's memory that a peer has told of a forced recovery which its directory doesn't list.
//!
//! Without it, a restart out of that peer's reach would bring copies back to life that were given up.

use std::{fs, io, path::Path};

use meridian_placement::{Halt, Identity};
use meridian_world::ServerId;

use crate::{Error, folder};

const FILE: &str = "passed-over";

pub(crate) fn load(data: &Path) -> Result<Option<Halt>, Error> {
    let saved = folder::load(&data.join(FILE))?;
    Ok(saved.map(|((server, identity), _)| Halt::PassedOver { server, identity }))
}

pub(crate) fn save(data: &Path, server: ServerId, identity: Identity) -> Result<(), Error> {
    folder::save(&data.join(FILE), &(server, identity))
}

pub(crate) fn forget(data: &Path) -> Result<(), Error> {
    let path = data.join(FILE);
    match fs::remove_file(&path).and_then(|()| meridian_files::sync_folder(data)) {
        Err(problem) if problem.kind() != io::ErrorKind::NotFound => {
            Err(Error::file(&path)(problem))
        }
        _ => Ok(()),
    }
}
