//! Finding a parent or a lost object for a gateway, without a commit at each region on the way.
//!
//! A gateway needs only a lead, which the parent's region checks when the child gets there. So each
//! owner answers from what it has applied, which may be out of date. Only the word that there is no such
//! object must be true, and that still comes from the log.

use meridian_region::{Answer, Batch, Command, Operation, Request, Survey, WriterId};
use meridian_world::{ObjectId, RegionId, ServerId, Stamp, Version};
use serde::{Deserialize, Serialize};

use super::Host;
use crate::{ForFront, ForHost, Message};

/// Surveys look up about so many ids between two ticks, counting each region. Every gateway has an equal share.
const LOOKUPS_A_TICK: usize = 1 << 16;

/// A batch that has one [`Operation::Locate`], and how far it has got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    gateway: ServerId,
    batch: u64,
    sent: Stamp,
    writer: WriterId,
    id: ObjectId,
    /// That of the last pointer that it followed, or 0. Only a newer one is followed, so it can't circle.
    left_at: Version,
}

impl Search {
    /// The search that `command` is, if it is one.
    pub fn of(command: &Command) -> Option<Self> {
        let Command::Pursue { batch, .. } = command else { return None };
        let [Request { writer, operation: Operation::Locate(id), .. }] = batch.requests[..] else {
            return None;
        };
        let Batch { gateway, number, sent, .. } = *batch;
        Some(Self { gateway, batch: number, sent, writer, id, left_at: Version(0) })
    }

    fn as_command(&self) -> Command {
        let requests = vec![Request::new(self.writer, Operation::Locate(self.id))];
        Command::Serve(Batch {
            gateway: self.gateway,
            number: self.batch,
            sent: self.sent,
            requests,
        })
    }
}

impl Host {
    /// Leaves out any region that likely has a newer owner. The gateway then asks again.
    ///
    /// It does so too if its survey is dropped. A late turn that answered all which came during the last would be later still.
    pub(super) fn answer_survey(&mut self, gateway: ServerId, survey: &Survey) {
        let lookups = self.survey_lookups.entry(gateway).or_default();
        if *lookups > LOOKUPS_A_TICK / (1 + self.reachable.len()) {
            return;
        }
        *lookups += survey.ids.len() * self.owned.len();
        let regions = self.owned_regions().filter(|it| self.replicas.is_in_touch(it.id()));
        let findings = survey.answer(&Vec::from_iter(regions));
        self.send(gateway, Message::Front(ForFront::Findings(findings)));
    }

    pub(super) fn search(&mut self, here: RegionId, search: Search) {
        let region = self.regions.get(&here).filter(|_| self.owned.contains_key(&here));
        let home = self.map.world.land.home_of(search.id);
        let trail = region.and_then(|it| it.trail(search.id)).filter(|it| it.1 > search.left_at);
        let answer = match (region.map(|it| it.has_object(search.id)), trail) {
            (Some(Some(true)), _) => Answer::Located(here),
            (Some(None), Some((next, _))) if self.is_ownerless(next) => Answer::Elsewhere(next),
            (Some(None), Some((next, left_at))) => {
                return self.tell_owner(next, ForHost::Search(next, Search { left_at, ..search }));
            }
            (Some(None), None) if here != home && search.left_at == Version(0) => {
                if !self.is_ownerless(home) {
                    return self.tell_owner(home, ForHost::Search(home, search));
                }
                Answer::Elsewhere(home)
            }
            // It may be on its way here, or deleted, or this owner may be behind. The log can tell.
            _ => return self.enqueue_in_a_hurry(here, &search.as_command().encode()),
        };
        let answers =
            ForFront::Answers { region: here, batch: search.batch, answers: vec![answer] };
        self.send(search.gateway, Message::Front(answers));
    }
}
