//! Finding a server, as "Losing a server" in `docs/protocol.md` advises.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::Result;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use rand::seq::IndexedRandom;
use rand::{RngExt, rngs::StdRng};
use tokio::task::JoinSet;

use super::link::{Access, Link};
use crate::record::{MS, SECOND, now_us};

pub(super) struct Search {
    pub access: Access,
    pub attempts: JoinSet<(String, Result<(Link, Bytes)>)>,
    /// The servers of those attempts. None gets two.
    pub trying: HashSet<String>,
    pub detours: u32,
    /// When another attempt may race those that are under way.
    next_us: u64,
    /// The end of the latest attempt's head start, once its socket is open.
    head_start_us: Arc<AtomicU64>,
    shunned_until_us: HashMap<String, u64>,
    rng: StdRng,
}

impl Search {
    pub fn new(access: Access, rng: StdRng) -> Self {
        Self {
            access,
            attempts: JoinSet::new(),
            trying: HashSet::default(),
            detours: 0,
            next_us: 0,
            head_start_us: Arc::default(),
            shunned_until_us: HashMap::default(),
            rng,
        }
    }

    /// Any server that isn't being tried, but for choice one that hasn't failed lately.
    pub fn choose(&mut self) -> Option<String> {
        if !self.attempts.is_empty() {
            self.detours += 1;
        }
        let all: Vec<_> = self.access.urls.iter().filter(|it| !self.trying.contains(*it)).collect();
        let sound: Vec<_> = all.iter().copied().filter(|url| !self.is_shunned(url)).collect();
        let choice = if sound.is_empty() { &all } else { &sound }.choose(&mut self.rng);
        self.next_us = now_us() + 50 * MS;
        choice.map(|url| url.to_string())
    }

    /// An attempt has 300 ms, but a guess has only 50 ms to open its socket.
    pub fn attempt(&mut self, url: String, hello: Bytes, is_guess: bool) {
        if !self.trying.insert(url.clone()) {
            return;
        }
        let until_us = now_us() + self.rng.random_range(300..350) * MS;
        self.next_us = if is_guess { now_us() + 50 * MS } else { until_us };
        self.head_start_us = Arc::default();
        let (access, head_start_us) = (self.access.clone(), self.head_start_us.clone());
        self.attempts.spawn(async move {
            let on_open = || head_start_us.store(until_us, Relaxed);
            let greeting = Link::greet(&access, &url, hello, on_open).await;
            (url, greeting)
        });
    }

    pub fn due_us(&self) -> u64 {
        if self.attempts.is_empty() {
            self.next_us
        } else {
            self.next_us.max(self.head_start_us.load(Relaxed))
        }
    }

    /// Counts a detour, and asks again shortly.
    pub fn turn_back(&mut self) {
        self.detours += 1;
        if self.attempts.is_empty() {
            let pause_ms = self.rng.random_range(10..30) * u64::from(self.detours.min(10));
            self.next_us = now_us() + pause_ms * MS;
        }
    }

    pub fn shun(&mut self, url: String, retry_after_ms: u32) {
        let period_us = (u64::from(retry_after_ms) * MS).max(2 * SECOND);
        self.shunned_until_us.insert(url, now_us() + period_us);
    }

    pub fn is_shunned(&self, url: &str) -> bool {
        self.shunned_until_us.get(url).is_some_and(|&until_us| now_us() < until_us)
    }

    pub fn finish(&mut self) {
        (self.attempts, self.detours, self.next_us) = (JoinSet::new(), 0, 0);
        self.trying.clear();
    }
}
