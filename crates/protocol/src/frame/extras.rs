//! An object's extras, which follow its opaque bytes. A mask beside their length says which do.

use meridian_world::{Control, Data, Extras, Layer, MAX_DATA_BYTES, ObjectId, Version};
use prost::encoding::encode_varint;

use super::{
    bits::Channel,
    bytes::{Problem, Reader},
    properties::{Listed, Values},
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

/// How a `data` begins: the length of its bytes, and the mask of its extras.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Shape {
    length: u32,
    mask: u32,
}

impl Shape {
    #[inline(always)]
    pub fn of(data: &Data, values: Values) -> Self {
        let extras = data.extras();
        let bit = |bit: u32, is_set: bool| if is_set { bit } else { 0 };
        let mask = bit(AVATAR, extras.is_avatar)
            | bit(PARENT, extras.parent.is_some())
            | bit(PROPERTIES, values.are_in(extras))
            | bit(LAYER, extras.layer != Layer::PUBLIC)
            | bit(CONTROL, extras.control != Control::NONE);
        Self { length: data.len() as u32, mask }
    }

    /// As one varint has it.
    #[inline(always)]
    pub fn number(self) -> u32 {
        self.mask << LENGTH_BITS | self.length
    }

    #[inline(always)]
    pub fn has_parent(self) -> bool {
        self.mask & PARENT != 0
    }

    /// Codes it for a packed enter, after one whose shape was `last`.
    #[inline(always)]
    pub fn cross(self, channel: &mut impl Channel, last: Self) -> Self {
        let is_avatar = channel.flag(self.mask & AVATAR != 0);
        let (mut length, mut items) = (last.length, last.mask >> 1);
        if channel.flag((self.length, self.mask >> 1) != (length, items)) {
            (length, items) = (channel.number(self.length, 5), channel.number(self.mask >> 1, 0));
        }
        Self { length, mask: items.saturating_mul(2) | u32::from(is_avatar) }
    }

    /// Appends the bytes and the extras of `data`, as this viewer is to have them.
    #[inline(always)]
    pub fn append_rest(self, data: &Data, viewer: ObjectId, values: Values, frame: &mut Vec<u8>) {
        frame.extend_from_slice(data);
        if self.mask > AVATAR {
            append_items(data.extras(), (self.mask, viewer), values, frame);
        }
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

/// Data that has been checked, and is still in its frame. A skimmer builds nothing from it.
pub(super) struct Incoming<'a> {
    bytes: &'a [u8],
    is_avatar: bool,
    items: Option<Items<'a>>,
}

struct Items<'a> {
    parent: Option<ObjectId>,
    values: Option<Listed<'a>>,
    layer: Layer,
    control: Control,
}

impl<'a> Items<'a> {
    fn read(reader: &mut Reader<'a>, mask: u32) -> Result<Self, Problem> {
        if mask & !KNOWN != 0 {
            return Err("an object in a frame has extras of an unknown kind");
        }
        Ok(Self {
            parent: (mask & PARENT != 0).then(|| reader.varint().map(ObjectId)).transpose()?,
            values: (mask & PROPERTIES != 0).then(|| Listed::read(reader)).transpose()?,
            layer: if mask & LAYER != 0 { Layer(reader.varint32()?) } else { Layer::PUBLIC },
            control: if mask & CONTROL != 0 { read_control(reader)? } else { Control::NONE },
        })
    }
}

impl<'a> Incoming<'a> {
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Problem> {
        let number = reader.varint32()?;
        Self::read_rest(
            reader,
            Shape { length: number % (1 << LENGTH_BITS), mask: number >> LENGTH_BITS },
        )
    }

    #[inline(always)]
    pub fn read_rest(
        reader: &mut Reader<'a>,
        Shape { length, mask }: Shape,
    ) -> Result<Self, Problem> {
        if length as usize > MAX_DATA_BYTES {
            return Err("an object in a frame has over 1,024 bytes of data");
        }
        let bytes = reader.take(length as usize)?;
        let items = if mask > AVATAR { Some(Items::read(reader, mask)?) } else { None };
        Ok(Self { bytes, is_avatar: mask & AVATAR != 0, items })
    }

    #[inline(always)]
    pub fn parent(&self) -> Option<ObjectId> {
        self.items.as_ref()?.parent
    }
}

impl From<Incoming<'_>> for Data {
    fn from(Incoming { bytes, is_avatar, items }: Incoming) -> Self {
        let mut extras = Extras { is_avatar, ..Extras::NONE };
        if let Some(Items { parent, values, layer, control }) = items {
            (extras.parent, extras.layer, extras.control) = (parent, layer, control);
            if let Some(values) = values {
                values.apply_to(&mut extras);
            }
        }
        Self::from(bytes).with_extras(extras)
    }
}
