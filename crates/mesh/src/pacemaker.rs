//! Signs of life from a process whose host is too busy to give any.
//!
//! A host's own packets show that it lives, so while it takes its turns the pacemaker sends nothing. It
//! runs on a thread that has no other work. Each pulse says how long the host has been stalled, and the
//! receiver stops believing in a host that seems stuck for good. It also says whether the host is [starved](crate::starvation).

use std::time::Duration;

use bytes::Bytes;
use meridian_world::{Moment, ServerId, timing};

use crate::{CpuUse, Packet, Starvation, starvation::StarvationWatch};

/// The host's last heartbeat may have left a while before its last turn. The first pulse is still in time.
const PULSE_INTERVAL: Duration = timing::PARTNER_HEARTBEAT.saturating_mul(2);

/// Speaks to a server's partners in its host's place. All its moments are the steady clock's.
#[derive(Default)]
pub struct Pacemaker {
    partners: Vec<ServerId>,
    turn_ended: Moment,
    pulsed_at: Moment,
    /// Nobody would believe a pulse after this.
    gives_up_at: Moment,
    watch: StarvationWatch,
}

impl Pacemaker {
    /// The host has ended a turn, and has sent what it owed to these `partners`.
    pub(crate) fn note_turn(
        &mut self,
        (now, has_caught_up): (Moment, bool),
        partners: &[ServerId],
        stretch: f32,
    ) {
        self.watch.note_turn(now, has_caught_up);
        // The others' timeouts may stretch while this host is stalled.
        (self.turn_ended, self.gives_up_at) = (now, now + 2 * longest_stall(stretch));
        partners.clone_into(&mut self.partners);
    }

    /// When to call [`Self::poll_pulses`] next.
    pub fn next_timeout(&self) -> Moment {
        self.next_pulse().min(self.watch.next_look())
    }

    /// Whether the host is starved of CPU.
    pub fn finding(&self) -> Starvation {
        self.watch.finding()
    }

    /// The host has some other reason to be late just now.
    pub fn excuse_host(&mut self) {
        self.watch.excuse();
    }

    fn next_pulse(&self) -> Moment {
        self.turn_ended.max(self.pulsed_at) + PULSE_INTERVAL
    }

    /// The packets that are due.
    pub fn poll_pulses(&mut self, now: Moment, used: CpuUse) -> Vec<(ServerId, Bytes)> {
        if now >= self.watch.next_look() {
            self.watch.look(now, used);
        }
        if now < self.next_pulse() {
            return Vec::new();
        }
        self.pulsed_at = now;
        let stalled = now - self.turn_ended;
        let is_starved = self.finding() == Starvation::Found;
        if now > self.gives_up_at {
            return Vec::new();
        }
        let pulse =
            Packet::<()>::Pulse { stalled_ms: stalled.as_millis() as u16, is_starved }.encode();
        self.partners.iter().map(|&partner| (partner, pulse.clone())).collect()
    }
}

/// For how long pulses keep a stalled host's place, in a cluster whose timeouts have this `stretch`.
pub(crate) fn longest_stall(stretch: f32) -> Duration {
    timing::HOST_STALL.mul_f32(stretch)
}
