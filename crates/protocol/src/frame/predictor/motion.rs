//! Guesses how six fields will change, codes the misses, and learns from them.
//!
//! There are two styles. *Straight* motion is a line with noise on it, so its guesses average many
//! changes, until a *jolt* starts a new line. *Steered* motion bends all the time, so only its last
//! change counts. Speeds and lags are in quarters of a field's unit.

use crate::frame::{
    bits::{Channel, unzigzag, width, zigzag},
    bytes::Problem,
};

const X: usize = 0;
const Y: usize = 1;
const Z: usize = 2;
const YAW: usize = 3;
const PITCH: usize = 4;
const ROLL: usize = 5;

/// Each field's bit in a mask. The fields x and y rest and move together.
const PARTS: [u8; 6] = [1, 1, 2, 4, 8, 16];
const ALL_PARTS: u8 = 31;
const FIRST_SCALES: [u8; 6] = [40, 40, 40, 80, 80, 80];
const MOST_ORDER: u32 = 15;

/// For x and y, by the line's age from 1: the sixteenths of an error that are put down to noise, and
/// the sixty-fourths that go into the speed. They fit a line by least squares.
const LINE_GAINS: [(i32, i32); 12] = [
    (3, 32),
    (5, 19),
    (6, 13),
    (8, 9),
    (9, 7),
    (9, 5),
    (10, 4),
    (10, 4),
    (11, 3),
    (11, 2),
    (12, 2),
    (12, 2),
];
/// The same for the other fields, which are seldom on a slope.
const LEVEL_GAINS: (i32, i32) = (11, 1);

/// In place of a line's age: no change has been seen, or the motion is steered.
const UNSEEN: u8 = 0;
const STEERED: u8 = 15;

/// The order of a first change of x, and of the yaw at a jolt.
const UNSEEN_ORDER: u32 = 10;
const JOLTED_YAW_ORDER: u32 = 14;
/// A miss with so many more bits than its order is a surprise.
const SURPRISE_BITS: u32 = 3;
/// At a lower speed, the faster axis says little of the time that has passed.
const LEAST_PACING_SPEED: i32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Motion {
    /// Each field's change for a version.
    speeds: [i16; 6],
    /// Where the line is, less the last value.
    lags: [i16; 6],
    /// Eight times the usual width of a miss. When steered, the first is the faster axis's.
    scales: [u8; 6],
    /// The parts that were still in the last change. A bit in the next says whether they move.
    resting: u8,
    /// Those of them that were still in the one before too. They take no bits at all.
    quiet: u8,
    /// How many changes the line has had, up to the last of its gains.
    age: u8,
    /// How many versions a change spans.
    stride: u8,
}

/// One change as both ends know it.
#[derive(Default)]
pub(super) struct Crossed {
    pub deltas: [i32; 6],
    /// They are 0 for a surprise.
    pub misses: [i32; 6],
}

/// What the fields of one change have in common.
struct Change<'a, C> {
    channel: &'a mut C,
    /// Only a sender has them.
    deltas: &'a [i32; 6],
    stride: i32,
    crossed: Crossed,
}

impl<C: Channel> Change<'_, C> {
    /// Codes one field's miss, and returns that as it was coded.
    #[inline(always)]
    fn miss(&mut self, field: usize, guess: i32, order: u32, steps: u32) -> u32 {
        let wrap = |it: i32| if field >= YAW { i32::from(it as i16) } else { it };
        let miss = wrap(self.deltas[field].wrapping_sub(guess));
        let coded = self.channel.rice(zigzag(miss), order, steps);
        self.crossed.misses[field] = unzigzag(coded);
        self.crossed.deltas[field] = wrap(guess.wrapping_add(unzigzag(coded)));
        coded
    }

    /// Rounds toward zero.
    #[inline(always)]
    fn for_a_version(&self, amount: i32) -> i32 {
        if self.stride == 1 { amount } else { amount / self.stride }
    }

    /// The speed of this change alone, in `parts` to a unit.
    #[inline(always)]
    fn speed(&self, field: usize, parts: i32) -> i16 {
        short(self.for_a_version(self.crossed.deltas[field].saturating_mul(parts)))
    }
}

#[inline(always)]
fn short(value: i32) -> i16 {
    value.clamp(i16::MIN.into(), i16::MAX.into()) as i16
}

#[inline(always)]
fn whole(quarters: i32) -> i32 {
    (quarters + 2) >> 2
}

#[inline(always)]
fn moving_parts(deltas: &[i32; 6]) -> u8 {
    (X..=ROLL).fold(0, |parts, field| parts | (u8::from(deltas[field] != 0) * PARTS[field]))
}

impl Motion {
    pub const UNKNOWN: Self = Self {
        speeds: [0; 6],
        lags: [0; 6],
        scales: FIRST_SCALES,
        resting: ALL_PARTS & !PARTS[X],
        quiet: PARTS[PITCH] | PARTS[ROLL],
        age: UNSEEN,
        stride: 1,
    };

    #[inline(always)]
    pub fn stride(&self) -> u8 {
        self.stride
    }

    #[inline(always)]
    pub fn lengthen_stride(&mut self, versions: i32) {
        self.stride = self.stride.wrapping_add(versions as u8);
    }

    #[inline(always)]
    pub fn is_steered(&self) -> bool {
        self.age == STEERED
    }

    pub fn switch_style(&mut self) {
        (self.age, self.lags) = (if self.is_steered() { 1 } else { STEERED }, [0; 6]);
    }

    #[inline(always)]
    pub fn is_woken_by(&self, deltas: &[i32; 6]) -> bool {
        moving_parts(deltas) & self.quiet != 0
    }

    /// Codes one change.
    #[inline(always)]
    pub fn cross(&mut self, channel: &mut impl Channel, deltas: &[i32; 6], wakes: bool) -> Crossed {
        let asked = if wakes { self.resting } else { self.resting & !self.quiet };
        let mut coded = ALL_PARTS & !self.resting;
        if asked != 0 {
            let moving = moving_parts(deltas);
            for part in [1, 2, 4, 8, 16] {
                let count = u32::from(asked & part != 0);
                coded |= channel.bits((moving & part != 0).into(), count) as u8 * part;
            }
            self.forget(asked & !coded);
        }
        let mut change =
            Change { channel, deltas, stride: self.stride.into(), crossed: Crossed::default() };
        match self.age {
            STEERED => self.steer(&mut change, coded),
            _ => self.go_straight(&mut change, coded),
        }
        self.quiet = ALL_PARTS & !coded;
        self.resting = ALL_PARTS & !moving_parts(&change.crossed.deltas);
        change.crossed
    }

    #[inline(always)]
    fn forget(&mut self, parts: u8) {
        for field in (X..=ROLL).filter(|&field| parts & PARTS[field] != 0) {
            (self.speeds[field], self.lags[field], self.scales[field]) =
                (0, 0, FIRST_SCALES[field]);
        }
    }

    #[inline(always)]
    fn order(&self, field: usize) -> u32 {
        u32::from(self.scales[field] >> 3)
    }

    /// Takes a scale so many sixteenths of the way to a miss of this width.
    #[inline(always)]
    fn rescale(&mut self, field: usize, width: u32, sixteenths: i32) {
        let (scale, aim) = (i32::from(self.scales[field]), 8 * width.min(MOST_ORDER).cast_signed());
        self.scales[field] = (scale + (((aim - scale) * sixteenths + 8) >> 4)) as u8;
    }

    #[inline(always)]
    fn expected(&self, field: usize, stride: i32) -> i32 {
        i32::from(self.speeds[field]) * stride + i32::from(self.lags[field])
    }

    #[inline(always)]
    fn go_straight(&mut self, change: &mut Change<impl Channel>, coded: u8) {
        let is_first = self.age == UNSEEN;
        let is_jolted = coded & PARTS[X] != 0 && self.cross_line(change) && !is_first;
        self.cross_level::<Z>(change, coded, is_jolted);
        self.cross_level::<YAW>(change, coded, is_jolted);
        self.cross_level::<PITCH>(change, coded, is_jolted);
        self.cross_level::<ROLL>(change, coded, is_jolted);
    }

    /// Codes x and y, and says whether they start a new line.
    #[inline(always)]
    fn cross_line(&mut self, change: &mut Change<impl Channel>) -> bool {
        let is_first = self.age == UNSEEN;
        let expected = [X, Y].map(|field| self.expected(field, change.stride));
        let orders = [X, Y].map(|field| self.order(field));
        let order = if is_first { UNSEEN_ORDER } else { orders[X] };
        let of_x = width(change.miss(X, whole(expected[X]), order, 3));
        let mut is_jolted = is_first || of_x > orders[X] + SURPRISE_BITS;
        let (order, steps) = match is_jolted {
            true => (of_x.saturating_sub(1).clamp(orders[Y], 24), 1),
            false => (orders[Y], 3),
        };
        let of_y = width(change.miss(Y, whole(expected[Y]), order, steps));
        is_jolted |= of_y > orders[Y] + SURPRISE_BITS;
        if is_jolted {
            for field in [X, Y] {
                (self.speeds[field], self.lags[field]) = (change.speed(field, 4), 0);
                change.crossed.misses[field] = 0;
            }
            self.age = 1;
        } else {
            let gains = LINE_GAINS[usize::from(self.age) - 1];
            [X, Y].into_iter().for_each(|field| self.fit(change, field, expected[field], gains));
            self.age = (self.age + 1).min(LINE_GAINS.len() as u8);
        }
        if !is_first {
            self.rescale(X, of_x.min(orders[X] + SURPRISE_BITS), 2);
            self.rescale(Y, of_y.min(orders[Y] + SURPRISE_BITS), 2);
        }
        is_jolted
    }

    /// Codes one of the other fields, if it is among those `coded`.
    #[inline(always)]
    fn cross_level<const FIELD: usize>(
        &mut self,
        change: &mut Change<impl Channel>,
        coded: u8,
        is_jolted: bool,
    ) {
        if coded & PARTS[FIELD] == 0 {
            return;
        }
        let (expected, usual) = (self.expected(FIELD, change.stride), self.order(FIELD));
        let (order, steps) =
            if FIELD == YAW && is_jolted { (JOLTED_YAW_ORDER, 1) } else { (usual, 3) };
        let of_miss = width(change.miss(FIELD, whole(expected), order, steps));
        if of_miss > usual + SURPRISE_BITS {
            // To face along a new line is not to spin.
            let speed = if FIELD >= YAW && self.age == 1 { 0 } else { change.speed(FIELD, 4) };
            (self.speeds[FIELD], self.lags[FIELD], change.crossed.misses[FIELD]) = (speed, 0, 0);
        } else {
            self.fit(change, FIELD, expected, LEVEL_GAINS);
        }
        self.rescale(FIELD, of_miss.min(usual + SURPRISE_BITS), 2);
    }

    /// Moves a line toward the newest value, which was no surprise.
    #[inline(always)]
    fn fit(
        &mut self,
        change: &Change<impl Channel>,
        field: usize,
        expected: i32,
        gains: (i32, i32),
    ) {
        let error = 4 * (whole(expected) + change.crossed.misses[field]) - expected;
        let gained = (change.for_a_version(gains.1 * error) + 32) >> 6;
        self.speeds[field] = short(i32::from(self.speeds[field]) + gained);
        self.lags[field] = short((8 - gains.0 * error) >> 4);
    }

    #[inline(always)]
    fn steer(&mut self, change: &mut Change<impl Channel>, coded: u8) {
        let pace = if coded & PARTS[X] == 0 {
            None
        } else if self.speeds[Y].unsigned_abs() > self.speeds[X].unsigned_abs() {
            self.cross_course::<Y, X>(change)
        } else {
            self.cross_course::<X, Y>(change)
        };
        self.cross_steered::<Z, Z>(change, coded, pace);
        self.cross_steered::<YAW, YAW>(change, coded, None);
        self.cross_steered::<PITCH, PITCH>(change, coded, None);
        self.cross_steered::<ROLL, ROLL>(change, coded, None);
    }

    /// Codes x and y. A sender's clock is uneven, and the faster axis tells how much time has really
    /// passed. That is the pace, which this returns, in 1,024ths of a version.
    #[inline(always)]
    fn cross_course<const FASTER: usize, const SLOWER: usize>(
        &mut self,
        change: &mut Change<impl Channel>,
    ) -> Option<i32> {
        let speed = i32::from(self.speeds[FASTER]);
        self.cross_steered::<FASTER, X>(change, ALL_PARTS, None);
        let distance = change.crossed.deltas[FASTER].saturating_mul(4096);
        let pace =
            (speed.abs() > LEAST_PACING_SPEED).then(|| (distance / speed).clamp(-0xFFFF, 0xFFFF));
        self.cross_steered::<SLOWER, Y>(change, ALL_PARTS, pace);
        pace
    }

    /// Codes a field by one of the scales, if it is among those `coded`.
    #[inline(always)]
    fn cross_steered<const FIELD: usize, const SCALE: usize>(
        &mut self,
        change: &mut Change<impl Channel>,
        coded: u8,
        pace: Option<i32>,
    ) {
        if coded & PARTS[FIELD] == 0 {
            return;
        }
        let speed = i32::from(self.speeds[FIELD]);
        let guess = pace.map_or(whole(speed * change.stride), |pace| (speed * pace + 2048) >> 12);
        let miss = change.miss(FIELD, guess, self.order(SCALE), 2);
        self.rescale(SCALE, width(miss), 7);
        // A turn tends to die away.
        self.speeds[FIELD] = change.speed(FIELD, if FIELD >= YAW { 2 } else { 4 });
    }

    /// Codes all that it has learnt. A receiver starts from [`Self::UNKNOWN`].
    pub fn cross_whole(&mut self, channel: &mut impl Channel) -> Result<(), Problem> {
        let stride = channel.number((self.stride - 1).into(), 1).saturating_add(1);
        self.stride = u8::try_from(stride).map_err(|_| super::BAD_STRIDE)?;
        self.age = channel.bits(self.age.into(), 4) as u8;
        if usize::from(self.age) > LINE_GAINS.len() && !self.is_steered() {
            return Err("an insertion has a line of an impossible age");
        }
        for part in [1, 2, 4, 8, 16] {
            let stillness = [self.resting, self.quiet].map(|mask| u32::from(mask & part != 0));
            let stillness = channel.unary(stillness[0] + stillness[1], 2);
            self.resting = self.resting & !part | (u8::from(stillness > 0) * part);
            self.quiet = self.quiet & !part | (u8::from(stillness > 1) * part);
        }
        for (field, order) in [9, 9, 4, 6, 6, 6].into_iter().enumerate() {
            if self.quiet & PARTS[field] == 0 {
                self.scales[field] = channel.bits(self.scales[field].into(), 7) as u8;
                self.speeds[field] = channel.signed(self.speeds[field].into(), order) as i16;
                if !self.is_steered() {
                    let order = self.order(field) + 2;
                    self.lags[field] = channel.signed(self.lags[field].into(), order) as i16;
                }
            }
        }
        Ok(())
    }
}
