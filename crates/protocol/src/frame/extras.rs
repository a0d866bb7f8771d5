//! An object's extras, which follow its opaque bytes. A mask beside their length says which do.

use meridian_world::{Data, Extras, MAX_DATA_BYTES, ObjectId};

use super::bytes::{Problem, Reader};

/// The mask is above the length, in the same number.
const LENGTH_BITS: u32 = 11;

const AVATAR: u32 = 1;
const PARENT: u32 = 2;
const KNOWN: u32 = AVATAR | PARENT;

/// Data as it is to be written for one client.
#[derive(Clone, Copy)]
pub(super) struct Outgoing<'a> {
    pub bytes: &'a [u8],
    extras: &'a Extras,
    mask: u32,
}

impl<'a> Outgoing<'a> {
    #[inline]
    pub fn new(data: &'a Data, with_extras: bool) -> Self {
        let extras = data.extras();
        let bit = |bit: u32, is_set: bool| if is_set { bit } else { 0 };
        let optional = bit(AVATAR, extras.is_avatar);
        // No client can place an object without knowing its parent.
        let mask = bit(PARENT, extras.parent.is_some()) | bit(optional, with_extras);
        Self { bytes: data, extras, mask }
    }

    /// The number that comes before the bytes.
    #[inline]
    pub fn head(&self) -> u32 {
        self.mask << LENGTH_BITS | self.bytes.len() as u32
    }

    /// Appends what comes after the bytes.
    #[inline]
    pub fn append_extras(&self, frame: &mut Vec<u8>) {
        if self.mask > AVATAR {
            append_items(self.extras, self.mask, frame);
        }
    }
}

/// One item for each bit of the mask that has one, from the lowest bit up.
fn append_items(extras: &Extras, mask: u32, frame: &mut Vec<u8>) {
    if let Some(parent) = extras.parent.filter(|_| mask & PARENT != 0) {
        prost::encoding::encode_varint(parent.0, frame);
    }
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
