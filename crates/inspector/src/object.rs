//! One object as one server has it, and how it stands with a viewer whose view runs there.

use meridian_view::{Edge, Prospect};
use meridian_world::{Object, ObjectId, Offset};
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
    let (object, (edges, children, events), viewer, is_viewer) =
        probe.with_views(move |views| {
            let viewer =
                views.server().viewers().find(|viewer| Some(viewer.avatar()) == ask.viewer);
            let viewer = viewer
                .and_then(|it| Some((views.server().view().prospect(it, id)?, it.is_throttled())));
            let is_viewer = views.server().viewers().any(|viewer| viewer.avatar() == id);
            let view = views.server().view();
            let object =
                view.get(id).zip(view.observe(id).and_then(|it| it.pose)).zip(view.root_of(id));
            let object = object.map(|((it, placed), root)| (it.clone(), placed, root.clone()));
            let events = Vec::from_iter(view.events_of(id).map(|it| it.escape_ascii().to_string()));
            (object, (view.edges_of(id), view.children_of(id), events), viewer, is_viewer)
        })?;

    let viewer = viewer.map(|(prospect, is_throttled)| {
        let Prospect { from, is_allowed, cell, set_size, is_candidate, is_held } = prospect;
        json!({
            "place": from.place,
            "threshold": from.threshold,
            "layers": from.layers,
            "is_allowed": is_allowed,
            "cell": cell,
            "set_size": set_size,
            "is_throttled": is_throttled,
            "is_candidate": is_candidate,
            "is_visible": object.as_ref().map(|(_, it, _)| from.threshold.is_visible(it, from.place)),
            "sight_mm": object.as_ref().map(|(_, it, _)| from.threshold.sight(it.size_mm).radius_mm()),
            "is_held": is_held,
        })
    });
    let object = object.map(|(Object { version, pose: own, data, .. }, pose, root)| {
        let property =
            |(number, value): (u8, &[u8])| json!([number, value.escape_ascii().to_string()]);
        let edge = |&Edge { line, level }| json!({"line": line, "level": level});
        json!({
            "version": version,
            "place": pose.place,
            "size_mm": pose.size_mm,
            "data_bytes": data.len(),
            "layer": root.data.extras().layer,
            "control": data.extras().control,
            "settings": data.extras().settings,
            "area": data.extras().area,
            "region": world.land.region_at(root.pose.place),
            "parent": data.parent(),
            "offset": data.parent().map(|_| Offset::from(own.place)),
            "root": root.id,
            "children": children,
            "is_avatar": data.extras().is_avatar,
            "properties": Vec::from_iter(data.extras().properties.iter().map(property)),
            "events": events,
            "sight_mm": world.threshold.sight(pose.size_mm).radius_mm(),
            "edges": Vec::from_iter(edges.iter().map(edge)),
        })
    });
    Some(json!({"server": subject.id, "is_viewer": is_viewer, "object": object, "viewer": viewer}))
}
