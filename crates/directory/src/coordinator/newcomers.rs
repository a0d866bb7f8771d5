//! When a server with a new data folder gets its share, and when it may say that it is ready.
//!
//! An orchestrator takes a new server's readiness as leave to delete an old one, with its disk. So
//! the newcomer waits until every region could spare a copy. No other server waits, and none waits twice.

use std::collections::BTreeSet;

use meridian_world::{Moment, ServerId};

use super::{ALIVE_WITHIN, Coordinator, LOST_AFTER, Survey};
use crate::{Ledger, Owned, Phase};

impl Coordinator {
    pub(super) fn release_newcomers(&self, now: Moment, ledger: &mut Ledger, survey: &Survey) {
        if ledger.newcomers.is_empty() {
            return;
        }
        let is_serving =
            |id: &ServerId| ledger.listings.get(id).is_some_and(|it| it.phase == Phase::Serving);
        let takes_clients = |id: &ServerId| {
            is_serving(id)
                && !ledger.newcomers.contains(id)
                && self.silence(now, &ledger.listings[id].profile.name) < ALIVE_WITHIN
        };
        // Without another server, a load balancer would have nowhere to send clients.
        if survey.has_every_copy(ledger) || !ledger.listings.keys().any(takes_clients) {
            let waiting = ledger.newcomers.iter().filter(|id| !is_serving(id));
            ledger.newcomers = waiting.copied().collect();
        }
    }
}

impl Survey<'_> {
    /// A server that is away still counts as a place for copies. So a newcomer's share would come from the live servers, and
    /// leave regions with two live copies, one of them on the least proven machine. It waits until that server is back or
    /// lost, but not through a whole rolling restart.
    pub(super) fn newcomers_to_put_off(&self, ledger: &Ledger) -> BTreeSet<ServerId> {
        let report_of =
            |id: &ServerId| self.alive.get(ledger.listings.get(id)?.profile.name.as_str());
        let must_wait = |newcomer: &&ServerId| {
            let Some(own) = report_of(newcomer) else { return false };
            let is_away = |id: ServerId| {
                report_of(&id).is_none_or(|it| it.is_leaving) || own.health.unreached.contains(&id)
            };
            own.uptime_ms < 2 * LOST_AFTER.as_millis() as u64
                && ledger.available().any(|(id, _)| is_away(id))
        };
        ledger.newcomers.iter().filter(must_wait).copied().collect()
    }

    /// Whether every region has as many working copies as planned, on servers that mean to stay.
    fn has_every_copy(&self, ledger: &Ledger) -> bool {
        let stays = |id: &ServerId| {
            let listing = ledger.listings.get(id).filter(|it| it.phase == Phase::Serving);
            let report = listing.and_then(|it| self.alive.get(it.profile.name.as_str()));
            report.is_some_and(|it| !it.is_starting)
        };
        let is_whole = |Owned { region, voters, absent, .. }: &Owned| {
            let working = voters.iter().filter(|id| stays(id) && !absent.contains(id)).count();
            ledger.plan().get(region.index()).is_none_or(|planned| working >= planned.len())
        };
        self.all_regions_run() && self.alive.values().flat_map(|it| &it.health.owned).all(is_whole)
    }
}
