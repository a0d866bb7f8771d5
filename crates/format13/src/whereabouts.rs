//! How a record is found again after it has moved.
//!
//! A region remembers where each record went until the id's home has been told. A home remembers
//! for good. So the pointers from a home always lead to the record, and ordinary moves never wait
//! for the home. An id is unused only if its home has neither its record nor a pointer, and nothing
//! but the record's return or a census removes a home's pointer.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{HashMap, Land, ObjectId, RegionId, Version};
use serde::{Deserialize, Serialize};

/// The record went to `region`, when its [progress](crate::record::Record::progress) was `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hint {
    pub region: RegionId,
    pub version: Version,
}

impl Hint {
    /// Whether it dates from before a forced recovery. No record leaves its home at version 0.
    pub(crate) fn is_doubted(self) -> bool {
        self.version == Version(0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub away: HashMap<ObjectId, Hint>,
    /// By home. An object that crosses many times between two reports is reported once.
    pub unreported: BTreeMap<RegionId, BTreeSet<ObjectId>>,
}

impl Whereabouts {
    /// Where to look for a record that isn't here.
    pub(crate) fn next_stop(&self, id: ObjectId, land: &Land) -> RegionId {
        self.away.get(&id).map_or_else(|| land.home_of(id), |hint| hint.region)
    }

    pub(crate) fn hint(&self, id: ObjectId) -> Option<Hint> {
        self.away.get(&id).copied()
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = ObjectId> {
        self.away.keys().copied()
    }

    pub(crate) fn len(&self) -> usize {
        self.away.len()
    }

    /// Gives back the memory of hints that have gone.
    pub(crate) fn shrink(&mut self) {
        self.away.shrink_to(2 * self.away.len());
    }

    /// A `home` that is given is [told](Self::tell) without more ado.
    pub(crate) fn departed(&mut self, id: ObjectId, hint: Hint, home: Option<RegionId>) {
        self.away.insert(id, hint);
        home.into_iter().for_each(|home| self.tell(id, home));
    }

    /// The next report to the id's `home` will say where its record went.
    pub(crate) fn tell(&mut self, id: ObjectId, home: RegionId) {
        self.unreported.entry(home).or_default().insert(id);
    }

    /// Undoes that.
    pub(crate) fn withhold(&mut self, id: ObjectId, home: RegionId) {
        let Some(ids) = self.unreported.get_mut(&home) else { return };
        ids.remove(&id);
        if ids.is_empty() {
            self.unreported.remove(&home);
        }
    }

    pub(crate) fn arrived(&mut self, id: ObjectId) {
        self.away.remove(&id);
    }

    pub(crate) fn homes_to_tell(&self) -> impl Iterator<Item = RegionId> {
        self.unreported.keys().copied()
    }

    pub(crate) fn take_report(&mut self, home: RegionId) -> Vec<(ObjectId, Hint)> {
        let ids = self.unreported.remove(&home).unwrap_or_default();
        ids.into_iter().filter_map(|id| Some((id, *self.away.get(&id)?))).collect()
    }

    /// At the home: reports from different regions come in any order. One of an id that isn't known
    /// to be away is out of date, unless the home has lost some of its past and it `may_be_new`.
    pub(crate) fn hear(&mut self, id: ObjectId, hint: Hint, may_be_new: bool) {
        if may_be_new {
            self.away.entry(id).or_insert(hint);
        }
        if let Some(known) = self.away.get_mut(&id).filter(|known| known.version < hint.version) {
            *known = hint;
        }
    }

    /// After a forced recovery any hint may lead to a record that is lost. A home keeps its own as
    /// guesses, which any report overrules, and all others go.
    pub(crate) fn doubt_all(&mut self, is_at_home: impl Fn(ObjectId) -> bool) {
        self.unreported.clear();
        self.away.retain(|&id, hint| {
            hint.version = Version(0);
            is_at_home(id)
        });
    }

    /// Forgets and returns the ids of which nothing has been heard since [`Self::doubt_all`].
    pub(crate) fn take_unclaimed(&mut self) -> BTreeSet<ObjectId> {
        self.away.extract_if(|_, hint| hint.is_doubted()).map(|(id, _)| id).collect()
    }

    /// The home has heard `hint`, so it can go, unless the record has since been here and left again.
    pub(crate) fn reported(&mut self, id: ObjectId, hint: Hint) {
        if self.away.get(&id) == Some(&hint) {
            self.away.remove(&id);
        }
    }
}
