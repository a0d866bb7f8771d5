//! The servers that a client knows of, and which of them to try next.

use std::time::Duration;

use meridian_world::Moment;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};

/// A server that failed is left alone this long, doubled for each further failure in a row.
const FIRST_REST: Duration = Duration::from_millis(100);
/// Short, so that a cluster that comes back has its clients back within a second.
const LONGEST_REST: Duration = Duration::from_millis(600);
/// The most servers that are remembered from a notice, and the most failures.
const MAX_REMEMBERED: usize = 64;

/// Addresses, and what went wrong with them lately.
#[derive(Debug)]
pub(crate) struct Roster {
    configured: Vec<String>,
    learned: Vec<String>,
    /// Those of the configured whose certificates are not trusted.
    untrusted: Vec<String>,
    /// Oldest first.
    failures: Vec<Failure>,
    random: SmallRng,
}

#[derive(Debug)]
struct Failure {
    url: String,
    at: Moment,
    rests_until: Moment,
    in_a_row: u32,
}

impl Roster {
    pub fn new(configured: Vec<String>, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        let (learned, untrusted, failures) = Default::default();
        Self { configured, learned, untrusted, failures, random }
    }

    /// Notes a certificate that is not trusted. Returns whether every configured server has one.
    pub fn distrust(&mut self, url: &String) -> bool {
        if self.configured.contains(url) && !self.untrusted.contains(url) {
            self.untrusted.push(url.clone());
        }
        self.configured.iter().all(|it| self.untrusted.contains(it))
    }

    /// Takes a server's list of others, shuffled so that its clients scatter if it dies.
    pub fn learn(&mut self, mut servers: Vec<String>) {
        servers.shuffle(&mut self.random);
        servers.truncate(MAX_REMEMBERED);
        self.learned = servers;
    }

    /// Notes a failure. The server is left alone for a while.
    pub fn blame(&mut self, now: Moment, url: &str) {
        let in_a_row = self.failure_of(url).map_or(0, |failure| failure.in_a_row.saturating_add(1));
        let rest = (FIRST_REST * (1 << in_a_row.min(8))).min(LONGEST_REST);
        let rests_until = now + self.jittered(rest);
        self.forgive(url);
        if self.failures.len() == MAX_REMEMBERED {
            self.failures.remove(0);
        }
        self.failures.push(Failure { url: url.to_owned(), at: now, rests_until, in_a_row });
    }

    pub fn forgive(&mut self, url: &str) {
        self.failures.retain(|failure| failure.url != url);
    }

    /// When the next of the servers that are being left alone may be tried again.
    pub fn next_rested(&self, now: Moment) -> Option<Moment> {
        self.failures.iter().map(|failure| failure.rests_until).filter(|&at| at > now).min()
    }

    /// The server that has gone longest without failing, of those that are rested and not `dialled`.
    ///
    /// Servers fail together by machine or by rack, so of equals it takes one that is likely to be
    /// apart from those: on another host and, after two, half way round the configured list. That
    /// reaches a second rack whether the list names the racks in turn or one after the other.
    pub fn choose(&self, now: Moment, dialled: &[&str]) -> Option<String> {
        let skipped = if dialled.len() == 2 { self.configured.len() / 2 } else { 0 };
        let (near, far) = self.configured.split_at(skipped);
        let shares_a_host = |url| dialled.iter().any(|other| host_of(other) == host_of(url));
        (self.learned.iter().chain(far).chain(near))
            .filter(|url| !dialled.contains(&url.as_str()))
            .map(|url| (url, self.failure_of(url)))
            .filter(|(_, failure)| failure.is_none_or(|it| it.rests_until <= now))
            .min_by_key(|&(url, failure)| (failure.map(|it| it.at), shares_a_host(url)))
            .map(|(url, _)| url.clone())
    }

    /// Up to half as long again, so that clients who failed together don't return together.
    pub fn jittered(&mut self, span: Duration) -> Duration {
        span.mul_f64(self.random.random_range(1.0..1.5))
    }

    fn failure_of(&self, url: &str) -> Option<&Failure> {
        self.failures.iter().find(|failure| failure.url == url)
    }
}

/// The name or IP address in a URL.
fn host_of(url: &str) -> &str {
    let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
    let authority = rest.split_once('/').map_or(rest, |(authority, _)| authority);
    let port = authority.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok());
    port.map_or(authority, |(host, _)| host)
}
