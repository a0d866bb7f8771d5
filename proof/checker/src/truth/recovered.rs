//! What is still promised of a run in which an operator forced a recovery.
//!
//! There are two checks. The first asks that the recovery lost no more than it may, and holds witnesses to
//! what the regions committed. The second is that of any other run, with each [loss and
//! restoration](super::rollbacks) as one more version of its id.

mod tracks;

use std::{collections::BTreeMap, ops::RangeInclusive};

use meridian_world::{Moment, Object, ObjectId, Refusal};

use super::{
    End, Truth,
    chain::bounded,
    groups::place_groups,
    ledger::{Answer, Ledger, Submission, Verb},
    reports::Reports,
    rulings::Certainty,
    stored::Stored,
};
use crate::{
    History, HistoryError, Promise, Report, Run, Terms,
    findings::Findings,
    spans::{NEVER, Time, time},
};

/// Checks that no change submitted after the last recovery was lost, that each id has one owner at
/// most, that no version was made twice, and that each witness's frames keep the promises that no
/// fault excuses. If so, it goes on to all that [`check`](crate::check) judges. The history must have
/// every commit, and all that each census lost or restored.
///
/// `forced` runs from the first recovery to the last. `objects` is all that the regions hold at the end.
pub fn check_recovered(
    history: &History,
    forced: &RangeInclusive<Moment>,
    objects: &BTreeMap<ObjectId, Object>,
) -> Result<Report, HistoryError> {
    let (terms, mut findings) = (Terms::new(&history.run), Findings::default());
    let stored = Stored::read(history, &mut findings)?;
    // A recovery commits all that the surviving log has, so it may make a version again before it
    // leaps. The first content counts, and any answer or frame that shows the second is a violation.
    let reports = Reports::read(history, &mut Findings::default())?;
    let (forced, mut truth) = (time(*forced.start())..time(*forced.end()), Truth::new(&terms));
    let logs = Vec::from_iter(history.logs_of("changes").into_iter().enumerate());
    let Ledger { objects: changed, sessions, .. } = Ledger::read(&logs, |_| true)?;
    truth.note_rules(&changed, &sessions, &terms);
    for (id, changes) in &changed {
        truth.note_parents(*id, changes);
    }
    for (id, changes) in &changed {
        findings.changes += changes.len() as u64;
        let lost_at = reports.rollbacks_of(*id).map_or(Vec::new(), |it| it.losses(reports.of(*id)));
        check_answers(*id, changes, &truth, (forced.end, &lost_at), &history.run, &mut findings);
        check_changes(*id, changes, &truth, forced.end, objects.get(id), &mut findings);
        let track = tracks::track(*id, &reports, changes, stored.get(*id), &forced);
        if track.end == End::Unknown {
            findings.broke(Promise::WrongState, NEVER, || {
                format!("{id} is stored as it was never committed")
            });
        }
        truth.add(track);
    }
    truth.is_recovered = true;
    findings = findings.merged(place_groups(&mut truth, &stored, &terms));
    let of_losses = crate::check_witnesses(history, truth, &terms, findings)?;
    if !of_losses.is_clean() {
        return Ok(of_losses);
    }
    let in_full = crate::check_by(history, &Terms { forced: Some(forced), ..terms })?;
    Ok(Report { timed_changes: of_losses.timed_changes, ..in_full })
}

fn check_answers(
    id: ObjectId,
    changes: &[Submission],
    truth: &Truth,
    (forced_at, lost_at): (Time, &[Time]),
    run: &Run,
    findings: &mut Findings,
) {
    // An id that has been lost is at version 0 until it is used again, and a private change is told that as 1.
    let finds_it_unused = |private: &Submission| {
        let has_used_it = |it: &Submission, lost_at: Time| {
            let is_earlier = it.answered < private.scheduled
                || it.writer == private.writer && it.sequence < private.sequence;
            it.version().is_some() && it.scheduled >= lost_at && is_earlier
        };
        let last_loss = lost_at.iter().rfind(|&&at| at <= private.answered);
        (private.verb, private.answer) == (Verb::Private, Answer::Accepted(1))
            && last_loss.is_some_and(|&at| !changes.iter().any(|it| has_used_it(it, at)))
    };
    for (change, [before, _]) in bounded(changes) {
        let (promise, what) = match change.answer {
            Answer::Accepted(version)
                if version < before
                    && change.scheduled >= forced_at
                    && !finds_it_unused(change) =>
            {
                (Promise::Replayed, "overtook a change that was written earlier")
            }
            Answer::Accepted(_)
                if change.player.as_ref().is_some_and(|it| {
                    it.objection(id, change, |it| truth.has_rules(it)).is_some()
                }) =>
            {
                (Promise::Exceeded, "was accepted, though the player's token forbids it")
            }
            Answer::Contradictory => (Promise::Replayed, "got two different answers"),
            Answer::Refused(Refusal::Forgotten)
                if change.answered - change.scheduled < run.retry_limit() =>
            {
                (Promise::Refused, "was forgotten before the retry limit")
            }
            _ => continue,
        };
        findings.broke(promise, change.scheduled, || format!("object {id}: {change} {what}"));
    }
}

fn check_changes(
    id: ObjectId,
    changes: &[Submission],
    truth: &Truth,
    forced_at: Time,
    stored: Option<&Object>,
    findings: &mut Findings,
) {
    let mut accepted: Vec<_> = changes.iter().filter_map(|it| Some((it.version()?, it))).collect();
    accepted.sort_by_key(|(version, _)| *version);
    // An avatar may expire, and a deletion may have been made without an answer.
    // And an attached object may be detached or deleted with its parent.
    let is_attached = changes.iter().any(|it| it.more().hanging.named().is_some());
    let may_vanish = is_attached
        || (changes.iter())
            .any(|it| it.verb == Verb::Login || (it.verb == Verb::Delete && it.is_open()));
    let first_later = accepted.iter().find(|(_, it)| it.scheduled >= forced_at).map(|it| it.0);
    // A layer can be granted to an id that has no object, so a grant leaves what the change before it left.
    let leaves_an_object = |version| {
        let before = accepted.iter().rfind(|(its, it)| *its <= version && !it.needs_no_login());
        before.is_some_and(|(its, it)| {
            it.verb != Verb::Delete && first_later.is_some_and(|first| *its >= first)
        })
    };
    let mut later = accepted.iter().skip_while(|(_, change)| change.scheduled < forced_at);
    for (&(version, one), &(next_version, next)) in accepted.iter().zip(accepted.iter().skip(1)) {
        if version == next_version {
            let describe = || format!("version {version} of {id} was made by {one} and by {next}");
            findings.broke(Promise::TwoOwners, next.answered, describe);
        }
        let has_vanished = leaves_an_object(version) && next.verb == Verb::Create && !may_vanish;
        if has_vanished && one.scheduled >= forced_at {
            findings.broke(Promise::Lost, next.answered, || format!("{id} vanished after {one}"));
        }
    }
    findings.timed_changes += later.clone().count() as u64;
    let Some(&(version, last)) = later.by_ref().last() else { return };
    let is_kept = match stored {
        None => !leaves_an_object(version) || may_vanish,
        // A census may have restored it, even after the last change, if that was in mid-handoff.
        // That adds a multiple of 2^32 to its version, and must change nothing else.
        Some(object)
            if object.version.0 >= version && object.version.0 as u32 == version as u32 =>
        {
            let may_be_pinned = last.verb == Verb::Login && truth.has_rules(id);
            last.verb != Verb::Delete
                && (may_be_pinned || last.place.is_none_or(|place| place == object.pose.place))
        }
        Some(object) => {
            // The end of a holder's control takes one version too, and moves nothing.
            let is_release = changes.iter().any(Submission::has_control)
                && object.version.0 as u32 == (version + 1) as u32
                && last.verb != Verb::Delete
                && last.place.is_none_or(|place| place == object.pose.place);
            let is_free = changes.iter().any(Submission::is_open);
            let is_put_back = is_put_back(object, &accepted, truth);
            object.version.0 > version && (is_release || is_put_back || is_free || is_attached)
        }
    };
    if !is_kept {
        let found = stored.map(|object| (object.version, object.pose));
        let describe = || format!("{last} made version {version} of {id}, which ends as {found:?}");
        findings.broke(Promise::Lost, NEVER, describe);
    }
}

/// Whether a player made the last of the `accepted` moves, perhaps onto a parcel, and the `stored` object has since
/// gone back to an earlier place. That takes one version, and the end of its driver's control may take another.
fn is_put_back(stored: &Object, accepted: &[(u64, &Submission)], truth: &Truth) -> bool {
    let changes = || accepted.iter().map(|it| it.1);
    let Some(&(version, _)) = accepted.last() else { return false };
    let drive =
        changes().rfind(|it| it.place.is_some() || it.rotation.is_some() && it.player.is_some());
    let Some((drive, player)) = drive.and_then(|it| Some((it, it.player.as_ref()?))) else {
        return false;
    };
    let since = drive.scheduled..NEVER;
    let is_closed = |place| {
        truth.rulings.is_closed(
            (place, None),
            Some(player.account_crc()),
            &since,
            Certainty::Perhaps,
        )
    };
    let is_a_thing = |id| !truth.players.contains_key(id);
    let may_reach_in =
        truth.rulings.has_parcels() && truth.children_ever(stored.id).iter().any(is_a_thing);
    let most_versions = 1 + u32::from(changes().any(Submission::has_control));
    (1..=most_versions).contains(&(stored.version.0 as u32).wrapping_sub(version as u32))
        && (may_reach_in || changes().rev().find_map(|it| it.place).is_some_and(is_closed))
        && changes().any(|it| it.place == Some(stored.pose.place))
}
