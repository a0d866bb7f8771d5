//! The sum by which a floor vouches for a client's set: its ids, and which hangs from which.

use std::cell::OnceCell;

use meridian_world::{HashMap, Object, ObjectId};

use crate::{HeldSet, Key, Step, View, admission::Moves};

/// Sums a set under a secret key, so that a signature over the sum vouches for the whole set.
///
/// Without that, a player could claim to hold any id, and learn something from when it is dropped. Or
/// it could claim parents that keep its view busy. The sum is never shown to a client, so the mixing
/// only has to be unguessable, not one-way.
#[derive(Clone, Copy, Debug, Default)]
pub struct DigestKey(pub [u64; 2]);

impl DigestKey {
    /// What one id adds to a digest, which wraps around.
    #[inline]
    pub(crate) fn term(self, id: ObjectId) -> u64 {
        self.0.into_iter().fold(id.0, |state, key| {
            let product = u128::from(state ^ key) * 0xD6E8_FEB8_6659_FD93;
            (product >> 64) as u64 ^ product as u64
        })
    }

    /// What its parent adds to that.
    #[inline]
    pub(crate) fn link(self, id: ObjectId, parent: Option<ObjectId>) -> u64 {
        parent.map_or(0, |parent| self.term(ObjectId(self.term(id) ^ parent.0)))
    }

    /// Both, for an object that enters.
    #[inline]
    pub(crate) fn terms(self, object: &Object) -> u64 {
        self.term(object.id).wrapping_add(self.link(object.id, object.data.parent()))
    }

    /// The digest of a whole set.
    pub fn digest(self, held: &HeldSet) -> u64 {
        let links = held.parents.iter().map(|&(id, parent)| self.link(id, Some(parent)));
        held.objects.ids().map(|id| self.term(id)).chain(links).fold(0, u64::wrapping_add)
    }
}

/// The parents that one client has for its objects, as of its last frame.
pub(crate) struct SentParents<'a> {
    view: &'a View,
    looked: Step,
    /// Of those that have had another since. Few frames need it.
    former: OnceCell<HashMap<Key, Option<ObjectId>>>,
}

impl<'a> SentParents<'a> {
    pub fn new(view: &'a View, looked: Step) -> Self {
        Self { view, looked, former: OnceCell::new() }
    }

    /// The parent of an object that has a handle.
    pub fn parent(&self, key: Key) -> Option<ObjectId> {
        let View { objects, groups, .. } = self.view;
        let former = (objects.reparented(key) > self.looked)
            .then(|| self.former.get_or_init(|| groups.parents_at(self.looked)).get(&key));
        former.flatten().copied().unwrap_or(objects.entry(key).object.data.parent())
    }

    /// All that such an object adds to the client's digest.
    #[inline]
    fn terms(&self, key: Key) -> u64 {
        let View { objects, digest_key, .. } = self.view;
        match objects.tag(key) {
            tag if !tag.may_have_moved_since(self.looked) => tag.terms,
            _ => digest_key.term(objects.entry(key).object.id).wrapping_add(self.link(key)),
        }
    }

    /// What its parent adds to the client's digest.
    pub fn link(&self, key: Key) -> u64 {
        self.view.digest_key.link(self.view.objects.entry(key).object.id, self.parent(key))
    }
}

impl View {
    /// What a frame adds to its client's digest, but for its enters. Those may be spread over a run of frames.
    pub(crate) fn digest_of_moves(&self, moves: &Moves, sent: &SentParents) -> u64 {
        let left = moves.leaves.iter().map(|&key| sent.terms(key));
        let ids = left.chain(moves.dropped_ids.iter().map(|&id| self.digest_key.term(id)));
        let brought =
            moves.named_children.iter().map(|&(id, it)| self.digest_key.link(id, Some(it)));
        let sum = ids.chain(brought).fold(0, u64::wrapping_sub);
        if !self.index.has_groups() {
            return sum;
        }
        let old = moves.restated.iter().map(|&key| sent.link(key));
        let new = moves.rebinds.iter().map(|(_, key, _)| key).chain(&moves.restated).map(|&key| {
            let object = &self.objects.entry(key).object;
            self.digest_key.link(object.id, object.data.parent())
        });
        new.fold(old.fold(sum, u64::wrapping_sub), u64::wrapping_add)
    }
}
