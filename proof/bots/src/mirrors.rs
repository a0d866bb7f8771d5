//! How many objects the servers mirror, by their own metrics.

use std::{
    thread::{self, JoinHandle},
    time::Duration,
};

use meridian_launcher::LocalCluster;
use meridian_world::Moment;
use serde::Serialize;

const METRIC: &str = "meridian_objects_mirrored ";
const SAMPLE_EVERY: Duration = Duration::from_secs(2);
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

/// Asks the servers on threads of its own, so that a slow answer can't hold up a fault plan.
#[derive(Default)]
pub struct MirrorMeter {
    samples: Vec<JoinHandle<Vec<u64>>>,
    next_sample: Moment,
}

impl MirrorMeter {
    pub fn sample_if_due(&mut self, now: Moment, cluster: &LocalCluster) {
        if now < self.next_sample {
            return;
        }
        self.next_sample = now + SAMPLE_EVERY;
        let admin_urls: Vec<_> = (0..cluster.len()).map(|it| cluster.admin_url(it)).collect();
        self.samples.push(thread::spawn(move || {
            let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(PATIENCE));
            let agent: ureq::Agent = config.build().into();
            admin_urls.iter().filter_map(|url| mirrored_objects(&agent, url)).collect()
        }));
    }

    /// `None` if no server ever answered.
    pub fn finish(self) -> Option<MirrorSizes> {
        let sizes: Vec<u64> =
            self.samples.into_iter().filter_map(|it| it.join().ok()).flatten().collect();
        let max = *sizes.iter().max()?;
        Some(MirrorSizes { mean: sizes.iter().sum::<u64>() as f64 / sizes.len() as f64, max })
    }
}

fn mirrored_objects(agent: &ureq::Agent, admin_url: &str) -> Option<u64> {
    let mut response = agent.get(format!("{admin_url}/metrics")).call().ok()?;
    let metrics = response.body_mut().read_to_string().ok()?;
    let count = metrics.lines().find_map(|line| line.strip_prefix(METRIC))?;
    count.parse::<f64>().ok().map(|count| count as u64)
}
