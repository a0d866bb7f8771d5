//! Players with tokens of their own, who compete for toys, and the warden who hides the toys,
//! hands them out, and grants and revokes everybody's layers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, rngs::StdRng};

use super::route::Route;
use super::{
    FIRST_AVATAR, FIRST_PLAYER, LAYERS, PATIENCE_US, PLAYERS, Stage, accomplish, be_closed,
};
use super::{emit, layer, properties, step, threshold, wait_until, whole};
use crate::client::Session;
use crate::record::{Ending, Log, MS};
use crate::wire::control_change::Verb::{self as ControlVerb, Claim, Release, Set, Use};
use crate::wire::{Access, Change, ControlChange, Place, Read, change::Verb, request::Kind};

pub(super) const TOKEN_LAYERS: [u32; 2] = [1, 2];
const TOYS: Range<u64> = 10..18;
const UNUSED_ID: u64 = 99;
const TICK_US: u64 = 100 * MS;
const TICKS_PER_LIFE: u32 = 200;
/// A player with more than this unanswered waits, or after a fault it would be over its rate.
const MAX_UNANSWERED: usize = 12;

/// Each login has the same layers in its token, whatever has been revoked since.
pub(super) async fn play(stage: Arc<Stage>, avatar: u64, mut rng: StdRng) -> Vec<Log> {
    let (route, mut logs) = (Route::in_plaza(stage.world, &mut rng), Vec::new());
    while !stage.is_stopping() {
        let mut session = stage.session(avatar, &mut rng);
        let login = whole(Verb::Login, avatar, route.place_now(), 1800, &mut rng);
        if accomplish(&mut session, Change { layers: TOKEN_LAYERS.to_vec(), ..login }).await {
            while stage.tick(&mut session, TICK_US, &mut rng).await
                && !rng.random_ratio(1, TICKS_PER_LIFE)
            {
                if session.count_unanswered() <= MAX_UNANSWERED {
                    act(&mut session, avatar, route.place_now(), &mut rng);
                }
            }
            if stage.is_stopping() {
                logs.push(stage.wind_down(session).await);
                return logs;
            }
            wait_until(&mut session, PATIENCE_US, Session::is_answered).await;
            accomplish(&mut session, Change::new(Verb::Delete, avatar)).await;
            logs.push(be_closed(session).await);
        } else {
            let ending = if session.is_answered() { Ending::Left } else { Ending::Stuck };
            logs.push(session.end(ending));
        }
        tokio::time::sleep(Duration::from_millis(rng.random_range(500..8000))).await;
    }
    logs.push(stage.wind_down(stage.session(0, &mut rng)).await);
    logs
}

fn act(session: &mut Session, avatar: u64, place: Place, rng: &mut StdRng) {
    let mut changes = vec![step(avatar, place, rng)];
    let toy = rng.random_range(TOYS);
    let control = session.held(toy).and_then(|it| it.control).unwrap_or_default();
    let with = |verb: ControlVerb, change| {
        let (verb, avatar, term) = (verb.into(), Some(avatar), control.term);
        Change {
            control: Some(ControlChange { verb, avatar, term, is_claimable: false }),
            ..change
        }
    };
    let update = Change::new(Verb::Update, toy);
    changes.extend(match (control.holder, rng.random_range(0..40)) {
        (Some(holder), 0..4) if holder == avatar => Some(with(Release, update)),
        (Some(holder), 4..14) if holder == avatar => Some(with(Use, emit(toy, rng))),
        (Some(holder), _) if holder == avatar => Some(with(Use, step(toy, place, rng))),
        (None, 0..10) if control.is_claimable => Some(with(Claim, update)),
        // It has no right to either of these.
        (_, 10) => Some(with(Use, update)),
        (_, 11) => Some(update),
        (_, 12) => {
            Some(Change { threshold: Some(threshold(rng)), ..Change::new(Verb::Update, avatar) })
        }
        (_, 13) => Some(emit(avatar, rng)),
        _ => None,
    });
    session.submit(changes);
    let id =
        [toy, toy, FIRST_PLAYER + rng.random_range(0..PLAYERS), UNUSED_ID][rng.random_range(0..4)];
    if rng.random_bool(0.5) {
        session.ask(|request| Kind::Read(Read { request, id }));
    }
}

pub(super) async fn keep_order(stage: Arc<Stage>, mut rng: StdRng) -> Vec<Log> {
    let mut session = stage.session(0, &mut rng);
    let set = |avatar, is_claimable| {
        Some(ControlChange { verb: Set.into(), avatar, is_claimable, term: 0 })
    };
    let place = |rng: &mut StdRng| Route::in_plaza(stage.world, rng).place_now();
    let create = |toy| Change {
        control: set(None, true),
        ..whole(Verb::Create, toy, place(&mut rng), 2000, &mut rng)
    };
    session.submit(TOYS.map(create).collect());
    while stage.tick(&mut session, TICK_US, &mut rng).await {
        let (toy, player) = (rng.random_range(TOYS), FIRST_PLAYER + rng.random_range(0..PLAYERS));
        let update = Change::new(Verb::Update, toy);
        let meddling = match rng.random_range(0..20) {
            0 => Change { control: set(Some(player), rng.random()), ..update },
            1 => Change { control: set(None, rng.random_bool(0.8)), ..update },
            2..6 => Change { layer: Some(layer(&mut rng)), ..update },
            6..10 => Change { properties: properties(&mut rng), ..update },
            _ => step(toy, place(&mut rng), &mut rng),
        };
        let walker = FIRST_AVATAR + rng.random_range(0..stage.load.viewers.max(1));
        let accesses = [player, walker].map(|avatar| {
            let access =
                Access { verb: rng.random_range(0..3), layer: rng.random_range(1..=LAYERS) };
            Change { access: Some(access), ..Change::new(Verb::Update, avatar) }
        });
        session.submit([meddling].into_iter().chain(accesses).collect());
    }
    // Or a term might end while the settled world is being read.
    let recall = |toy| Change { control: set(None, false), ..Change::new(Verb::Update, toy) };
    session.submit(TOYS.map(recall).collect());
    vec![stage.wind_down(session).await]
}
