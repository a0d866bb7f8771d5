//! etcd's old revisions. It keeps them until it is full, and can drop them only for all keys at once.
//!
//! So they are dropped only while they are all Meridian's. Otherwise that is left to the etcd's owner, and
//! the log and the status say if it is filling up. The one exception is a few *stray* keys, such as an
//! operator writes to try etcd out. Those must lie still, and their history is kept while there is plenty of room.

use std::{
    mem,
    sync::{Arc, mpsc::channel},
    thread,
    time::Duration,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use serde_json::json;

use super::{Etcd, ROOT, metrics_at, number, revision, text};
use crate::{Error, store::Revision};

/// The first and the last of Meridian's keys. They hold nothing.
const FENCES: [&str; 2] = [ROOT, "/meridian/\u{10FFFF}"];
/// etcd reads all its history to answer a watch of the past.
const SEARCH_PATIENCE: Duration = Duration::from_secs(60);
/// The coordinator loses its office if a round takes much longer.
const ROUND_PATIENCE: Duration = Duration::from_millis(500);
const REMEDY: &str =
    "Give Meridian an etcd of its own, or start etcd with --auto-compaction-retention";

/// With more keys or more changes than this, it is a program that uses the etcd.
const MAX_STRAYS: usize = 8;
/// Strays must be unchanged for so many compactions in a row, which takes minutes.
const QUIET_ROUNDS: u32 = 4;
/// Their history goes once this share of etcd's quota is in use, and the status warns from the next.
const STRAYS_KEPT_TO: f64 = 0.25;
const WARNED_FROM: f64 = 0.5;

/// What has been found out about an etcd's other users, since its history was last compacted.
#[derive(Default)]
pub(super) struct Others {
    /// The revisions of their first changes, up to one more than strays have.
    changes: Vec<u64>,
    /// How far the history has been searched for those.
    searched_to: u64,
    /// How many searches in a row have found none.
    quiet_rounds: u32,
    is_warned_of: bool,
}

/// Held by the one compaction that is under way.
pub(super) type Compactor = Arc<Mutex<Others>>;

impl Etcd {
    /// Compacts unless that would drop another program's history. It goes on alone if that takes long.
    pub(super) fn compact_own_history(&self, before: Revision) {
        let (etcd, (is_at_work, done)) = (self.clone(), channel::<()>());
        thread::spawn(move || {
            let _is_at_work = is_at_work;
            let Some(mut others) = etcd.compactor.try_lock() else { return };
            if let Err(error) = etcd.compact_if_alone(&mut others, before) {
                tracing::warn!("etcd's history was not compacted: {error}");
            }
            if let Some(problem) = etcd.find_lack_of_room() {
                tracing::warn!("{problem}");
            }
        });
        _ = done.recv_timeout(ROUND_PATIENCE);
    }

    fn compact_if_alone(&self, others: &mut Others, before: Revision) -> Result<(), Error> {
        if self.may_compact(others)? {
            // It fails if a predecessor, or the etcd's owner, has gone further already.
            _ = self.ask("kv/compaction", &json!({"revision": before.0}));
            *others = Others { is_warned_of: others.is_warned_of, ..Others::default() };
        } else if !mem::replace(&mut others.is_warned_of, true) {
            tracing::warn!(
                "another program has used this etcd, so Meridian doesn't compact its history. \
                 Unless that was only a few keys that now lie still, it will fill up. {REMEDY}"
            );
        }
        Ok(())
    }

    fn may_compact(&self, others: &mut Others) -> Result<bool, Error> {
        let mut keys = 0;
        for [key, end] in outside() {
            let limit = MAX_STRAYS + 2;
            let request = json!({"key": key, "range_end": end, "keys_only": true, "limit": limit});
            let answer = self.ask("kv/range", &request)?;
            let found = answer["kvs"].as_array().into_iter().flatten();
            keys += found.filter(|it| !is_ours(&it["key"])).count();
        }
        if keys > MAX_STRAYS {
            return Ok(false);
        }
        self.search_history(others)?;
        let are_still = others.changes.len() <= MAX_STRAYS && others.quiet_rounds >= QUIET_ROUNDS;
        let is_filling = || self.use_of_quota().is_some_and(|it| it.exceeds(STRAYS_KEPT_TO));
        Ok((keys == 0 && others.changes.is_empty()) || (are_still && is_filling()))
    }

    fn search_history(&self, others: &mut Others) -> Result<(), Error> {
        let is_held =
            |at| self.ask("kv/range", &json!({"key": self.key(""), "revision": at})).is_ok();
        let known = [others.changes.iter().min(), Some(&others.searched_to)];
        if !known.into_iter().flatten().all(is_held) {
            // The etcd's owner has compacted it, or put it back.
            *others = Others { is_warned_of: others.is_warned_of, ..Others::default() };
        }
        if others.changes.len() > MAX_STRAYS {
            return Ok(());
        }
        // A watch never says that it has caught up, so each range gets a change to end on.
        let puts = FENCES.map(|key| json!({"request_put": {"key": BASE64_STANDARD.encode(key)}}));
        let until = revision(&self.ask("kv/txn", &json!({"success": puts}))?);
        let mut found = Vec::new();
        for range in &outside() {
            found.extend(self.find_others_changes(range, others.searched_to + 1, until)?);
        }
        others.quiet_rounds = if found.is_empty() { others.quiet_rounds + 1 } else { 0 };
        others.changes.extend(found);
        others.searched_to = until;
        Ok(())
    }

    /// The revisions of other programs' first changes in this range, from `since` up to `until`.
    fn find_others_changes(
        &self,
        range @ [key, end]: &[String; 2],
        since: u64,
        until: u64,
    ) -> Result<Vec<u64>, Error> {
        let watch = json!({"key": key, "range_end": end, "start_revision": since});
        let mut found = Vec::new();
        for result in self.watch(&watch, SEARCH_PATIENCE)? {
            if let Some(oldest) = number(&result["compact_revision"]).filter(|&it| it > since) {
                return self.find_others_changes(range, oldest, until);
            }
            for event in result["events"].as_array().into_iter().flatten() {
                let revision = number(&event["kv"]["mod_revision"]).unwrap_or(0);
                if revision >= until || found.len() > MAX_STRAYS {
                    return Ok(found);
                }
                found.extend((!is_ours(&event["kv"]["key"])).then_some(revision));
            }
        }
        Err(self.unreachable("it didn't tell whether another program has used it"))
    }

    fn use_of_quota(&self) -> Option<Quota> {
        let metrics = metrics_at(&self.dialer.agent(), self.member())?;
        let value_mib = |name: &str| {
            let text = metrics.lines().find_map(|line| line.strip_prefix(name))?;
            Some(text.trim().parse::<f64>().ok()? / f64::from(1 << 20))
        };
        Some(Quota {
            used_mib: value_mib("etcd_mvcc_db_total_size_in_use_in_bytes")?,
            whole_mib: value_mib("etcd_server_quota_backend_bytes").filter(|&it| it > 0.0)?,
        })
    }

    /// What to tell an operator, if over half of etcd's quota is in use.
    pub(super) fn find_lack_of_room(&self) -> Option<String> {
        let Quota { used_mib, whole_mib } =
            self.use_of_quota().filter(|it| it.exceeds(WARNED_FROM))?;
        Some(format!(
            "etcd has used {used_mib:.0} of its {whole_mib:.0} MiB, and takes no writes once it is full. \
             Meridian compacts it only while no other program uses it. {REMEDY}"
        ))
    }
}

struct Quota {
    used_mib: f64,
    whole_mib: f64,
}

impl Quota {
    fn exceeds(&self, share: f64) -> bool {
        self.used_mib > share * self.whole_mib
    }
}

/// The two ranges of other programs' keys. Each takes in one of the fences.
fn outside() -> [[String; 2]; 2] {
    let [first_fence, last_fence] = FENCES;
    let range = |from: &str, to: &str| [from, to].map(|key| BASE64_STANDARD.encode(key));
    // As the end of a range, a zero stands for all keys.
    [range("\0", &format!("{first_fence}\0")), range(last_fence, "\0")]
}

/// Whether a key, as the gateway writes it, is of any Meridian world.
fn is_ours(key: &serde_json::Value) -> bool {
    text(key).is_some_and(|key| key.starts_with(ROOT))
}
