//! Writers that each keep a herd of objects, and never wait for an answer before the next change.

use std::ops::Range;
use std::sync::Arc;

use rand::{RngExt, rngs::StdRng};

use super::route::{Route, spread};
use super::{FIRST_OBJECT, HERD, Load, Stage, data, emit, layer, properties, step, whole};
use crate::record::{Log, MS};
use crate::wire::{Change, change::Verb};
use crate::world::MAX_SIZE_MM;

const TICK_US: u64 = 50 * MS;
const GIANTS: u64 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Breed {
    /// Up to 500 m, and so seen from every server. It moves, shrinks and is deleted often.
    Giant,
    Mover,
    Fixture,
    Crowd,
}

pub(super) struct Herd {
    ids: Range<u64>,
    is_crowd: bool,
}

impl Herd {
    pub fn all(load: Load) -> Vec<Self> {
        let first_of_crowd = FIRST_OBJECT + load.objects;
        let split = |ids: Range<u64>, is_crowd| {
            let herd = move |id| Self { ids: id..ids.end.min(id + HERD as u64), is_crowd };
            (ids.start..ids.end).step_by(HERD).map(herd)
        };
        let crowd = split(first_of_crowd..first_of_crowd + load.crowd, true);
        split(FIRST_OBJECT..first_of_crowd, false).chain(crowd).collect()
    }

    fn breed_of(&self, id: u64) -> Breed {
        match id {
            _ if self.is_crowd => Breed::Crowd,
            _ if id < FIRST_OBJECT + GIANTS => Breed::Giant,
            _ if id.is_multiple_of(3) => Breed::Mover,
            _ => Breed::Fixture,
        }
    }
}

struct Beast {
    id: u64,
    breed: Breed,
    /// `None` while it doesn't exist.
    route: Option<Route>,
}

impl Beast {
    fn act(&mut self, stage: &Stage, rng: &mut StdRng, changes: &mut Vec<Change>) {
        let id = self.id;
        let Some(route) = self.route else {
            if rng.random_bool(0.05) {
                changes.push(self.create(stage, rng));
            }
            return;
        };
        let (moves_per_tick, surprises_per_tick) = match self.breed {
            Breed::Giant => (0.5, 0.05),
            Breed::Mover => (0.25, 0.005),
            Breed::Fixture => (0.0, 0.002),
            Breed::Crowd => (1.0, 0.0),
        };
        if rng.random_bool(moves_per_tick) {
            changes.push(step(id, route.place_now(), rng));
        }
        let update = Change::new(Verb::Update, id);
        if rng.random_bool(f64::max(surprises_per_tick, 0.001)) {
            // A run of moves may be merged, but never across one of these.
            let between = match rng.random_range(0..4) {
                0 => Change {
                    layer: (self.breed != Breed::Crowd).then(|| layer(rng)),
                    ..update.clone()
                },
                1 => Change { properties: properties(rng), ..step(id, route.place_now(), rng) },
                _ => emit(id, rng),
            };
            changes.extend([emit(id, rng), step(id, route.place_now(), rng), between]);
            changes.extend([(); 3].map(|()| step(id, route.place_now(), rng)));
        }
        if !rng.random_bool(surprises_per_tick) {
            return;
        }
        match rng.random_range(0..7) {
            0 => changes.push(Change { data: Some(data(rng)), ..update }),
            1 | 2 => changes.push(Change { size_mm: Some(self.size_mm(rng)), ..update }),
            3 => changes.push(step(id, self.reroute(stage, rng).place_now(), rng)),
            // Each of these sets off before the one before it has arrived.
            4 => changes
                .extend([(); 4].map(|()| step(id, self.reroute(stage, rng).place_now(), rng))),
            5 => changes.extend([
                emit(id, rng),
                Change::new(Verb::Delete, id),
                self.create(stage, rng),
                emit(id, rng),
            ]),
            _ => {
                self.route = None;
                changes.push(Change::new(Verb::Delete, id));
            }
        }
    }

    fn create(&mut self, stage: &Stage, rng: &mut StdRng) -> Change {
        whole(Verb::Create, self.id, self.reroute(stage, rng).place_now(), self.size_mm(rng), rng)
    }

    fn reroute(&mut self, stage: &Stage, rng: &mut StdRng) -> Route {
        *self.route.insert(match self.breed {
            Breed::Crowd => Route::in_crowd(stage.world, stage.load.crowd_offset_m, rng),
            _ => Route::random(stage.world, rng),
        })
    }

    fn size_mm(&self, rng: &mut StdRng) -> u32 {
        match self.breed {
            Breed::Crowd => 1800,
            Breed::Giant if rng.random_bool(0.6) => MAX_SIZE_MM,
            _ if rng.random_bool(0.03) => spread(rng, 1.0, 100_000.0) as u32,
            _ => spread(rng, 100.0, 4000.0) as u32,
        }
    }
}

pub(super) async fn play(stage: Arc<Stage>, herd: Herd, mut rng: StdRng) -> Vec<Log> {
    let beast = |id| Beast { id, breed: herd.breed_of(id), route: None };
    let mut beasts: Vec<_> = herd.ids.clone().map(beast).collect();
    let mut session = stage.session(0, &mut rng);
    while stage.tick(&mut session, TICK_US, &mut rng).await {
        let mut changes = Vec::new();
        for beast in &mut beasts {
            beast.act(&stage, &mut rng, &mut changes);
        }
        session.submit(changes);
    }
    vec![stage.wind_down(session).await]
}
