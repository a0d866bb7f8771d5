//! Stopping the world if its regions were put back to different moments, as from backups.
//!
//! Regions compare their [tallies](Tally) whenever either has a new owner, and again at each
//! collection. If any two are at odds, *every* region stops until it has been recovered by force.
//! Stopping those two would not do: an object may have passed through them from a third region,
//! which still owns it too, and has nothing to show for that. A census that finds such an object stops
//! the world in the same way.

use std::collections::BTreeMap;

use meridian_region::{Command, Tally};
use meridian_world::{RegionId, ServerId};

use super::Host;
use crate::{ForHost, Message};

/// After a power cut, each of a thousand regions has a tally for each other.
const TALLIES_A_TICK: usize = 4096;

impl Host {
    /// Sends the tallies that are due. One for a region with no owner is due again when it has one.
    pub(super) fn send_tallies(&mut self) {
        let mut by_owner: BTreeMap<ServerId, Vec<(RegionId, Tally)>> = BTreeMap::new();
        let mut room = TALLIES_A_TICK;
        for (id, ownership) in &mut self.owned {
            let region = &self.regions[id];
            if !ownership.is_open || region.lineage() < ownership.lineage {
                continue;
            }
            while room > 0
                && let Some(other) = ownership.tallies_due.pop_first()
            {
                room -= 1;
                let tally = Some(region.tally_for(other)).filter(|it| !it.is_blank());
                if let Some((owner, tally)) = self.router.table().last_owner(other).zip(tally) {
                    by_owner.entry(owner).or_default().push((other, tally));
                }
            }
        }
        for (owner, tallies) in by_owner {
            self.send(owner, Message::Host(ForHost::Tallies(tallies)));
        }
    }

    /// An owner that has been deposed, and doesn't know yet, finds true tallies at odds. So a commit decides.
    pub(super) fn check_tallies(&mut self, tallies: Vec<(RegionId, Tally)>) {
        for (id, tally) in tallies {
            if self.owned.contains_key(&id) && self.regions[&id].is_at_odds_with(&tally) {
                self.enqueue(id, &Command::Confirm(tally).encode(), false);
            }
        }
    }

    /// `region` has committed a tally or a claim from `other` that it is at odds with.
    pub(super) fn handle_odds(&mut self, region: RegionId, other: RegionId) {
        tracing::error!(%region, %other, "a region has forgotten handoffs that another remembers");
        // The history lists an older release's recoveries only once their regions have reported.
        self.stop_until_recovered(self.last_recovery.max(self.regions[&region].last_recovery()));
    }

    /// Serves no region that has had no forced recovery since the one with this number.
    pub(super) fn stop_until_recovered(&mut self, last_recovery: u32) {
        if self.out_of_step_since < Some(last_recovery) {
            tracing::error!(
                "the regions were put back to different moments, so all of them stop; \
                 see `meridian recover`"
            );
            self.out_of_step_since = Some(last_recovery);
            for region in Vec::from_iter(self.owned.keys().copied()) {
                if self.halt_if_out_of_step(region) {
                    self.resign(region);
                    self.announce_resignation(region);
                }
            }
        }
    }

    /// Whether a region that this server leads must wait for a forced recovery. It then offers its copy.
    pub(super) fn halt_if_out_of_step(&mut self, region: RegionId) -> bool {
        let is_out_of_step = Some(self.replicas.lineage_number(region)) <= self.out_of_step_since;
        if is_out_of_step {
            self.replicas.halt(region);
        }
        is_out_of_step
    }

    /// Any one message may be lost, and a server that was down may come back to lead a region that
    /// the operator has yet to recover. So this is said for as long as the process runs.
    pub(super) fn tell_if_out_of_step(&mut self) {
        if let Some(last_recovery) = self.out_of_step_since {
            for server in self.reachable.clone() {
                self.send(server, Message::Host(ForHost::OutOfStep { last_recovery }));
            }
        }
    }
}
