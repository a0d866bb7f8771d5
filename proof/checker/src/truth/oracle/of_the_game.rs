//! The rules that a game sets, as docs/building/rules.md has them. They hold for players only.

use meridian_world::{ObjectId, Place, Refusal};

use super::{Case, Rule};
use crate::truth::{
    Instant, Stance,
    falls::Falls,
    groups::may_be_astray_for,
    ledger::Verb,
    rights::{CAMERA, PUBLIC},
    rulings::Certainty,
};

pub(in crate::truth) const OF_THE_GAME: &[Rule] = &[
    (Refusal::NotOwner, "the object had another owner", |it, at| {
        it.has_id(it.id) && it.is_stranger(at)
    }),
    (Refusal::Forbidden, "the object was not its own", |it, at| {
        !it.has_id(it.id) && it.is_stranger(at)
    }),
    (Refusal::Forbidden, "the parent was not its own, or not in sight", |it, at| {
        let parent = it.named().filter(|_| !it.is_avatar());
        parent.is_some_and(|to| !it.has_say(at, to) || !it.has_id(to) && it.misses(to))
    }),
    (Refusal::Forbidden, "it boarded what it had sold, and didn't see", |it, at| {
        let parent = it.named().filter(|&to| it.has_id(to) && !it.has_say(at, to));
        parent.is_some_and(|to| {
            it.change.verb == Verb::Login || it.misses(to) || it.lacks_layer_of(at, to)
        })
    }),
    (Refusal::Forbidden, "it had hung the object on what is now another's", |it, at| {
        it.change.asked().is_use() && it.is_part_of_anothers(at, it.id)
    }),
    (Refusal::Forbidden, "it moved its own part of another's, in releasing it", |it, at| {
        it.change.asked().is_release()
            && (it.change.is_a_move() || it.change.rotation.is_some())
            && it.player.as_ref().is_some_and(|(player, _)| {
                let ties = at.ties(it.id);
                player.has_left_behind(at, it.id, ties)
            })
    }),
    (Refusal::Reserved, "it set a reserved field", |it, at| {
        it.change.verb == Verb::Update && at.ties(it.id).rules.reserved.is_named_by(it.change)
    }),
    (Refusal::Reserved, "it deleted a locked object", |it, at| {
        it.change.verb == Verb::Delete && at.ties(it.id).rules.reserved.has_a_lock()
    }),
    (Refusal::Reserved, "it moved a locked object along", |it, at| {
        let is_placed = it.change.verb == Verb::Update && it.change.rotation.is_some();
        let is_login = it.change.verb == Verb::Login && !it.was_refused;
        (it.change.is_a_move() || is_placed || is_login)
            && it.descendant(at).is_some_and(|below| at.ties(below).rules.reserved.place)
    }),
    (Refusal::Reserved, "it took a locked object to another layer", |it, at| {
        it.relayers_a_lock(at)
    }),
    (Refusal::Reserved, "it took its avatar off the layer that it is pinned to", |it, at| {
        it.leaves_its_pin(at)
    }),
    (Refusal::Reserved, "it created something in public while it was pinned", |it, at| {
        let is_pinned =
            it.change.pins.is_some() && (it.was_refused || !it.may_be_pinned_to(at, PUBLIC));
        is_pinned && it.named().is_some_and(|to| at.group_layer(to) == Some(PUBLIC))
    }),
    (Refusal::OnParcel, "a vehicle had no place to go back to on its new layer", |it, at| {
        it.may_lack_an_origin(at)
    }),
    (Refusal::Moved, "a service's move had yet to be acknowledged", |it, at| {
        let is_other = |version| Some(version) != it.change.asked().rules.acknowledged_move;
        it.change.is_a_move() && at.ties(it.id).rules.unacknowledged_move.is_some_and(is_other)
    }),
    (Refusal::TooFast, "it went farther than a rule allows", |it, at| it.is_too_fast(at)),
    (Refusal::OnParcel, "it put an object on a parcel of others", |it, at| it.trespasses(at)),
];

impl Case<'_> {
    fn is_stranger(&self, at: &mut Instant) -> bool {
        !self.change.has_control() && !self.has_say(at, self.id)
    }

    fn has_say(&self, at: &mut Instant, id: ObjectId) -> bool {
        self.owns(at, id) && !self.is_part_of_anothers(at, id)
    }

    fn is_part_of_anothers(&self, at: &mut Instant, id: ObjectId) -> bool {
        let Some((player, _)) = &self.player else { return false };
        let has_fallen = |at: &mut Instant| {
            let is_deleted = self.change.verb == Verb::Delete && at.parent(id).is_none();
            !is_deleted
                && Falls::new(player.account_crc(), self.certainty()).has_befallen(at, id)
                && at.ties(id).tenure.holder.is_none()
                && self.lacks_layer_of(at, id)
        };
        player.is_part_of_anothers(at, id) || !at.truth.ruled.is_empty() && has_fallen(at)
    }

    fn relayers_a_lock(&self, at: &mut Instant) -> bool {
        let moved = self.descendant(at).unwrap_or(self.id);
        let pin = at.ties(moved).pin.filter(|_| moved != self.id);
        let is_locked = at.ties(moved).rules.reserved.layer
            || pin.is_some_and(|it| Some(it) != self.layer_after(at));
        if self.change.verb != Verb::Update || !is_locked {
            return false;
        }
        let before = at.seen_layer(self.id);
        match (self.parent_after(at), self.change.asked().layer()) {
            (Some(parent), _) if self.named().is_some() => at.seen_layer(parent) != before,
            (None, Some(named)) => Some(named) != before,
            // What comes off a camera is seen again. A change of holder may take it off.
            (parent, _) => {
                before == Some(CAMERA)
                    && at.parent(self.id).is_some()
                    && (parent.is_none() || self.was_refused && self.change.has_control())
            }
        }
    }

    /// Whether `is_against` holds of the pin that the object has.
    fn has_pin(&self, at: &mut Instant, is_against: impl Fn(u32) -> bool) -> bool {
        let Some(track) = at.truth.track(self.id).filter(|it| !it.pins.is_empty()) else {
            return false;
        };
        let pins = track.pins_at(at.ask(self.id, |version, _| version));
        let is_against = |&pin: &u32| pin != PUBLIC && is_against(pin);
        if self.was_refused { pins.iter().any(is_against) } else { pins.iter().all(is_against) }
    }

    /// For a service's change. A pinned rider is no cause for a refusal, since it is left behind.
    pub(super) fn reveals_a_pin(&self, at: &mut Instant) -> bool {
        if self.player.is_some() || at.truth.pinned.is_empty() {
            return false;
        } else if let Some(rider) = self.descendant(at) {
            return !self.was_refused
                && self.change.verb == Verb::Update
                && at.ties(rider).pin.is_some()
                // A camera stays one when its own pin ends.
                && (self.change.asked().pin().is_none() || at.own_layer(self.id) != Some(CAMERA))
                && self.layer_after(at) == Some(PUBLIC)
                && at.group_layer(self.id) != Some(PUBLIC);
        }
        let asked = self.change.asked();
        let names_it = self.change.verb == Verb::Update && asked.layer() == Some(PUBLIC);
        (names_it || self.named().is_some_and(|to| at.group_layer(to) == Some(PUBLIC)))
            && self.has_pin(at, |pin| !asked.ends_pin(pin))
    }

    fn leaves_its_pin(&self, at: &mut Instant) -> bool {
        if !at.truth.pinned.contains_key(&self.id) {
            return false;
        }
        let named = self.change.asked().layer().filter(|_| self.change.verb == Verb::Update);
        // A service may have seated it on another layer.
        let parent = self
            .named()
            .filter(|&to| self.change.verb == Verb::Login || at.parent(self.id) != Some(to));
        let boarded = parent.and_then(|to| at.seen_layer(to));
        self.has_pin(at, |pin| named.into_iter().chain(boarded).any(|it| it != pin))
    }

    /// The layer on which the change leaves the object's group, if that can be told.
    fn layer_after(&self, at: &mut Instant) -> Option<u32> {
        let named = self.change.asked().layer();
        match (self.parent_after(at), self.change.verb) {
            (Some(parent), _) => {
                at.group_layer(parent).filter(|&it| it != CAMERA && !self.change.has_control())
            }
            (None, Verb::Update) if !self.is_avatar() => named.or_else(|| at.group_layer(self.id)),
            (None, Verb::Create) if self.change.pins.is_none() => named.or(Some(PUBLIC)),
            (None, _) => named,
        }
    }

    /// No history shows where a vehicle on a parcel would be put back, or whether its region knows that place.
    fn may_lack_an_origin(&self, at: &mut Instant) -> bool {
        let named = self.change.asked().layer().filter(|_| self.was_refused && !self.is_avatar());
        let account = self.player.as_ref().map(|(player, _)| player.account_crc());
        named.is_some_and(|layer| at.group_layer(self.id).is_some_and(|it| it != layer))
            && at.below(self.id).into_iter().any(|it| at.is_avatar(it))
            && may_be_astray_for(
                account,
                at,
                self.id,
                self.change.scheduled..self.change.answered + 1,
            )
    }

    fn certainty(&self) -> Certainty {
        if self.was_refused { Certainty::Perhaps } else { Certainty::Surely }
    }

    /// A history doesn't show how much walking was saved up. So any rule is a cause for a refusal, and only a
    /// step that no savings would pay for is against an accepted change.
    fn is_too_fast(&self, at: &mut Instant) -> bool {
        let moved = self.descendant(at).unwrap_or(self.id);
        let rule = at.ties(moved).rules.movement;
        if self.was_refused {
            return rule.is_set() || self.change.verb == Verb::Login && at.truth.has_rules(self.id);
        } else if !rule.is_set() || self.change.verb != Verb::Update {
            return false;
        }
        let boards =
            moved == self.id && self.named().is_some_and(|to| at.parent(self.id) != Some(to));
        // A vehicle may be faster than its riders, and leaves behind a guest that it may not take along.
        let is_bound = match self.riders_down_to(at, moved)[..] {
            [] => true,
            [rider] => self.has_id(rider) && (rule.is_halted() || rider != moved),
            _ => false,
        };
        let from =
            at.state(self.id, |it| (it.parent == 0 && !it.unreported.place).then_some(it.place));
        let step = from
            .flatten()
            .zip(self.change.place)
            .filter(|_| is_bound && self.may_be_merged == [false; 2]);
        boards && rule.is_halted() || step.is_some_and(|(from, to)| rule.forbids_step(from, to))
    }

    fn trespasses(&self, at: &mut Instant) -> bool {
        let Some((player, _)) = self.player.as_ref().filter(|_| at.truth.rulings.has_parcels())
        else {
            return false;
        };
        let moved = self.descendant(at).unwrap_or(self.id);
        if self.is_avatar()
            || !matches!(self.change.verb, Verb::Create | Verb::Update)
            || !self.riders_down_to(at, moved).is_empty()
        {
            return false;
        }
        if self.may_be_merged[1] {
            return self.was_refused;
        }
        let Some(place) = self.place_after(at, moved) else { return false };
        let certainty = self.certainty();
        let under_way = self.change.scheduled..self.change.answered + 1;
        let (layer, rulings) = (self.layer_after(at), &at.truth.rulings);
        let is_closed = |place| {
            rulings.is_closed((place, layer), Some(player.account_crc()), &under_way, certainty)
        };
        let is_closed_by_its_new_layer = |at: &mut Instant| {
            let account = Some(player.account_crc());
            at.group_layer(self.id).is_some_and(|old| {
                !rulings.is_closed((place, Some(old)), account, &under_way, Certainty::Perhaps)
            })
        };
        if self.was_refused
            && let Some(parent) = self.parent_after(at)
        {
            // It may not fit where the thing that it is a part of would be put back, which no history shows.
            if parts_taken_along(at, parent)
                .into_iter()
                .any(|it| at.place(it).is_some_and(is_closed))
            {
                return true;
            }
        }
        is_closed(place)
            && (self.was_refused
                || (at.place(moved) != Some(place) || is_closed_by_its_new_layer(at))
                    && !self.is_taken_along(at, player.avatar)
                    && !self.is_spared_a_shift(at, moved))
    }

    /// Whether the object comes off beyond the land's side, and the child that `moved` is or hangs from is detached first.
    fn is_spared_a_shift(&self, at: &mut Instant, moved: ObjectId) -> bool {
        let child = at.upward(moved).into_iter().take_while(|&it| it != self.id).last();
        self.change.place.is_none()
            && at.stance(self.id).is_some_and(|it| it.composed.is_beyond_a_side(at.land()))
            && child.is_some_and(|child| {
                let next = at.ask(child, |version, _| version + 1);
                at.truth
                    .track(child)
                    .is_some_and(|it| it.possible(next).iter().any(|it| it.parent == 0))
            })
    }

    /// Whether the object ends up in a hand, or is a vehicle with this `avatar` aboard.
    fn is_taken_along(&self, at: &mut Instant, avatar: ObjectId) -> bool {
        match self.parent_after(at) {
            Some(parent) => self.change.verb == Verb::Update && at.is_avatar(parent),
            None => at.upward(avatar).contains(&self.id),
        }
    }

    /// The avatars that hang from the object on the way to `last`, which is counted too.
    fn riders_down_to(&self, at: &mut Instant, last: ObjectId) -> Vec<ObjectId> {
        let way = at.upward(last).into_iter().take_while(|&it| it != self.id);
        way.filter(|&it| at.is_avatar(it)).collect()
    }

    /// Where in the world the change leaves the object, or a descendant.
    fn place_after(&self, at: &mut Instant, moved: ObjectId) -> Option<Place> {
        let parent = self.parent_after(at);
        let (above, before) = (parent.and_then(|it| at.stance(it)), at.stance(self.id));
        let kept = match at.parent(self.id) == parent {
            true => at.state(self.id, |it| (it.place, it.rotation)),
            false => before
                .map(|it| it.composed.kept_under(above.map(|it| it.composed).as_ref(), at.land())),
        };
        let place =
            self.change.place.or(self.change.more().hanging.offset).or(kept.map(|it| it.0))?;
        let rotation = self.change.rotation.or(kept.map(|it| it.1))?;
        let mut stance = Stance::new(place, rotation, 0, above.as_ref());
        let way = Vec::from_iter(at.upward(moved).into_iter().take_while(|&it| it != self.id));
        for id in way.into_iter().rev() {
            let (place, rotation) = at.state(id, |it| (it.place, it.rotation))?;
            stance = Stance::new(place, rotation, 0, Some(&stance));
        }
        Some(stance.composed.kept_under(None, at.land()).0)
    }
}

/// All the parts of the thing that `id` is a part of, if that is in a hand or has a rider.
fn parts_taken_along(at: &mut Instant, id: ObjectId) -> Vec<ObjectId> {
    let whole_of = |at: &mut Instant, id| at.things_upward(id).pop();
    let Some(whole) = whole_of(at, id) else { return Vec::new() };
    let below = at.below(whole);
    if at.parent(whole).is_none() && !below.iter().any(|&it| at.is_avatar(it)) {
        return Vec::new();
    }
    [whole].into_iter().chain(below).filter(|&it| whole_of(at, it) == Some(whole)).collect()
}
