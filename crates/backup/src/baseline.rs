//! The world as an import found it.

use meridian_client::Client;

use crate::{Export, ExportError, ImportError};

/// The world at the instant when an import began. The import undoes nothing that has been done since.
///
/// Read it before the file, which may be a pipe that takes any time.
pub struct Baseline(pub(crate) Export);

impl Baseline {
    /// Reads the world, and changes nothing.
    pub async fn read(client: &Client) -> Result<Self, ImportError> {
        // Such servers would refuse some of a change's provisos, or pass over them.
        if !client.server_checks_imports() {
            return Err(ImportError::Unreadable(ExportError::OldServers));
        }
        Export::take(client, |_| ()).await.map(Self).map_err(ImportError::Unreadable)
    }

    /// The same for a `client` that has just connected. The reading waits while any region is stopped, and whatever
    /// the other regions grant or lift meanwhile must stay too.
    pub async fn read_since_connecting(client: &Client) -> Result<Self, ImportError> {
        let began = client.greeted_at();
        let Self(mut world) = Self::read(client).await?;
        for stamp in world.ruled_until.values_mut() {
            *stamp = began.map_or(*stamp, |began| began.min(*stamp));
        }
        Ok(Self(world))
    }
}
