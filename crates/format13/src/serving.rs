//! Serving one gateway's batch of requests.

use meridian_world::{Edit, Emission, ObjectId, Outcome, Refusal, ServerId};

use crate::{
    Answer, Asker, Batch, Emitted, Operation, Player, Request, Submission, WriterId, absence,
    attaching,
    batch_reader::{BatchReader, Heading},
    commit::{Commit, Unpublished},
    hold, proviso,
    record::Record,
    request::Attempt,
    rights,
    rulebook::steps,
    trespass,
};

/// Serves a batch that is about one object, or sends it on after the object.
pub(crate) fn pursue(commit: &mut Commit, batch: Batch, hops_left: u8) {
    if batch.quarry().and_then(|id| commit.whereto(id)).zip(hops_left.checked_sub(1)).is_none() {
        serve(commit, batch);
    }
}

pub(crate) fn serve(commit: &mut Commit, batch: Batch) {
    let Batch { gateway, number, sent, requests } = batch;
    let mut serving = Serving::new(commit, Heading { gateway, number, sent });
    serving.answer_all(&requests);
    serving.publish();
}

/// The same for a batch that has yet to be unpacked.
pub(crate) fn serve_packed(commit: &mut Commit, batch: &mut BatchReader) {
    let mut serving = Serving::new(commit, batch.heading);
    let mut requests = Vec::new();
    while batch.read(&mut requests).expect("an entry holds commands") {
        serving.answer_all(&requests);
    }
    serving.publish();
}

/// Makes a change that no gateway has sent, and publishes it.
pub(crate) fn serve_own(commit: &mut Commit, attempt: Attempt) -> Answer {
    let heading = Heading { gateway: ServerId(0), number: 0, sent: commit.stamp };
    let mut serving = Serving::new(commit, heading);
    let answer = serving.change(attempt);
    serving.publish();
    answer
}

struct Serving<'a, 'b> {
    commit: &'a mut Commit<'b>,
    heading: Heading,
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
}

impl<'a, 'b> Serving<'a, 'b> {
    fn new(commit: &'a mut Commit<'b>, heading: Heading) -> Self {
        Self { commit, heading, unpublished: None, deferred: None }
    }

    fn answer_all(&mut self, requests: &[Request]) {
        for request in requests {
            self.answer(request);
            self.commit.write_journal();
        }
    }

    fn publish(&mut self) {
        self.unpublished.iter().for_each(|run| self.commit.publish(run));
        self.unpublished = None;
    }

    fn answer(&mut self, request: &Request) {
        let (writer, id) = (request.writer, request.operation.object());
        if self.unpublished.as_ref().is_some_and(|run| Some(run.id) != id) {
            self.publish();
        }
        if self.deferred.as_ref().is_some_and(|it| (it.writer, Some(it.id)) == (writer, id))
            || id.and_then(|id| self.commit.whereto(id)).is_some()
        {
            return;
        }
        match &request.operation {
            &Operation::Summon { id, for_ms } => {
                // Its last moves may be about to take it away.
                self.publish();
                if self.commit.whereto(id).is_none() {
                    hold::summon(self.commit, id, for_ms);
                }
            }
            Operation::Change(submission) => _ = self.change_with_replaced(request, submission),
            Operation::Deal(step) => {
                self.publish();
                if self.commit.whereto(step.subject()).is_none() {
                    step.take(self.commit);
                }
            }
            &Operation::Journal(request) => self.commit.serve_journal(request, self.heading.sent),
            Operation::Touch(id) => {
                if let Some(record) = self.commit.forest.get_mut(*id) {
                    _ = record.touch(writer, self.commit.uptime);
                }
            }
            Operation::Rule(copy) => {
                steps::heeding_first_parcel(self.commit, |commit| steps::keep(commit, copy));
            }
            Operation::StepRuling(step) => {
                steps::heeding_first_parcel(self.commit, |it| steps::take(it, writer, step));
            }
            Operation::Read(_)
            | Operation::Locate(_)
            | Operation::ReadWithRevocations(_)
            | Operation::Scan
            | Operation::ContinueScan(_)
            | Operation::Find(_)
            | Operation::Cut(_)
            | Operation::ReadBans(_) => {}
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
        self.change(Attempt { replaced: rest, ..attempt })
    }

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
            && !self.may_reach_the_absent(attempt, record);
        let Some(outcome) = is_alone.then(|| self.commit.make_alone(attempt)).flatten() else {
            self.publish();
            let answer = attaching::serve(self.commit, attempt);
            return self.note_if_deferred(attempt, answer);
        };
        match (outcome, edit) {
            (Err(_), _) => {}
            (Ok(_), Edit::Emit(emission)) => self.emit(id, emission),
            (Ok(_), Edit::Update(patch)) if patch.is_private() => self.tell_of_private(id),
            (Ok(_), _) => _ = self.unpublished.get_or_insert(first),
        }
        Answer::Changed(outcome, self.commit.residence(id))
    }

    fn note_if_deferred(&mut self, attempt: Attempt, answer: Answer) -> Answer {
        if matches!(answer, Answer::Seek(_) | Answer::ChildrenOverdue(_))
            || answer == Answer::Elsewhere(self.commit.here)
        {
            let (writer, id) = (attempt.writer, attempt.id());
            self.deferred = Some(Deferred { writer, id });
        }
        answer
    }

    /// A player's change is judged by all that hangs from its object, including what is away just now.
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
            self.commit.publish(&Unpublished::of(id, &self.commit.forest[id]));
        }
    }

    fn emit(&mut self, id: ObjectId, emission: &Emission) {
        let Commit { forest, land, stamp, .. } = &mut *self.commit;
        if let Some(event) = Emitted::new(id, emission, *stamp, forest, land) {
            forest[id].events.push(event);
        }
    }
}
