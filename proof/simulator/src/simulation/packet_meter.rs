//! Counts the packets between servers as a network would see them, with TCP's own acknowledgements.
//!
//! Linux acknowledges at once, unless it expects a reply that can carry the acknowledgement. It expects one
//! once a reply has been quick, and until one is late. It never leaves two packets unacknowledged.

use std::time::Duration;

use meridian_world::{HashMap, Moment};

use super::network::Lane;

/// Linux waits so long for a reply.
const DELAYED_ACK: Duration = Duration::from_millis(40);
/// By the time that a link has been quiet for so long, its server has told Linux to expect a reply again.
const QUIET: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct PacketMeter {
    /// By server, peer and lane.
    ends: HashMap<[usize; 3], End>,
}

/// What was sent on some links.
#[derive(Clone, Copy, Default)]
pub(super) struct Sent {
    pub packets: u64,
    pub bare_acks: u64,
}

/// One end of a connection.
#[derive(Default)]
struct End {
    sent: Sent,
    received_at: Option<Moment>,
    expects_reply: bool,
    owes_ack: bool,
}

impl PacketMeter {
    pub fn count(&mut self, now: Moment, sender: usize, receiver: usize, lane: Lane) {
        self.ends.entry([sender, receiver, lane as usize]).or_default().send(now);
        self.ends.entry([receiver, sender, lane as usize]).or_default().receive(now);
    }

    /// What each server has sent to each peer by `now`, on each lane.
    pub fn finish(self, now: Moment) -> impl Iterator<Item = ([usize; 3], Sent)> {
        self.ends.into_iter().map(move |(link, mut end)| {
            end.pass_time(now);
            (link, end.sent)
        })
    }
}

impl End {
    fn send(&mut self, now: Moment) {
        self.pass_time(now);
        self.expects_reply |= self.received_at.is_some_and(|then| now - then < DELAYED_ACK);
        self.owes_ack = false;
        self.sent.packets += 1;
    }

    fn receive(&mut self, now: Moment) {
        self.pass_time(now);
        self.owes_ack = self.expects_reply && !self.owes_ack;
        self.sent.bare_acks += u64::from(!self.owes_ack);
        self.received_at = Some(now);
    }

    fn pass_time(&mut self, now: Moment) {
        let quiet = self.received_at.map_or(QUIET, |then| now - then);
        if self.owes_ack && quiet >= DELAYED_ACK {
            (self.owes_ack, self.expects_reply) = (false, false);
            self.sent.bare_acks += 1;
        }
        self.expects_reply |= quiet >= QUIET;
    }
}

/// Each figure is what Linux sent over loopback, acknowledgements included.
#[test]
fn it_counts_as_linux_does() {
    let packets = |period_ms: u64, senders: &[usize]| {
        let mut meter = PacketMeter::default();
        for round in 0..100 {
            for (&sender, ms) in senders.iter().zip((0..).step_by(4)) {
                let now = Moment(1000 * (round * period_ms + ms));
                meter.count(now, sender, 1 - sender, Lane::Hosts);
            }
        }
        meter.finish(Moment(100_000_000)).map(|(_, it)| it.packets + it.bare_acks).sum::<u64>()
    };
    assert_eq!([packets(100, &[0]), packets(20, &[0]), packets(450, &[0, 1])], [200, 150, 300]);
    assert_eq!([packets(20, &[0, 0, 1]), packets(20, &[0, 0, 1, 1])], [401, 600]);
}
