//! Which children have been on only one layer since they took their versions.
//!
//! A child changes layer with its root, and keeps its version. A viewer that loses a layer may drop a version that
//! was only ever on that layer, wherever the child has gone since. So it can let go of a private group even
//! while a child of that is on an [excursion](crate::excursion) to a stopped region.

use meridian_world::{Layer, ObjectId, Version};

use crate::{forest::Forest, record::Record};

/// The object has just taken a version.
pub(crate) fn note_version(record: &mut Record) {
    record.links.iter_mut().for_each(|links| links.sole_layer_version = record.version);
}

/// The object has come to be seen on another layer, and so have any children that are away.
pub(crate) fn note_new_layer(record: &mut Record) {
    if let Some(links) = &mut record.links {
        links.sole_layer_version = Version(0);
        links.absences.values_mut().for_each(|it| it.sole_layer = None);
    }
}

/// The same for an object and all that hangs from it.
pub(crate) fn note_new_layer_below(forest: &mut Forest, top: ObjectId) {
    for id in Vec::from_iter(forest.downward(top).map(|it| it.id)) {
        note_new_layer(&mut forest[id]);
    }
}

/// The layer of a child and of all that hangs from it, if none of their versions has been on another.
pub(crate) fn of(forest: &Forest, child: ObjectId) -> Option<Layer> {
    let has_stayed =
        |it: &Record| it.links.as_ref().is_some_and(|links| links.sole_layer_version == it.version);
    forest.downward(child).all(|it| has_stayed(it.record)).then(|| forest.seen_layer(child))
}
