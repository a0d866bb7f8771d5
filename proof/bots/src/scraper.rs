//! Reading every server's metrics and trace through a run, from its admin port.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{ErrorKind, Write},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::Duration,
};

use meridian_world::Moment;

use crate::{
    causes::Traces,
    clock::Clock,
    metrics::{MetricsLog, Reading, Sample},
};

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// A server that takes longer to answer, such as a paused one, is left out of that sample.
const PATIENCE: Duration = Duration::from_millis(500);
/// One thread gets through about so many on other machines in the time between two samples.
const SERVERS_A_THREAD: usize = 48;

/// Asks the servers on threads of its own, so that a slow answer can't hold up a fault plan.
pub struct Scraper {
    shared: Arc<Shared>,
    samples: Vec<(Moment, JoinHandle<Sample>)>,
}

struct Shared {
    clock: Clock,
    folder: Option<PathBuf>,
    traces: Mutex<Traces>,
    lives: Mutex<Lives>,
}

/// A server that has answered, and whose port then refuses, has ended.
#[derive(Default)]
struct Lives {
    running: BTreeSet<usize>,
    ends: Vec<(usize, Moment)>,
}

impl Scraper {
    /// With a `folder`, every page of metrics is kept there, in one file for each server.
    pub fn new(clock: Clock, folder: Option<PathBuf>) -> Self {
        Self {
            shared: Arc::new(Shared {
                clock,
                folder,
                traces: Mutex::default(),
                lives: Mutex::default(),
            }),
            samples: Vec::new(),
        }
    }

    pub fn sample_if_due(&mut self, admin_urls: impl FnOnce() -> Vec<String>) {
        let now = self.shared.clock.now();
        if self.samples.last().is_some_and(|(last, _)| now < *last + SAMPLE_EVERY) {
            return;
        }
        let (shared, admin_urls) = (self.shared.clone(), admin_urls());
        let sample = move || {
            let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(PATIENCE));
            let agent: ureq::Agent = config.build().into();
            let get = |url: String| agent.get(url).call()?.body_mut().read_to_string();
            let mut servers = Vec::from_iter(admin_urls.into_iter().enumerate());
            crate::map_on_threads(&mut servers, SERVERS_A_THREAD, |(server, url)| {
                shared.scrape(*server, |path| get(format!("{url}{path}")))
            })
        };
        self.samples.push((now, thread::spawn(sample)));
    }

    /// Each time that a server was found to have ended: which, and when.
    pub fn ends(&self) -> Vec<(usize, Moment)> {
        self.shared.lives.lock().expect("no holder panics").ends.clone()
    }

    pub fn finish(self) -> (MetricsLog, Traces) {
        let samples = self.samples.into_iter().filter_map(|(at, it)| Some((at, it.join().ok()?)));
        let metrics = MetricsLog(samples.collect());
        (metrics, std::mem::take(&mut *self.shared.traces()).finish())
    }
}

impl Shared {
    fn scrape(
        &self,
        server: usize,
        get: impl Fn(&str) -> Result<String, ureq::Error>,
    ) -> Option<Reading> {
        let page = get("/metrics");
        self.note_life(server, page.as_ref().err());
        let page = page.ok()?;
        let (since, asked) = (self.traces().read_up_to(server), self.clock.now());
        if let Ok(text) = get(&format!("/trace?since={}", since.0)) {
            let waited = asked..self.clock.now();
            // An older release has no trace, and a newer one may have another.
            if let Ok(piece) = serde_json::from_str(&text) {
                self.traces().add(server, piece, waited);
            }
        }
        if let Some(path) = self.folder.as_ref().map(|it| it.join(format!("server-{server}.txt"))) {
            let text = format!("# at {:.3} s\n{page}", asked.0 as f64 / 1e6);
            let file = File::options().create(true).append(true).open(&path);
            if let Err(error) = file.and_then(|mut file| file.write_all(text.as_bytes())) {
                tracing::warn!("can't keep metrics in {}: {error}", path.display());
            }
        }
        Reading::parse(&page)
    }

    fn note_life(&self, server: usize, error: Option<&ureq::Error>) {
        let mut lives = self.lives.lock().expect("no holder panics");
        let is_refused =
            matches!(error, Some(ureq::Error::Io(it)) if it.kind() == ErrorKind::ConnectionRefused);
        if error.is_none() {
            lives.running.insert(server);
        } else if is_refused && lives.running.remove(&server) {
            lives.ends.push((server, self.clock.now()));
        }
    }

    fn traces(&self) -> MutexGuard<'_, Traces> {
        self.traces.lock().expect("no holder panics")
    }
}
