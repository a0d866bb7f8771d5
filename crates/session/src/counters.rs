//! What a server counts of its sessions.

use meridian_protocol::wire::{self, close::Reason};
use meridian_world::Refusal;

/// More than any of the protocol's codes.
const CODES: usize = 64;

#[derive(Clone, Copy, Debug)]
struct ByCode([u64; CODES]);

impl Default for ByCode {
    fn default() -> Self {
        Self([0; CODES])
    }
}

/// What a server's sessions have done since it started, and how they stand.
#[derive(Clone, Copy, Debug, Default)]
pub struct SessionCounters {
    /// Legal changes taken from clients.
    pub changes: u64,
    /// Those of them that are moves which their clients replaced by later ones.
    pub replaced_moves: u64,
    /// Clients asked to move their connection.
    pub redirects: u64,
    /// Viewers that came from another connection with their sets, after losing it.
    pub resumes: u64,
    /// Views that were given up, since their server failed or a frame was lost.
    pub lost_views: u64,
    /// Views that changed server though their avatars had stayed in one region.
    pub displaced_views: u64,
    /// Logins refused for overload.
    pub refused_logins: u64,
    /// Connections open now.
    pub connections: usize,
    /// Those of them whose frames come from another server.
    pub relayed: usize,
    /// Those of them that want frames, and have no view that writes any.
    pub unplaced: usize,
    /// Those of them that are sent fewer frames, since their links or games can't take all.
    pub paced: usize,
    refusals: ByCode,
    closes: ByCode,
    /// Calls that clients here have made.
    pub calls_made: u64,
    /// Calls that services here have been given.
    pub calls_taken: u64,
    /// Messages that services here have sent.
    pub messages_sent: u64,
    talk_failures: ByCode,
}

impl SessionCounters {
    /// Changes, reads and scans refused, under each of the protocol's codes.
    pub fn refusals(&self) -> impl Iterator<Item = (&'static str, u64)> {
        by_name(self.refusals, wire::Refusal::as_str_name)
    }

    /// Connections closed, under each of the protocol's reasons.
    pub fn closes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        by_name(self.closes, Reason::as_str_name)
    }

    /// Those calls and messages that have failed, under each of the protocol's reasons.
    pub fn talk_failures(&self) -> impl Iterator<Item = (&'static str, u64)> {
        by_name(self.talk_failures, wire::Failure::as_str_name)
    }

    /// Counts what a client is told of calls and messages.
    pub(crate) fn count_talk(&mut self, told: &wire::talk::Kind) {
        match told {
            wire::talk::Kind::Outcome(it) => self.talk_failures.0[it.failure() as usize] += 1,
            wire::talk::Kind::Called(_) => self.calls_taken += 1,
            _ => {}
        }
    }

    pub(crate) fn count_refusal(&mut self, refusal: Option<Refusal>) {
        refusal.into_iter().for_each(|it| self.refusals.0[wire::Refusal::from(it) as usize] += 1);
    }

    pub(crate) fn count_close(&mut self, reason: Reason) {
        self.closes.0[reason as usize] += 1;
    }
}

fn by_name<Code: TryFrom<i32>>(
    ByCode(counts): ByCode,
    name: fn(&Code) -> &'static str,
) -> impl Iterator<Item = (&'static str, u64)> {
    let named = move |(code, count)| Some((name(&Code::try_from(code).ok()?), count));
    (0..).zip(counts).skip(1).filter_map(named)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_code_has_a_counter() {
        let is_known =
            |code| wire::Refusal::try_from(code).is_ok() || Reason::try_from(code).is_ok();
        assert_eq!((CODES as i32..10_000).find(|&code| is_known(code)), None);
    }
}
