//! One value for each of a track's versions, which can be packed while nobody looks at them.
//!
//! A minute of a large world has hundreds of millions of versions, and a witness needs few of them.

use std::{
    ops::{Deref, DerefMut},
    sync::OnceLock,
};

use meridian_world::{Place, Rotation};
use serde::{Serialize, de::DeserializeOwned};

use super::{Start, State};
use crate::spans::Time;

/// Packing fewer rows would save nothing.
const FEWEST_PACKED: usize = 4;

/// A value that usually follows from the one before it by a few small numbers.
pub(crate) trait Row: Copy + PartialEq {
    type Delta: Serialize + DeserializeOwned;

    /// It may leave out what seldom changes. A row that it doesn't give back is kept whole.
    fn delta_to(&self, next: &Self) -> Self::Delta;
    fn after(&self, delta: &Self::Delta) -> Self;
}

/// It reads as a `Vec`, and unpacks itself when it is read.
pub(crate) struct Column<T> {
    rows: OnceLock<Vec<T>>,
    packed: Option<Box<Packed<T>>>,
}

struct Packed<T> {
    /// Each row that is kept whole, and how many follow it by deltas.
    runs: Vec<(T, usize)>,
    deltas: Box<[u8]>,
}

impl<T: Row> Column<T> {
    /// Frees the rows until they are next read.
    pub fn pack(&mut self) {
        if self.rows.get().is_some_and(|rows| rows.len() >= FEWEST_PACKED)
            && let Some(rows) = self.rows.take()
        {
            self.packed.get_or_insert_with(|| Packed::new(&rows).into());
        }
    }
}

impl<T> From<Vec<T>> for Column<T> {
    fn from(rows: Vec<T>) -> Self {
        Self { rows: rows.into(), packed: None }
    }
}

impl<T: Row> Deref for Column<T> {
    type Target = Vec<T>;

    #[inline]
    fn deref(&self) -> &Vec<T> {
        self.rows.get_or_init(|| self.packed.as_ref().expect("only packing frees rows").rows())
    }
}

impl<T: Row> DerefMut for Column<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Vec<T> {
        if let Some(packed) = self.packed.take() {
            self.rows.get_or_init(|| packed.rows());
        }
        self.rows.get_mut().expect("only packing frees rows")
    }
}

impl<T: Row> Packed<T> {
    fn new(rows: &[T]) -> Self {
        let runs = rows.chunk_by(|last, next| last.after(&last.delta_to(next)) == *next);
        let (mut firsts, mut deltas) = (Vec::with_capacity(2), Vec::new());
        for run in runs {
            firsts.push((run[0], run.len() - 1));
            for [last, next] in run.array_windows() {
                deltas = postcard::to_io(&last.delta_to(next), deltas).expect("it is plain data");
            }
        }
        Self { runs: firsts, deltas: deltas[..].into() }
    }

    fn rows(&self) -> Vec<T> {
        let mut rows = Vec::with_capacity(self.runs.iter().map(|(_, more)| 1 + more).sum());
        let mut deltas = &self.deltas[..];
        for &(mut row, more) in &self.runs {
            rows.push(row);
            for _ in 0..more {
                let delta;
                (delta, deltas) = postcard::take_from_bytes(deltas).expect("it was packed here");
                row = row.after(&delta);
                rows.push(row);
            }
        }
        rows
    }
}

impl Row for Time {
    type Delta = Self;

    fn delta_to(&self, next: &Self) -> Self {
        next.wrapping_sub(*self)
    }

    fn after(&self, delta: &Self) -> Self {
        self.wrapping_add(*delta)
    }
}

impl Row for Start {
    type Delta = [Time; 2];

    fn delta_to(&self, next: &Self) -> [Time; 2] {
        [self.counted.delta_to(&next.counted), next.counted.delta_to(&next.owed)]
    }

    fn after(&self, [later, excess]: &[Time; 2]) -> Self {
        let counted = self.counted.after(later);
        Self { counted, owed: counted.after(excess) }
    }
}

impl Row for State {
    /// The time, the step, the turn and the new fingerprint.
    type Delta = (Time, [i32; 3], [i16; 3], [u8; 4]);

    fn delta_to(&self, next: &Self) -> Self::Delta {
        let ([from, to], [was, is]) = ([self.place, next.place], [self.rotation, next.rotation]);
        let step = [(from.x, to.x), (from.y, to.y), (from.z, to.z)];
        let turn = [(was.yaw, is.yaw), (was.pitch, is.pitch), (was.roll, is.roll)];
        (
            self.from.delta_to(&next.from),
            step.map(|(from, to)| to.wrapping_sub(from).cast_signed()),
            turn.map(|(was, is)| is.wrapping_sub(was).cast_signed()),
            next.fingerprint.to_le_bytes(),
        )
    }

    fn after(&self, &(later, [x, y, z], [yaw, pitch, roll], fingerprint): &Self::Delta) -> Self {
        let Self { place, rotation, .. } = *self;
        Self {
            from: self.from.after(&later),
            place: Place {
                x: place.x.wrapping_add_signed(x),
                y: place.y.wrapping_add_signed(y),
                z: place.z.wrapping_add_signed(z),
            },
            rotation: Rotation {
                yaw: rotation.yaw.wrapping_add_signed(yaw),
                pitch: rotation.pitch.wrapping_add_signed(pitch),
                roll: rotation.roll.wrapping_add_signed(roll),
            },
            fingerprint: u32::from_le_bytes(fingerprint),
            ..*self
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::truth::Presence;

    proptest! {
        #[test]
        fn states_come_back_exactly_and_a_later_change_is_kept(
            parts in prop::collection::vec(any::<(i64, [u32; 4], [u16; 3], bool)>(), 0..20),
        ) {
            let state = |(from, [x, y, z, fingerprint], [yaw, pitch, roll], is_avatar): (_, [_; 4], [_; 3], _)| State {
                place: Place { x, y, z },
                rotation: Rotation { yaw, pitch, roll },
                fingerprint,
                is_avatar,
                ..State::bare(from, Presence::Present)
            };
            let mut states = Vec::from_iter(parts.into_iter().map(state));
            let mut column = Column::from(states.clone());
            for _ in 0..2 {
                column.pack();
                prop_assert_eq!(column.rows.get().is_none(), states.len() >= FEWEST_PACKED);
                prop_assert_eq!(&*column, &states);
                column.push(State::bare(7, Presence::Absent));
                states.push(State::bare(7, Presence::Absent));
            }
        }
    }
}
