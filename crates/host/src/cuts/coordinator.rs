//! Brings all the owners to pause at one instant, each for as short a time as its link allows.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use meridian_world::{CutAnswer, CutId, Moment, RegionId, ServerId, timing};

use super::{Done, Order, PauseId, Reply};

/// The quickest of them counts, since an owner that seemed farther than it is would be paused too early.
const PROBES: u8 = 3;
/// How many cuts are remembered for clients that have yet to poll.
const REMEMBERED: usize = 16;
const MAX_MARGIN: Duration = Duration::from_secs(2);

pub(crate) struct Coordinator {
    region_count: usize,
    round: Option<Round>,
    next_cut: CutId,
    is_next_wanted: bool,
    /// However often clients ask, no change meets two pauses.
    rests_until: Moment,
    /// How much longer than its quickest round trip an owner may stay paused. It doubles whenever a pause runs
    /// out, so that a busy or uneven cluster gets its cut too, and starts afresh for the next export.
    margin: Duration,
    taken: VecDeque<CutId>,
    orders: VecDeque<(ServerId, CutId, Order)>,
}

/// One attempt at a cut.
struct Round {
    cut: CutId,
    phase: Phase,
    owners: BTreeMap<ServerId, Owner>,
    /// The owners that have yet to finish this phase.
    awaited: BTreeSet<ServerId>,
    /// The regions of those that have, with their epochs.
    regions: BTreeMap<RegionId, u64>,
    deadline: Moment,
}

enum Phase {
    Probing,
    /// With when to tell each owner that hasn't been told, the soonest last.
    Pausing(Vec<(Moment, ServerId)>),
    Sealing,
}

struct Owner {
    probed_at: Moment,
    probes: u8,
    round_trip: Duration,
    pause: Option<PauseId>,
}

impl Coordinator {
    /// `seed` is random for each process, so that no two coordinators give a cut the same name.
    pub fn new(seed: u64, region_count: usize) -> Self {
        Self {
            region_count,
            round: None,
            next_cut: CutId(seed),
            is_next_wanted: false,
            rests_until: Moment(0),
            margin: timing::CUT_PAUSE_MARGIN,
            taken: VecDeque::new(),
            orders: VecDeque::new(),
        }
    }

    /// Names a cut whose instant is yet to come.
    pub fn take(&mut self) -> CutId {
        if let Some(round) = self.round.as_ref().filter(|it| !matches!(it.phase, Phase::Sealing)) {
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
            None if self.is_next_wanted && now >= self.rests_until => self.begin(now, owners()),
            Some(round) if now >= round.deadline => self.give_up(now),
            Some(Round { cut, phase: Phase::Pausing(due), owners, .. }) => {
                while let Some((_, to)) = due.pop_if(|(at, _)| now >= *at) {
                    let at_most = owners[&to].round_trip + self.margin;
                    self.orders.push_back((to, *cut, Order::Pause(at_most)));
                }
            }
            _ => {}
        }
    }

    pub fn handle_reply(&mut self, now: Moment, from: ServerId, reply: Reply) {
        let is_awaited = |it: &&mut Round| it.cut == reply.cut && it.awaited.contains(&from);
        let Some(round) = self.round.as_mut().filter(is_awaited) else { return };
        let owner = round.owners.get_mut(&from).expect("only owners are awaited");
        round.deadline = now + timing::CUT_REPLY_TIMEOUT;
        match (&round.phase, reply.done) {
            (_, Done::Refused) => {
                self.margin = MAX_MARGIN.min(2 * self.margin);
                return self.give_up(now);
            }
            (Phase::Probing, Done::Probed) => {
                owner.round_trip = owner.round_trip.min(now - owner.probed_at);
                (owner.probed_at, owner.probes) = (now, owner.probes + 1);
                if owner.probes < PROBES {
                    return self.orders.push_back((from, round.cut, Order::Probe));
                }
            }
            (Phase::Pausing(_), Done::Paused(pause)) => owner.pause = Some(pause),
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
            self.margin = timing::CUT_PAUSE_MARGIN;
        }
        let cut = self.next_cut;
        (self.next_cut.0, self.is_next_wanted) = (cut.0.wrapping_add(1 << 32 | 1), false);
        self.orders.extend(awaited.iter().map(|&to| (to, cut, Order::Probe)));
        let owner = || Owner { probed_at: now, probes: 0, round_trip: Duration::MAX, pause: None };
        self.round = Some(Round {
            cut,
            phase: Phase::Probing,
            owners: awaited.iter().map(|&server| (server, owner())).collect(),
            awaited,
            regions: BTreeMap::new(),
            deadline: now + timing::CUT_REPLY_TIMEOUT,
        });
    }

    fn end_phase(&mut self, now: Moment) {
        let Some(round) = &mut self.round else { return };
        let regions = std::mem::take(&mut round.regions);
        // Handoffs are numbered afresh in each epoch, and two epochs may disagree on who owns an object.
        if regions.len() < self.region_count || regions.values().min() != regions.values().max() {
            return self.give_up(now);
        }
        round.awaited.extend(round.owners.keys());
        match round.phase {
            Phase::Probing => round.phase = Phase::Pausing(round.schedule(now)),
            Phase::Pausing(_) => {
                round.phase = Phase::Sealing;
                for (&to, owner) in &round.owners {
                    let pause = owner.pause.expect("every owner has paused");
                    self.orders.push_back((to, round.cut, Order::Seal(pause)));
                }
            }
            Phase::Sealing => {
                self.taken.truncate(REMEMBERED - 1);
                self.taken.push_front(round.cut);
                self.margin = timing::CUT_PAUSE_MARGIN;
                (self.round, self.rests_until) = (None, now + timing::REST_AFTER_CUT);
            }
        }
    }

    fn give_up(&mut self, now: Moment) {
        let Some(round) = self.round.take() else { return };
        self.orders.extend(round.owners.keys().map(|&to| (to, round.cut, Order::Release)));
        self.rests_until = now + timing::REST_AFTER_CUT;
    }
}

impl Round {
    /// The farthest owner is told first, so that all replies come together and no near one waits for it.
    fn schedule(&self, now: Moment) -> Vec<(Moment, ServerId)> {
        let longest = self.owners.values().map(|owner| owner.round_trip).max().unwrap_or_default();
        let due = self.owners.iter().map(|(&to, owner)| (now + (longest - owner.round_trip), to));
        let mut due = Vec::from_iter(due);
        due.sort_by(|one, other| other.cmp(one));
        due
    }
}
