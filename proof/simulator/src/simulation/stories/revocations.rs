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

/// A player on a private layer, whose avatar stands in a region of another server than its view's.
/// A builder puts a new secret beside it at every step.
struct Gallery {
    scenario: Scenario,
    /// Those of the avatar's region, the owner first.
    replicas: Vec<usize>,
    /// Each with when it is submitted.
    secrets: Vec<(u64, ObjectId)>,
}

impl Gallery {
    /// By then the largest cluster has had the heartbeats that it needs to open.
    fn opens_ms(servers: usize) -> u64 {
        5 * servers as u64
    }

    fn new(servers: usize) -> Self {
        let mut scenario = Scenario::strip(7, servers, 1);
        let placement = scenario.placement();
        let is_apart =
            |&at: &usize| !placement[at][..2].iter().any(|it| placement[at + 1].contains(it));
        let first = (0..6).find(is_apart).expect("some neighbours share one server at most");
        let [there, here] = [first, first + 1].map(|it| RegionId(it as u32));
        let (view_server, mut ids) = (placement[first + 1][0], scenario.ids_of(here));
        let (avatar, beside) = (ids.next().unwrap(), spot(there, SIDE_MM / 2 + 5000));
        let opens_ms = Self::opens_ms(servers);

        let mut player = Role::viewer(after_opening(opens_ms), avatar, beside);
        player.move_to(after_opening(opens_ms + 1000), avatar, spot(there, SIDE_MM / 2 - 1000));
        let grant = Grant::new("eve", meridian_access::Role::Player);
        player.grant = Some(Grant { avatar: Some(avatar), layers: vec![ROOM].into(), ..grant });
        player.entrance = Some(view_server);
        let mut builder = Role { entrance: Some(view_server), ..Role::default() };
        let secrets = Vec::from_iter((opens_ms + 500..opens_ms + 4500).step_by(20).zip(ids));
        for &(ms, id) in &secrets {
            let hidden = Data::default().with_extras(Extras { layer: ROOM, ..Extras::NONE });
            builder.submit(after_opening(ms), id, Edit::Create(pose(beside, 1000), hidden));
        }
        scenario.roles = vec![player, builder];
        Self { scenario, replicas: placement[first].clone(), secrets }
    }

    /// How long after `fault_ms` the player was last shown a new secret. Until then each must be in time.
    fn stays_open_ms(&self, fault_ms: u64) -> u64 {
        let mut simulation = Simulation::new(&self.scenario);
        simulation.open();
        let (mut shown, mut last_ms) = (0, 0);
        for now_ms in (self.secrets[0].0..fault_ms + 2000).step_by(5) {
            simulation.play_until(after_opening(now_ms));
            let (held, lacked): (Vec<&(u64, ObjectId)>, Vec<_>) =
                self.secrets.iter().partition(|(_, id)| simulation.clients.holds(0, *id));
            let is_late = lacked.first().is_some_and(|(ms, _)| ms + 250 < now_ms);
            assert!(
                now_ms > fault_ms || !is_late,
                "a secret is late at {now_ms} ms, with no fault"
            );
            if held.len() > std::mem::replace(&mut shown, held.len()) {
                last_ms = now_ms;
            }
        }
        last_ms.saturating_sub(fault_ms)
    }
}

/// `SERVERS=1000` tries another size.
#[test]
fn a_split_closes_a_layer_as_soon_in_a_large_cluster_as_in_a_small_one() {
    let large = std::env::var("SERVERS").map_or(128, |it| it.parse().unwrap());
    for servers in [7, large] {
        let (mut gallery, split_ms) =
            (Gallery::new(servers), Gallery::opens_ms(servers) + SPLIT_MS);
        let (small_side, from) = (&gallery.replicas[..2], after_opening(split_ms));
        gallery.scenario.strike(Blow::Cut, small_side, from, Duration::from_secs(6));
        let open_ms = gallery.stays_open_ms(split_ms);
        println!("{servers} servers: open for {open_ms} ms");
        assert!(open_ms <= 300, "{open_ms} ms on {servers} servers");
    }
}

/// The owner speaks for 110 ms more, and all of that arrives 290 ms after the split.
#[test]
fn words_that_were_held_up_keep_a_layer_open_no_longer() {
    let (mut gallery, from) = (Gallery::new(7), after_opening(SPLIT_MS));
    let owner = gallery.replicas[0];
    let (to, until) = ((0..7).filter(|it| *it != owner).collect(), after_opening(SPLIT_MS + 290));
    let held = Fault::Cut { from: vec![owner], to, is_both_ways: false, is_held: true };
    gallery.scenario.faults.push((from..until, held));
    let pauses = after_opening(SPLIT_MS + 110);
    gallery.scenario.strike(Blow::Pause, &[owner], pauses, Duration::from_secs(6));
    // With one follower gone too, the region gets no new owner.
    gallery.scenario.strike(Blow::Pause, &gallery.replicas[1..2], from, Duration::from_secs(6));
    let open_ms = gallery.stays_open_ms(SPLIT_MS);
    assert!(open_ms <= 110 + 300, "{open_ms} ms");
}

/// Every disk is slow, so timeouts stretch. The layer is revoked beyond a split, which then heals.
#[test]
fn an_overload_keeps_a_revoked_layer_open_no_longer() {
    let Gallery { mut scenario, replicas, secrets } = Gallery::new(7);
    let (avatar, _) = scenario.roles[0].avatar.unwrap();
    let mut warden = Role { entrance: Some(replicas[0]), ..Role::default() };
    let revoke = ExtrasPatch { access: Some(Access::Revoke(ROOM)), ..ExtrasPatch::default() };
    warden.submit(after_opening(1200), avatar, Edit::Update(Patch::default()));
    warden.submit(after_opening(2500), avatar, Edit::Update(revoke.into()));
    scenario.roles.push(warden);
    let slow_disks = Fault::SlowDisk { servers: (0..7).collect(), most_fsync_ms: 300 };
    scenario.faults.push((after_opening(1200)..after_opening(5000), slow_disks));
    let mut scribe = Role { entrance: scenario.roles[1].entrance, ..Role::default() };
    for region in scenario.world.land.regions() {
        let id = scenario.ids_of(region).nth(1000).unwrap();
        scribe.create(after_opening(0), id, spot(region, 0), 1);
        (10..50)
            .for_each(|it| scribe.move_to(after_opening(100 * it), id, spot(region, it as u32)));
    }
    scenario.roles.push(scribe);
    scenario.strike(Blow::Cut, &replicas[..2], after_opening(2500), Duration::from_secs(2));

    let mut simulation = Simulation::new(&scenario);
    simulation.open();
    let mut newest_ms = 0;
    for now_ms in (2000..9000).step_by(20) {
        simulation.play_until(after_opening(now_ms));
        let held = secrets.iter().filter(|(_, id)| simulation.clients.holds(0, *id));
        newest_ms = held.map(|(ms, _)| *ms).fold(newest_ms, u64::max);
    }
    assert!((1200..2500 + 300).contains(&newest_ms), "a secret of {newest_ms} ms was shown");
    let is_thrown_out = secrets.iter().all(|(_, id)| !simulation.clients.holds(0, *id));
    assert!(is_thrown_out && simulation.clients.holds(0, avatar));
}
