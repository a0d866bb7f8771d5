//! Ending the control of a player that has gone.
//!
//! Control lasts as long as its holder's avatar does, and the two may be in different regions. At
//! every other roll call a region sends one check for each holder of any of its objects. The check follows the
//! pointers to the avatar, and comes back only if there is no such avatar. So a lost check, or a
//! stopped region, makes control last longer and never ends it.
//!
//! The holder may have logged in again while the answer was on its way. So the answer says when the avatar was gone, and
//! ends no term that has been used since.

use std::collections::BTreeMap;

use meridian_world::{ControlChange, ObjectId, RegionId, Stamp, Tenure, Version};
use serde::{Deserialize, Serialize};

use crate::{
    Command, Effects, absence,
    commit::{Before, Commit},
    hold, passage,
    record::Record,
    record_notes::Sweep,
    request::Attempt,
};

/// The usual way is through the id's home and one pointer that is out of date.
const HOPS: u8 = 8;

/// The question whether a holder is still logged in, or the answer that it is not.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderCheck {
    avatar: ObjectId,
    /// What it held when the check set out, each with its term.
    held: Vec<(ObjectId, Version)>,
    origin: RegionId,
    /// Present in the answer.
    gone: Option<Gone>,
    hops_left: u8,
}

/// A moment at which an avatar was logged out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Gone {
    at: Stamp,
    /// Its id's, which any login raises.
    version: Version,
}

/// The last change that a holder has made in its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct LastUse {
    term: Version,
    at: Stamp,
    /// The avatar's version in the last answer that a use has outdated, with the time of that use.
    outdated: Option<Gone>,
}

impl LastUse {
    /// Whether the holder may have come back since it was `gone`. If the avatar was still logged out after an earlier
    /// such use, its player is using the object without logging in, which must not keep the term for ever.
    fn outdates(&mut self, gone: Gone) -> bool {
        let earlier = self.outdated.filter(|it| it.version == gone.version);
        let is_outdated = earlier.map_or(self.at, |it| it.at) > gone.at;
        if is_outdated && earlier.is_none() {
            self.outdated = Some(Gone { at: self.at, ..gone });
        }
        is_outdated
    }
}

/// A change is being made `now`.
#[inline]
pub(crate) fn note_use(attempt: Attempt, record: &mut Record, now: Stamp) {
    match attempt.edit().control() {
        Some(ControlChange::Use(Tenure { term, .. })) if attempt.player().is_some() => {
            let unused = LastUse { term, at: now, outdated: None };
            let last = record.links_mut().last_use.get_or_insert_with(|| Box::new(unused));
            **last = LastUse { at: now, ..if last.term == term { **last } else { unused } };
        }
        None | Some(ControlChange::Use(_)) => {}
        Some(_) => record.links.iter_mut().for_each(|links| links.last_use = None),
    }
}

impl HolderCheck {
    /// Starts a check on each holder of one of this region's objects, or of one that has just left.
    pub(crate) fn start_all(commit: &mut Commit<impl Effects>) {
        let (forest, site) = commit.site();
        passage::begin_missing(forest, site);
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        let here = commit
            .forest
            .table()
            .sweep(Sweep::LooseEnds)
            .filter_map(|(id, record)| Some((id, record.tenure()?)));
        for (id, Tenure { avatar, term }) in here.chain(std::mem::take(commit.passers).into_held())
        {
            by_holder.entry(avatar).or_default().push((id, term));
        }
        for (avatar, mut held) in by_holder {
            // Replicas' tables differ in order, and what they publish must not.
            held.sort_unstable();
            Self { avatar, held, origin: commit.here, gone: None, hops_left: HOPS }.step(commit);
        }
    }

    pub(crate) fn origin(&self) -> RegionId {
        self.origin
    }

    /// Does whatever of the check can be done in this region.
    pub(crate) fn step(self, commit: &mut Commit<impl Effects>) {
        if let Some(gone) = self.gone {
            return self.end_tenures(gone, commit);
        } else if let Some(next) = commit.whereto(self.avatar) {
            return self.pass_on(next, commit.effects);
        } else if commit.forest.get(self.avatar).is_some_and(Record::is_avatar) {
            return;
        }
        let version = commit.forest.get(self.avatar).map_or(Version(0), Record::known_version);
        let gone = Gone { at: commit.stamp, version };
        let answer = Self { gone: Some(gone), hops_left: HOPS, ..self };
        match answer.origin {
            origin if origin == commit.here => answer.end_tenures(gone, commit),
            origin => answer.pass_on(origin, commit.effects),
        }
    }

    fn end_tenures(self, gone: Gone, commit: &mut Commit<impl Effects>) {
        for &(id, term) in &self.held {
            let tenure = Tenure { avatar: self.avatar, term };
            let is_held = commit.forest.get(id).and_then(Record::tenure) == Some(tenure);
            let links = is_held.then(|| commit.forest[id].links.as_mut()).flatten();
            let last_use = links.and_then(|it| it.last_use.as_mut()).filter(|it| it.term == term);
            if last_use.is_some_and(|it| it.outdates(gone)) {
                continue;
            }
            let again = (is_held && hold::is_anchored(commit, id)).then_some(commit.here);
            if let Some(next) = commit.whereto(id).or(again) {
                Self { held: vec![(id, term)], ..self }.pass_on(next, commit.effects);
            } else if is_held {
                let before = Before::of(commit.forest, id);
                let rules = commit.forest[id].rules();
                let comes_off = commit.forest.comes_off_for(id, None, &rules.owner);
                if comes_off && rules.reserved.place {
                    // As at a release, the lock keeps it on.
                    commit.forest[id].links_mut().is_hung_by_player = false;
                } else if comes_off {
                    let (forest, site) = commit.site();
                    absence::with_stand_ins(forest, &[id], |it| it.detach(id, site.ground()));
                }
                commit.forest[id].end_tenure(tenure);
                commit.publish_groups(before);
            }
        }
    }

    fn pass_on(self, next: RegionId, effects: &mut impl Effects) {
        if let Some(hops_left) = self.hops_left.checked_sub(1) {
            effects.passed_on(next, Command::CheckHolder(Self { hops_left, ..self }));
        }
    }
}
