//! Whether calls and messages came at most once, in order and to the right client, as their outcomes say.

use bytes::Bytes;
use foldhash::HashMap;
use prost::Message;

use super::report::{Promise, Report};
use crate::record::{Entry, Log};
use crate::wire::{self, Called, Failure, Request, TALK, TalkOutcome};
use crate::wire::{request::Kind, say, send::To, talk};

/// A call, or a message. Its payload is random, and so names it.
struct Saying<'a> {
    by: &'a Log,
    /// Counts the connections of all sessions.
    connection: usize,
    request: u64,
    /// A call has no addressee.
    to: Option<To>,
    outcome: Option<(u64, TalkOutcome)>,
    is_received: bool,
}

struct Receipt<'a> {
    by: &'a Log,
    connection: usize,
    at_us: u64,
    payload: Bytes,
    /// For a call, the account and the avatar that it is said to be from.
    caller: Option<(String, u64)>,
}

#[derive(Default)]
struct Conversation<'a> {
    connections: usize,
    sayings: HashMap<Bytes, Saying<'a>>,
    receipts: Vec<Receipt<'a>>,
}

pub(super) fn check(logs: &[Log], report: &Report) {
    let mut conversation = Conversation::default();
    for log in logs.iter().filter(|log| log.features() & TALK != 0) {
        conversation.read(log, report);
    }
    conversation.check_receipts(report);
    conversation.check_outcomes(report);
}

impl<'a> Conversation<'a> {
    fn read(&mut self, by: &'a Log, report: &Report) {
        let mut awaited = HashMap::default();
        for &(at_us, ref entry) in &by.entries {
            let connection = self.connections;
            match entry {
                Entry::Greeted { .. } | Entry::Transferred { .. } => {
                    self.connections += 1;
                    awaited.clear();
                }
                Entry::Sent(message) => {
                    let Some((request, payload, to)) = saying_in(message) else { continue };
                    awaited.insert(request, payload.clone());
                    let saying =
                        Saying { by, connection, request, to, outcome: None, is_received: false };
                    self.sayings.insert(payload, saying);
                }
                Entry::Received(message) => {
                    let notice = wire::split(message.clone()).unwrap_or_default().0;
                    let (payload, caller) = match notice.talk.and_then(|it| it.kind) {
                        Some(talk::Kind::Called(Called { account, avatar, payload, .. })) => {
                            (payload, Some((account, avatar)))
                        }
                        Some(talk::Kind::Message(payload)) => (payload, None),
                        Some(talk::Kind::Outcome(outcome)) => {
                            let payload = awaited.remove(&outcome.request);
                            match payload.and_then(|it| self.sayings.get_mut(&it)) {
                                Some(saying) => saying.outcome = Some((at_us, outcome)),
                                None => report.broken(Promise::WrongTalk, at_us, || {
                                    format!("nothing on its connection awaited {outcome:?}")
                                }),
                            }
                            continue;
                        }
                        _ => continue,
                    };
                    self.receipts.push(Receipt { by, connection, at_us, payload, caller });
                }
                _ => {}
            }
        }
    }

    fn check_receipts(&mut self, report: &Report) {
        let mut latest = HashMap::default();
        for Receipt { by, connection, at_us, payload, caller } in &self.receipts {
            let blame = |what| {
                report.broken(Promise::WrongTalk, *at_us, || format!("{payload:x} {what}"));
            };
            let Some(saying) = self.sayings.get_mut(payload) else {
                blame("was never sent");
                continue;
            };
            report.tally(if caller.is_some() { "calls received" } else { "messages received" }, 1);
            let is_addressed = match (&saying.to, caller) {
                (None, Some((account, avatar))) => {
                    saying.by.account.as_ref() == Some(account)
                        && saying.by.avatar == *avatar
                        && by.account.is_none()
                }
                (Some(To::Account(account)), None) => by.account.as_ref() == Some(account),
                (Some(To::Avatar(avatar)), None) => by.avatar == *avatar,
                _ => false,
            };
            if !is_addressed {
                blame("went to the wrong client, or under the wrong name");
            }
            if std::mem::replace(&mut saying.is_received, true) {
                blame("came twice");
            }
            let route = (saying.connection, saying.to.clone(), *connection);
            if saying.outcome.as_ref().is_some_and(|it| it.1.failure() == Failure::Delivered)
                && latest.insert(route, saying.request) > Some(saying.request)
            {
                blame("came after a later one");
            }
        }
    }

    fn check_outcomes(&self, report: &Report) {
        for (payload, Saying { to, outcome, is_received, .. }) in &self.sayings {
            let Some((at_us, outcome)) = outcome else { continue };
            let is_true = match outcome.failure() {
                Failure::Delivered if to.is_none() => {
                    *is_received && outcome.payload == wire::reply_to(payload)
                }
                // A message is lost if its player's connection fails.
                Failure::Delivered | Failure::Interrupted => true,
                Failure::NoListener | Failure::Congested => !is_received,
                Failure::NotAllowed | Failure::TooLong => false,
            };
            let has_failed = outcome.failure() != Failure::Delivered;
            report.tally("calls and messages that failed", has_failed.into());
            if !is_true {
                let evidence = || format!("{payload:x} (received: {is_received}) got {outcome:?}");
                report.broken(Promise::WrongTalk, *at_us, evidence);
            }
        }
    }
}

/// The number, the payload and the addressee of a call or a message.
fn saying_in(message: &Bytes) -> Option<(u64, Bytes, Option<To>)> {
    let Kind::Say(say) = Request::decode(message.clone()).ok()?.kind? else { return None };
    match say.kind? {
        say::Kind::Call(call) => Some((call.request, call.payload, None)),
        say::Kind::Send(send) => Some((send.request, send.payload, send.to)),
        say::Kind::Offer(_) | say::Kind::Reply(_) => None,
    }
}
