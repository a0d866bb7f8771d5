//! Where a thing that a player takes along goes back to.
//!
//! Anyone may walk or drive through a parcel, with whatever it holds. But a logout or an expiry can't be refused, and
//! would leave those things there. So an object that a player drives, or that anyone has put in a player's hand, has a
//! [`Passage`]. If it is left on a parcel that is closed to that player, it is put back with all that hangs from it.

use meridian_world::{Account, Land, ObjectId, Place, Pose, Rotation, Transform};
use serde::{Deserialize, Serialize};

use crate::{
    absence,
    forest::Forest,
    format::{since_11, since_12},
    permit::Site,
    trespass::{Ground, trespasses},
};

/// Says that a player is taking an object along.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Passage {
    account: Option<Account>,
    avatar: Option<ObjectId>,
    origin: Spot,
    #[serde(with = "since_12")]
    sold_at: Option<Spot>,
}

/// Where in the world a player found an object, or last had it clear of others' parcels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Spot {
    place: Place,
    rotation: Rotation,
    /// How far off the land it really was, which its children went by.
    #[serde(with = "since_11")]
    overhang_mm: [i32; 2],
}

impl Passage {
    pub fn new(account: Option<&Account>, avatar: Option<ObjectId>, origin: Spot) -> Box<Self> {
        Box::new(Self { account: account.cloned(), avatar, origin, sold_at: None })
    }

    /// The same, but the object will go back facing this way.
    pub fn facing(mut self: Box<Self>, rotation: Rotation) -> Box<Self> {
        self.origin.rotation = rotation;
        self
    }

    /// The same once `id` has been sold. If it is where only its `buyer` may leave it, it goes back no farther.
    pub fn after_sale(
        mut self: Box<Self>,
        id: ObjectId,
        buyer: &Account,
        forest: &Forest,
        site: Site,
    ) -> Box<Self> {
        self.sold_at = forest.transform(id).map(|at| Spot::of(&at, site.ground()));
        let is_delivered = |at: &Transform| {
            trespasses(id, at, self.account.as_ref(), forest, site)
                && !trespasses(id, at, Some(buyer), forest, site)
        };
        if let Some(at) = forest.transform(id).filter(is_delivered) {
            self.origin = Spot::of(&at, site.ground());
        }
        self
    }

    /// The same, but `id` goes back only to where it is now, if its player may leave it there.
    pub fn begun_again(
        mut self: Box<Self>,
        id: ObjectId,
        forest: &Forest,
        site: Site,
    ) -> Box<Self> {
        let is_clear = |at: &Transform| !trespasses(id, at, self.account.as_ref(), forest, site);
        if let Some(at) = forest.transform(id).filter(is_clear) {
            self.origin = Spot::of(&at, site.ground());
        }
        self
    }

    /// Whether one that has come from another server is safe to work with on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        land.contains(self.origin.place)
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
pub(crate) fn settle(root: ObjectId, forest: &mut Forest, site: Site) -> Option<Vec<ObjectId>> {
    forest[root].passage().filter(|it| !is_aboard(it.avatar, root, forest))?;
    let Passage { account, origin, sold_at, .. } = *forest[root].links_mut().passage.take()?;
    let with_absent = site.rules.are_since_11().then_some(root);
    let mut parts = Vec::from_iter(forest.downward(root).skip(1).map(|it| it.id));
    absence::with_stand_ins(forest, with_absent.as_slice(), |forest| {
        let at = forest
            .transform(root)
            .filter(|it| trespasses(root, it, account.as_ref(), forest, site))?;
        if site.rules.are_since_12() {
            // It was sold just here, where its buyer could leave it then, or can now.
            let owner = forest[root]
                .rules()
                .owner
                .as_ref()
                .filter(|_| sold_at == Some(Spot::of(&at, site.ground())));
            if Spot::of(&at, site.ground()) == origin
                || owner.is_some() && !trespasses(root, &at, owner, forest, site)
            {
                return None;
            }
            forest.let_off_capped_riders(root, site.ground());
        }
        forest.let_off_before_shift(root, &origin.transform(), site.ground());
        let record = &mut forest[root];
        record.put_down(origin.place, origin.rotation, record.layer());
        Some(())
    })?;
    parts.retain(|&it| forest[it].parent().is_none());
    Some(parts)
}

/// Gives a passage to each thing in a player's hand that has none, as if it had been picked up now. It may have been
/// there since a release that kept none, or since a service was logged in as the avatar.
pub(crate) fn begin_missing(forest: &mut Forest, site: Site) {
    if !site.rules.are_since_12() || !site.parcels.are_in_use() {
        return;
    }
    let hands = forest.iter().filter(|(_, it)| it.login().is_some_and(|it| it.is_player));
    let held = hands.flat_map(|(hand, it)| it.children().iter().map(move |&id| (hand, id)));
    let lacking = held.filter(|&(_, id)| !forest[id].is_avatar() && forest[id].passage().is_none());
    for (hand, id) in Vec::from_iter(lacking) {
        let account = forest[hand].saved.account().or(forest[id].rules().owner.as_ref());
        let origin = forest.last_clear_spot(id, site.ground());
        forest.set_passage(id, origin.map(|it| Passage::new(account, Some(hand), it)));
    }
}

impl Forest {
    /// That of the object, or else its share in that of its nearest ancestor that has one. What a rider holds has its own or none.
    pub fn passage_of(&self, id: ObjectId, ground: Ground) -> Option<Box<Passage>> {
        let mut things = self.upward(id).take_while(|it| !it.record.is_avatar());
        let mut passage = Box::new(things.find_map(|it| it.record.passage())?.clone());
        if self[id].passage().is_none() {
            passage.origin = Spot::of(&self.transform_if_put_back(id)?, ground);
        }
        Some(passage)
    }

    /// Where the object would go back to, or else where it is.
    pub fn last_clear_spot(&self, id: ObjectId, ground: Ground) -> Option<Spot> {
        self.passage_of(id, ground).map(|it| it.origin).or_else(|| {
            let rotation = self.world_pose(id, ground.land)?.rotation;
            Some(Spot { rotation, ..Spot::of(&self.transform(id)?, ground) })
        })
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
    pub fn whole_of(&self, id: ObjectId) -> ObjectId {
        self.upward(id).take_while(|it| !it.record.is_avatar()).last().map_or(id, |it| it.id)
    }

    pub fn transform_if_put_back(&self, id: ObjectId) -> Option<Transform> {
        let record = &self[id];
        let pose = record.pose().filter(|_| !record.is_avatar())?;
        Some(match record.passage() {
            Some(passage) => passage.origin.transform(),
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
