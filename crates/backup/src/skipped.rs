//! What a backup has, and an import has not loaded.

use std::fmt;

use meridian_world::{Account, Area, DealId, Layer, ObjectId, Plot, Ruling};

/// In each case but the last, the world keeps what it has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Skipped {
    /// An object that another run has created meanwhile, and that has been deleted since.
    Deleted(ObjectId),
    /// An avatar's private property, which has been set or cleared in this world.
    Private(ObjectId, u8),
    /// An avatar's rules, or some of the values that are saved for it.
    AvatarRules(ObjectId),
    /// An avatar's pin.
    Pin(ObjectId),
    /// A layer that is revoked for an avatar.
    Revocation(ObjectId, Layer),
    /// A parcel.
    Parcel(Plot),
    /// A ban.
    Ban(Account),
    /// A deal's outcome.
    Deal(DealId),
    /// A property that awaited an avatar's login, and doesn't fit beside the others that are saved for it.
    Oversize(ObjectId, u8),
}

impl From<&Ruling> for Skipped {
    fn from(ruling: &Ruling) -> Self {
        match ruling {
            Ruling::Parcel(it) => Self::Parcel(it.plot()),
            Ruling::Ban(it) => Self::Ban(it.account.clone()),
        }
    }
}

impl fmt::Display for Skipped {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Private(id, number) => write!(f, "private property {number} of avatar {id}"),
            Self::AvatarRules(id) => write!(f, "the rules or saved values of avatar {id}"),
            Self::Pin(id) => write!(f, "the pin of avatar {id}"),
            Self::Revocation(id, layer) => {
                write!(f, "the revocation of layer {layer} for avatar {id}")
            }
            Self::Parcel(Plot { area: Area { min, max }, only_layer }) => {
                write!(f, "the parcel {},{},{},{}", min[0], min[1], max[0], max[1])?;
                only_layer.map_or(Ok(()), |layer| write!(f, " on layer {layer}"))
            }
            Self::Ban(account) => write!(f, "the ban of {:?}", account.as_str()),
            Self::Deal(deal) => write!(f, "the outcome of the deal {:?}", deal.as_str()),
            Self::Deleted(id) => return write!(f, "object {id}, which was deleted while this ran"),
            Self::Oversize(id, number) => {
                return write!(
                    f,
                    "saved property {number} of avatar {id}, for which there is no room"
                );
            }
        }?;
        write!(f, ", which has been set otherwise in this world")
    }
}
