//! What both ends expect of a moving object. A symbol carries only what they didn't expect.
//!
//! The logic is written against a [`Channel`], so the same lines encode and decode, and the two
//! ends can't disagree. `journal/predicted-updates.md` has what each rule gains.

mod insertion;
mod judge;
mod motion;
mod remark;

use meridian_world::{Place, Pose, Rotation, Version};

use self::{
    judge::Judge,
    motion::{Deltas, Motion},
    remark::Remark,
};
use super::{
    bits::{Piece, Receiver, Sender},
    bytes::Problem,
    symbol::Kind,
};

/// The last state of one entry in a list, and how it has been changing.
///
/// A server keeps one for a group of viewers, and each of those keeps a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Predictor {
    version: Version,
    place: [u32; 3],
    angles: [u16; 3],
    /// Little-endian. A fourth byte would not fit in the cache line.
    size_mm: [u8; 3],
    motion: Motion,
    /// Only a server uses it.
    judge: Judge,
}

const _: () = assert!(size_of::<Predictor>() == 64);

impl Default for Predictor {
    fn default() -> Self {
        Self::new(Version(0), &Pose::default())
    }
}

impl Predictor {
    /// Knows this state, and nothing of its motion.
    #[inline]
    pub fn new(version: Version, Pose { place, size_mm, rotation }: &Pose) -> Self {
        Self {
            version,
            place: [place.x, place.y, place.z],
            angles: [rotation.yaw, rotation.pitch, rotation.roll],
            size_mm: three_bytes(*size_mm),
            motion: Motion::UNKNOWN,
            judge: Judge::default(),
        }
    }

    /// The version that it was last given.
    #[inline]
    pub fn version(&self) -> Version {
        self.version
    }

    /// The pose that it was last given.
    #[inline]
    pub fn pose(&self) -> Pose {
        let ([x, y, z], [yaw, pitch, roll]) = (self.place, self.angles);
        let [low, middle, high] = self.size_mm;
        Pose {
            place: Place::new(x, y, z),
            size_mm: u32::from_le_bytes([low, middle, high, 0]),
            rotation: Rotation { yaw, pitch, roll },
        }
    }

    /// Moves on to this state, and appends the symbol that does the same for each copy.
    /// If the version is the one that it has, that is [`Piece::UNCHANGED`], and the result is `false`.
    ///
    /// It is fastest if its caller is compiled for vector instructions.
    #[inline(always)]
    pub fn encode(&mut self, version: Version, pose: &Pose, pieces: &mut Vec<Piece>) -> bool {
        let has_changed = version != self.version;
        if !has_changed {
            pieces.push(Piece::UNCHANGED);
        } else if let Some(piece) = self.encode_steady_change(version, pose) {
            pieces.push(piece);
        } else {
            self.encode_change(version, pose, pieces);
        }
        has_changed
    }

    /// The same as `encode_change`, if nothing about the change is unusual. Otherwise it does nothing.
    #[inline(always)]
    fn encode_steady_change(&mut self, version: Version, pose: &Pose) -> Option<Piece> {
        let Deltas([x, y, z, yaw, pitch, roll]) = self.deltas_to(pose);
        let is_on_time = version.0.wrapping_sub(self.version.0) == u64::from(self.motion.stride());
        if !is_on_time
            | self.judge.has_verdict()
            | (pitch | roll != 0)
            | (pose.size_mm != self.pose().size_mm)
        {
            return None;
        }
        let (piece, misses) = self.motion.send_steady([x, y, z, yaw])?;
        (self.version, self.angles[0]) = (version, pose.rotation.yaw);
        self.place = [pose.place.x, pose.place.y, pose.place.z];
        self.judge.weigh(misses, false);
        Some(piece)
    }

    #[inline(always)]
    fn deltas_to(&self, pose: &Pose) -> Deltas {
        let (Pose { place, rotation, .. }, [x, y, z]) = (*pose, self.place);
        let [yaw, pitch, roll] = self.angles;
        let moved = |to: u32, from| to.wrapping_sub(from).cast_signed();
        let turned = |to: u16, from| i32::from(to.wrapping_sub(from).cast_signed());
        Deltas([
            moved(place.x, x),
            moved(place.y, y),
            moved(place.z, z),
            turned(rotation.yaw, yaw),
            turned(rotation.pitch, pitch),
            turned(rotation.roll, roll),
        ])
    }

    fn encode_change(&mut self, version: Version, pose: &Pose, pieces: &mut Vec<Piece>) {
        let (mut deltas, size_mm) = (self.deltas_to(pose), pose.size_mm);
        let stride = u8::try_from(version.0.wrapping_sub(self.version.0)).ok();
        let mut remark = Remark {
            longer_by: stride.map_or(0, |it| i32::from(it) - i32::from(self.motion.stride())),
            jolts: false,
            wakes: self.motion.is_woken_by(&deltas),
            switches_style: self.judge.take_verdict(),
            size_mm: (size_mm != self.pose().size_mm).then_some(size_mm),
            version: stride.is_none().then_some(version),
        };
        let before = self.motion;
        self.motion.prepare(remark);
        remark.jolts = self.motion.is_jolted_by(&deltas);
        *self = Self { motion: self.motion, judge: self.judge, ..Self::new(version, pose) };
        let mut sender = Sender::new(pieces);
        if remark.kind(&before).cross(&mut sender) == Kind::RemarkedChange {
            remark.cross(&mut sender, &before);
        }
        let misses = self.motion.cross(&mut sender, &mut deltas, remark);
        self.judge.weigh(misses, self.motion.is_steered());
        sender.finish();
    }

    /// Reads the rest of a change, whose `kind` has been read.
    #[inline(always)]
    pub(super) fn read_change(&mut self, kind: Kind, from: &mut Receiver) -> Result<(), Problem> {
        let mut remark = Remark::abrupt(kind == Kind::AbruptChange, &self.motion);
        if kind == Kind::RemarkedChange {
            remark = remark.cross(from, &self.motion);
            from.check()?;
            if !(1..=255).contains(&remark.longer_by.saturating_add(self.motion.stride().into())) {
                return Err(BAD_STRIDE);
            }
            self.motion.prepare(remark);
            self.size_mm = remark.size_mm.map_or(self.size_mm, three_bytes);
        }
        let next = Version(self.version.0.wrapping_add(self.motion.stride().into()));
        self.version = remark.version.unwrap_or(next);
        let mut deltas = Deltas::default();
        self.motion.cross(from, &mut deltas, remark);
        for axis in 0..3 {
            self.place[axis] = self.place[axis].wrapping_add_signed(deltas.0[axis]);
            self.angles[axis] = self.angles[axis].wrapping_add(deltas.0[3 + axis] as u16);
        }
        Ok(())
    }
}

const BAD_STRIDE: Problem = "a symbol's stride is not from 1 to 255";

#[inline]
fn three_bytes(size_mm: u32) -> [u8; 3] {
    let [low, middle, high, _] = size_mm.to_le_bytes();
    [low, middle, high]
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn a_steady_change_is_encoded_and_learnt_from_as_any_other(
            (stride, speed) in (1..40_u64, -9000..9000),
            noise_bits in std::array::from_fn::<_, 4, _>(|_| prop_oneof![Just(0), 0..18_u32]),
            noises in vec(any::<[u32; 4]>(), 60),
        ) {
            let (mut usual, mut general) = (Predictor::default(), Predictor::default());
            let (mut pieces, mut expected) = (Vec::new(), Vec::new());
            for (noise, count) in noises.into_iter().zip(1..) {
                let [x, y, z, yaw] = std::array::from_fn(|field| noise[field] % (1 << noise_bits[field]));
                let place = Place::new(x.wrapping_add_signed(speed * count), y, z);
                let pose = Pose { place, size_mm: 9, rotation: Rotation { yaw: yaw as u16, pitch: 0, roll: 0 } };
                usual.encode(Version(stride * count as u64), &pose, &mut pieces);
                general.encode_change(usual.version, &pose, &mut expected);
                prop_assert_eq!((usual, &pieces), (general, &expected));
            }
        }
    }
}
