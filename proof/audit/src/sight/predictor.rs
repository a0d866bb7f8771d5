//! An entry of a list: "Insertions", "The predictor" and "Changes" in `docs/reference/frames.md`.

use std::ops::Range;

use anyhow::{Result, ensure};

use super::bits::{Bits, unzigzag, width};
use super::nearest;
use super::packed::{ABRUPT, REMARK};
use crate::wire::{Place, Rotation};
use crate::world::State;

const X: usize = 0;
const Y: usize = 1;
const Z: usize = 2;
const YAW: usize = 3;
const PITCH: usize = 4;
const ROLL: usize = 5;
/// The fields of each part.
const PARTS: [Range<usize>; 5] = [X..Z, Z..YAW, YAW..PITCH, PITCH..ROLL, ROLL..6];
const STEERED: usize = 15;
const NOISE: [i64; 13] = [0, 3, 5, 6, 8, 9, 9, 10, 10, 11, 11, 12, 12];
const GAIN: [i64; 13] = [0, 32, 19, 13, 9, 7, 5, 4, 4, 3, 2, 2, 2];

pub struct Entry {
    pub handle: u64,
    pub version: u64,
    size_mm: u32,
    stride: i64,
    age: usize,
    rests: [i64; 5],
    fields: [Field; 6],
}

#[derive(Clone, Copy)]
struct Field {
    is_angle: bool,
    value: u32,
    /// What the last change in which it was coded added to it.
    delta: i64,
    speed: i64,
    lag: i64,
    scale: i64,
}

impl Entry {
    /// Reads the rest of an insertion, after its handle.
    pub fn insert(handle: u64, held: &State, bits: &mut Bits) -> Result<Self> {
        let (Place { x, y, z }, Rotation { yaw, pitch, roll }) = (held.place, held.rotation);
        let values = [x, y, z, yaw, pitch, roll];
        let mut entry = Self {
            handle,
            version: held.version,
            size_mm: held.size_mm,
            stride: 1,
            age: 0,
            rests: [0, 1, 1, 2, 2],
            fields: std::array::from_fn(|index| Field::new(index >= YAW, values[index])),
        };
        entry.read_state(bits)?;
        if bits.flag()? {
            entry.read_predictor(bits)?;
        }
        Ok(entry)
    }

    /// Gives an object its state.
    pub fn copy_to(&self, state: &mut State) {
        let [x, y, z, yaw, pitch, roll] = self.fields.map(|field| field.value);
        (state.version, state.size_mm) = (self.version, self.size_mm);
        (state.place, state.rotation) = (Place { x, y, z }, Rotation { yaw, pitch, roll });
    }

    pub fn change(&mut self, symbol: i64, bits: &mut Bits) -> Result<()> {
        let (jolts, wakes, version) = match symbol {
            REMARK => self.read_remark(bits)?,
            ABRUPT => (true, self.age == STEERED, None),
            _ => (false, false, None),
        };
        self.version = version.unwrap_or(self.version + self.stride as u64);
        let mut coded = [false; 6];
        for (part, rest) in PARTS.into_iter().zip(self.rests) {
            let is_asked = rest == 1 || rest == 2 && wakes;
            let is_coded = if is_asked { bits.flag()? } else { rest == 0 };
            coded[part.clone()].fill(is_coded);
            if is_asked && !is_coded {
                for field in &mut self.fields[part] {
                    *field = Field::new(field.is_angle, field.value);
                }
            }
        }
        if self.age == STEERED {
            self.read_steered(coded, bits)?;
        } else {
            self.read_straight(coded, jolts, bits)?;
        }
        self.rests = PARTS.map(|part| match coded[part.start] {
            false => 2,
            true => self.fields[part].iter().all(|field| field.delta == 0).into(),
        });
        Ok(())
    }

    fn read_state(&mut self, bits: &mut Bits) -> Result<()> {
        match bits.bits(3)? {
            0 => return Ok(()),
            7 => self.version = bits.long(4)?,
            c => self.version += (bits.bits(c)? - self.version as i64).rem_euclid(1 << c) as u64,
        }
        for part in [X..Z, Z..YAW] {
            let w = bits.bits(4)?;
            for field in &mut self.fields[part] {
                field.value = match w {
                    0 => field.value,
                    15 => bits.bits(32)? as u32,
                    _ => nearest(field.value, bits.bits(w + 3)? as u32, w as u32 + 3),
                };
            }
        }
        let (has_yaw, has_tilt, has_size) = (bits.flag()?, bits.flag()?, bits.flag()?);
        for (angle, is_present) in [(YAW, has_yaw), (PITCH, has_tilt), (ROLL, has_tilt)] {
            if is_present {
                self.fields[angle].value = bits.bits(16)? as u32;
            }
        }
        if has_size {
            self.size_mm = bits.number(10)? as u32;
        }
        Ok(())
    }

    fn read_predictor(&mut self, bits: &mut Bits) -> Result<()> {
        self.set_stride(bits.number(2)? + 1)?;
        self.age = bits.bits(4)? as usize;
        ensure!(!matches!(self.age, 13 | 14), "an age of {}", self.age);
        for rest in &mut self.rests {
            *rest = bits.unary(2)?;
        }
        let moving = PARTS.into_iter().zip(self.rests).filter(|&(_, rest)| rest < 2);
        for index in moving.flat_map(|(part, _)| part) {
            let likely = self.fields[if index == Y { X } else { index }].scale;
            let field = &mut self.fields[index];
            field.scale = (likely + bits.signed(3)?).rem_euclid(128);
            field.speed = bits.signed([8, 8, 3, 6, 6, 6][index])?;
            if self.age != STEERED && (index > Y || self.age > 1) {
                field.lag = bits.signed(field.order())?;
            }
        }
        Ok(())
    }

    /// Gives whether it jolts, whether it wakes, and the version if it sets one.
    fn read_remark(&mut self, bits: &mut Bits) -> Result<(bool, bool, Option<u64>)> {
        let form = bits.unary(2)?;
        if form == 0 || form == 2 && bits.flag()? {
            let k = if self.age == 0 || self.stride > 4 { 4 } else { 0 };
            self.set_stride(self.stride + unzigzag(1 + bits.number(k)?))?;
        }
        let jolts = bits.flag()?;
        if form != 2 {
            return Ok((jolts, form == 1 || jolts && self.age == STEERED, None));
        }
        let wakes = bits.flag()?;
        if bits.flag()? {
            self.age = if self.age == STEERED { 1 } else { STEERED };
            for field in &mut self.fields {
                field.lag = 0;
            }
        }
        if bits.flag()? {
            self.size_mm = bits.number(10)? as u32;
        }
        Ok((jolts, wakes, bits.flag()?.then(|| bits.long(4)).transpose()?))
    }

    fn set_stride(&mut self, stride: i64) -> Result<()> {
        ensure!((1..=255).contains(&stride), "a stride of {stride}");
        self.stride = stride;
        Ok(())
    }

    fn read_steered(&mut self, coded: [bool; 6], bits: &mut Bits) -> Result<()> {
        let even = 1024 * self.stride;
        let mut pace = even;
        if coded[X] {
            let is_y_faster = self.fields[Y].speed.abs() > self.fields[X].speed.abs();
            let (fast, slow) = if is_y_faster { (Y, X) } else { (X, Y) };
            let speed = self.fields[fast].speed;
            self.steer(fast, X, even, bits)?;
            if speed.abs() > 32 {
                pace = (4096 * self.fields[fast].delta / speed).clamp(-65535, 65535);
            }
            self.steer(slow, Y, pace, bits)?;
        }
        for index in (Z..=ROLL).filter(|&index| coded[index]) {
            self.steer(index, index, if index == Z { pace } else { even }, bits)?;
        }
        Ok(())
    }

    fn steer(&mut self, index: usize, by: usize, pace: i64, bits: &mut Bits) -> Result<()> {
        let miss = bits.rice(self.fields[by].order(), 3)?;
        self.fields[by].rescale(width(miss), 7);
        let field = &mut self.fields[index];
        field.advance((field.speed * pace + 2048) >> 12, miss);
        field.speed = short(if field.is_angle { 2 } else { 4 } * field.delta / self.stride);
        Ok(())
    }

    fn read_straight(&mut self, coded: [bool; 6], jolts: bool, bits: &mut Bits) -> Result<()> {
        let (age, stride) = (self.age, self.stride);
        let starts = coded[X] && (jolts || age == 0);
        let [x, y, ..] = &mut self.fields;
        let (old_x, old_y) = (x.speed, y.speed);
        if starts {
            let most = x.expected(stride).abs().max(y.expected(stride).abs());
            let k = if age == 0 { 6 + width(stride) } else { width(most >> 3).max(9) };
            for field in [x, y] {
                field.advance_along_line(bits.number(k)?, stride);
                field.restart_line(stride);
                field.scale = (field.scale + if age == 1 { 4 } else { 0 }).min(120);
            }
            self.age = 1;
        } else if coded[X] {
            self.follow(X, NOISE[age], GAIN[age], bits)?;
            self.follow(Y, NOISE[age], GAIN[age], bits)?;
            self.age = (age + 1).min(12);
        }
        for index in (Z..=ROLL).filter(|&index| coded[index]) {
            if index == YAW && starts && bits.flag()? {
                let field = &mut self.fields[YAW];
                let leap = bits.bits(16)?;
                field.advance_along_line(leap, stride);
                (field.speed, field.lag) = (0, 0);
                if age > 0 && stride > 1 {
                    let [s, c] = [0, 16384].map(|more| sine(unzigzag(leap) + more));
                    self.fields[X].speed = (((old_x * c - old_y * s + 2048) >> 12) as i16).into();
                    self.fields[Y].speed = (((old_x * s + old_y * c + 2048) >> 12) as i16).into();
                }
            } else {
                self.follow(index, 9, 1, bits)?;
            }
        }
        Ok(())
    }

    fn follow(&mut self, index: usize, noise: i64, gain: i64, bits: &mut Bits) -> Result<()> {
        let field = &mut self.fields[index];
        let miss = bits.rice(field.order(), 3)?;
        let error = field.advance_along_line(miss, self.stride);
        if !field.is_surprise(miss) {
            field.fit(error, self.stride, noise, gain);
        } else if field.is_angle && self.age == 1 {
            (field.speed, field.lag) = (0, 0);
        } else {
            field.restart_line(self.stride);
        }
        field.rescale(width(miss).min(field.order() + 3), 2);
        Ok(())
    }
}

impl Field {
    fn new(is_angle: bool, value: u32) -> Self {
        Self { is_angle, value, delta: 0, speed: 0, lag: 0, scale: if is_angle { 78 } else { 40 } }
    }

    fn order(&self) -> i64 {
        self.scale >> 3
    }

    fn is_surprise(&self, miss: i64) -> bool {
        width(miss) > self.order() + 3
    }

    /// The document's `move`.
    fn advance(&mut self, guess: i64, miss: i64) {
        let sum = guess + unzigzag(miss);
        self.delta = if self.is_angle { (sum as i16).into() } else { (sum as i32).into() };
        let value = i64::from(self.value) + self.delta;
        self.value = if self.is_angle { (value as u16).into() } else { value as u32 };
    }

    fn expected(&self, stride: i64) -> i64 {
        self.speed * stride + self.lag
    }

    /// Gives the `error` that a fit takes.
    fn advance_along_line(&mut self, miss: i64, stride: i64) -> i64 {
        let expected = self.expected(stride);
        let guess = (expected + 2) >> 2;
        self.advance(guess, miss);
        4 * (guess + unzigzag(miss)) - expected
    }

    fn restart_line(&mut self, stride: i64) {
        (self.speed, self.lag) = (short(4 * self.delta / stride), 0);
    }

    fn fit(&mut self, error: i64, stride: i64, noise: i64, gain: i64) {
        let gained = (((gain * (4096 / stride)) >> 6) * error + 2048) >> 12;
        self.speed = ((self.speed + gained) as i16).into();
        self.lag = (((8 - noise * error) >> 4) as i16).into();
    }

    fn rescale(&mut self, width: i64, rate: i64) {
        self.scale += ((8 * width.min(15) - self.scale) * rate + 8) >> 4;
    }
}

fn sine(angle: i64) -> i64 {
    let a = i64::from(angle as i16);
    let p = (a * (32768 - a.abs())) >> 16;
    (p * (3200 + ((7 * p.abs()) >> 5))) >> 12
}

fn short(number: i64) -> i64 {
    number.clamp(-32768, 32767)
}
