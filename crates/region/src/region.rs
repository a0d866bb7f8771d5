//! The region itself: applying entries, and what its owner reads from it.

mod collection;
mod recovery;
mod snapshot;

use std::hint::black_box;

use meridian_world::{HashMap, Land, ObjectId, Pose, Refusal, RegionId, Stamp, Version};
use serde::Deserialize;

pub use self::snapshot::SnapshotPart;
use crate::{
    Answer, Batch, Command, Contents, Departure, Effects, Entry, Operation, Request, Shipment,
    Transition,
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
    /// The real state, for as long as the log has had no entry in the current format.
    #[serde(skip)]
    format1: Option<Box<format1::Region>>,
    #[cfg(feature = "planted-bugs")]
    #[serde(skip)]
    admits_twice: bool,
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
            format1: None,
            #[cfg(feature = "planted-bugs")]
            admits_twice: false,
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
            }
        }
    }

    /// Changes to one object that follow each other in a batch are settled as one. So an object
    /// that crosses borders faster than it can be handed off goes straight to where it ends up.
    fn serve<E: Effects>(&mut self, batch: Batch, effects: &mut E) {
        let mut answers = Vec::with_capacity(if E::HEARD { batch.requests.len() } else { 0 });
        let mut unsettled: Option<Unsettled> = None;
        for requests in batch.requests.chunks(LOOKAHEAD) {
            self.warm(requests);
            for request in requests {
                if let Some(run) =
                    unsettled.take_if(|run| Some(run.id) != request.operation.object())
                {
                    self.settle(run, effects);
                }
                if E::HEARD {
                    answers.push(self.answer(request, batch.sent, &mut unsettled));
                } else if !matches!(request.operation, Operation::Scan) {
                    self.answer(request, batch.sent, &mut unsettled);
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

    fn answer(
        &mut self,
        &Request { writer, ref operation }: &Request,
        sent: Stamp,
        unsettled: &mut Option<Unsettled>,
    ) -> Answer {
        let Some(id) = operation.object() else { return self.scan() };
        let record = match self.records.get_mut(&id) {
            None => match self.next_stop(id) {
                next if next != self.id => return Answer::Elsewhere(next),
                _ => None,
            },
            found => found,
        };
        let Operation::Change {
            ref change,
            sequence,
            retry_depth,
            age_ms,
            as_avatar,
            ref pace,
            is_over_limit,
        } = *operation
        else {
            return match operation {
                Operation::Touch(_) => {
                    record.map_or(Answer::Unmet, |record| match record.touch(writer) {
                        Err(_) if !record.receipts.knows(writer) => Answer::Unmet,
                        result => Answer::Touched(result),
                    })
                }
                _ => Answer::Read(record.and_then(|record| record.object(id)).map(Box::new)),
            };
        };
        // Even a refusal needs a record, for its receipt: a late copy must be refused too.
        let record = match record {
            Some(record) => record,
            None => self.records.entry(id).or_default(),
        };
        record.receipts.refuse_before(self.horizon.stamp());
        if let Some(outcome) = record.receipts.recall(writer, sequence, Batch::born(sent, age_ms)) {
            return Answer::Changed(outcome, record.residence(id, &self.land));
        }
        let (before, sets_data) = (record.pose(), change.edit.sets_data());
        let outcome = match is_over_limit {
            true => Err(Refusal::OverLimit),
            false => record.change(
                change,
                writer,
                as_avatar,
                pace.as_deref().copied(),
                self.horizon.version(),
            ),
        };
        let receipt = Receipt::new(writer, sequence, outcome, self.stamp);
        record.receipts.keep(receipt, sequence.saturating_sub(retry_depth));
        if outcome.is_ok() {
            unsettled.get_or_insert(Unsettled { id, before, sets_data }).sets_data |= sets_data;
        }
        Answer::Changed(outcome, record.residence(id, &self.land))
    }

    /// Tells of changes just made, and hands the record off if it now belongs elsewhere.
    fn settle(
        &mut self,
        Unsettled { id, before, sets_data }: Unsettled,
        effects: &mut impl Effects,
    ) {
        let record = &self.records[&id];
        let target = record.residence(id, &self.land);
        let departure = (target != self.id).then(|| Departure {
            target,
            sequence: self.outbox.next_sequence(target),
            stamp: self.stamp,
        });
        effects.changed(Transition { before, sets_data, ..record.arrival(id, departure) });
        if departure.is_some() {
            self.depart(id, target);
        }
    }

    /// The one moment at which ownership moves.
    fn depart(&mut self, id: ObjectId, target: RegionId) {
        let record = Box::new(self.records.remove(&id).expect("only an owner hands off"));
        let home = Some(self.land.home_of(id)).filter(|&home| home != self.id);
        self.whereabouts.departed(id, Hint { region: target, version: record.version }, home);
        self.outbox.post(target, Handoff::Record { id, record, departed: self.stamp });
    }

    fn admit(&mut self, shipment: Shipment, effects: &mut impl Effects) {
        if !self.is_current(&shipment, effects) {
            // Whichever of the two is behind will hear of the recovery that it has missed.
            return;
        }
        #[cfg(feature = "planted-bugs")]
        if self.admits_twice {
            self.inbox.rewind_to(&shipment);
        }
        let source = shipment.source;
        let (admission, handoffs) = self.inbox.admit(shipment);
        for handoff in handoffs {
            match handoff {
                Handoff::Record { id, record, .. } => self.take_ownership(id, *record, effects),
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
        if rival.is_some_and(|rival| rival.version > record.version) {
            return;
        }
        let before = rival.and_then(Record::pose);
        effects.changed(Transition { before, ..record.arrival(id, None) });
        self.whereabouts.arrived(id);
        self.records.insert(id, record);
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
            let record = self.records.get_mut(&id).expect("it was just counted");
            let before = record.body.take().map(|body| body.pose);
            record.version = record.version.next();
            self.settle(Unsettled { id, before, sets_data: false }, effects);
        }
    }

    fn scan(&self) -> Answer {
        match self.census.is_incomplete() {
            true => Answer::Unavailable,
            false => Answer::Scanned(Box::new(self.contents())),
        }
    }

    fn contents(&self) -> Contents {
        let mut contents = Contents::default();
        let owned = self.records.iter().map(|(id, record)| (*id, record, None));
        let departed = self.outbox.records().map(|(id, record, how)| (id, record, Some(how)));
        for (id, record, departure) in owned.chain(departed) {
            let list =
                if departure.is_some() { &mut contents.departed } else { &mut contents.owned };
            list.extend(record.object(id));
            contents.avatars.extend(record.is_avatar().then_some(id));
        }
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

    /// Every object that the region owns, as if it had just arrived.
    pub fn owned(&self) -> impl Iterator<Item = Transition<'_>> {
        self.records.iter().map(|(id, record)| record.arrival(*id, None))
    }

    /// One of those.
    pub fn find_owned(&self, id: ObjectId) -> Option<Transition<'_>> {
        Some(self.records.get(&id)?.arrival(id, None))
    }

    /// Every object in the outbox, as it was when it departed.
    pub fn departed(&self) -> impl Iterator<Item = Transition<'_>> {
        self.outbox.records().map(|(id, record, departure)| record.arrival(id, Some(departure)))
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
        self.records.values().any(Record::is_avatar)
    }

    /// Plants a bug: a handoff that comes twice is admitted twice.
    #[cfg(feature = "planted-bugs")]
    pub fn plant_double_admission(&mut self) {
        self.admits_twice = true;
    }
}
