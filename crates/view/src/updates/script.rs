//! One turn of a [list](crate::updates::lists) for a whole row: pieces of symbols, each with the seats that get it.

use meridian_index::{Instructions, Seat, Seats, Sieve, accelerated};
use meridian_protocol::frame::{Piece, Trays, Turns};

/// A [`Pen`] may speak of so many objects.
pub(crate) const BATCH: usize = 32;
/// Each may need a change, an insertion and a removal.
const ROOM: usize = (BATCH * (2 * Piece::MOST + 1)).next_power_of_two();

#[derive(Debug)]
pub(crate) struct Script {
    list: u8,
    /// The first so many of both are in use.
    pieces: Vec<Piece>,
    seats: Vec<Seats>,
    written: Written,
    /// Both again, once it is sealed, as frames read them.
    trays: Trays,
    sieve: Sieve,
    /// The seats that must empty their lists first.
    restarters: Seats,
}

#[derive(Clone, Copy, Debug, Default)]
struct Written {
    pieces: usize,
    /// The seats whose lists they change. No other need be sent the script.
    audience: Seats,
    /// How many entries are new, over all seats.
    insertions: u32,
}

/// Adds to a script, with no check of its bounds for each piece.
pub(crate) struct Pen<'a> {
    pieces: &'a mut [Piece; ROOM + Piece::MOST],
    seats: &'a mut [Seats; ROOM + Piece::MOST],
    written: Written,
}

impl Default for Script {
    fn default() -> Self {
        let (list, pieces, seats, written, sieve, restarters) = Default::default();
        let trays = Trays::new(Instructions::Avx512.are_allowed());
        Self { list, pieces, seats, written, trays, sieve, restarters }
    }
}

impl Script {
    pub fn begin(&mut self, list: u8) {
        (self.list, self.written) = (list, Written::default());
    }

    /// Has `write` speak of a batch of objects.
    #[inline(always)]
    pub fn add<T>(&mut self, write: impl FnOnce(&mut Pen) -> T) -> T {
        let start = self.written.pieces;
        if self.pieces.len() < start + ROOM + Piece::MOST {
            self.pieces.resize(start + 2 * ROOM, Piece::NONE);
            self.seats.resize(start + 2 * ROOM, 0);
        }
        let mut pen = Pen {
            pieces: self.pieces[start..].first_chunk_mut().expect("there is room"),
            seats: self.seats[start..].first_chunk_mut().expect("there is room"),
            written: Written { pieces: 0, ..self.written },
        };
        let result = write(&mut pen);
        self.written = Written { pieces: start + pen.written.pieces, ..pen.written };
        result
    }

    /// No more pieces will be added. Returns the seats that get it, of which all but the `followers` start again.
    pub fn seal(&mut self, followers: Seats) -> Seats {
        let Written { ref mut pieces, audience, .. } = self.written;
        let padded = pieces.next_multiple_of(Sieve::CHUNK);
        self.seats[std::mem::replace(pieces, padded)..padded].fill(0);
        self.sieve.fill(&self.seats[..padded], audience);
        accelerated(
            #[inline(always)]
            || self.trays.fill(self.pieces[..padded].as_chunks().0),
        );
        self.restarters = audience & !followers;
        audience
    }

    pub fn insertions(&self) -> u32 {
        self.written.insertions
    }

    pub fn is_for(&self, seat: Seat) -> bool {
        self.written.audience >> seat & 1 == 1
    }

    /// Appends one seat's turn, if it has one.
    #[inline(always)]
    pub fn write(&self, seat: Seat, turns: &mut Turns, room: &mut Vec<Piece>) {
        if self.is_for(seat) {
            turns.begin(self.list, self.restarters >> seat & 1 == 1);
            turns.pick(self.sieve.of(seat), &self.trays, room);
            turns.end();
        }
    }
}

/// The pieces of one symbol. Most have so few that copying a fixed number beats a loop.
#[derive(Clone, Copy)]
pub(crate) enum Pieces<'a, const FEW: usize> {
    /// The first so many of these.
    Few(&'a [Piece; FEW], u8),
    Many(&'a [Piece]),
}

impl Pen<'_> {
    /// Has `write` use a copy of it. So the pen itself can stay in registers, though `write` is not inlined.
    #[inline(always)]
    pub fn lend<T>(&mut self, write: impl FnOnce(&mut Pen) -> T) -> T {
        let mut copy = Pen { pieces: self.pieces, seats: self.seats, written: self.written };
        let result = write(&mut copy);
        self.written = copy.written;
        result
    }

    /// Takes these seats' next entry on to its symbol, which may be one for no change.
    #[inline(always)]
    pub fn carry_on(&mut self, seats: Seats, symbol: Pieces<2>, is_change: bool) {
        self.written.audience |= std::hint::select_unpredictable(is_change, seats, 0);
        self.push(seats, symbol);
    }

    /// Gives these seats a new entry.
    #[inline(always)]
    pub fn insert<const FEW: usize>(&mut self, seats: Seats, insertion: Pieces<FEW>) {
        self.written.audience |= seats;
        self.written.insertions += seats.count_ones();
        self.push(seats, insertion);
    }

    /// Takes these seats' next entry out.
    #[inline(always)]
    pub fn remove(&mut self, seats: Seats) {
        self.written.audience |= seats;
        self.push_first(seats, &[Piece::REMOVE], 1);
    }

    #[inline(always)]
    fn push<const FEW: usize>(&mut self, seats: Seats, pieces: Pieces<FEW>) {
        match pieces {
            Pieces::Few(pieces, count) => self.push_first(seats, pieces, count.into()),
            Pieces::Many(pieces) => {
                std::hint::cold_path();
                pieces.iter().for_each(|&piece| self.push_first(seats, &[piece], 1));
            }
        }
    }

    /// Adds the first so many `pieces`, unless they are for nobody. No processor could guess either.
    #[inline(always)]
    fn push_first<const N: usize>(&mut self, seats: Seats, pieces: &[Piece; N], count: usize) {
        let at = self.written.pieces % ROOM;
        self.pieces[at..at + N].copy_from_slice(pieces);
        self.seats[at..at + N].fill(seats);
        self.written.pieces = at + std::hint::select_unpredictable(seats != 0, count, 0);
    }
}
