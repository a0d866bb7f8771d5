//! A client's ordered lists of moving objects.

use meridian_world::Object;

use super::{
    Handle, Predictor,
    bits::{Channel, Receiver},
    bound::Slot,
    bytes::Problem,
    enter::HANDLE_ORDER,
    symbol::Kind,
    turns::{HEAD_BITS, RESETS_LIST},
};

pub(super) const NOT_HELD: Problem = "a symbol names a handle that is not in the set";

#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub handle: Handle,
    /// Where that was last found.
    pub slot: Slot,
    pub predictor: Predictor,
}

impl Entry {
    /// Reads the rest of an insertion, whose kind has been read.
    fn read<'a>(
        receiver: &mut Receiver,
        held: impl Fn(Handle) -> Option<(Slot, &'a Object)>,
    ) -> Result<Self, Problem> {
        let handle = receiver.number(0, HANDLE_ORDER);
        receiver.check()?;
        let (slot, object) = held(handle).ok_or(NOT_HELD)?;
        Ok(Self { handle, slot, predictor: Predictor::read_copy(receiver, object)? })
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Lists {
    /// Up to the highest that has had a turn.
    lists: Vec<Vec<Entry>>,
    /// A list as it was before its turn.
    before: Vec<Entry>,
    /// Where the entries are that the last turn changed or inserted.
    spoken: Vec<u32>,
}

impl Lists {
    pub fn clear(&mut self) {
        self.lists.clear();
    }

    /// Reads one turn, for a set of `held_count` objects. Returns its list, and where in that the
    /// entries are that it changed or inserted.
    #[inline(always)]
    pub fn read_turn<'a>(
        &mut self,
        receiver: &mut Receiver,
        held_count: usize,
        held: impl Fn(Handle) -> Option<(Slot, &'a Object)>,
    ) -> Result<(&mut [Entry], &[u32]), Problem> {
        let head = receiver.bits(0, HEAD_BITS) as u8;
        let number = usize::from(head & !RESETS_LIST);
        self.lists.resize_with(self.lists.len().max(number + 1), Vec::new);
        let list = &mut self.lists[number];
        if head & RESETS_LIST != 0 {
            list.clear();
        }
        std::mem::swap(list, &mut self.before);
        list.clear();
        self.spoken.clear();
        // The list has left the cache since its last turn. These waits overlap, and those below wouldn't.
        std::hint::black_box(self.before.iter().fold(0, |all, entry| all ^ entry.handle));
        let mut before = self.before.iter();
        let mut next = || before.next().ok_or("a turn has more symbols than its list has entries");
        loop {
            match Kind::End.cross(receiver) {
                kind @ (Kind::Change | Kind::AbruptChange | Kind::RemarkedChange) => {
                    self.spoken.push(list.len() as u32);
                    // In its new place, since a copy of what has just been written would stall.
                    list.push_mut(*next()?).predictor.read_change(kind, receiver)?;
                }
                Kind::Insertion => {
                    self.spoken.push(list.len() as u32);
                    // By a copy, so that this loop can keep the receiver in registers.
                    let mut copy = *receiver;
                    list.push(Entry::read(&mut copy, &held)?);
                    *receiver = copy;
                }
                Kind::Unchanged => list.push(*next()?),
                Kind::Removal => _ = next()?,
                Kind::End => break,
            }
        }
        receiver.check()?;
        if before.len() > 0 {
            return Err("a turn ends before its list does");
        } else if list.len() > held_count {
            return Err("a list has more entries than the set has objects");
        }
        Ok((list, &self.spoken))
    }
}
