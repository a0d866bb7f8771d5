//! A cheap stand-in for a set, for bots that only make load.

use meridian_world::{ObjectId, Version};

use super::{
    bytes::{Problem, Reader},
    members::{Members, Move, read_moves},
};
use crate::Malformed;

/// Follows which objects are in a set, and skips their updates unread.
///
/// It resumes exactly as a [`Set`](super::Set) would, so a server can't tell the two apart.
#[derive(Clone, Debug, Default)]
pub struct Skimmer {
    members: Members<Member>,
    len: usize,
}

/// Packed, because a crowd's bots hold hundreds of millions of these between them.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(4))]
struct Member {
    id: ObjectId,
    named: Version,
}

/// What a frame held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Skimmed {
    /// The version of the avatar that it was seen from.
    pub avatar_version: Version,
    /// Objects that came into view.
    pub enters: u32,
    /// Updates, and rebinds that carried a state.
    pub updates: u32,
    /// Objects that went out of view.
    pub leaves: u32,
}

impl Skimmer {
    /// Applies one frame's enters and leaves. After an error the skimmer must not be used again.
    pub fn apply(&mut self, frame: &[u8]) -> Result<Skimmed, Malformed> {
        let mut skimmed = Skimmed::default();
        let (avatar_version, updates) =
            read_moves(&mut Reader(frame), |moved| self.apply_move(moved, &mut skimmed))?;
        self.len = self.len + skimmed.enters as usize - skimmed.leaves as usize;
        Ok(Skimmed { avatar_version, updates: skimmed.updates.saturating_add(updates), ..skimmed })
    }

    #[inline]
    fn apply_move(&mut self, moved: Move, skimmed: &mut Skimmed) -> Result<(), Problem> {
        match moved {
            Move::Drop { position } => {
                self.members.take_position(position)?;
                skimmed.leaves += 1;
            }
            Move::Leave { handle } => {
                self.members.take_handle(handle)?;
                skimmed.leaves += 1;
            }
            Move::Rebind { position, handle, state, .. } => {
                let held = self.members.take_position(position)?;
                let named = state.map_or(held.named, |(version, _)| version);
                self.members.bind(handle, Member { named, ..held })?;
                skimmed.updates += u32::from(state.is_some());
            }
            Move::Enter { handle, id, state: (named, _), .. } => {
                self.members.bind(handle, Member { id, named })?;
                skimmed.enters += 1;
            }
        }
        Ok(())
    }

    /// Ends the old connection's handles, and gives `held_ids` and `held_versions` for a `Watch`.
    pub fn resume(&mut self) -> (Vec<u64>, Vec<u64>) {
        self.members.resume(|member| (member.id, member.named))
    }

    /// How many objects are in the set.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none, as before the first frame.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}
