//! The objects of a held set, packed so that they can pass between servers as they are.
//!
//! A crowded set has ten thousand objects, and crosses up to three servers' front threads on its way
//! from one view to the next. A front only copies these bytes. The views pack and read them on their
//! worker threads.

use std::cmp::Ordering;

use bytes::Bytes;
use meridian_feed::Observation;
use meridian_protocol::frame::Carry;
use meridian_world::{Layer, MAX_SIZE_MM, ObjectId, Place, Pose, Version, radix};
use serde::{Deserialize, Serialize};

use crate::{Known, Life};

/// An object's id and version, the kind of knowledge, its layer, size and three coordinates, and its life.
const COLUMNS: usize = 9;
/// Every number is read and written as so many bytes, so the last row is padded with as many.
const WORD: usize = size_of::<u64>();

/// What is known of each object that a client holds, in rising order of id.
///
/// It is a table whose rows are equally long, so any row can be read by its position. Each column is
/// as many bytes wide as its largest number. Rotations are left out, since sight doesn't depend on them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldObjects {
    len: u32,
    /// Where each column begins in a row, and then where the row ends.
    edges: [u8; COLUMNS + 1],
    rows: Bytes,
}

impl HeldObjects {
    /// The objects of a client that has these ids, in rising order, at these versions or later ones.
    pub(crate) fn claimed(ids: &[u64], versions: &[u64]) -> Self {
        let rows = ids.iter().zip(versions).map(|(&id, &version)| {
            Row::new(ObjectId(id), Known::AtLeast(Version(version))).numbers()
        });
        pack(edges_for(rows.clone()), rows)
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Their ids.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = ObjectId> {
        (0..self.len()).map(|position| self.id(position))
    }

    /// The id at a position. One beyond the end has some id too.
    #[inline(always)]
    pub(crate) fn id(&self, position: usize) -> ObjectId {
        ObjectId(self.number(position, 0))
    }

    /// Each id, with what is known of it.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (ObjectId, Known)> {
        self.ids().enumerate().map(|(position, id)| (id, self.known(position)))
    }

    /// What is known of an object, if it is held.
    pub fn get(&self, id: ObjectId) -> Option<Known> {
        let mut positions = 0..self.len();
        while !positions.is_empty() {
            let middle = positions.start.midpoint(positions.end);
            match self.number(middle, 0).cmp(&id.0) {
                Ordering::Less => positions.start = middle + 1,
                Ordering::Greater => positions.end = middle,
                Ordering::Equal => return Some(self.known(middle)),
            }
        }
        None
    }

    /// What is known of the object at this position. Any bytes give a pose that is safe to judge.
    #[inline(always)]
    pub(crate) fn known(&self, position: usize) -> Known {
        let version = Version(self.number(position, 1));
        let small = |column| self.number(position, column) as u32;
        let kind = small(2);
        if kind == 0 {
            return Known::AtLeast(version);
        }
        let lacks = [Carry::Nothing, Carry::State, Carry::StateAndData][kind.min(3) as usize - 1];
        let (layer, size_mm) = (Layer(small(3)), small(4).min(MAX_SIZE_MM));
        let place = Place::new(small(5), small(6), small(7));
        let pose = (size_mm > 0).then_some(Pose { place, size_mm, ..Pose::default() });
        let life = Life(Version(self.number(position, 8)));
        Known::Observed { last: Observation { version, pose, layer }, lacks, life }
    }

    /// A hint that that will soon be asked for.
    #[inline(always)]
    pub(crate) fn expect(&self, position: usize) {
        let row_bytes = usize::from(self.edges[COLUMNS]);
        if let Some(row) = self.rows.get(position * row_bytes..(position + 1) * row_bytes) {
            crate::prefetch(row);
        }
    }

    /// Whether a table that came from another server is whole, and in order.
    pub fn is_sound(&self) -> bool {
        let is_whole = self.edges.is_sorted()
            && self.rows.len() == self.len() * usize::from(self.edges[COLUMNS]) + WORD;
        self.is_empty() || is_whole && self.ids().is_sorted_by(|one, next| one < next)
    }

    /// It never panics, so the compiler can leave out the columns that a caller doesn't use.
    #[inline(always)]
    fn number(&self, position: usize, column: usize) -> u64 {
        let (start, end) = (self.edges[column], self.edges[column + 1]);
        let at = position * usize::from(self.edges[COLUMNS]) + usize::from(start);
        let word = self.rows.get(at..).and_then(<[u8]>::first_chunk).copied().unwrap_or_default();
        u64::from_le_bytes(word) & !u64::MAX.unbounded_shl(u8::BITS * u32::from(end - start))
    }
}

/// The objects may come in any order.
impl FromIterator<(ObjectId, Known)> for HeldObjects {
    fn from_iter<I: IntoIterator<Item = (ObjectId, Known)>>(objects: I) -> Self {
        let objects = objects.into_iter();
        let mut rows = Vec::with_capacity(objects.size_hint().0);
        objects.for_each(|(id, known)| rows.push(Row::new(id, known)));
        let mut order = Vec::from_iter(rows.iter().map(|row| row.id).zip(0..rows.len()));
        radix::sort(&mut order, |&(id, _)| id);
        let edges = edges_for(rows.iter().map(Row::numbers));
        pack(edges, order.iter().map(|&(_, row)| rows[row].numbers()))
    }
}

#[inline(always)]
fn edges_for(rows: impl Iterator<Item = [u64; COLUMNS]>) -> [u8; COLUMNS + 1] {
    let (mut bits, mut edges) = ([0; COLUMNS], [0; COLUMNS + 1]);
    for row in rows {
        bits.iter_mut().zip(row).for_each(|(bits, number)| *bits |= number);
    }
    for (column, bits) in bits.into_iter().enumerate() {
        let width = (u64::BITS - bits.leading_zeros()).div_ceil(u8::BITS);
        edges[column + 1] = edges[column] + width as u8;
    }
    edges
}

#[inline(always)]
fn pack(
    edges: [u8; COLUMNS + 1],
    rows: impl ExactSizeIterator<Item = [u64; COLUMNS]>,
) -> HeldObjects {
    let (len, row_bytes) = (rows.len(), usize::from(edges[COLUMNS]));
    if len == 0 {
        return HeldObjects::default();
    }
    let mut packed = vec![0; len * row_bytes + WORD];
    for (position, row) in rows.enumerate() {
        let room = &mut packed[position * row_bytes..];
        for (number, start) in row.into_iter().zip(edges) {
            room[usize::from(start)..][..WORD].copy_from_slice(&number.to_le_bytes());
        }
    }
    HeldObjects { len: len as u32, edges, rows: packed.into() }
}

/// A row that has yet to be packed.
struct Row {
    id: u64,
    version: u64,
    life: u64,
    /// The kind is 0 for [`Known::AtLeast`], and a size of 0 stands for no pose.
    small: [u32; COLUMNS - 3],
}

impl Row {
    #[inline(always)]
    fn new(ObjectId(id): ObjectId, known: Known) -> Self {
        match known {
            Known::AtLeast(Version(version)) => Self { id, version, life: 0, small: [0; _] },
            Known::Observed { last: Observation { version, pose, layer }, lacks, life } => {
                let Pose { place: Place { x, y, z }, size_mm, .. } = pose.unwrap_or_default();
                Self {
                    id,
                    version: version.0,
                    life: life.0.0,
                    small: [1 + lacks as u32, layer.0, size_mm, x, y, z],
                }
            }
        }
    }

    #[inline(always)]
    fn numbers(&self) -> [u64; COLUMNS] {
        let [kind, layer, size_mm, x, y, z] = self.small;
        [
            self.id,
            self.version,
            kind.into(),
            layer.into(),
            size_mm.into(),
            x.into(),
            y.into(),
            z.into(),
            self.life,
        ]
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::btree_map, prelude::*};

    use super::*;

    fn number() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..=u64::BITS).prop_map(|(bits, shift)| bits.unbounded_shr(shift))
    }

    fn known() -> impl Strategy<Value = Known> {
        let pose = (any::<[u32; 3]>(), 1..=MAX_SIZE_MM).prop_map(|([x, y, z], size_mm)| Pose {
            place: Place::new(x, y, z),
            size_mm,
            ..Pose::default()
        });
        let lacks = prop::sample::select(&[Carry::Nothing, Carry::State, Carry::StateAndData][..]);
        let news = prop::option::of((prop::option::of(pose), any::<u32>().prop_map(Layer), lacks));
        (number().prop_map(Version), number(), news).prop_map(|(version, life, news)| match news {
            None => Known::AtLeast(version),
            Some((pose, layer, lacks)) => Known::Observed {
                last: Observation { version, pose, layer },
                lacks,
                life: Life(Version(life)),
            },
        })
    }

    proptest! {
        #[test]
        fn what_is_packed_comes_back_in_order_of_id(
            objects in btree_map(number().prop_map(ObjectId), known(), 0..8),
        ) {
            let packed = HeldObjects::from_iter(objects.clone().into_iter().rev());
            for id in objects.keys().flat_map(|it| [*it, ObjectId(it.0 ^ 1)]) {
                assert_eq!(packed.get(id), objects.get(&id).copied());
            }
            assert!(packed.is_sound() && packed.iter().eq(objects));
        }
    }

    #[test]
    fn a_table_that_is_cut_short_or_out_of_order_is_not_sound() {
        let pack = |ids: [u64; 2]| {
            HeldObjects::from_iter(ids.map(|id| (ObjectId(id), Known::AtLeast(Version(1)))))
        };
        let whole = pack([1, 2]);
        assert!(whole.is_sound() && !pack([2, 2]).is_sound());
        assert!(!HeldObjects { rows: whole.rows.slice(1..), ..whole.clone() }.is_sound());
        assert!(!HeldObjects { len: 3, ..whole }.is_sound());
    }
}
