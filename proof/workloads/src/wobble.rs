//! Noise on every move. Scripts go in straight lines, which an encoder could exploit and real
//! players don't offer.

use meridian_world::{Edit, Land, MAX_HEIGHT_MM};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};

use crate::Timed;

/// Two degrees, of the 65,536 parts of a turn.
const MOST_YAW: i16 = 364;

/// How unsteady moves are. The default is not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wobble {
    /// The most that is added to each coordinate, or taken from it.
    pub mm: u16,
    /// The noise depends only on this, the object and the time of the move.
    pub seed: u64,
}

impl Wobble {
    /// Disturbs the place and the yaw of `timed`, if it is a move. The place stays on the `land`.
    pub fn disturb(self, timed: &mut Timed, land: &Land) {
        let Edit::Update(patch) = &mut timed.change.edit else { return };
        let Some(place) = patch.place.as_mut().filter(|_| self.mm > 0) else { return };
        let which = timed.change.id.0.rotate_left(32) ^ u64::from(timed.t_ms);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.seed ^ which);
        let ([max_x, max_y], most) = (land.area().max, i32::from(self.mm));
        for (mm, max) in
            [(&mut place.x, max_x), (&mut place.y, max_y), (&mut place.z, MAX_HEIGHT_MM)]
        {
            *mm = mm.saturating_add_signed(rng.random_range(-most..=most)).min(max);
        }
        if let Some(rotation) = &mut patch.rotation {
            rotation.yaw = rotation.yaw.wrapping_add_signed(rng.random_range(-MOST_YAW..=MOST_YAW));
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Change, HashSet, ObjectId, Patch, Place, Rotation};

    use super::*;

    #[test]
    fn noise_is_seeded_fills_its_range_and_keeps_to_the_land() {
        let land = Land { columns: 1, rows: 1, region_side_mm: 1000 };
        let play = |seed| {
            let disturbed = |t_ms| {
                let (place, rotation) = (Some(Place::new(500, 999, 0)), Some(Rotation::default()));
                let edit = Edit::Update(Patch { place, rotation, ..Patch::default() });
                let mut timed =
                    Timed { t_ms, change: Change { id: ObjectId(1), edit, expected: None } };
                Wobble { mm: 20, seed }.disturb(&mut timed, &land);
                let Edit::Update(patch) = timed.change.edit else { unreachable!() };
                (patch.place.unwrap(), patch.rotation.unwrap().yaw as i16)
            };
            Vec::from_iter((0..1000).map(disturbed))
        };
        let moves = play(1);
        assert!(moves == play(1) && moves != play(2));
        assert!(moves.iter().all(|(place, yaw)| land.contains(*place) && yaw.abs() <= MOST_YAW));
        assert!(moves.iter().any(|(_, yaw)| *yaw < -300));
        assert_eq!(
            HashSet::from_iter(moves.iter().map(|it| it.0.x)),
            HashSet::from_iter(480..=520)
        );
    }
}
