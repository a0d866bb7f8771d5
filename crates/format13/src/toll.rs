//! What a player's move costs under the caps on speed, and who pays.
//!
//! The player's avatar pays for whatever move takes it along, so that a change of vehicle gains
//! nothing. If it isn't aboard, there are no teleports, and the distance counts against the object
//! and against each of its riders.
//!
//! A turn swings whatever hangs from the object, and that counts too. But anyone may board, as far
//! out as it likes. So each [guest](Forest::downward_with_guests) pays for its own swing, and is left
//! behind if it can't. Otherwise a stowaway could keep a driver from steering.
//!
//! Whatever has a rule of the game's pays for itself too, whoever drives. A vehicle's own top speed takes the place of
//! its riders'. A thing that has one keeps it when it is carried, and a guest that can't pay is left behind.

use std::collections::BTreeMap;

use meridian_world::{Movement, ObjectId, Refusal};
use smallvec::SmallVec;

use crate::{
    forest::{Forest, Member},
    gait::{self, Gait, Limit},
    inheritance,
    permit::Site,
    placement::Placement,
    plan::State,
    request::Attempt,
};

/// Each object whose allowance a move uses, and that object's gait afterwards. A later one counts.
pub(crate) type Charges = SmallVec<[(ObjectId, Gait); 1]>;

/// One change of one player.
pub(crate) struct Toll<'a> {
    pub attempt: Attempt<'a>,
    pub forest: &'a Forest,
    pub site: Site<'a>,
}

/// How far a change moves things.
#[derive(Default)]
struct Way {
    /// The object, with the swing of all that hangs from it but for guests.
    own_mm: u64,
    /// The swing of each guest, with what it carries.
    swings_mm: BTreeMap<ObjectId, u64>,
}

impl Toll<'_> {
    /// What it costs to leave the object in this `state`.
    pub(crate) fn charge(&self, state: &mut State) -> Result<Charges, Refusal> {
        let (record, as_avatar) =
            (&self.forest[self.attempt.id()], self.attempt.submission.as_avatar);
        let own = state.data.as_ref().map_or(record.rules(), |it| &it.extras().rules).movement;
        let is_capped = !record.children().is_empty()
            || ((as_avatar || own != Movement::NONE) && self.limit(own).is_some());
        if !is_capped {
            return Ok(Charges::new());
        } else if own.is_halted() && state.parent.is_some_and(|it| Some(it) != record.parent()) {
            return Err(Refusal::TooFast);
        }
        let Way { own_mm, swings_mm } = self.way(state);
        let mut charges = self.fares(own_mm, own, state)?;
        for (guest, swing_mm) in swings_mm.into_iter().filter(|(_, swing_mm)| *swing_mm > 0) {
            let is_bound = |it: &Member| it.id == guest || self.has_rule(it.id);
            for it in self.forest.downward(guest).filter(is_bound) {
                let is_rider = it.record.is_avatar();
                let rule =
                    if is_rider { self.aboard(own, it.id) } else { it.record.rules().movement };
                let Some(limit) = self.limit(rule) else { continue };
                let charged =
                    charges.iter().rfind(|(payer, _)| *payer == it.id).map(|(_, gait)| *gait);
                let pay = if is_rider { Limit::ride } else { Limit::walk };
                match pay(limit, charged.unwrap_or(self.gait(it.id)), swing_mm) {
                    Ok(after) => charges.push((it.id, after)),
                    Err(_) => state.left_behind.push(guest),
                }
            }
        }
        Ok(charges)
    }

    /// The charges for moving the object so far, under its `own` rule.
    fn fares(
        &self,
        distance_mm: u64,
        own: Movement,
        state: &mut State,
    ) -> Result<Charges, Refusal> {
        let (id, forest, mut charges) = (self.attempt.id(), self.forest, Charges::new());
        let is_aboard = |&it: &ObjectId| forest.has(it) && forest.upward(it).any(|it| it.id == id);
        let avatar = self.attempt.player().and_then(|it| it.avatar).filter(is_aboard);
        let driver = self.attempt.submission.as_avatar.then_some(id).or(avatar);
        let is_pinned = self.is_pinned();
        // A vehicle that has spent its own allowance goes on only by its driver's teleport.
        let mut drive: fn(Limit, Gait, u64) -> _ = Limit::travel;
        for (it, guest) in forest.downward_with_guests(id, self.attempt.player()) {
            let (rule, gait) = (it.record.rules().movement, || self.gait(it.id));
            let fare = if Some(it.id) == driver {
                let limit = self.limit(self.aboard(own, it.id)).filter(|_| !is_pinned);
                limit.map(|limit| drive(limit, gait(), distance_mm))
            } else if it.record.is_avatar() || it.id == id {
                let pays = (driver.is_none() || is_pinned || self.pays_beside_a_driver(own, it.id))
                    && !state.left_behind.contains(&it.id);
                let pay = if it.record.is_avatar() { Limit::ride } else { Limit::walk };
                // A vehicle with no top speed of its own has its driver's.
                let paced_by = driver.filter(|_| it.id == id).unwrap_or(it.id);
                let limit = self.limit(self.aboard(own, paced_by)).filter(|_| pays);
                limit.map(|limit| pay(limit, gait(), distance_mm))
            } else {
                let limit = self.limit(rule).filter(|_| rule != Movement::NONE);
                limit.map(|limit| limit.walk(gait(), distance_mm))
            };
            // Even a driver that sits on a guest can't be left behind, since its fare stands for the vehicle's.
            let guest = guest.filter(|_| Some(it.id) != driver);
            match (fare, guest) {
                (Some(Err(_)), Some(guest)) => state.left_behind.push(guest),
                (Some(Err(_)), _) if it.id == id && driver.is_some_and(|it| it != id) => {
                    drive = Limit::teleport
                }
                (Some(fare), _) => charges.push((it.id, fare?)),
                (None, _) => {}
            }
        }
        Ok(charges)
    }

    /// Whether it is a login whose place the player doesn't choose. That costs its own avatar nothing.
    fn is_pinned(&self) -> bool {
        inheritance::pinned_place(self.attempt, self.forest, self.site.land).is_some()
    }

    /// Whether the object has a movement rule that binds however it is moved.
    fn has_rule(&self, id: ObjectId) -> bool {
        self.forest[id].rules().movement != Movement::NONE
    }

    /// Whether a vehicle with this `own` rule, or a passenger of it, has a rule that the driver's fare doesn't cover.
    fn pays_beside_a_driver(&self, own: Movement, id: ObjectId) -> bool {
        self.has_rule(id) && (id == self.attempt.id() || self.aboard(own, id) != own)
    }

    /// The rule for a `rider` of a vehicle that has this `own` rule. No vehicle frees one that is halted, and an
    /// avatar that carries another is no vehicle.
    fn aboard(&self, own: Movement, rider: ObjectId) -> Movement {
        let (is_itself, rider) = (rider == self.attempt.id(), self.forest[rider].rules().movement);
        let is_a_vehicle = !self.attempt.submission.as_avatar;
        let is_lent = is_a_vehicle || is_itself;
        let of_vehicle = own.top_speed_mm_per_s.filter(|_| is_lent && !rider.is_halted());
        Movement {
            top_speed_mm_per_s: of_vehicle.or(rider.top_speed_mm_per_s),
            forbids_teleports: own.forbids_teleports || rider.forbids_teleports,
        }
    }

    fn limit(&self, movement: Movement) -> Option<Limit> {
        Limit::of(self.attempt.player().and_then(|it| it.pace), movement, self.site.stamp)
    }

    fn gait(&self, id: ObjectId) -> Gait {
        self.forest[id].gait.as_deref().copied().unwrap_or_default()
    }

    /// A service or a vehicle may have taken the object anywhere since its last move. So this counts
    /// from where it is, or else from where it was deleted.
    fn way(&self, &State { parent, pose, .. }: &State) -> Way {
        let (id, forest) = (self.attempt.id(), self.forest);
        let record = &forest[id];
        let after =
            || Placement { parent, place: pose.place, rotation: pose.rotation }.transform(forest);
        let carrier = record.pose().filter(|_| !record.children().is_empty());
        let Some((old, before)) = carrier.and_then(|it| Some((it, forest.transform(id)?))) else {
            let from =
                forest.world_place(id, self.site.land).or_else(|| record.gait.as_ref()?.last_place);
            let to = if parent.is_some() { after().place(self.site.land) } else { pose.place };
            let own_mm = from.map_or(0, |from| from.distance_squared(to).isqrt());
            return Way { own_mm, ..Way::default() };
        };
        let (from, to) = match parent == record.parent() {
            true => (old.rotation, pose.rotation),
            // Rotations under two parents can't be compared, but those in the world can.
            false => (before.rotation(), after().rotation()),
        };
        let mut way = Way::default();
        let members = forest.downward_with_guests(id, self.attempt.player());
        for (it, guest) in members.take_while(|_| from != to) {
            let swing_mm =
                gait::swing_mm(from, to, gait::lever_mm(it.path_mm, it.record.is_avatar()));
            let longest = guest.map_or(&mut way.own_mm, |it| way.swings_mm.entry(it).or_default());
            *longest = swing_mm.max(*longest);
        }
        // Children go the whole way, even while the object itself is off the land and counts as at its edge.
        way.own_mm += before.distance_mm(&after());
        way
    }
}
