//! The events that the caller has yet to take. Only each region's own need their order.

use std::collections::{BTreeMap, VecDeque};

use meridian_world::{HashMap, RegionId};

use crate::Event;

#[derive(Default)]
pub(crate) struct Events {
    /// Each after its number. They are numbered as they come.
    by_region: HashMap<RegionId, VecDeque<(u64, Event)>>,
    /// The regions that have any, by the numbers of their oldest.
    firsts: BTreeMap<u64, RegionId>,
    next_number: u64,
}

impl Events {
    pub fn push(&mut self, event: Event) {
        let (region, number) = (event.region(), self.next_number);
        self.next_number += 1;
        let queue = self.by_region.entry(region).or_default();
        if queue.is_empty() {
            self.firsts.insert(number, region);
        }
        queue.push_back((number, event));
    }

    /// The regions that have any, from the one that has waited longest.
    pub fn regions(&self) -> impl Iterator<Item = RegionId> {
        self.firsts.values().copied()
    }

    pub fn of(&self, region: RegionId) -> impl Iterator<Item = &Event> {
        self.by_region.get(&region).into_iter().flatten().map(|(_, event)| event)
    }

    pub fn pop(&mut self, region: RegionId) -> Option<Event> {
        self.change(region, VecDeque::pop_front)?.map(|(_, event)| event)
    }

    /// Drops any that are equal to `event`.
    pub fn withdraw(&mut self, event: &Event) {
        self.change(event.region(), |queue| queue.retain(|(_, it)| it != event));
    }

    fn change<T>(
        &mut self,
        region: RegionId,
        change: impl FnOnce(&mut VecDeque<(u64, Event)>) -> T,
    ) -> Option<T> {
        let queue = self.by_region.get_mut(&region)?;
        self.firsts.remove(&queue.front()?.0);
        let result = change(queue);
        self.firsts.extend(queue.front().map(|(number, _)| (*number, region)));
        Some(result)
    }
}
