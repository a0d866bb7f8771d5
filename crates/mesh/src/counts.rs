//! How many packets a host has sent, by what they were for.

/// What a packet is for. One that has several things counts as the first of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PacketKind {
    /// Between a region's copies.
    Raft,
    /// A delivery to a mirror.
    Feed,
    /// Changes or handoffs for a region.
    Commands,
    /// A region's answers to changes.
    Answers,
    /// A mirror's request to a publisher.
    FeedRequest,
    /// Any other message.
    Other,
    /// No message, but it asks for an answer.
    Heartbeat,
    /// Only an answer.
    Receipt,
}

const NAMES: [&str; PacketKind::Receipt as usize + 1] =
    ["raft", "feed", "commands", "answers", "feed_request", "other", "heartbeat", "receipt"];

/// The packets of each kind.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketCounts([u64; NAMES.len()]);

impl PacketCounts {
    pub(crate) fn add(&mut self, kind: PacketKind) {
        self.0[kind as usize] += 1;
    }

    /// Each count, with its kind's name.
    pub fn named(self) -> impl Iterator<Item = (&'static str, u64)> {
        NAMES.into_iter().zip(self.0)
    }
}
