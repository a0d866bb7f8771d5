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
    walks_in_last: usize,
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
        // What a new owner inherits comes in one piece.
        let mut rest = commands;
        loop {
            let (command, walks) = Command::split_off_first(&mut rest);
            self.add_one(command, walks);
            if rest.is_empty() {
                return true;
            }
        }
    }

    fn add_one(&mut self, command: &[u8], walks: usize) {
        let has_room = walks == 0 || self.walks_in_last < limits::FULL_ENTRY_WALKS;
        match self.entries.back_mut() {
            Some(last) if has_room && last.len() < limits::FULL_ENTRY_BYTES => {
                last.extend_from_slice(command)
            }
            _ => {
                self.entries.push_back(command.to_vec());
                self.walks_in_last = 0;
            }
        }
        self.size_bytes += command.len();
        self.walks_in_last += walks;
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
    fn so_is_a_burst_of_changes_to_groups_however_small_they_are_and_though_it_comes_in_one_piece()
    {
        let step = Patch { place: Some(Default::default()), ..Patch::default() };
        for (patch, count) in [(step, 1), (Patch::detach(), 2), (Patch::attach(ObjectId(2)), 8)] {
            let change = Change { id: ObjectId(1), edit: Edit::Update(patch), expected: None };
            let request = Request::new(WriterId(1), Operation::Change(Submission::new(change, 1)));
            let requests = vec![request; 16];
            let batch = Batch { gateway: ServerId(0), number: 1, sent: Stamp(1), requests };
            for command in [Command::Serve(batch.clone()), Command::Pursue { batch, hops_left: 1 }]
            {
                let commands = vec![command.encode(); 16];
                assert_eq!(entries_of(&commands).len(), count);
                assert_eq!(entries_of(&[commands.concat()]).len(), count);
            }
        }
    }
}
