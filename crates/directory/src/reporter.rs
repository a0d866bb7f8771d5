//! Writing one process's reports, under a name that another process may want too.
//!
//! Every write is guarded, so a process notices when another has written under its name, and no
//! write that was held up can land on top of a later one. Nobody is turned out by a report that
//! merely lies there: only a rival that keeps reporting is alive.

use std::time::Duration;

use meridian_world::Moment;

use crate::{
    Directory, Error, Report,
    aftermath::Aftermath,
    directory::REPORTS,
    document,
    store::{Commit, Revision},
};

/// A process that hasn't reported for this long has lost its right to the name.
const SILENT_AFTER: Duration = Duration::from_secs(3);
/// A process that wakes has found out within this time which of its regions and peers are gone.
const AWAKE_AFTER: Duration = Duration::from_secs(5);
/// A dead process's last write may still be on its way, so one new report proves nothing.
const SIGNS_OF_LIFE: u32 = 2;

pub(crate) struct Reporter {
    directory: Directory,
    /// The revision of this process's last report, unless something has gone wrong since.
    guard: Option<Revision>,
    /// When the present run of reports began, and when the last of them was written.
    run: Option<(Moment, Moment)>,
    rival: Option<Rival>,
    /// The one that went with that report, and its revision, if this process has ever had one.
    aftermath: Option<(Aftermath, Revision)>,
}

/// What says that a process's folder and address have its name.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Claim {
    /// The directory's ledger does.
    Listed,
    /// The folder's own ledger does, and the directory has none.
    Remembered,
    Unproven,
}

/// What has been seen of another process's reports.
struct Rival {
    revision: Revision,
    changed_at: Moment,
    seen_at: Moment,
    signs_of_life: u32,
}

impl Reporter {
    pub fn new(directory: Directory) -> Self {
        Self { directory, guard: None, run: None, rival: None, aftermath: None }
    }

    /// Writes `report` if the last one still lies there, and says whether it did.
    pub fn renew(&mut self, now: Moment, report: &Report) -> Result<bool, Error> {
        self.guard.take().map_or(Ok(false), |guard| self.write(now, report, guard))
    }

    /// Writes `report` unless another process has a better right to the name, and fails if that one
    /// proves to be alive.
    ///
    /// Peers link only with the true server, so a process that is ready has the better right. One
    /// that may yet become ready waits for that, unless its rival does so first.
    pub fn take_name(&mut self, now: Moment, report: &Report, claim: Claim) -> Result<(), Error> {
        let (found, revision) = self.read(report)?;
        let steady = self.steady_for(now);
        let has_the_right = |other: &Report| match other.folder == report.folder {
            false if claim == Claim::Listed => true,
            // Unless someone has copied the folder, that is this process's dead predecessor.
            true if self.run.is_none() => true,
            _ if report.health.is_ready != other.health.is_ready => report.health.is_ready,
            _ => steady > Duration::from_millis(other.steady_ms),
        };
        if let Some(other) = found.filter(|other| !has_the_right(other)) {
            let must_give_way = other.health.is_ready || claim == Claim::Unproven;
            if !self.is_silent(now, must_give_way.then_some(other), revision)? {
                return Ok(());
            }
        }
        self.write(now, report, revision).map(drop)
    }

    /// Watches the folder that has the name. Returns the revision of its report once that has
    /// stood still for long enough, and fails if it is alive.
    pub fn await_silence(&mut self, now: Moment, own: &Report) -> Result<Option<Revision>, Error> {
        let (found, revision) = self.read(own)?;
        Ok(self.is_silent(now, found, revision)?.then_some(revision))
    }

    /// Fails if the last report under this name came from a later state of this process's folder.
    pub fn check_generation(&mut self, own: &Report) -> Result<(), Error> {
        let (current, _) = self.read(own)?;
        let former = || self.directory.read_former_report(own.name()).transpose();
        let is_later = |last: &Report| {
            last.incarnation != own.incarnation
                && last.folder == own.folder
                && last.generation > own.generation
        };
        match current.map(Ok).or_else(former).transpose()?.filter(is_later) {
            Some(Report { profile, .. }) => {
                Err(Error::OlderCopy { name: profile.name, address: profile.peer_address })
            }
            None => Ok(()),
        }
    }

    /// Any other process's report under this one's name.
    fn read(&mut self, own: &Report) -> Result<(Option<Report>, Revision), Error> {
        // While the directory is down the rival can't report, so that silence counts for nothing.
        let read = self.directory.read_report(&own.profile.name);
        let (found, revision) = read.inspect_err(|_| self.rival = None)?;
        Ok((found.filter(|it| it.incarnation != own.incarnation), revision))
    }

    fn is_silent(
        &mut self,
        now: Moment,
        found: Option<Report>,
        revision: Revision,
    ) -> Result<bool, Error> {
        self.rival.take_if(|rival| now - rival.seen_at >= SILENT_AFTER);
        let first_seen = Rival { revision, changed_at: now, seen_at: now, signs_of_life: 0 };
        let rival = self.rival.get_or_insert(first_seen);
        rival.seen_at = now;
        if rival.revision != revision {
            (rival.revision, rival.changed_at) = (revision, now);
            rival.signs_of_life += u32::from(found.is_some());
        }
        match found.filter(|_| rival.signs_of_life >= SIGNS_OF_LIFE) {
            Some(other) => Err(Error::NameTaken { name: other.profile.name, pid: other.pid }),
            None => Ok(now - rival.changed_at >= SILENT_AFTER),
        }
    }

    /// Whether its reports have had a break that has only just ended, if at all.
    pub fn is_just_back(&self, now: Moment) -> bool {
        let steady = self.steady_for(now);
        now - Moment(0) >= steady + SILENT_AFTER && steady < AWAKE_AFTER
    }

    fn steady_for(&self, now: Moment) -> Duration {
        let unbroken = self.run.filter(|&(_, last)| now - last < SILENT_AFTER);
        unbroken.map_or(Duration::ZERO, |(began, _)| now - began)
    }

    fn write(&mut self, now: Moment, report: &Report, guard: Revision) -> Result<bool, Error> {
        let steady = self.steady_for(now);
        let report = Report { steady_ms: steady.as_millis() as u64, ..report.clone() };
        self.guard = self.commit(report, guard)?;
        if self.guard.is_some() {
            let began = self.run.filter(|_| !steady.is_zero()).map_or(now, |(began, _)| began);
            (self.run, self.rival) = (Some((began, now)), None);
        }
        Ok(self.guard.is_some())
    }

    /// A report is written only while its aftermath lies in the store, so no reader finds it without.
    fn commit(&mut self, mut report: Report, guard: Revision) -> Result<Option<Revision>, Error> {
        let aftermath = Aftermath::take_from(&mut report);
        let name = &report.profile.name;
        let (key, aftermath_key) = (format!("{REPORTS}{name}"), Aftermath::key(name));
        let put = |guards, key, value| {
            self.directory.store.commit(Commit {
                guards,
                key,
                value: Some(value),
                is_durable: false,
            })
        };
        let mut guards = vec![(key.clone(), guard)];
        let aftermath_at = match self.aftermath.take() {
            None if aftermath.is_empty() => None,
            Some((written, revision)) if written == aftermath => Some(revision),
            _ => match put(guards.clone(), aftermath_key.clone(), document::encode(&aftermath))? {
                None => return Ok(None),
                written => written,
            },
        };
        guards.extend(aftermath_at.map(|revision| (aftermath_key, revision)));
        report.has_aftermath = !aftermath.is_empty();
        let written = put(guards, key, document::encode(&report))?;
        self.aftermath = written.and(aftermath_at).map(|revision| (aftermath, revision));
        Ok(written)
    }
}
