//! A proxy on every link between two servers, so that links can be cut without root.

use std::sync::Arc;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// From one server to another.
pub(super) type Direction = (usize, usize);

#[derive(Default)]
pub(super) struct Network {
    cuts: Arc<watch::Sender<Vec<Direction>>>,
    proxies: JoinSet<()>,
}

impl Network {
    /// Returns the address that stands for `target` on this link.
    pub async fn add_link(
        &mut self,
        host: &str,
        link: Direction,
        target: String,
    ) -> Result<String> {
        let listener = TcpListener::bind((host, 0)).await?;
        let address = listener.local_addr()?.to_string();
        let cuts = self.cuts.clone();
        self.proxies.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(relay(caller, target.clone(), link, cuts.subscribe()));
            }
        });
        Ok(address)
    }

    /// Cuts these directions, and heals all others.
    pub fn cut(&self, directions: Vec<Direction>) {
        self.cuts.send_replace(directions);
    }
}

type Cuts = watch::Receiver<Vec<Direction>>;

async fn relay(caller: TcpStream, target: String, (from, to): Direction, cuts: Cuts) -> Result<()> {
    let called = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    called.set_nodelay(true)?;
    let ((said, to_caller), (replied, to_called)) = (caller.into_split(), called.into_split());
    tokio::select! {
        end = pump(said, to_called, (from, to), cuts.clone()) => end,
        end = pump(replied, to_caller, (to, from), cuts) => end,
    }
}

/// While its direction is cut it holds the bytes back, and even the close, as TCP would.
async fn pump(
    mut source: OwnedReadHalf,
    mut sink: OwnedWriteHalf,
    direction: Direction,
    mut cuts: Cuts,
) -> Result<()> {
    let mut buffer = vec![0; 65_536];
    loop {
        let length = source.read(&mut buffer).await.unwrap_or(0);
        cuts.wait_for(|cuts| !cuts.contains(&direction)).await?;
        if length == 0 {
            return Ok(());
        }
        sink.write_all(&buffer[..length]).await?;
    }
}
