//! What a script is made of.

use std::sync::Arc;

use meridian_world::{HashMap, ObjectId, Place, World};
use serde::{Deserialize, Serialize};

use crate::Action;

/// Everything that happens in one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Script {
    /// Where it happens.
    pub world: World,
    /// The opening part, which is checked for safety but left out of timing figures.
    pub warmup_ms: u32,
    /// The whole run, warm-up included.
    pub duration_ms: u32,
    /// In order of id. Several share an id only in `churn`.
    pub tracks: Vec<Track>,
}

/// What one writer does to one id. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Track {
    /// The object.
    pub id: ObjectId,
    /// Who plays it.
    pub kind: Kind,
    /// In strictly rising order of time. The first is not a glide.
    pub keys: Arc<[Key]>,
    /// What else it does, in order of time.
    pub actions: Arc<[Action]>,
}

/// Who plays a track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// One session of a viewer, from its login on. Another login of the same avatar is another
    /// track. If that comes first it takes over, and the rest of this one is not played.
    Avatar,
    /// One of a few shared connections creates the object and drives it.
    Object,
    /// Another shared connection writes to an object that an [`Kind::Object`] track has created.
    Rival {
        /// Tells one object's rivals apart, from 1.
        number: u8,
        /// Whether the player must make each change expect the newest version of the object that
        /// it has heard of, through any track. Losing that race is a proper refusal.
        guarded: bool,
    },
}

/// A moment of a track, and how it is reached from the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    /// How it is reached.
    pub step: Step,
    /// When. Whatever spawns at 0 is in place before the clock starts.
    pub t_ms: u32,
    /// Where the object then is.
    pub place: Place,
    /// How big it then is.
    pub size_mm: u32,
}

/// How a [`Key`] is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Creates the object, or logs the avatar in.
    Spawn,
    /// Goes in a straight line. With the place and size of the key before, it is a wait.
    Glide {
        /// Changes a second, from 1 to 10.
        hz: u8,
    },
    /// Sets place and size in one change.
    Jump,
    /// Replaces the object's data, and nothing else.
    Rewrite {
        /// The length of the new data.
        bytes: u16,
    },
    /// Deletes the object, or logs the avatar out.
    Leave,
}

impl Script {
    /// For each avatar whose player has objects of its own: their tracks, in order.
    pub fn belongings(&self) -> HashMap<ObjectId, Vec<Track>> {
        let mut belongings = HashMap::<_, Vec<_>>::default();
        for track in &self.tracks {
            track
                .player()
                .into_iter()
                .for_each(|it| belongings.entry(it).or_default().push(track.clone()));
        }
        belongings
    }
}

impl Track {
    /// Which of `count` processes plays this track. All tracks of one id get the same answer.
    pub fn share(&self, count: usize) -> usize {
        (self.id.0 % count as u64) as usize
    }

    /// Which of its process's `count` shared connections plays this track, if it is no avatar.
    /// An object's rivals get different ones, as far as there are enough.
    pub fn connection(&self, count: usize) -> usize {
        // Scrambled, because the ids of one share all leave the same remainder.
        let first = self.id.0.wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 32;
        let offset = if let Kind::Rival { number, .. } = self.kind { number } else { 0 };
        (first as usize + usize::from(offset)) % count
    }
}
