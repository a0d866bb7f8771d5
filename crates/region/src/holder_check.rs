//! Ending the control of a player that has gone.
//!
//! Control lasts as long as its holder's avatar does, and the two may be in different regions. At
//! each sweep a region sends one check for each holder of any of its objects. The check follows the
//! pointers to the avatar, and comes back only if there is no such avatar. So a lost check, or a
//! stopped region, makes control last longer and never ends it.

use meridian_world::{ObjectId, RegionId, Tenure, Version};
use serde::{Deserialize, Serialize};

/// The usual way is through the id's home and one pointer that is out of date.
const HOPS: u8 = 8;

/// The question whether a holder is still logged in, or the answer that it is not.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderCheck {
    avatar: ObjectId,
    /// What it held when the check set out, each with its term.
    held: Vec<(ObjectId, Version)>,
    origin: RegionId,
    is_gone: bool,
    hops_left: u8,
}

impl HolderCheck {
    pub(crate) fn new(avatar: ObjectId, held: Vec<(ObjectId, Version)>, origin: RegionId) -> Self {
        Self { avatar, held, origin, is_gone: false, hops_left: HOPS }
    }

    /// The avatar that it is on its way to, unless that has been found to be gone.
    pub(crate) fn sought(&self) -> Option<ObjectId> {
        (!self.is_gone).then_some(self.avatar)
    }

    pub(crate) fn origin(&self) -> RegionId {
        self.origin
    }

    /// Each object, and the tenure that is to end if the avatar is gone.
    pub(crate) fn tenures(&self) -> impl Iterator<Item = (ObjectId, Tenure)> {
        self.held.iter().map(|&(id, term)| (id, Tenure { avatar: self.avatar, term }))
    }

    /// The same check in the next region, unless it has been through too many.
    pub(crate) fn passed_on(self) -> Option<Self> {
        Some(Self { hops_left: self.hops_left.checked_sub(1)?, ..self })
    }

    /// The part of it that is about one object, which has moved on.
    pub(crate) fn only(&self, id: ObjectId, Tenure { term, .. }: Tenure) -> Self {
        Self { held: vec![(id, term)], ..*self }
    }

    /// The same check on its way back, since the avatar is gone.
    pub(crate) fn turned_back(self) -> Self {
        Self { is_gone: true, hops_left: HOPS, ..self }
    }
}
