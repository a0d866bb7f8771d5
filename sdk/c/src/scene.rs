//! The game's own copy of the set, and where each object is being drawn.

use std::{iter, mem};

use meridian_index::prefetch;
use meridian_world::{HashMap, Land, MAX_GROUP_DEPTH, Object, ObjectId, Pose, Version, world_pose};

use crate::{
    cadence::Cadence,
    glide::{DrawPose, Glide, Limits},
    hints::Hints,
    values,
};

/// Only a poll changes it, and by whole frames, so it never holds a child without its parent.
pub struct Scene {
    indexes: HashMap<ObjectId, u32>,
    hints: Hints,
    members: Vec<Member>,
    /// In the same order. They are apart, since a game reads all of them each time that it draws.
    figures: Vec<Figure>,
    limits: Limits,
}

#[repr(align(64))]
struct Member {
    object: Object,
    /// The same for C. It is kept, so that a move doesn't have to fetch the object's data.
    lent: values::Object,
    cadence: Cadence,
}

/// All that is needed to draw an object, in two cache lines.
#[repr(align(64))]
struct Figure {
    id: ObjectId,
    /// 0 for none.
    parent: ObjectId,
    glide: Glide,
}

impl Scene {
    pub fn new(limits: Limits) -> Self {
        Self {
            indexes: HashMap::default(),
            hints: Hints::new(),
            members: Vec::new(),
            figures: Vec::new(),
            limits,
        }
    }

    /// Takes an enter or an update that arrived at `at_s`. Returns it, and the state that it replaces.
    pub fn put(&mut self, object: Object, at_s: f64) -> (&Object, Option<Object>) {
        let (id, parent, lent) =
            (object.id, object.data.parent().unwrap_or_default(), (&object).into());
        let standing = |pose| Figure { id, parent, glide: Glide::standing(pose, at_s) };
        let Some(index) = self.index(id) else {
            self.indexes.insert(id, self.members.len() as u32);
            self.hints.fit(self.indexes.len());
            self.figures.push(standing(&object.pose));
            let member = Member { object, lent, cadence: Cadence::default() };
            return (&self.members.push_mut(member).object, None);
        };
        let (member, figure) = (&mut self.members[index], &mut self.figures[index]);
        if figure.parent == parent {
            let states = [&member.object, &object].map(|it| (it.version, &it.pose));
            figure.glide.aim(states, &mut member.cadence, at_s, self.limits);
        } else {
            *figure = standing(&object.pose);
        }
        let old = mem::replace(&mut member.object, object);
        member.lent = lent;
        (&member.object, Some(old))
    }

    /// Takes an update that sets only a version and a pose.
    pub fn shift(
        &mut self,
        id: ObjectId,
        version: Version,
        pose: Pose,
        at_s: f64,
    ) -> values::Object {
        let index = self.guess(id).or_else(|| self.index(id));
        let index = index.expect("only an object in the set moves");
        let Member { object, lent, cadence } = &mut self.members[index];
        let states = [(object.version, &object.pose), (version, &pose)];
        self.figures[index].glide.aim(states, cadence, at_s, self.limits);
        (object.version, object.pose) = (version, pose);
        (lent.version, lent.pose) = (version.0, pose.into());
        *lent
    }

    /// A hint that these objects are about to move. In a crowd, waiting for memory is most of the cost.
    pub fn prefetch(&mut self, ids: impl Iterator<Item = ObjectId> + Clone) {
        ids.clone().for_each(|id| self.hints.prefetch(id));
        ids.clone().for_each(|id| self.prefetch_at(self.hints.get(id)));
        for id in ids {
            if self.guess(id).is_none()
                && let Some(index) = self.index(id)
            {
                self.hints.set(id, index);
                self.prefetch_at(index);
            }
        }
    }

    #[inline]
    fn prefetch_at(&self, index: usize) {
        if let Some((member, figure)) = self.members.get(index).zip(self.figures.get(index)) {
            prefetch(member);
            prefetch(figure);
        }
    }

    /// The object's index, if its hint is right.
    #[inline]
    fn guess(&self, id: ObjectId) -> Option<usize> {
        let index = self.hints.get(id);
        (self.figures.get(index)?.id == id).then_some(index)
    }

    pub fn remove(&mut self, id: ObjectId) -> Option<Object> {
        let index = self.indexes.remove(&id)?;
        self.figures.swap_remove(index as usize);
        self.indexes.extend(self.figures.get(index as usize).map(|moved| (moved.id, index)));
        Some(self.members.swap_remove(index as usize).object)
    }

    pub fn get(&self, id: ObjectId) -> Option<&Object> {
        Some(&self.members[self.index(id)?].object)
    }

    pub fn objects(&self) -> impl ExactSizeIterator<Item = &Object> {
        self.members.iter().map(|member| &member.object)
    }

    /// By the servers' own arithmetic.
    pub fn world_pose(&self, id: ObjectId, land: &Land) -> Option<Pose> {
        world_pose(self.get(id)?, land, |parent| self.get(parent))
    }

    pub fn draw_pose(&self, id: ObjectId, now_s: f64) -> Option<DrawPose> {
        Some(self.draw(&self.figures[self.index(id)?], now_s))
    }

    /// In the order of [`objects`](Self::objects).
    pub fn draw_poses(&self, now_s: f64) -> impl ExactSizeIterator<Item = DrawPose> {
        self.figures.iter().map(move |figure| self.draw(figure, now_s))
    }

    fn index(&self, id: ObjectId) -> Option<usize> {
        self.indexes.get(&id).map(|&index| index as usize)
    }

    /// A child glides relative to its parent, and is drawn on that wherever that is being drawn.
    #[inline]
    fn draw(&self, figure: &Figure, now_s: f64) -> DrawPose {
        let own = figure.glide.at(now_s);
        if figure.parent == ObjectId(0) {
            return own.drawn(figure.id.0);
        }
        let parent_of = |it: &Figure| Some(&self.figures[self.index(it.parent)?]);
        let ancestors = iter::successors(parent_of(figure), |it| parent_of(it));
        let pose =
            ancestors.take(MAX_GROUP_DEPTH).fold(own, |pose, it| pose.on(it.glide.at(now_s)));
        pose.drawn(figure.id.0)
    }
}

#[cfg(test)]
mod tests {
    use glam::{DVec3, Quat, Vec3};
    use meridian_world::{Data, Offset, Rotation, Transform, Version};

    use super::*;

    fn scene() -> Scene {
        Scene::new(Limits { teleport_mm: 50_000.0, longest_glide_s: 1.0 })
    }

    fn object(
        id: u64,
        parent: Option<u64>,
        [x, y, z]: [i32; 3],
        [yaw, pitch, roll]: [u16; 3],
    ) -> Object {
        let rotation = Rotation { yaw, pitch, roll };
        let pose = Pose { place: Offset::new(x, y, z).into(), size_mm: 100, rotation };
        let data = Data::default().with_parent(parent.map(ObjectId));
        Object { id: ObjectId(id), version: Version(1), pose, data }
    }

    #[track_caller]
    fn assert_drawn(scene: &Scene, id: u64, now_s: f64, expected: [f64; 3]) {
        let DrawPose { x, y, z, .. } = scene.draw_pose(ObjectId(id), now_s).unwrap();
        assert!(
            DVec3::new(x, y, z).distance(expected.into()) < 2.0,
            "{x} {y} {z} is not {expected:?}"
        );
    }

    #[test]
    fn a_step_glides_from_where_it_is_drawn_and_a_teleport_does_not() {
        let mut scene = scene();
        scene.put(object(1, None, [0, 0, 0], [0; 3]), 0.0);
        scene.put(object(1, None, [1000, 0, 0], [0; 3]), 0.1);
        assert_drawn(&scene, 1, 0.1, [0.0; 3]);
        scene.put(object(1, None, [2000, 0, 0], [0; 3]), 0.2);
        assert_drawn(&scene, 1, 0.2, [800.0, 0.0, 0.0]);
        assert_drawn(&scene, 1, 9.0, [2000.0, 0.0, 0.0]);
        scene.put(object(1, None, [60_000, 0, 0], [0; 3]), 0.3);
        assert_drawn(&scene, 1, 0.3, [60_000.0, 0.0, 0.0]);
    }

    #[test]
    fn a_move_finds_its_object_after_a_leave_has_displaced_it() {
        let mut scene = scene();
        (1..=3).for_each(|id| _ = scene.put(object(id, None, [0; 3], [0; 3]), 0.0));
        scene.prefetch((1..=3).map(ObjectId));
        scene.remove(ObjectId(1));
        scene.put(object(4, None, [0; 3], [0; 3]), 0.0);
        for id in 2..=4 {
            let pose = object(id, None, [id as i32, 0, 0], [0; 3]).pose;
            assert_eq!(scene.shift(ObjectId(id), Version(2), pose, 0.1).id, id);
            assert_eq!(scene.get(ObjectId(id)).unwrap().pose, pose);
        }
    }

    /// A walker's moves take up to 30 ms to reach its server, whose frames begin `phase_s` after one.
    /// Returns the share of pictures in which it is not drawn at 5 m/s, and how far behind it is drawn.
    fn walk(phase_s: f64) -> (f64, f64) {
        let mut jitter_s = (1..).map(|it: u32| f64::from(it.pow(3) % 31) / 1000.0);
        let mut scene = scene();
        let mut walker = object(1, None, [0; 3], [0; 3]);
        scene.put(walker.clone(), 0.0);
        let (mut frame_s, mut moves, mut next_move_s) = (phase_s, 0, 0.1);
        let (mut last_mm, mut uneven, mut behind_s) = (0.0, 0.0, 0.0);
        for picture in 0..1860 {
            let now_s = f64::from(picture) / 60.0;
            if frame_s <= now_s {
                let before = moves;
                while next_move_s <= frame_s {
                    moves += 1;
                    next_move_s = f64::from(moves + 1) / 10.0 + jitter_s.next().unwrap();
                }
                if moves > before {
                    (walker.version.0, walker.pose.place.x) = (u64::from(moves) + 1, 500 * moves);
                    scene.shift(walker.id, walker.version, walker.pose, frame_s);
                }
                frame_s += 0.1;
            }
            let x = scene.draw_pose(walker.id, now_s).unwrap().x;
            if picture >= 60 {
                uneven += f64::from(!(4000.0..6000.0).contains(&(60.0 * (x - last_mm))));
                behind_s += now_s - x / 5000.0;
            }
            last_mm = x;
        }
        (uneven / 1800.0, behind_s / 1800.0)
    }

    #[test]
    fn steady_walkers_are_drawn_at_a_steady_speed_though_their_moves_miss_frames() {
        let walks = Vec::from_iter((0..20).map(|phase| walk(0.0025 + 0.005 * f64::from(phase))));
        assert!(walks.iter().all(|&(uneven, _)| uneven < 0.01), "{walks:?}");
        assert!(
            walks.iter().map(|&(_, behind_s)| behind_s).sum::<f64>() / 20.0 < 0.193,
            "{walks:?}"
        );
    }

    #[test]
    fn a_child_swings_with_its_parent_the_short_way_round_and_stays_put_when_detached() {
        let mut scene = scene();
        scene.put(object(1, None, [5000, 5000, 0], [57_344, 0, 0]), 0.0);
        scene.put(object(2, Some(1), [2000, 0, 0], [0; 3]), 0.0);
        scene.put(object(1, None, [6000, 5000, 0], [8192, 0, 0]), 0.1);
        assert_drawn(&scene, 2, 0.1625, [7500.0, 5000.0, 0.0]);
        scene.put(object(2, None, [7414, 6414, 0], [8192, 0, 0]), 1.0);
        assert_drawn(&scene, 2, 1.0, [7414.0, 6414.0, 0.0]);
    }

    #[test]
    fn a_group_at_rest_is_drawn_where_the_servers_have_it() {
        let land = Land { columns: 4, rows: 4, region_side_mm: 256_000 };
        for seed in 1..200_u16 {
            let angles =
                |n: u16| [7919, 10_007, 30_011].map(|it| seed.wrapping_mul(n).wrapping_mul(it));
            let mut scene = scene();
            scene.put(object(1, None, [500_000, 500_000, 90_000], angles(1)), 0.0);
            scene.put(object(2, Some(1), [9000, -4000, 300], angles(2)), 0.0);
            scene.put(object(3, Some(2), [-700, 2000, 5000], angles(3)), 0.0);
            let exact = scene.world_pose(ObjectId(3), &land).unwrap();
            assert_drawn(
                &scene,
                3,
                0.0,
                [exact.place.x, exact.place.y, exact.place.z].map(f64::from),
            );

            let DrawPose { qx, qy, qz, qw, .. } = scene.draw_pose(ObjectId(3), 0.0).unwrap();
            let tip = Quat::from_xyzw(qx, qy, qz, qw) * Vec3::new(1000.0, 2000.0, 3000.0);
            let exact_tip =
                Transform::of_root(&exact).place_at(Offset::new(1000, 2000, 3000), &land);
            let [tip_at, at] =
                [exact_tip, exact.place].map(|it| Vec3::new(it.x as f32, it.y as f32, it.z as f32));
            assert!(tip.distance(tip_at - at) < 2.0);
        }
    }
}
