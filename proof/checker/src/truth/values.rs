//! Private properties, and conditions on values.
//!
//! A change of private properties takes no version, so no answer says in which order such changes were made. Each value
//! is therefore judged as a *register*. Whatever finds it (a read, a notice, or a condition that held) must find what
//! some change wrote, and no change may surely have come between the two. Of two changes that each expected one write's
//! value and replaced it, only one may have been made. That is exact if no value is written twice.
//!
//! An avatar's other properties also change with its logins and logouts, so conditions on those are held to its track.

use std::{collections::BTreeSet, sync::Arc};

use meridian_world::{MAX_PROPERTY_BYTES, ObjectId, Refusal};

use super::{
    Player, Track,
    ledger::{Answer, Submission, Verb},
    properties::Properties,
    rollbacks::{may_have_lost_an_attempt, outlasts},
};
use crate::{
    Promise, Terms,
    findings::Findings,
    line::{Line, Problem},
    spans::{NEVER, Span, Time},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Register {
    Property(u32),
    Private(u32),
    Owner,
}

/// A length and a CRC. An owner has the length 1.
type Value = [u32; 2];

const NOTHING: Value = [0, 0];

/// What one change says of them. Most changes say nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct AskedValues {
    pub private: Properties,
    expected: Vec<(Register, Value)>,
}

impl AskedValues {
    /// Takes the values that follow `word` at the end of a change's line. Returns whether it knew it.
    pub fn read(&mut self, word: &[u8], line: &mut Line) -> Result<bool, Problem> {
        let expected = match word {
            b"private" => {
                self.private.0.push([line.number()?, line.number()?, line.number()?]);
                return Ok(true);
            }
            b"expects" => (Register::Property(line.number()?), [line.number()?, line.number()?]),
            b"expects-private" => {
                (Register::Private(line.number()?), [line.number()?, line.number()?])
            }
            b"expects-owner" => (Register::Owner, line.optional()?.map_or(NOTHING, |[it]| [1, it])),
            _ => return Ok(false),
        };
        self.expected.push(expected);
        Ok(true)
    }

    pub fn expects_a_property(&self) -> bool {
        self.expected.iter().any(|it| matches!(it.0, Register::Property(_)))
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// All the private properties that a client was told of one id.
pub(super) struct Telling {
    /// Unless the client is a service.
    pub player: Option<Arc<Player>>,
    pub under_way: Span,
    /// The object's, or 0 for an avatar that is logged out.
    pub version: u64,
    pub private: Properties,
}

/// A change that may have been made, and the value that it gave one register.
struct Write<'a> {
    /// Absent for the empty value that an id begins with.
    change: Option<&'a Submission>,
    value: Value,
    span: Span,
    is_sure: bool,
    /// What it expected there.
    replaces: Option<Value>,
}

/// One id's registers.
pub(super) struct Values<'a> {
    pub changes: &'a [Submission],
    pub track: &'a Track,
    pub terms: &'a Terms<'a>,
}

impl Values<'_> {
    /// Checks each condition that held, and all that clients were `told`.
    pub fn check(&self, told: &[Telling], findings: &mut Findings) {
        let id = self.track.id;
        for change in self.changes.iter().filter(|it| matches!(it.answer, Answer::Accepted(_))) {
            let span = self.span_of(change);
            for &(register, value) in &change.asked().values.expected {
                if !self.may_find(register, &span, Some(change), |it| it == value) {
                    findings.broke(Promise::WrongState, change.answered, || {
                        format!("object {id}: {change} was accepted, though {register:?} wasn't as it expected")
                    });
                } else if let Some(rival) = self.rival(change, register) {
                    findings.broke(Promise::TwoOwners, change.answered, || {
                        format!("object {id}: {change} and {rival} both replaced one value of {register:?}")
                    });
                }
            }
        }
        told.iter().for_each(|it| self.check_telling(it, findings));
    }

    fn check_telling(&self, told: &Telling, findings: &mut Findings) {
        let track = self.track;
        let (id, Telling { player, under_way, version, private }) = (track.id, told);
        if let Some(player) = player.as_ref().filter(|it| it.avatar != id) {
            let states = track.possible(*version);
            let owned = states
                .iter()
                .filter(|it| !it.is_avatar && player.owns_with(id, track.ties(it.ties)))
                .count();
            if owned == 0 && !states.is_empty() && !private.0.is_empty() {
                return findings.broke(Promise::Revealed, under_way.end, || {
                    format!("player {} was told the private properties of {id}", player.avatar)
                });
            } else if owned < states.len().max(1) {
                return;
            }
        }
        let written = self.changes.iter().flat_map(|it| &it.asked().values.private.0);
        let error = self.terms.run.clock_error_us as Time;
        let span = under_way.start - error..under_way.end + error;
        for number in BTreeSet::from_iter(written.chain(&private.0).map(|it| it[0])) {
            let value = value_in(private, number).unwrap_or(NOTHING);
            if !self.may_find(Register::Private(number), &span, None, |it| it == value) {
                let promise = if value == NOTHING { Promise::Lost } else { Promise::WrongState };
                findings.broke(promise, under_way.end, || {
                    format!("object {id} was found with {value:?} as its private property {number}, which it can't have had then")
                });
            }
        }
    }

    /// Whether they may have given `change` a cause for `refusal`.
    pub fn have_cause(&self, change: &Submission, refusal: Refusal) -> bool {
        let (asked, span) = (&change.asked().values, self.span_of(change));
        let private = || self.changes.iter().flat_map(|it| &it.asked().values.private.0);
        match refusal {
            Refusal::WrongValue => {
                let may_differ = |&(register, value): &(Register, Value)| {
                    self.may_find(register, &span, None, |it| it != value)
                };
                asked.expected.iter().any(may_differ)
            }
            Refusal::PropertiesTooLong => {
                let longest =
                    |number| private().filter(|it| it[0] == number).map(|it| it[1] as usize).max();
                let numbers = BTreeSet::from_iter(private().map(|it| it[0]));
                asked.private.bytes() > 0
                    && numbers.into_iter().filter_map(longest).sum::<usize>() > MAX_PROPERTY_BYTES
            }
            // The id is still its avatar's.
            Refusal::WrongKind => {
                change.verb == Verb::Create
                    && self.is_for_an_avatar()
                    && private().any(|it| {
                        self.may_find(Register::Private(it[0]), &span, None, |it| it != NOTHING)
                    })
            }
            _ => false,
        }
    }

    fn may_be_made(&self, change: &Submission) -> bool {
        change.answer.is_open()
            || matches!(change.answer, Answer::Accepted(_))
            || self.terms.forced.as_ref().is_some_and(|it| may_have_lost_an_attempt(change, it))
    }

    fn is_for_an_avatar(&self) -> bool {
        let is_so = |it: &Submission| it.verb == Verb::Login || it.asked().rules.is_for_avatar;
        self.changes.iter().any(|it| is_so(it) && self.may_be_made(it))
    }

    /// The property's number, if only the track knows the register's values.
    fn tracked(&self, register: Register) -> Option<u32> {
        let Register::Property(number) = register else { return None };
        self.is_for_an_avatar().then_some(number)
    }

    /// Whether an avatar's property may have had a wanted value in `span`, just before any version that `finder` made.
    fn may_have_had(
        &self,
        number: u32,
        span: &Span,
        finder: Option<&Submission>,
        is_wanted: impl Fn(Value) -> bool,
    ) -> bool {
        let made = finder.and_then(Submission::version);
        let mut versions =
            made.map_or(self.track.versions_in(span, 0), |it| it.saturating_sub(1)..it);
        let has_it = |it: &Properties| is_wanted(value_in(it, number).unwrap_or(NOTHING));
        versions.end > self.track.untraced_from
            || versions.any(|version| match self.track.properties.get(&version) {
                Some(ways) => ways.iter().any(has_it),
                None => version > 0 || is_wanted(NOTHING),
            })
    }

    /// Whether no recovery has touched the id. One that had no version yet may have been lost without a trace.
    fn is_spared(&self) -> bool {
        let began = self.terms.forced.as_ref().map_or(NEVER, |it| it.start);
        !self.track.is_rolled_back
            && self.changes.iter().any(|it| it.version().is_some() && it.answered < began)
    }

    fn span_of(&self, change: &Submission) -> Span {
        let error = self.terms.run.clock_error_us as Time;
        let is_open = change.answer.is_open();
        change.scheduled - error..if is_open { NEVER } else { change.answered + 1 + error }
    }

    /// A write is sure if nothing can have undone it `until` then.
    fn writes(&self, register: Register, until: Time) -> Vec<Write<'_>> {
        let forced = self.terms.forced.as_ref().filter(|_| !self.is_spared());
        let first = Write {
            change: None,
            value: NOTHING,
            span: -NEVER..-NEVER,
            is_sure: true,
            replaces: None,
        };
        let write = |change| {
            let expected = &Submission::asked(change).values.expected;
            Some(Write {
                change: Some(change),
                value: written_by(change, register)?,
                span: self.span_of(change),
                is_sure: matches!(change.answer, Answer::Accepted(_))
                    && outlasts(change.scheduled, until, forced),
                replaces: expected.iter().find(|it| it.0 == register).map(|it| it.1),
            })
        };
        [first]
            .into_iter()
            .chain(self.changes.iter().filter(|it| self.may_be_made(it)).filter_map(write))
            .collect()
    }

    /// Whether the register may have had a wanted value at some instant in `span`, just before the change `finder`.
    fn may_find(
        &self,
        register: Register,
        span: &Span,
        finder: Option<&Submission>,
        is_wanted: impl Fn(Value) -> bool,
    ) -> bool {
        if let Some(number) = self.tracked(register) {
            return self.may_have_had(number, span, finder, is_wanted);
        }
        let mut writes = self.writes(register, span.end);
        writes.retain(|it| {
            !it.change
                .zip(finder)
                .is_some_and(|(it, finder)| std::ptr::eq(it, finder) || precedes(finder, it))
        });
        let is_over = |write: &Write| {
            let is_only_source = writes.iter().filter(|it| it.value == write.value).count() == 1;
            writes.iter().filter(|it| it.is_sure && !std::ptr::eq(*it, write)).any(|later| {
                let is_later = write.span.end <= later.span.start
                    || is_only_source && later.replaces == Some(write.value)
                    || write
                        .change
                        .zip(later.change)
                        .is_some_and(|(it, later)| precedes(it, later));
                let is_done = later.span.end <= span.start
                    || later.change.zip(finder).is_some_and(|(it, finder)| precedes(it, finder));
                is_later && is_done
            })
        };
        writes.iter().any(|it| is_wanted(it.value) && it.span.start < span.end && !is_over(it))
    }

    /// An earlier accepted change that replaced the very write that `change` did.
    fn rival(&self, change: &Submission, register: Register) -> Option<&Submission> {
        // Logins write such a register too, and versions put its changes in order anyway.
        self.tracked(register).is_none().then_some(())?;
        let writes = self.writes(register, NEVER);
        let own = writes
            .iter()
            .position(|it| it.is_sure && it.change.is_some_and(|it| std::ptr::eq(it, change)))?;
        let replaced = writes[own].replaces?;
        let is_only_source = writes.iter().filter(|it| it.value == replaced).count() == 1;
        writes[..own]
            .iter()
            .find(|it| is_only_source && it.is_sure && it.replaces == Some(replaced))?
            .change
    }
}

/// One writer's changes to an object take effect in the order written.
fn precedes(one: &Submission, other: &Submission) -> bool {
    one.writer == other.writer && one.sequence < other.sequence
}

/// A creation sets every register.
fn written_by(change: &Submission, register: Register) -> Option<Value> {
    let named = match register {
        Register::Property(number) => value_in(&change.more().properties, number),
        Register::Private(number) => value_in(&change.asked().values.private, number),
        Register::Owner => change.asked().rules.owner.map(|it| it.map_or(NOTHING, |it| [1, it])),
    };
    named.or((change.verb == Verb::Create).then_some(NOTHING))
}

fn value_in(properties: &Properties, number: u32) -> Option<Value> {
    properties.0.iter().rfind(|it| it[0] == number).map(|&[_, length, crc]| [length, crc])
}

impl Telling {
    /// Takes the rest of a `knows` line that was written `at` some time.
    pub fn read(
        player: Option<Arc<Player>>,
        at: Time,
        line: &mut Line,
    ) -> Result<(ObjectId, Self), Problem> {
        let (under_way, id) = (line.time()?..at + 1, ObjectId(line.number()?));
        let mut told =
            Self { player, under_way, version: line.number()?, private: Properties::default() };
        while !line.is_empty() {
            told.private.0.push([line.number()?, line.number()?, line.number()?]);
        }
        Ok((id, told))
    }
}
