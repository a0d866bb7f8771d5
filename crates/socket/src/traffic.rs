//! A TLS connection after its handshake: data, alerts and new keys.
//!
//! rustls would allocate twice for each record, copy it three times, and touch a dozen places in memory that
//! have all gone cold since the last one. So it hands over the keys, as it would to the kernel (`journal/cheaper-sockets.md`).

use std::io::IoSlice;

use meridian_index::prefetch;
use rustls::{
    AlertDescription, ContentType, Error, ExtractedSecrets, HandshakeType, InvalidMessage,
    PeerMisbehaved,
};

use crate::{
    handshake::KeySchedule,
    record::{Key, MAX_CONTENT_BYTES},
};

/// So many records in a row may bring no data, not counting tickets. rustls allows as many empty ones.
const MAX_IDLE_RECORDS: u8 = 32;
/// The longest session ticket, with its extensions.
const MAX_MESSAGE_BYTES: usize = 160 << 10;
const WARNING: u8 = 1;
const FATAL: u8 = 2;

#[repr(C)]
pub(crate) struct Traffic {
    records_a_key: u64,
    idle_records: u8,
    /// The other end has asked for a new key. One answers any number of requests.
    owes_a_key: bool,
    /// The other end has said that nothing more will come.
    has_heard_goodbye: bool,
    /// The start of a ticket or a KeyUpdate.
    message: Vec<u8>,
    schedule: Box<KeySchedule>,
    opening: Key,
    sealing: Key,
}

impl Traffic {
    pub fn new((secrets, schedule): (ExtractedSecrets, KeySchedule)) -> Result<Self, Error> {
        Ok(Self {
            sealing: Key::new(schedule.version(), secrets.tx)?,
            opening: Key::new(schedule.version(), secrets.rx)?,
            records_a_key: schedule.records_a_key(),
            idle_records: 0,
            owes_a_key: false,
            has_heard_goodbye: false,
            message: Vec::new(),
            schedule: Box::new(schedule),
        })
    }

    pub fn has_heard_goodbye(&self) -> bool {
        self.has_heard_goodbye
    }

    pub fn prefetch_for_sealing(&self) {
        prefetch(&self.sealing);
        prefetch(&self.records_a_key);
        prefetch(&self.owes_a_key);
    }

    pub fn prefetch_for_opening(&self) {
        prefetch(&self.opening);
        prefetch(&self.idle_records);
        prefetch(&self.message);
    }

    /// Appends to `out` one record with as much of `parts` as fits, and leaves them with the rest.
    /// It fails once TLS 1.2 has worn its key out.
    pub fn seal(&mut self, parts: &mut Parts, out: &mut Vec<u8>) -> Result<(), Error> {
        // A key's last record announces the next key, or says goodbye.
        if self.owes_a_key || self.sealing.uses() + 1 >= self.records_a_key {
            let next = Key::new(self.schedule.version(), self.schedule.next_for_sealing()?)?;
            let update = [HandshakeType::KeyUpdate.into(), 0, 0, 1, 0];
            self.sealing.seal(ContentType::Handshake, out, |out| out.extend(update));
            (self.sealing, self.owes_a_key) = (next, false);
        }
        self.sealing.seal(ContentType::ApplicationData, out, |out| parts.take_record(out));
        Ok(())
    }

    /// Appends the last record to `out`: a goodbye, or the alert for a `failure`.
    pub fn seal_last(&mut self, failure: Option<&Error>, out: &mut Vec<u8>) {
        let (level, alert) = match failure {
            None => (WARNING, AlertDescription::CloseNotify),
            Some(Error::AlertReceived(_)) => return,
            Some(Error::DecryptError) => (FATAL, AlertDescription::BadRecordMac),
            Some(Error::PeerSentOversizedRecord) => (FATAL, AlertDescription::RecordOverflow),
            Some(_) => (FATAL, AlertDescription::UnexpectedMessage),
        };
        self.sealing.seal(ContentType::Alert, out, |out| out.extend([level, alert.into()]));
    }

    /// Opens the whole record that `bytes` have from `start` on. Returns how much data that has put at their beginning.
    pub fn open(&mut self, bytes: &mut [u8], start: usize) -> Result<usize, Error> {
        if self.has_heard_goodbye {
            return Ok(0);
        }
        let (kind, length) = self.opening.open(bytes, start)?;
        match (kind, &bytes[..length]) {
            (ContentType::ApplicationData, []) if self.message.is_empty() => self.note_idle()?,
            (ContentType::ApplicationData, _) if self.message.is_empty() => {
                self.idle_records = 0;
                return Ok(length);
            }
            (ContentType::Handshake, part @ [_, ..]) if self.opening.is_tls13() => {
                self.take_messages(part)?;
            }
            (ContentType::Alert, &[level, alert]) if self.message.is_empty() => {
                match alert.into() {
                    AlertDescription::CloseNotify => self.has_heard_goodbye = true,
                    AlertDescription::UserCanceled if level == WARNING => self.note_idle()?,
                    _ if level == WARNING && !self.opening.is_tls13() => self.note_idle()?,
                    alert => return Err(Error::AlertReceived(alert)),
                }
            }
            _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
        Ok(0)
    }

    fn note_idle(&mut self) -> Result<(), Error> {
        if self.idle_records == MAX_IDLE_RECORDS {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        self.idle_records += 1;
        Ok(())
    }

    /// Appends a record that may hold anything.
    #[cfg(test)]
    pub fn seal_any(&mut self, kind: u8, content: &[u8], out: &mut Vec<u8>) {
        self.sealing.seal(kind.into(), out, |out| out.extend(content));
    }

    fn take_messages(&mut self, part: &[u8]) -> Result<(), Error> {
        self.message.extend_from_slice(part);
        let mut rest = &self.message[..];
        while let Some((&[kind, high, middle, low], after)) = rest.split_first_chunk() {
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            let is_client = matches!(*self.schedule, KeySchedule::Client(_));
            match (kind.into(), length, after) {
                (HandshakeType::KeyUpdate, 1, []) => break,
                // Nothing may follow it under the old key.
                (HandshakeType::KeyUpdate, 1, &[is_request @ (0 | 1)]) => {
                    let secrets = self.schedule.next_for_opening()?;
                    self.opening = Key::new(self.schedule.version(), secrets)?;
                    self.owes_a_key |= is_request == 1;
                    self.message = Vec::new();
                    return self.note_idle();
                }
                // No connection is resumed.
                (HandshakeType::NewSessionTicket, ..=MAX_MESSAGE_BYTES, _) if is_client => {
                    let Some(next) = after.get(length..) else { break };
                    rest = next;
                }
                _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
            }
        }
        if rest.len() < self.message.len() {
            self.message = rest.to_vec();
        }
        Ok(())
    }
}

/// What is left to send of several slices.
pub(crate) struct Parts<'a> {
    first: &'a [u8],
    rest: &'a [IoSlice<'a>],
}

impl<'a> Parts<'a> {
    pub fn new(parts: &'a [IoSlice<'a>]) -> Self {
        Self { first: &[], rest: parts }
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_empty() && self.rest.iter().all(|part| part.is_empty())
    }

    fn take_record(&mut self, out: &mut Vec<u8>) {
        let end = out.len() + MAX_CONTENT_BYTES;
        loop {
            let (taken, left) = self.first.split_at(self.first.len().min(end - out.len()));
            out.extend_from_slice(taken);
            self.first = left;
            if !left.is_empty() {
                return;
            }
            let Some(next) = self.rest.split_off_first() else { return };
            self.first = next;
        }
    }
}
