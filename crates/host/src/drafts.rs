//! The entries that an owner has yet to propose.
//!
//! An entry crosses a link in one piece, and is applied in one piece. So both its size and its work are bounded.

use std::collections::VecDeque;

use meridian_region::Command;
use meridian_world::limits;

/// Each has encoded commands. One with none asks for an entry that only has a stamp.
#[derive(Default)]
pub(crate) struct Drafts {
    entries: VecDeque<Vec<u8>>,
    size_bytes: usize,
    attachments_in_last: usize,
}

impl Drafts {
    pub fn starting_with(commands: &[u8]) -> Self {
        let mut drafts = Self::default();
        drafts.add(commands);
        drafts
    }

    /// Adds `commands` to the last entry, or to a new one if that is full. Returns false if too much is waiting.
    pub fn add(&mut self, commands: &[u8]) -> bool {
        if self.size_bytes >= limits::MAX_WAITING_COMMAND_BYTES {
            return false;
        }
        let has_room = self.attachments_in_last < limits::FULL_ENTRY_ATTACHMENTS;
        match self.entries.back_mut() {
            Some(last) if has_room && last.len() < limits::FULL_ENTRY_BYTES => {
                last.extend_from_slice(commands)
            }
            _ => {
                self.entries.push_back(commands.to_vec());
                self.attachments_in_last = 0;
            }
        }
        self.size_bytes += commands.len();
        self.attachments_in_last += Command::count_attachments(commands);
        true
    }

    pub fn first(&self) -> Option<&[u8]> {
        self.entries.front().map(Vec::as_slice)
    }

    pub fn pop_first(&mut self) -> Option<Vec<u8>> {
        self.entries.pop_front().inspect(|commands| self.size_bytes -= commands.len())
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use meridian_region::{Batch, Operation, Request, Submission, WriterId};
    use meridian_world::{Change, Edit, ObjectId, Patch, ServerId, Stamp};

    use super::*;

    fn entries_of(commands: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let mut drafts = Drafts::default();
        let taken = commands.iter().take_while(|command| drafts.add(command)).count();
        let entries = Vec::from_iter(iter::from_fn(|| drafts.pop_first()));
        assert!(entries.concat() == commands[..taken].concat());
        entries
    }

    #[test]
    fn a_flood_of_commands_is_cut_into_entries_of_a_bounded_size_in_order() {
        let entries = entries_of(&Vec::from_iter((100..200).map(|byte| vec![byte; 1 << 19])));
        assert!(entries.iter().all(|entry| entry.len() == limits::FULL_ENTRY_BYTES));
        assert_eq!(entries.concat().len(), limits::MAX_WAITING_COMMAND_BYTES);
    }

    #[test]
    fn so_is_a_burst_of_attachments_however_small_they_are() {
        for (patch, count) in [(Patch::default(), 1), (Patch::attach(ObjectId(2)), 3)] {
            let change = Change { id: ObjectId(1), edit: Edit::Update(patch), expected: None };
            let request = Request::new(WriterId(1), Operation::Change(Submission::new(change, 1)));
            let requests = vec![request; limits::FULL_ENTRY_ATTACHMENTS / 2];
            let batch = Batch { gateway: ServerId(0), number: 1, sent: Stamp(1), requests };
            assert_eq!(entries_of(&vec![Command::Serve(batch).encode(); 6]).len(), count);
        }
    }
}
