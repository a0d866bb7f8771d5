//! The numbers and groups of numbers that frames are made of.

use meridian_world::{Object, Place, Pose, Rotation, Version};

/// What is wrong with a frame. It becomes a [`crate::Malformed`] off the hot path.
pub(super) type Problem = &'static str;

const CUT_SHORT: Problem = "a frame ends in mid-record";

/// An object's place as its varints have it. An offset's signs go to the lowest bits, as in Protobuf.
#[inline(always)]
pub(super) fn written_place(object: &Object) -> Place {
    let Place { x, y, z } = object.pose.place;
    let zigzag = |it: u32| it << 1 ^ (it.cast_signed() >> 31).cast_unsigned();
    match object.data.parent() {
        None => object.pose.place,
        Some(_) => Place::new(zigzag(x), zigzag(y), zigzag(z)),
    }
}

/// Undoes [`written_place`].
#[inline(always)]
pub(super) fn read_place(written: Place, has_parent: bool) -> Place {
    let [x, y, z] = [written.x, written.y, written.z].map(|it| it >> 1 ^ (it & 1).wrapping_neg());
    if has_parent { Place::new(x, y, z) } else { written }
}

/// The part of a frame that has yet to be read.
pub(super) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Problem> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(CUT_SHORT)?;
        self.0 = rest;
        Ok(*bytes)
    }

    #[inline]
    pub fn u8(&mut self) -> Result<u8, Problem> {
        self.array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn u16(&mut self) -> Result<u16, Problem> {
        self.array().map(u16::from_le_bytes)
    }

    #[inline]
    pub fn u24(&mut self) -> Result<u32, Problem> {
        self.array().map(|[low, middle, high]| u32::from_le_bytes([low, middle, high, 0]))
    }

    /// With no loop for the usual numbers, since the processor would often guess its end wrong.
    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Problem> {
        let word = self.0.first_chunk().map_or(u32::MAX, |&it| u32::from_le_bytes(it));
        let ends = !word & 0x8080_8080;
        if ends == 0 {
            return self.long_varint();
        }
        self.0 = &self.0[ends.trailing_zeros() as usize / 8 + 1..];
        Ok(gather(word & (ends ^ (ends - 1))).into())
    }

    #[inline(never)]
    fn long_varint(&mut self) -> Result<u64, Problem> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.u8()?;
            value |= u64::from(byte & 0x7F) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err("a varint in a frame is over ten bytes long")
    }

    #[inline(always)]
    pub fn varint32(&mut self) -> Result<u32, Problem> {
        u32::try_from(self.varint()?).map_err(|_| "a number in a frame is over 32 bits")
    }

    #[inline(always)]
    pub fn state(&mut self) -> Result<(Version, Pose), Problem> {
        let version = Version(self.varint()?);
        let place = Place::new(self.varint32()?, self.varint32()?, self.varint32()?);
        let size_mm = self.varint32()?;
        let rotation = Rotation { yaw: self.u16()?, pitch: self.u16()?, roll: self.u16()? };
        Ok((version, Pose { place, size_mm, rotation }))
    }

    #[inline]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Problem> {
        self.0.split_off(..length).ok_or(CUT_SHORT)
    }

    /// The next extension's kind and content.
    pub fn extension(&mut self) -> Result<(u32, &'a [u8]), Problem> {
        let (kind, length) = (self.varint32()?, self.varint32()?);
        Ok((kind, self.take(length as usize)?))
    }
}

/// Somewhere to put one record's numbers.
pub(super) trait Pack {
    /// Adds the low `length` bytes of `value`, which are at most four.
    fn fixed(&mut self, value: impl Into<u32>, length: usize);

    #[inline(always)]
    fn varint(&mut self, value: impl Into<u64>) {
        let mut value = value.into();
        while value >= 0x80 {
            self.fixed(value as u8 | 0x80, 1);
            value >>= 7;
        }
        self.fixed(value as u8, 1);
    }
}

/// The first sixteen bytes of a record, and its whole length.
///
/// It lives in registers: reading back bytes just written to memory would wait for every earlier
/// write, and those miss the cache.
#[derive(Default)]
pub(super) struct Short {
    pub bytes: u128,
    pub length: usize,
}

impl Pack for Short {
    #[inline(always)]
    fn fixed(&mut self, value: impl Into<u32>, length: usize) {
        let value = u64::from(value.into()) & ((1 << (8 * length)) - 1);
        self.bytes |= u128::from(value).unbounded_shl(8 * self.length as u32);
        self.length += length;
    }
}

/// Any record, packed where it is to go.
pub(super) struct Packer<'a> {
    bytes: &'a mut [u8; RECORD_ROOM],
    length: usize,
}

/// An object's state as a rebind has it, encoded once for many viewers. Its last byte is its length.
#[derive(Clone, Copy, Debug)]
pub struct State(pub [u64; 3]);

impl State {
    const BYTES: usize = size_of::<Self>();

    /// That of an object, unless it is one of the rare ones that don't fit.
    #[inline(always)]
    pub fn of(object: &Object) -> Option<Self> {
        let mut bytes = [0; RECORD_ROOM];
        let mut packer = Packer { bytes: &mut bytes, length: 0 };
        packer.state(object);
        let length = packer.length;
        bytes[Self::BYTES - 1] = length as u8;
        let words = std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
        (length < Self::BYTES).then_some(Self(words))
    }
}

/// The longest record without its data is an enter of 53 bytes.
pub(super) const RECORD_ROOM: usize = 64;

impl Pack for Packer<'_> {
    #[inline(always)]
    fn fixed(&mut self, value: impl Into<u32>, length: usize) {
        self.bytes[self.length..][..4].copy_from_slice(&value.into().to_le_bytes());
        self.length += length;
    }

    /// With no loop for the usual numbers, since the processor would often guess its end wrong.
    #[inline(always)]
    fn varint(&mut self, value: impl Into<u64>) {
        let mut value = value.into();
        while value >> 28 != 0 {
            self.fixed(spread(value as u32 & 0x0FFF_FFFF) | 0x8080_8080, 4);
            value >>= 28;
        }
        let bytes = spread(value as u32);
        let last = (bytes | 1).ilog2() as usize / 8;
        self.fixed(bytes | [0, 0x80, 0x8080, 0x80_8080][last], last + 1);
    }
}

/// Puts 28 bits in four bytes, seven in each. To add bits to themselves moves them up by one.
#[inline(always)]
fn spread(bits: u32) -> u32 {
    [0x7F, 0x7FFF, 0x7F_FFFF].into_iter().fold(bits, |bits, low: u32| bits + (bits & !low))
}

/// Undoes that, whatever each byte's top bit is.
#[inline(always)]
fn gather(bytes: u32) -> u32 {
    let pairs = bytes & 0x007F_007F | (bytes & 0x7F00_7F00) >> 1;
    pairs & 0x3FFF | (pairs & 0x3FFF_0000) >> 2
}

impl Packer<'_> {
    /// Appends the record that `pack` makes to `frame`.
    #[inline(always)]
    pub fn append(frame: &mut Vec<u8>, pack: impl FnOnce(&mut Packer)) {
        let start = frame.len();
        frame.extend_from_slice(&[0; RECORD_ROOM]);
        let bytes = frame.last_chunk_mut().expect("it has just grown by so much");
        let mut packer = Packer { bytes, length: 0 };
        pack(&mut packer);
        let end = start + packer.length;
        frame.truncate(end);
    }

    /// With no branch, since no processor could guess which objects have moved.
    #[inline(always)]
    pub fn keep_if(&mut self, is_wanted: bool, pack: impl FnOnce(&mut Self)) {
        let before = self.length;
        pack(self);
        self.length = std::hint::select_unpredictable(is_wanted, self.length, before);
    }

    #[inline(always)]
    pub fn copy(&mut self, State(words): &State) {
        let room = self.bytes[self.length..][..State::BYTES].as_chunks_mut().0;
        room.iter_mut().zip(words).for_each(|(room, word)| *room = word.to_le_bytes());
        self.length += usize::from(words[words.len() - 1].to_be_bytes()[0]);
    }

    #[inline(always)]
    pub fn state(&mut self, object: &Object) {
        let (Pose { size_mm, rotation, .. }, place) = (object.pose, written_place(object));
        self.varint(object.version.0);
        for length_mm in [place.x, place.y, place.z, size_mm] {
            self.varint(length_mm);
        }
        for angle in [rotation.yaw, rotation.pitch, rotation.roll] {
            self.fixed(angle, 2);
        }
    }
}
