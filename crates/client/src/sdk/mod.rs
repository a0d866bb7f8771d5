//! The SDK: a shell of tokio tasks around one [`Session`](crate::Session).

mod backlog;
mod client;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the shell's real clocks")]
mod clock;
mod displacement;
mod driver;
mod economy;
mod instances;
mod journal;
mod moves;
mod news;
mod pipe;
mod rules;
mod socket;
mod talk;
mod tcp;
mod unread_calls;

pub use client::Client;
pub use news::{Listener, News, Observer};
pub use unread_calls::UnreadCalls;
