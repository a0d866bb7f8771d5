use std::borrow::Cow;

use meridian_fuzz::{Grammar, fuzz_decoder};
use meridian_world::{Data, Land, ObjectId, Place, Pose, RegionId, Rotation, Stamp, Version};

use crate::message::{Details, Event, Page, PageKind};

#[test]
fn feed_events() {
    let land = Land { columns: 2, rows: 2, region_side_mm: 256_000 };
    let event = |pitch, data: Option<Data>| {
        let rotation = Rotation { yaw: 9000, pitch, roll: 0 };
        let pose = Pose { place: Place::new(300_000, 70, 1_800), size_mm: 1_800, rotation };
        let (id, version, children) = (ObjectId(70_000), Version(300), vec![ObjectId(5)].into());
        let details = data.map(|data| Details {
            data: Cow::Owned(data),
            load: Some(crate::message::Load { children }),
            ..Details::default()
        });
        Event::Present { id, version, pose, details, departure: None, hanging: None }
    };
    let encode = |events: &[Event]| {
        let mut bytes = Vec::new();
        events.iter().for_each(|event| event.append_to(&mut bytes));
        bytes
    };
    let page = |bytes| Page::new(RegionId(0), Stamp(1), PageKind::Changes, bytes);
    let events = [event(0, None), event(0, Some(b"hat"[..].into())), event(5, None)];
    let valid = [encode(&events), encode(&events[..1])];
    fuzz_decoder("feed events", Grammar::Bytes, &valid, |input| {
        let mutant = page(input.to_vec());
        let Some(read) = mutant.events(land) else { return false };
        assert_eq!(page(encode(&read)).events(land), Some(read));
        true
    });
}
