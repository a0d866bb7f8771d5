//! One object as a backup has it: with what it owes to its group, so that it can do without.

use std::iter::successors;

use meridian_world::{
    Account, Control, Data, Extras, HashMap, HashSet, Holdings, Land, Layer, Likeness, Object,
    ObjectId, Pose, Properties, Provenance, PutBack, Stake, Version, ViewSettings, world_pose,
};
use serde::{Deserialize, Serialize};

/// Above every stamp, and still exact in floating point.
const MADE_UP_LIVES: u64 = 1 << 52;
/// The name in a backup for the life that a region calls 0: that of an object from before regions noted creations.
/// Every later object has another, so it proves as much as any. In a backup, 0 means that nothing is known.
pub(crate) const FIRST_LIFE: Version = Version(MADE_UP_LIVES | 1 << 32);

/// What a region calls a backup's `life`.
pub(crate) fn in_regions(life: Version) -> Version {
    if life == FIRST_LIFE { Version(0) } else { life }
}

/// One object in a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// Its state.
    pub object: Object,
    /// Avatars belong to their clients, so an import leaves them out.
    pub is_avatar: bool,
    /// Where it was in the world, which is its own pose unless it has a parent.
    pub world: Pose,
    /// The layer that it would be on if it were detached: its group's, unless it is an avatar.
    pub layer: Layer,
    /// Its [life](Holdings::lives).
    pub life: Version,
    /// Present if a player had it on another's parcel. An import brings no players, so it puts it there instead.
    pub put_back: Option<PutBack>,
    /// What it has while it keeps its parent, if it has one.
    pub provenance: Provenance,
    /// The owner of the hidden thing that it would have fallen off, if it were detached.
    pub falls_from: Option<Account>,
}

impl Item {
    /// Each object of `holdings`, which are whole groups from one moment.
    pub(crate) fn of_groups<'a>(
        holdings: &'a Holdings,
        land: &'a Land,
    ) -> impl Iterator<Item = Self> {
        let objects = &holdings.objects;
        let parents = HashSet::from_iter(objects.iter().filter_map(|it| it.data.parent()));
        let parents = objects.iter().filter(|it| parents.contains(&it.id)).map(|it| (it.id, it));
        let parents = HashMap::from_iter(parents);
        Self::each_of(holdings, land, move |id| parents.get(&id).copied()).flatten()
    }

    /// Each object of `holdings`, if `find` has all its ancestors.
    pub(crate) fn each_of<'a>(
        holdings: &'a Holdings,
        land: &'a Land,
        find: impl Fn(ObjectId) -> Option<&'a Object>,
    ) -> impl Iterator<Item = Option<Self>> {
        let put_back = HashMap::from_iter(holdings.put_back.iter().copied());
        let pasts = HashMap::from_iter(holdings.provenances.iter().map(|(id, it)| (*id, it)));
        holdings.objects.iter().enumerate().map(move |(nth, object)| {
            let life = holdings.lives.get(nth).copied().unwrap_or_default();
            Some(Self {
                life,
                put_back: put_back.get(&object.id).copied(),
                ..Self::of(object, land, &pasts, &find)?
            })
        })
    }

    /// What ends with a player's session is left out: its control, and its settings.
    fn of<'a>(
        object: &'a Object,
        land: &Land,
        pasts: &HashMap<ObjectId, &Provenance>,
        find: impl Fn(ObjectId) -> Option<&'a Object>,
    ) -> Option<Self> {
        let mut world = world_pose(object, land, &find)?;
        let upward = || successors(Some(object), |below| find(below.data.parent()?));
        let shared = upward().map(|it| it.data.extras().layer).filter(|&it| it != Layer::CAMERA);
        let &Extras { is_avatar, layer, .. } = object.data.extras();
        let layer = shared.last().filter(|_| !is_avatar).unwrap_or(layer);
        // An import puts down what an avatar holds. That rounds its angles and brings it onto the land, which
        // moves whatever hangs from it.
        let things = || upward().take_while(|it| !it.data.extras().is_avatar);
        let top = things().skip(1).last();
        if let Some(held) = top.filter(|top| top.data.parent().is_some()) {
            let pose = world_pose(held, land, &find)?;
            let put_down = Object { pose, data: Data::default(), ..*held };
            let find = |id| if id == held.id { Some(&put_down) } else { find(id) };
            world = world_pose(object, land, find)?;
        }
        let fallen = things().filter_map(|it| pasts.get(&it.id)?.fell_from.as_ref()).last();
        let owner = things().skip(1).filter_map(|it| it.data.extras().rules.owner.as_ref()).last();
        let falls_from = fallen.or(owner).filter(|_| layer.is_private()).cloned();
        let provenance = top.and(pasts.get(&object.id)).copied().cloned().unwrap_or_default();
        let mut object = object.clone();
        object.data.edit_extras(|extras| {
            extras.control = Control::new(None, extras.control.is_claimable, Version(0));
            extras.settings = ViewSettings::NONE;
            extras.acknowledges_moves = false;
            extras.rules.edit(|rules| rules.unacknowledged_move = None);
        });
        Some(Self {
            object,
            is_avatar,
            world,
            layer,
            life: Version(0),
            put_back: None,
            provenance,
            falls_from,
        })
    }

    /// The life that an import gives it. If its file names none, one is made up from its version and its pose. No
    /// other object with its id has had both, so any file that has the same two has the same object.
    pub(crate) fn imported_life(&self) -> Version {
        if self.life != Version(0) {
            return self.life;
        }
        let Object { version, pose: Pose { place, rotation, .. }, .. } = self.object;
        let mut digest = crc32fast::Hasher::new();
        digest.update(&version.0.to_le_bytes());
        digest.update([place.x, place.y, place.z].map(u32::to_le_bytes).as_flattened());
        digest.update(
            [rotation.yaw, rotation.pitch, rotation.roll].map(u16::to_le_bytes).as_flattened(),
        );
        Version(MADE_UP_LIVES | u64::from(digest.finalize()))
    }

    /// When it was created, unless an import or an upgrade has made its life up.
    pub(crate) fn created_at(&self) -> Option<Version> {
        Some(self.life).filter(|it| it.0 < MADE_UP_LIVES)
    }

    pub(crate) fn owner(&self) -> Option<&Account> {
        self.object.data.extras().rules.owner.as_ref()
    }

    pub(crate) fn private(&self) -> &Properties {
        &self.object.data.extras().rules.private
    }

    pub(crate) fn stake(&self) -> Stake {
        Stake::of(&self.object, in_regions(self.life))
    }

    /// Whether the game has left the two alike, even if they are different objects.
    pub(crate) fn has_games_values_of(&self, other: &Self) -> bool {
        Stake::of(&self.object, Version(0)) == Stake::of(&other.object, Version(0))
    }

    /// Whether the world's item `now` is proved to be still this one of a backup's, wherever it has been taken.
    pub(crate) fn lives_on_as(&self, now: &Self) -> bool {
        now.life == self.imported_life() && self.looks_like(now)
    }

    /// Whether only their lives could tell it from the world's item `now`.
    pub(crate) fn looks_like(&self, now: &Self) -> bool {
        let likeness = |it: &Self| Likeness::of(&it.object, now.life);
        likeness(self) == likeness(now) && !now.is_avatar
    }

    /// Whether the world's `object` is as this one was, or has been put back.
    pub(crate) fn is_in_place_as(&self, object: &Object) -> bool {
        is_same(object, &self.object) || self.put_back.is_some() && self.is_detached_as(object)
    }

    pub(crate) fn is_detached_as(&self, object: &Object) -> bool {
        is_same(object, &self.detached())
    }

    /// The same as an import leaves it, if that puts it back.
    pub(crate) fn as_imported(&self) -> Option<Self> {
        let object = self.put_back.map(|_| self.detached())?;
        Some(Self { world: object.pose, object, ..self.clone() })
    }

    /// The same object with no parent, where it was in the world or would be put back.
    pub(crate) fn detached(&self) -> Object {
        let mut data = self.object.data.clone();
        data.edit_extras(|extras| (extras.parent, extras.layer) = (None, self.layer));
        let put_back =
            self.put_back.map(|PutBack { place, rotation }| Pose { place, rotation, ..self.world });
        Object { pose: put_back.unwrap_or(self.world), data, ..self.object.clone() }
    }
}

fn is_same(one: &Object, other: &Object) -> bool {
    (one.pose, &one.data) == (other.pose, &other.data)
}

#[cfg(test)]
mod tests {
    use meridian_world::{Extras, Offset, Place};

    use super::*;

    /// Whether a chest that a file has at version 2 and in `life` is taken for one that stands elsewhere in an upgraded
    /// world, was created there at version 1, and is now at this `version`.
    fn is_fetched(life: u64, version: u64) -> bool {
        let land = Land { columns: 1, rows: 1, region_side_mm: 100_000 };
        let [then, now] = [(2, life, 20), (version, 1, 70)].map(|(version, life, x)| {
            let pose = Pose { place: Place::new(x, 0, 0), ..Pose::default() };
            let chest =
                Object { id: ObjectId(7), version: Version(version), pose, data: Data::default() };
            let group = Holdings {
                objects: vec![chest],
                lives: vec![Version(life)],
                ..Holdings::default()
            };
            Item::of_groups(&group, &land).next().unwrap()
        });
        then.lives_on_as(&now)
    }

    #[test]
    fn a_lookalike_that_an_earlier_release_imported_is_left_alone_however_often_it_has_changed() {
        assert_eq!([1, 2, 3].map(|version| is_fetched(0, version)), [false; 3]);
    }

    #[test]
    fn a_file_that_was_exported_after_the_upgrade_fetches_what_is_older() {
        assert!(is_fetched(1, 3));
    }

    #[test]
    fn what_hangs_from_a_thing_that_an_avatar_holds_is_placed_as_an_import_will_place_it() {
        let land = Land { columns: 1, rows: 1, region_side_mm: 100_000 };
        let object = |id: u64, z| {
            let parent = (id > 1).then(|| ObjectId(id - 1));
            let data =
                Data::default().with_extras(Extras { parent, is_avatar: id == 1, ..Extras::NONE });
            let pose = Pose { place: Offset::new(10, 0, z).into(), ..Pose::default() };
            Object { id: ObjectId(id), version: Version(1), pose, data }
        };
        // A spade that is pushed into the ground, with a ribbon on its handle.
        let objects = vec![object(1, 0), object(2, -300), object(3, 1000)];
        let group = Holdings { objects, ..Holdings::default() };
        let places = Vec::from_iter(Item::of_groups(&group, &land).map(|item| item.world.place));
        assert_eq!(places[1..], [Place::new(20, 0, 0), Place::new(30, 0, 1000)]);
    }
}
