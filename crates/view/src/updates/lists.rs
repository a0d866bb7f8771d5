//! Clients' lists of moving objects, whose updates name no object and say only what a predictor didn't expect.
//!
//! A district has one predictor for each object in each list, its [track](crate::updates::tracks). So a change is encoded once, and a
//! client's copy of the predictor stays right for as long as the client gets every turn of that list. Such a client
//! *follows* the list. Any other has the list emptied at its next turn of it. That one rule covers missed
//! turns, changes of neighbourhood and new views, since nothing but a list's own turns touches a predictor.
//!
//! A list is in the order of slots. The near list has a turn in every tick, and [the others](crate::ration::rota) less often.

use meridian_index::{Exchange, Key, LOTS, Seats, prefetch};
use meridian_protocol::frame::LISTS;

use crate::{
    Step,
    updates::{
        script::Script,
        tracks::{SharedTracks, Symbols},
    },
};

/// The lists' numbers. Each lot has one, from the first on.
pub(crate) const NEAR: u8 = 0;
pub(crate) const LARGEST: u8 = 1;
pub(crate) const SWEPT: u8 = 2;
pub(crate) const FIRST_LOT: u8 = 3;
pub(crate) const LIST_COUNT: u8 = FIRST_LOT + LOTS;
const _: () = assert!(LIST_COUNT as usize <= LISTS);

/// An insertion costs about twice a plain update. So a list that is mostly insertions for so many turns in
/// a row has a rest. That is so of the nearest in a crowd on one spot.
const MOST_CHURNING_TURNS: u8 = 4;
const REST_STEPS: Step = 500;

/// The processor finds the rest of a longer list by itself.
const FETCHED_ENTRIES: usize = 256;

/// An object in a list, and the seats that have it there.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub(crate) struct Entry {
    pub slot: u32,
    /// The slot may pass to another object between two turns.
    pub key: Key,
    pub seats: Seats,
}

impl Entry {
    /// It comes after all others.
    pub const END: Self = Self { slot: u32::MAX, key: 0, seats: 0 };
}

/// One list, as the clients of a row have it.
#[derive(Debug, Default)]
pub(crate) struct List {
    /// By rising slot, and then [the end](Entry::END), unless it has had no turn. Only the followers' bits count.
    entries: Vec<Entry>,
    followers: Seats,
    /// The step of its last turn in this row.
    turn: Step,
    churning_turns: u8,
    rests_until: Step,
}

impl List {
    /// Has all its followers start again if it has a slot that is gone, since the cell has only so many now.
    /// An entry whose slot has merely passed to another object is taken out by itself.
    pub fn fit_to(&mut self, slot_count: usize) {
        if self.entries().0.last().is_some_and(|last| last.slot as usize >= slot_count) {
            self.followers = 0;
        }
    }

    /// Begins a turn. Of the `willing` seats it is for those that follow the list, or `may_start` to.
    pub fn begin_turn(&mut self, symbols: &Symbols, [willing, may_start]: [Seats; 2]) -> Seats {
        let [turn_before, turn] = symbols.turns();
        let willing = if turn < self.rests_until { 0 } else { willing };
        self.followers &= if self.turn == turn_before { willing } else { 0 };
        self.turn = turn;
        self.followers | willing & may_start
    }

    /// A hint that its turn is coming.
    pub fn prefetch(&self) {
        prefetch(&self.entries[..self.entries.len().min(FETCHED_ENTRIES)]);
    }

    /// Its entries, and the seats whose bits in those count.
    fn entries(&self) -> (&[Entry], Seats) {
        let (entries, followers) = self.entries_and_end();
        (&entries[..entries.len() - 1], followers)
    }

    /// The same, with [`Entry::END`] after them.
    pub fn entries_and_end(&self) -> (&[Entry], Seats) {
        (if self.followers == 0 { &[Entry::END] } else { &self.entries }, self.followers)
    }

    /// Ends the turn, which has left the clients that get `script` with these `entries`, and brings them so many `updates`.
    pub fn end_turn(&mut self, script: &mut Script, entries: &[Entry], updates: u32) {
        self.set_entries(entries);
        self.followers |= script.seal(self.followers);
        let is_churning = 2 * script.insertions() > updates;
        self.churning_turns = if is_churning { self.churning_turns + 1 } else { 0 };
        if self.churning_turns == MOST_CHURNING_TURNS {
            (self.churning_turns, self.rests_until) = (0, self.turn + REST_STEPS);
        }
    }

    fn set_entries(&mut self, entries: &[Entry]) {
        let count = entries.len() + 1;
        if !(count..=2 * count + 16).contains(&self.entries.capacity()) {
            self.entries = Vec::with_capacity(count + count / 8);
        }
        self.entries.clear();
        self.entries.extend_from_slice(entries);
        self.entries.push(Entry::END);
    }

    pub fn lose_followers(&mut self, seats: Seats) {
        self.followers &= !seats;
    }

    /// Swaps some seats with the same list of another row.
    pub fn exchange(&mut self, other: &mut Self, exchange: Exchange) {
        let turn = self.turn.max(other.turn);
        for list in [&mut *self, &mut *other] {
            list.followers = if list.turn == turn { list.followers } else { 0 };
            list.turn = turn;
        }
        let (names, mut seats) = merge([self.entries(), other.entries()]);
        exchange.swap_all(seats.iter_mut());
        [self.followers, other.followers] = exchange.swapped([self.followers, other.followers]);
        let mut entries = vec![Entry::END; names.len()];
        for (side, list) in [self, other].into_iter().enumerate() {
            let mut count = 0;
            for (&(slot, key), seats) in names.iter().zip(&seats) {
                entries[count] = Entry { slot, key, seats: seats[side] };
                count += usize::from(seats[side] != 0);
            }
            list.set_entries(&entries[..count]);
        }
    }

    pub fn check_invariants(&self, occupied: Seats, tracks: &SharedTracks) {
        assert_eq!(self.followers & !occupied, 0, "a free seat follows no list");
        assert!(self.entries.is_sorted_by(|one, next| one.slot < next.slot), "a list is in order");
        let (turn, keys) = tracks.prospects();
        let is_tracked =
            |it: &Entry| it.seats & self.followers == 0 || keys.binary_search(&it.key).is_ok();
        assert!(self.turn != turn || self.entries.iter().all(is_tracked), "an entry has a track");
    }
}

/// The slot and the key of each entry of two lists that had the same turn, and its followers in either.
fn merge(lists: [(&[Entry], Seats); 2]) -> (Vec<(u32, Key)>, Vec<[Seats; 2]>) {
    let most = lists[0].0.len() + lists[1].0.len();
    let (mut names, mut seats, mut next) =
        (Vec::with_capacity(most), Vec::with_capacity(most), [0; 2]);
    while next[0] + next[1] < most {
        let heads = [0, 1].map(|side| lists[side].0.get(next[side]).unwrap_or(&Entry::END));
        let first = heads[usize::from(heads[1].slot < heads[0].slot)];
        names.push((first.slot, first.key));
        seats.push([0, 1].map(|side| {
            let has_it = heads[side].slot == first.slot;
            next[side] += usize::from(has_it);
            (heads[side].seats & lists[side].1) * Seats::from(has_it)
        }));
    }
    (names, seats)
}
