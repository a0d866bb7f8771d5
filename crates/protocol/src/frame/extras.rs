//! An object's extras, which follow its opaque bytes. A mask beside their length says which do.

use meridian_world::{Control, Data, Extras, Layer, MAX_DATA_BYTES, ObjectId, Version};
use prost::encoding::encode_varint;

use super::{
    bytes::{Pack, Packer, Problem, Reader},
    properties::{self, Values},
};

/// The mask is above the length, in the same number.
const LENGTH_BITS: u32 = 11;

const AVATAR: u32 = 1;
const PARENT: u32 = 2;
const PROPERTIES: u32 = 4;
const LAYER: u32 = 8;
const CONTROL: u32 = 16;
const KNOWN: u32 = AVATAR | PARENT | PROPERTIES | LAYER | CONTROL;

// The flags that an item of control starts with.
const IS_CLAIMABLE: u32 = 1;
const HAS_HOLDER: u32 = 2;

/// Appends the `start` of a record, and then data as one client is to have it: the mask and the length,
/// the bytes, and the extras.
#[inline(always)]
pub(super) fn append_data(
    data: &Data,
    viewer: ObjectId,
    values: Values,
    frame: &mut Vec<u8>,
    start: impl FnOnce(&mut Packer),
) {
    let extras = data.extras();
    let bit = |bit: u32, is_set: bool| if is_set { bit } else { 0 };
    let mask = bit(AVATAR, extras.is_avatar)
        | bit(PARENT, extras.parent.is_some())
        | bit(PROPERTIES, values.are_in(extras))
        | bit(LAYER, extras.layer != Layer::PUBLIC)
        | bit(CONTROL, extras.control != Control::NONE);
    Packer::append(
        frame,
        #[inline(always)]
        |packer| {
            start(packer);
            packer.varint(mask << LENGTH_BITS | data.len() as u32);
        },
    );
    frame.extend_from_slice(data);
    if mask > AVATAR {
        append_items(extras, (mask, viewer), values, frame);
    }
}

/// One item for each bit of the mask that has one, from the lowest bit up.
fn append_items(
    extras: &Extras,
    (mask, viewer): (u32, ObjectId),
    values: Values,
    frame: &mut Vec<u8>,
) {
    if let Some(parent) = extras.parent.filter(|_| mask & PARENT != 0) {
        encode_varint(parent.0, frame);
    }
    if mask & PROPERTIES != 0 {
        values.append_all(extras, frame);
    }
    if mask & LAYER != 0 {
        encode_varint(extras.layer.0.into(), frame);
    }
    if mask & CONTROL != 0 {
        let Control { holder, is_claimable, term } = extras.control.shown_to(viewer);
        let flags = u32::from(is_claimable) * IS_CLAIMABLE + holder.map_or(0, |_| HAS_HOLDER);
        let numbers = [flags.into(), term.0].into_iter().chain(holder.map(|it| it.0));
        numbers.for_each(|number| encode_varint(number, frame));
    }
}

fn read_control(reader: &mut Reader) -> Result<Control, Problem> {
    let (flags, term) = (reader.varint32()?, Version(reader.varint()?));
    let holder = (flags & HAS_HOLDER != 0).then(|| reader.varint()).transpose()?.map(ObjectId);
    Ok(Control { holder, is_claimable: flags & IS_CLAIMABLE != 0, term })
}

/// Data as it was read. Nothing is allocated for a plain object or a plain avatar.
pub(super) struct Incoming<'a> {
    bytes: &'a [u8],
    extras: Extras,
}

impl<'a> Incoming<'a> {
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Problem> {
        let head = reader.varint32()?;
        let (mask, length) = (head >> LENGTH_BITS, head as usize % (1 << LENGTH_BITS));
        if length > MAX_DATA_BYTES {
            return Err("an object in a frame has over 1,024 bytes of data");
        } else if mask & !KNOWN != 0 {
            return Err("an object in a frame has extras of an unknown kind");
        }
        let bytes = reader.take(length)?;
        let mut extras = Extras::NONE;
        extras.is_avatar = mask & AVATAR != 0;
        extras.parent = (mask & PARENT != 0).then(|| reader.varint().map(ObjectId)).transpose()?;
        if mask & PROPERTIES != 0 {
            properties::read(reader)?.apply_to(&mut extras);
        }
        if mask & LAYER != 0 {
            extras.layer = Layer(reader.varint32()?);
        }
        if mask & CONTROL != 0 {
            extras.control = read_control(reader)?;
        }
        Ok(Self { bytes, extras })
    }

    #[inline]
    pub fn parent(&self) -> Option<ObjectId> {
        self.extras.parent
    }
}

impl From<Incoming<'_>> for Data {
    fn from(Incoming { bytes, extras }: Incoming) -> Self {
        Self::from(bytes).with_extras(extras)
    }
}
