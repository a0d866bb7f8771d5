//! What a front counts.

use meridian_protocol::wire::{self, close::Reason};
use meridian_world::Timings;

use super::{Relief, connection::Connection};

/// More than any of the protocol's codes.
const CODES: usize = 32;

/// What a front has done since it started, and how it stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrontCounters {
    /// Legal changes taken from clients.
    pub changes: u64,
    /// Batches sent again, for want of an answer.
    pub retried_batches: u64,
    /// Errands sent to a region that didn't have the object.
    pub misses: u64,
    /// Clients sent to another server.
    pub redirects: u64,
    /// Viewers that came from another connection.
    pub resumes: u64,
    /// Times that a region's objects were held back from a viewer, for the sake of order.
    pub holdbacks: u64,
    /// Viewers that had to give up what they held, though a stopped region might have had it.
    pub blind_arrivals: u64,
    /// Feeds that lost something, and started again.
    pub feed_gaps: u64,
    /// Bytes of frames sent.
    pub frame_bytes: u64,
    /// Logins refused for overload.
    pub refused_logins: u64,
    /// How it has helped with crowds, and been helped.
    pub crowds: CrowdCounters,
    /// What is giving way now.
    pub relief: Relief,
    /// Connections open now.
    pub connections: usize,
    /// Those of them that are viewers.
    pub viewers: usize,
    /// Errands waiting for regions now.
    pub waiting_errands: usize,
    /// Objects mirrored now.
    pub mirrored_objects: usize,
    /// Viewers whose distant objects are being slowed now.
    pub throttled_viewers: usize,
    /// From a feed's delivery leaving its publisher until the mirror has it.
    pub feed_lag: Timings,
    pub(super) refusals: [u64; CODES],
    pub(super) closes: [u64; CODES],
}

/// What a front has done about crowds.
#[derive(Clone, Copy, Debug, Default)]
pub struct CrowdCounters {
    /// Times that it began to help with another server's region.
    pub joined: u64,
    /// Viewers sent to a lighter server of their team.
    pub shed: u64,
    /// Times that it stopped helping, being no longer needed.
    pub retired: u64,
}

impl FrontCounters {
    /// Changes, reads and scans refused, under each of the protocol's codes.
    pub fn refusals(&self) -> impl Iterator<Item = (&'static str, u64)> {
        by_name(self.refusals, wire::Refusal::as_str_name)
    }

    /// Connections closed, under each of the protocol's reasons.
    pub fn closes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        by_name(self.closes, Reason::as_str_name)
    }

    /// Takes over the refusals that a connection has given since it was last asked.
    pub(super) fn collect_refusals<O>(&mut self, connection: &mut Connection<O>) {
        for refusal in std::mem::take(&mut connection.uncounted_refusals) {
            self.refusals[wire::Refusal::from(refusal) as usize] += 1;
        }
    }
}

fn by_name<Code: TryFrom<i32>>(
    counts: [u64; CODES],
    name: fn(&Code) -> &'static str,
) -> impl Iterator<Item = (&'static str, u64)> {
    let named = move |(code, count)| Some((name(&Code::try_from(code).ok()?), count));
    (0..).zip(counts).skip(1).filter_map(named)
}
