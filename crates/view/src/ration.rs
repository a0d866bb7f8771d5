//! Which of the updates that a viewer is owed go into this frame.
//!
//! Most viewers get them all. A crowded one gets its nearest and its featured objects every tick, those that look
//! largest a few times a second, and the rest in turn: objects are dealt into lots, and a hand goes
//! round the lots just fast enough to keep the promise. So nothing starves, an object's last change
//! always arrives, and no priority is kept for any pair. For a viewer that wants all of its budget
//! spent, the hand goes as fast as that allows.
//!
//! A viewer with *less detail* is rationed even outside a crowd. It gets fewer of the nearest every tick, and
//! the rest all together twice a second.

pub(crate) mod crowding;
pub(crate) mod rota;
pub(crate) mod time;

use std::ops::RangeInclusive;

use meridian_index::{LOTS, prefetch};

use self::{
    crowding::Crowding,
    rota::{LAP_MS, Lots, Offer, Rota, is_sweep},
    time::Time,
};
use crate::{Config, Step};

/// The promise is for 200. The rest is slack, and room for the search to stop early.
const NEAREST: RangeInclusive<usize> = 208..=272;
/// The same for the promise of 50 that goes with less detail.
const NEAREST_WITH_LESS_DETAIL: usize = 54;
/// The promise is for 64.
const FEATURED: usize = 72;
/// However little a link carries, a game is playable while the twenty nearest are fresh.
const FEWEST_NEAREST: usize = 24;
/// A budget below this can't have those in every frame.
const BYTES_PER_S_FOR_FEWEST: f32 = 3_000.0;
pub(crate) const LARGEST: RangeInclusive<usize> = 192..=320;

/// A client stays told that it is throttled for this long, so that the news doesn't flap.
const THROTTLED_MS: u32 = 1_000;

/// A crowd in which more objects change has longer laps.
const CHANGING_PER_LAP: f32 = 15_000.0;
/// How much faster the hand goes while changes may have spent their time on the way.
const HASTE: f32 = 2.5;
/// A viewer that is in debt keeps step with its neighbours if they go no more than so much faster than it must.
const MOST_EXTRA_PACE: f32 = 2.0;

/// On an overloaded server a crowd's hand goes this many times as slowly.
const OVERLOADED_LAPS: f32 = 5.0;
/// Other viewers then get their distant objects this often, in real time, if they are owed so many
/// that choosing among them is worth the work.
const OVERLOADED_LAP_MS: f32 = 1_500.0;
const WORTH_CHOOSING: usize = 2 * *NEAREST.end();

/// Of the 250 ms that a lower budget stretches, the part that an update may spend waiting.
const WAIT_MS: f32 = 150.0;

const LEAST_BUDGET_BYTES_PER_S: u32 = 1_000;
/// What a frame costs beyond its own bytes: a notice with its floor and answers, and framing.
const ENVELOPE_BYTES: usize = 64;
const TYPICAL_UPDATE_BYTES: f32 = 10.0;
/// How many seconds' budget may be saved up, and how many owed for enters that couldn't wait.
const CREDIT_S: RangeInclusive<f32> = -10.0..=0.5;

/// A frame spends this share of what is saved up, if all is to be spent. Its size is only a guess,
/// and the rest makes up for an error.
const SHARE_TO_SPEND: f32 = 0.5;

/// With a low budget, a frame spends at most so many seconds' worth of it. A larger one would keep a
/// narrow link busy while the nearest objects wait, and the next would have saved up as much again.
/// It is no less with a short tick, since a game's changes come in the same bunches.
const LARGEST_BURST_S: f32 = 0.15;

/// Which owed updates to send, if not all.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub lots: Lots,
    /// At least so many of the nearest.
    pub nearest: usize,
    /// So many of the featured objects, nearest first.
    pub featured: usize,
    pub largest: bool,
    /// Whether it gets all the rest too.
    pub sweeps: bool,
    /// Whether it takes the turns that its district has offered, and how long a lap it would have offered next.
    pub is_in_step: bool,
    pub wished_lap_ms: Option<f32>,
}

impl Share {
    /// How many of the nearest a search may stop at, if any are wanted.
    pub fn nearest_range(&self) -> Option<RangeInclusive<usize>> {
        (self.nearest > 0).then(|| self.nearest..=self.nearest * NEAREST.end() / NEAREST.start())
    }
}

/// What trouble means for rations. After a failure, changes that were held up have less time left.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delays {
    /// Until this step, the hand goes faster.
    pub haste_until: Step,
    /// Not while displaced views wait for the time that this would take.
    pub is_haste_put_off: bool,
    /// At this step, a hand that a low budget has slowed goes all the way round.
    pub catch_up_at: Step,
    /// While this server is overloaded, distant objects are slowed further. The nearest never are.
    pub is_overloaded: bool,
    /// Until this step, lots that an overload has held up just wait for the hand. To send them all
    /// at once would be another overload.
    pub recovering_until: Step,
}

impl Delays {
    pub fn is_hasty(self, now: Step) -> bool {
        now < self.haste_until && !self.is_haste_put_off
    }
}

#[derive(Debug)]
pub(crate) struct Ration {
    config: Config,
    budget_bytes_per_s: f32,
    spends_budget: bool,
    has_less_detail: bool,
    credit_bytes: f32,
    /// A subscriber is sent everything. Only its socket can slow that.
    is_unlimited: bool,
    pub crowding: Crowding,
    /// That of its last turn.
    time: Time,
    throttled_until: Step,
    /// The last step after which nothing was owed.
    paid: Step,
    /// Made when first needed, since most viewers never need one.
    rota: Option<Box<Rota>>,
}

impl Ration {
    pub fn new(config: Config, budget_bytes_per_s: u32, time: Time) -> Self {
        let mut ration = Self {
            config,
            budget_bytes_per_s: 0.0,
            spends_budget: false,
            has_less_detail: config.less_detail,
            credit_bytes: 0.0,
            is_unlimited: false,
            crowding: Crowding::default(),
            time,
            throttled_until: 0,
            paid: time.step,
            rota: None,
        };
        ration.set_budget(budget_bytes_per_s);
        ration
    }

    pub fn set_budget(&mut self, bytes_per_s: u32) {
        let most = self.config.budget_bytes_per_s;
        let asked = if bytes_per_s == 0 { most } else { bytes_per_s.min(most) };
        self.budget_bytes_per_s = asked.max(LEAST_BUDGET_BYTES_PER_S) as f32;
    }

    pub fn set_unlimited(&mut self, is_unlimited: bool) {
        self.is_unlimited = is_unlimited;
    }

    pub fn set_spends_budget(&mut self, spends: bool) {
        self.spends_budget = spends;
    }

    pub fn set_less_detail(&mut self, is_wanted: bool) {
        self.has_less_detail = is_wanted || self.config.less_detail;
    }

    pub fn has_less_detail(&self) -> bool {
        self.has_less_detail
    }

    pub fn budget_bytes_per_s(&self) -> Option<f32> {
        (!self.is_unlimited).then_some(self.budget_bytes_per_s)
    }

    /// Whether its plans go by just how many updates are owed, and not only by whether any are besides so
    /// many that have just `changed`.
    pub fn weighs_debts(&self, delays: Delays, changed: usize) -> bool {
        let is_low = self.budget_bytes_per_s < Config::FULL_BUDGET_BYTES_PER_S as f32;
        is_low || self.spends_budget || delays.is_overloaded && changed <= WORTH_CHOOSING
    }

    /// Whether its plan is the same for any count of changed objects from the `least` to the `most`.
    pub fn needs_no_count(&self, now: Step, [least, most]: [usize; 2]) -> bool {
        self.crowding.steps_left(now) > 0
            && self.will_be_crowded(least)
            && most as f32 <= CHANGING_PER_LAP
            && !self.weighs_debts(Delays::default(), least)
    }

    pub fn set_steps_per_tick(&mut self, steps: u32) {
        self.config.steps_per_tick = steps;
    }

    /// The steps from one of this viewer's frames to the next.
    pub fn tick(&self) -> Step {
        self.config.tick()
    }

    #[inline]
    pub fn prefetch(&self) {
        self.crowding.prefetch();
        self.rota.as_deref().into_iter().for_each(prefetch);
    }

    /// A hint that [`Self::oldest`] will soon be asked for.
    #[inline]
    pub fn prefetch_oldest(&self) {
        self.rota.as_deref().into_iter().for_each(prefetch);
    }

    pub fn is_throttled(&self) -> bool {
        self.time.step < self.throttled_until
    }

    /// Whether it had just been found to be crowded at its last frame.
    #[inline]
    pub fn is_proven_crowded(&self) -> bool {
        self.crowding.is_proven(self.time.step, &self.config)
    }

    /// A step at which, or since which, the client has had the newest state of every object.
    pub fn oldest(&self) -> Step {
        self.rota.as_ref().map_or(0, |rota| rota.oldest()).max(self.paid)
    }

    /// Plans the frame of this `time`, given how many objects in view have `changed` since the last
    /// and how many are `owed` with them. `None` means that all are sent.
    pub fn plan(
        &mut self,
        time: Time,
        [changed, owed]: [usize; 2],
        delays: Delays,
        offer: Option<&Offer>,
    ) -> Option<Share> {
        let last = std::mem::replace(&mut self.time, time);
        let (since, now, elapsed_ms) = (last.step, time.step, time.ms_since(last, &self.config));
        let tick_ms = (self.config.steps_per_tick * self.config.step_ms) as f32;
        self.earn(self.budget_bytes_per_s * elapsed_ms / 1000.0);
        let most_bytes = LARGEST_BURST_S * self.budget_bytes_per_s;
        let affordable = self.credit_bytes.min(most_bytes) / TYPICAL_UPDATE_BYTES;
        let stretch = Config::FULL_BUDGET_BYTES_PER_S as f32 / self.budget_bytes_per_s;
        let is_crowded = self.crowding.count([last, time], changed, stretch, &self.config);
        let is_eased = delays.is_overloaded && owed > WORTH_CHOOSING;
        let is_affordable = stretch <= 1.0 || affordable >= owed as f32;
        let is_calm = is_affordable && !is_crowded && !is_eased;
        if owed == 0 || self.is_unlimited || (is_calm && !self.has_less_detail) {
            self.paid = now;
            return None;
        } else if is_calm {
            return Some(self.plan_less_detail(last, offer));
        }
        self.throttled_until = now + self.config.steps_in(THROTTLED_MS);

        // A turn that falls between two frames waits for the second, hence the tick less.
        let wait_ms = (WAIT_MS * stretch - tick_ms).max(1.0);
        let lap_ms = self.lap_ms(is_crowded, delays.is_overloaded, stretch, wait_ms);
        let laps = if is_crowded && now < delays.recovering_until { OVERLOADED_LAPS } else { 1.0 };
        let overdue = now.saturating_sub(self.config.steps_in((laps * lap_ms + tick_ms) as u32));
        let must_catch_up = stretch > 1.0 && (since + 1..=now).contains(&delays.catch_up_at);
        let overdue = if must_catch_up { now } else { overdue };
        let overdue = (self.paid < overdue).then_some(overdue);
        let (config, has_credit) = (self.config, self.credit_bytes > 0.0);
        let is_spending = self.spends_budget && !delays.is_overloaded;
        let spare_bytes = if is_spending { SHARE_TO_SPEND * self.credit_bytes } else { 0.0 };
        let affordable_laps = spare_bytes / (owed as f32 * TYPICAL_UPDATE_BYTES);
        let rota = self.rota.get_or_insert_with(|| Box::new(Rota::new(now, &config)));
        let lap_ms = if delays.is_hasty(now) && has_credit { lap_ms / HASTE } else { lap_ms };
        let wished_lap_ms = (is_crowded && stretch <= 1.0 && !is_spending).then_some(lap_ms);
        // A faster pace than its own costs bytes.
        let is_taken = |it: &&Offer| has_credit || it.lap_ms * MOST_EXTRA_PACE >= lap_ms;
        let offer = wished_lap_ms.and(offer).filter(is_taken);
        // Outside a crowd, even a whole lap is no more than a turn that is on time may bring.
        let hand_ms = if is_crowded { time.crowd_ms_since(last, &config) } else { elapsed_ms };
        let laps = (hand_ms / lap_ms).max(affordable_laps);
        let lots = rota.turn(laps, offer, [overdue.unwrap_or(0), now]);
        let are_nearest_due = time.real - rota.nearest >= config.steps_in(wait_ms as u32);
        let spare = affordable - (owed * lots.count_ones() as usize) as f32 / f32::from(LOTS);
        let spare = if stretch > 1.0 { spare as usize } else { usize::MAX };
        // Unless it is crowded, the hand alone keeps the promise for the nearest.
        let nearest = if spare >= *NEAREST.end() || is_crowded && are_nearest_due {
            rota.nearest = time.real;
            if self.has_less_detail { NEAREST_WITH_LESS_DETAIL } else { *NEAREST.start() }
        } else if self.budget_bytes_per_s >= BYTES_PER_S_FOR_FEWEST {
            FEWEST_NEAREST.max(spare * NEAREST.start() / NEAREST.end())
        } else {
            spare / 2
        };
        // A budget that is too low for all the nearest is too low for all of these.
        let featured = if rota.nearest == time.real { FEATURED } else { FEATURED.min(nearest / 2) };
        let has_room = has_credit && spare >= NEAREST.end() + LARGEST.start();
        let largest = has_room
            && !is_eased
            && !self.has_less_detail
            && rota.turn_to_largest(offer, now, &config);
        Some(Share {
            lots,
            nearest,
            featured,
            largest,
            sweeps: false,
            is_in_step: offer.is_some(),
            wished_lap_ms,
        })
    }

    fn plan_less_detail(&mut self, last: Time, offer: Option<&Offer>) -> Share {
        let is_in_step = offer.is_some_and(|it| it.sweeps);
        let sweeps = is_in_step || is_sweep([last, self.time], &self.config);
        self.paid = if sweeps { self.time.step } else { self.paid };
        // It wants offers, but has no use for the hand.
        let (nearest, wished_lap_ms) = (NEAREST_WITH_LESS_DETAIL, Some(f32::INFINITY));
        Share {
            lots: 0,
            nearest,
            featured: FEATURED,
            largest: false,
            sweeps,
            is_in_step,
            wished_lap_ms,
        }
    }

    /// Whether it soon will be, if so many objects go on changing in each tick.
    pub fn will_be_crowded(&self, changed: usize) -> bool {
        let stretch = Config::FULL_BUDGET_BYTES_PER_S as f32 / self.budget_bytes_per_s;
        !self.is_unlimited && Crowding::is_imminent(changed, stretch, &self.config)
    }

    /// Counts a frame against the budget. An empty one isn't sent.
    pub fn spend(&mut self, frame_bytes: usize) {
        if frame_bytes > 0 {
            self.earn(-((frame_bytes + ENVELOPE_BYTES) as f32));
        }
    }

    /// Whether an extra frame would neither break a lowered budget nor take what updates need of it.
    pub fn can_afford_extra_frame(&self) -> bool {
        let is_low = self.budget_bytes_per_s < Config::FULL_BUDGET_BYTES_PER_S as f32;
        let has_savings = self.credit_bytes >= CREDIT_S.end() / 2.0 * self.budget_bytes_per_s;
        !self.is_throttled() && (self.is_unlimited || !is_low || has_savings)
    }

    /// How long a lap may take, if the budget's `stretch` lets a prompt update wait for `wait_ms`.
    fn lap_ms(&self, is_crowded: bool, is_overloaded: bool, stretch: f32, wait_ms: f32) -> f32 {
        match (is_crowded, is_overloaded) {
            (true, false) => self.crowded_lap_ms() * stretch.max(1.0),
            (true, true) => self.crowded_lap_ms() * stretch.max(OVERLOADED_LAPS),
            (false, false) => wait_ms,
            (false, true) => wait_ms.max(OVERLOADED_LAP_MS),
        }
    }

    fn crowded_lap_ms(&self) -> f32 {
        LAP_MS * (self.crowding.changing() as f32 / CHANGING_PER_LAP).max(1.0)
    }

    fn earn(&mut self, bytes: f32) {
        let [least, most] = [CREDIT_S.start(), CREDIT_S.end()].map(|s| s * self.budget_bytes_per_s);
        self.credit_bytes = (self.credit_bytes + bytes).clamp(least, most);
    }
}
