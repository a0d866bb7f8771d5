//! Reading a world that doesn't hold still, as it was at one instant.

use std::time::Duration;

use meridian_client::{Client, Error};
use meridian_world::{ObjectId, RegionId};
use tokio::time::Instant;

use crate::{
    Backup, Export, TempFileError,
    assembly::Assembly,
    cut::{Cut, CutError},
};

/// How long an export goes on asking for a cut.
const PATIENCE: Duration = Duration::from_secs(30);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// After so many, and no sooner than its patience ends, it stops starting again.
const MAX_LOST_CUTS: u32 = 10;

/// Why a world couldn't be read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum ExportError {
    #[error(transparent)]
    Client(#[from] Error),
    #[error(transparent)]
    TempFile(#[from] TempFileError),
    #[error(
        "for half a minute some region was stopped, or its server was too busy to answer in time; \
         see `meridian status`"
    )]
    Unavailable,
    #[error(
        "regions changed owner during each of {0} attempts; try again once `meridian status` is settled"
    )]
    Unsettled(u32),
    #[error(
        "region {region} had {owned} objects, but its servers sent {sent}; try again, and report this as a bug"
    )]
    Miscounted { region: RegionId, owned: u64, sent: u64 },
    #[error("the servers sent object {0} twice; try again, and report this as a bug")]
    Repeated(ObjectId),
    #[error(
        "the servers sent {0} objects without their parents; try again, and report this as a bug"
    )]
    Unplaced(usize),
    #[error("the servers are of an earlier release; use that release's `meridian`")]
    OldServers,
}

impl Export {
    /// Reads the world as it was at one instant after this call. It starts again if a region's new owner lacks that.
    ///
    /// `on_progress` is told how many regions have been read.
    pub async fn take(client: &Client, on_progress: impl Fn(u64)) -> Result<Self, ExportError> {
        let (began, mut lost_cuts) = (Instant::now(), 0);
        let mut asking_since = began;
        loop {
            match Cut::take(client).await {
                Ok(cut) => {
                    let outcome = read(client, &cut, &on_progress).await;
                    cut.release().await;
                    match outcome {
                        Ok(export) => return Ok(export),
                        Err(CutError::Failed(error)) => return Err(error),
                        Err(CutError::Lost) => lost_cuts += 1,
                    }
                    if lost_cuts >= MAX_LOST_CUTS && began.elapsed() > PATIENCE {
                        return Err(ExportError::Unsettled(lost_cuts));
                    }
                    asking_since = Instant::now();
                }
                Err(CutError::Failed(error)) => return Err(error),
                Err(CutError::Lost) if asking_since.elapsed() > PATIENCE => {
                    return Err(ExportError::Unavailable);
                }
                Err(CutError::Lost) => tokio::time::sleep(ASK_AGAIN_AFTER).await,
            }
        }
    }
}

/// [`Export::take`], for a world that fits in memory.
pub async fn export(client: &Client, on_progress: impl Fn(u64)) -> Result<Backup, ExportError> {
    Ok(Export::take(client, on_progress).await?.load()?)
}

async fn read(
    client: &Client,
    cut: &Cut<'_>,
    on_progress: impl Fn(u64),
) -> Result<Export, CutError> {
    let land = client.world().land;
    let (mut assembly, mut regions_read) = (Assembly::new(land), 0);
    cut.read(land.regions(), |region, page| {
        regions_read += u64::from(page.next.is_none());
        on_progress(regions_read);
        assembly.add_page(region, page)
    })
    .await?;
    assembly.finish().map_err(CutError::Failed)?.ok_or(CutError::Lost)
}
