//! Sends a viewer no more than its link and its game can take.
//!
//! A queue of old frames can form in the kernel, a modem, a proxy or the game, and the server sees only
//! the first. So the client reports how many frames its game has taken. A client that keeps up is left
//! alone. One that falls behind is *paced*: only a round trip of frames may be unreported, and its
//! [budget](Throughput) follows what gets through. `journal/pacing.md` has the rivals.

#[cfg(test)]
mod tests;
mod throughput;
mod trial;

use std::{collections::VecDeque, time::Duration};

use meridian_protocol::wire::Notice;
use meridian_world::{Moment, timing};

pub(crate) use self::throughput::Demand;
use self::throughput::{Delivery, LEAST_BUDGET_BYTES_PER_S, Throughput};
use crate::{
    farewell::Farewell,
    round_trip::{LAST_PING, time_for_reading},
};

// Each of these is counted on top of the round trip.

/// A client that moves ten times a second reports every frame within this time, without being asked.
const ASK_AFTER: Duration = Duration::from_millis(150);
/// A client with no reports to put on its moves pays a packet for each, so it is asked less often.
const PING_AFTER: Duration = Duration::from_millis(600);
/// A reply that takes longer has waited in a queue, or for a lost packet.
const LATE_AFTER: Duration = Duration::from_millis(100);
/// TCP mends nearly any loss sooner.
const OVERDUE_AFTER: Duration = Duration::from_millis(300);
/// A client that has only pings to go by may have stopped answering them, and still read its frames.
const PINGS_IGNORED_AFTER: Duration = Duration::from_secs(10);

/// A view keeps events for a second. So that none is missed, even a client that reports nothing is sent
/// a frame this often, at the least budget.
const LONGEST_HOLD: Duration = Duration::from_millis(600);

/// So many late replies in a row show a queue. A loss makes just one late.
const LATE_IN_A_ROW: u8 = 3;
/// A ping names a count of frames, modulo this.
const PING_COUNTS: u64 = 1 << 13;
/// A paced client is sent few frames at a time, but a run of enters can't be cut.
const MAX_TIMED_FRAMES: usize = 64;

/// How a client says what it has taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reporting {
    /// It has the feature `REPORTS`.
    Reports,
    /// It answers pings, which show how far it has read.
    Pongs,
    /// It has yet to answer a ping, so only its socket can hold it back.
    Silent,
}

pub(crate) struct Pacer {
    reporting: Reporting,
    /// How many frames have been sent on the connection, and how many of them reported.
    sent: u64,
    taken: u64,
    /// The least time in which it has replied. Only a ping on an empty line can raise it.
    round_trip: Duration,
    /// How many replies have been asked for, and have not come.
    owed_replies: u32,
    state: State,
}

enum State {
    /// It keeps up. One frame at a time is timed.
    Unpaced {
        timed: Option<Timed>,
        late_in_a_row: u8,
    },
    Paced(Box<Paced>),
}

#[derive(Clone, Copy)]
struct Timed {
    /// The count of frames that ends with it.
    count: u64,
    sent_at: Moment,
    /// Its bytes, and those of all frames since.
    bytes: usize,
    /// Those of the unreported frames before it.
    bytes_ahead: usize,
    /// Otherwise its report waits for the client's next move.
    is_asked_for: bool,
}

struct Paced {
    in_flight: VecDeque<Flight>,
    /// When the last flight was reported, or the first was sent.
    reported_at: Moment,
    /// When it last showed that it is reading the notices which its frames wait behind.
    read_at: Moment,
    /// When the last frame was sent, or pacing began.
    sent_at: Moment,
    throughput: Throughput,
}

/// Frames that have yet to be reported. Those from before pacing began make one flight.
#[derive(Clone, Copy)]
struct Flight {
    /// The count of frames that ends with them.
    count: u64,
    frames: usize,
    bytes: usize,
    /// Those of earlier frames that it waits behind, and that no flight has.
    bytes_ahead: usize,
    /// When the first was sent.
    sent_at: Moment,
}

impl State {
    const UNPACED: Self = Self::Unpaced { timed: None, late_in_a_row: 0 };
}

impl Pacer {
    /// Starts from the time between the Greeting and the Hello.
    pub fn new(reporting: Reporting, round_trip: Duration) -> Self {
        Self { reporting, sent: 0, taken: 0, round_trip, owed_replies: 0, state: State::UNPACED }
    }

    pub fn is_paced(&self) -> bool {
        matches!(self.state, State::Paced(_))
    }

    /// Whether its link is narrow, or has yet to show that it isn't.
    pub fn may_be_narrow(&self) -> bool {
        self.is_paced() || self.sent == 0 || self.taken == 0 && self.reporting != Reporting::Silent
    }

    /// Whether it has stayed paced for longer than a hitch takes, so that its game should be told.
    pub fn is_throttled(&self) -> bool {
        matches!(&self.state, State::Paced(paced) if paced.throughput.is_known())
    }

    /// Whether every frame has been reported.
    pub fn is_drained(&self) -> bool {
        self.taken == self.sent
    }

    /// How many more frames may be sent, if it is paced. A ping that `is_measuring` needs an empty line.
    pub fn window(&self, now: Moment, is_measuring: bool) -> Option<u64> {
        let State::Paced(paced) = &self.state else { return None };
        let way = self.round_trip.saturating_sub(2 * timing::STEP);
        let on_the_way = way.div_duration_f32(timing::TICK).ceil() as u64;
        let most = if is_measuring { 1 } else { 1 + on_the_way };
        let least = u64::from(now - paced.sent_at >= LONGEST_HOLD);
        Some(most.saturating_sub(self.sent - self.taken).max(least))
    }

    /// The most that should be sent in a second, if what the view wants doesn't get through.
    pub fn budget_bytes_per_s(&self, now: Moment) -> Option<u32> {
        let State::Paced(paced) = &self.state else { return None };
        if paced.silence(now) > self.round_trip + LONGEST_HOLD {
            return Some(LEAST_BUDGET_BYTES_PER_S as u32);
        }
        paced.throughput.budget_bytes_per_s()
    }

    /// Whether it has reported nothing for so long that even the narrowest link would have carried it,
    /// and the longest `run` of notices between two pings.
    pub fn has_stopped_reading(&self, now: Moment, run: Duration) -> bool {
        let State::Paced(paced) = &self.state else { return false };
        let bytes = paced.in_flight.front().map_or(0, |it| it.bytes + it.bytes_ahead);
        let passage = Duration::from_secs_f32(bytes as f32 / LEAST_BUDGET_BYTES_PER_S);
        let silence = paced.silence(now).min(now - paced.read_at);
        silence > timing::MAX_BACKED_UP + passage + time_for_reading(run)
    }

    /// It has answered a ping that was not the pacer's. While it owes a report, those follow only notices.
    pub fn note_reading(&mut self, now: Moment) {
        if let State::Paced(paced) = &mut self.state {
            paced.read_at = now;
        }
    }

    /// Counts a frame of so many `bytes` that is about to follow `notice`.
    pub fn note_frame(&mut self, now: Moment, bytes: usize, notice: &mut Notice) {
        self.sent += 1;
        let patience = if self.reporting == Reporting::Reports { ASK_AFTER } else { PING_AFTER };
        let asks = match &mut self.state {
            State::Paced(paced) => {
                paced.sent_at = now;
                if paced.in_flight.len() < MAX_TIMED_FRAMES {
                    paced.in_flight.push_back(Flight {
                        count: self.sent,
                        frames: 1,
                        bytes,
                        bytes_ahead: 0,
                        sent_at: now,
                    });
                }
                true
            }
            State::Unpaced { timed, late_in_a_row } => {
                let is_quiet =
                    |it: Timed| !it.is_asked_for && now - it.sent_at > self.round_trip + patience;
                let is_wanted = self.sent == 1 || timed.map_or(*late_in_a_row > 0, is_quiet);
                let is_asked_for = is_wanted && notice.ping == 0;
                if is_asked_for || timed.is_none() {
                    let (count, bytes_ahead) =
                        (self.sent, timed.map_or(0, |it| it.bytes + it.bytes_ahead));
                    *timed = Some(Timed { count, sent_at: now, bytes, bytes_ahead, is_asked_for });
                } else if let Some(timed) = timed {
                    timed.bytes += bytes;
                }
                is_asked_for
            }
        };
        if asks {
            self.ask(notice);
        }
    }

    /// Finds out with the Welcome whether the client answers pings, before any frame can be in the way.
    pub fn greet(&mut self, welcome: &mut Notice) {
        if self.reporting == Reporting::Silent {
            self.ask(welcome);
        }
    }

    /// Has the client reply as soon as it has taken all frames up to the message of this `notice`.
    fn ask(&mut self, notice: &mut Notice) {
        self.owed_replies = self.owed_replies.saturating_add(1);
        match self.reporting {
            Reporting::Reports => notice.report = true,
            _ => notice.ping = LAST_PING + 1 + (self.sent % PING_COUNTS) as u32,
        }
    }

    /// Notes that a reply may have come. Returns whether any was owed.
    pub fn take_owed_reply(&mut self) -> bool {
        let was_owed = self.owed_replies > 0;
        self.owed_replies -= u32::from(was_owed);
        was_owed
    }

    /// The count of frames that a pong vouches for, if it answers one of the pacer's pings.
    pub fn read_pong(&mut self, ping: u32) -> Option<u64> {
        let named = u64::from(ping.checked_sub(LAST_PING + 1)?);
        if self.reporting == Reporting::Silent {
            self.reporting = Reporting::Pongs;
        }
        self.sent.checked_sub(self.sent.wrapping_sub(named) % PING_COUNTS)
    }

    /// A ping has been answered in this time. While it is paced, pings go on an empty line.
    pub fn handle_round_trip(&mut self, measured: Duration) {
        self.round_trip = if self.is_paced() { measured } else { measured.min(self.round_trip) };
    }

    /// The game has `taken` so many frames. Without a `demand`, the server is too late to time that.
    pub fn handle_report(
        &mut self,
        now: Moment,
        taken: u64,
        demand: Option<Demand>,
    ) -> Result<(), Farewell> {
        if taken > self.sent {
            return Err(Farewell::malformed("a Submit counts more frames than were sent"));
        } else if taken <= self.taken {
            return Ok(());
        }
        self.taken = taken;
        match &mut self.state {
            State::Unpaced { timed, late_in_a_row } => {
                let Some(timed) = timed.take_if(|it| it.count <= taken) else { return Ok(()) };
                let took = now - timed.sent_at;
                self.round_trip = self.round_trip.min(took);
                if timed.is_asked_for {
                    let is_late = demand.is_some() && took > self.round_trip + LATE_AFTER;
                    *late_in_a_row = if is_late { *late_in_a_row + 1 } else { 0 };
                }
            }
            State::Paced(paced) => {
                if let Some(newest) = paced.in_flight.iter().rfind(|it| it.count <= taken) {
                    self.round_trip = self.round_trip.min(now - newest.sent_at);
                }
                let delivery = paced.take_reported(now, taken, self.round_trip);
                if let Some((delivery, demand)) = delivery.zip(demand) {
                    paced.throughput.learn(delivery, demand);
                    if paced.throughput.keeps_up(demand) {
                        self.state = State::UNPACED;
                    }
                }
            }
        }
        Ok(())
    }

    /// Begins to pace a client that is behind. Call it only when all that the client has sent is read.
    pub fn review(&mut self, now: Moment, notice: &mut Notice) {
        match &self.state {
            State::Unpaced { timed, .. } if self.reporting == Reporting::Silent => {
                if timed.is_some_and(|it| now - it.sent_at > PINGS_IGNORED_AFTER) {
                    self.state = State::UNPACED;
                }
            }
            State::Unpaced { timed, late_in_a_row } => {
                let is_overdue = |it: Timed| {
                    it.is_asked_for && now - it.sent_at > self.round_trip + OVERDUE_AFTER
                };
                if *late_in_a_row >= LATE_IN_A_ROW || timed.is_some_and(is_overdue) {
                    let since_timed =
                        timed.map(|Timed { count, sent_at, bytes, bytes_ahead, .. }| {
                            let frames = (self.sent + 1 - count) as usize;
                            Flight { count: self.sent, frames, bytes, bytes_ahead, sent_at }
                        });
                    let (in_flight, throughput) =
                        (since_timed.into_iter().collect(), Throughput::default());
                    self.state = State::Paced(Box::new(Paced {
                        in_flight,
                        reported_at: timed.map_or(now, |it| it.sent_at),
                        read_at: Moment(0),
                        sent_at: now,
                        throughput,
                    }));
                    self.ask(notice);
                }
            }
            State::Paced(paced) => {
                if self.reporting == Reporting::Pongs && paced.silence(now) > PINGS_IGNORED_AFTER {
                    (self.reporting, self.state) = (Reporting::Silent, State::UNPACED);
                }
            }
        }
    }

    /// The server is not reading the client, so a missing report says nothing.
    pub fn suspend(&mut self) {
        self.state = State::UNPACED;
    }
}

impl Paced {
    /// For how long the oldest flight has been the next to be reported.
    fn silence(&self, now: Moment) -> Duration {
        self.in_flight.front().map_or(Duration::ZERO, |it| now - it.sent_at.max(self.reported_at))
    }

    /// Forgets the frames that are now reported, and says how long they kept the link or the game busy.
    fn take_reported(&mut self, now: Moment, taken: u64, round_trip: Duration) -> Option<Delivery> {
        let sent_at = self.in_flight.front().filter(|it| it.count <= taken)?.sent_at;
        let last_report = std::mem::replace(&mut self.reported_at, now);
        let landed = self.in_flight.drain(..self.in_flight.partition_point(|it| it.count <= taken));
        let (frames, bytes) = landed.fold((0, 0), |sum, it| (sum.0 + it.frames, sum.1 + it.bytes));
        let busy = now - last_report.max(sent_at + round_trip).min(now);
        Some(Delivery { frames, bytes, busy })
    }
}
