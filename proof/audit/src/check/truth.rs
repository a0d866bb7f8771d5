//! The truth about every id, and the stored world beside it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use super::events::{self, Emissions};
use super::history::{Claims, Content, History, RETRY_LIMIT_US};
use super::report::{Promise, Report};
use super::scene::Scene;
use super::sieve::Sieve;
use super::transcript::Transcript;
use crate::pose::Pose;
use crate::record::{Ending, Record};
use crate::wire::{Change, Scanned, change::Verb};
use crate::world::{State, World};

pub(super) struct Truth {
    pub world: World,
    pub histories: HashMap<u64, History>,
    pub sieve: Sieve,
    pub emissions: Emissions,
    /// The ids that any change has named as a parent.
    pub parents: HashSet<u64>,
    /// The ids that a change has given a parent.
    pub children: HashSet<u64>,
    /// For each id, the parents that changes named, each with when it was asked for and when that was answered.
    pub attempts: HashMap<u64, Vec<(u64, RangeInclusive<u64>)>>,
    /// What the regions held once all had settled.
    pub stored: HashMap<u64, State>,
    pub settled_us: u64,
}

impl Truth {
    pub fn new(record: &Record, transcripts: &[Transcript], report: &Report) -> Self {
        let stored = read_stored(record, transcripts, report);
        let skips_from_us =
            if record.is_new_world { record.started_us + RETRY_LIMIT_US } else { 0 };
        let history = |(id, claims)| {
            let stored = stored.get(&id).map(|it| it.version);
            (id, History::new(id, claims, stored, skips_from_us, report))
        };
        let histories = gather(record.world, transcripts).into_par_iter().map(history).collect();
        let Record { world, settled_us, .. } = *record;
        let (sieve, emissions) = (Sieve::new(record, &histories), events::gather(transcripts));
        let changes = transcripts.iter().flat_map(|it| &it.changes);
        let hung = changes.clone().filter_map(|it| Some((it.question.id, it.question.parent?)));
        let children = hung.clone().filter(|it| it.1 != 0).map(|it| it.0).collect();
        let parents = hung.map(|it| it.1).collect();
        let mut attempts: HashMap<_, Vec<_>> = HashMap::default();
        for change in changes {
            let answered_us = if change.is_doubtful() { u64::MAX } else { change.answered_us };
            if let Some(parent) = change.question.parent {
                attempts
                    .entry(change.question.id)
                    .or_default()
                    .push((parent, change.scheduled_us..=answered_us));
            }
        }
        let truth = Self {
            world,
            histories,
            sieve,
            emissions,
            parents,
            children,
            attempts,
            stored,
            settled_us,
        };
        truth.check_stored(report);
        truth.check_revocations(transcripts, report);
        truth.check_lapses(report);
        truth
    }

    pub fn scene<F: Fn(&History) -> RangeInclusive<u64>>(&self, span: F) -> Scene<'_, F> {
        Scene { world: self.world, histories: &self.histories, span }
    }

    /// Checks a state that a client was given.
    pub fn verify(&self, id: u64, state: &State, viewer: Option<u64>, at_us: u64, report: &Report) {
        match self.histories.get(&id) {
            Some(history) => history.verify(state, viewer, at_us, report),
            None => report.broken(Promise::WrongState, at_us, || format!("nobody created {id}")),
        }
    }

    fn check_revocations(&self, transcripts: &[Transcript], report: &Report) {
        let mut saved: HashMap<u64, BTreeSet<u32>> = HashMap::default();
        for revoked in last_scans(transcripts, self.settled_us).flat_map(|it| &it.1.revoked) {
            saved.entry(revoked.avatar).or_default().extend(&revoked.layers);
        }
        for (id, history) in &self.histories {
            let due = &history.versions[history.latest() as usize].settings.revoked;
            let saved = saved.remove(id).unwrap_or_default();
            report.tally("saved revocations", saved.len());
            if saved != *due {
                let evidence = || format!("{id} has {due:?} revoked, but {saved:?} is stored");
                report.broken(Promise::Lost, self.settled_us, evidence);
            }
        }
    }

    /// Control ends by itself only if its holder has been without an avatar during its term.
    fn check_lapses(&self, report: &Report) {
        for (id, history) in &self.histories {
            for &(version, holder) in &history.lapses {
                let [before, lapse] =
                    [version - 1, version].map(|it| &history.versions[it as usize]);
                let term = before.state().and_then(|it| it.control).map_or(0, |it| it.term);
                let from_us = history.versions[term as usize].since_us;
                let has_gone = self.histories.get(&holder).is_none_or(|it| {
                    let during =
                        it.acknowledged_before(from_us)..=it.true_at(lapse.acknowledged_us);
                    it.span(during).iter().any(|it| it.state().is_none())
                });
                report.tally("terms of control that ended with a logout", 1);
                if !has_gone {
                    let evidence = || format!("{holder} lost control of {id} at {version} unasked");
                    report.broken(Promise::TwoOwners, lapse.since_us, evidence);
                }
            }
        }
    }

    fn check_stored(&self, report: &Report) {
        for (id, history) in &self.histories {
            let (latest, stored) = (history.latest(), self.stored.get(id));
            let content = &history.versions[latest as usize].content;
            let is_kept = match content {
                Content::Absent => stored.is_none(),
                Content::Live(state) => stored == Some(state),
                Content::Unknown => stored.is_none_or(|it| it.version == latest),
            };
            if !is_kept {
                report.broken(Promise::Lost, self.settled_us, || {
                    format!("version {latest} of {id} is {content:?}, but {stored:?} is stored")
                });
            }
            let regions =
                history.versions.iter().filter_map(|it| it.state()).filter(|it| it.parent == 0);
            let regions: Vec<_> = regions.map(|it| self.world.region_under(it.place)).collect();
            report
                .tally("border crossings", regions.windows(2).filter(|it| it[0] != it[1]).count());
        }
        report.tally("stored objects", self.stored.len());
    }
}

fn gather<'a>(world: World, transcripts: &'a [Transcript<'a>]) -> HashMap<u64, Claims<'a>> {
    let mut all: HashMap<u64, Claims> = HashMap::default();
    for transcript @ Transcript { log, changes, effects, .. } in transcripts {
        for submission in changes.iter().chain(effects) {
            let change = &submission.question;
            let claims = all.entry(change.id).or_default();
            if let Some(version) = submission.version() {
                claims.accepted.push((version, transcript, submission));
            } else if submission.is_doubtful() && change.verb() != Verb::Emit {
                claims.doubtful.push((submission.scheduled_us, change.clone()));
            }
            if change.verb() == Verb::Login && log.ending == Ending::Vanished {
                let expiry = Change::new(Verb::Delete, change.id);
                claims.doubtful.push((submission.scheduled_us + world.grace_us, expiry));
            }
        }
    }
    all
}

/// The scans of the settled world, each with its region.
fn last_scans<'a>(
    transcripts: &'a [Transcript],
    settled_us: u64,
) -> impl Iterator<Item = (u32, &'a Scanned)> {
    let scans = transcripts.iter().flat_map(|it| it.scans.values());
    let last = scans.filter(move |scan| scan.scheduled_us >= settled_us);
    last.filter_map(|scan| {
        Some((scan.question, scan.answer.as_ref().filter(|it| it.refusal == 0)?))
    })
}

fn read_stored(
    record: &Record,
    transcripts: &[Transcript],
    report: &Report,
) -> HashMap<u64, State> {
    let Record { world, settled_us, .. } = *record;
    let mut stored = HashMap::default();
    let mut regions_read = 0;
    for (region, scanned) in last_scans(transcripts, settled_us) {
        regions_read += 1;
        let owned: HashMap<_, _> = scanned.owned.iter().map(|it| (it.id, it.into())).collect();
        for object in &scanned.owned {
            let state = State::from(object);
            let root = Pose::compose(&state, |id| owned.get(&id)).map(|it| it.1);
            let is_misplaced = root.is_none_or(|it| world.region_under(it.place) != region);
            if stored.insert(object.id, state).is_some() || is_misplaced {
                let evidence = || format!("region {region} also, or wrongly, owns {object:?}");
                report.broken(Promise::TwoOwners, settled_us, evidence);
            }
        }
        for object in &scanned.departed {
            let evidence = || format!("region {region} is still handing off {object:?}");
            report.broken(Promise::Unrecovered, settled_us, evidence);
        }
    }
    if regions_read != world.regions() {
        let evidence = || format!("only {regions_read} regions could be read at the end");
        report.broken(Promise::Unrecovered, settled_us, evidence);
    }
    stored
}
