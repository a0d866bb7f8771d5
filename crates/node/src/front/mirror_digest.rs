//! What a front knows of the mirror, which is on another thread.

use meridian_feed::Move;
use meridian_gateway::Sighting;
use meridian_world::{HashMap, ObjectId};

use crate::letters::Report;

/// The views' last report, and the region of each mirrored object. That is only a hint to the gateway,
/// so it does no harm that it is a step old.
#[derive(Default)]
pub(super) struct MirrorDigest {
    pub report: Report,
    regions: HashMap<ObjectId, Sighting>,
}

impl MirrorDigest {
    pub fn take_moves(&mut self, moves: Vec<Move>) {
        for (id, sighting) in moves {
            match sighting {
                Some(sighting) => self.regions.insert(id, sighting),
                None => self.regions.remove(&id),
            };
        }
    }

    /// The region in which the mirror last saw an object, and the object's version when it came there.
    pub fn locate(&self, id: ObjectId) -> Option<Sighting> {
        self.regions.get(&id).copied()
    }

    /// Gives back the memory that a wave of deletions has left unused.
    pub fn tidy(&mut self) {
        self.regions.shrink_to(2 * self.regions.len());
    }
}
