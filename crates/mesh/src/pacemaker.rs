//! Signs of life from a process whose host is too busy to give any.
//!
//! A host's own packets show that it lives, so while it takes its turns the pacemaker sends nothing. It
//! runs on a thread that has no other work. Each pulse says how long the host has been stalled, and the
//! receiver stops believing in a host that seems stuck for good.

use std::time::Duration;

use bytes::Bytes;
use meridian_world::{Moment, ServerId, timing};

use crate::{Load, Packet};

/// Speaks to a server's partners in its host's place. All its moments are the steady clock's.
#[derive(Default)]
pub struct Pacemaker {
    partners: Vec<ServerId>,
    turn_ended: Moment,
    pulsed_at: Moment,
}

impl Pacemaker {
    /// The host has ended a turn, and has sent what it owed to these `partners`.
    pub fn note_turn(&mut self, now: Moment, partners: &[ServerId]) {
        self.turn_ended = now;
        partners.clone_into(&mut self.partners);
    }

    /// When to call [`Self::poll_pulses`] next.
    pub fn next_timeout(&self) -> Moment {
        // A host that ticks on time takes a turn in every step.
        (self.turn_ended + timing::STEP).max(self.pulsed_at) + timing::PARTNER_HEARTBEAT
    }

    /// The packets that are due.
    pub fn poll_pulses(&mut self, now: Moment) -> Vec<(ServerId, Bytes)> {
        if now < self.next_timeout() {
            return Vec::new();
        }
        self.pulsed_at = now;
        let stalled = now - self.turn_ended;
        if stalled > longest_stall(Load::MAX.stretch()) {
            return Vec::new();
        }
        let pulse = Packet::<()>::Pulse { stalled_ms: stalled.as_millis() as u16 }.encode();
        self.partners.iter().map(|&partner| (partner, pulse.clone())).collect()
    }
}

/// For how long pulses keep a stalled host's place, in a cluster whose timeouts have this `stretch`.
pub(crate) fn longest_stall(stretch: f32) -> Duration {
    timing::HOST_STALL.mul_f32(stretch)
}
