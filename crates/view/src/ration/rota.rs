//! When a rationed viewer's distant objects have their turns.
//!
//! Objects are dealt into lots by their keys, and a hand goes round the lots. Each rationed viewer has a hand of its
//! own. But neighbours can share a list's predictors only if they take its turns together, so a district
//! has a hand too, and offers its turns to all whose promises that keeps. All hands start by one clock, so a
//! viewer that walks into another district finds its hand in the same place.

use meridian_index::LOTS;

use crate::{Config, Step, ration::time::Time};

/// The promise is 2 s, or 1 s for each 7,500 changing objects. The rest is for their way here.
pub(crate) const LAP_MS: f32 = 1_600.0;
const LARGEST_EVERY_MS: u32 = 400;
/// With less detail the promise is 750 ms. A viewer that changes neighbourhood may wait a tick more than this.
const SWEEP_EVERY_MS: u32 = 500;

/// A set of lots, one bit each.
pub(crate) type Lots = u32;
const _: () = assert!(Lots::BITS == LOTS as u32);

/// Where a hand is, in lots.
#[derive(Clone, Copy, Debug)]
struct Hand(f32);

impl Hand {
    fn at(now: Step, config: &Config) -> Self {
        Self((now * Step::from(config.step_ms) % LAP_MS as u64) as f32 / LAP_MS * f32::from(LOTS))
    }

    /// Moves on by some `laps`, and by at least so many `lots`. Returns the lots that it passes.
    fn turn(&mut self, laps: f32, lots: u8) -> Lots {
        let (first, end) = (self.0 as u8, self.0 + laps.min(1.0) * f32::from(LOTS));
        let count = (end as u8 - first).max(lots).min(LOTS);
        self.0 = f32::from((first + count) % LOTS) + end.fract().min(0.999);
        (!Lots::MAX.unbounded_shl(count.into())).rotate_left(first.into())
    }
}

/// When each kind of object last had its turn with one viewer.
#[derive(Debug)]
pub(crate) struct Rota {
    hand: Hand,
    lots: [Step; LOTS as usize],
    /// The least of those. Each frame asks for it twice.
    oldest: Step,
    /// In [real](Time::real) time.
    pub nearest: Step,
    largest: Step,
}

impl Rota {
    pub fn new(now: Step, config: &Config) -> Self {
        Self { hand: Hand::at(now, config), lots: [0; _], oldest: 0, nearest: 0, largest: 0 }
    }

    /// The step since which every lot has had a turn.
    pub fn oldest(&self) -> Step {
        self.oldest
    }

    /// Moves the hand on by some `laps`, or else as far as an `offer` says. Returns the lots whose turn it is.
    ///
    /// When a crowd thins, the promise tightens at once. So that is also every lot whose last turn was before `overdue`.
    pub fn turn(&mut self, laps: f32, offer: Option<&Offer>, [overdue, now]: [Step; 2]) -> Lots {
        let late = match self.oldest < overdue {
            true => self.lots.iter().rfold(0, |all, &last| all << 1 | Lots::from(last < overdue)),
            false => 0,
        };
        let lots = match offer {
            Some(offer) => {
                self.hand = offer.hand;
                late | offer.lots
            }
            None => {
                let late_ahead = late.rotate_right(self.hand.0 as u32).trailing_ones();
                late | self.hand.turn(laps, late_ahead as u8)
            }
        };
        each_lot(lots).for_each(|lot| self.lots[usize::from(lot)] = now);
        self.oldest = self.lots.iter().fold(Step::MAX, |least, &last| least.min(last));
        lots
    }

    /// Whether it is the turn of the objects that look largest.
    pub fn turn_to_largest(&mut self, offer: Option<&Offer>, now: Step, config: &Config) -> bool {
        let is_time =
            offer.map_or(now - self.largest >= config.steps_in(LARGEST_EVERY_MS), |it| it.largest);
        self.largest = if is_time { now } else { self.largest };
        is_time
    }
}

/// Whether a turn `now`, after one at `since`, is a *sweep*: one in which viewers that have
/// less detail get all that they are owed. Those are too few objects to be worth dealing into lots.
pub(crate) fn is_sweep([since, now]: [Time; 2], config: &Config) -> bool {
    let every = config.steps_in(SWEEP_EVERY_MS).max(1);
    since.real / every != now.real / every
}

pub(crate) fn each_lot(lots: Lots) -> impl Iterator<Item = u8> {
    meridian_index::each_seat(lots.into()).map(|lot| lot as u8)
}

/// The turns that a district's lists take in one step.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub lots: Lots,
    pub largest: bool,
    pub sweeps: bool,
    /// How long a lap takes at this pace.
    pub lap_ms: f32,
    hand: Hand,
}

/// A district's hand. It goes as fast as any of its viewers wished at the turn before.
#[derive(Debug, Default)]
pub(crate) struct Beat {
    rota: Option<Box<Rota>>,
    wished_lap_ms: Option<f32>,
}

impl Beat {
    pub fn wish(&mut self, lap_ms: f32) {
        self.wished_lap_ms = Some(self.wished_lap_ms.map_or(lap_ms, |it| it.min(lap_ms)));
    }

    /// For a turn `now`, after one at `since`. There is none unless a viewer has wished for it.
    pub fn offer(&mut self, [since, now]: [Time; 2], config: &Config) -> Option<Offer> {
        let Some(lap_ms) = self.wished_lap_ms.take() else {
            self.rota = None;
            return None;
        };
        let rota = self.rota.get_or_insert_with(|| Box::new(Rota::new(now.step, config)));
        let laps = now.crowd_ms_since(since, config) / lap_ms;
        let (lots, largest) =
            (rota.turn(laps, None, [0, now.step]), rota.turn_to_largest(None, now.step, config));
        Some(Offer {
            lots,
            largest,
            sweeps: is_sweep([since, now], config),
            lap_ms,
            hand: rota.hand,
        })
    }
}
