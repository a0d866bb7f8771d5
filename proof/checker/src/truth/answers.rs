//! Was each of an object's changes answered, in order, and refused only for a true reason?

use meridian_world::Refusal;

use super::{
    Track, Truth,
    chain::{Evidence, bounded},
    guess::flaws,
    ledger::{Answer, Submission, Verb},
    refusals::{Request, may_be_superseded},
};
use crate::{
    Promise, Terms,
    findings::Findings,
    spans::{DEADLINE, SECOND, Spans, Time, seconds, time},
};

/// A change that has waited this long in normal operation was left unanswered.
const PATIENCE: Time = SECOND;

pub(super) fn check(
    track: &Track,
    changes: &[Submission],
    truth: &Truth,
    evidence: &Evidence,
    findings: &mut Findings,
) {
    let (quits, terms) = (&evidence.sessions.quits, evidence.terms);
    let excused = terms.normal.excused(&[track]);
    let judge = Judge { track, terms, excused: &excused };
    findings.changes += changes.len() as u64;
    for &(writer, at) in evidence.sessions.superseded.get(&track.id).into_iter().flatten() {
        if !may_be_superseded(truth, (track, changes), writer, at) {
            findings.false_refusals += 1;
            findings.broke(Promise::Refused, at, || {
                format!("avatar {} was closed as superseded, though nobody took it over", track.id)
            });
        }
    }
    for (change, bounds) in bounded(changes) {
        let request = Request { truth, terms, track, changes, change, bounds };
        let complaint = match change.answer {
            Answer::Accepted(version) if change.verb == Verb::Emit => {
                judge.measure(change, 0, findings);
                judge.emission(&request, version).or_else(|| request.objection(version))
            }
            Answer::Accepted(_) if change.verb == Verb::Private => {
                judge.measure(change, 0, findings);
                judge.private_update(&request)
            }
            Answer::Accepted(version) => {
                judge.measure(change, version, findings);
                let before = bounds[0];
                let what =
                    || format!("made version {version}, but one written earlier made {before}");
                let overtaking = (version < before).then(|| (Promise::Replayed, what()));
                overtaking.or_else(|| request.objection(version))
            }
            Answer::Refused(refusal) => judge.refusal(&request, refusal, findings),
            Answer::None => {
                let is_owed = judge.is_owed_an_answer(change, quits.get(&change.writer).copied());
                if is_owed {
                    terms.note_miss(change.scheduled..time(terms.run.end), &[track], findings);
                }
                is_owed.then(|| (Promise::Refused, "was never answered".to_owned()))
            }
            Answer::Leapt | Answer::Undone { .. } => None,
            Answer::Contradictory => {
                Some((Promise::Replayed, "got two different answers".to_owned()))
            }
        };
        if let Some((promise, what)) = complaint {
            findings.broke(promise, change.scheduled, || {
                format!("object {}: {change} {what}", track.id)
            });
        }
    }
}

struct Judge<'a> {
    track: &'a Track,
    terms: &'a Terms<'a>,
    excused: &'a Spans,
}

impl Judge<'_> {
    fn measure(&self, change: &Submission, version: u64, findings: &mut Findings) {
        let Submission { scheduled, answered, allowance, .. } = *change;
        let counted = allowance.counted_from(scheduled);
        // A healthy client that moves its connection asks again for the answers that it lacks.
        let asking_again = Time::from(change.round_trip.microseconds);
        let overdue = allowance.answer_owed_from(scheduled) + DEADLINE + asking_again;
        if answered > overdue {
            findings.paused(self.terms.normal.pause(&(overdue..answered), &[self.track]));
        }
        let unanswered_from = allowance.answer_owed_from(scheduled) + PATIENCE;
        if answered > unanswered_from {
            self.terms.note_miss(unanswered_from..answered, &[self.track], findings);
        }
        if scheduled < time(self.terms.run.timed_from) {
            return;
        }
        findings.timed_changes += 1;
        let step = self.track.states.get((version as usize).wrapping_sub(1)..);
        if let Some([from, to, ..]) = step
            && from.is_present()
            && to.is_present()
            && [from.parent, to.parent] == [0, 0]
        {
            let land = &self.terms.run.world.land;
            findings.timed_handoffs +=
                u64::from(land.region_at(from.place) != land.region_at(to.place));
        }
        findings.timelines.ack.record(counted..answered);
        if !self.excused.touches(scheduled..answered) {
            findings.ack.record(answered - counted);
        }
        if self.is_too_long(change, answered) {
            findings.broke(Promise::Refused, scheduled, || {
                let (id, answered) = (self.track.id, seconds(answered));
                format!("object {id}: {change} was left unanswered until {answered}")
            });
        }
    }

    /// An event is emitted at a version that the object had between its writer's other changes.
    fn emission(&self, request: &Request, version: u64) -> Option<(Promise, String)> {
        let (change, states) = (request.change, self.track.possible(version));
        let is_met = request.versions_met().contains(&version)
            && !states.is_empty()
            && change.expects(version);
        let is_legal = flaws(self.track.id, change, self.terms).next().is_none();
        if !is_legal || !is_met && version < self.track.untraced_from {
            return Some((
                Promise::Replayed,
                format!("can't have been emitted at version {version}"),
            ));
        }
        let is_in_term =
            |state: &super::State| change.asked().is_allowed_by(self.track.ties(state.ties).tenure);
        (is_met && !states.iter().any(is_in_term)).then(|| {
            (Promise::TwoOwners, format!("was emitted at version {version}, outside its term"))
        })
    }

    /// Its values are [judged apart](super::values). A version that it took would be one that nobody has made.
    fn private_update(&self, request: &Request) -> Option<(Promise, String)> {
        let (change, track) = (request.change, self.track);
        let suits = |version| {
            track.possible(version).iter().any(|it| change.asked().suits(it.is_avatar))
                || change.needs_no_login() && track.may_be_absent(version)
        };
        let met = request.versions_met();
        let is_possible =
            met.end >= track.untraced_from || met.is_empty() || met.clone().any(suits);
        if change.player.is_some() {
            Some((
                Promise::Exceeded,
                "was accepted, though only a service sets private properties".to_owned(),
            ))
        } else if !is_possible || flaws(track.id, change, self.terms).next().is_some() {
            Some((
                Promise::WrongState,
                "was accepted, though it suits no object that was there".to_owned(),
            ))
        } else {
            None
        }
    }

    fn refusal(
        &self,
        request: &Request,
        refusal: Refusal,
        findings: &mut Findings,
    ) -> Option<(Promise, String)> {
        let change = request.change;
        // Moves that a fault has held up arrive together, and may then be too fast.
        let may_be_too_fast = change.player.is_some() && self.terms.run.caps.speed;
        let is_for_a_fault = match refusal {
            _ if request.has_cause(refusal) => return None,
            Refusal::Unavailable => true,
            Refusal::Forgotten => {
                self.terms.run.may_have_forgotten(change.scheduled..change.answered)
            }
            Refusal::OverLimit => may_be_too_fast,
            _ => false,
        };
        if is_for_a_fault {
            let trouble = change.answered..change.answered;
            findings.paused(self.terms.normal.pause(&trouble, &[self.track]));
            self.terms.note_miss(trouble, &[self.track], findings);
            let under_way = change.scheduled..change.answered + 1;
            let needs_a_stop = refusal == Refusal::Unavailable && !change.may_wait_for_a_view();
            if self.excused.touches(under_way.clone())
                && (!needs_a_stop || self.terms.normal.may_meet_a_stop(under_way, self.excused))
            {
                return None;
            }
        }
        findings.false_refusals += u64::from(!is_for_a_fault);
        Some((Promise::Refused, format!("was refused as {refusal:?} without cause")))
    }

    fn is_owed_an_answer(&self, change: &Submission, quit: Option<Time>) -> bool {
        let end = time(self.terms.run.end);
        match quit.filter(|quit| *quit < end) {
            None => !self.excused.touches(end..end + 1),
            Some(quit) => self.is_too_long(change, quit),
        }
    }

    fn is_too_long(&self, change: &Submission, until: Time) -> bool {
        let wait = change.allowance.answer_owed_from(change.scheduled).min(until)..until;
        self.excused.outside(wait).any(|part| part.end - part.start > PATIENCE)
    }
}
