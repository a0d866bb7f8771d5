//! Keeping players' objects off the parcels of others.
//!
//! A region knows every parcel that its groups can reach. A change that puts an object farther away takes it
//! on a [visit](crate::attaching) to the region there, which makes the change or refuses it.
//!
//! What a player holds or drives may pass through a parcel, and [goes back](crate::passage) if it is left there. So a
//! change to a part of it is judged at that place too.

use meridian_world::{
    Account, Area, Edit, ExtrasPatch, Land, Layer, MAX_GROUP_RADIUS_MM, Movement, ObjectId, Parcel,
    Patch, Place, Pose, Refusal, RegionId, Transform,
};

use crate::{
    Player, absence,
    forest::Forest,
    passage::{Origin, Passage, is_aboard},
    permit::Site,
    placement::Placement,
    plan::{self, State},
    request::Attempt,
    rights,
};

/// What an object is put down on.
#[derive(Clone, Copy)]
pub(crate) struct Ground<'a> {
    pub land: &'a Land,
    /// Absent if its parcels are not heeded.
    site: Option<Site<'a>>,
}

impl<'a> Site<'a> {
    pub fn ground(self) -> Ground<'a> {
        Ground { land: self.land, site: Some(self) }
    }
}

impl<'a> Ground<'a> {
    /// For a group that is in no region.
    pub fn bare(land: &'a Land) -> Self {
        Self { land, site: None }
    }

    /// Whether a game's rules count, as its parcels do.
    pub fn heeds_rules(self) -> bool {
        self.site.is_some()
    }

    pub fn overhang_mm(self, transform: &Transform) -> [i32; 2] {
        self.site.map_or([0; 2], |_| transform.overhang_mm(self.land))
    }

    /// The children that might be shifted onto a parcel, if an object that is `at` a place off the land were put at the edge.
    pub fn shifted_onto_parcels(
        self,
        id: ObjectId,
        at: &Transform,
        forest: &Forest,
    ) -> Vec<ObjectId> {
        let is_shifted = |it: &Site| it.parcels.are_in_use() && at.overhang_mm(self.land) != [0; 2];
        let Some(site) = self.site.filter(is_shifted) else { return Vec::new() };
        let (place, rotation) = (at.place(self.land), at.rotation());
        let edge = Transform::of_root(&Pose { place, rotation, size_mm: 0 });
        // A rider may go back to its own layer as it comes off.
        let layers =
            [Some(forest.group_layer(id)), forest[id].is_avatar().then(|| forest[id].layer())];
        let may_be_closed = |area| {
            !knows(site, area)
                || layers.into_iter().flatten().any(|it| site.parcels.are_closed_to(None, area, it))
        };
        let lands_on_one =
            |&child: &ObjectId| any_part(child, &edge, &may_be_closed, forest, self.land);
        forest[id].children().iter().copied().filter(lands_on_one).collect()
    }
}

/// The region that must judge a change, if this one doesn't know all the parcels that it may reach.
#[inline]
pub(crate) fn distant_judge(attempt: Attempt, forest: &Forest, site: Site) -> Option<RegionId> {
    if !site.parcels.are_in_use() {
        return None;
    } else if let target @ Some(_) = judge_after_a_long_move(attempt, forest, site) {
        return target;
    }
    let player = attempt.player()?;
    let place = attempt.edit().place().filter(|_| !attempt.submission.as_avatar)?;
    let target = Some(site.land.region_at(place)).filter(|&it| it != site.here)?;
    let (id, record) = (attempt.id(), &forest[attempt.id()]);
    let stays_attached = record.parent().is_some() && attempt.edit().attachment().parent.is_none();
    let needs_none = stays_attached
        || knows(site, reach(id, place, forest))
        || is_aboard(player.avatar, id, forest);
    (!needs_none && plan::admits(record, attempt).is_ok()).then_some(target)
}

/// The same for a turn or a sale, if an earlier change of its batch has taken the object far away.
fn judge_after_a_long_move(attempt: Attempt, forest: &Forest, site: Site) -> Option<RegionId> {
    let (id, edit, record) = (attempt.id(), attempt.edit(), &forest[attempt.id()]);
    let is_judged_in_place = matches!(edit, Edit::Update(_)) && edit.place().is_none();
    if !is_judged_in_place || record.is_avatar() || record.parent().is_some() {
        return None;
    }
    let place = record.pose()?.place;
    let target = site.land.region_at(place);
    (target != site.here && !knows(site, reach(id, place, forest))).then_some(target)
}

/// Judges where a player's change leaves an object, and gives that `state` its passage.
pub(crate) fn check(
    player: &Player,
    attempt: Attempt,
    state: &mut State,
    forest: &Forest,
    site: Site,
) -> Result<(), Refusal> {
    check_place(player, attempt, state, forest, site)?;
    keep_off_lost_layers(player, attempt, state, forest, site)
}

/// Going back must take nothing to a layer that a player has made after it lost that layer. So such a change makes the
/// thing's present place its origin, and is refused on a parcel.
fn keep_off_lost_layers(
    player: &Player,
    attempt: Attempt,
    state: &mut State,
    forest: &Forest,
    site: Site,
) -> Result<(), Refusal> {
    let (id, edit) = (attempt.id(), attempt.edit());
    if forest[id].is_avatar() || matches!(edit, Edit::Login(..)) {
        return Ok(());
    }
    let parent = state.parent.filter(|&it| !forest[it].is_avatar());
    let whole = parent.map_or(id, |it| forest.whole_of(it));
    let held = |bearer: Option<ObjectId>| forest[bearer?].passage();
    let passages = match (&state.passage, parent) {
        (Some(Some(new)), _) => [Some(&**new), None],
        (Some(None), None) => [None; 2],
        (None, None) => [held(forest.passage_bearer(id)), None],
        (_, Some(parent)) => [
            held(forest.passage_bearer(parent)),
            forest[id].passage().filter(|_| forest.whole_of(id) == whole),
        ],
    };
    let layer = layer_after(id, state, forest);
    let is_lost = |it: Layer| {
        it.is_private() && it != layer && !rights::layers_of(attempt, forest, site).contains(it)
    };
    // The whole thing goes back with the pose that it had, so to move that makes nothing.
    let is_only_moved = parent.is_none() && matches!(edit, Edit::Update(it) if !reshapes(it));
    let lost = passages.into_iter().flatten().find(|it| it.layer().is_some_and(is_lost));
    let Some(passage) = lost.filter(|_| !is_only_moved) else { return Ok(()) };
    let Pose { place, rotation, .. } = state.pose;
    let at = match parent {
        Some(_) => forest.transform(whole).ok_or(Refusal::OnParcel)?,
        None => Placement { parent: state.parent, place, rotation }.transform(forest),
    };
    if trespasses_without(&[], (whole, layer), &at, player.account.as_ref(), forest, site) {
        return Err(Refusal::OnParcel);
    }
    state.passage = Some(Some(passage.begun_at(Origin::of(&at, layer, site.ground()))));
    Ok(())
}

fn reshapes(patch: &Patch) -> bool {
    let names_values = |it: &ExtrasPatch| !it.properties.is_empty() || !it.outfit.is_empty();
    patch.size_mm.is_some()
        || patch.data.is_some()
        || patch.extras.as_deref().is_some_and(names_values)
}

fn check_place(
    player: &Player,
    attempt: Attempt,
    state: &mut State,
    forest: &Forest,
    site: Site,
) -> Result<(), Refusal> {
    let (id, record) = (attempt.id(), &forest[attempt.id()]);
    let Pose { place, rotation, .. } = state.pose;
    let is_a_wheel = !record.has_load();
    let stays = |old: Pose| old.place == place && (old.rotation == rotation || is_a_wheel);
    // The world's first parcel may come while a thing is held, and being carried is no change to it.
    let is_a_hand =
        |parent| forest[parent].is_avatar() || forest.transform_if_put_back(parent).is_some();
    let is_handled = || record.passage().is_some() || state.parent.is_some_and(is_a_hand);
    if record.is_avatar()
        || matches!(attempt.edit(), Edit::Login(..))
        || !(site.parcels.are_in_use() || is_handled())
    {
        return Ok(());
    }
    let (account, layer) = (player.account.as_ref(), layer_after(id, state, forest));
    let is_in_place = state.parent == record.parent() && record.pose().is_some_and(stays);
    if is_in_place && layer == forest.group_layer(id) {
        return Ok(());
    }
    let after = Placement { parent: state.parent, place, rotation }.transform(forest);
    // What stood on a parcel before that was set may stay, on any layer.
    let is_newly_closed = |at: &Transform| {
        let is_closed =
            |area| site.parcels.closed_to(account, area, layer).any(|it| it.only_layer.is_some());
        any_of(&[], id, at, &is_closed, forest, site.land)
    };
    // Going back must not undo a change that puts the object itself on another layer.
    let earlier_origin = |state: &State| {
        let origin = forest.last_clear_origin(id, site).ok_or(Refusal::OnParcel)?;
        if state.parent.is_some() || layer == forest.group_layer(id) {
            return Ok(origin);
        }
        let at = origin.transform();
        let is_clear = !site.parcels.are_in_use()
            || knows(site, reach(id, at.place(site.land), forest)) && !is_newly_closed(&at);
        is_clear.then(|| origin.on(layer)).ok_or(Refusal::OnParcel)
    };
    if is_in_place && !is_newly_closed(&after) {
        let renewed = record.passage().map(|it| earlier_origin(state).map(|at| it.begun_at(at)));
        state.passage = renewed.transpose()?.map(Some).or(state.passage.take());
        return Ok(());
    }
    let is_known = state.parent.is_some()
        || !site.parcels.are_in_use()
        || attempt.edit().place().is_none()
        || knows(site, reach(id, place, forest));
    let is_far_from_all = record.is_root()
        && !site.parcels.are_closed_to(account, reach(id, after.place(site.land), forest), layer);
    let mut is_clear = is_known
        && (is_far_from_all
            || !trespasses_without(&[], (id, layer), &after, account, forest, site));
    let comes_off =
        record.parent().is_some() && state.parent.is_none() && attempt.edit().place().is_none();
    if !is_clear && comes_off {
        state.left_behind.extend(shifted_in_its_fall(id, forest, site));
        is_clear =
            !trespasses_without(&state.left_behind, (id, layer), &after, account, forest, site);
    }
    let is_taken_along = match state.parent {
        Some(parent) => forest[parent].is_avatar(),
        None => is_aboard(player.avatar, id, forest) && !is_left_behind(player, state, forest),
    };
    let origin = match (is_taken_along, is_clear) {
        (false, false) => return Err(Refusal::OnParcel),
        (false, true) => match state.parent {
            Some(parent) => new_origin(player, (id, state.pose), parent, forest, site)?,
            None => None,
        },
        (true, true) => Some(Origin::of(&after, layer, site.ground())),
        (true, false) => Some(earlier_origin(state)?),
    };
    state.passage = Some(origin.map(|origin| passage_from(origin, player, state.parent, forest)));
    Ok(())
}

/// What is in a hand goes by that player, whichever `player` has changed it.
fn passage_from(
    origin: Origin,
    player: &Player,
    parent: Option<ObjectId>,
    forest: &Forest,
) -> Box<Passage> {
    let mut above = parent.into_iter().flat_map(|parent| forest.upward(parent));
    match above.find(|it| it.record.is_avatar()).filter(|it| it.record.saved.account().is_some()) {
        Some(hand) => Passage::in_hand(hand.id, None, origin, forest),
        None => Passage::of(player, origin),
    }
}

/// The [layer](Forest::group_layer) by which an object is judged once it has this `state`.
fn layer_after(id: ObjectId, state: &State, forest: &Forest) -> Layer {
    let own = state.data.as_ref().map_or(forest[id].layer(), |it| it.extras().layer);
    state.parent.map(|it| forest.group_layer(it)).filter(|&it| it != Layer::CAMERA).unwrap_or(own)
}

/// A service may have seated the player's avatar on a guest.
fn is_left_behind(player: &Player, state: &State, forest: &Forest) -> bool {
    let avatar = player.avatar.filter(|&it| forest.has(it));
    avatar.is_some_and(|it| forest.upward(it).any(|above| state.left_behind.contains(&above.id)))
}

/// Where the thing that `parent` is a part of must go back to, if the old place won't do with this child on it.
fn new_origin(
    player: &Player,
    (child, pose): (ObjectId, Pose),
    parent: ObjectId,
    forest: &Forest,
    site: Site,
) -> Result<Option<Origin>, Refusal> {
    let (account, whole) = (player.account.as_ref(), forest.whole_of(parent));
    let changes_passage = || {
        let bearer = forest.passage_bearer(child);
        forest.whole_of(child) != whole
            || bearer != Some(child) && bearer != forest.passage_bearer(parent)
    };
    let fits = match forest.transform_if_put_back(parent) {
        // Going back would be no move that its rule has allowed.
        Some(_) if forest.has_movement_rule_under(child) && changes_passage() => false,
        Some(above) => {
            let there = above.of_child(&pose);
            let passage = forest.passage_bearer(parent).and_then(|it| forest[it].passage());
            let layer = passage.and_then(Passage::layer).unwrap_or(forest.group_layer(parent));
            knows(site, reach(child, there.place(site.land), forest))
                && !trespasses_without(&[], (child, layer), &there, account, forest, site)
        }
        None => forest[whole].parent().is_none(),
    };
    if fits {
        return Ok(None);
    }
    let here = forest.transform(whole).filter(|it| !trespasses(whole, it, account, forest, site));
    here.map(|_| forest.origin_here(whole, site.ground())).ok_or(Refusal::OnParcel)
}

/// Gives a service's change its passage. What it puts in a player's hand is as if that player had picked it up, and
/// a part that falls off by a change of control is as if its parent had been deleted.
pub(crate) fn follow_service(attempt: Attempt, state: &mut State, forest: &Forest, site: Site) {
    let (id, edit, record) = (attempt.id(), attempt.edit(), &forest[attempt.id()]);
    let is_placed = edit.is_a_move() || !matches!(edit, Edit::Update(_));
    if !is_placed && state.parent != record.parent() {
        // Putting it back must not undo a turn in the very version that acknowledges it.
        let is_turned = matches!(edit, Edit::Update(patch) if patch.rotation.is_some());
        let passage = forest.passage_of(id, site.ground());
        state.passage =
            Some(passage.map(|it| if is_turned { it.facing(state.pose.rotation) } else { it }));
        state.left_behind.extend(forest.unshiftable(id, site.ground()));
        state.left_behind.extend(shifted_in_its_fall(id, forest, site));
    }
    if edit.layer().is_some() && state.parent.is_none() {
        let passage = state.passage.take().unwrap_or_else(|| forest.passage_of(id, site.ground()));
        state.passage = Some(passage.map(Passage::keeping_layer));
    }
    follow_sale(attempt, state, forest, site);
    follow_slow_part(attempt, state, forest, site);
    let Some(hand) = state.parent.filter(|&it| is_placed && forest[it].is_avatar()) else { return };
    let Pose { place, rotation, .. } = state.pose;
    let after = Placement { parent: Some(hand), place, rotation }.transform(forest);
    let here = Origin::of(&after, layer_after(id, state, forest), site.ground());
    let owner = state.data.as_ref().map_or(record.rules(), |it| &it.extras().rules).owner.as_ref();
    if !record.is_avatar()
        && !matches!(edit, Edit::Login(..))
        && forest[hand].login().is_some_and(|it| it.is_player)
    {
        let account = forest[hand].saved.account().or(owner);
        let is_clear = !trespasses_without(
            &[],
            (id, layer_after(id, state, forest)),
            &after,
            account,
            forest,
            site,
        );
        let earlier = forest.last_clear_origin(id, site).filter(|_| !is_clear);
        state.passage = Some(Some(Passage::in_hand(hand, owner, earlier.unwrap_or(here), forest)));
    }
}

/// What is sold where only its buyer may leave it goes back no farther.
fn follow_sale(attempt: Attempt, state: &mut State, forest: &Forest, site: Site) -> Option<()> {
    let (id, buyer) =
        (attempt.id(), attempt.edit().extras_patch()?.rules.owner.as_ref()?.as_ref()?);
    let passage = state.passage.clone().unwrap_or_else(|| forest.passage_of(id, site.ground()))?;
    let here = forest
        .origin_here(id, site.ground())
        .filter(|_| passage.delivers(id, buyer, forest, site))?;
    match state.parent.filter(|&it| !forest[it].is_avatar()) {
        Some(_) => state.own_passage = Some(passage.begun_at(here)),
        None => state.passage = Some(Some(passage.begun_at(here))),
    }
    Some(())
}

/// For a service that hangs a part with a movement rule on a thing, moves it within that, or gives a part one.
/// Going back to the thing's old place would be no move that the rule has allowed.
/// So the thing's passage begins again here, or else the part gets its own, as if it had been handed over.
fn follow_slow_part(
    attempt: Attempt,
    state: &mut State,
    forest: &Forest,
    site: Site,
) -> Option<()> {
    let (id, parent) = (attempt.id(), state.parent?);
    let is_a_rider = forest[id].is_avatar() || matches!(attempt.edit(), Edit::Login(..));
    let whole = (!is_a_rider && !forest[parent].is_avatar()).then(|| forest.whole_of(parent))?;
    let (passage, old) = (forest[whole].passage()?, forest[id].rules().movement);
    let rule = state.data.as_ref().map_or(old, |it| it.extras().rules.movement);
    let is_moved = forest[id].parent() != state.parent
        || forest[id].pose().is_some_and(|it| it.place != state.pose.place);
    // The forest still has the object's old rule, which this change may lift.
    let has_slow_load =
        || forest[id].children().iter().any(|&it| forest.has_movement_rule_under(it));
    if rule == old && !is_moved || rule == Movement::NONE && !has_slow_load() {
        return None;
    }
    let (at, layer) = (forest.transform(whole)?, forest.group_layer(whole));
    let is_slowed_here = forest.whole_of(id) == whole && rule != old && rule != Movement::NONE;
    if passage.may_end(whole, &at, forest, site) {
        state.passage = Some(Some(passage.begun_at(Origin::of(&at, layer, site.ground()))));
    } else if is_moved || is_slowed_here {
        let Pose { place, rotation, .. } = state.pose;
        let after = Placement { parent: state.parent, place, rotation }.transform(forest);
        let is_brought_in = !is_slowed_here && !passage.may_end(id, &after, forest, site);
        let earlier = forest.last_clear_origin(id, site).filter(|_| is_brought_in);
        state.own_passage =
            Some(passage.begun_at(earlier.unwrap_or(Origin::of(&after, layer, site.ground()))));
    }
    Some(())
}

/// Whether this region can tell that a root would be on no parcel of others `at` some place.
pub(crate) fn is_known_to_be_clear(
    id: ObjectId,
    at: &Transform,
    account: Option<&Account>,
    forest: &Forest,
    site: Site,
) -> bool {
    knows(site, reach(id, at.place(site.land), forest))
        && !trespasses(id, at, account, forest, site)
}

fn shifted_in_its_fall(id: ObjectId, forest: &Forest, site: Site) -> Vec<ObjectId> {
    let at = forest.transform(id).expect("it is a live object");
    site.ground().shifted_onto_parcels(id, &at, forest)
}

/// Whether an object with this `transform`, or anything that it carries but for riders, is on a parcel of others.
pub(crate) fn trespasses(
    id: ObjectId,
    transform: &Transform,
    account: Option<&Account>,
    forest: &Forest,
    site: Site,
) -> bool {
    trespasses_without(&[], (id, forest.group_layer(id)), transform, account, forest, site)
}

/// The same on any layer, once some of its children are `gone`.
fn trespasses_without(
    gone: &[ObjectId],
    (id, layer): (ObjectId, Layer),
    transform: &Transform,
    account: Option<&Account>,
    forest: &Forest,
    site: Site,
) -> bool {
    let is_closed = |area| site.parcels.are_closed_to(account, area, layer);
    any_of(gone, id, transform, &is_closed, forest, site.land)
}

/// Whether `test` holds under an object that is `at` some place, or under any of its parts but for those that are `gone`.
fn any_of(
    gone: &[ObjectId],
    id: ObjectId,
    at: &Transform,
    test: &impl Fn(Area) -> bool,
    forest: &Forest,
    land: &Land,
) -> bool {
    let mut children = forest[id].children().iter().filter(|it| !gone.contains(it));
    test(Area::under(at.place(land))) || children.any(|&it| any_part(it, at, test, forest, land))
}

/// Whether `test` holds under a child, or under anything that it carries, with its parent `above`. Riders don't count.
fn any_part(
    id: ObjectId,
    above: &Transform,
    test: &impl Fn(Area) -> bool,
    forest: &Forest,
    land: &Land,
) -> bool {
    let record = &forest[id];
    record.pose().filter(|_| !record.is_avatar()).is_some_and(|pose| {
        let own = above.of_child(&pose);
        test(Area::under(own.place(land)))
            || record.children().iter().any(|&it| any_part(it, &own, test, forest, land))
    })
}

/// Where an object's descendants can be, if it is at `place`.
fn reach(id: ObjectId, place: Place, forest: &Forest) -> Area {
    let record = &forest[id];
    let radius_mm = match record.parent().is_some() && record.has_load() {
        true if absence::under(forest, &[id]).is_empty() => {
            forest.reach_mm(id).min(MAX_GROUP_RADIUS_MM)
        }
        true => MAX_GROUP_RADIUS_MM,
        false => record.bounds().map_or(0, |it| it.radius_mm),
    };
    Area::under(place).widened(radius_mm)
}

fn knows(site: Site, area: Area) -> bool {
    let known = site.land.area_of(site.here).widened(Parcel::KNOWN_WITHIN_MM);
    [area.min, area.max].into_iter().all(|[x, y]| known.contains(Place::new(x, y, 0)))
}
