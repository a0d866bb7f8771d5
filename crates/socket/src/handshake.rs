//! The TLS handshake, which rustls does. It ends by handing over the keys.

use rustls::{
    ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage, ProtocolVersion,
    SupportedCipherSuite,
    client::{ClientConnectionData, UnbufferedClientConnection},
    kernel::KernelConnection,
    server::{ServerConnectionData, UnbufferedServerConnection},
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
};

/// Room for the longest message of a handshake, in records of any sensible length.
const MAX_UNREAD_BYTES: usize = 96 << 10;

pub(crate) enum End {
    Server(UnbufferedServerConnection),
    Client(UnbufferedClientConnection),
}

pub(crate) struct Handshake {
    end: End,
    /// The records of a message that is not yet whole.
    unread: Vec<u8>,
}

impl Handshake {
    pub fn new(end: End) -> Self {
        Self { end, unread: Vec::new() }
    }

    /// Whether this is a server that has done no work for its caller yet.
    pub fn awaits_hello(&self) -> bool {
        matches!(&self.end, End::Server(it) if it.protocol_version().is_none())
    }

    pub fn is_done(&self) -> bool {
        match &self.end {
            End::Server(it) => !it.is_handshaking(),
            End::Client(it) => !it.is_handshaking(),
        }
    }

    /// Takes one whole `record`, or none. The `reply` must be sent even after a failure, since an
    /// alert tells the other end why.
    pub fn advance(&mut self, record: &[u8], reply: &mut Vec<u8>) -> Result<(), Error> {
        self.unread.extend_from_slice(record);
        if self.unread.len() > MAX_UNREAD_BYTES {
            return Err(InvalidMessage::HandshakePayloadTooLarge.into());
        }
        loop {
            match self.step(reply) {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => {
                    while self.wants_write() && self.step(reply) == Ok(true) {}
                    return Err(error);
                }
            }
        }
    }

    fn wants_write(&self) -> bool {
        match &self.end {
            End::Server(it) => it.wants_write(),
            End::Client(it) => it.wants_write(),
        }
    }

    /// Returns whether there is more to do.
    fn step(&mut self, reply: &mut Vec<u8>) -> Result<bool, Error> {
        let (used, has_more) = match &mut self.end {
            End::Server(it) => follow(it.process_tls_records(&mut self.unread), reply),
            End::Client(it) => follow(it.process_tls_records(&mut self.unread), reply),
        };
        self.unread.drain(..used);
        has_more
    }

    pub fn into_keys(self) -> Result<(ExtractedSecrets, KeySchedule), Error> {
        Ok(match self.end {
            End::Server(it) => {
                let (secrets, schedule) = it.dangerous_into_kernel_connection()?;
                (secrets, KeySchedule::Server(schedule))
            }
            End::Client(it) => {
                let (secrets, schedule) = it.dangerous_into_kernel_connection()?;
                (secrets, KeySchedule::Client(schedule))
            }
        })
    }
}

fn follow<D>(status: UnbufferedStatus<D>, reply: &mut Vec<u8>) -> (usize, Result<bool, Error>) {
    let has_more = status.state.map(|state| match state {
        ConnectionState::EncodeTlsData(mut record) => {
            if let Err(EncodeError::InsufficientSize(needed)) = record.encode(&mut []) {
                let start = reply.len();
                reply.resize(start + needed.required_size, 0);
                record.encode(&mut reply[start..]).expect("the room that it asked for");
            }
            true
        }
        ConnectionState::TransmitTlsData(records) => {
            records.done();
            true
        }
        _ => false,
    });
    (status.discard, has_more)
}

/// Derives each direction's next key.
pub(crate) enum KeySchedule {
    Server(KernelConnection<ServerConnectionData>),
    Client(KernelConnection<ClientConnectionData>),
}

impl KeySchedule {
    pub fn version(&self) -> ProtocolVersion {
        match self {
            Self::Server(it) => it.protocol_version(),
            Self::Client(it) => it.protocol_version(),
        }
    }

    /// How many records one key may seal.
    pub fn records_a_key(&self) -> u64 {
        let suite = match self {
            Self::Server(it) => it.negotiated_cipher_suite(),
            Self::Client(it) => it.negotiated_cipher_suite(),
        };
        match suite {
            SupportedCipherSuite::Tls12(it) => it.common.confidentiality_limit,
            SupportedCipherSuite::Tls13(it) => it.common.confidentiality_limit,
        }
    }

    pub fn next_for_sealing(&mut self) -> Result<(u64, ConnectionTrafficSecrets), Error> {
        match self {
            Self::Server(it) => it.update_tx_secret(),
            Self::Client(it) => it.update_tx_secret(),
        }
    }

    pub fn next_for_opening(&mut self) -> Result<(u64, ConnectionTrafficSecrets), Error> {
        match self {
            Self::Server(it) => it.update_rx_secret(),
            Self::Client(it) => it.update_rx_secret(),
        }
    }
}
