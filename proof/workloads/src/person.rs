//! Motion like a person's, along the route that a track's keys lay out. An object that moves so is
//! steered by a person: it neither looks about nor jumps, and it leans with the ground and into turns.
//!
//! Encoders are judged on this motion, so nothing in it repeats or follows a formula for long: every
//! choice is drawn afresh, and a hand is never quite steady. The moves are made as they are played,
//! since those of a whole world would take gigabytes. Lengths are metres, and angles radians.

mod clock;
mod gaze;

use meridian_world::{MAX_HEIGHT_MM, Place, Pose, Rotation};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::StandardNormal;

use self::{clock::SendClock, gaze::Gaze};
use crate::{Key, Kind, Step, Track};

type Dice = Xoshiro256PlusPlus;
type Vector = [f64; 2];

/// On a slower route a person stands, until it is [`LEASH_M`] away.
const LEAST_SPEED_M_S: f64 = 0.1;
const LEASH_M: f64 = 0.5;
/// On a faster one an avatar is a passenger, and keeps exactly to it.
const MOST_SPEED_M_S: f64 = 20.0;
/// Someone who has fallen behind goes up to this many times as fast as the route.
const HURRY: f64 = 1.4;
/// How soon someone means to be back on the route.
const CATCH_UP_S: f64 = 1.5;
/// The time constant of starting, stopping and turning.
const INERTIA_S: f64 = 0.2;
/// The deviation of the hand on the stick, as a share of the speed.
const UNSTEADINESS: f64 = 0.08;
/// How far above the route slopes and stairs may lead.
const MOST_CLIMB_M: f64 = 3.0;
const STAIRS: f64 = 0.6;
const JUMP_M_S: f64 = 4.0;
const GRAVITY_M_S2: f64 = 9.81;

/// One mover's body, eyes and clock.
#[derive(Clone, Debug)]
pub(crate) struct Person {
    is_avatar: bool,
    dice: Dice,
    clock: SendClock,
    /// After a spawn or a jump, until the next glide says how fast it must run.
    is_clock_stopped: bool,
    gaze: Gaze,
    /// The box around all of the route. So the person keeps to the land, and to its crowd's shape.
    bounds: [Vector; 2],
    t_ms: u32,
    spot: Vector,
    velocity: Vector,
    /// The route's speed when it last moved.
    pace_m_s: f64,
    /// The ground's height above the route.
    climbed_m: f64,
    jumped_ms: Option<u32>,
    whim: Whim,
    whim_until_ms: u32,
    /// As it was last sent, or is about to be.
    pose: Pose,
}

/// What a person does about the route for a second or two.
#[derive(Clone, Copy, Debug)]
enum Whim {
    /// Goes along it, off its direction by `veer`, on ground that rises by `slope`.
    Walk {
        veer: f64,
        effort: f64,
        slope: f64,
    },
    /// Goes across it by this angle, without turning.
    Sidestep(f64),
    Halt,
}

impl Person {
    /// Someone who stands at the first key of `track`.
    pub fn new(track: &Track, seed: u64) -> Self {
        let first = track.keys[0];
        let which = track.id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) ^ u64::from(first.t_ms) << 32;
        let mut dice = Dice::seed_from_u64(seed ^ which);
        let corner = |pick: fn(f64, f64) -> f64| {
            let spots = track.keys.iter().map(|key| spot_of(key.place));
            spots.fold(spot_of(first.place), |a, b| [pick(a[0], b[0]), pick(a[1], b[1])])
        };
        Self {
            is_avatar: track.kind == Kind::Avatar,
            clock: SendClock::new(&mut dice),
            dice,
            is_clock_stopped: true,
            gaze: Gaze::default(),
            bounds: [corner(f64::min), corner(f64::max)],
            t_ms: first.t_ms,
            spot: spot_of(first.place),
            velocity: [0.0; 2],
            pace_m_s: 1.0,
            climbed_m: 0.0,
            jumped_ms: None,
            whim: Whim::Halt,
            whim_until_ms: 0,
            pose: Pose { place: first.place, size_mm: first.size_mm, ..Pose::default() },
        }
    }

    /// Lives on until there is a move to send, unless the leg between these keys ends first.
    pub fn advance(&mut self, from: &Key, to: &Key) -> bool {
        if matches!(to.step, Step::Spawn | Step::Jump) {
            self.put_at(to.t_ms, to.place);
        }
        let Step::Glide { hz } = to.step else { return false };
        if std::mem::take(&mut self.is_clock_stopped) {
            self.clock.restart(self.t_ms, hz, &mut self.dice);
        }
        while self.clock.next_ms() < to.t_ms {
            let (before, t_ms) = (self.pose, self.clock.tick(hz, &mut self.dice));
            if t_ms >= from.t_ms {
                self.live_until(t_ms, &Route::between(from, to, t_ms));
            }
            if self.pose != before {
                return true;
            }
        }
        false
    }

    /// Gets off a vehicle at `t_ms`, at the place that the route then has between these keys.
    pub fn alight(&mut self, from: &Key, to: &Key, t_ms: u32) {
        let route = Route::between(from, to, t_ms.max(from.t_ms));
        self.put_at(t_ms, place_of(route.spot, route.height_m));
    }

    /// When the move that [`Self::advance`] found is due.
    pub fn t_ms(&self) -> u32 {
        self.t_ms
    }

    /// That move's pose. Someone who is told a `facing` looks about from there.
    pub fn pose(&self, facing: Option<Rotation>) -> Pose {
        Pose { rotation: self.gaze.rotation(facing), ..self.pose }
    }

    fn put_at(&mut self, t_ms: u32, place: Place) {
        (self.t_ms, self.spot, self.pose.place) = (t_ms, spot_of(place), place);
        (self.velocity, self.climbed_m, self.jumped_ms) = ([0.0; 2], 0.0, None);
        self.is_clock_stopped = true;
    }

    fn live_until(&mut self, t_ms: u32, route: &Route) {
        let span_s = f64::from(t_ms - self.t_ms) / 1000.0;
        self.t_ms = t_ms;
        if t_ms >= self.whim_until_ms {
            self.change_whim();
        }
        let climbed_before_m = self.climbed_m;
        let course = if self.is_avatar && length(route.velocity) > MOST_SPEED_M_S {
            (self.spot, self.velocity) = (route.spot, [0.0; 2]);
            route.velocity
        } else {
            let wish = self.wish(route);
            self.walk(wish, span_s);
            self.velocity
        };
        let is_moving = course != [0.0; 2];
        if self.is_avatar {
            if is_moving && !matches!(self.whim, Whim::Sidestep(_)) {
                self.gaze.turn_to(course, span_s);
            }
            self.gaze.look_about(is_moving, t_ms, span_s, &mut self.dice);
        } else if is_moving {
            self.gaze.lean_into(course, (self.climbed_m - climbed_before_m) / span_s, span_s);
        }
        self.pose = Pose {
            place: place_of(self.spot, route.height_m + self.climbed_m + self.jump_m()),
            size_mm: route.size_mm,
            rotation: self.gaze.rotation(None),
        };
    }

    fn change_whim(&mut self) {
        let jumps = if self.velocity == [0.0; 2] { 0.01 } else { 0.08 };
        if self.is_avatar && self.dice.random_bool(jumps) && self.jump_m() == 0.0 {
            self.jumped_ms = Some(self.t_ms.saturating_sub(self.dice.random_range(0..100)));
        }
        let dice = &mut self.dice;
        // The higher the ground, the likelier that it leads down.
        let upward = (dice.random_range(0.0..MOST_CLIMB_M) - self.climbed_m).signum();
        let (veer, effort) = (normal(dice, 0.3), dice.random_range(0.8..1.2));
        let (whim, lasts_ms) = match dice.random_range(0..100) {
            0..25 => (Whim::Walk { veer, effort, slope: 0.0 }, 500..2500),
            25..70 => {
                (Whim::Walk { veer, effort, slope: normal(dice, 0.08).copysign(upward) }, 500..2500)
            }
            70..78 => {
                (Whim::Walk { veer, effort: 0.7 * effort, slope: STAIRS * upward }, 1000..2500)
            }
            78..90 => (Whim::Sidestep(dice.random_range(0.8..1.6_f64).copysign(veer)), 300..900),
            _ => (Whim::Halt, 300..1200),
        };
        (self.whim, self.whim_until_ms) =
            (whim, self.t_ms.saturating_add(dice.random_range(lasts_ms)));
    }

    /// The velocity that the player asks for.
    fn wish(&mut self, route: &Route) -> Vector {
        let behind = [0, 1].map(|axis| route.spot[axis] - self.spot[axis]);
        if length(route.velocity) >= LEAST_SPEED_M_S {
            self.pace_m_s = length(route.velocity);
        } else if length(behind) < LEASH_M {
            return [0.0; 2];
        }
        let (veer, effort) = match self.whim {
            Whim::Walk { veer, effort, .. } => (veer, effort),
            Whim::Sidestep(angle) => (angle, 0.8),
            Whim::Halt => return [0.0; 2],
        };
        let [x, y] = [0, 1].map(|axis| route.velocity[axis] + behind[axis] / CATCH_UP_S);
        let effort = effort + normal(&mut self.dice, UNSTEADINESS);
        let speed_m_s = effort * length([x, y]).min(HURRY * self.pace_m_s);
        let (sin, cos) = (y.atan2(x) + veer + normal(&mut self.dice, UNSTEADINESS)).sin_cos();
        [speed_m_s * cos, speed_m_s * sin]
    }

    fn walk(&mut self, wish: Vector, span_s: f64) {
        let (before, [least, most]) = (self.spot, self.bounds);
        let share = eased(span_s, INERTIA_S);
        for axis in 0..2 {
            let gain = (wish[axis] - self.velocity[axis]) * share;
            let reached = self.spot[axis] + (self.velocity[axis] + gain / 2.0) * span_s;
            self.spot[axis] = reached.clamp(least[axis], most[axis]);
            self.velocity[axis] += gain;
        }
        if wish == [0.0; 2] && length(self.velocity) < LEAST_SPEED_M_S {
            self.velocity = [0.0; 2];
        }
        if let Whim::Walk { slope, .. } = self.whim {
            let run_m = length([0, 1].map(|axis| self.spot[axis] - before[axis]));
            self.climbed_m = (self.climbed_m + slope * run_m).clamp(0.0, MOST_CLIMB_M);
        }
    }

    /// How far off the ground the person is.
    fn jump_m(&self) -> f64 {
        let flown_s = self.jumped_ms.map_or(0.0, |ms| f64::from(self.t_ms - ms) / 1000.0);
        (flown_s * (JUMP_M_S - GRAVITY_M_S2 / 2.0 * flown_s)).max(0.0)
    }
}

/// What the keys say at one moment.
struct Route {
    spot: Vector,
    velocity: Vector,
    height_m: f64,
    size_mm: u32,
}

impl Route {
    fn between(from: &Key, to: &Key, t_ms: u32) -> Self {
        let span_ms = f64::from(to.t_ms - from.t_ms);
        let part =
            |from: f64, to: f64, gone_ms: u32| from + (to - from) * f64::from(gone_ms) / span_ms;
        let (start, end, gone_ms) = (spot_of(from.place), spot_of(to.place), t_ms - from.t_ms);
        Self {
            spot: [0, 1].map(|axis| part(start[axis], end[axis], gone_ms)),
            velocity: [0, 1].map(|axis| (end[axis] - start[axis]) / span_ms * 1000.0),
            height_m: part(from.place.z.into(), to.place.z.into(), gone_ms) / 1000.0,
            size_mm: part(from.size_mm.into(), to.size_mm.into(), gone_ms).round() as u32,
        }
    }
}

fn spot_of(place: Place) -> Vector {
    [place.x, place.y].map(|mm| f64::from(mm) / 1000.0)
}

fn place_of([x, y]: Vector, height_m: f64) -> Place {
    let [x, y, z] = [x, y, height_m].map(|metres| (metres * 1000.0).round() as u32);
    Place::new(x, y, z.min(MAX_HEIGHT_MM))
}

fn length([x, y]: Vector) -> f64 {
    (x * x + y * y).sqrt()
}

fn normal(dice: &mut Dice, deviation: f64) -> f64 {
    deviation * dice.sample::<f64, _>(StandardNormal)
}

/// The share of a gap that closes in `span_s`, if it shrinks with this time constant.
fn eased(span_s: f64, constant_s: f64) -> f64 {
    1.0 - (-span_s / constant_s).exp()
}
