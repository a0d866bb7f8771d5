//! The half of a server that keeps regions.

mod agenda;
#[cfg(test)]
mod burst_tests;
pub(crate) mod census_turns;
mod copies;
mod cuts;
#[cfg(test)]
mod fault_tests;
mod handoffs;
mod log;
#[cfg(test)]
mod long_job_tests;
mod long_jobs;
mod membership;
mod routes;
pub(crate) mod search;
mod starvation;
mod subscriptions;
mod takeovers;
mod tallies;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use meridian_feed::{Bundle, Publisher, ToPublisher, Tree};
use meridian_mesh::{Health, LinkEvent, Load, Mail, Mesh, PacketCounts, Presence};
use meridian_placement::Map;
use meridian_region::{Entry, Region, Restoration};
use meridian_replication::{Event, ForceError, KeptCopy, Replicas, Saved, Stored, Write};
use meridian_routing::Router;
use meridian_trace::{Commit, Recent};
use meridian_world::{
    Cause, HashMap, Moment, RegionId, ServerId, Stamp, TimeOfDay, TimeoutClock, Timings, timing,
};

use crate::{
    CpuTime, ForFront, ForHost, Instruction, Message, News, Peers, StampClock, ToFront, ToHost,
    courier::Courier,
    cuts::{Coordinator, Participant},
    disk_watch::DiskWatch,
    expiry::Reach,
    follower::Unapplied,
    lateness::{Lateness, time_for_size},
    leaders::Leaders,
    ownership::Ownership,
    renewals::{Renewals, Wanted},
    scans::Scans,
    senders::Senders,
    slots::{Slots, Urgency},
    stand_ins::StandIns,
    stopwatch::BACKED_UP,
    succession::Successions,
    verdict::Verdict,
    wall_clocks::{DayClock, WallClocks},
};

/// What a host is told when it starts.
#[derive(Clone)]
pub struct Config {
    /// Which server this is.
    pub me: ServerId,
    /// Random for each process.
    pub incarnation: u64,
    /// The least time between two log entries of a region.
    pub slot: Duration,
    /// The time between a region's collections. The retry limit is a fixed number of them.
    pub collection_interval: Duration,
    /// Whether to keep what replicas commit, for [`Host::poll_commit`]. Only the simulator asks.
    pub keeps_commits: bool,
    /// How Raft is timed.
    pub replication: meridian_replication::Config,
    /// How feeds are published.
    pub feed: meridian_feed::Config,
    /// A bug for the simulator to catch.
    #[cfg(feature = "planted-bugs")]
    pub bug: Option<meridian_region::Bug>,
}

/// One server's replicas of regions, and its dealings with other servers.
pub struct Host {
    settings: Config,
    map: Arc<Map>,
    /// What `timeouts` reads. Slots and ticks go by the steady clock, and all else by this.
    now: Moment,
    timeouts: TimeoutClock,
    lateness: Lateness,
    verdict: Verdict,
    intake: starvation::Intake,
    disk_watch: DiskWatch,
    /// The hybrid logical clock: at least every stamp heard of, and the time of day that most servers have.
    clock: Stamp,
    /// What keeps that running.
    stamp_clock: StampClock,
    wall_clocks: WallClocks,
    mesh: Mesh<Message>,
    replicas: Replicas,
    regions: HashMap<RegionId, Region>,
    /// For regions that others own, what has yet to be applied.
    unapplied: BTreeMap<RegionId, Unapplied>,
    /// The regions whose snapshots are under way, the oldest first.
    snapshotting: VecDeque<RegionId>,
    /// The snapshots that are partly restored.
    restorations: BTreeMap<RegionId, (Bytes, Restoration)>,
    /// How many ids each region's last snapshot has.
    snapshot_ids: HashMap<RegionId, usize>,
    owned: BTreeMap<RegionId, Ownership>,
    /// The number of the last forced recovery that it has heard of, or 0.
    last_recovery: u32,
    /// What that was when two regions were last found at odds, by any server.
    out_of_step_since: Option<u32>,
    /// Each lineage of a forced recovery that the routing table has shown, with its region.
    recoveries: Vec<(RegionId, u64)>,
    courier: Courier,
    senders: Senders,
    successions: Successions,
    router: Router,
    publisher: Publisher,
    subscriptions: subscriptions::Subscriptions,
    tree: Tree,
    presence: Presence,
    announced_at: Moment,
    reachable: Vec<ServerId>,
    /// Servers that may yet show this disk to be an old one. Until they have said, only replicas
    /// talk with them, so that a false history reaches no other server's regions, mirror or clients.
    unconsulted: BTreeSet<ServerId>,
    stopping_since: Option<Moment>,
    reach: Reach,
    /// When the last pause or stall of this host ended.
    woke_at: Moment,
    leaders: Leaders,
    stand_ins: StandIns,
    renewals: Renewals,
    scans: Scans,
    /// How many each gateway's surveys have taken since the last tick.
    survey_lookups: BTreeMap<ServerId, usize>,
    cut_coordinator: Coordinator,
    cut_participant: Participant,
    to_front: VecDeque<ToFront>,
    commits: VecDeque<Event>,
    /// A shell that takes none loses the oldest.
    commit_times: Recent<Commit, 256>,
    slots: Slots,
    /// What applying entries has taken since the last timeout.
    effort: usize,
    agenda: agenda::Agenda,
    long_jobs: long_jobs::LongJobs,
    /// The work that all its regions have taken on, and have yet to do.
    backlog: usize,
    /// Whether much is waiting on the link to any server in reach.
    has_lagging_link: bool,
    /// False only if nothing in `unapplied` is due.
    has_due_steps: bool,
    next_tick: Moment,
    next_beat: Moment,
    next_word_of_takeovers: Moment,
    counters: HostCounters,
}

/// What a host has done since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostCounters {
    /// Entries committed as an owner.
    pub entries: u64,
    /// Requests served as an owner.
    pub requests: u64,
    /// Records handed off.
    pub handoffs: u64,
    /// Times that a lane of an outbox was looked at.
    pub lane_visits: u64,
    /// Shipments that had all come before.
    pub repeated_shipments: u64,
    /// Shipments that came ahead of a lost one.
    pub early_shipments: u64,
    /// Times that a region settled its ids after a forced recovery.
    pub censuses: u64,
    /// Times that a part of a deal was refused after its verdict, which must never happen.
    pub refused_deal_parts: u64,
    /// Times that commands were dropped, since their region had no owner, or too many waiting.
    pub dropped_commands: u64,
    /// Packets carried between two servers that had lost each other.
    pub relayed_packets: u64,
    /// Packets sent to other hosts.
    pub sent_packets: PacketCounts,
    /// Deliveries of other servers' feeds that were passed on.
    pub forwarded_deliveries: u64,
    /// Times that a mirror asked for deliveries again.
    pub feed_rewinds: u64,
    /// Messages from other servers that made no sense. Any at all means a bug.
    pub unsound_messages: u64,
    /// From proposing an entry until it is committed.
    pub commit_time: Timings,
    /// Other servers that can be reached now.
    pub reachable_servers: usize,
    /// How far this server's wall clock is ahead of most others', or 0 if it is right.
    pub clock_error_s: i64,
    /// What it waits for, while it is so much slower than its peers that they have its work.
    pub slow_for: Option<Cause>,
    /// The median round trip to the servers that it works with.
    pub round_trip: Duration,
}

impl Host {
    /// Starts from what the disk holds.
    pub fn new(settings: &Config, map: Arc<Map>, stored: Stored, now: Moment) -> Self {
        let mut host = Self {
            settings: settings.clone(),
            map: map.clone(),
            now,
            timeouts: TimeoutClock::new(now),
            lateness: Lateness::new(now, timing::STEP),
            verdict: Verdict::default(),
            intake: Default::default(),
            disk_watch: DiskWatch::default(),
            clock: newest_stamp(&stored),
            stamp_clock: StampClock::default(),
            wall_clocks: WallClocks::default(),
            mesh: Mesh::new(settings.me, settings.incarnation),
            replicas: Replicas::new(settings.replication.clone(), stored, now),
            regions: HashMap::default(),
            unapplied: BTreeMap::new(),
            snapshotting: VecDeque::new(),
            restorations: BTreeMap::new(),
            snapshot_ids: HashMap::default(),
            owned: BTreeMap::new(),
            last_recovery: 0,
            out_of_step_since: None,
            recoveries: Vec::new(),
            courier: Courier::new(&map.world.land),
            senders: Senders::default(),
            successions: Successions::default(),
            router: Router::new(settings.me, settings.incarnation, &map.world.land, now),
            publisher: Publisher::new(&map.world, settings.feed, settings.incarnation),
            subscriptions: Default::default(),
            tree: Tree::new(settings.feed.fan_out),
            presence: Presence::default(),
            announced_at: now,
            reachable: Vec::new(),
            unconsulted: BTreeSet::new(),
            stopping_since: None,
            reach: Reach::default(),
            woke_at: now,
            leaders: Leaders::new(settings.me),
            stand_ins: StandIns::default(),
            renewals: Renewals::default(),
            next_word_of_takeovers: now,
            scans: Scans::new(settings.incarnation),
            survey_lookups: BTreeMap::new(),
            cut_coordinator: Coordinator::new(settings.incarnation, map.world.land.region_count()),
            cut_participant: Participant::new(settings.incarnation),
            to_front: VecDeque::new(),
            commits: VecDeque::new(),
            commit_times: Recent::default(),
            slots: Slots::new(now, settings.slot),
            effort: 0,
            agenda: Default::default(),
            long_jobs: Default::default(),
            backlog: 0,
            has_lagging_link: false,
            has_due_steps: false,
            next_tick: now,
            next_beat: now,
            counters: HostCounters::default(),
        };
        if map.founders.get(&settings.me) == Some(&settings.incarnation) {
            let land = map.world.land;
            for region in land.regions().filter(|&r| map.servers_of(r).contains(&settings.me)) {
                let genesis = Region::new(region, land).snapshot().into();
                host.replicas.found(region, map.servers_of(region), genesis);
            }
        }
        host.handle_map(now, map);
        host
    }

    /// The highest stamp that it has heard of, or found on its disk.
    pub fn clock(&self) -> Stamp {
        self.clock
    }

    /// The one source of the time of day: what most of the cluster's wall clocks say, once it has heard them.
    pub fn day_clock(&self) -> Option<DayClock> {
        self.wall_clocks.agreed()
    }

    /// When the next of the entries that were lately committed here was proposed and committed.
    pub fn poll_commit_time(&mut self) -> Option<Commit> {
        self.commit_times.pop()
    }

    /// The next thing that happened to a replica, if the host [keeps](Config::keeps_commits) those.
    pub fn poll_commit(&mut self) -> Option<Event> {
        self.commits.pop_front()
    }

    /// The directory has a new map.
    pub fn handle_map(&mut self, now: Moment, map: Arc<Map>) {
        self.advance(now);
        for (region, number) in map.history.recoveries() {
            self.last_recovery = self.last_recovery.max(number);
            self.replicas.set_last_recovery(region, number);
        }
        self.map = map;
        self.follow_map();
    }

    /// A server that isn't in this one's map has dialled it, and goes by a map with this `revision`.
    pub fn handle_unlisted(&mut self, server: ServerId, revision: u64) {
        self.replicas.handle_unlisted(server, revision);
    }

    /// A copy elsewhere that has forked from one here, if any has been met since the last call.
    pub fn poll_fork(&mut self) -> Option<meridian_replication::Fork> {
        self.replicas.poll_fork()
    }

    /// A packet has come from another server.
    pub fn handle_packet(&mut self, now: Moment, from: ServerId, packet: Bytes) {
        self.advance(now);
        let mail = self.mesh.handle_packet(from, &packet);
        if let Some((server, revision)) = self.mesh.take_unlisted() {
            self.replicas.handle_unlisted(server, revision);
        }
        if let Some(mail) = mail.and_then(|it| self.intake.admit(it)) {
            self.read_mail(mail);
        }
    }

    fn read_mail(&mut self, (from, clock, mut messages): Mail<Message>) {
        messages.retain(|message| self.may_exchange(from, message));
        self.clock = self.clock.max(clock);
        for message in messages {
            if message.is_sound(&self.map.world.land) {
                self.receive(from, clock, message);
            } else {
                tracing::warn!(server = %from, "dropped a message that makes no sense");
                self.counters.unsound_messages += 1;
            }
        }
    }

    /// A link shows something of another server, besides its packets.
    pub fn handle_link(&mut self, now: Moment, event: LinkEvent) {
        self.advance(now);
        self.mesh.handle_link(event);
        if self.mesh.has_silent() {
            self.next_tick = now;
        }
    }

    /// This write and all earlier ones are safely on disk.
    pub fn handle_saved(&mut self, now: Moment, saved: Saved) {
        self.advance(now);
        self.lateness.note_saved(now);
        self.disk_watch.note_saved(now);
        self.replicas.handle_saved(saved);
    }

    /// The host's thread has worked for so long, since it last waited.
    pub fn handle_turn_time(&mut self, took: Duration) {
        self.lateness.note_turn(took);
    }

    /// This server's front or its views have something to say.
    pub fn handle_front(&mut self, now: Moment, ToHost { clock, instruction }: ToHost) {
        self.advance(now);
        self.clock = self.clock.max(clock);
        match instruction {
            Instruction::Send(to, message) => self.send(to, Message::Host(message)),
            Instruction::ProposeSoon(to, region, batch) => {
                self.send(to, Message::Host(ForHost::ProposeSoon(region, batch, self.clock)))
            }
            Instruction::ShareUsage(to, usage) => {
                self.send(to, Message::Front(ForFront::Usage(usage)))
            }
            Instruction::Announce(presence, load) => {
                self.lateness.note_front(now, load);
                self.mesh.offer(&presence);
                (self.presence, self.announced_at) = (*presence, self.now)
            }
        }
    }

    /// How much CPU time has been `used`. Say so several times a second.
    pub fn handle_cpu_time(&mut self, now: Moment, used: CpuTime) {
        self.lateness.note_cpu_time(now, used);
    }

    /// When to call [`Host::handle_timeout`] next. It may be in the past.
    pub fn next_timeout(&self) -> Moment {
        if self.has_long_job() || self.intake.is_due() || !self.has_effort_left() {
            return self.timeouts.real_now();
        }
        let is_cutting = self.cut_participant.is_paused() || self.cut_coordinator.has_schedule();
        let next_look = is_cutting.then(|| self.timeouts.real_now() + timing::HOP / 2);
        let timeouts = [self.slots.next_timeout(), self.mesh.next_timeout(), next_look];
        timeouts.into_iter().flatten().fold(self.next_tick, Moment::min)
    }

    /// Does what is due. The wall clock may be wrong, and may jump.
    pub fn handle_timeout(&mut self, now: Moment, wall_clock: TimeOfDay) {
        self.advance(now);
        if let Some(reached) = self.wall_clocks.reached() {
            // Only here does a time of day become a stamp.
            self.stamp_clock.catch_up(Stamp(reached.correct(wall_clock, now).0), now);
            self.clock = self.clock.max(self.stamp_clock.at(now));
        }
        self.wall_clocks.note_own(now, wall_clock);
        self.renew_effort();
        self.judge_starvation();
        self.continue_long_jobs();
        if now >= self.next_tick {
            self.next_tick = now.next_beat(timing::STEP, timing::SLOT_PHASE + timing::SLOT);
            self.tick();
        }
        if self.slots.handle_timeout(now) {
            self.close_slot();
        }
    }

    /// Whether input should be handled the moment it comes, rather than a few packets at a time.
    pub fn is_hurried(&self) -> bool {
        self.slots.is_hurried(self.timeouts.real_now())
    }

    /// Whether its disk is so much slower than its peers' that its copies are to go to them.
    pub fn is_disk_crawling(&self) -> bool {
        self.verdict.sheds_copies() && self.verdict.cause() == Some(Cause::Disk)
    }

    /// The next packet to send.
    pub fn poll_packet(&mut self) -> Option<(ServerId, Bytes)> {
        self.catch_up();
        self.mesh.poll_packet(self.clock)
    }

    /// Names the servers for which over [`limits::LAGGING_PEER_BYTES`] are waiting.
    pub fn set_lagging(&mut self, mut servers: impl Iterator<Item = ServerId>) {
        self.has_lagging_link = servers.any(|it| self.reachable.contains(&it));
    }

    /// Names the servers whose links have so much on them that a heartbeat might wait for long.
    pub fn set_congested(&mut self, servers: &[ServerId]) {
        self.mesh.set_congested(servers);
        self.replicas.set_congested(servers.iter().copied());
    }

    /// The next small packet for one of those, to be sent in a way that passes all else.
    /// Call it after [`Host::poll_packet`].
    pub fn poll_express_packet(&mut self) -> Option<(ServerId, Bytes)> {
        self.mesh.poll_express_packet()
    }

    /// The next thing to write and fsync.
    pub fn poll_write(&mut self) -> Option<Write> {
        if !self.slots.may_write() {
            return None;
        }
        // The disk can be at work while entries are applied.
        let write = self.replicas.poll_write().or_else(|| {
            self.catch_up();
            self.replicas.poll_write()
        });
        let write = write.or_else(|| self.disk_watch.wants_probe().then(Write::empty))?;
        self.lateness.note_write(self.timeouts.real_now(), write.data_bytes());
        self.disk_watch.note_write(self.timeouts.real_now(), time_for_size(write.data_bytes()));
        Some(write)
    }

    /// The next thing to tell this server's front.
    pub fn poll_front(&mut self) -> Option<ToFront> {
        self.catch_up();
        self.to_front.pop_front()
    }

    /// The Raft groups, for an operator to look at.
    pub fn replicas(&self) -> &Replicas {
        &self.replicas
    }

    /// Restarts a stopped region from this server's copy, or empty if there is none, and loses
    /// whatever was committed without it. `number` is the recovery's.
    pub fn force_recovery(&mut self, region: RegionId, number: u64) -> Result<(), ForceError> {
        let genesis = Region::new(region, self.map.world.land).snapshot().into();
        self.replicas.force_recovery(region, number.try_into().unwrap_or(u32::MAX), genesis)
    }

    /// Deletes a copy that was set aside because a forced recovery chose another.
    pub fn drop_kept_copy(&mut self, copy: KeptCopy) {
        self.replicas.drop_kept_copy(copy);
    }

    /// The regions that this server owns and publishes.
    pub fn owned_regions(&self) -> impl Iterator<Item = &Region> {
        open_regions(&self.owned, &self.regions)
    }

    /// What each region has cost since this server came to own it, counted in changes. It leaves out
    /// any that can commit nothing.
    pub fn work_by_region(&self) -> impl Iterator<Item = (RegionId, u64)> {
        let running = self.owned.iter().filter(|(_, it)| !it.commit_watch.is_stuck());
        running.map(|(&region, ownership)| (region, ownership.work))
    }

    /// What has been done so far.
    pub fn counters(&self) -> HostCounters {
        HostCounters {
            lane_visits: self.courier.visits(),
            relayed_packets: self.mesh.relayed,
            sent_packets: self.mesh.sent(),
            reachable_servers: self.reachable.len(),
            clock_error_s: self.wall_clocks.error_s(),
            slow_for: self.verdict.cause(),
            round_trip: self.verdict.round_trip(),
            ..self.counters
        }
    }

    fn advance(&mut self, now: Moment) {
        // A shell reads the time once for all the input of a turn, some of which may come later.
        if now > self.timeouts.real_now() {
            self.stamp_clock.catch_up(self.clock, now);
            self.clock = self.stamp_clock.at(now);
        }
        let before = std::mem::replace(&mut self.now, self.timeouts.advance(now));
        if self.now - before > BACKED_UP {
            self.woke_at = self.now;
        }
        self.mesh.set_time(self.timeouts.real_now());
    }

    fn is_handing_over(&self) -> bool {
        self.verdict.is_handing_over(self.now)
    }

    /// A slow server that its peers call back takes its regions again, however lately it was found slow.
    fn is_giving_regions_away(&self) -> bool {
        self.is_handing_over() && self.verdict.is_slow() && !self.owned.is_empty()
    }

    fn hurry(&mut self) {
        self.slots.hurry(self.timeouts.real_now());
    }

    fn tick(&mut self) {
        let real_now = self.timeouts.real_now();
        self.lateness.note_tick(real_now);
        self.disk_watch.note_tick();
        self.timeouts.set_stretch(self.mesh.median_load(self.lateness.load(real_now)).stretch());
        self.mesh.set_partners(self.replicas.partners());
        self.mesh.tick(&self.timeouts);
        while let Some(server) = self.mesh.poll_silent() {
            self.replicas.handle_silence(server);
        }
        self.replicas.handle_timeout(self.now);
        self.close_stuck_regions();
        self.router.handle_tick(self.now);
        self.catch_up();
        self.review_unconsulted();
        self.tend_copies();
        self.scans.tidy(self.now);
        self.survey_lookups.clear();
        let is_open = |id: &RegionId| self.owned.get(id).is_some_and(|owned| owned.is_open);
        self.publisher.handle_tick(|id| self.regions.get(&id).filter(|_| is_open(&id)));
        let mut roll_calls = Vec::new();
        for (id, ownership) in self.owned.iter_mut().filter(|(_, it)| it.is_open) {
            let region = &self.regions[id];
            ownership.do_chores((self.now, real_now), self.wall_clocks.agreed(), region);
            roll_calls.extend(ownership.call_roll(&self.timeouts, region, &self.reach));
            if ownership.drafts.first().is_some() {
                self.slots.note_command(real_now, Urgency::Chore);
            }
        }
        self.senders.handle_tick(self.now);
        self.courier.handle_tick(self.now);
        self.send_handoffs();
        self.tell_of_recoveries();
        self.send_tallies();
        self.tell_of_takeovers();
        for (servers, call) in roll_calls {
            let ask = |to| self.send(to, Message::Front(ForFront::RollCall(call.clone())));
            servers.into_iter().for_each(ask);
        }
        let is_beat_due = self.now >= self.next_beat;
        if is_beat_due {
            self.next_beat = self.now + (timing::HEARTBEAT - timing::STEP / 2);
            self.beat();
        }
        if self.mesh.take_has_news() || is_beat_due {
            self.follow_peers();
        }
        self.mesh.speak();
    }

    fn beat(&mut self) {
        if self.now - self.announced_at > timing::FRONT_SILENCE {
            self.presence = Presence::default();
        }
        let load = self.lateness.load(self.timeouts.real_now());
        let misses_a_newcomer = self.misses_a_newcomer();
        let gauges = (&self.lateness, &mut self.disk_watch);
        self.verdict.review((self.now, load), gauges, &self.mesh, misses_a_newcomer);
        let health = self.health();
        let millis = |span: Duration| span.as_millis().try_into().unwrap_or(u16::MAX);
        let own = Presence {
            health,
            load,
            host_busy: self.lateness.busy(),
            cpu: self.lateness.cpu(),
            is_starved: self.lateness.is_starved(),
            write_ms: millis(self.disk_watch.write_time()),
            round_trip_ms: millis(self.verdict.round_trip()),
            sheds_copies: self.verdict.sheds_copies(),
            is_held_up: self.is_held_up(),
            has_backlog: self.agenda.take_has_backlog(),
            wall_clock: self.wall_clocks.reading(self.timeouts.real_now()),
            ..self.presence.clone()
        };
        self.choose_leaders(&own);
        self.mesh.beat(own);
        self.compare_clocks();
        self.invite_mirrors();
        self.mesh.lossy().collect::<Vec<_>>().into_iter().for_each(|server| self.mend_loss(server));
    }

    fn choose_leaders(&mut self, own: &Presence) {
        // A slow server loses touch with the others for a moment, through no fault of theirs.
        let is_counted =
            |id: &&ServerId| own.health == Health::Slow || self.reachable.binary_search(id).is_ok();
        let peers = self.map.members.keys().filter(is_counted);
        let peers = Vec::from_iter(peers.filter_map(|&id| Some((id, self.mesh.heard_from(id)?))));
        let filling = self.owned.keys().filter(|&&region| self.publisher.is_backfilling(region));
        filling.for_each(|&region| self.leaders.note_backfill(self.now, region));
        let work = self.owned.iter().map(|(&region, ownership)| (region, ownership.work));
        let choices = self.leaders.review(self.now, &self.map, (own, &peers), work);
        self.replicas.set_first_choices(choices);
    }

    /// Acts on what the other servers have said, and on which of them are there.
    fn follow_peers(&mut self) {
        let peers = self.peers();
        let reachable: Vec<_> = peers.iter().map(|(server, ..)| *server).collect();
        self.handle_reachable(&reachable);
        let me = self.settings.me;
        let fronts = peers.iter().map(|(id, _, said)| (*id, said)).chain([(me, &self.presence)]);
        let running = fronts.filter(|(_, said)| said.health > Health::Stalled);
        self.reach.note_running(self.now, running.map(|(id, _)| id));
        let is_in_reach = |id| id == me || reachable.binary_search(&id).is_ok();
        self.reach.is_majority = self.map.compare_to_half(is_in_reach).is_gt();
        self.replicas.handle_reachable(reachable.iter().copied());
        self.reachable = reachable;
        self.tell_if_out_of_step();
        self.tell_replicas_of_health(&peers);
        let linked = peers.iter().filter(|(id, hop, said)| id == hop && said.health > Health::Slow);
        // A server that has just returned is catching up on its logs.
        let is_behind = |it: &Presence| it.load >= Load::BEHIND || it.health < Health::Healthy;
        self.tree.set_forwarders(linked.map(|(id, _, said)| (*id, is_behind(said))));
        self.tell_front_of(peers);
    }

    fn health(&self) -> Health {
        if self.verdict.is_slow() { Health::Slow } else { self.presence.health }
    }

    fn compare_clocks(&mut self) {
        let was_wrong = self.wall_clocks.error_s() != 0;
        let readings = self.mesh.reachable().map(|(server, _, said)| (server, said.wall_clock));
        let own_share = match self.map.members.len() {
            1 => Ordering::Greater,
            _ => self.map.compare_to_half(|id| id == self.settings.me),
        };
        // After a forced recovery, one server may run regions with no other to ask.
        let runs_alone = self.reachable.is_empty() && self.owned_regions().next().is_some();
        let own_share = own_share.max(if runs_alone { Ordering::Equal } else { Ordering::Less });
        // While all regions wait for a missing server, so can a tie between clocks, which that server will break.
        let lacks_some = (1..self.map.members.len() - 1).contains(&self.reachable.len());
        if lacks_some && self.router.table().owners().next().is_none() {
            self.wall_clocks.wait_on();
        }
        self.wall_clocks.compare(self.timeouts.real_now(), readings, own_share);
        if let ahead_s = self.wall_clocks.error_s()
            && ahead_s != 0
            && !was_wrong
        {
            tracing::warn!(
                ahead_s,
                "this server's clock differs from most others', so tokens and caps go by theirs; set it right"
            );
        }
    }

    fn peers(&self) -> Vec<(ServerId, ServerId, Presence)> {
        self.mesh.reachable().map(|(id, hop, said)| (id, hop, said.clone())).collect()
    }

    fn tell_front_of(&mut self, reachable: Vec<(ServerId, ServerId, Presence)>) {
        let news = News::Peers(Peers {
            reachable,
            routes: self.router.table().clone(),
            host_load: self.lateness.own_load(),
            host_busy: self.lateness.busy(),
            median_load: self.mesh.median_load(self.lateness.load(self.timeouts.real_now())),
            time_of_day: self.wall_clocks.agreed(),
            stamp_clock: self.stamp_clock,
            is_slow: self.verdict.is_slow(),
            cpu: self.lateness.cpu(),
            is_starved: self.lateness.is_starved(),
        });
        self.to_front.push_back(ToFront { clock: self.clock, news });
    }

    /// Acts on all that replication and the publisher have ready.
    fn catch_up(&mut self) {
        self.tend_cuts();
        self.handle_events();
        self.follow();
        self.tend_successions();
        self.tend_routes();
        while let Some((to, message)) = self.replicas.poll_message() {
            self.send(to, Message::Host(ForHost::Replication(message)));
        }
        self.answer_mirrors();
        let changes = self.publisher.take_changes();
        self.distribute((self.settings.me, self.clock), changes);
        while let Some((to, delivery)) = self.publisher.poll_delivery() {
            self.send(to, Message::Front(ForFront::Feed(delivery)));
        }
    }

    fn answer_mirrors(&mut self) {
        for (region, mirror, wanted) in self.renewals.take_confirmed(&self.replicas) {
            if self.owned.get(&region).is_some_and(|owned| owned.is_open) {
                let region = &self.regions[&region];
                match wanted {
                    Wanted::Lease(asked_at) => self.publisher.renew_lease(mirror, region, asked_at),
                    Wanted::Echo(asked_at) => self.publisher.echo(mirror, region, asked_at),
                }
            }
        }
    }

    /// Keeps this server's own delivery, and sends the rest on. `origin` is their publisher and its clock.
    fn distribute(&mut self, origin: (ServerId, Stamp), mut bundle: Bundle) {
        let me = self.settings.me;
        for (_, own) in Vec::from_iter(bundle.0.extract_if(.., |(to, _)| *to == me)) {
            self.receive(origin.0, origin.1, Message::Front(ForFront::Feed(own)));
        }
        if origin.0 != me {
            self.counters.forwarded_deliveries += bundle.0.len() as u64;
        }
        for (to, bundle) in self.tree.split(bundle) {
            self.send(to, Message::Host(ForHost::Bundle(origin, bundle)));
        }
    }

    fn send(&mut self, to: ServerId, message: Message) {
        if to == self.settings.me {
            self.receive(to, self.clock, message)
        } else if self.may_exchange(to, &message) && !self.is_spared(to, &message) {
            self.mesh.send(to, message)
        }
    }

    fn receive(&mut self, from: ServerId, sent: Stamp, message: Message) {
        match message {
            Message::Front(message) => {
                let news = News::Message(from, sent, message);
                self.to_front.push_back(ToFront { clock: self.clock, news });
            }
            Message::Host(ForHost::Replication(message)) => {
                if message.is_electoral() {
                    self.hurry();
                }
                self.replicas.handle_message(self.now, from, message);
            }
            Message::Host(ForHost::Hurry(region, command)) => {
                self.enqueue_in_a_hurry(region, &command);
            }
            Message::Host(ForHost::Rush(region, command, quarry)) => {
                self.rush(region, command, quarry)
            }
            Message::Host(ForHost::Claims(claims)) => {
                self.router.handle_claims(self.now, from, &claims)
            }
            Message::Host(ForHost::Search(region, search)) => self.search(region, search),
            Message::Host(ForHost::Survey(survey)) => self.answer_survey(from, &survey),
            Message::Host(ForHost::CutOrder(cut, order)) => self.obey_cut_order(from, cut, order),
            Message::Host(ForHost::CutReply(reply)) => {
                self.cut_coordinator.handle_reply(self.now, from, reply)
            }
            Message::Host(ForHost::Tallies(tallies)) => self.check_tallies(tallies),
            Message::Host(ForHost::OutOfStep { last_recovery }) => {
                self.stop_until_recovered(last_recovery)
            }
            Message::Host(ForHost::Propose(region, command)) => {
                self.enqueue(region, &command, false)
            }
            Message::Host(ForHost::ProposeSoon(region, batch, since)) => {
                self.enqueue_soon(region, &batch, since)
            }
            Message::Host(ForHost::PassOn(region, commands)) => {
                self.enqueue(region, &commands, true)
            }
            Message::Host(ForHost::Bundle(origin, bundle)) => self.distribute(origin, bundle),
            Message::Host(ForHost::RollCall(answer)) => {
                if let Some(ownership) = self.owned.get_mut(&answer.region) {
                    ownership.expiry.handle_answer(self.now, from, answer);
                }
            }
            Message::Host(ForHost::Feed(request)) => self.serve_mirror(from, request),
        }
    }

    fn would_feed(&self, server: ServerId) -> bool {
        !self.replicas.is_relieved(server) && !self.is_giving_regions_away()
    }

    fn invite_mirrors(&mut self) {
        let servers = self.reachable.iter().copied().chain([self.settings.me]);
        let welcome = Vec::from_iter(servers.filter(|&it| self.would_feed(it)));
        for server in self.publisher.invitations(self.now, welcome.into_iter()) {
            self.send(server, Message::Front(ForFront::Invitation));
        }
    }

    fn serve_mirror(&mut self, server: ServerId, request: ToPublisher) {
        match request {
            ToPublisher::Subscribe { subscription, revision, interest } => {
                self.take_subscription(server, (subscription, revision, interest))
            }
            ToPublisher::Renew { regions, asked_at } => {
                for region in regions {
                    if self.owned.get(&region).is_some_and(|owned| owned.is_open) {
                        let request = (server, Wanted::Lease(asked_at));
                        self.renewals.add(self.now, region, request, &mut self.replicas);
                        if self.renewals.is_first(self.now, region, server) {
                            // A heartbeat and its answer each wait for a packet, which an entry provides.
                            self.replicas.send_probe(region);
                            self.enqueue_in_a_hurry(region, &[]);
                        }
                    }
                }
            }
            ToPublisher::Echo { regions, asked_at } => {
                for region in regions {
                    if self.owned.get(&region).is_some_and(|owned| owned.is_open) {
                        let request = (server, Wanted::Echo(asked_at));
                        self.renewals.add(self.now, region, request, &mut self.replicas);
                        self.replicas.rush_probe(region);
                    }
                }
            }
            ToPublisher::Rewind { stream, number, rewinds } => {
                self.counters.feed_rewinds += 1;
                self.publisher.rewind(server, stream, number, rewinds);
            }
            ToPublisher::Grant { shared_by } => self.publisher.grant(server, shared_by),
            ToPublisher::FedBy(stints) => self.publisher.note_feeders(stints),
            ToPublisher::Vouch(stints) => self.publisher.vouch(server, stints, |region, stint| {
                self.regions.get(&region)?.end_of_stint(stint, self.replicas.copy_of(region)?)
            }),
            ToPublisher::Ask(asks) => {
                for (region, ask) in asks {
                    let is_open = self.owned.get(&region).is_some_and(|owned| owned.is_open);
                    self.clock = self.clock.max(ask.past);
                    if is_open && self.publisher.ask(server, &self.regions[&region], ask) {
                        self.enqueue(region, &[], false);
                    }
                }
            }
        }
    }
}

/// Stamps stay ahead of every wall clock if one was once too fast, or if all are now too slow.
fn newest_stamp(stored: &Stored) -> Stamp {
    let stamps = stored.copies().map(|(snapshot, entries)| {
        entries.fold(Region::stamp_of(snapshot), |stamp, entry| Entry::stamp_after(stamp, entry))
    });
    stamps.max().unwrap_or_default()
}

fn open_regions<'a>(
    owned: &'a BTreeMap<RegionId, Ownership>,
    regions: &'a HashMap<RegionId, Region>,
) -> impl Iterator<Item = &'a Region> {
    owned.iter().filter(|(_, ownership)| ownership.is_open).map(|(id, _)| &regions[id])
}
