//! Backs up and restores a live world, as an ordinary client. `docs/operating/backups.md` has the format.

mod area;
mod assembly;
mod backup;
mod baseline;
mod cut;
mod deals;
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
mod rollback;
mod rules;
mod salvage;
mod skipped;
mod sorter;

use std::collections::{BTreeMap, BTreeSet};

pub use backup::Backup;
pub use baseline::Baseline;
pub use export::{ExportError, export};
pub use file::FileError;
pub use import::{Import, ImportError, Imported, import, list_ids};
pub use item::Item;
pub use line::FORMAT;
use meridian_world::{Area, HashMap, Layers, ObjectId, Parcel, RegionId, Stamp, Version};
pub use rollback::{Doubt, Plan, Rollback, RolledBack, Scope, Step, Target, Verb};
pub use rules::Rules;
pub use salvage::{Salvage, Salvaged};
pub use skipped::Skipped;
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
    /// As in [`Backup`].
    newest_life: Option<Version>,
    /// Its file doesn't say that it has all of its world, so an earlier release may have salvaged it.
    is_unmarked: bool,
    /// The [checksums](checksum) of the world's parcels that overlap its own, but reach out of its `area`.
    parcels_around: BTreeSet<u32>,
    /// If it was taken from a live world: what tells each region's rulings in it from later ones.
    ruled_until: HashMap<RegionId, Stamp>,
}

/// How much of its world a backup has.
#[derive(Clone, Copy)]
enum Coverage {
    Whole,
    /// It seems whole, but may lack objects. With the newest life that it has.
    Unmarked(Version),
    /// With the newest life in all of that world, if it is known.
    Part(Option<Version>),
}

fn checksum(value: &impl serde::Serialize) -> u32 {
    crc32fast::hash(&postcard::to_allocvec(value).expect("it is plain data"))
}

impl Export {
    fn of(items: sorter::Sorter<Item>) -> Self {
        let (revoked, rules, area, lacks_regions, newest_life, parcels_around, ruled_until) =
            Default::default();
        Self {
            items: items.finish(),
            revoked,
            rules,
            area,
            lacks_regions,
            newest_life,
            is_unmarked: false,
            parcels_around,
            ruled_until,
        }
    }

    fn of_items<'a>(items: impl Iterator<Item = &'a Item>) -> Result<Self, TempFileError> {
        let mut sorter = sorter::Sorter::new();
        for item in items {
            sorter.push(item.object.id.0, item)?;
        }
        Ok(Self::of(sorter))
    }

    fn coverage(&self) -> Coverage {
        match self.area.is_none() && self.lacks_regions.is_empty() && self.newest_life.is_none() {
            true => Coverage::Whole,
            false => Coverage::Part(self.newest_life),
        }
    }

    /// Whether its world had just this parcel, as far as it knows.
    fn knows_parcel(&self, parcel: &Parcel) -> bool {
        self.rules.has_parcel(parcel) || self.parcels_around.contains(&checksum(parcel))
    }

    /// How many objects it has.
    pub fn objects(&self) -> usize {
        self.items.len()
    }

    /// If it was salvaged: the regions of which there was no whole copy.
    pub fn lacks_regions(&self) -> &BTreeSet<RegionId> {
        &self.lacks_regions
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
            newest_life: self.newest_life,
        })
    }
}
