//! The numbered channels through which records move between regions.
//!
//! Ownership moves at the one moment when the source commits a handoff to its outbox. All the rest
//! is delivery: the source's owner, whoever that is, resends until the target says that it has
//! admitted the handoff, and the target admits each number once. There is no abort.
//!
//! A forced recovery begins a new [epoch](crate::census), in which every channel starts afresh.
//! Its numbers start from the epoch's own, so they never go back and are never used twice.

use std::collections::{BTreeMap, VecDeque};

use meridian_world::{Land, ObjectId, RegionId, Stamp, Version};
use serde::{Deserialize, Serialize};

use crate::{
    Departure, Operation, Request, Transition, census::Doubtful, format1, group::Group,
    record::Record, whereabouts::Hint,
};

/// Keeps a backlog from becoming one huge log entry at the target.
const MAX_SHIPMENT_RECORDS: usize = 4096;
/// More than any channel will ever carry, and far from overflowing.
pub(crate) const MAX_HANDOFFS: u64 = 1 << 62;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Handoff {
    Record {
        id: ObjectId,
        record: Box<Record>,
        departed: Stamp,
    },
    Hints(Vec<(ObjectId, Hint)>),
    /// For the id's home to keep or drop, in a census.
    Doubtful(ObjectId, Doubtful),
    /// All of the home's records that the source held as the epoch began. It follows the doubtful ones.
    Claims(Vec<(ObjectId, Hint)>),
    Group {
        group: Group,
        departed: Stamp,
        /// Present if the group is not sent to stay, but for one of its objects to find a parent.
        visit: Option<Box<Visit>>,
    },
}

/// A change that travels with its object to the region of the parent that it names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Visit {
    pub request: Request,
    /// When its batch was sent.
    pub sent: Stamp,
    /// For a creation: no earlier record of the id ended at a higher version.
    pub collected: Version,
    hops_left: u8,
}

impl Visit {
    /// Two groups that each look for a parent in the other pass each other on the way. They are
    /// allowed one more hop or three, as if by a coin, so that one soon goes back and is found.
    pub fn new(request: Request, sent: Stamp, collected: Version) -> Self {
        let Operation::Change { change, .. } = &request.operation else { unreachable!() };
        let stir = |it: u64| (it ^ it >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hops_left = 1 + 2 * (stir(stir(change.id.0) ^ sent.0) >> 63) as u8;
        Self { request, sent, collected, hops_left }
    }

    /// The same visit to one more region, if it may go on.
    pub fn next_hop(&self) -> Option<Self> {
        Some(Self { hops_left: self.hops_left.checked_sub(1)?, ..self.clone() })
    }

    fn fits(&self, Group(members): &Group, land: &Land) -> bool {
        let Operation::Change { change, .. } = &self.request.operation else { return false };
        self.request.operation.fits(land) && members.iter().any(|(id, _)| *id == change.id)
    }
}

/// A run of handoffs from one outbox.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shipment {
    pub(crate) source: RegionId,
    /// The source's own, which is how others hear that it was recovered.
    pub(crate) lineage: u64,
    pub(crate) epoch: u64,
    first: u64,
    handoffs: Vec<Handoff>,
}

impl Shipment {
    /// The sequence number after this shipment's last.
    pub fn end(&self) -> u64 {
        self.first + self.handoffs.len() as u64
    }

    pub(crate) fn fits(&self, land: &Land) -> bool {
        let fits = |handoff: &Handoff| match handoff {
            Handoff::Record { record, .. } | Handoff::Doubtful(_, Doubtful { record, .. }) => {
                record.fits(land) && !record.is_in_group()
            }
            Handoff::Group { group, visit, .. } => {
                group.fits(land) && visit.as_ref().is_none_or(|visit| visit.fits(group, land))
            }
            Handoff::Hints(hints) | Handoff::Claims(hints) => {
                hints.iter().all(|(_, hint)| land.has(hint.region))
            }
        };
        land.has(self.source)
            && self.first.max(self.lineage) < MAX_HANDOFFS
            && self.handoffs.iter().all(fits)
    }
}

/// What became of a shipment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// At least one handoff was new.
    Admitted,
    /// It had all come before. A new owner resends its whole outbox, so this is harmless.
    Repeat,
    /// An earlier handoff is still missing, so nothing was admitted.
    Gap,
}

/// Handoffs that their targets have not yet confirmed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Outbox {
    epoch: u64,
    /// The number of the first handoff that each target has not confirmed.
    confirmed: BTreeMap<RegionId, u64>,
    /// Only targets with something waiting have a queue.
    waiting: BTreeMap<RegionId, VecDeque<Handoff>>,
    /// How many of the waiting handoffs are [`Handoff::Claims`].
    claims: usize,
}

impl Outbox {
    pub fn starting_at(epoch: u64) -> Self {
        Self { epoch, ..Self::default() }
    }

    /// The records in it, each of which may or may not have been admitted.
    pub fn unpack(self, land: &Land) -> Vec<(ObjectId, Doubtful)> {
        let doubt = |(id, record)| (id, Doubtful { record, is_from_old_copy: false });
        let unpack = |handoff| match handoff {
            Handoff::Record { id, record, .. } => vec![doubt((id, record))],
            Handoff::Group { group, .. } => {
                group.dissolve(land).into_iter().map(|(id, it)| doubt((id, it.into()))).collect()
            }
            Handoff::Doubtful(id, doubtful) => vec![(id, doubtful)],
            Handoff::Hints(_) | Handoff::Claims(_) => Vec::new(),
        };
        self.waiting.into_values().flatten().flat_map(unpack).collect()
    }

    pub fn confirmed(&self, target: RegionId) -> u64 {
        self.confirmed.get(&target).copied().unwrap_or(self.epoch)
    }

    /// The number that the next handoff for `target` will get.
    pub fn next_sequence(&self, target: RegionId) -> u64 {
        self.confirmed(target) + self.waiting.get(&target).map_or(0, VecDeque::len) as u64
    }

    pub fn post(&mut self, target: RegionId, handoff: Handoff) {
        self.claims += usize::from(matches!(handoff, Handoff::Claims(_)));
        self.waiting.entry(target).or_default().push_back(handoff);
    }

    /// Removes and returns the handoffs numbered below `admitted`.
    pub fn confirm(&mut self, target: RegionId, admitted: u64) -> Vec<Handoff> {
        // Any other number is a repeat, or belongs to another epoch.
        if admitted <= self.confirmed(target) || admitted > self.next_sequence(target) {
            return Vec::new();
        }
        let count = (admitted - self.confirmed(target)) as usize;
        self.confirmed.insert(target, admitted);
        let Some(queue) = self.waiting.get_mut(&target) else { return Vec::new() };
        let done: Vec<_> = queue.drain(..count).collect();
        self.claims -= done.iter().filter(|handoff| matches!(handoff, Handoff::Claims(_))).count();
        if queue.is_empty() {
            self.waiting.remove(&target);
        }
        done
    }

    pub fn targets_from(&self, first: RegionId) -> impl Iterator<Item = RegionId> {
        self.waiting.range(first..).map(|(target, _)| *target)
    }

    pub fn unconfirmed_claims(&self) -> usize {
        self.claims
    }

    pub fn has_hints_for(&self, target: RegionId) -> bool {
        self.waiting.get(&target).into_iter().flatten().any(|p| matches!(p, Handoff::Hints(_)))
    }

    /// The waiting handoffs for `target` from number `from` on, if there are any.
    pub fn ship(
        &self,
        (source, lineage): (RegionId, u64),
        target: RegionId,
        from: u64,
    ) -> Option<Shipment> {
        let confirmed = self.confirmed(target);
        let first = from.max(confirmed);
        let waiting = self.waiting.get(&target)?.iter().skip((first - confirmed) as usize);
        let mut records = 0;
        let has_room = |handoff: &&Handoff| {
            records += if let Handoff::Group { group, .. } = handoff { group.0.len() } else { 1 };
            records <= MAX_SHIPMENT_RECORDS
        };
        let handoffs: Vec<_> = waiting.take_while(has_room).cloned().collect();
        (!handoffs.is_empty()).then_some(Shipment {
            source,
            lineage,
            epoch: self.epoch,
            first,
            handoffs,
        })
    }

    /// Every object in it, as it was when it departed.
    pub fn objects(&self, land: Land) -> impl Iterator<Item = Transition<'_>> {
        self.waiting.iter().flat_map(move |(&target, queue)| {
            queue.iter().zip(self.confirmed(target)..).flat_map(move |(handoff, sequence)| {
                let departure = |stamp: &Stamp| Departure { target, sequence, stamp: *stamp };
                let (one, many) = match handoff {
                    Handoff::Record { id, record, departed } => {
                        (Some(record.arrival(*id, Some(departure(departed)))), None)
                    }
                    Handoff::Group { group, departed, .. } => {
                        (None, Some(group.arrivals(departure(departed), land)))
                    }
                    _ => (None, None),
                };
                one.into_iter().chain(many.into_iter().flatten())
            })
        })
    }
}

/// The number of the next handoff to admit from each source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Inbox {
    epoch: u64,
    admitted: BTreeMap<RegionId, u64>,
}

impl Inbox {
    pub fn starting_at(epoch: u64) -> Self {
        Self { epoch, ..Self::default() }
    }

    pub fn admitted(&self, source: RegionId) -> u64 {
        self.admitted.get(&source).copied().unwrap_or(self.epoch)
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Counts and returns the handoffs of `shipment` that are next in line.
    pub fn admit(&mut self, mut shipment: Shipment) -> (Admission, Vec<Handoff>) {
        let expected = self.admitted(shipment.source);
        if shipment.first > expected {
            (Admission::Gap, Vec::new())
        } else if shipment.end() <= expected {
            (Admission::Repeat, Vec::new())
        } else {
            self.admitted.insert(shipment.source, shipment.end());
            (Admission::Admitted, shipment.handoffs.split_off((expected - shipment.first) as usize))
        }
    }

    /// The planted bug: takes a resent shipment for a new one.
    #[cfg(feature = "planted-bugs")]
    pub fn rewind_to(&mut self, shipment: &Shipment) {
        self.admitted
            .entry(shipment.source)
            .and_modify(|admitted| *admitted = shipment.first.min(*admitted));
    }
}

impl From<format1::Handoff> for Handoff {
    fn from(old: format1::Handoff) -> Self {
        match old {
            format1::Handoff::Record { id, record, departed } => {
                Self::Record { id, record: Box::new((*record).into()), departed }
            }
            format1::Handoff::Hints(hints) => {
                Self::Hints(hints.into_iter().map(|(id, hint)| (id, hint.into())).collect())
            }
        }
    }
}

impl From<format1::Outbox> for Outbox {
    fn from(format1::Outbox { confirmed, waiting }: format1::Outbox) -> Self {
        let upgrade = |queue: VecDeque<_>| queue.into_iter().map(Handoff::from).collect();
        let waiting = waiting.into_iter().map(|(target, queue)| (target, upgrade(queue))).collect();
        Self { epoch: 0, confirmed, waiting, claims: 0 }
    }
}

impl From<BTreeMap<RegionId, u64>> for Inbox {
    /// From format 1, which had how many handoffs had been admitted from each source.
    fn from(admitted: BTreeMap<RegionId, u64>) -> Self {
        Self { epoch: 0, admitted }
    }
}
