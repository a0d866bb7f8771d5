//! One end of a WebSocket that carries binary messages.

use std::{
    io::{self, IoSlice},
    mem,
    net::ToSocketAddrs,
};

use mio::{Registry, Token, event::Event, net::TcpStream};
use smallvec::SmallVec;
use tungstenite::{
    http::Uri,
    protocol::frame::{
        FrameHeader,
        coding::{CloseCode, Control, Data, OpCode},
    },
};

use crate::{
    Channel, ClientTls, Ended, Inbox, Origins, ServerTls, Stream, TlsChannel,
    framing::{Decoder, apply_mask},
    upgrade::Upgrade,
};

/// The longest message that a client takes: a scan of a very full region.
const CLIENT_LIMIT_BYTES: usize = 1 << 30;
/// Past this backlog pings go unanswered, or one who pings and never reads would fill the memory.
const MAX_PONG_BACKLOG_BYTES: usize = 64 << 10;
const MAX_HEADER_BYTES: usize = 14;
/// About what WebSocket and TLS add to a message.
const WRAPPING_BYTES: usize = 32;
/// Room for a move.
const SHORT_FRAGMENT_BYTES: usize = 128;
/// Copying a shorter message takes less time than the kernel does to gather its parts.
const MOST_COPIED_BYTES: usize = 8 << 10;
/// Messages that share a TLS record can be read only once they have all come.
const MOST_JOINED_BYTES: usize = 1 << 10;
/// Receiving this much takes about as long as serving a short message.
const BYTES_A_MESSAGE: usize = 8 << 10;

/// A WebSocket. Dropping it closes the connection.
pub struct Socket<C = TlsChannel> {
    stream: Stream<C>,
    upgrade: Option<Box<Upgrade>>,
    decoder: Decoder,
    is_closed: bool,
    close_code: CloseCode,
    leaves_pings: bool,
}

impl Socket {
    /// The server's end of a connection just accepted, taking messages of up to `limit_bytes`.
    pub fn accept(tcp: TcpStream, tls: Option<&ServerTls>, limit_bytes: usize) -> io::Result<Self> {
        let tls = tls.map(TlsChannel::accept).transpose()?;
        Ok(Self::new(Stream::new(tcp, tls)?, Upgrade::default(), Decoder::new(true, limit_bytes)))
    }

    /// Begins to connect to `ws://…`, or with `tls` to `wss://…`. Blocks only to look up a name.
    pub fn connect(url: &str, tls: Option<&ClientTls>) -> io::Result<Self> {
        Self::connect_with(url, tls, TcpStream::connect)
    }
}

impl<C: Channel + From<TlsChannel>> Socket<C> {
    /// The same as [`Socket::connect`], over the connection that `dial` begins to the URL's address.
    pub fn connect_with(
        url: &str,
        tls: Option<&ClientTls>,
        dial: impl FnOnce(std::net::SocketAddr) -> io::Result<TcpStream>,
    ) -> io::Result<Self> {
        let invalid =
            |problem| io::Error::new(io::ErrorKind::InvalidInput, format!("{url} {problem}"));
        let uri: Uri = url.parse().map_err(|_| invalid("is not a URL"))?;
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let (tls, usual_port) = match (uri.scheme_str(), tls) {
            (Some("ws"), _) => (None, 80),
            (Some("wss"), Some(tls)) => (Some(TlsChannel::connect(tls, host)?.into()), 443),
            (Some("wss"), None) => return Err(invalid("needs a certificate to trust")),
            _ => return Err(invalid("must begin with ws:// or wss://")),
        };
        let mut addresses = (host, uri.port_u16().unwrap_or(usual_port)).to_socket_addrs()?;
        let address = addresses.next().ok_or_else(|| invalid("has no address"))?;
        let mut stream = Stream::new(dial(address)?, tls)?;
        let upgrade = Upgrade::request(uri, &mut stream)?;
        Ok(Self::new(stream, upgrade, Decoder::new(false, CLIENT_LIMIT_BYTES)))
    }

    fn new(stream: Stream<C>, upgrade: Upgrade, decoder: Decoder) -> Self {
        Self {
            stream,
            upgrade: Some(Box::new(upgrade)),
            decoder,
            is_closed: false,
            close_code: CloseCode::Normal,
            leaves_pings: false,
        }
    }

    /// Has `registry` report this socket's events, each of which goes to [`Self::handle_event`].
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.stream.register(registry, token)
    }

    /// Undoes [`Self::register`]. Dropping the socket does so too.
    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.stream.deregister(registry)
    }

    /// Notes what there is to receive, and sends what was waiting for room.
    pub fn handle_event(&mut self, event: &Event) {
        self.stream.handle_event(event);
    }

    /// Whether [`Self::receive`] has something to say. No further event comes until it has said it.
    pub fn is_readable(&self) -> bool {
        self.stream.is_readable()
    }

    /// A hint that [`Self::handle_event`] will soon be called, which needs little of a socket.
    pub fn prefetch_for_event(&self) {
        self.stream.prefetch_for_event();
    }

    /// Whether both ends have agreed on WebSocket.
    pub fn is_open(&self) -> bool {
        self.upgrade.is_none()
    }

    /// Turns other web pages than these away. Call it before the first [`Self::receive`].
    pub fn set_origins(&mut self, origins: Origins) {
        if let Some(upgrade) = &mut self.upgrade {
            upgrade.origins = origins;
        }
    }

    /// The least length of the message that has begun to arrive, or 0.
    pub fn announced_bytes(&self) -> usize {
        self.decoder.announced_bytes
    }

    /// Changes how much the kernel takes before there is a backlog. What it has, it keeps.
    pub fn set_send_buffer(&self, bytes: usize) -> io::Result<()> {
        self.stream.set_send_buffer(bytes)
    }

    /// Reads once, and replaces what `inbox` holds with the messages that this completes.
    /// There may be some even with an error: those that came before it.
    pub fn receive(&mut self, inbox: &mut Inbox) -> Result<(), Ended> {
        inbox.messages.clear();
        let unfinished_bytes = self.decoder.unfinished_bytes();
        let received = self.read_messages(inbox);
        if let Err(ended) = &received {
            self.close_code = ended.close_code();
        }
        inbox.has_a_part = self.decoder.unfinished_bytes() > unfinished_bytes;
        // A client may put each fragment's header in a record of its own.
        let messages = inbox.messages.len() + self.decoder.idle_fragments;
        let spare_records = self.stream.take_short_records().saturating_sub(2 * messages);
        let wasted_bytes = if received.is_err() { self.decoder.unfinished_bytes() } else { 0 };
        inbox.overhead = mem::take(&mut self.decoder.idle_fragments)
            + spare_records
            + wasted_bytes / BYTES_A_MESSAGE;
        received
    }

    fn read_messages(&mut self, inbox: &mut Inbox) -> Result<(), Ended> {
        let mut read = self.stream.read(&mut inbox.buffer)?;
        if self.is_closed {
            return Ok(());
        }
        if let Some(upgrade) = &mut self.upgrade {
            let Some(rest) = upgrade.handle_bytes(read, &mut self.stream)? else { return Ok(()) };
            self.stream.send(&[IoSlice::new(&upgrade.unsent)]);
            self.upgrade = None;
            self.decoder.start_with(rest);
            read = &mut [];
        }
        let decoded = self.decoder.decode(read, &mut inbox.messages);
        if !self.leaves_pings
            && let Some(ping) = self.take_ping()
        {
            self.send_pong(&ping);
        }
        decoded
    }

    /// Leaves pings for the caller to answer, as a test that imitates a distant client must.
    pub fn leave_pings(&mut self) {
        self.leaves_pings = true;
    }

    /// The payload of the latest ping that has been received and not answered.
    pub fn take_ping(&mut self) -> Option<Vec<u8>> {
        self.decoder.ping.take()
    }

    /// Sends a ping. Its answer is ignored.
    pub fn send_ping(&mut self, payload: &[u8]) {
        self.send_fragment(OpCode::Control(Control::Ping), payload);
    }

    /// Answers a ping, unless there is a long backlog.
    pub fn send_pong(&mut self, payload: &[u8]) {
        if self.backlog_bytes() < MAX_PONG_BACKLOG_BYTES {
            self.send_fragment(OpCode::Control(Control::Pong), payload);
        }
    }

    /// Sends one message, or keeps it until it can be sent. A failure shows at the next receive.
    pub fn send(&mut self, message: &[u8]) {
        self.send_fragment(OpCode::Data(Data::Binary), message);
    }

    /// The same for several messages, each of which is two parts joined. They take one system call, and `buffer` is working memory.
    pub fn send_all<'a>(
        &mut self,
        messages: impl ExactSizeIterator<Item = [&'a [u8]; 2]> + Clone,
        buffer: &mut Vec<u8>,
    ) {
        if !self.decoder.expects_masks || !self.is_open() {
            messages.for_each(|parts| self.send(&parts.concat()));
        } else if !self.is_closed && messages.len() == 1 {
            send_unmasked(&mut self.stream, messages, buffer);
        } else if !self.is_closed {
            let bytes =
                messages.clone().map(|[one, other]| one.len() + other.len() + WRAPPING_BYTES);
            self.stream.together(bytes.sum(), |stream| send_unmasked(stream, messages, buffer));
        }
    }

    /// How much has been sent that the kernel has yet to take.
    pub fn backlog_bytes(&self) -> usize {
        self.stream.backlog_bytes()
    }

    /// The backlog, and what the kernel still holds. It takes a system call.
    pub fn unread_bytes(&self) -> usize {
        self.stream.backlog_bytes() + self.stream.unacknowledged_bytes()
    }

    /// Sets the code of the goodbye. Otherwise that tells what was wrong with the input, if anything was.
    pub fn set_close_code(&mut self, code: CloseCode) {
        self.close_code = code;
    }

    /// Says goodbye, after all that was sent before. Whatever is received from now on is discarded.
    ///
    /// Go on receiving until that fails: to drop a socket with bytes unread resets the connection,
    /// and the other end may then lose the last messages.
    pub fn close(&mut self) {
        if self.is_open() {
            let code = u16::from(self.close_code).to_be_bytes();
            self.send_fragment(OpCode::Control(Control::Close), &code);
        }
        self.is_closed = true;
        self.stream.finish();
    }

    fn send_fragment(&mut self, opcode: OpCode, payload: &[u8]) {
        if self.is_closed {
            return;
        }
        let mask = (!self.decoder.expects_masks).then(rand::random);
        let (header, mut room) = (FrameHeader { opcode, mask, ..Default::default() }, [0; _]);
        let head = encode_header(&header, payload.len(), &mut room);
        let Some(mask) = mask else { return self.write(&[head, payload].map(IoSlice::new)) };
        let mut fragment = SmallVec::<[u8; SHORT_FRAGMENT_BYTES]>::from_slice(head);
        fragment.extend_from_slice(payload);
        apply_mask(&mut fragment[head.len()..], mask);
        self.write(&[IoSlice::new(&fragment)]);
    }

    fn write(&mut self, parts: &[IoSlice<'_>]) {
        match &mut self.upgrade {
            Some(upgrade) => upgrade.unsent.extend(parts.iter().flat_map(|part| &**part)),
            None => self.stream.send(parts),
        }
    }
}

/// Short messages are joined in the `buffer`, so that they share a TLS record.
fn send_unmasked<'a, C: Channel>(
    stream: &mut Stream<C>,
    messages: impl Iterator<Item = [&'a [u8]; 2]>,
    buffer: &mut Vec<u8>,
) {
    let header = FrameHeader { opcode: OpCode::Data(Data::Binary), ..Default::default() };
    let mut room = [0; MAX_HEADER_BYTES];
    // TLS joins the parts by itself.
    let most_copied = if stream.is_encrypted() { MOST_JOINED_BYTES } else { MOST_COPIED_BYTES };
    buffer.clear();
    for [first, second] in messages {
        if buffer.len() >= MOST_JOINED_BYTES {
            stream.send(&[IoSlice::new(buffer)]);
            buffer.clear();
        }
        let length = first.len() + second.len();
        buffer.extend_from_slice(encode_header(&header, length, &mut room));
        if length < most_copied {
            buffer.extend_from_slice(first);
            buffer.extend_from_slice(second);
        } else {
            stream.send(&[buffer, first, second].map(IoSlice::new));
            buffer.clear();
        }
    }
    if !buffer.is_empty() {
        stream.send(&[IoSlice::new(buffer)]);
    }
}

fn encode_header<'a>(
    header: &FrameHeader,
    length: usize,
    room: &'a mut [u8; MAX_HEADER_BYTES],
) -> &'a [u8] {
    header.format(length as u64, &mut &mut room[..]).expect("room for the longest header");
    &room[..header.len(length as u64)]
}
