//! Players' calls to a game's services, and services' messages to players.
//!
//! Nothing here is saved, and nothing is sent twice unless it is known not to have arrived. So each
//! call or message arrives at most once, and its sender is told whenever that is in doubt.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod calls;
mod desk;
mod exchange;
mod letter;
mod mail;
mod players;
mod sends;
#[cfg(test)]
mod tests;

pub use exchange::Exchange;
pub use letter::{Addressee, Caller, Letter};
pub use mail::{LineState, Lines};
