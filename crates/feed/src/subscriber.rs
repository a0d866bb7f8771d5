//! What a publisher keeps for one mirror: its interest, and its stream of deliveries.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meridian_region::{Region, Stint, Transition};
use meridian_world::{ObjectId, Place, RegionId, ServerId, Stamp};

use crate::{
    Ask, Delivery, Interest, Takeover,
    backfill::{Backfill, Patience},
    cohort::Remainder,
    history::History,
    interest::Ruler,
    message::{Event, Page, PageKind},
    snapshots::Snapshots,
};

#[derive(Debug)]
pub(crate) struct Subscriber {
    server: ServerId,
    interest: Interest,
    /// The events of the entry being applied: the parts so far, and then its own latest.
    parts: Vec<Bytes>,
    events: Vec<u8>,
    backfills: BTreeMap<RegionId, Remainder>,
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

    pub fn backfilling_regions(&self) -> impl Iterator<Item = RegionId> {
        self.backfills.keys().copied()
    }

    pub fn is_in_cohort(&self, region: RegionId) -> bool {
        matches!(self.backfills.get(&region), Some(Remainder::Shared { .. }))
    }

    /// Whether an object that has changed was waiting in its own backfill, and can wait no longer. If so, it must be told in full.
    #[inline]
    pub fn take_untold(
        &mut self,
        region: RegionId,
        transition: &Transition<'_>,
        patience: impl FnOnce() -> Patience,
    ) -> bool {
        let Some(Remainder::Own(backfill)) = self.backfills.get_mut(&region) else { return false };
        backfill.take(transition, patience)
    }

    /// It has viewers at these places.
    pub fn note_viewers(&mut self, region: RegionId, places: &[Place], snapshots: &mut Snapshots) {
        match (self.backfills.get_mut(&region), snapshots.cohorts().get_mut(&region)) {
            (Some(Remainder::Own(backfill)), _) => backfill.note_viewers(places),
            (Some(Remainder::Shared { .. }), Some(cohort)) => cohort.note_viewers(places),
            _ => {}
        }
    }

    /// Whether the object still waits in its own backfill.
    pub fn is_untold(&self, region: RegionId, id: ObjectId) -> bool {
        self.is_due(region, id, Patience::None)
    }

    /// Whether it does, and a step with this `patience` would end that.
    pub fn is_due(&self, region: RegionId, id: ObjectId, patience: Patience) -> bool {
        let Some(Remainder::Own(backfill)) = self.backfills.get(&region) else { return false };
        backfill.due(id, || patience).is_some()
    }

    /// Says that this server owns the region, as of its own entry at `stamp`.
    pub fn send_takeover(&mut self, region: RegionId, stamp: Stamp, takeover: Takeover) {
        self.continued.insert(region);
        self.send(Page::new(region, stamp, PageKind::Continued(takeover), Vec::new()));
    }

    /// Says that a stint has begun in the region's last entry.
    pub fn send_stints(&mut self, region: &Region) {
        let page = Page::new(region.id(), region.stamp(), PageKind::NewStint, Vec::new());
        self.send(Page { stints: Some(Box::new(region.stints().clone())), ..page });
    }

    /// Says that this server knows of all that a stint has made, `until` this stamp.
    pub fn vouch_for(&mut self, region: RegionId, stint: Stint, until: Stamp) {
        self.send(Page::new(region, Stamp(0), PageKind::Vouched { stint, until }, Vec::new()));
    }

    /// Whether it has been sent no snapshot since this server took the region over.
    pub fn is_continued(&self, region: RegionId) -> bool {
        self.continued.contains(&region)
    }

    /// Starts the region's feed afresh.
    pub fn send_snapshot(&mut self, region: &Region, snapshots: &mut Snapshots) {
        self.continued.remove(&region.id());
        let mut rest = Remainder::default();
        let page = snapshots.first_page(region, (None, &self.interest), &mut rest);
        self.send_slice(page, rest);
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
            let mut rest = self.backfills.remove(&region.id()).unwrap_or_default();
            let page = snapshots.first_page(region, (Some(&old), &self.interest), &mut rest);
            self.send_slice(page, rest);
        }
    }

    /// Grants don't add up, so a publisher that was held up sends no more for it.
    pub fn grant(&mut self, bytes: usize) {
        self.granted_bytes = Some(bytes);
    }

    pub fn granted_bytes(&self) -> Option<usize> {
        self.granted_bytes
    }

    /// Sends a slice of the backfill of the region's cohort, which has come to `position` with it.
    pub fn send_shared_slice(&mut self, region: &Region, events: Bytes, position: u64) {
        self.granted_bytes = self.granted_bytes.and_then(|it| it.checked_sub(events.len()));
        let rest = match self.backfills[&region.id()] {
            Remainder::Shared { until } if position < until => Remainder::Shared { until },
            _ => Remainder::default(),
        };
        self.send_slice(Page::new(region.id(), region.stamp(), PageKind::Changes, events), rest);
    }

    /// Leaves the region's cohort, with a copy of its backfill.
    pub fn go_on_alone(&mut self, region: RegionId, backfill: Backfill) {
        self.backfills.insert(region, Remainder::Own(backfill));
    }

    /// Sends as much of its own backfills as was granted, and returns its size if it sent any.
    /// `open` finds a region, if it is still open here.
    pub fn backfill<'a>(
        &mut self,
        ruler: Ruler,
        open: impl Fn(RegionId) -> Option<&'a Region>,
    ) -> Option<usize> {
        let own = self.backfills.keys().filter(|&&id| !self.is_in_cohort(id));
        let regions = Vec::from_iter(own.filter_map(|&id| open(id)));
        // The grant may yet be needed for a cohort's slice.
        let has_own = !regions.is_empty();
        let is_spent = has_own || self.backfills.is_empty();
        let (granted_bytes, mut sent_bytes) = (self.granted_bytes.take_if(|_| is_spent)?, 0);
        for region in regions {
            let Some(room_bytes) = granted_bytes.checked_sub(sent_bytes) else { break };
            let Some(Remainder::Own(mut backfill)) = self.backfills.remove(&region.id()) else {
                break;
            };
            let reaches =
                |bounds: Option<_>| self.interest.is_reached_by(bounds.map(|it| ruler.reach(it)));
            let events = backfill.slice(region, reaches, room_bytes);
            sent_bytes += events.len();
            let page = Page::new(region.id(), region.stamp(), PageKind::Changes, events);
            self.send_slice(page, Remainder::Own(backfill));
        }
        Some(sent_bytes).filter(|_| has_own)
    }

    /// Tells of these objects' groups ahead of their slices, which will tell of them again.
    pub fn send_urgent(&mut self, region: &Region, ruler: Ruler, ids: &[ObjectId]) {
        if ids.is_empty() || !self.is_backfilling(region.id()) {
            return;
        }
        let mut told = BTreeSet::new();
        for object in ids.iter().flat_map(|&id| region.group_of(id)).filter(|it| told.insert(it.id))
        {
            let reaches =
                self.interest.is_reached_by(object.bounds_after().map(|it| ruler.reach(it)));
            Event::restate(&object, reaches, &mut self.events);
        }
        self.send_events(region, PageKind::Changes);
    }

    fn send_slice(&mut self, page: Page, rest: Remainder) {
        match rest.is_nothing() {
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

    /// The size of the events in the pages that have gathered.
    pub fn next_bytes(&self) -> usize {
        self.next.bytes()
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
