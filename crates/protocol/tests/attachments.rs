//! Holds the Rust arithmetic and messages for attachments to the vectors, which the other SDKs share.

use meridian_protocol::wire::{self, request::Kind};
use meridian_world::{
    Change, Data, Edit, Land, Object, ObjectId, Offset, Patch, Pose, Rotation, Version, world_pose,
};
use prost::Message;

fn pose(text: &str) -> Pose {
    let numbers = Vec::from_iter(text.split_whitespace().map(|it| it.parse::<i32>().unwrap()));
    let [yaw, pitch, roll] = [3, 4, 5].map(|at| numbers[at] as u16);
    let place = Offset::new(numbers[0], numbers[1], numbers[2]).into();
    Pose { place, size_mm: 1, rotation: Rotation { yaw, pitch, roll } }
}

#[test]
fn places_are_composed_as_the_vectors_say() {
    let land = Land { columns: 8, rows: 8, region_side_mm: 256_000 };
    let lines = include_str!("../vectors/transforms.txt").lines().filter(|it| !it.starts_with('#'));
    for (chain, world) in lines.filter_map(|line| line.split_once('=')) {
        let objects = Vec::from_iter(chain.split(',').zip(0u64..).map(|(text, id)| Object {
            id: ObjectId(id),
            version: Version(1),
            pose: pose(text),
            data: Data::default().with_parent(id.checked_sub(1).map(ObjectId)),
        }));
        let find = |id: ObjectId| objects.get(id.0 as usize);
        assert_eq!(world_pose(objects.last().unwrap(), &land, find), Some(pose(world)), "{chain}");
    }
}

#[test]
fn attachments_are_encoded_as_the_vectors_say() {
    let (cart, lamp) = (ObjectId(8), pose("2000 -500 0 1 2 3"));
    let data = Data::default().with_parent(Some(cart));
    let edits = [
        Edit::Create(lamp, data.clone()),
        Edit::Update(Patch::attach(cart)),
        Edit::Update(Patch::move_to_offset(Offset::new(-1, 0, 1))),
        Edit::Update(Patch::detach()),
        Edit::DeleteWithChildren,
    ];
    let changes = Vec::from_iter((1..).zip(edits).map(|(sequence, edit)| {
        let change = Change { id: ObjectId(9), edit, expected: None };
        assert_eq!(Change::try_from(wire::Change::new(sequence, &change)).as_ref(), Ok(&change));
        wire::Change::new(sequence, &change)
    }));
    let (held_ids, held_versions, held_parents) = (vec![8, 9], vec![1, 1], vec![0, 8]);
    let watch = wire::Watch { floor: vec![4], held_ids, held_versions, held_parents };
    let object = Object { id: ObjectId(9), version: Version(2), pose: lamp, data };
    assert_eq!(Object::from(wire::Object::from(&object)), object);
    let reading = wire::Reading {
        request: 1,
        refusal: 0,
        object: Some((&object).into()),
        ..Default::default()
    };
    let notice = wire::Notice { readings: vec![reading], ..Default::default() };
    let request = |kind| wire::Request { kind: Some(kind) }.encode_to_vec();
    for (name, bytes) in [
        ("attachments", request(Kind::Submit(wire::Submit { changes, ..Default::default() }))),
        ("watch_with_parents", request(Kind::Watch(watch))),
        ("attached_reading", notice.encode_length_delimited_to_vec()),
    ] {
        let line =
            format!("{name} {}", String::from_iter(bytes.iter().map(|it| format!("{it:02x}"))));
        let mut vectors = include_str!("../vectors/messages.txt").lines();
        assert!(vectors.any(|vector| vector == line), "no vector reads: {line}");
    }
}
