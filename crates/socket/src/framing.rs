//! From a WebSocket's bytes to whole messages. A "fragment" here is what RFC 6455 calls a frame.

use std::{io::Cursor, mem, ops::Range};

use tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Control, Data, OpCode},
};

use crate::{Buffer, Ended};

const MAX_CONTROL_BYTES: u64 = 125;

/// The messages that one read completed. A thread needs only one, however many sockets it has.
#[derive(Default)]
pub struct Inbox {
    pub(crate) buffer: Buffer,
    pub(crate) messages: Vec<Message>,
    pub(crate) overhead: usize,
    pub(crate) has_a_part: bool,
}

impl Inbox {
    /// The work of all else that the read brought, counted in messages: pings, pongs, fragments that
    /// end no message, needlessly small TLS records, and a message that will never be finished.
    pub fn overhead(&self) -> usize {
        self.overhead
    }

    /// Whether the read brought more of a message that is still not whole.
    pub fn has_a_part(&self) -> bool {
        self.has_a_part
    }

    /// The messages, in order.
    pub fn messages(&self) -> impl Iterator<Item = &[u8]> {
        self.messages.iter().map(|message| message.within(self.buffer.last_read()))
    }
}

pub(crate) enum Message {
    /// It came whole, and lies where it was read.
    InPlace(Range<usize>),
    Assembled(Vec<u8>),
}

impl Message {
    pub fn within<'a>(&'a self, read: &'a [u8]) -> &'a [u8] {
        match self {
            Self::InPlace(range) => &read[range.clone()],
            Self::Assembled(bytes) => bytes,
        }
    }
}

/// What one direction of a WebSocket has to remember between reads.
#[derive(Default)]
pub(crate) struct Decoder {
    /// Clients mask what they send, and servers must not.
    pub expects_masks: bool,
    limit_bytes: usize,
    /// How long the message that is not yet whole will be at least, by its headers.
    pub announced_bytes: usize,
    /// Only the latest ping needs an answer.
    pub ping: Option<Vec<u8>>,
    /// How many fragments have ended no message, since this was last taken.
    pub idle_fragments: usize,
    /// The start of a fragment whose end has yet to arrive.
    partial: Vec<u8>,
    /// The fragments so far of a message that has several.
    unfinished: Option<Vec<u8>>,
}

impl Decoder {
    pub fn new(expects_masks: bool, limit_bytes: usize) -> Self {
        Self { expects_masks, limit_bytes, ..Self::default() }
    }

    /// Adds to `messages` those that `read` completes, even if an error follows them.
    pub fn decode(&mut self, read: &mut [u8], messages: &mut Vec<Message>) -> Result<(), Ended> {
        if self.partial.is_empty() {
            let used = self.decode_fragments(read, |message, _| messages.push(message))?;
            self.partial = read[used..].to_vec();
        } else {
            let mut joined = mem::take(&mut self.partial);
            joined.extend_from_slice(read);
            let used = self.decode_fragments(&mut joined, |message, joined| {
                messages.push(Message::Assembled(message.within(joined).to_vec()));
            })?;
            self.partial = if used == 0 { joined } else { joined[used..].to_vec() };
        }
        Ok(())
    }

    /// How much it has of a message that is not yet whole.
    pub fn unfinished_bytes(&self) -> usize {
        self.partial.len() + self.unfinished.as_ref().map_or(0, Vec::len)
    }

    /// Keeps bytes that came in the same read as the end of the upgrade.
    pub fn start_with(&mut self, bytes: Vec<u8>) {
        self.partial = bytes;
    }

    /// Returns how many bytes made whole fragments.
    fn decode_fragments(
        &mut self,
        bytes: &mut [u8],
        mut deliver: impl FnMut(Message, &[u8]),
    ) -> Result<usize, Ended> {
        let mut used = 0;
        loop {
            let mut cursor = Cursor::new(&bytes[used..]);
            let Some((header, length)) =
                FrameHeader::parse(&mut cursor).map_err(Ended::malformed)?
            else {
                return Ok(used);
            };
            self.check(&header, length)?;
            let start = used + cursor.position() as usize;
            let range = start..start + length as usize;
            if matches!(header.opcode, OpCode::Data(_)) {
                self.announced_bytes = self.unfinished.as_ref().map_or(0, Vec::len) + range.len();
            }
            let Some(payload) = bytes.get_mut(range.clone()) else { return Ok(used) };
            if let Some(mask) = header.mask {
                apply_mask(payload, mask);
            }
            used = range.end;
            if header.is_final && matches!(header.opcode, OpCode::Data(_)) {
                self.announced_bytes = 0;
            } else {
                self.idle_fragments += 1;
            }
            match header.opcode {
                OpCode::Control(Control::Close) => return Err(Ended::Closed),
                OpCode::Control(Control::Ping) => self.ping = Some(payload.to_vec()),
                OpCode::Control(_) => {}
                OpCode::Data(Data::Binary) if header.is_final => {
                    deliver(Message::InPlace(range), bytes);
                }
                OpCode::Data(_) => {
                    self.unfinished.get_or_insert_default().extend_from_slice(payload);
                    if let Some(whole) = self.unfinished.take_if(|_| header.is_final) {
                        deliver(Message::Assembled(whole), bytes);
                    }
                }
            }
        }
    }

    /// Judges a fragment by its header, before any room is made for the rest.
    fn check(&self, header: &FrameHeader, length: u64) -> Result<(), Ended> {
        let so_far = self.unfinished.as_ref().map(Vec::len);
        let room = self.limit_bytes.saturating_sub(so_far.unwrap_or(0));
        let problem = match header.opcode {
            _ if header.rsv1 || header.rsv2 || header.rsv3 => "no extension was agreed",
            _ if header.mask.is_some() != self.expects_masks => "clients mask, and servers don't",
            OpCode::Control(_) if header.is_final && length <= MAX_CONTROL_BYTES => return Ok(()),
            OpCode::Control(_) => "a control message is one fragment of at most 125 bytes",
            OpCode::Data(Data::Text) => return Err(Ended::Text),
            OpCode::Data(kind) if (kind == Data::Continue) != so_far.is_some() => {
                "a message's fragments are out of order"
            }
            OpCode::Data(_) if length <= room as u64 => return Ok(()),
            OpCode::Data(_) => return Err(Ended::TooLong { limit_bytes: self.limit_bytes }),
        };
        Err(Ended::malformed(problem))
    }
}

pub(crate) fn apply_mask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = payload.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};
    use tungstenite::protocol::frame::Frame;

    use super::*;

    const LIMIT_BYTES: usize = 1000;

    fn fragment(opcode: OpCode, is_final: bool, payload: &[u8]) -> Vec<u8> {
        let header =
            FrameHeader { opcode, is_final, mask: Some([7, 1, 9, 4]), ..Default::default() };
        let mut bytes = Vec::new();
        Frame::from_payload(header, payload.to_vec().into()).format(&mut bytes).unwrap();
        bytes
    }

    fn decode(bytes: &mut [u8], read_bytes: usize) -> Result<Vec<Vec<u8>>, Ended> {
        let mut decoder = Decoder::new(true, LIMIT_BYTES);
        let mut all = Vec::new();
        for read in bytes.chunks_mut(read_bytes) {
            let mut messages = Vec::new();
            decoder.decode(read, &mut messages)?;
            all.extend(messages.iter().map(|message| message.within(read).to_vec()));
        }
        Ok(all)
    }

    proptest! {
        #[test]
        fn messages_survive_any_fragments_pings_and_reads(
            messages in vec(vec(vec(any::<u8>(), 0..300), 1..4), 0..6),
            read_bytes in 1..700_usize,
        ) {
            let mut bytes = Vec::new();
            for parts in &messages {
                for (i, part) in parts.iter().enumerate() {
                    let kind = if i == 0 { Data::Binary } else { Data::Continue };
                    bytes.extend(fragment(OpCode::Data(kind), i + 1 == parts.len(), part));
                    bytes.extend(fragment(OpCode::Control(Control::Ping), true, b"there?"));
                }
            }
            let whole: Vec<_> = messages.iter().map(|parts| parts.concat()).collect();
            prop_assert_eq!(decode(&mut bytes, read_bytes).unwrap(), whole);
        }
    }

    #[test]
    fn the_length_of_an_unfinished_message_is_known_from_its_headers() {
        let data =
            |kind, is_final, length| fragment(OpCode::Data(kind), is_final, &vec![0; length]);
        let (whole, first_half) = (data(Data::Binary, true, 900), data(Data::Binary, false, 400));
        let ping = fragment(OpCode::Control(Control::Ping), true, b"");
        for (mut read, announced_bytes) in [
            (whole.clone(), 0),
            ([&whole, &whole[..8]].concat(), 900),
            ([&first_half[..], &ping].concat(), 400),
            ([&first_half, &data(Data::Continue, true, 400)[..8]].concat(), 800),
        ] {
            let mut decoder = Decoder::new(true, LIMIT_BYTES);
            decoder.decode(&mut read, &mut Vec::new()).unwrap();
            assert_eq!(decoder.announced_bytes, announced_bytes);
        }
    }

    #[test]
    fn a_broken_rule_is_named() {
        let data =
            |kind, is_final, length| fragment(OpCode::Data(kind), is_final, &vec![0; length]);
        let begun = data(Data::Binary, false, 600);
        for (mut bytes, words) in [
            (data(Data::Text, true, 1), "not text"),
            (data(Data::Continue, true, 1), "out of order"),
            ([begun.clone(), data(Data::Binary, true, 1)].concat(), "out of order"),
            ([begun, data(Data::Continue, true, 401)].concat(), "at most 1000 bytes"),
            ([&[0x82, 0xff][..], &[0xff; 12]].concat(), "at most 1000 bytes"),
            (fragment(OpCode::Control(Control::Ping), true, &[0; 126]), "125 bytes"),
            (vec![0x82, 0], "clients mask"),
            (vec![0xc2, 0x80, 0, 0, 0, 0], "no extension"),
            (vec![0x83, 0x80, 0, 0, 0, 0], "invalid opcode"),
        ] {
            let error = decode(&mut bytes, 64).unwrap_err().to_string();
            assert!(error.contains(words), "{error}");
        }
    }
}
