//! For each grid edge, the objects that appear and vanish across it.

use std::{
    collections::hash_map::Entry,
    hash::{Hash, Hasher},
};

use meridian_world::{Area, HashMap};

use crate::{
    Key, Mask, Square,
    bodies::Bodies,
    grid::{Grid, Reach},
    key_set::KeySet,
};

/// One side of one cell at some level. It lists the objects whose reach ends there, on the inside.
///
/// So an edge is two of these, back to back: what vanishes on the way out of one cell, and what
/// appears on the way into the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Face {
    level: u8,
    square: Square,
    side: Side,
}

/// As one number, which takes one round of hashing.
impl Hash for Face {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let [column, row] = self.square.map(u64::from);
        hasher.write_u64(column << 32 | row << 16 | u64::from(self.level) << 8 | self.side as u64);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    West,
    East,
    South,
    North,
}

impl Side {
    pub const ALL: [Self; 4] = [Self::West, Self::East, Self::South, Self::North];

    /// The cell across this side of `square`, unless the grid ends there.
    pub fn beyond(self, [column, row]: Square) -> Option<Square> {
        Some(match self {
            Self::West => [column.checked_sub(1)?, row],
            Self::East => [column.checked_add(1)?, row],
            Self::South => [column, row.checked_sub(1)?],
            Self::North => [column, row.checked_add(1)?],
        })
    }

    fn opposite(self) -> Self {
        match self {
            Self::West => Self::East,
            Self::East => Self::West,
            Self::South => Self::North,
            Self::North => Self::South,
        }
    }

    /// The cells of `reach` that lie along this side of it.
    fn rim(self, Reach { min, max }: Reach) -> Reach {
        match self {
            Self::West => Reach { min, max: [min[0], max[1]] },
            Self::East => Reach { min: [max[0], min[1]], max },
            Self::South => Reach { min, max: [max[0], min[1]] },
            Self::North => Reach { min: [min[0], max[1]], max },
        }
    }
}

/// An edge on which an object is registered, for a person to look at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edge {
    /// Where it runs: the outermost millimetres of one side of a cell.
    pub line: Area,
    /// Its grid's cells are `2^level` times as wide as the finest.
    pub level: u8,
}

/// The index proper. A reach of `w` by `h` cells has `2(w + h)` entries, not `w × h`.
#[derive(Debug, Default)]
pub(crate) struct Edges {
    faces: HashMap<Face, KeySet>,
    top_level: u8,
}

impl Edges {
    /// Moves `key` from the outline of `old` to that of `new`, touching only what differs.
    pub fn register(&mut self, grid: &Grid, key: Key, old: Reach, new: Reach) {
        let [old, new] = [old, new].map(|reach| Outline::new(grid, reach));
        old.for_faces_not_in(new, |face| {
            if let Entry::Occupied(mut keys) = self.faces.entry(face) {
                keys.get_mut().remove(key);
                if keys.get().is_empty() {
                    keys.remove();
                }
            }
        });
        new.for_faces_not_in(old, |face| {
            self.top_level = self.top_level.max(face.level);
            self.faces.entry(face).or_default().insert(key);
        });
    }

    /// Turns the candidates of the cell beyond `side` of `square` into those of `square`.
    pub fn cross(&mut self, square: Square, side: Side, keys: &mut Vec<Key>) {
        let Some(behind) = side.beyond(square) else { return };
        for level in 0..=self.top_level {
            let [from, to] = [behind, square].map(|square| square.map(|n| n >> level));
            if from == to {
                break;
            }
            let way_out = Face { level, square: from, side: side.opposite() };
            let mut vanishing = Mask::default();
            self.on(way_out).rev().for_each(|key| vanishing.insert(key as usize));
            keys.retain(|&key| !vanishing.contains(key as usize));
            keys.extend(self.on(Face { level, square: to, side }));
        }
    }

    /// Finds the candidates of `square` by coming along its row from the west, at every level.
    ///
    /// No reach is over `max_span` cells wide at its level, so the sweep starts no further off.
    pub fn sweep(&mut self, grid: &Grid, bodies: &Bodies, square: Square) -> Vec<Key> {
        let mut keys = Vec::new();
        for level in 0..=self.top_level {
            let [last, row] = square.map(|n| n >> level);
            for column in last.saturating_sub(grid.max_span - 1)..=last {
                let appearing = self.on(Face { level, square: [column, row], side: Side::West });
                keys.extend(appearing.filter(|&key| bodies.get(key).reach.covers(square)));
            }
        }
        keys
    }

    /// Those edges of the outline of `reach` that do list `key`.
    pub fn listing(&self, grid: &Grid, key: Key, reach: Reach) -> Vec<Edge> {
        let edge = |face: Face| {
            let mut line = grid.area_of(face.level, face.square);
            match face.side {
                Side::West => line.max[0] = line.min[0],
                Side::East => line.min[0] = line.max[0],
                Side::South => line.max[1] = line.min[1],
                Side::North => line.min[1] = line.max[1],
            }
            Edge { line, level: face.level }
        };
        let mut edges = Vec::new();
        Outline::new(grid, reach).for_faces_not_in(Outline(None), |face| {
            if self.faces.get(&face).is_some_and(|keys| keys.contains(key)) {
                edges.push(edge(face));
            }
        });
        edges
    }

    fn on(&mut self, face: Face) -> impl DoubleEndedIterator<Item = Key> {
        self.faces.get_mut(&face).map_or(&[][..], KeySet::keys).iter().copied()
    }
}

/// A reach in the grid of its own level.
#[derive(Clone, Copy)]
struct Outline(Option<(u8, Reach)>);

impl Outline {
    fn new(grid: &Grid, reach: Reach) -> Self {
        let level = (reach != Reach::NOWHERE).then(|| grid.level_of(reach));
        Self(level.map(|level| (level, reach.at_level(level))))
    }

    /// Visits each of its faces that the `other` lacks. A nest of iterators was much slower.
    #[inline]
    fn for_faces_not_in(self, other: Self, mut visit: impl FnMut(Face)) {
        let Some((level, reach)) = self.0 else { return };
        let other = other.0.filter(|it| it.0 == level);
        for side in Side::ALL {
            let shared = other.map_or(Reach::NOWHERE, |(_, other)| side.rim(other));
            let squares = side.rim(reach).squares().filter(|&square| !shared.covers(square));
            squares.for_each(|square| visit(Face { level, square, side }));
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{MAX_SIZE_MM, Place, World};

    use super::*;
    use crate::Tuning;

    #[test]
    fn a_moving_giant_has_few_entries_and_leaves_none_behind() {
        let config = "name = ''\nregions = [256, 256]\nregion_side_m = 1000\nthreshold = 0.02";
        let world = World::from_toml(config).unwrap();
        let (grid, mut edges) = (Grid::new(&world, Tuning::for_world(&world)), Edges::default());
        let radius_mm = world.threshold.sight(MAX_SIZE_MM).radius_mm();
        let (mut reach, mut registrations) = (Reach::NOWHERE, 0);
        for x in (100_000_000..110_000_000).step_by(10_000) {
            let new = grid.reach(Place::new(x, 100_000_000, 0), radius_mm, reach);
            registrations += u32::from(new != reach);
            edges.register(&grid, 0, std::mem::replace(&mut reach, new), new);
            assert!(edges.faces.len() <= 32);
        }
        assert!(registrations <= 5, "{registrations} in a thousand moves");
        edges.register(&grid, 0, reach, Reach::NOWHERE);
        assert!(edges.faces.is_empty());
    }
}
