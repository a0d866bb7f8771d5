//! Turns the servers' reports into edits of the ledger. It has no clock and does no I/O.

mod balance;
mod newcomers;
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

use crate::{Ledger, Listing, Phase, Report, reach::Reach, store::Revision};

/// A server that has reported this lately is alive.
const ALIVE_WITHIN: Duration = Duration::from_secs(4);
/// Long enough for a restart, and short enough to have three copies again within a minute.
const LOST_AFTER: Duration = Duration::from_secs(30);
/// A server that has been at work for this long has had time to become ready.
const READY_WITHIN_MS: u64 = 15_000;

/// What one coordinator has learned during its time in office.
#[derive(Default)]
pub(crate) struct Coordinator {
    reviewed_at: Option<Moment>,
    pulses: BTreeMap<String, Pulse>,
    inherited: Silences,
    restarts: Restarts,
    balance: Balance,
    /// The servers that running regions have been done with, since the directory last started. The ledger's own word
    /// for that may be from a backup, and the drain may have been taken back since.
    pub surely_drained: BTreeSet<ServerId>,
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
    /// Whether any server that takes its share is ready. None is while a region has stopped.
    is_any_ready: bool,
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
        self.restarts.review(elapsed.unwrap_or_default(), ledger, &survey);
        self.excuse_absences_if_most_are_absent(now, ledger, &survey);
        self.balance.measure(ledger, survey.alive.values().flat_map(|report| &report.health.owned));

        let mut next = ledger.clone();
        Self::admit(&mut next, &survey);
        self.advance_phases(now, &mut next, &survey);
        if next.is_plan_outdated() {
            next.replan(&self.balance.loads());
        }
        next.count_copies(&survey.voters);
        self.release_newcomers(now, &mut next, &survey);
        Self::note_empty(&mut next, &survey);
        if survey.all_regions_run() {
            let is_draining =
                |id: &ServerId| next.listings.get(id).is_some_and(|it| it.phase == Phase::Draining);
            self.surely_drained = next.empty.iter().copied().filter(is_draining).collect();
        }
        self.forget_drained(now, &mut next, &survey);
        let is_calm = next == *ledger && survey.is_settled(ledger);
        if is_calm {
            next.share_followers();
        }
        let report_of = |id| survey.alive.get(ledger.listings.get(&id)?.profile.name.as_str());
        let seats = |id| report_of(id).map_or(0, |report| report.health.seats);
        self.balance.review(now, &mut next, is_calm, seats);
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
        let voters = vec![None; ledger.plan().len()];
        let mut survey = Survey { alive: BTreeMap::new(), voters, is_any_ready: false };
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
        let is_any_ready = survey
            .at_work(ledger)
            .any(|(_, phase, it)| phase == Phase::Serving && it.health.is_ready);
        Survey { is_any_ready, ..survey }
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
            ledger.listings.entry(id).and_modify(|it| it.take_profile(&report.profile));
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
        let is_current = survey.knows_every_id(ledger);
        for report in unlisted {
            match report.belongs_to {
                // The directory has lost its listing, and it may hold any region's best copy.
                Some(_) => _ = ledger.admit(report, Phase::Serving),
                None if is_current => {
                    let id = ledger.admit(report, Phase::Joining);
                    ledger.empty.insert(id);
                    ledger.newcomers.insert(id);
                }
                None => {}
            }
        }
        ledger.group_by_machine(survey.alive.values().map(|report| &report.profile));
    }

    /// When most are absent, the likelier fault is the way to the directory, or a power cut. So each
    /// server has its full time to return once most are back.
    fn excuse_absences_if_most_are_absent(
        &mut self,
        now: Moment,
        ledger: &Ledger,
        survey: &Survey,
    ) {
        // A new coordinator has yet to see the others' reports change.
        let may_be_at_work = |name: &str| match survey.alive.get(name) {
            Some(report) => !report.is_starting,
            None => self.silence(now, name) < ALIVE_WITHIN,
        };
        if are_most(ledger, may_be_at_work) {
            return;
        }
        self.restarts = Restarts::default();
        for listing in ledger.listings.values().filter(|it| it.phase != Phase::Draining) {
            if let Some(pulse) = self.pulses.get_mut(&listing.profile.name) {
                (pulse.before, pulse.since) = (pulse.silence(now).min(ALIVE_WITHIN), now);
            }
        }
    }

    fn advance_phases(&self, now: Moment, ledger: &mut Ledger, survey: &Survey) {
        // Servers that start together get their shares in one plan.
        let awaits_others = (ledger.listings.values())
            .filter(|listing| listing.phase == Phase::Joining)
            .filter_map(|listing| survey.alive.get(listing.profile.name.as_str()))
            .any(|report| !report.health.is_ready && report.uptime_ms < READY_WITHIN_MS);
        let trusts_silence =
            are_most(ledger, |name| survey.alive.get(name).is_some_and(|it| !it.is_starting));
        let workers = survey.at_work(ledger).filter(|(_, phase, _)| phase.keeps_copies());
        let reach = Reach::among(workers.map(|(id, _, report)| (id, &report.health)));
        let is_fit = |report: &Report| {
            survey.is_as_ready_as_any(report) && reach.missed_by(&report.health).is_empty()
        };

        let put_off =
            if trusts_silence { survey.newcomers_to_put_off(ledger) } else { BTreeSet::new() };
        for (id, listing) in &mut ledger.listings {
            let name = listing.profile.name.as_str();
            // Only once the recovery is over, since a new plan would void its other orders.
            let is_given_up = ledger.given_up.contains(id) && survey.all_regions_run();
            listing.phase = match (listing.phase, survey.alive.get(name)) {
                (Phase::Draining, _) => Phase::Draining,
                _ if trusts_silence && self.restarts.is_failing(name) => Phase::Lost,
                (_, None) if trusts_silence && self.silence(now, name) >= LOST_AFTER => Phase::Lost,
                (_, None) if is_given_up && self.silence(now, name) >= ALIVE_WITHIN => Phase::Lost,
                (Phase::Serving, Some(report)) if report.is_leaving => Phase::Restarting,
                (phase, Some(report)) if report.is_leaving => phase,
                (Phase::Lost, Some(_)) if self.restarts.is_failing(name) => Phase::Lost,
                (Phase::Lost, Some(_)) => Phase::Joining,
                (Phase::Joining, _) if put_off.contains(id) => Phase::Joining,
                (Phase::Joining, Some(report)) if !awaits_others && is_fit(report) => {
                    Phase::Serving
                }
                (Phase::Restarting, Some(it)) if it.health.is_ready || is_fit(it) => Phase::Serving,
                (phase, _) => phase,
            };
        }
    }

    /// Only regions that run can show that they are done with a server, so the ledger remembers it.
    fn note_empty(ledger: &mut Ledger, survey: &Survey) {
        let copies = ledger.plan().iter().chain(survey.voters.iter().flatten().copied());
        let mut needed = BTreeSet::from_iter(copies.flatten().copied());
        needed.extend(ledger.available().map(|(id, _)| id));
        needed
            .extend(survey.at_work(ledger).filter(|(.., it)| it.health.copies > 0).map(|it| it.0));
        if survey.all_regions_run() {
            let draining = ledger.listings.iter().filter(|(_, it)| it.phase == Phase::Draining);
            ledger.empty.extend(draining.map(|(id, _)| *id));
        }
        ledger.empty.retain(|id| !needed.contains(id));
    }

    /// A server's address is kept for as long as any region might need its vote. A region that must
    /// hear from every server can't restart until a drained one is forgotten, and so cuts the wait short.
    fn forget_drained(&self, now: Moment, ledger: &mut Ledger, survey: &Survey) {
        let stopped = || survey.alive.values().flat_map(|report| &report.health.stopped);
        let is_gone = |id: &ServerId| {
            let is_awaited = stopped().any(|region| region.missing.contains(id));
            let patience = if is_awaited { ALIVE_WITHIN } else { LOST_AFTER };
            // A restored ledger may not know that the drain was taken back.
            !ledger.unheard.contains(id)
                && ledger.listings.get(id).is_some_and(|it| {
                    it.phase == Phase::Draining && self.silence(now, &it.profile.name) >= patience
                })
        };
        let gone = Vec::from_iter(
            ledger.empty.intersection(&self.surely_drained).copied().filter(is_gone),
        );
        gone.into_iter().for_each(|id| ledger.forget(id));
    }
}

/// Whether the servers that are `at_work` outnumber those that keep copies and are not.
fn are_most(ledger: &Ledger, at_work: impl Fn(&str) -> bool) -> bool {
    let (present, absent): (Vec<_>, Vec<_>) =
        ledger.listings.iter().partition(|(_, listing)| at_work(&listing.profile.name));
    let missed =
        absent.iter().filter(|(id, it)| it.phase.keeps_copies() && !ledger.given_up.contains(id));
    missed.count() < present.len()
}

fn has_stayed_up(report: &Report) -> bool {
    report.uptime_ms.saturating_sub(report.start_ms) >= READY_WITHIN_MS
}

impl<'a> Survey<'a> {
    fn all_regions_run(&self) -> bool {
        self.voters.iter().all(Option::is_some)
    }

    /// The listed servers that are alive, and have got past their start.
    fn at_work(&self, ledger: &Ledger) -> impl Iterator<Item = (ServerId, Phase, &'a Report)> {
        ledger.listings.iter().filter_map(|(id, listing)| {
            let report = *self.alive.get(listing.profile.name.as_str())?;
            (!report.is_starting).then_some((*id, listing.phase, report))
        })
    }

    /// Whether a server is ready, or only waits for whatever all the others do.
    fn is_as_ready_as_any(&self, report: &Report) -> bool {
        report.health.is_ready || (!self.is_any_ready && has_stayed_up(report))
    }

    /// Whether a newcomer's id is sure to be free. After a power cut the ledger may be an old one,
    /// and most of its servers may have left long ago. Then only a silent one knows who came later.
    fn knows_every_id(&self, ledger: &Ledger) -> bool {
        let has_seen_world_run =
            |name: &str| self.alive.get(name).is_some_and(|it| it.has_seen_world_run);
        let is_vouched_for = ledger.is_vouched_for(has_seen_world_run)
            || ledger.are_all_heard(|name| self.alive.contains_key(name));
        let is_outdated = |it: &&Report| it.is_just_back && !it.health.owned.is_empty();
        let all_run = self.all_regions_run() && !self.alive.values().any(is_outdated);
        all_run || (is_vouched_for && ledger.unheard.is_subset(&ledger.given_up))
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
