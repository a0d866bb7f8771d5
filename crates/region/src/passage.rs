//! Where a thing that a player takes along goes back to.
//!
//! Anyone may walk or drive through a parcel, with whatever it holds. But a logout or an expiry can't be refused, and
//! would leave those things there. So an object that a player drives, or that anyone has put in a player's hand, has a
//! [`Passage`]. If it is left on a parcel that is closed to that player, it is put back with all that hangs from it.
//!
//! It may have come to another layer meanwhile, where that place has a parcel of its own. Then it goes back to its layer too.
//!
//! A part has a share in that passage. But one that a service has slowed or sold since has a passage of its own. If the
//! thing is put back, such a part comes off first.

use meridian_world::{Account, Editor, Land, Layer, ObjectId, Place, Pose, Rotation, Transform};
use serde::{Deserialize, Serialize};

use crate::{
    Player, absence,
    forest::Forest,
    permit::Site,
    record::Record,
    record_notes::Sweep,
    trespass::{Ground, is_known_to_be_clear, trespasses},
};

/// Says that a player is taking an object along.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Passage {
    account: Option<Account>,
    avatar: Option<ObjectId>,
    origin: Origin,
    /// The first and last id of the player's token, by which it owns what has no `owner`.
    token_ids: Option<(ObjectId, ObjectId)>,
}

/// Where a player found an object, or last had it clear of others' parcels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Origin {
    spot: Spot,
    /// The layer that it was on there. It is absent if a service has chosen the object's layer since.
    layer: Option<Layer>,
}

/// How an object stands in the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Spot {
    place: Place,
    rotation: Rotation,
    /// How far off the land it really was, which its children went by.
    overhang_mm: [i32; 2],
}

impl Passage {
    pub fn of(player: &Player, origin: Origin) -> Box<Self> {
        let &Player { ref account, avatar, objects: token_ids, .. } = player;
        Box::new(Self { account: account.clone(), avatar, origin, token_ids })
    }

    /// That of the player who is logged in as `hand`. A login from before format 11 has left no account, and
    /// then the thing's `owner` counts.
    pub fn in_hand(
        hand: ObjectId,
        owner: Option<&Account>,
        origin: Origin,
        forest: &Forest,
    ) -> Box<Self> {
        let saved = &forest[hand].saved;
        let account = saved.account().or(owner).cloned();
        Box::new(Self { account, avatar: Some(hand), origin, token_ids: saved.token_ids() })
    }

    /// The same, but the object will go back facing this way.
    pub fn facing(mut self: Box<Self>, rotation: Rotation) -> Box<Self> {
        self.origin.spot.rotation = rotation;
        self
    }

    /// The same, but the object will stay on whichever layer it then is.
    pub fn keeping_layer(mut self: Box<Self>) -> Box<Self> {
        self.origin.layer = None;
        self
    }

    /// The layer that the object goes back to, if its origin is not known to be clear on its present one.
    pub fn layer(&self) -> Option<Layer> {
        self.origin.layer
    }

    /// Whether going back may take this object to another layer, as its player could.
    fn may_relayer(&self, id: ObjectId, record: &Record) -> bool {
        let owns = match &record.rules().owner {
            None => self.token_ids.is_some_and(|(first, last)| (first..=last).contains(&id)),
            owner => *owner == self.account,
        };
        let is_players = record.parent().is_none() || record.is_hung_by_player() || owns;
        is_players && record.tenure().is_none() && !record.rules().reserved.layer
    }

    /// The same, but the object goes back to `origin`.
    pub fn begun_at(&self, origin: Origin) -> Box<Self> {
        Box::new(Self { origin, ..self.clone() })
    }

    /// Whether its player may leave `id` there.
    pub fn may_end(&self, id: ObjectId, at: &Transform, forest: &Forest, site: Site) -> bool {
        !trespasses(id, at, self.account.as_ref(), forest, site)
    }

    /// Whether `id` is where its `buyer` may leave it, and its player may not.
    pub fn delivers(&self, id: ObjectId, buyer: &Account, forest: &Forest, site: Site) -> bool {
        forest.transform(id).is_some_and(|at| {
            !self.may_end(id, &at, forest, site) && !trespasses(id, &at, Some(buyer), forest, site)
        })
    }

    /// Whether that has become so since `id` was sold, and it hasn't moved.
    fn has_delivered(&self, id: ObjectId, forest: &Forest, site: Site) -> bool {
        let sold_at = forest[id].links.as_ref().and_then(|it| it.sold_at.as_deref());
        sold_at.zip(forest[id].rules().owner.as_ref()).is_some_and(|(&sold_at, owner)| {
            forest.spot(id, site.ground()) == Some(sold_at)
                && self.delivers(id, owner, forest, site)
        })
    }

    /// Whether one that has come from another server is safe to work with on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        land.contains(self.origin.spot.place) && self.origin.layer != Some(Layer::CAMERA)
    }
}

impl Origin {
    pub fn of(transform: &Transform, layer: Layer, ground: Ground) -> Self {
        Self::at(Spot::of(transform, ground), layer)
    }

    pub fn transform(self) -> Transform {
        self.spot.transform()
    }

    /// The same place on another layer.
    pub fn on(self, layer: Layer) -> Self {
        Self::at(self.spot, layer)
    }

    fn at(spot: Spot, layer: Layer) -> Self {
        Self { spot, layer: Some(layer).filter(|&it| it != Layer::CAMERA) }
    }
}

impl Spot {
    pub fn of(transform: &Transform, ground: Ground) -> Self {
        let (place, rotation) = (transform.place(ground.land), transform.rotation());
        Self { place, rotation, overhang_mm: ground.overhang_mm(transform) }
    }

    fn transform(self) -> Transform {
        let Self { place, rotation, overhang_mm } = self;
        Transform::of_root(&Pose { place, rotation, size_mm: 0 }).shifted(overhang_mm)
    }
}

/// Ends the passage of a root that its player has left. If that had to be put back, this returns the parts
/// that came off it.
pub(crate) fn settle(
    root: ObjectId,
    editor: &Editor,
    forest: &mut Forest,
    site: Site,
) -> Option<Vec<ObjectId>> {
    if !is_left(root, forest) {
        return None;
    }
    let mut parts = Vec::from_iter(forest.downward(root).skip(1).map(|it| it.id));
    absence::edit_with_stand_ins(forest, &[root], editor, |forest| {
        let mut was_put_back = None;
        // Whatever comes off on the way has been left too.
        for id in Vec::from_iter(forest.downward(root).map(|it| it.id)) {
            if id == root || is_left(id, forest) {
                was_put_back = end(id, forest, site).or(was_put_back);
                forest.end_passages_of_parts(id);
            }
        }
        was_put_back
    })?;
    parts.retain(|&it| forest[it].parent().is_none());
    Some(parts)
}

fn is_left(id: ObjectId, forest: &Forest) -> bool {
    forest[id].parent().is_none()
        && forest[id].passage().is_some_and(|it| !is_aboard(it.avatar, id, forest))
}

/// `None` if the root stays where it is.
fn end(root: ObjectId, forest: &mut Forest, site: Site) -> Option<()> {
    let (passage, ground) = (forest[root].links_mut().passage.take()?, site.ground());
    let at = forest.transform(root).filter(|it| !passage.may_end(root, it, forest, site))?;
    let is_locked = |id, forest: &Forest| forest[id].rules().reserved.place;
    let (origin, present) = (passage.origin.spot, forest[root].layer());
    let layer = passage.origin.layer.filter(|&it| {
        it != present
            && passage.may_relayer(root, &forest[root])
            && !is_known_to_be_clear(
                root,
                &origin.transform(),
                passage.account.as_ref(),
                forest,
                site,
            )
    });
    if Spot::of(&at, ground) == origin && layer.is_none()
        || passage.has_delivered(root, forest, site)
        || is_locked(root, forest)
    {
        return None;
    }
    // The highest first, so that a sold chest keeps its lid.
    for part in forest.parts_of(root) {
        if forest.root_of(part).id == root
            && (forest[part].passage().is_some()
                || is_locked(part, forest)
                || passage.has_delivered(part, forest, site))
        {
            forest.let_off(part, ground);
        }
    }
    if layer.is_some() {
        // A part that must keep its layer goes back by itself, with its share in the passage.
        forest[root].links_mut().passage = Some(passage.clone());
        for part in forest.parts_of(root) {
            if forest.root_of(part).id == root && !passage.may_relayer(part, &forest[part]) {
                forest.let_off(part, ground);
            }
        }
        forest[root].links_mut().passage = None;
        forest.let_off_riders(root, ground);
    }
    forest.let_off_capped_riders(root, ground);
    forest.let_off_before_shift(root, &origin.transform(), ground);
    forest[root].put_down(origin.place, origin.rotation, layer.unwrap_or(present));
    Some(())
}

/// Gives a passage to each thing in a player's hand that has none, as if it had been picked up now. It may have been
/// there since a release that kept none, or since a service was logged in as the avatar.
pub(crate) fn begin_missing(forest: &mut Forest, site: Site) {
    if !site.parcels.are_in_use() {
        return;
    }
    let hands = forest
        .table()
        .sweep(Sweep::Avatars)
        .filter(|(_, it)| it.login().is_some_and(|it| it.is_player));
    let held = hands.flat_map(|(hand, it)| it.children().iter().map(move |&id| (hand, id)));
    let lacking = held.filter(|&(_, id)| !forest[id].is_avatar() && forest[id].passage().is_none());
    for (hand, id) in Vec::from_iter(lacking) {
        let owner = forest[id].rules().owner.as_ref();
        let origin = forest.last_clear_origin(id, site);
        forest[id].links_mut().passage = origin.map(|it| Passage::in_hand(hand, owner, it, forest));
    }
}

/// A player has logged in as `avatar`, perhaps with a token that has other ids than its last.
pub(crate) fn follow_login(avatar: ObjectId, forest: &mut Forest) {
    let is_its = |record: &Record| record.passage().is_some_and(|it| it.avatar == Some(avatar));
    let things = forest.downward(avatar).chain(forest.upward(avatar));
    let token_ids = forest[avatar].saved.token_ids();
    for id in Vec::from_iter(things.filter(|it| is_its(it.record)).map(|it| it.id)) {
        forest[id].links_mut().passage.iter_mut().for_each(|it| it.token_ids = token_ids);
    }
}

impl Forest {
    /// That of the object, or else its share in that of its nearest ancestor that has one. What a rider holds has its own or none.
    pub fn passage_of(&self, id: ObjectId, ground: Ground) -> Option<Box<Passage>> {
        let mut passage = Box::new(self[self.passage_bearer(id)?].passage()?.clone());
        if self[id].passage().is_none() {
            passage.origin.spot = Spot::of(&self.transform_if_put_back(id)?, ground);
        }
        let mut things = self.upward(id).take_while(|it| !it.record.is_avatar());
        Some(if things.all(|it| passage.may_relayer(it.id, it.record)) {
            passage
        } else {
            passage.keeping_layer()
        })
    }

    /// The object, or else its nearest ancestor short of any avatar, that has a passage of its own.
    pub fn passage_bearer(&self, id: ObjectId) -> Option<ObjectId> {
        let mut things = self.upward(id).take_while(|it| !it.record.is_avatar());
        things.find(|it| it.record.passage().is_some()).map(|it| it.id)
    }

    /// Where the object is.
    pub fn spot(&self, id: ObjectId, ground: Ground) -> Option<Spot> {
        self.transform(id).map(|at| Spot::of(&at, ground))
    }

    /// The same, as a place to go back to.
    pub fn origin_here(&self, id: ObjectId, ground: Ground) -> Option<Origin> {
        Some(Origin::at(self.spot(id, ground)?, self.group_layer(id)))
    }

    /// Where the object would go back to, or else where it is.
    pub fn last_clear_origin(&self, id: ObjectId, site: Site) -> Option<Origin> {
        // A long drive can end beyond the parcels that its region knew, and then leaves the passage as it was.
        let is_outdated = |it: &Passage| {
            let at = self.transform(id).filter(|_| self[id].parent().is_none());
            at.is_some_and(|at| is_known_to_be_clear(id, &at, it.account.as_ref(), self, site))
        };
        let passage = self.passage_of(id, site.ground()).filter(|it| !is_outdated(it));
        passage.map(|it| it.origin).or_else(|| {
            let rotation = self.world_pose(id, site.land)?.rotation;
            Some(Origin::at(
                Spot { rotation, ..self.spot(id, site.ground())? },
                self.group_layer(id),
            ))
        })
    }

    /// Whether the object is just where its own passage would take it back to.
    pub fn is_at_its_origin(&self, id: ObjectId, ground: Ground) -> bool {
        self[id].passage().is_some_and(|Passage { origin, .. }| {
            self.spot(id, ground) == Some(origin.spot)
                && origin.layer.is_none_or(|it| it == self.group_layer(id))
        })
    }

    /// Gives any new passage to the thing that `id` is a part of. The object's own ends, unless it is still a part
    /// of `old_whole`.
    pub fn set_passage(
        &mut self,
        id: ObjectId,
        old_whole: ObjectId,
        passage: Option<Box<Passage>>,
        site: Site,
    ) {
        let (whole, is_new) = (self.whole_of(id), passage.is_some());
        let was_under_way = self[old_whole].passage().is_some();
        if whole == id || whole != old_whole {
            self[id].links.iter_mut().for_each(|links| links.passage = None);
        }
        if is_new {
            self[whole].links_mut().passage = passage;
        }
        if is_new && self.is_at_its_origin(whole, site.ground()) {
            self.end_passages_of_parts(whole);
        } else if was_under_way && self[whole].passage().is_none() {
            self.end_passages_of_parts(id);
        }
    }

    fn end_passages_of_parts(&mut self, id: ObjectId) {
        for part in self.parts_of(id) {
            if self[part].passage().is_some() {
                self[part].links_mut().passage = None;
            }
        }
    }

    /// All that hangs from the object short of any avatar, each after its parent.
    fn parts_of(&self, id: ObjectId) -> Vec<ObjectId> {
        let things_on = |id| self[id].children().iter().filter(|&&it| !self[it].is_avatar());
        let (mut parts, mut next) = (Vec::from_iter(things_on(id).copied()), 0);
        while let Some(&part) = parts.get(next) {
            parts.extend(things_on(part));
            next += 1;
        }
        parts
    }

    /// The object or its highest ancestor, short of any avatar.
    pub fn whole_of(&self, id: ObjectId) -> ObjectId {
        self.upward(id).take_while(|it| !it.record.is_avatar()).last().map_or(id, |it| it.id)
    }

    pub fn transform_if_put_back(&self, id: ObjectId) -> Option<Transform> {
        let record = &self[id];
        let pose = record.pose().filter(|_| !record.is_avatar())?;
        Some(match record.passage() {
            Some(passage) => passage.origin.spot.transform(),
            None => self.transform_if_put_back(record.parent_here()?)?.of_child(&pose),
        })
    }
}

/// A driver that has set out for another parent counts, since it may come back.
pub(crate) fn is_aboard(avatar: Option<ObjectId>, vehicle: ObjectId, forest: &Forest) -> bool {
    avatar.is_some_and(|avatar| match forest.has(avatar) {
        true => forest.upward(avatar).any(|it| it.id == vehicle),
        false => absence::under(forest, &[vehicle]).into_iter().any(|(parent, ticket)| {
            forest[parent].absence(ticket).is_some_and(|it| it.includes(avatar))
        }),
    })
}
