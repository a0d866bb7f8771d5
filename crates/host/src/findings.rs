//! The finds that are open in one region. They last only as long as its owner does.

use std::{collections::BTreeMap, time::Duration};

use meridian_region::{Answer, FindAnswer, FindStep, Finding, Region};
use meridian_world::{Filter, Moment};

/// A find that is finished is needed only if its last page was lost.
const FINISHED_KEPT_FOR: Duration = Duration::from_secs(2);
/// One more displaces the one that would be dropped first, whose session then begins again.
const MAX_KEPT: usize = 1024;

#[derive(Default)]
pub(crate) struct Findings(BTreeMap<u64, Kept>);

struct Kept {
    finding: Finding,
    until: Moment,
}

impl Findings {
    /// The region has applied an entry.
    #[inline]
    pub fn follow(&mut self, now: Moment, region: &Region) {
        if !self.0.is_empty() {
            self.0.retain(|_, it| now < it.until);
            self.0.values_mut().for_each(|it| it.finding.follow(region));
        }
    }

    /// Answers the steps of finds in one batch. `number` gives one that no other owner has used.
    pub fn answer(
        &mut self,
        now: Moment,
        region: &Region,
        answers: &mut [Answer],
        mut number: impl FnMut() -> u64,
    ) {
        for answer in answers {
            if let Answer::FindAsked(step) = answer {
                *answer = Answer::Find(Box::new(match &**step {
                    FindStep::Open(filter) => self.open(now, number(), region, filter),
                    FindStep::Page { find, .. } => self.page(now, *find, region, step),
                }));
            }
        }
    }

    fn open(&mut self, now: Moment, find: u64, region: &Region, filter: &Filter) -> FindAnswer {
        if self.0.len() >= MAX_KEPT
            && let Some((&first, _)) = self.0.iter().min_by_key(|(_, it)| it.until)
        {
            self.0.remove(&first);
        }
        let (finding, records) = Finding::open(region, filter.clone());
        self.0.insert(find, Kept { finding, until: now + FindStep::KEPT_FOR });
        FindAnswer::Opened { region: region.id(), find, records }
    }

    fn page(&mut self, now: Moment, find: u64, region: &Region, step: &FindStep) -> FindAnswer {
        let Some(kept) = self.0.get_mut(&find) else { return FindAnswer::Lost };
        let page = kept.finding.page(region, step);
        let is_last = matches!(page, FindAnswer::Page { below: 0, .. });
        kept.until = now + if is_last { FINISHED_KEPT_FOR } else { FindStep::KEPT_FOR };
        page
    }
}
