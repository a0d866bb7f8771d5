//! The mirrored objects, by key. An object's key is also its handle in frames.

use std::collections::VecDeque;

use meridian_protocol::frame::Drift;
use meridian_world::{Data, HashMap, Object, ObjectId, Pose, Version};

use crate::{Key, Source, Step, records::History};

/// How long a removed object keeps its key, in case it comes back before a viewer has noticed.
pub(crate) const LINGER: Step = 256;

#[derive(Debug)]
pub(crate) struct Entry {
    pub object: Object,
    pub source: Source,
    pub history: History,
    /// Its data has been as it is since this version, if not before.
    pub data_version: Version,
    /// When its key was given to its id.
    pub born: Step,
    pub removed: Option<Step>,
}

impl Entry {
    /// Moves on to a newer version. Returns how far, and whether the data has changed.
    pub fn change(&mut self, version: Version, pose: Pose, data: Option<Data>) -> (Drift, bool) {
        let drift = Drift::between(&self.object, version, &pose);
        let has_skipped = version > self.object.version.next();
        (self.object.version, self.object.pose) = (version, pose);
        let Some(data) = data else { return (drift, false) };
        let is_new = data != self.object.data;
        // A skipped version may have had other data, and another server may have sent it.
        if is_new || has_skipped {
            (self.object.data, self.data_version) = (data, version);
        }
        (drift, is_new)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Objects {
    entries: Vec<Entry>,
    /// Those that linger too.
    keys: HashMap<ObjectId, Key>,
    lingering: VecDeque<(Step, Key)>,
    free: Vec<Key>,
}

impl Objects {
    #[inline]
    pub fn entry(&self, key: Key) -> &Entry {
        &self.entries[key as usize]
    }

    #[inline]
    pub fn entry_mut(&mut self, key: Key) -> &mut Entry {
        &mut self.entries[key as usize]
    }

    /// The key of an object that is in the mirror. A `guess` that is right spares a search.
    #[inline]
    pub fn find(&self, id: ObjectId, guess: Option<Key>) -> Option<Key> {
        let is_right = |&key: &Key| {
            let entry = self.entry(key);
            entry.object.id == id && entry.removed.is_none()
        };
        guess.filter(is_right).or_else(|| self.keys.get(&id).copied().filter(is_right))
    }

    /// Takes back an object that still lingers, as it was.
    pub fn revive(&mut self, id: ObjectId) -> Option<Key> {
        let key = *self.keys.get(&id)?;
        self.entry_mut(key).removed = None;
        Some(key)
    }

    pub fn add(&mut self, object: Object, source: Source, now: Step) -> Key {
        let key = self.free.pop().unwrap_or(self.entries.len() as Key);
        self.keys.insert(object.id, key);
        let (history, data_version) = (History::default(), object.version);
        let entry = Entry { object, source, history, data_version, born: now, removed: None };
        match self.entries.get_mut(key as usize) {
            Some(place) => *place = entry,
            None => self.entries.push(entry),
        }
        key
    }

    pub fn remove(&mut self, key: Key, now: Step) {
        if self.entry_mut(key).removed.replace(now).is_none() {
            self.lingering.push_back((now, key));
        }
    }

    pub fn free_old_keys(&mut self, now: Step) {
        while let Some((then, key)) = self.lingering.pop_front_if(|(then, _)| now - *then >= LINGER)
        {
            let entry = &mut self.entries[key as usize];
            // It may have been revived and removed again, even in the same step.
            if entry.removed == Some(then) && self.keys.remove(&entry.object.id).is_some() {
                entry.object.data = Data::default();
                self.free.push(key);
            }
        }
    }
}
