//! What is still promised of a run in which an operator forced a recovery.
//!
//! Changes from before it may be lost, so no object has one chain of versions to trace, and the
//! usual checks don't apply. These hold all the same.

mod witness;

use std::{collections::BTreeMap, ops::RangeInclusive};

use meridian_world::{Moment, Object, ObjectId, Refusal};

use self::witness::{Set, Witness, Writes};
use super::{
    MAX_DEPTH,
    chain::bounded,
    ledger::{Answer, Ledger, Submission, Verb},
    rights::Area,
    stored::Stored,
};
use crate::{
    History, HistoryError, Promise, Report, Run,
    composition::Composed,
    findings::Findings,
    fingerprint,
    rule::{Rule, distance_squared},
    spans::{NEVER, Time, time},
};

/// Checks that no change submitted after the last recovery was lost, that each id has one owner at
/// most, that no version was made twice, and that each witness's frames keep the promises that no
/// fault excuses, as far as that can be told without the chain.
///
/// `forced` runs from the first recovery to the last. `objects` is all that the regions hold at the end.
pub fn check_recovered<'a>(
    history: &History,
    forced: &RangeInclusive<Moment>,
    objects: &'a BTreeMap<ObjectId, Object>,
) -> Result<Report, HistoryError> {
    let mut findings = Findings::default();
    Stored::read(history, &mut findings)?;
    let (forced_at, rule) = (time(*forced.end()), Rule::new(&history.run.world));
    let ledger = Ledger::read(&history.logs_of("changes"), |_| true)?;
    for (id, changes) in &ledger.objects {
        findings.changes += changes.len() as u64;
        check_answers(*id, changes, forced_at, &history.run, &mut findings);
        check_changes(*id, changes, forced_at, objects.get(id), &mut findings);
    }
    let changes = ledger.objects.into_iter().collect();
    let writes = Writes {
        changes,
        first_forced_at: time(*forced.start()),
        forced_at,
        stored: objects,
        rule,
    };
    let upward = |object| {
        let parent_of = |it: &&Object| objects.get(&it.data.parent()?);
        std::iter::successors(Some(object), parent_of).take(MAX_DEPTH + 1)
    };
    // An object's place in the world, and its root's layer.
    let standing = |object| {
        let mut chain = Vec::from_iter(upward(object));
        let root = chain.pop().filter(|root| root.data.parent().is_none())?;
        let top = Composed::root(root.pose.place, root.pose.rotation);
        let own = chain.iter().rfold(top, |above, it| above.child(it.pose.place, it.pose.rotation));
        Some((own.place(&history.run.world.land), root.data.extras().layer))
    };
    for Object { id, .. } in objects.values().filter(|it| standing(it).is_none()) {
        findings.broke(Promise::WrongState, NEVER, || format!("{id} is stored without its root"));
    }
    for log in history.logs_of("sights") {
        let Some((avatar, set)) = Witness::read(log, &writes, &mut findings)? else { continue };
        let is_visible = |object: &&'a Object| {
            let Some(eye) = objects.get(&avatar) else { return false };
            let (Some((from, _)), Some((place, layer))) = (standing(eye), standing(object)) else {
                return false;
            };
            if let Some(area) = eye.data.extras().area {
                let area = Area([area.min[0], area.min[1], area.max[0], area.max[1]]);
                return area.shows(place, layer.0) || object.id == avatar;
            }
            let (settings, distance_squared) =
                (&eye.data.extras().settings, distance_squared(from, place));
            settings
                .threshold
                .map_or(rule, Rule::of)
                .is_visible(object.pose.size_mm, distance_squared)
                && (layer.0 == 0
                    || settings.layers.iter().any(|it| it == layer)
                    || object.id == avatar)
        };
        let state = |it: &Object| (it.id, (it.version.0, fingerprint::of(it)));
        let due: Set = objects.values().filter(is_visible).flat_map(upward).map(state).collect();
        if set != due {
            let describe = || format!("viewer {avatar} holds {set:?}, and should hold {due:?}");
            findings.broke(Promise::Diverged, NEVER, describe);
        }
    }
    Ok(findings.into_report(&history.run))
}

fn check_answers(
    id: ObjectId,
    changes: &[Submission],
    forced_at: Time,
    run: &Run,
    findings: &mut Findings,
) {
    for (change, [before, _]) in bounded(changes) {
        let (promise, what) = match change.answer {
            Answer::Accepted(version) if version < before && change.scheduled >= forced_at => {
                (Promise::Replayed, "overtook a change that was written earlier")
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
    let mut later = accepted.iter().skip_while(|(_, change)| change.scheduled < forced_at);
    for (&(version, one), &(next_version, next)) in accepted.iter().zip(accepted.iter().skip(1)) {
        if version == next_version {
            let describe = || format!("version {version} of {id} was made by {one} and by {next}");
            findings.broke(Promise::TwoOwners, next.answered, describe);
        }
        let has_vanished = one.verb != Verb::Delete && next.verb == Verb::Create && !may_vanish;
        if has_vanished && one.scheduled >= forced_at {
            findings.broke(Promise::Lost, next.answered, || format!("{id} vanished after {one}"));
        }
    }
    findings.timed_changes += later.clone().count() as u64;
    let Some(&(version, last)) = later.by_ref().last() else { return };
    let is_kept = match stored {
        None => last.verb == Verb::Delete || may_vanish,
        // A census may have restored it, even after the last change, if that was in mid-handoff.
        // That adds a multiple of 2^32 to its version, and must change nothing else.
        Some(object)
            if object.version.0 >= version && object.version.0 as u32 == version as u32 =>
        {
            last.verb != Verb::Delete && last.place.is_none_or(|place| place == object.pose.place)
        }
        Some(object) => {
            // The end of a holder's control takes one version too, and moves nothing.
            let is_release = changes.iter().any(Submission::has_control)
                && object.version.0 as u32 == (version + 1) as u32
                && last.verb != Verb::Delete
                && last.place.is_none_or(|place| place == object.pose.place);
            let is_free = changes.iter().any(Submission::is_open);
            object.version.0 > version && (is_release || is_free || is_attached)
        }
    };
    if !is_kept {
        let found = stored.map(|object| (object.version, object.pose));
        let describe = || format!("{last} made version {version} of {id}, which ends as {found:?}");
        findings.broke(Promise::Lost, NEVER, describe);
    }
}
