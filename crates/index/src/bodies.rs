//! What the index knows of each object.

use meridian_world::{Place, Threshold};

use crate::{Key, Round, columns::NO_SIGHT, grid::Reach, prefetch};

/// An object, in half a cache line.
#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
pub(crate) struct Body {
    pub place: Place,
    pub size_mm: u32,
    pub radius_mm: u32,
    /// The squared distance from which it is seen, rounded. Negative if it doesn't exist.
    pub sight: f32,
    pub reach: Reach,
}

impl Body {
    pub const ABSENT: Self = Self {
        place: Place::new(0, 0, 0),
        size_mm: 0,
        radius_mm: 0,
        sight: NO_SIGHT,
        reach: Reach::NOWHERE,
    };
}

/// Every object, by key.
#[derive(Debug)]
pub(crate) struct Bodies {
    threshold: Threshold,
    bodies: Vec<Body>,
    /// The low bits of the round of each one's last change: all that is read of a still object.
    changed: Vec<u32>,
    /// The last round to begin. Changes now belong to the next.
    pub round: Round,
}

impl Bodies {
    pub fn new(threshold: Threshold) -> Self {
        Self { threshold, bodies: Vec::new(), changed: Vec::new(), round: 0 }
    }

    pub fn clear(&mut self) {
        (self.bodies, self.changed) = Default::default();
    }

    pub fn len(&self) -> usize {
        self.bodies.len()
    }

    #[inline]
    pub fn get(&self, key: Key) -> &Body {
        &self.bodies[key as usize]
    }

    #[inline]
    pub fn prefetch(&self, key: Key) {
        self.bodies.get(key as usize).into_iter().for_each(prefetch);
    }

    /// The body to change, which is from now on counted as changed.
    #[inline]
    pub fn change(&mut self, key: Key) -> &mut Body {
        let at = key as usize;
        if at >= self.bodies.len() {
            self.bodies.resize(at + 1, Body::ABSENT);
            self.changed.resize(at + 1, 0);
        }
        self.changed[at] = (self.round + 1) as u32;
        &mut self.bodies[at]
    }

    /// Gives `key` a place and a size, and leaves its reach to the caller.
    #[inline]
    pub fn set(&mut self, key: Key, place: Place, size_mm: u32) -> &mut Body {
        let threshold = self.threshold;
        let body = self.change(key);
        body.place = place;
        if body.size_mm != size_mm {
            let sight = threshold.sight(size_mm);
            (body.size_mm, body.radius_mm, body.sight) =
                (size_mm, sight.radius_mm(), sight.0 as f32);
        }
        body
    }

    /// A test of whether a key has changed after `round`. Comparing ages lets the count wrap.
    #[inline]
    pub fn changed_after(&self, round: Round) -> impl Fn(Key) -> bool {
        let (now, span) = (self.round as u32, (self.round - round) as u32);
        let changed = self.changed.as_slice();
        move |key| now.wrapping_sub(changed[key as usize]) < span
    }

    /// The rule itself, for the pairs that are too close to call in floating point.
    #[cold]
    pub fn is_visible(&self, key: Key, from: Place) -> bool {
        let body = self.get(key);
        self.threshold.sight(body.size_mm).reaches(body.place.distance_squared(from))
    }
}
