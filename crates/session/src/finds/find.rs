//! One find: opening it in every region, walking those, and beginning again if one has lost it.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use meridian_gateway::Subject;
use meridian_region::{Answer, Contents, FindAnswer, FindStep, Found, object_bytes};
use meridian_world::{Filter, HashSet, Land, Moment, Object, ObjectId, RegionId, timing};

use crate::{query::Query, scans::Report};

/// Even a small region's page takes an entry, and may grow meanwhile.
const FEWEST_LOOKS: u32 = 512;
const READS_AT_ONCE: usize = 256;
/// The client is sent what has been found once it is about this much.
const REPORT_BYTES: usize = 128 << 10;
/// A region's walk may wait for minutes, while other regions' results go to a slow client.
const KEEP_OPEN_EVERY: Duration = Duration::from_secs(FindStep::KEPT_FOR.as_secs() / 3);
/// The pause before each further attempt doubles up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// What ends an attempt early.
pub(super) enum Setback {
    /// A region has changed owner, or has dropped the find.
    Lost,
    /// A region can't answer.
    Stopped,
}

pub(super) struct Find {
    request: u64,
    filter: Filter,
    attempt: Attempt,
    /// How long to wait before the next attempt.
    pause: Duration,
    found: Vec<Object>,
    found_bytes: usize,
    /// What it has found since it first began again. That is not sent twice, so on a slow link each
    /// attempt gets further than the last.
    met: Option<HashSet<ObjectId>>,
}

struct Attempt {
    stage: Stage,
    /// The regions whose next pages have yet to be asked for.
    pages: VecDeque<Bookmark>,
    travellers: BTreeSet<ObjectId>,
    unanswered: usize,
    keep_open_at: Moment,
}

enum Stage {
    Pausing {
        until: Moment,
    },
    /// It is opened first in the regions that have no owner, so that it troubles no others if one of those has stopped.
    Opening {
        unasked: Vec<RegionId>,
    },
    Walking,
}

/// How far the walk of one region has got.
struct Bookmark {
    region: RegionId,
    find: u64,
    below: u32,
    /// About how many are left.
    records: u32,
}

impl Attempt {
    fn after_a_pause(until: Moment) -> Self {
        let (pages, travellers, unanswered) = Default::default();
        let keep_open_at = until + KEEP_OPEN_EVERY;
        Self { stage: Stage::Pausing { until }, pages, travellers, unanswered, keep_open_at }
    }

    fn ask_for(&mut self, page: Bookmark, looks: u32, ask: &mut impl FnMut(Subject, Query)) {
        let Bookmark { region, find, below, .. } = page;
        ask(Subject::Region(region), Query::Find(Box::new(FindStep::Page { find, below, looks })));
        self.unanswered += 1;
    }
}

impl Find {
    pub fn new(now: Moment, request: u64, filter: Filter) -> Self {
        let (pause, found, found_bytes, met) = Default::default();
        Self {
            request,
            filter,
            attempt: Attempt::after_a_pause(now),
            pause,
            found,
            found_bytes,
            met,
        }
    }

    pub fn begin_again(self, now: Moment) -> Self {
        Self {
            attempt: Attempt::after_a_pause(now + self.pause),
            pause: (2 * self.pause).clamp(timing::TICK, LONGEST_PAUSE),
            met: Some(self.met.unwrap_or_default()),
            ..self
        }
    }

    pub fn request(&self) -> u64 {
        self.request
    }

    pub fn is_finished(&self) -> bool {
        let Attempt { stage, pages, travellers, unanswered, .. } = &self.attempt;
        matches!(stage, Stage::Walking)
            && *unanswered == 0
            && pages.is_empty()
            && travellers.is_empty()
    }

    /// Those that it isn't waiting for, each with its number there.
    pub fn open_regions(&self) -> impl Iterator<Item = (RegionId, u64)> {
        self.attempt.pages.iter().map(|it| (it.region, it.find))
    }

    /// Asks the next regions to open it, if that is due.
    pub fn open(
        &mut self,
        now: Moment,
        (land, has_owner): (&Land, impl Fn(RegionId) -> bool),
        ask: &mut impl FnMut(Subject, Query),
    ) {
        let attempt = &mut self.attempt;
        while attempt.unanswered == 0 {
            let (regions, unasked) = match &mut attempt.stage {
                Stage::Pausing { until } if now >= *until => {
                    land.regions().partition(|&it| !has_owner(it))
                }
                Stage::Opening { unasked } => (mem::take(unasked), Vec::new()),
                Stage::Pausing { .. } | Stage::Walking => return,
            };
            (attempt.stage, attempt.unanswered) = (Stage::Opening { unasked }, regions.len());
            let open = Query::Find(Box::new(FindStep::Open(self.filter.clone())));
            regions.into_iter().for_each(|region| ask(Subject::Region(region), open.clone()));
        }
    }

    /// Asks for pages, up to the one that uses up `room` looks, and for travellers. Returns the pages' looks.
    pub fn walk(&mut self, room: u32, ask: &mut impl FnMut(Subject, Query)) -> u32 {
        let (attempt, mut taken) = (&mut self.attempt, 0);
        while matches!(attempt.stage, Stage::Walking)
            && let Some(page) = attempt.pages.pop_front_if(|_| taken < room)
        {
            let looks = page.records.saturating_add(FEWEST_LOOKS).min(FindStep::MAX_LOOKS);
            attempt.ask_for(page, looks, ask);
            taken += looks;
        }
        while attempt.unanswered < READS_AT_ONCE
            && let Some(id) = attempt.travellers.pop_first()
        {
            ask(Subject::Object(id), Query::Read(id));
            attempt.unanswered += 1;
        }
        taken
    }

    /// Asks each region that is waiting its turn for an empty page, if that is due.
    pub fn keep_open(&mut self, now: Moment, ask: &mut impl FnMut(Subject, Query)) {
        let attempt = &mut self.attempt;
        if now >= attempt.keep_open_at {
            attempt.keep_open_at = now + KEEP_OPEN_EVERY;
            mem::take(&mut attempt.pages).into_iter().for_each(|it| attempt.ask_for(it, 0, ask));
        }
    }

    /// Takes the answer to a `step`, or with none to a traveller's read.
    pub fn hear(&mut self, step: Option<&FindStep>, answer: Option<Answer>) -> Result<(), Setback> {
        self.attempt.unanswered -= 1;
        match (step, answer) {
            (None, Some(Answer::Read(found))) => found.into_iter().for_each(|it| self.judge(*it)),
            (Some(step), Some(Answer::Find(answer))) => match (step, *answer) {
                (FindStep::Open(_), FindAnswer::Opened { region, find, records }) => {
                    self.attempt.pages.push_back(Bookmark {
                        region,
                        find,
                        below: u32::MAX,
                        records,
                    });
                }
                (
                    &FindStep::Page { find, .. },
                    FindAnswer::Page { region, objects, below, travellers },
                ) => {
                    objects.into_iter().for_each(|it| self.keep(it));
                    self.attempt.travellers.extend(travellers);
                    let rest = Bookmark { region, find, below, records: below };
                    self.attempt.pages.extend((below > 0).then_some(rest));
                }
                _ => return Err(Setback::Lost),
            },
            _ => return Err(Setback::Stopped),
        }
        let Attempt { stage, unanswered, .. } = &mut self.attempt;
        if *unanswered == 0 && matches!(stage, Stage::Opening { unasked } if unasked.is_empty()) {
            *stage = Stage::Walking;
        }
        Ok(())
    }

    fn keep(&mut self, object: Object) {
        if self.met.as_mut().is_none_or(|met| met.insert(object.id)) {
            self.found_bytes += object_bytes(&object);
            self.found.push(object);
        }
    }

    /// Takes what a traveller is now.
    fn judge(&mut self, Found { object, layer, world, private, .. }: Found) {
        let owner = object.data.extras().rules.owner.as_ref();
        if self.filter.passes(object.id, owner, layer, world.place) {
            self.keep(object.with_private(&private));
        }
    }

    /// What has been found, if that is enough to send, or all that there is.
    pub fn take_report(&mut self) -> Option<Report> {
        let is_last = self.is_finished();
        (is_last || self.found_bytes >= REPORT_BYTES).then(|| {
            self.found_bytes = 0;
            let result = Ok(Contents { owned: mem::take(&mut self.found), ..Contents::default() });
            Report { request: self.request, result, is_last }
        })
    }
}
