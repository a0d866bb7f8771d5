//! What the index knows of each object.

use meridian_world::{Layer, Place, Threshold};

use crate::{
    Key, Mask, Round, Square,
    columns::NO_SIGHT,
    featured::FeaturedKeys,
    grid::Reach,
    groups::{Link, shelters},
    prefetch,
};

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

    /// Whether it belongs in the list of a cell, or with `None` in that of all objects.
    #[inline]
    pub fn is_candidate_in(&self, square: Option<Square>) -> bool {
        square.map_or(self.size_mm > 0, |square| self.reach.covers(square))
    }
}

/// Every object, by key.
#[derive(Debug)]
pub(crate) struct Bodies {
    threshold: Threshold,
    bodies: Vec<Body>,
    /// The low bits of the round of each one's last change: all that is read of a still object.
    changed: Vec<u32>,
    /// By key, as far as the last that has been in a group.
    links: Vec<Link>,
    /// For each of those, the low bits of the round in which it last changed: all that is read of one that is carried.
    touched: Vec<u32>,
    /// By key, as far as the last that has been on a private layer.
    layers: Vec<Layer>,
    /// The keys that are on one now. Few are, and this stays in the cache where the layers would not.
    private: Mask,
    /// The last round for which any object changed its layer.
    relayered: Round,
    pub featured: FeaturedKeys,
    /// The last round to begin. Changes now belong to the next.
    pub round: Round,
}

impl Bodies {
    pub fn new(threshold: Threshold) -> Self {
        let (bodies, changed, links, touched, layers, private) = Default::default();
        Self {
            threshold,
            bodies,
            changed,
            links,
            touched,
            layers,
            private,
            relayered: 0,
            featured: FeaturedKeys::default(),
            round: 0,
        }
    }

    pub fn threshold(&self) -> Threshold {
        self.threshold
    }

    #[inline]
    pub fn layer(&self, key: Key) -> Layer {
        if self.private.contains(key as usize) { self.layers[key as usize] } else { Layer::PUBLIC }
    }

    #[inline]
    pub fn set_layer(&mut self, key: Key, layer: Layer) {
        if layer != self.layer(key) {
            self.layers.resize(self.layers.len().max(key as usize + 1), Layer::PUBLIC);
            (self.layers[key as usize], self.relayered) = (layer, self.round + 1);
            match layer {
                Layer::PUBLIC => self.private.remove(key as usize),
                _ => self.private.insert(key as usize),
            }
        }
    }

    pub fn has_any_layer_changed_after(&self, round: Round) -> bool {
        self.relayered > round
    }

    pub fn clear(&mut self) {
        self.featured = FeaturedKeys::default();
        (self.bodies, self.changed, self.links, self.touched, self.layers, self.private) =
            Default::default();
    }

    pub fn len(&self) -> usize {
        self.bodies.len()
    }

    #[inline]
    pub fn get(&self, key: Key) -> &Body {
        &self.bodies[key as usize]
    }

    /// By key.
    #[inline]
    pub fn all(&self) -> &[Body] {
        &self.bodies
    }

    /// Where an object is, if it is in the index.
    #[inline]
    pub fn place_of(&self, key: Key) -> Option<Place> {
        self.bodies.get(key as usize).filter(|body| body.size_mm > 0).map(|body| body.place)
    }

    #[inline]
    pub fn prefetch(&self, key: Key) {
        self.bodies.get(key as usize).into_iter().for_each(prefetch);
        self.changed.get(key as usize).into_iter().for_each(prefetch);
        self.link(key).into_iter().for_each(prefetch);
    }

    /// The low bits of the round to which changes now belong.
    #[inline]
    pub fn coming_round(&self) -> u32 {
        (self.round + 1) as u32
    }

    #[inline]
    pub fn has_links(&self) -> bool {
        !self.links.is_empty()
    }

    #[inline]
    pub fn link(&self, key: Key) -> Option<&Link> {
        self.links.get(key as usize)
    }

    #[inline]
    pub fn touched(&self, key: Key) -> Option<u32> {
        self.touched.get(key as usize).copied()
    }

    /// The link to change, which cells will then read again.
    #[inline]
    pub fn touch(&mut self, key: Key) -> &mut Link {
        while self.links.len() <= key as usize {
            let edited = self.changed.get(self.links.len()).copied().unwrap_or(0);
            self.links.push(Link::alone(edited));
            self.touched.push(edited);
        }
        self.touched[key as usize] = self.coming_round();
        &mut self.links[key as usize]
    }

    /// Hangs an object that is in its place from `parent`, or from nothing.
    #[inline(always)]
    pub fn hang(&mut self, key: Key, parent: Option<Key>) {
        let above = parent.and_then(|it| self.bodies.get(it as usize));
        let is_exposed = !above.is_some_and(|above| shelters(above, self.get(key)));
        if self.links.get_mut(key as usize).is_none_or(|link| link.set_parent(parent, is_exposed)) {
            self.touch(key).set_parent(parent, is_exposed);
        }
    }

    /// The object is on its own from now on, and has changed.
    #[inline]
    pub fn unlink(&mut self, key: Key) {
        if (key as usize) < self.links.len() {
            let (edited, link) = (self.coming_round(), self.touch(key));
            link.set_parent(None, false);
            (link.cover_mm, link.edited) = (0, edited);
        }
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
    #[inline(always)]
    pub fn set(&mut self, key: Key, place: Place, size_mm: u32) {
        let threshold = self.threshold;
        let body = self.change(key);
        body.place = place;
        if body.size_mm != size_mm {
            let sight = threshold.sight(size_mm);
            (body.size_mm, body.radius_mm, body.sight) =
                (size_mm, sight.radius_mm(), sight.0 as f32);
        }
    }

    /// A test of whether some low bits are of a round after `round`. Comparing ages lets them wrap.
    #[inline]
    pub fn is_after(&self, round: Round) -> impl Fn(u32) -> bool + use<> {
        let (now, span) = (self.round as u32, (self.round - round) as u32);
        move |then| now.wrapping_sub(then) < span
    }

    /// A test of whether a key has changed, or been carried, after `round`.
    #[inline]
    pub fn changed_after(&self, round: Round) -> impl Fn(Key) -> bool {
        let (is_recent, changed) = (self.is_after(round), self.changed.as_slice());
        move |key| is_recent(changed[key as usize])
    }

    /// The same, but being carried doesn't count.
    #[inline]
    pub fn edited_after(&self, round: Round) -> impl Fn(Key) -> bool {
        let is_recent = self.is_after(round);
        move |key| is_recent(self.link(key).map_or(self.changed[key as usize], |it| it.edited))
    }
}
