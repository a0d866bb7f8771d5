//! Regions that are put back to different moments, and that nobody tells of it.

mod kit;

use std::collections::BTreeSet;

use kit::*;
use meridian_region::{Answer, Command, Lead, Region};
use meridian_world::{ObjectId, RegionId};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// Has a home create an object in `region`. The handoff waits in its outbox.
fn create(world: &mut [Region], id: ObjectId, region: RegionId) -> bool {
    let create = batch(id.0, [change_to(id, 1, create_in(region), Lead::Unknown)]);
    let answers = commit(&mut world[LAND.home_of(id).index()], &create).answers;
    matches!(answers[0], Answer::Changed(Ok(_), _))
}

/// Sends all that waits, and has it confirmed. Returns whether the two regions agree.
fn exchange(world: &mut [Region], from: RegionId, to: RegionId) -> bool {
    if world[from.index()].ship(to, 0).is_some() {
        ship(world, from, to);
    }
    let tally = world[to.index()].tally_for(from);
    commit_even_at_odds(&mut world[from.index()], &Command::Confirm(tally)).at_odds_with.is_none()
}

fn all_agree(world: &mut [Region]) -> bool {
    let pairs = LAND.regions().flat_map(|from| LAND.regions().map(move |to| (from, to)));
    pairs.filter(|&(from, to)| from != to && !exchange(world, from, to)).count() == 0
}

fn ids_of(home: RegionId) -> impl Iterator<Item = ObjectId> {
    (1..).map(ObjectId).filter(move |&id| LAND.home_of(id) == home)
}

fn owned(world: &[Region]) -> Vec<ObjectId> {
    let objects = world.iter().flat_map(|region| scan(region).owned);
    let mut ids = Vec::from_iter(objects.map(|object| object.id));
    ids.sort_unstable();
    ids
}

fn recover(world: &mut [Region], region: RegionId, number: u64) {
    let lineage = number << 32 | 8 << region.0 | 1;
    commit(&mut world[region.index()], &Command::Recover { lineage });
}

/// Has the regions report and deliver in turn, since none can end a census alone.
fn end_census(world: &mut [Region]) {
    for region in (0..world.len()).cycle().take(30) {
        commit(&mut world[region], &Command::Report);
        deliver(world, region);
    }
    settle(world);
}

#[test]
fn handoffs_whose_numbers_were_used_in_a_lost_log_stay_in_the_outbox_however_many_they_are() {
    for count in 1..6 {
        let (world, mut ids) = (&mut regions(), ids_of(HOME));
        let backup = world[HOME.index()].clone();
        ids.by_ref().take(3).for_each(|id| _ = create(world, id, A));
        assert!(all_agree(world));

        world[HOME.index()] = backup;
        ids.take(count).for_each(|id| _ = create(world, id, A));
        assert!(!exchange(world, HOME, A));
        assert_eq!(scan(&world[HOME.index()]).departed.len(), count);
    }
}

#[test]
fn a_region_that_has_forgotten_what_it_confirmed_finds_out() {
    let world = &mut regions();
    let backup = world[A.index()].clone();
    create(world, CUP, A);
    assert!(all_agree(world));
    world[A.index()] = backup;
    assert!(!exchange(world, A, HOME));
}

#[test]
fn so_does_one_that_has_forgotten_a_whole_epoch() {
    let world = &mut regions();
    let backup = world[A.index()].clone();
    recover(world, B, 1);
    end_census(world);
    assert!(all_agree(world) && world.iter().all(|it| it.last_recovery() == 1));
    world[A.index()] = backup;
    assert!(world[A.index()].is_at_odds_with(&world[HOME.index()].tally_for(A)));
}

/// Creates objects and moves them about, and returns those whose creation was acknowledged.
fn play(world: &mut [Region], rng: &mut SmallRng, first_id: u64) -> Vec<ObjectId> {
    let mut created: Vec<ObjectId> = Vec::new();
    for step in 0..rng.random_range(0..40) {
        let [one, other] = [(); 2].map(|()| RegionId(rng.random_range(0..3)));
        let here = scan(&world[one.index()]).owned;
        match rng.random_range(0..3) {
            0 if create(world, ObjectId(first_id + step), one) => {
                created.push(ObjectId(first_id + step))
            }
            1 if !here.is_empty() => {
                let id = here[rng.random_range(..here.len())].id;
                let change = change_to(id, 1, move_to(other), Lead::Unknown);
                commit(&mut world[one.index()], &batch(10_000 + first_id + step, [change]));
            }
            2 if one != other => _ = exchange(world, one, other),
            _ => {}
        }
    }
    created
}

#[test]
fn whatever_the_moments_each_later_object_ends_in_one_region_with_a_recovery_if_any_is_at_odds() {
    let mut recoveries = 0;
    for seed in 0..2000 {
        let (mut rng, mut world) = (SmallRng::seed_from_u64(seed), regions());
        let mut backups = Vec::new();
        for round in 0..3 {
            play(&mut world, &mut rng, 100 * round + 1);
            backups.push(world.clone());
        }
        let restore = |region: usize| backups[rng.random_range(0..3)][region].clone();
        world = (0..3).map(restore).collect();
        let later = play(&mut world, &mut rng, 1000);

        if !all_agree(&mut world) {
            LAND.regions().for_each(|region| recover(&mut world, region, 1));
            recoveries += 1;
        }
        end_census(&mut world);
        let ids = owned(&world);
        assert_eq!(ids.len(), BTreeSet::from_iter(&ids).len(), "two owners, seed {seed}");
        assert!(later.iter().all(|id| ids.contains(id)), "lost, seed {seed}");
        assert!(all_agree(&mut world), "seed {seed}");
    }
    assert!((500..1900).contains(&recoveries), "{recoveries}");
}

/// Like [`end_census`], but it goes on past any claims that are at odds. Returns whether none were.
fn is_census_believed(world: &mut [Region]) -> bool {
    for from in (0..30).map(|turn| RegionId(turn % 3)) {
        commit_even_at_odds(&mut world[from.index()], &Command::Report);
        for to in LAND.regions() {
            let Some(shipment) = world[from.index()].ship(to, 0) else { continue };
            commit_even_at_odds(&mut world[to.index()], &Command::Admit(shipment));
            let tally = world[to.index()].tally_for(from);
            commit_even_at_odds(&mut world[from.index()], &Command::Confirm(tally));
            // Any replica may take over, from a snapshot.
            world[to.index()] = Region::restore(&world[to.index()].snapshot());
        }
    }
    world.iter().all(|it| it.claims_at_odds_with().is_none())
}

#[test]
fn nor_does_a_recovery_that_comes_before_the_regions_have_compared_leave_two_owners() {
    let mut stops = 0;
    for seed in 0..2000 {
        let (mut rng, mut world) = (SmallRng::seed_from_u64(seed), regions());
        let mut backups = Vec::new();
        for round in 0..3 {
            play(&mut world, &mut rng, 100 * round + 1);
            backups.push(world.clone());
        }
        let moments = [(); 3].map(|()| rng.random_range(0..3));
        world = (0..3).map(|region| backups[moments[region]][region].clone()).collect();
        recover(&mut world, HOME, 1);
        if !is_census_believed(&mut world) {
            let is_one_moment = moments[A.index()] == moments[B.index()];
            assert!(!is_one_moment, "stopped without need, seed {seed}");
            LAND.regions().for_each(|region| recover(&mut world, region, 2));
            stops += 1;
        }
        end_census(&mut world);
        let ids = owned(&world);
        assert_eq!(ids.len(), BTreeSet::from_iter(&ids).len(), "two owners, seed {seed}");
        for id in ids {
            let again = batch(99_999, [change_to(id, 1, create_in(A), Lead::Unknown)]);
            let answers = commit(&mut world[LAND.home_of(id).index()], &again).answers;
            assert!(!matches!(answers[0], Answer::Changed(Ok(_), _)), "made twice, seed {seed}");
        }
    }
    assert!((200..1800).contains(&stops), "{stops}");
}

/// No rule can do better. In the first case no copy has the object. In the second, the earlier region
/// is just as it would be after a power cut in which the later one had yet to come back.
#[test]
fn an_object_that_crossed_between_the_two_moments_is_gone_or_loses_what_was_changed_before_the_stop()
 {
    for earlier in [B, A] {
        let world = &mut regions();
        create(world, CUP, A);
        assert!(all_agree(world));
        let backup = world[earlier.index()].clone();
        let change = |writer, to| batch(writer, [change_to(CUP, 1, move_to(to), Lead::Unknown)]);
        commit(&mut world[A.index()], &change(101, B));
        assert!(all_agree(world));
        world[earlier.index()] = backup;

        let answers = commit(&mut world[A.index()], &change(102, A)).answers;
        assert_eq!(matches!(answers[0], Answer::Changed(Ok(_), _)), earlier == A);
        assert!(!all_agree(world));
        LAND.regions().for_each(|region| recover(world, region, 1));
        end_census(world);
        let counts = [A, B].map(|it| scan(&world[it.index()]).owned.len());
        assert_eq!(counts, [0, usize::from(earlier == A)]);
    }
}
