//! All of one server's replicas, behind one sans-IO face.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use bytes::Bytes;
use meridian_world::{Moment, RegionId, ServerId};

use crate::{
    Config, Counters, ForceError, ForgottenRestart, Fork, Health, KeptCopy, Message, Probe, Saved,
    Seat, Status, Stored, Write,
    context::{Context, Quota},
    domains::Domains,
    entry::Payload,
    kept::KeptCopies,
    log::Log,
    message::Body,
    parts::Downloads,
    record::Header,
    replica::Replica,
    voters::ReplicaId,
};

/// What happened to a region on this server. Each region's events must be handled in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Replace the region's state with this.
    Restored {
        /// Which region.
        region: RegionId,
        /// The genesis, or what some replica gave to [`Replicas::handle_snapshot`].
        state: Bytes,
    },
    /// Apply this entry. It is on a majority's disks, and will never be taken back.
    Committed {
        /// Which region.
        region: RegionId,
        /// What some leader gave to [`Replicas::propose`].
        entry: Bytes,
    },
    /// Call [`Replicas::handle_snapshot`], before acting on any later event of the region.
    WantSnapshot {
        /// Which region.
        region: RegionId,
    },
    /// This server leads, and has been given everything committed in earlier terms.
    Leading {
        /// Which region.
        region: RegionId,
        /// The last leader passed its leadership on, and didn't fail.
        was_handed_over: bool,
        /// 0 until the region's first forced recovery, and higher after each. Its upper 32 bits are
        /// at least the number of the order for it.
        lineage: u64,
    },
    /// It no longer does. What it proposed may yet be committed, or never be.
    Deposed {
        /// Which region.
        region: RegionId,
    },
    /// Its copy is gone: drop the region's state.
    Removed {
        /// Which region.
        region: RegionId,
    },
}

impl Event {
    pub(crate) fn region(&self) -> RegionId {
        let (Self::Restored { region, .. }
        | Self::Committed { region, .. }
        | Self::WantSnapshot { region }
        | Self::Leading { region, .. }
        | Self::Deposed { region }
        | Self::Removed { region }) = self;
        *region
    }
}

/// Why an entry wasn't taken. It will never be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// Find the leader.
    #[error("this server doesn't lead the region")]
    NotLeader,
    /// Try again shortly.
    #[error("too much is waiting for the disks")]
    Full,
    /// Try again shortly, unless deposed meanwhile.
    #[error("leadership is being handed over")]
    Transferring,
    /// Try again shortly.
    #[error("the voters are being changed")]
    ChangingVoters,
    /// Try again once there is a new map, unless deposed meanwhile.
    #[error("this server's map is too old to say which servers may fail together")]
    OldMap,
}

/// All of one server's Raft groups. The same seed and calls give the same output.
pub struct Replicas {
    replicas: BTreeMap<RegionId, Replica>,
    /// For regions that have no replica here, in case they get one.
    placements: BTreeMap<RegionId, Vec<ServerId>>,
    context: Context,
    downloads: Downloads,
    last_call: Moment,
    next_quotas: Moment,
    has_vacated: bool,
}

impl Replicas {
    /// Takes up what the disk held, with no vote in anything. The first events replay it.
    ///
    /// Give it the servers and every region's placement before the first [`Self::handle_timeout`].
    pub fn new(config: Config, mut stored: Stored, now: Moment) -> Self {
        let mut context = Context::new(config);
        context.kept = KeptCopies::take_from(&mut stored);
        context.is_vouched_for = stored.is_vouched_for;
        let restart =
            |(region, (header, log))| (region, Replica::new(&mut context, region, header, log));
        let mut replicas = BTreeMap::from_iter(stored.regions.into_iter().map(restart));
        for seat in stored.seats {
            if let Some(replica) = replicas.get_mut(&seat.region()) {
                replica.hold_seat(seat);
            }
        }
        Self {
            replicas,
            placements: BTreeMap::new(),
            context,
            downloads: Downloads::default(),
            last_call: now,
            next_quotas: Moment(0),
            has_vacated: false,
        }
    }

    /// Starts a new region on `servers`, each of which must be given the same arguments.
    ///
    /// Only a process chosen when the world was created may call this: any later one with an
    /// empty disk has lost its data. Does nothing unless this server is among `servers`, or if
    /// it has already heard of the region's log.
    pub fn found(&mut self, region: RegionId, servers: &[ServerId], genesis: Bytes) {
        if servers.contains(&self.context.config.me) {
            let (replica, context) = self.replica_or_blank(region);
            replica.found(context, servers, genesis);
        }
    }

    /// Says where the region's replicas belong. Its leader moves them there, and hands over to
    /// the first server once that one is keeping up.
    pub fn set_placement(&mut self, region: RegionId, servers: &[ServerId]) {
        if servers.contains(&self.context.config.me) || self.replicas.contains_key(&region) {
            self.replica_or_blank(region).0.set_placement(servers);
        } else {
            self.placements.insert(region, servers.into());
        }
    }

    /// Names every server in the cluster. A region with a member that has no copy restarts only
    /// after hearing from them all, since nothing else can show whether the other disks are old.
    pub fn set_servers(&mut self, servers: impl IntoIterator<Item = ServerId>) {
        self.context.servers = servers.into_iter().collect();
    }

    /// Names each server's failure domain. No commit rests on one domain, if the voters have two.
    pub fn set_domains<'a>(&mut self, domains: impl IntoIterator<Item = (ServerId, &'a str)>) {
        self.context.roster.domains = Domains::new(domains);
    }

    /// Gives the revision of the map that the servers and placements are from. While any server is
    /// known to have had a newer one, no region gives up a copy on this map's word.
    pub fn set_map_revision(&mut self, revision: u64) {
        self.context.roster.set_revision(revision);
    }

    /// Names the servers that the map wants no copies on. Such a server loses its votes if it is silent.
    pub fn set_off_duty(&mut self, servers: impl IntoIterator<Item = ServerId>) {
        self.context.roster.off_duty = servers.into_iter().collect();
    }

    /// Names the servers that can be reached now, any of which could take a region's second copy.
    pub fn handle_reachable(&mut self, servers: impl IntoIterator<Item = ServerId>) {
        let Context { roster, now, .. } = &mut self.context;
        servers.into_iter().for_each(|server| roster.note_reachable(*now, server));
    }

    /// Learns of a server that isn't in the map, and of the revision of that server's own map. If
    /// that is newer, this disk may be an old one, and what it has restarted alone must stop.
    pub fn handle_unlisted(&mut self, server: ServerId, revision: u64) {
        self.context.roster.note_unlisted(server, revision);
        if self.context.roster.unlisted_newcomer().is_some() {
            self.suspend_provisional_leaders();
        }
    }

    /// A server that has joined the cluster since this server's map was made, and has spoken to it.
    pub fn unlisted_newcomer(&self) -> Option<ServerId> {
        self.context.roster.unlisted_newcomer()
    }

    /// The servers that haven't yet said whether they hold more of some region that this server has
    /// restarted alone. Its regions may be of a false history, which must not reach those servers.
    pub fn unconsulted_servers(&self) -> BTreeSet<ServerId> {
        let leaders = self.replicas.values().filter(|it| it.leader(&self.context).is_some());
        leaders.flat_map(|replica| replica.unconsulted(&self.context)).collect()
    }

    /// Tells the leaders that this server is about to stop. Each drops any voter that is silent, so
    /// that its region can go on as soon as this server is back.
    pub fn prepare_to_stop(&mut self) {
        self.context.roster.own.is_stopping = true;
    }

    /// Gives up every vote, just before an orderly stop. The next process can take them up again,
    /// if it is [given the result](Stored::with_seats), and this one has first [saved all](Self::has_saved_all).
    ///
    /// From now on it takes no part. If it rejoined, its leaders would drop the very voters that it has left seats for.
    pub fn vacate(&mut self) -> Vec<Seat> {
        self.has_vacated = true;
        self.replicas.values_mut().filter_map(|it| it.vacate(&mut self.context)).collect()
    }

    /// Whether no write is waiting for the disk.
    pub fn has_saved_all(&self) -> bool {
        self.context.writes.are_all_saved()
    }

    /// Names some regions' first choices of leader, in order. Those of the placement come after them.
    pub fn set_first_choices(&mut self, choices: impl IntoIterator<Item = (RegionId, ServerId)>) {
        self.context.first_choices = choices.into_iter().collect();
    }

    /// Says who is well. If this server has become slow, it hands over all that it leads to those that aren't.
    pub fn set_health(&mut self, health: Health) {
        let cx = &mut self.context;
        cx.slow_together.follow(cx.now, &health);
        let was_slow = std::mem::replace(&mut cx.health, health).slow.contains(&cx.config.me);
        if !was_slow && cx.health.slow.contains(&cx.config.me) {
            // Its next heartbeat may be seconds away, and behind an entry that takes longer still.
            self.replicas.values_mut().for_each(|replica| replica.hand_over_now(cx));
        }
    }

    /// Whether `server` is one of [several that are slow](Health::slow_together), and is being sent as little as possible.
    pub fn is_relieved(&self, server: ServerId) -> bool {
        self.context.slow_together.relieves(self.context.now, server)
    }

    /// Whether a region of this server's is on its way from slow voters to a better placement.
    pub fn is_held_up(&self) -> bool {
        self.replicas.values().any(|replica| replica.is_held_up(&self.context))
    }

    /// Names the servers whose links are so full that only [urgent](Message::is_urgent) messages get
    /// through in time.
    pub fn set_congested(&mut self, servers: impl IntoIterator<Item = ServerId>) {
        self.context.congested = servers.into_iter().collect();
    }

    /// The process on `server` has died or fallen silent. The regions that it led elect other leaders at once.
    pub fn handle_silence(&mut self, server: ServerId) {
        self.replicas.values_mut().for_each(|it| it.handle_silence(&self.context, server));
    }

    /// The servers that lead a region which this one follows, or follow one that it leads. Some come twice.
    pub fn partners(&self) -> impl Iterator<Item = ServerId> {
        self.replicas.values().flat_map(|replica| replica.watched_servers(&self.context))
    }

    /// Appends `entry` to the region's log. [`Event::Committed`] follows, unless deposed first.
    pub fn propose(&mut self, region: RegionId, entry: Bytes) -> Result<(), ProposeError> {
        let replica = self.replicas.get_mut(&region).ok_or(ProposeError::NotLeader)?;
        replica.propose(&mut self.context, entry)
    }

    /// Restarts a stopped region from this server's copy alone, **losing** whatever was committed
    /// without it. [`Status::obstacle`] says who is missing. If they return, their copies are
    /// set aside. Of the servers that can hear each other, only the best placed accepts.
    ///
    /// `order` must be higher than that of any earlier forced recovery of the region. If there is
    /// no copy here, the region starts from `genesis`.
    pub fn force_recovery(
        &mut self,
        region: RegionId,
        order: u32,
        genesis: Bytes,
    ) -> Result<(), ForceError> {
        let (replica, context) = self.replica_or_blank(region);
        replica.force_recovery(context, order, genesis)
    }

    /// Has the region's leader count it as stopped, for as long as it leads, so that recovery can be
    /// forced here. The caller proposes nothing more.
    pub fn halt(&mut self, region: RegionId) {
        self.replicas.entry(region).and_modify(Replica::halt);
    }

    /// Says that a recovery of the region has been forced, or is about to be, by the `order` with
    /// this number. A copy from before it takes no more part, unless recovery is forced on it again.
    pub fn set_last_recovery(&mut self, region: RegionId, order: u32) {
        let last = self.context.last_recoveries.entry(region).or_default();
        if order > *last {
            *last = order;
            if let Some(replica) = self.replicas.get_mut(&region) {
                replica.stop_if_passed_over(&mut self.context);
            }
        }
    }

    /// The copies on this disk that forced recoveries have passed over.
    pub fn kept_copies(&self) -> impl Iterator<Item = KeptCopy> {
        self.context.kept.iter()
    }

    /// Deletes one of those for good.
    pub fn drop_kept_copy(&mut self, copy: KeptCopy) {
        self.context.kept.discard(&mut self.context.writes, copy);
    }

    /// A copy elsewhere that has forked from one here, if any has been met. Neither harms the
    /// other, but the shell should have one of the two servers stop.
    pub fn fork(&self) -> Option<Fork> {
        self.context.fork
    }

    /// Takes that fork, so that the next can be seen.
    pub fn poll_fork(&mut self) -> Option<Fork> {
        self.context.fork.take()
    }

    /// Why this disk may be from a test, if that has been found. The region stays stopped, and the
    /// shell should stop the server and ask an operator.
    pub fn forgotten_restart(&self) -> Option<ForgottenRestart> {
        self.context.forgotten_restart
    }

    /// Takes a message from the server `from`.
    pub fn handle_message(&mut self, now: Moment, from: ServerId, message: Message) {
        self.advance_clock(now);
        let is_astray =
            message.from.server() != from || message.to.server() != self.context.config.me;
        if is_astray || self.has_vacated {
            return;
        }
        self.context.roster.note_message(self.context.now, from, message.sender);
        let Some(message) = self.reassemble(message) else { return };
        if let Some(replica) = self.replicas.get_mut(&message.region) {
            let old_disks_found = self.context.counters.old_disks_found;
            replica.handle_message(&mut self.context, message);
            if self.context.counters.old_disks_found > old_disks_found {
                // The other regions on this disk are just as old.
                self.replicas.values_mut().for_each(Replica::forget_witnesses);
                self.suspend_provisional_leaders();
            }
        } else if matches!(message.body, Body::Ask(_) | Body::Fence(_)) {
            // That this disk holds nothing is an answer too.
            let (replica, context) = self.replica_or_blank(message.region);
            replica.handle_message(context, message);
        }
    }

    /// Learns that a write and all before it are fsynced, and sends what waited for that.
    pub fn handle_saved(&mut self, saved: Saved) {
        let write = saved.last_write();
        while let Some(region) = self.context.writes.pop_saved(write) {
            if let Some(replica) = self.replicas.get_mut(&region) {
                replica.handle_saved(&mut self.context, write);
            }
        }
        let Some(room) = saved.room.filter(|_| !self.has_vacated) else { return };
        self.context.backlog_room_bytes = room.backlog_bytes;
        for region in room.overdue {
            let (replica, context) = self.replica_or_blank(region);
            replica.save_afresh(context);
        }
    }

    /// Keeps time. Call it several times a heartbeat; every 20 ms is good.
    pub fn handle_timeout(&mut self, now: Moment) {
        self.advance_clock(now);
        if self.has_vacated {
            return;
        }
        if self.context.now >= self.next_quotas {
            self.next_quotas = self.context.now + self.context.config.heartbeat;
            self.context.transfers = Quota::for_replicas(self.replicas.len());
            self.context.enrolments = Quota::for_replicas(self.replicas.len());
        }
        self.context.uploads.handle_timeout(self.context.now);
        self.downloads.handle_timeout(self.context.now);
        self.context.catch_up.handle_tick(self.context.now);
        while let Some(region) = self.context.catch_up.poll_region() {
            self.replicas.entry(region).and_modify(|it| it.continue_catch_up(&mut self.context));
        }
        for replica in self.replicas.values_mut() {
            replica.handle_timeout(&mut self.context);
        }
    }

    /// The region's state has shrunk, so its next commit is to ask for a snapshot.
    pub fn hasten_snapshot(&mut self, region: RegionId) {
        self.replicas.get_mut(&region).into_iter().for_each(Replica::hasten_snapshot);
    }

    /// Says how much of the region's state is its journal, before each snapshot and after each
    /// [`Event::Restored`]. That part is cheap to copy, so it earns the log little room to grow.
    pub fn set_journal_bytes(&mut self, region: RegionId, bytes: usize) {
        self.replicas.entry(region).and_modify(|replica| replica.set_journal_bytes(bytes));
    }

    /// Answers [`Event::WantSnapshot`] with the state after the events before it.
    pub fn handle_snapshot(&mut self, region: RegionId, state: Bytes) {
        // A caller that is behind with its events may be answering a copy that has since been deleted.
        if self.context.events.of(region).any(|it| matches!(it, Event::WantSnapshot { .. })) {
            return;
        }
        if let Some(replica) = self.replicas.get_mut(&region) {
            replica.handle_snapshot(&mut self.context, state);
        }
    }

    /// The next message, and the server to send it to.
    pub fn poll_message(&mut self) -> Option<(ServerId, Message)> {
        let Context { messages, uploads, now, .. } = &mut self.context;
        let whole = iter::from_fn(|| messages.pop_front()).find_map(|it| uploads.divert(*now, it));
        whole.or_else(|| uploads.poll()).map(|message| (message.to.server(), message))
    }

    /// All that has become worth saving since the last call.
    pub fn poll_write(&mut self) -> Option<Write> {
        self.context.writes.poll()
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        let region = self.regions_with_events().next()?;
        self.poll_event_of(region)
    }

    /// The regions that have events, from the one that has waited longest.
    pub fn regions_with_events(&self) -> impl Iterator<Item = RegionId> {
        self.context.events.regions()
    }

    /// The next event of one region.
    pub fn poll_event_of(&mut self, region: RegionId) -> Option<Event> {
        self.context.events.pop(region)
    }

    /// Begins to make sure that this server leads the region, and that no other does just now.
    pub fn probe(&mut self, region: RegionId) -> Option<Probe> {
        Some(self.replicas.get_mut(&region)?.probe(&mut self.context))
    }

    /// Sends the region's newest probe now, and not at the next tick.
    pub fn send_probe(&mut self, region: RegionId) {
        if let Some(replica) = self.replicas.get_mut(&region).filter(|_| !self.has_vacated) {
            replica.send_probe(&mut self.context);
        }
    }

    /// Sends it in messages that need no entry to carry them.
    pub fn rush_probe(&mut self, region: RegionId) {
        if let Some(replica) = self.replicas.get(&region).filter(|_| !self.has_vacated) {
            replica.rush_probe(&mut self.context);
        }
    }

    /// Whether this server leads the region, and no later leader had been elected when it drew `probe`.
    pub fn is_confirmed(&self, region: RegionId, probe: Probe) -> bool {
        // A caller that has yet to hear of an interruption lacks what was committed during it.
        self.replicas.get(&region).is_some_and(|replica| replica.is_confirmed(probe))
            && !self.context.events.of(region).any(|it| matches!(it, Event::Deposed { .. }))
    }

    /// Whether this server leads the region, and has lately heard from a majority. That proves nothing.
    pub fn is_in_touch(&self, region: RegionId) -> bool {
        self.replicas.get(&region).is_some_and(|replica| replica.is_in_touch(&self.context))
    }

    /// The region's leader, if this server has a replica that heard from one lately.
    pub fn leader(&self, region: RegionId) -> Option<ServerId> {
        self.replicas.get(&region)?.leader(&self.context).map(ReplicaId::server)
    }

    /// Every region that this server holds or should hold.
    pub fn status(&self) -> impl Iterator<Item = Status> {
        self.replicas.values().filter_map(|replica| replica.status(&self.context))
    }

    /// The number of the last forced recovery that this server's log of `region` has been through, or 0.
    pub fn lineage_number(&self, region: RegionId) -> u32 {
        self.replicas.get(&region).map_or(0, Replica::lineage_number)
    }

    /// This server's snapshot of `region`, and the data of each entry after that, whether or not it is committed.
    pub fn copy_of(&self, region: RegionId) -> Option<(&[u8], impl Iterator<Item = &[u8]>)> {
        let log = self.replicas.get(&region)?.log();
        let snapshot = log.latest_snapshot()?;
        let data = log.after(snapshot.position.index).filter_map(|entry| match &entry.payload {
            Payload::Data(data) => Some(&data[..]),
            Payload::Opening | Payload::Voters(_) => None,
        });
        Some((&snapshot.state, data))
    }

    /// How often the rare paths were taken.
    pub fn counters(&self) -> Counters {
        self.context.counters
    }

    #[cfg(test)]
    pub(crate) fn log(&self, region: RegionId) -> &Log {
        self.replicas[&region].log()
    }

    /// A stalled process heard nobody because it wasn't listening, so a stall counts for little.
    fn advance_clock(&mut self, now: Moment) {
        let elapsed = (now - self.last_call).min(self.context.config.heartbeat);
        self.context.now = self.context.now + elapsed;
        self.last_call = self.last_call.max(now);
    }

    /// Deals with the parts of snapshots, and returns any whole message that a replica should have.
    fn reassemble(&mut self, message: Message) -> Option<Message> {
        let Context { now, uploads, messages, roster, .. } = &mut self.context;
        let Message { region, from, to, .. } = message;
        match message.body {
            Body::PartReceipt(receipt) => {
                uploads.handle_receipt(*now, from.server(), receipt);
                None
            }
            Body::SnapshotPart(part) => {
                let (receipt, whole) = self.downloads.handle_part(*now, region, from, part);
                let (sender, body) = (roster.own, Body::PartReceipt(receipt));
                messages.push_back(Message { from: to, to: from, sender, body, ..message });
                whole.map(|raft| Message { body: Body::Raft(raft), ..message })
            }
            _ => Some(message),
        }
    }

    fn suspend_provisional_leaders(&mut self) {
        self.replicas.values_mut().for_each(|it| it.suspend_if_provisional(&mut self.context));
    }

    fn replica_or_blank(&mut self, region: RegionId) -> (&mut Replica, &mut Context) {
        let blank = || {
            let mut replica =
                Replica::new(&mut self.context, region, Header::default(), Log::default());
            replica.set_placement(&self.placements.remove(&region).unwrap_or_default());
            replica
        };
        (self.replicas.entry(region).or_insert_with(blank), &mut self.context)
    }
}
