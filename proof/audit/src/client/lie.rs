//! The ways to make a Watch false. A server must refuse each.

use bytes::Bytes;

use crate::wire::Watch;
use crate::world::MAX_ID;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Lie {
    OneMore,
    OneFewer,
    OneReplaced,
    NothingHeld,
    NoFloor,
    ForgedFloor,
}

impl Lie {
    pub const ALL: [Self; 6] = [
        Self::OneMore,
        Self::OneFewer,
        Self::OneReplaced,
        Self::NothingHeld,
        Self::NoFloor,
        Self::ForgedFloor,
    ];

    /// Falsifies a Watch that holds something, and leaves it well formed.
    pub fn tell(self, watch: &mut Watch) {
        let Watch { floor, held_ids, held_versions, .. } = watch;
        let stranger = (1..MAX_ID).find(|id| !held_ids.contains(id)).unwrap_or(MAX_ID);
        if matches!(self, Self::OneFewer | Self::OneReplaced) {
            held_ids.remove(0);
            held_versions.remove(0);
        }
        match self {
            Self::OneMore | Self::OneReplaced => {
                let index = held_ids.partition_point(|&id| id < stranger);
                held_ids.insert(index, stranger);
                held_versions.insert(index, 1);
            }
            Self::OneFewer => {}
            Self::NothingHeld => (*held_ids, *held_versions) = Default::default(),
            Self::NoFloor => *floor = Bytes::new(),
            Self::ForgedFloor => {
                let flip = |(index, byte): (usize, &u8)| byte ^ u8::from(index == floor.len() / 2);
                *floor = floor.iter().enumerate().map(flip).collect();
            }
        }
    }
}
