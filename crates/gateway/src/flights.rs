//! The batches that have no answer yet, and how the gateway learns that one was lost.
//!
//! Silence proves nothing, since an overloaded region is silent too, and copies would only add to its queue. But a
//! region answers batches in the order in which they were sent. So a batch is lost once a later one has been answered.
//! If one is overdue and there is no later one, an empty batch is sent after it, as TCP sends a tail loss probe.
//!
//! A pursuit may have gone on to other regions, so nothing shows that it is lost. One that may be is repeated, and the first
//! answer counts. If it were given up, then in an overload each answer would come just too late.

use std::{collections::BTreeMap, time::Duration};

use meridian_region::{Batch, Command, Cost, Request};
use meridian_world::{Land, Moment, RegionId, ServerId, Stamp, timing};

use crate::{Order, writers::TrackKey};

const PURSUIT_HOPS: u8 = 16;

/// One batch.
pub(crate) struct Flight {
    pub region: RegionId,
    pub owner: ServerId,
    /// It may pass through any region, and not just the one that it was sent to.
    pub is_pursuit: bool,
    /// Each track, and how many of its requests.
    pub runs: Vec<(TrackKey, usize)>,
    pub cost: Cost,
}

struct Sent {
    flight: Flight,
    /// When its last copy left, and the highest number of any batch by then.
    at: Moment,
    after: u64,
    /// Whether it is a pursuit, and some region has changed owner since then.
    may_have_strayed: bool,
}

/// Why flights are repeated.
#[derive(Clone, Copy)]
pub(crate) enum Doubt {
    /// Pursuits should have been answered by now.
    Silence,
    /// An envelope to or from this server was lost. Flights that have only just left were not in it.
    Loss(ServerId),
}

/// How one region's owner has been answering.
#[derive(Clone)]
struct Lane {
    /// How long an answer may take before a probe is sent.
    patience: Duration,
    /// How long the last one took.
    round_trip: Duration,
    /// When the last probe left, and its number.
    probe: Option<(Moment, u64)>,
    /// The highest number of a batch that it has answered, and that was no pursuit.
    answered: u64,
}

const NEW_LANE: Lane = Lane {
    patience: timing::FIRST_BATCH_PATIENCE,
    round_trip: Duration::ZERO,
    probe: None,
    answered: 0,
};

pub(crate) struct Flights {
    me: ServerId,
    last_number: u64,
    sent: BTreeMap<u64, Sent>,
    lanes: Vec<Lane>,
}

impl Flights {
    /// `seed` is random for each process, so that no answer to an earlier process is believed.
    pub fn new(me: ServerId, land: &Land, seed: u64) -> Self {
        let lanes = vec![NEW_LANE; land.region_count()];
        Self { me, last_number: seed >> 1, sent: BTreeMap::new(), lanes }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Flight> {
        self.sent.values().map(|sent| &sent.flight)
    }

    pub fn get(&self, number: u64) -> Option<&Flight> {
        self.sent.get(&number).map(|sent| &sent.flight)
    }

    /// Returns the command that carries a new flight's `requests`.
    pub fn launch(
        &mut self,
        (now, clock): (Moment, Stamp),
        flight: Flight,
        requests: Vec<Request>,
    ) -> Order {
        self.last_number += 1;
        let number = self.last_number;
        let order = flight.order(Batch { gateway: self.me, number, sent: clock, requests });
        self.sent.insert(number, Sent { flight, at: now, after: number, may_have_strayed: false });
        order
    }

    /// A pursuit whose answer nobody waits for.
    pub fn without_answer(&mut self, request: Request) -> Command {
        self.last_number += 1;
        let (gateway, number) = (self.me, self.last_number);
        let batch = Batch { gateway, number, sent: Stamp(0), requests: vec![request] };
        Command::Pursue { batch, hops_left: PURSUIT_HOPS }
    }

    /// Ends the flight that so many `answers` from `region` are for, and returns it with its round trip.
    pub fn land(
        &mut self,
        now: Moment,
        region: RegionId,
        number: u64,
        answers: usize,
    ) -> Option<(Flight, Duration)> {
        let Some(Sent { flight, at, .. }) = self.take(number, answers) else {
            // An answer to an earlier probe counts too, or none would in a queue that keeps growing.
            let lane = &mut self.lanes[region.index()];
            if answers == 0 && lane.probe.is_some_and(|(_, last)| number <= last) {
                lane.answered = lane.answered.max(number);
            }
            return None;
        };
        let (lane, round_trip) = (&mut self.lanes[flight.region.index()], now - at);
        lane.round_trip = round_trip;
        lane.patience =
            (3 * round_trip).clamp(timing::FIRST_BATCH_PATIENCE, timing::LAST_BATCH_PATIENCE);
        if !flight.is_pursuit {
            lane.answered = lane.answered.max(number);
        }
        Some((flight, round_trip))
    }

    /// Ends a flight that has been sent back with so many `quotes`. That says nothing of the earlier ones.
    pub fn take_back(&mut self, number: u64, quotes: usize) -> Option<Flight> {
        self.take(number, quotes).map(|it| it.flight)
    }

    fn take(&mut self, number: u64, answers: usize) -> Option<Sent> {
        let is_whole = |_: &u64, it: &mut Sent| {
            it.flight.runs.iter().map(|run| run.1).sum::<usize>() == answers
        };
        self.sent.extract_if(number..=number, is_whole).next().map(|(_, sent)| sent)
    }

    /// Ends the flights that a later batch has overtaken. If some region `has_no_owner`, that goes for pursuits that may be lost too,
    /// since they might be led there again and again.
    pub fn take_lost(&mut self, now: Moment, has_no_owner: bool) -> Vec<Flight> {
        let is_lost = |_: &u64, sent: &mut Sent| {
            (has_no_owner || !sent.flight.is_pursuit) && sent.may_be_lost(now, &self.lanes)
        };
        self.sent.extract_if(.., is_lost).map(|(_, sent)| sent.flight).collect()
    }

    /// A region has changed owner, and any pursuit may have been passed on to its last one.
    pub fn note_new_owner(&mut self) {
        self.sent.values_mut().for_each(|it| it.may_have_strayed = it.flight.is_pursuit);
    }

    /// Ends the flights that are known to be lost for another reason.
    pub fn take_if(&mut self, is_lost: impl Fn(&Flight) -> bool) -> Vec<Flight> {
        let lost = self.sent.extract_if(.., |_, sent| is_lost(&sent.flight));
        lost.map(|(_, sent)| sent.flight).collect()
    }

    /// The empty batches that are due, for regions whose answers are overdue.
    pub fn probes(&mut self, (now, clock): (Moment, Stamp)) -> Vec<Order> {
        let mut probes = Vec::new();
        for Sent { flight, at, .. } in self.sent.values() {
            let lane = &mut self.lanes[flight.region.index()];
            let probed_at = lane.probe.map(|(then, _)| then).filter(|then| then > at);
            if now - probed_at.unwrap_or(*at) >= lane.patience {
                self.last_number += 1;
                let (gateway, number) = (self.me, self.last_number);
                lane.probe = Some((now, number));
                if probed_at.is_some() {
                    lane.patience = timing::LAST_BATCH_PATIENCE.min(2 * lane.patience);
                }
                let empty = Batch { gateway, number, sent: clock, requests: Vec::new() };
                probes.push((flight.owner, flight.region, Command::Serve(empty)));
            }
        }
        probes
    }

    /// Returns a copy of each flight that is in doubt for this `reason`.
    pub fn repeat(
        &mut self,
        (now, clock): (Moment, Stamp),
        reason: Doubt,
        mut requests_of: impl FnMut(&Flight) -> Vec<Request>,
    ) -> Vec<Order> {
        let mut copies = Vec::new();
        for (&number, sent) in &mut self.sent {
            let is_in_doubt = match reason {
                Doubt::Silence => sent.flight.is_pursuit && sent.may_be_lost(now, &self.lanes),
                Doubt::Loss(server) => {
                    (sent.flight.owner == server || sent.flight.is_pursuit)
                        && now - sent.at >= timing::REPEAT_AFTER_LOSS
                }
            };
            if is_in_doubt {
                (sent.at, sent.after, sent.may_have_strayed) = (now, self.last_number, false);
                let requests = requests_of(&sent.flight);
                copies.push(sent.flight.order(Batch {
                    gateway: self.me,
                    number,
                    sent: clock,
                    requests,
                }));
            }
        }
        copies
    }

    /// How quickly `region`'s last owner answered says nothing of its new one.
    pub fn forget_pace(&mut self, region: RegionId) {
        self.lanes[region.index()].patience = NEW_LANE.patience;
    }
}

impl Sent {
    fn may_be_lost(&self, now: Moment, lanes: &[Lane]) -> bool {
        let (lane, age) = (&lanes[self.flight.region.index()], now - self.at);
        let is_overtaken = lane.answered > self.after;
        is_overtaken && (!self.flight.is_pursuit || age >= lane.patience)
            || self.may_have_strayed && age >= lane.round_trip
    }
}

impl Flight {
    fn order(&self, batch: Batch) -> Order {
        let command = match self.is_pursuit {
            true => Command::Pursue { batch, hops_left: PURSUIT_HOPS },
            false => Command::Serve(batch),
        };
        (self.owner, self.region, command)
    }
}
