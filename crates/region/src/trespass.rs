//! Keeping players' objects off the parcels of others.
//!
//! A region knows every parcel that its groups can reach. A change that puts an object farther away takes it
//! on a [visit](crate::attaching) to the region there, which makes the change or refuses it.
//!
//! Anyone may walk or drive through a parcel, with whatever it holds. But a logout or an expiry can't be refused, and
//! would leave those things there. So an object that a player holds or drives has a [`Passage`], and if it is left on
//! such a parcel, it is put back. All that hangs from it goes along, so a change to a part is judged at that place too.

use meridian_world::{
    Account, Area, Edit, Land, MAX_GROUP_RADIUS_MM, ObjectId, Parcel, Place, Pose, Refusal,
    RegionId, Rotation, Transform,
};
use serde::{Deserialize, Serialize};

use crate::{
    Player, absence,
    forest::Forest,
    permit::Site,
    placement::Placement,
    plan::{self, State},
    request::Attempt,
};

/// Says that a player is taking an object along.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Passage {
    account: Option<Account>,
    avatar: Option<ObjectId>,
    /// Where in the world the player found the object, or last had it clear of others' parcels.
    pub place: Place,
    rotation: Rotation,
}

/// The region that must judge a player's change, if this one doesn't know all the parcels that it may reach.
#[inline]
pub(crate) fn distant_judge(attempt: Attempt, forest: &Forest, site: Site) -> Option<RegionId> {
    let player = attempt.player().filter(|_| site.parcels.are_in_use())?;
    let place = attempt.edit().place().filter(|_| !attempt.submission.as_avatar)?;
    let target = Some(site.land.region_at(place)).filter(|&it| it != site.here)?;
    let (id, record) = (attempt.id(), &forest[attempt.id()]);
    let stays_attached = record.parent().is_some() && attempt.edit().attachment().parent.is_none();
    let needs_none = stays_attached
        || knows(site, reach(id, place, forest))
        || is_aboard(player.avatar, id, forest);
    (!needs_none && plan::admits(record, attempt).is_ok()).then_some(target)
}

/// Judges where a player's change leaves an object, and gives that `state` its passage.
pub(crate) fn check(
    player: &Player,
    attempt: Attempt,
    state: &mut State,
    forest: &Forest,
    site: Site,
) -> Result<(), Refusal> {
    let (id, record) = (attempt.id(), &forest[attempt.id()]);
    let Pose { place, rotation, .. } = state.pose;
    let is_a_wheel = state.parent.is_some() && !record.has_load();
    let stays = |old: Pose| old.place == place && (old.rotation == rotation || is_a_wheel);
    if !site.parcels.are_in_use()
        || record.is_avatar()
        || matches!(attempt.edit(), Edit::Login(..))
        || (state.parent == record.parent() && record.pose().is_some_and(stays))
    {
        return Ok(());
    }
    let after = Placement { parent: state.parent, place, rotation }.transform(forest);
    let is_known = state.parent.is_some()
        || attempt.edit().place().is_none()
        || knows(site, reach(id, place, forest));
    let account = player.account.as_ref();
    let is_far_from_all = record.is_root()
        && !site.parcels.are_closed_to(account, reach(id, after.place(site.land), forest));
    let is_clear = is_known && (is_far_from_all || !trespasses(id, &after, account, forest, site));
    let is_taken_along = match state.parent {
        Some(parent) => forest[parent].is_avatar(),
        None => is_aboard(player.avatar, id, forest),
    };
    let origin = match (is_taken_along, is_clear) {
        (false, false) => return Err(Refusal::OnParcel),
        (false, true) => match state.parent {
            Some(parent) => new_origin(player, (id, state.pose), parent, forest, site)?,
            None => None,
        },
        (true, true) => Some((after.place(site.land), after.rotation())),
        (true, false) => {
            let found = || forest.world_pose(id, site.land).map(|it| (it.place, it.rotation));
            let earlier = forest.passage_of(id, site.land).map(|it| (it.place, it.rotation));
            Some(earlier.or_else(found).ok_or(Refusal::OnParcel)?)
        }
    };
    let (account, avatar) = (player.account.clone(), player.avatar);
    state.passage = Some(
        origin.map(|(place, rotation)| Box::new(Passage { account, avatar, place, rotation })),
    );
    Ok(())
}

/// Where the thing that `parent` is a part of must go back to, if the old place won't do with this child on it.
fn new_origin(
    player: &Player,
    (child, pose): (ObjectId, Pose),
    parent: ObjectId,
    forest: &Forest,
    site: Site,
) -> Result<Option<(Place, Rotation)>, Refusal> {
    let (account, whole) = (player.account.as_ref(), forest.whole_of(parent));
    let fits = match forest.transform_if_put_back(parent) {
        Some(above) => {
            let there = above.of_child(&pose);
            knows(site, reach(child, there.place(site.land), forest))
                && !trespasses(child, &there, account, forest, site)
        }
        None => forest[whole].parent().is_none(),
    };
    if fits {
        return Ok(None);
    }
    let here = forest.transform(whole).filter(|it| !trespasses(whole, it, account, forest, site));
    here.map(|it| Some((it.place(site.land), it.rotation()))).ok_or(Refusal::OnParcel)
}

/// Gives a passage to an account's object that a service puts in a hand, as if its owner had picked it up there.
pub(crate) fn note_gift(attempt: Attempt, state: &mut State, forest: &Forest, site: Site) {
    let Some(hand) = attempt.edit().parent().filter(|&it| forest[it].is_avatar()) else { return };
    let rules = state.data.as_ref().map_or(forest[attempt.id()].rules(), |it| &it.extras().rules);
    if site.parcels.are_in_use() && rules.owner.is_some() {
        let Pose { place, rotation, .. } = state.pose;
        let after = Placement { parent: Some(hand), place, rotation }.transform(forest);
        let (place, rotation) = (after.place(site.land), after.rotation());
        let (account, avatar) = (rules.owner.clone(), Some(hand));
        state.passage = Some(Some(Box::new(Passage { account, avatar, place, rotation })));
    }
}

/// Ends the passage of a root that its player has left, and returns whether it had to be put back.
pub(crate) fn settle(root: ObjectId, forest: &mut Forest, site: Site) -> bool {
    let Some(passage) =
        forest.passage_of(root, site.land).filter(|it| !is_aboard(it.avatar, root, forest))
    else {
        return false;
    };
    forest[root].links_mut().passage = None;
    let account = passage.account.as_ref();
    let is_astray =
        forest.transform(root).is_some_and(|it| trespasses(root, &it, account, forest, site));
    if is_astray {
        let record = &mut forest[root];
        record.put_down(passage.place, passage.rotation, record.layer());
    }
    is_astray
}

impl Forest {
    /// That of the object, or else its share in that of its nearest ancestor that has one. What a rider holds has its own or none.
    pub fn passage_of(&self, id: ObjectId, land: &Land) -> Option<Passage> {
        let mut things = self.upward(id).take_while(|it| !it.record.is_avatar());
        let passage = things.find_map(|it| it.record.links.as_ref()?.passage.as_deref())?;
        if self[id].links.as_ref().is_some_and(|it| it.passage.is_some()) {
            return Some(passage.clone());
        }
        let back = self.transform_if_put_back(id)?;
        Some(Passage { place: back.place(land), rotation: back.rotation(), ..passage.clone() })
    }

    /// Ends the object's own passage, and gives any new one to the thing that it is a part of.
    pub fn set_passage(&mut self, id: ObjectId, passage: Option<Box<Passage>>) {
        self[id].links.iter_mut().for_each(|links| links.passage = None);
        if passage.is_some() {
            let whole = self.whole_of(id);
            self[whole].links_mut().passage = passage;
        }
    }

    /// The object or its highest ancestor, short of any avatar.
    fn whole_of(&self, id: ObjectId) -> ObjectId {
        self.upward(id).take_while(|it| !it.record.is_avatar()).last().map_or(id, |it| it.id)
    }

    fn transform_if_put_back(&self, id: ObjectId) -> Option<Transform> {
        let record = &self[id];
        let pose = record.pose().filter(|_| !record.is_avatar())?;
        Some(match record.links.as_ref().and_then(|it| it.passage.as_deref()) {
            Some(&Passage { place, rotation, .. }) => {
                Transform::of_root(&Pose { place, rotation, ..pose })
            }
            None => self.transform_if_put_back(record.parent_here()?)?.of_child(&pose),
        })
    }
}

/// Whether an object with this `transform`, or anything that it carries but for riders, is on a parcel of others.
fn trespasses(
    id: ObjectId,
    transform: &Transform,
    account: Option<&Account>,
    forest: &Forest,
    site: Site,
) -> bool {
    let (record, place) = (&forest[id], transform.place(site.land));
    let child_trespasses = |&child: &ObjectId| {
        let pose = forest[child].pose().filter(|_| !forest[child].is_avatar());
        pose.is_some_and(|it| trespasses(child, &transform.of_child(&it), account, forest, site))
    };
    site.parcels.are_closed_to(account, Area::under(place))
        || record.children().iter().any(child_trespasses)
}

/// Where an object's descendants can be, if it is at `place`.
fn reach(id: ObjectId, place: Place, forest: &Forest) -> Area {
    let record = &forest[id];
    let radius_mm = match record.parent().is_some() && record.has_load() {
        true => MAX_GROUP_RADIUS_MM,
        false => record.bounds().map_or(0, |it| it.radius_mm),
    };
    Area::under(place).widened(radius_mm)
}

fn knows(site: Site, area: Area) -> bool {
    let known = site.land.area_of(site.here).widened(Parcel::KNOWN_WITHIN_MM);
    [area.min, area.max].into_iter().all(|[x, y]| known.contains(Place::new(x, y, 0)))
}

/// A driver that has set out for another parent counts, since it may come back.
fn is_aboard(avatar: Option<ObjectId>, vehicle: ObjectId, forest: &Forest) -> bool {
    avatar.is_some_and(|avatar| match forest.has(avatar) {
        true => forest.upward(avatar).any(|it| it.id == vehicle),
        false => absence::under(forest, &[vehicle]).into_iter().any(|(parent, ticket)| {
            forest[parent].absence(ticket).is_some_and(|it| it.includes(avatar))
        }),
    })
}
