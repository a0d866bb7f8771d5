//! "Numbers", "Extras", "Updates" and "Packed enters" in `docs/reference/frames.md`.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;

use super::bits::{Bits, nearest, next_version, unzigzag, width};
use crate::wire::{Control, Property};
use crate::world::{MAX_DATA_BYTES, MAX_PROPERTY, Properties, SLOTS, State};

const WIDE: i64 = 3;
const PROPERTIES_FOLLOW: u8 = 0x83;
const GARMENTS: Range<u32> = MAX_PROPERTY + 1..MAX_PROPERTY + 1 + SLOTS;
const NUMBERS_IN_A_GARMENT: usize = 7;
const UNACKNOWLEDGED_MOVE: u32 = 127;
const ORIGIN_UNIT_MM: i64 = 4096;

pub(super) struct Reader<'a>(&'a [u8]);

/// What a packed enter takes over from those before it in its frame.
#[derive(Default)]
pub(super) struct EarlierEnters {
    origin: Option<[i64; 3]>,
    length: i64,
    items: i64,
}

/// An update, up to its handle.
pub(super) struct Head {
    pub handle: i64,
    flags: i64,
    properties: Vec<Property>,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn take(&mut self, length: i64) -> Result<&'a [u8]> {
        self.0.split_off(..length as usize).context("it ends early")
    }

    pub fn fixed(&mut self, length: i64) -> Result<i64> {
        Ok(self.take(length)?.iter().rfold(0, |high, &byte| high << 8 | i64::from(byte)))
    }

    /// An id, a version or a time.
    pub fn long(&mut self) -> Result<u64> {
        let value = prost::encoding::decode_varint(&mut self.0)?;
        ensure!(value < 1 << 53, "a varint has over 53 bits");
        Ok(value)
    }

    pub fn varint(&mut self) -> Result<i64> {
        Ok(u32::try_from(self.long()?).context("a varint has over 32 bits")?.into())
    }

    pub fn counted(&mut self) -> Result<&'a [u8]> {
        let length = self.varint()?;
        self.take(length)
    }

    /// Reads a `state` into one that has the data from before, and then a `data` if it `has_data`.
    pub fn state(&mut self, state: &mut State, has_data: bool) -> Result<()> {
        state.version = self.long()?;
        let place = [self.varint()?, self.varint()?, self.varint()?];
        state.size_mm = self.varint()? as u32;
        let [yaw, pitch, roll] = [self.fixed(2)?, self.fixed(2)?, self.fixed(2)?];
        if has_data {
            self.data(state)?;
        }
        let [x, y, z] = place.map(|it| coordinate(it, state));
        state.set_fields([x, y, z, yaw, pitch, roll]);
        Ok(())
    }

    /// Returns the handle and the id too.
    pub fn enter(&mut self) -> Result<(i64, u64, State)> {
        let (handle, id, mut state) = (self.varint()?, self.long()?, State::default());
        self.state(&mut state, true)?;
        Ok((handle, id, state))
    }

    pub fn packed_enter(&mut self, earlier: &mut EarlierEnters) -> Result<(i64, u64, State)> {
        let (mut bits, mut state) = (Bits::new(self.0), State::default());
        let origin = match earlier.origin {
            Some(origin) => origin,
            None => *earlier.origin.insert([bits.number(8)?, bits.number(8)?, bits.number(0)?]),
        };
        let avatar = bits.bits(1)?;
        if bits.flag()? {
            (earlier.length, earlier.items) = (bits.number(5)?, bits.number(0)?);
        }
        let (handle, id) = (bits.number(15)?, bits.long(20)? as u64);
        (state.version, state.size_mm) = (bits.long(4)? as u64, bits.number(10)? as u32);
        let (k, mut fields) = (width(state.size_mm.into()).clamp(8, 18) + 5, [0; 6]);
        for (axis, k) in [k, k, 12].into_iter().enumerate() {
            fields[axis] = match earlier.items % 2 {
                0 => origin[axis] * ORIGIN_UNIT_MM + bits.signed(k)?,
                _ => bits.signed(10)?,
            };
        }
        let (has_yaw, has_tilt) = (bits.flag()?, bits.flag()?);
        bits.angles(has_yaw, has_tilt, &mut fields)?;
        state.set_fields(fields);
        self.0 = bits.finish()?;
        self.bytes_and_extras(earlier.length, 2 * earlier.items + avatar, &mut state)?;
        Ok((handle, id, state))
    }

    fn data(&mut self, state: &mut State) -> Result<()> {
        let both = self.varint()?;
        self.bytes_and_extras(both % 2048, both / 2048, state)
    }

    fn bytes_and_extras(&mut self, length: i64, mask: i64, state: &mut State) -> Result<()> {
        ensure!(length as usize <= MAX_DATA_BYTES, "a data is too long");
        ensure!(mask < 0x20, "a mask is {mask:#x}");
        state.data = Bytes::copy_from_slice(self.take(length)?);
        state.is_avatar = mask & 0x01 != 0;
        state.parent = if mask & 0x02 != 0 { self.long()? } else { 0 };
        (state.properties, state.outfit) = (Properties::default(), Properties::default());
        if mask & 0x04 != 0 {
            set_properties(state, self.properties()?);
        }
        state.layer = if mask & 0x08 != 0 { self.varint()? as u32 } else { 0 };
        state.control = if mask & 0x10 != 0 { Some(self.control()?) } else { None };
        Ok(())
    }

    fn control(&mut self) -> Result<Control> {
        let (flags, term) = (self.varint()?, self.long()?);
        let holder = if flags & 0x02 != 0 { Some(self.long()?) } else { None };
        Ok(Control { holder, is_claimable: flags & 0x01 != 0, term })
    }

    fn properties(&mut self) -> Result<Vec<Property>> {
        let count = self.fixed(1)?;
        let read = |_| {
            let number = self.fixed(1)? as u32;
            let is_known = number < GARMENTS.end || number == UNACKNOWLEDGED_MOVE;
            ensure!(is_known, "a property has the number {number}");
            let value = self.counted()?;
            if GARMENTS.contains(&number) && !value.is_empty() {
                let mut garment = Reader::new(value);
                (0..NUMBERS_IN_A_GARMENT).try_for_each(|_| garment.varint().map(drop))?;
            }
            Ok(Property { number, value: Bytes::copy_from_slice(value) })
        };
        (0..count).map(read).collect()
    }

    pub fn head(&mut self) -> Result<Head> {
        let mut properties = Vec::new();
        if let Some(rest) = self.0.strip_prefix(&[PROPERTIES_FOLLOW]) {
            self.0 = rest;
            properties = self.properties()?;
        }
        let mut flags = self.fixed(1)?;
        if flags & 0x03 == WIDE {
            ensure!(flags & 0x80 == 0, "an update begins with {flags:#x}");
            return Ok(Head { handle: self.varint()?, flags, properties });
        }
        flags |= self.fixed(3)? << 8;
        Ok(Head { handle: flags >> 12, flags, properties })
    }

    /// Reads the rest of an update into its object's `state`.
    pub fn update(
        &mut self,
        Head { flags, properties, .. }: Head,
        state: &mut State,
    ) -> Result<()> {
        let (form, has_z, mut fields) = (flags & 0x03, flags & 0x04 != 0, state.fields());
        if form == WIDE {
            state.version = self.long()?;
            for field in &mut fields[..2 + usize::from(has_z)] {
                *field = coordinate(self.varint()?, state);
            }
        } else {
            state.version = next_version(state.version as i64, flags >> 6, 6) as u64;
            if form != 0 {
                let (both, bits) = (self.fixed(2 + form)?, 8 + 4 * form);
                fields[0] = nearest(fields[0], both, bits);
                fields[1] = nearest(fields[1], both >> bits, bits);
            }
            if has_z {
                fields[2] = nearest(fields[2], self.fixed(2)?, 16);
            }
        }
        for (angle, flag) in fields[3..].iter_mut().zip([0x08, 0x10, 0x10]) {
            if flags & flag != 0 {
                *angle = self.fixed(2)?;
            }
        }
        state.set_fields(fields);
        if flags & 0x20 != 0 {
            state.size_mm = self.fixed(3)? as u32;
        }
        if form == WIDE && flags & 0x40 != 0 {
            let parent = state.parent;
            self.data(state)?;
            ensure!(state.parent == parent, "an update changes a parent");
        }
        set_properties(state, properties);
        Ok(())
    }
}

fn coordinate(varint: i64, state: &State) -> i64 {
    if state.parent == 0 { varint } else { unzigzag(varint) }
}

fn set_properties(state: &mut State, all: Vec<Property>) {
    let is_garment = |it: &Property| GARMENTS.contains(&it.number);
    let (mut garments, others): (Vec<_>, Vec<_>) = all.into_iter().partition(is_garment);
    garments.iter_mut().for_each(|it| it.number -= GARMENTS.start);
    (state.properties, state.outfit) =
        (state.properties.with(&others), state.outfit.with(&garments));
}
