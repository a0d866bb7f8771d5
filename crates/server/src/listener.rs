//! A listening socket that neither spins nor dies when the process runs out of files.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use mio::{
    Interest, Registry, Token,
    net::{TcpListener, TcpStream},
};
use socket2::SockRef;

/// A whole server's viewers arrive at once when it dies. The kernel may allow fewer.
const BACKLOG: i32 = 65_535;

pub struct Listener {
    tcp: TcpListener,
    state: State,
}

#[derive(PartialEq)]
enum State {
    Drained,
    Ready,
    /// Connections wait in the kernel, and are tried again whenever the thread next wakes.
    Failing,
}

impl Listener {
    pub fn new(tcp: std::net::TcpListener, registry: &Registry, token: Token) -> io::Result<Self> {
        tcp.set_nonblocking(true)?;
        SockRef::from(&tcp).listen(BACKLOG)?;
        let mut tcp = TcpListener::from_std(tcp);
        registry.register(&mut tcp, token, Interest::READABLE)?;
        Ok(Self { tcp, state: State::Ready })
    }

    pub fn handle_event(&mut self) {
        if self.state == State::Drained {
            self.state = State::Ready;
        }
    }

    /// Whether a connection may be waiting. No further event comes for it.
    pub fn is_ready(&self) -> bool {
        self.state == State::Ready
    }

    /// Whether none is waiting, not even for a file.
    pub fn is_drained(&self) -> bool {
        self.state == State::Drained
    }

    pub fn accept(&mut self) -> Option<TcpStream> {
        if self.state == State::Drained {
            return None;
        }
        match self.tcp.accept() {
            Ok((tcp, _)) => return Some(tcp),
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.state = State::Drained,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(_) if self.state == State::Failing => {}
            Err(error) => {
                tracing::warn!(%error, "can't accept connections; raise the limit on open files");
                self.state = State::Failing;
            }
        }
        None
    }
}

/// Has a connection that leaves this machine use BBR, if the kernel allows that.
///
/// The usual congestion controls take every loss for a full link, and so can't carry a busy place to a
/// phone (`journal/pacing.md`). Loopback loses nothing, and is spared BBR's timers.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn prefer_bbr(tcp: &TcpStream) {
    #[cfg(target_os = "linux")]
    if tcp.peer_addr().is_ok_and(|it| !it.ip().to_canonical().is_loopback())
        && let Err(error) = SockRef::from(tcp).set_tcp_congestion(b"bbr")
    {
        static NOTED: std::sync::Once = std::sync::Once::new();
        NOTED.call_once(|| {
            tracing::info!(%error, "clients on lossy links will lag without BBR; load the module tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control")
        });
    }
}

/// Has the kernel end a connection on which bytes go unacknowledged for `patience`, if it can.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn give_up_after(tcp: &TcpStream, patience: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(tcp).set_tcp_user_timeout(Some(patience))?;
    Ok(())
}
