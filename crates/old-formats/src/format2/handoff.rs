//! Handoffs and the outbox in format 2.

use std::collections::{BTreeMap, VecDeque};

use meridian_world::{Land, ObjectId, RegionId, Stamp, Version};
use serde::{Deserialize, Serialize};

use super::{census::Doubtful, command::Request, groups::dissolve, record::Record};
use crate::whereabouts::Hint;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Handoff {
    Record { id: ObjectId, record: Box<Record>, departed: Stamp },
    Hints(Vec<(ObjectId, Hint)>),
    Doubtful(ObjectId, Doubtful),
    Claims(Vec<(ObjectId, Hint)>),
    Group { group: Vec<(ObjectId, Record)>, departed: Stamp, visit: Option<Box<Visit>> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Visit {
    pub request: Request,
    pub sent: Stamp,
    pub collected: Version,
    pub hops_left: u8,
}

impl Visit {
    pub fn new(request: Request, sent: Stamp, collected: Version) -> Self {
        let stir = |it: u64| (it ^ it >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let coin = stir(stir(request.submission().change.id.0) ^ sent.0) >> 63;
        Self { request, sent, collected, hops_left: 1 + 2 * coin as u8 }
    }
}

#[derive(Deserialize)]
pub(super) struct Shipment {
    pub source: RegionId,
    pub lineage: u64,
    pub epoch: u64,
    pub first: u64,
    pub handoffs: Vec<Handoff>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Outbox {
    pub epoch: u64,
    pub confirmed: BTreeMap<RegionId, u64>,
    pub waiting: BTreeMap<RegionId, VecDeque<Handoff>>,
    pub claims: usize,
}

impl Outbox {
    pub fn post(&mut self, target: RegionId, handoff: Handoff) {
        self.claims += usize::from(matches!(handoff, Handoff::Claims(_)));
        self.waiting.entry(target).or_default().push_back(handoff);
    }

    pub fn confirm(&mut self, target: RegionId, admitted: u64) -> Vec<Handoff> {
        let confirmed = self.confirmed.get(&target).copied().unwrap_or(self.epoch);
        let Some(queue) = self.waiting.get_mut(&target) else { return Vec::new() };
        if admitted <= confirmed || admitted > confirmed + queue.len() as u64 {
            return Vec::new();
        }
        self.confirmed.insert(target, admitted);
        let done = Vec::from_iter(queue.drain(..(admitted - confirmed) as usize));
        self.claims -= done.iter().filter(|handoff| matches!(handoff, Handoff::Claims(_))).count();
        if queue.is_empty() {
            self.waiting.remove(&target);
        }
        done
    }

    pub fn has_hints_for(&self, target: RegionId) -> bool {
        self.waiting.get(&target).into_iter().flatten().any(|it| matches!(it, Handoff::Hints(_)))
    }

    pub fn unpack(self, land: &Land) -> Vec<(ObjectId, Doubtful)> {
        let doubt =
            |(id, record)| (id, Doubtful { record: Box::new(record), is_from_old_copy: false });
        let unpack = |handoff| match handoff {
            Handoff::Record { id, record, .. } => vec![doubt((id, *record))],
            Handoff::Group { group, .. } => dissolve(group, land).into_iter().map(doubt).collect(),
            Handoff::Doubtful(id, doubtful) => vec![(id, doubtful)],
            Handoff::Hints(_) | Handoff::Claims(_) => Vec::new(),
        };
        self.waiting.into_values().flatten().flat_map(unpack).collect()
    }
}
