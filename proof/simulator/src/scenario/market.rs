//! Services that trade, between players who walk over borders with the goods in hand, and log out and in.

use meridian_access::{Grant, Role as TokenRole};
use meridian_market::Market;
use meridian_world::{
    Attachment, Change, Data, Edit, ExtrasPatch, Moment, ObjectId, Offset, Patch, Place, Pose,
    World,
};

use super::{
    FIRST_SEED_WITH_FORCED_RECOVERY, OPENING, Scenario,
    workload::{Cue, Role},
};
use crate::dice::Dice;

impl Scenario {
    /// Draws the market of `seed`. It has that seed's world and faults, but no forced recovery, which may lose changes.
    pub fn with_deals(seed: u64) -> Self {
        let mut scenario = Self::draw(seed, seed % FIRST_SEED_WITH_FORCED_RECOVERY, None);
        let (dice, end) = (&mut Dice::new(scenario.luck ^ 72), scenario.quiet);
        let (size, world) = (dice.pick(&[3, 6, 12, 24]), &scenario.world);
        let market = Market::new(size);
        let mut roles = vec![keeper(dice, world, &market, end)];
        for avatar in market.players().take(5) {
            roles.extend(visits(dice, world, avatar, end));
        }
        for _ in 0..dice.roll(1..=3) {
            roles.extend(shifts(dice, end));
        }
        roles.push(meddler(dice, end));
        scenario.has_economy = true;
        (scenario.roles, scenario.market, scenario.time_of_a_view) = (roles, Some(size), None);
        scenario
    }
}

fn anywhere(dice: &mut Dice, world: &World) -> Pose {
    let [x, y] = world.land.area().max.map(|most| dice.roll(0..=most));
    Pose { place: Place::new(x, y, 0), size_mm: 1000, ..Pose::default() }
}

fn submit(id: ObjectId, edit: Edit) -> Cue {
    Cue::Submit(Change { id, edit, expected: None })
}

/// It opens the market, and then keeps putting items in players' hands.
fn keeper(dice: &mut Dice, world: &World, market: &Market, end: Moment) -> Role {
    let opening = market.opening(|| anywhere(dice, world));
    let mut cues = Vec::from_iter(opening.into_iter().map(|it| (OPENING, Cue::Submit(it))));
    let (items, players) =
        (Vec::from_iter(market.items()), Vec::from_iter(market.players().take(5)));
    let mut at = OPENING + dice.millis(200..400);
    while at < end {
        let attachment =
            Attachment { parent: Some(Some(dice.pick(&players))), offset: Some(Offset::default()) };
        let patch = ExtrasPatch { attachment, ..ExtrasPatch::default() };
        cues.push((at, submit(dice.pick(&items), Edit::Update(patch.into()))));
        at = at + dice.millis(50..600);
    }
    Role { cues, ..Role::default() }
}

/// One player's sessions, each of which ends with a logout.
fn visits(dice: &mut Dice, world: &World, avatar: ObjectId, end: Moment) -> Vec<Role> {
    let (mut roles, mut at) = (Vec::<Role>::new(), OPENING + dice.millis(0..1000));
    while at < end {
        let (pose, leaves_at) = (anywhere(dice, world), end.min(at + dice.millis(500..8000)));
        roles.iter_mut().for_each(|earlier| _ = earlier.replaced.get_or_insert(at));
        let mut cues = vec![(at, submit(avatar, Edit::Login(pose, Data::default())))];
        while at < leaves_at {
            at = at + dice.millis(30..400);
            let patch = Patch { place: Some(anywhere(dice, world).place), ..Patch::default() };
            cues.push((at, submit(avatar, Edit::Update(patch))));
        }
        cues.push((at, submit(avatar, Edit::Delete)));
        let grant =
            Grant { avatar: Some(avatar), ..Grant::new(avatar.to_string(), TokenRole::Player) };
        roles.push(Role {
            avatar: Some((avatar, pose.place)),
            grant: Some(grant),
            cues,
            ..Role::default()
        });
        at = at + dice.millis(100..3000);
    }
    roles
}

/// One worker's sessions. Each dies with deals under way, and the next takes over.
fn shifts(dice: &mut Dice, end: Moment) -> Vec<Role> {
    let (mut roles, mut at) = (Vec::new(), OPENING + dice.millis(300..500));
    while at < end {
        let (mut cues, dies_at) = (Vec::new(), end.min(at + dice.millis(200..4000)));
        while at < dies_at {
            cues.push((at, Cue::Trade(dice.any())));
            at = at + dice.millis(1..120);
        }
        cues.push((at, Cue::Vanish));
        roles.push(Role { cues, ..Role::default() });
    }
    roles
}

/// A service that doesn't know of the deals, and keeps sending plain updates about the same values.
fn meddler(dice: &mut Dice, end: Moment) -> Role {
    let (mut cues, mut at) = (Vec::new(), OPENING + dice.millis(500..600));
    while at < end || cues.is_empty() {
        cues.push((at, Cue::Meddle(dice.any())));
        at = at + dice.millis(20..300);
    }
    Role { cues, ..Role::default() }
}
