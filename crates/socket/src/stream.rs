//! A byte stream, plain or encrypted, whose writes never block and never fail.

use std::{
    io::{self, ErrorKind, IoSlice, Read, Write},
    mem,
    net::Shutdown,
    os::fd::AsRawFd,
};

use bytes::{Buf, BytesMut};
use meridian_index::prefetch;
use mio::{Interest, Registry, Token, event::Event, net::TcpStream};
use socket2::SockRef;

use crate::{Channel, Ended, TlsChannel, channel::RECORD_BYTES};

const READ_BYTES: usize = 128 << 10;
/// A read under TLS may also complete a record that an earlier one began.
const DATA_BYTES: usize = READ_BYTES + RECORD_BYTES;

/// Room for one read's data, and for the records that it came in. A thread needs only one, however many streams it has.
pub struct Buffer(Box<[u8]>);

impl Default for Buffer {
    fn default() -> Self {
        Self(vec![0; DATA_BYTES + READ_BYTES].into())
    }
}

impl Buffer {
    /// Begins with what the last read returned.
    pub(crate) fn last_read(&self) -> &[u8] {
        &self.0
    }
}

/// A TCP connection, perhaps under TLS.
pub struct Stream<C = TlsChannel> {
    wire: Wire,
    tls: Option<C>,
    /// Whether the kernel has more.
    is_readable: bool,
    /// The end of the stream is waiting behind whatever is unread.
    is_ending: bool,
}

impl<C: Channel> Stream<C> {
    /// Wraps a connection that was just accepted, or is still being made.
    pub fn new(tcp: TcpStream, mut tls: Option<C>) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        let mut wire = Wire { tcp, unsent: BytesMut::new(), is_writable: false, failure: None };
        if let Some(tls) = &mut tls {
            tls.begin(wire.sender()).map_err(io::Error::other)?;
        }
        Ok(Self { wire, tls, is_readable: false, is_ending: false })
    }

    /// Has `registry` report this stream's events, each of which goes to [`Self::handle_event`].
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.wire.tcp, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Undoes [`Self::register`]. Dropping the stream does so too.
    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.wire.tcp)
    }

    /// Notes what there is to read, and sends what was waiting for room.
    pub fn handle_event(&mut self, event: &Event) {
        self.is_ending |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_ending;
        if event.is_writable() {
            self.wire.is_writable = true;
            self.wire.flush();
        }
    }

    /// Whether [`Self::read`] has something to say. No further event comes until it has said it.
    pub fn is_readable(&self) -> bool {
        self.is_readable || self.wire.failure.is_some()
    }

    pub(crate) fn prefetch_for_event(&self) {
        prefetch(&self.wire);
        prefetch(&self.is_readable);
    }

    pub(crate) fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    /// Whether a caller has hung up before its TLS handshake began, which would be wasted.
    fn is_abandoned(&self) -> bool {
        self.is_ending && self.tls.as_ref().is_some_and(C::awaits_hello)
    }

    /// Reads once. The bytes may be none.
    pub fn read<'b>(&mut self, buffer: &'b mut Buffer) -> Result<&'b mut [u8], Ended> {
        if self.is_abandoned() || self.tls.as_ref().is_some_and(C::has_heard_goodbye) {
            return Err(Ended::Closed);
        }
        let (data, records) = buffer.0.split_at_mut(DATA_BYTES);
        let count =
            self.read_wire(if self.tls.is_some() { records } else { &mut data[..READ_BYTES] })?;
        let Some(tls) = &mut self.tls else { return Ok(&mut data[..count]) };
        let mut length = 0;
        let deliver = |opened: &[u8]| {
            data[length..][..opened.len()].copy_from_slice(opened);
            length += opened.len();
        };
        tls.open(&mut records[..count], deliver, self.wire.sender())?;
        self.is_readable |= tls.has_heard_goodbye();
        Ok(&mut data[..length])
    }

    /// How many short TLS records have been read since the last call.
    pub(crate) fn take_short_records(&mut self) -> usize {
        self.tls.as_mut().map_or(0, C::take_short_records)
    }

    fn read_wire(&mut self, room: &mut [u8]) -> Result<usize, Ended> {
        let count = match self.wire.tcp.read(room) {
            Ok(0) => {
                return Err(self.wire.failure.map_or(Ended::Closed, |kind| Ended::Io(kind.into())));
            }
            Ok(count) => count,
            // What the other end said before a write failed has been read by now.
            Err(error) if error.kind() == ErrorKind::WouldBlock => match self.wire.failure {
                Some(kind) => return Err(Ended::Io(kind.into())),
                None => 0,
            },
            Err(error) => return Err(error.into()),
        };
        // A short read has emptied the socket, so there is no need to ask again and be refused.
        self.is_readable = count == room.len() || (self.is_ending && count > 0);
        Ok(count)
    }

    /// Sends `parts` with one system call, and keeps whatever the kernel has no room for.
    /// A failure shows at the next read.
    pub fn send(&mut self, parts: &[IoSlice<'_>]) {
        let Some(tls) = &mut self.tls else { return self.wire.send(parts) };
        if tls.seal(parts, self.wire.sender()).is_err() {
            self.wire.failure = Some(ErrorKind::ConnectionAborted);
        }
    }

    /// Has all that `write` sends, which is about so many `bytes`, go to the kernel in one call.
    pub(crate) fn together(&mut self, bytes: usize, write: impl FnOnce(&mut Self)) {
        let was_writable = mem::take(&mut self.wire.is_writable);
        self.wire.unsent.reserve(bytes);
        write(self);
        self.wire.is_writable = was_writable;
        self.wire.flush();
    }

    /// Has the kernel keep its next acknowledgement back for a reply to carry. It does so until a reply is 40 ms late.
    pub fn expect_to_reply(&self) {
        // A connection that has failed says so at the next read.
        #[cfg(target_os = "linux")]
        let _ = SockRef::from(&self.wire.tcp).set_tcp_quickack(false);
    }

    pub(crate) fn set_send_buffer(&self, bytes: usize) -> io::Result<()> {
        SockRef::from(&self.wire.tcp).set_send_buffer_size(bytes)
    }

    /// How much has been sent that the kernel has yet to take.
    pub fn backlog_bytes(&self) -> usize {
        self.wire.unsent.len()
    }

    /// How much the kernel has taken that the other end has yet to acknowledge. It may hold megabytes,
    /// and takes no more until a third of them have gone.
    pub(crate) fn unacknowledged_bytes(&self) -> usize {
        let mut bytes: libc::c_int = 0;
        #[expect(unsafe_code, reason = "the kernel offers this only as an ioctl")]
        // SAFETY: the socket is open, and this request writes one int. If it fails, it writes nothing.
        unsafe {
            libc::ioctl(self.wire.tcp.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes);
        }
        bytes.try_into().unwrap_or(0)
    }

    /// Tells the other end that nothing more will come, unless there is still a backlog.
    /// What is read from now on is not decrypted, and is only fit to be discarded.
    pub fn finish(&mut self) {
        if let Some(tls) = &mut self.tls {
            tls.end(self.wire.sender());
        }
        if self.wire.unsent.is_empty() {
            // It fails only if the connection has already ended.
            _ = self.wire.tcp.shutdown(Shutdown::Write);
        }
    }
}

/// The socket, with what it has had no room for.
struct Wire {
    tcp: TcpStream,
    unsent: BytesMut,
    is_writable: bool,
    failure: Option<ErrorKind>,
}

impl Wire {
    fn send(&mut self, parts: &[IoSlice<'_>]) {
        let mut taken = 0;
        if self.is_writable && self.unsent.is_empty() {
            // An error comes again in the flush below.
            // `writev` would go through the kernel's file layer first.
            let sent = match parts {
                [only] => self.tcp.write(only),
                _ => SockRef::from(&self.tcp).send_vectored(parts),
            };
            taken = sent.unwrap_or(0);
        }
        for part in parts {
            let skipped = taken.min(part.len());
            self.unsent.extend_from_slice(&part[skipped..]);
            taken -= skipped;
        }
        self.flush();
    }

    fn flush(&mut self) {
        while self.is_writable && !self.unsent.is_empty() {
            match self.tcp.write(&self.unsent) {
                Ok(count) if count < self.unsent.len() => self.unsent.advance(count),
                Ok(_) => self.unsent = BytesMut::new(),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => {
                    self.failure = Some(error.kind());
                    self.is_writable = false;
                }
            }
        }
    }

    fn sender(&mut self) -> impl FnMut(&[u8]) {
        |bytes| self.send(&[IoSlice::new(bytes)])
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn what_is_sent_together_reaches_the_kernel_only_at_the_end_and_in_order() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let tcp = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut stream = Stream::<TlsChannel>::new(TcpStream::from_std(tcp), None).unwrap();
        stream.wire.is_writable = true;
        stream.together(0, |stream| {
            [b"ab", b"cd"].into_iter().for_each(|part| stream.send(&[IoSlice::new(part)]));
            assert_eq!(stream.backlog_bytes(), 4);
        });
        stream.send(&[IoSlice::new(b"ef")]);
        assert_eq!(stream.backlog_bytes(), 0);
        let mut received = [0; 6];
        listener.accept().unwrap().0.read_exact(&mut received).unwrap();
        assert_eq!(&received, b"abcdef");
    }
}
