//! What belongs to an avatar's record and not to its object, and so is sent to no viewer: the layers that it may
//! not see whatever its token says, its player's account, and what that player's next login inherits.

use meridian_world::{Access, Account, Layers, MAX_REVOCATIONS, Refusal};
use serde::{Deserialize, Serialize};

use crate::inheritance::Inheritance;

/// Nearly every record has nothing saved, and then pays for one pointer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Saved(Option<Box<(Layers, Option<Presence>)>>);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Presence {
    LoggedIn(Account),
    LoggedOut(Box<Inheritance>),
}

/// Before format 10 this was an optional set of layers, which is stored just as the first two kinds are.
#[derive(Serialize, Deserialize)]
enum Stored {
    Nothing,
    Revocations(Layers),
    LoggedOut(Layers, Box<Inheritance>),
    LoggedIn(Layers, Account),
}

impl Saved {
    fn new(revoked: Layers, presence: Option<Presence>) -> Self {
        Self((!revoked.is_empty() || presence.is_some()).then(|| Box::new((revoked, presence))))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The layers that are revoked, if any are.
    pub fn layers(&self) -> Option<&Layers> {
        self.0.as_deref().map(|(revoked, _)| revoked).filter(|it| !it.is_empty())
    }

    pub fn inheritance(&self) -> Option<&Inheritance> {
        if let Some(Presence::LoggedOut(it)) = &self.0.as_ref()?.1 { Some(it) } else { None }
    }

    /// That of the player who is logged in as the avatar.
    pub fn account(&self) -> Option<&Account> {
        if let Some(Presence::LoggedIn(it)) = &self.0.as_ref()?.1 { Some(it) } else { None }
    }

    /// The same revocations, once this `account` has logged in.
    pub fn with_account(&self, account: Option<Account>) -> Self {
        Self::new(self.layers().cloned().unwrap_or_default(), account.map(Presence::LoggedIn))
    }

    /// The same revocations, with this `inheritance` in place of any other.
    pub fn with_inheritance(&self, inheritance: Inheritance) -> Self {
        let inheritance = Some(inheritance).filter(|it| *it != Inheritance::default());
        Self::new(
            self.layers().cloned().unwrap_or_default(),
            inheritance.map(Box::new).map(Presence::LoggedOut),
        )
    }

    /// What is saved after `access`.
    pub fn after(&self, access: Access) -> Result<Self, Refusal> {
        let (mut layers, presence) = self.0.as_deref().cloned().unwrap_or_default();
        layers.set(access.layer(), matches!(access, Access::Revoke(_)));
        layers.validate(MAX_REVOCATIONS)?;
        Ok(Self::new(layers, presence))
    }

    /// Those of a token's layers that are not revoked.
    pub fn spare(&self, granted: &Layers) -> Layers {
        granted
            .iter()
            .filter(|&layer| !self.layers().is_some_and(|it| it.contains(layer)))
            .collect()
    }
}

impl From<Stored> for Saved {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::Nothing => Self::default(),
            Stored::Revocations(revoked) => Self::new(revoked, None),
            Stored::LoggedOut(revoked, it) => Self::new(revoked, Some(Presence::LoggedOut(it))),
            Stored::LoggedIn(revoked, it) => Self::new(revoked, Some(Presence::LoggedIn(it))),
        }
    }
}

impl From<Saved> for Stored {
    #[inline]
    fn from(saved: Saved) -> Self {
        match saved.0.map(|it| *it) {
            None => Self::Nothing,
            Some((revoked, None)) => Self::Revocations(revoked),
            Some((revoked, Some(Presence::LoggedOut(it)))) => Self::LoggedOut(revoked, it),
            Some((revoked, Some(Presence::LoggedIn(it)))) => Self::LoggedIn(revoked, it),
        }
    }
}
