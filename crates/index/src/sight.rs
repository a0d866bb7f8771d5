//! What each eye of a party sees: by the rule, by its layers, and as an ancestor.
//!
//! An object that is seen from all of the box around the eyes, or from none of it, needs no test. Each of the
//! rest is tested against all the eyes at once, and the exact rule settles any close call.

use meridian_world::Layer;

use crate::{
    Candidates, Eye, Mask, Masks, Order, SEATS, Seat, Seats, Slot,
    bodies::Bodies,
    cell::Cell,
    columns::{Columns, DOUBT, Strip},
    each_seat,
    groups::SHELTER,
    lanes::{Lanes, with_lanes},
    mask::{WORD, slots},
    masks::Head,
    stance::{Stance, with_width},
    vicinity::Vicinity,
};

/// A sight this long may have been cut off at the largest number that it can be.
const LONGEST_TRUE_SIGHT: f32 = 1e19;

/// What one look has found.
#[derive(Debug, Default)]
pub(crate) struct Sight {
    pub seen: Masks,
    /// What is in view only for the sake of something that hangs from it.
    pub supporting: Masks,
    /// What may be among the nearest, for the eyes that are likely to wish for those.
    pub vicinity: Vicinity,
    /// The slots of which floating point can't tell, each with the seats concerned.
    doubts: Vec<(Slot, Seats)>,
    scratch: Mask,
}

/// How many times as far, squared, things look to each eye by its own threshold.
struct Coarseness {
    by_seat: Strip,
    least: f32,
    most: f32,
}

impl Coarseness {
    fn of(eyes: &[(Seat, &Eye)], bodies: &Bodies) -> Self {
        let (mut by_seat, world) = (Strip([1.0; SEATS]), bodies.threshold());
        let (mut least, mut most) = (f32::MAX, 1.0_f32);
        for &(seat, eye) in eyes {
            if let Some(own) = eye.threshold.filter(|&own| own > world) {
                by_seat.0[seat] = (own.to_f64() / world.to_f64()).powi(2) as f32;
            }
            (least, most) = (least.min(by_seat.0[seat]), most.max(by_seat.0[seat]));
        }
        Self { by_seat, least, most }
    }
}

impl Sight {
    pub fn find(
        &mut self,
        Candidates { cell, bodies }: Candidates,
        columns: &Columns,
        eyes: &[(Seat, &Eye)],
    ) {
        self.supporting.clear();
        self.seen.clear();
        if cell.square.is_none() {
            self.vicinity.begin(None);
            eyes.iter().for_each(|&(seat, eye)| self.add_area((cell, bodies), seat, eye));
            return cell.groups.support(
                cell.groups.attached(),
                &mut self.seen,
                Some(&mut self.supporting),
            );
        }
        let stance = Stance::new(eyes.iter().map(|&(seat, eye)| (seat, eye.place)), cell.origin);
        let coarseness = Coarseness::of(eyes, bodies);
        let wishing = eyes.iter().filter(|(_, eye)| eye.wants_nearest);
        let near = wishing.map(|(_, eye)| eye.cutoffs[Order::Nearest as usize]).reduce(f32::max);
        self.vicinity.begin(near.map(|cutoff| (Order::Nearest, cutoff)));
        with_lanes!(lanes => with_width!(stance, WIDTH => {
            self.test::<_, WIDTH>(lanes, (columns, &cell.taken), near, &stance, &coarseness)
        }));
        let mut by_seat = [None; SEATS];
        eyes.iter().for_each(|&(seat, eye)| by_seat[seat] = Some(eye));
        for (slot, seats) in self.doubts.drain(..) {
            let sees =
                |&seat: &Seat| by_seat[seat].is_some_and(|it| it.sees(cell.keys[slot], bodies));
            self.seen.add(slot, each_seat(seats).filter(sees).fold(0, |all, seat| all | 1 << seat));
        }
        self.hide_layers(cell, eyes);
        if bodies.has_links() {
            self.add_ancestors(cell, coarseness.most);
        }
    }

    fn add_area(&mut self, (cell, bodies): (&Cell, &Bodies), seat: Seat, eye: &Eye) {
        let is_inside = |key| {
            eye.area.is_some_and(|area| area.contains(bodies.place(key)))
                && bodies.layer(key) != Layer::CAMERA
        };
        cell.select(|key| is_inside(key) || Some(key) == eye.own, &mut self.scratch);
        self.seen.assign(seat, &self.scratch);
    }

    #[inline(always)]
    fn test<L: Lanes, const WIDTH: usize>(
        &mut self,
        lanes: L,
        (columns, taken): (&Columns, &Mask),
        near: Option<f32>,
        stance: &Stance,
        coarseness: &Coarseness,
    ) {
        // Each sight was rounded down to a whole number, so the true one is less than one more.
        let for_all = lanes.splat((1.0 - DOUBT) / coarseness.most);
        let for_any = lanes.splat((1.0 + DOUBT) / coarseness.least);
        let cutoff = lanes.splat(near.unwrap_or(-1.0));
        for (at, (block, &taken)) in columns.blocks().zip(&taken.words).enumerate() {
            let (mut by_all, mut by_any, mut close) = (0, 0, 0);
            for lane in (0..WORD).step_by(L::F32_LANES) {
                let row = block.row(lanes, lane);
                let [least, most] = stance.bounds_squared(lanes, row.place);
                by_all |= most.at_most(row.sight * for_all) << lane;
                close |= least.at_most(cutoff) << lane;
                let is_reached = least.at_most(row.sight.mul_add(for_any, for_any))
                    | lanes.splat(LONGEST_TRUE_SIGHT).at_most(row.sight);
                by_any |= (is_reached & lanes.splat(0.0).at_most(row.sight)) << lane;
            }
            if near.is_some() {
                self.vicinity.add(block, close & taken);
            }
            let head = Head { all: by_all & taken, some: by_any & !by_all & taken };
            let words = self.seen.spare_words();
            for (word, bit) in words.iter_mut().zip(slots(0, head.some)) {
                let (place, sight) = block.candidate(bit);
                let bound = if sight < LONGEST_TRUE_SIGHT { sight + 1.0 } else { f32::INFINITY };
                let (low, high) = (sight * (1.0 - DOUBT), bound * (1.0 + DOUBT));
                let (mut surely, mut perhaps) = (0, 0);
                for first in (0..WIDTH).step_by(L::F32_LANES) {
                    let distances = stance.distances_squared(lanes, first, place)
                        * lanes.load(&coarseness.by_seat.0, first);
                    surely |= distances.at_most(lanes.splat(low)) << first;
                    perhaps |= distances.at_most(lanes.splat(high)) << first;
                }
                *word = surely & stance.seats;
                if surely != perhaps {
                    self.doubts.push((at * WORD + bit, (surely ^ perhaps) & stance.seats));
                }
            }
            self.seen.push(head);
        }
    }

    fn hide_layers(&mut self, cell: &Cell, eyes: &[(Seat, &Eye)]) {
        self.seen.any(&mut self.scratch);
        self.scratch.intersect(cell.layers.private());
        if self.scratch.is_empty() {
            return;
        }
        let grants =
            eyes.iter().flat_map(|&(seat, eye)| eye.layers.iter().map(move |it| (it, seat)));
        let owners = eyes.iter().filter_map(|&(seat, eye)| Some((eye.own?, seat)));
        let (grants, owners) = (SeatsBy::from_iter(grants), SeatsBy::from_iter(owners));
        for slot in self.scratch.iter() {
            let allowed = grants.get(cell.layers.of(slot)) | owners.get(cell.keys[slot]);
            self.seen.remove(slot, !allowed);
        }
    }

    /// Whoever sees a sheltered child sees its parent too, unless its threshold is very coarse, or the
    /// child is its own on a layer that it can't see.
    fn add_ancestors(&mut self, cell: &Cell, coarseness: f32) {
        self.scratch.intersect(cell.groups.attached());
        let is_sheltering = coarseness < SHELTER.pow(2) as f32;
        self.scratch.unite(if is_sheltering {
            cell.groups.exposed()
        } else {
            cell.groups.attached()
        });
        cell.groups.support(&self.scratch, &mut self.seen, Some(&mut self.supporting));
    }
}

/// The seats that go with each of a few values, in the values' order.
struct SeatsBy<T>(Vec<(T, Seats)>);

impl<T: Ord + Copy> FromIterator<(T, Seat)> for SeatsBy<T> {
    fn from_iter<I: IntoIterator<Item = (T, Seat)>>(pairs: I) -> Self {
        let mut pairs = Vec::from_iter(pairs.into_iter().map(|(value, seat)| (value, 1 << seat)));
        pairs.sort_unstable();
        pairs.dedup_by(|next, kept| {
            kept.1 |= if next.0 == kept.0 { next.1 } else { 0 };
            next.0 == kept.0
        });
        Self(pairs)
    }
}

impl<T: Ord + Copy> SeatsBy<T> {
    fn get(&self, value: T) -> Seats {
        self.0.binary_search_by_key(&value, |pair| pair.0).map_or(0, |at| self.0[at].1)
    }
}
