//! Reading objects again just before a step whose proviso can't cover them, as a plan may be minutes old by then.

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_client::{Client, Error};
use meridian_world::{MAX_GROUP_DEPTH, Object, ObjectId, Refusal, Stake};

use super::{Plan, scene::Scene};
use crate::{ImportError, item::in_regions, pipeline::patiently};

/// Within the SDK's window of queries.
const READS_AT_ONCE: usize = 60;

/// Those of `ids` that the world lacks.
pub(super) async fn missing(
    client: &Client,
    ids: impl Iterator<Item = ObjectId>,
) -> Result<Vec<ObjectId>, ImportError> {
    filter(ids, async |id| Ok(read(client, id).await?.is_none())).await
}

/// Those of the staying `parents` that have been sold, traded with, picked up or taken out, or hang from what has.
pub(super) async fn overtaken(
    client: &Client,
    (scene, plan): (&Scene, &Plan),
    parents: impl Iterator<Item = ObjectId>,
) -> Result<Vec<ObjectId>, ImportError> {
    let has_changed = async |mut id| {
        for _ in 0..=MAX_GROUP_DEPTH {
            let Some(now) = read(client, id).await? else { return Ok(true) };
            let seen = scene.world.get(&id);
            if seen.is_none_or(|it| it.stake() != Stake::of(&now, in_regions(it.life))) {
                return Ok(true);
            }
            match now.data.parent() {
                Some(parent) => id = parent,
                // What the plan puts down may land beyond the edge.
                None => {
                    return Ok(!scene.area.contains(now.pose.place) && !plan.put_down.contains(&id));
                }
            }
        }
        Ok(true)
    };
    filter(parents, has_changed).await
}

async fn filter(
    ids: impl Iterator<Item = ObjectId>,
    test: impl AsyncFn(ObjectId) -> Result<bool, ImportError>,
) -> Result<Vec<ObjectId>, ImportError> {
    let keep = async |id| Ok::<_, ImportError>(Vec::from_iter(test(id).await?.then_some(id)));
    stream::iter(ids).map(keep).buffered(READS_AT_ONCE).try_concat().await
}

async fn read(client: &Client, id: ObjectId) -> Result<Option<Object>, ImportError> {
    match patiently(|| client.read(id)).await {
        Ok(object) => Ok(Some(object)),
        Err(Error::Refused(Refusal::UnknownId)) => Ok(None),
        Err(error) => Err(ImportError::Interrupted(id, error)),
    }
}
