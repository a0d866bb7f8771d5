//! Deleting some objects of a world that doesn't hold still.
//!
//! A part takes no version when its group moves. So a group goes from the top down, and nothing is taken off an
//! object that turns out to stay.

use std::{collections::BTreeMap, iter::successors};

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_client::{Client, Error};
use meridian_world::{Area, Change, Edit, HashMap, HashSet, Object, ObjectId, Refusal};

use crate::{
    ImportError,
    pipeline::{Pipeline, patiently},
};

/// Within the SDK's window of queries, so that each deletion follows its read at once.
const READS_AT_ONCE: usize = 60;
/// An object that changes between so many reads and their deletions is spared.
const MAX_ATTEMPTS: usize = 10;

pub(crate) struct Demolition {
    area: Area,
    doomed: HashMap<ObjectId, Doomed>,
}

/// An object that is to be deleted, as it was when the world was read.
pub(crate) struct Doomed {
    pub parent: Option<ObjectId>,
    pub method: Method,
}

pub(crate) enum Method {
    /// With all that hangs from it, if it still stands in the area.
    WithChildren,
    /// Wherever it is, if it is still [like](is_alike) this. Its children are put down.
    Alone(Box<Object>),
}

pub(crate) struct Demolished {
    pub deleted: usize,
    /// The doomed objects that have got away.
    pub spared: HashSet<ObjectId>,
}

impl Demolition {
    pub fn new(area: Area, doomed: HashMap<ObjectId, Doomed>) -> Self {
        Self { area, doomed }
    }

    pub async fn carry_out(self, client: &Client) -> Result<Demolished, ImportError> {
        let mut levels = BTreeMap::<_, Vec<_>>::new();
        for (&id, doomed) in &self.doomed {
            let depth = successors(Some(doomed), |it| self.doomed.get(&it.parent?)).count();
            levels.entry(depth).or_default().push((id, doomed));
        }
        let mut spared = HashSet::default();
        for level in levels.into_values() {
            let (mut pipeline, mut alone) = (Pipeline::new(client), Vec::new());
            for (id, Doomed { parent, method }) in level {
                match method {
                    _ if parent.is_some_and(|it| spared.contains(&it)) => _ = spared.insert(id),
                    Method::WithChildren => {
                        let edit = Edit::DeleteInArea(self.area);
                        pipeline.push(Change { id, edit, expected: None }, None).await?;
                    }
                    Method::Alone(object) => alone.push(delete_if_alike(client, object)),
                }
            }
            spared.extend(pipeline.finish().await?.overtaken);
            let mut stayed = stream::iter(alone).buffer_unordered(READS_AT_ONCE);
            while let Some(id) = stayed.try_next().await? {
                spared.extend(id);
            }
        }
        Ok(Demolished { deleted: self.doomed.len() - spared.len(), spared })
    }
}

/// Returns the object's id if it stays.
async fn delete_if_alike(client: &Client, seen: &Object) -> Result<Option<ObjectId>, ImportError> {
    let id = seen.id;
    for _ in 0..MAX_ATTEMPTS {
        let answer = match patiently(|| client.read(id)).await {
            Ok(now) if !is_alike(seen, &now) => break,
            Ok(Object { version, .. }) => {
                let expected = Some(version);
                patiently(|| client.write(Change { id, edit: Edit::Delete, expected })).await
            }
            Err(error) => Err(error),
        };
        match answer {
            Ok(_) | Err(Error::Refused(Refusal::UnknownId)) => return Ok(None),
            Err(Error::Refused(Refusal::WrongVersion)) => {}
            Err(error) => return Err(ImportError::Interrupted(id, error)),
        }
    }
    Ok(Some(id))
}

/// Whether an object is still the same thing, wherever it has been taken.
pub(crate) fn is_alike(then: &Object, now: &Object) -> bool {
    let [one, other] =
        [then, now].map(|it| (it.pose.size_mm, it.data.bytes(), &it.data.extras().rules.owner));
    one == other && !now.data.extras().is_avatar
}
