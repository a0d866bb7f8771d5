//! A viewer's set, as the frames of `docs/frames.md` make it.

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};
use foldhash::HashMap;

use crate::wire::{Place, Rotation};
use crate::world::{MAX_DATA_BYTES, State};

const Z: u8 = 0x04;
const YAW: u8 = 0x08;
const TILT: u8 = 0x10;
const SIZE: u8 = 0x20;
const DATA: u8 = 0x40;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Enter,
    Update,
    Leave,
    /// A leave of something that the viewer brought from another view.
    Drop,
    /// A rebind that repeats the version held. It is no update, but its state must be right.
    Repeat,
}

#[derive(Default)]
pub struct Sight {
    pub set: HashMap<u64, State>,
    handles: HashMap<u64, u64>,
    positions: Vec<Option<u64>>,
}

/// The version of the avatar that a frame is seen from.
pub fn eye_version(frame: &[u8]) -> Result<u64> {
    Reader(frame).varint()
}

impl Sight {
    /// The ids of the set, in rising order.
    pub fn ids(&self) -> Vec<u64> {
        let mut ids: Vec<_> = self.set.keys().copied().collect();
        ids.sort_unstable();
        ids
    }

    /// Forgets all handles and positions.
    pub fn forget_names(&mut self) {
        self.handles.clear();
        self.positions.clear();
    }

    /// Starts a new view.
    pub fn renumber(&mut self) {
        self.handles.clear();
        self.positions = self.ids().into_iter().map(Some).collect();
    }

    /// Applies a frame, and tells of each event. An error means that the frame is malformed.
    pub fn apply(&mut self, frame: &[u8], mut tell: impl FnMut(Event, u64, &State)) -> Result<()> {
        let mut reader = Reader(frame);
        reader.varint()?;
        for _ in 0..reader.varint()? {
            let id = self.take_position(reader.varint()?)?;
            tell(Event::Drop, id, &self.set.remove(&id).context("a drop out of the set")?);
        }
        for _ in 0..reader.varint()? {
            let id = self.handles.remove(&reader.varint()?).context("a leave out of the set")?;
            tell(Event::Leave, id, &self.set.remove(&id).context("a second leave")?);
        }
        for _ in 0..reader.varint()? {
            let head = reader.varint()?;
            let id = self.take_position(head / 4)?;
            self.bind(reader.varint()?, id)?;
            let held = self.set.get_mut(&id).context("a rebind out of the set")?;
            let held_version = held.version;
            match head % 4 {
                0 => continue,
                1 => *held = State { data: held.data.clone(), ..reader.state()? },
                2 => *held = reader.state_and_data()?,
                _ => bail!("a carry of 3"),
            }
            tell(
                if held.version == held_version { Event::Repeat } else { Event::Update },
                id,
                held,
            );
        }
        for _ in 0..reader.varint()? {
            let (handle, id, state) =
                (reader.varint()?, reader.varint()?, reader.state_and_data()?);
            self.bind(handle, id)?;
            tell(Event::Enter, id, &state);
            ensure!(self.set.insert(id, state).is_none(), "a second enter of object {id}");
        }
        for _ in 0..reader.varint()? {
            let (id, state) = self.update(&mut reader)?;
            tell(Event::Update, id, state);
        }
        ensure!(reader.0.is_empty(), "bytes after the last section, but no extension is defined");
        Ok(())
    }

    fn take_position(&mut self, position: u64) -> Result<u64> {
        let held = self.positions.get_mut(position as usize).and_then(Option::take);
        held.with_context(|| format!("position {position} is not held"))
    }

    fn bind(&mut self, handle: u64, id: u64) -> Result<()> {
        ensure!(self.handles.insert(handle, id).is_none(), "handle {handle} is in use");
        Ok(())
    }

    fn update(&mut self, reader: &mut Reader) -> Result<(u64, &State)> {
        let flags = reader.fixed(1)? as u8;
        let is_wide = flags & 3 == 3;
        let head = if is_wide { 0 } else { reader.fixed(3)? << 8 | u32::from(flags) };
        let handle = if is_wide { reader.varint()? } else { u64::from(head >> 12) };
        let id = *self.handles.get(&handle).context("an update out of the set")?;
        let state = self.set.get_mut(&id).context("an update after a leave")?;
        if is_wide {
            state.version = reader.varint()?;
            reader.whole_place(flags, &mut state.place)?;
        } else {
            state.version += u64::from(head >> 6).wrapping_sub(state.version) % 64;
            reader.brief_place(flags, &mut state.place)?;
        }
        if flags & YAW != 0 {
            state.rotation.yaw = reader.fixed(2)?;
        }
        if flags & TILT != 0 {
            (state.rotation.pitch, state.rotation.roll) = (reader.fixed(2)?, reader.fixed(2)?);
        }
        if flags & SIZE != 0 {
            state.size_mm = reader.fixed(3)?;
        }
        if is_wide && flags & DATA != 0 {
            state.data = reader.data()?;
        }
        Ok((id, state))
    }
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn fixed(&mut self, bytes: usize) -> Result<u32> {
        Ok(self.0.try_get_uint_le(bytes)? as u32)
    }

    fn varint(&mut self) -> Result<u64> {
        Ok(prost::encoding::decode_varint(&mut self.0)?)
    }

    fn length_mm(&mut self) -> Result<u32> {
        Ok(self.varint()?.try_into()?)
    }

    fn data(&mut self) -> Result<Bytes> {
        let length = self.varint()? as usize;
        ensure!(length <= MAX_DATA_BYTES, "{length} bytes of data");
        Ok(Bytes::copy_from_slice(self.0.split_off(..length).context("it ends early")?))
    }

    fn state(&mut self) -> Result<State> {
        Ok(State {
            version: self.varint()?,
            place: Place { x: self.length_mm()?, y: self.length_mm()?, z: self.length_mm()? },
            size_mm: self.length_mm()?,
            rotation: Rotation { yaw: self.fixed(2)?, pitch: self.fixed(2)?, roll: self.fixed(2)? },
            data: Bytes::new(),
        })
    }

    fn state_and_data(&mut self) -> Result<State> {
        let state = self.state()?;
        Ok(State { data: self.data()?, ..state })
    }

    fn whole_place(&mut self, flags: u8, place: &mut Place) -> Result<()> {
        (place.x, place.y) = (self.length_mm()?, self.length_mm()?);
        if flags & Z != 0 {
            place.z = self.length_mm()?;
        }
        Ok(())
    }

    fn brief_place(&mut self, flags: u8, place: &mut Place) -> Result<()> {
        if flags & 3 != 0 {
            let bits = if flags & 3 == 1 { 12 } else { 16 };
            let both = self.fixed(bits as usize / 4)?;
            place.x = nearest(place.x, both, bits);
            place.y = nearest(place.y, both >> bits, bits);
        }
        if flags & Z != 0 {
            place.z = nearest(place.z, self.fixed(2)?, 16);
        }
        Ok(())
    }
}

fn nearest(held: u32, low: u32, bits: u32) -> u32 {
    let (held, half) = (i64::from(held), 1 << (bits - 1));
    (held + (i64::from(low) - held + half).rem_euclid(2 * half) - half) as u32
}
