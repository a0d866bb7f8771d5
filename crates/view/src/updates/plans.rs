//! What the rations of a row's seats allow in one turn, as sets of seats.

use meridian_index::{LOTS, SEATS, Seat, Seats, each_seat};

use crate::{
    Step,
    clearance::Clearance,
    ration::{
        Share,
        rota::{Lots, each_lot},
    },
};

#[derive(Debug, Default)]
pub(crate) struct Plans {
    /// They get all that they are owed.
    pub calm: Seats,
    /// Those that don't, and those of them that have a turn of each kind of object.
    pub rationed: Seats,
    pub nearest: Seats,
    pub largest: Seats,
    pub sweeping: Seats,
    pub lots: [Seats; LOTS as usize],
    pub any_lots: Lots,
    /// Their turns are the ones that the district has offered.
    pub in_step: Seats,
    /// Their clients read symbols, and some have been punctual enough to start on a list.
    pub packing: Seats,
    pub punctual: Seats,
    /// Of the packing seats that may see anything private.
    pub clearances: Vec<(Seat, Clearance)>,
    /// They have been owed updates since before their grants, so only they can tell what private data they lack.
    pub newly_granted: Seats,
    current_at: CurrentAt,
}

/// By packing seat, the steps at which its fresh and its aged objects were last all current.
#[derive(Debug)]
struct CurrentAt([[Step; 2]; SEATS]);

impl Default for CurrentAt {
    fn default() -> Self {
        Self([[0; 2]; SEATS])
    }
}

impl Plans {
    pub fn add_packing(&mut self, seat: Seat, clearance: Clearance, since: [Step; 2]) {
        self.packing |= 1 << seat;
        self.current_at.0[seat] = since;
        if clearance != Clearance::default() {
            self.clearances.push((seat, clearance));
            self.newly_granted |= Seats::from(!clearance.covers(since[1] + 1)) << seat;
        }
    }

    /// The packing seats that may lack data which changed in this `step`, if the object is `aged` for some.
    #[cold]
    pub fn lacking_data(&self, step: Step, aged: Seats) -> Seats {
        each_seat(self.packing).fold(0, |all, seat| {
            all | Seats::from(self.current_at.0[seat][(aged >> seat & 1) as usize] < step) << seat
        })
    }

    pub fn add(&mut self, seat: Seat, share: Option<&Share>) {
        let bit = |is_in: bool| Seats::from(is_in) << seat;
        let Some(share) = share else { return self.calm |= bit(true) };
        self.rationed |= bit(true);
        self.nearest |= bit(share.nearest > 0);
        self.largest |= bit(share.largest);
        self.sweeping |= bit(share.sweeps);
        self.in_step |= bit(share.is_in_step);
        self.any_lots |= share.lots;
        each_lot(share.lots).for_each(|lot| self.lots[usize::from(lot)] |= bit(true));
    }
}
