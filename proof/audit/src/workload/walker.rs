//! Viewers. They walk, teleport, log out and in, log in twice, vanish, and lie about their sets.

use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, rngs::StdRng};
use tokio::task::JoinSet;

use super::route::Route;
use super::{FIRST_AVATAR, PATIENCE_US, Stage, fork, step, wait_until, whole};
use crate::client::{Lie, Session};
use crate::record::{Ending, Log, MS, SECOND};
use crate::wire::{Change, Read, change::Verb, request::Kind};

const TICK_US: u64 = 100 * MS;
const TICKS_PER_TELEPORT: u32 = 150;
const TICKS_PER_LIFE: u32 = 500;
const TICKS_PER_LIE: u32 = 20;

/// One session of one avatar.
struct Life {
    stage: Arc<Stage>,
    session: Session,
    avatar: u64,
    route: Route,
    rng: StdRng,
}

impl Life {
    fn new(stage: &Arc<Stage>, avatar: u64, mut rng: StdRng) -> Self {
        let (session, route) = (stage.session(avatar, &mut rng), route(stage, avatar, &mut rng));
        Self { stage: stage.clone(), session, avatar, route, rng }
    }

    /// Says whether it was accepted.
    async fn accomplish(&mut self, change: Change) -> bool {
        self.session.submit(vec![change]);
        wait_until(&mut self.session, PATIENCE_US, Session::is_answered).await
            && self.session.outcomes.get(&self.avatar).is_some_and(|&outcome| outcome > 0)
    }

    async fn log_in(&mut self) -> bool {
        let login = whole(Verb::Login, self.avatar, self.route.place_now(), 1800, &mut self.rng);
        self.accomplish(login).await
    }

    /// False once it should walk no more.
    async fn step(&mut self) -> bool {
        let goes_on = self.stage.tick(&mut self.session, TICK_US, &mut self.rng).await;
        if self.rng.random_ratio(1, TICKS_PER_TELEPORT) {
            self.route = route(&self.stage, self.avatar, &mut self.rng);
        }
        if goes_on {
            self.session.submit(vec![step(self.avatar, self.route.place_now(), &mut self.rng)]);
        }
        goes_on
    }

    /// Waits for the Close that a logout or a second login should bring.
    async fn be_closed(mut self) -> Log {
        let is_answered = wait_until(&mut self.session, PATIENCE_US, Session::is_answered).await;
        wait_until(&mut self.session, 8 * SECOND, |_| false).await;
        self.session.end(if is_answered { Ending::Left } else { Ending::Stuck })
    }
}

fn route(stage: &Stage, avatar: u64, rng: &mut StdRng) -> Route {
    let is_fan = avatar >= FIRST_AVATAR + stage.load.viewers;
    let joins_crowd = is_fan || stage.load.crowd > 0 && rng.random_bool(0.1);
    (if joins_crowd { Route::in_crowd } else { Route::random })(stage.world, rng)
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
            if stage.is_stopping() && earlier_lives.len() > 100 {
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
            life.accomplish(Change::new(Verb::Delete, avatar)).await;
        }
        // One that doesn't log out walks on, until the next login takes its avatar away.
        earlier_lives.spawn(async move {
            while !logs_out && life.step().await {}
            life.be_closed().await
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
