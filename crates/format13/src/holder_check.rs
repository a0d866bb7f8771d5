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
    absence,
    commit::{Before, Commit},
    hold, passage,
    record::Record,
};

/// The usual way is through the id's home and one pointer that is out of date.
const HOPS: u8 = 8;

/// The question whether a holder is still logged in, or the answer that it is not.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderCheck {
    pub avatar: ObjectId,
    /// What it held when the check set out, each with its term.
    pub held: Vec<(ObjectId, Version)>,
    pub origin: RegionId,
    pub is_gone: bool,
    pub hops_left: u8,
}

impl HolderCheck {
    /// Starts a check on each holder of one of this region's objects, or of one that has just left.
    pub(crate) fn start_all(commit: &mut Commit) {
        let (forest, site) = commit.site();
        passage::begin_missing(forest, site);
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        let here = commit.forest.iter().filter_map(|(id, record)| Some((id, record.tenure()?)));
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

    /// Does whatever of the check can be done in this region.
    pub(crate) fn step(self, commit: &mut Commit) {
        if self.is_gone {
            return self.end_tenures(commit);
        }
        let is_gone = commit.whereto(self.avatar).is_none()
            && !commit.forest.get(self.avatar).is_some_and(Record::is_avatar);
        if is_gone && self.origin == commit.here {
            self.end_tenures(commit);
        }
    }

    fn end_tenures(self, commit: &mut Commit) {
        for &(id, term) in &self.held {
            let tenure = Tenure { avatar: self.avatar, term };
            let is_held = commit.forest.get(id).and_then(Record::tenure) == Some(tenure);
            if is_held && !hold::is_anchored(commit, id) {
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
}
