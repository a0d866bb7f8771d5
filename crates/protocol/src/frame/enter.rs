//! An enter in a packed frame: the object's data, and then its names and its state in bits.

use meridian_world::{Object, ObjectId, Place, Pose, Rotation, Version};
use prost::encoding::encode_varint;

use super::{
    Handle, Values,
    bits::{Channel, Joiner, Receiver, Sender, width},
    bytes::{Problem, Reader, written_place},
    extras::{self, Incoming},
    members::Move,
};

/// The order of a handle's code.
pub(super) const HANDLE_ORDER: u32 = 16;
/// The fewest bits of a version that is sent whole.
pub(super) const VERSION_BITS: u32 = 4;
const ID_BITS: u32 = 20;
/// The order of a size's code.
pub(super) const SIZE_ORDER: u32 = 10;
const OFFSET_ORDER: u32 = 10;
const HEIGHT_ORDER: u32 = 12;

/// A point near the viewer, from which the places of a frame's enters are measured.
#[derive(Clone, Copy)]
pub(super) struct Origin([u32; 3]);

impl Origin {
    /// Its unit is `2^UNIT_BITS` mm.
    const UNIT_BITS: u32 = 12;

    #[inline]
    pub fn near(Place { x, y, z }: Place) -> Self {
        Self([x, y, z].map(|mm| mm.wrapping_add(1 << (Self::UNIT_BITS - 1)) >> Self::UNIT_BITS))
    }

    #[inline]
    pub fn append(self, frame: &mut Vec<u8>) {
        self.0.into_iter().for_each(|units| encode_varint(units.into(), frame));
    }

    #[inline]
    pub fn read(reader: &mut Reader) -> Result<Self, Problem> {
        Ok(Self([reader.varint32()?, reader.varint32()?, reader.varint32()?]))
    }
}

/// All of an enter but its data. An offset is as [`written_place`] has it.
#[derive(Default)]
struct Fields {
    handle: Handle,
    id: ObjectId,
    version: Version,
    pose: Pose,
}

impl Fields {
    #[inline(always)]
    fn cross(self, channel: &mut impl Channel, origin: Origin, has_parent: bool) -> Self {
        let Pose { place, size_mm, rotation: Rotation { yaw, pitch, roll } } = self.pose;
        let handle = channel.number(self.handle, HANDLE_ORDER);
        let id = ObjectId(channel.long(self.id.0, ID_BITS));
        let version = Version(channel.long(self.version.0, VERSION_BITS));
        let size_mm = channel.number(size_mm, SIZE_ORDER);
        // The larger an object, the farther off it is seen.
        let across = width(size_mm).clamp(8, 18) + 5;
        let mut coordinate = |axis: usize, mm: u32, order| match has_parent {
            true => channel.number(mm, OFFSET_ORDER),
            false => {
                let from = origin.0[axis] << Origin::UNIT_BITS;
                from.wrapping_add_signed(channel.signed(mm.wrapping_sub(from).cast_signed(), order))
            }
        };
        let (x, y) = (coordinate(0, place.x, across), coordinate(1, place.y, across));
        let place = Place::new(x, y, coordinate(2, place.z, HEIGHT_ORDER));
        let [turns, tilts] = [yaw, pitch | roll].map(|it| 16 * u32::from(channel.flag(it != 0)));
        let mut angle = |angle: u16, count| channel.bits(angle.into(), count) as u16;
        let (yaw, pitch, roll) = (angle(yaw, turns), angle(pitch, tilts), angle(roll, tilts));
        let pose = Pose { place, size_mm, rotation: Rotation { yaw, pitch, roll } };
        Self { handle, id, version, pose }
    }
}

#[inline]
pub(super) fn append(
    handle: Handle,
    object: &Object,
    origin: Origin,
    viewer: ObjectId,
    frame: &mut Vec<u8>,
) {
    extras::append_data(&object.data, viewer, Values::All, frame, |_| {});
    let pose = Pose { place: written_place(object), ..object.pose };
    let fields = Fields { handle, id: object.id, version: object.version, pose };
    let mut joiner = Joiner::new(frame);
    let mut sender = Sender::new(|piece| joiner.push(piece));
    fields.cross(&mut sender, origin, object.data.parent().is_some());
    sender.finish();
    joiner.finish();
}

#[inline(always)]
pub(super) fn read<'a>(reader: &mut Reader<'a>, origin: Origin) -> Result<Move<'a>, Problem> {
    let data = Incoming::read(reader)?;
    let mut receiver = Receiver::new(reader.0);
    let Fields { handle, id, version, pose } =
        Fields::default().cross(&mut receiver, origin, data.parent().is_some());
    reader.0 = receiver.finish()?;
    Ok(Move::Enter { handle, id, state: (version, pose), data })
}
