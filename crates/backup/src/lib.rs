//! Backs up and restores a live world, as an ordinary client. `docs/operating/backups.md` has the format.

mod area;
mod assembly;
mod backup;
mod baseline;
mod cut;
mod deals;
mod demolition;
mod depths;
mod export;
mod file;
#[cfg(test)]
mod fuzz;
mod import;
mod item;
mod line;
mod missing_rules;
mod pipeline;
mod replacement;
mod rules;
mod salvage;
mod scope;
mod sorter;

use std::collections::{BTreeMap, BTreeSet};

pub use backup::Backup;
pub use baseline::Baseline;
pub use export::{ExportError, export};
pub use file::FileError;
pub use import::{Import, ImportError, Imported, import, list_ids};
pub use item::Item;
pub use line::FORMAT;
use meridian_world::{Area, HashMap, Layers, ObjectId, RegionId, Stamp};
pub use replacement::{Preview, Replaced, Replacement};
pub use rules::Rules;
pub use salvage::Salvage;
pub use scope::Scope;
pub use sorter::TempFileError;

/// The layers that are revoked for each avatar, whether or not it is logged in.
pub type Revoked = BTreeMap<ObjectId, Layers>;

/// A world's objects, each once, in order of id. A large one is kept in a temporary file.
pub struct Export {
    items: sorter::Sorted<Item>,
    revoked: Revoked,
    rules: Rules,
    /// Unless it has the whole world.
    area: Option<Area>,
    /// As in [`Backup`].
    lacks_regions: BTreeSet<RegionId>,
    /// If it was taken from a live world: what tells each region's rulings in it from later ones.
    ruled_until: HashMap<RegionId, Stamp>,
    /// It was taken from servers that count a region's objects, as earlier releases don't.
    is_counted: bool,
}

impl Export {
    fn of(items: sorter::Sorter<Item>) -> Self {
        let (revoked, rules, area, lacks_regions, ruled_until, is_counted) = Default::default();
        Self { items: items.finish(), revoked, rules, area, lacks_regions, ruled_until, is_counted }
    }

    /// How many objects it has.
    pub fn objects(&self) -> usize {
        self.items.len()
    }

    /// Brings all of it into memory.
    pub fn load(self) -> Result<Backup, TempFileError> {
        let (mut items, mut reader) = (BTreeMap::new(), self.items.reader()?);
        while let Some(item) = reader.next()? {
            items.insert(item.object.id, item);
        }
        Ok(Backup {
            items,
            revoked: self.revoked,
            rules: self.rules,
            lacks_regions: self.lacks_regions,
        })
    }
}
