//! The records that one step has touched, with what each was before. A [journal](crate::journal) is written from that.
//!
//! The table fills it in, since nothing can change a record but through the table. So no rule has to report what it does.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use meridian_world::{Object, ObjectId, Private, Properties, Version};

use crate::record::Record;

#[derive(Clone, Debug, Default)]
pub(crate) struct Touched {
    here: BTreeMap<ObjectId, Likeness>,
    /// Those that have left the table since, each before and after.
    gone: Vec<(ObjectId, [Likeness; 2])>,
    /// What is done to these shows once the real records have come back.
    stand_ins: BTreeSet<ObjectId>,
}

/// As much of a record as a journal tells. It shares the record's memory.
#[derive(Clone, Debug)]
pub(crate) struct Likeness {
    pub version: Version,
    pub is_live: bool,
    /// Its object, or else what is saved for its avatar, if anything is.
    object: Option<Object>,
    private: Option<Arc<Private>>,
}

impl Likeness {
    fn of(id: ObjectId, record: &Record) -> Self {
        let saved = || Object::logged_out(id, record.saved_rules(id));
        Self {
            version: record.version,
            is_live: record.body.is_some(),
            object: record.object(id).or_else(|| (!record.saved.is_empty()).then(saved)),
            private: record.saved.private_if_any().cloned(),
        }
    }

    pub(crate) fn revision(&self) -> u64 {
        self.private.as_ref().map_or(0, |it| it.revision)
    }

    pub(crate) fn private(&self) -> &Properties {
        self.private.as_ref().map_or(const { &Properties::NONE }, |it| &it.properties)
    }

    /// Without its private properties.
    pub(crate) fn live(&self) -> Option<&Object> {
        self.object.as_ref().filter(|_| self.is_live)
    }

    /// As a service would read it.
    pub(crate) fn into_object(mut self, id: ObjectId) -> Object {
        let object = self.object.take().unwrap_or_else(|| Object::logged_out(id, []));
        object.with_private(self.private())
    }
}

impl Touched {
    /// The record is about to be changed.
    pub(crate) fn note(&mut self, id: ObjectId, record: &Record) {
        if !self.stand_ins.contains(&id) {
            self.here.entry(id).or_insert_with(|| Likeness::of(id, record));
        }
    }

    pub(crate) fn note_removal(&mut self, id: ObjectId, record: &Record) {
        self.stand_ins.remove(&id);
        self.gone.extend(self.here.remove(&id).map(|it| (id, [it, Likeness::of(id, record)])));
    }

    pub(crate) fn note_stand_ins(&mut self, ids: &[ObjectId]) {
        self.stand_ins.extend(ids);
    }

    /// Takes one record's states before and after the step. All replicas take them in the same order.
    pub(crate) fn pop<'a>(
        &mut self,
        find: impl Fn(ObjectId) -> Option<&'a Record>,
    ) -> Option<(ObjectId, [Likeness; 2])> {
        self.gone.pop().or_else(|| {
            let (id, before) = self.here.pop_first()?;
            let record = find(id).expect("a removal is noted");
            Some((id, [before, Likeness::of(id, record)]))
        })
    }
}
