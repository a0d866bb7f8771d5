//! The predictors of one [list](crate::updates::lists), which all the rows of a [district](crate::seating::districts) share.
//!
//! An object's predictor is its *track*. The first row to take the list's turn moves every track on, in one pass, since
//! nearly all that were wanted in the last turn are wanted again. From then on rows only read, on any threads.
//!
//! Tracks are in the order of their keys, as objects and most of a cell's slots are. So that pass and each row's read
//! memory from front to back, which in a virtual machine is several times as fast as jumping about.
//!
//! A track begins from nothing but its object's state. So rows that need a new one can each make the same. Only when
//! thousands start to move at once does the first row begin those for all.

use std::sync::{Mutex, OnceLock};

use meridian_index::{Candidates, Key, Mask, Seat, Seats, accelerated, prefetch};
use meridian_protocol::frame::{Drift, Piece, Predictor};
use meridian_world::{Layer, Object};

use crate::{
    Step, UNPOISONED, View,
    clearance::Clearance,
    key_set::mask_of,
    records::Age,
    updates::{lists::NEAR, script::Pieces},
};

/// An object that has stood still for longer is cheaper out of a list than in it.
pub(crate) const IDLE_STEPS: Step = 60;
/// So whether it has an entry tells of changes that are up to so old.
const PACE_MEMORY_STEPS: Step = 2 * IDLE_STEPS;
/// In a list whose turns are far apart, it stays for so many of those.
const IDLE_TURNS: Step = 12;
/// How many tracks ahead of its use an object is fetched.
const AHEAD: usize = 12;
/// So many more objects than there are tracks are a *rush*, for which rows share the tracks and insertions that they begin.
const RUSH: usize = 1024;

/// One list's tracks, between turns or in one.
#[derive(Debug, Default)]
pub(crate) struct SharedTracks {
    resting: Mutex<Tracks>,
    open: OnceLock<Symbols>,
}

/// The memory of turns that are over.
#[derive(Debug, Default)]
pub(crate) struct SpareTables(Mutex<Vec<Table>>);

impl SharedTracks {
    /// The symbols of this step's turn, which is taken now if need be, by a row that is `likely` to want these slots.
    pub fn open(&self, list: u8, likely: Option<(&Mask, Candidates)>, view: &View) -> &Symbols {
        self.open.get_or_init(|| {
            let mut tracks = std::mem::take(&mut *self.resting.lock().expect(UNPOISONED));
            let spares = view.neighbourhoods.spares();
            let mut table = spares.0.lock().expect(UNPOISONED).pop().unwrap_or_default();
            tracks.renew(view.now);
            let rush = likely.filter(|(slots, _)| slots.len() > tracks.subjects.len() + RUSH);
            if let Some((slots, candidates)) = rush {
                tracks.begin_all(slots.iter().map(|slot| candidates.key(slot)), view);
            }
            accelerated(
                #[inline(always)]
                || tracks.encode(&mut table, view),
            );
            table.insertions.clear();
            if list != NEAR || rush.is_some() {
                table.insertions.resize_with(table.symbols.len(), OnceLock::new);
            }
            Symbols { tracks, table }
        })
    }

    /// The step is over.
    pub fn close(&mut self, spares: &mut SpareTables) {
        if let Some(Symbols { tracks, table }) = self.open.take() {
            self.resting = Mutex::new(tracks);
            spares.0.get_mut().expect(UNPOISONED).push(table);
        }
    }

    /// The step of the last turn, and in rising order the keys that will have tracks in the next.
    pub fn prospects(&self) -> (Step, Vec<Key>) {
        let resting = self.resting.lock().expect(UNPOISONED);
        let tracks = self.open.get().map_or(&*resting, |symbols| &symbols.tracks);
        let wanted = tracks.wanted.lock().expect(UNPOISONED);
        let kept = tracks.subjects.iter().zip(&wanted.kept).filter(|(_, is_kept)| **is_kept);
        let mut keys = Vec::from_iter(kept.map(|(subject, _)| subject.key));
        keys.extend(wanted.newcomers.iter().map(|it| it.subject.key));
        keys.sort_unstable();
        (tracks.turn, keys)
    }
}

#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Track(Predictor);

/// Predictors, which stay where they are while their subjects are kept in order.
#[derive(Debug, Default)]
struct Shelves {
    tracks: Vec<Track>,
    free: Vec<u32>,
}

impl Shelves {
    fn insert(&mut self, track: Track) -> u32 {
        if let Some(shelf) = self.free.pop() {
            self.tracks[shelf as usize] = track;
            return shelf;
        } else if self.tracks.len() == self.tracks.capacity() {
            self.tracks.reserve_exact(self.tracks.len() / 4 + 16);
        }
        self.tracks.push(track);
        self.tracks.len() as u32 - 1
    }

    fn shrink_if_half_empty(&mut self, subjects: &mut [Subject]) {
        if self.free.len() > subjects.len() + 16 {
            let moved = subjects.iter_mut().zip(0..);
            let old = moved.map(|(it, shelf)| std::mem::replace(&mut it.shelf, shelf));
            let tracks = old.map(|shelf| self.tracks[shelf as usize]).collect();
            *self = Self { tracks, free: Vec::new() };
        }
    }
}

/// What a track follows, as of the last turn. An object that hasn't changed since need not be read.
#[derive(Clone, Copy, Debug)]
struct Subject {
    key: Key,
    shelf: u32,
    /// The track has only been given states that were seen on this layer.
    layer: Layer,
    /// For how long its pose has been as it is, or the most if it wasn't moving. And the same for its data.
    still_steps: u32,
    data_steps: u32,
}

impl Subject {
    #[inline(always)]
    fn read(key: Key, shelf: u32, view: &View) -> Self {
        let history = &view.objects.entry(key).history;
        let still_steps = if history.is_moving() { view.now - history.changed } else { Step::MAX };
        Self {
            key,
            shelf,
            layer: view.index.layer(key),
            still_steps: few_steps(still_steps),
            data_steps: few_steps(view.now - history.data_changed),
        }
    }

    /// Its symbol, which has so many pieces.
    #[inline(always)]
    fn symbol(self, idle_steps: u32, count: u8) -> Symbol {
        let is_private = self.layer != Layer::PUBLIC;
        // Changes of data keep an object moving, so they would tell of a move from any time before a grant.
        let is_telltale = is_private & (self.data_steps <= self.still_steps);
        let is_moving = (self.still_steps <= idle_steps) & !is_telltale;
        let is_ordinary = is_moving & !is_private & (1..=2).contains(&count);
        Symbol {
            shelf: self.shelf,
            data_steps: self.data_steps,
            count,
            is_ordinary,
            is_moving,
            is_private,
            ..Symbol::default()
        }
    }
}

#[inline(always)]
pub(crate) fn few_steps(steps: Step) -> u32 {
    steps.try_into().unwrap_or(u32::MAX)
}

/// A track that begins in this turn.
#[derive(Debug)]
pub(crate) struct Newcomer {
    subject: Subject,
    pub predictor: Predictor,
}

impl Newcomer {
    fn of(key: Key, view: &View) -> Self {
        let Object { version, ref pose, .. } = view.objects.entry(key).object;
        Self { subject: Subject::read(key, 0, view), predictor: Predictor::new(version, pose) }
    }
}

/// The tracks of which a turn has left any client with a copy.
#[derive(Debug, Default)]
pub(crate) struct Wanted {
    /// By number.
    kept: Vec<bool>,
    /// Several rows may have brought the same one.
    newcomers: Vec<Newcomer>,
}

impl Wanted {
    /// A row takes a turn, and so far wants none of its tracks. Returns where to say which it keeps, and which it adopts.
    pub fn begin(&mut self, symbols: &Symbols) -> (&mut [bool], &mut Vec<Newcomer>) {
        self.kept.clear();
        self.kept.resize(symbols.table.symbols.len(), false);
        (&mut self.kept, &mut self.newcomers)
    }
}

#[derive(Debug, Default)]
struct Tracks {
    /// By rising key. A track's *number* is its position here.
    subjects: Vec<Subject>,
    shelves: Shelves,
    wanted: Mutex<Wanted>,
    /// The steps of the list's last two turns.
    turn: Step,
    turn_before: Step,
    /// The turn in which all tracks of private objects last began again, and the step from which they next will.
    private_since: Step,
    private_until: OnceLock<Step>,
}

/// The pieces that give a copy of a track to clients whose states have some age, and their count.
///
/// In seconds, some seat of nearly every row comes to see an object. So the first row to need these leaves them for the rest.
type Insertion = (Age, [Piece; SHARED_PIECES], u8);
/// Hardly any insertion has more.
const SHARED_PIECES: usize = 5;

/// One turn's symbols.
#[derive(Debug, Default)]
struct Table {
    /// For each 64 keys: those that have tracks, and the number after the last.
    numbers: Vec<(u64, u32)>,
    /// By track.
    symbols: Vec<Symbol>,
    /// Of the symbols that have more than two.
    pieces: Vec<Piece>,
    /// By track, in a list whose turns are far apart, or in a rush.
    insertions: Vec<OnceLock<Insertion>>,
    /// The tracks whose objects must be read.
    stirring: Vec<u32>,
}

impl Tracks {
    /// Begins a turn, with just the tracks of which clients have copies.
    fn renew(&mut self, now: Step) {
        let Self { subjects, shelves, wanted, .. } = self;
        let Wanted { kept, newcomers } = wanted.get_mut().expect(UNPOISONED);
        let mut are_kept = kept.iter();
        let unwanted = subjects.extract_if(.., |_| are_kept.next() != Some(&true));
        shelves.free.extend(unwanted.map(|it| it.shelf));
        kept.clear();

        let newcomers = std::mem::take(newcomers);
        self.adopt(&newcomers);
        self.shelves.shrink_if_half_empty(&mut self.subjects);
        self.subjects.shrink_to(4 * self.subjects.len());

        self.turn_before = std::mem::replace(&mut self.turn, now);
        if self.private_until.get().is_some_and(|&until| until <= now) {
            (self.private_since, self.private_until) = (now, OnceLock::new());
        } else if self.subjects.is_empty() {
            self.private_since = now;
        }
    }

    fn adopt(&mut self, newcomers: &[Newcomer]) {
        let Self { subjects, shelves, .. } = self;
        let mut order = Vec::from_iter(newcomers.iter().map(|it| it.subject.key).zip(0_u32..));
        order.sort_unstable_by_key(|&(key, _)| key);
        order.dedup_by_key(|&mut (key, _)| key);
        let mut unmoved = subjects.len();
        subjects.extend(newcomers[..order.len()].iter().map(|it| it.subject));
        for (earlier, &(key, at)) in order.iter().enumerate().rev() {
            let Newcomer { subject, predictor } = newcomers[at as usize];
            while unmoved > 0 && subjects[unmoved - 1].key > key {
                subjects[unmoved + earlier] = subjects[unmoved - 1];
                unmoved -= 1;
            }
            subjects[unmoved + earlier] =
                Subject { shelf: shelves.insert(Track(predictor)), ..subject };
        }
    }

    /// Begins a track for each of these objects that has none, is public, and has changed since the last turn.
    ///
    /// So [`Self::sift`] has each read again. No client has a copy, since an object that is in a list has a track.
    fn begin_all(&mut self, keys: impl Iterator<Item = Key>, view: &View) {
        let tracked = mask_of(self.subjects.iter().map(|it| it.key));
        let is_edited = view.index.edited_within(self.turn - self.turn_before);
        let is_new = |&key: &Key| {
            is_edited(key)
                && view.index.layer(key) == Layer::PUBLIC
                && !tracked.contains(key as usize)
        };
        let keys = Vec::from_iter(keys.filter(is_new));
        let entries = keys.iter().zip(view.objects.entries(&keys, |&key| key));
        self.adopt(&Vec::from_iter(entries.map(|(&key, _)| Newcomer::of(key, view))));
    }

    fn idle_steps(&self) -> u32 {
        few_steps((IDLE_TURNS * (self.turn - self.turn_before)).clamp(IDLE_STEPS, 20 * IDLE_STEPS))
    }

    /// Gives every track the symbol for no change, and lists those for which that may be wrong.
    #[inline(never)]
    fn sift(&mut self, Table { numbers, symbols, stirring, .. }: &mut Table, view: &View) {
        let (elapsed, idle_steps) = (self.turn - self.turn_before, self.idle_steps());
        let (is_edited, is_private) = (view.index.edited_within(elapsed), view.index.privacy());
        let (elapsed, mut count) = (few_steps(elapsed), 0);
        stirring.resize(self.subjects.len(), 0);
        numbers.clear();
        numbers.resize(view.objects.key_count().div_ceil(64), (0, 0));
        symbols.resize(self.subjects.len(), Symbol::default());
        let (numbers, listed) = (numbers.as_mut_slice(), stirring.as_mut_slice());
        for ((subject, symbol), number) in self.subjects.iter_mut().zip(symbols).zip(0..) {
            subject.still_steps = subject.still_steps.saturating_add(elapsed);
            subject.data_steps = subject.data_steps.saturating_add(elapsed);
            let Subject { key, layer, .. } = *subject;
            // A private one is read anyway.
            let public = Subject { layer: Layer::PUBLIC, ..*subject };
            *symbol = Symbol { first: [Piece::UNCHANGED; 2], ..public.symbol(idle_steps, 1) };
            let (keys, end) = &mut numbers[key as usize / 64];
            (*keys, *end) = (*keys | 1 << (key % 64), number + 1);
            listed[count] = number;
            count += usize::from(is_edited(key) | (layer != Layer::PUBLIC) | is_private(key));
        }
        stirring.truncate(count);
    }

    #[inline(always)]
    fn encode(&mut self, table: &mut Table, view: &View) {
        self.sift(table, view);
        let (Table { symbols, pieces, stirring, .. }, idle_steps) = (table, self.idle_steps());
        let fetch = |tracks: &Self, &number: &u32| {
            let Subject { key, shelf, .. } = tracks.subjects[number as usize];
            view.objects.prefetch(key);
            prefetch(&tracks.shelves.tracks[shelf as usize]);
        };
        pieces.clear();
        stirring.iter().take(AHEAD).for_each(|it| fetch(self, it));
        for (at, &number) in stirring.iter().enumerate() {
            if let Some(later) = stirring.get(at + AHEAD) {
                fetch(self, later);
            }
            let (number, start) = (number as usize, pieces.len());
            let Subject { key, shelf, .. } = self.subjects[number];
            let subject = Subject::read(key, shelf, view);
            // An insertion copies all that a predictor has learnt.
            let carries_on = std::mem::replace(&mut self.subjects[number], subject).layer
                == subject.layer
                && (subject.layer == Layer::PUBLIC || self.private_since != self.turn);
            let Object { version, ref pose, .. } = view.objects.entry(key).object;
            let Track(predictor) = &mut self.shelves.tracks[shelf as usize];
            // A forced recovery can give a version another pose, and a key can pass to another object.
            let is_change =
                if carries_on && (predictor.version() != version || predictor.pose() == *pose) {
                    predictor.encode(version, pose, pieces)
                } else {
                    *predictor = Predictor::new(version, pose);
                    false
                };
            let own = &pieces[start..];
            let count = own.len() as u8;
            let first = match own {
                [] => [Piece::NONE; 2],
                &[only] => [only; 2],
                &[first, second] => [first, second],
                _ => bytemuck::cast([start as u64; 2]),
            };
            symbols[number] = Symbol { first, is_change, ..subject.symbol(idle_steps, count) };
            pieces.truncate(if count > 2 { pieces.len() } else { start });
        }
    }
}

/// What one turn says of an object, to all who have it in the list.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
pub(crate) struct Symbol {
    /// Its pieces, if it has no more than two. Otherwise they are elsewhere, and the first word says where.
    first: [Piece; 2],
    /// It has none if the track has only just begun, so that no client has a copy.
    pub count: u8,
    shelf: u32,
    /// How many steps ago its data last changed, which no symbol tells of.
    pub data_steps: u32,
    pub is_change: bool,
    /// Whether the object is worth an entry.
    pub is_moving: bool,
    pub is_private: bool,
    /// Whether any client that has its object in the list can carry on with it, by its first pieces.
    pub is_ordinary: bool,
}

impl Symbol {
    /// The pieces of one that is ordinary.
    #[inline(always)]
    pub fn few_pieces(&self) -> Pieces<'_, 2> {
        Pieces::Few(&self.first, self.count)
    }
}

/// A list's tracks while it has its turn.
#[derive(Debug)]
pub(crate) struct Symbols {
    tracks: Tracks,
    table: Table,
}

impl Symbols {
    /// The steps of the turn before, and of this one.
    pub fn turns(&self) -> [Step; 2] {
        [self.tracks.turn_before, self.tracks.turn]
    }

    /// A function from an object to the number of its track, or else to one that none has.
    #[inline(always)]
    pub fn finder(&self) -> impl Fn(Key) -> u32 {
        let numbers = self.table.numbers.as_slice();
        #[inline(always)]
        move |key| {
            let (keys, end) = numbers[key as usize / 64];
            let from_here = keys >> (key % 64);
            std::hint::select_unpredictable(
                from_here & 1 == 1,
                end.wrapping_sub(from_here.count_ones()),
                u32::MAX,
            )
        }
    }

    /// By track.
    #[inline(always)]
    pub fn all(&self) -> &[Symbol] {
        &self.table.symbols
    }

    /// A hint that a track's insertion will soon be asked for.
    #[inline(always)]
    pub fn expect_insertion(&self, number: usize) {
        self.table.insertions.get(number).into_iter().for_each(prefetch);
    }

    /// A hint that it is about to be.
    #[inline(always)]
    pub fn expect_encoding(&self, (number, key): (usize, Key), view: &View) {
        if self.table.insertions.get(number).and_then(OnceLock::get).is_none() {
            self.all().get(number).into_iter().for_each(|it| prefetch(self.predictor(it)));
            view.objects.prefetch(key);
        }
    }

    /// A track's insertion for states of some `age`, or that of a newcomer's `own` predictor. Unless a row has left
    /// its pieces, they are put in `room`.
    #[inline(always)]
    pub fn insertion<'a>(
        &'a self,
        (number, key, symbol): (usize, Key, &Symbol),
        own: Option<&Predictor>,
        age: Age,
        view: &View,
        room: &'a mut Vec<Piece>,
    ) -> Pieces<'a, SHARED_PIECES> {
        let shared = self.table.insertions.get(number);
        if let Some((_, pieces, count)) = shared.and_then(OnceLock::get).filter(|it| it.0 == age) {
            return Pieces::Few(pieces, *count);
        }
        // A drift can remember more than the seats are cleared for.
        let drift = view.objects.entry(key).history.drift(age);
        let drift = if symbol.is_private { Drift::ANY } else { drift };
        let count =
            encode_insertion(own.unwrap_or_else(|| self.predictor(symbol)), key, drift, room);
        let Some(pieces) = room.first_chunk().filter(|_| count <= SHARED_PIECES) else {
            return Pieces::Many(&room[..count]);
        };
        shared.into_iter().for_each(|shared| _ = shared.set((age, *pieces, count as u8)));
        Pieces::Few(pieces, count as u8)
    }

    #[inline(always)]
    fn predictor(&self, symbol: &Symbol) -> &Predictor {
        &self.tracks.shelves.tracks[symbol.shelf as usize].0
    }

    #[inline(always)]
    pub fn pieces<'a>(&'a self, symbol: &'a Symbol) -> Pieces<'a, 2> {
        match symbol.count {
            count @ ..=2 => Pieces::Few(&symbol.first, count),
            count => {
                let start: u64 = bytemuck::cast(symbol.first[0]);
                Pieces::Many(&self.table.pieces[start as usize..][..count.into()])
            }
        }
    }

    /// Begins a track for an object that has none. It lasts only if it is then [adopted](Wanted::begin).
    pub fn begin(&self, key: Key, view: &View) -> (Symbol, Newcomer) {
        let newcomer = Newcomer::of(key, view);
        (newcomer.subject.symbol(self.tracks.idle_steps(), 0), newcomer)
    }

    /// Takes over what one row has `wanted`.
    pub fn retain(&self, wanted: &mut Wanted) {
        let mut all = self.tracks.wanted.lock().expect(UNPOISONED);
        all.kept.resize(wanted.kept.len(), false);
        all.kept.iter_mut().zip(&wanted.kept).for_each(|(all, own)| *all |= own);
        all.newcomers.append(&mut wanted.newcomers);
    }

    /// The seats that may not know all that the tracks of private objects do. Those soon begin again for them.
    pub fn uncleared(&self, clearances: &[(Seat, Clearance)]) -> Seats {
        let (Tracks { turn, private_since, private_until, .. }, mut seats) = (&self.tracks, 0);
        for &(seat, clearance) in clearances {
            if !clearance.covers(private_since.saturating_sub(PACE_MEMORY_STEPS)) {
                seats |= 1 << seat;
                if clearance != Clearance::Passenger {
                    private_until.get_or_init(|| turn + PACE_MEMORY_STEPS + 1);
                }
            }
        }
        seats
    }
}

/// Returns how many pieces it has. They are padded, so that the usual number can be copied at once.
///
/// It is apart from its callers so that their loops can keep their own state in registers.
#[inline(never)]
fn encode_insertion(predictor: &Predictor, key: Key, drift: Drift, room: &mut Vec<Piece>) -> usize {
    room.clear();
    accelerated(
        #[inline(always)]
        || predictor.insertion(key, drift, room),
    );
    room.extend([Piece::NONE; SHARED_PIECES]);
    room.len() - SHARED_PIECES
}
