//! What the replicas are told of the cluster, and what the host does when its map may be an old one.

use meridian_placement::Standing;
use meridian_replication::{Role, Status};
use meridian_world::ServerId;

use super::Host;
use crate::{ForHost, Message};

impl Host {
    /// Has every region's leader drop any silent voter, since this server is about to stop.
    pub fn prepare_to_stop(&mut self) {
        self.replicas.prepare_to_stop();
    }

    /// Whether no running region that this server votes in still counts on one that is out of reach.
    /// Such a region could not go on when this server is back, until that one is too.
    pub fn is_ready_to_stop(&self) -> bool {
        let is_silent = |id: &ServerId| *id != self.settings.me && !self.reachable.contains(id);
        let would_wait = |it: Status| {
            it.role != Role::Learner
                && it.leader.is_some()
                && it.voters.len() > 2
                && it.voters.iter().filter(|id| is_silent(id)).count() == 1
        };
        !self.replicas.status().any(would_wait)
    }

    /// Whether the cluster has moved on without this server: its map is known to be old, it reaches
    /// nobody in that map, and it serves no region. Until it has a new map, it is no use to clients.
    pub fn is_stranded(&self) -> bool {
        self.replicas.unlisted_newcomer().is_some()
            && self.reachable.is_empty()
            && self.owned.is_empty()
    }

    pub(super) fn follow_map(&mut self) {
        let (map, members) = (&self.map, &self.map.members);
        self.mesh.set_members(&members.keys().copied().collect());
        self.mesh.set_revision(map.revision);
        self.replicas.set_map_revision(map.revision);
        self.replicas.set_servers(members.keys().copied());
        self.replicas.set_domains(members.iter().map(|(id, it)| (*id, it.domain.as_str())));
        let off_duty = members.iter().filter(|(_, it)| it.standing != Standing::Serving);
        self.replicas.set_off_duty(off_duty.map(|(id, _)| *id));
        for region in map.world.land.regions() {
            self.replicas.set_placement(region, map.servers_of(region));
        }
        self.unconsulted = self.replicas.unconsulted_servers();
    }

    /// Only a new map adds to them, since a restart begins by asking every server.
    pub(super) fn review_unconsulted(&mut self) {
        if !self.unconsulted.is_empty() {
            self.unconsulted = self.replicas.unconsulted_servers();
        }
    }

    pub(super) fn may_exchange(&self, server: ServerId, message: &Message) -> bool {
        matches!(message, Message::Host(ForHost::Replication(_)))
            || !self.unconsulted.contains(&server)
    }
}
