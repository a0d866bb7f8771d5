//! Outfits and a game's own rules, as C sees them.

use std::ffi::c_char;

use meridian_world::{self as world, Account, Layer, Outfit, Parcel, Ruling};

use crate::{
    network::Request,
    pointers::{many, one, text},
    status::Problem,
    values::{Area, Bytes, Place, Rotation, mask},
};

/// One thing that an avatar wears. In a change, one that has nothing but its slot takes off what is there.
#[repr(C)]
pub struct Garment {
    /// From 0 to 39.
    pub slot: u8,
    /// Relative to the avatar, as the rotation is.
    pub offset: Place,
    pub rotation: Rotation,
    pub size_mm: u32,
    pub data: Bytes,
}

/// The bits of a `MeridianReserved`'s `fields`.
#[repr(u32)]
pub enum ReservedField {
    Data = 1,
    Size = 2,
    Outfit = 4,
    /// This and the rest are locks, which no avatar may have.
    Deletion = 8,
    Place = 16,
    Layer = 32,
}

/// What only services may set.
#[repr(C)]
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Reserved {
    /// Bits of `MeridianReservedField`.
    pub fields: u32,
    /// Bit n stands for property n.
    pub properties: u64,
}

/// The bits of a `MeridianMovement`'s `flags`.
#[repr(u32)]
pub enum MovementFlag {
    /// Its `top_speed_mm_per_s` takes the place of the cluster's cap, even if that is 0.
    HasTopSpeed = 1,
    ForbidsTeleports = 2,
}

/// How players may move an avatar or a vehicle.
#[repr(C)]
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Movement {
    /// Bits of `MeridianMovementFlag`.
    pub flags: u32,
    pub top_speed_mm_per_s: u32,
}

/// An object's rules, from a read or a scan.
#[repr(C)]
pub struct Rules {
    /// Its owner's name, in UTF-8 with no zero byte at the end. It is empty if there is none, and for a
    /// player if it is another.
    pub owner: Bytes,
    pub reserved: Reserved,
    pub movement: Movement,
    /// Bit n is set if it has private property n. `meridian_private_property` gives the value.
    pub private_properties: u64,
}

/// # Safety
/// `garments` is null or has `count` items, whose pointers are null or valid.
pub unsafe fn outfit(garments: *const Garment, count: usize) -> Result<Outfit, Problem> {
    let copy = |&Garment { slot, offset, rotation, size_mm, data }: &Garment| {
        // SAFETY: the caller's promise.
        let data = unsafe { many(data.data, data.length) }?.into();
        Ok((
            slot,
            world::Garment { offset: offset.into(), rotation: rotation.into(), size_mm, data },
        ))
    };
    // SAFETY: the same.
    unsafe { many(garments, count) }?.iter().map(copy).collect()
}

/// The request that sets a parcel for so many `accounts`, or frees it if there is no list.
///
/// # Safety
/// `area` is null or valid. The list is null or has that many strings, which are null or valid.
pub unsafe fn parcel(
    area: *const Area,
    accounts: Option<(*const *const c_char, usize)>,
    only_layer: Option<Layer>,
) -> Result<Request, Problem> {
    // SAFETY: the caller's promise.
    let read = |(names, count)| unsafe {
        many(names, count)?.iter().map(|&name| text(name).map(Account::from)).collect()
    };
    let accounts = accounts.map(read).transpose()?;
    // SAFETY: the same.
    let area = (*unsafe { one(area) }?).into();
    Ok(Request::Rule(Ruling::Parcel(Parcel { area, accounts, only_layer })))
}

impl From<(u8, &world::Garment)> for Garment {
    fn from((slot, garment): (u8, &world::Garment)) -> Self {
        let world::Offset { x, y, z } = garment.offset;
        let world::Rotation { yaw, pitch, roll } = garment.rotation;
        let (offset, rotation) = (Place { x, y, z }, Rotation { yaw, pitch, roll });
        Self { slot, offset, rotation, size_mm: garment.size_mm, data: Bytes::from(&*garment.data) }
    }
}

impl TryFrom<Reserved> for world::Reserved {
    type Error = Problem;

    fn try_from(Reserved { fields, properties }: Reserved) -> Result<Self, Problem> {
        use ReservedField as It;
        let known = [It::Data, It::Size, It::Outfit, It::Deletion, It::Place, It::Layer]
            .map(|it| it as u32);
        let [data, size, outfit, deletion, place, layer] =
            split(fields, known).ok_or(Problem::invalid(c"reserved.fields has an unknown bit"))?;
        Ok(Self { data, size, outfit, properties, deletion, place, layer })
    }
}

impl TryFrom<Movement> for world::Movement {
    type Error = Problem;

    fn try_from(Movement { flags, top_speed_mm_per_s }: Movement) -> Result<Self, Problem> {
        let known = [MovementFlag::HasTopSpeed, MovementFlag::ForbidsTeleports].map(|it| it as u32);
        match split(flags, known) {
            None => Err(Problem::invalid(c"movement.flags has an unknown bit")),
            Some([false, _]) if top_speed_mm_per_s > 0 => Err(Problem::invalid(
                c"top_speed_mm_per_s is set, but movement.flags lacks its bit",
            )),
            Some([has_top_speed, forbids_teleports]) => Ok(Self {
                top_speed_mm_per_s: has_top_speed.then_some(top_speed_mm_per_s),
                forbids_teleports,
            }),
        }
    }
}

impl From<&world::ObjectRules> for Rules {
    fn from(
        world::ObjectRules { owner, reserved, movement, private, .. }: &world::ObjectRules,
    ) -> Self {
        let bit = |is_set: bool, bit: u32| if is_set { bit } else { 0 };
        let fields = bit(reserved.data, ReservedField::Data as u32)
            | bit(reserved.size, ReservedField::Size as u32)
            | bit(reserved.outfit, ReservedField::Outfit as u32)
            | bit(reserved.deletion, ReservedField::Deletion as u32)
            | bit(reserved.place, ReservedField::Place as u32)
            | bit(reserved.layer, ReservedField::Layer as u32);
        let flags = bit(movement.top_speed_mm_per_s.is_some(), MovementFlag::HasTopSpeed as u32)
            | bit(movement.forbids_teleports, MovementFlag::ForbidsTeleports as u32);
        Self {
            owner: owner.as_ref().map_or("", Account::as_str).as_bytes().into(),
            reserved: Reserved { fields, properties: reserved.properties },
            movement: Movement {
                flags,
                top_speed_mm_per_s: movement.top_speed_mm_per_s.unwrap_or(0),
            },
            private_properties: mask(private.iter().map(|(number, _)| number)),
        }
    }
}

/// Which of the `known` bits are set, unless any other is.
pub fn split<const N: usize>(bits: u32, known: [u32; N]) -> Option<[bool; N]> {
    (bits & !known.iter().sum::<u32>() == 0).then(|| known.map(|bit| bits & bit != 0))
}
