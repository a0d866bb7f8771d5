//! The receiving end: subscriptions to every server, and which of them speaks for each region.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{Land, Moment, RegionId, ServerId, Stamp};

use crate::{
    Ask, Delivery, Interest, Scene, ToPublisher,
    merge::Merge,
    message::{Page, PageKind},
    stream::{Arrival, Stream},
};

/// A question that has had no answer is repeated this often.
const ASK_AGAIN: Duration = Duration::from_millis(60);
/// No failover takes so long. It is under the 5 s after which the rest of the world must be well.
const STOPPED_AFTER: Duration = Duration::from_millis(4500);
/// Feeds that were lost together come back within this time of each other.
const REUNION: Duration = Duration::from_secs(1);

/// One server's copy of all that can be seen from its interest.
#[derive(Debug)]
pub struct Mirror<K> {
    interest: Interest,
    revision: u64,
    next_subscription: u64,
    streams: BTreeMap<ServerId, Stream>,
    feeds: Vec<Feed>,
    merge: Merge<K>,
    /// Stamps that viewers are waiting for regions to pass.
    awaited: BTreeMap<RegionId, Ask>,
    /// Revisions for which regions have told all, but of which something may still be withheld.
    told: BTreeMap<RegionId, u64>,
    new_owners: Vec<(RegionId, ServerId)>,
    /// Until then, what one returning feed lacks may come with another.
    reunion_ends: Moment,
    gaps: u64,
}

#[derive(Clone, Debug, Default)]
struct Feed {
    /// The server and subscription that brought the newest snapshot.
    owner: Option<(ServerId, u64)>,
    /// The same for one that was ignored as too old. It may be from a deposed owner, or from a copy
    /// that was recovered by force. Only the second can commit a newer stamp when it is asked to.
    claimant: Option<(ServerId, u64)>,
    /// When the owner was last asked something, unless it has spoken since.
    asked_at: Option<Moment>,
    /// The newest revision of the interest for which the scene has all of the region.
    revision: Option<u64>,
    /// When an owner was last heard from, or else when one was first missed.
    heard_at: Option<Moment>,
    /// Whether its owner's stream has ended, and whether that was long ago.
    is_lost: bool,
    is_stopped: bool,
}

impl<K: Copy> Mirror<K> {
    /// An empty mirror with no interest. `seed` is random for each process.
    pub fn new(land: &Land, seed: u64) -> Self {
        Self {
            interest: Interest::default(),
            revision: 0,
            next_subscription: seed,
            streams: BTreeMap::new(),
            feeds: vec![Feed::default(); land.region_count()],
            merge: Merge::new(*land),
            awaited: BTreeMap::new(),
            told: BTreeMap::new(),
            new_owners: Vec::new(),
            reunion_ends: Moment(0),
            gaps: 0,
        }
    }

    /// Changes what is mirrored, and returns the revision that has it.
    pub fn set_interest(&mut self, interest: Interest) -> u64 {
        if interest != self.interest {
            (self.interest, self.revision) = (interest, self.revision + 1);
            self.request_again();
        }
        self.revision
    }

    /// Repeats every subscription, which costs nothing unless its publisher has dropped it.
    pub fn request_again(&mut self) {
        self.streams.values_mut().for_each(Stream::request_again);
    }

    /// Subscribes to each of `servers`, and to no others. What the others told stays as it is.
    ///
    /// Call it at every heartbeat, since it also notices which regions have stopped.
    pub fn set_publishers(&mut self, now: Moment, servers: &[ServerId]) {
        self.streams.retain(|server, _| servers.contains(server));
        for &server in servers {
            if !self.streams.contains_key(&server) {
                self.resubscribe(now, server);
            }
        }
        for feed in &mut self.feeds {
            // A former owner that has restarted answers a new subscription, but not for this region.
            let stream = feed.owner.and_then(|(owner, subscription)| {
                self.streams.get(&owner).filter(|stream| stream.subscription == subscription)
            });
            feed.heard_at = stream.map(|stream| stream.heard_at).or(feed.heard_at);
            let silence = now - *feed.heard_at.get_or_insert(now);
            feed.is_lost = stream.is_none();
            feed.is_stopped = feed.is_lost && silence > STOPPED_AFTER;
        }
    }

    /// Takes in what `from` has sent.
    pub fn handle_delivery(
        &mut self,
        now: Moment,
        from: ServerId,
        delivery: &Delivery,
        scene: &mut impl Scene<Key = K>,
    ) {
        let Some(stream) = self.streams.get_mut(&from) else { return };
        let sender = (from, delivery.subscription);
        let is_whole = match stream.accept(now, delivery) {
            Arrival::Stale | Arrival::Early => return,
            Arrival::Broken => false,
            Arrival::Next => delivery.pages.iter().all(|page| self.read(now, sender, page, scene)),
        };
        if self.merge.has_orphans() && !self.expects_more_feeds(now) {
            self.merge.forget_orphans(scene);
        }
        if !is_whole {
            self.gaps += 1;
            self.resubscribe(now, from);
        }
        self.complete_revisions();
    }

    fn expects_more_feeds(&self, now: Moment) -> bool {
        now < self.reunion_ends && self.feeds.iter().any(|feed| feed.is_lost)
    }

    fn complete_revisions(&mut self) {
        let (feeds, withheld) = (&mut self.feeds, &self.merge.withheld);
        self.told.retain(|&region, revision| {
            let is_waiting = withheld.vouchers(region).any(|by| !feeds[by.index()].is_stopped);
            if !is_waiting {
                feeds[region.index()].revision = Some(*revision);
            }
            is_waiting
        });
    }

    /// Returns whether the sender's stream can go on.
    fn read(
        &mut self,
        now: Moment,
        sender: (ServerId, u64),
        page: &Page,
        scene: &mut impl Scene<Key = K>,
    ) -> bool {
        let Some(feed) = self.feeds.get_mut(page.region.index()) else { return false };
        let passed = self.merge.passed(page.region);
        let revision = self.told.get(&page.region).copied().or(feed.revision);
        match page.kind {
            // Each owner commits a stamp before its first snapshot, so a deposed one is behind.
            PageKind::Snapshot | PageKind::Continued(_) if page.stamp < passed => {
                feed.claimant = Some(sender);
                return true;
            }
            PageKind::Continued(from) if (from, Some(page.revision)) != (passed, revision) => {
                return false;
            }
            PageKind::Snapshot | PageKind::Continued(_) => {
                (feed.owner, feed.claimant) = (Some(sender), None);
                self.new_owners.push((page.region, sender.0));
            }
            PageKind::Changes if feed.owner == Some(sender) => {}
            PageKind::Changes if feed.claimant == Some(sender) && page.stamp > passed => {
                // Its snapshot is needed after all.
                feed.claimant = None;
                return false;
            }
            PageKind::Resigned if feed.owner.is_some_and(|(owner, _)| owner == sender.0) => {
                feed.owner = None;
                return true;
            }
            _ => return true,
        }
        if std::mem::take(&mut feed.is_lost) {
            self.reunion_ends = now + REUNION;
        }
        (feed.asked_at, feed.heard_at, feed.is_stopped) = (None, Some(now), false);
        if page.kind == PageKind::Snapshot {
            feed.revision = None;
        }
        if feed.revision.is_none() || revision != Some(page.revision) {
            self.told.insert(page.region, page.revision);
        }
        self.merge.apply(now, page, scene)
    }

    fn resubscribe(&mut self, now: Moment, server: ServerId) {
        self.next_subscription = self.next_subscription.wrapping_add(1);
        self.streams.insert(server, Stream::new(self.next_subscription, now));
    }

    /// Has `region` asked to pass `stamp`, if it hasn't by the next [`Mirror::poll_requests`].
    pub fn await_stamp(&mut self, region: RegionId, stamp: Stamp) {
        let ask = self.awaited.entry(region).or_default();
        ask.past = ask.past.max(stamp);
    }

    /// What to tell publishers now. Each speaks at least once in any `silence` while it is well.
    pub fn poll_requests(
        &mut self,
        now: Moment,
        silence: Duration,
    ) -> Vec<(ServerId, ToPublisher)> {
        self.merge.forget_old_graves(now);
        let mut requests = Vec::new();
        for (&server, stream) in &mut self.streams {
            requests.extend(stream.take_rewind(now).map(|rewind| (server, rewind)));
            if stream.take_request(now, self.revision, silence) {
                let (subscription, interest) = (stream.subscription, self.interest.clone());
                let revision = self.revision;
                requests
                    .push((server, ToPublisher::Subscribe { subscription, revision, interest }));
            }
        }
        let mut questions = std::mem::take(&mut self.awaited);
        questions.retain(|&region, ask| ask.past > self.merge.passed(region));
        for (region, ask) in self.merge.questions(now) {
            questions.entry(region).or_default().include(ask);
        }
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        let claimed = self.regions_where(|feed| feed.claimant.is_some());
        for region in claimed.filter(|&region| self.claimant(region).is_some()) {
            let past = self.merge.passed(region).next();
            questions.entry(region).or_default().include(Ask { past, sources: Vec::new() });
        }
        for (region, ask) in questions {
            let Some(owner) = self.claimant(region).or(self.owner(region)) else { continue };
            let asked_at = &mut self.feeds[region.index()].asked_at;
            if asked_at.is_none_or(|then| now - then >= ASK_AGAIN) {
                *asked_at = Some(now);
                by_owner.entry(owner).or_default().push((region, ask));
            }
        }
        requests.extend(by_owner.into_iter().map(|(owner, asks)| (owner, ToPublisher::Ask(asks))));
        requests
    }

    /// The server that has offered a snapshot which was too old, if no other feeds the region.
    fn claimant(&self, region: RegionId) -> Option<ServerId> {
        let feed = &self.feeds[region.index()];
        let (server, subscription) =
            feed.claimant.filter(|_| feed.is_lost || feed.owner.is_none())?;
        (self.streams.get(&server)?.subscription == subscription).then_some(server)
    }

    /// Regions whose feeds have begun afresh since the last call, each with its owner.
    pub fn drain_new_owners(&mut self) -> impl Iterator<Item = (RegionId, ServerId)> {
        self.new_owners.drain(..)
    }

    /// The server that feeds `region`, unless it has resigned, can't be reached or has fallen silent.
    pub fn owner(&self, region: RegionId) -> Option<ServerId> {
        let (server, _) = self.feeds.get(region.index()).filter(|feed| !feed.is_stopped)?.owner?;
        self.streams.contains_key(&server).then_some(server)
    }

    /// The regions that have had no owner for so long that nothing waits for them.
    pub fn stopped_regions(&self) -> impl Iterator<Item = RegionId> {
        self.regions_where(|feed| feed.is_stopped)
    }

    /// The regions for which no owner has spoken in `silence`, as of the last heartbeat.
    pub fn unheard_regions(
        &self,
        now: Moment,
        silence: Duration,
    ) -> impl Iterator<Item = RegionId> {
        self.regions_where(move |feed| feed.heard_at.is_some_and(|then| now - then > silence))
    }

    fn regions_where(&self, is_meant: impl Fn(&Feed) -> bool) -> impl Iterator<Item = RegionId> {
        self.feeds
            .iter()
            .zip(0..)
            .filter(move |(feed, _)| is_meant(feed))
            .map(|(_, at)| RegionId(at))
    }

    /// Whether some server hasn't been heard from for `silence`.
    pub fn has_a_silent_stream(&self, now: Moment, silence: Duration) -> bool {
        self.streams.values().any(|stream| now - stream.heard_at > silence)
    }

    /// The newest revision of the interest that every region has delivered in full, unless it has
    /// stopped. Any may hold a giant, so until then an object that is missing may yet be in sight.
    pub fn delivered_revision(&self) -> Option<u64> {
        let regions = self.feeds.iter().filter(|feed| !feed.is_stopped).map(|feed| feed.revision);
        // A server that is back in touch may own a region that only seems to have stopped.
        let has_stops = self.stopped_regions().next().is_some();
        let servers = self.streams.values().filter(|_| has_stops).map(|stream| stream.revision);
        regions.chain(servers).min().flatten()
    }

    /// Whether all that the present interest asks for has been delivered.
    pub fn is_complete(&self) -> bool {
        self.delivered_revision() == Some(self.revision)
    }

    /// The stamp up to which `region`'s feed is complete.
    pub fn passed(&self, region: RegionId) -> Stamp {
        self.merge.passed(region)
    }

    /// A stamp as high as anything that the mirror has shown: the floor for a viewer who leaves.
    pub fn horizon(&self) -> Stamp {
        self.merge.horizon
    }

    /// How many objects are mirrored.
    pub fn object_count(&self) -> usize {
        self.merge.len()
    }

    /// How often a stream has had to start again from snapshots.
    pub fn gaps(&self) -> u64 {
        self.gaps
    }
}
