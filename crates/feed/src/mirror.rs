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
    new_owners: Vec<(RegionId, ServerId)>,
    gaps: u64,
}

#[derive(Clone, Debug, Default)]
struct Feed {
    /// The server and subscription that brought the newest snapshot.
    owner: Option<(ServerId, u64)>,
    /// When the owner was last asked something, unless it has spoken since.
    asked_at: Option<Moment>,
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
            new_owners: Vec::new(),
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
    pub fn set_publishers(&mut self, now: Moment, servers: &[ServerId]) {
        self.streams.retain(|server, _| servers.contains(server));
        for &server in servers {
            if !self.streams.contains_key(&server) {
                self.resubscribe(now, server);
            }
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
            Arrival::Stale => return,
            Arrival::Gap => false,
            Arrival::Next => delivery.pages.iter().all(|page| self.read(now, sender, page, scene)),
        };
        if !is_whole {
            self.gaps += 1;
            self.resubscribe(now, from);
        }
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
        match page.kind {
            // Each owner commits a stamp before its first snapshot, so a deposed one is behind.
            PageKind::Snapshot if page.stamp >= self.merge.passed(page.region) => {
                feed.owner = Some(sender);
                self.new_owners.push((page.region, sender.0));
            }
            PageKind::Changes if feed.owner == Some(sender) => {}
            PageKind::Resigned if feed.owner.is_some_and(|(owner, _)| owner == sender.0) => {
                feed.owner = None;
                return true;
            }
            _ => return true,
        }
        feed.asked_at = None;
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
        for (region, ask) in questions {
            let Some(owner) = self.owner(region) else { continue };
            let asked_at = &mut self.feeds[region.index()].asked_at;
            if asked_at.is_none_or(|then| now - then >= ASK_AGAIN) {
                *asked_at = Some(now);
                by_owner.entry(owner).or_default().push((region, ask));
            }
        }
        requests.extend(by_owner.into_iter().map(|(owner, asks)| (owner, ToPublisher::Ask(asks))));
        requests
    }

    /// Regions that have sent a snapshot since the last call, each with its owner.
    pub fn drain_new_owners(&mut self) -> impl Iterator<Item = (RegionId, ServerId)> {
        self.new_owners.drain(..)
    }

    /// The server that feeds `region`, unless it has resigned or can't be reached.
    pub fn owner(&self, region: RegionId) -> Option<ServerId> {
        let (server, _) = self.feeds.get(region.index())?.owner?;
        self.streams.contains_key(&server).then_some(server)
    }

    /// The newest revision of the interest that every publisher has delivered in full.
    pub fn delivered_revision(&self) -> Option<u64> {
        self.streams.values().map(|stream| stream.revision).min().flatten()
    }

    /// Whether every publisher has delivered all that the present interest asks for.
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

    /// How often a stream has lost something, and has had to start again.
    pub fn gaps(&self) -> u64 {
        self.gaps
    }
}
