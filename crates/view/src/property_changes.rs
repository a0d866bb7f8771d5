//! When each property or garment last changed, so that a viewer is sent only those that it lacks.

use std::collections::BTreeMap;

use meridian_protocol::frame::Values;
use meridian_world::{Data, Extras, HashMap};

use crate::{Key, Step};

/// It has only the objects whose data last changed in nothing but those, as far as viewers can tell.
#[derive(Debug, Default)]
pub(crate) struct PropertyChanges(HashMap<Key, Changes>);

#[derive(Debug)]
struct Changes {
    /// When anything else in its data last changed, or 0.
    rest: Step,
    by_number: BTreeMap<u8, Step>,
}

impl PropertyChanges {
    /// Notes that an object's data changes in step `now`. It last did so in step `before`.
    pub fn note(&mut self, key: Key, [old, new]: [&Data; 2], [before, now]: [Step; 2]) {
        let rest = |data: &Data| Extras {
            properties: Default::default(),
            outfit: Default::default(),
            rules: Default::default(),
            ..data.extras().clone()
        };
        if old.bytes() != new.bytes() || rest(old) != rest(new) {
            return self.forget(key);
        }
        let fresh = || Changes { rest: before, by_number: BTreeMap::new() };
        let numbers = Values::differences(old.extras(), new.extras());
        self.0.entry(key).or_insert_with(fresh).by_number.extend(numbers.map(|it| (it, now)));
    }

    pub fn forget(&mut self, key: Key) {
        self.0.remove(&key);
    }

    /// The properties that have changed after step `since`, if nothing else in the data has.
    pub fn since(&self, key: Key, since: Step) -> Option<impl Iterator<Item = u8> + Clone> {
        let changes = self.0.get(&key).filter(|changes| changes.rest <= since)?;
        let changed = changes.by_number.iter().filter(move |(_, step)| **step > since);
        Some(changed.map(|(number, _)| *number))
    }
}
