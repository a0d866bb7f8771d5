//! A region's records by id.

use std::collections::BTreeMap;

use meridian_world::ObjectId;
use serde::{Deserialize, Serialize};

use crate::{
    record::Record,
    touched::{Likeness, Touched},
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordTable {
    pub records: BTreeMap<ObjectId, Record>,
    /// Present while the region keeps a journal.
    #[serde(skip)]
    touched: Option<Box<Touched>>,
}

impl RecordTable {
    pub(crate) fn get(&self, id: ObjectId) -> Option<&Record> {
        self.records.get(&id)
    }

    pub(crate) fn get_mut(&mut self, id: ObjectId) -> Option<&mut Record> {
        let record = self.records.get_mut(&id)?;
        self.touched.iter_mut().for_each(|it| it.note(id, record));
        Some(record)
    }

    pub(crate) fn get_or_insert_with(
        &mut self,
        id: ObjectId,
        new: impl Fn() -> Record,
    ) -> &mut Record {
        self.records.entry(id).or_insert_with(new);
        self.get_mut(id).expect("it has just been inserted")
    }

    pub(crate) fn insert(&mut self, id: ObjectId, record: Record) {
        match self.get_mut(id) {
            Some(old) => *old = record,
            None => _ = self.records.insert(id, record),
        }
    }

    pub(crate) fn remove(&mut self, id: ObjectId) -> Option<Record> {
        let record = self.records.remove(&id)?;
        self.touched.iter_mut().for_each(|it| it.note_removal(id, &record));
        Some(record)
    }

    pub(crate) fn retain(&mut self, mut is_kept: impl FnMut(ObjectId, &mut Record) -> bool) {
        self.records.retain(|&id, record| {
            let is_kept = is_kept(id, record);
            self.touched.iter_mut().filter(|_| !is_kept).for_each(|it| it.note_removal(id, record));
            is_kept
        });
    }

    /// Sets whether it notes which records are [`Touched`].
    pub(crate) fn watch(&mut self, is_on: bool) {
        self.touched = is_on.then(|| self.touched.take().unwrap_or_default());
    }

    pub(crate) fn note_stand_ins(&mut self, ids: &[ObjectId]) {
        self.touched.iter_mut().for_each(|it| it.note_stand_ins(ids));
    }

    pub(crate) fn pop_touched(&mut self) -> Option<(ObjectId, [Likeness; 2])> {
        self.touched.as_mut()?.pop(|id| self.records.get(&id))
    }
}

impl PartialEq for RecordTable {
    fn eq(&self, other: &Self) -> bool {
        self.records == other.records
    }
}

impl Eq for RecordTable {}
