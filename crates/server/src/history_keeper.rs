//! What a server needs of whoever keeps the world's history in its data folder.

use anyhow::{Error, Result, anyhow};
use meridian_placement::History;
use meridian_world::{RegionId, ServerId};

/// The host's thread waits for these calls, so they may wait for the disk, but not for a network.
/// An error stops the server.
pub trait HistoryKeeper: Send + Sync {
    /// Saves all that is in `history`, which is the server's own and has grown.
    fn record(&self, history: &History) -> Result<()>;

    /// Decides whether the server may go on, now that a peer has told of this `history`.
    fn hear(&self, history: &History) -> Result<()>;

    /// Whether `history` has a recovery of regions that had never stopped. Such a peer gets no link.
    /// Any thread may ask, so this must not wait.
    fn disproves(&self, history: &History) -> bool;

    /// Learns that the copy of `region` on `server` has forked from this server's, which must stop.
    fn halt_for_fork(&self, region: RegionId, server: ServerId) -> Error;
}

pub(crate) struct NoKeeper;

impl HistoryKeeper for NoKeeper {
    fn record(&self, _: &History) -> Result<()> {
        Ok(())
    }

    fn hear(&self, _: &History) -> Result<()> {
        Ok(())
    }

    fn disproves(&self, _: &History) -> bool {
        false
    }

    fn halt_for_fork(&self, region: RegionId, server: ServerId) -> Error {
        anyhow!("the copy of region {region} on server {server} has forked from this server's")
    }
}
