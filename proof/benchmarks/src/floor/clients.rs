//! The floor's clients, which send an input every tick and read all that they are sent.

use std::{
    env,
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    thread,
    time::Instant,
};

use anyhow::ensure;
use mio::{Events, Interest, Poll, Token};

use super::{TICK, moved};

/// As long as a masked WebSocket message that submits one move.
pub const INPUT: [u8; 48] = [0x82; 48];
/// Few enough that no process of clients is the bottleneck.
const CLIENTS_A_PROCESS: u32 = 1250;

#[derive(clap::Args)]
pub struct Args {
    server: SocketAddr,
    count: u32,
}

/// The processes of one run. Each ends when its connections do.
pub struct Clients(Vec<Child>);

impl Clients {
    /// Starts `count` clients, and gives the server's end of each connection.
    pub fn connect(listener: &TcpListener, count: u32) -> anyhow::Result<(Self, Vec<TcpStream>)> {
        let (mut children, mut streams) = (Vec::new(), Vec::new());
        listener.set_nonblocking(true)?;
        while streams.len() < count as usize {
            let share = CLIENTS_A_PROCESS.min(count - streams.len() as u32);
            let mut child = Command::new(env::current_exe()?)
                .args(["floor-clients", &listener.local_addr()?.to_string(), &share.to_string()])
                .stdout(Stdio::piped())
                .spawn()?;
            for _ in 0..share {
                streams.push(accept(listener, &mut child)?);
            }
            children.push(child);
        }
        Ok((Self(children), streams))
    }

    /// Waits for the clients to see their connections end.
    pub fn bytes_received(self) -> anyhow::Result<u64> {
        let count = |child: Child| {
            let output = child.wait_with_output()?;
            ensure!(output.status.success(), "a process of clients failed");
            Ok(String::from_utf8(output.stdout)?.trim().parse::<u64>()?)
        };
        self.0.into_iter().map(count).sum()
    }
}

fn accept(listener: &TcpListener, from: &mut Child) -> anyhow::Result<TcpStream> {
    loop {
        match listener.accept() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => thread::yield_now(),
            accepted => return Ok(prepared(accepted?.0)?),
        }
        ensure!(from.try_wait()?.is_none(), "a process of clients failed");
    }
}

fn prepared(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    stream.set_nonblocking(true)?;
    Ok(stream)
}

/// Plays clients until the server has ended them all, and prints how many bytes they got.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let mut poll = Poll::new()?;
    let mut streams = Vec::new();
    for token in (0..args.count as usize).map(Token) {
        let mut stream = mio::net::TcpStream::from_std(prepared(TcpStream::connect(args.server)?)?);
        poll.registry().register(&mut stream, token, Interest::READABLE)?;
        streams.push(stream);
    }
    let (mut events, mut buffer) = (Events::with_capacity(streams.len()), vec![0; 1 << 16]);
    let (mut open, mut received, mut turn) = (streams.len(), 0, 0);
    let mut next_input = Instant::now();
    while open > 0 {
        while next_input <= Instant::now() {
            moved(streams[turn].write(&INPUT))?;
            turn = (turn + 1) % streams.len();
            next_input += TICK / args.count;
        }
        poll.poll(&mut events, Some(next_input.duration_since(Instant::now())))?;
        for event in &events {
            loop {
                let bytes = moved(streams[event.token().0].read(&mut buffer))?;
                received += bytes;
                if bytes < buffer.len() as u64 {
                    break;
                }
            }
            if event.is_read_closed() {
                poll.registry().deregister(&mut streams[event.token().0])?;
                open -= 1;
            }
        }
    }
    println!("{received}");
    Ok(())
}
