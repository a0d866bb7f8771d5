//! A view, the truth that it is told, and clients that check all that they are sent.

use std::collections::{BTreeMap, BTreeSet};

use meridian_feed::Scene;
use meridian_protocol::frame::{Event, Set};
use meridian_view::{Config, Key, Scratch, Source, View, Viewer, Written};
use meridian_world::{HashMap, Object, ObjectId, Place, Pose, RegionId, Stamp, Version, World};

pub const AVATAR: u64 = 1;

pub struct Stage {
    pub view: View,
    pub scratch: Scratch,
    /// What changes are said to come from.
    pub source: Source,
    pub live: BTreeMap<u64, (Key, Object)>,
    pub world: World,
    pub versions: HashMap<u64, Version>,
}

pub struct Client {
    pub viewer: Viewer,
    pub set: Set,
    /// What the last step brought.
    pub written: Written,
    pub entered: Vec<u64>,
    pub left: Vec<u64>,
}

/// So many metres east of the middle of the land.
pub fn east(metres: i32) -> Place {
    Place::new(512_000u32.strict_add_signed(metres * 1000), 512_000, 0)
}

impl Stage {
    pub fn new() -> Self {
        let config = "name = 'town'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02";
        let world = World::from_toml(config).unwrap();
        Self {
            view: View::new(&world, Config::default()),
            scratch: Scratch::default(),
            source: Source { region: Some(RegionId(0)), stamp: Stamp(1) },
            live: BTreeMap::new(),
            world,
            versions: HashMap::default(),
        }
    }

    /// Makes the next version of an object, creating it if need be.
    pub fn edit(&mut self, id: u64, edit: impl FnOnce(&mut Object)) {
        let version = self.versions.entry(id).or_default();
        *version = version.next();
        let version = *version;
        if let Some((key, object)) = self.live.get_mut(&id) {
            let old_data = object.data.clone();
            edit(object);
            object.version = version;
            let data = (object.data != old_data).then(|| object.data.clone());
            self.view.update(*key, version, object.pose, data, self.source);
        } else {
            let pose = Pose { place: east(0), size_mm: 1_800, ..Pose::default() };
            let mut object = Object { id: ObjectId(id), version, pose, data: [7; 24][..].into() };
            edit(&mut object);
            self.insert(object);
        }
    }

    pub fn put(&mut self, id: u64, place: Place) {
        self.edit(id, |object| object.pose.place = place);
    }

    pub fn insert(&mut self, object: Object) {
        self.live.insert(object.id.0, (self.view.insert(object.clone(), self.source), object));
    }

    pub fn remove(&mut self, id: u64) -> Option<Object> {
        let (key, object) = self.live.remove(&id)?;
        self.view.remove(key);
        Some(object)
    }

    /// Connects a client that holds `set`.
    pub fn connect(&mut self, avatar: u64, floor: u64, mut set: Set) -> Client {
        let (ids, versions) = set.renumber();
        let held = ids.into_iter().map(ObjectId).zip(versions.into_iter().map(Version)).collect();
        let viewer = self.view.add_viewer(ObjectId(avatar), Stamp(floor), held, 0);
        Client { viewer, set, written: Written::default(), entered: Vec::new(), left: Vec::new() }
    }

    /// Takes one step, in which each of `clients` gets a frame, due or not.
    pub fn step<'a>(&mut self, clients: impl IntoIterator<Item = &'a mut Client>) {
        let mut clients: Vec<_> = clients.into_iter().collect();
        let mut due: Vec<_> = clients.iter_mut().map(|client| &mut client.viewer).collect();
        self.view.step(&mut due);
        for client in clients {
            let mut frame = Vec::new();
            client.written =
                self.view.write_frame(&mut client.viewer, &mut self.scratch, &mut frame);
            assert_eq!(client.written.bytes, frame.len());
            self.read(client, &frame);
        }
    }

    /// Checks what holds for every frame: all that it sends is current and in view.
    fn read(&self, client: &mut Client, frame: &[u8]) {
        let Client { viewer, set, entered, left, .. } = client;
        entered.clear();
        left.clear();
        if frame.is_empty() {
            return;
        }
        let avatar = &self.live[&viewer.avatar().0].1;
        let applied = set.apply(frame, |event| match event {
            Event::Leave(id) => left.push(id.0),
            Event::Enter(object) | Event::Update(object) => {
                assert_eq!(object, &self.live[&object.id.0].1);
                assert!(self.world.threshold.is_visible(&object.pose, avatar.pose.place));
                entered.extend(matches!(event, Event::Enter(_)).then_some(object.id.0));
            }
        });
        assert_eq!(applied, Ok(avatar.version));
        assert_eq!(set.get(avatar.id), Some(avatar));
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

impl Client {
    pub fn ids(&self) -> Vec<u64> {
        BTreeSet::from_iter(self.set.iter().map(|object| object.id.0)).into_iter().collect()
    }
}
