//! The extension that carries events.

use meridian_world::{MAX_DATA_BYTES, ObjectId};
use prost::encoding::{encode_varint, encoded_len_varint};

use super::{
    Event,
    bytes::{Problem, Reader},
};

pub(super) const KIND: u32 = 7;

/// How much of a frame one event takes.
#[inline]
pub fn event_bytes(id: ObjectId, payload: &[u8]) -> usize {
    encoded_len_varint(id.0) + encoded_len_varint(payload.len() as u64) + payload.len()
}

/// Adds to a whole frame each event's object and payload, and how many more were `dropped`.
pub fn append_events<'a>(
    events: impl Iterator<Item = (ObjectId, &'a [u8])> + Clone,
    dropped: usize,
    frame: &mut Vec<u8>,
) {
    let bytes: usize = events.clone().map(|(id, payload)| event_bytes(id, payload)).sum();
    for number in [KIND as usize, encoded_len_varint(dropped as u64) + bytes, dropped] {
        encode_varint(number as u64, frame);
    }
    for (id, payload) in events {
        encode_varint(id.0, frame);
        encode_varint(payload.len() as u64, frame);
        frame.extend_from_slice(payload);
    }
}

pub(super) fn read(mut body: Reader, on_event: &mut impl FnMut(Event<'_>)) -> Result<(), Problem> {
    let dropped = body.varint32()?;
    while !body.0.is_empty() {
        let (id, length) = (ObjectId(body.varint()?), body.varint32()? as usize);
        if length > MAX_DATA_BYTES {
            return Err("an event in a frame has over 1,024 bytes");
        }
        on_event(Event::Emitted(id, body.take(length)?));
    }
    if dropped > 0 {
        on_event(Event::Dropped(dropped));
    }
    Ok(())
}
