//! Eyes that stand close together, and the few candidates that they can disagree about.
//!
//! Cells are large, because their upkeep is dear. In a busy one, the eyes are cut into parties. An
//! object that is seen from all of a party's box, or from none of it, needs no test by its eyes.
//! Boxes follow the eyes in three dimensions, so a crowd may be as dense or as tall as it likes.
//!
//! A preparation only *plans* the parties. Each is sifted when one of its eyes first looks, by the
//! thread that looks, so sifting runs in parallel and its result is in the right cache.

use std::sync::Arc;

use crate::{
    Eye, Mask, Slot, Square,
    cell::Cell,
    columns::{Columns, DOUBT, Offset, length_squared, offset},
    grid::Grid,
    lanes::{Floats, Lanes, with_lanes},
    mask::{Bits, WORD},
};

/// Narrowing a list costs about as much as three looks at it, and seldom halves it.
const LEAST_EYES: usize = 12;
/// How many times smaller a party must be than the one that it is cut from.
const SHRINK: usize = 3;

/// Where a party's eyes stand, and the larger party that it is cut from.
#[derive(Debug)]
pub(crate) struct Plan {
    bounds: Bounds,
    /// Whatever any eye sees within this squared distance is to be tested.
    near: f32,
    parent: Option<Arc<Plan>>,
}

/// The box around some eyes.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    centre: Offset,
    half: Offset,
}

/// A plan, carried out.
#[derive(Debug, Default)]
pub(crate) struct Party {
    /// The cell's slots that all its eyes see, and those that each must test.
    pub covering: Mask,
    tested: Mask,
    /// The tested candidates, in order, with no gaps.
    pub columns: Columns,
    /// As planned.
    pub near: f32,
}

/// The party of the last eye to look, after the larger ones that it was cut from.
#[derive(Debug, Default)]
pub(crate) struct Lineage {
    plans: Vec<Arc<Plan>>,
    /// One for each plan, and then spare ones whose memory is used again.
    parties: Vec<Party>,
    /// Scratch space: [`Party::covering`] and [`Party::tested`] by position in the parent.
    verdicts: [Mask; 2],
}

/// All that planning needs to know of an eye. Eyes lie far apart in memory, and these side by side.
pub(crate) struct Member {
    /// Where the eye comes among those that are being prepared.
    pub at: usize,
    pub square: Option<Square>,
    place: Offset,
    near: f32,
}

impl Member {
    #[inline]
    pub fn new(at: usize, eye: &Eye, grid: &Grid) -> Self {
        let square = eye.square_in(grid);
        let place = offset(eye.place, grid.origin_of(square.unwrap_or_default()));
        Self { at, square, place, near: eye.near() }
    }
}

/// Gives the eye of each of a cell's `members` its party, if it is worth one, and puts the members in
/// that order. Eyes that watch areas have none.
pub(crate) fn plan(members: &mut [Member], eyes: &mut [&mut Eye]) {
    match members[0].square {
        Some(_) => divide(members, eyes, None, usize::MAX),
        None => members.iter().for_each(|member| eyes[member.at].party = None),
    }
}

/// `party` is the smallest so far that has all these members, and has `size` in all.
fn divide(
    members: &mut [Member],
    eyes: &mut [&mut Eye],
    mut party: Option<Arc<Plan>>,
    mut size: usize,
) {
    let count = members.len();
    if count >= LEAST_EYES {
        let bounds = Bounds::around(members);
        if count * SHRINK <= size {
            let near = members.iter().map(|member| member.near).fold(-1.0, f32::max);
            (party, size) = (Some(Arc::new(Plan { bounds, near, parent: party })), count);
        }
        let axis = (0..3).max_by(|&a, &b| bounds.half[a].total_cmp(&bounds.half[b])).unwrap_or(0);
        if size >= LEAST_EYES * SHRINK && bounds.half[axis] > 0.0 {
            // No offset is negative, so their bits are in their order.
            members.select_nth_unstable_by_key(count / 2, |member| member.place[axis].to_bits());
            let (low, high) = members.split_at_mut(count / 2);
            divide(low, eyes, party.clone(), size);
            return divide(high, eyes, party, size);
        }
    }
    members.iter().for_each(|member| eyes[member.at].party.clone_from(&party));
}

impl Lineage {
    /// The party of `plan`, sifted now unless it was for an earlier eye.
    pub fn party(&mut self, cell: &Cell, plan: &Arc<Plan>) -> &Party {
        let depth = self.reach(cell, plan);
        &self.parties[depth]
    }

    /// Returns how many larger parties come before this one.
    fn reach(&mut self, cell: &Cell, plan: &Arc<Plan>) -> usize {
        if let Some(depth) = self.plans.iter().position(|known| Arc::ptr_eq(known, plan)) {
            return depth;
        }
        let depth = plan.parent.as_ref().map_or(0, |parent| self.reach(cell, parent) + 1);
        self.plans.truncate(depth);
        self.plans.push(plan.clone());
        self.parties.resize_with(self.parties.len().max(depth + 1), Party::default);
        let (larger, rest) = self.parties.split_at_mut(depth);
        rest[0].narrow(cell, larger.last(), plan, &mut self.verdicts);
        depth
    }
}

impl Party {
    /// The cell's slot of the `position`-th tested candidate.
    pub fn slot(&self, position: usize) -> Slot {
        self.tested.nth(position).expect("only a tested candidate has a sight")
    }

    /// Turns a mask over the tested candidates into one over the cell's slots.
    pub fn spread(&self, positions: &Mask, slots: &mut Mask) {
        slots.words.resize(self.tested.words.len(), 0);
        with_lanes!(lanes => {
            let (positions, mut at) = (Bits::of(positions), 0);
            for (word, &places) in slots.words.iter_mut().zip(&self.tested.words) {
                let count = places.count_ones() as usize;
                *word = lanes.deposit(positions.read(at, count), places);
                at += count;
            }
        });
    }

    /// Spreads two masks in one pass, and adds what all eyes see to the first.
    pub fn spread_with_covering(&self, positions: [&Mask; 2], slots: [&mut Mask; 2]) {
        let [first, second] = slots.map(|mask| {
            mask.words.resize(self.tested.words.len(), 0);
            mask.words.as_mut_slice()
        });
        with_lanes!(lanes => {
            let (positions, mut at) = (positions.map(Bits::of), 0);
            let verdicts = self.tested.words.iter().zip(&self.covering.words);
            for ((first, second), (&places, covering)) in first.iter_mut().zip(second).zip(verdicts) {
                let count = places.count_ones() as usize;
                *first = lanes.deposit(positions[0].read(at, count), places) | covering;
                *second = lanes.deposit(positions[1].read(at, count), places);
                at += count;
            }
        });
    }

    /// Becomes the party of `plan`, from a larger one or else from the whole cell.
    fn narrow(
        &mut self,
        cell: &Cell,
        parent: Option<&Self>,
        plan: &Plan,
        verdicts: &mut [Mask; 2],
    ) {
        self.near = plan.near;
        let from = parent.map_or(&cell.columns, |parent| &parent.columns);
        with_lanes!(lanes => self.sift(lanes, from, plan.bounds, verdicts));
        let [covering, tested] = verdicts;
        if let Some(parent) = parent {
            parent.spread_with_covering([covering, tested], [&mut self.covering, &mut self.tested]);
        } else {
            std::mem::swap(covering, &mut self.covering);
            std::mem::swap(tested, &mut self.tested);
        }
    }

    /// Copies from `from` the candidates that must be tested.
    #[inline(always)]
    fn sift<L: Lanes>(
        &mut self,
        lanes: L,
        from: &Columns,
        bounds: Bounds,
        verdicts: &mut [Mask; 2],
    ) {
        verdicts.iter_mut().for_each(|mask| mask.words.resize(from.words(), 0));
        let [covering, tested] = verdicts;
        let near = lanes.splat(self.near * (1.0 + DOUBT));
        let (mut count, mut room) = (0, self.columns.open(0));
        for (block, verdict) in from.blocks().zip(covering.words.iter_mut().zip(&mut tested.words))
        {
            if room[0].len() < count + WORD {
                room = self.columns.open(count + 16 * WORD);
            }
            let ([xs, ys, zs, sights], mut covering, mut tested) = (&mut room, 0, 0);
            for lane in (0..WORD).step_by(L::F32_LANES) {
                let row = block.row(lanes, lane);
                let [least, most] = bounds.distances_squared(lanes, row.place);
                let by_some = least.at_most(row.sight * lanes.splat(1.0 + DOUBT));
                let by_all =
                    most.at_most(row.sight * lanes.splat(1.0 - DOUBT)) & !least.at_most(near);
                let keep = by_some & !by_all;
                row.place[0].compress(keep).store(xs, count);
                row.place[1].compress(keep).store(ys, count);
                row.place[2].compress(keep).store(zs, count);
                row.sight.compress(keep).store(sights, count);
                count += keep.count_ones() as usize;
                (covering, tested) = (covering | by_all << lane, tested | keep << lane);
            }
            (*verdict.0, *verdict.1) = (covering, tested);
        }
        self.columns.end_at(count);
    }
}

impl Bounds {
    /// Offsets in a cell are under 2^23, so their halves are exact too.
    fn around(members: &[Member]) -> Self {
        let (mut low, mut high) = ([f32::MAX; 3], [f32::MIN; 3]);
        for member in members {
            for (axis, along) in member.place.into_iter().enumerate() {
                (low[axis], high[axis]) = (low[axis].min(along), high[axis].max(along));
            }
        }
        let half = [0, 1, 2].map(|axis| (high[axis] - low[axis]) / 2.0);
        Self { centre: [0, 1, 2].map(|axis| low[axis] + half[axis]), half }
    }

    /// To the nearest point of the box, and to the farthest.
    #[inline(always)]
    fn distances_squared<L: Lanes>(self, lanes: L, place: [Floats<L>; 3]) -> [Floats<L>; 2] {
        let (mut least, mut most) = (place, place);
        for axis in 0..3 {
            let (along, half) = (
                (place[axis] - lanes.splat(self.centre[axis])).abs(),
                lanes.splat(self.half[axis]),
            );
            (least[axis], most[axis]) = ((along - half).max(lanes.splat(0.0)), along + half);
        }
        [length_squared(least), length_squared(most)]
    }
}
