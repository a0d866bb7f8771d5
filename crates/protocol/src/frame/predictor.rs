//! What both ends expect of a moving object. A symbol carries only what they didn't expect.

use meridian_world::{Object, Place, Pose, Rotation, Version};

use super::{
    Drift, Handle,
    bits::{Channel, Piece, Sender, unzigzag, width, zigzag},
    symbol::Kind,
};

const FIELDS: usize = 7;

/// The last state of one entry in a list, and how it has been changing.
///
/// A server keeps one for a group of viewers, and each of those keeps a copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Predictor {
    version: Version,
    values: [i32; FIELDS],
    speeds: [i16; FIELDS],
    orders: [u8; FIELDS],
}

fn values_of(Pose { place, size_mm, rotation }: &Pose) -> [i32; FIELDS] {
    let [yaw, pitch, roll] = [rotation.yaw, rotation.pitch, rotation.roll].map(u32::from);
    [place.x, place.y, place.z, yaw, pitch, roll, *size_mm].map(u32::cast_signed)
}

impl Predictor {
    /// Knows this state, and nothing of its motion.
    pub fn new(version: Version, pose: &Pose) -> Self {
        Self { version, values: values_of(pose), ..Self::default() }
    }

    /// The version that it was last given.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The pose that it was last given.
    pub fn pose(&self) -> Pose {
        let [x, y, z, yaw, pitch, roll, size_mm] = self.values.map(i32::cast_unsigned);
        let rotation = Rotation { yaw: yaw as u16, pitch: pitch as u16, roll: roll as u16 };
        Pose { place: Place::new(x, y, z), size_mm, rotation }
    }

    /// Moves on to this state, and appends the symbol that does the same for each copy.
    /// If the version is the one that it has, that is [`Piece::UNCHANGED`], and the result is `false`.
    #[inline]
    pub fn encode(&mut self, version: Version, pose: &Pose, pieces: &mut Vec<Piece>) -> bool {
        if version == self.version {
            pieces.push(Piece::UNCHANGED);
            return false;
        }
        Sender::append(pieces, |sender| {
            Kind::Change.cross(sender);
            self.change(sender, version, values_of(pose));
        });
        true
    }

    /// Appends the symbol that gives a copy to viewers whose state of the object `drift` covers.
    pub fn insertion(&self, handle: Handle, _drift: Drift, pieces: &mut Vec<Piece>) {
        Sender::append(pieces, |sender| {
            Kind::Insertion.cross(sender);
            sender.golomb(handle.into(), 16);
            { *self }.copy(sender);
        });
    }

    pub(super) fn read_change(&mut self, channel: &mut impl Channel) {
        self.change(channel, self.version, self.values);
    }

    pub(super) fn read_copy(_held: &Object, channel: &mut impl Channel) -> Self {
        let mut copy = Self::default();
        copy.copy(channel);
        copy
    }

    fn change(&mut self, channel: &mut impl Channel, version: Version, values: [i32; FIELDS]) {
        self.version = match channel.flag(version == self.version.next()) {
            true => self.version.next(),
            false => Version(channel.golomb(version.0, 8)),
        };
        for (field, value) in values.into_iter().enumerate() {
            let expected = self.values[field].wrapping_add(self.speeds[field].into());
            let miss = zigzag(value.wrapping_sub(expected));
            let miss = channel.golomb(miss.into(), self.orders[field].into()) as u32;
            self.values[field] = expected.wrapping_add(unzigzag(miss));
            self.speeds[field] = self.speeds[field].wrapping_add((unzigzag(miss) / 2) as i16);
            self.orders[field] = (self.orders[field] + width(miss.into()).min(15) as u8) / 2;
        }
    }

    fn copy(&mut self, channel: &mut impl Channel) {
        self.version = Version(channel.golomb(self.version.0, 8));
        for field in 0..FIELDS {
            let mut signed = |it, order| unzigzag(channel.golomb(zigzag(it).into(), order) as u32);
            self.values[field] = signed(self.values[field], 12);
            self.speeds[field] = signed(self.speeds[field].into(), 2) as i16;
            self.orders[field] = channel.bits(self.orders[field].into(), 4) as u8;
        }
    }
}
