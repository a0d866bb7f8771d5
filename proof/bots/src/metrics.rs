//! What the servers' own metrics say of a run: their loads, mirrors, views and relayed frames.

use std::ops::Range;

use meridian_world::{HashMap, Moment};
use serde::Serialize;

/// How much one server had to do at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LoadSample {
    /// When, on the run's clock.
    pub at_s: f64,
    /// What a step took of the time that it had.
    pub load_percent: u64,
    /// The views that it computed.
    pub views: u64,
    /// The clients that were connected to it.
    pub connections: u64,
}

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
    /// The times that a server was named to help with a crowded region.
    pub helpers_added: u64,
    /// The times that a server became a region's owner.
    pub regions_moved: u64,
}

/// One server's metrics at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reading {
    load_percent: u64,
    views: u64,
    connections: u64,
    mirrored_objects: u64,
    frame_bytes: u64,
    relayed_frame_bytes: u64,
    views_opened: u64,
    views_displaced: u64,
    helpers_added: u64,
    leaderships: u64,
}

/// Each server's reading, if it answered.
pub(crate) type Sample = Vec<Option<Reading>>;

/// All the samples of a run, in order.
pub(crate) struct MetricsLog(pub Vec<(Moment, Sample)>);

impl MetricsLog {
    /// For each server, all its samples in order.
    pub fn loads(&self) -> Vec<Vec<LoadSample>> {
        let of_server = |server: usize| {
            let sample = |(at, sample): &(Moment, Sample)| {
                let Reading { load_percent, views, connections, .. } = (*sample.get(server)?)?;
                Some(LoadSample { at_s: at.0 as f64 / 1e6, load_percent, views, connections })
            };
            self.0.iter().filter_map(sample).collect()
        };
        (0..self.0.last().map_or(0, |(_, sample)| sample.len())).map(of_server).collect()
    }

    /// From the last sample before `span` to the last in it. `None` if no server answered.
    pub fn summary(&self, span: &Range<Moment>) -> Option<Summary> {
        let [from, until] =
            [span.start, span.end].map(|at| self.0.partition_point(|it| it.0 <= at));
        summarize(&self.0[from.saturating_sub(1)..until])
    }
}

impl Reading {
    /// From a page of metrics.
    pub fn parse(page: &str) -> Option<Self> {
        let value = |name: &str| {
            let mut pairs =
                page.lines().filter_map(|it| it.strip_prefix("meridian_")?.split_once(' '));
            pairs.find(|(it, _)| *it == name)?.1.parse().ok()
        };
        Some(Self {
            load_percent: value("load_percent")?,
            views: value("viewers")?,
            connections: value("connections")?,
            mirrored_objects: value("objects_mirrored")?,
            frame_bytes: value("frame_bytes_total")?,
            relayed_frame_bytes: value("relayed_frame_bytes_total")?,
            views_opened: value("views_opened_total")?,
            views_displaced: value("views_displaced_total")?,
            helpers_added: value("helpers_added_total")?,
            leaderships: value(r#"replication_events_total{event="leaderships"}"#)?,
        })
    }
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
        helpers_added: increase(samples, |it| it.helpers_added) as u64,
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
