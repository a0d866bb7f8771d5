//! Has an object survived? This needs no chain of versions, so it also judges those that can't be traced.

use meridian_world::ObjectId;

use super::{
    chain::{Evidence, bounded},
    ledger::{Answer, Submission, Verb},
    stored::Record,
};

/// Says how the stored world has lost what `id` is known to have been. Versions are as clients saw them.
pub(super) fn loss(id: ObjectId, changes: &[Submission], evidence: &Evidence) -> Option<String> {
    let Evidence { stored, reports, .. } = evidence;
    if !stored.is_whole() {
        return None;
    }
    let (record, last) = (stored.get(id), reports.of(id).last_key_value());
    match last.filter(|_| reports.is_complete) {
        Some((&version, report)) => {
            loss_of_commit(version, report.body.map(|it| it.fingerprint), record)
        }
        None => loss_of_acknowledgement(changes, record),
    }
}

/// The last commit says exactly what must be stored: an object with that `fingerprint`, or none.
fn loss_of_commit(
    version: u64,
    fingerprint: Option<u32>,
    record: Option<Record>,
) -> Option<String> {
    // An outbox may still hold what has long since moved on.
    let record = record.filter(|it| it.is_owned || it.version >= version);
    let is_kept =
        record.map(|it| (it.version, it.fingerprint)) == fingerprint.map(|it| (version, it));
    (!is_kept).then(|| format!("{}, but {version} was the last commit", describe(record)))
}

fn loss_of_acknowledgement(changes: &[Submission], record: Option<Record>) -> Option<String> {
    // A layer can be granted to an id that has no object.
    let accepted = changes.iter().filter(|it| !it.needs_no_login());
    let (version, last) =
        accepted.filter_map(|it| Some((it.version()?, it))).max_by_key(|(version, _)| *version)?;
    let record = record.filter(|it| it.is_owned || it.version >= version);
    let is_kept = match record {
        Some(record) => record.version >= version + u64::from(last.verb == Verb::Delete),
        None => last.verb == Verb::Delete || may_vanish_after(version, changes),
    };
    (!is_kept).then(|| format!("{}, but {last} was acknowledged as {version}", describe(record)))
}

/// An unanswered deletion may be made, an avatar may expire, and a child may go with its parent.
fn may_vanish_after(version: u64, changes: &[Submission]) -> bool {
    bounded(changes).any(|(change, [_, next])| match change.answer {
        Answer::Refused(_) if !change.is_open() => false,
        _ if change.verb == Verb::Delete => change.is_open() && next > version,
        _ => change.verb == Verb::Login || change.more().hanging.named().is_some(),
    })
}

fn describe(record: Option<Record>) -> String {
    record.map_or("no region stores it".to_owned(), |it| {
        format!("region {} stores version {}", it.region, it.version)
    })
}
