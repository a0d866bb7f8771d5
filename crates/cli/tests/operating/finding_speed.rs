//! A benchmark: how long a find takes in a large world, and how old a viewer's news gets meanwhile.

use std::time::{Duration, Instant};

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use meridian_client::{Client, News};
use meridian_launcher::DirectoryPlan;
use meridian_world::{Area, Change, Data, Edit, Filter, Land, ObjectId, Patch, Place, Pose};

use crate::stage::Stage;

const BALL: ObjectId = ObjectId(1 << 40);
const VIEWER: ObjectId = ObjectId(1 << 41);
const ACCOUNTS: u64 = 20_000;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// Each has an owner, and stands in its home region, so that making it takes no handoff.
fn creation(id: u64, land: &Land) -> Change {
    let [x, y] = land.area_of(land.home_of(ObjectId(id))).min;
    let [dx, dy] = [7919, 104_729].map(|it| (id * it % u64::from(land.region_side_mm)) as u32);
    let mut data = Data::default();
    data.edit_extras(|it| {
        it.rules.edit(|it| it.owner = Some(format!("player {}", id % ACCOUNTS)[..].into()))
    });
    let pose = Pose { place: Place::new(x + dx, y + dy, 0), size_mm: 200, ..Pose::default() };
    Change { id: ObjectId(id), edit: Edit::Create(pose, data), expected: None }
}

/// Moves a ball every 20 ms during some `work`, and returns the longest that one of those moves took to be seen.
async fn worst_age(mover: &Client, viewer: &Client, work: impl Future<Output = ()>) -> Duration {
    let (began, mut news, mut worst) = (Instant::now(), viewer.listen(), Duration::ZERO);
    let mut last_seen = Duration::ZERO;
    let roll = async {
        loop {
            let data = (began.elapsed().as_millis() as u32).to_le_bytes()[..].into();
            drop(mover.update(BALL, Patch { data: Some(data), ..Patch::default() }));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let watch = async {
        loop {
            if let Ok(News::Update(ball)) = news.next().await
                && ball.id == BALL
            {
                let sent = Duration::from_millis(
                    u32::from_le_bytes(ball.data[..].try_into().unwrap()).into(),
                );
                worst = worst.max(began.elapsed() - last_seen);
                last_seen = if sent < began.elapsed() { sent } else { last_seen };
            }
        }
    };
    tokio::select! { () = work => {}, _ = roll => {}, _ = watch => {} }
    worst
}

#[test]
#[ignore = "a benchmark: OBJECTS=4000000 SIDE=32 SERVERS=8 cargo test --test operating finding_speed -- --ignored --nocapture"]
fn one_accounts_objects_among_millions() {
    let (objects, side) = (setting("OBJECTS", 4_000_000), setting("SIDE", 32));
    let config =
        format!("name = 'city'\nregions = [{side}, {side}]\nregion_side_m = 256\nthreshold = 0.02");
    let stage =
        Stage::of(&config, DirectoryPlan::Embedded { port: None }, setting("SERVERS", 8) as usize);
    let (service, mover) = (stage.connect(), stage.connect());
    stage.runtime.block_on(async {
        let land = service.world().land;
        let creations = stream::iter(1..=objects).map(|id| service.write(creation(id, &land)));
        creations.buffered(30_000).try_for_each(async |_| Ok(())).await.unwrap();
        let pose =
            Pose { place: Place::new(128_000, 128_000, 0), size_mm: 1800, ..Pose::default() };
        mover.create(BALL, pose, &[0; 4]).await.unwrap();
        let viewer = Client::log_in(stage.config(), VIEWER, pose, b"").await.unwrap();
        tokio::time::sleep(Duration::from_secs(10)).await;
        let calm = worst_age(&mover, &viewer, tokio::time::sleep(Duration::from_secs(5))).await;
        println!("with no find, the ball was up to {calm:.0?} old");

        let account = Filter { owner: Some("player 7".into()), ..Filter::default() };
        let district = Filter {
            area: Some(Area { min: [0; 2], max: land.area().max.map(|it| it / 6) }),
            ..Filter::default()
        };
        for filter in [account, district] {
            let finds = async {
                for _ in 0..5 {
                    let began = Instant::now();
                    // On a thread of its own, so that sorting and freeing the objects delays no news.
                    let found = service.find(&filter).map(|objects| objects.unwrap().len());
                    let found = tokio::spawn(found).await.unwrap();
                    println!("{found} objects in {} ms", began.elapsed().as_millis());
                }
            };
            println!("the ball was up to {:.0?} old", worst_age(&mover, &viewer, finds).await);
        }
    });
}
