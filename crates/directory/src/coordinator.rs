//! Turns the servers' reports into edits of the ledger. It has no clock and does no I/O.

mod balance;
mod restarts;
#[cfg(test)]
pub(crate) mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use balance::Balance;
use meridian_placement::Servers;
use meridian_world::{Moment, RegionId, ServerId};
pub(crate) use restarts::Restarts;

use crate::{Ledger, Listing, Phase, Report, store::Revision};

/// A server that has reported this lately is alive.
const ALIVE_WITHIN: Duration = Duration::from_secs(4);
/// Long enough for a restart, and short enough to have three copies again within a minute.
const LOST_AFTER: Duration = Duration::from_secs(30);
/// A server that isn't ready by now is probably waiting for a stopped region, as are all others.
const READY_WITHIN_MS: u64 = 15_000;

/// What one coordinator has learned during its time in office.
#[derive(Default)]
pub(crate) struct Coordinator {
    reviewed_at: Option<Moment>,
    pulses: BTreeMap<String, Pulse>,
    inherited: Silences,
    restarts: Restarts,
    balance: Balance,
}

/// When a server's report last changed.
struct Pulse {
    revision: Revision,
    since: Moment,
    /// How long earlier coordinators saw it stand still.
    before: Duration,
    /// False for a report that may be of any age: it was there at the first review, or has come
    /// with a backup of the directory.
    has_beaten: bool,
}

impl Pulse {
    fn silence(&self, now: Moment) -> Duration {
        self.before + (now - self.since)
    }
}

/// What is known in one review.
struct Survey<'a> {
    alive: BTreeMap<&'a str, &'a Report>,
    /// For each region, who votes in it, if a live server owns it.
    voters: Vec<Option<&'a Servers>>,
}

/// For each server that isn't alive, its report's revision and how long that has stood still.
pub(crate) type Silences = BTreeMap<String, (Revision, Duration)>;

impl Coordinator {
    /// Goes on from a predecessor's count, or a rolling restart could put a rebuild off for ever.
    pub fn succeeding(inherited: Silences, restarts: Restarts) -> Self {
        Self { inherited, restarts, ..Self::default() }
    }

    /// What else a successor should know.
    pub fn restarts(&self) -> Restarts {
        self.restarts.clone()
    }

    /// What a successor should know.
    pub fn silences(&self) -> Silences {
        let Some(now) = self.reviewed_at else { return self.inherited.clone() };
        let all =
            self.pulses.iter().map(|(name, it)| (name.clone(), (it.revision, it.silence(now))));
        all.filter(|(_, (_, silence))| *silence >= ALIVE_WITHIN).collect()
    }

    /// The next ledger, if there is any reason for one.
    pub fn review(
        &mut self,
        now: Moment,
        ledger: &Ledger,
        reports: &[(Report, Revision)],
    ) -> Option<Ledger> {
        let is_sign_of_life = |report: &Report| report.halted.is_none() && ledger.believes(report);
        let reports = &Vec::from_iter(reports.iter().filter(|(report, _)| is_sign_of_life(report)));
        let elapsed = self.reviewed_at.map(|last| now - last).filter(|it| *it < ALIVE_WITHIN);
        self.take_pulses(now, ledger, reports);
        let survey = self.survey(now, ledger, reports);
        self.restarts.review(elapsed.unwrap_or_default(), ledger, &survey.alive);
        self.balance.measure(ledger, survey.alive.values().flat_map(|report| &report.health.owned));

        let mut next = ledger.clone();
        Self::admit(&mut next, &survey);
        self.advance_phases(now, &mut next, &survey);
        if next.is_plan_outdated() {
            next.replan(&self.balance.loads());
        }
        next.count_copies(&survey.voters);
        self.forget_drained(now, &mut next, &survey);
        let is_calm = next == *ledger && survey.is_settled(ledger);
        if is_calm {
            next.share_followers();
        }
        self.balance.review(now, &mut next, is_calm);
        (next != *ledger).then(|| {
            next.revision += 1;
            next
        })
    }

    /// Reports that neither a listing nor a live process stands behind.
    pub fn litter(&self, now: Moment, ledger: &Ledger) -> Vec<(&str, Revision)> {
        let is_litter =
            |name: &str| self.silence(now, name) >= LOST_AFTER && ledger.id_of(name).is_none();
        let pulses = self.pulses.iter().map(|(name, pulse)| (name.as_str(), pulse.revision));
        pulses.filter(|(name, _)| is_litter(name)).collect()
    }

    fn take_pulses(&mut self, now: Moment, ledger: &Ledger, reports: &[&(Report, Revision)]) {
        // While the directory was down no server could report, so that silence counts for nothing.
        let is_unbroken = self.reviewed_at.is_some_and(|last| now - last < ALIVE_WITHIN);
        self.reviewed_at = Some(now);
        let mut revisions: BTreeMap<_, _> = ledger
            .listings
            .values()
            .map(|listing| (&listing.profile.name, Revision::ABSENT))
            .collect();
        revisions
            .extend(reports.iter().map(|(report, revision)| (&report.profile.name, *revision)));
        let mut old = std::mem::take(&mut self.pulses);
        for (name, revision) in revisions {
            let inherited = self.inherited.remove(name).filter(|(old, _)| *old == revision);
            let before = inherited.map_or(Duration::ZERO, |(_, silence)| silence);
            let last = old.remove(name);
            let is_put_back = last.as_ref().is_some_and(|last| revision.0 < last.revision.0);
            let unchanged = last.filter(|last| is_unbroken && last.revision == revision);
            let pulse = unchanged.unwrap_or(Pulse {
                revision,
                since: now,
                before,
                has_beaten: is_unbroken && !is_put_back,
            });
            self.pulses.insert(name.clone(), pulse);
        }
    }

    fn silence(&self, now: Moment, name: &str) -> Duration {
        self.pulses.get(name).map_or(Duration::ZERO, |pulse| pulse.silence(now))
    }

    fn survey<'a>(
        &self,
        now: Moment,
        ledger: &Ledger,
        reports: &[&'a (Report, Revision)],
    ) -> Survey<'a> {
        let mut survey = Survey { alive: BTreeMap::new(), voters: vec![None; ledger.plan().len()] };
        for (report, _) in reports {
            let name = report.profile.name.as_str();
            if self.pulses[name].has_beaten && self.silence(now, name) < ALIVE_WITHIN {
                survey.alive.insert(name, report);
                for owned in &report.health.owned {
                    if let Some(voters) = survey.voters.get_mut(owned.region.index()) {
                        *voters = Some(&owned.voters);
                    }
                }
            }
        }
        survey
    }

    /// Takes in what listed servers say of themselves, and lists the others.
    fn admit(ledger: &mut Ledger, survey: &Survey) {
        if let Some(moved) = survey.moved_without_majority(ledger) {
            ledger.part_from_original(moved.incarnation);
        }
        let mut unlisted = Vec::new();
        for (name, report) in &survey.alive {
            ledger.skip_to(report.seen);
            let Some(id) = ledger.id_of(name) else {
                unlisted.push(report);
                continue;
            };
            ledger.listings.entry(id).and_modify(|it| it.profile.clone_from(&report.profile));
            ledger.tenures.entry(id).and_modify(|it| it.handle_health(&report.health));
            for owned in &report.health.owned {
                ledger.history.add_lineage(owned.region, owned.last_recovery);
            }
            ledger.given_up.remove(&id);
            ledger.unheard.remove(&id);
        }
        let is_running = |it: RegionId| survey.voters.get(it.index()).is_some_and(Option::is_some);
        ledger.unused_recoveries.strike_regions(is_running);
        // Where every region runs, the servers that are silent can't have had a cluster of their own.
        if survey.all_regions_run() {
            ledger.history.note_all_lineages();
            ledger.unheard.clear();
        }
        let is_current = survey.all_regions_run()
            || (ledger.is_vouched_for(|name| survey.alive.contains_key(name))
                && ledger.unheard.is_subset(&ledger.given_up));
        for report in unlisted {
            match report.belongs_to {
                // The directory has lost its listing, and it may hold any region's best copy.
                Some(_) => _ = ledger.admit(report, Phase::Serving),
                None if is_current => _ = ledger.admit(report, Phase::Joining),
                None => {}
            }
        }
    }

    fn advance_phases(&self, now: Moment, ledger: &mut Ledger, survey: &Survey) {
        let listings = || ledger.listings.values();
        // Servers that start together get their shares in one plan.
        let awaits_others = listings()
            .filter(|listing| listing.phase == Phase::Joining)
            .filter_map(|listing| survey.alive.get(listing.profile.name.as_str()))
            .any(|report| !report.health.is_ready && !is_overdue(report));
        // When most are silent, the likelier fault is the way to the directory.
        let silent = listings()
            .filter(|listing| listing.phase == Phase::Serving)
            .filter(|listing| !survey.alive.contains_key(listing.profile.name.as_str()));
        let heard = survey.alive.keys().filter(|name| ledger.id_of(name).is_some());
        let trusts_silence = silent.count() < heard.count();

        for listing in ledger.listings.values_mut() {
            let name = listing.profile.name.as_str();
            listing.phase = match (listing.phase, survey.alive.get(name)) {
                (Phase::Draining, _) => Phase::Draining,
                _ if trusts_silence && self.restarts.is_failing(name) => Phase::Lost,
                (_, None) if trusts_silence && self.silence(now, name) >= LOST_AFTER => Phase::Lost,
                (Phase::Serving, Some(report)) if report.is_leaving => Phase::Restarting,
                (phase, Some(report)) if report.is_leaving => phase,
                (Phase::Lost, Some(_)) if self.restarts.is_failing(name) => Phase::Lost,
                (Phase::Lost, Some(_)) => Phase::Joining,
                (_, Some(report)) if is_overdue(report) => Phase::Serving,
                (Phase::Joining, Some(_)) if !awaits_others => Phase::Serving,
                (Phase::Restarting, Some(report)) if report.health.is_ready => Phase::Serving,
                (phase, _) => phase,
            };
        }
    }

    /// A server's address is kept for as long as any region might need its vote.
    fn forget_drained(&self, now: Moment, ledger: &mut Ledger, survey: &Survey) {
        let is_needed = |id: &ServerId| {
            ledger.plan().iter().any(|servers| servers.contains(id))
                || survey.voters.iter().any(|voters| voters.is_none_or(|known| known.contains(id)))
        };
        let gone: Vec<ServerId> = (ledger.listings.iter())
            .filter(|(_, listing)| listing.phase == Phase::Draining)
            .filter(|(id, listing)| {
                self.silence(now, &listing.profile.name) >= LOST_AFTER && !is_needed(id)
            })
            .map(|(&id, _)| id)
            .collect();
        gone.into_iter().for_each(|id| ledger.forget(id));
    }
}

fn is_overdue(report: &Report) -> bool {
    report.uptime_ms >= READY_WITHIN_MS
}

impl Survey<'_> {
    fn all_regions_run(&self) -> bool {
        self.voters.iter().all(Option::is_some)
    }

    /// A server at a new address, unless most are still at theirs. The whole cluster has then moved,
    /// or this is a copy of its directory, and the original may still run.
    fn moved_without_majority(&self, ledger: &Ledger) -> Option<&Report> {
        let (mut moved, mut stayed) = (None, BTreeSet::new());
        for Listing { profile, .. } in ledger.listings.values() {
            match self.alive.get(profile.name.as_str()) {
                Some(it) if it.profile.peer_address != profile.peer_address => moved = Some(*it),
                Some(_) => _ = stayed.insert(profile.name.as_str()),
                None => {}
            }
        }
        moved.filter(|_| !ledger.is_vouched_for(|name| stayed.contains(name)))
    }

    /// Whether every region's copies are where the plan wants them, on servers that run.
    fn is_settled(&self, ledger: &Ledger) -> bool {
        let is_at_work = |id: &ServerId| {
            let listing = &ledger.listings[id];
            listing.phase == Phase::Serving
                && self.alive.contains_key(listing.profile.name.as_str())
        };
        ledger.plan().iter().zip(&self.voters).all(|(planned, voters)| {
            voters.is_some_and(|voters| {
                planned.iter().all(|id| voters.contains(id) && is_at_work(id))
            })
        })
    }
}
