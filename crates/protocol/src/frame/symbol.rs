//! The kinds of symbol that a turn is made of.

use super::bits::{Channel, Piece};

/// What a symbol does. It starts with as many zeros as its number here, and then a one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// A change with nothing in it but the misses.
    Change,
    Unchanged,
    /// A change that starts a new line, or if it is steered wakes a field.
    AbruptChange,
    /// A change that also has a remark.
    RemarkedChange,
    Insertion,
    Removal,
    /// Needs no one after its zeros, being the last.
    End,
}

impl Kind {
    #[inline(always)]
    pub fn cross(self, channel: &mut impl Channel) -> Self {
        match channel.unary(self as u32, Self::End as u32) {
            0 => Self::Change,
            1 => Self::Unchanged,
            2 => Self::AbruptChange,
            3 => Self::RemarkedChange,
            4 => Self::Insertion,
            5 => Self::Removal,
            _ => Self::End,
        }
    }

    /// The whole of a symbol that has nothing but its kind.
    pub const fn piece(self) -> Piece {
        match self {
            Self::End => Piece::new(0, self as u32),
            _ => Piece::new(1 << self as u32, self as u32 + 1),
        }
    }
}

impl Piece {
    /// The symbol for an entry that stays as it is.
    pub const UNCHANGED: Self = Kind::Unchanged.piece();
    /// The symbol that takes an entry out of its list. Its object stays in the set.
    pub const REMOVE: Self = Kind::Removal.piece();
}
