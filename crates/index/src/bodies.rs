//! What the index knows of each object.

use bytemuck::{Pod, Zeroable};
use meridian_world::{Layer, Place, Threshold};

use crate::{
    Key, Mask, Round, Square,
    dates::Dates,
    featured::FeaturedKeys,
    grid::Reach,
    groups::{Link, shelters},
    prefetch,
};

/// All that a look reads of an object. Four fit in a cache line.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, align(16))]
pub(crate) struct Spot {
    pub coordinates: [u32; 3],
    /// The squared distance from which it is seen, rounded. Negative if it doesn't exist.
    pub sight: f32,
}

impl Spot {
    const ABSENT: Self = Self { coordinates: [0; 3], sight: -1.0 };

    #[inline(always)]
    pub fn place(&self) -> Place {
        let [x, y, z] = self.coordinates;
        Place::new(x, y, z)
    }
}

/// An object's size, and where it is registered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Body {
    pub size_mm: u32,
    pub radius_mm: u32,
    pub reach: Reach,
    /// The low bits of the round in which it was last set, for when [`Dates`] don't reach back far enough.
    edited: u32,
}

impl Body {
    const ABSENT: Self = Self { size_mm: 0, radius_mm: 0, reach: Reach::NOWHERE, edited: 0 };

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
    spots: Vec<Spot>,
    bodies: Vec<Body>,
    dates: Dates,
    /// By key, as far as the last that has been in a group.
    links: Vec<Link>,
    /// The keys whose links may say anything. No other's link need be read.
    linked: Mask,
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
        let (spots, bodies, dates, links, linked, layers, private, relayered) = Default::default();
        Self {
            threshold,
            spots,
            bodies,
            dates,
            links,
            linked,
            layers,
            private,
            relayered,
            featured: FeaturedKeys::default(),
            round: 0,
        }
    }

    pub fn advance(&mut self) {
        self.round += 1;
        self.dates.sweep(self.round);
    }

    pub fn threshold(&self) -> Threshold {
        self.threshold
    }

    #[inline]
    pub fn layer(&self, key: Key) -> Layer {
        if self.private.contains(key as usize) { self.layers[key as usize] } else { Layer::PUBLIC }
    }

    #[inline]
    pub fn private(&self) -> &Mask {
        &self.private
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
        *self = Self { round: self.round, relayered: self.relayered, ..Self::new(self.threshold) };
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
    pub fn spots(&self) -> &[Spot] {
        &self.spots
    }

    #[inline]
    pub fn dates(&self) -> &Dates {
        &self.dates
    }

    /// Where an object is that is in the index.
    #[inline]
    pub fn place(&self, key: Key) -> Place {
        self.spots[key as usize].place()
    }

    /// Where an object is, if it is in the index.
    #[inline]
    pub fn place_of(&self, key: Key) -> Option<Place> {
        self.spots.get(key as usize).filter(|spot| spot.sight >= 0.0).map(Spot::place)
    }

    #[inline]
    pub fn prefetch(&self, key: Key) {
        self.spots.get(key as usize).into_iter().for_each(prefetch);
        self.bodies.get(key as usize).into_iter().for_each(prefetch);
        self.dates.prefetch(key);
        self.link(key).into_iter().for_each(prefetch);
    }

    /// The low bits of the round to which changes now belong.
    #[inline]
    fn coming_round(&self) -> u32 {
        (self.round + 1) as u32
    }

    #[inline]
    pub fn has_links(&self) -> bool {
        !self.links.is_empty()
    }

    #[inline]
    pub fn link(&self, key: Key) -> Option<&Link> {
        self.linked.contains(key as usize).then(|| &self.links[key as usize])
    }

    /// The link to change, which cells will then read again.
    pub fn touch(&mut self, key: Key) -> &mut Link {
        self.make_room_for(key);
        self.links.resize(self.links.len().max(key as usize + 1), Link::ALONE);
        self.linked.insert(key as usize);
        self.dates.note_refiling(key, self.round + 1);
        &mut self.links[key as usize]
    }

    /// Hangs an object that is in its place from `parent`, or from nothing.
    #[inline(always)]
    pub fn hang(&mut self, key: Key, parent: Option<Key>) {
        let place = self.place(key);
        self.hang_within(key, parent, |above| above.distance_squared(place));
    }

    /// The same, given how far it may be from a parent that is at some place.
    #[inline(always)]
    pub fn hang_within(
        &mut self,
        key: Key,
        parent: Option<Key>,
        gap_squared: impl Fn(Place) -> u64,
    ) {
        let radii = |above| [above, key].map(|it| self.get(it).radius_mm);
        let above = parent.filter(|&it| (it as usize) < self.len());
        let is_exposed = !above.is_some_and(|it| shelters(radii(it), gap_squared(self.place(it))));
        if self.link(key).is_none_or(|&(mut link)| link.set_parent(parent, is_exposed)) {
            self.touch(key).set_parent(parent, is_exposed);
        }
    }

    /// The object is on its own from now on.
    #[inline]
    pub fn unlink(&mut self, key: Key) {
        if self.link(key).is_some_and(|link| link.parent().is_some() || link.cover_mm > 0) {
            let link = self.touch(key);
            link.set_parent(None, false);
            link.cover_mm = 0;
        }
    }

    #[inline(always)]
    pub fn note_edit(&mut self, key: Key) {
        self.make_room_for(key);
        self.bodies[key as usize].edited = self.coming_round();
        self.dates.note_edit(key, self.round + 1);
    }

    pub fn note_new_parent(&mut self, key: Key) {
        self.touch(key).reparented = self.coming_round();
    }

    #[inline(always)]
    fn make_room_for(&mut self, key: Key) {
        if key as usize >= self.len() {
            self.spots.resize(key as usize + 1, Spot::ABSENT);
            self.bodies.resize(key as usize + 1, Body::ABSENT);
            self.dates.grow(key as usize + 1, self.round);
        }
    }

    /// Gives `key` a place and a size, and leaves its reach to the caller. Returns its old place, if it had that size there.
    #[inline(always)]
    pub fn set(&mut self, key: Key, place: Place, size_mm: u32) -> Option<Place> {
        self.make_room_for(key);
        let (spot, body) = (&mut self.spots[key as usize], &mut self.bodies[key as usize]);
        let old = spot.place();
        spot.coordinates = [place.x, place.y, place.z];
        if body.size_mm == size_mm {
            return Some(old);
        }
        let sight = self.threshold.sight(size_mm);
        (body.size_mm, body.radius_mm, spot.sight) = (size_mm, sight.radius_mm(), sight.0 as f32);
        None
    }

    /// Gives an object that is in the index another place, and returns its old one.
    #[inline(always)]
    pub fn shift(&mut self, key: Key, place: Place) -> Place {
        let spot = &mut self.spots[key as usize];
        let old = spot.place();
        spot.coordinates = [place.x, place.y, place.z];
        old
    }

    pub fn set_reach(&mut self, key: Key, reach: Reach) {
        self.bodies[key as usize].reach = reach;
        self.dates.note_refiling(key, self.round + 1);
    }

    /// Returns the reach that it had.
    pub fn remove(&mut self, key: Key) -> Reach {
        self.make_room_for(key);
        self.spots[key as usize] = Spot::ABSENT;
        self.dates.note_refiling(key, self.round + 1);
        let body = &mut self.bodies[key as usize];
        std::mem::replace(body, Body { edited: body.edited, ..Body::ABSENT }).reach
    }

    /// A test of whether some low bits are of a round after `round`. Comparing ages lets them wrap.
    #[inline]
    pub fn is_after(&self, round: Round) -> impl Fn(u32) -> bool + use<> {
        let (now, span) = (self.round as u32, (self.round - round) as u32);
        move |then| now.wrapping_sub(then) < span
    }

    /// A test of whether a key has been set after `round`. Being carried doesn't count.
    #[inline]
    pub fn edited_after(&self, round: Round) -> impl Fn(Key) -> bool {
        let is_recent = self.is_after(round);
        move |key| is_recent(self.get(key).edited)
    }
}
