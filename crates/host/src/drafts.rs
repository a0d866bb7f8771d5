//! The entries that an owner has yet to propose, and the work that it has taken on.
//!
//! An entry crosses a link in one piece, and is applied in one piece. So both its size and its work are bounded.
//! A gateway can't know a batch's work, or its freight for [the lanes](crate::lanes). If either is too much, the batch is sent back with a quote for each request, and
//! the gateway fills its next batches and its window by those.

use std::collections::{BTreeMap, VecDeque};

use meridian_region::{Answer, Appraisal, NewlyReaches, Region};
use meridian_world::{Moment, RegionId, ServerId, limits};

use crate::{
    courier::Courier,
    lanes::Lanes,
    senders::{CROWDED_FREIGHT, Senders},
};

/// A batch that is sent back: its gateway, its number, and a quote for each of its requests.
pub(crate) type Quotes = (ServerId, u64, Vec<Answer>);

/// All that decides whether a batch is taken, besides the drafts.
pub(crate) struct Outlook<'a> {
    pub now: Moment,
    pub region: &'a Region,
    pub newly_reaches: NewlyReaches<'a>,
    pub courier: &'a Courier,
    /// That of all this server's regions.
    pub backlog: usize,
}

#[derive(Default)]
pub(crate) struct Drafts {
    entries: VecDeque<Draft>,
    size_bytes: usize,
    /// The size of the command that this owner begins with, until that is proposed.
    opening_bytes: usize,
    /// The work of each entry that has been proposed, and not yet applied, and how many commands it has.
    proposed: VecDeque<(usize, usize)>,
    /// How many commands those and the drafts have together.
    commands: usize,
    /// How many it has ever taken.
    last_number: u64,
    /// The number of the last that a client waits for.
    last_of_client: u64,
    /// All the work that has ever been taken on, and how much of that is done.
    taken: usize,
    done: usize,
    /// For each gateway: its batches have been served once so much is done.
    served_at: BTreeMap<ServerId, usize>,
    lanes: Lanes,
}

/// One with no commands asks for an entry that only has a stamp.
struct Draft {
    commands: Vec<u8>,
    count: usize,
    work: usize,
    /// Whether a client is waiting for it, or a mirror for its stamp.
    is_awaited: bool,
}

impl Drafts {
    pub fn starting_with(chore: &[u8]) -> Self {
        let mut drafts = Self { opening_bytes: chore.len(), ..Self::default() };
        drafts.add(chore);
        drafts
    }

    /// Adds one of the owner's own commands. Returns false if too much is waiting.
    pub fn add(&mut self, chore: &[u8]) -> bool {
        self.has_room().then(|| self.push(chore, 0)).is_some()
    }

    /// Adds `commands`, unless too much is waiting, and returns the batches that are to be sent back.
    pub fn offer(
        &mut self,
        mut commands: &[u8],
        outlook: &Outlook,
        senders: &mut Senders,
    ) -> Option<Vec<Quotes>> {
        let (mut returned, taken_before) = (self.has_room().then(Vec::new)?, self.taken);
        // What a new owner inherits comes in one piece.
        loop {
            let (command, appraisal) =
                outlook.region.appraise_first(&mut commands, Some(outlook.newly_reaches));
            let backlog = outlook.backlog + self.taken - taken_before;
            match appraisal.batch {
                None => self.push(command, appraisal.work),
                Some((gateway, number)) => {
                    let has_room = senders.have_room(&appraisal, outlook.courier);
                    if has_room && self.take_batch((gateway, command), &appraisal, outlook, backlog)
                    {
                        senders.book(&appraisal, outlook.courier);
                    } else {
                        let quotes = appraisal.quotes(if has_room { 0 } else { CROWDED_FREIGHT });
                        let quotes = quotes.map(|it| Answer::Quote(it as u32));
                        returned.push((gateway, number, quotes.collect()));
                    }
                }
            }
            if commands.is_empty() {
                return Some(returned);
            }
        }
    }

    /// Adds a batch if there is room for it in each queue that it will pass, and says whether there was.
    fn take_batch(
        &mut self,
        (gateway, command): (ServerId, &[u8]),
        batch: &Appraisal,
        &Outlook { now, region, courier, .. }: &Outlook,
        backlog: usize,
    ) -> bool {
        let is_dear = batch.work > limits::LIGHT_WORK;
        // A change must not wait for a region that has stopped, only to put its object on the way there.
        let is_heavy = |&(target, freight): &(RegionId, usize)| {
            freight > limits::LIGHT_WORK && !courier.is_overdue(region.id(), target)
        };
        let heavy =
            Vec::from_iter(batch.freight.iter().map(|(&to, &it)| (to, it)).filter(is_heavy));
        if is_dear && !self.has_time_for(gateway, batch, backlog)
            || !heavy.iter().all(|it| self.lanes.has_room(now, (region, self.done), it.0, gateway))
        {
            return false;
        }
        // A lane tells by the work that is done whether a batch has been applied.
        self.push(command, batch.work.max(heavy.len()));
        if batch.has_more_than_reads() {
            self.note_awaited();
            self.last_of_client = self.last_number;
        }
        if is_dear {
            self.served_at.insert(gateway, self.taken);
        }
        heavy.into_iter().for_each(|it| self.lanes.book(it, gateway, self.taken));
        true
    }

    /// Call it now and then.
    pub fn tidy(&mut self, now: Moment) {
        self.lanes.tidy(now, self.done);
    }

    /// Each gateway may always have one batch waiting, so that the others can't keep it out.
    fn has_time_for(&self, gateway: ServerId, batch: &Appraisal, backlog: usize) -> bool {
        batch.work - batch.of_dearest() < 2 * limits::FULL_ENTRY_WORK
            && (backlog < limits::MAX_WAITING_WORK
                || self.served_at.get(&gateway).is_none_or(|&it| it <= self.done))
    }

    fn has_room(&self) -> bool {
        self.size_bytes < limits::MAX_WAITING_COMMAND_BYTES
    }

    /// Adds a command to the last entry, or to a new one if that is full.
    fn push(&mut self, command: &[u8], work: usize) {
        let has_room = |last: &&mut Draft| {
            (work == 0 || last.work < limits::FULL_ENTRY_WORK)
                && last.commands.len() < limits::FULL_ENTRY_BYTES
        };
        if let Some(last) = self.entries.back_mut().filter(has_room) {
            last.commands.extend_from_slice(command);
            last.count += 1;
            last.work += work;
        } else {
            self.entries.push_back(Draft {
                commands: command.to_vec(),
                count: 1,
                work,
                is_awaited: false,
            });
        }
        if command.is_empty() {
            self.note_awaited();
        }
        self.size_bytes += command.len();
        self.commands += 1;
        self.last_number += 1;
        self.taken += work;
    }

    fn note_awaited(&mut self) {
        if let Some(last) = self.entries.back_mut() {
            last.is_awaited = true;
        }
    }

    pub fn first(&self) -> Option<&[u8]> {
        self.entries.front().map(|it| &it.commands[..])
    }

    /// Its work still counts until it is [applied](Self::note_applied).
    pub fn pop_first(&mut self) -> Option<Vec<u8>> {
        let Draft { commands, count, work, .. } = self.entries.pop_front()?;
        self.size_bytes -= commands.len();
        self.proposed.push_back((work, count));
        self.opening_bytes = 0;
        Some(commands)
    }

    /// What is left for the next owner, which begins with a command of its own.
    pub fn into_unproposed(mut self) -> impl Iterator<Item = Vec<u8>> {
        if let Some(first) = self.entries.front_mut() {
            first.commands.drain(..self.opening_bytes);
        }
        self.entries.into_iter().map(|it| it.commands)
    }

    /// An entry that was no draft has been proposed.
    pub fn note_other_proposal(&mut self) {
        self.proposed.push_back((0, 0));
    }

    /// The oldest entry that was proposed has been applied. Returns its work.
    pub fn note_applied(&mut self) -> usize {
        let (work, count) = self.proposed.pop_front().unwrap_or_default();
        self.done += work;
        self.commands -= count;
        work
    }

    /// How many commands have been taken, and not yet applied.
    pub fn commands(&self) -> usize {
        self.commands
    }

    /// That of the last command that it has taken. They count from 1.
    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    /// Whether the command with this `number` has been applied.
    pub fn have_applied(&self, number: u64) -> bool {
        number <= self.last_number - self.commands as u64
    }

    /// Whether a client is waiting for any of the drafts.
    pub fn is_awaited(&self) -> bool {
        self.entries.iter().any(|it| it.is_awaited)
    }

    /// Whether a client is waiting for any entry that has yet to be applied. After a recovery, mirrors wait in most regions.
    pub fn has_client(&self) -> bool {
        !self.have_applied(self.last_of_client)
    }

    /// The work that has been taken on, and is not done.
    pub fn backlog(&self) -> usize {
        self.taken - self.done
    }
}

#[cfg(test)]
mod tests;
