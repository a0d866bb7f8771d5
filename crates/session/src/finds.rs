//! One connection's finds. Each is opened in every region, and then [walked](meridian_region::Finding) a few pages at a time.
//!
//! What a find meets goes to the client as it comes, so an object may come twice. That is also why a find can simply begin
//! again if a region changes owner.

mod find;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use meridian_gateway::Subject;
use meridian_region::{Answer, FindAnswer, FindStep, Operation};
use meridian_world::{Filter, Land, Moment, Refusal, RegionId};

use self::find::{Find, Setback};
use crate::{query::Query, scans::Report};

const FINDS_AT_ONCE: usize = 8;
/// The pages on their way look at about so many records together. Even at one owner, that is a fraction of a step.
const LOOKS_AT_ONCE: u32 = 8 * FindStep::MAX_LOOKS;
/// Viewers' frames wait for the same thread.
pub(crate) const REPORTS_A_STEP: usize = 2;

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
    /// The regions in which attempts that have ended are still open, each with its number there.
    unclosed: Vec<(RegionId, u64)>,
    reports: VecDeque<Report>,
}

impl Finds {
    pub fn add(&mut self, request: u64, filter: Filter) {
        self.waiting.push_back((request, filter));
    }

    /// Whether it must be tended in the next step.
    pub fn is_busy(&self) -> bool {
        !(self.waiting.is_empty()
            && self.running.is_empty()
            && self.unclosed.is_empty()
            && self.reports.is_empty())
    }

    /// What to ask next. Nothing is looked for while the client has yet to be sent what has been found.
    pub fn take_questions(
        &mut self,
        now: Moment,
        land: &Land,
        has_owner: impl Fn(RegionId) -> bool,
    ) -> Vec<Question> {
        let is_backed_up = !self.reports.is_empty();
        while let Some((request, filter)) =
            self.waiting.pop_front_if(|_| !is_backed_up && self.running.len() < FINDS_AT_ONCE)
        {
            self.begin(Find::new(now, request, filter));
        }
        // No attempt has the number 0.
        let close = |(region, find)| {
            (Subject::Region(region), 0, Query::Find(Box::new(FindStep::close(find))))
        };
        let mut questions = Vec::from_iter(self.unclosed.drain(..).map(close));
        for (&attempt, find) in &mut self.running {
            let mut ask = |subject, query| questions.push((subject, attempt, query));
            if !is_backed_up {
                find.open(now, (land, &has_owner), &mut ask);
                self.looks += find.walk(LOOKS_AT_ONCE.saturating_sub(self.looks), &mut ask);
            }
            find.keep_open(now, &mut ask);
        }
        questions
    }

    fn begin(&mut self, find: Find) {
        self.last_attempt += 1;
        self.running.insert(self.last_attempt, find);
    }

    /// Takes the answer to one of those, which is `None` if a region has stopped.
    pub fn handle_answer(
        &mut self,
        now: Moment,
        attempt: u64,
        asked: &Operation,
        answer: Option<Answer>,
    ) {
        let step = if let Operation::Find(step) = asked { Some(&**step) } else { None };
        self.looks -= step.map_or(0, FindStep::looks);
        let Some(mut find) = self.running.remove(&attempt) else {
            return self.unclosed.extend(step.zip(answer).and_then(left_open));
        };
        match find.hear(step, answer) {
            Ok(()) => {
                self.reports.extend(find.take_report());
                if !find.is_finished() {
                    self.running.insert(attempt, find);
                }
            }
            Err(setback) => {
                self.unclosed.extend(find.open_regions());
                match setback {
                    Setback::Lost => self.begin(find.begin_again(now)),
                    Setback::Stopped => self.reports.push_back(Report {
                        request: find.request(),
                        result: Err(Refusal::Unavailable),
                        is_last: true,
                    }),
                }
            }
        }
    }

    /// The next page for the client.
    pub fn poll_report(&mut self) -> Option<Report> {
        self.reports.pop_front()
    }
}

/// The region in which a step has left a find open, and its number there.
fn left_open((step, answer): (&FindStep, Answer)) -> Option<(RegionId, u64)> {
    let Answer::Find(answer) = answer else { return None };
    match (step, *answer) {
        (_, FindAnswer::Opened { region, find, .. })
        | (&FindStep::Page { find, .. }, FindAnswer::Page { region, below: 1.., .. }) => {
            Some((region, find))
        }
        _ => None,
    }
}
