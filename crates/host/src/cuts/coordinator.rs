//! Brings all the owners to pause at one instant, each for as short a time as its link allows.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use meridian_world::{CutAnswer, CutId, Moment, RegionId, ServerId, timing};

use super::{Done, Order, PauseId, Reply, margins::Margins};

/// The quickest of them counts, since an owner that seemed farther than it is would be paused too early.
const PROBES: u8 = 3;
/// How many cuts are remembered for clients that have yet to poll.
const REMEMBERED: usize = 16;
/// An owner seems late if it may have to stay paused for longer than this.
const LATE: Duration = timing::CUT_PAUSE_MARGIN.saturating_mul(2);

pub(crate) struct Coordinator {
    me: ServerId,
    region_count: usize,
    round: Option<Round>,
    next_cut: CutId,
    is_next_wanted: bool,
    /// However often clients ask, no change meets two pauses.
    rests_until: Moment,
    /// These last for all the attempts of one export.
    margins: Margins,
    deputy: Option<ServerId>,
    /// A cut that another coordinator has left to this one, and the last that any has.
    errand: Option<(ServerId, CutId)>,
    last_errand: Option<CutId>,
    taken: VecDeque<CutId>,
    orders: VecDeque<(ServerId, CutId, Order)>,
}

/// One attempt at a cut.
struct Round {
    cut: CutId,
    /// The coordinator whose deputy this is.
    principal: Option<ServerId>,
    phase: Phase,
    owners: BTreeMap<ServerId, Owner>,
    /// The owners that have yet to finish this phase.
    awaited: BTreeSet<ServerId>,
    /// The regions of those that have, with their epochs.
    regions: BTreeMap<RegionId, u64>,
    deadline: Moment,
    /// Whether an owner has been late to say that it has paused, which excuses the others.
    has_waited: bool,
}

enum Phase {
    Probing,
    Delegated,
    /// In waves, from the largest margin down. With when to tell each owner of this wave that hasn't been told, the soonest last.
    Pausing(Vec<(Moment, ServerId)>),
    Sealing,
}

struct Owner {
    asked_at: Moment,
    probes: u8,
    /// Of its probes, the quickest and the slowest.
    round_trip: Duration,
    slowest: Duration,
    pause: Option<PauseId>,
}

impl Coordinator {
    /// `seed` is random for each process, so that no two coordinators give a cut the same name.
    pub fn new(me: ServerId, seed: u64, region_count: usize) -> Self {
        Self {
            me,
            region_count,
            round: None,
            next_cut: CutId(seed),
            is_next_wanted: false,
            rests_until: Moment(0),
            margins: Margins::default(),
            deputy: None,
            errand: None,
            last_errand: None,
            taken: VecDeque::new(),
            orders: VecDeque::new(),
        }
    }

    /// Names a cut whose instant is yet to come.
    pub fn take(&mut self) -> CutId {
        let is_early = |it: &&Round| matches!(it.phase, Phase::Probing | Phase::Pausing(_));
        if let Some(round) = self.round.as_ref().filter(is_early) {
            return round.cut;
        }
        self.is_next_wanted = true;
        self.next_cut
    }

    /// How a cut stands, unless it has failed.
    pub fn progress(&self, cut: CutId) -> Option<CutAnswer> {
        let is_under_way = self.round.as_ref().is_some_and(|round| round.cut == cut);
        if is_under_way || (self.is_next_wanted && cut == self.next_cut) {
            return Some(CutAnswer::Pending(cut));
        }
        self.taken.contains(&cut).then_some(CutAnswer::Done)
    }

    /// Whether orders are waiting for their time, so that [`Self::handle_timeout`] should be called often.
    pub fn has_schedule(&self) -> bool {
        matches!(&self.round, Some(Round { phase: Phase::Pausing(due), .. }) if !due.is_empty())
    }

    pub fn handle_timeout(&mut self, now: Moment, owners: impl FnOnce() -> BTreeSet<ServerId>) {
        match &mut self.round {
            None if self.errand.is_some() => self.begin(now, owners()),
            None if self.is_next_wanted && now >= self.rests_until => self.begin(now, owners()),
            Some(round) if now >= round.deadline => self.give_up(now),
            Some(Round { cut, phase: Phase::Pausing(due), owners, .. }) => {
                while let Some((_, to)) = due.pop_if(|(at, _)| now >= *at) {
                    let margin = self.margins.of(to);
                    let later = owners.iter().filter(|(id, _)| self.margins.of(**id) < margin);
                    let later =
                        later.filter(|(_, it)| it.pause.is_none()).map(|(_, it)| it.round_trip);
                    let at_most = owners[&to].round_trip + margin + later.max().unwrap_or_default();
                    owners.entry(to).and_modify(|it| it.asked_at = now);
                    self.orders.push_back((to, *cut, Order::Pause(at_most)));
                }
            }
            _ => {}
        }
    }

    /// Takes note of an order that this server has been given, in case it is from a principal or a deputy.
    pub fn handle_order(&mut self, now: Moment, from: ServerId, cut: CutId, order: Order) {
        if order == Order::Coordinate && self.last_errand.replace(cut) != Some(cut) {
            self.errand = Some((from, cut));
        }
        let is_delegated = |it: &&mut Round| it.cut == cut && matches!(it.phase, Phase::Delegated);
        let Some(round) = self.round.as_mut().filter(is_delegated) else { return };
        match order {
            Order::Taken => self.succeed(now),
            Order::Release => self.give_up(now),
            _ => round.deadline = now + timing::CUT_REPLY_TIMEOUT,
        }
    }

    pub fn handle_reply(&mut self, now: Moment, from: ServerId, reply: Reply) {
        let is_awaited = |it: &&mut Round| it.cut == reply.cut && it.awaited.contains(&from);
        let Some(round) = self.round.as_mut().filter(is_awaited) else { return };
        let owner = round.owners.get_mut(&from).expect("only owners are awaited");
        round.deadline = now + timing::CUT_REPLY_TIMEOUT;
        let took = now - std::mem::replace(&mut owner.asked_at, now);
        match (&round.phase, reply.done) {
            (_, Done::Refused) => {
                if !round.has_waited {
                    self.margins.double(from);
                }
                return self.give_up(now);
            }
            (Phase::Probing, Done::Probed) => {
                (owner.round_trip, owner.slowest) =
                    (owner.round_trip.min(took), owner.slowest.max(took));
                self.margins.cover(from, owner.slowest - owner.round_trip);
                owner.probes += 1;
                if owner.probes < PROBES {
                    return self.orders.push_back((from, round.cut, Order::Probe));
                }
            }
            (Phase::Pausing(_), Done::Paused(pause)) => {
                owner.pause = Some(pause);
                round.has_waited |= self.margins.cover(from, took.saturating_sub(owner.round_trip));
            }
            (Phase::Sealing, Done::Sealed) => {}
            _ => return,
        }
        round.awaited.remove(&from);
        round.regions.extend(reply.regions);
        if round.awaited.is_empty() {
            self.end_phase(now);
        }
    }

    pub fn poll_order(&mut self) -> Option<(ServerId, CutId, Order)> {
        self.orders.pop_front()
    }

    fn begin(&mut self, now: Moment, awaited: BTreeSet<ServerId>) {
        if now >= self.rests_until + timing::CUT_REPLY_TIMEOUT {
            (self.margins, self.deputy) = Default::default();
        }
        let (principal, cut) = self.errand.take().unzip();
        let cut = cut.unwrap_or_else(|| {
            let cut = self.next_cut;
            (self.next_cut.0, self.is_next_wanted) = (cut.0.wrapping_add(1 << 32 | 1), false);
            cut
        });
        self.orders.extend(awaited.iter().map(|&to| (to, cut, Order::Probe)));
        let owner = || Owner {
            asked_at: now,
            probes: 0,
            round_trip: Duration::MAX,
            slowest: Duration::ZERO,
            pause: None,
        };
        self.round = Some(Round {
            cut,
            principal,
            phase: Phase::Probing,
            owners: awaited.iter().map(|&server| (server, owner())).collect(),
            awaited,
            regions: BTreeMap::new(),
            deadline: now + timing::CUT_REPLY_TIMEOUT,
            has_waited: false,
        });
    }

    fn end_phase(&mut self, now: Moment) {
        let Some(round) = &mut self.round else { return };
        if matches!(round.phase, Phase::Pausing(_)) && round.begin_wave(now, &self.margins) {
            return;
        }
        let regions = std::mem::take(&mut round.regions);
        // Handoffs are numbered afresh in each epoch, and two epochs may disagree on who owns an object.
        if regions.len() < self.region_count || regions.values().min() != regions.values().max() {
            return self.give_up(now);
        }
        match round.phase {
            Phase::Probing => {
                self.deputy = round.deputy((self.me, self.deputy), &self.margins);
                if let Some(deputy) = self.deputy {
                    round.phase = Phase::Delegated;
                    self.orders.push_back((deputy, round.cut, Order::Coordinate));
                } else {
                    round.begin_wave(now, &self.margins);
                }
            }
            Phase::Pausing(_) => {
                round.phase = Phase::Sealing;
                round.awaited.extend(round.owners.keys());
                for (&to, owner) in &round.owners {
                    let pause = owner.pause.expect("every owner has paused");
                    self.orders.push_back((to, round.cut, Order::Seal(pause)));
                }
            }
            Phase::Sealing => self.succeed(now),
            Phase::Delegated => unreachable!("no owner is awaited then"),
        }
    }

    fn succeed(&mut self, now: Moment) {
        let Some(Round { cut, principal, .. }) = self.round.take() else { return };
        self.orders.extend(principal.map(|to| (to, cut, Order::Taken)));
        self.taken.truncate(REMEMBERED - 1);
        self.taken.push_front(cut);
        (self.margins, self.deputy) = Default::default();
        self.rests_until = now + timing::REST_AFTER_CUT;
    }

    fn give_up(&mut self, now: Moment) {
        let Some(round) = self.round.take() else { return };
        self.orders.extend(round.owners.keys().map(|&to| (to, round.cut, Order::Release)));
        self.rests_until = now + timing::REST_AFTER_CUT;
    }
}

impl Round {
    /// Turns to those with the largest margin of the owners that have yet to pause, and returns whether there are any.
    /// The farthest is told first, so that their replies come together and no near one waits for it.
    fn begin_wave(&mut self, now: Moment, margins: &Margins) -> bool {
        let running = self.owners.iter().filter(|(_, it)| it.pause.is_none());
        let Some(margin) = running.clone().map(|(&id, _)| margins.of(id)).max() else {
            return false;
        };
        let wave = running.filter(|(id, _)| margins.of(**id) == margin);
        let longest = wave.clone().map(|(_, owner)| owner.round_trip).max().unwrap_or_default();
        let mut due = Vec::from_iter(wave.map(|(&to, it)| (now + (longest - it.round_trip), to)));
        due.sort_by(|one, other| other.cmp(one));
        self.awaited.extend(due.iter().map(|(_, to)| to));
        self.phase = Phase::Pausing(due);
        true
    }

    /// The owner to leave this cut to, if most of the others seem late. The `last` one knows their margins best.
    fn deputy(
        &self,
        (me, last): (ServerId, Option<ServerId>),
        margins: &Margins,
    ) -> Option<ServerId> {
        let others = self.owners.iter().filter(|(id, _)| **id != me);
        let others = Vec::from_iter(others.map(|(&id, it)| (it.round_trip + margins.of(id), id)));
        let late = others.iter().filter(|(longest_pause, _)| *longest_pause > LATE).count();
        let may_delegate = self.principal.is_none() && self.owners.contains_key(&me);
        let best =
            others.iter().min_by_key(|&&(longest_pause, id)| (Some(id) != last, longest_pause));
        best.filter(|_| may_delegate && late > 1 && 2 * late > others.len()).map(|(_, id)| *id)
    }
}
