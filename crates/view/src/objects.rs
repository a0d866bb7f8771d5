//! The mirrored objects, by key. An object's key is also its handle in frames.

use std::collections::VecDeque;

use meridian_feed::Observation;
use meridian_index::{Index, prefetch, prefetch_at};
use meridian_protocol::frame::Drift;
use meridian_region::IdTable;
use meridian_world::{Data, HashMap, Layer, Object, ObjectId, Pose, RegionId, Stamp, Version};

use crate::{Key, Life, Source, Step, life::EndedLives, records::History, states::States};

/// How long a removed object keeps its key. It may come back before a viewer has noticed, and until
/// then the key still says which object a client's handle stands for.
pub(crate) const LINGER: Step = 256;
/// How far ahead of their use entries are fetched.
const AHEAD: usize = 32;
/// A blob's count and length, and a few dozen bytes.
const USUAL_BLOB_BYTES: usize = 48;

/// An object in one cache line, and its source and history in another.
#[derive(Debug)]
#[repr(C, align(128))]
pub(crate) struct Entry {
    pub object: Object,
    /// Its data has been as it is since this version, if not before.
    pub data_version: Version,
    pub source: Source,
    pub history: History,
}

const _: () = assert!(size_of::<Entry>() == 128 && std::mem::offset_of!(Entry, source) == 64);

/// A copy of the little that is asked of an object as it enters or leaves a set. Its entry is on a page of its own.
#[derive(Clone, Copy, Debug)]
#[repr(align(16))]
pub(crate) struct Tag {
    /// What it adds to a [digest](crate::DigestKey), with the parent that it has now.
    pub terms: u64,
    /// The low bits of the step in which it got that, or came.
    reparented: u32,
    /// That of its source, or one that no land has.
    region: RegionId,
}

const _: () = assert!(size_of::<Tag>() == 16);

impl Tag {
    const NO_REGION: RegionId = RegionId(u32::MAX);

    #[inline]
    pub fn region(&self) -> Option<RegionId> {
        Some(self.region).filter(|&it| it != Self::NO_REGION)
    }

    /// Whether it may have had another parent in step `then`, which is recent.
    #[inline]
    pub fn may_have_moved_since(&self, then: Step) -> bool {
        self.reparented.wrapping_sub(then as u32).cast_signed() > 0
    }
}

/// A copy of all that is asked of most objects as they are [rebound](crate::admission).
#[derive(Clone, Copy, Debug)]
#[repr(align(16))]
pub(crate) struct Label {
    pub id: ObjectId,
    /// The version at which it was created, or the most if that doesn't fit.
    created: u32,
    /// As in its [`Tag`].
    region: RegionId,
}

impl Label {
    #[inline]
    pub fn region(&self) -> Option<RegionId> {
        Some(self.region).filter(|&it| it != Tag::NO_REGION)
    }

    #[inline]
    pub fn created(&self) -> Option<Version> {
        (self.created < u32::MAX).then_some(Version(self.created.into()))
    }
}

/// When a key was given to its object, and when that was removed, if it has been.
///
/// What is asked of each object of a set that is handed on comes first.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
struct Tenure {
    removed: Option<Step>,
    /// The version at which its object was created, once the feed has said.
    created: Option<Version>,
    /// When that last rose, or 0.
    respawned: Step,
    /// When it last got another parent or lost the one that it had, or 0.
    reparented: Step,
    born: Step,
    /// The version from which it is known to have had its present parent, or none, without a break.
    attached: Version,
    /// When the layers that it sees last changed, or 0.
    regranted: Step,
    /// The layer of its group, as its last state gave that.
    layer: Layer,
    /// If it has been removed: a read found it gone, so it may have gone long before its stamp.
    was_read: bool,
    /// Whether a viewer has ever stood at it.
    is_avatar: bool,
    exposure: Exposure,
}

/// A key that may be freed [`LINGER`] steps after `since`, unless its object has come back after that removal.
#[derive(Clone, Copy, Debug)]
struct Lingering {
    key: Key,
    removed: Step,
    since: Step,
}

/// A removal from the mirror that may have been for a deletion.
#[derive(Clone, Copy, Debug)]
struct Deletion {
    /// Any state may be of the deleted life that has at most this version, or was current by this stamp.
    version: Version,
    stamp: Stamp,
    step: Step,
}

/// Whether everyone may know that an object is in the mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Exposure {
    Public,
    /// It was public until this step and stamp, when it was hidden, deleted or went out of reach.
    /// Which of those it was, and all that has become of it since, makes no difference here.
    Vanished(Step, Stamp),
    Secret,
}

impl Entry {
    /// The version since which its data has been as it is, and its newest.
    #[inline(always)]
    pub fn versions(&self) -> [Version; 2] {
        [self.data_version, self.object.version]
    }

    pub fn differs(&self, version: Version, pose: &Pose, data: Option<&Data>) -> bool {
        let object = &self.object;
        (version, pose) != (object.version, &object.pose)
            || data.is_some_and(|data| *data != object.data)
    }

    /// Moves on to another version. Returns how far, and whether the data has changed.
    #[inline(always)]
    pub fn change(&mut self, version: Version, pose: &Pose, data: Option<Data>) -> (Drift, bool) {
        let drift = Drift::between(&self.object, version, pose);
        let has_skipped = version != self.object.version.next();
        (self.object.version, self.object.pose) = (version, *pose);
        let Some(data) = data else { return (drift, false) };
        let is_new = data != self.object.data;
        // A skipped version may have had other data, and another server may have sent it.
        if is_new || has_skipped {
            (self.object.data, self.data_version) = (data, version);
        }
        (drift, is_new)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Objects {
    entries: Vec<Entry>,
    tags: Vec<Tag>,
    labels: Vec<Label>,
    pub states: States,
    lives: Vec<Tenure>,
    ended_lives: EndedLives,
    /// Those that linger too.
    keys: IdTable<Key>,
    /// By key, about what its data takes on the wire.
    data_bytes: Vec<u32>,
    lingering: VecDeque<Lingering>,
    /// For each that lingers, the version at which it was deleted or out of reach.
    last_seen: HashMap<Key, Observation>,
    /// For each that has lingered and come back: its deletions in earlier steps, as one.
    deletions: HashMap<Key, Deletion>,
    /// For some that linger: the last step that brought news of them, for which a frame may need their keys.
    mentioned: HashMap<Key, Step>,
    free: Vec<Key>,
    /// No object whose key has been freed had any news above this.
    forgotten_until: Stamp,
}

impl Objects {
    #[inline]
    pub fn entry(&self, key: Key) -> &Entry {
        &self.entries[key as usize]
    }

    #[inline]
    pub fn entry_mut(&mut self, key: Key) -> &mut Entry {
        self.states.outdate(key);
        &mut self.entries[key as usize]
    }

    #[inline]
    pub fn prefetch(&self, key: Key) {
        prefetch(self.entry(key));
    }

    #[inline(always)]
    pub fn prefetch_object(&self, key: Key) {
        prefetch(&self.entry(key).object.id);
    }

    #[inline(always)]
    pub fn tag(&self, key: Key) -> &Tag {
        &self.tags[key as usize]
    }

    #[inline(always)]
    pub fn label(&self, key: Key) -> &Label {
        &self.labels[key as usize]
    }

    /// Says which region's feed would tell of an object's next version, if any.
    #[inline(always)]
    pub fn set_region(&mut self, key: Key, region: Option<RegionId>) {
        // Hardly any change need touch the tag.
        if self.entry(key).source.region != region {
            self.entry_mut(key).source.region = region;
            let region = region.unwrap_or(Tag::NO_REGION);
            (self.tags[key as usize].region, self.labels[key as usize].region) = (region, region);
        }
    }

    #[inline]
    pub fn prefetch_with_life(&self, key: Key) {
        self.prefetch(key);
        prefetch(&self.lives[key as usize]);
    }

    /// Sends for what says whether an object is removed, and when it was created and last attached.
    #[inline(always)]
    pub fn prefetch_life(&self, key: Key) {
        let life = std::ptr::from_ref(&self.lives[key as usize]);
        prefetch_at(life.cast(), std::mem::offset_of!(Tenure, born));
    }

    /// Sends for an object's bytes and extras. This reads its entry.
    #[inline]
    pub fn prefetch_data(&self, key: Key) {
        let data = &self.entry(key).object.data;
        prefetch_at(data.bytes().address(), USUAL_BLOB_BYTES);
        prefetch(data.extras());
    }

    /// Sends for what says whether an object has a parent. This reads its entry.
    #[inline]
    pub fn prefetch_parent(&self, key: Key) {
        prefetch(&self.entry(key).object.data.extras().parent);
    }

    /// The entries of `items`, all but the first few fetched ahead of their use.
    #[inline]
    pub fn entries<T>(
        &self,
        items: &[T],
        key: impl Fn(&T) -> Key,
    ) -> impl ExactSizeIterator<Item = &Entry> {
        items.iter().enumerate().map(move |(at, item)| {
            items.get(at + AHEAD).into_iter().for_each(|next| self.prefetch(key(next)));
            self.entry(key(item))
        })
    }

    /// The same, with their lives, their parents and their places fetched too.
    #[inline]
    pub fn entries_with_lives(
        &self,
        keys: &[Key],
        index: &Index,
    ) -> impl ExactSizeIterator<Item = &Entry> {
        keys.iter().enumerate().map(move |(at, &key)| {
            if let Some(&later) = keys.get(at + AHEAD / 2) {
                self.prefetch(later);
                self.prefetch_life(later);
                index.has_groups().then(|| index.expect_place(later));
            }
            keys.get(at + AHEAD / 4).into_iter().for_each(|&next| self.prefetch_parent(next));
            self.entry(key)
        })
    }

    /// The objects of `keys`, fetched likewise, and their data as soon as they have come to say where that is.
    #[inline]
    pub fn with_data(&self, keys: &[Key]) -> impl ExactSizeIterator<Item = &Object> {
        keys.iter().take(AHEAD).for_each(|&key| self.prefetch_object(key));
        keys.iter().take(AHEAD / 2).for_each(|&key| self.prefetch_data(key));
        keys.iter().enumerate().map(move |(at, &key)| {
            keys.get(at + AHEAD).into_iter().for_each(|&later| self.prefetch_object(later));
            keys.get(at + AHEAD / 2).into_iter().for_each(|&next| self.prefetch_data(next));
            &self.entry(key).object
        })
    }

    /// The step at which `key` was given to the object that has it now.
    pub fn born(&self, key: Key) -> Step {
        self.lives[key as usize].born
    }

    /// The key of an object that is in the mirror. A `guess` that is right spares a search.
    #[inline]
    pub fn find(&self, id: ObjectId, guess: Option<Key>) -> Option<Key> {
        let is_right = |&key: &Key| {
            self.entry(key).object.id == id && self.lives[key as usize].removed.is_none()
        };
        guess.filter(is_right).or_else(|| self.keys.get(id).copied().filter(is_right))
    }

    /// The key of an object that is in the mirror, or lingers.
    #[inline]
    pub fn last_key(&self, id: ObjectId) -> Option<Key> {
        self.keys.get(id).copied()
    }

    /// A hint that that will soon be asked for.
    #[inline]
    pub fn expect_key(&self, id: ObjectId) {
        self.keys.prefetch(id);
    }

    /// Call it when an object has come, or has new data.
    pub fn weigh(&mut self, key: Key) {
        self.data_bytes.resize(self.entries.len(), 0);
        self.data_bytes[key as usize] = self.entry(key).object.data.size_bytes() as u32;
    }

    #[inline]
    pub fn data_bytes(&self, key: Key) -> usize {
        self.data_bytes[key as usize] as usize
    }

    /// The newest news of an object that is in the mirror, or lingers.
    pub fn observe(&self, id: ObjectId, index: &Index) -> Option<Observation> {
        self.last_key(id).map(|key| self.observe_key(key, index))
    }

    /// Whether that news was still true after `stamp`.
    pub fn has_news_after(&self, id: ObjectId, stamp: Stamp) -> bool {
        self.last_key(id).is_some_and(|key| {
            let is_undated = self.is_removed(key) && self.lives[key as usize].was_read;
            self.entry(key).source.stamp > stamp && !is_undated
        })
    }

    /// One that is unplaced has no pose, as if it were deleted.
    #[inline(always)]
    pub fn observe_key(&self, key: Key, index: &Index) -> Observation {
        let version = self.entry(key).object.version;
        match self.is_removed(key) {
            true => self.last_seen[&key],
            false => {
                Observation { version, pose: self.placed(key, index), layer: index.layer(key) }
            }
        }
    }

    /// An object's pose with its place in the world, unless it is [unplaced](crate::groups).
    #[inline(always)]
    pub fn placed(&self, key: Key, index: &Index) -> Option<Pose> {
        let Object { pose, ref data, .. } = self.entry(key).object;
        let place = if data.parent().is_some() { index.place_of(key)? } else { pose.place };
        Some(Pose { place, ..pose })
    }

    /// The step in which an object was removed, if that may have been for a deletion after it had this `version` at this `stamp`.
    pub fn deleted_after(&self, key: Key, (version, stamp): (Version, Stamp)) -> Option<Step> {
        let all = self.deletions.get(&key).copied().into_iter().chain(self.last_deletion(key));
        all.filter(|it| it.version >= version || it.stamp >= stamp).map(|it| it.step).min()
    }

    /// For an object that lingers.
    ///
    /// A read gives no version for a deletion, which may be any number of versions after the last state. Nor does it tell
    /// whether the object that it finds has been deleted and created in the last two versions.
    fn last_deletion(&self, key: Key) -> Option<Deletion> {
        let Tenure { removed, was_read, .. } = self.lives[key as usize];
        let (step, last) = (removed?, self.last_seen.get(&key)?);
        let (version, stamp) = match (last.pose, was_read) {
            (None, false) => (last.version, Stamp(0)),
            (None, true) => (last.version, self.entry(key).source.stamp),
            (Some(_), true) => (Version(last.version.0.saturating_sub(2)), Stamp(0)),
            (Some(_), false) => return None,
        };
        Some(Deletion { version, stamp, step })
    }

    pub fn is_removed(&self, key: Key) -> bool {
        self.lives[key as usize].removed.is_some()
    }

    pub fn is_avatar(&self, key: Key) -> bool {
        self.lives[key as usize].is_avatar
    }

    /// Every key is below this.
    pub fn key_count(&self) -> usize {
        self.entries.len()
    }

    /// Whether there are keys, and no object has one or lingers.
    pub fn are_all_gone(&self) -> bool {
        !self.free.is_empty() && self.keys.count() == 0 && self.lingering.is_empty()
    }

    /// What each key from `first` on stands for, if its object is in the mirror.
    pub fn by_key(&self, first: usize) -> impl Iterator<Item = Option<&Object>> {
        let keys = self.entries.iter().zip(&self.lives).skip(first);
        keys.map(|(entry, life)| life.removed.is_none().then_some(&entry.object))
    }

    /// Takes back an object that still lingers, as it was.
    pub fn revive(&mut self, id: ObjectId, now: Step) -> Option<Key> {
        let key = *self.keys.get(id)?;
        if let Some(last) = self.last_deletion(key).filter(|it| it.step < now) {
            let earlier = self.deletions.get(&key).unwrap_or(&last);
            let (version, stamp) =
                (last.version.max(earlier.version), last.stamp.max(earlier.stamp));
            self.deletions.insert(key, Deletion { version, stamp, ..last });
        }
        self.lives[key as usize].removed = None;
        self.last_seen.remove(&key);
        self.mentioned.remove(&key);
        Some(key)
    }

    pub fn add(&mut self, (object, terms): (Object, u64), source: Source, now: Step) -> Key {
        let key = self.free.pop().unwrap_or(self.entries.len() as Key);
        self.keys.insert(object.id, key);
        self.states.outdate(key);
        let (history, data_version) = (History::default(), object.version);
        let tag =
            Tag { terms, reparented: now as u32, region: source.region.unwrap_or(Tag::NO_REGION) };
        let label = Label { id: object.id, created: 0, region: tag.region };
        let entry = Entry { object, source, history, data_version };
        let life = Tenure {
            born: now,
            removed: None,
            was_read: false,
            is_avatar: false,
            created: None,
            respawned: 0,
            reparented: 0,
            attached: entry.object.version,
            regranted: 0,
            layer: Layer::PUBLIC,
            exposure: Exposure::Secret,
        };
        if (key as usize) < self.entries.len() {
            (self.entries[key as usize], self.lives[key as usize]) = (entry, life);
            (self.tags[key as usize], self.labels[key as usize]) = (tag, label);
        } else {
            self.entries.push(entry);
            self.tags.push(tag);
            self.labels.push(label);
            self.lives.push(life);
        }
        key
    }

    /// The step in which an object last changed parent, or 0.
    pub fn reparented(&self, key: Key) -> Step {
        self.lives[key as usize].reparented
    }

    /// The version from which an object is known to have had its present parent, or none, without a break.
    pub fn attached(&self, key: Key) -> Version {
        self.lives[key as usize].attached
    }

    pub fn set_attached(&mut self, key: Key, version: Version) {
        self.lives[key as usize].attached = version;
    }

    pub fn note_new_parent(&mut self, key: Key, terms: u64, now: Step) {
        self.lives[key as usize].reparented = now;
        self.tags[key as usize] = Tag { terms, reparented: now as u32, ..*self.tag(key) };
    }

    /// Notes the layer on which an object's newest state was made. Returns whether that is another than before.
    pub fn set_layer(&mut self, key: Key, layer: Layer, now: Step) -> bool {
        let life = &mut self.lives[key as usize];
        let is_new = std::mem::replace(&mut life.layer, layer) != layer;
        let entry = &mut self.entries[key as usize];
        // One that has only just come has no past to conceal.
        if is_new && (life.born < now || entry.history.changed > 0) {
            entry.history.conceal(now);
            entry.data_version = entry.object.version;
            self.states.outdate(key);
        }
        is_new
    }

    pub fn note_new_grants(&mut self, avatar: Key, now: Step) {
        self.lives[avatar as usize].regranted = now;
    }

    /// The step since which an avatar is known to have seen the layers that it sees now.
    pub fn granted(&self, avatar: Key) -> Step {
        let Tenure { born, regranted, respawned, .. } = self.lives[avatar as usize];
        born.max(regranted).max(respawned)
    }

    /// The version at which an object was created, or 0 if that is not known.
    pub fn created(&self, key: Key) -> Version {
        self.lives[key as usize].created.unwrap_or_default()
    }

    /// The life that the mirror has of an object, or last had.
    #[inline]
    pub fn life(&self, key: Key) -> Life {
        Life::created_at(self.created(key))
    }

    /// The one that it had in step `then`.
    #[inline]
    pub fn life_at(&self, key: Key, then: Step) -> Life {
        if self.respawned(key) > then { self.ended_lives.at(key, then) } else { self.life(key) }
    }

    /// The step in which the object took the place of an earlier one with its id, or 0.
    pub fn respawned(&self, key: Key) -> Step {
        self.lives[key as usize].respawned
    }

    /// Returns whether that has happened `now`.
    pub fn set_created(&mut self, key: Key, created: Version, now: Step) -> bool {
        let life = &mut self.lives[key as usize];
        self.labels[key as usize].created = created.0.try_into().unwrap_or(u32::MAX);
        // A forced recovery may take an object back to an earlier life.
        let ended = life.created.replace(created).filter(|&old| old < created);
        if let Some(old) = ended {
            life.respawned = now;
            self.ended_lives.push(key, Life::created_at(old), now);
        }
        ended.is_some()
    }

    /// Notes that an object is in the mirror on the public layer.
    pub fn note_public(&mut self, key: Key) {
        self.lives[key as usize].exposure = Exposure::Public;
    }

    /// Notes that it is not, as of `stamp`.
    pub fn note_vanished(&mut self, key: Key, stamp: Stamp, now: Step) {
        let exposure = &mut self.lives[key as usize].exposure;
        if *exposure == Exposure::Public {
            *exposure = Exposure::Vanished(now, stamp);
        }
    }

    /// Whether it was public until after `stamp`, and so lately that it would still linger if it were gone.
    pub fn has_just_vanished(&self, id: ObjectId, stamp: Stamp, now: Step) -> bool {
        let exposure = self.last_key(id).map(|key| self.lives[key as usize].exposure);
        matches!(exposure, Some(Exposure::Vanished(then, at)) if at > stamp && now < then + LINGER / 2)
    }

    /// Notes how the mirror has learnt that an object is gone.
    pub fn set_was_read(&mut self, key: Key, was_read: bool) {
        self.lives[key as usize].was_read = was_read;
    }

    pub fn mark_avatar(&mut self, key: Key) {
        self.lives[key as usize].is_avatar = true;
    }

    pub fn remove(&mut self, key: Key, last: Observation, now: Step) {
        let version = last.version.max(self.entry(key).object.version);
        self.last_seen.insert(key, Observation { version, ..last });
        self.lives[key as usize].removed = Some(now);
        self.lingering.push_back(Lingering { key, removed: now, since: now });
    }

    /// If an object lingers, it goes on doing so until every viewer has had a frame or is overdue.
    pub fn note_mention(&mut self, id: ObjectId, now: Step) {
        if let Some(key) = self.last_key(id).filter(|&key| self.is_removed(key)) {
            self.mentioned.insert(key, now);
        }
    }

    /// Takes later news of an object that lingers. Returns whether it is that.
    pub fn remove_again(&mut self, key: Key, last: Observation, stamp: Stamp) -> bool {
        let Some(seen) = self.last_seen.get_mut(&key).filter(|it| it.version < last.version) else {
            return false;
        };
        *seen = last;
        let source = &mut self.entries[key as usize].source;
        source.stamp = source.stamp.max(stamp);
        true
    }

    /// A state from up to this stamp may be older than one that the mirror has had, and forgotten.
    pub fn forgotten_until(&self) -> Stamp {
        self.forgotten_until
    }

    pub fn free_old_keys(&mut self, now: Step) {
        self.ended_lives.forget_old(now);
        self.states.forget_old(now);
        while let Some(due) = self.lingering.pop_front_if(|it| now - it.since >= LINGER) {
            let key = due.key;
            // It may have been revived and removed again, even in the same step.
            if self.lives[key as usize].removed != Some(due.removed) {
                continue;
            }
            let Entry { object, source, .. } = &mut self.entries[key as usize];
            if self.mentioned.get(&key).is_some_and(|&then| now <= then + LINGER / 2) {
                self.lingering.push_back(Lingering { since: now, ..due });
            } else if self.keys.remove(object.id).is_some() {
                object.data = Data::default();
                self.forgotten_until = self.forgotten_until.max(source.stamp);
                self.last_seen.remove(&key);
                self.deletions.remove(&key);
                self.mentioned.remove(&key);
                self.free.push(key);
            }
        }
    }
}
