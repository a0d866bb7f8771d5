//! Whom this server prefers as the leaders of busy regions, from what the others' heartbeats say.

use meridian_mesh::{Health, Load, Presence};
use meridian_world::ServerId;

use super::Host;
use crate::pace::slow_followers;

impl Host {
    /// Keeps the regions that it leads with hosts that have time for them. For those that it follows,
    /// settles who is to stand first if the leader fails.
    pub(super) fn choose_leaders(&mut self, busy: Load) {
        let me = self.settings.me;
        let healthy =
            || self.mesh.reachable().filter(|(.., said)| said.health >= Health::OnProbation);
        let own = self.paces.recent(self.now);
        let slow_in = |region| {
            let pace = |&server: &ServerId| {
                let paces = match server == me {
                    true => &own,
                    false => &healthy().find(|(id, ..)| *id == server)?.2.paces,
                };
                paces.iter().find(|(of, _)| *of == region).map(|&(_, pace)| (server, pace))
            };
            slow_followers(&Vec::from_iter(self.map.servers_of(region).iter().filter_map(pace)))
        };
        // A starved host only seems busy, so it moves no region.
        let busy = if self.lateness.is_starved() { Load(0) } else { busy };
        let hosts = healthy().map(|(id, _, said)| (id, said.host_busy)).chain([(me, busy)]);
        let work = self.owned.iter().map(|(&region, ownership)| (region, ownership.work));
        let mut choices = self.ceding.review(self.now, &self.map, hosts.collect(), work, slow_in);
        for &(region, _) in own.iter().filter(|(region, _)| !self.owned.contains_key(region)) {
            let slow = slow_in(region);
            let others = self.map.servers_of(region).iter().filter(|it| !slow.contains(it));
            choices.extend(others.map(|&server| (region, server)));
        }
        if self.verdict.is_slow() {
            // Another that is starved may be about to find itself slow, and would have to pass them on.
            // The rest may have lost touch with this server for a moment, through no fault of theirs.
            let is_well = |it: &Presence| {
                it.health >= Health::OnProbation && !it.is_starved && it.load < Load::FAR_BEHIND
            };
            let is_fed = |id: &&ServerId| self.mesh.heard_from(**id).is_some_and(is_well);
            for &region in self.owned.keys() {
                choices.extend(
                    self.map.servers_of(region).iter().filter(is_fed).map(|&it| (region, it)),
                );
            }
        }
        self.replicas.set_first_choices(choices);
    }
}
