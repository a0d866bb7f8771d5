//! What a member knows, and what follows from that alone. Nothing here touches the directory or the disk.

use std::{sync::Arc, time::Duration};

use meridian_placement::{Comparison, ForcedRecovery, History, Map};
use meridian_world::{Moment, RegionId, ServerId};

use crate::{
    Error, Ledger, Phase, Recovery, Report, Stopped, cache::Cache, dispute::Dispute,
    sightings::Sightings,
};

/// A server that hasn't given its health for this long falls silent, and is replaced like a dead one.
const HUNG_AFTER: Duration = Duration::from_secs(10);
/// A directory that has failed for this long is down, and not just changing its leader.
const DOWN_AFTER: Duration = Duration::from_secs(3);

pub(super) struct State {
    pub report: Report,
    /// When the server last gave its health.
    pub examined_at: Option<Moment>,
    pub cache: Option<Cache>,
    pub sightings: Sightings,
    /// Whether it has yet to read the others' sightings, since it started or a drain began.
    pub is_to_inherit: bool,
    pub standing: Standing,
    /// Whether the directory has ever told this process that it has the name.
    pub was_listed: bool,
    /// Whether the server has been given a map.
    pub is_running: bool,
    /// Whether the map has changed since the server last asked.
    pub is_news: bool,
    /// Whether the cache's history has grown, so that the directory may lack some of it.
    pub has_more_history: bool,
    /// Whether the next report should go out at once.
    pub is_urgent: bool,
    /// One that has halted this process, and that the directory has yet to be told of.
    pub dispute: Option<Dispute>,
    pub is_saved: bool,
    pub refusal: Option<Error>,
    pub unreachable_since: Option<Moment>,
    /// Whether the directory has been down since the ledger came.
    pub has_been_down: bool,
}

/// What the directory last said of this server's name.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// It hasn't been reached.
    Unknown,
    /// No server has the name.
    Unlisted,
    /// This folder has it.
    Listed,
    /// Another folder has it.
    Displaced,
}

impl State {
    pub fn new(report: Report, cache: Option<Cache>, sightings: Sightings) -> Self {
        Self {
            report,
            examined_at: None,
            cache,
            sightings,
            is_to_inherit: true,
            standing: Standing::Unknown,
            was_listed: false,
            is_running: false,
            is_news: false,
            has_more_history: false,
            is_urgent: false,
            dispute: None,
            is_saved: true,
            refusal: None,
            unreachable_since: None,
            has_been_down: false,
        }
    }

    pub fn map(&self) -> Option<(ServerId, Arc<Map>)> {
        let Cache { id, mut ledger } = self.cache.clone()?;
        if self.has_been_down {
            // Only the coordinator can note that a server has restarted, and they all may have.
            // One that hasn't is like one that has crashed, which the others notice by themselves.
            for (_, listing) in
                ledger.listings.iter_mut().filter(|it| *it.0 != id || !self.report.is_leaving)
            {
                if listing.phase == Phase::Restarting {
                    listing.phase = Phase::Serving;
                }
            }
        }
        Some((id, Arc::new(ledger.map())))
    }

    pub fn go_without_directory(&mut self) {
        if !std::mem::replace(&mut self.has_been_down, true) {
            self.is_news |= self.is_running || self.standing == Standing::Unknown;
        }
    }

    pub fn current_report(&self, now: Moment) -> Option<Report> {
        let is_hung = self.examined_at.is_some_and(|then| now - then >= HUNG_AFTER);
        (!is_hung || self.report.halted.is_some()).then(|| Report {
            belongs_to: self.cache.as_ref().map(|cache| (cache.ledger.cluster, cache.id)),
            history: self
                .cache
                .as_ref()
                .map(|cache| cache.ledger.history.end())
                .unwrap_or_default(),
            sightings: self.sightings.summary(),
            uptime_ms: (now - Moment(0)).as_millis() as u64,
            ..self.report.clone()
        })
    }

    pub fn has_saved(&self, history: &History) -> bool {
        let has_it = |it: &Cache| history.compare(&it.ledger.history) == Comparison::NothingNew;
        self.is_saved && self.cache.as_ref().is_some_and(has_it)
    }

    /// The recoveries that only `history` has and that this server disproves, with the regions that ran on.
    pub fn disproved_recoveries<'a>(
        &self,
        history: &'a History,
    ) -> Vec<(&'a ForcedRecovery, Vec<RegionId>)> {
        let Some(Cache { ledger, .. }) = &self.cache else { return Vec::new() };
        let unknown = history.recoveries_unknown_to(&ledger.history).iter();
        let with_regions = unknown.map(|it| (it, self.sightings.regions_that_ran_on(it)));
        with_regions.filter(|(_, regions)| !regions.is_empty()).collect()
    }

    pub fn wants_sightings(&self) -> bool {
        self.is_to_inherit && self.was_listed && self.is_saved
    }

    /// Takes in the sightings of the `reports` that know of no recovery which this folder lacks.
    pub fn inherit_sightings(&mut self, reports: Vec<Report>) {
        let (Some(Cache { ledger, .. }), true) = (&self.cache, self.is_saved) else { return };
        let witnesses = reports.into_iter().filter(|report| {
            report.halted.is_none()
                && report.belongs_to.is_some_and(|(cluster, _)| cluster == ledger.cluster)
                && ledger.history.includes(report.history)
        });
        self.sightings.inherit(witnesses.flat_map(|report| report.sightings));
        self.is_to_inherit = false;
    }

    pub fn needs_levelling(&self) -> bool {
        self.has_more_history
            || self.report.halted.is_some()
            || self.standing != Standing::Listed
            || self.cache.as_ref().is_some_and(|cache| self.contradicts_orders(&cache.ledger))
    }

    /// Whether the directory has lost edits that this server has seen.
    pub fn is_ahead_of(&self, theirs: Option<&Ledger>) -> bool {
        self.cache.as_ref().is_some_and(|ours| theirs.is_none_or(|it| ours.ledger.is_ahead_of(it)))
    }

    /// An order to recover rests on the missing servers' being off. So it ends when a server comes
    /// back with its disk, or when the region is found running.
    pub fn contradicts_orders(&self, ledger: &Ledger) -> bool {
        let has_just_come_back = self.standing == Standing::Unknown && self.cache.is_some();
        ledger.recoveries.iter().any(|order| {
            has_just_come_back
                || self.report.health.owned.iter().any(|it| it.region == order.stopped.region)
        })
    }

    pub fn has_due_orders(&self, now: Moment) -> bool {
        self.cache.as_ref().is_some_and(|cache| !self.due_orders(now, &cache.ledger).is_empty())
    }

    /// The operator's orders for this process, and its own for restarts that can lose nothing.
    pub fn due_orders(&self, now: Moment, ledger: &Ledger) -> Vec<Recovery> {
        let Report { incarnation, halted, health, .. } = &self.report;
        let is_current = |stopped: &Stopped| {
            halted.is_none()
                && health.stopped.contains(stopped)
                && stopped.last_recovery >= ledger.history.last_recovery_of(stopped.region)
        };
        let given = ledger
            .recoveries
            .iter()
            .filter(|order| order.incarnation == *incarnation && now < order.lapses_at());
        let harmless = health.stopped.iter().filter(|it| ledger.is_restart_harmless(it));
        let own = harmless.cloned().map(|stopped| Recovery {
            incarnation: *incarnation,
            uptime_ms: 0,
            stopped,
            despite: Vec::new(),
        });
        let mut due =
            Vec::from_iter(given.cloned().chain(own).filter(|it| is_current(&it.stopped)));
        due.sort_by_key(|order| order.stopped.region);
        due.dedup_by_key(|order| order.stopped.region);
        due
    }

    pub fn note_reachability(&mut self, now: Moment, problem: Option<Error>) {
        match (self.unreachable_since, problem) {
            (None, None) => {}
            (None, Some(problem)) => {
                tracing::warn!("{problem}");
                self.unreachable_since = Some(now);
            }
            (Some(since), Some(_)) if now - since >= DOWN_AFTER => self.go_without_directory(),
            (Some(_), Some(_)) => {}
            (Some(_), None) => {
                tracing::info!("the directory answers again");
                self.unreachable_since = None;
            }
        }
    }
}
