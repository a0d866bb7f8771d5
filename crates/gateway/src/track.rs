//! One writer's operations for one object, in order.
//!
//! A track has at most one batch in flight, and that batch starts with the oldest operation that has
//! no answer. A region serves a batch back to back, so any copy of one, however late, can only do a
//! prefix of the track. That is the whole of how a writer's changes stay in order.

use std::time::Duration;

use meridian_region::{Answer, Batch, Lead, Operation, Replaced, Request, Trace};
use meridian_world::{
    Edit, Land, Moment, ObjectId, Place, Refusal, RegionId, Stamp, Version, timing,
};
use smallvec::SmallVec;

use crate::{
    detour::{Detour, Outlook, Stop},
    gateway::{Clients, Sighting},
    writers::{Handoff, Writer},
};

/// Each look takes a commit, and a visit takes about this many.
const LOOKS_PER_VISIT: u8 = 2;
/// A visit is over within so many of a gateway's round trips to a region, with room to spare.
const ROUND_TRIPS_PER_VISIT: u32 = 6;
const SHORTEST_SUMMONS: Duration = Duration::from_millis(100);
/// The group may be somebody else's, and a player might summon it with no wish to come.
const LONGEST_SUMMONS_BY_A_PLAYER: Duration = Duration::from_millis(120);

/// What a track is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    /// One object.
    Object(ObjectId),
    /// A whole region, for a scan.
    Region(RegionId),
}

/// An operation that has no answer yet.
#[derive(Debug)]
pub struct Pending {
    /// What is asked.
    pub operation: Operation,
    /// The client's number for it: a change's sequence, or a read's request.
    pub number: u64,
    /// No copy of it left the client before this. Only [`Track::push`] sets it.
    born: Stamp,
    /// A copy went to a region and was never heard of again, so it may have taken effect.
    pub is_in_doubt: bool,
    /// The earlier moves that it stands for. Each needs its own answer.
    pub replaced: Option<Box<Replaced>>,
    /// Once it has been in a batch, it stays as it is.
    pub(crate) was_sent: bool,
    /// The region to which its object's group was last sent for the parent that it names, and how
    /// often in a row. These few fields are narrow, since every change that waits has them.
    visited: u16,
    visits: u8,
    /// How often it has found that parent since, and not yet gone there.
    looks: u8,
    /// How often it has gone where the parent was said to be, in vain.
    misses: u8,
    /// For how many steps the parent is to wait for it once it is found, or 0.
    summons_steps: u8,
}

impl Pending {
    /// `is_in_doubt` says whether it has been sent on another connection.
    pub fn new(operation: Operation, number: u64, is_in_doubt: bool) -> Self {
        let born = Stamp(0);
        Self {
            operation,
            number,
            born,
            is_in_doubt,
            replaced: None,
            was_sent: false,
            visited: 0,
            visits: 0,
            looks: 0,
            misses: 0,
            summons_steps: 0,
        }
    }

    /// Notes in a capped player's change how long it has been here.
    pub(crate) fn note_wait(&mut self, wall_clock: Stamp) {
        if let Operation::Change(it) = &mut self.operation {
            it.note_wait(wall_clock);
        }
    }

    /// Has its region refuse it as unavailable, unless an earlier copy has been made.
    pub(crate) fn veto(&mut self) {
        if let Operation::Change(it) = &mut self.operation {
            it.veto.get_or_insert(Refusal::Unavailable);
        }
    }

    pub(crate) fn note_visit(&mut self, region: RegionId) {
        let is_again = std::mem::replace(&mut self.visited, region.0 as u16) == region.0 as u16;
        self.visits = if is_again { self.visits.saturating_add(1) } else { 1 };
    }

    /// Its parent must be looked for, as a region has said in a `round_trip`.
    ///
    /// A parent that changes regions faster than its child can get there would never be caught. So once
    /// it has been missed, it is asked to wait for as long as that should take, and longer each time.
    pub(crate) fn note_search(&mut self, round_trip: Duration) {
        let had_lead = self.parent().is_some_and(|(_, lead)| *lead != Lead::Unknown);
        self.misses = self.misses.saturating_add((had_lead || self.visits > 0).into());
        // A first lead may just have been old, and has cost nothing unless it led to a visit.
        if self.misses > 1 || self.visits > 0 {
            let wait = (ROUND_TRIPS_PER_VISIT * round_trip).max(SHORTEST_SUMMONS);
            let is_players = matches!(&self.operation, Operation::Change(it) if it.is_players());
            let wait = match is_players {
                true => wait.min(LONGEST_SUMMONS_BY_A_PLAYER),
                false => (wait * self.misses.into()).min(timing::EXCURSION_HOLD),
            };
            self.summons_steps = wait.div_duration_f32(timing::STEP) as u8;
        }
    }

    /// The lowest number that it stands for.
    fn first_number(&self) -> u64 {
        self.replaced.as_ref().map_or(self.number, |replaced| replaced.first())
    }

    /// Whether it is a change that the gateway can still refuse, since no copy of it has gone astray.
    fn is_refusable_change(&self) -> bool {
        !self.is_in_doubt && matches!(self.operation, Operation::Change(_))
    }

    /// Whether it is a change that the gateway can't refuse, since a copy of it may have been made.
    pub(crate) fn may_have_happened(&self) -> bool {
        self.is_in_doubt && matches!(self.operation, Operation::Change(_))
    }

    /// Whether it is a read or a scan.
    pub(crate) fn is_read(&self) -> bool {
        use Operation::{Cut, Read, ReadWithRevocations, Scan};
        matches!(self.operation, Read(_) | ReadWithRevocations(_) | Scan | Cut(_))
    }

    /// How much it carries besides its few fixed fields.
    pub(crate) fn carried_bytes(&self) -> usize {
        if let Operation::Change(it) = &self.operation { it.change.edit.carried_bytes() } else { 0 }
    }

    pub(crate) fn is_creation(&self) -> bool {
        let Operation::Change(it) = &self.operation else { return false };
        matches!(it.change.edit, Edit::Create(..) | Edit::Login(..))
    }

    /// Where it moves an object that exists already.
    pub(crate) fn destination(&self) -> Option<Place> {
        let Operation::Change(it) = &self.operation else { return None };
        let Edit::Update(patch) = &it.change.edit else { return None };
        patch.place
    }

    /// The parent that it names, and what is known of where that is.
    #[inline]
    pub(crate) fn parent(&mut self) -> Option<(ObjectId, &mut Lead)> {
        let Operation::Change(it) = &mut self.operation else { return None };
        Some((it.change.edit.parent()?, &mut it.lead))
    }
}

/// A question that a track asks of its own accord, while it keeps its operations back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Errand {
    /// Where its first change's parent is, before any region has asked for that.
    FirstSearch,
    /// Where its own object is.
    Probe,
    /// Where [an absent child](crate::inquiry) is, of which its first change needs word.
    Inquiry,
}

#[derive(Debug)]
pub(crate) struct Track {
    pub subject: Subject,
    /// Where to try next.
    pub region: RegionId,
    /// Whether a region said so, as against a guess.
    pub is_told: bool,
    /// The same for the region that it goes back to after a search.
    pub was_told: bool,
    pub errand: Option<Errand>,
    /// Whether another writer moves the object too, and the newest version that it was followed to.
    pub is_contested: bool,
    pub chased: Version,
    pub queue: SmallVec<[Pending; 1]>,
    /// Answered changes that the client may still retry: the answer's ordinal, and the sequence.
    /// Both rise. An answer is left out once a later one is to an earlier change.
    unread: SmallVec<[(u64, u64); 2]>,
    pub used_at: Moment,
}

impl Track {
    pub fn new(now: Moment, subject: Subject, guess: RegionId) -> Self {
        Self {
            subject,
            region: guess,
            is_told: false,
            was_told: false,
            errand: None,
            is_contested: false,
            chased: Version(0),
            queue: SmallVec::new(),
            unread: SmallVec::new(),
            used_at: now,
        }
    }

    /// Pointers lead through every place where a contested object has been, a round trip each.
    /// The mirror is a short cut. Each version is tried once, since the mirror may be old.
    pub fn chase(&mut self, sighting: Option<Sighting>) {
        if let Some((region, version)) =
            sighting.filter(|(_, version)| !self.is_contested || *version > self.chased)
        {
            (self.region, self.is_contested, self.chased) = (region, true, version);
        }
    }

    /// A change that gets to a region ahead of its record is sent on to the id's home. If that has no
    /// owner, it goes back to where the record is due, for as long as any handoff may take. Every other
    /// time it asks where the record was, since another writer may have kept it there, or sent it elsewhere.
    pub fn turn_back(
        &mut self,
        now: Moment,
        writer: &mut Writer,
        clients: &impl Clients,
    ) -> Option<RegionId> {
        let handoff = writer.handoff(self.subject).filter(|_| !self.seeks_another())?;
        let Handoff { source, target, .. } = *handoff;
        clients.owner(target).filter(|_| now - handoff.since < timing::RECOVERY)?;
        let asks_source = handoff.is_sources_turn && clients.owner(source).is_some();
        handoff.is_sources_turn = !asks_source;
        self.region = if asks_source { source } else { target };
        Some(self.region)
    }

    /// Its region has no owner. If that was only a stop on a search, it goes on without it.
    pub fn skip_stop(&mut self, writer: &mut Writer, clients: &impl Clients) -> bool {
        let detour = writer.detours.get_mut(&self.subject).filter(|_| !self.is_told);
        let origin = detour.and_then(|it| it.skip(self.region, clients));
        self.region = origin.unwrap_or(self.region);
        origin.is_some()
    }

    /// Whether what it needs may be in another region than the one that it waits for.
    pub fn may_be_anywhere(&mut self, land: &Land, clients: &impl Clients) -> bool {
        let Subject::Object(id) = self.subject else { return false };
        // A new creation expects to find nothing, and only the id's home can confirm that.
        // But if the home runs and has sent it on, the id is in use.
        let is_new = self.queue.first().is_some_and(|it| it.is_creation() && !it.is_in_doubt);
        self.seeks_another() || !is_new || clients.owner(land.home_of(id)).is_some()
    }

    /// Where else to look for its object, or for the parent that it seeks, since its region has no owner.
    pub fn look_elsewhere(
        &mut self,
        writer: &mut Writer,
        outlook: Outlook,
        land: &Land,
        clients: &impl Clients,
    ) -> Stop {
        let may_be_anywhere = self.may_be_anywhere(land, clients);
        let Some(detour) = self.detour(writer, land) else { return Stop::Nowhere };
        let stop = detour.next(outlook, may_be_anywhere, clients);
        if let Stop::Likely(region) = stop {
            self.try_region(region);
        }
        stop
    }

    /// Its search, which begins now if it has none. A scan has nothing to search for.
    fn detour<'a>(&mut self, writer: &'a mut Writer, land: &Land) -> Option<&'a mut Detour> {
        let Subject::Object(own) = self.subject else { return None };
        let id = self.sought_child(writer).or(self.sought()).unwrap_or(own);
        let fresh = || Detour::new(self.region, id, land);
        let detour = writer.detours.entry(self.subject).or_insert_with(fresh);
        if !detour.is_for(id) {
            *detour = fresh();
        }
        Some(detour)
    }

    fn try_region(&mut self, region: RegionId) {
        (self.region, self.is_told) = (region, false);
        if !self.seeks_another() {
            let needs_probe = self.queue.iter().any(Pending::is_refusable_change);
            self.errand = needs_probe.then_some(Errand::Probe);
        }
    }

    /// Takes the newest `trace` that a survey has found of what it seeks.
    pub fn follow(&mut self, writer: &mut Writer, trace: Option<Trace>, clients: &impl Clients) {
        if let Some(Trace::Held(region)) = trace
            && clients.owner(region).is_some()
        {
            (self.region, self.is_told) = (region, true);
            self.errand.take_if(|it| *it == Errand::Probe);
            writer.end_detour(self.subject);
        } else if let Some(detour) = writer.detours.get_mut(&self.subject)
            && let Some(region) = detour.follow(trace, clients)
        {
            self.try_region(region);
        }
    }

    /// Whether the gateway can refuse any of its operations, or give up the search for a parent.
    pub fn has_refusable(&mut self) -> bool {
        self.seeks_another() || !self.queue.iter().rev().all(Pending::may_have_happened)
    }

    pub fn is_probing(&self) -> bool {
        self.errand == Some(Errand::Probe)
    }

    /// Whether no region has told it of any version of its object.
    pub fn is_guessing(&self) -> bool {
        self.chased == Version(0)
    }

    /// Queues an operation under the timestamp that its client last named, be it new or resent.
    /// Returns whether the queue has grown: a move may take the place of one that hasn't been sent.
    pub fn push(&mut self, mut pending: Pending, writer: &Writer) -> bool {
        pending.born = writer.timestamp();
        let is_alike = |last: &&mut Pending| {
            !last.was_sent && (last.born, last.is_in_doubt) == (pending.born, pending.is_in_doubt)
        };
        if let Some(last) = self.queue.last_mut().filter(is_alike) {
            match Replaced::merge(&mut last.replaced, &mut last.operation, pending.operation) {
                Ok(()) => {
                    last.number = pending.number;
                    return false;
                }
                Err(operation) => pending.operation = operation,
            }
        }
        self.queue.push(pending);
        true
    }

    /// Appends the first `count` operations to a batch, or a search instead, and returns how many.
    pub fn fill(
        &mut self,
        requests: &mut Vec<Request>,
        count: usize,
        writer: &Writer,
        clock: Stamp,
    ) -> usize {
        if let Some(child) = self.sought_child(writer) {
            requests.push(Request::new(writer.id, Operation::Read(child)));
            return 1;
        } else if let Some(id) = self.sought() {
            let search =
                match (timing::STEP * self.queue[0].summons_steps.into()).as_millis() as u32 {
                    0 => Operation::Locate(id),
                    for_ms => Operation::Summon { id, for_ms },
                };
            requests.push(Request::new(writer.id, search));
            return 1;
        } else if let (true, Subject::Object(id)) = (self.is_probing(), self.subject) {
            requests.push(Request::new(writer.id, Operation::Read(id)));
            return 1;
        }
        self.unread.drain(..self.unread.partition_point(|it| it.0 < writer.answers_read));
        let mut oldest_retry = self.unread.first().map_or(u64::MAX, |(_, sequence)| *sequence);
        requests.extend(self.queue[..count].iter_mut().map(|pending| {
            pending.was_sent = true;
            let mut operation = pending.operation.clone();
            if let Operation::Change(it) = &mut operation {
                oldest_retry = oldest_retry.min(pending.first_number());
                it.retry_depth = it.sequence - oldest_retry;
                it.age_ms = Batch::age_ms(clock, pending.born);
            }
            Request { writer: writer.id, operation, replaced: pending.replaced.clone() }
        }));
        count
    }

    /// Brings the leads of the first `count` operations up to date. Any may have waited for seconds.
    #[inline]
    pub fn renew_leads(&mut self, count: usize, lead_to: impl Fn(RegionId) -> Lead) {
        for (_, lead) in self.queue[..count].iter_mut().filter_map(Pending::parent) {
            if let Lead::In(region) | Lead::InOrBeyond(region) = *lead {
                *lead = lead_to(region);
            }
        }
    }

    pub fn is_inquiring(&self) -> bool {
        self.errand == Some(Errand::Inquiry)
    }

    /// The absent child that its first change waits for. Meanwhile it carries only a read of that.
    fn sought_child(&self, writer: &Writer) -> Option<ObjectId> {
        self.is_inquiring().then(|| writer.inquiries[&self.subject].child())
    }

    /// Ends the search for that child, and goes back to its own object in the region `origin`.
    pub fn end_inquiry(&mut self, writer: &mut Writer, origin: RegionId) {
        (self.region, self.is_told, self.errand) = (origin, true, None);
        writer.end_detour(self.subject);
    }

    /// Ends it in vain, since the region that it has led to has stopped.
    pub fn give_up_inquiry(&mut self, writer: &mut Writer) {
        let Some(inquiry) = writer.inquiries.get_mut(&self.subject) else { return };
        let last = self.queue.iter().rfind(|it| matches!(it.operation, Operation::Change(_)));
        inquiry.give_up(self.region, last.map_or(0, |it| it.number));
        let origin = inquiry.origin;
        self.end_inquiry(writer, origin);
    }

    /// Whether it looks for another object than its own.
    fn seeks_another(&mut self) -> bool {
        self.is_inquiring() || self.sought().is_some()
    }

    /// The parent that its first change waits for. Meanwhile it carries only a read of that.
    #[inline]
    pub fn sought(&mut self) -> Option<ObjectId> {
        let (parent, lead) = self.queue.first_mut()?.parent()?;
        matches!(lead, Lead::SoughtFor(_)).then_some(parent)
    }

    /// Has its first change look for its parent, beginning in the region `first`.
    pub fn begin_first_search(&mut self, first: RegionId) {
        let Some((_, lead)) = self.queue.first_mut().and_then(Pending::parent) else { return };
        *lead = Lead::SoughtFor(std::mem::replace(&mut self.region, first));
        self.was_told = std::mem::take(&mut self.is_told);
        self.errand = Some(Errand::FirstSearch);
    }

    /// Ends such a search, if it is on one. The child's region may well have the parent.
    pub fn give_up_first_search(&mut self, writer: &mut Writer) -> bool {
        let is_given_up = self.errand == Some(Errand::FirstSearch);
        if is_given_up {
            self.end_search(writer, Lead::Unknown);
        }
        is_given_up
    }

    /// Whether its first change should look for its parent once more, before it goes to the parent's `region`.
    ///
    /// Groups that are each sent to the next one's region can pass on the way, and do so again for as
    /// long as they keep in step. But in every such ring some group is sent to a region with a higher
    /// number, and some to one with a lower. So after a visit in vain the first kind waits, and longer each time.
    ///
    /// A parent that is in another region by now was not away on a visit. It is travelling, and
    /// waiting would only let it get away again.
    pub fn gives_way(&mut self, region: RegionId) -> bool {
        let Some(first) = self.queue.first_mut() else { return false };
        let goes_up = matches!(first.parent(), Some((_, Lead::SoughtFor(own))) if *own < region);
        let waits = goes_up
            && first.visited == region.0 as u16
            && first.looks < LOOKS_PER_VISIT.saturating_mul(first.visits);
        first.looks = if waits { first.looks + 1 } else { 0 };
        waits
    }

    /// Takes what has been found out about that parent back to the child's region.
    pub fn end_search(&mut self, writer: &mut Writer, found: Lead) {
        self.errand = None;
        let Some((_, lead)) = self.queue.first_mut().and_then(Pending::parent) else { return };
        if let Lead::SoughtFor(region) = std::mem::replace(lead, found) {
            (self.region, self.is_told) = (region, self.was_told);
            writer.end_detour(self.subject);
        }
    }

    /// A copy of the first `count` operations may take effect without the gateway hearing of it.
    pub fn doubt(&mut self, count: usize) {
        let count = if self.seeks_another() || self.is_probing() { 0 } else { count };
        self.queue[..count].iter_mut().for_each(|pending| pending.is_in_doubt = true);
    }

    /// Passes on an answer, or with `None` the refusal of a stopped region.
    ///
    /// Until the client has read either, it may send the change to another gateway, and its receipt
    /// must be kept. Even one that is refused here may be made through that other gateway.
    pub fn reply(
        &mut self,
        writer: &mut Writer,
        (pending, answer): (Pending, Option<Answer>),
        clients: &mut impl Clients,
    ) {
        let sequence =
            matches!(pending.operation, Operation::Change(_)).then(|| pending.first_number());
        let (is_creation, number) = (pending.is_creation(), pending.number);
        let is_final = answer.as_ref().and_then(Answer::outcome).is_some();
        let ordinal = clients.reply(writer.connection, pending, answer);
        if is_creation && is_final {
            // Its receipt keeps any earlier creation from being made, but not a later one.
            if let Some(refusals) = writer.refused_creations.get_mut(&self.subject) {
                refusals.retain(|it| it.1 > number);
            }
        } else if is_creation {
            writer.refused_creations.entry(self.subject).or_default().push((ordinal, number));
        }
        if let Some(sequence) = sequence {
            self.unread.truncate(self.unread.partition_point(|it| it.1 < sequence));
            self.unread.push((ordinal, sequence));
        }
    }

    /// Whether forgetting this track would lose only its route.
    pub fn is_spent(&self, answers_read: u64) -> bool {
        self.queue.is_empty()
            && self.unread.last().is_none_or(|(ordinal, _)| *ordinal < answers_read)
    }
}

#[cfg(test)]
mod tests {
    use meridian_region::{Submission, WriterId};
    use meridian_world::{Change, Edit, ServerId};

    use super::*;
    use crate::{ConnectionId, writers::Writers};

    /// Counts its answers.
    struct Client(u64);

    impl Clients for Client {
        fn reply(&mut self, _: ConnectionId, _: Pending, _: Option<Answer>) -> u64 {
            self.0 += 1;
            self.0 - 1
        }

        fn warn(&mut self, _: ConnectionId, _: RegionId) {}

        fn wall_clock(&self) -> Stamp {
            Stamp(0)
        }

        fn locate(&self, _: ObjectId) -> Option<Sighting> {
            None
        }

        fn owner(&self, _: RegionId) -> Option<ServerId> {
            None
        }
    }

    fn deletion(sequence: u64) -> Pending {
        let change = Change { id: ObjectId(1), edit: Edit::Delete, expected: None };
        let operation = Operation::Change(Submission::new(change, sequence));
        Pending::new(operation, sequence, false)
    }

    #[test]
    fn receipts_are_kept_from_the_oldest_unread_answer_even_if_that_is_a_refusal() {
        let (mut writers, connection) = (Writers::default(), ConnectionId::new(1, 0));
        writers.open(connection, WriterId(2));
        let (writer, mut client) = (writers.get_mut(connection).unwrap(), Client(0));
        let mut track = Track::new(Moment(0), Subject::Object(ObjectId(1)), RegionId(0));
        // Refusals overtake a change that is in doubt.
        for sequence in [5, 3, 7] {
            track.reply(writer, (deletion(sequence), None), &mut client);
        }
        track.push(deletion(9), writer);
        for (answers_read, oldest_retry) in [(0, 3), (1, 3), (2, 7), (3, 9)] {
            writer.answers_read = answers_read;
            let mut requests = Vec::new();
            track.fill(&mut requests, 1, writer, Stamp(0));
            let Operation::Change(Submission { retry_depth, .. }) = requests[0].operation else {
                unreachable!()
            };
            assert_eq!(9 - retry_depth, oldest_retry);
        }
    }
}
