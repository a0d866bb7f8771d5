//! Switches for a trial of the write path's rivals. See `journal/fewer-packets.md`.
#![allow(missing_docs, clippy::disallowed_methods, clippy::disallowed_types)]

use std::sync::LazyLock;

/// Each region has followers of its own, and the first is its viewers' standby.
pub static SPREAD: LazyLock<bool> = LazyLock::new(|| std::env::var("TRIAL_SPREAD").is_ok());
/// Viewers go to the owner's two followers.
pub static NO_STANDBYS: LazyLock<bool> =
    LazyLock::new(|| std::env::var("TRIAL_NO_STANDBYS").is_ok());
/// Chores close a slot too.
pub static TWO_SLOTS: LazyLock<bool> = LazyLock::new(|| std::env::var("TRIAL_TWO_SLOTS").is_ok());
/// Not even a request gets a second slot.
pub static ONE_SLOT: LazyLock<bool> = LazyLock::new(|| std::env::var("TRIAL_ONE_SLOT").is_ok());
/// Players' moves go in full.
pub static LONG_FORM: LazyLock<bool> = LazyLock::new(|| std::env::var("TRIAL_LONG_FORM").is_ok());
