//! Parcels and bans: when each may have bound an account, and when it surely did.

use meridian_world::Place;

use super::{
    ledger::Writer,
    players::Player,
    rights::{Area, PUBLIC},
    rollbacks::outlasts,
};
use crate::{
    Terms,
    line::{Line, Problem},
    spans::{NEVER, SECOND, Span, Time, time},
};

/// Every server knows of a ban, or of its end, within this time.
const BAN_DELAY: Time = 2 * SECOND;

#[derive(Clone, Copy, PartialEq)]
enum Subject {
    /// On one layer, or on all.
    Parcel(Area, Option<u32>),
    /// The CRC of an account.
    Ban(u32),
}

#[derive(Clone)]
struct Ruling {
    request: (Writer, u64),
    subject: Subject,
    /// The accounts that it spares, unless it binds nobody.
    spared: Option<Vec<u32>>,
    /// A history doesn't say when a ban runs out.
    may_run_out: bool,
    /// From when it was asked for until it was acknowledged, if it ever was.
    under_way: Span,
}

impl Ruling {
    fn binds(&self, account: Option<u32>) -> bool {
        self.spared.as_ref().is_some_and(|all| account.is_none_or(|it| !all.contains(&it)))
    }
}

/// Which way a doubt falls.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Certainty {
    Perhaps,
    Surely,
}

#[derive(Clone, Default)]
pub(super) struct Rulings {
    all: Vec<Ruling>,
    /// From the first forced recovery to the last, if there was any. Those may have lost earlier rulings.
    pub forced: Option<Span>,
}

impl Rulings {
    /// Takes the rest of a line that begins with `parcel`, `layer-parcel`, `ban` or `ruled`.
    pub fn read(
        &mut self,
        word: &[u8],
        writer: Writer,
        at: Time,
        line: &mut Line,
    ) -> Result<(), Problem> {
        let request = (writer, line.number()?);
        let subject = match word {
            b"parcel" | b"layer-parcel" => {
                let layer = (word != b"parcel").then(|| line.number()).transpose()?;
                Subject::Parcel(Area(line.optional()?.ok_or("a parcel needs an area")?), layer)
            }
            b"ban" => Subject::Ban(line.number()?),
            _ => {
                let ruling = self.all.iter_mut().rfind(|it| it.request == request);
                ruling.ok_or("this answers a ruling that was not asked for")?.under_way.end = at;
                return Ok(());
            }
        };
        let (mut spared, may_run_out) = match line.word() {
            b"lifted" => (None, false),
            b"for-good" => (Some(Vec::new()), false),
            b"for-a-time" => (Some(Vec::new()), true),
            _ => return Err("a ruling is lifted, for-good or for-a-time"),
        };
        while !line.is_empty() {
            spared.get_or_insert_default().push(line.number()?);
        }
        self.all.push(Ruling { request, subject, spared, may_run_out, under_way: at..NEVER });
        Ok(())
    }

    pub fn extend(&mut self, others: Self) {
        self.all.extend(others.all);
    }

    pub fn has_parcels(&self) -> bool {
        self.all.iter().any(|it| matches!(it.subject, Subject::Parcel(..)))
    }

    /// Whether `place` was on a parcel of others during `span`. With no account, any parcel counts. A `layer`
    /// that isn't known may be any.
    pub fn is_closed(
        &self,
        (place, layer): (Place, Option<u32>),
        account: Option<u32>,
        span: &Span,
        certainty: Certainty,
    ) -> bool {
        let binds = |only: Option<u32>| {
            only.is_none_or(|only| layer.map_or(certainty == Certainty::Perhaps, |it| it == only))
        };
        let covers = |it: &&Ruling| matches!(it.subject, Subject::Parcel(area, only) if area.shows(place, PUBLIC) && binds(only));
        self.all.iter().filter(covers).any(|it| self.stands(it, account, span, certainty))
    }

    /// Whether the servers knew a player's account to be banned during `span`. After any trouble, one may be behind.
    pub fn is_banned(
        &self,
        player: &Player,
        span: Span,
        terms: &Terms,
        certainty: Certainty,
    ) -> bool {
        self.all
            .iter()
            .filter(
                |it| matches!(it.subject, Subject::Ban(account) if account == player.account_crc()),
            )
            .any(|ruling| {
                let faults = terms.run.faults.iter().map(|it| it.at);
                let mut troubles = faults.chain(terms.run.excuses.iter().map(|it| it.from));
                let is_quiet = troubles.all(|at| time(at) > span.end);
                let since = if is_quiet { span.start - BAN_DELAY } else { -NEVER };
                self.stands(ruling, None, &(since..span.end), certainty)
            })
    }

    fn stands(
        &self,
        ruling: &Ruling,
        account: Option<u32>,
        span: &Span,
        certainty: Certainty,
    ) -> bool {
        let (mut rivals, own) =
            (self.all.iter().filter(|it| it.subject == ruling.subject), &ruling.under_way);
        let is_kept = |it: &Ruling| outlasts(it.under_way.start, span.end, self.forced.as_ref());
        let has_replaced_it = |it: &Ruling| {
            is_kept(it) && own.end < it.under_way.start && it.under_way.end < span.start
        };
        let may_lift_it = |it: &Ruling| {
            (it.may_run_out || !it.binds(account))
                && own.start <= it.under_way.end
                && it.under_way.start < span.end
        };
        ruling.binds(account)
            && match certainty {
                Certainty::Perhaps => own.start < span.end && !rivals.any(has_replaced_it),
                Certainty::Surely => {
                    own.end < span.start && is_kept(ruling) && !rivals.any(may_lift_it)
                }
            }
    }
}
