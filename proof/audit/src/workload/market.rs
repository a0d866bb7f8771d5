//! A game's own rules, and its backend. Traders handle wares and call the shops, while a magistrate
//! keeps changing what they may do. Outlaws connect whether they are banned or not.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, rngs::StdRng};
use tokio::task::JoinSet;

use super::route::Route;
use super::{FIRST_PLAYER, FIRST_TRADER, PLAYERS, Stage, accomplish, fork, payload, step, whole};
use crate::client::Session;
use crate::record::{Ending, Log, MS, SECOND, now_us};
use crate::wire::{self, Area, Ban, Call, Change, Movement, Parcel, Place, Property, Reserved};
use crate::wire::{Rule, Rules, SetRule, change::Verb, request::Kind, rule, say, send::To};
use crate::world::{World, account_of};

const WARES: Range<u64> = 20..26;
const TRADERS: Range<u64> = FIRST_TRADER..FIRST_TRADER + 3;
/// It is banned once, and for good.
const EXILE: u64 = TRADERS.end;
/// It is banned and forgiven by turns.
const ROGUE: u64 = EXILE + 1;
const SHOPS: u64 = 2;
/// The last three are the magistrate and the outlaws.
pub(super) const CAST: u64 = TRADERS.end - TRADERS.start + SHOPS + 3;
const TICK_US: u64 = 100 * MS;
const TICKS_PER_PARCEL: u32 = 15;
const TICKS_PER_BAN: u32 = 30;
const TICKS_PER_VISIT: u32 = 50;

pub(super) fn start_all(stage: &Arc<Stage>, players: &mut JoinSet<Vec<Log>>, rng: &mut StdRng) {
    players.spawn(rule(stage.clone(), fork(rng)));
    for trader in TRADERS {
        players.spawn(trade(stage.clone(), trader, fork(rng)));
    }
    for outlaw in [EXILE, ROGUE] {
        players.spawn(trespass(stage.clone(), outlaw, fork(rng)));
    }
    for _ in 0..SHOPS {
        players.spawn(keep_shop(stage.clone(), fork(rng)));
    }
}

async fn rule(stage: Arc<Stage>, mut rng: StdRng) -> Vec<Log> {
    let mut session = stage.session_in_market(None, 0, &mut rng);
    let create = |ware| {
        let place = Route::in_plaza(stage.world, &mut rng).place_now();
        whole(Verb::Create, ware, place, 1500, &mut rng)
    };
    session.submit(WARES.map(create).collect());
    // The parcel has a part in each of the plaza's four regions. Those who play with toys are always allowed.
    let (low, high) = (stage.world.side_mm - 5000, stage.world.side_mm + 30_000);
    let area = Some(Area { min_x: low, min_y: low, max_x: high, max_y: high });
    decree(&mut session, ban(EXILE, true));
    while stage.tick(&mut session, TICK_US, &mut rng).await {
        if !session.is_answered() {
            continue;
        }
        if rng.random_ratio(1, TICKS_PER_PARCEL) {
            let builders = TRADERS.filter(|_| rng.random());
            let accounts =
                builders.chain(FIRST_PLAYER..FIRST_PLAYER + PLAYERS).map(account_of).collect();
            let is_freed = rng.random_bool(0.1);
            decree(
                &mut session,
                rule::Kind::Parcel(Parcel { area, accounts, is_freed, layer: None }),
            );
        } else if rng.random_ratio(1, TICKS_PER_BAN) {
            decree(&mut session, ban(ROGUE, rng.random()));
        }
        session.submit(vec![new_rules(&mut rng)]);
    }
    vec![stage.wind_down(session).await]
}

fn decree(session: &mut Session, kind: rule::Kind) {
    let rule = Some(Rule { kind: Some(kind) });
    session.ask(|request| Kind::SetRule(SetRule { request, rule, ..SetRule::default() }));
}

fn ban(outlaw: u64, is_banned: bool) -> rule::Kind {
    let until_s = if is_banned { now_us() / SECOND + 86_400 } else { 0 };
    rule::Kind::Ban(Ban { account: account_of(outlaw), until_s, reason: "trespass".into() })
}

fn new_rules(rng: &mut StdRng) -> Change {
    let (mut id, mut rules) = (rng.random_range(WARES), Rules::default());
    match rng.random_range(0..3) {
        0 if rng.random_bool(0.1) => rules.owner = Some(String::new()),
        0 => rules.owner = Some(account_of(rng.random_range(TRADERS))),
        1 => {
            let (data, size, properties) = (rng.random(), rng.random(), rng.random());
            rules.reserved = Some(Reserved { data, size, properties, ..Reserved::default() });
        }
        _ => {
            let top_speed_mm_per_s = rng.random_bool(0.3).then_some(0);
            rules.movement = Some(Movement { top_speed_mm_per_s, forbids_teleports: false });
            id = rng.random_range(TRADERS);
        }
    }
    Change { rules: Some(rules), ..Change::new(Verb::Update, id) }
}

/// It has one move of each thing under way at a time, since moves that queue up are judged as one.
async fn trade(stage: Arc<Stage>, avatar: u64, mut rng: StdRng) -> Vec<Log> {
    let (route, mut logs) = (Route::in_plaza(stage.world, &mut rng), Vec::new());
    while !stage.is_stopping() {
        let mut session = stage.session_in_market(Some(avatar), avatar, &mut rng);
        let login = whole(Verb::Login, avatar, stall(stage.world, &mut rng), 1800, &mut rng);
        if !accomplish(&mut session, login).await {
            let ending = if session.is_answered() { Ending::Left } else { Ending::Stuck };
            logs.push(session.end(ending));
            continue;
        }
        while stage.tick(&mut session, TICK_US, &mut rng).await {
            if session.is_answered() {
                let step = step(avatar, stall(stage.world, &mut rng), &mut rng);
                session.submit(vec![step, handle(route.place_now(), &mut rng)]);
            }
            let payload = payload(&mut rng);
            session.say(|request| say::Kind::Call(Call { request, payload }));
        }
        logs.push(stage.wind_down(session).await);
        return logs;
    }
    logs.push(stage.wind_down(stage.session(0, &mut rng)).await);
    logs
}

/// So near the plaza's corner that no step is a teleport, even just after a speed of 0.
fn stall(world: World, rng: &mut StdRng) -> Place {
    let [x, y] = [(); 2].map(|()| world.side_mm - 250 + rng.random_range(0..500));
    Place { x, y, z: rng.random_range(0..500) }
}

/// Something that a ware's rules may or may not allow.
fn handle(place: Place, rng: &mut StdRng) -> Change {
    let update = Change::new(Verb::Update, rng.random_range(WARES));
    match rng.random_range(0..6) {
        0 => Change { data: Some(payload(rng)), ..update },
        1 => Change { size_mm: Some(rng.random_range(500..3000)), ..update },
        2 => {
            let property = Property { number: rng.random_range(0..4) * 21, value: payload(rng) };
            Change { properties: vec![property], ..update }
        }
        _ => step(update.id, place, rng),
    }
}

async fn trespass(stage: Arc<Stage>, outlaw: u64, mut rng: StdRng) -> Vec<Log> {
    let mut logs = Vec::new();
    while !stage.is_stopping() {
        let mut session = stage.session_in_market(Some(outlaw), 0, &mut rng);
        while stage.tick(&mut session, TICK_US, &mut rng).await
            && !rng.random_ratio(1, TICKS_PER_VISIT)
        {}
        logs.push(session.end(Ending::Left));
        tokio::time::sleep(Duration::from_micros(3 * TICK_US)).await;
    }
    logs.push(stage.wind_down(stage.session(0, &mut rng)).await);
    logs
}

async fn keep_shop(stage: Arc<Stage>, mut rng: StdRng) -> Vec<Log> {
    let mut session = stage.session_in_market(None, 0, &mut rng);
    session.takes_calls = true;
    while stage.tick(&mut session, TICK_US, &mut rng).await {
        let trader = rng.random_range(TRADERS);
        let to = if rng.random() { To::Avatar(trader) } else { To::Account(account_of(trader)) };
        for _ in 0..2 {
            let (payload, to) = (payload(&mut rng), Some(to.clone()));
            session.say(|request| say::Kind::Send(wire::Send { request, payload, to }));
        }
    }
    vec![stage.wind_down(session).await]
}
