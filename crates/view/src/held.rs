//! What a client holds, as it passes from one view to the next.

mod objects;

use meridian_feed::Observation;
use meridian_protocol::frame::Carry;
use meridian_world::{ObjectId, Place, Stamp, Version};
use serde::{Deserialize, Serialize};

pub use self::objects::HeldObjects;
use crate::Heard;

/// A client's set between two views.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldSet {
    /// At least as high as anything that the client has been shown.
    pub floor: Stamp,
    /// In rising order of id, which gives each its position.
    pub objects: HeldObjects,
    /// Each of those that has a parent, as the client has it, with that parent.
    pub parents: Vec<(ObjectId, ObjectId)>,
    /// Which events it is done with, if a view has said. Otherwise that is all up to the floor.
    pub heard: Option<Heard>,
    /// Where its last two frames were seen from, if a view has said.
    pub trail: [Option<Place>; 2],
    /// Whether it came in a `Watch`, which a client may keep and send again to see what is dropped.
    pub is_replayable: bool,
}

/// What is known of one held object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Known {
    /// The client has this version or a later one. That is all that a client or a relay can say.
    AtLeast(Version),
    /// The last view's newest news of it, which is no older than what the client has.
    Observed {
        /// The news.
        last: Observation,
        /// How much of that version the client has yet to be sent.
        lacks: Carry,
    },
}

impl HeldSet {
    /// The set of a client that has these ids, in rising order, at these versions or later ones.
    pub fn claimed(floor: Stamp, (ids, versions): (Vec<u64>, Vec<u64>)) -> Self {
        Self {
            floor,
            objects: HeldObjects::claimed(&ids, &versions),
            parents: Vec::new(),
            heard: None,
            trail: [None; 2],
            is_replayable: false,
        }
    }

    /// The same set, given its objects' parents as a `Watch` lists them.
    pub fn with_parents(self, parents: &[u64]) -> Self {
        let pairs = self.objects.ids().zip(parents).filter(|(_, parent)| **parent != 0);
        Self { parents: pairs.map(|(id, &parent)| (id, ObjectId(parent))).collect(), ..self }
    }
}

impl Known {
    /// A version that the client has reached.
    pub fn least_version(self) -> Version {
        match self {
            Self::AtLeast(version) => version,
            Self::Observed { last, lacks: Carry::Nothing } => last.version,
            Self::Observed { .. } => Version(0),
        }
    }
}

/// Sums a set's ids under a secret key, so that a signature over the sum vouches for the whole set.
///
/// Without that, a player could claim to hold any id, and learn something from when it is dropped.
/// The sum is never shown to a client, so the mixing only has to be unguessable, not one-way.
#[derive(Clone, Copy, Debug, Default)]
pub struct DigestKey(pub [u64; 2]);

impl DigestKey {
    /// What one id adds to a digest, which wraps around.
    #[inline]
    pub(crate) fn term(self, id: ObjectId) -> u64 {
        self.0.into_iter().fold(id.0, |state, key| {
            let product = u128::from(state ^ key) * 0xD6E8_FEB8_6659_FD93;
            (product >> 64) as u64 ^ product as u64
        })
    }

    /// The digest of a whole set.
    pub fn digest(self, held: &HeldSet) -> u64 {
        held.objects.ids().fold(0, |sum, id| sum.wrapping_add(self.term(id)))
    }
}
