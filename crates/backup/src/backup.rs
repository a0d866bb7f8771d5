//! A backup that is put together in memory, from copies of regions that may be of different ages.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
};

use meridian_world::{HashMap, Holdings, Land, Object, ObjectId, RegionId, Version, World};

use crate::{Export, FileError, Item, Revoked, Rules, file};

/// A world's objects, each once, in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backup {
    /// In order of id.
    pub items: BTreeMap<ObjectId, Item>,
    /// The layers that are revoked for each avatar, whether or not it is logged in.
    pub revoked: Revoked,
    /// The rules that belong to no object that an import creates.
    pub rules: Rules,
    /// If it was salvaged: the regions of which there was no whole copy.
    pub lacks_regions: BTreeSet<RegionId>,
    /// If it may lack some of its world: no object in all of that world had been created later than this.
    pub newest_life: Option<Version>,
}

impl Backup {
    /// As [`Export::read`].
    pub fn read(input: impl Read, land: &Land) -> Result<Self, FileError> {
        Ok(Export::read(input, land)?.load()?)
    }

    /// As [`Export::write`].
    pub fn write(&self, world: &World, mut out: impl Write) -> io::Result<()> {
        file::write_head(
            (world, (None, &BTreeSet::new())),
            (&self.lacks_regions, self.newest_life),
            self.items.len(),
            &self.revoked,
            &self.rules,
            &mut out,
        )?;
        self.items.values().try_for_each(|item| file::write_item(item, &mut out))?;
        out.flush()
    }

    /// Adds an item, unless there is one of the same object that is as new.
    fn keep_newest(&mut self, item: Item) {
        let Object { id, version, .. } = item.object;
        if self.items.get(&id).is_none_or(|seen| seen.object.version < version) {
            self.items.insert(id, item);
        }
    }

    /// The same for whole groups from one moment. A child keeps its version when an ancestor moves or changes
    /// layer, so of two that are equally new, the one that came with the newest ancestors is kept.
    pub fn add_groups(&mut self, holdings: &Holdings, land: &Land) {
        let by_id = HashMap::from_iter(holdings.objects.iter().map(|it| (it.id, it)));
        for item in Item::of_groups(holdings, land) {
            let is_newest = |it: &Object| {
                self.items.get(&it.id).is_none_or(|seen| seen.object.version <= it.version)
            };
            let above = |it: &&Object| by_id.get(&it.data.parent()?).copied();
            if std::iter::successors(Some(&item.object), above).all(is_newest) {
                self.items.remove(&item.object.id);
            }
            self.keep_newest(item);
        }
    }

    /// Detaches each object that was seen only on a private layer, if its parent is from a moment when
    /// that was on another. The two were never together there, and an import would show the child.
    pub(crate) fn detach_secrets(&mut self) -> Vec<ObjectId> {
        let is_secret = |item: &&Item| {
            let parent = item.object.data.parent().and_then(|it| self.items.get(&it));
            item.layer.is_private()
                && parent.is_some_and(|it| !it.is_avatar && it.layer != item.layer)
        };
        let secrets = self.items.values().filter(|it| !it.is_avatar).filter(is_secret);
        let secrets =
            secrets.map(|it| (it.object.id, Item { object: it.detached(), ..it.clone() }));
        let secrets = BTreeMap::from_iter(secrets);
        let ids = secrets.keys().copied().collect();
        self.items.extend(secrets);
        ids
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Data, Extras, Layer, Pose};

    use super::*;

    const ROOM: Layer = Layer(7);

    /// An export of objects that were seen in these groups, each as its id, version, parent and layer.
    fn export(scans: &[&[(u64, u64, u64, Layer)]]) -> Backup {
        let config = "name = 'p'\nregions = [1, 1]\nregion_side_m = 256\nthreshold = 1";
        let (land, mut backup) = (World::from_toml(config).unwrap().land, Backup::default());
        for scan in scans {
            let objects = Vec::from_iter(scan.iter().map(|&(id, version, parent, layer)| {
                let parent = (parent > 0).then_some(ObjectId(parent));
                let data =
                    Data::default().with_extras(Extras { parent, layer, ..Extras::default() });
                Object { id: ObjectId(id), version: Version(version), pose: Pose::default(), data }
            }));
            backup.add_groups(&Holdings { objects, ..Holdings::default() }, &land);
        }
        backup.detach_secrets();
        backup
    }

    #[test]
    fn a_child_that_was_seen_only_on_a_draft_is_not_hung_on_the_published_version() {
        let draft = [(1, 1, 0, ROOM), (2, 1, 1, Layer::PUBLIC)];
        let child = |backup: Backup| {
            let data = &backup.items[&ObjectId(2)].object.data;
            (data.parent(), data.extras().layer)
        };
        assert_eq!(child(export(&[&draft, &[(1, 2, 0, Layer::PUBLIC)]])), (None, ROOM));
        let published = [(1, 2, 0, Layer::PUBLIC), draft[1]];
        assert_eq!(child(export(&[&draft, &published])), (Some(ObjectId(1)), Layer::PUBLIC));
    }

    #[test]
    fn a_group_that_was_seen_whole_on_two_layers_stays_whole_in_whichever_order() {
        let on = |version, layer| [(2, 1, 1, Layer::PUBLIC), (1, version, 0, layer)];
        for scans in [[on(1, ROOM), on(2, Layer(8))], [on(2, Layer(8)), on(1, ROOM)]] {
            let backup = export(&[&scans[0], &scans[1]]);
            assert_eq!(backup.items[&ObjectId(2)].object.data.parent(), Some(ObjectId(1)));
        }
    }

    #[test]
    fn a_part_that_was_taken_off_a_draft_and_published_keeps_its_child_in_whichever_order() {
        let public = Layer::PUBLIC;
        let draft = [(1, 1, 0, ROOM), (2, 1, 1, public), (3, 1, 2, public)];
        let published = [(2, 2, 0, public), (3, 1, 2, public)];
        for scans in [[&draft[..], &published], [&published, &draft]] {
            let child = &export(&scans).items[&ObjectId(3)];
            assert_eq!((child.object.data.parent(), child.layer), (Some(ObjectId(2)), public));
        }
    }

    #[test]
    fn a_group_that_hangs_from_a_camera_stays_whole_and_on_its_own_layer() {
        let public = Layer::PUBLIC;
        for (top, part) in [(ROOM, public), (public, ROOM)] {
            let backup = export(&[&[(1, 1, 0, Layer::CAMERA), (2, 1, 1, top), (3, 1, 2, part)]]);
            let child = &backup.items[&ObjectId(3)];
            assert_eq!((child.object.data.parent(), child.layer), (Some(ObjectId(2)), top));
        }
    }

    #[test]
    fn a_gem_in_a_public_hand_would_be_put_down_in_public() {
        let backup = export(&[&[(1, 1, 0, Layer::PUBLIC), (2, 1, 1, ROOM)]]);
        assert_eq!(backup.items[&ObjectId(2)].detached().data.extras().layer, Layer::PUBLIC);
    }
}
