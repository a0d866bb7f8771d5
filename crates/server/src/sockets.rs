//! Reading from many clients' sockets and writing to them, on as many threads as that is worth.
//!
//! This is where the system calls, TLS and WebSocket's framing are paid for. None of it needs a
//! session, so the front's own thread is left with only the sessions' logic.

use std::{
    mem,
    ops::Range,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use meridian_node::prefetch;
use meridian_socket::{Ended, Inbox, Socket};
use meridian_world::{Workers, limits};

const SOCKETS_AT_A_TIME: usize = 16;
/// The processor fetches the rest of a longer frame by itself.
const PREFETCHED_FRAME_BYTES: usize = 2048;
/// Room for an ordinary step's messages is kept from one step to the next.
const KEPT_BYTES: usize = 256 << 10;

/// The open sockets, by key.
#[derive(Default)]
pub struct Sockets {
    all: Vec<Option<Socket>>,
    readers: Vec<Reader>,
    /// Each thread's room for joining a socket's messages.
    joined: Vec<Vec<u8>>,
    pub outbox: Outbox,
}

/// Messages that wait for [`Sockets::flush`]. Each session has a handle to the same one.
#[derive(Clone, Default)]
pub struct Outbox(Arc<Mutex<Unsent>>);

#[derive(Default)]
struct Unsent {
    notices: Vec<u8>,
    messages: Vec<Outgoing>,
}

struct Outgoing {
    key: usize,
    notice: Range<usize>,
    frame: Bytes,
}

/// What one thread has read.
#[derive(Default)]
struct Reader {
    inbox: Inbox,
    reads: Reads,
}

/// What reading some sockets once has brought.
#[derive(Default)]
pub struct Reads {
    pub all: Vec<Read>,
    bytes: Vec<u8>,
    messages: Vec<Range<usize>>,
}

pub struct Read {
    pub key: usize,
    /// Whether its WebSocket has opened, or has brought a message.
    pub has_news: bool,
    /// The work of all else that came, counted in messages.
    pub overhead: usize,
    /// Whether more has come of a message that is still not whole.
    pub has_a_part: bool,
    /// The least length of that message.
    pub announced_bytes: usize,
    /// Whether the socket has more to read. It will have left the cache by the time that anyone could ask it.
    pub has_more: bool,
    pub ended: Option<Ended>,
    messages: Range<usize>,
}

impl Reads {
    pub fn messages(&self, read: &Read) -> impl Iterator<Item = &[u8]> {
        self.messages[read.messages.clone()].iter().map(|range| &self.bytes[range.clone()])
    }
}

impl Outbox {
    pub fn push(&self, key: usize, notice: &[u8], frame: Bytes) {
        let Unsent { notices, messages } = &mut *self.0.lock().expect("no holder panics");
        messages.push(Outgoing { key, notice: append(notices, notice), frame });
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().expect("no holder panics").messages.is_empty()
    }
}

impl Sockets {
    pub fn insert(&mut self, key: usize, socket: Socket) {
        self.all.resize_with(self.all.len().max(key + 1), || None);
        self.all[key] = Some(socket);
    }

    pub fn remove(&mut self, key: usize) {
        self.all[key].take().iter_mut().for_each(Socket::close);
    }

    pub fn get_mut(&mut self, key: usize) -> Option<&mut Socket> {
        self.all.get_mut(key)?.as_mut()
    }

    pub fn prefetch_for_event(&self, key: usize) {
        self.all.get(key).into_iter().flatten().for_each(Socket::prefetch_for_event);
    }

    /// Reads once from each socket. The `keys` must rise. [`Self::take_back`] should follow.
    pub fn read(&mut self, keys: &[usize], workers: &impl Workers) -> Vec<Reads> {
        self.readers.resize_with(workers.count(), Reader::default);
        let mut sockets = pick(&mut self.all, keys.iter().map(|&key| (key, key)));
        workers.share(
            &mut sockets,
            &mut self.readers,
            |_| SOCKETS_AT_A_TIME,
            |reader, sockets| {
                let fetch = |(socket, _): &(&mut Socket, _)| prefetch::<Socket>(socket);
                one_ahead(sockets, fetch, |(socket, key)| reader.read(*key, socket));
            },
        );
        self.readers.iter_mut().map(|it| mem::take(&mut it.reads)).collect()
    }

    /// Keeps the room of what [`Self::read`] has returned, for the next time.
    pub fn take_back(&mut self, all_reads: Vec<Reads>) {
        for (reader, mut reads) in self.readers.iter_mut().zip(all_reads) {
            reads.all.clear();
            reads.messages.clear();
            reads.messages.shrink_to(KEPT_BYTES / size_of::<Range<usize>>());
            reads.bytes.clear();
            reads.bytes.shrink_to(KEPT_BYTES);
            reader.reads = reads;
        }
    }

    /// Sends what is in the outbox while it `has_time`, and returns the keys of the sockets that it went to.
    pub fn flush(
        &mut self,
        workers: &impl Workers,
        has_time: impl Fn() -> bool + Sync,
    ) -> Vec<usize> {
        let Unsent { notices, messages } = &mut *self.outbox.0.lock().expect("no holder panics");
        if messages.is_empty() {
            return Vec::new();
        }
        messages.sort_by_key(|it| it.key);
        let runs = messages.chunk_by(|one, next| one.key == next.key);
        let mut sockets = pick(&mut self.all, runs.map(|run| (run[0].key, Some(run))));
        self.joined.resize_with(workers.count(), Vec::new);
        workers.share(
            &mut sockets,
            &mut self.joined,
            |_| SOCKETS_AT_A_TIME * usize::from(has_time()),
            |joined, sockets| {
                let fetch = |(socket, run): &(&mut Socket, Option<&[Outgoing]>)| {
                    prefetch::<Socket>(socket);
                    for Outgoing { frame, .. } in run.unwrap_or_default() {
                        prefetch(&frame[..frame.len().min(PREFETCHED_FRAME_BYTES)]);
                    }
                };
                one_ahead(sockets, fetch, |(socket, run)| {
                    send(socket, run.take().unwrap_or_default(), notices, joined);
                });
            },
        );
        // Sockets are taken in order, so the rest begins at the first that was left.
        let first_left = sockets.iter().find_map(|(_, run)| Some(run.as_ref()?[0].key));
        let sent = messages.partition_point(|it| first_left.is_none_or(|left| it.key < left));
        let mut keys = Vec::from_iter(messages.drain(..sent).map(|it| it.key));
        keys.dedup();
        if messages.is_empty() {
            notices.clear();
            notices.shrink_to(KEPT_BYTES);
        }
        keys
    }
}

impl Reader {
    fn read(&mut self, key: usize, socket: &mut Socket) {
        let (Reads { all, bytes, messages }, was_open) = (&mut self.reads, socket.is_open());
        let (ended, first) = (socket.receive(&mut self.inbox).err(), messages.len());
        messages.extend(self.inbox.messages().map(|message| append(bytes, message)));
        let (messages, overhead) = (first..messages.len(), self.inbox.overhead());
        let has_news = socket.is_open() && !was_open || !messages.is_empty();
        let has_a_part = self.inbox.has_a_part();
        let (announced_bytes, has_more) = (socket.announced_bytes(), socket.is_readable());
        all.push(Read {
            key,
            has_news,
            overhead,
            has_a_part,
            announced_bytes,
            has_more,
            ended,
            messages,
        });
    }
}

/// Has each item fetched into the cache during the system call for the one before.
fn one_ahead<T>(items: &mut [T], fetch: impl Fn(&T), mut serve: impl FnMut(&mut T)) {
    items.first().inspect(|first| fetch(first));
    for at in 0..items.len() {
        items.get(at + 1).inspect(|next| fetch(next));
        serve(&mut items[at]);
    }
}

fn append(buffer: &mut Vec<u8>, bytes: &[u8]) -> Range<usize> {
    buffer.extend_from_slice(bytes);
    buffer.len() - bytes.len()..buffer.len()
}

/// The sockets of some keys, which must rise, each with the work that came with its key.
fn pick<T>(
    all: &mut [Option<Socket>],
    work: impl Iterator<Item = (usize, T)>,
) -> Vec<(&mut Socket, T)> {
    let (mut rest, mut next) = (all.iter_mut(), 0);
    let take = |(key, work)| {
        let skipped = key - mem::replace(&mut next, key + 1);
        Some((rest.nth(skipped)?.as_mut()?, work))
    };
    work.filter_map(take).collect()
}

fn send(socket: &mut Socket, messages: &[Outgoing], notices: &[u8], joined: &mut Vec<u8>) {
    let length: usize = messages.iter().map(|it| it.notice.len() + it.frame.len()).sum();
    // A crowd's first frames would otherwise trickle out over many steps, a buffer at a time.
    // Earlier messages are still in the buffer, so it needs room for them too.
    // If the kernel won't make room, that is all that happens.
    let needs_room = length > limits::SEND_BUFFER_BYTES;
    if needs_room {
        _ = socket.set_send_buffer((2 * length).min(limits::MAX_MESSAGE_BYTES));
    }
    socket.send_all(messages.iter().map(|it| [&notices[it.notice.clone()], &it.frame]), joined);
    if needs_room {
        _ = socket.set_send_buffer(limits::SEND_BUFFER_BYTES);
    }
}
