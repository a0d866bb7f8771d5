//! Viewers. They walk, dress, ride, talk, hide, teleport, log out and in, log in twice, vanish, and lie about their sets.

use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, rngs::StdRng};
use tokio::task::JoinSet;

use super::route::Route;
use super::{
    FIRST_AVATAR, LAYERS, PATIENCE_US, Stage, accomplish, be_closed, builder, emit, fork, layer,
    payload, properties, rotation, step, threshold, wait_until, whole,
};
use crate::client::{Lie, Session};
use crate::eye::CAMERA_LAYER;
use crate::record::{Ending, Log, MS};
use crate::wire::{Change, Garment, Read, change::Verb, request::Kind};
use crate::world::SLOTS;

const TICK_US: u64 = 100 * MS;
const TICKS_PER_TELEPORT: u32 = 150;
const TICKS_PER_LIFE: u32 = 500;
const TICKS_PER_WHIM: u32 = 30;
const TICKS_PER_LIE: u32 = 20;

/// One session of one avatar.
struct Life {
    stage: Arc<Stage>,
    session: Session,
    avatar: u64,
    route: Route,
    is_camera: bool,
    is_riding: bool,
    rng: StdRng,
}

impl Life {
    fn new(stage: &Arc<Stage>, avatar: u64, mut rng: StdRng) -> Self {
        let (session, route) = (stage.session(avatar, &mut rng), route(stage, avatar, &mut rng));
        let is_camera = rng.random_bool(0.05);
        Self { stage: stage.clone(), session, avatar, route, is_camera, is_riding: false, rng }
    }

    async fn log_in(&mut self) -> bool {
        let Self { avatar, is_camera, ref mut rng, .. } = *self;
        let size_mm = if is_camera { 1 } else { 1800 };
        let login = Change {
            layer: is_camera.then_some(CAMERA_LAYER),
            layers: (1..=LAYERS).filter(|_| rng.random_bool(0.5)).collect(),
            threshold: rng.random_bool(0.1).then(|| threshold(rng)),
            outfit: if is_camera { Vec::new() } else { garments(rng) },
            ..whole(Verb::Login, avatar, self.route.place_now(), size_mm, rng)
        };
        accomplish(&mut self.session, login).await
    }

    /// False once it should walk no more.
    async fn step(&mut self) -> bool {
        let goes_on = self.stage.tick(&mut self.session, TICK_US, &mut self.rng).await;
        if self.rng.random_ratio(1, TICKS_PER_TELEPORT) {
            self.route = route(&self.stage, self.avatar, &mut self.rng);
        }
        if goes_on {
            let mut change = step(self.avatar, self.route.place_now(), &mut self.rng);
            if self.is_riding {
                (change.place, change.offset) = (None, Some(builder::offset(300, &mut self.rng)));
            }
            self.session.submit(vec![change]);
            if self.rng.random_ratio(1, TICKS_PER_WHIM) {
                self.follow_whim().await;
            }
        }
        goes_on
    }

    async fn follow_whim(&mut self) {
        let Self { avatar, is_camera, ref mut rng, .. } = *self;
        let update = Change::new(Verb::Update, avatar);
        let is_fan = avatar >= FIRST_AVATAR + self.stage.load.viewers;
        let may_ride = !is_camera && !is_fan && self.stage.load.builders > 0;
        let change = match rng.random_range(0..30) {
            0 if !is_fan => Change { threshold: Some(threshold(rng)), ..update },
            1 if !is_camera => Change { layer: Some(layer(rng)), ..update },
            2..8 => Change { properties: properties(rng), ..update },
            8 if may_ride => return self.board_or_alight().await,
            9..20 if self.is_riding => return self.board_or_alight().await,
            20..24 if !is_camera => Change { outfit: garments(rng), ..update },
            _ => emit(avatar, rng),
        };
        self.session.submit(vec![change]);
    }

    /// It names its offset or place, since the check can't know where the bus is at the commit.
    async fn board_or_alight(&mut self) {
        let rotation = Some(rotation(&mut self.rng));
        let mut change = Change { rotation, ..Change::new(Verb::Update, self.avatar) };
        if self.is_riding {
            (change.parent, change.place) = (Some(0), Some(self.route.place_now()));
        } else {
            change.parent = Some(builder::seat(self.stage.load, &mut self.rng));
            change.offset = Some(builder::offset(300, &mut self.rng));
        }
        self.is_riding ^= accomplish(&mut self.session, change).await;
    }
}

/// Puts on or takes off up to three of four garments.
fn garments(rng: &mut StdRng) -> Vec<Garment> {
    let count = rng.random_range(0..4);
    let garment = |_| {
        let slot = rng.random_range(0..4) * (SLOTS - 1) / 3;
        if rng.random_bool(0.3) {
            return Garment { slot, ..Garment::default() };
        }
        let (offset, rotation) = (Some(builder::offset(2000, rng)), Some(rotation(rng)));
        Garment { slot, offset, rotation, size_mm: rng.random_range(1..5000), data: payload(rng) }
    };
    (0..count).map(garment).collect()
}

fn route(stage: &Stage, avatar: u64, rng: &mut StdRng) -> Route {
    let is_fan = avatar >= FIRST_AVATAR + stage.load.viewers;
    let joins_crowd = is_fan || stage.load.crowd > 0 && rng.random_bool(0.1);
    if joins_crowd {
        Route::in_crowd(stage.world, stage.load.crowd_offset_m, rng)
    } else {
        Route::random(stage.world, rng)
    }
}

pub(super) async fn play(stage: Arc<Stage>, avatar: u64, mut rng: StdRng) -> Vec<Log> {
    tokio::time::sleep(Duration::from_millis(rng.random_range(0..3000))).await;
    let mut earlier_lives = JoinSet::new();
    let mut life = loop {
        let mut life = Life::new(&stage, avatar, fork(&mut rng));
        if !life.log_in().await {
            let ending = if life.session.is_answered() { Ending::Left } else { Ending::Stuck };
            earlier_lives.spawn(std::future::ready(life.session.end(ending)));
            tokio::time::sleep(Duration::from_millis(500)).await;
            // A login that is never answered has failed the run already, and a hundred would take hours.
            if stage.is_stopping() && (ending == Ending::Stuck || earlier_lives.len() > 100) {
                break Life::new(&stage, 0, fork(&mut rng));
            }
            continue;
        }
        while life.step().await && !rng.random_ratio(1, TICKS_PER_LIFE) {}
        if stage.is_stopping() {
            break life;
        }
        let logs_out = rng.random_bool(0.5);
        if logs_out {
            accomplish(&mut life.session, Change::new(Verb::Delete, avatar)).await;
        }
        // One that doesn't log out walks on, until the next login takes its avatar away.
        earlier_lives.spawn(async move {
            while !logs_out && life.step().await {}
            be_closed(life.session).await
        });
    };
    let mut logs = Vec::new();
    super::attend(&mut life.session, async { logs = earlier_lives.join_all().await }).await;
    logs.push(stage.wind_down(life.session).await);
    logs
}

/// Logs in and goes without a word. Another session then watches for the avatar to expire.
pub(super) async fn vanish(stage: Arc<Stage>, id: u64, mut rng: StdRng) -> Vec<Log> {
    let mut life = Life::new(&stage, id, fork(&mut rng));
    life.log_in().await;
    let vanished = life.session.end(Ending::Vanished);

    let mut session = stage.session(0, &mut rng);
    while stage.tick(&mut session, 250 * MS, &mut rng).await {
        session.ask(|request| Kind::Read(Read { request, id }));
    }
    // Or it might expire while the settled world is being read.
    session.submit(vec![Change::new(Verb::Delete, id)]);
    vec![vanished, stage.wind_down(session).await]
}

/// Logs in, walks a little, and comes back with a false Watch. Then it does so again.
pub(super) async fn lie(stage: Arc<Stage>, avatar: u64, mut rng: StdRng) -> Vec<Log> {
    let mut logs = Vec::new();
    for lie in Lie::ALL.into_iter().cycle().take_while(|_| !stage.is_stopping()) {
        let mut life = Life::new(&stage, avatar, fork(&mut rng));
        if life.log_in().await {
            for _ in 0..TICKS_PER_LIE {
                life.step().await;
            }
            let is_ready = |it: &Session| it.is_answered() && it.holds_anything();
            if wait_until(&mut life.session, PATIENCE_US, is_ready).await
                && life.session.close.is_none()
            {
                life.session.start_lying(lie);
                wait_until(&mut life.session, PATIENCE_US, |it| it.quiet_messages > 100).await;
            }
        } else {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        let ending = if life.session.is_answered() { Ending::Left } else { Ending::Stuck };
        logs.push(life.session.end(ending));
    }
    // Or it might expire while the settled world is being read.
    let mut session = stage.session(0, &mut rng);
    session.submit(vec![Change::new(Verb::Delete, avatar)]);
    logs.push(stage.wind_down(session).await);
    logs
}
