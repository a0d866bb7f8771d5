//! A mirror hears of a group from two regions, and one of the two feeds is late.

use std::time::Duration;

use meridian_access::Grant;
use meridian_world::{
    Control, ControlChange, Data, Edit, Extras, ExtrasPatch, Layer, MAX_SIZE_MM, ObjectId, Offset,
    Patch, RegionId, Tenure, Version,
};

use super::{Blow, Simulation, after_opening, assert_kept, pose, spot};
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

const PART: ObjectId = ObjectId(500);
const YARD: RegionId = RegionId(3);

/// A viewer sees a part in the next region, whose feed is late. The part grows, and `story` then takes
/// it off its parent, from the given millisecond on. It stays where it is, in plain sight.
fn check_late_part(story: impl Fn(u64, ObjectId, &mut Role) -> Role) {
    let mut blinks = Vec::new();
    for at_ms in (2000..2060).step_by(2) {
        let mut scenario = Scenario { most_fsync_us: 30_000, ..Scenario::strip(5, 5, at_ms) };
        let placement = scenario.placement();
        let [yard, gallery, lookout] = [YARD, GALLERY, LOOKOUT].map(|it| placement[it.index()][0]);
        let (start, at) = (after_opening(0), after_opening(at_ms));
        let parent = scenario.ids_of(GALLERY).next().unwrap();
        let mut builder = Role { entrance: Some(gallery), ..Role::default() };
        let part = Data::default().with_parent(Some(parent));
        let creation = Edit::Create(pose(Offset::default().into(), 6000), part);
        builder.submit(after_opening(1000), PART, creation);
        builder.submit(at, PART, Edit::Update(Patch { size_mm: Some(20_000), ..Patch::default() }));
        let owner = Role { entrance: Some(gallery), ..story(at_ms + 40, parent, &mut builder) };
        scenario.roles = vec![builder, Role::viewer(start, ObjectId(100), spot(LOOKOUT, 0)), owner];
        (scenario.healed, scenario.quiet) = (at + Duration::from_millis(700), after_opening(3000));
        let (from, to) = (vec![yard], vec![lookout]);
        let delay = Fault::Cut { from, to, is_both_ways: false, is_held: true };
        scenario.faults.push((at..scenario.healed, delay));

        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        let is_missing = |&ms: &u64| {
            simulation.play_until(after_opening(ms));
            !simulation.clients.holds(1, PART)
        };
        let missing_ms = (1900..3000).filter(is_missing).count();
        let report = super::judge(&simulation.finish().history.unwrap());
        if missing_ms > 0 || report.broken().next().is_some() {
            blinks.push(format!("from {at_ms} ms it was missing for {missing_ms} ms\n{report}"));
        }
    }
    assert!(blinks.is_empty(), "{}", blinks.join("\n"));
}

#[test]
fn a_late_part_stays_in_sight_when_its_parents_id_is_created_again_far_away() {
    check_late_part(|ms, parent, _| {
        let mut owner = Role::default();
        owner.create(after_opening(0), parent, spot(YARD, 0), 20_000);
        owner.submit(after_opening(ms), parent, Edit::Delete);
        owner.create(after_opening(ms + 40), parent, spot(RegionId(1), 0), 20_000);
        owner
    });
}

#[test]
fn a_late_part_stays_in_sight_when_its_former_wearer_comes_back_as_a_camera() {
    check_late_part(|ms, parent, builder| {
        let mut owner = Role::viewer(after_opening(0), parent, spot(YARD, 0));
        builder.submit(after_opening(ms), PART, Edit::Update(Patch::detach()));
        owner.move_to(after_opening(ms + 40), parent, spot(GALLERY, 0));
        let camera = Data::default().with_extras(Extras { layer: Layer::CAMERA, ..Extras::NONE });
        let login = Edit::Login(pose(spot(LOOKOUT, 0), 1), camera);
        owner.submit(after_opening(ms + 100), parent, login);
        owner
    });
}

#[test]
fn a_late_part_that_stays_in_sight_can_be_claimed_at_any_moment() {
    let mut refusals = Vec::new();
    for claim_ms in (2060..2260).step_by(10) {
        let mut scenario = Scenario::strip(5, 5, 1);
        let placement = scenario.placement();
        let [yard, gallery, lookout] = [YARD, GALLERY, LOOKOUT].map(|it| placement[it.index()][0]);
        let (start, at, avatar) = (after_opening(0), after_opening(2000), ObjectId(100));
        let parent = scenario.ids_of(GALLERY).next().unwrap();
        let mut builder = Role { entrance: Some(gallery), ..Role::default() };
        builder.create(start, parent, spot(YARD, 0), 20_000);
        let control = Control::new(None, true, Version(0));
        let part =
            Data::default().with_extras(Extras { parent: Some(parent), control, ..Extras::NONE });
        let creation = Edit::Create(pose(Offset::default().into(), 20_000), part);
        builder.submit(after_opening(1000), PART, creation);
        builder.submit(after_opening(2040), PART, Edit::Update(Patch::detach()));
        builder.move_to(after_opening(2080), parent, spot(GALLERY, 0));
        let mut player = Role::viewer(start, avatar, spot(LOOKOUT, 0));
        let grant = Grant::new("ada", meridian_access::Role::Player);
        player.grant = Some(Grant { avatar: Some(avatar), ..grant });
        let claim = Some(ControlChange::Claim(Tenure { avatar, term: Version(0) }));
        let claim = ExtrasPatch { control: claim, ..ExtrasPatch::default() };
        player.submit(after_opening(claim_ms), PART, Edit::Update(claim.into()));
        scenario.roles = vec![builder, player];
        (scenario.healed, scenario.quiet) = (at + Duration::from_millis(240), after_opening(3000));
        let (from, to) = (vec![yard], vec![lookout]);
        let delay = Fault::Cut { from, to, is_both_ways: false, is_held: true };
        scenario.faults.push((at..scenario.healed, delay));

        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        for now in (1900..3000).map(after_opening) {
            simulation.play_until(now);
            assert!(simulation.clients.holds(1, PART));
        }
        let part = simulation.clients.set_of(1).find(|it| it.id == PART).unwrap();
        if part.data.extras().control.holder != Some(avatar) {
            let report = super::judge(&simulation.finish().history.unwrap());
            refusals.push(format!("the claim at {claim_ms} ms was refused\n{report}"));
        }
    }
    assert!(refusals.is_empty(), "{}", refusals.join("\n"));
}

/// A part comes off its cart in the yard, and the cart goes on by way of the gallery. The yard stops before
/// the viewer's server has heard of any of that. The cart is then deleted beside the viewer.
#[test]
fn a_deleted_parent_leaves_though_the_region_in_which_its_child_came_off_has_stopped() {
    for removal in [Edit::Update(Patch::detach()), Edit::DeleteWithChildren] {
        let mut scenario = Scenario::strip(5, 15, 1);
        let placement = scenario.placement();
        let [gallery, lookout] = [GALLERY, LOOKOUT].map(|it| placement[it.index()][0]);
        let yard = &placement[YARD.index()];
        let (start, cart) = (after_opening(0), scenario.ids_of(GALLERY).next().unwrap());
        let [part, label, viewer, newcomer] =
            [1, 2, 3, 4].map(|nth| scenario.ids_of(GALLERY).nth(nth).unwrap());
        let mut builder = Role { entrance: Some(gallery), ..Role::default() };
        builder.create(start, cart, spot(YARD, 0), 20_000);
        for (id, parent) in [(part, cart), (label, part)] {
            let data = Data::default().with_parent(Some(parent));
            builder.submit(start, id, Edit::Create(pose(Offset::default().into(), 20_000), data));
        }
        builder.submit(after_opening(2000), part, removal);
        builder.move_to(after_opening(2040), cart, spot(GALLERY, 0));
        builder.move_to(after_opening(2120), cart, spot(LOOKOUT, 0));
        builder.submit(after_opening(9000), cart, Edit::Delete);
        let watch =
            |at, id| Role { entrance: Some(lookout), ..Role::viewer(at, id, spot(LOOKOUT, 0)) };
        scenario.roles = vec![builder, watch(start, viewer), watch(after_opening(9500), newcomer)];
        let (from, to) = (yard.clone(), vec![lookout]);
        let loss = Fault::Cut { from, to, is_both_ways: false, is_held: false };
        scenario.faults.push((after_opening(2000)..after_opening(2250), loss));
        scenario.strike(Blow::Kill, &yard[..2], after_opening(2200), Duration::from_secs(10));
        scenario.quiet = scenario.healed;

        let mut simulation = Simulation::new(&scenario);
        simulation.open();
        simulation.play_until(after_opening(1900));
        assert!([cart, part, label].iter().all(|&id| simulation.clients.holds(1, id)));
        simulation.play_until(after_opening(11_000));
        assert_eq!([1, 2].map(|client| simulation.clients.holds(client, cart)), [false; 2]);
        assert_eq!([part, label].map(|id| simulation.clients.holds(1, id)), [false; 2]);
        super::former_children::assert_kept_but_for(vec![part, label], simulation);
    }
}
