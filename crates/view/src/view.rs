//! The mirror's objects, indexed and encoded for all of a server's viewers.

use std::collections::{BTreeMap, BTreeSet};

use meridian_feed::{Observation, Scene};
use meridian_index::{Eye, Index, Mask, prefetch};
use meridian_region::{Emitted, Line};
use meridian_world::{
    Data, Extras, Land, Layer, Layers, MAX_GROUP_DEPTH, Object, ObjectId, Place, Pose, RegionId,
    Stamp, Threshold, Version, Viewpoint, World,
};

use crate::{
    Bug, Config, DigestKey, Features, FormerChildren, Heard, HeldSet, Key, Reading, Source, Step,
    Viewer,
    admission::{Admission, Feeds, PATIENCE_STEPS},
    event_log::{EventLog, Logged},
    groups::Groups,
    hearing::Hearing,
    last_places::LastPlaces,
    objects::{LINGER, Objects},
    property_changes::PropertyChanges,
    ration::{Delays, Ration},
    readings::Readings,
    records::Records,
    resumption::FrameNotes,
    sent_versions::SentVersions,
    stagger::Stagger,
};

/// An arrival that takes longer is waiting for a stalled feed, and haste won't help it.
const HURRY_MS: u32 = 1_000;
/// An avatar that moves this far between two frames is riding, and counts as such for a while.
const RIDING_MM: u64 = 600;
const RIDING_MS: u32 = 300;
/// By then the clients of a failed server have found another, and their changes have gone round.
const LATE_CHANGES_MS: u32 = 2_400;
/// An avatar that moves this far in one change may have left the land that is mirrored.
const JUMP_MM: u64 = 4_000;
/// Events are kept for longer than it takes a view to move here, or a client to reconnect.
const EVENTS_KEPT_MS: u32 = 1_000;
/// In normal operation, an event reaches two mirrors and their viewers within this much of each other.
const MIRRORS_DIFFER_MS: u32 = 160;
/// The tick of a viewer whose frames each send what the last one has had read.
const READING_TICK: Step = 3;
/// So many viewers are fetched at a time.
const LOOKAHEAD: usize = 16;

/// All that one server's viewers share.
#[derive(Debug)]
pub struct View {
    pub(crate) config: Config,
    pub(crate) land: Land,
    pub(crate) threshold: Threshold,
    pub(crate) digest_key: DigestKey,
    pub(crate) index: Index,
    pub(crate) objects: Objects,
    pub(crate) groups: Groups,
    pub(crate) records: Records,
    pub(crate) property_changes: PropertyChanges,
    pub(crate) events: EventLog,
    pub(crate) feeds: Feeds,
    /// The highest stamp that any feed has passed.
    pub(crate) horizon: Stamp,
    /// For each region, the stamp at which its newest snapshot began.
    snapshots: Vec<Stamp>,
    pub(crate) readings: Readings,
    pub(crate) frame_notes: FrameNotes,
    /// Parents that are gone, with the news of it. They stay until the next step, for their children's news to come.
    leaving: BTreeMap<Key, (Observation, Stamp)>,
    /// Parents that another region or a snapshot has told of since the last step. Their children should have come too.
    arrived_parents: Vec<ObjectId>,
    /// Children that are in mid-handoff without their parents, on the way to another parent or back.
    lone_children: BTreeSet<Key>,
    last_places: LastPlaces,
    /// One for each length of tick, from 1 step up.
    staggers: Vec<Stagger>,
    has_an_avatar_jumped: bool,
    /// The last step for which an object came back at the very version that it had left at.
    pub(crate) came_back_unchanged: Step,
    /// The last step taken.
    pub(crate) now: Step,
    pub(crate) delays: Delays,
    viewer_count: usize,
}

impl View {
    /// A view with no objects and no viewers.
    pub fn new(world: &World, config: Config, digest_key: DigestKey) -> Self {
        Self {
            config,
            land: world.land,
            threshold: world.threshold,
            digest_key,
            index: Index::new(world),
            objects: Objects::default(),
            groups: Groups::new(world.land, world.threshold),
            records: Records::new(&config),
            property_changes: PropertyChanges::default(),
            events: EventLog::default(),
            feeds: Feeds(vec![Stamp(0); world.land.region_count()]),
            horizon: Stamp(0),
            snapshots: vec![Stamp(0); world.land.region_count()],
            readings: Readings::default(),
            frame_notes: FrameNotes::default(),
            leaving: BTreeMap::new(),
            arrived_parents: Vec::new(),
            lone_children: BTreeSet::new(),
            last_places: LastPlaces::default(),
            staggers: (1..=config.tick()).map(Stagger::new).collect(),
            has_an_avatar_jumped: false,
            came_back_unchanged: 0,
            now: 0,
            delays: Delays::default(),
            viewer_count: 0,
        }
    }

    /// The newest state of an object in the mirror.
    pub fn get(&self, id: ObjectId) -> Option<&Object> {
        self.objects.find(id, None).map(|key| &self.objects.entry(key).object)
    }

    /// The root of an object's group, or the object itself. Its region owns the object.
    pub fn root_of(&self, id: ObjectId) -> Option<&Object> {
        let upward = std::iter::successors(self.get(id), |below| self.get(below.data.parent()?));
        upward.take(MAX_GROUP_DEPTH + 1).find(|it| it.data.parent().is_none())
    }

    /// The newest news of an object that is in the mirror, or was until a few seconds ago.
    pub fn observe(&self, id: ObjectId) -> Option<Observation> {
        self.objects.observe(id, &self.index)
    }

    /// How many steps have been taken.
    pub fn steps(&self) -> Step {
        self.now
    }

    /// Takes the answer to a read that [`Scratch::drain_missing`](crate::Scratch::drain_missing)
    /// asked for, with the `state` that it has found.
    pub fn handle_reading(&mut self, id: ObjectId, reading: Reading, state: Option<Object>) {
        self.readings.insert(id, (reading, state), self.now + 2 * self.config.tick());
    }

    /// Takes the answer to a read that [`Scratch::drain_parents`](crate::Scratch::drain_parents)
    /// asked for.
    pub fn handle_former_children(&mut self, parent: ObjectId, children: FormerChildren) {
        self.readings.insert_former_children(parent, children, self.now + 2 * self.config.tick());
    }

    /// Nobody sees from an avatar that is gone, even before the next step takes it out.
    #[inline]
    fn find_avatar(&self, id: ObjectId, guess: Option<Key>) -> Option<Key> {
        self.objects.find(id, guess).filter(|key| !self.leaving.contains_key(key))
    }

    /// Where the viewer's avatar is, if it is in the mirror.
    pub fn place_of(&self, viewer: &Viewer) -> Option<Place> {
        let key = self.find_avatar(viewer.avatar, viewer.avatar_key)?;
        Some(self.objects.placed(key, &self.index)?.place)
    }

    /// The viewer's place and settings, if its avatar is in the mirror.
    pub fn viewpoint_of(&self, viewer: &Viewer) -> Option<Viewpoint> {
        Some(Viewpoint::of(self.get(viewer.avatar)?, self.place_of(viewer)?, self.threshold))
    }

    /// An avatar's place and settings, and whether `id` is in its sight, if the mirror has the avatar.
    pub fn sight_of(&self, avatar: ObjectId, id: ObjectId) -> Option<(Viewpoint, bool)> {
        let key = self.find_avatar(avatar, None).filter(|&key| self.has_true_place(key))?;
        let place = self.objects.placed(key, &self.index)?.place;
        let from = Viewpoint::of(self.get(avatar)?, place, self.threshold);
        let is_seen = id == avatar || self.is_in_sight(id, &from, MAX_GROUP_DEPTH);
        self.may_see_from(key, &from).then_some((from, is_seen))
    }

    /// The private layers that an avatar sees, and the layer that it is seen on.
    pub fn layers_of(&self, avatar: ObjectId, viewer: Option<&Viewer>) -> Option<(&Layers, Layer)> {
        let key = self.find_avatar(avatar, viewer.and_then(|it| it.avatar_key))?;
        Some((&self.objects.entry(key).object.data.extras().settings.layers, self.index.layer(key)))
    }

    /// Whether the object is visible, or anything that hangs from it so many levels down.
    fn is_in_sight(&self, id: ObjectId, from: &Viewpoint, levels: usize) -> bool {
        let Some(key) = self.objects.find(id, None) else { return false };
        self.objects.observe_key(key, &self.index).is_visible(from) && self.has_true_place(key)
            || levels > 0
                && self.groups.children_of(id).any(|it| self.is_in_sight(it, from, levels - 1))
    }

    /// Whether the mirror knows where the object is. A child that was left behind is not marked until
    /// the next step, and questions may come before that.
    pub(crate) fn has_true_place(&self, key: Key) -> bool {
        self.objects.placed(key, &self.index).is_some()
            && !self.index.upward(key).any(|it| self.is_left_behind(it))
    }

    /// The newest news of an object that a viewer held when it last `looked`. For a child that has lost its
    /// place since, that is where it last really was.
    #[inline(always)]
    pub(crate) fn last_true_observation(&self, key: Key, looked: Step) -> Observation {
        let last = self.objects.observe_key(key, &self.index);
        match last.pose.is_none() && !self.objects.is_removed(key) {
            true => self.last_places.since(looked, key, &self.objects).unwrap_or(last),
            false => last,
        }
    }

    /// Whether any of these has been on its way to another parent for so long that something must have failed.
    pub(crate) fn has_overdue_child_among(&self, keys: &[Key]) -> bool {
        let patience_us = PATIENCE_STEPS * u64::from(self.config.step_ms) * 1000;
        let is_overdue =
            |key| self.objects.entry(key).source.stamp.0 + patience_us < self.horizon.0;
        self.lone_children.iter().any(|key| is_overdue(*key) && keys.contains(key))
    }

    /// Whether the viewer's client holds this object, and the mirror can't yet say where it is.
    pub fn awaits_news_of(&self, viewer: &Viewer, id: ObjectId) -> bool {
        let is_lost = |key| !self.has_true_place(key) && self.is_held(viewer, id);
        viewer.awaits_news_of(id) || self.objects.find(id, None).is_some_and(is_lost)
    }

    /// Whether a viewer may be told where its avatar is, and be sent all that the avatar rides.
    ///
    /// A rider is sent its vehicle even if that is hidden from it. But the mirror may have a newer
    /// vehicle than the avatar has ever ridden. So the same feed must vouch for both.
    pub(crate) fn may_see_from(&self, avatar: Key, from: &Viewpoint) -> bool {
        let source = |key| self.objects.entry(key).source;
        let is_ridden = |it: Source| match source(avatar).region {
            // During a snapshot, which passes no stamp, the feed has yet to say what is gone.
            Some(region) => it.region == Some(region) && it.stamp <= self.feeds.0[region.index()],
            None => it == source(avatar),
        };
        from.allows(self.index.layer(avatar))
            || self.index.upward(avatar).skip(1).map(source).all(is_ridden)
    }

    /// A hint that [`View::place_of`] is about to be asked.
    #[inline]
    pub fn expect_place_of(&self, viewer: &Viewer) {
        viewer.avatar_key.into_iter().for_each(|key| self.objects.prefetch_with_life(key));
    }

    /// Whether, since the last call, an avatar that a viewer was seeing from has jumped or gone.
    pub fn take_has_an_avatar_jumped(&mut self) -> bool {
        std::mem::take(&mut self.has_an_avatar_jumped)
            | (self.groups.take_longest_ride() > JUMP_MM.pow(2))
    }

    /// A server has failed, so changes are about to come that are nearly as old as a crowd's may be.
    /// For a while, distant objects get their turns more often.
    pub fn expect_late_changes(&mut self) {
        self.delays.haste_until = self.now + self.config.steps_in(LATE_CHANGES_MS);
    }

    /// While the server is overloaded, viewers that see many changes get the distant ones less often.
    /// `slowdown` is how many times as long as usual its steps take, or `None` if all is well.
    pub fn set_overload(&mut self, slowdown: Option<f32>) {
        self.delays.overload = slowdown;
    }

    /// Some region can't be heard. A low budget lets an update wait for many seconds, which one that
    /// has waited out an outage doesn't have. So soon after the last such call, all that is owed is sent.
    pub fn note_outage(&mut self) {
        self.delays.catch_up_at = self.now + self.config.steps_in(LATE_CHANGES_MS);
    }

    /// Whether the object is in the viewer's set under a handle. This searches the set.
    pub fn is_held(&self, viewer: &Viewer, id: ObjectId) -> bool {
        let key =
            self.objects.find(id, None).filter(|&key| self.objects.born(key) <= viewer.looked);
        key.is_some_and(|key| viewer.eye.has(key))
    }

    /// A viewer for a client that has `held`. It starts with the default budget and tick.
    pub fn add_viewer(&mut self, avatar: ObjectId, held: &HeldSet) -> Viewer {
        self.viewer_count += 1;
        let loose = || HeldSet { parents: Vec::new(), ..held.clone() };
        let loose = self.config.has(Bug::ForgetHeldParents).then(loose);
        Viewer {
            avatar,
            avatar_key: None,
            avatar_slot: 0,
            features: Features::ALL,
            admission: Admission::new(loose.as_ref().unwrap_or(held), self.now),
            ration: Ration::new(self.config, 0, self.now),
            hearing: Hearing::new(
                self.heard_by(held),
                self.now.saturating_sub(self.config.steps_in(MIRRORS_DIFFER_MS)),
            ),
            sent_versions: SentVersions::new(&held.versions),
            corrected: Box::default(),
            has_layers: false,
            digest: self.digest_key.digest(held),
            eye: Eye::default(),
            owed: Mask::default(),
            largest: Mask::default(),
            turn: None,
            due: 0,
            hurried_until: self.now + self.config.steps_in(HURRY_MS),
            stood: None,
            trail: held.trail,
            riding_until: 0,
            aimed: 0,
            looked: 0,
            bookmark: None,
            must_reopen: false,
        }
    }

    fn heard_by(&self, held: &HeldSet) -> Heard {
        match &held.heard {
            _ if self.config.has(Bug::RepeatEvents) => Heard::default(),
            _ if self.config.has(Bug::SkipEvents) => {
                let stamps = self.events.since(0).map(|(_, logged)| logged.event.order.stamp);
                Heard::below(stamps.fold(held.floor, Stamp::max))
            }
            Some(heard) => heard.clone(),
            None => Heard::below(held.floor),
        }
    }

    /// Gives up a viewer's turn in the tick.
    pub fn remove_viewer(&mut self, viewer: Viewer) {
        self.viewer_count -= 1;
        viewer.turn.into_iter().for_each(|turn| self.stagger(turn.tick).leave(turn));
    }

    fn stagger(&mut self, tick: Step) -> &mut Stagger {
        &mut self.staggers[tick as usize - 1]
    }

    /// Whether the viewer can have no more frames, or has gone so long without one that it must be
    /// exported now. A little
    /// later its handles could stand for other objects. The margin is for steps that are skipped.
    pub fn is_overdue(&self, viewer: &Viewer) -> bool {
        viewer.must_reopen || viewer.looked().is_some_and(|looked| self.now - looked >= LINGER / 2)
    }

    /// Whether the viewer should be in the coming step: once a tick, or at once while it arrives.
    #[inline]
    pub fn is_due(&self, viewer: &Viewer) -> bool {
        viewer.due <= self.now + 1 || (self.now < viewer.hurried_until && !viewer.has_arrived())
    }

    /// Takes in the changes so far, and gets ready to write these viewers' frames.
    ///
    /// A viewer that is due may be left out until it is overdue, and then gets the newest state.
    pub fn step(&mut self, due: &mut [&mut Viewer]) {
        self.remove_leaving_parents();
        self.unplace_children_left_behind();
        self.now += 1;
        self.keep_last_places();
        for viewers in due.chunks_mut(LOOKAHEAD) {
            viewers.iter().for_each(|viewer| prefetch::<Viewer>(viewer));
            viewers.iter().for_each(|viewer| self.expect_place_of(viewer));
            viewers.iter_mut().for_each(|viewer| self.aim(viewer));
        }
        self.index.advance();
        self.prepare_eyes(due);
        self.objects.free_old_keys(self.now);
        self.readings.forget_old(self.now);
        self.frame_notes.forget_old(self.now);
        self.groups.forget_old(self.now);
        self.events.forget_before(self.now.saturating_sub(self.config.steps_in(EVENTS_KEPT_MS)));
        self.records.begin(self.now + 1);
        self.shrink_if_unused();
    }

    /// Gets ready to write the first frames of viewers that have come since the last step, as if they had been
    /// in that. The mirror must not have changed since, and the frames of the others must have been written.
    pub fn join_step(&mut self, late: &mut [&mut Viewer]) {
        late.iter_mut().for_each(|viewer| self.aim(viewer));
        self.prepare_eyes(late);
    }

    fn prepare_eyes(&mut self, viewers: &mut [&mut Viewer]) {
        let aimed = viewers.iter_mut().filter(|viewer| viewer.aimed == self.now);
        self.index.prepare(&mut Vec::from_iter(aimed.map(|viewer| &mut viewer.eye)));
    }

    /// Keys are used again, so the tables are as large as the mirror has ever been. Viewers know
    /// objects by their keys, so the tables can only start afresh when there are none of either.
    fn shrink_if_unused(&mut self) {
        if self.viewer_count == 0 && self.objects.are_all_gone() {
            self.objects = Objects::default();
            self.last_places = LastPlaces::default();
            self.index.clear();
            self.records.clear();
            self.property_changes = PropertyChanges::default();
        }
    }

    fn aim(&mut self, viewer: &mut Viewer) {
        viewer.avatar_key = self.find_avatar(viewer.avatar, viewer.avatar_key);
        viewer.avatar_key.into_iter().for_each(|key| self.objects.mark_avatar(key));
        let tick = viewer.ration.tick();
        viewer.due = self.now + tick;
        let Some(place) = self.place_of(viewer) else { return };
        viewer.eye.aim(place);
        if let Some(key) = viewer.avatar_key {
            let Extras { settings, area, .. } = self.objects.entry(key).object.data.extras();
            let is_blind = self.config.has(Bug::SubscribeByRule);
            viewer.eye.set_area(area.filter(|_| !is_blind));
            viewer.ration.set_unlimited(area.is_some());
            viewer
                .eye
                .set_filter(settings, (self.index.layer(key) != Layer::PUBLIC).then_some(key));
        }
        viewer.aimed = self.now;
        let square = self.index.square_at(place);
        if let Some(old) = viewer.turn.take_if(|turn| (turn.square, turn.tick) != (square, tick)) {
            self.stagger(old.tick).leave(old);
        }
        let turn = *viewer.turn.get_or_insert_with(|| self.stagger(tick).take_turn(square));
        viewer.due = turn.next_step(self.now);
        if self.is_riding(viewer, place) && tick == self.config.tick() {
            viewer.due = self.now + tick - 1;
        }
        if viewer.admission.is_reading_parents() {
            viewer.due = viewer.due.min(self.now + READING_TICK);
        }
    }

    fn index_layer(&mut self, key: Key) {
        let data = &self.objects.entry(key).object.data;
        // The feed says which layer one that has a parent is on.
        let (None, layer) = (data.parent(), data.extras().layer) else { return };
        self.note_exposure(key, layer);
        if self.groups.set_layer(key, layer) {
            self.groups.note_changed_parent(self.objects.entry(key).object.id, self.now + 1);
        }
        #[cfg(feature = "planted-bugs")]
        if self.config.bug == Some(crate::Bug::ShowCameras) && layer == Layer::CAMERA {
            return self.index.set_layer(key, Layer::PUBLIC);
        }
        self.index.set_layer(key, layer);
    }

    fn note_exposure(&mut self, key: Key, layer: Layer) {
        match layer {
            Layer::PUBLIC => self.objects.note_public(key),
            _ => {
                self.objects.note_vanished(key, self.objects.entry(key).source.stamp, self.now + 1)
            }
        }
    }

    /// A rider and what rides with it change at the same moments, but those changes arrive a step
    /// or two apart. Frames that kept the changes' own beat could fall between them for seconds on
    /// end, and a cup would be a whole stride from its holder in each. So riders' ticks are shorter.
    fn is_riding(&self, viewer: &mut Viewer, place: Place) -> bool {
        let stride_squared = viewer.stood.replace(place).map(|old| old.distance_squared(place));
        if stride_squared >= Some(RIDING_MM.pow(2)) {
            viewer.riding_until = self.now + self.config.steps_in(RIDING_MS);
        }
        self.now < viewer.riding_until
    }
}

impl View {
    /// Tells the index of an object that has come or changed.
    #[inline]
    fn place(&mut self, key: Key) {
        let object = &self.objects.entry(key).object;
        if self.groups.includes(object) {
            self.index.note_edit(key);
            self.groups.place(key, &self.objects, &mut self.index);
        } else {
            self.index.set(key, object.pose.place, object.pose.size_mm);
        }
    }

    /// A parent goes only with its children or after them. So a child that is still here has news on
    /// its way, perhaps from a region that has stopped. Until that comes the child is unplaced, so
    /// whoever holds it keeps it as it is, with its parent, and nobody else is sent either.
    fn remove_leaving_parents(&mut self) {
        for (key, end) in std::mem::take(&mut self.leaving) {
            self.groups.note_changed_parent(self.objects.entry(key).object.id, self.now + 1);
            self.take_out(key, end);
        }
    }

    /// Keeps an event that takes so many `bytes`, with what must be known of the mirror at this moment.
    fn log_event(&mut self, id: ObjectId, bytes: usize, event: Emitted, is_repeat: bool) {
        self.horizon = self.horizon.max(event.order.stamp);
        let pose = self.observe(id).and_then(|it| it.pose);
        let is_in_step =
            pose.is_some_and(|it| (it.place, it.size_mm) == (event.pose.place, event.pose.size_mm));
        let is_newest =
            |it: &Object| self.observe(it.id).is_none_or(|own| own.version <= it.version);
        let (is_fresh, came) = (event.origin.line.0.iter().all(is_newest), self.now + 1);
        self.events.push(Logged { id, event, bytes, came, is_repeat, is_in_step, is_fresh });
    }

    /// Call it before the news is taken in. The object has a `key` unless it is new to the mirror.
    fn note_arrival(&mut self, id: ObjectId, key: Option<Key>) {
        if self.groups.children_of(id).next().is_some() {
            self.arrived_parents.push(id);
            key.into_iter().for_each(|key| self.note_places_below(key));
        }
    }

    fn note_places_below(&mut self, parent: Key) {
        self.last_places.note_below(parent, &self.groups, &self.objects, &self.index);
    }

    /// Keeps the places that children have lost in this step. Those that are on their own may lose theirs
    /// at any news of an ancestor.
    fn keep_last_places(&mut self) {
        let Self { last_places, lone_children, groups, objects, index, .. } = self;
        last_places.settle(self.now, objects, index);
        for &key in &*lone_children {
            last_places.note(key, objects, index);
            last_places.note_below(key, groups, objects, index);
        }
    }

    /// There is news of an object that had no region. Whatever set out with it must have news too.
    #[cold]
    fn note_end_of_handoff(&mut self, key: Key) {
        let id = self.objects.entry(key).object.id;
        self.objects.set_outrun(key, false);
        for child in self.groups.children_of(id) {
            let Some(child) = self.objects.find(child, None) else { continue };
            self.objects.set_outrun(child, self.objects.entry(child).source.region.is_none());
        }
        self.note_arrival(id, Some(key));
    }

    /// An object has gone into a handoff, or come out of one. A parent that went with it was told of first.
    #[cold]
    fn note_company(&mut self, key: Key) {
        let child = self.objects.entry(key);
        let parent = child.object.data.parent().map(|id| self.objects.find(id, None));
        let is_apart =
            |it: Option<Key>| it.is_none_or(|it| self.objects.entry(it).source != child.source);
        match child.source.region.is_none() && parent.is_some_and(is_apart) {
            true => self.lone_children.insert(key),
            false => self.lone_children.remove(&key),
        };
    }

    /// Whether it set out on its own, and one of its ancestors has been told of since. Those wait for
    /// its outcome, so by then it may have had another parent.
    fn is_alone_and_overtaken(&self, key: Key) -> bool {
        let stamp = |key| self.objects.entry(key).source.stamp;
        let parent =
            |&key: &Key| self.objects.find(self.objects.entry(key).object.data.parent()?, None);
        let upward = std::iter::successors(Some(key), parent).take(MAX_GROUP_DEPTH + 1);
        self.lone_children.contains(&key) && upward.skip(1).any(|it| stamp(it) > stamp(key))
    }

    /// A group is handed off whole. So if another region has told of an object's parent since, the
    /// object had left that parent by then, and its own region's feed is late. A snapshot tells of
    /// a group whole too, so the same holds if one has told of the parent and not of the object.
    fn is_left_behind(&self, key: Key) -> bool {
        let child = self.objects.entry(key);
        let parent = child.object.data.parent().and_then(|id| self.objects.find(id, None));
        parent.map(|key| self.objects.entry(key).source).is_some_and(|parent| {
            // A parent in mid-handoff has no region. A child that went with it would have none either.
            let is_apart = match child.source.region {
                Some(old) => parent.region != Some(old),
                None => self.objects.is_outrun(key),
            };
            is_apart && parent.stamp > child.source.stamp
                || self.is_alone_and_overtaken(key)
                || self.is_snapshot_between(child.source.stamp, parent)
        })
    }

    /// Whether the region that gave this news began a snapshot after `older`, and before the news.
    #[inline]
    fn is_snapshot_between(&self, older: Stamp, news: Source) -> bool {
        let began = news.region.map(|region| self.snapshots[region.index()]);
        began.is_some_and(|began| older < began && began <= news.stamp)
    }

    /// Such a child would be carried to where it never was. On the layer that nobody sees it counts as
    /// unplaced, so whoever holds it keeps it as it is, with its parent, until its own news comes.
    fn unplace_children_left_behind(&mut self) {
        for parent in std::mem::take(&mut self.arrived_parents) {
            let children = self.groups.children_of(parent);
            let keys = children.filter_map(|id| self.objects.find(id, None));
            for key in Vec::from_iter(keys.filter(|&key| self.is_left_behind(key))) {
                self.place_on_layer(key, Layer::CAMERA);
            }
        }
        let overtaken = self.lone_children.iter().filter(|&&key| self.is_alone_and_overtaken(key));
        for key in Vec::from_iter(overtaken.copied()) {
            self.place_on_layer(key, Layer::CAMERA);
        }
    }

    /// Puts a child on its group's `layer`, unless it has been left behind.
    fn place_on_layer(&mut self, key: Key, layer: Layer) {
        let is_left_behind = self.is_left_behind(key);
        self.objects.set_left_behind(key, is_left_behind);
        if self.groups.set_layer(key, if is_left_behind { Layer::CAMERA } else { layer }) {
            if is_left_behind {
                let parent = self.objects.entry(key).object.data.parent();
                self.groups.note_new_parent(key, parent, self.now + 1);
            }
            self.groups.note_changed_parent(self.objects.entry(key).object.id, self.now + 1);
            // It may have the version that its viewers hold, so this is no edit.
            self.groups.place(key, &self.objects, &mut self.index);
        }
    }

    fn take_out(&mut self, key: Key, (last, stamp): (Observation, Stamp)) {
        self.objects.entry_mut(key).source = Source { region: None, stamp };
        self.objects.remove(key, last, self.now + 1);
        self.lone_children.remove(&key);
        let object = &self.objects.entry(key).object;
        if !self.groups.includes(object) {
            return self.index.remove(key);
        }
        self.groups.unplace(key, object.id, MAX_GROUP_DEPTH, &mut self.index);
        if let Some(parent) = object.data.parent() {
            self.groups.unlist(key, parent, &self.objects, &mut self.index);
        }
    }

    /// The object no longer hangs from `old`.
    #[cold]
    fn reparent(&mut self, key: Key, old: Option<ObjectId>) {
        self.groups.note_new_parent(key, old, self.now + 1);
        self.objects.note_new_parent(key, self.now + 1);
        self.index.note_new_parent(key);
        old.into_iter()
            .for_each(|old| self.groups.unlist(key, old, &self.objects, &mut self.index));
    }
}

impl Scene for View {
    type Key = Key;

    fn insert(&mut self, object: Object, source: Source) -> Key {
        self.horizon = self.horizon.max(source.stamp);
        let key = if let Some(key) = self.objects.revive(object.id) {
            if object.version == self.objects.entry(key).object.version {
                self.came_back_unchanged = self.now + 1;
            }
            self.leaving.remove(&key);
            self.update(key, object.version, &object.pose, Some(object.data), source);
            key
        } else {
            self.note_arrival(object.id, None);
            let key = self.objects.add(object, source, self.now + 1);
            self.records.add(key);
            self.property_changes.forget(key);
            self.groups.forget_layer(key);
            source.region.is_none().then(|| self.note_company(key));
            key
        };
        self.index_layer(key);
        self.place(key);
        key
    }

    fn expect(&self, key: Key) {
        // Several lines of memory, all cold: let them come together.
        self.objects.prefetch(key);
        self.index.prefetch(key);
        self.records.prefetch(key);
    }

    fn update(&mut self, key: Key, to: Version, pose: &Pose, data: Option<Data>, source: Source) {
        self.horizon = self.horizon.max(source.stamp);
        let old = self.objects.entry(key).source;
        if old.region.is_none() && old != source {
            self.note_end_of_handoff(key);
        } else if old.region != source.region || self.is_snapshot_between(old.stamp, source) {
            self.note_arrival(self.objects.entry(key).object.id, Some(key));
        }
        let entry = self.objects.entry_mut(key);
        let old_parent = entry.object.data.parent();
        let parent = data.as_ref().map_or(old_parent, Data::parent);
        // Without its data, an event doesn't say whether its place is an offset.
        if !if parent.is_some() { pose.fits_a_child() } else { self.land.contains(pose.place) } {
            return;
        }
        // Field by field, since one wide read of what the caller has only just written would stall.
        if entry.source.region != source.region {
            entry.source.region = source.region;
        }
        let is_later = source.stamp > std::mem::replace(&mut entry.source.stamp, source.stamp);
        // Only a forced recovery takes an object back. Viewers must follow it there.
        if to > entry.object.version || (is_later && entry.differs(to, pose, data.as_ref())) {
            let is_jump = entry.object.pose.place.distance_squared(pose.place) > JUMP_MM.pow(2);
            if let Some(new) = data.as_ref().filter(|&new| *new != entry.object.data) {
                let steps = [entry.history.data_changed, self.now + 1];
                self.property_changes.note(key, [&entry.object.data, new], steps);
            }
            let change = entry.change(to, pose, data);
            self.records.change(key, entry, change, self.now + 1);
            #[cfg(feature = "planted-bugs")]
            let change =
                (change.0, change.1 && self.config.bug != Some(crate::Bug::IgnoreNewLayers));
            if let (_, true) = change {
                self.index_layer(key);
            }
            self.has_an_avatar_jumped |= is_jump && self.objects.is_avatar(key);
            if parent != old_parent {
                self.reparent(key, old_parent);
            }
            // An object with children has a cover once it has been placed, which spares a search.
            match parent.is_some() || self.index.has_cover(key) {
                true => self.place(key),
                false => self.index.set(key, pose.place, pose.size_mm),
            }
        }
        if old.region.is_none() || source.region.is_none() {
            self.note_company(key);
        }
    }

    fn set_group_layer(&mut self, key: Key, layer: Layer) {
        // A former parent may have told of its detachment before its own feed tells of earlier versions.
        if self.objects.entry(key).object.data.parent().is_some() {
            self.note_exposure(key, layer);
            self.place_on_layer(key, layer);
        }
    }

    fn orphan(&mut self, key: Key) {
        // Once it has no region, nothing else would show the next step that its parent has gone on without it.
        let has_arrived = |parent| self.arrived_parents.contains(&parent);
        if self.is_left_behind(key)
            && self.objects.entry(key).object.data.parent().is_some_and(has_arrived)
        {
            self.objects.set_outrun(key, true);
        }
        self.objects.entry_mut(key).source.region = None;
    }

    fn remove(&mut self, key: Key, last: Observation, stamp: Stamp) {
        self.has_an_avatar_jumped |= self.objects.is_avatar(key);
        self.objects.set_was_read(key, false);
        self.objects.note_vanished(key, stamp, self.now + 1);
        if self.groups.children_of(self.objects.entry(key).object.id).next().is_some() {
            self.note_places_below(key);
            self.orphan(key);
            self.leaving.insert(key, (last, stamp));
        } else {
            self.take_out(key, (last, stamp));
        }
    }

    fn remove_again(&mut self, id: ObjectId, last: Observation, stamp: Stamp) -> bool {
        let key = self.objects.last_key(id);
        key.is_some_and(|key| self.objects.remove_again(key, last, stamp))
    }

    fn remove_as_read(&mut self, key: Key, last: Observation, by: Stamp) {
        self.remove(key, last, by);
        self.objects.set_was_read(key, true);
    }

    fn hear(&mut self, id: ObjectId, event: Emitted, is_repeat: bool) {
        self.log_event(id, event.bytes(), event, is_repeat);
    }

    fn hear_from_versions(&mut self, id: ObjectId, mut event: Emitted, versions: &[Version]) {
        // The states share their data with the mirror, so they don't count.
        let bytes = event.bytes();
        let upward = std::iter::successors(self.get(id), |below| self.get(below.data.parent()?));
        let states = Vec::from_iter(upward.take(versions.len()));
        if !states.is_empty() && states.iter().map(|it| &it.version).eq(versions) {
            event.origin.line = Line(states.into_iter().cloned().collect());
        }
        self.log_event(id, bytes, event, false);
    }

    fn begin_snapshot(&mut self, region: RegionId, stamp: Stamp) {
        self.snapshots[region.index()] = stamp;
    }

    fn set_passed(&mut self, region: RegionId, stamp: Stamp) {
        self.feeds.0[region.index()] = stamp;
        self.horizon = self.horizon.max(stamp);
    }
}
