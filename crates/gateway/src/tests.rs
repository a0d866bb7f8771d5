//! Races that need the regions' answers to come in one exact order.

use meridian_region::{Answer, Batch, Command, Operation, Submission, WriterId};
use meridian_world::{
    Change, Data, Edit, Land, Moment, ObjectId, Patch, Pose, RegionId, ServerId, Stamp, Version,
};

use crate::{Clients, ConnectionId, Gateway, Pending, Sighting, Subject};

const LAND: Land = Land { columns: 3, rows: 3, region_side_mm: 1000 };

/// A front whose mirror is empty, and whose regions all have an owner.
struct Blind;

impl Clients for Blind {
    fn reply(&mut self, _: ConnectionId, _: Pending, _: Option<Answer>) -> u64 {
        0
    }

    fn warn(&mut self, _: ConnectionId, _: RegionId) {}

    fn locate(&self, _: ObjectId) -> Option<Sighting> {
        None
    }

    fn owner(&self, _: RegionId) -> Option<ServerId> {
        Some(ServerId(0))
    }
}

fn flush<const N: usize>(gateway: &mut Gateway) -> [Batch; N] {
    let orders = gateway.flush((Moment(0), Stamp(0)), &mut Blind);
    let batches = orders.into_iter().map(|(.., command)| match command {
        Command::Serve(batch) | Command::Pursue { batch, .. } => batch,
        _ => unreachable!(),
    });
    Vec::from_iter(batches).try_into().unwrap()
}

#[test]
fn a_search_that_left_before_the_parent_was_made_is_repeated_though_it_is_answered_afterwards() {
    let (mut gateway, connection) = (Gateway::new(ServerId(0), LAND, 0), ConnectionId::new(1, 0));
    gateway.open(connection, WriterId(2));
    let [parent, child] = [1, 2].map(ObjectId);
    let mut submit = |number, id, edit| {
        let submission = Submission::new(Change { id, edit, expected: None }, number);
        let pending = Pending::new(Operation::Change(submission), number, false);
        gateway.submit(Moment(0), (connection, Subject::Object(id)), pending, |_| None);
        flush(&mut gateway)
    };
    let [creation] = submit(1, parent, Edit::Create(Pose::default(), Data::default()));
    let [search] = submit(2, child, Edit::Update(Patch::attach(parent)));

    let made = Answer::Changed(Ok(Version(1)), RegionId(0));
    gateway.handle_answers(Moment(0), creation.number, vec![made], &mut Blind);
    gateway.handle_answers(Moment(0), search.number, vec![Answer::Read(None)], &mut Blind);
    let [search] = flush(&mut gateway);
    assert_eq!(search.requests[0].operation, Operation::Read(parent));

    // This one is believed.
    gateway.handle_answers(Moment(0), search.number, vec![Answer::Read(None)], &mut Blind);
    let [change] = flush(&mut gateway);
    assert!(matches!(change.requests[0].operation, Operation::Change(_)));
}
