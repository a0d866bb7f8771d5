//! How a leader makes sure that it had no successor at some moment. It is Raft's *read index*.
//!
//! Each heartbeat and each sign of life carries a number, which the answer echoes. A follower that
//! echoes it in this term had yet to vote for a successor. So once a majority has echoed a number that
//! was drawn after some moment, no other leader had been elected by that moment. No clock is involved,
//! so followers may elect a successor as soon as they like.

use bytes::Bytes;

use super::{Replica, leader::Peer};
use crate::{context::Context, message::Body, voters::is_majority};

/// A moment at which this server asked whether it leads. Later ones compare higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Probe(u64);

impl Probe {
    pub(super) fn encode(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_le_bytes())
    }
}

impl Peer {
    pub fn note_echo(&mut self, echo: &[u8]) {
        if let Ok(number) = echo.try_into().map(u64::from_le_bytes) {
            self.echoed = self.echoed.max(Probe(number));
        }
    }
}

impl Replica {
    /// Draws a number that no message has had yet, and has the next tick send it.
    pub fn probe(&mut self, cx: &mut Context) -> Probe {
        cx.probe.0 += 1;
        self.leader_state.iter_mut().for_each(|leader_state| leader_state.has_probe = true);
        cx.probe
    }

    /// Sends the newest number in signs of life. Unlike heartbeats, those and their answers wait for no other packet.
    pub fn rush_probe(&self, cx: &mut Context) {
        for voter in self.leader_state.iter().flat_map(|leader_state| leader_state.voters()) {
            let sign = Body::SignOfLife { term: self.raft.term, probe: cx.probe.encode() };
            self.send(cx, voter.id, sign);
        }
    }

    pub fn is_confirmed(&self, probe: Probe) -> bool {
        self.leads_majority(|peer| peer.echoed >= probe)
    }

    /// Whether a majority has lately answered it. It may have a successor all the same.
    pub fn is_in_touch(&self, cx: &Context) -> bool {
        self.leads_majority(|peer| cx.now - peer.heard_at < cx.config.lease())
    }

    fn leads_majority(&self, is_counted: impl Fn(&&Peer) -> bool) -> bool {
        self.leader_state.as_ref().is_some_and(|it| {
            is_majority(1 + it.voters().filter(is_counted).count(), 1 + it.voters().count())
        })
    }
}
