//! etcd's old revisions. It keeps them until it is full, and can drop them only for all keys at once.
//!
//! So they are dropped only while they are all Meridian's. Otherwise that is left to the etcd's owner, and
//! the log and the status say if it is filling up.

use std::{
    sync::{Arc, mpsc::channel},
    thread,
    time::Duration,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use serde_json::json;

use super::{Etcd, ROOT, metrics_at, number, text};
use crate::{Error, store::Revision};

/// The first and the last of Meridian's keys. They hold nothing.
const FENCES: [&str; 2] = [ROOT, "/meridian/\u{10FFFF}"];
/// etcd reads all its history to answer a watch of the past.
const SEARCH_PATIENCE: Duration = Duration::from_secs(60);
/// The coordinator loses its office if a round takes much longer.
const ROUND_PATIENCE: Duration = Duration::from_millis(500);
const REMEDY: &str =
    "Give Meridian an etcd of its own, or start etcd with --auto-compaction-retention";

/// What was last found out about an etcd's other users.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Sharing {
    #[default]
    Alone,
    /// Another program has keys.
    Keys,
    /// It has none now, but changed one at this revision.
    History(u64),
}

/// Held by the one compaction that is under way.
pub(super) type Compactor = Arc<Mutex<Sharing>>;

impl Etcd {
    /// Compacts unless that would drop another program's history. It goes on alone if that takes long.
    pub(super) fn compact_own_history(&self, before: Revision) {
        let (etcd, (is_at_work, done)) = (self.clone(), channel::<()>());
        thread::spawn(move || {
            let _is_at_work = is_at_work;
            let Some(mut sharing) = etcd.compactor.try_lock() else { return };
            if let Err(error) = etcd.compact_if_alone(&mut sharing, before) {
                tracing::warn!("etcd's history was not compacted: {error}");
            }
            if let Some(problem) = etcd.find_lack_of_room() {
                tracing::warn!("{problem}");
            }
        });
        _ = done.recv_timeout(ROUND_PATIENCE);
    }

    fn compact_if_alone(&self, sharing: &mut Sharing, before: Revision) -> Result<(), Error> {
        let last = *sharing;
        *sharing = self.find_sharing(last, before)?;
        if *sharing == Sharing::Alone {
            // It fails if a predecessor, or the etcd's owner, has gone further already.
            _ = self.ask("kv/compaction", &json!({"revision": before.0}));
        } else if last == Sharing::Alone {
            tracing::warn!(
                "another program has used this etcd, so Meridian doesn't compact its history. \
                 Unless something else does, it will fill up. {REMEDY}"
            );
        }
        Ok(())
    }

    fn find_sharing(&self, last: Sharing, before: Revision) -> Result<Sharing, Error> {
        let [first_fence, last_fence] = FENCES;
        let range = |from: &str, to: &str| [from, to].map(|key| BASE64_STANDARD.encode(key));
        // As the end of a range, a zero stands for all keys.
        let outside = [range("\0", &format!("{first_fence}\0")), range(last_fence, "\0")];
        for [key, end] in &outside {
            let request = json!({"key": key, "range_end": end, "keys_only": true, "limit": 2});
            let answer = self.ask("kv/range", &request)?;
            if answer["kvs"].as_array().into_iter().flatten().any(|it| !is_ours(&it["key"])) {
                return Ok(Sharing::Keys);
            }
        }
        if let Sharing::History(revision) = last
            && self.ask("kv/range", &json!({"key": self.key(""), "revision": revision})).is_ok()
        {
            return Ok(last);
        }
        // A watch never says that it has caught up, so each range gets a change to end on.
        let puts = FENCES.map(|key| json!({"request_put": {"key": BASE64_STANDARD.encode(key)}}));
        self.ask("kv/txn", &json!({"success": puts}))?;
        for range in &outside {
            if let Some(revision) = self.find_others_change(range, 1, before)? {
                return Ok(Sharing::History(revision));
            }
        }
        Ok(Sharing::Alone)
    }

    /// The revision of another program's first change in this range, from `since` up to `until`.
    fn find_others_change(
        &self,
        range @ [key, end]: &[String; 2],
        since: u64,
        until: Revision,
    ) -> Result<Option<u64>, Error> {
        let watch = json!({"key": key, "range_end": end, "start_revision": since});
        for result in self.watch(&watch, SEARCH_PATIENCE)? {
            if let Some(oldest) = number(&result["compact_revision"]).filter(|&it| it > since) {
                return self.find_others_change(range, oldest, until);
            }
            for event in result["events"].as_array().into_iter().flatten() {
                let revision = number(&event["kv"]["mod_revision"]).unwrap_or(0);
                if revision > until.0 {
                    return Ok(None);
                } else if !is_ours(&event["kv"]["key"]) {
                    return Ok(Some(revision));
                }
            }
        }
        Err(self.unreachable("it didn't tell whether another program has used it"))
    }

    /// What to tell an operator, if over half of etcd's quota is in use.
    pub(super) fn find_lack_of_room(&self) -> Option<String> {
        let metrics = metrics_at(&self.agent, self.member())?;
        let value_mib = |name: &str| {
            let text = metrics.lines().find_map(|line| line.strip_prefix(name))?;
            Some(text.trim().parse::<f64>().ok()? / f64::from(1 << 20))
        };
        let used = value_mib("etcd_mvcc_db_total_size_in_use_in_bytes")?;
        let quota = value_mib("etcd_server_quota_backend_bytes").filter(|&it| it > 0.0)?;
        (used > quota / 2.0).then(|| {
            format!(
                "etcd has used {used:.0} of its {quota:.0} MiB, and takes no writes once it is full. \
                 Meridian compacts it only while no other program uses it. {REMEDY}"
            )
        })
    }
}

/// Whether a key, as the gateway writes it, is of any Meridian world.
fn is_ours(key: &serde_json::Value) -> bool {
    text(key).is_some_and(|key| key.starts_with(ROOT))
}
