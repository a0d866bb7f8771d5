//! Who a client is, and what it may do. `docs/operating/security.md` says the same for operators.
//!
//! A player's token names its avatar and a range of ids with which it creates objects. Any server can judge
//! that much from the token alone, and all judge it alike. Whose an object is now, only its region can say.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod accounts;
mod authenticator;
mod cap;
mod caps;
mod denial;
#[cfg(test)]
mod fuzz;
mod grant;
mod identity;
mod key_file;
mod signature;
mod token;
mod totals;

pub use accounts::Accounts;
pub use authenticator::Authenticator;
pub use caps::Caps;
pub use denial::Denial;
pub use grant::{Grant, Needed, Role};
pub use identity::Identity;
pub use key_file::{KeyError, SECRET_MARK};
pub use token::{Claims, Rejection, TokenKey};
pub use totals::Usage;
