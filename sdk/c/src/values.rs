//! Objects and their parts, as C sees them.

use std::{
    ffi::{c_char, c_void},
    ptr,
};

use meridian_world as world;

/// The layer of a camera, which is a viewer that nobody sees.
pub const CAMERA_LAYER: u32 = 4294967295;
const _: () = assert!(CAMERA_LAYER == world::Layer::CAMERA.0);

/// Millimetres: east, north and up in the world, or ahead, left and up from a parent.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Place {
    pub x: i32,
    pub y: i32,
    pub z: i32,
}

/// In 65,536ths of a turn. The yaw turns from x toward y, the pitch lifts the nose, and the roll
/// lifts the left side.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Rotation {
    pub yaw: u16,
    pub pitch: u16,
    pub roll: u16,
}

/// An exact place, size and rotation.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Pose {
    pub place: Place,
    pub size_mm: u32,
    pub rotation: Rotation,
}

/// A rectangle of the land. Both corners belong to it.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Area {
    pub min_x: u32,
    pub min_y: u32,
    pub max_x: u32,
    pub max_y: u32,
}

/// Opaque bytes. If the length is 0, the pointer may be null.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct Bytes {
    pub data: *const u8,
    pub length: usize,
}

/// The bits of an object's `flags`.
#[repr(u32)]
pub enum ObjectFlag {
    /// A client has logged in as it.
    Avatar = 1,
    /// A player may claim it while it has no holder.
    Claimable = 2,
    /// A player has control of it.
    Held = 4,
    /// It is a subscription's camera. Only a read or a scan says so.
    HasArea = 8,
    /// It wears something, which `meridian_outfit` gives.
    HasOutfit = 16,
    /// It belongs to an account. Only a read or a scan says so.
    HasOwner = 32,
    /// Crowds get its changes promptly. Only a read or a scan says so.
    Featured = 64,
}

/// One version of one object.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct Object {
    pub id: u64,
    pub version: u64,
    /// The object that it hangs from, or 0. With a parent, its pose is relative to that.
    pub parent: u64,
    pub pose: Pose,
    /// Bits of `MeridianObjectFlag`.
    pub flags: u32,
    pub layer: u32,
    pub data: Bytes,
    /// Bit n is set if it has property n. `meridian_property` gives the value.
    pub properties: u64,
    /// The avatar that has control. It is 0 if none has, and for a player if another has.
    pub holder: u64,
    /// The term of control, to name in a claim or in a holder's change.
    pub term: u64,
    /// For the functions that take an object.
    pub internal: *const c_void,
}

/// What is fixed when a world is created. Its strings are valid until `meridian_close`.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct World {
    pub name: *const c_char,
    /// An exact decimal. An object is visible while its size over its distance is more than this.
    pub threshold: *const c_char,
    pub columns: u32,
    pub rows: u32,
    pub region_side_mm: u32,
    pub avatar_grace_ms: u32,
    /// How many copies the cluster keeps of each change.
    pub copies: u32,
}

impl From<world::Pose> for Pose {
    fn from(pose: world::Pose) -> Self {
        // No land is 2^31 mm wide, so a place fits the same fields as an offset.
        let world::Offset { x, y, z } = pose.place.into();
        let world::Rotation { yaw, pitch, roll } = pose.rotation;
        Self {
            place: Place { x, y, z },
            size_mm: pose.size_mm,
            rotation: Rotation { yaw, pitch, roll },
        }
    }
}

impl From<Place> for world::Offset {
    fn from(Place { x, y, z }: Place) -> Self {
        Self { x, y, z }
    }
}

/// A negative coordinate becomes one that is off any land.
impl From<Place> for world::Place {
    fn from(place: Place) -> Self {
        world::Offset::from(place).into()
    }
}

impl From<Rotation> for world::Rotation {
    fn from(Rotation { yaw, pitch, roll }: Rotation) -> Self {
        Self { yaw, pitch, roll }
    }
}

impl From<Area> for world::Area {
    fn from(area: Area) -> Self {
        Self { min: [area.min_x, area.min_y], max: [area.max_x, area.max_y] }
    }
}

impl From<world::Area> for Area {
    fn from(world::Area { min: [min_x, min_y], max: [max_x, max_y] }: world::Area) -> Self {
        Self { min_x, min_y, max_x, max_y }
    }
}

impl From<&[u8]> for Bytes {
    fn from(bytes: &[u8]) -> Self {
        Self { data: bytes.as_ptr(), length: bytes.len() }
    }
}

/// Its pointers are into what the object's `data` counts references to. So they stay valid when
/// the object is moved, for as long as that `data` is kept.
impl From<&world::Object> for Object {
    fn from(object: &world::Object) -> Self {
        let extras = object.data.extras();
        let flag = |is_set: bool, flag: ObjectFlag| if is_set { flag as u32 } else { 0 };
        Self {
            id: object.id.0,
            version: object.version.0,
            parent: extras.parent.unwrap_or_default().0,
            pose: object.pose.into(),
            flags: flag(extras.is_avatar, ObjectFlag::Avatar)
                | flag(extras.control.is_claimable, ObjectFlag::Claimable)
                | flag(extras.control.holder.is_some(), ObjectFlag::Held)
                | flag(extras.area.is_some(), ObjectFlag::HasArea)
                | flag(!extras.outfit.is_empty(), ObjectFlag::HasOutfit)
                | flag(extras.rules.owner.is_some(), ObjectFlag::HasOwner)
                | flag(extras.is_featured, ObjectFlag::Featured),
            layer: extras.layer.0,
            data: Bytes::from(&*object.data),
            properties: mask(extras.properties.iter().map(|(number, _)| number)),
            holder: extras.control.holder.unwrap_or_default().0,
            term: extras.control.term.0,
            internal: ptr::from_ref(extras).cast(),
        }
    }
}

/// One bit for each of these properties' numbers.
pub fn mask(numbers: impl Iterator<Item = u8>) -> u64 {
    numbers.fold(0, |mask, number| mask | 1_u64.unbounded_shl(number.into()))
}
