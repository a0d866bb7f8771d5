//! Writes the turns of a packed frame.

use prost::encoding::encode_varint;

use super::{
    Writer,
    bits::Piece,
    joiner::{Joiner, Trays},
    symbol::Kind,
};

/// The kind of the extension that holds them.
pub(super) const KIND: u32 = 8;
/// How many lists a client keeps.
pub const LISTS: usize = 64;

/// A turn's head has the list's number, and this flag.
pub(super) const RESETS_LIST: u8 = 0x40;
pub(super) const HEAD_BITS: u32 = 7;

/// Appends turns to a frame whose five sections are written. It must be [finished](Self::finish).
#[must_use]
pub struct Turns<'a> {
    joiner: Joiner<'a>,
    /// Where the frame counts its news.
    news_at: usize,
    /// Where the extension begins.
    start: usize,
}

/// An extension's kind, and room for the usual length.
const HEAD: [u8; 3] = [KIND as u8, 0, 0];

impl<'a> Turns<'a> {
    #[inline]
    pub(super) fn new(frame: &'a mut Vec<u8>, news_at: usize) -> Self {
        let start = frame.len();
        frame.extend_from_slice(&HEAD);
        Self { joiner: Joiner::new(frame), news_at, start }
    }

    /// Starts a turn of a list, which is emptied first if `is_reset`.
    #[inline(always)]
    pub fn begin(&mut self, list: u8, is_reset: bool) {
        assert!(usize::from(list) < LISTS, "a client has no list {list}");
        let head = list + u8::from(is_reset) * RESETS_LIST;
        self.joiner.push(Piece::new(head.into(), HEAD_BITS));
    }

    /// Adds symbols to the turn. In all it needs one for each entry, besides its insertions.
    #[inline]
    pub fn extend(&mut self, pieces: &[Piece]) {
        pieces.iter().for_each(|&piece| self.joiner.push(piece));
    }

    /// The same for those pieces of `trays` whose bits are set in `chosen`. The `room` is working memory.
    #[inline(always)]
    pub fn pick(&mut self, chosen: &[u64], trays: &Trays, room: &mut Vec<Piece>) {
        self.joiner.pick(chosen, trays, room);
    }

    /// Ends the turn.
    #[inline(always)]
    pub fn end(&mut self) {
        self.joiner.push(Kind::End.piece());
    }

    /// Ends the turns, of whose symbols at least `news` are sure to be updates.
    /// Only other extensions may be written after them.
    #[inline(always)]
    pub fn finish(self, news: usize) -> Writer<'a> {
        let Self { joiner, news_at, start, .. } = self;
        let frame = joiner.finish();
        let news = u16::try_from(news).unwrap_or(u16::MAX);
        frame[news_at..][..2].copy_from_slice(&news.to_le_bytes());
        let content = start + HEAD.len();
        match frame.len() - content {
            0 => frame.truncate(start),
            length @ ..0x80 => {
                frame[start + 1] = length as u8;
                frame.remove(start + 2);
            }
            length @ ..0x4000 => {
                (frame[start + 1], frame[start + 2]) = (length as u8 | 0x80, (length >> 7) as u8);
            }
            length => {
                let mut varint = Vec::new();
                encode_varint(length as u64, &mut varint);
                frame.splice(start + 1..content, varint);
            }
        }
        Writer::for_extensions(frame)
    }
}
