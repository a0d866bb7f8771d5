//! One process of the proxy: it carries the links that a few servers dial.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::{Context, Result};
use meridian_world::HashMap;
use tokio::{
    io::AsyncWriteExt,
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    select,
    sync::watch,
    time::{Instant, sleep_until},
};

use super::{Hindrance, MAX_SERVERS, Way};
use crate::background_runtime;

/// The address of the way from server 0 to itself. The others follow it.
const FIRST_ADDRESS: u32 = Ipv4Addr::new(127, 128, 0, 0).to_bits();
/// The most that a delayed link has on its way, like TCP's largest window on Linux.
const WINDOW_BYTES: usize = 4 << 20;
const READ_BYTES: usize = 64 << 10;
const BACKLOG: u32 = 4096;

type Hindrances = watch::Receiver<HashMap<Way, Hindrance>>;

/// Carries links for a bench, until standard input ends.
///
/// Orders are lines of JSON. The first lists where the servers listen, and is answered with a port.
/// Each later one lists the ways that are hindered, and is answered once that holds.
pub fn carry_links() -> Result<()> {
    let mut orders = io::stdin().lines();
    let servers = serde_json::from_str(&orders.next().context("no bench gave any orders")??)?;
    let (runtime, (hindered, hindrances)) =
        (background_runtime()?, watch::channel(HashMap::default()));
    let listener = runtime.block_on(async { listen() }).context("can't listen on loopback")?;
    println!("{}", listener.local_addr()?.port());
    runtime.spawn(accept(listener, servers, hindrances));
    for order in orders {
        let mut ways: Vec<(Way, Hindrance)> = serde_json::from_str(&order?)?;
        // Of a way's hindrances the worst comes last, and so is the one that is kept.
        ways.sort_unstable();
        hindered.send_replace(ways.into_iter().collect());
        println!("null");
    }
    Ok(())
}

/// The loopback address that stands for a way.
pub fn address_of((from, to): Way) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS + (from * MAX_SERVERS + to) as u32)
}

fn way_of(caller: &TcpStream) -> Option<Way> {
    let IpAddr::V4(dialled) = caller.local_addr().ok()?.ip() else { return None };
    let number = dialled.to_bits().checked_sub(FIRST_ADDRESS)? as usize;
    dialled.is_loopback().then_some((number / MAX_SERVERS, number % MAX_SERVERS))
}

/// Listens at every loopback address, and at none that another machine can reach.
fn listen() -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.bind_device(Some(b"lo"))?;
    socket.bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
    socket.listen(BACKLOG)
}

async fn accept(listener: TcpListener, servers: Vec<SocketAddr>, hindrances: Hindrances) {
    loop {
        // Going on without this link would be a partition that nobody planned.
        let (caller, _) = listener.accept().await.expect("the proxy has room for every link");
        if let Some(way) = way_of(&caller)
            && let Some(&callee) = servers.get(way.1)
        {
            tokio::spawn(join(caller, callee, way, hindrances.clone()));
        }
    }
}

/// If the other server is down, the caller is hung up on.
async fn join(
    mut caller: TcpStream,
    callee: SocketAddr,
    (from, to): Way,
    hindrances: Hindrances,
) -> io::Result<()> {
    let mut callee = TcpStream::connect(callee).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    select! {
        ended = carry(from_caller, to_callee, (from, to), hindrances.clone()) => ended,
        ended = carry(from_callee, to_caller, (to, from), hindrances) => ended,
    }
}

/// Passes bytes on until the source hangs up. News of that is delayed or held like any other.
async fn carry(
    source: ReadHalf<'_>,
    mut sink: WriteHalf<'_>,
    way: Way,
    mut hindrances: Hindrances,
) -> io::Result<()> {
    // Each piece with the time at which it is due. An empty one is the end.
    let (mut pieces, mut held_bytes) = (VecDeque::<(Instant, Vec<u8>)>::new(), 0);
    loop {
        while let Some((_, piece)) = pieces.pop_front_if(|(due, _)| *due <= Instant::now()) {
            let healed = hindrances.wait_for(|all| all.get(&way) != Some(&Hindrance::Cut));
            if healed.await.is_err() || piece.is_empty() {
                return Ok(());
            }
            sink.write_all(&piece).await?;
            held_bytes -= piece.len();
        }
        let has_ended = pieces.back().is_some_and(|(_, piece)| piece.is_empty());
        let next_due = pieces.front().map(|(due, _)| *due);
        select! {
            () = sleep_until(next_due.unwrap_or_else(Instant::now)), if next_due.is_some() => {}
            piece = read(&source), if !has_ended && held_bytes < WINDOW_BYTES => {
                let delay = match hindrances.borrow().get(&way) {
                    Some(&Hindrance::Delay(delay)) => delay,
                    _ => Duration::ZERO,
                };
                held_bytes += piece.len();
                pieces.push_back((Instant::now() + delay, piece));
            }
        }
    }
}

/// The next bytes, or none at the end. A link that is quiet holds no buffer.
async fn read(source: &ReadHalf<'_>) -> Vec<u8> {
    while source.readable().await.is_ok() {
        let mut buffer = Vec::with_capacity(READ_BYTES);
        if !source.try_read_buf(&mut buffer).is_err_and(|it| it.kind() == ErrorKind::WouldBlock) {
            buffer.shrink_to_fit();
            return buffer;
        }
    }
    Vec::new()
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncReadExt, time::timeout};

    use super::*;

    /// A link from server 255 to server 1, on which only that way is hindered.
    async fn link(
        hindrance: Hindrance,
    ) -> (TcpStream, TcpStream, watch::Sender<HashMap<Way, Hindrance>>) {
        let (proxy, server) = (listen().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let route = (address_of((255, 1)), proxy.local_addr().unwrap().port());
        let (hindered, hindrances) = watch::channel(HashMap::from_iter([((255, 1), hindrance)]));
        tokio::spawn(accept(proxy, vec![server.local_addr().unwrap(); 2], hindrances));
        (TcpStream::connect(route).await.unwrap(), server.accept().await.unwrap().0, hindered)
    }

    #[tokio::test]
    async fn a_cut_holds_one_way_until_it_heals_and_leaves_the_other_open() {
        let (mut caller, mut callee, hindered) = link(Hindrance::Cut).await;
        caller.write_u8(1).await.unwrap();
        callee.write_u8(2).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(100), callee.read_u8()).await.is_err());

        hindered.send_replace(HashMap::default());
        assert_eq!(callee.read_u8().await.unwrap(), 1);
    }

    #[tokio::test]
    async fn a_delay_keeps_every_byte_in_order_and_the_hang_up_last() {
        let delay = Duration::from_millis(100);
        let (mut caller, mut callee, _hindered) = link(Hindrance::Delay(delay)).await;
        let sent = Vec::from_iter((0..2 * WINDOW_BYTES).map(|at| (at % 251) as u8));
        let (began, mut received) = (Instant::now(), Vec::new());
        let send = async {
            caller.write_all(&sent).await.unwrap();
            drop(caller);
        };
        let receive = async {
            received.push(callee.read_u8().await.unwrap());
            assert!(began.elapsed() >= delay);
            callee.read_to_end(&mut received).await.unwrap();
        };
        tokio::join!(send, receive);
        assert!(received == sent);
    }
}
