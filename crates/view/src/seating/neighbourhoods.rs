//! Which viewers are served together.
//!
//! The viewers of one cell that have the same turn in the tick are a *neighbourhood*. They sit in [rows](crate::seating::row)
//! of 64, each of which is one job for one thread. Their [district](crate::seating::districts) encodes each change once.
//!
//! A viewer that is served apart from its district's turn is a *guest*: one that is arriving, has jumped, or
//! catches up on a missed turn. It has a row to itself for that frame, and the same code serves it.

use std::{
    borrow::Cow,
    sync::{Mutex, MutexGuard},
};

use meridian_index::{Mask, SEATS, Seat, each_seat};
use meridian_world::{HashMap, Place};
use slab::Slab;

use crate::{
    Config, Step, UNPOISONED, Viewer,
    ration::time::Time,
    seating::{districts::District, row::Row, stagger::Turn},
    updates::tracks::SpareTables,
};

/// Where a viewer sits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seating {
    pub district: usize,
    pub neighbourhood: usize,
    pub row: usize,
    pub seat: Seat,
    /// That of the neighbourhood.
    pub turn: Turn,
    /// The step in which it sat down.
    pub since: Step,
}

#[derive(Debug, Default)]
struct Neighbourhood {
    /// The lock is for the thread that serves one. No other wants it meanwhile.
    rows: Vec<Mutex<Row>>,
    /// How often they have been looked over.
    reviews: usize,
}

impl Neighbourhood {
    fn row(&mut self, number: usize) -> &mut Row {
        self.rows[number].get_mut().expect(UNPOISONED)
    }

    fn rows(&mut self) -> impl Iterator<Item = &mut Row> {
        self.rows.iter_mut().map(|row| row.get_mut().expect(UNPOISONED))
    }

    /// Takes a free seat in the nearest row.
    fn take_seat(&mut self, place: Place) -> (usize, Seat) {
        let free = self.rows().enumerate().filter(|(_, row)| row.has_room());
        let nearest = free.min_by_key(|(_, row)| row.distance_squared(place)).map(|(at, _)| at);
        let number = nearest.unwrap_or_else(|| {
            self.rows.push(Mutex::default());
            self.rows.len() - 1
        });
        (number, self.row(number).take_seat(place))
    }

    fn drop_empty_rows(&mut self) {
        while self.rows.pop_if(|row| row.get_mut().expect(UNPOISONED).is_empty()).is_some() {}
    }

    /// Has one row swap some of these viewers with whichever other gains most by that. Each row comes round in time.
    fn rearrange(&mut self, viewers: &mut [(&mut Seating, Place)]) {
        self.reviews += 1;
        let one = self.reviews % self.rows.len();
        let mut rows = Vec::from_iter(self.rows());
        let mut sitters = Vec::from_iter(rows.iter().map(|_| Vec::with_capacity(SEATS)));
        for (seating, place) in &*viewers {
            if rows[seating.row].debts.holders() >> seating.seat & 1 == 1 {
                sitters[seating.row].push((seating.seat, *place));
            }
        }
        rows.iter_mut().zip(&sitters).for_each(|(row, sitters)| row.centre_on(sitters));
        let pairs = (0..rows.len()).filter(|&it| it != one).map(|it| [one.min(it), one.max(it)]);
        let swaps = pairs.filter_map(|pair| {
            Some((pair, Row::best_swap(pair.map(|it| (&*rows[it], sitters[it].as_slice())))?))
        });
        let Some((pair, swap)) = swaps.max_by_key(|(_, swap)| swap.gain) else { return };
        let [first, second] = rows.get_disjoint_mut(pair).expect("they are two of the rows");
        first.exchange(second, swap.seats);
        let seats = each_seat(swap.seats[0]).zip(each_seat(swap.seats[1]));
        let swaps = seats.map(|(first, second)| [(pair[0], first), (pair[1], second)]);
        let moves = HashMap::from_iter(swaps.flat_map(|[one, other]| [(one, other), (other, one)]));
        for (seating, _) in viewers.iter_mut().filter(|(it, _)| pair.contains(&it.row)) {
            let old = (seating.row, seating.seat);
            (seating.row, seating.seat) = moves.get(&old).copied().unwrap_or(old);
        }
        self.drop_empty_rows();
    }
}

#[derive(Debug, Default)]
pub(crate) struct Neighbourhoods {
    all: Slab<Neighbourhood>,
    by_turn: HashMap<Turn, usize>,
    districts: Slab<District>,
    /// The number of each district, and how many viewers it has.
    districts_by_turn: HashMap<Turn, (usize, usize)>,
    /// The districts that have a turn in this step.
    open: Vec<usize>,
    spares: SpareTables,
}

impl Neighbourhoods {
    pub fn lock(&self, seating: Seating) -> MutexGuard<'_, Row> {
        self.all[seating.neighbourhood].rows[seating.row].lock().expect(UNPOISONED)
    }

    pub fn district(&self, seating: Seating) -> &District {
        &self.districts[seating.district]
    }

    pub fn spares(&self) -> &SpareTables {
        &self.spares
    }

    /// Ends the turns of the last step.
    pub fn close(&mut self) {
        for number in self.open.drain(..) {
            if let Some(district) = self.districts.get_mut(number) {
                district.close(&mut self.spares);
            }
        }
        if self.districts.is_empty() {
            self.spares = SpareTables::default();
        }
    }

    /// Has a viewer sit among those that have this `turn`. Returns whether they are served at this `time`.
    #[inline]
    pub fn attend(&mut self, viewer: &mut Viewer, turn: Turn, time: Time, config: &Config) -> bool {
        let now = time.step;
        let seating = match viewer.seating.filter(|it| it.turn == turn) {
            Some(seating) => seating,
            None => {
                // In this order, so that a lone viewer's district outlasts a change of cell.
                let seating = self.find_seat(turn, viewer.eye.place(), now);
                self.leave(viewer);
                *viewer.seating.insert(seating)
            }
        };
        let district = &mut self.districts[seating.district];
        if district.open_if_due(turn, time, config) {
            self.open.push(seating.district);
        }
        if !district.is_open(now) {
            self.all[seating.neighbourhood].row(seating.row).debts.hand_back(seating.seat, viewer);
        }
        district.is_open(now)
    }

    fn find_seat(&mut self, turn: Turn, place: Place, now: Step) -> Seating {
        let entry = self.districts_by_turn.entry(turn.of_district());
        let (district, viewers) =
            entry.or_insert_with(|| (self.districts.insert(District::default()), 0));
        *viewers += 1;
        let neighbourhood =
            *self.by_turn.entry(turn).or_insert_with(|| self.all.insert(Neighbourhood::default()));
        let (row, seat) = self.all[neighbourhood].take_seat(place);
        Seating { district: *district, neighbourhood, row, seat, turn, since: now }
    }

    /// Before these viewers have their turns: swaps some that have wandered from their rows.
    pub fn rearrange(&mut self, viewers: &mut [&mut Viewer]) {
        let mut seated = Vec::with_capacity(viewers.len());
        let in_company = viewers.iter_mut().filter(|it| !it.is_guest).filter_map(|viewer| {
            let seating = viewer.seating.as_mut()?;
            (self.all[seating.neighbourhood].rows.len() > 1).then(|| (seating, viewer.eye.place()))
        });
        seated.extend(in_company);
        seated.sort_by_key(|(seating, _)| seating.neighbourhood);
        for neighbours in
            seated.chunk_by_mut(|one, next| one.0.neighbourhood == next.0.neighbourhood)
        {
            self.all[neighbours[0].0.neighbourhood].rearrange(neighbours);
        }
    }

    /// Has a viewer give up its seat, if it has one.
    #[inline]
    pub fn leave(&mut self, viewer: &mut Viewer) {
        let Some(seating @ Seating { row, seat, turn, .. }) = viewer.seating.take() else { return };
        let neighbourhood = &mut self.all[seating.neighbourhood];
        neighbourhood.row(row).debts.hand_back(seat, viewer);
        neighbourhood.row(row).vacate(seat);
        neighbourhood.drop_empty_rows();
        if neighbourhood.rows.is_empty() {
            self.all.remove(seating.neighbourhood);
            self.by_turn.remove(&turn);
        }
        let (_, viewers) =
            self.districts_by_turn.get_mut(&turn.of_district()).expect("it had a seat there");
        *viewers -= 1;
        if *viewers == 0 {
            self.districts.remove(seating.district);
            self.districts_by_turn.remove(&turn.of_district());
        }
    }

    /// The objects of which a viewer's client has an old version. It may name others that are not in the set.
    pub fn owed_to<'a>(&self, viewer: &'a Viewer) -> Cow<'a, Mask> {
        let kept = viewer.seating.and_then(|it| self.lock(it).debts.of(it.seat));
        kept.map_or(Cow::Borrowed(&viewer.owed), Cow::Owned)
    }

    /// Panics unless every neighbourhood has viewers, and a predictor for all that their clients have in lists.
    pub fn check_invariants(&self) {
        assert_eq!(self.by_turn.len(), self.all.len(), "each neighbourhood has one turn");
        assert_eq!(self.districts_by_turn.len(), self.districts.len(), "and so has each district");
        for (turn, &number) in &self.by_turn {
            let district = &self.districts[self.districts_by_turn[&turn.of_district()].0];
            let rows =
                Vec::from_iter(self.all[number].rows.iter().map(|it| it.lock().expect(UNPOISONED)));
            assert!(rows.last().is_some_and(|row| !row.is_empty()), "an empty row is kept");
            rows.iter().for_each(|row| row.check_invariants(district));
        }
    }
}
