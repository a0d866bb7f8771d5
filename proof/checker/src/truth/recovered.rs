//! What is still promised of a run in which an operator forced a recovery.
//!
//! Changes from before it may be lost, so no object has one chain of versions to trace, and the
//! usual checks don't apply. These hold all the same.

use std::collections::BTreeMap;

use meridian_world::{Moment, Object, ObjectId};

use super::{
    ledger::{Ledger, Submission, Verb},
    stored::Stored,
};
use crate::{
    History, HistoryError, Promise, Report,
    findings::Findings,
    fingerprint,
    history::Log,
    rule::{Rule, distance_squared},
    spans::{NEVER, Time, time},
};

/// The version and fingerprint of each object in a set.
type Set = BTreeMap<ObjectId, (u64, u32)>;

/// Checks that no change submitted after the last recovery was lost, that each id has one owner at
/// most, that no version was made twice, and that each witness sees versions in order and
/// ends with the right set.
///
/// `objects` is all that the regions hold at the end.
pub fn check_recovered(
    history: &History,
    last_forced_at: Moment,
    objects: &BTreeMap<ObjectId, Object>,
) -> Result<Report, HistoryError> {
    let mut findings = Findings::default();
    Stored::read(history, &mut findings)?;
    for (id, changes) in Ledger::read(&history.logs_of("changes"), |_| true)?.objects {
        findings.changes += changes.len() as u64;
        check_changes(id, &changes, time(last_forced_at), objects.get(&id), &mut findings);
    }
    let rule = Rule::new(&history.run.world);
    for log in history.logs_of("sights") {
        let Some((avatar, set)) = last_set(log, &mut findings)? else { continue };
        let is_visible = |object: &&Object| {
            let distance = |eye: &Object| distance_squared(eye.pose.place, object.pose.place);
            objects
                .get(&avatar)
                .is_some_and(|eye| rule.is_visible(object.pose.size_mm, distance(eye)))
        };
        let state = |it: &Object| (it.id, (it.version.0, fingerprint::of(it)));
        let due: Set = objects.values().filter(is_visible).map(state).collect();
        if set != due {
            let describe = || format!("viewer {avatar} holds {set:?}, and should hold {due:?}");
            findings.broke(Promise::Diverged, NEVER, describe);
        }
    }
    Ok(findings.into_report())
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
    let may_vanish = (changes.iter())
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
        Some(object) if object.version.0 == version => {
            last.verb != Verb::Delete && last.place.is_none_or(|place| place == object.pose.place)
        }
        Some(object) => {
            // A census may have restored it, even after the last change, if that was in mid-handoff.
            let is_restored = object.version.0 as u32 == version as u32;
            object.version.0 > version && (is_restored || changes.iter().any(Submission::is_open))
        }
    };
    if !is_kept {
        let found = stored.map(|object| (object.version, object.pose));
        let describe = || format!("{last} made version {version} of {id}, which ends as {found:?}");
        findings.broke(Promise::Lost, NEVER, describe);
    }
}

/// A witness's avatar and what it holds at the end, unless it stopped before then.
fn last_set(log: &Log, findings: &mut Findings) -> Result<Option<(ObjectId, Set)>, HistoryError> {
    let (mut avatar, mut set, mut newest) = (None, Set::new(), BTreeMap::new());
    log.read(|word, line| {
        match word {
            b"watch" => avatar = Some(line.time().and_then(|_| line.number().map(ObjectId))?),
            b"stop" => avatar = None,
            b"+" | b"=" => {
                let (id, version, state) =
                    (ObjectId(line.number()?), line.number()?, line.number()?);
                findings.doubtful_sightings.insert((id, version, state));
                if let Some(old) = newest.insert(id, version).filter(|&old| old > version) {
                    let describe = || format!("a viewer saw {id} at {old}, and then at {version}");
                    findings.broke(Promise::Order, NEVER, describe);
                }
                set.insert(id, (version, state));
            }
            b"-" => _ = set.remove(&ObjectId(line.number()?)),
            _ => {}
        }
        Ok(())
    })?;
    Ok(avatar.map(|avatar| (avatar, set)))
}
