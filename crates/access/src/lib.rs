//! Who a client is, and what it may do. `docs/security.md` says the same for operators.
//!
//! A player's token names its avatar and a range of ids that are its own. So ownership needs no
//! lookup: any server can judge a change from the token alone, all judge it alike, and a refusal
//! says nothing about whether the object exists.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod caps;
#[cfg(test)]
mod fuzz;
mod grant;
mod signature;
mod token;

pub use caps::Caps;
pub use grant::{Grant, Role};
pub use token::{Claims, KeyError, Rejection, TokenKey};
