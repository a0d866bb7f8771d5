//! One viewer's frame: look, admit, ration, write.

use std::{
    cell::{Cell, OnceCell},
    iter,
    ops::Range,
};

use meridian_index::{Eye, Key, Look, Mask, Order, prefetch};
use meridian_protocol::frame::{Rebind, Writer};
use meridian_world::{HashSet, ObjectId, Place, Pose, RegionId, Stamp, ViewSettings, Viewpoint};

use crate::{
    Bug, Standpoint, Step, View, Viewer,
    admission::{Awaited, Claims, Gate, Moves},
    digest::SentParents,
    earshot::{Earshot, mask_of},
    event_log::Logged,
    filling::Filling,
    hearing::Audible,
    last_states::Prelude,
    objects::Entry,
    ration::{LARGEST, Share},
    records::Age,
    resumption::MAX_UNNAMED,
    sent_versions::SentVersions,
};

/// A client can use nothing of a frame until it has all of it, and TCP may take several round trips
/// over a whole set. So a set is filled by a run of frames, each with twice the enters of the last,
/// up to a limit in bytes.
/// With little data on each object, the first fits the 14 kB that a new connection may send at once.
const FIRST_ENTERS: usize = 200;

/// Working memory for [`View::write_frame`]. Keep one for each thread.
#[derive(Debug, Default)]
pub struct Scratch {
    look: Look,
    claims: Claims,
    moves: Moves,
    awaited: Awaited,
    /// The updates to send, by whether the client was up to date at its last frame.
    fresh: Mask,
    aged: Mask,
    chosen: Mask,
    nearest: Mask,
    reparented: Mask,
    /// The objects of `fresh` and of `aged`.
    keys: [Vec<Key>; 2],
    missed: Vec<Key>,
    frames: Vec<(Range<usize>, u64)>,
    audible: Audible,
}

impl Scratch {
    /// The frames that were last written: where each is in the buffer, and the digest of the set
    /// that the client holds once it has applied it.
    pub fn frames(&self) -> impl ExactSizeIterator<Item = (Range<usize>, u64)> {
        self.frames.iter().cloned()
    }

    /// The regions that have held something back, each with the floor that it has yet to pass.
    pub fn drain_awaited(&mut self) -> impl Iterator<Item = (RegionId, Stamp)> {
        self.awaited.floors.drain()
    }

    /// Held objects that the mirror can't account for. Read each by id, for [`View::handle_reading`].
    pub fn drain_missing(&mut self) -> impl Iterator<Item = ObjectId> {
        self.awaited.missing.drain(..)
    }
}

/// What a frame held, or a run of them. All is 0 if there was nothing to say, and so no frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Written {
    /// Its length.
    pub bytes: usize,
    /// Objects that came into view.
    pub enters: usize,
    /// Updates and rebinds.
    pub updates: usize,
    /// Objects that went out of view.
    pub leaves: usize,
    /// Events that were sent, or counted as dropped.
    pub events: usize,
}

impl View {
    /// Appends the viewer's frame to `out`, if it was in the last step and has anything to be told.
    /// A large set is filled by several frames, so find them with [`Scratch::frames`].
    ///
    /// Nothing may have changed since that step. The client must get every frame that is written.
    pub fn write_frame(
        &self,
        viewer: &mut Viewer,
        scratch: &mut Scratch,
        out: &mut Vec<u8>,
    ) -> Written {
        scratch.frames.clear();
        let is_aimed = viewer.aimed == self.now && viewer.looked < self.now;
        let Some(avatar) = viewer.avatar_key.filter(|_| is_aimed) else {
            return Written::default();
        };
        let Some(Pose { place: from, .. }) = self.objects.placed(avatar, &self.index) else {
            return Written::default();
        };
        let mut gate = Gate {
            objects: &self.objects,
            index: &self.index,
            feeds: &self.feeds,
            readings: &self.readings,
            is_cut_off: self.is_cut_off(),
            avatar,
            now: self.now,
            from: Viewpoint::of(&self.objects.entry(avatar).object, from, self.threshold),
            awaited: &mut scratch.awaited,
        };
        #[cfg(feature = "planted-bugs")]
        if self.config.bug == Some(crate::Bug::KeepBroughtByWorldThreshold) {
            gate.from.threshold = self.threshold;
        }
        let is_newcomer = self.objects.born(avatar) > viewer.looked;
        let is_riding = self.objects.entry(avatar).object.data.parent().is_some();
        viewer.admission.prepare(&viewer.eye, &mut gate);
        if (is_newcomer || is_riding) && !viewer.admission.allows(avatar, &viewer.eye, &mut gate) {
            return Written::default();
        }
        // Only an object that has no handle can wait for its new parent, so the view must start again.
        if viewer.must_reopen
            || self.holds_a_waiting_child(viewer, &mut gate)
            || self.has_respawned_a_pinned_parent(viewer)
        {
            viewer.reopen();
            return Written::default();
        }
        let eye_before = viewer.admission.has_unnamed_children().then(|| viewer.eye.clone());
        scratch.moves.clear();
        self.index.look_and_fetch(&mut viewer.eye, &mut scratch.look, &viewer.owed);
        scratch.moves.leaves.extend(scratch.look.left());
        let notes = (&mut scratch.claims, &mut scratch.moves);
        if viewer.admission.admit(&mut scratch.look, &mut viewer.eye, &mut gate, notes).is_err() {
            eye_before.into_iter().for_each(|eye| viewer.eye = eye);
            viewer.reopen();
            return Written::default();
        }
        let Gate { from: viewpoint, .. } = gate;

        self.write_changes(viewer, (avatar, &viewpoint), scratch, out)
    }

    /// Writes the frames of a viewer whose enters and leaves are decided.
    fn write_changes(
        &self,
        viewer: &mut Viewer,
        (avatar, from): (Key, &Viewpoint),
        scratch: &mut Scratch,
        out: &mut Vec<u8>,
    ) -> Written {
        let since = [viewer.looked, viewer.ration.oldest()];
        self.choose_updates(viewer, avatar, scratch);
        self.list_updates(viewer, since, scratch);
        self.choose_events(viewer, from, scratch);
        let (start, sent) = (out.len(), SentParents::new(self, viewer.looked));
        let has_drops = !scratch.moves.dropped_ids.is_empty();
        let mut digest = viewer.digest.wrapping_add(self.digest_of_moves(&scratch.moves, &sent));
        match from.area {
            Some(_) => {
                digest = digest.wrapping_add(self.write_prelude(viewer, from, &sent, scratch, out))
            }
            None => viewer.sent_versions = SentVersions::default(),
        }
        if !scratch.moves.respawned.is_empty() {
            digest = digest.wrapping_sub(self.end_earlier_lives(&mut scratch.moves));
        }
        (viewer.looked, viewer.digest) = (self.now, digest);
        viewer.hearing.listened = viewer.hearing.listened.max(self.horizon);
        if has_drops {
            viewer.hearing.shown = viewer.hearing.shown.max(viewer.admission.floor());
        }
        let written = self.write(viewer, (avatar, from.place), since, scratch, out);
        if out.len() > start {
            let is_mirrored = viewer.admission.unnamed_count() <= MAX_UNNAMED;
            viewer.bookmark = is_mirrored.then_some(self.now);
        }
        viewer.ration.spend(out.len() - start);
        Written { bytes: out.len() - start, ..written }
    }

    /// Sends a subscriber the last states of what emits and leaves, and notes the versions that it will have.
    /// Returns what that adds to the digest before the main frame's enters.
    fn write_prelude(
        &self,
        viewer: &mut Viewer,
        from: &Viewpoint,
        parents: &SentParents,
        Scratch { moves, keys, frames, audible, .. }: &mut Scratch,
        out: &mut Vec<u8>,
    ) -> u64 {
        let changes = self.version_changes(viewer, moves, keys);
        let leaving = HashSet::from_iter(changes.left.iter().copied());
        let is_lacking = |it: &Logged| {
            leaving.contains(&it.id)
                && viewer.sent_versions.get(it.id).unwrap_or_default() < it.event.origin.version
        };
        let mut digest = 0;
        if audible.iter(&self.events).any(is_lacking) {
            let mut prelude = Prelude::new(self, viewer, from, moves, parents);
            prelude.show(audible.iter(&self.events));
            prelude.write(frames, out);
            digest = prelude.take_out_of(moves, keys);
            audible.retain(&self.events, |it| prelude.is_for_main_frame(it));
        }
        viewer.sent_versions.apply(changes);
        digest
    }

    /// Whether an object in the set now hangs from one that may not be sent yet.
    ///
    /// Vehicles that cross borders make thousands of candidates a second, so the set is searched only once.
    fn holds_a_waiting_child(&self, viewer: &Viewer, gate: &mut Gate) -> bool {
        let Some(looked) = viewer.looked() else { return false };
        let mut must_wait = |key, eye: &Eye| match self.objects.placed(key, &self.index) {
            Some(_) => !viewer.admission.allows(key, eye, gate),
            None => !self.objects.is_removed(key),
        };
        // A viewer may be sent all that one with an empty set may.
        let (eye, empty) = (&viewer.eye, OnceCell::new());
        let candidates = self.groups.reparented_since(looked);
        let candidates = HashSet::from_iter(
            candidates.filter(|&key| must_wait(key, empty.get_or_init(Eye::default))),
        );
        let mut held = eye.seen().iter().map(|slot| eye.key(slot));
        !candidates.is_empty() && held.any(|key| candidates.contains(&key) && must_wait(key, eye))
    }

    fn choose_updates(&self, viewer: &mut Viewer, avatar: Key, scratch: &mut Scratch) {
        scratch.look.carry(&viewer.eye, &mut viewer.owed);
        // It may name what has left, since only what is owed is sent. So it is seldom touched.
        if scratch.look.has_new_slots() {
            scratch.look.carry(&viewer.eye, &mut viewer.largest);
        }
        scratch.aged.copy(&viewer.owed);
        self.index.changed(&viewer.eye, &scratch.look, &mut scratch.fresh);
        if self.came_back_unchanged > viewer.looked {
            // The index takes that for a change, but no version is sent twice.
            for slot in scratch.fresh.clone().iter() {
                if self.objects.entry(viewer.eye.key(slot)).history.changed <= viewer.looked {
                    scratch.fresh.remove(slot);
                }
            }
        }
        let changed = scratch.fresh.len();
        if self.index.has_groups() {
            self.restate_reparented(viewer, scratch);
        }
        scratch.fresh.subtract(&scratch.aged);
        viewer.owed.unite(&scratch.fresh);
        match viewer.ration.plan(self.now, changed, viewer.owed.len(), self.delays) {
            None => viewer.owed.clear(),
            Some(share) => {
                self.choose_share(viewer, avatar, share, scratch);
                if self.index.has_groups() {
                    self.choose_ancestors(viewer, share, scratch);
                }
                scratch.fresh.intersect(&scratch.chosen);
                scratch.aged.intersect(&scratch.chosen);
                viewer.owed.subtract(&scratch.chosen);
            }
        }
    }

    /// Lists the chosen updates, and sends for their records, which come while other work is done.
    fn list_updates(&self, viewer: &Viewer, since: [Step; 2], scratch: &mut Scratch) {
        let Scratch { look, fresh, aged, keys, .. } = scratch;
        for ((mask, keys), since) in [fresh, aged].into_iter().zip(keys).zip(since) {
            viewer.eye.list(mask, look, keys);
            let records = self.records.table(self.records.age(self.now - since), keys);
            keys.iter().for_each(|&key| prefetch(&records[key as usize]));
        }
    }

    fn choose_share(&self, viewer: &mut Viewer, avatar: Key, share: Share, scratch: &mut Scratch) {
        let Viewer { eye, largest, avatar_slot, .. } = viewer;
        let Scratch { look, chosen, nearest, .. } = scratch;
        self.index.lots(eye, share.first_lot, share.lots, look, chosen);
        if let Some(count) = share.nearest_range() {
            self.index.best(eye, Order::Nearest, count, look, nearest);
            chosen.unite(nearest);
        }
        if share.pick_largest {
            self.index.best(eye, Order::Largest, LARGEST, look, largest);
        }
        if share.largest {
            chosen.unite(largest);
        }
        // The frame is seen from the avatar's newest version, however many share its very place.
        let is_avatar = |&slot: &usize| eye.seen().contains(slot) && eye.key(slot) == avatar;
        if let Some(slot) = [*avatar_slot].into_iter().chain(eye.seen().iter()).find(is_avatar) {
            *avatar_slot = slot;
            chosen.insert(slot);
        }
    }

    /// A new parent can't wait its turn, since the old one may be leaving in this very frame. Nor can a new life.
    fn restate_reparented(&self, viewer: &mut Viewer, scratch: &mut Scratch) {
        let Scratch { look, fresh, aged, reparented, moves, .. } = scratch;
        reparented.copy(fresh);
        self.index.keep_reparented(&viewer.eye, look, reparented);
        moves.restated.extend(reparented.iter().map(|slot| viewer.eye.key(slot)));
        let is_respawned = |key: &&Key| self.objects.respawned(**key) > viewer.looked;
        moves.respawned.extend(moves.restated.iter().filter(is_respawned));
        [fresh, aged, &mut viewer.owed].into_iter().for_each(|mask| mask.subtract(reparented));
    }

    /// An object is only as fresh as its ancestors. So theirs is the turn of whatever is near, and
    /// of whatever this frame says anything about.
    fn choose_ancestors(&self, viewer: &Viewer, share: Share, scratch: &mut Scratch) {
        let Scratch { look, chosen, nearest, reparented: below, .. } = scratch;
        chosen.intersect(&viewer.owed);
        below.unite(chosen);
        if share.nearest > 0 {
            below.unite(nearest);
        }
        below.insert(viewer.avatar_slot);
        look.entered_slots().iter().for_each(|&(slot, _)| below.insert(slot));
        below.intersect(viewer.eye.seen());
        self.index.add_ancestors(&viewer.eye, below);
        chosen.unite(below);
    }

    fn choose_events(&self, viewer: &mut Viewer, from: &Viewpoint, scratch: &mut Scratch) {
        let Viewer { avatar, hearing, eye, admission, ration, trail, .. } = viewer;
        let Scratch { moves, audible, .. } = scratch;
        let here = Standpoint { place: from.place, threshold: from.threshold };
        let earshot = Earshot {
            threshold: self.threshold,
            objects: &self.objects,
            index: &self.index,
            groups: &self.groups,
            feeds: &self.feeds,
            avatar: *avatar,
            ignores_layers: self.config.has(Bug::IgnoreLayersOfEvents),
            from,
            trail: std::mem::replace(trail, [trail[1], Some(here)]),
            eye,
            admission,
            moves,
            latecomer_until: self.now.saturating_sub(self.config.tick()),
            lists: Default::default(),
        };
        let distance_to = |it: &_| earshot.distance_to(it);
        // A subscriber is promised an object's state before the events that came from that state.
        let is_ahead = |it: &Logged| {
            let own = self.get(it.id).map(|own| own.version);
            own.is_some_and(|own| own < it.event.origin.version) && distance_to(it).is_some()
        };
        let must_wait =
            |it: &Logged| from.area.is_some() && (admission.has_unnamed(it.id) || is_ahead(it));
        hearing.listen(&self.events, audible, distance_to, must_wait);
        if let Some(budget) = ration.budget_bytes_per_s().filter(|_| audible.len() > 0) {
            let clock = (self.now, self.config.step_ms);
            hearing.ration(clock, budget, &self.events, audible);
        }
    }

    /// Writes an update that no other viewer shares, for a client that was up to date at `since`.
    fn write_update(&self, writer: &mut Writer, key: Key, (age, since): (Age, Step)) {
        let Entry { object, history, .. } = self.objects.entry(key);
        let mut lacks_data = history.data_changed > since;
        if lacks_data && let Some(numbers) = self.property_changes.since(key, since) {
            let is_cleared = |number| object.data.extras().properties.get(number).is_empty();
            let is_kept = |&it: &u8| self.config.has(Bug::KeepClearedProperties) && is_cleared(it);
            writer.properties(object, numbers.filter(|number| !is_kept(number)));
            lacks_data = false;
        }
        writer.update(key, object, history.drift(age), lacks_data);
    }

    /// Whether an avatar's settings may differ from those of its viewer's frame at step `looked`.
    fn may_have_new_settings(&self, avatar: Key, looked: Step) -> bool {
        let Entry { object, history, .. } = self.objects.entry(avatar);
        match looked {
            0 => object.data.extras().settings != ViewSettings::NONE,
            _ => self.objects.born(avatar).max(history.data_changed) > looked,
        }
    }

    /// `since` has the steps at which the client's fresh and aged objects were last all current.
    fn write(
        &self,
        viewer: &mut Viewer,
        viewpoint: (Key, Place),
        since: [Step; 2],
        scratch: &mut Scratch,
        out: &mut Vec<u8>,
    ) -> Written {
        let Scratch { moves, keys, missed, frames, audible, .. } = scratch;
        let avatar = &self.objects.entry(viewpoint.0).object;
        let (start, updates) = (out.len(), keys.iter().map(Vec::len).sum());
        let written = Written {
            bytes: 0,
            enters: moves.enters.len() + moves.respawned.len(),
            updates: updates + moves.rebinds.len() + moves.restated.len(),
            leaves: moves.drops.len() + moves.leaves.len(),
            events: audible.len(),
        };
        if written == Written::default() {
            return written;
        }
        let filling = Filling { objects: &self.objects, index: &self.index };
        let mut count = moves.enters.len();
        let is_large =
            || count > FIRST_ENTERS && filling.count_to_fill(&moves.enters, count) < count;
        if (count > 1 && 2 * count > viewer.eye.seen().len()) || is_large() {
            let urgent = filling.sort(moves, viewpoint);
            count = filling.cut(&moves.enters, urgent + FIRST_ENTERS);
        }
        // What hangs from these may be in the set already, so they enter in the frame in which they leave.
        count += moves.respawned.len();
        moves.enters.splice(..0, moves.respawned.iter().copied());
        let (first, mut rest) = moves.enters.split_at(count);
        let digest = Cell::from_mut(&mut viewer.digest);
        let enters = |keys| {
            let entries = <[Key]>::iter(keys).zip(self.objects.entries_with_data(keys));
            entries.map(|(&key, Entry { object, .. })| {
                digest.update(|sum| sum.wrapping_add(self.digest_key.terms(object)));
                (key, object)
            })
        };
        let restated = moves.restated.iter().map(|&key| (key, &self.objects.entry(key).object));
        let mut writer = Writer::new(out, avatar.version)
            .for_viewer(avatar.id)
            .drops(&moves.drops)
            .leaves(&moves.leaves)
            .rebinds_and_restatements(self.rebinds(moves), restated)
            .enters(enters(first))
            .updates(updates);
        for (keys, since) in keys.iter().zip(since) {
            let age = self.records.age(self.now - since);
            writer.shared(self.records.table(age, keys), keys, missed);
            missed.drain(..).for_each(|key| self.write_update(&mut writer, key, (age, since)));
        }
        if self.may_have_new_settings(viewpoint.0, since[0]) {
            viewer.has_layers = !avatar.data.extras().settings.layers.is_empty();
            writer.settings(&avatar.data.extras().settings);
        }
        let last_events = (!rest.is_empty()).then(|| self.split_off_events(rest, audible));
        audible.append_to(&self.events, out);
        frames.push((start..out.len(), digest.get()));
        while !rest.is_empty() {
            count = filling.cut(rest, filling.count_to_fill(rest, 2 * count));
            let (start, next) = (out.len(), rest.split_off(..count).unwrap_or_default());
            let writer = Writer::new(out, avatar.version).for_viewer(avatar.id);
            writer.drops(&[]).leaves(&[]).rebinds(iter::empty()).enters(enters(next)).updates(0);
            if let Some(events) = last_events.as_ref().filter(|_| rest.is_empty()) {
                events.append_to(&self.events, out);
            }
            frames.push((start..out.len(), digest.get()));
        }
        written
    }

    fn rebinds<'a>(&'a self, moves: &'a Moves) -> impl ExactSizeIterator<Item = Rebind<'a>> {
        let entries = self.objects.entries(&moves.rebinds, |&(_, key, _)| key);
        moves.rebinds.iter().zip(entries).map(|(&(position, handle, carry), entry)| Rebind {
            position,
            handle,
            object: &entry.object,
            carry,
        })
    }

    /// An event can't come before its object. So those of the `later` enters go in a run's last frame.
    fn split_off_events(&self, later: &[Key], audible: &mut Audible) -> Audible {
        let all = OnceCell::new();
        let is_later =
            |key: Key| all.get_or_init(|| mask_of(later.iter().copied())).contains(key as usize);
        audible.split_off(&self.events, |id| self.objects.last_key(id).is_some_and(is_later))
    }
}
