//! How messages lie in a packet.
//!
//! A crowded view's first frames are most of a megabyte, and copying them was the largest cost of a
//! login to both fronts. So a frame is copied once on its way into a packet, and a long one is not copied
//! out at all.

use std::mem;

use bytes::Bytes;
use meridian_talk::Letter;
use serde::{Deserialize, Serialize};

use crate::Message;

/// A shorter frame is copied out of its packet, so that it doesn't keep the rest in memory.
const LONG_FRAME_BYTES: usize = 16 << 10;

/// One of the things in a packet.
#[derive(Serialize, Deserialize)]
pub(crate) enum Item {
    Message(Message),
    Letter(Letter),
}

impl Item {
    fn frame_mut(&mut self) -> Option<&mut Bytes> {
        if let Self::Message(message) = self { message.frame_mut() } else { None }
    }
}

/// A packet that is being filled.
pub(crate) struct Packet {
    /// All but the frames.
    bytes: Vec<u8>,
    /// Each frame, after the place in `bytes` where it belongs.
    frames: Vec<(usize, Bytes)>,
}

impl Packet {
    pub fn new(header: &impl Serialize) -> Self {
        Self { bytes: postcard::to_stdvec(header).expect("plain data"), frames: Vec::new() }
    }

    pub fn push(&mut self, mut message: Item) {
        meridian_region::append(&message, &mut self.bytes);
        if let Some(frame) = message.frame_mut() {
            meridian_region::append(&frame.len(), &mut self.bytes);
            self.frames.push((self.bytes.len(), mem::take(frame)));
        }
    }

    pub fn finish(self) -> Bytes {
        if self.frames.is_empty() {
            return self.bytes.into();
        }
        let frame_bytes: usize = self.frames.iter().map(|(_, frame)| frame.len()).sum();
        let (mut packet, mut done) = (Vec::with_capacity(self.bytes.len() + frame_bytes), 0);
        for (at, frame) in self.frames {
            packet.extend_from_slice(&self.bytes[mem::replace(&mut done, at)..at]);
            packet.extend_from_slice(&frame);
        }
        packet.extend_from_slice(&self.bytes[done..]);
        packet.into()
    }
}

/// Reads a message from `rest`, which is a part of `packet`. Returns what follows it too.
pub(crate) fn read_message<'a>(packet: &Bytes, rest: &'a [u8]) -> Option<(Item, &'a [u8])> {
    let (mut message, rest) = postcard::take_from_bytes::<Item>(rest).ok()?;
    let Some(frame) = message.frame_mut() else { return Some((message, rest)) };
    let (bytes, rest) = postcard::take_from_bytes::<&[u8]>(rest).ok()?;
    *frame = match bytes.len() {
        ..LONG_FRAME_BYTES => Bytes::copy_from_slice(bytes),
        _ => packet.slice_ref(bytes),
    };
    Some((message, rest))
}

#[cfg(test)]
mod tests {
    use meridian_gateway::ConnectionId;

    use super::*;
    use crate::{Body, FrameHeader, FromView, ViewId};

    #[test]
    fn frames_of_any_length_come_out_as_they_went_in_among_other_messages() {
        let view = ViewId { connection: ConnectionId::SERVER, number: 1 };
        let header = FrameHeader::default();
        let frames = [Some(3), None, Some(LONG_FRAME_BYTES), Some(0), None]
            .map(|length| length.map(|length| Bytes::from_iter((0..length).map(|it| it as u8))));
        let mut packet = Packet::new(&());
        for frame in frames.clone() {
            let body =
                frame.map_or(FromView::Unknown, |frame| FromView::Frame(header.clone(), frame));
            packet.push(Item::Message(Message { view, body: Body::FromView(body) }));
        }
        let packet = packet.finish();
        let rest = frames.into_iter().fold(&packet[..], |rest, frame| {
            let (mut message, rest) = read_message(&packet, rest).unwrap();
            assert_eq!(message.frame_mut().cloned(), frame);
            rest
        });
        assert!(rest.is_empty());
    }
}
