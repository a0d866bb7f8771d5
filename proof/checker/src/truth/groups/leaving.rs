//! Where a thing is left, once a player that held it or drove it has let go.
//!
//! It stays where it is, unless that is on a parcel which is closed to the player. Then it goes back to where the
//! player found it, or last had it clear, and to its layer of that time if it may not stand there on its present one. Either way, bringing it onto the land shifts nothing onto a parcel.

use std::{cell::RefCell, collections::BTreeSet, ops::RangeInclusive};

use meridian_world::{ObjectId, Place};

use super::{MAX_DEPTH, Stance, Step};
use crate::{
    Promise,
    findings::Findings,
    spans::{Span, Time},
    truth::{
        Instant, State, Track, Truth,
        rights::{CAMERA, PUBLIC},
        rulings::Certainty,
    },
};

/// A remembered rotation is rounded, which swings a part that is 500 m out.
const SWING_MM: u32 = 200;

/// The version at which an object comes to rest, though no change has said where.
pub(super) struct Rest<'a> {
    pub track: &'a Track,
    pub version: u64,
    pub after: &'a State,
    /// Whether the change that lets it go also says which layer it is to be on.
    pub is_layer_named: bool,
}

impl<'a> Rest<'a> {
    /// Whether it may stay where it stood `before`.
    pub fn may_stay(&self, before: &mut Instant) -> bool {
        let (truth, id) = (before.truth, self.track.id);
        if !truth.rulings.has_parcels() || author(self.track, self.version).is_some() {
            return true;
        }
        let Some(stance) = before.stance(id) else { return true };
        let is_locked = before.ties(id).rules.reserved.place;
        let hand = before.upward(id).into_iter().find(|&it| before.is_avatar(it));
        let hand = hand.filter(|&it| it != id && before.ties(it).is_players_avatar);
        let layer = if self.is_layer_named { self.after.layer } else { stance.layer };
        let put_down = Stance::new(self.after.place, self.after.rotation, layer, None);
        // Its sale may be what takes it out of the hand.
        let buyer = self
            .track
            .ties(self.after.ties)
            .rules
            .owner
            .filter(|&it| Some(it) != before.ties(id).rules.owner);
        let is_delivered = buyer.is_some() && {
            let (span, certainty) = (self.commit(truth), Certainty::Surely);
            !Closed { truth, account: buyer, span, certainty }.has(before, id, stance)
        };
        let is_astray = hand.filter(|_| !is_locked && !is_delivered).is_some_and(|hand| {
            let closed = Closed::surely(truth, hand, self.commit(truth));
            closed.has(before, id, stance)
                && (self.after.unreported.any() || closed.has(before, id, put_down))
        });
        !is_astray && !self.shifts_onto_a_parcel(truth, &stance) || self.may_go_back(before)
    }

    /// Whether the thing that it is a part of may have been on a parcel, and it is now where that came from.
    pub fn may_go_back(&self, before: &mut Instant) -> bool {
        self.may_go_back_to(before, |_| true)
    }

    /// The same, if it came from beyond a side of the land.
    pub fn may_go_back_beyond_a_side(&self, before: &mut Instant) -> bool {
        let land = before.land();
        self.may_go_back_to(before, |origin| origin.composed.is_beyond_a_side(land))
    }

    fn may_go_back_to(&self, before: &mut Instant, is_wanted: impl Fn(&Stance) -> bool) -> bool {
        let (truth, after) = (before.truth, self.after);
        let suits_layer = self.rule_for_layer(before);
        let is_it = |origin: &Stance| {
            let Place { x, y, .. } = origin.composed.place(&truth.land);
            let gaps = [x.abs_diff(after.place.x), y.abs_diff(after.place.y)];
            (after.unreported.place || gaps.iter().all(|&it| it <= SWING_MM))
                && is_wanted(origin)
                && suits_layer(origin)
                && !self.shifts_onto_a_parcel(truth, origin)
        };
        let search = Search { truth, until: self.commit(truth).end, hops_left: 4 * MAX_DEPTH };
        !before.ties(self.track.id).rules.reserved.place
            && (may_be_astray(before, self.track.id, self.commit(truth))
                || self.may_be_astray_on_its_new_layer(before))
            && search.of_part(before, self.track.id, &is_it)
    }

    /// A service's change of a vehicle's layer may leave its driver behind.
    fn may_be_astray_on_its_new_layer(&self, before: &mut Instant) -> bool {
        let (truth, id, layer) = (before.truth, self.track.id, self.after.layer);
        let closed = Closed {
            truth,
            account: None,
            span: self.commit(truth),
            certainty: Certainty::Perhaps,
        };
        before.parent(id).is_none()
            && before.stance(id).is_some_and(|it| closed.has(before, id, Stance { layer, ..it }))
    }

    /// Says of an origin whether the object is on the right layer for that.
    fn rule_for_layer<'t>(
        &self,
        before: &mut Instant<'t>,
    ) -> impl Fn(&Stance) -> bool + use<'a, 't> {
        let (truth, id, after) = (before.truth, self.track.id, self.after);
        let (present, ties) = (before.group_layer(id), before.ties(id));
        let may_relayer = [ties, self.track.ties(after.ties)]
            .iter()
            .all(|it| it.tenure.holder.is_none() && !it.rules.reserved.layer);
        let (things, was_loose) = (before.things_upward(id), before.parent(id).is_none());
        let hand = things.last().and_then(|&it| before.parent(it));
        let is_in_a_services_care = |&it: &ObjectId| {
            let last = before.ask(it, |version, _| version);
            truth.track(it).is_none_or(|track| has_had_a_services_care(track, last))
        };
        let must_relayer = may_relayer && !things.iter().any(is_in_a_services_care);
        let closed =
            hand.filter(|_| must_relayer).map(|it| Closed::surely(truth, it, self.commit(truth)));
        let is_layer_named = self.is_layer_named;
        move |origin| {
            let is_foreign = origin.layer != CAMERA && Some(origin.layer) != present;
            let is_barred = |it: &Closed| {
                it.covers(after.place, present) && !it.covers(after.place, Some(origin.layer))
            };
            // What was no child goes back on the layer that its own last change has named.
            was_loose
                || is_layer_named
                || after.unreported.any()
                || match Some(after.layer) == present {
                    true => !(is_foreign && closed.as_ref().is_some_and(is_barred)),
                    false => may_relayer && [after.layer, CAMERA].contains(&origin.layer),
                }
        }
    }

    fn commit(&self, truth: &Truth) -> Span {
        self.track.commit(self.version, truth.clock_error)
    }

    /// Whether it was brought onto the land `from` there, with a descendant that is now on a parcel.
    fn shifts_onto_a_parcel(&self, truth: &Truth, from: &Stance) -> bool {
        let (id, span) = (self.track.id, self.commit(truth));
        let closed =
            Closed { truth, account: None, span: span.clone(), certainty: Certainty::Surely };
        from.composed.is_beyond_a_side(&truth.land)
            && !truth.at_some_instant(&span, |at| {
                at.limit(id, self.version..self.version + 1);
                at.stance(id).is_none_or(|stance| !closed.has_a_part(at, id, stance))
            })
    }
}

/// Whether anything but a player's change may have chosen an object's parent, layer or owner, up to its `last` version.
fn has_had_a_services_care(track: &Track, last: u64) -> bool {
    let choices = |it: &State| (it.parent, it.layer, track.ties(it.ties).rules.owner);
    (1..=last).filter(|&it| author(track, it).is_none()).any(|version| {
        let old = track.possible(version - 1);
        track.possible(version).iter().any(|new| match old {
            [] => new.parent != 0,
            old => old.iter().any(|it| choices(it) != choices(new)),
        })
    })
}

/// Whether any of the thing that `id` is a part of stands where there may be a parcel during `span`.
pub(in crate::truth) fn may_be_astray(at: &mut Instant, id: ObjectId, span: Span) -> bool {
    may_be_astray_for(None, at, id, span)
}

/// The same, but for the parcels that are open to this `account`.
pub(in crate::truth) fn may_be_astray_for(
    account: Option<u32>,
    at: &mut Instant,
    id: ObjectId,
    span: Span,
) -> bool {
    let closed = Closed { truth: at.truth, account, span, certainty: Certainty::Perhaps };
    at.truth.rulings.has_parcels()
        && at
            .things_upward(id)
            .pop()
            .is_some_and(|whole| at.stance(whole).is_some_and(|it| closed.has(at, whole, it)))
}

/// Whether the part `id` may have an origin other than its share in that of the whole thing.
pub(super) fn may_have_own_origin(at: &mut Instant, id: ObjectId) -> bool {
    let (truth, last) = (at.truth, at.ask(id, |version, _| version));
    truth.track(id).is_some_and(|part| own_origins(truth, part, last).next().is_some())
}

/// The versions since a `part` was last loose at which a service may have slowed it on a parcel, or sold it there to a tenant.
fn own_origins<'a>(truth: &'a Truth, part: &'a Track, last: u64) -> impl Iterator<Item = u64> {
    let may_deliver = move |version| {
        let since =
            part.commit(version, truth.clock_error).start..part.era(last, truth.clock_error).end;
        part.adoptions.may_have_made(version)
            && may_hold(truth, part, [version, version], |at| {
                let account = at.ties(part.id).rules.owner;
                let closed =
                    Closed { truth, account, span: since.clone(), certainty: Certainty::Surely };
                account.is_some()
                    && at.stance(part.id).is_some_and(|it| !closed.has(at, part.id, it))
            })
    };
    let hanging =
        (1..=last).rev().take_while(|&it| part.possible(it).iter().any(|it| it.parent != 0));
    hanging.filter(move |&version| {
        let commit = part.commit(version, truth.clock_error);
        author(part, version).is_none()
            && (may_slow(truth, part, version) || may_deliver(version))
            && may_hold(truth, part, [version, version], |at| {
                may_be_astray(at, part.id, commit.clone())
            })
    })
}

/// Whether `version` may have given a `part` another parent, offset or movement rule, while it or its load had such a rule.
fn may_slow(truth: &Truth, part: &Track, version: u64) -> bool {
    let rules = |version| part.possible(version).iter().map(|it| part.ties(it.ties).rules.movement);
    version > 0
        && (is_rehung(part, version)
            || is_shifted(part, version)
            || rules(version).any(|new| rules(version - 1).any(|old| old != new)))
        && may_hold(truth, part, [version, version], |at| {
            at.below(part.id).into_iter().chain([part.id]).any(|it| at.ties(it).rules.limit_moves())
        })
}

/// Whether `version` is by a player that may not see a private layer to which the thing may then have had to go back.
fn is_by_one_who_lost_its_layer(truth: &Truth, track: &Track, version: u64) -> bool {
    if author(track, version).is_none() {
        return false;
    }
    let is_any_lost = |layers: &BTreeSet<u32>, version| {
        let player = author(track, version).and_then(|it| truth.track(it));
        let mut private = layers.iter().filter(|it| ![PUBLIC, CAMERA].contains(it));
        player.is_some_and(|player| {
            private.any(|&layer| {
                may_hold(truth, track, [version, version], |at| {
                    at.group_layer(track.id) != Some(layer)
                        && at.state(player.id, |it| player.settings.allows(it.settings, layer))
                            != Some(true)
                })
            })
        })
    };
    let origins = RefCell::new(BTreeSet::new());
    let note_layers = |versions| {
        may_hold(truth, track, versions, |at| {
            origins.borrow_mut().extend(at.group_layer(track.id));
            false
        })
    };
    let counted = (1..version).rfind(|&it| surely_gives_an_origin(truth, track, it..=version));
    for then in counted.unwrap_or(1)..version {
        let stays = |new: &State| {
            let parts = |it: &State| (it.parent, it.place, it.rotation, it.layer);
            track.possible(then - 1).iter().all(|old| parts(old) == parts(new))
        };
        if Some(then) == counted {
            note_layers([then, then]);
        } else if author(track, then).is_none()
            || !track.possible(then).iter().all(stays)
            || track.may_be_absent(then - 1)
            || is_any_lost(&origins.borrow().clone(), then)
        {
            note_layers([then, then - 1]);
            note_layers([then, then]);
        }
    }
    is_any_lost(&origins.into_inner(), version)
}

/// Whether the first of these `versions` is a move that surely left the thing clear, and that no recovery has undone by the last.
fn surely_gives_an_origin(truth: &Truth, track: &Track, versions: RangeInclusive<u64>) -> bool {
    let version = *versions.start();
    let (old, [new]) = (track.possible(version - 1).first(), track.possible(version)) else {
        return false;
    };
    // A long drive may have gone beyond the parcels that its region knew.
    let is_a_leap = |old: &State| {
        new.parent == 0
            && (old.parent != 0
                || truth.land.region_at(old.place) != truth.land.region_at(new.place))
    };
    let commit = track.commit(version, truth.clock_error);
    let may_be_closed = |at: &mut Instant| may_be_astray(at, track.id, commit.clone());
    !may_be_merged(truth, track, version)
        && !track.restorations.iter().any(|it| versions.contains(it))
        && old.is_none_or(|old| {
            (old.parent, old.place) != (new.parent, new.place)
                && !is_a_leap(old)
                && !may_hold(truth, track, [version, version], may_be_closed)
        })
}

fn is_rehung(part: &Track, version: u64) -> bool {
    let parents = |version| part.possible(version).iter().map(|it| it.parent);
    part.may_be_absent(version - 1)
        || parents(version).any(|new| parents(version - 1).any(|old| old != new))
}

/// Whether `version` may have given a `part` another offset from its parent.
fn is_shifted(part: &Track, version: u64) -> bool {
    part.possible(version).iter().filter(|new| new.parent != 0).any(|new| {
        part.possible(version - 1)
            .iter()
            .any(|old| old.parent == new.parent && old.place != new.place)
    })
}

/// Whether it surely kept its parent and its rules too.
fn is_only_shifted(part: &Track, version: u64) -> bool {
    let ([old], [new]) = (part.possible(version - 1), part.possible(version)) else { return false };
    is_shifted(part, version) && part.ties(old.ties).rules == part.ties(new.ties).rules
}

/// Whether `test` may have held at the commit of one version, with the object at that one or at another.
fn may_hold(
    truth: &Truth,
    track: &Track,
    [committed, version]: [u64; 2],
    test: impl Fn(&mut Instant) -> bool,
) -> bool {
    truth.at_some_instant(&track.commit(committed, truth.clock_error), |at| {
        at.limit(track.id, version..version + 1);
        test(at)
    })
}

/// A vehicle that a player has driven onto a parcel of others keeps that driver until it is put back.
pub(in crate::truth) fn check_parking(truth: &Truth, track: &Track, findings: &mut Findings) {
    let (id, error) = (track.id, truth.clock_error);
    for &(version, driver) in track.authors.iter().filter(|_| truth.rulings.has_parcels()) {
        let ([old], [new]) = (track.possible(version - 1), track.possible(version)) else {
            continue;
        };
        let era = track.era(version, error);
        let is_put_back =
            track.steps.get(&(version + 1)).is_some_and(|it| it.contains(&Some(Step::PutBack)));
        let is_a_return =
            track.steps.get(&version).is_some_and(|it| it[..] == [Some(Step::PutBack)]);
        let is_driven_in = !new.is_avatar
            && !is_a_return
            && (old.parent, new.parent) == (0, 0)
            && !old.unreported.place
            && old.place != new.place
            && Closed::surely(truth, driver, era.clone())
                .covers(new.place, (!new.unreported.layer).then_some(new.layer));
        let end = track.era(version + 1, error).start.min(era.end - 1)..era.end;
        if is_driven_in
            && !is_put_back
            && !may_be_merged(truth, track, version)
            && !truth.at_some_instant(&end, |at| at.upward(driver).contains(&id))
        {
            findings.broke(Promise::Exceeded, era.start, || {
                format!("object {id} was left on a parcel by {driver}: version {version} ({new})")
            });
        }
    }
}

/// Whether `version` may have been judged together with the next, as that one.
fn may_be_merged(truth: &Truth, track: &Track, version: u64) -> bool {
    track.era(version + 1, truth.clock_error).start < track.commit(version, truth.clock_error).end
}

/// The avatar of the player whose change made `version`.
pub(super) fn author(track: &Track, version: u64) -> Option<ObjectId> {
    track.authors.range((version, ObjectId(0))..(version + 1, ObjectId(0))).next().map(|it| it.1)
}

/// The parcels that are closed to an account during a span. With no account, all are.
struct Closed<'a> {
    truth: &'a Truth,
    account: Option<u32>,
    span: Span,
    certainty: Certainty,
}

impl<'a> Closed<'a> {
    fn surely(truth: &'a Truth, avatar: ObjectId, span: Span) -> Self {
        let account = truth.players.get(&avatar).map(|it| it.account_crc());
        Self { truth, account, span, certainty: Certainty::Surely }
    }

    /// A `layer` that isn't known may be any. What hangs from a camera goes by its own.
    fn covers(&self, place: Place, layer: Option<u32>) -> bool {
        self.truth.rulings.is_closed(
            (place, layer.filter(|&it| it != CAMERA)),
            self.account,
            &self.span,
            self.certainty,
        )
    }

    /// Whether an object with this `stance` is on one, or anything that it carries but for riders.
    fn has(&self, at: &mut Instant, id: ObjectId, stance: Stance) -> bool {
        self.covers(stance.composed.place(at.land()), Some(stance.layer))
            || self.has_a_part(at, id, stance)
    }

    fn has_a_part(&self, at: &mut Instant, id: ObjectId, stance: Stance) -> bool {
        // Versions from one commit can be put together in a cycle that never was.
        let above = at.upward(id);
        at.below(id).into_iter().filter(|it| !above.contains(it)).any(|child| {
            let pose = at.state(child, |it| {
                (it.parent == id.0 && !it.is_avatar).then_some((it.place, it.rotation))
            });
            pose.flatten().is_some_and(|(place, rotation)| {
                // This tells the instant if the offset was never reported.
                at.offset_mm(child);
                self.has(at, child, Stance::new(place, rotation, 0, Some(&stance)))
            })
        })
    }
}

/// Looks through all the ways in which a thing may stand once it has been put back.
#[derive(Clone, Copy)]
struct Search<'a> {
    truth: &'a Truth,
    /// When it is put back.
    until: Time,
    /// Objects that were parts of each other within one commit could lead it round for ever.
    hops_left: usize,
}

impl Search<'_> {
    /// A part goes back with the whole thing, or with one above it that has an origin of its own.
    fn of_part(self, at: &mut Instant, id: ObjectId, is_it: &dyn Fn(&Stance) -> bool) -> bool {
        let Some(hops_left) = self.hops_left.checked_sub(1) else { return false };
        let (search, way, mut poses) =
            (Self { hops_left, ..self }, at.things_upward(id), Vec::new());
        let descend = |above, &(place, rotation): &_| Stance::new(place, rotation, 0, Some(&above));
        way.iter().filter_map(|&it| self.truth.track(it)).any(|track| {
            let is_top = |top: &Stance| is_it(&poses.iter().rfold(*top, descend));
            let version = at.ask(track.id, |version, _| version);
            let is_found = match way.last() == Some(&track.id) {
                true => search.of_whole(track, version, &is_top),
                false => search.of_own(track, version, &is_top),
            };
            poses.extend(at.state(track.id, |it| (it.place, it.rotation)));
            is_found
        })
    }

    /// Goes back from its `last` version to the move that surely left it clear.
    fn of_whole(self, track: &Track, last: u64, is_it: &dyn Fn(&Stance) -> bool) -> bool {
        let (truth, id, mut since) = (self.truth, track.id, self.until);
        for version in (1..=last).rev() {
            let (old, [new]) = (track.possible(version - 1).first(), track.possible(version))
            else {
                return true;
            };
            let commit = track.commit(version, truth.clock_error);
            since = commit.start;
            let holds_at = |then, test: &dyn Fn(&mut Instant) -> bool| {
                may_hold(truth, track, [version, then], test)
            };
            let is_a_move = old.is_none_or(|it| {
                (it.parent, it.place, it.rotation) != (new.parent, new.place, new.rotation)
            });
            if (is_a_move
                || author(track, version).is_none()
                || is_by_one_who_lost_its_layer(truth, track, version))
                && self.was_clear(id, (track, version), is_it)
            {
                return true;
            } else if !is_a_move {
                continue;
            } else if surely_gives_an_origin(truth, track, version..=last) {
                break;
            }
            let was_found_on_another = |at: &mut Instant| {
                at.parent(id).is_some_and(|parent| {
                    !at.ties(parent).is_players_avatar && at.stance(id).is_some_and(|it| is_it(&it))
                        || !at.is_avatar(parent) && self.of_part(at, id, is_it)
                })
            };
            // A vehicle may have become clear where it stood, as by losing a part.
            let closed = author(track, version).map(|it| Closed::surely(truth, it, commit.clone()));
            let was_found_clear = |at: &mut Instant| {
                at.parent(id).is_none()
                    && at.stance(id).is_some_and(|stance| {
                        is_it(&stance) && closed.as_ref().is_none_or(|it| !it.has(at, id, stance))
                    })
            };
            if holds_at(version - 1, &|at| was_found_on_another(at) || was_found_clear(at)) {
                return true;
            }
        }
        self.truth.descendants_ever(id).any(|part| {
            let mut versions = part.versions_in(&(since..self.until), truth.clock_error);
            versions.any(|it| {
                (author(part, it).is_some() || may_slow(truth, part, it))
                    && self.was_clear(id, (part, it), is_it)
            })
        })
    }

    /// A part that has an origin of its own goes back to where a service slowed it or sold it, or took it from.
    fn of_own(self, part: &Track, last: u64, is_it: &dyn Fn(&Stance) -> bool) -> bool {
        let (truth, id) = (self.truth, part.id);
        let stands_so = |at: &mut Instant| at.stance(id).is_some_and(|it| is_it(&it));
        own_origins(truth, part, last).any(|version| {
            may_hold(truth, part, [version, version], stands_so)
                || may_hold(truth, part, [version, version - 1], |at| {
                    !is_only_shifted(part, version) && stands_so(at)
                        || may_slow(truth, part, version)
                            && (is_rehung(part, version) || is_shifted(part, version))
                            && self.of_part(at, id, is_it)
                })
        })
    }

    /// Whether `whole` stood so at this version of one of its parts or of itself, unless the player who made that was
    /// surely trespassing. A service's change to a part goes by the player who holds the thing, and by the thing as it
    /// was before: the service itself may put that part anywhere.
    fn was_clear(
        self,
        whole: ObjectId,
        (part, version): (&Track, u64),
        is_it: &dyn Fn(&Stance) -> bool,
    ) -> bool {
        let commit = part.commit(version, self.truth.clock_error);
        let is_by_a_service = part.id != whole && author(part, version).is_none();
        let judged = version - u64::from(is_by_a_service);
        self.truth.at_some_instant(&commit, |at| {
            at.limit(part.id, judged..judged + 1);
            let player = author(part, version).or_else(|| {
                let hand = (part.id != whole).then(|| at.parent(whole))?;
                hand.filter(|&it| at.ties(it).is_players_avatar)
            });
            let closed = player.map(|it| Closed::surely(self.truth, it, commit.start..self.until));
            let mut attached = part.possible(version).iter().filter(|it| it.parent != 0);
            let hangs_from_it = |it: &State| at.upward(ObjectId(it.parent)).contains(&whole);
            (part.id == whole || attached.any(hangs_from_it))
                && at.stance(whole).is_some_and(|stance| {
                    is_it(&stance) && closed.as_ref().is_none_or(|it| !it.has(at, whole, stance))
                })
        })
    }
}

impl Truth {
    fn descendants_ever(&self, id: ObjectId) -> impl Iterator<Item = &Track> {
        self.ids_ever_below(id).into_iter().filter_map(|it| self.track(it))
    }

    pub(in crate::truth) fn ids_ever_below(&self, id: ObjectId) -> Vec<ObjectId> {
        let (mut found, mut next) = (vec![id], 0);
        while let Some(&parent) = found.get(next) {
            next += 1;
            let new =
                Vec::from_iter(self.children_ever(parent).iter().filter(|it| !found.contains(it)));
            found.extend(new);
        }
        found.split_off(1)
    }
}
