//! Deleting some objects of a world that doesn't hold still.
//!
//! A part takes no version when its group moves. So a group goes from the top down, and nothing is taken off an
//! object that turns out to stay.

use std::{collections::BTreeMap, iter::successors};

use meridian_client::Client;
use meridian_world::{Account, Area, Edit, HashMap, HashSet, Likeness, ObjectId, Proviso};

use crate::{
    ImportError,
    pipeline::{Pipeline, Write},
};

pub(crate) struct Demolition {
    area: Area,
    doomed: HashMap<ObjectId, Doomed>,
}

/// An object that is to be deleted, as it was when the world was read.
pub(crate) struct Doomed {
    pub parent: Option<ObjectId>,
    pub owner: Option<Account>,
    pub method: Method,
}

pub(crate) enum Method {
    /// With the doomed objects under it, if it still stands in the area, nobody rides a foreign one among them, and none has been sold.
    WithParts {
        /// Whether the backup lacks it.
        is_foreign: bool,
    },
    /// Wherever it is, if it is still like this. Its children are put down.
    Alone(Box<Likeness>),
}

#[derive(Default)]
pub(crate) struct Demolished {
    pub deleted: usize,
    /// The doomed objects that have got away.
    pub spared: HashSet<ObjectId>,
    /// Those of them that somebody has boarded, with their parts.
    pub boarded: HashSet<ObjectId>,
}

impl Demolition {
    pub fn new(area: Area, doomed: HashMap<ObjectId, Doomed>) -> Self {
        Self { area, doomed }
    }

    pub async fn carry_out(self, client: &Client) -> Result<Demolished, ImportError> {
        let (mut levels, mut parts) =
            (BTreeMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::default());
        for (&id, doomed) in &self.doomed {
            for above in self.above(id) {
                parts.entry(above).or_default().push(id);
            }
            levels.entry(self.above(id).count()).or_default().push((id, doomed));
        }
        let Demolished { mut spared, mut boarded, .. } = Demolished::default();
        for level in levels.into_values() {
            let mut pipeline = Pipeline::new(client);
            for (id, Doomed { parent, method, .. }) in level {
                if let Some(parent) = parent.filter(|it| spared.contains(it)) {
                    spared.insert(id);
                    boarded.extend(boarded.contains(&parent).then_some(id));
                    continue;
                }
                let (edit, proviso) = match method {
                    Method::WithParts { .. } => {
                        let parts = parts.remove(&id).unwrap_or_default();
                        let is_foreign = |id: &&ObjectId| {
                            matches!(
                                self.doomed[*id].method,
                                Method::WithParts { is_foreign: true }
                            )
                        };
                        let vehicles =
                            parts.iter().chain([&id]).filter(is_foreign).copied().collect();
                        let owner = |id: &ObjectId| Some((*id, self.doomed[id].owner.clone()?));
                        let owners = parts.iter().chain([&id]).filter_map(owner).collect();
                        (
                            Edit::DeleteInArea(self.area),
                            Proviso::UnriddenUnsold { parts, vehicles, owners },
                        )
                    }
                    Method::Alone(likeness) => (Edit::Delete, Proviso::Alike(*likeness.clone())),
                };
                pipeline.push(Write { id, edit, proviso: Some(proviso) }, None).await?;
            }
            let outcome = pipeline.finish().await?;
            spared.extend(outcome.overtaken);
            boarded.extend(outcome.ridden);
        }
        Ok(Demolished { deleted: self.doomed.len() - spared.len(), spared, boarded })
    }

    /// A doomed object's ancestors, as far as they are doomed too.
    fn above(&self, id: ObjectId) -> impl Iterator<Item = ObjectId> {
        let parent =
            |id: &ObjectId| self.doomed[id].parent.filter(|it| self.doomed.contains_key(it));
        successors(parent(&id), parent)
    }
}
