//! A viewer's set, and the frames that change it. This is written from `docs/reference/frames.md` alone.
//!
//! It is stricter than a client need be. It objects to unknown extensions, to padding that isn't zero,
//! and to a packed frame whose turns bring fewer updates than its head says.

mod bits;
mod predictor;
mod reader;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use foldhash::HashMap;

use self::bits::Bits;
use self::predictor::{Entry, Manner};
use self::reader::{EarlierEnters, Reader};
use crate::world::{MAX_DATA_BYTES, State, parse_ratio};

const RESTATEMENT: i64 = 3;
const SETTINGS: i64 = 3;
const EVENTS: i64 = 7;
const TURNS: i64 = 8;
/// With that of a pin.
const MAX_LAYERS: usize = 65;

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

/// What a frame brings besides its changes to the set.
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
    handles: HashMap<i64, u64>,
    positions: HashMap<i64, u64>,
    lists: HashMap<i64, Vec<Entry>>,
}

type Tell<'a> = &'a mut dyn FnMut(Event, u64, &State);

pub fn is_packed(frame: &[u8]) -> bool {
    frame.first() == Some(&0)
}

/// The version of the avatar that a frame is seen from.
pub fn eye_version(frame: &[u8]) -> Result<u64> {
    Reader::new(&frame[is_packed(frame).into()..]).long()
}

impl Sight {
    /// In rising order.
    pub fn ids(&self) -> Vec<u64> {
        let mut ids = Vec::from_iter(self.set.keys().copied());
        ids.sort_unstable();
        ids
    }

    /// No object can be named from now until the next `renumber`.
    pub fn forget_names(&mut self) {
        (self.handles, self.positions, self.lists) = Default::default();
    }

    pub fn renumber(&mut self) {
        let positions = (0..).zip(self.ids()).collect();
        *self = Self { set: std::mem::take(&mut self.set), positions, ..Self::default() };
    }

    /// Applies a frame, and `tell`s of each thing that it does. An error means that it is malformed.
    pub fn apply(
        &mut self,
        frame: &[u8],
        mut tell: impl FnMut(Event, u64, &State),
    ) -> Result<News> {
        let reader = &mut Reader::new(&frame[is_packed(frame).into()..]);
        reader.long()?;
        let mut least_updates = 0;
        if is_packed(frame) {
            reader.long()?;
            least_updates = reader.fixed(2)? as u64;
        }
        for _ in 0..reader.varint()? {
            let first = reader.varint()?;
            let count = if is_packed(frame) { reader.varint()? } else { 1 };
            (first..first + count).try_for_each(|it| self.leave(Event::Drop, it, &mut tell))?;
        }
        for _ in 0..reader.varint()? {
            self.leave(Event::Leave, reader.varint()?, &mut tell)?;
        }
        for _ in 0..reader.varint()? {
            self.rebind(reader, &mut tell)?;
        }
        self.enter_all(reader, is_packed(frame), &mut tell)?;
        for _ in 0..reader.varint()? {
            let head = reader.head()?;
            let (id, state) = self.find(head.handle)?;
            reader.update(head, state)?;
            tell(Event::Update, id, state);
        }
        let news = self.extend(reader, &mut tell)?;
        ensure!(news.predicted_updates >= least_updates, "its head counts too many updates");
        Ok(news)
    }

    fn find(&mut self, handle: i64) -> Result<(u64, &mut State)> {
        let found = self.handles.get(&handle).and_then(|id| Some((*id, self.set.get_mut(id)?)));
        found.with_context(|| format!("handle {handle} is not in the set"))
    }

    fn bind(&mut self, handle: i64, id: u64) -> Result<()> {
        ensure!(self.handles.insert(handle, id).is_none(), "handle {handle} is in use");
        Ok(())
    }

    fn leave(&mut self, event: Event, name: i64, tell: Tell) -> Result<()> {
        let names = if event == Event::Drop { &mut self.positions } else { &mut self.handles };
        let gone = names.remove(&name).and_then(|id| self.set.remove_entry(&id));
        let (id, state) = gone.with_context(|| format!("{event:?} {name} is not in the set"))?;
        tell(event, id, &state);
        Ok(())
    }

    fn rebind(&mut self, reader: &mut Reader, tell: Tell) -> Result<()> {
        let head = reader.varint()?;
        if head == RESTATEMENT {
            let (handle, named, restated) = reader.enter()?;
            let (id, state) = self.find(handle)?;
            ensure!(id == named, "{named} is restated under the handle of {id}");
            *state = restated;
            tell(Event::Update, id, state);
            return Ok(());
        }
        let (position, carry, handle) = (head / 4, head % 4, reader.varint()?);
        ensure!(carry != RESTATEMENT, "a carry is 3");
        let id = self.positions.remove(&position).context("a position is not in the set")?;
        self.bind(handle, id)?;
        if carry != 0 {
            let (_, state) = self.find(handle)?;
            let held = state.version;
            reader.state(state, carry == 2)?;
            tell(if state.version == held { Event::Repeat } else { Event::Update }, id, state);
        }
        Ok(())
    }

    fn enter_all(&mut self, reader: &mut Reader, is_packed: bool, tell: Tell) -> Result<()> {
        let mut earlier = EarlierEnters::default();
        for _ in 0..reader.varint()? {
            let (handle, id, state) =
                if is_packed { reader.packed_enter(&mut earlier)? } else { reader.enter()? };
            ensure!(!self.set.contains_key(&id), "{id} enters while it is in the set");
            self.bind(handle, id)?;
            tell(Event::Enter, id, self.set.entry(id).or_insert(state));
        }
        Ok(())
    }

    fn extend(&mut self, reader: &mut Reader, tell: Tell) -> Result<News> {
        let mut news = News::default();
        while !reader.is_empty() {
            let (kind, body) = (reader.varint()?, reader.counted()?);
            match kind {
                SETTINGS => self.read_settings(Reader::new(body))?,
                EVENTS => news.read_events(Reader::new(body))?,
                TURNS => {
                    let mut bits = Bits::new(body);
                    while bits.left() >= 8 {
                        news.predicted_updates += self.take_turn(&mut bits, tell)?;
                    }
                    bits.finish()?;
                }
                _ => bail!("it has extension {kind}, which is not defined"),
            }
        }
        Ok(news)
    }

    fn read_settings(&mut self, mut reader: Reader) -> Result<()> {
        let text = str::from_utf8(reader.counted()?)?;
        ensure!(text.is_empty() || parse_ratio(text).is_some(), "a threshold is {text:?}");
        (self.threshold, self.layers) = (text.into(), Vec::new());
        while !reader.is_empty() {
            self.layers.push(reader.varint()? as u32);
        }
        ensure!(self.layers.len() <= MAX_LAYERS, "its settings have too many layers");
        Ok(())
    }

    /// Returns how many updates the turn brings.
    fn take_turn(&mut self, bits: &mut Bits, tell: Tell) -> Result<u64> {
        let (number, empties) = (bits.bits(6)?, bits.flag()?);
        let old = self.lists.remove(&number).filter(|_| !empties).unwrap_or_default();
        let walked = self.walk(old, bits)?;
        ensure!(walked.len() <= self.set.len(), "list {number} is longer than the set");
        let mut updates = 0;
        for (entry, _) in walked.iter().filter(|(_, is_touched)| *is_touched) {
            let (id, state) = self.find(entry.handle())?;
            if entry.update(state) {
                tell(Event::Update, id, state);
                updates += 1;
            }
        }
        self.lists.insert(number, walked.into_iter().map(|(entry, _)| entry).collect());
        Ok(updates)
    }

    /// Returns the new list. Each entry has whether it was changed or inserted.
    fn walk(&mut self, list: Vec<Entry>, bits: &mut Bits) -> Result<Vec<(Entry, bool)>> {
        let (mut walked, mut ahead) = (Vec::with_capacity(list.len()), list.into_iter());
        loop {
            let mut next = || ahead.next().context("a turn walks past its list's end");
            let mut change = |manner, bits: &mut Bits| {
                let mut entry = next()?;
                entry.change(manner, bits).map(|()| (entry, true))
            };
            match bits.unary(6)? {
                0 => walked.push(change(Manner::Plain, bits)?),
                1 => walked.push((next()?, false)),
                2 => walked.push(change(Manner::Abrupt, bits)?),
                3 => walked.push(change(Manner::WithRemark, bits)?),
                4 => {
                    let handle = bits.number(15)?;
                    walked.push((Entry::insert(handle, self.find(handle)?.1, bits)?, true));
                }
                5 => _ = next()?,
                _ => break,
            }
        }
        ensure!(ahead.next().is_none(), "a turn stops short of its list's end");
        Ok(walked)
    }
}

impl News {
    fn read_events(&mut self, mut reader: Reader) -> Result<()> {
        self.dropped += reader.varint()? as u64;
        while !reader.is_empty() {
            let (id, payload) = (reader.long()?, reader.counted()?);
            ensure!(payload.len() <= MAX_DATA_BYTES, "an event is too long");
            self.events.push((id, Bytes::copy_from_slice(payload)));
        }
        Ok(())
    }
}
