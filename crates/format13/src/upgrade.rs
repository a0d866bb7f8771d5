//! Converting a region from format 12, into which `meridian-old-formats` brings any earlier one.
//!
//! A type that is stored as it was goes through [`unchanged`]. Any other is taken apart here, with every field named.
//! If its own fields are private, it is made from a tuple of them, in order, which postcard stores alike.
//!
//! So a change to a stored type needs one here, if the compiler or this module's test says so.

use std::collections::BTreeMap;

use meridian_old_formats as old;
use meridian_world::{HashMap, ObjectId, Stamp};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Pauses,
    absence::Absence,
    append,
    arrival::Duplicates,
    cargo::Cargo,
    census::Census,
    doubtful::Doubtful,
    exchange::Exchange,
    forest::Forest,
    group::Group,
    handoff::{Handoff, Note},
    outbox::Outbox,
    record::{Body, Links, Login, Record},
};

/// Today's value that is stored just as the `old` one is.
pub(crate) fn unchanged<T: DeserializeOwned>(old: &impl Serialize) -> T {
    let mut bytes = Vec::new();
    append(old, &mut bytes);
    match postcard::take_from_bytes(&bytes) {
        Ok((new, [])) => new,
        _ => panic!("{} is no longer stored as in format 12", std::any::type_name::<T>()),
    }
}

pub(crate) fn forest(old: HashMap<ObjectId, old::Record>) -> Forest {
    records(old).collect()
}

pub(crate) fn exchange(old: old::Exchange) -> Exchange {
    let old::Exchange { here, land, outbox, inbox, whereabouts, census, doubtful } = old;
    let has_lost_nothing = false;
    let census: Census = unchanged(&(census, has_lost_nothing));
    unchanged(&(
        here,
        land,
        self::outbox(outbox),
        inbox,
        whereabouts,
        census,
        self::doubtful(doubtful),
    ))
}

pub(crate) fn duplicates(old::Duplicates(old): old::Duplicates) -> Duplicates {
    unchanged(&Vec::from_iter(records(old)))
}

pub(crate) fn pauses(old: impl Serialize) -> Pauses {
    let recovery = [Stamp(0); 2];
    unchanged(&(old, recovery))
}

fn outbox(old: old::Outbox) -> Outbox {
    let old::Outbox { epoch, confirmed, waiting, census_notes, checksums } = old;
    let waiting = waiting
        .into_iter()
        .map(|(target, queue)| (target, Vec::from_iter(queue.into_iter().map(handoff))));
    unchanged(&(epoch, confirmed, BTreeMap::from_iter(waiting), census_notes, checksums))
}

fn doubtful(old::Doubtful { groups, awaited, chosen }: old::Doubtful) -> Doubtful {
    let groups = Vec::from_iter(groups.into_iter().map(|(it, origin)| (group(it), origin)));
    unchanged(&(groups, awaited, chosen))
}

fn handoff(old: old::Handoff) -> Handoff {
    match old {
        old::Handoff::Record { id, record: old, departed, came_from, is_summed } => {
            Handoff::Record { id, record: Box::new(record(*old)), departed, came_from, is_summed }
        }
        old::Handoff::Group { group: old, departed, visit, came_from, is_summed } => {
            Handoff::Group {
                group: group(old),
                departed,
                visit: unchanged(&visit),
                came_from,
                is_summed,
            }
        }
        old::Handoff::Note(old::Note::Doubtful { id, record: old, is_from_old_copy }) => {
            Handoff::Note(Note::Doubtful { id, record: Box::new(record(*old)), is_from_old_copy })
        }
        old::Handoff::Note(note) => Handoff::Note(unchanged(&note)),
    }
}

fn group(old::Group(old): old::Group) -> Group {
    Group(records(old).collect())
}

fn records(
    old: impl IntoIterator<Item = (ObjectId, old::Record)>,
) -> impl Iterator<Item = (ObjectId, Record)> {
    old.into_iter().map(|(id, it)| (id, record(it)))
}

fn record(old: old::Record) -> Record {
    let old::Record {
        version,
        is_unused,
        body,
        receipts,
        gait,
        links,
        saved,
        events,
        progress_on_arrival,
        retention,
        created,
        life_mark,
        superseded,
    } = old;
    Record {
        version,
        is_unused,
        body: body.map(|old::Body { pose, data, login }| Body {
            pose,
            data,
            login: login.map(self::login),
        }),
        receipts: unchanged(&receipts),
        gait: unchanged(&gait),
        links: links.map(|it| Box::new(self::links(*it))),
        saved: unchanged(&saved),
        events: unchanged(&events),
        progress_on_arrival,
        retention: unchanged(&retention),
        created,
        life_mark,
        superseded: unchanged(&superseded),
    }
}

/// Only format 3 counted rounds.
fn login(old::Login { writer, is_player, rounds: _, silence }: old::Login) -> Login {
    Login { writer: unchanged(&writer), is_player, silence: unchanged(&silence) }
}

fn links(old: old::Links) -> Links {
    let old::Links {
        children,
        size_mm,
        radius_mm,
        handoffs,
        is_hung_by_player,
        anchor,
        absences,
        may_be_anchored,
        turn,
        stay,
        obstacle,
        other_obstacles,
        passage,
        hung_by_holder,
        fell_from,
        sold_at,
        // No rule after format 7 read these.
        retired: _,
        former_children: _,
        inquiry: _,
        was_turned_back: _,
        sole_layer_version: _,
        // It follows from the records.
        cargo: _,
    } = old;
    Links {
        children,
        size_mm,
        radius_mm,
        handoffs,
        is_hung_by_player,
        anchor: unchanged(&anchor),
        absences: absences
            .into_iter()
            .map(|(ticket, it)| (unchanged(&ticket), absence(it)))
            .collect(),
        may_be_anchored,
        turn: unchanged(&turn),
        stay: unchanged(&stay),
        obstacle: unchanged(&obstacle),
        other_obstacles: unchanged(&other_obstacles),
        passage: unchanged(&passage),
        hung_by_holder: unchanged(&hung_by_holder),
        fell_from,
        sold_at: unchanged(&sold_at),
        cargo: Cargo::Unknown,
    }
}

fn absence(old: old::Absence) -> Absence {
    let old::Absence { began, began_at, sole_layer: _, hanging, parted } = old;
    unchanged(&(began, began_at, hanging.map(group), Vec::from_iter(parted.into_iter().map(group))))
}
