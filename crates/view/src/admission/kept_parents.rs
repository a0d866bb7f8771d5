//! A parent that is in a set only for a [lost child](super::lost_children) is kept up to date.
//!
//! The child has no cause to leave, and its region may be stopped for good, so the parent can't stand still until then.
//! No eye has such a parent, so its states come from the mirror or from reads by id, in [a frame of their own](crate::extra_frame).
//! It is lent a handle for those, and still counts as brought. Only a new view can take that handle back.
//!
//! A replayed `Watch` must not find out where an object has gone, so none of this is done for a probe.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use meridian_feed::Observation;
use meridian_index::Eye;
use meridian_protocol::frame::{Carry, Handle};
use meridian_world::{HashMap, HashSet, Object, ObjectId, Stamp, world_pose};

use super::{Admission, Gate, Moves, is_current};
use crate::{
    Key, Known, Life,
    extra_frame::{Member, Name},
};

/// Above every key, and every handle that a prelude gives out.
const FIRST_LENT_HANDLE: Handle = 1 << 30;

/// What one viewer has been sent in this way.
#[derive(Debug, Default)]
pub(super) struct Loans {
    handles: HashMap<ObjectId, Handle>,
    /// New ancestors, which have no positions. The view ends with the frame in which they enter.
    pub entered: Vec<(ObjectId, Known)>,
    /// At least as high as all that reads have found.
    pub floor: Stamp,
}

/// What the frame for one viewer's kept parents is to say.
#[derive(Debug, Default)]
pub(crate) struct KeptParents {
    pub states: Vec<KeptState>,
    /// Objects in view that those hang from, which the main frame must bring up to date.
    pub bearers: Vec<Key>,
    /// Whether any kept parent is beyond the mirror's reach.
    pub needs_reads: bool,
}

#[derive(Debug)]
pub(crate) struct KeptState {
    pub object: Object,
    pub life: Life,
    pub handle: Handle,
    /// What the client has of it so far.
    pub member: Option<Member>,
}

impl KeptState {
    pub fn has_another_parent(&self) -> bool {
        self.member.is_some_and(|it| it.parent != self.object.data.parent())
    }
}

/// The newest state of an object, which is no older than any that the client has had.
struct Newest {
    object: Object,
    last: Observation,
    life: Life,
    /// If it is from a read: a stamp by which that was served.
    read: Option<Stamp>,
}

impl Admission {
    /// Whether an object that has been lent a handle is about to be rebound or dropped.
    pub(super) fn must_recall_a_loan(
        &mut self,
        pinned: &HashSet<ObjectId>,
        gate: &mut Gate,
    ) -> bool {
        let mut lent = Vec::from_iter(self.loans.iter().flat_map(|it| it.handles.keys().copied()));
        lent.sort_unstable();
        lent.into_iter()
            .any(|id| self.is_rebound(id) || !pinned.contains(&id) && self.is_gone(id, gate))
    }

    /// Notes in `moves` the new states of what stays only for those of the `waiting` children that are lost.
    #[cold]
    pub(super) fn update_kept_parents(
        &mut self,
        waiting: &HashSet<ObjectId>,
        eye: &Eye,
        gate: &mut Gate,
        moves: &mut Moves,
    ) {
        let mut news = BTreeMap::new();
        for group in self.kept_groups(waiting, gate) {
            news.extend(self.news_of_group(&group, eye, gate, moves).into_iter().flatten());
        }
        let mut sent = HashMap::default();
        for (id, Newest { object, last, life, read }) in news {
            let brought = self.position_of(id).map(|at| &self.brought[at]);
            if brought.is_some_and(|it| it.known(&self.held).least_version() >= object.version) {
                continue;
            }
            let loans = self.loans.get_or_insert_default();
            let member = brought.map(|it| Member {
                name: loans
                    .handles
                    .get(&id)
                    .map_or(Name::Position(it.position), |&it| Name::Handle(it)),
                parent: self.groups.as_ref().and_then(|groups| groups.parent_of(id)),
                life,
            });
            let spare = FIRST_LENT_HANDLE + loans.handles.len() as Handle;
            let handle = *loans.handles.entry(id).or_insert(spare);
            loans.floor = loans.floor.max(read.unwrap_or_default());
            let known = Known::Observed { last, lacks: Carry::Nothing, life };
            match member {
                Some(_) => _ = sent.insert(id, known),
                None => loans.entered.push((id, known)),
            }
            moves.kept.states.push(KeptState { object, life, handle, member });
        }
        if let Some(groups) = self.groups.as_mut().filter(|_| !moves.kept.states.is_empty()) {
            for KeptState { object, .. } in &moves.kept.states {
                groups.set_parent(object.id, object.data.parent());
            }
            let as_sent = |(id, old)| (id, sent.get(&id).copied().unwrap_or(old));
            self.held = self.held.iter().map(as_sent).collect();
            self.note_carried_by(|_, id| sent.contains_key(&id));
        }
    }

    /// The brought objects that lost children hang from, by the root that the client has for them. A group
    /// goes on waiting while it has a child whose news may only be late, or a probe.
    fn kept_groups(&self, waiting: &HashSet<ObjectId>, gate: &Gate) -> Vec<BTreeSet<ObjectId>> {
        let Some(groups) = &self.groups else { return Vec::new() };
        let is_probe = |id| self.position_of(id).is_some_and(|at| self.brought[at].is_probe);
        let (mut by_root, mut late) = (BTreeMap::<_, BTreeSet<_>>::new(), HashSet::default());
        for &child in waiting {
            let Some(root) = groups.above(child).last() else { continue };
            if !self.is_lost(child, gate) || groups.above(child).chain([child]).any(is_probe) {
                late.insert(root);
            }
            by_root
                .entry(root)
                .or_default()
                .extend(groups.above(child).filter(|&id| self.has_unnamed(id)));
        }
        by_root.retain(|root, _| !late.contains(root));
        // What is lost itself has no news to wait for.
        let is_known = |&id: &ObjectId| {
            let key = gate.objects.find(id, None);
            !waiting.contains(&id)
                || key.is_some_and(|it| gate.objects.placed(it, gate.index).is_some())
        };
        by_root.into_values().map(|group| group.into_iter().filter(is_known).collect()).collect()
    }

    /// The newest states of a `group` and of the ancestors that those name, if all of them may be sent.
    fn news_of_group(
        &self,
        group: &BTreeSet<ObjectId>,
        eye: &Eye,
        gate: &mut Gate,
        moves: &mut Moves,
    ) -> Option<BTreeMap<ObjectId, Newest>> {
        let (mut news, mut next) = (BTreeMap::new(), Vec::from_iter(group.iter().copied()));
        while let Some(id) = next.pop() {
            if let Some(key) = gate.objects.find(id, None).filter(|&key| eye.has(key)) {
                // An enter may yet be put off.
                news.extend(moves.enters.contains(&key).then_some((id, None)));
                moves.kept.bearers.push(key);
            } else if let Entry::Vacant(entry) = news.entry(id) {
                moves.kept.needs_reads |= gate.objects.find(id, None).is_none();
                let is_free = group.contains(&id) || !self.has_unnamed(id);
                let newest = is_free.then(|| self.newest(id, gate)).flatten();
                next.extend(newest.as_ref().and_then(|it| it.object.data.parent()));
                entry.insert(newest);
            }
        }
        let news: BTreeMap<_, _> =
            news.into_iter().map(|(id, it)| Some((id, it?))).collect::<Option<_>>()?;
        news.values().all(|it| agrees_with_its_ancestors(it, &news, gate)).then_some(news)
    }

    /// An object's newest state, if the viewer may be sent that, and it is of any life that the client has.
    fn newest(&self, id: ObjectId, gate: &mut Gate) -> Option<Newest> {
        let known = self.position_of(id).map(|at| self.brought[at].known(&self.held));
        let newest = if let Some(key) = gate.objects.find(id, None) {
            let (entry, life) = (gate.objects.entry(key), gate.objects.life(key));
            let last = gate.objects.observe_key(key, gate.index);
            is_current((key, entry), known, self.floor(), gate).then(|| Newest {
                object: entry.object.clone(),
                last,
                life,
                read: None,
            })?
        } else {
            gate.awaited.missing.push(id);
            let reading = gate.readings.after(id, self.began)?;
            let (object, life) = gate.readings.state_of(id)?.clone();
            Newest { object, last: reading.found, life, read: Some(reading.clock) }
        };
        let is_open = newest.last.pose.is_some() && gate.from.allows(newest.last.layer);
        (is_open && known.is_none_or(|it| !it.life().is_before(newest.life.0))).then_some(newest)
    }
}

/// Each object is read by itself. So a child is sent only if the states of its ancestors put it where its own read found it.
fn agrees_with_its_ancestors(
    state: &Newest,
    all: &BTreeMap<ObjectId, Newest>,
    gate: &Gate,
) -> bool {
    let find = |id| all.get(&id).map(|it| &it.object);
    state.read.is_none()
        || world_pose(&state.object, gate.groups.land(), find).map(|it| it.place)
            == state.last.pose.map(|it| it.place)
}
