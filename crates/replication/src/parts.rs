//! Large snapshots cross between servers in parts.
//!
//! A link also carries every region's heartbeats, votes and entries, and those would wait behind a
//! whole snapshot. So only a few parts are on their way to a server at a time, for all regions
//! together. The receiver puts the message together again, and the replicas know nothing of this.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use meridian_world::{Moment, RegionId, ServerId};
use serde::{Deserialize, Serialize};

use crate::{
    Message,
    message::{Body, RaftMessage},
    voters::ReplicaId,
};

/// At 100 Mbit/s, so many of the usual size hold other messages up for 40 ms.
const PARTS_ON_THE_WAY: usize = 4;
/// Parts are sent again after so long without a receipt. On a slow link that doubles, a few times.
const RESEND_AFTER: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: u32 = 4;
/// What has come of a snapshot is dropped after so long without another part.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    /// Tells this snapshot from the others that its sender has sent.
    number: u64,
    offset: usize,
    pub bytes: Bytes,
    /// In the last part: the message that the snapshot's state was taken out of.
    message: Option<Box<RaftMessage>>,
}

/// Says how much of a snapshot has come, with no gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    number: u64,
    size_bytes: usize,
}

/// The snapshots that this server is sending.
pub(crate) struct Uploads {
    part_bytes: usize,
    queues: BTreeMap<ServerId, Queue>,
    last_number: u64,
}

/// Those for one server, oldest first.
struct Queue {
    uploads: VecDeque<Upload>,
    waiting_since: Moment,
    resends: u32,
}

struct Upload {
    number: u64,
    /// Without the snapshot's state.
    message: Message,
    state: Bytes,
    sent_bytes: usize,
    received_bytes: usize,
}

impl Uploads {
    /// `seed` is random for each process. One that takes up a [seat](crate::Seat) has its predecessor's id,
    /// and a receiver must not join its parts to those that it has had from that one.
    pub fn new(part_bytes: usize, seed: u64) -> Self {
        Self { part_bytes, queues: BTreeMap::new(), last_number: seed >> 1 }
    }

    /// Takes over `message` if it has a large snapshot, and otherwise gives it back.
    pub fn divert(&mut self, now: Moment, mut message: Message) -> Option<Message> {
        let state = match &mut message.body {
            Body::Raft(raft) if raft.snapshot_bytes() > self.part_bytes => {
                raft.swap_state(Bytes::new())
            }
            _ => return Some(message),
        };
        if !self.has(message.region, message.to) {
            self.last_number += 1;
            let empty = || Queue { uploads: VecDeque::new(), waiting_since: now, resends: 0 };
            let queue = self.queues.entry(message.to.server()).or_insert_with(empty);
            let upload = Upload {
                number: self.last_number,
                message,
                state,
                sent_bytes: 0,
                received_bytes: 0,
            };
            queue.uploads.push_back(upload);
        }
        None
    }

    /// Whether a snapshot of `region` is on its way to `to`.
    pub fn has(&self, region: RegionId, to: ReplicaId) -> bool {
        let mut uploads = self.queues.get(&to.server()).into_iter().flat_map(|it| &it.uploads);
        uploads.any(|it| (it.message.region, it.message.to) == (region, to))
    }

    /// Stops sending the snapshots of `region`, except to the replicas that still need them.
    pub fn cancel_unless(&mut self, region: RegionId, is_needed: impl Fn(ReplicaId) -> bool) {
        self.retain(|it| it.message.region != region || is_needed(it.message.to));
    }

    pub fn handle_receipt(&mut self, now: Moment, from: ServerId, receipt: Receipt) {
        let Some(queue) = self.queues.get_mut(&from) else { return };
        let Some(upload) = queue.uploads.iter_mut().find(|it| it.number == receipt.number) else {
            return;
        };
        if receipt.size_bytes > upload.received_bytes {
            (queue.waiting_since, queue.resends) = (now, 0);
        }
        // It falls if the receiver has given up on what it had.
        upload.received_bytes = receipt.size_bytes.min(upload.state.len());
        upload.sent_bytes = upload.sent_bytes.max(upload.received_bytes);
        self.retain(|it| it.received_bytes < it.state.len());
    }

    /// Goes back over the parts that may have been lost.
    pub fn handle_timeout(&mut self, now: Moment) {
        for queue in self.queues.values_mut() {
            if now - queue.waiting_since >= RESEND_AFTER * (1 << queue.resends) {
                (queue.waiting_since, queue.resends) = (now, MAX_DOUBLINGS.min(queue.resends + 1));
                queue.uploads.iter_mut().for_each(|it| it.sent_bytes = it.received_bytes);
            }
        }
    }

    /// The next part that there is room for.
    pub fn poll(&mut self) -> Option<Message> {
        let part_bytes = self.part_bytes;
        let on_the_way = |it: &Upload| it.sent_bytes - it.received_bytes;
        let has_room = |it: &&mut Queue| {
            it.uploads.iter().map(on_the_way).sum::<usize>() < PARTS_ON_THE_WAY * part_bytes
        };
        let mut uploads = self.queues.values_mut().filter(has_room).flat_map(|it| &mut it.uploads);
        uploads.find(|it| it.sent_bytes < it.state.len()).map(|it| it.next_part(part_bytes))
    }

    fn retain(&mut self, is_kept: impl Fn(&Upload) -> bool) {
        self.queues.retain(|_, queue| {
            queue.uploads.retain(&is_kept);
            !queue.uploads.is_empty()
        });
    }
}

impl Upload {
    fn next_part(&mut self, part_bytes: usize) -> Message {
        let end = self.state.len().min(self.sent_bytes + part_bytes);
        let offset = mem::replace(&mut self.sent_bytes, end);
        let message = match &self.message.body {
            Body::Raft(raft) if end == self.state.len() => Some(Box::new(raft.clone())),
            _ => None,
        };
        let part =
            Part { number: self.number, offset, bytes: self.state.slice(offset..end), message };
        Message { body: Body::SnapshotPart(part), ..self.message }
    }
}

/// The snapshots that this server is receiving: for each region, at most one from each server.
#[derive(Default)]
pub(crate) struct Downloads(BTreeMap<(RegionId, ServerId), Download>);

/// It is kept for a while after its end, in case the last receipt was lost.
struct Download {
    name: (ReplicaId, u64),
    state: Vec<u8>,
    size_bytes: usize,
    heard_at: Moment,
}

impl Downloads {
    /// Returns the receipt for `part`, and the whole message if that completes it.
    pub fn handle_part(
        &mut self,
        now: Moment,
        region: RegionId,
        from: ReplicaId,
        part: Part,
    ) -> (Receipt, Option<RaftMessage>) {
        let name = (from, part.number);
        let fresh = || Download { name, state: Vec::new(), size_bytes: 0, heard_at: now };
        let download = self.0.entry((region, from.server())).or_insert_with(fresh);
        if download.name != name {
            *download = fresh();
        }
        download.heard_at = now;
        let mut whole = None;
        if part.offset == download.size_bytes {
            download.state.extend_from_slice(&part.bytes);
            download.size_bytes += part.bytes.len();
            whole = part.message.map(|mut message| {
                message.swap_state(mem::take(&mut download.state).into_boxed_slice().into());
                *message
            });
        }
        (Receipt { number: part.number, size_bytes: download.size_bytes }, whole)
    }

    pub fn handle_timeout(&mut self, now: Moment) {
        self.0.retain(|_, download| now - download.heard_at < GIVE_UP_AFTER);
    }
}
