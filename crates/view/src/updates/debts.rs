//! The updates that a row's viewers are owed: one bit for each object of which a client has an old version.
//!
//! A viewer's debts are in one of three places. The row has those of the seats that were in its last turn. Those
//! of a seat that has missed a turn are set aside, as they stood. And a viewer has its own while it is a guest.

use meridian_index::{Exchange, Mask, Masks, Seat, Seats, each_seat};

use crate::Viewer;

#[derive(Debug, Default)]
pub(crate) struct Debts {
    /// A bit counts only if its seat is among the `holders`, and has that slot in its set.
    pub owed: Masks,
    holders: Seats,
    set_aside: Vec<(Seat, Mask)>,
}

impl Debts {
    /// The seats whose debts are in `owed`.
    pub fn holders(&self) -> Seats {
        self.holders
    }

    /// A turn is over, which these seats had.
    pub fn set_holders(&mut self, seats: Seats) {
        self.holders = seats;
    }

    /// A turn begins, which only these seats carry on into.
    pub fn keep_only(&mut self, seats: Seats) {
        for seat in each_seat(self.holders & !seats) {
            self.set_aside.push((seat, self.extract(seat)));
        }
        self.holders &= seats;
    }

    /// Those of one seat, unless its viewer has them.
    pub fn of(&self, seat: Seat) -> Option<Mask> {
        let set_aside = || self.set_aside.iter().find(|it| it.0 == seat).map(|it| it.1.clone());
        (self.holders >> seat & 1 == 1).then(|| self.extract(seat)).or_else(set_aside)
    }

    /// Makes sure that the seat's viewer has its own.
    pub fn hand_back(&mut self, seat: Seat, viewer: &mut Viewer) {
        if let Some(mask) = self.of(seat) {
            viewer.owed = mask;
            viewer.owed.intersect(viewer.eye.seen());
            self.holders &= !(1 << seat);
            self.set_aside.retain(|it| it.0 != seat);
        }
    }

    /// The seat's viewer is no longer owed the objects with these `keys`.
    #[cold]
    pub fn forgive(&mut self, seat: Seat, Viewer { eye, owed, .. }: &mut Viewer, keys: &Mask) {
        for slot in eye.seen().iter().filter(|&it| keys.contains(eye.key(it) as usize)) {
            match self.holders >> seat & 1 {
                1 => self.owed.remove(slot, 1 << seat),
                _ => owed.remove(slot),
            }
        }
    }

    /// Swaps seats that are free, or were in the turn that is just over.
    pub fn exchange(&mut self, other: &mut Self, exchange: Exchange) {
        self.owed.exchange(&mut other.owed, exchange);
        [self.holders, other.holders] = exchange.swapped([self.holders, other.holders]);
    }

    fn extract(&self, seat: Seat) -> Mask {
        let mut mask = Mask::default();
        self.owed.extract(seat, &mut mask);
        mask
    }

    pub fn check_invariants(&self, occupied: Seats) {
        let all = self.set_aside.iter().fold(self.holders, |all, &(seat, _)| {
            assert_eq!(all >> seat & 1, 0, "a seat's debts are in one place");
            all | 1 << seat
        });
        assert_eq!(all & !occupied, 0, "a free seat has no debts");
    }
}
