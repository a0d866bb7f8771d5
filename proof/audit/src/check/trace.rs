//! All that a record says of one id, as evidence for whoever must find the bug.

use prost::Message;

use super::transcript::Transcript;
use super::{Report, Scope};
use crate::record::{Entry, Log, Record};
use crate::sight::{Sight, eye_version};
use crate::wire::{self, Request, request::Kind};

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
    let mut url = "";
    for &(at_us, ref entry) in &transcript.log.entries {
        match entry {
            Entry::Greeted { url: greeter, .. } => url = greeter,
            Entry::Sent(request) => {
                let Some(Kind::Submit(submit)) = decode(request) else { continue };
                for it in submit.changes.iter().filter(|change| change.id == id) {
                    let (sequence, verb, place) = (it.sequence, it.verb(), it.place);
                    tell(at_us, format!("sends #{sequence} {verb:?} {place:?} to {url}"));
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
            Entry::Scheduled(_) | Entry::Lost | Entry::RoundTripUs(_) => {}
        }
    }
}

fn trace_view(log: &Log, id: u64, tell: &mut impl FnMut(u64, String)) {
    let mut sight = Sight::default();
    for &(at_us, ref entry) in &log.entries {
        match entry {
            Entry::Greeted { url, message } => {
                let it = wire::split(message.clone()).unwrap_or_default().0;
                tell(at_us, format!("greets {url}: {:?} {:?}", it.redirect, it.close));
            }
            Entry::Sent(request) => {
                let Some(Kind::Watch(watch)) = decode(request) else { continue };
                sight.watch(&watch.held_ids);
                tell(
                    at_us,
                    format!("watches, holding {:?}", sight.set.get(&id).map(|it| it.version)),
                );
            }
            Entry::Received(message) => {
                let (notice, frame) = wire::split(message.clone()).unwrap_or_default();
                if notice.redirect.is_some() || notice.close.is_some() {
                    tell(at_us, format!("hears {:?} {:?}", notice.redirect, notice.close));
                }
                if !notice.stopped_regions.is_empty() {
                    tell(at_us, format!("hears that {:?} have stopped", notice.stopped_regions));
                }
                let Ok(eye) = eye_version(&frame) else { continue };
                let _malformed = sight.apply(&frame, |event, other, state| {
                    if other == id {
                        tell(at_us, format!("sees {event:?} at {}, from {eye}", state.version));
                    }
                });
            }
            Entry::Lost => tell(at_us, "loses its connection".into()),
            Entry::Scheduled(_) | Entry::RoundTripUs(_) => {}
        }
    }
}

fn decode(request: &[u8]) -> Option<Kind> {
    Request::decode(request).ok()?.kind
}
