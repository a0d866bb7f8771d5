//! What a member knows, and what follows from that alone. Nothing here touches the directory or the disk.

use std::{sync::Arc, time::Duration};

use meridian_placement::{Contact, Halt, Map};
use meridian_world::{Moment, ServerId};

use crate::{
    Error, Health, Ledger, Phase, Recovery, Report, Stopped, cache::Cache, report::HALTED,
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
    pub standing: Standing,
    pub contact: Contact,
    pub life: Life,
    /// Whether the map has changed since the server last asked.
    pub is_news: bool,
    /// Whether the next report should go out at once.
    pub is_urgent: bool,
    pub is_saved: bool,
    /// Whether a server that has moved has seen the reports under its name stand still.
    pub is_old_address_silent: bool,
    pub refusal: Option<Error>,
    pub unreachable_since: Option<Moment>,
    /// Whether the directory has been down since the ledger came.
    pub has_been_down: bool,
}

/// What the server is doing.
#[derive(Clone, PartialEq)]
pub(super) enum Life {
    /// It waits for its first map.
    Starting,
    Running,
    Halted(Halt),
    /// It has halted, but the directory would now let it in. Its report has yet to be withdrawn.
    Cleared(Halt),
    /// That is done, and the process should start afresh.
    Over,
}

/// What the directory last said of this server's name.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// It hasn't been reached.
    Unknown,
    /// It is empty, or has been put back to an earlier identity.
    NoLedger,
    /// No server has the name.
    Unlisted,
    /// This folder has it.
    Listed,
    /// This folder has it, but at another address, where the original of a copy may still run.
    Moved,
    /// Another folder has it.
    Displaced,
}

impl State {
    pub fn new(report: Report) -> Self {
        Self {
            report,
            examined_at: None,
            cache: None,
            standing: Standing::Unknown,
            contact: Contact::Unanswered,
            life: Life::Starting,
            is_news: false,
            is_urgent: false,
            is_saved: true,
            is_old_address_silent: false,
            refusal: None,
            unreachable_since: None,
            has_been_down: false,
        }
    }

    pub fn set_cache(&mut self, cache: Cache) {
        let (seen, now) = (&mut self.report.seen, cache.ledger.progress());
        seen.identity = now.identity;
        seen.next_id = seen.next_id.max(now.next_id);
        seen.revision = seen.revision.max(now.revision);
        self.report.has_seen_world_run |=
            self.cache.is_none() && cache.ledger.is_founder(cache.id, self.report.incarnation);
        self.report.belongs_to = Some((cache.ledger.cluster, cache.id));
        self.cache = Some(cache);
    }

    /// The world may have gone on while this process was away, and the directory been put back since.
    pub fn note_absence(&mut self, is_just_back: bool) {
        let report = &mut self.report;
        report.is_just_back = is_just_back;
        report.has_seen_world_run =
            !is_just_back && (report.has_seen_world_run || report.health.is_ready);
    }

    pub fn set_contact(&mut self, contact: Contact) {
        self.is_news |= std::mem::replace(&mut self.contact, contact) != contact;
    }

    pub fn is_halted(&self) -> bool {
        !matches!(self.life, Life::Starting | Life::Running)
    }

    /// Whether the ledger in its data folder lists it at the address that it has now.
    pub fn is_at_saved_address(&self) -> bool {
        self.cache.as_ref().is_some_and(|Cache { id, ledger }| {
            ledger.listings[id].profile.peer_address == self.report.profile.peer_address
        })
    }

    pub fn map(&self) -> Option<(ServerId, Arc<Map>)> {
        let Cache { id, mut ledger } = self.cache.clone()?;
        if !self.is_at_saved_address() {
            // This may be a copy, whose clients must not be sent to the live servers.
            ledger.forget_client_urls();
        }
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
        Some((id, Arc::new(Map { contact: self.contact, ..ledger.map() })))
    }

    pub fn go_without_directory(&mut self) {
        let may_start = matches!(self.standing, Standing::Unknown | Standing::NoLedger);
        self.is_news |= match self.life {
            Life::Starting => may_start,
            _ => !self.has_been_down,
        };
        self.has_been_down = true;
        if self.contact.was_confirmed() {
            self.set_contact(Contact::Lost);
        } else if self.standing == Standing::NoLedger {
            self.set_contact(Contact::Empty);
        }
    }

    pub fn current_report(&self, now: Moment) -> Option<Report> {
        let uptime_ms = (now - Moment(0)).as_millis() as u64;
        let mut report = Report { uptime_ms, ..self.report.clone() };
        if self.examined_at.is_none() {
            (report.is_starting, report.start_ms) = (true, uptime_ms);
        }
        match &self.life {
            Life::Halted(why) | Life::Cleared(why) => {
                report.profile.name.push_str(HALTED);
                Some(Report { halted: Some(why.to_string()), health: Health::default(), ..report })
            }
            Life::Over => None,
            _ if self.examined_at.is_some_and(|then| now - then >= HUNG_AFTER) => None,
            Life::Starting | Life::Running => Some(report),
        }
    }

    pub fn needs_ledger(&self) -> bool {
        self.is_halted()
            || (self.standing, self.contact) != (Standing::Listed, Contact::Confirmed)
            || self.cache.as_ref().is_some_and(|cache| self.contradicts_orders(&cache.ledger))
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
        let Report { incarnation, health, .. } = &self.report;
        let is_current = |stopped: &Stopped| {
            !self.is_halted()
                && stopped.last_recovery >= ledger.history.last_recovery_of(stopped.region)
        };
        let given = ledger
            .recoveries
            .iter()
            .filter(|order| order.incarnation == *incarnation && now < order.lapses_at())
            .filter_map(|order| order.completed_from(&health.stopped));
        let harmless =
            health.stopped.iter().filter(|it| ledger.unused_recoveries.allow_restart(it));
        let own = harmless.map(|stopped| Recovery::new(*incarnation, 0, stopped));
        let mut due = Vec::from_iter(given.chain(own).filter(|it| is_current(&it.stopped)));
        due.sort_by_key(|order| order.stopped.region);
        due.dedup_by_key(|order| order.stopped.region);
        due
    }

    pub fn is_directory_down(&self, now: Moment) -> bool {
        self.unreachable_since.is_some_and(|since| now - since >= DOWN_AFTER)
            || self.standing == Standing::NoLedger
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
