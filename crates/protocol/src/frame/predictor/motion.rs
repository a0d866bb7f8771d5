//! Guesses how six fields will change, codes the misses, and learns from them.
//!
//! There are two styles. *Straight* motion is a line with noise on it, so its guesses average many
//! changes, until a *jolt* starts a new line. *Steered* motion bends all the time, so only its last
//! change counts. Speeds and lags are in quarters of a field's unit.

use super::{judge::Misses, remark::Remark};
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
const FIRST_SCALES: [u8; 6] = [40, 40, 40, 78, 78, 78];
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
const LEVEL_GAINS: (i32, i32) = (9, 1);

/// In place of a line's age: no change has been seen, or the motion is steered.
const UNSEEN: u8 = 0;
const STEERED: u8 = 15;

/// A miss with so many more bits than its order is a surprise.
const SURPRISE_BITS: u32 = 3;
/// The least order of a jolt. That of a first change is this much more than the width of its stride.
const LEAST_JOLT_ORDER: u32 = 9;
const FIRST_ORDER: u32 = 6;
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

/// What a change adds to each field. A receiver starts from zeros.
#[derive(Clone, Copy, Default)]
pub(super) struct Deltas(pub [i32; 6]);

impl Deltas {
    #[inline(always)]
    fn moving_parts(&self) -> u8 {
        let [x, y, z, yaw, pitch, roll] = self.0;
        let bit = |delta: i32, field: usize| u8::from(delta != 0) * PARTS[field];
        bit(x | y, X) | bit(z, Z) | bit(yaw, YAW) | bit(pitch, PITCH) | bit(roll, ROLL)
    }
}

/// What the fields of one change have in common.
struct Change<'a, C> {
    channel: &'a mut C,
    deltas: &'a mut Deltas,
    /// The parts that are coded.
    coded: u8,
    stride: i32,
    /// 4,096 over the stride.
    share: i32,
    misses: Misses,
}

impl<C: Channel> Change<'_, C> {
    /// Codes one field's miss by some `code`, and returns that as it was coded.
    #[inline(always)]
    fn miss(&mut self, field: usize, guess: i32, code: impl FnOnce(&mut C, u32) -> u32) -> u32 {
        let coded = code(self.channel, self.own_miss(field, guess));
        if !C::SENDS {
            self.deltas.0[field] = wrap(field, guess.wrapping_add(unzigzag(coded)));
        }
        coded
    }

    /// What only a sender knows until it has been coded.
    #[inline(always)]
    fn own_miss(&self, field: usize, guess: i32) -> u32 {
        zigzag(wrap(field, self.deltas.0[field].wrapping_sub(guess)))
    }

    /// The speed of this change alone, in `parts` to a unit. It is rounded toward zero.
    #[inline(always)]
    fn speed(&self, field: usize, parts: i32) -> i16 {
        let amount = i64::from(self.deltas.0[field]) * i64::from(parts);
        let speed = if self.stride == 1 { amount } else { amount / i64::from(self.stride) };
        speed.clamp(i16::MIN.into(), i16::MAX.into()) as i16
    }
}

#[inline(always)]
fn number<C: Channel>(order: u32) -> impl FnOnce(&mut C, u32) -> u32 {
    #[inline(always)]
    move |channel, miss| channel.number(miss, order)
}

/// 4,096 times the sine of an angle, within 8. It is a parabola, bent once more.
#[inline(always)]
fn sine(angle: i32) -> i32 {
    let angle = wrap(YAW, angle);
    let parabola = (angle * (32_768 - angle.abs())) >> 16;
    (parabola * (3200 + ((7 * parabola.abs()) >> 5))) >> 12
}

#[inline(always)]
fn wrap(field: usize, delta: i32) -> i32 {
    if field >= YAW { i32::from(delta as i16) } else { delta }
}

#[inline(always)]
fn whole(quarters: i32) -> i32 {
    (quarters + 2) >> 2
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

    /// The order of a change of stride. A short stride is mostly off by one, because a move was late.
    #[inline(always)]
    pub fn stride_order(&self) -> u32 {
        if self.age == UNSEEN || self.stride > 4 { 4 } else { 0 }
    }

    #[inline(always)]
    pub fn is_steered(&self) -> bool {
        self.age == STEERED
    }

    /// Takes the stride and the style that a change is to have.
    #[inline(always)]
    pub fn prepare(&mut self, remark: Remark) {
        self.stride = self.stride.wrapping_add(remark.longer_by as u8);
        if remark.switches_style {
            (self.age, self.lags) = (if self.is_steered() { 1 } else { STEERED }, [0; 6]);
        }
    }

    #[inline(always)]
    pub fn is_woken_by(&self, deltas: &Deltas) -> bool {
        deltas.moving_parts() & self.quiet != 0
    }

    /// Whether a sender had better start a new line.
    #[inline(always)]
    pub fn is_jolted_by(&self, Deltas(deltas): &Deltas) -> bool {
        let is_off = |field: usize| {
            let miss = deltas[field].wrapping_sub(whole(self.expected(field)));
            self.is_surprise(field, zigzag(miss))
        };
        ![UNSEEN, STEERED].contains(&self.age)
            && is_off(X) | is_off(Y)
            && deltas[X] | deltas[Y] != 0
    }

    /// Codes one change, for which it has been [prepared](Self::prepare).
    #[inline(always)]
    pub fn cross(
        &mut self,
        channel: &mut impl Channel,
        deltas: &mut Deltas,
        remark: Remark,
    ) -> Misses {
        let asked = if remark.wakes { self.resting } else { self.resting & !self.quiet };
        let mut coded = ALL_PARTS & !self.resting;
        if asked != 0 {
            let (moving, mut left) = (deltas.moving_parts(), asked);
            while left != 0 {
                let part = left & left.wrapping_neg();
                coded |= u8::from(channel.flag(moving & part != 0)) * part;
                left ^= part;
            }
            self.forget(asked & !coded);
        }
        let stride = i32::from(self.stride);
        let share = if stride <= 1 { 4096 } else { 4096 / stride };
        let mut change =
            Change { channel, deltas, coded, stride, share, misses: Misses::default() };
        match self.age {
            STEERED => self.steer(&mut change),
            age => self.go_straight(&mut change, remark.jolts || age == UNSEEN),
        }
        self.quiet = ALL_PARTS & !coded;
        self.resting = ALL_PARTS & !change.deltas.moving_parts();
        change.misses
    }

    #[inline(always)]
    fn forget(&mut self, parts: u8) {
        for field in (X..=ROLL).filter(|&field| parts != 0 && parts & PARTS[field] != 0) {
            (self.speeds[field], self.lags[field], self.scales[field]) =
                (0, 0, FIRST_SCALES[field]);
        }
    }

    #[inline(always)]
    fn order(&self, field: usize) -> u32 {
        u32::from(self.scales[field] >> 3) & MOST_ORDER
    }

    #[inline(always)]
    fn is_surprise(&self, field: usize, miss: u32) -> bool {
        miss >> self.order(field) >= 1 << SURPRISE_BITS
    }

    /// Takes a scale so many sixteenths of the way to a miss of this width.
    #[inline(always)]
    fn rescale(&mut self, field: usize, width: u32, sixteenths: i32) {
        let (scale, aim) = (i32::from(self.scales[field]), 8 * width.min(MOST_ORDER).cast_signed());
        self.scales[field] = (scale + (((aim - scale) * sixteenths + 8) >> 4)) as u8;
    }

    #[inline(always)]
    fn expected(&self, field: usize) -> i32 {
        i32::from(self.speeds[field]) * i32::from(self.stride) + i32::from(self.lags[field])
    }

    #[inline(always)]
    fn go_straight(&mut self, change: &mut Change<impl Channel>, jolts: bool) {
        let moves = change.coded & PARTS[X] != 0;
        let course = (self.age != UNSEEN).then_some([self.speeds[X], self.speeds[Y]]);
        if moves && jolts {
            self.start_line(change);
        } else if moves {
            let gains = LINE_GAINS[usize::from(self.age) - 1];
            self.age = (self.age + 1).min(LINE_GAINS.len() as u8);
            self.follow_line::<X>(change, gains);
            self.follow_line::<Y>(change, gains);
        }
        self.follow_line::<Z>(change, LEVEL_GAINS);
        if !(moves && jolts && self.cross_new_heading(change, course)) {
            self.follow_line::<YAW>(change, LEVEL_GAINS);
        }
        self.follow_line::<PITCH>(change, LEVEL_GAINS);
        self.follow_line::<ROLL>(change, LEVEL_GAINS);
    }

    /// Codes x and y at a jolt. The faster it went, the more a turn or a stop misses by.
    #[inline(always)]
    fn start_line(&mut self, change: &mut Change<impl Channel>) {
        let expected = [self.expected(X), self.expected(Y)];
        let order = match self.age {
            UNSEEN => FIRST_ORDER + width(self.stride),
            _ => width((expected[X].unsigned_abs() | expected[Y].unsigned_abs()) >> 3)
                .max(LEAST_JOLT_ORDER),
        };
        // One jolt after another may be noise that is wider than was thought.
        let widening = if self.age == 1 { 4 } else { 0 };
        change.miss(X, whole(expected[X]), number(order));
        change.miss(Y, whole(expected[Y]), number(order));
        for field in [X, Y] {
            (self.speeds[field], self.lags[field]) = (change.speed(field, 4), 0);
            self.scales[field] = (self.scales[field] + widening).min(8 * MOST_ORDER as u8);
        }
        self.age = 1;
    }

    /// At a jolt: codes whether the yaw leaps, and then that leap. To face along a new line is not to spin.
    #[inline(always)]
    fn cross_new_heading(
        &mut self,
        change: &mut Change<impl Channel>,
        course: Option<[i16; 2]>,
    ) -> bool {
        let guess = whole(self.expected(YAW));
        let leaps = self.is_surprise(YAW, change.own_miss(YAW, guess));
        let leaps = change.coded & PARTS[YAW] != 0 && change.channel.flag(leaps);
        if leaps {
            let leap = change.miss(
                YAW,
                guess,
                #[inline(always)]
                |channel, miss| channel.bits(miss.into(), u16::BITS) as u32,
            );
            (self.speeds[YAW], self.lags[YAW]) = (0, 0);
            if let Some(course) = course.filter(|_| self.stride > 1) {
                self.turn_corner(course, unzigzag(leap));
            }
        }
        leaps
    }

    /// A change that spans a corner has some of each line in it. The old course, turned as the yaw was, is a better guess.
    #[inline(always)]
    fn turn_corner(&mut self, course: [i16; 2], angle: i32) {
        let (sin, cos, [x, y]) = (sine(angle), sine(angle + 16_384), course.map(i32::from));
        self.speeds[X] = ((x * cos - y * sin + 2048) >> 12) as i16;
        self.speeds[Y] = ((x * sin + y * cos + 2048) >> 12) as i16;
    }

    /// Codes a field if it is among those coded, and moves its line toward the new value.
    #[inline(always)]
    fn follow_line<const FIELD: usize>(
        &mut self,
        change: &mut Change<impl Channel>,
        (noise, gain): (i32, i32),
    ) {
        if change.coded & PARTS[FIELD] == 0 {
            return;
        }
        let (expected, order) = (self.expected(FIELD), self.order(FIELD));
        let guess = whole(expected);
        let miss = change.miss(FIELD, guess, number(order));
        if self.is_surprise(FIELD, miss) {
            std::hint::cold_path();
            let speed = if FIELD >= YAW && self.age == 1 { 0 } else { change.speed(FIELD, 4) };
            (self.speeds[FIELD], self.lags[FIELD]) = (speed, 0);
            return self.rescale(FIELD, order + SURPRISE_BITS, 2);
        }
        let error =
            4 * (guess + wrap(FIELD, change.deltas.0[FIELD].wrapping_sub(guess))) - expected;
        let gained = (((gain * change.share) >> 6) * error + 2048) >> 12;
        self.speeds[FIELD] = self.speeds[FIELD].wrapping_add(gained as i16);
        self.lags[FIELD] = ((8 - noise * error) >> 4) as i16;
        self.rescale(FIELD, width(miss), 2);
        change.misses.note(FIELD, miss);
    }

    #[inline(always)]
    fn steer(&mut self, change: &mut Change<impl Channel>) {
        let pace = if change.coded & PARTS[X] == 0 {
            None
        } else if self.speeds[Y].unsigned_abs() > self.speeds[X].unsigned_abs() {
            self.cross_course::<Y, X>(change)
        } else {
            self.cross_course::<X, Y>(change)
        };
        self.cross_steered::<Z, Z>(change, pace);
        self.cross_steered::<YAW, YAW>(change, None);
        self.cross_steered::<PITCH, PITCH>(change, None);
        self.cross_steered::<ROLL, ROLL>(change, None);
    }

    /// Codes x and y. A sender's clock is uneven, and the faster axis tells how much time has really
    /// passed. That is the pace, which this returns, in 1,024ths of a version.
    #[inline(always)]
    fn cross_course<const FASTER: usize, const SLOWER: usize>(
        &mut self,
        change: &mut Change<impl Channel>,
    ) -> Option<i32> {
        let speed = i32::from(self.speeds[FASTER]);
        self.cross_steered::<FASTER, X>(change, None);
        let distance = change.deltas.0[FASTER].saturating_mul(4096);
        let pace =
            (speed.abs() > LEAST_PACING_SPEED).then(|| (distance / speed).clamp(-0xFFFF, 0xFFFF));
        self.cross_steered::<SLOWER, Y>(change, pace);
        pace
    }

    /// Codes a field by one of the scales, if it is among those coded.
    #[inline(always)]
    fn cross_steered<const FIELD: usize, const SCALE: usize>(
        &mut self,
        change: &mut Change<impl Channel>,
        pace: Option<i32>,
    ) {
        if change.coded & PARTS[FIELD] == 0 {
            return;
        }
        let speed = i32::from(self.speeds[FIELD]);
        let guess = pace.map_or(whole(speed * change.stride), |pace| (speed * pace + 2048) >> 12);
        let miss = change.miss(FIELD, guess, number(self.order(SCALE)));
        self.rescale(SCALE, width(miss), 7);
        // A turn tends to die away.
        self.speeds[FIELD] = change.speed(FIELD, if FIELD >= YAW { 2 } else { 4 });
        change.misses.note(FIELD, miss);
    }

    /// Codes all that it has learnt. A receiver starts from [`Self::UNKNOWN`].
    #[inline(always)]
    pub fn cross_whole(&mut self, channel: &mut impl Channel) -> Result<(), Problem> {
        let stride = channel.number((self.stride - 1).into(), 2).saturating_add(1);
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
        self.cross_learnt::<X>(channel, FIRST_SCALES[X], 8);
        self.cross_learnt::<Y>(channel, self.scales[X], 8);
        self.cross_learnt::<Z>(channel, FIRST_SCALES[Z], 3);
        self.cross_learnt::<YAW>(channel, FIRST_SCALES[YAW], 6);
        self.cross_learnt::<PITCH>(channel, FIRST_SCALES[PITCH], 6);
        self.cross_learnt::<ROLL>(channel, FIRST_SCALES[ROLL], 6);
        Ok(())
    }

    #[inline(always)]
    fn cross_learnt<const FIELD: usize>(
        &mut self,
        channel: &mut impl Channel,
        likely_scale: u8,
        speed_order: u32,
    ) {
        if self.quiet & PARTS[FIELD] != 0 {
            return;
        }
        let wider_by = channel.signed(i32::from(self.scales[FIELD]) - i32::from(likely_scale), 3);
        self.scales[FIELD] = likely_scale.wrapping_add(wider_by as u8) % 128;
        self.speeds[FIELD] = channel.signed(self.speeds[FIELD].into(), speed_order) as i16;
        // A new line goes through its last value.
        if !self.is_steered() && (FIELD > Y || self.age > 1) {
            self.lags[FIELD] = channel.signed(self.lags[FIELD].into(), self.order(FIELD)) as i16;
        }
    }
}
