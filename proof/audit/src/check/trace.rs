//! All that a record says of one id, as evidence for whoever must find the bug.

use prost::Message;

use super::transcript::Transcript;
use super::{Report, Scope};
use crate::record::{Entry, Log, MS, Record};
use crate::sight::{Sight, eye_version};
use crate::wire::{self, Redirect, Request, request::Kind};

/// Each change to `id`, each sending of it and each answer, in order of time. With `viewer`, also
/// what that session was told of the id, and its connections.
pub fn trace(record: &Record, id: u64, viewer: Option<usize>) -> Vec<String> {
    let report = Report::new(record, Scope { safety_only: true, witnesses: 0 });
    let mut lines = Vec::new();
    for (session, log) in record.sessions.iter().enumerate() {
        let mut tell = |at_us: u64, what: String| lines.push((at_us, session, what));
        trace_changes(&Transcript::new(session, log, &report), id, &mut tell);
        if viewer == Some(session) {
            trace_view(log, id, &mut tell);
        }
    }
    lines.sort_by_key(|line| line.0);
    let seconds = |at_us| (at_us - record.started_us) as f64 / 1e6;
    let text = |(at_us, session, what)| format!("{:8.3} session {session} {what}", seconds(at_us));
    lines.into_iter().map(text).collect()
}

fn trace_changes(transcript: &Transcript, id: u64, tell: &mut impl FnMut(u64, String)) {
    let change = |sequence: u64| {
        let submission = transcript.changes.get((sequence as usize).wrapping_sub(1));
        submission.map(|it| &it.question).filter(|change| change.id == id)
    };
    if let Some(login) = transcript.login().filter(|login| login.question.id == id) {
        let round_trip_ms = transcript.log.round_trip_us() / MS;
        tell(login.scheduled_us, format!("starts, at a round trip of {round_trip_ms} ms"));
    }
    let mut url = "";
    for &(at_us, ref entry) in &transcript.log.entries {
        match entry {
            Entry::Greeted { url: greeter, .. } | Entry::Transferred { url: greeter, .. } => {
                url = greeter
            }
            Entry::Sent(request) => {
                let Some(Kind::Submit(submit)) = decode(request) else { continue };
                for it in submit.changes.iter().filter(|change| change.id == id) {
                    let (sequence, verb, fields) = (it.sequence, it.verb(), describe(it));
                    tell(at_us, format!("sends #{sequence} {verb:?}{fields} to {url}"));
                }
            }
            Entry::Received(message) => {
                let notice = wire::split(message.clone()).unwrap_or_default().0;
                for (&sequence, outcome) in notice.answered.iter().zip(&notice.outcomes) {
                    if let Some(verb) = change(sequence).map(|it| it.verb()) {
                        tell(at_us, format!("hears #{sequence} {verb:?}: {outcome}"));
                    }
                }
            }
            _ => {}
        }
    }
}

fn trace_view(log: &Log, id: u64, tell: &mut impl FnMut(u64, String)) {
    let mut sight = Sight::default();
    for &(at_us, ref entry) in &log.entries {
        match entry {
            Entry::Greeted { url, .. } => {
                let held = sight.set.get(&id).map(|it| it.version);
                tell(at_us, format!("is greeted by {url}, holding {held:?}"));
            }
            Entry::Transferred { url, .. } => tell(at_us, format!("is transferred to {url}")),
            Entry::Stayed(unread) => {
                let close = unread.last().and_then(|it| wire::split(it.clone()).ok()?.0.close);
                tell(at_us, format!("gives up a redirect, leaving {close:?} unread"));
            }
            Entry::Lied(how) => tell(at_us, format!("begins to lie: {how}")),
            Entry::Dawdled => tell(at_us, "takes no frames for a while".into()),
            Entry::Received(message) => {
                let (notice, frame) = wire::split(message.clone()).unwrap_or_default();
                if let Some(Redirect { urls, transfer, .. }) = &notice.redirect {
                    let kind = if transfer.is_empty() { "without" } else { "with" };
                    tell(at_us, format!("is redirected to {urls:?}, {kind} a transfer"));
                }
                if let Some(close) = &notice.close {
                    tell(at_us, format!("hears {close:?}"));
                }
                if notice.renumber {
                    sight.renumber();
                    tell(at_us, "gets a new view".into());
                }
                if !notice.stopped_regions.is_empty() {
                    tell(at_us, format!("hears that {:?} have stopped", notice.stopped_regions));
                }
                let Ok(eye) = eye_version(&frame) else { continue };
                let news = sight.apply(&frame, |event, other, state| {
                    if other == id {
                        tell(at_us, format!("sees {event:?} at {}, from {eye}", state.version));
                    }
                });
                for _ in news.iter().flat_map(|it| &it.events).filter(|it| it.0 == id) {
                    tell(at_us, format!("gets an event, from {eye}"));
                }
            }
            Entry::Lost { url, why } => tell(at_us, format!("finds that {url} {why}")),
            Entry::Scheduled(_) | Entry::Sent(_) | Entry::RoundTripUs(_) => {}
        }
    }
}

/// The fields that decide who sees it.
fn describe(change: &wire::Change) -> String {
    fn field(name: &str, value: Option<impl std::fmt::Debug>) -> String {
        value.map(|it| format!(" {name}{it:?}")).unwrap_or_default()
    }
    [
        field("", change.place),
        field("", change.offset),
        field("parent ", change.parent),
        field("size ", change.size_mm),
        field("layer ", change.layer),
        field("threshold ", change.threshold.as_ref()),
        field("radius ", change.radius_mm),
        field("", change.access),
        field("", change.control),
        field("", change.area),
    ]
    .concat()
}

fn decode(request: &[u8]) -> Option<Kind> {
    Request::decode(request).ok()?.kind
}
