//! What a player may cause. It is judged here, at the commit, by all that a change would do.
//!
//! A player's session has already checked what its token alone can tell: that the changed object is
//! its own or is named with a term of control, and that the player sees what it boards or claims.
//! But a change also reaches other objects by way of a group, in four ways.
//!
//! - **Moving** needs no check. Whoever attached an object could move it, and so consented. When
//!   that right passes to someone else, the object [comes off](Forest::comes_off_for).
//! - **Hiding and revealing** need the right to change [each object's layer](Forest::may_follow).
//! - **Deleting** [spares](may_delete) whatever the player could not delete directly.
//! - **Sending a group to another region**, to find a parent, needs [the right to drive it](may_send).

use std::borrow::Cow;

use meridian_world::{ControlChange, Edit, Land, Layer, Layers, ObjectId, Refusal};
use smallvec::{SmallVec, smallvec};

use crate::{
    Player,
    forest::Forest,
    gait::{self, Gait},
    placement::Placement,
    plan::State,
    record::Record,
    request::Attempt,
};

/// Whether a player's deletion of an ancestor may take this object along.
pub(crate) fn may_delete(player: &Player, id: ObjectId, record: &Record) -> bool {
    player.owns(id) && record.tenure().is_none()
}

/// Whether a player's change to `id` may send that object's whole group to another region.
/// Otherwise any passenger could hold a vehicle up, or strand it in a region that has stopped.
pub(crate) fn may_send(player: &Player, id: ObjectId, forest: &Forest) -> bool {
    let root = forest.root_of(id);
    let holder = root.record.control().holder;
    root.id == id || if holder.is_some() { holder == player.avatar } else { player.owns(root.id) }
}

/// Whether it is a claim of an object that the player's view didn't see, or that is hidden from it now.
pub(crate) fn is_unseen_claim(attempt: Attempt, forest: &Forest, land: &Land) -> bool {
    let (Some(ControlChange::Claim(_)), Some(player)) =
        (attempt.edit().control(), attempt.player())
    else {
        return false;
    };
    matches!(attempt.submission.veto, Some(Refusal::NotInControl | Refusal::Unavailable))
        || !Rights { player, attempt, forest, land }.sees(forest.seen_layer(attempt.id()))
}

/// Whether the changed id is unused, or on a layer that its player may not see. Its record must be here.
pub(crate) fn is_hidden(attempt: Attempt, forest: &Forest, land: &Land) -> bool {
    let sees =
        |player| Rights { player, attempt, forest, land }.sees(forest.seen_layer(attempt.id()));
    attempt.player().is_some_and(|it| forest[attempt.id()].body.is_none() || !sees(it))
}

/// What a move costs: each object whose allowance it uses, and that object's gait afterwards.
pub(crate) type Charges = SmallVec<[(ObjectId, Gait); 1]>;

/// One change of one player, and the groups that it may reach.
pub(crate) struct Rights<'a> {
    pub player: &'a Player,
    pub attempt: Attempt<'a>,
    pub forest: &'a Forest,
    pub land: &'a Land,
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
        let Some(parent) = edit.parent() else { return Ok(()) };
        if !self.sees(self.forest.seen_layer(parent)) {
            let is_own = self.player.owns(parent);
            return Err(if is_own { Refusal::Forbidden } else { Refusal::UnknownParent });
        }
        // It would go on carrying what it no longer holds.
        if let Some(ControlChange::Release(_)) = edit.control() {
            return Err(Refusal::Forbidden);
        }
        Ok(())
    }

    /// Checks all that follows from leaving the object in this `state`, and returns what that costs.
    pub fn check_effects(&self, state: &State) -> Result<Charges, Refusal> {
        let record = &self.forest[self.attempt.id()];
        let new_parent = state.parent.filter(|&it| Some(it) != record.parent());
        if let Some(parent) = new_parent {
            self.check_carrier(parent)?;
        }
        // A detachment that names no layer gets one by the rules, and is never refused for it.
        let edit = self.attempt.edit();
        let chooses_layer =
            state.parent.is_some() || edit.layer().is_some() || matches!(edit, Edit::Login(..));
        if let Some(data) = state.data.as_ref().filter(|_| chooses_layer && record.body.is_some()) {
            let above = state.parent.map(|it| self.forest.group_layer(it));
            self.check_layer(
                above.filter(|&it| it != Layer::CAMERA).unwrap_or(data.extras().layer),
            )?;
        }
        self.charge(record, state)
    }

    fn sees(&self, layer: Layer) -> bool {
        layer == Layer::PUBLIC || self.layers().contains(layer)
    }

    /// The private layers that the player may see. Its avatar's record has the last word on that.
    fn layers(&self) -> Cow<'_, Layers> {
        let avatar = self.player.avatar.and_then(|avatar| self.forest.get(avatar));
        match (self.attempt.edit(), avatar) {
            (Edit::Login(_, data), _) => {
                let revocations = &self.forest[self.attempt.id()].revocations;
                Cow::Owned(revocations.spare(&data.extras().settings.layers))
            }
            (_, None) => Cow::Borrowed(&self.player.layers),
            (_, Some(avatar)) => avatar
                .body
                .as_ref()
                .map_or_else(Cow::default, |it| Cow::Borrowed(&it.data.extras().settings.layers)),
        }
    }

    /// Checks that a live object, and all that hangs from it, may be seen on `layer` from now on.
    fn check_layer(&self, layer: Layer) -> Result<(), Refusal> {
        let (id, forest) = (self.attempt.id(), self.forest);
        let is_allowed = layer == forest.group_layer(id)
            || match layer {
                Layer::CAMERA => forest[id].children().is_empty(),
                // A holder may move an object, but neither hide it nor reveal it.
                _ => {
                    self.attempt.edit().control().is_none()
                        && forest.may_follow(id, layer, Some(self.player))
                }
            };
        if is_allowed { Ok(()) } else { Err(Refusal::Forbidden) }
    }

    /// Checks that the object, with all that hangs from it, may join the group of a new `parent`.
    fn check_carrier(&self, parent: ObjectId) -> Result<(), Refusal> {
        let (id, forest) = (self.attempt.id(), self.forest);
        let is_rider = forest[id].is_avatar() || matches!(self.attempt.edit(), Edit::Login(..));
        let riders = || forest.downward(id).skip(1).filter(|it| it.record.is_avatar());
        let is_another = |id| Some(id) != self.player.avatar;
        // The other player would have no way to be rid of it. A player may pick riders up itself.
        let rides_an_avatar = (is_rider || riders().next().is_some())
            && forest
                .upward(parent)
                .any(|it| it.record.is_avatar() && (is_rider || is_another(it.id)));
        // A rider is sent what it rides on, and these have not been allowed to see that.
        let shows_riders_a_secret =
            forest.seen_layer(parent) != Layer::PUBLIC && riders().any(|it| is_another(it.id));
        if rides_an_avatar || shows_riders_a_secret {
            return Err(Refusal::Forbidden);
        } else if is_rider {
            return Ok(());
        }
        // An avatar's load is its own, wherever it rides. Any other counts towards the highest of the
        // player's objects above it, or towards the first avatar.
        let mut carrier = None;
        for above in forest.upward(parent) {
            carrier = Some(above.id)
                .filter(|&it| self.player.owns(it) || above.record.is_avatar())
                .or(carrier);
            if above.record.is_avatar() {
                break;
            }
        }
        let load = forest.load(id, id) + carrier.map_or(0, |it| forest.load(it, id));
        let is_over = self.player.most_carried.is_some_and(|most| load > 1 + most as usize);
        if is_over { Err(Refusal::OverLimit) } else { Ok(()) }
    }

    /// Holds a move to the caps on speed, so that a change of vehicle gains nothing.
    ///
    /// The player's avatar pays for whatever move takes it along. If it isn't aboard, there are no
    /// teleports, and the distance counts against the object and against each of its riders.
    fn charge(&self, record: &Record, state: &State) -> Result<Charges, Refusal> {
        let (id, forest, as_avatar) =
            (self.attempt.id(), self.forest, self.attempt.submission.as_avatar);
        let Some(pace) = self.player.pace.filter(|_| as_avatar || !record.children().is_empty())
        else {
            return Ok(Charges::new());
        };
        let gait = |id: ObjectId| forest[id].gait.as_deref().copied().unwrap_or_default();
        let is_aboard = |&it: &ObjectId| forest.has(it) && forest.upward(it).any(|it| it.id == id);
        let distance_mm = self.distance_mm(record, state);
        let charges = match if as_avatar { Some(id) } else { self.player.avatar.filter(is_aboard) }
        {
            Some(avatar) => {
                let after =
                    gait(avatar).walk(distance_mm, pace).or_else(|| gait(avatar).teleport(pace));
                after.map(|after| smallvec![(avatar, after)])
            }
            None => {
                let riders = forest.downward(id).filter(|it| it.record.is_avatar());
                let rides = riders.map(|it| Some((it.id, gait(it.id).ride(distance_mm, pace)?)));
                rides.chain([gait(id).walk(distance_mm, pace).map(|after| (id, after))]).collect()
            }
        };
        charges.ok_or(Refusal::OverLimit)
    }

    /// How far the change moves the object, or by turning it one of its descendants.
    ///
    /// A service or a vehicle may have taken the object anywhere since its last move. So this counts
    /// from where it is, or else from where it was deleted.
    fn distance_mm(&self, record: &Record, &State { parent, pose, .. }: &State) -> u64 {
        let (id, forest) = (self.attempt.id(), self.forest);
        let from = forest.world_place(id, self.land).or_else(|| record.gait.as_ref()?.last_place);
        let after =
            || Placement { parent, place: pose.place, rotation: pose.rotation }.transform(forest);
        let to = if parent.is_some() { after().place(self.land) } else { pose.place };
        let way_mm = from.map_or(0, |from| from.distance_squared(to).isqrt());
        let carrier = record.pose().filter(|_| !record.children().is_empty());
        let Some((old, before)) = carrier.and_then(|it| Some((it, forest.transform(id)?))) else {
            return way_mm;
        };
        let (from, to) = match parent == record.parent() {
            true => (old.rotation, pose.rotation),
            // Rotations under two parents can't be compared, but those in the world can.
            false => (before.rotation(), after().rotation()),
        };
        let lever_mm = || {
            let levers =
                forest.downward(id).map(|it| gait::lever_mm(it.path_mm, it.record.is_avatar()));
            levers.max().unwrap_or(0)
        };
        let swing_mm = if from == to { 0 } else { gait::swing_mm(from, to, lever_mm()) };
        // Children go the whole way, even while the object itself is off the land and counts as at its edge.
        before.distance_mm(&after()) + swing_mm
    }
}
