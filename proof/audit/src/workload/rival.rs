//! Writers that compete for a few objects, read everyone's, and try what is illegal.

use std::sync::Arc;

use rand::{RngExt, rngs::StdRng};

use super::route::Route;
use super::{FIRST_OBJECT, Stage, step, whole};
use crate::record::{Log, MS};
use crate::wire::{Change, Place, Property, Read, Scan, change::Verb, request::Kind};
use crate::world::{MAX_DATA_BYTES, MAX_HEIGHT_MM, MAX_ID, MAX_PROPERTY, MAX_SIZE_MM, World};

const PRIZES: [u64; 6] = [1, 2, 3, 4, MAX_ID - 1, MAX_ID];

pub(super) async fn play(stage: Arc<Stage>, mut rng: StdRng) -> Vec<Log> {
    let mut session = stage.session(0, &mut rng);
    while stage.tick(&mut session, 50 * MS, &mut rng).await {
        let prize = PRIZES[rng.random_range(0..PRIZES.len())];
        let known_version = session.outcomes.get(&prize).and_then(|&it| it.try_into().ok());
        session.submit(vec![contend(stage.world, prize, known_version, &mut rng)]);

        let other = FIRST_OBJECT + rng.random_range(0..=stage.load.objects);
        let id = if rng.random_bool(0.6) { prize } else { other };
        let region = rng.random_range(0..stage.world.regions());
        if rng.random_bool(0.005) {
            session.ask(|request| Kind::Scan(Scan { request, region, cut: None, filter: None }));
        } else {
            session.ask(|request| Kind::Read(Read { request, id }));
        }
    }
    vec![stage.wind_down(session).await]
}

fn contend(world: World, id: u64, known_version: Option<u64>, rng: &mut StdRng) -> Change {
    let place = Route::random(world, rng).place_now();
    let change = match rng.random_range(0..20) {
        0 => return illegal(world, id, place, rng),
        1 => Change::new(Verb::Delete, id),
        2..6 => whole(Verb::Create, id, place, rng.random_range(1000..20_000), rng),
        6..10 => step(id, place, rng),
        10 => step(id, Place { z: MAX_HEIGHT_MM, ..place }, rng),
        _ => Change::new(Verb::Update, id),
    };
    Change { expected_version: known_version.filter(|_| rng.random_bool(0.7)), ..change }
}

/// A change that is just over one limit.
fn illegal(world: World, id: u64, place: Place, rng: &mut StdRng) -> Change {
    let update = Change::new(Verb::Update, id);
    match rng.random_range(0..9) {
        0 => Change { id: 0, ..update },
        1 => Change { id: MAX_ID + 1, ..update },
        2 => step(id, Place { x: world.extent_mm().0, ..place }, rng),
        3 => step(id, Place { y: world.extent_mm().1, ..place }, rng),
        4 => step(id, Place { z: MAX_HEIGHT_MM + 1, ..place }, rng),
        5 => Change { size_mm: Some(0), ..update },
        6 => Change { size_mm: Some(MAX_SIZE_MM + 1), ..update },
        7 => Change {
            properties: vec![Property { number: MAX_PROPERTY + 1, value: "x".into() }],
            ..update
        },
        _ => Change { data: Some(vec![0; MAX_DATA_BYTES + 1].into()), ..update },
    }
}
