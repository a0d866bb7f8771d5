//! Bursts of requests that are small to send, and dear to serve.

use super::*;

impl Stage {
    fn flush_all(&mut self) -> Vec<(RegionId, Batch)> {
        let orders = self.gateway.flush((self.now, Stamp(0)), &mut self.front);
        self.gateway.check_invariants();
        let batch = |(_, region, command)| match command {
            Command::Serve(batch) | Command::Pursue { batch, .. } => (region, batch),
            _ => unreachable!(),
        };
        orders.into_iter().map(batch).collect()
    }

    /// The batches that a region takes, if each request walks a full group there.
    fn flush_dear(&mut self) -> Vec<(RegionId, Batch)> {
        let (mut taken, mut quoted) = (Vec::new(), std::collections::BTreeSet::new());
        loop {
            let mut batches = self.flush_all();
            taken.extend(batches.extract_if(.., |(_, it)| it.requests.len() <= 128));
            if batches.is_empty() {
                return taken;
            }
            for request in batches.iter().flat_map(|(_, it)| &it.requests) {
                let Operation::Change(it) = &request.operation else { continue };
                assert!(
                    quoted.insert(it.sequence),
                    "a quoted change is in a batch that is too dear"
                );
            }
            self.answer_all(&batches, &Answer::Quote(384));
        }
    }

    fn answer_all(&mut self, batches: &[(RegionId, Batch)], answer: &Answer) {
        for (region, Batch { number, requests, .. }) in batches {
            let answers = vec![answer.clone(); requests.len()];
            self.gateway.handle_answers(self.now, *region, *number, answers, &mut self.front);
        }
    }

    fn idle() -> Self {
        let mut stage = Self::new(None);
        let creation = stage.flush_all();
        stage.answer_all(&creation, &Answer::Changed(Ok(Version(1)), LAND.home_of(PARENT)));
        stage
    }

    fn scan(&mut self, region: RegionId) {
        let (to, scan) = (Subject::Region(region), Pending::new(Operation::Scan, 0, false));
        self.gateway.submit(self.now, (self.connection, to), scan, |_| None);
    }
}

#[test]
fn changes_that_their_region_finds_dear_go_in_small_batches_and_hold_no_other_writer_up() {
    let one_byte = Patch { data: Some([1][..].into()), ..Patch::default() };
    let edits = &[Edit::Update(one_byte), Edit::Update(Patch::detach()), Edit::Delete];
    let home = LAND.home_of(PARENT);
    for edit in edits {
        for objects in [20, 10_000] {
            let mut stage = Stage::idle();
            let ids = (2..).map(ObjectId).filter(|&id| LAND.home_of(id) == home).take(objects);
            for (number, id) in (2..10_002).zip(ids.cycle()) {
                stage.submit(number, id, edit.clone());
            }
            let mut batches = stage.flush_dear();
            stage.connection = ConnectionId::new(2, 0);
            stage.gateway.open(stage.connection, WriterId(4));
            stage.submit(1, PARENT, edit.clone());
            let [light] = stage.flush();
            batches.push((home, light));
            while !batches.is_empty() {
                let sizes = Vec::from_iter(batches.iter().map(|(_, it)| it.requests.len()));
                assert!(sizes.iter().all(|&it| it <= 128), "{edit:?}: {sizes:?}");
                assert!(sizes.iter().sum::<usize>() < 2100, "{edit:?}: {sizes:?}");
                stage.answer_all(&batches, &Answer::Changed(Ok(Version(2)), home));
                batches = stage.flush_dear();
            }
            assert_eq!(stage.front.replies.len(), 10_002);
        }
    }
}

#[test]
fn a_batch_that_is_sent_back_proves_no_earlier_one_lost_and_goes_again_apart_from_new_requests() {
    let (mut stage, home) = (Stage::idle(), LAND.home_of(PARENT));
    let mut changes = (2..).zip((2..).map(ObjectId).filter(|&id| LAND.home_of(id) == home));
    let mut send = |stage: &mut Stage, count| {
        changes.by_ref().take(count).for_each(|(at, id)| stage.submit(at, id, Edit::Delete));
        stage.flush_all()
    };
    send(&mut stage, 1);
    let second = send(&mut stage, 2);
    stage.answer_all(&second, &Answer::Quote(1));
    assert!(send(&mut stage, 4).iter().map(|(_, it)| it.requests.len()).eq([2, 4]));
}

#[test]
fn a_cheap_change_that_was_sent_back_with_dear_ones_goes_again_first_and_without_them() {
    for backlog in [10, 1000] {
        let (mut stage, home) = (Stage::idle(), LAND.home_of(PARENT));
        let ids = (2..).map(ObjectId).filter(|&id| LAND.home_of(id) == home).take(backlog);
        (2..).zip(ids).for_each(|(number, id)| stage.submit(number, id, Edit::Delete));
        stage.connection = ConnectionId::new(2, 0);
        stage.gateway.open(stage.connection, WriterId(4));
        stage.submit(1, PARENT, Edit::Delete);
        let [all] = stage.flush();
        let quote = |writer| Answer::Quote(if writer == WriterId(4) { 48 } else { 10_000 });
        stage.answer(&all, all.requests.iter().map(|it| quote(it.writer)).collect());
        let (_, first) = &stage.flush_all()[0];
        assert!(first.requests.iter().map(|it| it.writer).eq([WriterId(4)]));
    }
}

#[test]
fn an_owner_that_has_no_room_is_offered_one_batch_a_step_and_a_whole_window_again_once_it_has() {
    let (mut stage, home) = (Stage::idle(), LAND.home_of(PARENT));
    let ids = (2..).map(ObjectId).filter(|&id| LAND.home_of(id) == home).take(10_000);
    (2..).zip(ids).for_each(|(number, id)| stage.submit(number, id, Edit::Delete));
    let mut batches_before = |answer: &Answer| {
        let batches = stage.flush_all();
        stage.answer_all(&batches, answer);
        batches.len()
    };
    let (quote, done) = (Answer::Quote(384), Answer::Changed(Ok(Version(2)), home));
    assert_eq!([&quote; 5].map(&mut batches_before)[1..], [16, 1, 1, 1]);
    assert_eq!([&done; 6].map(&mut batches_before), [1, 2, 4, 8, 16, 16]);
}

#[test]
fn an_owner_is_asked_for_a_few_scans_at_a_time_and_each_region_has_its_turn() {
    let (mut stage, last) = (Stage::idle(), RegionId(8));
    for connection in 2..50 {
        stage.connection = ConnectionId::new(connection, 0);
        stage.gateway.open(stage.connection, WriterId(2 * connection as u64));
        (0..50).for_each(|_| stage.scan(RegionId(0)));
    }
    stage.scan(last);
    let mut is_served = false;
    for _ in 0..3 {
        let batches = stage.flush_all();
        assert!(batches.len() <= 8 && batches.iter().all(|(_, it)| it.requests.len() == 1));
        is_served |= batches.iter().any(|(region, _)| *region == last);
        stage.answer_all(&batches, &Answer::Scanned(Box::default()));
    }
    assert!(is_served);
}

#[test]
fn a_read_for_the_views_that_regions_send_round_in_a_circle_asks_ever_more_seldom() {
    let (mut stage, mut asked) = (Stage::idle(), 0);
    let read = Pending::new(Operation::Read(PARENT), 0, false);
    stage.gateway.open(ConnectionId::SERVER, WriterId(0));
    stage
        .gateway
        .submit(stage.now, (ConnectionId::SERVER, Subject::Object(PARENT)), read, |_| None);
    for _ in 0..500 {
        stage.now = stage.now + meridian_world::timing::STEP;
        let batches = stage.flush_all();
        asked += batches.len();
        stage.answer_all(&batches, &Answer::Elsewhere(RegionId(asked as u32 % 2)));
    }
    // It goes once round the circle of two after each rest.
    assert!((12..20).contains(&(8 + (asked - 8) / 2)), "{asked}");
}

#[test]
fn a_read_that_has_been_sent_round_in_a_circle_catches_an_object_that_moves_during_each_rest() {
    let (mut stage, mut last_asked) = (Stage::idle(), 0);
    let read = Pending::new(Operation::Read(PARENT), 0, false);
    stage.gateway.open(ConnectionId::SERVER, WriterId(0));
    stage
        .gateway
        .submit(stage.now, (ConnectionId::SERVER, Subject::Object(PARENT)), read, |_| None);
    for step in 0..400 {
        stage.now = stage.now + meridian_world::timing::STEP;
        let batches = stage.flush_all();
        let Some((region, _)) = batches.first() else { continue };
        let is_caught = step > 250 && step < std::mem::replace(&mut last_asked, step) + 5;
        let elsewhere = Answer::Elsewhere(RegionId(u32::from(region.0 == 0)));
        stage.answer_all(&batches, &if is_caught { Answer::Read(None) } else { elsewhere });
    }
    assert_eq!(stage.front.replies.last(), Some(&(0, true)));
}
