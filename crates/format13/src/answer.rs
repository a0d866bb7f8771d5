//! As much of the answer to a request as steers the requests behind it.

use meridian_world::{ObjectId, Outcome, RegionId};

use crate::Absentee;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Changed(Outcome, RegionId),
    Elsewhere(RegionId),
    Forwarded(RegionId),
    Seek(ObjectId),
    ChildrenOverdue(Box<[Absentee]>),
}
