//! A change that is over a cap is told which.

use meridian_client::{Event, Status};
use meridian_world::{Data, Edit, ObjectId, Patch};

use super::script::{create_on, grant_of, move_to};
use crate::town::{ADA, Town, pose};

#[test]
fn each_refusal_names_its_cap_and_no_other() {
    let mut town = Town::with(|settings| {
        let caps = &mut settings.caps;
        (caps.objects, caps.carried, caps.teleport_gap_s) = (Some(5), Some(1), 5);
        caps.teleport_burst = 1.try_into().unwrap();
    });
    town.guests.clear();
    town.run(500);
    let ada = town.invite(grant_of(ADA));
    let own = |rank| ObjectId(ADA.0 + 1 + rank);
    let create = |size_mm| Edit::Create(pose(10, 10, size_mm), Data::default());
    let resize = |size_mm| Edit::Update(Patch { size_mm: Some(size_mm), ..Patch::default() });
    let label = |number| Edit::Update(Patch::of_properties([(number, [0; 600])]));
    for (id, edit, flag) in [
        (ADA, Edit::Login(pose(10, 10, 1800), Data::default()), None),
        (ADA, resize(999), Some("1000 mm (--min-avatar-size)")),
        (ADA, resize(5001), Some("5000 mm (--giant-size)")),
        (own(0), create(20_001), Some("20000 mm (--max-size)")),
        (own(1), create(5001), Some("--max-giants")),
        (own(5), create(1), Some("--max-objects")),
        (own(0), create_on(ADA), None),
        (own(1), create_on(ADA), Some("--max-carried")),
        (ADA, label(0), None),
        (ADA, label(1), Some("--max-property-bytes")),
        (ADA, move_to(pose(190, 10, 1).place), None),
        (ADA, move_to(pose(10, 10, 1).place), Some("--teleport-gap")),
    ] {
        town.submit(ada, id, edit);
        town.run(20);
        let events = std::iter::from_fn(|| town.guests[ada].session.poll_event());
        let caps = Vec::from_iter(events.filter_map(|event| match event {
            Event::Status(Status::OverLimit { cap, .. }) => Some(cap),
            _ => None,
        }));
        let is_right = |cap: &String| flag.is_some_and(|it| cap.contains(it)) && !cap.contains(';');
        assert!(caps.len() == flag.iter().len() && caps.iter().all(is_right), "{flag:?}: {caps:?}");
    }
}
