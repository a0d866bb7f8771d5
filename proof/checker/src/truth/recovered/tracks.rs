//! Objects' tracks in a run with a forced recovery, made from what the regions committed.
//!
//! The writers' changes make no single chain there, since a recovery may undo some of them.

use meridian_world::ObjectId;

use crate::{
    spans::{NEVER, Span},
    truth::{
        End, Presence, State, Track,
        ledger::{Submission, Verb},
        reports::{Reported, Reports},
        skips::Skips,
        stored::Record,
    },
};

/// `forced` runs from the first recovery to the last.
pub(super) fn track(
    id: ObjectId,
    reports: &Reports,
    changes: &[Submission],
    stored: Option<Record>,
    forced: &Span,
) -> Track {
    let commits = reports.of(id);
    let (mut track, mut gaps, mut last) = (Track::new(id, Skips::default()), Vec::new(), 0);
    let highest = commits.keys().next_back().copied().unwrap_or(0);
    let mut commits = commits.iter().peekable();
    while let Some((&version, report)) = commits.next() {
        gaps.extend((version > last + 1).then_some([last, version]));
        last = version;
        let state =
            State { from: report.committed.unwrap_or_default(), ..state(report, &mut track) };
        // A recovery loses an object without any commit. Its id may then be used again, or a later
        // recovery may restore it, and either way its version leaps.
        let may_be_lost = commits.peek().map_or(stored.is_none(), |&(&next, after)| {
            let is_birth = |it: &Submission| {
                matches!(it.verb, Verb::Create | Verb::Login)
                    && it.version().map_or(it.is_open(), |it| version < it && it <= next)
            };
            // A stale copy of its first creation may then be made, whose answer names no new version.
            let mut losses = reports.rollbacks_of(id).into_iter().flat_map(|it| &it.lost_at);
            let is_known_lost = losses.any(|&at| state.from < at && Some(at) <= after.committed);
            let is_used_again = next >> 32 > version >> 32
                && (is_known_lost || after.body.is_none() || changes.iter().any(is_birth));
            let spans_the_first = state.from < forced.start && after.committed > Some(forced.start);
            let restored = if spans_the_first { highest } else { next };
            is_used_again || forced.start < forced.end && restored >> 32 > version >> 32
        });
        // A region that deletes an object and creates it again in one entry reports only the creation.
        let may_be_respawned = commits.peek().is_some_and(|&(&next, after)| {
            let is_deletion = |it: &Submission| {
                // An answer from after a recovery says nothing of what the lost part of a log had.
                let may_be_undone =
                    after.committed < Some(forced.end) && it.answered >= forced.start;
                let may_be_made =
                    (it.is_open() || may_be_undone) && Some(it.scheduled) <= after.committed;
                it.verb == Verb::Delete
                    && (may_be_made || it.version().is_some_and(|it| version < it && it < next))
            };
            next > version + 1 && changes.iter().any(is_deletion)
        });
        if state.is_present() && (may_be_lost && state.from < forced.end || may_be_respawned) {
            track.alternatives.insert(track.states.len() as u64, vec![state]);
            track.states.push(State::bare(state.from, Presence::Doubtful));
        } else {
            track.states.push(state);
        }
    }
    track.skips = Skips::of(gaps);
    track.undone_deletions = undone_deletions(id, reports, &track.skips);
    // A server that returns may learn that a lost entry was committed, long after its successors were.
    track.seal(&[]);
    track.committed = track.states.iter().map(|it| it.from).collect();
    track.replaced.extend(track.committed[1..].iter().copied().chain([NEVER]));
    let states = (0..track.states.len() as u64).flat_map(|it| track.possible(it));
    let parents = states.filter(|it| it.parent != 0);
    track.parents = parents.map(|it| (ObjectId(it.parent), -NEVER..NEVER)).collect();
    track.parents.dedup();
    // A child may have set out for a parent, and never got there.
    track.parents.extend(changes.iter().filter_map(|it| {
        let until = if it.is_open() { NEVER } else { it.answered };
        Some((it.more().hanging.named()?, it.scheduled..until))
    }));
    track.end = stored.map_or(End::Absent, |record| {
        let version = track.skips.close(record.version);
        match track.possible(version) {
            &[state] if state.fingerprint == record.fingerprint => {
                End::Stored { version, state, may_expire: false, may_be_released: false }
            }
            _ => End::Unknown,
        }
    });
    track
}

/// A restored version keeps the lower half of the one that it brings back.
fn undone_deletions(id: ObjectId, reports: &Reports, skips: &Skips) -> Vec<(u64, u64)> {
    let (commits, mut undone) = (reports.of(id), Vec::new());
    for &restored in reports.rollbacks_of(id).into_iter().flat_map(|it| &it.restored) {
        let Some((&reported, _)) = commits.range(restored..=restored + 1).next() else { continue };
        let deletions = commits.range(..restored).filter(|(_, it)| it.body.is_none());
        // A recovery in between may have lost the object, and begun that half again.
        let namesakes = commits
            .range(..restored)
            .filter(|&(&version, it)| version as u32 == restored as u32 && it.body.is_some());
        let fingerprint = |it: &Reported| it.body.map(|it| it.fingerprint);
        let is_alike =
            |(_, it): &(_, &Reported)| fingerprint(it) == fingerprint(&commits[&reported]);
        let original = namesakes.clone().rfind(is_alike).or(namesakes.clone().next_back());
        // A child that comes back without its parent takes the very number that its deletion had.
        let is_alive = commits.get(&restored).is_some_and(|it| it.body.is_some());
        let later = deletions.filter(|&(version, _)| {
            *version as u32 > restored as u32
                || *version as u32 == restored as u32 && is_alive
                || original.is_some_and(|(it, _)| version > it)
        });
        undone.extend(later.map(|(&version, _)| (skips.close(version), skips.close(reported))));
    }
    undone
}

fn state(report: &Reported, track: &mut Track) -> State {
    let Some(body) = report.body else { return State::bare(0, Presence::Absent) };
    State {
        place: body.place,
        rotation: body.rotation,
        parent: body.parent,
        size_mm: body.size_mm,
        layer: body.layer,
        settings: report.settings.clone().map_or(0, |it| track.settings.position_of(*it)),
        fingerprint: body.fingerprint,
        is_avatar: report.settings.is_some(),
        ..State::bare(0, Presence::Present)
    }
}
