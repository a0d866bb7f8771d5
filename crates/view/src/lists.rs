//! Clients' lists of moving objects, whose updates name no object and say only what a predictor didn't expect.
//!
//! A neighbourhood has one predictor for each object in each list, its *track*. So a change is encoded once, and a
//! client's copy of the predictor stays right for as long as the client gets every turn of that list. Such a client
//! *follows* the list. Any other has the list emptied at its next turn of it. That one rule covers missed
//! turns, changes of neighbourhood and new views, since nothing but a list's own turns touches a predictor.
//!
//! A list is in the order of slots. The near list has a turn in every tick, and [the others](crate::rota) less often.

use meridian_index::{Exchange, Index, Key, LOTS, Seat, Seats, Slot, prefetch, select};
use meridian_protocol::frame::{LISTS, Piece, Predictor, Turns};
use meridian_world::{Layer, Object};

use crate::{Step, clearance::Clearance, objects::Objects};

/// The lists' numbers. Each lot has one, from the first on.
pub(crate) const NEAR: u8 = 0;
pub(crate) const LARGEST: u8 = 1;
pub(crate) const SWEPT: u8 = 2;
pub(crate) const FIRST_LOT: u8 = 3;
const _: () = assert!((FIRST_LOT + LOTS) as usize <= LISTS);

/// An object that has stood still for longer is cheaper out of a list than in it.
pub(crate) const IDLE_STEPS: Step = 60;
/// So whether it has an entry tells of changes that are up to so old.
const PACE_MEMORY_STEPS: Step = 2 * IDLE_STEPS;
/// An insertion costs about twice a plain update. So a list that is mostly insertions for so many turns in
/// a row has a rest. That is so of the nearest in a crowd on one spot.
const MOST_CHURNING_TURNS: u8 = 4;
const REST_STEPS: Step = 500;
/// How many tracks ahead of its use an object is fetched.
const AHEAD: usize = 16;

/// The processor finds the rest of a longer list by itself.
const FETCHED_ENTRIES: usize = 128;

/// One list, as the clients of a row have it.
#[derive(Debug, Default)]
pub(crate) struct List {
    /// By rising slot, the seats that have each entry. Only the followers' bits count.
    entries: Vec<(Slot, Seats)>,
    followers: Seats,
    /// The step of its last turn in this row.
    turn: Step,
    churning_turns: u8,
    rests_until: Step,
}

impl List {
    /// Begins a turn. Of the `willing` seats it is for those that follow the list, or `may_start` to.
    pub fn begin_turn(&mut self, tracks: &Tracks, [willing, may_start]: [Seats; 2]) -> Seats {
        let willing = if tracks.turn < self.rests_until { 0 } else { willing };
        self.followers &= if self.turn == tracks.turn_before { willing } else { 0 };
        self.turn = tracks.turn;
        self.followers | willing & may_start
    }

    /// A hint that its turn is coming.
    pub fn prefetch(&self) {
        prefetch(&self.entries[..self.entries.len().min(FETCHED_ENTRIES)]);
    }

    /// Its entries, each with the followers that have it.
    pub fn entries(&self) -> impl Iterator<Item = (Slot, Seats)> {
        let entries = if self.followers == 0 { &[] } else { self.entries.as_slice() };
        entries.iter().map(|&(slot, seats)| (slot, seats & self.followers))
    }

    /// Ends the turn, which has left the clients that get `script` with its entries, and brings them so many `updates`.
    pub fn end_turn(&mut self, script: &mut Script, updates: u32) {
        self.entries.clone_from(&script.entries);
        self.entries.shrink_to(2 * self.entries.len());
        script.restarters = script.audience & !self.followers;
        self.followers |= script.audience;
        let is_churning = 2 * script.insertions > updates;
        self.churning_turns = if is_churning { self.churning_turns + 1 } else { 0 };
        if self.churning_turns == MOST_CHURNING_TURNS {
            (self.churning_turns, self.rests_until) = (0, self.turn + REST_STEPS);
        }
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
        let (mine, theirs) = (self.entries(), other.entries());
        let both =
            mine.map(|(slot, it)| (slot, [it, 0])).chain(theirs.map(|(slot, it)| (slot, [0, it])));
        let mut both = Vec::from_iter(both);
        // This sort merges the two runs.
        both.sort_by_key(|&(slot, _)| slot);
        both.dedup_by(|next, kept| {
            kept.1[1] |= if next.0 == kept.0 { next.1[1] } else { 0 };
            next.0 == kept.0
        });
        exchange.swap_all(both.iter_mut().map(|(_, seats)| seats));
        [self.followers, other.followers] = exchange.swapped([self.followers, other.followers]);
        for (side, list) in [self, other].into_iter().enumerate() {
            let own = both.iter().map(|&(slot, seats)| (slot, seats[side]));
            list.entries = own.filter(|&(_, seats)| seats != 0).collect();
        }
    }

    pub fn check_invariants(&self, occupied: Seats, tracks: &Tracks) {
        assert_eq!(self.followers & !occupied, 0, "a free seat follows no list");
        assert!(self.entries.is_sorted_by(|one, next| one.0 < next.0), "a list is in order");
        let mut slots = Vec::from_iter(tracks.names.iter().map(|name| name.slot as Slot));
        slots.sort_unstable();
        let is_tracked = |(slot, seats)| seats == 0 || slots.binary_search(&slot).is_ok();
        assert!(self.turn != tracks.turn || self.entries().all(is_tracked), "an entry has a track");
    }
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Track(Predictor);

/// A neighbourhood's predictors for one list: those that its last turn needed, in no particular order.
#[derive(Debug, Default)]
pub(crate) struct Tracks {
    tracks: Vec<Track>,
    names: Vec<Name>,
    /// The steps of the list's last two turns.
    turn: Step,
    turn_before: Step,
    /// The turn in which all tracks of private objects last began again, and the step from which they next will.
    private_since: Step,
    private_until: Option<Step>,
}

/// What a track follows. It has only been given states that were seen on this layer.
#[derive(Clone, Copy, Debug)]
struct Name {
    slot: u32,
    key: Key,
    layer: Layer,
}

/// What one turn says of an object, to all who have it in the list.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Symbol {
    /// Its first two pieces, which are nearly always all. It has none if the track has only just begun, so that
    /// no client has a copy.
    first: [Piece; 2],
    /// Where all its pieces are.
    start: u32,
    count: u8,
    is_wanted: bool,
    is_change: bool,
    /// Whether the object is worth an entry.
    pub is_moving: bool,
    pub is_private: bool,
    /// When its data last changed, which no symbol tells of.
    pub data_changed: Step,
}

impl Symbol {
    pub fn is_for_followers(&self) -> bool {
        self.count > 0
    }
}

/// The symbols of one list's turn in a neighbourhood. Each is encoded when the first row wants it.
#[derive(Debug, Default)]
pub(crate) struct Encoder {
    /// By slot, the number of its track. One that the track's name doesn't confirm is left over from another list.
    numbers: Vec<u32>,
    /// By track.
    symbols: Vec<Symbol>,
    pieces: Vec<Piece>,
    /// The tracks that are wanted and not yet encoded, each with whether it can carry on.
    pending: Vec<(u32, bool)>,
}

impl Encoder {
    pub fn begin_turn(&mut self, tracks: &mut Tracks, now: Step) {
        tracks.turn_before = std::mem::replace(&mut tracks.turn, now);
        if tracks.private_until.take_if(|until| *until <= now).is_some() || tracks.names.is_empty()
        {
            tracks.private_since = now;
        }
        for (name, number) in tracks.names.iter().zip(0..) {
            *self.number_of(name.slot as Slot) = number;
        }
        self.pieces.clear();
        self.symbols.clear();
        self.symbols.resize(tracks.names.len(), Symbol::default());
    }

    #[inline(always)]
    fn number_of(&mut self, slot: Slot) -> &mut u32 {
        if self.numbers.len() <= slot {
            self.numbers.resize(slot + slot / 8 + 1, 0);
        }
        &mut self.numbers[slot]
    }

    /// A hint that the symbol for `slot` is about to be asked for.
    #[inline(always)]
    pub fn expect(&self, tracks: &Tracks, slot: Slot) {
        let number = self.numbers.get(slot).map_or(0, |&it| it as usize);
        if let Some((name, symbol)) = tracks.names.get(number).zip(self.symbols.get(number)) {
            prefetch(name);
            prefetch(&symbol.is_wanted);
        }
    }

    /// Asks for the symbol of the object `key` in `slot`. Returns the number of its track.
    #[inline(always)]
    pub fn want(&mut self, tracks: &mut Tracks, slot: Slot, key: Key) -> u32 {
        let mut number = *self.number_of(slot);
        let old_key =
            tracks.names.get(number as usize).filter(|it| it.slot as Slot == slot).map(|it| it.key);
        if old_key.is_none() {
            number = tracks.names.len() as u32;
            self.numbers[slot] = number;
            tracks.names.push(Name { slot: slot as u32, key, layer: Layer::PUBLIC });
            tracks.tracks.push(Track::default());
            self.symbols.push(Symbol::default());
        }
        if !std::mem::replace(&mut self.symbols[number as usize].is_wanted, true) {
            tracks.names[number as usize].key = key;
            self.pending.push((number, old_key == Some(key)));
        }
        number
    }

    /// Encodes the symbols that have been asked for.
    pub fn encode(&mut self, tracks: &mut Tracks, objects: &Objects, index: &Index) {
        let Tracks { tracks, names, turn, turn_before, private_since, .. } = tracks;
        let idle_steps = IDLE_STEPS.max(2 * (*turn - *turn_before).min(8 * IDLE_STEPS));
        let fetch = |tracks: &[Track], names: &[Name], &(number, _): &(u32, bool)| {
            objects.prefetch(names[number as usize].key);
            prefetch(&tracks[number as usize]);
        };
        self.pending.iter().take(AHEAD).for_each(|it| fetch(tracks, names, it));
        for (at, &(number, carries_on)) in self.pending.iter().enumerate() {
            if let Some(later) = self.pending.get(at + AHEAD) {
                fetch(tracks, names, later);
            }
            let name = &mut names[number as usize];
            let (key, layer) = (name.key, index.layer(name.key));
            let is_private = layer != Layer::PUBLIC;
            let (entry, start) = (objects.entry(key), self.pieces.len());
            // An insertion copies all that a predictor has learnt.
            let carries_on = std::mem::replace(&mut name.layer, layer) == layer
                && carries_on
                && !(is_private && private_since == turn);
            let (Object { version, pose, .. }, Track(predictor)) =
                (&entry.object, &mut tracks[number as usize]);
            // A forced recovery can give a version another pose, and a key can pass to another object.
            let is_change =
                if carries_on && (predictor.version() != *version || predictor.pose() == *pose) {
                    predictor.encode(*version, pose, &mut self.pieces)
                } else {
                    *predictor = Predictor::new(*version, pose);
                    false
                };
            let piece = |at| self.pieces.get(start + at).copied().unwrap_or_default();
            self.symbols[number as usize] = Symbol {
                first: [piece(0), piece(1)],
                start: start as u32,
                count: (self.pieces.len() - start) as u8,
                is_wanted: true,
                is_change,
                is_private,
                is_moving: entry.history.is_moving() && *turn - entry.history.changed <= idle_steps,
                data_changed: entry.history.data_changed,
            };
        }
        self.pending.clear();
    }

    #[inline(always)]
    pub fn symbol(&self, track: u32) -> &Symbol {
        &self.symbols[track as usize]
    }

    /// Drops the tracks that no row has wanted.
    pub fn end_turn(&mut self, Tracks { tracks, names, .. }: &mut Tracks) {
        for number in (0..names.len()).rev().filter(|&it| !self.symbols[it].is_wanted) {
            tracks.swap_remove(number);
            names.swap_remove(number);
        }
        tracks.shrink_to(2 * names.len());
        names.shrink_to(2 * names.len());
    }
}

impl Tracks {
    /// A hint that its turn is coming.
    pub fn prefetch(&self) {
        prefetch(&self.names[..self.names.len().min(2 * FETCHED_ENTRIES)]);
    }

    /// The seats that may not know all that the tracks of private objects do. Those soon begin again for them.
    pub fn uncleared(&mut self, clearances: &[(Seat, Clearance)]) -> Seats {
        let mut seats = 0;
        for &(seat, clearance) in clearances {
            if !clearance.covers(self.private_since.saturating_sub(PACE_MEMORY_STEPS)) {
                seats |= 1 << seat;
                if clearance != Clearance::Passenger {
                    self.private_until.get_or_insert(self.turn + PACE_MEMORY_STEPS + 1);
                }
            }
        }
        seats
    }

    pub fn predictor(&self, track: u32) -> &Predictor {
        &self.tracks[track as usize].0
    }
}

/// One turn of a list for a whole row: pieces of symbols, each with the seats that get it.
#[derive(Debug, Default)]
pub(crate) struct Script {
    list: u8,
    pieces: Vec<Piece>,
    seats: Vec<Seats>,
    /// The seats whose lists it changes, and those of them that must empty theirs first. No other need be sent it.
    audience: Seats,
    restarters: Seats,
    /// The list as it will be.
    entries: Vec<(Slot, Seats)>,
    /// How many entries are new, over all seats.
    insertions: u32,
}

impl Script {
    pub fn begin(&mut self, list: u8) {
        self.pieces.clear();
        self.seats.clear();
        self.entries.clear();
        (self.list, self.audience, self.insertions) = (list, 0, 0);
    }

    /// Takes these seats' next entry on to its symbol.
    #[inline(always)]
    pub fn carry_on(&mut self, seats: Seats, symbol: &Symbol, encoder: &Encoder) {
        self.audience |= seats * Seats::from(symbol.is_change);
        if symbol.count > 2 {
            self.pieces.extend(&encoder.pieces[symbol.start as usize..][..symbol.count.into()]);
            return self.seats.resize(self.pieces.len(), seats);
        }
        self.push(seats, symbol.first, symbol.count.into());
    }

    /// Takes these seats' next entry out.
    #[inline(always)]
    pub fn remove(&mut self, seats: Seats) {
        self.audience |= seats;
        self.push(seats, [Piece::REMOVE; 2], 1);
    }

    /// Adds the first so many `pieces`, unless they are for nobody. No processor could guess either.
    #[inline(always)]
    fn push(&mut self, seats: Seats, pieces: [Piece; 2], count: usize) {
        let length = self.pieces.len() + count * usize::from(seats != 0);
        self.pieces.extend_from_slice(&pieces);
        self.seats.extend_from_slice(&[seats; 2]);
        self.pieces.truncate(length);
        self.seats.truncate(length);
    }

    /// Gives these seats the entry that `insertion` appends the pieces of.
    pub fn insert(&mut self, seats: Seats, insertion: impl FnOnce(&mut Vec<Piece>)) {
        insertion(&mut self.pieces);
        self.seats.resize(self.pieces.len(), seats);
        self.audience |= seats;
        self.insertions += seats.count_ones();
    }

    /// Notes which seats now have `slot` in the list.
    #[inline(always)]
    pub fn note_entry(&mut self, slot: Slot, seats: Seats) {
        if seats != 0 {
            self.entries.push((slot, seats));
        }
    }

    pub fn is_for(&self, seat: Seat) -> bool {
        self.audience >> seat & 1 == 1
    }

    /// Appends one seat's turn, if it has one.
    #[inline]
    pub fn write(&self, seat: Seat, turns: &mut Turns, room: &mut Vec<Piece>) {
        if self.is_for(seat) {
            turns.begin(self.list, self.restarters >> seat & 1 == 1);
            turns.extend(select(seat, (&self.seats, &self.pieces), room));
            turns.end();
        }
    }
}
