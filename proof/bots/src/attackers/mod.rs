//! Hostile players, who log in and attack a local cluster in the timed part of a run, under its full load.
//!
//! Each has an ordinary player's token. Each also has a thread of the bench's own process, so that
//! a costly attack doesn't slow the others.

mod attack;
mod attacker;
mod cheat;
mod cheater;
mod puppet;
mod tally;
mod targets;
mod wire;

use std::{
    ops::Range,
    path::Path,
    thread::{self, JoinHandle},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow};
use meridian_access::{Grant, Role};
use meridian_checker::{Excuse, Recorder, Scope};
use meridian_launcher::LocalCluster;
use meridian_socket::Inbox;
use meridian_world::{Moment, ObjectId};
use mio::Events;

pub use self::{
    attack::Attack,
    cheat::Cheat,
    tally::{AttackTallies, AttackTally, Verdict},
};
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

/// Attackers at work.
pub struct Attackers {
    thread: JoinHandle<Result<AttackTallies>>,
    excuse: Excuse,
}

/// What all the attackers' threads share.
struct Siege {
    targets: Targets,
    clock: Clock,
    timed: Range<Moment>,
    /// When the floods' tokens expire, as a Unix time, and when their last answers have come.
    expires_s: u64,
    end: Moment,
    recorder: Recorder,
}

impl Attackers {
    /// Has `count` attackers attack during `timed`. What they write goes into `history`.
    ///
    /// A subscriber sees objects at any height, so with any of those no cheat is played.
    pub fn start(
        count: usize,
        has_subscribers: bool,
        cluster: &LocalCluster,
        (clock, timed): (Clock, Range<Moment>),
        history: &Path,
    ) -> Result<Self> {
        // A server may leave an attacker's changes unread for minutes. Only the end of its token
        // makes sure that none takes effect while the world is being read back.
        let expires_s =
            (SystemTime::UNIX_EPOCH.elapsed()? + (timed.end - clock.now())).as_secs() + 1;
        let end = clock.at(SystemTime::UNIX_EPOCH + Duration::from_secs(expires_s)) + LAST_ANSWERS;
        let cheats = Cheat::ALL.map(Attack::Cheat).into_iter().filter(|_| !has_subscribers);
        let attacks = Vec::from_iter(Attack::FLOODS.into_iter().chain(cheats).cycle().take(count));
        let ids = (0..count)
            .flat_map(|it| (0..=attack::OBJECTS).map(move |n| ObjectId(avatar_of(it).0 + n)));
        // No deadline is promised for an attacker's own changes. All other promises hold for them.
        let excuse = Excuse { from: clock.now(), until: end, scope: Scope::Objects(ids.collect()) };
        let (targets, recorder) = (Targets::new(cluster)?, Recorder::create(history, "attackers")?);
        let siege = Siege { targets, clock, timed, expires_s, end, recorder };
        let thread = thread::Builder::new().name(THREAD.into()).spawn(move || siege.play(attacks));
        Ok(Self { thread: thread.context("can't start the attackers")?, excuse })
    }

    /// Waits until their tokens have expired. Returns what they achieved, and what that excuses.
    pub fn finish(self) -> Result<(AttackTallies, Excuse)> {
        Ok((self.thread.join().map_err(|_| anyhow!("an attacker panicked"))??, self.excuse))
    }
}

fn avatar_of(attacker: usize) -> ObjectId {
    ObjectId(FIRST_ID + attacker as u64 * IDS_EACH)
}

impl Siege {
    fn play(self, attacks: Vec<Attack>) -> Result<AttackTallies> {
        let mut tallies = AttackTallies::new();
        thread::scope(|scope| {
            let (siege, mut threads) = (&self, Vec::new());
            for (number, attack) in attacks.into_iter().enumerate() {
                let play = move || match attack {
                    Attack::Cheat(cheat) => Ok(cheater::play(
                        cheat,
                        avatar_of(number),
                        &siege.targets,
                        siege.clock,
                        &siege.timed,
                    )),
                    flood => siege.flood(flood, number),
                };
                threads.push((
                    attack,
                    thread::Builder::new().name(THREAD.into()).spawn_scoped(scope, play)?,
                ));
            }
            for (attack, thread) in threads {
                let tally = thread.join().map_err(|_| anyhow!("an attacker panicked"))??;
                tallies.entry(attack).or_default().add(tally);
            }
            anyhow::Ok(())
        })?;
        self.recorder.finish()?;
        Ok(tallies)
    }

    fn flood(&self, attack: Attack, number: usize) -> Result<AttackTally> {
        let (Self { targets, clock, timed, .. }, avatar) = (self, avatar_of(number));
        let grant = Grant {
            avatar: Some(avatar),
            objects: Some((ObjectId(avatar.0 + 1), ObjectId(avatar.0 + IDS_EACH - 1))),
            layers: attack.layers(),
            ..Grant::new(format!("attacker {number}"), Role::Player)
        };
        let player = crate::passes::player_of(&grant).expect("it is a player's");
        let token = targets.token(grant, self.expires_s)?;
        let mut attacker = Attacker::new(attack, player, token, number % targets.len(), targets)?;
        let (mut events, mut inbox) = (Events::with_capacity(1024), Inbox::default());
        thread::sleep(timed.start - clock.now());
        let (mut log, mut next_turn) = (self.recorder.changes(), clock.now());
        while clock.now() < self.end {
            attacker.listen(clock.now(), targets, (&mut events, &mut inbox), &mut log);
            if clock.now() < timed.end {
                attacker.stay_logged_in(targets);
                attacker.attack(clock.now(), targets, &mut log);
            }
            next_turn = next_turn + Duration::from_secs(1) / TURNS_PER_S as u32;
            thread::sleep(next_turn - clock.now());
        }
        Ok(attacker.finish(clock.now(), &mut log))
    }
}
