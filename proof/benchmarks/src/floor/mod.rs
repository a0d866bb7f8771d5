//! The socket floor: what a server costs that only reads inputs and writes ready-made frames.
//!
//! The server is one thread of this process, so the process's CPU time is the server's. Its
//! clients are other processes. Connections are plain TCP, and messages have WebSocket's sizes.

pub mod clients;

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    os::fd::AsRawFd,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use cpu_time::ProcessTime;
use mio::{Events, Interest, Poll, Token, unix::SourceFd};

use self::clients::Clients;

/// Each client gets one frame a tick, and sends one input.
const TICK: Duration = Duration::from_millis(100);
const STEPS_PER_TICK: u32 = 5;
const WARMUP: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Connections. One thread must keep up with them all.
    #[arg(long, default_value_t = 1172, value_parser = clap::value_parser!(u32).range(1..))]
    clients: u32,
    /// The size of each frame.
    #[arg(long, default_value_t = 2400, value_parser = clap::value_parser!(u32).range(1..))]
    frame_bytes: u32,
    /// How long to measure.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
}

/// What the serving thread shares with the measuring one.
struct Service {
    frame: Vec<u8>,
    bytes_read: AtomicU64,
    bytes_written: AtomicU64,
    is_over: AtomicBool,
}

/// Rates over the measured time.
struct Figures {
    cores: f64,
    inputs_per_s: f64,
    frames_per_s: f64,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (clients, streams) = Clients::connect(&listener, args.clients)
        .context("can't connect the clients; is `ulimit -n` high enough?")?;
    let service = Service {
        frame: vec![0x82; args.frame_bytes as usize],
        bytes_read: AtomicU64::new(0),
        bytes_written: AtomicU64::new(0),
        is_over: AtomicBool::new(false),
    };
    let figures = thread::scope(|scope| {
        let meter = scope.spawn(|| service.measure(Duration::from_secs(args.seconds)));
        let served = service.serve(&streams);
        served.map(|()| meter.join().expect("measuring doesn't panic"))
    })?;
    streams.iter().try_for_each(|stream| stream.shutdown(Shutdown::Write))?;
    let (received, written) = (clients.bytes_received()?, service.bytes_written.load(Relaxed));
    ensure!(received == written, "{written} bytes were written, but {received} arrived");

    let Figures { cores, inputs_per_s, frames_per_s } = figures;
    println!("{inputs_per_s:.0} inputs/s and {frames_per_s:.0} frames/s on {cores:.3} cores");
    let due_per_s = f64::from(args.clients) / TICK.as_secs_f64();
    if inputs_per_s.min(frames_per_s) < 0.97 * due_per_s {
        println!("invalid: {due_per_s:.0} a second were due; try fewer clients");
    } else {
        println!("{:.0} clients a core", f64::from(args.clients) / cores);
    }
    Ok(())
}

impl Service {
    /// Watches the service for `span` after a warm-up, and then ends it.
    fn measure(&self, span: Duration) -> Figures {
        let counts = || [&self.bytes_read, &self.bytes_written].map(|count| count.load(Relaxed));
        thread::sleep(WARMUP);
        let (start, cpu, before) = (Instant::now(), ProcessTime::now(), counts());
        thread::sleep(span);
        let (seconds, cpu, after) = (start.elapsed().as_secs_f64(), cpu.elapsed(), counts());
        self.is_over.store(true, Relaxed);
        Figures {
            cores: cpu.as_secs_f64() / seconds,
            inputs_per_s: (after[0] - before[0]) as f64 / clients::INPUT.len() as f64 / seconds,
            frames_per_s: (after[1] - before[1]) as f64 / self.frame.len() as f64 / seconds,
        }
    }

    /// Wakes once a step, reads whatever has come, and writes to a fifth of the connections.
    /// journal/socket-floor.md compares this with tokio tasks and with io_uring.
    fn serve(&self, streams: &[TcpStream]) -> io::Result<()> {
        let mut poll = Poll::new()?;
        for (position, stream) in streams.iter().enumerate() {
            let mut source = SourceFd(&stream.as_raw_fd());
            poll.registry().register(&mut source, Token(position), Interest::READABLE)?;
        }
        let (mut events, mut buffer) = (Events::with_capacity(streams.len()), vec![0; 1 << 16]);
        let start = Instant::now();
        for step in (0..).take_while(|_| !self.is_over.load(Relaxed)) {
            thread::sleep((start + TICK / STEPS_PER_TICK * step).duration_since(Instant::now()));
            poll.poll(&mut events, Some(Duration::ZERO))?;
            for mut stream in events.iter().map(|event| &streams[event.token().0]) {
                self.bytes_read.fetch_add(moved(stream.read(&mut buffer))?, Relaxed);
            }
            let due = streams.iter().skip((step % STEPS_PER_TICK) as usize);
            for mut stream in due.step_by(STEPS_PER_TICK as usize) {
                self.bytes_written.fetch_add(moved(stream.write(&self.frame))?, Relaxed);
            }
        }
        Ok(())
    }
}

/// Takes a socket that isn't ready as one that moved no bytes.
fn moved(result: io::Result<usize>) -> io::Result<u64> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        result => result.map(|bytes| bytes as u64),
    }
}
