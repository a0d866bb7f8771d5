//! The children that have lately come off their parents, in the order in which the mirror heard of that.
//!
//! The mirror has only newest states, but a subscriber may be [shown an older one](crate::last_states) of a parent.
//! This log says which children that parent still had then, and where the others had gone.

use std::{
    collections::{VecDeque, hash_map::Entry},
    ops::RangeInclusive,
};

use meridian_feed::Observation;
use meridian_region::{Emitted, Line, Origin};
use meridian_world::{EventOrder, HashMap, MAX_GROUP_DEPTH, Object, ObjectId, Version};

use crate::{Key, Step, View, event_log::Logged, objects::LINGER};

/// A child that comes back is sought among so many. If it is missed, a prelude only sends its news needlessly.
const RECENT_PARTINGS: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct PartingLog {
    partings: VecDeque<Parting>,
    /// How many have been forgotten.
    first: u64,
    /// The numbers of each child's, in order.
    by_child: HashMap<ObjectId, VecDeque<u64>>,
    /// The first state that each such child had in its next place, with those of its ancestors, as a silent event.
    landings: VecDeque<Logged>,
}

#[derive(Debug)]
struct Parting {
    came: Step,
    child: ObjectId,
    /// The versions that it is known to have had on that parent, unless it has come back as it was.
    versions: Option<RangeInclusive<Version>>,
    /// This says nothing of when it came off, since it had set out or been unlisted before.
    is_late: bool,
    /// The state in which it went out of the mirror's reach, with all that it carried, if that is how it parted.
    departure: Option<Observation>,
}

impl PartingLog {
    /// How many there have ever been.
    pub fn end(&self) -> u64 {
        self.first + self.partings.len() as u64
    }

    fn push(&mut self, parting: Parting) {
        let number = self.end();
        self.by_child.entry(parting.child).or_default().push_back(number);
        self.partings.push_back(parting);
    }

    /// After how many partings a `child` had left the parent that it had at this version, if the log says.
    pub fn left_after(&self, child: ObjectId, version: Version) -> Option<u64> {
        self.by_child.get(&child)?.iter().find_map(|&number| {
            let Parting { versions, is_late, .. } = &self.partings[(number - self.first) as usize];
            versions.as_ref()?.contains(&version).then_some(if *is_late { 0 } else { number + 1 })
        })
    }

    /// The first state after this `version` in which a `child` came off and went out of reach.
    pub fn departure_after(&self, child: ObjectId, version: Version) -> Option<Observation> {
        let numbers = self.by_child.get(&child)?.iter();
        let partings = numbers.map(|number| &self.partings[(number - self.first) as usize]);
        partings.filter_map(|it| it.departure).find(|it| it.version > version)
    }

    /// Those that have come since step `then`.
    pub fn landings_since(&self, then: Step) -> impl Iterator<Item = &Logged> {
        self.landings.range(self.landings.partition_point(|it| it.came <= then)..)
    }

    pub fn forget_old(&mut self, now: Step) {
        while let Some(oldest) = self.partings.pop_front_if(|it| it.came + LINGER < now) {
            self.first += 1;
            if let Entry::Occupied(mut numbers) = self.by_child.entry(oldest.child) {
                numbers.get_mut().pop_front();
                if numbers.get().is_empty() {
                    numbers.remove();
                }
            }
        }
        while self.landings.pop_front_if(|it| it.came + LINGER < now).is_some() {}
    }
}

impl View {
    /// A child is about to come off, as far as the mirror knows.
    pub(crate) fn log_parting(&mut self, key: Key, departure: Option<Observation>) {
        let Object { id, version, ref data, .. } = self.objects.entry(key).object;
        let Some(parent) = data.parent() else { return };
        let is_late = self.get(parent).is_some() && !self.groups.lists(parent, id)
            || self.groups.awaited_since(key).is_some();
        let versions = Some(self.objects.attached(key)..=version);
        let parting = Parting { came: self.now + 1, child: id, versions, is_late, departure };
        self.partings.push(parting);
    }

    /// An object has come from another parent, or back. Nothing is logged if the mirror can't place it.
    pub(crate) fn log_landing(&mut self, key: Key) {
        let Some(pose) = self.objects.placed(key, &self.index) else { return };
        let (entry, objects) = (self.objects.entry(key), &self.objects);
        let same = (entry.object.id, Some(&entry.object.version));
        let recent = self.partings.partings.iter_mut().rev().take(RECENT_PARTINGS);
        recent
            .filter(|it| (it.child, it.versions.as_ref().map(|all| all.end())) == same)
            .for_each(|it| it.versions = None);
        let keys = Vec::from_iter(self.index.upward(key).take(MAX_GROUP_DEPTH + 1));
        let origin = Origin {
            version: entry.object.version,
            line: Line(keys.iter().map(|&it| objects.entry(it).object.clone()).collect()),
            riders: Vec::new(),
            lives: keys.iter().map(|&it| objects.created(it)).collect(),
        };
        let event = Emitted {
            order: EventOrder { stamp: entry.source.stamp, index: 0 },
            pose,
            layer: self.index.layer(key),
            group: None,
            payload: Default::default(),
            radius_mm: None,
            origin,
            stands_for: 0,
        };
        let landing = self.logged(entry.object.id, 0, event, false);
        self.partings.landings.push_back(Logged { is_silent: true, ..landing });
    }
}
