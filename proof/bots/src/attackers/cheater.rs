//! Plays one [`Cheat`] again and again, each time as a new player, with a service to set the scene.
//!
//! All of it happens kilometres above the land, with objects that no honest viewer can see from there.
//! So none of it is in the history, and each round's objects are deleted before the world is read back.

use std::{ops::Range, thread, time::Duration};

use anyhow::Result;
use meridian_access::{Grant, Role};
use meridian_protocol::Features;
use meridian_world::{Data, Edit, Layer, Moment, ObjectId, Place, Pose};

use super::{AttackTally, Cheat, Targets, puppet::Puppet, wire::Introduction};
use crate::clock::Clock;

/// The player's token grants this layer, and nothing grants the other.
pub const OWN_LAYER: Layer = Layer(4_000_000_001);
pub const HIDDEN_LAYER: Layer = Layer(4_000_000_002);
/// The player has so many ids, and so does the service.
const IDS: u64 = 10;
const HEIGHT_MM: u32 = 4_000_000;
const CLEANING_ATTEMPTS: usize = 10;

/// One round's players and ids.
pub struct Round<'a> {
    pub targets: &'a Targets,
    pub service: Puppet,
    pub player: Puppet,
    pub avatar: ObjectId,
    /// Where the avatar starts, just west of a border if the land has one.
    pub place: Place,
    token: String,
}

impl<'a> Round<'a> {
    fn open(targets: &'a Targets, avatar: ObjectId, server: usize) -> Result<Self> {
        let grant = Grant {
            avatar: Some(avatar),
            objects: Some((ObjectId(avatar.0 + 1), ObjectId(avatar.0 + IDS))),
            layers: vec![OWN_LAYER].into(),
            ..Grant::new(format!("cheat {avatar}"), Role::Player)
        };
        let (token, place) =
            (targets.lasting_token(grant)?, Place { z: HEIGHT_MM, ..targets.border(0) });
        let mut player = Puppet::connect(targets, server, introduction(&token, avatar, place))?;
        player.write(avatar, Edit::Login(pose(place), Data::default()))?;
        Ok(Self { targets, service: service(targets, server)?, player, avatar, place, token })
    }

    /// One of the player's ids, from 0.
    pub fn own(&self, number: u64) -> ObjectId {
        ObjectId(self.avatar.0 + 1 + number)
    }

    /// One of the service's ids, from 0.
    pub fn other(&self, number: u64) -> ObjectId {
        self.own(IDS + number)
    }

    /// How another connection of the player's session would introduce itself.
    pub fn reintroduction(&self) -> Introduction {
        let ticket = self.player.ticket.clone();
        Introduction { ticket, ..introduction(&self.token, self.avatar, self.place) }
    }
}

/// That of something which is seen from about a hundred metres, by the usual threshold.
pub fn pose(place: Place) -> Pose {
    Pose { place, size_mm: 1800, ..Pose::default() }
}

fn introduction(token: &str, avatar: ObjectId, near: Place) -> Introduction {
    let (token, avatar, features) =
        (token.to_owned(), Some(avatar), Features::EXTRAS.bits() | Features::EVENTS.bits());
    Introduction { token, avatar, near, features, keeps_set: true, ..Introduction::default() }
}

fn service(targets: &Targets, server: usize) -> Result<Puppet> {
    let token = targets.lasting_token(Grant::new("scenery", Role::Service))?;
    Puppet::connect(targets, server, Introduction { token, ..Introduction::default() })
}

/// Plays rounds with the ids from `first` on, for as long as it is `timed`.
pub fn play(
    cheat: Cheat,
    first: ObjectId,
    targets: &Targets,
    clock: Clock,
    timed: &Range<Moment>,
) -> AttackTally {
    let mut tally = AttackTally::default();
    thread::sleep(timed.start - clock.now());
    for number in (0..).take_while(|&number| number == 0 || clock.now() < timed.end) {
        let (avatar, server) = (ObjectId(first.0 + number * (2 * IDS + 1)), number as usize);
        let round = Round::open(targets, avatar, server % targets.len());
        match round.and_then(|mut round| cheat.play(&mut round)) {
            Ok(has_worked) => {
                tally.tries += 1;
                tally.successes += u64::from(has_worked);
            }
            Err(error) => tally.last_obstacle = Some(error.to_string()),
        }
        for server in (server..).take(CLEANING_ATTEMPTS) {
            if clean(targets, server % targets.len(), avatar).is_ok() {
                break;
            }
            thread::sleep(Duration::from_secs(1));
        }
        thread::sleep(Duration::from_millis(100));
    }
    tally
}

fn clean(targets: &Targets, server: usize, avatar: ObjectId) -> Result<()> {
    let mut service = service(targets, server)?;
    for id in (avatar.0..=avatar.0 + 2 * IDS).map(ObjectId) {
        if service.read(id)?.is_some() {
            service.write(id, Edit::Delete)?;
        }
    }
    Ok(())
}
