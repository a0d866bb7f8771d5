//! One object as one server has it, and how it stands with a viewer whose view runs there.

use meridian_view::{Edge, Prospect};
use meridian_world::{Object, ObjectId};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Subject;

#[derive(Clone, Copy, Deserialize)]
pub struct Ask {
    /// The viewer's avatar.
    viewer: Option<ObjectId>,
}

/// Either half is null if this server doesn't have it. Both are read at one moment.
pub fn describe(subject: &Subject, id: ObjectId, ask: Ask) -> Option<Value> {
    let Subject { world, probe, .. } = subject;
    let (object, edges, viewer, is_viewer) = probe.with_front(move |front| {
        let viewer = front.views().viewers().find(|viewer| Some(viewer.avatar()) == ask.viewer);
        let viewer =
            viewer.and_then(|it| Some((front.views().view().prospect(it, id)?, it.is_throttled())));
        let is_viewer = front.views().viewers().any(|viewer| viewer.avatar() == id);
        (
            front.views().view().get(id).cloned(),
            front.views().view().edges_of(id),
            viewer,
            is_viewer,
        )
    })?;

    let viewer = viewer.map(|(prospect, is_throttled)| {
        let Prospect { from, cell, set_size, is_candidate, is_held } = prospect;
        json!({
            "place": from,
            "cell": cell,
            "set_size": set_size,
            "is_throttled": is_throttled,
            "is_candidate": is_candidate,
            "is_visible": object.as_ref().map(|it| world.threshold.is_visible(&it.pose, from)),
            "is_held": is_held,
        })
    });
    let object = object.map(|Object { version, pose, data, .. }| {
        let edge = |&Edge { line, level }| json!({"line": line, "level": level});
        json!({
            "version": version,
            "place": pose.place,
            "size_mm": pose.size_mm,
            "data_bytes": data.len(),
            "region": world.land.region_at(pose.place),
            "sight_mm": world.threshold.sight(pose.size_mm).radius_mm(),
            "edges": Vec::from_iter(edges.iter().map(edge)),
        })
    });
    Some(json!({"server": subject.id, "is_viewer": is_viewer, "object": object, "viewer": viewer}))
}
