//! One region's part in a find: a walk through its records, a page at a time, while entries go on being applied.
//!
//! A find is first *opened* in every region, and only then walked. At that instant an object is in some region's table
//! or outbox. The walk meets it unless it leaves first, and an open find notes whatever passes through the outbox.
//! So no object is missed that passes the filter all along, wherever it goes.
//!
//! The walk goes down the table, whose records only ever move down. A record may be met twice, but is never passed over.

use std::{collections::BTreeSet, time::Duration};

use meridian_world::{Filter, Object, ObjectId, RegionId};
use serde::{Deserialize, Serialize};

use crate::{Region, Transition, pages::object_bytes};

/// A page may have so much for each record that it may look at, within the bounds below.
/// That also bounds what reaches the asker's server at once, however many objects pass.
const BYTES_A_LOOK: usize = 4;
const PAGE_BYTES: [usize; 2] = [16 << 10, 128 << 10];
/// A look reads one or two cache lines, and the next record's come meanwhile. So many take as long as a visit.
const LOOKS_A_VISIT: usize = 8;
/// A child is placed by its ancestors, each of which is looked up.
const LOOKS_A_CHILD: u32 = 16;
/// With more, the find has to begin again.
const MAX_TRAVELLERS: usize = 1 << 16;

/// What a session asks of a region about a find.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FindStep {
    /// Begin to note what leaves.
    Open(Filter),
    /// Read one page. It can be asked for again.
    Page {
        /// As [`FindAnswer::Opened`] named it.
        find: u64,
        /// The last page's, or `u32::MAX` at first.
        below: u32,
        /// About how many records to look at. With none, it only keeps the find open.
        looks: u32,
    },
}

/// A host's answer to a [`FindStep`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FindAnswer {
    /// The find is open.
    Opened {
        /// Where.
        region: RegionId,
        /// The number by which this owner knows it.
        find: u64,
        /// How many records the region has.
        records: u32,
    },
    /// What one page has found.
    Page {
        /// Where.
        region: RegionId,
        /// With their private properties.
        objects: Vec<Object>,
        /// How many records are yet to be looked at.
        below: u32,
        /// On the last page: those that passed as they left. That may be old news, so they must be read.
        travellers: Vec<ObjectId>,
    },
    /// This owner doesn't have the find, which must begin again in every region.
    Lost,
}

impl FindStep {
    /// A page looks at no more records than this, which takes a millisecond or two.
    pub const MAX_LOOKS: u32 = 1 << 15;

    /// A find that is asked for no page for so long is dropped.
    pub const KEPT_FOR: Duration = Duration::from_secs(60);

    /// Ends a find that is no longer wanted, by skipping to its last page.
    pub fn close(find: u64) -> Self {
        Self::Page { find, below: 0, looks: 0 }
    }

    /// About how many records it looks at.
    pub fn looks(&self) -> u32 {
        if let Self::Page { looks, .. } = self { (*looks).min(Self::MAX_LOOKS) } else { 0 }
    }

    pub(crate) fn answer_bytes(&self) -> usize {
        (self.looks() as usize * BYTES_A_LOOK).clamp(PAGE_BYTES[0], PAGE_BYTES[1])
    }

    pub(crate) fn work(&self) -> usize {
        self.looks() as usize / LOOKS_A_VISIT
    }
}

/// A find that is open at one copy of a region. It is no part of the region's state.
#[derive(Debug)]
pub struct Finding {
    filter: Filter,
    /// A census puts the records in another order.
    epoch: u64,
    travellers: BTreeSet<ObjectId>,
}

impl Finding {
    /// Opens one, and says how many records there are.
    pub fn open(region: &Region, filter: Filter) -> (Self, u32) {
        let mut finding = Self { filter, epoch: region.epoch(), travellers: BTreeSet::new() };
        region.forest().table().effort().add_visits(region.departed_count() / LOOKS_A_VISIT);
        finding.note(region.departed());
        (finding, region.forest().records().len() as u32)
    }

    /// This must be called after each entry, since the next may take a handoff out of the outbox.
    pub fn follow(&mut self, region: &Region) {
        self.note(region.outbox().new_objects(region.land()));
    }

    fn note<'a>(&mut self, departed: impl Iterator<Item = Transition<'a>>) {
        for it in departed {
            let Some(((_, data), pose)) = it.after.zip(it.placed()) else { continue };
            if self.filter.passes(it.id, data.extras().rules.owner.as_ref(), it.layer(), pose.place)
                && self.travellers.len() <= MAX_TRAVELLERS
            {
                self.travellers.insert(it.id);
            }
        }
    }

    /// The page that a `step` asks for.
    pub fn page(&self, region: &Region, step: &FindStep) -> FindAnswer {
        let &FindStep::Page { below, .. } = step else { return FindAnswer::Lost };
        if region.epoch() != self.epoch || self.travellers.len() > MAX_TRAVELLERS {
            return FindAnswer::Lost;
        }
        let (forest, land, filter) = (region.forest(), region.land(), &self.filter);
        let mut below = forest.records().len().min(below as usize);
        let (mut looks, mut room_bytes) = (step.looks(), step.answer_bytes());
        let mut objects = Vec::new();
        while below > 0 && looks > 0 && room_bytes > 0 {
            (below, looks) = (below - 1, looks - 1);
            let &(id, ref record) = &forest.records()[below];
            let Some(body) = &record.body else { continue };
            let extras = body.data.extras();
            let owner = extras.rules.owner.as_ref();
            if !filter.passes_owner(id, owner) {
                continue;
            }
            let (mut layer, mut place) = (extras.layer, body.pose.place);
            if extras.parent.is_some() {
                looks = looks.saturating_sub(LOOKS_A_CHILD);
                (layer, place) =
                    (forest.seen_layer(id), forest.world_place(id, &land).unwrap_or(place));
            }
            if filter.passes(id, owner, layer, place)
                && let Some(object) = record.object_with_private(id)
            {
                room_bytes = room_bytes.saturating_sub(object_bytes(&object));
                objects.push(object);
            }
        }
        let travellers = self.travellers.iter().copied().take_while(|_| below == 0).collect();
        FindAnswer::Page { region: region.id(), objects, below: below as u32, travellers }
    }
}
