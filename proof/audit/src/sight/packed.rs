//! What a packed frame has beyond a plain one: its head, its enters and its turns.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};

use super::bits::{Bits, width};
use super::predictor::Entry;
use super::{Event, Reader, Sight};
use crate::wire::{Place, Rotation};
use crate::world::State;

const CHANGE: i64 = 0;
const UNCHANGED: i64 = 1;
pub const ABRUPT: i64 = 2;
pub const REMARK: i64 = 3;
const INSERTION: i64 = 4;
const REMOVAL: i64 = 5;

/// The rest of a packed frame's head.
#[derive(Clone, Copy)]
pub struct Head {
    pub elapsed_ms: u64,
    pub least_updates: u32,
}

impl Reader<'_> {
    /// Gives the avatar's version, and more if the frame is packed.
    pub(super) fn head(&mut self) -> Result<(u64, Option<Head>)> {
        let Some(rest) = self.0.strip_prefix(&[0]) else { return Ok((self.varint()?, None)) };
        self.0 = rest;
        let eye = self.varint()?;
        Ok((eye, Some(Head { elapsed_ms: self.varint()?, least_updates: self.fixed(2)? })))
    }

    /// Gives the handle, the id and the state.
    pub(super) fn packed_enter(
        &mut self,
        last: &mut Option<([i64; 3], [i64; 2])>,
    ) -> Result<(u64, u64, State)> {
        let (mut state, mut bits) = (State::default(), Bits::new(self.0));
        let (origin, mut shape) = match *last {
            Some(last) => last,
            None => {
                ([bits.number(8)?, bits.number(8)?, bits.number(0)?].map(|it| 4096 * it), [0; 2])
            }
        };
        let avatar = bits.bits(1)?;
        if bits.flag()? {
            shape = [bits.number(5)?, bits.number(0)?];
        }
        *last = Some((origin, shape));
        let (handle, id) = (bits.number(15)? as u64, bits.long(20)?);
        (state.version, state.size_mm) = (bits.long(4)?, bits.number(10)? as u32);
        let k = width(state.size_mm.into()).clamp(8, 18) + 5;
        let (base, orders) =
            if shape[1] % 2 == 0 { (origin, [k, k, 12]) } else { ([0; 3], [10; 3]) };
        let mut axis = |axis: usize| anyhow::Ok((base[axis] + bits.signed(orders[axis])?) as u32);
        state.place = Place { x: axis(0)?, y: axis(1)?, z: axis(2)? };
        let (has_yaw, has_tilt) = (bits.flag()?, bits.flag()?);
        let mut angle = |is_present| anyhow::Ok(bits.bits(if is_present { 16 } else { 0 })? as u32);
        state.rotation =
            Rotation { yaw: angle(has_yaw)?, pitch: angle(has_tilt)?, roll: angle(has_tilt)? };
        self.0 = bits.finish()?;
        self.content(&mut state, shape[0] as usize, (2 * shape[1] + avatar) as usize)?;
        Ok((handle, id, state))
    }
}

impl Sight {
    /// Applies an extension of turns, and counts the updates that they bring.
    pub(super) fn apply_turns(
        &mut self,
        turns: &[u8],
        tell: &mut impl FnMut(Event, u64, &State),
    ) -> Result<u64> {
        let (mut bits, mut updates) = (Bits::new(turns), 0);
        while bits.count_left() >= 8 {
            let (number, empties_it) = (bits.bits(6)?, bits.flag()?);
            self.lists.retain(|&other, _| !(empties_it && other == number));
            let before = self.lists.remove(&number).unwrap_or_default();
            let (list, touched) = self.walk(before.into(), &mut bits)?;
            ensure!(list.len() <= self.set.len(), "list {number} is longer than the set");
            for entry in touched.into_iter().map(|index| &list[index]) {
                let id = self.id_of(entry.handle)?;
                let state = self.set.get_mut(&id).context("a turn after a leave")?;
                if entry.version > state.version {
                    entry.copy_to(state);
                    tell(Event::Update, id, state);
                    updates += 1;
                }
            }
            self.lists.insert(number, list);
        }
        Ok(updates)
    }

    /// Gives the list as the turn leaves it, and where its changed and inserted entries are.
    fn walk(
        &self,
        mut ahead: VecDeque<Entry>,
        bits: &mut Bits,
    ) -> Result<(Vec<Entry>, Vec<usize>)> {
        let (mut passed, mut touched) = (Vec::with_capacity(ahead.len()), Vec::new());
        loop {
            let mut next = || ahead.pop_front().context("a turn walks past its list's end");
            match bits.unary(6)? {
                symbol @ (CHANGE | ABRUPT | REMARK) => {
                    let mut entry = next()?;
                    entry.change(symbol, bits)?;
                    touched.push(passed.len());
                    passed.push(entry);
                }
                UNCHANGED => passed.push(next()?),
                INSERTION => {
                    let handle = bits.number(15)? as u64;
                    let held =
                        self.set.get(&self.id_of(handle)?).context("an insertion too late")?;
                    touched.push(passed.len());
                    passed.push(Entry::insert(handle, held, bits)?);
                }
                REMOVAL => _ = next()?,
                _ => {
                    ensure!(ahead.is_empty(), "a turn stops short of its list's end");
                    return Ok((passed, touched));
                }
            }
        }
    }

    fn id_of(&self, handle: u64) -> Result<u64> {
        self.handles.get(&handle).copied().with_context(|| format!("a turn names handle {handle}"))
    }
}
