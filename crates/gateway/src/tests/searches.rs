//! A writer whose objects' last known region has stopped. Each server owns one region, and region 0 has none.

use meridian_region::{Absentee, Survey};

use super::*;

const STOPPED: RegionId = RegionId(0);

#[derive(Default)]
struct Cluster {
    also_ownerless: Vec<RegionId>,
    refused: usize,
}

impl Clients for Cluster {
    fn reply(&mut self, _: ConnectionId, _: Pending, answer: Option<Answer>) -> u64 {
        self.refused += usize::from(answer.is_none());
        0
    }

    fn warn(&mut self, _: ConnectionId, _: RegionId) {}

    fn running_stamp(&self) -> Stamp {
        Stamp(0)
    }

    fn locate(&self, _: ObjectId) -> Option<Sighting> {
        None
    }

    fn owner(&self, region: RegionId) -> Option<ServerId> {
        let runs = region != STOPPED && !self.also_ownerless.contains(&region);
        runs.then_some(ServerId(region.0 as _))
    }
}

struct Outage {
    gateway: Gateway,
    cluster: Cluster,
    land: Land,
    now: Moment,
    /// What the last step sent. Each region that was tried has answered that the object is in the stopped one.
    surveys: Vec<(ServerId, Survey)>,
    tried: Vec<RegionId>,
    /// How many changes were sent for their regions to refuse.
    vetoed: usize,
}

impl Outage {
    /// The region has been stopped for long enough.
    fn new(land: Land) -> Self {
        let (mut gateway, mut cluster) = (Gateway::new(ServerId(1), land, 0), Cluster::default());
        gateway.open(ConnectionId::new(1, 0), WriterId(2));
        gateway.flush((Moment(0), Stamp(0)), &mut cluster);
        let now = Moment(0) + timing::REGION_STOPPED_AFTER;
        Self { gateway, cluster, land, now, surveys: Vec::new(), tried: Vec::new(), vetoed: 0 }
    }

    fn ids_of(&self, home: RegionId) -> impl Iterator<Item = ObjectId> + use<> {
        let land = self.land;
        (1..).map(ObjectId).filter(move |&id| land.home_of(id) == home)
    }

    fn read(&mut self, id: ObjectId) {
        let of = (ConnectionId::new(1, 0), Subject::Object(id));
        let pending = Pending::new(Operation::Read(id), 0, false);
        self.gateway.submit(self.now, of, pending, |_| Some((STOPPED, Version(1))));
    }

    /// Submits change 1, the creation of an id of that `home` which the mirror last saw in the stopped region.
    fn create(&mut self, home: RegionId, is_in_doubt: bool) -> ObjectId {
        let id = self.ids_of(home).next().unwrap();
        self.change(1, id, Edit::Create(Pose::default(), Data::default()), is_in_doubt, STOPPED);
        id
    }

    fn change(&mut self, number: u64, id: ObjectId, edit: Edit, is_in_doubt: bool, seen: RegionId) {
        let change = Submission::new(Change { id, edit, expected: None }, number);
        let of = (ConnectionId::new(1, 0), Subject::Object(id));
        let pending = Pending::new(Operation::Change(change), number, is_in_doubt);
        self.gateway.submit(self.now, of, pending, |_| Some((seen, Version(1))));
    }

    /// Reads an object of that `home`, and takes a step.
    fn seek(&mut self, home: RegionId) -> ObjectId {
        let id = self.ids_of(home).next().unwrap();
        self.read(id);
        self.step();
        id
    }

    fn step(&mut self) {
        let Self { gateway, cluster, now, .. } = self;
        (*now, self.tried) = (*now + timing::STEP, Vec::new());
        for (_, region, command) in gateway.flush((*now, Stamp(0)), cluster) {
            let (Command::Serve(batch) | Command::Pursue { batch, .. }) = command else { panic!() };
            let answers = vec![Answer::Elsewhere(STOPPED); batch.requests.len()];
            gateway.handle_answers(*now, region, batch.number, answers, cluster);
            self.tried.push(region);
            let is_vetoed =
                |it: &Operation| matches!(it, Operation::Change(it) if it.veto.is_some());
            self.vetoed += batch.requests.iter().filter(|it| is_vetoed(&it.operation)).count();
        }
        self.surveys = gateway.poll_surveys(*now, cluster);
    }

    /// All servers answer the last step's surveys, and these regions have these `traces`. Then comes the next step.
    fn answer(&mut self, traces: &[(u32, Trace)]) {
        for (server, Survey { number, ids }) in std::mem::take(&mut self.surveys) {
            let region = RegionId(server.0 as _);
            let own = traces.iter().filter(|it| it.0 == region.0);
            let traces = own.map(|it| (ids[0], it.1)).collect();
            let findings = Findings { number, regions: vec![region], traces };
            self.gateway.handle_findings(findings, &self.cluster);
        }
        self.step();
    }

    /// The regions that are tried in so many `steps`, while all surveys have that answer.
    fn keep_answering(&mut self, steps: usize, traces: &[(u32, Trace)]) -> Vec<u32> {
        let mut tried = Vec::new();
        for _ in 0..steps {
            self.answer(traces);
            tried.extend(self.tried.iter().map(|it| it.0));
        }
        tried
    }

    /// The server of `region` doesn't get the last step's surveys.
    fn lose(&mut self, region: u32) {
        self.surveys.retain(|(server, _)| *server != ServerId(region as _));
    }
}

fn sent(progress: u64, to: u32, is_under_way: bool) -> Trace {
    Trace::Sent { progress: Version(progress), to: RegionId(to), is_under_way }
}

#[test]
fn a_read_that_no_region_has_a_trace_of_is_refused_in_the_next_step_and_so_is_its_repeat() {
    let mut outage = Outage::new(LAND);
    for count in 1..=3 {
        outage.seek(STOPPED);
        assert_eq!((outage.keep_answering(1, &[]), outage.cluster.refused), (vec![], count));
    }
}

#[test]
fn a_region_that_holds_the_object_is_tried_although_another_has_not_answered() {
    let mut outage = Outage::new(LAND);
    outage.seek(STOPPED);
    outage.lose(8);
    assert_eq!(outage.keep_answering(1, &[(5, Trace::Held(RegionId(5)))]), [5]);
}

/// Its owner answers, but this server doesn't hear its feed, and so sends it nothing.
#[test]
fn a_search_ends_although_the_region_that_holds_the_object_counts_as_stopped() {
    let mut outage = Outage::new(LAND);
    outage.seek(STOPPED);
    outage.keep_answering(5, &[(5, Trace::Held(STOPPED))]);
    assert_eq!(outage.cluster.refused, 1);
}

#[test]
fn nothing_is_refused_while_a_running_region_has_not_answered() {
    let mut outage = Outage::new(LAND);
    outage.seek(STOPPED);
    for _step in 0..1000 {
        outage.lose(8);
        outage.answer(&[]);
    }
    assert_eq!(outage.cluster.refused, 0);
    outage.keep_answering(100, &[]);
    assert_eq!(outage.cluster.refused, 1);
}

#[test]
fn the_newest_pointer_is_followed_for_as_long_as_the_object_is_under_way() {
    let mut outage = Outage::new(LAND);
    outage.seek(STOPPED);
    let tried = outage.keep_answering(1000, &[(1, sent(8, 2, true)), (3, sent(7, 4, false))]);
    assert!(tried.len() > 100 && tried.iter().all(|it| *it == 2));
    assert_eq!(outage.cluster.refused, 0);
}

/// Its target has passed the object on, and has told the home, before that stopped.
#[test]
fn a_pointer_that_is_out_of_date_is_followed_once() {
    let mut outage = Outage::new(LAND);
    outage.seek(STOPPED);
    assert_eq!(outage.keep_answering(5, &[(1, sent(8, 2, false))]), [2]);
    assert_eq!(outage.cluster.refused, 1);
}

/// It may have heard of a handoff between its own answer and that of the region which then forgot it.
#[test]
fn a_home_that_runs_has_the_last_word() {
    let mut outage = Outage::new(LAND);
    outage.seek(RegionId(4));
    assert_eq!((outage.keep_answering(2, &[]), outage.cluster.refused), (vec![4], 1));
}

#[test]
fn a_region_that_comes_back_during_a_search_is_asked_too() {
    for steps_before in [0, 1] {
        let mut outage = Outage::new(LAND);
        outage.cluster.also_ownerless.push(RegionId(8));
        outage.keep_answering(300, &[]);
        outage.seek(RegionId(4));
        outage.keep_answering(steps_before, &[]);
        outage.cluster.also_ownerless.clear();
        assert!(outage.keep_answering(3, &[(8, Trace::Held(RegionId(8)))]).contains(&8));
        assert_eq!(outage.cluster.refused, 0);
    }
}

/// The first election is under way as the search begins, and ends before the second.
#[test]
fn a_refusal_waits_for_the_election_that_follows_if_an_owner_never_answers() {
    let mut outage = Outage::new(LAND);
    outage.cluster.also_ownerless = vec![RegionId(7)];
    outage.seek(STOPPED);
    outage.lose(8);
    outage.answer(&[]);
    for ownerless in [vec![RegionId(7), RegionId(8)], vec![RegionId(8)]] {
        outage.cluster.also_ownerless = ownerless;
        outage.keep_answering(50, &[]);
    }
    assert_eq!(outage.cluster.refused, 0);
}

/// The first creation has found out that the region has stopped, so the second needn't.
#[test]
fn a_creation_is_not_refused_while_its_home_may_only_be_electing() {
    let mut outage = Outage::new(LAND);
    outage.create(STOPPED, false);
    outage.keep_answering(300, &[]);
    outage.cluster.also_ownerless.push(RegionId(4));
    outage.create(RegionId(4), false);
    for (steps, refused) in [(250, 1), (2, 2)] {
        outage.keep_answering(steps, &[]);
        assert_eq!(outage.cluster.refused, refused);
    }
}

#[test]
fn a_child_is_given_up_only_once_the_search_for_its_parents_creation_has_ended() {
    for (is_electing, steps) in [(false, 1), (true, 200)] {
        let mut outage = Outage::new(LAND);
        outage.create(STOPPED, false);
        outage.keep_answering(1000, &[]);
        outage.cluster.also_ownerless.extend(is_electing.then_some(RegionId(8)));
        let parent = outage.create(RegionId(4), true);
        let child = outage.ids_of(RegionId(5)).next().unwrap();
        outage.change(2, child, Edit::Update(Patch::attach(parent)), false, RegionId(5));
        outage.keep_answering(steps, &[]);
        assert_eq!(outage.vetoed, 0);
        outage.keep_answering(100, &[]);
        assert!(outage.vetoed > 0);
    }
}

#[test]
fn ten_thousand_requests_a_second_cost_each_of_256_servers_a_dozen_messages() {
    let mut outage = Outage::new(Land { columns: 16, rows: 16, ..LAND });
    let (mut ids, mut surveys, mut sought) = (outage.ids_of(STOPPED), 0, 0);
    for _step in 0..50 {
        ids.by_ref().take(200).for_each(|id| outage.read(id));
        outage.answer(&[]);
        let to_one = outage.surveys.iter().filter(|(server, _)| *server == ServerId(1));
        to_one.for_each(|(_, it)| (surveys, sought) = (surveys + 1, sought + it.ids.len()));
    }
    assert!(surveys <= 13 && sought <= 10_000, "{surveys} surveys, of {sought} ids");
    outage.keep_answering(50, &[]);
    assert_eq!(outage.cluster.refused, 10_000);
}

/// A service keeps changing objects in the stopped region, and then turns to one that it has to look for.
#[test]
fn a_first_search_does_not_wait_behind_its_writers_repeats() {
    let mut outage = Outage::new(LAND);
    let ids = Vec::from_iter(outage.ids_of(STOPPED).take(10_001));
    ids[1..].iter().for_each(|&id| outage.read(id));
    outage.keep_answering(50, &[]);
    ids[1..].iter().for_each(|&id| outage.read(id));
    outage.answer(&[]);
    outage.read(ids[0]);
    outage.answer(&[]);
    assert!(outage.surveys[0].1.ids.contains(&ids[0]));
}

/// A change in region 1 depends on two absent children. The first is in the stopped region.
#[test]
fn a_change_is_vetoed_only_once_each_overdue_child_has_been_sought_in_vain() {
    for is_second_found in [true, false] {
        let mut outage = Outage::new(LAND);
        let [own, first, second] =
            [0, 1, 2].map(|nth| outage.ids_of(RegionId(1)).nth(nth).unwrap());
        // Only a region can make one: its parent, its child with that one's progress, and its region.
        let absentees = [first, second].map(|child| -> Absentee {
            let mut bytes = Vec::new();
            meridian_region::append(&(own, child, Version(1), RegionId(1)), &mut bytes);
            postcard::from_bytes(&bytes).unwrap()
        });
        outage.change(1, own, Edit::Update(Patch::default()), false, RegionId(1));
        let has_sent_word = (0..1000).find_map(|_| {
            let Outage { gateway, cluster, now, .. } = &mut outage;
            *now = *now + timing::STEP;
            for (_, region, command) in gateway.flush((*now, Stamp(0)), cluster) {
                let (Command::Serve(batch) | Command::Pursue { batch, .. }) = command else {
                    return Some(command == absentees[1].word().1);
                };
                let answer = match &batch.requests[0].operation {
                    Operation::Change(it) if it.veto.is_some() => return Some(false),
                    Operation::Change(_) => Answer::ChildrenOverdue(absentees.into()),
                    Operation::Read(id) if *id == second && is_second_found => Answer::Read(None),
                    _ => Answer::Elsewhere(STOPPED),
                };
                gateway.handle_answers(*now, region, batch.number, vec![answer], cluster);
            }
            for (server, Survey { number, .. }) in gateway.poll_surveys(*now, cluster) {
                let regions = vec![RegionId(server.0 as _)];
                gateway.handle_findings(Findings { number, regions, traces: Vec::new() }, cluster);
            }
            gateway.check_invariants();
            None
        });
        assert_eq!(has_sent_word, Some(is_second_found));
    }
}
