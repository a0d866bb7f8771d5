//! One region's part of a [cut](meridian_world::CutId), which is read while entries go on being applied.
//!
//! Marking a region copies no record. What a reader needs of a record is saved just before the record first
//! changes or moves. So each position of the table still stands for the record that it held at the mark.
//!
//! Copies of a region hold their records at different positions, and any of them may be asked for the next page. So
//! pages go by id: the records in the order of their ids, then the handoffs, and then the rulings. A page can be
//! read twice, and costs the same in a region of any size. It ends early, or is empty, where its copy has yet to sort.
//!
//! Marks are in no snapshot, so a copy that has been restored since lacks them.

use std::{num::NonZeroU32, ops::Range, time::Duration};

use meridian_world::{
    CutId, CutPage, HashMap, Holdings, Layers, Object, ObjectId, Pledge, Provenance, PutBack,
    RegionId, SavedRule, Stamp, UnconfirmedHandoff, Version,
};

use crate::{
    Effects,
    commit::Commit,
    id_order::IdOrder,
    pages::{ID_BYTES, object_bytes, revocation_bytes},
    permit::Site,
    put_back,
    record::Record,
    record_table::{RecordTable, Records},
};

/// A step of sorting takes about as long as putting so much on a page.
const BYTES_A_SORTING_STEP: usize = 32;

/// A region as it was at one cut.
#[derive(Clone, Debug)]
pub(crate) struct Mark {
    cut: CutId,
    /// Absent until it is [sealed](crate::CutStep::Seal).
    pub kept_for: Option<Duration>,
    /// For each position that held a record: its index in `saved` plus one, once it has been saved.
    slots: Vec<Option<NonZeroU32>>,
    saved: Vec<Saved>,
    /// Only a copy that is read works this out.
    order: IdOrder,
    /// How many of the records that `order` has seen had an object.
    objects: u64,
    /// The same for those saved records that had a parent, by id.
    saved_children: HashMap<ObjectId, NonZeroU32>,
    handoffs: Vec<UnconfirmedHandoff>,
    admitted: Vec<(RegionId, u64)>,
    rulings: Vec<SavedRule>,
    ruled_until: Stamp,
    /// These depend on the parcels, which may change before they are read.
    put_back: HashMap<ObjectId, PutBack>,
}

/// What a cut has of one record.
#[derive(Clone, Debug)]
struct Saved {
    id: ObjectId,
    object: Option<Object>,
    life: Version,
    provenance: Provenance,
    revoked: Option<Layers>,
    rules: Box<[SavedRule]>,
    pledge: Option<Box<Pledge>>,
    children: Box<[ObjectId]>,
    absent_children: Box<[ObjectId]>,
}

impl Mark {
    pub fn new(cut: CutId, commit: &Commit<impl Effects>) -> Self {
        let Commit { here, stamp, ref land, ref forest, ref exchange, ref rulebook, .. } = *commit;
        let site = Site { here, stamp, land, parcels: rulebook.parcels() };
        let mut handoffs = Vec::new();
        for (target, number, handoff) in exchange.outbox().numbered() {
            let holdings = holdings_of(&Vec::from_iter(handoff.records()), site);
            if holdings != Holdings::default() {
                handoffs.push(UnconfirmedHandoff { target, number, holdings });
            }
        }
        Self {
            cut,
            kept_for: None,
            slots: vec![None; forest.records().len()],
            saved: Vec::new(),
            order: IdOrder::default(),
            objects: 0,
            saved_children: HashMap::default(),
            handoffs,
            admitted: exchange.inbox().all_admitted().collect(),
            rulings: rulebook.listed(site.here, site.land),
            ruled_until: rulebook.ruled_until(site.stamp),
            put_back: put_back::in_forest(forest, site).into_iter().collect(),
        }
    }

    pub fn cut(&self) -> CutId {
        self.cut
    }

    /// The records at these positions are about to be changed, moved or removed.
    #[inline(never)]
    pub fn keep(&mut self, records: &Records, positions: Range<usize>) {
        let slots = self.slots.get_mut(positions.start..).unwrap_or_default();
        for (slot, (id, record)) in slots.iter_mut().zip(records.within(positions)) {
            if slot.is_none() {
                self.saved.push(Saved::of(*id, record));
                *slot = NonZeroU32::new(self.saved.len() as u32);
                self.saved_children.extend(record.parent().and(*slot).map(|slot| (*id, slot)));
            }
        }
    }

    /// Does as much of the sorting as goes with a page of `max_bytes`.
    pub fn sort_on(&mut self, records: &Records, max_bytes: usize) {
        let steps = max_bytes.div_ceil(BYTES_A_SORTING_STEP).max(1);
        self.order.advance(self.slots.len(), steps, |position| {
            let (id, has_object) = match self.slots[position] {
                Some(slot) => {
                    let saved = &self.saved[slot.get() as usize - 1];
                    (saved.id, saved.object.is_some())
                }
                None => (records[position].0, records[position].1.body.is_some()),
            };
            self.objects += u64::from(has_object);
            id
        });
    }

    /// The page that begins at `from`, and ends with the group or handoff that reaches `max_bytes`.
    ///
    /// Only the first page is `from` 0. Any other is from one more than the number of items before it, which may be none.
    pub fn page(&self, table: &RecordTable, from: u64, max_bytes: usize) -> CutPage {
        let mut page = CutPage::default();
        if from == 0 {
            page.admitted.clone_from(&self.admitted);
            page.ruled_until = Some(self.ruled_until);
        }
        let (records, sorted, mut bytes) = (self.slots.len(), self.order.sorted(), 0);
        let items = records + self.handoffs.len() + self.rulings.len();
        for item in from.saturating_sub(1) as usize..items {
            if bytes > max_bytes || sorted.len() < records.min(item + 1) {
                return CutPage { next: Some(item as u64 + 1), ..page };
            }
            bytes += match item.checked_sub(records) {
                None => self.add_group_at(sorted[item] as usize, table, &mut page.owned),
                Some(nth) if nth >= self.handoffs.len() => {
                    let ruling = &self.rulings[nth - self.handoffs.len()];
                    page.owned.rules.push(ruling.clone());
                    ruling.size_bytes()
                }
                Some(nth) => {
                    page.handoffs.push(self.handoffs[nth].clone());
                    let Holdings { objects, revoked, .. } = &self.handoffs[nth].holdings;
                    size_bytes(objects, revoked)
                }
            };
        }
        CutPage { owned_objects: Some(self.objects), ..page }
    }

    /// Adds the group whose root was at `position`, if one was, and returns its size.
    fn add_group_at(&self, position: usize, table: &RecordTable, to: &mut Holdings) -> usize {
        let saved = |slot: NonZeroU32| self.saved[slot.get() as usize - 1].clone();
        let top = match self.slots[position] {
            Some(slot) => saved(slot),
            None => {
                let (id, record) = &table.records()[position];
                Saved::of(*id, record)
            }
        };
        let child = |&id: &ObjectId| match self.saved_children.get(&id) {
            Some(&slot) => saved(slot),
            None => Saved::of(id, table.get(id).expect("a record is saved before it goes")),
        };
        let is_root = |top: &Saved| top.object.as_ref().is_none_or(|it| it.data.parent().is_none());
        let (objects_before, revoked_before) = (to.objects.len(), to.revoked.len());
        let mut other_bytes = 0;
        let (mut next, mut stack) = (Some(top).filter(is_root), Vec::new());
        while let Some(member) = next {
            stack.extend(member.children.iter().map(child));
            to.put_back.extend(self.put_back.get(&member.id).map(|&it| (member.id, it)));
            other_bytes += member.rules.iter().map(SavedRule::size_bytes).sum::<usize>();
            other_bytes += member.provenance.fell_from.as_ref().map_or(0, |it| it.as_str().len());
            other_bytes += member.pledge.as_ref().map_or(0, |it| it.part.size_bytes());
            member.add_to(to);
            next = stack.pop();
        }
        other_bytes + size_bytes(&to.objects[objects_before..], &to.revoked[revoked_before..])
    }
}

/// All that a backup needs of one whole group.
pub(crate) fn holdings_of(group: &[(ObjectId, &Record)], site: Site) -> Holdings {
    let mut holdings =
        Holdings { put_back: put_back::in_group(group, site), ..Holdings::default() };
    for &(id, record) in group {
        Saved::of(id, record).add_to(&mut holdings);
    }
    holdings
}

impl Saved {
    fn of(id: ObjectId, record: &Record) -> Self {
        // A parent may still have the absence of a child's earlier excursion too.
        let is_intact = |child: &ObjectId| {
            record.absences().all(|(ticket, absence)| ticket.child != *child || absence.is_intact())
        };
        let absent_children = record.absences().map(|(ticket, _)| ticket.child).filter(is_intact);
        Self {
            id,
            object: record.backed_up_object(id),
            life: record.life(),
            provenance: record.provenance(id),
            revoked: record.saved.layers().cloned(),
            rules: record.backed_up_rules(id).collect(),
            pledge: record.saved.dealings().pledge.clone(),
            children: record.children().into(),
            absent_children: absent_children.collect(),
        }
    }

    fn add_to(self, holdings: &mut Holdings) {
        holdings.lives.extend(self.object.is_some().then_some(self.life));
        if self.object.is_some() && self.provenance != Provenance::default() {
            holdings.provenances.push((self.id, self.provenance));
        }
        holdings.objects.extend(self.object);
        holdings.revoked.extend(self.revoked.map(|layers| (self.id, layers)));
        holdings.rules.extend(self.rules);
        holdings.pledges.extend(self.pledge.map(|it| *it));
        holdings.absent_children.extend(self.absent_children.iter().map(|&child| (self.id, child)));
    }
}

/// Never 0, since even a record that says nothing takes time to look at.
fn size_bytes(objects: &[Object], revoked: &[(ObjectId, Layers)]) -> usize {
    let sizes = objects.iter().map(object_bytes).chain(revoked.iter().map(revocation_bytes));
    ID_BYTES + sizes.sum::<usize>()
}
