//! A mark on a log that holds the only copy of some region.
//!
//! The map can't say so. After a forced recovery, or while a world of one server grows, it names
//! copies that don't exist yet. The log itself says who votes, but that is needed just when the
//! log can't be read. So the answer is kept beside it, as an empty file.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use meridian_world::{HashMap, Land, RegionId};

use crate::{
    entry::Payload,
    record::{Base, Record},
};

const NAME: &str = "only-copy";

/// The regions that have one voter. For each, the entry that will add a second, if there is one.
#[derive(Default)]
pub(super) struct LoneRegions(HashMap<RegionId, Option<u64>>);

impl LoneRegions {
    /// Takes each record, in the order written.
    pub fn follow(&mut self, Record { region, header, base, entries }: &Record) {
        if region.0 >= Land::MAX_REGIONS {
            // A copy that a recovery passed over takes no part in anything.
            return;
        }
        match base {
            Base::Earlier => {}
            Base::Part(..) => return,
            Base::Snapshot(base) | Base::LastPart(_, base) if base.voters.len() == 1 => {
                _ = self.0.insert(*region, None)
            }
            Base::Snapshot(_) | Base::LastPart(..) | Base::Nothing => _ = self.0.remove(region),
        }
        for entry in entries {
            let index = entry.position.index;
            if let Some(joining) = self.0.get_mut(region) {
                joining.take_if(|overwritten| *overwritten >= index);
            }
            match (&entry.payload, self.0.get_mut(region)) {
                (Payload::Voters(voters), _) if voters.len() == 1 => {
                    self.0.insert(*region, None);
                }
                (Payload::Voters(_), Some(joining)) => _ = joining.get_or_insert(index),
                _ => {}
            }
        }
        // A lone voter commits the entry that adds a second by itself. The next one takes both.
        if self.0.get(region).copied().flatten().is_some_and(|index| index < header.commit) {
            self.0.remove(region);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub(super) struct Mark {
    file: PathBuf,
    is_set: bool,
}

impl Mark {
    pub fn of(log: &Path) -> Self {
        let file = log.join(NAME);
        Self { is_set: file.exists(), file }
    }

    pub fn is_set(&self) -> bool {
        self.is_set
    }

    pub fn set(&mut self, is_set: bool) -> io::Result<()> {
        if is_set == self.is_set {
            return Ok(());
        } else if is_set {
            fs::File::create(&self.file)?;
        } else {
            fs::remove_file(&self.file)?;
        }
        // It has no contents, so its name is all that must be synced.
        self.file.parent().map_or(Ok(()), meridian_files::sync_folder)?;
        self.is_set = is_set;
        Ok(())
    }
}
