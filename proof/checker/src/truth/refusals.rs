//! Was there a true cause for a refusal? Was there one against a change that was accepted?
//!
//! A refusal that states a fact must be true even while machines fail.

use std::ops::Range;

use meridian_world::{MAX_PROPERTY_BYTES, ObjectId, Refusal};

use super::{
    End, Instant, State, Track, Truth,
    eyesight::Eyesight,
    guess::flaws,
    ledger::{Answer, Submission, Verb, Writer},
    oracle::{self, Case},
    rights::{CAMERA, PUBLIC},
    rulings::Certainty,
    skips::may_skip,
    values::Values,
};
use crate::{
    Promise, Terms,
    spans::{Span, Time},
};

/// One change, among all of its object's.
pub(super) struct Request<'a> {
    pub truth: &'a Truth,
    pub terms: &'a Terms<'a>,
    pub track: &'a Track,
    pub changes: &'a [Submission],
    pub change: &'a Submission,
    /// The versions that its writer's accepted changes made just before and after.
    pub bounds: [u64; 2],
}

impl Request<'_> {
    fn under_way(&self) -> Span {
        self.change.scheduled..self.change.answered + 1
    }

    /// The versions that the object may have been at when the change reached it.
    pub fn versions_met(&self) -> Range<u64> {
        let versions = self.track.versions_in(&self.under_way(), self.truth.clock_error);
        versions.start.max(self.bounds[0])..versions.end.min(self.bounds[1])
    }

    fn case(&self, until: Span, was_refused: bool) -> Case<'_> {
        let (id, change) = (self.track.id, self.change);
        let about = change.more().hanging.named().unwrap_or(id);
        let player = change.player.as_deref().map(|player| {
            let sight =
                Eyesight::new(self.truth, self.terms, player, about, change.scheduled..until.end);
            (player, sight.after_login_of(change.writer, change.sequence))
        });
        Case {
            id,
            change,
            caps: &self.terms.run.caps,
            player,
            was_refused,
            is_pinned: false,
            may_be_merged: self.may_be_merged(),
            descendant: None.into(),
        }
    }

    fn may_be_merged(&self) -> [bool; 2] {
        let is_plain = |it: &Submission| {
            it.is_a_move() && it.rights.is_none() && *it.more() == Default::default()
        };
        let are_merged = |one: &Submission, next: &Submission| {
            one.writer == next.writer && next.scheduled <= one.answered
        };
        if !is_plain(self.change) {
            return [false; 2];
        }
        // A change between them may never have left its session.
        let own = self.changes.element_offset(self.change).expect("it is one of them");
        let before = self.changes[..own].iter().rfind(|it| is_plain(it));
        let after = self.changes[own + 1..].iter().find(|it| is_plain(it));
        [
            before.is_some_and(|it| are_merged(it, self.change)),
            after.is_some_and(|it| are_merged(self.change, it)),
        ]
    }

    /// Nothing, and then each object that may have hung from this one at some time in `span`.
    fn descendants(&self, span: &Span) -> impl Iterator<Item = Option<ObjectId>> + use<> {
        let (truth, mut found, mut next) = (self.truth, vec![self.track.id], 0);
        while let Some(&parent) = found.get(next) {
            next += 1;
            for track in truth.children_ever(parent).iter().filter_map(|&it| truth.track(it)) {
                let mut versions = track.versions_in(span, truth.clock_error);
                let hangs =
                    |version| track.possible(version).iter().any(|it| it.parent == parent.0);
                if !found.contains(&track.id)
                    && (versions.end >= track.untraced_from || versions.any(hangs))
                {
                    found.push(track.id);
                }
            }
        }
        [None].into_iter().chain(found.into_iter().skip(1).map(Some))
    }

    fn rules(&self) -> impl Iterator<Item = &'static oracle::Rule> + Clone {
        let of_players =
            self.change.player.as_ref().map(|_| [oracle::OF_PLAYERS, oracle::OF_THE_GAME]);
        oracle::OF_GROUPS.iter().chain(of_players.into_iter().flatten().flatten())
    }

    /// Why the change should not have been accepted, if there is a reason. It was answered `version`.
    pub fn objection(&self, version: u64) -> Option<(Promise, String)> {
        let (id, change, caps) = (self.track.id, self.change, &self.terms.run.caps);
        let accepted = |promise, why: &str| Some((promise, format!("was accepted, though {why}")));
        if let Some(player) = &change.player {
            if let Some(why) = player.objection(id, change, |it| self.truth.has_rules(it)) {
                return accepted(Promise::Exceeded, why);
            } else if let Some(cap) = player.cap_passed(id, change, caps) {
                return accepted(Promise::Exceeded, &format!("it passed the cap on {cap}"));
            } else if self.truth.rulings.is_banned(
                player,
                self.under_way(),
                self.terms,
                Certainty::Surely,
            ) {
                return accepted(Promise::Exceeded, "its account was banned");
            }
        } else if change.needs_no_login() && halts_in_place(change) && self.has_no_place() {
            return accepted(Promise::WrongState, "it halts a player who has no place");
        } else if change.more().hanging == Default::default()
            && (change.asked().layer() != Some(PUBLIC) || self.truth.pinned.is_empty())
        {
            return None;
        }
        let before = version.checked_sub(u64::from(change.verb != Verb::Emit))?;
        let is_plain = change.rights.is_none()
            && change.pins.is_none()
            && change.more().hanging == Default::default();
        let is_free = |it: &State| self.track.ties(it.ties).tenure.holder.is_none();
        let is_avatar = change.player.as_ref().is_some_and(|it| it.avatar == id);
        // A login of an avatar that may not teleport goes where that was, whatever parent it names.
        let is_pinned = change.verb == Verb::Login
            && change.more().hanging.named().is_some()
            && self.truth.has_rules(id)
            && self.track.possible(version).iter().any(|it| it.parent == 0);
        if version >= self.track.untraced_from.min(self.track.states.len() as u64)
            || is_plain
                && !self.truth.is_parent(id)
                && !self.truth.has_rules(id)
                && (is_avatar || !self.truth.rulings.has_parcels())
                && self.track.possible(before).iter().all(is_free)
        {
            return None;
        }
        let commit = match change.verb {
            Verb::Emit => self.under_way(),
            _ => self.track.commit(version, self.truth.clock_error),
        };
        let (case, mut against) = (Case { is_pinned, ..self.case(commit.clone(), false) }, None);
        let is_allowed = self.descendants(&commit).all(|descendant| {
            self.truth.at_some_instant(&commit, |at| {
                case.descendant.set(descendant);
                at.limit(id, before..before + 1);
                let broken = self.rules().position(|(.., is_against)| is_against(&case, at));
                let reason = match broken.zip(broken.and_then(|it| self.rules().nth(it))) {
                    Some((at, rule)) if at < oracle::OF_GROUPS.len() => {
                        Some((Promise::WrongState, rule.1))
                    }
                    Some((_, rule)) => Some((Promise::Exceeded, rule.1)),
                    None => (case.player.is_some() && case.moves_anothers_object(at)).then_some((
                        Promise::Exceeded,
                        "it moved an object that has changed hands",
                    )),
                };
                against = reason.or(against);
                reason.is_none()
            })
        });
        against.filter(|_| !is_allowed).and_then(|(promise, why)| accepted(promise, why))
    }

    /// Whether the history shows a cause for `refusal`.
    pub fn has_cause(&self, refusal: Refusal) -> bool {
        let (id, change, caps) = (self.track.id, self.change, &self.terms.run.caps);
        let is_earned_alone = match (refusal, &change.player) {
            (Refusal::Unavailable | Refusal::Forgotten, _) => return false,
            (Refusal::Superseded, _) => {
                let avatar = (self.track, self.changes);
                return may_be_superseded(self.truth, avatar, change.writer, change.answered);
            }
            // A player must not learn from a change under control whether an id is in use.
            (Refusal::UnknownId, _)
                if change.needs_no_login() && !halts_in_place(change)
                    || change.asked().has_term() =>
            {
                return false;
            }
            (Refusal::Forbidden, Some(player)) => {
                player.objection(id, change, |it| self.truth.has_rules(it)).is_some()
            }
            (Refusal::DuplicateId, _) => self.follows_own_leapt_creation(),
            (Refusal::InDeal, None) => change.was_in_deal,
            (Refusal::OverLimit, Some(player)) => player.cap_passed(id, change, caps).is_some(),
            _ => false,
        };
        let values = Values { changes: self.changes, track: self.track, terms: self.terms };
        if is_earned_alone
            || values.have_cause(change, refusal)
            || flaws(id, change, self.terms).any(|flaw| flaw == refusal)
        {
            return true;
        }
        let (span, case) = (self.under_way(), self.case(self.under_way(), true));
        // A change in a term that is over has no receipt, so a retry is judged after its successors.
        // So is one whose player has since lost the object, unless it was made.
        let is_for_a_stranger = matches!(refusal, Refusal::NotOwner | Refusal::Forbidden)
            && self.truth.has_rules(id)
            && change.player.as_ref().is_some_and(|it| it.avatar != id);
        let last = if refusal == Refusal::NotInControl || is_for_a_stranger {
            u64::MAX
        } else {
            self.bounds[1]
        };
        let may_hold = |test: &dyn Fn(&mut Instant) -> bool| {
            self.truth.at_some_instant(&span, |at| {
                at.limit(id, self.bounds[0]..last);
                if refusal == Refusal::UnknownParent {
                    self.limit_to_own_parent(at);
                }
                test(at)
            })
        };
        may_hold(&|at| at.ask(id, |version, state| self.is_earned_at(refusal, version, state)))
            || self.rules().any(|&(given, _, rule)| {
                given == refusal
                    && self.descendants(&span).any(|descendant| {
                        case.descendant.set(descendant);
                        may_hold(&|at| rule(&case, at))
                    })
            })
            || refusal == Refusal::Forbidden && may_hold(&|at| case.may_send_anothers_group(at))
    }

    /// Whether it is a creation from before a recovery, and its writer's last change to the id was one too, which was
    /// accepted in a life that only the recovery has told of. Such a life has no `commit` line if it was over by then.
    fn follows_own_leapt_creation(&self) -> bool {
        let Submission { writer, sequence, verb, scheduled, .. } = *self.change;
        let earlier =
            self.changes.iter().filter(|it| it.writer == writer && it.sequence < sequence);
        let last = earlier.max_by_key(|it| it.sequence);
        let is_under_way = |it: &Submission| {
            (it.verb, it.answer) == (Verb::Create, Answer::Leapt) && scheduled < it.answered
        };
        verb == Verb::Create
            && self.terms.forced.as_ref().is_some_and(|it| scheduled < it.end)
            && last.is_some_and(is_under_way)
    }

    /// A session may create a parent and then name it, without waiting for the answer.
    fn limit_to_own_parent(&self, at: &mut Instant) {
        let Submission { writer, sequence, .. } = *self.change;
        let parent = self.change.more().hanging.named().and_then(|it| self.truth.track(it));
        let Some(parent) = parent.filter(|it| it.id != self.track.id) else { return };
        if let Some(&(.., version)) =
            parent.births.iter().rfind(|it| it.0 == writer && it.1 < sequence)
        {
            at.limit(parent.id, version..u64::MAX);
        }
    }

    /// Whether the change is for an avatar that is logged out, and that has logged in or had a place saved by `version`.
    fn has_last_place(&self, version: u64) -> bool {
        let is_login = |writer| self.track.sessions.iter().any(|it| it.0 == writer);
        let saves_one = |it: &Submission| {
            it.needs_no_login()
                && it.place.is_some()
                && it.version().is_some_and(|it| it <= version)
        };
        let logs_in = |it: &Submission| {
            self.track.births.iter().any(|&(writer, sequence, born)| {
                (writer, sequence) == (it.writer, it.sequence)
                    && born <= version
                    && is_login(writer)
            })
        };
        let forced = self.terms.forced.as_ref().filter(|_| self.track.is_rolled_back);
        let may_be_lost = |it: &Submission| {
            forced.is_some_and(|forced| {
                it.scheduled <= forced.end && self.change.answered >= forced.start
            }) && !it.version().is_some_and(|made| self.has_outlived_recoveries(made))
        };
        self.change.needs_no_login()
            && self.changes.iter().any(|it| (logs_in(it) || saves_one(it)) && !may_be_lost(it))
    }

    /// Whether no recovery lost the id, and each that came after the version `made` restored a live avatar from then or later.
    fn has_outlived_recoveries(&self, made: u64) -> bool {
        let track = self.track;
        // A restored version keeps its lower half.
        let count = |version| track.skips.open(version) as u32;
        let keeps_it = |&restored: &u64| {
            restored < track.untraced_from
                && count(restored) >= count(made)
                && !track.may_be_absent(restored)
        };
        track.lost_at.is_empty() && track.restorations.range(made..).all(keeps_it)
    }

    /// Whether the history goes back to the world's founding, and nothing in it can have given the id a place yet.
    fn has_no_place(&self) -> bool {
        let may_give_one = |it: &Submission| {
            (it.verb != Verb::Update || it.place.is_some())
                && (it.answer.is_open() || it.version().is_some())
                && it.scheduled <= self.change.answered + self.truth.clock_error
        };
        self.terms.run.founded_at.is_some() && !self.changes.iter().any(may_give_one)
    }

    fn has_bad_layer(&self, version: u64, updated: Option<&State>) -> bool {
        let (asked, parent) = (self.change.asked(), self.change.more().hanging.named());
        asked.layer().is_some()
            && asked.pin().is_none()
            && updated.is_some_and(|it| it.layer == CAMERA)
            || asked.pin().is_some_and(|it| {
                parent.is_some() || self.track.may_find_revoked(version, it, true)
            })
    }

    /// Whether the object's own `state` at `version` gives `refusal`.
    fn is_earned_at(&self, refusal: Refusal, version: u64, state: Option<&State>) -> bool {
        let (change, asked, track) = (self.change, self.change.asked(), self.track);
        let is_new = matches!(change.verb, Verb::Create | Verb::Login);
        let updated = state.filter(|_| change.verb == Verb::Update);
        let bytes_after = || {
            let added = change.more().properties.bytes();
            updated.filter(|_| added > 0).map_or(0, |it| usize::from(it.property_bytes) + added)
        };
        match refusal {
            Refusal::UnknownId => !is_new && state.is_none() && !self.has_last_place(version),
            Refusal::DuplicateId => {
                is_new && state.is_some_and(|it| change.verb == Verb::Create || !it.is_avatar)
            }
            Refusal::WrongVersion => {
                // An id that has been forgotten is at version 0 again.
                let may_be_forgotten = || {
                    state.is_none()
                        && version > 0
                        && may_skip(self.changes, version, change.answered, self.terms.run)
                };
                let has_moved_on =
                    |&(from, at): &(u64, _)| from == version && at <= change.answered;
                !change.expects(version)
                    || !change.expects(0) && may_be_forgotten()
                    || change.expected.is_some() && track.unseen_lives.iter().any(has_moved_on)
            }
            Refusal::BadArea => updated.is_some_and(|it| {
                change.place.is_some()
                    && track.settings.area(it.settings).is_some() != asked.has_area()
            }),
            Refusal::BadOutfit => match updated {
                Some(state) => {
                    asked.rules.has_bad_outfit(track.ties(state.ties).outfit_bytes.into())
                }
                None => change.needs_no_login() && asked.rules.has_bad_outfit(usize::MAX),
            },
            Refusal::PropertiesTooLong => bytes_after() > MAX_PROPERTY_BYTES,
            Refusal::OverLimit => {
                let most = self.terms.run.caps.property_bytes.filter(|_| change.player.is_some());
                most.is_some_and(|most| bytes_after() > most as usize)
            }
            Refusal::BadLayer => self.has_bad_layer(version, updated),
            Refusal::TooManyLayers => {
                let sees = &track.settings.get(state.map_or(0, |it| it.settings)).layers;
                let (none, revoked) = (Default::default(), track.revoked.get(&version));
                revoked
                    .into_iter()
                    .flatten()
                    .chain([&none])
                    .any(|it| asked.has_too_many_layers(sees, it))
            }
            Refusal::WrongKind => {
                let is_avatar = if is_new {
                    Some(change.verb == Verb::Login)
                } else {
                    state.map(|it| it.is_avatar)
                };
                let is_camera = updated.map_or(asked.is_camera(), |it| it.layer == CAMERA);
                is_avatar.is_some_and(|it| !asked.suits(it))
                    || change.verb == Verb::Create
                        && state.is_none()
                        && track.saved.contains(&version)
                    || is_camera && change.more().hanging.named().is_some()
            }
            Refusal::WrongParent => updated.is_some_and(|it| !change.suits_parent(it.parent)),
            Refusal::NotInControl => {
                !asked.is_allowed_by(state.map(|it| track.ties(it.ties).tenure).unwrap_or_default())
            }
            _ => false,
        }
    }
}

/// Whether another session's login may have come after that of `writer`, and `by` some time.
pub(super) fn may_be_superseded(
    truth: &Truth,
    (track, changes): (&Track, &[Submission]),
    writer: Writer,
    by: Time,
) -> bool {
    let logins = || changes.iter().filter(|login| login.verb == Verb::Login);
    let own_version = logins().find(|it| it.writer == writer).and_then(Submission::version);
    let is_later = |other: &Submission| {
        other.writer != writer
            && other.version().map_or(other.is_open(), |version| {
                Some(version) > own_version || track.is_rolled_back
            })
            && other.scheduled <= by + truth.clock_error
    };
    // If not all its versions are known, any such login may have been made.
    let is_traced = track.untraced_from == u64::MAX && track.end != End::Unknown;
    let has_taken_over = |(other, versions): &(Writer, Range<u64>)| {
        *other != writer
            && Some(versions.start) > own_version
            && track.era(versions.start, truth.clock_error).start <= by
    };
    track.sessions.iter().any(has_taken_over) || !is_traced && logins().any(is_later)
}

/// Whether `change` sets a speed of 0, and names no place.
fn halts_in_place(change: &Submission) -> bool {
    let movement = change.asked().rules.movement;
    change.place.is_none() && movement.is_some_and(|it| it.is_halted())
}
