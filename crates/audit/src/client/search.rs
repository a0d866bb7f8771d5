//! Finding a server, as "Losing a server" in `docs/protocol.md` advises.

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use rand::seq::IndexedRandom;
use rand::{RngExt, rngs::StdRng};
use tokio::task::JoinSet;

use super::link::{Access, Link};
use crate::record::{MS, SECOND, now_us};

pub(super) struct Search {
    pub access: Access,
    pub attempts: JoinSet<(String, Result<(Link, Bytes)>)>,
    pub detours: u32,
    /// When another attempt may race those that are under way.
    pub next_us: u64,
    latest: String,
    shunned_until_us: HashMap<String, u64>,
    rng: StdRng,
}

impl Search {
    pub fn new(access: Access, rng: StdRng) -> Self {
        let (attempts, latest, shunned_until_us) = Default::default();
        Self { access, attempts, detours: 0, next_us: 0, latest, shunned_until_us, rng }
    }

    /// Any server, but for choice one that hasn't failed lately.
    pub fn choose(&mut self) -> String {
        if !self.attempts.is_empty() {
            self.detours += 1;
            self.shun(self.latest.clone(), 0);
        }
        let all: Vec<_> = self.access.urls.iter().collect();
        let sound: Vec<_> = all.iter().copied().filter(|url| !self.is_shunned(url)).collect();
        let choice = if sound.is_empty() { &all } else { &sound }.choose(&mut self.rng);
        choice.map(|url| url.to_string()).unwrap_or_default()
    }

    pub fn attempt(&mut self, url: String, hello: Bytes, patience_us: u64) {
        self.next_us = now_us() + self.rng.random_range(patience_us..patience_us * 7 / 6);
        self.latest.clone_from(&url);
        let access = self.access.clone();
        self.attempts.spawn(async move {
            let greeting = Link::greet(&access, &url, hello).await;
            (url, greeting)
        });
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
    }
}
