//! One reliable, ordered channel to each peer, with credit. Raft's messages pass it, and so have priority.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use meridian_world::ServerId;
use serde::{Deserialize, Serialize};

/// So much may be unacknowledged. The rest waits at its sender, up to the second bound.
const CREDIT_BYTES: usize = 2 << 20;
const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Segment {
    Data { incarnation: u64, oldest: u64, number: u64, message: Bytes },
    Ack { incarnation: u64, next: u64 },
}

#[derive(Default)]
struct Channel {
    oldest: u64,
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
    sent: usize,
    sent_bytes: usize,
    /// The peer's process, and the number that is due from it.
    due: (u64, u64),
    owes_ack: bool,
}

pub(crate) struct Channels {
    incarnation: u64,
    channels: BTreeMap<ServerId, Channel>,
}

impl Channels {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, channels: BTreeMap::new() }
    }

    pub fn send(&mut self, to: ServerId, message: Bytes) {
        let channel = self.channels.entry(to).or_default();
        if channel.queued_bytes < MAX_QUEUED_BYTES {
            channel.queued_bytes += message.len();
            channel.queue.push_back(message);
        }
    }

    pub fn handle_loss(&mut self, server: ServerId) {
        let channel = self.channels.entry(server).or_default();
        (channel.sent, channel.sent_bytes, channel.owes_ack) = (0, 0, true);
    }

    pub fn handle_death(&mut self, server: ServerId) {
        let channel = self.channels.entry(server).or_default();
        let oldest = channel.oldest + channel.queue.len() as u64;
        *channel = Channel { oldest, due: channel.due, ..Channel::default() };
    }

    /// Returns the message, if it is the next.
    pub fn receive(&mut self, from: ServerId, segment: Segment) -> Option<Bytes> {
        let channel = self.channels.entry(from).or_default();
        match segment {
            Segment::Data { incarnation, oldest, number, message } => {
                let due = if channel.due.0 == incarnation { channel.due.1 } else { 0 }.max(oldest);
                (channel.due, channel.owes_ack) =
                    ((incarnation, due + u64::from(number == due)), true);
                (number == due).then_some(message)
            }
            Segment::Ack { incarnation, next } => {
                while incarnation == self.incarnation
                    && channel.oldest < next
                    && let Some(message) = channel.queue.pop_front()
                {
                    channel.oldest += 1;
                    channel.queued_bytes -= message.len();
                    if channel.sent > 0 {
                        (channel.sent, channel.sent_bytes) =
                            (channel.sent - 1, channel.sent_bytes - message.len());
                    }
                }
                None
            }
        }
    }

    /// Acknowledgements ride with data, or else with a heartbeat.
    pub fn poll(&mut self, is_beat: bool, mut send: impl FnMut(ServerId, Segment)) {
        for (&to, channel) in &mut self.channels {
            let before = channel.sent;
            while channel.sent_bytes < CREDIT_BYTES
                && let Some(message) = channel.queue.get(channel.sent).cloned()
            {
                let (oldest, number) = (channel.oldest, channel.oldest + channel.sent as u64);
                (channel.sent, channel.sent_bytes) =
                    (channel.sent + 1, channel.sent_bytes + message.len());
                send(to, Segment::Data { incarnation: self.incarnation, oldest, number, message });
            }
            if (is_beat || channel.sent > before) && std::mem::take(&mut channel.owes_ack) {
                send(to, Segment::Ack { incarnation: channel.due.0, next: channel.due.1 });
            }
        }
    }
}
