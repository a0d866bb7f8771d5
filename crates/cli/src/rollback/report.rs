//! A rollback's plan in words.

use std::collections::BTreeMap;

use meridian_backup::{Doubt, Plan, Step, Verb, list_ids};
use meridian_world::{Area, ObjectId, Parcel};

pub fn plan(plan: &Plan) -> String {
    let mut lines = Vec::new();
    for (verb, word) in
        [(Verb::Delete, "delete"), (Verb::PutBack, "put back"), (Verb::Create, "create")]
    {
        let steps = plan.steps.iter().filter(|(_, it)| it.verb == verb);
        lines.extend(steps.map(|(id, it)| format!("{word} {id}: {}\n", describe(it))));
    }
    lines.extend(plan.parcels.iter().map(|it| format!("set {}\n", parcel(it))));
    for (ids, what) in [
        (&plan.put_down, "These parts are put down, as what they hang from is deleted or put back"),
        (&plan.orphans, "These parts come back with no parent, as theirs is missing or elsewhere"),
    ] {
        lines.extend((!ids.is_empty()).then(|| format!("{what}: {}\n", list_ids(ids))));
    }
    lines.push(spared(&plan.spared));
    lines.push(spared_parcels(&plan.spared_parcels));
    lines.concat()
}

pub fn spared_parcels(parcels: &[Parcel]) -> String {
    let line = |it| {
        format!(
            "The land of {it} has changed hands, or has a parcel that the file lacks, and is left alone.\n"
        )
    };
    parcels.iter().map(parcel).map(line).collect()
}

pub fn totals(plan: &Plan) -> String {
    let [deleted, put_back, created] =
        [Verb::Delete, Verb::PutBack, Verb::Create].map(|verb| plan.ids(verb).len());
    format!(
        "Nothing was changed. It would delete {deleted} objects, put {put_back} back, and create {created}."
    )
}

/// A line for each kind of doubt.
pub fn spared(spared: &BTreeMap<ObjectId, Doubt>) -> String {
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for (&id, &doubt) in spared {
        lists.entry(doubt).or_default().push(id);
    }
    let line =
        |(&doubt, ids)| format!("{}, and are left alone: {}\n", reason(doubt), list_ids(ids));
    lists.iter().map(line).collect()
}

fn reason(doubt: Doubt) -> &'static str {
    match doubt {
        Doubt::Asked => "These are spared, or are parts of what is",
        Doubt::Sold => "These have changed owner, or are parts of what has",
        Doubt::Traded => {
            "These have other private or reserved values, as after a deal, or are parts of what has"
        }
        Doubt::Brought => {
            "These, or their parents, were outside the area or in a hand when the file was made"
        }
        Doubt::Undated => {
            "The file may have only a part of the world, and doesn't show that these are newer than it. \
             They may have been brought in"
        }
        Doubt::Ridden => "These are vehicles that have riders, or their parts",
        Doubt::Taken => {
            "These of the file's objects have been changed or replaced, or are parts of those"
        }
        Doubt::Lookalike => {
            "The file has no `created`, so these may be its own or others that look the same"
        }
        Doubt::Entangled => "These would lose a parent or a part that stays as it is",
        Doubt::FilteredOut => "These of the file's objects are missing, but don't pass the filter",
        Doubt::Overtaken => "These have changed since the plan was made",
    }
}

fn describe(Step { place, layer, owner, has_private_properties, .. }: &Step) -> String {
    let owner =
        owner.as_ref().map_or("no owner".to_owned(), |it| format!("owner {:?}", it.as_str()));
    let private = if *has_private_properties { ", with private properties" } else { "" };
    format!("at {},{} on layer {layer}, {owner}{private}", place.x, place.y)
}

fn parcel(parcel: &Parcel) -> String {
    let Area { min: [min_x, min_y], max: [max_x, max_y] } = parcel.area;
    let layer = parcel.only_layer.map(|it| format!(" on layer {it}")).unwrap_or_default();
    format!("the parcel {min_x},{min_y},{max_x},{max_y}{layer}")
}
