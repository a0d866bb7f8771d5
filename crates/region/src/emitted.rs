//! An event that a region has committed.
//!
//! A view judges and sends an event some time after its emission, perhaps on a server that never had
//! the emitter as it was then. So the event carries all that a view must know of that moment.

use meridian_world::{
    Blob, Bounds, Emission, EventOrder, Land, Layer, MAX_DATA_BYTES, Object, ObjectId, Place, Pose,
    Stamp, Threshold, Version,
};
use serde::{Deserialize, Serialize};

use crate::{Found, Line, forest::Forest};

/// An event, and the moment of its emission.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Emitted {
    /// Its place among its object's events, and among all of its entry.
    pub order: EventOrder,
    /// The object's pose in the world at that moment, which decides who gets the event.
    pub pose: Pose,
    /// The layer that it was on, which is that of its root.
    pub layer: Layer,
    /// The bounds of its group, if it has children. It is in a set while any of those is.
    pub group: Option<Bounds>,
    /// As in its [`Emission`].
    pub payload: Blob,
    /// As in its [`Emission`].
    pub radius_mm: Option<u32>,
    /// How the object's group stood.
    pub origin: Origin,
    /// Unless this is 0, it has no payload, and only counts so many events for which there was no room.
    pub stands_for: u32,
}

/// An emitter and its group, at the moment of an emission.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The emitter's version. A subscriber must have that, or a later one, before the event.
    pub version: Version,
    /// That state, which the region may never publish. A repeat of a large one may lack it.
    pub line: Line,
    /// The other avatars of the group that were within the event's radius.
    pub riders: Vec<Rider>,
    /// The versions at which the emitter and each of its ancestors were created.
    pub lives: Vec<Version>,
    /// Each object of the group but its root, in rising order of id. A repeat from a large group may lack them.
    pub ties: Vec<Tie>,
}

/// Proof that a child hung from its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tie {
    /// The child.
    pub id: ObjectId,
    /// It had done so without a break since this version.
    pub since: Version,
}

impl Origin {
    /// Whether a `child` is known to have still hung from the parent that it had at an earlier `version`.
    pub fn has_tie(&self, child: ObjectId, version: Version) -> bool {
        let at = self.ties.binary_search_by_key(&child, |it| it.id);
        at.is_ok_and(|at| self.ties[at].since <= version)
    }

    /// The version at which the object so many `levels` above the emitter was created, or 0 if that is not known.
    pub fn created(&self, levels: usize) -> Version {
        self.lives.get(levels).copied().unwrap_or_default()
    }
}

/// An avatar in an emitter's group. Only views know the world's threshold, so they judge its sight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rider {
    /// The avatar.
    pub id: ObjectId,
    /// How far it was from the emitter, rounded down.
    pub distance_mm: u64,
    /// Its own threshold, if it had one.
    pub threshold: Option<Threshold>,
}

impl Emitted {
    /// An event is of no more use after this many microseconds. In normal operation it has
    /// reached every viewer long before.
    const LIFE_US: u64 = 1_000_000;

    /// What `id` emits now, at this place in the `order`, unless it is deleted.
    pub(crate) fn new(
        id: ObjectId,
        emission: &Emission,
        order: EventOrder,
        forest: &Forest,
        land: &Land,
    ) -> Option<Self> {
        let Found { object, world, bounds, layer, .. } = forest.read(id, land)?;
        let mut event = Self {
            order,
            pose: world,
            layer,
            group: forest[id].has_load().then_some(bounds),
            payload: emission.payload.clone(),
            radius_mm: emission.radius_mm,
            stands_for: 0,
            origin: Origin {
                version: object.version,
                line: Line::of(forest, id),
                riders: Vec::new(),
                lives: forest.upward(id).map(|it| it.record.created).collect(),
                ties: Vec::new(),
            },
        };
        if forest[id].is_in_group() {
            for other in forest.downward(forest.root_of(id).id) {
                let links = other.record.links.as_ref().filter(|_| other.depth > 0);
                event.origin.ties.extend(links.map(|it| Tie { id: other.id, since: it.hung_at }));
                if other.id != id
                    && other.record.is_avatar()
                    && let Some(avatar) = other.record.object(other.id)
                    && let Some(place) = forest.world_place(other.id, land)
                {
                    event.origin.riders.extend(event.rider(&avatar, place));
                }
            }
            event.origin.ties.sort_unstable_by_key(|it| it.id);
        }
        Some(event)
    }

    /// An `avatar` of the emitter's group, which is at `place` in the world, if that is within the radius.
    pub fn rider(&self, avatar: &Object, place: Place) -> Option<Rider> {
        let distance_mm = self.carries(self.pose.place, place)?.isqrt();
        Some(Rider {
            id: avatar.id,
            distance_mm,
            threshold: avatar.data.extras().settings.threshold,
        })
    }

    /// The same event without the states of its origin, and the versions that those had.
    pub fn without_states(&self) -> (Self, Vec<Version>) {
        let mut bare = self.clone();
        let Line(states) = std::mem::take(&mut bare.origin.line);
        (bare, states.iter().map(|it| it.version).collect())
    }

    /// What is kept of it where there is room only to count it.
    pub fn as_count(&self) -> Self {
        let stands_for = self.stands_for.max(1);
        let mut count = Self { payload: Blob::default(), stands_for, ..self.without_states().0 };
        count.origin.ties = Vec::new();
        count
    }

    /// Has a count stand for an `earlier` one of its object too, and reach as far as either.
    pub fn count_too(&mut self, earlier: &Self) {
        self.stands_for = self.stands_for.saturating_add(earlier.stands_for);
        self.radius_mm = self.radius_mm.zip(earlier.radius_mm).map(|(own, other)| own.max(other));
    }

    /// Whether it is too old to pass on when the cluster's clock reads `now`.
    pub fn has_expired(&self, now: Stamp) -> bool {
        now.0.saturating_sub(self.order.stamp.0) > Self::LIFE_US
    }

    /// The squared distance between two places, if that is within the radius.
    #[inline]
    pub fn carries(&self, from: Place, to: Place) -> Option<u64> {
        let distance_squared = from.distance_squared(to);
        let is_within = |radius_mm| distance_squared <= u64::from(radius_mm).pow(2);
        self.radius_mm.is_none_or(is_within).then_some(distance_squared)
    }

    /// About how much memory it takes, beyond its own size.
    pub fn bytes(&self) -> usize {
        let Origin { line, riders, ties, .. } = &self.origin;
        self.payload.len() + line.bytes() + size_of_val(&riders[..]) + size_of_val(&ties[..])
    }

    /// Whether it can have happened on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        self.pose.fits(land) && self.payload.len() <= MAX_DATA_BYTES && self.origin.line.fits(land)
    }
}
