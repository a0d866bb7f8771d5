//! A client's Submit, as a client writes it and a server reads it.
//!
//! A service sends thousands of changes in one, and nearly all are plain moves. The generated decoder
//! builds some 300 bytes for each, which must then be converted. So plain moves are written and read directly, and
//! whatever is at all unusual is left to the generated code.

use std::collections::BTreeMap;

use meridian_world::{Change, Edit, ObjectId, Patch, Place, Proviso, Rotation};
use prost::{Message, encoding};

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
    /// The provisos of any of the changes.
    pub provisos: Provisos,
}

/// By sequence number.
type Provisos = BTreeMap<u64, Box<Proviso>>;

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
        let mut provisos = Provisos::new();
        while let Some(change) = fields.bytes(2)? {
            match plain_move(Fields(change)) {
                Some(plain) => changes.push(plain),
                None => {
                    changes.push(convert(wire::Change::decode(change).ok()?, &mut provisos).ok()?)
                }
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
        Some(Self { answers_read, changes, timestamp, resent, frames_taken, merges, provisos })
    }
}

/// Writes a request that is a Submit, with the very bytes that the generated encoder would give.
pub struct SubmitWriter(Vec<u8>);

/// Those fields of a [`wire::Change`] that a plain move has.
#[derive(Message)]
struct PlainMove {
    #[prost(uint64, tag = "1")]
    sequence: u64,
    #[prost(uint64, tag = "2")]
    id: u64,
    #[prost(message, optional, tag = "4")]
    place: Option<wire::Place>,
    #[prost(uint32, optional, tag = "5")]
    size_mm: Option<u32>,
    #[prost(message, optional, tag = "6")]
    rotation: Option<wire::Rotation>,
}

impl SubmitWriter {
    /// The key of `Request.submit`, and room for a short length.
    const HEAD: [u8; 2] = [3 << 3 | Fields::LENGTH_DELIMITED, 0];

    /// Begins one that will have about so many `changes`.
    pub fn new(answers_read: u64, changes: usize) -> Self {
        let mut bytes = Vec::with_capacity(2 * USUAL_CHANGE_BYTES * (changes + 1));
        bytes.extend_from_slice(&Self::HEAD);
        wire::Submit { answers_read, ..Default::default() }.encode_raw(&mut bytes);
        Self(bytes)
    }

    /// Adds the session's `sequence`-th change.
    #[inline]
    pub fn push(&mut self, sequence: u64, change: &Change) {
        let Some(&Patch { place, size_mm, rotation, .. }) = change.plain_move() else {
            return encoding::message::encode(2, &wire::Change::new(sequence, change), &mut self.0);
        };
        let (place, rotation) = (place.map(Into::into), rotation.map(Into::into));
        let plain = PlainMove { sequence, id: change.id.0, place, size_mm, rotation };
        encoding::message::encode(2, &plain, &mut self.0);
    }

    /// The same for a change that has a proviso.
    pub fn push_with(&mut self, sequence: u64, change: &Change, proviso: &Proviso) {
        let change =
            wire::Change { proviso: Some(proviso.into()), ..wire::Change::new(sequence, change) };
        encoding::message::encode(2, &change, &mut self.0);
    }

    /// Ends it with the fields that come after the changes. `rest` must have no others.
    pub fn finish(self, rest: &wire::Submit) -> Vec<u8> {
        assert!(
            rest.answers_read == 0 && rest.changes.is_empty(),
            "those fields have been written"
        );
        let Self(mut bytes) = self;
        rest.encode_raw(&mut bytes);
        match bytes.len() - Self::HEAD.len() {
            length @ ..0x80 => bytes[1] = length as u8,
            length => {
                let mut varint = Vec::new();
                encoding::encode_varint(length as u64, &mut varint);
                bytes.splice(1..Self::HEAD.len(), varint);
            }
        }
        bytes
    }
}

impl TryFrom<wire::Submit> for Submit {
    type Error = Malformed;

    fn try_from(submit: wire::Submit) -> Result<Self, Malformed> {
        let wire::Submit { answers_read, changes, timestamp, resent, frames_taken, merges } =
            submit;
        let mut provisos = Provisos::new();
        let changes = changes.into_iter().map(|it| convert(it, &mut provisos));
        let changes = changes.collect::<Result<_, _>>()?;
        Ok(Self { answers_read, changes, timestamp, resent, frames_taken, merges, provisos })
    }
}

fn convert(mut change: wire::Change, provisos: &mut Provisos) -> Result<(u64, Change), Malformed> {
    let (sequence, proviso) = (change.sequence, change.proviso.take());
    let change = Change::try_from(change)?;
    if let Some(proviso) = proviso {
        provisos.insert(sequence, Box::new(proviso.of(&change.edit)?));
    }
    Ok((sequence, change))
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
    fn what_an_sdk_sends_is_written_and_read_directly() {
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
        let rest = wire::Submit { answers_read: 0, ..sent.clone() };
        let mut writer = SubmitWriter::new(sent.answers_read, 0);
        for ((change, is_plain), sequence) in changes.iter().cycle().zip(1..=8) {
            writer.push(sequence, change);
            let change = wire::Change::new(sequence, change);
            assert_eq!(plain_move(Fields(&change.encode_to_vec())).is_some(), *is_plain);
            sent.changes.push(change);
        }
        let request = wire::Request { kind: Some(wire::request::Kind::Submit(sent.clone())) };
        assert_eq!(writer.finish(&rest), request.encode_to_vec());
        assert_eq!(Submit::read(&request.encode_to_vec()), Some(sent.try_into().unwrap()));
    }
}
