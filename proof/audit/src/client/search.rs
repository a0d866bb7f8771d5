//! Dialling, as "Finding a server" in `docs/reference/protocol.md` describes it.

use foldhash::HashMap;
use rand::seq::IndexedRandom;
use rand::{RngExt, rngs::StdRng};
use tokio::task::JoinSet;

use super::link::{Access, Greeted, Link};
use crate::record::{MS, SECOND, now_us};

const ATTEMPTS_AT_ONCE: usize = 3;
/// How long an address is left alone after it has failed.
const REST_US: u64 = 300 * MS;
/// How often a search that is short of attempts looks for an address that has had its rest.
const POLL_US: u64 = 50 * MS;

pub(super) struct Search {
    access: Access,
    attempts: JoinSet<(String, Option<Greeted>)>,
    /// The address of each attempt.
    dialled: Vec<String>,
    /// When one more attempt is added. `None` while there is no search.
    extra_us: Option<u64>,
    due_us: u64,
    resting_until_us: HashMap<String, u64>,
    rng: StdRng,
}

impl Search {
    pub fn new(access: Access, rng: StdRng) -> Self {
        Self {
            access,
            attempts: JoinSet::new(),
            dialled: Vec::new(),
            extra_us: None,
            due_us: 0,
            resting_until_us: HashMap::default(),
            rng,
        }
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    pub fn learn(&mut self, servers: Vec<String>) {
        self.access.urls.extend(servers);
        self.access.urls.sort();
        self.access.urls.dedup();
    }

    /// When [`Search::dial`] should next be called, if a connection is needed.
    pub fn due_us(&self) -> u64 {
        self.due_us
    }

    /// Starts the search, or adds the attempts that it is short of.
    pub fn dial(&mut self) {
        let now_us = now_us();
        while self.dialled.len() < ATTEMPTS_AT_ONCE && self.attempt(false) {}
        if now_us >= *self.extra_us.get_or_insert(now_us + SECOND)
            && (self.attempt(false) || self.attempt(true))
        {
            self.extra_us = Some(now_us + SECOND);
        }
        self.due_us = now_us + POLL_US;
    }

    /// False if no address is free.
    fn attempt(&mut self, may_repeat: bool) -> bool {
        let is_rested = |url: &&String| self.resting_until_us.get(*url) < Some(&now_us());
        let urls = self.access.urls.iter().filter(is_rested);
        let free: Vec<_> = urls.filter(|url| may_repeat || !self.dialled.contains(url)).collect();
        let Some(url) = free.choose(&mut self.rng).map(|url| url.to_string()) else { return false };
        self.dialled.push(url.clone());
        let access = self.access.clone();
        self.attempts.spawn(async move { (url.clone(), Link::dial(access, url).await.ok()) });
        true
    }

    /// Waits for an attempt to end, and returns its connection if it was greeted.
    pub async fn outcome(&mut self) -> Option<Greeted> {
        let Some(Ok((url, greeted))) = self.attempts.join_next().await else {
            return std::future::pending().await;
        };
        if let Some(index) = self.dialled.iter().position(|it| *it == url) {
            self.dialled.swap_remove(index);
        }
        if greeted.is_none() {
            self.rest(url, 0);
        }
        greeted
    }

    /// Leaves a server that has failed alone, and all of them for as long as it has asked.
    pub fn rest(&mut self, url: String, retry_after_ms: u32) {
        self.resting_until_us.insert(url, now_us() + REST_US);
        self.due_us = 0;
        if retry_after_ms > 0 {
            self.finish();
            self.due_us = now_us() + u64::from(retry_after_ms + self.rng.random_range(0..100)) * MS;
        }
    }

    /// Closes all attempts.
    pub fn finish(&mut self) {
        (self.attempts, self.extra_us, self.due_us) = (JoinSet::new(), None, 0);
        self.dialled.clear();
    }
}
