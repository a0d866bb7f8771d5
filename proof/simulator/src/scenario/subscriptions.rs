//! Adds services that subscribe to areas, and change their areas from time to time.

use std::{ops::Range, time::Duration};

use meridian_world::{Area, Change, Edit, Land, Moment, ObjectId, Patch, Place, RegionId};

use super::workload::{Cue, Role};
use crate::dice::Dice;

const FIRST_ID: u64 = 5000;

pub(super) fn add(dice: &mut Dice, land: &Land, span: Range<Moment>, roles: &mut Vec<Role>) {
    for id in (FIRST_ID..).take(dice.pick(&[0, 1, 1, 2])).map(ObjectId) {
        let submit = |edit| Cue::Submit(Change { id, edit, expected: None });
        let (area, place) = draw_area(dice, land);
        let mut role = Role { avatar: Some((id, place)), ..Role::default() };
        role.ignores_transfers = dice.chance(30);
        let mut at = (span.start + dice.millis(0..2000)).min(span.end);
        role.cues.push((at, submit(Edit::subscribe(area, place))));
        let most_gap_ms = dice.pick(&[500, 4000, 60_000]);
        loop {
            at = at + Duration::from_millis(1) + dice.millis(0..most_gap_ms);
            if at >= span.end {
                break;
            }
            let (area, place) = draw_area(dice, land);
            // Some are refused: an area that is too large, and a move that leaves its area behind.
            let edit = match dice.roll(0..=9) {
                0 => Edit::resubscribe(area.widened(land.region_side_mm), place),
                1 => Edit::Update(Patch { place: Some(place), ..Patch::default() }),
                _ => Edit::resubscribe(area, place),
            };
            role.cues.push((at, submit(edit)));
        }
        roles.push(role);
    }
}

/// All that is allowed around a region, or a part of that, and where its camera stands.
fn draw_area(dice: &mut Dice, land: &Land) -> (Area, Place) {
    let region = land.area_of(RegionId(dice.index(land.region_count()) as u32));
    let place = land.subscription_place(region).expect("a region is an area");
    let mut area = region.widened(land.subscription_margin_mm());
    for axis in 0..dice.pick(&[0, 0, 1, 2]) {
        let [one, other] = [(); 2].map(|()| dice.roll(area.min[axis]..=area.max[axis]));
        (area.min[axis], area.max[axis]) = (one.min(other), one.max(other));
    }
    (area, place)
}
