//! One connection's finds. Each is opened in every region, and then [walked](meridian_region::Finding) a few pages at a time.
//!
//! What a find meets goes to the client as it comes, so an object may come twice. That is also why a find can simply begin
//! again if a region changes owner.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use meridian_gateway::Subject;
use meridian_region::{Answer, Contents, FindAnswer, FindStep, Found, Operation, object_bytes};
use meridian_world::{Filter, Land, Object, ObjectId, Refusal, RegionId};

use crate::{query::Query, scans::Report};

const FINDS_AT_ONCE: usize = 8;
/// The pages on their way look at about so many records together. Even at one owner, that is a fraction of a step.
const LOOKS_AT_ONCE: u32 = 8 * FindStep::MAX_LOOKS;
/// Even a small region's page takes an entry, and may grow meanwhile.
const FEWEST_LOOKS: u32 = 512;
const READS_AT_ONCE: usize = 256;
/// The client is sent what has been found once it is about this much.
const REPORT_BYTES: usize = 128 << 10;
/// Viewers' frames wait for the same thread.
pub(crate) const REPORTS_A_STEP: usize = 2;
const MAX_ATTEMPTS: u32 = 10;

/// A region or an object to ask, the number of the attempt that asks, and what.
pub(crate) type Question = (Subject, u64, Query);

#[derive(Default)]
pub(crate) struct Finds {
    /// The client's numbers, with their filters. Its window of reads bounds them.
    waiting: VecDeque<(u64, Filter)>,
    /// By the number of each one's present attempt.
    running: BTreeMap<u64, Find>,
    last_attempt: u64,
    /// Of the pages that are on their way.
    looks: u32,
    reports: VecDeque<Report>,
}

struct Find {
    request: u64,
    filter: Filter,
    attempts: u32,
    /// How many regions have yet to open it, once they have been asked to.
    unopened: Option<usize>,
    pages: VecDeque<(RegionId, FindStep)>,
    travellers: BTreeSet<ObjectId>,
    unanswered: usize,
    found: Vec<Object>,
    found_bytes: usize,
}

impl Find {
    fn new(request: u64, filter: Filter, attempts: u32) -> Self {
        let (unopened, pages, travellers, unanswered, found, found_bytes) = Default::default();
        Self {
            request,
            filter,
            attempts,
            unopened,
            pages,
            travellers,
            unanswered,
            found,
            found_bytes,
        }
    }

    fn is_finished(&self) -> bool {
        self.unopened == Some(0)
            && self.unanswered == 0
            && self.pages.is_empty()
            && self.travellers.is_empty()
    }

    fn push_page(&mut self, region: RegionId, (find, below): (u64, u32), records: u32) {
        let looks = records.saturating_add(FEWEST_LOOKS).min(FindStep::MAX_LOOKS);
        self.pages.push_back((region, FindStep::Page { find, below, looks }));
    }

    fn keep(&mut self, object: Object) {
        self.found_bytes += object_bytes(&object);
        self.found.push(object);
    }

    /// Takes what a traveller is now.
    fn judge(&mut self, Found { object, layer, world, private, .. }: Found) {
        let owner = object.data.extras().rules.owner.as_ref();
        if self.filter.passes(object.id, owner, layer, world.place) {
            self.keep(object.with_private(&private));
        }
    }
}

impl Finds {
    pub fn add(&mut self, request: u64, filter: Filter) {
        self.waiting.push_back((request, filter));
    }

    /// Whether it must be tended in the next step.
    pub fn is_busy(&self) -> bool {
        !(self.waiting.is_empty() && self.running.is_empty() && self.reports.is_empty())
    }

    /// What to ask next. Nothing is asked while the client has yet to be sent what has been found.
    pub fn take_questions(&mut self, land: &Land) -> Vec<Question> {
        let mut questions = Vec::new();
        if !self.reports.is_empty() {
            return questions;
        }
        while let Some((request, filter)) =
            self.waiting.pop_front_if(|_| self.running.len() < FINDS_AT_ONCE)
        {
            self.begin(Find::new(request, filter, 1));
        }
        for (&attempt, find) in &mut self.running {
            let before = questions.len();
            let mut ask = |subject, operation| questions.push((subject, attempt, operation));
            if find.unopened.is_none() {
                find.unopened = Some(land.region_count());
                let open = Query::Find(Box::new(FindStep::Open(find.filter.clone())));
                land.regions().for_each(|region| ask(Subject::Region(region), open.clone()));
            }
            while find.unopened == Some(0)
                && let Some((region, step)) =
                    find.pages.pop_front_if(|_| self.looks < LOOKS_AT_ONCE)
            {
                self.looks += step.looks();
                ask(Subject::Region(region), Query::Find(Box::new(step)));
            }
            let travellers = std::iter::from_fn(|| find.travellers.pop_first());
            for id in travellers.take(READS_AT_ONCE.saturating_sub(find.unanswered)) {
                ask(Subject::Object(id), Query::Read(id));
            }
            find.unanswered += questions.len() - before;
        }
        questions
    }

    fn begin(&mut self, find: Find) {
        self.last_attempt += 1;
        self.running.insert(self.last_attempt, find);
    }

    /// Takes the answer to one of those, which is `None` if a region has stopped.
    pub fn handle_answer(&mut self, attempt: u64, asked: &Operation, answer: Option<Answer>) {
        let step = if let Operation::Find(step) = asked { Some(&**step) } else { None };
        self.looks -= step.map_or(0, FindStep::looks);
        let Some(mut find) = self.running.remove(&attempt) else { return };
        find.unanswered -= 1;
        match (step, answer) {
            (None, Some(Answer::Read(found))) => found.into_iter().for_each(|it| find.judge(*it)),
            (Some(step), Some(Answer::Find(answer))) => match (step, *answer) {
                (FindStep::Open(_), FindAnswer::Opened { region, find: number, records }) => {
                    find.unopened = find.unopened.map(|it| it - 1);
                    find.push_page(region, (number, u32::MAX), records);
                }
                (
                    &FindStep::Page { find: number, .. },
                    FindAnswer::Page { region, objects, below, travellers },
                ) => {
                    objects.into_iter().for_each(|it| find.keep(it));
                    find.travellers.extend(travellers);
                    if below > 0 {
                        find.push_page(region, (number, below), below);
                    }
                }
                _ if find.attempts < MAX_ATTEMPTS => {
                    return self.begin(Find::new(find.request, find.filter, find.attempts + 1));
                }
                _ => return self.refuse(&find),
            },
            _ => return self.refuse(&find),
        }
        let is_last = find.is_finished();
        if is_last || find.found_bytes >= REPORT_BYTES {
            find.found_bytes = 0;
            let result = Ok(Contents { owned: mem::take(&mut find.found), ..Contents::default() });
            self.reports.push_back(Report { request: find.request, result, is_last });
        }
        if !is_last {
            self.running.insert(attempt, find);
        }
    }

    fn refuse(&mut self, find: &Find) {
        self.reports.push_back(Report {
            request: find.request,
            result: Err(Refusal::Unavailable),
            is_last: true,
        });
    }

    /// The next page for the client.
    pub fn poll_report(&mut self) -> Option<Report> {
        self.reports.pop_front()
    }
}
