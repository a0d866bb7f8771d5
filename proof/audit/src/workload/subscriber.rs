//! Services that subscribe to an area, and to another every few seconds.

use std::sync::Arc;

use rand::{RngExt, rngs::StdRng};

use super::{Stage, accomplish, whole};
use crate::eye::CAMERA_LAYER;
use crate::record::{Log, MS};
use crate::wire::{Area, Change, Place, change::Verb};
use crate::world::World;

const TICK_US: u64 = 100 * MS;
const TICKS_PER_AREA: u32 = 80;

pub(super) async fn play(stage: Arc<Stage>, camera: u64, mut rng: StdRng) -> Vec<Log> {
    let mut session = stage.session(camera, &mut rng);
    let (place, area) = choose_area(stage.world, &mut rng);
    let login = whole(Verb::Login, camera, place, 1, &mut rng);
    accomplish(&mut session, Change { layer: Some(CAMERA_LAYER), area, ..login }).await;
    while stage.tick(&mut session, TICK_US, &mut rng).await {
        if rng.random_ratio(1, TICKS_PER_AREA) {
            let (place, area) = choose_area(stage.world, &mut rng);
            let update = Change::new(Verb::Update, camera);
            session.submit(vec![Change { place: Some(place), area, ..update }]);
        }
    }
    vec![stage.wind_down(session).await]
}

/// The middle of a region, and an area each of whose edges is as far out as may be, on the border, or inside.
fn choose_area(world: World, rng: &mut StdRng) -> (Place, Option<Area>) {
    let (side, margin) = (world.side_mm, (world.side_mm / 8).min(16_000));
    let [(x, min_x, max_x), (y, min_y, max_y)] = [world.columns, world.rows].map(|regions| {
        let middle = rng.random_range(0..regions) * side + side / 2;
        let [below, above] =
            [(); 2].map(|()| [side / 2 + margin, side / 2, side / 5][rng.random_range(0..3)]);
        (middle, middle.saturating_sub(below), (middle + above).min(regions * side) - 1)
    });
    (Place { x, y, z: 0 }, Some(Area { min_x, min_y, max_x, max_y }))
}
