//! What a host does when a region gains or loses its owner, or a link loses something.

use meridian_routing::Tenure;
use meridian_world::{RegionId, ServerId};

use super::Host;
use crate::{ForHost, Message, News, ToFront};

impl Host {
    /// These are all the other servers that can be reached now, in rising order.
    pub(super) fn handle_reachable(&mut self, reachable: &[ServerId]) {
        for &lost in self.reachable.iter().filter(|old| reachable.binary_search(old).is_err()) {
            tracing::warn!(server = %lost, "lost touch with a server");
            self.publisher.unsubscribe(lost);
        }
        self.router.set_reachable(self.now, reachable);
    }

    /// Something that was sent to `server`, or by it, may have been lost. All that has had no answer goes again.
    pub(super) fn mend_loss(&mut self, server: ServerId) {
        self.router.handle_loss(server);
        self.publisher.handle_loss(server);
        self.courier.handle_loss(server);
        self.to_front.push_back(ToFront { clock: self.clock, news: News::Loss(server) });
    }

    /// Tells all that this server owns `region`, whose first entry it has just applied.
    pub(super) fn announce_ownership(&mut self, region: RegionId, lineage: u64) {
        let tenure = Tenure { lineage, began: self.regions[&region].stamp() };
        self.router.claim(self.now, region, tenure);
        self.tend_routes();
    }

    /// Tells all that it no longer does.
    pub(super) fn close_region(&mut self, region: RegionId) {
        self.publisher.close(&self.regions[&region]);
        self.router.resign(self.now, region);
    }

    pub(super) fn is_ownerless(&self, region: RegionId) -> bool {
        self.router.table().owner(region).is_none()
    }

    /// Sends the claims that are due, and acts on any change to the table.
    pub(super) fn tend_routes(&mut self) {
        while let Some((to, claims)) = self.router.poll_claims() {
            self.send(to, Message::Host(ForHost::Claims(claims)));
        }
        let Some(older) = self.router.poll_change() else { return };
        let table = self.router.table().clone();
        self.courier.follow_routes(&table, &older);
        for (region, _) in table.new_owners(&older) {
            if table.lineage(region) > older.lineage(region) {
                self.recoveries.push((region, table.lineage(region)));
            }
            for owned in self.owned.values_mut() {
                owned.tallies_due.insert(region);
            }
            self.next_tick = self.timeouts.real_now();
        }
        self.to_front.push_back(ToFront { clock: self.clock, news: News::Routes(table) });
    }
}
