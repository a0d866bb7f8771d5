//! A blocking connection to or from the embedded store, perhaps under mutual TLS.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
    time::Instant,
};

use meridian_socket::{Authority, ClientTls, ServerTls};
use rustls::{ClientConnection, ServerConnection, StreamOwned};

/// Both ends of the connections among those who hold `secret`.
pub(super) fn tls_for(secret: &[u8; 32]) -> (ServerTls, ClientTls) {
    let authority = Authority::derive(secret, "the directory");
    authority.and_then(|authority| authority.mutual()).expect("any secret makes an authority")
}

pub(super) enum Channel {
    Plain(TcpStream),
    Accepted(Box<StreamOwned<ServerConnection, TcpStream>>),
    Dialled(Box<StreamOwned<ClientConnection, TcpStream>>),
}

trait Duplex: Read + Write {}
impl<T: Read + Write> Duplex for T {}

impl Channel {
    pub fn accepted(tcp: TcpStream, tls: Option<&ServerTls>) -> io::Result<Self> {
        let Some(tls) = tls else { return Ok(Self::Plain(tcp)) };
        Ok(Self::Accepted(StreamOwned::new(tls.accept()?, tcp).into()))
    }

    /// Finishes any TLS handshake by `deadline`, however slowly the other end trickles it.
    pub fn shake_hands(&mut self, deadline: Instant) -> io::Result<()> {
        let Self::Accepted(tls) = self else { return Ok(()) };
        let StreamOwned { conn, sock } = &mut **tls;
        while conn.is_handshaking() {
            // No time left is an error too.
            sock.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
            if uninterrupted(|| conn.read_tls(sock))? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let outcome = conn.process_new_packets();
            // Even after a failure, since an alert tells the other end why.
            while conn.wants_write() {
                conn.write_tls(sock)?;
            }
            outcome.map_err(io::Error::other)?;
        }
        Ok(())
    }

    pub fn dialled(tcp: TcpStream, tls: Option<&ClientTls>) -> io::Result<Self> {
        let Some(tls) = tls else { return Ok(Self::Plain(tcp)) };
        Ok(Self::Dialled(StreamOwned::new(tls.connect(Authority::MEMBER)?, tcp).into()))
    }

    pub fn tcp(&self) -> &TcpStream {
        match self {
            Self::Plain(tcp) => tcp,
            Self::Accepted(tls) => &tls.sock,
            Self::Dialled(tls) => &tls.sock,
        }
    }

    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.duplex().write_all(bytes)?;
        self.duplex().flush()
    }

    fn duplex(&mut self) -> &mut dyn Duplex {
        match self {
            Self::Plain(tcp) => tcp,
            Self::Accepted(tls) => tls,
            Self::Dialled(tls) => tls,
        }
    }
}

impl Read for Channel {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        uninterrupted(|| self.duplex().read(buffer))
    }
}

/// A read that has a timeout is interrupted even by a pause of the process, and the kernel never restarts it.
fn uninterrupted(mut read: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match read() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            outcome => return outcome,
        }
    }
}
