//! Reading every object of a world that doesn't hold still.
//!
//! Regions are scanned one after another, so an object may cross from one not yet scanned into one
//! that was, and be seen by neither. But its id's home always knows that it exists.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use meridian_client::{Client, Error, Scan};
use meridian_world::{HashSet, Land, ObjectId, Refusal, RegionId};

use crate::{Backup, Item, patiently};

const SCANS_AT_ONCE: usize = 16;
const READS_AT_ONCE: usize = 64;
/// An object that slips away from this many scans in a row is taken not to be an avatar.
const PURSUITS: usize = 8;

/// Every object that exists from start to end, once, and no older than it was at the start.
///
/// `on_progress` is told how many regions have been scanned.
pub async fn export(client: &Client, on_progress: impl Fn(u64)) -> Result<Backup, Error> {
    let land = client.world().land;
    let mut census = Census::default();
    census.scan(client, land.regions(), on_progress).await?;
    let mut missed = std::mem::take(&mut census.known_to_homes);
    for _ in 0..PURSUITS {
        missed.retain(|id| !census.scanned.contains(id));
        // A read gives a missed object's state, but only a scan gives its revocations.
        let regions = census.read(client, &missed).await?;
        census.scan(client, regions, |_| ()).await?;
        // One that was deleted is settled once its home, which has its revocations, no longer misses it.
        let away: HashSet<_> = std::mem::take(&mut census.known_to_homes).into_iter().collect();
        missed.retain(|id| !census.deleted.remove(id) || away.contains(id));
    }
    census.backup.detach_secrets();
    Ok(census.backup)
}

#[derive(Default)]
struct Census {
    backup: Backup,
    /// The objects that a scan has shown with their owners.
    scanned: HashSet<ObjectId>,
    known_to_homes: Vec<ObjectId>,
    /// Those that the last reads did not find.
    deleted: HashSet<ObjectId>,
}

impl Census {
    async fn scan(
        &mut self,
        client: &Client,
        regions: impl IntoIterator<Item = RegionId>,
        on_progress: impl Fn(u64),
    ) -> Result<(), Error> {
        let scans = stream::iter(regions).map(|region| patiently(move || client.scan(region)));
        let mut scans = scans.buffer_unordered(SCANS_AT_ONCE).zip(stream::iter(1..));
        while let Some((scan, done)) = scans.next().await {
            self.count(*scan?, &client.world().land);
            on_progress(done);
        }
        Ok(())
    }

    /// Only an owner's copy is known to be current: one in an outbox may since have been deleted.
    fn count(&mut self, scan: Scan, land: &Land) {
        self.scanned.extend(scan.owned.iter().map(|object| object.id));
        self.backup.add_groups(&scan.owned, land);
        self.known_to_homes.extend(scan.away);
        self.backup.revoked.extend(scan.revoked);
    }

    /// Returns the regions that have their records.
    async fn read(
        &mut self,
        client: &Client,
        ids: &[ObjectId],
    ) -> Result<BTreeSet<RegionId>, Error> {
        let mut reads = stream::iter(ids)
            .map(async |&id| (id, patiently(move || client.read_with_ancestors(id)).await))
            .buffer_unordered(READS_AT_ONCE);
        let (land, mut regions) = (client.world().land, BTreeSet::new());
        while let Some((id, read)) = reads.next().await {
            match read {
                Ok(chain) => {
                    regions.extend(chain.last().map(|root| land.region_at(root.pose.place)));
                    let own = Item::of_groups(&chain, &land).take(1);
                    own.for_each(|item| self.backup.keep_newest(item));
                }
                Err(Error::Refused(Refusal::UnknownId)) => {
                    regions.insert(land.home_of(id));
                    self.deleted.insert(id);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(regions)
    }
}
