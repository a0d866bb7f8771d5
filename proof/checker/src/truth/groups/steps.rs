//! The versions that depend on other objects. Is each as the documents say that it must be?
//!
//! Each object is traced by itself, and takes such a version's pose and layer from a report. Once all
//! are traced, the version must follow from the world as it was at some instant of its commit.

mod restored;

use std::sync::Arc;

use meridian_world::{ObjectId, Place, Rotation};

use super::{
    MAX_DEPTH, MAX_RADIUS_MM, Stance,
    leaving::{Rest, author, may_be_astray, may_have_own_origin},
};
use crate::{
    Promise,
    composition::length_mm,
    findings::Findings,
    spans::Span,
    truth::{
        Instant, Parts, Presence, State, Track, Truth,
        oracle::{is_worn, may_change_seen_layer},
        players::Player,
        rights::{CAMERA, PUBLIC},
    },
};

/// How a version came about, if that depends on other objects.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Step {
    /// The object left its parent, took another or both, and `kept` some parts as they were in the world.
    Rehung { cause: Cause, kept: Parts, was: Option<(Place, Rotation)> },
    /// It was deleted with its parent.
    Deleted,
    /// Its holder changed, and it kept its parent.
    StayedOn,
    /// A player logged in over its live avatar, and named no layer.
    LoggedInAgain(Arc<Player>),
    /// Its driver left it on a parcel of others.
    PutBack,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Cause {
    /// By a change from this player, or else from a service.
    Asked(Option<Arc<Player>>),
    /// Or else, for a rider, it was [left behind](is_left_behind).
    ParentDeleted,
    HolderChanged,
}

/// One way in which a version may have deleted an object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Loss {
    /// By a plain deletion, or by expiring.
    #[default]
    Alone,
    /// By a deletion with its children, from a player or else from a service.
    WithChildren(Option<Arc<Player>>),
    WithParent,
}

/// An object that loses its parent takes a version, which is scheduled when the parent's deletion is.
pub(in crate::truth) fn date_orphans(truth: &mut Truth) {
    // A parent may have been deleted with its own parent, and so get its date in an earlier round.
    for _level in 0..MAX_DEPTH {
        let mut dates = Vec::new();
        for (at, track) in truth.tracks.iter().enumerate() {
            for (&version, steps) in &track.steps {
                if steps.iter().all(|it| it.as_ref().is_some_and(Step::is_orphaning)) {
                    dates.extend(date(truth, track, version).map(|date| (at, version, date)));
                }
            }
        }
        for (at, version, (parent, deletion)) in dates {
            let parent = truth.track(parent).expect("it was deleted");
            let (state, start) = (parent.states[deletion], parent.start(deletion));
            truth.tracks[at].date(version as usize, state.from, start);
            if state.presence == Presence::Absent {
                truth.tracks[at].make_sure(version);
            }
        }
    }
}

/// The parent that an object lost at `version`, and the earliest version that may have deleted it.
fn date(truth: &Truth, track: &Track, version: u64) -> Option<(ObjectId, usize)> {
    let parent = truth.track(ObjectId(track.possible(version - 1).first()?.parent))?;
    let commit = track.commit(version, truth.clock_error);
    let is_near = |&&it: &&u64| {
        let own = parent.commit(it, truth.clock_error);
        own.start < commit.end && commit.start < own.end
    };
    let near = Vec::from_iter(parent.losses.keys().filter(is_near).copied());
    // The parent may have been deleted and created again, just as the object was being attached.
    let is_cause =
        |&&it: &&u64| near.len() == 1 || may_have_orphaned(truth, track, version, (parent, it));
    let deletion = near.iter().find(is_cause).or(near.first());
    deletion.map(|&it| (parent.id, it as usize)).or_else(|| move_above(truth, parent, &commit))
}

/// Whether one `deletion` of its parent would have left the object as it is at `version`.
fn may_have_orphaned(
    truth: &Truth,
    track: &Track,
    version: u64,
    (parent, deletion): (&Track, u64),
) -> bool {
    let commit = track.commit(version, truth.clock_error);
    let states = track.possible(version).iter().map(Some);
    states.chain(track.may_be_absent(version).then_some(None)).any(|after| {
        track.steps[&version].iter().flatten().any(|step| {
            truth.at_some_instant(&commit, |instant| {
                instant.limit(track.id, version - 1..version);
                instant.limit(parent.id, deletion - 1..deletion);
                Version { track, number: version, step, after }.follows(instant)
            })
        })
    })
}

/// The change that may have left a rider of `parent` behind at this `commit`: the first that gave
/// that parent, or else one of its ancestors, another parent, offset or layer.
fn move_above<'a>(
    truth: &'a Truth,
    mut parent: &'a Track,
    commit: &Span,
) -> Option<(ObjectId, usize)> {
    for _level in 0..MAX_DEPTH {
        let versions = parent.versions_in(commit, truth.clock_error);
        let hanging = |version| {
            let state = parent.possible(version).first()?;
            Some((state.parent, state.layer, (state.parent != 0).then_some(state.place)))
        };
        let moves = |&it: &u64| hanging(it).is_some() && hanging(it) != hanging(it - 1);
        if let Some(version) = versions.clone().skip(1).find(moves) {
            return Some((parent.id, version as usize));
        }
        parent = truth.track(ObjectId(hanging(versions.start)?.0))?;
    }
    None
}

impl Step {
    fn is_orphaning(&self) -> bool {
        matches!(self, Self::Deleted | Self::Rehung { cause: Cause::ParentDeleted, .. })
    }
}

pub(in crate::truth) fn check_steps(truth: &Truth, track: &Track, findings: &mut Findings) {
    for (&version, steps) in track.steps.range(..track.untraced_from.min(track.last_known + 1)) {
        let (commit, id) = (track.commit(version, truth.clock_error), track.id);
        let holds = |step: &Step, test: fn(&Version, &mut Instant) -> bool| {
            let states = track.possible(version).iter().map(Some);
            states.chain(track.may_be_absent(version).then_some(None)).any(|after| {
                truth.at_some_instant(&commit, |instant| {
                    instant.limit(id, version - 1..version);
                    test(&Version { track, number: version, step, after }, instant)
                })
            })
        };
        if steps
            .iter()
            .any(|step| step.as_ref().is_none_or(|it| holds(it, |it, at| it.follows(at))))
            || steps.iter().flatten().any(|it| restored::explains(truth, track, version, it))
        {
            continue;
        }
        let Some(step) = steps.iter().flatten().next() else { continue };
        let (promise, what) = match step {
            Step::Deleted if holds(step, |it, at| it.is_under_a_players_deletion(at)) => {
                (Promise::Exceeded, "was deleted with its parent, by a player with no right to it")
            }
            Step::Deleted => (Promise::Lost, "is gone, though nothing deleted it"),
            Step::StayedOn => (Promise::Exceeded, "changed hands, and stayed on its parent"),
            Step::LoggedInAgain(_) => (Promise::WrongState, "has the wrong layer after a login"),
            Step::Rehung { .. } | Step::PutBack => {
                (Promise::WrongState, "has a parent, a pose or a layer without cause")
            }
        };
        findings.broke(promise, commit.start, || {
            let [before, after] = [version - 1, version].map(|it| track.describe(it));
            format!("object {id} {what}: version {version} ({after}) after ({before}), by {step:?}")
        });
    }
}

/// One version, and one way in which it may have come about.
struct Version<'a> {
    track: &'a Track,
    number: u64,
    step: &'a Step,
    after: Option<&'a State>,
}

impl Version<'_> {
    /// Whether the world `before` would lead to it.
    fn follows(&self, before: &mut Instant) -> bool {
        let id = self.track.id;
        match (self.step, self.after) {
            (Step::Deleted, None) => {
                losses_above(before, id).iter().any(|loss| takes_along(before, loss, id))
            }
            (Step::PutBack, Some(after)) => {
                // A player's own change does that only by leaving a rider behind.
                (author(self.track, self.number).is_none()
                    || before.below(id).into_iter().any(|it| is_left_behind(before, it)))
                    && self.rest(after).may_go_back(before)
            }
            (Step::StayedOn, Some(after)) => !self.must_come_off(before, after),
            (Step::LoggedInAgain(player), Some(after)) => {
                let below = before.below(id);
                let is_free = may_change_seen_layer(before, player, id, &below, PUBLIC);
                Some(after.layer) == if is_free { Some(PUBLIC) } else { before.group_layer(id) }
            }
            (&Step::Rehung { ref cause, kept, was }, Some(after)) => {
                let has_cause = match cause {
                    Cause::Asked(_) => true,
                    Cause::HolderChanged => self.must_come_off(before, after),
                    Cause::ParentDeleted => {
                        losses_above(before, id).iter().any(|loss| !takes_along(before, loss, id))
                            || is_left_behind(before, id)
                            || is_kept_hidden(before, id)
                            || is_let_off(before, id)
                            || is_dropped_at_a_login(before, id)
                            || is_spared_a_shift(before, id)
                            || goes_back_apart(before, id)
                    }
                };
                has_cause && was.is_none_or(|was| self.is_kept(before, after, kept, was))
            }
            _ => false,
        }
    }

    fn rest<'a>(&'a self, after: &'a State) -> Rest<'a> {
        let is_layer_named = matches!(self.step, Step::Rehung { kept, .. } if !kept.layer);
        Rest { track: self.track, version: self.number, after, is_layer_named }
    }

    fn is_under_a_players_deletion(&self, before: &mut Instant) -> bool {
        losses_above(before, self.track.id)
            .iter()
            .any(|it| matches!(it, Loss::WithChildren(Some(_))))
    }

    fn is_a_players(&self) -> bool {
        author(self.track, self.number).is_some()
    }

    /// An object that changes hands leaves a parent that a player gave it, or another player's avatar.
    /// But a player's own part of another's object stays on as that player's control ends, and no player's change takes
    /// off what has a lock on its place.
    fn must_come_off(&self, before: &mut Instant, after: &State) -> bool {
        let (id, holder) = (self.track.id, self.track.ties(after.ties).tenure.holder);
        let truth = before.truth;
        let hanger = before.ties(id).hung_by.and_then(|by| truth.players.get(&by));
        if before.ties(id).rules.reserved.place && self.is_a_players() {
            return false;
        }
        if holder.is_none()
            && hanger.is_some_and(|it| it.has_left_behind(before, id, self.track.ties(after.ties)))
        {
            return false;
        }
        before.ties(id).hung_by.is_some()
            || (before.parent(id))
                .is_some_and(|it| holder.is_some_and(|holder| holder != it) && before.is_avatar(it))
    }

    /// `was` is the pose that it had under its old parent, or in the world if it had none.
    fn is_kept(
        &self,
        before: &mut Instant,
        after: &State,
        kept: Parts,
        was: (Place, Rotation),
    ) -> bool {
        let id = self.track.id;
        let old = before.parent(id).and_then(|parent| before.stance(parent));
        let own = Stance::new(was.0, was.1, before.own_layer(id).unwrap_or(PUBLIC), old.as_ref());
        let new = before.stance(ObjectId(after.parent)).map(|it| it.composed);
        let (unknown, land) = (after.unreported, before.land());
        let stays_at = |stance: Stance| {
            let (place, rotation) = stance.composed.kept_under(new.as_ref(), land);
            (!kept.place || unknown.place || after.place == place)
                && (!kept.rotation || unknown.rotation || after.rotation == rotation)
        };
        let stays = stays_at(own)
            || self.step.is_orphaning()
                && parents_stance_once_put_down(before, id)
                    .is_some_and(|it| stays_at(Stance::new(was.0, was.1, PUBLIC, Some(&it))));
        let is_in_place = match self.step {
            Step::Rehung { cause: Cause::Asked(_), .. } => stays,
            _ if stays => !(kept.place && kept.rotation) || self.rest(after).may_stay(before),
            _ => self.rest(after).may_go_back(before),
        };
        is_in_place
            && (!kept.layer
                || unknown.layer
                || after.layer == self.layer_alone(before, after, own.layer)
                || !matches!(self.step, Step::Rehung { cause: Cause::Asked(_), .. })
                    && self.rest(after).may_go_back(before))
    }

    /// Whether it is orphaned as it or an ancestor is brought onto the land, and a descendant comes off first, by itself or
    /// with its own parent.
    fn sheds(&self, before: &mut Instant, descendant: ObjectId) -> bool {
        let (truth, id) = (before.truth, self.track.id);
        let commit = self.track.commit(self.number, truth.clock_error);
        let comes_off = |before: &mut Instant, link| {
            let next = before.ask(link, |it, _| it + 1);
            truth.track(link).is_some_and(|track| {
                track.commit(next, truth.clock_error).start < commit.end
                    && track.possible(next).iter().any(|it| it.parent == 0)
            })
        };
        self.step.is_orphaning()
            && before.upward(id).into_iter().any(|above| {
                before.stance(above).is_some_and(|it| it.composed.is_off(&truth.land))
                    && comes_off(before, above)
            })
            && (before.upward(descendant).into_iter().take_while(|&it| it != id))
                .any(|link| comes_off(before, link))
    }

    /// The layer that it gets when it is taken off a group that is seen on `layer`.
    fn layer_alone(&self, before: &mut Instant, after: &State, layer: u32) -> u32 {
        let id = self.track.id;
        let own = before.own_layer(id).unwrap_or(PUBLIC);
        let layer = if layer == CAMERA {
            let below_the_camera = before.upward(id).into_iter().nth_back(1);
            below_the_camera.and_then(|it| before.own_layer(it)).unwrap_or(own)
        } else {
            layer
        };
        if layer == own {
            return own;
        } else if !before.is_avatar(id) {
            return layer;
        }
        // Going back to its own layer must not do what its player has no right to.
        let asker = match self.step {
            Step::Rehung { cause: Cause::Asked(asker), .. } => asker.as_deref(),
            _ => None,
        };
        let is_barred = !self.track.settings.allows(after.settings, own)
            || before.below(id).into_iter().any(|it| {
                let ties = before.ties(it);
                (ties.tenure.holder.is_some()
                    || ties.rules.reserved.layer
                    || ties.hung_by.is_none()
                        && !asker.is_some_and(|asker| asker.owns(before, it))
                        && !(before.own_layer(it) == Some(own) && is_worn(before, it)))
                    && !self.sheds(before, it)
            });
        if is_barred && before.ties(id).is_players_avatar { layer } else { own }
    }
}

/// Whether an ancestor of `id` is put at the land's side, in a world where that might have shifted `id` onto a parcel.
fn is_spared_a_shift(before: &mut Instant, id: ObjectId) -> bool {
    before.truth.rulings.has_parcels()
        && !before.is_avatar(id)
        && before.upward(id).split_off(1).into_iter().any(|above| {
            let version = before.ask(above, |version, _| version + 1);
            let Some(track) = before.truth.track(above) else { return false };
            let is_beyond =
                before.stance(above).is_some_and(|it| it.composed.is_beyond_a_side(before.land()));
            track.possible(version).iter().any(|after| {
                after.parent == 0
                    && (is_beyond
                        || Rest { track, version, after, is_layer_named: false }
                            .may_go_back_beyond_a_side(before))
            })
        })
}

/// How the parent of `id` may be deleted by its next version. One that goes with its own parent
/// stands for that parent's deletion.
fn losses_above(before: &mut Instant, id: ObjectId) -> Vec<Loss> {
    let mut all = Vec::new();
    for ancestor in before.upward(id).split_off(1) {
        let next = before.ask(ancestor, |version, _| version + 1);
        let losses = before.truth.track(ancestor).and_then(|it| it.losses.get(&next));
        let losses = losses.map_or(&[][..], Vec::as_slice);
        all.extend(losses.iter().filter(|it| **it != Loss::WithParent).cloned());
        if !losses.contains(&Loss::WithParent) {
            break;
        }
    }
    all
}

/// Whether `id` is an avatar that has boarded by itself, and stands in the way of another player's
/// change to one of its ancestors.
fn is_left_behind(before: &mut Instant, id: ObjectId) -> bool {
    if !before.is_avatar(id) || before.ties(id).hung_by != Some(id) {
        return false;
    }
    before.upward(id).split_off(1).into_iter().any(|moved| {
        let next = before.ask(moved, |version, _| version + 1);
        let Some(track) = before.truth.track(moved) else { return false };
        let authors = track.authors.range((next, ObjectId(0))..(next + 1, ObjectId(0)));
        let mut states = track.possible(next).to_vec();
        // A change that gives the object an offset and another holder is judged before that takes it off its parent.
        for step in track.steps.get(&next).into_iter().flatten().flatten() {
            if let &Step::Rehung {
                cause: Cause::HolderChanged, was: Some((place, rotation)), ..
            } = step
                && let Some((parent, &after)) = before.parent(moved).zip(states.first())
            {
                states.push(State { parent: parent.0, place, rotation, ..after });
            }
        }
        authors.filter(|it| it.1 != id).any(|&(_, driver)| {
            states.iter().any(|after| {
                let passage = Passage { rider: id, driver, moved, after };
                passage.is_too_large(before)
                    || passage.is_forbidden(before)
                    || passage.may_be_too_fast(before)
            })
        })
    })
}

/// Whether `id` is pinned, and the next version of an ancestor would take it into public, now or once it comes off a camera.
fn is_kept_hidden(before: &mut Instant, id: ObjectId) -> bool {
    let is_open = |layer| [PUBLIC, CAMERA].contains(&layer);
    before.ties(id).pin.is_some()
        && before.upward(id).split_off(1).into_iter().any(|above| {
            let next = before.ask(above, |version, _| version + 1);
            let states = before.truth.track(above).map_or(&[][..], |it| it.possible(next));
            states.iter().any(|after| match after.parent {
                0 => after.unreported.layer || is_open(after.layer),
                parent => before.group_layer(ObjectId(parent)).is_some_and(is_open),
            })
        })
}

/// Whether a player logs in again as an avatar that `id` hangs from, and `id` has a lock on its place or its layer, or may not
/// follow to where the login names.
fn is_dropped_at_a_login(before: &mut Instant, id: ObjectId) -> bool {
    let (truth, locks) = (before.truth, before.ties(id).rules.reserved);
    before.upward(id).split_off(1).into_iter().any(|above| {
        let next = before.ask(above, |version, _| version + 1);
        truth.track(above).zip(truth.players.get(&above)).is_some_and(|(track, player)| {
            let mut stands_in_the_way = |after: &State| {
                let parent = Some(ObjectId(after.parent)).filter(|it| it.0 != 0);
                let layer = parent.and_then(|it| before.group_layer(it)).unwrap_or(after.layer);
                parent.is_some() && before.is_avatar(id)
                    || Some(layer) != before.group_layer(above)
                        && (layer == CAMERA
                            || !may_change_seen_layer(before, player, above, &[id], layer))
            };
            author(track, next) == Some(above)
                && (track.has_open_login || track.births.iter().any(|it| it.2 == next))
                && (locks.place
                    || locks.layer
                    || track.possible(next).iter().any(&mut stands_in_the_way))
        })
    })
}

/// Whether `id` is held to a speed by a rule or a cap, and an ancestor is detached while it is off the land.
/// That is put at the land's edge, and doesn't take `id` along. Nor does one that is put back from a parcel, if `id` is a rider.
fn is_let_off(before: &mut Instant, id: ObjectId) -> bool {
    let is_rider = before.is_avatar(id);
    let load = if is_rider { before.below(id) } else { Vec::new() };
    let is_capped = is_rider && before.truth.caps_speed && before.ties(id).is_players_avatar;
    is_rider
        && before.upward(id).split_off(1).into_iter().any(|it| may_go_to_another_layer(before, it))
        || (is_capped
            || [id]
                .into_iter()
                .chain(load)
                .any(|it| before.truth.has_rules(it) && before.ties(it).rules.limit_moves()))
            && before.upward(id).split_off(1).into_iter().any(|above| {
                let next = before.ask(above, |version, _| version + 1);
                let after = before.truth.track(above).map_or(&[][..], |it| it.possible(next));
                after.iter().any(|it| it.parent == 0)
                    && before.stance(above).is_some_and(|it| it.composed.is_off(before.land()))
                    || is_rider && may_be_put_back(before, above)
            })
}

/// Whether `id` is a part that has a lock on its place or a place of its own to go back to, and an ancestor is put back.
fn goes_back_apart(before: &mut Instant, id: ObjectId) -> bool {
    let (ties, above) = (before.ties(id), before.things_upward(id).into_iter().skip(1));
    let may_follow =
        ties.tenure.holder.is_none() && !ties.rules.reserved.layer && ties.hung_by.is_some();
    above.clone().any(|it| may_be_put_back(before, it))
        && (ties.rules.reserved.place || may_have_own_origin(before, id))
        || !may_follow && above.clone().any(|it| may_go_to_another_layer(before, it))
}

/// Whether the next version of `id` may put it back onto another layer.
fn may_go_to_another_layer(before: &mut Instant, id: ObjectId) -> bool {
    let (next, layer) = (before.ask(id, |version, _| version + 1), before.group_layer(id));
    let after = before.truth.track(id).map_or(&[][..], |it| it.possible(next));
    after.iter().any(|it| it.unreported.layer || Some(it.layer) != layer)
        && may_be_put_back(before, id)
}

/// Whether the next version of `id` may put it back from a parcel.
fn may_be_put_back(before: &mut Instant, id: ObjectId) -> bool {
    let (truth, next) = (before.truth, before.ask(id, |version, _| version + 1));
    truth.track(id).is_some_and(|track| {
        (track.steps.get(&next).is_some_and(|it| it.contains(&Some(Step::PutBack)))
            || before.parent(id).is_some() && track.possible(next).iter().any(|it| it.parent == 0))
            && may_be_astray(before, id, track.commit(next, truth.clock_error))
    })
}

/// How the parent of `id` stands, once each ancestor that is about to be put back has been put down. That rounds its pose.
fn parents_stance_once_put_down(before: &mut Instant, id: ObjectId) -> Option<Stance> {
    let may_be_shifted = !before.is_avatar(id) && !before.ties(id).rules.limit_moves();
    let mut stance = None;
    for above in before.upward(id).into_iter().skip(1).rev() {
        let (place, rotation) = before.state(above, |it| (it.place, it.rotation))?;
        let mut own = Stance::new(place, rotation, PUBLIC, stance.as_ref());
        if stance.is_some()
            && (may_be_shifted || !own.composed.is_off(before.land()))
            && may_be_put_back(before, above)
        {
            let (place, rotation) = own.composed.kept_under(None, before.land());
            own = Stance::new(place, rotation, PUBLIC, None);
        }
        stance = Some(own);
    }
    stance
}

/// A rider's way, if it were taken along as the player `driver` gives its ancestor `moved` the state `after`.
struct Passage<'a> {
    rider: ObjectId,
    driver: ObjectId,
    moved: ObjectId,
    after: &'a State,
}

impl Passage<'_> {
    fn is_too_large(&self, before: &mut Instant) -> bool {
        if self.after.parent == 0 {
            return false;
        }
        let mut above = before.upward(ObjectId(self.after.parent));
        let depth = above.len();
        above.pop();
        let above_mm: u64 = above.into_iter().map(|it| before.offset_mm(it)).sum();
        self.after.unreported.place
            || before.below(self.rider).into_iter().chain([self.rider]).any(|last| {
                let mut below = before.upward(last);
                below.truncate(below.iter().position(|&it| it == self.moved).unwrap_or(0));
                let below_mm: u64 = below.iter().map(|&it| before.offset_mm(it)).sum();
                depth + below.len() > MAX_DEPTH
                    || above_mm + length_mm(self.after.place) + below_mm > MAX_RADIUS_MM
            })
    }

    fn may_be_too_fast(&self, before: &mut Instant) -> bool {
        let mut bound = before.below(self.rider).into_iter().chain([self.rider, self.moved]);
        bound.any(|it| before.ties(it).rules.limit_moves())
    }

    /// It would join a private group or a third avatar's load, or take to another layer something
    /// that has a holder, or that a service has hung on it.
    fn is_forbidden(&self, before: &mut Instant) -> bool {
        let parent = Some(ObjectId(self.after.parent)).filter(|it| it.0 != 0);
        if let Some(parent) = parent.filter(|&it| before.parent(self.moved) != Some(it))
            && (before.seen_layer(parent) != Some(PUBLIC)
                || before
                    .upward(parent)
                    .into_iter()
                    .any(|it| it != self.driver && before.is_avatar(it)))
        {
            return true;
        }
        let above = parent.and_then(|it| before.group_layer(it)).filter(|&it| it != CAMERA);
        Some(above.unwrap_or(self.after.layer)) != before.group_layer(self.moved)
            && before.below(self.rider).into_iter().chain([self.rider]).any(|it| {
                let ties = before.ties(it);
                ties.tenure.holder.is_some()
                    || ties.rules.reserved.layer
                    || ties.hung_by.is_none()
                    || ties.pin.is_some()
            })
    }
}

/// Whether `id` is deleted too, when its parent is lost in this way.
fn takes_along(before: &mut Instant, loss: &Loss, id: ObjectId) -> bool {
    let Loss::WithChildren(player) = loss else { return false };
    !before.is_avatar(id)
        && (player.as_ref()).is_none_or(|it| {
            let ties = before.ties(id);
            it.owns(before, id) && ties.tenure.holder.is_none() && !ties.rules.reserved.has_a_lock()
        })
}
