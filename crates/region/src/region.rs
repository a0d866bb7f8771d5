//! The region itself: applying entries, and what its owner reads from it.

mod collection;
mod groups;
mod holders;
mod recovery;
mod snapshot;
mod strays;

use std::{borrow::Cow, collections::BTreeSet, hint::black_box};

use meridian_world::{
    Bounds, Edit, Emission, Emitted, HashMap, Land, Object, ObjectId, Outcome, Pose, Refusal,
    RegionId, Stamp, Version,
};
use serde::Deserialize;

use self::groups::Before;
pub use self::snapshot::SnapshotPart;
use crate::{
    Answer, Batch, Command, Contents, Departure, Effects, Entry, Found, Merged, Operation,
    Replaced, Request, Shipment, Transition,
    census::{Census, News},
    format::Stored,
    format1,
    handoff::{Handoff, Inbox, Outbox},
    horizon::Horizon,
    receipts::Receipt,
    record::Record,
    whereabouts::{Hint, Whereabouts},
};

/// An owner sweeps this often in each grace period. Counting sweeps rather than reading a clock
/// means that an outage doesn't use the grace up.
pub const SWEEPS_PER_GRACE: u8 = 4;

const LOOKAHEAD: usize = 32;

/// One replica's copy of one region.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Region {
    id: RegionId,
    land: Land,
    stamp: Stamp,
    records: HashMap<ObjectId, Record>,
    outbox: Outbox,
    inbox: Inbox,
    whereabouts: Whereabouts,
    horizon: Horizon,
    census: Census,
    /// Objects that wait for their parent after a census, each after that parent.
    strays: BTreeSet<(ObjectId, ObjectId)>,
    /// The real state, for as long as the log has had no entry in the current format.
    #[serde(skip)]
    format1: Option<Box<format1::Region>>,
    #[cfg(feature = "planted-bugs")]
    #[serde(skip)]
    bug: Option<Bug>,
}

/// A mistake that the simulator and the models must be able to catch.
#[cfg(feature = "planted-bugs")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A handoff that comes twice is admitted twice.
    AdmitTwice,
    /// A login gets all its token's layers, even those that were revoked.
    ForgetRevocations,
    /// A change is made whichever term of control it names.
    IgnoreTerms,
    /// A pointer to an object that was carried away is no newer than the last.
    UncountedGroupHandoffs,
}

/// Changes to one object that have been made, and that nobody has been told of yet.
struct Unsettled {
    id: ObjectId,
    before: Option<Pose>,
    sets_data: bool,
}

impl Region {
    /// A region in which nothing has happened yet.
    pub fn new(id: RegionId, land: Land) -> Self {
        Self {
            id,
            land,
            stamp: Stamp(0),
            records: HashMap::default(),
            outbox: Outbox::default(),
            inbox: Inbox::default(),
            whereabouts: Whereabouts::default(),
            horizon: Horizon::default(),
            census: Census::default(),
            strays: BTreeSet::new(),
            format1: None,
            #[cfg(feature = "planted-bugs")]
            bug: None,
        }
    }

    /// Applies one committed [`Entry`].
    pub fn apply(&mut self, entry: &[u8], effects: &mut impl Effects) {
        let (proposed, commands) = Entry::open(entry);
        self.stamp = proposed.max(self.stamp.next());
        let commands = match commands {
            Stored::Current(commands) => commands,
            Stored::Format1(commands) => {
                let old = self.format1.as_mut().expect("formats only rise along a log");
                return old.apply(proposed, commands);
            }
        };
        if let Some(old) = self.format1.take() {
            self.upgrade(*old);
        }
        for command in Entry::commands(commands) {
            match command {
                Command::Serve(batch) => self.serve(batch, effects),
                Command::Admit(shipment) => self.admit(shipment, effects),
                Command::Confirm { target, admitted } => self.confirm(target, admitted),
                Command::Report => self.report(effects),
                Command::Sweep => self.sweep(effects),
                Command::Collect => self.collect(),
                Command::Pursue { batch, hops_left } => self.pursue(batch, hops_left, effects),
                Command::Recover { lineage } => self.recover(lineage, effects),
                Command::CheckHolder(check) => self.check_holder(check, effects),
            }
        }
    }

    /// Changes to one object that follow each other in a batch are settled as one. So an object
    /// that crosses borders faster than it can be handed off goes straight to where it ends up.
    fn serve<E: Effects>(&mut self, batch: Batch, effects: &mut E) {
        let mut answers = Vec::with_capacity(if E::HEARD { batch.requests.len() } else { 0 });
        let mut unsettled: Option<Unsettled> = None;
        // A change that waits for its parent to be found, which none behind it may overtake.
        let mut seeking = None;
        for requests in batch.requests.chunks(LOOKAHEAD) {
            self.warm(requests);
            for request in requests {
                if let Some(run) =
                    unsettled.take_if(|run| Some(run.id) != request.operation.object())
                {
                    self.settle(run, effects);
                }
                if !E::HEARD && matches!(request.operation, Operation::Scan) {
                    continue;
                }
                let (mut recalled, mut request) = (Vec::new(), Cow::Borrowed(request));
                if request.replaced.is_some() {
                    recalled = self.recall_replaced(&request, batch.sent);
                    Replaced::drop_first(&mut request, recalled.len());
                }
                let (id, request) = (request.operation.object(), &*request);
                let answer = match seeking.filter(|(child, _)| *child == (request.writer, id)) {
                    Some((_, parent)) => Some(Answer::Seek(parent)),
                    None => self.answer(request, batch.sent, &mut unsettled, effects),
                };
                let answer = answer.unwrap_or_else(|| {
                    unsettled.take().into_iter().for_each(|run| self.settle(run, effects));
                    let answer = self.serve_in_group(request, batch.sent, effects);
                    if let Answer::Seek(parent) = answer {
                        seeking = Some(((request.writer, id), parent));
                    }
                    answer
                });
                if E::HEARD {
                    answers.push(Merged::answer(recalled, request, answer));
                }
            }
        }
        if let Some(run) = unsettled {
            self.settle(run, effects);
        }
        effects.answered(batch.gateway, batch.number, answers);
    }

    fn pursue(&mut self, batch: Batch, hops_left: u8, effects: &mut impl Effects) {
        let missing = batch.quarry().filter(|id| !self.records.contains_key(id));
        let next = missing.map(|id| self.next_stop(id));
        match (next.filter(|&next| next != self.id), hops_left.checked_sub(1)) {
            (Some(next), Some(hops_left)) => {
                effects.passed_on(next, Command::Pursue { batch, hops_left })
            }
            _ => self.serve(batch, effects),
        }
    }

    /// Each record is cold, and reading several in a row lets their cache misses overlap.
    fn warm(&self, coming: &[Request]) {
        for id in coming.iter().filter_map(|request| request.operation.object()) {
            black_box(self.records.get(&id).map(|it| (it.version, it.pose(), it.receipts.len())));
        }
    }

    /// The outcomes of those moves that `request` stands for which another copy has had made. They
    /// are always the first few.
    fn recall_replaced(&mut self, request: &Request, sent: Stamp) -> Vec<Outcome> {
        let Operation::Change { ref change, age_ms, .. } = request.operation else {
            return Vec::new();
        };
        let Some(Record { receipts, .. }) = self.records.get_mut(&change.id) else {
            return Vec::new();
        };
        receipts.refuse_before(self.horizon.stamp());
        let sequences = request.replaced.iter().flat_map(|replaced| replaced.sequences());
        sequences
            .map_while(|it| receipts.recall(request.writer, it, Batch::born(sent, age_ms)))
            .collect()
    }

    /// Returns `None`, having done nothing, for a new change that concerns a group.
    fn answer(
        &mut self,
        request: &Request,
        sent: Stamp,
        unsettled: &mut Option<Unsettled>,
        effects: &mut impl Effects,
    ) -> Option<Answer> {
        let Request { writer, ref operation, .. } = *request;
        let Some(id) = operation.object() else { return Some(self.scan()) };
        let record = match self.records.get_mut(&id) {
            None => match self.next_stop(id) {
                next if next != self.id => return Some(Answer::Elsewhere(next)),
                _ => None,
            },
            found => found,
        };
        let Operation::Change { ref change, sequence, retry_depth, age_ms, .. } = *operation else {
            return Some(match (operation, record) {
                (Operation::Touch(_), None) => Answer::Unmet,
                (Operation::Touch(_), Some(record)) => match record.touch(writer) {
                    Err(_) if !record.receipts.knows(writer) => Answer::Unmet,
                    result => {
                        let place = self.forest().world_place(id, &self.land);
                        Answer::Touched(result.and(place.ok_or(Refusal::UnknownId)))
                    }
                },
                _ => Answer::Read(self.read(id).map(Box::new)),
            });
        };
        let born = Batch::born(sent, age_ms);
        let is_fenced = change.edit.extras_patch().is_some() || !change.edit.takes_a_version();
        #[cfg(feature = "planted-bugs")]
        let is_fenced = is_fenced && self.bug != Some(Bug::IgnoreTerms);
        if is_fenced {
            let asked = (writer, sequence, born);
            if let Some(outcome) =
                Record::fence(record.as_deref(), &change.edit, asked, self.horizon.stamp())
            {
                let residence = record.and_then(|record| record.residence(id, &self.land));
                return Some(Answer::Changed(outcome, residence.unwrap_or(self.id)));
            }
        }
        // Even a refusal needs a record, for its receipt: a late copy must be refused too.
        let record = match record {
            Some(record) => record,
            None => self.records.entry(id).or_default(),
        };
        record.receipts.refuse_before(self.horizon.stamp());
        let mut emission = None;
        #[cfg(feature = "planted-bugs")]
        if self.bug == Some(Bug::ForgetRevocations) && !record.is_avatar() {
            record.forget_revocations();
        }
        let outcome = match record.receipts.recall(writer, sequence, born) {
            Some(outcome) => outcome,
            None if record.concerns_group(&change.edit) => return None,
            None => {
                let (before, sets_data) = (record.pose(), change.edit.sets_data());
                let outcome = record.change(request, self.horizon.version(), None);
                let receipt = Receipt::of(request, sequence, outcome, self.stamp);
                record.receipts.keep(receipt, sequence.saturating_sub(retry_depth));
                if let (Ok(_), Edit::Emit(accepted)) = (outcome, &change.edit) {
                    emission = Some(accepted);
                } else if outcome.is_ok() {
                    let run = unsettled.get_or_insert(Unsettled { id, before, sets_data });
                    run.sets_data |= sets_data;
                }
                outcome
            }
        };
        let residence = record.residence(id, &self.land).unwrap_or(self.id);
        emission.into_iter().for_each(|emission| self.emit(id, emission, effects));
        Some(Answer::Changed(outcome, residence))
    }

    fn emit(&mut self, id: ObjectId, emission: &Emission, effects: &mut impl Effects) {
        let Some(Found { world, bounds, .. }) = self.read(id) else { return };
        let root = self.forest().root_of(id).record.body.as_ref();
        let layer = root.map(|body| body.data.extras().layer).unwrap_or_default();
        let (stamp, record) = (self.stamp, self.record(id));
        let group = (!record.children().is_empty()).then_some(bounds);
        let (payload, radius_mm) = (emission.payload.clone(), emission.radius_mm);
        let order = record.events.next_order(stamp);
        let event = Emitted { order, pose: world, layer, group, payload, radius_mm };
        effects.emitted(id, &event, record.events.all());
        record.events.push(event);
    }

    fn read(&self, id: ObjectId) -> Option<Found> {
        let (object, forest) = (self.records.get(&id)?.object(id)?, self.forest());
        let (world, root) = (forest.world_pose(id, &self.land)?, forest.root_of(id).record);
        Some(Found { object, world, bounds: root.bounds()?, layer: root.layer() })
    }

    /// A record that is known to be here.
    fn record(&mut self, id: ObjectId) -> &mut Record {
        self.records.get_mut(&id).expect("a group is all in one region")
    }

    /// Tells of changes just made, and hands the record off if it now belongs elsewhere.
    fn settle(
        &mut self,
        Unsettled { id, before, sets_data }: Unsettled,
        effects: &mut impl Effects,
    ) {
        let record = &self.records[&id];
        if !record.children().is_empty() {
            return self.settle_root((id, before, sets_data), effects);
        }
        let departure = self.departure_to(record.residence(id, &self.land).unwrap_or(self.id));
        effects.changed(Transition { before, sets_data, ..record.arrival(id, departure) });
        if let Some(Departure { target, .. }) = departure {
            self.depart(id, target);
        }
    }

    /// How the next handoff to `target` would depart, unless that is this region.
    #[inline]
    fn departure_to(&self, target: RegionId) -> Option<Departure> {
        let (stamp, is_away) = (self.stamp, target != self.id);
        is_away.then(|| Departure { target, sequence: self.outbox.next_sequence(target), stamp })
    }

    /// The one moment at which ownership moves.
    fn depart(&mut self, id: ObjectId, target: RegionId) {
        let mut record = Box::new(self.records.remove(&id).expect("only an owner hands off"));
        record.events.trim(self.stamp);
        self.note_departure(id, &record, target);
        self.outbox.post(target, Handoff::Record { id, record, departed: self.stamp });
    }

    fn note_departure(&mut self, id: ObjectId, record: &Record, target: RegionId) {
        let home = Some(self.land.home_of(id)).filter(|&home| home != self.id);
        self.whereabouts.departed(id, Hint { region: target, version: record.progress() }, home);
    }

    fn admit(&mut self, shipment: Shipment, effects: &mut impl Effects) {
        if !self.is_current(&shipment, effects) {
            // Whichever of the two is behind will hear of the recovery that it has missed.
            return;
        }
        #[cfg(feature = "planted-bugs")]
        if self.bug == Some(Bug::AdmitTwice) {
            self.inbox.rewind_to(&shipment);
        }
        let source = shipment.source;
        let (admission, handoffs) = self.inbox.admit(shipment);
        for handoff in handoffs {
            match handoff {
                Handoff::Record { id, record, .. } => self.take_ownership(id, *record, effects),
                Handoff::Group { group, visit, .. } => self.admit_group(group, visit, effects),
                Handoff::Hints(hints) => self.hear(hints),
                Handoff::Doubtful(id, doubtful) => self.census.collect(id, doubtful),
                Handoff::Claims(claims) => {
                    self.hear(claims);
                    if self.census.hear_all_from(source) {
                        self.end_census(effects);
                    }
                }
            }
        }
        effects.received(source, admission);
    }

    fn take_ownership(&mut self, id: ObjectId, record: Record, effects: &mut impl Effects) {
        // Only a forced recovery in format 1 can have left two records. The newer one lives on.
        let rival = self.records.get(&id);
        if rival.is_some_and(|rival| rival.version > record.version || rival.is_in_group()) {
            return;
        }
        let before = rival.and_then(Record::pose);
        effects.changed(Transition { before, ..record.arrival(id, None) });
        self.whereabouts.arrived(id);
        let may_reunite = record.links.is_some() || !self.strays.is_empty();
        self.records.insert(id, record);
        if may_reunite {
            self.reunite(id, effects);
        }
    }

    fn confirm(&mut self, target: RegionId, admitted: u64) {
        for handoff in self.outbox.confirm(target, admitted) {
            if let Handoff::Hints(hints) = handoff {
                hints.into_iter().for_each(|(id, hint)| self.whereabouts.reported(id, hint));
            }
        }
    }

    fn report(&mut self, effects: &mut impl Effects) {
        if self.census.count_report() {
            self.enter_newest_epoch(false, effects);
        }
        for home in self.homes_to_report_to().collect::<Vec<_>>() {
            let hints = self.whereabouts.take_report(home);
            if !hints.is_empty() {
                self.outbox.post(home, Handoff::Hints(hints));
            }
        }
    }

    /// One report at a time goes to each home, so a home that is down costs bounded memory.
    fn homes_to_report_to(&self) -> impl Iterator<Item = RegionId> {
        self.whereabouts.homes_to_tell().filter(|&home| !self.outbox.has_hints_for(home))
    }

    fn sweep(&mut self, effects: &mut impl Effects) {
        let silences =
            self.records.iter_mut().filter_map(|(id, r)| Some((*id, r.count_silence()?)));
        let mut vanished: Vec<_> = silences.filter(|(_, n)| *n > SWEEPS_PER_GRACE).collect();
        // Replicas' tables differ in order, and their outboxes must not.
        vanished.sort_unstable();
        for (id, _) in vanished {
            // One that hung from another of them may have been handed off, and goes at a later sweep.
            let Some(record) = self.records.get_mut(&id) else { continue };
            if record.is_in_group() {
                let mut before = Before::default();
                before.note(self.forest(), id, false);
                self.delete_tree(id, &|_| false);
                self.publish(before, None, effects);
            } else {
                let before = record.pose();
                record.delete();
                self.settle(Unsettled { id, before, sets_data: false }, effects);
            }
        }
        self.check_holders(effects);
    }

    fn scan(&self) -> Answer {
        match self.census.is_incomplete() {
            true => Answer::Unavailable,
            false => Answer::Scanned(Box::new(self.contents())),
        }
    }

    fn contents(&self) -> Contents {
        let mut contents = Contents::default();
        for Transition { id, version, after, departure, .. } in self.owned().chain(self.departed())
        {
            let Some((pose, data)) = after else { continue };
            let list =
                if departure.is_some() { &mut contents.departed } else { &mut contents.owned };
            list.push(Object { id, version, pose, data: data.clone() });
            contents.avatars.extend(data.extras().is_avatar.then_some(id));
        }
        let revoked = self.records.iter().filter_map(|(id, it)| Some((*id, it.revoked()?.clone())));
        contents.revoked.extend(revoked);
        contents.away.extend(self.whereabouts.ids().filter(|&id| self.land.home_of(id) == self.id));
        contents
    }
}

/// What an owner reads, to feed view servers and to keep handoffs moving.
impl Region {
    /// Which region this is.
    pub fn id(&self) -> RegionId {
        self.id
    }

    /// The stamp of the last entry applied. It rises with every entry.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Every object that the region owns, as if it had just arrived. Parents precede their children.
    pub fn owned(&self) -> impl Iterator<Item = Transition<'_>> {
        let loose = self.records.iter().filter(|(_, record)| !record.is_in_group());
        let roots = self.records.iter().filter(|(_, record)| record.is_root());
        let groups = roots.flat_map(|(id, _)| self.forest().arrivals(*id, None, self.land));
        loose.map(|(id, record)| record.arrival(*id, None)).chain(groups)
    }

    /// Each of those that has no parent, with its group's bounds.
    pub fn roots(&self) -> impl Iterator<Item = (ObjectId, Bounds)> {
        let roots = self.records.iter().filter(|(_, record)| record.parent().is_none());
        roots.filter_map(|(id, record)| Some((*id, record.bounds()?)))
    }

    /// One of those, and all that hangs from it.
    pub fn owned_under(&self, root: ObjectId) -> impl Iterator<Item = Transition<'_>> {
        let record = self.records.get(&root);
        let loose = record.filter(|it| !it.is_in_group()).map(|it| it.arrival(root, None));
        let group = record.filter(|it| it.is_root());
        let group = group.map(|_| self.forest().arrivals(root, None, self.land));
        loose.into_iter().chain(group.into_iter().flatten())
    }

    /// Every object in the outbox, as it was when it departed.
    pub fn departed(&self) -> impl Iterator<Item = Transition<'_>> {
        self.outbox.objects(self.land)
    }

    /// Where a record that isn't here was last known to go, and at which version.
    pub fn trail(&self, id: ObjectId) -> Option<(RegionId, Version)> {
        self.whereabouts.hint(id).map(|hint| (hint.region, hint.version))
    }

    /// The regions for which handoffs are waiting, each with how many it has confirmed so far.
    pub fn targets(&self) -> impl Iterator<Item = (RegionId, u64)> {
        self.targets_from(RegionId(0))
    }

    /// Those from `first` on.
    pub fn targets_from(&self, first: RegionId) -> impl Iterator<Item = (RegionId, u64)> {
        self.outbox.targets_from(first).map(|target| (target, self.outbox.confirmed(target)))
    }

    /// The handoffs waiting for `target`, from number `from` on.
    pub fn ship(&self, target: RegionId, from: u64) -> Option<Shipment> {
        self.outbox.ship((self.id, self.lineage()), target, from)
    }

    /// The number of the next handoff to admit from `source`.
    pub fn admitted(&self, source: RegionId) -> u64 {
        self.inbox.admitted(source)
    }

    /// Whether a [`Command::Report`] would do anything.
    pub fn wants_report(&self) -> bool {
        self.homes_to_report_to().next().is_some() || self.census.news() != News::None
    }

    /// Whether a [`Command::Sweep`] would do anything.
    pub fn wants_sweep(&self) -> bool {
        self.records.values().any(|record| record.is_avatar() || record.tenure().is_some())
    }

    /// Plants a bug.
    #[cfg(feature = "planted-bugs")]
    pub fn plant(&mut self, bug: Bug) {
        self.bug = Some(bug);
    }
}
