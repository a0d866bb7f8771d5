//! A row of regions with nothing between them: a test carries each command by hand.

#![allow(dead_code, reason = "each test file uses its own part")]

pub mod stage;
pub mod town;

use meridian_region::{
    Admission, Answer, Attendance, Batch, COLLECTION_INTERVAL, Command, Contents, Effects, Emitted,
    Emitter, Entry, Lead, Operation, Region, Request, Roll, Submission, Transition, Unheard,
    WriterId,
};
use meridian_world::{
    Blob, Change, Data, Edit, Land, ObjectId, Patch, Place, Pose, RegionId, ServerId, Stamp,
    Version,
};

pub const LAND: Land = Land { columns: 3, rows: 1, region_side_mm: 1000 };
pub const GRACE_MS: u32 = 4000;
pub const ROLL_CALLS_PER_GRACE: u32 = 4;
pub const A: RegionId = RegionId(0);
pub const B: RegionId = RegionId(1);
pub const HOME: RegionId = RegionId(2);
/// An id whose home is [`HOME`].
pub const CUP: ObjectId = ObjectId(3);

/// All that one entry did.
#[derive(Debug, Default)]
pub struct Heard {
    /// Versions made here, as against admitted.
    pub made: Vec<Version>,
    /// How many of the transitions a mirror that had everything would be sent.
    pub news: usize,
    /// The payloads of new events, and of those that the last transition repeated.
    pub emitted: Vec<Blob>,
    pub repeated: Vec<Blob>,
    pub answers: Vec<Answer>,
    pub passed_on: Vec<(RegionId, Command)>,
    pub admissions: Vec<(RegionId, Admission)>,
    pub at_odds_with: Option<RegionId>,
}

impl Effects for Heard {
    fn changed(&mut self, transition: Transition<'_>) {
        self.made.push(transition.version);
        self.news += usize::from(transition.group.is_none_or(|it| !it.is_unchanged));
        self.repeated = transition.events.iter().map(|event| event.payload.clone()).collect();
    }

    fn emitted(&mut self, _: Emitter<'_>, event: &Emitted) {
        self.emitted.push(event.payload.clone());
    }

    fn answered(&mut self, _: ServerId, _: u64, answers: Vec<Answer>) {
        self.answers = answers;
    }

    fn passed_on(&mut self, region: RegionId, command: Command) {
        self.passed_on.push((region, command));
    }

    fn at_odds_with(&mut self, other: RegionId) {
        self.at_odds_with = Some(other);
    }

    fn received(&mut self, source: RegionId, admission: Admission) {
        self.made.clear();
        self.admissions.push((source, admission));
    }
}

pub fn regions() -> Vec<Region> {
    assert_eq!(LAND.home_of(CUP), HOME);
    LAND.regions().map(|id| Region::new(id, LAND)).collect()
}

/// Every story and model shows by this that a world which has lost nothing is never found at odds.
pub fn commit(region: &mut Region, command: &Command) -> Heard {
    let heard = commit_even_at_odds(region, command);
    assert_eq!(heard.at_odds_with, None);
    heard
}

pub fn commit_even_at_odds(region: &mut Region, command: &Command) -> Heard {
    let mut heard = Heard::default();
    if let Command::RollCall { checks_holders: true, .. } = command {
        elapse(region, GRACE_MS / ROLL_CALLS_PER_GRACE);
    }
    region.apply(&Entry::encode(Stamp(0), &command.encode()), &mut heard);
    heard.at_odds_with = heard.at_odds_with.or(region.claims_at_odds_with());
    heard
}

/// Has a region run for so long.
pub fn elapse(region: &mut Region, ms: u32) {
    commit(region, &Command::Elapse { ms, was_broken: false });
}

/// Lets so many minutes' collections pass in one region.
pub fn wait(region: &mut Region, minutes: u64) {
    for _ in 0..minutes * 60 / COLLECTION_INTERVAL.as_secs() {
        let stamp = Stamp(region.stamp().0 + COLLECTION_INTERVAL.as_micros() as u64);
        region.apply(&Entry::encode(stamp, &Command::Collect.encode()), &mut Unheard);
    }
}

/// Serves an operation in one region, with a timestamp from just now.
pub fn serve_now(region: &mut Region, writer: u64, operation: Operation) -> Answer {
    let Command::Serve(batch) = batch(writer, [operation]) else { unreachable!() };
    commit(region, &Command::Serve(Batch { sent: region.stamp(), ..batch })).answers.remove(0)
}

/// Has one region admit all that another has waiting for it. The source doesn't hear of that.
pub fn ship(world: &mut [Region], from: RegionId, to: RegionId) {
    let shipment = world[from.index()].ship(to, 0).unwrap();
    let passed_on = commit(&mut world[to.index()], &Command::Admit(shipment)).passed_on;
    check_absences(world, passed_on);
}

/// Carries those of some commands that are checks on absent children, to their ends.
pub fn check_absences(world: &mut [Region], mut commands: Vec<(RegionId, Command)>) {
    while let Some((to, command)) = commands.pop() {
        if let Command::CheckAbsence(_) = command {
            commands.extend(commit(&mut world[to.index()], &command).passed_on);
        }
    }
}

/// Tells the source how much a target has admitted.
pub fn confirm(world: &mut [Region], source: RegionId, target: RegionId) {
    let tally = world[target.index()].tally_for(source);
    commit(&mut world[source.index()], &Command::Confirm(tally));
}

pub fn batch(writer: u64, operations: impl IntoIterator<Item = Operation>) -> Command {
    let requests =
        operations.into_iter().map(|operation| Request::new(WriterId(writer), operation));
    let requests = requests.collect();
    Command::Serve(Batch { gateway: ServerId(0), number: 0, sent: Stamp(0), requests })
}

/// A change to the cup, whose writer may still retry all of its earlier ones.
pub fn change(sequence: u64, edit: Edit) -> Operation {
    change_to(CUP, sequence, edit, Lead::Unknown)
}

/// The same to any object, with a `lead` to any parent that it names.
pub fn change_to(id: ObjectId, sequence: u64, edit: Edit, lead: Lead) -> Operation {
    let as_avatar = matches!(edit, Edit::Login(..));
    let first = Submission::new(Change { id, edit, expected: None }, sequence);
    Operation::Change(Submission { retry_depth: sequence, as_avatar, lead, ..first })
}

pub fn pose_in(region: RegionId) -> Pose {
    Pose { place: Place::new(region.0 * 1000, 0, 0), size_mm: 100, ..Pose::default() }
}

pub fn create_in(region: RegionId) -> Edit {
    Edit::Create(pose_in(region), Data::default())
}

pub fn move_to(region: RegionId) -> Edit {
    Edit::Update(Patch { place: Some(pose_in(region).place), ..Patch::default() })
}

/// A roll call at which no server has this avatar's session, though one may have had it until now.
/// To [`commit`] it lets a quarter of the grace pass first.
pub fn absence_of(avatar: ObjectId) -> Command {
    let away = Attendance::Away { for_ms: u32::MAX, witnessed_ms: 0 };
    Command::RollCall { roll: Roll::new(vec![(avatar, away)], GRACE_MS), checks_holders: true }
}

/// What a region holds, without committing anything.
pub fn scan(region: &Region) -> Contents {
    match commit(&mut region.clone(), &batch(0, [Operation::Scan])).answers.pop() {
        Some(Answer::Scanned(contents)) => *contents,
        other => panic!("a scan was answered with {other:?}"),
    }
}

/// Delivers and confirms every handoff and report, until there are none.
pub fn settle(regions: &mut [Region]) {
    assert!(try_settle(regions), "handoffs go on for ever");
}

/// The same, but returns whether it came to an end.
pub fn try_settle(regions: &mut [Region]) -> bool {
    for _ in 0..10_000 {
        let is_busy = |it: &Region| it.wants_report() || it.targets().count() > 0;
        let Some(source) = regions.iter().position(is_busy) else { return true };
        commit(&mut regions[source], &Command::Report);
        deliver(regions, source);
    }
    false
}

/// Ships all that one region has waiting, and has it confirmed if it is admitted.
pub fn deliver(regions: &mut [Region], source: usize) {
    for (target, _) in regions[source].targets().collect::<Vec<_>>() {
        ship(regions, RegionId(source as u32), target);
        confirm(regions, RegionId(source as u32), target);
    }
}

/// Serves `operation` wherever its object's record is, by following pointers from the cup's home.
pub fn serve(regions: &mut [Region], writer: u64, operation: Operation) -> Answer {
    let mut region = HOME;
    for _ in 0..10 {
        let command = batch(writer, [operation.clone()]);
        match commit(&mut regions[region.index()], &command).answers.remove(0) {
            Answer::Elsewhere(next) => region = next,
            answer => {
                settle(regions);
                return answer;
            }
        }
    }
    panic!("the pointers lead nowhere");
}

/// Stamps count commits, repeats included, so they would make the states endless. They decide
/// nothing in the models. A snapshot starts with its format's three bytes, the region's id and land, and
/// then its stamp.
pub fn stop_the_clock(region: &mut Region, land: Land) {
    let mut snapshot = region.snapshot();
    snapshot[3 + postcard::to_stdvec(&(region.id(), land)).unwrap().len()] = 0;
    *region = Region::restore(&snapshot);
    assert_eq!(region.stamp().0, 0);
}

/// Takes all regions through the census that a recovery has begun, and through snapshots on the way.
pub fn end_census(regions: &mut [Region]) {
    for _ in 0..5 {
        for at in 0..regions.len() {
            regions[at] = Region::restore(&regions[at].snapshot());
            deliver(regions, at);
            commit(&mut regions[at], &Command::Report);
        }
    }
}
