//! The load: who connects, what they do, and how a run winds down.

mod builder;
mod herder;
mod market;
mod plaza;
mod rival;
mod route;
mod subscriber;
mod walker;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::sync::Barrier;
use tokio::task::JoinSet;

use self::herder::Herd;
use crate::client::{Access, Links, Session};
use crate::record::{Ending, Log, MS, Record, SECOND, now_us};
use crate::wire::{
    Change, MERGES, PACKED, Place, Property, REPORTS, RULES, Rotation, Scan, TALK, change::Verb,
    request::Kind,
};
use crate::world::{MAX_DATA_BYTES, MAX_PROPERTY, World};

/// How long to wait for what must happen in the end. It is no timing goal.
const PATIENCE_US: u64 = 90 * SECOND;
/// About 3 s of a server that is alive and has nothing more to say.
const QUIET_MESSAGES: u32 = 15;
const HERD: usize = 250;
/// One walker in so many has a game that often hangs.
const DAWDLERS_APART: u64 = 10;
const RIVALS: u64 = 12;
const VANISHERS: u64 = 3;
const LIARS: u64 = 1;
const PLAYERS: u64 = 12;
const SUBSCRIBERS: u64 = 3;
/// The private layers are 1 to this.
const LAYERS: u32 = 3;
const FIRST_OBJECT: u64 = 1000;
const FIRST_PART: u64 = 1 << 32;
const FIRST_PLAYER: u64 = 1 << 36;
const FIRST_TRADER: u64 = 1 << 37;
const FIRST_SUBSCRIBER: u64 = 1 << 38;
const FIRST_AVATAR: u64 = 1 << 40;

/// How much load to make.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Load {
    /// How many viewers, each moving ten times a second
    #[arg(long, default_value_t = 300)]
    pub viewers: u64,
    /// How many objects, of which a third move five times a second
    #[arg(long, default_value_t = 5000)]
    pub objects: u64,
    /// How many more stand in one crowd and move twenty times a second. 1,500 throttle a viewer
    #[arg(long, default_value_t = 0)]
    pub crowd: u64,
    /// How far that crowd stands from a corner of four regions. At 30, one region has nearly all of it
    #[arg(long, value_name = "METRES", default_value_t = 0)]
    pub crowd_offset_m: u8,
    /// How many more viewers never leave that crowd. Each adds up to 200 kB a second to the record
    #[arg(long, default_value_t = 0)]
    pub fans: u64,
    /// How many services each drive a bus, and keep attaching and detaching two dozen parts
    #[arg(long, default_value_t = 4)]
    pub builders: u64,
    /// Delay every viewer's connection: `local`, a round trip in milliseconds, or `internet`
    #[arg(long, value_name = "PROFILE", default_value = "local")]
    pub links: Links,
    /// The round trip of the real network to the servers. It is not added, but viewers get time for it
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub real_round_trip: u16,
    /// The percentage of viewers that ignore transfers, so that their frames go on being relayed
    #[arg(long, value_name = "PERCENT", default_value_t = 25)]
    pub relayed: u8,
    /// The percentage of clients that ask for no packed frames, make no reports and merge no moves
    #[arg(long, value_name = "PERCENT", default_value_t = 25)]
    pub plain: u8,
    /// Viewers never give up a connection that works, which would cost them a round trip
    #[arg(long)]
    pub keep_connections: bool,
    /// Chooses the routes, the changes and the faults' victims
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
}

/// What all the players of a run share.
struct Stage {
    access: Access,
    world: World,
    world_name: String,
    load: Load,
    is_stopping: AtomicBool,
    /// All meet here three times: when answered, when quiet, and when the world has been read.
    barrier: Barrier,
}

/// Plays the load on an empty world until `disturbance` is over, lets all settle, and reads the
/// stored world back.
pub async fn play(
    access: Access,
    load: Load,
    disturbance: impl Future<Output = ()>,
) -> Result<Record> {
    let started_us = now_us();
    let mut rng = StdRng::seed_from_u64(load.seed);
    let mut clerk = Session::new(access.clone(), 0, fork(&mut rng));
    wait_until(&mut clerk, PATIENCE_US, |clerk| clerk.world.is_some()).await;
    let turned_away =
        || format!("no server welcomed a client; the last word was {:?}", clerk.close);
    let world = World::parse(clerk.world.as_ref().with_context(turned_away)?)?;

    let herds = Herd::all(load);
    let walkers = load.viewers + load.fans;
    // The last two are the clerk and the warden.
    let others = RIVALS + VANISHERS + LIARS + PLAYERS + SUBSCRIBERS + load.builders + 2;
    let barrier = Barrier::new(herds.len() + (walkers + market::CAST + others) as usize);
    let world_name = clerk.world.clone().unwrap_or_default().name;
    let stage =
        Arc::new(Stage { access, world, world_name, load, is_stopping: false.into(), barrier });
    let players = start_all(&stage, herds, &mut rng);

    attend(&mut clerk, disturbance).await;
    stage.is_stopping.store(true, Ordering::Relaxed);
    for _ in 0..2 {
        // Otherwise a client that a broken cluster has thrown off its script would hang the run.
        let limit = std::time::Duration::from_micros(4 * PATIENCE_US);
        let gathered = tokio::time::timeout(limit, attend(&mut clerk, stage.barrier.wait())).await;
        gathered
            .context("some clients never came to an end, so the cluster or the audit is broken")?;
    }
    let settled_us = now_us();
    for region in 0..world.regions() {
        // One scan that is never answered has failed the run, and the verdict needn't wait for more.
        let patience_us = if clerk.is_answered() { PATIENCE_US } else { SECOND };
        clerk.ask(|request| Kind::Scan(Scan { request, region, cut: None, filter: None }));
        wait_until(&mut clerk, patience_us, Session::is_answered).await;
    }
    stage.barrier.wait().await;

    let mut sessions = vec![clerk.end(Ending::Stayed)];
    sessions.extend(players.join_all().await.into_iter().flatten());
    Ok(Record {
        world,
        is_new_world: false,
        started_us,
        settled_us,
        sessions,
        faults: vec![],
        casualties: vec![],
    })
}

fn start_all(stage: &Arc<Stage>, herds: Vec<Herd>, rng: &mut StdRng) -> JoinSet<Vec<Log>> {
    let mut players = JoinSet::new();
    for herd in herds {
        players.spawn(herder::play(stage.clone(), herd, fork(rng)));
    }
    for _ in 0..RIVALS {
        players.spawn(rival::play(stage.clone(), fork(rng)));
    }
    for avatar in FIRST_AVATAR..FIRST_AVATAR + stage.load.viewers + stage.load.fans {
        players.spawn(walker::play(stage.clone(), avatar, fork(rng)));
    }
    for avatar in FIRST_AVATAR - VANISHERS..FIRST_AVATAR {
        players.spawn(walker::vanish(stage.clone(), avatar, fork(rng)));
    }
    for avatar in FIRST_AVATAR - VANISHERS - LIARS..FIRST_AVATAR - VANISHERS {
        players.spawn(walker::lie(stage.clone(), avatar, fork(rng)));
    }
    for avatar in FIRST_PLAYER..FIRST_PLAYER + PLAYERS {
        players.spawn(plaza::play(stage.clone(), avatar, fork(rng)));
    }
    players.spawn(plaza::keep_order(stage.clone(), fork(rng)));
    for camera in FIRST_SUBSCRIBER..FIRST_SUBSCRIBER + SUBSCRIBERS {
        players.spawn(subscriber::play(stage.clone(), camera, fork(rng)));
    }
    for index in 0..stage.load.builders {
        players.spawn(builder::play(stage.clone(), index, fork(rng)));
    }
    market::start_all(stage, &mut players, rng);
    players
}

impl Stage {
    fn session(&self, avatar: u64, rng: &mut StdRng) -> Session {
        let mut access = self.access.clone();
        if (FIRST_PLAYER..FIRST_PLAYER + PLAYERS).contains(&avatar) {
            access.become_player(&self.world_name, avatar, &plaza::TOKEN_LAYERS);
        }
        self.open(access, avatar, rng)
    }

    /// A service's session, or a player's, that knows rules and calls.
    fn session_in_market(&self, player: Option<u64>, avatar: u64, rng: &mut StdRng) -> Session {
        let mut access = self.access.clone();
        if let Some(player) = player {
            access.become_subject(&self.world_name, player, avatar);
        }
        let mut session = self.open(access, avatar, rng);
        session.ask_for(RULES | TALK);
        session
    }

    fn open(&self, mut access: Access, avatar: u64, rng: &mut StdRng) -> Session {
        if avatar == 0 {
            let mut session = Session::new(access, avatar, fork(rng));
            if rng.random_range(0..100) >= self.load.plain {
                session.ask_for(MERGES);
            }
            return session;
        }
        access.distance = self.load.links.distance(self.load.seed.rotate_left(32) ^ avatar);
        let round_trip_us =
            access.distance.round_trip_us + u64::from(self.load.real_round_trip) * MS;
        let mut session = Session::new(access, avatar, fork(rng));
        session.note_round_trip(round_trip_us);
        let mut habits = StdRng::seed_from_u64(self.load.seed ^ avatar);
        session.follows_transfers = habits.random_range(0..100) >= self.load.relayed;
        if habits.random_range(0..100) >= self.load.plain {
            session.ask_for(PACKED | REPORTS | MERGES);
        }
        session
    }

    /// Waits for the session's next turn to act. False once it should act no more.
    async fn tick(&self, session: &mut Session, period_us: u64, rng: &mut StdRng) -> bool {
        let keeps_connection = self.load.keep_connections && session.is_viewer();
        if rng.random_bool(period_us as f64 / (20 * SECOND) as f64) && !keeps_connection {
            session.mislay_answers();
        }
        if session.avatar() >= FIRST_AVATAR
            && session.avatar().is_multiple_of(DAWDLERS_APART)
            && rng.random_bool(period_us as f64 / (3 * SECOND) as f64)
        {
            session.dawdle(rng.random_range(200 * MS..3 * SECOND));
        }
        session.run_for(period_us).await;
        wait_until(session, PATIENCE_US, Session::has_room).await;
        session.close.is_none() && !self.is_stopping()
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// Keeps a player's last session going until the run is over.
    async fn wind_down(&self, mut session: Session) -> Log {
        let is_answered = wait_until(&mut session, PATIENCE_US, Session::is_answered).await;
        attend(&mut session, self.barrier.wait()).await;
        session.quiet_messages = 0;
        wait_until(&mut session, PATIENCE_US, |it| it.quiet_messages >= QUIET_MESSAGES).await;
        attend(&mut session, self.barrier.wait()).await;
        attend(&mut session, self.barrier.wait()).await;
        session.end(if is_answered { Ending::Stayed } else { Ending::Stuck })
    }
}

/// Keeps a session going until something else has happened.
async fn attend(session: &mut Session, event: impl Future) {
    let keep_going = async {
        wait_until(session, u64::MAX, |_| false).await;
        std::future::pending().await
    };
    tokio::select! { _ = event => {}, () = keep_going => {} }
}

/// Keeps a session going until `is_done`, and says whether that came before its end or the limit.
async fn wait_until(
    session: &mut Session,
    limit_us: u64,
    is_done: impl Fn(&Session) -> bool,
) -> bool {
    let start_us = now_us();
    while !is_done(session) && session.close.is_none() && now_us() - start_us < limit_us {
        session.run_for(50 * MS).await;
    }
    is_done(session)
}

/// Submits a change, waits for all answers, and says whether it was accepted.
async fn accomplish(session: &mut Session, change: Change) -> bool {
    session.submit(vec![change]);
    wait_until(session, PATIENCE_US, Session::is_answered).await && session.last_answer.1 > 0
}

/// Waits for the Close that a logout or a second login should bring.
async fn be_closed(mut session: Session) -> Log {
    let is_answered = wait_until(&mut session, PATIENCE_US, Session::is_answered).await;
    wait_until(&mut session, 8 * SECOND, |_| false).await;
    session.end(if is_answered { Ending::Left } else { Ending::Stuck })
}

fn fork(rng: &mut StdRng) -> StdRng {
    StdRng::seed_from_u64(rng.random())
}

/// A change that sets every field.
fn whole(verb: Verb, id: u64, place: Place, size_mm: u32, rng: &mut StdRng) -> Change {
    let (place, size_mm) = (Some(place), Some(size_mm));
    let (rotation, data) = (Some(rotation(rng)), Some(data(rng)));
    let properties = if rng.random_bool(0.2) { properties(rng) } else { Vec::new() };
    Change { place, size_mm, rotation, data, properties, ..Change::new(verb, id) }
}

/// A move, which half of the time also turns.
fn step(id: u64, place: Place, rng: &mut StdRng) -> Change {
    let rotation = rng.random_bool(0.5).then(|| rotation(rng));
    Change { place: Some(place), rotation, ..Change::new(Verb::Update, id) }
}

/// An event. Its payload is random, and so names it.
fn emit(id: u64, rng: &mut StdRng) -> Change {
    let length = if rng.random_bool(0.02) { MAX_DATA_BYTES } else { rng.random_range(12..40) };
    let data = Some((0..length).map(|_| rng.random::<u8>()).collect());
    let radius_mm = rng.random_bool(0.5).then(|| rng.random_range(0..100_000));
    Change { data, radius_mm, ..Change::new(Verb::Emit, id) }
}

/// So random that it names whatever it is the payload of.
fn payload(rng: &mut StdRng) -> Bytes {
    Bytes::copy_from_slice(&rng.random::<[u8; 16]>())
}

/// Sets or clears a few of eight properties, which never come to a player's limit.
fn properties(rng: &mut StdRng) -> Vec<Property> {
    let count = rng.random_range(1..4);
    let property = |_| {
        let length = [0, 1, 8, 100][rng.random_range(0..4)];
        let value = (0..length).map(|_| rng.random::<u8>()).collect();
        Property { number: rng.random_range(0..8) * (MAX_PROPERTY / 7), value }
    };
    (0..count).map(property).collect()
}

/// The public layer half of the time.
fn layer(rng: &mut StdRng) -> u32 {
    if rng.random_bool(0.5) { 0 } else { rng.random_range(1..=LAYERS) }
}

fn threshold(rng: &mut StdRng) -> String {
    ["", "", "0.025", "0.05", "0.125"][rng.random_range(0..5)].into()
}

fn rotation(rng: &mut StdRng) -> Rotation {
    let tilt = if rng.random_bool(0.02) { 65_535 } else { 0 };
    let [yaw, pitch, roll] = [65_535, tilt, tilt].map(|most| rng.random_range(0..=most));
    Rotation { yaw, pitch, roll }
}

fn data(rng: &mut StdRng) -> Bytes {
    let length = if rng.random_bool(0.02) { MAX_DATA_BYTES } else { rng.random_range(0..24) };
    (0..length).map(|_| rng.random::<u8>()).collect()
}
