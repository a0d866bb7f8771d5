//! What the bots cost, and whether they kept up.

use hdrhistogram::Histogram;
use meridian_checker::Percentiles;
use serde::Serialize;

use super::Observed;
use crate::{link::Totals, worker::MAX_UNREAD};

/// A run says nothing about the servers if over one change in a hundred left later than this.
const MAX_LATENESS_MS: f64 = 20.0;
/// Nor if any one worker was behind with its reading for more than this share of the timed part.
const MAX_SHARE_BEHIND: f64 = 0.01;

/// A run's figures that are about its workers.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the names are the keys of the JSON, which has its own document")]
pub struct BotFigures {
    pub bot_cores: f64,
    pub bot_lateness_ms: Percentiles,
    pub bot_unread_ms_max: f64,
    pub bot_share_behind: f64,
    pub lost_workers: Vec<String>,
}

impl BotFigures {
    /// Of the workers that `count`.
    pub(super) fn new(observed: &Observed, count: impl Fn(&Totals) -> bool) -> Self {
        let totals = Vec::from_iter(observed.totals.iter().filter(|it| count(it)));
        let timed_s = observed.timed_s();
        let backlogs = || totals.iter().map(|worker| worker.backlog);
        let longest_wait = backlogs().map(|it| it.longest_wait).max().unwrap_or_default();
        let time_behind = backlogs().map(|it| it.time_behind).max().unwrap_or_default();
        Self {
            bot_cores: totals.iter().map(|it| it.cpu.as_secs_f64()).sum::<f64>() / timed_s,
            bot_lateness_ms: lateness(&totals),
            bot_unread_ms_max: longest_wait.as_secs_f64() * 1000.0,
            bot_share_behind: time_behind.as_secs_f64() / timed_s,
            lost_workers: totals.iter().filter_map(|worker| worker.loss.clone()).collect(),
        }
    }

    /// Each reason why the run is invalid.
    pub(super) fn flaws(&self) -> impl Iterator<Item = String> + use<> {
        let late = (self.bot_lateness_ms.p99 > MAX_LATENESS_MS).then(|| {
            format!(
                "the bots fell behind their schedule (p99 {:.0} ms, limit {MAX_LATENESS_MS})",
                self.bot_lateness_ms.p99
            )
        });
        let behind = (self.bot_share_behind > MAX_SHARE_BEHIND).then(|| {
            format!(
                "a worker left the servers' messages unread for over {} ms during {:.1}% of the \
                 timed part (limit {}%), and for up to {:.0} ms",
                MAX_UNREAD.as_millis(),
                self.bot_share_behind * 100.0,
                MAX_SHARE_BEHIND * 100.0,
                self.bot_unread_ms_max,
            )
        });
        let lost = self.lost_workers.first().map(|first| {
            format!(
                "{} workers were lost ({first}), and without their logs their objects look like \
                 replayed and wrong_state",
                self.lost_workers.len()
            )
        });
        let slow = late.into_iter().chain(behind);
        lost.into_iter().chain(slow.map(|flaw| flaw + "; lighten the load, or add --workers"))
    }
}

fn lateness(totals: &[&Totals]) -> Percentiles {
    let mut all = Histogram::<u64>::new(2).expect("two digits is a legal precision");
    for &(lateness_us, count) in totals.iter().flat_map(|worker| &worker.lateness_us) {
        // The histogram grows to take any value.
        _ = all.record_n(lateness_us, count);
    }
    Percentiles::of(&all, 1000.0)
}
