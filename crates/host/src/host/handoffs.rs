//! Giving [the courier](crate::courier) what it needs, and sending what it has ready.

use meridian_region::{Command, Shipment};
use meridian_world::RegionId;

use super::Host;
use crate::ForHost;

/// After a power cut, each of a thousand regions has to hear of each other's recovery.
const RECOVERIES_TOLD_A_TICK: usize = 16_384;

impl Host {
    /// Acts on what an entry has done to its region's outbox. If it `is_whole`, all of that is new to this server.
    pub(super) fn follow_outbox(&mut self, id: RegionId, is_whole: bool) {
        let (Some(ownership), region) = (self.owned.get_mut(&id), &self.regions[&id]) else {
            return;
        };
        let mut note = |target| self.courier.note_lane((self.now, self.clock), region, target);
        region.changed_targets().for_each(&mut note);
        if is_whole {
            region.targets().for_each(|(target, _)| note(target));
            ownership.takeovers = region.waiting_takeovers().collect();
        } else {
            ownership.takeovers.extend(region.new_takeovers());
        }
    }

    /// A request is about to follow a record from `source` to `target`.
    pub(super) fn hasten_lane(&mut self, source: RegionId, target: RegionId) {
        if !self.is_ownerless(target) {
            self.courier.hasten(self.now, &self.regions[&source], target);
        }
    }

    pub(super) fn send_handoffs(&mut self) {
        while let Some((target, shipment)) = self.next_shipment() {
            let message = if shipment.has_visit() { ForHost::Hurry } else { ForHost::Propose };
            self.tell_owner(target, message(target, Command::Admit(shipment).encode().into()));
        }
    }

    fn next_shipment(&mut self) -> Option<(RegionId, Shipment)> {
        self.courier.poll_shipment(self.now, |id| {
            let (ownership, region) = (self.owned.get(&id)?, &self.regions[&id]);
            // Until then its handoffs' numbers may have been used for others, in the part that is lost.
            (region.lineage() >= ownership.lineage).then_some(region)
        })
    }

    /// Tells this server's regions of the forced recoveries that the routing table has shown.
    ///
    /// A census would tell them too, but only as fast as its windows go. They would take each pause for the
    /// end of the news, and begin a census that the next piece of news overtakes.
    pub(super) fn tell_of_recoveries(&mut self) {
        let (mut room, mut commands) = (RECOVERIES_TOLD_A_TICK, Vec::new());
        for (&id, ownership) in self.owned.iter_mut().filter(|(_, it)| it.is_open) {
            let untold = &self.recoveries[ownership.recoveries_told..];
            if untold.is_empty() || room == 0 {
                continue;
            }
            (ownership.recoveries_told, room) =
                (self.recoveries.len(), room.saturating_sub(untold.len()));
            let region = &self.regions[&id];
            let news = untold.iter().filter(|&&(source, lineage)| {
                source != id && !region.has_heard_of_recovery(source, lineage)
            });
            let admit = |&(source, lineage): &_| {
                Command::Admit(Shipment::news_of_recovery(source, lineage)).encode()
            };
            commands.push((id, Vec::from_iter(news.flat_map(admit))));
        }
        for (region, news) in commands.into_iter().filter(|(_, news)| !news.is_empty()) {
            self.enqueue(region, &news, false);
        }
    }
}
