//! One writer's operations for one object, in order.
//!
//! A track has at most one batch in flight, and that batch starts with the oldest operation that has
//! no answer. A region serves a batch back to back, so any copy of one, however late, can only do a
//! prefix of the track. That is the whole of how a writer's changes stay in order.

use std::time::Duration;

use meridian_region::{
    Absentee, Answer, Batch, Command, Cost, DealStep, Lead, Operation, Replaced, Request, Stretch,
    Trace,
};
use meridian_world::{
    Edit, Land, Moment, ObjectId, Place, Refusal, RegionId, Stamp, limits, timing,
};
use smallvec::SmallVec;

use crate::{
    gateway::Clients,
    inquiry::Inquiry,
    locator::{Hint, Locator, Target},
    search::{Outlook, Step},
    writers::Writer,
};

/// A visit is over within so many of a gateway's round trips to a region, with room to spare.
const ROUND_TRIPS_PER_VISIT: u32 = 6;
/// Its object has arrived within so many of those to the slower of the two regions.
const ROUND_TRIPS_TO_ARRIVE: u32 = 2;
const SHORTEST_SUMMONS: Duration = Duration::from_millis(100);
/// The group may be somebody else's, which must keep its deadlines. In an overload there are none, and no visit is so quick.
const LONGEST_SUMMONS_BY_A_PLAYER: Duration = Duration::from_millis(120);
/// A read follows so many pointers without a rest.
const QUICK_MISSES: u8 = 8;
const LONGEST_REST: Duration = Duration::from_secs(2);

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
    /// How often it has gone where its object or its parent was said to be, in vain. These few fields are
    /// narrow, since every change that waits has them.
    misses: u8,
    /// Whether its object has set out for another region on its account.
    has_set_out: bool,
    /// For a read: the region where its lap began, how long the lap is so far, and how often it has rested.
    lap_start: u16,
    lap_length: u8,
    rests: u8,
    /// The work that a region has said it would take.
    quote: Option<u32>,
}

/// A batch is sent back whole. So it takes no operation of a later class than its first one's, for whose sake that might be sent back again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// Its region has said that it costs nothing, or that it costs little and its writer has little waiting.
    Cheap,
    /// It has been sent back, and is not cheap.
    Dear,
    /// It has never been sent back.
    Unquoted,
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
            misses: 0,
            has_set_out: false,
            lap_start: 0,
            lap_length: 0,
            rests: 0,
            quote: None,
        }
    }

    /// What it costs, as far as is known.
    #[inline]
    pub(crate) fn cost(&self) -> Cost {
        let cost = self.operation.cost();
        Cost { work: self.quote.map_or(cost.work, |it| it as usize), ..cost }
    }

    pub(crate) fn is_quoted(&self) -> bool {
        self.quote.is_some()
    }

    /// Its class, if its writer has so many operations `waiting`.
    #[inline]
    pub(crate) fn class(&self, waiting: usize) -> Class {
        let most = if waiting < limits::LIGHT_WRITER_REQUESTS { limits::LIGHT_WORK } else { 0 };
        match self.quote {
            None => Class::Unquoted,
            Some(quote) if quote as usize <= most => Class::Cheap,
            Some(_) => Class::Dear,
        }
    }

    /// Notes in a capped player's change how long it has been here.
    pub(crate) fn note_wait(&mut self, running_stamp: Stamp) {
        if let Operation::Change(it) = &mut self.operation {
            it.note_wait(running_stamp);
        }
    }

    /// Says how long regions are to wait for each other, if it may have them do so.
    #[inline]
    pub(crate) fn allow(&mut self, stretch: Stretch) {
        if (self.parent_id().is_some() || self.players_place().is_some())
            && let Operation::Change(it) = &mut self.operation
        {
            it.stretch = it.stretch.max(stretch);
        } else if let Operation::Deal(step) = &mut self.operation
            && let DealStep::Pledge(.., allowed) = &mut **step
        {
            *allowed = stretch;
        }
    }

    /// The place that a player's change names, which only the region there may be able to judge, and what is known of that region.
    pub(crate) fn players_place(&mut self) -> Option<(Place, &mut Lead)> {
        let Operation::Change(it) = &mut self.operation else { return None };
        let may_trespass = it.is_players() && !it.as_avatar && it.change.edit.parent().is_none();
        Some((it.change.edit.place().filter(|_| may_trespass)?, &mut it.lead))
    }

    /// Has its region refuse it as unavailable, unless an earlier copy has been made.
    pub(crate) fn veto(&mut self) {
        if let Operation::Change(it) = &mut self.operation {
            it.veto.get_or_insert(Refusal::Unavailable);
        }
    }

    /// Its object has set out, so only the object's record can tell what has become of it.
    pub(crate) fn note_visit(&mut self) {
        (self.has_set_out, self.is_in_doubt) = (true, true);
    }

    /// A region has taken a `round_trip` to say that it must go on, by a clock that has this `stretch`.
    ///
    /// Timeouts stretch only once most servers are slow. A visit to one slow region would come too late each time.
    pub(crate) fn note_pace(&mut self, round_trip: Duration, stretch: Stretch) {
        if self.has_set_out {
            let visit = stretch.of(round_trip * ROUND_TRIPS_TO_ARRIVE);
            self.allow(Stretch::new(visit.div_duration_f32(timing::EXCURSION_TIME)));
        }
    }

    /// Its parent must be looked for, as a region has said in a `round_trip`.
    ///
    /// A parent that changes regions faster than its child can get there would never be caught. So once
    /// it has been missed, it is asked to wait for as long as that should take, and longer each time.
    pub(crate) fn note_search(&mut self, round_trip: Duration, is_overloaded: bool) {
        let Operation::Change(it) = &mut self.operation else { return };
        self.misses =
            self.misses.saturating_add((it.lead != Lead::Unknown || self.has_set_out).into());
        // A first lead may just have been old, and has cost nothing unless it led to a visit.
        if self.misses > 1 || self.has_set_out {
            let visit = (ROUND_TRIPS_PER_VISIT * round_trip).max(SHORTEST_SUMMONS);
            let wait = match (it.is_players(), is_overloaded) {
                (true, false) => visit.min(LONGEST_SUMMONS_BY_A_PLAYER),
                (true, true) => visit,
                (false, _) => visit * self.misses.into(),
            };
            it.summons_ms = it.summons_ms.max(wait.min(timing::EXCURSION_HOLD).as_millis() as u16);
        }
    }

    /// The parent that it has summoned and has yet to set out for, and the region where that waits.
    pub(crate) fn waiting_parent(&self) -> Option<(ObjectId, RegionId)> {
        let Operation::Change(it) = &self.operation else { return None };
        let (Lead::In(region) | Lead::InOrBeyond(region)) = it.lead else { return None };
        Some((it.change.edit.parent().filter(|_| it.summons_ms > 0)?, region))
    }

    /// The region that was `asked` lacked its object, and has named the `next`. Returns how long a read is to rest, if
    /// regions keep sending it round in a circle, as they do until a census has ended.
    ///
    /// It rests only between laps. If it did so after each pointer, it would never catch an object that keeps moving.
    pub(crate) fn note_miss(&mut self, asked: RegionId, next: RegionId) -> Option<Duration> {
        if !self.is_read() {
            return None;
        }
        self.lap_start = if self.lap_length == 0 { asked.0 as u16 } else { self.lap_start };
        (self.misses, self.lap_length) = (self.misses.saturating_add(1), self.lap_length + 1);
        if self.lap_start != next.0 as u16 && self.lap_length < QUICK_MISSES {
            return None;
        }
        self.lap_length = 0;
        let rest = (self.misses >= QUICK_MISSES).then(|| timing::TICK * (1 << self.rests))?;
        self.rests += u8::from(rest < LONGEST_REST);
        Some(rest.min(LONGEST_REST))
    }

    /// The lowest number that it stands for.
    fn first_number(&self) -> u64 {
        self.replaced.as_ref().map_or(self.number, |replaced| replaced.first())
    }

    /// Whether it is a change that the gateway can still refuse, since no copy of it has gone astray.
    fn is_refusable_change(&self) -> bool {
        !self.is_in_doubt && matches!(self.operation, Operation::Change(_))
    }

    /// Whether it is a write that the gateway can't refuse, since a copy of it may have been made.
    pub(crate) fn may_have_happened(&self) -> bool {
        self.is_in_doubt
            && (matches!(self.operation, Operation::Change(_) | Operation::KeepJournal { .. })
                || self.operation.ruling().is_some())
    }

    /// Whether it is a read or a scan.
    pub(crate) fn is_read(&self) -> bool {
        use Operation::{Cut, Find, Read, ReadJournal, ReadWithRevocations, Scan};
        matches!(
            self.operation,
            Read(_) | ReadWithRevocations(_) | Scan | Cut(_) | Find(_) | ReadJournal(_)
        )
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

    pub(crate) fn parent_id(&self) -> Option<ObjectId> {
        let Operation::Change(it) = &self.operation else { return None };
        it.change.edit.parent()
    }

    /// The parent that it names, and what is known of where that is.
    #[inline]
    pub(crate) fn parent(&mut self) -> Option<(ObjectId, &mut Lead)> {
        let Operation::Change(it) = &mut self.operation else { return None };
        Some((it.change.edit.parent()?, &mut it.lead))
    }
}

/// What a track sends next. Unless it is carrying, that is one lookup, and its operations wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// Its operations.
    Carrying,
    /// A read of its own object, to a region that is only a guess. A change that was lost there could not be refused.
    SeekingItself,
    /// A search for the parent that its first change names. It then returns to its own object at the `origin`.
    /// It is only a short cut if no region has asked for it.
    SeekingParent { origin: Hint, is_short_cut: bool },
    /// A read of [an absent child](crate::inquiry), of which its first change needs word at the `origin`.
    SeekingChild { origin: RegionId },
}

#[derive(Debug)]
pub(crate) struct Track {
    pub subject: Subject,
    state: State,
    /// For whichever object that state needs.
    pub locator: Locator,
    inquiry: Option<Box<Inquiry>>,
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
            state: State::Carrying,
            locator: Locator::new(guess),
            inquiry: None,
            queue: SmallVec::new(),
            unread: SmallVec::new(),
            used_at: now,
        }
    }

    /// Where to try next.
    #[inline]
    pub fn region(&self) -> RegionId {
        self.locator.hint().region
    }

    #[inline]
    pub fn is_carrying(&self) -> bool {
        self.state == State::Carrying
    }

    /// Its last operation has been answered or dropped.
    #[inline]
    pub fn rest(&mut self) {
        (self.state, self.inquiry) = (State::Carrying, None);
        // Or one slow commit would cost this track an extra cache miss for ever.
        self.queue.shrink_to_fit();
    }

    /// Panics unless it has what its state needs.
    pub fn check_invariants(&self) {
        assert!(self.is_carrying() || self.sought().is_some(), "{self:?} seeks nothing");
    }

    /// Queues an operation under the timestamp that its client last named, be it new or resent.
    /// Returns whether the queue has grown: a move may take the place of one that hasn't been sent.
    pub fn push(&mut self, mut pending: Pending, writer: &Writer) -> bool {
        pending.born = writer.timestamp();
        let is_alike = |last: &&mut Pending| {
            !last.was_sent && (last.born, last.is_in_doubt) == (pending.born, pending.is_in_doubt)
        };
        if let Some(last) = self.queue.last_mut().filter(is_alike) {
            let (replaced, queued) = (&mut last.replaced, &mut last.operation);
            let merged = match &pending.replaced {
                None => Replaced::merge(replaced, queued, pending.operation),
                Some(more) => Replaced::merge_run(replaced, queued, (pending.operation, more)),
            };
            match merged {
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
        if !self.is_carrying() {
            requests.push(Request::new(writer.id, self.lookup()));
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
    ///
    /// The first one's may be from a search, and so be newer than where the mirror has `seen` its parent.
    #[inline]
    pub fn renew_leads(
        &mut self,
        count: usize,
        seen: impl Fn(ObjectId) -> Option<RegionId>,
        lead_to: impl Fn(RegionId) -> Lead,
        lead_to_place: impl Fn(Place) -> Lead,
    ) {
        for (nth, pending) in self.queue[..count].iter_mut().enumerate() {
            if let Some((place, lead)) = pending.players_place() {
                *lead = lead_to_place(place);
            } else if let Some((parent, lead)) = pending.parent() {
                let sighting = if nth > 0 { seen(parent) } else { None };
                if let (Some(region), _) | (_, Lead::In(region) | Lead::InOrBeyond(region)) =
                    (sighting, *lead)
                {
                    *lead = lead_to(region);
                }
            }
        }
    }

    /// Takes the `quotes` with which its first operations have been sent back.
    pub fn note_quotes(&mut self, quotes: &[Answer]) {
        let quotes = if self.is_carrying() { quotes } else { &[] };
        for (pending, quote) in self.queue.iter_mut().zip(quotes) {
            if let &Answer::Quote(work) = quote {
                pending.quote = Some(work);
            }
        }
    }

    /// A copy of the first `count` operations may take effect without the gateway hearing of it.
    pub fn doubt(&mut self, count: usize) {
        let count = if self.is_carrying() { count } else { 0 };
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

/// Finding its own object, a parent or a child.
impl Track {
    /// The object that it must reach next. A scan has none.
    fn sought(&self) -> Option<ObjectId> {
        match (self.state, self.subject) {
            (State::SeekingParent { .. }, _) => self.queue.first()?.parent_id(),
            (State::SeekingChild { .. }, _) => self.inquiry.as_ref().map(|it| it.child()),
            (_, Subject::Object(own)) => Some(own),
            (_, Subject::Region(_)) => None,
        }
    }

    fn seeks_another(&self) -> bool {
        matches!(self.state, State::SeekingParent { .. } | State::SeekingChild { .. })
    }

    fn lookup(&self) -> Operation {
        let id = self.sought().expect("a track that isn't carrying seeks an object");
        match (self.state, &self.queue[0].operation) {
            (State::SeekingParent { .. }, Operation::Change(it)) if it.summons_ms > 0 => {
                Operation::Summon { id, for_ms: it.summons_ms.into() }
            }
            (State::SeekingParent { .. }, _) => Operation::Locate(id),
            _ => Operation::Read(id),
        }
    }

    /// Looks for its first change's parent, beginning in the region `first`.
    pub fn seek_parent(&mut self, first: RegionId, is_short_cut: bool) {
        self.state = State::SeekingParent { origin: self.locator.hint(), is_short_cut };
        self.locator.go(Hint::guess(first));
    }

    /// Looks for one of the `absentees` that its first change waits for, or vetoes that change if each search has
    /// just ended at a region that `has_stopped`.
    pub fn seek_child(&mut self, absentees: &[Absentee], has_stopped: impl Fn(RegionId) -> bool) {
        let (first, inquiry) = (&mut self.queue[0], self.inquiry.as_ref());
        let obstacle = |absentee| inquiry?.obstacle(absentee, first.number);
        match absentees.iter().find(|&&it| !obstacle(it).is_some_and(&has_stopped)) {
            Some(&absentee) => {
                self.inquiry = Some(Box::new(Inquiry::new(absentee, self.inquiry.take())));
                self.state = State::SeekingChild { origin: self.region() };
            }
            None => first.veto(),
        }
    }

    /// Takes the answer to its lookup. If it has found an absent child, returns the word for that one's old parent.
    pub fn land_lookup(
        &mut self,
        asked: RegionId,
        answer: Answer,
        land: &Land,
    ) -> Option<(RegionId, Command)> {
        // "Ask the home" is what any region says that knows nothing.
        let home = self.sought().map(|id| land.home_of(id));
        let own = |region| Hint { region, is_told: Some(region) != home };
        match (self.state, answer) {
            (State::SeekingItself, Answer::Elsewhere(next)) => self.locator.go(own(next)),
            (State::SeekingItself, _) => {
                self.locator.go(own(asked));
                self.state = State::Carrying;
            }
            (_, Answer::Elsewhere(next)) => self.locator.go(Hint::told(next)),
            (State::SeekingChild { .. }, Answer::Read(_)) => {
                self.come_back(Lead::Unknown);
                return self.inquiry.take().map(|it| it.word());
            }
            (State::SeekingParent { .. }, Answer::Read(None)) => {
                self.come_back(Lead::Refused(Refusal::UnknownParent));
            }
            (State::SeekingParent { .. }, Answer::Read(Some(found))) => {
                self.come_back(Lead::In(land.region_at(found.bounds.place)));
            }
            (State::SeekingParent { .. }, Answer::Located(region)) => {
                self.come_back(Lead::In(region))
            }
            _ => {}
        }
        None
    }

    /// Returns to its own object. If it has sought a parent, this is what it has `found`.
    fn come_back(&mut self, found: Lead) {
        match std::mem::replace(&mut self.state, State::Carrying) {
            State::SeekingParent { origin, .. } => {
                *self.queue[0].parent().expect("the first change names what was sought").1 = found;
                self.locator.arrive(origin);
            }
            State::SeekingChild { origin } => self.locator.arrive(Hint::told(origin)),
            State::Carrying | State::SeekingItself => {}
        }
    }

    /// Ends a search for a parent that was only a short cut. The child's region may well have the parent.
    pub fn give_up_short_cut(&mut self) -> bool {
        let is_short_cut = matches!(self.state, State::SeekingParent { is_short_cut: true, .. });
        if is_short_cut {
            self.come_back(Lead::Unknown);
        }
        is_short_cut
    }

    /// Whether what it needs may be in another region than its home.
    pub fn may_be_anywhere(&self, land: &Land, clients: &impl Clients) -> bool {
        let Subject::Object(id) = self.subject else { return false };
        // A new creation expects to find nothing, and only the id's home can confirm that.
        // But if the home runs and has sent it on, the id is in use.
        let is_new = self.queue.first().is_some_and(|it| it.is_creation() && !it.is_in_doubt);
        self.seeks_another() || !is_new || clients.owner(land.home_of(id)).is_some()
    }

    /// Its region has no owner, so it turns to another if what it needs may be there.
    pub fn reroute(&mut self, outlook: Outlook, land: &Land, clients: &impl Clients) -> Step {
        if self.give_up_short_cut() {
            return Step::Return;
        }
        let Some(id) = self.sought() else { return Step::GiveUp };
        let may_be_anywhere = self.may_be_anywhere(land, clients);
        let target = Target { id, is_own: !self.seeks_another(), may_be_anywhere };
        let step = self.locator.reroute(target, outlook, land, clients);
        self.take(step)
    }

    /// Takes the newest `trace` that a survey has found of what it seeks.
    pub fn follow(&mut self, trace: Option<Trace>, clients: &impl Clients) {
        let step = self.locator.follow(trace, clients);
        self.take(step);
    }

    fn take(&mut self, step: Step) -> Step {
        self.state = match step {
            _ if self.seeks_another() => self.state,
            Step::Try(_) if self.queue.iter().any(Pending::is_refusable_change) => {
                State::SeekingItself
            }
            Step::Try(_) | Step::Found => State::Carrying,
            _ => self.state,
        };
        step
    }

    /// Whether all that it would send are reads.
    pub fn only_reads(&self) -> bool {
        matches!(self.state, State::SeekingChild { .. }) || self.queue.iter().all(Pending::is_read)
    }

    /// Whether [`Track::give_up`] would do anything.
    pub fn can_give_up(&self) -> bool {
        self.seeks_another() || !self.queue.iter().rev().all(Pending::may_have_happened)
    }

    /// The region that it was led to has stopped. It gives up a search for another object, or else returns all the
    /// operations that surely have had no effect.
    pub fn give_up(&mut self) -> Vec<Pending> {
        if !self.seeks_another() {
            let (kept, refused) = self.queue.drain(..).partition(Pending::may_have_happened);
            (self.queue, self.state) = (Vec::into(kept), State::Carrying);
            return refused;
        }
        if let (State::SeekingChild { .. }, Some(inquiry)) = (self.state, &mut self.inquiry) {
            let last = self.queue.iter().rfind(|it| matches!(it.operation, Operation::Change(_)));
            inquiry.give_up(self.locator.hint().region, last.map_or(0, |it| it.number));
        }
        self.come_back(Lead::Refused(Refusal::Unavailable));
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use meridian_region::{Submission, WriterId};
    use meridian_world::{Change, Edit, ServerId};

    use super::*;
    use crate::{ConnectionId, Sighting, writers::Writers};

    /// Counts its answers.
    struct Client(u64);

    impl Clients for Client {
        fn reply(&mut self, _: ConnectionId, _: Pending, _: Option<Answer>) -> u64 {
            self.0 += 1;
            self.0 - 1
        }

        fn warn(&mut self, _: ConnectionId, _: RegionId) {}

        fn running_stamp(&self) -> Stamp {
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
