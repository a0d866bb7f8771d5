//! Cuts, while causes pass between two clients where no server sees them.

use std::time::Duration;

use meridian_access::{Grant, Role};
use meridian_client::{Config, Event, Session};
use meridian_protocol::{Features, wire::close::Reason};
use meridian_world::{Change, CutAnswer, CutRequest, Data, Edit, ObjectId, Patch, RegionId};

use crate::town::{Town, pose, token};

const READER: usize = 0;
const FIRST_WRITER: usize = 2;

/// Two writers, each with its own server and an object there, that take turns.
struct Relay {
    town: Town,
    regions: [RegionId; 2],
    turn: usize,
    steps: u32,
    /// In these steps, packets between the hosts are held up.
    jam: std::ops::Range<u32>,
    held_up: Vec<(usize, bytes::Bytes)>,
}

fn baton(writer: usize) -> ObjectId {
    ObjectId(1000 + writer as u64)
}

impl Relay {
    fn new(jam: std::ops::Range<u32>) -> Self {
        let mut town = Town::new();
        let regions = town.hosts.each_ref().map(|it| it.owned_regions().next().unwrap().id());
        for (nth, RegionId(region)) in regions.into_iter().enumerate() {
            let token = token(Grant::new("writer", Role::Service));
            let config = Config { token, ..Config::new([nth.to_string()]) };
            let mut session = Session::new(config, 2 + nth as u64, town.now);
            let pose = pose(u64::from(region % 2 * 100), u64::from(region / 2 * 100), 500);
            let edit = Edit::Create(pose, Data::default());
            session.submit(Change { id: baton(nth), edit, expected: None }).unwrap();
            town.admit(session);
        }
        (0..50).for_each(|_| town.step());
        std::iter::from_fn(|| town.guests[READER].session.poll_event()).for_each(drop);
        town.clocks_ahead[1] = Duration::from_secs(1);
        Self { town, regions, turn: 1, steps: 0, jam, held_up: Vec::new() }
    }

    fn step(&mut self) {
        if self.town.guests[FIRST_WRITER + self.turn].session.unanswered() == 0 {
            self.turn = 1 - self.turn;
            let change = Change {
                id: baton(self.turn),
                edit: Edit::Update(Patch::default()),
                expected: None,
            };
            self.town.guests[FIRST_WRITER + self.turn].session.submit(change).unwrap();
        }
        self.steps += 1;
        self.held_up.append(&mut self.town.packets);
        if !self.jam.contains(&self.steps) {
            self.town.packets.append(&mut self.held_up);
        }
        self.town.step();
    }

    fn ask(&mut self, region: RegionId, request: CutRequest) -> Option<CutAnswer> {
        self.town.guests[READER].session.cut(region, request).unwrap();
        for _ in 0..500 {
            self.step();
            while let Some(event) = self.town.guests[READER].session.poll_event() {
                if let Event::Scanned { result, .. } = event {
                    return result.ok()?.cut;
                }
            }
        }
        panic!("{request:?} was never answered");
    }

    /// The version of each writer's object in a cut, unless that fails.
    fn versions_in_a_cut(&mut self) -> Option<[u64; 2]> {
        let CutAnswer::Pending(cut) = self.ask(RegionId(0), CutRequest::Take)? else { panic!() };
        while self.ask(RegionId(0), CutRequest::Poll(cut))? != CutAnswer::Done {}
        Some([0, 1].map(|nth| match self.ask(self.regions[nth], CutRequest::Read(cut, 0)) {
            Some(CutAnswer::Page(page)) => {
                page.owned.objects.iter().find(|it| it.id == baton(nth)).unwrap().version.0
            }
            other => panic!("a read was answered with {other:?}"),
        }))
    }
}

#[test]
fn a_cut_has_every_cause_of_what_it_has_or_fails_whenever_the_link_is_held_up() {
    let cuts = Vec::from_iter((0..24).map(|at| Relay::new(at..at + 13).versions_in_a_cut()));
    for [first, second] in cuts.iter().flatten() {
        assert!((*second..=second + 1).contains(first), "{cuts:?}");
    }
    assert!(cuts.contains(&None) && cuts.iter().flatten().any(|it| it[1] > 1), "{cuts:?}");
}

#[test]
fn a_client_that_may_drop_a_part_of_a_cut_is_sent_away_and_told_why() {
    let mut relay = Relay::new(0..0);
    relay.town.guests[READER].lacks = Features::WHOLE_CUTS.bits();
    relay.town.hang_up(READER);
    assert!(relay.versions_in_a_cut().is_some());

    let edit = Edit::Update(Patch::of_private([(0, b"500")]));
    let writer = &mut relay.town.guests[FIRST_WRITER].session;
    writer.submit(Change { id: baton(0), edit, expected: None }).unwrap();
    (0..10).for_each(|_| relay.step());
    let CutAnswer::Pending(cut) = relay.ask(RegionId(0), CutRequest::Take).unwrap() else {
        panic!()
    };
    while relay.ask(RegionId(0), CutRequest::Poll(cut)) != Some(CutAnswer::Done) {}
    assert_eq!(relay.ask(relay.regions[0], CutRequest::Read(cut, 0)), None);
    relay.town.guests[READER].session.cut(RegionId(0), CutRequest::Take).unwrap();
    relay.step();
    let close = relay.town.farewells.last().unwrap().last_notice().unwrap().close.unwrap();
    assert_eq!(close.reason(), Reason::WrongProtocol);
    assert!(close.message.contains("use the `meridian` of the servers' release"), "{close:?}");
}
