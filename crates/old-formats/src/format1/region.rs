//! A region's snapshot in format 1, and how an entry altered it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meridian_world::{HashMap, Land, ObjectId, RegionId, Stamp, Version};
use serde::{Deserialize, Serialize};

use super::{
    Record,
    command::{Command, Operation, Shipment},
};
use crate::WriterId;

const SWEEPS_PER_GRACE: u8 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Region {
    pub id: RegionId,
    pub land: Land,
    pub stamp: Stamp,
    #[serde(deserialize_with = "crate::encoding::bounded_map")]
    pub records: HashMap<ObjectId, Record>,
    pub outbox: Outbox,
    /// How many handoffs have been admitted from each source.
    pub inbox: BTreeMap<RegionId, u64>,
    pub whereabouts: Whereabouts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outbox {
    pub confirmed: BTreeMap<RegionId, u64>,
    pub waiting: BTreeMap<RegionId, VecDeque<Handoff>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Handoff {
    Record { id: ObjectId, record: Box<Record>, departed: Stamp },
    Hints(Vec<(ObjectId, Hint)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Whereabouts {
    pub away: HashMap<ObjectId, Hint>,
    pub unreported: BTreeMap<RegionId, BTreeSet<ObjectId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hint {
    pub region: RegionId,
    pub version: Version,
}

impl Region {
    /// Applies the commands of an entry that was `proposed`.
    pub fn apply(&mut self, proposed: Stamp, mut commands: &[u8]) {
        self.stamp = proposed.max(self.stamp.next());
        while !commands.is_empty() {
            let command;
            (command, commands) =
                postcard::take_from_bytes(commands).expect("an entry holds commands");
            match command {
                Command::Serve(batch) => self.serve(batch.unpack()),
                Command::Admit(shipment) => self.admit(shipment),
                Command::Confirm { target, admitted } => self.confirm(target, admitted),
                Command::Report => self.report(),
                Command::Sweep => self.sweep(),
                Command::Pursue { batch, hops_left } => {
                    let (sent, requests) = batch.unpack();
                    let quarry = requests.first().and_then(|(_, operation)| operation.object());
                    if hops_left == 0 || quarry.is_none_or(|id| self.answers_for(id)) {
                        self.serve((sent, requests));
                    }
                }
            }
        }
    }

    fn answers_for(&self, id: ObjectId) -> bool {
        let hint = self.whereabouts.away.get(&id);
        self.records.contains_key(&id)
            || hint.map_or_else(|| self.land.home_of(id), |hint| hint.region) == self.id
    }

    fn serve(&mut self, (sent, requests): (Stamp, Vec<(WriterId, Operation)>)) {
        let mut unsettled = None;
        for (writer, operation) in requests {
            if let Some(id) = unsettled.take_if(|id| Some(*id) != operation.object()) {
                self.settle(id);
            }
            match operation {
                Operation::Change(change, retry, pace) if self.answers_for(change.id) => {
                    let (id, record) = (change.id, self.records.entry(change.id).or_default());
                    if record.serve(writer, (change, retry, pace), (sent, self.stamp)) {
                        unsettled = Some(id);
                    }
                }
                Operation::Touch(id) => _ = self.records.get_mut(&id).map(|it| it.touch(writer)),
                Operation::Change(..) | Operation::Read(_) | Operation::Scan => {}
            }
        }
        unsettled.into_iter().for_each(|id| self.settle(id));
    }

    fn settle(&mut self, id: ObjectId) {
        let home = self.land.home_of(id);
        let body = self.records[&id].body.as_ref();
        let target = body.map_or(home, |body| self.land.region_at(body.pose.place));
        if target == self.id {
            return;
        }
        let record = Box::new(self.records.remove(&id).expect("it was just read"));
        self.whereabouts.away.insert(id, Hint { region: target, version: record.version });
        if home != self.id {
            self.whereabouts.unreported.entry(home).or_default().insert(id);
        }
        let handoff = Handoff::Record { id, record, departed: self.stamp };
        self.outbox.waiting.entry(target).or_default().push_back(handoff);
    }

    fn admit(&mut self, Shipment { source, confirmed, first, handoffs }: Shipment) {
        let admitted = self.inbox.entry(source).or_default();
        let (expected, end) = (confirmed.max(*admitted), first + handoffs.len() as u64);
        if !(first..end).contains(&expected) {
            return;
        }
        *admitted = end;
        for handoff in handoffs.into_iter().skip((expected - first) as usize) {
            match handoff {
                Handoff::Record { id, record, .. } => {
                    if self.records.get(&id).is_none_or(|rival| rival.version <= record.version) {
                        self.whereabouts.away.remove(&id);
                        self.records.insert(id, *record);
                    }
                }
                Handoff::Hints(hints) => {
                    for (id, hint) in hints {
                        let known = self.whereabouts.away.get_mut(&id);
                        if let Some(known) = known.filter(|known| known.version < hint.version) {
                            *known = hint;
                        }
                    }
                }
            }
        }
    }

    fn confirm(&mut self, target: RegionId, admitted: u64) {
        let confirmed = self.outbox.confirmed.entry(target).or_default();
        let count = admitted.saturating_sub(*confirmed);
        *confirmed += count;
        let Some(queue) = self.outbox.waiting.get_mut(&target) else { return };
        for handoff in queue.drain(..queue.len().min(count as usize)) {
            let Handoff::Hints(hints) = handoff else { continue };
            for (id, hint) in hints {
                if self.whereabouts.away.get(&id) == Some(&hint) {
                    self.whereabouts.away.remove(&id);
                }
            }
        }
        if queue.is_empty() {
            self.outbox.waiting.remove(&target);
        }
    }

    fn report(&mut self) {
        let Self { whereabouts: Whereabouts { away, unreported }, outbox, .. } = self;
        unreported.retain(|&home, ids| {
            let mut waiting = outbox.waiting.get(&home).into_iter().flatten();
            if waiting.any(|handoff| matches!(handoff, Handoff::Hints(_))) {
                return true;
            }
            let hints = Vec::from_iter(ids.iter().filter_map(|id| Some((*id, *away.get(id)?))));
            if !hints.is_empty() {
                outbox.waiting.entry(home).or_default().push_back(Handoff::Hints(hints));
            }
            false
        });
    }

    fn sweep(&mut self) {
        let mut vanished = Vec::new();
        for (&id, record) in &mut self.records {
            let login = record.body.as_mut().and_then(|body| body.login.as_mut());
            let Some((_, silent_sweeps)) = login else { continue };
            *silent_sweeps = silent_sweeps.saturating_add(1);
            if *silent_sweeps > SWEEPS_PER_GRACE {
                (record.body, record.version) = (None, record.version.next());
                vanished.push(id);
            }
        }
        vanished.sort_unstable();
        vanished.into_iter().for_each(|id| self.settle(id));
    }
}
