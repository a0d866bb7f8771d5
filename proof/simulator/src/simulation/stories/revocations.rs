//! A layer is revoked on one side of a split, and its player is served on the other.

use meridian_access::Grant;
use meridian_checker::{Excuse, Promise, Scope};
use meridian_world::{Access, Extras, ExtrasPatch, Layer};

use super::*;

const ROOM: Layer = Layer(7);
const SPLIT_MS: u64 = 2000;

/// The avatar stands in the first region, and its cup and a secret are just over the border. The player's
/// server owns that second region, and is cut off from two of the first's servers for twelve seconds.
#[test]
fn a_revoked_layer_is_neither_seen_nor_used_beyond_a_split() {
    let mut scenario = Scenario::strip(7, 7, 1);
    let placement = scenario.placement();
    let is_apart =
        |&at: &usize| !placement[at][..2].iter().any(|it| placement[at + 1].contains(it));
    let first = (0..6).find(is_apart).expect("some neighbours share one server at most");
    let (small_side, door) = (&placement[first][..2], placement[first + 1][0]);
    let [there, here] = [first, first + 1].map(|it| RegionId(it as u32));
    let [avatar, cup, secret] = [0, 1, 2].map(|nth| scenario.ids_of(here).nth(nth).unwrap());
    let beside = spot(there, SIDE_MM / 2 + 5000);

    let mut player = Role::viewer(after_opening(0), avatar, beside);
    player.create(after_opening(0), cup, beside, 1000);
    // A step over the border leaves its view where it is.
    player.move_to(after_opening(1000), avatar, spot(there, SIDE_MM / 2 - 1000));
    let (objects, layers) = (Some((cup, cup)), vec![ROOM].into());
    let grant = Grant::new("eve", meridian_access::Role::Player);
    player.grant = Some(Grant { avatar: Some(avatar), objects, layers, ..grant });
    player.entrance = Some(door);
    let hide = ExtrasPatch { layer: Some(ROOM), ..ExtrasPatch::default() };
    player.submit(after_opening(SPLIT_MS + 8000), cup, Edit::Update(hide.into()));

    let mut warden = Role { entrance: Some(small_side[0]), ..Role::default() };
    let revoke = ExtrasPatch { access: Some(Access::Revoke(ROOM)), ..ExtrasPatch::default() };
    warden.submit(after_opening(SPLIT_MS + 100), avatar, Edit::Update(revoke.into()));
    let mut builder = Role { entrance: Some(door), ..Role::default() };
    let hidden = Data::default().with_extras(Extras { layer: ROOM, ..Extras::NONE });
    builder.submit(
        after_opening(SPLIT_MS + 7000),
        secret,
        Edit::Create(pose(beside, 1000), hidden),
    );

    scenario.roles = vec![player, warden, builder];
    scenario.strike(Blow::Cut, small_side, after_opening(SPLIT_MS), Duration::from_secs(12));
    scenario.quiet = scenario.healed;
    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    simulation.play_until(after_opening(SPLIT_MS + 11_000));
    let was_shown = simulation.clients.holds(0, secret);
    let verdict = simulation.finish();
    let (mut history, from) = (verdict.history.unwrap(), after_opening(SPLIT_MS));
    history.run.excuses = vec![Excuse { from, until: scenario.healed, scope: Scope::Everything }];
    assert_kept(&history, &verdict.complaints, &scenario.to_string());
    assert!(!was_shown);
}

/// The owner of the avatar's region is cut off from both its followers `split_ms` in, and they elect
/// another, which commits a revocation. Meanwhile the player keeps putting its cup on the layer next door.
fn rights_exceeded_beside_a_deposed_owner(split_ms: u64) -> u64 {
    let mut scenario = Scenario::strip(7, 7, split_ms);
    let placement = scenario.placement();
    let followers = |at: usize| &placement[at][1..];
    let is_apart = |&at: &usize| {
        let shared = followers(at).iter().filter(|it| placement[at + 1].contains(it));
        shared.count() < 2 && !followers(at).contains(&placement[at + 1][0])
    };
    let first = (0..6).find(is_apart).expect("some region runs without its neighbour's followers");
    let [there, here] = [first, first + 1].map(|it| RegionId(it as u32));
    let [avatar, cup] = [0, 1].map(|nth| scenario.ids_of(here).nth(nth).unwrap());

    let mut player = Role::viewer(after_opening(0), avatar, spot(there, 0));
    player.create(after_opening(0), cup, spot(here, 0), 1000);
    let (objects, layers) = (Some((cup, cup)), vec![ROOM].into());
    let grant = Grant::new("eve", meridian_access::Role::Player);
    player.grant = Some(Grant { avatar: Some(avatar), objects, layers, ..grant });
    player.entrance = Some(placement[first][0]);
    for ms in (split_ms..split_ms + 2000).step_by(40) {
        let hide = ExtrasPatch { layer: Some(ROOM), ..ExtrasPatch::default() };
        player.submit(after_opening(ms), cup, Edit::Update(hide.into()));
    }
    let mut warden = Role { entrance: Some(followers(first)[0]), ..Role::default() };
    let revoke = ExtrasPatch { access: Some(Access::Revoke(ROOM)), ..ExtrasPatch::default() };
    warden.submit(after_opening(1000), avatar, Edit::Update(Patch::default()));
    warden.submit(after_opening(split_ms + 10), avatar, Edit::Update(revoke.into()));

    scenario.roles = vec![player, warden];
    scenario.strike(Blow::Cut, followers(first), after_opening(split_ms), Duration::from_secs(4));
    (scenario.weather, scenario.quiet) = (Weather::Storm, scenario.healed);
    let verdict = scenario.run();
    assert!(verdict.harms().iter().all(|it| *it == crate::Harm::ExceededRight), "{verdict}");
    verdict.report.unwrap().violations[&Promise::Exceeded]
}

#[test]
fn an_owner_that_is_cut_off_does_not_vouch_for_a_layer_that_its_successor_has_revoked() {
    let splits_ms = (SPLIT_MS..SPLIT_MS + 600).step_by(50);
    let exceeded = Vec::from_iter(splits_ms.map(rights_exceeded_beside_a_deposed_owner));
    assert!(exceeded.iter().all(|&it| it == 0), "{exceeded:?}");
}
