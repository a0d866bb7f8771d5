//! Is a child carried on by a parent that it has left?

use std::collections::BTreeSet;

use meridian_world::{HashMap, ObjectId};

use super::groups::{Held, HeldGroups};
use crate::{
    spans::{NEVER, Time},
    truth::{Presence, Truth},
};

/// How each child in a witness's set is going to leave the parent that it has there.
#[derive(Default)]
pub(super) struct Partings {
    by_child: HashMap<ObjectId, Parting>,
    in_order: BTreeSet<(Time, ObjectId)>,
}

#[derive(Clone, Copy)]
struct Parting {
    /// The first version that may have another parent, or none.
    version: u64,
    /// By then it has surely left.
    by: Time,
}

impl Partings {
    /// Takes an object's new state in the set, or `None` for a leave.
    pub fn note(&mut self, id: ObjectId, held: Option<Held>, truth: &Truth) {
        let held = held.filter(|it| it.parent != 0);
        if let Some(&old) = self.by_child.get(&id) {
            if held.is_some_and(|it| it.version < old.version) {
                return;
            }
            self.by_child.remove(&id);
            self.in_order.remove(&(old.by, id));
        }
        if let Some(parting) = held.and_then(|it| Parting::after(id, it, truth)) {
            self.by_child.insert(id, parting);
            self.in_order.insert((parting.by, id));
        }
    }

    /// The children that the frame read `at` has left on a version of an ancestor from after their parting.
    pub fn carried(&self, at: Time, groups: &HeldGroups, truth: &Truth) -> Vec<ObjectId> {
        let mut carried = Vec::new();
        for &(by, child) in self.in_order.iter().take_while(|(by, _)| *by < at) {
            let is_later = |(id, version)| {
                let track =
                    truth.track(id).filter(|it| version < it.untraced_from && !it.is_rolled_back);
                track.is_some_and(|it| {
                    let is_after = |version| it.era(version, truth.clock_error).start >= by;
                    let pose = |version| match it.possible(version) {
                        [it] if !it.unreported.any() => {
                            Some((it.parent, it.place, it.rotation, it.layer))
                        }
                        _ => None,
                    };
                    // One that still stands exactly as it did then has carried nothing.
                    let then = (1..version).rev().find(|&it| !is_after(it));
                    let stands_still = then.is_some_and(|then| {
                        pose(then).is_some()
                            && pose(then) == pose(version)
                            && !it.are_of_other_lives(then, version)
                    });
                    (by..NEVER).contains(&it.era(version, truth.clock_error).start) && !stands_still
                })
            };
            carried.extend(groups.sent_above(child).any(is_later).then_some(child));
        }
        carried
    }
}

impl Parting {
    fn after(id: ObjectId, held: Held, truth: &Truth) -> Option<Self> {
        let track = truth.track(id).filter(|it| !it.is_rolled_back && !truth.is_recovered)?;
        let stays = |&version: &u64| {
            !track.may_be_absent(version)
                && track.possible(version).iter().all(|it| it.parent == held.parent)
        };
        let end = track.untraced_from.min(track.states.len() as u64);
        let version = (held.version + 1..end).find(|it| !stays(it)).unwrap_or(u64::MAX);
        let state =
            track.states.get(version as usize).filter(|it| it.presence != Presence::Doubtful);
        let by = state.map_or(NEVER, |_| track.commit(version, truth.clock_error).end);
        Some(Self { version, by })
    }
}
