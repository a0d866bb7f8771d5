//! What can be salvaged from one copy of a region.

use crate::{Holdings, ObjectId, Private, Ruling, Stamp, Version};

/// Each thing comes with what tells it from another copy's, which may be older or newer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Remains {
    /// Each is one whole group, which the region owned, had sent off, or had put in doubt.
    pub groups: Vec<Holdings>,
    /// The ids that were deleted or logged out, each with its version and whatever was saved for it.
    pub absent: Vec<(ObjectId, Version, Holdings)>,
    /// The private properties of each id that has ever had any, with its version. They may have changed within that.
    pub private: Vec<(ObjectId, Version, Private)>,
    /// All that it kept, including those that free a parcel or lift a ban.
    pub rulings: Vec<(Stamp, Ruling)>,
}
