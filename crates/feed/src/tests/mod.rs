//! One rule at a time, on pages and deliveries made by hand. `tests/order.rs` mixes them at random.

mod mirror;
mod publisher;
mod stream;
mod tree;

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{Data, Moment, Object, ObjectId, Pose, RegionId, Stamp, Version, World};

use crate::{Observation, Scene, Source};

const SILENCE: Duration = Duration::from_millis(300);

/// Three regions in a row.
fn world() -> World {
    World::from_toml("name = 'row'\nregions = [3, 1]\nregion_side_m = 1\nthreshold = 0.5").unwrap()
}

pub fn at(ms: u64) -> Moment {
    Moment(ms * 1000)
}

/// The version of each object that a mirror shows.
#[derive(Default)]
struct Versions(BTreeMap<u64, u64>);

impl Versions {
    fn list(&self) -> Vec<(u64, u64)> {
        self.0.clone().into_iter().collect()
    }
}

impl Scene for Versions {
    type Key = ObjectId;

    fn insert(&mut self, object: Object, _: Source) -> ObjectId {
        self.0.insert(object.id.0, object.version.0);
        object.id
    }

    fn update(&mut self, id: ObjectId, version: Version, _: &Pose, _: Option<Data>, _: Source) {
        self.0.insert(id.0, version.0);
    }

    fn remove(&mut self, id: ObjectId, _: Observation, _: Stamp) {
        self.0.remove(&id.0);
    }

    fn set_passed(&mut self, _: RegionId, _: Stamp) {}
}
