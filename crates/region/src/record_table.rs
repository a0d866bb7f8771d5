//! A region's records by id, laid out so that a stream of changes seldom waits for memory.
//!
//! A record takes five cache lines, and is cold when its change comes. So the records lie side by
//! side, and a small table says where each is. Both can be fetched ahead, one after the other.

use std::{num::NonZeroU32, ops::Range};

use meridian_index::prefetch;
use meridian_world::{CutId, CutPage, ObjectId};
use smallvec::SmallVec;

use crate::{
    Contents, IdTable, Share,
    batch_reader::FEW,
    cut::Mark,
    effort::Effort,
    paged_list::PagedList,
    record::Record,
    record_notes::{RecordNotes, Sweep, Weight},
    scan::PartialScan,
    snapshot::{PART_RECORDS, PartialSnapshot, Tail},
    touched::{Likeness, Touched},
};

pub(crate) type Records = PagedList<(ObjectId, Record)>;

#[derive(Clone, Debug, Default)]
pub(crate) struct RecordTable {
    records: Records,
    positions: IdTable<Position>,
    /// The position to try first. One change looks its record up about ten times.
    focus: usize,
    /// One that is under way. Nothing may change or move a record without [`Self::keep`].
    snapshot: Option<Box<PartialSnapshot>>,
    /// The same goes for these.
    marks: Vec<Mark>,
    scan: Option<Box<PartialScan>>,
    /// Present while the region keeps a journal.
    touched: Option<Box<Touched>>,
    effort: Effort,
    /// A record's are forgotten whenever it may be changed or moved.
    notes: RecordNotes,
}

/// An index into the records, plus one. That lets the table mark its empty slots in no more room.
#[derive(Clone, Copy, Debug)]
struct Position(NonZeroU32);

impl Position {
    fn new(index: usize) -> Self {
        let number = u32::try_from(index + 1).ok().and_then(NonZeroU32::new);
        Self(number.expect("no memory holds so many records"))
    }

    #[inline]
    fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

impl RecordTable {
    #[inline]
    pub fn get(&self, id: ObjectId) -> Option<&Record> {
        self.find(id).map(|at| &self.records[at].1)
    }

    #[inline]
    pub fn get_mut(&mut self, id: ObjectId) -> Option<&mut Record> {
        self.find(id).map(|at| self.change(at))
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, id: ObjectId, new: impl Fn() -> Record) -> &mut Record {
        let at = self.find(id).unwrap_or_else(|| self.push(id, new()));
        self.change(at)
    }

    pub fn insert(&mut self, id: ObjectId, record: Record) {
        match self.get_mut(id) {
            Some(old) => *old = record,
            None => _ = self.push(id, record),
        }
    }

    pub fn remove(&mut self, id: ObjectId) -> Option<Record> {
        let position = self.positions.remove(id)?;
        self.keep(position.index()..position.index() + 1);
        self.keep(self.records.len() - 1..self.records.len());
        self.notes.forget(position.index());
        let (_, record) = self.records.swap_remove(position.index());
        self.touched.iter_mut().for_each(|it| it.note_removal(id, &record));
        if let Some(&(moved, _)) = self.records.get(position.index()) {
            self.positions.insert(moved, position);
        }
        Some(record)
    }

    /// Judges the records of one `share`. The last share also gives back memory that is no longer needed. No journal hears of
    /// it and the notes stay, so it must change no object, and bring no record into a [`Sweep`].
    pub fn retain(&mut self, share: Share, mut is_kept: impl FnMut(ObjectId, &mut Record) -> bool) {
        let positions = self.positions.iter().filter(|(id, _)| share.has(*id));
        let mut positions = Vec::from_iter(positions.map(|(_, position)| position.index()));
        positions.sort_unstable();
        self.effort.add_visits(positions.len());
        // A removal moves only the last record, which lies above all that are left.
        for at in positions.into_iter().rev() {
            self.keep(at..at + 1);
            if !is_kept(self.records[at].0, &mut self.records[at].1) {
                self.remove(self.records[at].0);
            }
        }
        if share.next().is_none() {
            self.records.shrink();
            self.positions.shrink();
        }
    }

    pub fn effort(&self) -> &Effort {
        &self.effort
    }

    pub fn records(&self) -> &Records {
        &self.records
    }

    /// In the order of their records, none of which it reads.
    pub fn ids(&self) -> Vec<ObjectId> {
        let mut ids = vec![ObjectId(0); self.records.len()];
        self.positions.iter().for_each(|(id, position)| ids[position.index()] = *id);
        ids
    }

    /// Begins a snapshot of the records as they are now, to lie between `head` and `tail`.
    pub fn begin_snapshot(&mut self, head: Vec<u8>, tail: Tail) {
        self.snapshot = Some(Box::new(PartialSnapshot::new(head, self.records.len(), tail)));
    }

    /// Does a part of that work, and returns the snapshot if it is now whole.
    pub fn continue_snapshot(&mut self) -> Option<Vec<u8>> {
        let snapshot = self.snapshot.as_mut()?;
        let (before, is_whole) = (snapshot.size_bytes(), snapshot.advance(&self.records));
        self.effort
            .add_encodings(self.records.len().min(PART_RECORDS), snapshot.size_bytes() - before);
        self.snapshot.take_if(|_| is_whole).map(|it| it.into_bytes())
    }

    pub fn set_scan(&mut self, scan: Option<PartialScan>) {
        self.scan = scan.map(Box::new);
    }

    /// Does a part of its scan, and returns that if it is now whole.
    pub fn continue_scan(&mut self) -> Option<Contents> {
        let (records, is_whole) = self.scan.as_mut()?.advance(&self.records);
        self.effort.add_encodings(records, 0);
        self.scan.take_if(|_| is_whole).map(|it| it.finish(&self.records))
    }

    /// Sets whether it notes which records are [`Touched`].
    pub fn watch(&mut self, is_on: bool) {
        self.touched = is_on.then(|| self.touched.take().unwrap_or_default());
    }

    pub fn note_stand_ins(&mut self, ids: &[ObjectId]) {
        self.touched.iter_mut().for_each(|it| it.note_stand_ins(ids));
    }

    pub fn pop_touched(&mut self) -> Option<(ObjectId, [Likeness; 2])> {
        let Self { touched, positions, records, .. } = self;
        touched.as_mut()?.pop(|id| Some(&records[positions.get(id)?.index()].1))
    }

    pub fn marks_mut(&mut self) -> &mut Vec<Mark> {
        &mut self.marks
    }

    pub fn has_mark(&self, cut: CutId) -> bool {
        self.marks.iter().any(|mark| mark.cut() == cut)
    }

    pub fn read_cut(&mut self, cut: CutId, from: u64, max_bytes: usize) -> Option<CutPage> {
        let at = self.marks.iter().position(|mark| mark.cut() == cut)?;
        self.marks[at].sort_on(&self.records, max_bytes);
        Some(self.marks[at].page(self, from, max_bytes))
    }

    /// A hint that [`Self::prefetch_record`] will soon be called.
    #[inline]
    pub fn prefetch_position(&self, id: ObjectId) {
        self.positions.prefetch(id);
    }

    /// A hint that `id` will soon be looked up.
    #[inline]
    pub fn prefetch_record(&self, id: ObjectId) {
        self.positions.get(id).into_iter().for_each(|it| prefetch(&self.records[it.index()]));
    }

    /// The same for what a player's move needs besides the record, once that has been sent for.
    #[inline]
    pub fn prefetch_parts(&self, id: ObjectId) {
        self.positions.get(id).into_iter().for_each(|it| self.prefetch_parts_at(it.index()));
    }

    #[inline]
    fn prefetch_parts_at(&self, at: usize) {
        let (_, record) = &self.records[at];
        record.gait.as_deref().into_iter().for_each(prefetch);
        record.links.as_deref().into_iter().for_each(prefetch);
        record.body.iter().for_each(|body| prefetch(body.data.extras()));
    }

    /// Gives all those hints for some `ids`, and returns the positions of their records.
    pub fn send_for(
        &self,
        ids: impl Iterator<Item = ObjectId> + Clone,
        with_parts: bool,
    ) -> SmallVec<[Option<usize>; FEW]> {
        ids.clone().for_each(|id| self.prefetch_position(id));
        let positions = SmallVec::from_iter(ids.map(|id| Some(self.positions.get(id)?.index())));
        positions.iter().flatten().for_each(|&at| prefetch(&self.records[at]));
        if with_parts {
            positions.iter().flatten().for_each(|&at| self.prefetch_parts_at(at));
        }
        positions
    }

    /// The record of `id`, if it is still at this `position`, for a plain move. That leaves its notes true. No journal hears of it.
    #[inline]
    pub fn get_to_move(&mut self, position: usize, id: ObjectId) -> Option<&mut Record> {
        self.records.get(position).filter(|(other, _)| *other == id)?;
        self.focus = position;
        self.keep(position..position + 1);
        Some(&mut self.records[position].1)
    }

    /// A hint that the [weights](Self::weight) of these `ids` are about to be read.
    #[inline]
    pub fn prefetch_weights(&self, ids: impl Iterator<Item = ObjectId> + Clone) {
        ids.clone().for_each(|id| self.prefetch_position(id));
        ids.filter_map(|id| self.positions.get(id)).for_each(|it| self.notes.prefetch(it.index()));
    }

    /// What was [noted](Self::note_weight) of `id`, if it hasn't been changed since. It reads no record.
    #[inline]
    pub fn weight(&self, id: ObjectId) -> Weight {
        self.positions.get(id).map_or(Weight::Unknown, |it| self.notes.weight(it.index()))
    }

    #[inline]
    pub fn note_weight(&self, id: ObjectId, weight: Weight) {
        if let Some(at) = self.find(id) {
            self.notes.note_weight(at, weight);
        }
    }

    /// The records of one kind, in an order that differs between replicas. It reads only those, and any that has changed since
    /// the last sweep.
    pub fn sweep(&self, sweep: Sweep) -> impl Iterator<Item = (ObjectId, &Record)> {
        let positions =
            (0..self.records.len()).filter(move |&at| !self.notes.is_outside(at, sweep));
        positions.filter_map(move |at| {
            let (id, record) = &self.records[at];
            if sweep.includes(record) {
                return Some((*id, record));
            }
            self.notes.note_sweeps(at, record);
            None
        })
    }

    /// Visits the ids of all that hangs from a `record`. It reads no record that a sweep has found to have no children.
    pub fn visit_descendants(&self, record: &Record, visit: &mut impl FnMut(ObjectId)) {
        record.children().iter().for_each(|&id| self.prefetch_position(id));
        for &id in record.children() {
            visit(id);
            if let Some(at) = self.search(id).filter(|&at| !self.notes.is_outside(at, Sweep::Stems))
            {
                self.effort.add_visits(1);
                self.visit_descendants(&self.records[at].1, visit);
            }
        }
    }

    /// A hint that `id` is about to be looked up many times.
    #[inline]
    pub fn focus_on(&mut self, id: ObjectId) {
        self.focus = self.search(id).unwrap_or(self.focus);
    }

    #[inline]
    fn change(&mut self, at: usize) -> &mut Record {
        self.keep(at..at + 1);
        self.notes.forget(at);
        let (id, record) = &mut self.records[at];
        if let Some(touched) = &mut self.touched {
            touched.note(*id, record);
        }
        record
    }

    #[inline]
    fn keep(&mut self, positions: Range<usize>) {
        for mark in &mut self.marks {
            mark.keep(&self.records, positions.clone());
        }
        if let Some(snapshot) = &mut self.snapshot {
            snapshot.keep(&self.records, positions.clone());
        }
        if let Some(scan) = &mut self.scan {
            scan.keep(&self.records, positions);
        }
    }

    #[inline]
    fn find(&self, id: ObjectId) -> Option<usize> {
        let is_in_focus = self.records.get(self.focus).is_some_and(|(other, _)| *other == id);
        if is_in_focus { Some(self.focus) } else { self.search(id) }
    }

    #[inline(never)]
    fn search(&self, id: ObjectId) -> Option<usize> {
        self.positions.get(id).map(|position| position.index())
    }

    fn push(&mut self, id: ObjectId, record: Record) -> usize {
        self.positions.insert(id, Position::new(self.records.len()));
        self.notes.forget(self.records.len());
        self.records.push((id, record));
        self.records.len() - 1
    }
}

/// Replicas that hold the same records are the same, in whatever order they hold them.
impl PartialEq for RecordTable {
    fn eq(&self, other: &Self) -> bool {
        self.records.len() == other.records.len()
            && self.records.iter().all(|(id, record)| other.get(*id) == Some(record))
    }
}

impl Eq for RecordTable {}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use meridian_world::Version;
    use proptest::prelude::*;

    use super::*;
    use crate::{
        WriterId,
        expiry::{Silence, Uptime},
        record::{Body, Login},
    };

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn a_sweep_finds_all_of_its_kind_and_leaves_no_other_record_to_be_read_again(
            steps in prop::collection::vec((0..10, (0..40_u64).prop_map(ObjectId), any::<bool>()), 0..200),
        ) {
            let record = |is_avatar: bool| {
                let silence = Silence::from(Uptime::default());
                let login = is_avatar.then_some(Login { writer: WriterId(1), is_player: true, silence });
                let body = Body { pose: Default::default(), data: Default::default(), login };
                Record { body: Some(body), ..Record::default() }
            };
            let mut table = RecordTable::default();
            for (kind, id, is_avatar) in steps {
                match kind {
                    0 => table.retain(Share::WHOLE, |it, _| it.0 % 7 != id.0),
                    1..3 => _ = table.remove(id),
                    3..5 => *table.get_or_insert_with(id, Record::default) = record(is_avatar),
                    5..8 => table.insert(id, record(is_avatar)),
                    _ => {
                        let all = table.records.iter().filter(|it| it.1.is_avatar());
                        let avatars = Vec::from_iter(all.map(|it| it.0));
                        prop_assert!(table.sweep(Sweep::Avatars).map(|it| it.0).eq(avatars.clone()));
                        let is_due = |&at: &usize| !table.notes.is_outside(at, Sweep::Avatars);
                        prop_assert_eq!((0..table.records.len()).filter(is_due).count(), avatars.len());
                    }
                }
            }
        }

        #[test]
        fn a_snapshot_has_the_records_as_they_were_when_it_began(
            count in prop_oneof![0..30_u64, 16_370..16_400_u64],
            steps in prop::collection::vec((0..40, 0..40_u64, any::<bool>()), 0..60),
        ) {
            let record = |version| Record { version: Version(version), ..Record::default() };
            let before = Vec::from_iter((0..count).map(|id| (ObjectId(id), record(id))));
            let mut table = RecordTable::default();
            before.iter().for_each(|(id, record)| table.insert(*id, record.clone()));
            table.begin_snapshot(vec![1], Tail { after_parcels: vec![2], ..Tail::default() });
            let mut snapshot = None;
            for (kind, near, is_at_end) in steps {
                let id = ObjectId(if is_at_end { (count + 5).saturating_sub(near) } else { near });
                match kind {
                    0 => table.retain(Share::WHOLE, |_, it| !std::mem::take(&mut it.version).0.is_multiple_of(5)),
                    1 => (0..table.records.len()).for_each(|at| table.change(at).version.0 += 1),
                    2..5 => snapshot = snapshot.or(table.continue_snapshot()),
                    5..20 => _ = table.remove(id),
                    20..30 => table.get_or_insert_with(id, || record(0)).version.0 += 1,
                    _ => table.insert(id, record(99_999)),
                }
            }
            let snapshot = snapshot.or_else(|| (0..3).find_map(|_| table.continue_snapshot()));
            let (head, mut records, tail): (u8, Vec<(ObjectId, Record)>, u8) =
                postcard::from_bytes(&snapshot.unwrap()).unwrap();
            records.sort_by_key(|(id, _)| *id);
            prop_assert!((head, records, tail) == (1, before, 2));
        }
    }

    proptest! {
        #[test]
        fn it_agrees_with_a_tree(steps in prop::collection::vec((0..10, 0..30_u64), 0..300)) {
            let (mut table, mut tree) = (RecordTable::default(), BTreeMap::new());
            for ((kind, id), version) in steps.into_iter().zip((0..).map(Version)) {
                let (id, record) = (ObjectId(id), Record { version, ..Record::default() });
                match kind {
                    0 => {
                        table.retain(Share::WHOLE, |_, it| !it.version.0.is_multiple_of(5));
                        tree.retain(|_, it: &mut Record| !it.version.0.is_multiple_of(5));
                    }
                    1..3 => table.focus_on(id),
                    3..5 => prop_assert_eq!(table.remove(id), tree.remove(&id)),
                    _ => {
                        table.insert(id, record.clone());
                        tree.insert(id, record);
                    }
                }
                prop_assert_eq!(table.records().len(), tree.len());
                prop_assert!((0..30).map(ObjectId).all(|id| table.get(id) == tree.get(&id)));
            }
        }
    }
}
