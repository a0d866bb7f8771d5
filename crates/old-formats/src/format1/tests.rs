//! The world in `cli/tests/operating/format1` was at rest. This one is in the middle of things.

use meridian_world::{Blob, Land, ObjectId, Pose, RegionId, Stamp, Version};

use super::{
    Handoff, Hint, Outbox, Receipts, Record, Region, Whereabouts,
    record::{Body, Receipt},
};
use crate::{WriterId, receipts};

const CUP: ObjectId = ObjectId(3);
const NEIGHBOUR: RegionId = RegionId(1);

/// A cup at version 9, whose writer has not read the answers to its changes 3, 4 and 5.
fn cup() -> Record {
    let (writer, outcome) = (WriterId(2), Ok(Version(9)));
    let kept = vec![Receipt { writer, sequence: 5, outcome, stamp: Stamp(50), streak: 2 }];
    let body = Some(Body { pose: Pose::default(), data: Blob::default(), login: None });
    Record { version: Version(9), body, receipts: Receipts { kept, forgotten: None }, gait: None }
}

#[test]
fn a_handoff_that_was_under_way_goes_on_after_the_upgrade() {
    let handoff = Handoff::Record { id: CUP, record: cup().into(), departed: Stamp(50) };
    let hint = Hint { region: NEIGHBOUR, version: Version(9) };
    let old = Region {
        id: RegionId(0),
        land: Land { columns: 2, rows: 1, region_side_mm: 1000 },
        stamp: Stamp(50),
        records: Default::default(),
        outbox: Outbox {
            confirmed: [(NEIGHBOUR, 4)].into(),
            waiting: [(NEIGHBOUR, [handoff].into())].into(),
        },
        inbox: [(NEIGHBOUR, 7)].into(),
        whereabouts: Whereabouts {
            away: [(CUP, hint)].into_iter().collect(),
            unreported: Default::default(),
        },
    };
    let region =
        crate::Region::decode(&postcard::to_stdvec(&old).unwrap()).unwrap().into_format12();

    let outbox = &region.exchange.outbox;
    let departed = outbox.waiting[&NEIGHBOUR].iter().flat_map(crate::Handoff::records);
    assert!(departed.map(|(id, it)| (id, it.version)).eq([(CUP, Version(9))]));
    assert_eq!(outbox.confirmed(NEIGHBOUR), 4);
    assert_eq!(region.exchange.inbox.admitted(NEIGHBOUR), 7);
    let trail = region.exchange.whereabouts.hint(CUP).map(|it| (it.region, it.version));
    assert_eq!(trail, Some((NEIGHBOUR, Version(9))));
}

#[test]
fn a_retry_is_still_recognised_after_the_upgrade() {
    let receipts = receipts::Receipts::from(cup().receipts);
    let answers = [3, 5, 6].map(|sequence| receipts.recall(WriterId(2), sequence, Stamp(40)));
    assert_eq!(answers, [Some(Ok(Version(7))), Some(Ok(Version(9))), None]);
}
