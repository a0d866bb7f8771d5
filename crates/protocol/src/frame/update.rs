//! Update records.
//!
//! A record carries the low bits of the new state, not its difference from an old one. So the same
//! bytes are right for every client whose held state is near enough, whichever version that is.

use meridian_world::{Object, Pose, Version};

use super::{
    Handle,
    bytes::{Pack, Problem, Reader, Short, read_place, written_place},
    extras::Incoming,
    properties,
};

// A record's first byte: its form, and the fields that it carries.
const FORM: u8 = 0b11;
const STANDING: u8 = 0;
const STEP: u8 = 1;
const STRIDE: u8 = 2;
const WIDE: u8 = 3;
const Z: u8 = 1 << 2;
const YAW: u8 = 1 << 3;
const TILT: u8 = 1 << 4;
const SIZE: u8 = 1 << 5;
const DATA: u8 = 1 << 6;

// A brief record's head: the six bits above, the version's low bits, and the handle.
const FLAG_BITS: u32 = 6;
const VERSION_BITS: u32 = 6;
const HANDLE_BITS: u32 = 20;
const STEP_BITS: u32 = 12;
const STRIDE_BITS: u32 = 16;

/// A bound on how far an object's state has moved from any that a client may hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Drift {
    across_mm: u16,
    up_mm: u16,
    versions: u8,
    fields: u8,
}

impl Drift {
    /// Covers any state at all.
    pub const ANY: Self = Self {
        across_mm: u16::MAX,
        up_mm: u16::MAX,
        versions: u8::MAX,
        fields: Z | YAW | TILT | SIZE,
    };

    /// The drift of one change, from `old` to this version and pose.
    #[inline]
    pub fn between(old: &Object, version: Version, pose: &Pose) -> Self {
        // An offset wraps round as it passes zero.
        let gap = |from: u32, to: u32| {
            u16::try_from(from.wrapping_sub(to).cast_signed().unsigned_abs()).unwrap_or(u16::MAX)
        };
        let flag = |flag: u8, differs: bool| if differs { flag } else { 0 };
        let (from, to) = (old.pose.place, pose.place);
        let (faced, faces) = (old.pose.rotation, pose.rotation);
        Self {
            across_mm: gap(from.x, to.x).max(gap(from.y, to.y)),
            up_mm: gap(from.z, to.z),
            versions: u8::try_from(version.0.wrapping_sub(old.version.0)).unwrap_or(u8::MAX),
            fields: flag(Z, from.z != to.z)
                | flag(YAW, faced.yaw != faces.yaw)
                | flag(TILT, (faced.pitch, faced.roll) != (faces.pitch, faces.roll))
                | flag(SIZE, old.pose.size_mm != pose.size_mm),
        }
    }

    /// The drift of this run of changes and the next. It covers every state among them.
    #[inline]
    pub fn and(self, other: Self) -> Self {
        Self {
            across_mm: self.across_mm.saturating_add(other.across_mm),
            up_mm: self.up_mm.saturating_add(other.up_mm),
            versions: self.versions.saturating_add(other.versions),
            fields: self.fields | other.fields,
        }
    }

    /// How many versions it spans, unless that is unknown.
    #[inline]
    pub(super) fn versions(self) -> Option<u8> {
        (self.versions < u8::MAX).then_some(self.versions)
    }

    /// How far it reaches along x or y and along z, unless that is unknown.
    #[inline]
    pub(super) fn reach_mm(self) -> [Option<u16>; 2] {
        [self.across_mm, self.up_mm].map(|mm| (mm < u16::MAX).then_some(mm))
    }

    /// Whether the yaw, the tilt and the size may have changed.
    #[inline]
    pub(super) fn may_change(self) -> [bool; 3] {
        [YAW, TILT, SIZE].map(|field| self.fields & field != 0)
    }

    /// The shortest form that covers this drift.
    #[inline]
    fn form(self, handle: Handle) -> u8 {
        let fits = |drift_mm: u16, bits: u32| drift_mm >> (bits - 1) == 0;
        let is_brief = handle >> HANDLE_BITS == 0
            && self.versions >> VERSION_BITS == 0
            && fits(self.up_mm.max(self.across_mm), STRIDE_BITS);
        match self.across_mm {
            _ if !is_brief => WIDE,
            0 => STANDING,
            across_mm if fits(across_mm, STEP_BITS) => STEP,
            _ => STRIDE,
        }
    }
}

/// An update that is encoded once, and copied into many viewers' frames with one 16-byte move.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(16))]
pub struct Record(pub(super) [u8; Self::BYTES]);

impl Record {
    pub(super) const BYTES: usize = 16;

    /// The update to `object`'s version and pose, for clients whose state `drift` covers.
    ///
    /// The rare update that needs over 15 bytes gives an empty record.
    #[inline(always)]
    pub fn new(handle: Handle, object: &Object, drift: Drift) -> Self {
        let mut short = Short::default();
        pack(&mut short, handle, object, drift, false);
        let length = if short.length < Self::BYTES { short.length as u128 } else { 0 };
        Self((short.bytes & u128::MAX >> 8 | length << 120).to_le_bytes())
    }

    /// How many bytes it takes in a frame.
    #[inline]
    pub fn len(&self) -> usize {
        usize::from(self.0[Self::BYTES - 1])
    }

    /// Whether the update didn't fit, so that it must be written for each viewer.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

/// Packs all of an update but its data.
#[inline(always)]
pub(super) fn pack(
    packer: &mut impl Pack,
    handle: Handle,
    object: &Object,
    drift: Drift,
    has_data: bool,
) {
    let Pose { place, size_mm, rotation } = object.pose;
    let form = if has_data { WIDE } else { drift.form(handle) };
    let flags = form | drift.fields | if has_data { DATA } else { 0 };
    if form == WIDE {
        let place = written_place(object);
        packer.fixed(flags, 1);
        packer.varint(handle);
        packer.varint(object.version.0);
        packer.varint(place.x);
        packer.varint(place.y);
        if flags & Z != 0 {
            packer.varint(place.z);
        }
    } else {
        let name = handle << VERSION_BITS | low(object.version.0 as u32, VERSION_BITS);
        packer.fixed(name << FLAG_BITS | u32::from(flags), 4);
        let bits = [0, STEP_BITS, STRIDE_BITS][usize::from(form)];
        packer.fixed(low(place.x, bits) | low(place.y, bits) << bits, bits as usize / 4);
        if flags & Z != 0 {
            packer.fixed(place.z, 2);
        }
    }
    if flags & YAW != 0 {
        packer.fixed(rotation.yaw, 2);
    }
    if flags & TILT != 0 {
        packer.fixed(rotation.pitch, 2);
        packer.fixed(rotation.roll, 2);
    }
    if flags & SIZE != 0 {
        packer.fixed(size_mm, 3);
    }
}

/// Reads one update into the object that `find` gives for its handle.
#[inline]
///
/// It also says whether the update left the object's data and extras as they were.
pub(super) fn unpack<'a>(
    reader: &mut Reader,
    find: impl FnOnce(Handle) -> Option<&'a mut Object>,
) -> Result<(&'a Object, bool), Problem> {
    let (mut flags, mut changed) = (reader.u8()?, None);
    if flags == properties::PREFIX {
        changed = Some(properties::Listed::read(reader)?);
        flags = reader.u8()?;
    }
    let form = flags & FORM;
    let find = |handle| find(handle).ok_or("an update names a handle that is not in the set");
    let object;
    if form == WIDE {
        object = find(reader.varint32()?)?;
        unpack_wide(reader, flags, object)?;
    } else {
        let name = (reader.u24()? << u8::BITS | u32::from(flags)) >> FLAG_BITS;
        object = find(name >> VERSION_BITS)?;
        unpack_brief(reader, flags, name, object)?;
    }
    let Pose { rotation, size_mm, .. } = &mut object.pose;
    if flags & YAW != 0 {
        rotation.yaw = reader.u16()?;
    }
    if flags & TILT != 0 {
        (rotation.pitch, rotation.roll) = (reader.u16()?, reader.u16()?);
    }
    if flags & SIZE != 0 {
        *size_mm = reader.u24()?;
    }
    let has_data = form == WIDE && flags & DATA != 0;
    let is_only_a_move = !has_data && changed.is_none();
    if has_data {
        object.data = Incoming::read(reader)?.into();
    }
    if let Some(changed) = changed {
        object.data.edit_extras(|extras| changed.apply_to(extras));
    }
    Ok((object, is_only_a_move))
}

#[inline]
fn unpack_wide(reader: &mut Reader, flags: u8, object: &mut Object) -> Result<(), Problem> {
    object.version = Version(reader.varint()?);
    let mut place = written_place(object);
    (place.x, place.y) = (reader.varint32()?, reader.varint32()?);
    if flags & Z != 0 {
        place.z = reader.varint32()?;
    }
    object.pose.place = read_place(place, object.data.parent().is_some());
    Ok(())
}

#[inline]
fn unpack_brief(
    reader: &mut Reader,
    flags: u8,
    name: u32,
    object: &mut Object,
) -> Result<(), Problem> {
    let ahead = low(name.wrapping_sub(object.version.0 as u32), VERSION_BITS);
    object.version.0 = object.version.0.wrapping_add(ahead.into());
    let place = &mut object.pose.place;
    if flags & FORM != STANDING {
        let (both, bits) = match flags & FORM {
            STEP => (reader.u24()?, STEP_BITS),
            _ => (u32::from_le_bytes(reader.array()?), STRIDE_BITS),
        };
        (place.x, place.y) = (nearest(place.x, both, bits), nearest(place.y, both >> bits, bits));
    }
    if flags & Z != 0 {
        place.z = nearest(place.z, reader.u16()?.into(), STRIDE_BITS);
    }
    Ok(())
}

/// The handles of the brief records at the start of `bytes`. It is only a hint, so it checks nothing.
#[inline]
pub(super) fn upcoming_handles(mut bytes: &[u8]) -> impl Iterator<Item = Handle> {
    std::iter::from_fn(move || {
        let head = u32::from_le_bytes(*bytes.first_chunk()?);
        let flags = head as u8;
        let of_place = *[0, 3, 4].get(usize::from(flags & FORM))?;
        let of_fields = [(Z, 2), (YAW, 2), (TILT, 4), (SIZE, 3)]
            .map(|(flag, length)| usize::from(flags & flag != 0) * length);
        bytes = bytes.get(4 + of_place + of_fields.iter().sum::<usize>()..)?;
        Some(head >> (FLAG_BITS + VERSION_BITS))
    })
}

#[inline]
fn low(value: u32, bits: u32) -> u32 {
    value & ((1 << bits) - 1)
}

/// The number nearest to `held` whose low `bits` are those of `sent`.
#[inline]
pub(super) fn nearest(held: u32, sent: u32, bits: u32) -> u32 {
    let unused = u32::BITS - bits;
    held.wrapping_add_signed((sent.wrapping_sub(held) << unused).cast_signed() >> unused)
}
