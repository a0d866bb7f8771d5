//! A byte stream, plain or encrypted, whose writes never block and never fail.

use std::{
    io::{self, ErrorKind, IoSlice, Read, Write},
    net::Shutdown,
    os::fd::AsRawFd,
};

use bytes::{Buf, BytesMut};
use mio::{Interest, Registry, Token, event::Event, net::TcpStream};
use socket2::SockRef;

use crate::Ended;

/// Room for one read. A thread needs only one, however many streams it has.
pub struct Buffer {
    received: Box<[u8]>,
    decrypted: Vec<u8>,
    is_decrypted: bool,
}

impl Default for Buffer {
    fn default() -> Self {
        Self { received: vec![0; 128 << 10].into(), decrypted: Vec::new(), is_decrypted: false }
    }
}

impl Buffer {
    /// Begins with what the last read returned.
    pub(crate) fn last_read(&self) -> &[u8] {
        if self.is_decrypted { &self.decrypted } else { &self.received }
    }
}

/// A TCP connection, perhaps under TLS.
pub struct Stream {
    wire: Wire,
    tls: Option<Box<rustls::Connection>>,
    records: RecordCounter,
    /// Whether the kernel has more.
    is_readable: bool,
    /// The end of the stream is waiting behind whatever is unread.
    is_ending: bool,
    is_finished: bool,
}

impl Stream {
    /// Wraps a connection that was just accepted, or is still being made.
    pub fn new(tcp: TcpStream, tls: Option<rustls::Connection>) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        let wire = Wire { tcp, unsent: BytesMut::new(), is_writable: false, failure: None };
        let mut stream = Self {
            wire,
            tls: tls.map(Box::new),
            records: RecordCounter::default(),
            is_readable: false,
            is_ending: false,
            is_finished: false,
        };
        if let Some(tls) = &mut stream.tls {
            // The caller bounds the backlog, and knows what to do when it is full.
            tls.set_buffer_limit(None);
            stream.wire.take_records(tls);
        }
        Ok(stream)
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

    /// Whether a caller has hung up before its TLS handshake began, which would be wasted.
    fn is_abandoned(&self) -> bool {
        self.is_ending
            && matches!(self.tls.as_deref(), Some(rustls::Connection::Server(it)) if it.protocol_version().is_none())
    }

    /// Reads once. The bytes may be none.
    pub fn read<'b>(&mut self, buffer: &'b mut Buffer) -> Result<&'b mut [u8], Ended> {
        if self.is_abandoned() {
            return Err(Ended::Closed);
        }
        let count = self.read_wire(&mut buffer.received)?;
        buffer.is_decrypted = self.tls.is_some();
        let Some(tls) = &mut self.tls else { return Ok(&mut buffer.received[..count]) };
        self.records.count(&buffer.received[..count]);
        if self.is_finished {
            // A bad record would call for an alert, and rustls asserts that none follows a goodbye.
            buffer.decrypted.clear();
            return Ok(&mut []);
        }
        let decrypted = decrypt(tls, &buffer.received[..count], &mut buffer.decrypted);
        // Even after a failure, since an alert tells the other end why.
        self.wire.take_records(tls);
        decrypted.map(|()| &mut buffer.decrypted[..])
    }

    /// How many short TLS records have been read since the last call.
    pub(crate) fn take_short_records(&mut self) -> usize {
        std::mem::take(&mut self.records.short)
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
        if let Err(error) = tls.writer().write_vectored(parts) {
            self.wire.failure = Some(error.kind());
        }
        self.wire.take_records(tls);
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
        self.is_finished = true;
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            self.wire.take_records(tls);
        }
        if self.wire.unsent.is_empty() {
            // It fails only if the connection has already ended.
            _ = self.wire.tcp.shutdown(Shutdown::Write);
        }
    }
}

/// Follows the headers of TLS records. Each takes time to decrypt however little it holds, and
/// rustls doesn't say how many there were.
#[derive(Default)]
struct RecordCounter {
    /// The part of the next header that has come. Its last two bytes are the record's length.
    header: [u8; 5],
    header_bytes: usize,
    /// How much of the last record has yet to come.
    body_bytes: usize,
    short: usize,
}

impl RecordCounter {
    /// Even a library that fits each record to one packet makes them longer, but for a message's last.
    const SHORT_BYTES: usize = 1000;

    fn count(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped = self.body_bytes.min(bytes.len());
            self.body_bytes -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return };
            (self.header[self.header_bytes], bytes) = (byte, rest);
            self.header_bytes = (self.header_bytes + 1) % self.header.len();
            if self.header_bytes == 0 {
                self.body_bytes = u16::from_be_bytes([self.header[3], self.header[4]]).into();
                self.short += usize::from(self.body_bytes < Self::SHORT_BYTES);
            }
        }
    }
}

fn decrypt(
    tls: &mut rustls::Connection,
    mut records: &[u8],
    plain: &mut Vec<u8>,
) -> Result<(), Ended> {
    plain.clear();
    while !records.is_empty() && tls.read_tls(&mut records)? > 0 {
        let start = plain.len();
        plain.resize(start + tls.process_new_packets()?.plaintext_bytes_to_read(), 0);
        tls.reader().read_exact(&mut plain[start..])?;
    }
    Ok(())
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

    fn take_records(&mut self, tls: &mut rustls::Connection) {
        while tls.wants_write() && tls.write_tls(self).is_ok() {}
    }
}

impl Write for Wire {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        self.send(parts);
        Ok(parts.iter().map(|part| part.len()).sum())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_records_are_counted_however_the_reads_cut_them() {
        let record = |length: u16| {
            [&[23, 3, 3][..], &length.to_be_bytes(), &vec![0; length.into()]].concat()
        };
        let bytes = [17, 1400, 0, 16_000, 999].map(record).concat();
        for read_bytes in [1, 3, 7, 1000, bytes.len()] {
            let mut counter = RecordCounter::default();
            bytes.chunks(read_bytes).for_each(|read| counter.count(read));
            assert_eq!(counter.short, 3);
        }
    }
}
