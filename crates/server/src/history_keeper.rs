//! What a server needs of whoever keeps the world's history in its data folder.

use anyhow::Result;
use meridian_placement::History;

/// The host's thread waits for these calls, so they may wait for the disk, but not for a network.
/// An error stops the server.
pub trait HistoryKeeper: Send {
    /// Saves all that is in `history`, which is the server's own and has grown.
    fn record(&self, history: &History) -> Result<()>;

    /// Decides whether the server may go on, now that a peer has told of this `history`.
    fn hear(&self, history: &History) -> Result<()>;
}

pub(crate) struct NoKeeper;

impl HistoryKeeper for NoKeeper {
    fn record(&self, _: &History) -> Result<()> {
        Ok(())
    }

    fn hear(&self, _: &History) -> Result<()> {
        Ok(())
    }
}
