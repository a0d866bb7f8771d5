//! Reading every object of a world that doesn't hold still.
//!
//! Regions are scanned one after another, so an object may cross from one not yet scanned into one
//! that was, and be seen by neither. But its id's home always knows that it exists, and a read by
//! id finds it wherever it has got to.

use futures_util::{StreamExt, future::try_join, stream};
use meridian_client::{Client, Error};
use meridian_world::{HashSet, ObjectId, Refusal};

use crate::{Backup, Item, patiently};

const SCANS_AT_ONCE: usize = 16;
const IDS_AT_ONCE: usize = 64;

/// Every object that exists from start to end, once, and no older than it was at the start. The
/// same goes for revocations.
///
/// `on_progress` is told how many regions have been scanned.
pub async fn export(client: &Client, on_progress: impl Fn(u64)) -> Result<Backup, Error> {
    let mut backup = Backup::default();
    let missed = scan_regions(client, &mut backup, on_progress).await?;
    read_by_id(client, &mut backup, missed).await?;
    backup.detach_secrets();
    Ok(backup)
}

/// Returns the ids that their homes know of, and that no scan has shown with an owner.
async fn scan_regions(
    client: &Client,
    backup: &mut Backup,
    on_progress: impl Fn(u64),
) -> Result<Vec<ObjectId>, Error> {
    let (land, mut away, mut owned) = (client.world().land, Vec::new(), HashSet::default());
    let scans = stream::iter(land.regions()).map(|region| patiently(move || client.scan(region)));
    let mut scans = scans.buffer_unordered(SCANS_AT_ONCE).zip(stream::iter(1..));
    while let Some((scan, done)) = scans.next().await {
        // Only an owner's copy is known to be current: one in an outbox may since have been deleted.
        let scan = *scan?;
        owned.extend(scan.owned.iter().map(|object| object.id));
        backup.add_groups(&scan.owned, &land);
        backup.revoked.extend(scan.revoked);
        away.extend(scan.away);
        on_progress(done);
    }
    away.retain(|id| !owned.contains(id));
    Ok(away)
}

async fn read_by_id(client: &Client, backup: &mut Backup, ids: Vec<ObjectId>) -> Result<(), Error> {
    let read = async |id| {
        let chain = patiently(async move || match client.read_with_ancestors(id).await {
            Err(Error::Refused(Refusal::UnknownId)) => Ok(Vec::new()),
            chain => chain,
        });
        (id, try_join(chain, patiently(move || client.revocations(id))).await)
    };
    let land = client.world().land;
    let mut reads = stream::iter(ids).map(read).buffer_unordered(IDS_AT_ONCE);
    while let Some((id, read)) = reads.next().await {
        let (chain, revoked) = read?;
        Item::of_groups(&chain, &land).take(1).for_each(|item| backup.keep_newest(item));
        backup.revoked.extend((!revoked.is_empty()).then_some((id, revoked)));
    }
    Ok(())
}
