//! Which way a person faces.

use std::f64::consts::{PI, TAU};

use meridian_world::Rotation;
use rand::RngExt;

use super::{Dice, GRAVITY_M_S2, Vector, eased, length, normal};
use crate::changes::angle;

/// The time constant of a turn of the body or the head.
const TURN_S: f64 = 0.2;
/// A glance ends this near to its aim.
const NEAR_ENOUGH: f64 = 0.02;

/// A body that turns toward where it is going, and glances to either side of that, and up and down.
#[derive(Clone, Debug, Default)]
pub struct Gaze {
    heading: f64,
    /// Yaw and pitch, from the heading.
    glance: Vector,
    roll: f64,
    aim: Vector,
    aim_until_ms: u32,
}

impl Gaze {
    /// Turns toward the velocity `[x, y]` for `span_s`, and returns by how much.
    pub fn turn_to(&mut self, [x, y]: Vector, span_s: f64) -> f64 {
        let turn = eased(span_s, TURN_S) * ((y.atan2(x) - self.heading + PI).rem_euclid(TAU) - PI);
        self.heading += turn;
        turn
    }

    /// Turns as a vehicle does, which points up the slope and leans into the bend.
    pub fn lean_into(&mut self, course: Vector, climb_m_s: f64, span_s: f64) {
        let sideways_m_s2 = length(course) * self.turn_to(course, span_s) / span_s;
        self.roll = -(sideways_m_s2 / GRAVITY_M_S2).atan();
        self.glance = [0.0, climb_m_s.atan2(length(course))];
    }

    /// Looks about for `span_s`, until `t_ms`.
    pub fn look_about(&mut self, is_moving: bool, t_ms: u32, span_s: f64, dice: &mut Dice) {
        let share = eased(span_s, TURN_S);
        if t_ms >= self.aim_until_ms {
            let reach = if is_moving { 0.35 } else { 0.8 };
            self.aim = [normal(dice, reach), normal(dice, 0.15)];
            self.aim_until_ms = t_ms.saturating_add(dice.random_range(400..3000));
        }
        let gap = [0, 1].map(|axis| self.aim[axis] - self.glance[axis]);
        if length(gap) > NEAR_ENOUGH {
            for (glance, gap) in self.glance.iter_mut().zip(gap) {
                *glance += gap * share * dice.random_range(0.6..1.4);
            }
        }
    }

    /// The glance, from `facing` or else from the body's own heading.
    pub fn rotation(&self, facing: Option<Rotation>) -> Rotation {
        let Rotation { yaw, pitch, roll } = facing.unwrap_or(Rotation {
            yaw: angle(self.heading % TAU),
            pitch: 0,
            roll: angle(self.roll),
        });
        let [sideways, upward] = self.glance.map(angle);
        Rotation { yaw: yaw.wrapping_add(sideways), pitch: pitch.wrapping_add(upward), roll }
    }
}
