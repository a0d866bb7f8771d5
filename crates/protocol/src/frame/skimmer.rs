//! A cheap stand-in for a set, for a server that relays frames, and for bots that only make load.

use std::mem;

use meridian_world::{HashMap, ObjectId, Version};

use super::{
    Handle,
    bindings::{Bindings, Member},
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
    bound: Bindings,
    /// Each undoes the first binding of its handle that is still there.
    left: Vec<Handle>,
    brought: Brought<Member>,
    len: usize,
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
            brought: held.map(|(id, named)| Member { id, named, parent: 0 }).collect(),
            ..Self::default()
        }
    }

    /// The same set, in which each of these children hangs from its parent. It comes before any frame.
    pub fn with_parents(self, parents: impl Iterator<Item = (ObjectId, ObjectId)>) -> Self {
        let parents: HashMap<_, _> = parents.collect();
        if parents.is_empty() {
            return self;
        }
        let hung = |it: &Member| Member { parent: parents.get(&it.id).map_or(0, |it| it.0), ..*it };
        Self { brought: self.brought.iter().map(hung).collect(), ..self }
    }

    /// The parents of these objects, as a `Watch` lists them.
    pub fn parents_of(&self, ids: &[u64]) -> Vec<u64> {
        if !self.bound.may_have_children() && self.brought.iter().all(|it| it.parent == 0) {
            return Vec::new();
        }
        // A later binding of an id replaces an earlier one that has yet to be matched up.
        let mut parents = HashMap::default();
        for member in self.brought.iter().copied().chain(self.bound.iter().map(|(_, it)| it)) {
            match member.parent {
                0 if parents.is_empty() => {}
                0 => _ = parents.remove(&member.id),
                parent => _ = parents.insert(member.id, ObjectId(parent)),
            }
        }
        list_parents(ids, |id| parents.get(&id).copied())
    }

    /// Applies one frame's enters and leaves. After an error the skimmer must not be used again.
    pub fn apply(&mut self, frame: &[u8]) -> Result<Skimmed, Malformed> {
        let mut skimmed = Skimmed::default();
        let (Head { avatar_version, news, .. }, updates) = read_moves(
            &mut Reader(frame),
            #[inline(always)]
            |moved| self.apply_move(moved, &mut skimmed),
        )?;
        let len = (self.len + skimmed.enters as usize).checked_sub(skimmed.leaves as usize);
        self.len = len.ok_or(NO_SUCH_HANDLE)?;
        if self.bound.len() == self.len + self.left.len() {
            // All that was brought has been rebound or dropped.
            self.brought = Brought::default();
        }
        if self.left.len() > self.len / 2 {
            self.match_up()?;
        }
        let updates = skimmed.updates.saturating_add(updates).saturating_add(news.into());
        Ok(Skimmed { avatar_version, updates, ..skimmed })
    }

    #[inline(always)]
    fn apply_move(&mut self, moved: Move, skimmed: &mut Skimmed) -> Result<(), Problem> {
        let number = |parent: Option<ObjectId>| parent.map_or(0, |it| it.0);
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
                let parent = data.map_or(held.parent, |data| number(data.parent()));
                let named = state.map_or(held.named, |(version, _)| version);
                self.bound.push(handle, Member { named, parent, ..held });
                skimmed.updates += u32::from(state.is_some());
            }
            Move::Enter { handle, id, state: (named, _), data } => {
                self.bound.push(handle, Member { id, named, parent: number(data.parent()) });
                skimmed.enters += 1;
            }
            Move::Restate { handle, id, state: (named, _), data } => {
                self.left.push(handle);
                self.bound.push(handle, Member { id, named, parent: number(data.parent()) });
                skimmed.updates += 1;
            }
        }
        Ok(())
    }

    fn match_up(&mut self) -> Result<(), Problem> {
        if self.left.is_empty() {
            return Ok(());
        }
        let expected = self.bound.len().checked_sub(self.left.len());
        let mut leaves = HashMap::<Handle, u32>::default();
        leaves.reserve(self.left.len());
        self.left.drain(..).for_each(|handle| *leaves.entry(handle).or_default() += 1);
        self.bound.retain(|handle| {
            let leave = leaves.get_mut(&handle).filter(|count| **count > 0);
            leave.map(|count| *count -= 1).is_none()
        });
        if expected == Some(self.bound.len()) { Ok(()) } else { Err(NO_SUCH_HANDLE) }
    }

    /// Ends the old view's handles, and gives each object its position. Returns their ids and
    /// versions in that order, as a `Watch` lists them.
    pub fn renumber(&mut self) -> (Vec<u64>, Vec<u64>) {
        // A leave that matches nothing has taken nothing away.
        _ = self.match_up();
        let bound = mem::take(&mut self.bound);
        self.len = bound.len() + self.brought.iter().count();
        self.brought
            .renumber(bound.iter().map(|(_, member)| member), |member| (member.id, member.named))
    }

    /// Where the next enter and the next leave will be jotted down, for a caller that fetches memory ahead.
    pub fn ends(&self) -> [*const u8; 2] {
        [self.bound.end(), self.left.as_ptr_range().end.cast()]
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
