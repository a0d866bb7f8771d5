//! How a region's owner finds out that an avatar's player has gone.
//!
//! Silence proves nothing: a session's changes and touches may be stuck on a slow server, or on the
//! far side of a split. So the owner takes regular *roll calls*. It asks every server about the
//! sessions that the region has not heard from lately. A session counts as away only once each server
//! in reach has said that it doesn't have it, and only if those servers are most of the cluster.
//!
//! The owner also tells the region, with each entry, how long it has run. The region adds that up
//! for each avatar, and deletes those whose clients have been away for the whole grace period.
//!
//! A server that is out of reach is not waited for. It has either failed or is cut off, and in both
//! cases its clients go to the others. But it may have had a session until then, as may one that has
//! restarted, so a roll call says how far back the answers go.
//!
//! A client may also be away because it can't get in. So only the time since most servers last kept callers waiting counts.

use std::{collections::BTreeMap, time::Duration};

use meridian_region::{Attendance, Command, Region, Roll, WriterId};
use meridian_world::{HashMap, Moment, ObjectId, RegionId, ServerId, timing};
use serde::{Deserialize, Serialize};

use crate::stopwatch::millis;

/// An avatar may outlast its grace by a quarter. It waits for one roll call, and may lose the time
/// of two more if a server is drained.
const ROLL_CALLS_PER_GRACE: u32 = 16;
/// A server that has been in reach for so long without answering is slow, and has not just failed.
const SLOW_TO_ANSWER: Duration = Duration::from_secs(3);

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
    /// It remembers nothing from before it started.
    uptime: Duration,
    /// For so long it has kept no caller waiting.
    prompt_for: Duration,
}

impl RollCall {
    /// `gone_for` says how long a session has had no connection here, if it ever had one.
    pub fn answer(
        self,
        uptime: Duration,
        prompt_for: Duration,
        gone_for: impl Fn(WriterId) -> Option<Duration>,
    ) -> RollCallAnswer {
        let known = self.sessions.into_iter().filter_map(|it| Some((it, gone_for(it)?))).collect();
        RollCallAnswer { region: self.region, began: self.began, known, uptime, prompt_for }
    }
}

/// The servers that may be serving clients, as one host sees them.
#[derive(Default)]
pub(crate) struct Reach {
    /// When each was last in reach, with its front running.
    running_at: BTreeMap<ServerId, Moment>,
    /// When that was last noted, which is once a heartbeat.
    noted_at: Moment,
    /// Whether any was running then.
    has_a_front: bool,
    /// Whether those in reach now are most of the cluster.
    pub is_majority: bool,
}

impl Reach {
    pub fn note_running(&mut self, now: Moment, servers: impl Iterator<Item = ServerId>) {
        let mut servers = servers.peekable();
        self.has_a_front = servers.peek().is_some();
        self.running_at.extend(servers.map(|server| (server, now)));
        self.noted_at = now;
    }

    /// Whether a client could come back now. Hosts can run while every front stands still.
    pub fn admits_clients(&self) -> bool {
        self.is_majority && self.has_a_front
    }
}

/// One region's roll calls.
pub(crate) struct Expiry {
    grace: Duration,
    next_at: Moment,
    /// Holders of control are checked on at every other one.
    checks_holders: bool,
    current: Option<Round>,
    /// When the first of the roll calls began that have not been answered in full.
    unanswered_since: Option<Moment>,
    /// The latest time at which any server is known to have had each session.
    held_at: HashMap<WriterId, Moment>,
}

struct Round {
    began: Moment,
    silent: Vec<(ObjectId, WriterId)>,
    /// Each with the time for which it has kept no caller waiting.
    answered: BTreeMap<ServerId, Duration>,
    /// The shortest uptime of those.
    witnessed: Duration,
    ask_at: Moment,
}

/// What the owner must do next.
pub(crate) enum Chore {
    Ask(Vec<ServerId>, RollCall),
    Propose(Command),
}

impl Expiry {
    /// The first roll call is due at once, so that no change of owner puts one off.
    pub fn new(now: Moment, grace: Duration) -> Self {
        Self {
            grace,
            next_at: now,
            checks_holders: false,
            current: None,
            unanswered_since: None,
            held_at: HashMap::default(),
        }
    }

    /// A region that has an avatar is never longer without an entry.
    pub fn longest_pause(&self) -> Duration {
        2 * self.interval()
    }

    fn interval(&self) -> Duration {
        self.grace / ROLL_CALLS_PER_GRACE
    }

    /// An answer that comes too late to say who is absent still says who is not.
    pub fn handle_answer(&mut self, now: Moment, from: ServerId, answer: RollCallAnswer) {
        for (session, gone_for) in answer.known {
            let held_at = self.held_at.entry(session).or_default();
            *held_at = Moment(now.0.saturating_sub(gone_for.as_micros() as u64)).max(*held_at);
        }
        if let Some(round) = self.current.as_mut().filter(|round| round.began == answer.began) {
            round.answered.insert(from, answer.prompt_for);
            round.witnessed = round.witnessed.min(answer.uptime.saturating_sub(now - round.began));
        }
    }

    /// Call it at every tick at which the region is known to be running.
    pub fn poll(&mut self, now: Moment, region: &Region, reach: &Reach) -> Option<Chore> {
        if let Some(round) = self.current.take_if(|it| now - it.began >= self.grace / 4) {
            return self.give_up(round, reach).map(Chore::Propose);
        } else if now >= self.next_at {
            self.next_at = now + self.interval();
            self.checks_holders ^= true;
            if self.current.is_some() {
                // Checks on holders don't wait for a slow server.
                return self.command(Vec::new()).map(Chore::Propose);
            } else if !region.wants_roll_call() {
                return None;
            }
            self.current = Some(Round {
                began: now,
                silent: region.silent_avatars(millis(self.interval())),
                answered: BTreeMap::new(),
                witnessed: Duration::MAX,
                ask_at: now,
            });
        }
        let patience = self.longest_pause().max(timing::PEER_SILENCE);
        let round = self.current.as_mut()?;
        let awaited = round.awaited(now, reach, patience);
        if round.silent.is_empty() || (awaited.is_empty() && reach.admits_clients()) {
            let round = self.current.take()?;
            return self.count(round, reach).map(Chore::Propose);
        }
        (now >= round.ask_at).then(|| {
            round.ask_at = now + timing::FIRST_BATCH_PATIENCE;
            let sessions = round.silent.iter().map(|(_, session)| *session).collect();
            Chore::Ask(awaited, RollCall { region: region.id(), began: round.began, sessions })
        })
    }

    fn count(&mut self, round: Round, reach: &Reach) -> Option<Command> {
        self.unanswered_since = None;
        let lost = round.unanswered(reach).map(|(_, then)| round.began - then);
        let witnessed_ms = millis(lost.fold(round.witnessed, Duration::min));
        let held_at = std::mem::take(&mut self.held_at);
        let mut prompt_for = Vec::from_iter(round.answered.into_values());
        prompt_for.sort_unstable();
        let most = prompt_for.get(prompt_for.len() / 2).copied().unwrap_or(Duration::MAX);
        let away =
            |time: Duration| Attendance::Away { for_ms: millis(time.min(most)), witnessed_ms };
        let attendance = |session| match held_at.get(&session) {
            Some(&then) if then >= round.began => Attendance::Present,
            Some(&then) => away(round.began - then),
            None => away(Duration::MAX),
        };
        self.command(round.silent.into_iter().map(|(id, it)| (id, attendance(it))).collect())
    }

    /// Nobody is found away. And a client that was may have come back, to a server that is slow.
    fn give_up(&mut self, round: Round, reach: &Reach) -> Option<Command> {
        let since = *self.unanswered_since.get_or_insert(round.began);
        let is_slow = round.unanswered(reach).any(|(_, then)| then - since > SLOW_TO_ANSWER);
        let unknown = round.silent.into_iter().map(|(id, _)| (id, Attendance::Unknown));
        self.command(unknown.filter(|_| is_slow).collect())
    }

    fn command(&self, avatars: Vec<(ObjectId, Attendance)>) -> Option<Command> {
        let checks_holders = self.checks_holders;
        (checks_holders || !avatars.is_empty()).then(|| Command::RollCall {
            roll: Roll::new(avatars, millis(self.grace)),
            checks_holders,
        })
    }
}

impl Round {
    /// The servers that have yet to answer, and are in reach or lately were. A very slow server is in
    /// reach only now and then.
    fn awaited(&self, now: Moment, reach: &Reach, patience: Duration) -> Vec<ServerId> {
        let is_awaited = |then| then == reach.noted_at || now - then < patience;
        self.unanswered(reach).filter(|(_, then)| is_awaited(*then)).map(|(id, _)| id).collect()
    }

    /// The servers that have yet to answer, each with when it was last in reach.
    fn unanswered(&self, reach: &Reach) -> impl Iterator<Item = (ServerId, Moment)> {
        let running = reach.running_at.iter().map(|(server, then)| (*server, *then));
        running.filter(|(server, _)| !self.answered.contains_key(server))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its players would otherwise be found away.
    #[test]
    fn a_server_in_reach_is_waited_for_however_far_apart_heartbeats_are() {
        let (mut reach, began) = (Reach::default(), Moment(0) + Duration::from_millis(1500));
        reach.note_running(Moment(0), [ServerId(1)].into_iter());
        let (silent, answered) = Default::default();
        let round = Round { began, silent, answered, witnessed: Duration::MAX, ask_at: began };
        assert_eq!(round.awaited(began, &reach, timing::PEER_SILENCE), [ServerId(1)]);
        reach.note_running(began, [].into_iter());
        assert_eq!(round.awaited(began, &reach, timing::PEER_SILENCE), []);
    }
}
