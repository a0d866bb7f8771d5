//! Which viewers are served together.
//!
//! The viewers of one cell that have the same turn in the tick are a *neighbourhood*, which is one job for one
//! thread. It encodes each change once, whoever wants it. Its viewers sit in [rows](crate::row) of 64.
//!
//! A viewer that is served apart from its neighbourhood's turn is a *guest*: one that is arriving, has jumped, or
//! catches up on a missed turn. It has a row to itself for that frame, and the same code serves it.

use std::{
    borrow::Cow,
    sync::{Mutex, MutexGuard},
};

use meridian_index::{Eye, Mask, Seat, each_seat};
use meridian_world::HashMap;
use slab::Slab;

use crate::{Step, Viewer, lists::Tracks, rota::Beat, row::Row, stagger::Turn};

/// A job must be short beside a step, or the threads can't finish together. So a neighbourhood has at most so many
/// rows, and fewer if its viewers' sets are large.
const MOST_ROWS: usize = 4;
const MOST_ROWS_IN_A_CROWD: usize = 2;
const CROWDED_SET: usize = 3_000;
const UNPOISONED: &str = "no holder panics";

/// Where a viewer sits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seating {
    pub neighbourhood: usize,
    pub row: usize,
    pub seat: Seat,
    /// That of the neighbourhood.
    pub turn: Turn,
    /// The step in which it sat down.
    pub since: Step,
}

impl Seating {
    /// Orders the seats of a cell by neighbourhood and row. It is never 0.
    pub fn order(self) -> u32 {
        (1 + self.neighbourhood * MOST_ROWS + self.row) as u32
    }
}

#[derive(Debug, Default)]
pub(crate) struct Neighbourhood {
    pub rows: Vec<Row>,
    /// By list.
    pub tracks: Vec<Tracks>,
    pub beat: Beat,
    /// The step of its last turn, and how many it has had.
    pub served: Step,
    turns: usize,
    /// The last step that was opened for a turn, and the first after that which may be.
    opened: Step,
    due: Step,
}

impl Neighbourhood {
    /// After a turn of these `viewers` in step `now`: tidies one pair of rows. Each pair comes round in time.
    pub fn rearrange<'a>(&mut self, viewers: impl Iterator<Item = &'a mut Viewer>, now: Step) {
        let count = self.rows.len();
        self.turns += 1;
        let (one, gap) = (self.turns % count, 1 + self.turns / count % (count / 2).max(1));
        let other = (one + gap) % count;
        let pair = [one.min(other), one.max(other)];
        let Ok(rows) = self.rows.get_disjoint_mut(pair) else { return };
        let mut viewers =
            Vec::from_iter(viewers.filter(|it| it.looked == now && pair.contains(&it.row())));
        let sitters = pair.map(|row| {
            let own = viewers.iter().filter_map(|it| {
                Some((it.seating.filter(|it| it.row == row)?.seat, it.eye.place()))
            });
            Vec::from_iter(own)
        });
        let Some([first, second]) = Row::rearrange(rows, [&sitters[0], &sitters[1]]) else {
            return;
        };
        let swaps =
            each_seat(first).zip(each_seat(second)).map(|(a, b)| [(pair[0], a), (pair[1], b)]);
        let moves = HashMap::from_iter(swaps.flat_map(|[one, other]| [(one, other), (other, one)]));
        for seating in viewers.iter_mut().filter_map(|it| it.seating.as_mut()) {
            let old = (seating.row, seating.seat);
            (seating.row, seating.seat) = moves.get(&old).copied().unwrap_or(old);
        }
        while self.rows.pop_if(|row| row.is_empty()).is_some() {}
    }
}

#[derive(Debug, Default)]
pub(crate) struct Neighbourhoods {
    /// The lock is for the thread that serves one. No other wants it meanwhile.
    all: Slab<Mutex<Neighbourhood>>,
    by_turn: HashMap<Turn, Vec<usize>>,
}

impl Neighbourhoods {
    pub fn lock(&self, seating: Seating) -> MutexGuard<'_, Neighbourhood> {
        self.all[seating.neighbourhood].lock().expect(UNPOISONED)
    }

    fn get_mut(&mut self, number: usize) -> &mut Neighbourhood {
        self.all[number].get_mut().expect(UNPOISONED)
    }

    /// Has a viewer sit among those that have this `turn`. Returns whether they are served `now`.
    #[inline]
    pub fn attend(&mut self, viewer: &mut Viewer, turn: Turn, now: Step) -> bool {
        let seating = match viewer.seating.filter(|it| it.turn == turn) {
            Some(seating) => seating,
            None => {
                self.leave(viewer);
                *viewer.seating.insert(self.find_seat(turn, &viewer.eye, now))
            }
        };
        let neighbourhood = self.get_mut(seating.neighbourhood);
        if neighbourhood.due <= now {
            (neighbourhood.opened, neighbourhood.due) = (now, turn.next_step(now));
        }
        let is_open = neighbourhood.opened == now;
        if !is_open {
            neighbourhood.rows[seating.row].debts.hand_back(seating.seat, viewer);
        }
        is_open
    }

    /// A free seat in the nearest row.
    fn find_seat(&mut self, turn: Turn, eye: &Eye, now: Step) -> Seating {
        let wide = { static S: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os("X_ROWS").is_some()); *S };
        let most_rows = if wide || eye.count() < CROWDED_SET { MOST_ROWS } else { MOST_ROWS_IN_A_CROWD };
        let place = eye.place();
        let mut nearest = None;
        let mut with_room = None;
        for &number in self.by_turn.get(&turn).into_iter().flatten() {
            let rows = &self.all[number].get_mut().expect(UNPOISONED).rows;
            let free = rows.iter().take(most_rows).enumerate().filter(|(_, row)| row.has_room());
            let free = free.map(|(at, row)| (row.distance_squared(place), number, at));
            nearest = free.chain(nearest).min();
            with_room = with_room.or((rows.len() < most_rows).then_some((number, rows.len())));
        }
        let nearest = nearest.map(|(_, number, row)| (number, row));
        let (neighbourhood, row) = nearest.or(with_room).unwrap_or_else(|| {
            let number = self.all.insert(Mutex::default());
            self.by_turn.entry(turn).or_default().push(number);
            (number, 0)
        });
        let rows = &mut self.get_mut(neighbourhood).rows;
        rows.resize_with(rows.len().max(row + 1), Row::default);
        Seating { neighbourhood, row, seat: rows[row].take_seat(place), turn, since: now }
    }

    /// Has a viewer give up its seat, if it has one.
    #[inline]
    pub fn leave(&mut self, viewer: &mut Viewer) {
        let Some(Seating { neighbourhood, row, seat, turn, .. }) = viewer.seating.take() else {
            return;
        };
        let rows = &mut self.get_mut(neighbourhood).rows;
        rows[row].debts.hand_back(seat, viewer);
        rows[row].vacate(seat);
        while rows.pop_if(|row| row.is_empty()).is_some() {}
        if rows.is_empty() {
            self.all.remove(neighbourhood);
            let numbers = self.by_turn.entry(turn).or_default();
            numbers.retain(|&it| it != neighbourhood);
            if numbers.is_empty() {
                self.by_turn.remove(&turn);
            }
        }
    }

    /// The objects of which a viewer's client has an old version. It may name others that are not in the set.
    pub fn owed_to<'a>(&self, viewer: &'a Viewer) -> Cow<'a, Mask> {
        let kept = viewer.seating.and_then(|it| self.lock(it).rows[it.row].debts.of(it.seat));
        kept.map_or(Cow::Borrowed(&viewer.owed), Cow::Owned)
    }

    /// Panics unless every neighbourhood has viewers, and a predictor for all that their clients have in lists.
    pub fn check_invariants(&self) {
        let listed = self.by_turn.values().map(Vec::len).sum::<usize>();
        assert_eq!(listed, self.all.len(), "each neighbourhood has one turn");
        for (_, neighbourhood) in &self.all {
            let Neighbourhood { rows, tracks, .. } = &*neighbourhood.lock().expect(UNPOISONED);
            assert!(rows.last().is_some_and(|row| !row.is_empty()), "an empty row is kept");
            rows.iter().for_each(|row| row.check_invariants(tracks));
        }
    }
}
