//! Services that drive a bus, and keep attaching, detaching and deleting parts as those move.
//!
//! A builder waits for its answers around each change that depends on another object, so that the
//! check can work out the result exactly.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rand::{RngExt, rngs::StdRng};

use super::route::{Route, spread};
use super::{
    FIRST_PART, Load, PATIENCE_US, Stage, accomplish, emit, layer, properties, step, wait_until,
    whole,
};
use crate::client::Session;
use crate::record::{Log, MS};
use crate::wire::{Change, Offset, Rotation, change::Verb};

const TICK_US: u64 = 100 * MS;
/// A builder's ids are a bus, a deck on that, a seat on the deck, and then the parts.
const BUS_IDS: u64 = 3;
const IDS: u64 = BUS_IDS + 24;

/// Something to ride on, which is never deleted.
pub(super) fn seat(load: Load, rng: &mut StdRng) -> u64 {
    FIRST_PART + rng.random_range(0..load.builders) * IDS + rng.random_range(0..BUS_IDS)
}

pub(super) fn offset(most_mm: i32, rng: &mut StdRng) -> Offset {
    let [x, y, z] = [(); 3].map(|()| rng.random_range(-most_mm..=most_mm));
    Offset { x, y, z }
}

struct Builder {
    session: Session,
    parts: Range<u64>,
    /// The parent of each live part, or 0.
    parents: BTreeMap<u64, u64>,
    /// The bus's, and those that the roots share.
    routes: [Route; 4],
    rng: StdRng,
}

pub(super) async fn play(stage: Arc<Stage>, index: u64, mut rng: StdRng) -> Vec<Log> {
    let (bus, session) = (FIRST_PART + index * IDS, stage.session(0, &mut rng));
    let routes = [(); 4].map(|()| Route::random(stage.world, &mut rng));
    let parts = bus + BUS_IDS..bus + IDS;
    let mut it = Builder { session, parts, parents: BTreeMap::new(), routes, rng };
    let rig = (bus..bus + BUS_IDS).map(|id| it.create(id, if id == bus { 0 } else { id - 1 }));
    let rig = rig.collect();
    it.session.submit(rig);
    while stage.tick(&mut it.session, TICK_US, &mut it.rng).await {
        if it.rng.random_bool(0.03) {
            it.routes[it.rng.random_range(0..4)] = Route::random(stage.world, &mut it.rng);
        }
        let mut moves = vec![step(bus, it.routes[0].place_now(), &mut it.rng)];
        it.move_parts(&mut moves);
        it.session.submit(moves);
        if it.rng.random_bool(0.3) {
            it.rebuild().await;
        }
    }
    vec![stage.wind_down(it.session).await]
}

impl Builder {
    fn create(&mut self, id: u64, parent: u64) -> Change {
        let size_mm = spread(&mut self.rng, 10.0, 10_000.0) as u32;
        let change = whole(Verb::Create, id, self.routes[0].place_now(), size_mm, &mut self.rng);
        if parent == 0 {
            return change;
        }
        let (offset, rotation) = (Some(offset(8000, &mut self.rng)), Some(self.any_rotation()));
        Change { place: None, parent: Some(parent), offset, rotation, ..change }
    }

    fn any_rotation(&mut self) -> Rotation {
        let [yaw, pitch, roll] = [(); 3].map(|()| self.rng.random_range(0..65_536));
        Rotation { yaw, pitch, roll }
    }

    fn move_parts(&mut self, moves: &mut Vec<Change>) {
        let rng = &mut self.rng;
        for (&id, &parent) in &self.parents {
            let update = Change::new(Verb::Update, id);
            moves.extend(match rng.random_range(0..200) {
                0..4 => Some(emit(id, rng)),
                4 => Some(Change { properties: properties(rng), ..update }),
                5 => Some(Change { size_mm: Some(spread(rng, 10.0, 10_000.0) as u32), ..update }),
                _ if parent == 0 => {
                    Some(step(id, self.routes[1 + id as usize % 3].place_now(), rng))
                }
                6..8 => Some(Change { offset: Some(offset(8000, rng)), ..update }),
                _ => None,
            });
        }
    }

    /// Changes which part hangs from which. Many of these would make a cycle, or too large a group.
    async fn rebuild(&mut self) {
        let [id, any] = [(); 2].map(|()| self.rng.random_range(self.parts.clone()));
        // Mostly a live one, and often the next lower, which makes deep groups.
        let below = if self.rng.random_bool(0.5) { id } else { any };
        let live = self.parents.range(..below).next_back().filter(|_| self.rng.random_bool(0.9));
        let other = live.map_or(any, |it| *it.0);
        let update = Change::new(Verb::Update, id);
        let change = match self.rng.random_range(0..20) {
            _ if !self.parents.contains_key(&id) => {
                self.create(id, if self.parents.len() < 3 { 0 } else { other })
            }
            0 => Change::new(Verb::Delete, id),
            1 => Change::new(Verb::DeleteWithChildren, id),
            2..4 => Change { layer: Some(layer(&mut self.rng)), ..update },
            4..8 => Change { parent: Some(0), ..update },
            8..14 => Change { parent: Some(other), ..update },
            _ => {
                let Change { offset, rotation, .. } = self.create(id, other);
                Change { parent: Some(other), offset, rotation, ..update }
            }
        };
        // One that names its offset doesn't depend on where the roots are, so it races with their handoffs.
        wait_until(&mut self.session, PATIENCE_US, Session::is_answered).await;
        if change.offset.is_some() {
            let roots = self.parents.iter().filter(|it| *it.1 == 0).map(|it| *it.0);
            let jump =
                |id| step(id, self.routes[self.rng.random_range(1..4)].place_now(), &mut self.rng);
            self.session.submit(roots.map(jump).collect());
        }
        if accomplish(&mut self.session, change.clone()).await {
            self.note(&change);
        }
    }

    fn note(&mut self, change: &Change) {
        match change.verb() {
            Verb::Create => self.parents.extend([(change.id, change.parent.unwrap_or(0))]),
            Verb::Update => self.parents.extend(change.parent.map(|it| (change.id, it))),
            verb => {
                self.parents.remove(&change.id);
                let is_orphan = |all: &BTreeMap<_, _>, it: &u64| *it != 0 && !all.contains_key(it);
                while let Some((&id, _)) =
                    self.parents.iter().find(|it| is_orphan(&self.parents, it.1))
                {
                    if verb == Verb::Delete {
                        self.parents.insert(id, 0);
                    } else {
                        self.parents.remove(&id);
                    }
                }
            }
        }
    }
}
