//! A viewer's set, as a prelude has left it so far.
//!
//! A set may have a million objects, of which a prelude touches few. So only those that differ from the mirror are
//! listed here, and the rest are looked up there.

use std::{cell::Cell, collections::BTreeSet};

use meridian_index::Mask;
use meridian_protocol::frame::Carry;
use meridian_world::{HashMap, ObjectId, Version};

use crate::{
    HeldObjects, Key, Known, Step, View, Viewer,
    admission::Moves,
    digest::SentParents,
    event_log::Logged,
    extra_frame::{Member, Name},
    key_set::mask_of,
};

pub(super) struct Members<'a> {
    view: &'a View,
    looked: Step,
    /// By key: the set after the main frame, and what of that is to enter in it.
    staying: Mask,
    entering: Mask,
    /// All that the client may not have under its key, and on the parent that the mirror has for it.
    listed: HashMap<ObjectId, Option<Member>>,
    /// Those of them that are members and have a parent, after that parent.
    links: BTreeSet<(ObjectId, ObjectId)>,
    /// What the last view knew of those that have positions.
    brought: HeldObjects,
    staying_count: usize,
    /// Counts looks at an object.
    visits: Cell<usize>,
}

impl<'a> Members<'a> {
    /// The set before a main frame with these `moves`. The viewer's eye has the set after it.
    pub fn new(view: &'a View, viewer: &Viewer, moves: &Moves, parents: &SentParents) -> Self {
        let (objects, eye) = (&view.objects, &viewer.eye);
        let mut members = Self {
            view,
            looked: viewer.looked,
            staying: mask_of(eye.seen().iter().map(|slot| eye.key(slot))),
            entering: mask_of(moves.enters.iter().copied()),
            listed: HashMap::default(),
            links: BTreeSet::new(),
            brought: moves.brought.clone(),
            staying_count: eye.count(),
            visits: Cell::new(0),
        };
        let id_of = |key: Key| objects.entry(key).object.id;
        let reparented = view.groups.reparented_since(viewer.looked);
        let mut keys =
            Vec::from_iter(reparented.filter(|&it| members.staying.contains(it as usize)));
        keys.extend(&moves.leaves);
        keys.retain(|&key| !members.entering.contains(key as usize));
        for key in keys {
            members.insert(
                id_of(key),
                Member { parent: parents.parent(key), ..members.mirrored(key) },
            );
        }
        let brought_parents = HashMap::from_iter(moves.named_children.iter().copied());
        let ended_lives = HashMap::from_iter(moves.ended_lives.iter().copied());
        let rebound = moves.rebinds.iter().map(|&(position, key, _)| (id_of(key), position));
        let dropped = moves.dropped_ids.iter().copied().zip(moves.drops.iter().copied());
        for (id, position) in rebound.chain(dropped) {
            let mirrored = || objects.last_key(id).map(|key| objects.life(key));
            let life = ended_lives.get(&id).copied().or_else(mirrored);
            let life = life.expect("it is dropped or has a key");
            let parent = brought_parents.get(&id).copied();
            members.insert(id, Member { name: Name::Position(position), parent, life });
        }
        members
    }

    fn visit(&self) {
        self.visits.update(|it| it + 1);
    }

    pub fn visits(&self) -> usize {
        self.visits.get()
    }

    pub fn get(&self, id: ObjectId) -> Option<Member> {
        self.visit();
        self.listed.get(&id).copied().unwrap_or_else(|| Some(self.mirrored(self.kept_key(id)?)))
    }

    pub fn has(&self, id: ObjectId) -> bool {
        self.get(id).is_some()
    }

    pub fn parent_of(&self, id: ObjectId) -> Option<ObjectId> {
        self.get(id)?.parent
    }

    /// The last view's newest version of a member that no frame has named, if the client lacks `at_most` so much of that.
    pub fn version_brought(&self, id: ObjectId, at_most: Carry) -> Option<Version> {
        let Name::Position(position) = self.listed.get(&id)?.as_ref()?.name else { return None };
        self.version_at(position, at_most)
    }

    fn version_at(&self, position: u32, at_most: Carry) -> Option<Version> {
        match self.brought.known(position as usize) {
            Known::Observed { last, lacks, .. } if lacks <= at_most => Some(last.version),
            _ => None,
        }
    }

    /// The last view's newest news of the one at this `position`. The client has had no later version.
    pub fn newest_brought(&self, position: u32) -> Option<Version> {
        self.version_at(position, Carry::StateAndData)
    }

    fn mirrored(&self, key: Key) -> Member {
        let objects = &self.view.objects;
        Member {
            name: Name::Handle(key),
            parent: objects.entry(key).object.data.parent(),
            life: objects.life_at(key, self.looked),
        }
    }

    /// The key of an object that is in the set after the main frame.
    pub fn staying_key(&self, id: ObjectId) -> Option<Key> {
        self.view.objects.last_key(id).filter(|&key| self.staying.contains(key as usize))
    }

    pub fn stays(&self, id: ObjectId) -> bool {
        self.staying_key(id).is_some()
    }

    /// Whether the set after the main frame has the life that emitted an event.
    pub fn keeps_emitter_of(&self, Logged { id, event, .. }: &Logged) -> bool {
        self.staying_key(*id).is_some_and(|key| self.view.objects.life(key).has_emitted(event))
    }

    /// Whether the main frame counts on the client's having an object.
    pub fn keeps(&self, id: ObjectId) -> bool {
        self.kept_key(id).is_some()
    }

    /// The key of one that is in the set after the main frame, and doesn't enter with it.
    fn kept_key(&self, id: ObjectId) -> Option<Key> {
        self.staying_key(id).filter(|&key| !self.entering.contains(key as usize))
    }

    pub fn children_of(&self, id: ObjectId) -> impl Iterator<Item = ObjectId> {
        let listed = self.links.range((id, ObjectId(0))..=(id, ObjectId(u64::MAX)));
        let mirrored = self.view.groups.children_of(id).inspect(|_| self.visit());
        let is_unlisted =
            |it: &ObjectId| !self.listed.contains_key(it) && self.kept_key(*it).is_some();
        listed
            .map(|&(_, child)| child)
            .inspect(|_| self.visit())
            .chain(mirrored.filter(is_unlisted))
    }

    /// A member and its ancestors.
    pub fn upward(&self, id: ObjectId) -> impl Iterator<Item = ObjectId> {
        let most = self.staying_count + self.listed.len();
        std::iter::successors(Some(id), |&id| self.parent_of(id)).take(most)
    }

    pub fn insert(&mut self, id: ObjectId, member: Member) {
        self.remove(id);
        self.listed.insert(id, Some(member));
        self.links.extend(member.parent.map(|parent| (parent, id)));
    }

    pub fn remove(&mut self, id: ObjectId) -> Option<Member> {
        let member = self.get(id);
        self.listed.insert(id, None);
        if let Some(parent) = member.and_then(|it| it.parent) {
            self.links.remove(&(parent, id));
        }
        member
    }

    /// The members that may not be as the main frame finds them in the mirror.
    pub fn altered(&self) -> impl Iterator<Item = (ObjectId, Member)> {
        self.listed.iter().filter_map(|(&id, &member)| Some((id, member?)))
    }

    /// The keys of all that may be in the set after the main frame, and not be a member yet.
    pub fn may_enter(&self) -> Mask {
        let gone = self.listed.iter().filter(|(_, member)| member.is_none());
        let mut keys = mask_of(gone.filter_map(|(&id, _)| self.staying_key(id)));
        keys.unite(&self.entering);
        keys
    }
}
