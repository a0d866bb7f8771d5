//! What work costs a real server. journal/simulated-overload.md says how each price was measured.

use std::time::Duration;

use crate::scenario::overload::Prices;

/// A thing that takes a thread's time.
#[derive(Clone, Copy, Debug)]
pub(super) enum Work {
    /// The front or the views wake and take a step, with nothing to do in it.
    Step,
    /// The host wakes and takes a turn.
    HostTurn,
    /// A packet to or from another server, whatever it holds.
    Packet,
    /// A write to the disk with its fsync, whatever it holds.
    Fsync,
    /// The front reads an avatar's socket.
    Read,
    /// The front checks a change, sends it to its region, and passes on the answer.
    Change,
    /// The front passes on the answer to a move that its client had replaced. The price is an estimate.
    ReplacedMove,
    /// A view works out its next frame.
    Frame,
    /// The front writes a message to an avatar's socket.
    Send,
    /// A region's owner puts a byte in a feed.
    PublishedByte,
    /// The views apply a byte of a feed to their mirror.
    MirroredByte,
    /// A region's owner judges a change or a read.
    Request,
    /// A replica takes in, saves and applies a byte of its log.
    LoggedByte,
    /// A replica makes or takes in a byte of a snapshot, and saves it.
    SnapshotByte,
    /// An avatar's connection is accepted, greeted and later closed.
    Connection,
    /// An avatar's connection is accepted and closed, since its caller has hung up before the handshake.
    HungUpCall,
    /// A view is opened, and sends or checks a whole set.
    View,
    /// An object is added to a mirror.
    MirroredObject,
}

impl Work {
    /// The price in nanoseconds, and whether a real cluster would do this once for every client
    /// and object that a simulated one stands for.
    fn price(self, prices: Prices) -> (u64, bool) {
        let by_workload = |city, concert| if prices == Prices::City { city } else { concert };
        match self {
            Self::Step => (100_000, false),
            Self::HostTurn => (18_000, false),
            Self::Packet => (9_000, false),
            Self::Fsync => (235_000, false),
            Self::Read => (900, true),
            Self::Change => (1_100, true),
            Self::ReplacedMove => (200, true),
            Self::Frame => (11_000, true),
            Self::Send => (10_600, true),
            Self::PublishedByte => (by_workload(6, 2), true),
            Self::MirroredByte => (by_workload(27, 18), true),
            Self::Request => (by_workload(1_300, 450), true),
            Self::LoggedByte => (7, true),
            Self::SnapshotByte => (by_workload(7, 2), true),
            Self::Connection => (75_000, true),
            Self::HungUpCall => (18_000, true),
            Self::View => (300_000, true),
            Self::MirroredObject => (by_workload(4_000, 1_600), true),
        }
    }

    /// Whether it is rare, and would be spread out in a real cluster. One simulated teleport
    /// stands for a hundred real ones, which would not all fall in one step.
    fn is_spread(self, prices: Prices) -> bool {
        match self {
            Self::Connection | Self::HungUpCall | Self::View => true,
            // A concert's slices are scaled down, so its mirrors already grow as gradually as real ones.
            Self::MirroredObject => prices == Prices::City,
            _ => false,
        }
    }
}

/// The work that one thread has done, and has yet to be charged for.
pub(super) struct Bill {
    /// How many real clients and objects each simulated one stands for.
    weight: u64,
    prices: Prices,
    due_ns: u64,
    spread_ns: u64,
}

impl Bill {
    /// Each step pays this part of what is spread, so most is paid within half a second.
    const INSTALMENTS: u64 = 10;

    pub fn new(weight: u32, prices: Prices) -> Self {
        Self { weight: weight.into(), prices, due_ns: 0, spread_ns: 0 }
    }

    pub fn weight(&self) -> usize {
        self.weight as usize
    }

    pub fn price(&self, work: Work) -> Duration {
        let (price_ns, is_weighted) = work.price(self.prices);
        Duration::from_nanos(price_ns * if is_weighted { self.weight } else { 1 })
    }

    pub fn add(&mut self, work: Work, count: u64) {
        let cost_ns = self.price(work).as_nanos() as u64 * count;
        if cost_ns > 0 {
            tracing::trace!(target: "bill", ?work, cost_ns);
        }
        *if work.is_spread(self.prices) { &mut self.spread_ns } else { &mut self.due_ns } +=
            cost_ns;
    }

    /// Makes the next part of the spread work due.
    pub fn add_instalment(&mut self) {
        let part_ns = self.spread_ns / Self::INSTALMENTS;
        (self.spread_ns, self.due_ns) = (self.spread_ns - part_ns, self.due_ns + part_ns);
    }

    pub fn due(&self) -> Duration {
        Duration::from_nanos(self.due_ns)
    }

    /// Takes all that is due.
    pub fn take(&mut self) -> Duration {
        Duration::from_nanos(std::mem::take(&mut self.due_ns))
    }
}
