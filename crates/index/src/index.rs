//! The index as a whole: objects on edges, and the cells that viewers stand in.

use std::{
    ops::RangeInclusive,
    sync::{RwLock, RwLockReadGuard},
};

use meridian_world::{Area, HashMap, Layer, Place, World};

use crate::{
    Edge, Eye, Key, Look, Mask, Order, Square, Tuning,
    bodies::{Bodies, Body},
    cell::{Cell, PATIENCE},
    edges::{Edges, Side},
    grid::{Grid, Reach},
    lanes::{Lanes, with_lanes},
    party,
};

/// How many lots [`Index::lots`] deals objects into.
pub const LOTS: u8 = 64;

const UNPOISONED: &str = "no holder panics";

/// Objects, indexed by where they can be seen from. All places must be on the world's land.
#[derive(Debug)]
pub struct Index {
    grid: Grid,
    bodies: Bodies,
    edges: Edges,
    /// Each is refreshed by the first eye to look from it, so that too runs in parallel.
    cells: HashMap<Option<Square>, RwLock<Cell>>,
}

impl Index {
    /// An empty index, tuned for `world`.
    pub fn new(world: &World) -> Self {
        Self::with_tuning(world, Tuning::for_world(world))
    }

    /// An empty index, tuned by hand.
    pub fn with_tuning(world: &World, tuning: Tuning) -> Self {
        Self {
            grid: Grid::new(world, tuning),
            bodies: Bodies::new(world.threshold),
            edges: Edges::default(),
            cells: HashMap::default(),
        }
    }

    /// Adds, moves or resizes an object that is on its own. It counts as changed even if it is as it was.
    #[inline]
    pub fn set(&mut self, key: Key, place: Place, size_mm: u32) {
        self.bodies.unlink(key);
        self.put(key, place, size_mm, 0);
    }

    /// Puts an object of a group where it is in the world. That doesn't count as a change to it.
    ///
    /// Before the next round its parent must be in the index too, with a [cover](Index::set_cover).
    #[inline(always)]
    pub fn carry(&mut self, key: Key, parent: Option<Key>, place: Place, size_mm: u32) {
        let link = self.bodies.link_mut(key);
        link.set_parent(parent);
        let cover_mm = link.cover_mm;
        self.put(key, place, size_mm, cover_mm);
    }

    /// Says from how far away anything that hangs from an object may be seen: 0 if nothing does.
    pub fn set_cover(&mut self, key: Key, cover_mm: u32) {
        let old_mm = std::mem::replace(&mut self.bodies.link_mut(key).cover_mm, cover_mm);
        if let Some(place) = self.place_of(key).filter(|_| cover_mm != old_mm) {
            self.put(key, place, self.bodies.get(key).size_mm, cover_mm);
        }
    }

    /// Whether an object has a [cover](Index::set_cover).
    #[inline]
    pub fn has_cover(&self, key: Key) -> bool {
        self.bodies.link(key).is_some_and(|link| link.cover_mm > 0)
    }

    /// An object of a group has changed. It must then be carried or removed.
    pub fn note_edit(&mut self, key: Key) {
        self.bodies.link_mut(key).edited = self.bodies.coming_round();
    }

    /// An object that is being changed has another parent than before, or none.
    pub fn note_new_parent(&mut self, key: Key) {
        self.bodies.link_mut(key).reparented = self.bodies.coming_round();
    }

    /// Whether any object has been in a group.
    #[inline]
    pub fn has_groups(&self) -> bool {
        self.bodies.has_links()
    }

    /// Where an object is, if it is in the index.
    #[inline]
    pub fn place_of(&self, key: Key) -> Option<Place> {
        self.bodies.place_of(key)
    }

    /// An object that is in the index, its parent, and so on up to its root.
    pub fn upward(&self, key: Key) -> impl Iterator<Item = Key> {
        std::iter::successors(Some(key), |&key| self.bodies.link(key)?.parent())
    }

    #[inline(always)]
    fn put(&mut self, key: Key, place: Place, size_mm: u32, cover_mm: u32) {
        let body = self.bodies.set(key, place, size_mm);
        let radius_mm = body.radius_mm.max(cover_mm);
        let (old, new) = (body.reach, self.grid.reach(place, radius_mm, body.reach));
        if new != old {
            body.reach = new;
            self.edges.register(&self.grid, key, old, new);
            self.announce(key, old, new);
        }
    }

    /// Puts an object on a layer, where it stays until the next call, even if it is removed. That
    /// alone doesn't count as a change.
    #[inline]
    pub fn set_layer(&mut self, key: Key, layer: Layer) {
        self.bodies.set_layer(key, layer);
    }

    /// The layer that an object was last put on.
    #[inline]
    pub fn layer(&self, key: Key) -> Layer {
        self.bodies.layer(key)
    }

    /// A hint that `key` is about to be set.
    #[inline]
    pub fn prefetch(&self, key: Key) {
        self.bodies.prefetch(key);
    }

    /// Removes an object. If its key is set again, eyes take that for the same object.
    pub fn remove(&mut self, key: Key) {
        let body = std::mem::replace(self.bodies.change(key), Body::ABSENT);
        self.edges.register(&self.grid, key, body.reach, Reach::NOWHERE);
    }

    /// Forgets every key, and gives their memory back. No eye that has looked may look again.
    pub fn clear(&mut self) {
        self.bodies.clear();
        (self.edges, self.cells) = Default::default();
    }

    /// The cell that `place` is in. Eyes in one cell share work if they look in the same round.
    pub fn square_at(&self, place: Place) -> Square {
        self.grid.square_at(place)
    }

    /// The land under the cell that `place` is in.
    pub fn cell_at(&self, place: Place) -> Area {
        self.grid.area_of(0, self.grid.square_at(place))
    }

    /// The edges on which an object that has been set is registered.
    pub fn edges_of(&self, key: Key) -> Vec<Edge> {
        self.edges.listing(&self.grid, key, self.bodies.get(key).reach)
    }

    /// Whether viewers in the cell of `place` test this object at all.
    pub fn is_candidate(&self, key: Key, place: Place) -> bool {
        self.bodies.get(key).reach.covers(self.grid.square_at(place))
    }

    /// Begins a round, in which looks see all changes so far. Make none until its last look.
    pub fn advance(&mut self) {
        self.bodies.round += 1;
        let round = self.bodies.round;
        if round.is_multiple_of(PATIENCE / 4) {
            self.cells.retain(|_, cell| round - unlock(cell).watched < PATIENCE);
        }
    }

    /// Does the work that these eyes can share, and sorts them by [`Eye::order`].
    ///
    /// A round may have several preparations. Each ends the turn of the eyes of the one before.
    pub fn prepare(&mut self, eyes: &mut [&mut Eye]) {
        let grid = self.grid;
        let square_of = |eye: &&mut Eye| square_of(&grid, eye);
        eyes.sort_by_cached_key(square_of);
        for eyes in eyes.chunk_by_mut(|a, b| square_of(a) == square_of(b)) {
            let square = square_of(&eyes[0]);
            self.watch(square);
            match square {
                Some(square) => party::plan(grid.origin_of(square), eyes),
                None => eyes.iter_mut().for_each(|eye| eye.party = None),
            }
        }
        eyes.iter_mut().enumerate().for_each(|(order, eye)| eye.order = order);
    }

    /// Brings the set of an eye of the last preparation up to date, and says how it has changed.
    pub fn look(&self, eye: &mut Eye, look: &mut Look) {
        eye.look(&self.prepared(eye), &self.bodies, look);
    }

    /// After a look: puts in `changed` the objects that stayed in view, and were set meanwhile.
    pub fn changed(&self, eye: &Eye, look: &Look, changed: &mut Mask) {
        eye.changed(&self.prepared(eye), &self.bodies, look, changed);
    }

    /// After a look: keeps those of the `changed` objects that have another parent than before.
    pub fn keep_reparented(&self, eye: &Eye, look: &Look, changed: &mut Mask) {
        eye.reparented(&self.prepared(eye), &self.bodies, look, changed);
    }

    /// After a look: adds to a part of the set all that its objects hang from.
    pub fn add_ancestors(&self, eye: &Eye, part: &mut Mask) {
        self.prepared(eye).groups.add_ancestors(part, &mut Mask::default());
    }

    /// After a look and [`Eye::forget`]: also takes out whatever hangs from an object that was
    /// forgotten, or is in view only for the sake of one. Returns those.
    pub fn withdraw(&self, eye: &mut Eye, look: &mut Look) -> Vec<Key> {
        eye.withdraw(&self.prepared(eye), look)
    }

    /// After a look: puts in `best` a `wanted` number of the objects in view, the first in `order`.
    ///
    /// There are fewer if there are no more, or if the rest begin with a tie too large to take.
    /// Ranks are as exact as an `f32`.
    pub fn best(
        &self,
        eye: &mut Eye,
        order: Order,
        wanted: RangeInclusive<usize>,
        look: &mut Look,
        best: &mut Mask,
    ) {
        eye.best(&self.prepared(eye), order, wanted, look, best);
    }

    /// After a look: puts in `lots` the slots whose key's remainder by [`LOTS`] is one of `count`
    /// numbers from `first`, going round. An object's lot is the same in every cell.
    pub fn lots(&self, eye: &Eye, first: u8, count: u8, lots: &mut Mask) {
        let tags = &self.prepared(eye).tags;
        lots.words.resize(tags.len(), 0);
        with_lanes!(lanes => for (word, &(mut tags)) in lots.words.iter_mut().zip(tags) {
            for tag in &mut tags {
                *tag = (tag.wrapping_sub(first) % LOTS).wrapping_sub(count);
            }
            *word = lanes.top_bits(tags);
        });
    }

    fn prepared(&self, eye: &Eye) -> RwLockReadGuard<'_, Cell> {
        const PREPARED: &str = "an eye is prepared before each look";
        let lock = self.cells.get(&square_of(&self.grid, eye)).expect(PREPARED);
        let cell = lock.read().expect(UNPOISONED);
        assert_eq!(cell.watched, self.bodies.round, "{PREPARED}");
        if cell.refreshed == self.bodies.round {
            return cell;
        }
        drop(cell);
        lock.write().expect(UNPOISONED).refresh(&self.bodies);
        lock.read().expect(UNPOISONED)
    }

    fn watch(&mut self, square: Option<Square>) {
        if let Some(cell) = self.cells.get_mut(&square) {
            let cell = unlock(cell);
            cell.watched = self.bodies.round;
            // Its arrivals mustn't pile up for eyes that are prepared and never look.
            if cell.watched - cell.refreshed >= PATIENCE {
                cell.refresh(&self.bodies);
            }
        } else {
            let keys = match square {
                Some(square) => self.candidates(square),
                None => (0..self.bodies.len() as Key)
                    .filter(|&key| self.place_of(key).is_some())
                    .collect(),
            };
            let origin = self.grid.origin_of(square.unwrap_or_default());
            let cell = Cell::new(square, origin, keys, &self.bodies);
            self.cells.insert(square, RwLock::new(cell));
        }
    }

    /// A viewer that walks into a new cell reads one edge. One that arrives from nowhere sweeps.
    fn candidates(&mut self, square: Square) -> Vec<Key> {
        for side in Side::ALL {
            if let Some(neighbour) =
                side.beyond(square).and_then(|next| self.cells.get_mut(&Some(next)))
            {
                let neighbour = unlock(neighbour);
                neighbour.refresh(&self.bodies);
                let mut keys = neighbour.candidates();
                self.edges.cross(square, side, &mut keys);
                return keys;
            }
        }
        self.edges.sweep(&self.grid, &self.bodies, square)
    }

    /// Tells the cells that `key` has come to reach. Those that it has left find out for themselves.
    fn announce(&mut self, key: Key, old: Reach, new: Reach) {
        if old == Reach::NOWHERE
            && let Some(all) = self.cells.get_mut(&None)
        {
            unlock(all).arrivals.push(key);
        }
        if new.area() <= self.cells.len() as u64 {
            for square in new.squares().filter(|&square| !old.covers(square)) {
                if let Some(cell) = self.cells.get_mut(&Some(square)) {
                    unlock(cell).arrivals.push(key);
                }
            }
        } else {
            for (&square, cell) in &mut self.cells {
                if square.is_some_and(|square| new.covers(square) && !old.covers(square)) {
                    unlock(cell).arrivals.push(key);
                }
            }
        }
    }
}

#[inline]
fn square_of(grid: &Grid, eye: &Eye) -> Option<Square> {
    eye.area.is_none().then(|| grid.square_at(eye.place))
}

fn unlock(cell: &mut RwLock<Cell>) -> &mut Cell {
    cell.get_mut().expect(UNPOISONED)
}
