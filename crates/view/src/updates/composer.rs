//! Turns what a row wants of one [list](crate::updates::lists) into a [script](crate::updates::script).
//!
//! Nearly every object is *ordinary*: it has a track, is public, is moving, and has no new data. Those go straight through.

use meridian_index::{Counter, Key, SEATS, Seats, accelerated, each_seat};
use meridian_protocol::frame::Piece;

use crate::{
    Step, View,
    records::Age,
    updates::{
        lists::Entry,
        plans::Plans,
        script::{BATCH, Pen, Script},
        tracks::{Symbol, Symbols, Wanted, few_steps},
    },
};

/// An object that some seats are owed, or have in a list.
#[derive(Clone, Copy, Debug, Default)]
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

/// The numbers of a batch's tracks, or ones that none has.
type Numbers = [u32; BATCH];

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
        wanted.begin(self.symbols);
        let (mut counter, mut count) = (Counter::default(), 0);
        accelerated(
            #[inline(always)]
            || {
                let mut later = wants.chunks(BATCH);
                let mut next = self.scout(later.next().unwrap_or_default());
                for batch in wants.chunks(BATCH) {
                    self.expect_insertions(batch, &next);
                    let tracks =
                        std::mem::replace(&mut next, self.scout(later.next().unwrap_or_default()));
                    let (entries, mut updated) = (&mut entries[count..][..BATCH], [0; BATCH]);
                    let mut listed = 0;
                    script.add(
                        #[inline(always)]
                        |pen| {
                            for ((want, &track), updated) in
                                batch.iter().zip(&tracks).zip(&mut updated)
                            {
                                let memory = (&mut *plain, &mut *wanted, &mut *insertion);
                                let outcome = self.speak_of(want, track as usize, pen, memory);
                                let (slot, key, seats) = (want.slot, want.key, outcome.listed);
                                entries[listed % BATCH] = Entry { slot, key, seats };
                                listed += usize::from(seats != 0);
                                *updated = outcome.updated;
                            }
                        },
                    );
                    count += listed;
                    counter.add(&updated[..batch.len()]);
                }
            },
        );
        self.symbols.retain(wanted);
        (&entries[..count], counter.counts())
    }

    /// Finds a batch's tracks, and sends for their symbols.
    #[inline(always)]
    fn scout(&self, batch: &[Want]) -> Numbers {
        let mut tracks = [u32::MAX; BATCH];
        for (track, want) in tracks.iter_mut().zip(batch) {
            *track = self.symbols.find(want.key).map_or(u32::MAX, |it| it as u32);
            self.symbols.expect_symbol(*track as usize);
        }
        tracks
    }

    /// Sends for what its likely insertions will need.
    #[inline(always)]
    fn expect_insertions(&self, batch: &[Want], tracks: &Numbers) {
        let is_novel = |want: &Want| want.paid & self.takers & !want.staying != 0;
        let novel = batch.iter().rfold(0, |all, want| all << 1 | u64::from(is_novel(want)));
        for at in each_seat(novel) {
            self.symbols.expect_insertion((tracks[at % BATCH] as usize, batch[at].key), self.view);
        }
    }

    #[inline(always)]
    fn speak_of(
        &self,
        want: &Want,
        track: usize,
        pen: &mut Pen,
        (plain, wanted, room): (&mut Plain, &mut Wanted, &mut Vec<Piece>),
    ) -> Outcome {
        let (&Want { key, paid, aged, had, staying, .. }, symbols) = (want, self.symbols);
        let mut newcomer = None;
        let (symbol, kept, takers, updated) = match symbols.get(track) {
            Some(it) if it.is_ordinary() && it.data_steps >= self.aged_steps => {
                (it, staying, self.takers, paid & self.takers)
            }
            found => {
                std::hint::cold_path();
                let symbol = match found {
                    Some(symbol) => symbol,
                    None if paid & self.takers | had == 0 => {
                        plain.add(key, paid, aged);
                        return Outcome { listed: 0, updated: 0 };
                    }
                    None => &newcomer.insert(symbols.begin(key, self.view)).0,
                };
                let (takers, updated) = self.seats_for(symbol, want);
                (symbol, if symbol.count > 0 { staying & takers } else { 0 }, takers, updated)
            }
        };
        let (symbol, inserted) = (*symbol, paid & takers & !kept);
        pen.carry_on(kept, symbols.pieces(&symbol), symbol.is_change);
        if inserted != 0 {
            let age = self.ages[usize::from(aged & inserted != 0)];
            let own = newcomer.as_ref().map(|(_, it)| &it.predictor);
            let subject = (track, key, &symbol);
            pen.insert(inserted, symbols.insertion(subject, own, age, self.view, room));
        }
        pen.remove(had & !kept);
        if paid != updated {
            std::hint::cold_path();
            plain.add(key, paid & !updated, aged);
        }
        let listed = kept | inserted;
        match newcomer {
            None => wanted.keep_if(track, listed != 0),
            Some((_, newcomer)) if listed != 0 => wanted.adopt(newcomer),
            Some(_) => {}
        }
        Outcome { listed, updated }
    }

    /// For an object that isn't ordinary: the seats that may have it in the list, and those to which that is an update.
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
