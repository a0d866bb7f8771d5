//! The arithmetic of `docs/building/attachments.md`.

use std::array::from_fn;
use std::f64::consts::TAU;
use std::sync::LazyLock;

use crate::wire::{Offset, Place, Rotation};
use crate::world::{MAX_HEIGHT_MM, State, World};

pub const MAX_ANCESTORS: usize = 8;
const ONE: i64 = 1 << 24;
const TURN: u32 = 65_536;

type Matrix = [[i64; 3]; 3];

/// An object's origin and axes in the world.
#[derive(Clone, Copy)]
pub struct Pose {
    origin: [i64; 3],
    axes: Matrix,
}

impl Pose {
    pub fn of_root(root: &State) -> Self {
        let Place { x, y, z } = root.place;
        Self { origin: [x, y, z].map(i64::from), axes: matrix(root.rotation) }
    }

    pub fn of_child(&self, child: &State) -> Self {
        let step = apply(&self.axes, child.offset());
        let axes = product(&self.axes, &matrix(child.rotation));
        Self { origin: from_fn(|axis| self.origin[axis] + step[axis]), axes }
    }

    /// An object's pose and its root, where `find` gives the ancestors. `None` if one is missing.
    pub fn compose<'a>(
        state: &'a State,
        find: impl Fn(u64) -> Option<&'a State>,
    ) -> Option<(Self, &'a State)> {
        let (mut root, mut children) = (state, Vec::new());
        while root.parent != 0 {
            children.push(root);
            root = find(root.parent).filter(|_| children.len() <= 2 * MAX_ANCESTORS)?;
        }
        Some((children.iter().rfold(Self::of_root(root), |pose, it| pose.of_child(it)), root))
    }

    pub fn place(&self, world: World) -> Place {
        let (width, depth) = world.extent_mm();
        let most = [width - 1, depth - 1, MAX_HEIGHT_MM];
        let [x, y, z] = from_fn(|axis| self.origin[axis].clamp(0, most[axis].into()) as u32);
        Place { x, y, z }
    }

    pub fn rotation(&self) -> Rotation {
        angles(&self.axes)
    }

    /// The offset and the rotation that keep it where it is, once it hangs from `parent`.
    pub fn relative_to(&self, parent: &Self, world: World) -> (Offset, Rotation) {
        let (Place { x, y, z }, back) = (self.place(world), transpose(&parent.axes));
        let away = from_fn(|axis| i64::from([x, y, z][axis]) - parent.origin[axis]);
        let [x, y, z] = apply(&back, away).map(|it| it as i32);
        (Offset { x, y, z }, angles(&product(&back, &self.axes)))
    }
}

fn sin(angle: u32) -> i64 {
    static SINES: LazyLock<Vec<i64>> = LazyLock::new(|| {
        let sine = |angle| (TAU * f64::from(angle) / f64::from(TURN)).sin();
        (0..TURN).map(|angle| (ONE as f64 * sine(angle)).round() as i64).collect()
    });
    SINES[(angle % TURN) as usize]
}

fn cos(angle: u32) -> i64 {
    sin(angle + TURN / 4)
}

fn apply(matrix: &Matrix, column: [i64; 3]) -> [i64; 3] {
    matrix.map(|row| ((0..3).map(|k| row[k] * column[k]).sum::<i64>() + ONE / 2).div_euclid(ONE))
}

fn transpose(matrix: &Matrix) -> Matrix {
    from_fn(|row| from_fn(|column| matrix[column][row]))
}

fn product(left: &Matrix, right: &Matrix) -> Matrix {
    transpose(&transpose(right).map(|column| apply(left, column)))
}

fn yawing(yaw: u32) -> Matrix {
    [[cos(yaw), -sin(yaw), 0], [sin(yaw), cos(yaw), 0], [0, 0, ONE]]
}

fn matrix(Rotation { yaw, pitch, roll }: Rotation) -> Matrix {
    let pitching = [[cos(pitch), 0, -sin(pitch)], [0, ONE, 0], [sin(pitch), 0, cos(pitch)]];
    let rolling = [[ONE, 0, 0], [0, cos(roll), -sin(roll)], [0, sin(roll), cos(roll)]];
    product(&product(&yawing(yaw), &pitching), &rolling)
}

fn angles(axes: &Matrix) -> Rotation {
    let yaw = angle(axes[1][0], axes[0][0]);
    let rest = product(&transpose(&yawing(yaw)), axes);
    Rotation { yaw, pitch: angle(rest[2][0], rest[0][0]), roll: angle(-rest[1][2], rest[1][1]) }
}

/// It tries every angle, as the definition does.
fn angle(y: i64, x: i64) -> u32 {
    let ahead = (0..TURN).filter(|&it| x * cos(it) + y * sin(it) > 0);
    ahead.min_by_key(|&it| (y * cos(it) - x * sin(it)).abs()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn state(numbers: &str) -> State {
        let numbers = numbers.split_whitespace().map(|it| it.parse::<i64>().unwrap() as u32);
        let [x, y, z, yaw, pitch, roll] = Vec::from_iter(numbers).try_into().unwrap();
        State {
            place: Place { x, y, z },
            rotation: Rotation { yaw, pitch, roll },
            ..State::default()
        }
    }

    #[test]
    fn the_documents_arithmetic_gives_the_published_vectors() {
        let world = World { columns: 8, rows: 8, side_mm: 256_000, threshold: (1, 1), grace_us: 0 };
        let vectors = include_str!("../../../crates/protocol/vectors/transforms.txt").lines();
        for (line, due) in
            vectors.filter(|it| !it.starts_with('#')).filter_map(|it| it.split_once('='))
        {
            let (root, children) = line.split_once(',').unwrap();
            let pose = children
                .split(',')
                .fold(Pose::of_root(&state(root)), |pose, it| pose.of_child(&state(it)));
            let due = state(due);
            assert_eq!((pose.place(world), pose.rotation()), (due.place, due.rotation), "{line}");
        }
    }
}
