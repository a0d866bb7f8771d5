//! The sending end: each committed change goes to the servers that it reaches, and to no other.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meridian_region::{Entry, Region, Stint};
use meridian_world::{Backoff, Bounds, HashMap, Land, Moment, RegionId, ServerId, Stamp, World};

use crate::{
    Ask, Bundle, Config, Delivery, Edition, Interest, Takeover,
    audience::Audience,
    interest::Ruler,
    message::{PageKind, short_name},
    snapshots::Snapshots,
    subscriber::Subscriber,
    turns::Turns,
    witnesses::Feeders,
};

/// So many slices take up to half of a tick, which leaves the rest for commits and heartbeats.
const SLICES_A_TICK: usize = 8;

/// A mirror whose deliveries go by the tree is sent one directly after so many ticks, which shows any loss.
const TICKS_BY_TREE: u64 = 5;

/// The feeds of all the regions that one server owns.
#[derive(Debug)]
pub struct Publisher {
    config: Config,
    land: Land,
    ruler: Ruler,
    next_stream: u64,
    subscribers: Vec<Subscriber>,
    invited: BTreeMap<ServerId, Backoff>,
    audiences: HashMap<RegionId, Audience>,
    asks: BTreeMap<RegionId, BTreeMap<ServerId, Ask>>,
    /// Subscribers that are owed a delivery.
    owed: BTreeSet<ServerId>,
    /// Those that are owed one for some changes, which other servers may pass on.
    owed_changes: BTreeSet<ServerId>,
    /// Those whose last deliveries went by the tree, each with the tick since which they have.
    by_tree: BTreeMap<ServerId, u64>,
    snapshots: Snapshots,
    turns: Turns,
    /// Those of this server's own mirror.
    feeders: Feeders,
    ticks: u64,
}

impl Publisher {
    /// `seed` is random for each process.
    pub fn new(world: &World, config: Config, seed: u64) -> Self {
        let (land, ruler) = (world.land, Ruler::new(world.threshold));
        Self {
            config,
            land,
            ruler,
            next_stream: short_name(seed),
            subscribers: Vec::new(),
            invited: BTreeMap::new(),
            audiences: HashMap::default(),
            asks: BTreeMap::new(),
            owed: BTreeSet::new(),
            owed_changes: BTreeSet::new(),
            by_tree: BTreeMap::new(),
            snapshots: Snapshots::new(land, ruler, config.slice_bytes),
            turns: Turns::default(),
            feeders: Feeders::default(),
            ticks: 0,
        }
    }

    /// Starts or revises `server`'s subscription to the regions that this server owns. Returns about how much
    /// [effort](Region::take_effort) that took.
    pub fn subscribe<'a>(
        &mut self,
        server: ServerId,
        (subscription, revision, interest): (u64, u64, Interest),
        owned: impl Iterator<Item = &'a Region>,
    ) -> usize {
        let allowance_bytes = self.snapshots.allowance_bytes();
        let known = find(&mut self.subscribers, server);
        match known.and_then(|them| Some((them.revision_of(subscription)?, them))) {
            Some((old, _)) if old >= revision => {}
            // The mirror asks until it is answered.
            _ if !self.snapshots.can_afford_more() => return 0,
            Some((_, same)) => {
                same.revise((revision, interest), owned, &mut self.snapshots);
                self.audiences.clear();
            }
            None => {
                self.unsubscribe(server);
                self.next_stream = self.next_stream.wrapping_add(1);
                let next = Delivery::first(subscription, self.next_stream, revision);
                let mut new = Subscriber::new(server, interest, next);
                owned.for_each(|region| new.send_snapshot(region, &mut self.snapshots));
                let at = self.subscribers.partition_point(|other| other.server() < server);
                self.subscribers.insert(at, new);
            }
        }
        self.owed.insert(server);
        (allowance_bytes - self.snapshots.allowance_bytes()) as usize
    }

    /// Takes a [`Grant`](crate::ToPublisher::Grant), which is served at the next tick.
    pub fn grant(&mut self, server: ServerId, shared_by: u32) {
        let bytes = self.config.slice_bytes / shared_by.max(1) as usize;
        find(&mut self.subscribers, server).into_iter().for_each(|them| them.grant(bytes));
    }

    /// Takes a [`Rewind`](crate::ToPublisher::Rewind). If that delivery is no longer kept, the
    /// stream gets a new name, which has the mirror subscribe afresh.
    pub fn rewind(&mut self, server: ServerId, stream: u64, number: u64, rewinds: u32) {
        let new_name = || {
            self.next_stream = self.next_stream.wrapping_add(1);
            self.next_stream
        };
        let them = find(&mut self.subscribers, server);
        if them.is_some_and(|them| them.rewind((stream, number, rewinds), new_name)) {
            self.owed.insert(server);
        }
    }

    /// Those of these `servers` that are to be [invited](crate::Mirror::handle_invitation) now. A mirror can't tell a
    /// publisher that has dropped it from one that has nothing to say.
    pub fn invitations(
        &mut self,
        now: Moment,
        servers: impl Iterator<Item = ServerId>,
    ) -> Vec<ServerId> {
        let (mut old, mut due) = (std::mem::take(&mut self.invited), Vec::new());
        for server in servers.filter(|&it| find(&mut self.subscribers, it).is_none()) {
            let mut backoff = old.remove(&server).unwrap_or_default();
            due.extend(backoff.take_turn(now).then_some(server));
            self.invited.insert(server, backoff);
        }
        due
    }

    /// Stops feeding `server`, which is told nothing. It must be invited back.
    pub fn unsubscribe(&mut self, server: ServerId) {
        self.subscribers.retain(|subscriber| subscriber.server() != server);
        self.audiences.clear();
    }

    /// This server has become `region`'s owner, and has committed its `first` entry there. The
    /// caller is to apply and publish that one next.
    ///
    /// The `inherited` entries come before it, and are applied here. The last owner may have
    /// published some of them, and each mirror takes those that it has missed.
    pub fn open(&mut self, region: &mut Region, lineage: u64, inherited: &[Bytes], first: &[u8]) {
        let (id, from) = (region.id(), region.stamp());
        let until = inherited.iter().fold(from, |stamp, entry| Entry::stamp_after(stamp, entry));
        let (stamp, takeover) =
            (Entry::stamp_after(until, first), Takeover { from, until, lineage });
        self.snapshots.forget(id);
        self.audiences.remove(&id);
        self.subscribers.iter_mut().for_each(|them| them.send_takeover(id, stamp, takeover));
        self.owe_all();
        for entry in inherited {
            let mut edition = self.edition(id);
            region.apply(entry, &mut edition);
            let reached = edition.finish();
            self.send_events(region, reached, PageKind::Replayed);
        }
    }

    /// Sends more of the slices that are owed. `open` finds a region, if it is still open here.
    pub fn handle_tick<'a>(&mut self, open: impl Fn(RegionId) -> Option<&'a Region>) {
        self.ticks += 1;
        self.snapshots.handle_tick();
        let unchecked =
            self.by_tree.iter().filter(|(_, since)| self.ticks - **since >= TICKS_BY_TREE);
        self.owed.extend(unchecked.map(|(server, _)| server));
        let favoured = self.turns.favoured(&self.subscribers).and_then(&open);
        let mut sent_bytes = 0;
        if let Some(region) = favoured {
            self.send_slices(|id| (id == region.id()).then_some(region), &mut sent_bytes);
        }
        let is_other = |id| favoured.is_none_or(|it| it.id() != id);
        self.send_slices(|id| open(id).filter(|_| is_other(id)), &mut sent_bytes);
        self.turns.note_sent(sent_bytes);
    }

    /// Spends grants on the regions that are `open`, and adds to the `sent_bytes` of this tick.
    fn send_slices<'a>(
        &mut self,
        open: impl Fn(RegionId) -> Option<&'a Region>,
        sent_bytes: &mut usize,
    ) {
        *sent_bytes += self.send_shared_slices(&open);
        for them in &mut self.subscribers {
            let Some(bytes) = them.backfill(self.ruler, &open) else { continue };
            self.audiences.clear();
            self.owed.insert(them.server());
            *sent_bytes += bytes;
            if *sent_bytes > SLICES_A_TICK * self.config.slice_bytes {
                break;
            }
        }
    }

    /// Tells whether a group in `region` would come into some mirror's reach, if it went from one bounds to another.
    pub fn newly_reaches(&mut self, region: RegionId) -> impl Fn([Bounds; 2]) -> bool {
        let new = || Audience::new(&self.land, region, &self.subscribers);
        let audience = &*self.audiences.entry(region).or_insert_with(new);
        let all = (self.ruler, &self.subscribers[..]);
        move |bounds| audience.reached(all, bounds.map(Some)).any(|it| it == [false, true])
    }

    /// Whether some mirror has yet to be told much of `region`. Another owner would have to begin that again.
    pub fn is_backfilling(&self, region: RegionId) -> bool {
        self.subscribers.iter().any(|them| them.is_backfilling(region))
    }

    /// Tells every mirror how far it has come, so that the next owner can carry on from there.
    pub fn sign_off(&mut self, region: &Region) {
        self.tell_all(region, PageKind::Changes);
    }

    /// Answers `server`'s [`Renew`](crate::ToPublisher::Renew) for an open region. The caller must be sure
    /// that the region has had no other owner since the request came.
    pub fn renew_lease(&mut self, server: ServerId, region: &Region, asked_at: Moment) {
        self.tell(server, region, PageKind::Lease { asked_at });
    }

    /// Answers `server`'s [`Echo`](crate::ToPublisher::Echo), on the same condition.
    pub fn echo(&mut self, server: ServerId, region: &Region, asked_at: Moment) {
        self.tell(server, region, PageKind::Echo { asked_at });
    }

    /// Takes a [`FedBy`](crate::ToPublisher::FedBy).
    pub fn note_feeders(&mut self, stints: Vec<(RegionId, Stint)>) {
        for (region, stint) in stints {
            self.feeders.add(region, stint);
        }
    }

    /// Answers `server`'s [`Vouch`](crate::ToPublisher::Vouch). `stored` says how far this server's own copy of a log has a stint.
    pub fn vouch(
        &mut self,
        server: ServerId,
        stints: Vec<(RegionId, Stint)>,
        stored: impl Fn(RegionId, Stint) -> Option<Stamp>,
    ) {
        let Some(them) = find(&mut self.subscribers, server) else { return };
        for (region, stint) in stints {
            let fed = self.feeders.has(region, stint).then_some(Stamp(u64::MAX));
            if let Some(until) = fed.or_else(|| stored(region, stint)) {
                them.vouch_for(region, stint, until);
                self.owed.insert(server);
            }
        }
    }

    fn tell(&mut self, server: ServerId, region: &Region, kind: PageKind) {
        if let Some(them) = find(&mut self.subscribers, server) {
            them.send_events(region, kind);
            self.owed.insert(server);
        }
    }

    /// This server is no longer `region`'s owner.
    pub fn close(&mut self, region: &Region) {
        self.asks.remove(&region.id());
        self.snapshots.forget(region.id());
        self.audiences.remove(&region.id());
        self.tell_all(region, PageKind::Resigned);
    }

    /// Starts on the events of one committed entry of an open region.
    pub fn edition(&mut self, region: RegionId) -> Edition<'_> {
        let new = || Audience::new(&self.land, region, &self.subscribers);
        let audience = self.audiences.entry(region).or_insert_with(new);
        if !audience.has_cohort() {
            self.snapshots.cohorts().remove(&region);
        }
        Edition::new(
            (self.ruler, self.config.early_bytes),
            (audience, &mut self.subscribers),
            self.snapshots.listeners(region),
        )
    }

    /// Turns the events of an edition into pages. `reached` is what [`Edition::finish`] returned.
    pub fn publish(&mut self, region: &Region, reached: usize) {
        self.send_events(region, reached, PageKind::Changes);
        self.answer_asks(region);
    }

    /// Takes `server`'s question to an open region. Returns whether the region must first commit
    /// an entry stamped [`Ask::past`] or higher.
    pub fn ask(&mut self, server: ServerId, region: &Region, mut ask: Ask) -> bool {
        // The mirror asks until it has the snapshot, and must get only one.
        let them = find(&mut self.subscribers, server).filter(|it| it.is_continued(region.id()));
        if let Some(them) = them.filter(|_| ask.needs_snapshot && self.snapshots.can_afford_more())
        {
            them.send_snapshot(region, &mut self.snapshots);
            self.audiences.remove(&region.id());
        }
        if let Some(them) = find(&mut self.subscribers, server) {
            them.send_urgent(region, self.ruler, &std::mem::take(&mut ask.urgent));
            them.note_viewers(region.id(), &std::mem::take(&mut ask.viewers), &mut self.snapshots);
        }
        let must_commit = ask.past > region.stamp();
        self.asks.entry(region.id()).or_default().entry(server).or_default().include(ask);
        self.answer_asks(region);
        must_commit
    }

    /// Something that was sent to `server` may have been lost. Its next delivery will show it the gap.
    pub fn handle_loss(&mut self, server: ServerId) {
        self.owed.insert(server);
    }

    /// The deliveries that are due and should go by a [`Tree`](crate::Tree): those with nothing but changes and
    /// shared slices, if they are large and many. One that says only that nothing was lost, or is sent again, is
    /// of use only if it doesn't share the fate of the others.
    pub fn take_changes(&mut self) -> Bundle {
        let Config { fan_out, tree_bytes, .. } = self.config;
        if self.owed_changes.len() <= fan_out {
            return Bundle(Vec::new());
        }
        let is_large = |them: &&mut Subscriber| {
            self.owed_changes.contains(&them.server())
                && !self.owed.contains(&them.server())
                && them.next_bytes() >= tree_bytes
        };
        let mut large = Vec::from_iter(self.subscribers.iter_mut().filter(is_large));
        if large.len() <= fan_out {
            large.clear();
        }
        let deliver = |them: &mut Subscriber| {
            self.owed_changes.remove(&them.server());
            self.by_tree.entry(them.server()).or_insert(self.ticks);
            (them.server(), them.deliver(self.ticks))
        };
        Bundle(large.into_iter().map(deliver).collect())
    }

    /// The next delivery to send straight to its server.
    pub fn poll_delivery(&mut self) -> Option<(ServerId, Delivery)> {
        self.owed.append(&mut self.owed_changes);
        loop {
            let server = self.owed.pop_first()?;
            self.by_tree.remove(&server);
            let Some(them) = find(&mut self.subscribers, server) else { continue };
            let again = them.repeat().inspect(|_| _ = self.owed.insert(server));
            return Some((server, again.unwrap_or_else(|| them.deliver(self.ticks))));
        }
    }

    /// Sends each cohort its next slice, and returns the size of them all.
    fn send_shared_slices<'a>(&mut self, open: impl Fn(RegionId) -> Option<&'a Region>) -> usize {
        let mut sent_bytes = 0;
        self.snapshots.cohorts().retain(|&id, cohort| {
            let members = self.subscribers.iter_mut().filter(|them| them.is_in_cohort(id));
            let mut members = Vec::from_iter(members);
            if let Some(bytes) = open(id).and_then(|region| cohort.send_slice(region, &mut members))
            {
                sent_bytes += bytes;
                self.owed_changes.extend(members.iter().map(|them| them.server()));
                self.audiences.remove(&id);
            }
            members.iter().any(|them| them.is_in_cohort(id))
        });
        sent_bytes
    }

    fn send_events(&mut self, region: &Region, reached: usize, kind: PageKind) {
        if region.stints().began_at(region.stamp()) {
            self.subscribers.iter_mut().for_each(|them| them.send_stints(region));
            self.owe_all();
        }
        for at in self.audiences[&region.id()].positions(0..reached) {
            let subscriber = &mut self.subscribers[at];
            if subscriber.has_events() {
                subscriber.send_events(region, kind);
                self.owed_changes.insert(subscriber.server());
            }
        }
    }

    fn tell_all(&mut self, region: &Region, kind: PageKind) {
        self.subscribers.iter_mut().for_each(|them| them.send_events(region, kind));
        self.owe_all();
    }

    fn owe_all(&mut self) {
        self.owed.extend(self.subscribers.iter().map(Subscriber::server));
    }

    fn answer_asks(&mut self, region: &Region) {
        let Some(asks) = self.asks.get_mut(&region.id()) else { return };
        let answerable: Vec<_> = asks.extract_if(.., |_, ask| ask.past <= region.stamp()).collect();
        for (server, ask) in answerable {
            let Some(subscriber) = find(&mut self.subscribers, server) else { continue };
            subscriber.answer(region, &ask);
            self.owed.insert(server);
        }
    }
}

fn find(subscribers: &mut [Subscriber], server: ServerId) -> Option<&mut Subscriber> {
    let at = subscribers.binary_search_by_key(&server, Subscriber::server).ok()?;
    Some(&mut subscribers[at])
}
