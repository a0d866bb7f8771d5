//! Plays one viewer's frames to an SDK, in real time and over a socket, and measures its CPU time.
//!
//! The program logs in, and once its session has ended prints how many enters, updates and leaves
//! it was told of, and the sum of their numbers. Those must be right.

use std::{
    fs,
    net::{TcpListener, TcpStream},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use meridian_protocol::{
    frame::{Event, Set},
    join_notice,
    wire::{self, Notice, close::Reason, request::Kind},
};
use meridian_world::{ObjectId, Version, World};
use prost::Message;
use tungstenite::WebSocket;

use super::WARMUP_MS;

/// One viewer's frames, and when each was written.
#[derive(Default)]
pub struct Recording(Vec<(u32, Vec<u8>)>);

impl Recording {
    pub fn push(&mut self, t_ms: u32, frame: &[u8]) {
        self.0.push((t_ms, frame.to_vec()));
    }

    /// The size of the set after each frame past the warm-up, on average.
    pub fn mean_set(&self) -> usize {
        let (mut set, mut sizes) = (Set::default(), Vec::new());
        for (t_ms, frame) in &self.0 {
            set.apply(frame, |_| {}).expect("the view wrote it");
            sizes.extend((*t_ms >= WARMUP_MS).then(|| set.len()));
        }
        sizes.iter().sum::<usize>() / sizes.len().max(1)
    }

    fn timed_bytes(&self) -> usize {
        self.0.iter().filter(|(t_ms, _)| *t_ms >= WARMUP_MS).map(|(_, frame)| frame.len()).sum()
    }

    pub fn replay(&self, avatar: ObjectId, world: &World, commands: &[String]) -> Result<()> {
        let (mut set, mut counts, mut sum) = (Set::default(), [0_u32; 2], 0_u32);
        for (t_ms, frame) in &self.0 {
            set.apply(frame, |event| {
                let numbers = match event {
                    Event::Enter(it) | Event::Update(it) => {
                        it.id.0
                            + it.version.0
                            + u64::from(it.pose.place.x)
                            + u64::from(it.pose.rotation.yaw)
                    }
                    Event::Leave(id) => id.0,
                    _ => return,
                };
                counts[usize::from(*t_ms >= WARMUP_MS)] += 1;
                sum = sum.wrapping_add(numbers as u32);
            })?;
        }
        let seconds = f64::from(self.0.last().map_or(0, |it| it.0).saturating_sub(WARMUP_MS)) / 1e3;
        let (kb, events) =
            (self.timed_bytes() as f64 / 1e3 / seconds, f64::from(counts[1]) / seconds);
        println!(
            "viewer {avatar} sees {} objects on average, and is sent {kb:.0} kB and {events:.0} events a second",
            self.mean_set()
        );

        // A browser or a game's loop costs something even with no frames, so that is measured too.
        let idle = Self(self.0.iter().map(|&(t_ms, _)| (t_ms, Vec::new())).collect());
        let runs = [(self, format!("{} {sum}", counts[0] + counts[1])), (&idle, "0 0".to_owned())];
        let ms_a_second = |command: &str, (recording, expected): &(&Self, String)| {
            let (cpu, printed) = recording.play(world, command)?;
            ensure!(printed.trim() == expected, "`{command}` printed {printed:?}, not {expected}");
            Ok(cpu.as_secs_f64() * 1e3 / seconds)
        };
        println!("ms of CPU a second: with frames, with none, and the difference");
        // All at once, so that whatever else the machine does weighs on each alike.
        thread::scope(|scope| {
            let start =
                |command| runs.each_ref().map(|run| scope.spawn(move || ms_a_second(command, run)));
            for (command, plays) in
                commands.iter().zip(Vec::from_iter(commands.iter().map(|it| start(it))))
            {
                let [busy, idle] = plays.map(|play| play.join().expect("a replay panicked"));
                let (busy, idle) = (busy?, idle?);
                println!("{busy:6.1} {idle:6.1} {:6.1}  {command}", busy - idle);
            }
            Ok(())
        })
    }

    /// The CPU time that the command took after the warm-up, and what it printed.
    fn play(&self, world: &World, command: &str) -> Result<(Duration, String)> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let line = format!("{command} ws://{}", listener.local_addr()?);
        let child = Command::new("sh").args(["-c", &line]).stdout(Stdio::piped()).spawn()?;
        let stream = accept(&listener).with_context(|| format!("`{command}` never connected"))?;
        let mut socket = welcome(stream, world)?;

        let (start, mut cpu_before) = (Instant::now(), None);
        for (index, (t_ms, frame)) in self.0.iter().enumerate() {
            let due = Duration::from_millis((t_ms - self.0[0].0).into());
            thread::sleep(due.saturating_sub(start.elapsed()));
            if *t_ms >= WARMUP_MS && cpu_before.is_none() {
                cpu_before = Some(cpu_of_family(child.id()));
            }
            send(
                &mut socket,
                &Notice { floor: vec![1; 32], renumber: index == 0, ..Notice::default() },
                frame,
            )?;
        }
        // The last frame is counted too.
        thread::sleep(Duration::from_millis(50));
        let cpu = cpu_of_family(child.id()).saturating_sub(cpu_before.unwrap_or_default());
        let close = Some(wire::Close { reason: Reason::AvatarGone.into(), ..Default::default() });
        send(&mut socket, &Notice { close, ..Notice::default() }, &[])?;
        Ok((cpu, String::from_utf8(child.wait_with_output()?.stdout)?))
    }
}

/// Gives up after half a minute.
fn accept(listener: &TcpListener) -> Option<TcpStream> {
    listener.set_nonblocking(true).ok()?;
    (0..3000).find_map(|_| {
        thread::sleep(Duration::from_millis(10));
        Some(listener.accept().ok()?.0)
    })
}

fn welcome(stream: TcpStream, world: &World) -> Result<WebSocket<TcpStream>> {
    stream.set_nodelay(true)?;
    let mut socket = tungstenite::accept(stream)?;
    let greeting = Some(wire::Greeting::default());
    send(&mut socket, &Notice { greeting, timestamp: vec![0; 18], ..Notice::default() }, &[])?;
    let welcome =
        Some(wire::Welcome { world: Some(world.into()), window: 1024, ..Default::default() });
    send(&mut socket, &Notice { welcome, ..Notice::default() }, &[])?;
    while !matches!(wire::Request::decode(socket.read()?.into_data())?.kind, Some(Kind::Submit(_)))
    {
    }
    let mut logged_in = Notice::default();
    logged_in.push_answer(1, Ok(Version(1)));
    send(&mut socket, &logged_in, &[])?;
    Ok(socket)
}

fn send(socket: &mut WebSocket<TcpStream>, notice: &Notice, frame: &[u8]) -> Result<()> {
    let mut message = Vec::new();
    join_notice(notice, &mut message);
    message.extend(frame);
    Ok(socket.send(message.into())?)
}

/// That of every thread of a process and of its descendants, as a browser has many of both.
fn cpu_of_family(pid: u32) -> Duration {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let of_thread = |thread: fs::DirEntry| {
        let numbers = |file| {
            let text = fs::read_to_string(thread.path().join(file)).unwrap_or_default();
            Vec::from_iter(text.split_whitespace().filter_map(|word| word.parse::<u64>().ok()))
        };
        let own = Duration::from_nanos(numbers("schedstat").first().copied().unwrap_or(0));
        own + numbers("children")
            .into_iter()
            .map(|child| cpu_of_family(child as u32))
            .sum::<Duration>()
    };
    threads.map(of_thread).sum()
}
