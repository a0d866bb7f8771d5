//! What a player may cause. It is judged here, at the commit, by all that a change would do.
//!
//! A player's session has already checked what its token alone can tell: that the player sees
//! what it boards or claims, and names nothing that is for services. Whether the object [is its own](is_stranger) only the record can say.
//! A change also reaches other objects by way of a group, in four ways.
//!
//! - **Moving** needs no check, but for [locks]. Whoever attached an object could move it, and so consented. When
//!   that right passes to someone else, the object [comes off](Forest::comes_off_for).
//! - **Hiding and revealing** need the right to change [each object's layer](Forest::may_follow).
//! - **Deleting** [spares](may_delete) whatever the player could not delete directly.
//! - **Sending a part of a group to another region**, to find a parent, needs [the right to drive it](may_send).
//!
//! Any player may board what it sees. So where only such a [guest](Forest::downward_with_guests) stands
//! in the way of a change, the change is made and the guest is left behind.

use std::borrow::Cow;

use meridian_world::{Account, ControlChange, Edit, Layer, Layers, ObjectId, Refusal, Viewpoint};

use crate::{
    Player, WriterId,
    forest::{Forest, Member},
    locks,
    permit::Site,
    pins,
    plan::State,
    record::Record,
    request::Attempt,
    toll::{Charges, Toll},
    trespass,
};

/// Whether it is a player's change to an id that is not its own, or that is a part of another's object.
#[inline]
pub(crate) fn is_stranger(attempt: Attempt, forest: &Forest) -> bool {
    let id = attempt.id();
    let player = attempt.player().filter(|_| !attempt.submission.as_avatar);
    player.is_some_and(|player| match forest.get(id) {
        Some(record) => {
            !player.owns(id, record)
                || is_part_of_anothers((player, Some(attempt.writer)), id, forest)
                    && !(record.parent().is_none() && attempt.edit().is_deletion())
        }
        None => !player.has_id(id),
    })
}

/// What a [stranger](is_stranger) is told. Whether a fallen part is in its player's reach depends on that player's layers, and a
/// session that vetoes a change for want of a view, or of a parent in sight, may not know them. So the veto is the answer.
pub(crate) fn refusal_of_stranger(attempt: Attempt, forest: &Forest) -> Refusal {
    let id = attempt.id();
    let has_fallen = |player: &&Player| {
        forest.get(id).is_some_and(|it| player.owns(id, it) && fell_from(id, forest).is_some())
    };
    let Some(veto) = attempt.submission.veto else {
        return Refusal::NotOwner;
    };
    match (veto, attempt.player().filter(has_fallen)) {
        (Refusal::Unavailable, Some(_)) => veto,
        // For any other id, the session itself turns `NotOwner` into this, when that shows nothing.
        (Refusal::Forbidden, Some(player)) if player.has_id(id) => veto,
        _ => Refusal::NotOwner,
    }
}

/// Whether an object hangs from a thing that another account owns, or from one that the player hung it on and has
/// since lost. Nearly any change to it would show where that thing is.
fn is_part_of_anothers(
    (player, session): (&Player, Option<WriterId>),
    id: ObjectId,
    forest: &Forest,
) -> bool {
    let things = || forest.upward(id).take_while(|it| !it.record.is_avatar());
    let has_hung = |Member { id, record, .. }: Member| {
        let holder = record.control().holder;
        record.is_hung_by_player()
            && if holder.is_some() { holder == player.avatar } else { player.owns(id, record) }
    };
    // A service that lends out a turret has chosen to, whoever owns the ship.
    let is_lent = || forest[id].tenure().is_some();
    let has_fallen = fell_from(id, forest).is_some_and(|it| Some(it) != player.account.as_ref());
    let sees_it =
        || layers_seen(player, session, forest).contains(forest[forest.whole_of(id)].layer());
    has_fallen && !is_lent() && !sees_it()
        || things().zip(things().skip(1)).any(|(child, parent)| {
            !player.owns(parent.id, parent.record)
                && (has_hung(child) || parent.record.rules().owner.is_some() && !is_lent())
        })
}

/// A part is about to fall off its parent, or to be taken off by a holder. If that is an account's hidden thing, the part would show where. So it
/// stays out of its own player's reach, as it was while it hung there, unless that player has its layer.
pub(crate) fn note_fall(id: ObjectId, forest: &mut Forest) {
    if !forest.group_layer(id).is_private() {
        return;
    }
    let above = forest.upward(id).take_while(|it| !it.record.is_avatar()).skip(1);
    let owner = above.filter_map(|it| it.record.rules().owner.as_ref()).last();
    forest[id].links_mut().fell_from = fell_from(id, forest).or(owner).cloned();
}

/// The owner of the hidden thing that the object or an ancestor has fallen off, while they are still hidden.
pub(crate) fn fell_from(id: ObjectId, forest: &Forest) -> Option<&Account> {
    let things = forest.upward(id).take_while(|it| !it.record.is_avatar());
    let owner = things.filter_map(|it| it.record.links.as_ref()?.fell_from.as_ref()).last();
    owner.filter(|_| forest.group_layer(id).is_private())
}

/// Who made a change, if that is a player who holds the object with this `record`. It may come to own that only later.
pub(crate) fn hanging_holder(attempt: Attempt, record: &Record) -> Option<Box<Player>> {
    let &Player { avatar, objects, ref account, .. } =
        attempt.player().filter(|_| record.tenure().is_some())?;
    Some(Box::new(Player { avatar, objects, account: account.clone(), ..Player::default() }))
}

/// Whether a held object's `owner` has hung it on what is now another's. If it came off as that control ends, the owner
/// could read where it fell. So it stays on, as the owner's other parts do.
pub(crate) fn would_tell_its_owner(id: ObjectId, owner: &Option<Account>, forest: &Forest) -> bool {
    let record = &forest[id];
    let holder = record.links.as_ref().and_then(|it| it.hung_by_holder.as_deref());
    let owner = holder.filter(|it| it.owns_with(id, owner));
    record.is_hung_by_player()
        && owner.is_some_and(|it| is_part_of_anothers((it, None), id, forest))
}

/// Whether a player's deletion of an ancestor may take this object along.
pub(crate) fn may_delete(player: &Player, id: ObjectId, record: &Record) -> bool {
    player.owns(id, record) && record.tenure().is_none() && !record.rules().reserved.has_locks()
}

/// Whether a player's change to `id` may send that object to another region while it hangs where it does.
/// Some changes to its group wait until it is known whether it comes back, and no passenger may cause that.
pub(crate) fn may_send(player: &Player, id: ObjectId, forest: &Forest) -> bool {
    let root = forest.root_of(id);
    let holder = root.record.control().holder;
    root.id == id
        || if holder.is_some() {
            holder == player.avatar
        } else {
            player.owns(root.id, root.record)
        }
}

/// The private layers that a change's player may see, as far as this region knows.
pub(crate) fn layers_of(attempt: Attempt, forest: &Forest, site: Site) -> Layers {
    let rights = attempt.player().map(|player| Rights { player, attempt, forest, site });
    rights.map(|it| it.layers().into_owned()).unwrap_or_default()
}

/// The private layers that a player may see in some `session`. Its avatar's record has the last word on that, unless
/// another session has logged in as the avatar, perhaps with a better token. A pin holds whatever the token says.
fn layers_seen<'a>(
    player: &'a Player,
    session: Option<WriterId>,
    forest: &'a Forest,
) -> Cow<'a, Layers> {
    let pin = pins::of_player(player, forest);
    let Some(avatar) = player.avatar.and_then(|it| forest.get(it)) else {
        return match pin {
            Some(pin) => Cow::Owned(player.layers.iter().chain([pin]).collect()),
            None => Cow::Borrowed(&player.layers),
        };
    };
    let Some(body) = &avatar.body else { return Cow::Owned(pin.into_iter().collect()) };
    let saved = &body.data.extras().settings.layers;
    if session.is_none_or(|session| body.login.is_some_and(|it| it.writer == session)) {
        return Cow::Borrowed(saved);
    }
    Cow::Owned(saved.iter().filter(|&it| player.layers.contains(it)).chain(pin).collect())
}

/// Whether it is a claim of an object that the player's view didn't see, or that is hidden from it now.
pub(crate) fn is_unseen_claim(attempt: Attempt, forest: &Forest, site: Site) -> bool {
    let (Some(ControlChange::Claim(_)), Some(player)) =
        (attempt.edit().control(), attempt.player())
    else {
        return false;
    };
    matches!(attempt.submission.veto, Some(Refusal::NotInControl | Refusal::Unavailable))
        || !Rights { player, attempt, forest, site }.sees(forest.seen_layer(attempt.id()))
}

/// One change of one player, and the groups that it may reach.
pub(crate) struct Rights<'a> {
    pub player: &'a Player,
    pub attempt: Attempt<'a>,
    pub forest: &'a Forest,
    pub site: Site<'a>,
}

impl Rights<'_> {
    /// Checks that the player may see what the change names. This comes before any look at a
    /// parent's group, so that a hidden object is refused just as one that doesn't exist.
    pub fn check_names(&self) -> Result<(), Refusal> {
        let edit = self.attempt.edit();
        // The session has checked that the token allows a camera.
        if edit.layer().is_some_and(|layer| layer != Layer::CAMERA && !self.sees(layer)) {
            return Err(Refusal::Forbidden);
        }
        let rules = self.forest[self.attempt.id()].rules();
        let reserved = rules.reserved;
        if matches!(edit, Edit::Update(patch) if reserved.is_named_by(patch))
            || reserved.has_locks() && edit.is_deletion()
        {
            return Err(Refusal::Reserved);
        }
        let is_anothers =
            |id| is_part_of_anothers((self.player, Some(self.attempt.writer)), id, self.forest);
        if matches!(edit.control(), Some(ControlChange::Use(_))) && is_anothers(self.attempt.id()) {
            return Err(Refusal::Forbidden);
        }
        if let (Some(ControlChange::Release(_)), Edit::Update(patch)) = (edit.control(), edit)
            && (edit.is_a_move() || patch.rotation.is_some())
            && would_tell_its_owner(self.attempt.id(), &rules.owner, self.forest)
        {
            return Err(Refusal::Forbidden);
        }
        let Some(parent) = edit.parent() else { return Ok(()) };
        if matches!(edit, Edit::Create(..))
            && pins::at_birth(self.attempt, self.forest).is_some()
            && self.forest.group_layer(parent) == Layer::PUBLIC
        {
            return Err(Refusal::Reserved);
        }
        let owns = self.player.owns(parent, &self.forest[parent]);
        let is_own = owns && !is_anothers(parent);
        // The session has asked its view only about ids that the token lacks.
        let needs_sight = !is_own && self.player.has_id(parent);
        if needs_sight && !self.is_in_sight(parent) {
            return Err(Refusal::Forbidden);
        }
        if !self.sees(self.forest.seen_layer(parent)) {
            return Err(if owns { Refusal::Forbidden } else { Refusal::UnknownParent });
        }
        // Its avatar may ride whatever it sees. Its objects may not be hung on other people's.
        if !is_own && !self.is_rider() {
            return Err(Refusal::Forbidden);
        }
        // It would go on carrying what it no longer holds.
        if let Some(ControlChange::Release(_)) = edit.control() {
            return Err(Refusal::Forbidden);
        }
        Ok(())
    }

    /// Checks all that follows from leaving the object in this `state`, and returns what that costs.
    /// Guests that stand in the way are added to those that the state leaves behind.
    pub fn check_effects(&self, state: &mut State) -> Result<Charges, Refusal> {
        let record = &self.forest[self.attempt.id()];
        locks::check(self.attempt, state, self.forest)?;
        let new_parent = state.parent.filter(|&it| Some(it) != record.parent());
        if let Some(parent) = new_parent {
            state.left_behind.extend(self.check_riders(parent)?);
            self.check_load(parent)?;
        }
        // A detachment that names no layer gets one by the rules, and is never refused for it.
        let edit = self.attempt.edit();
        let chooses_layer = match edit {
            // A service has chosen the layer of a pinned player's login, unless that is as a camera.
            Edit::Login(..) => record.saved.pin().is_none() || edit.layer() == Some(Layer::CAMERA),
            _ => state.parent.is_some() || edit.layer().is_some(),
        };
        if let Some(data) = state.data.as_ref().filter(|_| chooses_layer && record.body.is_some()) {
            let layer = self.forest.group_layer_under(state.parent, data.extras().layer);
            state.left_behind.extend(self.check_layer(layer)?);
        }
        let Self { player, attempt, forest, site } = *self;
        trespass::check(player, attempt, state, forest, site)?;
        let charges = Toll { attempt, forest, site }.charge(state)?;
        if !state.left_behind.is_empty() {
            // The toll may have left the driver behind.
            trespass::check(player, attempt, state, forest, site)?;
        }
        Ok(charges)
    }

    /// Whether the change is a boarding from where the rule shows `parent`, or something that hangs from it.
    fn is_in_sight(&self, parent: ObjectId) -> bool {
        let (id, forest, land) = (self.attempt.id(), self.forest, self.site.land);
        let eye = || {
            let (avatar, place) = (forest[id].object(id)?, forest.world_place(id, land)?);
            Some(Viewpoint::of(&avatar, place, self.player.threshold?))
        };
        let mut poses = forest.downward(parent).filter_map(|it| forest.world_pose(it.id, land));
        matches!(self.attempt.edit(), Edit::Update(_))
            && self.sees(forest.seen_layer(parent))
            && eye().is_some_and(|eye| poses.any(|pose| eye.reaches(&pose)))
    }

    fn sees(&self, layer: Layer) -> bool {
        layer == Layer::PUBLIC || self.layers().contains(layer)
    }

    /// The private layers that the player may see.
    fn layers(&self) -> Cow<'_, Layers> {
        match self.attempt.edit() {
            Edit::Login(_, data) => {
                let revocations = &self.forest[self.attempt.id()].saved;
                Cow::Owned(revocations.spare(&data.extras().settings.layers))
            }
            _ => layers_seen(self.player, Some(self.attempt.writer), self.forest),
        }
    }

    /// The guests that must be left behind, if the descendants that are `in_the_way` are all theirs.
    /// A player must be able to log in whatever its avatar carries, so a login leaves any other behind itself.
    fn guests_for(&self, in_the_way: impl Fn(Member) -> bool) -> Result<Vec<ObjectId>, Refusal> {
        let members = self.forest.downward_with_guests(self.attempt.id(), self.attempt.player());
        let obstacles = members.skip(1).filter(|(it, _)| in_the_way(*it));
        let is_login = matches!(self.attempt.edit(), Edit::Login(..));
        obstacles
            .map(|(it, guest)| guest.or(is_login.then_some(it.id)).ok_or(Refusal::Forbidden))
            .collect()
    }

    /// Checks that a live object, and all that hangs from it, may be seen on `layer` from now on.
    /// Returns the guests that can't follow.
    fn check_layer(&self, layer: Layer) -> Result<Vec<ObjectId>, Refusal> {
        let (id, forest) = (self.attempt.id(), self.forest);
        match layer {
            _ if layer == forest.group_layer(id) => Ok(Vec::new()),
            Layer::CAMERA => self.guests_for(|_| true),
            // A holder may move an object, but neither hide it nor reveal it.
            _ if self.attempt.edit().control().is_some() => Err(Refusal::Forbidden),
            _ => self.guests_for(|it| !forest.may_take_along(it.id, id, layer, Some(self.player))),
        }
    }

    fn is_rider(&self) -> bool {
        self.forest[self.attempt.id()].is_avatar() || matches!(self.attempt.edit(), Edit::Login(..))
    }

    /// Checks that the avatars at or under the object may join the group of a new `parent`.
    /// Returns the guests that may not.
    fn check_riders(&self, parent: ObjectId) -> Result<Vec<ObjectId>, Refusal> {
        let is_another = |id| Some(id) != self.player.avatar;
        let carriers = || self.forest.upward(parent).filter(|it| it.record.is_avatar());
        // The other player would have no way to be rid of them. A player may pick riders up itself.
        if self.is_rider() && carriers().next().is_some() {
            return Err(Refusal::Forbidden);
        }
        let is_carried_by_another = carriers().any(|it| is_another(it.id));
        // A rider is sent what it rides on, and the others have not been allowed to see that.
        let is_secret = self.forest.seen_layer(parent) != Layer::PUBLIC;
        self.guests_for(|it| {
            it.record.is_avatar() && (is_carried_by_another || (is_secret && is_another(it.id)))
        })
    }

    /// Checks the cap on what is carried, for the object under a new `parent`.
    fn check_load(&self, parent: ObjectId) -> Result<(), Refusal> {
        let (id, forest) = (self.attempt.id(), self.forest);
        if self.is_rider() {
            return Ok(());
        }
        // An avatar's load is its own, wherever it rides. Any other counts towards the highest of the
        // player's objects above it, or towards the first avatar.
        let mut carrier = None;
        for above in forest.upward(parent) {
            carrier = Some(above.id)
                .filter(|&it| self.player.owns(it, above.record) || above.record.is_avatar())
                .or(carrier);
            if above.record.is_avatar() {
                break;
            }
        }
        let load = forest.load(id, id) + carrier.map_or(0, |it| forest.load(it, id));
        let is_over = self.player.most_carried.is_some_and(|most| load > 1 + most as usize);
        if is_over { Err(Refusal::OverLimit) } else { Ok(()) }
    }
}
