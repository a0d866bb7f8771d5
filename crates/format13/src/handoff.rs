//! What one region sends to another.

use std::sync::Arc;

use meridian_world::{Bounds, Layers, ObjectId, RegionId, Ruling, Stamp};
use serde::{Deserialize, Serialize};

use crate::{
    Asker, Replaced, Submission, WriterId,
    census::{Offer, Verdict},
    group::Group,
    record::Record,
    request::Attempt,
    whereabouts::Hint,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Handoff {
    /// An object that has neither parent nor children, or what remains of a deleted one.
    Record {
        id: ObjectId,
        record: Box<Record>,
        departed: Stamp,
        /// Its bounds before the entry that sent it, unless it was not in the world.
        came_from: Option<Bounds>,
        /// Whether it counts in its channel's checksum. One that an earlier release sent doesn't.
        is_summed: bool,
    },
    Group {
        group: Group,
        departed: Stamp,
        /// Present if the group is not sent to stay, but for one of its objects to find a parent.
        visit: Option<Box<Visit>>,
        /// The same, for the group that its root was in.
        came_from: Option<Bounds>,
        is_summed: bool,
    },
    Note(Note),
}

/// A handoff that moves no ownership.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Note {
    /// For a home: where some of its ids' records have gone.
    Hints(Vec<(ObjectId, Hint)>),
    /// For a home, in a census: all the records of its ids that the source had as the epoch began.
    Claims { held: Vec<(ObjectId, Hint)>, offers: Vec<Offer> },
    /// A home's answer to those offers.
    Verdict(Verdict),
    /// A doubtful record for its home to keep. Only a census that began in format 2 sends these.
    Doubtful { id: ObjectId, record: Box<Record>, is_from_old_copy: bool },
    /// In a census, for a region that may have lost the word: the world has had a parcel.
    ParcelsInUse,
    /// The same for a ruling that both regions keep, with its stamp.
    Ruling(Stamp, Arc<Ruling>),
}

impl Handoff {
    /// The records whose ownership it moves.
    pub(crate) fn records(&self) -> impl Iterator<Item = (ObjectId, &Record)> {
        let (one, many) = match self {
            Self::Record { id, record, .. } => (Some((*id, &**record)), &[][..]),
            Self::Group { group, .. } => (None, &group.0[..]),
            Self::Note(_) => (None, &[][..]),
        };
        one.into_iter().chain(many.iter().map(|(id, record)| (*id, record)))
    }

    pub(crate) fn records_mut(&mut self) -> impl Iterator<Item = (ObjectId, &mut Record)> {
        let (one, many) = match self {
            Self::Record { id, record, .. } => (Some((*id, &mut **record)), &mut [][..]),
            Self::Group { group, .. } => (None, &mut group.0[..]),
            Self::Note(_) => (None, &mut [][..]),
        };
        one.into_iter().chain(many.iter_mut().map(|(id, record)| (*id, record)))
    }

    /// The stamp of the entry that sent them.
    pub(crate) fn departed(&self) -> Stamp {
        match self {
            Self::Record { departed, .. } | Self::Group { departed, .. } => *departed,
            Self::Note(_) => Stamp(0),
        }
    }

    /// Adds it to a channel's `checksum`. That tells it from a handoff which had the same number in a lost log.
    pub(crate) fn add_to(&self, checksum: u64) -> u64 {
        let id = match self {
            Self::Record { id, is_summed: true, .. } => *id,
            Self::Group { group, is_summed: true, .. } => group.root(),
            _ => return checksum,
        };
        let stir =
            |sum: u64, it: u64| (sum ^ it).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        stir(stir(checksum, id.0), self.departed().0)
    }

    pub(crate) fn is_an_excursion(&self) -> bool {
        matches!(self, Self::Group { group, .. } if group.anchor().is_some())
    }
}

/// A change that travels with its object to the region of the parent that it names, or of a
/// [distant place](crate::trespass::distant_judge).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Visit {
    pub writer: WriterId,
    pub submission: Submission,
    pub born: Stamp,
    pub hops_left: u8,
    pub replaced: Option<Replaced>,
}

impl Visit {
    /// Two groups that each look for a parent in the other pass each other on the way. They are
    /// allowed one more hop or three, as if by a coin, so that one soon goes back and is found.
    pub(crate) fn new(attempt: Attempt) -> Self {
        let Attempt { writer, submission, born, .. } = attempt;
        let stir = |it: u64| (it ^ it >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let coin = stir(stir(attempt.id().0) ^ born.0.wrapping_add(submission.age_ms)) >> 63;
        Self {
            writer,
            submission: submission.clone(),
            born,
            hops_left: 1 + 2 * coin as u8,
            replaced: attempt.replaced.cloned(),
        }
    }

    pub(crate) fn attempt(&self) -> Attempt<'_> {
        Attempt {
            writer: self.writer,
            submission: &self.submission,
            player: if let Asker::Player(player) = &self.submission.asker {
                Some(player)
            } else {
                None
            },
            replaced: self.replaced.as_ref(),
            born: self.born,
        }
    }

    /// Has a player's change judged by these layers, wherever its avatar's record isn't.
    pub(crate) fn set_layers(&mut self, layers: Layers) {
        if let Asker::Player(player) = &mut self.submission.asker {
            player.layers = layers;
        }
    }

    /// The same visit to one more region, if it may go on.
    pub(crate) fn next_hop(&self) -> Option<Self> {
        Some(Self { hops_left: self.hops_left.checked_sub(1)?, ..self.clone() })
    }
}

/// A run of handoffs from one outbox.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shipment {
    pub source: RegionId,
    /// The source's own, which is how others hear that it was recovered.
    pub lineage: u64,
    pub epoch: u64,
    pub first: u64,
    pub handoffs: Vec<Handoff>,
    /// The source's. It lags if the source has lately been stopped.
    pub horizon: Stamp,
    /// How long the source has run without a break.
    pub unbroken_ms: u32,
}

impl Shipment {
    /// The sequence number after this shipment's last.
    pub(crate) fn end(&self) -> u64 {
        self.first + self.handoffs.len() as u64
    }
}
