//! The index as a whole: objects on edges, and the cells that viewers stand in.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use meridian_world::{Area, HashMap, Layer, Place, World};

use crate::{
    Candidates, Edge, Eye, Key, Look, Mask, Party, Square, Tuning,
    bodies::Bodies,
    cell::{Cell, PATIENCE},
    dates,
    edges::{Edges, Side},
    grid::{Grid, Reach},
    shared_cell::SharedCell,
};

/// How many lots [`Candidates::lot`] deals objects into.
pub const LOTS: u8 = 32;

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
        self.bodies.note_edit(key);
        self.put(key, place, size_mm);
    }

    /// Puts an object of a group where it is in the world. That doesn't count as a change to it.
    ///
    /// Before the next round its parent must be in the index too, with a [cover](Index::set_cover).
    /// Whenever the parent has moved or has another size, the object must be carried again.
    #[inline(always)]
    pub fn carry(&mut self, key: Key, parent: Option<Key>, place: Place, size_mm: u32) {
        self.put(key, place, size_mm);
        self.bodies.hang(key, parent);
    }

    /// Says that a child which has been carried stays within `gap_mm` of its `parent`, until it is next carried.
    pub fn tether(&mut self, key: Key, parent: Key, gap_mm: u32) {
        self.bodies.hang_within(key, Some(parent), |_| u64::from(gap_mm).pow(2));
    }

    /// Does for a [tethered](Index::tether) child what [`Index::carry`] would, while neither it nor its parent has another size.
    #[inline(always)]
    pub fn shift(&mut self, key: Key, place: Place) {
        if !self.grid.share_a_tile(self.bodies.shift(key, place), place) {
            self.register(key);
        }
    }

    /// A hint that an object's place is about to be read or shifted.
    #[inline(always)]
    pub fn expect_place(&self, key: Key) {
        self.bodies.spots().get(key as usize).into_iter().for_each(crate::prefetch);
    }

    /// Says from how far away anything that hangs from an object may be seen: 0 if nothing does.
    pub fn set_cover(&mut self, key: Key, cover_mm: u32) {
        if self.bodies.link(key).is_none_or(|link| link.cover_mm != cover_mm) {
            self.bodies.touch(key).cover_mm = cover_mm;
            if self.place_of(key).is_some() {
                self.register(key);
            }
        }
    }

    /// Whether an object has a [cover](Index::set_cover).
    #[inline]
    pub fn has_cover(&self, key: Key) -> bool {
        self.bodies.link(key).is_some_and(|link| link.cover_mm > 0)
    }

    /// Whether an object neither hangs from anything nor carries anything.
    #[inline]
    pub fn is_loose(&self, key: Key) -> bool {
        self.bodies.link(key).is_none()
    }

    /// An object of a group has changed. It must then be carried or removed.
    #[inline]
    pub fn note_edit(&mut self, key: Key) {
        self.bodies.note_edit(key);
    }

    /// An object that is being changed has another parent than before, or none.
    pub fn note_new_parent(&mut self, key: Key) {
        self.bodies.note_new_parent(key);
    }

    /// A test of whether an object may have been set or edited in the last so many `rounds`.
    #[inline]
    pub fn edited_within(&self, rounds: u64) -> impl Fn(Key) -> bool {
        let is_recent = dates::within(rounds.min(dates::MEMORY), self.bodies.round);
        let (is_unknown, all) = (rounds > dates::MEMORY, self.bodies.dates().all());
        move |key| is_unknown | is_recent(all[key as usize].edited)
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
    fn put(&mut self, key: Key, place: Place, size_mm: u32) {
        let old = self.bodies.set(key, place, size_mm);
        if !old.is_some_and(|old| self.grid.share_a_tile(old, place)) {
            self.register(key);
        }
    }

    #[inline(never)]
    fn register(&mut self, key: Key) {
        let cover_mm = self.bodies.link(key).map_or(0, |link| link.cover_mm);
        let (body, place) = (self.bodies.get(key), self.bodies.place(key));
        let radius_mm = body.radius_mm.max(cover_mm);
        let (old, new) = (body.reach, self.grid.reach(place, radius_mm, body.reach));
        if new != old {
            self.bodies.set_reach(key, new);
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

    /// Says whether an object is [featured](crate::Candidates::add_featured). That too outlasts its removal.
    #[inline]
    pub fn set_featured(&mut self, key: Key, is_featured: bool) {
        self.bodies.featured.set(key, is_featured, self.bodies.round + 1);
    }

    /// The layer that an object was last put on.
    #[inline]
    pub fn layer(&self, key: Key) -> Layer {
        self.bodies.layer(key)
    }

    /// A test of whether that is any but the public one.
    #[inline]
    pub fn privacy(&self) -> impl Fn(Key) -> bool {
        let words = self.bodies.private().words.as_slice();
        move |key| words.get(key as usize / 64).is_some_and(|word| word >> (key % 64) & 1 == 1)
    }

    /// A hint that `key` is about to be set.
    #[inline]
    pub fn prefetch(&self, key: Key) {
        self.bodies.prefetch(key);
    }

    /// Removes an object. If its key is set again, eyes take that for the same object.
    pub fn remove(&mut self, key: Key) {
        let reach = self.bodies.remove(key);
        self.edges.register(&self.grid, key, reach, Reach::NOWHERE);
    }

    /// Forgets every key, and gives their memory back. No eye that has looked may look again.
    pub fn clear(&mut self) {
        self.bodies.clear();
        (self.edges, self.cells, self.squares) = Default::default();
    }

    /// The cell for an eye at `place` to look from in future: its old `home` if that is near enough.
    #[inline]
    pub fn home_for(&self, place: Place, home: Option<Square>) -> Square {
        home.filter(|&it| self.grid.keeps(it, place)).unwrap_or_else(|| self.grid.square_at(place))
    }

    /// Whether an eye at `place` can look from this cell.
    #[inline]
    pub fn serves(&self, square: Square, place: Place) -> bool {
        self.grid.serves(square, place)
    }

    /// The cell that an eye is aimed from, unless it watches an area. Eyes look fastest in the order of these.
    #[inline]
    pub fn square_of(&self, eye: &Eye) -> Option<Square> {
        eye.square_in(&self.grid)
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
        self.bodies.advance();
        let round = self.bodies.round;
        if round.is_multiple_of(PATIENCE / 4) {
            self.cells.retain(|_, cell| round - cell.get_mut().watched < PATIENCE);
        }
    }

    /// Gets the cells of these eyes ready.
    ///
    /// A round may have several preparations. Each ends the turn of the eyes of the one before.
    pub fn prepare<'a>(&mut self, eyes: impl IntoIterator<Item = &'a Eye>) {
        let mut squares = Vec::from_iter(eyes.into_iter().map(|eye| self.square_of(eye)));
        squares.sort_unstable();
        squares.dedup();
        squares.iter().for_each(|&square| self.watch(square));
        (self.squares, self.refreshed_early) = (squares, AtomicUsize::new(0));
    }

    /// What an eye of the last preparation may see. So may all that are aimed from its cell.
    #[inline]
    pub fn candidates(&self, eye: &Eye) -> Candidates<'_> {
        Candidates { cell: self.prepared(eye), bodies: &self.bodies }
    }

    /// Has such an eye look as a party of one. That brings its set up to date, and `look` says how it has changed.
    pub fn look(&self, eye: &mut Eye, look: &mut Look) {
        let candidates = self.candidates(eye);
        candidates.look(&mut Party::default(), &[(0, eye)], 0, look);
        candidates.catch_up(0, eye, look);
    }

    /// After a look: puts in `changed` the objects that stayed in view, and were set meanwhile.
    pub fn changed(&self, eye: &Eye, look: &Look, changed: &mut Mask) {
        eye.changed(self.prepared(eye), &self.bodies, look, changed);
    }

    /// After a look: keeps those of the `changed` objects that have another parent than before.
    pub fn keep_reparented(&self, eye: &Eye, look: &Look, changed: &mut Mask) {
        eye.reparented(self.prepared(eye), &self.bodies, look, changed);
    }

    /// After a look and [`Eye::forget`]: also takes out whatever hangs from an object that was
    /// forgotten, or is in view only for the sake of one. Returns those.
    pub fn withdraw(&self, eye: &mut Eye, look: &mut Look) -> Vec<Key> {
        eye.withdraw(self.prepared(eye), look)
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
                Some(square) => self.keys_for(square),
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
    fn keys_for(&mut self, square: Square) -> Vec<Key> {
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
