//! Up to 64 neighbours, whose sets, debts and lists are kept as one word for each object.

use meridian_index::{Exchange, Party, Seat, Seats};
use meridian_world::Place;

use crate::{
    Step,
    seating::districts::District,
    updates::{debts::Debts, lists::List},
};

/// An exchange costs about as much as a turn. So it waits until it would take this part off the two rows' spread,
/// which is the sum of their viewers' squared distances from their centres.
const SPREAD_OVER_GAIN: u64 = 32;
/// Each viewer adds at least the square of this, since a row gains nothing by being smaller still.
const LEAST_DISTANCE_MM: u64 = 3_000;
/// Two rows with no more viewers than this between them become one.
const MERGED_UP_TO: usize = 56;

#[derive(Debug, Default)]
pub(crate) struct Row {
    pub party: Party,
    pub debts: Debts,
    /// By number.
    pub lists: Vec<List>,
    /// The step of its last turn.
    pub served: Step,
    occupied: Seats,
    /// About where its viewers stand.
    centre: Place,
}

/// A viewer that was in its row's last turn, and where it stands.
pub(crate) type Sitter = (Seat, Place);

/// Equally many seats of two rows, and how much less the rows' spread would be if those swapped.
pub(crate) struct Swap {
    pub seats: [Seats; 2],
    pub gain: u64,
}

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

    pub fn centre_on(&mut self, sitters: &[Sitter]) {
        self.centre = centre_of(sitters).unwrap_or(self.centre);
    }

    /// Viewers wander, and the farther apart a row's are, the more objects it must test. So this finds those
    /// sitters of two rows that are nearer to each other's, or has all move into the first if they fit.
    pub fn best_swap(rows: [(&Self, &[Sitter]); 2]) -> Option<Swap> {
        let [(first, _), (second, movers)] = rows;
        if rows.iter().any(|(_, it)| it.is_empty()) || !first.party.is_level_with(&second.party) {
            return None;
        }
        let counts = [first.occupied, second.occupied].map(|it| it.count_ones() as usize);
        if counts[0] + counts[1] <= MERGED_UP_TO && counts[1] == movers.len() {
            let free = meridian_index::each_seat(!first.occupied).take(counts[1]);
            let seats = [free.fold(0, |all, seat| all | 1 << seat), second.occupied];
            return Some(Swap { seats, gain: u64::MAX });
        }
        misplaced(rows.map(|(_, sitters)| sitters), [first.centre, second.centre])
    }

    /// Swaps these seats with another row. Their clients notice nothing, since they keep their lists.
    pub fn exchange(&mut self, other: &mut Self, seats: [Seats; 2]) {
        let exchange = Exchange::new(seats);
        self.party.exchange(&mut other.party, exchange);
        self.debts.exchange(&mut other.debts, exchange);
        [self.occupied, other.occupied] = exchange.swapped([self.occupied, other.occupied]);
        let count = self.lists.len().max(other.lists.len());
        self.lists.resize_with(count, List::default);
        other.lists.resize_with(count, List::default);
        for (mine, theirs) in self.lists.iter_mut().zip(&mut other.lists) {
            mine.exchange(theirs, exchange);
        }
        if other.is_empty() {
            *other = Self::default();
        }
    }

    pub fn check_invariants(&self, district: &District) {
        self.debts.check_invariants(self.occupied);
        for (list, number) in self.lists.iter().zip(0..) {
            list.check_invariants(self.occupied, district.tracks(number));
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
fn misplaced(sitters: [&[Sitter]; 2], centres: [Place; 2]) -> Option<Swap> {
    let mut losses = [0, 1].map(|own| {
        let distance = |place, row: usize| centres[row].distance_squared(place).cast_signed();
        let loss =
            |&(seat, place): &Sitter| (distance(place, 1 - own) - distance(place, own), seat);
        Vec::from_iter(sitters[own].iter().map(loss))
    });
    // Few could gain even with the best of partners, and only those need sorting.
    let least = [losses[0].iter().min()?.0, losses[1].iter().min()?.0];
    for (own, losses) in losses.iter_mut().enumerate() {
        losses.retain(|&(loss, _)| loss < -least[1 - own]);
        losses.sort_unstable();
    }
    let [first, second] = losses;
    let pairs = first.iter().zip(&second).take_while(|(one, other)| one.0 < -other.0);
    let gain = pairs.clone().map(|(one, other)| (one.0 + other.0).unsigned_abs()).sum();
    if gain == 0 {
        return None;
    }
    let seats = pairs
        .fold([0; 2], |all: [Seats; 2], (one, other)| [all[0] | 1 << one.1, all[1] | 1 << other.1]);
    let spread = |row: usize| -> u64 {
        let distances = sitters[row].iter().map(|&(_, place)| centres[row].distance_squared(place));
        distances.map(|it| it + LEAST_DISTANCE_MM.pow(2)).sum()
    };
    (gain > (spread(0) + spread(1)) / SPREAD_OVER_GAIN).then_some(Swap { seats, gain })
}
