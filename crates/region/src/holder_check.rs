//! Ending the control of a player that has gone.
//!
//! Control lasts as long as its holder's avatar does, and the two may be in different regions. At
//! each sweep a region sends one check for each object that has a holder. The check follows the
//! pointers to the avatar, and comes back only if there is no such avatar. So a lost check, or a
//! stopped region, makes control last longer and never ends it.

use meridian_world::{ObjectId, RegionId, Tenure};
use serde::{Deserialize, Serialize};

/// The usual way is through the id's home and one pointer that is out of date.
const HOPS: u8 = 8;

/// The question whether an object's holder is still logged in, or the answer that it is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderCheck {
    object: ObjectId,
    tenure: Tenure,
    /// Where the object was when the check set out.
    origin: RegionId,
    is_gone: bool,
    hops_left: u8,
}

impl HolderCheck {
    pub(crate) fn new(object: ObjectId, tenure: Tenure, origin: RegionId) -> Self {
        Self { object, tenure, origin, is_gone: false, hops_left: HOPS }
    }

    /// The id whose record it is on its way to.
    pub(crate) fn destination(&self) -> ObjectId {
        if self.is_gone { self.object } else { self.tenure.avatar }
    }

    pub(crate) fn origin(&self) -> RegionId {
        self.origin
    }

    /// The tenure to end, if the avatar has been found to be gone.
    pub(crate) fn verdict(&self) -> Option<Tenure> {
        self.is_gone.then_some(self.tenure)
    }

    /// The same check in the next region, unless it has been through too many.
    pub(crate) fn passed_on(self) -> Option<Self> {
        Some(Self { hops_left: self.hops_left.checked_sub(1)?, ..self })
    }

    /// The same check on its way back, since the avatar is gone.
    pub(crate) fn turned_back(self) -> Self {
        Self { is_gone: true, hops_left: HOPS, ..self }
    }
}
