//! Objects that hang together. All the records of a group are always in one place: one region's
//! table, or one handoff.

use meridian_world::{
    Bounds, HashMap, Land, Layer, MAX_GROUP_DEPTH, MAX_GROUP_OBJECTS, ObjectId, Offset, Place,
    Pose, Rotation, Transform,
};
use serde::{Deserialize, Serialize};

use crate::{Departure, InGroup, Transition, record::Record};

/// Each level's rounding can put an object this much farther out than its offset is long.
const ROUNDING_MM: u32 = 4;

/// What a record keeps once it has been in a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Links {
    /// In rising order.
    pub children: Vec<ObjectId>,
    /// For a root: no descendant is larger, or farther away. They may be loose until the group
    /// next gains or loses an object. Any other has its radius measured just before it is changed.
    pub size_mm: u32,
    pub radius_mm: u32,
    /// How often it has been handed off in a group, which takes no version.
    pub handoffs: u64,
    /// Present if a census has taken it off its parent.
    pub former: Option<Former>,
}

/// How an object hung before a census.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Former {
    pub parent: ObjectId,
    pub offset: Offset,
    pub rotation: Rotation,
    /// Its own, which it may have exchanged for its group's meanwhile.
    pub layer: Layer,
    /// The low bits of its version, which a census keeps. Any later change is left to stand.
    pub version: u32,
}

/// One object of a group, and how it hangs from the one at which a walk began.
#[derive(Clone, Copy)]
pub(crate) struct Member<'a> {
    pub id: ObjectId,
    pub record: &'a Record,
    pub depth: usize,
    /// The lengths of the offsets between the two, added up.
    pub path_mm: u32,
}

impl Member<'_> {
    /// How far from the top of its walk it can be.
    pub fn radius_mm(&self) -> u32 {
        self.path_mm + ROUNDING_MM * self.depth as u32
    }
}

/// A region's records, seen as groups.
#[derive(Clone, Copy)]
pub(crate) struct Forest<'a>(pub &'a HashMap<ObjectId, Record>);

impl<'a> Forest<'a> {
    /// The object, its parent, and so on up to its root.
    pub fn upward(self, id: ObjectId) -> impl Iterator<Item = Member<'a>> {
        let first = Member { id, record: &self.0[&id], depth: 0, path_mm: 0 };
        std::iter::successors(Some(first), move |below| {
            let (id, path_mm) = (below.record.parent()?, below.path_mm + below.record.offset_mm());
            Some(Member { id, record: &self.0[&id], depth: below.depth + 1, path_mm })
        })
    }

    pub fn root_of(self, id: ObjectId) -> Member<'a> {
        self.upward(id).last().expect("it begins with the object itself")
    }

    /// The object and all that hangs from it. Each is followed at once by its own descendants.
    pub fn downward(self, id: ObjectId) -> impl Iterator<Item = Member<'a>> {
        let mut stack = vec![Member { id, record: &self.0[&id], depth: 0, path_mm: 0 }];
        std::iter::from_fn(move || {
            let above = stack.pop()?;
            stack.extend(above.record.children().iter().rev().map(|&id| {
                let record = &self.0[&id];
                let path_mm = above.path_mm + record.offset_mm();
                Member { id, record, depth: above.depth + 1, path_mm }
            }));
            Some(above)
        })
    }

    /// Where the object is and which way it faces, unless it is deleted.
    pub fn transform(self, id: ObjectId) -> Option<Transform> {
        let record = &self.0[&id];
        let pose = record.pose()?;
        match record.parent() {
            None => Some(Transform::of_root(&pose)),
            Some(parent) => Some(self.transform(parent)?.of_child(&pose)),
        }
    }

    /// Where the object is in the world, unless it is deleted.
    pub fn world_place(self, id: ObjectId, land: &Land) -> Option<Place> {
        let record = &self.0[&id];
        let place = record.pose()?.place;
        let Some(parent) = record.parent() else { return Some(place) };
        Some(self.transform(parent)?.place_at(place.into(), land))
    }

    /// The object's pose in the world, unless it is deleted.
    pub fn world_pose(self, id: ObjectId, land: &Land) -> Option<Pose> {
        let record = &self.0[&id];
        let pose = record.pose()?;
        if record.parent().is_none() {
            return Some(pose);
        }
        let transform = self.transform(id)?;
        Some(Pose { place: transform.place(land), rotation: transform.rotation(), ..pose })
    }

    /// Each object under `root`, as if it had just arrived.
    pub fn arrivals(
        self,
        root: ObjectId,
        departure: Option<Departure>,
        land: Land,
    ) -> impl Iterator<Item = Transition<'a>> {
        arrivals(self.downward(root).map(|it| (it.id, it.record)), departure, land)
    }
}

/// A group between two regions, in the order of [`Forest::downward`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Group(pub Vec<(ObjectId, Record)>);

impl Group {
    /// Each of its objects, as it was when it departed.
    pub fn arrivals(
        &self,
        departure: Departure,
        land: Land,
    ) -> impl Iterator<Item = Transition<'_>> {
        arrivals(self.0.iter().map(|(id, record)| (*id, record)), Some(departure), land)
    }

    /// Whether it is one whole tree of sound records.
    pub fn fits(&self, land: &Land) -> bool {
        let records = HashMap::from_iter(self.0.iter().map(|(id, record)| (*id, record)));
        let mut expected = Vec::from_iter(self.0.first().map(|(root, _)| (*root, None, 0)));
        let is_in_place = |(id, record): &(ObjectId, Record)| {
            let Some((next, parent, depth)) = expected.pop() else { return false };
            expected.extend(record.children().iter().rev().map(|&it| (it, Some(*id), depth + 1)));
            (next, parent) == (*id, record.parent())
                && depth <= MAX_GROUP_DEPTH
                && record.fits(land)
        };
        (1..=MAX_GROUP_OBJECTS).contains(&records.len())
            && records.len() == self.0.len()
            && self.0.iter().all(is_in_place)
            && expected.is_empty()
    }

    /// Takes every object off its parent, since a census judges each id by itself. Each stays as
    /// near to its place as it can in its root's region, so that they will meet again there.
    pub fn dissolve(self, land: &Land) -> Vec<(ObjectId, Record)> {
        let Self(mut members) = self;
        let Some(root) = members[0].1.pose() else { return members };
        let layer = members[0].1.layer();
        let area = land.area_of(land.region_at(root.place));
        let poses = Vec::from_iter(placed(members.iter().map(|(id, it)| (*id, it))).map(|it| it.2));
        for ((_, record), transform) in members.iter_mut().zip(poses) {
            let former = record.parent().zip(record.pose()).map(|(parent, pose)| Former {
                parent,
                offset: pose.place.into(),
                rotation: pose.rotation,
                layer: record.layer(),
                version: record.version.0 as u32,
            });
            record.links_mut().children.clear();
            let Some(transform) = transform.filter(|_| former.is_some()) else { continue };
            let Place { x, y, z } = transform.place(land);
            let [x, y] = [(x, 0), (y, 1)].map(|(at, n)| at.clamp(area.min[n], area.max[n]));
            record.hang(None, Place { x, y, z }, transform.rotation());
            record.inherit(layer);
            record.links_mut().former = former;
        }
        members
    }
}

/// Gives each of a group's records, which come in the order of [`Forest::downward`], its transform.
fn placed<'a>(
    members: impl Iterator<Item = (ObjectId, &'a Record)>,
) -> impl Iterator<Item = (ObjectId, &'a Record, Option<Transform>)> {
    let mut above: Vec<(ObjectId, Transform)> = Vec::new();
    members.map(move |(id, record)| {
        while above.pop_if(|(it, _)| Some(*it) != record.parent()).is_some() {}
        let transform = record.pose().map(|pose| match above.last() {
            None => Transform::of_root(&pose),
            Some((_, parent)) => parent.of_child(&pose),
        });
        above.extend(transform.map(|it| (id, it)));
        (id, record, transform)
    })
}

fn arrivals<'a>(
    members: impl Iterator<Item = (ObjectId, &'a Record)>,
    departure: Option<Departure>,
    land: Land,
) -> impl Iterator<Item = Transition<'a>> {
    let mut of_root: Option<(Option<Bounds>, Layer)> = None;
    placed(members).map(move |(id, record, transform)| {
        let (bounds, layer) = *of_root.get_or_insert_with(|| (record.bounds(), record.layer()));
        let place = transform.map(|it| it.place(&land));
        let group = InGroup { after: place.zip(bounds), layer, ..InGroup::default() };
        Transition { group: Some(group), ..record.arrival(id, departure) }
    })
}
