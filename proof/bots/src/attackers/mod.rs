//! Hostile players, who attack a local cluster during the timed part of a run.
//!
//! Each has an ordinary player's token. Each also has a thread of the bench's own process, so that
//! a costly attack doesn't slow the others.

mod attack;
mod attacker;
mod targets;
mod wire;

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::Path,
    thread::{self, JoinHandle},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow};
use meridian_access::{Claims, Grant, Role, TokenKey};
use meridian_checker::{Excuse, Recorder, Scope};
use meridian_launcher::LocalCluster;
use meridian_socket::Inbox;
use meridian_world::{Moment, ObjectId};
use mio::Events;
use serde::Serialize;

pub use self::attack::Attack;
use self::{
    attacker::{Attacker, TURNS_PER_S},
    targets::Targets,
};
use crate::clock::Clock;

/// The name of the attackers' threads, whose time is not the servers'.
pub const THREAD: &str = "attackers";
/// Far above any built-in workload's ids.
const FIRST_ID: u64 = 1 << 52;
const IDS_EACH: u64 = 1 << 32;
/// Time for servers to close the connections whose tokens have expired.
const LAST_ANSWERS: Duration = Duration::from_millis(500);

/// What became of an attack.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct AttackTally {
    /// Connections that were opened.
    pub dials: u64,
    /// Those of them that a server welcomed.
    pub welcomed: u64,
    /// Changes that were accepted, logins included.
    pub accepted: u64,
    /// Changes that were refused. The rest were never read.
    pub refused: u64,
}

/// A tally for each attack that was played.
pub type AttackTallies = BTreeMap<Attack, AttackTally>;

/// Attackers at work.
pub struct Attackers {
    thread: JoinHandle<Result<AttackTallies>>,
    excuse: Excuse,
}

impl Attackers {
    /// Logs `count` attackers in, to attack during `timed`. What they write goes into `history`.
    pub fn start(
        count: usize,
        cluster: &LocalCluster,
        (clock, timed): (Clock, Range<Moment>),
        history: &Path,
    ) -> Result<Self> {
        // A server may leave an attacker's changes unread for minutes. Only the end of its token
        // makes sure that none takes effect while the world is being read back.
        let expires_s =
            (SystemTime::UNIX_EPOCH.elapsed()? + (timed.end - clock.now())).as_secs() + 1;
        let end = clock.at(SystemTime::UNIX_EPOCH + Duration::from_secs(expires_s)) + LAST_ANSWERS;
        let key = TokenKey::parse(&fs::read(&cluster.keys().token_key)?)?;
        let (targets, world) = (Targets::new(cluster)?, cluster.map()?.world.name);
        let (mut attackers, mut ids) = (Vec::new(), Vec::new());
        for (number, attack) in (0..count).zip(Attack::ALL.into_iter().cycle()) {
            let avatar = ObjectId(FIRST_ID + number as u64 * IDS_EACH);
            let grant = Grant {
                avatar: Some(avatar),
                objects: Some((ObjectId(avatar.0 + 1), ObjectId(avatar.0 + IDS_EACH - 1))),
                layers: attack.layers(),
                ..Grant::new(format!("attacker {number}"), Role::Player)
            };
            let player = crate::passes::player_of(&grant).expect("it is a player's");
            let token = key.mint(&world, &Claims { grant, expires_s, starts_s: 0 })?;
            attackers.push(Attacker::new(attack, player, token, number % targets.len(), &targets)?);
            ids.extend((avatar.0..=avatar.0 + attack::OBJECTS).map(ObjectId));
        }
        // No deadline is promised for an attacker's own changes. All other promises hold for them.
        let excuse = Excuse { from: clock.now(), until: end, scope: Scope::Objects(ids) };
        let recorder = Recorder::create(history, "attackers")?;
        let play = move || play(attackers, &targets, (clock, timed, end), recorder);
        let thread = thread::Builder::new().name(THREAD.into()).spawn(play);
        Ok(Self { thread: thread.context("can't start the attackers")?, excuse })
    }

    /// Waits until their tokens have expired. Returns what they achieved, and what that excuses.
    pub fn finish(self) -> Result<(AttackTallies, Excuse)> {
        Ok((self.thread.join().map_err(|_| anyhow!("an attacker panicked"))??, self.excuse))
    }
}

fn play(
    attackers: Vec<Attacker>,
    targets: &Targets,
    times: (Clock, Range<Moment>, Moment),
    recorder: Recorder,
) -> Result<AttackTallies> {
    let mut tallies = AttackTallies::new();
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for attacker in attackers {
            let (times, recorder) = (times.clone(), &recorder);
            let play = move || play_one(attacker, targets, times, recorder);
            threads.push(thread::Builder::new().name(THREAD.into()).spawn_scoped(scope, play)?);
        }
        for thread in threads {
            let (attack, tally) = thread.join().map_err(|_| anyhow!("an attacker panicked"))?;
            let sum = tallies.entry(attack).or_default();
            sum.dials += tally.dials;
            sum.welcomed += tally.welcomed;
            sum.accepted += tally.accepted;
            sum.refused += tally.refused;
        }
        anyhow::Ok(())
    })?;
    recorder.finish()?;
    Ok(tallies)
}

fn play_one(
    mut attacker: Attacker,
    targets: &Targets,
    (clock, timed, end): (Clock, Range<Moment>, Moment),
    recorder: &Recorder,
) -> (Attack, AttackTally) {
    let (mut events, mut inbox) = (Events::with_capacity(1024), Inbox::default());
    let (mut log, mut next_turn) = (recorder.changes(), clock.now());
    while clock.now() < end {
        attacker.listen(clock.now(), targets, (&mut events, &mut inbox), &mut log);
        if clock.now() < timed.end {
            attacker.stay_logged_in(targets);
        }
        if timed.contains(&clock.now()) {
            attacker.attack(clock.now(), targets, &mut log);
        }
        next_turn = next_turn + Duration::from_secs(1) / TURNS_PER_S as u32;
        thread::sleep(next_turn - clock.now());
    }
    attacker.finish(clock.now(), &mut log)
}
