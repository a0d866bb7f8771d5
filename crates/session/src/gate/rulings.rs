//! One connection's parcels and bans, on their way to the regions that keep them.
//!
//! Each goes to its [arbiter](Ruling::arbiter), and then to its other keepers. It can be refused only while no copy
//! can have reached the arbiter. After that it waits for every keeper.
//!
//! A region looks for parcels only once it has heard that the world has any. So a connection first tells every region
//! that, before it makes its first parcel.

mod copies;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use meridian_gateway::Pending;
use meridian_region::{Answer, Decision, Operation, RulingCopy, RulingStep};
use meridian_world::{Land, Refusal, RegionId, Ruling, Stamp};

use self::copies::Copies;

/// The limit on a connection's reads bounds it.
#[derive(Default)]
pub(super) struct Rulings {
    /// Parcels that wait until every region has been told, oldest first.
    unannounced: Vec<Asked>,
    /// The regions that have been told.
    informed: BTreeSet<RegionId>,
    /// How many are being told.
    awaited_announcements: usize,
    /// By numbers of this connection's own, since a client might give two the same.
    under_way: BTreeMap<u64, UnderWay>,
    last_number: u64,
    copies: Copies,
    questions: Vec<(RegionId, Pending)>,
}

/// A client's request.
pub(super) struct Asked {
    pub request: u64,
    pub ruling: Ruling,
    pub unless_ruled_after: Option<Stamp>,
    /// Whether another server may have had it.
    pub is_resent: bool,
}

struct UnderWay {
    asked: Asked,
    /// As its arbiter has made it.
    copy: Option<Arc<RulingCopy>>,
    awaited_keepers: usize,
    /// A keeper has found its copy too old.
    needs_fresh_copy: bool,
}

/// A request that has ended, and its refusal if it has one.
type Ended = (u64, Option<Refusal>);

impl Rulings {
    pub fn begin(&mut self, asked: Asked, land: &Land) {
        if matches!(asked.ruling, Ruling::Ban(_)) || self.are_all_informed(land) {
            self.last_number += 1;
            let step =
                RulingStep::Decide(asked.request, asked.ruling.clone(), asked.unless_ruled_after);
            self.ask(asked.ruling.arbiter(land), step, self.last_number, asked.is_resent);
            let under_way =
                UnderWay { asked, copy: None, awaited_keepers: 0, needs_fresh_copy: false };
            self.under_way.insert(self.last_number, under_way);
            return;
        }
        self.unannounced.push(asked);
        if self.awaited_announcements == 0 {
            for region in Vec::from_iter(land.regions().filter(|it| !self.informed.contains(it))) {
                self.ask(region, RulingStep::Announce, region.0.into(), false);
                self.awaited_announcements += 1;
            }
        }
    }

    pub fn has_questions(&self) -> bool {
        !self.questions.is_empty()
    }

    /// What to ask next, and of which regions.
    pub fn take_questions(&mut self) -> Vec<(RegionId, Pending)> {
        mem::take(&mut self.questions)
    }

    /// Takes the answer to a question, which is `None` if its region has stopped and surely never had it.
    pub fn handle_answer(
        &mut self,
        (number, question): (u64, Operation),
        answer: Option<Answer>,
        land: &Land,
    ) -> Vec<Ended> {
        match question {
            Operation::Rule(copy) => {
                let regions = land.region_count() as u64;
                let (number, keeper) = (number / regions, RegionId((number % regions) as u32));
                self.copies.note_answer(keeper);
                self.send_copies(keeper, land);
                Vec::from_iter(self.hear_keeper(number, copy.stamp, answer, land))
            }
            Operation::StepRuling(step) => match *step {
                RulingStep::Announce => {
                    self.hear_informed(answer.map(|_| RegionId(number as u32)), land)
                }
                RulingStep::Decide(..) => Vec::from_iter(self.hear_arbiter(number, answer, land)),
                RulingStep::Settle(..) => Vec::new(),
            },
            _ => unreachable!("it asks nothing else"),
        }
    }

    fn hear_informed(&mut self, region: Option<RegionId>, land: &Land) -> Vec<Ended> {
        self.informed.extend(region);
        self.awaited_announcements -= 1;
        let mut refused = Vec::new();
        if self.awaited_announcements == 0 {
            for asked in mem::take(&mut self.unannounced) {
                if asked.is_resent || self.are_all_informed(land) {
                    self.begin(asked, land);
                } else {
                    refused.push((asked.request, Some(Refusal::Unavailable)));
                }
            }
        }
        refused
    }

    fn hear_arbiter(&mut self, number: u64, answer: Option<Answer>, land: &Land) -> Option<Ended> {
        let refusal = match answer {
            Some(Answer::Decided(Decision::Spread(copy))) => {
                let under_way = self.under_way.get_mut(&number)?;
                let keepers = Vec::from_iter(copy.ruling.other_keepers(land));
                (under_way.awaited_keepers, under_way.copy) = (keepers.len(), Some(copy));
                for keeper in keepers {
                    self.copies.add(keeper, number);
                    self.send_copies(keeper, land);
                }
                return None;
            }
            Some(Answer::Decided(Decision::Settled)) => None,
            Some(_) => Some(Refusal::Forgotten),
            None => Some(Refusal::Unavailable),
        };
        Some((self.under_way.remove(&number)?.asked.request, refusal))
    }

    /// Sends a `keeper` the copies that there is room for. Each one's number names both its ruling and that keeper.
    fn send_copies(&mut self, keeper: RegionId, land: &Land) {
        while let Some(ruling) = self.copies.poll(keeper) {
            let copy = self.under_way[&ruling].copy.clone().expect("its arbiter has answered");
            let number = ruling * land.region_count() as u64 + u64::from(keeper.0);
            self.questions.push((keeper, Pending::new(Operation::Rule(copy), number, true)));
        }
    }

    fn hear_keeper(
        &mut self,
        number: u64,
        stamp: Stamp,
        answer: Option<Answer>,
        land: &Land,
    ) -> Option<Ended> {
        let under_way = self.under_way.get_mut(&number)?;
        under_way.needs_fresh_copy |= !matches!(answer, Some(Answer::Ruled(_)));
        under_way.awaited_keepers -= 1;
        if under_way.awaited_keepers > 0 {
            return None;
        }
        let UnderWay { asked, needs_fresh_copy, .. } = self.under_way.remove(&number)?;
        if needs_fresh_copy {
            self.begin(Asked { is_resent: true, ..asked }, land);
            return None;
        }
        let step = RulingStep::Settle((&asked.ruling).into(), stamp);
        self.ask(asked.ruling.arbiter(land), step, number, false);
        Some((asked.request, None))
    }

    fn ask(&mut self, region: RegionId, step: RulingStep, number: u64, is_in_doubt: bool) {
        let pending = Pending::new(Operation::StepRuling(step.into()), number, is_in_doubt);
        self.questions.push((region, pending));
    }

    fn are_all_informed(&self, land: &Land) -> bool {
        self.informed.len() == land.region_count()
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Area, Parcel};

    use super::*;

    const LAND: Land = Land { columns: 2, rows: 1, region_side_mm: 1_000_000 };

    fn begin(rulings: &mut Rulings, request: u64, is_resent: bool) {
        let parcel = Parcel {
            area: Area { min: [0, 0], max: [9, 9] },
            accounts: Some(Vec::new()),
            only_layer: None,
        };
        rulings.begin(
            Asked { request, ruling: Ruling::Parcel(parcel), unless_ruled_after: None, is_resent },
            &LAND,
        );
    }

    /// Answers all questions while so many regions run. Returns the regions that were asked, and what has ended.
    fn answer(rulings: &mut Rulings, running: u32) -> (Vec<u32>, Vec<Ended>) {
        let (mut asked, mut ended) = (Vec::new(), Vec::new());
        for (RegionId(region), it) in rulings.take_questions() {
            let decided = it.operation.ruling().map(|_| Answer::Decided(Decision::Settled));
            let answer = (region < running).then(|| decided.unwrap_or(Answer::Ruled(true)));
            asked.push(region);
            ended.extend(rulings.handle_answer((it.number, it.operation), answer, &LAND));
        }
        (asked, ended)
    }

    #[test]
    fn no_parcel_is_acknowledged_while_a_distant_region_would_ignore_it() {
        let rulings = &mut Rulings::default();
        begin(rulings, 1, true);
        begin(rulings, 2, false);
        assert_eq!(answer(rulings, 1), (vec![0, 1], vec![(2, Some(Refusal::Unavailable))]));
        assert_eq!(answer(rulings, 1), (vec![1], vec![]));
        assert_eq!(answer(rulings, 2), (vec![1], vec![]));
        assert_eq!(answer(rulings, 2), (vec![0], vec![(1, None)]));
        begin(rulings, 3, false);
        assert_eq!(answer(rulings, 1), (vec![0], vec![(3, None)]));
    }

    #[test]
    fn the_copies_of_many_large_parcels_are_no_overload_and_pass_the_keepers_that_have_stopped() {
        let land = Land { columns: 16, rows: 16, region_side_mm: 1000 };
        let (mut rulings, mut served, mut held) = (Rulings::default(), [0; 256], Vec::new());
        for request in 0..600 {
            let area = Area { min: [0, request as u32], max: [15_999; 2] };
            let ruling =
                Ruling::Parcel(Parcel { area, accounts: Some(Vec::new()), only_layer: None });
            rulings.begin(
                Asked { request, ruling, unless_ruled_after: None, is_resent: false },
                &land,
            );
        }
        let mut ended = 0;
        for running in [128, 256] {
            let mut questions = mem::take(&mut held);
            while !questions.is_empty() || rulings.has_questions() {
                questions.extend(rulings.take_questions());
                assert!(
                    questions.len() + held.len() < meridian_world::limits::BACKLOG_REQUESTS / 8
                );
                for (region, it) in mem::take(&mut questions) {
                    let answer = match (&it.operation, it.operation.ruling()) {
                        (Operation::Rule(_), _) if region.0 >= running => {
                            held.push((region, it));
                            continue;
                        }
                        (Operation::StepRuling(_), Some(ruling)) => {
                            let copy = RulingCopy { ruling: ruling.clone(), stamp: Stamp(1) };
                            Answer::Decided(Decision::Spread(copy.into()))
                        }
                        _ => Answer::Ruled(true),
                    };
                    served[region.index()] +=
                        usize::from(matches!(it.operation, Operation::Rule(_)));
                    ended +=
                        rulings.handle_answer((it.number, it.operation), Some(answer), &land).len();
                }
            }
            assert!(served[1..running as usize].iter().all(|&it| it == 600));
            assert_eq!(ended, if running == 256 { 600 } else { 0 });
        }
    }
}
