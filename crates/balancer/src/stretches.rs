//! Passing land from one member's patch to another's, so that few views must move.
//!
//! To make all patches even again would shift every cut on the curve, and so move a large part of the crowd whenever one
//! member came or went. Only a member that is wrong is put right, and by those for whom that is cheapest.

use std::collections::BTreeMap;

use meridian_world::ServerId;

/// A patch gets a further stretch only if that saves moving views for this part of a server's seats.
/// Each stretch leaves some rows of viewers half empty.
const PRICE_OF_A_STRETCH: f32 = 0.15;

/// Pieces in a row that have one server, and the seats that their views take.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Stretch {
    pub server: ServerId,
    pub seats: f32,
}

/// How one member's patch may change, in seats.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Leeway {
    /// What it must gain, or with a minus lose.
    pub due: f32,
    /// What it may gain or lose for another's sake.
    pub may_gain: f32,
    pub may_lose: f32,
}

/// So many `seats` leave the stretch at `from`, for the `taker`.
#[derive(Clone, Copy)]
struct Transfer {
    from: usize,
    taker: ServerId,
    /// The stretch that grows, while all between the two shift. Without it, the taker gets a new one.
    to: Option<usize>,
    seats: f32,
    /// For each seat.
    cost: f32,
}

/// Gives each member what is due to it, as far as the others' leeway goes.
pub(crate) fn put_right(
    stretches: &mut Vec<Stretch>,
    mut members: BTreeMap<ServerId, Leeway>,
    seats_a_server: f32,
) {
    let price = PRICE_OF_A_STRETCH * seats_a_server;
    let mut wrong = Vec::from_iter(members.iter().map(|(&server, it)| (server, it.due)));
    // Those that lack the most choose first.
    wrong.sort_by(|one, other| other.1.total_cmp(&one.1));
    for (server, _) in wrong {
        while let Some(Transfer { from, taker, to, seats, .. }) =
            cheapest(stretches, &members, server, price)
        {
            let giver = stretches[from].server;
            stretches[from].seats -= seats;
            match to {
                Some(to) => stretches[to].seats += seats,
                None => stretches.insert(from + 1, Stretch { server: taker, seats }),
            }
            stretches.retain(|it| it.seats > 0.0);
            members.entry(giver).and_modify(|it| it.gain(-seats));
            members.entry(taker).and_modify(|it| it.gain(seats));
        }
    }
}

impl Leeway {
    fn gain(&mut self, seats: f32) {
        self.due = (self.due - seats).clamp(self.due.min(0.0), self.due.max(0.0));
        (self.may_gain, self.may_lose) = match seats > 0.0 {
            true => (self.may_gain - seats, 0.0),
            false => (0.0, self.may_lose + seats),
        };
    }
}

/// The next transfer to or from `server`, if it is due one.
fn cheapest(
    stretches: &[Stretch],
    members: &BTreeMap<ServerId, Leeway>,
    server: ServerId,
    price: f32,
) -> Option<Transfer> {
    let due = members[&server].due;
    let mut transfers = Vec::new();
    for (&other, leeway) in members.iter().filter(|(it, _)| **it != server) {
        let (giver, taker, most) = match due > 0.0 {
            true => (other, server, due.min(leeway.may_lose)),
            false => (server, other, leeway.may_gain.min(-due)),
        };
        let of = |server| (0..stretches.len()).filter(move |&at| stretches[at].server == server);
        for from in of(giver).filter(|_| most >= 1.0) {
            let seats = most.min(stretches[from].seats);
            let saved = if seats == stretches[from].seats { price } else { 0.0 };
            let shifted = |to: usize| {
                let between = &stretches[from.min(to) + 1..from.max(to)];
                (Some(to), between.iter().map(|it| it.seats.min(seats)).sum())
            };
            transfers.extend(of(taker).map(shifted).chain([(None, price)]).map(|(to, cost)| {
                Transfer { from, taker, to, seats, cost: (cost - saved) / seats }
            }));
        }
    }
    transfers.into_iter().min_by(|one, other| one.cost.total_cmp(&other.cost))
}
