//! "Insertions", "The predictor" and "Changes" in `docs/reference/frames.md`, under that page's names.

use std::ops::Range;

use anyhow::{Result, ensure};

use super::bits::{Bits, nearest, next_version, unzigzag, width, wrap};
use crate::world::State;

const X: usize = 0;
const Y: usize = 1;
const Z: usize = 2;
const YAW: usize = 3;
const ANGLES: Range<usize> = YAW..6;
const PARTS: [Range<usize>; 5] = [0..2, 2..3, 3..4, 4..5, 5..6];
const STEERED: i64 = 15;
/// Both begin at age 1.
const NOISE: [i64; 12] = [3, 5, 6, 8, 9, 9, 10, 10, 11, 11, 12, 12];
const GAIN: [i64; 12] = [32, 19, 13, 9, 7, 5, 4, 4, 3, 2, 2, 2];

#[derive(Clone, Copy)]
pub(super) enum Manner {
    Plain,
    Abrupt,
    WithRemark,
}

pub(super) struct Entry {
    handle: i64,
    version: i64,
    size_mm: i64,
    stride: i64,
    age: i64,
    rests: [i64; 5],
    fields: [Field; 6],
}

#[derive(Clone, Copy)]
struct Field {
    value: i64,
    speed: i64,
    lag: i64,
    scale: i64,
    /// In the present change, if it is coded.
    delta: Option<i64>,
}

impl Field {
    fn new(field: usize, value: i64) -> Self {
        let scale = if ANGLES.contains(&field) { 78 } else { 40 };
        Self { value, speed: 0, lag: 0, scale, delta: None }
    }

    fn order(self) -> i64 {
        self.scale >> 3
    }

    fn rescale(&mut self, width: i64, rate: i64) {
        self.scale += ((8 * width.min(15) - self.scale) * rate + 8) >> 4;
    }
}

impl Entry {
    /// Reads the rest of an insertion, whose handle names the object that is `held`.
    pub fn insert(handle: i64, held: &State, bits: &mut Bits) -> Result<Self> {
        let mut entry = Self {
            handle,
            version: held.version as i64,
            size_mm: held.size_mm.into(),
            stride: 1,
            age: 0,
            rests: [0, 1, 1, 2, 2],
            fields: std::array::from_fn(|field| Field::new(field, held.fields()[field])),
        };
        entry.read_state(bits)?;
        if bits.flag()? {
            entry.read_predictor(bits)?;
        }
        Ok(entry)
    }

    pub fn handle(&self) -> i64 {
        self.handle
    }

    /// Gives an object this entry's state, if that is newer.
    pub fn update(&self, object: &mut State) -> bool {
        let is_newer = self.version as u64 > object.version;
        if is_newer {
            (object.version, object.size_mm) = (self.version as u64, self.size_mm as u32);
            object.set_fields(self.fields.map(|it| it.value));
        }
        is_newer
    }

    fn read_state(&mut self, bits: &mut Bits) -> Result<()> {
        self.version = match bits.bits(3)? {
            0 => return Ok(()),
            7 => bits.long(4)?,
            count => next_version(self.version, bits.bits(count)?, count),
        };
        let mut values = self.fields.map(|it| it.value);
        for part in &PARTS[..2] {
            let w = bits.bits(4)?;
            for value in &mut values[part.clone()] {
                *value = match w {
                    0 => *value,
                    15 => bits.bits(32)?,
                    _ => nearest(*value, bits.bits(w + 3)?, w + 3),
                };
            }
        }
        let (has_yaw, has_tilt, has_size) = (bits.flag()?, bits.flag()?, bits.flag()?);
        bits.angles(has_yaw, has_tilt, &mut values)?;
        if has_size {
            self.size_mm = bits.number(10)?;
        }
        self.fields.iter_mut().zip(values).for_each(|(field, value)| field.value = value);
        Ok(())
    }

    fn read_predictor(&mut self, bits: &mut Bits) -> Result<()> {
        self.set_stride(bits.number(2)? + 1)?;
        self.age = bits.bits(4)?;
        ensure!(!matches!(self.age, 13 | 14), "an age is {}", self.age);
        for rest in &mut self.rests {
            *rest = bits.unary(2)?;
        }
        let awake = PARTS.into_iter().zip(self.rests).filter(|(_, rest)| *rest < 2);
        for index in awake.flat_map(|(part, _)| part) {
            let base = self.fields[if index == Y { X } else { index }].scale;
            let field = &mut self.fields[index];
            field.scale = (base + bits.signed(3)?).rem_euclid(128);
            field.speed = bits.signed([8, 8, 3, 6, 6, 6][index])?;
            if self.age != STEERED && (index >= Z || self.age >= 2) {
                field.lag = bits.signed(field.order())?;
            }
        }
        Ok(())
    }

    fn set_stride(&mut self, stride: i64) -> Result<()> {
        ensure!((1..=255).contains(&stride), "a stride is {stride}");
        self.stride = stride;
        Ok(())
    }

    pub fn change(&mut self, manner: Manner, bits: &mut Bits) -> Result<()> {
        let (jolts, wakes, version) = match manner {
            Manner::Plain => (false, false, None),
            Manner::Abrupt => (true, self.age == STEERED, None),
            Manner::WithRemark => self.read_remark(bits)?,
        };
        self.version = version.unwrap_or(self.version + self.stride);
        for (part, rest) in PARTS.into_iter().zip(self.rests) {
            let is_asked = rest == 1 || rest == 2 && wakes;
            let is_coded = rest == 0 || is_asked && bits.flag()?;
            for index in part {
                if is_asked && !is_coded {
                    self.fields[index] = Field::new(index, self.fields[index].value);
                }
                self.fields[index].delta = is_coded.then_some(0);
            }
        }
        match self.age {
            STEERED => self.steered(bits)?,
            _ => self.straight(jolts, bits)?,
        }
        self.rests = PARTS.map(|part| match &self.fields[part] {
            [Field { delta: None, .. }, ..] => 2,
            fields => fields.iter().all(|it| it.delta == Some(0)).into(),
        });
        Ok(())
    }

    /// Returns whether the change jolts, whether it wakes, and any version that it sets.
    fn read_remark(&mut self, bits: &mut Bits) -> Result<(bool, bool, Option<i64>)> {
        let form = bits.unary(2)?;
        if form == 0 || form == 2 && bits.flag()? {
            let k = if self.age == 0 || self.stride > 4 { 4 } else { 0 };
            self.set_stride(self.stride + unzigzag(1 + bits.number(k)?))?;
        }
        let jolts = bits.flag()?;
        if form < 2 {
            return Ok((jolts, form == 1 || jolts && self.age == STEERED, None));
        }
        let wakes = bits.flag()?;
        if bits.flag()? {
            self.age = if self.age == STEERED { 1 } else { STEERED };
            self.fields.iter_mut().for_each(|it| it.lag = 0);
        }
        if bits.flag()? {
            self.size_mm = bits.number(10)?;
        }
        Ok((jolts, wakes, if bits.flag()? { Some(bits.long(4)?) } else { None }))
    }

    fn is_coded(&self, field: usize) -> bool {
        self.fields[field].delta.is_some()
    }

    /// The page's `move`. Returns the delta.
    fn shift(&mut self, field: usize, guess: i64, miss: i64) -> i64 {
        let size = if ANGLES.contains(&field) { 16 } else { 32 };
        let (delta, field) = (wrap(guess + unzigzag(miss), size), &mut self.fields[field]);
        (field.value, field.delta) = (wrap(field.value + delta, size), Some(delta));
        delta
    }

    fn steered(&mut self, bits: &mut Bits) -> Result<()> {
        let even = 1024 * self.stride;
        let mut pace = even;
        if self.is_coded(X) {
            let is_y_fast = self.fields[Y].speed.abs() > self.fields[X].speed.abs();
            let (fast, slow) = if is_y_fast { (Y, X) } else { (X, Y) };
            let speed = self.fields[fast].speed;
            let delta = self.steer(fast, X, even, bits)?;
            if speed.abs() > 32 {
                pace = (4096 * delta / speed).clamp(-65535, 65535);
            }
            self.steer(slow, Y, pace, bits)?;
        }
        for field in Z..ANGLES.end {
            if self.is_coded(field) {
                self.steer(field, field, if field == Z { pace } else { even }, bits)?;
            }
        }
        Ok(())
    }

    fn steer(&mut self, field: usize, by: usize, pace: i64, bits: &mut Bits) -> Result<i64> {
        let miss = bits.number(self.fields[by].order())?;
        let delta = self.shift(field, (self.fields[field].speed * pace + 2048) >> 12, miss);
        self.fields[by].rescale(width(miss), 7);
        let quarters = if ANGLES.contains(&field) { 2 } else { 4 };
        self.fields[field].speed = short(quarters * delta / self.stride);
        Ok(delta)
    }

    /// Reading one field changes no other's, so this needn't be worked out beforehand.
    fn expected(&self, field: usize) -> i64 {
        self.fields[field].speed * self.stride + self.fields[field].lag
    }

    fn guess(&self, field: usize) -> i64 {
        (self.expected(field) + 2) >> 2
    }

    fn straight(&mut self, jolts: bool, bits: &mut Bits) -> Result<()> {
        let starts = self.is_coded(X) && (jolts || self.age == 0);
        let (corners, speeds) =
            (self.age > 0 && self.stride > 1, [X, Y].map(|it| self.fields[it].speed));
        if starts {
            self.start_line(bits)?;
        } else if self.is_coded(X) {
            let age = self.age as usize;
            for field in [X, Y] {
                self.follow(field, NOISE[age - 1], GAIN[age - 1], bits)?;
            }
            self.age = (self.age + 1).min(12);
        }
        for field in Z..ANGLES.end {
            if !self.is_coded(field) {
                continue;
            }
            if field == YAW && starts && bits.flag()? {
                self.leap(bits.bits(16)?, corners.then_some(speeds));
            } else {
                self.follow(field, 9, 1, bits)?;
            }
        }
        Ok(())
    }

    /// At a corner, the speeds of x and y from before the change turn with the yaw.
    fn leap(&mut self, miss: i64, speeds: Option<[i64; 2]>) {
        self.shift(YAW, self.guess(YAW), miss);
        (self.fields[YAW].speed, self.fields[YAW].lag) = (0, 0);
        if let Some([x, y]) = speeds {
            let (sin, cos) = (sine(unzigzag(miss)), sine(unzigzag(miss) + 16384));
            self.fields[X].speed = wrap((x * cos - y * sin + 2048) >> 12, 16);
            self.fields[Y].speed = wrap((x * sin + y * cos + 2048) >> 12, 16);
        }
    }

    fn start_line(&mut self, bits: &mut Bits) -> Result<()> {
        let k = match self.age {
            0 => 6 + width(self.stride),
            _ => width(self.expected(X).abs().max(self.expected(Y).abs()) >> 3).max(9),
        };
        for index in [X, Y] {
            let delta = self.shift(index, self.guess(index), bits.number(k)?);
            let field = &mut self.fields[index];
            (field.speed, field.lag) = (short(4 * delta / self.stride), 0);
            field.scale = (field.scale + if self.age == 1 { 4 } else { 0 }).min(120);
        }
        self.age = 1;
        Ok(())
    }

    fn follow(&mut self, index: usize, noise: i64, gain: i64, bits: &mut Bits) -> Result<()> {
        let (expected, guess) = (self.expected(index), self.guess(index));
        let order = self.fields[index].order();
        let miss = bits.number(order)?;
        let delta = self.shift(index, guess, miss);
        let field = &mut self.fields[index];
        if width(miss) > order + 3 {
            let stops = ANGLES.contains(&index) && self.age == 1;
            (field.speed, field.lag) = (if stops { 0 } else { short(4 * delta / self.stride) }, 0);
        } else {
            let error = 4 * (guess + unzigzag(miss)) - expected;
            let weight = (gain * (4096 / self.stride)) >> 6;
            field.speed = wrap(field.speed + ((weight * error + 2048) >> 12), 16);
            field.lag = wrap((8 - noise * error) >> 4, 16);
        }
        field.rescale(width(miss).min(order + 3), 2);
        Ok(())
    }
}

fn sine(angle: i64) -> i64 {
    let angle = wrap(angle, 16);
    let parabola = (angle * (32768 - angle.abs())) >> 16;
    (parabola * (3200 + ((7 * parabola.abs()) >> 5))) >> 12
}

fn short(value: i64) -> i64 {
    value.clamp(i16::MIN.into(), i16::MAX.into())
}
