//! The world as it was read back from the regions.

use std::collections::BTreeMap;

use meridian_world::{HashSet, ObjectId, RegionId};

use crate::{History, HistoryError, Promise, findings::Findings, line::UNKNOWN_WORD, spans::NEVER};

#[derive(Clone, Copy, Debug)]
pub(super) struct Record {
    pub region: RegionId,
    pub version: u64,
    pub fingerprint: u32,
    /// If not, the region has handed it off and is waiting to hear that it arrived.
    pub is_owned: bool,
}

pub(super) struct Stored {
    records: BTreeMap<ObjectId, Record>,
    regions: HashSet<RegionId>,
    is_whole: bool,
}

impl Stored {
    pub fn read(history: &History, findings: &mut Findings) -> Result<Self, HistoryError> {
        let mut stored =
            Self { records: BTreeMap::new(), regions: HashSet::default(), is_whole: true };
        for log in history.logs_of("stored") {
            let mut region = None;
            log.read(|word, line| {
                match word {
                    b"region" => {
                        let is_new =
                            stored.regions.insert(*region.insert(RegionId(line.number()?)));
                        is_new.then_some(()).ok_or("this region was read back already")?;
                    }
                    b"owned" | b"departed" => {
                        let region = region.ok_or("no line has named the region yet")?;
                        let (id, version) = (ObjectId(line.number()?), line.number()?);
                        let (fingerprint, is_owned) = (line.number()?, word == b"owned");
                        stored.add(id, Record { region, version, fingerprint, is_owned }, findings);
                    }
                    _ => return Err(UNKNOWN_WORD),
                }
                Ok(())
            })?;
        }
        for region in history.run.world.land.regions().filter(|it| !stored.regions.contains(it)) {
            stored.is_whole = false;
            findings
                .broke(Promise::Diverged, NEVER, || format!("region {region} was not read back"));
        }
        Ok(stored)
    }

    fn add(&mut self, id: ObjectId, new: Record, findings: &mut Findings) {
        let old = self.records.entry(id).or_insert(Record { is_owned: false, ..new });
        if old.is_owned && new.is_owned {
            findings.broke(Promise::TwoOwners, NEVER, || {
                format!(
                    "{id} is owned by region {} at version {}, and by region {} at version {}",
                    old.region, old.version, new.region, new.version
                )
            });
        }
        if (new.is_owned, new.version) > (old.is_owned, old.version) {
            *old = new;
        }
    }

    /// Whether every region was read back.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub fn has(&self, region: RegionId) -> bool {
        self.regions.contains(&region)
    }

    pub fn get(&self, id: ObjectId) -> Option<Record> {
        self.records.get(&id).copied()
    }

    pub fn ids(&self) -> impl Iterator<Item = ObjectId> {
        self.records.keys().copied()
    }
}
