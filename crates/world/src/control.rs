//! Control: the right of one player to change an object that is not its own.

use serde::{Deserialize, Serialize};

use crate::{ObjectId, Refusal, Version};

/// Who controls an object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Control {
    /// The avatar of the player that has control.
    pub holder: Option<ObjectId>,
    /// Whether it may be claimed whenever it has no holder.
    pub is_claimable: bool,
    /// The version at which it came to be so. A player names this in each claim and change, so
    /// none that was meant for an earlier term can take effect in a later one.
    pub term: Version,
}

impl Control {
    /// Nobody has control, and nobody may claim it.
    pub const NONE: Self = Self { holder: None, is_claimable: false, term: Version(0) };
    /// What a player is told in place of any holder but itself, since that avatar may be hidden.
    pub const SOMEONE_ELSE: ObjectId = ObjectId(0);

    /// Whether a claim could succeed.
    pub fn is_free(&self) -> bool {
        self.is_claimable && self.holder.is_none()
    }

    /// As the viewer with this `avatar` is told it.
    pub fn shown_to(self, avatar: ObjectId) -> Self {
        let holder = self.holder.map(|it| if it == avatar { it } else { Self::SOMEONE_ELSE });
        Self { holder, ..self }
    }

    /// The control that begins at `version`.
    pub fn new(holder: Option<ObjectId>, is_claimable: bool, version: Version) -> Self {
        let is_none = holder.is_none() && !is_claimable;
        if is_none { Self::NONE } else { Self { holder, is_claimable, term: version } }
    }
}

/// What an update has to do with control.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ControlChange {
    /// A service gives control, offers it, or with neither takes it back.
    Set {
        /// As in [`Control`].
        holder: Option<ObjectId>,
        /// As in [`Control`].
        is_claimable: bool,
    },
    /// A player takes a free object.
    Claim(Tenure),
    /// The holder makes this update, and keeps control.
    Use(Tenure),
    /// The holder makes this update, and gives control up.
    Release(Tenure),
}

/// Who asks, and the [`Control::term`] that it last heard of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tenure {
    /// The player's avatar.
    pub avatar: ObjectId,
    /// The term.
    pub term: Version,
}

impl ControlChange {
    /// Who asks and in which term, unless it is a service's.
    pub fn tenure(self) -> Option<Tenure> {
        match self {
            Self::Set { .. } => None,
            Self::Claim(it) | Self::Use(it) | Self::Release(it) => Some(it),
        }
    }

    /// Whether it may be made to an object with this `control`. Terms only rise, so one that names
    /// a term that has begun and is not allowed now never will be.
    pub fn is_allowed_by(self, control: &Control) -> bool {
        match self {
            Self::Set { .. } => true,
            Self::Claim(Tenure { term, .. }) => control.is_free() && control.term == term,
            Self::Use(Tenure { avatar, term }) | Self::Release(Tenure { avatar, term }) => {
                control.holder == Some(avatar) && control.term == term
            }
        }
    }

    /// `control` after this change has made `version`.
    pub fn applied_to(self, control: Control, version: Version) -> Control {
        match self {
            Self::Set { holder, is_claimable } => Control::new(holder, is_claimable, version),
            Self::Claim(it) => Control::new(Some(it.avatar), control.is_claimable, version),
            Self::Use(_) => control,
            Self::Release(_) => Control::new(None, control.is_claimable, version),
        }
    }

    /// Checks the id of the avatar that it names.
    pub fn validate(self) -> Result<(), Refusal> {
        let avatar = match self {
            Self::Set { holder, .. } => holder,
            _ => self.tenure().map(|it| it.avatar),
        };
        if avatar.is_none_or(ObjectId::is_legal) { Ok(()) } else { Err(Refusal::BadId) }
    }
}
