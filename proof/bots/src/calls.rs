//! Has every player call the game's backend once a second, and a pool of services answer.

use std::{
    collections::BTreeMap,
    fmt,
    ops::Range,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use hdrhistogram::Histogram;
use meridian_checker::Percentiles;
use meridian_client::{Client, Config, Failure, News};
use meridian_world::{Moment, ObjectId};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

const SERVICES: usize = 4;
/// The pool goes on for so long after the last call was made.
const LAST_ANSWERS: Duration = Duration::from_secs(1);

/// The services. Half way through the timed part one of them freezes, and leaves its connection open.
pub(crate) struct Pool(Vec<JoinHandle<Result<(Client, Runtime)>>>);

impl Pool {
    pub fn start(config: &Config, now: Moment, timed: &Range<Moment>) -> Self {
        let start = |number: usize| {
            let until = match number {
                0 => timed.start + (timed.end - timed.start) / 2,
                _ => timed.end + LAST_ANSWERS,
            };
            let config = config.clone();
            thread::spawn(move || answer_calls(config, until - now))
        };
        Self((0..SERVICES).map(start).collect())
    }

    pub fn finish(self) -> Result<()> {
        self.0.into_iter().try_for_each(|it| it.join().expect("a service doesn't panic").map(drop))
    }
}

/// The connection stays open and silent until the result is dropped.
fn answer_calls(config: Config, time: Duration) -> Result<(Client, Runtime)> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let client = runtime.block_on(async {
        let end = tokio::time::Instant::now() + time;
        let client = Client::connect(config).await?;
        let mut listener = client.listen();
        client.set_takes_calls(true);
        while let Ok(news) = tokio::time::timeout_at(end, listener.next()).await {
            if let News::Called(call) = news? {
                client.reply(call.id, &reply(call.avatar, &call.payload))?;
            }
        }
        anyhow::Ok(client)
    })?;
    Ok((client, runtime))
}

pub(crate) fn payload(made_at: Moment) -> Vec<u8> {
    made_at.0.to_le_bytes().repeat(4)
}

fn reply(caller: Option<ObjectId>, payload: &[u8]) -> Vec<u8> {
    [&caller.unwrap_or_default().0.to_le_bytes(), payload].concat()
}

/// One worker's calls.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CallLog {
    /// When each unanswered one was made, by its bot and its request.
    open: BTreeMap<(u64, u64), Moment>,
    answered_us: Vec<u32>,
    failed_us: Vec<u32>,
    wrong_replies: u64,
}

impl CallLog {
    pub fn note_call(&mut self, call: (u64, u64), now: Moment) {
        self.open.insert(call, now);
    }

    pub fn note_outcome(
        &mut self,
        call: (u64, u64),
        caller: Option<ObjectId>,
        now: Moment,
        result: Result<Vec<u8>, Failure>,
    ) {
        let made_at = self.open.remove(&call).expect("a session tells of each call once");
        let taken_us = (now - made_at).as_micros() as u32;
        match result {
            Ok(bytes) if bytes == reply(caller, &payload(made_at)) => {
                self.answered_us.push(taken_us)
            }
            Ok(_) => self.wrong_replies += 1,
            Err(_) => self.failed_us.push(taken_us),
        }
    }
}

/// A run's figures that are about calls.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the names are the keys of the JSON, which has its own document")]
pub struct CallFigures {
    pub answered_ms: Percentiles,
    pub failed_ms: Percentiles,
    pub wrong_replies: u64,
    pub unanswered: usize,
}

impl CallFigures {
    pub(crate) fn new<'a>(logs: impl Iterator<Item = &'a CallLog> + Clone) -> Self {
        let spread = |times: fn(&CallLog) -> &[u32]| {
            let mut all = Histogram::<u64>::new(3).expect("three digits is a legal precision");
            for &time_us in logs.clone().flat_map(times) {
                all += u64::from(time_us);
            }
            Percentiles::of(&all, 1000.0)
        };
        Self {
            answered_ms: spread(|log| &log.answered_us),
            failed_ms: spread(|log| &log.failed_us),
            wrong_replies: logs.clone().map(|log| log.wrong_replies).sum(),
            unanswered: logs.map(|log| log.open.len()).sum(),
        }
    }

    pub(crate) fn failure(self) -> Option<String> {
        let Self { wrong_replies, unanswered, .. } = self;
        (wrong_replies > 0 || unanswered > 0).then(|| {
            format!("{wrong_replies} calls got a wrong reply, and {unanswered} no outcome")
        })
    }
}

impl fmt::Display for CallFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { answered_ms: answered, failed_ms: failed, .. } = self;
        writeln!(
            f,
            "  calls    {} answered, in {:.0} ms at p50 and {:.0} at p99; {} failed, within {:.0} ms",
            answered.samples, answered.p50, answered.p99, failed.samples, failed.max
        )
    }
}
