//! Attachments need several requests each, and must keep the deadlines on an idle cluster all the same.

use meridian_world::{Data, Edit, Offset, Rotation};

use super::*;

const STAGE: RegionId = RegionId(2);
const BEGINS_MS: u64 = 2000;

/// A viewer stands on the stage, and a `service` does the rest. Disks and links are quick.
fn calm(service: Role, luck: u64) -> Scenario {
    let viewer = Role::viewer(after_opening(0), ObjectId(1000), spot(STAGE, 0));
    Scenario {
        weather: Weather::Calm,
        roles: vec![service, viewer],
        quiet: after_opening(BEGINS_MS + 1000),
        most_latency_us: 300,
        most_fsync_us: 1000,
        ..Scenario::strip(5, 5, luck)
    }
}

fn hang_from(parent: ObjectId) -> Edit {
    Edit::Update(Patch::attach_at(parent, Offset::new(1000, 0, 0), Rotation::default()))
}

fn check(service: impl Fn() -> Role + Sync) {
    journey::with_luck(vec![(); 40], |luck, ()| {
        let scenario = calm(service(), luck);
        let verdict = scenario.run();
        assert!(verdict.is_clean(), "with luck {luck}: {scenario}{verdict}");
        assert!(verdict.report.unwrap().ack_ms.max < 250.0, "with luck {luck}: a late answer");
    });
}

/// Hangs one object on parents in four other regions in turn, so many times at once.
fn queue_of_attachments(length: usize) -> Role {
    let (mut service, hat) = (Role::default(), ObjectId(1));
    service.create(after_opening(0), hat, spot(STAGE, 0), 100_000);
    let pegs = (2..).map(ObjectId).zip([0, 4, 1, 3].map(RegionId));
    pegs.clone().for_each(|(peg, at)| service.create(after_opening(0), peg, spot(at, 0), 1));
    for (peg, _) in pegs.cycle().take(length) {
        service.submit(after_opening(BEGINS_MS), hat, hang_from(peg));
    }
    service
}

#[test]
fn an_object_that_is_hung_on_parents_in_four_regions_in_turn_is_seen_in_time() {
    check(|| queue_of_attachments(4));
}

#[test]
#[should_panic(expected = "known issue D1")]
fn and_so_is_one_that_is_hung_on_them_a_hundred_times_at_once() {
    let verdict = calm(queue_of_attachments(100), 0).run();
    assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
    assert!(verdict.is_clean(), "known issue D1: {:?}", verdict.failures());
}

#[test]
fn a_group_that_is_created_six_levels_deep_at_once_is_seen_in_time() {
    check(|| {
        let (mut service, at) = (Role::default(), after_opening(BEGINS_MS));
        service.create(at, ObjectId(1), spot(STAGE, 0), 1000);
        for id in 2..=6 {
            let data = Data::default().with_parent(Some(ObjectId(id - 1)));
            service.submit(
                at,
                ObjectId(id),
                Edit::Create(pose(Place::new(1000, 0, 0), 1000), data),
            );
        }
        service
    });
}

/// One attachment of each ring is refused, since it would close a cycle.
#[test]
fn roots_that_are_attached_to_each_other_in_a_ring_are_answered_in_time() {
    for size in [2, 3, 4] {
        check(|| {
            let (mut service, ring) = (Role::default(), (1..=size).map(ObjectId));
            for (id, region) in ring.clone().zip([0, 4, 1, 3].map(RegionId)) {
                service.create(after_opening(0), id, spot(region, 0), 1000);
            }
            for id in ring {
                service.submit(after_opening(BEGINS_MS), id, hang_from(ObjectId(id.0 % size + 1)));
            }
            service
        });
    }
}

#[test]
fn a_ship_keeps_its_deadlines_while_it_is_unloaded_across_a_border() {
    check(|| {
        let (mut service, [ship, quay]) = (Role::default(), [1, 2].map(ObjectId));
        service.create(after_opening(0), ship, spot(STAGE, 0), 100_000);
        service.create(after_opening(0), quay, spot(RegionId(3), 0), 100_000);
        for (cargo, ms) in (10..210).map(ObjectId).zip((BEGINS_MS..).step_by(4)) {
            let data = Data::default().with_parent(Some(ship));
            service.submit(
                after_opening(500),
                cargo,
                Edit::Create(pose(Place::default(), 100), data),
            );
            service.submit(after_opening(ms), cargo, hang_from(quay));
            if ms % 100 == 0 {
                service.move_to(after_opening(ms), ship, spot(STAGE, ms as u32));
            }
        }
        service.cues.sort_by_key(|(at, _)| *at);
        service
    });
}

/// A drone changes regions every 20 ms, and a bus's cargo is hung on it.
fn chase_of_a_drone() -> Role {
    let (mut service, [bus, cargo, drone]) = (Role::default(), [1, 2, 3].map(ObjectId));
    [bus, cargo, drone]
        .into_iter()
        .for_each(|id| service.create(after_opening(0), id, spot(STAGE, 0), 100_000));
    service.submit(after_opening(500), cargo, hang_from(bus));
    for (ms, region) in (1500..3000).step_by(20).zip([0, 4, 1, 3].into_iter().cycle()) {
        service.move_to(after_opening(ms), drone, spot(RegionId(region), 0));
    }
    service.submit(after_opening(BEGINS_MS), cargo, hang_from(drone));
    service.cues.sort_by_key(|(at, _)| *at);
    service
}

#[test]
fn an_attached_object_catches_a_new_parent_that_keeps_changing_regions_in_time() {
    journey::with_luck(vec![(); 40], |luck, ()| {
        let calm = calm(chase_of_a_drone(), luck);
        let verdict = Scenario { most_latency_us: 2000, most_fsync_us: 8000, ..calm }.run();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
        let slowest_ms = verdict.report.unwrap().ack_ms.max;
        assert!(slowest_ms < 250.0, "with luck {luck}, an answer took {slowest_ms} ms");
    });
}

/// The drone has gone on before the first visit, and a round trip of 120 ms leaves little time for a second.
#[test]
fn a_distant_writers_attachment_catches_a_parent_that_keeps_changing_regions_in_time() {
    journey::with_luck(vec![(); 40], |luck, ()| {
        let mut service = chase_of_a_drone();
        // Only a client that has an avatar is put at a distance.
        let mut distant = Role::viewer(after_opening(0), ObjectId(2000), spot(STAGE, 0));
        let is_attachment = |(at, cue): &mut (Moment, Cue)| {
            matches!(cue, Cue::Submit(it) if it.edit.parent().is_some())
                && *at == after_opening(BEGINS_MS)
        };
        distant.cues.extend(service.cues.extract_if(.., is_attachment));
        distant.cues.last_mut().unwrap().0 = after_opening(BEGINS_MS + 2 * luck);
        let mut scenario = Scenario { links: Links::Fixed(120), ..calm(service, luck) };
        (scenario.most_latency_us, scenario.most_fsync_us) = (2000, 8000);
        scenario.roles.push(distant);
        let verdict = scenario.run();
        assert!(verdict.harms().iter().all(|it| *it == crate::Harm::MissedDeadline), "{verdict}");
        assert!(verdict.is_clean(), "with luck {luck}: {:?}", verdict.failures());
    });
}
