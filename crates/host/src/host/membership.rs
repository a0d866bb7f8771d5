//! What the replicas are told of the cluster, and what the host does when its map may be an old one.

use meridian_mesh::{Health, Load, Presence};
use meridian_placement::{Contact, Standing};
use meridian_replication::{Role, Seat, Status, Thrift};
use meridian_world::{Cause, ServerId, timing};

use super::Host;
use crate::{ForHost, Message};

impl Host {
    /// Has every region's leader drop any silent voter, since this server is about to stop.
    pub fn prepare_to_stop(&mut self) {
        self.stopping_since.get_or_insert(self.now);
        self.replicas.prepare_to_stop();
    }

    /// Whether no region that this server votes in still counts on one server that is out of reach.
    /// Such a region could not go on when this server is back, until that one is too.
    pub fn is_ready_to_stop(&self) -> bool {
        let is_silent = |id: &&ServerId| **id != self.settings.me && !self.reachable.contains(id);
        let would_wait = |it: Status| match (it.role, it.voters.len()) {
            (Role::Learner, _) | (_, 0 | 1) => false,
            // A third that is back would let the region go on without this server, once it votes.
            (_, 2) => {
                let placed = self.map.servers_of(it.region);
                let is_back =
                    |id: &ServerId| !it.voters.contains(id) && self.reachable.contains(id);
                it.leader.is_some() && placed.len() > 2 && placed.iter().any(is_back)
            }
            _ => it.voters.iter().filter(is_silent).count() == 1,
        };
        // A server that died just before this one was asked to stop still seems to be in reach.
        let has_listened = |since| self.now - since > timing::PEER_SILENCE;
        self.stopping_since.is_some_and(has_listened) && !self.replicas.status().any(would_wait)
    }

    /// Gives up every vote, as the last act before an orderly stop. The next process may take them up.
    pub fn vacate(&mut self) -> Vec<Seat> {
        self.replicas.vacate()
    }

    /// Whether the cluster has moved on without this server: its map is known to be old, it reaches
    /// nobody in that map or has left them its work, and it serves no region.
    /// Until it has a new map, it is no use to clients.
    pub fn is_stranded(&self) -> bool {
        self.replicas.unlisted_newcomer().is_some()
            && (self.reachable.is_empty() || self.verdict.cause() == Some(Cause::Directory))
            && self.owned.is_empty()
    }

    /// Whether a server has joined that the map lacks, and the directory isn't there to tell of it.
    pub fn misses_a_newcomer(&self) -> bool {
        self.replicas.unlisted_newcomer().is_some() && self.map.contact != Contact::Confirmed
    }

    /// The other servers in the map that this one doesn't hear.
    pub fn unreached(&self) -> impl Iterator<Item = ServerId> {
        let others = self.map.members.keys().copied().filter(|id| *id != self.settings.me);
        others.filter(|id| !self.reachable.contains(id))
    }

    pub(super) fn follow_map(&mut self) {
        let (map, members) = (&self.map, &self.map.members);
        self.stand_ins.forget_unlisted(map);
        self.mesh.set_members(&members.keys().copied().collect());
        self.mesh.set_revision(map.revision);
        self.replicas.set_map_revision(map.revision);
        self.replicas.set_servers(members.keys().copied());
        self.replicas.set_domains(members.iter().map(|(id, it)| (*id, it.domain.as_str())));
        let off_duty = members.iter().filter(|(_, it)| it.standing == Standing::Draining);
        self.replicas.set_off_duty(off_duty.map(|(id, _)| *id));
        for region in map.world.land.regions() {
            self.replicas.set_placement(region, &self.stand_ins.placement(map, region));
        }
        self.unconsulted = self.replicas.unconsulted_servers();
    }

    /// Has the replicas go by this server's health and that of its `peers`, and moves copies off slow servers, or back.
    pub(super) fn tell_replicas_of_health(&mut self, peers: &[(ServerId, ServerId, Presence)]) {
        let own = Presence {
            health: self.health(),
            load: self.lateness.load(self.timeouts.real_now()),
            is_starved: self.lateness.is_starved(),
            sheds_copies: self.verdict.sheds_copies(),
            is_held_up: self.is_held_up(),
            ..Presence::default()
        };
        let (me, others) = (self.settings.me, peers.iter().map(|(id, _, said)| (*id, said)));
        let all = || others.clone().chain([(me, &own)]);
        let those = |is_meant: fn(&Presence) -> bool| {
            Vec::from_iter(all().filter(|(_, said)| is_meant(said)).map(|(id, _)| id))
        };
        // A slow server that is called back because the rest are overloaded has not recovered.
        let doubted = |it: &Presence| {
            if it.is_starved { it.health.min(Health::OnProbation) } else { it.health }
        };
        let healths = Vec::from_iter(all().map(|(id, said)| (id, doubted(said))));
        let has_moved = self.stand_ins.review(me, &healths, &those(|it| it.sheds_copies));
        let mut unready =
            those(|it| it.health < Health::OnProbation || !it.loading.is_empty() || it.has_backlog);
        unready.retain(|server| *server != me);
        self.replicas.set_health(meridian_replication::Health {
            unready,
            deaf: self.mesh.deaf().collect(),
            slow: those(|it| it.health == Health::Slow),
            slow_together: self.stand_ins.slow_together().collect(),
            keeping_up: those(|it| it.health > Health::Stalled && it.load < Load::BEHIND),
            is_any_held_up: all().any(|(_, it)| it.is_held_up)
                && !self.stand_ins.do_all_shed_copies(),
            thrift: self.thrift(),
        });
        if has_moved {
            self.follow_map();
            let relieved =
                self.stand_ins.slow_together().filter(|it| self.replicas.is_relieved(*it));
            relieved.for_each(|server| self.publisher.unsubscribe(server));
        }
    }

    fn thrift(&self) -> Thrift {
        if self.verdict.is_slow() && self.lateness.is_starved() && self.may_be_waited_for() {
            Thrift::Entries
        } else if self.is_handing_over() {
            Thrift::Snapshots
        } else {
            Thrift::None
        }
    }

    /// Whether a region here has yet to get away from slow servers. One of those may never hear that it has.
    pub(super) fn is_held_up(&self) -> bool {
        !self.verdict.is_slow() && self.replicas.is_held_up()
    }

    /// Whether a region may be waiting for this slow server: to be handed over, or for its vote, since
    /// another server is in trouble too. If none is, its copies had better stay up to date.
    fn may_be_waited_for(&self) -> bool {
        let is_well = |it: &&Presence| it.health > Health::Slow && !it.is_starved;
        let are_all_well = self.mesh.heard().filter(is_well).count() + 1 >= self.map.members.len();
        self.replicas.is_relieved(self.settings.me)
            || (self.is_handing_over() && !(self.owned.is_empty() && are_all_well))
    }

    /// Whether this is a command for a slow server that is giving its regions away. It would only be
    /// passed on from there, and its repeats would hold up the votes that those regions wait for.
    pub(super) fn is_spared(&self, server: ServerId, message: &Message) -> bool {
        use ForHost::{Hurry, Propose, ProposeSoon, Rush};
        matches!(message, Message::Host(Propose(..) | ProposeSoon(..) | Hurry(..) | Rush(..)))
            && self.replicas.is_relieved(server)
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use meridian_placement::{Map, Member};
    use meridian_replication::MemoryDisk;
    use meridian_world::{Moment, RegionId, TimeOfDay, World, timing};

    use super::*;
    use crate::{Config, ForFront, News};

    /// One region, on server 0 of so many.
    fn map(servers: u32) -> Arc<Map> {
        let world = "name = 'town'\nregions = [1, 1]\nregion_side_m = 100\nthreshold = 0.02";
        let (peer_address, client_url, domain) = Default::default();
        let member = Member { peer_address, client_url, domain, standing: Standing::Serving };
        let members = (0..servers).map(|id| (ServerId(id), member.clone())).collect();
        let founders = [(ServerId(0), 0)].into();
        let map = Map::found(7, World::from_toml(world).unwrap(), members, founders);
        let placement = vec![[ServerId(0)].into_iter().collect()];
        Arc::new(Map { revision: servers.into(), placement, ..map })
    }

    struct Server {
        host: Host,
        disk: MemoryDisk,
        now: Moment,
    }

    impl Server {
        fn start(id: u32, incarnation: u64, map: Arc<Map>, disk: MemoryDisk) -> Self {
            let config = Config::for_test(ServerId(id), incarnation);
            Self { host: Host::new(&config, map, disk.stored(), Moment(0)), disk, now: Moment(0) }
        }

        /// Runs for one step, in which it has something for the front of `other`.
        fn step(&mut self, mut other: Option<&mut Self>) {
            self.now = self.now + timing::STEP;
            let to = ServerId(1 - self.host.settings.me.0);
            let answers = ForFront::Answers { region: RegionId(0), batch: 0, answers: Vec::new() };
            self.host.send(to, Message::Front(answers));
            self.host.handle_timeout(self.now, TimeOfDay(0));
            while let Some(write) = self.host.poll_write() {
                self.host.handle_saved(self.now, self.disk.write(&[write]));
            }
            while let Some((_, packet)) = self.host.poll_packet() {
                if let Some(other) = &mut other {
                    other.host.handle_packet(other.now, self.host.settings.me, packet);
                }
            }
        }

        fn has_had_mail(&mut self) -> bool {
            let news = Vec::from_iter(std::iter::from_fn(|| self.host.poll_front()));
            news.iter().any(|it| matches!(it.news, News::Message(..)))
        }
    }

    /// A front that hears nothing from its host for longer sends its clients away.
    #[test]
    fn a_host_speaks_to_its_front_as_often_in_a_cluster_of_any_size() {
        let mut server = Server::start(0, 0, map(1200), MemoryDisk::default());
        let mut spoke_at = server.host.now;
        for _ in 0..200 {
            server.step(None);
            while server.host.poll_front().is_some() {
                spoke_at = server.host.now;
            }
            assert!(server.host.now - spoke_at < timing::FRONT_SILENCE / 2);
        }
    }

    /// Server 0, which has restarted its region alone, and server 1, whose map has them both.
    fn old_and_new() -> (Server, Server) {
        let mut founder = Server::start(0, 0, map(1), MemoryDisk::default());
        (0..100).for_each(|_| founder.step(None));
        let mut old = Server::start(0, 1, map(1), founder.disk);
        (0..100).for_each(|_| old.step(None));
        assert_eq!(old.host.owned_regions().count(), 1);
        (old, Server::start(1, 2, map(2), MemoryDisk::default()))
    }

    #[test]
    fn a_heartbeat_from_outside_its_map_stops_a_server_that_restarted_alone_until_it_has_that_map()
    {
        let (mut old, mut new) = old_and_new();
        new.step(Some(&mut old));
        old.step(Some(&mut new));
        assert!(old.host.is_stranded());
        old.host.handle_map(old.now, map(2));
        for _ in 0..100 {
            old.step(Some(&mut new));
            new.step(Some(&mut old));
        }
        assert_eq!((old.host.is_stranded(), old.host.owned_regions().count()), (false, 1));
    }

    #[test]
    fn a_server_that_cannot_learn_of_a_newcomer_leaves_its_work_to_peers_that_have() {
        for (contact, peers_servers, gives_way) in [
            (Contact::Unanswered, 3, true),
            (Contact::Lost, 3, true),
            (Contact::Lost, 2, false),
            (Contact::Confirmed, 3, false),
        ] {
            let old_map = Map { contact, ..Map::clone(&map(2)) };
            let mut old = Server::start(0, 0, old_map.into(), MemoryDisk::default());
            let mut peer = Server::start(1, 1, map(peers_servers), MemoryDisk::default());
            let mut is_found_slow = |old: &mut Server| {
                for _ in 0..20 {
                    old.step(Some(&mut peer));
                    peer.step(Some(old));
                }
                peer.host.mesh.heard_from(ServerId(0)).unwrap().health == Health::Slow
            };
            old.host.handle_unlisted(ServerId(2), 3);
            assert_eq!(is_found_slow(&mut old), gives_way);
            old.host.handle_map(old.now, map(3));
            assert!(!is_found_slow(&mut old));
        }
    }

    #[test]
    fn such_a_server_tells_a_newcomer_nothing_until_the_newcomer_has_had_nothing_against_it() {
        let (mut old, mut new) = old_and_new();
        let mut joining = Map::clone(&map(2));
        joining.members.entry(ServerId(1)).and_modify(|it| it.standing = Standing::Draining);
        old.host.handle_map(old.now, joining.into());
        (0..100).for_each(|_| old.step(Some(&mut new)));
        assert!(!new.has_had_mail());
        new.step(Some(&mut old));
        (0..2).for_each(|_| old.step(Some(&mut new)));
        assert!(new.has_had_mail());
    }
}
