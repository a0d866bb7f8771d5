//! Where a party's eyes stand, and which of them are close enough to each of many objects.

use bytemuck::cast_slice;
use meridian_world::Place;

use crate::{
    SEATS, Seat, Seats,
    columns::{Offset, length_squared, offset},
    lanes::{Floats, Lanes},
    targets::Targets,
};

/// A lane has bits for so many seats.
const HALF: usize = SEATS / 2;

#[derive(Clone, Copy, Default)]
struct Post {
    place: Offset,
    /// Its factor, negated.
    against: f32,
    /// Its seat's bit, in its half.
    bit: u32,
}

pub(crate) struct Stance {
    /// For each half of the seats, the first so many are in use.
    posts: [([Post; HALF], usize); 2],
    /// The box around them. Offsets in a cell and its margin are under 2^23, so their halves are exact too.
    centre: Offset,
    half: Offset,
}

impl Stance {
    /// Each eye has a *factor*, by which all limits are multiplied for it.
    pub fn new(eyes: impl Iterator<Item = (Seat, Place, f32)>, origin: Place) -> Self {
        let mut posts = [([Post::default(); HALF], 0); 2];
        let (mut low, mut high) = ([f32::MAX; 3], [f32::MIN; 3]);
        for (seat, place, factor) in eyes {
            let ((posts, count), place) = (&mut posts[seat / HALF], offset(place, origin));
            posts[*count] = Post { place, against: -factor, bit: 1 << (seat % HALF) };
            *count += 1;
            for (axis, along) in place.into_iter().enumerate() {
                (low[axis], high[axis]) = (low[axis].min(along), high[axis].max(along));
            }
        }
        let half = [0, 1, 2].map(|axis| (high[axis] - low[axis]) / 2.0);
        Self { posts, centre: [0, 1, 2].map(|axis| low[axis] + half[axis]), half }
    }

    /// For two registers' worth of `targets`, from `at` on: puts in `words` the seats whose squared distances are
    /// within the limits, each of which is `base` and so much `per_sight`. Returns the least by which any other
    /// seat is beyond them, or no number.
    #[inline(always)]
    pub fn measure<L: Lanes>(
        &self,
        lanes: L,
        (targets, at): (&Targets, usize),
        [base, per_sight]: [f32; 2],
        words: &mut [Seats],
    ) -> [Floats<L>; 2] {
        let mut pair = [targets.load(lanes, at), targets.load(lanes, at + L::F32_LANES)];
        for (_, sight) in &mut pair {
            *sight = sight.mul_add(lanes.splat(per_sight), lanes.splat(base));
        }
        let mut halves = [[lanes.splat_u32s(0); 2]; 2];
        let mut least = [lanes.splat_u32s(f32::NAN.to_bits()); 2];
        for (seats, (posts, count)) in halves.iter_mut().zip(&self.posts) {
            let mut within = *seats;
            for &Post { place: [x, y, z], against, bit } in &posts[..*count] {
                for (side, &([xs, ys, zs], limits)) in pair.iter().enumerate() {
                    let [x, y, z] = [xs - lanes.splat(x), ys - lanes.splat(y), zs - lanes.splat(z)];
                    let excess = x
                        .mul_add(x, y.mul_add(y, z.mul_add(z, limits * lanes.splat(against))))
                        .register();
                    within[side] = lanes.flag_unless_positive(excess, within[side], bit);
                    // As whole numbers, the negative ones come after all others.
                    least[side] = lanes.min_u32s(least[side], lanes.transmute_u32s_f32s(excess));
                }
            }
            *seats = within;
        }
        let (low, high) = cast_slice::<_, u32>(halves.as_flattened()).split_at(2 * L::F32_LANES);
        for (lane, word) in words[at..at + 2 * L::F32_LANES].iter_mut().enumerate() {
            *word = Seats::from(low[lane]) | Seats::from(high[lane]) << HALF;
        }
        [lanes.load(cast_slice(&least), 0), lanes.load(cast_slice(&least), L::F32_LANES)]
    }

    /// From a register's worth of objects to the nearest point of the box, and to the farthest.
    #[inline(always)]
    pub fn bounds_squared<L: Lanes>(&self, lanes: L, place: [Floats<L>; 3]) -> [Floats<L>; 2] {
        let (mut least, mut most) = (place, place);
        for axis in 0..3 {
            let along = (place[axis] - lanes.splat(self.centre[axis])).abs();
            let half = lanes.splat(self.half[axis]);
            (least[axis], most[axis]) = ((along - half).max(lanes.splat(0.0)), along + half);
        }
        [length_squared(least), length_squared(most)]
    }
}
