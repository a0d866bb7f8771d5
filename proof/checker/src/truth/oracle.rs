//! Whether a change is allowed, judged by what it does to every object that it affects.
//!
//! Each rule is a question about the world at one instant, and is used both ways. A refusal is
//! believed only if its rule was against the change at some instant while that was under way. A
//! change may be accepted only if no rule was against it at its commit. The rules are the checker's
//! own reading of docs/building/attachments.md and docs/building/layers.md, and call none of the servers' code.

mod of_the_game;

use std::cell::Cell;

use meridian_world::{ObjectId, Refusal};

pub(super) use self::of_the_game::OF_THE_GAME;
use super::{
    Instant,
    eyesight::Eyesight,
    groups::{MAX_DEPTH, MAX_OBJECTS, MAX_RADIUS_MM},
    ledger::{Submission, Verb},
    players::Player,
    rights::{CAMERA, PUBLIC},
};
use crate::{Caps, composition::length_mm};

/// One change to one object.
pub(super) struct Case<'a> {
    pub id: ObjectId,
    pub change: &'a Submission,
    pub caps: &'a Caps,
    /// Unless the change is a service's.
    pub player: Option<(&'a Player, Eyesight<'a>)>,
    /// Where the history leaves open what a view said, the server gets the benefit of the doubt.
    /// So this says which way the doubt falls.
    pub was_refused: bool,
    /// Whether it is a login that stayed where its avatar was, so that the parent which it names counts for nothing.
    pub is_pinned: bool,
    /// Whether it may have been merged with the move before it, and with the one after it. Such moves are judged
    /// together, as the last of them.
    pub may_be_merged: [bool; 2],
    /// An object that may hang from this one. The rules about descendants are asked of one at a time,
    /// since asking of all together would try every combination of their versions.
    pub descendant: Cell<Option<ObjectId>>,
}

/// A rule: the refusal that it gives, what it means, and whether it is against a change.
pub(super) type Rule = (Refusal, &'static str, fn(&Case, &mut Instant) -> bool);

/// The rules of groups, which hold for every writer.
pub(super) const OF_GROUPS: &[Rule] = &[
    (Refusal::UnknownParent, "its parent didn't exist", |it, at| {
        it.named().is_some_and(|it| !at.exists(it))
    }),
    (Refusal::Cycle, "it made a cycle", |it, at| {
        it.named().is_some_and(|to| at.upward(to).contains(&it.id))
    }),
    (Refusal::WrongVersion, "the object didn't stand in the area", |it, at| {
        it.change.more().hanging.within.is_some_and(|area| {
            let root = at.root(it.id);
            at.things_upward(it.id).last() != Some(&root)
                || at.place(root).is_some_and(|place| !area.shows(place, PUBLIC))
        })
    }),
    (Refusal::GroupTooLarge, "its group became too large", |it, at| it.is_too_large(at)),
    (Refusal::Reserved, "it made a pinned avatar public", |it, at| it.reveals_a_pin(at)),
];

/// The rules that hold for players only.
pub(super) const OF_PLAYERS: &[Rule] = &[
    (Refusal::NotInControl, "the object had a holder", |it, at| {
        !it.change.has_control() && at.ties(it.id).tenure.holder.is_some()
    }),
    (Refusal::NotInControl, "it claimed what it didn't see", |it, _| {
        it.change.asked().is_claim() && it.misses(it.id)
    }),
    (Refusal::UnknownParent, "it boarded what it didn't see", |it, at| {
        it.named().is_some_and(|to| {
            !it.has_id(to) && (it.misses(to) || !it.owns(at, to) && it.lacks_layer_of(at, to))
        })
    }),
    (Refusal::Forbidden, "the parent was on a layer that it may not see", |it, at| {
        it.named().is_some_and(|to| it.owns(at, to) && it.lacks_layer_of(at, to))
    }),
    (Refusal::Forbidden, "it boarded an avatar, or what one carries", |it, at| {
        let parent = it.named().filter(|&to| it.is_avatar() && at.parent(it.id) != Some(to));
        parent.is_some_and(|to| at.upward(to).into_iter().any(|it| at.is_avatar(it)))
    }),
    (Refusal::Forbidden, "it hung a rider on what another avatar carries", |it, at| {
        let parent = it.named().filter(|&to| at.parent(it.id) != Some(to));
        parent.is_some_and(|to| {
            at.upward(to).into_iter().any(|up| at.is_avatar(up) && !it.has_id(up))
        }) && it.descendant(at).is_some_and(|below| at.is_avatar(below))
    }),
    (Refusal::Forbidden, "it named a layer that it may not see", |it, at| {
        it.change.asked().layer().is_some_and(|layer| layer != CAMERA && it.lacks_layer(at, layer))
    }),
    (Refusal::Forbidden, "it hid or revealed what it had no right to", |it, at| {
        it.alters_layers(at)
    }),
    (Refusal::Forbidden, "it took another player into a private group", |it, at| {
        let parent = it.named().filter(|&to| at.parent(it.id) != Some(to));
        parent.is_some_and(|to| at.seen_layer(to).is_some_and(|it| it != PUBLIC))
            && it.descendant(at).is_some_and(|below| at.is_avatar(below) && !it.has_id(below))
    }),
    (Refusal::Forbidden, "it became a camera while it carried something", |it, at| {
        it.change.verb == Verb::Login
            && it.change.asked().is_camera()
            && at.own_layer(it.id) != Some(CAMERA)
            && it.descendant(at).is_some()
    }),
    (Refusal::OverLimit, "it passed the cap on what is carried", |it, at| it.carries_too_much(at)),
];

impl Case<'_> {
    fn named(&self) -> Option<ObjectId> {
        self.change.more().hanging.named().filter(|_| !self.is_pinned)
    }

    /// The descendant in question, if it does hang from the object.
    fn descendant(&self, at: &mut Instant) -> Option<ObjectId> {
        let hangs =
            |&it: &ObjectId| at.upward(it).contains(&self.id) && !at.is_restored_after(it, self.id);
        // A login leaves behind whatever stands in its way.
        let is_no_cause =
            self.was_refused && self.change.verb == Verb::Login && self.named().is_none();
        self.descendant.get().filter(|_| !is_no_cause).filter(hangs)
    }

    fn has_id(&self, id: ObjectId) -> bool {
        self.player.as_ref().is_some_and(|(player, _)| player.has_id(id))
    }

    fn owns(&self, at: &mut Instant, id: ObjectId) -> bool {
        self.player.as_ref().is_some_and(|(player, _)| player.owns(at, id))
    }

    fn is_avatar(&self) -> bool {
        self.player.as_ref().is_some_and(|(player, _)| player.avatar == self.id)
    }

    fn misses(&self, id: ObjectId) -> bool {
        let Some((_, sight)) = &self.player else { return false };
        if self.was_refused {
            self.change.was_unseen && sight.may_be_late || sight.may_miss(id)
        } else {
            !sight.may_see(id, self.id)
        }
    }

    fn lacks_layer_of(&self, at: &mut Instant, id: ObjectId) -> bool {
        at.seen_layer(id).is_some_and(|layer| self.lacks_layer(at, layer))
    }

    /// Whether the player may not see `layer`. The region knows that exactly if it has the avatar.
    fn lacks_layer(&self, at: &mut Instant, layer: u32) -> bool {
        let Some((player, sight)) = self.player.as_ref().filter(|_| layer != PUBLIC) else {
            return false;
        };
        let Some(track) = at.truth.track(player.avatar) else { return true };
        // Even a player that is logged out may use the layer that it is pinned to.
        let is_away_at_home =
            |version, state: Option<_>| state.is_none() && track.pins_at(version).contains(&layer);
        if !self.was_refused
            && (self.may_be_pinned_to(at, layer)
                || !track.pins.is_empty() && at.ask(player.avatar, is_away_at_home))
        {
            return false;
        }
        if self.change.verb == Verb::Login {
            let version = at.ask(self.id, |version, _| version);
            return !player.layers.contains(&layer)
                || track.may_find_revoked(version, layer, self.was_refused);
        } else if self.is_avatar() {
            return at.state(self.id, |it| track.settings.allows(it.settings, layer)) != Some(true);
        }
        sight.may_find_layer(layer, !self.was_refused) == self.was_refused
    }

    /// For a login or a creation. The public layer stands for no pin.
    fn may_be_pinned_to(&self, at: &mut Instant, layer: u32) -> bool {
        match (self.change.verb, &self.change.pins) {
            (Verb::Login, _) => {
                let version = at.ask(self.id, |version, _| version);
                at.truth.track(self.id).is_some_and(|it| it.pins_at(version).contains(&layer))
            }
            (_, Some(pins)) => pins.contains(&layer),
            (_, None) => layer == PUBLIC,
        }
    }

    /// The parent that the object has after the change.
    fn parent_after(&self, at: &mut Instant) -> Option<ObjectId> {
        match (self.change.more().hanging.parent, self.change.verb) {
            (None, Verb::Update) => at.parent(self.id),
            // An avatar that may not teleport logs in where it is.
            (_, Verb::Login)
                if self.player.is_some() && !at.ties(self.id).rules.movement.may_teleport() =>
            {
                None
            }
            _ => self.named(),
        }
    }

    fn is_too_large(&self, at: &mut Instant) -> bool {
        let offset = self.change.more().hanging.offset;
        if self.named().is_none() && offset.is_none() {
            return false;
        }
        let Some(parent) = self.parent_after(at) else { return false };
        let (above, is_new) = (at.upward(parent), at.parent(self.id) != Some(parent));
        let own_mm = match offset {
            Some(offset) => length_mm(offset),
            None if !is_new => at.offset_mm(self.id),
            None => {
                let Some((own, to)) = at.stance(self.id).zip(at.stance(parent)) else {
                    return false;
                };
                length_mm(own.composed.kept_under(Some(&to.composed), at.land()).0)
            }
        };
        let (&root, links) = above.split_last().expect("the parent is among them");
        let own_mm = own_mm + links.iter().map(|&it| at.offset_mm(it)).sum::<u64>();
        let below = self.descendant(at).map(|it| at.upward(it)).unwrap_or_default();
        let below = Vec::from_iter(below.into_iter().take_while(|&it| it != self.id));
        above.len() + below.len() > MAX_DEPTH
            || own_mm + below.iter().map(|&it| at.offset_mm(it)).sum::<u64>() > MAX_RADIUS_MM
            || is_new
                && at.truth.attached >= MAX_OBJECTS
                && self.count_after(at, root) > MAX_OBJECTS
    }

    /// How many objects `top` stands for once the object hangs under it, itself included.
    fn count_after(&self, at: &mut Instant, top: ObjectId) -> usize {
        let below = at.below(top);
        1 + below.len() + if below.contains(&self.id) { 0 } else { 1 + at.below(self.id).len() }
    }

    /// Counts `top` and what it carries, but neither riders nor the changed object, nor what those carry.
    fn load(&self, at: &mut Instant, top: ObjectId) -> usize {
        let mut counted = vec![top];
        for id in at.below(top).into_iter().filter(|&it| it != self.id) {
            if at.parent(id).is_some_and(|it| counted.contains(&it)) && !at.is_avatar(id) {
                counted.push(id);
            }
        }
        counted.len()
    }

    fn carries_too_much(&self, at: &mut Instant) -> bool {
        let parent = self.named().filter(|&to| at.parent(self.id) != Some(to));
        let cap = self.caps.carried.filter(|_| !self.is_avatar());
        let Some((parent, most)) = parent.zip(cap) else { return false };
        // An avatar's load is its own, wherever it rides. Any other counts towards the first avatar
        // above it, or else towards the highest of the player's objects.
        let above = at.upward(parent);
        let avatar = above.iter().copied().find(|&it| at.is_avatar(it));
        let carrier = avatar.or_else(|| above.into_iter().rfind(|&it| self.owns(at, it)));
        let carried = self.load(at, self.id) + carrier.map_or(0, |it| self.load(at, it)) - 1;
        carried > most as usize
    }

    /// Whether it changes the layer on which objects are seen, without the right to.
    fn alters_layers(&self, at: &mut Instant) -> bool {
        let (Some((player, _)), named) = (&self.player, self.change.asked().layer()) else {
            return false;
        };
        // A service has chosen the layer of a pinned player's login.
        if self.change.verb == Verb::Login
            && named != Some(CAMERA)
            && !self.may_be_pinned_to(at, PUBLIC)
        {
            return false;
        }
        // A login that names no layer may leave a hidden avatar on its own, but not a camera.
        let leaves_cameras =
            self.change.verb == Verb::Login && at.own_layer(self.id) == Some(CAMERA);
        let named = named.or(leaves_cameras.then_some(PUBLIC));
        if named.is_none() && self.named().is_none() {
            return false;
        }
        let Some(before) = at.group_layer(self.id) else { return false };
        let parent = self.parent_after(at);
        let parent = parent.filter(|&it| at.own_layer(it) != Some(CAMERA));
        let Some(after) = parent.map_or(named, |it| at.group_layer(it)) else { return false };
        after != before && {
            let below = self.descendant(at);
            self.change.asked().is_claim()
                || !may_change_seen_layer(at, player, self.id, below.as_slice(), after)
        }
    }

    /// Whether a passenger's change may have had to send its whole vehicle to another region.
    pub fn may_send_anothers_group(&self, at: &mut Instant) -> bool {
        let Some((player, _)) = &self.player else { return false };
        let root = at.root(self.id);
        let holder = at.ties(root).tenure.holder;
        let may_move = holder.map_or(player.owns(at, root), |it| it == player.avatar);
        let may_visit_a_parcel =
            self.change.place.is_some() && !self.is_avatar() && at.truth.rulings.has_parcels();
        root != self.id
            && !may_move
            && self.named().map_or(may_visit_a_parcel, |to| at.root(to) != root)
    }

    /// Whether it moves an object that a player hung there, and has since lost the right to move.
    pub fn moves_anothers_object(&self, at: &mut Instant) -> bool {
        let Submission { place, rotation, .. } = *self.change;
        let moves = place.or(self.change.more().hanging.offset).is_some() || rotation.is_some();
        moves
            && self.descendant(at).is_some_and(|id| {
                let ties = at.ties(id);
                ties.hung_by.is_some_and(|by| match ties.tenure.holder {
                    Some(holder) => holder != by,
                    None => !at.truth.players.get(&by).is_some_and(|it| it.owns(at, id)),
                })
            })
    }
}

/// Whether `player` may have `id`, and the descendants `below` it, seen on `layer`. What another player
/// has hung there is that player's consent.
pub(super) fn may_change_seen_layer(
    at: &mut Instant,
    player: &Player,
    id: ObjectId,
    below: &[ObjectId],
    layer: u32,
) -> bool {
    player.owns(at, id)
        && at.ties(id).tenure.holder.is_none()
        && below.iter().all(|&below| {
            let ties = at.ties(below);
            ties.tenure.holder.is_none()
                && !ties.rules.reserved.layer
                && (player.owns(at, below)
                    || ties.hung_by.is_some()
                    || at.is_avatar(id) && at.own_layer(below) == Some(layer) && is_worn(at, below))
        })
}

/// Whether services made every attachment from `id` up to the first avatar.
pub(super) fn is_worn(at: &mut Instant, id: ObjectId) -> bool {
    for it in at.upward(id) {
        if it != id && at.is_avatar(it) {
            break;
        } else if at.ties(it).hung_by.is_some() {
            return false;
        }
    }
    true
}
