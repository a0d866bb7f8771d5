//! What the servers' own metrics say of a run: their mirrors, views and relayed frames.

use std::{
    ops::Range,
    thread::{self, JoinHandle},
    time::Duration,
};

use meridian_launcher::LocalCluster;
use meridian_world::{HashMap, Moment};
use serde::Serialize;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// A server that takes longer to answer, such as a paused one, is left out of that sample.
const PATIENCE: Duration = Duration::from_millis(500);

/// The sizes of the servers' mirrors during the timed part, in objects.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MirrorSizes {
    /// The mean over all servers and samples.
    pub mean: f64,
    /// The most that one server had in one sample.
    pub max: u64,
}

/// All the servers' metrics together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Summary {
    pub mirrors: MirrorSizes,
    /// The share of the bytes of frames that went through a second server.
    pub relayed_share: f64,
    pub views_opened: u64,
    pub views_opened_per_s: f64,
    /// Views that changed server though their avatars stayed in one region.
    pub views_displaced: u64,
    /// The times that a server became a region's owner.
    pub regions_moved: u64,
}

/// One server's metrics at one moment.
#[derive(Clone, Copy, Debug, Default)]
struct Reading {
    mirrored_objects: u64,
    frame_bytes: u64,
    relayed_frame_bytes: u64,
    views_opened: u64,
    views_displaced: u64,
    leaderships: u64,
}

/// Each server's reading, if it answered.
type Sample = Vec<Option<Reading>>;

/// Asks the servers on threads of its own, so that a slow answer can't hold up a fault plan.
#[derive(Default)]
pub struct Scraper {
    samples: Vec<(Moment, JoinHandle<Sample>)>,
}

impl Scraper {
    pub fn sample_if_due(&mut self, now: Moment, cluster: &LocalCluster) {
        if self.samples.last().is_some_and(|(last, _)| now < *last + SAMPLE_EVERY) {
            return;
        }
        let admin_urls: Vec<_> = (0..cluster.len()).map(|it| cluster.admin_url(it)).collect();
        let sample = thread::spawn(move || {
            let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(PATIENCE));
            let agent: ureq::Agent = config.build().into();
            admin_urls.iter().map(|url| scrape(&agent, url)).collect()
        });
        self.samples.push((now, sample));
    }

    pub fn finish(self) -> MetricsLog {
        let samples = self.samples.into_iter().filter_map(|(at, it)| Some((at, it.join().ok()?)));
        MetricsLog(samples.collect())
    }
}

/// All the samples of a run, in order.
pub(crate) struct MetricsLog(Vec<(Moment, Sample)>);

impl MetricsLog {
    /// From the last sample before `span` to the last in it. `None` if no server answered.
    pub fn summary(&self, span: &Range<Moment>) -> Option<Summary> {
        let [from, until] =
            [span.start, span.end].map(|at| self.0.partition_point(|it| it.0 <= at));
        summarize(&self.0[from.saturating_sub(1)..until])
    }
}

fn scrape(agent: &ureq::Agent, admin_url: &str) -> Option<Reading> {
    let mut response = agent.get(format!("{admin_url}/metrics")).call().ok()?;
    let page = response.body_mut().read_to_string().ok()?;
    let value = |name: &str| {
        let mut pairs = page.lines().filter_map(|it| it.strip_prefix("meridian_")?.split_once(' '));
        pairs.find(|(it, _)| *it == name)?.1.parse().ok()
    };
    Some(Reading {
        mirrored_objects: value("objects_mirrored")?,
        frame_bytes: value("frame_bytes_total")?,
        relayed_frame_bytes: value("relayed_frame_bytes_total")?,
        views_opened: value("views_opened_total")?,
        views_displaced: value("views_displaced_total")?,
        leaderships: value(r#"replication_events_total{event="leaderships"}"#)?,
    })
}

fn summarize(samples: &[(Moment, Sample)]) -> Option<Summary> {
    let readings = samples.iter().flat_map(|(_, sample)| sample.iter().flatten());
    let sizes: Vec<u64> = readings.map(|it| it.mirrored_objects).collect();
    let max = *sizes.iter().max()?;
    let span = samples.last()?.0 - samples.first()?.0;
    let frame_bytes = increase(samples, |it| it.frame_bytes);
    let views_opened = increase(samples, |it| it.views_opened);
    Some(Summary {
        mirrors: MirrorSizes { mean: sizes.iter().sum::<u64>() as f64 / sizes.len() as f64, max },
        relayed_share: increase(samples, |it| it.relayed_frame_bytes) / frame_bytes.max(1.0),
        views_opened: views_opened as u64,
        views_opened_per_s: views_opened / span.as_secs_f64().max(0.001),
        views_displaced: increase(samples, |it| it.views_displaced) as u64,
        regions_moved: increase(samples, |it| it.leaderships) as u64,
    })
}

/// How much a counter rose on all servers together. One that fell has restarted from zero.
fn increase(samples: &[(Moment, Sample)], counter: fn(&Reading) -> u64) -> f64 {
    let (mut last_counts, mut sum) = (HashMap::default(), 0);
    for (server, reading) in samples.iter().flat_map(|(_, sample)| sample.iter().enumerate()) {
        if let Some(count) = reading.as_ref().map(counter)
            && let Some(last) = last_counts.insert(server, count)
        {
            sum += count.checked_sub(last).unwrap_or(count);
        }
    }
    sum as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_leave_out_the_warm_up_and_carry_on_through_a_restart() {
        let reading = |frame_bytes, relayed_frame_bytes, views_opened| {
            let rest = Reading { mirrored_objects: 7, ..Reading::default() };
            Some(Reading { frame_bytes, relayed_frame_bytes, views_opened, ..rest })
        };
        let summary = summarize(&[
            (Moment(0), vec![reading(900, 800, 50), reading(500, 400, 60)]),
            (Moment(2_000_000), vec![reading(950, 810, 52), None]),
            (Moment(4_000_000), vec![reading(1000, 820, 54), reading(100, 30, 8)]),
        ]);
        let Summary { mirrors, relayed_share, views_opened_per_s, .. } = summary.unwrap();
        assert_eq!(mirrors, MirrorSizes { mean: 7.0, max: 7 });
        assert_eq!((relayed_share, views_opened_per_s), (0.25, 3.0));
    }
}
