//! Whether each client has a working connection to a server that can reach its avatar's region.
//!
//! The checker needs that to judge an avatar's expiry.

use std::time::Duration;

use meridian_checker::Contact;
use meridian_world::ObjectId;

use super::{Simulation, agenda::Event};
use crate::scenario::faults::Fault;

pub(super) const GLANCE: Duration = Duration::from_millis(50);

impl Simulation<'_> {
    pub(super) fn note_contacts(&mut self) {
        self.agenda.after(GLANCE, Event::Contacts);
        self.note_outages();
        for process in self.servers.iter().filter_map(|it| it.process.as_ref()) {
            process.front.check_invariants();
            process.views.server().check_invariants();
        }
        let mut owners = vec![Vec::new(); self.scenario.world.land.region_count()];
        for server in (0..self.servers.len()).filter(|&it| self.host_wakes_at(it).is_none()) {
            let regions =
                self.servers[server].process.iter().flat_map(|it| it.host.owned_regions());
            regions.for_each(|region| owners[region.id().index()].push(server));
        }
        for (client, role) in self.scenario.roles.iter().enumerate() {
            if let Some((avatar, _)) = role.avatar.filter(|_| role.cues[0].0 <= self.agenda.now) {
                let contact = self.contact(client, avatar, &owners);
                self.clients.note_contact(client, self.agenda.now, contact);
            }
        }
    }

    /// `owners` has, for each region, the servers that take themselves to own it.
    fn contact(&self, client: usize, avatar: ObjectId, owners: &[Vec<usize>]) -> Contact {
        let home = self.scenario.world.land.home_of(avatar);
        let owners = &owners[self.commits.stock.region_of(avatar).unwrap_or(home).index()];
        if owners.is_empty() {
            return Contact::Unheard;
        }
        let Some(server) = self.working_server(client) else { return Contact::OutOfTouch };
        let is_in_the_way = |fault: &Fault| match fault {
            Fault::Cut { from, to, .. } => {
                let is_cut = |a, b| from.contains(a) && to.contains(b);
                owners.iter().any(|it| is_cut(&server, it) || is_cut(it, &server))
            }
            &Fault::Noise { loss_percent, most_delay_ms, .. } => {
                loss_percent > 5 || most_delay_ms > 250
            }
            _ => false,
        };
        if self.until(is_in_the_way).is_some() {
            Contact::OutOfTouch
        } else if self.until(|fault| matches!(fault, Fault::SlowDisk { .. })).is_some() {
            Contact::Unheard
        } else {
            Contact::InTouch
        }
    }
}
