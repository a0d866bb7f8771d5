//! Turning ten updates a second into smooth motion, as the TypeScript SDK's interpolator does.

use std::f32::consts::TAU;

use glam::{DVec3, EulerRot, Quat};
use meridian_world::{Offset, Pose, Rotation, Version};

use crate::cadence::{Arrival, Cadence};

/// Where in the world to draw an object. The axes are right-handed: x east, y north and z up.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct DrawPose {
    pub id: u64,
    /// In millimetres.
    pub x: f64,
    pub y: f64,
    pub z: f64,
    /// A unit quaternion, which turns the object's own axes (ahead, left, up) into the world's.
    pub qx: f32,
    pub qy: f32,
    pub qz: f32,
    pub qw: f32,
    pub size_mm: f32,
}

/// Which moves glide, and for how long at most.
#[derive(Clone, Copy)]
pub struct Limits {
    pub teleport_mm: f64,
    pub longest_glide_s: f64,
}

/// A pose in floating point. Like the object's own, it is relative to any parent.
#[derive(Clone, Copy)]
pub struct Smooth {
    place: DVec3,
    size_mm: f32,
    rotation: Quat,
}

impl Smooth {
    fn new(pose: &Pose, rotation: Quat) -> Self {
        let Offset { x, y, z } = pose.place.into();
        Self {
            place: DVec3::new(x.into(), y.into(), z.into()),
            size_mm: pose.size_mm as f32,
            rotation,
        }
    }

    /// The same pose, relative to whatever `parent` is relative to.
    pub fn on(self, parent: Self) -> Self {
        let place = parent.place + parent.rotation.as_dquat() * self.place;
        Self { place, rotation: parent.rotation * self.rotation, ..self }
    }

    pub fn drawn(self, id: u64) -> DrawPose {
        let (DVec3 { x, y, z }, [qx, qy, qz, qw]) = (self.place, self.rotation.to_array());
        DrawPose { id, x, y, z, qx, qy, qz, qw, size_mm: self.size_mm }
    }
}

/// An object's way from where it was being drawn to its newest pose. It keeps the pace at which
/// its versions come, so it trails by about one update, and never overshoots through a wall.
pub struct Glide {
    from: Smooth,
    to: Smooth,
    began_s: f64,
    /// 0 if the object is simply at its newest pose.
    duration_s: f64,
}

impl Glide {
    pub fn standing(pose: &Pose, now_s: f64) -> Self {
        let to = Smooth::new(pose, quaternion(pose.rotation));
        Self { from: to, to, began_s: now_s, duration_s: 0.0 }
    }

    /// Heads for `new`. A teleport is shown at once.
    pub fn aim(
        &mut self,
        [(held, old), (version, new)]: [(Version, &Pose); 2],
        cadence: &mut Cadence,
        now_s: f64,
        limits: Limits,
    ) {
        let has_turned = old.rotation != new.rotation;
        let rotation = if has_turned { quaternion(new.rotation) } else { self.to.rotation };
        let to = Smooth::new(new, rotation);
        let is_near = to.place.distance_squared(self.to.place) <= limits.teleport_mm.powi(2);
        let gap_s = (now_s - self.began_s).max(0.0);
        let glide_s = cadence.glide_s(Arrival {
            gap_s: gap_s as f32,
            versions: version.0.saturating_sub(held.0).max(1) as f32,
            reserve_s: (self.duration_s - gap_s).max(0.0) as f32,
        });
        let duration_s = if is_near { f64::from(glide_s).min(limits.longest_glide_s) } else { 0.0 };
        *self = Self { from: self.at(now_s), to, began_s: now_s, duration_s };
    }

    #[inline]
    pub fn at(&self, now_s: f64) -> Smooth {
        let elapsed_s = (now_s - self.began_s).max(0.0);
        if elapsed_s >= self.duration_s {
            return self.to;
        }
        let (Self { from, to, .. }, part) = (self, elapsed_s / self.duration_s);
        Smooth {
            place: from.place.lerp(to.place, part),
            size_mm: from.size_mm + (to.size_mm - from.size_mm) * part as f32,
            // This goes the short way round.
            rotation: from.rotation.lerp(to.rotation, part as f32),
        }
    }
}

fn quaternion(Rotation { yaw, pitch, roll }: Rotation) -> Quat {
    let is_level = pitch == 0 && roll == 0;
    let [yaw, pitch, roll] = [yaw, pitch, roll].map(|angle| f32::from(angle) / 65_536.0 * TAU);
    if is_level {
        return Quat::from_rotation_z(yaw);
    }
    // A right-handed turn about the left axis would lower the nose.
    Quat::from_euler(EulerRot::ZYX, yaw, -pitch, roll)
}
