//! Links that take only so many bytes a second from a server.
//!
//! The bot's own socket leads to a thread of its worker, which reads the server's no faster than
//! the link would. So TCP itself pushes back, and the server meets what it would on a real link.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    num::NonZeroU32,
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    runtime::Runtime,
    select,
    time::{Instant, sleep_until},
};

use crate::background_runtime;

/// What one packet holds on the internet. On loopback it would hold seconds of a narrow link.
const PACKET_BYTES: usize = 1400;
/// The kernel's buffer stands for the queue in a modem.
const QUEUE_BYTES: u32 = 8 << 10;
/// A timer that fires up to this late costs the link none of its rate.
const TIMER_SLACK: Duration = Duration::from_millis(5);

/// All the narrow links of one worker.
#[derive(Default)]
pub struct NarrowLinks {
    /// The thread, and where bots reach it. Most workers never need them.
    carrier: Option<(Runtime, std::net::TcpListener)>,
}

impl NarrowLinks {
    /// A socket that leads to `server` over a link of this rate, or with none, straight to it.
    pub fn dial(
        &mut self,
        server: SocketAddr,
        bytes_per_s: Option<NonZeroU32>,
    ) -> io::Result<mio::net::TcpStream> {
        let Some(bytes_per_s) = bytes_per_s else { return mio::net::TcpStream::connect(server) };
        let (runtime, listener) = match &mut self.carrier {
            Some(carrier) => carrier,
            none => none.insert((
                background_runtime()?,
                std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?,
            )),
        };
        let bots_end = std::net::TcpStream::connect(listener.local_addr()?)?;
        let links_end = loop {
            let (stream, caller) = listener.accept()?;
            if caller == bots_end.local_addr()? {
                break stream;
            }
        };
        bots_end.set_nonblocking(true)?;
        links_end.set_nonblocking(true)?;
        runtime.spawn(carry(links_end, server, bytes_per_s));
        Ok(mio::net::TcpStream::from_std(bots_end))
    }
}

/// If the server is down, the bot is hung up on.
async fn carry(
    bot: std::net::TcpStream,
    server: SocketAddr,
    bytes_per_s: NonZeroU32,
) -> io::Result<()> {
    let socket = if server.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Both must be set before the handshake, which tells the server of them.
    socket.set_recv_buffer_size(QUEUE_BYTES)?;
    SockRef::from(&socket).set_tcp_mss(PACKET_BYTES as u32)?;
    let (mut bot, mut server) = (TcpStream::from_std(bot)?, socket.connect(server).await?);
    bot.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((mut from_bot, to_bot), (from_server, mut to_server)) = (bot.split(), server.split());
    select! {
        ended = tokio::io::copy(&mut from_bot, &mut to_server) => ended.map(drop),
        ended = trickle(from_server, to_bot, bytes_per_s) => ended,
    }
}

/// Passes each packet on when its last byte would have arrived, and only then reads the next.
async fn trickle(
    mut source: impl AsyncRead + Unpin,
    mut sink: impl AsyncWrite + Unpin,
    bytes_per_s: NonZeroU32,
) -> io::Result<()> {
    let (mut packet, mut busy_until) = ([0; PACKET_BYTES], Instant::now());
    while let count @ 1.. = source.read(&mut packet).await? {
        let passage = Duration::from_secs(count as u64) / bytes_per_s.get();
        busy_until = busy_until.max(Instant::now() - TIMER_SLACK) + passage;
        sleep_until(busy_until).await;
        sink.write_all(&packet[..count]).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn the_servers_own_socket_fills_up_though_the_bot_reads_all_that_it_can() {
        const BYTES_PER_S: u32 = 400_000;
        let (mut links, listener) =
            (NarrowLinks::default(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let bot = links.dial(listener.local_addr().unwrap(), NonZeroU32::new(BYTES_PER_S));
        let mut bot = std::net::TcpStream::from(bot.unwrap());
        bot.set_nonblocking(false).unwrap();
        let reader = std::thread::spawn(move || bot.read_to_end(&mut Vec::new()).unwrap());

        let (mut server, began) = (listener.accept().unwrap().0, Instant::now());
        SockRef::from(&server).set_send_buffer_size(8 << 10).unwrap();
        server.write_all(&[7; 250_000]).unwrap();
        // The two kernels' buffers hold less than 50 kB of it.
        assert!(began.elapsed() >= Duration::from_secs(200_000) / BYTES_PER_S);
        drop(server);
        assert_eq!(reader.join().unwrap(), 250_000);
    }
}
