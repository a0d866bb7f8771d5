//! Connects [cuts](crate::cuts) to the host's regions and links.

use std::collections::BTreeSet;

use meridian_region::{Answer, Command, CutStep};
use meridian_routing::RoutingTable;
use meridian_world::{CutAnswer, CutId, CutRequest, RegionId, ServerId, limits};

use super::Host;
use crate::{
    ForHost, Message,
    cuts::{Done, Order, Reply},
};

impl Host {
    /// Answers the requests about cuts in one batch, which `region` has just committed.
    pub(super) fn answer_cut_requests(&mut self, region: RegionId, answers: &mut [Answer]) {
        let requests = answers.iter().filter(|it| matches!(it, Answer::CutAsked(_))).count();
        for answer in answers.iter_mut().take_while(|_| requests > 0) {
            if let Answer::CutAsked(request) = answer {
                let served = self.serve_cut(region, **request, requests);
                *answer = served.map_or(Answer::Unavailable, |it| Answer::Cut(Box::new(it)));
            }
        }
    }

    fn serve_cut(
        &mut self,
        region: RegionId,
        request: CutRequest,
        shared_by: usize,
    ) -> Option<CutAnswer> {
        let (cut, order) = match request {
            CutRequest::Read(cut, from) => {
                let bytes =
                    if from == 0 { limits::FIRST_CUT_PAGE_BYTES } else { limits::CUT_PAGE_BYTES };
                let page = self.regions.get_mut(&region)?.read_cut(cut, from, bytes / shared_by)?;
                return Some(CutAnswer::Page(Box::new(page)));
            }
            CutRequest::Take => return Some(CutAnswer::Pending(self.cut_coordinator.take())),
            CutRequest::Poll(cut) => return self.cut_coordinator.progress(cut),
            CutRequest::Renew(cut) => (cut, Order::Renew),
            CutRequest::Release(cut) => (cut, Order::Release),
        };
        for owner in owners(self.router.table()) {
            self.send(owner, Message::Host(ForHost::CutOrder(cut, order)));
        }
        Some(CutAnswer::Done)
    }

    pub(super) fn obey_cut_order(&mut self, from: ServerId, cut: CutId, order: Order) {
        match order {
            Order::Renew => self.tend_marks(cut, CutStep::Renew),
            Order::Release => self.tend_marks(cut, CutStep::Release),
            Order::Probe | Order::Pause(_) | Order::Seal(_) | Order::Coordinate | Order::Taken => {}
        }
        self.cut_coordinator.handle_order(self.now, from, cut, order);
        let Some(done) = self.cut_participant.handle_order(self.now, cut, order) else { return };
        let regions = self.owned_regions().filter(|region| region.can_be_marked());
        let mut regions = Vec::from_iter(regions.map(|region| (region.id(), region.epoch())));
        regions.retain(|&(region, epoch)| match done {
            Done::Paused(_) => self.propose_alone(region, cut, CutStep::Mark),
            Done::Sealed => self.propose_alone(region, cut, CutStep::Seal(epoch)),
            Done::Probed | Done::Refused => true,
        });
        self.send(from, Message::Host(ForHost::CutReply(Reply { cut, done, regions })));
    }

    fn tend_marks(&mut self, cut: CutId, step: CutStep) {
        let marked = self.owned_regions().filter(|region| region.has_mark(cut));
        for region in Vec::from_iter(marked.map(|region| region.id())) {
            self.enqueue(region, &Command::Cut(cut, step).encode(), false);
        }
    }

    pub(super) fn tend_cuts(&mut self) {
        self.cut_coordinator.handle_timeout(self.now, || owners(self.router.table()));
        while let Some((to, cut, order)) = self.cut_coordinator.poll_order() {
            self.send(to, Message::Host(ForHost::CutOrder(cut, order)));
        }
    }
}

fn owners(table: &RoutingTable) -> BTreeSet<ServerId> {
    table.owners().map(|(_, owner)| owner).collect()
}
