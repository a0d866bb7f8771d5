//! A viewer's set, as the frames of `docs/reference/frames.md` make it.

mod bits;
mod packed;
mod predictor;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};
use foldhash::HashMap;

use self::predictor::Entry;
use crate::wire::{Control, Place, Property, Rotation};
use crate::world::{MAX_DATA_BYTES, MAX_PROPERTY, Properties, State, parse_ratio};

const Z: u8 = 0x04;
const YAW: u8 = 0x08;
const TILT: u8 = 0x10;
const SIZE: u8 = 0x20;
const DATA: u8 = 0x40;
const PROPERTIES: u8 = 0x83;
const RESTATEMENT: u64 = 3;
const SETTINGS: u64 = 3;
const EVENTS: u64 = 7;
const TURNS: u64 = 8;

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

impl Event {
    pub fn is_leave(self) -> bool {
        matches!(self, Self::Leave | Self::Drop)
    }
}

/// A frame's emitted events, each an id and a payload, how many it dropped, and what its turns brought.
#[derive(Default)]
pub struct News {
    pub events: Vec<(u64, Bytes)>,
    pub dropped: u64,
    pub predicted_updates: u64,
}

#[derive(Default)]
pub struct Sight {
    pub set: HashMap<u64, State>,
    /// The settings that frames last spelled out.
    pub threshold: String,
    pub layers: Vec<u32>,
    /// The server's time, as packed frames give it.
    pub time_ms: u64,
    handles: HashMap<u64, u64>,
    lists: HashMap<i64, Vec<Entry>>,
    positions: Vec<Option<u64>>,
}

/// The version of the avatar that a frame is seen from.
pub fn eye_version(frame: &[u8]) -> Result<u64> {
    Ok(Reader(frame).head()?.0)
}

pub fn is_packed(frame: &[u8]) -> bool {
    frame.first() == Some(&0)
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
        (self.threshold, self.layers, self.time_ms) = Default::default();
        self.lists.clear();
        self.handles.clear();
        self.positions = self.ids().into_iter().map(Some).collect();
    }

    /// Applies a frame, and tells of each event. An error means that the frame is malformed.
    pub fn apply(
        &mut self,
        frame: &[u8],
        mut tell: impl FnMut(Event, u64, &State),
    ) -> Result<News> {
        let mut reader = Reader(frame);
        let (_, head) = reader.head()?;
        self.time_ms = self.time_ms.saturating_add(head.map_or(0, |head| head.elapsed_ms));
        ensure!(self.time_ms < 1 << 53, "a time of {} ms", self.time_ms);
        for _ in 0..reader.varint()? {
            let first = reader.varint()?;
            for later in 0..if head.is_some() { reader.varint()? } else { 1 } {
                let id = self.take_position(first + later)?;
                tell(Event::Drop, id, &self.set.remove(&id).context("a drop out of the set")?);
            }
        }
        for _ in 0..reader.varint()? {
            let id = self.handles.remove(&reader.varint()?).context("a leave out of the set")?;
            tell(Event::Leave, id, &self.set.remove(&id).context("a second leave")?);
        }
        for _ in 0..reader.varint()? {
            if let Some((event, id)) = self.rebind(&mut reader)? {
                tell(event, id, &self.set[&id]);
            }
        }
        let mut last = None;
        for _ in 0..reader.varint()? {
            let (handle, id, state) = match head {
                Some(_) => reader.packed_enter(&mut last)?,
                None => (reader.varint()?, reader.varint()?, reader.state_and_data()?),
            };
            self.bind(handle, id)?;
            tell(Event::Enter, id, &state);
            ensure!(self.set.insert(id, state).is_none(), "a second enter of object {id}");
        }
        for _ in 0..reader.varint()? {
            let (id, state) = self.update(&mut reader)?;
            tell(Event::Update, id, state);
        }
        let news = self.read_extensions(reader, &mut tell)?;
        let (least, brought) = (head.map_or(0, |head| head.least_updates), news.predicted_updates);
        ensure!(brought >= least.into(), "its turns bring {brought} updates, and not {least}");
        Ok(news)
    }

    fn rebind(&mut self, reader: &mut Reader) -> Result<Option<(Event, u64)>> {
        let (head, handle) = (reader.varint()?, reader.varint()?);
        let id = if head == RESTATEMENT {
            let id = reader.varint()?;
            ensure!(self.handles.get(&handle) == Some(&id), "{id} is restated as another handle");
            id
        } else {
            let id = self.take_position(head / 4)?;
            self.bind(handle, id)?;
            id
        };
        let held = self.set.get_mut(&id).context("a rebind out of the set")?;
        let held_version = held.version;
        match head % 4 {
            0 => return Ok(None),
            1 => {
                reader.state(held)?;
                undo_zigzag(held, true);
            }
            3 if head != RESTATEMENT => bail!("a carry of 3"),
            _ => *held = reader.state_and_data()?,
        }
        let is_repeat = held.version == held_version && head != RESTATEMENT;
        Ok(Some((if is_repeat { Event::Repeat } else { Event::Update }, id)))
    }

    /// A client would skip an unknown kind. To the audit it means that the documents are behind.
    fn read_extensions(
        &mut self,
        mut reader: Reader,
        tell: &mut impl FnMut(Event, u64, &State),
    ) -> Result<News> {
        let mut news = News::default();
        while !reader.0.is_empty() {
            let (kind, mut body) = (reader.varint()?, Reader(reader.counted()?));
            match kind {
                SETTINGS => {
                    self.threshold = String::from_utf8(body.counted()?.to_vec())?;
                    let is_decimal = parse_ratio(&self.threshold).is_some();
                    ensure!(is_decimal || self.threshold.is_empty(), "a threshold is no decimal");
                    self.layers.clear();
                    while !body.0.is_empty() {
                        self.layers.push(body.small()?);
                    }
                }
                EVENTS => {
                    news.dropped += body.varint()?;
                    while !body.0.is_empty() {
                        news.events.push((body.varint()?, Bytes::copy_from_slice(body.counted()?)));
                    }
                }
                TURNS => news.predicted_updates += self.apply_turns(body.0, tell)?,
                _ => bail!("an extension of kind {kind}, which is not defined"),
            }
        }
        Ok(news)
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
        let (mut flags, mut changed) = (reader.fixed(1)? as u8, Vec::new());
        if flags == PROPERTIES {
            (changed, flags) = (reader.properties()?, reader.fixed(1)? as u8);
        }
        let is_wide = flags & 3 == 3;
        let head = if is_wide { 0 } else { reader.fixed(3)? << 8 | u32::from(flags) };
        let handle = if is_wide { reader.varint()? } else { u64::from(head >> 12) };
        let id = *self.handles.get(&handle).context("an update out of the set")?;
        let state = self.set.get_mut(&id).context("an update after a leave")?;
        if is_wide {
            state.version = reader.varint()?;
            reader.whole_place(flags, &mut state.place)?;
            undo_zigzag(state, flags & Z != 0);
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
            let parent = state.parent;
            reader.data(state)?;
            ensure!(state.parent == parent, "an update changes the parent of {id}");
        }
        if !changed.is_empty() {
            state.properties = state.properties.with(&changed);
        }
        Ok((id, state))
    }
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn fixed(&mut self, bytes: usize) -> Result<u32> {
        Ok(self.0.try_get_uint_le(bytes)? as u32)
    }

    fn varint(&mut self) -> Result<u64> {
        Ok(prost::encoding::decode_varint(&mut self.0)?)
    }

    fn small(&mut self) -> Result<u32> {
        Ok(self.varint()?.try_into()?)
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).context("it ends early")
    }

    fn counted(&mut self) -> Result<&'a [u8]> {
        let length = self.varint()? as usize;
        self.take(length)
    }

    fn data(&mut self, state: &mut State) -> Result<()> {
        let head = self.varint()? as usize;
        self.content(state, head % 2048, head / 2048)
    }

    fn content(&mut self, state: &mut State, length: usize, mask: usize) -> Result<()> {
        ensure!(length <= MAX_DATA_BYTES && mask < 0x20, "{length} bytes of data, and mask {mask}");
        state.data = Bytes::copy_from_slice(self.take(length)?);
        state.is_avatar = mask & 0x01 != 0;
        state.parent = if mask & 0x02 != 0 { self.varint()? } else { 0 };
        let properties = if mask & 0x04 != 0 { self.properties()? } else { Vec::new() };
        state.properties = Properties::default().with(&properties);
        state.layer = if mask & 0x08 != 0 { self.small()? } else { 0 };
        state.control = (mask & 0x10 != 0).then(|| self.control()).transpose()?;
        Ok(())
    }

    fn control(&mut self) -> Result<Control> {
        let (flags, term) = (self.varint()?, self.varint()?);
        let holder = (flags & 0x02 != 0).then(|| self.varint()).transpose()?;
        Ok(Control { holder, is_claimable: flags & 0x01 != 0, term })
    }

    fn properties(&mut self) -> Result<Vec<Property>> {
        let count = self.fixed(1)?;
        let property = |_| {
            let (number, value) = (self.fixed(1)?, Bytes::copy_from_slice(self.counted()?));
            ensure!(number <= MAX_PROPERTY, "property {number}");
            Ok(Property { number, value })
        };
        (0..count).map(property).collect()
    }

    fn state(&mut self, state: &mut State) -> Result<()> {
        state.version = self.varint()?;
        self.whole_place(Z, &mut state.place)?;
        state.size_mm = self.small()?;
        state.rotation =
            Rotation { yaw: self.fixed(2)?, pitch: self.fixed(2)?, roll: self.fixed(2)? };
        Ok(())
    }

    fn state_and_data(&mut self) -> Result<State> {
        let mut state = State::default();
        self.state(&mut state)?;
        self.data(&mut state)?;
        undo_zigzag(&mut state, true);
        Ok(state)
    }

    fn whole_place(&mut self, flags: u8, place: &mut Place) -> Result<()> {
        (place.x, place.y) = (self.small()?, self.small()?);
        if flags & Z != 0 {
            place.z = self.small()?;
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

/// An offset's varints are signed.
fn undo_zigzag(state: &mut State, has_z: bool) {
    if state.parent != 0 {
        let Place { x, y, z } = &mut state.place;
        for number in [x, y].into_iter().chain(has_z.then_some(z)) {
            *number = (*number >> 1) ^ (*number & 1).wrapping_neg();
        }
    }
}

fn nearest(held: u32, low: u32, bits: u32) -> u32 {
    let (held, half) = (i64::from(held), 1 << (bits - 1));
    (held + (i64::from(low) - held + half).rem_euclid(2 * half) - half) as u32
}
