//! Turns what a row wants of one [list](crate::updates::lists) into a [script](crate::updates::script).
//!
//! Nearly every object is *ordinary*: it has a track, is public, is moving, and has no new data. Those go straight through.

use meridian_index::{Counter, Key, SEATS, Seats, accelerated, each_seat, prefetch};
use meridian_protocol::frame::{Piece, Predictor};

use crate::{
    Step, View,
    records::Age,
    updates::{
        lists::Entry,
        plans::Plans,
        script::{BATCH, Pen, Script},
        tracks::{Newcomer, Symbol, Symbols, Wanted, few_steps},
    },
};

/// An object that some seats are owed, or have in a list.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub(crate) struct Want {
    pub slot: u32,
    pub key: Key,
    /// They are sent its newest state now.
    pub paid: Seats,
    /// They may have been owed it at their last frames already.
    pub aged: Seats,
    /// They have an entry for it, and some of them would keep that.
    pub had: Seats,
    pub staying: Seats,
}

/// By seat, the objects for plain records: those that were up to date at its last frame, and the rest.
#[derive(Debug)]
pub(crate) struct Plain(pub [[Vec<Key>; 2]; SEATS]);

impl Default for Plain {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Default::default()))
    }
}

impl Plain {
    #[inline(always)]
    pub fn add(&mut self, key: Key, seats: Seats, aged: Seats) {
        for seat in each_seat(seats) {
            self.0[seat % SEATS][(aged >> seat & 1) as usize].push(key);
        }
    }
}

/// Working memory.
#[derive(Debug, Default)]
pub(crate) struct Notes {
    /// The list as it will be.
    entries: Vec<Entry>,
    wanted: Wanted,
    insertion: Vec<Piece>,
}

/// What becomes of one want.
struct Outcome {
    /// They now have an entry for it.
    listed: Seats,
    /// To them a symbol is an update.
    updated: Seats,
}

/// What is known of a batch of wants before its turn.
struct Scouting {
    /// The numbers of their tracks, or ones that none has.
    tracks: [u32; BATCH],
    /// One bit for each that is likely to need an insertion.
    novel: u64,
}

/// What only the wants that aren't ordinary need.
type Memory<'m> = (&'m mut Plain, &'m mut Vec<Newcomer>, &'m mut Vec<Piece>);

pub(crate) struct Composer<'a> {
    view: &'a View,
    plans: &'a Plans,
    symbols: &'a Symbols,
    /// The seats that take the list's turn, and those that may not know what it does of private objects.
    takers: Seats,
    uncleared: Seats,
    /// How old the states of fresh and of aged objects may be, and the latter in steps.
    ages: [Age; 2],
    aged_steps: u32,
}

impl<'a> Composer<'a> {
    /// The packing seats' fresh and aged objects have all been current `since` two steps.
    pub fn new(
        view: &'a View,
        (plans, since): (&'a Plans, [Step; 2]),
        takers: Seats,
        symbols: &'a Symbols,
    ) -> Self {
        let uncleared = symbols.uncleared(&plans.clearances) | plans.newly_granted;
        let ages = since.map(|since| view.records.age(view.now - since));
        let aged_steps = few_steps(view.now - since[1]);
        Self { view, plans, symbols, takers, uncleared, ages, aged_steps }
    }

    /// Returns the list's new entries, and by seat how many updates the script brings.
    #[inline(never)]
    pub fn compose<'n>(
        &self,
        wants: &[Want],
        (script, plain): (&mut Script, &mut Plain),
        notes: &'n mut Notes,
    ) -> (&'n [Entry], [u32; SEATS]) {
        let Notes { entries, wanted, insertion } = notes;
        entries.resize(entries.len().max(wants.len() + BATCH), Entry::END);
        let ((kept, newcomers), mut counter) = (wanted.begin(self.symbols), Counter::default());
        let mut memory = (plain, newcomers, insertion);
        let count = accelerated(
            #[inline(always)]
            || {
                let (mut later, mut count) = (wants.chunks(BATCH), 0);
                let mut next = self.scout(later.next().unwrap_or_default());
                for batch in wants.chunks(BATCH) {
                    for at in each_seat(next.novel) {
                        let track = (next.tracks[at % BATCH] as usize, batch[at].key);
                        self.symbols.expect_encoding(track, self.view);
                    }
                    let tracks = next.tracks;
                    next = self.scout(later.next().unwrap_or_default());
                    let entries = entries[count..].first_chunk_mut().expect("there is room");
                    let mut updated = [0; BATCH];
                    count += script.add(
                        #[inline(always)]
                        |pen| {
                            let results = (entries, &mut updated, &mut *kept);
                            self.speak_of_all((batch, &tracks), pen, results, &mut memory)
                        },
                    );
                    counter.add(&updated[..batch.len()]);
                }
                count
            },
        );
        self.symbols.retain(wanted);
        (&entries[..count], counter.counts())
    }

    /// Finds a batch's tracks, and sends for their symbols.
    #[inline(always)]
    fn scout(&self, batch: &[Want]) -> Scouting {
        let (mut tracks, mut novel) = ([u32::MAX; BATCH], 0);
        let (find, all, takers) = (self.symbols.finder(), self.symbols.all(), self.takers);
        for (at, (track, want)) in tracks.iter_mut().zip(batch).enumerate() {
            *track = find(want.key);
            all.get(*track as usize).into_iter().for_each(prefetch);
            novel |= u64::from(want.paid & takers & !want.staying != 0) << at;
        }
        each_seat(novel).for_each(|at| self.symbols.expect_insertion(tracks[at % BATCH] as usize));
        Scouting { tracks, novel }
    }

    /// Leaves a batch's entries, the seats to which each symbol is an update, and which tracks are kept. Returns
    /// how many entries there are.
    #[inline(always)]
    fn speak_of_all(
        &self,
        (batch, tracks): (&[Want], &[u32; BATCH]),
        pen: &mut Pen,
        (entries, updated, kept): (&mut [Entry; BATCH], &mut [Seats; BATCH], &mut [bool]),
        memory: &mut Memory,
    ) -> usize {
        let (all, takers, aged_steps) = (self.symbols.all(), self.takers, self.aged_steps);
        let (kept, mut count) = (&mut kept[..all.len()], 0);
        for ((want, &track), updated) in batch.iter().zip(tracks).zip(updated) {
            let (&Want { slot, key, paid, had, staying, .. }, track) = (want, track as usize);
            let listed = match all.get(track) {
                Some(symbol)
                    if symbol.is_ordinary
                        && symbol.data_steps >= aged_steps
                        && paid & !takers == 0 =>
                {
                    pen.carry_on(staying, symbol.few_pieces(), symbol.is_change);
                    if paid & !staying != 0 {
                        let subject = (track, symbol, None);
                        pen.lend(|pen| self.insert(paid & !staying, want, subject, pen, memory.2));
                    }
                    pen.remove(had & !staying);
                    kept[track] |= staying | paid != 0;
                    *updated = paid;
                    staying | paid
                }
                _ => {
                    let outcome = pen.lend(|pen| self.speak_of(want, track, pen, memory));
                    kept.get_mut(track).into_iter().for_each(|it| *it |= outcome.listed != 0);
                    *updated = outcome.updated;
                    outcome.listed
                }
            };
            entries[count % BATCH] = Entry { slot, key, seats: listed };
            count += usize::from(listed != 0);
        }
        count
    }

    /// The same for any want.
    #[inline(never)]
    fn speak_of(
        &self,
        want: &Want,
        track: usize,
        pen: &mut Pen,
        (plain, newcomers, room): &mut Memory,
    ) -> Outcome {
        let (&Want { key, paid, aged, had, staying, .. }, symbols) = (want, self.symbols);
        let mut newcomer = None;
        let symbol = match symbols.all().get(track) {
            Some(symbol) => *symbol,
            None if paid & self.takers | had == 0 => {
                plain.add(key, paid, aged);
                return Outcome { listed: 0, updated: 0 };
            }
            None => newcomer.insert(symbols.begin(key, self.view)).0,
        };
        let (takers, updated) = self.seats_for(&symbol, want);
        let kept = if symbol.count > 0 { staying & takers } else { 0 };
        let inserted = paid & takers & !kept;
        pen.carry_on(kept, symbols.pieces(&symbol), symbol.is_change);
        if inserted != 0 {
            let own = newcomer.as_ref().map(|(_, it)| &it.predictor);
            self.insert(inserted, want, (track, &symbol, own), pen, room);
        }
        pen.remove(had & !kept);
        plain.add(key, paid & !updated, aged);
        let listed = kept | inserted;
        newcomers.extend(newcomer.filter(|_| listed != 0).map(|(_, it)| it));
        Outcome { listed, updated }
    }

    /// Gives some seats a copy of a track, or of a newcomer's `own` predictor.
    #[inline(never)]
    fn insert(
        &self,
        seats: Seats,
        want: &Want,
        (track, symbol, own): (usize, &Symbol, Option<&Predictor>),
        pen: &mut Pen,
        room: &mut Vec<Piece>,
    ) {
        let (age, subject) =
            (self.ages[usize::from(want.aged & seats != 0)], (track, want.key, symbol));
        pen.insert(seats, self.symbols.insertion(subject, own, age, self.view, room));
    }

    /// The seats that may have an object in the list, and those to which that is an update.
    #[inline(always)]
    fn seats_for(&self, symbol: &Symbol, want: &Want) -> (Seats, Seats) {
        let takers = (self.takers & !(self.uncleared * Seats::from(symbol.is_private)))
            * Seats::from(symbol.is_moving);
        let mut updated = want.paid & takers;
        // New data needs a record, and then the symbol is no news.
        if symbol.data_steps < self.aged_steps && updated != 0 {
            let step = self.view.now - Step::from(symbol.data_steps);
            updated &= !self.plans.lacking_data(step, want.aged);
        }
        (takers, updated)
    }
}
