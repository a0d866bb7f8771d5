//! Which moves may replace which, under "Credit" in `docs/reference/protocol.md`.

use foldhash::HashMap;

use crate::wire::{Change, Merge, change::Verb};
use crate::world::{World, distance_squared};

const MOST_REPLACED: usize = 255;

/// What a Welcome says that merging needs.
#[derive(Clone, Copy)]
pub(super) struct Merging {
    pub world: World,
    pub stride_mm: u32,
}

impl Merging {
    /// Every merge that is allowed among `changes`, none of which has ever been sent.
    pub fn among(&self, changes: &[&Change]) -> Vec<Merge> {
        let mut last_changes: HashMap<u64, &Change> = HashMap::default();
        let mut merges: HashMap<u64, Vec<u64>> = HashMap::default();
        for &change in changes {
            if let Some(earlier) = last_changes.insert(change.id, change)
                && self.may_replace(earlier, change)
                && merges.get(&earlier.sequence).is_none_or(|it| it.len() < MOST_REPLACED)
            {
                let mut replaced = merges.remove(&earlier.sequence).unwrap_or_default();
                replaced.push(earlier.sequence);
                merges.insert(change.sequence, replaced);
            }
            if let Some(parent) = change.parent {
                last_changes.remove(&parent);
            }
        }
        merges.into_iter().map(|(sequence, replaced)| Merge { sequence, replaced }).collect()
    }

    fn may_replace(&self, earlier: &Change, later: &Change) -> bool {
        let Some((from, to)) = earlier.place.zip(later.place) else { return false };
        let is_near = distance_squared(from, to) <= u128::from(self.stride_mm).pow(2);
        self.is_move(earlier)
            && self.is_move(later)
            && earlier.size_mm == later.size_mm
            && (later.rotation.is_some() || earlier.rotation.is_none())
            && (is_near || self.stride_mm == 0)
    }

    fn is_move(&self, change: &Change) -> bool {
        let &Change { sequence, place, rotation, size_mm, .. } = change;
        let update = Change::new(Verb::Update, change.id);
        *change == Change { sequence, place, rotation, size_mm, ..update }
            && self.world.flaw_in(change).is_none()
    }
}
