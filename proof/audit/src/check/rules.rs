//! Whether a game's own rules were enforced, and nothing was refused in their name that they allow.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::report::{Promise, Report};
use super::transcript::{Exchange, Submission, Transcript};
use crate::record::{Entry, SECOND};
use crate::wire::{self, Change, Parcel, Place, Refusal, Rules, close::Reason, rule};

/// How long a ban, or its lifting, may take to reach every server.
const BAN_US: u64 = 2 * SECOND;

pub(super) type Ruling = Exchange<rule::Kind, Refusal>;

/// All the rules that services have set. The workload has one parcel, and one ruling under way at a time.
#[derive(Default)]
pub(super) struct Rulebook<'a> {
    /// For each id, the versions that changed its rules, in order, and all its rules from then on.
    by_id: HashMap<u64, Vec<(u64, Rules)>>,
    parcel: Vec<&'a Ruling>,
    bans: HashMap<&'a str, Vec<&'a Ruling>>,
}

impl<'a> Rulebook<'a> {
    pub fn new(transcripts: &'a [Transcript]) -> Self {
        let mut book = Self::default();
        let changes = transcripts.iter().flat_map(|it| &it.changes);
        let mut edits: Vec<_> = changes
            .filter_map(|it| Some((it.question.rules.clone()?, it.version()?, it.question.id)))
            .collect();
        edits.sort_by_key(|&(_, version, _)| version);
        for (edit, version, id) in edits {
            let history = book.by_id.entry(id).or_default();
            let old = history.last().map(|it| it.1.clone()).unwrap_or_default();
            let (owner, reserved) = (edit.owner.or(old.owner), edit.reserved.or(old.reserved));
            let movement = edit.movement.or(old.movement);
            history.push((version, Rules { owner, reserved, movement, ..Rules::default() }));
        }
        for ruling in transcripts.iter().flat_map(|it| it.rulings.values()) {
            match &ruling.question {
                rule::Kind::Ban(ban) => book.bans.entry(&ban.account).or_default().push(ruling),
                _ => book.parcel.push(ruling),
            }
        }
        book
    }

    /// Judges the answer to an account's change, which met one of the `possible` versions.
    /// Returns false if that is a refusal which has nothing to do with rules.
    pub fn check_answer(
        &self,
        (account, avatar): (&str, u64),
        submission: &Submission,
        mut possible: RangeInclusive<u64>,
        report: &Report,
    ) -> bool {
        let Submission { question: change, scheduled_us, answered_us, .. } = submission;
        let refusal = submission.refusal();
        let what = match refusal {
            None => "changes allowed by rules",
            Some(Refusal::Forbidden) => "refusals by an owner",
            Some(Refusal::Reserved) => "refusals by a reserved field",
            Some(Refusal::TooFast) => "refusals by a movement rule",
            Some(Refusal::OnParcel) => "refusals by a parcel",
            Some(_) => return false,
        };
        report.tally(what, 1);
        let is_right = possible.any(|version| {
            in_force(&self.parcel, *scheduled_us, *answered_us).any(|ruling| {
                let mut grounds = objections(&self.at(change.id, version), account, avatar, change);
                if let (Some(rule::Kind::Parcel(parcel)), Some(place)) = (ruling, change.place)
                    && change.id != avatar
                    && bars(parcel, account, place)
                {
                    grounds.push(Refusal::OnParcel);
                }
                refusal.map_or(grounds.is_empty(), |it| grounds.contains(&it))
            })
        });
        if !is_right {
            let promise = if refusal.is_none() { Promise::Exceeded } else { Promise::WrongAnswer };
            let answer = submission.answer.unwrap_or_default();
            let evidence = || format!("against the rules, {account} got {answer} for {change:?}");
            report.broken(promise, *answered_us, evidence);
        }
        true
    }

    fn at(&self, id: u64, version: u64) -> Rules {
        let history = self.by_id.get(&id).map_or(&[][..], Vec::as_slice);
        history.iter().rfind(|it| it.0 <= version).map(|it| it.1.clone()).unwrap_or_default()
    }

    /// Whether the account may have been in that state at some time in a span.
    fn may_be(&self, is_banned: bool, account: &str, from_us: u64, until_us: u64) -> bool {
        let rulings = self.bans.get(account).map_or(&[][..], Vec::as_slice);
        in_force(rulings, from_us, until_us)
            .any(|it| matches!(it, Some(rule::Kind::Ban(ban)) if ban.until_s > 0) == is_banned)
    }

    /// A ban ends sessions soon, and only its own account's. No server forgets one.
    pub fn check_bans(&self, transcripts: &[Transcript], report: &Report) {
        let (mut welcomes, mut expulsions) = (Vec::new(), HashMap::<_, Vec<u64>>::default());
        for Transcript { log, close, .. } in transcripts {
            let Some(account) = log.account.as_deref() else { continue };
            let (mut server, mut greeted_us, mut served_us) = ("", 0, None);
            for &(at_us, ref entry) in &log.entries {
                match entry {
                    Entry::Greeted { url, .. } | Entry::Transferred { url, .. } => {
                        (server, greeted_us) = (url, at_us);
                    }
                    Entry::Received(message) => {
                        if wire::split(message.clone()).is_ok_and(|it| it.0.welcome.is_some()) {
                            // A world without keys may read its bans only after the Welcome.
                            let welcome = (account, server, greeted_us, at_us);
                            welcomes.extend((!log.has_bare_claims()).then_some(welcome));
                            served_us = Some(at_us);
                        }
                        served_us = served_us.map(|_| at_us);
                    }
                    _ => {}
                }
            }
            let lately = |at_us: u64| at_us.saturating_sub(BAN_US);
            if let Some(at_us) =
                served_us.filter(|&it| !self.may_be(false, account, lately(it), it))
            {
                report.broken(Promise::Lingered, at_us, || format!("{account} outlasted its ban"));
            }
            if let Some(&(at_us, _)) = close.as_ref().filter(|it| it.1.reason() == Reason::Banned) {
                report.tally("closes as BANNED", 1);
                expulsions.entry((account, server)).or_default().push(at_us);
                let evidence = || format!("{server} took {account} to be banned");
                if !self.may_be(true, account, 0, at_us) {
                    report.broken(Promise::WrongClose, at_us, evidence);
                } else if !self.may_be(true, account, lately(at_us), at_us) {
                    report.broken(Promise::Refused, at_us, evidence);
                }
            }
        }
        for (account, server, greeted_us, at_us) in welcomes {
            let is_lifting =
                |it: &&Ruling| matches!(&it.question, rule::Kind::Ban(ban) if ban.until_s == 0);
            let is_for_good = self.bans.get(account).is_some_and(|it| !it.iter().any(is_lifting));
            let mut earlier = expulsions.get(&(account, server)).into_iter().flatten();
            if is_for_good && earlier.any(|&it| it + BAN_US < greeted_us) {
                let evidence = || format!("{server} has forgotten the ban of {account}");
                report.broken(Promise::Exceeded, at_us, evidence);
            }
        }
    }
}

/// The rulings that may have stood at some time in a span. `None` is the time before the first.
/// One that failed may have reached some regions.
fn in_force<'a>(
    rulings: &[&'a Ruling],
    from_us: u64,
    until_us: u64,
) -> impl Iterator<Item = Option<&'a rule::Kind>> {
    let is_settled = |it: &&Ruling| it.answer == Some(Refusal::None) && it.answered_us < from_us;
    let settled = rulings.iter().rposition(is_settled);
    let since = rulings[settled.unwrap_or(0)..].iter();
    let begun = since.take_while(move |it| it.scheduled_us <= until_us);
    begun.map(|it| Some(&it.question)).chain(settled.is_none().then_some(None))
}

/// Every refusal that an object's own rules call for.
fn objections(rules: &Rules, account: &str, avatar: u64, change: &Change) -> Vec<Refusal> {
    let is_anothers = change.id != avatar && rules.owner() != account;
    let is_reserved = rules.reserved.is_some_and(|reserved| {
        reserved.data && change.data.is_some()
            || reserved.size && change.size_mm.is_some()
            || change.properties.iter().any(|it| reserved.properties >> it.number & 1 == 1)
    });
    let is_fixed = rules.movement.is_some_and(|it| it.top_speed_mm_per_s == Some(0));
    let grounds = [
        (is_anothers, Refusal::Forbidden),
        (is_reserved, Refusal::Reserved),
        (is_fixed && change.place.is_some(), Refusal::TooFast),
    ];
    grounds.into_iter().filter(|it| it.0).map(|it| it.1).collect()
}

fn bars(parcel: &Parcel, account: &str, Place { x, y, .. }: Place) -> bool {
    let area = parcel.area.unwrap_or_default();
    (area.min_x..=area.max_x).contains(&x)
        && (area.min_y..=area.max_y).contains(&y)
        && !parcel.is_freed
        && parcel.accounts.iter().all(|it| it != account)
}
