//! A region's snapshot in format 2, and how an entry altered it.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{
    Change, ControlChange, Edit, Land, ObjectId, Outcome, Patch, Refusal, RegionId, Stamp, Tenure,
    Version,
};
use serde::{Deserialize, Serialize};

use super::{
    census::{Census, Doubtful, News},
    command::{Command, HolderCheck, Lead, Operation, Request},
    groups::{Table, dissolve},
    handoff::{Handoff, Outbox, Shipment, Visit},
    record::{Former, Record},
};
use crate::{
    horizon::Horizon,
    whereabouts::{Hint, Whereabouts},
};

/// The objects whose groups a step may have altered.
type Touched = BTreeSet<ObjectId>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Region {
    pub id: RegionId,
    pub land: Land,
    pub stamp: Stamp,
    pub(super) table: Table,
    pub(super) outbox: Outbox,
    pub(super) epoch: u64,
    pub(super) admitted: BTreeMap<RegionId, u64>,
    pub(super) whereabouts: Whereabouts,
    pub(super) horizon: Horizon,
    pub(super) census: Census,
    pub(super) strays: BTreeSet<(ObjectId, ObjectId)>,
}

impl Region {
    pub fn id_count(&self) -> usize {
        self.table.0.len() + self.whereabouts.len()
    }

    pub fn lineage(&self) -> u64 {
        self.census.lineages.get(&self.id).copied().unwrap_or(0)
    }

    /// Applies the commands of an entry that was `proposed`.
    pub fn apply(&mut self, proposed: Stamp, mut commands: &[u8]) {
        self.stamp = proposed.max(self.stamp.next());
        while !commands.is_empty() {
            let command;
            (command, commands) =
                postcard::take_from_bytes(commands).expect("an entry holds commands");
            match command {
                Command::Serve(batch) => self.serve(batch.sent, batch.unpack()),
                Command::Admit(shipment) => self.admit(shipment),
                Command::Confirm { target, admitted } => self.confirm(target, admitted),
                Command::Report => self.report(),
                Command::Sweep => self.sweep(),
                Command::Pursue { batch, hops_left } => {
                    let (sent, requests) = (batch.sent, batch.unpack());
                    let id = requests.first().and_then(Request::object);
                    if hops_left == 0 || id.is_none_or(|id| self.answers_for(id)) {
                        self.serve(sent, requests);
                    }
                }
                Command::Collect => self.collect(),
                Command::Recover { lineage } => {
                    if self.census.learn(self.id, lineage) {
                        self.enter_newest_epoch(true);
                    }
                }
                Command::CheckHolder(check) => self.check_holder(check),
            }
        }
    }

    fn answers_for(&self, id: ObjectId) -> bool {
        let is_unknown = match self.whereabouts.hint(id) {
            Some(hint) => hint.is_doubted(),
            None => self.census.is_incomplete,
        };
        let is_waiting = is_unknown && !self.census.awaited.is_empty();
        self.table.0.contains_key(&id)
            || (self.whereabouts.next_stop(id, &self.land) == self.id && !is_waiting)
    }

    fn serve(&mut self, sent: Stamp, requests: Vec<Request>) {
        let (mut unsettled, mut seeking) = (None, None);
        for mut request in requests {
            if let Some(id) = unsettled.take_if(|id| Some(*id) != request.object()) {
                self.settle(id);
            }
            let Some(id) = request.object() else { continue };
            self.drop_recalled(&mut request, sent);
            if seeking == Some((request.writer, id)) || !self.answers_for(id) {
                continue;
            }
            let edit = match &request.operation {
                Operation::Change(it) => &it.change.edit,
                Operation::Touch(_) => {
                    self.table.0.get_mut(&id).into_iter().for_each(|it| it.touch(request.writer));
                    continue;
                }
                Operation::Read(_) | Operation::Scan => continue,
            };
            let control = self.table.0.get(&id).map(Record::control).unwrap_or_default();
            if edit.control().is_some_and(|it| !it.is_allowed_by(&control)) {
                continue;
            }
            self.table.0.entry(id).or_default();
            if self.is_recalled(&request, sent) {
                continue;
            }
            let record = self.table.get(id);
            if record.concerns_group(edit) {
                unsettled.take().into_iter().for_each(|id| self.settle(id));
                if !self.serve_in_group(&request, sent) {
                    seeking = Some((request.writer, id));
                }
            } else {
                let outcome = record.change(&request, self.horizon.version(), None);
                record.keep_receipt(&request, outcome, self.stamp);
                if outcome.is_ok() && edit.takes_a_version() {
                    unsettled = Some(id);
                }
            }
        }
        unsettled.into_iter().for_each(|id| self.settle(id));
    }

    /// Has a merged move no longer stand for the moves that another copy has had made.
    fn drop_recalled(&mut self, request: &mut Request, sent: Stamp) {
        let (Some(replaced), Operation::Change(it)) = (&request.replaced, &request.operation)
        else {
            return;
        };
        let Some(Record { receipts, .. }) = self.table.0.get_mut(&it.change.id) else { return };
        receipts.refuse_before(self.horizon.stamp());
        let recall = |sequence| receipts.recall(request.writer, sequence, request.born(sent));
        request.replaced = replaced.skip(replaced.sequences().map_while(recall).count());
    }

    fn is_recalled(&mut self, request: &Request, sent: Stamp) -> bool {
        let it = request.submission();
        let receipts = &mut self.table.get(it.change.id).receipts;
        receipts.refuse_before(self.horizon.stamp());
        receipts.recall(request.writer, it.retry.sequence, request.born(sent)).is_some()
    }

    /// Returns false if the gateway had to look for the parent first.
    fn serve_in_group(&mut self, request: &Request, sent: Stamp) -> bool {
        let id = request.submission().change.id;
        if !self.table.0.contains_key(&id) {
            return true;
        }
        let (collected, mut touched, mut visit) = (self.horizon.version(), Touched::new(), None);
        let lead = request.submission().group.map_or(Lead::Unknown, |(lead, _)| lead);
        match (self.missing_parent(request), lead) {
            (None, _) => self.make(request, collected, None, &mut touched),
            (_, Lead::Refused(why)) => self.make(request, collected, Some(why), &mut touched),
            (Some(_), Lead::Unknown | Lead::SoughtFor(_)) => return false,
            (Some(parent), Lead::In(region)) => {
                let target = Some(region).filter(|&it| it != self.id);
                let Some(target) = target.or(self.trail_of(parent)) else { return false };
                touched.extend(self.table.group_of(id));
                visit = Some((target, Visit::new(request.clone(), sent, collected)));
            }
        }
        self.settle_groups(touched, visit);
        true
    }

    fn missing_parent(&self, request: &Request) -> Option<ObjectId> {
        let change = &request.submission().change;
        let parent = change.edit.parent()?;
        let is_missing = self.table.0.get(&parent).is_none_or(|it| it.body.is_none());
        (is_missing && self.table.0[&change.id].admits(request).is_ok()).then_some(parent)
    }

    fn trail_of(&self, id: ObjectId) -> Option<RegionId> {
        self.whereabouts.hint(id).filter(|_| self.land.home_of(id) != self.id).map(|it| it.region)
    }

    fn make(
        &mut self,
        request: &Request,
        collected: Version,
        veto: Option<Refusal>,
        touched: &mut Touched,
    ) {
        let Change { id, ref edit, .. } = request.submission().change;
        let admitted = self.table.0[&id].admits(request).and(veto.map_or(Ok(()), Err));
        let outcome = admitted.and_then(|()| {
            if !edit.is_deletion() {
                return self.place_in_group(request, collected, touched);
            }
            let player = request.submission().group.and_then(|(_, player)| player);
            let may_delete =
                |id| *edit == Edit::DeleteWithChildren && player.is_none_or(|it| it.owns(id));
            touched.extend(self.table.group_of(id));
            Ok(self.table.delete_tree(id, &may_delete, &self.land))
        });
        self.table.get(id).keep_receipt(request, outcome, self.stamp);
    }

    fn place_in_group(
        &mut self,
        request: &Request,
        collected: Version,
        touched: &mut Touched,
    ) -> Outcome {
        let (change, table) = (&request.submission().change, &mut self.table);
        let (id, placement) = (change.id, table.placement(change, &self.land)?);
        table.check(id, placement, request.submission().group.and_then(|(_, player)| player))?;
        let from = table.transform(id).map(|it| it.place(&self.land));
        let old_parent = table.0[&id].parent();
        let is_alone = touched.is_empty() && old_parent.is_some() && placement.parent == old_parent;
        if !is_alone {
            touched
                .extend([id].into_iter().chain(placement.parent).flat_map(|it| table.group_of(it)));
        }
        let is_taken_off = old_parent.is_some() && placement.parent.is_none();
        let inherited = (is_taken_off && change.edit.layer().is_none())
            .then(|| table.0[&table.root_of(id).id].layer());
        if old_parent.is_some() {
            table.measure(id);
        }
        let version = table.get(id).change(request, collected, Some((from, placement)))?;
        inherited.into_iter().for_each(|layer| table.get(id).inherit(layer));
        table.relink(id, old_parent, placement.parent);
        if is_alone {
            table.widen_for(id);
        }
        Ok(version)
    }

    fn settle(&mut self, id: ObjectId) {
        let record = &self.table.0[&id];
        let Some(target) = record.residence(id, &self.land).filter(|&it| it != self.id) else {
            return;
        };
        if !record.children().is_empty() {
            return self.send_group(id, target, None);
        }
        let record = Box::new(self.table.0.remove(&id).expect("it was just read"));
        self.note_departure(id, &record, target);
        self.outbox.post(target, Handoff::Record { id, record, departed: self.stamp });
    }

    fn settle_groups(&mut self, touched: Touched, mut visit: Option<(RegionId, Visit)>) {
        let roots = touched.into_iter().filter(|id| self.table.0[id].parent().is_none());
        for root in Vec::from_iter(roots) {
            self.table.measure(root);
            let residence = self.table.0[&root].residence(root, &self.land).unwrap_or(self.id);
            let target = visit.as_ref().map_or(residence, |it| it.0);
            if target != self.id {
                self.send_group(root, target, visit.take().map(|(_, it)| Box::new(it)));
            }
        }
    }

    fn send_group(&mut self, root: ObjectId, target: RegionId, visit: Option<Box<Visit>>) {
        let mut group = self.table.take_group(root);
        for (id, record) in &mut group {
            record.links_mut().handoffs += 1;
            self.note_departure(*id, record, target);
        }
        self.outbox.post(target, Handoff::Group { group, departed: self.stamp, visit });
    }

    fn note_departure(&mut self, id: ObjectId, record: &Record, region: RegionId) {
        let home = Some(self.land.home_of(id)).filter(|&home| home != self.id);
        self.whereabouts.departed(id, Hint { region, version: record.progress() }, home);
    }

    fn admit(&mut self, Shipment { source, lineage, epoch, first, handoffs }: Shipment) {
        self.census.learn(source, lineage);
        if self.census.news == News::Settled && epoch == self.census.newest_epoch {
            self.enter_newest_epoch(false);
        }
        let expected = self.admitted.get(&source).copied().unwrap_or(self.epoch);
        let end = first + handoffs.len() as u64;
        if epoch != self.epoch || !(first..end).contains(&expected) {
            return;
        }
        self.admitted.insert(source, end);
        for handoff in handoffs.into_iter().skip((expected - first) as usize) {
            match handoff {
                Handoff::Record { id, record, .. } => {
                    let rival = self.table.0.get(&id);
                    if rival.is_none_or(|it| it.version <= record.version && !it.is_in_group()) {
                        self.whereabouts.arrived(id);
                        self.table.0.insert(id, *record);
                        self.reunite(id);
                    }
                }
                Handoff::Group { group, visit, .. } => self.admit_group(group, visit),
                Handoff::Hints(hints) => self.hear(hints),
                Handoff::Doubtful(id, doubtful) => self.census.collect(id, doubtful),
                Handoff::Claims(claims) => {
                    self.hear(claims);
                    if self.census.awaited.remove(&source) && self.census.awaited.is_empty() {
                        self.end_census();
                    }
                }
            }
        }
    }

    fn admit_group(&mut self, group: Vec<(ObjectId, Record)>, visit: Option<Box<Visit>>) {
        if group.iter().any(|(id, _)| self.table.0.get(id).is_some_and(Record::is_in_group)) {
            return;
        }
        let mut touched = Touched::from_iter(group.iter().map(|(id, _)| *id));
        touched.iter().for_each(|&id| self.whereabouts.arrived(id));
        self.table.0.extend(group);
        let Some(visit) = visit else { return };
        let mut onward = None;
        match self.missing_parent(&visit.request) {
            Some(parent) => {
                let next = visit.hops_left.checked_sub(1);
                onward =
                    self.trail_of(parent).zip(next.map(|hops_left| Visit { hops_left, ..*visit }));
            }
            None if self.is_recalled(&visit.request, visit.sent) => {}
            None => self.make(&visit.request, visit.collected, None, &mut touched),
        }
        self.settle_groups(touched, onward);
    }

    fn hear(&mut self, hints: Vec<(ObjectId, Hint)>) {
        for (id, hint) in hints {
            let may_be_new = self.census.is_incomplete && !self.table.0.contains_key(&id);
            self.whereabouts.hear(id, hint, may_be_new);
        }
    }

    fn confirm(&mut self, target: RegionId, admitted: u64) {
        for handoff in self.outbox.confirm(target, admitted) {
            if let Handoff::Hints(hints) = handoff {
                hints.into_iter().for_each(|(id, hint)| self.whereabouts.reported(id, hint));
            }
        }
    }

    fn report(&mut self) {
        match self.census.news {
            News::None => {}
            News::Fresh => self.census.news = News::Settled,
            News::Settled => self.enter_newest_epoch(false),
        }
        let homes = self.whereabouts.homes_to_tell().filter(|&it| !self.outbox.has_hints_for(it));
        for home in Vec::from_iter(homes) {
            let hints = self.whereabouts.take_report(home);
            if !hints.is_empty() {
                self.outbox.post(home, Handoff::Hints(hints));
            }
        }
    }

    fn sweep(&mut self) {
        let mut vanished = BTreeSet::new();
        for (&id, record) in &mut self.table.0 {
            let login = record.body.as_mut().and_then(|body| body.login.as_mut());
            let Some((_, silent_sweeps)) = login else { continue };
            *silent_sweeps = silent_sweeps.saturating_add(1);
            vanished.extend((*silent_sweeps > 4).then_some(id));
        }
        for id in vanished {
            let Some(record) = self.table.0.get_mut(&id) else { continue };
            if record.is_in_group() {
                let touched = self.table.group_of(id).collect();
                self.table.delete_tree(id, &|_| false, &self.land);
                self.settle_groups(touched, None);
            } else {
                record.delete();
                self.settle(id);
            }
        }
        let mut by_holder = BTreeMap::<_, BTreeSet<_>>::new();
        for (&id, record) in &self.table.0 {
            if let Some(Tenure { avatar, term }) = record.tenure() {
                by_holder.entry(avatar).or_default().insert((id, term));
            }
        }
        for (avatar, held) in by_holder {
            let (held, origin) = (Vec::from_iter(held), self.id);
            self.check_holder(HolderCheck { avatar, held, origin, is_gone: false, _hops_left: 0 });
        }
    }

    fn check_holder(&mut self, HolderCheck { avatar, held, origin, is_gone, .. }: HolderCheck) {
        let is_there = self.table.0.get(&avatar).is_some_and(Record::is_avatar);
        if !is_gone && (is_there || origin != self.id || !self.answers_for(avatar)) {
            return;
        }
        for (id, term) in held {
            let tenure = Tenure { avatar, term };
            if self.table.0.get(&id).and_then(Record::tenure) == Some(tenure) {
                self.table.get(id).version.0 += 1;
                self.table.get(id).change_control(ControlChange::Release(tenure));
                self.settle_groups(self.table.group_of(id).collect(), None);
            }
        }
    }

    fn collect(&mut self) {
        if self.census.is_incomplete {
            return;
        }
        let Self { table: Table(records), horizon, stamp, strays, .. } = self;
        horizon.advance(*stamp);
        records.retain(|_, record| {
            let is_spent = record.forget_before(horizon.stamp(), *stamp);
            if is_spent {
                horizon.cover(record.progress());
            }
            !is_spent
        });
        strays.retain(|(_, id)| records.get(id).and_then(Record::former).is_some());
    }

    fn enter_newest_epoch(&mut self, has_lost_its_past: bool) {
        let (epoch, census) = (self.census.newest_epoch, &mut self.census);
        census.awaited = self.land.regions().filter(|&region| region != self.id).collect();
        census.is_incomplete |= has_lost_its_past;
        census.news = News::None;
        census.version_floor =
            Version(census.lineages.values().max().map_or(0, |it| it >> 32 << 32));
        self.horizon.cover(census.version_floor);
        (self.epoch, self.admitted) = (epoch, BTreeMap::new());
        self.whereabouts.doubt_all(|id| self.land.home_of(id) == self.id);
        let outbox = std::mem::replace(&mut self.outbox, Outbox { epoch, ..Outbox::default() });
        let mut doubtful = outbox.unpack(&self.land);
        if has_lost_its_past {
            let all = self.take_all_records().into_iter();
            doubtful.extend(all.map(|(id, record)| {
                (id, Doubtful { record: record.into(), is_from_old_copy: true })
            }));
            for (_, it) in &mut doubtful {
                it.is_from_old_copy = true;
                it.record.receipts.raise(|version| self.census.leap(version));
            }
        }
        for (id, doubtful) in doubtful {
            match self.land.home_of(id) {
                home if home == self.id => self.census.collect(id, doubtful),
                home => self.outbox.post(home, Handoff::Doubtful(id, doubtful)),
            }
        }
        let mut claims = vec![BTreeMap::new(); self.land.region_count()];
        for (&id, record) in &self.table.0 {
            let hint = Hint { region: self.id, version: record.progress() };
            claims[self.land.home_of(id).index()].insert(id, hint);
        }
        for (home, claims) in self.land.regions().zip(claims).filter(|it| it.0 != self.id) {
            self.outbox.post(home, Handoff::Claims(Vec::from_iter(claims)));
        }
        if self.census.awaited.is_empty() {
            self.end_census();
        }
    }

    fn take_all_records(&mut self) -> BTreeMap<ObjectId, Record> {
        let is_root = |it: &Record| it.parent().is_none() && !it.children().is_empty();
        let roots = self.table.0.iter().filter(|(_, it)| is_root(it)).map(|(id, _)| *id);
        let mut records = BTreeMap::new();
        for root in Vec::from_iter(roots) {
            records.extend(dissolve(self.table.take_group(root), &self.land));
        }
        records.extend(self.table.0.drain());
        records
    }

    fn end_census(&mut self) {
        let unclaimed = self.whereabouts.take_unclaimed();
        let is_held = |id| self.table.0.contains_key(&id) || self.whereabouts.hint(id).is_some();
        for (id, record) in self.census.end(unclaimed, is_held) {
            self.table.0.insert(id, record);
            self.settle(id);
            self.reunite(id);
        }
    }

    fn reunite(&mut self, id: ObjectId) {
        if let Some(former) = self.table.0.get(&id).and_then(Record::former) {
            self.strays.insert((former.parent, id));
            self.adopt_strays(former.parent);
        }
        self.adopt_strays(id);
    }

    fn adopt_strays(&mut self, parent: ObjectId) {
        if !self.table.0.contains_key(&parent) {
            return;
        }
        let (range, table) = ((parent, ObjectId(0))..=(parent, ObjectId::MAX), &mut self.table);
        let mut touched = Touched::new();
        for (_, id) in self.strays.extract_if(range, |_| true) {
            let former = table.0.get(&id).and_then(Record::former);
            let Some(Former { offset, rotation, layer, .. }) = former else { continue };
            let edit = Edit::Update(Patch::attach_at(parent, offset, rotation));
            let placement = table.placement(&Change { id, edit, expected: None }, &self.land);
            if placement.and_then(|it| table.check(id, it, None)).is_ok() {
                touched.extend(table.group_of(id).chain(table.group_of(parent)));
                table.get(id).hang(Some(parent), offset.into(), rotation);
                table.get(id).set_layer(layer);
                table.get(id).version.0 += 1;
                table.relink(id, None, Some(parent));
            }
            table.get(id).links_mut().former = None;
        }
        self.settle_groups(touched, None);
    }
}
