//! Converting a region from format 13, into which `meridian-format13` brings any earlier one.
//!
//! A type that is stored as it was goes through [`unchanged`]. Any other is taken apart here, with every field named.
//! If its own fields are private, it is made from a tuple of them, in order, which postcard stores alike.
//!
//! So a change to a stored type needs one here, if the compiler or this module's test says so.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use meridian_format13 as old;
use meridian_world::{Layer, ObjectId, Proviso, Stamp, Version};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Asker, Emitted, Player, Stretch, Submission, Tie,
    absence::{Absence, Editors},
    append,
    arrival::Duplicates,
    cargo::Cargo,
    doubtful::Doubtful,
    exchange::Exchange,
    forest::Forest,
    group::Group,
    handoff::{Handoff, Note, Visit},
    horizon::Horizon,
    journal::Journal,
    outbox::Outbox,
    recent_events::RecentEvents,
    record::{Body, Links, Login, Record},
    saved::Saved,
};

/// Today's value that is stored just as the `old` one is.
pub(crate) fn unchanged<T: DeserializeOwned>(old: &impl Serialize) -> T {
    let mut bytes = Vec::new();
    append(old, &mut bytes);
    match postcard::take_from_bytes(&bytes) {
        Ok((new, [])) => new,
        _ => panic!("{} is no longer stored as in format 13", std::any::type_name::<T>()),
    }
}

pub(crate) fn forest(old::forest::Forest(old): old::forest::Forest) -> Forest {
    records(old.records).collect()
}

pub(crate) fn exchange(old: old::exchange::Exchange) -> Exchange {
    let old::exchange::Exchange { here, land, outbox, inbox, whereabouts, census, doubtful } = old;
    unchanged(&(
        here,
        land,
        self::outbox(outbox),
        inbox,
        whereabouts,
        census,
        self::doubtful(doubtful),
        // Each region announces its own in its first entry of this format.
        crate::journal::Sizes::default(),
    ))
}

pub(crate) fn duplicates(old::arrival::Duplicates(old): old::arrival::Duplicates) -> Duplicates {
    unchanged(&Vec::from_iter(records(old)))
}

/// It has no receipts for its size, since a session's number for that request was not kept.
pub(crate) fn journal(old: old::journal::Journal) -> Journal {
    let old::journal::Journal { max_bytes, asked_at: _, bursts, pages, author: _ } = old;
    let old::journal::pages::Pages { last, bytes, all } = pages;
    unchanged(&(max_bytes, BTreeMap::<(), ()>::new(), bursts, (last, bytes, all)))
}

/// It has heard of no loss.
pub(crate) fn horizon(old: old::horizon::Horizon) -> Horizon {
    unchanged(&(old, (0_u64, Stamp(0))))
}

fn outbox(old: old::outbox::Outbox) -> Outbox {
    let old::outbox::Outbox { epoch, confirmed, waiting, census_notes, checksums } = old;
    let waiting = waiting
        .into_iter()
        .map(|(target, queue)| (target, Vec::from_iter(queue.into_iter().map(handoff))));
    unchanged(&(epoch, confirmed, BTreeMap::from_iter(waiting), census_notes, checksums))
}

fn doubtful(
    old::doubtful::Doubtful { groups, awaited, chosen }: old::doubtful::Doubtful,
) -> Doubtful {
    let groups = Vec::from_iter(groups.into_iter().map(|(it, origin)| (group(it), origin)));
    unchanged(&(groups, awaited, chosen))
}

fn handoff(old: old::handoff::Handoff) -> Handoff {
    match old {
        old::handoff::Handoff::Record { id, record: old, departed, came_from, is_summed } => {
            Handoff::Record { id, record: Box::new(record(*old)), departed, came_from, is_summed }
        }
        old::handoff::Handoff::Group { group: old, departed, visit, came_from, is_summed } => {
            Handoff::Group {
                group: group(old),
                departed,
                visit: visit.map(|it| Box::new(self::visit(*it))),
                came_from,
                is_summed,
            }
        }
        old::handoff::Handoff::Note(old::handoff::Note::Doubtful {
            id,
            record: old,
            is_from_old_copy,
        }) => {
            Handoff::Note(Note::Doubtful { id, record: Box::new(record(*old)), is_from_old_copy })
        }
        old::handoff::Handoff::Note(note) => Handoff::Note(unchanged(&note)),
    }
}

fn visit(old: old::handoff::Visit) -> Visit {
    let old::handoff::Visit { writer, submission, born, hops_left, replaced } = old;
    unchanged(&(writer, self::submission(submission), born, hops_left, replaced))
}

/// A pinned player's creation had a proviso, and named the pin's layer as if the player had.
fn submission(old: old::request::Submission) -> Submission {
    let old::request::Submission {
        change,
        sequence,
        retry_depth,
        age_ms,
        as_avatar,
        veto,
        lead,
        asker,
        mut proviso,
    } = old;
    let is_pinned = proviso.take_if(|it| **it == Proviso::Hidden).is_some();
    let pin = change.edit.layer().filter(|_| is_pinned);
    let asker = match asker {
        old::request::Asker::Player(it) => Asker::Player(Box::new(Player { pin, ..player(*it) })),
        other => unchanged(&other),
    };
    let (lead, stretch) = (unchanged(&lead), Stretch::NONE);
    Submission {
        change,
        sequence,
        retry_depth,
        age_ms,
        as_avatar,
        veto,
        lead,
        asker,
        proviso,
        stretch,
        summons_ms: 0,
    }
}

fn player(old: old::request::Player) -> Player {
    unchanged(&(old, None::<Layer>))
}

fn group(old::group::Group(old): old::group::Group) -> Group {
    Group(records(old).collect())
}

fn records(
    old: impl IntoIterator<Item = (ObjectId, old::record::Record)>,
) -> impl Iterator<Item = (ObjectId, Record)> {
    old.into_iter().map(|(id, it)| (id, record(it)))
}

fn record(old: old::record::Record) -> Record {
    let old::record::Record {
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
        body: body.map(|old::record::Body { pose, data, login }| Body {
            pose,
            data,
            login: login.map(self::login),
        }),
        receipts: unchanged(&receipts),
        gait: unchanged(&gait),
        links: links.map(|it| Box::new(self::links(*it, version))),
        // If it has had any private property, every number counts as one that has been set.
        saved: self::saved(saved),
        events: self::events(events),
        progress_on_arrival,
        // No import that is under way outlasts an upgrade, so none is noted.
        retention: unchanged(&(retention, Stamp(0))),
        created,
        life_mark,
        superseded: unchanged(&superseded),
    }
}

/// Verdicts stay where they are. [`crate::keeper`] moves them next.
fn saved(mut old: old::saved::Saved) -> Saved {
    let dealings = old.0.as_mut().map(|it| std::mem::take(&mut it.dealings));
    let mut saved: Saved = unchanged(&old);
    if let Some(dealings) = dealings {
        saved.edit_dealings(|it| *it = unchanged(&(dealings, Stretch::NONE, false)));
    }
    saved
}

fn login(old::record::Login { writer, is_player, silence }: old::record::Login) -> Login {
    Login { writer: unchanged(&writer), is_player, silence: unchanged(&silence) }
}

/// An earlier event names no ties, so a view takes it to prove none.
fn events(old: old::recent_events::RecentEvents) -> RecentEvents {
    let event = |old| {
        let old::emitted::Emitted {
            order,
            pose,
            layer,
            group,
            payload,
            radius_mm,
            origin,
            stands_for,
        } = old;
        let origin = unchanged(&(origin, Vec::<Tie>::new()));
        Emitted { order, pose, layer, group, payload, radius_mm, origin, stands_for }
    };
    unchanged(&old.0.map(|all| Vec::from_iter(all.into_iter().map(event))))
}

/// Nothing says when a child was attached, so that counts as its present `version`.
fn links(old: old::record::Links, version: Version) -> Links {
    let old::record::Links {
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
        // It follows from the records.
        cargo: _,
    } = old;
    Links {
        children,
        size_mm,
        radius_mm,
        handoffs,
        is_hung_by_player,
        anchor: anchor.map(|it| unchanged(&(it, Stretch::NONE))),
        absences: absences
            .into_iter()
            .map(|(ticket, it)| (unchanged(&ticket), absence(it)))
            .collect(),
        may_be_anchored,
        turn: unchanged(&turn),
        stay: unchanged(&stay),
        obstacle: unchanged(&obstacle),
        other_obstacles: unchanged(&other_obstacles),
        passage: passage.map(|it| unchanged(&(it, None::<Layer>, None::<(ObjectId, ObjectId)>))),
        hung_by_holder: hung_by_holder.map(|it| Box::new(player(*it))),
        fell_from,
        sold_at: unchanged(&sold_at),
        hung_at: version,
        endings: None,
        leapt_move: None,
        cargo: Cargo::Unknown,
    }
}

/// What has befallen its stand-ins has no known author, so the journal calls it the world's.
fn absence(old: old::absence::Absence) -> Absence {
    let old::absence::Absence { began, began_at, hanging, parted } = old;
    unchanged(&(
        began,
        began_at,
        hanging.map(group),
        Vec::from_iter(parted.into_iter().map(group)),
        Stretch::NONE,
        Editors::new(),
    ))
}
