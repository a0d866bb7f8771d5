//! The mirror fills the view.

use meridian_feed::{Scene, Source};
use meridian_view::{Key, View};
use meridian_world::{Data, Object, Pose, RegionId, Stamp, Version};

pub(super) struct IntoView<'a>(pub &'a mut View);

fn convert(Source { region, stamp }: Source) -> meridian_view::Source {
    meridian_view::Source { region, stamp }
}

impl Scene for IntoView<'_> {
    type Key = Key;

    fn insert(&mut self, object: Object, source: Source) -> Key {
        self.0.insert(object, convert(source))
    }

    fn update(&mut self, key: Key, to: Version, pose: Pose, data: Option<Data>, from: Source) {
        self.0.update(key, to, pose, data, convert(from));
    }

    fn remove(&mut self, key: Key) {
        self.0.remove(key);
    }

    fn set_passed(&mut self, region: RegionId, stamp: Stamp) {
        self.0.set_passed(region, stamp);
    }
}
