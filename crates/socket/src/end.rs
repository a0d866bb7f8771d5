//! rustls's unbuffered connection, with one face for a server and a client.

use rustls::{
    CommonState, Error,
    client::UnbufferedClientConnection,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
};

pub(crate) enum End {
    Server(UnbufferedServerConnection),
    Client(UnbufferedClientConnection),
}

/// How things stand after one [`End::advance`].
#[derive(PartialEq)]
pub(crate) enum Progress {
    HasMore,
    NeedsInput,
    /// The other end has said that nothing more will come.
    HeardGoodbye,
}

impl End {
    pub fn state(&self) -> &CommonState {
        match self {
            Self::Server(it) => it,
            Self::Client(it) => it,
        }
    }

    /// Whether this is a server that has done no work for its caller yet.
    pub fn awaits_hello(&self) -> bool {
        matches!(self, Self::Server(it) if it.protocol_version().is_none())
    }

    /// Works on `unread` until it has one record's data to `deliver`, or one record to add to `reply`.
    /// Returns how many bytes it has finished with. The rest must come again as it leaves them.
    pub fn advance(
        &mut self,
        unread: &mut [u8],
        reply: &mut Vec<u8>,
        deliver: impl FnMut(&[u8]),
    ) -> (usize, Result<Progress, Error>) {
        match self {
            Self::Server(it) => follow(it.process_tls_records(unread), reply, deliver),
            Self::Client(it) => follow(it.process_tls_records(unread), reply, deliver),
        }
    }

    /// Seals `data` into `room`, or with `None` a goodbye, and returns how much that took. It fails
    /// before the handshake's end, and once TLS 1.2 has worn its key out.
    pub fn seal(
        &mut self,
        unread: &mut [u8],
        data: Option<&[u8]>,
        room: &mut [u8],
    ) -> Result<usize, Error> {
        match self {
            Self::Server(it) => seal(it.process_tls_records(unread).state?, data, room),
            Self::Client(it) => seal(it.process_tls_records(unread).state?, data, room),
        }
    }
}

fn follow<D>(
    UnbufferedStatus { mut discard, state }: UnbufferedStatus<D>,
    reply: &mut Vec<u8>,
    mut deliver: impl FnMut(&[u8]),
) -> (usize, Result<Progress, Error>) {
    let progress = state.and_then(|state| {
        match state {
            ConnectionState::ReadTraffic(mut records) => {
                while let Some(record) = records.next_record().transpose()? {
                    discard += record.discard;
                    deliver(record.payload);
                }
            }
            ConnectionState::EncodeTlsData(mut record) => {
                if let Err(EncodeError::InsufficientSize(needed)) = record.encode(&mut []) {
                    let start = reply.len();
                    reply.resize(start + needed.required_size, 0);
                    record.encode(&mut reply[start..]).expect("the room that it asked for");
                }
            }
            ConnectionState::TransmitTlsData(records) => records.done(),
            ConnectionState::PeerClosed | ConnectionState::Closed => {
                return Ok(Progress::HeardGoodbye);
            }
            _ => return Ok(Progress::NeedsInput),
        }
        Ok(Progress::HasMore)
    });
    (discard, progress)
}

fn seal<D>(
    state: ConnectionState<D>,
    data: Option<&[u8]>,
    room: &mut [u8],
) -> Result<usize, Error> {
    let ConnectionState::WriteTraffic(mut traffic) = state else {
        return Err(Error::HandshakeNotComplete);
    };
    let sealed = match data {
        Some(data) => traffic.encrypt(data, room),
        None => traffic.queue_close_notify(room),
    };
    sealed.map_err(|_| Error::EncryptError)
}
