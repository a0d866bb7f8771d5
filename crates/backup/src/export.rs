//! Reading every object of a world that doesn't hold still.
//!
//! Regions are scanned one after another, so an object may cross from one not yet scanned into one
//! that was, and be seen by neither. But its id's home always knows that it exists.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use meridian_client::{Client, Error, Scan};
use meridian_world::{HashMap, HashSet, Layers, Object, ObjectId, Refusal, RegionId};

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
        missed.retain(|id| !census.is_avatar.contains_key(id));
        // A read gives a missed object's state, but only a scan says whether it is an avatar.
        let regions = census.read(client, &missed).await?;
        census.scan(client, regions, |_| ()).await?;
        // One that was deleted is settled once its home, which has its revocations, no longer misses it.
        let away: HashSet<_> = std::mem::take(&mut census.known_to_homes).into_iter().collect();
        missed.retain(|id| !census.deleted.remove(id) || away.contains(id));
    }
    let Census { objects, is_avatar, revoked, .. } = census;
    let item = |(id, object)| (id, Item::new(object, is_avatar.get(&id) == Some(&true)));
    Ok(Backup { items: objects.into_iter().map(item).collect(), revoked })
}

#[derive(Default)]
struct Census {
    objects: BTreeMap<ObjectId, Object>,
    /// For each object that a scan has shown with its owner.
    is_avatar: HashMap<ObjectId, bool>,
    known_to_homes: Vec<ObjectId>,
    /// Those that the last reads did not find.
    deleted: HashSet<ObjectId>,
    revoked: BTreeMap<ObjectId, Layers>,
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
            self.count(*scan?);
            on_progress(done);
        }
        Ok(())
    }

    /// Only an owner's copy is known to be current: one in an outbox may since have been deleted.
    fn count(&mut self, scan: Scan) {
        let avatars: HashSet<_> = scan.avatars.into_iter().collect();
        for object in scan.owned {
            self.is_avatar.insert(object.id, avatars.contains(&object.id));
            self.keep(object);
        }
        self.known_to_homes.extend(scan.away);
        self.revoked.extend(scan.revoked);
    }

    /// Returns the regions that have their records.
    async fn read(
        &mut self,
        client: &Client,
        ids: &[ObjectId],
    ) -> Result<BTreeSet<RegionId>, Error> {
        let mut reads = stream::iter(ids)
            .map(async |&id| (id, patiently(move || client.read(id)).await))
            .buffer_unordered(READS_AT_ONCE);
        let (land, mut regions) = (client.world().land, BTreeSet::new());
        while let Some((id, read)) = reads.next().await {
            match read {
                Ok(object) => {
                    regions.insert(land.region_at(object.pose.place));
                    self.keep(object);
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

    fn keep(&mut self, object: Object) {
        if self.objects.get(&object.id).is_none_or(|seen| seen.version < object.version) {
            self.objects.insert(object.id, object);
        }
    }
}
