use std::{collections::BTreeSet, time::Duration};

use meridian_world::{Data, Layer, Object, ObjectId, Pose, Version, timing};

use super::*;

const LAND: Land = Land { columns: 32, rows: 32, region_side_mm: 1000 };
const RECORDS: u32 = 80;
/// So many of the objects below fill a small page.
const RECORDS_A_PAGE: u32 = 16;

/// One find, and regions that answer as their owners would.
struct Stage {
    now: Moment,
    finds: Finds,
    /// When each region that has it open was last asked.
    open: BTreeMap<RegionId, Moment>,
    openings: usize,
    stopped: Option<RegionId>,
    /// Whether the gateway knows that.
    is_stop_known: bool,
    received: Vec<ObjectId>,
    end: Option<Result<(), Refusal>>,
}

impl Stage {
    fn new() -> Self {
        let (now, mut finds) = (Moment(0), Finds::default());
        finds.add(1, Filter { layer: Some(Layer::default()), ..Filter::default() });
        let (open, openings, stopped, is_stop_known, received, end) = Default::default();
        Self { now, finds, open, openings, stopped, is_stop_known, received, end }
    }

    fn answer(&mut self, region: RegionId, step: &FindStep) -> Option<Answer> {
        if self.stopped == Some(region) {
            return None;
        }
        let is_open =
            self.open.remove(&region).is_some_and(|it| self.now - it < FindStep::KEPT_FOR);
        let answer = match *step {
            FindStep::Open(_) => {
                self.openings += 1;
                FindAnswer::Opened { region, find: 1, records: RECORDS }
            }
            FindStep::Page { below, looks, .. } if is_open => {
                let top = below.min(RECORDS);
                let below = top.saturating_sub(looks.min(RECORDS_A_PAGE));
                let object = |at| Object {
                    id: ObjectId(u64::from(1 + region.0 * RECORDS + at)),
                    version: Version(1),
                    pose: Pose::default(),
                    data: Data::from(&[0; 1000][..]),
                };
                let objects = (below..top).map(object).collect();
                FindAnswer::Page { region, objects, below, travellers: Vec::new() }
            }
            FindStep::Page { .. } => FindAnswer::Lost,
        };
        if let FindAnswer::Opened { .. } | FindAnswer::Page { below: 1.., .. } = answer {
            self.open.insert(region, self.now);
        }
        Some(Answer::Find(Box::new(answer)))
    }

    /// The client reads 128 kB a second. Returns whether the find has ended.
    fn run(&mut self, span: Duration) -> bool {
        let until = self.now + span;
        while self.now < until && self.finds.is_busy() {
            self.now = self.now + timing::TICK;
            let has_owner = |it| !(self.is_stop_known && self.stopped == Some(it));
            for (subject, attempt, query) in self.finds.take_questions(self.now, &LAND, has_owner) {
                let (Subject::Region(region), Query::Find(step)) = (subject, &query) else {
                    panic!("there are no travellers to read");
                };
                let answer = self.answer(region, step);
                self.finds.handle_answer(self.now, attempt, &query.into(), answer);
            }
            if self.now.0.is_multiple_of(1_000_000)
                && let Some(Report { result, is_last, .. }) = self.finds.poll_report()
            {
                self.received.extend(result.iter().flat_map(|it| &it.owned).map(|it| it.id));
                self.end = is_last.then_some(result.map(|_| ()));
            }
        }
        self.end.is_some()
    }

    fn has_all(&self) -> bool {
        self.end == Some(Ok(()))
            && BTreeSet::from_iter(&self.received).len() == LAND.region_count() * RECORDS as usize
    }
}

#[test]
fn a_find_that_takes_minutes_to_send_stays_open_in_every_region() {
    let mut stage = Stage::new();
    assert!(!stage.run(4 * FindStep::KEPT_FOR));
    stage.run(Duration::from_secs(600));
    assert!(stage.has_all());
    assert_eq!(stage.openings, LAND.region_count());
}

#[test]
fn a_find_ends_though_regions_change_owner_far_more_often_than_it_could_be_sent() {
    let (mut stage, mut changes) = (Stage::new(), 0);
    while !stage.run(Duration::from_secs(5)) {
        stage.open.clear();
        changes += 1;
        assert!(changes < 400);
    }
    assert!(stage.has_all());
    assert!(stage.openings > 10 * LAND.region_count(), "{}", stage.openings);
    assert!(stage.received.len() < 2 * LAND.region_count() * RECORDS as usize);
}

#[test]
fn a_refused_find_stays_open_nowhere_and_opens_nowhere_while_a_region_is_known_to_have_stopped() {
    for (is_stop_known, openings) in [(false, LAND.region_count() - 1), (true, 0)] {
        let mut stage = Stage { stopped: Some(RegionId(500)), is_stop_known, ..Stage::new() };
        stage.run(Duration::from_secs(2));
        assert_eq!(stage.end, Some(Err(Refusal::Unavailable)));
        assert_eq!((stage.openings, stage.open.len()), (openings, 0));
    }
}
