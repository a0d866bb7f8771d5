//! How a region's owner finds out that an avatar's player has gone.
//!
//! Silence proves nothing: a session's changes and touches may be stuck on a slow server, or on the
//! far side of a split. So four times in each grace period the owner takes a *roll call*. It asks
//! every server about the sessions that the region has not heard from since the last one. A session
//! counts as absent only once each server in reach has said that it doesn't have it, and only if
//! those servers are most of the cluster. The region deletes an avatar after five absences in a row.
//!
//! Each absence stands for a whole interval in which the avatar's region ran. So after a stop, the
//! owner starts the interval again, both for its own roll calls and for the avatars that it hands off.
//!
//! A server that is out of reach is not waited for. It has either failed or is cut off, and in both
//! cases its clients go to the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meridian_region::{Attendance, Command, ROLL_CALLS_PER_GRACE, Region, WriterId};
use meridian_world::{HashMap, Moment, ObjectId, RegionId, ServerId, timing};
use serde::{Deserialize, Serialize};

/// While a commit or a tick takes so long, the region may have stopped, and no avatar's grace is used up.
pub(crate) const BACKED_UP: Duration = Duration::from_millis(250);

/// Asks a server's front which of these sessions it has, or has lately had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollCall {
    pub(crate) region: RegionId,
    /// By the owner's clock. It tells one roll call from the next.
    began: Moment,
    sessions: Vec<WriterId>,
}

/// The answer to a [`RollCall`].
#[derive(Debug, Serialize, Deserialize)]
pub struct RollCallAnswer {
    pub(crate) region: RegionId,
    began: Moment,
    /// Each session that the server knows, with how long ago its last connection there ended.
    known: Vec<(WriterId, Duration)>,
}

impl RollCall {
    /// `gone_for` says how long a session has had no connection here, if it ever had one.
    pub fn answer(self, gone_for: impl Fn(WriterId) -> Option<Duration>) -> RollCallAnswer {
        let known = self.sessions.into_iter().filter_map(|it| Some((it, gone_for(it)?))).collect();
        RollCallAnswer { region: self.region, began: self.began, known }
    }
}

/// The servers that may be serving clients, as one host sees them.
#[derive(Default)]
pub(crate) struct Reach {
    /// When each was last in reach, with its front running.
    pub running_at: BTreeMap<ServerId, Moment>,
    /// Whether those in reach now are most of the cluster.
    pub is_majority: bool,
}

/// One region's roll calls.
pub(crate) struct Expiry {
    grace: Duration,
    /// The last time that the region was seen to be running.
    polled_at: Moment,
    /// Since when it has been running under this owner without a break.
    running_since: Moment,
    next_at: Moment,
    current: Option<Round>,
    /// When the last roll call that counted began.
    counted_at: Moment,
    /// The latest time at which any server is known to have had each session.
    held_at: HashMap<WriterId, Moment>,
}

struct Round {
    began: Moment,
    silent: Vec<(ObjectId, WriterId)>,
    answered: BTreeSet<ServerId>,
    ask_at: Moment,
}

/// What the owner must do next.
pub(crate) enum Chore {
    Ask(Vec<ServerId>, RollCall),
    Propose(Command),
}

impl Expiry {
    pub fn new(now: Moment, grace: Duration) -> Self {
        let next_at = now + grace / u32::from(ROLL_CALLS_PER_GRACE);
        Self {
            grace,
            polled_at: now,
            running_since: now,
            next_at,
            current: None,
            counted_at: now,
            held_at: HashMap::default(),
        }
    }

    /// An answer that comes too late to say who is absent still says who is not.
    pub fn handle_answer(&mut self, now: Moment, from: ServerId, answer: RollCallAnswer) {
        for (session, gone_for) in answer.known {
            let held_at = self.held_at.entry(session).or_default();
            *held_at = Moment(now.0.saturating_sub(gone_for.as_micros() as u64)).max(*held_at);
        }
        if let Some(round) = self.current.as_mut().filter(|round| round.began == answer.began) {
            round.answered.insert(from);
        }
    }

    /// Whether the region may have been stopped at any time in the last interval between roll calls.
    pub fn was_lately_stopped(&self, now: Moment) -> bool {
        now - self.polled_at > BACKED_UP
            || now - self.running_since < self.grace / u32::from(ROLL_CALLS_PER_GRACE)
    }

    /// Call it at every tick at which the region is known to be running.
    pub fn poll(&mut self, now: Moment, region: &Region, reach: &Reach) -> Option<Chore> {
        let interval = self.grace / u32::from(ROLL_CALLS_PER_GRACE);
        if now - std::mem::replace(&mut self.polled_at, now) > BACKED_UP {
            // A roll call stands for a whole interval in which the region ran, so this one starts again.
            (self.running_since, self.next_at, self.current) = (now, now + interval, None);
        }
        if now >= self.next_at {
            if self.current.take().is_some() {
                // Nobody is marked absent, but the region still checks on holders of control.
                return Some(Chore::Propose(self.command(Vec::new())));
            }
            self.next_at = now + interval;
            if !region.wants_roll_call() {
                self.counted_at = now;
                return None;
            }
            self.current = Some(Round {
                began: now,
                silent: region.silent_avatars(),
                answered: BTreeSet::new(),
                ask_at: now,
            });
        }
        let round = self.current.as_mut()?;
        // A very slow server is in reach only now and then.
        let running = reach.running_at.iter().filter(|(_, then)| round.began - **then < interval);
        let awaited = running.map(|(server, _)| *server).filter(|it| !round.answered.contains(it));
        let awaited = Vec::from_iter(awaited);
        if round.silent.is_empty() || (awaited.is_empty() && reach.is_majority) {
            return self.current.take().map(|round| Chore::Propose(self.count(round)));
        }
        (now >= round.ask_at).then(|| {
            round.ask_at = now + timing::FIRST_BATCH_PATIENCE;
            let sessions = round.silent.iter().map(|(_, session)| *session).collect();
            Chore::Ask(awaited, RollCall { region: region.id(), began: round.began, sessions })
        })
    }

    fn count(&mut self, Round { began, silent, .. }: Round) -> Command {
        let previous = std::mem::replace(&mut self.counted_at, began);
        let held_at = std::mem::take(&mut self.held_at);
        let attendance = |session| match held_at.get(&session) {
            Some(&then) if then > previous => Attendance::Present,
            Some(&then) if began - then < self.grace => Attendance::LeftLately,
            _ => Attendance::Absent,
        };
        self.command(silent.into_iter().map(|(id, it)| (id, attendance(it))).collect())
    }

    fn command(&self, roll: Vec<(ObjectId, Attendance)>) -> Command {
        Command::RollCall {
            roll,
            interval_ms: self.grace.as_millis() as u32 / u32::from(ROLL_CALLS_PER_GRACE),
        }
    }
}
