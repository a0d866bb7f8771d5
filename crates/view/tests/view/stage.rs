//! A view, the truth that it is told, and clients that check all that they are sent.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    rc::Rc,
    sync::Arc,
};

use meridian_feed::{Hanging, Scene};
use meridian_protocol::frame::{Event, Set};
use meridian_region::{Emitted, Line, Origin, Tie};
use meridian_view::{
    Config, DigestKey, HeldSet, Key, Observation, Reading, Scratch, Source, View, Viewer, Written,
};
use meridian_world::{
    Bounds, EventOrder, HashMap, Layer, MAX_GROUP_DEPTH, Object, ObjectId, Place, Pose, RegionId,
    Stamp, Version, World, world_pose,
};

pub const AVATAR: u64 = 1;
pub const DIGEST_KEY: DigestKey = DigestKey([0x243F_6A88_85A3_08D3, 0x1319_8A2E_0370_7344]);

/// Every accepted version of every object: its pose, or `None` for a deletion.
type Accepted = BTreeMap<(u64, Version), Option<Pose>>;

pub struct Stage {
    pub view: View,
    pub scratch: Scratch,
    /// What changes are said to come from.
    pub source: Source,
    pub live: BTreeMap<u64, (Key, Object)>,
    pub world: World,
    pub versions: HashMap<u64, Version>,
    pub created: HashMap<u64, Version>,
    /// All that have ever had a parent.
    attached: BTreeSet<u64>,
    /// The version at which each got its present parent.
    hung_at: HashMap<u64, Version>,
    /// Children that have come off their parents, though the view has yet to be told of that.
    pub parted: BTreeSet<u64>,
    /// The layer that events and landings name.
    pub emits_on: Layer,
    /// That of the last event, which a landing follows.
    last_stamp: Cell<u64>,
    /// Shared by the mirrors of one world.
    accepted: Rc<RefCell<Accepted>>,
}

pub struct Client {
    pub viewer: Viewer,
    pub set: Set,
    /// What came with the last frame.
    pub floor: Stamp,
    /// For each object, the oldest version that may still be sent.
    pub reached: HashMap<u64, Version>,
    /// What the last step brought.
    pub written: Written,
    pub entered: Vec<u64>,
    pub left: Vec<u64>,
    /// All the events that it has been sent, and how many were dropped.
    pub heard: Vec<(u64, Vec<u8>)>,
    pub dropped: u32,
}

/// So many metres east of the middle of the land.
pub fn east(metres: i32) -> Place {
    Place::new(512_000u32.strict_add_signed(metres * 1000), 512_000, 0)
}

/// What a server would make of a `Watch` that lists this set.
pub fn digest_of(set: &Set) -> u64 {
    let ids = set.iter().map(|object| (object.id.0, 0)).unzip();
    let parents = set.iter().filter_map(|it| Some((it.id, it.data.parent()?))).collect();
    DIGEST_KEY.digest(&HeldSet { parents, ..HeldSet::claimed(Stamp(0), ids) })
}

/// No frame repeats a subscriber's area, or says what is featured.
pub fn as_sent(object: &Object) -> Object {
    let mut object = object.clone();
    object.data.edit_extras(|extras| (extras.area, extras.is_featured) = (None, false));
    object
}

impl Stage {
    pub fn new() -> Self {
        let config = "name = 'town'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02";
        let world = World::from_toml(config).unwrap();
        Self {
            view: View::new(&world, Config::default(), DIGEST_KEY),
            scratch: Scratch::default(),
            source: Source { region: Some(RegionId(0)), stamp: Stamp(1) },
            live: BTreeMap::new(),
            world,
            versions: HashMap::default(),
            created: HashMap::default(),
            attached: BTreeSet::new(),
            hung_at: HashMap::default(),
            parted: BTreeSet::new(),
            emits_on: Layer::PUBLIC,
            last_stamp: Cell::new(0),
            accepted: Rc::default(),
        }
    }

    /// An empty mirror of the same world, which must be told the same changes in the same order.
    pub fn twin(&self) -> Self {
        Self { accepted: self.accepted.clone(), ..Self::new() }
    }

    /// Further changes come from `source`.
    pub fn fed_by(self, source: Source) -> Self {
        Self { source, ..self }
    }

    /// The next change is the only one with its stamp, and the feed is complete up to it.
    pub fn tick_clock(&mut self) {
        self.source.stamp = self.source.stamp.next();
        self.view.set_passed(RegionId(0), self.source.stamp);
    }

    fn next_version(&mut self, id: u64) -> Version {
        let version = self.versions.entry(id).or_default();
        *version = version.next();
        *version
    }

    /// Makes the next version of an object, creating it if need be.
    pub fn edit(&mut self, id: u64, edit: impl FnOnce(&mut Object)) {
        let version = self.next_version(id);
        let old_parent = self.live.get(&id).and_then(|(_, object)| object.data.parent());
        if let Some((key, object)) = self.live.get_mut(&id) {
            let old_data = object.data.clone();
            edit(object);
            object.version = version;
            let data = (object.data != old_data).then(|| object.data.clone());
            self.view.update(*key, version, &object.pose, data, self.source);
        } else {
            let pose = Pose { place: east(0), size_mm: 1_800, ..Pose::default() };
            let mut object = Object { id: ObjectId(id), version, pose, data: [7; 24][..].into() };
            edit(&mut object);
            self.created.insert(id, version);
            self.insert(object);
        }
        self.tell_of_ties(id);
        let parent = self.live[&id].1.data.parent();
        if parent != old_parent {
            self.parted.remove(&id);
            old_parent.into_iter().chain(parent).for_each(|parent| self.list_children(parent.0));
            self.hung_at.insert(id, version);
            if old_parent.is_some() && self.is_whole(id) {
                let landing = self.emission(id, self.last_stamp.get(), None);
                let order = EventOrder { index: 1, ..landing.order };
                self.view.note_landing(ObjectId(id), Emitted { order, ..landing });
            }
        }
        self.accepted.borrow_mut().insert((id, version), Some(self.live[&id].1.pose));
    }

    fn is_whole(&self, id: u64) -> bool {
        let get = |id: ObjectId| self.live.get(&id.0).map(|(_, object)| object);
        world_pose(&self.live[&id].1, &self.world.land, get).is_some()
    }

    pub fn put(&mut self, id: u64, place: Place) {
        self.edit(id, |object| object.pose.place = place);
    }

    pub fn insert(&mut self, object: Object) {
        let id = object.id.0;
        self.live.insert(id, (self.view.insert(object.clone(), self.source), object));
        self.tell_of_ties(id);
    }

    fn list_children(&mut self, id: u64) {
        let Some(&(key, _)) = self.live.get(&id) else { return };
        let objects =
            self.attached.iter().filter_map(|it| self.live.get(it)).map(|(_, object)| object);
        let children = objects
            .filter(|it| it.data.parent() == Some(ObjectId(id)) && !self.parted.contains(&it.id.0));
        let created = self.created.get(&id).copied().unwrap_or_default();
        self.view.set_details(key, created, &Vec::from_iter(children.map(|it| it.id)));
    }

    /// Says what a feed does with each whole state of an object that is in its region.
    pub fn tell_of_ties(&mut self, id: u64) {
        self.list_children(id);
        if let Some(parent) = self.live[&id].1.data.parent()
            && self.attached.insert(id)
        {
            self.list_children(parent.0);
        }
        let (key, object) = &self.live[&id];
        let parent_of = |it: &&Object| self.live.get(&it.data.parent()?.0).map(|(_, it)| it);
        if object.data.parent().is_some() {
            let root =
                successors(Some(object), parent_of).take(MAX_GROUP_DEPTH + 1).last().unwrap();
            self.view
                .set_hanging(*key, Hanging { layer: root.data.extras().layer, is_away: false });
        }
    }

    /// Says that a child is on its way to another parent, in this `state`.
    pub fn tell_of_trip(&mut self, state: Object) {
        let source = Source { region: None, ..self.source };
        let key = match self.live.get(&state.id.0) {
            Some(&(key, _)) => {
                self.view.update(key, state.version, &state.pose, Some(state.data.clone()), source);
                key
            }
            None => self.view.insert(state.clone(), source),
        };
        self.view.set_hanging(key, Hanging { is_away: true, ..Hanging::default() });
        self.versions.insert(state.id.0, state.version);
        self.live.insert(state.id.0, (key, state));
    }

    /// Deletes an object, if there is one.
    pub fn remove(&mut self, id: u64) {
        let Some((key, _)) = self.live.remove(&id) else { return };
        let version = self.next_version(id);
        self.accepted.borrow_mut().insert((id, version), None);
        let children =
            self.live.iter().filter(|(_, (_, it))| it.data.parent() == Some(ObjectId(id)));
        self.parted.extend(children.map(|(child, _)| child));
        self.view.remove(key, Observation { version, ..Observation::of(None) }, self.source.stamp);
    }

    /// Takes an object out of the mirror and puts it back as it was, as a change of interest may.
    pub fn reinsert(&mut self, id: u64) {
        let Some((key, object)) = self.live.remove(&id) else { return };
        self.view.remove(key, Observation::of(Some(&object)), self.source.stamp);
        self.insert(object);
    }

    /// What a region would commit if `id` emitted now, with a radius if there is one.
    pub fn emission(&self, id: u64, stamp: u64, radius_mm: Option<u32>) -> Emitted {
        let get = |id: ObjectId| self.live.get(&id.0).map(|(_, object)| object);
        let line_of = |id| successors(get(id), move |below| get(below.data.parent()?));
        let pose_of = |object| world_pose(object, &self.world.land, get).unwrap();
        let (object, line) = (&self.live[&id].1, Vec::from_iter(line_of(ObjectId(id)).cloned()));
        self.last_stamp.set(stamp);
        let mut event = Emitted {
            stands_for: 0,
            order: EventOrder { stamp: Stamp(stamp), index: 0 },
            pose: pose_of(object),
            layer: self.emits_on,
            group: None,
            payload: [stamp as u8][..].into(),
            radius_mm,
            origin: Origin::default(),
        };
        let all = self.live.values().map(|(_, other)| other);
        let group = all.filter(|it| line_of(it.id).take(MAX_GROUP_DEPTH + 1).last() == line.last());
        let fellows = group.clone().filter(|it| it.id != object.id);
        let riders = fellows.filter_map(|it| event.rider(it, pose_of(it).place)).collect();
        let is_aboard = |it: &&Object| line_of(it.id).all(|it| !self.parted.contains(&it.id.0));
        let tie = |it: &Object| Tie {
            id: it.id,
            since: self.hung_at.get(&it.id.0).copied().unwrap_or(it.version),
        };
        let ties =
            group.filter(|it| it.data.parent().is_some()).filter(is_aboard).map(tie).collect();
        let created = |it: &Object| self.created.get(&it.id.0).copied().unwrap_or_default();
        let lives = line.iter().map(created).collect();
        event.origin = Origin { version: object.version, line: Line(line), riders, lives, ties };
        event
    }

    /// What a read of `id` would find now, for a view that has taken so many steps.
    pub fn reading(&self, id: ObjectId, asked: u64) -> Reading {
        let found = Observation::of(self.live.get(&id.0).map(|(_, object)| object));
        let objects = self.live.values().map(|(_, object)| object);
        let children =
            objects.filter(|it| it.data.parent() == Some(id) && !self.parted.contains(&it.id.0));
        let size_mm = children.clone().map(|it| it.pose.size_mm).max();
        let load = found.pose.zip(size_mm).map(|(pose, size_mm)| {
            let bounds = Bounds { size_mm: size_mm.max(pose.size_mm), ..pose.into() };
            Arc::new((children.map(|it| it.id).collect(), bounds))
        });
        Reading { found, load, asked, clock: self.source.stamp }
    }

    /// The held objects that the view has asked to have read.
    pub fn missing(&mut self) -> Vec<ObjectId> {
        self.scratch.drain_missing().collect()
    }

    /// Answers those reads from what this mirror has been told.
    pub fn answer_reads(&mut self) {
        for id in self.missing() {
            self.answer_read(id);
        }
    }

    pub fn answer_read(&mut self, id: ObjectId) {
        self.view.handle_reading(id, self.reading(id, self.view.steps()));
    }

    /// One avatar in four has a client that reads only plain frames, and [`AVATAR`] is among those.
    fn add_viewer(&mut self, avatar: ObjectId, held: &HeldSet) -> Viewer {
        let mut viewer = self.view.add_viewer(avatar, held);
        viewer.set_packs(avatar.0 % 4 != AVATAR);
        viewer
    }

    /// Connects a client that holds `set`.
    pub fn connect(&mut self, avatar: u64, floor: u64, mut set: Set) -> Client {
        let floor = Stamp(floor);
        let viewer = self.add_viewer(ObjectId(avatar), &HeldSet::claimed(floor, set.renumber()));
        let (reached, written) = Default::default();
        Client {
            viewer,
            set,
            floor,
            reached,
            written,
            entered: Vec::new(),
            left: Vec::new(),
            heard: Vec::new(),
            dropped: 0,
        }
    }

    /// What this view hands on when it ends.
    pub fn export(&self, client: &Client) -> HeldSet {
        self.view.export(&client.viewer, client.floor).expect("it is not overdue")
    }

    /// Opens the client's next view here, and returns its last one.
    pub fn open(&mut self, client: &mut Client, held: &HeldSet) -> Viewer {
        let (ids, _) = client.set.renumber();
        assert!(held.objects.iter().map(|(id, _)| id.0).eq(ids), "{held:?}");
        let viewer = self.add_viewer(client.viewer.avatar(), held);
        std::mem::replace(&mut client.viewer, viewer)
    }

    /// Takes one step, in which each of `clients` gets a frame, due or not.
    pub fn step<'a>(&mut self, clients: impl IntoIterator<Item = &'a mut Client>) {
        let mut clients: Vec<_> = clients.into_iter().collect();
        self.view.step(&mut Vec::from_iter(clients.iter_mut().map(|client| &mut client.viewer)));
        clients.sort_by_key(|client| client.viewer.neighbourhood());
        let mut scratch = std::mem::take(&mut self.scratch);
        let read = |client: &mut &mut Client,
                    written: Written,
                    scratch: &mut Scratch,
                    out: &mut Vec<u8>| {
            assert_eq!(written.bytes, out.len());
            client.written = written;
            client.entered.clear();
            client.left.clear();
            for (range, digest) in scratch.frames() {
                self.read(client, &out[range], digest);
            }
            out.clear();
        };
        self.view.write_frames(&mut clients, (&mut scratch, &mut Vec::new()), read);
        self.scratch = scratch;
    }

    /// Checks what holds for every frame: all that it sends is current, in view and in order, each
    /// leave has a cause, and the digest is that of the set.
    fn read(&self, client: &mut Client, frame: &[u8], digest: u64) {
        let Client { viewer, set, floor, reached, entered, left, heard, dropped, .. } = client;
        let avatar = &self.live[&viewer.avatar().0].1;
        let applied = set.apply(frame, |event| match event {
            Event::Settings(_) => {}
            Event::Leave(id) => {
                let reached = reached.entry(id.0).or_default();
                *reached = self.least_after_leave(id.0, *reached, avatar);
                left.push(id.0);
            }
            Event::Emitted(id, payload) => {
                assert!(reached.contains_key(&id.0), "{id} has yet to enter");
                heard.push((id.0, payload.to_vec()));
            }
            Event::Dropped(count) => *dropped += count,
            Event::Enter(object) | Event::Update(object) => {
                assert_eq!(*object, as_sent(&self.live[&object.id.0].1));
                assert!(object.id == avatar.id || self.reaches(avatar, &object.pose));
                let is_enter = matches!(event, Event::Enter(_));
                let before = reached.insert(object.id.0, object.version);
                let is_in_order =
                    before < Some(object.version) || is_enter && before == Some(object.version);
                assert!(is_in_order, "{object:?} follows version {before:?}");
                entered.extend(is_enter.then_some(object.id.0));
            }
        });
        assert_eq!(applied, Ok(avatar.version));
        assert_eq!(set.get(avatar.id), Some(&as_sent(avatar)));
        *floor = self.source.stamp.max(viewer.floor()).max(*floor);
        if !(entered.is_empty() && left.is_empty()) {
            assert_eq!(digest, digest_of(set));
        }
    }

    fn reaches(&self, avatar: &Object, pose: &Pose) -> bool {
        let by_rule = || self.world.threshold.is_visible(pose, avatar.pose.place);
        avatar.data.extras().area.map_or_else(by_rule, |area| area.contains(pose.place))
    }

    /// Finds the cause of a leave, and returns the oldest version that may follow it.
    fn least_after_leave(&self, id: u64, held: Version, avatar: &Object) -> Version {
        let accepted = self.accepted.borrow();
        let is_seen = |pose: &Pose| self.reaches(avatar, pose);
        let mut later = accepted.range((id, held)..=(id, Version(u64::MAX)));
        if later.clone().any(|(_, pose)| pose.is_some_and(|pose| !is_seen(&pose))) {
            return held;
        }
        let deletion = later.find(|(_, pose)| pose.is_none());
        deletion.unwrap_or_else(|| panic!("{id} left at version {held} for no cause")).0.1
    }

    /// What the client should hold, by brute force.
    pub fn visible(&self, client: &Client) -> Vec<&Object> {
        let from = self.live[&client.viewer.avatar().0].1.pose.place;
        let objects = self.live.values().map(|(_, object)| object);
        objects.filter(|object| self.world.threshold.is_visible(&object.pose, from)).collect()
    }

    #[track_caller]
    pub fn assert_exact(&self, client: &Client) {
        let visible = self.visible(client);
        assert_eq!(client.ids(), Vec::from_iter(visible.iter().map(|object| object.id.0)));
        visible.into_iter().for_each(|object| assert_eq!(client.set.get(object.id), Some(object)));
    }
}

impl AsMut<Viewer> for Client {
    fn as_mut(&mut self) -> &mut Viewer {
        &mut self.viewer
    }
}

impl Client {
    pub fn ids(&self) -> Vec<u64> {
        BTreeSet::from_iter(self.set.iter().map(|object| object.id.0)).into_iter().collect()
    }
}
