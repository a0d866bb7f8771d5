//! One TLS record, sealed or opened where it lies (RFC 8446 §5, and RFC 5246 §6.2.3.3 for TLS 1.2).

use ring::aead::{self, Aad, LessSafeKey, NONCE_LEN, UnboundKey};
use rustls::{
    ConnectionTrafficSecrets, ContentType, Error, InvalidMessage, PeerMisbehaved, ProtocolVersion,
    crypto::cipher::{Iv, Nonce, make_tls12_aad},
};

pub(crate) const HEADER_BYTES: usize = 5;
pub(crate) const MAX_CONTENT_BYTES: usize = 1 << 14;
const MAX_BODY_BYTES: usize = MAX_CONTENT_BYTES + 2048;
const TAG_BYTES: usize = 16;
/// TLS 1.2 with AES sends the end of each nonce.
const SENT_NONCE_BYTES: usize = 8;

/// The length of the record that `bytes` begin with, if all of it has come.
pub(crate) fn whole_length(bytes: &[u8]) -> Result<Option<usize>, Error> {
    let Some(&[kind, major, _, high, low]) = bytes.first_chunk() else { return Ok(None) };
    let body_bytes = usize::from(u16::from_be_bytes([high, low]));
    if let ContentType::Unknown(_) = kind.into() {
        Err(InvalidMessage::InvalidContentType.into())
    } else if major != 3 {
        Err(InvalidMessage::UnknownProtocolVersion.into())
    } else if body_bytes > MAX_BODY_BYTES {
        Err(InvalidMessage::MessageTooLarge.into())
    } else {
        Ok(Some(HEADER_BYTES + body_bytes).filter(|&length| length <= bytes.len()))
    }
}

/// What protects one direction of a connection.
pub(crate) struct Key {
    cipher: LessSafeKey,
    iv: Iv,
    /// The number of the next record. It is part of the nonce, so none may be used twice.
    sequence: u64,
    is_tls13: bool,
    sent_nonce_bytes: usize,
}

impl Key {
    pub fn new(
        version: ProtocolVersion,
        (sequence, secrets): (u64, ConnectionTrafficSecrets),
    ) -> Result<Self, Error> {
        use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        let (algorithm, key, iv, sent_nonce_bytes) = match secrets {
            Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv, SENT_NONCE_BYTES),
            Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv, SENT_NONCE_BYTES),
            Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv, 0),
            _ => return Err(Error::General("an unknown cipher was agreed".to_owned())),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(|_| Error::EncryptError)?;
        let is_tls13 = version == ProtocolVersion::TLSv1_3;
        let sent_nonce_bytes = if is_tls13 { 0 } else { sent_nonce_bytes };
        Ok(Self { cipher: LessSafeKey::new(key), iv, sequence, is_tls13, sent_nonce_bytes })
    }

    pub fn is_tls13(&self) -> bool {
        self.is_tls13
    }

    /// How many records it has been used for.
    pub fn uses(&self) -> u64 {
        self.sequence
    }

    fn take_nonce(&mut self) -> (u64, [u8; NONCE_LEN]) {
        let sequence = self.sequence;
        self.sequence += 1;
        (sequence, Nonce::new(&self.iv, sequence).0)
    }

    /// Appends a record to `out`. Its content is what `write` appends.
    pub fn seal(&mut self, kind: ContentType, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let ((sequence, nonce), start) = (self.take_nonce(), out.len());
        let shown_kind = if self.is_tls13 { ContentType::ApplicationData } else { kind };
        out.extend_from_slice(&[shown_kind.into(), 3, 3, 0, 0]);
        out.extend_from_slice(&nonce[NONCE_LEN - self.sent_nonce_bytes..]);
        let content_start = out.len();
        write(out);
        let content_bytes = out.len() - content_start;
        assert!(content_bytes <= MAX_CONTENT_BYTES, "a record is too long");
        if self.is_tls13 {
            out.push(kind.into());
        }
        let body_bytes = (out.len() - start - HEADER_BYTES + TAG_BYTES) as u16;
        let (header, content) = out[start..].split_at_mut(content_start - start);
        header[3..HEADER_BYTES].copy_from_slice(&body_bytes.to_be_bytes());
        let tls12_aad = make_tls12_aad(sequence, kind, ProtocolVersion::TLSv1_2, content_bytes);
        let aad = Aad::from(if self.is_tls13 { &*header } else { &tls12_aad });
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        let tag = self.cipher.seal_in_place_separate_tag(nonce, aad, content);
        out.extend_from_slice(tag.expect("a record is short enough").as_ref());
    }

    /// Opens the whole record that `bytes` have from `start` on, and puts its content at their beginning.
    /// Returns the content's kind and length.
    pub fn open(&mut self, bytes: &mut [u8], start: usize) -> Result<(ContentType, usize), Error> {
        let (sequence, mut nonce) = self.take_nonce();
        let header: [u8; HEADER_BYTES] = *bytes[start..].first_chunk().expect("a whole record");
        let content_start = start + HEADER_BYTES + self.sent_nonce_bytes;
        let length = bytes.len().checked_sub(content_start + TAG_BYTES);
        let (mut kind, mut length) = (header[0].into(), length.ok_or(Error::DecryptError)?);
        nonce[NONCE_LEN - self.sent_nonce_bytes..]
            .copy_from_slice(&bytes[start + HEADER_BYTES..content_start]);
        let version = u16::from_be_bytes([header[1], header[2]]).into();
        let tls12_aad = make_tls12_aad(sequence, kind, version, length);
        let aad = Aad::from(if self.is_tls13 { &header[..] } else { &tls12_aad });
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        let content = self.cipher.open_within(nonce, aad, bytes, content_start..);
        let content = content.map_err(|_| Error::DecryptError)?;
        if length > MAX_CONTENT_BYTES + usize::from(self.is_tls13) {
            return Err(Error::PeerSentOversizedRecord);
        }
        if self.is_tls13 {
            if kind != ContentType::ApplicationData {
                return Err(InvalidMessage::InvalidContentType.into());
            }
            let last = content.iter().rposition(|&byte| byte != 0);
            length = last.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
            kind = content[length].into();
        }
        Ok((kind, length))
    }
}
