//! A scan that is made a part at a time, while entries go on being applied.
//!
//! As in a [snapshot](crate::snapshot), a record is read either when its turn comes or just before it first changes.
//! So the scan is still the region at one moment.

use std::ops::Range;

use meridian_world::{HashMap, Object, ObjectId};

use crate::{Contents, Transition, record_table::Records, snapshot::PART_RECORDS};

#[derive(Clone, Debug)]
pub(crate) struct PartialScan {
    contents: Contents,
    /// For each position that held a record at the start, whether that has yet to be read.
    is_owed: Vec<bool>,
    /// Where the next part begins.
    next: usize,
    /// By their parents, which must come first. Those of so many of the owned objects have been listed.
    children: HashMap<ObjectId, Vec<Object>>,
    parents_done: usize,
}

impl PartialScan {
    /// For a table of so many `records`, in a region that has these `others` besides.
    pub fn new(mut others: Contents, records: usize) -> Self {
        others.owned.reserve(records);
        let (next, children, parents_done) = Default::default();
        Self { contents: others, is_owed: vec![true; records], next, children, parents_done }
    }

    /// The records at these positions are about to be changed, moved or removed.
    #[inline(never)]
    pub fn keep(&mut self, records: &Records, positions: Range<usize>) {
        let owed = self.is_owed.get_mut(positions.start..).unwrap_or_default();
        for (is_owed, &(id, ref record)) in owed.iter_mut().zip(records.within(positions)) {
            if !std::mem::take(is_owed) {
                continue;
            }
            let object = self.contents.note_object(record.arrival(id, None));
            match record.parent() {
                Some(parent) => self.children.entry(parent).or_default().extend(object),
                None => self.contents.owned.extend(object),
            }
            self.contents.revoked.extend(record.saved.layers().map(|it| (id, it.clone())));
            self.contents.rules.extend(record.saved_rules(id));
        }
    }

    /// Does the next part. Returns how many records that was for, and whether it was the last.
    pub fn advance(&mut self, records: &Records) -> (usize, bool) {
        let part = self.next..self.is_owed.len().min(self.next + PART_RECORDS);
        self.next = part.end;
        self.keep(records, part.clone());
        let (mut count, owned) = (part.len(), &mut self.contents.owned);
        while count < PART_RECORDS && !self.children.is_empty() {
            let Some(parent) = owned.get(self.parents_done) else { return (count, true) };
            let children = self.children.remove(&parent.id).unwrap_or_default();
            (count, self.parents_done) = (count + 1 + children.len(), self.parents_done + 1);
            owned.extend(children);
        }
        (count, self.next == self.is_owed.len() && self.children.is_empty())
    }

    /// Does all the parts that are left.
    pub fn finish(mut self, records: &Records) -> Contents {
        while !self.advance(records).1 {}
        self.contents
    }
}

impl Contents {
    /// Returns the object that has arrived, if any has, and lists it if it is an avatar.
    pub(crate) fn note_object(&mut self, arrival: Transition) -> Option<Object> {
        let Transition { id, version, after, private, .. } = arrival;
        let (pose, data) = after?;
        self.avatars.extend(data.extras().is_avatar.then_some(id));
        let object = Object { id, version, pose, data: data.clone() };
        Some(match private {
            Some(it) => object.with_private(&it.properties),
            None => object,
        })
    }
}
