//! Which life of an id a client holds. An id's versions rise from life to life, so any version names one.

use std::collections::VecDeque;

use meridian_region::Emitted;
use meridian_world::{HashMap, Version};

use crate::{Key, Step, objects::LINGER};

/// A life, by one of its versions, or 0 if it is not known.
///
/// A view names it by its first version. A client names it by the one that it was last sent whole, and is
/// done with all events from before that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life(pub Version);

impl Life {
    const UNKNOWN: Self = Self(Version(0));

    /// The life that was `created` at this version. An object that doesn't know its creation is in its first.
    pub(crate) fn created_at(created: Version) -> Self {
        Self(created.max(Version(1)))
    }

    /// Whether it had surely ended when its id was `created` at this version.
    #[inline]
    pub(crate) fn is_before(self, created: Version) -> bool {
        self != Self::UNKNOWN && self.0 < created
    }

    /// Whether an event of its id is its own.
    #[inline]
    pub(crate) fn has_emitted(self, event: &Emitted) -> bool {
        !self.is_before(event.origin.created(0)) && self.0 <= event.origin.version
    }
}

/// The lives that have lately been replaced in the mirror. A viewer that has had no frame since still holds one.
#[derive(Debug, Default)]
pub(crate) struct EndedLives {
    /// Oldest first, each with the step in which it ended.
    by_key: HashMap<Key, VecDeque<(Step, Life)>>,
    order: VecDeque<(Step, Key)>,
}

impl EndedLives {
    pub fn push(&mut self, key: Key, life: Life, now: Step) {
        let lives = self.by_key.entry(key).or_default();
        // Nobody holds one that began and ended in the same step.
        if lives.back().is_none_or(|(then, _)| *then < now) {
            lives.push_back((now, life));
            self.order.push_back((now, key));
        }
    }

    /// The life that a key stood for in step `then`, given that it has ended since.
    pub fn at(&self, key: Key, then: Step) -> Life {
        let mut lives = self.by_key.get(&key).into_iter().flatten();
        lives.find(|(ended, _)| *ended > then).map_or(Life(Version(1)), |(_, life)| *life)
    }

    pub fn forget_old(&mut self, now: Step) {
        while let Some((_, key)) = self.order.pop_front_if(|(then, _)| *then + LINGER <= now) {
            let Some(lives) = self.by_key.get_mut(&key) else { continue };
            lives.pop_front();
            if lives.is_empty() {
                self.by_key.remove(&key);
            }
        }
    }
}
