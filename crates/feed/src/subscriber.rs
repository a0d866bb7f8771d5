//! What a publisher keeps for one mirror: its interest, and its stream of deliveries.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meridian_region::{Region, Transition};
use meridian_world::{ObjectId, RegionId, ServerId, Stamp};

use crate::{
    Ask, Delivery, Interest, Takeover,
    backfill::Backfill,
    history::History,
    interest::Ruler,
    message::{Page, PageKind},
    snapshots::Snapshots,
};

#[derive(Debug)]
pub(crate) struct Subscriber {
    server: ServerId,
    interest: Interest,
    /// The events of the entry being applied: the parts so far, and then its own latest.
    parts: Vec<Bytes>,
    events: Vec<u8>,
    backfills: BTreeMap<RegionId, Backfill>,
    /// How much of those the mirror has room for.
    granted_bytes: Option<usize>,
    /// The regions that this server has taken over, and has sent it no snapshot of since.
    continued: BTreeSet<RegionId>,
    next: Delivery,
    history: History,
}

impl Subscriber {
    pub fn new(server: ServerId, interest: Interest, next: Delivery) -> Self {
        Self {
            server,
            interest,
            parts: Vec::new(),
            events: Vec::new(),
            backfills: BTreeMap::new(),
            granted_bytes: None,
            continued: BTreeSet::new(),
            next,
            history: History::default(),
        }
    }

    pub fn server(&self) -> ServerId {
        self.server
    }

    pub fn interest(&self) -> &Interest {
        &self.interest
    }

    /// The revision of its interest, if it has this `subscription`.
    pub fn revision_of(&self, subscription: u64) -> Option<u64> {
        (self.next.subscription == subscription).then_some(self.next.revision)
    }

    /// Where the events of the entry being applied gather.
    #[inline]
    pub fn events(&mut self) -> &mut Vec<u8> {
        &mut self.events
    }

    /// Adds events that other subscribers get too.
    pub fn share(&mut self, events: Bytes) {
        self.end_part();
        self.parts.push(events);
    }

    fn end_part(&mut self) {
        if !self.events.is_empty() {
            self.parts.push(Bytes::copy_from_slice(&self.events));
            self.events.clear();
        }
    }

    pub fn is_backfilling(&self, region: RegionId) -> bool {
        self.backfills.contains_key(&region)
    }

    /// Whether an object that has changed was waiting for its slice. If so, it must be told in full.
    #[inline]
    pub fn take_untold(&mut self, region: RegionId, transition: &Transition<'_>) -> bool {
        self.backfills.get_mut(&region).is_some_and(|backfill| backfill.take(transition.id))
    }

    /// Whether the object still waits for its slice.
    pub fn is_untold(&self, region: RegionId, id: ObjectId) -> bool {
        self.backfills.get(&region).is_some_and(|backfill| backfill.has(id))
    }

    /// Says that this server owns the region, as of its own entry at `stamp`.
    pub fn send_takeover(&mut self, region: RegionId, stamp: Stamp, takeover: Takeover) {
        self.continued.insert(region);
        self.send(Page::new(region, stamp, PageKind::Continued(takeover), Vec::new()));
    }

    /// Whether it has been sent no snapshot since this server took the region over.
    pub fn is_continued(&self, region: RegionId) -> bool {
        self.continued.contains(&region)
    }

    /// Starts the region's feed afresh.
    pub fn send_snapshot(&mut self, region: &Region, snapshots: &mut Snapshots) {
        self.continued.remove(&region.id());
        let mut backfill = Backfill::default();
        let page = snapshots.whole(region, &self.interest, &mut backfill);
        self.send_slice(page, backfill);
    }

    /// Takes a new interest, and sends the difference in each of the `owned` regions. Even an empty
    /// page is sent, since the mirror must hear from every region.
    pub fn revise<'a>(
        &mut self,
        (revision, interest): (u64, Interest),
        owned: impl Iterator<Item = &'a Region>,
        snapshots: &mut Snapshots,
    ) {
        let old = std::mem::replace(&mut self.interest, interest);
        self.next.revision = revision;
        for region in owned {
            let mut backfill = self.backfills.remove(&region.id()).unwrap_or_default();
            let page = snapshots.difference(region, (&old, &self.interest), &mut backfill);
            self.send_slice(page, backfill);
        }
    }

    /// Grants don't add up, so a publisher that was held up sends no more for it.
    pub fn grant(&mut self, bytes: usize) {
        self.granted_bytes = Some(bytes);
    }

    /// Sends as much of the backfills as was granted, and returns its size if there was a grant.
    /// `open` finds a region, if it is still open here.
    pub fn backfill<'a>(
        &mut self,
        ruler: Ruler,
        open: impl Fn(RegionId) -> Option<&'a Region>,
    ) -> Option<usize> {
        let (granted_bytes, mut sent_bytes) = (self.granted_bytes.take()?, 0);
        for region in Vec::from_iter(self.backfills.keys().filter_map(|&id| open(id))) {
            let Some(room_bytes) = granted_bytes.checked_sub(sent_bytes) else { break };
            let mut backfill = self.backfills.remove(&region.id())?;
            let events = backfill.slice(region, (&self.interest, ruler), room_bytes);
            sent_bytes += events.len();
            let page = Page::new(region.id(), region.stamp(), PageKind::Changes, events);
            self.send_slice(page, backfill);
        }
        Some(sent_bytes)
    }

    fn send_slice(&mut self, page: Page, rest: Backfill) {
        match rest.is_done() {
            true => self.backfills.remove(&page.region),
            false => self.backfills.insert(page.region, rest),
        };
        self.send(page);
    }

    pub fn has_events(&self) -> bool {
        !(self.parts.is_empty() && self.events.is_empty())
    }

    /// Sends the events that have gathered, if only to say that there are none.
    pub fn send_events(&mut self, region: &Region, kind: PageKind) {
        self.end_part();
        let parts = std::mem::take(&mut self.parts);
        self.send(Page { parts, ..Page::new(region.id(), region.stamp(), kind, Vec::new()) });
        if kind == PageKind::Resigned {
            self.backfills.remove(&region.id());
        }
    }

    pub fn answer(&mut self, region: &Region, ask: &Ask) {
        let admitted = ask.sources.iter().map(|&from| (from, region.admitted(from))).collect();
        let empty = Page::new(region.id(), region.stamp(), PageKind::Changes, Vec::new());
        self.send(Page { admitted, ..empty });
    }

    fn send(&mut self, page: Page) {
        let (revision, is_partial) = (self.next.revision, self.is_backfilling(page.region));
        self.next.pages.push(Page { revision, is_partial, ..page });
    }

    /// Goes back to delivery `number`, unless that request has been served already. If the delivery is
    /// no longer kept, the stream is given a `new_name`. Returns whether there is anything to send.
    pub fn rewind(
        &mut self,
        (stream, number, rewinds): (u64, u64, u32),
        new_name: impl FnOnce() -> u64,
    ) -> bool {
        let is_new = (self.next.stream, self.next.rewinds) == (stream, rewinds);
        if is_new {
            self.next.rewinds = rewinds.wrapping_add(1);
            if !self.history.rewind(number) {
                self.next.stream = new_name();
            }
        }
        is_new
    }

    /// The next delivery that is to be sent again.
    pub fn repeat(&mut self) -> Option<Delivery> {
        self.history.repeat().map(|again| Delivery { rewinds: self.next.rewinds, ..again })
    }

    /// Makes a delivery of the pages that have gathered.
    pub fn deliver(&mut self, tick: u64) -> Delivery {
        let (pages, is_partial) =
            (std::mem::take(&mut self.next.pages), !self.backfills.is_empty());
        let delivery = Delivery { pages, is_partial, ..self.next };
        self.next.number += 1;
        self.history.keep(tick, delivery.clone());
        delivery
    }
}
