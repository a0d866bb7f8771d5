//! The index against the rule itself, applied to every pair.

use std::collections::{BTreeMap, BTreeSet};

use meridian_index::{
    Eye, Index, Instructions, Key, Look, Mask, Masks, Order, Party, Seat, Square, Tuning, Wish,
};
use meridian_world::{
    Land, Layer, MAX_HEIGHT_MM, MAX_SIZE_MM, Place, Pose, Threshold, ViewSettings, World,
};
use proptest::{collection::vec, prelude::*, sample::select};

fn world(threshold: &str, side_mm: u32) -> World {
    let land = Land { columns: 2, rows: 1, region_side_mm: side_mm };
    World { name: String::new(), land, threshold: threshold.parse().unwrap(), avatar_grace_ms: 0 }
}

/// An index, and beside it what it should say.
struct Scene {
    world: World,
    index: Index,
    objects: BTreeMap<Key, Pose>,
    layers: BTreeMap<Key, Layer>,
    /// Each child's parent, which has a lower key.
    parents: BTreeMap<Key, Key>,
    viewers: Vec<Viewer>,
    /// Those of a cell look together, each in the seat of its number.
    parties: BTreeMap<Option<Square>, Party>,
}

#[derive(Default)]
struct Viewer {
    eye: Eye,
    place: Place,
    home: Option<Square>,
    settings: ViewSettings,
    own: Option<Key>,
    held: BTreeSet<Key>,
    changed: BTreeSet<Key>,
}

impl Scene {
    fn new(world: World, tuning: Option<Tuning>, viewers: usize) -> Self {
        let index = Index::with_tuning(&world, tuning.unwrap_or(Tuning::for_world(&world)));
        let viewers = (0..viewers).map(|_| Viewer::default()).collect();
        let (objects, layers, parents, parties) = Default::default();
        Self { world, index, objects, layers, parents, viewers, parties }
    }

    fn set(&mut self, key: Key, place: Place, size_mm: u32) {
        self.objects.insert(key, Pose { place, size_mm, ..Pose::default() });
        self.viewers.iter_mut().for_each(|viewer| viewer.changed.extend([key]));
        if self.parents.is_empty() {
            return self.index.set(key, place, size_mm);
        }
        self.index.note_edit(key);
        let children = self.parents.iter().filter(|(_, parent)| **parent == key);
        for key in [key].into_iter().chain(children.map(|(child, _)| *child)) {
            let Pose { place, size_mm, .. } = self.objects[&key];
            self.index.carry(key, self.parents.get(&key).copied(), place, size_mm);
        }
    }

    /// Hangs an object from another, where it is.
    fn hang(&mut self, key: Key, parent: Key) {
        if let Some(&pose) = self.objects.get(&key).filter(|_| self.objects.contains_key(&parent)) {
            self.parents.insert(key, parent);
            self.index.set_cover(parent, u32::MAX);
            self.set(key, pose.place, pose.size_mm);
            self.hide(parent, self.layers.get(&parent).copied().unwrap_or_default());
        }
    }

    fn remove(&mut self, key: Key) {
        if self.parents.iter().all(|(&child, &parent)| child != key && parent != key) {
            self.index.remove(key);
            self.objects.remove(&key);
        }
    }

    /// Puts an object on a layer, and so all of its group.
    fn hide(&mut self, key: Key, layer: Layer) {
        let root = |key| upward(&self.parents, key).last();
        for key in Vec::from_iter(
            self.parents.keys().copied().chain(root(key)).filter(|&it| root(it) == root(key)),
        ) {
            self.index.set_layer(key, layer);
            self.layers.insert(key, layer);
        }
    }

    /// Ends a round in which the viewers that `is_due` picks look, and checks all that they are told.
    fn check(&mut self, is_due: impl Fn(usize) -> bool) {
        let mut viewers = std::mem::take(&mut self.viewers);
        let mut due = Vec::from_iter(viewers.iter_mut().enumerate().filter(|it| is_due(it.0)));
        for (_, viewer) in &mut due {
            viewer.eye.aim(viewer.place);
            viewer.eye.set_home(viewer.home);
            viewer.eye.set_filter(&viewer.settings, viewer.own);
            viewer.home = Some(self.index.home_for(viewer.place, viewer.home));
        }
        self.index.advance();
        self.index.prepare(due.iter().map(|(_, viewer)| &viewer.eye));
        due.sort_by_key(|(_, viewer)| self.index.square_of(&viewer.eye));
        let square = |(_, viewer): &(_, &mut Viewer)| self.index.square_of(&viewer.eye);
        let mut parties = std::mem::take(&mut self.parties);
        for members in due.chunk_by_mut(|one, next| square(one) == square(next)) {
            self.check_party(parties.entry(square(&members[0])).or_default(), members);
        }
        (self.viewers, self.parties) = (viewers, parties);
    }

    fn check_party(&self, party: &mut Party, members: &mut [(Seat, &mut Viewer)]) {
        let (mut look, mut mask, mut nearest) =
            (Look::default(), Mask::default(), Masks::default());
        let candidates = self.index.candidates(&members[0].1.eye);
        let eyes = Vec::from_iter(members.iter().map(|(seat, viewer)| (*seat, &viewer.eye)));
        let settled = eyes.iter().filter(|(_, eye)| candidates.carries_on(party, eye));
        candidates.look(party, &eyes, settled.fold(0, |all, (seat, _)| all | 1 << seat), &mut look);
        for (seat, viewer) in &mut *members {
            let visible = self.visible_to(viewer);
            let Viewer { eye, held, changed, .. } = viewer;
            let mut carried = eye.seen().clone();
            candidates.catch_up(*seat, eye, &mut look);
            look.carry(eye, &mut carried);

            let kept = &visible & held;
            assert_eq!(eye.count(), visible.len());
            assert_same(eye.seen().iter().map(|slot| eye.key(slot)), &visible);
            assert_same(look.entered(), &(&visible - held));
            assert_same(look.left(), &(&*held - &visible));
            assert_same(carried.iter().map(|slot| eye.key(slot)), &kept);
            self.index.changed(eye, &look, &mut mask);
            assert_same(mask.iter().map(|slot| eye.key(slot)), &(&kept & changed));
            (*held, *changed) = (visible, BTreeSet::new());
        }
        let wishes = members.iter_mut().map(|(seat, it)| Wish {
            seat: *seat,
            eye: &mut it.eye,
            count: 5..=7,
        });
        candidates.best(
            party,
            (Order::Nearest, &mut Vec::from_iter(wishes)),
            &mut look,
            &mut nearest,
        );
        for (seat, Viewer { eye, place, held, .. }) in members {
            nearest.extract(*seat, &mut mask);
            let distance = |key: &Key| self.objects[key].place.distance_squared(*place);
            assert_nearest(mask.iter().map(|slot| eye.key(slot)).collect(), held, distance);
        }
    }

    fn visible_to(&self, Viewer { place, settings, own, .. }: &Viewer) -> BTreeSet<Key> {
        let threshold = in_force(&self.world, settings);
        let visible = self.objects.iter().filter(|&(key, pose)| {
            let layer = self.layers.get(key).copied().unwrap_or_default();
            threshold.is_visible(pose, *place)
                && (settings.layers.allow(layer) || *own == Some(*key))
        });
        visible.flat_map(|(&key, _)| upward(&self.parents, key)).collect()
    }

    /// The nearest legal place to `from` moved by `by`.
    fn moved(&self, from: Place, by: [i64; 3]) -> Place {
        let [last_x, last_y] = self.world.land.area().max;
        let along =
            |from: u32, by: i64, last: u32| (i64::from(from) + by).clamp(0, last.into()) as u32;
        Place::new(
            along(from.x, by[0], last_x),
            along(from.y, by[1], last_y),
            along(from.z, by[2], MAX_HEIGHT_MM),
        )
    }
}

fn upward(parents: &BTreeMap<Key, Key>, key: Key) -> impl Iterator<Item = Key> {
    std::iter::successors(Some(key), |key| parents.get(key).copied())
}

fn in_force(world: &World, settings: &ViewSettings) -> Threshold {
    settings.threshold.into_iter().fold(world.threshold, Ord::max)
}

#[track_caller]
fn assert_same(told: impl Iterator<Item = Key>, truth: &BTreeSet<Key>) {
    let mut told: Vec<Key> = told.collect();
    told.sort_unstable();
    assert_eq!(told, Vec::from_iter(truth.iter().copied()));
}

/// At most seven are picked, among them all that are clearly nearer than the fifth nearest.
#[track_caller]
fn assert_nearest(picked: BTreeSet<Key>, visible: &BTreeSet<Key>, distance: impl Fn(&Key) -> u64) {
    assert!(picked.len() <= 7 && picked.is_subset(visible));
    let mut distances: Vec<u64> = visible.iter().map(&distance).collect();
    distances.sort_unstable();
    let limit = distances.get(4).map_or(u64::MAX, |fifth| fifth - fifth / 500_000);
    assert!(visible.iter().all(|key| distance(key) >= limit || picked.contains(key)));
}

#[test]
fn a_pair_exactly_on_the_threshold_is_invisible_at_every_scale() {
    // (2, 3, 6) is 7 long, so these distances are whole.
    for (threshold, unit_mm, size_mm) in
        [("1", 1, 7), ("0.1", 1_000, 700), ("0.02", 10_000, 1_400), ("0.001", 600_000, 4_200)]
    {
        let mut scene = Scene::new(world(threshold, 1_000_000_000), None, 3);
        let place = Place::new(1_900_000_000, 900_000_000, 0);
        scene.set(0, place, size_mm);
        for (viewer, nudge) in [0, -1, 1].into_iter().enumerate() {
            scene.viewers[viewer].place =
                scene.moved(place, [2 * unit_mm + nudge, 3 * unit_mm, 6 * unit_mm]);
        }
        scene.check(|_| true);
        assert!(scene.viewers.iter().map(|viewer| viewer.held.len()).eq([0, 1, 0]), "{threshold}");
    }
}

#[test]
fn a_boundary_through_a_cell_corner_is_exact_in_all_four_cells() {
    let tuning = Tuning { cell_mm: 1 << 16, padding_mm: 0, max_span: 8 };
    let mut scene = Scene::new(world("0.02", 1_000_000), Some(tuning), 9);
    let corner = Place::new(5 << 16, 5 << 16, 0);
    for viewer in 0..9 {
        scene.viewers[viewer].place =
            scene.moved(corner, [viewer as i64 % 3 - 1, viewer as i64 / 3 - 1, 0]);
    }
    for [x, y] in [[3, 4], [-3, 4], [3, -4], [-3, -4], [5, 0], [-5, 0], [0, 5], [0, -5]] {
        for nudge in -2..=2 {
            scene.set(0, scene.moved(corner, [x * 10_000 + nudge, y * 10_000 + nudge, 0]), 1_000);
            scene.check(|_| true);
        }
    }
}

#[test]
fn a_freed_slot_does_not_see_its_old_object_a_second_time() {
    let tuning = Tuning { cell_mm: 1 << 16, padding_mm: 0, max_span: 8 };
    let mut scene = Scene::new(world("0.02", 1_000_000), Some(tuning), 1);
    scene.viewers[0].place = Place::new(1 << 16, 0, 0);
    // Exactly on the threshold: too close to call, and yet out of the cell's reach.
    let [near, gone] = [0, 50_000].map(|gap_mm| Place::new((1 << 16) - gap_mm, 0, 0));
    for (keys, place) in [(0..2, near), (0..2, gone), (1..2, near)] {
        keys.for_each(|key| scene.set(key, place, 1_000));
        (0..100).for_each(|_| scene.check(|_| true));
    }
}

#[test]
fn a_crowd_comes_and_goes_while_one_viewer_sleeps() {
    let mut scene = Scene::new(world("0.02", 1_000_000), None, 2);
    for round in 0..400 {
        // Each wave has keys of its own, which get the slots of the last but one.
        let (wave, far_mm) = (round / 100, if round % 100 < 10 { 0 } else { 900_000 });
        if round % 10 == 0 {
            (0..700).for_each(|n| scene.set(wave * 700 + n, Place::new(far_mm + n, 0, 0), 1_000));
        }
        scene.check(|viewer| viewer == 0 || round % 100 == 5);
    }
}

/// Every object is a close call, and their numbers lie around the ends of registers, blocks and batches.
#[test]
fn a_full_party_is_exact_as_crowds_on_the_threshold_come_and_go() {
    for instructions in [Instructions::Portable, Instructions::Avx2, Instructions::Avx512] {
        instructions.set_as_limit();
        let mut scene = Scene::new(world("0.02", 1_000_000), None, 64);
        let centre = Place::new(300_000, 300_000, 0);
        for seat in 0..64 {
            scene.viewers[seat].place =
                scene.moved(centre, [seat as i64 % 3 - 1, seat as i64 % 5 - 2, 0]);
            scene.viewers[seat].settings.threshold = "0.04".parse().ok().filter(|_| seat % 7 == 0);
        }
        for (wave, count) in (0..).zip([1025, 0, 512, 1, 577, 64, 33]) {
            Vec::from_iter(scene.objects.keys().copied())
                .into_iter()
                .for_each(|it| scene.remove(it));
            for n in 0..count {
                let (way, halving) = ([[2, 3, 6], [-3, 6, 2], [6, -2, 3]][n as usize % 3], n % 2);
                let place = scene.moved(centre, way.map(|it| it * (10_000 >> halving)));
                scene.set(wave * 300 + n, place, 1400);
            }
            // Some sleep through the freeing of slots, and some through the renumbering too.
            for round in 0..100 {
                scene
                    .check(|seat| round == 0 || round % 10 == 0 && seat == 63 || round == 3 * seat);
            }
        }
    }
}

#[test]
fn an_object_that_is_in_view_only_as_an_ancestor_is_among_the_nearest_like_any_other() {
    const ROOT: Key = 100;
    const MAST: Key = 101;
    let east = |mm: u32| Place::new(500_000 + mm, 500_000, 0);
    for eyes in [1, CROWD] {
        let mut scene = Scene::new(world("0.02", 1_000_000), None, eyes);
        scene.viewers.iter_mut().for_each(|viewer| viewer.place = east(0));
        scene.set(ROOT, east(2_500), 10);
        scene.set(MAST, east(60_000), 2_000);
        scene.hang(MAST, ROOT);
        // The last cut-off is right again while the others stand still, and wrong when they close in.
        for gap_mm in [2_000, 2_000, 2_000, 1_000, 1_000] {
            (0..20).for_each(|key| scene.set(key, east((key + 1) * gap_mm), 2_000));
            scene.check(|_| true);
            assert!(scene.viewers.iter().all(|viewer| viewer.held.contains(&ROOT)));
        }
    }
}

#[test]
fn a_small_child_near_its_parent_brings_the_parent_at_any_threshold() {
    let east = |mm: u32| Place::new(500_000 + mm, 500_000, 0);
    for (threshold, step_mm) in [("0.02", 1_500), ("0.15", 200), ("0.17", 200), ("1", 30)] {
        let mut scene = Scene::new(world("0.02", 1_000_000), None, CROWD);
        for (viewer, number) in scene.viewers.iter_mut().zip(0..) {
            (viewer.place, viewer.settings.threshold) =
                (east(number * step_mm + 2_500), threshold.parse().ok());
        }
        scene.set(0, east(0), 1_800);
        scene.set(1, east(0), 1_200);
        scene.hang(1, 0);
        for gap_mm in (0..45_000).step_by(350) {
            scene.set(1, east(gap_mm), 1_200);
            scene.check(|_| true);
        }
    }
}

#[test]
fn an_eye_in_its_cells_margin_sees_what_is_beyond_it() {
    let mut scene = Scene::new(world("0.02", 1_000_000), None, 1);
    for out_mm in (0..4_000).step_by(250) {
        let place = Place::new((3 << 16) - 1 + out_mm, 200_000, 0);
        for key in 0..200 {
            scene.set(key, scene.moved(place, [49_999 + 40 * i64::from(key), 0, 0]), 1_000 + key);
        }
        (scene.viewers[0].place, scene.viewers[0].home) = (place, Some([2, 3]));
        scene.check(|_| true);
    }
}

/// A glance rounds by the size of the whole party, and not by the distance from one eye.
#[test]
fn a_party_as_wide_as_its_cell_tells_a_square_millimetre_at_the_edge_of_sight() {
    let mut scene = Scene::new(world("0.02", 1_000_000), None, 64);
    // Each size, with a place that is just out of its sight and one that is just in it.
    let edges =
        [(1_000, [30_000, 40_000, 0], [49_999, 316, 11]), (10, [300, 400, 0], [499, 31, 6])];
    for (seat, key) in (0..64).zip((0..).step_by(4)) {
        let place = Place::new((3 << 16) + 1_021 * seat, (3 << 16) + 7_919 * seat % 65_000, 0);
        scene.viewers[seat as usize].place = place;
        for ((size_mm, outside, inside), key) in edges.into_iter().zip([key, key + 2]) {
            scene.set(key, scene.moved(place, outside), size_mm);
            scene.set(key + 1, scene.moved(place, inside), size_mm);
        }
    }
    scene.check(|_| true);
}

/// An object that creeps is registered again as late as can be.
#[test]
fn an_eye_at_the_end_of_its_cells_margin_sees_an_object_as_soon_as_that_creeps_into_sight() {
    let mut scene = Scene::new(world("0.02", 1_000_000), None, 1);
    let place = Place::new((3 << 16) - 1 + 3_100, 200_000, 0);
    for gap_mm in (49_000..62_000).rev().step_by(100) {
        scene.set(0, scene.moved(place, [gap_mm, 0, 0]), 1_000);
        (scene.viewers[0].place, scene.viewers[0].home) = (place, Some([2, 3]));
        scene.check(|_| true);
    }
    assert_eq!(scene.viewers[0].held.len(), 1);
}

/// A viewer that changes cell starts all its lists again, so one that dances on a border must not.
#[test]
fn a_viewer_keeps_its_cell_until_it_is_two_metres_outside_and_has_a_stride_to_spare() {
    let index = Index::new(&world("0.02", 1_000_000));
    let (home, outside) = ([2, 3], |mm: u32| Place::new((3 << 16) - 1 + mm, 200_000, 0));
    assert_eq!(index.home_for(outside(2_000), Some(home)), home);
    assert_eq!(index.home_for(outside(2_200), Some(home)), [3, 3]);
    assert!(index.serves(home, outside(3_100)) && !index.serves(home, outside(3_200)));
}

#[derive(Clone, Debug)]
enum Act {
    /// Puts an object near a viewer, from where it is only just visible or invisible.
    Graze {
        key: Key,
        viewer: usize,
        direction: [i64; 3],
        nudge: i64,
        size_mm: u32,
    },
    Move {
        key: Key,
        by: [i64; 3],
    },
    Resize {
        key: Key,
        size_mm: u32,
    },
    Remove {
        key: Key,
    },
    /// Hangs an object from an earlier one, and moves it to some way from that.
    Hang {
        key: Key,
        parent: Key,
        by: [i64; 3],
    },
    Hide {
        key: Key,
        layer: Layer,
    },
    /// Gives a viewer other settings, and with it every fourth member of the crowd.
    Configure {
        viewer: usize,
        settings: ViewSettings,
        own: Option<Key>,
    },
    Walk {
        viewer: usize,
        by: [i64; 3],
    },
    /// Scatters the crowd, who are all the other viewers, within a box around a viewer.
    Gather {
        viewer: usize,
        within: [i64; 3],
    },
    Rounds {
        count: u32,
        due: u8,
    },
}

const VIEWERS: usize = 4;
/// Enough to fill a party.
const CROWD: usize = 60;

/// A stride of any length from a millimetre to the whole land, most often along the ground.
fn stride() -> impl Strategy<Value = [i64; 3]> {
    (any::<[i32; 3]>(), 0..32u32, 0..32u32).prop_map(|([x, y, z], across, up)| {
        [x >> across, y >> across, z >> across.max(up).max(9)].map(i64::from)
    })
}

fn settings() -> impl Strategy<Value = ViewSettings> {
    let threshold = select(vec!["0.00004", "0.02", "0.020000000001", "0.08", "1", "999999.5"]);
    (proptest::option::of(threshold), vec((1..4u32).prop_map(Layer), 0..3)).prop_map(
        |(threshold, layers)| ViewSettings {
            threshold: threshold.map(|it| it.parse().unwrap()),
            layers: layers.into(),
        },
    )
}

fn act() -> impl Strategy<Value = Act> {
    let (key, viewer) = (0..90 as Key, 0..VIEWERS);
    let size = (1..=MAX_SIZE_MM, 0..19u32).prop_map(|(size_mm, shift)| (size_mm >> shift).max(1));
    prop_oneof![
        4 => (key.clone(), viewer.clone(), stride(), -1..=1i64, size.clone()).prop_map(
            |(key, viewer, direction, nudge, size_mm)| Act::Graze { key, viewer, direction, nudge, size_mm }
        ),
        4 => (key.clone(), stride()).prop_map(|(key, by)| Act::Move { key, by }),
        1 => (key.clone(), size).prop_map(|(key, size_mm)| Act::Resize { key, size_mm }),
        1 => (key.clone(), 0..4u32).prop_map(|(key, layer)| Act::Hide { key, layer: Layer(layer) }),
        1 => (viewer.clone(), settings(), proptest::option::of(key.clone())).prop_map(
            |(viewer, settings, own)| Act::Configure { viewer, settings, own }
        ),
        1 => (key.clone(), key.clone(), stride()).prop_map(
            |(one, other, by)| Act::Hang { key: one.max(other) + 1, parent: one.min(other), by }
        ),
        1 => key.prop_map(|key| Act::Remove { key }),
        1 => (viewer.clone(), stride()).prop_map(|(viewer, within)| Act::Gather { viewer, within }),
        2 => (viewer, stride()).prop_map(|(viewer, by)| Act::Walk { viewer, by }),
        3 => (select(vec![1, 1, 1, 2, 20, 40]), any::<u8>()).prop_map(|(count, due)| Act::Rounds { count, due }),
    ]
}

fn play(scene: &mut Scene, act: Act) {
    match act {
        Act::Graze { key, viewer, direction, nudge, size_mm } => {
            let threshold = in_force(&scene.world, &scene.viewers[viewer].settings);
            let radius = f64::from(threshold.sight(size_mm).radius_mm()) + nudge as f64;
            let length = direction.iter().map(|&n| (n as f64).powi(2)).sum::<f64>().sqrt().max(1.0);
            let by = direction.map(|n| (n as f64 * radius / length).round() as i64);
            scene.set(key, scene.moved(scene.viewers[viewer].place, by), size_mm);
        }
        Act::Move { key, by } => {
            if let Some(&pose) = scene.objects.get(&key) {
                scene.set(key, scene.moved(pose.place, by), pose.size_mm);
            }
        }
        Act::Resize { key, size_mm } => {
            scene.set(key, scene.objects.get(&key).copied().unwrap_or_default().place, size_mm);
        }
        Act::Remove { key } => scene.remove(key),
        Act::Hang { key, parent, by } => {
            if let Some((child, above)) = scene.objects.get(&key).zip(scene.objects.get(&parent)) {
                scene.set(key, scene.moved(above.place, by), child.size_mm);
                scene.hang(key, parent);
            }
        }
        Act::Hide { key, layer } => scene.hide(key, layer),
        Act::Configure { viewer, settings, own } => {
            for viewer in scene.viewers.iter_mut().skip(viewer).step_by(VIEWERS) {
                (viewer.settings, viewer.own) = (settings.clone(), own);
            }
        }
        Act::Walk { viewer, by } => {
            scene.viewers[viewer].place = scene.moved(scene.viewers[viewer].place, by)
        }
        Act::Gather { viewer, within } => {
            for n in VIEWERS..scene.viewers.len() {
                let by = [0, 1, 2].map(|axis| within[axis] * (n >> (2 * axis) & 3) as i64 / 3);
                scene.viewers[n].place = scene.moved(scene.viewers[viewer].place, by);
            }
        }
        Act::Rounds { count, due } => {
            (0..count).for_each(|_| scene.check(|viewer| due >> viewer.min(VIEWERS) & 1 == 1))
        }
    }
}

proptest! {
    #[test]
    fn any_world_and_any_history_give_the_exact_sets(
        threshold in select(vec!["0.000000000001", "0.00003", "0.001", "0.02", "0.333", "7", "1000000"]),
        side_mm in select(vec![1_000, 256_000, 1_234_567, 40_000_000, 1_000_000_000]),
        tuning in proptest::option::of((8..24u32, 0..20u32, 2..12u16)),
        crowd in select(vec![0, 0, 0, CROWD]),
        is_filtered: bool,
        has_groups: bool,
        instructions in select(vec![Instructions::Portable, Instructions::Avx2, Instructions::Avx512]),
        acts in vec(act(), 400),
    ) {
        instructions.set_as_limit();
        let tuning = tuning.map(|(cell, padding, max_span)| {
            Tuning { cell_mm: 1 << cell, padding_mm: (1 << padding) - 1, max_span }
        });
        let mut scene = Scene::new(world(threshold, side_mm), tuning, VIEWERS + crowd);
        let is_played = |act: &Act| match act {
            Act::Hide { .. } | Act::Configure { .. } => is_filtered,
            Act::Hang { .. } => has_groups,
            _ => true,
        };
        acts.into_iter().filter(is_played).for_each(|act| play(&mut scene, act));
    }
}
