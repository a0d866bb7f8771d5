//! What a client holds, as it passes from one view to the next.

mod objects;

use meridian_feed::{Milestones, Observation};
use meridian_protocol::frame::Carry;
use meridian_world::{
    Area, ObjectId, Place, Pose, Stamp, Threshold, Version, ViewSettings, Viewpoint,
};
use serde::{Deserialize, Serialize};

pub use self::objects::HeldObjects;
use crate::{Bookmark, Heard, Life, Step};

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
    pub trail: [Option<Standpoint>; 2],
    /// The avatar that its last frame was seen from, if a view has said.
    pub avatar: Option<Box<LastAvatar>>,
    /// The very version that a subscriber has of each object, as far as a view has said.
    pub versions: Vec<(ObjectId, Version)>,
    /// Whether it came in a `Watch`, which a client may keep and send again to see what is dropped.
    pub is_replayable: bool,
    /// For how many steps each of its children has been waiting for news, if it has.
    pub waits: Vec<(ObjectId, Step)>,
    /// For how many more steps its viewer counts as crowded, if a view has said.
    pub crowded_steps: Step,
    /// Whether it was crowded at its last frame, which had this very floor.
    pub was_crowded: bool,
    /// The frame that left it so, if it is straight from a `Watch` whose floor says that.
    pub bookmark: Option<Bookmark>,
    /// Which history its last frame came from.
    pub milestones: Milestones,
    /// Whether it came in a `Watch`, and no view has written a frame on it since.
    pub is_from_watch: bool,
}

/// As much of an avatar as it takes to write another frame that is seen from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastAvatar {
    pub(crate) version: Version,
    pub(crate) pose: Pose,
    pub(crate) settings: ViewSettings,
}

/// Where a frame was seen from, and how far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standpoint {
    /// The avatar's place in the world.
    pub place: Place,
    /// The threshold that the frame was made with.
    pub threshold: Threshold,
    /// A subscriber's area.
    pub area: Option<Area>,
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
        /// The life that the client has. The news may be of a later one.
        life: Life,
    },
}

impl Standpoint {
    pub(crate) fn of(&Viewpoint { place, threshold, area, .. }: &Viewpoint) -> Self {
        Self { place, threshold, area }
    }

    pub(crate) fn is_a_walk_from(self, place: Place) -> bool {
        Area::under(self.place).gap_squared(Area::under(place)) <= HeldSet::LONGEST_WALK_MM.pow(2)
    }
}

impl HeldSet {
    /// A viewer that has come no farther since its last frame sees much the same distant objects.
    pub const LONGEST_WALK_MM: u64 = 32_000;

    /// Whether its last frames are known to have been seen from near this `place`.
    pub fn has_walked_to(&self, place: Place) -> bool {
        let mut trail = self.trail.iter().flatten().peekable();
        trail.peek().is_some() && trail.all(|it| it.is_a_walk_from(place))
    }

    /// The set of a client that has these ids, in rising order, at these versions or later ones.
    pub fn claimed(floor: Stamp, (ids, versions): (Vec<u64>, Vec<u64>)) -> Self {
        Self {
            floor,
            objects: HeldObjects::claimed(&ids, &versions),
            parents: Vec::new(),
            heard: None,
            trail: [None; 2],
            avatar: None,
            versions: Vec::new(),
            is_replayable: false,
            waits: Vec::new(),
            crowded_steps: 0,
            was_crowded: false,
            bookmark: None,
            milestones: Default::default(),
            is_from_watch: false,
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
            Self::Observed { last, lacks: Carry::Nothing, .. } => last.version,
            Self::Observed { life, .. } => life.0,
        }
    }

    /// Whether the last view has said that the client lacks its data.
    #[inline]
    pub(crate) fn lacks_data(self) -> bool {
        matches!(self, Self::Observed { lacks: Carry::StateAndData, .. })
    }

    /// The life that the client has.
    #[inline]
    pub(crate) fn life(self) -> Life {
        match self {
            Self::AtLeast(version) => Life(version),
            Self::Observed { life, .. } => life,
        }
    }
}
