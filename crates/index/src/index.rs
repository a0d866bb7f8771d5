//! The index as a whole: objects on edges, and the cells that viewers stand in.

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use meridian_world::{Area, HashMap, Layer, Place, World};

use crate::{
    Edge, Eye, Key, Look, Mask, Order, Square, Tuning,
    bodies::{Bodies, Body},
    cell::{Cell, PATIENCE},
    edges::{Edges, Side},
    grid::{Grid, Reach},
    party::{self, Member},
    shared_cell::SharedCell,
};

/// How many lots [`Index::lots`] deals objects into.
pub const LOTS: u8 = 64;

/// Objects, indexed by where they can be seen from. All places must be on the world's land.
#[derive(Debug)]
pub struct Index {
    grid: Grid,
    bodies: Bodies,
    edges: Edges,
    /// Each is refreshed by the first eye to look from it, so that too runs in parallel.
    cells: HashMap<Option<Square>, SharedCell>,
    /// The cells of the last preparation, in order, and how many from the end have been taken out of turn.
    squares: Vec<Option<Square>>,
    refreshed_early: AtomicUsize,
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
            squares: Vec::new(),
            refreshed_early: AtomicUsize::new(0),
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
        (self.edges, self.cells, self.squares) = Default::default();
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
            self.cells.retain(|_, cell| round - cell.get_mut().watched < PATIENCE);
        }
    }

    /// Does the work that these eyes can share, and gives each its [`Eye::order`].
    ///
    /// A round may have several preparations. Each ends the turn of the eyes of the one before.
    pub fn prepare(&mut self, eyes: &mut [&mut Eye]) {
        let member = |(at, eye): (usize, &&mut Eye)| Member::new(at, eye, &self.grid);
        let mut members = Vec::from_iter(eyes.iter().enumerate().map(member));
        members.sort_unstable_by_key(|member| member.square);
        self.squares.clear();
        *self.refreshed_early.get_mut() = 0;
        for members in members.chunk_by_mut(|one, next| one.square == next.square) {
            self.watch(members[0].square);
            self.squares.push(members[0].square);
            party::plan(members, eyes);
        }
        members.iter().enumerate().for_each(|(order, member)| eyes[member.at].order = order);
    }

    /// Brings the set of an eye of the last preparation up to date, and says how it has changed.
    pub fn look(&self, eye: &mut Eye, look: &mut Look) {
        self.look_and_fetch(eye, look, &Mask::default());
    }

    /// The same, for a caller that is about to use `part` of the set. That comes into the cache meanwhile.
    pub fn look_and_fetch(&self, eye: &mut Eye, look: &mut Look, part: &Mask) {
        eye.look(self.prepared(eye), &self.bodies, look, part);
    }

    /// After a look: puts in `changed` the objects that stayed in view, and were set meanwhile.
    pub fn changed(&self, eye: &Eye, look: &Look, changed: &mut Mask) {
        eye.changed(self.prepared(eye), &self.bodies, look, changed);
    }

    /// After a look: keeps those of the `changed` objects that have another parent than before.
    pub fn keep_reparented(&self, eye: &Eye, look: &Look, changed: &mut Mask) {
        eye.reparented(self.prepared(eye), &self.bodies, look, changed);
    }

    /// After a look: adds to a part of the set all that its objects hang from.
    pub fn add_ancestors(&self, eye: &Eye, part: &mut Mask) {
        self.prepared(eye).groups.add_ancestors(part, &mut Mask::default());
    }

    /// After a look and [`Eye::forget`]: also takes out whatever hangs from an object that was
    /// forgotten, or is in view only for the sake of one. Returns those.
    pub fn withdraw(&self, eye: &mut Eye, look: &mut Look) -> Vec<Key> {
        eye.withdraw(self.prepared(eye), look)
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
        eye.best(self.prepared(eye), order, wanted, look, best);
    }

    /// After a look: puts in `lots` the slots whose key's remainder by [`LOTS`] is one of `count`
    /// numbers from `first`, going round. An object's lot is the same in every cell.
    pub fn lots(&self, eye: &Eye, first: u8, count: u8, look: &mut Look, lots: &mut Mask) {
        lots.copy(look.lots(self.prepared(eye), first, count));
    }

    #[inline]
    fn prepared(&self, eye: &Eye) -> &Cell {
        const PREPARED: &str = "an eye is prepared before each look";
        let shared = self.cells.get(&eye.square_in(&self.grid)).expect(PREPARED);
        let cell = shared.try_get(&self.bodies).unwrap_or_else(|| self.await_refresh(shared));
        assert_eq!(cell.watched, self.bodies.round, "{PREPARED}");
        cell
    }

    /// A crowd's cell takes as long to refresh as dozens of looks. So a thread that finds another at
    /// it refreshes the last cells of the round meanwhile.
    #[cold]
    fn await_refresh<'a>(&self, shared: &'a SharedCell) -> &'a Cell {
        while shared.try_get(&self.bodies).is_none()
            && let Some(later) =
                self.squares.iter().nth_back(self.refreshed_early.fetch_add(1, Relaxed))
        {
            self.cells[later].try_get(&self.bodies);
        }
        shared.wait()
    }

    fn watch(&mut self, square: Option<Square>) {
        if let Some(cell) = self.cells.get_mut(&square) {
            let cell = cell.get_mut();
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
            self.cells.insert(square, SharedCell::new(cell));
        }
    }

    /// A viewer that walks into a new cell reads one edge. One that arrives from nowhere sweeps.
    fn candidates(&mut self, square: Square) -> Vec<Key> {
        for side in Side::ALL {
            if let Some(neighbour) =
                side.beyond(square).and_then(|next| self.cells.get_mut(&Some(next)))
            {
                let neighbour = neighbour.get_mut();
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
            all.get_mut().arrivals.push(key);
        }
        if new.area() <= self.cells.len() as u64 {
            for square in new.squares().filter(|&square| !old.covers(square)) {
                if let Some(cell) = self.cells.get_mut(&Some(square)) {
                    cell.get_mut().arrivals.push(key);
                }
            }
        } else {
            for (&square, cell) in &mut self.cells {
                if square.is_some_and(|square| new.covers(square) && !old.covers(square)) {
                    cell.get_mut().arrivals.push(key);
                }
            }
        }
    }
}
