//! Serving one gateway's batch of requests.

mod runs;

use meridian_world::{Edit, Emission, ObjectId, Outcome, Refusal, ServerId};

use crate::{
    Answer, Asker, Batch, Command, Dossier, Effects, Emitted, Emitter, Merged, Operation, Player,
    Request, Submission, WriterId, absence, attaching,
    batch_reader::{BatchReader, Heading},
    commit::{Commit, Unpublished},
    hold, proviso,
    record::Record,
    request::Attempt,
    rights,
    rulebook::steps,
    snapshot::PART_RECORDS,
    trespass,
};

/// Serves a batch that is about one object, or sends it on after the object.
pub(crate) fn pursue(commit: &mut Commit<impl Effects>, batch: Batch, hops_left: u8) {
    match batch.quarry().and_then(|id| commit.whereto(id)).zip(hops_left.checked_sub(1)) {
        Some((next, hops_left)) => {
            commit.effects.passed_on(next, Command::Pursue { batch, hops_left })
        }
        None => serve(commit, batch),
    }
}

pub(crate) fn serve(commit: &mut Commit<impl Effects>, batch: Batch) {
    let Batch { gateway, number, sent, requests } = batch;
    let mut serving = Serving::new(commit, Heading { gateway, number, sent });
    serving.answer_all(&requests, 0);
    serving.finish();
}

/// The same for a batch that has yet to be unpacked.
pub(crate) fn serve_packed(commit: &mut Commit<impl Effects>, batch: &mut BatchReader) {
    let mut serving = Serving::new(commit, batch.heading);
    let mut requests = Vec::new();
    while batch.read(&mut requests).expect("an entry holds commands") {
        serving.answer_all(&requests, batch.most_left());
        batch.visit_long_run(|moves| serving.answer_moves(moves));
    }
    serving.finish();
}

/// Makes a change that no gateway has sent, and publishes it.
pub(crate) fn serve_own(commit: &mut Commit<impl Effects>, attempt: Attempt) -> Answer {
    let heading = Heading { gateway: ServerId(0), number: 0, sent: commit.stamp };
    let mut serving = Serving::new(commit, heading);
    let answer = serving.change(attempt);
    serving.publish();
    answer
}

struct Serving<'a, 'b, E> {
    commit: &'a mut Commit<'b, E>,
    heading: Heading,
    answers: Vec<Answer>,
    /// Changes to one object that follow each other are published as one. So an object that
    /// crosses borders faster than it can be handed off goes straight to where it ends up.
    unpublished: Option<Unpublished>,
    deferred: Option<Deferred>,
}

/// A change that must be sent again, such as once its parent has been found. Its writer's later
/// requests for the same object may not overtake it, so they get the same answer.
struct Deferred {
    writer: WriterId,
    id: ObjectId,
    answer: Answer,
}

impl<'a, 'b, E: Effects> Serving<'a, 'b, E> {
    fn new(commit: &'a mut Commit<'b, E>, heading: Heading) -> Self {
        Self { commit, heading, answers: Vec::new(), unpublished: None, deferred: None }
    }

    /// Each record is cold, and sending for several in a row lets their cache misses overlap.
    fn answer_all(&mut self, requests: &[Request], most_to_follow: usize) {
        if E::HEARD && self.answers.is_empty() {
            self.answers.reserve(requests.len() + most_to_follow);
        }
        let ids = || requests.iter().filter_map(|request| request.operation.object());
        ids().for_each(|id| self.commit.forest.prefetch_position(id));
        ids().for_each(|id| self.commit.forest.prefetch_record(id));
        for request in requests {
            if let Operation::Change(it) = &request.operation
                && it.is_players()
            {
                self.commit.forest.prefetch_parts(it.change.id);
            }
        }
        requests.iter().for_each(|request| self.answer_one(request));
    }

    fn answer_one(&mut self, request: &Request) {
        // A plain move leaves a record as heavy as it was.
        let moved = request.operation.plainly_moved().filter(|_| E::HEARD);
        let moved = moved.map(|id| (id, self.commit.forest.table().weight(id)));
        let answer = self.answer(request);
        self.commit.write_journal();
        if let Some((id, weight)) = moved {
            self.commit.forest.table().note_weight(id, weight);
        }
        if E::HEARD {
            self.answers.push(answer);
        }
    }

    fn finish(mut self) {
        self.publish();
        self.commit.effects.answered(self.heading.gateway, self.heading.number, self.answers);
    }

    fn publish(&mut self) {
        self.unpublished.iter().for_each(|run| self.commit.publish(run));
        self.unpublished = None;
    }

    fn answer(&mut self, request: &Request) -> Answer {
        let (writer, id) = (request.writer, request.operation.object());
        if self.unpublished.as_ref().is_some_and(|run| Some(run.id) != id) {
            self.publish();
        }
        id.into_iter().for_each(|id| self.commit.forest.focus_on(id));
        if let Some(first) =
            self.deferred.as_ref().filter(|it| (it.writer, Some(it.id)) == (writer, id))
        {
            return first.answer.clone();
        } else if let Some(next) = id.and_then(|id| self.commit.whereto(id)) {
            return Answer::Elsewhere(next);
        }
        if let Operation::Summon { id, for_ms } = request.operation {
            // Its last moves may be about to take it away.
            self.publish();
            if let Some(next) = self.commit.whereto(id) {
                return Answer::Elsewhere(next);
            }
            hold::summon(self.commit, id, for_ms);
        }
        let Commit { forest, exchange, land, rulebook, .. } = &*self.commit;
        match &request.operation {
            Operation::Change(submission) => self.change_with_replaced(request, submission),
            Operation::Deal(step) => {
                // Its last moves may be about to take it away.
                self.publish();
                match self.commit.whereto(step.subject()) {
                    Some(next) => Answer::Elsewhere(next),
                    None => Answer::Dealt(Box::new(step.take(self.commit))),
                }
            }
            &Operation::ReadJournal(after) => {
                Answer::Journal(Box::new(self.commit.read_journal(after)))
            }
            &Operation::KeepJournal { request, bytes } => {
                let kept = self.commit.keep_journal((writer, request), bytes);
                Answer::Journal(Box::new(kept.map(|()| Vec::new())))
            }
            Operation::Touch(id) => self.touch(writer, *id),
            Operation::Read(id) | Operation::Locate(id) | Operation::Summon { id, .. } => {
                Answer::Read(forest.read(*id, land).map(Box::new))
            }
            Operation::ReadWithRevocations(id) => {
                let dossier = forest.get(*id).map(|record| dossier(*id, record, writer));
                Answer::ReadWithRevocations(Box::new(dossier.unwrap_or_default()))
            }
            // A follower's answer goes nowhere, and this one would be costly.
            Operation::Scan if !E::HEARD || exchange.is_missing_records() => Answer::Unavailable,
            Operation::Find(_) if !exchange.is_sure_of_its_records() => Answer::Unavailable,
            Operation::Find(step) => Answer::FindAsked(step.clone()),
            Operation::ContinueScan(cursor) => Answer::ScanNotKept(*cursor),
            Operation::Cut(request) => Answer::CutAsked(Box::new(*request)),
            Operation::Scan if forest.records().len() > PART_RECORDS => Answer::ScanAsked,
            Operation::Scan => {
                forest.table().effort().add_visits(forest.records().len());
                let scan = exchange.begin_scan(forest, rulebook);
                Answer::Scanned(Box::new(scan.finish(forest.records())))
            }
            Operation::Rule(copy) => {
                steps::heeding_first_parcel(self.commit, |commit| steps::keep(commit, copy))
            }
            Operation::StepRuling(step) => {
                steps::heeding_first_parcel(self.commit, |commit| steps::take(commit, writer, step))
            }
            Operation::ReadBans(_) if !E::HEARD || exchange.awaits_its_keepers() => {
                Answer::Unavailable
            }
            Operation::ReadBans(cursor) => Answer::Bans(Box::new(rulebook.bans_after(*cursor))),
        }
    }

    fn touch(&mut self, writer: WriterId, id: ObjectId) -> Answer {
        let Some(record) = self.commit.forest.get_mut(id) else { return Answer::Unmet };
        match record.touch(writer, self.commit.uptime) {
            Err(_) if !record.receipts.knows(writer) && !record.superseded().contains(&writer) => {
                Answer::Unmet
            }
            result => {
                let place = self.commit.forest.world_place(id, &self.commit.land);
                Answer::Touched(result.and(place.ok_or(Refusal::UnknownId)))
            }
        }
    }

    /// Another copy may have had some of the moves made that a request stands for. They are always
    /// the first few.
    fn change_with_replaced(&mut self, request: &Request, submission: &Submission) -> Answer {
        let (writer, born) = (request.writer, Batch::born(self.heading.sent, submission.age_ms));
        let player = match &submission.asker {
            Asker::Service => None,
            Asker::Player(player) => Some(&**player),
            &Asker::Avatar(pace) => {
                self.commit.forest.inspect_cargo(submission.change.id);
                Some(&Player { avatar: Some(submission.change.id), pace, ..Player::default() })
            }
        };
        let trimmed = proviso::trimmed(submission, self.commit.forest);
        let submission = trimmed.as_deref().unwrap_or(submission);
        let attempt = Attempt { writer, submission, player, replaced: None, born };
        let Some(replaced) = &request.replaced else { return self.change(attempt) };
        let mut recalled = Vec::new();
        if let Some(record) = self.commit.forest.get_mut(attempt.id()) {
            record.refuse_before(self.commit.horizon.stamp());
            recalled = record.receipts.recall_each(attempt.author(), replaced, born);
        }
        let fewer = if recalled.is_empty() { None } else { replaced.skip(recalled.len()) };
        let rest = if recalled.is_empty() { Some(&**replaced) } else { fewer.as_deref() };
        let answer = self.change(Attempt { replaced: rest, ..attempt });
        if E::HEARD { Merged::answer(recalled, rest, answer) } else { answer }
    }

    #[inline(always)]
    fn change(&mut self, attempt: Attempt) -> Answer {
        let (id, edit) = (attempt.id(), attempt.edit());
        if matches!(edit, Edit::Update(patch) if patch.is_private()) {
            // Or the moves before it would be told with the data, which a viewer might notice.
            self.publish();
            if let Some(next) = self.commit.whereto(id) {
                return Answer::Elsewhere(next);
            }
        }
        if let Some(outcome) = self.fence(attempt) {
            let residence = self.commit.forest.has(id).then(|| self.commit.residence(id));
            return Answer::Changed(outcome, residence.unwrap_or(self.commit.here));
        } else if let Some(outcome) = self.commit.recall(attempt) {
            return Answer::Changed(outcome, self.commit.residence(id));
        } else if hold::delays(self.commit, id, edit) {
            return self.note_if_deferred(attempt, Answer::Elsewhere(self.commit.here));
        }
        let (forest, site) = self.commit.site();
        let is_judged_here = trespass::distant_judge(attempt, forest, site).is_none();
        let record = &self.commit.forest[id];
        let first = Unpublished::of(id, record);
        let is_alone = is_judged_here
            && !attempt.displaces(record)
            && !record.concerns_group(edit)
            && !self.may_reach_the_absent(attempt, record)
            || attempt.sets_nothing();
        let Some(outcome) = is_alone.then(|| self.commit.make_alone(attempt)).flatten() else {
            self.publish();
            let answer = attaching::serve(self.commit, attempt);
            return self.note_if_deferred(attempt, answer);
        };
        match (outcome, edit) {
            (Err(_), _) => {}
            _ if attempt.sets_nothing() => {}
            (Ok(_), Edit::Emit(emission)) => self.emit(id, emission),
            (Ok(_), Edit::Update(patch)) if patch.is_private() => self.tell_of_private(id),
            (Ok(_), _) => {
                let run = self.unpublished.get_or_insert(first);
                run.sets_data |= edit.sets_data();
            }
        }
        Answer::Changed(outcome, self.commit.residence(id))
    }

    fn note_if_deferred(&mut self, attempt: Attempt, answer: Answer) -> Answer {
        if matches!(answer, Answer::Seek(_) | Answer::ChildrenOverdue(_))
            || answer == Answer::Elsewhere(self.commit.here)
        {
            let (writer, id) = (attempt.writer, attempt.id());
            self.deferred = Some(Deferred { writer, id, answer: answer.clone() });
        }
        answer
    }

    /// A player's change is judged by all that hangs from its object, including what is away just now.
    #[inline]
    fn may_reach_the_absent(&self, attempt: Attempt, record: &Record) -> bool {
        record.links.is_some()
            && attempt.player().is_some()
            && attempt.edit().takes_a_version()
            && record.has_load()
            && !record.carries_only_things()
            && !absence::under(self.commit.forest, &[attempt.id()]).is_empty()
    }

    /// The answer to a change to an object that is not its player's, or that names a term in which the player has no
    /// control, or that claims what the player doesn't see. Any player may send one to any id, so the answer must
    /// not show whether the id is in use.
    fn fence(&mut self, attempt: Attempt) -> Option<Outcome> {
        let Some(change) = attempt.edit().control() else {
            let forest = &*self.commit.forest;
            let why = rights::is_stranger(attempt, forest)
                .then(|| rights::refusal_of_stranger(attempt, forest))?;
            return Some(self.turn_away(attempt, why));
        };
        #[cfg(feature = "planted-bugs")]
        if self.commit.bug == Some(crate::Bug::IgnoreTerms) {
            return None;
        }
        let (forest, site) = self.commit.site();
        let control = forest.get(attempt.id()).map(Record::control).unwrap_or_default();
        if change.is_allowed_by(&control) && !rights::is_unseen_claim(attempt, forest, site) {
            return None;
        }
        // A copy from a view that does see the object is given this reason.
        let had_no_view = attempt.submission.veto == Some(Refusal::Unavailable);
        let why = if had_no_view { Refusal::Unavailable } else { Refusal::NotInControl };
        Some(self.turn_away(attempt, why))
    }

    fn turn_away(&mut self, attempt: Attempt, why: Refusal) -> Outcome {
        // The term may be yet to begin, and a late copy must be refused even then. One that is over
        // leaves a receipt too, or the number of its receipts would tell a player the object's version.
        let recalled = self.commit.recall(attempt);
        match recalled.unwrap_or_else(|| self.commit.make(attempt, Err(why))) {
            Err(Refusal::Unavailable | Refusal::NotInControl) => Err(why),
            outcome => outcome,
        }
    }

    /// Only an avatar's go to mirrors, for its own viewer. They are told apart from any change that has taken a version.
    fn tell_of_private(&mut self, id: ObjectId) {
        if self.commit.forest[id].is_avatar() {
            let step =
                Unpublished { sets_data: true, ..Unpublished::of(id, &self.commit.forest[id]) };
            self.commit.publish(&step);
        }
    }

    fn emit(&mut self, id: ObjectId, emission: &Emission) {
        let order = self.commit.next_order();
        let Commit { forest, effects, land, event_count, .. } = &mut *self.commit;
        let Some(event) = Emitted::new(id, emission, order, forest, land) else { return };
        **event_count += 1;
        let Some(bounds) = forest.root_of(id).record.bounds() else { return };
        let record = &mut forest[id];
        let run = self.unpublished.as_ref().filter(|_| record.parent().is_none());
        let published = match run {
            Some(run) => run.before.map(|pose| record.bounds_at(pose)),
            None => Some(bounds),
        };
        let (is_published, earlier) = (run.is_none(), record.events.all());
        effects.emitted(Emitter { id, is_published, published, bounds, earlier }, &event);
        record.events.push(event);
    }
}

fn dossier(id: ObjectId, record: &Record, reader: WriterId) -> Dossier {
    Dossier {
        object: record.object_with_private(id),
        revoked: record.saved.layers().cloned().unwrap_or_default(),
        pin: record.saved.pin(),
        is_readers_avatar: record.login().is_some_and(|it| it.writer == reader),
        saved: record.saved_rules(id).filter(|_| record.body.is_none()).collect(),
    }
}
