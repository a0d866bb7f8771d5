//! What a service's changes did to its groups, by `docs/building/attachments.md`.
//!
//! Changes to different objects have no order. But the workload's builders share no object, and wait
//! for their answers around each change that depends on another object. So each can be replayed alone.

use foldhash::HashMap;

use super::report::{Promise, Report};
use super::transcript::Submission;
use crate::pose::{MAX_ANCESTORS, Pose};
use crate::wire::{Change, Refusal, change::Verb};
use crate::world::{State, World};

const MAX_REACH_MM: u64 = 500_000;

pub(super) struct Groups {
    world: World,
    live: HashMap<u64, State>,
}

impl Groups {
    /// Spells out in each change the fields that the server had to work out. Returns the changes
    /// that nobody sent: those of children whose parent was deleted.
    pub fn replay(world: World, changes: &mut [Submission], report: &Report) -> Vec<Submission> {
        let (mut groups, mut effects) = (Self { world, live: HashMap::default() }, Vec::new());
        for submission in changes {
            let flaws = groups.spell_out(&mut submission.question);
            let change = &submission.question;
            let is_right = match submission.refusal() {
                Some(refusal) => !refusal.is_about_groups() || flaws.contains(&refusal),
                None => flaws.is_empty() || submission.is_doubtful(),
            };
            if !is_right {
                let evidence = || format!("{change:?} got {:?}, not {flaws:?}", submission.answer);
                report.broken(Promise::WrongAnswer, submission.answered_us, evidence);
            }
            report.tally("changes that no group allows", usize::from(!flaws.is_empty()));
            let Some(version) = submission.version().filter(|_| is_right) else { continue };
            report.tally("attachments and detachments", change.parent.is_some().into());
            for question in groups.effects_of(change) {
                let version = groups.live[&question.id].version + 1;
                groups.apply(&question, version);
                effects.push(Submission { question, answer: Some(version as i64), ..*submission });
            }
            groups.apply(change, version);
        }
        report.tally("children detached or deleted with their parent", effects.len());
        effects
    }

    fn apply(&mut self, change: &Change, version: u64) {
        let before = self.live.remove(&change.id).unwrap_or_default();
        if matches!(change.verb(), Verb::Create | Verb::Update) {
            self.live.insert(change.id, before.after(change, version));
        }
    }

    fn effects_of(&self, change: &Change) -> Vec<Change> {
        let effect = |(&id, state): (&u64, &State)| match change.verb() {
            Verb::Delete if state.parent == change.id => {
                let mut detach = Change { parent: Some(0), ..Change::new(Verb::Update, id) };
                self.spell_out(&mut detach);
                Some(detach)
            }
            Verb::DeleteWithChildren if self.line(state.parent).any(|it| it == change.id) => {
                Some(Change::new(Verb::Delete, id))
            }
            _ => None,
        };
        self.live.iter().filter_map(effect).collect()
    }

    /// Returns every refusal that the change deserves on account of groups.
    fn spell_out(&self, change: &mut Change) -> Vec<Refusal> {
        let before = self.live.get(&change.id);
        if !matches!((change.verb(), before), (Verb::Create, None) | (Verb::Update, Some(_))) {
            return Vec::new();
        }
        let old_parent = before.map_or(0, |it| it.parent);
        let parent = change.parent.unwrap_or(old_parent);
        let is_misplaced =
            if parent == 0 { change.offset.is_some() } else { change.place.is_some() };
        let flaws = [
            (parent != 0 && !self.live.contains_key(&parent), Refusal::UnknownParent),
            (is_misplaced, Refusal::WrongParent),
            (parent == change.id || self.line(parent).any(|it| it == change.id), Refusal::Cycle),
        ];
        if flaws.iter().any(|it| it.0) {
            return flaws.iter().filter(|it| it.0).map(|it| it.1).collect();
        }
        if let Some((pose, root)) = self.pose(change.id).filter(|_| parent != old_parent) {
            let rotation = if let Some((above, _)) = self.pose(parent) {
                let (offset, rotation) = pose.relative_to(&above, self.world);
                change.offset.get_or_insert(offset);
                rotation
            } else {
                change.place.get_or_insert(pose.place(self.world));
                pose.rotation()
            };
            change.rotation.get_or_insert(rotation);
            if parent == 0 {
                change.layer.get_or_insert(root.layer);
            }
        }
        let mut after = Self { world: self.world, live: self.live.clone() };
        after.apply(change, 0);
        Vec::from_iter(after.is_too_large().then_some(Refusal::GroupTooLarge))
    }

    fn is_too_large(&self) -> bool {
        self.live.keys().any(|&id| {
            let children = self.line(id).map(|id| &self.live[&id]).filter(|it| it.parent != 0);
            let length =
                |it: &State| it.offset().map(|it| it * it).iter().sum::<i64>().isqrt() as u64;
            let lengths: Vec<_> = children.map(length).collect();
            lengths.len() > MAX_ANCESTORS || lengths.iter().sum::<u64>() > MAX_REACH_MM
        })
    }

    /// A live object and its ancestors.
    fn line(&self, id: u64) -> impl Iterator<Item = u64> {
        let ids = std::iter::successors(Some(id), |id| Some(self.live.get(id)?.parent));
        ids.filter(|id| self.live.contains_key(id))
    }

    fn pose(&self, id: u64) -> Option<(Pose, &State)> {
        Pose::compose(self.live.get(&id)?, |id| self.live.get(&id))
    }
}
