//! When an avatar may expire: after its client has had no working connection for the grace.

use crate::{
    Terms,
    spans::{MS, NEVER, SECOND, Spans, Time},
};

/// A connection that has worked for this long has become known to the avatar's region.
const MAKING_KNOWN: Time = 2 * SECOND;

/// How a client stands with its avatar's region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contact {
    /// It has a working connection, to a server that can reach the region.
    InTouch,
    /// The region is stopped, or so slow that it may not have heard. This time doesn't count.
    Unheard,
    /// It has no such connection.
    OutOfTouch,
}

/// The times at which the avatar may be removed. A client is in touch until `contacts` say otherwise.
/// `slack` is how long before a loss of contact a server may last have heard of the client.
pub(super) fn expiry_times(contacts: &[(Time, Contact)], slack: Time, terms: &Terms) -> Spans {
    let needed = Time::from(terms.run.world.avatar_grace_ms) * MS - slack;
    let (mut times, mut away) = (Vec::new(), None);
    for (at, &(from, contact)) in contacts.iter().enumerate() {
        let until = contacts.get(at + 1).map_or(NEVER, |next| next.0);
        let is_due = away.is_some_and(|it| it >= needed);
        match contact {
            Contact::OutOfTouch => {
                let before = away.unwrap_or(0);
                times.push(if is_due { from } else { from + needed - before }..until);
                away = Some(before + until - from);
            }
            Contact::Unheard => times.extend(is_due.then_some(from..until)),
            Contact::InTouch => {
                times.extend(is_due.then_some(from..until.min(from + MAKING_KNOWN)));
                away = away.filter(|_| until - from < MAKING_KNOWN);
            }
        }
    }
    times.into_iter().collect()
}
