//! A cheap stand-in for a set, for a server that relays frames, and for bots that only make load.

use meridian_world::{HashMap, ObjectId, Version};

use super::{
    Handle,
    bytes::{Problem, Reader},
    members::{Brought, Head, Move, NO_SUCH_HANDLE, list_parents, read_moves},
};
use crate::Malformed;

/// Follows which objects are in a set, and skips their updates unread.
///
/// It renumbers exactly as a [`Set`](super::Set) would, so a server can't tell the two apart.
/// But it only jots enters and leaves down, and matches them up now and then: to look each one up
/// at once would miss the cache every time. So it may notice a bad handle late, or never.
#[derive(Clone, Debug, Default)]
pub struct Skimmer {
    bound: Vec<(Handle, Member)>,
    /// Each undoes the first binding of its handle that is still there.
    left: Vec<Handle>,
    brought: Brought<Member>,
    /// Of those that have one, and of some that have left.
    parents: HashMap<ObjectId, ObjectId>,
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
    /// Updates, rebinds that carried a state, and the updates that its turns are sure to bring.
    pub updates: u32,
    /// Objects that went out of view.
    pub leaves: u32,
}

impl Skimmer {
    /// Starts from a set that has just been renumbered, given in rising order of id.
    pub fn holding(held: impl ExactSizeIterator<Item = (ObjectId, Version)>) -> Self {
        let len = held.len();
        Self {
            len,
            brought: held.map(|(id, named)| Member { id, named }).collect(),
            ..Self::default()
        }
    }

    /// The same set, in which each of these children hangs from its parent.
    pub fn with_parents(self, parents: impl Iterator<Item = (ObjectId, ObjectId)>) -> Self {
        Self { parents: parents.collect(), ..self }
    }

    /// The parents of these objects, as a `Watch` lists them.
    pub fn parents_of(&self, ids: &[u64]) -> Vec<u64> {
        list_parents(ids, |id| self.parents.get(&id).copied())
    }

    /// Applies one frame's enters and leaves. After an error the skimmer must not be used again.
    pub fn apply(&mut self, frame: &[u8]) -> Result<Skimmed, Malformed> {
        let mut skimmed = Skimmed::default();
        let (Head { avatar_version, news, .. }, updates) =
            read_moves(&mut Reader(frame), |moved| self.apply_move(moved, &mut skimmed))?;
        let len = (self.len + skimmed.enters as usize).checked_sub(skimmed.leaves as usize);
        self.len = len.ok_or(NO_SUCH_HANDLE)?;
        if self.left.len() > self.len / 2 {
            self.match_up()?;
        }
        let updates = skimmed.updates.saturating_add(updates).saturating_add(news.into());
        Ok(Skimmed { avatar_version, updates, ..skimmed })
    }

    #[inline]
    fn apply_move(&mut self, moved: Move, skimmed: &mut Skimmed) -> Result<(), Problem> {
        match moved {
            Move::Drop { position } => {
                self.brought.take(position)?;
                skimmed.leaves += 1;
            }
            Move::Leave { handle } => {
                self.left.push(handle);
                skimmed.leaves += 1;
            }
            Move::Rebind { position, handle, state, data } => {
                let held = self.brought.take(position)?;
                data.into_iter().for_each(|data| self.note_parent(held.id, data.parent()));
                let named = state.map_or(held.named, |(version, _)| version);
                self.bound.push((handle, Member { named, ..held }));
                skimmed.updates += u32::from(state.is_some());
            }
            Move::Enter { handle, id, state: (named, _), data } => {
                self.note_parent(id, data.parent());
                self.bound.push((handle, Member { id, named }));
                skimmed.enters += 1;
            }
            Move::Restate { handle, id, state: (named, _), data } => {
                self.note_parent(id, data.parent());
                self.left.push(handle);
                self.bound.push((handle, Member { id, named }));
                skimmed.updates += 1;
            }
        }
        Ok(())
    }

    #[inline]
    fn note_parent(&mut self, id: ObjectId, parent: Option<ObjectId>) {
        match parent {
            Some(parent) => _ = self.parents.insert(id, parent),
            None if self.parents.is_empty() => {}
            None => _ = self.parents.remove(&id),
        }
    }

    fn match_up(&mut self) -> Result<(), Problem> {
        let expected = self.bound.len().checked_sub(self.left.len());
        let mut leaves = HashMap::<Handle, u32>::default();
        leaves.reserve(self.left.len());
        self.left.drain(..).for_each(|handle| *leaves.entry(handle).or_default() += 1);
        self.bound.retain(|(handle, _)| {
            let unmatched = leaves.get_mut(handle).filter(|count| **count > 0);
            unmatched.map(|count| *count -= 1).is_none()
        });
        if self.parents.len() > 2 * self.len {
            let held = self.bound.iter().map(|(_, member)| member).chain(self.brought.iter());
            self.parents = held.filter_map(|it| self.parents.remove_entry(&{ it.id })).collect();
        }
        if expected == Some(self.bound.len()) { Ok(()) } else { Err(NO_SUCH_HANDLE) }
    }

    /// Ends the old view's handles, and gives each object its position. Returns their ids and
    /// versions in that order, as a `Watch` lists them.
    pub fn renumber(&mut self) -> (Vec<u64>, Vec<u64>) {
        // A leave that matches nothing has taken nothing away.
        _ = self.match_up();
        let bound = self.bound.drain(..).map(|(_, member)| member);
        self.brought.renumber(bound, |member| (member.id, member.named))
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
