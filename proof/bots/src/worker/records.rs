//! A bot's end of TLS, with its keys at hand.
//!
//! rustls allocates for each record, and keeps its state in half a dozen places that have all gone cold by a bot's
//! next turn. That was a tenth of the bots' CPU (`journal/a-bots-records.md`). So after a handshake of TLS 1.3 with AES-128,
//! which is what a server picks, rustls hands over the keys. Every record is still opened and authenticated.
//!
//! **This is for making load, and for nothing else.** It never changes a key. Any other connection stays with rustls.

#[cfg(test)]
mod tests;

use std::{io::IoSlice, mem, sync::Arc};

use meridian_socket::{Channel, ClientTls, TlsChannel, TlsError};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{
    CipherSuite, ConnectionTrafficSecrets, Error,
    crypto::cipher::{self, Iv, make_tls13_aad},
};
use smallvec::SmallVec;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_DATA_BYTES: usize = 1 << 14;
/// Room for a move.
const SHORT_RECORD_BYTES: usize = 256;

// The kinds of content, and the first bytes of the two messages that a bot takes (RFC 8446 §5.1, §6 and §4).
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const GOODBYE: [u8; 2] = [1, 0];
const TICKET: u8 = 4;

#[expect(clippy::large_enum_variant, reason = "the keys are to be fetched with the socket")]
pub enum Records {
    Rustls(Box<TlsChannel>),
    Own(Traffic),
    /// It has sent its last record, and discards what comes.
    Over,
}

pub struct Traffic {
    sealing: Key,
    opening: Key,
    /// The start of a record whose end has yet to come.
    unread: Vec<u8>,
    has_heard_goodbye: bool,
}

struct Key {
    cipher: LessSafeKey,
    iv: Iv,
    /// The number of the next record.
    sequence: u64,
}

impl Records {
    /// Trusts these authorities, and lets the keys be taken.
    pub fn trusting(pem: &str) -> Result<ClientTls, TlsError> {
        let mut tls = ClientTls::from_pem(pem.as_bytes())?;
        Arc::make_mut(&mut tls.0).enable_secret_extraction = true;
        Ok(tls)
    }

    fn take_keys(&mut self) -> Result<(), Error> {
        let Self::Rustls(channel) = self else { return Ok(()) };
        let suite = channel.resting_client().and_then(|it| it.negotiated_cipher_suite());
        if suite.is_some_and(|it| it.suite() == CipherSuite::TLS13_AES_128_GCM_SHA256)
            && let Self::Rustls(channel) = mem::replace(self, Self::Over)
            && let Some(client) = channel.into_client()
        {
            let (secrets, _) = client.dangerous_into_kernel_connection()?;
            let (sealing, opening) = (Key::new(secrets.tx)?, Key::new(secrets.rx)?);
            let (unread, has_heard_goodbye) = (Vec::new(), false);
            *self = Self::Own(Traffic { sealing, opening, unread, has_heard_goodbye });
        }
        Ok(())
    }
}

impl From<TlsChannel> for Records {
    fn from(channel: TlsChannel) -> Self {
        Self::Rustls(Box::new(channel))
    }
}

impl Channel for Records {
    fn begin(&mut self, send: impl FnMut(&[u8])) -> Result<(), Error> {
        self.open(&mut [], |_| {}, send)
    }

    fn has_heard_goodbye(&self) -> bool {
        match self {
            Self::Rustls(channel) => channel.has_heard_goodbye(),
            Self::Own(traffic) => traffic.has_heard_goodbye,
            Self::Over => false,
        }
    }

    fn open(
        &mut self,
        received: &mut [u8],
        deliver: impl FnMut(&[u8]),
        send: impl FnMut(&[u8]),
    ) -> Result<(), Error> {
        match self {
            Self::Rustls(channel) => {
                channel.open(received, deliver, send)?;
                self.take_keys()
            }
            Self::Own(traffic) => {
                traffic.open(received, deliver).inspect_err(|_| *self = Self::Over)
            }
            Self::Over => Ok(()),
        }
    }

    fn seal(&mut self, parts: &[IoSlice<'_>], mut send: impl FnMut(&[u8])) -> Result<(), Error> {
        match self {
            Self::Rustls(channel) => return channel.seal(parts, send),
            Self::Own(Traffic { sealing, .. }) => {
                let mut records = SmallVec::new();
                for data in parts.iter().flat_map(|part| part.chunks(MAX_DATA_BYTES)) {
                    sealing.seal(DATA, data, &mut records)?;
                }
                send(&records);
            }
            Self::Over => {}
        }
        Ok(())
    }

    fn end(&mut self, mut send: impl FnMut(&[u8])) {
        match self {
            Self::Rustls(channel) => channel.end(send),
            Self::Own(Traffic { sealing, .. }) => {
                let mut record = SmallVec::new();
                if sealing.seal(ALERT, &GOODBYE, &mut record).is_ok() {
                    send(&record);
                }
                *self = Self::Over;
            }
            Self::Over => {}
        }
    }
}

impl Traffic {
    fn open(&mut self, received: &mut [u8], mut deliver: impl FnMut(&[u8])) -> Result<(), Error> {
        let mut kept = mem::take(&mut self.unread);
        let mut rest = if kept.is_empty() {
            received
        } else {
            kept.extend_from_slice(received);
            &mut kept
        };
        while let Some(&[.., high, low]) = rest.first_chunk::<HEADER_BYTES>()
            && !self.has_heard_goodbye
        {
            let length = usize::from(u16::from_be_bytes([high, low]));
            // A read has room for only so much of an earlier one's record.
            if length > MAX_DATA_BYTES + 1 + TAG_BYTES {
                return Err(Error::PeerSentOversizedRecord);
            }
            let Some(record) = rest.split_off_mut(..HEADER_BYTES + length) else { break };
            match self.opening.open(record)? {
                (DATA, data) => deliver(data),
                (ALERT, alert) if alert == GOODBYE => self.has_heard_goodbye = true,
                (ALERT, &[_, alert]) => return Err(Error::AlertReceived(alert.into())),
                // A proxy may send some. No connection is resumed.
                (HANDSHAKE, &[TICKET, ..]) => {}
                _ => return Err(Error::General("a bot takes no new key".to_owned())),
            }
        }
        self.unread = rest.to_vec();
        Ok(())
    }
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(Error::EncryptError);
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(|_| Error::EncryptError)?;
        Ok(Self { cipher: LessSafeKey::new(key), iv, sequence })
    }

    fn take_nonce(&mut self) -> Nonce {
        self.sequence += 1;
        Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, self.sequence - 1).0)
    }

    /// Appends one record to `records`.
    fn seal(
        &mut self,
        kind: u8,
        content: &[u8],
        records: &mut SmallVec<[u8; SHORT_RECORD_BYTES]>,
    ) -> Result<(), Error> {
        let (header, nonce) = (make_tls13_aad(content.len() + 1 + TAG_BYTES), self.take_nonce());
        records.extend_from_slice(&header);
        let start = records.len();
        records.extend_from_slice(content);
        records.push(kind);
        let tag =
            self.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), &mut records[start..]);
        records.extend_from_slice(tag.map_err(|_| Error::EncryptError)?.as_ref());
        Ok(())
    }

    /// The kind and the content of a whole record.
    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), Error> {
        let ((header, body), nonce) = (record.split_at_mut(HEADER_BYTES), self.take_nonce());
        let padded = self.cipher.open_in_place(nonce, Aad::from(header), body);
        let padded = padded.map_err(|_| Error::DecryptError)?;
        let length = padded.iter().rposition(|&byte| byte != 0).ok_or(Error::DecryptError)?;
        Ok((padded[length], &padded[..length]))
    }
}
