//! What a view can show a person who asks why. Nothing here is needed to serve a viewer.

use meridian_index::Edge;
use meridian_world::{Area, Object, ObjectId, Place, Viewpoint};

use crate::{Key, View, Viewer};

/// How one object stands with one viewer.
#[derive(Clone, Debug)]
pub struct Prospect {
    /// The viewer's place, threshold and layers.
    pub from: Viewpoint,
    /// Whether the viewer may see the object's layer. It always may its own avatar's.
    pub is_allowed: bool,
    /// The cell that it stands in.
    pub cell: Area,
    /// How many objects it sees.
    pub set_size: usize,
    /// Whether the object's edges enclose that cell.
    pub is_candidate: bool,
    /// Whether the client has been sent the object, and not told to drop it.
    pub is_held: bool,
}

impl View {
    /// The payloads of an object's events of the last second, oldest first.
    pub fn events_of(&self, id: ObjectId) -> impl Iterator<Item = &[u8]> {
        let own = self.events.since(0).filter(move |(_, logged)| logged.id == id);
        own.map(|(_, logged)| &*logged.event.payload)
    }

    /// The mirror from position `first` on, with gaps, and where in the world each object is. An
    /// object keeps its position while it is in the mirror, so a large one can be read in parts.
    pub fn objects_from(&self, first: usize) -> impl Iterator<Item = Option<(&Object, Place)>> {
        let objects = self.objects.by_key(first).zip(first as Key..);
        objects.map(|(object, key)| Some((object?, self.objects.placed(key, &self.index)?.place)))
    }

    /// The objects that hang straight from one.
    pub fn children_of(&self, id: ObjectId) -> Vec<ObjectId> {
        self.groups.children_of(id).collect()
    }

    /// The edges on which an object is registered.
    pub fn edges_of(&self, id: ObjectId) -> Vec<Edge> {
        self.objects.find(id, None).map(|key| self.index.edges_of(key)).unwrap_or_default()
    }

    /// How `id` stands with `viewer`, unless the mirror lacks the viewer's avatar.
    pub fn prospect(&self, viewer: &Viewer, id: ObjectId) -> Option<Prospect> {
        let (from, key) = (self.viewpoint_of(viewer)?, self.objects.find(id, None));
        Some(Prospect {
            is_allowed: id == viewer.avatar
                || key.is_none_or(|key| from.layers.allow(self.index.layer(key))),
            cell: self.index.cell_at(from.place),
            set_size: viewer.eye.count(),
            is_candidate: key.is_some_and(|key| self.index.is_candidate(key, from.place)),
            is_held: self.is_held(viewer, id),
            from,
        })
    }
}
