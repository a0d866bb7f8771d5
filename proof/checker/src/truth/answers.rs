//! Was each of an object's changes answered, in order, and refused only for a true reason?

use meridian_world::{MAX_PROPERTY_BYTES, Refusal};

use super::{
    Presence, State, Track, Truth,
    chain::bounded,
    guess::flaws,
    ledger::{Answer, Quits, Submission, Verb},
    rights::{Asked, CAMERA, PUBLIC},
};
use crate::{
    Promise, Terms,
    findings::Findings,
    spans::{DEADLINE, RETRY_LIMIT, SECOND, Spans, Time, seconds, time},
};

/// A change that has waited this long in normal operation was left unanswered.
const PATIENCE: Time = SECOND;

pub(super) fn check(
    track: &Track,
    changes: &[Submission],
    (quits, others): (&Quits, &Truth),
    terms: &Terms,
    findings: &mut Findings,
) {
    let excused = terms.normal.excused(&[track]);
    let judge = Judge { track, changes, terms, excused: &excused, others };
    findings.changes += changes.len() as u64;
    for (change, bounds) in bounded(changes) {
        let complaint = match change.answer {
            Answer::Accepted(version) if change.verb == Verb::Emit => {
                judge.measure(change, 0, findings);
                judge.emission(change, version, bounds)
            }
            Answer::Accepted(version) => {
                judge.measure(change, version, findings);
                let before = bounds[0];
                let what =
                    || format!("made version {version}, but one written earlier made {before}");
                (version < before).then(|| (Promise::Replayed, what()))
            }
            Answer::Refused(refusal) => judge.refusal(change, refusal, bounds, findings),
            Answer::None => {
                let is_owed = judge.is_owed_an_answer(change, quits.get(&change.writer).copied());
                if is_owed {
                    terms.note_miss(change.scheduled..time(terms.run.end), &[track], findings);
                }
                is_owed.then(|| (Promise::Refused, "was never answered".to_owned()))
            }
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
    changes: &'a [Submission],
    terms: &'a Terms<'a>,
    excused: &'a Spans,
    others: &'a Truth,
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
    fn emission(
        &self,
        change: &Submission,
        version: u64,
        bounds: [u64; 2],
    ) -> Option<(Promise, String)> {
        let is_met = self.versions_met(change, bounds).any(|met| met == version)
            && !self.track.possible(version).is_empty()
            && change.expected.is_none_or(|expected| expected == version);
        let is_legal = flaws(self.track.id, change, self.terms).next().is_none();
        let is_fair = is_legal && (is_met || version >= self.track.untraced_from);
        (!is_fair)
            .then(|| (Promise::Replayed, format!("can't have been emitted at version {version}")))
    }

    fn refusal(
        &self,
        change: &Submission,
        refusal: Refusal,
        bounds: [u64; 2],
        findings: &mut Findings,
    ) -> Option<(Promise, String)> {
        let may_be = |wanted: &dyn Fn(u64, Presence) -> bool| {
            self.versions_met(change, bounds).any(|version| {
                let presence = self.track.states[version as usize].presence;
                presence == Presence::Doubtful || wanted(version, presence)
            })
        };
        let is_new = matches!(change.verb, Verb::Create | Verb::Login);
        let rights = change.rights.as_deref();
        // A refusal that states a fact must be true even while machines fail.
        let is_fair = match refusal {
            // A player must not learn from a change under control whether an id is in use.
            Refusal::UnknownId
                if change.is_lone_access() || rights.is_some_and(Asked::has_term) =>
            {
                false
            }
            Refusal::UnknownId => !is_new && may_be(&|_, presence| presence == Presence::Absent),
            Refusal::DuplicateId => is_new && may_be(&|_, presence| presence == Presence::Present),
            Refusal::WrongVersion => {
                change.expected.is_some_and(|expected| may_be(&|version, _| version != expected))
            }
            Refusal::Superseded => self.may_be_superseded(change),
            Refusal::BadArea => {
                let is_mismatched = |state: &State| {
                    self.track.settings.area(state.settings).is_some()
                        != rights.is_some_and(Asked::has_area)
                };
                flaws(self.track.id, change, self.terms).any(|flaw| flaw == refusal)
                    || (change.verb, change.place.is_some()) == (Verb::Update, true)
                        && may_be(&|version, _| {
                            self.track.possible(version).iter().any(is_mismatched)
                        })
            }
            Refusal::PropertiesTooLong => {
                let added = change.more().properties.bytes();
                let overflows =
                    |state: &State| usize::from(state.property_bytes) + added > MAX_PROPERTY_BYTES;
                added > MAX_PROPERTY_BYTES
                    || may_be(&|version, _| self.track.possible(version).iter().any(overflows))
            }
            Refusal::BadId
            | Refusal::OffLand
            | Refusal::BadSize
            | Refusal::DataTooLong
            | Refusal::BadProperty
            | Refusal::BadThreshold => {
                flaws(self.track.id, change, self.terms).any(|flaw| flaw == refusal)
            }
            Refusal::WrongKind if self.may_attach_a_camera(change, bounds) => true,
            Refusal::BadLayer | Refusal::TooManyLayers | Refusal::WrongKind => {
                rights.is_some_and(|it| {
                    it.may_earn(refusal) || it.flaw(change.verb, &self.terms.rule) == Some(refusal)
                })
            }
            // A claim is also refused to a player that doesn't see the object.
            Refusal::NotInControl => {
                rights.is_some_and(Asked::is_claim)
                    || may_be(&|version, _| self.may_lack_control(change, version))
            }
            Refusal::UnknownParent
            | Refusal::WrongParent
            | Refusal::Cycle
            | Refusal::GroupTooLarge => self.may_not_hang(change, refusal, bounds),
            Refusal::Forgotten if change.answered - change.scheduled < RETRY_LIMIT => false,
            Refusal::Unavailable | Refusal::Forbidden | Refusal::OverLimit | Refusal::Forgotten => {
                let trouble = change.answered..change.answered;
                findings.paused(self.terms.normal.pause(&trouble, &[self.track]));
                self.terms.note_miss(trouble, &[self.track], findings);
                self.excused.touches(change.scheduled..change.answered + 1)
            }
        };
        (!is_fair).then(|| (Promise::Refused, format!("was refused as {refusal:?} without cause")))
    }

    /// Whether a refusal that speaks of a parent or a group may have been true.
    fn may_not_hang(&self, change: &Submission, refusal: Refusal, bounds: [u64; 2]) -> bool {
        let is_unsuited =
            |it: &State| it.presence == Presence::Doubtful || !change.suits_parent(it.parent);
        let mut met = self.versions_met(change, bounds).map(|it| &self.track.states[it as usize]);
        flaws(self.track.id, change, self.terms).any(|flaw| flaw == refusal)
            || refusal == Refusal::WrongParent && met.any(is_unsuited)
            || self.others.may_earn(self.track.id, change, refusal)
            || refusal == Refusal::UnknownParent && self.may_not_see_its_vehicle(change)
    }

    /// A player may ride only what its view shows it. A layer can prevent that, and so can a fault.
    fn may_not_see_its_vehicle(&self, change: &Submission) -> bool {
        let Some(parent) = change.more().hanging.named() else { return false };
        let stances = self.others.stances(parent, &(change.scheduled - SECOND..change.answered));
        self.track.states.iter().any(|it| it.is_avatar)
            && (self.excused.touches(change.scheduled..change.answered + 1)
                || stances.iter().any(|it| it.layer != Some(PUBLIC)))
    }

    fn may_attach_a_camera(&self, change: &Submission, bounds: [u64; 2]) -> bool {
        let mut met = self.versions_met(change, bounds).map(|it| &self.track.states[it as usize]);
        let is_camera = |it: &Submission| it.rights.as_ref().is_some_and(|it| it.is_camera());
        let may_be_one = |it: &State| {
            it.layer == CAMERA
                || it.presence == Presence::Doubtful && self.changes.iter().any(is_camera)
        };
        change.more().hanging.named().is_some() && (is_camera(change) || met.any(may_be_one))
    }

    /// Whether `change` may have lacked the control that it needed at `version`.
    fn may_lack_control(&self, change: &Submission, version: u64) -> bool {
        let tenures = self.track.tenures.get(version as usize).map_or(&[][..], Vec::as_slice);
        match change.rights.as_deref().filter(|it| it.has_term()) {
            Some(asked) => tenures.is_empty() || tenures.iter().any(|&it| !asked.is_allowed_by(it)),
            None => tenures.iter().any(|it| it.holder.is_some()),
        }
    }

    /// Whether another session's login may have come after the writer's own, and before `change`.
    fn may_be_superseded(&self, change: &Submission) -> bool {
        let logins = || self.changes.iter().filter(|login| login.verb == Verb::Login);
        let own = logins().find(|login| login.writer == change.writer);
        let own_version = own.and_then(Submission::version).unwrap_or(0);
        logins().any(|other| {
            other.writer != change.writer
                && other.version().map_or(other.is_open(), |version| version > own_version)
                && other.scheduled <= change.answered + self.clock_error()
        })
    }

    /// The versions that the object may have been at when `change` reached it.
    fn versions_met(
        &self,
        change: &Submission,
        [before, after]: [u64; 2],
    ) -> impl Iterator<Item = u64> {
        let first =
            self.track.replaced.partition_point(|at| at + self.clock_error() < change.scheduled);
        let last = self.track.version_at(change.answered + self.clock_error());
        before.max(first as u64)..after.min(last as u64 + 1)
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

    fn clock_error(&self) -> Time {
        self.terms.run.clock_error_us as Time
    }
}
