//! Ending the control of a player that has gone.
//!
//! Control lasts as long as its holder's avatar does, and the two may be in different regions. At
//! every other roll call a region sends one check for each holder of any of its objects. The check follows the
//! pointers to the avatar, and comes back only if there is no such avatar. So a lost check, or a
//! stopped region, makes control last longer and never ends it.

use std::collections::BTreeMap;

use meridian_world::{ObjectId, RegionId, Tenure, Version};
use serde::{Deserialize, Serialize};

use crate::{
    Command, Effects, absence,
    commit::{Before, Commit},
    hold, passage,
    record::Record,
    record_notes::Sweep,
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
    is_gone: bool,
    hops_left: u8,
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
            Self { avatar, held, origin: commit.here, is_gone: false, hops_left: HOPS }
                .step(commit);
        }
    }

    pub(crate) fn origin(&self) -> RegionId {
        self.origin
    }

    /// Does whatever of the check can be done in this region.
    pub(crate) fn step(self, commit: &mut Commit<impl Effects>) {
        if self.is_gone {
            return self.end_tenures(commit);
        } else if let Some(next) = commit.whereto(self.avatar) {
            return self.pass_on(next, commit.effects);
        } else if commit.forest.get(self.avatar).is_some_and(Record::is_avatar) {
            return;
        }
        let answer = Self { is_gone: true, hops_left: HOPS, ..self };
        match answer.origin {
            origin if origin == commit.here => answer.end_tenures(commit),
            origin => answer.pass_on(origin, commit.effects),
        }
    }

    fn end_tenures(self, commit: &mut Commit<impl Effects>) {
        for &(id, term) in &self.held {
            let tenure = Tenure { avatar: self.avatar, term };
            let is_held = commit.forest.get(id).and_then(Record::tenure) == Some(tenure);
            let again = (is_held && hold::is_anchored(commit, id)).then_some(commit.here);
            if let Some(next) = commit.whereto(id).or(again) {
                Self { held: vec![(id, term)], ..self }.pass_on(next, commit.effects);
            } else if is_held {
                let before = Before::of(commit.forest, id);
                if commit.forest.comes_off_for(id, None) {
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
