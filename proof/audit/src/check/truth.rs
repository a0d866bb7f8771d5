//! The truth about every id, and the stored world beside it.

use foldhash::HashMap;
use rayon::prelude::*;

use super::history::{Claims, Content, History, RETRY_LIMIT_US};
use super::report::{Promise, Report};
use super::sieve::Sieve;
use super::transcript::Transcript;
use crate::record::{Ending, Record};
use crate::wire::{Change, change::Verb};
use crate::world::{State, World};

pub(super) struct Truth {
    pub world: World,
    pub histories: HashMap<u64, History>,
    pub sieve: Sieve,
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
        let truth =
            Self { world, sieve: Sieve::new(record, &histories), histories, stored, settled_us };
        truth.check_stored(report);
        truth
    }

    /// Checks a state that a client was given.
    pub fn verify(&self, id: u64, state: &State, at_us: u64, report: &Report) {
        match self.histories.get(&id) {
            Some(history) => history.verify(state, at_us, report),
            None => report.broken(Promise::WrongState, at_us, || format!("nobody created {id}")),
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
            let regions = history.versions.iter().filter_map(|it| it.state());
            let regions: Vec<_> = regions.map(|it| self.world.region_under(it.place)).collect();
            report
                .tally("border crossings", regions.windows(2).filter(|it| it[0] != it[1]).count());
        }
        report.tally("stored objects", self.stored.len());
    }
}

fn gather<'a>(world: World, transcripts: &'a [Transcript]) -> HashMap<u64, Claims<'a>> {
    let mut all: HashMap<u64, Claims> = HashMap::default();
    for Transcript { session, log, changes, .. } in transcripts {
        for submission in changes {
            let change = &submission.question;
            let claims = all.entry(change.id).or_default();
            if let Some(version) = submission.version() {
                claims.accepted.push((version, *session, change.id == log.avatar, submission));
            } else if submission.is_doubtful() {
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

fn read_stored(
    record: &Record,
    transcripts: &[Transcript],
    report: &Report,
) -> HashMap<u64, State> {
    let Record { world, settled_us, .. } = *record;
    let mut stored = HashMap::default();
    let mut regions_read = 0;
    let scans = transcripts.iter().flat_map(|it| it.scans.values());
    for scan in scans.filter(|scan| scan.scheduled_us >= settled_us) {
        let Some(scanned) = scan.answer.as_ref().filter(|it| it.refusal == 0) else { continue };
        regions_read += 1;
        for object in &scanned.owned {
            let state = State::from(object);
            let is_misplaced = world.region_under(state.place) != scan.question;
            if stored.insert(object.id, state).is_some() || is_misplaced {
                let evidence =
                    || format!("region {} also, or wrongly, owns {object:?}", scan.question);
                report.broken(Promise::TwoOwners, settled_us, evidence);
            }
        }
        for object in &scanned.departed {
            let evidence = || format!("region {} is still handing off {object:?}", scan.question);
            report.broken(Promise::Unrecovered, settled_us, evidence);
        }
    }
    if regions_read != world.regions() {
        let evidence = || format!("only {regions_read} regions could be read at the end");
        report.broken(Promise::Unrecovered, settled_us, evidence);
    }
    stored
}
