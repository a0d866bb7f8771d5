//! The sending end: each committed change goes to the servers that it reaches, and to no other.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use meridian_region::{InGroup, Region, Transition};
use meridian_world::{Bounds, Emitted, HashMap, Land, ObjectId, RegionId, ServerId, Stamp, World};

use crate::{
    Ask, Delivery, Interest,
    history::History,
    interest::Ruler,
    large_objects::LargeObjects,
    message::{Event, Page, PageKind},
    snapshots::Snapshots,
};

/// The feeds of all the regions that one server owns.
#[derive(Debug)]
pub struct Publisher {
    land: Land,
    ruler: Ruler,
    next_stream: u64,
    subscribers: Vec<Subscriber>,
    /// For each region, every subscriber's squared distance and position, nearest first. A cup's
    /// change looks at the first one or two, however large the cluster.
    audiences: HashMap<RegionId, Vec<(u64, usize)>>,
    asks: BTreeMap<RegionId, BTreeMap<ServerId, Ask>>,
    /// Subscribers that are owed a delivery.
    owed: BTreeSet<ServerId>,
    /// Subscribers that are owed a region's first snapshot. Until then they ignore its changes.
    unopened: VecDeque<(RegionId, ServerId)>,
    snapshots: Snapshots,
    ticks: u64,
}

#[derive(Debug)]
struct Subscriber {
    server: ServerId,
    interest: Interest,
    /// The events of the entry being applied.
    events: Vec<u8>,
    next: Delivery,
    history: History,
}

impl Subscriber {
    fn new(server: ServerId, interest: Interest, next: Delivery) -> Self {
        Self { server, interest, events: Vec::new(), next, history: History::default() }
    }

    fn send(&mut self, page: Page) {
        self.next.pages.push(Page { revision: self.next.revision, ..page });
    }

    /// Sends the events that have gathered, if only to say that there are none.
    fn send_events(&mut self, region: &Region, kind: PageKind) {
        self.send(Page::new(region.id(), region.stamp(), kind, self.events.to_vec()));
        self.events.clear();
    }
}

impl Publisher {
    /// `seed` is random for each process.
    pub fn new(world: &World, seed: u64) -> Self {
        let (land, ruler) = (world.land, Ruler::new(world.threshold));
        Self {
            land,
            ruler,
            next_stream: seed,
            subscribers: Vec::new(),
            audiences: HashMap::default(),
            asks: BTreeMap::new(),
            owed: BTreeSet::new(),
            unopened: VecDeque::new(),
            snapshots: Snapshots::new(land, ruler),
            ticks: 0,
        }
    }

    /// Starts or revises `server`'s subscription to the regions that this server owns.
    pub fn subscribe<'a>(
        &mut self,
        server: ServerId,
        (subscription, revision, interest): (u64, u64, Interest),
        owned: impl Iterator<Item = &'a Region>,
    ) {
        let is_same = |old: &&mut Subscriber| old.next.subscription == subscription;
        match find(&mut self.subscribers, server).filter(is_same) {
            Some(same) if same.next.revision >= revision => {}
            // The mirror asks until it is answered.
            _ if !self.snapshots.can_afford_more() => return,
            Some(same) => {
                // Even an empty page, since the mirror must hear from every region.
                let old = std::mem::replace(&mut same.interest, interest);
                same.next.revision = revision;
                owned.for_each(|it| same.send(self.snapshots.difference(it, &old, &same.interest)));
                self.audiences.clear();
            }
            None => {
                self.unsubscribe(server);
                self.next_stream = self.next_stream.wrapping_add(1);
                let next = Delivery::first(subscription, self.next_stream, revision);
                let mut new = Subscriber::new(server, interest, next);
                owned.for_each(|region| new.send(self.snapshots.whole(region, &new.interest)));
                let at = self.subscribers.partition_point(|other| other.server < server);
                self.subscribers.insert(at, new);
            }
        }
        self.owed.insert(server);
    }

    /// Takes a [`Rewind`](crate::ToPublisher::Rewind). If that delivery is no longer kept, the
    /// stream gets a new name, which has the mirror subscribe afresh.
    pub fn rewind(&mut self, server: ServerId, stream: u64, number: u64, rewinds: u32) {
        let Some(Subscriber { next, history, .. }) = find(&mut self.subscribers, server) else {
            return;
        };
        if (next.stream, next.rewinds) == (stream, rewinds) {
            next.rewinds = rewinds.wrapping_add(1);
            if !history.rewind(number) {
                self.next_stream = self.next_stream.wrapping_add(1);
                next.stream = self.next_stream;
            }
            self.owed.insert(server);
        }
    }

    /// Stops feeding `server`. It will notice the silence, and subscribe again if it can.
    pub fn unsubscribe(&mut self, server: ServerId) {
        self.subscribers.retain(|subscriber| subscriber.server != server);
        self.unopened.retain(|(_, waiting)| *waiting != server);
        self.audiences.clear();
    }

    /// This server has become `region`'s owner, and has committed a stamp of its own there.
    pub fn open(&mut self, region: &Region) {
        self.snapshots.forget(region.id());
        for subscriber in &mut self.subscribers {
            if self.snapshots.can_afford_more() {
                subscriber.send(self.snapshots.whole(region, &subscriber.interest));
                self.owed.insert(subscriber.server);
            } else {
                self.unopened.push_back((region.id(), subscriber.server));
            }
        }
    }

    /// Sends more of the snapshots that are owed. `open` finds a region, if it is still open here.
    pub fn handle_tick<'a>(&mut self, open: impl Fn(RegionId) -> Option<&'a Region>) {
        self.ticks += 1;
        self.snapshots.handle_tick();
        while self.snapshots.can_afford_more()
            && let Some((region, server)) = self.unopened.pop_front()
        {
            if let Some((region, them)) = open(region).zip(find(&mut self.subscribers, server)) {
                them.send(self.snapshots.whole(region, &them.interest));
                self.owed.insert(server);
            }
        }
    }

    /// Like [`Publisher::open`] and [`Publisher::publish`] together, for an owner that was handed
    /// the region at stamp `from`. A crowd's snapshots would hold up all its viewers.
    pub fn carry_on(&mut self, region: &Region, from: Stamp) {
        self.snapshots.forget(region.id());
        self.tell_all(region, PageKind::Continued(from));
    }

    /// Tells every mirror how far it has come, so that the next owner can carry on from there.
    pub fn sign_off(&mut self, region: &Region) {
        self.tell_all(region, PageKind::Changes);
    }

    /// This server is no longer `region`'s owner.
    pub fn close(&mut self, region: &Region) {
        self.asks.remove(&region.id());
        self.snapshots.forget(region.id());
        self.unopened.retain(|(unopened, _)| *unopened != region.id());
        self.tell_all(region, PageKind::Resigned);
    }

    /// Starts on the events of one committed entry of an open region.
    pub fn edition(&mut self, region: RegionId) -> Edition<'_> {
        self.audiences.entry(region).or_insert_with(|| {
            let area = self.land.area_of(region);
            let gaps = self.subscribers.iter().map(|them| them.interest.gap_squared(area));
            let mut audience: Vec<_> = gaps.zip(0..).collect();
            audience.sort_unstable();
            audience
        });
        let (audience, subscribers) = (&self.audiences[&region], &mut self.subscribers[..]);
        let (ruler, large_objects) = (self.ruler, self.snapshots.large_objects(region));
        Edition { ruler, audience, subscribers, large_objects, encoded: Vec::new(), reached: 0 }
    }

    /// Turns the events of an edition into pages. `reached` is what [`Edition::finish`] returned.
    pub fn publish(&mut self, region: &Region, reached: usize) {
        for &(_, at) in &self.audiences[&region.id()][..reached] {
            let subscriber = &mut self.subscribers[at];
            if !subscriber.events.is_empty() {
                subscriber.send_events(region, PageKind::Changes);
                self.owed.insert(subscriber.server);
            }
        }
        self.answer_asks(region);
    }

    /// Takes `server`'s question to an open region. Returns whether the region must first commit
    /// an entry stamped [`Ask::past`] or higher.
    pub fn ask(&mut self, server: ServerId, region: &Region, ask: Ask) -> bool {
        let must_commit = ask.past > region.stamp();
        self.asks.entry(region.id()).or_default().entry(server).or_default().include(ask);
        self.answer_asks(region);
        must_commit
    }

    /// Owes every subscriber a delivery, so that a quiet feed can be told from a broken one.
    pub fn keep_alive(&mut self) {
        self.owed.extend(self.subscribers.iter().map(|subscriber| subscriber.server));
    }

    /// The next delivery to send.
    pub fn poll_delivery(&mut self) -> Option<(ServerId, Delivery)> {
        loop {
            let server = self.owed.pop_first()?;
            let Some(Subscriber { next, history, .. }) = find(&mut self.subscribers, server) else {
                continue;
            };
            if let Some(again) = history.repeat() {
                self.owed.insert(server);
                return Some((server, Delivery { rewinds: next.rewinds, ..again }));
            }
            let delivery = Delivery { pages: std::mem::take(&mut next.pages), ..*next };
            next.number += 1;
            history.keep(self.ticks, delivery.clone());
            return Some((server, delivery));
        }
    }

    fn tell_all(&mut self, region: &Region, kind: PageKind) {
        self.subscribers.iter_mut().for_each(|them| them.send_events(region, kind));
        self.keep_alive();
    }

    fn answer_asks(&mut self, region: &Region) {
        let Some(asks) = self.asks.get_mut(&region.id()) else { return };
        let answerable: Vec<_> = asks.extract_if(.., |_, ask| ask.past <= region.stamp()).collect();
        for (server, ask) in answerable {
            let Some(subscriber) = find(&mut self.subscribers, server) else { continue };
            let admitted = ask.sources.iter().map(|&from| (from, region.admitted(from))).collect();
            let empty = Page::new(region.id(), region.stamp(), PageKind::Changes, Vec::new());
            subscriber.send(Page { admitted, ..empty });
            self.owed.insert(server);
        }
    }
}

fn find(subscribers: &mut [Subscriber], server: ServerId) -> Option<&mut Subscriber> {
    let at = subscribers.binary_search_by_key(&server, |them| them.server).ok()?;
    Some(&mut subscribers[at])
}

/// The events of one entry, being sorted out to subscribers.
#[derive(Debug)]
pub struct Edition<'a> {
    ruler: Ruler,
    audience: &'a [(u64, usize)],
    subscribers: &'a mut [Subscriber],
    large_objects: &'a mut LargeObjects,
    encoded: Vec<u8>,
    reached: usize,
}

impl Edition<'_> {
    /// Sends `transition` to each subscriber that the object reaches now, or reached before.
    pub fn add(&mut self, transition: &Transition<'_>) {
        self.large_objects.note(transition, self.ruler);
        let before = transition.bounds_before().map(|it| self.ruler.reach(it));
        let after = transition.bounds_after().map(|it| self.ruler.reach(it));
        let InGroup { is_unchanged, is_visitor, .. } = transition.group.unwrap_or_default();
        // The audience is ordered by distance from the region, and a departing object isn't in it.
        // Nor was a visitor.
        let farthest = match transition.departure.is_some() || is_visitor {
            true => u64::MAX,
            false => before.iter().chain(&after).map(|reach| reach.squared).max().unwrap_or(0),
        };
        self.encoded.clear();
        let near = self.audience.iter().take_while(|(gap_squared, _)| *gap_squared <= farthest);
        for (rank, &(_, at)) in near.enumerate() {
            let Subscriber { interest, events, .. } = &mut self.subscribers[at];
            match (interest.is_reached_by(before), interest.is_reached_by(after)) {
                (false, false) => continue,
                (true, true) if is_unchanged && transition.departure.is_none() => continue,
                (true, true) => {
                    if self.encoded.is_empty() {
                        Event::of(transition, true, true).append_to(&mut self.encoded);
                    }
                    events.extend_from_slice(&self.encoded);
                }
                (reached, reaches) => Event::of(transition, reached, reaches).append_to(events),
            }
            if transition.before.is_none() || is_visitor {
                Event::repeat(transition, events);
            }
            self.reached = self.reached.max(rank + 1);
        }
    }

    /// Sends an event to each subscriber whose viewers may have its object in their sets.
    pub fn add_event(&mut self, id: ObjectId, event: &Emitted) {
        let reach = self.ruler.reach(event.group.unwrap_or(event.pose.into()));
        // The object may be outside the region, so the audience's order is no help.
        for (rank, &(_, at)) in self.audience.iter().enumerate() {
            let Subscriber { interest, events, .. } = &mut self.subscribers[at];
            if interest.is_reached_by(Some(reach)) {
                Event::Emitted(id, Cow::Borrowed(event)).append_to(events);
                self.reached = self.reached.max(rank + 1);
            }
        }
    }

    /// Whether a group in this region reaches any subscriber with only one of these bounds.
    pub fn has_other_audience(&self, before: Option<Bounds>, after: Option<Bounds>) -> bool {
        let [before, after] = [before, after].map(|it| it.map(|it| self.ruler.reach(it)));
        let farthest = before.iter().chain(&after).map(|reach| reach.squared).max().unwrap_or(0);
        let mut near = self.audience.iter().take_while(|(gap_squared, _)| *gap_squared <= farthest);
        near.any(|&(_, at)| {
            let interest = &self.subscribers[at].interest;
            interest.is_reached_by(before) != interest.is_reached_by(after)
        })
    }

    /// How far into the audience the entry reached, for [`Publisher::publish`].
    pub fn finish(self) -> usize {
        self.reached
    }
}
