//! Serving one gateway's batch of requests.

use meridian_world::{Edit, Emission, ObjectId, Outcome, Refusal};

use crate::{
    Asker, Batch, Emitted, Operation, Origin, Player, Request, Submission, WriterId, absence,
    attaching,
    batch_reader::{BatchReader, Heading},
    commit::{Commit, Unpublished},
    hold, proviso,
    record::Record,
    request::Attempt,
    rights,
    rulebook::steps,
    stranding, trespass,
};

/// Serves a batch that is about one object, unless that was sent on after the object.
pub(crate) fn pursue(commit: &mut Commit, batch: Batch, hops_left: u8) {
    if hops_left == 0 || batch.quarry().and_then(|id| commit.whereto(id)).is_none() {
        serve(commit, batch);
    }
}

pub(crate) fn serve(commit: &mut Commit, batch: Batch) {
    let Batch { gateway, number, sent, requests } = batch;
    let mut serving = Serving::new(commit, Heading { gateway, number, sent });
    requests.iter().for_each(|request| serving.take(request));
    serving.publish();
}

/// The same for a batch that has yet to be unpacked.
pub(crate) fn serve_packed(commit: &mut Commit, batch: &mut BatchReader) {
    let mut serving = Serving::new(commit, batch.heading);
    let mut requests = Vec::new();
    let rules = serving.commit.rules;
    while rules.read(|| batch.read(&mut requests)).expect("an entry holds commands") {
        requests.iter().for_each(|request| serving.take(request));
    }
    serving.publish();
}

struct Serving<'a, 'b> {
    commit: &'a mut Commit<'b>,
    heading: Heading,
    /// Changes to one object that follow each other are published as one. So an object that
    /// crosses borders faster than it can be handed off goes straight to where it ends up.
    unpublished: Option<Unpublished>,
    /// The writer and the object of the last change that was [deferred](Fate::Deferred).
    deferred: Option<(WriterId, ObjectId)>,
}

/// What has become of a change.
#[derive(PartialEq)]
pub(crate) enum Fate {
    /// It is made, refused or sent on.
    Settled,
    /// It must be sent again. Its writer's later requests for the same object may not overtake it.
    Deferred,
}

impl<'a, 'b> Serving<'a, 'b> {
    fn new(commit: &'a mut Commit<'b>, heading: Heading) -> Self {
        Self { commit, heading, unpublished: None, deferred: None }
    }

    fn publish(&mut self) {
        self.unpublished.iter().for_each(|run| self.commit.publish(run));
        self.unpublished = None;
    }

    fn take(&mut self, request: &Request) {
        let (writer, id) = (request.writer, request.operation.object());
        if self.unpublished.as_ref().is_some_and(|run| Some(run.id) != id) {
            self.publish();
        }
        if id.is_some_and(|id| {
            self.deferred == Some((writer, id)) || self.commit.whereto(id).is_some()
        }) {
            return;
        }
        match &request.operation {
            Operation::Change(submission) => self.change_with_replaced(request, submission),
            &Operation::Touch(id) => {
                if let Some(record) = self.commit.forest.get_mut(id) {
                    _ = record.touch(writer, self.commit.uptime);
                }
            }
            &Operation::Summon { id, for_ms } => {
                // Its last moves may be about to take it away.
                self.publish();
                if self.commit.whereto(id).is_none() {
                    hold::summon(self.commit, id, for_ms);
                }
            }
            Operation::Rule(copy) => {
                steps::heeding_first_parcel(self.commit, |commit| steps::keep(commit, writer, copy))
            }
            Operation::StepRuling(step) => {
                steps::heeding_first_parcel(self.commit, |commit| steps::take(commit, writer, step))
            }
            // The others only read.
            _ => {}
        }
    }

    /// Another copy may have had some of the moves made that a request stands for. They are always
    /// the first few.
    fn change_with_replaced(&mut self, request: &Request, submission: &Submission) {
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
            recalled =
                record.receipts.recall_each(attempt.author(self.commit.rules), replaced, born);
        }
        let fewer = if recalled.is_empty() { None } else { replaced.skip(recalled.len()) };
        let rest = if recalled.is_empty() { Some(&**replaced) } else { fewer.as_deref() };
        self.change(Attempt { replaced: rest, ..attempt });
    }

    fn change(&mut self, attempt: Attempt) {
        let (id, edit) = (attempt.id(), attempt.edit());
        if self.fence(attempt).is_some() || self.commit.recall(attempt).is_some() {
            return;
        } else if hold::delays(self.commit, id, edit) {
            self.deferred = Some((attempt.writer, id));
            return;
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
            if attaching::serve(self.commit, attempt) == Fate::Deferred {
                self.deferred = Some((attempt.writer, id));
            }
            return;
        };
        match (outcome, edit) {
            (Err(_), _) => {}
            (Ok(_), Edit::Emit(emission)) => self.emit(id, emission),
            (Ok(_), _) => _ = self.unpublished.get_or_insert(first),
        }
    }

    /// A player's change is judged by all that hangs from its object, including what is away just now. So is
    /// any change that may [strand](stranding) the object.
    fn may_reach_the_absent(&self, attempt: Attempt, record: &Record) -> bool {
        let (forest, id, edit) = (&*self.commit.forest, attempt.id(), attempt.edit());
        let is_players = || attempt.player().is_some() && edit.takes_a_version();
        let may_strand =
            || edit.is_deletion() || edit.layer().is_some() || matches!(edit, Edit::Login(..));
        record.links.is_some()
            && (is_players()
                && record.has_load()
                && !record.carries_only_things()
                && !absence::under(forest, &[id]).is_empty()
                || may_strand() && !stranding::absent_under(self.commit, id).is_empty())
    }

    /// The answer to a change to an object that is not its player's, or that names a term in which the player has no
    /// control, or that claims what the player doesn't see. Any player may send one to any id, so the answer must
    /// not show whether the id is in use.
    fn fence(&mut self, attempt: Attempt) -> Option<Outcome> {
        let Some(change) = attempt.edit().control() else {
            let is_stranger = rights::is_stranger(attempt, self.commit.forest, self.commit.rules);
            return is_stranger.then(|| self.turn_away(attempt, Refusal::NotOwner));
        };
        let (forest, site) = self.commit.site();
        let control = forest.get(attempt.id()).map(Record::control).unwrap_or_default();
        if change.is_allowed_by(&control) {
            if !rights::is_unseen_claim(attempt, forest, site) {
                return None;
            }
        } else if !site.rules.are_since_4() {
            return Some(Err(Refusal::NotInControl));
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

    fn emit(&mut self, id: ObjectId, emission: &Emission) {
        let Commit { forest, land, stamp, rules, .. } = &mut *self.commit;
        let Some(mut event) = Emitted::new(id, emission, *stamp, forest, land) else { return };

        if !rules.are_since_5() {
            event.origin = Origin::default();
        } else if !rules.are_since_12() {
            event.origin.lives = Vec::new();
        }
        forest[id].events.push(event, *rules);
    }
}
