//! Puts a client far from the servers, by holding up the bytes of its connections.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::record::MS;

const READ_BYTES: usize = 16 << 10;
/// With this many reads on their way, the next waits, as it would for TCP's window.
const READS_IN_FLIGHT: usize = 1024;

/// The round trips of the viewers, as `docs/testing/benchmarking.md` defines them.
#[derive(Clone, Copy, Debug)]
pub enum Links {
    /// The same for everyone, in milliseconds. `local` is 0.
    Fixed(u16),
    /// A mix from 20 to 200 ms, with jitter.
    Internet,
}

impl FromStr for Links {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text {
            "local" => Self::Fixed(0),
            "internet" => Self::Internet,
            number => {
                Self::Fixed(number.parse().context("it is not `local` or `internet` either")?)
            }
        })
    }
}

/// How far one client is from every server. The default is not at all.
#[derive(Clone, Copy, Default)]
pub(crate) struct Distance {
    pub round_trip_us: u64,
    /// Each round trip takes up to this much longer.
    jitter_us: u64,
}

impl Links {
    /// The same `seed` always gives the same distance.
    pub(crate) fn distance(self, seed: u64) -> Distance {
        let (round_trip_ms, jitter_ms) = match self {
            Self::Fixed(round_trip_ms) => (round_trip_ms.into(), 0),
            Self::Internet => match StdRng::seed_from_u64(seed).random_range(0..100) {
                0..20 => (20, 5),
                20..50 => (40, 5),
                50..75 => (80, 5),
                75..90 => (120, 5),
                _ => (200, 5),
            },
        };
        Distance { round_trip_us: round_trip_ms * MS, jitter_us: jitter_ms * MS }
    }
}

impl Distance {
    fn one_way(self) -> Duration {
        Duration::from_micros((self.round_trip_us + rand::random_range(0..=self.jitter_us)) / 2)
    }

    /// Opens a TCP connection, which takes a round trip, and delays all that crosses it. So the
    /// handshakes of TLS and WebSocket take theirs too. Without TLS, its round trip is spent idle.
    pub(super) async fn connect(self, address: &str, has_tls: bool) -> Result<DuplexStream> {
        sleep(self.one_way()).await;
        let tcp = TcpStream::connect(address).await;
        sleep(self.one_way()).await;
        let mut tcp = tcp?;
        tcp.set_nodelay(true)?;
        if !has_tls {
            sleep(self.one_way() + self.one_way()).await;
        }
        let (near, far) = tokio::io::duplex(READ_BYTES);
        tokio::spawn(async move {
            let ((from_server, to_server), (from_client, to_client)) =
                (tcp.split(), tokio::io::split(far));
            tokio::select! {
                () = self.carry(from_client, to_server) => {}
                () = self.carry(from_server, to_client) => {}
            }
        });
        Ok(near)
    }

    /// Returns once the end of `source` has arrived, after all that came before it.
    async fn carry(self, mut source: impl AsyncRead + Unpin, mut sink: impl AsyncWrite + Unpin) {
        let (sender, mut in_flight) = mpsc::channel(READS_IN_FLIGHT);
        let read = async move {
            let mut buffer = vec![0; READ_BYTES];
            loop {
                let count = source.read(&mut buffer).await.unwrap_or(0);
                let bytes = Bytes::copy_from_slice(&buffer[..count]);
                if sender.send((Instant::now() + self.one_way(), bytes)).await.is_err()
                    || count == 0
                {
                    return;
                }
            }
        };
        let write = async {
            while let Some((due, bytes)) = in_flight.recv().await {
                sleep_until(due).await;
                // The other direction finds the connection broken, and may have last words to bring.
                sink.write_all(&bytes).await.ok();
            }
        };
        tokio::join!(read, write);
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn opening_and_both_directions_take_their_time_and_last_words_arrive() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, began) = (listener.local_addr().unwrap().to_string(), Instant::now());
        let mut client = Links::Fixed(60).distance(0).connect(&address, false).await.unwrap();
        assert!(began.elapsed() >= Duration::from_millis(120));
        let mut server = listener.accept().await.unwrap().0;

        let sent = Instant::now();
        client.write_u8(7).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 7);
        assert!(sent.elapsed() >= Duration::from_millis(30));

        let (sent, mut heard) = (Instant::now(), Vec::new());
        server.write_all(b"goodbye").await.unwrap();
        drop(server);
        client.read_to_end(&mut heard).await.unwrap();
        assert!(heard == b"goodbye" && sent.elapsed() >= Duration::from_millis(30));
    }
}
