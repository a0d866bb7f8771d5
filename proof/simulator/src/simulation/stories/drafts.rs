//! A mirror hears of a group from two regions, and one of the two feeds is late.

use std::time::Duration;

use meridian_world::{
    Data, Edit, Extras, ExtrasPatch, Layer, MAX_SIZE_MM, ObjectId, Offset, Patch, RegionId,
};

use super::{Simulation, after_opening, assert_kept, pose, spot};
use crate::{
    Scenario,
    scenario::{faults::Fault, workload::Role},
};

const DRAFT: ObjectId = ObjectId(10);
const SECRET: ObjectId = ObjectId(11);
const WORKSHOP: RegionId = RegionId(0);
const GALLERY: RegionId = RegionId(2);
const LOOKOUT: RegionId = RegionId(4);

/// A builder makes a hidden draft, takes a part off it by `removal`, moves it to another region and
/// publishes it. The viewer's server hears of the removal last.
fn check(removal: Edit) {
    let mut scenario = Scenario::strip(5, 5, 1);
    let placement = scenario.placement();
    let [workshop, gallery, lookout] =
        [WORKSHOP, GALLERY, LOOKOUT].map(|it| placement[it.index()][0]);
    let (start, at) = (after_opening(0), after_opening(2000));
    let with = |extras| Data::default().with_extras(extras);
    let mut builder = Role { entrance: Some(gallery), ..Role::default() };
    let hidden = with(Extras { layer: Layer(7), ..Extras::NONE });
    builder.submit(start, DRAFT, Edit::Create(pose(spot(WORKSHOP, 0), MAX_SIZE_MM), hidden));
    let part = with(Extras { parent: Some(DRAFT), ..Extras::NONE });
    builder.submit(start, SECRET, Edit::Create(pose(Offset::default().into(), MAX_SIZE_MM), part));
    builder.submit(at, SECRET, removal);
    builder.move_to(after_opening(2040), DRAFT, spot(GALLERY, 0));
    let publish = ExtrasPatch { layer: Some(Layer::PUBLIC), ..ExtrasPatch::default() };
    builder.submit(after_opening(2100), DRAFT, Edit::Update(publish.into()));
    scenario.roles = vec![builder, Role::viewer(start, ObjectId(100), spot(LOOKOUT, 0))];
    (scenario.healed, scenario.quiet) = (at + Duration::from_millis(280), after_opening(3000));
    let (from, to) = (vec![workshop], vec![lookout]);
    let delay = Fault::Cut { from, to, is_both_ways: false, is_held: true };
    scenario.faults.push((at..scenario.healed, delay));

    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    let mut was_published_first = false;
    for now in (2000..3000).map(after_opening) {
        simulation.play_until(now);
        assert!(!simulation.clients.holds(1, SECRET));
        was_published_first |= now < scenario.healed && simulation.clients.holds(1, DRAFT);
    }
    assert!(was_published_first, "the feed was not late enough");
    let verdict = simulation.finish();
    assert_kept(&verdict.history.unwrap(), &verdict.complaints, &scenario.to_string());
}

#[test]
fn a_part_that_was_taken_off_a_draft_is_not_shown_when_the_draft_is_published() {
    [Edit::Delete, Edit::Update(Patch::detach())].into_iter().for_each(check);
}
