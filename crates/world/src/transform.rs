//! Where an attached object is in the world.
//!
//! This is all integer arithmetic, so that servers, SDKs and checkers agree to the millimetre.
//! `docs/building/attachments.md` specifies it. No intermediate value exceeds 2^53, so JavaScript can follow.

use std::{array, f64::consts::TAU, sync::LazyLock};

use serde::{Deserialize, Serialize};

use crate::{Land, MAX_HEIGHT_MM, Place, Pose, Rotation};

/// A matrix's entries are in units of 2^-24.
const FRACTION_BITS: u32 = 24;
const ONE: i64 = 1 << FRACTION_BITS;
const TURN: f64 = 65_536.0;
const QUARTER_TURN: u16 = 1 << 14;

/// A place relative to a parent, in millimetres: ahead of it, to its left, and above it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the type's own line says what each is")]
pub struct Offset {
    pub x: i32,
    pub y: i32,
    pub z: i32,
}

impl Offset {
    /// The offset with these coordinates.
    pub const fn new(x: i32, y: i32, z: i32) -> Self {
        Self { x, y, z }
    }

    /// Its length, rounded down.
    pub fn length_mm(self) -> u32 {
        let squares = [self.x, self.y, self.z].map(|it| u64::from(it.unsigned_abs()).pow(2));
        squares.into_iter().sum::<u64>().isqrt() as u32
    }
}

/// An attached object's [`Pose`] holds its offset where another's holds its place.
impl From<Offset> for Place {
    #[inline]
    fn from(Offset { x, y, z }: Offset) -> Self {
        Self::new(x.cast_unsigned(), y.cast_unsigned(), z.cast_unsigned())
    }
}

impl From<Place> for Offset {
    #[inline]
    fn from(Place { x, y, z }: Place) -> Self {
        Self::new(x.cast_signed(), y.cast_signed(), z.cast_signed())
    }
}

/// An object's place in the world and the directions of its axes, by which its children are placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transform {
    /// It may be off the land.
    origin: [i64; 3],
    axes: Matrix,
}

impl Transform {
    /// That of an object with no parent.
    pub fn of_root(pose: &Pose) -> Self {
        Self { origin: coordinates(pose.place), axes: Matrix::of(pose.rotation) }
    }

    /// That of a child which has this pose.
    pub fn of_child(&self, child: &Pose) -> Self {
        let axes = self.axes.times(&Matrix::of(child.rotation));
        Self { origin: self.origin_at(child.place.into()), axes }
    }

    /// Where a child at `offset` is. One that is carried off the land counts as being at its edge.
    #[inline]
    pub fn place_at(&self, offset: Offset, land: &Land) -> Place {
        let ([x, y, z], [max_x, max_y]) = (self.origin_at(offset), land.area().max);
        let clamp = |length_mm: i64, most: u32| length_mm.clamp(0, most.into()) as u32;
        Place::new(clamp(x, max_x), clamp(y, max_y), clamp(z, MAX_HEIGHT_MM))
    }

    /// Where the object itself is.
    pub fn place(&self, land: &Land) -> Place {
        self.place_at(Offset::default(), land)
    }

    /// Whether the object is where its offsets put it, and not just counted as at the land's edge.
    pub fn is_on(&self, land: &Land) -> bool {
        let Place { x, y, z } = self.place(land);
        self.origin == [x, y, z].map(i64::from)
    }

    /// How far the object is beyond the land's sides, along x and y.
    pub fn overhang_mm(&self, land: &Land) -> [i32; 2] {
        let place = coordinates(self.place(land));
        [0, 1].map(|axis| (self.origin[axis] - place[axis]) as i32)
    }

    /// The same, moved so far along x and y.
    pub fn shifted(self, [x, y]: [i32; 2]) -> Self {
        Self {
            origin: array::from_fn(|axis| self.origin[axis] + i64::from([x, y, 0][axis])),
            ..self
        }
    }

    /// How far apart the two are, even if either is off the land.
    pub fn distance_mm(&self, other: &Self) -> u64 {
        let gaps = (0..3).map(|axis| u128::from(self.origin[axis].abs_diff(other.origin[axis])));
        gaps.map(|gap| gap * gap).sum::<u128>().isqrt() as u64
    }

    /// Which way it faces in the world.
    pub fn rotation(&self) -> Rotation {
        self.axes.angles()
    }

    /// The offset that puts a child at `place`, to within a millimetre along each axis. Any that
    /// is over 100 km away gets some offset that is too long for a group.
    pub fn offset_of(&self, place: Place) -> Offset {
        const FAR_MM: i64 = 100_000_000;
        let to = coordinates(place);
        let along = array::from_fn(|axis| (to[axis] - self.origin[axis]).clamp(-FAR_MM, FAR_MM));
        let [x, y, z] = self.axes.transposed().apply(along).map(|it| it as i32);
        Offset { x, y, z }
    }

    /// The rotation that makes a child face as `other` does.
    pub fn rotation_of(&self, other: &Self) -> Rotation {
        self.axes.transposed().times(&other.axes).angles()
    }

    #[inline]
    fn origin_at(&self, Offset { x, y, z }: Offset) -> [i64; 3] {
        let turned = self.axes.apply([x.into(), y.into(), z.into()]);
        array::from_fn(|axis| self.origin[axis] + turned[axis])
    }
}

fn coordinates(Place { x, y, z }: Place) -> [i64; 3] {
    [x, y, z].map(i64::from)
}

/// By row, and then by column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Matrix([[i64; 3]; 3]);

impl Matrix {
    fn of(Rotation { yaw, pitch, roll }: Rotation) -> Self {
        if (pitch, roll) == (0, 0) {
            return Self::of_yaw(yaw);
        }
        let ([sin_pitch, cos_pitch], [sin_roll, cos_roll]) = (sin_cos(pitch), sin_cos(roll));
        let pitch = Self([[cos_pitch, 0, -sin_pitch], [0, ONE, 0], [sin_pitch, 0, cos_pitch]]);
        let roll = Self([[ONE, 0, 0], [0, cos_roll, -sin_roll], [0, sin_roll, cos_roll]]);
        Self::of_yaw(yaw).times(&pitch).times(&roll)
    }

    fn of_yaw(yaw: u16) -> Self {
        let [sin, cos] = sin_cos(yaw);
        Self([[cos, -sin, 0], [sin, cos, 0], [0, 0, ONE]])
    }

    #[inline]
    fn apply(&self, vector: [i64; 3]) -> [i64; 3] {
        let ([x, y, z], [first, second, third]) = (vector, self.0);
        let dot = |row: [i64; 3]| (row[0] * x + row[1] * y + row[2] * z + ONE / 2) >> FRACTION_BITS;
        [dot(first), dot(second), dot(third)]
    }

    fn times(&self, other: &Self) -> Self {
        let columns = other.transposed();
        Self(self.0.map(|row| columns.apply(row)))
    }

    fn transposed(&self) -> Self {
        Self(array::from_fn(|column| self.0.map(|row| row[column])))
    }

    /// The yaw is taken out first, so that the rest makes up for it when the nose points straight up.
    fn angles(&self) -> Rotation {
        let yaw = angle(self.0[1][0], self.0[0][0]);
        let Self(rest) = Self::of_yaw(yaw).transposed().times(self);
        Rotation { yaw, pitch: angle(rest[2][0], rest[0][0]), roll: angle(-rest[1][2], rest[1][1]) }
    }
}

/// Each is the true value, rounded to the nearest unit. None is near enough to a tie for the
/// platform's `sin` to matter.
fn sin_cos(angle: u16) -> [i64; 2] {
    static FIRST_QUARTER: LazyLock<Vec<i32>> =
        LazyLock::new(|| (0..=QUARTER_TURN).map(|it| unrounded_sin(it).round() as i32).collect());
    [angle, angle.wrapping_add(QUARTER_TURN)].map(|angle| {
        let in_half = angle % (2 * QUARTER_TURN);
        let sin = i64::from(FIRST_QUARTER[usize::from(in_half.min(2 * QUARTER_TURN - in_half))]);
        if angle == in_half { sin } else { -sin }
    })
}

fn unrounded_sin(angle: u16) -> f64 {
    (f64::from(angle) / TURN * TAU).sin() * ONE as f64
}

/// The angle that points most nearly along (x, y). Floating point only says where to look.
fn angle(y: i64, x: i64) -> u16 {
    if (x, y) == (0, 0) {
        return 0;
    }
    let near = ((y as f64).atan2(x as f64) / TAU * TURN).round() as i32 as u16;
    let error = |angle: u16| {
        let [sin, cos] = sin_cos(angle);
        ((y * cos - x * sin).abs(), angle)
    };
    error(near.wrapping_sub(1)).min(error(near)).min(error(near.wrapping_add(1))).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAND: Land = Land { columns: 8, rows: 8, region_side_mm: 256_000 };

    fn pose(place: impl Into<Place>, [yaw, pitch, roll]: [u16; 3]) -> Pose {
        Pose { place: place.into(), size_mm: 1, rotation: Rotation { yaw, pitch, roll } }
    }

    #[test]
    fn no_sine_is_near_a_tie() {
        let margins = (0..=QUARTER_TURN).map(|it| (unrounded_sin(it).fract() - 0.5).abs());
        // A platform's error is about 10^-8 of a unit.
        assert!(margins.fold(1.0, f64::min) > 1e-6);
    }

    #[test]
    fn the_axes_are_ahead_left_and_up() {
        let at = |angles, [x, y, z]: [i32; 3]| {
            let root = Transform::of_root(&pose(Place::new(5000, 5000, 5000), angles));
            root.place_at(Offset::new(x, y, z), &LAND)
        };
        assert_eq!(at([QUARTER_TURN, 0, 0], [1000, 200, 30]), Place::new(4800, 6000, 5030));
        assert_eq!(at([0, QUARTER_TURN, 0], [1000, 0, 0]), Place::new(5000, 5000, 6000));
        assert_eq!(at([0, 0, QUARTER_TURN], [0, 1000, 0]), Place::new(5000, 5000, 6000));
        assert_eq!(at([0; 3], [-6000, 0, -6000]), Place::new(0, 5000, 0));
    }

    #[test]
    fn attaching_keeps_an_object_where_it_is() {
        let mut state = 1u64;
        let mut random = || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 48) as u16
        };
        for round in 0..20_000 {
            let mut any = |pitch: Option<u16>| {
                let [x, y, z] = [(); 3].map(|()| 600_000 + 4 * u32::from(random()));
                pose(Place::new(x, y, z), [random(), pitch.unwrap_or(random()), random()])
            };
            // Half of them look straight up, where yaw and roll are the same thing.
            let (parent, child) = (any(None), any((round % 2 == 0).then_some(QUARTER_TURN)));
            let (above, before) = (Transform::of_root(&parent), Transform::of_root(&child));
            let (place, rotation) =
                (above.offset_of(child.place).into(), above.rotation_of(&before));
            let after = above.of_child(&Pose { place, rotation, ..child });
            assert!(after.place(&LAND).distance_squared(child.place) <= 3);
            let detached = Matrix::of(after.rotation());
            let entries = detached.0.as_flattened().iter().zip(before.axes.0.as_flattened());
            assert!(entries.into_iter().all(|(now, then)| (now - then).abs() < ONE / 3000));
        }
    }
}
