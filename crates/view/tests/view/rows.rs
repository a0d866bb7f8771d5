//! Full rows of viewers that differ in all that they can, in a world of groups and layers.
//!
//! Each set is held to the rule for its own viewer, so nothing may reach a seat that only its neighbour sees.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use meridian_feed::Scene;
use meridian_protocol::frame::{Event, Set};
use meridian_view::Scratch;
use meridian_world::{
    Area, Layer, Object, ObjectId, Offset, Place, Pose, Version, Viewpoint, world_pose,
};
use proptest::prelude::*;

use crate::{
    neighbours::{CORNER_MM, mix},
    stage::{Client, Stage, as_sent, digest_of},
};

const ROOMS: [Layer; 2] = [Layer(7), Layer(8)];
/// The last is too coarse for any child to be sheltered.
const THRESHOLDS: [&str; 6] = ["", "", "", "0.05", "0.15", "0.6"];
const SIZES_MM: [u32; 6] = [20, 200, 700, 1_800, 1_800, 6_000];
const DEEPEST: usize = 4;
/// Every frame is checked, but brute force works out the whole set after only some.
const CHECKED_ONE_IN: u64 = 8;

/// Where each object is in the world, and on which layer.
type Truth = BTreeMap<u64, (Pose, Layer)>;

/// No object is sent with its settings.
fn as_seen(object: &Object) -> Object {
    let mut object = as_sent(object);
    object.data.edit_extras(|it| it.settings = Default::default());
    object
}

struct Fair {
    stage: Stage,
    /// Their avatars are the first objects.
    clients: Vec<Client>,
    objects: u64,
    seed: u64,
    draws: u64,
    /// The version at which each object's life began.
    born: BTreeMap<u64, Version>,
    /// The states that came with an event or a landing, by id and version. An extra frame may show one.
    moments: BTreeMap<(u64, Version), Object>,
}

impl Fair {
    fn new(seed: u64, viewers: u64, objects: u64) -> Self {
        let mut stage = Stage::new();
        let clients = (1..=viewers).map(|id| stage.connect(id, 0, Set::default())).collect();
        let (born, moments) = Default::default();
        let mut fair = Self { stage, clients, objects, seed, draws: 0, born, moments };
        (1..=objects).for_each(|id| fair.create(id));
        (0..150).for_each(|_| fair.upset_an_object());
        fair
    }

    fn draw(&mut self, of: u64) -> u64 {
        self.draws += 1;
        mix([self.seed, self.draws, of]) % of
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.draw(all.len() as u64) as usize]
    }

    /// Nearly all are in one cell, and close to the next.
    fn some_place(&mut self) -> Place {
        let [x, y] = [(); 2].map(|()| CORNER_MM - 1_000 + self.draw(40_000) as u32);
        Place::new(x, y, 0)
    }

    fn create(&mut self, id: u64) {
        let place = self.some_place();
        self.stage.put(id, place);
        self.born.insert(id, self.stage.versions[&id]);
    }

    fn line(&self, id: u64) -> impl Iterator<Item = &Object> {
        let get = |id: u64| self.stage.live.get(&id).map(|(_, object)| object);
        successors(get(id), move |below| get(below.data.parent()?.0))
    }

    fn children(&self, id: u64) -> Vec<u64> {
        let all = self.stage.live.iter();
        all.filter(|(_, it)| it.1.data.parent() == Some(ObjectId(id))).map(|it| *it.0).collect()
    }

    fn pose_of(&self, id: u64) -> Pose {
        let get = |id: ObjectId| self.stage.live.get(&id.0).map(|(_, object)| object);
        world_pose(&self.stage.live[&id].1, &self.stage.world.land, get).unwrap()
    }

    fn layer_of(&self, id: u64) -> Layer {
        self.line(id).last().unwrap().data.extras().layer
    }

    fn detach(&mut self, id: u64) {
        let place = self.pose_of(id).place;
        self.stage
            .edit(id, |it| (it.pose.place, it.data) = (place, it.data.clone().with_parent(None)));
        self.note_moment(id);
    }

    fn note_moment(&mut self, id: u64) {
        let line = Vec::from_iter(self.line(id).map(|it| ((it.id.0, it.version), as_seen(it))));
        self.moments.extend(line);
    }

    fn attach(&mut self, id: u64, parent: u64) {
        let is_tall = |id| self.children(id).iter().any(|&it| !self.children(it).is_empty());
        let line = Vec::from_iter(self.line(parent).map(|it| it.id.0));
        let is_camera = |id| self.layer_of(id) == Layer::CAMERA;
        let has_room = (1..DEEPEST).contains(&line.len()) && !line.contains(&id) && !is_tall(id);
        if !has_room || is_camera(id) || is_camera(parent) {
            return;
        }
        let reach_mm = self.pick(&[100, 2_000, 30_000]);
        let offset = Offset::new(self.draw(reach_mm) as i32, self.draw(reach_mm) as i32, 0);
        self.stage.edit(id, |it| {
            it.data.edit_extras(|it| it.layer = Layer::PUBLIC);
            (it.pose.place, it.data) =
                (offset.into(), it.data.clone().with_parent(Some(ObjectId(parent))));
        });
        self.note_moment(id);
    }

    fn upset_an_object(&mut self) {
        let viewers = self.clients.len() as u64;
        let [id, other] = [(); 2].map(|()| 1 + self.draw(self.objects.min(viewers + 250)));
        if !self.stage.live.contains_key(&id) {
            return self.create(id);
        }
        let (is_root, byte) = (self.line(id).count() == 1, self.draw(256) as u8);
        let is_ordinary = self.layer_of(id) != Layer::CAMERA;
        self.stage.tick_clock();
        match self.draw(12) {
            0 | 1 => self.attach(id, other),
            2 => self.detach(id),
            3 if is_root && is_ordinary => {
                let layer = self.pick(&[Layer::PUBLIC, ROOMS[0], ROOMS[1]]);
                self.stage.edit(id, |it| it.data.edit_extras(|it| it.layer = layer));
            }
            4 => {
                let size_mm = self.pick(&SIZES_MM);
                self.stage.edit(id, |it| it.pose.size_mm = size_mm);
            }
            5 => self.stage.edit(id, |it| it.data.set_bytes([byte; 9][..].into())),
            6 => {
                let value = &[byte][..usize::from(byte > 50)];
                let change = [(byte % 3, value)].into_iter().collect();
                self.stage.edit(id, |it| it.data.edit_extras(|it| it.properties.apply(&change)));
            }
            7 if id > viewers => {
                self.children(id).into_iter().for_each(|child| self.detach(child));
                self.stage.remove(id);
                (byte < 128).then(|| self.create(id));
            }
            8 if is_root && self.children(id).is_empty() => self.stage.reinsert(id),
            9 if is_root => {
                let (mut place, is_far) = (self.some_place(), byte < 64);
                place.x -= 300_000 * u32::from(is_far);
                self.stage.put(id, place);
            }
            10 if is_ordinary => {
                let mut event = self.stage.emission(id, self.stage.source.stamp.0, None);
                event.layer = self.layer_of(id);
                self.stage.view.hear(ObjectId(id), event, false);
                self.note_moment(id);
            }
            _ => {}
        }
    }

    fn upset_a_viewer(&mut self) {
        let at = self.draw(self.clients.len() as u64) as usize;
        let id = at as u64 + 1;
        let (threshold, rooms) = (self.pick(&THRESHOLDS).parse().ok(), self.draw(4));
        let (budget, steps) =
            (self.pick(&[0, 0, 0, 1_000, 4_000, 30_000]), self.pick(&[5, 5, 5, 3]));
        let is_alone = self.line(id).count() == 1 && self.children(id).is_empty();
        let (what, Self { stage, clients, .. }) = (self.draw(12), self);
        let client = &mut clients[at];
        match what {
            0 | 1 => {
                stage.edit(id, |it| it.data.edit_extras(|it| it.settings.threshold = threshold))
            }
            2 | 3 => {
                let layers = (0..2).filter(|bit| rooms >> bit & 1 == 1).map(|it| ROOMS[it]);
                stage
                    .edit(id, |it| it.data.edit_extras(|it| it.settings.layers = layers.collect()));
            }
            4 if is_alone => {
                let area = Area { min: [CORNER_MM; 2], max: [CORNER_MM + 20_000; 2] };
                let layer = if rooms < 2 { Layer::CAMERA } else { Layer::PUBLIC };
                let area = (rooms == 0).then_some(area);
                stage.edit(id, |it| it.data.edit_extras(|it| (it.layer, it.area) = (layer, area)));
            }
            5 | 6 => client.viewer.set_budget(budget),
            7 => client.viewer.set_steps_per_tick(steps),
            8 => {
                client.viewer.set_spends_budget(rooms == 0);
                client.viewer.set_less_detail(rooms > 1);
            }
            9 => client.viewer.hurry(),
            10 => {
                let held = stage.export(client);
                let old = stage.open(client, &held);
                stage.view.remove_viewer(old);
            }
            _ => {}
        }
    }

    /// Most roots walk, and a few children stir.
    fn walk(&mut self, tick: u64) {
        for id in Vec::from_iter(self.stage.live.keys().copied()) {
            let is_root = self.stage.live[&id].1.data.parent().is_none();
            if mix([self.seed, id, tick / 16]) % 8 < if is_root { 7 } else { 2 } {
                let by = |axis| (mix([id, axis, tick / 32]) % 301) as i32 - 150;
                self.stage.edit(id, |Object { pose, .. }| {
                    pose.rotation.yaw = pose.rotation.yaw.wrapping_add(by(2) as u16);
                    if is_root {
                        pose.place.x = pose.place.x.strict_add_signed(by(0));
                        pose.place.y = pose.place.y.strict_add_signed(by(1));
                    }
                });
            }
        }
    }

    fn truth(&self) -> Truth {
        self.stage.live.keys().map(|&id| (id, (self.pose_of(id), self.layer_of(id)))).collect()
    }

    fn viewpoint(&self, avatar: u64, truth: &Truth) -> Viewpoint {
        let threshold = self.stage.world.threshold;
        Viewpoint::of(&self.stage.live[&avatar].1, truth[&avatar].0.place, threshold)
    }

    fn visible(&self, avatar: u64, truth: &Truth) -> BTreeSet<u64> {
        let from = self.viewpoint(avatar, truth);
        let seen =
            truth.iter().filter(|&(&id, (pose, layer))| id == avatar || from.sees(pose, *layer));
        seen.flat_map(|(&id, _)| self.line(id)).map(|it| it.id.0).collect()
    }

    fn is_current(&self, held: &Object) -> bool {
        *held == as_seen(&self.stage.live[&held.id.0].1)
    }

    /// Reads one of a turn's frames. Only one before the last may have an older state, for an event's sake.
    fn read(
        &self,
        client: &mut Client,
        (frame, digest): (&[u8], u64),
        is_last: bool,
        truth: &Truth,
    ) {
        let Client { viewer, set, reached, floor, .. } = client;
        let avatar = viewer.avatar().0;
        let from = self.viewpoint(avatar, truth);
        let applied = set.apply(frame, |event| match event {
            // A subscriber is also sent the last state of what emits and leaves.
            Event::Enter(object) | Event::Update(object) if from.area.is_none() => {
                let id = object.id.0;
                let is_of_a_moment =
                    !is_last && self.moments.get(&(id, object.version)) == Some(object);
                assert!(is_of_a_moment || self.is_current(object), "{avatar} is sent {object:?}");
                let before = reached.insert(id, object.version);
                if matches!(event, Event::Update(_)) {
                    assert!(before < Some(object.version), "{object:?} follows {before:?}");
                    let born = self.born[&id];
                    assert!(object.version < born || before >= Some(born), "{id} has a new life");
                }
            }
            Event::Enter(object) | Event::Update(object) => {
                reached.insert(object.id.0, object.version);
            }
            Event::Emitted(id, _) if from.area.is_none() => {
                assert!(
                    reached.contains_key(&id.0),
                    "{avatar} hears {id}, which it has never seen"
                );
            }
            _ => {}
        });
        let own =
            if is_last { &self.stage.live[&avatar].1 } else { set.get(ObjectId(avatar)).unwrap() };
        assert_eq!(applied, Ok(own.version));
        assert_eq!(digest, digest_of(set));
        assert_eq!(*set.settings(), self.stage.live[&avatar].1.data.extras().settings);
        *floor = self.stage.source.stamp.max(viewer.floor()).max(*floor);
    }

    /// Takes a step, in which those that are due and `may` have frames.
    fn step(&mut self, truth: &Truth, may: impl Fn(u64) -> bool) {
        let mut clients = std::mem::take(&mut self.clients);
        let view = &mut self.stage.view;
        for client in &clients {
            assert!(!view.is_overdue(&client.viewer));
        }
        let is_served = |it: &&mut Client| view.is_due(&it.viewer) && may(it.viewer.avatar().0);
        let mut due = Vec::from_iter(clients.iter_mut().filter(is_served));
        view.step(&mut Vec::from_iter(due.iter_mut().map(|client| &mut client.viewer)));
        due.sort_by_key(|client| client.viewer.neighbourhood());
        let mut scratch = std::mem::take(&mut self.stage.scratch);
        let read = |client: &mut &mut Client, _, scratch: &mut Scratch, out: &mut Vec<u8>| {
            for (at, digest) in scratch.frames() {
                self.read(client, (&out[at.clone()], digest), at.end == out.len(), truth);
            }
            out.clear();
            let avatar = client.viewer.avatar().0;
            if !mix([self.seed, avatar, self.stage.view.steps()]).is_multiple_of(CHECKED_ONE_IN) {
                return;
            }
            let (held, visible) = (BTreeSet::from_iter(client.ids()), self.visible(avatar, truth));
            assert!(held == visible, "{avatar} errs about {:?}", &held ^ &visible);
            let stale = client.set.iter().find(|it| !self.is_current(it));
            let awaits_a_sweep =
                client.viewer.has_less_detail() && (1..25).contains(&client.viewer.lap_steps());
            assert!(
                stale.is_none() || client.viewer.is_throttled() || awaits_a_sweep,
                "{avatar} has {stale:?}"
            );
        };
        self.stage.view.write_frames(&mut due, (&mut scratch, &mut Vec::new()), read);
        (self.stage.scratch, self.clients) = (scratch, clients);
    }

    fn play(&mut self, ticks: u64) {
        let seed = self.seed;
        for tick in 0..ticks {
            self.walk(tick);
            for step in 0..5 {
                (0..3).for_each(|_| self.upset_an_object());
                (0..1 + self.clients.len() / 200).for_each(|_| self.upset_a_viewer());
                self.step(&self.truth(), |id| !mix([seed ^ id, tick, step / 3]).is_multiple_of(40));
            }
            self.stage.view.check_invariants();
        }
        self.clients.iter_mut().for_each(|client| client.viewer.set_budget(0));
        let truth = self.truth();
        (0..120).for_each(|_| self.step(&truth, |_| true));
        assert!(self.clients.iter().flat_map(|it| it.set.iter()).all(|it| self.is_current(it)));
    }
}

/// The cell then numbers its candidates afresh, and the rows' lists still have the old slots.
#[test]
fn lists_outlast_the_departure_of_most_of_a_cells_candidates() {
    const OBJECTS: u64 = 1_200;
    // The lists' slots are beyond the cell's new ones, or are among them and name other objects.
    for (staying, budget) in [(1_100..OBJECTS, 0), (1_100..OBJECTS, 2_000), (20..100, 0)] {
        let mut fair = Fair::new(1, 4, OBJECTS);
        Vec::from_iter(fair.stage.live.keys().copied()).into_iter().for_each(|id| fair.detach(id));
        fair.clients.iter_mut().for_each(|client| client.viewer.set_budget(budget));
        for tick in 0..40 {
            if tick == 10 {
                let ids = fair.stage.live.keys().copied();
                let leaving = Vec::from_iter(ids.filter(|id| *id > 4 && !staying.contains(id)));
                leaving.into_iter().for_each(|id| fair.stage.remove(id));
            }
            fair.walk(tick);
            let truth = fair.truth();
            (0..5).for_each(|_| fair.step(&truth, |_| true));
            fair.stage.view.check_invariants();
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(1) })]

    #[test]
    fn each_seat_is_sent_just_what_its_own_viewer_sees(seed: u64) {
        Fair::new(seed, 400, 450).play(25);
    }

    #[test]
    fn and_so_it_is_in_a_crowd(seed: u64) {
        Fair::new(seed, 12, 3_000).play(45);
    }
}
