//! Where a party's eyes stand, laid out so that one object is measured from all of them at once.

use bytemuck::Zeroable;
use meridian_world::Place;

use crate::{
    Seat, Seats,
    columns::{Offset, Strip, length_squared, offset},
    lanes::{Floats, Lanes},
};

/// Runs `body` with `WIDTH` as a constant: a number of seats, from the first, that takes in all of `stance`.
macro_rules! with_width {
    ($stance:expr, $width:ident => $body:expr) => {
        match (Seats::BITS - $stance.seats.leading_zeros()).div_ceil(16) {
            ..=1 => {
                const $width: usize = 16;
                $body
            }
            2 => {
                const $width: usize = 32;
                $body
            }
            3 => {
                const $width: usize = 48;
                $body
            }
            _ => {
                const $width: usize = 64;
                $body
            }
        }
    };
}
pub(crate) use with_width;

pub(crate) struct Stance {
    /// x, y and z, by seat.
    places: [Strip; 3],
    pub seats: Seats,
    /// The box around them. Offsets in a cell and its margin are under 2^23, so their halves are exact too.
    centre: Offset,
    half: Offset,
}

impl Stance {
    pub fn new(eyes: impl Iterator<Item = (Seat, Place)>, origin: Place) -> Self {
        let (mut places, mut seats) = ([Strip::zeroed(); 3], 0);
        let (mut low, mut high) = ([f32::MAX; 3], [f32::MIN; 3]);
        for (seat, place) in eyes {
            seats |= 1 << seat;
            for (axis, along) in offset(place, origin).into_iter().enumerate() {
                places[axis].0[seat] = along;
                (low[axis], high[axis]) = (low[axis].min(along), high[axis].max(along));
            }
        }
        let half = [0, 1, 2].map(|axis| (high[axis] - low[axis]) / 2.0);
        Self { places, seats, centre: [0, 1, 2].map(|axis| low[axis] + half[axis]), half }
    }

    /// From a register's worth of seats, starting with `first`, to one object.
    #[inline(always)]
    pub fn distances_squared<L: Lanes>(&self, lanes: L, first: Seat, to: Offset) -> Floats<L> {
        let [x, y, z] = &self.places;
        length_squared([
            lanes.load(&x.0, first) - lanes.splat(to[0]),
            lanes.load(&y.0, first) - lanes.splat(to[1]),
            lanes.load(&z.0, first) - lanes.splat(to[2]),
        ])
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
