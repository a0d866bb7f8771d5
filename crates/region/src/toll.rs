//! What a player's move costs under the caps on speed, and who pays.
//!
//! The player's avatar pays for whatever move takes it along, so that a change of vehicle gains
//! nothing. If it isn't aboard, there are no teleports, and the distance counts against the object
//! and against each of its riders.
//!
//! A turn swings whatever hangs from the object, and that counts too. But anyone may board, as far
//! out as it likes. So each [guest](Forest::downward_with_guests) pays for its own swing, and is left
//! behind if it can't. Otherwise a stowaway could keep a driver from steering.

use std::collections::BTreeMap;

use meridian_world::{Land, ObjectId, Refusal};
use smallvec::{SmallVec, smallvec};

use crate::{
    Pace,
    forest::Forest,
    format::Rules,
    gait::{self, Gait},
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
    pub land: &'a Land,
    pub rules: Rules,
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
    pub fn charge(&self, state: &mut State) -> Result<Charges, Refusal> {
        let (id, as_avatar) = (self.attempt.id(), self.attempt.submission.as_avatar);
        let is_capped = as_avatar || !self.forest[id].children().is_empty();
        let Some(pace) = self.attempt.player().and_then(|it| it.pace).filter(|_| is_capped) else {
            return Ok(Charges::new());
        };
        let Way { own_mm, swings_mm } = self.way(state);
        let mut charges = self.fares(own_mm, pace, state).ok_or(Refusal::OverLimit)?;
        for (guest, swing_mm) in swings_mm.into_iter().filter(|(_, swing_mm)| *swing_mm > 0) {
            let charged = charges.iter().find(|(payer, _)| *payer == guest).map(|(_, gait)| *gait);
            match charged.unwrap_or(self.gait(guest)).ride(swing_mm, pace) {
                Some(after) => charges.push((guest, after)),
                None => state.left_behind.push(guest),
            }
        }
        Ok(charges)
    }

    /// The charges for moving the object so far, if they can be paid.
    fn fares(&self, distance_mm: u64, pace: Pace, state: &State) -> Option<Charges> {
        let (id, forest) = (self.attempt.id(), self.forest);
        let is_aboard = |&it: &ObjectId| forest.has(it) && forest.upward(it).any(|it| it.id == id);
        let avatar = self.attempt.player().and_then(|it| it.avatar).filter(is_aboard);
        if let Some(avatar) = self.attempt.submission.as_avatar.then_some(id).or(avatar) {
            return Some(smallvec![(avatar, self.gait(avatar).travel(distance_mm, pace)?)]);
        }
        let riders = forest.downward(id).filter(|it| it.record.is_avatar()).map(|it| it.id);
        let riders = riders.filter(|it| !state.left_behind.contains(it));
        let rides = riders.map(|it| Some((it, self.gait(it).ride(distance_mm, pace)?)));
        rides.chain([self.gait(id).walk(distance_mm, pace).map(|after| (id, after))]).collect()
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
                forest.world_place(id, self.land).or_else(|| record.gait.as_ref()?.last_place);
            let to = if parent.is_some() { after().place(self.land) } else { pose.place };
            let own_mm = from.map_or(0, |from| from.distance_squared(to).isqrt());
            return Way { own_mm, ..Way::default() };
        };
        let (from, to) = match parent == record.parent() {
            true => (old.rotation, pose.rotation),
            // Rotations under two parents can't be compared, but those in the world can.
            false => (before.rotation(), after().rotation()),
        };
        let mut way = Way::default();
        let members = forest.downward_with_guests(id, self.attempt.driver(self.rules));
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
