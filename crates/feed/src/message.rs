//! What mirrors and publishers say to each other.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use meridian_region::{Departure, Emitted, Stint, Stints, Transition, WriterId};
use meridian_world::{
    Bounds, Data, Land, Layer, Moment, ObjectId, Pose, Private, RegionId, Stamp, Version,
};
use serde::{Deserialize, Serialize};

use crate::{Interest, Observation, plain_move};

/// From a mirror to a publisher.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToPublisher {
    /// Feed me from every region that you own, now or later.
    Subscribe {
        /// A new one starts again from snapshots.
        subscription: u64,
        /// Rises when the interest changes. Only the difference is then sent.
        revision: u64,
        /// Where my viewers stand.
        interest: Interest,
    },
    /// A delivery is missing, so send it again, and all since.
    Rewind {
        /// The run of deliveries that it is missing from.
        stream: u64,
        /// Its number.
        number: u64,
        /// How many rewinds there had been when it was missed. One is enough for each loss.
        rewinds: u32,
    },
    /// I have room for another slice of what you have yet to tell me.
    Grant {
        /// How many publishers share that room.
        shared_by: u32,
    },
    /// Send a page of each of these regions, even an empty one.
    Ask(Vec<(RegionId, Ask)>),
    /// Renew my lease on each of these regions that you are sure to own.
    Renew {
        /// The regions.
        regions: Vec<RegionId>,
        /// The time by my clock.
        asked_at: Moment,
    },
    /// Send this time back in the feed of each of these regions, as soon as you are sure to own it.
    Echo {
        /// The regions.
        regions: Vec<RegionId>,
        /// The time by my clock.
        asked_at: Moment,
    },
    /// These stints have fed me, and I am in your own process.
    FedBy(Vec<(RegionId, Stint)>),
    /// Say so, if any of these has fed the mirror in your process, or is in a log of yours.
    Vouch(Vec<(RegionId, Stint)>),
}

/// What a mirror needs to hear from one region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// A stamp to pass, by committing an empty entry if need be.
    pub past: Stamp,
    /// Regions whose admitted handoffs to count.
    pub sources: Vec<RegionId>,
    /// The mirror can't carry on from where the region's new owner has begun.
    pub needs_snapshot: bool,
    /// Objects that can't wait for their slices of a snapshot.
    pub urgent: Vec<ObjectId>,
    /// Where some viewers stand that are waiting for slices.
    pub viewers: Vec<meridian_world::Place>,
}

impl Ask {
    pub(crate) fn include(&mut self, other: Self) {
        self.past = self.past.max(other.past);
        self.needs_snapshot |= other.needs_snapshot;
        self.urgent.extend(other.urgent);
        self.viewers.extend(other.viewers);
        self.sources.extend(other.sources);
        self.sources.sort_unstable();
        self.sources.dedup();
    }
}

/// The first name of a process's subscriptions or streams. Every delivery carries both, so they are kept short.
pub(crate) fn short_name(seed: u64) -> u64 {
    (seed ^ seed >> 32) & u64::from(u32::MAX)
}

/// From a publisher to a mirror: the next pages of its regions. An empty one shows that none was lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub(crate) subscription: u64,
    /// Tells this run of deliveries from any other for the same subscription.
    pub(crate) stream: u64,
    pub(crate) number: u64,
    /// How often the stream has gone back over lost deliveries.
    pub(crate) rewinds: u32,
    /// With this delivery, the mirror has everything for this revision of its interest.
    pub(crate) revision: u64,
    /// Or it will have, once it has granted and taken some more slices.
    pub(crate) is_partial: bool,
    pub(crate) pages: Vec<Page>,
}

impl Delivery {
    pub(crate) fn first(subscription: u64, stream: u64, revision: u64) -> Self {
        let pages = Vec::new();
        Self { subscription, stream, number: 0, rewinds: 0, revision, is_partial: false, pages }
    }

    /// How far it brings each region's feed.
    pub fn stamps(&self) -> impl Iterator<Item = (RegionId, Stamp)> {
        self.pages.iter().map(|page| (page.region, page.stamp))
    }

    /// Whether it answers a [`ToPublisher::Echo`].
    pub fn has_echo(&self) -> bool {
        self.pages.iter().any(|page| matches!(page.kind, PageKind::Echo { .. }))
    }

    /// The size of its events.
    pub fn bytes(&self) -> usize {
        self.pages.iter().flat_map(|page| &page.parts).map(Bytes::len).sum()
    }
}

/// What one region has to tell one mirror, up to and including `stamp`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Page {
    pub region: RegionId,
    pub stamp: Stamp,
    pub kind: PageKind,
    /// The revision of the interest by which it was made.
    pub revision: u64,
    /// Some of the last snapshot, or of the last change of interest, is still to come.
    pub is_partial: bool,
    /// The events, encoded one by one. Other servers' pages may have some of the same parts.
    pub parts: Vec<Bytes>,
    /// For each source asked about, how many of its handoffs have been admitted.
    pub admitted: Vec<(RegionId, u64)>,
    /// The region's, on the first page of a snapshot and on a [`PageKind::NewStint`].
    pub stints: Option<Box<Stints>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PageKind {
    /// All that reaches the interest, together with the pages up to the first that isn't partial.
    /// The sender is the region's owner from here on.
    Snapshot { lineage: u64 },
    /// What happened since the last page.
    Changes,
    /// The sender no longer owns the region.
    Resigned,
    /// The sender is the region's new owner, and the page's stamp is that of its first entry. The page
    /// has no events. A mirror that can't carry on asks for a snapshot.
    Continued(Takeover),
    /// What happened in an entry of an earlier owner. A mirror that has passed its stamp skips it.
    Replayed,
    /// The answer to a [`ToPublisher::Renew`]. All that the region had acknowledged by then has been sent.
    Lease { asked_at: Moment },
    /// The answer to a [`ToPublisher::Echo`]. All that the sender had acknowledged by then has been sent.
    Echo { asked_at: Moment },
    /// A stint begins in the entry with the page's stamp. That entry's events follow.
    NewStint,
    /// The answer to a [`ToPublisher::Vouch`]. The sender need not own the region.
    Vouched { stint: Stint, until: Stamp },
}

/// The part of a region's log that a new owner publishes again.
///
/// A mirror that has come to any stamp in that part can carry on with no snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    /// The stamp before the first entry that is published again.
    pub from: Stamp,
    /// That of the earlier owners' last entry.
    pub until: Stamp,
    /// The region's last forced recovery. The same stamp may name another state in another lineage.
    pub lineage: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Event<'a> {
    Present {
        id: ObjectId,
        version: Version,
        pose: Pose,
        /// Left out if this region's feed has already carried it.
        details: Option<Details<'a>>,
        departure: Option<Departure>,
        /// Present if it has a parent.
        hanging: Option<Hanging>,
    },
    /// Deleted, or out of reach, as of this version. Unless it is deleted, it comes with its group's bounds.
    Gone(ObjectId, Observation, Option<Bounds>),
    /// The object has just emitted this. If this feed has carried the states that it came from, it has only
    /// their versions. An event may be a few bytes, and those states many kilobytes.
    Emitted(ObjectId, Cow<'a, Emitted>, Vec<Version>),
    /// It did so before a handoff or a snapshot. The mirror may have heard of that already.
    Repeated(ObjectId, Cow<'a, Emitted>),
    /// The object has just come off its parent, and stands as the origin of this says. Nothing was emitted.
    Landed(ObjectId, Cow<'a, Emitted>),
}

/// All of an object that a move leaves as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Details<'a> {
    pub data: Cow<'a, Data>,
    /// The version at which it was created, or 0 if that is not known.
    pub created: Version,
    /// Most objects have none.
    pub load: Option<Load<'a>>,
    /// For an avatar, the session that is logged in as it.
    pub session: Option<WriterId>,
    /// For an avatar, its private properties if it has ever had any. No scene is given them.
    pub private: Option<Arc<Private>>,
}

/// An object's children.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load<'a> {
    /// What hangs from it, in rising order.
    pub children: Cow<'a, [ObjectId]>,
}

impl Details<'_> {
    pub fn children(&self) -> &[ObjectId] {
        self.load.as_ref().map_or(&[], |it| &it.children)
    }
}

/// How an object that has a parent stood, as its region told of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hanging {
    /// The layer that its root was on.
    pub layer: Layer,
    /// It has set out for another parent. So the news doesn't come with that of the parent that it still names.
    pub is_away: bool,
}

impl<'a> Event<'a> {
    /// Appends the recent events of an object that has just come to a region or to a mirror.
    #[inline]
    pub fn repeat(transition: &Transition<'a>, page: &mut Vec<u8>) {
        Self::repeat_all(transition.id, transition.events, page);
    }

    /// Appends these `events` of an object, as repeats.
    #[inline]
    pub fn repeat_all(id: ObjectId, events: &'a [Emitted], page: &mut Vec<u8>) {
        events.iter().for_each(|event| Self::Repeated(id, Cow::Borrowed(event)).append_to(page));
    }

    /// Appends all that a mirror must know of an object, whatever it knew before.
    pub fn restate(transition: &Transition<'a>, reaches: bool, page: &mut Vec<u8>) {
        Self::of(transition, false, reaches).append_to(page);
        Self::repeat(transition, page);
    }

    /// How `transition` looks to a mirror that it reached before, or reaches now, or both.
    pub fn of(transition: &Transition<'a>, reached: bool, reaches: bool) -> Self {
        let Transition { id, version, after, sets_data, departure, created, session, .. } =
            *transition;
        match after.filter(|_| reaches) {
            None => Self::Gone(
                id,
                Observation { version, pose: transition.placed(), layer: transition.layer() },
                transition.bounds_after(),
            ),
            Some((pose, data)) => {
                let is_away = transition.group.is_some_and(|it| it.is_away);
                let hanging = data.parent().map(|_| Hanging { layer: transition.layer(), is_away });
                let (data, children) = (Cow::Borrowed(data), Cow::Borrowed(transition.children));
                let details = (sets_data || !reached).then(|| {
                    let load = (!children.is_empty()).then_some(Load { children });
                    let private = session.and(transition.private).cloned();
                    Details { data, created, load, session, private }
                });
                Self::Present { id, version, pose, details, departure, hanging }
            }
        }
    }

    pub fn id(&self) -> ObjectId {
        match self {
            Self::Present { id, .. }
            | Self::Gone(id, ..)
            | Self::Emitted(id, ..)
            | Self::Repeated(id, _)
            | Self::Landed(id, _) => *id,
        }
    }

    fn fits(&self, land: &Land) -> bool {
        match self {
            Self::Emitted(_, event, _) | Self::Repeated(_, event) | Self::Landed(_, event) => {
                event.fits(land)
            }
            Self::Gone(_, last, _) => last.pose.is_none_or(|pose| pose.fits(land)),
            Self::Present { pose, details, departure, .. } => {
                let fits_either = || pose.fits(land) || pose.fits_a_child();
                details.as_ref().map_or_else(fits_either, |it| pose.fits_with(&it.data, land))
                    && departure.is_none_or(|departure| land.has(departure.target))
            }
        }
    }

    #[inline]
    pub fn append_to(&self, events: &mut Vec<u8>) {
        match self {
            Self::Present { id, version, pose, details: None, departure: None, hanging: None } => {
                plain_move::append(*id, *version, pose, events);
            }
            _ => meridian_region::append(self, events),
        }
    }

    /// Moves the event at the start of `bytes` to `events`, unless it is garbled or can't happen on
    /// `land`. Returns its object.
    #[inline]
    fn read(bytes: &mut &[u8], land: &Land, events: &mut Vec<Self>) -> Option<ObjectId> {
        if plain_move::is_next(bytes) {
            let (id, version, pose) = plain_move::take(bytes).filter(|it| it.2.fits(land))?;
            let (details, departure, hanging) = (None, None, None);
            // `push` would build it on the stack first, and then wait to read that back.
            let event = || Self::Present { id, version, pose, details, departure, hanging };
            events.extend(std::iter::once_with(event));
            return Some(id);
        }
        let (event, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        let id = event.fits(land).then(|| event.id())?;
        *bytes = rest;
        events.push(event);
        Some(id)
    }
}

impl Page {
    pub fn new(region: RegionId, stamp: Stamp, kind: PageKind, events: impl Into<Bytes>) -> Self {
        let parts = Vec::from_iter(Some(events.into()).filter(|it| !it.is_empty()));
        let (admitted, stints) = Default::default();
        Self { region, stamp, kind, revision: 0, is_partial: false, parts, admitted, stints }
    }

    pub fn reader(&self, land: Land) -> EventReader<'_> {
        EventReader { land, parts: self.parts.iter(), rest: &[] }
    }

    /// The events in order, unless one is garbled or can't happen on `land`.
    #[cfg(test)]
    pub fn events(&self, land: Land) -> Option<Vec<Event<'_>>> {
        let mut events = Vec::new();
        self.reader(land).read(usize::MAX, &mut events, drop).then_some(events)
    }
}

/// The events of a page that have yet to be decoded.
pub(crate) struct EventReader<'a> {
    land: Land,
    parts: std::slice::Iter<'a, Bytes>,
    rest: &'a [u8],
}

impl<'a> EventReader<'a> {
    /// Appends the next events until there are `most`, and names each one's object as it goes.
    /// Returns whether they all made sense.
    #[inline]
    pub fn read(
        &mut self,
        most: usize,
        events: &mut Vec<Event<'a>>,
        mut name: impl FnMut(ObjectId),
    ) -> bool {
        while events.len() < most {
            if self.rest.is_empty() {
                let Some(part) = self.parts.next() else { break };
                self.rest = part;
            } else if let Some(id) = Event::read(&mut self.rest, &self.land, events) {
                name(id);
            } else {
                return false;
            }
        }
        true
    }
}
