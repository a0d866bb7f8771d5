//! The name by which a game's rules know a player.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::Refusal;

/// The longest name that a rule may have in it. OpenID Connect allows a `sub` 255 characters.
pub const MAX_ACCOUNT_BYTES: usize = 256;

/// The `sub` of a player's tokens. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Account(Arc<str>);

impl Account {
    /// What a player is told in place of any owner but itself. No rule can name it.
    pub fn someone_else() -> Self {
        Self::from("")
    }

    /// Its name.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Checks that a rule may name it.
    pub fn validate(&self) -> Result<(), Refusal> {
        if (1..=MAX_ACCOUNT_BYTES).contains(&self.0.len()) { Ok(()) } else { Err(Refusal::BadRule) }
    }
}

impl From<&str> for Account {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
