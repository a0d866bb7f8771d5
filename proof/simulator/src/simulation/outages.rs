//! Was a change that was refused as `UNAVAILABLE` really in need of a region that had no owner?
//!
//! The checker can't tell, since a history doesn't say which regions each server could reach. This
//! judges the plain case: a service's change to a loose object that stayed in one region throughout.

use std::time::Duration;

use meridian_world::{Change, HashMap, Moment, ObjectId, RegionId};

use super::Simulation;

/// A region that runs again may hand an object off before every server has heard that it does.
/// The promises allow 5 s for that.
const NEWS_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Outages {
    /// When each client's server was last seen to know of no owner for each region.
    last_seen: HashMap<(usize, RegionId), Moment>,
    /// When each change was submitted, by client and sequence, if it needs only its object.
    submitted: HashMap<(usize, u64), Moment>,
}

impl Outages {
    pub fn note_change(&mut self, key: (usize, u64), now: Moment, change: &Change) {
        if change.edit.parent().is_none() {
            self.submitted.insert(key, now);
        }
    }
}

impl Simulation<'_> {
    /// A client that is between two servers may be about to use one that reaches no region.
    pub(super) fn note_outages(&mut self) {
        for client in 0..self.scenario.roles.len() {
            let process =
                self.working_server(client).and_then(|it| self.servers[it].process.as_ref());
            let heard =
                Vec::from_iter(process.iter().flat_map(|it| it.front.owners()).map(|it| it.0));
            for region in self.scenario.world.land.regions().filter(|it| !heard.contains(it)) {
                self.clients.outages.last_seen.insert((client, region), self.agenda.now);
            }
        }
    }

    pub(super) fn judge_unavailable(&mut self, client: usize, sequence: u64, id: ObjectId) {
        let outages = &self.clients.outages;
        let Some(&submitted) = outages.submitted.get(&(client, sequence)) else { return };
        let Some((region, since)) = self.commits.stock.at_rest(id) else { return };
        // A server may refuse at once for an outage that it has known of for a while.
        let was_out = |region| {
            let last_seen = outages.last_seen.get(&(client, region));
            last_seen.is_some_and(|&at| at + super::contacts::GLANCE >= submitted)
        };
        let home = self.scenario.world.land.home_of(id);
        if since + NEWS_TIME < submitted
            && !was_out(region)
            && !was_out(home)
            && self.operator.forced.is_none()
        {
            self.complaints.push(format!(
                "change {sequence} of client {client} was refused as unavailable, though {id} was in \
                 region {region}, and both that and its home had an owner"
            ));
        }
    }
}
