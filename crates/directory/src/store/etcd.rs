//! The store in etcd, through the JSON gateway that every etcd from 3.4 on serves.

mod history;
mod tls;
mod witnesses;

use std::{
    io::{BufRead, BufReader, ErrorKind, Read},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::Receiver,
    },
    thread,
    time::Duration,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use boot_time::Instant;
use serde_json::{Value, json};
use ureq::{Agent, Body};

use self::tls::Dialer;
pub use self::tls::EtcdTls;
use super::{Commit, Entry, MAX_ANSWER_BYTES, PATIENCE, Revision, Store, WAIT, Witness};
use crate::{Error, error::IS_IT_RUNNING};

/// The keys of every world begin with this.
const ROOT: &str = "/meridian/";
const CHECK_CERTIFICATES: &str = "it accepts connections, so check the certificates: an etcd with \
    TLS needs --etcd-authority, and one that asks clients for a certificate --etcd-identity too";
const NOT_FOUND: u16 = 404;
const CHECK_GATEWAY: &str = "it doesn't serve etcd's JSON gateway; an etcd 3.4 that is started with \
    --config-file needs `enable-grpc-gateway: true` in that file";
const OUT_OF_RESOURCES: u16 = 429;
const CHECK_SPACE: &str = "it is full or overloaded; if `etcdctl alarm list` shows NOSPACE, compact \
    and defragment it, and disarm the alarm";
const UNAVAILABLE: u16 = 503;
const CHECK_OWN_CERTIFICATE: &str = "if `etcdctl` works, check that etcd's own certificate is good \
    for clientAuth as well as serverAuth, since its JSON gateway dials etcd with that";
/// One address may lead to any member, through a balancer that has yet to notice a dead one.
const MIN_TRIES: usize = 6;
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// etcd takes 1.5 MiB at most. A report or an order that lists thousands of regions is longer, but repeats itself.
const COMPRESS_FROM_BYTES: usize = 1 << 20;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xB5, 0x2F, 0xFD];

#[derive(Clone)]
pub(crate) struct Etcd {
    dialer: Arc<Dialer>,
    urls: Vec<String>,
    /// Counts failures, so that each sends the next request to another member.
    turn: Arc<AtomicUsize>,
    /// Keeps this cluster's keys apart from others' in the same etcd.
    namespace: String,
    compactor: history::Compactor,
}

struct Reply {
    body: Body,
    /// Whether a member that failed to answer may have carried the request out.
    may_be_repeat: bool,
}

impl Etcd {
    /// `address` is `HOST:PORT,HOST:PORT`, and perhaps `/NAME`.
    pub fn new(address: &str, tls: Option<&EtcdTls>) -> Result<Self, Error> {
        let (members, name) = address.split_once('/').unwrap_or((address, "default"));
        let scheme = if tls.is_some() { "https" } else { "http" };
        Ok(Self {
            dialer: Dialer::new(tls)?.into(),
            urls: members
                .split(',')
                .map(|member| format!("{scheme}://{}", member.trim()))
                .collect(),
            turn: AtomicUsize::new(rand::random::<u16>().into()).into(),
            namespace: format!("{ROOT}{name}/"),
            compactor: Arc::default(),
        })
    }

    fn key(&self, key: &str) -> String {
        BASE64_STANDARD.encode(format!("{}{key}", self.namespace))
    }

    fn guard(&self, key: &str, revision: Revision) -> Value {
        json!({"key": self.key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision.0})
    }

    /// The member that answered last, or else the next to try.
    fn member(&self) -> &str {
        &self.urls[self.turn.load(Relaxed) % self.urls.len()]
    }

    /// Tries each address once, and then some more if that was quick. Every request here is a read, is guarded, or may be made twice.
    fn post(&self, path: &str, request: &Value, timeout: Duration) -> Result<Reply, Error> {
        let (mut problem, mut advice, mut may_be_repeat) = (String::new(), IS_IT_RUNNING, false);
        let began = Instant::now();
        for tries in 1.. {
            let turn = self.turn.load(Relaxed);
            let post = self
                .dialer
                .agent()
                .post(format!("{}/v3/{path}", self.urls[turn % self.urls.len()]));
            let outcome = post.config().timeout_global(Some(timeout)).build().send_json(request);
            may_be_repeat |= outcome.as_ref().is_err_and(|error| !is_never_sent(error));
            let is_final = matches!(outcome, Err(ureq::Error::StatusCode(400..500)));
            match outcome {
                Ok(response) => return Ok(Reply { body: response.into_body(), may_be_repeat }),
                // A member that turns us away says more than one that is down.
                Err(error) if is_turned_away(&error) => {
                    (problem, advice) = (error.to_string(), CHECK_CERTIFICATES);
                }
                Err(error @ ureq::Error::StatusCode(OUT_OF_RESOURCES)) => {
                    (problem, advice) = (error.to_string(), CHECK_SPACE);
                }
                Err(error @ ureq::Error::StatusCode(NOT_FOUND)) => {
                    (problem, advice) = (error.to_string(), CHECK_GATEWAY);
                }
                Err(error @ ureq::Error::StatusCode(UNAVAILABLE)) if self.dialer.has_tls() => {
                    (problem, advice) = (error.to_string(), CHECK_OWN_CERTIFICATE);
                }
                Err(error) if advice == IS_IT_RUNNING => problem = error.to_string(),
                Err(_) => {}
            }
            self.turn.store(turn + 1, Relaxed);
            self.dialer.renew();
            if tries >= self.urls.len() {
                if is_final || tries >= MIN_TRIES || began.elapsed() >= PATIENCE / 2 {
                    break;
                }
                thread::sleep(RETRY_PAUSE);
            }
        }
        Err(Error::Unreachable { address: self.urls.join(", "), problem, advice })
    }

    fn ask(&self, path: &str, request: &Value) -> Result<Value, Error> {
        self.parse(self.post(path, request, PATIENCE)?.body)
    }

    /// What a watch says, until the time is up.
    fn watch(
        &self,
        watch: &Value,
        timeout: Duration,
    ) -> Result<impl Iterator<Item = Value>, Error> {
        let reply = self.post("watch", &json!({"create_request": watch}), timeout)?;
        let lines = BufReader::new(reply.body.into_reader()).lines().map_while(Result::ok);
        Ok(lines.filter_map(|line| {
            Some(serde_json::from_str::<Value>(&line).ok()?.get_mut("result")?.take())
        }))
    }

    fn parse(&self, body: Body) -> Result<Value, Error> {
        let answer = body.into_with_config();
        answer.limit(MAX_ANSWER_BYTES).read_json().map_err(|error| self.unreachable(error))
    }

    fn unreachable(&self, problem: impl ToString) -> Error {
        let (address, problem) = (self.urls.join(", "), problem.to_string());
        Error::Unreachable { address, problem, advice: IS_IT_RUNNING }
    }
}

impl Store for Etcd {
    fn read(&self, prefix: &str) -> Result<Vec<Entry>, Error> {
        let end = self.key(&format!("{prefix}{}", char::MAX));
        let answer = self.ask("kv/range", &json!({"key": self.key(prefix), "range_end": end}))?;
        let entry = |pair: &Value| {
            let key = text(&pair["key"])?.strip_prefix(&self.namespace)?.to_owned();
            let revision = Revision(number(&pair["mod_revision"])?);
            // The gateway leaves an empty value out.
            let value = pair.get("value").map_or(Some(String::new()), text)?;
            Some(Entry { key, value, revision })
        };
        let pairs = answer["kvs"].as_array().into_iter().flatten();
        pairs.map(|pair| entry(pair).ok_or_else(|| self.unreachable("a garbled answer"))).collect()
    }

    fn commit(&self, commit: Commit) -> Result<Option<Revision>, Error> {
        let guards: Vec<_> = commit.guards.iter().map(|(key, at)| self.guard(key, *at)).collect();
        let key = self.key(&commit.key);
        let write = match commit.value.map(pack) {
            Some(value) => json!({"request_put": {"key": key, "value": value}}),
            None => json!({"request_delete_range": {"key": key}}),
        };
        let request = json!({"compare": guards, "success": [write]});
        let Reply { body, may_be_repeat } = self.post("kv/txn", &request, PATIENCE)?;
        let answer = self.parse(body)?;
        if answer["succeeded"] != true && may_be_repeat {
            let problem = "a member failed during a write, which may or may not have been made";
            return Err(self.unreachable(problem));
        }
        Ok((answer["succeeded"] == true).then(|| Revision(revision(&answer))))
    }

    fn wait(&self, key: &str, seen: Revision) -> Result<bool, Error> {
        // A watch alone would miss an etcd that was restored from a backup, or is cut off.
        let answer = self.ask("kv/txn", &json!({"compare": [self.guard(key, seen)]}))?;
        if answer["succeeded"] != true {
            return Ok(true);
        }
        let watch = json!({"key": self.key(key), "start_revision": revision(&answer) + 1});
        Ok(self.watch(&watch, WAIT)?.any(|result| result["events"].is_array()))
    }

    fn witnesses(&self, key: &str) -> Option<Receiver<(Witness, String)>> {
        Some(self.ask_each_member(self.key(key)))
    }

    fn compact(&self, before: Revision) -> Result<(), Error> {
        self.compact_own_history(before);
        Ok(())
    }

    fn lack_of_room(&self) -> Option<String> {
        self.find_lack_of_room()
    }
}

fn metrics_at(agent: &Agent, url: &str) -> Option<String> {
    let get = agent.get(format!("{url}/metrics")).config().timeout_global(Some(PATIENCE));
    get.build().call().ok()?.into_body().read_to_string().ok()
}

fn is_never_sent(error: &ureq::Error) -> bool {
    matches!(error, ureq::Error::Io(cause) if cause.kind() == ErrorKind::ConnectionRefused)
}

/// Whether a member took the connection and then ended it. An end that refuses a certificate says
/// so and closes at once, and the other end may see either of the two first.
fn is_turned_away(error: &ureq::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, InvalidData, UnexpectedEof};
    match error {
        ureq::Error::Io(cause) => {
            matches!(cause.kind(), InvalidData | ConnectionReset | BrokenPipe | UnexpectedEof)
        }
        other => matches!(other, ureq::Error::Rustls(_) | ureq::Error::Tls(_)),
    }
}

fn pack(value: String) -> String {
    if value.len() < COMPRESS_FROM_BYTES {
        return BASE64_STANDARD.encode(value);
    }
    BASE64_STANDARD.encode(zstd::encode_all(value.as_bytes(), 1).expect("it is all in memory"))
}

fn text(field: &Value) -> Option<String> {
    let bytes = BASE64_STANDARD.decode(field.as_str()?).ok()?;
    if !bytes.starts_with(&ZSTD_MAGIC) {
        return String::from_utf8(bytes).ok();
    }
    std::io::read_to_string(zstd::Decoder::new(&bytes[..]).ok()?.take(MAX_ANSWER_BYTES)).ok()
}

/// The gateway writes 64-bit numbers as strings.
fn number(field: &Value) -> Option<u64> {
    field.as_str()?.parse().ok()
}

fn revision(answer: &Value) -> u64 {
    number(&answer["header"]["revision"]).unwrap_or(0)
}
