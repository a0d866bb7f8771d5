//! The checker's own copy of the arithmetic in docs/building/attachments.md. It calls none of the servers'.

use std::{f64::consts::PI, sync::LazyLock};

use meridian_world::{Land, Place, Rotation};

const ONE: i64 = 1 << 24;
const HIGHEST_MM: i64 = 4_096_000;

/// Nine entries, row by row.
type Matrix = [i64; 9];

/// An object's origin and axes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Composed {
    origin: [i64; 3],
    axes: Matrix,
}

impl Composed {
    pub fn root(Place { x, y, z }: Place, rotation: Rotation) -> Self {
        Self { origin: [x, y, z].map(i64::from), axes: matrix(rotation) }
    }

    /// An `offset` has the bits of signed numbers.
    pub fn child(&self, offset: Place, rotation: Rotation) -> Self {
        let offset = [offset.x, offset.y, offset.z].map(|it| i64::from(it.cast_signed()));
        let turned = column(&self.axes, offset);
        let origin = [0, 1, 2].map(|axis| self.origin[axis] + turned[axis]);
        if rotation == Rotation::default() {
            return Self { origin, axes: self.axes };
        }
        Self { origin, axes: product(&self.axes, &matrix(rotation)) }
    }

    pub fn place(&self, land: &Land) -> Place {
        let [width, depth] =
            [land.columns, land.rows].map(|it| i64::from(it * land.region_side_mm));
        let [x, y, z] = self.origin;
        let [x, y, z] = [x.clamp(0, width - 1), y.clamp(0, depth - 1), z.clamp(0, HIGHEST_MM)];
        Place::new(x as u32, y as u32, z as u32)
    }

    pub fn is_beyond_a_side(&self, land: &Land) -> bool {
        let Place { x, y, .. } = self.place(land);
        self.origin[..2] != [x, y].map(i64::from)
    }

    /// The same, or above or below the land.
    pub fn is_off(&self, land: &Land) -> bool {
        self.is_beyond_a_side(land) || self.origin[2] != i64::from(self.place(land).z)
    }

    /// The place and rotation that keep this object where it is, under `parent` or none.
    pub fn kept_under(&self, parent: Option<&Self>, land: &Land) -> (Place, Rotation) {
        let place = self.place(land);
        let Some(parent) = parent else { return (place, angles(&self.axes)) };
        let (back, place) = (transpose(&parent.axes), [place.x, place.y, place.z]);
        let apart = [0, 1, 2].map(|axis| i64::from(place[axis]) - parent.origin[axis]);
        let [x, y, z] = column(&back, apart).map(|it| it as u32);
        (Place::new(x, y, z), angles(&product(&back, &self.axes)))
    }
}

/// The length of an offset, rounded down.
pub(crate) fn length_mm(Place { x, y, z }: Place) -> u64 {
    [x, y, z]
        .iter()
        .map(|it| u64::from(it.cast_signed().unsigned_abs()).pow(2))
        .sum::<u64>()
        .isqrt()
}

fn sin(angle: u16) -> i64 {
    static SINES: LazyLock<Vec<i32>> = LazyLock::new(|| {
        let sine = |angle: u16| (PI * f64::from(angle) / 32_768.0).sin() * ONE as f64;
        (0..=u16::MAX).map(|angle| sine(angle).round() as i32).collect()
    });
    SINES[usize::from(angle)].into()
}

fn cos(angle: u16) -> i64 {
    sin(angle.wrapping_add(16_384))
}

fn scaled(sum: i64) -> i64 {
    (sum + ONE / 2).div_euclid(ONE)
}

fn column(m: &Matrix, v: [i64; 3]) -> [i64; 3] {
    [0, 3, 6].map(|row| scaled(m[row] * v[0] + m[row + 1] * v[1] + m[row + 2] * v[2]))
}

fn product(a: &Matrix, b: &Matrix) -> Matrix {
    std::array::from_fn(|at| scaled((0..3).map(|k| a[at / 3 * 3 + k] * b[3 * k + at % 3]).sum()))
}

fn transpose(m: &Matrix) -> Matrix {
    std::array::from_fn(|at| m[at % 3 * 3 + at / 3])
}

fn about_z(yaw: u16) -> Matrix {
    [cos(yaw), -sin(yaw), 0, sin(yaw), cos(yaw), 0, 0, 0, ONE]
}

fn matrix(Rotation { yaw, pitch, roll }: Rotation) -> Matrix {
    let about_y = [cos(pitch), 0, -sin(pitch), 0, ONE, 0, sin(pitch), 0, cos(pitch)];
    let about_x = [ONE, 0, 0, 0, cos(roll), -sin(roll), 0, sin(roll), cos(roll)];
    product(&product(&about_z(yaw), &about_y), &about_x)
}

fn angles(m: &Matrix) -> Rotation {
    let yaw = angle(m[3], m[0]);
    let rest = product(&transpose(&about_z(yaw)), m);
    Rotation { yaw, pitch: angle(rest[6], rest[0]), roll: angle(-rest[5], rest[4]) }
}

/// By a search in two rounds, with no floating point.
fn angle(y: i64, x: i64) -> u16 {
    let best = |angles: &mut dyn Iterator<Item = u16>| {
        let ahead = angles.filter(|&it| x * cos(it) + y * sin(it) > 0);
        ahead.min_by_key(|&it| ((y * cos(it) - x * sin(it)).abs(), it)).unwrap_or(0)
    };
    let rough = best(&mut (0..=u16::MAX).step_by(256));
    best(&mut (0..=512).map(|step| rough.wrapping_add(step).wrapping_sub(256)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_the_vectors() {
        let land = Land { columns: 8, rows: 8, region_side_mm: 256_000 };
        let pose = |text: &str| {
            let it =
                Vec::from_iter(text.split_whitespace().map(|it| it.parse::<i32>().unwrap() as u32));
            let [yaw, pitch, roll] = [it[3], it[4], it[5]].map(|it| it as u16);
            (Place::new(it[0], it[1], it[2]), Rotation { yaw, pitch, roll })
        };
        let vectors = include_str!("../../../crates/protocol/vectors/transforms.txt");
        let lines = vectors.lines().filter(|line| !line.starts_with('#'));
        for (chain, world) in lines.filter_map(|line| line.split_once('=')) {
            let mut poses = chain.split(',').map(pose);
            let root = poses.next().map(|(place, rotation)| Composed::root(place, rotation));
            let last = poses.fold(root.unwrap(), |above, (offset, turn)| above.child(offset, turn));
            assert_eq!(last.kept_under(None, &land), pose(world), "{chain}");
        }
    }
}
