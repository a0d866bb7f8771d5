//! Where an attached object was in the world, from moment to moment and in the end.
//!
//! Its own track has offsets, by version. So it gets a second one, with a state for each change to it
//! or to an ancestor, in the order in which they were scheduled.

use meridian_world::ObjectId;
use rayon::prelude::*;

use super::{MAX_DEPTH, compose};
use crate::{
    Promise, Terms,
    findings::Findings,
    spans::{NEVER, SECOND, Span, Spans, Time},
    truth::{End, Presence, Start, State, Track, Truth, stored::Stored},
};

/// Gives each object that was ever attached its track in the world, and checks the stored groups.
pub(in crate::truth) fn place_groups(
    truth: &mut Truth,
    stored: &Stored,
    terms: &Terms,
) -> Findings {
    inherit_excuses(truth, terms);
    let mut findings = Findings::default();
    let attached = truth.tracks.iter().enumerate().filter(|(_, it)| !it.parents.is_empty());
    let ends =
        Vec::from_iter(attached.map(|(at, it)| (at, end_of(truth, it, stored, &mut findings))));
    let placed: Vec<_> = (ends.into_par_iter())
        .map(|(at, end)| (at, end, track_in_world(truth, &truth.tracks[at])))
        .collect();
    for (at, end, mut in_world) in placed {
        let track = &mut truth.tracks[at];
        if let (End::Stored { version, .. }, End::Unknown) = (track.end, end) {
            // An ancestor may yet expire, and give it another version.
            track.untraced_from = track.untraced_from.min(version + 1);
        }
        (in_world.end, in_world.inherited_excuses) = (end, track.inherited_excuses.clone());
        track.in_world = Some(in_world.into());
    }
    findings
}

/// What the stored world says of an object's place in it.
fn end_of(truth: &Truth, track: &Track, stored: &Stored, findings: &mut Findings) -> End {
    let End::Stored { version, ref state, may_expire, may_be_released } = track.end else {
        return track.end;
    };
    let (id, mut chain) = (track.id, vec![state]);
    while let Some(parent) = chain.last().map(|it| ObjectId(it.parent)).filter(|it| it.0 != 0) {
        let owners =
            [id, parent].map(|it| stored.get(it).filter(|it| it.is_owned).map(|it| it.region));
        let (promise, what) = match truth.track(parent).map_or(&End::Absent, |it| &it.end) {
            _ if owners[0].is_none() => return End::Unknown,
            End::Absent => (Promise::WrongState, "is not stored"),
            End::Stored { .. } if chain.len() > MAX_DEPTH => (Promise::WrongState, "is too far up"),
            End::Stored { .. } if owners[0] != owners[1] => {
                (Promise::TwoOwners, "has another owner")
            }
            End::Stored { state, may_expire: false, .. } => {
                chain.push(state);
                continue;
            }
            End::Stored { .. } | End::Unknown => return End::Unknown,
        };
        findings.broke(promise, NEVER, || format!("{id} is stored under {parent}, which {what}"));
        return End::Unknown;
    }
    let state = compose(&chain, &truth.land);
    state.map_or(End::Unknown, |state| End::Stored { version, state, may_expire, may_be_released })
}

fn track_in_world(truth: &Truth, own: &Track) -> Track {
    let (mut states, mut starts) = (Vec::new(), Vec::new());
    let (mut at, mut last_version, mut start) = (-NEVER, 0, own.start(0));
    while at < NEVER {
        let chain = chain_at(truth, own, at);
        let upward = Vec::from_iter(chain.iter().map(|&(track, version)| &track.states[version]));
        let is_whole =
            upward.iter().all(|it| it.is_present()) && upward[chain.len() - 1].parent == 0;
        let state = match is_whole.then(|| compose(&upward, &truth.land)).flatten() {
            None if upward[0].is_present() => State { presence: Presence::Doubtful, ..*upward[0] },
            composed => composed.unwrap_or(*upward[0]),
        };
        let is_carried = std::mem::replace(&mut last_version, chain[0].1) == chain[0].1;
        states.push(State { from: at, is_carried, ..state });
        // No state is owed before all that it is made of.
        for Start { counted, owed } in chain.iter().map(|&(track, version)| track.start(version)) {
            start = Start { counted: start.counted.max(counted), owed: start.owed.max(owed) };
        }
        starts.push(start);
        let successors = chain.iter().filter_map(|&(track, version)| track.states.get(version + 1));
        at = successors.map(|next| next.from).min().unwrap_or(NEVER);
    }
    Track::in_world_of(own, states, starts)
}

/// An object and its ancestors, each with the version that is the truth `at` some time.
fn chain_at<'a>(truth: &'a Truth, own: &'a Track, at: Time) -> Vec<(&'a Track, usize)> {
    let parent = |&(track, version): &(&Track, usize)| {
        let parent = truth.track(ObjectId(track.states[version].parent))?;
        Some((parent, parent.version_at(at)))
    };
    std::iter::successors(Some((own, own.version_at(at))), parent).take(MAX_DEPTH + 1).collect()
}

/// What excuses an object's parent, while the object names it, excuses the object too.
fn inherit_excuses(truth: &mut Truth, terms: &Terms) {
    for _level in 0..if terms.normal.has_own_excuses() { MAX_DEPTH } else { 0 } {
        let from_parent = |(parent, named): &(ObjectId, Span)| {
            let Some(parent) = truth.track(*parent) else { return Vec::new() };
            let own = terms.normal.own_excuses(parent).chain(terms.normal.of_home(parent.id));
            let all: Spans = own.chain(parent.inherited_excuses.iter()).collect();
            let recent =
                all.iter().filter(|it| it.start < named.end + SECOND && named.start < it.end);
            recent.map(|it| it.start.max(named.start)..it.end).collect()
        };
        let inherited: Vec<Spans> = (truth.tracks.par_iter())
            .map(|track| track.parents.iter().flat_map(from_parent).collect())
            .collect();
        truth.tracks.iter_mut().zip(inherited).for_each(|(it, spans)| it.inherited_excuses = spans);
    }
}
