//! The work that commands will take in a region as it is now.
//!
//! A request doesn't show that. One byte for a large object has all of it sent to each mirror, and a step of
//! one part takes a walk through all that hangs from it. No outcome depends on an appraisal, so it may be rough.

use std::{borrow::Cow, collections::BTreeMap};

use meridian_world::{
    Bounds, Change, ControlChange, Edit, HashMap, MAX_GROUP_OBJECTS, MAX_GROUP_RADIUS_MM, ObjectId,
    RegionId, ServerId, limits,
};
use smallvec::SmallVec;

use crate::{
    Asker, Command, DealStep, Entry, Operation, Region, Request, Submission, WriterId,
    batch_reader::{BatchReader, FEW},
    forest::Forest,
    freight::freight_of,
    record::Record,
    record_notes::Weight,
    short_move::Moves,
};

/// Sending so many bytes to mirrors counts as one visit to a record.
pub(crate) const BYTES_A_VISIT: usize = 8;
/// The length of a batch is bound enough for objects with no more data than this.
const FREE_BYTES: usize = 128;
/// Among more children than this, each few are taken to be alike. Or an appraisal would cost as much as its change.
const MANY_CHILDREN: usize = 64;
const SAMPLES: usize = 16;
/// An object is [modest](Weight::Modest) if it takes no more work than this to tell a mirror of its group.
const MODEST_WORK: usize = 64;
/// A crowd has so many moves of such objects that only one run of requests in so many is appraised, and stands for the rest.
const MODEST_STRIDE: usize = 8;

/// The [work](crate::Cost::work) that one command will take.
#[derive(Debug, Default)]
pub struct Appraisal {
    /// Its gateway and its number, if it is a batch.
    pub batch: Option<(ServerId, u64)>,
    /// That of all its requests.
    pub work: usize,
    /// The [freight](crate::freight) that they will add to the lane to each region. Only an owner reckons this.
    pub freight: BTreeMap<RegionId, usize>,
    /// The writer of each request that adds any of that freight.
    pub senders: SmallVec<[WriterId; 2]>,
    requests: usize,
    plain_reads: usize,
    dear: Vec<Dear>,
}

/// A request that takes any work, or adds any freight.
#[derive(Debug)]
struct Dear {
    position: usize,
    work: usize,
    freight: usize,
}

impl Appraisal {
    /// The price of each request, in order. That is its work, or its freight if that is dearer: what fills a
    /// lane fills a gateway's window too.
    ///
    /// A handoff counts as `least_freight` at least.
    pub fn quotes(&self, least_freight: usize) -> impl Iterator<Item = usize> {
        let price = move |it: &Dear| {
            let freight = if it.freight > 0 { it.freight.max(least_freight) } else { 0 };
            it.work.max(freight * (limits::WINDOW_WORK / limits::FULL_LANE_FREIGHT))
        };
        let mut dear = self.dear.iter().peekable();
        (0..self.requests).map(move |at| dear.next_if(|it| it.position == at).map_or(0, price))
    }

    /// Whether it has any request but plain reads, which mirrors send in their thousands after a recovery.
    pub fn has_more_than_reads(&self) -> bool {
        self.requests > self.plain_reads
    }

    /// The work of the dearest request.
    pub fn of_dearest(&self) -> usize {
        self.dear.iter().map(|it| it.work).max().unwrap_or(0)
    }
}

/// Tells whether a group would come into some mirror's reach, if it went from one bounds to another.
pub type NewlyReaches<'a> = &'a dyn Fn([Bounds; 2]) -> bool;

impl Region {
    /// Takes the first of some `encoded` commands, and returns it with its appraisal.
    pub fn appraise_first<'a>(
        &self,
        encoded: &mut &'a [u8],
        newly_reaches: Option<NewlyReaches>,
    ) -> (&'a [u8], Appraisal) {
        let (forest, (subtrees, told, shipped, appraisal)) = (self.forest(), Default::default());
        let mut appraiser =
            Appraiser { region: self, forest, newly_reaches, subtrees, told, shipped, appraisal };
        let rest = appraiser.read(encoded).unwrap_or_default();
        let first;
        (first, *encoded) = encoded.split_at(encoded.len() - rest.len());
        (first, appraiser.appraisal)
    }

    /// The work of all of an entry's commands, for a copy that has no mirrors.
    pub fn appraise_entry(&self, entry: &[u8]) -> usize {
        let Some(mut rest) = Entry::open(entry).1 else { return 0 };
        let next = || (!rest.is_empty()).then(|| self.appraise_first(&mut rest, None).1.work);
        std::iter::from_fn(next).sum()
    }
}

struct Appraiser<'a> {
    region: &'a Region,
    forest: &'a Forest,
    newly_reaches: Option<NewlyReaches<'a>>,
    subtrees: HashMap<ObjectId, Subtree>,
    /// A run of changes to one root is published once. This is the last root, and what its run was charged for that.
    told: Option<(ObjectId, usize)>,
    /// The last object that was charged for a handoff. Any further changes to it find it gone.
    shipped: Option<ObjectId>,
    appraisal: Appraisal,
}

/// An object with all that hangs from it.
#[derive(Clone, Copy)]
struct Subtree {
    descendants: usize,
    /// The work of sending all of their data.
    telling: usize,
}

impl Appraiser<'_> {
    /// Appraises the first of `commands`, and returns the rest.
    fn read<'a>(&mut self, commands: &'a [u8]) -> Option<&'a [u8]> {
        if let Some(mut batch) = BatchReader::skim(commands) {
            self.appraisal.batch = Some((batch.heading.gateway, batch.heading.number));
            let mut requests = Vec::new();
            while batch.read(&mut requests).ok()? {
                self.add(&requests);
                batch.visit_long_run(|moves| self.add_moves(moves, &mut requests));
            }
            return Some(batch.rest);
        }
        let (command, rest) = postcard::take_from_bytes(commands).ok()?;
        if let Command::Pursue { batch, .. } = command {
            self.appraisal.batch = Some((batch.gateway, batch.number));
            self.add(&batch.requests);
        }
        Some(rest)
    }

    /// How many plain moves this one stands for. That is 0 if it needs no appraisal. It comes at this `position` of its batch.
    #[inline(always)]
    fn stands_for(&self, plain_move: &Submission, position: usize) -> usize {
        let (land, change) = (self.region.land(), &plain_move.change);
        if change.edit.place().is_none_or(|it| land.region_at(it) != self.region.id()) {
            return 1;
        } else if self.newly_reaches.is_none() {
            return 0;
        }
        match self.forest.table().weight(change.id) {
            Weight::Light => 0,
            Weight::Modest if !matches!(plain_move.asker, Asker::Player(_)) => {
                let number = self.appraisal.batch.map_or(0, |(_, number)| number as usize);
                MODEST_STRIDE
                    * usize::from(
                        (position / FEW).wrapping_add(number).is_multiple_of(MODEST_STRIDE),
                    )
            }
            _ => 1,
        }
    }

    /// Only the few that need an appraisal are made into `requests`.
    fn add_moves(&mut self, moves: &Moves, requests: &mut Vec<Request>) {
        if self.newly_reaches.is_some() {
            self.forest.table().prefetch_weights(moves.ids());
        }
        let (first, count) = (self.appraisal.requests, moves.count());
        let is_due = |&row: &usize| self.stands_for(&moves.submission(row), first + row) > 0;
        let due = SmallVec::<[_; FEW]>::from_iter((0..count).filter(is_due));
        requests.clear();
        requests.extend(due.iter().map(|&row| moves.request(row)));
        self.add_at(requests, due.iter().map(|row| first + row));
        self.appraisal.requests += count;
    }

    fn add(&mut self, requests: &[Request]) {
        self.add_at(requests, self.appraisal.requests..);
        self.appraisal.requests += requests.len();
    }

    /// Appraises `requests`, which come at these `positions` of their batch.
    fn add_at(&mut self, requests: &[Request], positions: impl Iterator<Item = usize> + Clone) {
        let count = |(request, position): (&Request, usize)| match &request.operation {
            Operation::Change(it) if it.plain_move().is_some() => self.stands_for(it, position),
            _ => 1,
        };
        let ids = requests.iter().map(|it| it.operation.object());
        let is_owner = self.newly_reaches.is_some();
        ids.clone().flatten().filter(|_| is_owner).for_each(|id| self.forest.prefetch_position(id));
        let counts =
            SmallVec::<[_; FEW]>::from_iter(requests.iter().zip(positions.clone()).map(count));
        if is_owner {
            let due = ids.zip(&counts).filter_map(|(id, &count)| id.filter(|_| count > 0));
            due.clone().for_each(|id| self.forest.prefetch_record(id));
            due.for_each(|id| self.forest.prefetch_parts(id));
        }
        for ((Request { operation, writer, .. }, count), position) in
            requests.iter().zip(counts).zip(positions)
        {
            let (mut work, mut freight) = (operation.cost().work, 0);
            let change = self.change_in(operation);
            if change.as_ref().is_some_and(|it| self.is_made_elsewhere(&it.change)) {
                work = 0;
            } else if let Some(it) = change.as_deref()
                && count > 0
            {
                let destination = self.region.destination_of(it);
                let leaves = destination.is_some() && it.change.edit.place().is_some();
                work += count * self.of_change(&it.change, &it.asker, leaves);
                if let Some(target) = destination.filter(|_| is_owner) {
                    freight = self.freight_of(it);
                    *self.appraisal.freight.entry(target).or_default() += freight;
                    self.appraisal.senders.extend((freight > 0).then_some(*writer));
                }
            }
            if work + freight > 0 {
                self.appraisal.dear.push(Dear { position, work, freight });
                self.appraisal.work += work;
            }
            self.appraisal.plain_reads += usize::from(matches!(operation, Operation::Read(_)));
        }
    }

    /// The change that a request has the region judge or make, whoever asks for it.
    #[inline]
    fn change_in<'a>(&self, operation: &'a Operation) -> Option<Cow<'a, Submission>> {
        let part = match operation {
            Operation::Change(it) => return Some(Cow::Borrowed(it)),
            Operation::Deal(step) => match &**step {
                DealStep::Pledge(_, part, _) => part,
                DealStep::Honour(_, id, _) => &self.forest.get(*id)?.saved.pledge()?.part,
                DealStep::Decide(..) | DealStep::Drop(..) | DealStep::Close(..) => return None,
            },
            _ => return None,
        };
        Some(Cow::Owned(Submission::new(part.change(), 0)))
    }

    /// Whether it is a creation that this region will only answer for. A gateway follows each new child to its
    /// parent's region, to ask what became of it. So a dressed crowd's region gets one of these for each thing.
    fn is_made_elsewhere(&self, Change { id, edit, .. }: &Change) -> bool {
        matches!(edit, Edit::Create(..))
            && match self.forest.get(*id) {
                Some(record) => record.body.is_some(),
                None => self.region.land().home_of(*id) != self.region.id(),
            }
    }

    /// Notes the weight of an object that has no parent, and is not light.
    fn weigh(&mut self, id: ObjectId) {
        let Subtree { descendants, telling } = self.subtree(id);
        let weight =
            if descendants + telling <= MODEST_WORK { Weight::Modest } else { Weight::Heavy };
        self.forest.table().note_weight(id, weight);
    }

    /// For a change that would send its object to another region.
    fn freight_of(&mut self, submission: &Submission) -> usize {
        let Change { id, ref edit, .. } = submission.change;
        let is_parent_here = edit.parent().is_some_and(|it| self.forest.get(it).is_some());
        if is_parent_here || self.shipped.replace(id) == Some(id) {
            return 0;
        }
        let is_here = self.forest.get(id).is_some_and(|it| it.body.is_some());
        match edit {
            Edit::Create(..) | Edit::Login(..) if !is_here => freight_of(1, edit.carried_bytes()),
            _ if !is_here => 0,
            _ if edit.is_deletion() => freight_of(1, 0),
            _ => {
                let Subtree { descendants, telling } = self.subtree(id);
                freight_of(1 + descendants, edit.carried_bytes()) + telling
            }
        }
    }

    /// `leaves` says whether it names a place in another region.
    #[inline]
    fn of_change(&mut self, change: &Change, asker: &Asker, leaves: bool) -> usize {
        let (Change { id, edit, .. }, forest) = (change, self.forest);
        self.told.take_if(|(it, _)| it != id);
        let is_plain = change.plain_move().is_some();
        let new_parent = edit.parent().and_then(|it| forest.get(it)).map_or(0, telling);
        let Some(record) = forest.get(*id) else { return new_parent };
        if !record.is_in_group() && telling(record) == 0 {
            forest.table().note_weight(*id, Weight::Light);
            return new_parent;
        }
        let root = record.parent().map_or(*id, |_| forest.root_of(*id).id);
        match forest.table().weight(root) {
            Weight::Unknown if is_plain && root == *id => self.weigh(root),
            // A child's growth doesn't change its root's record.
            Weight::Modest if edit.sets_data() => forest.table().note_weight(root, Weight::Unknown),
            _ => {}
        }
        if let Edit::Emit(_) = edit {
            return self.subtree(root).descendants;
        } else if may_alter_a_group(edit) {
            let old_parent = record.parent().and_then(|it| forest.get(it)).map_or(0, telling);
            let gone = if edit.is_deletion() { telling(record) } else { 0 };
            let told = self.subtree(*id).telling - gone + old_parent + new_parent;
            return self.subtree(root).descendants + told;
        }
        let told = if leaves || self.enters_a_mirror(record, edit) {
            let Subtree { descendants, telling } = self.subtree(root);
            descendants + telling
        } else {
            usize::from(edit.sets_data()) * telling(record)
        };
        if root != *id {
            return told + self.subtree(*id).descendants;
        }
        let (_, earlier) = self.told.unwrap_or_default();
        self.told = Some((*id, told.max(earlier)));
        // A player's change is judged by all that hangs from its object.
        let walk = match asker {
            Asker::Service => 0,
            Asker::Avatar(_) if is_plain => 0,
            _ => self.subtree(*id).descendants,
        };
        told.saturating_sub(earlier) + walk
    }

    /// Whether an update would have all of its object's group sent to a mirror that lacks it.
    fn enters_a_mirror(&self, record: &Record, edit: &Edit) -> bool {
        let (Some(newly_reaches), Edit::Update(patch), Some(pose)) =
            (self.newly_reaches, edit, record.pose())
        else {
            return false;
        };
        let moved = patch.applied_to(pose);
        let Some(parent) = record.parent_here() else {
            return newly_reaches([pose, moved].map(|it| record.bounds_at(it)));
        };
        let root = self.forest.root_of(parent);
        let path_mm = edit.attachment().offset.map_or(0, |it| it.length_mm());
        root.record.bounds().is_some_and(|old| {
            let radius_mm = old.radius_mm.max(path_mm.saturating_add(root.path_mm));
            let new = Bounds {
                size_mm: old.size_mm.max(moved.size_mm),
                radius_mm: radius_mm.min(MAX_GROUP_RADIUS_MM),
                ..old
            };
            new != old && newly_reaches([old, new])
        })
    }

    fn subtree(&mut self, id: ObjectId) -> Subtree {
        let forest = self.forest;
        if forest[id].children().is_empty() {
            return Subtree { descendants: 0, telling: telling(&forest[id]) };
        }
        if let Some(&known) = self.subtrees.get(&id) {
            return known;
        }
        let children = forest[id].children();
        let stride = if children.len() > MANY_CHILDREN { children.len() / SAMPLES } else { 1 };
        let mut all = Subtree { descendants: 0, telling: telling(&forest[id]) };
        for alike in children.chunks(stride) {
            let first = self.subtree(alike[0]);
            all.descendants += alike.len() * (1 + first.descendants);
            all.telling += alike.len() * first.telling;
        }
        // No group has more, so the samples were not typical.
        let excess = all.descendants.div_ceil(MAX_GROUP_OBJECTS);
        let all = Subtree { descendants: all.descendants / excess, telling: all.telling / excess };
        *self.subtrees.entry(id).or_insert(all)
    }
}

/// The work of sending an object's data, with which goes the list of its children.
fn telling(record: &Record) -> usize {
    let data_bytes = record.body.as_ref().map_or(0, |it| it.data.size_bytes());
    (data_bytes + size_of_val(record.children()) / 2).saturating_sub(FREE_BYTES) / BYTES_A_VISIT
}

fn may_alter_a_group(edit: &Edit) -> bool {
    !matches!(edit, Edit::Update(_))
        || edit.attachment().parent.is_some()
        || edit.layer().is_some()
        || edit.sets_rules()
        || edit.control().is_some_and(|it| !matches!(it, ControlChange::Use(_)))
}
