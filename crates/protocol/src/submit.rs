//! A client's Submit, as a server reads it.
//!
//! A service sends thousands of changes in one, and nearly all are plain moves. The generated decoder
//! builds some 300 bytes for each, which must then be converted. So plain moves are read directly, and
//! whatever is at all unusual is left to the generated decoder.

use meridian_world::{Change, Edit, ObjectId, Patch, Place, Rotation};
use prost::Message;

use crate::{Malformed, wire};

/// A [`wire::Submit`] whose changes have been converted.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Submit {
    /// How many answers the client has read on this connection.
    pub answers_read: u64,
    /// Each with its sequence number.
    pub changes: Vec<(u64, Change)>,
    /// The timestamp that the changes are made under, or nothing if that is as before.
    pub timestamp: Vec<u8>,
    /// Whether the changes have been sent on another connection.
    pub resent: bool,
    /// How many of the connection's frames the game has taken, or 0 if that is as before.
    pub frames_taken: u64,
    /// Which of the changes stand for earlier moves.
    pub merges: Vec<wire::Merge>,
}

/// A plain move seldom takes fewer bytes.
const USUAL_CHANGE_BYTES: usize = 24;

impl Submit {
    /// The most moves that one may stand for.
    pub const MAX_REPLACED: usize = 255;

    /// The Submit in `request`, if that is a well-formed Submit with its fields in the usual order.
    /// Otherwise decode a [`wire::Request`], which gives the same result or says what is wrong.
    pub fn read(request: &[u8]) -> Option<Self> {
        let mut request = Fields(request);
        let mut fields = Fields(request.bytes(3)??);
        request.end()?;
        let answers_read = fields.number(1)?.unwrap_or(0);
        let mut changes = Vec::with_capacity(fields.0.len() / USUAL_CHANGE_BYTES);
        while let Some(change) = fields.bytes(2)? {
            match plain_move(Fields(change)) {
                Some(plain) => changes.push(plain),
                None => changes.push(convert(wire::Change::decode(change).ok()?).ok()?),
            }
        }
        let timestamp = fields.bytes(3)?.unwrap_or_default().to_vec();
        let resent = fields.number(4)?.unwrap_or(0) != 0;
        let frames_taken = fields.number(10)?.unwrap_or(0);
        let mut merges = Vec::new();
        while let Some(merge) = fields.bytes(11)? {
            merges.push(wire::Merge::decode(merge).ok()?);
        }
        fields.end()?;
        Some(Self { answers_read, changes, timestamp, resent, frames_taken, merges })
    }
}

impl TryFrom<wire::Submit> for Submit {
    type Error = Malformed;

    fn try_from(submit: wire::Submit) -> Result<Self, Malformed> {
        let wire::Submit { answers_read, changes, timestamp, resent, frames_taken, merges } =
            submit;
        let changes = changes.into_iter().map(convert).collect::<Result<_, _>>()?;
        Ok(Self { answers_read, changes, timestamp, resent, frames_taken, merges })
    }
}

fn convert(change: wire::Change) -> Result<(u64, Change), Malformed> {
    Ok((change.sequence, change.try_into()?))
}

/// An update of the place, and perhaps the rest of the pose, with no conditions.
#[inline(always)]
fn plain_move(mut fields: Fields) -> Option<(u64, Change)> {
    let (sequence, id) = (fields.number(1)??, ObjectId(fields.number(2)??));
    let [x, y, z] = Fields(fields.bytes(4)??).three_numbers()?;
    let (place, size_mm) = (Some(Place::new(x, y, z)), fields.number(5)?.map(|it| it as u32));
    let mut rotation = None;
    if let Some(angles) = fields.bytes(6)? {
        let [yaw, pitch, roll] = Fields(angles).three_numbers()?;
        rotation = Some(Rotation::from(wire::Rotation { yaw, pitch, roll }));
    }
    fields.end()?;
    let edit = Edit::Update(Patch { place, size_mm, rotation, data: None, extras: None });
    Some((sequence, Change { id, edit, expected: None }))
}

/// The unread fields of a Protobuf message. Each method gives `None` if it can't read them, and
/// `Some(None)` if the field that is asked for is not the next.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    const VARINT: u8 = 0;
    const LENGTH_DELIMITED: u8 = 2;

    #[inline(always)]
    fn number(&mut self, field: u8) -> Option<Option<u64>> {
        if self.take_key(field, Self::VARINT) { self.varint().map(Some) } else { Some(None) }
    }

    #[inline(always)]
    fn bytes(&mut self, field: u8) -> Option<Option<&'a [u8]>> {
        if !self.take_key(field, Self::LENGTH_DELIMITED) {
            return Some(None);
        }
        let length = usize::try_from(self.varint()?).ok()?;
        self.0.split_off(..length).map(Some)
    }

    /// All of a message whose three fields are `uint32`s.
    #[inline(always)]
    fn three_numbers(mut self) -> Option<[u32; 3]> {
        let [a, b, c] = [self.number(1)?, self.number(2)?, self.number(3)?];
        self.end()?;
        Some([a.unwrap_or(0) as u32, b.unwrap_or(0) as u32, c.unwrap_or(0) as u32])
    }

    #[inline(always)]
    fn end(&self) -> Option<()> {
        self.0.is_empty().then_some(())
    }

    #[inline(always)]
    fn take_key(&mut self, field: u8, wire_type: u8) -> bool {
        self.0.strip_prefix(&[field << 3 | wire_type]).map(|rest| self.0 = rest).is_some()
    }

    /// One of up to 63 bits.
    #[inline(always)]
    fn varint(&mut self) -> Option<u64> {
        let mut number = 0;
        for at in 0..9 {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7F) << (7 * at);
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_sdk_sends_is_read_directly() {
        let moved = Patch { place: Some(Place::new(70_000, 0, 1_800)), ..Patch::default() };
        let rotation = Some(Rotation { yaw: 40_000, pitch: 0, roll: 1 });
        let change = |edit| Change { id: ObjectId::MAX, edit, expected: None };
        let changes = [
            (change(Edit::Update(moved.clone())), true),
            (change(Edit::Update(Patch { size_mm: Some(5), rotation, ..moved.clone() })), true),
            (change(Edit::Update(Patch { data: Some(b"hat"[..].into()), ..moved })), false),
            (change(Edit::Delete), false),
        ];
        let mut sent = wire::Submit {
            answers_read: 300,
            changes: vec![],
            timestamp: vec![7],
            resent: true,
            frames_taken: 9,
            merges: vec![wire::Merge { sequence: 2, replaced: vec![1] }],
        };
        for ((change, is_plain), sequence) in changes.iter().zip(1..) {
            let change = wire::Change::new(sequence, change);
            assert_eq!(plain_move(Fields(&change.encode_to_vec())).is_some(), *is_plain);
            sent.changes.push(change);
        }
        let request = wire::Request { kind: Some(wire::request::Kind::Submit(sent.clone())) };
        assert_eq!(Submit::read(&request.encode_to_vec()), Some(sent.try_into().unwrap()));
    }
}
