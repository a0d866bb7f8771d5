//! Up to 64 neighbours, whose sets, debts and lists are kept as one word for each object.

use meridian_index::{Exchange, Party, Seat, Seats};
use meridian_world::Place;

use crate::{
    debts::Debts,
    lists::{List, Tracks},
};

/// An exchange costs about as much as a turn, so it waits until so many pairs would gain.
const FEWEST_SWAPS: usize = 6;
/// Two rows with no more viewers than this between them become one.
const MERGED_UP_TO: usize = 56;

#[derive(Debug, Default)]
pub(crate) struct Row {
    pub party: Party,
    pub debts: Debts,
    /// By number.
    pub lists: Vec<List>,
    occupied: Seats,
    /// About where its viewers stand.
    centre: Place,
}

/// A viewer that has just had its turn, and where it stood.
pub(crate) type Sitter = (Seat, Place);

impl Row {
    pub fn is_empty(&self) -> bool {
        self.occupied == 0
    }

    pub fn has_room(&self) -> bool {
        self.occupied != Seats::MAX
    }

    /// How ill a viewer at `place` would fit in. An empty row is the last resort.
    pub fn distance_squared(&self, place: Place) -> u64 {
        if self.is_empty() { u64::MAX } else { self.centre.distance_squared(place) }
    }

    pub fn take_seat(&mut self, place: Place) -> Seat {
        if self.is_empty() {
            self.centre = place;
        }
        let seat = self.occupied.trailing_ones() as Seat;
        self.occupied |= 1 << seat;
        seat
    }

    /// Frees a seat, whose debts must have been handed back.
    pub fn vacate(&mut self, seat: Seat) {
        self.occupied &= !(1 << seat);
        self.lists.iter_mut().for_each(|list| list.lose_followers(1 << seat));
        if self.is_empty() {
            *self = Self::default();
        }
    }

    /// Viewers wander, and the farther apart a row's are, the more objects it must test. So this swaps
    /// those `sitters` of two rows that are nearer to each other's, or moves all into the first if they fit.
    ///
    /// Their clients notice nothing, since they keep their lists.
    pub fn rearrange(rows: [&mut Self; 2], sitters: [&[Sitter]; 2]) -> Option<[Seats; 2]> {
        let [first, second] = rows;
        (first.centre, second.centre) = (centre_of(sitters[0])?, centre_of(sitters[1])?);
        let counts = [first.occupied, second.occupied].map(|it| it.count_ones() as usize);
        let seats = if counts[0] + counts[1] <= MERGED_UP_TO && counts[1] == sitters[1].len() {
            let free = meridian_index::each_seat(!first.occupied).take(counts[1]);
            [free.fold(0, |all, seat| all | 1 << seat), second.occupied]
        } else {
            misplaced(sitters, [first.centre, second.centre])?
        };
        first.exchange(second, Exchange::new(seats));
        if second.is_empty() {
            *second = Self::default();
        }
        Some(seats)
    }

    fn exchange(&mut self, other: &mut Self, exchange: Exchange) {
        self.party.exchange(&mut other.party, exchange);
        self.debts.exchange(&mut other.debts, exchange);
        [self.occupied, other.occupied] = exchange.swapped([self.occupied, other.occupied]);
        let count = self.lists.len().max(other.lists.len());
        self.lists.resize_with(count, List::default);
        other.lists.resize_with(count, List::default);
        for (mine, theirs) in self.lists.iter_mut().zip(&mut other.lists) {
            mine.exchange(theirs, exchange);
        }
    }

    pub fn check_invariants(&self, tracks: &[Tracks]) {
        self.debts.check_invariants(self.occupied);
        for (list, tracks) in self.lists.iter().zip(tracks) {
            list.check_invariants(self.occupied, tracks);
        }
    }
}

fn centre_of(sitters: &[Sitter]) -> Option<Place> {
    let mean = |along: fn(Place) -> u32| {
        let sum: u64 = sitters.iter().map(|&(_, place)| u64::from(along(place))).sum();
        sum.checked_div(sitters.len() as u64).map(|it| it as u32)
    };
    Some(Place::new(mean(|it| it.x)?, mean(|it| it.y)?, mean(|it| it.z)?))
}

/// Equally many seats of each row, whose viewers would together be nearer to their `centres` if they swapped.
fn misplaced(sitters: [&[Sitter]; 2], centres: [Place; 2]) -> Option<[Seats; 2]> {
    let [first, second] = [0, 1].map(|own| {
        let distance = |place, row: usize| centres[row].distance_squared(place).cast_signed();
        let loss =
            |&(seat, place): &Sitter| (distance(place, 1 - own) - distance(place, own), seat);
        let mut losses = Vec::from_iter(sitters[own].iter().map(loss));
        losses.sort_unstable();
        losses
    });
    let pairs = first.iter().zip(&second).take_while(|(one, other)| one.0 < -other.0);
    let seats = pairs
        .fold([0; 2], |all: [Seats; 2], (one, other)| [all[0] | 1 << one.1, all[1] | 1 << other.1]);
    (seats[0].count_ones() as usize >= FEWEST_SWAPS).then_some(seats)
}
