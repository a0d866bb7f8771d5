//! A script can't know the versions at which control will change hands, so its players look them up.

use meridian_world::{Change, ControlChange, Edit, HashMap, HashSet, ObjectId, Outcome, Version};

/// The newest term of control that some players have been told of, for each object.
#[derive(Default)]
pub struct Terms {
    newest: HashMap<ObjectId, Version>,
    /// The unanswered changes that would begin a term, by player and sequence number.
    open: HashSet<(usize, u64)>,
}

impl Terms {
    /// `change` with the newest term in place of any that it names.
    #[inline]
    pub fn name_in(&self, mut change: Change) -> Change {
        use ControlChange::{Claim, Release, Use};
        if let Edit::Update(patch) = &mut change.edit
            && let Some(extras) = &mut patch.extras
            && let Some(Claim(tenure) | Use(tenure) | Release(tenure)) = &mut extras.control
        {
            tenure.term = self.newest.get(&change.id).copied().unwrap_or_default();
        } else if let Edit::Emit(emission) = &mut change.edit
            && let Some(tenure) = &mut emission.tenure
        {
            tenure.term = self.newest.get(&change.id).copied().unwrap_or_default();
        }
        change
    }

    /// A player has submitted `change`.
    #[inline]
    pub fn note_change(&mut self, player_and_sequence: (usize, u64), change: &Change) {
        if change.edit.control().is_some_and(|it| !matches!(it, ControlChange::Use(_))) {
            self.open.insert(player_and_sequence);
        }
    }

    /// A player's change to `id` has its answer.
    #[inline]
    pub fn note_answer(
        &mut self,
        player_and_sequence: (usize, u64),
        id: ObjectId,
        outcome: Outcome,
    ) {
        if !self.open.is_empty()
            && self.open.remove(&player_and_sequence)
            && let Ok(version) = outcome
        {
            let newest = self.newest.entry(id).or_default();
            *newest = version.max(*newest);
        }
    }
}
