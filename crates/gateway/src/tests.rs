//! A writer that creates a parent and names it, without waiting for the answer.

mod bans;
mod costs;
mod losses;
mod pursuits;
mod searches;

use std::time::Duration;

use meridian_region::{
    Answer, Batch, Command, DealStep, Findings, Lead, Operation, Pace, Player, RulingStep, Stretch,
    Submission, Trace, WriterId,
};
use meridian_world::{
    Change, Data, DealPart, Edit, Land, Moment, ObjectId, Parcel, Patch, Pose, Refusal, RegionId,
    Ruling, ServerId, Stamp, Version, limits, timing,
};

use crate::{Clients, ConnectionId, Gateway, Pending, Sighting, Subject};

const LAND: Land = Land { columns: 3, rows: 3, region_side_mm: 1000 };
const PARENT: ObjectId = ObjectId(1);

/// The rest of a front.
#[derive(Default)]
struct Front {
    stopped: Option<RegionId>,
    /// Another region that has no owner.
    electing: Option<RegionId>,
    /// Where its mirror has every object, if it has any.
    mirrored: Option<RegionId>,
    /// Each answered change's sequence, and whether a region answered it.
    replies: Vec<(u64, bool)>,
}

impl Clients for Front {
    fn reply(&mut self, _: ConnectionId, pending: Pending, answer: Option<Answer>) -> u64 {
        self.replies.push((pending.number, answer.is_some()));
        self.replies.len() as u64 - 1
    }

    fn warn(&mut self, _: ConnectionId, _: RegionId) {}

    fn running_stamp(&self) -> Stamp {
        Stamp(20_000_000)
    }

    fn locate(&self, _: ObjectId) -> Option<Sighting> {
        Some((self.mirrored?, Version(1)))
    }

    fn owner(&self, region: RegionId) -> Option<ServerId> {
        (![self.stopped, self.electing].contains(&Some(region))).then_some(ServerId(0))
    }
}

struct Stage {
    gateway: Gateway,
    front: Front,
    connection: ConnectionId,
    now: Moment,
}

impl Stage {
    /// The parent's creation has been submitted, as change 1.
    fn new(stopped: Option<RegionId>) -> Self {
        let (mut gateway, connection) =
            (Gateway::new(ServerId(0), LAND, 0), ConnectionId::new(1, 0));
        gateway.open(connection, WriterId(2));
        let front = Front { stopped, ..Front::default() };
        let mut stage = Self { gateway, front, connection, now: Moment(0) };
        stage.submit(1, PARENT, Edit::Create(Pose::default(), Data::default()));
        stage
    }

    fn submit(&mut self, number: u64, id: ObjectId, edit: Edit) {
        let submission = Submission::new(Change { id, edit, expected: None }, number);
        let pending = Pending::new(Operation::Change(submission), number, false);
        self.gateway.submit(self.now, (self.connection, Subject::Object(id)), pending, |_| None);
    }

    /// Attaches an object that has another home than the parent.
    fn attach(&mut self, number: u64) {
        let child = (2..).map(ObjectId).find(|&it| LAND.home_of(it) != LAND.home_of(PARENT));
        self.submit(number, child.unwrap(), Edit::Update(Patch::attach(PARENT)));
    }

    fn flush<const N: usize>(&mut self) -> [Batch; N] {
        let orders = self.gateway.flush((self.now, Stamp(0)), &mut self.front);
        let batches = orders.into_iter().map(|(.., command)| match command {
            Command::Serve(batch) | Command::Pursue { batch, .. } => batch,
            _ => unreachable!(),
        });
        Vec::from_iter(batches).try_into().unwrap()
    }

    fn answer(&mut self, batch: &Batch, answers: Vec<Answer>) {
        let region = LAND.home_of(PARENT);
        self.gateway.handle_answers(self.now, region, batch.number, answers, &mut self.front);
    }

    /// Waits until the parent's home counts as stopped, and then has it come back.
    fn outlast_the_stop(&mut self) {
        self.search_in_vain();
        self.now = self.now + timing::REGION_STOPPED_AFTER;
        self.search_in_vain();
        self.front.stopped = None;
    }

    /// Answers the surveys that are due, of which no region knows anything. Returns the ids that were sought.
    fn survey_in_vain(&mut self) -> Vec<ObjectId> {
        let mut sought = Vec::new();
        for (_, survey) in self.gateway.poll_surveys(self.now, &self.front) {
            let regions = LAND.regions().filter(|&it| self.front.owner(it).is_some()).collect();
            let findings = Findings { number: survey.number, regions, traces: Vec::new() };
            self.gateway.handle_findings(findings, &self.front);
            sought.extend(survey.ids);
        }
        sought
    }

    /// Nothing is sent, except that a creation which is in doubt looks for what it may have made.
    fn search_in_vain(&mut self) {
        let [] = self.flush();
        for id in self.survey_in_vain() {
            assert!(self.gateway.counters().retried_batches > 0, "nothing is in doubt");
            assert_eq!(id, PARENT);
            let [] = self.flush();
        }
    }
}

#[test]
fn large_rulings_go_a_window_at_a_time() {
    let mut stage = Stage::new(None);
    let [_creation] = stage.flush();
    let accounts = Some(vec!["x".repeat(256)[..].into(); 128]);
    let ruling = Ruling::Parcel(Parcel { area: LAND.area(), accounts, only_layer: None });
    for number in 0..250 {
        let step = RulingStep::Decide(number, ruling.clone(), None);
        let pending = Pending::new(Operation::StepRuling(step.into()), number, false);
        stage.gateway.submit(
            stage.now,
            (stage.connection, Subject::Region(RegionId(0))),
            pending,
            |_| None,
        );
    }
    let [batch] = stage.flush();
    assert_eq!(batch.requests.len(), limits::CHANGE_WINDOW_BYTES.div_ceil(ruling.size_bytes()));
}

#[test]
fn a_creation_finds_its_id_in_use_although_the_homes_pointer_leads_to_a_stopped_region() {
    let home = LAND.home_of(PARENT);
    let mut others = LAND.regions().filter(|&it| it != home);
    let (stopped, holder) = (others.next().unwrap(), others.last().unwrap());
    let mut stage = Stage::new(Some(stopped));
    while stage.front.replies.is_empty() {
        stage.now = stage.now + timing::STEP;
        for (.., region, command) in stage.gateway.flush((stage.now, Stamp(0)), &mut stage.front) {
            let (Command::Serve(batch) | Command::Pursue { batch, .. }) = command else { panic!() };
            let answer = match region {
                _ if region == holder => Answer::Changed(Err(Refusal::DuplicateId), holder),
                _ if region == home => Answer::Elsewhere(stopped),
                _ => Answer::Elsewhere(home),
            };
            let Stage { gateway, front, now, .. } = &mut stage;
            gateway.handle_answers(*now, region, batch.number, vec![answer], front);
        }
        for (_, survey) in stage.gateway.poll_surveys(stage.now, &stage.front) {
            let traces = vec![(PARENT, Trace::Held(holder))];
            let findings = Findings { number: survey.number, regions: vec![holder], traces };
            stage.gateway.handle_findings(findings, &stage.front);
        }
    }
    assert_eq!(stage.front.replies, [(1, true)]);
}

#[test]
fn a_child_does_not_even_look_for_its_parent_until_the_creation_is_answered() {
    let mut stage = Stage::new(None);
    let [creation] = stage.flush();
    stage.attach(2);
    let [] = stage.flush();
    let made = Answer::Changed(Ok(Version(1)), RegionId(0));
    stage.answer(&creation, vec![made]);
    let [change] = stage.flush();
    assert!(matches!(change.requests[0].operation, Operation::Change(_)));

    // A search that leaves after that is believed.
    let seek = vec![Answer::Seek(PARENT)];
    stage.answer(&change, seek);
    let [search] = stage.flush();
    assert_eq!(search.requests[0].operation, Operation::Locate(PARENT));
    let nothing = vec![Answer::Read(None)];
    stage.answer(&search, nothing);
    let [change] = stage.flush();
    assert!(matches!(change.requests[0].operation, Operation::Change(_)));
}

#[test]
fn a_parent_is_looked_for_before_its_child_leaves() {
    let mut stage = Stage::new(None);
    let [creation] = stage.flush();
    stage.answer(&creation, vec![Answer::Changed(Ok(Version(1)), RegionId(0))]);
    stage.now = stage.now + timing::DEADLINE;
    stage.attach(2);
    let [search] = stage.flush();
    assert_eq!(search.requests[0].operation, Operation::Locate(PARENT));
    stage.answer(&search, vec![Answer::Located(RegionId(4))]);
    let [change] = stage.flush();
    let Operation::Change(it) = &change.requests[0].operation else { panic!() };
    assert_eq!(it.lead, Lead::InOrBeyond(RegionId(4)));
}

/// A region would remember that it found no parent, though the client may yet have one made by
/// sending both changes to another gateway.
#[test]
fn a_child_is_refused_by_the_gateway_that_refused_to_create_its_parent() {
    let mut stage = Stage::new(Some(LAND.home_of(PARENT)));
    stage.attach(2);
    stage.outlast_the_stop();
    let [] = stage.flush();
    assert_eq!(stage.front.replies, [(1, false), (2, false)]);
    assert_eq!(stage.gateway.waiting(), 0);
}

#[test]
fn a_later_child_is_refused_too_until_the_client_has_read_that_refusal() {
    let mut stage = Stage::new(Some(LAND.home_of(PARENT)));
    stage.outlast_the_stop();
    stage.attach(2);
    let [] = stage.flush();
    assert_eq!(stage.front.replies, [(1, false), (2, false)]);

    stage.gateway.begin_submit(stage.connection, (1, None), std::iter::empty());
    stage.attach(3);
    let [_] = stage.flush();
}

/// The attachment has waited behind another change to the child.
#[test]
fn but_not_a_child_that_was_sent_before_the_refused_creation() {
    let mut stage = Stage::new(Some(LAND.home_of(PARENT)));
    stage.outlast_the_stop();
    stage.front.stopped = Some(LAND.home_of(PARENT));
    stage.gateway.begin_submit(stage.connection, (1, None), std::iter::empty());
    let child = (2..).map(ObjectId).find(|&it| LAND.home_of(it) != LAND.home_of(PARENT)).unwrap();
    stage.submit(2, child, Edit::Update(Patch::default()));
    let [change] = stage.flush();
    stage.attach(3);
    stage.submit(4, PARENT, Edit::Create(Pose::default(), Data::default()));
    let [] = stage.flush();
    stage.answer(&change, vec![Answer::Changed(Ok(Version(2)), LAND.home_of(child))]);
    stage.gateway.flush((stage.now, Stamp(0)), &mut stage.front);
    assert_eq!(stage.front.replies, [(1, false), (4, false), (2, true)]);
}

#[test]
fn a_refused_creation_is_forgotten_once_a_later_one_is_made() {
    let mut stage = Stage::new(Some(LAND.home_of(PARENT)));
    stage.outlast_the_stop();
    stage.submit(2, PARENT, Edit::Create(Pose::default(), Data::default()));
    stage.attach(3);
    let [creation] = stage.flush();
    let made = Answer::Changed(Ok(Version(1)), RegionId(0));
    stage.answer(&creation, vec![made]);
    let sent = stage.gateway.flush((stage.now, Stamp(0)), &mut stage.front);
    assert_eq!(stage.front.replies, [(1, false), (2, true)]);
    assert_eq!(sent.len(), 1);
}

/// Otherwise its region would take the old time for a clock that has gone back.
#[test]
fn a_change_that_has_waited_in_the_gateway_says_for_how_long() {
    let mut stage = Stage::new(None);
    let [creation] = stage.flush();
    let [speed_mm_per_s, teleport_burst] = [1, 2].map(|n| n.try_into().unwrap());
    let pace = Pace {
        at: Stamp(0),
        waited_us: 0,
        held_up_ms: 0,
        speed_mm_per_s,
        teleport_gap_s: 5,
        teleport_burst,
    };
    let asker = Some(Player { pace: Some(pace), ..Player::default() }).into();
    let (id, edit) = (ObjectId(2), Edit::Update(Patch::attach(PARENT)));
    let change = Submission { asker, ..Submission::new(Change { id, edit, expected: None }, 2) };
    let pending = Pending::new(Operation::Change(change), 2, false);
    stage.gateway.submit(stage.now, (stage.connection, Subject::Object(id)), pending, |_| None);
    let [] = stage.flush();
    let made = Answer::Changed(Ok(Version(1)), RegionId(0));
    stage.answer(&creation, vec![made]);
    let [batch] = stage.flush();
    let Operation::Change(sent) = &batch.requests[0].operation else { unreachable!() };
    assert_eq!(sent.pace(), Some(Pace { waited_us: 20_000_000, ..pace }));
}

/// The client may yet send the later creation and the attachment to another gateway.
#[test]
fn a_refused_creation_is_not_forgotten_when_an_earlier_one_is_answered() {
    let mut stage = Stage::new(None);
    stage.submit(2, PARENT, Edit::Delete);
    let [_lost] = stage.flush();
    stage.submit(3, PARENT, Edit::Create(Pose::default(), Data::default()));
    stage.attach(4);
    stage.front.stopped = Some(LAND.home_of(PARENT));
    stage.now = stage.now + timing::LAST_BATCH_PATIENCE;
    stage.outlast_the_stop();
    assert_eq!(stage.front.replies, [(3, false)]);

    let [retry] = stage.flush();
    let made = [1, 2].map(|it| Answer::Changed(Ok(Version(it)), LAND.home_of(PARENT)));
    stage.answer(&retry, made.into());
    stage.gateway.flush((stage.now, Stamp(0)), &mut stage.front);
    assert_eq!(stage.front.replies, [(3, false), (1, true), (2, true), (4, false)]);
}

#[test]
fn a_backlog_of_large_changes_goes_a_window_at_a_time_and_holds_no_other_writer_up() {
    let mut stage = Stage::new(None);
    let home = LAND.home_of(PARENT);
    let mut ids = (2..).map(ObjectId).filter(|&id| LAND.home_of(id) == home);
    let create = || Edit::Create(Pose::default(), Data::from(&[0; 1000][..]));
    (2..5000).for_each(|number| stage.submit(number, ids.next().unwrap(), create()));
    let [mut batch] = stage.flush();
    let [] = stage.flush();

    stage.connection = ConnectionId::new(2, 0);
    stage.gateway.open(stage.connection, WriterId(3));
    stage.submit(1, ids.next().unwrap(), create());
    let [light] = stage.flush();
    assert_eq!(light.requests.len(), 1);
    let mut light = Some(light);
    loop {
        assert!(1000 * batch.requests.len() < limits::CHANGE_WINDOW_BYTES + 3000);
        let made = Answer::Changed(Ok(Version(1)), home);
        stage.answer(&batch, vec![made.clone(); batch.requests.len()]);
        if let Some(light) = light.take() {
            stage.answer(&light, vec![made]);
        }
        if stage.front.replies.len() == 5000 {
            break;
        }
        [batch] = stage.flush();
    }
}

/// Both look for objects whose home has stopped, and that no running region has.
#[test]
fn one_writers_many_searches_do_not_hold_up_anothers_and_die_down() {
    let home = LAND.home_of(PARENT);
    let (mut stage, other) = (Stage::new(Some(home)), ConnectionId::new(2, 0));
    stage.gateway.open(other, WriterId(4));
    let mut ids = (2..).map(ObjectId).filter(|&id| LAND.home_of(id) == home);
    for (number, connection) in (2..).zip([stage.connection; 2000].into_iter().chain([other])) {
        let id = ids.next().unwrap();
        let deletion = Submission::new(Change { id, edit: Edit::Delete, expected: None }, number);
        let pending = Pending::new(Operation::Change(deletion), number, true);
        stage.gateway.submit(stage.now, (connection, Subject::Object(id)), pending, |_| None);
    }
    let others = (2..).map(ObjectId).filter(|&id| LAND.home_of(id) == home).nth(2000).unwrap();
    let mut sought_in = |span: Duration| {
        let (mut sought, until) = (Vec::new(), stage.now + span);
        while stage.now < until {
            stage.now = stage.now + timing::STEP;
            let [] = stage.flush();
            sought.extend(stage.survey_in_vain());
        }
        sought
    };
    assert!(sought_in(timing::STEP).contains(&others));
    sought_in(Duration::from_secs(60));
    assert!(sought_in(Duration::from_secs(30)).len() <= 2001);
}

#[test]
fn a_failover_beside_a_slow_disk_is_waited_out_and_a_longer_outage_is_not() {
    for (write_ms, expected_ms) in [(0, 1500), (1000, 3500), (60_000, 4000)] {
        let mut stage = Stage::new(None);
        stage.gateway.set_long_write(Duration::from_millis(write_ms));
        let [creation] = stage.flush();
        stage.answer(&creation, vec![Answer::Changed(Ok(Version(1)), LAND.home_of(PARENT))]);
        stage.front.stopped = Some(LAND.home_of(PARENT));
        stage.submit(2, PARENT, Edit::Delete);
        let searches = |_: &u64| {
            let [] = stage.flush();
            stage.now = stage.now + timing::TICK;
            !stage.survey_in_vain().is_empty()
        };
        assert_eq!((0..5000).step_by(100).find(searches), Some(expected_ms));
    }
}

#[test]
fn an_owners_earlier_silence_does_not_count_towards_a_stop() {
    let home = LAND.home_of(PARENT);
    let mut stage = Stage::new(Some(home));
    let [] = stage.flush();
    stage.front.stopped = None;
    let [_unanswered] = stage.flush();

    stage.now = stage.now + timing::REGION_STOPPED_AFTER;
    stage.front.stopped = Some(home);
    let neighbour = (2..).map(ObjectId).find(|&it| LAND.home_of(it) == home).unwrap();
    stage.submit(2, neighbour, Edit::Create(Pose::default(), Data::default()));
    for _step in 0..2 {
        stage.search_in_vain();
        stage.now = stage.now + timing::SEARCH_AFTER;
    }
    assert_eq!(stage.front.replies, []);
}

#[test]
fn no_search_ends_in_a_refusal_while_a_region_that_it_missed_may_only_be_electing() {
    let home = LAND.home_of(PARENT);
    let mut stage = Stage::new(Some(home));
    let sought = (2..).map(ObjectId).find(|&it| LAND.home_of(it) == home).unwrap();
    let refused_in = |stage: &mut Stage, span: Duration| {
        let until = stage.now + span;
        while stage.now < until {
            stage.now = stage.now + timing::STEP;
            let [] = stage.flush();
            stage.survey_in_vain();
        }
        Vec::from_iter(stage.front.replies.drain(..).map(|(number, _)| number))
    };
    assert_eq!(refused_in(&mut stage, 2 * timing::REGION_STOPPED_AFTER), [1]);

    // A new creation needs only its home, but the object of a deletion may be anywhere.
    stage.front.electing = LAND.regions().find(|&it| it != home);
    stage.submit(2, PARENT, Edit::Create(Pose::default(), Data::default()));
    stage.submit(3, sought, Edit::Delete);
    assert_eq!(refused_in(&mut stage, timing::REGION_STOPPED_AFTER), [2]);
    assert_eq!(refused_in(&mut stage, 3 * timing::STEP), [3]);
}

/// So it does if it makes a majority only with a server that keeps pausing.
#[test]
fn a_server_that_keeps_losing_touch_with_the_others_still_refuses_for_a_stopped_region() {
    let mut stage = Stage::new(Some(LAND.home_of(PARENT)));
    for second in 0..=8 {
        assert_eq!(stage.front.replies, [], "after {second} s");
        if second % 3 == 0 && second > 0 {
            stage.gateway.forget_outages(stage.now, Moment(0) + Duration::from_secs(second - 2));
        }
        let [] = stage.flush();
        stage.now = stage.now + Duration::from_secs(1);
    }
    assert_eq!(stage.front.replies, [(1, false)]);
}

/// After a long one, the region may have been running for a while.
#[test]
fn a_region_that_had_stopped_is_given_its_time_again_only_after_a_long_absence() {
    for (absence_s, replies) in [(2, 2), (60, 1)] {
        let mut stage = Stage::new(Some(LAND.home_of(PARENT)));
        stage.outlast_the_stop();
        stage.front.stopped = Some(LAND.home_of(PARENT));
        let cut_off_since = stage.now;
        stage.now = stage.now + Duration::from_secs(absence_s);
        stage.gateway.forget_outages(stage.now, cut_off_since);
        stage.submit(2, PARENT, Edit::Create(Pose::default(), Data::default()));
        let [] = stage.flush();
        assert_eq!(stage.front.replies.len(), replies, "after {absence_s} s");
    }
}

#[test]
fn a_players_change_says_whether_the_region_of_its_place_could_judge_it() {
    let place = meridian_world::Place::new(2500, 2500, 0);
    let stopped = LAND.region_at(place);
    let mut ids = (2..).map(ObjectId).filter(|&it| LAND.home_of(it) != stopped);
    let mut stage = Stage::new(None);
    let [creation] = stage.flush();
    stage.answer(&creation, vec![Answer::Changed(Ok(Version(1)), RegionId(0))]);
    let refused = Lead::Refused(Refusal::Unavailable);
    for (number, lead) in [(2, Lead::Ownerless), (3, refused), (4, Lead::Unknown)] {
        stage.front.stopped = Some(stopped).filter(|_| lead != Lead::Unknown);
        let edit = Edit::Create(Pose { place, ..Pose::default() }, Data::default());
        let id = ids.find(|&it| LAND.home_of(it) == LAND.home_of(PARENT)).unwrap();
        let mut submission = Submission::new(Change { id, edit, expected: None }, number);
        submission.asker = meridian_region::Asker::Player(Player::default().into());
        let pending = Pending::new(Operation::Change(submission), number, false);
        stage.gateway.submit(stage.now, (stage.connection, Subject::Object(id)), pending, |_| None);
        let [batch] = stage.flush();
        let Operation::Change(sent) = &batch.requests[0].operation else { panic!() };
        assert_eq!(sent.lead, lead);
        stage.answer(&batch, vec![Answer::Changed(Ok(Version(1)), stopped)]);
        stage.now = stage.now + timing::REGION_STOPPED_AFTER;
    }
}

#[test]
fn attachments_and_pledges_tell_their_regions_how_far_timeouts_are_stretched() {
    let mut stage = Stage::new(None);
    let [creation] = stage.flush();
    stage.answer(&creation, vec![Answer::Changed(Ok(Version(1)), LAND.home_of(PARENT))]);
    stage.gateway.set_stretch(2.5);
    stage.attach(2);
    let [attachment] = stage.flush();
    let stretch = Stretch::new(2.5);
    assert!(
        matches!(&attachment.requests[0].operation, Operation::Change(it) if it.stretch == stretch)
    );

    let pledge = |stretch| {
        let part = DealPart { id: PARENT, ..DealPart::default() };
        Operation::Deal(DealStep::Pledge("sale".into(), part, stretch).into())
    };
    let to = (stage.connection, Subject::Object(PARENT));
    stage.gateway.submit(stage.now, to, Pending::new(pledge(Stretch::NONE), 3, false), |_| None);
    let [pledging] = stage.flush();
    assert_eq!(pledging.requests[0].operation, pledge(stretch));
    assert_eq!(stretch.of(Duration::from_secs(2)), Duration::from_secs(5));
}

#[test]
fn a_journals_size_is_refused_for_a_stopped_region_only_if_it_has_no_other_copy() {
    let stopped = LAND.regions().find(|&it| it != LAND.home_of(PARENT)).unwrap();
    let mut stage = Stage::new(Some(stopped));
    let [creation] = stage.flush();
    stage.answer(&creation, vec![Answer::Changed(Ok(Version(1)), LAND.home_of(PARENT))]);
    for (request, is_in_doubt) in [(2, true), (3, false)] {
        let pending =
            Pending::new(Operation::KeepJournal { request, bytes: 0 }, request, is_in_doubt);
        stage.gateway.submit(
            stage.now,
            (stage.connection, Subject::Region(stopped)),
            pending,
            |_| None,
        );
    }
    stage.outlast_the_stop();
    assert_eq!(stage.front.replies, [(1, true), (3, false)]);
}
