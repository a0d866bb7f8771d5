//! Ending the control of a player that has gone.
//!
//! Control lasts as long as its holder's avatar does, and the two may be in different regions. At
//! every other roll call a region sends one check for each holder of any of its objects. The check follows the
//! pointers to the avatar, and comes back only if there is no such avatar. So a lost check, or a
//! stopped region, makes control last longer and never ends it.
//!
//! The holder may come back while the answer is on its way. So its login waits until it is heard that those terms have
//! ended. No region may keep it waiting for long, so an answer that is too old ends nothing, and the login waits no longer.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{ObjectId, RegionId, Stamp, Tenure, Version};
use serde::{Deserialize, Serialize};

use crate::{
    Command, Effects, absence,
    commit::{Before, Commit},
    hold::{self, Lease},
    passage,
    record::Record,
    record_notes::Sweep,
};

/// The usual way is through the id's home and one pointer that is out of date.
const HOPS: u8 = 8;
const ANSWER_LIFE: Duration = Duration::from_secs(2);
/// It leaves time for the commit of an answer that is only just fresh enough.
const LONGEST_WAIT_MS: u32 = ANSWER_LIFE.as_millis() as u32 + 500;
/// A login that waits has been sent again by then.
const LOGINS_TURN_MS: u32 = 1000;

/// An object, and its term of control.
type Held = (ObjectId, Version);

/// The question whether a holder is still logged in, on its way there, back, and there again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderCheck {
    avatar: ObjectId,
    /// What it held when the check set out.
    held: Vec<Held>,
    /// The region that has asked, or later the one that has answered.
    origin: RegionId,
    stage: Stage,
    hops_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Stage {
    Asking,
    /// The avatar was logged out at this stamp.
    Gone(Stamp),
    /// The terms are over.
    Ended,
}

/// What the record of an avatar that is logged out keeps of the answers that have said so.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Endings {
    /// The terms that they may yet end, and for how long. Each has its own lease, or answers about others would keep
    /// alive one whose answer was lost.
    terms: BTreeMap<Held, Lease>,
    /// When the last was given.
    pub answered_at: Stamp,
    /// While this lasts a login is waiting, and no more are given.
    turn: Option<Lease>,
}

/// Whether a login as `avatar` must wait.
pub(crate) fn delays_login(commit: &mut Commit<impl Effects>, avatar: ObjectId) -> bool {
    let (now, endings) = (commit.uptime, &mut commit.forest[avatar].links_mut().endings);
    endings.take_if(|it| !it.terms.values().any(|lease| lease.holds(now)));
    endings.iter_mut().for_each(|it| it.turn = Some(Lease::new(now, LOGINS_TURN_MS)));
    endings.is_some()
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
            Self { avatar, held, origin: commit.here, stage: Stage::Asking, hops_left: HOPS }
                .step(commit);
        }
    }

    pub(crate) fn origin(&self) -> RegionId {
        self.origin
    }

    /// Does whatever of the check can be done in this region.
    pub(crate) fn step(self, commit: &mut Commit<impl Effects>) {
        match self.stage {
            Stage::Asking => self.answer(commit),
            Stage::Gone(at)
                if commit.stamp.0 > at.0.saturating_add(ANSWER_LIFE.as_micros() as u64) => {}
            Stage::Gone(_) => self.end_tenures(commit),
            Stage::Ended if commit.forest.get(self.avatar).is_some_and(|it| it.links.is_some()) => {
                let endings = &mut commit.forest[self.avatar].links_mut().endings;
                endings.iter_mut().for_each(|it| it.terms.retain(|it, _| !self.held.contains(it)));
                endings.take_if(|it| it.terms.is_empty());
            }
            Stage::Ended => {}
        }
    }

    fn answer(self, commit: &mut Commit<impl Effects>) {
        if let Some(next) = commit.whereto(self.avatar) {
            return self.pass_on(next, commit.effects);
        } else if commit.forest.get(self.avatar).is_some_and(Record::is_avatar) {
            return;
        }
        let (now, answered_at) = (commit.uptime, commit.stamp);
        let endings = &mut commit.open(self.avatar).links_mut().endings;
        if endings.as_ref().and_then(|it| it.turn).is_some_and(|it| it.holds(now)) {
            return;
        }
        let mut terms = endings.take().map(|it| it.terms).unwrap_or_default();
        terms.retain(|_, lease| lease.holds(now));
        terms.extend(self.held.iter().map(|&it| (it, Lease::new(now, LONGEST_WAIT_MS))));
        *endings = Some(Box::new(Endings { terms, answered_at, turn: None }));
        self.reply(Stage::Gone(answered_at), commit);
    }

    fn reply(self, stage: Stage, commit: &mut Commit<impl Effects>) {
        let (to, reply) =
            (self.origin, Self { origin: commit.here, stage, hops_left: HOPS, ..self });
        if to == commit.here { reply.step(commit) } else { reply.pass_on(to, commit.effects) }
    }

    fn end_tenures(self, commit: &mut Commit<impl Effects>) {
        let mut ended = Vec::new();
        for &(id, term) in &self.held {
            let tenure = Tenure { avatar: self.avatar, term };
            let is_held = commit.forest.get(id).and_then(Record::tenure) == Some(tenure);
            let again = (is_held && hold::is_anchored(commit, id)).then_some(commit.here);
            if let Some(next) = commit.whereto(id).or(again) {
                Self { held: vec![(id, term)], ..self }.pass_on(next, commit.effects);
                continue;
            }
            ended.push((id, term));
            if is_held {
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
        if !ended.is_empty() {
            Self { held: ended, ..self }.reply(Stage::Ended, commit);
        }
    }

    fn pass_on(self, next: RegionId, effects: &mut impl Effects) {
        if let Some(hops_left) = self.hops_left.checked_sub(1) {
            effects.passed_on(next, Command::CheckHolder(Self { hops_left, ..self }));
        }
    }
}
