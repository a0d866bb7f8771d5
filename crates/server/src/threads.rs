//! The three loops that carry input to the logic, and its output away.

use std::{
    io, iter, mem, panic,
    path::PathBuf,
    process,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{Receiver, SyncSender},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use meridian_node::{Front, Host, ToFront, ToHost};
use meridian_placement::Map;
use meridian_replication::{Disk, DiskError, Saved, Write};
use meridian_trace::{Step, Task, Thread};
use meridian_world::{Moment, RegionId, Stamp, Timings, timing};
use mio::{Events, Poll, Token, Waker};

use crate::{
    clients::{Client, Clients},
    clock::{Clock, process_time, thread_time, wait, wall_clock},
    memory,
    peers::Peers,
    pool::Pool,
    tracer::{Stopwatch, Tracer},
};

/// Beyond any link's token, and not the peer listener's.
pub const WAKER: Token = Token(usize::MAX - 1);

/// Even when steps follow each other with no rest, arrivals and links get this share of the time. A client
/// that can't get in loses its avatar in the end, and a link that isn't read loses its views.
const STEP_TIME_OVER_DOOR_TIME: u32 = 2;

/// Asking has the kernel go through all the threads.
const CPU_READING_INTERVAL: Duration = Duration::from_millis(100);

const CANNOT_SAVE: &str = "the server has stopped, since it can't save changes";

/// Something to do on the thread that has an `L`.
pub type Call<L> = Box<dyn FnOnce(&mut L) + Send>;

/// How long each thread takes over one round of its work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rounds {
    /// One step of the front, from reading clients to writing their frames.
    pub step: Timings,
    /// All that the host does between two waits.
    pub host_turn: Timings,
    /// One write to the log, with its fsync.
    pub save: Timings,
}

/// What all of a server's threads can see.
pub struct Shared {
    pub clock: Clock,
    pub tracer: Tracer,
    pub is_stopping: AtomicBool,
    pub is_ready: AtomicBool,
    rounds: Mutex<Rounds>,
    map: Mutex<Arc<Map>>,
    host: Waker,
    host_thread: OnceLock<thread::Thread>,
}

impl Shared {
    pub fn new(map: Arc<Map>, host: Waker) -> Self {
        let clock = Clock::start();
        Self {
            clock,
            tracer: Tracer::new(clock),
            is_stopping: AtomicBool::new(false),
            is_ready: AtomicBool::new(false),
            rounds: Mutex::default(),
            map: Mutex::new(map),
            host,
            host_thread: OnceLock::new(),
        }
    }

    pub fn set_map(&self, map: Arc<Map>) {
        *self.map.lock().expect("no holder panics") = map;
    }

    pub fn rounds(&self) -> Rounds {
        *self.rounds.lock().expect("no holder panics")
    }

    fn end_round(&self, began: Moment, which: fn(&mut Rounds) -> &mut Timings) {
        memory::release_if_due(began);
        let took = self.clock.now() - began;
        which(&mut self.rounds.lock().expect("no holder panics")).record(took);
    }

    /// Wakes the host thread, whether it is napping or waiting for packets.
    fn wake_host(&self) -> io::Result<()> {
        self.host_thread.get().inspect(|thread| thread.unpark());
        self.host.wake()
    }

    /// Brings `map` up to date, and says whether that changed it.
    fn refresh(&self, map: &mut Arc<Map>) -> bool {
        let latest = self.map.lock().expect("no holder panics");
        let is_new = !Arc::ptr_eq(map, &latest);
        if is_new {
            *map = latest.clone();
        }
        is_new
    }
}

pub struct DiskThread {
    pub disk: Disk,
    pub writes: Receiver<Write>,
    pub saved: SyncSender<Saved>,
}

impl DiskThread {
    /// Never retries: after a failed fsync the kernel may call lost pages clean.
    pub fn run(mut self, shared: &Shared) -> Result<()> {
        let mut stopwatch = Stopwatch::new(&shared.tracer, Thread::Disk);
        for write in self.writes {
            let began = shared.clock.now();
            stopwatch.start(began, began);
            let saved = self.disk.write(&[write]).context(CANNOT_SAVE)?;
            _ = self.saved.send(saved);
            shared.wake_host()?;
            stopwatch.stop(Task::Saving);
            shared.end_round(began, |rounds| &mut rounds.save);
        }
        Ok(())
    }
}

/// Has a failed fsync in `data` end this process with a plain message, and not as a bug would.
pub fn exit_on_failed_fsync(data: PathBuf) {
    let report_bug = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let Some(error) = DiskError::behind(panic, &data) else { return report_bug(panic) };
        tracing::error!("{CANNOT_SAVE}: {error}");
        process::exit(1);
    }));
}

pub struct HostThread {
    pub host: Host,
    pub peers: Peers,
    pub poll: Poll,
    pub to_disk: SyncSender<Write>,
    pub from_disk: Receiver<Saved>,
    pub to_front: SyncSender<Vec<ToFront>>,
    pub from_front: Receiver<Vec<ToHost>>,
    pub calls: Receiver<Call<Host>>,
    /// One write at a time. Whatever gathers meanwhile shares the next fsync.
    pub is_saving: bool,
}

impl HostThread {
    pub fn run(mut self, shared: &Shared, mut map: Arc<Map>) -> Result<()> {
        shared.host_thread.get_or_init(thread::current);
        let (mut events, mut next_cpu_reading) = (Events::with_capacity(1024), Moment(0));
        let mut stopwatch = Stopwatch::new(&shared.tracer, Thread::Host);
        while !shared.is_stopping.load(Relaxed) {
            let idle = self.host.next_timeout() - shared.clock.now();
            let timeout = if self.peers.has_unread() { Duration::ZERO } else { idle };
            wait(&mut self.poll, &mut events, timeout)?;
            events.iter().for_each(|event| self.peers.handle_event(event));
            let now = shared.clock.now();
            stopwatch.start(self.host.next_timeout(), now);
            if shared.refresh(&mut map) {
                self.peers.handle_map(&map);
                self.host.handle_map(now, map.clone());
            }
            if now >= next_cpu_reading {
                next_cpu_reading = now + CPU_READING_INTERVAL;
                self.host.handle_cpu_time(now, process_time());
            }
            // Input comes before timeouts, so that a peer isn't blamed for this thread's own delay.
            self.take_input(now);
            stopwatch.lap(Task::Receiving);
            if now >= self.host.next_timeout() {
                self.host.handle_timeout(now, wall_clock());
            }
            self.calls.try_iter().for_each(|call| call(&mut self.host));
            stopwatch.lap(Task::Proposing);
            self.give_output(now);
            iter::from_fn(|| self.host.poll_commit_time())
                .for_each(|it| shared.tracer.add_commit(it));
            stopwatch.stop(Task::Applying);
            shared.end_round(now, |rounds| &mut rounds.host_turn);
            let has_work = self.host.next_timeout() <= now || self.peers.has_unread();
            if !(has_work || self.host.is_hurried()) {
                // Being woken costs a host more than a packet does, so it takes a few at a time.
                let now = shared.clock.now();
                let nap = now.next_beat(timing::HOP, Duration::ZERO) - now;
                thread::park_timeout(nap);
            }
        }
        Ok(())
    }

    fn take_input(&mut self, now: Moment) {
        if let Ok(saved) = self.from_disk.try_recv() {
            self.is_saving = false;
            self.host.handle_saved(now, saved);
        }
        self.peers.receive(now, |from, packet| self.host.handle_packet(now, from, packet));
        for message in self.from_front.try_iter().flatten() {
            self.host.handle_front(now, message);
        }
    }

    fn give_output(&mut self, now: Moment) {
        if !self.is_saving
            && let Some(write) = self.host.poll_write()
        {
            self.is_saving = true;
            _ = self.to_disk.send(write);
        }
        while let Some((to, packet)) = self.host.poll_packet() {
            self.peers.send(now, to, &packet);
        }
        self.peers.flush(now);
        // The front isn't woken: it could do nothing with these before its next step.
        offer(&self.to_front, || self.host.poll_front());
    }
}

pub struct FrontThread {
    pub front: Front<Client>,
    pub clients: Clients,
    /// The links to other servers' fronts.
    pub peers: Peers,
    pub threads: usize,
    pub to_host: SyncSender<Vec<ToHost>>,
    pub from_host: Receiver<Vec<ToFront>>,
    pub calls: Receiver<Call<Front<Client>>>,
    /// How far the deliveries since the last step have brought each feed.
    pub feeds: Vec<(RegionId, Stamp)>,
}

impl FrontThread {
    pub fn run(mut self, shared: &Shared, mut map: Arc<Map>) -> Result<()> {
        let pool = Pool::around(self.threads)?;
        let mut door_open_until = Moment(0);
        let mut stopwatch = Stopwatch::new(&shared.tracer, Thread::Front);
        while !shared.is_stopping.load(Relaxed) {
            let idle = self.front.next_step() - shared.clock.now();
            let events =
                self.clients.wait(if self.peers.has_unread() { Duration::ZERO } else { idle })?;
            events.iter().for_each(|event| self.peers.handle_event(event));
            self.front.handle_wall_clock(wall_clock());
            // Relayed frames are passed on as they come, since they have waited for one step already.
            let now = shared.clock.now();
            self.peers.receive(now, |from, packet| self.front.handle_packet(now, from, packet));
            let has_more = self.clients.serve_arrivals(shared.clock.now(), &mut self.front)
                || self.peers.has_unread();
            self.give_output(shared)?;
            let now = shared.clock.now();
            if now >= self.front.next_step() && !(has_more && now < door_open_until) {
                stopwatch.start(self.front.next_step(), now);
                if shared.refresh(&mut map) {
                    self.peers.handle_map(&map);
                    self.front.handle_map(now, map.clone());
                }
                let worked_before = thread_time();
                self.step(shared, &pool, &mut stopwatch)?;
                shared.end_round(now, |rounds| &mut rounds.step);
                self.calls.try_iter().for_each(|call| call(&mut self.front));
                stopwatch.stop(Task::Reviewing);
                let ended = shared.clock.now();
                self.front.handle_step_time(ended - now, thread_time() - worked_before);
                door_open_until = ended + (ended - now) / STEP_TIME_OVER_DOOR_TIME;
            }
        }
        Ok(())
    }

    fn step(&mut self, shared: &Shared, pool: &Pool, stopwatch: &mut Stopwatch) -> Result<()> {
        let began = shared.clock.now();
        self.hear_host(began);
        self.clients.serve_batch(began, &mut self.front, pool)?;
        let now = stopwatch.lap(Task::Reading);
        self.hear_host(now);
        // First, so that changes are being committed while the feeds are read and frames written.
        self.front.forward(now);
        self.give_output(shared)?;
        let (forwarded, feeds) = (stopwatch.lap(Task::Forwarding), mem::take(&mut self.feeds));
        let mut step = Step { began, forwarded, fed: forwarded, feeds };
        self.front.step_in_parts(now, pool, |task| {
            let ended = stopwatch.lap(task);
            if task == Task::Feeds {
                step.fed = ended;
            }
        });
        shared.tracer.add_step(step);
        shared.is_ready.store(self.front.is_ready(), Relaxed);
        self.give_output(shared)
    }

    fn hear_host(&mut self, now: Moment) {
        for news in self.from_host.try_iter().flatten() {
            self.feeds.extend(news.feed_stamps().into_iter().flatten());
            self.front.handle_host(now, news);
        }
    }

    fn give_output(&mut self, shared: &Shared) -> Result<()> {
        let now = shared.clock.now();
        if offer(&self.to_host, || self.front.poll_host(now)) {
            shared.wake_host()?;
        }
        while let Some((to, packet)) = self.front.poll_packet() {
            self.peers.send(now, to, &packet);
        }
        self.peers.flush(now);
        self.clients.see_off(now, &mut self.front);
        Ok(())
    }
}

/// Passes all that `poll` gives to another thread, and says whether there was any.
/// If that thread is far behind the batch is dropped, which the logic takes as lost packets.
fn offer<M>(queue: &SyncSender<Vec<M>>, poll: impl FnMut() -> Option<M>) -> bool {
    let batch: Vec<M> = iter::from_fn(poll).collect();
    !batch.is_empty() && queue.try_send(batch).is_ok()
}
